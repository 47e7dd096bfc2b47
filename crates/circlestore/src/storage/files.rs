//! Where a device's database lives. Each platform has its own kind of file, and the rest of the
//! library sees only this.

use std::sync::Arc;

use rusqlite::Connection;

use crate::Result;

/// The numbered database files of one device.
///
/// A device starts in number 0. A large load makes the next number as a *staging copy*, fills it,
/// and then marks the old file as replaced, in an ordinary commit. So no file is ever renamed, and
/// an implementation needs to know nothing of loads.
pub trait DatabaseFiles: Send + Sync {
    /// The numbers that exist, lowest first.
    fn numbers(&self) -> Result<Vec<u64>>;

    /// Connects to a database, unless it does not exist. Number 0 is created if none does.
    fn open(&self, number: u64) -> Result<Option<Connection>>;

    /// The same for a replaced database that is kept for an outdated app. It is written while the one in use has its write
    /// lock, so the two must not share a lock.
    fn open_old_copy(&self, number: u64) -> Result<Option<Connection>> {
        self.open(number)
    }

    /// Starts to make `number + 1`, which does not exist, as a copy of `number`.
    ///
    /// `original` is connected to `number` and is in no transaction. Commits go on while the copy
    /// is made. It must hold the state after some one commit, no earlier than the latest so far.
    fn start_copy(&self, original: &Connection, number: u64) -> Result<Box<dyn FileCopy>>;

    /// Deletes a database and its log. This process has closed it, but others may have it open.
    /// Their connections go on reading it, or fail as `SQLITE_IOERR_VNODE`.
    fn remove(&self, number: u64) -> Result<()>;

    /// Deletes what a crash may have left beside the databases. It can hold rows and keys, and no
    /// purge would reach it.
    fn remove_leftovers(&self) -> Result<()> {
        Ok(())
    }

    /// Whether a database is known to have been switched in. A backup of the one before it may still
    /// claim it as a staging copy.
    fn has_been_in_use(&self, _number: u64) -> Result<bool> {
        Ok(false)
    }

    /// A number that changes whenever any process writes to a database, even before it commits.
    fn write_mark(&self, _number: u64) -> Option<u64> {
        None
    }

    /// Whether another program could delete a write-ahead log, so that [`Self::note_durable_commit`] is worth calling.
    fn keeps_commit_counts(&self) -> bool {
        false
    }

    /// Follows a durable commit, with the database's count before and after it.
    fn note_durable_commit(&self, _: &Connection, _counts: std::ops::Range<super::CommitCount>) {}

    /// Looks for damage in a staging copy that SQLite's own check would miss.
    fn check_copy(&self, _number: u64) -> Result<()> {
        Ok(())
    }

    /// Whether [`Self::check_copy`] authenticates all that a copy has of its own, so that SQLite's
    /// check is not needed.
    fn finds_all_damage(&self) -> bool {
        false
    }

    /// Whether a copy costs next to nothing. If not, a load must be larger to be worth one.
    fn is_copy_free(&self) -> bool {
        false
    }

    /// Whether SQLite has temporary files, and they are no easier to read than the databases.
    /// Otherwise a load sorts in memory, and a large write holds there each page that it changes.
    fn may_use_temporary_files(&self) -> bool {
        false
    }

    /// Whether those of any other connection are no easier to read either.
    fn may_use_plain_temporary_files(&self) -> bool {
        false
    }

    /// How many bytes the disk has free once a database of this `size` is all in its file, if it can tell.
    fn room_beside(&self, _number: u64, _size: u64) -> Option<u64> {
        self.append_only()?.free_bytes()
    }

    /// These files again, if they keep old versions of their pages.
    fn append_only(&self) -> Option<&dyn AppendOnlyFiles> {
        None
    }
}

/// Files that overwrite nothing. Only a *merge*, which writes the live pages anew, gives their room
/// back, and ends a purge.
pub trait AppendOnlyFiles {
    /// Measures the files.
    fn merge_need(&self) -> Result<MergeNeed>;

    /// How many more bytes the disk has room for, if it can tell.
    fn free_bytes(&self) -> Option<u64>;

    /// Goes on with a merge that was interrupted, or else starts one with this label.
    fn resume_or_start_merge(&self, label: u64) -> Result<Box<dyn FileMerge>>;
}

/// How much [`AppendOnlyFiles`] would gain from a merge, and what one would cost.
#[derive(Debug, Clone, Copy)]
pub struct MergeNeed {
    /// It is worth making in the background.
    pub is_due: bool,
    /// It is worth making a sync wait for.
    pub is_overdue: bool,
    /// About how much it would write.
    pub bytes: u64,
}

/// A merge under way, beside readers and writers. Dropping it keeps most of its progress.
pub trait FileMerge: Send {
    /// Does some more, for no longer than syncing may pause. True once nothing is left of what had
    /// been overwritten or removed when it first started.
    fn advance(&mut self) -> Result<bool>;

    /// What it was given when it first started.
    fn label(&self) -> u64;

    /// Gives it up, and frees the room that it has taken.
    fn abandon(self: Box<Self>);
}

/// A copy in the making. Dropping it leaves a file that [`DatabaseFiles::remove`] clears away.
pub trait FileCopy: Send {
    /// Copies some more, for no longer than syncing may pause. True once the copy is whole and
    /// durable.
    fn advance(&mut self) -> Result<bool>;
}

/// What a device keeps its database in.
pub enum Storage {
    /// One connection, whose journal mode the caller has set. With nowhere to put a staging copy,
    /// every load runs in place, however long that holds up the app.
    Connection(Connection),
    /// Files that can be copied.
    Files(Arc<dyn DatabaseFiles>),
}

impl From<Connection> for Storage {
    fn from(connection: Connection) -> Self {
        Self::Connection(connection)
    }
}

impl<F: DatabaseFiles + 'static> From<Arc<F>> for Storage {
    fn from(files: Arc<F>) -> Self {
        Self::Files(files)
    }
}

/// The file name of a numbered database, for an implementation that has names.
pub fn database_name(number: u64) -> String {
    match number {
        0 => "circlestore.db".to_owned(),
        later => format!("circlestore.db.{later}"),
    }
}

/// The inverse of [`database_name`].
pub fn database_number(name: &str) -> Option<u64> {
    let suffix = name.strip_prefix("circlestore.db")?;
    let number = suffix
        .strip_prefix('.')
        .map_or(Some(0), |it| it.parse().ok())?;
    (database_name(number) == name).then_some(number)
}

/// Tells the other processes that share the files of each commit.
pub(crate) trait CommitNews: Send + Sync {
    /// Says that a commit begins. Dropping the result says that it is over.
    fn begin_commit(&self) -> Box<dyn Send + '_>;

    /// Whether no process that is alive has a commit under way. It is false if there is no telling.
    fn is_nobody_committing(&self) -> bool;
}

/// Whether SQLite can make temporary files in this process. A container may have no folder for them, and on Android
/// SQLite is built to keep them in memory whatever it is told.
#[cfg(feature = "native")]
pub(crate) fn has_temporary_files() -> bool {
    static HAS: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {
        // A database without a name moves to a temporary file once it outgrows its cache.
        let fill = "PRAGMA temp_store = FILE; ATTACH '' AS probe; PRAGMA probe.cache_size = 1;
            CREATE TABLE probe.t AS SELECT zeroblob(65536)";
        let probe = || Connection::open_in_memory()?.execute_batch(fill);
        !cfg!(target_os = "android") && probe().is_ok()
    });
    *HAS
}
