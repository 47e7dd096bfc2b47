//! The numbers that an `INTEGER PRIMARY KEY` or a hidden key gets when a statement gives it none.
//!
//! A key is a tick in its upper 37 bits and the device's number in its lower 16. No two devices
//! have one number, so their keys differ whatever their clocks say and however many rows they
//! insert. A tick is the time in 64ths of a second. It is raised above the tick of every key that
//! the table has or has had, or that this device has made for it, so a new row sorts after all that the device
//! has seen.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Connection;

use crate::{
    Entropy, OpenedPart, Read, Result, RowChange, Value,
    schema::{
        LATEST, Schema, Table, TableId,
        new_keys::{DEVICE_BITS, HIGHEST_FOLLOWED_TICK},
    },
    state::tables::Tables,
    value::Row,
};

const TICKS_A_SECOND: u64 = 64;
/// The start of 2025. Ticks last for 66 years from then.
const FIRST_TICK_UNIX_MS: u64 = 1_735_689_600_000;

/// What one device needs in order to make keys.
#[derive(Default)]
pub(crate) struct NewKeys {
    device_number: Option<u16>,
    /// These outlast the rows, so that the key of a deleted row is never used again.
    last_ticks: BTreeMap<TableId, i64>,
    unsaved: BTreeSet<TableId>,
}

impl NewKeys {
    pub(crate) fn set_device_number(&mut self, number: u16) {
        self.device_number = Some(number);
    }

    pub(super) fn device_number(&self) -> Option<u16> {
        self.device_number
    }

    pub(super) fn next(&mut self, table: TableId, largest: i64, entropy: &dyn Entropy) -> i64 {
        let device = *self.device_number.get_or_insert_with(|| {
            let mut bytes = [0; 2];
            entropy.fill(&mut bytes);
            u16::from_le_bytes(bytes)
        });
        let elapsed_ms = entropy.unix_ms().saturating_sub(FIRST_TICK_UNIX_MS);
        let now = (elapsed_ms.saturating_mul(TICKS_A_SECOND) / 1000).cast_signed();
        let floor = now.max((largest >> DEVICE_BITS) + 1);
        let last = self.last_ticks.entry(table).or_default();
        *last = floor.min(HIGHEST_FOLLOWED_TICK).max(*last + 1);
        self.unsaved.insert(table);
        *last << DEVICE_BITS | i64::from(device)
    }

    /// The app is changing a row, whose key may then no longer be in its table.
    pub(super) fn note_seen(&mut self, table: &Table, row: &Row) {
        if let Some(&Value::Integer(key)) = table.rowid_column().map(|id| &row[id])
            && let Some(tick) = followed_tick(key)
            && tick > self.last_ticks.get(&table.id).copied().unwrap_or(0)
        {
            self.last_ticks.insert(table.id, tick);
            self.unsaved.insert(table.id);
        }
    }

    /// Takes up the ticks that [`read_last_ticks`] found, where they are later than its own.
    pub(crate) fn resume(&mut self, saved: Vec<(TableId, i64)>) {
        for (table, tick) in saved {
            let last = self.last_ticks.entry(table).or_default();
            *last = tick.max(*last);
        }
    }

    /// The ticks for [`save_last_ticks`].
    pub(super) fn take_unsaved(&mut self) -> Vec<(TableId, i64)> {
        let unsaved = std::mem::take(&mut self.unsaved).into_iter();
        unsaved.map(|id| (id, self.last_ticks[&id])).collect()
    }
}

/// Has each insert under one of the `made` keys say that its author read no row there. A copy of the
/// device can make the same key, and the two rows have nothing to do with each other. The later insert then
/// loses even if its table merges inserts, as any table may by the time that it reaches the log.
pub(super) fn mark_inserts(
    schema: &Schema,
    made: &BTreeSet<(TableId, i64)>,
    part: &mut OpenedPart,
) {
    for (index, change) in part.changes.iter().enumerate() {
        let table = &schema[change.table()];
        let RowChange::Insert { values, .. } = change else {
            continue;
        };
        let is_made = |(column, value): &(_, &Value)| {
            table.is_key(*column)
                && matches!(value, Value::Integer(key) if made.contains(&(table.id, *key)))
        };
        if let Some((column, _)) = table.sent_columns(LATEST).zip(values).find(is_made) {
            let reads = &mut part.terms.reads;
            reads.resize(reads.len().max(index + 1), Read::new());
            reads[index] = vec![(column, Value::Null)];
        }
    }
}

fn followed_tick(key: i64) -> Option<i64> {
    Some(key >> DEVICE_BITS).filter(|it| *it < HIGHEST_FOLLOWED_TICK)
}

/// Those that this device has saved, and those of the keys that any device has [retired](crate::state::retired_keys).
pub(crate) fn read_last_ticks(tables: Tables<'_>) -> Result<Vec<(TableId, i64)>> {
    let mut select = tables
        .connection()
        .prepare_cached("SELECT * FROM circlestore__last_ticks")?;
    let saved = select.query_map([], |row| Ok((TableId(row.get(0)?), row.get(1)?)))?;
    let mut ticks: Vec<_> = saved.collect::<Result<_, _>>()?;
    for table in (tables.catalog().schema().tables.iter()).filter(|it| it.rowid_column().is_some())
    {
        let retired = tables.retired_key(table)?.and_then(followed_tick);
        ticks.extend(retired.map(|it| (table.id, it)));
    }
    Ok(ticks)
}

pub(super) fn save_last_ticks(connection: &Connection, ticks: Vec<(TableId, i64)>) -> Result<()> {
    const SAVE: &str = "INSERT INTO circlestore__last_ticks VALUES (?, ?)
                        ON CONFLICT DO UPDATE SET tick = max(tick, excluded.tick)";
    for (table, tick) in ticks {
        connection.prepare_cached(SAVE)?.execute((table.0, tick))?;
    }
    Ok(())
}
