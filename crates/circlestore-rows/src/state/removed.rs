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
use crate::{Error, Identity, Result, key::Key, value::pack};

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

/// Some of them.
#[derive(Default)]
pub(crate) struct Slice {
    /// The edits that have removed them.
    pub(crate) edits: Vec<RowEdit>,
    /// What that did to their versions, and to the `Born`s of their keys.
    pub(crate) revisions: Vec<Revision>,
    /// From format 9, one for each edit.
    pub(crate) identities: Vec<Identity>,
}

/// From format 9, a row's identity and the revisions that take its keys from it.
pub(crate) type Departure = (Identity, Vec<Revision>);

impl Tables<'_> {
    /// Takes the rows with these primary keys out of their tables, which no rule can forbid.
    pub(crate) fn remove_all<'k>(
        &self,
        audience: Audience,
        keys: impl Iterator<Item = &'k Key>,
        departure: impl Fn(&RowEdit) -> Result<Option<Departure>>,
    ) -> Result<Removed> {
        let (connection, versions) = (self.connection(), Versions(self.connection()));
        let next = format!("SELECT coalesce(max(id) + 1, 0) FROM {REMOVED}");
        let first: i64 = connection.query_one(&next, [], |row| row.get(0))?;
        let mut insert = connection.prepare(&format!("INSERT INTO {REMOVED} VALUES (?, ?, ?)"))?;
        let (mut count, mut frees_borns) = (0, false);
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
            let departure = departure(&edit)?;
            frees_borns |= departure.iter().any(|it| !it.1.is_empty());
            let body = (departure.iter()).fold(pack(Vec::new(), &(edit, revision)), pack);
            insert.execute((first + count, audience.to_string(), body))?;
            count += 1;
        }
        // Each row's identity has its parents', so none may go until all are known.
        let mut unfreed = Removed { first, count };
        while frees_borns && let Some(slice) = self.read_slice(&mut unfreed)? {
            (slice.revisions.iter()).try_for_each(|it| versions.set(&it.row, None))?;
        }
        Ok(Removed { first, count })
    }

    /// Puts them back as they were.
    pub(crate) fn put_back(&self, mut removed: Removed) -> Result<()> {
        while let Some(slice) = self.take_slice(&mut removed)? {
            if !slice.edits.iter().all(|edit| self.fits(edit)) {
                return Err(DAMAGED);
            }
            self.write_back(&slice.edits)?;
            for Revision { row, old, .. } in slice.revisions {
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
    fn read_slice(&self, removed: &mut Removed) -> Result<Option<Slice>> {
        self.next_slice(removed, &format!("SELECT body FROM {REMOVED} WHERE id = ?"))
    }

    fn next_slice(&self, removed: &mut Removed, take: &str) -> Result<Option<Slice>> {
        let mut take = self.connection().prepare_cached(take)?;
        let (mut slice, mut bytes) = (Slice::default(), 0);
        while removed.count > 0 && bytes < BYTES_IN_A_SLICE {
            let body: Vec<u8> = take.query_one([removed.first], |row| row.get(0))?;
            let ((edit, revision), rest): ((_, Option<_>), _) =
                postcard::take_from_bytes(&body).or(Err(DAMAGED))?;
            slice.edits.push(edit);
            slice.revisions.extend(revision);
            if !rest.is_empty() {
                let (identity, revisions): Departure =
                    postcard::from_bytes(rest).or(Err(DAMAGED))?;
                slice.identities.push(identity);
                slice.revisions.extend(revisions);
            }
            bytes += body.len();
            removed.first += 1;
            removed.count -= 1;
        }
        Ok((!slice.edits.is_empty()).then_some(slice))
    }
}
