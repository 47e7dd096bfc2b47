//! What a driver needs to make one migration of a transaction, whose statements it is given one at a time.

use circlestore_protocol::{Anchor, Hash, Position};
use circlestore_rows::{RowsRead, schema::Schema};

use super::{membership, transaction};
use crate::{Device, OpenTransaction, Result, storage::Database};

/// Names a schema with its whole history. Each migration that applies changes it.
pub type SchemaHead = Hash;

impl Device {
    /// That of the schema which queries now see.
    #[doc(hidden)]
    pub fn schema_head(&self) -> Result<SchemaHead> {
        self.lock().read(|database| applied_head(database))
    }

    /// The [triggers](Schema::declared_triggers) of that schema.
    #[doc(hidden)]
    pub fn declared_triggers(&self) -> Result<Vec<String>> {
        self.lock().read(|database| Ok(declared_triggers(database)))
    }

    /// How far in the store's log the rows are that queries now see.
    #[doc(hidden)]
    pub fn rows_position(&self) -> Result<Position> {
        self.lock().read(|database| database.rows_position())
    }

    /// Identifies the store's rows in those of these names that are tables or views.
    #[doc(hidden)]
    pub fn rows_read(&self, names: &[String]) -> Result<Option<RowsRead>> {
        (self.lock()).read(|database| Ok(database.rows().rows_read(names)?))
    }

    /// Begins a transaction that sees the rows as a migration would leave them. It cannot be committed.
    #[doc(hidden)]
    pub fn rehearse_migration(&self, ddl: &str) -> Result<OpenTransaction> {
        // The undecided writes stay in the tables, since they will precede the migration. So the rehearsal may cost
        // more than the migration will. Its text differs, or that would be remembered as the migration's verdict.
        let ddl = Schema::prepare_migration(ddl, self.0.entropy.unix_ms()) + "\n-- rehearsed";
        self.begin_rehearsal(|database| {
            membership::require_admin(database)?;
            crate::storage::old_copy::versions::require_current_app(database)?;
            let position = database.rows_position()?.next();
            database.rows_mut().preview_migration(&[], &ddl, position)?;
            database.rows_mut().migrate(position, &ddl)??;
            transaction::start_write(database)
        })
    }
}

pub(super) fn applied_head(database: &Database) -> Result<SchemaHead> {
    let anchors = database.rows().originals().anchors()?;
    Ok(anchors.last().map(Anchor::head).unwrap_or_default())
}

pub(super) fn declared_triggers(database: &Database) -> Vec<String> {
    (database.rows().schema()).map_or_else(Vec::new, Schema::declared_triggers)
}
