//! A device and its relay are both restored from backups. The device's new write has the sequence number of a
//! write that its original had made in the lost log.

use circlestore::{CircleId, Device, Value, WriteId};
use circlestore_protocol::message::ToDevice;
use circlestore_relay::testing::Memory;

use crate::{
    backups::{Ward, outcome, take},
    restarts::{failure, restart},
    restore_gate::restore_by_command,
    stage::{column, run},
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

// Known issue ops-2.
#[test]
#[should_panic(expected = "it has applied in part")]
fn a_backups_write_is_not_taken_for_one_of_its_originals_that_has_been_restated() {
    let mut disaster = Disaster::new();
    let ada = disaster.ward.stage.ada.clone();
    // Ada's device no longer keeps the original's write.
    std::thread::sleep(std::time::Duration::from_millis(2));
    let stage = &mut disaster.ward.stage;
    stage.lie = Box::new(|message| {
        if let ToDevice::Welcome { retention_s, .. } = message {
            *retention_s = 0;
        }
    });
    run(&ada, "INSERT INTO stock (id) VALUES ('soap')");
    stage.sync(&[&ada]);
    stage.lie = Box::new(|_| {});
    let write = disaster.restore_and_write();
    failure(&mut disaster.ward.stage, &disaster.copy);
    disaster.restart();
    disaster.assert_true_verdict(write);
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
