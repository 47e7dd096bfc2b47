//! What an outbox says of its saved writes, once a relay has lost them.

use circlestore::{Device, Value};
use circlestore_protocol::message::ToDevice;

use crate::{
    backups::outcome,
    restores::{TAKE, with_team},
    resuming::{LEFT, NOTES, VOIDED, note, resume, settle, stock, texts, try_sync, write},
    stage::{Stage, column, run},
};

/// The device forgets the writes and the roster changes that it keeps.
pub fn let_the_retention_pass(stage: &mut Stage, device: &Device) {
    std::thread::sleep(std::time::Duration::from_millis(2));
    stage.lie = Box::new(|message| {
        if let ToDevice::Welcome { retention_s, .. } = message {
            *retention_s = 0;
        }
    });
    stage.sync(&[device, device]);
    stage.lie = Box::new(|_| {});
    stage.sync(&[device]);
}

#[test]
fn lost_writes_come_back_although_they_are_many_times_the_size_of_the_database() {
    let (mut stage, [ada, ben, _], _) = with_team();
    let backup = stage.engine.backup();
    let rename =
        format!("{TAKE} UPDATE stock SET name = hex(randomblob(200000)) WHERE id = 'gloves'");
    let writes = Vec::from_iter((0..8).map(|_| {
        let id = write(&ben, &rename);
        stage.sync(&[&ben]);
        id
    }));
    resume(&mut stage, &backup, &[]);

    settle(&mut stage, &[&ben, &ada]);
    assert_eq!(column(&ada, LEFT), [Value::from(2)]);
    assert!(writes.iter().all(|it| outcome(&ben, *it) == "applied"));
    assert_eq!(column(&ben, VOIDED), []);
}

#[test]
fn a_write_that_is_no_longer_kept_stays_applied_only_if_the_source_had_read_it() {
    for loses_a_roster_change in [false, true] {
        let (mut stage, [ada, ben, _], _) = with_team();
        let backup = stage.engine.backup();
        let read = write(&ben, TAKE);
        stage.sync(&[&ben, &ada]);
        if loses_a_roster_change {
            ben.create_circle("Lost").unwrap();
        }
        let unread = write(&ben, &stock("masks"));
        stage.sync(&[&ben]);
        let_the_retention_pass(&mut stage, &ben);
        let kept = write(&ben, TAKE);
        stage.sync(&[&ben]);
        resume(&mut stage, &backup, &[]);

        settle(&mut stage, &[&ben, &ada]);
        assert_eq!(
            [read, unread, kept].map(|it| outcome(&ben, it)),
            ["applied", "rejected RelayRolledBack", "applied"]
        );
        assert_eq!(column(&ada, LEFT), [Value::from(8)]);
        assert!(texts(&ben, VOIDED).contains(&"masks".into()));
    }
}

#[test]
fn one_that_a_circle_has_dropped_is_rejected_or_lost_if_the_store_has_its_other_part() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    let read = write(&cleo, &note(circle, "read"));
    stage.sync(&[&cleo, &ben]);
    let whole = write(&cleo, &note(circle, "whole"));
    let spanning = write(&cleo, &(note(circle, "half") + TAKE));
    stage.sync(&[&cleo, &ada]);
    let_the_retention_pass(&mut stage, &cleo);
    resume(&mut stage, &backup, &[&ben]);
    ben.restart(circle.into(), None).unwrap();

    settle(&mut stage, &[&ben, &cleo, &ada]);
    assert_eq!(
        [read, whole, spanning].map(|it| outcome(&cleo, it)),
        [
            "applied",
            "rejected RelayRolledBack",
            "lost RelayRolledBack"
        ]
    );
    assert_eq!(texts(&ben, NOTES), ["read"]);
    assert_eq!(texts(&cleo, VOIDED), ["half", "whole"]);
}

#[test]
fn a_write_that_was_erased_with_a_circle_that_its_author_left_does_not_stay_applied() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    let dose = write(&cleo, &(note(circle, "dose") + TAKE));
    stage.sync(&[&cleo]);
    cleo.leave_circle(circle).unwrap();
    stage.sync(&[&cleo]);
    resume(&mut stage, &backup, &[&ben, &cleo]);
    try_sync(&mut stage, &[&ben, &cleo]);
    ada.end_restart().unwrap();
    run(&ben, &note(circle, "later"));

    settle(&mut stage, &[&ada, &ben, &cleo]);
    assert_eq!(column(&ada, LEFT), [Value::from(10)]);
    assert_eq!(texts(&ben, NOTES), ["later"]);
    // She cannot see that the circle lacks its part too.
    assert_eq!(outcome(&cleo, dose), "lost RelayRolledBack");
}

#[test]
fn a_write_is_not_called_rejected_if_the_store_has_its_part() {
    let (mut stage, [ada, ben, cleo], left) = with_team();
    let other = stage.circle(&ben, &[&cleo]);
    stage.sync(&[&cleo, &ada]);
    let backup = stage.engine.backup();
    let dose = write(&cleo, &(note(left, "dose") + &note(other, "dose") + TAKE));
    stage.sync(&[&cleo, &ada]);
    resume(&mut stage, &backup, &[&ben]);
    ada.end_restart().unwrap();
    settle(&mut stage, &[&ada, &ben]);
    ben.remove_members(left, &[cleo.user().unwrap()]).unwrap();

    settle(&mut stage, &[&ben, &cleo, &ada]);
    assert_eq!(column(&ada, LEFT), [Value::from(9)]);
    assert_eq!(outcome(&cleo, dose), "unknown DeviceCopied");
}
