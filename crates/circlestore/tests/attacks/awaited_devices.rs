//! A restored relay waits for a manager's device to say that it has given its roster changes back. These are the
//! ways in which that word could fail to come, or come too early.

use circlestore::{Device, Value};
use circlestore_protocol::message::ToRelay;
use circlestore_relay::{Limits, testing::Stepped};

use crate::{
    backups::{Ward, take},
    restarts::{NOTES, TAKE, failure, note, restart, with_team},
    restore_gate::{overtake, restore_by_command, with_a_lost_removal},
    stage::{Stage, column, run},
};

fn without_the_word(_: &mut Stage, sent: &mut Vec<ToRelay>) {
    sent.retain(|it| !matches!(it, ToRelay::ChangesGivenBack));
}

/// Ben is awaited, and Ada has restarted the store. Dan's note waits.
fn with_an_awaited_manager() -> (Stage, [Device; 4]) {
    let (mut stage, people, _, backup) = with_a_lost_removal();
    restore_by_command(&mut stage, &backup);
    assert_eq!(failure(&mut stage, &people[1]), "RelayRolledBack");
    restart(&mut stage);
    (stage, people)
}

#[test]
fn a_word_that_was_lost_with_the_relay_is_said_again() {
    let (mut stage, [_, ben, _, dan]) = with_an_awaited_manager();
    stage.sync_with(&ben, without_the_word).unwrap();
    stage.restart_relay();
    assert_eq!(failure(&mut stage, &dan), "RelayRestored");
    stage.sync(&[&ben]);
    stage.restart_relay();
    stage.sync(&[&dan]);
}

#[test]
fn an_admin_ends_the_wait_for_a_device_that_follows_and_never_says_it() {
    for way in 0..3 {
        let (mut stage, [ada, ben, _, dan]) = with_an_awaited_manager();
        stage.sync_with(&ben, without_the_word).unwrap();
        assert_eq!(failure(&mut stage, &dan), "RelayRestored");
        match way {
            0 => ada.end_restart(),
            1 => ada.restart_store(),
            _ => ada.revoke(&[], &[ben.id()]),
        }
        .unwrap();
        stage.sync(&[&ada, &dan]);
    }
}

#[test]
fn the_word_counts_at_a_relay_that_has_not_heard_that_the_device_is_awaited() {
    let (mut stage, [ada, ben, cleo, dan], _, backup) = with_a_lost_removal();
    restore_by_command(&mut stage, &backup);
    let mut other = Stepped::new(stage.engine.clone(), Limits::default(), 2);
    let mut change_relay = |stage: &mut Stage| std::mem::swap(&mut stage.relay, &mut other);
    stage.sync(&[&cleo]);
    change_relay(&mut stage);
    assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");
    restart(&mut stage);
    stage.sync(&[&ada]);
    // Ben's entries go through this relay, and his word through the first.
    stage.sync_with(&ben, without_the_word).unwrap();
    change_relay(&mut stage);
    stage.sync(&[&ben]);
    change_relay(&mut stage);
    let synced = stage.sync_with(&dan, |_, _| {});
    assert!(synced.is_ok(), "the circle still waits for Ben");
}

#[test]
fn no_other_devices_word_ends_the_wait_at_a_relay_that_has_not_heard_of_it() {
    let (mut stage, [ada, ben, cleo, dan], _, backup) = with_a_lost_removal();
    restore_by_command(&mut stage, &backup);
    let mut other = Stepped::new(stage.engine.clone(), Limits::default(), 2);
    let mut change_relay = |stage: &mut Stage| std::mem::swap(&mut stage.relay, &mut other);
    stage.sync(&[&cleo]);
    change_relay(&mut stage);
    assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");
    restart(&mut stage);
    for _ in 0..2 {
        change_relay(&mut stage);
        stage.sync(&[&ada, &cleo]);
        assert_eq!(failure(&mut stage, &dan), "RelayRestored");
    }
    stage.sync(&[&ben, &dan, &cleo]);
    assert_eq!(column(&cleo, NOTES), []);
}

#[test]
fn a_relay_that_cannot_record_the_word_ends_the_session_so_that_it_is_said_again() {
    let (mut stage, [_, ben, _, dan]) = with_an_awaited_manager();
    stage.sync_with(&ben, without_the_word).unwrap();
    let ended = stage.sync_with(&ben, |stage, sent| {
        let is_it = sent.contains(&ToRelay::ChangesGivenBack);
        stage.engine.set_unreachable(is_it);
        // Nothing else meets the failure.
        sent.retain(|it| !is_it || *it == ToRelay::ChangesGivenBack);
    });
    assert_eq!(ended.unwrap_err().name(), "RelayUnreachable");
    stage.sync(&[&ben, &dan]);
}

#[test]
fn a_managers_backup_that_takes_a_new_id_ends_the_wait_for_its_old_one() {
    let (mut ward, ben) = Ward::new(false);
    let (ada, cleo) = (ward.stage.ada.clone(), ward.stage.hire("Cleo"));
    ward.stage.sync(&[&ben]);
    let circle = ward.stage.circle(&ben, &[&cleo]);
    ward.stage.sync(&[&cleo, &ada]);
    let backup = ward.stage.engine.backup();
    take(&ada, 1);
    ward.stage.sync(&[&ada, &ben]);
    let copy = ward.copy("ben", "copy");
    take(&ben, 2);
    ben.close_circle(circle).unwrap();
    ben.reopen_circle(circle).unwrap();
    ward.stage.sync(&[&ben, &ada]);

    restore_by_command(&mut ward.stage, &backup);
    assert_eq!(failure(&mut ward.stage, &copy), "RelayRolledBack");
    restart(&mut ward.stage);
    take(&copy, 4);
    ward.stage.sync(&[&copy, &copy]);
    assert_ne!(copy.id(), ben.id());
    let gloves = format!("INSERT INTO stock VALUES ('{circle}', 'gloves', 0)");
    run(&cleo, &gloves);
    let synced = ward.stage.sync_with(&cleo, |_, _| {});
    assert!(synced.is_ok(), "the circle still waits for Ben");
}

#[test]
fn a_manager_does_not_say_it_for_an_earlier_restart_that_is_open_in_the_backup() {
    for has_rewound_before in [false, true] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let dan = stage.hire("Dan");
        stage.sync(&[&ben]);
        (ben.add_members(circle, &[dan.user().unwrap()], false)).unwrap();
        stage.sync(&[&ben, &dan, &ada]);
        if has_rewound_before {
            let backup = stage.engine.backup();
            run(&ben, TAKE);
            stage.sync(&[&ben]);
            restore_by_command(&mut stage, &backup);
        }
        restart(&mut stage);
        stage.sync(&[&ben, &dan, &cleo, &ada]);
        let backup = stage.engine.backup();
        ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
        stage.sync(&[&ben]);
        run(&dan, &note(circle, "about Cleo"));

        restore_by_command(&mut stage, &backup);
        assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");
        restart(&mut stage);
        overtake(&mut stage, &ben, |stage| {
            for device in [&dan, &cleo] {
                stage.crash_after(device, 100, |_, _| {});
            }
            assert_eq!(column(&cleo, NOTES), [], "the removed member reads it");
        });
        stage.sync(&[&dan, &ben]);
        assert_eq!(column(&ben, NOTES), [Value::from("about Cleo")]);
    }
}
