//! Bringing a database that an older library wrote to the present format.
//!
//! All the steps run in one durable transaction with the change of `user_version`, so a crash leaves
//! the database wholly old or wholly new. A step is SQL, and never uses the library's types, which
//! will have moved on by the time that some phone runs it.

use rusqlite::{Connection, Transaction, TransactionBehavior};

use crate::{Error, Result};

/// The first stable format.
const OLDEST: u32 = 5;

/// A table that format 5 gained before it was declared stable. An earlier database has the same number, and
/// other tables and signatures.
const MARK_OF_STABLE: &str = "circlestore__kept_changes";

/// The first leads from the oldest format to the next, and so on. SQLite keeps the text of a `CREATE`, so
/// each is laid out as in `tables.sql`.
const STEPS: [&str; 4] = [
    include_str!("conversions/to_6.sql"),
    include_str!("conversions/to_7.sql"),
    include_str!("conversions/to_8.sql"),
    include_str!("conversions/to_9.sql"),
];

/// Gives up a load's staging copy. Its switch would carry over the edits of just the old format's tables. The load keeps
/// its downloads, and starts in a new copy.
const END_STAGING: &str = "
    DELETE FROM circlestore__meta WHERE name IN ('staging copy', 'checksum of the staging copy', 'load');
    DROP TABLE IF EXISTS circlestore__noted_tables;
    DROP TABLE IF EXISTS circlestore__edited_keys;";

/// Changes nothing in a database that is too old, or not older than `newest`.
pub(super) fn convert(connection: &Connection, newest: u32) -> Result<()> {
    let steps_due = || -> Result<_> {
        let format: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
        let done = format.checked_sub(OLDEST);
        Ok(done
            .and_then(|done| STEPS.get(done as usize..))
            .unwrap_or_default())
    };
    if steps_due()?.is_empty() {
        return Ok(());
    }
    if steps_due()?.len() == STEPS.len() && !connection.table_exists(None, MARK_OF_STABLE)? {
        return Err(Error::OlderFormat(OLDEST));
    }
    connection.pragma_update(None, "synchronous", "FULL")?;
    let transaction = Transaction::new_unchecked(connection, TransactionBehavior::Immediate)?;
    // Another process may have had the lock first.
    let steps = steps_due()?;
    if !steps.is_empty() {
        transaction.execute_batch(&steps.concat())?;
        transaction.execute_batch(END_STAGING)?;
        transaction.pragma_update(None, "user_version", newest)?;
        tracing::info!(format = newest, "converting the database");
    }
    Ok(transaction.commit()?)
}
