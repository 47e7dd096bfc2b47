//! Making sure that a commit whose process was killed stays undone, once a read has lacked it.
//!
//! SQLite writes a commit to its write-ahead log, syncs the log, and only then adds the commit to the log's
//! index, which all processes share. After a kill in between, the others do not see the commit. But if they
//! are killed too, the next process rebuilds the index from the log, and the commit appears.
//!
//! So a durable commit first leaves a mark in the index. Whoever finds that mark while the write lock is
//! free writes another commit, which changes nothing, over the killed one. Every transaction looks first,
//! which takes no system call. If the disk refuses that, the index is rebuilt from the log at once, which needs no
//! write. The next read then shows what a later one would.
//!
//! A page file has no index. Its readers take in a killed writer's commit.

use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64, Ordering::SeqCst};

use rusqlite::{Connection, ffi};

use super::{Database, Durability, Sql, busy};
use crate::{Error, Result};

/// The size of the index's first region, and three offsets in it: <https://sqlite.org/walformat.html>.
const REGION_BYTES: i32 = 32 << 10;
const COMMIT_COUNT_AT: usize = 8;
const IS_BUILT_AT: usize = 12;
/// SQLite only locks the eight bytes here. It never reads or writes them.
const MARK_AT: usize = 120;

/// A mark's lower half is the count of commits that its own will bring about. So the instant that shows a
/// commit also outdates its mark. The upper half has a serial number, and this flag.
const BEING_DISCARDED: u64 = 1 << 32;
const SERIAL_STEP: u64 = 1 << 33;

/// A read waits for about two seconds for another process to discard a killed commit. That one may be suspended.
const TRIES: i32 = 4_000;

/// The shared memory of a write-ahead log.
struct LogIndex<'a> {
    commit_count: &'a AtomicU32,
    is_built: &'a AtomicU8,
    mark: &'a AtomicU64,
}

impl<'a> LogIndex<'a> {
    /// The connection must [have one](has_log_index), and keep its journal mode while this is in use.
    #[allow(unsafe_code)]
    fn of(connection: &'a Connection) -> Option<Self> {
        let mut file = std::ptr::null_mut::<ffi::sqlite3_file>();
        let mut region = std::ptr::null_mut();
        // SAFETY: the file control gives the open database's file, or leaves null. A region is aligned, and
        // stays mapped until the connection closes its log.
        unsafe {
            ffi::sqlite3_file_control(
                connection.handle(),
                std::ptr::null(),
                ffi::SQLITE_FCNTL_FILE_POINTER,
                (&raw mut file).cast(),
            );
            let map = file.as_ref()?.pMethods.as_ref()?.xShmMap?;
            let is_writable = map(file, 0, REGION_BYTES, 0, &raw mut region) == ffi::SQLITE_OK;
            (is_writable && !region.is_null()).then(|| Self {
                commit_count: AtomicU32::from_ptr(region.byte_add(COMMIT_COUNT_AT).cast()),
                is_built: AtomicU8::from_ptr(region.byte_add(IS_BUILT_AT).cast()),
                mark: AtomicU64::from_ptr(region.byte_add(MARK_AT).cast()),
            })
        }
    }

    fn next_count(&self) -> u32 {
        self.commit_count.load(SeqCst).wrapping_add(1)
    }

    /// The mark of a commit that has begun, and has neither been shown nor given up.
    fn open_mark(&self) -> Option<u64> {
        Some(self.mark.load(SeqCst)).filter(|mark| *mark as u32 == self.next_count())
    }

    /// Needs the write lock.
    fn set_mark(&self) -> u64 {
        let serial = (self.mark.load(SeqCst) / SERIAL_STEP + 1).wrapping_mul(SERIAL_STEP);
        let mark = serial | u64::from(self.next_count());
        self.mark.store(mark, SeqCst);
        mark
    }

    /// Has the next transaction rebuild the index. Needs the write lock.
    fn invalidate(&self) {
        self.is_built.store(0, SeqCst);
        // The count starts again, and must not meet an old mark.
        self.mark.store(0, SeqCst);
    }

    /// Does nothing if the next writer has set its own by now.
    fn replace_mark(&self, mark: u64, with: u64) {
        let _ = self.mark.compare_exchange(mark, with, SeqCst, SeqCst);
    }
}

/// Whether a connection has a write-ahead log that other processes can share.
pub(super) fn has_log_index(connection: &Connection) -> Result<bool> {
    let mode = |name| connection.pragma_query_value(None, name, |row| row.get::<_, String>(0));
    Ok(mode("journal_mode")? == "wal" && mode("locking_mode")? == "normal")
}

impl Database {
    fn log_index(&self) -> Option<LogIndex<'_>> {
        (self.has_log_index.then(|| LogIndex::of(self.connection()))).flatten()
    }

    /// Whether another handle's commit is under way or was killed. To the holder of the write lock it is the latter.
    pub(super) fn has_open_commit(&self) -> bool {
        self.open_mark().is_some()
    }

    fn open_mark(&self) -> Option<u64> {
        self.log_index()?.open_mark()
    }

    fn replace_mark(&self, mark: u64, with: u64) {
        if let Some(index) = self.log_index() {
            index.replace_mark(mark, with);
        }
    }

    /// Commits a transaction that has the write lock, so that others can tell if this process is killed meanwhile.
    pub(super) fn commit_with_mark(&mut self) -> Result<()> {
        let mark = self.log_index().map(|index| index.set_mark());
        let outcome = self.rows.commit();
        // A commit that fails, or changes no page, is not counted. So the mark gets the count before it.
        if let Some(mark) = mark {
            self.replace_mark(mark, mark.wrapping_sub(1));
        }
        Ok(outcome?)
    }

    /// Comes before a transaction. Returns false if a commit may still be open: its writer is alive, or the
    /// disk fails. A failing disk must still be readable.
    ///
    /// It fails if another handle keeps the write lock, and so keeps this from discarding a killed commit. A read
    /// would lack that commit, which could still appear.
    pub(super) fn discard_killed_commit(&mut self) -> Result<bool> {
        for tries in 0..TRIES {
            if !self.has_open_commit() {
                return Ok(true);
            }
            let (outcome, was_busy) = busy::without_waiting(|| self.overwrite_open_commit());
            if !self.connection().is_autocommit() {
                let _ = self.connection().execute_batch("ROLLBACK");
            }
            if !was_busy {
                return Ok(outcome
                    .inspect_err(|it| self.distrust_log_after(it))
                    .is_ok());
            }
            let is_killed = |mark: u64| {
                mark & BEING_DISCARDED != 0
                    || (self.commit_news.as_ref()).is_some_and(|it| it.is_nobody_committing())
            };
            match self.open_mark() {
                Some(mark) if is_killed(mark) => busy::pause(tries),
                mark => return Ok(mark.is_none()),
            };
        }
        Err(Error::KilledCommit)
    }

    fn overwrite_open_commit(&mut self) -> Result<()> {
        self.set_durability(Durability::Durable)?;
        let connection = self.connection();
        connection.prepare_cached("BEGIN IMMEDIATE")?.execute([])?;
        let Some(mark) = self.open_mark() else {
            return Ok(());
        };
        self.replace_mark(mark, mark | BEING_DISCARDED);
        let outcome = connection
            .pragma_query_value(None, "user_version", |row| row.get::<_, u32>(0))
            .and_then(|same| connection.pragma_update(None, "user_version", same))
            .and_then(|()| connection.execute_batch("COMMIT"));
        if outcome.is_err() {
            self.show_open_commit();
        }
        self.replace_mark(mark | BEING_DISCARDED, mark & !BEING_DISCARDED);
        Ok(outcome?)
    }

    /// Lets a killed commit take effect now, if it is whole. The caller ends the transaction.
    fn show_open_commit(&self) {
        let connection = self.connection();
        let has_lock =
            !connection.is_autocommit() || connection.execute_batch("BEGIN IMMEDIATE").is_ok();
        if let Some(index) = self
            .log_index()
            .filter(|it| has_lock && it.open_mark().is_some())
        {
            index.invalidate();
        }
    }
}

#[cfg(all(test, feature = "native"))]
mod tests {
    use super::*;
    use crate::{Device, NewStore, Options};

    fn device() -> (tempfile::TempDir, Device) {
        let folder = tempfile::tempdir().unwrap();
        let new = NewStore {
            relays: vec!["ws://127.0.0.1:1".into()],
            schema: "CREATE TABLE note (id INTEGER PRIMARY KEY)".into(),
            user: "Ada".into(),
            token: None,
        };
        let device = Device::prepare_create(folder.path(), &new, Options::default()).unwrap();
        (folder, device)
    }

    #[test]
    fn a_read_does_not_pass_a_killed_commit_while_another_process_has_the_write_lock() {
        let (folder, device) = device();
        let mut database = device.lock();
        let other = Connection::open(folder.path().join(crate::database_name(0))).unwrap();
        other.execute_batch("BEGIN IMMEDIATE").unwrap();
        database.log_index().unwrap().set_mark();
        let read = |database: &mut Database| database.read(|it| Ok(it.has_open_commit()));
        assert_eq!(read(&mut database).unwrap_err().name(), "CommitInDoubt");

        // The same mark is that of a commit under way if its writer is alive.
        let news = database.commit_news.clone().unwrap();
        let committing = news.begin_commit();
        assert!(read(&mut database).unwrap());
        drop((committing, other));
        assert!(!read(&mut database).unwrap());
    }

    #[test]
    fn a_writer_discards_a_killed_commit_first_and_no_other_commit_leaves_a_mark() {
        let (_folder, device) = device();
        let mut database = device.lock();
        let count = |database: &Database| database.log_index().unwrap().next_count();
        let before = count(&database);

        database.write(Durability::Durable, |_| Ok(())).unwrap();
        database
            .write(Durability::Durable, |it| it.put("a name", &1))
            .unwrap();
        assert_eq!(database.read(|it| Ok(count(it))).unwrap(), before + 1);

        database.log_index().unwrap().set_mark();
        let within = database.write(Durability::Recomputable, |it| Ok(count(it)));
        assert_eq!(within.unwrap(), before + 2);
        assert!(!database.has_open_commit());
    }
}
