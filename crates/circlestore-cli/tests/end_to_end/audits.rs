//! `log` and `export`.

use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use crate::{
    NOTES, item, note,
    rig::{Device, LARKSPUR, Site},
};

/// Who, the verdict, and each change, on a line for each entry.
fn log(device: &Device, words: &[&str]) -> Vec<String> {
    let line = |entry: &Value| {
        let changes = entry["changes"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it["change"].as_str().unwrap());
        let words = [&entry["name"], &entry["verdict"]].map(|word| word.as_str().unwrap());
        words
            .into_iter()
            .chain(changes)
            .collect::<Vec<_>>()
            .join(" ")
    };
    device.ok(&[&["log"], words].concat())["entries"]
        .as_array()
        .unwrap()
        .iter()
        .map(line)
        .collect()
}

#[test]
fn the_log_of_a_row_names_each_author_even_one_revoked_before_the_reader_joined() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (ben, began) = (ada.invite("ben"), SystemTime::now());
    ada.ok(&["sql", "--wait", "saved", &[item("a"), item("b")].join(";")]);
    ben.run(&["sql", "--wait", "verdict", &item("a")]);
    for sql in [
        "UPDATE item SET body = 7",
        "UPDATE item SET body = 8 WHERE id = 'b'",
        "DELETE FROM item",
    ] {
        ben.ok(&["sql", "--wait", "verdict", sql]);
    }
    ada.change(&["revoke", "ben"]);
    let cleo = ada.invite("cleo");

    let story = [
        "ada applied insert",
        "ben DuplicateKey insert",
        "ben applied update",
        "ben applied delete",
    ];
    assert_eq!(log(&cleo, &["item", "a"]), story);
    let latest = cleo.ok(&["log", "item", "a", "--limit", "2"]);
    assert_eq!(
        (&latest["left_out"], &latest["proven_whole"]),
        (&json!(2), &json!(true))
    );
    let first = cleo.ok(&["log", "item", "a", "--limit", "2", "--after", "0"]);
    assert_eq!(
        log(&cleo, &["item", "a", "--limit", "2", "--after", "0"]),
        story[..2]
    );
    assert!(first["left_out"].as_u64() > Some(0));
    let reached = first["entries"][1]["position"].to_string();
    let next = cleo.ok(&["log", "item", "a", "--limit", "2", "--after", &reached]);
    assert_eq!(
        (&next["entries"], &next["left_out"]),
        (&latest["entries"], &json!(0))
    );
    let update = &latest["entries"][0];
    assert_eq!(
        update["changes"][0]["content"],
        json!({ "id": "a", "body": 7 })
    );
    let saved_at = humantime::parse_rfc3339(update["saved_at"].as_str().unwrap()).unwrap();
    assert!((began - Duration::from_secs(1)..=SystemTime::now()).contains(&saved_at));
    assert_eq!(
        log(
            &cleo,
            &["item", "a", "--after", &update["position"].to_string()]
        ),
        story[3..]
    );
    assert!(log(&cleo, &["--roster"]).contains(&"ada applied revoke".into()));
    assert_eq!(cleo.error(&["log", "nothing"]), "UnknownTable");
}

#[test]
fn an_admin_outside_a_circle_audits_its_roster_and_not_its_rows() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (ben, cleo) = (ada.invite("ben"), ada.invite("cleo"));
    let circle = ben.circle("team", &[]);
    ben.ok(&["sql", "--wait", "saved", &note(&circle, "n")]);
    assert_eq!(
        log(&ben, &["note", "--circle", &circle]),
        ["ben applied insert"]
    );
    assert_eq!(
        log(&ada, &["--roster", "--circle", &circle]),
        ["ben applied create"]
    );
    assert_eq!(ada.error(&["log", "--circle", &circle]), "NotAMember");
    assert!(
        !cleo
            .run(&["log", "--roster", "--circle", &circle])
            .status
            .success()
    );
}

#[test]
fn an_export_of_an_encrypted_folder_is_plain_and_exact_and_holds_no_key() {
    let site = Site::new();
    let relay = site.relay();
    let odd =
        "CREATE TABLE odd (id INT PRIMARY KEY, any ANY, gone TEXT, next INT AS (id + 1)) STRICT;";
    let ada = site.store(&relay.url, &[LARKSPUR, odd].concat());
    ada.change(&[
        "migrate",
        &site.file("m.sql", "ALTER TABLE odd DROP COLUMN gone"),
    ]);
    ada.write(
        "INSERT INTO patient (id, mrn, name) VALUES ('p', '007', 'Rosa'); INSERT INTO odd (id, any) VALUES (1, '007');
         INSERT INTO visit (patient, starts_at) VALUES ('p', '09:00')",
    );
    let (key, file) = (site.file("key", [0xa7; 32]), site.path("export.db"));
    ada.ok(&["rekey", "--new-key-file", &key]);
    ada.ok(&["export", file.to_str().unwrap(), "--key-file", &key]);

    let plain = rusqlite::Connection::open(&file).unwrap();
    let text = |sql: &str| {
        plain
            .query_row(sql, [], |row| row.get::<_, String>(0))
            .unwrap()
    };
    assert_eq!(
        text("SELECT patient || starts_at FROM schedule"),
        "Rosa09:00"
    );
    assert_eq!(text("SELECT quote(any) || next FROM odd"), "'007'2");
    assert_eq!(
        text("SELECT group_concat(name) FROM pragma_table_info('odd')"),
        "id,any,next"
    );
    assert_eq!(
        text("SELECT name || undecided FROM circlestore_users, circlestore_export"),
        "ada1"
    );
    assert_eq!(
        text("SELECT '' || count(*) FROM sqlite_schema WHERE name GLOB 'circlestore__*'"),
        "0"
    );
}

#[test]
fn an_audit_lists_a_migration_that_lost_under_the_name_of_its_loss() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, crate::NOTES);
    ada.write("INSERT INTO item (id, body) VALUES ('a', 1), ('b', 1)");
    let index = site.file("index.sql", "CREATE UNIQUE INDEX one ON item (body)");
    assert_eq!(ada.change(&["migrate", &index]), "lost UniqueTaken");
    assert_eq!(
        ada.ok(&["log"])["entries"][1]["verdict"],
        "UniqueTaken",
        "the audit has another verdict than the outbox"
    );
}

#[test]
fn a_log_follows_rebuilds_and_proves_no_row_whose_key_may_have_changed() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, "CREATE TABLE dose (id INTEGER PRIMARY KEY, mg); CREATE TABLE bed (id INTEGER PRIMARY KEY, ward)");
    let migrate = |sql: &str| {
        assert_eq!(
            ada.change(&["migrate", "--destroy", &site.file("next.sql", sql)]),
            "applied"
        )
    };
    let is_proven = |words: &[&str]| ada.ok(&[&["log"], words].concat())["proven_whole"] == true;
    ada.write("INSERT INTO dose VALUES (1, 5); INSERT INTO bed VALUES (1, 'a'), (2, 'b')");
    ada.sync();
    migrate("UPDATE bed SET ward = 'c'");
    migrate(
        "CREATE TABLE new (id TEXT PRIMARY KEY, mg); INSERT INTO new SELECT * FROM dose;
         DROP TABLE dose; ALTER TABLE new RENAME TO dose",
    );
    migrate("ALTER TABLE dose RENAME TO given");
    for words in [&["given"][..], &["given", "1"], &["bed", "1"]] {
        assert_eq!(
            log(&ada, words),
            ["ada applied insert", "ada applied migrate"],
            "{words:?}"
        );
    }
    assert!(is_proven(&["given"]) && !is_proven(&["given", "1"]) && is_proven(&["bed", "1"]));
    migrate("UPDATE bed SET id = id - 1");
    assert!(is_proven(&["bed"]) && !is_proven(&["bed", "1"]));
}

#[test]
fn a_log_finds_a_blob_key_and_proves_nothing_in_an_audience_that_has_no_such_rows() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(
        &relay.url,
        &format!("CREATE TABLE tag (id BLOB PRIMARY KEY); {NOTES}"),
    );
    ada.write("INSERT INTO tag VALUES (x'00ab')");
    for key in ["00ab", "X'00AB'"] {
        assert_eq!(log(&ada, &["tag", key]), ["ada applied insert"]);
    }
    assert_eq!(ada.ok(&["log", "note"])["proven_whole"], false);
}

#[test]
fn a_page_has_the_undos_of_its_rows_wherever_their_deletes_are() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let deletes = ["a", "b"].map(|id| {
        ada.write(&item(id));
        ada.write(&format!("DELETE FROM item WHERE id = '{id}'"))
    });
    let after = ada.ok(&["log", "--limit", "1"])["entries"][0]["position"].to_string();
    for delete in &deletes {
        ada.ok(&["undo", delete]);
    }
    ada.write("UPDATE item SET body = 'back' WHERE id = 'a'");
    let (undo, update) = ("ada applied delete", "ada applied update");
    assert_eq!(
        log(&ada, &["item", "--after", &after]),
        [undo, undo, update]
    );
    assert_eq!(log(&ada, &["item", "a", "--after", &after]), [undo, update]);
    assert_eq!(log(&ada, &["item", "c", "--after", &after]), [""; 0]);
}

#[test]
fn an_export_keeps_rowids_and_a_local_tables_collations() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(
        &relay.url,
        "CREATE TABLE patient (id INTEGER PRIMARY KEY, name TEXT)",
    );
    ada.ok(&[
        "local",
        "CREATE TABLE local__seen (name TEXT COLLATE NOCASE)",
    ]);
    ada.write("INSERT INTO patient VALUES (7, 'Bea')");
    ada.ok(&[
        "sql",
        "INSERT INTO local__seen (rowid, name) VALUES (9, 'Bea')",
    ]);
    let file = site.path("audit.db");
    ada.ok(&["export", file.to_str().unwrap()]);
    let select = "SELECT patient.rowid, seen.rowid FROM patient, local__seen AS seen WHERE seen.name = 'BEA'";
    let export = rusqlite::Connection::open(file).unwrap();
    assert_eq!(
        export.query_one(select, [], |row| row.try_into()),
        Ok((7, 9))
    );
}

#[test]
fn a_log_finds_a_whole_real_key_as_it_is_shown() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, "CREATE TABLE strength (mg REAL PRIMARY KEY)");
    ada.write("INSERT INTO strength VALUES (5.0), (6.0)");
    assert_eq!(log(&ada, &["strength", "5.0"]), ["ada applied insert"]);
}

#[test]
fn a_log_has_the_migrations_that_replace_a_column_or_delete_a_parent() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(
        &relay.url,
        "CREATE TABLE ward (id INTEGER PRIMARY KEY);
         CREATE TABLE bed (id INTEGER PRIMARY KEY, ward INTEGER REFERENCES ward ON DELETE CASCADE);
         CREATE TABLE chart (id INTEGER PRIMARY KEY, bed INTEGER REFERENCES bed ON DELETE CASCADE, allergy)",
    );
    ada.write("INSERT INTO ward VALUES (1); INSERT INTO bed VALUES (1, 1); INSERT INTO chart VALUES (1, 1, 'nuts')");
    for sql in [
        "ALTER TABLE chart DROP allergy",
        "ALTER TABLE chart ADD allergy DEFAULT 'none'",
        "CREATE INDEX changes_no_row ON chart (allergy)",
        "DELETE FROM ward",
    ] {
        assert_eq!(
            ada.change(&["migrate", &site.file("next.sql", sql)]),
            "applied"
        );
    }
    assert_eq!(log(&ada, &["chart", "1"])[1..], ["ada applied migrate"; 3]);
}
