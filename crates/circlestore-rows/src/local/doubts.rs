//! The rows for which a search index has no sure entry, and the rowids that several rows claim.
//!
//! Like the [backlog](super::backlog) they are listed in the index's table of keys, under numbers that no feed has.

use rusqlite::Connection;

use super::backlog::FeedRow;
use crate::{Result, order::SortKey, schema::search::OnTaken, value::pack};

/// Every feed's number is lower.
pub(super) const FIRST_MARK: i64 = 1 << 32;

#[derive(Clone, Copy)]
pub(super) enum Mark<'a> {
    /// Several rows give an entry this rowid.
    Shared(i64),
    /// It is not known which of them the index should have.
    Unsettled(i64),
    /// The feed fails on this row, or the index refuses its entry.
    Failed(&'a FeedRow),
}

impl Mark<'_> {
    fn place(self) -> (i64, Vec<u8>, i64) {
        match self {
            Self::Shared(id) => (FIRST_MARK, Vec::new(), id),
            Self::Unsettled(id) => (FIRST_MARK + 1, Vec::new(), id),
            Self::Failed(source) => (FIRST_MARK + 2, pack(Vec::new(), source), 0),
        }
    }
}

pub(super) struct Doubts<'a> {
    pub(super) db: &'a Connection,
    /// Quoted.
    pub(super) keys: &'a str,
}

impl Doubts<'_> {
    pub(super) fn is_empty(&self) -> Result<bool> {
        let select = format!("SELECT 1 FROM {} WHERE feed > {FIRST_MARK}", self.keys);
        Ok(!self.db.prepare_cached(&select)?.exists([])?)
    }

    pub(super) fn add(&self, mark: Mark<'_>) -> Result<()> {
        let insert = format!("INSERT OR IGNORE INTO {} VALUES (?, ?, ?, 0)", self.keys);
        self.db.prepare_cached(&insert)?.execute(mark.place())?;
        Ok(())
    }

    /// Returns whether it was there.
    pub(super) fn remove(&self, mark: Mark<'_>) -> Result<bool> {
        let delete = format!(
            "DELETE FROM {} WHERE feed = ? AND key = ? AND id = ?",
            self.keys
        );
        Ok(self.db.prepare_cached(&delete)?.execute(mark.place())? > 0)
    }

    pub(super) fn unsettled(&self) -> Result<Vec<i64>> {
        let select = format!("SELECT id FROM {} WHERE feed = {FIRST_MARK} + 1", self.keys);
        Ok(self
            .db
            .prepare_cached(&select)?
            .query_map([], |row| row.get(0))?
            .collect::<Result<_, _>>()?)
    }

    pub(super) fn failed(&self) -> Result<Vec<FeedRow>> {
        let select = format!(
            "SELECT key FROM {} WHERE feed = {FIRST_MARK} + 2",
            self.keys
        );
        let read = |row: &rusqlite::Row<'_>| {
            postcard::from_bytes(&row.get::<_, Vec<u8>>(0)?).or(Err(super::search::DAMAGED))
        };
        self.db
            .prepare_cached(&select)?
            .query_and_then([], read)?
            .collect()
    }
}

/// Of the rows that claim one rowid, those whose entry SQLite's index could have, if each table's rows had been inserted
/// in the order of their keys. The entry is sure only if they all give the same.
pub(super) fn possible_holders(
    mut claimants: Vec<FeedRow>,
    on_taken: impl Fn(&FeedRow) -> OnTaken,
) -> Vec<FeedRow> {
    claimants.sort_by_cached_key(|(feed, key)| {
        (*feed, Vec::from_iter(key.iter().map(SortKey::of_binary)))
    });
    if claimants.iter().any(|it| on_taken(it) == OnTaken::Replace) {
        claimants.retain(|it| on_taken(it) == OnTaken::Replace);
        claimants.reverse();
    }
    claimants.dedup_by(|next, kept| next.0 == kept.0 && on_taken(kept) != OnTaken::Fail);
    claimants
}
