//! A device and its relay are both restored from backups. The device's new write has the sequence number of a
//! write that its original had made in the lost log.

use circlestore::{Device, Value, WriteId};
use circlestore_relay::testing::Memory;

use crate::{
    backups::{Ward, outcome, take},
    restores,
    resuming::{resume, send_without_a_receipt, try_sync, write},
    script::Script,
    stage::{column, run},
};

const TAKEN: &str = "SELECT taken FROM stock WHERE id IN ('gloves', 'masks') ORDER BY id";

/// The store has masks, and a circle of Ada's and Ben's has gloves. Returns Ben's device, and its backup.
fn with_backups() -> (Ward, [Device; 2], Memory) {
    let (mut ward, ben) = Ward::new(false);
    let ada = ward.stage.ada.clone();
    let circle = ward.stage.circle(&ada, &[&ben]);
    run(
        &ada,
        &format!("INSERT INTO stock VALUES ('{circle}', 'gloves', 0)"),
    );
    ward.stage.sync(&[&ada, &ben]);
    let (backup, copy) = (ward.stage.engine.backup(), ward.copy("ben", "backup"));
    (ward, [ben, copy], backup)
}

fn take_both(device: &Device, count: i64) -> WriteId {
    let circle = column(device, "SELECT id FROM circlestore_circles").remove(0);
    let circle = circle.as_text().unwrap();
    write(
        device,
        &format!(
            "UPDATE stock SET taken = taken + {count} WHERE audience IN ('store', '{circle}')"
        ),
    )
}

/// The store and the circle resume from Ada's rows.
fn resume_all(ward: &mut Ward, backup: &Memory) {
    let ada = ward.stage.ada.clone();
    resume(&mut ward.stage, backup, &[]);
    ada.end_restart().unwrap();
    ward.stage.sync(&[&ada]);
}

#[track_caller]
fn assert_unknown_with_content(device: &Device, id: WriteId) {
    assert_eq!(outcome(device, id), "unknown DeviceCopied");
    assert!(
        device
            .outbox_item(id)
            .unwrap()
            .unwrap()
            .content
            .contains("masks")
    );
}

#[test]
fn a_backups_write_is_not_taken_for_one_of_its_originals_in_the_sources_rows() {
    for (is_signed, is_clock_behind) in [(false, false), (true, false), (true, true)] {
        let (mut ward, [ben, copy], backup) = with_backups();
        let ada = ward.stage.ada.clone();
        take(&ben, 1);
        ward.stage.sync(&[&ben, &ada]);
        if is_clock_behind {
            ward.set_clock_back();
        }
        let write = take_both(&copy, 10);
        if is_signed {
            restores::restore(&mut ward.stage, &backup);
            assert_eq!(Script::begin(&ward.stage, &copy, Vec::new()).1.len(), 1);
        }
        resume_all(&mut ward, &backup);

        // A clock that is behind leaves it unable to tell that the original's write is not its own.
        let applied = if is_clock_behind { 0 } else { 10 };
        assert_eq!(ward.taken(&[&copy]), 1 + applied);
        assert_eq!(column(&ada, TAKEN), [applied, 1 + applied].map(Value::from));
        match is_clock_behind {
            true => assert_unknown_with_content(&copy, write),
            false => assert_eq!(outcome(&copy, write), "applied"),
        }
        let again = take_both(&copy, 10);
        assert_eq!(ward.taken(&[&copy]), 11 + applied);
        assert_eq!(outcome(&copy, again), "applied");
    }
}

#[test]
fn an_originals_lost_write_comes_back_although_its_copy_has_used_that_number() {
    for (is_spanning, copys_writes) in [(false, 1), (true, 1), (true, 3)] {
        let (mut ward, [ben, copy], backup) = with_backups();
        let write = if is_spanning {
            take_both(&ben, 1)
        } else {
            take(&ben, 1)
        };
        ward.stage.sync(&[&ben]);
        resume_all(&mut ward, &backup);
        (0..copys_writes).for_each(|_| _ = take(&copy, 10));
        ward.stage.sync(&[&copy]);

        assert_eq!(ward.taken(&[&ben, &copy]), 10 * copys_writes + 1);
        assert_eq!(column(&ben, TAKEN)[0], Value::from(i64::from(is_spanning)));
        assert_eq!(outcome(&ben, write), "applied");
    }
}

#[test]
fn so_it_does_if_a_copied_back_relay_has_taken_the_copys_write() {
    for is_clock_behind in [false, true] {
        let (mut ward, [ben, copy], backup) = with_backups();
        let ada = ward.stage.ada.clone();
        let lost = [1, 100].map(|count| take(&ben, count));
        ward.stage.sync(&[&ben]);
        restores::restore(&mut ward.stage, &backup);
        if is_clock_behind {
            ward.set_clock_back();
        }
        let taken = take(&copy, 10);
        ward.stage.sync(&[&copy]);
        try_sync(&mut ward.stage, &[&ben]);
        ada.restart_store().unwrap();
        try_sync(&mut ward.stage, &[&ada]);

        assert_eq!(ward.taken(&[&ben, &copy]), 111);
        assert_eq!(outcome(&ben, lost[0]), "applied");
        assert_eq!(
            [outcome(&ben, lost[1]), outcome(&copy, taken)],
            ["applied"; 2]
        );
    }
}

#[test]
fn a_lost_write_that_both_copies_hold_applies_once() {
    let (mut ward, [ben, _], backup) = with_backups();
    let shared = take(&ben, 10);
    let copy = ward.copy("ben", "later backup");
    let own = take(&ben, 1);
    ward.stage.sync(&[&ben]);
    resume_all(&mut ward, &backup);

    assert_eq!(ward.taken(&[&copy, &ben]), 11);
    assert_eq!(outcome(&copy, shared), "applied");
    assert_eq!([shared, own].map(|it| outcome(&ben, it)), ["applied"; 2]);
}

#[test]
fn a_device_that_was_never_copied_is_not_taken_for_a_copy_because_its_clock_was_set_back() {
    let (mut ward, [ben, _], backup) = with_backups();
    let ada = ward.stage.ada.clone();
    let first = take_both(&ben, 1);
    ward.set_clock_back();
    let second = take(&ben, 10);
    send_without_a_receipt(&mut ward.stage, &ben, &ada);
    assert_ne!(column(&ada, TAKEN), [0, 0].map(Value::from));
    ward.set_clock_back();
    let third = take(&ben, 100);
    resume_all(&mut ward, &backup);

    assert_eq!(ward.taken(&[&ben]), 111);
    assert_eq!(
        [first, second, third].map(|it| outcome(&ben, it)),
        ["applied"; 3]
    );
}

/// Both copies then count on from the same time.
#[test]
fn a_lost_write_does_not_pass_for_a_copys_that_has_its_number_and_its_time() {
    let (mut ward, [ben, _], _) = with_backups();
    let ada = ward.stage.ada.clone();
    take(&ben, 100);
    ward.stage.sync(&[&ben, &ada]);
    ward.set_clock_back();
    let (backup, copy) = (ward.stage.engine.backup(), ward.copy("ben", "later backup"));
    let lost = take(&ben, 1);
    ward.stage.sync(&[&ben]);
    resume_all(&mut ward, &backup);
    take(&copy, 10);
    ward.stage.sync(&[&copy]);

    assert_eq!(ward.taken(&[&ben, &copy]), 111);
    assert_eq!(outcome(&ben, lost), "applied");
}

// Known issue L16.
#[test]
#[should_panic(expected = "the write is given up")]
fn a_backups_write_applies_although_the_sources_rows_have_a_later_one_of_its_originals() {
    let (mut ward, [ben, copy], backup) = with_backups();
    let ada = ward.stage.ada.clone();
    let write = take(&copy, 10);
    take(&ben, 1);
    ward.stage.sync(&[&ben, &ada]);
    resume_all(&mut ward, &backup);
    ward.taken(&[&copy]);
    assert_eq!(outcome(&copy, write), "applied", "the write is given up");
}
