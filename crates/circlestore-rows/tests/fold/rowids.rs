//! A device's own rowid is never stored in a synced column, or matched with one.

use circlestore_rows::schema::{Difference, Schema};

use crate::device::{A, Device};

const SCHEMA: &str = "
    CREATE TABLE page (slug TEXT PRIMARY KEY, body TEXT, seen INTEGER);
    CREATE TABLE starred (id INTEGER PRIMARY KEY, page_row INTEGER);
    CREATE TABLE log (what);
    CREATE TABLE thing (name TEXT PRIMARY KEY, oid INTEGER);
    CREATE TABLE remark (circle TEXT NOT NULL REFERENCES circlestore_circles, text);
    CREATE VIEW again AS SELECT n AS m, slug FROM numbered;
    CREATE VIEW numbered (n, slug) AS SELECT rowid, slug FROM page;
    CREATE VIEW favourites AS SELECT slug FROM starred JOIN page ON page.rowid = page_row;
    CREATE VIRTUAL TABLE found USING fts5(body, content = page);
    CREATE VIRTUAL TABLE fed USING fts4(body);
    CREATE TRIGGER feeding AFTER INSERT ON page BEGIN
      INSERT INTO fed (docid, body) VALUES (new.rowid, new.body);
      UPDATE page SET seen = 0 WHERE rowid = new.rowid;
    END;";

fn with_a_page() -> Device {
    let mut device = Device::new(SCHEMA, &[A]);
    device.write(
        "INSERT INTO starred VALUES (1, 1); INSERT INTO page (slug, body) VALUES ('a', 'fox')",
    );
    (device
        .rows
        .declare_local("CREATE TABLE local__open (page_row)"))
    .unwrap();
    device.commit();
    device
}

fn assert_refused(device: &mut Device, sql: &str, words: &str) {
    let error = device.draft(sql).expect_err(sql);
    assert_eq!(error.name(), "SqlNotAllowed", "{sql}: {error}");
    assert!(error.to_string().contains(words), "{sql}: {error}");
}

#[test]
fn a_statement_that_stores_a_devices_own_rowid_is_refused() {
    let mut device = with_a_page();
    for sql in [
        "INSERT INTO log VALUES (last_insert_rowid())",
        "INSERT INTO log VALUES (0); INSERT INTO page (slug) VALUES ('b'); INSERT INTO log VALUES (last_insert_rowid())",
        "INSERT INTO log SELECT rowid FROM page",
        "INSERT INTO log SELECT p.\"OID\" FROM main.page AS p",
        "INSERT INTO log VALUES (0), ((SELECT max([_rowid_]) FROM page))",
        "INSERT INTO log SELECT 'page:' || CAST(rowid + 0 AS TEXT) FROM page",
        "INSERT INTO log SELECT json_group_array(rowid) FROM page",
        "INSERT INTO log SELECT CASE WHEN seen THEN 0 ELSE rowid END FROM page",
        "INSERT INTO log SELECT 0 UNION SELECT * FROM (SELECT rowid FROM page)",
        "WITH c (x) AS (SELECT rowid FROM page) INSERT INTO log SELECT x FROM c",
        "WITH c (x, y) AS (SELECT rowid, 0 FROM page UNION SELECT 0, x FROM c) INSERT INTO log SELECT y FROM c",
        "INSERT INTO log SELECT m FROM again",
        "INSERT INTO log SELECT rowid FROM found('fox')",
        "INSERT INTO log SELECT docid FROM fed",
        "INSERT INTO log SELECT value FROM page, json_each(json_array(page.rowid))",
        "INSERT INTO starred (rowid) SELECT rowid + 1 FROM page",
        "INSERT INTO page (slug) VALUES ('a') ON CONFLICT DO UPDATE SET seen = rowid",
        "UPDATE page SET seen = rowid",
        "UPDATE starred SET page_row = p.rowid FROM page p",
        "UPDATE starred SET (id, page_row) = (SELECT 1, rowid FROM page)",
    ] {
        assert_refused(&mut device, sql, "the rowid of page");
    }
    assert_refused(
        &mut device,
        "UPDATE remark SET text = rowid",
        "the rowid of remark",
    );
}

#[test]
fn a_statement_that_matches_a_devices_own_rowid_with_a_synced_value_is_refused() {
    let mut device = with_a_page();
    for sql in [
        "SELECT slug FROM starred JOIN page ON page.rowid = page_row",
        "SELECT slug FROM (starred s JOIN page p ON s.page_row IS p.oid)",
        "SELECT slug FROM page WHERE rowid IN (SELECT page_row FROM starred)",
        "SELECT slug FROM page WHERE rowid IN log",
        "SELECT slug FROM page WHERE rowid = (SELECT page_row FROM starred)",
        "SELECT (SELECT slug FROM page WHERE rowid = page_row) FROM starred",
        "SELECT slug FROM page WHERE NOT EXISTS (SELECT 1 FROM starred WHERE page_row = page.rowid)",
        "SELECT page.rowid AS r FROM page, starred WHERE (r, 1) = (page_row, id)",
        "SELECT slug FROM starred JOIN (SELECT rowid AS page_row, slug FROM page) USING (page_row)",
        "SELECT slug FROM starred NATURAL JOIN (SELECT n AS page_row, slug FROM numbered)",
        "SELECT slug FROM again, starred WHERE CASE m WHEN page_row THEN 1 END",
        "SELECT slug FROM page, log, json_each(what) WHERE page.rowid = value",
        "SELECT body FROM found JOIN starred ON found.rowid = page_row",
        "SELECT * FROM favourites",
        "SELECT slug FROM page, log WHERE slug || page.rowid = what",
        "SELECT slug FROM page, log WHERE concat(slug, page.rowid) = what",
    ] {
        assert_eq!(
            device.rows.query(sql, &[]).expect_err(sql).name(),
            "SqlNotAllowed",
            "{sql}"
        );
        assert_refused(&mut device, sql, "the rowid of page");
    }
    assert_refused(
        &mut device,
        "DELETE FROM page WHERE rowid IN (SELECT page_row FROM starred)",
        "the rowid of page",
    );
}

#[test]
fn a_devices_own_rowid_may_pick_sort_and_count_rows() {
    let mut device = with_a_page();
    for sql in [
        "INSERT INTO log SELECT slug FROM page WHERE rowid = last_insert_rowid()",
        "INSERT INTO log SELECT slug FROM again ORDER BY m",
        "INSERT INTO log SELECT count(rowid) FROM page",
        "INSERT INTO log SELECT row_number() OVER (ORDER BY rowid) FROM page",
        "INSERT INTO log SELECT slug FROM (SELECT rowid, * FROM page)",
        "INSERT INTO log SELECT oid FROM thing",
        "INSERT INTO log SELECT rowid FROM starred WHERE EXISTS (SELECT rowid FROM page)",
        "INSERT INTO log VALUES (0); INSERT INTO starred (page_row) VALUES (last_insert_rowid())",
        "WITH page AS (SELECT 1 AS rowid) INSERT INTO log SELECT rowid FROM page",
        "INSERT INTO local__open SELECT rowid FROM page",
        "INSERT INTO found (rowid, body) SELECT rowid, body FROM page",
        "UPDATE page SET seen = 1 WHERE rowid IN (SELECT page_row FROM local__open)",
        "UPDATE page SET seen = (rowid = (SELECT max(rowid) FROM page))",
        "UPDATE page SET seen = 2 WHERE rowid IN (SELECT rowid FROM found('fox'))",
        "DELETE FROM page WHERE rowid NOT IN (SELECT min(rowid) FROM page GROUP BY body)",
        "SELECT slug FROM page JOIN fed ON docid = page.rowid",
        "SELECT slug FROM page WHERE rowid IN (SELECT value FROM json_each('[1]'))",
        "SELECT 1 FROM page a, page b WHERE (a.body, a.rowid) = (b.body, b.rowid)",
        "SELECT what FROM log JOIN starred ON log.rowid = page_row",
    ] {
        device.draft(sql).expect(sql);
    }
}

#[test]
fn a_write_is_refused_if_its_trigger_would_store_a_devices_own_rowid() {
    let tables = "CREATE TABLE page (slug TEXT PRIMARY KEY); CREATE TABLE log (what); CREATE TABLE thing (name, size);
         CREATE TABLE tag (name TEXT PRIMARY KEY, page TEXT REFERENCES page ON DELETE CASCADE);";
    let triggers = "CREATE TRIGGER added AFTER INSERT ON tag BEGIN INSERT INTO log VALUES (last_insert_rowid()); END;
         CREATE TRIGGER gone AFTER DELETE ON tag BEGIN INSERT INTO log VALUES (old.rowid); END;
         CREATE TRIGGER tagging AFTER INSERT ON thing BEGIN INSERT INTO tag VALUES (new.name, NULL); END";
    let mut device = Device::new(&[tables, triggers].concat(), &[]);
    // The fold fires no trigger, so none stops it.
    let mut peer = Device::new(tables, &[]);
    for sql in [
        "INSERT INTO page VALUES ('a'); INSERT INTO tag VALUES ('x', 'a'), ('y', 'a')",
        "DELETE FROM tag WHERE name = 'y'",
    ] {
        assert_eq!(device.loss(&peer.write(sql)), None);
    }
    for (sql, words) in [
        ("INSERT INTO tag VALUES ('z', 'a')", "the trigger added"),
        ("INSERT INTO thing VALUES ('z', 0)", "the trigger added"),
        ("DELETE FROM tag", "the trigger gone"),
        ("DELETE FROM page", "the trigger gone"),
    ] {
        assert_refused(&mut device, sql, words);
    }
}

#[test]
fn a_trigger_that_would_store_a_devices_own_rowid_stops_only_the_writes_that_fire_it() {
    let schema = "CREATE TABLE todo (id TEXT PRIMARY KEY, pos INTEGER); CREATE TABLE log (id INTEGER PRIMARY KEY, what);
         CREATE TRIGGER one AFTER INSERT ON todo BEGIN INSERT INTO log (what) VALUES (1); END;
         CREATE TRIGGER \"it's last\" AFTER INSERT ON todo WHEN new.pos IS NULL BEGIN
           UPDATE todo SET pos = new.rowid WHERE id = new.id;
         END;
         CREATE TRIGGER two AFTER INSERT ON todo BEGIN INSERT INTO log (what) VALUES (2); END;
         CREATE TRIGGER unmoved AFTER DELETE ON todo WHEN old.pos = old.rowid BEGIN DELETE FROM log; END";
    let notes = Schema::notes(schema);
    let note = (notes.iter()).find(|it| it.difference == Difference::TriggerMisusesRowid);
    assert_eq!(note.unwrap().subjects, ["it's last", "unmoved"]);

    let mut device = Device::new(schema, &[]);
    let fires = "INSERT INTO todo VALUES ('y', 1), ('z', NULL)";
    assert_refused(&mut device, fires, "the trigger it's last");
    device.rows.rollback().unwrap();
    device.rows.begin().unwrap();
    device.rows.start_capture().unwrap();
    device.rows.execute(fires, &[]).unwrap_err();
    assert!(device.rows.finish_capture().unwrap().parts.is_empty());

    device.write("INSERT INTO todo VALUES ('a', 7)");
    assert_eq!(device.read("SELECT what FROM log ORDER BY id"), ["2", "1"]);
    device.migrate("ALTER TABLE log ADD COLUMN at");
    device.commit();
    device.write("INSERT INTO todo VALUES ('b', 8)");
    assert_refused(&mut device, fires, "the trigger it's last");
    assert_refused(&mut device, "DELETE FROM todo", "the trigger unmoved");
}

#[test]
fn a_column_that_has_both_own_rowids_and_keys_can_be_matched_with_either() {
    let mut device = Device::new(
        "CREATE TABLE page (slug TEXT PRIMARY KEY, body); CREATE TABLE item (id INTEGER PRIMARY KEY, body);
         CREATE VIRTUAL TABLE every USING fts5(kind UNINDEXED, ref UNINDEXED, body);
         CREATE TRIGGER p AFTER INSERT ON page BEGIN INSERT INTO every VALUES ('page', new.rowid, new.body); END;
         CREATE TRIGGER i AFTER INSERT ON item BEGIN INSERT INTO every VALUES ('item', new.rowid, new.body); END;
         CREATE VIEW either (kind, ref) AS SELECT 'page', rowid FROM page UNION ALL SELECT 'item', rowid FROM item",
        &[],
    );
    device.write(
        "INSERT INTO page VALUES ('a', 'milk page'); INSERT INTO item VALUES (1, 'milk item')",
    );
    device.commit();
    for source in ["every('milk')", "either"] {
        for kind in ["page", "item"] {
            let sql = format!(
                "SELECT it.body FROM {source} JOIN {kind} it ON kind = '{kind}' AND it.rowid = ref"
            );
            assert_eq!(device.read(&sql), [format!("milk {kind}")]);
        }
    }
    assert_refused(
        &mut device,
        "INSERT INTO item (body) SELECT ref FROM either",
        "the rowid of page",
    );
}

#[test]
fn a_rowid_that_the_app_reads_and_binds_is_the_same_on_every_device_if_it_is_the_tables_key() {
    search_by_bound_rowids("slug TEXT UNIQUE").unwrap();
}

#[test]
fn a_rowid_that_the_app_reads_and_binds_is_refused_if_the_table_has_another_key() {
    let refusal = search_by_bound_rowids("slug TEXT PRIMARY KEY").unwrap_err();
    assert_eq!(refusal.name(), "SqlNotAllowed");
}

fn search_by_bound_rowids(column: &str) -> circlestore_rows::Result<()> {
    let schema =
        &format!("CREATE TABLE page ({column}); CREATE VIRTUAL TABLE page_search USING fts5(body)");
    let (mut writer, mut reader) = (Device::new(schema, &[]), Device::new(schema, &[]));
    writer.rows.start_capture().unwrap();
    for slug in ["warfarin", "aspirin"] {
        let page = (writer.rows).execute(
            "INSERT INTO page VALUES (?) RETURNING rowid",
            &[slug.into()],
        );
        let row = [page.unwrap().rows[0][0].clone(), slug.into()];
        let index = "INSERT INTO page_search (rowid, body) VALUES (?, ?)";
        writer.rows.execute(index, &row).unwrap();
    }
    let parts = writer.rows.finish_capture()?.parts;
    reader.fold(&crate::device::Entry::new(parts));
    reader.commit();
    let rowid = reader
        .read("SELECT rowid FROM page_search('warfarin')")
        .concat();
    let found = reader.read(&format!("SELECT slug FROM page WHERE rowid = {rowid}"));
    assert_eq!(found, ["warfarin"], "the reader finds another row");
    Ok(())
}

#[test]
fn a_statement_that_takes_one_of_the_devices_own_rowids_for_a_search_indexs_is_refused() {
    let mut device = Device::new(
        "CREATE TABLE page (slug TEXT PRIMARY KEY, number INTEGER); CREATE TABLE post (id INTEGER PRIMARY KEY);
         CREATE VIRTUAL TABLE found USING fts5(body)",
        &[],
    );
    let by_the_last = "INSERT INTO found (rowid, body) VALUES (last_insert_rowid(), 'x')";
    device.write("INSERT INTO page VALUES ('a', 7)");
    for sql in [
        by_the_last,
        &format!(
            "INSERT INTO post DEFAULT VALUES; INSERT INTO page VALUES ('b', 8); {by_the_last}"
        ),
        "INSERT INTO found (body, rowid) SELECT slug, p.rowid FROM page p",
        "INSERT INTO found (rowid, body) VALUES ((SELECT max(rowid) FROM page), 'x')",
        "DELETE FROM found WHERE rowid = (SELECT oid FROM page WHERE slug = 'a')",
    ] {
        assert_eq!(device.refusal(sql), "SqlNotAllowed", "{sql}");
    }
    for sql in [
        "SELECT slug FROM found('x') JOIN page ON page.rowid = found.rowid",
        "SELECT slug FROM found('x') f, page AS p WHERE p.rowid = f.rowid",
        "SELECT slug FROM page WHERE rowid IN (SELECT rowid FROM found WHERE found MATCH 'x')",
    ] {
        let error = device.rows.query(sql, &[]).unwrap_err();
        assert_eq!(error.name(), "SqlNotAllowed", "{sql}");
    }
    device.write(&format!("INSERT INTO post DEFAULT VALUES; {by_the_last}"));
    device.write("INSERT INTO found (body) SELECT 'y' FROM page ORDER BY rowid");
    device.write("INSERT INTO found (rowid, body) SELECT number, slug FROM page");
    device.commit();
    for sql in [
        "SELECT slug FROM page WHERE number IN (SELECT rowid FROM found('a'))",
        "SELECT slug FROM found('a') JOIN page ON slug = body ORDER BY page.rowid",
        "SELECT 'a' FROM found('x') JOIN post ON post.rowid = found.rowid",
    ] {
        assert_eq!(device.read(sql), ["a"], "{sql}");
    }
}

#[test]
fn a_view_does_not_pass_one_of_the_devices_own_rowids_to_a_search_index() {
    let mut device = Device::new(
        "CREATE TABLE page (slug TEXT PRIMARY KEY); CREATE TABLE post (id INTEGER PRIMARY KEY);
         CREATE VIRTUAL TABLE found USING fts5(body);
         CREATE VIEW numbered AS SELECT rowid AS number, slug FROM page;
         CREATE VIEW renamed AS SELECT number AS n, slug FROM numbered;
         CREATE VIEW posts AS SELECT rowid AS n FROM post",
        &[],
    );
    for sql in [
        "INSERT INTO found (rowid, body) SELECT number, slug FROM numbered",
        "INSERT INTO found (rowid, body) SELECT n, slug FROM renamed",
        "DELETE FROM found WHERE rowid IN (SELECT n FROM renamed)",
    ] {
        assert_eq!(device.refusal(sql), "SqlNotAllowed", "{sql}");
    }
    device.write(
        "INSERT INTO post VALUES (7); INSERT INTO found (rowid, body) SELECT n, 'x' FROM posts",
    );
    device.commit();
    assert_eq!(device.read("SELECT rowid FROM found"), ["7"]);
}

#[test]
fn a_rowid_is_followed_through_defaults_local_tables_own_indexes_and_recursion() {
    let link = "CREATE TABLE link (id TEXT PRIMARY KEY, page DEFAULT (last_insert_rowid()))";
    let mut device = Device::new(&format!("{SCHEMA}{link}"), &[A]);
    let local = "CREATE TABLE local__open (page_row); CREATE TABLE local__tab (title, page_row);
        CREATE VIRTUAL TABLE search__page USING fts5(body, content = page)";
    device.rows.declare_local(local).unwrap();
    device
        .draft("INSERT INTO local__tab SELECT slug, rowid FROM page")
        .unwrap();
    device.commit();
    for sql in [
        "INSERT INTO page (slug) VALUES ('b'); INSERT INTO link (id) VALUES ('b')",
        "INSERT INTO log VALUES (0); INSERT INTO link VALUES ('a', 0), ('b', last_insert_rowid())",
        "INSERT INTO local__open SELECT rowid FROM page; INSERT INTO log SELECT * FROM local__open",
        "INSERT INTO log SELECT page_row FROM local__tab",
        "INSERT INTO log SELECT rowid FROM search__page('fox')",
        "WITH c (x, y, z) AS (SELECT rowid, 0, 0 FROM page UNION SELECT 0, x, y FROM c) INSERT INTO log SELECT z FROM c",
    ] {
        assert_refused(&mut device, sql, "rowid");
    }
    device.write("INSERT INTO log SELECT title FROM local__tab JOIN page ON page.rowid = page_row");
    device.write("INSERT INTO log VALUES (0); INSERT INTO link (id) VALUES ('b')");
}

fn rowid_of(device: &mut Device, slug: &str) -> i64 {
    let sql = "SELECT rowid FROM page WHERE slug = ?";
    match device.rows.query(sql, &[slug.into()]).unwrap().rows[0][0] {
        circlestore_rows::Value::Integer(rowid) => rowid,
        ref other => panic!("{other:?}"),
    }
}

#[test]
fn a_rowid_that_the_app_has_read_cannot_be_stored_in_any_form() {
    let mut device = with_a_page();
    let rowid = rowid_of(&mut device, "a");
    for sql in [
        format!("INSERT INTO starred (page_row) VALUES ({rowid})"),
        format!("UPDATE starred SET page_row = '{rowid}'"),
        format!("INSERT INTO log VALUES ({rowid}.0)"),
        format!("INSERT INTO log VALUES (json_object('page', {rowid}))"),
        format!("INSERT INTO page (slug) VALUES ('b'); INSERT INTO log VALUES ({rowid} + 1)"),
    ] {
        assert_refused(&mut device, &sql, "the rowid of page");
    }
    device.write(&format!("INSERT INTO log VALUES ({rowid} + 1)"));
    device.write(&format!("UPDATE page SET seen = 1 WHERE rowid = {rowid}"));
}

#[test]
fn each_device_numbers_its_own_and_others_rows_in_a_range_of_its_own() {
    for insert in [
        "INSERT INTO page (slug) VALUES ('a'); INSERT INTO page VALUES ('b', '', 0)",
        "INSERT INTO page (slug) VALUES ('a'), ('b') ON CONFLICT DO NOTHING",
        "INSERT INTO page SELECT value, '', 0 FROM json_each('[\"b\", \"a\"]') ORDER BY value",
    ] {
        let [mut ada, mut ben] = [1, 2].map(|number| {
            let mut device = Device::new(SCHEMA, &[A]);
            device.rows.set_device_number(number);
            device
        });
        let write = ada.write(insert);
        assert_eq!(ben.loss(&write), None);
        for (number, device) in [(1, &mut ada), (2, &mut ben)] {
            let first = (1 << 46) + (number << 30) + 1;
            let rowids = ["a", "b"].map(|slug| rowid_of(device, slug));
            assert_eq!(rowids, [first, first + 1], "{insert}");
        }
    }
}

#[test]
fn a_rowid_cannot_be_stored_however_its_row_came_into_the_table() {
    let trigger = "CREATE TRIGGER paging AFTER INSERT ON thing BEGIN INSERT INTO page (slug) VALUES (new.name); END";
    type Insert = fn(&mut Device);
    let inserts: [Insert; 5] = [
        |it| drop(it.write("INSERT INTO thing (name) VALUES ('a'), ('b')")),
        |it| drop(it.write("INSERT OR IGNORE INTO page (slug) VALUES (NULL), ('a'), ('b')")),
        |it| it.migrate("INSERT INTO page (slug) VALUES ('a'), ('b')"),
        |it| {
            it.write("INSERT INTO page (slug) VALUES ('b'), ('a')");
            it.migrate("UPDATE page SET body = (SELECT count(*) FROM thing)");
        },
        |it| {
            it.write("INSERT INTO page (slug) VALUES ('a'), ('b')");
            it.migrate(
                "DROP TRIGGER paging; CREATE TABLE new (slug TEXT NOT NULL PRIMARY KEY, body TEXT DEFAULT '');
                 INSERT INTO new SELECT slug, body FROM page; DROP TABLE page; ALTER TABLE new RENAME TO page",
            );
        },
    ];
    for insert in inserts {
        let schema = format!(
            "CREATE TABLE page (slug TEXT NOT NULL PRIMARY KEY, body TEXT); CREATE TABLE log (what);
             CREATE TABLE thing (name TEXT PRIMARY KEY); {trigger}"
        );
        let mut device = Device::new(&schema, &[A]);
        insert(&mut device);
        device.commit();
        let [a, b] = ["a", "b"].map(|slug| rowid_of(&mut device, slug));
        assert_eq!(b, a + 1);
        let store = format!("INSERT INTO log VALUES ({a})");
        assert_refused(&mut device, &store, "stores the rowid of");
        device.write("INSERT INTO log VALUES (1)");
    }
}

#[test]
fn an_insert_that_skips_its_first_row_returns_no_rowid_that_could_be_stored() {
    let schema =
        "CREATE TABLE page (slug TEXT NOT NULL PRIMARY KEY, body TEXT); CREATE TABLE log (what);";
    let insert = "INSERT OR IGNORE INTO page (slug) VALUES (NULL), ('a'), ('b') RETURNING rowid";
    let mut device = Device::new(schema, &[A]);
    device.write(insert);
    device.commit();
    let store = format!("INSERT INTO log VALUES ({})", rowid_of(&mut device, "b"));
    assert_refused(&mut device, &store, "stores the rowid of");

    let trigger = "CREATE TRIGGER twin AFTER INSERT ON page WHEN new.body ISNULL
                   BEGIN INSERT INTO page VALUES (new.slug || '2', ''); END";
    let mut device = Device::new(&format!("{schema} {trigger}"), &[A]);
    assert_refused(&mut device, insert, "get their rowids only after");
    device.write("INSERT OR IGNORE INTO page (slug) VALUES ('a'), ('b') RETURNING rowid");
    device.commit();
    assert!(rowid_of(&mut device, "a2") < rowid_of(&mut device, "b"));
}
