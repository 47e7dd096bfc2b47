//! The plain SQLite files of a folder that has no key, and copying one while several processes
//! write to it.

use std::{
    collections::BTreeMap,
    fs::{self, File, OpenOptions},
    io::{self, Read, Seek},
    ops::Range,
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, RecvTimeoutError},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use parking_lot::Mutex;
use rusqlite::{Connection, OpenFlags};

use super::{
    checksums::{self, sync_mark},
    file_locks,
    flusher::Flusher,
    folder::create_private,
    layout,
};
use crate::{
    CommitCount, DatabaseFiles, Error, FileCopy, Result, database_name, database_number,
    storage::wait_while_busy,
};

/// Each piece is synced by itself, so that no commit of the app's waits behind much of the copy.
const PIECE_BYTES: u64 = 16 << 20;

/// How long syncing waits for the copy before it looks at its socket again.
const PAUSE: Duration = Duration::from_millis(10);

/// A reader on a full disk fails in the instant when another process tries to make the log's index.
const FULL_DISK_TRIES: u32 = 5;
/// The least size of that index.
const INDEX_BYTES: u64 = 32 << 10;

/// The databases that this process has opened for copying.
///
/// Closing any descriptor of a file takes away all the locks that SQLite holds on it in this
/// process. So one is closed only after its file has been deleted.
static ORIGINALS: Mutex<Vec<Arc<File>>> = Mutex::new(Vec::new());

pub(super) struct FolderFiles {
    folder: PathBuf,
    flushers: Mutex<BTreeMap<u64, Flusher>>,
}

impl FolderFiles {
    pub fn new(folder: &Path) -> Self {
        Self {
            folder: folder.into(),
            flushers: Mutex::default(),
        }
    }

    pub fn path_of(&self, number: u64) -> PathBuf {
        self.folder.join(database_name(number))
    }

    pub fn has_any(&self) -> Result<bool> {
        let names = layout::if_found(self.names()).map_err(|source| self.failed(source))?;
        let mut names = names.iter().flatten();
        Ok(names.any(|name| database_number(name).is_some()))
    }

    /// Waits until nothing of this handle's is moving a write-ahead log.
    pub fn wait_for_logs(&self) {
        self.flushers.lock().values().for_each(Flusher::wait);
    }

    pub fn failed(&self, source: io::Error) -> Error {
        Error::Io {
            path: self.folder.clone(),
            source,
        }
    }

    fn names(&self) -> io::Result<Vec<String>> {
        let name =
            |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into());
        fs::read_dir(&self.folder)?.map(name).collect()
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.folder.join(name)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    /// Deletes the logs of databases that are gone.
    fn remove_orphaned_logs(&self) -> io::Result<()> {
        let mut orphans = Vec::new();
        for name in self.names()? {
            let database = ["-wal", "-shm", sync_mark::SUFFIX]
                .iter()
                .find_map(|it| name.strip_suffix(it));
            if let Some(number) = database.and_then(database_number)
                && !self.path_of(number).try_exists()?
            {
                orphans.push(name);
            }
        }
        if !orphans.is_empty() {
            // The mark that a database has been replaced may be only in its log, so a power cut
            // must not bring the database back without that.
            File::open(&self.folder)?.sync_all()?;
        }
        orphans.iter().try_for_each(|name| self.remove_file(name))
    }

    fn remove_files(&self, number: u64) -> io::Result<()> {
        // A database with a successor is deleted only once that has taken its place.
        if self.path_of(number).try_exists()? && self.path_of(number + 1).try_exists()? {
            create_private(&self.folder.join(marker_of_use(number + 1)))?;
        }
        self.remove_file(&database_name(number))?;
        self.remove_file(&marker_of_use(number))?;
        File::open(&self.folder)?.sync_all()?;
        self.remove_orphaned_logs()?;
        ORIGINALS
            .lock()
            .retain(|file| !file.metadata().is_ok_and(|it| it.nlink() == 0));
        Ok(())
    }
}

impl DatabaseFiles for FolderFiles {
    fn remove_leftovers(&self) -> Result<()> {
        // No change of key can be under way, since that needs the folder to itself.
        layout::remove_unfinished_copies(&self.folder)
            .and_then(|()| self.remove_orphaned_logs())
            .map_err(|source| self.failed(source))
    }

    fn has_been_in_use(&self, number: u64) -> Result<bool> {
        let marker = self.folder.join(marker_of_use(number));
        marker.try_exists().map_err(|source| self.failed(source))
    }

    fn write_mark(&self, number: u64) -> Option<u64> {
        // A log that has started over is overwritten, and does not grow.
        let log = fs::metadata(self.folder.join(database_name(number) + "-wal")).ok()?;
        let written_at = log
            .modified()
            .ok()?
            .duration_since(std::time::UNIX_EPOCH)
            .ok()?;
        Some(log.len().wrapping_add(written_at.as_nanos() as u64))
    }

    fn keeps_commit_counts(&self) -> bool {
        true
    }

    fn note_durable_commit(&self, connection: &Connection, counts: Range<CommitCount>) {
        checksums::mark_counts(connection, counts);
    }

    fn room_beside(&self, number: u64, size: u64) -> Option<u64> {
        let in_the_log = size.saturating_sub(fs::metadata(self.path_of(number)).ok()?.len());
        Some(super::spare_room::free_bytes(&self.folder)?.saturating_sub(in_the_log))
    }

    fn numbers(&self) -> Result<Vec<u64>> {
        let names = self.names().map_err(|source| self.failed(source))?;
        let mut numbers: Vec<_> = names.iter().filter_map(|it| database_number(it)).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    fn open(&self, number: u64) -> Result<Option<Connection>> {
        let file = self.path_of(number);
        // SQLite would cut such a log short as soon as it read it.
        if sync_mark::is_log_damaged(&file).map_err(|source| self.failed(source))? {
            return Err(circlestore_rows::Error::Damaged("write-ahead log").into());
        }
        let connection = connect_with_log(&file);
        // A database is deleted before its log. If it is still there, the log that SQLite has found
        // is therefore its own, and not a new and empty one that would hide its last commits.
        if !file.try_exists().map_err(|source| self.failed(source))? {
            return Ok(None);
        }
        let mut connection = connection?;
        if sync_mark::is_log_lost(&file, &connection)? {
            return Err(circlestore_rows::Error::Damaged("write-ahead log").into());
        }
        let mut flushers = self.flushers.lock();
        flushers.retain(|number, _| self.path_of(*number).try_exists().unwrap_or(true));
        let flusher = Flusher::new(&file);
        flusher.follow(&mut connection)?;
        flushers.insert(number, flusher);
        Ok(Some(connection))
    }

    fn start_copy(&self, _: &Connection, number: u64) -> Result<Box<dyn FileCopy>> {
        let (original, copy) = (self.path_of(number), self.path_of(number + 1));
        let mut create = OpenOptions::new();
        create.write(true).create_new(true).mode(0o600);
        let pieces = Pieces {
            from: open_original(&original).map_err(|source| self.failed(source))?,
            to: create.open(copy).map_err(|source| self.failed(source))?,
            folder: self.folder.clone(),
            original,
        };
        let ((report, outcome), is_stopped) = (mpsc::channel(), Arc::<AtomicBool>::default());
        let stop = is_stopped.clone();
        let thread = thread::Builder::new()
            .name("circlestore copy".into())
            .spawn(move || drop(report.send(pieces.copy(&stop))))
            .map_err(|source| self.failed(source))?;
        Ok(Box::new(FolderCopy {
            outcome,
            is_stopped,
            thread: Some(thread),
        }))
    }

    fn may_use_temporary_files(&self) -> bool {
        crate::storage::has_temporary_files()
    }

    fn may_use_plain_temporary_files(&self) -> bool {
        self.may_use_temporary_files()
    }

    fn remove(&self, number: u64) -> Result<()> {
        drop(self.flushers.lock().remove(&number));
        self.remove_files(number)
            .map_err(|source| self.failed(source))
    }
}

/// The name of the empty file which says that a database has been switched in.
fn marker_of_use(number: u64) -> String {
    database_name(number) + "-used"
}

/// A copy that another thread is making, so that the download does not wait for the disk.
struct FolderCopy {
    outcome: mpsc::Receiver<Result<()>>,
    is_stopped: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl FileCopy for FolderCopy {
    fn advance(&mut self) -> Result<bool> {
        match self.outcome.recv_timeout(PAUSE) {
            Ok(outcome) => outcome.map(|()| true),
            Err(RecvTimeoutError::Timeout) => Ok(false),
            Err(RecvTimeoutError::Disconnected) => {
                Err(circlestore_rows::Error::Damaged("staging copy").into())
            }
        }
    }
}

impl Drop for FolderCopy {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Copies the file's bytes, which is faster than copying its pages through SQLite, and
/// is free where the file system can share blocks.
struct Pieces {
    folder: PathBuf,
    original: PathBuf,
    from: Arc<File>,
    to: File,
}

impl Pieces {
    /// Nobody hears the outcome once it `is_stopped`.
    fn copy(mut self, is_stopped: &AtomicBool) -> Result<()> {
        let go_on = || !is_stopped.load(Ordering::Relaxed);
        // While its transaction lasts, commits go to the log and the file itself does not change.
        let mut reader = self.hold_still()?;
        while reader.is_none() && go_on() {
            thread::sleep(5 * PAUSE);
            reader = self.hold_still()?;
        }
        let (path, mut copied) = (self.folder.clone(), 0);
        let failed = |source| Error::Io {
            path: path.clone(),
            source,
        };
        while go_on() && !self.copy_piece(copied).map_err(failed)? {
            copied += PIECE_BYTES;
        }
        Ok(())
    }

    /// Moves the whole log into the file, and returns a reader that keeps later commits out of it.
    /// There is none while another reader still needs the file as it was.
    fn hold_still(&self) -> Result<Option<Connection>> {
        let connect = || connect(&self.original);
        let (reader, writer, mover) = (connect()?, connect()?, connect()?);
        let move_log = || {
            mover.query_one("PRAGMA wal_checkpoint(PASSIVE)", [], |row| {
                Ok(row.get::<_, i64>(0)? == 0 && row.get::<_, i64>(1)? == row.get::<_, i64>(2)?)
            })
        };
        // The first move takes most of the log while writers go on. They wait only for the second.
        move_log()?;
        writer.execute_batch("BEGIN IMMEDIATE")?;
        reader.execute_batch("BEGIN; SELECT count(*) FROM sqlite_schema")?;
        Ok(move_log()?.then_some(reader))
    }

    /// Returns whether it was the last.
    fn copy_piece(&mut self, start: u64) -> io::Result<bool> {
        let mut from = &*self.from;
        from.seek(io::SeekFrom::Start(start))?;
        let length = io::copy(&mut from.take(PIECE_BYTES), &mut self.to)?;
        self.to.sync_data()?;
        if length == PIECE_BYTES {
            return Ok(false);
        }
        File::open(&self.folder)?.sync_all()?;
        Ok(true)
    }
}

/// On a full disk the connection can only read: see `storage/full_disk.rs`.
fn connect_with_log(file: &Path) -> Result<Connection> {
    // It may be opened by a URI.
    file_locks::isolate(file);
    let attempt = |name: &Path| -> Result<Connection> {
        let connection = connect_with(name, checksums::reserve)?;
        crate::prepare_new_database(&connection)?;
        set_journal_mode(&connection, "WAL")?;
        connection.execute_batch("PRAGMA journal_size_limit = 67108864")?;
        Ok(connection)
    };
    let is_full = |outcome: &Result<_>| outcome.as_ref().is_err_and(|it| it.name() == "DiskFull");
    // An attempt to make the index would upset the other processes that are reading without one.
    if is_known_to_lack_room(file)
        && let Ok(connection) = attempt(&without_writing_the_index(file))
    {
        return Ok(connection);
    }
    let mut outcome = attempt(file);
    for tries in 0..FULL_DISK_TRIES {
        if !is_full(&outcome) {
            break;
        }
        thread::sleep(tries * PAUSE);
        match attempt(&without_writing_the_index(file)) {
            Ok(connection) => outcome = Ok(connection),
            // There may be room by now.
            Err(_) => outcome = attempt(file),
        }
    }
    outcome
}

/// Whether a connection has failed to make the log's index, and the disk is as full as it was. Some file
/// systems never report free space, so that alone does not count.
fn is_known_to_lack_room(file: &Path) -> bool {
    let mut index = file.as_os_str().to_owned();
    index.push("-shm");
    let free_bytes = |disk: rustix::fs::StatVfs| disk.f_bfree.saturating_mul(disk.f_frsize);
    fs::metadata(index).is_ok_and(|index| {
        // The index is emptied before it is made, which gives back the room that it has.
        index.len() < INDEX_BYTES
            && rustix::fs::statvfs(file)
                .is_ok_and(|disk| free_bytes(disk).saturating_add(index.len()) < INDEX_BYTES)
    })
}

/// The URI by which SQLite opens a database, and leaves the index of its log as it is.
fn without_writing_the_index(file: &Path) -> PathBuf {
    let bytes = file.as_os_str().as_encoded_bytes().iter();
    let escaped = String::from_iter(bytes.map(|byte| format!("%{byte:02x}")));
    format!("file:{escaped}?readonly_shm=1").into()
}

/// Opens a plain folder's database as the library does, with its locks and its checksums.
#[doc(hidden)]
pub fn connect(file: &Path) -> Result<Connection> {
    connect_with(file, |_| {})
}

/// The same, where `prepare` comes before any page is read.
pub(super) fn connect_with(file: &Path, prepare: fn(&Connection)) -> Result<Connection> {
    file_locks::isolate(file);
    let flags = OpenFlags::default() - OpenFlags::SQLITE_OPEN_CREATE;
    let mut connection = Connection::open_with_flags_and_vfs(file, flags, checksums::vfs())?;
    prepare(&connection);
    connection.busy_handler(Some(wait_while_busy))?;
    // On Apple's systems an ordinary sync leaves the data in the drive's cache. Others ignore this.
    connection.pragma_update(None, "fullfsync", true)?;
    Ok(connection)
}

/// Returns the mode that the database then has, in lower case.
pub(super) fn set_journal_mode(connection: &Connection, mode: &str) -> Result<String> {
    // SQLite commits the change only after it has given its answer, so that error comes last.
    let pragma = format!("PRAGMA journal_mode = {mode}");
    let mut statement = connection.prepare(&pragma)?;
    let answers = statement.query_map([], |row| row.get::<_, String>(0))?;
    Ok(answers.collect::<Result<_, _>>()?)
}

fn open_original(path: &Path) -> io::Result<Arc<File>> {
    let (wanted, mut originals) = (fs::metadata(path)?, ORIGINALS.lock());
    let is_wanted = |file: &&Arc<File>| {
        file.metadata()
            .is_ok_and(|it| (it.dev(), it.ino()) == (wanted.dev(), wanted.ino()))
    };
    if let Some(file) = originals.iter().find(is_wanted) {
        return Ok(file.clone());
    }
    let file = Arc::new(File::open(path)?);
    originals.push(file.clone());
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sync_of_a_plain_database_asks_the_drive_to_empty_its_cache() {
        let folder = tempfile::tempdir().unwrap();
        let files = layout::Files::open(folder.path(), None).unwrap().shared();
        let connection = files.open(0).unwrap().unwrap();
        let is_on = connection.pragma_query_value(None, "fullfsync", |row| row.get(0));
        assert_eq!(is_on, Ok(true));
    }
}
