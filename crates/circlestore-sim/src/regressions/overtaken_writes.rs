//! A spanning write whose device has yet to read of a migration that is in the log.

use circlestore::{Allow, CircleId};

use super::{
    NURSE,
    scene::{FOUNDER, stage},
};
use crate::{
    actions::membership::queue_allowing, catalog::select, violation::Checked, world::World,
};

const NO_EMPTY_NOTES: &str = "PRAGMA legacy_alter_table = ON;
CREATE TABLE fresh (audience TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL DEFAULT (uuid7()), \
origin TEXT, text TEXT, visit TEXT REFERENCES visit ON DELETE CASCADE, PRIMARY KEY (audience, id), CHECK (text <> ''));
INSERT INTO fresh (audience, id, origin, text, visit) SELECT audience, id, origin, text, visit FROM note;
DROP TABLE note;
ALTER TABLE fresh RENAME TO note /* sets aside: rows */";

impl World {
    /// The nurse makes a write offline, and the founder then forbids empty notes. Returns how the write ends,
    /// and how many patients and notes the founder then has.
    fn write_past_a_migration(&mut self, sql: &str) -> Checked<String> {
        self.take_offline(NURSE);
        self.execute(NURSE, sql)?;
        let allow = Allow::default();
        queue_allowing(self, FOUNDER, NO_EMPTY_NOTES, true, allow, |it| {
            it.migrate(NO_EMPTY_NOTES)
        })?;
        self.connect_nurse_without_writes()?;
        self.settle()?;
        let ask = |phone: usize, sql| select::<1>(self.phones[phone].device(), sql, &[]);
        let state =
            "SELECT concat_ws(' ', state, error, '') FROM circlestore_outbox WHERE kind = 'write'";
        let counts = "SELECT (SELECT count(*) FROM patient) || ' ' || (SELECT count(*) FROM note)";
        Ok([ask(NURSE, state)?, ask(FOUNDER, counts)?]
            .concat()
            .concat()
            .concat())
    }
}

const PATIENT: &str = "INSERT INTO patient DEFAULT VALUES;";

fn note(circle: CircleId, text: &str) -> String {
    format!("INSERT INTO note (audience, text) VALUES ('{circle}', '{text}');")
}

#[test]
fn a_spanning_write_that_keeps_the_rule_of_a_migration_that_it_missed_applies_whole() {
    stage(2, |world, circle| {
        let sql = format!("{PATIENT}{}", note(circle, "ate"));
        assert_eq!(world.write_past_a_migration(&sql)?, "applied 1 1");
        Ok(())
    });
}

#[test]
fn a_spanning_write_that_breaks_the_rule_of_a_migration_that_it_missed_loses_whole() {
    stage(2, |world, circle| {
        let sql = format!("{PATIENT}{}", note(circle, ""));
        assert_eq!(world.write_past_a_migration(&sql)?, "lost CheckFailed 0 0");
        Ok(())
    });
}

#[test]
fn a_write_to_two_circles_that_breaks_the_rule_of_a_migration_that_it_missed_loses_whole() {
    stage(2, |world, circle| {
        let sql = note(circle, "ate") + &note(world.team(FOUNDER)?, "");
        assert_eq!(world.write_past_a_migration(&sql)?, "lost CheckFailed 0 0");
        Ok(())
    });
}

#[test]
fn a_guarded_write_of_a_current_device_does_not_pass_a_migration_that_is_on_its_way_to_it() {
    stage(2, |world, circle| {
        let other = world.team(FOUNDER)?;
        world.execute(FOUNDER, &note(circle, "old"))?;
        world.settle()?;
        world.connection_of(NURSE).unwrap().down.stalled_until = u64::MAX;
        let (head, allow) = (world.checker.head(), Allow::default());
        queue_allowing(world, FOUNDER, NO_EMPTY_NOTES, true, allow, |it| {
            it.migrate(NO_EMPTY_NOTES)
        })?;
        world.until(|world| world.checker.head() > head)?;
        world.execute(NURSE, &format!("DELETE FROM note; {}", note(other, "")))?;
        world.let_pass(200)?;
        world.connection_of(NURSE).unwrap().down.stalled_until = 0;
        world.settle()?;
        let notes = select::<1>(world.phones[FOUNDER].device(), "SELECT text FROM note", &[])?;
        assert_eq!(notes.concat(), ["old"]);
        Ok(())
    });
}
