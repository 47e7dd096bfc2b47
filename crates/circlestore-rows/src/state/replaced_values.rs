//! Which device has last replaced each value, and where in the log.
//!
//! A hand-over may replace only what its author saw. Comparing values would miss one that has been changed and changed back,
//! and only tables that ask for it have [versions](super::versions). So the [journal of recent changes](super::recent_changes)
//! also has an entry for each replaced value. Filling in a NULL needs none, since any way back to NULL replaces a value.
//!
//! It has only what this device has folded within the retention. A checkpoint says neither who has changed a value nor when.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, DeviceId, Position};
use rusqlite::Connection;

use super::{
    edit::RowEdit,
    recent_changes::{self, KeyHash, key_hash},
};
use crate::{
    Result,
    order::SortKey,
    schema::{ColumnId, Table},
    value::Row,
};

/// The hash of the row and the column, two bytes of the device's id, and six of the position.
pub(super) const ENTRY_BYTES: usize = 12;

fn row_hash(table: &Table, row: &Row) -> u32 {
    u32::from_le_bytes(key_hash(table.id, &SortKey::new(table.sort_columns(), row)))
}

fn value_hash(row_hash: u32, column: ColumnId) -> KeyHash {
    row_hash.wrapping_add(column as u32).to_le_bytes()
}

/// The part of an entry that follows its hash.
fn stamp(device: DeviceId, position: Position) -> u64 {
    position.0 << 16 | u64::from(u16::from_le_bytes([device.0[0], device.0[1]]))
}

/// Adds an entry for each value that an edit replaces.
pub(super) fn append(
    entries: &mut Vec<u8>,
    table: &Table,
    edit: &RowEdit,
    (device, position): (DeviceId, Position),
) {
    let (Some(old), Some(new)) = (&edit.old, &edit.new) else {
        return;
    };
    let mut hash = None;
    for (id, column) in table.columns.iter().enumerate() {
        // Amounts add up to the same in any order, so they replace nothing.
        if old.get(id).is_some_and(|it| !it.is_null())
            && old.get(id) != new.get(id)
            && !column.merge.adds_up()
        {
            entries.extend(value_hash(
                *hash.get_or_insert_with(|| row_hash(table, new)),
                id,
            ));
            entries.extend(stamp(device, position).to_le_bytes());
        }
    }
}

/// The values that a device has not seen replaced. A collision makes an unchanged one count as replaced.
pub(crate) struct ReplacedValues(BTreeSet<KeyHash>);

impl ReplacedValues {
    /// Those that another than `device` has last replaced, after `position`. It saw its own writes before they were in the log.
    pub(crate) fn unseen_by(
        connection: &Connection,
        audiences: impl Iterator<Item = Audience>,
        (device, position): (DeviceId, Position),
    ) -> Result<Self> {
        let (seen, mut latest) = (stamp(device, position), BTreeMap::new());
        for audience in audiences {
            let entries = recent_changes::replaced_after(connection, audience, position)?;
            for [a, b, c, d, stamp @ ..] in entries.as_chunks::<ENTRY_BYTES>().0 {
                latest.insert([*a, *b, *c, *d], u64::from_le_bytes(*stamp));
            }
        }
        latest.retain(|_, stamp| *stamp >> 16 > seen >> 16 && *stamp as u16 != seen as u16);
        Ok(Self(latest.into_keys().collect()))
    }

    pub(crate) fn has_any(
        &self,
        table: &Table,
        row: &Row,
        mut columns: impl Iterator<Item = ColumnId>,
    ) -> bool {
        let hash = row_hash(table, row);
        columns.any(|id| self.0.contains(&value_hash(hash, id)))
    }
}
