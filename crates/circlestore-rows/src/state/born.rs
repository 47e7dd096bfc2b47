//! The [`Born`] of each row's primary key and referenced values.
//!
//! They are kept as the [versions](super::versions) of a table that does not exist, under the keys' own bytes. That makes them
//! state: they are in the digest, and in checkpoints. A key has a record only while a row has it, and only if its `Born` is not
//! the [default](Tables::born_by_default).

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position, WriteId};
use serde::{Deserialize, Serialize};

use super::{
    catalog::ReferencedKey,
    edit::RowEdit,
    tables::Tables,
    versions::{Revision, Version, Versioned, Versions},
};
use crate::{
    Born, Identity, Result, RowChange,
    key::{Key, ShortHash},
    order::SortKey,
    schema::{Reference, Table, TableId},
    value::Row,
};

/// The table under which they are kept. It sorts after every real one, and before that of the restore marks.
pub(crate) const TABLE: TableId = TableId(u16::MAX - 2);

/// How many merged inserts a key remembers. A write that names an earlier one misses the row, and is kept as a conflict.
const MOST_MERGED: usize = 64;

/// What the row that has a key answers to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Names {
    pub(crate) born: Born,
    /// Those of the inserts that were merged into it, which their authors' queued writes name. The latest is last.
    pub(crate) merged: Vec<Born>,
}

impl From<Born> for Names {
    fn from(born: Born) -> Self {
        let merged = Vec::new();
        Self { born, merged }
    }
}

impl Names {
    pub(crate) fn any(&self, is_meant: impl Fn(Born) -> bool) -> bool {
        is_meant(self.born) || self.merged.iter().copied().any(is_meant)
    }
}

pub(crate) fn record(audience: Audience, key: &Key) -> Versioned {
    Versioned {
        audience,
        table: TABLE,
        key: SortKey::from_bytes(key.as_bytes().to_vec()),
    }
}

/// The key that a revision concerns and what was recorded for it before, if it is the revision of a `Born`.
pub(crate) fn reborn_by(revision: &Revision) -> Option<(Key, Option<Names>)> {
    let key = || Key::from_bytes(revision.row.key.as_bytes());
    (revision.row.table == TABLE).then(|| (key(), revision.old.as_ref().map(Version::as_names)))
}

/// What the [reference history](super::reference_history) knows a key by.
pub(crate) fn name_in_history(key: &Key) -> ShortHash {
    ShortHash::of(key.as_bytes())
}

impl<'a> Tables<'a> {
    /// That of the row which has this key. It means nothing if no row has.
    pub(crate) fn born(&self, audience: Audience, key: &Key) -> Result<Born> {
        Ok(self.names(audience, key)?.born)
    }

    pub(crate) fn names(&self, audience: Audience, key: &Key) -> Result<Names> {
        let recorded = Versions(self.connection()).get(&record(audience, key))?;
        self.names_or_default(audience, key, recorded.as_ref().map(Version::as_names))
    }

    pub(crate) fn names_or_default(
        &self,
        audience: Audience,
        key: &Key,
        recorded: Option<Names>,
    ) -> Result<Names> {
        recorded.map_or_else(|| Ok(self.born_by_default(audience, key)?.into()), Ok)
    }

    /// That of a key with no record. If it passed to its row in format 8, it is the write that passed it. So a write that is made
    /// before its device has read the end of that format names the right row too.
    pub(crate) fn born_by_default(&self, audience: Audience, key: &Key) -> Result<Born> {
        let passed_by = self.passed_by(audience, key)?;
        Ok(passed_by.map_or_else(|| self.first_born(key), Born::from))
    }

    /// That of the first row to have a key. A referenced value has its own hash, so that it keeps apart from the other rows'
    /// if a migration converts them.
    pub(crate) fn first_born(&self, key: &Key) -> Born {
        match key.is_primary(self.catalog().schema()) {
            true => Born::FIRST,
            false => Born::hash(&key.without_types()),
        }
    }

    /// The revision that gives a key to this row, or to none, if it changes anything. It is not made yet.
    pub(crate) fn rebirth(
        &self,
        audience: Audience,
        key: &Key,
        born: Option<Born>,
    ) -> Result<Option<Revision>> {
        let row = record(audience, key);
        let old = Versions(self.connection()).get(&row)?;
        let new = match born {
            Some(born) if born != self.born_by_default(audience, key)? => Some(born),
            _ => None,
        };
        let new = new.map(|it| Version::of_names(&it.into()));
        Ok((old != new).then_some(Revision { row, old, new }))
    }

    /// Has the row with this key answer to inserts that have been merged into it. `arrival` is its `Born`, if it is new to the key.
    pub(crate) fn note_merged(
        &self,
        audience: Audience,
        key: &Key,
        arrival: Option<Born>,
        inserts: &[Born],
    ) -> Result<Option<Revision>> {
        let (row, before) = (record(audience, key), self.names(audience, key)?);
        let mut names = arrival.map_or_else(|| before.clone(), Names::from);
        for &insert in inserts {
            if !names.any(|it| it == insert) {
                names.merged.push(insert);
            }
        }
        if names == before {
            return Ok(None);
        }
        names
            .merged
            .drain(..names.merged.len().saturating_sub(MOST_MERGED));
        let versions = Versions(self.connection());
        let (old, new) = (versions.get(&row)?, Some(Version::of_names(&names)));
        versions.set(&row, new.as_ref())?;
        Ok(Some(Revision { row, old, new }))
    }

    /// Gives each key to a row, or to none. No key may come twice.
    pub(crate) fn set_borns<'k>(
        &self,
        audience: Audience,
        borns: impl IntoIterator<Item = (&'k Key, Option<Born>)>,
    ) -> Result<Vec<Revision>> {
        let mut revisions = Vec::new();
        for (key, born) in borns {
            if let Some(revision) = self.rebirth(audience, key, born)? {
                Versions(self.connection()).set(&revision.row, revision.new.as_ref())?;
                revisions.push(revision);
            }
        }
        Ok(revisions)
    }

    /// The table's keys beside its primary one that something has referenced by a position. A circle that is replayed has a
    /// catalog with later references too.
    pub(crate) fn other_keys(
        &self,
        table: &'a Table,
        at: Position,
    ) -> impl Iterator<Item = &'a ReferencedKey> + use<'a> {
        let catalog = self.catalog();
        (catalog.referenced_keys(table.id).iter()).filter(move |it| {
            it.columns != table.primary_key
                && (it.references.iter()).any(|&id| catalog.reference(id).since <= at)
        })
    }

    /// The row's values of those keys.
    pub(crate) fn other_values<'r>(
        &self,
        table: &'a Table,
        at: Position,
        row: &'r Row,
    ) -> impl Iterator<Item = (&'a ReferencedKey, Key)> + use<'a, 'r> {
        (self.other_keys(table, at))
            .filter(|it| it.columns.iter().all(|key| !row[key.column].is_null()))
            .map(|it| (it, Key::of(table.id, &it.columns, row)))
    }

    /// The keys that an edit takes from its row.
    pub(crate) fn keys_given_up(&self, at: Position, edit: &RowEdit) -> Vec<Key> {
        let (table, Some(old)) = (&self.catalog().schema()[edit.table], &edit.old) else {
            return Vec::new();
        };
        let is_kept = |(key, value): &(&ReferencedKey, Key)| {
            (edit.new.iter()).any(|new| Key::of(table.id, &key.columns, new) == *value)
        };
        let values = self.other_values(table, at, old).filter(|it| !is_kept(it));
        let primary = edit.new.is_none().then(|| Key::primary(table, old));
        values.map(|it| it.1).chain(primary).collect()
    }

    /// A row's identity, with the parents of the references that `are_wanted`. `born` tells that of a key in an audience.
    pub(crate) fn identity_of(
        &self,
        (audience, at): (Audience, Position),
        (table, row): (&'a Table, &Row),
        are_wanted: impl Fn(&Reference) -> bool,
        born: impl Fn(Audience, &Key) -> Result<Born>,
    ) -> Result<Identity> {
        let mut identity = Identity::of(born(audience, &Key::primary(table, row))?);
        for (key, value) in self.other_values(table, at, row) {
            identity.name_value(table, &key.columns, born(audience, &value)?);
        }
        for reference in table.references.iter() {
            if reference.holds_at(at)
                && are_wanted(reference)
                && let Some(values) = reference.values(row)
                && let Some(home) = reference.parent_audience(row, audience)
            {
                identity.name_parent(reference, born(home, &Key::referenced(reference, &values))?);
            }
        }
        Ok(identity)
    }

    /// The identity of a change that was kept before format 9, and so has none on record. Its keys name the rows that had them just
    /// `before` a position, or else those that the writes which it `builds_on` have put there. It is written for the schema `at`.
    pub(crate) fn identity_before(
        &self,
        (audience, at): (Audience, Position),
        change: &RowChange,
        before: Position,
        builds_on: &BTreeSet<WriteId>,
    ) -> Result<Identity> {
        let Some((table, mut row)) = self.row_changed_by(audience, at, change) else {
            return Ok(Identity::default());
        };
        let is_written = |it: &Reference| match change {
            RowChange::Insert { .. } => true,
            RowChange::Update { values, .. } => values.iter().any(|v| it.columns.contains(&v.0)),
            RowChange::Delete { .. } => false,
        };
        if let RowChange::Update { values, .. } = change {
            let values = values.iter().filter(|it| !table.is_key(it.0));
            values.for_each(|(id, value)| row[*id] = value.clone());
        }
        self.identity_of((audience, at), (table, &row), is_written, |home, key| {
            if !builds_on.is_empty()
                && let present = self.born(home, key)?
                && builds_on.contains(&present.into())
            {
                return Ok(present);
            }
            match self.holder(home, key.into())? {
                // No row has this one, unless it has been brought back from that very position.
                Some(it) if it.has_passed() && it.passed_at >= before => {
                    Ok(Born::hash(&before.0.to_le_bytes()))
                }
                _ => self.born_by_default(home, key),
            }
        })
    }
}
