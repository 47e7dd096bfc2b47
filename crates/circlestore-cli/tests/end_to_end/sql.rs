//! SQLite's features, written on one device and read on another, with plain SQLite as the judge.

use rusqlite::Connection;

use crate::{
    NOTES,
    chinook::plain_rows,
    item, note,
    rig::{LARKSPUR, Site, assert_agree},
};

const SCHEMA: &str = "
    CREATE TABLE team (id TEXT PRIMARY KEY, name TEXT UNIQUE COLLATE NOCASE,
        lead TEXT REFERENCES person ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE person (id TEXT PRIMARY KEY, team TEXT REFERENCES team ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED,
        mentor TEXT REFERENCES person ON DELETE SET NULL, hours INTEGER NOT NULL DEFAULT 0, minutes AS (hours * 60));
    CREATE TABLE shift (person TEXT REFERENCES person ON DELETE CASCADE, day TEXT COLLATE RTRIM, hours INTEGER,
        PRIMARY KEY (person, day));
    CREATE INDEX long_shifts ON shift (day) WHERE hours > 8;
    CREATE VIEW roster AS SELECT person.id, name FROM person JOIN team ON team.id = team;
    CREATE TRIGGER total AFTER INSERT ON shift BEGIN
        UPDATE person SET hours = hours + new.hours WHERE id = new.person;
    END;
    CREATE TRIGGER hire INSTEAD OF INSERT ON roster BEGIN
        INSERT INTO person (id, team) SELECT new.id, id FROM team WHERE name = new.name;
    END;";

#[test]
fn two_devices_taking_turns_hold_what_plain_sqlite_holds() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    let ben = ada.invite("ben");
    let plain = Connection::open_in_memory().unwrap();
    plain
        .execute_batch(&format!("PRAGMA foreign_keys = ON; {SCHEMA}"))
        .unwrap();
    let writes = [
        "INSERT INTO team VALUES ('n', 'North', 'ann'); INSERT INTO person (id, team) VALUES ('ann', 'n')",
        "INSERT INTO roster VALUES ('bob', 'NORTH'), ('cy', 'north')",
        "UPDATE person SET mentor = iif(id = 'ann', 'bob', 'ann')",
        "INSERT INTO shift VALUES ('ann', 'mon', 9), ('bob', 'mon', 4), ('bob', 'tue', 5)",
        "INSERT INTO shift VALUES ('bob', 'mon  ', 2) ON CONFLICT DO UPDATE SET hours = hours + excluded.hours",
        "INSERT INTO team VALUES ('x', 'nORTH', NULL), ('s', 'South', 'cy') ON CONFLICT DO NOTHING",
        "UPDATE team SET name = NULL WHERE id = 'n'; UPDATE team SET name = 'North' WHERE id = 's';
         UPDATE team SET name = 'South' WHERE id = 'n'",
        "SAVEPOINT a; DELETE FROM shift; ROLLBACK TO a; REPLACE INTO shift VALUES ('bob', 'tue', 1)",
        "DELETE FROM person WHERE id = 'ann'",
        "DELETE FROM team WHERE id = 'n'",
    ];
    for (sql, [writer, reader]) in writes
        .into_iter()
        .zip([[&ada, &ben], [&ben, &ada]].into_iter().cycle())
    {
        plain
            .execute_batch(&format!("BEGIN; {sql}; COMMIT"))
            .unwrap();
        writer.write(sql);
        assert_agree(&[writer, reader]);
        for table in ["team", "person", "shift", "roster"] {
            let all = format!("SELECT * FROM {table} ORDER BY 1, 2");
            assert_eq!(
                reader.ok(&["sql", &all])["rows"],
                plain_rows(&plain, &all),
                "{table} after {sql}"
            );
        }
    }
}

#[test]
fn returning_gives_the_key_that_every_device_gets() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, LARKSPUR);
    let returned = ada.rows("INSERT INTO supply (name) VALUES ('Gauze') RETURNING id, name");
    assert_eq!(
        ada.invite("ben")
            .rows("SELECT id, name FROM supply WHERE name = 'gauze'"),
        returned
    );
    assert_eq!(returned.len(), 1);
}

#[test]
fn a_script_with_its_own_transactions_is_one_write() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let [a, b, c] = ["a; COMMIT;", "b", "c"].map(item);
    let script = format!(
        "\u{feff}BEGIN TRANSACTION;\n{a};\nCOMMIT;\nBEGIN; {b}; ROLLBACK;\nbegin; {c}; end -- done"
    );
    assert!(ada.run_with_input(&["sql"], script).ok()["write"].is_string());
    assert_eq!(ada.count("circlestore_outbox"), 1);
    assert_eq!(
        ada.invite("ben").rows("SELECT id FROM item ORDER BY id"),
        ["a; COMMIT;", "c"]
    );
    assert!(ada.run_with_input(&["sql"], "").ok()["write"].is_null());
}

#[test]
fn an_outsiders_delete_sets_aside_the_rows_that_she_cannot_see() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, LARKSPUR);
    ada.write("INSERT INTO patient (id, mrn, name) VALUES ('p', '1', 'Rosa')");
    let ben = ada.invite("ben");
    let circle = ben.circle("team", &[]);
    ben.write(&format!(
        "INSERT INTO medication (circle, patient, drug) VALUES ('{circle}', 'p', 'Warfarin')"
    ));
    ben.sync();
    ada.write("DELETE FROM patient");
    ada.sync();
    assert_eq!(ben.sync()["conflicts"], 1);
    let kept = "SELECT error, content ->> 'drug' FROM circlestore_conflicts";
    assert_eq!(
        (ben.rows(kept), ben.count("medication")),
        (vec!["ParentDeleted|Warfarin".into()], 0)
    );
    assert_eq!(
        (
            ada.count("circlestore_conflicts"),
            ben.link("phone").rows(kept)
        ),
        (0, ben.rows(kept))
    );
}

#[test]
fn a_spanning_write_whose_circle_part_lost_its_claim_loses_for_outsiders_too() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (ben, cleo) = (ada.invite("ben"), ada.invite("cleo"));
    ben.sync();
    let circle = ben.circle("team", &["cleo"]);
    cleo.sync();
    ben.write(&note(&circle, "same"));
    let spanning = cleo.write(&format!("{}; {}", item("half"), note(&circle, "same")));
    let dependent = cleo.write("UPDATE item SET body = 'more'");
    assert_agree(&[&ben, &cleo, &ada]);
    assert_eq!(
        [cleo.outcome(&spanning), cleo.outcome(&dependent)],
        ["lost DuplicateKey", "lost DependsOnLostWrite"]
    );
    assert_eq!(
        (ada.count("item"), cleo.count("item"), cleo.count("note")),
        (0, 0, 1)
    );
}

#[test]
fn a_migration_reaches_a_device_that_wrote_under_the_old_schema() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let old = ben.write(&item("old"));
    let breaking = "CREATE TABLE secret (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT PRIMARY KEY)";
    assert_eq!(
        ada.error(&["migrate", &site.file("breaking.sql", breaking)]),
        "KeySpansAudiences"
    );
    assert_eq!(
        ada.error(&[
            "migrate",
            &site.file("dropping.sql", "ALTER TABLE item DROP COLUMN id")
        ]),
        "UnsupportedSchema"
    );

    let ddl = "ALTER TABLE item ADD COLUMN colour TEXT NOT NULL DEFAULT 'red';
               CREATE TABLE tag (id TEXT PRIMARY KEY, item TEXT REFERENCES item ON DELETE CASCADE);";
    assert_eq!(
        ada.change(&["migrate", &site.file("more.sql", ddl)]),
        "applied"
    );
    ada.write(
        "INSERT INTO item (id, colour) VALUES ('new', 'blue'); INSERT INTO tag VALUES ('t', 'new')",
    );
    let cleo = ada.invite("cleo");
    assert_agree(&[&ada, &ben, &cleo]);
    assert_eq!((ben.outcome(&old), ben.count("tag")), ("applied".into(), 1));
    assert_eq!(
        cleo.rows("SELECT id, colour FROM item ORDER BY id"),
        ["new|blue", "old|red"]
    );
}

#[test]
fn a_migration_that_claims_a_later_edition_loses_and_stops_no_device() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.write(&item("before"));
    let ben = ada.invite("ben");

    // This library queues no such migration, so one of the same length is changed in the outbox.
    let (known, newer) = (
        "CREATE VIEW known AS SELECT 42;",
        "PRAGMA circlestore_edition = 3;",
    );
    assert_eq!(
        ada.error(&["migrate", &site.file("newer.sql", newer)]),
        "UnsupportedSchema"
    );
    ada.ok(&["migrate", &site.file("known.sql", known)]);
    let database = circlestore::connect_to_plain_file(&ada.folder.join("circlestore.db")).unwrap();
    database
        .execute(
            "UPDATE circlestore__queue SET task = CAST(replace(task, ?, ?) AS BLOB)",
            [known, newer],
        )
        .unwrap();
    assert_eq!(ada.ok(&["sync"])["lost"][0]["error"], "UnsupportedSchema");

    ben.write(&item("after"));
    ben.ok(&["sync"]);
    ada.ok(&["sync"]);
    assert_eq!((ada.count("item"), ben.count("item")), (2, 2));
}

#[test]
fn a_dump_of_forty_thousand_rows_checks_loads_and_runs_as_a_script() {
    let site = Site::new();
    let relay = site.relay();
    let inserts = |table: &str| -> String {
        (0..40_000)
            .map(|id| format!("INSERT INTO {table} VALUES ({id}, 'row {id}');\n"))
            .collect()
    };
    let tables =
        ["a", "b"].map(|name| format!("CREATE TABLE {name} (id INTEGER PRIMARY KEY, name TEXT);"));
    let dump = format!("BEGIN; {} {} COMMIT;", tables.concat(), inserts("a"));
    let ada = site.store(&relay.url, &dump);
    ada.ok(&["schema", "check", &site.file("dump.sql", &dump)]);
    ada.run_with_input(&["sql"], inserts("b")).ok();
    assert_eq!(
        ada.error(&["migrate", &site.file("rows.sql", inserts("b"))]),
        "UnsupportedSchema"
    );
    let ben = ada.invite("ben");
    assert_eq!((ben.count("a"), ben.count("b")), (40_000, 40_000));
}

#[test]
fn a_dump_that_is_too_large_for_one_write_loads_although_children_come_first() {
    let site = Site::new();
    let relay = site.relay();
    let tables =
        "CREATE TABLE child (id INTEGER PRIMARY KEY, parent INTEGER NOT NULL REFERENCES parent, body);
                  CREATE TABLE parent (id INTEGER PRIMARY KEY, next INTEGER REFERENCES parent, body);";
    let body = "x".repeat(120);
    let children =
        (0..20_000).map(|id| format!("INSERT INTO child VALUES ({id}, {id}, '{body}');\n"));
    let parents = (0..20_000).map(|id| {
        format!("INSERT INTO parent VALUES ({id}, nullif({id} + 1, 20000), '{body}');\n")
    });
    let ada = site.store(
        &relay.url,
        &[tables.to_owned(), children.chain(parents).collect()].concat(),
    );
    assert!(ada.count("circlestore_outbox") > 2);
    let ben = ada.invite("ben");
    let counts = ["child", "parent", "circlestore_conflicts"].map(|table| ben.count(table));
    assert_eq!(counts, [20_000, 20_000, 0]);
}
