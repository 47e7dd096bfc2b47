//! All that a circle's fold may know about the store: which parts lost, and when referenced values were
//! born and died. With it a circle can be replayed from any position without rewinding the store.

use std::ops::RangeInclusive;

use circlestore_protocol::{Audience, DeviceId, Position, UserId, WriteId};
use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};

use super::conflicts::Origin;
use crate::{Error, Result, Value, key::Key, schema::ReferenceId, value::pack};

/// A value that no row has any more, as one reference to it sees it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Gone {
    pub(crate) reference: ReferenceId,
    pub(crate) values: Vec<Value>,
}

pub(crate) struct Ledger<'a>(pub(crate) &'a Connection);

impl Ledger<'_> {
    pub(crate) fn record_loss(&self, audience: Audience, device: DeviceId, origin: Origin) -> Result<()> {
        let mut insert = self.0.prepare_cached("INSERT INTO circlestore__lost VALUES (?, ?, ?, ?)")?;
        insert.execute((audience.to_string(), device.0, origin.write.0, sql(origin.position)))?;
        Ok(())
    }

    /// Whether that write's part for this audience lost, at one of these positions.
    pub(crate) fn lost(
        &self,
        audience: Audience,
        device: DeviceId,
        write: WriteId,
        within: RangeInclusive<Position>,
    ) -> Result<bool> {
        let mut select = self.0.prepare_cached(
            "SELECT 1 FROM circlestore__lost \
             WHERE audience = ? AND device = ? AND write = ? AND position BETWEEN ? AND ?",
        )?;
        Ok(select.exists((
            audience.to_string(),
            device.0,
            write.0,
            sql(*within.start()),
            sql(*within.end()),
        ))?)
    }

    pub(crate) fn record_life(&self, key: &Key, position: Position, born: bool) -> Result<()> {
        let mut insert = self.0.prepare_cached("INSERT INTO circlestore__lives VALUES (?, ?, ?)")?;
        insert.execute((key.as_bytes(), sql(position), born))?;
        Ok(())
    }

    /// Whether the value existed just after `position`. `None` if that is the same as whether it does now.
    pub(crate) fn was_alive(&self, key: &Key, position: Position) -> Result<Option<bool>> {
        let mut next_event = self.0.prepare_cached(
            "SELECT NOT born FROM circlestore__lives WHERE key = ? AND position > ? ORDER BY position LIMIT 1",
        )?;
        Ok(next_event.query_row((key.as_bytes(), sql(position)), |row| row.get(0)).optional()?)
    }

    pub(crate) fn record_deaths(&self, origin: Origin, gone: &[Gone]) -> Result<()> {
        let mut insert = self.0.prepare_cached("INSERT INTO circlestore__deaths VALUES (?, ?, ?, ?)")?;
        insert.execute((sql(origin.position), origin.write.0, origin.author.0, pack(Vec::new(), &gone)))?;
        Ok(())
    }

    /// The first write after `after`, and no later than `until`, that ended values which circles may reference.
    pub(crate) fn next_deaths(
        &self,
        after: Position,
        until: Position,
    ) -> Result<Option<(Origin, Vec<Gone>)>> {
        let mut select = self.0.prepare_cached(
            "SELECT position, write, author, gone FROM circlestore__deaths \
             WHERE position > ? AND position <= ? ORDER BY position LIMIT 1",
        )?;
        let mut rows = select.query((sql(after), sql(until)))?;
        let Some(row) = rows.next()? else { return Ok(None) };
        let position = Position(row.get::<_, i64>(0)?.cast_unsigned());
        let origin = Origin { position, write: WriteId(row.get(1)?), author: UserId(row.get(2)?) };
        let gone = postcard::from_bytes(&row.get::<_, Vec<u8>>(3)?).map_err(|_| Error::Damaged("ledger"))?;
        Ok(Some((origin, gone)))
    }
}

fn sql(position: Position) -> i64 {
    position.0.cast_signed()
}
