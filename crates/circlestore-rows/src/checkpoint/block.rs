//! Some records of one section, stored column by column, since a column's values resemble each
//! other.
//!
//! A block is a [`Header`], a byte for each record that says whether it is deleted, and two streams
//! for each column. The first has each value's tag, with its length or its number. The second has
//! its bytes. An integer is stored as the difference from the one above it, and a UUID without the
//! bytes that it shares with the one above it. From format 6, so is a time's text as the difference
//! of its digits from those of the time above it.

use std::ops::Range;

use circlestore_protocol::StoreFormat;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{
    section::{Section, SectionRecord},
    times,
};
use crate::{Value, value::pack};

/// More than any table has had. In format 5 a table could come to have up to three times the checker's
/// limit, counting those that a rebuild had left out.
const MAX_COLUMNS: usize = 2048;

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

pub(super) struct BlockWriter {
    format: StoreFormat,
    section: Section,
    deleted: Vec<u8>,
    columns: Vec<ColumnWriter>,
}

#[derive(Default)]
struct ColumnWriter {
    tags: Vec<u8>,
    bytes: Vec<u8>,
    above: Above,
}

impl BlockWriter {
    pub(super) fn new(section: Section, format: StoreFormat) -> Self {
        Self {
            format,
            section,
            deleted: Vec::new(),
            columns: Vec::new(),
        }
    }

    /// Every record has the same number of values.
    pub(super) fn push<'v>(&mut self, deleted: bool, values: impl IntoIterator<Item = &'v Value>) {
        self.deleted.push(deleted.into());
        for (index, value) in values.into_iter().enumerate() {
            if index == self.columns.len() {
                self.columns.push(ColumnWriter::default());
            }
            let column = &mut self.columns[index];
            let text = value.as_text().filter(|_| self.format.rules().packs_times);
            match text.and_then(times::digits_of) {
                Some((layout, digits)) => column.push_time(layout, digits),
                None => column.push(value),
            }
        }
    }

    pub(super) fn records(&self) -> usize {
        self.deleted.len()
    }

    pub(super) fn bytes(&self) -> usize {
        self.columns
            .iter()
            .map(|column| column.tags.len() + column.bytes.len())
            .sum()
    }

    /// Appends the block, unless it is empty.
    pub(super) fn finish(self, to: &mut Vec<u8>) {
        if self.deleted.is_empty() {
            return;
        }
        let columns = self
            .columns
            .iter()
            .map(|column| (column.tags.len(), column.bytes.len()))
            .collect();
        *to = pack(
            std::mem::take(to),
            &Header {
                section: self.section,
                records: self.records(),
                columns,
            },
        );
        to.extend(&self.deleted);
        for column in &self.columns {
            to.extend(&column.tags);
            to.extend(&column.bytes);
        }
    }
}

impl ColumnWriter {
    fn push_time(&mut self, layout: u8, digits: i64) {
        let difference = digits - std::mem::replace(&mut self.above.time, digits);
        let tag = Tag::Time { layout, difference };
        self.tags = pack(std::mem::take(&mut self.tags), &tag);
    }

    fn push(&mut self, value: &Value) {
        let (tag, bytes): (Tag, &[u8]) = match (value, value.as_uuid()) {
            (_, Some(uuid)) => {
                let shared = uuid
                    .iter()
                    .zip(self.above.uuid)
                    .take_while(|&(&new, old)| new == old)
                    .count();
                self.above.uuid = uuid;
                (
                    Tag::Uuid {
                        shared: shared as u8,
                    },
                    &self.above.uuid[shared..],
                )
            }
            (Value::Null, _) => (Tag::Null, &[]),
            (Value::Integer(integer), _) => {
                let above = std::mem::replace(&mut self.above.integer, *integer);
                (
                    Tag::Integer {
                        difference: integer.wrapping_sub(above),
                    },
                    &[],
                )
            }
            (Value::Real(real), _) => (Tag::Real, &real.to_le_bytes()),
            (Value::Text(text), _) => (Tag::Text { length: text.len() }, text.as_bytes()),
            (Value::Blob(bytes), _) => (
                Tag::Blob {
                    length: bytes.len(),
                },
                bytes,
            ),
        };
        self.bytes.extend(bytes);
        self.tags = pack(std::mem::take(&mut self.tags), &tag);
    }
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
        Some(SectionRecord { deleted, values })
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
fn take_value<T: Serialize + serde::de::DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    let length = postcard::serialize_with_flavor(&value, postcard::ser_flavors::Size::default());
    (length == Ok(bytes.len() - rest.len())).then_some((value, rest))
}

/// Whether these bytes are whole blocks that a loader can read.
pub(super) fn can_be_read(blocks: &[u8]) -> bool {
    let mut start = 0;
    while start < blocks.len() {
        let Some(mut reader) = BlockReader::new(blocks, start) else {
            return false;
        };
        while !reader.is_finished() {
            if reader.read(blocks).is_none() {
                return false;
            }
        }
        start = reader.end;
    }
    true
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_with_a_padded_number_is_read_on_no_machine() {
        let (mut writer, mut block) = (
            BlockWriter::new(Section::Schema, StoreFormat::SIX),
            Vec::new(),
        );
        writer.push(false, &["a".into()]);
        writer.finish(&mut block);
        assert!(can_be_read(&block));
        // The count of records follows the section.
        block.splice(1..2, [0x81, 0x80, 0x80, 0x80, 0x80, 0]);
        assert!(!can_be_read(&block));
    }
}
