//! The number of each author's latest write in each audience. Checkpoints carry them, so that a device which has jumped
//! still knows a write that a relay repeats.
//!
//! They are no part of the digest, which would cost every write two more hashes. A relay states theirs instead.

use circlestore_protocol::{Audience, Numbers, Position};
use rusqlite::OptionalExtension;

use super::{position_at, sql};
use crate::{Result, Rows};

impl Rows {
    /// Notes the write at `position`, by the author that enrolled at `author`. False, and nothing changes, unless its
    /// number is higher than that of the author's last in the audience.
    pub fn count_write(
        &self,
        audience: Audience,
        author: Position,
        number: u64,
        position: Position,
    ) -> Result<bool> {
        let mut count = self.connection.prepare_cached(
            "INSERT INTO circlestore__numbers VALUES (?1, ?2, ?3, ?4) \
             ON CONFLICT DO UPDATE SET number = ?3, position = ?4 WHERE number < ?3",
        )?;
        Ok(count.execute((audience.to_string(), sql(author), number.cast_signed(), sql(position)))? > 0)
    }

    /// The number of the author's latest write in the audience, or 0.
    pub fn last_number(&self, audience: Audience, author: Position) -> Result<u64> {
        let select = "SELECT number FROM circlestore__numbers WHERE audience = ? AND author = ?";
        let mut select = self.connection.prepare_cached(select)?;
        let number = select.query_row((audience.to_string(), sql(author)), |row| row.get(0)).optional()?;
        Ok(number.map_or(0, i64::cast_unsigned))
    }

    /// Those of all the audience's authors.
    pub fn numbers(&self, audience: Audience) -> Result<Numbers> {
        let select = "SELECT author, number FROM circlestore__numbers WHERE audience = ?";
        let mut select = self.connection.prepare_cached(select)?;
        let read =
            |row: &rusqlite::Row<'_>| Ok((position_at(row, 0)?, row.get::<_, i64>(1)?.cast_unsigned()));
        Ok(select.query_map([audience.to_string()], read)?.collect::<Result<_, _>>()?)
    }

    /// Takes the word of a checkpoint that leads to `through`.
    pub(crate) fn load_number(
        &self,
        audience: Audience,
        author: Position,
        number: i64,
        through: Position,
    ) -> Result<()> {
        let mut replace =
            self.connection.prepare_cached("REPLACE INTO circlestore__numbers VALUES (?, ?, ?, ?)")?;
        replace.execute((audience.to_string(), sql(author), number, sql(through)))?;
        Ok(())
    }
}
