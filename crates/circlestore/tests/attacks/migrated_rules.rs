//! Write rules, merge rules and references outlast a migration, or it is refused.

use circlestore::schema::Schema;
use circlestore_protocol::Position;

use crate::lost_predecessors::{CIRCLE, Pair};

/// The name of the error that stops the last migration, or its outcome.
fn after(definition: &str, migrations: &[&str]) -> String {
    let mut it = Pair::new(
        &format!("CREATE TABLE t ({definition})"),
        "INSERT INTO t VALUES (1, 10)",
    );
    let (last, earlier) = migrations.split_last().unwrap();
    earlier
        .iter()
        .for_each(|ddl| assert_eq!(it.migrate(ddl), "applied"));
    let queued = it.ada.migrate(last);
    it.sync();
    queued.map_or_else(
        |error| error.name().to_owned(),
        |id| crate::backups::outcome(&it.ada, id),
    )
}

const PLAIN: &str = "id INTEGER PRIMARY KEY, stock INTEGER";

#[test]
fn a_table_that_takes_anothers_name_in_any_number_of_steps_must_state_its_rules() {
    for rule in [
        "/* write: append */",
        "/* merge: sum */",
        "/* merge: first */",
        "/* merge: upsert */",
    ] {
        let ruled = match rule.contains("sum") || rule.contains("first") {
            true => format!("{PLAIN} {rule}"),
            false => format!("{rule} {PLAIN}"),
        };
        for (new, expected) in [(PLAIN, "UnsupportedSchema"), (&ruled, "applied")] {
            let backup = format!(
                "ALTER TABLE t RENAME TO old; CREATE TABLE t ({new}); INSERT INTO t SELECT * FROM old"
            );
            let copy = format!("CREATE TABLE next ({new}); INSERT INTO next SELECT * FROM t");
            assert_eq!(after(&ruled, &[&backup]), expected, "{rule}");
            assert_eq!(
                after(
                    &ruled,
                    &[&copy, "DROP TABLE t", "ALTER TABLE next RENAME TO t"]
                ),
                expected,
                "{rule}"
            );
        }
    }
}

#[test]
fn a_column_that_is_made_from_a_dropped_sum_gives_up_that_rule_only_on_purpose() {
    for (comment, expected) in [
        ("", "UnsupportedSchema"),
        ("/* merge: sum */", "applied"),
        ("/* drops: merge rules */", "applied"),
    ] {
        let rebuild = format!(
            "CREATE TABLE next (id INTEGER PRIMARY KEY, quantity NUMERIC {comment});
             INSERT INTO next SELECT id, CAST(stock AS NUMERIC) FROM t; DROP TABLE t; ALTER TABLE next RENAME TO t"
        );
        assert_eq!(
            after(&format!("{PLAIN} /* merge: sum */"), &[&rebuild]),
            expected
        );
    }
}

#[test]
fn a_migration_leaves_no_reference_to_a_user_who_does_not_exist() {
    let schema = format!(
        "CREATE TABLE remark (id PRIMARY KEY, name TEXT); CREATE TABLE note ({CIRCLE} PRIMARY KEY, name TEXT)"
    );
    let fill = |table| {
        format!(
            "ALTER TABLE {table} ADD author TEXT REFERENCES circlestore_users; UPDATE {table} SET author = name"
        )
    };
    for (name, expected, notes) in [
        ("'ben'", "lost ParentMissing", "0"),
        ("(SELECT min(id) FROM circlestore_users)", "applied", "1"),
    ] {
        let mut it = Pair::new(
            &schema,
            &format!("INSERT INTO remark VALUES (1, {name}); INSERT INTO note VALUES ($, {name})"),
        );
        assert_eq!(it.migrate(&fill("remark")), expected);
        assert_eq!(it.migrate(&fill("note")), "applied");
        assert_eq!(it.read("SELECT count(*) FROM note"), notes);
    }
    let mut it = Pair::new(&schema, "INSERT INTO remark VALUES (1, '0123456789abcdef')");
    assert_eq!(it.migrate(&fill("remark")), "lost ParentMissing");
}

#[test]
fn references_are_listed_as_leading_to_the_table_that_has_taken_their_parents_name() {
    let schema = "CREATE TABLE ward (id TEXT PRIMARY KEY); CREATE TABLE bed (id PRIMARY KEY, ward TEXT REFERENCES ward)";
    let mut it = Pair::new(schema, "INSERT INTO ward VALUES ('east')");
    it.migrate(
        "CREATE TABLE next (id TEXT PRIMARY KEY COLLATE NOCASE); INSERT INTO next SELECT * FROM ward;
         DROP TABLE ward; ALTER TABLE next RENAME TO ward",
    );
    assert!(
        it.read("PRAGMA foreign_key_list(bed)")
            .starts_with("0 0 ward ")
    );
}

#[test]
fn earlier_migrations_alterations_do_not_count_against_a_later_one() {
    let list = Vec::from_iter((0..4000).map(|it| (it % 10).to_string())).join(",");
    let views = String::from_iter(
        (0..25).map(|_| format!("CREATE VIEW v AS SELECT 1 IN ({list}); DROP VIEW v;")),
    );
    let mut schema = Schema::check("CREATE TABLE a (id PRIMARY KEY)").unwrap();
    let renames = "ALTER TABLE a RENAME TO b; ALTER TABLE b RENAME TO a;".repeat(30);
    for ddl in [&views, &renames, &renames] {
        schema = schema.migrate(ddl, Position(1)).unwrap().0;
    }
    assert!(schema.migrate(&renames.repeat(2), Position(1)).is_err());
}
