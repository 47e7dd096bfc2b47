//! Rows that left their keys in the middle of a write, which the rows before and after it do not
//! show.
//!
//! The preupdate hook is not told when a statement or a savepoint is rolled back. So after each
//! statement its departures are noted in a table, where SQLite takes them back together with the
//! rows.

use rusqlite::Connection;

use super::{into_circles::Reached, key_updates::KeyUpdate};
use crate::{Result, key::Key, schema::ColumnId};

/// How a row left its key.
pub(super) enum Departure {
    /// An UPDATE changed its key.
    Rekeyed(KeyUpdate),
    /// A row that the write had touched before was deleted.
    Deleted,
    /// A row was inserted under a key that the write had touched before, so any earlier row has left it.
    Succeeded,
    /// A delete in the store removed a circle's row, or nulled its reference.
    Reached(Reached),
    /// After such a nulling, the app's statement set these columns of the row. It stays at its key.
    Assigned(Vec<ColumnId>),
}

#[derive(Default)]
pub(super) struct Departures {
    all: Vec<(Key, Departure)>,
    /// How many belong to statements that have ended.
    settled: usize,
}

impl Departures {
    pub(super) fn push(&mut self, key: Key, departure: Departure) {
        self.all.push((key, departure));
    }

    /// Ends a statement, and returns the places of its departures if it has any.
    pub(super) fn end_statement(&mut self) -> Option<(i64, i64)> {
        let first = std::mem::replace(&mut self.settled, self.all.len());
        (first < self.settled).then_some((first as i64, self.settled as i64))
    }

    /// Those that were not rolled back, in order.
    pub(super) fn standing(self, connection: &Connection) -> Result<Vec<(Key, Departure)>> {
        let mut stands = vec![false; self.all.len()];
        if !self.all.is_empty() {
            let mut select =
                connection.prepare_cached("SELECT first, last FROM circlestore__departures")?;
            for range in select.query_map([], |row| Ok(row.get::<_, u32>(0)?..row.get(1)?))? {
                range?.for_each(|index| stands[index as usize] = true);
            }
        }
        Ok(self
            .all
            .into_iter()
            .zip(stands)
            .filter_map(|(departure, stands)| stands.then_some(departure))
            .collect())
    }
}
