//! Updates that stand for a delete and an insert of one key.
//!
//! To other writes that is an update, since many apps edit a row by `REPLACE`. But if the write also takes the row's children,
//! an undo must not give them to a different row. So its part [lists](crate::Handovers::replaced) the update.
//!
//! Only the app's own statements show that such an update was no replacement. A restore or a retry lists them all.

use std::collections::BTreeSet;

use circlestore_protocol::Audience;

use super::{Draft, restore::key_of};
use crate::{
    key::Key,
    schema::LATEST,
    state::{catalog::Catalog, edit::RowEdit, tables::Tables},
};

/// The referenced values from which a write takes children, each with the children's audience.
pub(super) struct FormerParents<'a> {
    catalog: &'a Catalog,
    values: BTreeSet<(Audience, Key)>,
}

impl<'a> FormerParents<'a> {
    pub(super) fn by(catalog: &'a Catalog, edits: &[RowEdit]) -> Self {
        let updates = edits
            .iter()
            .filter(|it| it.old.is_some() && it.new.is_some());
        let updated = BTreeSet::from_iter(updates.map(|it| it.table));
        let mut values = BTreeSet::new();
        for edit in edits {
            let (table, Some(old)) = (&catalog.schema()[edit.table], &edit.old) else {
                continue;
            };
            for reference in &table.references {
                if updated.contains(&reference.parent)
                    && reference.holds_at(LATEST)
                    && edit.changes_any(&reference.columns)
                {
                    let parent = reference
                        .values(old)
                        .map(|it| Key::referenced(reference, &it));
                    values.extend(table.audience_of(old).zip(parent));
                }
            }
        }
        Self { catalog, values }
    }

    /// Lists the edit that the draft gets next, if it updates a parent in its children's audience.
    pub(super) fn mark(&self, edit: &RowEdit, draft: &mut Draft) {
        if let (Some(old), Some(_), false) = (&edit.old, &edit.new, self.values.is_empty())
            && let Some(audience) = self.catalog.schema()[edit.table].audience_of(old)
            && (self.catalog.referenced_values(edit.table, old))
                .any(|it| self.values.contains(&(audience, it)))
        {
            let part = draft.parts.entry(audience).or_default();
            (part.terms.additions.handovers.replaced).push(part.changes.len() as u32);
        }
    }
}

/// Leaves listed only the keys under which the app's statements have `inserted` a row.
pub(super) fn keep_only(tables: Tables<'_>, draft: &mut Draft, inserted: &[Key]) {
    let inserted = BTreeSet::from_iter(inserted);
    for (&audience, part) in &mut draft.parts {
        let key = |index: u32| key_of(tables, audience, &part.changes[index as usize]);
        (part.terms.additions.handovers.replaced).retain(|&it| inserted.contains(&key(it)));
    }
}
