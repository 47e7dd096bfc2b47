//! An app cannot get around the rules.

use circlestore_protocol::Audience;
use circlestore_rows::schema::Schema;
use circlestore_rows::{ImportMode, Value};

use crate::device::{A, Device, larkspur};

#[test]
fn statements_that_reach_outside_the_apps_tables_are_refused() {
    let (mut device, _) = larkspur(&[A]);
    for sql in [
        "PRAGMA foreign_keys = ON",
        "PRAGMA writable_schema = ON",
        "PRAGMA ignore_check_constraints = ON",
        "SELECT 1; PRAGMA query_only = ON",
        "ATTACH ':memory:' AS other",
        "CREATE TABLE t (a)",
        "CREATE TEMP TABLE t (a)",
        "CREATE TEMP TRIGGER t AFTER INSERT ON patient BEGIN SELECT 1; END",
        "DROP TABLE note",
        "DROP VIEW schedule",
        "ALTER TABLE note ADD COLUMN x",
        "ANALYZE",
        "REINDEX",
        "BEGIN",
        "COMMIT",
        "ROLLBACK",
        "RELEASE circlestore_capture",
        "ROLLBACK TO CircleStore_Capture",
        "DELETE FROM circlestore_conflicts",
        "UPDATE main.CIRCLESTORE_CONFLICTS SET error = 'x'",
        "SELECT count(*) FROM circlestore__lost",
        "SELECT * FROM circlestore__lagging",
        "SELECT 1 FROM patient WHERE EXISTS (SELECT 1 FROM circlestore__digests)",
        "SELECT * FROM dbstat",
        "SELECT * FROM sqlite_dbpage",
        "UPDATE sqlite_dbpage SET data = data",
        "SELECT * FROM pragma_database_list",
        "SELECT load_extension('x')",
    ] {
        assert_eq!(device.refusal(sql), "SqlNotAllowed", "{sql}");
        assert_eq!(
            device.rows.query(sql, &[]).unwrap_err().name(),
            "SqlNotAllowed",
            "{sql}"
        );
    }
}

#[test]
fn vacuum_cannot_copy_the_database() {
    let (mut device, _) = larkspur(&[]);
    let folder = tempfile::tempdir().unwrap();
    let sql = format!("VACUUM INTO '{}'", folder.path().join("copy").display());
    assert!(device.draft(&sql).is_err());
    device.rows.commit().unwrap();
    assert_eq!(
        device.rows.query(&sql, &[]).unwrap_err().name(),
        "SqlNotAllowed"
    );
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}

#[test]
fn a_statement_cached_for_another_caller_is_authorised_again() {
    let (mut device, _) = larkspur(&[]);
    let private = "SELECT sum FROM circlestore__digests WHERE audience = ?";
    device.rows.connection().prepare_cached(private).unwrap();
    assert_eq!(
        device
            .rows
            .query(private, &["store".into()])
            .unwrap_err()
            .name(),
        "SqlNotAllowed"
    );
    for sql in ["DELETE FROM visit", "SAVEPOINT mine"] {
        device.draft(sql).unwrap();
        assert_eq!(
            device.rows.query(sql, &[]).unwrap_err().name(),
            "SqlNotAllowed"
        );
        assert!(!device.rows.is_read_only(sql));
    }
}

#[test]
fn queries_may_use_views_table_functions_and_introspection() {
    let (mut device, _) = larkspur(&[]);
    device.rows.commit().unwrap();
    assert_eq!(device.read("SELECT patient FROM schedule"), ["Ada"]);
    assert_eq!(
        device.read("SELECT value FROM json_each('[1,2]')"),
        ["1", "2"]
    );
    assert_eq!(
        device.read("SELECT name FROM pragma_table_info('supply') LIMIT 1"),
        ["id"]
    );
    assert_eq!(
        device.read("SELECT 1; SELECT name FROM sqlite_schema WHERE name = 'note';"),
        ["note"]
    );
    assert_eq!(
        device.read("WITH RECURSIVE n(i) AS (VALUES (1) UNION SELECT 1 FROM n) SELECT i FROM n"),
        ["1"]
    );
    assert!(device.read("-- nothing").is_empty());
    assert!(device.rows.is_read_only("SELECT 1; SELECT * FROM note"));
    assert!(!device.rows.is_read_only("SELECT 1; DELETE FROM note"));
    assert!(!device.rows.in_transaction());
}

#[test]
fn statements_share_out_the_parameters_and_the_last_with_columns_gives_the_rows() {
    let (mut device, _) = larkspur(&[]);
    device.rows.start_capture().unwrap();
    let sql = "INSERT INTO supply (name) VALUES (?) RETURNING name; UPDATE supply SET quantity = ?";
    let result = device
        .rows
        .execute(sql, &["gauze".into(), 3.into()])
        .unwrap();
    assert_eq!(
        (result.columns, result.changes),
        (vec!["name".to_owned()], 2)
    );
    assert_eq!(result.rows, [[Value::from("gauze")]]);
    for params in [&[][..], &[1.into(), 2.into()]] {
        assert_eq!(
            device
                .rows
                .execute("UPDATE supply SET quantity = ?", params)
                .unwrap_err()
                .name(),
            "InvalidSql"
        );
    }
    assert_eq!(device.read("SELECT quantity FROM supply"), ["3"]);
}

#[test]
fn mistakes_in_sql_have_names() {
    let (mut device, _) = larkspur(&[]);
    for (sql, name) in [
        ("SELEC 1", "InvalidSql"),
        ("SELECT * FROM nowhere", "InvalidSql"),
        ("SELECT json('{')", "InvalidSql"),
        ("SELECT CAST(x'ff' AS TEXT)", "InvalidText"),
        (
            "UPDATE patient SET name = CAST(x'ff' AS TEXT)",
            "InvalidText",
        ),
        (
            "INSERT INTO supply (id, name) VALUES (CAST(x'ff' AS TEXT), 'x')",
            "InvalidText",
        ),
        (
            "INSERT INTO patient (id, mrn, name) VALUES ('p', '2', 'Bo')",
            "DuplicateKey",
        ),
        (
            "INSERT INTO patient (mrn, name) VALUES ('1', 'Bo')",
            "UniqueTaken",
        ),
        ("UPDATE visit SET minutes = 0", "CheckFailed"),
        ("UPDATE visit SET starts_at = NULL", "CheckFailed"),
    ] {
        assert_eq!(device.refusal(sql), name, "{sql}");
    }
    assert_eq!(device.read("SELECT name FROM patient"), ["Ada"]);
}

#[test]
fn after_or_rollback_no_statement_runs_outside_the_transaction() {
    let mut device = Device::new("CREATE TABLE t (id TEXT PRIMARY KEY)", &[]);
    device.rows.start_capture().unwrap();
    let error = device
        .rows
        .execute("INSERT OR ROLLBACK INTO t VALUES ('a'), ('a')", &[])
        .unwrap_err();
    assert_eq!(
        (error.name(), device.rows.in_transaction()),
        ("DuplicateKey", false)
    );
    assert_eq!(
        device
            .rows
            .execute("INSERT INTO t VALUES ('b')", &[])
            .unwrap_err()
            .name(),
        "RolledBack"
    );
    assert_eq!(
        device.rows.finish_capture().unwrap_err().name(),
        "RolledBack"
    );
    assert_eq!(device.rows.commit().unwrap_err().name(), "RolledBack");
    assert!(device.read("SELECT * FROM t").is_empty());
}

#[test]
fn a_commit_does_not_keep_an_unfinished_capture() {
    let mut device = Device::new("CREATE TABLE t (id TEXT PRIMARY KEY)", &[]);
    device.rows.start_capture().unwrap();
    device
        .rows
        .execute("INSERT INTO t VALUES ('a')", &[])
        .unwrap();
    device.commit();
    assert!(device.read("SELECT * FROM t").is_empty());
}

#[test]
fn a_statement_with_a_nul_in_it_is_refused_and_not_cut_short() {
    let (mut device, _) = crate::device::larkspur(&[]);
    assert_eq!(
        device.refusal("DELETE FROM patient\0 WHERE 0"),
        "InvalidSql"
    );
}

#[test]
fn a_natural_join_with_circles_rows_is_refused_once_a_migration_may_have_changed_it() {
    let schema = "CREATE TABLE van (id TEXT PRIMARY KEY, plate TEXT);
        CREATE TABLE depot (id TEXT PRIMARY KEY);
        CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id TEXT, body TEXT, PRIMARY KEY (circle, id))";
    let join = "INSERT INTO depot SELECT id FROM van natural JOIN note";
    for (ddl, is_refused) in [
        ("ALTER TABLE van RENAME plate TO body", true),
        ("ALTER TABLE van ADD body", true),
        ("ALTER TABLE note RENAME body TO plate", true),
        ("ALTER TABLE note RENAME id TO key", true),
        (
            "ALTER TABLE van RENAME TO old; CREATE VIEW van AS SELECT id, plate AS body FROM old",
            true,
        ),
        ("ALTER TABLE van ADD colour", false),
        ("CREATE TABLE other (body TEXT PRIMARY KEY)", false),
    ] {
        let mut device = Device::new(schema, &[A]);
        device.migrate(ddl);
        let outcome = device.draft(join).map(drop).map_err(|it| it.name());
        assert_eq!(
            outcome.err(),
            is_refused.then_some("SqlNotAllowed"),
            "{ddl}"
        );
        device.read("SELECT count(*) FROM van NATURAL JOIN depot; SELECT 'natural' FROM van, note");
    }
}

#[test]
fn an_unqualified_name_is_refused_once_a_migration_has_moved_it_to_or_from_a_circles_table() {
    let schema = "CREATE TABLE van (id TEXT PRIMARY KEY, plate TEXT, label TEXT);
        CREATE TABLE depot (id TEXT PRIMARY KEY, town TEXT);
        CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id TEXT, van TEXT, label TEXT, body TEXT,
            PRIMARY KEY (circle, id))";
    let (gains, loses) = (
        "ALTER TABLE van ADD body",
        "ALTER TABLE van DROP COLUMN label",
    );
    let refused = [
        (
            loses,
            "INSERT INTO depot SELECT id, (SELECT label FROM van) FROM note",
        ),
        (
            loses,
            "SELECT (SELECT [LABEL] FROM main.van) FROM (SELECT label FROM note)",
        ),
        (
            loses,
            "WITH n AS (SELECT * FROM note) SELECT (SELECT label FROM van) FROM n",
        ),
        (
            loses,
            "UPDATE OR IGNORE note SET body = (SELECT label FROM van)",
        ),
        (
            loses,
            "SELECT 1 UNION ALL SELECT (SELECT label FROM van) FROM depot, note",
        ),
        (
            loses,
            "INSERT INTO note (id) VALUES ('n') RETURNING (SELECT label FROM van)",
        ),
        (
            "ALTER TABLE van RENAME label TO tag",
            "SELECT (SELECT label FROM van) FROM note",
        ),
        (
            gains,
            "SELECT id FROM note WHERE EXISTS (SELECT 1 FROM van WHERE body = 'public')",
        ),
        (
            gains,
            "DELETE FROM note WHERE EXISTS (SELECT 1 FROM (SELECT * FROM van) WHERE body = 'x')",
        ),
        (
            "ALTER TABLE note ADD town",
            "UPDATE depot SET id = (SELECT town FROM note)",
        ),
        (
            "ALTER TABLE van DROP COLUMN plate; ALTER TABLE note ADD plate",
            "SELECT plate FROM van JOIN note ON note.van = van.id",
        ),
    ];
    let allowed = [
        (loses, "SELECT (SELECT note.label FROM van) FROM note"),
        (
            loses,
            "SELECT label FROM note JOIN van ON note.van = van.id",
        ),
        (loses, "SELECT (SELECT label FROM note) FROM van"),
        (
            gains,
            "SELECT id FROM note WHERE EXISTS (SELECT 1 FROM van WHERE van.body = 'public')",
        ),
        (
            gains,
            "SELECT body FROM note WHERE van IN (SELECT id FROM van)",
        ),
        (
            gains,
            "SELECT id FROM van WHERE id IN (SELECT van FROM note WHERE body = 'x')",
        ),
        (gains, "SELECT body FROM van UNION SELECT body FROM note"),
        (gains, "SELECT body FROM van JOIN note USING (body)"),
        (
            gains,
            "SELECT v.body FROM note, (SELECT body FROM van) AS v",
        ),
        (
            gains,
            "WITH v AS (SELECT body FROM van) SELECT v.body FROM note, v",
        ),
        (
            gains,
            "INSERT INTO note (circle, id, body) SELECT 'c', id, body FROM van WHERE 0",
        ),
        (gains, "UPDATE note SET body = (SELECT plate FROM van)"),
        (
            "ALTER TABLE van ADD town",
            "SELECT (SELECT town FROM van) FROM depot, note",
        ),
        (
            "ALTER TABLE van ADD seen; ALTER TABLE note ADD seen",
            "SELECT (SELECT seen FROM van) FROM note",
        ),
    ];
    let cases = refused.map(|it| (it, Some("SqlNotAllowed"))).into_iter();
    for ((ddl, sql), error) in cases.chain(allowed.map(|it| (it, None))) {
        let mut device = Device::new(schema, &[A]);
        device.migrate(ddl);
        let outcome = device.draft(sql).map(drop).map_err(|it| it.name());
        assert_eq!(outcome.err(), error, "{ddl}: {sql}");
    }
}

#[test]
fn a_name_that_meant_an_alias_is_refused_once_a_migration_has_given_it_to_a_column() {
    let schema = "CREATE TABLE van (id TEXT PRIMARY KEY, plate TEXT, label TEXT);
        CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id TEXT, body TEXT, PRIMARY KEY (circle, id))";
    let gains =
        "ALTER TABLE note ADD tag; ALTER TABLE note ADD value; ALTER TABLE note ADD column1;
        ALTER TABLE note ADD plate; UPDATE note SET tag = body";
    let loses = "ALTER TABLE van DROP COLUMN label";
    let refused = [
        (
            gains,
            "INSERT INTO van (id) SELECT (SELECT tag FROM note) FROM (SELECT 'public' AS tag)",
        ),
        (
            gains,
            "SELECT (SELECT \"tag\" FROM (SELECT * FROM note)) FROM (SELECT 'public' tag)",
        ),
        (gains, "SELECT id, 1 AS tag FROM note WHERE tag = ?"),
        (
            gains,
            "SELECT count(*) AS tag FROM note GROUP BY id HAVING tag > 1",
        ),
        (
            gains,
            "WITH given (tag) AS (VALUES (1)) SELECT (SELECT tag FROM note) FROM given",
        ),
        (
            gains,
            "WITH inner_query AS (SELECT plate AS p FROM note) SELECT (SELECT p FROM inner_query) FROM van",
        ),
        (
            gains,
            "SELECT (SELECT value FROM note) FROM json_each('[1]')",
        ),
        (gains, "SELECT (SELECT column1 FROM note) FROM (VALUES (1))"),
        (
            gains,
            "INSERT INTO van (id) SELECT (SELECT tag FROM note) FROM (SELECT 1 AS tag) WHERE 1 ON CONFLICT (id) DO NOTHING",
        ),
        (
            loses,
            "SELECT (SELECT label FROM van) FROM (SELECT body AS label FROM note)",
        ),
    ];
    let allowed = [
        (
            gains,
            "SELECT coalesce(tag, '') AS tag FROM note WHERE tag > ''",
        ),
        (gains, "SELECT \"tag\" AS tag FROM note"),
        (
            gains,
            "SELECT count(*) AS tag FROM note GROUP BY id ORDER BY tag",
        ),
        (
            gains,
            "SELECT (SELECT given.tag FROM note) FROM (SELECT 1 AS tag) AS given",
        ),
        (
            gains,
            "WITH tagged AS (SELECT tag FROM note) SELECT tag FROM tagged",
        ),
        (
            gains,
            "INSERT INTO note (circle, id, tag) SELECT $A, 'n', tag FROM (SELECT 1 AS tag) WHERE 1 ON CONFLICT (circle, id) DO NOTHING",
        ),
        (
            loses,
            "SELECT note.body AS label FROM note, van ORDER BY label",
        ),
    ];
    let cases = refused.map(|it| (it, Some("SqlNotAllowed"))).into_iter();
    for ((ddl, sql), error) in cases.chain(allowed.map(|it| (it, None))) {
        let mut device = Device::new(schema, &[A]);
        device.migrate(ddl);
        assert_eq!(device.draft(sql).err().map(|it| it.name()), error, "{sql}");
    }
}

#[test]
fn a_name_in_double_quotes_that_no_column_has_is_not_taken_for_a_string() {
    let mut device = Device::new(
        r#"CREATE TABLE visit (id INTEGER PRIMARY KEY, status TEXT);
           CREATE VIEW labelled AS SELECT id, "visit" AS label FROM visit"#,
        &[],
    );
    device.write("INSERT INTO visit VALUES (1, 'planned')");
    let clear_out = r#"DELETE FROM "visit" WHERE "status" != 'planned'"#;
    device.migrate("ALTER TABLE visit RENAME status TO state");
    // The app is older than the schema, has a slip of the pen, or is newer than the schema.
    for name in ["status", "staet", "stage"] {
        assert_eq!(
            device.refusal(&clear_out.replace("status", name)),
            "InvalidSql"
        );
        let read = device
            .rows
            .query(&format!(r#"SELECT 1; SELECT "{name}" FROM visit"#), &[]);
        assert_eq!(read.unwrap_err().name(), "InvalidSql");
    }
    // A view keeps its strings, and a result keeps the app's spelling.
    let found = device
        .rows
        .query(r#"SELECT max("label"), "id" FROM "labelled""#, &[])
        .unwrap();
    assert_eq!(found.columns, [r#"max("label")"#, "id"]);
    assert_eq!(found.rows, [[Value::from("visit"), Value::Integer(1)]]);
}

/// Asserts that a query which shows no secret shows none in its place after a migration, if it still runs.
fn assert_keeps_its_meaning(query: &str, ddl: &str) {
    let schema = "CREATE TABLE van (id TEXT PRIMARY KEY, label TEXT);
        CREATE TABLE note (circle TEXT PRIMARY KEY REFERENCES circlestore_circles, label TEXT, topic TEXT)";
    let mut device = Device::new(schema, &[A]);
    device.write(
        "INSERT INTO van VALUES ('v', 'open'); INSERT INTO note VALUES ($A, 'secret', 'open')",
    );
    let before = device.read(query);
    // Format 6 allows more migrations, and its stores go on with what they did.
    device.raise_after_the_next_entry();
    if device.try_migrate(ddl).is_ok() && device.draft(query).is_ok() {
        assert_eq!(device.read(query), before, "the app reads the secret");
    }
}

const SWAP: &str = "CREATE TABLE next (circle TEXT PRIMARY KEY REFERENCES circlestore_circles, topic TEXT, label TEXT);
    INSERT INTO next SELECT circle, topic, label FROM note; DROP TABLE note; ALTER TABLE next RENAME TO note";

#[test]
fn a_rebuild_cannot_move_a_column_of_a_circle_table() {
    let circle = "circle TEXT PRIMARY KEY REFERENCES circlestore_circles";
    for (columns, copied, is_allowed) in [
        ("topic TEXT, label TEXT", "topic, label", false),
        (
            "leak TEXT, label TEXT, topic TEXT",
            "topic, label, topic",
            false,
        ),
        (
            "label TEXT, leak TEXT, topic TEXT",
            "label, label, topic",
            false,
        ),
        (
            "label TEXT, topic TEXT, more TEXT",
            "label, topic, label",
            true,
        ),
        ("title TEXT, topic TEXT", "label, topic", true),
        ("topic TEXT", "topic", true),
    ] {
        let schema = format!("CREATE TABLE note ({circle}, label TEXT, topic TEXT)");
        let mut device = Device::new(&schema, &[A]);
        device.write("INSERT INTO note VALUES ($A, 'secret', 'open')");
        let ddl = format!(
            "CREATE TABLE next ({circle}, {columns}); INSERT INTO next SELECT circle, {copied} FROM note;
             DROP TABLE note; ALTER TABLE next RENAME TO note"
        );
        let previewed = device
            .rows
            .preview_migration(&[], &ddl, device.position.next());
        assert_eq!(previewed.is_ok(), is_allowed, "{columns}");
        let refusal = device.try_migrate(&ddl).err().map(|it| it.to_string());
        assert_eq!(refusal.is_none(), is_allowed, "{columns}: {refusal:?}");
        assert!(refusal.is_none_or(|it| it.contains("keep the columns in their order")));
    }
}

#[test]
fn a_qualified_name_does_not_pass_to_an_outer_table_with_the_same_alias() {
    for query in [
        "SELECT (SELECT t.label FROM van t) FROM note t",
        "SELECT (SELECT T.label FROM van AS t) FROM main.note AS \"t\"",
        "SELECT (SELECT van.label FROM van) FROM note van",
        "SELECT (SELECT note.label FROM van note) FROM main.note",
        "SELECT (SELECT t.label FROM (SELECT * FROM van) t) FROM (SELECT * FROM note) t",
        "WITH t AS (SELECT * FROM note) SELECT (SELECT t.label FROM van t) FROM t",
    ] {
        assert_keeps_its_meaning(query, "ALTER TABLE van DROP label");
    }
    assert_keeps_its_meaning(
        "SELECT (SELECT t.id FROM note t) FROM van t",
        "ALTER TABLE note ADD id; UPDATE note SET id = label",
    );
}

#[test]
fn two_tables_may_have_the_same_alias_where_no_name_has_moved() {
    let schema = "CREATE TABLE van (id TEXT PRIMARY KEY);
        CREATE TABLE note (circle TEXT PRIMARY KEY REFERENCES circlestore_circles)";
    let mut device = Device::new(schema, &[A]);
    device.migrate("ALTER TABLE note ADD label; ALTER TABLE van ADD plate");
    for query in [
        "SELECT (SELECT t.label FROM note t) FROM van t",
        "SELECT t.label FROM note t UNION SELECT t.plate FROM van t",
    ] {
        assert!(device.draft(query).is_ok(), "{query}");
    }
}

#[test]
fn after_a_rebuild_a_query_may_sort_by_the_number_of_a_column_that_has_not_moved() {
    let schema = "CREATE TABLE van (id TEXT PRIMARY KEY, plate TEXT);
        CREATE TABLE note (circle TEXT PRIMARY KEY REFERENCES circlestore_circles, label TEXT, topic TEXT)";
    let mut device = Device::new(schema, &[A]);
    device.migrate_in_format_6(SWAP);
    for query in [
        "SELECT * FROM note ORDER BY 1",
        "SELECT DISTINCT n.* FROM main.note AS n JOIN van GROUP BY 1 ORDER BY (1) DESC, topic",
        "SELECT label, topic, note.* FROM note ORDER BY 2, 3",
        "SELECT * FROM van, note ORDER BY 2",
        "SELECT label, count(*) FROM (SELECT * FROM note) GROUP BY 1 ORDER BY 2",
        "SELECT * FROM note WHERE label IN (SELECT plate FROM van ORDER BY 1 LIMIT 3)",
        "SELECT *, row_number() OVER (ORDER BY 2) FROM note",
    ] {
        assert!(device.draft(query).is_ok(), "{query}");
    }
    for query in [
        "SELECT * FROM note ORDER BY 1, 2",
        "SELECT * FROM note ORDER BY 0x2",
        "SELECT label, topic, * FROM note ORDER BY 4",
        "SELECT * FROM van, note ORDER BY 4",
        "SELECT n.* FROM van, note n ORDER BY 2",
        "SELECT * FROM (SELECT * FROM note) ORDER BY 2",
        "WITH van AS (SELECT * FROM note) SELECT * FROM van ORDER BY 2",
        "SELECT label IS DISTINCT FROM van, * FROM note, (SELECT 1 AS van) ORDER BY 3",
        "SELECT * FROM note WHERE label IN (SELECT plate FROM van) ORDER BY 2",
    ] {
        assert_eq!(device.refusal(query), "SqlNotAllowed", "{query}");
    }
}

#[test]
fn a_renamed_and_rebuilt_table_may_be_sorted_by_the_number_of_a_column_that_has_not_moved() {
    let table = |name| {
        format!(
            "CREATE TABLE {name} (circle TEXT PRIMARY KEY REFERENCES circlestore_circles, label TEXT, topic TEXT)"
        )
    };
    let rename = "ALTER TABLE note RENAME TO memo";
    let swap_later = SWAP.replace("note", "memo");
    for migrations in [[rename, &swap_later], [SWAP, rename]] {
        let mut device = Device::new(&table("note"), &[A]);
        for ddl in migrations {
            device.migrate_in_format_6(ddl);
        }
        assert!(device.draft("SELECT * FROM memo ORDER BY 1").is_ok());
        let moved = "SELECT * FROM memo ORDER BY 2";
        assert_eq!(device.refusal(moved), "SqlNotAllowed");
    }

    // Here the query may have been written for the table that had the name before.
    let mut device = Device::new(&table("memo"), &[A]);
    device.migrate_in_format_6(&format!(
        "DROP TABLE memo; {}; ALTER TABLE note RENAME TO memo",
        table("note")
    ));
    device.migrate_in_format_6(&swap_later);
    let query = "SELECT * FROM memo ORDER BY 1";
    assert_eq!(device.refusal(query), "SqlNotAllowed");
}

/// Two notes, which `label` sorts one way and `topic` the other.
fn with_two_notes(more: &str) -> Device {
    let schema = format!(
        "CREATE TABLE van (id TEXT PRIMARY KEY, plate TEXT, seats TEXT);
         CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, label TEXT, topic TEXT,
           x TEXT, y TEXT, PRIMARY KEY (circle, id)); {more}"
    );
    let mut device = Device::new(&schema, &[A]);
    device.write(
        "INSERT INTO van (id) VALUES ('v');
         INSERT INTO note (circle, id, label, topic) VALUES ($A, 'm', 1, 2), ($A, 'n', 2, 1)",
    );
    device
}

fn rebuild_of_note(order: &str) -> String {
    let columns = order.replace(',', " TEXT,");
    format!(
        "CREATE TABLE next (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, {columns} TEXT,
           PRIMARY KEY (circle, id));
         INSERT INTO next SELECT circle, id, {order} FROM note; DROP TABLE note; ALTER TABLE next RENAME TO note"
    )
}

#[test]
fn no_spelling_of_a_number_or_a_star_sorts_by_a_column_that_has_moved() {
    let mut changed = Vec::new();
    for query in [
        "SELECT * FROM note ORDER BY 0_3",
        "SELECT * FROM note ORDER BY - -3",
        "SELECT * FROM note ORDER BY ((3) COLLATE nocase)",
        "SELECT * FROM note ORDER BY likely(3)",
        "SELECT * FROM note ORDER BY 1 NULLS LAST, (SELECT 1 LIMIT 1), 3",
        "SELECT * FROM 'note' ORDER BY 3",
        "SELECT * FROM (note) ORDER BY 3",
        "SELECT * FROM note van ORDER BY 3",
        "SELECT van.* FROM van AS v, note AS van ORDER BY 3",
        "SELECT van.* FROM van v, note van ORDER BY 3",
        "SELECT van.* FROM main.van 'v' JOIN note van ORDER BY 3",
        "SELECT van.* FROM van left_one, (SELECT * FROM note) van ORDER BY 3",
        "SELECT \"join\".* FROM van JOIN note \"join\" ORDER BY 3",
        "SELECT * FROM every_note ORDER BY 3",
        "WITH RECURSIVE one AS (SELECT 1), \"VAN\" AS (SELECT * FROM note) SELECT * FROM van ORDER BY 3",
    ] {
        let query = format!("SELECT id FROM ({query} LIMIT 1)");
        let mut device = with_two_notes("CREATE VIEW every_note AS SELECT * FROM note");
        let before = device.read(&query);
        let is_rebuilt = (device.try_migrate(&rebuild_of_note("topic, label, x, y"))).is_ok();
        if !is_rebuilt {
            device = with_two_notes("");
            device.migrate_in_format_6(&rebuild_of_note("topic, label, x, y"));
        }
        if device.draft(&query).is_ok() && device.read(&query) != before {
            changed.push(query);
        }
    }
    assert_eq!(changed, [""; 0]);
}

#[test]
fn a_number_does_not_pass_to_a_rearranged_table_that_takes_a_name_which_was_in_use() {
    let rebuild = rebuild_of_note("label, topic, y, x");
    let take = "ALTER TABLE note RENAME TO memo";
    let view = "CREATE VIEW memo AS SELECT circle, id, topic FROM note";
    let table = "CREATE TABLE memo (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, other TEXT,
        PRIMARY KEY (circle, id))";
    let mut changed = Vec::new();
    // Each line is a migration.
    for (more, ddl) in [
        (view, format!("DROP VIEW memo\n{rebuild}\n{take}")),
        (view, format!("DROP VIEW memo; {take}")),
        (view, format!("DROP VIEW memo\n{take}")),
        (table, format!("{rebuild}\nDROP TABLE memo; {take}")),
        (table, format!("{rebuild}\nDROP TABLE memo\n{take}")),
        (
            table,
            format!("ALTER TABLE memo RENAME TO old\n{rebuild}\n{take}"),
        ),
        (
            table,
            format!("ALTER TABLE memo RENAME TO old\nDROP TABLE old\n{rebuild}\n{take}"),
        ),
        (
            table,
            format!("DROP TABLE memo\n{}", rebuild.replace("TO note", "TO MEMO")),
        ),
    ] {
        let mut device = with_two_notes(more);
        let ddl = ddl.replace("\n ", " ");
        let query = "SELECT * FROM memo ORDER BY 3";
        if ddl.lines().all(|it| device.try_migrate(it).is_ok()) && device.draft(query).is_ok() {
            changed.push(ddl);
        }
    }
    assert_eq!(changed, [""; 0]);
}

#[test]
fn a_circle_table_does_not_show_more_under_the_name_of_a_view_that_it_has_replaced() {
    let take = "DROP VIEW shared; ALTER TABLE note RENAME TO Shared";
    let query = "SELECT label FROM 'shared'";
    for (views, is_the_same) in [
        (
            "CREATE VIEW shared AS SELECT * FROM note WHERE topic = 1",
            false,
        ),
        (
            "CREATE VIEW shared AS SELECT topic AS label FROM note",
            false,
        ),
        (
            "CREATE VIEW shared (a, b, c, label, e, f) AS SELECT * FROM note",
            false,
        ),
        (
            "CREATE VIEW some AS SELECT * FROM note WHERE topic = 1;
             CREATE VIEW IF NOT EXISTS main.\"SHARED\" AS SELECT * FROM some",
            false,
        ),
        (
            "CREATE VIEW shared AS SELECT circle, id, label, topic, x FROM note",
            false,
        ),
        (
            "CREATE VIEW shared AS SELECT circle, id, topic, label, x, y FROM note",
            false,
        ),
        (
            "CREATE VIEW shared AS SELECT circle, id, label, 'topic', x, y FROM note",
            false,
        ),
        (
            "CREATE VIEW shared AS SELECT circle, id, label, topic, x, y FROM note LIMIT 1",
            false,
        ),
        ("CREATE VIEW shared AS SELECT * FROM note", true),
    ] {
        for ddl in [take.to_owned(), take.replace(';', "\n")] {
            let mut device = with_two_notes(views);
            let before = device.read(query);
            let mut is_refused = false;
            // A modified program sends the migration although `migrate` refuses it.
            for migration in ddl.lines() {
                let prepared = Schema::prepare_migration(migration, 0);
                let position = device.position.next();
                is_refused = (device.rows.preview_migration(&[], &prepared, position)).is_err();
                device.migrate(migration);
            }
            if is_the_same || device.draft(query).is_ok() {
                assert_eq!(device.read(query), before, "{views}");
            }
            assert_eq!(is_refused, !is_the_same, "{views}");

            // An honest admin can mend it.
            let prepared = Schema::prepare_migration("ALTER TABLE shared RENAME TO memo", 0);
            let position = device.position.next();
            (device.rows.preview_migration(&[], &prepared, position)).unwrap();
            device.migrate("ALTER TABLE shared RENAME TO memo");
            assert_eq!(device.read("SELECT label FROM memo"), ["1", "2"]);

            // A view may stand in for a table that has had its name.
            device.migrate("CREATE VIEW shared AS SELECT * FROM memo");
            assert_eq!(device.draft(query).is_ok(), is_the_same, "{views}");
        }
    }
}

#[test]
fn nor_does_a_view_or_a_trigger_that_reads_that_name() {
    let shared = "CREATE VIEW shared AS SELECT * FROM note WHERE topic = 1";
    let take = "DROP VIEW shared; ALTER TABLE note RENAME TO shared";
    for reader in [
        "CREATE VIEW listed AS SELECT label FROM shared",
        "CREATE TRIGGER publish AFTER INSERT ON van BEGIN
           UPDATE van SET plate = (SELECT group_concat(label) FROM shared); END",
    ] {
        for legacy in ["", "PRAGMA legacy_alter_table = ON;"] {
            let mut device = with_two_notes(&format!("{shared}; {reader}"));
            assert!(
                device.try_migrate(&format!("{legacy} {take}")).is_err(),
                "{reader}"
            );
        }
    }
}

#[test]
fn a_circle_table_may_take_its_former_name_back_from_a_view() {
    let mut device = with_two_notes("");
    device.migrate(
        "ALTER TABLE note RENAME TO memo; CREATE VIEW note AS SELECT circle, id, label FROM memo",
    );
    device.migrate("DROP VIEW note; ALTER TABLE memo RENAME TO note");
    assert_eq!(device.read("SELECT label FROM note"), ["1", "2"]);
}

#[test]
fn a_statement_that_takes_a_stars_columns_by_their_places_is_refused_after_a_rebuild() {
    for query in [
        "WITH n (a, b, c) AS (SELECT * FROM note) SELECT c FROM n",
        "SELECT c FROM (SELECT 1, 2, 3 AS c WHERE 0 UNION SELECT * FROM note)",
        "SELECT ($A, 'secret', 'open') IN (SELECT * FROM note)",
        "SELECT ($A, 'secret', 'open') IN note",
        "SELECT ($A, 'secret', 'open') = (WITH one AS (SELECT 1) SELECT * FROM note)",
        "SELECT ($A, 'secret', 'open') = (SELECT n.* FROM note n)",
        "SELECT 1, (SELECT * FROM note) = ($A, 'secret', 'open')",
        "SELECT ($A, 'secret', 'open') IS DISTINCT FROM (SELECT * FROM note)",
    ] {
        assert_keeps_its_meaning(query, SWAP);
    }
    let schema = "CREATE TABLE note (circle TEXT PRIMARY KEY REFERENCES circlestore_circles, label TEXT, topic TEXT)";
    let mut device = Device::new(schema, &[A]);
    device.migrate_in_format_6(SWAP);
    for query in [
        "SELECT topic FROM (SELECT * FROM note ORDER BY 3 LIMIT 1)",
        "SELECT * FROM note ORDER BY length(label), (+3) DESC",
        "SELECT count(*) FROM (SELECT * FROM note GROUP BY 3)",
    ] {
        assert_eq!(device.refusal(query), "SqlNotAllowed", "{query}");
    }
    for query in [
        "SELECT * FROM note",
        "SELECT * FROM note ORDER BY substr(label, 1, 3), topic IN (1, 2) LIMIT 1, 2",
        "SELECT label, count(*) FROM note GROUP BY 1 ORDER BY 2",
        "SELECT label FROM (SELECT 1), (SELECT * FROM note) WHERE topic = 1",
        "SELECT count(*), 2 * 3 FROM note UNION SELECT 1, 2",
        "SELECT label FROM (SELECT * FROM note) WHERE EXISTS (SELECT * FROM note)",
        "WITH n AS (SELECT * FROM note) SELECT * FROM n JOIN (SELECT * FROM note) USING (circle)",
    ] {
        assert!(device.draft(query).is_ok(), "{query}");
    }
}

/// As a modified program would. Returns whether `migrate` would have refused it, unless the fold does.
fn force_migration(device: &mut Device, ddl: &str) -> Option<bool> {
    let (prepared, position) = (Schema::prepare_migration(ddl, 0), device.position.next());
    let is_refused = (device.rows.preview_migration(&[], &prepared, position)).is_err();
    device.try_migrate(ddl).ok().map(|()| is_refused)
}

#[test]
fn no_detour_brings_an_apps_notes_under_the_name_of_a_view_that_hid_them() {
    let create = |name: &str| {
        format!(
            "CREATE TABLE {name} (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, label TEXT, \
             topic TEXT, x TEXT, y TEXT, PRIMARY KEY (circle, id));"
        )
    };
    let rename = |from: &str, to: &str| format!("ALTER TABLE {from} RENAME TO {to};");
    let (new, copy) = (create("shared"), "INSERT INTO shared SELECT * FROM note;");
    let (take, back) = (rename("note", "shared"), rename("shared", "note"));
    let (away, stand_in) = (
        rename("note", "old"),
        "CREATE VIEW shared AS SELECT * FROM note;",
    );
    let rebuild = rebuild_of_note("label, topic, x, y").replace('\n', " ");
    let mut leaks = Vec::new();
    // Each line is a migration. The app writes a note after each, if it can.
    for ddl in [
        format!("{new} {copy}"),
        format!("{new} {copy} DROP TABLE note"),
        format!("{new}\n{copy}"),
        format!("{new}\n{copy} DROP TABLE note"),
        format!("{new}\nDROP TABLE shared; {take}"),
        format!("{new}\n{away} {back}\n{take}"),
        format!("{new}\n{away} {back}\n{stand_in}"),
        format!("{new} {away} {back}\n{take}"),
        format!("{new}\n{}\n{stand_in}", rename("shared", "old")),
        format!("{away} {}\n{take}", create("note")),
        format!("{take} {back} {stand_in}"),
        format!("{take}\n{back}\n{stand_in}"),
        format!("{take}\n{back}\n{take}"),
        format!("{take}\n{}", rebuild.replace("note", "shared")),
        format!("{rebuild}\n{take}"),
        format!("{stand_in}\nDROP VIEW shared; {take}"),
        format!("{stand_in} DROP VIEW shared; {take}"),
        format!("CREATE VIEW shared AS SELECT 0 AS label\nDROP VIEW shared; {take}"),
        format!("{take}\n{back}\nCREATE VIRTUAL TABLE shared USING fts5(label, content = note)"),
    ] {
        let mut device = with_two_notes("CREATE VIEW shared AS SELECT * FROM note WHERE topic = 1");
        for (id, migration) in format!("DROP VIEW shared; {ddl}").lines().enumerate() {
            if force_migration(&mut device, migration).is_none() {
                break;
            }
            let insert = format!("INSERT INTO note VALUES ($A, '{id}', 1, 2, NULL, NULL)");
            if device.draft(&insert).is_ok() {
                device.write(&insert);
            }
            let query = "SELECT label FROM shared";
            if device.draft(query).is_ok() && device.read(query).contains(&"1".into()) {
                leaks.push(ddl.clone());
            }
        }
    }
    assert_eq!(leaks, [""; 0]);
}

#[test]
fn a_table_may_replace_a_view_that_has_hidden_nothing_of_it() {
    let take = "DROP VIEW shared; ALTER TABLE note RENAME TO shared";
    let all = "SELECT circle, id, label, topic, x, y FROM note";
    let rebuild = rebuild_of_note("label, topic, x, y").replace('\n', " ");
    let new = "DROP VIEW shared; CREATE TABLE shared (circle TEXT NOT NULL REFERENCES circlestore_circles, \
        id TEXT, label TEXT, topic TEXT, x TEXT, y TEXT, PRIMARY KEY (circle, id))";
    let mut refused = Vec::new();
    // Each line is a migration.
    for (view, ddl) in [
        (all, take.to_owned()),
        ("SELECT * FROM main.note", take.to_owned()),
        (
            all,
            format!("DROP VIEW shared\n{rebuild}\nALTER TABLE note RENAME TO shared"),
        ),
        (
            "SELECT * FROM note",
            format!("ALTER TABLE note ADD z TEXT\n{take}"),
        ),
        (
            "SELECT label FROM note",
            format!("{new}\n{}", rebuild.replace("note", "shared")),
        ),
        (
            "SELECT plate AS label FROM van",
            "DROP VIEW shared; CREATE TABLE shared (id TEXT PRIMARY KEY, label TEXT)".to_owned(),
        ),
    ] {
        let mut device = with_two_notes(&format!("CREATE VIEW shared AS {view}"));
        let applies = (ddl.lines()).all(|it| force_migration(&mut device, it) == Some(false));
        if !applies || device.draft("SELECT label FROM shared").is_err() {
            refused.push((view, ddl));
        }
    }
    assert_eq!(refused, []);
}

#[test]
fn a_device_that_starts_from_a_checkpoint_refuses_a_replaced_views_name_too() {
    let mut device = with_two_notes("CREATE VIEW shared AS SELECT * FROM note WHERE topic = 1");
    device.migrate("DROP VIEW shared");
    device.migrate("ALTER TABLE note RENAME TO shared");
    let (mut newcomer, plan) = (Device::blank(&[A]), device.publish(Audience::Store, None));
    newcomer.load(&plan, ImportMode::Install).unwrap();
    let error = newcomer.rows.query("SELECT label FROM shared", &[]);
    assert_eq!(error.unwrap_err().name(), "SqlNotAllowed");
}

#[test]
fn a_list_of_columns_that_hid_one_does_not_pass_for_all_of_them() {
    let view = |list: &str| format!("CREATE VIEW shared AS SELECT circle, id, {list} FROM note;");
    let (all, add) = (view("label, topic, x, y"), "ALTER TABLE note ADD z TEXT;");
    let rename = |from: &str, to: &str| format!("ALTER TABLE note RENAME {from} TO {to};");
    let swap = [("label", "t"), ("topic", "label"), ("t", "topic")].map(|it| rename(it.0, it.1));
    let (swap, with_z) = (swap.concat(), view(r#"label, topic, x, y, "z""#));
    let mut passed = Vec::new();
    // Each line is a migration.
    for ddl in [
        format!("{all}\n{add}"),
        format!("{all} {add}"),
        format!("{all}\nALTER TABLE note ADD z TEXT AS (label)"),
        format!("{with_z}\n{add}"),
        format!("{}\n{}", view("label, topic, x"), rename("y", "z")),
        format!("{} {swap}", view("topic, label, x, y")),
        format!("{}\n{}", view(r#"label, topic, x, "z""#), rename("y", "z")),
        format!("{}\n{}", rename("y", "'null'"), view("label, topic, x, null")),
        format!("{}\n{}", rename("y", "'current_date'"), view("label, topic, x, current_date")),
        format!("{}\n{}", rename("y", "'true'"), view("label, topic, x, true")),
        format!("{} {}", view("label, topic, x, true"), rename("y", "'true'")),
        format!("{} {}", view(r#"label, topic, x, "z""#), rename("y", "z")),
        format!("{} {} {}", rename("y", "t"), all.replace(" y ", r#" "y" "#), rename("t", "y")),
        format!("ALTER TABLE note ADD t TEXT; {with_z} ALTER TABLE note DROP t; {add}"),
        format!("CREATE TABLE t (id TEXT PRIMARY KEY, u TEXT); {with_z} ALTER TABLE t DROP u; {add}"),
        "CREATE TABLE memo (id TEXT PRIMARY KEY, label TEXT); CREATE VIEW shared AS SELECT * FROM memo; \
         ALTER TABLE memo RENAME TO old; ALTER TABLE note RENAME TO memo\nALTER TABLE memo RENAME TO note".to_owned(),
        "CREATE VIEW memo AS SELECT * FROM note WHERE topic = 1; CREATE VIEW shared AS SELECT * FROM memo; \
         DROP VIEW memo; ALTER TABLE note RENAME TO memo\nALTER TABLE memo RENAME TO note".to_owned(),
        format!("{} /* */ alter table note rename y to z;", view(r#"label, topic, x, "z""#)),
        format!("{};; {}", view(r#"label, topic, x, "z""#), rename("y", "z")),
        format!("{}\n{add}\n{}", view(r#"label, topic, x, y, "Z""#), rename("z", "Z")),
        format!("{} {}", rename("y", "z"), view(r#"label, topic, x, "y""#)),
        format!("{} {}\n{}", rename("y", "z"), view(r#"label, topic, x, "y""#), rename("z", "y")),
        format!("{}\n{}", rename("y", "z"), view("label, topic, x, 'z'")),
        format!("{all} {swap}"),
        format!("{all}\n{swap}"),
        all.replace("shared", "shared (circle, id, topic, label, x, y)"),
        all.replace("SELECT", "SELECT DISTINCT"),
        all.replace("note;", "note WHERE topic = 1;"),
        all.replace("note;", "main.note GROUP BY circle;"),
    ] {
        let mut device = with_two_notes("");
        device.write("UPDATE note SET y = 'secret'");
        if !(ddl.lines()).all(|it| force_migration(&mut device, it).is_some()) {
            continue;
        }
        let queries = ["SELECT * FROM shared ORDER BY id", "SELECT label FROM shared ORDER BY id"];
        let read = |device: &mut Device| queries.map(|it| device.draft(it).is_ok().then(|| device.read(it)));
        let before = read(&mut device);
        force_migration(&mut device, "DROP VIEW shared; ALTER TABLE note RENAME TO shared");
        let after = read(&mut device);
        if after.iter().zip(before).any(|(after, before)| after.is_some() && *after != before) {
            passed.push(ddl);
        }
    }
    assert_eq!(passed, [""; 0]);
}
