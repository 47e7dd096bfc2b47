//! A write that is handed over reaches only those who remain, applies once, and cannot be forged.

use circlestore::{Allow, Audience, CircleId, Device, SyncStatus, Value, WriteId};
use circlestore_protocol::{
    handover::{HandoverReply, HandoverRequest, Parcel},
    message::{ToDevice, ToRelay},
};

use crate::{
    backups::outcome,
    mallory::Mallory,
    stage::{Stage, column},
    suspension::office,
};

const SCHEMA: &str = "
    CREATE TABLE stock (id TEXT PRIMARY KEY, taken INTEGER /* merge: sum */, state TEXT);
    CREATE TABLE batch (id TEXT PRIMARY KEY, stock TEXT REFERENCES stock ON DELETE CASCADE);
    CREATE TABLE choice ( /* merge: upsert */ id TEXT PRIMARY KEY, value TEXT);
    CREATE TABLE rota ( /* write: admins */ id TEXT PRIMARY KEY);
    CREATE TABLE note ( /* write: author(author) */
        circle TEXT NOT NULL REFERENCES circlestore_circles,
        id TEXT NOT NULL,
        body TEXT,
        author TEXT REFERENCES circlestore_users,
        PRIMARY KEY (circle, id));
    INSERT INTO stock VALUES ('masks', 0, 'low'), ('gloves', 0, 'low');";
const NOTE: &str = "INSERT INTO note (circle, id, body, author) VALUES ($, 'n', 'She ate well', @);
                    UPDATE stock SET taken = taken + 1 WHERE id = 'masks'";
const TAKEN: &str = "SELECT taken FROM stock WHERE id = 'masks'";

/// Ada and Bea manage a team, Ana is in it, and Otto is not.
struct Team {
    stage: Stage,
    circle: CircleId,
    ada: Device,
    bea: Device,
    ana: Device,
    otto: Device,
}

impl Team {
    fn new() -> Self {
        let mut stage = Stage::with_schema(SCHEMA);
        let [bea, ana, otto] = ["Bea", "Ana", "Otto"].map(|name| stage.hire(name));
        let ada = stage.ada.clone();
        let circle = stage.circle(&ada, &[&ana]);
        (ada.add_members(circle, &[bea.user().unwrap()], true)).unwrap();
        stage.sync(&[&ada, &bea, &ana, &otto]);
        Self {
            stage,
            circle,
            ada,
            bea,
            ana,
            otto,
        }
    }

    /// `$` stands for the team, and `@` for the device's user.
    fn write(&self, device: &Device, sql: &str) -> WriteId {
        let sql = sql.replace('$', &format!("'{}'", self.circle));
        let sql = sql.replace('@', &format!("'{}'", device.user().unwrap()));
        device.execute(&sql, &[]).unwrap().write.unwrap()
    }

    fn sync(&mut self) {
        (self.stage).sync(&[&self.ada, &self.bea, &self.otto, &self.ada]);
    }

    fn remove_ana(&mut self) {
        (self
            .ada
            .remove_members(self.circle, &[self.ana.user().unwrap()]))
        .unwrap();
        self.stage.sync(&[&self.ada, &self.ana]);
        self.sync();
    }

    fn add_ana(&mut self) {
        (self
            .ada
            .add_members(self.circle, &[self.ana.user().unwrap()], false))
        .unwrap();
        self.stage.sync(&[&self.ada, &self.ana]);
    }

    fn hand_over(&mut self, sql: &str) -> WriteId {
        let write = self.write(&self.ana, sql);
        self.remove_ana();
        write
    }

    /// Returns the outcome.
    fn accept(&mut self, id: WriteId) -> String {
        let write = self.bea.accept_handover(id).unwrap();
        self.stage.sync(&[&self.bea]);
        self.sync();
        outcome(&self.bea, write)
    }

    fn revoke_ana(&mut self) {
        self.ada.revoke(&[self.ana.user().unwrap()], &[]).unwrap();
        self.stage.sync(&[&self.ada]);
        let standing = self.stage.sync_with(&self.ana, |_, _| {});
        assert_eq!(standing.unwrap(), SyncStatus::Revoked);
        self.sync();
    }
}

fn listed(device: &Device) -> Vec<WriteId> {
    let ids = column(device, "SELECT id FROM circlestore_handovers").into_iter();
    ids.map(|it| it.as_text().unwrap().parse().unwrap())
        .collect()
}

fn handover_of(device: &Device, write: WriteId) -> Vec<Value> {
    column(
        device,
        &format!("SELECT handover FROM circlestore_outbox WHERE id = '{write}'"),
    )
}

fn conflicts(device: &Device) -> Vec<Value> {
    column(
        device,
        "SELECT error || ' ' || content FROM circlestore_conflicts",
    )
}

#[test]
fn a_removed_members_write_reaches_only_her_team_and_is_accepted_in_her_name() {
    let mut team = Team::new();
    let write = team.hand_over(NOTE);
    assert_eq!(outcome(&team.ana, write), "rejected AccessLost");
    assert_eq!(handover_of(&team.ana, write), ["saved".into()]);
    let lists = [&team.ada, &team.bea, &team.ana, &team.otto].map(listed);
    assert_eq!(lists, [vec![write], vec![write], vec![], vec![]]);
    assert_eq!(column(&team.otto, TAKEN), [0.into()]);

    assert_eq!(team.accept(write), "applied");
    let author = team.ana.user().unwrap().to_string();
    assert_eq!(
        column(&team.ada, "SELECT author FROM note"),
        [author.into()]
    );
    assert_eq!(column(&team.otto, TAKEN), [1.into()]);
    assert_eq!(listed(&team.ada), []);
    assert_eq!(team.ada.damaged_audiences().unwrap(), []);
}

#[test]
fn of_two_acceptances_and_a_retry_only_the_first_applies_and_the_others_leave_no_conflicts() {
    for first in 0..3 {
        let mut team = Team::new();
        let write = team.hand_over(NOTE);
        team.add_ana();
        let devices = [team.ada.clone(), team.bea.clone(), team.ana.clone()];
        let writes = [
            team.ada.accept_handover(write),
            team.bea.accept_handover(write),
            team.ana.retry(write),
        ];
        (team.stage).sync(&[&devices[first], &team.ada, &team.bea, &team.ana]);
        team.sync();
        for (index, (device, write)) in devices.iter().zip(writes).enumerate() {
            let expected = if index == first {
                "applied"
            } else {
                "lost AlreadyResolved"
            };
            assert_eq!(outcome(device, write.unwrap()), expected);
        }
        assert_eq!(column(&team.otto, TAKEN), [1.into()]);
        assert_eq!([&team.ada, &team.otto].map(conflicts), [[], []]);
    }
}

#[test]
fn a_dismissal_beats_a_later_acceptance_for_outsiders_too_and_its_author_may_still_retry() {
    let mut team = Team::new();
    let write = team.hand_over(NOTE);
    team.ada.dismiss_handover(write).unwrap();
    team.stage.sync(&[&team.ada]);
    assert_eq!(team.accept(write), "lost AlreadyResolved");
    assert_eq!(column(&team.otto, TAKEN), [0.into()]);
    assert_eq!(listed(&team.bea), []);
    team.add_ana();
    team.ana.retry(write).unwrap();
    team.stage.sync(&[&team.ana, &team.otto]);
    assert_eq!(column(&team.otto, TAKEN), [1.into()]);
}

#[test]
fn a_change_to_what_has_been_written_since_becomes_a_conflict_and_the_rest_applies() {
    let mut team = Team::new();
    let write = team.write(
        &team.ana,
        &format!("{NOTE}; UPDATE stock SET state = 'ordered'"),
    );
    // Her own later write counts although it sets the value back.
    team.write(
        &team.ana,
        "UPDATE stock SET state = 'low' WHERE id = 'gloves'",
    );
    team.write(
        &team.otto,
        "UPDATE stock SET state = 'full' WHERE id = 'masks'",
    );
    team.stage.sync(&[&team.otto]);
    team.remove_ana();
    assert_eq!(team.accept(write), "applied");
    let states = column(&team.otto, "SELECT state FROM stock ORDER BY id");
    assert_eq!(states, ["low".into(), "full".into()]);
    assert_eq!(column(&team.otto, TAKEN), [1.into()]);
    let expected = ["gloves", "masks"]
        .map(|id| format!(r#"ChangedSinceRead {{"id":"{id}","state":"ordered"}}"#).into());
    assert_eq!(conflicts(&team.otto), expected);
}

#[test]
fn a_value_that_has_been_changed_and_changed_back_counts_as_written_since() {
    for (hers, by_the_manager, is_synced) in [
        ("UPDATE choice SET value = 'hers'", false, true),
        ("UPDATE choice SET value = 'hers'", true, true),
        ("UPDATE choice SET value = 'hers'", true, false),
        ("DELETE FROM choice", false, true),
    ] {
        for first in ["'first'", "NULL"] {
            let mut team = Team::new();
            team.write(
                &team.otto,
                &format!("INSERT INTO choice VALUES ('c', {first})"),
            );
            team.stage.sync(&[&team.otto, &team.ana]);
            let write = team.hand_over(&format!("{NOTE}; {hers}"));
            let other = [&team.otto, &team.bea][usize::from(by_the_manager)].clone();
            for value in ["'other'", first] {
                team.write(&other, &format!("UPDATE choice SET value = {value}"));
            }
            if is_synced {
                team.stage.sync(&[&other, &team.bea]);
            }
            assert_eq!(team.accept(write), "applied");
            let values = column(&team.otto, "SELECT quote(value) FROM choice");
            assert_eq!(values, [first.into()], "{hers}");
            assert_eq!(conflicts(&team.otto).len(), 1);
            assert_eq!(column(&team.otto, TAKEN), [1.into()]);
        }
    }
}

#[test]
fn what_she_had_seen_her_own_earlier_writes_and_other_columns_overtake_nothing() {
    let mut team = Team::new();
    let set = |state: &str| format!("UPDATE stock SET state = '{state}' WHERE id = 'masks'");
    team.write(&team.otto, "UPDATE stock SET state = 'seen'");
    team.stage.sync(&[&team.otto, &team.ana]);
    team.write(&team.otto, "UPDATE stock SET taken = 5");
    team.write(
        &team.otto,
        "UPDATE stock SET state = 'unseen' WHERE id = 'gloves'",
    );
    team.stage.sync(&[&team.otto]);
    team.write(&team.ana, &set("sent"));
    let writes = [("a", "on"), ("b", "sent"), ("c", "done")].map(|(id, state)| {
        let note = format!("INSERT INTO note (circle, id, author) VALUES ($, '{id}', @)");
        team.write(&team.ana, &format!("{note}; {}", set(state)))
    });
    team.remove_ana();
    for write in writes {
        assert_eq!(team.accept(write), "applied");
    }
    let states = column(&team.otto, "SELECT state FROM stock ORDER BY id");
    assert_eq!(states, ["unseen".into(), "done".into()]);
    assert_eq!(conflicts(&team.otto), []);
}

#[test]
fn an_acceptance_loses_to_a_write_that_its_manager_had_not_seen_and_is_listed_again() {
    for (hers, unseen, loss) in [
        (
            "UPDATE stock SET state = 'hers'",
            "UPDATE stock SET state = 'his'",
            "ChangedSinceRead",
        ),
        (
            "INSERT INTO choice VALUES ('k', 'hers')",
            "INSERT INTO choice VALUES ('k', 'his')",
            "DuplicateKey",
        ),
        (
            "DELETE FROM stock WHERE id = 'gloves'",
            "INSERT INTO batch VALUES ('b', 'gloves')",
            "ChangedSinceRead",
        ),
    ] {
        let mut team = Team::new();
        let write = team.hand_over(&format!("{NOTE}; {hers}"));
        team.write(&team.otto, unseen);
        team.stage.sync(&[&team.otto]);
        assert_eq!(team.accept(write), format!("lost {loss}"));
        assert_eq!(
            (listed(&team.bea), conflicts(&team.bea)),
            (vec![write], vec![])
        );
    }
}

#[test]
fn a_delete_is_made_unless_its_row_has_changed_or_has_children() {
    for (meanwhile, left) in [
        ("UPDATE stock SET state = 'full' WHERE id = 'masks'", 0),
        ("UPDATE stock SET state = 'full' WHERE id = 'gloves'", 1),
        ("INSERT INTO batch VALUES ('b', 'gloves')", 1),
    ] {
        let mut team = Team::new();
        team.write(&team.ada, meanwhile);
        let write = team.hand_over(&format!("{NOTE}; DELETE FROM stock WHERE id = 'gloves'"));
        assert_eq!(team.accept(write), "applied");
        let gloves = column(&team.otto, "SELECT id FROM stock WHERE id = 'gloves'");
        assert_eq!((gloves.len(), conflicts(&team.otto).len()), (left, left));
    }
}

#[test]
fn writes_that_build_on_each_other_are_accepted_in_order_and_across_an_added_column() {
    let mut team = Team::new();
    let first = team.write(&team.ana, NOTE);
    let second = team.hand_over("UPDATE note SET body = 'She slept'");
    (team
        .ada
        .migrate("ALTER TABLE note ADD COLUMN mood TEXT DEFAULT 'calm'"))
    .unwrap();
    team.sync();
    assert_eq!(listed(&team.bea), [first, second]);
    assert_eq!(
        team.bea.accept_handover(second).unwrap_err().name(),
        "CannotAccept"
    );
    team.bea.accept_handover(first).unwrap();
    assert_eq!(team.accept(second), "applied");
    assert_eq!(
        column(&team.ada, "SELECT body || ', ' || mood FROM note"),
        ["She slept, calm".into()]
    );
}

#[test]
fn only_a_manager_decides_and_an_acceptance_has_a_plain_members_rights() {
    let mut team = Team::new();
    team.ada.set_admin(team.ana.user().unwrap(), true).unwrap();
    (team
        .ada
        .add_members(team.circle, &[team.otto.user().unwrap()], false))
    .unwrap();
    team.stage.sync(&[&team.ada, &team.ana]);
    let plain = team.write(&team.ana, NOTE);
    let as_admin =
        team.hand_over("INSERT INTO rota VALUES ('r'); INSERT INTO note VALUES ($, 'm', '', @)");
    let refusals = [
        team.otto.accept_handover(plain),
        team.otto.dismiss_handover(plain),
        team.ada.accept_handover(as_admin),
        team.ada.accept_handover(WriteId([7; 8])),
    ];
    let names = refusals.map(|it| it.unwrap_err().name());
    assert_eq!(
        names,
        [
            "NotPermitted",
            "NotPermitted",
            "NotPermitted",
            "NoSuchHandover"
        ]
    );
    assert_eq!(listed(&team.otto), [plain, as_admin]);
}

#[test]
fn a_manager_cannot_alter_what_she_accepts_in_its_authors_name() {
    let mut team = Team::new();
    let mut mallory = Mallory::hired(&mut team.stage);
    (team
        .ada
        .add_members(team.circle, &[mallory.device.user().unwrap()], true))
    .unwrap();
    let write = team.hand_over("INSERT INTO note VALUES ($, 'n', 'She ate well', @)");
    team.stage.sync(&[&mallory.device]);
    mallory.device.accept_handover(write).unwrap();
    let mut held_back = Vec::new();
    team.stage.crash_after(&mallory.device, 50, |_, messages| {
        let is_an_acceptance = |it: &mut ToRelay| {
            matches!(it, ToRelay::Submit { submission, .. } if submission.entry.write().is_some_and(|it| it.has_changes()))
        };
        held_back.extend(messages.extract_if(.., is_an_acceptance));
    });
    let Some(ToRelay::Submit { mut submission, .. }) = held_back.pop() else {
        panic!("she sends no acceptance");
    };
    mallory.rosters(&team.stage);
    mallory.reseal(&mut submission.entry, |body| {
        let at = body.windows(4).position(|it| it == b"well").unwrap();
        body[at..at + 4].copy_from_slice(b"less");
    });
    mallory.submit(&mut team.stage, submission).unwrap();
    team.sync();
    assert_eq!(column(&team.ada, "SELECT body FROM note"), []);
    assert_eq!(team.accept(write), "applied");
}

#[test]
fn a_relay_gives_a_parcel_to_nobody_who_has_left_and_takes_none_from_an_outsider() {
    let mut team = Team::new();
    let mut mallory = Mallory::hired(&mut team.stage);
    let (store, members) = (team.ada.store(), [mallory.device.user().unwrap()]);
    let ask = |mallory: &Mallory, stage: &mut Stage, request| {
        let replies = mallory.ask(
            stage,
            Default::default(),
            &[ToRelay::Handover(store, request)],
        );
        let reply = |it| {
            if let ToDevice::Handover(reply) = it {
                Some(reply)
            } else {
                None
            }
        };
        replies.into_iter().find_map(reply).unwrap()
    };
    let keys = mallory
        .rosters(&team.stage)
        .handover_recipients(team.circle.into());
    let audience = (Audience::from(team.circle), &keys[..]);
    let parcel = Parcel::seal(
        (store, mallory.identity()),
        audience,
        (&"", Vec::new()),
        &mut rand::rng(),
    );
    let deposit = HandoverRequest::Deposit(circlestore_protocol::codec::encode(&parcel).into());
    assert_eq!(
        ask(&mallory, &mut team.stage, deposit),
        HandoverReply::Refused
    );

    team.ada.add_members(team.circle, &members, false).unwrap();
    team.hand_over(NOTE);
    let list = || HandoverRequest::List {
        must_be_fresh: true,
    };
    let HandoverReply::Listed(parcels) = ask(&mallory, &mut team.stage, list()) else {
        panic!("a member is sent no list");
    };
    // Only a manager may have it dropped.
    ask(
        &mallory,
        &mut team.stage,
        HandoverRequest::Drop(vec![parcels[0].hash]),
    );
    assert_eq!(
        ask(&mallory, &mut team.stage, list()),
        HandoverReply::Listed(parcels.clone())
    );
    team.ada.remove_members(team.circle, &members).unwrap();
    team.sync();
    assert_eq!(
        ask(&mallory, &mut team.stage, list()),
        HandoverReply::Listed(Vec::new())
    );
    let get = HandoverRequest::Get(parcels[0].hash);
    assert_eq!(
        ask(&mallory, &mut team.stage, get),
        HandoverReply::Parcel(None)
    );
}

#[test]
fn a_manager_who_comes_later_is_passed_the_key_and_one_who_leaves_forgets_the_content() {
    let mut team = Team::new();
    let write = team.hand_over(NOTE);
    (team
        .ada
        .add_members(team.circle, &[team.otto.user().unwrap()], true))
    .unwrap();
    (team
        .ada
        .remove_members(team.circle, &[team.bea.user().unwrap()]))
    .unwrap();
    team.sync();
    team.sync();
    assert_eq!(listed(&team.otto), [write]);
    assert_eq!(
        column(&team.bea, "SELECT content FROM circlestore__handovers"),
        []
    );
}

#[test]
fn a_revoked_device_hands_over_its_notes_and_photos_to_the_team_and_the_rest_to_the_admins() {
    let mut team = Team::new();
    let bytes = vec![7; 600_000];
    let photo = team.ana.put_file(&bytes[..]).unwrap();
    let note = team.write(
        &team.ana,
        &format!("INSERT INTO note VALUES ($, 'n', '{photo}', @)"),
    );
    let count = team.write(&team.ana, "UPDATE stock SET taken = 5 WHERE id = 'masks'");
    team.revoke_ana();
    assert_eq!(handover_of(&team.ana, note), ["saved".into()]);
    assert_eq!(
        [&team.ada, &team.bea].map(listed),
        [vec![note, count], vec![note]]
    );
    assert_eq!(team.accept(note), "applied");
    team.ada.accept_handover(count).unwrap();
    team.bea.pin_file(&photo, true).unwrap();
    team.sync();
    assert_eq!(column(&team.otto, TAKEN), [5.into()]);
    let files = team.bea.files().unwrap();
    assert_eq!(files[0].local_bytes, 600_000);
}

#[test]
fn nothing_is_handed_over_from_a_device_whose_revocation_forbids_it() {
    for is_forbidden_first in [true, false] {
        let mut team = Team::new();
        let (write, phone) = (team.write(&team.ana, NOTE), [team.ana.id()]);
        assert_eq!(
            team.otto.forbid_handovers(&[], &phone).unwrap_err().name(),
            "NotPermitted"
        );
        if is_forbidden_first {
            team.ada.forbid_handovers(&[], &phone).unwrap();
        }
        team.revoke_ana();
        let state = if is_forbidden_first {
            "refused"
        } else {
            "saved"
        };
        assert_eq!(handover_of(&team.ana, write), [state.into()]);
        team.ada.forbid_handovers(&[], &phone).unwrap();
        team.sync();
        assert_eq!([&team.ada, &team.bea].map(listed), [[], []]);
    }
}

#[test]
fn a_suspended_devices_write_applies_once_if_it_is_accepted_and_the_device_is_reinstated() {
    let (mut office, [ada, ben, cleo, dan]) = office(2);
    // She is a circle's last member, so the revocation only suspends her.
    office.stage.circle(&cleo, &[]);
    office.stage.sync(&[&cleo, &ada, &dan]);
    office.write(&cleo, "last");
    office.revoke(&ada, &[&cleo], Allow::default());
    assert_eq!(office.standing(&cleo), "Suspended");
    office.stage.sync(&[&ben, &dan]);
    let [write] = listed(&ben)[..] else {
        panic!("nothing is handed over");
    };
    assert_eq!(outcome(&cleo, write), "pending");
    ben.accept_handover(write).unwrap();
    let [Value::Integer(proposal)] = column(&dan, "SELECT id FROM circlestore_proposals")[..]
    else {
        panic!("nobody is suspended");
    };
    (dan.retract_proposal(circlestore::Position(proposal as u64))).unwrap();
    office.stage.sync(&[&ben, &dan]);
    // She has to ask for the key that the circle has used meanwhile.
    office.standing(&cleo);
    office.stage.sync(&[&ben, &dan, &cleo, &ben]);
    assert_eq!(outcome(&cleo, write), "lost AlreadyResolved");
    assert_eq!(
        column(&cleo, "SELECT id FROM note WHERE id = 'last'").len(),
        1
    );
    assert_eq!(conflicts(&ben), []);
}
