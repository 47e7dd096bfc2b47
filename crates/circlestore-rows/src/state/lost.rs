//! The parts that lost, and why. Later writes may depend on them, and their authors may have jumped over them.
//!
//! The fold looks back only as far as the schema's recall, so older records can go. An audience's records form a hash
//! chain whose head is in its digest. As with the ledger, devices that have pruned different amounts still agree.

use std::ops::RangeInclusive;

use circlestore_protocol::{Audience, DeviceId, Position, WriteId};
use rusqlite::{Connection, OptionalExtension, params_from_iter};

use super::{conflicts::Origin, ledger::Link, position_at, sql, tables::read_row};
use crate::{
    Error, Loss, Result, Rows,
    value::{Row, pack},
};

pub(crate) struct Lost<'a>(pub(crate) &'a Connection);

/// The links for what has been pruned, and for all.
#[derive(Clone, Copy, Default)]
pub(crate) struct Ends {
    pub(crate) start: Link,
    pub(crate) head: Link,
}

impl Lost<'_> {
    pub(crate) fn record(
        &self,
        audience: Audience,
        device: DeviceId,
        origin: Origin,
        loss: Loss,
    ) -> Result<()> {
        let (position, device, write) = (sql(origin.position), &device.0[..], &origin.write.0[..]);
        let row = vec![
            audience.to_string().into(),
            position.into(),
            device.into(),
            write.into(),
            loss.name().into(),
        ];
        self.append(audience, origin.position, &row)
    }

    /// Takes a row of `circlestore__lost` that comes after all of the audience's others.
    pub(crate) fn append(&self, audience: Audience, position: Position, row: &Row) -> Result<()> {
        let mut insert = self.0.prepare_cached("INSERT INTO circlestore__lost VALUES (?, ?, ?, ?, ?)")?;
        insert.execute(params_from_iter(row))?;
        let ends = self.ends(audience)?;
        self.set_ends(audience, Ends { head: chained(ends.head, position, row), ..ends })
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

    pub(crate) fn ends(&self, audience: Audience) -> Result<Ends> {
        let mut select = self.0.prepare_cached("SELECT * FROM circlestore__lost_ends WHERE audience = ?")?;
        let read = |row: &rusqlite::Row<'_>| {
            let link =
                |at| row.get(at + 1).and_then(|hash| Ok(Link { position: position_at(row, at)?, hash }));
            Ok(Ends { start: link(1)?, head: link(3)? })
        };
        Ok(select.query_row([audience.to_string()], read).optional()?.unwrap_or_default())
    }

    pub(crate) fn set_ends(&self, audience: Audience, Ends { start, head }: Ends) -> Result<()> {
        let mut save = self.0.prepare_cached("REPLACE INTO circlestore__lost_ends VALUES (?, ?, ?, ?, ?)")?;
        save.execute((audience.to_string(), sql(start.position), start.hash, sql(head.position), head.hash))?;
        Ok(())
    }

    /// The link for everything up to `through`, worked out from the records.
    pub(crate) fn link_at(&self, audience: Audience, through: Position) -> Result<Link> {
        let mut select = self.0.prepare_cached(
            "SELECT * FROM circlestore__lost WHERE audience = ? AND position <= ? ORDER BY position",
        )?;
        let (mut link, mut rows) =
            (self.ends(audience)?.start, select.query((audience.to_string(), sql(through)))?);
        while let Some(row) = rows.next()? {
            link = chained(link, position_at(row, 1)?, &read_row(row)?);
        }
        Ok(link)
    }
}

fn chained(link: Link, position: Position, row: &Row) -> Link {
    Link { position, hash: blake3::hash(&pack(Vec::with_capacity(128), &(link, row))).into() }
}

impl Rows {
    /// Why this audience's part of the write at `position` lost. `None` if it applied, or if the audience has
    /// not come that far. It answers for writes that a checkpoint jumped over too, back to
    /// [`verdicts_start`](Self::verdicts_start).
    pub fn verdict_of(
        &self,
        audience: Audience,
        device: DeviceId,
        write: WriteId,
        position: Position,
    ) -> Result<Option<Loss>> {
        if position <= self.verdicts_start(audience)? {
            return Err(Error::LedgerPruned);
        }
        self.loss_of(audience, device, write, position..=position)
    }

    /// The same, for a write that is at any of these positions. It knows nothing of those that have been pruned.
    pub fn loss_of(
        &self,
        audience: Audience,
        device: DeviceId,
        write: WriteId,
        within: RangeInclusive<Position>,
    ) -> Result<Option<Loss>> {
        Lost(&self.connection).find(audience, device, write, within)
    }

    /// The verdicts on the audience's writes are known after this position.
    pub fn verdicts_start(&self, audience: Audience) -> Result<Position> {
        Ok(Lost(&self.connection).ends(audience)?.start.position)
    }

    /// The fold has all of the audience's records that it could look for, from this position on.
    pub(crate) fn recalls_enough_from(&self, audience: Audience) -> Result<Position> {
        Ok(match self.verdicts_start(audience)? {
            Position::START => Position::START,
            start => Position(start.0.saturating_add(self.catalog.schema.recall())),
        })
    }

    /// Forgets the audience's records that the fold has no use for from `position` on.
    pub(crate) fn prune_lost(&mut self, audience: Audience, position: Position) -> Result<()> {
        let lost = Lost(&self.connection);
        let start =
            lost.link_at(audience, Position(position.0.saturating_sub(self.catalog.schema.recall())))?;
        let ends = lost.ends(audience)?;
        if start != ends.start {
            lost.set_ends(audience, Ends { start, ..ends })?;
            let delete = "DELETE FROM circlestore__lost WHERE audience = ? AND position <= ?";
            self.connection.execute(delete, (audience.to_string(), sql(start.position)))?;
        }
        Ok(())
    }
}
