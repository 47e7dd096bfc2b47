//! Reading several runs as one: each key once, in order, with the newest whole record that it has and the later changes to that.

use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::{
    load::MISSHAPEN,
    run_reader::{Head, RunReader, Short, effort_of},
    section::{Section, SectionRecord},
};
use crate::{Error, Result, key::Key, order::SortKey, schema::KeyColumn};

/// Each record is looked for in every run.
const MAX_RUNS: usize = 1024;
/// What all the runs together may hold unpacked.
const MAX_HELD_BYTES: usize = 192 << 20;
/// The memory of one batch of decoded records, and of one for each run together.
const BATCH_BYTES: usize = 192 << 10;
const ALL_BATCHES_BYTES: usize = 6 << 20;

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
    /// For each run, its place among the chunks when the merge was made or restored, until it has passed the last key of then.
    #[serde(skip)]
    catching_up: Option<Vec<Option<usize>>>,
    #[serde(skip)]
    leader: Option<Leader>,
}

/// The one run that had the last key. Most keys come from a full checkpoint's run, which need not be compared with all the others.
struct Leader {
    run: usize,
    section: Section,
    /// No other run has a record of this section before it.
    bound: Option<SortKey>,
}

impl RunMerge {
    pub(super) fn new(runs: Vec<usize>) -> Self {
        Self {
            runs: runs.into_iter().map(RunReader::of).collect(),
            last: None,
            effort: 0,
            under_way: false,
            births: Vec::new(),
            catching_up: None,
            leader: None,
        }
    }

    /// Finding its place again does not count, or a merge that is restored for each step might
    /// never move.
    pub(super) fn has_spent(&self, effort: usize) -> bool {
        self.under_way && self.effort >= effort
    }

    pub(super) fn position_in(&self, run: usize) -> usize {
        self.runs.get(run).map_or(0, RunReader::position)
    }

    pub(super) fn next(
        &mut self,
        connection: &Connection,
        chunks: &mut ChunkSource<'_>,
    ) -> Result<MergedItem> {
        if let Some(Leader { run, section, .. }) = self.leader
            && self.runs[run].section() == Some(section)
        {
            return Ok(MergedItem::Section(section));
        }
        self.leader = None;
        if self.runs.len() > MAX_RUNS {
            return Err(Error::BadCheckpoint("it has too many runs"));
        }
        (self.catching_up)
            .get_or_insert_with(|| self.runs.iter().map(|it| Some(it.position())).collect());
        let Some(waiting) = self.runs.iter().position(RunReader::is_waiting) else {
            let first = self.runs.iter().filter_map(RunReader::section).min();
            return Ok(first.map_or(MergedItem::End, MergedItem::Section));
        };
        let room = MAX_HELD_BYTES.checked_sub(self.runs.iter().map(RunReader::held).sum());
        let room = room.ok_or(Error::BadCheckpoint("it unpacks to too much"))?;
        self.effort += 1;
        if let Some(index) = self.runs[waiting].next_block(connection, waiting)? {
            let Some(chunk) = chunks(connection, waiting, index)? else {
                return Ok(MergedItem::Needs(waiting, index));
            };
            self.effort += self.runs[waiting].take_chunk(&chunk, room)?;
        }
        Ok(MergedItem::Busy)
    }

    /// The records of the next key in the section that [`next`](Self::next) named, oldest first. Only the first can be
    /// whole, and it has the last word on the key's `Born`. The key is in these columns. If there are none, ask again.
    pub(super) fn take(
        &mut self,
        section: Section,
        columns: &[KeyColumn],
        stored: &mut StoredKeys<'_>,
    ) -> Result<Vec<SectionRecord>> {
        if let Some(Leader { run, .. }) = self.leader {
            if !self.look_at_head(run, section, columns)? {
                return Ok(Vec::new());
            }
            let bound = self.leader.as_ref().and_then(|it| it.bound.as_ref());
            let is_alone =
                |head: &Head| head.short.is_none() && bound.is_none_or(|it| head.end < *it);
            if let Some(Head { record, end, .. }) = self.runs[run].take_head_if(is_alone) {
                self.last = Some((section, end));
                return Ok(vec![record]);
            }
            self.leader = None;
        }
        for run in 0..self.runs.len() {
            if self.runs[run].section() == Some(section)
                && !self.look_at_head(run, section, columns)?
            {
                return Ok(Vec::new());
            }
        }
        let last = (self.last.as_ref().filter(|it| it.0 == section)).map(|it| &it.1);
        let mut first: Option<&SortKey> = None;
        for run in self
            .runs
            .iter_mut()
            .filter(|it| it.section() == Some(section))
        {
            if let Some(head) = run.head_mut() {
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
        let records = self.take_records_of(&key, section, columns);
        self.last = Some((section, key));
        Ok(records)
    }

    /// Decodes a run's next record, and takes its births. False if the caller must ask again first.
    fn look_at_head(
        &mut self,
        index: usize,
        section: Section,
        columns: &[KeyColumn],
    ) -> Result<bool> {
        let batch_bytes = BATCH_BYTES.min(ALL_BATCHES_BYTES / self.runs.len());
        let run = &mut self.runs[index];
        let Some(head) = run.decode_head(columns, batch_bytes)? else {
            return Ok(true);
        };
        self.effort += std::mem::take(&mut head.effort);
        self.births.extend(head.births.take());
        if self.births.last().is_some_and(|it| it.1.len() > FEW_BIRTHS) {
            return Ok(false);
        }
        let last = self.last.as_ref();
        let is_merged =
            |head: &Head| last.is_some_and(|(at, last)| (section, &head.end) <= (*at, last));
        let began_at = &mut self.catching_up.get_or_insert_default()[index];
        match run.take_head_if(is_merged) {
            None => *began_at = None,
            Some(_) if *began_at == Some(run.position()) => return Ok(false),
            Some(_) => return Err(Error::BadCheckpoint("its records are out of order")),
        }
        Ok(true)
    }

    fn take_records_of(
        &mut self,
        key: &SortKey,
        section: Section,
        columns: &[KeyColumn],
    ) -> Vec<SectionRecord> {
        let (mut records, mut born) = (Vec::<SectionRecord>::with_capacity(1), None);
        let (mut takers, mut bound) = ((0, 0), None::<&SortKey>);
        for (index, run) in self
            .runs
            .iter_mut()
            .enumerate()
            .filter(|it| it.1.section() == Some(section))
        {
            let mut record = match run.take_head_if(|head| head.end == *key) {
                Some(head) => {
                    takers = (takers.0 + 1, index);
                    Some(head.record).filter(|it| !it.shape.is_short)
                }
                None => run.head().and_then(|head| {
                    bound = Some(bound.map_or(head.start(), |it| it.min(head.start())));
                    (head.lengthened(columns, key)).inspect(|it| self.effort += effort_of(it))
                }),
            };
            born = record.as_mut().and_then(|it| it.born.take()).or(born);
            if record.as_ref().is_some_and(|it| it.shape.is_whole()) {
                records.clear();
            }
            records.extend(record);
        }
        if let (1, run) = takers {
            let bound = bound.cloned();
            self.leader = Some(Leader {
                run,
                section,
                bound,
            });
        }
        if let Some(first) = records.first_mut() {
            first.born = born;
        }
        records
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
