//! A transaction as a value, for a caller that cannot stay inside a closure: another language, or
//! an event loop.

use std::ops::Deref;

use circlestore_protocol::WriteId;
use circlestore_rows::{ResultSet, Value};
use parking_lot::{ArcMutexGuard, RawMutex};

use super::{receipt, transaction};
use crate::{
    Device, Result, Ticket,
    storage::{Database, Durability, Sql},
};

/// A write in the making. It locks the device, for syncing too, until it is committed or dropped,
/// so its thread must use only the transaction meanwhile. Dropping it rolls it back.
pub struct OpenTransaction {
    /// This is dropped first. The last handle waits for a thread that may be waiting for the lock.
    database: Locked,
    device: Device,
    /// SQLite's count of changed rows when it began.
    changes_before: u64,
}

struct Locked(ArcMutexGuard<RawMutex, Database>);

impl Device {
    /// Starts what [`Self::transaction`] does in one call.
    pub fn begin(&self) -> Result<OpenTransaction> {
        let mut database = Locked(self.0.waiting_commits.during(|| self.0.database.lock_arc()));
        database.0.begin_write(Durability::Durable)?;
        transaction::start_write(&mut database.0)?;
        Ok(OpenTransaction {
            device: self.clone(),
            changes_before: database.connection().total_changes(),
            database,
        })
    }
}

impl OpenTransaction {
    /// Runs one or more statements, and returns the rows of the last that has any columns.
    pub fn execute(&mut self, sql: &str, parameters: &[Value]) -> Result<ResultSet> {
        Ok(self.database.0.rows_mut().execute(sql, parameters)?)
    }

    /// As [`crate::Transaction::strict`].
    pub fn strict(&mut self) -> Result<()> {
        Ok(self.database.0.rows_mut().make_strict()?)
    }

    /// Makes it durable on this device, with a receipt for the ticket if there is one. Returns its
    /// id in the outbox, unless it changed no row.
    pub fn commit(self, ticket: Option<&Ticket>) -> Result<Option<WriteId>> {
        let Self {
            device,
            mut database,
            changes_before,
        } = self;
        let (id, write) = database.0.finish(|database| {
            // One that has only read can be run again, and needs no receipt.
            let has_written = database.connection().total_changes() != changes_before;
            let id = device.next_id(database);
            let write = transaction::queue_write(database, device.id(), id)?;
            receipt::leave_receipt(database.connection(), ticket.filter(|_| has_written), write)
                .map(|()| (id, write))
        })?;
        device.announce_item(database, id);
        Ok(write)
    }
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
