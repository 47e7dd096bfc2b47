//! Giving a circle's row another parent.
//!
//! A row whose cascading reference names a missing parent is set aside, with all that hangs on it, and no write rule is
//! asked. Whoever can choose that parent can therefore take those rows out of their tables. So choosing it takes the
//! right to delete them.

use std::collections::BTreeSet;

use circlestore_protocol::Audience;

use super::merge::RowMerge;
use crate::{
    Error, Result,
    key::Key,
    schema::{OnDelete, Table, TableId},
    value::Row,
};

impl<'a> RowMerge<'a> {
    /// Judges each update that has changed a cascading reference, once the part's changes have been merged.
    pub(super) fn permit_new_parents(&mut self) -> Result<()> {
        let (schema, position) = (self.catalog.schema(), self.fold.position);
        if self.audience == Audience::Store
            || !schema.has_write_rules_at(position)
            || !self.fold.rules()?.new_parents_need_the_right_to_delete
        {
            return Ok(());
        }
        let mut moved = Vec::new();
        for (key, edit) in &self.rows {
            if let (Some(old), Some(new)) = (&edit.old, &edit.new)
                && self.has_a_new_parent(&schema[edit.table], old, new)
            {
                moved.push(key.clone());
            }
        }
        self.permit_taking_out(moved).map_err(|error| match error {
            Error::Rule(mut refusal) => {
                refusal.detail += ", and changing an ON DELETE CASCADE reference takes the right to delete what it would";
                Error::Rule(refusal)
            }
            other => other,
        })
    }

    fn has_a_new_parent(&self, table: &Table, old: &Row, new: &Row) -> bool {
        table.references.iter().any(|reference| {
            let parent = reference.values(new);
            reference.on_delete == OnDelete::Cascade
                && reference.holds_at(self.fold.position)
                && parent.is_some()
                && parent != reference.values(old)
        })
    }

    /// Judges these rows, and all that a cascade would take with them, as if the writer deleted them.
    fn permit_taking_out(&mut self, mut keys: Vec<Key>) -> Result<()> {
        let mut judged = BTreeSet::new();
        while let Some(key) = keys.pop() {
            let edit = &self.rows[&key];
            let table: &'a Table = &self.catalog.schema()[edit.table];
            let Some(row) = edit.new.clone().filter(|_| judged.insert(key)) else {
                continue;
            };
            self.permit_delete(table, Some(&row))?;
            for referenced in self.catalog.referenced_keys(table.id) {
                let Some(values) = referenced.values(&row) else {
                    continue;
                };
                for &id in &referenced.references {
                    let reference = self.catalog.reference(id);
                    if reference.on_delete == OnDelete::Cascade && self.leads_to_rules(id.child) {
                        let link = (id, Key::referenced(reference, &values));
                        keys.extend(self.children(&link, &values)?);
                    }
                }
            }
        }
        Ok(())
    }

    /// Whether a table, or one that its deletes cascade to, has write rules. The rows of any other need not be read.
    fn leads_to_rules(&self, table: TableId) -> bool {
        let (mut seen, mut left) = (BTreeSet::from([table]), vec![table]);
        while let Some(id) = left.pop() {
            let table = &self.catalog.schema()[id];
            if table.rules_at(self.fold.position).restricts() {
                return true;
            }
            for &id in &table.referenced_by {
                let reference = self.catalog.reference(id);
                let cascades = reference.on_delete == OnDelete::Cascade
                    && reference.holds_at(self.fold.position);
                if cascades && seen.insert(id.child) {
                    left.push(id.child);
                }
            }
        }
        false
    }
}
