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
const STEPS: [&str; 1] = ["
    CREATE INDEX circlestore__members_by_user ON circlestore__members (user);
    INSERT INTO circlestore_settings SELECT 'format', 5 FROM circlestore_settings LIMIT 1;
    CREATE TABLE circlestore__formats (position INTEGER PRIMARY KEY, format INTEGER NOT NULL);
    INSERT INTO circlestore__formats VALUES (0, 5);
CREATE TABLE circlestore__undo_pieces (
  seq   INTEGER NOT NULL,
  piece INTEGER NOT NULL,
  bytes BLOB NOT NULL,
  PRIMARY KEY (seq, piece)
);
    -- What an item has seen ends with a position in the rosters. 0 stands for its `made_at`.
    UPDATE circlestore__queue SET losses_seen = unhex(hex(losses_seen) || '00');
    DROP VIEW circlestore_outbox;
CREATE VIEW circlestore_outbox AS
  SELECT seq, id, kind, iif(error IS 'DeviceCopied', 'unknown', state) AS state, error, content FROM circlestore__finished
  UNION ALL
  SELECT seq, id, kind, iif(saved < x'01', 'pending', 'saved'),
    iif(saved < x'01' AND over_budget, 'OverBudget', NULL), content FROM circlestore__queue
  ORDER BY seq;
CREATE TABLE circlestore__held_over (
  id         INTEGER PRIMARY KEY,
  audience   TEXT NOT NULL,
  position   INTEGER NOT NULL,
  is_voided  INTEGER NOT NULL,
  table_name TEXT NOT NULL,
  content    TEXT NOT NULL,
  error      TEXT
);
CREATE INDEX circlestore__held_over_by_audience ON circlestore__held_over (audience);
CREATE VIEW circlestore_voided_rows AS
  SELECT audience, position, table_name, content, error FROM circlestore__held_over WHERE is_voided;
    -- The record of progress ends with one more field, the wanted format.
    UPDATE circlestore__meta SET value = unhex(hex(value) || '05') WHERE name = 'progress';"];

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
    if !connection.table_exists(None, MARK_OF_STABLE)? {
        return Err(Error::OlderFormat(OLDEST));
    }
    connection.pragma_update(None, "synchronous", "FULL")?;
    let transaction = Transaction::new_unchecked(connection, TransactionBehavior::Immediate)?;
    // Another process may have had the lock first.
    let steps = steps_due()?;
    if !steps.is_empty() {
        transaction.execute_batch(&steps.concat())?;
        transaction.pragma_update(None, "user_version", newest)?;
        tracing::info!(format = newest, "converting the database");
    }
    Ok(transaction.commit()?)
}
