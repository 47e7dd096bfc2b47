//! The first stage of a load: one run's records, decoded and given their keys.
//!
//! While the merge takes one batch of a block's records, another core decodes the next. No batch goes beyond its block, so
//! the dictionaries are always back by the end of a frame, where they are saved.

use std::collections::VecDeque;

use circlestore_protocol::Underway;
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
    value::memory_of,
};

/// Decoding, hashing and writing this many bytes costs about as much as one small row.
const BYTES_PER_EFFORT: usize = 400;
/// The merge waits for a block's first batch, so that is short.
const FIRST_BATCH_BYTES: usize = 16 << 10;

/// Saved, it is only its place among the chunks.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct RunReader {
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
    /// It is empty while it is `away`.
    decoder: Decoder,
    away: Option<Underway<(Decoder, Result<Batch>)>>,
    /// The memory that the decoder had when it was last here.
    held: usize,
    /// The section of the block that is being read, and its next records.
    section: Option<Section>,
    ready: Batch,
}

type Batch = VecDeque<Head>;

#[derive(Default)]
struct Decoder {
    blocks: Vec<u8>,
    block: Option<BlockReader>,
    /// `None` until the run's first chunk, and after a restart.
    dictionaries: Option<Dictionaries>,
}

/// A record that the merge has yet to pass.
pub(super) struct Head {
    pub(super) record: SectionRecord,
    /// Its key. If that is short, the [end](short_keys::end_of) of the keys that start so.
    pub(super) end: SortKey,
    pub(super) short: Option<Short>,
    /// The births that it carries, until the merge takes them.
    pub(super) births: Option<(Key, Vec<i64>)>,
    /// What it costs to load, in small rows, until the merge has counted that.
    pub(super) effort: usize,
}

/// A record with a short key stays at the head of its run until the merge has passed every key that starts so.
pub(super) struct Short {
    pub(super) start: SortKey,
    /// The next such key that a stored row has, as far as that has been looked up.
    pub(super) next: SortKey,
}

impl RunReader {
    pub(super) fn of(chunks: usize) -> Self {
        Self {
            chunks,
            ..Self::default()
        }
    }

    /// The first of its chunks that it may still ask for.
    pub(super) fn position(&self) -> usize {
        self.index
    }

    /// The section of its next record, if that is in the block being read.
    pub(super) fn section(&self) -> Option<Section> {
        let open = &self.open;
        let has_more = !open.ready.is_empty() || open.away.is_some() || open.decoder.has_more();
        open.section.filter(|_| has_more)
    }

    /// Whether it needs its next block, or a chunk.
    pub(super) fn is_waiting(&self) -> bool {
        self.section().is_none() && self.index < self.chunks
    }

    /// About how much memory it takes, beside two batches.
    pub(super) fn held(&self) -> usize {
        let open = &self.open;
        open.partial.len()
            + open
                .away
                .as_ref()
                .map_or_else(|| open.decoder.memory(), |_| open.held)
    }

    /// Moves to the frame's next block, or past the frame. Otherwise it returns the chunk that it needs.
    pub(super) fn next_block(
        &mut self,
        connection: &Connection,
        run: usize,
    ) -> Result<Option<usize>> {
        let (open, index) = (&mut self.open, self.index);
        let Decoder {
            blocks,
            block,
            dictionaries,
        } = &mut open.decoder;
        if dictionaries.is_none() && index > 0 {
            *dictionaries = Some(Dictionaries::restore(connection, run)?);
        }
        if open.taken == 0 || open.partial.len() > 0 {
            return match index + open.taken {
                needed if needed < self.chunks => Ok(Some(needed)),
                _ => Err(Error::BadCheckpoint("a run ends in the middle of a frame")),
            };
        }
        let (last, dictionaries) = (block.take(), dictionaries.get_or_insert_default());
        let start = last.as_ref().map_or(0, |block| block.end);
        if start < blocks.len() {
            let next = BlockReader::new(blocks, start, dictionaries);
            let next = block.insert(next.ok_or(Error::BadCheckpoint("a block does not parse"))?);
            open.section = Some(next.section);
            return Ok(None);
        }
        self.index += std::mem::take(&mut open.taken);
        *blocks = Vec::new();
        if self.index == self.chunks {
            *dictionaries = Dictionaries::default();
        } else if last.is_some_and(|it| matches!(it.section, Section::Table(_))) {
            dictionaries.save(connection, run)?;
        }
        Ok(None)
    }

    /// It unpacks to no more than `room`. Returns the effort that it stands for.
    pub(super) fn take_chunk(&mut self, chunk: &[u8], room: usize) -> Result<usize> {
        let open = &mut self.open;
        open.taken += 1;
        if open.partial.push(chunk)? {
            open.decoder.blocks = std::mem::take(&mut open.partial).decompress(room)?;
        }
        Ok((chunk.len() + open.decoder.blocks.len()) / (4 * BYTES_PER_EFFORT))
    }

    /// Its next record in this block, whose `key` is in those columns. A batch takes about `batch_bytes` of memory.
    pub(super) fn decode_head(
        &mut self,
        key: &[KeyColumn],
        batch_bytes: usize,
    ) -> Result<Option<&mut Head>> {
        let open = &mut self.open;
        if open.ready.is_empty() {
            let (mut decoder, batch) = match open.away.take() {
                Some(away) => away.finish(),
                None => std::mem::take(&mut open.decoder)
                    .decode(key, FIRST_BATCH_BYTES.min(batch_bytes)),
            };
            open.ready = batch?;
            if decoder.has_more() {
                let (key, away) = (key.to_vec(), std::mem::take(&mut decoder));
                open.held = away.memory();
                open.away = Some(Underway::start(move || away.decode(&key, batch_bytes)));
            }
            open.decoder = decoder;
        }
        Ok(open.ready.front_mut())
    }

    /// Its next record, if that has been decoded.
    pub(super) fn head(&self) -> Option<&Head> {
        self.open.ready.front()
    }

    pub(super) fn head_mut(&mut self) -> Option<&mut Head> {
        self.open.ready.front_mut()
    }

    pub(super) fn take_head_if(&mut self, is_wanted: impl FnOnce(&Head) -> bool) -> Option<Head> {
        self.open.ready.pop_front_if(|it| is_wanted(it))
    }
}

impl Decoder {
    fn has_more(&self) -> bool {
        self.block.as_ref().is_some_and(|it| !it.is_finished())
    }

    fn memory(&self) -> usize {
        self.blocks.len()
            + self.block.as_ref().map_or(0, BlockReader::memory)
            + self.dictionaries.as_ref().map_or(0, Dictionaries::bytes)
    }

    fn decode(mut self, key: &[KeyColumn], most_bytes: usize) -> (Self, Result<Batch>) {
        let (mut batch, mut bytes) = (Batch::new(), 0);
        while let Some(block) = self
            .block
            .as_mut()
            .filter(|it| !it.is_finished() && bytes < most_bytes)
        {
            let record = block.read(&self.blocks, self.dictionaries.get_or_insert_default());
            let record = record.filter(|it| key.iter().all(|key| key.column < it.values.len()));
            let record = record.ok_or(Error::BadCheckpoint("a record does not parse"));
            match record.and_then(|it| Head::of(it, key)) {
                Ok(head) => {
                    bytes += head.memory();
                    batch.push_back(head);
                }
                Err(error) => return (self, Err(error)),
            }
        }
        (self, Ok(batch))
    }
}

impl Head {
    fn of(mut record: SectionRecord, key: &[KeyColumn]) -> Result<Self> {
        let (born, mut births) = (std::mem::take(&mut record.births), None);
        let effort = effort_of(&record) + born.len() / 4;
        if !born.is_empty() {
            let value = key.first().map(|it| &record.values[it.column]);
            let value = value.filter(|it| it.size() <= 40).ok_or(MISSHAPEN)?;
            births = Some((Key::ending_in(&record.shape.key_start, value), born));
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
            let after = short_keys::end_of(&record.values[column]).ok_or(MISSHAPEN)?;
            let start = std::mem::replace(&mut end, after);
            short = Some(Short {
                next: start.clone(),
                start,
            });
        }
        Ok(Self {
            record,
            end,
            short,
            births,
            effort,
        })
    }

    /// The same on every platform.
    fn memory(&self) -> usize {
        const BESIDE_A_RECORD: usize = 320;
        let births = self.births.as_ref().map_or(0, |it| 8 * it.1.len());
        let born = self.record.born.as_ref().map_or(0, crate::Value::size);
        BESIDE_A_RECORD + memory_of(&self.record.values) + self.end.as_bytes().len() + births + born
    }

    /// The first key that it may be the record of.
    pub(super) fn start(&self) -> &SortKey {
        self.short.as_ref().map_or(&self.end, |it| &it.start)
    }
}

pub(super) fn effort_of(record: &SectionRecord) -> usize {
    let bytes = record.values.iter().map(|it| it.size().max(4));
    1 + bytes.sum::<usize>() / BYTES_PER_EFFORT
}
