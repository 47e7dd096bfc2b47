//! A relay's backup is older than the store.

use circlestore::{Allow, Device, ItemState, Value};
use circlestore_protocol::{
    ChangeStamp, Intent, Position, SnapshotTerms, StampedChange, message::ToRelay,
};
use circlestore_relay::testing::Memory;

use super::{LEFT, NOTES, WAITING, note, outcome, settle, texts, try_sync};
use crate::{
    mallory::Mallory,
    restores::{TAKE, failure, restore, with_team},
    stage::{Stage, column, run},
};

#[test]
fn the_founder_brings_the_store_back_with_its_members_and_all_that_they_have_read() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let eve = stage.hire("Eve");
    ada.revoke(&[eve.user().unwrap()], &[]).unwrap();
    stage.sync(&[&ada]);
    run(&cleo, &(note(circle, "dose") + TAKE));
    stage.sync(&[&cleo, &ben]);
    restore(&mut stage, &Memory::default());
    assert_eq!(
        [&ada, &ben].map(|it| failure(&mut stage, it)),
        ["UnknownStore"; 2]
    );

    ada.ask_restart_status().unwrap();
    assert_eq!(
        [&ada, &ben].map(|it| failure(&mut stage, it)),
        ["RelayRolledBack"; 2]
    );
    let restart = ada.restart_store().unwrap();
    try_sync(&mut stage, &[&ada]);
    assert_eq!(outcome(&ada, restart).0, ItemState::Pending);
    assert!(texts(&ada, WAITING).contains(&"choice".into()));
    ada.end_restart().unwrap();
    settle(&mut stage, &[&ada, &ben]);

    let phone = stage.link(&ben);
    settle(&mut stage, &[&phone, &cleo]);
    assert_eq!(
        (column(&phone, LEFT), texts(&phone, NOTES)),
        (vec![9.into()], vec!["dose".into()])
    );
    try_sync(&mut stage, &[&eve]);
    assert!(eve.status().unwrap().revoked);
}

#[test]
fn an_imported_store_comes_back_too_and_can_be_lost_whole_again() {
    let mut stage = Stage::imported(
        "CREATE TABLE stock (id TEXT PRIMARY KEY, count INTEGER); INSERT INTO stock VALUES ('gloves', 10)",
    );
    let ada = stage.ada.clone();
    for name in ["Ben", "Cleo"] {
        restore(&mut stage, &Memory::default());
        ada.restart_store().unwrap();
        settle(&mut stage, &[&ada]);
        assert_eq!(column(&stage.hire(name), LEFT), [Value::from(10)]);
    }
}

#[test]
fn nobody_else_can_return_the_first_entry_in_another_term() {
    let (mut stage, [ada, ..], _) = with_team();
    restore(&mut stage, &Memory::default());
    ada.restart_store().unwrap();
    let altered = stage.sync_with(&ada, |_, sent| {
        if let [ToRelay::ReturnFounding { founding, .. }] = &mut sent[..] {
            founding.term = Some([7; 8]);
        }
    });
    assert_eq!(altered.unwrap_err().name(), "RelayUnreachable");
    settle(&mut stage, &[&ada]);
}

/// The founder returns the first entry, these devices report, and she asks for a plain restart.
fn lose_all_and_restart(stage: &mut Stage, reporting: &[&Device]) -> circlestore::WriteId {
    let ada = stage.ada.clone();
    restore(stage, &Memory::default());
    ada.ask_restart_status().unwrap();
    try_sync(stage, &[&ada]);
    try_sync(stage, &reporting.repeat(2));
    let restart = ada.restart_store().unwrap();
    try_sync(stage, &[&ada]);
    restart
}

#[test]
fn what_members_have_changed_since_the_founders_last_sync_comes_back() {
    for is_in_a_new_term in [false, true] {
        let (mut stage, [ada, ben, cleo], team) = with_team();
        if is_in_a_new_term {
            stage.restart_relay();
        }
        let removal = ben.remove_members(team, &[cleo.user().unwrap()]).unwrap();
        let (circle, phone) = (stage.circle(&ben, &[&cleo]), stage.link(&cleo));
        run(&ben, &note(circle, "dose"));
        stage.sync(&[&ben, &cleo, &phone]);

        let restart = lose_all_and_restart(&mut stage, &[&phone, &ben, &cleo]);
        settle(&mut stage, &[&ada, &ben, &cleo, &phone]);
        assert_eq!(outcome(&ada, restart).0, ItemState::Applied);
        assert_eq!(outcome(&ben, removal).0, ItemState::Applied);
        for device in [&ben, &cleo, &phone] {
            assert_eq!(texts(device, NOTES), ["dose"]);
        }
    }
}

/// Ada's laptop revokes Ben after he has made a circle, and Ada's own device reads neither.
#[test]
fn a_plain_restart_waits_for_a_circle_that_only_a_revoked_author_has_signed() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let laptop = stage.link(&ada);
    stage.sync(&[&laptop, &ada]);
    let circle = stage.circle(&ben, &[&cleo]);
    stage.sync(&[&cleo]);
    run(&cleo, &note(circle, "dose"));
    stage.sync(&[&cleo, &laptop]);
    (laptop.revoke_with(&[ben.user().unwrap()], &[], &[], Allow::DESTROY)).unwrap();
    stage.sync(&[&laptop, &cleo]);

    let restart = lose_all_and_restart(&mut stage, &[&cleo]);
    assert_eq!(outcome(&ada, restart).0, ItemState::Pending);
    assert!(texts(&ada, WAITING).contains(&"loss".into()));
}

#[test]
fn a_removed_manager_cannot_return_another_change_in_the_place_of_her_removal() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let mut manager = Mallory::hired(&mut stage);
    let (hers, audience) = ([manager.device.user().unwrap()], circle.into());
    stage.sync(&[&ben]);
    ben.add_members(circle, &hers, true).unwrap();
    stage.sync(&[&ben, &manager.device, &ada]);
    let terms = SnapshotTerms::default();
    let rival = (manager.change(&stage, &Intent::Snapshot { audience, terms })).entry;
    let previous = manager.rosters(&stage).chain(audience).unwrap().last();
    ben.remove_members(circle, &hers).unwrap();
    stage.sync(&[&ben, &cleo]);

    restore(&mut stage, &Memory::default());
    ada.ask_restart_status().unwrap();
    try_sync(&mut stage, &[&ada]);
    let mut has_offered = false;
    stage.crash_after(&manager.device, 150, |_, sent| {
        for message in sent {
            if let ToRelay::Report(report) = message {
                report.changes = vec![StampedChange {
                    position: Position(report.roster.position.0 + 9),
                    stamp: ChangeStamp {
                        previous,
                        mac: [0; 8],
                    },
                    entry: rival.clone(),
                }];
                has_offered = true;
            }
        }
    });
    assert!(has_offered);
    try_sync(&mut stage, &[&ben, &cleo]);
    ada.restart_store_with(Allow::DESTROY).unwrap();
    try_sync(&mut stage, &[&ada, &ben]);
    let records = stage.engine.full_records(ada.store());
    assert!(records.iter().all(|it| it.record.entry != rival));
    assert!(texts(&ben, WAITING).contains(&"doubt".into()));
}
