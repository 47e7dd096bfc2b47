//! The authors' sequence numbers in a checkpoint. They can be read without loading its rows.

use circlestore_protocol::{Position, SequenceNumbers, WritesHash};
use rusqlite::Connection;

use super::{
    load::MISSHAPEN,
    merge::{ChunkSource, MergedItem, RunMerge},
    section::{Section, history_key},
};
use crate::{Error, Result, Value};

/// The most that is read, in small rows. It is read in one go, and a publisher decides how much comes
/// before the numbers.
const MOST_EFFORT: usize = 1 << 19;

/// What a checkpoint says of one author's writes to its audience.
#[derive(Debug, Clone, Copy)]
pub struct PublishedNumbers {
    /// Where the author enrolled.
    pub author: Position,
    /// How far it has come.
    pub numbers: SequenceNumbers,
    /// The latest [time](crate::MadeAt::time) of those writes.
    pub made: u64,
    /// The position of the last that had a part in the store too. Only a circle's checkpoint says, from format 7.
    pub spanned: Option<Position>,
}

impl PublishedNumbers {
    /// Those at the end of a load plan, whose runs are given as for an [`Import`](crate::Import). They are
    /// the publishers' word, and nothing else in the checkpoints is checked.
    pub fn read(
        connection: &Connection,
        runs: Vec<usize>,
        chunks: &mut ChunkSource<'_>,
    ) -> Result<Vec<Self>> {
        let (mut merge, key, mut found) = (RunMerge::new(runs), history_key(), Vec::new());
        while merge.effort < MOST_EFFORT {
            let section = match merge.next(connection, chunks)? {
                MergedItem::Section(section) if section <= Section::Numbers => section,
                MergedItem::Section(_) | MergedItem::End => return Ok(found),
                MergedItem::Needs(..) => return Err(Error::BadCheckpoint("a chunk is missing")),
                MergedItem::Busy => continue,
            };
            let record = merge.take(section, &key, &mut |_, _| Ok(None))?.pop();
            merge.births.clear();
            if let Some(record) = record.filter(|_| section == Section::Numbers) {
                found.push(Self::of_record(&record.values).ok_or(MISSHAPEN)?);
            }
        }
        Err(Error::BadCheckpoint("too much comes before its numbers"))
    }

    pub(super) fn of_record(values: &[Value]) -> Option<Self> {
        use Value::Integer;
        let &[
            Integer(author @ 0..),
            Integer(0..),
            Integer(entry),
            Integer(lag),
            Integer(writes),
            Integer(hash),
            Integer(made),
            ref rest @ ..,
        ] = values
        else {
            return None;
        };
        let spanned = match *rest {
            [] => None,
            [Integer(at @ 0..)] => Some(Position(at.cast_unsigned())),
            _ => return None,
        };
        Some(Self {
            author: Position(author.cast_unsigned()),
            numbers: SequenceNumbers {
                entry: entry.cast_unsigned(),
                write: entry.wrapping_sub(lag).cast_unsigned(),
                write_count: writes.cast_unsigned(),
                writes_hash: WritesHash(hash.to_le_bytes()),
            },
            made: made.cast_unsigned(),
            spanned,
        })
    }
}
