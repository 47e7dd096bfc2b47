//! The end of the retention.
//!
//! Records are state, so no device drops one by its own clock. One whose clock says that some are old logs a
//! `Forget` of a position, and every reader then forgets the records that are kept from there or earlier.
//!
//! Three kinds of a circle's records are renewed instead, since nothing else has what they hold:
//!
//! - a reference to the store that was nulled, while it stays NULL. The deleter may not have seen it;
//! - a [missed](super::missed) delete, while a conflict has its row, or a restore would bring that back;
//! - a large parent, while there are conflicts that need it.
//!
//! So are the [basis](super::basis) and the [identities](super::identities) of conflicts, in any audience.
//! So is a retired row until it is in an [archive](super::archives). The records of archives are never forgotten.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position};
use rusqlite::Connection;

use super::{ALL, Filing, Kind, OF_CIRCLES, OF_THE_STORE, Record, audience_at, table_for};
use crate::{
    Result, RowChange, Value,
    schema::LATEST,
    state::{
        conflicts::Origin, position_at, reference_history::ReferenceHistory, sql, tables::Tables,
    },
};

/// Until a relay has said how long it keeps a write.
const DEFAULT_RETENTION_S: i64 = 7 * 24 * 60 * 60;
/// The place of the record that says how far an audience has forgotten. No write has this position, and the
/// ordinal keeps it from passing for a write's first record.
const MARK: (Position, u32) = (Position::START, 1);
const IS_NO_ARCHIVE: &str = "change NOT IN ('offer', 'archive')";

/// The records of an audience that are older than the retention.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Expired {
    /// What a `Forget` of them names.
    pub through: Position,
    /// The same for those that are at least half as far past it as the oldest. A relay counts only the time for which it has
    /// run, and so may refuse the others.
    pub older_through: Position,
    /// By how much the oldest is past the retention.
    pub for_ms: u64,
}

impl Kind {
    /// What a forgotten record becomes beside others that last. An undo of those must still count each row that is gone.
    fn once_forgotten(self) -> Self {
        match self {
            Self::Delete | Self::TooLong | Self::Expired => Self::Expired,
            _ => Self::Spent,
        }
    }
}

impl Tables<'_> {
    /// Whether a `Forget` of this position would change anything here.
    pub(crate) fn has_records_from(&self, audience: Audience, through: Position) -> Result<bool> {
        Ok(!self.writes_kept_from(audience, through)?.is_empty())
    }

    fn writes_kept_from(&self, audience: Audience, through: Position) -> Result<Vec<Position>> {
        let select = format!(
            "SELECT position FROM {} WHERE audience = +? AND ordinal = 0 AND kept_from <= ? AND {IS_NO_ARCHIVE} ORDER BY kept_from",
            table_for(audience)
        );
        let mut select = self.connection().prepare_cached(&select)?;
        let bound = (audience.to_string(), sql(through));
        let positions = select.query_map(bound, |row| position_at(row, 0))?;
        Ok(positions.collect::<Result<_, _>>()?)
    }

    /// The record that says how far the audience has forgotten.
    pub(super) fn mark(&self, audience: Audience) -> Result<Option<Record>> {
        let mut marks = self.records(audience, MARK.0, &(MARK.1..MARK.1 + 1));
        marks.next().transpose()
    }

    /// The position that it names.
    pub(crate) fn forgotten_through(&self, audience: Audience) -> Result<Position> {
        Ok(self
            .mark(audience)?
            .map_or(Position::START, |it| it.kept_from))
    }

    /// The ordinals of a write's records that a `Forget` at `now` would renew. `missed` is worked out once for all writes.
    fn lasting_records(
        &self,
        audience: Audience,
        (position, now): (Position, Position),
        missed: &mut Option<BTreeMap<(Position, u32), usize>>,
    ) -> Result<BTreeSet<u32>> {
        let tables = *self;
        let mut lasting = BTreeSet::new();
        let may_last = "(change IN ('basis', 'identities') OR audience <> 'store' AND change IN ('update', 'missed', 'parent', 'retired'))";
        for record in tables.unused_records(audience, position, may_last) {
            let record = record?;
            let lasts = match record.kind {
                Kind::Retired => !record.content.is_null(),
                Kind::Update => tables.is_still_nulled(&record, now)?,
                Kind::Parent | Kind::Basis | Kind::Identities => {
                    tables.has_conflicts_at(audience, position)?
                }
                _ => match missed {
                    Some(known) => known,
                    None => missed.insert(tables.missed_that_matter(audience, now)?),
                }
                .contains_key(&(position, record.ordinal)),
            };
            lasting.extend(lasts.then_some(record.ordinal));
        }
        Ok(lasting)
    }

    /// Whether a `Forget` of this position would do more than renew records. One that would not is not worth an entry,
    /// and would be due again after every retention.
    pub(crate) fn has_records_to_forget(
        &self,
        audience: Audience,
        through: Position,
    ) -> Result<bool> {
        let mut missed = None;
        for position in self.writes_kept_from(audience, through)? {
            let lasting = self.lasting_records(audience, (position, LATEST), &mut missed)?;
            if lasting.is_empty() {
                return Ok(true);
            }
            for record in self.records_at(audience, position, "change NOT IN ('spent', 'expired')")
            {
                if !lasting.contains(&record?.ordinal) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The last position at which the reference history tells of something that is older than the store's deleted rows.
    pub(crate) fn last_forgotten_history(&self) -> Result<Position> {
        let forgotten = self.forgotten_through(Audience::Store)?;
        Ok(ReferenceHistory(self.connection())
            .link_at(forgotten)?
            .position
            .min(forgotten))
    }

    /// Whether the record holds a reference to the store that is still NULL at `now`.
    fn is_still_nulled(&self, record: &Record, now: Position) -> Result<bool> {
        let Ok(Some(change @ RowChange::Update { values, .. })) = &record.reversal(*self, now)?
        else {
            return Ok(false);
        };
        let Some((table, like)) = self.row_changed_by(record.audience, now, change) else {
            return Ok(false);
        };
        let Some(row) = self.row(table, &like)? else {
            return Ok(false);
        };
        let relinked = record.relinked(*self, (table, &row), values)?;
        Ok(table.references.iter().any(|it| {
            it.holds_at(now)
                && it.values(&row).is_none()
                && it.values(&relinked).is_some()
                && it.parent_audience(&relinked, record.audience) == Some(Audience::Store)
        }))
    }
}

impl Filing<'_> {
    /// Follows a `Forget` at this position. Tentative writes must be undone.
    pub(crate) fn forget(&mut self, through: Position, unix_ms: u64) -> Result<()> {
        let (tables, audience, now) = (self.tables, self.audience, self.at);
        let through = through.min(Position(now.0.saturating_sub(1)));
        let (mut missed, mut has_changed_state) = (None, false);
        for position in tables.writes_kept_from(audience, through)? {
            let lasting = tables.lasting_records(audience, (position, now), &mut missed)?;
            for record in tables.records(audience, position, &ALL) {
                let record = record?;
                has_changed_state |= record.is_state;
                self.remove(&record)?;
                self.remember_key(&record)?;
                if !lasting.is_empty() {
                    let kept = match lasting.contains(&record.ordinal) {
                        true => record,
                        false => record.emptied(record.kind.once_forgotten()),
                    };
                    self.insert(&Record {
                        kept_from: now,
                        noted_at: unix_ms.cast_signed(),
                        ..kept
                    })?;
                }
            }
        }
        match has_changed_state {
            true => self.set_mark(through),
            false => Ok(()),
        }
    }

    /// Follows a checkpoint that has forgotten so far. It has the records that were renewed.
    pub(super) fn forget_as_loaded(&mut self, through: Position) -> Result<()> {
        let tables = self.tables;
        for position in tables.writes_kept_from(self.audience, through)? {
            for record in tables.records(self.audience, position, &ALL) {
                let record = record?;
                // Those that are no state come in no later checkpoint, and wait for this device's own `Forget`.
                if record.is_state {
                    self.remove(&record)?;
                }
            }
        }
        self.set_mark(through)
    }

    fn set_mark(&mut self, through: Position) -> Result<()> {
        let old = self.tables.mark(self.audience)?;
        old.iter().try_for_each(|it| self.remove(it))?;
        // From format 9 holders never change, so no delta checkpoint has to tell of one that has gone.
        if !self.tables.rules_at(self.at)?.rows_have_identities {
            self.forget_dropped_keys(old.map_or(Position::START, |it| it.kept_from), through)?;
        }
        self.insert(&Record {
            audience: self.audience,
            origin: Origin::of_migration(MARK.0),
            ordinal: MARK.1,
            kind: Kind::Forgotten,
            is_state: true,
            kept_from: through,
            noted_at: 0,
            table_name: String::new(),
            content: Value::Null,
        })
    }
}

/// Each audience that has records, with those that are older than the retention by this device's clock.
pub(crate) fn expired(
    connection: &Connection,
    unix_ms: u64,
) -> Result<BTreeMap<Audience, Option<Expired>>> {
    let (now, retention_ms) = (unix_ms.cast_signed(), retention_ms(connection)?);
    let mut all = BTreeMap::new();
    for table in [OF_THE_STORE, OF_CIRCLES] {
        // A time that is a whole retention ahead is from a day on which the clock was wrong.
        let old = "noted_at NOT BETWEEN ?1 AND ?2";
        let mut select = connection.prepare_cached(&format!(
            "SELECT audience, max(kept_from) FILTER (WHERE {old}), max(abs(noted_at - ?1)) FILTER (WHERE {old}) \
             FROM {table} WHERE ordinal = 0 AND {IS_NO_ARCHIVE} GROUP BY audience"
        ))?;
        let mut rows = select.query((now - retention_ms, now + retention_ms))?;
        while let Some(row) = rows.next()? {
            let found = Option::<i64>::zip(row.get(1)?, row.get::<_, Option<i64>>(2)?);
            let audience = audience_at(row, 0)?;
            let expired = |(through, for_ms): (i64, i64)| -> Result<Expired> {
                let mut older = connection.prepare_cached(&format!(
                    "SELECT coalesce(max(kept_from), ?) FROM {table} WHERE ordinal = 0 AND audience = +? AND noted_at < ? AND {IS_NO_ARCHIVE}"
                ))?;
                let bound = (
                    through,
                    audience.to_string(),
                    now - retention_ms - for_ms / 2,
                );
                Ok(Expired {
                    through: Position(through.cast_unsigned()),
                    older_through: older.query_one(bound, |it| position_at(it, 0))?,
                    for_ms: for_ms.cast_unsigned(),
                })
            };
            all.insert(audience, found.map(expired).transpose()?);
        }
    }
    Ok(all)
}

pub(crate) fn retention_ms(connection: &Connection) -> Result<i64> {
    let select = "SELECT coalesce(max(seconds), ?) * 1000 FROM circlestore__retention";
    Ok(connection
        .prepare_cached(select)?
        .query_one([DEFAULT_RETENTION_S], |row| row.get(0))?)
}

pub(crate) fn set_retention(connection: &Connection, seconds: u32) -> Result<()> {
    if retention_ms(connection)? != i64::from(seconds) * 1000 {
        connection.execute(
            "REPLACE INTO circlestore__retention VALUES (0, ?)",
            [seconds],
        )?;
    }
    Ok(())
}
