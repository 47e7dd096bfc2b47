//! One device's rows, over one SQLite connection, and its transactions.
//!
//! [`Rows`] owns all the crate's state, and only this folder can see its fields. `entry_points`
//! lends each of the other folders what it needs. The other files hold the steps that change
//! several parts at once: installing or migrating a schema, purging, scrubbing, and keeping local
//! tables in step.

use std::{collections::BTreeSet, sync::Arc};

use rusqlite::{Connection, TransactionState, config::DbConfig, ffi};

use crate::{
    Entropy, Result,
    capture::Sandbox,
    dialect::{self, Purpose},
    fold::FoldState,
    local::{LocalEdits, LocalTables, Searches},
    schema::{SchemaChecker, clock},
    state::{
        self, catalog::Catalog, changes::Changes, digest::Digests, imposters::Imposters,
        index_edits::UnsortedEdits, sequences::UnsavedCounts, tables::Tables,
    },
};

mod budget;
mod entry_points;
mod feeds;
mod install;
mod local;
mod migration;
mod migration_size;
mod purge;
mod queued_migrations;
mod refused_triggers;
pub(crate) mod rows_read;
mod scrub;
mod soundness;
mod strangers;
mod strays;
mod unused_bytes;

/// Room for a few statements for each table, and the app's own.
const CACHED_STATEMENTS: usize = 1024;

/// The app's tables: the confirmed state, with this device's undecided writes on top.
///
/// Whatever changes something runs between [`begin`](Self::begin) and [`commit`](Self::commit).
/// Digests are held in memory until the commit, so never take a fold back with a savepoint of your
/// own.
pub struct Rows {
    connection: Connection,
    sandbox: Sandbox,
    entropy: Arc<dyn Entropy>,
    catalog: Arc<Catalog>,
    /// SQLite's counter when the catalog was loaded. `None` while a change to the schema is
    /// uncommitted.
    schema_version: Option<i64>,
    /// How many rows the connection had changed when its transaction began, until the schema changes.
    changes_at_begin: Option<u64>,
    checker: SchemaChecker,
    queued_migrations: Option<queued_migrations::QueuedMigrations>,
    /// The migrations that have been stopped for their cost, each as a hash of it and of the store
    /// that it met.
    abandoned_migrations: BTreeSet<[u8; 32]>,
    digests: Digests,
    changes: Changes,
    counts: UnsavedCounts,
    index_edits: UnsortedEdits,
    imposters: Imposters,
    fold: FoldState,
    local_edits: LocalEdits,
    /// Whether no app reads this database, so that a circle may still lag at a commit.
    is_staging_copy: bool,
    local_tables: LocalTables,
    searches: Searches,
}

impl Rows {
    /// The tables of this crate that the app's writes change for good, and that no log gives again.
    pub const LASTING_TABLES: [&str; 2] = ["circlestore__last_ticks", "circlestore__kept_rowids"];

    /// Takes over a connection, to a new database or to one that was used before.
    pub fn open(mut connection: Connection, entropy: Arc<dyn Entropy>) -> Result<Self> {
        dialect::require_supported()?;
        dialect::pin(&connection, Purpose::Device)?;
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true)?;
        // Always, since a later purge must not find old versions of its rows in free pages.
        connection.pragma_update(None, "secure_delete", true)?;
        connection.set_prepared_statement_cache_capacity(CACHED_STATEMENTS);
        clock::register(&connection)?;
        let sandbox = Sandbox::install(&mut connection, entropy.clone())?;
        state::create_tables(&connection)?;
        let mut rows = Self {
            connection,
            sandbox,
            entropy,
            catalog: Arc::default(),
            schema_version: None,
            changes_at_begin: None,
            checker: SchemaChecker::default(),
            queued_migrations: None,
            abandoned_migrations: BTreeSet::new(),
            digests: Digests::default(),
            changes: Changes::default(),
            counts: UnsavedCounts::default(),
            index_edits: UnsortedEdits::default(),
            imposters: Imposters::default(),
            fold: FoldState::default(),
            local_edits: LocalEdits::default(),
            is_staging_copy: false,
            local_tables: LocalTables::default(),
            searches: Searches::default(),
        };
        rows.refresh_schema()?;
        Ok(rows)
    }

    /// The connection, outside the sandbox, for the caller's own `circlestore_*` tables.
    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    /// A number that changes with each commit by any connection, as of this connection's latest
    /// read. Asking for it reads nothing and takes no lock.
    pub fn seen_version(&self) -> Option<u32> {
        let mut version = 0_u32;
        // SAFETY: the connection is open, and this file control writes one unsigned int.
        #[allow(unsafe_code)]
        let code = unsafe {
            ffi::sqlite3_file_control(
                self.connection.handle(),
                c"main".as_ptr(),
                ffi::SQLITE_FCNTL_DATA_VERSION,
                (&raw mut version).cast(),
            )
        };
        (code == ffi::SQLITE_OK).then_some(version)
    }

    /// Says whether this database is a staging copy. No app reads one, so it may commit a circle
    /// that is behind the store. It cannot stop being one while it holds such a circle.
    pub fn set_staging_copy(&mut self, is_staging_copy: bool) -> Result<()> {
        if !is_staging_copy
            && self
                .fold
                .replays()
                .earliest_replay(&self.connection)?
                .is_some()
        {
            return Err(crate::Error::Damaged("record of a lagging circle"));
        }
        self.is_staging_copy = is_staging_copy;
        if is_staging_copy {
            self.fold.feed.begin_staging();
        }
        Ok(())
    }

    /// Takes the write lock, and picks up a schema that another process installed or migrated.
    pub fn begin(&mut self) -> Result<()> {
        if self.in_transaction() || self.connection.is_readonly("main")? {
            return self.begin_with("BEGIN IMMEDIATE");
        }
        // The same as `BEGIN IMMEDIATE`, except that a capture can roll back to the start and keep the lock.
        self.run("SAVEPOINT circlestore_transaction")?;
        let changes = self.connection.total_changes();
        if let Err(error) = self.begin_with("DELETE FROM circlestore__removed WHERE false") {
            if self.in_transaction() {
                self.run("ROLLBACK")?;
            }
            return Err(error);
        }
        self.changes_at_begin = Some(changes);
        Ok(())
    }

    /// Whether the transaction is one that [`begin`](Self::begin) began, and has changed nothing yet.
    fn is_transaction_empty(&self) -> bool {
        self.changes_at_begin == Some(self.connection.total_changes())
            && self.schema_version.is_some()
    }

    /// Starts a transaction that only reads, on one snapshot.
    pub fn begin_read(&mut self) -> Result<()> {
        self.begin_with("BEGIN")
    }

    fn begin_with(&mut self, statement: &str) -> Result<()> {
        self.run(statement)?;
        // SQLite may have rolled the last transaction back by itself, after an I/O error.
        self.drop_caches();
        self.forget_touches();
        let refreshed = self.refresh_schema();
        // An I/O error has ended the transaction already, and a failed rollback would hide that error.
        if refreshed.is_err() && self.in_transaction() {
            self.run("ROLLBACK")?;
        }
        refreshed
    }

    /// Makes the transaction durable. If that fails, it is rolled back.
    pub fn commit(&mut self) -> Result<()> {
        self.flush_and_commit()
            .or_else(|error| self.rollback().and(Err(error)))
    }

    /// Abandons the transaction, if there still is one.
    pub fn rollback(&mut self) -> Result<()> {
        self.drop_caches();
        if self.in_transaction() {
            self.run("ROLLBACK")?;
        }
        self.forget_imposters();
        if self.schema_version.is_none() {
            self.refresh_schema()?;
        }
        Ok(())
    }

    /// False also after an app's `OR ROLLBACK`, or an I/O error, has ended the transaction.
    pub fn in_transaction(&self) -> bool {
        state::in_transaction(&self.connection)
    }

    /// Picks up a schema that another process installed or migrated. It takes no write lock.
    pub fn refresh_schema(&mut self) -> Result<()> {
        let version = self.sqlite_schema_version()?;
        if self.schema_version != Some(version) {
            self.load_catalog()?;
            self.schema_version = Some(version);
        }
        Ok(())
    }

    /// Whether [`refresh_schema`](Self::refresh_schema) would find nothing new.
    pub fn is_schema_current(&self) -> Result<bool> {
        Ok(self.schema_version == Some(self.sqlite_schema_version()?))
    }

    /// Other connections learn of a change to the schema only from SQLite's counter, which a migration
    /// that only converts rows would not move.
    fn announce_schema_change(&self) -> Result<()> {
        let is_writing =
            self.connection.transaction_state(Some("main"))? == TransactionState::Write;
        if is_writing && self.schema_version.is_none() {
            let touch =
                "CREATE VIEW circlestore__changed AS SELECT 1; DROP VIEW circlestore__changed";
            self.connection.execute_batch(touch)?;
        }
        Ok(())
    }

    fn sqlite_schema_version(&self) -> Result<i64> {
        Ok(self
            .connection
            .prepare_cached("PRAGMA schema_version")?
            .query_row([], |row| row.get(0))?)
    }

    fn load_catalog(&mut self) -> Result<()> {
        self.changes_at_begin = None;
        self.ignore_changes();
        self.catalog = Arc::new(Catalog::load(&self.connection)?);
        self.sandbox.state().use_catalog(&self.catalog);
        self.local_tables = LocalTables::load(&self.connection)?;
        self.fold.feed.look_for_consumers(&self.connection)?;
        self.searches = Searches::load(&self.connection, &self.catalog, &self.sandbox.progress())?;
        let rows = self.searches.touches(self.catalog.schema());
        let text = self.searches.committed_text();
        // The schema can change in the middle of a transaction that has already touched rows.
        if self.sandbox.state().watch_for_searches(rows, text) {
            self.searches.mark_stale();
        }
        self.load_local_edits()
    }

    pub(crate) fn tables(&self) -> Tables<'_> {
        Tables::new(&self.connection, &self.catalog)
    }

    fn run(&self, sql: &str) -> Result<()> {
        state::run(&self.connection, sql)
    }

    /// Runs `work`, which only puts back or checks stored rows. A local table's CHECK may depend
    /// on the time, and need not hold any more.
    fn without_checks<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let pragma = "ignore_check_constraints";
        self.connection.pragma_update(None, pragma, true)?;
        let outcome = work(self);
        self.connection.pragma_update(None, pragma, false)?;
        outcome
    }

    fn drop_caches(&mut self) {
        self.changes_at_begin = None;
        self.digests = Digests::default();
        self.changes = Changes::default();
        self.counts = UnsavedCounts::default();
        self.index_edits = UnsortedEdits::default();
        self.fold.end_transaction();
        self.sandbox.stop_recording();
    }

    fn flush_and_commit(&mut self) -> Result<()> {
        if !self.in_transaction() {
            return Err(crate::Error::RolledBack);
        }
        if self.fold.replays().any_lagging() && !self.is_staging_copy {
            return Err(crate::Error::Damaged("record of a lagging circle"));
        }
        // The changes of an unfinished capture are in no write, so they must not become durable.
        self.abandon_capture()?;
        self.flush_records()?;
        self.level_searches()?;
        self.save_local_edits()?;
        self.announce_schema_change()?;
        self.run("COMMIT")
    }

    /// All that a commit does to the tables that [`Self::hash_of_records`] covers.
    fn flush_records(&mut self) -> Result<()> {
        self.digests.flush(&self.connection)?;
        (self.changes).flush(&self.connection, self.entropy.unix_ms())?;
        self.sequences().save()?;
        self.flush_feeds()?;
        self.index_edits.flush(&self.connection)?;
        self.fold.save_replays(&self.connection)?;
        let rowids = self.sandbox.state().take_rowids();
        rowids.restore(self.tables())
    }
}
