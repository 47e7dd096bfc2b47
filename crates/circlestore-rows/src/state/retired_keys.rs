//! The largest integer key that has been deleted from each table, so that a migration never gives it to
//! another row. A late write that names the deleted row would otherwise reach the new one.
//!
//! Only tables without an audience column have one, since a migration numbers no circle's rows. It is kept as
//! the [version](super::versions) of the empty key, which no row of such a table has. That makes it state: it
//! is in the store's digest, and in checkpoints.
//!
//! Logs have deletes from before this record, and digests that were computed without it. So only the deletes
//! of a part that [says so](crate::OpenedPart::retires_keys) count, and those of a migration that
//! [is revised three times](circlestore_protocol::MigrationTerms::is_revised_thrice).

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, Position};

use super::{
    edit::RowEdit,
    tables::Tables,
    versions::{Revision, Version, Versioned, Versions},
};
use crate::{
    Result, Value,
    order::SortKey,
    schema::{ColumnId, Table, quote},
};

/// A larger key leaves no room for others. If it counted, one row would make every later migration lose that
/// numbers rows in its table.
const LARGEST_RETIRED: i64 = i64::MAX - (1 << 32);

/// The column that is the table's whole key. Any type counts, since a rebuild can make it an `INTEGER PRIMARY KEY`.
fn lone_key(table: &Table) -> Option<ColumnId> {
    match table.primary_key[..] {
        [key] if table.audience.is_none() => Some(key.column),
        _ => None,
    }
}

/// Where a table's largest retired key is kept, if it can have one.
pub(crate) fn record_of(table: &Table) -> Option<Versioned> {
    lone_key(table).map(|_| Versioned {
        audience: Audience::Store,
        table: table.id,
        key: SortKey::default(),
    })
}

impl Tables<'_> {
    /// Retires the keys of the rows that these edits have deleted.
    pub(crate) fn retire_keys(&self, edits: &[RowEdit]) -> Result<Vec<Revision>> {
        let (schema, mut largest) = (self.catalog().schema(), BTreeMap::new());
        for edit in edits.iter().filter(|it| it.new.is_none()) {
            if let Some((id, row)) = lone_key(&schema[edit.table]).zip(edit.old.as_ref())
                && let Value::Integer(key @ ..=LARGEST_RETIRED) = row[id]
            {
                let largest = largest.entry(edit.table).or_insert(key);
                *largest = key.max(*largest);
            }
        }
        let mut revisions = Vec::new();
        for (table, key) in largest {
            if self.retired_key(&schema[table])? < Some(key) {
                revisions.extend(self.set_retired_key(&schema[table], Some(key))?);
            }
        }
        Ok(revisions)
    }

    /// Retires a dropped table's keys in the table to which the migration at `position` has given its name, if
    /// that may have its rows. References follow the name, so a late one would reach a new row there too.
    pub(crate) fn pass_on_used_keys(&self, position: Position) -> Result<Vec<Revision>> {
        let (schema, mut revisions) = (self.catalog().schema(), Vec::new());
        let dropped = schema
            .tables
            .iter()
            .filter(|it| it.past.dropped == Some(position));
        for old in dropped {
            let mut reads = schema.side_effects().iter().filter(|it| it.table == old.id);
            if let Some(heir) =
                (schema.tables.iter()).find(|it| it.has_taken_the_name_of(old, position))
                && reads.any(|it| it.position <= position && it.may_have_filled(heir))
            {
                let key = self.largest_key_used(old)?.max(self.retired_key(heir)?);
                revisions.extend(self.set_retired_key(heir, key)?);
            }
        }
        Ok(revisions)
    }

    /// The largest key that a migration's new rows must follow: one that the table has, or has retired.
    pub(crate) fn largest_key_used(&self, table: &Table) -> Result<Option<i64>> {
        let Some(id) = lone_key(table) else {
            return Ok(None);
        };
        let (name, key) = (quote(&table.name), quote(&table.columns[id].name));
        let select = format!(
            "SELECT max({key}) FROM {name} WHERE {key} <= {LARGEST_RETIRED} AND typeof({key}) = 'integer'"
        );
        let stored: Option<i64> = self.connection().query_one(&select, [], |row| row.get(0))?;
        Ok(stored.max(self.retired_key(table)?))
    }

    pub(crate) fn retired_key(&self, table: &Table) -> Result<Option<i64>> {
        let Some(record) = record_of(table) else {
            return Ok(None);
        };
        let version = Versions(self.connection()).get(&record)?;
        Ok(version.map(|it| it.as_retired_key().min(LARGEST_RETIRED)))
    }

    /// Returns the change, if it is one.
    pub(crate) fn set_retired_key(
        &self,
        table: &Table,
        key: Option<i64>,
    ) -> Result<Option<Revision>> {
        let Some(row) = record_of(table) else {
            return Ok(None);
        };
        let versions = Versions(self.connection());
        let (old, new) = (versions.get(&row)?, key.map(Version::of_retired_key));
        if old == new {
            return Ok(None);
        }
        versions.set(&row, new.as_ref())?;
        Ok(Some(Revision { row, old, new }))
    }
}
