//! Whether a write that a device has refused as `NotPermitted` did break a write rule.
//!
//! It goes by the rows and the roles that the app is shown, which the checker compares with the
//! oracle's. [`crate::check::permissions`] says how a table's names tell its rules.

use std::{collections::BTreeSet, rc::Rc};

use circlestore::Audience;
use serde_json::Value;

use crate::{
    catalog::{ModelCatalog, ModelRow, ModelTable, select},
    check::permissions::first_name,
    violation::Checked,
    world::World,
};

pub struct LocalRules {
    catalog: Rc<ModelCatalog>,
    unruled: BTreeSet<String>,
    user: String,
    /// The store is among them for an admin.
    manages: BTreeSet<Audience>,
    /// As they were before the write.
    rows: BTreeSet<ModelRow>,
}

impl LocalRules {
    /// Call it before the write. It gives `None` if the schema has no such rules.
    pub fn of(world: &World, phone: usize) -> Checked<Option<Self>> {
        if !world.mix.has_write_rules() {
            return Ok(None);
        }
        let device = world.phones[phone].device();
        let state = world.checker.expecting()?.at(device.status()?.position.0);
        let user = device.user()?.to_string();
        let sql = "SELECT audience FROM circlestore_members WHERE user = ? AND role IN ('admin', 'manager')";
        let managed = select(device, sql, &[user.as_str().into()])?.into_iter();
        Ok(Some(Self {
            catalog: state.catalog.clone(),
            unruled: state.unruled.clone(),
            user,
            manages: managed.filter_map(|[it]| it.parse().ok()).collect(),
            rows: state.catalog.rows_of(device)?,
        }))
    }

    /// For statements in these audiences that led to these rows.
    pub fn forbid_changes(&self, audiences: &[Audience], after: &BTreeSet<ModelRow>) -> bool {
        let is_written = |row: &&ModelRow| audiences.contains(&row.audience);
        let is_protected = |row: &ModelRow| match after.iter().any(|it| it.key() == row.key()) {
            true if !self.catalog.is_replaced(row, after) => !self.may_update(row),
            _ => !self.may_delete(row),
        };
        let mut old = self.rows.difference(after).filter(is_written);
        let mut new = after.difference(&self.rows).filter(is_written);
        old.any(is_protected)
            || new.any(|row| !self.is_own(row))
            || self.forbid_new_parents(&self.rows, after)
    }

    fn forbid_new_parents(&self, before: &BTreeSet<ModelRow>, after: &BTreeSet<ModelRow>) -> bool {
        let rows = self.catalog.rows_with_new_parents(before, after);
        rows.iter().any(|row| !self.may_delete(row))
    }

    /// For a delete of a row, with all that it reaches in its audience, or for a move. That inserts
    /// those rows again, where others may have their keys.
    pub fn forbid_taking(&self, key: (Audience, &str, &str), moved_to: Option<Audience>) -> bool {
        let row_at = |key| self.rows.iter().find(|it| it.key() == key);
        row_at(key).is_some_and(|row| {
            let may_insert = |to| {
                self.is_own(row) && row_at((to, key.1, key.2)).is_none_or(|it| self.may_update(it))
            };
            !self.may_delete(row)
                || !moved_to.is_none_or(may_insert)
                || self.protects_a_child(row, moved_to)
        })
    }

    /// For a restore or a dismissal of one conflict, as `circlestore_conflicts` lists it.
    pub fn forbid_resolving(
        &self,
        [audience, table, change, content, parents]: &[String; 5],
        is_restore: bool,
    ) -> bool {
        let (Ok(audience), Ok(content)) =
            (audience.parse(), serde_json::from_str::<Value>(content))
        else {
            return false;
        };
        let Some(table) = self.table_once_named(table) else {
            return false;
        };
        if is_restore && self.needs_anothers_parent(parents) {
            return true;
        }
        let id = content["id"].to_string().replace('"', "'");
        let key = (audience, &*table.name, &*id);
        let is_anothers = self.is_ruled(table)
            && table.author_place().is_some()
            && content["author"] != *self.user
            && (change != "update" || content.get("author").is_some());
        if !is_restore {
            let is_kept = ["append_", "kept_", "managed_"]
                .iter()
                .any(|it| table.name.starts_with(it));
            return !self.manages.contains(&audience)
                && (is_anothers || is_kept && self.is_ruled(table));
        }
        let present = self.rows.iter().find(|it| it.key() == key);
        match change.as_str() {
            // Who may delete from a table is judged even if the row has gone.
            "delete" => self.forbid_taking(key, None) || !self.may_delete_from(table, audience),
            "update" if self.is_ruled(table) && table.name.starts_with("append_") => true,
            // Write rules see an update of a key as a delete and an insert, also when it is made again.
            "update" if content["id"].get("from").is_some() => {
                let old = content["id"]["from"].to_string().replace('"', "'");
                is_anothers || self.forbid_taking((audience, &table.name, &old), Some(audience))
            }
            _ => is_anothers || present.is_some_and(|row| !self.may_update(row)),
        }
    }

    /// For a restore whose delete reaches a child that the same restore inserts, or points at that row, and for
    /// one that gives a row a new parent.
    pub fn forbid_deleting_the_restored(mut self, conflicts: &[&[String; 5]]) -> bool {
        let (before, mut deleted) = (self.rows.clone(), Vec::new());
        for [audience, table, change, content, _] in conflicts {
            let content: Value = serde_json::from_str(content).unwrap_or_default();
            let (Ok(audience), Some(table)) = (audience.parse(), self.table_once_named(table))
            else {
                continue;
            };
            let id = content["id"].to_string().replace('"', "'");
            let key = (audience, &*table.name, &*id);
            let present = self.rows.iter().find(|it| it.key() == key);
            let cell = |column: &str| {
                let old = || present.map(|row| self.cell(row, column));
                content.get(column).cloned().or_else(old)
            };
            let values = table.columns.iter().map(|it| cell(&it.name));
            let row = ModelRow {
                values: Value::from_iter(values.map(Option::unwrap_or_default)).to_string(),
                audience,
                table: table.name.clone(),
                id,
            };
            if change == "delete" {
                deleted.push(row);
            } else {
                self.rows.retain(|it| it.key() != row.key());
                self.rows.insert(row);
            }
        }
        deleted.iter().any(|it| self.forbid_taking(it.key(), None))
            || self.forbid_new_parents(&before, &self.rows)
    }

    /// The store's readers cannot see a circle's record of a deleted parent, so that comes back as an
    /// insert by whoever restores.
    fn needs_anothers_parent(&self, parents: &str) -> bool {
        let parents: Vec<Value> = serde_json::from_str(parents).unwrap_or_default();
        parents.iter().any(|parent| {
            let table = self.table_once_named(parent["table"].as_str().unwrap_or_default());
            let id = parent["content"]["id"].to_string().replace('"', "'");
            table.is_some_and(|table| {
                let key = (Audience::Store, &*table.name, &*id);
                self.is_ruled(table)
                    && table.author_place().is_some()
                    && parent["content"]["author"] != *self.user
                    && self.rows.iter().all(|it| it.key() != key)
            })
        })
    }

    /// A conflict keeps the name that its table had then.
    fn table_once_named(&self, name: &str) -> Option<&ModelTable> {
        let mut tables = self.catalog.tables.iter();
        tables.find(|it| first_name(&it.name) == first_name(name))
    }

    fn protects_a_child(&self, parent: &ModelRow, moved_to: Option<Audience>) -> bool {
        let mut neighbours = self.rows.iter().filter(|it| it.audience == parent.audience);
        neighbours.any(|row| {
            let references = self.table_of(row).into_iter().flat_map(|it| &it.references);
            let mut links = references.filter(|it| it.parent == parent.table);
            links.any(|link| {
                let is_child =
                    self.cell(row, &link.column).to_string().replace('"', "'") == parent.id;
                is_child
                    && match link.on_delete.as_str() {
                        "SET NULL" if moved_to.is_none() => !self.may_update(row),
                        "SET NULL" => {
                            !self.may_update(row) || self.forbid_taking(row.key(), moved_to)
                        }
                        _ => self.forbid_taking(row.key(), moved_to),
                    }
            })
        })
    }

    fn table_of(&self, row: &ModelRow) -> Option<&ModelTable> {
        self.catalog.tables.iter().find(|it| it.name == row.table)
    }

    fn ruled_table_of(&self, row: &ModelRow) -> Option<&ModelTable> {
        self.table_of(row).filter(|it| self.is_ruled(it))
    }

    fn is_ruled(&self, table: &ModelTable) -> bool {
        !self.unruled.contains(first_name(&table.name))
    }

    fn cell(&self, row: &ModelRow, column: &str) -> Value {
        let mut columns = self.table_of(row).into_iter().flat_map(|it| &it.columns);
        let values: Value = serde_json::from_str(&row.values).unwrap_or_default();
        (columns.position(|it| it.name == column)).map_or(Value::Null, |it| values[it].clone())
    }

    fn is_own(&self, row: &ModelRow) -> bool {
        let has_author = self
            .ruled_table_of(row)
            .and_then(ModelTable::author_place)
            .is_some();
        !has_author || self.cell(row, "author") == *self.user
    }

    fn may_update(&self, row: &ModelRow) -> bool {
        let table = self.ruled_table_of(row);
        self.is_own(row) && !table.is_some_and(|it| it.name.starts_with("append_"))
    }

    fn may_delete(&self, row: &ModelRow) -> bool {
        self.ruled_table_of(row).is_none_or(|table| {
            self.may_delete_from(table, row.audience)
                && (table.name.starts_with("kept_") || self.is_own(row))
        })
    }

    fn may_delete_from(&self, table: &ModelTable, audience: Audience) -> bool {
        match table.name.split('_').next() {
            _ if !self.is_ruled(table) => true,
            Some("kept") => self.manages.contains(&Audience::Store),
            Some("managed") => self.manages.contains(&audience),
            Some("append") => false,
            _ => true,
        }
    }
}
