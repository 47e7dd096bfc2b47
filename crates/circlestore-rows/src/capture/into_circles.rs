//! Taking back what a delete in the store has done to circles' rows, before a write is made of them.
//!
//! The transaction sees those actions, and the write never carries them: an outsider's could not. If the
//! store's row is gone at the commit, each circle's readers derive the actions and set the rows aside. If
//! it is back, nothing has happened to them. The writer's own changes to a row that stays are sent.
//!
//! If she inserts a removed circle's row again, readers see an update, and derive nothing below it. What
//! happened to that row's children is then sent, as it is after any delete within one audience.

use std::collections::{BTreeMap, BTreeSet};

use super::departures::Departure;
use crate::{
    Result,
    key::Key,
    schema::{ColumnId, OnDelete, Reference, ReferenceId, Table, TableId},
    state::{catalog::Catalog, edit::RowEdit, tables::Tables},
    value::Row,
};

/// One delete action on a circle's row, of those that began in the store.
pub(super) struct Reached {
    pub(super) reference: ReferenceId,
    /// As it was just before.
    pub(super) row: Row,
}

impl Reached {
    fn has_nulled_any(&self, catalog: &Catalog, columns: &[ColumnId]) -> bool {
        let reference = catalog.reference(self.reference);
        reference.on_delete != OnDelete::Cascade
            && reference.columns.iter().any(|id| columns.contains(id))
    }
}

/// The columns that the running statement names in a `SET`. The hook cannot tell that the app has set a
/// nulled reference to NULL herself, so the authorizer reports them as the statement is compiled.
#[derive(Default)]
pub(super) struct Assignments {
    /// Whether a delete in the store has nulled a reference in a circle. Nothing is noted until then.
    pub(super) are_wanted: bool,
    /// Each says whether it is a trigger's.
    columns: BTreeSet<(TableId, bool, ColumnId)>,
}

impl Assignments {
    pub(super) fn note(&mut self, table: &Table, column: &str, by_a_trigger: bool) {
        let column = table.column_named(column);
        self.columns
            .extend(column.map(|id| (table.id, by_a_trigger, id)));
    }

    pub(super) fn of(&self, table: &Table, by_a_trigger: bool) -> Vec<ColumnId> {
        let own = self
            .columns
            .iter()
            .filter(|it| (it.0, it.1) == (table.id, by_a_trigger));
        own.map(|it| it.2).collect()
    }

    pub(super) fn clear(&mut self) {
        self.columns.clear();
    }
}

/// What has become of an action's parent by the commit.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Parent {
    /// The store's row is back, so the action is taken back.
    Back,
    /// Readers derive the action.
    Gone,
    /// It was a circle's row, and the app has put another in its place.
    Replaced,
}

/// For each row, the actions since the app last deleted it, in order.
pub(super) struct ReachedRows<'a>(BTreeMap<&'a Key, Vec<(&'a Reached, Parent)>>);

impl<'a> ReachedRows<'a> {
    /// `tables` are as the write's statements have left them.
    pub(super) fn new(tables: Tables<'_>, departures: &'a [(Key, Departure)]) -> Result<Self> {
        let (catalog, mut rows) = (tables.catalog(), BTreeMap::<_, Vec<(&Reached, _)>>::new());
        // The values of the rows that cascades have removed, and whether each will be put back. A parent's
        // action precedes its children's.
        let mut removed = BTreeMap::new();
        for (key, departure) in departures {
            let reached = match departure {
                Departure::Reached(reached) => reached,
                Departure::Succeeded => continue,
                Departure::Assigned(columns) => {
                    if let Some(actions) = rows.get_mut(key) {
                        actions.retain(|(it, _)| !it.has_nulled_any(catalog, columns));
                    }
                    continue;
                }
                Departure::Rekeyed(_) | Departure::Deleted => {
                    rows.remove(key);
                    continue;
                }
            };
            let reference = catalog.reference(reached.reference);
            let values = reference.values(&reached.row).unwrap_or_default();
            let parent = match removed.get(&Key::referenced(reference, &values)) {
                Some(true) => Parent::Back,
                _ if !tables.has_parent(reached.reference, &values)? => Parent::Gone,
                Some(false) => Parent::Replaced,
                None => Parent::Back,
            };
            if reference.on_delete == OnDelete::Cascade {
                let values = catalog.referenced_values(reached.reference.child, &reached.row);
                removed.extend(values.map(|value| (value, parent == Parent::Back)));
            }
            rows.entry(key).or_default().push((reached, parent));
        }
        Ok(Self(rows))
    }

    pub(super) fn has(&self, key: &Key) -> bool {
        self.0.contains_key(key)
    }

    /// Takes back the cascade that has removed this row, if one has. Returns false if there is to be no
    /// edit: the row is as it was, or readers will set it aside, and then its values go into `gone`.
    pub(super) fn undo_cascade(
        &self,
        catalog: &Catalog,
        key: &Key,
        edit: &mut RowEdit,
        gone: &mut BTreeSet<Key>,
    ) -> bool {
        let last = self.0.get(key).and_then(|actions| actions.last());
        let Some(&(reached, parent)) = last.filter(|_| edit.new.is_none()) else {
            return true;
        };
        if parent == Parent::Back {
            edit.new = Some(reached.row.clone());
            // It may have another parent that has gone meanwhile.
            let mut whole = edit.clone();
            self.undo_nulling(catalog, &mut whole);
            return whole.old != whole.new;
        } else if parent == Parent::Gone
            && had_that_parent(catalog.reference(reached.reference), edit, reached)
        {
            gone.extend(
                edit.old
                    .iter()
                    .flat_map(|old| catalog.referenced_values(edit.table, old)),
            );
            return false;
        }
        true
    }

    /// Gives a row that stays the references that were nulled, unless the app has set them since.
    pub(super) fn undo_nulling(&self, catalog: &Catalog, edit: &mut RowEdit) {
        let key = edit
            .new
            .as_ref()
            .map(|row| Key::primary(&catalog.schema()[edit.table], row));
        let actions = key.and_then(|key| self.0.get(&key));
        for (index, &(reached, parent)) in actions
            .into_iter()
            .flat_map(|it| it.iter().rev().enumerate())
        {
            let reference = catalog.reference(reached.reference);
            if reference.on_delete == OnDelete::Cascade {
                // Any earlier one removed another row with this key, and so did this one if the app
                // has inserted the row since.
                match index == 0 && edit.new.as_ref() == Some(&reached.row) {
                    true => continue,
                    false => return,
                }
            }
            let is_derived = match parent {
                Parent::Back => true,
                Parent::Gone => had_that_parent(reference, edit, reached),
                Parent::Replaced => false,
            };
            if let Some(new) = edit.new.as_mut().filter(|_| is_derived)
                && reference.columns.iter().all(|&id| new[id].is_null())
            {
                for &id in &reference.columns {
                    new[id] = reached.row[id].clone();
                }
            }
        }
    }
}

/// Whether the row had this parent before the write. If not, it is the writer who has put it there, and
/// no reader can derive what became of it.
fn had_that_parent(reference: &Reference, edit: &RowEdit, reached: &Reached) -> bool {
    let parent = |row: &Row| {
        reference
            .values(row)
            .map(|it| Key::referenced(reference, &it))
    };
    edit.old
        .as_ref()
        .is_some_and(|old| parent(old) == parent(&reached.row))
}
