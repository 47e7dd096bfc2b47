//! Reading several runs as one: each key once, in order, with the newest whole record that it has and the later changes to that.

use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::{
    block::{BlockReader, Dictionaries},
    chunk::Frame,
    load::MISSHAPEN,
    section::{Section, SectionRecord},
    short_keys,
};
use crate::{
    Error, Result,
    key::Key,
    order::SortKey,
    schema::{Collation, KeyColumn},
};

/// Each record is looked for in every run.
const MAX_RUNS: usize = 1024;
/// What all the runs together may hold unpacked.
const MAX_HELD_BYTES: usize = 192 << 20;
/// Decoding, hashing and writing this many bytes costs about as much as one small row.
const BYTES_PER_EFFORT: usize = 400;

/// So many births of one record can wait until the other runs' records are decoded.
const FEW_BIRTHS: usize = 1024;

/// Gives the chunk of a run, by their indexes, or `None` if it has not arrived.
pub type ChunkSource<'a> = dyn FnMut(&Connection, usize, usize) -> Result<Option<Vec<u8>>> + 'a;

/// Given a short key, finds the table's first key after another. It may pass over keys that start otherwise.
pub(super) type StoredKeys<'a> = dyn FnMut(&str, &SortKey) -> Result<Option<SortKey>> + 'a;

/// What comes next in the merged runs.
pub(super) enum MergedItem {
    /// A record of this section.
    Section(Section),
    /// Nothing until this run has this chunk.
    Needs(usize, usize),
    /// Ask again.
    Busy,
    End,
}

/// Saved, it is only each run's chunk and the last key. The runs' dictionaries are in the database, as they were
/// before those chunks. The rest is read again from the chunks.
#[derive(Serialize, Deserialize)]
pub(super) struct RunMerge {
    runs: Vec<RunReader>,
    last: Option<(Section, SortKey)>,
    /// The work done in this step, in small rows.
    #[serde(skip)]
    pub(super) effort: usize,
    /// Whether it has merged a record since it was made or restored.
    #[serde(skip)]
    under_way: bool,
    /// The births that the records decoded so far have carried. Those of an overridden record count too.
    #[serde(skip)]
    pub(super) births: Vec<(Key, Vec<i64>)>,
}

#[derive(Default, Serialize, Deserialize)]
struct RunReader {
    chunks: usize,
    /// The first chunk of the frame that is being read.
    index: usize,
    #[serde(skip)]
    open: Open,
}

#[derive(Default)]
struct Open {
    /// How many chunks from `index` on have been taken.
    taken: usize,
    partial: Frame,
    blocks: Vec<u8>,
    block: Option<BlockReader>,
    /// `None` until its first chunk, and after a restart.
    dictionaries: Option<Dictionaries>,
    /// The next record, if it has been decoded. It is of `block`'s section.
    head: Option<Head>,
    /// Whether the run has passed the last key that was merged before a restart.
    caught_up: bool,
}

struct Head {
    record: SectionRecord,
    /// Its key. If that is short, the [end](short_keys::end_of) of the keys that start so.
    end: SortKey,
    short: Option<Short>,
}

/// A record with a short key stays at the head of its run until the merge has passed every key that starts so.
struct Short {
    start: SortKey,
    /// The next such key that a stored row has, as far as that has been looked up.
    next: SortKey,
}

impl RunMerge {
    pub(super) fn new(runs: Vec<usize>) -> Self {
        let runs = runs
            .into_iter()
            .map(|chunks| RunReader {
                chunks,
                ..RunReader::default()
            })
            .collect();
        Self {
            runs,
            last: None,
            effort: 0,
            under_way: false,
            births: Vec::new(),
        }
    }

    /// Finding its place again does not count, or a merge that is restored for each step might
    /// never move.
    pub(super) fn has_spent(&self, effort: usize) -> bool {
        self.under_way && self.effort >= effort
    }

    pub(super) fn position_in(&self, run: usize) -> usize {
        self.runs.get(run).map_or(0, |run| run.index)
    }

    pub(super) fn next(
        &mut self,
        connection: &Connection,
        chunks: &mut ChunkSource<'_>,
    ) -> Result<MergedItem> {
        if self.runs.len() > MAX_RUNS {
            return Err(Error::BadCheckpoint("it has too many runs"));
        }
        let Some(waiting) = self
            .runs
            .iter()
            .position(|run| run.section().is_none() && run.index < run.chunks)
        else {
            return Ok(self
                .runs
                .iter()
                .filter_map(RunReader::section)
                .min()
                .map_or(MergedItem::End, MergedItem::Section));
        };
        let room = self.room()?;
        let run = &mut self.runs[waiting];
        self.effort += 1;
        if run.open.dictionaries.is_none() && run.index > 0 {
            run.open.dictionaries = Some(Dictionaries::restore(connection, waiting)?);
        }
        if run.next_block(connection, waiting)? {
            return Ok(MergedItem::Busy);
        }
        let index = run.index + run.open.taken;
        if index == run.chunks {
            return Err(Error::BadCheckpoint("a run ends in the middle of a frame"));
        }
        let Some(chunk) = chunks(connection, waiting, index)? else {
            return Ok(MergedItem::Needs(waiting, index));
        };
        run.take_chunk(&chunk, room)?;
        self.effort += (chunk.len() + run.open.blocks.len()) / (4 * BYTES_PER_EFFORT);
        Ok(MergedItem::Busy)
    }

    /// How much more the runs may hold in memory.
    fn room(&self) -> Result<usize> {
        let held = |RunReader { open, .. }: &RunReader| {
            open.blocks.len()
                + open.partial.len()
                + open.block.as_ref().map_or(0, BlockReader::memory)
                + open.dictionaries.as_ref().map_or(0, Dictionaries::bytes)
        };
        (MAX_HELD_BYTES.checked_sub(self.runs.iter().map(held).sum()))
            .ok_or(Error::BadCheckpoint("it unpacks to too much"))
    }

    /// The records of the next key in the section that [`next`](Self::next) named, oldest first. Only the first can be
    /// whole. The key is in these columns. If there are none, ask again.
    pub(super) fn take(
        &mut self,
        section: Section,
        columns: &[KeyColumn],
        stored: &mut StoredKeys<'_>,
    ) -> Result<Vec<SectionRecord>> {
        let last = self.last.as_ref();
        let mut first: Option<&SortKey> = None;
        for run in self
            .runs
            .iter_mut()
            .filter(|run| run.section() == Some(section))
        {
            self.effort += run.decode_head(columns, &mut self.births)?;
            if self.births.last().is_some_and(|it| it.1.len() > FEW_BIRTHS) {
                return Ok(Vec::new());
            }
            let is_merged = |head: &mut Head| {
                last.is_some_and(|(at, last)| (section, &head.end) <= (*at, last))
            };
            if run.open.head.take_if(is_merged).is_some() {
                return match run.open.caught_up {
                    true => Err(Error::BadCheckpoint("its records are out of order")),
                    false => Ok(Vec::new()),
                };
            }
            run.open.caught_up = true;
            if let Some(head) = &mut run.open.head {
                let last = last.filter(|it| it.0 == section).map(|it| &it.1);
                let key = head.next_key(columns, last, stored)?;
                first = Some(first.map_or(key, |it| it.min(key)));
            }
        }
        let Some(key) = first.cloned() else {
            return Ok(Vec::new());
        };
        if !std::mem::replace(&mut self.under_way, true) {
            self.effort = 0;
        }
        let mut records = Vec::with_capacity(1);
        for run in self
            .runs
            .iter_mut()
            .filter(|run| run.section() == Some(section))
        {
            let record = match run.open.head.take_if(|head| head.end == key) {
                Some(head) => Some(head.record).filter(|it| !it.shape.is_short),
                None => (run
                    .open
                    .head
                    .as_ref()
                    .and_then(|head| head.lengthened(columns, &key)))
                .inspect(|it| self.effort += effort_of(it)),
            };
            if record.as_ref().is_some_and(|it| it.shape.is_whole()) {
                records.clear();
            }
            records.extend(record);
        }
        self.last = Some((section, key));
        Ok(records)
    }
}

impl Head {
    /// The first key after `last` for which it has to be looked at.
    fn next_key(
        &mut self,
        columns: &[KeyColumn],
        last: Option<&SortKey>,
        stored: &mut StoredKeys<'_>,
    ) -> Result<&SortKey> {
        let Some(Short { start, next }) = &mut self.short else {
            return Ok(&self.end);
        };
        let after = last.map_or(&*start, |it| it.max(start));
        if *next <= *after {
            let text = self.record.values[columns[0].column]
                .as_text()
                .ok_or(MISSHAPEN)?;
            *next = stored(text, after)?
                .filter(|it| *it < self.end)
                .unwrap_or_else(|| self.end.clone());
        }
        Ok(next)
    }

    /// Its record with this key, if its own is short and the start of that.
    fn lengthened(&self, columns: &[KeyColumn], key: &SortKey) -> Option<SectionRecord> {
        self.short
            .as_ref()
            .filter(|it| it.start < *key && *key < self.end)?;
        let (value, mut record) = (key.values()?.pop()?, self.record.clone());
        record.values[columns[0].column] = value;
        Some(record)
    }
}

fn effort_of(record: &SectionRecord) -> usize {
    let bytes = record.values.iter().map(|it| it.size().max(4));
    1 + bytes.sum::<usize>() / BYTES_PER_EFFORT
}

impl RunReader {
    /// The section of its next record, if that is in the block being read.
    fn section(&self) -> Option<Section> {
        let block = self.open.block.as_ref()?;
        (self.open.head.is_some() || !block.is_finished()).then_some(block.section)
    }

    /// Moves to the frame's next block, or past the frame. False if it needs a chunk.
    fn next_block(&mut self, connection: &Connection, run: usize) -> Result<bool> {
        let open = &mut self.open;
        if open.taken == 0 || open.partial.len() > 0 {
            return Ok(false);
        }
        let (last, dictionaries) = (open.block.take(), open.dictionaries.get_or_insert_default());
        let start = last.as_ref().map_or(0, |block| block.end);
        if start < open.blocks.len() {
            let block = BlockReader::new(&open.blocks, start, dictionaries);
            open.block = Some(block.ok_or(Error::BadCheckpoint("a block does not parse"))?);
        } else {
            self.index += std::mem::take(&mut open.taken);
            (open.blocks, open.caught_up) = (Vec::new(), true);
            if self.index == self.chunks {
                *dictionaries = Dictionaries::default();
            } else if last.is_some_and(|it| matches!(it.section, Section::Table(_))) {
                dictionaries.save(connection, run)?;
            }
        }
        Ok(true)
    }

    fn take_chunk(&mut self, chunk: &[u8], room: usize) -> Result<()> {
        let open = &mut self.open;
        open.taken += 1;
        if open.partial.push(chunk)? {
            open.blocks = std::mem::take(&mut open.partial).decompress(room)?;
        }
        Ok(())
    }

    /// Returns the effort that the record stands for.
    fn decode_head(
        &mut self,
        key: &[KeyColumn],
        births: &mut Vec<(Key, Vec<i64>)>,
    ) -> Result<usize> {
        let (None, Some(block)) = (&self.open.head, &mut self.open.block) else {
            return Ok(0);
        };
        let has_key =
            |record: &SectionRecord| key.iter().all(|key| key.column < record.values.len());
        let record = block
            .read(
                &self.open.blocks,
                self.open.dictionaries.get_or_insert_default(),
            )
            .filter(has_key);
        let mut record = record.ok_or(Error::BadCheckpoint("a record does not parse"))?;
        let born = std::mem::take(&mut record.births);
        let effort = effort_of(&record) + born.len() / 4;
        if !born.is_empty() {
            let value = key.first().map(|it| &record.values[it.column]);
            let value = value.filter(|it| it.size() <= 40).ok_or(MISSHAPEN)?;
            births.push((Key::ending_in(&record.shape.key_start, value), born));
        }
        let (mut end, mut short) = (SortKey::new(key.iter().copied(), &record.values), None);
        if record.shape.is_short {
            let &[
                KeyColumn {
                    column,
                    collation: Collation::Binary,
                },
            ] = key
            else {
                return Err(MISSHAPEN);
            };
            let start = std::mem::replace(
                &mut end,
                short_keys::end_of(&record.values[column]).ok_or(MISSHAPEN)?,
            );
            short = Some(Short {
                next: start.clone(),
                start,
            });
        }
        self.open.head = Some(Head { record, end, short });
        Ok(effort)
    }
}
