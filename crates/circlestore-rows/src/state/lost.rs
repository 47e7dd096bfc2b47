//! The parts that lost, and why. Later writes may depend on them, and their authors may have jumped over them.

use std::ops::RangeInclusive;

use circlestore_protocol::{Audience, DeviceId, Position, WriteId};
use rusqlite::{Connection, OptionalExtension, params_from_iter};

use super::{conflicts::Origin, digest::Sum, sql, tables::read_row};
use crate::{Error, Loss, Result, Rows, value::Row};

pub(crate) struct Lost<'a>(pub(crate) &'a Connection);

impl Lost<'_> {
    pub(crate) fn record(
        &self,
        audience: Audience,
        device: DeviceId,
        origin: Origin,
        loss: Loss,
        digest: &mut Sum,
    ) -> Result<()> {
        let (position, device, write) = (sql(origin.position), &device.0[..], &origin.write.0[..]);
        let row = vec![
            audience.to_string().into(),
            position.into(),
            device.into(),
            write.into(),
            loss.name().into(),
        ];
        self.insert(&row, digest)
    }

    /// Takes a row of `circlestore__lost`.
    pub(crate) fn insert(&self, row: &Row, digest: &mut Sum) -> Result<()> {
        let mut insert = self.0.prepare_cached("INSERT INTO circlestore__lost VALUES (?, ?, ?, ?, ?)")?;
        insert.execute(params_from_iter(row))?;
        digest.add_lost(row);
        Ok(())
    }

    /// Why that write's part for this audience lost, if it did at one of these positions.
    pub(crate) fn find(
        &self,
        audience: Audience,
        device: DeviceId,
        write: WriteId,
        within: RangeInclusive<Position>,
    ) -> Result<Option<Loss>> {
        let mut select = self.0.prepare_cached(
            "SELECT loss FROM circlestore__lost INDEXED BY circlestore__lost_by_write \
             WHERE audience = ? AND device = ? AND write = ? AND position BETWEEN ? AND ?",
        )?;
        let params = (audience.to_string(), device.0, write.0, sql(*within.start()), sql(*within.end()));
        let name: Option<String> = select.query_row(params, |row| row.get(0)).optional()?;
        name.map(|name| Loss::named(&name).ok_or(Error::Damaged("record of lost writes"))).transpose()
    }

    pub(crate) fn scan(&self, audience: Audience, mut visit: impl FnMut(Row)) -> Result<()> {
        let mut select = self.0.prepare("SELECT * FROM circlestore__lost WHERE audience = ?")?;
        select.query_and_then([audience.to_string()], read_row)?.try_for_each(|row| row.map(&mut visit))
    }
}

impl Rows {
    /// Why this audience's part of the write at `position` lost. `None` if it applied, or if the audience has
    /// not come that far. It answers for writes that a checkpoint jumped over, too.
    pub fn verdict_of(
        &self,
        audience: Audience,
        device: DeviceId,
        write: WriteId,
        position: Position,
    ) -> Result<Option<Loss>> {
        self.loss_of(audience, device, write, position..=position)
    }

    /// The same, for a write that is at any of these positions.
    pub fn loss_of(
        &self,
        audience: Audience,
        device: DeviceId,
        write: WriteId,
        within: RangeInclusive<Position>,
    ) -> Result<Option<Loss>> {
        Lost(&self.connection).find(audience, device, write, within)
    }
}
