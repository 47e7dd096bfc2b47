//! A device is restored from a backup, and meets what it went on to write.

use circlestore::{Audience::Store, CircleId, Value};
use circlestore_relay::Limits;

use super::{
    NURSE,
    scene::{FOUNDER, SOON, stage, stage_with_checkpoints},
};
use crate::{
    actions::faults,
    violation::Checked,
    world::{World, disk::DiskFailure},
};

impl World {
    pub(super) fn back_up(&mut self, phone: usize) {
        self.phones[phone].backup = Some(self.phones[phone].disk.image());
    }

    /// The nurse is backed up, rejects her write to the circle while she is read-only, makes
    /// another, and is restored.
    fn reject_and_restore(&mut self, circle: CircleId) -> Checked {
        let nurse = self.user(NURSE);
        self.back_up(NURSE);
        self.change(FOUNDER, |device| device.add_read_only(circle, &[nurse]))?;
        self.settle()?;
        self.phones[NURSE].offline_until = 0;
        self.settle()?;
        self.change(FOUNDER, |device| {
            device.add_members(circle, &[nurse], false)
        })?;
        self.settle()?;
        self.insert(NURSE, &[circle.into()])?;
        self.settle()?;
        faults::restore(self)
    }

    /// One copy takes the queued items along to a new id, so the next cannot. It sends none of them, so
    /// the next finds no verdict in the log either.
    fn take_along_and_restore(&mut self, phone: usize) -> Checked {
        self.back_up(phone);
        self.phones[phone].offline_until = 0;
        self.until(|world| world.has_counted("change: Copy"))?;
        faults::restore(self)
    }

    pub(super) fn states_of_writes(&self, phone: usize) -> Vec<Value> {
        let sql = "SELECT state FROM circlestore_outbox WHERE kind = 'write'";
        self.phones[phone]
            .device()
            .query(sql, &[])
            .unwrap()
            .rows
            .concat()
    }
}

#[test]
fn writes_apply_whose_sequence_numbers_another_copy_of_their_device_has_taken() {
    stage_with_checkpoints(2, SOON, |world, circle| {
        let audiences: [&[_]; 3] = [&[Store], &[circle.into()], &[Store, circle.into()]];
        world.back_up(FOUNDER);
        world.fill(Store)?;
        world.take_offline(FOUNDER);
        faults::restore(world)?;
        audiences
            .iter()
            .try_for_each(|audiences| world.insert(FOUNDER, audiences))?;
        world.phones[FOUNDER].offline_until = 0;
        world.settle()?;
        assert!(world.has_counted("device: new id"));
        assert_eq!(
            world.states_of_writes(FOUNDER),
            ["applied"; 3].map(Value::from)
        );
        Ok(())
    });
}

#[test]
fn a_write_that_was_rejected_and_passed_is_rejected_again_by_a_backup() {
    stage(2, |world, circle| {
        world.take_offline(NURSE);
        world.insert(NURSE, &[circle.into()])?;
        world.insert(NURSE, &[Store])?;
        world.reject_and_restore(circle)?;
        world.insert(NURSE, &[Store])?;
        world.settle()?;
        assert_eq!(
            world.states_of_writes(NURSE),
            ["rejected", "applied", "applied"].map(Value::from)
        );
        Ok(())
    });
}

#[test]
fn a_write_that_was_rejected_is_rejected_again_by_a_backup_that_has_nothing_behind_it() {
    stage(2, |world, circle| {
        world.take_offline(NURSE);
        world.insert(NURSE, &[circle.into()])?;
        world.reject_and_restore(circle)?;
        world.settle()?;
        let sql = "SELECT state, error, json_array_length(content) FROM circlestore_outbox
                   WHERE kind = 'write'";
        let write = world.phones[NURSE].device().query(sql, &[])?.rows;
        assert_eq!(
            write,
            [["rejected".into(), "NotPermitted".into(), 1.into()]]
        );
        Ok(())
    });
}

#[test]
fn a_backup_sends_a_write_and_a_migration_that_a_lost_copy_had_taken_along() {
    stage(2, |world, _| {
        world.back_up(FOUNDER);
        world.insert(FOUNDER, &[Store])?;
        world.settle()?;
        world.take_offline(FOUNDER);
        faults::restore(world)?;
        world.insert(FOUNDER, &[Store])?;
        world.change(FOUNDER, |device| {
            device.migrate("ALTER TABLE patient ADD COLUMN extra0 INTEGER")
        })?;
        world.take_along_and_restore(FOUNDER)?;
        world.settle()?;
        let sql = "SELECT state, error FROM circlestore_outbox WHERE kind = 'migrate'";
        let migration = world.phones[FOUNDER].device().query(sql, &[])?.rows;
        assert_eq!(migration, [["applied".into(), Value::Null]]);
        assert_eq!(world.states_of_writes(FOUNDER), ["applied".into()]);
        world.crash(FOUNDER, DiskFailure::Kill)?;
        world.insert(FOUNDER, &[Store])?;
        world.settle()?;
        assert_eq!(
            world.states_of_writes(FOUNDER),
            ["applied"; 2].map(Value::from)
        );
        Ok(())
    });
}

#[test]
fn a_copy_whose_new_id_has_been_revoked_does_not_reject_what_was_logged_under_it() {
    stage(2, |world, _| {
        // One block then holds both the enrolment and the revocation.
        world.restart_relays(Limits {
            page_bytes: 1 << 18,
            ..world.relays.limits.clone()
        });
        world.back_up(NURSE);
        world.insert(NURSE, &[Store])?;
        world.settle()?;
        world.take_offline(NURSE);
        faults::restore(world)?;
        world.insert(NURSE, &[Store])?;
        world.phones[NURSE].offline_until = 0;
        world.until(|world| world.has_counted("change: Copy"))?;
        world.back_up(NURSE);
        world.settle()?;
        let new_id = world.phones[NURSE].device().id();
        world.change(FOUNDER, |device| device.revoke(&[], &[new_id]))?;
        world.settle()?;
        faults::restore(world)?;
        world.until(|world| {
            world.phones[NURSE].device().id() == new_id || world.phones[NURSE].has_ended
        })?;
        // The commit that reads the revocation also purges.
        assert!(world.phones[NURSE].device().status()?.revoked);
        assert_eq!(world.states_of_writes(NURSE), ["applied".into()]);
        Ok(())
    });
}

/// The nurse's backup holds her leaving of the circle, which a later copy logs under a new id. A
/// relay shows the revoked backup nothing of the circle's roster after its own last entry.
#[test]
fn a_revoked_backup_does_not_reject_a_change_that_another_copy_has_logged() {
    stage(2, |world, circle| {
        let (nurse, old_id) = (world.user(NURSE), world.phones[NURSE].device().id());
        world.back_up(NURSE);
        world.insert(NURSE, &[Store])?;
        world.settle()?;
        world.take_offline(NURSE);
        faults::restore(world)?;
        world.change(NURSE, |device| device.remove_members(circle, &[nurse]))?;
        world.back_up(NURSE);
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        assert!(world.has_counted("device: new id") && world.has_counted("change: Remove"));
        world.change(FOUNDER, |device| device.revoke(&[], &[old_id]))?;
        world.settle()?;
        faults::restore(world)?;
        world.until(|world| world.phones[NURSE].has_ended)?;
        let sql = "SELECT state, error FROM circlestore_outbox WHERE kind = 'remove'";
        let removal = world.phones[NURSE].device().query(sql, &[])?.rows;
        assert_eq!(removal, [["unknown", "DeviceCopied"].map(Value::from)]);
        Ok(())
    });
}

/// The write is in no conflict, so the outbox must keep its content through the purge.
#[test]
fn a_backup_that_has_lost_a_circle_does_not_reject_a_write_that_another_copy_took_along() {
    stage(2, |world, circle| {
        let nurse = world.user(NURSE);
        world.back_up(NURSE);
        world.insert(NURSE, &[Store])?;
        world.settle()?;
        world.take_offline(NURSE);
        faults::restore(world)?;
        world.insert(NURSE, &[circle.into()])?;
        world.take_along_and_restore(NURSE)?;
        world.take_offline(NURSE);
        world.change(FOUNDER, |device| device.remove_members(circle, &[nurse]))?;
        world.settle()?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        let sql = "SELECT state, error, json_array_length(content) FROM circlestore_outbox
                   WHERE kind = 'write'";
        let write = world.phones[NURSE].device().query(sql, &[])?.rows;
        assert_eq!(write, [["unknown".into(), "DeviceCopied".into(), 1.into()]]);
        Ok(())
    });
}

#[test]
fn a_backup_that_has_lost_a_circle_does_not_deny_a_write_that_another_copy_has_applied() {
    stage(2, |world, circle| {
        let nurse = world.user(NURSE);
        world.back_up(NURSE);
        world.insert(NURSE, &[Store])?;
        world.settle()?;
        world.take_offline(NURSE);
        faults::restore(world)?;
        world.insert(NURSE, &[circle.into()])?;
        world.back_up(NURSE);
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        assert_eq!(world.states_of_writes(NURSE), ["applied".into()]);
        world.change(FOUNDER, |device| device.remove_members(circle, &[nurse]))?;
        world.settle()?;
        faults::restore(world)?;
        world.settle()?;
        assert_eq!(world.states_of_writes(NURSE), ["applied".into()]);
        Ok(())
    });
}

#[test]
fn two_copies_that_are_connected_at_once_apply_a_shared_write_once_and_then_part() {
    stage(2, |world, circle| {
        world.take_offline(NURSE);
        world.insert(NURSE, &[circle.into()])?;
        let copy = world.add_copy(NURSE)?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        assert!(world.has_counted("device: two copies connected under one id"));
        for phone in [NURSE, copy] {
            assert_eq!(world.states_of_writes(phone), ["applied".into()]);
        }
        world.insert(copy, &[Store])?;
        world.settle()?;
        let ids = [NURSE, copy].map(|phone| world.phones[phone].device().id());
        assert_ne!(ids[0], ids[1]);
        Ok(())
    });
}

/// Its new id counts as an admin's device, so the old one may be revoked. Were the copy to erase
/// itself, the store would have no admin.
#[test]
fn a_copy_that_has_enrolled_its_new_id_outlives_the_revocation_of_its_old_one() {
    stage(2, |world, circle| {
        world.take_offline(FOUNDER);
        let copy = world.add_copy(FOUNDER)?;
        world.take_offline(copy);
        world.phones[FOUNDER].offline_until = 0;
        world.insert(FOUNDER, &[circle.into()])?;
        world.insert(copy, &[Store, circle.into()])?;
        world.settle()?;
        world.phones[copy].offline_until = 0;
        world.until(|world| world.has_counted("change: Copy"))?;
        world.take_offline(copy);
        let old_id = world.phones[FOUNDER].device().id();
        world.change(FOUNDER, |device| device.revoke(&[], &[old_id]))?;
        world.settle()?;
        world.insert(NURSE, &[circle.into()])?;
        world.phones[copy].offline_until = 0;
        world.settle()?;
        assert!(world.phones[FOUNDER].has_ended && !world.phones[copy].has_ended);
        assert_eq!(world.states_of_writes(copy), ["applied".into()]);
        Ok(())
    });
}
