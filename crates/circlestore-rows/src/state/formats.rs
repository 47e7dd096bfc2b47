//! The store's format at each position, by which a rule that has changed is chosen.
//!
//! This is a copy of what the store's roster says. It is not state, and no checkpoint carries it.

use std::cell::RefCell;

use circlestore_protocol::{Position, StoreFormat};
use rusqlite::Connection;

use super::{position_at, run, sql};
use crate::{Result, schema::LATEST};

/// The formats as the open transaction has read them. The fold asks several times for each write.
#[derive(Default)]
pub(crate) struct KnownFormats(RefCell<Option<Vec<(Position, StoreFormat)>>>);

impl KnownFormats {
    /// The format at a position. A store of which nothing has been recorded has the newest. So does the end of every log,
    /// since an earlier store is raised before anything more is written to it.
    pub(crate) fn at(&self, connection: &Connection, position: Position) -> Result<StoreFormat> {
        if position >= LATEST {
            return Ok(StoreFormat::NEWEST);
        }
        let mut known = self.0.borrow_mut();
        let formats = match &mut *known {
            Some(formats) => formats,
            unknown => unknown.insert(recorded(connection)?),
        };
        let latest = formats.iter().rfind(|(from, _)| *from <= position);
        Ok(latest.map_or(StoreFormat::NEWEST, |(_, format)| *format))
    }

    pub(crate) fn forget(&self) {
        self.0.take();
    }
}

pub(crate) fn recorded(connection: &Connection) -> Result<Vec<(Position, StoreFormat)>> {
    let select = "SELECT position, format FROM circlestore__formats ORDER BY position";
    let mut select = connection.prepare_cached(select)?;
    let rows = select.query_map([], |row| {
        Ok((position_at(row, 0)?, StoreFormat(row.get(1)?)))
    })?;
    Ok(rows.collect::<Result<_, _>>()?)
}

pub(crate) fn record(connection: &Connection, formats: &[(Position, StoreFormat)]) -> Result<()> {
    run(connection, "DELETE FROM circlestore__formats")?;
    for (position, format) in formats {
        let insert = "INSERT INTO circlestore__formats VALUES (?, ?)";
        connection.execute(insert, (sql(*position), format.0))?;
    }
    Ok(())
}
