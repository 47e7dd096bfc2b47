//! The store rows that one write deleted from under circles, so that what was set aside can come back with them.
//!
//! They travel in the ledger, since that is all that a circle's fold sees of the store.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Position, limits};
use serde_json::Value as Json;

use super::{
    conflicts::row_content,
    ledger::{Ledger, Page},
    tables::Tables,
};
use crate::{
    Result,
    key::Key,
    schema::{Table, TableId},
    value::Row,
};

#[derive(Default)]
pub(crate) struct Remains {
    rows: Vec<(TableId, Row)>,
    by_key: BTreeMap<Key, usize>,
}

impl Remains {
    pub(crate) fn at(tables: Tables<'_>, position: Position) -> Result<Self> {
        let mut remains = Self::default();
        Ledger(tables.connection).scan_at(position, |page| {
            let Page::Remains(table, mut row) = page else { return };
            row.extend(tables.catalog.defaults(table).iter().skip(row.len()).cloned());
            let keys = tables.catalog.referenced_values(table, &row);
            remains.by_key.extend(keys.map(|key| (key, remains.rows.len())));
            remains.rows.push((table, row));
        })?;
        Ok(remains)
    }

    /// The rows that have these keys, and their own deleted parents, as JSON. Nothing if there are none, or more
    /// than a write could bring back.
    pub(crate) fn parents(
        &self,
        tables: Tables<'_>,
        position: Position,
        mut wanted: Vec<Key>,
    ) -> Option<String> {
        let mut found = BTreeSet::new();
        while let Some(key) = wanted.pop() {
            if let Some(&index) = self.by_key.get(&key).filter(|&&index| found.insert(index)) {
                let (table, row) = &self.rows[index];
                wanted.extend(tables.catalog.schema[*table].parent_keys(row, position));
            }
        }
        let rows = || found.iter().map(|&index| &self.rows[index]);
        // A late reader's rows have the columns that were added since.
        let values = rows().flat_map(|(table, row)| {
            tables.catalog.schema[*table].sent_columns(position).filter_map(|id| row.get(id))
        });
        let bytes: usize = values.map(|value| value.size().max(1)).sum();
        let describe = |(table, row): &(TableId, Row)| {
            let table = &tables.catalog.schema[*table];
            format!(
                r#"{{"table":{},"content":{}}}"#,
                Json::from(table.name_at(position)),
                row_content(table, position, row)
            )
        };
        let is_worth_keeping = !found.is_empty() && bytes <= limits::WRITE_BYTES;
        is_worth_keeping.then(|| format!("[{}]", rows().map(describe).collect::<Vec<_>>().join(",")))
    }
}

impl Table {
    /// What the row references at `position`.
    pub(crate) fn parent_keys(&self, row: &Row, position: Position) -> impl Iterator<Item = Key> {
        self.references
            .iter()
            .filter(move |reference| reference.holds_at(position))
            .filter_map(|reference| Some(Key::referenced(reference, &reference.values(row)?)))
    }
}
