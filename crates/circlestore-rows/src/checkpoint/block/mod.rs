//! Some records of one section, stored column by column, since a column's values resemble each other.
//!
//! A block is many short **streams**, each with bytes of one kind, so that compression finds the statistics of each. For
//! example, all the second bytes of a column's integers are one stream.
//!
//! | module | what it knows |
//! | --- | --- |
//! | `streams` | streams, and lists of numbers |
//! | `shape` | what a record has beside its values |
//! | `column` | one column's values |
//! | `dictionary` | the values that a column has had before in its run |
//! | `times` | the texts that are stored as numbers |
//! | `legacy` | the blocks of formats 5 and 6, which are only read |

mod column;
mod dictionary;
mod legacy;
mod shape;
mod streams;
mod times;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use self::{
    column::{ColumnReader, ColumnWriter},
    streams::{SeriesReader, Source, write_series},
};
pub(super) use self::{
    dictionary::{Dictionaries, KnownValues},
    shape::Shape,
    streams::Slice,
};
use super::section::{Section, SectionRecord};
use crate::Value;

/// A block's first byte. That of an earlier format is the number of its section.
const MARK: u8 = 64;
/// The same where its last column has its rows' [`Born`s](super::borns).
const MARK_WITH_BORNS: u8 = 65;
/// More than any table has had. In format 5 a table could come to have up to three times the checker's
/// limit, counting those that a rebuild had left out.
const MAX_COLUMNS: usize = 2048;
pub(super) const MAX_RECORDS: usize = 1 << 16;

#[derive(Serialize, Deserialize)]
struct BlockStart {
    mark: u8,
    section: Section,
    records: u32,
    shapes: u32,
    columns: u32,
}

pub(super) struct BlockWriter {
    section: Section,
    /// Each with its number, in the order of their first use.
    shapes: BTreeMap<Shape, i64>,
    /// The number of each record's shape.
    records: Vec<i64>,
    births: Vec<i64>,
    columns: Vec<ColumnWriter>,
    known: KnownValues,
    bytes: usize,
    has_borns: bool,
}

impl BlockWriter {
    /// `known` is what the run's previous block has left.
    pub(super) fn new(section: Section, known: KnownValues) -> Self {
        Self {
            section,
            shapes: BTreeMap::new(),
            records: Vec::new(),
            births: Vec::new(),
            columns: Vec::new(),
            known: known.worth_keeping_for(section),
            bytes: 0,
            has_borns: false,
        }
    }

    /// Every record has the same number of values.
    pub(super) fn push<'v>(&mut self, deleted: bool, values: impl IntoIterator<Item = &'v Value>) {
        self.push_shaped(Shape::plain(deleted), &[], values, None);
    }

    /// The same, with the positions of as many births as the shape says. All the records have a `born`, or none does.
    pub(super) fn push_shaped<'v>(
        &mut self,
        shape: Shape,
        births: &[i64],
        values: impl IntoIterator<Item = &'v Value>,
        born: Option<&'v Value>,
    ) {
        self.has_borns = born.is_some();
        let next = self.shapes.len() as i64;
        self.births.extend(births);
        self.bytes += births.len();
        for (index, value) in values.into_iter().chain(born).enumerate() {
            if index == self.columns.len() {
                self.columns.push(ColumnWriter::new(self.known.of(index)));
            }
            if !shape.leaves_out(index) {
                self.bytes += self.columns[index].push(value, self.known.of(index));
            }
        }
        self.records.push(*self.shapes.entry(shape).or_insert(next));
    }

    pub(super) fn records(&self) -> usize {
        self.records.len()
    }

    /// About how long it is.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Appends the block, unless it is empty.
    pub(super) fn finish(mut self, to: &mut Slice) -> KnownValues {
        if self.records.is_empty() {
            return self.known;
        }
        to.put(&BlockStart {
            mark: if self.has_borns {
                MARK_WITH_BORNS
            } else {
                MARK
            },
            section: self.section,
            records: self.records.len() as u32,
            shapes: self.shapes.len() as u32,
            columns: self.columns.len() as u32,
        });
        let mut shapes = Vec::from_iter(self.shapes);
        shapes.sort_by_key(|it| it.1);
        shapes.iter().for_each(|it| to.put(&it.0));
        write_series(to, &self.records);
        write_series(to, &self.births);
        self.columns.iter().for_each(|it| it.finish(to));
        // A reader forgets the dictionary of a column that a block lacks.
        self.known.keep_columns(self.columns.len());
        self.known
    }
}

/// Reads a block from a peer, a record at a time. It holds only offsets into the chunk's bytes.
pub(super) struct BlockReader {
    pub(super) section: Section,
    /// Where the next block begins.
    pub(super) end: usize,
    layout: Layout,
}

enum Layout {
    Streams(StreamsReader),
    Legacy(legacy::BlockReader),
}

struct StreamsReader {
    left: u32,
    has_borns: bool,
    /// Where each shape begins.
    shapes: Vec<usize>,
    records: SeriesReader,
    births: SeriesReader,
    columns: Vec<ColumnReader>,
}

impl BlockReader {
    /// `None` unless a block with some records begins at `start`. `dictionaries` are as the run's previous block left them.
    pub(super) fn new(chunk: &[u8], start: usize, dictionaries: &mut Dictionaries) -> Option<Self> {
        if ![MARK, MARK_WITH_BORNS].contains(chunk.get(start)?) {
            let reader = legacy::BlockReader::new(chunk, start)?;
            return Some(Self {
                section: reader.section,
                end: reader.end,
                layout: Layout::Legacy(reader),
            });
        }
        let mut source = Source { chunk, at: start };
        let start: BlockStart = source.value()?;
        if !(1..=MAX_RECORDS).contains(&(start.records as usize))
            || start.shapes > start.records
            || start.mark == MARK_WITH_BORNS && !matches!(start.section, Section::Table(_))
            || start.columns as usize > MAX_COLUMNS
        {
            return None;
        }
        let shape = |_| {
            let at = source.at;
            source.value().filter(Shape::is_sound).map(|_| at)
        };
        let shapes = (0..start.shapes).map(shape).collect::<Option<_>>()?;
        let records = SeriesReader::new(&mut source)?;
        let births = SeriesReader::new(&mut source)?;
        let columns = dictionaries.of_columns(start.columns as usize).iter_mut();
        let columns = columns.map(|it| ColumnReader::new(&mut source, it));
        let reader = StreamsReader {
            left: start.records,
            has_borns: start.mark == MARK_WITH_BORNS,
            shapes,
            records,
            births,
            columns: columns.collect::<Option<_>>()?,
        };
        Some(Self {
            section: start.section,
            end: source.at,
            layout: Layout::Streams(reader),
        })
    }

    pub(super) fn is_finished(&self) -> bool {
        match &self.layout {
            Layout::Streams(reader) => reader.left == 0,
            Layout::Legacy(reader) => reader.is_finished(),
        }
    }

    /// About the memory that it takes, beside the chunk.
    pub(super) fn memory(&self) -> usize {
        match &self.layout {
            Layout::Streams(it) => it.columns.len() * 2048 + it.shapes.len() * 8,
            Layout::Legacy(_) => 0,
        }
    }

    /// `None` if the bytes are not a record.
    pub(super) fn read(
        &mut self,
        chunk: &[u8],
        dictionaries: &mut Dictionaries,
    ) -> Option<SectionRecord> {
        let reader = match &mut self.layout {
            Layout::Streams(reader) => reader,
            Layout::Legacy(reader) => return reader.read(chunk),
        };
        reader.left = reader.left.checked_sub(1)?;
        let at = *reader
            .shapes
            .get(usize::try_from(reader.records.next(chunk)?).ok()?)?;
        let shape: Shape = postcard::from_bytes(&chunk[at..]).ok()?;
        let births = (0..shape.births)
            .map(|_| reader.births.next(chunk))
            .collect::<Option<_>>()?;
        // A row has room for its audience too.
        let mut values = Vec::with_capacity(reader.columns.len() + 1);
        for (index, column) in reader.columns.iter_mut().enumerate() {
            values.push(match shape.leaves_out(index) {
                true => Value::Null,
                false => column.read(chunk, dictionaries.of(index))?,
            });
        }
        let born = match reader.has_borns {
            true => values.pop().filter(|it| !it.is_null()),
            false => None,
        };
        // A short key stands for any number of rows.
        let is_sound = dictionaries.are_bounded() && !(shape.is_short && born.is_some());
        is_sound.then_some(SectionRecord {
            born,
            shape,
            births,
            values,
        })
    }
}

/// Whether these bytes are whole blocks that a loader can read, next in a run.
pub(super) fn can_be_read(blocks: &[u8], dictionaries: &mut Dictionaries) -> bool {
    read_all(blocks, dictionaries, drop).is_some()
}

fn read_all(
    blocks: &[u8],
    dictionaries: &mut Dictionaries,
    mut visit: impl FnMut(SectionRecord),
) -> Option<()> {
    let mut start = 0;
    while start < blocks.len() {
        let mut reader = BlockReader::new(blocks, start, dictionaries)?;
        while !reader.is_finished() {
            visit(reader.read(blocks, dictionaries)?);
        }
        start = reader.end;
    }
    Some(())
}

#[cfg(test)]
mod tests;
