//! Which rows the latest writes have changed.
//!
//! A device that loses an audience after a restore must keep the rows of lost writes, and no others. The
//! [journal for checkpoints](super::changes) cannot always tell which those are: most devices keep none for the store,
//! and each full checkpoint empties it. This one is on every device, has a fixed size, and holds only hashes of keys.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position};
use rusqlite::Connection;

use super::sql;
use crate::{Result, order::SortKey, schema::TableId, value::pack};

/// The journal keeps about this much.
const MOST_BYTES: i64 = 128 << 10;
/// It drops this much at a time, so that few commits pay for that.
const DROPPED_BYTES: i64 = 8 << 10;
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
pub(crate) struct RecentChanges(BTreeMap<Audience, (Position, Vec<u8>)>);

impl RecentChanges {
    pub(crate) fn note(
        &mut self,
        (audience, position): (Audience, Position),
        keys: impl Iterator<Item = KeyHash>,
    ) {
        let (last, hashes) = self.0.entry(audience).or_default();
        *last = position;
        let room = MOST_BYTES as usize - hashes.len();
        hashes.extend(keys.flatten().take(room));
    }

    pub(crate) fn forget(&mut self, audience: Audience) {
        self.0.remove(&audience);
    }

    pub(crate) fn flush(&mut self, connection: &Connection) -> Result<()> {
        for (audience, (position, hashes)) in std::mem::take(&mut self.0) {
            if !hashes.is_empty() {
                let is_whole = hashes.len() < MOST_BYTES as usize;
                append(connection, audience, position, is_whole.then_some(&hashes))?;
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
) -> Result<()> {
    append(connection, audience, through, None)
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

fn append(
    connection: &Connection,
    audience: Audience,
    position: Position,
    hashes: Option<&[u8]>,
) -> Result<()> {
    let audience = audience.to_string();
    let bytes = (ROW_BYTES + audience.len() + hashes.map_or(0, <[u8]>::len)) as i64;
    let last = "SELECT coalesce(max(bytes_so_far), 0) FROM circlestore__recent_changes";
    let before: i64 = (connection.prepare_cached(last)?).query_one([], |row| row.get(0))?;
    let insert = "INSERT INTO circlestore__recent_changes VALUES (?, ?, ?, ?)";
    let row = (before + bytes, audience, sql(position), hashes);
    connection.prepare_cached(insert)?.execute(row)?;

    let start = before + bytes - MOST_BYTES;
    if start > 0 && before / DROPPED_BYTES != (before + bytes) / DROPPED_BYTES {
        for statement in [
            "REPLACE INTO circlestore__recent_changes SELECT 0, '', coalesce(max(position), 0), NULL \
             FROM circlestore__recent_changes WHERE bytes_so_far <= ?",
            "DELETE FROM circlestore__recent_changes WHERE bytes_so_far BETWEEN 1 AND ?",
        ] {
            connection.prepare_cached(statement)?.execute([start])?;
        }
    }
    Ok(())
}
