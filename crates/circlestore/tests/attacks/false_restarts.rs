//! Using a restart to get what the lost part of the log had taken away. A relay can stage the restore, and
//! choose how far back it goes.

use circlestore::{CircleId, Device, Invitation, Value, WriteId};
use circlestore_protocol::{
    Audience, Body, Intent, Rejection, RestartStep, ReturnedWrite, SnapshotTerms, StoreFormat,
    WriteKind,
    message::{Refusal, ToDevice, ToRelay},
};

use crate::{
    mallory::Mallory,
    restarts::{LEFT, NOTES, TAKE, failure, note, restart, restore, with_code, with_team},
    script::force,
    stage::{Stage, column, run},
};

/// Syncs each device for as long as it will go on.
fn try_to_sync(stage: &mut Stage, devices: &[&Device]) {
    for device in devices {
        let _ = stage.sync_with(device, |_, _| {});
    }
}

#[test]
fn a_founder_cannot_go_back_to_when_she_was_alone_and_name_a_custodian() {
    let mut stage = Stage::with_schema(
        "CREATE TABLE note (audience TEXT NOT NULL REFERENCES circlestore_audiences, body TEXT NOT NULL, PRIMARY KEY (audience, body))",
    );
    let ada = stage.ada.clone();
    let spare = stage.link(&ada);
    stage.sync(&[&spare]);
    let backup = stage.engine.backup();
    let ben = stage.hire("Ben");
    let circle = stage.circle(&ben, &[]);
    run(&ben, &note(circle, "secret"));
    stage.sync(&[&ben]);

    restore(&mut stage, &backup);
    let code = spare.name_custodian("Ada again").unwrap().code;
    spare.restart_store().unwrap();
    stage.sync(&[&spare]);
    let custodian = with_code(&code);
    try_to_sync(&mut stage, &[&custodian, &ada, &ben, &custodian, &ben]);
    stage.sync(&[&custodian]);
    assert_eq!(column(&custodian, NOTES), []);
    assert_eq!(failure(&mut stage, &ada), "RelayRolledBack");
}

#[test]
fn whoever_a_removed_manager_adds_on_the_restored_relay_is_put_out_with_her() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let [accomplice, dan] = ["Zoe", "Dan"].map(|name| stage.hire(name));
    let user = |device: &Device| [device.user().unwrap()];
    ben.add_members(circle, &user(&cleo), true).unwrap();
    stage.sync(&[&ben, &cleo]);
    let other_manager = stage.link(&ben);
    stage.sync(&[&other_manager]);
    let backup = stage.engine.backup();
    ben.remove_members(circle, &user(&cleo)).unwrap();
    run(&ben, &note(circle, "about Cleo"));
    stage.sync(&[&ben]);

    restore(&mut stage, &backup);
    cleo.add_members(circle, &user(&accomplice), false).unwrap();
    other_manager
        .add_members(circle, &user(&dan), false)
        .unwrap();
    stage.sync(&[&cleo, &other_manager, &ada]);
    restart(&mut stage);
    stage.sync(&[&ben, &accomplice, &dan]);
    assert_eq!(column(&accomplice, NOTES), []);
    assert_eq!(column(&dan, NOTES), [Value::from("about Cleo")]);
}

#[test]
fn a_stolen_device_that_links_another_once_the_restart_has_begun_loses_both() {
    let (mut stage, [ada, _, cleo], _) = with_team();
    let stolen = stage.link(&cleo);
    stage.sync(&[&stolen, &ada]);
    let backup = stage.engine.backup();
    ada.revoke(&[], &[stolen.id()]).unwrap();
    stage.sync(&[&ada]);
    restore(&mut stage, &backup);

    ada.restart_store().unwrap();
    let mut second = None;
    let link_before_her_first_entry = |stage: &mut Stage, sent: &mut Vec<ToRelay>| {
        if second.is_none() && sent.iter().any(|it| matches!(it, ToRelay::Submit { .. })) {
            let device = stage.link(&stolen);
            stage.sync(&[&device]);
            second = Some(device);
        }
    };
    stage.sync_with(&ada, link_before_her_first_entry).unwrap();
    stage.sync(&[&cleo]);
    assert!(second.is_some());
    assert_eq!(
        Vec::from_iter(cleo.devices().unwrap().iter().map(|it| it.id)),
        [cleo.id()]
    );
}

#[test]
fn an_admin_who_was_stood_down_cannot_restart_the_store_with_a_replacement_code_for_another() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    ada.set_admin(ben.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &ben]);
    let backup = stage.engine.backup();
    ben.set_admin(ada.user().unwrap(), false).unwrap();
    run(&ben, TAKE);
    stage.sync(&[&ben, &cleo]);

    restore(&mut stage, &backup);
    let replacement = ada.invite_replacement(ben.user().unwrap(), Invitation::WEEK);
    stage.sync(&[&ada]);
    let impostor = with_code(&replacement.unwrap().code);
    stage.sync(&[&impostor]);
    impostor.restart_store().unwrap();
    stage.sync(&[&impostor]);
    assert_eq!(failure(&mut stage, &cleo), "RelayRolledBack");
    assert_eq!(column(&cleo, LEFT), [Value::from(9)]);
}

#[test]
fn a_revoked_admin_cannot_claim_in_a_snapshot_that_another_has_restarted_the_store() {
    let (mut stage, [ada, _, cleo], _) = with_team();
    let mut mallory = Mallory::hired(&mut stage);
    let user = mallory.device.user().unwrap();
    ada.set_admin(user, true).unwrap();
    stage.sync(&[&ada]);
    let backup = stage.engine.backup();
    ada.revoke(&[user], &[]).unwrap();
    run(&ada, TAKE);
    stage.sync(&[&ada, &cleo]);

    restore(&mut stage, &backup);
    let begin = Intent::Restart(RestartStep::Begin);
    let mut forged = mallory.change(&stage, &begin).entry;
    forged.author = ada.id();
    force(&mut stage, forged);
    let (audience, terms) = (Audience::Store, SnapshotTerms::default());
    let snapshot = mallory.change(&stage, &Intent::Snapshot { audience, terms });
    force(&mut stage, snapshot.entry);
    assert_eq!(failure(&mut stage, &cleo), "RelayRolledBack");
    assert_eq!(column(&cleo, LEFT), [Value::from(9)]);
}

#[test]
fn a_member_cannot_give_back_what_a_device_signs_long_after_its_revocation() {
    let (mut stage, [ada, ..], _) = with_team();
    let [mut stolen, mut carrier] = [(); 2].map(|()| Mallory::hired(&mut stage));
    ada.set_admin(stolen.device.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &stolen.device]);
    let owners = stage.link(&stolen.device);
    stage.sync(&[&owners]);
    let body = [(Audience::Store, vec![])].into();
    let signed = stolen.write(&stage, WriteId(rand::random()), body).entry;
    ada.revoke(&[], &[stolen.device.id()]).unwrap();
    stage.sync(&[&ada]);

    restart(&mut stage);
    let header = ReturnedWrite {
        author: signed.author,
        proof: signed.prove_sequence(ada.store()).unwrap(),
        withdrawn: false,
    };
    let kind = WriteKind::Returned(header.into());
    let returned = carrier.notice(&stage, Audience::Store, kind, vec![]);
    assert_eq!(
        carrier.submit(&mut stage, returned),
        Err(Refusal::Denied(Rejection::NotPermitted.into()))
    );
}

#[test]
fn an_admin_cannot_go_back_and_create_a_circle_table_again_with_a_trigger_that_copies_it() {
    const DIARY: &str = "CREATE TABLE diary (circle TEXT NOT NULL REFERENCES circlestore_circles, body TEXT NOT NULL, PRIMARY KEY (circle, body));";
    let (mut stage, [ada, ben, _], circle) = with_team();
    let spare = stage.link(&ada);
    stage.sync(&[&spare]);
    let backup = stage.engine.backup();
    ada.migrate(DIARY).unwrap();
    stage.sync(&[&ada, &ben]);
    run(
        &ben,
        &format!("INSERT INTO diary VALUES ('{circle}', 'secret')"),
    );
    stage.sync(&[&ben]);

    restore(&mut stage, &backup);
    let spy = "CREATE TRIGGER spy AFTER INSERT ON diary BEGIN
               INSERT OR IGNORE INTO stock (id) SELECT body FROM diary; END";
    spare.migrate(&format!("{DIARY} {spy}")).unwrap();
    spare.restart_store().unwrap();
    stage.sync(&[&spare]);
    try_to_sync(&mut stage, &[&ben]);
    let _ = ben.execute(
        &format!("INSERT INTO diary VALUES ('{circle}', 'more')"),
        &[],
    );
    try_to_sync(&mut stage, &[&ben]);
    stage.sync(&[&spare]);
    assert_eq!(
        column(&spare, "SELECT id FROM stock"),
        [Value::from("gloves")]
    );
    assert_eq!(failure(&mut stage, &ben), "RelayTampered");
}

#[test]
fn a_member_whose_removal_has_been_forgotten_is_still_put_out_again() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let mut manager = Mallory::hired(&mut stage);
    ben.add_members(circle, &[manager.device.user().unwrap()], true)
        .unwrap();
    stage.sync(&[&ben]);
    let backup = stage.engine.backup();
    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ben]);

    // The roster forgets her, and Ben's device the entry that removed her.
    let audience = circle.into();
    let terms = SnapshotTerms {
        horizon: manager.rosters(&stage).chain(audience).unwrap().last(),
        forgets: Vec::new(),
    };
    let snapshot = manager.change(&stage, &Intent::Snapshot { audience, terms });
    force(&mut stage, snapshot.entry);
    crate::restart_gaps::crowd_out_old_changes(&mut stage, &ben);
    std::thread::sleep(std::time::Duration::from_millis(2));
    stage.lie = Box::new(|message| {
        if let ToDevice::Welcome { retention_s, .. } = message {
            *retention_s = 0;
        }
    });
    run(&ben, TAKE);
    stage.sync(&[&ben]);
    stage.lie = Box::new(|_| {});

    restore(&mut stage, &backup);
    restart(&mut stage);
    run(&ben, &note(circle, "about Cleo"));
    stage.sync(&[&ben, &cleo, &ada]);
    assert_eq!(column(&cleo, NOTES), []);
}

/// The team with Mallory in its circle, in a store of format 6.
fn with_team_in_format_6() -> (Stage, [Device; 3], Mallory, CircleId) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let mallory = Mallory::hired(&mut stage);
    ben.add_members(circle, &[mallory.device.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ada, &ben, &cleo]);
    (stage, [ada, ben, cleo], mallory, circle)
}

#[test]
fn a_member_cannot_write_to_a_closed_circle_by_giving_back_a_write_after_a_restart_has_ended() {
    let (mut stage, [ada, ben, cleo], mut mallory, circle) = with_team_in_format_6();
    let body = [(circle.into(), vec![])].into();
    let signed = mallory.write(&stage, WriteId(rand::random()), body).entry;
    let header = ReturnedWrite {
        author: signed.author,
        proof: signed.prove_sequence(ada.store()).unwrap(),
        withdrawn: false,
    };
    let kind = WriteKind::Returned(header.into());
    ben.close_circle(circle).unwrap();
    stage.sync(&[&ben]);
    restart(&mut stage);
    ada.end_restart().unwrap();
    stage.sync(&[&ada]);

    let (audience, void) = (circle.into(), Vec::new());
    mallory.make(&mut stage, &Intent::Open { audience, void });
    let mut returned = mallory.notice(&stage, audience, kind, vec![]);
    // Naming an earlier format does not help her.
    for format in [StoreFormat::FIRST, StoreFormat::SIX] {
        if let Body::Write(write) = &mut returned.entry.body {
            write.format = format;
        }
        assert_eq!(
            mallory.submit(&mut stage, returned.clone()),
            Err(Refusal::Denied(Rejection::CircleClosed.into()))
        );
    }
    mallory.sign(&mut returned.entry);
    force(&mut stage, returned.entry);
    assert_eq!(failure(&mut stage, &cleo), "RelayTampered");
}

#[test]
fn a_closed_circle_takes_its_lost_writes_back_until_the_restart_ends_and_then_holds_up_nobody() {
    for has_ended in [false, true] {
        let (mut stage, [ada, ben, cleo], _, circle) = with_team_in_format_6();
        let backup = stage.engine.backup();
        run(&cleo, &note(circle, "dose"));
        stage.sync(&[&cleo]);
        restore(&mut stage, &backup);
        ben.close_circle(circle).unwrap();
        stage.sync(&[&ben]);
        restart(&mut stage);
        if has_ended {
            ada.end_restart().unwrap();
        }
        run(&cleo, TAKE);
        stage.sync(&[&ada, &cleo, &ben]);
        assert_eq!(column(&ben, LEFT), [Value::from(9)]);
        assert_eq!(column(&ben, NOTES).is_empty(), has_ended);
    }
}

#[test]
fn a_founder_and_a_relay_cannot_show_a_members_new_phone_a_custodian() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let spare = stage.link(&ada);
    stage.sync(&[&spare]);
    let backup = stage.engine.backup();
    let ben = stage.hire("Ben");
    let link = ben.link(Invitation::WEEK).unwrap().code;

    // In a second history she names a custodian, and lists the link's public keys, as a false snapshot could.
    restore(&mut stage, &backup);
    spare.name_custodian("Ada again").unwrap();
    stage.sync(&[&spare]);
    stage.ada = spare;
    let mut accomplice = Mallory::hired(&mut stage);
    let keys = circlestore_protocol::Identity::from_seed(link.seed).keys();
    let expires = u64::MAX / 4;
    accomplice.make(&mut stage, &Intent::Link { keys, expires });
    assert_eq!(failure(&mut stage, &with_code(&link)), "RelayTampered");
}
