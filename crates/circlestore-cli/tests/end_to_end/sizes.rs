//! A synced folder takes little more room than plain SQLite's file, once the retention has passed. Until then its
//! device also keeps its own writes.

use crate::{
    NOTES, many_items,
    rig::{Device, Relay, Site, assert_agree},
};

fn bytes_of(device: &Device) -> f64 {
    let files = std::fs::read_dir(&device.folder).unwrap();
    files
        .map(|it| it.unwrap().metadata().unwrap().len() as f64)
        .sum()
}

fn relay_with_a_short_retention(site: &Site) -> Relay {
    let relay = Relay::new(site.path("relay"));
    relay.with(&["--retention", "1s"]).started()
}

fn wait_out_the_retention(writer: &Device) {
    std::thread::sleep(std::time::Duration::from_millis(1100));
    writer.sync();
}

fn plain_bytes(schema: &str, writes: &[String]) -> f64 {
    let plain = rusqlite::Connection::open_in_memory().unwrap();
    let script = format!("PRAGMA foreign_keys = OFF; {schema}; {}", writes.join(";"));
    plain.execute_batch(&script).unwrap();
    let size = "SELECT 1.0 * page_count * page_size FROM pragma_page_count, pragma_page_size";
    plain.query_one(size, [], |row| row.get(0)).unwrap()
}

#[test]
fn a_burst_of_offline_writes_leaves_neither_content_nor_free_pages_behind() {
    let site = Site::new();
    let relay = relay_with_a_short_retention(&site);
    let ada = site.store(&relay.url, NOTES);
    let writes = ["a", "b", "c", "d", "e"].map(|prefix| many_items(prefix, 400, 3000));
    let plain = plain_bytes(NOTES, &writes);
    writes.iter().for_each(|write| drop(ada.write(write)));
    assert!(bytes_of(&ada) > 2.0 * plain);

    let ben = ada.invite("ben");
    assert_agree(&[&ada, &ben]);
    let contents = "SELECT DISTINCT state || content FROM circlestore_outbox WHERE kind = 'write'";
    assert_eq!(ada.rows(contents), ["applied[]"]);
    wait_out_the_retention(&ada);
    for device in [&ada, &ben] {
        assert!(
            bytes_of(device) < 1.3 * plain,
            "{} of {plain}",
            bytes_of(device)
        );
        assert_eq!(device.ok(&["doctor"])["intact"], true);
    }
}

#[test]
fn within_the_retention_only_the_writer_keeps_one_more_copy() {
    let site = Site::new();
    let relay = Relay::new(site.path("relay")).started();
    let ada = site.store(&relay.url, NOTES);
    let writes = ["a", "b", "c", "d", "e"].map(|prefix| many_items(prefix, 400, 3000));
    writes.iter().for_each(|write| drop(ada.write(write)));
    let (ben, plain) = (ada.invite("ben"), plain_bytes(NOTES, &writes));
    assert_agree(&[&ada, &ben]);
    for (device, ratio) in [(&ada, 2.3), (&ben, 1.3)] {
        let bytes = bytes_of(device);
        assert!(bytes < ratio * plain, "{bytes} of {plain}");
    }
}

#[test]
fn a_circles_table_packs_long_rows_as_plain_sqlite_does() {
    // It can miss the aim of 1.3 by a few pages.
    assert_long_rows_take_less_than(1.31, 3, 1000);
}

#[test]
fn a_large_write_leaves_the_folder_within_its_size() {
    assert_long_rows_take_less_than(1.3, 2, 1300);
}

/// Writes long rows to a circle, and compares each folder with plain SQLite's file.
fn assert_long_rows_take_less_than(ratio: f64, writes: usize, rows_a_write: usize) {
    let schema =
        "CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER, body,
                                     PRIMARY KEY (circle, id))";
    let site = Site::new();
    let relay = relay_with_a_short_retention(&site);
    let ada = site.store(&relay.url, schema);
    let team = ada.circle("team", &[]);
    let writes = Vec::from_iter((0..writes * rows_a_write).step_by(rows_a_write).map(|first| {
        format!(
            "WITH RECURSIVE n(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM n WHERE n < {rows_a_write})
             INSERT INTO note SELECT '{team}', {first} + n, randomblob(1500) FROM n"
        )
    }));
    writes.iter().for_each(|write| drop(ada.write(write)));
    let (tablet, plain) = (ada.link("tablet"), plain_bytes(schema, &writes));
    assert_agree(&[&ada, &tablet]);
    wait_out_the_retention(&ada);
    for device in [&ada, &tablet] {
        assert!(
            bytes_of(device) < ratio * plain,
            "it takes too much room: {} of {plain}",
            bytes_of(device)
        );
    }
}

#[test]
fn a_search_index_and_a_key_add_little_to_a_synced_folder() {
    let schema = "CREATE TABLE note (id INTEGER PRIMARY KEY, body TEXT)";
    let index = "CREATE VIRTUAL TABLE words USING fts5(body, content = note, content_rowid = id)";
    let site = Site::new();
    let relay = relay_with_a_short_retention(&site);
    let ada = site.store(&relay.url, &format!("{schema}; {index}"));
    ada.encrypt();
    let mut writes = vec![
        "WITH RECURSIVE n(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM n WHERE n < 500)
         INSERT INTO note (body) SELECT replace(hex(zeroblob(300)), '0', 'word ') || n FROM n"
            .to_owned();
        8
    ];
    writes.iter().for_each(|write| drop(ada.write(write)));
    writes.push(format!(
        "{index}; INSERT INTO words (words) VALUES ('rebuild')"
    ));
    let (ben, plain) = (ada.invite("ben"), plain_bytes(schema, &writes));
    assert_agree(&[&ada, &ben]);
    wait_out_the_retention(&ada);
    for device in [&ada, &ben] {
        assert!(
            bytes_of(device) < 1.3 * plain,
            "{} of {plain}",
            bytes_of(device)
        );
    }
}
