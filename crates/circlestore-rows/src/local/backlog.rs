//! The rows that a search index has yet to index, because a commit ran out of steps.
//!
//! They are listed in the index's table of keys, under negative numbers in place of their feed's, so
//! that whatever erases the index erases them too.

use rusqlite::Connection;

use crate::{
    Error, Result,
    value::{Row, pack},
};

/// Listed once every row has been either indexed or listed. Without it the whole index is in doubt.
const SURVEYED: i64 = -1;
/// The key under which that is listed. An index that a library before format 8 has filled has another, and is compared again.
const BY_THESE_FEEDS: u8 = 8;

/// A feed's number, and the primary key of one row of its table.
pub(super) type FeedRow = (u32, Row);

pub(super) struct Backlog<'a> {
    pub(super) db: &'a Connection,
    /// Quoted.
    pub(super) keys: &'a str,
}

impl Backlog<'_> {
    pub(super) fn is_empty(&self) -> Result<bool> {
        let select = format!("SELECT min(feed) IS {SURVEYED} FROM {}", self.keys);
        Ok(
            (self.db.prepare_cached(&select)?).query_one([], |row| row.get(0))?
                && self.is_surveyed()?,
        )
    }

    pub(super) fn is_surveyed(&self) -> Result<bool> {
        let select = format!(
            "SELECT 1 FROM {} WHERE feed = {SURVEYED} AND key = ?",
            self.keys
        );
        Ok(self
            .db
            .prepare_cached(&select)?
            .exists([[BY_THESE_FEEDS]])?)
    }

    pub(super) fn clear(&self) -> Result<()> {
        let delete = format!("DELETE FROM {} WHERE feed < {SURVEYED}", self.keys);
        self.db.execute(&delete, [])?;
        self.list(SURVEYED, vec![BY_THESE_FEEDS])
    }

    pub(super) fn push(&self, (feed, key): &FeedRow) -> Result<()> {
        self.list(SURVEYED - 1 - i64::from(*feed), pack(Vec::new(), key))
    }

    pub(super) fn pop(&self) -> Result<Option<FeedRow>> {
        let delete = format!(
            "DELETE FROM {0} WHERE (feed, key, id) = (SELECT feed, key, id FROM {0} WHERE feed < {SURVEYED} LIMIT 1)
             RETURNING {SURVEYED} - 1 - feed, key",
            self.keys
        );
        let mut delete = self.db.prepare_cached(&delete)?;
        let popped = delete.query_and_then([], read_source)?.next();
        popped.transpose()
    }

    fn list(&self, number: i64, key: Vec<u8>) -> Result<()> {
        let insert = format!("INSERT OR IGNORE INTO {} VALUES (?, ?, 0, 0)", self.keys);
        self.db.prepare_cached(&insert)?.execute((number, key))?;
        Ok(())
    }
}

/// Reads a feed's number and a packed key.
pub(super) fn read_source(row: &rusqlite::Row<'_>) -> Result<FeedRow> {
    let (number, key): (u32, Vec<u8>) = row.try_into()?;
    let key = postcard::from_bytes(&key).or(Err(Error::Damaged("list of search indexes")))?;
    Ok((number, key))
}
