//! A migration that runs in a staging copy, and what can happen meanwhile.

use circlestore::{Audience::Store, CircleId, DatabaseFiles};

use super::{
    NURSE,
    scene::{FOUNDER, play, stage},
};
use crate::{
    mix::Mix,
    side_by_side::side_by_side,
    violation::Checked,
    world::{World, disk::DiskFailure},
};

const DROP: &str = "ALTER TABLE patient DROP COLUMN text";

impl World {
    /// The nurse has a staging copy for a migration, and a write that waits for it.
    fn begin_to_migrate(&mut self, circle: CircleId) -> Checked {
        (0..4).try_for_each(|_| self.insert(FOUNDER, &[Store, circle.into()]))?;
        self.settle()?;
        self.set_rules(NURSE, |rules| rules.in_place_rows = 0);
        self.settle()?;
        self.change(FOUNDER, |device| device.migrate(DROP))?;
        self.until(|world| world.phones[NURSE].disk.has_staging_copy())?;
        self.execute(NURSE, "INSERT INTO patient (text) VALUES ('old')")
    }

    fn has_migrated(&self) -> bool {
        let device = self.phones[NURSE].device();
        let old = device.query("SELECT text FROM patient", &[]);
        old.is_err_and(|it| it.name() == "InvalidSql")
    }
}

#[test]
fn the_app_writes_in_the_old_schema_until_the_switch() {
    stage(2, |world, circle| {
        world.begin_to_migrate(circle)?;
        assert!(!world.has_migrated());
        world.settle()?;
        assert!(world.has_migrated());
        assert_eq!(world.phones[NURSE].disk.numbers()?, [1]);
        Ok(())
    });
}

#[test]
fn a_failure_at_any_point_of_a_migration_loses_nothing() {
    fail_at_each_point(None, (0..240).step_by(7));
}

#[test]
fn nor_does_one_in_a_page_file() {
    fail_at_each_point(Some([7; 32]), (0..60).step_by(2));
}

fn fail_at_each_point(key: Option<[u8; 32]>, points: impl Iterator<Item = u32>) {
    let failures = [DiskFailure::Kill, DiskFailure::PowerLoss, DiskFailure::Full];
    let cases = points.flat_map(|point| failures.map(|failure| (point, failure)));
    side_by_side(cases, |(operations, failure)| {
        stage(2, |world, circle| {
            world.rekey(NURSE, key)?;
            world.begin_to_migrate(circle)?;
            (world.phones[NURSE].disk).set_fuse(Some((failure, operations)));
            world.until(|world| world.has_migrated())?;
            world.look_at(NURSE)?;
            world.crash(NURSE, DiskFailure::PowerLoss)
        });
    });
}

#[test]
fn a_removal_during_a_migration_purges_both_copies() {
    stage(2, |world, circle| {
        world.begin_to_migrate(circle)?;
        world.take_offline(NURSE);
        let nurse = world.user(NURSE);
        world.change(FOUNDER, |device| device.remove_members(circle, &[nurse]))?;
        world.let_pass(1_000)?;
        assert!(world.phones[NURSE].disk.has_staging_copy());
        Ok(())
    });
}

#[test]
fn a_switch_gets_past_a_second_migration_that_is_too_much_work() {
    let mut mix = Mix::calm();
    mix.limits.page_bytes = 1 << 18;
    play(mix, 3, |world, circle| {
        let admin = world.user(2);
        world.change(FOUNDER, |device| device.set_admin(admin, true))?;
        (0..4).try_for_each(|_| world.insert(FOUNDER, &[Store, circle.into()]))?;
        world.set_rules(NURSE, |rules| rules.in_place_rows = 0);
        world.settle()?;
        world.take_offline(NURSE);
        let join = vec!["(VALUES (1), (2), (3))"; 30].join(", ");
        // Neither is anchored, so both are in one block.
        for (phone, table) in [(FOUNDER, "first"), (2, "second")] {
            let endless = format!(
                "CREATE TABLE {table} (n PRIMARY KEY); UPDATE patient SET text = 'new';
                 INSERT INTO {table} SELECT count(*) FROM {join} WHERE hex(zeroblob(100000)) > ''"
            );
            world.change(phone, |device| device.migrate(&endless))?;
        }
        world.settle()?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        assert_eq!(world.phones[NURSE].disk.numbers()?, [1]);
        Ok(())
    });
}
