//! A reference that has few values: the app's queries pass over its index, and the fold's searches do not.
#![allow(unsafe_code)]

use std::ptr;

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
