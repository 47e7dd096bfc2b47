//! What an outbox says of its saved writes, once a relay has lost them.

use circlestore::{Device, Event, Value};
use circlestore_protocol::message::ToDevice;

use crate::{
    backups::outcome,
    restores::{TAKE, restore, with_team},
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
fn one_that_a_circle_has_dropped_is_rejected_or_incomplete_if_the_store_has_its_other_part() {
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
            "unknown WriteIncomplete"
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
    crate::resuming::resume_from(&mut stage, &backup, &[&ben, &cleo], Some(&ada));
    try_sync(&mut stage, &[&ben, &cleo]);
    ada.end_restart().unwrap();
    run(&ben, &note(circle, "later"));

    settle(&mut stage, &[&ada, &ben, &cleo]);
    assert_eq!(column(&ada, LEFT), [Value::from(10)]);
    assert_eq!(texts(&ben, NOTES), ["later"]);
    // She cannot see that the circle lacks its part too.
    assert_eq!(outcome(&cleo, dose), "unknown WriteIncomplete");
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
    assert_eq!(outcome(&cleo, dose), "unknown WriteIncomplete");
}

#[test]
fn nor_if_its_circles_part_is_sent_again_and_refused() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    let dose = write(&cleo, &(note(circle, "dose") + TAKE));
    let whole = write(&cleo, &note(circle, "whole"));
    stage.sync(&[&cleo, &ada]);
    resume(&mut stage, &backup, &[&ben]);
    ben.restart(circle.into(), None).unwrap();
    stage.sync(&[&ben]);
    ben.close_circle(circle).unwrap();

    settle(&mut stage, &[&ben, &cleo, &ada]);
    assert_eq!(
        [dose, whole].map(|it| outcome(&cleo, it)),
        ["unknown WriteIncomplete", "rejected CircleClosed"]
    );
    let item = cleo.outbox_item(dose).unwrap().unwrap();
    assert!(item.content.contains("dose"));
    ben.reopen_circle(circle).unwrap();
    stage.sync(&[&ben, &cleo]);
    assert_eq!(cleo.retry(dose).unwrap_err().name(), "CannotRetry");
    cleo.retry(whole).unwrap();
    stage.sync(&[&cleo, &ben]);
    assert_eq!(column(&ben, LEFT), [Value::from(9)]);
    assert_eq!(texts(&ben, NOTES), ["whole"]);
}

#[test]
fn a_lost_write_is_pending_until_its_circle_has_resumed_and_has_it_again() {
    for is_kept in [true, false] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let backup = stage.engine.backup();
        let writes = [note(circle, "dose"), TAKE.into()].map(|it| write(&cleo, &it));
        stage.sync(&[&cleo]);
        if !is_kept {
            let_the_retention_pass(&mut stage, &cleo);
        }
        // No member has read as far as Ada, so the circle waits for Ben.
        run(&ada, TAKE);
        stage.sync(&[&ada]);
        resume(&mut stage, &backup, &[]);
        let (sender, events) = std::sync::mpsc::channel();
        let _listening = cleo.subscribe(move |it| _ = sender.send(it.clone()));
        try_sync(&mut stage, &[&cleo, &cleo]);
        // Ada has read the second. Only kept writes are settled in their order.
        let second = if is_kept { "pending" } else { "applied" };
        assert_eq!(writes.map(|it| outcome(&cleo, it)), ["pending", second]);
        assert!(!cleo.dismiss(writes[0]).unwrap());

        ben.restart(circle.into(), Some(ben.id())).unwrap();
        settle(&mut stage, &[&ben, &cleo, &ada]);
        let first = if is_kept {
            "applied"
        } else {
            "rejected RelayRolledBack"
        };
        assert_eq!(writes.map(|it| outcome(&cleo, it)), [first, "applied"]);
        assert_eq!(column(&ben, LEFT), [Value::from(8)]);
        let told = events.try_iter().filter_map(|it| match it {
            Event::Outbox { id, state, .. } if id == writes[1] => Some(state.name()),
            _ => None,
        });
        assert_eq!(Vec::from_iter(told), ["pending", "applied"]);
    }
}

#[test]
fn a_write_that_was_rejected_after_one_loss_neither_applies_nor_passes_for_applied_after_another() {
    for has_read_the_retry in [false, true] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let backup = stage.engine.backup();
        let [dose, retried] = ["dose", "retried"].map(|it| write(&cleo, &note(circle, it)));
        stage.sync(&[&cleo]);
        resume(&mut stage, &backup, &[&ben]);
        stage.sync(&[&ben]);
        ben.close_circle(circle).unwrap();
        settle(&mut stage, &[&ben, &cleo]);
        ben.reopen_circle(circle).unwrap();
        stage.sync(&[&ben, &cleo, &ada]);
        cleo.retry(retried).unwrap();
        stage.sync(&[&cleo]);
        if has_read_the_retry {
            stage.sync(&[&ben, &ada]);
        }
        resume(&mut stage, &backup, &[&ben]);

        settle(&mut stage, &[&ben, &cleo, &ada]);
        assert_eq!(outcome(&cleo, dose), "rejected CircleClosed");
        assert_eq!(cleo.outbox_item(retried).unwrap(), None);
        assert_eq!(texts(&ben, NOTES), ["retried"]);
    }
}

// A known issue. A device looks no more for such a write once it has rejected it, so it misses one that a checkpoint has.
#[test]
#[should_panic(expected = "it has applied, and stays rejected")]
fn a_write_that_is_no_longer_kept_does_not_stay_rejected_once_a_newer_backup_brings_it_back() {
    let (mut stage, [ada, ben, _], _) = with_team();
    let laptop = stage.link(&ada);
    stage.sync(&[&laptop, &ada]);
    let older = stage.engine.backup();
    run(&laptop, &stock("masks"));
    stage.sync(&[&laptop]);
    let take = write(&ben, TAKE);
    stage.sync(&[&ben, &ada]);
    let_the_retention_pass(&mut stage, &ben);
    // The newer backup has the write only in its source's checkpoint.
    resume(&mut stage, &older, &[]);
    let newer = stage.engine.backup();
    restore(&mut stage, &older);
    laptop.restart_store().unwrap();
    try_sync(&mut stage, &[&laptop, &ben, &ben]);
    assert_eq!(outcome(&ben, take), "rejected RelayRolledBack");

    resume(&mut stage, &newer, &[]);
    settle(&mut stage, &[&ben, &ada]);
    assert_eq!(column(&ada, LEFT), [Value::from(9)]);
    assert!(
        !outcome(&ben, take).starts_with("rejected"),
        "it has applied, and stays rejected"
    );
}
