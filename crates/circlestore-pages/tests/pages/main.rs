//! Page files from outside: under faults, under attack, and shared between processes.

mod decay;
mod encryption;
mod faults;
mod merges;
mod processes;
mod storage;

use circlestore_pages::{Key, PageFile, Settings, disk::SimulatedDisk, recover_pages};
use rusqlite::Connection;

const SCHEMA: &str = "CREATE TABLE IF NOT EXISTS t (id INTEGER PRIMARY KEY, body);
                      CREATE INDEX IF NOT EXISTS by_body ON t (substr(body, 1, 16))";

fn key() -> Key {
    [7; 32].into()
}

fn open(disk: &SimulatedDisk, key: Key) -> PageFile {
    PageFile::open(disk.clone(), key, Settings::default()).unwrap()
}

/// A new file with an empty table.
fn start(key: Key) -> (SimulatedDisk, PageFile, Connection) {
    let disk = SimulatedDisk::new(1);
    let file = open(&disk, key);
    let connection = file.connect(0).unwrap();
    connection.execute_batch(SCHEMA).unwrap();
    (disk, file, connection)
}

fn insert(connection: &Connection, body: &str) {
    connection
        .execute("INSERT INTO t (body) VALUES (?)", [body])
        .unwrap();
}

fn insert_random(connection: &Connection, count: u32, length: u32) {
    let sql = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?)
               INSERT INTO t (body) SELECT hex(randomblob(? / 2)) FROM n";
    connection.execute(sql, [count, length]).unwrap();
}

fn bodies(connection: &Connection) -> rusqlite::Result<Vec<String>> {
    let mut statement = connection.prepare("SELECT body FROM t ORDER BY id")?;
    statement.query_map([], |row| row.get(0))?.collect()
}

fn integrity(connection: &Connection) -> rusqlite::Result<String> {
    connection.query_row("PRAGMA integrity_check", [], |row| row.get(0))
}

/// Whether the key gets this text out of any file that the disk has ever had.
fn is_recoverable(disk: &SimulatedDisk, text: &str) -> bool {
    let files = disk.all_bytes().into_iter();
    let mut pages = files.flat_map(|file| recover_pages(file, &key()).unwrap_or_default());
    pages.any(|page| contains(&page.bytes, text))
}

fn contains(bytes: &[u8], text: &str) -> bool {
    memchr::memmem::find(bytes, text.as_bytes()).is_some()
}
