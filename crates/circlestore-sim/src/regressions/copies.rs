//! A copy of a device is caught at an awkward step of becoming a new one.

use circlestore::{Audience::Store, Value};
use circlestore_protocol::message::{Budget, Refusal, ToDevice};
use circlestore_relay::Limits;

use super::{
    NURSE,
    scene::{FOUNDER, NEVER, SOON, stage, stage_with_checkpoints},
};
use crate::{
    actions::faults,
    violation::Checked,
    world::{World, disk::DiskFailure},
};

impl World {
    /// The nurse's phone is offline, and has been restored to before a write that is in the log.
    fn restore_to_before_a_write(&mut self) -> Checked {
        self.back_up(NURSE);
        self.insert(NURSE, &[Store])?;
        self.settle()?;
        self.take_offline(NURSE);
        faults::restore(self)
    }

    fn outcomes_of_writes(&self, phone: usize) -> Vec<Value> {
        let sql =
            "SELECT concat_ws(' ', state, error) FROM circlestore_outbox WHERE kind = 'write'";
        self.phones[phone]
            .device()
            .query(sql, &[])
            .unwrap()
            .rows
            .concat()
    }
}

#[test]
fn a_write_that_a_restored_backup_makes_while_it_greets_the_relay_applies() {
    stage(2, |world, _| {
        world.restore_to_before_a_write()?;
        world.phones[NURSE].offline_until = 0;
        let receipts = world.intercept(NURSE, |it| matches!(it, ToDevice::Own(_)))?;
        let greeted = world.hand_over(NURSE, vec![receipts]);
        world.go_on(NURSE, greeted)?;
        world.insert(NURSE, &[Store])?;
        world.settle()?;
        assert_eq!(world.outcomes_of_writes(NURSE), ["applied".into()]);
        Ok(())
    });
}

#[test]
fn a_copy_whose_new_id_is_revoked_before_it_takes_it_does_not_go_on_under_the_old_one() {
    stage(2, |world, _| {
        // One block then holds both the enrolment and the revocation.
        world.restart_relays(Limits {
            page_bytes: 1 << 18,
            ..world.relays.limits.clone()
        });
        world.restore_to_before_a_write()?;
        world.phones[NURSE].offline_until = 0;
        world.until(|world| world.has_counted("change: Copy"))?;
        world.take_offline(NURSE);
        world.settle()?;
        let new_id = world.checker.ids_of(NURSE)[1];
        world.change(FOUNDER, |device| device.revoke(&[], &[new_id]))?;
        world.settle()?;
        world.phones[NURSE].offline_until = 0;
        world.until(|world| world.phones[NURSE].device().status().unwrap().revoked)?;
        assert_eq!(world.phones[NURSE].device().id(), new_id);
        Ok(())
    });
}

/// The old id counts as the last admin's device, and nobody would have its keys any more.
#[test]
fn the_last_admins_copy_does_not_revoke_the_id_that_it_is_taking() {
    stage(2, |world, _| {
        world.back_up(FOUNDER);
        world.insert(FOUNDER, &[Store])?;
        world.settle()?;
        world.take_offline(FOUNDER);
        faults::restore(world)?;
        world.phones[FOUNDER].offline_until = 0;
        world.until(|world| world.has_counted("change: Copy"))?;
        world.take_offline(FOUNDER);
        world.settle()?;
        let new_id = world.checker.ids_of(FOUNDER)[1];
        let device = world.phones[FOUNDER].device();
        assert_ne!(device.id(), new_id);
        let refusal = device.revoke(&[], &[new_id]).unwrap_err();
        assert_eq!(refusal.name(), "NotPermitted");
        world.phones[FOUNDER].offline_until = 0;
        world.settle()?;
        let device = world.phones[FOUNDER].device();
        assert_eq!((device.id(), device.status()?.revoked), (new_id, false));
        Ok(())
    });
}

/// A revoked id is shown little of its circles' rosters, so the new id must be shown the removal.
#[test]
fn a_copy_whose_old_id_is_revoked_learns_of_a_removal_from_before_its_new_one() {
    stage(2, |world, circle| {
        let (nurse, old_id) = (world.user(NURSE), world.phones[NURSE].device().id());
        world.restore_to_before_a_write()?;
        // It notices the other copy on its first connection, and would enrol on the second.
        world.phones[NURSE].offline_until = 0;
        world.until(|world| world.connection_of(NURSE).is_some())?;
        world.until(|world| world.connection_of(NURSE).is_none())?;
        world.take_offline(NURSE);
        world.back_up(NURSE);
        world.change(FOUNDER, |device| device.remove_members(circle, &[nurse]))?;
        world.settle()?;
        assert!(!world.has_counted("change: Copy"));
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        let new_id = world.phones[NURSE].device().id();
        world.change(FOUNDER, |device| {
            device.revoke_keeping(&[], &[old_id], &[new_id])
        })?;
        world.insert(NURSE, &[Store])?;
        world.settle()?;

        faults::restore(world)?;
        world.settle()?;
        let audiences = world.phones[NURSE].device().status()?.audiences;
        assert_eq!(Vec::from_iter(audiences.into_keys()), [Store]);
        Ok(())
    });
}

#[test]
fn a_write_whose_commit_was_never_answered_can_end_in_doubt_as_any_other() {
    stage(2, |world, circle| {
        let nurse = world.user(NURSE);
        let copy = world.add_copy(NURSE)?;
        world.take_offline(copy);
        world.insert(NURSE, &[Store])?;
        world.settle()?;
        world.take_offline(NURSE);
        let sql = format!("INSERT INTO note (audience) VALUES ('{circle}')");
        world.phones[NURSE].device().execute(&sql, &[])?;
        world.crash(NURSE, DiskFailure::Kill)?;
        world.take_offline(NURSE);
        world.phones[copy].offline_until = 0;
        world.change(FOUNDER, |device| device.remove_members(circle, &[nurse]))?;
        world.settle()?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        let outcomes = ["applied", "unknown DeviceCopied"].map(Value::from);
        assert_eq!(world.outcomes_of_writes(NURSE), outcomes);
        Ok(())
    });
}

/// The limit has been lifted when the backup is restored.
#[test]
fn a_backup_rejects_a_passed_write_to_a_circle_that_could_not_be_created_for_the_same_reason() {
    stage(2, |world, _| {
        world.take_offline(NURSE);
        let circle = world.phones[NURSE].device().create_circle("Own")?;
        world.crash(NURSE, DiskFailure::Kill)?;
        world.take_offline(NURSE);
        world.insert(NURSE, &[circle.into()])?;
        world.insert(NURSE, &[Store])?;
        world.back_up(NURSE);
        for is_limited in [true, false] {
            world.change(FOUNDER, |device| device.limit_circle_creators(is_limited))?;
            world.settle()?;
            faults::restore(world)?;
            world.phones[NURSE].offline_until = 0;
            world.settle()?;
            let outcomes = ["rejected AccessLost", "applied"].map(Value::from);
            assert_eq!(world.outcomes_of_writes(NURSE), outcomes);
        }
        Ok(())
    });
}

#[test]
fn a_write_that_was_rejected_stays_so_in_an_older_backup_although_its_right_is_back() {
    stage(2, |world, circle| {
        let nurse = world.user(NURSE);
        world.take_offline(NURSE);
        world.insert(NURSE, &[circle.into()])?;
        world.back_up(NURSE);
        world.change(FOUNDER, |device| device.add_read_only(circle, &[nurse]))?;
        world.settle()?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        let has_rejected = world.phones[NURSE].disk.image();
        world.change(FOUNDER, |device| {
            device.add_members(circle, &[nurse], false)
        })?;
        world.settle()?;
        faults::restore(world)?;
        world.settle()?;
        assert_eq!(
            world.outcomes_of_writes(NURSE),
            ["rejected NotPermitted".into()]
        );
        world.phones[NURSE].backup = Some(has_rejected);
        faults::restore(world)?;
        assert_eq!(world.states_of_writes(NURSE), ["rejected".into()]);
        Ok(())
    });
}

/// The first copy loads past the original's later writes, and the second replays them.
#[test]
fn a_moved_migration_that_two_copies_hold_under_one_id_applies() {
    stage_with_checkpoints(2, NEVER, |world, _| {
        let nurse = world.user(NURSE);
        world.change(FOUNDER, |device| device.set_admin(nurse, true))?;
        world.settle()?;
        let loader = world.add_copy(NURSE)?;
        world.take_offline(loader);
        world.insert(NURSE, &[Store])?;
        world.settle()?;
        world.change(loader, |device| {
            device.migrate("ALTER TABLE patient ADD COLUMN extra0 INTEGER")
        })?;
        world.insert(loader, &[Store])?;
        world.phones[loader].offline_until = 0;
        world.until(|world| world.has_counted("device: new id"))?;
        world.take_offline(loader);
        let replayer = world.add_copy(loader)?;
        world.take_offline(replayer);
        world.set_rules(replayer, |rules| rules.load = false);

        (0..3).try_for_each(|_| world.insert(NURSE, &[Store]))?;
        world.settle()?;
        world.fill(Store)?;
        for phone in [loader, replayer] {
            world.phones[phone].offline_until = 0;
            world.settle()?;
            let sql = "SELECT state, error FROM circlestore_outbox WHERE kind = 'migrate'";
            let migration = world.phones[phone].device().query(sql, &[])?.rows;
            assert_eq!(migration, [["applied".into(), Value::Null]]);
        }
        Ok(())
    });
}

#[test]
fn a_copy_that_reads_its_write_under_its_next_id_while_the_circle_loads_waits_for_the_verdict() {
    stage_with_checkpoints(3, SOON, |world, circle| {
        // One block then holds both the enrolment and the write.
        world.restart_relays(Limits {
            page_bytes: 1 << 18,
            ..world.relays.limits.clone()
        });
        world.restore_to_before_a_write()?;
        let take_the_key = format!("INSERT INTO note (audience, id) VALUES ('{circle}', 'k')");
        world.execute(FOUNDER, &take_the_key)?;
        (0..3).try_for_each(|_| world.fill(circle.into()))?;
        (0..2).try_for_each(|_| world.fill(Store))?;
        world.let_pass(1_000)?;
        world.phones[NURSE].offline_until = 0;
        world.until(|world| world.has_counted("change: Copy"))?;
        world.take_offline(NURSE);
        world.set_rules(FOUNDER, |rules| rules.keeper = false);
        world.execute(NURSE, &take_the_key)?;
        world.add_copy(NURSE)?;
        world.settle()?;

        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        assert_eq!(world.states_of_writes(NURSE), ["lost".into()]);
        Ok(())
    });
}

#[test]
fn a_copy_that_was_once_refused_for_a_budget_takes_a_further_id_without_a_pause() {
    stage(2, |world, _| {
        world.restore_to_before_a_write()?;
        world.phones[NURSE].offline_until = 0;
        // This is how it looks to a copy when another copy has enrolled the same new keys.
        let saved = world.intercept(NURSE, |it| matches!(it, ToDevice::Saved(_)))?;
        let ToDevice::Saved(receipt) = saved else {
            unreachable!()
        };
        let refusal = ToDevice::Refused {
            attempt: 0,
            id: receipt.stamp.id,
            refusal: Refusal::OverBudget(Budget::RosterBytes),
            at: receipt.position,
        };
        let result = world.hand_over(NURSE, vec![refusal]);
        world.go_on(NURSE, result)?;
        world.until(|world| world.has_counted("device: new id"))?;
        world.settle()?;

        let copy = world.add_copy(NURSE)?;
        world.insert(copy, &[Store])?;
        world.let_pass(2_000)?;
        assert_eq!(world.checker.ids_of(NURSE).len(), 3);
        Ok(())
    });
}

#[test]
fn a_copy_whose_user_is_stood_down_ends_a_new_migration_as_it_would_a_write_that_it_may_not_send() {
    stage(2, |world, _| {
        let nurse = world.user(NURSE);
        world.change(FOUNDER, |device| device.set_admin(nurse, true))?;
        world.settle()?;
        world.restore_to_before_a_write()?;
        // An earlier restore enrols an id, which the later one cannot tell from a copy of itself.
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        world.take_offline(NURSE);
        faults::restore(world)?;
        world.change(NURSE, |device| {
            device.migrate("ALTER TABLE patient ADD COLUMN extra0 INTEGER")
        })?;
        world.change(FOUNDER, |device| device.set_admin(nurse, false))?;
        world.settle()?;
        world.phones[NURSE].offline_until = 0;
        world.settle()
    });
}
