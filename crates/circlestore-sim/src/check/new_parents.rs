//! The rows that a write could have set aside by choosing their parent. Its writer must have the right to delete each.

use std::collections::BTreeSet;

use circlestore::{Audience, Value};
use circlestore_rows::{OpenedPart, RowChange};
use serde_json::Value as Json;

use super::identities::{key_of, literal};
use crate::catalog::{ModelCatalog, ModelRow};

impl ModelCatalog {
    /// The circles' rows of `after` that have another cascading parent than `before`, and all that hang on those.
    pub fn rows_with_new_parents<'a>(
        &self,
        before: &BTreeSet<ModelRow>,
        after: &'a BTreeSet<ModelRow>,
    ) -> BTreeSet<&'a ModelRow> {
        let has_moved = |new: &&ModelRow| {
            let old = before.iter().find(|it| it.key() == new.key());
            new.audience != Audience::Store
                && old.is_some_and(|old| {
                    !self
                        .cascading_parents(new)
                        .is_subset(&self.cascading_parents(old))
                })
        };
        let (mut left, mut found): (Vec<_>, _) = (
            after
                .iter()
                .filter(|it| !before.contains(it))
                .filter(has_moved)
                .collect(),
            BTreeSet::new(),
        );
        while let Some(parent) = left.pop() {
            if found.insert(parent) {
                let is_child = |row: &&ModelRow| {
                    row.audience == parent.audience
                        && self
                            .cascading_parents(row)
                            .iter()
                            .any(|(_, table, id)| (*table, id) == (&*parent.table, &parent.id))
                };
                left.extend(after.iter().filter(is_child));
            }
        }
        found
    }

    /// Each as the row's column, the parent's table, and its id as a SQL literal.
    fn cascading_parents(&self, row: &ModelRow) -> BTreeSet<(&str, &str, String)> {
        let values: Json = serde_json::from_str(&row.values).unwrap_or_default();
        let mut parents = BTreeSet::new();
        for table in self.tables.iter().filter(|it| it.name == row.table) {
            for link in table
                .references
                .iter()
                .filter(|it| it.on_delete == "CASCADE")
            {
                let place = table.columns.iter().position(|it| it.name == link.column);
                if let Some(id) = place.and_then(|it| values[it].as_str()) {
                    parents.insert((&*link.column, &*link.parent, format!("'{id}'")));
                }
            }
        }
        parents
    }

    /// The rows once a part's changes have been made, and before any delete action.  Generated columns do not follow.
    pub(super) fn with_changes(
        &self,
        rows: &BTreeSet<ModelRow>,
        audience: Audience,
        part: &OpenedPart,
    ) -> BTreeSet<ModelRow> {
        let mut rows = rows.clone();
        for change in &part.changes {
            let Some(table) = self.tables.get(usize::from(change.table().0)) else {
                continue;
            };
            let place_of = |name: &str| table.columns.iter().position(|it| it.name == name);
            let named = Value::from(audience.to_string());
            let written: Vec<(usize, &Value)> = match change {
                RowChange::Insert { values, .. } => table
                    .plain_columns()
                    .filter_map(|it| place_of(&it.name))
                    .zip(values)
                    .chain(place_of("audience").zip(Some(&named)))
                    .collect(),
                RowChange::Update { values, .. } => {
                    values.iter().map(|(id, value)| (*id, value)).collect()
                }
                RowChange::Delete { .. } => Vec::new(),
            };
            let id = key_of(table, change).map(literal).unwrap_or_default();
            let old = rows
                .iter()
                .find(|it| it.key() == (audience, &*table.name, &*id))
                .cloned();
            let mut values: Vec<Json> = match (old.and_then(|it| rows.take(&it)), change) {
                (_, RowChange::Delete { .. }) | (None, RowChange::Update { .. }) => continue,
                (Some(old), _) => serde_json::from_str(&old.values).unwrap_or_default(),
                (None, RowChange::Insert { .. }) => vec![Json::Null; table.columns.len()],
            };
            for (place, value) in written {
                if let Some(cell) = values.get_mut(place) {
                    *cell = value.to_json();
                }
            }
            let (table, values) = (table.name.clone(), Json::from(values).to_string());
            rows.insert(ModelRow {
                audience,
                table,
                id,
                values,
            });
        }
        rows
    }
}
