//! What a text's author is refused because it could take rows out of circles' tables.

use circlestore_protocol::Position;
use circlestore_rows::schema::Schema;

use super::{accepted, names};

const CIRCLE: &str = "circle TEXT NOT NULL REFERENCES circlestore_circles";
const COLUMNS: &str = "drug TEXT NOT NULL, hour INTEGER CHECK (hour < 24), patient TEXT REFERENCES patient ON DELETE CASCADE, note TEXT";

fn dose(name: &str, columns: &str, constraints: &str) -> String {
    format!(
        "CREATE TABLE {name} ({CIRCLE}, id TEXT, {columns}, PRIMARY KEY (circle, id), UNIQUE (circle, note) {constraints})"
    )
}

fn rebuilt(columns: &str, constraints: &str) -> String {
    let copied = "circle, id, drug, hour, patient, note";
    format!(
        "{}; INSERT INTO new ({copied}) SELECT {copied} FROM dose; DROP TABLE dose; ALTER TABLE new RENAME TO dose",
        dose("new", columns, constraints)
    )
}

fn refusals(ddl: &str) -> Vec<&'static str> {
    let schema = accepted(&format!(
        "CREATE TABLE patient (id TEXT PRIMARY KEY); {}",
        dose("dose", COLUMNS, "")
    ));
    let migrated = schema.migrate(ddl, Position(1));
    let (migrated, _) = migrated.unwrap_or_else(|errors| panic!("{ddl}\n\n{errors}"));
    names(migrated.check_keeps_circles_rows(ddl))
}

#[test]
fn a_constraint_that_a_circles_row_could_break_needs_consent() {
    let changed = |from, to| rebuilt(&COLUMNS.replace(from, to), "");
    let added = |column| rebuilt(&format!("{COLUMNS}, {column}"), "");
    for ddl in [
        "CREATE UNIQUE INDEX one ON dose (circle, drug)".into(),
        "CREATE UNIQUE INDEX one ON dose (circle, drug) WHERE hour > 8".into(),
        "CREATE UNIQUE INDEX one ON dose (circle, note COLLATE NOCASE)".into(),
        "CREATE INDEX parsed ON dose (note ->> 'a')".into(),
        "UPDATE dose SET note = 'none' WHERE note IS NULL".into(),
        "UPDATE dose SET patient = 'nobody' WHERE patient IS NULL".into(),
        "ALTER TABLE dose ADD unit TEXT; UPDATE dose SET unit = note ->> 'unit'".into(),
        "ALTER TABLE dose ADD late INTEGER CHECK (late < 9); UPDATE dose SET late = hour".into(),
        "ALTER TABLE dose ADD gap; UPDATE dose SET gap = abs(hour - 12)".into(),
        "ALTER TABLE dose ADD same; UPDATE dose SET same = 'a' LIKE 'b' ESCAPE note".into(),
        rebuilt(COLUMNS, ", UNIQUE (circle, drug)"),
        rebuilt(COLUMNS, ", CHECK (drug <> '')"),
        rebuilt(COLUMNS, "").replacen("); INSERT", ") STRICT; INSERT", 1),
        changed("hour < 24", "hour < 12"),
        changed("note TEXT", "note TEXT NOT NULL"),
        changed(
            "note TEXT",
            "note TEXT REFERENCES patient ON DELETE CASCADE",
        ),
        changed("note TEXT", "note TEXT REFERENCES circlestore_users"),
        added("unit TEXT NOT NULL"),
        added("amount INTEGER DEFAULT 0 CHECK (amount > 0)"),
    ] {
        assert_eq!(refusals(&ddl), ["WouldDestroy"], "{ddl}");
        assert!(refusals(&Schema::setting_aside(&ddl)).is_empty(), "{ddl}");
    }
}

#[test]
fn a_migration_that_every_circles_row_survives_needs_none() {
    let changed = |from, to| rebuilt(&COLUMNS.replace(from, to), "");
    let added = |column| rebuilt(&format!("{COLUMNS}, {column}"), "");
    for ddl in [
        "CREATE INDEX by_drug ON dose (circle, drug)".into(),
        "CREATE UNIQUE INDEX wider ON dose (circle, note, drug)".into(),
        "ALTER TABLE dose ADD code TEXT; CREATE UNIQUE INDEX one ON dose (circle, code)".into(),
        "ALTER TABLE dose ADD label TEXT; UPDATE dose SET label = drug || hour".into(),
        "ALTER TABLE dose SET RULES /* delete: admins */".into(),
        "ALTER TABLE dose RENAME hour TO at; ALTER TABLE dose SET RULES /* write: append */".into(),
        "CREATE TABLE ward (id TEXT PRIMARY KEY, name TEXT UNIQUE)".into(),
        rebuilt(COLUMNS, ""),
        changed("hour < 24", "\"HOUR\"<24"),
        changed(" CHECK (hour < 24)", ""),
        changed("drug TEXT NOT NULL", "drug TEXT"),
        changed("CASCADE", "SET NULL"),
        added("amount INTEGER NOT NULL DEFAULT 1 CHECK (amount > 0)"),
        added("giver TEXT REFERENCES circlestore_users"),
    ] {
        assert!(refusals(&ddl).is_empty(), "{ddl}");
    }
}

#[test]
fn a_not_null_column_needs_consent_only_if_its_backfill_could_be_null() {
    let copied = |value: &str| {
        rebuilt(&format!("{COLUMNS}, label TEXT NOT NULL"), "")
            .replace("note) SELECT", "note, label) SELECT")
            .replace("note FROM", &format!("note, {value} FROM"))
    };
    let updated = |value: &str| {
        format!(
            "ALTER TABLE dose ADD label TEXT NOT NULL DEFAULT ''; UPDATE dose SET label = {value}"
        )
    };
    let in_two_steps = |value: &str| {
        format!(
            "ALTER TABLE dose ADD label TEXT; UPDATE dose SET label = {value} WHERE label IS NULL; {}",
            copied("label")
        )
    };
    let forms: [&dyn Fn(&str) -> String; 3] = [&copied, &updated, &in_two_steps];
    for form in forms {
        for value in [
            "drug",
            "upper(dose.drug) || ' at ' || coalesce(hour, 0) * 60",
            "CASE WHEN note IS NULL THEN drug ELSE note END",
            "iif(hour > 12, 'late', 'early')",
        ] {
            assert!(refusals(&form(value)).is_empty(), "{}", form(value));
        }
        for value in [
            "note",
            "drug || hour",
            "nullif(drug, '')",
            "drug * drug",
            "drug / 0",
            "CASE WHEN hour > 12 THEN drug END",
            "CASE WHEN hour IS NULL THEN drug ELSE note END",
        ] {
            assert_eq!(refusals(&form(value)), ["WouldDestroy"], "{}", form(value));
        }
    }
}

#[test]
fn a_new_schema_lets_only_admins_cascade_into_protected_rows() {
    let schema = |patient: &str, action: &str, chart: &str, entry: &str| {
        format!(
            "CREATE TABLE patient ({patient} id TEXT PRIMARY KEY);
             CREATE TABLE chart ({chart} {CIRCLE}, id TEXT, nurse TEXT REFERENCES circlestore_users,
               patient TEXT REFERENCES patient ON DELETE {action}, PRIMARY KEY (circle, id));
             CREATE TABLE entry ({entry} {CIRCLE}, id TEXT, nurse TEXT REFERENCES circlestore_users, chart TEXT,
               PRIMARY KEY (circle, id), FOREIGN KEY (circle, chart) REFERENCES chart ON DELETE CASCADE);"
        )
    };
    let refusals = |sql: &str| names(Schema::check_new(sql));
    assert!(refusals(&schema("", "CASCADE", "", "")).is_empty());
    for rule in [
        "write: append",
        "write: author(nurse)",
        "delete: managers",
        "delete: admins",
    ] {
        let rule = &*format!("/* {rule} */");
        for (chart, entry) in [(rule, ""), ("", rule)] {
            let open = schema("", "CASCADE", chart, entry);
            assert_eq!(refusals(&open), ["UnsupportedSchema"], "{open}");
            // Readers take it, since a store may have been founded with it.
            accepted(&open);
            for sql in [
                format!("/* sets aside: protected rows */ {open}"),
                schema("/* delete: admins */", "CASCADE", chart, entry),
                schema("/* write: append */", "CASCADE", chart, entry),
                schema("", "SET NULL", chart, entry),
            ] {
                assert!(refusals(&sql).is_empty(), "{sql}");
            }
        }
    }
}
