//! Write rules, stated over the oracle's rows before and after SQLite's own deletes.
//!
//! The oracle tells them by their names: a table `append_…` is append-only, only admins delete from
//! `kept_…` and only managers from `managed_…`, and a column `author` holds each row's author. The
//! workload's rebuilds turn a table's rules off and on again.

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{Audience, Value};
use circlestore_rows::{OpenedPart, RowChange};

use super::oracle::{Oracle, stored};
use crate::catalog::{ModelRow, ModelTable};

/// The comment with which a rebuild turns a table's rules off.
pub const NO_RULES: &str = "/* write: anyone */";

/// Whose write is being decided, as the log had it at the write's position.
#[derive(Clone, Default)]
pub struct ModelWriter {
    pub user: String,
    pub is_admin: bool,
    /// The store is among them for an admin.
    pub manages: BTreeSet<Audience>,
    /// The rows that the write takes back from conflicts, in which a delete or a migration had put them.
    /// The changes that undo her own deletes are here too.
    pub returned: BTreeMap<Audience, Vec<RowChange>>,
    /// Such rows whose conflicts it takes away without that.
    pub discarded: BTreeMap<Audience, Vec<RowChange>>,
}

/// A row's audience, table and id.
type RowKey = (Audience, String, String);
/// Each row's author, which is `None` for NULL or for a table that has no such column.
pub(super) type Authors = BTreeMap<RowKey, Option<String>>;

impl ModelTable {
    /// The comments that give it the rules that its names promise.
    pub fn rule_comments(&self) -> String {
        let rules = [
            (self.name.starts_with("append_"), "/* write: append */"),
            (self.author_place().is_some(), "/* write: author(author) */"),
            (self.name.starts_with("kept_"), "/* delete: admins */"),
            (self.name.starts_with("managed_"), "/* delete: managers */"),
        ];
        let stated = rules.into_iter().filter(|(holds, _)| *holds);
        stated.map(|(_, comment)| comment).collect()
    }

    /// The author's place among the values of an insert.
    pub fn author_place(&self) -> Option<usize> {
        self.plain_columns().position(|it| it.name == "author")
    }
}

fn key_of(row: &ModelRow) -> RowKey {
    (row.audience, row.table.clone(), row.id.clone())
}

/// Whether the part inserts another row under the key that it deletes.
fn is_replaced(delete: &RowChange, table: &ModelTable, part: &OpenedPart) -> bool {
    let key = super::identities::key_of(table, delete);
    let mut inserts = part
        .changes
        .iter()
        .filter(|it| it.kind() == "insert" && it.table() == delete.table());
    inserts.any(|it| super::identities::key_of(table, it) == key)
}

pub fn first_name(table: &str) -> &str {
    table.trim_end_matches("_b")
}

fn is_ruled(unruled: &BTreeSet<String>, table: &ModelTable) -> bool {
    !table.rule_comments().is_empty() && !unruled.contains(first_name(&table.name))
}

impl ModelWriter {
    fn may_update(
        &self,
        unruled: &BTreeSet<String>,
        table: &ModelTable,
        author: Option<&str>,
    ) -> bool {
        let is_own = table.author_place().is_none() || author == Some(&self.user);
        !is_ruled(unruled, table) || !table.name.starts_with("append_") && is_own
    }

    pub(super) fn may_delete(
        &self,
        unruled: &BTreeSet<String>,
        table: &ModelTable,
        audience: Audience,
        author: Option<&str>,
    ) -> bool {
        match table.name.split('_').next() {
            _ if !is_ruled(unruled, table) => true,
            Some("kept") => self.is_admin,
            Some("managed") => self.manages.contains(&audience),
            _ => self.may_update(unruled, table, author),
        }
    }
}

impl Oracle {
    /// Follows a rebuild that has applied.
    pub(super) fn follow_rule_change(&mut self, table: &str, ddl: &str) {
        if ddl.contains(NO_RULES) {
            self.unruled.insert(first_name(table).into());
        } else if ddl.contains("/* write:") || ddl.contains("/* delete:") {
            self.unruled.remove(first_name(table));
        }
    }

    pub(super) fn has_write_rules(&self) -> bool {
        let mut tables = self.catalog.tables.iter();
        tables.any(|it| !it.rule_comments().is_empty())
    }

    fn is_ruled(&self, table: &ModelTable) -> bool {
        is_ruled(&self.unruled, table)
    }

    fn table_of(&self, change: &RowChange) -> Option<&ModelTable> {
        self.catalog.tables.get(usize::from(change.table().0))
    }

    fn may_update(&self, table: &ModelTable, author: Option<&str>) -> bool {
        self.writer.may_update(&self.unruled, table, author)
    }

    fn may_delete(&self, table: &ModelTable, audience: Audience, author: Option<&str>) -> bool {
        (self.writer).may_delete(&self.unruled, table, audience, author)
    }

    pub(super) fn authors(&self) -> rusqlite::Result<Authors> {
        let author = |row: &ModelRow| {
            let table = self.catalog.tables.iter().find(|it| it.name == row.table)?;
            let place = table.columns.iter().position(|it| it.name == "author")?;
            let values: serde_json::Value = serde_json::from_str(&row.values).ok()?;
            values[place].as_str().map(str::to_owned)
        };
        Ok(self
            .rows()?
            .iter()
            .map(|it| (key_of(it), author(it)))
            .collect())
    }

    /// Whether the writer may make each change that a part spells out or names. It then notes in
    /// `authors` those of the rows that the part writes.
    pub(super) fn permits(
        &self,
        audience: Audience,
        part: &OpenedPart,
        authors: &mut Authors,
    ) -> rusqlite::Result<bool> {
        let me = Some(self.writer.user.as_str());
        for change in &part.changes {
            let Some(table) = self.table_of(change) else {
                continue;
            };
            let (id, written): (_, Vec<_>) = match change {
                RowChange::Insert { values, .. } => {
                    (values.first(), table.plain_columns().zip(values).collect())
                }
                RowChange::Update { key, values, .. } => {
                    let named = values
                        .iter()
                        .filter_map(|(id, value)| Some((table.columns.get(*id)?, value)));
                    (key.first(), named.collect())
                }
                RowChange::Delete { key, .. } => (key.first(), Vec::new()),
            };
            let id = id.and_then(Value::as_text).unwrap_or_default();
            let key = (audience, table.name.clone(), format!("'{id}'"));
            let is_returned = self
                .writer
                .returned
                .get(&audience)
                .is_some_and(|it| it.contains(change));
            let signed = written.iter().find(|(column, _)| column.name == "author");
            let signed = signed.map(|(_, value)| value.as_text());
            let is_forged = self.is_ruled(table) && signed.is_some_and(|it| it != me);
            // A row that is gone has no author to wrong.
            let author = authors.get(&key).map_or(me, Option::as_deref);
            let is_permitted = match change {
                RowChange::Insert { values, .. } => {
                    let overwrites = authors.contains_key(&key)
                        && !self.holds_exactly(table, audience, values)?;
                    (is_returned || !is_forged)
                        && (!overwrites || self.may_update(table, author) && !is_forged)
                }
                RowChange::Update { .. } => {
                    is_returned || !is_forged && self.may_update(table, author)
                }
                RowChange::Delete { .. } => self.may_delete(table, audience, author),
            };
            let mut users = written
                .iter()
                .filter(|(it, _)| ["author", "helper"].contains(&&*it.name));
            let is_a_stranger = |value: &Value| {
                !value.is_null() && !self.users.contains(value.as_text().unwrap_or_default())
            };
            if !is_permitted || !is_returned && users.any(|(_, value)| is_a_stranger(value)) {
                return Ok(false);
            }
            if matches!(change, RowChange::Delete { .. }) && is_replaced(change, table, part) {
                authors.remove(&key);
            }
            authors.extend(signed.map(|it| (key, it.map(str::to_owned))));
        }
        Ok(true)
    }

    /// Whether the writer may delete each row whose parent a part chooses.
    pub(super) fn permits_new_parents(
        &self,
        audience: Audience,
        part: &OpenedPart,
        authors: &Authors,
    ) -> rusqlite::Result<bool> {
        let before = self.rows()?;
        let after = self.catalog.with_changes(&before, audience, part);
        Ok(self
            .catalog
            .rows_with_new_parents(&before, &after)
            .iter()
            .all(|row| {
                let author = authors.get(&key_of(row)).and_then(Option::as_deref);
                let mut tables = self.catalog.tables.iter().filter(|it| it.name == row.table);
                tables.all(|table| self.may_delete(table, audience, author))
            }))
    }

    /// Whether the writer may have done all that her deletes have just done in their own audience.
    pub(super) fn permits_delete_actions(
        &self,
        audience: Audience,
        before: &BTreeSet<ModelRow>,
        authors: &Authors,
    ) -> rusqlite::Result<bool> {
        let after = self.rows()?;
        let mut touched = before
            .difference(&after)
            .filter(|it| it.audience == audience);
        Ok(touched.all(|row| {
            let author = authors.get(&key_of(row)).and_then(Option::as_deref);
            let mut tables = self.catalog.tables.iter().filter(|it| it.name == row.table);
            tables.all(|table| match after.iter().any(|it| it.key() == row.key()) {
                true => self.may_update(table, author),
                false => self.may_delete(table, audience, author),
            })
        }))
    }

    /// Whether each row that the part discards is there again, or is the writer's to destroy.
    pub(super) fn permits_discarding(&self, audience: Audience) -> rusqlite::Result<bool> {
        let discarded = self.writer.discarded.get(&audience);
        for change in discarded.into_iter().flatten() {
            if let (Some(table), RowChange::Insert { values, .. }) = (self.table_of(change), change)
                && let author = table
                    .author_place()
                    .and_then(|it| values.get(it)?.as_text())
                && !self.writer.manages.contains(&audience)
                && !self.may_delete(table, audience, author)
                && !self.holds_exactly(table, audience, values)?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether a row is just as this insert would make it.
    fn holds_exactly(
        &self,
        table: &ModelTable,
        audience: Audience,
        values: &[Value],
    ) -> rusqlite::Result<bool> {
        for (place, column) in table.plain_columns().enumerate() {
            let due = (values.get(place))
                .map_or_else(|| self.default_of(table, column), |it| Ok(stored(it)))?;
            if self.cell(table, audience, values.first(), column)? != Some(due) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
