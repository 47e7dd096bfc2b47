//! A transaction as a value, for a caller that cannot stay inside a closure: another language, or
//! an event loop.

use std::ops::Deref;

use circlestore_protocol::{Hash, WriteId, codec::digest};
use circlestore_rows::{AppCounters, ResultSet, RowsRead, Value, schema::SchemaVersions};

use super::{receipt, rehearsal, transaction};
use crate::{
    Device, Error, Result, Ticket,
    storage::{
        Database, Durability, LockedDatabase, Sql,
        old_copy::{statements, versions},
        suspension,
    },
};

/// A write in the making. It locks the device, for syncing too, until it is committed or dropped,
/// so its thread must use only the transaction meanwhile. Dropping it rolls it back.
pub struct OpenTransaction {
    /// This is dropped first. The last handle waits for a thread that may be waiting for the lock.
    database: Locked,
    device: Device,
    /// SQLite's count of changed rows when it began.
    changes_before: u64,
    /// What a deferred transaction has read, until it takes the write lock.
    reads: Option<Vec<Read>>,
    is_rehearsal: bool,
}

struct Locked(LockedDatabase);

struct Read {
    sql: String,
    parameters: Vec<Value>,
    result: Hash,
}

impl Device {
    /// Starts what [`Self::transaction`] does in one call.
    pub fn begin(&self) -> Result<OpenTransaction> {
        self.begin_by(transaction::start_write)
    }

    pub(super) fn begin_rehearsal(
        &self,
        start: impl FnOnce(&mut Database) -> Result<()>,
    ) -> Result<OpenTransaction> {
        let mut open = self.begin_by(start)?;
        open.is_rehearsal = true;
        Ok(open)
    }

    fn begin_by(&self, start: impl FnOnce(&mut Database) -> Result<()>) -> Result<OpenTransaction> {
        let mut database = Locked(self.lock_for_commit()?);
        start(&mut database.0)?;
        Ok(OpenTransaction {
            device: self.clone(),
            changes_before: database.in_write().connection().total_changes(),
            database,
            reads: None,
            is_rehearsal: false,
        })
    }

    /// As [`Self::begin`], but other handles can commit until its first write, and it reads one snapshot
    /// meanwhile. That write fails as `Busy`, and ends the transaction, if they have changed what it has
    /// read.
    pub fn begin_deferred(&self) -> Result<OpenTransaction> {
        let mut database = Locked(self.lock());
        database.0.begin_read()?;
        // Only the write lock keeps an old copy still.
        if database.may_be_too_new_for_the_app() && versions::outdated(&database)?.is_some() {
            drop(database);
            return self.begin();
        }
        Ok(OpenTransaction {
            device: self.clone(),
            changes_before: 0,
            database,
            reads: Some(Vec::new()),
            is_rehearsal: false,
        })
    }

    /// Replaces what `last_insert_rowid()` and the like give, and returns what they gave. It is for a binding that
    /// serves several callers by one handle.
    #[doc(hidden)]
    pub fn replace_counters(&self, counters: AppCounters) -> AppCounters {
        self.lock().rows().replace_counters(counters)
    }
}

impl OpenTransaction {
    /// Runs one or more statements, and returns the rows of the last that has any columns.
    pub fn execute(&mut self, sql: &str, parameters: &[Value]) -> Result<ResultSet> {
        if SchemaVersions::are_asked_for_by(sql) {
            return statements::user_version(&mut self.database.0);
        }
        let rows = self.database.rows();
        if let Some(reads) = self.reads.as_mut().filter(|_| rows.is_read_only(sql)) {
            suspension::check_query(&self.database.0, sql)?;
            let result = rows.query(sql, parameters)?;
            reads.push(Read {
                sql: sql.to_owned(),
                parameters: parameters.to_vec(),
                result: hash_of(&result),
            });
            return Ok(result);
        }
        self.take_write_lock()?;
        transaction::execute_in_write(&mut self.database.0, sql, parameters)
    }

    /// SQLite would refuse after any other commit, and syncing makes many. So the reads are run again,
    /// and only a different result counts.
    fn take_write_lock(&mut self) -> Result<()> {
        let Some(reads) = self.reads.take() else {
            return Ok(());
        };
        let database = &mut self.database.0;
        let snapshot = database.seen_version();
        let waiting_commits = &self.device.0.waiting_commits;
        waiting_commits.during(|| database.begin_write(Durability::Durable))?;
        // With no commit in between, a result can differ only by the clock or by chance.
        let is_same_snapshot = snapshot.is_some() && snapshot == database.seen_version();
        let outcome = transaction::start_write(database).and_then(|()| {
            reads.iter().try_for_each(|read| {
                let again = database
                    .rows_in_write()
                    .execute(&read.sql, &read.parameters)?;
                let holds = is_same_snapshot || hash_of(&again) == read.result;
                holds.then_some(()).ok_or(Error::ReadIsStale)
            })
        });
        self.changes_before = database.in_write().connection().total_changes();
        outcome.inspect_err(|_| database.abandon_unfinished())
    }

    /// False once a failure has ended it, as `OR ROLLBACK` does.
    pub fn is_open(&self) -> bool {
        self.database.in_write().rows().in_transaction()
    }

    /// As [`Device::schema_head`].
    #[doc(hidden)]
    pub fn schema_head(&self) -> Result<rehearsal::SchemaHead> {
        rehearsal::applied_head(&self.database)
    }

    /// As [`Device::declared_triggers`].
    #[doc(hidden)]
    pub fn declared_triggers(&self) -> Vec<String> {
        rehearsal::declared_triggers(&self.database)
    }

    /// Rolls it back, and [identifies the rows](Device::rows_read) that it began with. It fails as `Busy` if another
    /// handle commits in between.
    #[doc(hidden)]
    pub fn roll_back_to_rows(mut self, names: &[String]) -> Result<Option<RowsRead>> {
        let database = &mut self.database.0;
        let snapshot = database.seen_version();
        database.abandon_unfinished();
        database.read(|it| match it.seen_version() == snapshot {
            true => Ok(it.rows().rows_read(names)?),
            false => Err(Error::ReadIsStale),
        })
    }

    /// As [`Device::replace_counters`].
    #[doc(hidden)]
    pub fn replace_counters(&self, counters: AppCounters) -> AppCounters {
        self.database.in_write().rows().replace_counters(counters)
    }

    /// As [`crate::Transaction::strict`].
    pub fn strict(&mut self) -> Result<()> {
        self.take_write_lock()?;
        Ok(self.database.0.rows_in_write().make_strict()?)
    }

    /// Makes it durable on this device, with a receipt for the ticket if there is one. Returns its
    /// id in the outbox, unless it changed no row.
    pub fn commit(self, ticket: Option<&Ticket>) -> Result<Option<WriteId>> {
        let Self {
            device,
            mut database,
            changes_before,
            reads,
            is_rehearsal,
        } = self;
        if is_rehearsal {
            return Err(circlestore_rows::Error::RolledBack.into());
        }
        if reads.is_some() {
            return Ok(None);
        }
        let (id, write) = database.0.finish_request(|database| {
            // One that has only read can be run again, and needs no receipt.
            let has_written = database.in_write().connection().total_changes() != changes_before;
            device.leave_former_id(database)?;
            let id = device.next_id(database);
            let write = transaction::queue_write(database, device.id(), id)?;
            receipt::leave_receipt(database.connection(), ticket.filter(|_| has_written), write)
                .map(|()| (id, write))
        })?;
        device.announce_item(database, id);
        Ok(write)
    }
}

fn hash_of(result: &ResultSet) -> Hash {
    digest("result of a read", &result.rows)
}

impl Deref for Locked {
    type Target = Database;

    fn deref(&self) -> &Database {
        &self.0
    }
}

impl Drop for Locked {
    fn drop(&mut self) {
        self.0.abandon_unfinished();
    }
}
