//! Keys that a part passes from one row to another, as when it swaps two.
//!
//! The net change to such a key is an update, or nothing. So no parent dies, and the ordinary checks would let the key's
//! children pass to its new row. Nor would a deleted row be filed if another has taken its key.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::Audience;

use super::{Fold, merge::RowMerge};
use crate::{Handovers, Loss, Result, RowChange, Value, key::Key, schema::Table, value::Row};

impl Fold<'_> {
    /// Each row's new key, by its old one.
    fn keys_of(&self, audience: Audience, handovers: &Handovers) -> Result<BTreeMap<Key, Key>> {
        let mut keys = BTreeMap::new();
        for handover in &handovers.rows {
            let checked = |key: &Vec<Value>| {
                let (table, key) = (handover.table, key.clone());
                self.check_shape(audience, &RowChange::Delete { table, key })
            };
            let ((table, from), (_, to)) = (checked(&handover.from)?, checked(&handover.to)?);
            if !table.past.is_dropped_at(self.position) {
                keys.insert(Key::primary(table, &from), Key::primary(table, &to));
            }
        }
        Ok(keys)
    }
}

impl RowMerge<'_> {
    /// Comes straight after the part's changes, while the merged rows are just those that it names.
    pub(super) fn follow_handovers(&mut self, handovers: &Handovers) -> Result<()> {
        if handovers.rows.is_empty() {
            return Ok(());
        }
        let new_keys = self.fold.keys_of(self.audience, handovers)?;
        let named = self.rows.keys().chain(&self.removed);
        let seen = BTreeSet::from_iter(named.chain(&handovers.children_seen).cloned());
        for key in BTreeSet::from_iter(new_keys.keys().chain(new_keys.values())) {
            self.fold.note_row(key);
            let is_freed =
                self.removed.contains(key) || self.rows.get(key).is_some_and(|it| it.new.is_none());
            let (table, stored) = self.fold.tables.row_with(key)?;
            match new_keys.get(key) == Some(key) {
                true => self.permit_update(table, stored.as_ref())?,
                false => self.permit_delete(table, stored.as_ref())?,
            }
            if stored.is_some()
                && (self
                    .fold
                    .passed_unseen(&self.seen, (self.audience, self.audience), key)?)
                .is_some()
            {
                let why = format!("a key of {} has passed to another row", table.name);
                return Err(Loss::ChangedSinceRead.because(why));
            }
            if let Some(row) = stored.filter(|_| !is_freed) {
                self.refuse_unseen_children(table, &row, &seen)?;
                self.handed_over.insert(key.clone());
                if new_keys.get(key).is_none_or(|to| to == key) {
                    self.displaced.push((table.id, row));
                }
            }
        }
        self.new_keys = new_keys;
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
