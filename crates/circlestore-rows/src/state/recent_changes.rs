//! Which rows the latest writes have changed.
//!
//! A device that loses an audience after a restore must keep the rows of lost writes, and no others. The
//! [journal for checkpoints](super::changes) cannot always tell which those are: most devices keep none for the store,
//! and each full checkpoint empties it. This one is on every device, and holds only hashes of keys.
//!
//! It has every row that the device has seen change within the retention, and at least its latest 128 KiB of hashes.
//! It cannot answer for a position that is older, or is before a full checkpoint, which does not say which rows are new.
//!
//! A batch with a negated position holds [replaced values](super::replaced_values) instead of rows.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, DeviceId, Position};
use rusqlite::{Connection, OptionalExtension};

use super::{deletions::forgetting, edit::RowEdit, replaced_values, sql};
use crate::{
    Result,
    order::SortKey,
    schema::{Schema, TableId},
    value::pack,
};

/// So much of the latest is kept whatever its age, and the journal grows by at least so much between compactions.
const LEAST_BYTES: i64 = 128 << 10;
/// What a row takes besides its audience and its hashes.
const ROW_BYTES: usize = 16;

/// Stands for a row's table and key. A collision makes an unchanged row count as changed.
pub(crate) type KeyHash = [u8; 4];

pub(crate) fn key_hash(table: TableId, key: &SortKey) -> KeyHash {
    let [a, b, c, d, ..] = *blake3::hash(&pack(Vec::new(), &(table, key))).as_bytes();
    [a, b, c, d]
}

/// What the open transaction has yet to write: for each audience, the position of its last change and the hashes.
#[derive(Default)]
pub(crate) struct RecentChanges {
    rows: BTreeMap<Audience, (Position, Vec<u8>)>,
    values: BTreeMap<Audience, (Position, Vec<u8>)>,
}

impl RecentChanges {
    pub(crate) fn note(
        &mut self,
        (audience, position): (Audience, Position),
        keys: impl Iterator<Item = KeyHash>,
    ) {
        let (last, hashes) = self.rows.entry(audience).or_default();
        *last = position;
        hashes.extend(keys.flatten());
    }

    /// Notes the values that a write of this device's has replaced.
    pub(crate) fn note_replaced(
        &mut self,
        schema: &Schema,
        (audience, position): (Audience, Position),
        device: DeviceId,
        edits: &[RowEdit],
    ) {
        let (last, entries) = self.values.entry(audience).or_default();
        *last = position;
        for edit in edits {
            replaced_values::append(entries, &schema[edit.table], edit, (device, position));
        }
    }

    pub(crate) fn forget(&mut self, audience: Audience) {
        self.rows.remove(&audience);
        self.values.remove(&audience);
    }

    pub(crate) fn flush(&mut self, connection: &Connection, unix_ms: u64) -> Result<()> {
        for (batches, sign) in [(&mut self.rows, 1), (&mut self.values, -1)] {
            for (audience, (position, hashes)) in std::mem::take(batches) {
                if !hashes.is_empty() {
                    let place = (audience, sign * sql(position));
                    append(connection, place, Some(&hashes), unix_ms.cast_signed())?;
                }
            }
        }
        Ok(())
    }
}

/// Notes that any of an audience's rows may have changed up to here.
pub(crate) fn note_unknown(
    connection: &Connection,
    audience: Audience,
    through: Position,
    unix_ms: u64,
) -> Result<()> {
    append(
        connection,
        (audience, sql(through)),
        None,
        unix_ms.cast_signed(),
    )
}

/// The rows that have changed after a position, unless that is not known.
pub(crate) fn after(
    connection: &Connection,
    audience: Audience,
    position: Position,
) -> Result<Option<BTreeSet<KeyHash>>> {
    let mut select = connection.prepare(
        "SELECT hashes FROM circlestore__recent_changes WHERE audience IN (?, '') AND position > ?",
    )?;
    let batches = select.query_map((audience.to_string(), sql(position)), |row| row.get(0))?;
    let batches: Option<Vec<Vec<u8>>> = batches.collect::<rusqlite::Result<_>>()?;
    Ok(batches.map(|it| it.concat().as_chunks().0.iter().copied().collect()))
}

/// The entries of the values that have been replaced after a position, oldest first. Some may be from before it.
pub(super) fn replaced_after(
    connection: &Connection,
    audience: Audience,
    position: Position,
) -> Result<Vec<u8>> {
    let mut select = connection.prepare(
        "SELECT hashes FROM circlestore__recent_changes WHERE audience = ? AND position < ? ORDER BY bytes_so_far",
    )?;
    let batches = select.query_map((audience.to_string(), -sql(position)), |row| row.get(0))?;
    Ok(batches
        .collect::<rusqlite::Result<Vec<Vec<u8>>>>()?
        .concat())
}

fn append(
    connection: &Connection,
    (audience, position): (Audience, i64),
    hashes: Option<&[u8]>,
    now: i64,
) -> Result<()> {
    let audience = audience.to_string();
    let last = "SELECT coalesce(max(bytes_so_far), 0) FROM circlestore__recent_changes";
    let before: i64 = (connection.prepare_cached(last)?).query_one([], |row| row.get(0))?;
    let after = before + (ROW_BYTES + audience.len() + hashes.map_or(0, <[u8]>::len)) as i64;
    let insert = "INSERT INTO circlestore__recent_changes VALUES (?, ?, ?, ?, ?)";
    let row = (after, audience, position, hashes, now);
    connection.prepare_cached(insert)?.execute(row)?;

    let has_passed = |step: i64| before / step != after / step;
    if has_passed(LEAST_BYTES) {
        let expired = [
            after - LEAST_BYTES,
            now - forgetting::retention_ms(connection)?,
        ];
        for statement in [
            "REPLACE INTO circlestore__recent_changes SELECT 0, '', coalesce(max(position), 0), NULL, 0 \
             FROM circlestore__recent_changes WHERE bytes_so_far = 0 OR bytes_so_far < ? AND noted_at < ?",
            "DELETE FROM circlestore__recent_changes WHERE bytes_so_far > 0 AND bytes_so_far < ? AND noted_at < ?",
        ] {
            connection.execute(statement, expired)?;
        }
        // The step grows with the journal, so that a change pays for no more than a few hashes' compaction.
        let size = "SELECT coalesce(sum(length(hashes)), 1) FROM circlestore__recent_changes";
        let size: i64 = connection.query_one(size, [], |row| row.get(0))?;
        if has_passed(LEAST_BYTES.max(1 << size.ilog2())) {
            compact(connection)?;
        }
    }
    Ok(())
}

/// Keeps only the last change of each row and of each value, so that busy rows do not make the journal grow.
fn compact(connection: &Connection) -> Result<()> {
    let mut earlier = connection.prepare(
        "SELECT bytes_so_far, audience, position < 0, hashes FROM circlestore__recent_changes
         WHERE bytes_so_far < ? AND hashes NOT NULL ORDER BY bytes_so_far DESC LIMIT 1",
    )?;
    let mut delete =
        connection.prepare("DELETE FROM circlestore__recent_changes WHERE bytes_so_far = ?")?;
    let mut update = connection
        .prepare("UPDATE circlestore__recent_changes SET hashes = ? WHERE bytes_so_far = ?")?;
    let (mut seen, mut place) = (BTreeMap::<_, BTreeSet<KeyHash>>::new(), i64::MAX);
    while let Some(batch) = earlier
        .query_one([place], |row| row.try_into())
        .optional()?
    {
        let (audience, has_values, hashes): (String, bool, Vec<u8>);
        (place, audience, has_values, hashes) = batch;
        let seen = seen.entry((audience, has_values)).or_default();
        let width = match has_values {
            true => replaced_values::ENTRY_BYTES,
            false => size_of::<KeyHash>(),
        };
        let is_last = |entry: &&[u8]| entry.first_chunk().is_some_and(|it| seen.insert(*it));
        let lasts = Vec::from_iter(hashes.rchunks(width).filter(is_last).flatten().copied());
        if lasts.is_empty() {
            delete.execute([place])?;
        } else if lasts.len() < hashes.len() {
            update.execute((lasts, place))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compaction_keeps_the_last_replacement_of_each_value_apart_from_the_rows() {
        let connection = Connection::open_in_memory().unwrap();
        (connection.execute_batch(include_str!("system_tables.sql"))).unwrap();
        let entry = |value: u8, stamp: u8| [&[value; 4][..], &[stamp; 8]].concat();
        for (position, hashes) in [
            (-5, [entry(1, 4), entry(2, 5)].concat()),
            (-7, [entry(1, 6), entry(1, 7)].concat()),
            (7, vec![1; 4]),
        ] {
            append(&connection, (Audience::Store, position), Some(&hashes), 0).unwrap();
        }
        compact(&connection).unwrap();
        let values = replaced_after(&connection, Audience::Store, Position::START).unwrap();
        assert_eq!(values, [entry(2, 5), entry(1, 7)].concat());
        let rows = after(&connection, Audience::Store, Position::START).unwrap();
        assert_eq!(rows, Some([[1; 4]].into()));
    }

    #[test]
    fn busy_rows_do_not_make_the_journal_grow_and_a_quiet_one_stays_for_the_retention() {
        let connection = Connection::open_in_memory().unwrap();
        (connection.execute_batch(include_str!("system_tables.sql"))).unwrap();
        let mut journal = RecentChanges::default();
        let mut change = |position, keys: std::ops::Range<u32>, unix_ms| {
            journal.note(
                (Audience::Store, Position(position)),
                keys.map(u32::to_le_bytes),
            );
            journal.flush(&connection, unix_ms).unwrap();
            let known = after(&connection, Audience::Store, Position::START);
            known.unwrap().map(|it| it.len())
        };
        change(1, 0..1, 0);
        for position in 2..100 {
            assert_eq!(change(position, 1..10_001, 0), Some(10_001));
        }
        let size = "SELECT sum(length(hashes)) FROM circlestore__recent_changes";
        let size: i64 = connection.query_one(size, [], |row| row.get(0)).unwrap();
        assert!(size < 2 * LEAST_BYTES);
        let later = forgetting::retention_ms(&connection).unwrap() as u64 + 1;
        assert_eq!(change(100, 1..40_001, later), None);
    }
}
