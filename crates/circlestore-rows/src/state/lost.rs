//! The parts that lost, and why. Later writes may depend on them, and their authors may have skipped
//! over them.
//!
//! Each record has the **length** of its audience's chain of writes, its own write included.
//! Readers verify lengths, while a relay can skip any number of positions, so positions are only
//! ever compared here, and never subtracted.
//!
//! A record is **forgotten** once the audience has had another loss at least the schema's loss
//! window of writes after it. That can be read off the records alone, so a circle that is replayed
//! late sees the store's records as its readers saw them at the time. The fold never looks at a
//! forgotten record, whether or not it has been pruned yet.
//!
//! An audience's records form a hash chain whose head is in its digest. As with the reference
//! history, devices that have pruned different amounts still agree.

use std::ops::RangeInclusive;

use circlestore_protocol::{Audience, DeviceId, Position, WriteId};
use rusqlite::{Connection, OptionalExtension, params_from_iter};
use serde::Serialize;

use super::{
    conflicts::Origin,
    lost_migrations, position_at, sql,
    tables::{Tables, read_row},
};
use crate::{
    Error, Loss, Result,
    schema::LATEST,
    value::{Row, pack},
};

pub(crate) struct Lost<'a>(pub(crate) &'a Connection);

/// Where one loss is. The default stands for none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub(crate) struct LossPoint {
    pub(crate) position: Position,
    pub(crate) length: u64,
}

/// Stands for every record up to and including the one at `last`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub(crate) struct LossLink {
    pub(crate) last: LossPoint,
    pub(crate) hash: [u8; 32],
}

/// The links for what has been pruned, and for all.
#[derive(Clone, Copy, Default)]
pub(crate) struct Ends {
    pub(crate) start: LossLink,
    pub(crate) head: LossLink,
}

impl Lost<'_> {
    pub(crate) fn record(
        &self,
        audience: Audience,
        device: DeviceId,
        origin: Origin,
        length: u64,
        loss: Loss,
    ) -> Result<()> {
        let row = vec![
            audience.to_string().into(),
            sql(origin.position).into(),
            sql_length(length).into(),
            device.0[..].into(),
            origin.write.0[..].into(),
            loss.name().into(),
        ];
        self.append(
            audience,
            LossPoint {
                position: origin.position,
                length,
            },
            &row,
        )
    }

    /// Takes a row of `circlestore__lost` that comes after all of the audience's others.
    pub(crate) fn append(&self, audience: Audience, point: LossPoint, row: &Row) -> Result<()> {
        let mut insert = self
            .0
            .prepare_cached("INSERT INTO circlestore__lost VALUES (?, ?, ?, ?, ?, ?)")?;
        insert.execute(params_from_iter(row))?;
        let ends = self.ends(audience)?;
        self.set_ends(
            audience,
            Ends {
                head: chained(ends.head, point, row),
                ..ends
            },
        )
    }

    /// Why that write's part for this audience lost, if it did at one of these positions.
    pub(crate) fn find(
        &self,
        audience: Audience,
        device: DeviceId,
        write: WriteId,
        within: RangeInclusive<Position>,
    ) -> Result<Option<Loss>> {
        // A migration can also lose by a rule for schemas, which no write can break.
        let loss = |name| Loss::named(name).unwrap_or(Loss::SchemaChanged);
        Ok(self.find_name(audience, device, write, within)?.map(loss))
    }

    fn find_name(
        &self,
        audience: Audience,
        device: DeviceId,
        write: WriteId,
        within: RangeInclusive<Position>,
    ) -> Result<Option<&'static str>> {
        let mut select = self.0.prepare_cached(
            "SELECT loss FROM circlestore__lost INDEXED BY circlestore__lost_by_write \
             WHERE audience = +? AND device = +? AND write = +? AND position BETWEEN ? AND ?",
        )?;
        let params = (
            audience.to_string(),
            device.0,
            write.0,
            sql(*within.start()),
            sql(*within.end()),
        );
        let name: Option<String> = select.query_row(params, |row| row.get(0)).optional()?;
        name.map(|name| name_of_loss(&name).ok_or(Error::Damaged("record of lost writes")))
            .transpose()
    }

    /// Where the device's `n`th last `TooCostly` is, counting back from `through`.
    pub(crate) fn nth_last_costly(
        &self,
        audience: Audience,
        device: DeviceId,
        through: Position,
        n: usize,
    ) -> Result<Option<Position>> {
        // With bare parameters SQLite would compile it again for each value, because of the partial index.
        let mut select = self.0.prepare_cached(
            "SELECT position FROM circlestore__lost INDEXED BY circlestore__lost_at_great_cost \
             WHERE loss = 'TooCostly' AND audience = +? AND device = +? AND position <= +? ORDER BY position DESC",
        )?;
        let params = (audience.to_string(), device.0, sql(through));
        let mut positions = select.query_map(params, |row| position_at(row, 0))?;
        Ok(positions.nth(n - 1).transpose()?)
    }

    /// The latest loss that was forgotten once the audience had come to `reached`. Every device
    /// gives the same answer, from its [`Losses::losses_suffice_from`] on.
    pub(crate) fn last_forgotten(
        &self,
        audience: Audience,
        reached: Position,
        window: u64,
    ) -> Result<LossPoint> {
        let select = "SELECT position, length FROM circlestore__lost INDEXED BY circlestore__lost_by_length \
            WHERE audience = +?1 AND length <= ( \
              SELECT length FROM circlestore__lost WHERE audience = +?1 AND position <= ?2 ORDER BY position DESC LIMIT 1 \
            ) - ?3 ORDER BY length DESC, position DESC LIMIT 1";
        let params = (audience.to_string(), sql(reached), sql_length(window));
        match self
            .0
            .prepare_cached(select)?
            .query_row(params, |row| point_at(row, 0))
            .optional()?
        {
            Some(kept) => Ok(kept),
            None => Ok(self.ends(audience)?.start.last),
        }
    }

    pub(crate) fn ends(&self, audience: Audience) -> Result<Ends> {
        let mut select = self
            .0
            .prepare_cached("SELECT * FROM circlestore__lost_ends WHERE audience = ?")?;
        let read = |row: &rusqlite::Row<'_>| {
            let link = |at| {
                row.get(at + 2).and_then(|hash| {
                    Ok(LossLink {
                        last: point_at(row, at)?,
                        hash,
                    })
                })
            };
            Ok(Ends {
                start: link(1)?,
                head: link(4)?,
            })
        };
        Ok(select
            .query_row([audience.to_string()], read)
            .optional()?
            .unwrap_or_default())
    }

    pub(crate) fn set_ends(&self, audience: Audience, Ends { start, head }: Ends) -> Result<()> {
        self.0
            .prepare_cached("REPLACE INTO circlestore__lost_ends VALUES (?, ?, ?, ?, ?, ?, ?)")?
            .execute((
                audience.to_string(),
                sql(start.last.position),
                sql_length(start.last.length),
                start.hash,
                sql(head.last.position),
                sql_length(head.last.length),
                head.hash,
            ))?;
        Ok(())
    }

    /// The link for everything up to `through`, worked out from the records.
    pub(crate) fn link_at(&self, audience: Audience, through: Position) -> Result<LossLink> {
        let mut select = self.0.prepare_cached(
            "SELECT * FROM circlestore__lost WHERE audience = +? AND position <= ? ORDER BY position",
        )?;
        let mut link = self.ends(audience)?.start;
        let mut rows = select.query((audience.to_string(), sql(through)))?;
        while let Some(row) = rows.next()? {
            link = chained(link, point_at(row, 1)?, &read_row(row)?);
        }
        Ok(link)
    }
}

/// The name for which the column `loss` stands, if it is valid.
pub(crate) fn name_of_loss(loss: &str) -> Option<&'static str> {
    lost_migrations::name_in(loss).or_else(|| Loss::named(loss).map(Loss::name))
}

fn chained(link: LossLink, last: LossPoint, row: &Row) -> LossLink {
    LossLink {
        last,
        hash: blake3::hash(&pack(
            Vec::with_capacity(128),
            &(link, lost_migrations::hashed_record(row)),
        ))
        .into(),
    }
}

/// A length as SQLite holds it.
pub(crate) fn sql_length(length: u64) -> i64 {
    length.try_into().unwrap_or(i64::MAX)
}

fn point_at(row: &rusqlite::Row<'_>, index: usize) -> rusqlite::Result<LossPoint> {
    Ok(LossPoint {
        position: position_at(row, index)?,
        length: row.get::<_, i64>(index + 1)?.cast_unsigned(),
    })
}

/// What this device remembers of the writes that lost.
pub struct Losses<'a> {
    tables: Tables<'a>,
}

impl<'a> Losses<'a> {
    pub(crate) fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// Why this audience's part of the write at `position` lost. `None` if it applied, or if the
    /// audience has not come that far. It answers for writes that a checkpoint passed over too,
    /// back to [`verdicts_start`](Self::verdicts_start).
    pub fn verdict_of(
        &self,
        audience: Audience,
        device: DeviceId,
        write: WriteId,
        position: Position,
    ) -> Result<Option<Loss>> {
        if position <= self.verdicts_start(audience)? {
            return Err(Error::ReferenceHistoryPruned);
        }
        self.loss_of(audience, device, write, position..=position)
    }

    /// The same by name, which for a migration may be that of a rule for schemas.
    pub fn name_of_verdict(
        &self,
        audience: Audience,
        device: DeviceId,
        write: WriteId,
        position: Position,
    ) -> Result<Option<&'static str>> {
        if position <= self.verdicts_start(audience)? {
            return Err(Error::ReferenceHistoryPruned);
        }
        Lost(self.tables.connection()).find_name(audience, device, write, position..=position)
    }

    /// Gives the migration at `position`, which has just been folded as a malformed write, the name of its
    /// loss. No digest changes.
    pub fn name_lost_migration(&self, position: Position, name: &str) -> Result<()> {
        lost_migrations::rename(self.tables.connection(), position, name)
    }

    /// As [`verdict_of`](Self::verdict_of), for a write that is at any of these positions. It knows nothing of those that have
    /// been pruned.
    pub fn loss_of(
        &self,
        audience: Audience,
        device: DeviceId,
        write: WriteId,
        within: RangeInclusive<Position>,
    ) -> Result<Option<Loss>> {
        Lost(self.tables.connection()).find(audience, device, write, within)
    }

    /// The device's writes that lost at these positions, each with the name of its loss.
    pub fn losses_by(
        &self,
        audience: Audience,
        device: DeviceId,
        within: RangeInclusive<Position>,
    ) -> Result<Vec<(Position, WriteId, &'static str)>> {
        let mut select = self.tables.connection().prepare_cached(
            "SELECT position, write, loss FROM circlestore__lost INDEXED BY circlestore__lost_by_write \
             WHERE audience = +? AND device = +? AND position BETWEEN ? AND ?",
        )?;
        let (first, last) = (sql(*within.start()), sql(*within.end()));
        let mut rows = select.query((audience.to_string(), device.0, first, last))?;
        let mut losses = Vec::new();
        while let Some(row) = rows.next()? {
            let name = name_of_loss(&row.get::<_, String>(2)?);
            let name = name.ok_or(Error::Damaged("record of lost writes"))?;
            losses.push((position_at(row, 0)?, WriteId(row.get(1)?), name));
        }
        Ok(losses)
    }

    /// The verdicts on the audience's writes are known after this position.
    pub fn verdicts_start(&self, audience: Audience) -> Result<Position> {
        Ok(Lost(self.tables.connection())
            .ends(audience)?
            .start
            .last
            .position)
    }

    /// How many writes the audience had had when it last had one that lost, or 0. If a write that
    /// is undecided here loses, its record comes after this.
    pub fn losses_seen(&self, audience: Audience) -> Result<u64> {
        Ok(Lost(self.tables.connection())
            .ends(audience)?
            .head
            .last
            .length)
    }

    /// Whether this device has the record of every loss after an earlier answer of
    /// [`losses_seen`](Self::losses_seen).
    pub fn has_losses_since(&self, audience: Audience, seen: u64) -> Result<bool> {
        Ok(Lost(self.tables.connection())
            .ends(audience)?
            .start
            .last
            .length
            <= seen)
    }

    /// From this position on, every record that this device has pruned is a forgotten one.
    pub(crate) fn losses_suffice_from(&self, audience: Audience) -> Result<Position> {
        let start = Lost(self.tables.connection()).ends(audience)?.start;
        if start == LossLink::default() {
            return Ok(Position::START);
        }
        let mut select = self.tables.connection().prepare_cached(
            "SELECT position FROM circlestore__lost INDEXED BY circlestore__lost_by_length \
             WHERE audience = +? AND length >= ? ORDER BY length, position LIMIT 1",
        )?;
        let length = sql_length(
            start
                .last
                .length
                .saturating_add(self.tables.catalog().schema().loss_window()),
        );
        let first = select.query_row((audience.to_string(), length), |row| position_at(row, 0));
        Ok(first.optional()?.unwrap_or(LATEST))
    }

    /// Deletes the audience's records that were forgotten by `position`.
    pub(crate) fn prune_lost(&self, audience: Audience, position: Position) -> Result<()> {
        let lost = Lost(self.tables.connection());
        let forgotten = lost.last_forgotten(
            audience,
            position,
            self.tables.catalog().schema().loss_window(),
        )?;
        let ends = lost.ends(audience)?;
        if forgotten != ends.start.last {
            lost.set_ends(
                audience,
                Ends {
                    start: lost.link_at(audience, forgotten.position)?,
                    ..ends
                },
            )?;
            let delete = "DELETE FROM circlestore__lost WHERE audience = +? AND position <= ?";
            self.tables
                .connection()
                .execute(delete, (audience.to_string(), sql(forgotten.position)))?;
        }
        Ok(())
    }
}
