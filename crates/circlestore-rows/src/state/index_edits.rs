//! The edits that an import owes to indexes, and an external merge sort of them.
//!
//! Edits gather in memory, and are stored as a sorted run when there are many, and at each commit.
//! The runs are then read as one. So memory is bounded, and an import can resume at any commit.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::Range,
};

use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};

use crate::{Error, Result, Value, order::SortKey, value::Row, value::pack};

/// The memory that the edits of one run may take, and what each takes beside its bytes.
const RUN_BYTES: usize = 4 << 20;
const BYTES_BESIDE_AN_EDIT: usize = 24;
/// Reading holds one block of each run.
const BLOCK_BYTES: usize = 12 << 10;
/// A block's rowid is its run's number times this, plus its own number.
const BLOCKS_A_RUN: i64 = 1 << 32;

/// One entry to delete from an index, or to insert.
#[derive(Serialize, Deserialize)]
pub(crate) struct IndexEdit {
    /// Its place among the import's indexes.
    pub(crate) index: u32,
    pub(crate) is_insert: bool,
    pub(crate) entry: Row,
}

/// The edits that the open transaction has yet to store.
#[derive(Default)]
pub(crate) struct UnsortedEdits {
    /// Each one's key, and then its encoding.
    bytes: Vec<u8>,
    /// Where each one's key is, and where its encoding ends.
    edits: Vec<(Range<usize>, usize)>,
}

impl UnsortedEdits {
    /// Takes the fields of an [`IndexEdit`].
    pub(crate) fn push(
        &mut self,
        connection: &Connection,
        key: &SortKey,
        edit: (u32, bool, &[&Value]),
    ) -> Result<()> {
        let place = self.bytes.len()..self.bytes.len() + key.as_bytes().len();
        self.bytes.extend_from_slice(key.as_bytes());
        self.bytes = pack(std::mem::take(&mut self.bytes), &edit);
        self.edits.push((place, self.bytes.len()));
        if self.bytes.len() + self.edits.len() * BYTES_BESIDE_AN_EDIT >= RUN_BYTES {
            self.flush(connection)?;
        }
        Ok(())
    }

    /// Stores them as a run.
    pub(crate) fn flush(&mut self, connection: &Connection) -> Result<()> {
        let Self { mut edits, bytes } = std::mem::take(self);
        if edits.is_empty() {
            return Ok(());
        }
        edits.sort_unstable_by(|one, other| bytes[one.0.clone()].cmp(&bytes[other.0.clone()]));
        let mut rowid = runs(connection)? * BLOCKS_A_RUN;
        let mut insert = connection
            .prepare_cached("INSERT INTO circlestore__index_edits (rowid, block) VALUES (?, ?)")?;
        let (mut block, mut edits) = (Vec::new(), edits.into_iter());
        while let Some((key, end)) = edits.next() {
            block.extend_from_slice(&bytes[key.end..end]);
            if block.len() >= BLOCK_BYTES || edits.len() == 0 {
                insert.execute((rowid, &block))?;
                block.clear();
                rowid += 1;
            }
        }
        Ok(())
    }
}

/// How many runs there are, or have been.
fn runs(connection: &Connection) -> Result<i64> {
    let select = "SELECT max(rowid) FROM circlestore__index_edits";
    let last: Option<i64> = connection.query_one(select, [], |row| row.get(0))?;
    Ok(last.map_or(0, |last| last / BLOCKS_A_RUN + 1))
}

/// Gives the stored edits in order, one for each key, and deletes each block once it has given all that is in it.
/// Saved, it is only the last key.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SortedEdits {
    last: SortKey,
    /// Each run's next edit. `None` until the runs have been opened.
    #[serde(skip)]
    heads: Option<BTreeMap<SortKey, (IndexEdit, Block)>>,
}

/// A stored block, and how far it has been read.
struct Block {
    rowid: i64,
    bytes: Vec<u8>,
    read: usize,
}

impl SortedEdits {
    pub(crate) fn next(
        &mut self,
        connection: &Connection,
        key_of: &impl Fn(&IndexEdit) -> Option<SortKey>,
    ) -> Result<Option<IndexEdit>> {
        if self.heads.is_none() {
            self.heads = Some(BTreeMap::new());
            for run in 0..runs(connection)? {
                self.read_on(
                    connection,
                    Block::first_from(connection, run * BLOCKS_A_RUN)?,
                    key_of,
                )?;
            }
        }
        let Some((key, (edit, block))) = self.heads.get_or_insert_default().pop_first() else {
            return Ok(None);
        };
        self.last = key;
        self.read_on(connection, Some(block), key_of)?;
        Ok(Some(edit))
    }

    /// The edit that follows the one which it has just given.
    pub(crate) fn peek(&self) -> Option<&IndexEdit> {
        Some(&self.heads.as_ref()?.first_key_value()?.1.0)
    }

    /// Finds a run's first edit after the last key, if it has one.
    fn read_on(
        &mut self,
        connection: &Connection,
        mut next: Option<Block>,
        key_of: &impl Fn(&IndexEdit) -> Option<SortKey>,
    ) -> Result<()> {
        const DAMAGED: Error = Error::Damaged("record of an import");
        while let Some(mut block) = next {
            while block.read < block.bytes.len() {
                let (edit, rest) =
                    postcard::take_from_bytes(&block.bytes[block.read..]).or(Err(DAMAGED))?;
                block.read = block.bytes.len() - rest.len();
                let key = key_of(&edit).ok_or(DAMAGED)?;
                let heads = self.heads.get_or_insert_default();
                if key > self.last
                    && let Entry::Vacant(place) = heads.entry(key)
                {
                    place.insert((edit, block));
                    return Ok(());
                }
            }
            let delete = "DELETE FROM circlestore__index_edits WHERE rowid = ?";
            connection.prepare_cached(delete)?.execute([block.rowid])?;
            next = Block::first_from(connection, block.rowid)?;
        }
        Ok(())
    }
}

impl Block {
    /// The first block that is left of the run which `rowid` is in.
    fn first_from(connection: &Connection, rowid: i64) -> Result<Option<Self>> {
        let mut select = connection.prepare_cached(
            "SELECT rowid, block FROM circlestore__index_edits WHERE rowid BETWEEN ? AND ? ORDER BY rowid LIMIT 1",
        )?;
        let block = |row: &rusqlite::Row<'_>| {
            Ok(Self {
                rowid: row.get(0)?,
                bytes: row.get(1)?,
                read: 0,
            })
        };
        Ok(select
            .query_row([rowid, rowid | (BLOCKS_A_RUN - 1)], block)
            .optional()?)
    }
}
