//! `last_insert_rowid()`, `changes()` and `total_changes()`, as they would be if only the app used
//! the connection.
//!
//! SQLite keeps one of each for a connection, and the library's own statements move all three. So
//! the app's values are kept here between its statements. While one runs, SQLite does the counting,
//! since only it knows when a trigger starts and ends. As in SQLite, no rollback takes a value
//! back.

use std::mem::replace;

use rusqlite::{Connection, ffi, functions::FunctionFlags};

use super::Sandbox;
use crate::{
    Result,
    schema::{Schema, TableId},
};

/// The app's three values.
pub(crate) struct Counters {
    sqlite: Handle,
    last_insert_rowid: i64,
    /// Its table, if that is a synced one whose rows other devices number otherwise.
    table_of_a_local_rowid: Option<TableId>,
    changes: i64,
    total_changes: i64,
    /// Whether the schema mentions `changes`, so that a trigger may call it.
    schema_reads_changes: bool,
    running: Option<Running>,
}

/// The same apart from any connection, which may be closed or replaced while the app's handle stays open.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct AppCounters {
    last_insert_rowid: i64,
    table_of_a_local_rowid: Option<TableId>,
    changes: i64,
    total_changes: i64,
}

/// The app's statement that is under way.
struct Running {
    /// SQLite's total when it began.
    total_before: i64,
    /// Whether SQLite's `changes()` was the app's when it began, and so is right inside its
    /// triggers too.
    sqlite_is_in_step: bool,
    /// The rowid of the last row that it inserted itself, and not through a trigger.
    inserted: Option<i64>,
}

/// What one statement did.
pub(super) struct Counted {
    pub changes: u64,
    /// If it inserted a row itself, the rowid of the last one, unless that number is only this device's.
    pub inserted: Option<Option<i64>>,
}

impl Counters {
    pub(super) fn new(connection: &Connection) -> Self {
        Self {
            sqlite: Handle::of(connection),
            last_insert_rowid: 0,
            table_of_a_local_rowid: None,
            changes: 0,
            total_changes: 0,
            schema_reads_changes: false,
            running: None,
        }
    }

    fn replace(&mut self, new: AppCounters) -> AppCounters {
        AppCounters {
            last_insert_rowid: replace(&mut self.last_insert_rowid, new.last_insert_rowid),
            table_of_a_local_rowid: replace(
                &mut self.table_of_a_local_rowid,
                new.table_of_a_local_rowid,
            ),
            changes: replace(&mut self.changes, new.changes),
            total_changes: replace(&mut self.total_changes, new.total_changes),
        }
    }

    pub(crate) fn use_schema(&mut self, schema: &Schema) {
        let mentions = |sql: &String| {
            sql.as_bytes()
                .windows(7)
                .any(|it| it.eq_ignore_ascii_case(b"changes"))
        };
        self.schema_reads_changes = schema.install_sql().iter().any(mentions);
    }

    /// The app's statement, or a trigger `depth` levels below it, is inserting a row that has a rowid.
    pub(super) fn note_insert(&mut self, rowid: i64, local_to: Option<TableId>, depth: i32) {
        if let Some(running) = self.running.as_mut().filter(|_| depth == 0) {
            running.inserted = Some(rowid);
            self.table_of_a_local_rowid = local_to;
        }
    }

    /// So much has been added to each rowid of this table.
    pub(super) fn follow_moved_rowids(&mut self, table: TableId, added: i64) {
        if self.table_of_a_local_rowid == Some(table) && self.last_insert_rowid < added {
            self.last_insert_rowid += added;
        }
    }

    pub(super) fn table_of_a_local_rowid(&self) -> Option<TableId> {
        self.table_of_a_local_rowid
    }

    /// As in SQLite, the rows that delete actions change are in the total alone.
    pub(super) fn add_to_total(&mut self, changes: u64) {
        self.total_changes += changes.cast_signed();
    }

    fn changes(&self) -> i64 {
        match &self.running {
            Some(Running {
                sqlite_is_in_step: false,
                ..
            }) => self.changes,
            Some(Running {
                sqlite_is_in_step: true,
                ..
            })
            | None => self.sqlite.changes(),
        }
    }

    fn total_changes(&self) -> i64 {
        match &self.running {
            Some(running) => {
                self.total_changes + self.sqlite.total_changes() - running.total_before
            }
            None => self.sqlite.total_changes(),
        }
    }

    fn begin(&mut self) {
        self.sqlite.set_last_insert_rowid(self.last_insert_rowid);
        self.running = Some(Running {
            total_before: self.sqlite.total_changes(),
            sqlite_is_in_step: self.sqlite.changes() == self.changes,
            inserted: None,
        });
    }

    fn end(&mut self, writes: bool) -> Counted {
        self.total_changes = self.total_changes();
        self.last_insert_rowid = self.sqlite.last_insert_rowid();
        if writes {
            self.changes = self.sqlite.changes();
        }
        let changes = if writes {
            self.changes.cast_unsigned()
        } else {
            0
        };
        Counted {
            changes,
            inserted: (self.running.take().and_then(|running| running.inserted))
                .map(|it| self.table_of_a_local_rowid.is_none().then_some(it)),
        }
    }
}

impl Sandbox {
    pub(crate) fn replace_counters(&self, new: AppCounters) -> AppCounters {
        self.state().counters.replace(new)
    }
}

/// Replaces SQLite's two counting functions. Outside an app's statement they answer as SQLite's do.
pub(super) fn register(connection: &Connection, sandbox: &Sandbox) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
    let shared = sandbox.clone();
    connection.create_scalar_function("changes", 0, flags, move |_| {
        Ok(shared.state().counters.changes())
    })?;
    let shared = sandbox.clone();
    connection.create_scalar_function("total_changes", 0, flags, move |_| {
        Ok(shared.state().counters.total_changes())
    })
}

/// Runs one of the app's statements with the app's counters in place.
pub(super) fn counting<T>(
    connection: &Connection,
    sandbox: &Sandbox,
    writes: bool,
    run: impl FnOnce() -> T,
) -> Result<(T, Counted)> {
    if writes {
        bring_changes_in_step(connection, sandbox)?;
    }
    sandbox.state().counters.begin();
    let outcome = run();
    Ok((outcome, sandbox.state().counters.end(writes)))
}

/// Inside a trigger, `changes()` counts the trigger's own last statement if there was one, and
/// otherwise the app's. A function cannot tell which, so SQLite's own count must start out as
/// the app's. There is no call that sets it, so this writes one empty range of departures that
/// many times. That is less work than the app's statement was.
fn bring_changes_in_step(connection: &Connection, sandbox: &Sandbox) -> Result<()> {
    let Counters {
        changes,
        schema_reads_changes,
        ..
    } = sandbox.state().counters;
    if !schema_reads_changes || connection.changes() == changes.cast_unsigned() {
        return Ok(());
    }
    let _entered = sandbox.enter(super::authorizer::StatementOrigin::Library);
    let repeat = "WITH RECURSIVE again (n) AS (SELECT 0 UNION ALL SELECT n FROM again LIMIT ?)
                  REPLACE INTO circlestore__departures (rowid, first, last) SELECT 0, 0, 0 FROM again";
    connection.prepare_cached(repeat)?.execute([changes])?;
    Ok(())
}

/// The connection, for SQLite's callbacks. `rusqlite` gives them no safe way to it, nor any way to
/// set the rowid.
struct Handle(*mut ffi::sqlite3);

// SAFETY: it is used only by the `Rows` that owns the connection and by that connection's
// callbacks, so it is on whichever thread the connection is.
#[allow(unsafe_code)]
unsafe impl Send for Handle {}

// SAFETY: for the same reason the connection is open during each call. Each call only reads or
// writes one integer of the connection, so it is safe inside a function or a hook.
#[allow(unsafe_code)]
impl Handle {
    fn of(connection: &Connection) -> Self {
        Self(unsafe { connection.handle() })
    }

    fn changes(&self) -> i64 {
        unsafe { ffi::sqlite3_changes64(self.0) }
    }

    fn total_changes(&self) -> i64 {
        unsafe { ffi::sqlite3_total_changes64(self.0) }
    }

    fn last_insert_rowid(&self) -> i64 {
        unsafe { ffi::sqlite3_last_insert_rowid(self.0) }
    }

    fn set_last_insert_rowid(&self, rowid: i64) {
        unsafe { ffi::sqlite3_set_last_insert_rowid(self.0, rowid) }
    }
}
