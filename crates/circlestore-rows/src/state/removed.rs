//! The rows of a large delete, on disk.
//!
//! A write of a few bytes can cascade to more rows than a phone has memory for. Their values are still needed once
//! they have left their tables: to put them back if the write loses or is taken off, and otherwise for the digest
//! and the [records](super::deletions). So they wait in a table of their own, and are read a slice at a time.

use circlestore_protocol::Audience;
use serde::{Deserialize, Serialize};

use super::{
    edit::RowEdit,
    tables::Tables,
    versions::{Revision, Versioned, Versions},
};
use crate::{Error, Result, key::Key, value::pack};

pub(crate) const REMOVED: &str = "circlestore__removed";
const DAMAGED: Error = Error::Damaged("record of its own writes");
const BYTES_IN_A_SLICE: usize = 256 << 10;

/// Some rows that have been taken out of their tables, with their versions.
#[derive(Debug, Clone, Copy, Eq, Serialize, Deserialize)]
pub(crate) struct Removed {
    first: i64,
    count: i64,
}

/// Where the rows wait depends on which other writes were on, and is no part of a write's outcome.
impl PartialEq for Removed {
    fn eq(&self, other: &Self) -> bool {
        self.count == other.count
    }
}

/// The edits that have removed some of them, and what that did to their versions.
pub(crate) type Slice = (Vec<RowEdit>, Vec<Revision>);

impl Tables<'_> {
    /// Takes the rows with these primary keys out of their tables, which no rule can forbid.
    pub(crate) fn remove_all<'k>(
        &self,
        audience: Audience,
        keys: impl Iterator<Item = &'k Key>,
    ) -> Result<Removed> {
        let (connection, versions) = (self.connection(), Versions(self.connection()));
        let next = format!("SELECT coalesce(max(id) + 1, 0) FROM {REMOVED}");
        let first: i64 = connection.query_one(&next, [], |row| row.get(0))?;
        let mut insert = connection.prepare(&format!("INSERT INTO {REMOVED} VALUES (?, ?, ?)"))?;
        let mut count = 0;
        for key in keys {
            let (table, old) = self.row_with(key)?;
            let old = old.ok_or(DAMAGED)?;
            let mut revision = None;
            if table.versioned_since.is_some() {
                let row = Versioned::new(audience, table, &old);
                let old = versions.get(&row)?;
                versions.set(&row, None)?;
                revision = Some(Revision {
                    row,
                    old,
                    new: None,
                });
            }
            let edit = RowEdit {
                table: table.id,
                old: Some(old),
                new: None,
            };
            self.write_one(&edit)?;
            let body = pack(Vec::new(), &(edit, revision));
            insert.execute((first + count, audience.to_string(), body))?;
            count += 1;
        }
        Ok(Removed { first, count })
    }

    /// Puts them back as they were.
    pub(crate) fn put_back(&self, mut removed: Removed) -> Result<()> {
        while let Some((edits, revisions)) = self.take_slice(&mut removed)? {
            if !edits.iter().all(|edit| self.fits(edit)) {
                return Err(DAMAGED);
            }
            self.write_back(&edits)?;
            for Revision { row, old, .. } in revisions {
                Versions(self.connection()).set(&row, old.as_ref())?;
            }
        }
        Ok(())
    }

    /// Takes the next of them off the disk, in the order of their keys.
    pub(crate) fn take_slice(&self, removed: &mut Removed) -> Result<Option<Slice>> {
        self.next_slice(
            removed,
            &format!("DELETE FROM {REMOVED} WHERE id = ? RETURNING body"),
        )
    }

    /// Reads them, and leaves them there.
    pub(crate) fn read_slice(&self, removed: &mut Removed) -> Result<Option<Slice>> {
        self.next_slice(removed, &format!("SELECT body FROM {REMOVED} WHERE id = ?"))
    }

    fn next_slice(&self, removed: &mut Removed, take: &str) -> Result<Option<Slice>> {
        let mut take = self.connection().prepare_cached(take)?;
        let ((mut edits, mut revisions), mut bytes) = (Slice::default(), 0);
        while removed.count > 0 && bytes < BYTES_IN_A_SLICE {
            let body: Vec<u8> = take.query_one([removed.first], |row| row.get(0))?;
            let (edit, revision): (_, Option<_>) = postcard::from_bytes(&body).or(Err(DAMAGED))?;
            edits.push(edit);
            revisions.extend(revision);
            bytes += body.len();
            removed.first += 1;
            removed.count -= 1;
        }
        Ok((!edits.is_empty()).then_some((edits, revisions)))
    }
}
