//! Migrations change a schema, and succeed whatever rows a device holds.

use circlestore_protocol::Position;
use circlestore_rows::schema::TableId;

use crate::{Database, LARKSPUR, accepted, names};

const STEPS: [&str; 6] = [
    "ALTER TABLE note ADD COLUMN urgent INTEGER NOT NULL DEFAULT 0 CHECK (urgent IN (0, 1));
     ALTER TABLE task ADD visit TEXT REFERENCES visit ON DELETE SET NULL;
     CREATE INDEX by_patient ON visit (patient, starts_at);
     CREATE TRIGGER cancel INSTEAD OF DELETE ON schedule BEGIN DELETE FROM visit WHERE id = old.id; END;",
    "BEGIN;
     CREATE TABLE photo (circle TEXT REFERENCES circlestore_circles, id TEXT, note TEXT, PRIMARY KEY (circle, id),
                         FOREIGN KEY (circle, note) REFERENCES note ON DELETE CASCADE);
     CREATE UNIQUE INDEX one_photo ON photo (circle, note);
     COMMIT;",
    "DROP VIEW schedule;
     CREATE VIEW schedule AS SELECT id FROM visit;
     CREATE TRIGGER cancel INSTEAD OF DELETE ON schedule BEGIN DELETE FROM visit WHERE id = old.id; END;
     CREATE TABLE IF NOT EXISTS photo (ignored);",
    "DROP INDEX by_patient; DROP TRIGGER cancel; CREATE INDEX by_name ON patient (lower(name)) WHERE district > ''",
    "ALTER TABLE note RENAME TO swapped; ALTER TABLE visit RENAME TO note; ALTER TABLE note RENAME id TO number;
     ALTER TABLE swapped RENAME COLUMN circle TO team; ALTER TABLE swapped RENAME TO visit;
     ALTER TABLE visit RENAME TO remark; ALTER TABLE note RENAME TO visit; ALTER TABLE remark RENAME TO note",
    "DROP TABLE photo; CREATE TABLE photo (circle TEXT PRIMARY KEY REFERENCES circlestore_circles);
     ALTER TABLE note DROP body; ALTER TABLE task DROP visit;
     CREATE UNIQUE INDEX one_name ON patient (name); DROP INDEX one_name",
];

#[test]
fn a_migrated_device_ends_up_like_a_new_one() {
    let mut schema = accepted(LARKSPUR);
    let old = Database::with(&schema);
    old.sql
        .execute(
            "INSERT INTO note (circle, visit, body) VALUES ('c', 'v', 'text')",
            [],
        )
        .unwrap();
    for (position, ddl) in (10..).zip(STEPS) {
        let (next, statements) = schema
            .migrate(ddl, Position(position))
            .unwrap_or_else(|errors| panic!("{errors}"));
        old.run_all(&statements);
        schema = postcard::from_bytes(&postcard::to_stdvec(&next).unwrap()).unwrap();
        let objects = "SELECT name, sql FROM sqlite_schema ORDER BY name";
        assert_eq!(
            old.rows(objects),
            Database::with(&schema).rows(objects),
            "{ddl}"
        );
    }
    assert_eq!(old.rows("SELECT urgent FROM note"), [[0.into()]]);
}

#[test]
fn ids_are_stable_and_new_things_know_their_position() {
    let first = accepted(LARKSPUR);
    let (second, _) = first.migrate(STEPS[0], Position(10)).unwrap();
    let (third, _) = second.migrate(STEPS[1], Position(20)).unwrap();
    for table in &first.tables {
        assert_eq!(
            third[table.id].columns[..table.columns.len()],
            table.columns
        );
        assert_eq!(
            third[table.id].references[..table.references.len()],
            table.references
        );
    }
    let (note, photo) = (
        third.table_named("note").unwrap(),
        third.table_named("PHOTO").unwrap(),
    );
    assert_eq!(
        (note.since, note.columns[5].since),
        (Position::START, Position(10))
    );
    assert_eq!((photo.id, photo.since), (TableId(9), Position(20)));
}

#[test]
fn what_depends_on_rows_or_changes_old_verdicts_is_refused() {
    let schema = accepted(&format!(
        "{LARKSPUR} CREATE UNIQUE INDEX one_body ON note (circle, body); CREATE INDEX parsed ON note (json(body));
         CREATE TABLE typed (id INT PRIMARY KEY, j TEXT) STRICT;
         CREATE TABLE strictly (c TEXT PRIMARY KEY REFERENCES circlestore_circles) STRICT;
         CREATE TABLE odd (c TEXT REFERENCES circlestore_circles, id TEXT, a CHECK (a < b), b, d CHECK (d NOTNULL),
           e DEFAULT 0 CHECK (e > 0), f NOT NULL NOT NULL, g AS (1), p TEXT REFERENCES patient ON DELETE CASCADE,
           PRIMARY KEY (c, id));
         CREATE TABLE pair (id TEXT PRIMARY KEY, a TEXT, b TEXT);
         CREATE UNIQUE INDEX ab ON pair (a, b); CREATE UNIQUE INDEX ba ON pair (b, a);
         CREATE TABLE half (a TEXT PRIMARY KEY, b TEXT, FOREIGN KEY (a, b) REFERENCES pair (a, b));
         CREATE TRIGGER r AFTER DELETE ON supply BEGIN INSERT INTO typed VALUES (1, NULL); END;"
    ));
    let columns = [
        "TEXT NOT NULL",
        "TEXT UNIQUE",
        "DEFAULT (uuid7())",
        "DEFAULT CURRENT_TIME",
        "DEFAULT (1 + 1)",
        "AS (body)",
        "CHECK (x IS NOT NULL)",
        "CHECK (x > body)",
        "TEXT DEFAULT 1.50",
        "TEXT DEFAULT 'x' REFERENCES patient ON DELETE CASCADE",
    ];
    let statements = [
        "ALTER TABLE strictly ADD x INT DEFAULT 'text'",
        "CREATE TABLE t (c TEXT REFERENCES circlestore_circles, b TEXT, PRIMARY KEY (c, b),
           FOREIGN KEY (c, b) REFERENCES note (circle, body) ON DELETE CASCADE)",
        "ALTER TABLE typed ADD breaks_the_trigger INT",
        "ALTER TABLE patient RENAME TO circlestore_client",
        "ALTER TABLE patient RENAME TO visit",
        "ALTER TABLE patient RENAME name TO [true]",
        "ALTER TABLE patient RENAME name TO circlestore__dropped_0",
        "ALTER TABLE patient RENAME name TO x /* merge: first */",
        "ALTER TABLE patient ADD [false]",
        "ALTER TABLE patient DROP COLUMN mrn",
        "ALTER TABLE odd DROP a",
        "ALTER TABLE odd DROP b",
        "ALTER TABLE odd DROP c",
        "ALTER TABLE odd DROP d",
        "ALTER TABLE odd DROP e",
        "ALTER TABLE odd DROP f",
        "ALTER TABLE odd DROP g",
        "ALTER TABLE odd DROP p",
        "ALTER TABLE note ALTER visit SET NOT NULL",
        "ALTER TABLE note ADD CHECK (body > '')",
        "DROP TABLE pair",
        "DROP TABLE typed",
        "DROP INDEX ab",
        "DELETE FROM patient WHERE id IN (SELECT visit FROM note)",
    ];
    let columns = columns.map(|definition| format!("ALTER TABLE note ADD x {definition}"));
    for ddl in columns.iter().map(String::as_str).chain(statements) {
        assert_eq!(
            names(schema.migrate(ddl, Position(5))),
            ["UnsupportedSchema"],
            "{ddl}"
        );
    }
}

#[test]
fn a_new_cascade_cannot_reach_an_old_restrict() {
    let schema = accepted(
        "CREATE TABLE patient (id TEXT PRIMARY KEY);
         CREATE TABLE plan (c TEXT REFERENCES circlestore_circles, id TEXT, up TEXT, PRIMARY KEY (c, id),
                            FOREIGN KEY (c, up) REFERENCES plan);",
    );
    let ddl = "\nALTER TABLE plan ADD patient TEXT REFERENCES patient ON DELETE CASCADE";
    let errors = schema.migrate(ddl, Position(5)).unwrap_err();
    let place = &errors.0[0].place;
    assert_eq!(
        (errors.name(), place.line, place.column_name.as_deref()),
        ("HiddenVeto", 2, Some("up"))
    );
}

#[test]
fn an_error_points_into_the_migration_as_it_was_written() {
    let schema = accepted("CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER);");
    let with_a_time = "UPDATE t SET n = 1; ";
    let with_an_edition =
        "CREATE TABLE u (id TEXT PRIMARY KEY, at TEXT /* keep: 9 days by at */); ";
    for start in [
        with_a_time.to_owned(),
        with_an_edition.to_owned(),
        format!("{with_a_time}{with_an_edition}"),
    ] {
        let written = format!("{start}DROP TABLE missing");
        let ddl = circlestore_rows::schema::Schema::prepare_migration(&written, 1_800_000_000_000);
        assert_ne!(ddl, written);
        let errors = schema.migrate(&ddl, Position(5)).unwrap_err();
        let place = &errors.0.last().unwrap().place;
        assert_eq!(
            (place.line, place.column, &place.excerpt),
            (1, start.len() + 1, &written)
        );
    }
}
