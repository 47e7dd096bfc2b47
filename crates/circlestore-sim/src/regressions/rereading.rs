//! What can happen to a device while it reads the store again behind the rows in view.

use std::cell::Cell;

use circlestore::{Allow, Audience::Store, CircleId};

use super::{
    LIAR, NURSE,
    scene::{FOUNDER, NEVER, SOON, stage_with_checkpoints},
    write_with_a_withheld_key,
};
use crate::{actions::faults, catalog::select, violation::Checked, world::World};

/// It alone holds the key that is given up, and has since turned honest.
const READER: usize = LIAR;

impl World {
    /// The reader hears of a reset with a write in her outbox, and goes offline so many milliseconds later.
    fn cut_a_rereading_short(&mut self, circle: CircleId, after: u64) -> Checked {
        for audience in [Store, circle.into(), Store] {
            self.fill(audience)?;
        }
        let nurse = self.user(NURSE);
        self.change(NURSE, |device| device.revoke(&[nurse], &[]))?;
        self.settle()?;
        write_with_a_withheld_key(self, Store)?;
        self.settle()?;
        self.change(FOUNDER, |device| device.reset_with(Store, Allow::DESTROY))?;
        self.settle()?;
        (self.liar, self.phones[READER].has_ended) = (None, false);
        self.take_offline(READER);
        self.insert(READER, &[Store])?;
        self.phones[READER].offline_until = 0;
        self.until(|world| world.is_rereading())?;
        self.let_pass(after)?;
        self.take_offline(READER);
        Ok(())
    }

    fn is_rereading(&self) -> bool {
        let image = self.phones[READER].disk.image();
        let database = crate::world::disk::Disk::holding(image).connect().unwrap();
        let sql = "SELECT 1 FROM circlestore__meta WHERE name = 'former rows at'";
        database.prepare(sql).unwrap().exists([]).unwrap()
    }

    /// The reader comes back, and shows the founder's first twelve patients all along.
    fn let_the_reader_finish(&mut self) -> Checked {
        self.phones[READER].offline_until = 0;
        self.until(|world| {
            let device = world.phones[READER].device();
            let patients = select::<1>(device, "SELECT id FROM patient", &[]);
            assert!(patients.unwrap().len() >= 12);
            !world.is_rereading()
        })?;
        self.settle()
    }
}

#[test]
fn the_store_is_read_again_although_the_log_is_trimmed_past_what_has_been_downloaded() {
    let cut_short = Cell::new(0);
    for after in (0..30).step_by(5) {
        stage_with_checkpoints(3, SOON, |world, circle| {
            world.cut_a_rereading_short(circle, after)?;
            cut_short.set(cut_short.get() + u32::from(world.is_rereading()));
            world.set_rules(FOUNDER, |rules| rules.delta_weight = u64::MAX);
            let colleague = world.hire()?;
            world.set_rules(colleague, |rules| rules.keeper = true);
            for _ in 0..5 {
                world.fill(Store)?;
                world.fill(circle.into())?;
            }
            assert!(world.has_counted("entry trimmed"));
            world.let_the_reader_finish()
        });
    }
    assert!(cut_short.get() > 1);
}

#[test]
fn a_backup_that_was_made_while_the_store_was_read_again_finishes_under_a_new_id() {
    for after in (0..30).step_by(5) {
        stage_with_checkpoints(3, NEVER, |world, circle| {
            world.cut_a_rereading_short(circle, after)?;
            world.back_up(READER);
            world.let_the_reader_finish()?;
            world.insert(READER, &[Store])?;
            world.settle()?;
            world.take_offline(READER);
            faults::restore(world)?;
            world.insert(READER, &[Store])?;
            world.let_the_reader_finish()
        });
    }
}
