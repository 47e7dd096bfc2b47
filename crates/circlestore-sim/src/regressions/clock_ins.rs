//! A spanning write that was queued offline, on a device that has yet to read what it has missed.

use circlestore::{Audience::Store, CircleId};
use circlestore_protocol::message::ToDevice;

use super::{
    NURSE,
    scene::{FOUNDER, stage},
};
use crate::{catalog::select, violation::Checked, world::World};

impl World {
    /// Offline, the nurse updates the visit `v` and adds a note on the visit `noted`. The founder
    /// runs `missed`. The nurse then connects, and is given everything but the log's writes.
    fn clock_in_from_behind(&mut self, circle: CircleId, noted: &str, missed: &str) -> Checked {
        let note = format!("INSERT INTO note (audience, visit) VALUES ('{circle}', '{noted}')");
        self.clock_in_with(&note, missed)
    }

    fn clock_in_with(&mut self, circle_part: &str, missed: &str) -> Checked {
        self.execute(FOUNDER, "INSERT INTO visit (id) VALUES ('v'), ('w')")?;
        self.settle()?;
        self.take_offline(NURSE);
        let clock_in = format!("UPDATE visit SET text = 'done' WHERE id = 'v'; {circle_part}");
        self.execute(NURSE, &clock_in)?;
        self.execute(FOUNDER, missed)?;
        self.insert(FOUNDER, &[Store])?;
        self.connect_nurse_without_writes()
    }

    /// The nurse connects, and is given everything but the log's writes.
    pub(super) fn connect_nurse_without_writes(&mut self) -> Checked {
        self.settle()?;
        let position = self.phones[NURSE].device().status()?.position;
        self.phones[NURSE].offline_until = 0;
        self.until(|world| world.connection_of(NURSE).is_some())?;
        for _ in 0..100 {
            let mut messages = self.hold_back(NURSE)?;
            messages.retain(|message| {
                !matches!(message, ToDevice::Block { .. } | ToDevice::Private { .. })
            });
            let result = self.hand_over(NURSE, messages);
            self.go_on(NURSE, result)?;
        }
        assert_eq!(self.phones[NURSE].device().status()?.position, position);
        self.hang_up(NURSE);
        Ok(())
    }

    /// The clock-in's state and error, and how many visits are done and notes are shown.
    fn outcome_of_clock_in(&self) -> Checked<String> {
        let sql =
            "SELECT concat_ws(' ', state, error, (SELECT count(*) FROM visit WHERE text = 'done'),
                          (SELECT count(*) FROM note))
                   FROM circlestore_outbox WHERE kind = 'write'";
        Ok(select::<1>(self.phones[NURSE].device(), sql, &[])?
            .concat()
            .concat())
    }
}

#[test]
fn a_clock_in_is_saved_before_its_device_has_read_what_it_missed() {
    stage(2, |world, circle| {
        world.clock_in_from_behind(circle, "v", "DELETE FROM visit WHERE id = 'w'")?;
        assert_eq!(world.outcome_of_clock_in()?, "saved 1 1");
        world.settle()?;
        assert_eq!(world.outcome_of_clock_in()?, "applied 1 1");
        Ok(())
    });
}

#[test]
fn a_clock_in_loses_whole_if_its_visit_was_deleted_while_its_device_was_away() {
    stage(2, |world, circle| {
        world.clock_in_from_behind(circle, "v", "DELETE FROM visit WHERE id = 'v'")?;
        assert_eq!(world.outcome_of_clock_in()?, "saved 1 1");
        world.settle()?;
        assert_eq!(world.outcome_of_clock_in()?, "lost ParentMissing 0 0");
        Ok(())
    });
}

#[test]
fn a_write_waits_to_be_current_if_its_note_is_on_a_visit_that_outsiders_see_no_sign_of() {
    stage(2, |world, circle| {
        world.clock_in_from_behind(circle, "w", "DELETE FROM visit WHERE id = 'w'")?;
        assert_eq!(world.outcome_of_clock_in()?, "pending 1 1");
        world.settle()?;
        assert_eq!(world.outcome_of_clock_in()?, "lost ParentMissing 0 0");
        Ok(())
    });
}

fn add_note(circle: CircleId, key: &str) -> String {
    format!("INSERT INTO note (audience, id, visit) VALUES ('{circle}', '{key}', 'v')")
}

#[test]
fn a_guarded_write_is_saved_from_behind_although_its_circle_has_had_other_writes() {
    stage(2, |world, circle| {
        world.clock_in_with(&add_note(circle, "mine"), &add_note(circle, "hers"))?;
        assert_eq!(world.outcome_of_clock_in()?, "saved 1 1");
        world.settle()?;
        assert_eq!(world.outcome_of_clock_in()?, "applied 1 2");
        Ok(())
    });
}

#[test]
fn a_guarded_write_from_behind_loses_whole_if_another_has_taken_its_key() {
    stage(2, |world, circle| {
        world.clock_in_with(&add_note(circle, "ours"), &add_note(circle, "ours"))?;
        assert_eq!(world.outcome_of_clock_in()?, "pending 1 1");
        world.settle()?;
        assert_eq!(world.outcome_of_clock_in()?, "lost DuplicateKey 0 1");
        Ok(())
    });
}

#[test]
fn a_note_on_another_visit_is_saved_from_behind_if_no_visit_has_been_deleted() {
    stage(2, |world, circle| {
        world.clock_in_from_behind(circle, "w", "INSERT INTO visit (id) VALUES ('x')")?;
        assert_eq!(world.outcome_of_clock_in()?, "saved 1 1");
        Ok(())
    });
}
