//! A device goes on showing other people's writes while a staging copy loads a circle, or scrubs the traces of one.

use circlestore::{Audience::Store, AudienceState, CircleId, DatabaseFiles, Value};

use super::{
    NURSE,
    scene::{FOUNDER, NEVER, stage_with_checkpoints},
};
use crate::{
    marker,
    side_by_side::side_by_side,
    violation::Checked,
    world::{World, disk::DiskFailure},
};

const FAILURES: [DiskFailure; 3] = [DiskFailure::Kill, DiskFailure::PowerLoss, DiskFailure::Full];

impl World {
    /// Adds the nurse to a circle with a note on each of some visits, and waits for her staging copy.
    fn begin_a_join(&mut self) -> Checked<CircleId> {
        self.set_rules(NURSE, |rules| rules.in_place_rows = 0);
        let circle = self.phones[FOUNDER].device().create_circle("Ward")?;
        for visit in 0..12 {
            let sql = format!(
                "INSERT INTO visit (id) VALUES ('v{visit}');
                 INSERT INTO note (audience, visit) VALUES ('{circle}', 'v{visit}')"
            );
            self.execute(FOUNDER, &sql)?;
            self.settle()?;
        }
        let nurse = self.user(NURSE);
        self.change(FOUNDER, |it| it.add_members(circle, &[nurse], false))?;
        self.until(|world| world.has_a_copy()).map(|()| circle)
    }

    /// Removes the nurse from a circle of one row, beside a larger one, and waits for her staging copy.
    fn begin_a_scrub(&mut self, stays: CircleId) -> Checked<CircleId> {
        self.set_rules(NURSE, |rules| rules.in_place_rows = 1);
        let (left, secret) = (self.team(FOUNDER)?, marker::of(1));
        let sql = format!("INSERT INTO note (audience, text) VALUES ('{left}', '{secret}')");
        self.execute(FOUNDER, &sql)?;
        self.fill(stays.into())?;
        let nurse = self.user(NURSE);
        self.change(FOUNDER, |it| it.remove_members(left, &[nurse]))?;
        self.until(|world| world.has_a_copy()).map(|()| left)
    }

    fn has_a_copy(&self) -> bool {
        self.phones[NURSE].disk.has_staging_copy()
    }

    fn shown(&self, sql: &str) -> Vec<Vec<Value>> {
        self.phones[NURSE].device().query(sql, &[]).unwrap().rows
    }

    fn state_in(&self, circle: CircleId) -> Option<AudienceState> {
        let status = self.phones[NURSE].device().status().unwrap();
        status.audiences.get(&circle.into()).map(|it| it.state)
    }

    /// Writes to the store and to both circles, of which one deletes a visit with its note.
    fn write_everywhere(&mut self, [held, other]: [CircleId; 2], turn: u32) -> Checked {
        self.insert(FOUNDER, &[Store, other.into()])?;
        self.insert(FOUNDER, &[other.into()])?;
        self.insert(NURSE, &[held.into()])?;
        let sql =
            format!("DELETE FROM visit WHERE id = 'v{turn}'; INSERT INTO patient DEFAULT VALUES");
        self.execute(FOUNDER, &sql)
    }
}

#[test]
fn writes_appear_while_a_circle_loads_and_keep_their_rowids_after_it() {
    stage_with_checkpoints(2, NEVER, |world, held| {
        let joined = world.begin_a_join()?;
        world.write_everywhere([held, joined], 0)?;
        world.insert(FOUNDER, &[held.into()])?;
        let notes = format!("SELECT rowid, id FROM note WHERE audience = '{held}' ORDER BY id");
        world.until(|world| world.shown(&notes).len() == 2)?;
        assert_eq!(world.state_in(joined), Some(AudienceState::Reloading));
        assert_eq!(world.shown("SELECT count(*) FROM patient"), [[2.into()]]);

        let (before, connection) = (
            world.shown(&notes),
            world.connection_of(NURSE).unwrap().opened_at,
        );
        world.until(|world| world.state_in(joined) == Some(AudienceState::Ready))?;
        assert_eq!(world.shown(&notes), before);
        assert_eq!(world.shown("SELECT count(*) FROM note"), [[15.into()]]);
        assert_eq!(world.connection_of(NURSE).unwrap().opened_at, connection);
        Ok(())
    });
}

#[test]
fn a_migration_waits_for_the_circle_that_is_loading() {
    stage_with_checkpoints(2, NEVER, |world, held| {
        let joined = world.begin_a_join()?;
        world.write_everywhere([held, joined], 0)?;
        world.change(FOUNDER, |it| {
            it.migrate("ALTER TABLE note ADD COLUMN later")
        })?;
        world.write_everywhere([held, joined], 1)?;
        world.settle()?;
        assert_eq!(
            world.shown("SELECT count(*) FROM note WHERE later IS NULL"),
            [[16.into()]]
        );
        assert!(!world.has_counted("staging copy: given up"));
        Ok(())
    });
}

#[test]
fn a_small_circle_leaves_the_view_at_once_and_writes_appear_while_its_traces_are_scrubbed() {
    stage_with_checkpoints(2, NEVER, |world, held| {
        let left = world.begin_a_scrub(held)?;
        assert_eq!(world.state_in(left), None);
        world.insert(FOUNDER, &[Store])?;
        world.until(|world| world.shown("SELECT 1 FROM patient").len() == 1)?;
        assert!(world.has_a_copy());
        world.settle()?;
        world.check_scrubbed(NURSE)
    });
}

#[test]
fn leaving_a_circle_does_not_write_the_identities_of_the_stores_rows_again() {
    stage_with_checkpoints(2, NEVER, |world, circle| {
        world.set_rules(NURSE, |rules| rules.in_place_rows = 30);
        let patients =
            "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 400)
                        INSERT INTO patient (id) SELECT 'p' || i FROM n";
        world.execute(FOUNDER, patients)?;
        world.insert(FOUNDER, &[circle.into()])?;
        world.settle()?;
        let (nurse, in_use) = (world.user(NURSE), world.phones[NURSE].disk.numbers()?);
        world.change(FOUNDER, |it| it.remove_members(circle, &[nurse]))?;
        world.settle()?;
        // They are too many to be written in place.
        assert_eq!(world.phones[NURSE].disk.numbers()?, in_use);
        world.check_scrubbed(NURSE)
    });
}

#[test]
fn a_second_removal_does_not_wait_for_the_scrub_of_the_first() {
    stage_with_checkpoints(2, NEVER, |world, held| {
        let (second, nurse) = (world.team(FOUNDER)?, world.user(NURSE));
        world.begin_a_scrub(held)?;
        let in_use = world.phones[NURSE].disk.numbers()?[0];
        world.change(FOUNDER, |it| it.remove_members(second, &[nurse]))?;
        world.until(|world| world.state_in(second).is_none())?;
        assert_eq!(world.phones[NURSE].disk.numbers()?[0], in_use);
        world.settle()?;
        world.check_scrubbed(NURSE)
    });
}

#[test]
fn a_scrub_does_not_wait_for_a_relay() {
    stage_with_checkpoints(2, NEVER, |world, held| {
        // A page file would also need a merge, which waits for a connection.
        world.rekey(NURSE, None)?;
        world.begin_a_scrub(held)?;
        world.take_offline(NURSE);
        let now = world.now();
        world.phones[NURSE].app.syncer.finish_purges(now)?;
        assert!(!world.has_a_copy());
        world.check_scrubbed(NURSE)
    });
}

#[test]
fn a_copy_that_follows_the_log_survives_a_failure_of_the_disk_at_any_point() {
    fail_at_each_point(None, (0..1500).step_by(61));
}

/// A page file needs far fewer writes and syncs.
#[test]
fn so_does_one_in_a_page_file() {
    fail_at_each_point(Some([7; 32]), (0..100).step_by(4));
}

fn fail_at_each_point(key: Option<[u8; 32]>, points: impl Iterator<Item = u32>) {
    let cases = points.zip(FAILURES.into_iter().cycle());
    side_by_side(cases, |(operations, failure)| {
        for is_a_join in [true, false] {
            stage_with_checkpoints(2, NEVER, |world, held| {
                world.rekey(NURSE, key)?;
                let other = match is_a_join {
                    true => world.begin_a_join()?,
                    false => world.begin_a_scrub(held)?,
                };
                world.write_everywhere([held, other], 0)?;
                (world.phones[NURSE].disk).set_fuse(Some((failure, operations)));
                for _ in 0..10 {
                    world.insert(FOUNDER, &[Store, other.into()])?;
                    world.let_pass(10)?;
                }
                world.settle()
            });
        }
    });
}
