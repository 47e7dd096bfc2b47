//! No statement is compiled again for each row or each write.
//!
//! That happens to one that is not cached. It also happens unseen to a cached one, if a bound value could decide whether
//! SQLite may use a partial index.
#![allow(unsafe_code)]

use std::{
    cell::RefCell,
    collections::BTreeMap,
    ffi::{CStr, c_int, c_uint, c_void},
};

use circlestore_protocol::{Audience, Position};
use circlestore_rows::ImportMode;
use rusqlite::ffi;

use crate::{
    device::{A, BEN, Device, Entry, LARKSPUR},
    late_circles::fold_lagging,
    undeleting::restore,
};

/// How often each step of the work is repeated.
const ROUNDS: usize = 40;

thread_local! {
    /// How often each text has been compiled.
    static COMPILATIONS: RefCell<BTreeMap<String, usize>> = RefCell::default();
}

unsafe extern "C" fn ended(_: c_uint, _: *mut c_void, it: *mut c_void, _: *mut c_void) -> c_int {
    let statement = it.cast();
    // SAFETY: SQLite passes the statement that has just run, and its text lasts as long as it does.
    let (text, runs, repeats) = unsafe {
        (
            CStr::from_ptr(ffi::sqlite3_sql(statement)),
            ffi::sqlite3_stmt_status(statement, ffi::SQLITE_STMTSTATUS_RUN, 0),
            ffi::sqlite3_stmt_status(statement, ffi::SQLITE_STMTSTATUS_REPREPARE, 1),
        )
    };
    if runs == 1 || repeats > 0 {
        let text = text.to_string_lossy().into();
        COMPILATIONS.with_borrow_mut(|it| *it.entry(text).or_default() += 1);
    }
    0
}

/// Does the work on a device, and fails if that compiles any statement about as often as there are rounds.
#[track_caller]
fn assert_compiles_little<T>(device: &mut Device, work: impl FnOnce(&mut Device) -> T) -> T {
    let trace = |device: &Device, events| {
        // SAFETY: the connection is open, and the callback needs no context.
        unsafe {
            let connection = device.rows.connection().handle();
            ffi::sqlite3_trace_v2(connection, events, Some(ended), std::ptr::null_mut())
        };
    };
    trace(device, ffi::SQLITE_TRACE_PROFILE);
    let outcome = work(device);
    trace(device, 0);
    let mut compilations = COMPILATIONS.take();
    assert!(!compilations.is_empty(), "nothing was counted");
    compilations.retain(|_, count| *count > ROUNDS / 2);
    assert!(compilations.is_empty(), "{compilations:#?}");
    outcome
}

/// An app may have partial indexes too.
fn schema() -> String {
    format!(
        "{LARKSPUR}; CREATE INDEX done ON visit (starts_at) WHERE status = 'done';
         CREATE INDEX blank ON note (circle, visit) WHERE body = ''; CREATE INDEX nameless ON patient (mrn) WHERE name = '';"
    )
}

/// Inserts, edits, a loss, deletes that reach a circle, an undo and a restore. The app's own texts differ in each round.
fn one_round(device: &mut Device, n: usize) -> Vec<Entry> {
    let mut log = Vec::from_iter(
        [
            format!(
                "INSERT INTO patient (id, mrn, name) VALUES ('p{n}', '{n}', ''), ('q{n}', 'q{n}', '');
                 INSERT INTO visit (id, patient, starts_at) VALUES ('v{n}', 'p{n}', '{n}'), ('w{n}', 'q{n}', 'w{n}')"
            ),
            format!("INSERT INTO patient (mrn, name) VALUES ('made {n}', '')"),
            format!("INSERT INTO note (circle, visit, body) VALUES ($A, 'v{n}', ''), ($A, 'w{n}', '')"),
            format!("INSERT INTO task (audience, id, title, patient) VALUES ($A, 't{n}', '', 'q{n}')"),
            format!("UPDATE visit SET carer = 'c{n}' WHERE id = 'v{n}'; UPDATE note SET body = 'b' WHERE visit = 'v{n}'"),
            format!("DELETE FROM note WHERE visit = 'v{n}'"),
            format!("DELETE FROM patient WHERE id = 'q{n}'"),
        ]
        .map(|sql| device.write(&sql)),
    );
    assert!(device.loss(&log[0]).is_some());
    log.push(log[0].clone());
    log
}

fn all_rounds(device: &mut Device) -> Vec<Entry> {
    (0..ROUNDS).flat_map(|n| one_round(device, n)).collect()
}

#[test]
fn making_and_folding_writes_compiles_each_statement_once() {
    let mut author = Device::new(&schema(), &[A]);
    let log = assert_compiles_little(&mut author, all_rounds);
    assert_compiles_little(&mut Device::new(&schema(), &[A]), |reader| {
        for entry in &log {
            reader.fold(entry);
            reader.commit();
        }
    });

    let mut joiner = Device::new(&schema(), &[]);
    log.iter().for_each(|it| drop(joiner.fold(it)));
    assert_compiles_little(&mut joiner, |joiner| {
        ((1..).zip(&log)).for_each(|(position, it)| fold_lagging(joiner, position, it));
        joiner.rows.end_lag(A, joiner.position).unwrap();
    });
    joiner.assert_agrees(&author, A);
}

#[test]
fn bringing_many_rows_back_and_forgetting_them_compiles_each_statement_once() {
    for is_undone in [true, false] {
        let mut device = Device::new(&schema(), &[A]);
        all_rounds(&mut device);
        device.write("INSERT INTO note (circle, visit, body) SELECT $A, id, '' FROM visit");
        assert_compiles_little(&mut device, |device| {
            let delete = device.write("DELETE FROM patient");
            match is_undone {
                true => assert_eq!(device.undo(&delete, BEN).1, 0),
                false => restore(device, &delete).unwrap(),
            }
            device.forget_all();
        });
    }
}

#[test]
fn publishing_and_loading_checkpoints_compiles_each_statement_once() {
    let [mut publisher, mut behind] = [(); 2].map(|()| Device::new(&schema(), &[A]));
    let audiences = [Audience::Store, A.into()];
    (audiences.iter()).for_each(|it| publisher.rows.track(*it, Position::START).unwrap());
    for entry in one_round(&mut publisher, ROUNDS) {
        behind.fold(&entry);
    }
    all_rounds(&mut publisher);
    let (from, mut newcomer) = (behind.position, Device::blank(&[A]));
    for audience in audiences {
        let [full, delta] = assert_compiles_little(&mut publisher, |publisher| {
            [None, Some(from)].map(|from| publisher.publish(audience, from))
        });
        assert_compiles_little(&mut newcomer, |it| it.load(&full, ImportMode::Install)).unwrap();
        assert_compiles_little(&mut behind, |it| it.load(&delta, ImportMode::Advance(from)))
            .unwrap();
        behind.assert_agrees(&publisher, audience);
    }
}
