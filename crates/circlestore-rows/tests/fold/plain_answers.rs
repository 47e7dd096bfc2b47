//! What the library adds to tables and statements does not show in their results.

use circlestore_protocol::{Position, StoreFormat};
use circlestore_rows::Loss;

use crate::device::Device;

#[test]
fn a_number_in_order_by_or_group_by_does_not_count_a_dropped_column() {
    let mut device = Device::new(
        "CREATE TABLE player (name TEXT PRIMARY KEY, team TEXT, score INTEGER)",
        &[],
    );
    device.write("INSERT INTO player VALUES ('Al', 'x', 9), ('Bo', 'y', 7), ('Cy', 'z', 8)");
    device.migrate("ALTER TABLE player DROP COLUMN team");
    for sql in [
        "SELECT * FROM player ORDER BY 2",
        "SELECT p.* FROM player p GROUP BY 2 ORDER BY score",
    ] {
        assert_eq!(device.read(sql), ["Bo|7", "Cy|8", "Al|9"]);
    }
}

#[test]
fn rows_are_not_compared_by_their_hidden_keys() {
    let table = "(place TEXT NOT NULL REFERENCES circlestore_audiences, name TEXT)";
    let mut device = Device::new(
        &format!("CREATE TABLE tag {table}; CREATE TABLE label {table}"),
        &[],
    );
    device.write("INSERT INTO tag VALUES ('store', 'x'), ('store', 'x'); INSERT INTO label VALUES ('store', 'x')");
    for sql in [
        "SELECT DISTINCT * FROM tag",
        "SELECT * FROM tag UNION SELECT * FROM label",
        "SELECT * FROM tag INTERSECT SELECT * FROM label",
        "WITH one AS (SELECT DISTINCT * FROM tag) SELECT place, name FROM one",
        "SELECT place, name FROM tag NATURAL JOIN label LIMIT 1",
    ] {
        assert_eq!(device.read(sql), ["store|x"], "{sql}");
    }
}

#[test]
fn an_insert_of_a_compound_query_stores_each_branchs_values_as_they_are() {
    let schema = "CREATE TABLE fact (id INTEGER PRIMARY KEY, value); CREATE TABLE sample (weight REAL, serial INTEGER)";
    let mut device = Device::new(schema, &[]);
    device.write("INSERT INTO sample VALUES (2.5, 9007199254740993)");
    for query in [
        "SELECT weight FROM sample UNION ALL SELECT serial FROM sample",
        "WITH s AS (SELECT * FROM sample) SELECT weight FROM s UNION SELECT serial FROM s ORDER BY weight LIMIT 2",
    ] {
        device.write(&format!(
            "DELETE FROM fact; INSERT INTO fact (value) {query}"
        ));
        assert_eq!(
            device.read("SELECT CAST(value AS TEXT) FROM fact ORDER BY id"),
            ["2.5", "9007199254740993"]
        );
    }
}

#[test]
fn from_format_6_the_rest_of_a_late_write_to_a_table_that_was_retyped_and_dropped_applies() {
    for (raised_at, loss) in [(3, None), (4, Some(Loss::Malformed))] {
        let schema = "CREATE TABLE old (id TEXT PRIMARY KEY, n TEXT); CREATE TABLE visit (id TEXT PRIMARY KEY)";
        let mut device = Device::new(schema, &[]);
        let formats = [
            (Position::START, StoreFormat::FIRST),
            (Position(raised_at), StoreFormat::SIX),
        ];
        device.rows.set_formats(&formats).unwrap();
        let late = device.make("INSERT INTO old VALUES ('a', '1'); INSERT INTO visit VALUES ('v')");
        device.migrate(
            "CREATE TABLE new (id TEXT PRIMARY KEY, n INTEGER); INSERT INTO new SELECT * FROM old;
             DROP TABLE old; ALTER TABLE new RENAME TO old",
        );
        device.migrate("DROP TABLE old");
        assert_eq!(device.loss(&late), loss);
    }
}

/// `player` has a dropped column, and `tag` a hidden key.
fn with_hidden_columns() -> Device {
    let mut device = Device::new(
        "CREATE TABLE player (name TEXT PRIMARY KEY, team TEXT, score INTEGER);
         CREATE TABLE tag (place TEXT NOT NULL REFERENCES circlestore_audiences, name TEXT);
         CREATE TABLE result (what TEXT PRIMARY KEY, value);
         CREATE TABLE poke (id TEXT PRIMARY KEY);
         CREATE VIEW everyone AS SELECT * FROM player;
         CREATE VIEW tags AS SELECT * FROM tag;
         CREATE VIEW last AS SELECT * FROM player ORDER BY 2 LIMIT 1;
         CREATE TRIGGER count_tags AFTER INSERT ON poke BEGIN
             INSERT INTO result SELECT 'tags', count(*) FROM (SELECT DISTINCT * FROM tag);
             DELETE FROM tag;
         END",
        &[],
    );
    device.write(
        "INSERT INTO player VALUES ('Al', 'x', 9), ('Bo', 'y', 7), ('Cy', 'z', 8);
         INSERT INTO tag VALUES ('store', 'x'), ('store', 'x')",
    );
    device.migrate("ALTER TABLE player DROP COLUMN team");
    device
}

#[test]
fn hidden_columns_do_not_count_in_a_view() {
    let device = with_hidden_columns();
    assert_eq!(
        device.read("SELECT * FROM everyone ORDER BY 2 LIMIT 1"),
        ["Bo|7"]
    );
    assert_eq!(device.read("SELECT name FROM last"), ["Bo"]);
    assert_eq!(device.read("SELECT DISTINCT * FROM tags"), ["store|x"]);
}

#[test]
fn hidden_columns_do_not_count_in_a_statement_that_writes_or_in_a_trigger() {
    let mut device = with_hidden_columns();
    let last = "(SELECT name FROM (SELECT * FROM player ORDER BY 2 LIMIT 1))";
    device.write(&format!(
        "INSERT INTO result VALUES ('last', {last}); INSERT INTO poke VALUES ('p')"
    ));
    assert_eq!(
        device.read("SELECT * FROM result ORDER BY what"),
        ["last|Bo", "tags|1"]
    );
    device.write(&format!("DELETE FROM player WHERE name = {last}"));
    device.write(&format!("UPDATE player SET score = 0 WHERE name = {last}"));
    assert_eq!(
        device.read("SELECT * FROM player ORDER BY name"),
        ["Al|9", "Cy|0"]
    );
}

#[test]
fn hiding_columns_takes_any_spelling_of_a_query_and_changes_no_columns_name() {
    let device = with_hidden_columns();
    for sql in [
        "SELECT * FROM player ORDER BY (2) LIMIT 1",
        "SELECT * FROM player ORDER BY +2 LIMIT 1",
        "SELECT first.* FROM player first ORDER BY 2 LIMIT 1",
        "SELECT * FROM player key WHERE key.score < 9 ORDER BY 2 LIMIT 1",
        "SELECT * FROM player WINDOW w AS () ORDER BY 2 LIMIT 1",
    ] {
        assert_eq!(device.read(sql), ["Bo|7"], "{sql}");
    }
    let count = r#"(SELECT count(*) FROM "player")"#;
    let sql = format!("SELECT *, {count} FROM player ORDER BY 2");
    assert_eq!(
        device.rows.query(&sql, &[]).unwrap().columns,
        ["name", "score", count]
    );
}

#[test]
fn a_number_in_order_by_does_not_count_a_dropped_column_in_a_query_that_names_a_rowid() {
    let sql = "SELECT * FROM player WHERE rowid NOT NULL ORDER BY 2 LIMIT 1";
    assert_eq!(
        with_hidden_columns().read(sql),
        ["Bo|7"],
        "it sorts by the dropped column"
    );
}

#[test]
fn a_star_beside_a_rowid_or_an_index_has_only_the_apps_columns_or_is_refused() {
    let device = with_hidden_columns();
    for (sql, expected) in [
        ("SELECT DISTINCT * FROM tag WHERE rowid > 0", "store|x"),
        (
            "SELECT *, rowid > 0 FROM player NOT INDEXED ORDER BY 2 LIMIT 1",
            "Bo|7|1",
        ),
        (
            "SELECT p.*, main.t.name FROM main.player AS p, tag t ORDER BY 2 LIMIT 1",
            "Bo|7|x",
        ),
        (
            "SELECT * FROM (player p LEFT JOIN poke ON p.rowid = 0), json_each('[1]') WHERE 0 ORDER BY 2",
            "",
        ),
        (
            "SELECT * FROM player JOIN (SELECT 5) five ON player.rowid ORDER BY 2 LIMIT 1",
            "Bo|7|5",
        ),
        (
            "SELECT * FROM (SELECT * FROM player WHERE rowid) ORDER BY 2 LIMIT 1",
            "Bo|7",
        ),
        (
            "SELECT * FROM tag WHERE rowid UNION SELECT 'store', 'x'",
            "store|x",
        ),
    ] {
        assert_eq!(device.read(sql).concat(), expected, "{sql}");
    }
    let names = "SELECT * FROM player WHERE rowid ORDER BY 2";
    assert_eq!(
        device.rows.query(names, &[]).unwrap().columns,
        ["name", "score"]
    );
    let merged = "SELECT * FROM player JOIN tag USING (name) WHERE player.rowid ORDER BY 2";
    let error = device.rows.query(merged, &[]).unwrap_err();
    assert_eq!(error.name(), "InvalidSql");
    assert!(error.to_string().contains("list the columns"));
}

#[test]
fn a_natural_join_beside_a_rowid_does_not_compare_hidden_keys() {
    let sql = "SELECT count(*) FROM tag a NATURAL JOIN tag b WHERE a.rowid";
    let error = with_hidden_columns().rows.query(sql, &[]).unwrap_err();
    assert!(error.to_string().contains("a hidden column would count"));
}

/// `view` is created before the first column is dropped.
fn with_a_view(view: &str) -> Device {
    let mut device = Device::new(
        &format!(
            "CREATE TABLE player (team TEXT, name TEXT PRIMARY KEY, score INTEGER);
             CREATE TABLE coach (name TEXT PRIMARY KEY); CREATE VIEW {view}"
        ),
        &[],
    );
    device.write("INSERT INTO player VALUES ('x', 'Al', 9), ('y', 'Bo', 7); INSERT INTO coach VALUES ('Al'), ('Bo')");
    device.migrate("ALTER TABLE player DROP COLUMN team");
    device
}

#[test]
fn a_view_that_names_a_rowid_counts_no_hidden_column_and_makes_no_migration_lose() {
    let device = with_a_view("v AS SELECT * FROM player WHERE rowid");
    assert_eq!(device.read("SELECT * FROM v ORDER BY 2 LIMIT 1"), ["Bo|7"]);
    for view in [
        "v AS SELECT * FROM player JOIN coach USING (name) WHERE player.rowid",
        "v (a, name, c) AS SELECT * FROM player WHERE rowid",
    ] {
        assert_eq!(with_a_view(view).read("SELECT name FROM v").len(), 2);
    }
}

#[test]
fn a_statement_that_would_count_a_hidden_column_of_a_view_is_refused() {
    let device = with_a_view(
        "v AS SELECT * FROM player JOIN coach USING (name) WHERE player.rowid;
         CREATE VIEW above AS SELECT * FROM v;
         CREATE VIEW worst AS SELECT * FROM player JOIN coach USING (name) WHERE player.rowid ORDER BY 2 LIMIT 1",
    );
    for sql in [
        "SELECT * FROM v ORDER BY 2 LIMIT 1",
        "SELECT 1; SELECT * FROM main.\"Above\" GROUP BY 2",
        "SELECT name FROM worst",
    ] {
        let error = device.rows.query(sql, &[]).unwrap_err();
        assert_eq!(error.name(), "SqlNotAllowed", "{sql}");
        assert!(error.to_string().contains("a hidden column would count"));
    }
    for sql in [
        "SELECT * FROM v ORDER BY score",
        "SELECT name, score FROM above ORDER BY 2",
        "SELECT * FROM player WHERE name <> 'v' ORDER BY 2",
    ] {
        assert_eq!(device.read(sql), ["Bo|7", "Al|9"], "{sql}");
    }
}

#[test]
fn a_view_that_stays_as_it_was_because_another_would_not_compile_gives_no_wrong_answer() {
    let device = with_a_view(
        "v AS SELECT * FROM player WHERE rowid; CREATE VIEW w (a, b, c) AS SELECT * FROM player WHERE rowid",
    );
    let error = device.rows.query("SELECT * FROM v ORDER BY 2", &[]);
    assert_eq!(error.unwrap_err().name(), "SqlNotAllowed");
}

#[test]
fn a_statement_that_would_fire_a_trigger_which_counts_a_hidden_column_is_refused() {
    let mut device = with_a_view(
        "v AS SELECT 1; CREATE TABLE season (id INTEGER PRIMARY KEY); CREATE TABLE worst (name TEXT PRIMARY KEY);
         CREATE TABLE game (id INTEGER PRIMARY KEY, season INTEGER REFERENCES season ON DELETE CASCADE);
         CREATE TRIGGER ended AFTER UPDATE ON coach BEGIN DELETE FROM game; END;
         CREATE TRIGGER blamed AFTER DELETE ON game BEGIN
           INSERT INTO worst SELECT name FROM
             (SELECT * FROM player JOIN coach USING (name) WHERE player.rowid ORDER BY 2 LIMIT 1);
         END",
    );
    device
        .write("INSERT INTO season VALUES (1); INSERT INTO game VALUES (1, 1); DELETE FROM worst");
    for sql in [
        "DELETE FROM game",
        "DELETE FROM season",
        "UPDATE coach SET name = name",
    ] {
        assert_eq!(device.refusal(sql), "SqlNotAllowed", "{sql}");
    }
}

#[test]
fn a_peers_entry_in_a_search_index_does_not_make_reads_of_other_tables_fail() {
    let schema = "CREATE TABLE page (slug TEXT PRIMARY KEY, body TEXT);
        CREATE VIRTUAL TABLE page_search USING fts5(body, content = page);
        CREATE TRIGGER indexed AFTER INSERT ON page BEGIN
          INSERT INTO page_search (rowid, body) VALUES (new.rowid, new.body); END;
        CREATE TABLE post (id INTEGER PRIMARY KEY); CREATE VIRTUAL TABLE post_search USING fts5(body)";
    let (mut peer, mut reader) = (Device::new(schema, &[]), Device::new(schema, &[]));
    for sql in [
        "INSERT INTO page VALUES ('a', 'warfarin')",
        "INSERT INTO post VALUES (1); INSERT INTO post_search (rowid, body) VALUES (1, 'aspirin')",
    ] {
        reader.fold(&peer.write(sql));
        reader.commit();
    }
    for sql in [
        "SELECT slug FROM page JOIN page_search ON page.rowid = page_search.rowid WHERE page_search MATCH 'warfarin'",
        "SELECT slug FROM (SELECT rowid, * FROM page)",
        "SELECT slug FROM page WHERE rowid = (1 << 46) + 1",
        "SELECT 'a' FROM post JOIN post_search ON id = post_search.rowid WHERE post_search MATCH 'aspirin'",
    ] {
        assert_eq!(reader.read(sql), ["a"], "{sql}");
    }
}
