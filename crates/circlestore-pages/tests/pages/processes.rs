//! Real processes on a real folder. Each child is this test program, running one ignored test.

use std::{
    io::{BufRead, BufReader, Lines},
    path::Path,
    process::{Child, ChildStdout, Command, Stdio},
    time::Duration,
};

use circlestore_pages::{Error, NativeDisk, PageFile, Settings};
use rusqlite::Connection;

use crate::{SCHEMA, insert_random, integrity, key};

fn open(folder: &Path) -> PageFile {
    let settings = Settings {
        map_interval: 100_000,
        ..Settings::default()
    };
    PageFile::open(NativeDisk::new(folder.join("pages")), key(), settings).unwrap()
}

fn connect(file: &PageFile) -> Connection {
    let connection = file.connect(0).unwrap();
    connection.busy_timeout(Duration::from_secs(600)).unwrap();
    connection
}

/// A child, which is killed when this is dropped.
struct Worker(Child, Lines<BufReader<ChildStdout>>);

impl Worker {
    fn start(test: &str, folder: &Path) -> Self {
        let mut child = Command::new(std::env::current_exe().unwrap())
            .args([test, "--ignored", "--nocapture"])
            .env("PAGES_FOLDER", folder)
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Self(child, lines)
    }

    fn next_report(&mut self) -> i64 {
        let number = |line: String| line.split_once("report ")?.1.parse().ok();
        let report = self.1.by_ref().map(Result::unwrap).find_map(number);
        report.expect("the child has failed")
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn parents_file() -> Option<PageFile> {
    std::env::var_os("PAGES_FOLDER").map(|folder| open(folder.as_ref()))
}

#[test]
#[ignore = "a child process"]
fn child_that_writes() {
    let Some(file) = parents_file() else { return };
    let connection = connect(&file);
    loop {
        connection.execute_batch("BEGIN IMMEDIATE").unwrap();
        insert_random(&connection, 3, 100);
        let count = "UPDATE total SET n = n + 3 RETURNING n";
        let total: i64 = connection.query_one(count, [], |row| row.get(0)).unwrap();
        connection.execute_batch("COMMIT").unwrap();
        println!("report {total}");
        std::thread::sleep(Duration::from_millis(3));
    }
}

#[test]
#[ignore = "a child process"]
fn child_that_merges() {
    let Some(file) = parents_file() else { return };
    loop {
        let mut merge = match file.resume_or_start_merge(0) {
            Err(Error::Busy) => continue,
            other => other.unwrap(),
        };
        loop {
            match merge.advance() {
                Ok(true) => break,
                Ok(false) | Err(Error::Busy) => {}
                Err(error) => panic!("{error}"),
            }
        }
        println!("report 0");
    }
}

#[test]
fn writers_and_a_merge_that_are_killed_again_and_again_lose_nothing_that_they_reported() {
    let folder = tempfile::tempdir().unwrap();
    let reader = connect(&open(folder.path()));
    reader.execute_batch(SCHEMA).unwrap();
    reader
        .execute_batch("CREATE TABLE total (n); INSERT INTO total VALUES (0)")
        .unwrap();
    let roles = [
        "child_that_writes",
        "child_that_writes",
        "child_that_merges",
    ];
    let mut workers = roles.map(|role| Worker::start(role, folder.path()));
    for round in 0..45 {
        let reported = workers[round % 3].next_report();
        std::thread::sleep(Duration::from_micros(fastrand::u64(..20_000)));
        workers[round % 3] = Worker::start(roles[round % 3], folder.path());
        let sql = "SELECT n, (SELECT count(*) FROM t) FROM total";
        let (total, count): (i64, i64) = reader.query_one(sql, [], |row| row.try_into()).unwrap();
        assert!(total == count && total >= reported, "{total} {count}");
        assert_eq!(integrity(&reader).unwrap(), "ok");
    }
}

#[test]
#[ignore = "a child process"]
fn child_that_changes_every_page() {
    let Some(file) = parents_file() else { return };
    let connection = connect(&file);
    connection
        .execute_batch("CREATE TABLE t (id INTEGER PRIMARY KEY, body)")
        .unwrap();
    let insert = "INSERT INTO t (body) VALUES (randomblob(4000))";
    let update = "UPDATE t SET body = randomblob(4000) WHERE id = ?";
    connection.execute_batch("BEGIN").unwrap();
    (0..30_000).for_each(|_| assert_eq!(connection.execute(insert, []), Ok(1)));
    connection.execute_batch("COMMIT; BEGIN").unwrap();
    (1..=30_000).for_each(|id| assert_eq!(connection.execute(update, [id]), Ok(1)));
    connection.execute_batch("COMMIT").unwrap();
    file.merge().unwrap();
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.split_once("VmHWM:").unwrap().1;
    println!("report {}", peak.split_whitespace().next().unwrap());
}

#[test]
#[cfg(target_os = "linux")]
fn a_transaction_and_a_merge_of_120_mb_take_under_half_as_much_memory() {
    let folder = tempfile::tempdir().unwrap();
    let peak_kib = Worker::start("child_that_changes_every_page", folder.path()).next_report();
    println!("{peak_kib} KiB");
    assert!(peak_kib < 60_000);
}

#[test]
#[ignore = "a child process"]
fn child_that_never_commits() {
    let Some(file) = parents_file() else { return };
    let connection = connect(&file);
    connection.execute_batch("BEGIN IMMEDIATE").unwrap();
    insert_random(&connection, 4000, 3000);
    println!("report 0");
    loop {
        std::thread::park();
    }
}

#[test]
fn the_next_writer_frees_the_room_that_a_killed_transaction_has_taken() {
    let folder = tempfile::tempdir().unwrap();
    let file = open(folder.path());
    let connection = connect(&file);
    connection.execute_batch(SCHEMA).unwrap();
    let mut child = Worker::start("child_that_never_commits", folder.path());
    child.next_report();
    drop(child);
    assert!(file.length().unwrap() > 4 << 20);
    insert_random(&connection, 3, 100);
    assert!(file.length().unwrap() < 1 << 20);
    let reopened = connect(&open(folder.path()));
    assert_eq!(integrity(&reopened).unwrap(), "ok");
    let count = reopened.query_one("SELECT count(*) FROM t", [], |row| row.get(0));
    assert_eq!(count, Ok(3));
}
