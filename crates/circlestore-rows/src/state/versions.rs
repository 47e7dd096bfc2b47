//! Which writes have changed a row, so that a value that was changed and changed back does not pass
//! for unchanged.
//!
//! Only tables that ask for it have versions. They are made of write ids, not of positions, because
//! a device must know the version that its own undecided write will leave. They are state like the
//! rows: in the digest, and in checkpoints.

use circlestore_protocol::{Audience, Position, WriteId};
use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};

use super::{born::Names, edit::RowEdit, tables::Tables};
use crate::{
    Born, Error, Result, Value,
    order::SortKey,
    schema::{ColumnId, Table, TableId},
    value::{Row, pack},
};

/// A row's version. It is all zeros for a row that has not changed since its table began to keep
/// them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Version {
    inserted_by: i64,
    /// The sum of the writes that have changed the row since.
    changed_by: i64,
    /// The last write to change each `first` column, if any has.
    columns: Vec<(ColumnId, i64)>,
}

impl Version {
    pub(crate) fn of_row(&self) -> Value {
        as_read(self.inserted_by.wrapping_add(self.changed_by))
    }

    pub(crate) fn of_column(&self, id: ColumnId) -> Value {
        as_read(i64::from_le_bytes(self.set_by(id).0))
    }

    /// The last write to change a `first` column, or else the one that inserted its row.
    pub(crate) fn set_by(&self, id: ColumnId) -> WriteId {
        let changed = self.columns.iter().find(|(column, _)| *column == id);
        WriteId(changed.map_or(self.inserted_by, |it| it.1).to_le_bytes())
    }

    /// The form in which a table's largest [retired key](super::retired_keys) is kept.
    pub(super) fn of_retired_key(key: i64) -> Self {
        Self {
            inserted_by: key,
            ..Self::default()
        }
    }

    pub(super) fn as_retired_key(&self) -> i64 {
        self.inserted_by
    }

    /// The form in which a key's [`Names`] are kept.
    pub(crate) fn of_names(names: &Names) -> Self {
        Self {
            columns: names.merged.iter().map(|it| (0, it.0)).collect(),
            ..Self::of_retired_key(names.born.0)
        }
    }

    pub(crate) fn as_names(&self) -> Names {
        Names {
            born: Born(self.inserted_by),
            merged: self.columns.iter().map(|it| Born(it.1)).collect(),
        }
    }

    /// The form in which a key's [holder](super::legacy::holders) is kept.
    pub(super) fn of_numbers<const N: usize>(numbers: [i64; N]) -> Self {
        Self {
            columns: numbers.into_iter().enumerate().collect(),
            ..Self::default()
        }
    }

    pub(super) fn as_numbers<const N: usize>(&self) -> [i64; N] {
        std::array::from_fn(|index| self.columns.get(index).map_or(0, |it| it.1))
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let fits_everywhere =
            |it: &Self| it.columns.iter().all(|(id, _)| u32::try_from(*id).is_ok());
        circlestore_protocol::codec::decode_canonical(bytes)
            .ok()
            .filter(fits_everywhere)
    }

    fn after(mut self, table: &Table, edit: &RowEdit, write: WriteId) -> Option<Self> {
        let (write, new) = (i64::from_le_bytes(write.0), edit.new.as_ref()?);
        let Some(old) = &edit.old else {
            return Some(Self {
                inserted_by: write,
                ..Self::default()
            });
        };
        let is_changed = |id: ColumnId| old.get(id) != new.get(id);
        let firsts = (0..new.len()).filter(|&id| table.columns[id].merge.insists_on_version());
        self.changed_by = self.changed_by.wrapping_add(write);
        self.columns.retain(|(id, _)| !is_changed(*id));
        self.columns
            .extend(firsts.filter(|&id| is_changed(id)).map(|id| (id, write)));
        Some(self)
    }
}

/// A [`Read`](crate::Read) leaves out what is NULL.
fn as_read(version: i64) -> Value {
    if version == 0 {
        Value::Null
    } else {
        Value::Integer(version)
    }
}

/// Names a row.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Versioned {
    pub(crate) audience: Audience,
    pub(crate) table: TableId,
    pub(crate) key: SortKey,
}

impl Versioned {
    pub(crate) fn new(audience: Audience, table: &Table, row: &Row) -> Self {
        Self {
            audience,
            table: table.id,
            key: SortKey::new(table.sort_columns(), row),
        }
    }

    fn params(&self) -> (String, u16, &[u8]) {
        (self.audience.to_string(), self.table.0, self.key.as_bytes())
    }
}

/// One row's version, before and after.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Revision {
    pub(crate) row: Versioned,
    pub(crate) old: Option<Version>,
    pub(crate) new: Option<Version>,
}

pub(crate) const OF_THE_STORE: &str = "circlestore__versions";
pub(crate) const OF_CIRCLES: &str = "circlestore__circle_versions";

/// The statement that has the audience's table between these two texts.
macro_rules! on_table_of {
    ($audience:expr, $before:literal, $after:literal) => {
        match $audience {
            Audience::Store => concat!($before, " circlestore__versions ", $after),
            Audience::Circle(_) => concat!($before, " circlestore__circle_versions ", $after),
        }
    };
}
pub(crate) use on_table_of;

/// The versions of every audience.
pub(crate) struct Versions<'a>(pub(crate) &'a Connection);

impl Versions<'_> {
    pub(crate) fn get(&self, row: &Versioned) -> Result<Option<Version>> {
        let mut select = self.0.prepare_cached(on_table_of!(
            row.audience,
            "SELECT version FROM",
            "WHERE audience = ? AND table_id = ? AND key = ?"
        ))?;
        let bytes: Option<Vec<u8>> = select
            .query_row(row.params(), |row| row.get(0))
            .optional()?;
        bytes
            .map(|bytes| Version::decode(&bytes).ok_or(DAMAGED))
            .transpose()
    }

    pub(crate) fn set(&self, row: &Versioned, version: Option<&Version>) -> Result<()> {
        let (audience, table, key) = row.params();
        match version {
            Some(version) => self
                .0
                .prepare_cached(on_table_of!(
                    row.audience,
                    "REPLACE INTO",
                    "VALUES (?, ?, ?, ?)"
                ))?
                .execute((audience, table, key, pack(Vec::new(), version)))?,
            None => self
                .0
                .prepare_cached(on_table_of!(
                    row.audience,
                    "DELETE FROM",
                    "WHERE audience = ? AND table_id = ? AND key = ?"
                ))?
                .execute((audience, table, key))?,
        };
        Ok(())
    }

    /// Visits the audience's versions by table and key, after the row `after`, while `visit` says
    /// to go on.
    pub(crate) fn scan(
        &self,
        audience: Audience,
        after: Option<&Versioned>,
        mut visit: impl FnMut(Versioned, Version) -> bool,
    ) -> Result<()> {
        let mut select = self.0.prepare_cached(on_table_of!(
            audience,
            "SELECT table_id, key, version FROM",
            "WHERE audience = ? AND (table_id, key) > (?, ?) ORDER BY table_id, key"
        ))?;
        let (table, key) = after.map_or((-1, &[][..]), |row| {
            (i32::from(row.table.0), row.key.as_bytes())
        });
        let mut rows = select.query((audience.to_string(), table, key))?;
        while let Some(found) = rows.next()? {
            let key = SortKey::from_bytes(found.get(1)?);
            let version = Version::decode(&found.get::<_, Vec<u8>>(2)?).ok_or(DAMAGED)?;
            if !visit(
                Versioned {
                    audience,
                    table: TableId(found.get(0)?),
                    key,
                },
                version,
            ) {
                break;
            }
        }
        Ok(())
    }
}

const DAMAGED: Error = Error::Damaged("record of versions");

impl Tables<'_> {
    pub(crate) fn version(&self, audience: Audience, table: &Table, row: &Row) -> Result<Version> {
        if table.versioned_since.is_none() {
            return Ok(Version::default());
        }
        Ok(Versions(self.connection())
            .get(&Versioned::new(audience, table, row))?
            .unwrap_or_default())
    }

    /// Gives new versions to the rows that the write at `position` has edited.
    pub(crate) fn revise<'e>(
        &self,
        audience: Audience,
        (position, write): (Position, WriteId),
        edits: impl IntoIterator<Item = &'e RowEdit>,
    ) -> Result<Vec<Revision>> {
        let (versions, mut revisions) = (Versions(self.connection()), Vec::new());
        for edit in edits {
            let table = &self.catalog().schema()[edit.table];
            let is_versioned = table.versioned_since.is_some_and(|since| since <= position);
            let Some(row) = edit.row().filter(|_| is_versioned) else {
                continue;
            };
            let row = Versioned::new(audience, table, row);
            let old = versions.get(&row)?;
            let new = old.clone().unwrap_or_default().after(table, edit, write);
            versions.set(&row, new.as_ref())?;
            revisions.push(Revision { row, old, new });
        }
        Ok(revisions)
    }
}
