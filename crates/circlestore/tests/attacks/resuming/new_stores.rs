//! A relay's backup is older than the store.

use circlestore::{ItemState, Value};
use circlestore_protocol::message::ToRelay;
use circlestore_relay::testing::Memory;

use super::{LEFT, NOTES, WAITING, note, outcome, settle, texts, try_sync};
use crate::{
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
