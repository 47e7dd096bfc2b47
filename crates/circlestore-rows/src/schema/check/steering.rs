//! Keeps a migration from changing what an older trigger passes from a circle to the store, or to
//! another circle.
//!
//! Such a trigger may publish a note only if it is marked as shared, or publish how many notes there
//! are. Its text can stay as it is while a migration marks every note, or sets aside those that have
//! some word in them. So the values and the rows that it goes by must stay too.

use std::collections::BTreeSet;

use crate::schema::{TableId, draft::DeclaredSchema, footprint::Footprint};

/// An older circle table in which the text that is being read changes what one kind of write goes by.
pub(super) fn steered_table(
    draft: &DeclaredSchema,
    before: &Footprint,
    now: &Footprint,
) -> Option<TableId> {
    if draft.only_sets_rules {
        return None;
    }
    let queried = match now.writes_the_store {
        true => &now.queried,
        false => now.searched_across_circles.as_ref()?,
    };
    let queried = with_ancestors(draft, queried);
    let rewrites = draft.rewrites.iter();
    let mut tables = rewrites
        .filter(|it| it.position == draft.position)
        .filter(|rewrite| {
            let table = &draft.tables[usize::from(rewrite.table.0)];
            let mut outputs = rewrite.conversion.iter().flat_map(|it| &it.outputs);
            let mut inputs = before.inputs.iter().filter(|it| it.0.0 == rewrite.table);
            let is_older_and_private = table.is_in_circles() && table.table.since < draft.position;
            is_older_and_private
                && (queried.contains(&rewrite.table)
                    || outputs.any(|it| before.inputs.contains_key(&(rewrite.table, it.column)))
                    || inputs.any(|(id, was)| now.inputs.get(id).is_some_and(|is| is != was)))
        });
    tables.next().map(|it| it.table)
}

/// The tables, and the circle tables that they reference. A row that is set aside takes its children
/// with it.
fn with_ancestors(draft: &DeclaredSchema, tables: &BTreeSet<TableId>) -> BTreeSet<TableId> {
    let (mut found, mut stack) = (BTreeSet::new(), Vec::from_iter(tables.iter().copied()));
    while let Some(id) = stack.pop() {
        let table = &draft.tables[usize::from(id.0)];
        if table.is_in_circles() && found.insert(id) {
            stack.extend(table.table.references.iter().map(|it| it.parent));
        }
    }
    found
}
