//! Keys that a part passes from one row to another, as when it swaps two.
//!
//! The net change to such a key is an update, or nothing. So no parent dies, and the ordinary checks would let the key's
//! children pass to its new row. Nor would a deleted row be filed if another has taken its key.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::Audience;

use super::{Fold, merge::RowMerge};
use crate::{
    Identity, Loss, OpenedPart, Result, RowChange, Value, key::Key, schema::Table,
    state::edit::RowEdit, value::Row,
};

/// What a part names for each key of its handovers.
type Named<'p> = BTreeMap<Key, &'p Identity>;

impl Fold<'_> {
    /// Each row's new key, by its old one. Beside them is the row that the part's author saw under each of those keys.
    fn keys_of<'p>(
        &self,
        audience: Audience,
        part: &'p OpenedPart,
    ) -> Result<(BTreeMap<Key, Key>, Named<'p>)> {
        let (mut keys, mut meant) = (BTreeMap::new(), BTreeMap::new());
        let mut named = part.identities.handovers.iter();
        for handover in &part.terms.additions.handovers.rows {
            let checked = |key: &Vec<Value>| {
                let (table, key) = (handover.table, key.clone());
                self.check_shape(audience, &RowChange::Delete { table, key })
            };
            let ((table, from), (_, to)) = (checked(&handover.from)?, checked(&handover.to)?);
            let [from, to] = [from, to].map(|it| Key::primary(table, &it));
            meant.extend([from.clone(), to.clone()].into_iter().zip(&mut named));
            if !table.past.is_dropped_at(self.position) {
                keys.insert(from, to);
            }
        }
        Ok((keys, meant))
    }
}

impl<'a> RowMerge<'a> {
    /// Comes straight after the part's changes, while the merged rows are just those that it names.
    pub(super) fn follow_handovers(&mut self, part: &OpenedPart) -> Result<()> {
        let handovers = &part.terms.additions.handovers;
        if handovers.rows.is_empty() {
            return Ok(());
        }
        let (new_keys, identities) = self.fold.keys_of(self.audience, part)?;
        let named = self.rows.keys().chain(&self.removed);
        let seen = BTreeSet::from_iter(named.chain(&handovers.children_seen).cloned());
        for key in BTreeSet::from_iter(new_keys.keys().chain(new_keys.values())) {
            self.fold.note_row(key);
            let is_freed =
                self.removed.contains(key) || self.rows.get(key).is_some_and(|it| it.new.is_none());
            let (table, stored) = self.fold.tables.row_with(key)?;
            match new_keys.get(key) == Some(key) && self.naming.is_none() {
                true => self.permit_update(table, stored.as_ref())?,
                false => self.permit_delete(table, stored.as_ref())?,
            }
            if stored.is_some() && self.is_another_row(key, identities[key])? {
                let why = format!("a key of {} has passed to another row", table.name);
                return Err(Loss::ChangedSinceRead.because(why));
            }
            if let Some(row) = stored.filter(|_| !is_freed) {
                self.refuse_unseen_children(table, &row, &seen)?;
                self.note_handed_over((table, key), &row)?;
                if new_keys.get(key).is_none_or(|to| to == key) {
                    self.displaced.push((table.id, row));
                }
            }
        }
        self.new_keys = new_keys;
        Ok(())
    }

    /// The stored `row` makes way for another, which has the same referenced values.
    fn note_handed_over(&mut self, (table, key): (&'a Table, &Key), row: &Row) -> Result<()> {
        self.handed_over.insert(key.clone());
        if self.naming.is_none() {
            return Ok(());
        }
        for referenced in self.catalog.referenced_keys(table.id) {
            if referenced.values(row).is_some() {
                self.refuse_passing_from_under_circles(&referenced.references)?;
            }
        }
        self.note_arrival((table, key), row, Identity::UNNAMED);
        // A key that passes to an equal row has no change.
        self.rows.entry(key.clone()).or_insert_with(|| RowEdit {
            table: table.id,
            old: Some(row.clone()),
            new: Some(row.clone()),
        });
        if let Some(naming) = &mut self.naming {
            (naming.following_their_rows).extend(self.catalog.referenced_values(table.id, row));
        }
        Ok(())
    }

    fn refuse_unseen_children(
        &mut self,
        table: &Table,
        row: &Row,
        seen: &BTreeSet<Key>,
    ) -> Result<()> {
        for referenced in self.catalog.referenced_keys(table.id) {
            let Some(values) = referenced.values(row) else {
                continue;
            };
            for &id in &referenced.references {
                let link = (id, Key::referenced(self.catalog.reference(id), &values));
                // A circle's undecided write may reference it too, although no child of this audience can.
                self.fold.note_children(&link.1);
                if !self.children(&link, &values)?.is_subset(seen) {
                    let why = "whose key this write gives to another row, and its author had not seen that";
                    return Err(self.broken(Loss::ChangedSinceRead, id, why));
                }
            }
        }
        Ok(())
    }
}
