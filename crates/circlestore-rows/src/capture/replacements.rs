//! Rows that one write deletes, and in whose place it inserts a different one.
//!
//! Their net change is an update. But they are two rows, as they would be after two writes, so the key is
//! [handed over](crate::Handovers) to itself and passes. Many apps edit a row by `REPLACE`, so that counts only if the write
//! also takes one of the row's children. Nor does a key pass that is the row's own UUID, or whose table merges inserts.

use std::collections::BTreeSet;

use circlestore_protocol::Audience;

use super::{cascades, meaning::Rekeyed, retried_keys::Edits};
use crate::{
    Error, Result,
    key::Key,
    schema::LATEST,
    state::{
        catalog::Catalog, deletions::vacated::has_its_own_uuid, edit::RowEdit, tables::Tables,
    },
};

/// The primary key of an update whose two sides can be two rows.
fn key_of_two_rows(catalog: &Catalog, edit: &RowEdit) -> Option<Key> {
    let (table, old) = (&catalog.schema()[edit.table], edit.old.as_ref()?);
    let differs =
        edit.new.is_some() && edit.changes_any(&Vec::from_iter(table.changeable_columns(LATEST)));
    (differs && !table.merges_inserts && !has_its_own_uuid(table, old))
        .then(|| Key::primary(table, old))
}

/// The referenced values from which the edits take children, each with the children's audience.
fn former_parents(catalog: &Catalog, edits: &[RowEdit]) -> BTreeSet<(Audience, Key)> {
    let mut values = BTreeSet::new();
    for edit in edits {
        let (table, Some(old)) = (&catalog.schema()[edit.table], &edit.old) else {
            continue;
        };
        for reference in &table.references {
            if reference.holds_at(LATEST) && edit.changes_any(&reference.columns) {
                let parent = (reference.values(old)).map(|it| Key::referenced(reference, &it));
                values.extend(table.audience_of(old).zip(parent));
            }
        }
    }
    values
}

impl Rekeyed {
    /// Adds the keys to which the app's statements have brought a new row: after an earlier statement had `freed` them, or by `REPLACE`.
    pub(super) fn add_replaced(
        &mut self,
        catalog: &Catalog,
        edits: &[RowEdit],
        (freed, by_replace): (&BTreeSet<Key>, &BTreeSet<Key>),
    ) {
        if freed.is_empty() && by_replace.is_empty() {
            return;
        }
        let (updated, parents) = (self.keys(), std::cell::OnceCell::new());
        // What the store's part says must not depend on a circle's rows.
        let loses_a_child = |edit: &RowEdit| {
            let parents = parents.get_or_init(|| former_parents(catalog, edits));
            edit.old.as_ref().is_some_and(|old| {
                let audience = catalog.schema()[edit.table].audience_of(old);
                (catalog.referenced_values(edit.table, old))
                    .any(|it| audience.is_some_and(|audience| parents.contains(&(audience, it))))
            })
        };
        let replaced = Vec::from_iter(edits.iter().filter_map(|edit| {
            key_of_two_rows(catalog, edit).filter(|key| {
                !updated.contains(key)
                    && (freed.contains(key) || by_replace.contains(key) && loses_a_child(edit))
            })
        }));
        (self.0).extend(replaced.into_iter().map(|it| (it.clone(), it)));
    }

    /// The same for a restore or a retry, which has `freed` these keys and then made its inserts. It cannot tell a child that has come
    /// since from one that its author had inserted again, and so fails if there is either.
    pub(super) fn add_replaced_again(
        &mut self,
        tables: Tables<'_>,
        edits: &Edits,
        freed: Vec<Key>,
    ) -> Result<()> {
        let (catalog, schema) = (tables.catalog(), tables.catalog().schema());
        let updated = self.keys();
        let replaced = (freed.iter().filter(|it| !updated.contains(it)))
            .filter_map(|it| key_of_two_rows(catalog, &edits[it]));
        for key in Vec::from_iter(replaced) {
            let table = key.table(schema);
            if let Some(old) = &edits[&key].old
                && let Some(audience) = table.audience_of(old)
                && !(cascades::children(tables, table, old, audience)?.iter())
                    .all(|(id, it)| edits.contains_key(&Key::primary(&schema[id.child], it)))
            {
                return Err(Error::CannotRestore(
                    "it puts a new row in the place of one that has children; make the change again",
                ));
            }
            self.0.push((key.clone(), key));
        }
        Ok(())
    }
}
