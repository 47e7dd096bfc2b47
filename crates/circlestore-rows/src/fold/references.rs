//! Delete actions and reference checks. They are never sent: every reader derives them, here.
//!
//! All cascades run to their end, then surviving children are nulled, then the rest may object.
//! Each stage's result is a set, so it does not matter which of two paths reaches a row first.

use std::borrow::Cow;

use circlestore_protocol::{Audience, Position};

use super::{
    Fold,
    merge::{Linked, ParentKey, RowMerge},
};
use crate::{
    Error, Loss, Result, Value,
    key::Key,
    schema::{OnDelete, ReferenceId, Table},
    state::{
        catalog::can_cross, conflicts::Conflict, deleted_parents::parent_keys, deletions::Deleted,
        reference_history::Gone, tables::StoredValue,
    },
    value::Row,
};

/// What happens to the rows that a cascade removes.
#[derive(Clone, Copy, PartialEq)]
enum Removed {
    /// The writer could see them, and meant it.
    Deleted,
    /// The deleter may not have been able to see them, so their content is kept.
    SetAside,
}

impl RowMerge<'_> {
    pub(super) fn settle_references(&mut self, store_deaths: &[Gone]) -> Result<()> {
        let mut own_deaths = Vec::new();
        let held = self.rows.iter().filter(|(_, it)| it.deleted().is_some());
        let schema = self.catalog.schema();
        let is_referenced = |key: &&Key| {
            !self
                .catalog
                .referenced_keys(key.table(schema).id)
                .is_empty()
        };
        let mut parents = Vec::from_iter(
            held.map(|it| it.0)
                .chain(&self.removed)
                .filter(is_referenced),
        );
        parents.sort();
        for key in parents {
            let (table, row) = match self.rows.get(key) {
                Some(edit) => (&schema[edit.table], edit.old.as_ref().map(Cow::Borrowed)),
                None => (
                    key.table(schema),
                    self.fold.tables.row_with(key)?.1.map(Cow::Owned),
                ),
            };
            (row.iter()).try_for_each(|row| self.note_deaths(table, row, &mut own_deaths))?;
        }
        self.follows_store_freely =
            !store_deaths.is_empty() && self.fold.rules()?.store_deletes_cost_no_reach;
        self.cascade(store_deaths.to_vec(), Removed::SetAside)?;
        self.follows_store_freely = false;
        self.cascade(own_deaths, Removed::Deleted)?;
        let missing = self.missing_parents()?;
        self.cascade(missing, Removed::SetAside)?;
        self.set_null()?;
        self.restrict()
    }

    /// A value dies with its row only if no other row has taken it over.
    fn note_deaths(&self, table: &Table, row: &Row, deaths: &mut Vec<Gone>) -> Result<()> {
        for key in self.catalog.referenced_keys(table.id) {
            let Some(values) = key.values(row) else {
                continue;
            };
            let link = (key.references[0], Key::of(table.id, &key.columns, row));
            if !self.has_parent(&link, &values)? {
                deaths.extend(key.references.iter().map(|&reference| Gone {
                    reference,
                    values: values.clone(),
                }));
            }
        }
        Ok(())
    }

    fn cascade(&mut self, mut deaths: Vec<Gone>, removed: Removed) -> Result<()> {
        while let Some(Gone {
            reference: id,
            values,
        }) = deaths.pop()
        {
            let reference = self.catalog.reference(id);
            let link = (id, Key::referenced(reference, &values));
            if self.follows_store_freely {
                self.free_links.insert(link.clone());
            }
            if reference.on_delete == OnDelete::Cascade {
                for child in self.find_children(&link, &values, removed == Removed::Deleted)? {
                    self.check_not_written(&child, id, removed)?;
                    let Some((table, row)) = self.remove(&child)? else {
                        continue;
                    };
                    if removed == Removed::Deleted {
                        self.permit_delete(table, Some(&row))?;
                    }
                    if removed == Removed::Deleted && self.strict {
                        return Err(self.broken(
                            Loss::ChangedSinceRead,
                            id,
                            "and its author had not seen that",
                        ));
                    }
                    self.note_deaths(table, &row, &mut deaths)?;
                    if removed == Removed::SetAside {
                        let identity = self.identity_of_merged((table, &child), &row)?;
                        self.set_aside.insert(child);
                        if self.fold.retires_in_a_circle(table, &row) {
                            (self.retired).push(
                                Deleted::row(table, self.fold.position, &row).named(identity),
                            );
                            continue;
                        }
                        let conflict = Conflict::parent_deleted(table, self.fold.position, &row);
                        self.conflicts.push(conflict.meaning(identity));
                        self.wanted_parents
                            .extend(parent_keys(table, &row, self.fold.position));
                    }
                }
            }
            if removed == Removed::Deleted && reference.on_delete == OnDelete::SetNull {
                self.links_cut_by_writer.insert(link.clone());
            }
            // A cascade that has run leaves no child, and there may be one for each row of a large delete.
            let crosses = self.audience == Audience::Store && can_cross(self.catalog.schema(), id);
            if reference.on_delete != OnDelete::Cascade
                || crosses
                || self.written_links.contains_key(&link)
            {
                self.broken_links.insert((id, link.1.compact()), values);
            }
        }
        Ok(())
    }

    /// From format 6, refuses to let a cascade take a row that the part itself writes. Its author saw
    /// that row survive, and its new content would be kept nowhere. The orphan rule does keep it.
    fn check_not_written(&self, child: &Key, id: ReferenceId, removed: Removed) -> Result<()> {
        let is_written =
            (self.rows.get(child)).is_some_and(|it| it.new.is_some() && it.new != it.old);
        let is_spared = removed == Removed::SetAside && self.sets_orphans_aside();
        if is_written && !is_spared && self.fold.rules()?.cascades_spare_written_rows {
            return Err(self.broken(Loss::ParentMissing, id, "which this write deletes"));
        }
        Ok(())
    }

    fn sets_orphans_aside(&self) -> bool {
        self.fold.orphan_rule || self.replaced_parents.is_some()
    }

    /// The parents that written rows name and that were gone before this write, if the part can
    /// bear it.
    fn missing_parents(&mut self) -> Result<Vec<Gone>> {
        let orphan_rule = self.sets_orphans_aside() && self.audience != Audience::Store;
        let (mut missing, mut foreseen) = (Vec::new(), Vec::new());
        for (link, linked) in &self.written_links {
            let survives = linked.rows.iter().any(|key| self.rows[key].new.is_some());
            if !survives || self.broken_links.contains_key(link) {
                continue;
            }
            let is_replaced = linked.parent_audience != self.audience
                && (self.replaced_parents.as_ref()).is_some_and(|it| it.contains(&link.1));
            if is_replaced {
                self.links_to_replaced.insert(link.clone());
            } else if self.finds_parent(link, linked, &mut foreseen)? {
                if !self.leads_to_another_row(link, linked)? {
                    continue;
                }
                if linked.parent_audience == self.audience {
                    self.refuse_if_replaced(&link.1)?;
                }
                // It may be the same parent under its new key. So the write is kept, where it would only lose the reference.
                if linked.is_retargeted
                    && self.catalog.reference(link.0).on_delete == OnDelete::SetNull
                {
                    let why = "which cannot be told from another row since a migration";
                    return Err(self.broken(Loss::ParentMissing, link.0, why));
                }
                self.links_to_replaced.insert(link.clone());
            }
            match self.catalog.reference(link.0).on_delete {
                OnDelete::SetNull => {}
                OnDelete::Cascade if orphan_rule => {}
                _ => return Err(self.broken(Loss::ParentMissing, link.0, "which does not exist")),
            }
            missing.push(Gone {
                reference: link.0,
                values: linked.values.clone(),
            });
        }
        self.foreseen = foreseen;
        Ok(missing)
    }

    /// Whether the part gives some row a parent whose key has passed to another.
    fn leads_to_another_row(&self, link: &ParentKey, linked: &Linked) -> Result<bool> {
        if let Some(naming) = &self.naming {
            return self.is_another_parent(naming, link);
        }
        let columns = &self.catalog.reference(link.0).columns;
        let is_new = (linked.rows.iter()).any(|key| self.rows[key].changes_any(columns));
        Ok(is_new
            && !self.gives_birth_to(&link.1)
            && (self.fold.passed_unseen(
                &self.seen,
                (self.audience, linked.parent_audience),
                &link.1,
            )?)
            .is_some())
    }

    fn finds_parent(
        &self,
        link: &ParentKey,
        linked: &Linked,
        foreseen: &mut Vec<Position>,
    ) -> Result<bool> {
        match linked.parent_audience == self.audience {
            true => self.has_parent(link, &linked.values),
            false => self.fold.finds_in_store(link, &linked.values, foreseen),
        }
    }

    /// Finds every child before nulling any, since two references can share a column.
    fn set_null(&mut self) -> Result<()> {
        self.permit_nulling()?;
        for (id, key) in self.children_left(OnDelete::SetNull)? {
            if let Some(row) = self.rows.get_mut(&key).and_then(|edit| edit.new.as_mut()) {
                self.has_nulled = true;
                self.catalog
                    .reference(id)
                    .columns
                    .iter()
                    .for_each(|&column| row[column] = Value::Null);
            }
        }
        Ok(())
    }

    /// What the writer's own deletes null counts as her update.
    fn permit_nulling(&mut self) -> Result<()> {
        for link in std::mem::take(&mut self.links_cut_by_writer) {
            let table = &self.catalog.schema()[link.0.child];
            if table.rules_at(self.fold.position).restricts_updates() {
                let values = self.broken_links[&link].clone();
                for child in self.children(&link, &values)? {
                    self.permit_update(table, self.rows[&child].new.as_ref())?;
                }
            }
        }
        Ok(())
    }

    fn restrict(&mut self) -> Result<()> {
        match self.children_left(OnDelete::Restrict)?.first() {
            Some((id, _)) => {
                Err(self.broken(Loss::RowStillReferenced, *id, "which this write deletes"))
            }
            None => Ok(()),
        }
    }

    /// The merged rows that still have a broken link of this kind.
    fn children_left(&mut self, on_delete: OnDelete) -> Result<Vec<(ReferenceId, Key)>> {
        let broken = std::mem::take(&mut self.broken_links);
        let mut left = Vec::new();
        for (link, values) in &broken {
            if self.catalog.reference(link.0).on_delete == on_delete {
                left.extend(
                    self.children(link, values)?
                        .into_iter()
                        .map(|key| (link.0, key)),
                );
            }
        }
        self.broken_links = broken;
        Ok(left)
    }

    pub(super) fn broken(&self, loss: Loss, id: ReferenceId, why: &str) -> Error {
        loss.because(format!("{}, {why}", self.catalog.describe_reference(id)))
    }
}

impl Fold<'_> {
    /// Whether the store has the value that a circle's row references. A circle that is behind the
    /// store asks the reference history: a value was alive if its next event is a death.
    pub(super) fn finds_in_store(
        &self,
        link: &ParentKey,
        values: &[Value],
        foreseen: &mut Vec<Position>,
    ) -> Result<bool> {
        self.note_parent(&link.1);
        let next = self
            .later
            .map(|lives| lives.next_event(self.tables, &link.1, self.position));
        let Some(event) = next.transpose()?.flatten() else {
            return match self.tables.parent_in_store(link.0, values)? {
                StoredValue::Retyped => self.is_rebuilt_in_format_5(link.0),
                stored => Ok(stored == StoredValue::Same),
            };
        };
        foreseen.extend(event.died.then_some(event.position));
        Ok(event.died)
    }

    /// Whether a reference's parent has been rebuilt since in format 5. That recorded no death for a
    /// value whose type it changed.
    fn is_rebuilt_in_format_5(&self, id: ReferenceId) -> Result<bool> {
        let catalog = self.tables.catalog();
        let mut rewrites = catalog.schema().rewrites().iter();
        let parent = catalog.reference(id).parent;
        match rewrites.find(|it| it.table == parent && it.is_rebuilt && it.position > self.position)
        {
            Some(first) => Ok(!self
                .tables
                .rules_at(first.position)?
                .history_follows_migrations),
            None => Ok(false),
        }
    }
}
