//! A reference that has few values: the app's queries pass over its index, and the fold's searches do not.
#![allow(unsafe_code)]

use std::ptr;

use circlestore_protocol::Audience;
use circlestore_rows::ImportMode;
use rusqlite::ffi;

use crate::{checkpoints::series, device::Device};

const MESSAGES: &str = "
    CREATE TABLE account (id INTEGER PRIMARY KEY);
    CREATE TABLE message (id INTEGER PRIMARY KEY, account INTEGER REFERENCES account ON DELETE CASCADE, sent INTEGER);
    CREATE INDEX by_time ON message (sent);
    PRAGMA circlestore_few_values = 'message.account';";

/// How many rows the cached statements have passed in scans since the last call.
fn rows_scanned(device: &Device) -> i32 {
    let (mut statement, mut rows) = (ptr::null_mut(), 0);
    // SAFETY: the connection is open, and nothing finalises its statements meanwhile.
    unsafe {
        let connection = device.rows.connection().handle();
        loop {
            statement = ffi::sqlite3_next_stmt(connection, statement);
            if statement.is_null() {
                return rows;
            }
            rows += ffi::sqlite3_stmt_status(statement, ffi::SQLITE_STMTSTATUS_FULLSCAN_STEP, 1);
        }
    }
}

#[test]
fn deleting_a_parent_without_children_reads_none_of_the_others_children() {
    let mut device = Device::new(MESSAGES, &[]);
    device.write(&format!(
        "INSERT INTO account VALUES (1), (2); {} INSERT INTO message SELECT i, 1, i FROM series",
        series(10_000)
    ));
    let newest = "SELECT id FROM message WHERE account = 1 ORDER BY sent DESC LIMIT 20";
    let plan = device.read(&format!("EXPLAIN QUERY PLAN {newest}"));
    assert!(plan.concat().contains("by_time"), "{plan:?}");

    rows_scanned(&device);
    device.write("DELETE FROM account WHERE id = 2");
    assert!(rows_scanned(&device) < 100);
}

#[test]
fn a_device_that_builds_its_indexes_again_in_a_load_has_the_same_statistics() {
    // A load cannot keep up a partial index by itself, so it drops that and all the later ones.
    let schema = format!("{MESSAGES} CREATE INDEX unsent ON message (id) WHERE sent IS NULL");
    let mut keeper = Device::new(&schema, &[]);
    keeper.write(&format!(
        "INSERT INTO account VALUES (1); {} INSERT INTO message SELECT i, 1, i FROM series",
        series(1500)
    ));
    let mut device = Device::blank(&[]);
    let load_plan = keeper.publish(Audience::Store, None);
    device.load(&load_plan, ImportMode::Install).unwrap();
    let statistics = |it: &Device| -> String {
        let select = "SELECT group_concat(idx || stat ORDER BY idx) FROM sqlite_stat1";
        (it.rows.connection().query_one(select, [], |row| row.get(0))).unwrap()
    };
    assert_eq!(statistics(&device), statistics(&keeper));
    let plan = "EXPLAIN QUERY PLAN SELECT id FROM message WHERE account = 1 ORDER BY sent LIMIT 20";
    assert_eq!(device.read(plan), keeper.read(plan));
    let definitions = "SELECT name, sql FROM sqlite_schema ORDER BY name";
    assert_eq!(device.read(definitions), keeper.read(definitions));
}
