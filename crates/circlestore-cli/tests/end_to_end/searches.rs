//! A search finds every row, or fails by name.

use crate::rig::{Device, Site};

/// Each note's entry scans all the labels, so a few thousand notes are more than one commit indexes.
const LABELLED: &str = "
CREATE TABLE note (id INTEGER PRIMARY KEY, body TEXT);
CREATE TABLE label (id INTEGER PRIMARY KEY, note INTEGER, name TEXT);
CREATE VIRTUAL TABLE note_search USING fts5(body, labels);
CREATE TRIGGER note_added AFTER INSERT ON note BEGIN
  INSERT INTO note_search (rowid, body, labels)
  VALUES (new.id, new.body, (SELECT group_concat(name, ' ') FROM label WHERE note = new.id));
END;";

fn numbers(last: u32) -> String {
    format!("WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {last})")
}

fn migrate(site: &Site, device: &Device, ddl: &str) {
    let file = site.path("migration.sql");
    std::fs::write(&file, ddl).unwrap();
    device.change(&["migrate", file.to_str().unwrap(), "--destroy"]);
}

#[test]
fn a_search_finds_the_rows_that_were_too_much_work_for_their_commit() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, LABELLED);
    let numbers = numbers(12_000);
    ada.write(&format!(
        "{numbers} INSERT INTO label SELECT i, i, 'red' FROM n; {numbers} INSERT INTO note SELECT i, 'milk' FROM n"
    ));
    assert_eq!(
        ada.rows("SELECT count(*) FROM note_search('milk red')"),
        ["12000"]
    );
    ada.write("UPDATE label SET name = 'blue' WHERE id = 11999; DELETE FROM note WHERE id = 11998");
    assert_eq!(
        ada.rows("SELECT count(*) FROM note_search('milk red')"),
        ["11998"]
    );
    assert_eq!(ada.rows("SELECT rowid FROM note_search('blue')"), ["11999"]);
}

#[test]
fn a_search_fails_by_name_while_a_row_cannot_be_indexed() {
    let site = Site::new();
    let relay = site.relay();
    let endless = "(WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i FROM n WHERE new.body = 'endless') SELECT count(*) FROM n)";
    let schema = LABELLED.replace(
        "(SELECT group_concat(name, ' ') FROM label WHERE note = new.id)",
        endless,
    );
    let ada = site.store(&relay.url, &schema);
    ada.write("INSERT INTO note VALUES (1, 'milk'), (2, 'endless')");
    let search = "SELECT rowid FROM note_search('milk OR endless')";
    assert_eq!(ada.error(&["sql", search]), "TooCostly");
    ada.write("DELETE FROM note WHERE id = 2");
    assert_eq!(ada.rows(search), ["1"]);
}

#[test]
fn a_devices_own_index_follows_its_table_and_its_column_through_rebuilds() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(
        &relay.url,
        "CREATE TABLE visit (id TEXT PRIMARY KEY, note TEXT)",
    );
    ada.ok(&[
        "local",
        "CREATE VIRTUAL TABLE search__visit USING fts5(note, content = visit)",
    ]);
    ada.write("INSERT INTO visit VALUES ('1', 'gloves')");
    let migrations = [
        "CREATE TABLE new (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO new SELECT * FROM visit;
         DROP TABLE visit; ALTER TABLE new RENAME TO visit",
        "ALTER TABLE visit RENAME TO old; CREATE TABLE visit (id INTEGER, day INTEGER DEFAULT 0, note TEXT, PRIMARY KEY (id, day));
         INSERT INTO visit (id, note) SELECT id, note FROM old; DROP TABLE old",
        "ALTER TABLE visit ADD text TEXT; UPDATE visit SET text = note; ALTER TABLE visit DROP note;
         ALTER TABLE visit RENAME text TO note",
    ];
    for (id, ddl) in (2..).zip(migrations) {
        migrate(&site, &ada, ddl);
        ada.write(&format!(
            "INSERT INTO visit (id, note) VALUES ({id}, 'more gloves')"
        ));
        let found = ada.rows("SELECT id FROM search__visit('gloves') ORDER BY id");
        assert_eq!(
            found,
            Vec::from_iter((1..=id).map(|it| it.to_string())),
            "{ddl}"
        );
    }
}
