//! What a schema may say although it behaves otherwise than in plain SQLite, and the note that it
//! gets.

use circlestore_protocol::Position;
use circlestore_rows::schema::{Difference, Difference::*, Schema};

use crate::{Database, accepted, names};

const PARENT: &str = "CREATE TABLE p (id INTEGER PRIMARY KEY, name TEXT);";

fn subjects(sql: &str, difference: Difference) -> Vec<String> {
    accepted(sql);
    let mut notes = Schema::notes(sql).into_iter();
    let note = notes.find(|note| note.difference == difference);
    note.map(|note| note.subjects).unwrap_or_default()
}

#[test]
fn each_difference_from_plain_sqlite_has_a_note_that_names_its_place() {
    for (items, difference, subject) in [
        ("id INTEGER PRIMARY KEY AUTOINCREMENT", RisingKeys, "t.id"),
        (
            "id INTEGER, PRIMARY KEY (id AUTOINCREMENT)",
            RisingKeys,
            "t.id",
        ),
        ("x", HiddenKey, "t"),
        (
            "c TEXT REFERENCES circlestore_circles",
            HiddenKeyColumn,
            "t",
        ),
        ("x TEXT PRIMARY KEY", LocalRowid, "t"),
        ("x TEXT PRIMARY KEY", KeyIsNotNull, "t.x"),
        ("x TEXT PRIMARY KEY", KeyUpdateIsStrict, "t"),
        ("x TEXT PRIMARY KEY DEFAULT (uuid7())", LocalRowid, "t"),
        ("x INT REFERENCES p", ReferencesCheckedAtCommit, "t.x"),
        (
            "c TEXT REFERENCES circlestore_circles, x INT REFERENCES p ON DELETE CASCADE",
            ReferencedValueIsFixed,
            "t.x",
        ),
        (
            "n TEXT UNIQUE, x TEXT REFERENCES t (n)",
            ReferencedValueIsFixed,
            "t.x",
        ),
        (
            "x VARCHAR(9) NOT NULL REFERENCES p",
            RetypedReference,
            "t.x",
        ),
        ("x REFERENCES p", RetypedReference, "t.x"),
        ("x REFERENCES nowhere", UncheckedReference, "t.x"),
        ("x TEXT REFERENCES p (name)", UncheckedReference, "t.x"),
        (
            "x INT REFERENCES p ON DELETE SET DEFAULT",
            DefaultSetByWriter,
            "t.x",
        ),
        (
            "x INT PRIMARY KEY REFERENCES p ON DELETE SET NULL",
            KeyIsNotNulled,
            "t.x",
        ),
        ("x TEXT COLLATE LOCALIZED", ReplacedCollation, "LOCALIZED"),
        ("x UNIQUE ON CONFLICT REPLACE", ConflictClause, "t"),
        ("x NOT NULL ON CONFLICT IGNORE", ConflictClause, "t"),
        (
            "x); PRAGMA recursive_triggers (1",
            IgnoredPragma,
            "recursive_triggers",
        ),
    ] {
        let sql = format!("{PARENT} CREATE TABLE t ({items})");
        assert!(
            subjects(&sql, difference).contains(&subject.into()),
            "{sql}"
        );
    }
}

#[test]
fn a_reference_that_was_left_unchecked_is_never_brought_to_life() {
    let schema = accepted("CREATE TABLE t (x INTEGER REFERENCES p)");
    let (migrated, _) = schema.migrate(PARENT, Position(1)).unwrap();
    assert_eq!(migrated.tables[0].references, []);
}

#[test]
fn a_reference_is_not_left_unchecked_in_a_migration_or_near_a_circle() {
    let loose = "CREATE TABLE t (x INTEGER REFERENCES nowhere)";
    for outcome in [
        accepted(PARENT).migrate(loose, Position(1)).map(|it| it.0),
        Schema::check("CREATE TABLE t (c TEXT REFERENCES circlestore_circle)"),
        Schema::check("CREATE TABLE t (c TEXT REFERENCES circlestore_circles, x REFERENCES q)"),
    ] {
        assert_eq!(names(outcome), ["UnsupportedSchema"]);
    }
}

#[test]
fn a_later_column_does_not_change_a_string_in_double_quotes() {
    let schema = accepted(
        r#"CREATE TABLE t (x TEXT CHECK ("x" IN ("on", "it's")));
           CREATE UNIQUE INDEX i ON t ("x") WHERE x = "on""#,
    );
    let added = r#"ALTER TABLE t ADD COLUMN "on" TEXT DEFAULT 'off'"#;
    let database = Database::with(&schema.migrate(added, Position(1)).unwrap().0);
    let insert = |x| {
        database
            .sql
            .execute("INSERT INTO t (x) VALUES (?)", [x])
            .is_ok()
    };
    assert_eq!(
        ["on", "on", "it's", "it's", "off"].map(insert),
        [true, false, true, true, false]
    );
}
