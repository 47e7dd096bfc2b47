//! Local tables and search indexes.

use crate::{
    NOTES, item,
    rig::{Device, Site, assert_agree},
};

const SEARCH: &str = "CREATE VIRTUAL TABLE search__note USING fts5(body, content = note)";

fn schema(device: &Device) -> Vec<String> {
    device.rows("SELECT sql FROM sqlite_schema ORDER BY name")
}

#[test]
fn local_rows_commit_with_a_write_or_not_at_all_and_reach_nobody() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    ada.ok(&[
        "local",
        "CREATE TABLE local__a (n UNIQUE, twice AS (n * 2));
         CREATE TABLE local__b (v, k TEXT COLLATE NOCASE PRIMARY KEY) WITHOUT ROWID",
    ]);
    ada.ok(&[
        "sql",
        "INSERT INTO local__a VALUES (1), (2), (9); INSERT INTO local__b VALUES (1, 'k')",
    ]);
    assert_eq!(ada.status()["pending"], 0);

    let local = "UPDATE local__a SET n = -n; UPDATE local__a SET n = 3 + n; DELETE FROM local__a WHERE n < 0;
                 UPDATE local__b SET k = 'K', v = 2; SAVEPOINT s; DELETE FROM local__b; ROLLBACK TO s";
    let rows = || ada.rows("SELECT local__a.rowid, * FROM local__a, local__b ORDER BY 1");
    let before = rows();
    let outside = format!(
        "INSERT INTO note (circle, id) VALUES ('{}', 'n')",
        "0".repeat(24)
    );
    assert_eq!(
        ada.error(&["sql", &format!("{local}; {outside}")]),
        "NotAMember"
    );
    assert_eq!(rows(), before);

    ada.write(&format!("{local}; {}", item("synced")));
    assert_eq!(rows(), ["1|2|4|2|K", "2|1|2|2|K"]);
    assert_agree(&[&ada, &ben]);
    assert_eq!(ben.error(&["sql", "SELECT * FROM local__a"]), "InvalidSql");
}

#[test]
fn a_declaration_that_could_touch_synced_tables_is_refused_whole() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let before = schema(&ada);
    for ddl in [
        "CREATE TABLE draft (a)",
        "CREATE UNIQUE INDEX local__i ON item (body)",
        "CREATE INDEX i ON local__ok (a)",
        "CREATE TRIGGER local__t BEFORE INSERT ON item BEGIN SELECT RAISE(ABORT, 'no'); END",
        "CREATE VIEW local__v AS SELECT body FROM item",
        "CREATE TABLE local__keys AS SELECT * FROM circlestore__keys",
        "CREATE TEMP TABLE local__t (a)",
        "CREATE TABLE local__t (a REFERENCES item)",
        "CREATE TABLE local__t (_rowid_)",
        "ALTER TABLE local__ok RENAME TO visit",
        "ALTER TABLE item ADD COLUMN mine",
        "DROP TABLE item",
        "DELETE FROM item",
        "CREATE VIRTUAL TABLE search__s USING fts5(body)",
        "CREATE VIRTUAL TABLE search__s USING fts5(nothing, content = item)",
        "CREATE VIRTUAL TABLE search__s USING fts5(key, content = circlestore__keys)",
        "CREATE VIRTUAL TABLE search__s USING rtree(body, content = item)",
    ] {
        assert_eq!(
            ada.error(&["local", &format!("CREATE TABLE local__ok (a); {ddl}")]),
            "BadLocalSchema",
            "{ddl}"
        );
    }
    for ddl in [
        "CREATE TABLE",
        "CREATE VIRTUAL TABLE search__s USING fts5(body, content = item, tokenize = no)",
    ] {
        assert_eq!(ada.error(&["local", ddl]), "InvalidSql", "{ddl}");
    }
    assert_eq!(schema(&ada), before);
    assert_eq!(
        ada.error(&[
            "migrate",
            &site.file("m.sql", "CREATE TABLE local__ok (a PRIMARY KEY)")
        ]),
        "UnsupportedSchema"
    );
    ada.ok(&["local", SEARCH]);
    for sql in [
        "DELETE FROM search__note",
        "INSERT INTO search__note (search__note) VALUES ('delete-all')",
    ] {
        assert_eq!(ada.error(&["sql", sql]), "SqlNotAllowed");
    }
}

#[test]
fn a_search_index_follows_a_circle_that_is_too_large_to_come_and_go_row_by_row() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let (large, small) = (ada.circle("large", &[]), ada.circle("small", &["ben"]));
    ben.ok(&["local", SEARCH]);
    ada.write(&format!(
        "WITH RECURSIVE n(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM n WHERE n < 10000)
         INSERT INTO note SELECT '{large}', n, 'many w' || n FROM n UNION ALL SELECT '{small}', 1, 'few'"
    ));
    let found_after = |change: &str| {
        ada.change(&["circle", change, "large", "ben"]);
        ben.sync();
        ["many", "w77", "few"].map(|word| ben.count(&format!("search__note('{word}')")))
    };
    assert_eq!(found_after("add"), [10_000, 1, 1]);
    assert_eq!(found_after("remove"), [0, 0, 1]);
    assert_eq!(found_after("add"), [10_000, 1, 1]);
}

#[test]
fn a_search_index_follows_renames_and_drops_and_stops_no_migration() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.ok(&[
        "local",
        "CREATE VIRTUAL TABLE search__item USING fts5(body, content = item)",
    ]);
    let migrate = |ddl: &str| {
        assert_eq!(
            ada.change(&["migrate", &site.file("m.sql", ddl)]),
            "applied"
        )
    };
    ada.write("INSERT INTO item (id, body) VALUES ('a', 'word')");
    migrate("ALTER TABLE item RENAME COLUMN body TO text; ALTER TABLE item RENAME TO thing");
    ada.write("INSERT INTO thing (id, text) VALUES ('b', 'word')");
    assert_eq!(
        ada.rows("SELECT id, body FROM search__item('word') ORDER BY 1"),
        ["a|word", "b|word"]
    );
    migrate("ALTER TABLE thing DROP COLUMN text");
    assert_eq!(
        (ada.count("search__item('word')"), ada.count("search__item")),
        (0, 2)
    );
    migrate("DROP TABLE thing");
    assert_eq!(ada.count("search__item"), 0);
    ada.ok(&["local", "DROP TABLE search__item"]);
    assert!(schema(&ada).iter().all(|sql| !sql.contains("search__")));
}

#[test]
fn a_local_row_whose_check_no_longer_holds_does_not_stop_a_purge() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, crate::NOTES);
    let ben = ada.invite("ben");
    let circle = ada.circle("team", &["ben"]);
    ada.write(&crate::note(&circle, "warfarin"));
    let table = "CREATE TABLE local__reminder (circle TEXT REFERENCES circlestore_circles,
                 due TEXT CHECK (due > CURRENT_TIMESTAMP))";
    ben.ok(&["local", table]);
    // This is what the passing of time does to such a row.
    let other = circlestore::connect_to_plain_file(&ben.folder.join("circlestore.db")).unwrap();
    let overdue = "PRAGMA ignore_check_constraints = ON;
                   INSERT INTO local__reminder (due) VALUES ('2001-01-01')";
    other.execute_batch(overdue).unwrap();
    drop(other);
    ada.sync();
    let _following = ben.follow();
    ben.sync();
    assert!(ben.has_on_disk("warfarin"));
    ada.change(&["circle", "remove", "team", "ben"]);
    ben.sync();
    crate::rig::eventually("the purge ends", || !ben.has_on_disk("warfarin"));
    assert_eq!(ben.count("local__reminder"), 1);
}

#[test]
fn a_sync_finishes_its_purge_although_a_short_read_overlaps_it() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, crate::NOTES);
    let ben = ada.invite("ben");
    let circle = ada.circle("team", &["ben"]);
    ada.write(&crate::note(&circle, "warfarin"));
    ada.sync();
    ben.sync();
    ada.change(&["circle", "remove", "team", "ben"]);
    let [reader, watcher] =
        [(); 2].map(|()| rusqlite::Connection::open(ben.folder.join("circlestore.db")).unwrap());
    reader.execute_batch("BEGIN; SELECT * FROM note").unwrap();
    std::thread::scope(|scope| {
        let syncing = scope.spawn(|| ben.sync());
        // The list of tables is empty once only the write-ahead log is left.
        let scrubbed = "SELECT count(*) FROM circlestore__meta WHERE name = 'tables to scrub' AND value = x'00'";
        while watcher.query_one(scrubbed, [], |it| it.get(0)) != Ok(1) {
            assert!(
                !syncing.is_finished() || watcher.query_one(scrubbed, [], |it| it.get(0)) == Ok(1)
            );
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
        std::thread::sleep(std::time::Duration::from_millis(200));
        reader.execute_batch("ROLLBACK").unwrap();
    });
    assert!(!ben.has_on_disk("warfarin"));
}

#[test]
fn a_follower_finishes_a_purge_that_a_reader_has_put_off() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, crate::NOTES);
    let ben = ada.invite("ben");
    let circle = ada.circle("team", &["ben"]);
    ada.write(&crate::note(&circle, "warfarin"));
    ada.sync();
    let _following = ben.follow();
    ben.sync();
    let reader = rusqlite::Connection::open(ben.folder.join("circlestore.db")).unwrap();
    reader.execute_batch("BEGIN; SELECT * FROM note").unwrap();
    ada.change(&["circle", "remove", "team", "ben"]);
    ben.sync();
    drop(reader);
    crate::rig::eventually("the purge ends", || !ben.has_on_disk("warfarin"));
}

#[test]
fn a_follower_finishes_such_a_purge_although_it_is_off_screen_or_has_no_relay() {
    for has_relay in [true, false] {
        let site = Site::new();
        let mut relay = site.relay();
        let ada = site.store(&relay.url, crate::NOTES);
        let ben = ada.invite("ben");
        let circle = ada.circle("team", &["ben"]);
        ada.write(&crate::note(&circle, "warfarin"));
        ada.sync();
        ben.sync();
        let reader = rusqlite::Connection::open(ben.folder.join("circlestore.db")).unwrap();
        reader.execute_batch("BEGIN; SELECT * FROM note").unwrap();
        let mut following = ben.spawn(&["sync", "--follow", "--background"]);
        following.await_text("\"connected\"");
        ada.change(&["circle", "remove", "team", "ben"]);
        ben.sync();
        if !has_relay {
            relay.kill();
        }
        reader.execute_batch("ROLLBACK").unwrap();
        let since = std::time::Instant::now();
        crate::rig::eventually("the purge ends", || !ben.has_on_disk("warfarin"));
        // A heartbeat comes only after two minutes.
        assert!(since.elapsed().as_secs() < 100);
    }
}

#[test]
fn an_idle_follower_wipes_a_rejected_write_out_once_it_is_dismissed() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, crate::NOTES);
    let ben = ada.invite("ben");
    let circle = ada.circle("team", &["ben"]);
    ben.sync();
    ben.write(&crate::note(&circle, "warfarin"));
    ada.change(&["circle", "remove", "team", "ben"]);
    let _following = ben.follow();
    ben.sync();
    ben.ok(&["dismiss", "--all"]);
    crate::rig::eventually("it is gone", || !ben.has_on_disk("warfarin"));
}

#[test]
fn a_local_table_can_be_both_strict_and_without_rowid() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, crate::NOTES);
    let table = "CREATE TABLE local__seen (id INTEGER PRIMARY KEY) STRICT, WITHOUT ROWID";
    ada.ok(&["local", table]);
    ada.ok(&["sql", "INSERT INTO local__seen VALUES (1)"]);
    assert_eq!(ada.count("local__seen"), 1);
}
