//! A device and its relay are both restored from backups. The device's new write has the sequence number of a
//! write that its original had made in the lost log.

use std::collections::BTreeSet;

use circlestore::{CheckpointRules, CircleId, Device, Invitation, ItemState, Value, WriteId};
use circlestore_protocol::message::ToDevice;
use circlestore_relay::testing::Memory;

use crate::{
    backups::{Ward, outcome, take},
    restart_gaps::send_without_a_receipt,
    restarts::{failure, restart, restore, with_code},
    restore_gate::restore_by_command,
    stage::{Stage, column, eager, run},
};

const TAKEN: &str = "SELECT taken FROM stock WHERE id IN ('gloves', 'masks') ORDER BY id";

struct Disaster {
    ward: Ward,
    copy: Device,
    circle: CircleId,
    backup: Memory,
}

impl Disaster {
    /// After both backups Ben's device has taken a mask, and Ada has read that. Ben's device never returns.
    fn new() -> Self {
        let (mut ward, ben) = Ward::new(false);
        let ada = ward.stage.ada.clone();
        let circle = ward.stage.circle(&ada, &[&ben]);
        let gloves = format!("INSERT INTO stock VALUES ('{circle}', 'gloves', 0)");
        run(&ada, &gloves);
        ward.stage.sync(&[&ada, &ben]);
        let (backup, copy) = (ward.stage.engine.backup(), ward.copy("ben", "backup"));
        take(&ben, 1);
        ward.stage.sync(&[&ben, &ada]);
        Self {
            ward,
            copy,
            circle,
            backup,
        }
    }

    /// The copy takes ten masks and ten gloves in one write.
    fn restore_and_write(&mut self) -> WriteId {
        restore_by_command(&mut self.ward.stage, &self.backup);
        let circle = self.circle;
        let sql =
            format!("UPDATE stock SET taken = taken + 10 WHERE audience IN ('store', '{circle}')");
        self.copy.execute(&sql, &[]).unwrap().write.unwrap()
    }

    fn restart(&mut self) {
        let (ada, stage) = (self.ward.stage.ada.clone(), &mut self.ward.stage);
        restart(stage);
        stage.sync(&[&self.copy, &self.copy, &ada]);
        assert_eq!(column(&self.copy, TAKEN), column(&ada, TAKEN));
    }

    /// The write is whole and `applied`, or absent and in the conflicts.
    fn assert_true_verdict(&self, write: WriteId) {
        let taken = column(&self.copy, TAKEN);
        if taken == [10, 11].map(Value::from) {
            assert_eq!(outcome(&self.copy, write), "applied");
        } else {
            assert_eq!(taken, [0, 1].map(Value::from), "it has applied in part");
            let errors = "SELECT DISTINCT error FROM circlestore_conflicts";
            assert_eq!(column(&self.copy, errors), [Value::from("DeviceCopied")]);
        }
    }
}

#[test]
fn a_backups_new_write_applies_although_its_originals_has_been_given_back() {
    let mut disaster = Disaster::new();
    let (original, write) = (disaster.copy.id(), disaster.restore_and_write());
    disaster.restart();
    assert_eq!(outcome(&disaster.copy, write), "applied");
    disaster.assert_true_verdict(write);
    assert_ne!(disaster.copy.id(), original);
}

#[test]
fn a_backups_write_that_waited_at_the_gate_is_not_taken_for_its_originals() {
    let mut disaster = Disaster::new();
    let write = disaster.restore_and_write();
    let refusal = failure(&mut disaster.ward.stage, &disaster.copy);
    assert_eq!(refusal, "RelayRestored");
    disaster.restart();
    disaster.assert_true_verdict(write);
}

#[test]
fn a_backups_write_is_not_taken_for_one_of_its_originals_that_has_been_restated() {
    write_beside_a_restated_write(Disaster::new());
}

#[test]
fn nor_is_it_if_the_backups_clock_is_behind() {
    let disaster = Disaster::new();
    disaster.ward.set_clock_back();
    write_beside_a_restated_write(disaster);
}

fn write_beside_a_restated_write(mut disaster: Disaster) {
    let ada = disaster.ward.stage.ada.clone();
    forget_kept_writes(&mut disaster.ward.stage, &ada);
    let write = disaster.restore_and_write();
    failure(&mut disaster.ward.stage, &disaster.copy);
    disaster.restart();
    assert_eq!(column(&disaster.copy, TAKEN), [0, 1].map(Value::from));
    let item = disaster.copy.outbox_item(write).unwrap().unwrap();
    assert_eq!(item.state, ItemState::Unknown);
    assert_eq!(outcome(&disaster.copy, write), "unknown DeviceCopied");
    let content =
        format!("SELECT json_array_length(content) FROM circlestore_outbox WHERE id = '{write}'");
    assert_eq!(column(&disaster.copy, &content), [Value::from(2)]);
}

#[test]
fn a_device_that_was_never_copied_is_not_taken_for_a_copy_because_its_clock_was_set_back() {
    let (mut ward, ben) = Ward::new(false);
    let ada = ward.stage.ada.clone();
    let backup = ward.stage.engine.backup();
    let first = take(&ben, 1);
    ward.set_clock_back();
    let second = take(&ben, 10);
    send_without_a_receipt(&mut ward.stage, &ben);
    ward.stage.sync(&[&ada]);
    forget_kept_writes(&mut ward.stage, &ada);
    restore_by_command(&mut ward.stage, &backup);
    ward.set_clock_back();
    let third = take(&ben, 100);
    restart(&mut ward.stage);
    assert_eq!(ward.taken(&[&ben]), 111);
    let outcomes = [first, second, third].map(|it| outcome(&ben, it));
    assert_eq!(outcomes, ["saved NoVerdict", "saved NoVerdict", "applied"]);
}

/// The device no longer keeps the writes that it has read.
pub fn forget_kept_writes(stage: &mut Stage, device: &Device) {
    std::thread::sleep(std::time::Duration::from_millis(2));
    stage.lie = Box::new(|message| {
        if let ToDevice::Welcome { retention_s, .. } = message {
            *retention_s = 0;
        }
    });
    run(device, "INSERT INTO stock (id) VALUES ('soap')");
    stage.sync(&[device]);
    stage.lie = Box::new(|_| {});
}

const LISTED: &str = "SELECT error FROM circlestore_voided_rows WHERE error NOT NULL";

/// The original's write is lost, and the copy's has its number in the restored log.
fn displace(take_from_both: bool) -> (Ward, [Device; 2], WriteId) {
    let (mut ward, ben) = Ward::new(false);
    let ada = ward.stage.ada.clone();
    let circle = ward.stage.circle(&ada, &[&ben]);
    run(
        &ada,
        &format!("INSERT INTO stock VALUES ('{circle}', 'gloves', 0)"),
    );
    ward.stage.sync(&[&ada, &ben]);
    let earlier = take(&ben, 100);
    ward.stage.sync(&[&ben, &ada]);
    let (backup, copy) = (ward.stage.engine.backup(), ward.copy("ben", "backup"));
    let both =
        format!("UPDATE stock SET taken = taken + 1 WHERE audience IN ('store', '{circle}')");
    let write = match take_from_both {
        true => ben.execute(&both, &[]).unwrap().write.unwrap(),
        false => take(&ben, 1),
    };
    ward.stage.sync(&[&ben]);
    restore_by_command(&mut ward.stage, &backup);
    restart(&mut ward.stage);
    take(&copy, 10);
    ward.stage.sync(&[&copy]);
    assert_eq!(outcome(&ben, earlier), "applied");
    (ward, [ben, copy], write)
}

#[test]
fn an_original_keeps_a_write_whose_number_its_copy_has_used_and_does_not_call_it_applied() {
    for is_spanning in [false, true] {
        let (mut ward, [ben, copy], write) = displace(is_spanning);
        assert_eq!(ward.taken(&[&ben, &copy]), 110);
        assert_eq!(column(&ben, TAKEN), [0, 110].map(Value::from));
        assert_eq!(outcome(&ben, write), "unknown DeviceCopied");
        assert_eq!(column(&ben, LISTED).len(), 1 + usize::from(is_spanning));
    }
}

#[test]
fn it_does_so_too_if_a_checkpoint_holds_the_copys_writes() {
    let (mut ward, [ben, copy], write) = displace(false);
    let ada = ward.stage.ada.clone();
    ward.stage.rules = CheckpointRules {
        keeper: true,
        ..eager()
    };
    for _ in 0..6 {
        take(&copy, 10);
        ward.stage.sync(&[&copy, &ada]);
    }
    ward.stage
        .relay
        .advance(std::time::Duration::from_secs(9 * 24 * 60 * 60));
    ward.stage.restart_relay();
    assert_eq!(ward.taken(&[&ben]), 170);
    assert_eq!(outcome(&ben, write), "unknown DeviceCopied");
    assert_eq!(column(&ben, LISTED), [Value::from("DeviceCopied")]);
}

#[test]
fn an_admin_who_has_read_the_displaced_write_restates_it_and_leaves_the_copys() {
    for (is_kept, lost_writes) in [(true, 1), (false, 1), (false, 2), (true, 2)] {
        let (mut ward, ben) = Ward::new(false);
        let ada = ward.stage.ada.clone();
        let (backup, copy) = (ward.stage.engine.backup(), ward.copy("ben", "backup"));
        let lost = Vec::from_iter((0..lost_writes).map(|_| take(&ben, 1)));
        ward.stage.sync(&[&ben, &ada]);
        if !is_kept {
            forget_kept_writes(&mut ward.stage, &ada);
        }
        restore(&mut ward.stage, &backup);
        take(&copy, 10);
        ward.stage.sync(&[&copy]);
        restart(&mut ward.stage);
        assert_eq!(ward.taken(&[&ben, &copy]), 10 + lost_writes);
        assert!(lost.iter().all(|it| outcome(&ben, *it) == "applied"));
        assert_eq!(column(&ben, LISTED), []);
    }
}

/// The original takes one mask `lost_writes` times, and Ada reads that. The copy's clock is behind, and it takes ten
/// twice on the copied-back relay. Returns how many are taken after the restart.
fn restate_beside_an_earlier_copy(lost_writes: i64, forget: fn(&mut Stage, &Device)) -> i64 {
    let (mut ward, ben) = Ward::new(false);
    let ada = ward.stage.ada.clone();
    take(&ben, 100);
    ward.stage.sync(&[&ben]);
    let (backup, copy) = (ward.stage.engine.backup(), ward.copy("ben", "backup"));
    (0..lost_writes).for_each(|_| _ = take(&ben, 1));
    ward.stage.sync(&[&ben, &ada]);
    forget(&mut ward.stage, &ada);
    restore(&mut ward.stage, &backup);
    ward.set_clock_back();
    (0..2).for_each(|_| _ = take(&copy, 10));
    ward.stage.sync(&[&copy]);
    restart(&mut ward.stage);
    ward.taken(&[&copy])
}

#[test]
fn restating_does_not_undo_the_write_of_a_copy_whose_clock_is_behind() {
    for lost_writes in 1..=3 {
        for forget in [|_: &mut _, _: &_| {}, forget_kept_writes] {
            let taken = restate_beside_an_earlier_copy(lost_writes, forget);
            assert_eq!(taken, 120 + lost_writes, "a write is undone");
        }
    }
}

// Known issue ops-2.
#[test]
#[should_panic(expected = "a write is undone")]
fn nor_does_it_if_an_earlier_restart_is_still_open() {
    let taken = restate_beside_an_earlier_copy(3, |stage, ada| {
        restart(stage);
        forget_kept_writes(stage, ada);
    });
    assert_eq!(taken, 123, "a write is undone");
}

#[test]
fn nor_does_it_if_the_copy_had_written_first_and_the_original_had_used_that_number_in_a_circle() {
    let (mut ward, ben) = Ward::new(false);
    let ada = ward.stage.ada.clone();
    let circle = ward.stage.circle(&ben, &[]);
    let (backup, copy) = (ward.stage.engine.backup(), ward.copy("ben", "backup"));
    take(&copy, 10);
    run(
        &ben,
        &format!("INSERT INTO stock VALUES ('{circle}', 'gloves', 0)"),
    );
    (0..2).for_each(|_| _ = take(&ben, 1));
    ward.stage.sync(&[&ben, &ada]);
    forget_kept_writes(&mut ward.stage, &ada);
    restore(&mut ward.stage, &backup);
    ward.stage.sync(&[&copy]);
    restart(&mut ward.stage);
    assert_eq!(ward.taken(&[&copy]), 12);
}

/// Ada stops so many steps into a restart beside a copy's write. The relay is then restored from a newer backup, which
/// has the original's write of that number. Returns how many masks are taken in the end.
fn restore_a_newer_backup_after(steps: u64, has_marks: bool) -> i64 {
    let (mut ward, ben) = Ward::new(false);
    let ada = ward.stage.ada.clone();
    let code = ada.invite("Dan", true, Invitation::WEEK).unwrap().code;
    take(&ben, 100);
    ward.stage.sync(&[&ada, &ben]);
    let dan = with_code(&code);
    ward.stage.sync(&[&dan]);
    let (backup, copy) = (ward.stage.engine.backup(), ward.copy("ben", "backup"));
    if !has_marks {
        restart(&mut ward.stage);
    }
    take(&ben, 1);
    ward.stage.sync(&[&ben, &ada, &dan]);
    let newer = ward.stage.engine.backup();
    take(&ben, 1000);
    ward.stage.sync(&[&ben, &ada]);
    forget_kept_writes(&mut ward.stage, &ada);
    restore(&mut ward.stage, &backup);
    take(&copy, 10);
    ward.stage.sync(&[&copy]);
    ada.restart_store().unwrap();
    ward.stage.crash_after(&ada, steps, |_, _| {});
    restore(&mut ward.stage, &newer);
    dan.restart_store().unwrap();
    ward.stage.sync(&[&dan, &ada]);
    // Only the admin who restarts the store restates its rows.
    restart(&mut ward.stage);
    ward.taken(&[&dan])
}

#[test]
fn a_write_does_not_apply_twice_when_a_newer_backup_turns_up_after_the_copys_write() {
    for has_marks in [true, false] {
        let taken = (5..8).map(|steps| restore_a_newer_backup_after(steps, has_marks));
        // If she had not read the copy's write, no device that returns has it.
        assert_eq!(BTreeSet::from_iter(taken), [1101, 1111].into());
    }
}

#[test]
fn no_write_applies_twice_if_an_older_program_has_kept_no_marks_of_the_earlier_ones() {
    for writes_in_the_backup in 0..4 {
        let (mut ward, admin) = Ward::new(true);
        let dan = ward.stage.hire("Dan");
        let mut backups = Vec::new();
        for amount in [1, 10, 100, 1000] {
            backups.push(ward.stage.engine.backup());
            take(&dan, amount);
            ward.stage.sync(&[&dan, &admin]);
            if amount == 10 {
                forget_kept_writes(&mut ward.stage, &admin);
                ward.open("ben", |connection| {
                    let delete = "DELETE FROM circlestore__meta WHERE name LIKE 'write marks%'";
                    assert_ne!(connection.execute(delete, []).unwrap(), 0);
                });
            }
        }
        restore_by_command(&mut ward.stage, &backups[writes_in_the_backup]);
        admin.restart_store().unwrap();
        ward.stage.sync(&[&admin]);
        assert_eq!(ward.taken(&[&admin, &dan]), 1111);
    }
}

#[test]
fn a_lost_write_that_is_sent_again_is_not_taken_for_a_copys() {
    let (mut ward, ben) = Ward::new(false);
    let ada = ward.stage.ada.clone();
    take(&ben, 10);
    let (backup, copy) = (ward.stage.engine.backup(), ward.copy("ben", "backup"));
    take(&ben, 1);
    ward.stage.sync(&[&ben, &ada]);
    forget_kept_writes(&mut ward.stage, &ada);
    restore(&mut ward.stage, &backup);
    ward.stage.sync(&[&copy]);
    restart(&mut ward.stage);
    assert_eq!(ward.taken(&[&copy]), 11);
}

#[test]
fn a_manager_restates_the_displaced_write_of_an_original_that_never_returns() {
    let (mut ward, ben) = Ward::new(false);
    let cleo = ward.stage.hire("Cleo");
    let circle = ward.stage.circle(&cleo, &[&ben]);
    run(
        &cleo,
        &format!("INSERT INTO stock VALUES ('{circle}', 'gloves', 0)"),
    );
    ward.stage.sync(&[&cleo, &ben]);
    let (backup, copy) = (ward.stage.engine.backup(), ward.copy("ben", "backup"));
    let take =
        |count| format!("UPDATE stock SET taken = taken + {count} WHERE audience = '{circle}'");
    run(&ben, &take(1));
    ward.stage.sync(&[&ben, &cleo]);
    restore(&mut ward.stage, &backup);
    restart(&mut ward.stage);
    run(&copy, &take(10));
    ward.stage.sync(&[&copy, &cleo, &copy]);
    assert_eq!(column(&copy, TAKEN), [11, 0].map(Value::from));
}

// Known issue ops-2.
#[test]
#[should_panic(expected = "the original's write is lost")]
fn an_originals_lost_write_comes_back_although_its_copy_has_logged_another_under_that_number() {
    let (mut ward, ben) = Ward::new(false);
    let (backup, copy) = (ward.stage.engine.backup(), ward.copy("ben", "backup"));
    take(&ben, 1);
    ward.stage.sync(&[&ben]);
    restore_by_command(&mut ward.stage, &backup);
    restart(&mut ward.stage);
    take(&copy, 10);
    ward.stage.sync(&[&copy]);
    let taken = ward.taken(&[&ben, &copy]);
    assert_eq!(taken, 11, "the original's write is lost");
}
