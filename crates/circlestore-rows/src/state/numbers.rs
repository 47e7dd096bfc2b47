//! The number of each author's latest write in each audience, and the latest step of each of its series. Checkpoints
//! carry them, so that a device which has jumped still knows a write that a relay repeats.
//!
//! They are no part of the digest, which would cost every write two more hashes. A relay states theirs instead.

use circlestore_protocol::{Audience, Counter, Numbers, Position, WriteId};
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
        self.raise(audience, (author, Counter::NUMBER), number, position)
    }

    /// Notes that write's id. False, and nothing changes, if the audience has had it, or a later one of its series.
    pub fn count_id(
        &self,
        audience: Audience,
        author: Position,
        id: WriteId,
        position: Position,
    ) -> Result<bool> {
        self.raise(audience, (author, Counter::of_series(id)), id.step(), position)
    }

    /// The number of the author's latest write in the audience, or 0.
    pub fn last_number(&self, audience: Audience, author: Position) -> Result<u64> {
        Ok(self.counted(audience, (author, Counter::NUMBER))?.unwrap_or(0))
    }

    /// Whether [`Self::count_id`] would say false.
    pub fn is_past_id(&self, audience: Audience, author: Position, id: WriteId) -> Result<bool> {
        Ok(self.counted(audience, (author, Counter::of_series(id)))? >= Some(id.step()))
    }

    /// Those of all the audience's authors.
    pub fn numbers(&self, audience: Audience) -> Result<Numbers> {
        let select = "SELECT author, counter, number FROM circlestore__numbers WHERE audience = ?";
        let mut select = self.connection.prepare_cached(select)?;
        let read = |row: &rusqlite::Row<'_>| {
            let unsigned = |column| row.get(column).map(i64::cast_unsigned);
            Ok(((position_at(row, 0)?, Counter(unsigned(1)?)), unsigned(2)?))
        };
        Ok(select.query_map([audience.to_string()], read)?.collect::<Result<_, _>>()?)
    }

    /// Takes the word of a checkpoint that leads to `through`.
    pub(crate) fn load_number(
        &self,
        audience: Audience,
        (author, counter): (Position, Counter),
        number: i64,
        through: Position,
    ) -> Result<()> {
        let mut replace =
            self.connection.prepare_cached("REPLACE INTO circlestore__numbers VALUES (?, ?, ?, ?, ?)")?;
        replace.execute((
            audience.to_string(),
            sql(author),
            counter.0.cast_signed(),
            number,
            sql(through),
        ))?;
        Ok(())
    }

    fn raise(
        &self,
        audience: Audience,
        (author, counter): (Position, Counter),
        to: u64,
        position: Position,
    ) -> Result<bool> {
        let mut raise = self.connection.prepare_cached(
            "INSERT INTO circlestore__numbers VALUES (?1, ?2, ?3, ?4, ?5) \
             ON CONFLICT DO UPDATE SET number = ?4, position = ?5 WHERE number < ?4",
        )?;
        let row =
            (audience.to_string(), sql(author), counter.0.cast_signed(), to.cast_signed(), sql(position));
        Ok(raise.execute(row)? > 0)
    }

    fn counted(&self, audience: Audience, (author, counter): (Position, Counter)) -> Result<Option<u64>> {
        let select =
            "SELECT number FROM circlestore__numbers WHERE audience = ? AND author = ? AND counter = ?";
        let key = (audience.to_string(), sql(author), counter.0.cast_signed());
        let number = self.connection.prepare_cached(select)?.query_row(key, |row| row.get(0)).optional()?;
        Ok(number.map(i64::cast_unsigned))
    }
}
