//! The blocks of formats 5 and 6, which are only read.
//!
//! A block is a [`Header`], a byte for each record that says whether it is deleted, and two streams
//! for each column. The first has each value's tag, with its length or its number. The second has
//! its bytes. An integer is stored as the difference from the one above it, and a UUID without the
//! bytes that it shares with the one above it. From format 6, so is a time's text as the difference
//! of its digits from those of the time above it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{MAX_COLUMNS, Shape, times};
use crate::{
    Value,
    checkpoint::section::{Section, SectionRecord},
};

#[derive(Serialize, Deserialize)]
struct Header {
    section: Section,
    records: usize,
    /// The lengths of each column's two streams.
    columns: Vec<(usize, usize)>,
}

#[derive(Serialize, Deserialize)]
enum Tag {
    Null,
    Integer { difference: i64 },
    Real,
    Text { length: usize },
    Blob { length: usize },
    Uuid { shared: u8 },
    Time { layout: u8, difference: i64 },
}

/// The values that the next one in a column is stored against.
#[derive(Default)]
struct Above {
    integer: i64,
    uuid: [u8; 16],
    time: i64,
}

/// Reads a block from a peer, a record at a time. It holds only offsets into the chunk's bytes.
pub(super) struct BlockReader {
    pub(super) section: Section,
    /// Where the next block begins.
    pub(super) end: usize,
    deleted: Range<usize>,
    columns: Vec<ColumnReader>,
}

struct ColumnReader {
    tags: Range<usize>,
    bytes: Range<usize>,
    above: Above,
}

impl BlockReader {
    /// `None` unless a block with some records begins at `start`.
    pub(super) fn new(chunk: &[u8], start: usize) -> Option<Self> {
        let (header, rest): (Header, _) = take_value(chunk.get(start..)?)?;
        if header.records == 0 || header.columns.len() > MAX_COLUMNS {
            return None;
        }
        let mut free = chunk.len() - rest.len()..chunk.len();
        let deleted = take(&mut free, header.records)?;
        let column = |&(tags, bytes)| {
            Some(ColumnReader {
                tags: take(&mut free, tags)?,
                bytes: take(&mut free, bytes)?,
                above: Above::default(),
            })
        };
        let columns = header.columns.iter().map(column).collect::<Option<_>>()?;
        Some(Self {
            section: header.section,
            end: free.start,
            deleted,
            columns,
        })
    }

    pub(super) fn is_finished(&self) -> bool {
        self.deleted.is_empty()
    }

    /// `None` if the bytes are not a record.
    pub(super) fn read(&mut self, chunk: &[u8]) -> Option<SectionRecord> {
        let deleted = chunk[self.deleted.next()?] != 0;
        let mut values = Vec::with_capacity(self.columns.len());
        for column in &mut self.columns {
            values.push(column.read(chunk)?);
        }
        Some(SectionRecord {
            born: None,
            shape: Shape::plain(deleted),
            births: Vec::new(),
            values,
        })
    }
}

impl ColumnReader {
    fn read(&mut self, chunk: &[u8]) -> Option<Value> {
        let (tag, rest) = take_value(&chunk[self.tags.clone()])?;
        self.tags.start = self.tags.end - rest.len();
        let mut bytes = |length| take(&mut self.bytes, length).map(|range| &chunk[range]);
        Some(match tag {
            Tag::Null => Value::Null,
            Tag::Integer { difference } => {
                self.above.integer = self.above.integer.wrapping_add(difference);
                self.above.integer.into()
            }
            Tag::Time { layout, difference } => {
                self.above.time = self.above.time.checked_add(difference)?;
                times::text_of(layout, self.above.time)?.into()
            }
            Tag::Real => f64::from_le_bytes(bytes(8)?.try_into().ok()?).into(),
            Tag::Text { length } => str::from_utf8(bytes(length)?).ok()?.into(),
            Tag::Blob { length } => bytes(length)?.into(),
            Tag::Uuid { shared } => {
                let own = self.above.uuid.get_mut(usize::from(shared)..)?;
                own.copy_from_slice(bytes(own.len())?);
                let mut text = Uuid::encode_buffer();
                Value::Text(
                    Uuid::from_bytes(self.above.uuid)
                        .hyphenated()
                        .encode_lower(&mut text)
                        .to_owned(),
                )
            }
        })
    }
}

/// Splits off a value. Its numbers may not be padded, since a 32-bit machine accepts less of that.
pub(super) fn take_value<T: Serialize + serde::de::DeserializeOwned>(
    bytes: &[u8],
) -> Option<(T, &[u8])> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    let length = postcard::serialize_with_flavor(&value, postcard::ser_flavors::Size::default());
    (length == Ok(bytes.len() - rest.len())).then_some((value, rest))
}

/// Splits off the start of a range.
fn take(range: &mut Range<usize>, length: usize) -> Option<Range<usize>> {
    let taken = range.start
        ..range
            .start
            .checked_add(length)
            .filter(|&end| end <= range.end)?;
    range.start = taken.end;
    Some(taken)
}
