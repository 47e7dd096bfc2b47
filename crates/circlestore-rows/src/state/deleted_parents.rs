//! The store rows that one write deleted from under circles, so that what was set aside can come
//! back with them.
//!
//! They travel in the reference history, since that is all that a circle's fold sees of the store.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Position, limits};
use serde_json::Value as Json;

use super::{
    conflicts::row_content,
    reference_history::{HistoryPage, ReferenceHistory},
    tables::Tables,
};
use crate::{
    Result,
    key::Key,
    schema::{Table, TableId},
    value::Row,
};

/// The most bytes of parents that one conflict keeps. A checkpoint can carry a record of several
/// times that.
const LIST_BYTES: usize = 8 * limits::WRITE_BYTES;

#[derive(Default)]
pub(crate) struct DeletedParents {
    rows: Vec<(TableId, Row)>,
    by_key: BTreeMap<Key, usize>,
}

impl DeletedParents {
    pub(crate) fn at(tables: Tables<'_>, position: Position) -> Result<Self> {
        let mut remains = Self::default();
        ReferenceHistory(tables.connection()).scan_at(position, |page| {
            if let HistoryPage::Remains(table, row) = page {
                remains.add(tables, table, row);
            }
        })?;
        Ok(remains)
    }

    pub(crate) fn add(&mut self, tables: Tables<'_>, table: TableId, mut row: Row) {
        let defaults = tables.catalog().defaults(table);
        row.extend(defaults.iter().skip(row.len()).cloned());
        let keys = tables.catalog().referenced_values(table, &row);
        self.by_key.extend(keys.map(|key| (key, self.rows.len())));
        self.rows.push((table, row));
    }

    /// The rows that have these keys, and their own deleted parents, as JSON lists. Beside them are those
    /// that are too large for a list.
    pub(crate) fn parents(
        &self,
        tables: Tables<'_>,
        position: Position,
        mut wanted: Vec<Key>,
    ) -> (Vec<String>, Vec<(TableId, Row)>) {
        let mut found = BTreeSet::new();
        while let Some(key) = wanted.pop() {
            if let Some(&index) = self.by_key.get(&key).filter(|&&index| found.insert(index)) {
                let (table, row) = &self.rows[index];
                wanted.extend(parent_keys(
                    &tables.catalog().schema()[*table],
                    row,
                    position,
                ));
            }
        }
        let (mut lists, mut large) = (Vec::<String>::new(), Vec::new());
        for (table, row) in found.into_iter().map(|index| &self.rows[index]) {
            let table = &tables.catalog().schema()[*table];
            let (name, content) = (
                Json::from(table.name_at(position)),
                row_content(table, position, row),
            );
            let parent = format!(r#"{{"table":{name},"content":{content}}}"#);
            match lists.last_mut() {
                Some(list) if list.len() + parent.len() <= LIST_BYTES => {
                    list.extend([",", &parent])
                }
                // A checkpoint might not be able to carry a conflict that kept it.
                _ if parent.len() > LIST_BYTES => large.push((table.id, row.clone())),
                _ => lists.push(parent),
            }
        }
        let lists = lists.into_iter().map(|list| format!("[{list}]"));
        (lists.collect(), large)
    }
}

/// What the row references at `position`.
pub(crate) fn parent_keys(
    table: &Table,
    row: &Row,
    position: Position,
) -> impl Iterator<Item = Key> {
    table
        .references
        .iter()
        .filter(move |reference| reference.holds_at(position))
        .filter_map(|reference| Some(Key::referenced(reference, &reference.values(row)?)))
}
