use std::{
    io::{self, Read},
    sync::Arc,
};

use circlestore_protocol::Audience;
use rusqlite::Connection;

use super::*;
use crate::{
    DatabaseFiles, Device, FileCopy, FileDraft, NewStore, SystemEntropy,
    storage::file_store::purging,
};

const DISK_BYTES: u64 = 20 << 20;

/// A folder that reports the room of a small disk.
struct SmallDisk(tempfile::TempDir);

impl SmallDisk {
    fn length_of(&self, name: &str) -> u64 {
        self.0.path().join(name).metadata().map_or(0, |it| it.len())
    }

    fn used(&self) -> u64 {
        self.length_of("db") + self.length_of("db-wal")
    }
}

impl DatabaseFiles for SmallDisk {
    fn numbers(&self) -> Result<Vec<u64>> {
        Ok(vec![0])
    }

    fn open(&self, _: u64) -> Result<Option<Connection>> {
        let connection = Connection::open(self.0.path().join("db"))?;
        free_pages::prepare_new_database(&connection)?;
        connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0")?;
        Ok(Some(connection))
    }

    fn start_copy(&self, _: &Connection, _: u64) -> Result<Box<dyn FileCopy>> {
        unreachable!("nothing is loaded")
    }

    fn remove(&self, _: u64) -> Result<()> {
        Ok(())
    }

    fn room_beside(&self, _: u64, size: u64) -> Option<u64> {
        assert!(self.used() <= DISK_BYTES, "the disk has been filled");
        Some(DISK_BYTES.saturating_sub(size.max(self.length_of("db")) + self.length_of("db-wal")))
    }
}

fn device_on_a_small_disk() -> (Device, Arc<SmallDisk>) {
    let disk = Arc::new(SmallDisk(tempfile::tempdir().unwrap()));
    let new = NewStore {
        relays: Vec::new(),
        schema: "CREATE TABLE note (id INTEGER PRIMARY KEY)".into(),
        user: "Ada".into(),
        token: None,
    };
    let storage = crate::Storage::from(disk.clone());
    (
        Device::create_in(storage, Arc::new(SystemEntropy), &new).unwrap(),
        disk,
    )
}

#[test]
fn a_file_that_does_not_fit_gives_its_room_back() {
    let (device, disk) = device_on_a_small_disk();
    let refused = device.put_file(io::repeat(7).take(2 * DISK_BYTES));
    assert_eq!(refused.unwrap_err().name(), "DiskFull");
    assert!(disk.used() < 1 << 20);
    assert_eq!(
        device.begin_file(DISK_BYTES).unwrap_err().name(),
        "DiskFull"
    );
}

#[test]
fn a_file_that_takes_most_of_the_disk_can_be_removed() {
    let (device, disk) = device_on_a_small_disk();
    let put = || device.put_file(io::repeat(7).take(12 << 20)).unwrap();
    let first = put();
    assert!(device.discard_file(&first).unwrap());
    assert!(disk.used() < 1 << 20);
    put();
    let fetch = device
        .fetch_file(&first, ..)
        .and_then(|mut it| it.missing_bytes());
    assert_eq!(fetch.unwrap_err().name(), "DiskFull");
}

#[test]
fn a_purge_needs_no_room_for_the_files_that_it_erases() {
    let (device, disk) = device_on_a_small_disk();
    let (draft, part) = (
        device.begin_file(0).unwrap(),
        vec![7; FileDraft::PART_BYTES],
    );
    (0..12).for_each(|it| device.write_file_part(draft, it << 20, &part).unwrap());
    empty_log(&device.lock(), &|| ());
    let purge = |database: &mut Database| {
        database.progress_mut().revoked = true;
        purging::note_purge(database, Audience::Store)
    };
    device.lock().write(Durability::Durable, purge).unwrap();
    assert!(disk.length_of("db-wal") < 100_000);
    assert!(device.wipe_traces());
    assert!(disk.used() < 1 << 20);
}
