//! Parts that delete one row, and give its primary key or a referenced value to another. From format 9.
//!
//! No parent's value dies then, so the ordinary checks would let the old row's children pass to the new one. The writer has run
//! the delete's actions, and sends what they did. So any other child is one that she has not seen, and makes the part lose.
//! She cannot see circles' rows at all, so a value that those may reference can never pass in this way.

use std::collections::BTreeSet;

use circlestore_protocol::Audience;

use super::{merge::RowMerge, permission::Source};
use crate::{
    Handovers, Identity, Loss, Result, RowChange,
    key::Key,
    schema::Table,
    state::{catalog::can_cross, edit::RowEdit},
    value::Row,
};

impl<'a> RowMerge<'a> {
    /// Whether a change is the insert of a key that an earlier change of the part has deleted.
    pub(super) fn follows_its_delete(&self, change: &RowChange, key: &Key) -> bool {
        self.naming.is_some()
            && matches!(change, RowChange::Insert { .. })
            && (self.removed.contains(key) || self.rows.get(key).is_some_and(|it| it.new.is_none()))
    }

    /// Makes such an insert. The two changes add up to an update, in which the old row is displaced.
    pub(super) fn replace(
        &mut self,
        (table, key): (&'a Table, Key),
        (change, source): (&RowChange, Source),
        mut row: Row,
        named: &Identity,
    ) -> Result<()> {
        self.permit_change(table, (change, source), &row, None)?;
        self.fold.clear_dropped(table, &mut row);
        let old = self.fold.tables.row(table, &row)?;
        if let Some(old) = &old {
            // An update could not write them, and the children of the old values would be left without their parent.
            if (0..row.len()).any(|id| table.columns[id].immutable && old[id] != row[id]) {
                return Err(Loss::DuplicateKey.because(format!(
                    "{} has a row with this key, whose referenced columns cannot change",
                    table.name
                )));
            }
            self.displaced.push((table.id, old.clone()));
            self.handed_over.insert(key.clone());
        }
        self.removed.remove(&key);
        self.count(table, &row, 1);
        self.note_arrival((table, &key), &row, named);
        self.note_links((table, &key), (None, &row), named, |_| true)?;
        let (table, new) = (table.id, Some(row));
        self.rows.insert(key, RowEdit { table, old, new });
        Ok(())
    }

    /// Comes once the delete actions have run, since a cascade can free a value too.
    pub(super) fn check_values_taken_over(&mut self, handovers: &Handovers) -> Result<()> {
        let Some(naming) = self
            .naming
            .as_ref()
            .filter(|_| self.has_passed_a_value_on())
        else {
            return Ok(());
        };
        let (lists_children, mut taken) = (!naming.predates_identities(), Vec::new());
        for (key, edit) in &self.rows {
            let is_new = edit.old.is_none() || self.handed_over.contains(key);
            let Some(row) = edit.new.as_ref().filter(|_| is_new) else {
                continue;
            };
            for referenced in self.catalog.referenced_keys(edit.table) {
                let value = Key::of(edit.table, &referenced.columns, row);
                if self.has_lost(&value) && !naming.following_their_rows.contains(&value) {
                    taken.extend(referenced.values(row).map(|it| (referenced, value, it)));
                }
            }
        }
        let seen = BTreeSet::from_iter(&handovers.children_seen);
        for (referenced, value, values) in taken {
            self.refuse_passing_from_under_circles(&referenced.references)?;
            self.fold.note_children(&value);
            for &id in referenced.references.iter().filter(|_| lists_children) {
                for child in self.children(&(id, value.clone()), &values)? {
                    let is_written = self.handed_over.contains(&child)
                        || self.rows.get(&child).is_some_and(|it| it.old != it.new);
                    if !is_written && !seen.contains(&child) {
                        let why = "which this write replaces, and its author had not seen that";
                        return Err(self.broken(Loss::ChangedSinceRead, id, why));
                    }
                }
            }
        }
        Ok(())
    }

    /// Refuses to give another row a value that these references name, if a circle's row can have one of them.
    pub(super) fn refuse_passing_from_under_circles(
        &self,
        references: &[crate::schema::ReferenceId],
    ) -> Result<()> {
        let crosses = |id: &&_| {
            self.audience == Audience::Store
                && can_cross(self.catalog.schema(), **id)
                && self.catalog.reference(**id).holds_at(self.fold.position)
        };
        match references.iter().find(crosses) {
            Some(&id) => Err(self.broken(
                Loss::CannotReplace,
                id,
                "which this write replaces, and circles' rows would pass to the new one",
            )),
            None => Ok(()),
        }
    }
}
