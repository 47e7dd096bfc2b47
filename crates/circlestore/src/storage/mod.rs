//! A device's one SQLite database. Rows, outbox, keys and cursors change in the same transactions,
//! so a crash at any point leaves them in step, and a second process sees them in step.

pub(crate) mod age_clock;
mod awaited;
pub(crate) mod busy;
pub(crate) mod cancelled_adds;
mod checkpoint_state;
mod code_seed;
mod commit_count;
mod conversions;
mod descriptions;
mod directory;
mod dormancy;
mod enrolment;
mod failed_commits;
pub(crate) mod file_store;
mod files;
mod footprint_index;
pub(crate) mod free_pages;
mod full_disk;
pub(crate) mod handovers;
pub(crate) mod held_over;
pub(crate) mod identity;
pub(crate) mod in_use;
mod item;
pub(crate) mod late_writes;
pub(crate) mod lost_changes;
pub(crate) mod lost_migrations;
pub(crate) mod returned_sums;

mod keys;
mod killed_commits;
mod lanes;
pub(crate) mod later_writes;
pub(crate) mod merges;
pub(crate) mod missing_authors;
pub(crate) mod names;
mod new_code;
pub(crate) mod old_copy;
pub(crate) mod outbox;
mod overlay;
pub(crate) mod overtaken;
pub(crate) mod people;
pub(crate) mod places;
pub(crate) mod questioned;
pub(crate) mod rebase;
pub(crate) mod reopenings;
pub(crate) mod restart_records;
pub(crate) mod retries;
pub(crate) mod sent_writes;
mod shared;

mod sql;
pub(crate) mod staging;
pub(crate) mod stamped_changes;
mod stored_undo;
pub(crate) mod suspension;
pub(crate) mod traces;
mod unapplied;
mod witnessed;
mod write_ids;

use std::sync::{Arc, Weak};

use circlestore_protocol::{
    Chain, Epoch, Identity, Position, PublicKeys, Stamp, StoreId, UserId, WriteId, message::Mark,
};
use circlestore_rows::{Entropy, ResultSet, Rows};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use self::{full_disk::Access, identity::IdentityHistory, old_copy::OldApp, overlay::Overlay};
use crate::{Error, Result};

#[cfg(feature = "encryption")]
pub(crate) use self::busy::wait_while_busy;
pub use self::checkpoint_state::CheckpointRules;
pub use self::commit_count::CommitCount;
#[cfg(feature = "native")]
pub(crate) use self::files::has_temporary_files;
pub use self::files::{
    AppendOnlyFiles, DatabaseFiles, FileCopy, FileMerge, MergeNeed, Storage, database_name,
    database_number,
};
pub(crate) use self::{
    awaited::{Awaited, AwaitedVerdicts},
    checkpoint_state::{CheckpointState, Due, OwnWrites, Schedule, SealedManifest},
    code_seed::CodeSeed,
    descriptions::{describe, kind_of},
    directory::Directory,
    dormancy::Dormancy,
    enrolment::Enrolment,
    files::CommitNews,
    identity::Successor,
    item::{Item, QueuedMigration, QueuedWrite, Task},
    keys::{FirstSchema, KeyTables},
    lanes::Lane,
    merges::MergeReason,
    new_code::{CodeHolder, NewCode},
    outbox::Outbox,
    shared::{LockedDatabase, SharedDatabase},
    sql::{Sql, parsed},
    witnessed::Agreed,
    write_ids::{IdCipher, OwnIds},
};
pub use self::{free_pages::prepare_new_database, in_use::open_database};

/// The layout of the tables and of the records in them, kept in SQLite's `user_version`.
pub(crate) const FORMAT: u32 = 9;

/// What an import was asked to do is kept under this name, as a hash.
pub(crate) const IMPORT_REQUEST: &str = "import request";
/// The name of the record that says how far a device must read the log again, such as to the end of a restored one.
const RESTORED_HEAD: &str = "restored head";
/// While the store is read again from its start, the position of the rows that stay in view.
pub(crate) const FORMER_ROWS_AT: &str = "former rows at";
/// See [`Database::withheld`].
pub(crate) const WITHHELD: &str = "withheld";
/// See [`crate::Device::synced_at`].
pub(crate) const SYNCED_AT: &str = "synced at";
/// The record by which the app asks the syncer to read the log again.
pub(crate) const RELOAD_ASKED: &str = "reload asked";
/// The record that hides the rows, after damage to some, until they have been loaded again.
pub(crate) const ROWS_DAMAGED: &str = "rows damaged";

/// SQLite visits every cached page at the end of a commit that split one, so a larger cache makes
/// live writes dearer.
const CACHE_KIB: i32 = 8 << 10;
const LOADING_CACHE_KIB: i32 = 16 << 10;

/// Who this device is.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Settings {
    pub store: StoreId,
    pub seed: Seed,
    pub relays: Vec<String>,
    pub enrolment: Option<Enrolment>,
}

/// The secret from which a device's keys derive.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Seed {
    Kept([u8; 32]),
    /// The device has been revoked, and keeps only its public keys.
    Erased(PublicKeys),
}

impl Seed {
    pub fn identity(self) -> Identity {
        match self {
            Self::Kept(seed) => Identity::from_seed(seed),
            Self::Erased(keys) => Identity::without_secrets(keys),
        }
    }
}

/// A founder keeps under this name that her store starts with consent turned off.
pub(crate) const WITHOUT_CONSENT: &str = "founded without consent";

/// How far this device has read the log.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReadProgress {
    pub user: Option<UserId>,
    pub roster: Mark,
    pub data: Mark,
    /// The store's chain of writes.
    pub chain: Chain,
    pub checkpoint_state: CheckpointState,
    /// The latest of this device's entries known to be in the log, with all those before it
    /// accounted for.
    pub last: Stamp,
    /// The highest sequence number among this device's writes that have been saved or rejected.
    pub write_sequence: u64,
    /// The latest time in the id of an item that has left the queue.
    pub latest_item_time: u64,
    pub ids: Option<OwnIds>,
    pub identity: IdentityHistory,
    /// The store's key that the data cursor is waiting for.
    pub missing: Option<Epoch>,
    pub revoked: bool,
    /// Where this device enrolled, and how many devices had before it, modulo 65,536. That number is
    /// part of each integer key that it makes. A store's first device has 0.
    pub device_number: (Position, u16),
    /// Set on the founder of a store that starts with so many rows, until they are in a checkpoint in
    /// the log.
    pub unpublished_rows: Option<u64>,
}

/// Whether a commit waits for the disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Durability {
    /// For what only this device has.
    Durable,
    /// For what the log can give again. A power cut may undo it, but never in part.
    Recomputable,
}

enum FileState {
    InUse,
    /// Another process has switched a staging copy in.
    Replaced,
}

/// The connection, and what is kept in memory in step with it. The other files of this folder work on
/// its parts, in a transaction that [`Self::write`] or [`Self::read`] has begun.
pub(crate) struct Database {
    rows: Rows,
    progress: ReadProgress,
    outbox: Outbox,
    overlay: Overlay,
    /// Alive while a syncer of this process is connected, and signs new writes as soon as they are
    /// made.
    sender: Weak<()>,
    may_use_temporary_files: bool,
    /// Tells the other processes that share a folder of each commit.
    commit_news: Option<Arc<dyn CommitNews>>,
    dormancy: Option<Arc<dyn Dormancy>>,
    /// The files that it is one of, and which one.
    files: Option<Arc<dyn DatabaseFiles>>,
    number: u64,
    /// How often the connection has been replaced. Each one counts its commits afresh.
    connections: u64,
    access: Access,
    has_log_index: bool,
    entropy: Arc<dyn Entropy>,
    stored_progress: ReadProgress,
    /// SQLite's `data_version` when the copies above were read. Another process's commit changes
    /// it.
    version: Option<i64>,
    /// The [version](Self::seen_version) when a query last found that it had missed nothing.
    in_step_at: Option<(u64, u32)>,
    /// The store whose device this was when it was first read.
    store: Option<StoreId>,
    durability: Option<Durability>,
    write_start: commit_count::WriteStart,
    is_loading: bool,
    /// A switch to a staging copy has failed, and its mark may still be in the write-ahead log.
    is_switch_in_doubt: bool,
    old_app: OldApp,
}

impl Database {
    pub fn open(storage: Storage, entropy: Arc<dyn Entropy>) -> Result<Self> {
        let ((number, connection), files) = match storage {
            Storage::Connection(connection) => ((0, connection), None),
            Storage::Files(files) => (open_database(&*files)?, Some(files)),
        };
        let format = |connection: &Connection| {
            connection.pragma_query_value(None, "user_version", |row| row.get(0))
        };
        // A process that was killed in mid-commit can leave a write that shows as pending and was
        // never synced. A checkpoint syncs it, and costs nothing after a clean close. A disk too
        // full for it must still be readable.
        let moved_log = connection.execute_batch("PRAGMA wal_checkpoint(PASSIVE)");
        let access = Access::of(&connection, moved_log)?;
        connection.pragma_update(None, "cache_size", -CACHE_KIB)?;
        let may_use_temporary_files = files
            .as_ref()
            .is_some_and(|it| it.may_use_temporary_files());
        // The app's statements run under a savepoint, whose journal has every page that they change. SQLite keeps
        // the first 64 kB of it in memory either way.
        let place = if may_use_temporary_files {
            "FILE"
        } else {
            "MEMORY"
        };
        connection.pragma_update(None, "temp_store", place)?;
        if format(&connection)? == 0 {
            prepare_new_database(&connection)?;
            connection.execute_batch("BEGIN IMMEDIATE")?;
            if format(&connection)? == 0 {
                connection.execute_batch(include_str!("tables.sql"))?;
                connection.pragma_update(None, "user_version", FORMAT)?;
                in_use::note_no_copy(&connection)?;
            }
            connection.execute_batch("COMMIT")?;
        }
        conversions::convert(&connection, FORMAT)?;
        match format(&connection)? {
            FORMAT => Ok(Self {
                has_log_index: access == Access::ReadAndWrite
                    && killed_commits::has_log_index(&connection)?,
                rows: Rows::open(connection, entropy.clone())?,
                may_use_temporary_files,
                files,
                number,
                connections: 0,
                access,
                entropy,
                progress: ReadProgress::default(),
                outbox: Outbox::default(),
                overlay: Overlay::default(),
                sender: Weak::new(),
                commit_news: None,
                dormancy: None,
                stored_progress: ReadProgress::default(),
                version: None,
                in_step_at: None,
                store: None,
                durability: None,
                write_start: commit_count::WriteStart::default(),
                is_loading: false,
                is_switch_in_doubt: false,
                old_app: OldApp::default(),
            }),
            older if older < FORMAT => Err(Error::OlderFormat(older)),
            newer => Err(Error::NewerFormat(newer)),
        }
    }

    /// Runs `work` in a transaction that holds the write lock.
    pub fn write<T>(
        &mut self,
        durability: Durability,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.begin_write(durability)?;
        self.finish(work)
    }

    /// Takes the write lock, for [`Self::finish`] to commit or [`Self::abandon_unfinished`] to give
    /// up.
    pub fn begin_write(&mut self, durability: Durability) -> Result<()> {
        self.begin(|database| {
            database.require_room()?;
            let mut can_discard = true;
            loop {
                database.set_durability(durability)?;
                database.rows.begin()?;
                if !(can_discard && database.has_open_commit()) {
                    return Ok(());
                }
                database.abandon();
                // The next try waits for the write lock, and so for whoever is discarding it.
                can_discard = database.discard_killed_commit().unwrap_or(true);
            }
        })?;
        self.write_start = self.write_start();
        Ok(())
    }

    /// Starts a transaction in the file that is in use, and takes in what other processes have done.
    fn begin(&mut self, start: impl Fn(&mut Self) -> Result<()>) -> Result<()> {
        self.abandon_unfinished();
        OldApp::end_write(self);
        self.begin_use()?;
        loop {
            let state = match start(self) {
                Ok(()) => self.refresh(),
                Err(error) if self.files.is_some() && in_use::is_removed(&error) => {
                    Ok(FileState::Replaced)
                }
                Err(error) => return Err(error),
            };
            match state {
                Ok(FileState::InUse) => return Ok(()),
                Ok(FileState::Replaced) => {
                    self.abandon();
                    self.follow_switch()?;
                }
                Err(error) => {
                    self.abandon();
                    return Err(error);
                }
            }
        }
    }

    fn set_durability(&mut self, durability: Durability) -> Result<()> {
        if self.durability != Some(durability) {
            let level = if durability == Durability::Durable {
                "FULL"
            } else {
                "NORMAL"
            };
            self.rows
                .connection()
                .pragma_update(None, "synchronous", level)?;
            self.durability = Some(durability);
        }
        Ok(())
    }

    /// While checkpoints load, SQLite has a larger cache.
    pub fn set_loading(&mut self, is_loading: bool) -> Result<()> {
        if self.is_loading != is_loading {
            let cache_kib = if is_loading {
                LOADING_CACHE_KIB
            } else {
                CACHE_KIB
            };
            self.rows
                .connection()
                .pragma_update(None, "cache_size", -cache_kib)?;
            self.is_loading = is_loading;
        }
        Ok(())
    }

    /// Changes to a rollback journal, with which new pages are written once and not twice. That suits
    /// one transaction that fills an empty database. Returns whether it had a write-ahead log, and has
    /// left it: SQLite refuses while another connection is open.
    pub fn leave_write_ahead_log(&mut self) -> Result<bool> {
        let mode = |pragma| self.select(pragma, [], |row| row.get::<_, String>(0));
        // A platform that lets SQLite make no files of its own may have no place for a journal either.
        let has_left = self.may_use_temporary_files
            && mode("PRAGMA journal_mode")? == ["wal"]
            && mode("PRAGMA journal_mode = DELETE").is_ok_and(|it| it == ["delete"]);
        self.has_log_index &= !has_left;
        Ok(has_left)
    }

    /// Changes back. The next opening does so too.
    pub fn use_write_ahead_log(&mut self) -> Result<()> {
        self.select("PRAGMA journal_mode = WAL", [], |_| Ok(()))?;
        // SQLite opens the log at its next read.
        self.select("PRAGMA user_version", [], |_| Ok(()))?;
        self.has_log_index = killed_commits::has_log_index(self.connection())?;
        Ok(())
    }

    /// Runs `work` on one snapshot, without the write lock.
    pub fn read<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.begin_read()?;
        self.finish(work)
    }

    pub fn begin_read(&mut self) -> Result<()> {
        self.begin(|database| {
            database.discard_killed_commit()?;
            Ok(database.rows.begin_read()?)
        })
    }

    /// Differs after any process has written to the files, where they can tell.
    #[cfg(feature = "native")]
    pub fn write_mark(&self) -> Option<u64> {
        self.files.as_ref()?.write_mark(self.number)
    }

    /// Differs after any commit that this connection has made or seen.
    pub fn seen_version(&self) -> Option<(u64, u32)> {
        self.rows.seen_version().map(|it| (self.connections, it))
    }

    /// Runs an app's query in the file that is in use, under the schema and the user that it has.
    ///
    /// Looking first whether another process has changed those would double the cost of a short query.
    /// So it looks afterwards, if the query saw a commit that is new to it, and then runs it again.
    fn query_in_use(
        &mut self,
        sql: &str,
        query: impl Fn(&mut Rows) -> circlestore_rows::Result<ResultSet>,
    ) -> Result<ResultSet> {
        self.abandon_unfinished();
        // A device gets its user once, so one that has been read stays true.
        if self.version.is_some() && self.progress.user.is_some() && !self.rows.is_outdated() {
            self.discard_killed_commit()?;
            let result = query(&mut self.rows);
            let seen = self.seen_version();
            let has_seen_nothing_new = result.is_ok() && seen.is_some() && seen == self.in_step_at;
            let is_replaced = || match in_use::is_replaced(self.connection()) {
                Err(error) if in_use::is_removed(&error) => Ok(true),
                known => known,
            };
            if has_seen_nothing_new
                || (!is_replaced()?
                    && self.rows.is_schema_current()?
                    && !suspension::is_suspended(self)?)
            {
                self.in_step_at = seen;
                return Ok(result?);
            }
        }
        self.read(|database| {
            suspension::check_query(database, sql)?;
            Ok(query(&mut database.rows)?)
        })
    }

    pub fn finish<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let result = work(self).and_then(|value| {
            let has_moved = self.progress != self.stored_progress;
            if has_moved {
                self.put("progress", &self.progress)?;
            }
            let may_differ = has_moved || self.rows.is_outdated();
            let is_outdated = may_differ.then(|| self.shows_older_rows()).transpose()?;
            // Until the commit has worked, the difference is what tells a rollback to read the
            // progress again.
            self.commit()?;
            if let Some(is_outdated) = is_outdated {
                self.stored_progress = self.progress.clone();
                self.rows.set_outdated(is_outdated);
            }
            Ok(value)
        });
        match &result {
            Ok(_) => self.outbox.committed(),
            Err(error) => {
                self.abandon();
                self.distrust_log_after(error);
            }
        }
        result
    }

    fn commit(&mut self) -> Result<()> {
        let state = self.rows.connection().transaction_state(None::<&str>)?;
        let has_written = state == rusqlite::TransactionState::Write;
        let news = self.commit_news.clone().filter(|_| has_written);
        let _committing = news.as_ref().map(|news| news.begin_commit());
        if has_written && self.durability == Some(Durability::Durable) {
            return self.commit_counted(Self::commit_with_mark);
        }
        Ok(self.rows.commit()?)
    }

    /// A panic in the app's closure leaves its transaction open.
    pub fn abandon_unfinished(&mut self) {
        if !self.rows.connection().is_autocommit() {
            self.abandon();
        }
    }

    fn abandon(&mut self) {
        OldApp::end_write(self);
        // SQLite has already rolled back if this fails, and the error that led here is the one to
        // report.
        let _ = self.rows.rollback();
        if self.outbox.has_changed()
            || self.overlay.has_writes_off()
            || self.progress != self.stored_progress
        {
            self.version = None;
        }
    }

    pub fn forget_version(&mut self) {
        self.version = None;
    }

    fn refresh(&mut self) -> Result<FileState> {
        let version = self
            .select("PRAGMA data_version", [], |row| row.get(0))?
            .pop();
        if version != self.version {
            self.version = None;
            if !self.old_app.is_old_copy && in_use::is_replaced(self.rows.connection())? {
                return Ok(FileState::Replaced);
            }
            // A newer library in another process may have converted the folder.
            match self.select("PRAGMA user_version", [], |row| row.get(0))?[..] {
                [newer] if newer > FORMAT => return Err(Error::NewerFormat(newer)),
                _ => {}
            }
            let store = self.settings()?.map(|settings| settings.store);
            if self.store.is_some() && self.store != store && !self.old_app.is_old_copy {
                return Err(Error::DeviceReplaced);
            }
            self.store = store;
            self.rows.ignore_changes();
            self.progress = self.get("progress")?.unwrap_or_default();
            self.rows.set_user(self.progress.user);
            self.rows.set_device_number(self.progress.device_number.1);
            self.stored_progress = self.progress.clone();
            let is_outdated = self.shows_older_rows()?;
            self.rows.set_outdated(is_outdated);
            outbox::load_outbox(self)?;
            OldApp::refresh(self)?;
            self.version = version;
        }
        Ok(FileState::InUse)
    }

    pub fn set_user(&mut self, user: UserId) {
        self.progress.user = Some(user);
        self.rows.set_user(Some(user));
    }

    /// Notes that the device reads the log again from its start, and how far it must get before the app may use it.
    pub fn begin_reading_again(&self, head: Position) -> Result<()> {
        self.put(RESTORED_HEAD, &head)
    }

    /// Keeps queries, writes and feeds from the rows until these are back at `shown`, where the app has seen them.
    pub fn hide_rows_before(&self, shown: Position) -> Result<()> {
        self.begin_reading_again(shown.max(self.get(RESTORED_HEAD)?.unwrap_or_default()))
    }

    /// Whether the rows in view [are older ones](Self::is_reading_again). A reload keeps its former rows in view instead,
    /// unless those are damaged.
    fn shows_older_rows(&self) -> Result<bool> {
        Ok(self.get::<()>(ROWS_DAMAGED)?.is_some()
            || self.is_reading_again()? && self.get(RESTORED_HEAD)? > Some(self.rows_position()?))
    }

    /// Whether queries wait for a position beyond `head`.
    pub fn waits_beyond(&mut self, head: Position) -> Result<bool> {
        Ok(self.rows.is_outdated() && self.read(|it| it.get(RESTORED_HEAD))? > Some(head))
    }

    /// Whether the rows are older than the app has seen, or than those of the backup that the relay was restored
    /// from. They may be as old as the store, so an answer or a write that rested on them would be wrong.
    pub fn is_reading_again(&self) -> Result<bool> {
        let head: Option<Position> = self.get(RESTORED_HEAD)?;
        Ok(!self.progress.revoked && head.is_some_and(|it| self.progress.data.position < it))
    }

    /// Where the rows in view stand. That is the data cursor, unless the store is being read again behind them,
    /// or its later writes are [withheld](Self::withheld).
    pub fn rows_position(&self) -> Result<Position> {
        match self.progress.data.position {
            Position::START => Ok(self.get(FORMER_ROWS_AT)?.unwrap_or_default()),
            cursor => Ok(self.withheld()?.map_or(cursor, |(position, _)| position)),
        }
    }

    /// If the device is on hold and has passed over writes: where its rows stand, and the key that the next write needs.
    pub fn withheld(&self) -> Result<Option<(Position, circlestore_protocol::Epoch)>> {
        self.get(WITHHELD)
    }

    pub fn user(&self) -> Result<UserId> {
        self.progress.user.ok_or(Error::NotJoined)
    }

    pub fn settings(&self) -> Result<Option<Settings>> {
        self.get("settings")
    }

    pub fn put_settings(&self, settings: &Settings) -> Result<()> {
        self.put("settings", settings)
    }

    /// Clears what an enrolment that never finished has left. Nobody may be syncing it.
    pub fn start_afresh(&mut self, settings: &Settings) -> Result<()> {
        self.store = Some(settings.store);
        self.rows.purge_all()?;
        self.clear(&[
            "_queue",
            "_undo_pieces",
            "_unapplied",
            "_finished",
            "_awaited",
            "_keys",
            "_rosters",
            "_held",
            "_authors",
        ])?;
        self.clear(&["_transfers", "_chunks", "_tails"])?;
        self.clear(&["_sent_writes", "_stamped_changes"])?;
        self.directory().clear()?;
        self.forget(IMPORT_REQUEST)?;
        self.forget(outbox::LAST_SEQ)?;
        self.progress = ReadProgress::default();
        outbox::load_outbox(self)?;
        self.put_settings(settings)
    }

    /// Has other processes told of each commit from now on.
    #[cfg(feature = "native")]
    pub fn set_commit_news(&mut self, news: Arc<dyn CommitNews>) {
        self.commit_news = Some(news);
    }

    pub fn keys(&self) -> KeyTables<'_> {
        KeyTables::of(self.connection())
    }

    /// The time of day by this device's clock.
    pub fn unix_ms(&self) -> u64 {
        self.entropy.unix_ms()
    }

    pub fn directory(&self) -> Directory<'_> {
        Directory::of(self.connection())
    }

    pub fn awaited(&self) -> AwaitedVerdicts<'_> {
        AwaitedVerdicts::of(self.connection())
    }

    /// Goes on to the file that another process has switched in.
    fn follow_switch(&mut self) -> Result<()> {
        let opened = in_use::open_from(&**self.files()?, self.number + 1)?;
        self.take_connection(opened)
    }

    fn take_connection(&mut self, (number, connection): (u64, Connection)) -> Result<()> {
        let mut next = Self::open(connection.into(), self.entropy.clone())?;
        self.exchange_connections(&mut next);
        self.number = number;
        Ok(())
    }

    /// The app does not see its connection change, so its counters go along.
    fn exchange_rows(&mut self, other: &mut Rows) {
        std::mem::swap(&mut self.rows, other);
        self.rows.learn_abandoned_migrations(other);
        self.rows
            .replace_counters(other.replace_counters(Default::default()));
        self.connections += 1;
    }

    fn exchange_connections(&mut self, other: &mut Self) {
        self.exchange_rows(&mut other.rows);
        std::mem::swap(&mut self.access, &mut other.access);
        std::mem::swap(&mut self.has_log_index, &mut other.has_log_index);
        std::mem::swap(&mut self.version, &mut other.version);
        std::mem::swap(&mut self.durability, &mut other.durability);
        std::mem::swap(&mut self.is_loading, &mut other.is_loading);
    }

    pub(crate) fn files(&self) -> Result<&Arc<dyn DatabaseFiles>> {
        let none = || Error::NoDevice("a connection with no other files".into());
        self.files.as_ref().ok_or_else(none)
    }

    fn is_append_only(&self) -> bool {
        self.files
            .as_ref()
            .is_some_and(|it| it.append_only().is_some())
    }

    /// The id for the next item. Call it in the transaction that queues the item.
    pub fn next_id(&self, unix_ms: u64, random: u64) -> WriteId {
        let Some(ids) = self.progress.ids else {
            return WriteId(random.to_le_bytes());
        };
        ids.cipher.id_after(self.latest_time(), unix_ms, random)
    }

    fn latest_time(&self) -> u64 {
        let queued = self.outbox.items().back();
        let queued = queued.map_or(0, |item| self.time_of(item));
        queued.max(self.progress.latest_item_time)
    }

    /// Whether an id that is about to be queued is later than all before it.
    fn is_latest(&self, id: WriteId) -> bool {
        (self.progress.ids).is_none_or(|ids| ids.cipher.time(id) > self.latest_time())
    }

    /// When one of this device's items was made, or 0 if its id does not say.
    pub fn time_of(&self, item: &Item) -> u64 {
        let ids = self.progress.ids.filter(|ids| item.seq > ids.after);
        ids.map_or(0, |ids| ids.cipher.time(item.id))
    }

    /// The same as a time of day.
    pub fn unix_ms_of(&self, item: &Item) -> u64 {
        self.time_of(item) / write_ids::TICKS_A_MS
    }

    /// When a write was made, by this device or by a copy of it.
    pub fn time_of_write(&self, id: WriteId) -> u64 {
        self.progress.ids.map_or(0, |ids| ids.cipher.time(id))
    }

    pub fn rows(&self) -> &Rows {
        &self.rows
    }

    pub fn rows_mut(&mut self) -> &mut Rows {
        &mut self.rows
    }

    pub fn progress(&self) -> &ReadProgress {
        &self.progress
    }

    /// Changes are stored with the open transaction, and undone with it.
    pub fn progress_mut(&mut self) -> &mut ReadProgress {
        &mut self.progress
    }

    /// Only this folder changes it, since its table and the app's rows must change with it.
    pub fn outbox(&self) -> &Outbox {
        &self.outbox
    }

    /// From now on the ids of new items hold their time.
    pub fn start_timing_ids(&mut self, cipher: IdCipher) {
        let after = self.outbox.last_seq();
        self.progress.ids = Some(OwnIds { cipher, after });
    }

    /// New writes count as signed for as long as `sender` is alive.
    pub fn watch_sender(&mut self, sender: Weak<()>) {
        self.sender = sender;
    }
}

impl Sql for Database {
    fn connection(&self) -> &Connection {
        self.rows.connection()
    }
}

#[cfg(all(test, feature = "native"))]
mod tests {
    use super::*;
    use crate::SystemEntropy;

    #[test]
    fn a_database_of_another_format_is_refused_by_name() {
        for (format, name) in [(1, "OlderFormat"), (FORMAT + 1, "NewerFormat")] {
            let connection = Connection::open_in_memory().unwrap();
            connection
                .pragma_update(None, "user_version", format)
                .unwrap();
            let error = Database::open(connection.into(), Arc::new(SystemEntropy)).err();
            assert_eq!(error.map(|error| error.name()), Some(name));
        }
    }
}
