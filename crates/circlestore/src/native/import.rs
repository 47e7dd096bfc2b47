//! Creating a store from an existing SQLite database.
//!
//! The rows are copied and checked in one transaction, before any relay hears of the store. They are
//! this device's confirmed state from the start. Its first sync publishes them as a full checkpoint,
//! and sends nothing from the outbox until that is in the log, so no other device can join a store
//! that lacks them.

use std::{
    fs,
    ops::ControlFlow,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::SystemTime,
};

use circlestore_protocol::{Hash, codec::digest};
use circlestore_rows::{
    CopiedDigest, Entropy, ExistingDatabase, RowBatch, RowCopy, Rows, schema::Schema,
};
use rusqlite::{Connection, OpenFlags};

use super::{Folder, Options, SystemEntropy, file_locks, link::Dialer};
use crate::{
    Device, Error, NewStore, Result,
    api::enrolment::OtherSyncer,
    storage::{Database, IMPORT_REQUEST, Sql},
};

/// How many batches may wait between two stages of a copy.
const WAITING_BATCHES: usize = 4;
/// Hashing a row can take twice as long as inserting it.
const HASHING_THREADS: usize = 3;

/// How far the copy of an existing database has come. Once all its rows are copied, indexes are built
/// and references checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CopyProgress {
    /// The rows that have been copied.
    pub rows: u64,
    /// All that there are.
    pub total_rows: u64,
}

fn with_schema(new: &NewStore, source: &ExistingDatabase) -> Result<NewStore> {
    let mut new = new.clone();
    if new.schema.is_empty() {
        new.schema = source.schema()?;
    }
    Ok(new)
}

/// A hash that is the same only for the same store from a file that has not changed.
fn request(new: &NewStore, from: &Path) -> Result<Hash> {
    let failed = |source| Error::Io {
        path: from.into(),
        source,
    };
    let from = fs::canonicalize(from).map_err(failed)?;
    // Reading a database can leave an empty log beside it.
    let state = |file: &Path| -> Option<(u64, SystemTime)> {
        let metadata = fs::metadata(file).ok().filter(|it| it.len() > 0)?;
        Some((metadata.len(), metadata.modified().ok()?))
    };
    let files = format!("{:?}", (&from, state(&from), state(&log_of(&from))));
    let store = (&new.relays, &new.schema, &new.user, &new.token);
    Ok(digest("import request", &(files, store)))
}

fn log_of(database: &Path) -> PathBuf {
    let mut name = database.as_os_str().to_owned();
    name.push("-wal");
    name.into()
}

fn open_source(from: &Path) -> Result<ExistingDatabase> {
    let open = |name: &Path, flags| {
        let flags = flags | OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let connection = Connection::open_with_flags(name, flags);
        let connection = connection.map_err(circlestore_rows::Error::UnreadableSource)?;
        require_whole_pages(&connection, from)
            .map_err(circlestore_rows::Error::UnreadableSource)?;
        ExistingDatabase::new(connection)
    };
    // No absolute path can be taken for a URI.
    let from = fs::canonicalize(from).unwrap_or_else(|_| from.into());
    file_locks::isolate(&from);
    let error = match open(&from, OpenFlags::empty()) {
        Ok(source) => return Ok(source),
        Err(error) => error,
    };
    // SQLite cannot read a database in WAL mode without creating files beside it, unless it is told
    // that nobody is writing. That is so if there is no log, and none can be made.
    let cannot_create = matches!(&error, circlestore_rows::Error::UnreadableSource(it)
    if it.sqlite_extended_error_code().is_some_and(|code| {
        [rusqlite::ffi::SQLITE_CANTOPEN, rusqlite::ffi::SQLITE_READONLY_DIRECTORY].contains(&code)
    }));
    match url::Url::from_file_path(&from) {
        Ok(url) if cannot_create && log_of(&from).try_exists().is_ok_and(|it| !it) => {
            let name = format!("{url}?immutable=1");
            Ok(open(name.as_ref(), OpenFlags::SQLITE_OPEN_URI)?)
        }
        _ => Err(error.into()),
    }
}

/// SQLite reads zeros for the end of a page that has been cut short.
fn require_whole_pages(source: &Connection, file: &Path) -> rusqlite::Result<()> {
    let page: u32 = source.pragma_query_value(None, "page_size", |row| row.get(0))?;
    match fs::metadata(file) {
        Ok(it) if it.len() % u64::from(page) != 0 => Err(rusqlite::Error::SqliteFailure(
            rusqlite::ffi::Error::new(rusqlite::ffi::SQLITE_CORRUPT),
            Some("the file ends inside a page, so it has been cut short or is no database".into()),
        )),
        _ => Ok(()),
    }
}

/// Whether the database is the outcome of the same request, and the app has made nothing of it since.
fn has_only_begun(database: &Database, request: Hash) -> Result<bool> {
    Ok(database.get(IMPORT_REQUEST)? == Some(request) && !database.outbox().has_ever_had_items())
}

fn fill(
    database: &mut Database,
    source: ExistingDatabase,
    report: impl FnMut(CopyProgress),
) -> Result<()> {
    let rows = copy(database.rows_mut(), source, report)?;
    database.progress_mut().unpublished_rows = Some(rows);
    crate::storage::file_store::mentions::note_import(database)
}

/// One thread reads and others hash, while this one writes. Returns how many rows there were.
fn copy(
    rows: &mut Rows,
    source: ExistingDatabase,
    mut report: impl FnMut(CopyProgress),
) -> Result<u64> {
    let (copy, plan) = RowCopy::begin(rows, &source)?;
    let mut shares = [(); HASHING_THREADS].map(|()| CopiedDigest::new(&plan));
    let mut progress = CopyProgress {
        rows: 0,
        total_rows: plan.rows(),
    };
    report(progress);
    let (read, to_insert) = mpsc::sync_channel(WAITING_BATCHES);
    thread::scope(|scope| {
        let reader = scope.spawn(move || {
            source.read(&plan, |batch| match read.send(batch) {
                Ok(()) => ControlFlow::Continue(()),
                Err(_) => ControlFlow::Break(()),
            })
        });
        // Each channel closes when this closure ends, however it does, and that ends the threads.
        let hashers = shares.each_mut().map(|share| {
            let (hasher, to_hash) = mpsc::sync_channel::<RowBatch>(WAITING_BATCHES);
            scope.spawn(move || to_hash.into_iter().for_each(|batch| share.add(&batch)));
            hasher
        });
        for (mut batch, hasher) in to_insert.into_iter().zip(hashers.iter().cycle()) {
            copy.insert(rows, &mut batch)?;
            progress.rows += batch.row_count() as u64;
            report(progress);
            // If that thread has panicked, the scope passes it on.
            let _ = hasher.send(batch);
        }
        let outcome = reader.join();
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })?;
    copy.finish(rows, &shares)?;
    Ok(progress.rows)
}

/// Does the work of [`Device::prepare_import`].
pub(super) fn prepare_import(
    path: &Path,
    new: &NewStore,
    from: &Path,
    options: Options,
    report: impl FnMut(CopyProgress),
) -> Result<Device> {
    Dialer::new(&new.relays, &options)?;
    let request = request(new, from)?;
    let source = open_source(from)?;
    let new = with_schema(new, &source)?;
    Schema::check_new(&new.schema)?;
    let folder = Folder::open(path, options, true)?;
    if let Ok(earlier) = Device::open_in(folder.files(), Arc::new(SystemEntropy))
        && earlier.lock().read(|it| has_only_begun(it, request))?
    {
        return earlier.at_home(folder);
    }
    let device = folder.make_device(|syncer| {
        let entropy = Arc::new(SystemEntropy);
        Device::found_in(syncer, folder.files(), entropy, &new, true, |it| {
            it.database.put(IMPORT_REQUEST, &request)?;
            fill(it.database, source, report)
        })
    })?;
    device.at_home(folder)
}

/// Does the work of [`Device::import_in`].
pub(super) fn import_in(
    storage: impl Into<crate::Storage>,
    entropy: Arc<dyn Entropy>,
    new: &NewStore,
    from: Connection,
) -> Result<Device> {
    let source = ExistingDatabase::new(from)?;
    let new = with_schema(new, &source)?;
    Device::found_in(OtherSyncer::Excluded, storage, entropy, &new, true, |it| {
        fill(it.database, source, |_| {})
    })
}
