//! Migrations that would take rows or values away with nobody told.

use crate::{
    backups::outcome,
    lost_predecessors::{CIRCLE, Pair, write},
};

fn ward() -> Pair {
    let schema = format!(
        "CREATE TABLE bed (number INTEGER PRIMARY KEY, patient TEXT, allergy TEXT);
         CREATE TABLE code (name TEXT PRIMARY KEY, number INTEGER);
         CREATE TABLE chart ({CIRCLE}, id TEXT, bed INTEGER REFERENCES bed ON DELETE CASCADE, PRIMARY KEY (circle, id))"
    );
    let rows = "INSERT INTO bed VALUES (1, 'Rosa', 'none'); INSERT INTO chart VALUES ($, 'day', 1), ($, 'night', 1)";
    Pair::new(&schema, rows)
}

#[test]
fn a_new_unique_index_sets_a_circles_row_aside_only_if_the_migration_says_so() {
    let mut it = ward();
    let index = "CREATE UNIQUE INDEX one_chart ON chart (circle, bed)";
    assert_eq!(it.ada.migrate(index).unwrap_err().name(), "WouldDestroy");
    let index = circlestore::schema::Schema::setting_aside(index);
    it.ada.migrate(&index).unwrap();
    it.sync();
    assert_eq!(
        it.read("SELECT error FROM circlestore_conflicts"),
        "UniqueTaken"
    );
}

#[test]
fn a_late_change_that_a_copy_lacks_applies_and_is_kept_past_the_drop_of_the_original() {
    const COPY: &str = "CREATE TABLE allergy (bed INTEGER PRIMARY KEY, what); INSERT INTO allergy SELECT number, allergy FROM bed";
    const BACKFILL: &str = "ALTER TABLE bed ADD code; UPDATE bed SET code = (SELECT number FROM code WHERE name = allergy)";
    let kept = "SELECT count(*) FROM circlestore_conflicts WHERE error = 'MissedCopy' AND content LIKE '%penicillin%'";
    for migration in [COPY, BACKFILL] {
        for (late, copies) in [
            ("UPDATE bed SET allergy = 'penicillin'", "1"),
            ("INSERT INTO bed VALUES (2, 'Omar', 'penicillin')", "1"),
            ("UPDATE bed SET patient = 'penicillin'", "0"),
        ] {
            let mut it = ward();
            let id = write(&it.ben, late);
            it.migrate(migration);
            it.sync();
            assert_eq!(outcome(&it.ben, id), "applied");
            it.migrate("ALTER TABLE bed DROP allergy");
            it.sync();
            assert_eq!(it.read(kept), copies, "{late} after {migration}");
        }
    }
}
