//! The hash that each commit of a staging copy saves, so that damage is found when a load resumes.
#![allow(unsafe_code)]

use rusqlite::ffi;

use crate::{
    checkpoints::series,
    device::{Device, larkspur},
};

/// Circles' rows may reference a patient, so the reference history has the birth of each.
fn with_patients(count: usize) -> Device {
    let (mut device, _) = larkspur(&[]);
    device.write(&format!(
        "{} INSERT INTO patient (mrn, name) SELECT 'n' || i, '' FROM series",
        series(count)
    ));
    device.commit();
    device
}

/// How often the connection has asked for a page since the last call.
fn pages_read(device: &Device) -> i32 {
    let (mut count, mut highest) = (0, 0);
    // SAFETY: the connection is open, and both numbers outlast the call.
    unsafe {
        let (connection, hits) = (device.rows.connection(), ffi::SQLITE_DBSTATUS_CACHE_HIT);
        ffi::sqlite3_db_status(connection.handle(), hits, &mut count, &mut highest, 1);
    }
    count
}

#[test]
fn the_hash_of_records_does_not_read_the_whole_reference_history() {
    let [few, many] = [10, 20_000].map(|patients| {
        let mut device = with_patients(patients);
        pages_read(&device);
        device.rows.hash_of_records(&[]).unwrap();
        pages_read(&device)
    });
    assert!(many < few + 40, "{few} pages, and then {many}");
}

#[test]
fn damage_anywhere_in_the_reference_history_is_found() {
    let (table, last) = (
        "circlestore__reference_history",
        "(position, ordinal) = (SELECT position, ordinal FROM circlestore__reference_history ORDER BY 1 DESC, 2 DESC)",
    );
    for damage in [
        format!("UPDATE {table} SET body = unhex(hex(body) || '00') WHERE ordinal = 2"),
        format!("UPDATE {table} SET body = 7 WHERE ordinal = 2"),
        format!("UPDATE {table} SET hash = zeroblob(32) WHERE ordinal = 2"),
        format!("UPDATE {table} SET ordinal = 9999 WHERE {last}"),
        format!("DELETE FROM {table} WHERE ordinal = 2"),
        format!("DELETE FROM {table} WHERE {last}"),
    ] {
        let mut device = with_patients(500);
        let saved = device.rows.hash_of_records(&[]).unwrap();
        assert!(device.rows.is_reference_history_sound().unwrap());
        assert!(device.rows.connection().execute(&damage, []).unwrap() > 0);
        let passes = device.rows.hash_of_records(&[]).unwrap() == saved
            && device.rows.is_reference_history_sound().unwrap();
        assert!(!passes, "{damage}");
    }
}
