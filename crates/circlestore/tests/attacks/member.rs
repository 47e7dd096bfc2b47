//! One member against the others, with an honest relay.

use circlestore::{Audience, Device, Epoch, Invitation, Position, SyncStatus, Value, WriteId};
use circlestore_protocol::{
    Body, Change, CircleChange, Denial, Intent, KeyChange, Role, StoreChange, Submission,
};
use circlestore_rows::{OpenedPart, schema::TableId};

use crate::{
    mallory::Mallory,
    stage::{Stage, column, run},
};

const STORE: Audience = Audience::Store;

fn change_in(submission: &mut Submission) -> &mut Change {
    let Body::Roster(roster) = &mut submission.entry.body else {
        panic!("it is a write")
    };
    &mut roster.change
}

fn open(audience: Audience) -> Intent {
    Intent::Open {
        audience,
        void: Vec::new(),
    }
}

fn state(device: &Device, id: WriteId) -> Vec<Value> {
    column(
        device,
        &format!("SELECT state FROM circlestore_outbox WHERE id = '{id}'"),
    )
}

#[test]
fn a_member_cannot_bury_a_device_under_copies_of_one_wrap() {
    let mut stage = Stage::new();
    let (mut mallory, ben) = (Mallory::hired(&mut stage), stage.hire("Ben"));
    stage.sync(&[&mallory.device]);
    let audience = stage.circle(&mallory.device, &[&ben]).into();
    let mut keyless = mallory.change(&stage, &open(audience));
    keyless
        .wraps
        .iter_mut()
        .filter(|wrap| wrap.recipient == ben.id())
        .for_each(|wrap| wrap.bytes.clear());
    mallory.submit(&mut stage, keyless).unwrap();
    stage.sync(&[&ben]);

    // The largest that a relay takes in, behind a change that fills most of a page.
    let rewrap = Intent::Rewrap {
        audience,
        epoch: Epoch(1),
        devices: vec![ben.id()],
    };
    let mut copies = mallory.change(&stage, &rewrap);
    *change_in(&mut copies) = Change::Key(KeyChange::Rewrap(Epoch(1), vec![ben.id(); 74_000]));
    copies.wraps = vec![copies.wraps[0].clone(); 74_000];
    let (circle, me) = (audience.circle().unwrap(), mallory.device.user().unwrap());
    let add = Intent::Add {
        circle,
        users: vec![ben.user().unwrap()],
        role: Role::Manager,
        decided_at: Position::START,
        invited: Vec::new(),
    };
    let answer = mallory.submit(&mut stage, copies);
    let mut padding = mallory.change(&stage, &add);
    if let Change::Circle(CircleChange::Add { users, .. }) = change_in(&mut padding) {
        *users = vec![me; 200_000];
    }
    let answers = [answer, mallory.submit(&mut stage, padding)];

    stage.sync(&[&ben]);
    assert_eq!(answers, [Err(Denial::Invalid.into()); 2]);
}

#[test]
fn a_change_that_names_someone_twice_is_refused_before_it_costs_anything() {
    let mut stage = Stage::new();
    let mut mallory = Mallory::hired(&mut stage);
    let (circle, me) = (
        stage.circle(&mallory.device, &[]),
        mallory.device.user().unwrap(),
    );
    let intents = [
        Intent::Open {
            audience: circle.into(),
            void: vec![Epoch(0)],
        },
        Intent::Remove {
            circle,
            users: vec![me],
            decided_at: Position(u64::MAX),
            destroy: true,
        },
        Intent::Revoke {
            users: vec![me],
            devices: Vec::new(),
        },
    ];
    for intent in intents {
        let mut twice = mallory.change(&stage, &intent);
        match change_in(&mut twice) {
            Change::Key(KeyChange::Open(opening)) => opening.void.push(Epoch(0)),
            Change::Circle(CircleChange::Remove { users, .. })
            | Change::Store(StoreChange::Revoke { users, .. }) => users.push(me),
            other => panic!("{other:?}"),
        }
        assert_eq!(
            mallory.submit(&mut stage, twice),
            Err(Denial::Invalid.into()),
            "{intent:?}"
        );
    }
}

#[test]
fn an_app_may_name_someone_twice() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let circle = stage.circle(&ada, &[&ben, &ada, &ben]);
    stage.sync(&[&ben]);
    run(
        &ben,
        &format!("INSERT INTO note (audience) VALUES ('{circle}')"),
    );
}

#[test]
fn a_member_who_keeps_asking_for_keys_can_be_revoked() {
    let mut stage = Stage::new();
    let (mut mallory, ada) = (Mallory::hired(&mut stage), stage.ada.clone());
    mallory.make(&mut stage, &open(STORE));
    let revocation = ada.revoke(&[mallory.device.user().unwrap()], &[]).unwrap();
    // Each answer is for one epoch, so an ask is always waiting.
    let standing = stage.sync_with(&ada, |stage, _| {
        if mallory.is_in(stage) {
            for epoch in [0, 1].map(Epoch) {
                let ask = (epoch, mallory.device.id());
                if !mallory
                    .rosters(stage)
                    .epochs(STORE)
                    .unwrap()
                    .asks()
                    .contains(&ask)
                {
                    mallory.make(
                        stage,
                        &Intent::AskKey {
                            audience: STORE,
                            epoch,
                        },
                    );
                }
            }
        }
    });
    assert_eq!(standing.unwrap(), SyncStatus::Current);
    assert_eq!(state(&ada, revocation), ["applied".into()]);
}

#[test]
fn a_member_who_keeps_opening_epochs_can_be_revoked_from_behind_a_write() {
    let mut stage = Stage::new();
    let (mut mallory, ada) = (Mallory::hired(&mut stage), stage.ada.clone());
    run(
        &ada,
        "INSERT INTO notice VALUES ('a', 'Never admitted while she is in')",
    );
    ada.revoke(&[mallory.device.user().unwrap()], &[]).unwrap();
    let standing = stage.sync_with(&ada, |stage, messages| {
        if !messages.is_empty() && mallory.is_in(stage) {
            mallory.make(stage, &open(STORE));
        }
    });
    assert_eq!(standing.unwrap(), SyncStatus::Current);
    assert_eq!(
        column(&ada, "SELECT DISTINCT state FROM circlestore_outbox"),
        ["applied".into()]
    );
}

#[test]
fn a_member_who_keeps_opening_a_circles_epochs_can_be_removed_from_behind_a_write() {
    let mut stage = Stage::new();
    let (mut mallory, ada) = (Mallory::hired(&mut stage), stage.ada.clone());
    let (circle, id) = (stage.circle(&ada, &[&mallory.device]), mallory.device.id());
    run(
        &ada,
        &format!("INSERT INTO note (audience) VALUES ('{circle}')"),
    );
    ada.remove_members(circle, &[mallory.device.user().unwrap()])
        .unwrap();
    let standing = stage.sync_with(&ada, |stage, messages| {
        let access = mallory
            .rosters(stage)
            .access(id, circle.into(), Position(u64::MAX));
        if !messages.is_empty() && access.is_some() {
            mallory.make(stage, &open(circle.into()));
        }
    });
    assert_eq!(standing.unwrap(), SyncStatus::Current);
    assert_eq!(
        column(&ada, "SELECT DISTINCT state FROM circlestore_outbox"),
        ["applied".into()]
    );
}

#[test]
fn a_member_who_follows_each_opening_with_a_keyless_one_can_be_revoked_from_behind_a_write() {
    let mut stage = Stage::new();
    let (mut mallory, ada) = (Mallory::hired(&mut stage), stage.ada.clone());
    run(
        &ada,
        "INSERT INTO notice VALUES ('a', 'Never even sent while she is in')",
    );
    ada.revoke(&[mallory.device.user().unwrap()], &[]).unwrap();
    let mut hers = None;
    let standing = stage.sync_with(&ada, |stage, _| {
        if mallory.is_in(stage) && mallory.rosters(stage).epochs(STORE).unwrap().newest() != hers {
            let mut keyless = mallory.change(stage, &open(STORE));
            hers = Some(keyless.wraps[0].epoch);
            keyless.wraps.iter_mut().for_each(|wrap| wrap.bytes.clear());
            mallory.submit(stage, keyless).unwrap();
        }
    });
    assert_eq!(standing.unwrap(), SyncStatus::Current);
    assert_eq!(
        column(&ada, "SELECT DISTINCT state FROM circlestore_outbox"),
        ["applied".into()]
    );
}

#[test]
fn a_member_who_withholds_a_key_and_keeps_opening_epochs_can_be_revoked() {
    let mut stage = Stage::new();
    let (mut mallory, ada) = (Mallory::hired(&mut stage), stage.ada.clone());
    let mut keyless = mallory.change(&stage, &open(STORE));
    keyless
        .wraps
        .iter_mut()
        .filter(|wrap| wrap.recipient == ada.id())
        .for_each(|wrap| wrap.bytes.clear());
    mallory.submit(&mut stage, keyless).unwrap();
    let write = mallory.write(&stage, WriteId([1; 8]), [(STORE, Vec::new())].into());
    mallory.submit(&mut stage, write).unwrap();
    let stuck = SyncStatus::BadKey(STORE, Epoch(1));
    assert_eq!(stage.sync_with(&ada, |_, _| {}).unwrap(), stuck);

    let revocation = ada.revoke(&[mallory.device.user().unwrap()], &[]).unwrap();
    let standing = stage.sync_with(&ada, |stage, messages| {
        if !messages.is_empty() && mallory.is_in(stage) {
            let mut unchained = mallory.change(stage, &open(STORE));
            let Change::Key(KeyChange::Open(opening)) = change_in(&mut unchained) else {
                unreachable!()
            };
            opening.back.clear();
            mallory.submit(stage, unchained).unwrap();
        }
    });
    assert_eq!(
        (standing.unwrap(), state(&ada, revocation)),
        (stuck, vec!["applied".into()])
    );
}

#[test]
fn restoring_a_write_does_not_restore_another_that_took_its_id() {
    let mut stage = Stage::new();
    let (mut mallory, ada) = (Mallory::hired(&mut stage), stage.ada.clone());
    let lost = ada
        .execute("INSERT INTO notice VALUES ('a', 'Taken')", &[])
        .unwrap()
        .write
        .unwrap();
    run(&mallory.device, "INSERT INTO notice VALUES ('m', 'Taken')");
    stage.sync(&[&mallory.device, &ada]);

    let changes = vec![circlestore_rows::RowChange::Insert {
        table: TableId(1),
        values: vec!["gold".into(), 0.into()],
    }];
    let body = [
        vec![0],
        OpenedPart {
            changes,
            ..OpenedPart::default()
        }
        .encode(),
    ]
    .concat();
    let namesake = mallory.write(&stage, lost, [(STORE, body)].into());
    mallory.submit(&mut stage, namesake).unwrap();
    stage.sync(&[&ada]);
    assert_eq!(
        column(
            &ada,
            "SELECT error FROM circlestore_conflicts ORDER BY position"
        )
        .len(),
        2
    );

    run(&ada, "DELETE FROM notice");
    ada.restore_conflicts(lost, None).unwrap();
    stage.sync(&[&ada]);
    assert_eq!(
        column(&ada, "SELECT id FROM notice UNION ALL SELECT id FROM price"),
        ["a".into()]
    );
    assert_eq!(
        column(&ada, "SELECT error FROM circlestore_conflicts"),
        ["NotPermitted".into()]
    );
}

#[test]
fn one_user_cannot_have_so_many_codes_that_no_epoch_can_be_opened() {
    let mut stage = Stage::new();
    let ben = stage.hire("Ben");
    let codes: Vec<_> = (0..300)
        .map(|_| ben.link(Invitation::WEEK).unwrap().id)
        .collect();
    stage.sync(&[&ben]);
    assert_eq!(state(&ben, codes[0]), ["applied".into()]);
    assert_eq!(
        column(
            &ben,
            "SELECT DISTINCT error FROM circlestore_outbox WHERE error NOT NULL"
        ),
        ["TooManyDevices".into()]
    );
}
