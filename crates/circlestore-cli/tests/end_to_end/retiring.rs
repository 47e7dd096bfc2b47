//! Old rows leave the devices for archives, and none is lost on the way.

use serde_json::json;

use crate::rig::{Device, Relay, Site, assert_agree, eventually, steps::at_each_step};

const SCHEMA: &str = "
CREATE TABLE patient (id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE shift (id INTEGER PRIMARY KEY, day, patient INTEGER REFERENCES patient, miles INTEGER) /* keep: 40 days by day */;
CREATE TABLE task (id INTEGER PRIMARY KEY, shift INTEGER REFERENCES shift ON DELETE CASCADE) /* write: append */;
CREATE TABLE claim (id INTEGER PRIMARY KEY, shift INTEGER REFERENCES shift);
CREATE TABLE bill (id INTEGER PRIMARY KEY, shift INTEGER REFERENCES shift ON DELETE SET NULL);
CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER, day TEXT,
  shift INTEGER REFERENCES shift ON DELETE CASCADE, PRIMARY KEY (circle, id)) /* keep: 40 days by day */;
CREATE TABLE memo (circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER, day TEXT,
  shift INTEGER REFERENCES shift ON DELETE SET NULL, PRIMARY KEY (circle, id)) /* keep: 90 days by day */;";
const OLD_SHIFTS: &str =
    "INSERT INTO shift (id, day, miles) VALUES (1, '2020-01-01', 7), (2, '2020-01-02', 8)";

fn store() -> (Site, Relay, Device) {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    (site, relay, ada)
}

fn archived(device: &Device, sql: &str) -> serde_json::Value {
    device.ok(&["archive", "sql", "--arrays", sql])["rows"].take()
}

fn only_archive(device: &Device, audience: &str) -> String {
    let mut ids = device.rows(&format!(
        "SELECT id FROM circlestore_archives WHERE audience = '{audience}'"
    ));
    assert_eq!(ids.len(), 1);
    ids.remove(0)
}

fn migrate(site: &Site, device: &Device, ddl: &str) {
    assert_eq!(
        device.change(&["migrate", &site.file("migration.sql", ddl)]),
        "applied"
    );
}

#[test]
fn due_rows_go_with_their_cascades_and_come_back_with_their_references() {
    let (_site, _relay, ada) = store();
    let ben = ada.invite("ben");
    ada.write(&format!(
        "{OLD_SHIFTS}; INSERT INTO shift (id, day) VALUES (3, 1577836800), (4, NULL), (5, 'now'), (6, '2999-01-01'), (7, x'00');
         INSERT INTO task VALUES (1, 1); INSERT INTO bill VALUES (1, 2); INSERT INTO claim VALUES (1, 3)"
    ));
    assert_eq!(ada.ok(&["retire", "--dry-run"]), json!({ "retired": 3 }));
    assert_eq!(ben.ok(&["retire"]), json!({ "retired": 0 }));
    assert_eq!(ada.ok(&["retire"]), json!({ "retired": 3 }));
    assert_agree(&[&ada, &ben]);
    assert_eq!(ben.rows("SELECT id FROM shift"), ["3", "4", "5", "6", "7"]);
    assert_eq!(
        ben.count("circlestore_deletions WHERE change = 'delete'"),
        0
    );
    assert_eq!(
        archived(
            &ben,
            "SELECT shift.id, task.id FROM shift LEFT JOIN task ON shift = shift.id"
        ),
        json!([[1, 1], [2, null]])
    );
    assert_eq!(
        archived(&ben, "SELECT content FROM circlestore_nulled"),
        json!([[r#"{"id":1,"shift":2}"#]])
    );
    assert_eq!(
        ben.error(&["archive", "sql", "DELETE FROM shift"]),
        "SqlNotAllowed"
    );

    let archive = only_archive(&ada, "store");
    assert_eq!(ben.error(&["archive", "restore", &archive]), "NotPermitted");
    ada.ok(&["archive", "restore", &archive]);
    assert_agree(&[&ada, &ben]);
    assert_eq!(
        ben.rows("SELECT (SELECT sum(miles) FROM shift), task.shift, bill.shift FROM task, bill"),
        ["15|1|2"]
    );
    assert_eq!(archived(&ben, "SELECT * FROM shift"), json!([]));
    assert_eq!(
        ada.error(&["archive", "restore", &archive]),
        "UnknownArchive"
    );
}

#[test]
fn a_query_of_one_day_fetches_only_that_days_archive() {
    let (_site, _relay, ada) = store();
    let ben = ada.invite("ben");
    ada.write("WITH n (i) AS (VALUES (0) UNION ALL SELECT i + 1 FROM n WHERE i < 899)
               INSERT INTO shift (id, day) SELECT i, datetime('2020-01-01 08:00', (i % 3) || ' days') FROM n");
    ada.ok(&["retire"]);
    ben.sync();
    let day = ["--from", "2020-01-02", "--to", "2020-01-02"];
    let found = ben.ok(&[
        &["archive", "sql", "SELECT count(*) AS n FROM shift"][..],
        &day,
    ]
    .concat());
    assert_eq!(found["rows"], json!([{ "n": 300 }]));
    assert_eq!(ben.count("circlestore_archives"), 3);
    assert_eq!(
        ben.ok(&["file", "list"])["files"].as_array().unwrap().len(),
        1
    );
}

#[test]
fn a_circles_rows_wait_for_a_second_member_and_an_edit_meanwhile_is_not_lost() {
    let (_site, _relay, ada) = store();
    let ben = ada.invite("ben");
    let team = ada.circle("team", &["ben"]);
    ada.write(&format!(
        "INSERT INTO memo VALUES ('{team}', 1, '2020-01-01', NULL)"
    ));
    assert_agree(&[&ada, &ben]);
    assert_eq!(ada.ok(&["retire"]), json!({ "retired": 0, "waiting": 1 }));
    ada.write("UPDATE memo SET day = '2020-02-02'");
    assert_agree(&[&ada, &ben]);
    assert_eq!(
        (ben.count("memo"), ben.count("circlestore_archives")),
        (1, 0)
    );

    assert_eq!(ada.ok(&["retire"])["waiting"], 1);
    assert_agree(&[&ada, &ben]);
    assert_eq!(ada.count("memo"), 0);
    assert_eq!(
        archived(&ada, "SELECT day FROM memo"),
        json!([["2020-02-02"]])
    );
}

#[test]
fn a_keeper_retires_by_itself_and_a_later_member_gets_the_same_circle() {
    let (_site, _relay, ada) = store();
    let [ben, kim] = ["ben", "kim"].map(|it| ada.invite(it));
    assert_eq!(ada.change(&["keeper", "trust", "kim"]), "applied");
    let team = ada.circle("team", &[]);
    ada.write(&format!(
        "{OLD_SHIFTS}; INSERT INTO note VALUES ('{team}', 1, '2020-01-01', 1), ('{team}', 2, '2999-01-01', 1);
         INSERT INTO memo VALUES ('{team}', 3, '2020-01-01', 2)"
    ));
    assert_agree(&[&ada, &kim]);
    let keeper = kim.spawn(&["keeper"]);
    eventually("the shifts are retired", || {
        ada.sync();
        ada.count("shift") == 0
    });
    keeper.kill();
    assert_eq!(
        ada.rows("SELECT error, content ->> 'id' FROM circlestore_conflicts"),
        ["ParentDeleted|2"]
    );
    assert_eq!(archived(&ada, "SELECT id FROM note"), json!([[1]]));

    assert_eq!(ada.ok(&["retire"]), json!({ "retired": 2 }));
    assert_eq!(ada.change(&["circle", "add", "team", "ben"]), "applied");
    assert_agree(&[&ada, &ben, &kim]);
    let all = "SELECT id FROM note UNION ALL SELECT id FROM memo UNION ALL SELECT content FROM circlestore_nulled";
    assert_eq!(
        archived(&ben, all),
        json!([[1], [3], [r#"{"id":3,"shift":2}"#]])
    );
    assert_eq!(archived(&kim, all), json!([]));
}

#[test]
fn a_keeper_publishes_a_full_checkpoint_a_retention_after_a_retiring_however_small() {
    const FULL: &str = r#""full_checkpoint":true"#;
    let site = Site::new();
    let relay = Relay::new(site.path("relay"))
        .with(&["--retention", "1s"])
        .started();
    let ada = site.store(&relay.url, SCHEMA);
    ada.write("WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 3000) INSERT INTO patient (id) SELECT i FROM n");
    ada.sync();
    let mut keeper = ada.spawn(&["keeper"]);
    keeper.await_text(FULL);
    ada.write(OLD_SHIFTS);
    eventually("a second follows the keeper's own retiring", || {
        keeper.stderr().matches(FULL).count() > 1
    });
    assert_eq!(ada.count("shift"), 0);
}

#[test]
fn a_restore_converts_rows_or_fails_by_name() {
    let (site, _relay, ada) = store();
    ada.write(&format!(
        "INSERT INTO patient VALUES (1, 'Pat'); {OLD_SHIFTS}; UPDATE shift SET patient = 1"
    ));
    ada.ok(&["retire"]);
    migrate(
        &site,
        &ada,
        "ALTER TABLE shift ADD COLUMN metres INTEGER DEFAULT 0; UPDATE shift SET metres = miles * 1609",
    );
    assert_eq!(
        archived(&ada, "SELECT miles, metres FROM shift"),
        json!([[7, 11263], [8, 12872]])
    );
    ada.ok(&["archive", "restore", &only_archive(&ada, "store")]);
    assert_eq!(ada.rows("SELECT metres FROM shift"), ["11263", "12872"]);

    ada.ok(&["retire"]);
    let archive = only_archive(&ada, "store");
    ada.write("DELETE FROM patient");
    ada.write("INSERT INTO patient VALUES (1, 'Another')");
    assert_eq!(
        ada.error(&["archive", "restore", &archive]),
        "ParentMissing"
    );
    migrate(&site, &ada, "ALTER TABLE shift ADD COLUMN name TEXT DEFAULT '?';
                          UPDATE shift SET name = (SELECT name FROM patient WHERE patient.id = shift.patient)");
    assert_eq!(
        ada.error(&["archive", "restore", &archive]),
        "CannotRestore"
    );
    migrate(&site, &ada, "ALTER TABLE shift DROP COLUMN miles");
    assert_eq!(
        archived(&ada, "SELECT * FROM shift LIMIT 1"),
        // A backfill has drawn on `miles`, so its column is there for rows that cannot be converted.
        json!([[1, "2020-01-01", 1, 11263, null, null]])
    );
}

#[test]
fn a_kill_at_any_step_of_retiring_leaves_each_row_in_one_place() {
    let kills = at_each_step(|step| {
        let (_site, _relay, ada) = store();
        ada.write(OLD_SHIFTS);
        ada.sync();
        let was_killed = step
            .spawn(&mut ada.command(&["retire"]))
            .wait()
            .was_killed();
        ada.sync();
        let retired = archived(&ada, "SELECT id FROM shift");
        assert_eq!(
            ada.count("shift") + retired.as_array().unwrap().len(),
            2,
            "step {}",
            step.number
        );
        ada.ok(&["retire"]);
        assert_eq!(
            archived(&ada, "SELECT miles FROM shift"),
            json!([[7], [8]]),
            "step {}",
            step.number
        );
        assert_eq!(
            (ada.count("shift"), ada.count("circlestore_archives")),
            (0, 1)
        );
        was_killed
    });
    assert!(kills > 5, "{kills}");
}

#[test]
fn a_circle_sets_its_references_again_once_the_stores_archive_is_back() {
    let (_site, _relay, ada) = store();
    let team = ada.circle("team", &[]);
    ada.write(&format!(
        "{OLD_SHIFTS}; INSERT INTO memo VALUES ('{team}', 1, NULL, 2)"
    ));
    ada.ok(&["retire"]);
    ada.ok(&["archive", "restore", &only_archive(&ada, "store")]);
    ada.ok(&[
        "undo",
        &ada.rows("SELECT write FROM circlestore_deletions")[0],
    ]);
    ada.sync();
    assert_eq!(ada.rows("SELECT shift FROM memo"), ["2"]);
}

#[test]
fn a_migration_sets_or_ends_a_keep_and_leaves_the_write_rules() {
    let (site, _relay, ada) = store();
    ada.write(&format!(
        "{OLD_SHIFTS}; INSERT INTO task VALUES (1577836800, NULL)"
    ));
    migrate(
        &site,
        &ada,
        "ALTER TABLE shift SET RULES /* keep: forever */; ALTER TABLE task SET RULES /* keep: 1 day by id */;",
    );
    assert_eq!(ada.error(&["sql", "DELETE FROM task"]), "NotPermitted");
    migrate(
        &site,
        &ada,
        "ALTER TABLE task SET RULES /* write: anyone */; ALTER TABLE task RENAME COLUMN id TO at",
    );
    assert_eq!(ada.ok(&["retire"]), json!({ "retired": 1 }));
    assert_eq!(
        (ada.count("shift"), archived(&ada, "SELECT at FROM task")),
        (2, json!([[1_577_836_800]]))
    );
}

#[test]
fn a_keep_that_cannot_work_is_refused_with_its_fix() {
    let site = Site::new();
    let cases = [
        (
            "40 days by day */;\nCREATE TABLE task",
            "40 days by nothing */;\nCREATE TABLE task",
            "does not exist",
        ),
        (
            "40 days by day */;\nCREATE TABLE task",
            "6 weeks by day */;\nCREATE TABLE task",
            "keep: N days by COLUMN",
        ),
        (
            "40 days by day */;\nCREATE TABLE memo",
            "41 days by day */;\nCREATE TABLE memo",
            "at most 40 days",
        ),
        (
            "/* keep: 40 days by day */;\nCREATE TABLE memo",
            ";\nCREATE TABLE memo",
            "SET NULL",
        ),
        (
            "id INTEGER PRIMARY KEY, day,",
            "id INTEGER PRIMARY KEY, day AS (id),",
            "is generated",
        ),
    ];
    for (right, wrong, words) in cases {
        let file = site.file("schema.sql", SCHEMA.replacen(right, wrong, 1));
        let refusal = site
            .device("nobody")
            .run(&["schema", "check", &file])
            .json();
        assert_eq!(refusal["error"], "UnsupportedSchema", "{wrong}");
        assert!(refusal.to_string().contains(words), "{refusal}");
    }
}

#[test]
fn the_feed_tells_a_retired_row_from_a_deleted_one() {
    let (_site, _relay, ada) = store();
    ada.write(OLD_SHIFTS);
    ada.sync();
    ada.ok(&["feed", "payroll"]);
    ada.write("DELETE FROM shift WHERE id = 1");
    ada.ok(&["retire"]);
    let page = ada.ok(&["feed", "payroll"]);
    let writes = page["batches"]
        .as_array()
        .unwrap()
        .iter()
        .filter(|it| it["kind"] == "write");
    let changes = writes
        .map(|it| &it["changes"][0])
        .map(|it| json!([it["change"], it["before"]["id"], it["after"]]));
    assert_eq!(
        Vec::from_iter(changes),
        [json!(["delete", 1, null]), json!(["retired", 2, null])]
    );
}
