//! A few bytes about each of the latest writes whose entries a device has stopped keeping.
//!
//! After a restore, an older copy of a device can give a new write the number of a lost one. Whoever restates the
//! audience's rows must not take it for the lost write, or she would undo it. A **mark** tells the two apart.
//!
//! Marks are spread over small records that are reused in turn, so that adding some writes little.

use circlestore_protocol::{Audience, DeviceId, codec::digest};
use circlestore_rows::NumberedWrite;
use rusqlite::Connection;

use super::{Sql, kept_entries::KeptWrite};
use crate::Result;

/// The record of the number of the record that is being filled.
const LATEST: &str = "write marks";
const RECORDS: u8 = 32;
const MARKS_A_RECORD: usize = 256;

/// Stands for an author in an audience, and names neither.
pub(crate) type Writer = [u8; 8];
type Mark = (Writer, NumberedWrite);

pub(crate) fn writer(audience: Audience, author: DeviceId) -> Writer {
    let hash = digest("writer", &(audience, author));
    std::array::from_fn(|index| hash.0[index])
}

pub(super) fn mark_of(audience: Audience, kept: &KeptWrite) -> Mark {
    let entry = &kept.signed.entry;
    let write_sequence = entry.write().map_or(0, |it| it.write_sequence);
    let write = NumberedWrite::new(entry.stamp.id, (kept.previous, write_sequence));
    (writer(audience, entry.author), write)
}

fn record(number: u8) -> String {
    format!("{LATEST} {number}")
}

/// Keeps these marks in the place of the oldest.
pub(super) fn keep(connection: &Connection, marks: Vec<Mark>) -> Result<()> {
    if marks.is_empty() {
        return Ok(());
    }
    let mut latest: u8 = connection.get(LATEST)?.unwrap_or(0);
    let mut filling: Vec<Mark> = connection.get(&record(latest))?.unwrap_or_default();
    for mark in marks {
        if filling.len() >= MARKS_A_RECORD {
            connection.put(&record(latest), &std::mem::take(&mut filling))?;
            latest = (latest + 1) % RECORDS;
        }
        filling.push(mark);
    }
    connection.put(&record(latest), &filling)?;
    connection.put(LATEST, &latest)
}

/// Returns all the marks, and forgets them.
pub(super) fn take_all(connection: &Connection) -> Result<Vec<Mark>> {
    let mut marks = Vec::new();
    for name in (0..RECORDS).map(record) {
        marks.extend(connection.get::<Vec<Mark>>(&name)?.unwrap_or_default());
        connection.forget(&name)?;
    }
    connection.forget(LATEST).map(|()| marks)
}
