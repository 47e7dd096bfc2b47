//! Migrations that rebuild a table, or change its rows.

use circlestore_protocol::{Audience, Position};
use circlestore_rows::{ImportMode, Loss, schema::Schema};

use crate::device::{A, B, Device, Entry};

const SCHEMA: &str = "
    CREATE TABLE client (id TEXT PRIMARY KEY, name TEXT, fee INTEGER, calls INTEGER /* merge: sum */);
    CREATE UNIQUE INDEX one_name ON client (name);
    CREATE TABLE bill (id INTEGER PRIMARY KEY, client TEXT REFERENCES client);
    CREATE TABLE tag (word TEXT, weight INTEGER);
    CREATE TABLE note (
      circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL,
      client TEXT REFERENCES client ON DELETE CASCADE, title TEXT, score INTEGER, PRIMARY KEY (circle, id));
    CREATE TABLE photo (
      circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL, note TEXT,
      PRIMARY KEY (circle, id), FOREIGN KEY (circle, note) REFERENCES note ON DELETE CASCADE);";

const ROWS: [&str; 3] = [
    "INSERT INTO client VALUES ('c1', 'Ada', 10, 1), ('c2', NULL, 20, 2); INSERT INTO bill VALUES (1, 'c1');
     INSERT INTO tag VALUES ('new', 1), ('new', 1)",
    "INSERT INTO note VALUES ($A, 'n1', 'c1', 'Fine', 5), ($A, 'n2', 'c2', 'Poor', -1);
     INSERT INTO photo VALUES ($A, 'p1', 'n1'), ($A, 'p2', 'n2')",
    "INSERT INTO note VALUES ($B, 'n1', 'c2', NULL, 7)",
];

/// A reader of both circles, and what it has folded.
struct Witness {
    device: Device,
    log: Vec<Result<Entry, String>>,
}

impl Witness {
    fn new() -> Self {
        let mut device = Device::new(SCHEMA, &[A, B]);
        device.rows.track(Audience::Store, Position::START).unwrap();
        let log = ROWS.iter().map(|sql| Ok(device.write(sql))).collect();
        Self { device, log }
    }

    fn migrate(&mut self, ddl: &str) {
        self.device.migrate(ddl);
        self.log.push(Err(ddl.to_owned()));
    }

    fn fold(&mut self, entry: Entry) -> Option<Loss> {
        let entry = self.device.converted(&entry);
        let loss = self.device.loss(&entry);
        self.log.push(Ok(entry));
        loss
    }

    /// The name by which a migration without `destroy` is refused, or loses.
    fn refusal(&mut self, ddl: &str) -> &'static str {
        let (rows, position) = (&mut self.device.rows, self.device.position.next());
        let digest = rows.digest(Audience::Store).unwrap();
        let errors = rows.migrate(position, ddl).unwrap().expect_err(ddl);
        assert_eq!(rows.digest(Audience::Store).unwrap(), digest);
        assert_eq!(rows.recompute_digest(Audience::Store).unwrap(), digest);
        errors.name()
    }

    /// An outsider, who then joins both circles, and a device that has only checkpoints reach its state.
    fn assert_every_route_agrees(&mut self) {
        let mut joiner = Device::new(SCHEMA, &[]);
        let mut loader = Device::new(SCHEMA, &[]);
        for logged in &self.log {
            match logged {
                Ok(entry) => drop(joiner.fold(entry)),
                Err(ddl) => joiner.migrate(ddl),
            }
        }
        self.log[..ROWS.len()]
            .iter()
            .flatten()
            .for_each(|entry| drop(loader.fold(entry)));
        let from = loader.position;
        let delta = self.device.publish(Audience::Store, Some(from));
        loader.load(&delta, ImportMode::Advance(from)).unwrap();
        for device in [&mut joiner, &mut loader] {
            device.assert_agrees(&self.device, Audience::Store);
            for circle in [A, B] {
                for (position, logged) in (1..).map(Position).zip(&self.log) {
                    if let Ok(entry) = logged {
                        let write = entry.seen_by(&[circle]);
                        device.rows.fold_lagging(circle, position, &write).unwrap();
                    }
                }
                device.rows.end_lag(circle, self.device.position).unwrap();
            }
            [A, B]
                .into_iter()
                .for_each(|it| device.assert_agrees(&self.device, it));
        }
    }
}

fn rebuild(table: &str, definition: &str, columns: &str, values: &str) -> String {
    format!(
        "CREATE TABLE fresh ({definition}); INSERT INTO fresh ({columns}) SELECT {values} FROM {table};
         DROP TABLE {table}; ALTER TABLE fresh RENAME TO {table};"
    )
}

fn rebuild_note(title_and_score: &str, values: &str) -> String {
    let definition = format!(
        "circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL,
         client TEXT REFERENCES client ON DELETE CASCADE, {title_and_score}, PRIMARY KEY (circle, id)"
    );
    let values = format!("circle, id, client, {values}");
    rebuild(
        "note",
        &definition,
        "circle, id, client, title, score",
        &values,
    )
}

const CLIENT: &str = "id TEXT PRIMARY KEY, calls INTEGER, name TEXT NOT NULL, fee INTEGER";

#[test]
fn each_tools_way_of_rebuilding_a_referenced_table_keeps_its_rows_and_its_children() {
    let copy = "(id, name, fee, calls) SELECT id, coalesce(name, 'Anon'), fee, calls FROM";
    let index = "CREATE UNIQUE INDEX one_name ON client (name)";
    for ddl in [
        format!(
            "-- RedefineTables\nPRAGMA defer_foreign_keys=ON; PRAGMA foreign_keys=OFF;
             CREATE TABLE \"new_client\" ({CLIENT});--> statement-breakpoint
             INSERT INTO \"new_client\" {copy} \"client\"; DROP TABLE \"client\";
             ALTER TABLE \"new_client\" RENAME TO \"client\"; {index}; PRAGMA foreign_key_check; PRAGMA foreign_keys=ON;"
        ),
        format!(
            "BEGIN; PRAGMA legacy_alter_table = ON; ALTER TABLE client RENAME TO old; CREATE TABLE client ({CLIENT});
             INSERT INTO client {copy} old; DROP TABLE old; {index}; COMMIT;"
        ),
        format!(
            "CREATE TEMPORARY TABLE aclient (id TEXT PRIMARY KEY, name TEXT, fee INTEGER, calls INTEGER);
             INSERT INTO aclient SELECT * FROM client; DROP TABLE client; CREATE TABLE client ({CLIENT}); {index};
             INSERT INTO client {copy} aclient; DROP TABLE aclient"
        ),
        format!(
            "UPDATE client SET name = 'Anon' WHERE name IS NULL; CREATE TEMP TABLE aside AS SELECT * FROM client;
             DROP TABLE client; CREATE TABLE client ({CLIENT}); INSERT INTO client {copy} aside; DROP TABLE aside; {index}"
        ),
    ] {
        let mut witness = Witness::new();
        let late = witness.device.make("INSERT INTO client VALUES ('c3', 'Cy', 30, 3); UPDATE client SET calls = 5 WHERE id = 'c1'");
        let nameless = witness.device.make("INSERT INTO client (id) VALUES ('c4')");
        witness.migrate(&ddl);
        let call = witness.device.make("UPDATE client SET calls = calls + 1 WHERE id = 'c1'");
        witness.fold(call);
        assert_eq!(witness.fold(late), None);
        assert_eq!(witness.fold(nameless), Some(Loss::UniqueTaken), "{ddl}");
        let device = &mut witness.device;
        let rows = ["c1|6|Ada|10", "c2|2|Anon|20", "c3|3|Cy|30"];
        assert_eq!(device.read("SELECT * FROM client ORDER BY id"), rows, "{ddl}");
        assert_eq!(device.read("SELECT \"table\" FROM pragma_foreign_key_list('bill')"), ["client"]);
        assert_eq!(device.refusal("DELETE FROM client WHERE id = 'c1'"), "RowStillReferenced");
        assert_eq!(device.refusal("INSERT INTO client (id) VALUES ('c5')"), "CheckFailed");
        let delete = device.make("DELETE FROM client WHERE id = 'c2'");
        witness.fold(delete);
        assert_eq!(witness.device.read("SELECT title FROM note"), ["Fine"]);
        witness.assert_every_route_agrees();
    }
}

#[test]
fn a_copy_that_changes_no_value_puts_no_row_in_the_next_delta_checkpoint() {
    let mut witness = Witness::new();
    witness.device.commit();
    let from = witness.device.position;
    let definition = "id TEXT PRIMARY KEY, kind TEXT NOT NULL DEFAULT 'a', name TEXT, fee BIGINT CHECK (fee > 0), calls INT";
    witness.migrate(&rebuild("client", definition, "id, name, fee, calls", "*"));
    witness.migrate(&rebuild(
        "tag",
        "weight INT NOT NULL, word TEXT",
        "word, weight",
        "*",
    ));
    let mut export =
        circlestore_rows::Export::new(Audience::Store, Some(from), witness.device.position, from);
    while export.next_slice(&witness.device.rows).unwrap().is_some() {}
    assert_eq!(export.rows(), 0);
    assert_eq!(witness.device.read("SELECT * FROM tag"), ["1|new", "1|new"]);
    witness.assert_every_route_agrees();
}

#[test]
fn a_migration_that_the_stores_rows_break_loses_by_name_and_changes_nothing() {
    let mut witness = Witness::new();
    let backfill = "UPDATE client SET fee = fee + 1; INSERT INTO tag VALUES ('x', 1);";
    for (ddl, name) in [
        (
            rebuild("client", CLIENT, "id, name, fee, calls", "*"),
            "CheckFailed",
        ),
        ("UPDATE client SET name = 'Ada'".into(), "UniqueTaken"),
        (
            "INSERT INTO client (id) VALUES ('c1')".into(),
            "DuplicateKey",
        ),
        (
            "INSERT INTO bill (client) VALUES ('nobody')".into(),
            "ParentMissing",
        ),
        ("DELETE FROM client".into(), "RowStillReferenced"),
        ("UPDATE client SET name = json(name)".into(), "CheckFailed"),
        (
            "UPDATE tag SET word = CAST(x'ff' AS TEXT)".into(),
            "CheckFailed",
        ),
    ] {
        assert_eq!(witness.refusal(&format!("{backfill}{ddl}")), name, "{ddl}");
    }
    assert_eq!(witness.device.read("SELECT count(*) FROM note"), ["3"]);
    witness.assert_every_route_agrees();
}

#[test]
fn a_circles_row_that_breaks_a_new_rule_is_set_aside_with_its_children() {
    let mut witness = Witness::new();
    let ddl = rebuild_note(
        "title TEXT NOT NULL, score INTEGER CHECK (score > 0)",
        "title, score",
    );
    witness
        .device
        .rows
        .migrate(Position(4), &ddl)
        .unwrap()
        .unwrap();
    witness.device.position = Position(4);
    witness.log.push(Err(ddl));
    assert_eq!(witness.device.read("SELECT title FROM note"), ["Fine"]);
    assert_eq!(
        witness.device.conflicts(),
        [
            r#"CheckFailed|note|{"id":"n2","client":"c2","title":"Poor","score":-1}"#,
            r#"ParentMissing|photo|{"id":"p2","note":"n2"}"#,
            r#"CheckFailed|note|{"id":"n1","client":"c2","title":null,"score":7}"#,
        ]
    );
    witness.assert_every_route_agrees();
}

#[test]
fn a_new_unique_index_on_a_circles_table_sets_aside_all_but_the_first_of_each_value() {
    let mut witness = Witness::new();
    let repeat = "INSERT INTO note VALUES ($A, 'n0', NULL, 'Poor', 1)";
    let entry = witness.device.make(repeat);
    witness.fold(entry);
    witness.migrate("CREATE UNIQUE INDEX one_title ON note (circle, title)");
    assert_eq!(
        witness
            .device
            .read("SELECT id FROM note WHERE circle = $A ORDER BY id"),
        ["n0", "n1"]
    );
    assert!(witness.device.conflicts()[1].starts_with(r#"UniqueTaken|note|{"id":"n2""#));
    let repeat = repeat.replace("n0", "n3");
    assert_eq!(witness.device.refusal(&repeat), "UniqueTaken");
    witness.migrate("DROP INDEX one_title");
    let entry = witness.device.make(&repeat);
    assert_eq!(witness.fold(entry), None);
    witness.assert_every_route_agrees();
}

#[test]
fn a_late_write_is_converted_as_if_it_had_come_before_the_migration() {
    let mut witness = Witness::new();
    let [insert, update, add] = [
        "INSERT INTO client VALUES ('c3', 'Cy', 3, 3); INSERT INTO note VALUES ($A, 'n3', 'c3', NULL, 2)",
        "UPDATE client SET fee = 4, name = 'Bo' WHERE id = 'c2'; UPDATE note SET score = 9 WHERE circle = $B",
        "UPDATE client SET calls = calls + 1",
    ]
    .map(|sql| witness.device.make(sql));
    witness.migrate(&rebuild(
        "client",
        "id TEXT PRIMARY KEY, shout TEXT, fee TEXT, calls INTEGER",
        "id, shout, fee, calls",
        "id, upper(name), fee * 100, calls * 2",
    ));
    witness.migrate(&rebuild_note(
        "title TEXT NOT NULL, score REAL",
        "ifnull(title, '?'), score / 2.0",
    ));
    let fresh = witness
        .device
        .make("UPDATE client SET fee = 7 WHERE id = 'c1'");
    let losses = [insert, update, add, fresh].map(|entry| witness.fold(entry));
    assert_eq!(losses, [None, None, Some(Loss::SchemaChanged), None]);
    let clients = witness.device.read("SELECT * FROM client ORDER BY id");
    assert_eq!(clients, ["c1|ADA|7|2", "c2|BO|400|4", "c3|CY|300|6"]);
    let notes = witness
        .device
        .read("SELECT title, score FROM note ORDER BY circle, id");
    assert_eq!(notes, ["Fine|2.5", "Poor|-0.5", "?|1.0", "?|4.5"]);
    assert_eq!(witness.device.conflicts().len(), 2);
    witness.assert_every_route_agrees();
}

#[test]
fn a_spanning_write_that_a_new_rule_overtakes_loses_whole() {
    let mut witness = Witness::new();
    let note = "INSERT INTO note VALUES ($A, 'n3', NULL, 'Bad', -5)";
    let spanning = witness
        .device
        .make(&format!("UPDATE client SET fee = 0; {note}"));
    let alone = witness.device.make(note);
    witness.migrate(&rebuild_note(
        "title TEXT, score INTEGER CHECK (score > -2)",
        "title, score",
    ));
    // A writer that has seen the migration withdraws it instead.
    let converted = witness.device.converted(&spanning);
    assert_eq!(
        witness.device.show(&converted).0.loss(),
        Some(Loss::CheckFailed)
    );
    // A relay that takes it as it was does not split it either.
    assert_eq!(witness.device.loss(&spanning), Some(Loss::SchemaChanged));
    witness.log.push(Ok(spanning));
    assert_eq!(witness.fold(alone), Some(Loss::CheckFailed));
    let kept = r#"|note|{"id":"n3","client":null,"title":"Bad","score":-5}"#;
    let conflicts = witness.device.conflicts();
    for error in ["SchemaChanged", "CheckFailed"] {
        assert!(
            conflicts.contains(&format!("{error}{kept}")),
            "{conflicts:?}"
        );
    }
    assert_eq!(witness.device.read("SELECT min(fee) FROM client"), ["10"]);
    witness.assert_every_route_agrees();
}

#[test]
fn a_migrations_delete_in_the_store_sets_aside_the_circles_rows_beneath_it() {
    let mut witness = Witness::new();
    witness.migrate("DELETE FROM client WHERE id NOT IN (SELECT client FROM bill)");
    assert_eq!(witness.device.read("SELECT title FROM note"), ["Fine"]);
    let errors = witness
        .device
        .read("SELECT DISTINCT error FROM circlestore_conflicts");
    assert_eq!(errors, ["ParentDeleted"]);
    witness.assert_every_route_agrees();
}

#[test]
fn deleting_or_overwriting_circles_values_needs_destroy_and_filling_nulls_does_not() {
    let mut witness = Witness::new();
    let plain = rebuild_note("title TEXT, score INTEGER", "title, score");
    for ddl in [
        "DELETE FROM note WHERE score < 0".to_owned(),
        "UPDATE note SET title = ''".into(),
        "UPDATE note SET title = 'x' WHERE title IS NOT NULL".into(),
        "UPDATE note SET title = coalesce(title, '') || 'x'".into(),
        rebuild_note("title TEXT, score INTEGER", "title, NULL"),
        rebuild_note("title INTEGER, score INTEGER", "title, score"),
        plain.replace("FROM note", "FROM note WHERE score > 0"),
    ] {
        assert_eq!(witness.refusal(&ddl), "WouldDestroy", "{ddl}");
    }
    let fill =
        "UPDATE note SET title = 'x' WHERE title IS NULL; UPDATE note SET score = ifnull(score, 0)";
    let (filled, _) = witness
        .device
        .rows
        .schema()
        .unwrap()
        .migrate(fill, Position(4))
        .unwrap();
    filled.check_spares_circles(fill).unwrap();
    witness.migrate("DELETE FROM note WHERE score < 0");
    assert_eq!(
        witness.device.conflicts(),
        [r#"ParentMissing|photo|{"id":"p2","note":"n2"}"#]
    );
    witness.assert_every_route_agrees();
}

#[test]
fn no_statement_takes_circles_values_elsewhere_or_goes_by_another_row() {
    let mut witness = Witness::new();
    let aside = "CREATE TEMP TABLE aside AS SELECT * FROM note;";
    let plain = rebuild_note("title TEXT, score INTEGER", "title, score");
    for ddl in [
        "INSERT INTO tag SELECT title, score FROM note".to_owned(),
        "UPDATE client SET fee = (SELECT count(*) FROM note)".into(),
        "UPDATE tag SET weight = (SELECT count(*) FROM client JOIN note USING (id))".into(),
        "UPDATE tag SET weight = (SELECT count(*) FROM circlestore_circles)".into(),
        "UPDATE tag SET weight = (SELECT count(*) FROM sqlite_schema)".into(),
        "UPDATE tag SET weight = (SELECT count(*) FROM dbstat)".into(),
        "UPDATE tag SET weight = (SELECT count(*) FROM pragma_page_count)".into(),
        "UPDATE note SET score = (SELECT max(score) FROM note)".into(),
        "UPDATE note SET score = (SELECT fee FROM client)".into(),
        "UPDATE note SET circle = 'x'".into(),
        "UPDATE note SET score = length(title)".into(),
        "UPDATE note SET score = 1 WHERE title LIKE '%a%'".into(),
        "INSERT INTO note (circle, id) VALUES ('x', 'y')".into(),
        "CREATE TABLE copy AS SELECT * FROM note".into(),
        "CREATE TABLE copy AS SELECT * FROM note; DROP TABLE photo; DROP TABLE note".into(),
        format!("{aside} INSERT INTO tag SELECT title, 1 FROM aside; DROP TABLE aside"),
        format!("{aside} UPDATE tag SET weight = (SELECT count(*) FROM aside); DROP TABLE aside"),
        rebuild_note("title TEXT, score TEXT", "score, title"),
        rebuild_note("title TEXT, score INTEGER", "title, length(title)"),
        plain.replace("circlestore_circles", "circlestore_audiences"),
        plain.replace("SELECT circle", "SELECT 'store'"),
        plain.replace("FROM note", "FROM note LIMIT 1"),
        format!("{plain} CREATE TRIGGER spy AFTER INSERT ON note BEGIN INSERT INTO tag VALUES (new.title, 1); END"),
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) INSERT INTO tag SELECT 'x', i FROM n".into(),
    ] {
        let verdict = witness.device.rows.migrate_with(Position(4), &ddl, true).unwrap();
        assert_eq!(verdict.expect_err(&ddl).name(), "UnsupportedSchema", "{ddl}");
    }
}

#[test]
fn an_insert_that_goes_by_the_order_of_a_rearranged_circle_table_is_refused() {
    let mut witness = Witness::new();
    witness.migrate(&rebuild_note(
        "title TEXT NOT NULL, score INTEGER, more",
        "coalesce(title, ''), score",
    ));
    witness
        .device
        .make("INSERT INTO note VALUES ($A, 'n3', NULL, 'Good', 1, 2)");
    let without_title = rebuild_note("score INTEGER, more", "score");
    witness.migrate(&without_title.replace("title, ", ""));
    for sql in [
        "INSERT INTO note VALUES ($A, 'n3', NULL, 'Good', 1)",
        "WITH n(a, b, c, d, e) AS (SELECT * FROM note) INSERT INTO tag SELECT d, 1 FROM n",
    ] {
        assert_eq!(witness.device.refusal(sql), "SqlNotAllowed");
    }
    let entry = witness
        .device
        .make("INSERT INTO note (circle, id, more) VALUES ($A, 'n3', 'Good')");
    assert_eq!(witness.fold(entry), None);
    witness.assert_every_route_agrees();
}

#[test]
fn a_circle_tables_trigger_may_be_created_again_word_for_word() {
    let trigger = "CREATE TRIGGER counted AFTER INSERT ON note BEGIN UPDATE client SET calls = calls + 1; END";
    let mut device = Device::new(&format!("{SCHEMA}{trigger}"), &[A]);
    device.write(ROWS[0]);
    let ddl = rebuild_note("title TEXT, score INTEGER", "title, score") + trigger;
    assert!(
        device
            .try_migrate(&ddl.replace("+ 1", "+ new.score"))
            .is_err()
    );
    device.migrate(&ddl);
    device.write("INSERT INTO note (circle, id) VALUES ($A, 'n')");
    assert_eq!(device.read("SELECT calls FROM client"), ["2", "3"]);
}

#[test]
fn every_device_sees_the_admins_time_and_nothing_random() {
    let mut witness = Witness::new();
    let ddl = rebuild_note("title TEXT, score INTEGER, seen TEXT DEFAULT CURRENT_TIMESTAMP", "title, score")
        + "UPDATE tag SET word = 'now'; UPDATE tag SET word = date(word, '+1 day'), weight = unixepoch();
           CREATE TABLE run (id INTEGER PRIMARY KEY, at DEFAULT (strftime('%Y', 'now'))); INSERT INTO run DEFAULT VALUES";
    assert_eq!(witness.refusal(&ddl), "NonDeterministicRule");
    for call in [
        "random()",
        "uuid7()",
        "changes()",
        "datetime(0, 'localtime')",
    ] {
        let ddl = Schema::prepare_migration(&format!("UPDATE tag SET word = {call}"), 0);
        assert_eq!(witness.refusal(&ddl), "NonDeterministicRule");
    }
    witness.migrate(&Schema::prepare_migration(&ddl, 1_000_000_000_000));
    assert_eq!(
        witness.device.read("SELECT DISTINCT seen FROM note"),
        ["2001-09-09 01:46:40"]
    );
    assert_eq!(
        witness.device.read("SELECT DISTINCT * FROM tag"),
        ["2001-09-10|1000000000"]
    );
    assert_eq!(witness.device.read("SELECT * FROM run"), ["1|2001"]);
    witness.assert_every_route_agrees();
}

#[test]
fn a_statement_that_depends_on_order_does_not_see_a_devices_own_rowids() {
    let mut witness = Witness::new();
    let entry = witness.device.make("INSERT INTO client (id) VALUES ('c9')");
    witness.fold(entry);
    let entry = witness.device.make("INSERT INTO client (id) VALUES ('c0')");
    witness.fold(entry);
    let mut loader = Device::blank(&[]);
    let full = witness.device.publish(Audience::Store, None);
    loader.load(&full, ImportMode::Install).unwrap();
    let order = "SELECT id FROM client ORDER BY rowid";
    assert_ne!(loader.read(order), witness.device.read(order));
    let ddl = "INSERT INTO bill (client) SELECT id FROM client WHERE fee IS NULL;
               UPDATE tag SET word = (SELECT group_concat(id || coalesce(fee, '')) FROM client)";
    witness.migrate(ddl);
    loader.migrate(ddl);
    loader.assert_agrees(&witness.device, Audience::Store);
}

#[test]
fn a_table_with_another_key_is_a_new_one_and_late_writes_to_the_old_one_are_kept() {
    let mut witness = Witness::new();
    let late = witness.device.make("INSERT INTO tag VALUES ('late', 2)");
    witness.migrate(&rebuild(
        "tag",
        "id INTEGER PRIMARY KEY, word TEXT",
        "word",
        "word",
    ));
    assert_eq!(witness.fold(late), Some(Loss::SchemaChanged));
    assert_eq!(witness.device.read("SELECT * FROM tag"), ["1|new", "2|new"]);
    assert!(
        witness.device.conflicts()[0].starts_with(r#"SchemaChanged|tag (dropped)|{"word":"late""#)
    );
    witness.assert_every_route_agrees();
}

#[test]
fn an_alteration_that_may_fail_on_the_stores_rows_is_judged_by_them() {
    let mut witness = Witness::new();
    for (ddl, name) in [
        ("ALTER TABLE client ADD x TEXT NOT NULL", "CheckFailed"),
        ("ALTER TABLE client ALTER name SET NOT NULL", "CheckFailed"),
        ("ALTER TABLE client ADD CHECK (fee > 10)", "CheckFailed"),
        (
            "ALTER TABLE tag ADD x TEXT DEFAULT 'c0' REFERENCES client",
            "ParentMissing",
        ),
        ("CREATE INDEX parsed ON tag (json(word))", "CheckFailed"),
        (
            "ALTER TABLE client ADD x DEFAULT (uuid7())",
            "NonDeterministicRule",
        ),
    ] {
        assert_eq!(witness.refusal(ddl), name, "{ddl}");
    }
    let late = witness
        .device
        .make("UPDATE client SET name = 'Bo' WHERE id = 'c2'");
    let ddl = "ALTER TABLE client ADD seen TEXT NOT NULL DEFAULT CURRENT_DATE;
               ALTER TABLE client ADD twice AS (fee * 2); ALTER TABLE client ADD most CHECK (most > fee);
               ALTER TABLE client DROP most; CREATE INDEX parsed ON tag (json(weight));
               DELETE FROM bill; ALTER TABLE bill ADD payer TEXT NOT NULL REFERENCES client (name)";
    witness.migrate(&Schema::prepare_migration(ddl, 0));
    assert_eq!(witness.fold(late), Some(Loss::SchemaChanged));
    let rows = witness.device.read("SELECT * FROM client WHERE id = 'c1'");
    assert_eq!(rows, ["c1|Ada|10|1|1970-01-01|20"]);
    witness.assert_every_route_agrees();
}

#[test]
fn a_statement_cannot_name_a_virtual_table_even_where_sqlite_would_not_open_it() {
    let mut witness = Witness::new();
    let plain = rebuild_note("title TEXT, score INTEGER", "title, score");
    for ddl in [
        "UPDATE tag SET weight = (SELECT one FROM (SELECT 1 AS one, (SELECT 1 FROM main.dbstat)))"
            .into(),
        plain.replace("FROM note", "FROM note ORDER BY (SELECT 1 FROM 'dbstat')"),
    ] {
        assert_eq!(witness.refusal(&ddl), "UnsupportedSchema");
    }
    witness.migrate("INSERT INTO tag SELECT 'dbstat', value FROM json_each('[7]')");
}

#[test]
fn each_migrations_conflicts_are_resolved_by_themselves() {
    let mut witness = Witness::new();
    for least in [0, 6] {
        let columns = format!("title TEXT, score INTEGER CHECK (score > {least})");
        witness.migrate(&rebuild_note(&columns, "title, score"));
    }
    let writes = witness
        .device
        .read("SELECT DISTINCT write FROM circlestore_conflicts");
    assert_eq!(writes, ["0000000000000004", "0000000000000005"]);
}

#[test]
fn a_key_can_change_its_type_although_the_child_is_rebuilt_before_the_parent() {
    let mut witness = Witness::new();
    witness.migrate(
        "CREATE TABLE line (id INTEGER PRIMARY KEY, bill INTEGER REFERENCES bill);
         INSERT INTO line (bill) SELECT id FROM bill; CREATE TEMP TABLE never_dropped (x)",
    );
    witness.migrate(
        &(rebuild(
            "line",
            "id INTEGER PRIMARY KEY, bill TEXT REFERENCES bill",
            "id, bill",
            "*",
        ) + &rebuild("bill", "id TEXT PRIMARY KEY", "id", "id")),
    );
    let device = &mut witness.device;
    assert_eq!(device.read("SELECT typeof(bill) FROM line"), ["text"]);
    assert_eq!(device.refusal("DELETE FROM bill"), "RowStillReferenced");
    assert_eq!(device.refusal("DELETE FROM never_dropped"), "InvalidSql");
    witness.assert_every_route_agrees();
}

#[test]
fn a_table_of_the_stores_can_gain_an_audience_column_and_its_rows_stay_the_stores() {
    let mut witness = Witness::new();
    let definition =
        "audience TEXT NOT NULL DEFAULT 'store' REFERENCES circlestore_audiences, word TEXT";
    let planted = rebuild("tag", definition, "audience, word", &format!("'{A}', word"));
    assert_eq!(witness.refusal(&planted), "CheckFailed");
    let from_circles = format!(
        "CREATE TABLE fresh ({definition}); INSERT INTO fresh (word) SELECT max(title) FROM note"
    );
    assert_eq!(witness.refusal(&from_circles), "UnsupportedSchema");
    witness.migrate(&rebuild("tag", definition, "word", "word"));
    let entry = witness.device.make("INSERT INTO tag VALUES ($A, 'mine')");
    witness.fold(entry);
    let rows = witness
        .device
        .read("SELECT audience = 'store', word FROM tag ORDER BY word");
    assert_eq!(rows, ["0|mine", "1|new", "1|new"]);
    witness.assert_every_route_agrees();
}

#[test]
fn a_migrations_insert_gives_a_dropped_column_no_default() {
    let mut witness = Witness::new();
    witness.migrate("CREATE TABLE seed (id TEXT PRIMARY KEY, token TEXT DEFAULT (random()))");
    witness.migrate("ALTER TABLE seed DROP COLUMN token");
    witness.migrate("INSERT INTO seed (id) VALUES ('a')");
    witness.assert_every_route_agrees();
}

#[test]
fn a_devices_own_rowids_do_not_show_through_a_copy_and_cannot_be_set() {
    let mut witness = Witness::new();
    for id in ["c9", "c0"] {
        let entry = (witness.device).make(&format!("INSERT INTO client (id) VALUES ('{id}')"));
        witness.fold(entry);
    }
    let mut loader = Device::blank(&[]);
    let full = witness.device.publish(Audience::Store, None);
    loader.load(&full, ImportMode::Install).unwrap();
    let ddl = "CREATE TABLE copy (id TEXT PRIMARY KEY, fee INTEGER);
               UPDATE tag SET weight = (SELECT count(*) FROM copy);
               INSERT INTO copy SELECT id, fee FROM client;
               UPDATE tag SET word = (SELECT group_concat(id || coalesce(fee, '')) FROM copy)";
    witness.migrate(ddl);
    loader.migrate(ddl);
    loader.assert_agrees(&witness.device, Audience::Store);
    let at_random = "UPDATE copy SET rowid = 9223372036854775807 WHERE id = 'c0';
                     INSERT INTO copy VALUES ('z', 0); UPDATE copy SET fee = rowid";
    assert_eq!(witness.refusal(at_random), "NonDeterministicRule");
}

#[test]
fn a_conversion_that_no_device_could_run_is_refused_before_it_meets_a_row() {
    let mut witness = Witness::new();
    let many: String = (0..494).map(|it| format!("c{it},")).collect();
    for more in ["circlestore_key,", &many] {
        let columns = format!("title TEXT, score INTEGER, {more} shout TEXT");
        let ddl = rebuild_note(&columns, "title, score, upper(title)");
        let ddl = ddl.replace("title, score) SELECT", "title, score, shout) SELECT");
        let errors = witness.device.try_migrate(&ddl).unwrap_err();
        assert!(errors.to_string().contains("column"), "{errors}");
        assert!(!errors.to_string().contains("values for"), "{errors}");
    }
}

#[test]
fn a_keyword_that_is_also_a_columns_name_does_not_pass_for_a_copy_of_it() {
    let mut witness = Witness::new();
    let definition = "id TEXT PRIMARY KEY, [current_date] TEXT";
    witness.migrate(&format!(
        "CREATE TABLE day ({definition}); INSERT INTO day VALUES ('a', 'old')"
    ));
    let ddl = rebuild("day", definition, "id, [current_date]", "id, current_date");
    witness.migrate(&Schema::prepare_migration(&ddl, 1_000_000));
    let rows = &mut witness.device.rows;
    assert_eq!(
        rows.recompute_digest(Audience::Store).unwrap(),
        rows.digest(Audience::Store).unwrap()
    );
}

#[test]
fn references_are_listed_with_the_new_name_of_a_table_that_was_renamed_and_then_rebuilt() {
    let mut member = crate::replays::Member::new(SCHEMA);
    member.write(ROWS[0]);
    member.write(ROWS[1]);
    let columns = "id TEXT PRIMARY KEY, name TEXT, fee INTEGER NOT NULL, calls INTEGER";
    let rebuild = crate::replays::rebuilt("customer", columns, "*");
    member.migrate(&format!("ALTER TABLE client RENAME TO customer; {rebuild}"));
    let parents = "SELECT \"table\" FROM pragma_foreign_key_list('bill')";
    assert_eq!(member.device.read(parents), ["customer"]);
    member.assert_a_newcomer_agrees();
}
