//! The edits that an import owes to indexes, and an external merge sort of them.
//!
//! An edit is a key, by whose bytes it sorts, and any further bytes that its key does not tell. Edits gather in memory. When
//! there are many, another core sorts them into a run, which is then stored. A commit stores all that are left. The runs are
//! then read as one. So memory is bounded, and an import can resume at any commit.
//!
//! A stored key leaves out the start that it shares with the one before it, which is nearly all of it.

use std::{cmp::Reverse, collections::BinaryHeap, collections::binary_heap::PeekMut};

use circlestore_protocol::Underway;
use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};

use crate::{Error, Result, value::pack};

/// The memory that the edits of one run may take, and what each takes beside its bytes.
const RUN_BYTES: usize = 4 << 20;
const BYTES_BESIDE_AN_EDIT: usize = 48;
/// Reading holds one block of each run.
const BLOCK_BYTES: usize = 12 << 10;
/// A block's rowid is its run's number times this, plus its own number.
const BLOCKS_A_RUN: i64 = 1 << 32;

pub(crate) const DAMAGED: Error = Error::Damaged("record of an import");

/// Some edits, in no order.
#[derive(Default)]
pub(crate) struct EditBatch {
    bytes: Vec<u8>,
    /// Where each one's key ends, and where the rest of it does.
    ends: Vec<(usize, usize)>,
}

impl EditBatch {
    pub(crate) fn push(&mut self, key: &[u8], rest: &[u8]) {
        self.bytes.extend_from_slice(key);
        self.ends
            .push((self.bytes.len(), self.bytes.len() + rest.len()));
        self.bytes.extend_from_slice(rest);
    }

    pub(crate) fn len(&self) -> usize {
        self.ends.len()
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.ends.clear();
    }

    /// Each one's key, and the rest of it.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let starts = [0].into_iter().chain(self.ends.iter().map(|it| it.1));
        (starts.zip(&self.ends))
            .map(|(start, &(middle, end))| (&self.bytes[start..middle], &self.bytes[middle..end]))
    }
}

/// The edits that the open transaction has yet to store.
#[derive(Default)]
pub(crate) struct UnsortedEdits {
    batches: Vec<EditBatch>,
    bytes: usize,
    /// The blocks of the run before these.
    sorting: Option<Underway<Vec<Vec<u8>>>>,
}

impl UnsortedEdits {
    pub(crate) fn add(&mut self, connection: &Connection, batch: EditBatch) -> Result<()> {
        self.bytes += batch.bytes.capacity() + batch.len() * BYTES_BESIDE_AN_EDIT;
        self.batches.extend((batch.len() > 0).then_some(batch));
        if self.bytes >= RUN_BYTES {
            let Self {
                batches, sorting, ..
            } = std::mem::take(self);
            self.sorting = Some(Underway::start(move || sorted_blocks(&batches)));
            sorting.map_or(Ok(()), |it| store_run(connection, &it.finish()))?;
        }
        Ok(())
    }

    /// Stores them all.
    pub(crate) fn flush(&mut self, connection: &Connection) -> Result<()> {
        let Self {
            batches, sorting, ..
        } = std::mem::take(self);
        let last = sorted_blocks(&batches);
        sorting.map_or(Ok(()), |it| store_run(connection, &it.finish()))?;
        store_run(connection, &last)
    }
}

/// In a block, each edit is three lengths, and then the end of its key and the rest of it.
fn sorted_blocks(batches: &[EditBatch]) -> Vec<Vec<u8>> {
    let mut edits = Vec::with_capacity(batches.iter().map(EditBatch::len).sum());
    edits.extend(batches.iter().flat_map(EditBatch::iter));
    edits.sort_unstable_by(|one, other| one.0.cmp(other.0));
    let (mut blocks, mut block, mut last) = (Vec::new(), Vec::new(), &[][..]);
    for (key, rest) in edits {
        let shared = key
            .iter()
            .zip(last)
            .take_while(|(one, other)| one == other)
            .count();
        block = pack(block, &(shared, key.len() - shared, rest.len()));
        block.extend_from_slice(&key[shared..]);
        block.extend_from_slice(rest);
        last = key;
        if block.len() >= BLOCK_BYTES {
            // The blocks before it may be gone when it is read.
            last = &[];
            blocks.push(std::mem::take(&mut block));
        }
    }
    blocks.extend((!block.is_empty()).then_some(block));
    blocks
}

fn store_run(connection: &Connection, blocks: &[Vec<u8>]) -> Result<()> {
    if blocks.is_empty() {
        return Ok(());
    }
    let first = runs(connection)? * BLOCKS_A_RUN;
    let mut insert = connection
        .prepare_cached("INSERT INTO circlestore__index_edits (rowid, block) VALUES (?, ?)")?;
    for row in (first..).zip(blocks) {
        insert.execute(row)?;
    }
    Ok(())
}

/// How many runs there are, or have been.
fn runs(connection: &Connection) -> Result<i64> {
    let mut select =
        connection.prepare_cached("SELECT max(rowid) FROM circlestore__index_edits")?;
    let last: Option<i64> = select.query_one([], |row| row.get(0))?;
    Ok(last.map_or(0, |last| last / BLOCKS_A_RUN + 1))
}

/// Gives the stored edits in order, one for each key, and deletes each block once it has given all that is in it.
/// Saved, it is only the last key.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SortedEdits {
    #[serde(with = "serde_bytes")]
    last: Vec<u8>,
    /// The runs that have an edit left. `None` until they have been opened.
    #[serde(skip)]
    runs: Option<BinaryHeap<Reverse<RunReader>>>,
}

/// One run, at its next edit. Runs compare by that edit's key.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct RunReader {
    key: Vec<u8>,
    rowid: i64,
    block: Vec<u8>,
    /// Where the rest of the edit is in the block. The next edit follows it.
    rest: (usize, usize),
}

impl SortedEdits {
    /// The next edit's key and the rest of it.
    pub(crate) fn peek(&mut self, connection: &Connection) -> Result<Option<(&[u8], &[u8])>> {
        let runs = match &mut self.runs {
            Some(runs) => runs,
            unopened => {
                let firsts =
                    (0..runs(connection)?).map(|it| RunReader::at(connection, it * BLOCKS_A_RUN));
                let readers = firsts
                    .filter_map(Result::transpose)
                    .map(|it| it.map(Reverse));
                unopened.insert(readers.collect::<Result<_>>()?)
            }
        };
        while let Some(mut first) = runs.peek_mut().filter(|it| it.0.key <= self.last) {
            if !first.0.read_on(connection)? {
                PeekMut::pop(first);
            }
        }
        Ok(runs
            .peek()
            .map(|Reverse(it)| (&it.key[..], &it.block[it.rest.0..it.rest.1])))
    }

    /// Passes the edit that [`Self::peek`] has just given.
    pub(crate) fn pass(&mut self) {
        if let Some(Reverse(first)) = self.runs.as_ref().and_then(BinaryHeap::peek) {
            self.last.clone_from(&first.key);
        }
    }
}

impl RunReader {
    /// At the first block that is left of a run, from `rowid` on.
    fn at(connection: &Connection, rowid: i64) -> Result<Option<Self>> {
        let mut select = connection.prepare_cached(
            "SELECT rowid, block FROM circlestore__index_edits WHERE rowid BETWEEN ? AND ? ORDER BY rowid LIMIT 1",
        )?;
        let found = select.query_row([rowid, rowid | (BLOCKS_A_RUN - 1)], |row| row.try_into());
        let Some((rowid, block)) = found.optional()? else {
            return Ok(None);
        };
        let mut reader = Self {
            key: Vec::new(),
            rowid,
            block,
            rest: (0, 0),
        };
        reader.read_edit().ok_or(DAMAGED)?;
        Ok(Some(reader))
    }

    /// False at the end of the run.
    fn read_on(&mut self, connection: &Connection) -> Result<bool> {
        if self.rest.1 < self.block.len() {
            return self.read_edit().ok_or(DAMAGED).map(|()| true);
        }
        let delete = "DELETE FROM circlestore__index_edits WHERE rowid = ?";
        connection.prepare_cached(delete)?.execute([self.rowid])?;
        Ok(Self::at(connection, self.rowid)?
            .map(|next| *self = next)
            .is_some())
    }

    fn read_edit(&mut self) -> Option<()> {
        let ((shared, own, rest), after): ((usize, usize, usize), _) =
            postcard::take_from_bytes(&self.block[self.rest.1..]).ok()?;
        let (own, after) = after.split_at_checked(own)?;
        self.key.get(..shared).zip(after.get(..rest))?;
        self.key.truncate(shared);
        self.key.extend_from_slice(own);
        let start = self.block.len() - after.len();
        self.rest = (start, start + rest);
        Some(())
    }
}
