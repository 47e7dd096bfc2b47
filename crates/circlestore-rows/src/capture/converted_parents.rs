//! Late writes whose references a migration converts.
//!
//! Readers know a key's [holder](crate::state::holders) by a hash of its table, columns and values, which no migration can follow.
//! So they would let a converted reference reach a row that has taken its parent's place. The writer can work out each name that
//! the parent has had between the migrations, and looks those up.

use std::{collections::BTreeSet, ops::RangeInclusive};

use circlestore_protocol::{Audience, Position, WriteId};

use super::restore::row_of;
use crate::{
    Loss, Result, RowChange,
    key::Key,
    schema::{ColumnId, Conversion, LATEST, Schema, SideEffectKind, Table, TableId},
    state::{
        catalog::Catalog, converting::Since, deletions::vacated::KeyHistory, parents::parents_named,
    },
};

/// The schema that each missed migration has met: from the position of the one before it, up to its own.
pub(super) fn stages(since: Since<'_>) -> impl Iterator<Item = Since<'_>> {
    let (schema, seen) = (since.tables.catalog().schema(), since.seen);
    let positions: BTreeSet<_> = match since.audience {
        Audience::Store => (schema.rewrites().iter().skip(seen as usize))
            .map(|it| it.position)
            .collect(),
        // A circle's part does not count the others, so its author may have seen them.
        Audience::Circle(_) => schema
            .rewrites_missed(seen, LATEST)
            .map(|it| it.1.position)
            .collect(),
    };
    positions.into_iter().map(move |it| Since {
        now: Position(it.0 - 1),
        ..since
    })
}

/// Refuses a change if a migration has given its parent another name, and that parent may have been deleted by then. `forms` has the
/// change as of the end of each [stage](stages), and last as it is now. Its author had `seen` these writes pass keys.
pub(super) fn check(
    since: Since<'_>,
    seen: &BTreeSet<WriteId>,
    forms: &[(Position, RowChange)],
) -> Result<()> {
    let Since {
        tables, audience, ..
    } = since;
    let parents = |(at, change): &(Position, RowChange)| -> BTreeSet<(Audience, Key)> {
        parents_named(row_of(tables, audience, change), change, (audience, *at))
    };
    debug_assert!(forms.last().is_some_and(|it| it.0 == LATEST));
    for (before, after) in forms.iter().zip(&forms[1..]) {
        let (until, before, after) = (before.0, parents(before), parents(after));
        let (catalog, migration) = (tables.catalog(), until.next());
        let is_renamed = |parent: &&(Audience, Key)| {
            !after.is_subset(&before) && !after.contains(*parent)
                || converts_a_referenced_value(
                    catalog,
                    parent.1.table(catalog.schema()).id,
                    migration..=migration,
                )
        };
        for (home, value) in before.iter().filter(is_renamed) {
            let history = KeyHistory::new(tables, *home);
            let holder = history.holder(value.into())?;
            let is_in_doubt =
                holder.is_some_and(|it| it.is_unseen(seen) || it.forgotten_departure().is_some());
            let arrived_at = holder.unwrap_or_default().arrived_at;
            let left = history.first_vacated(value.into(), arrived_at.next())?;
            let is_a_delete = |at| {
                at <= migration
                    && !only_changes_keys(catalog.schema(), value.table(catalog.schema()), at)
            };
            if is_in_doubt || left.is_some_and(|it| is_a_delete(it.at)) {
                let why = "a migration has converted its reference to a row that was deleted";
                return Err(Loss::SchemaChanged.because(why));
            }
        }
    }
    Ok(())
}

/// Whether a migration at one of these positions may give a row of the table a referenced value that another row has had.
pub(super) fn converts_a_referenced_value(
    catalog: &Catalog,
    table: TableId,
    at: RangeInclusive<Position>,
) -> bool {
    let mut columns = (catalog.referenced_keys(table).iter()).flat_map(|it| &it.columns);
    columns.any(|key| assigns(catalog.schema(), (table, key.column), &at))
}

fn assigns(
    schema: &Schema,
    (table, column): (TableId, ColumnId),
    at: &RangeInclusive<Position>,
) -> bool {
    let rewrites =
        (schema.rewrites().iter()).filter(|it| it.table == table && at.contains(&it.position));
    let mut outputs = rewrites
        .flat_map(|it| &it.conversion)
        .flat_map(|it| &it.outputs);
    let mut effects =
        (schema.side_effects().iter()).filter(|it| it.table == table && at.contains(&it.position));
    outputs.any(|it| it.column == column && !it.only_fills)
        || effects.any(|it| matches!(&it.kind, SideEffectKind::Assigned(_, columns) if columns.contains(&column)))
}

/// Whether the entry at this position is a migration that gives the table's rows other primary keys, and deletes none.
/// Each of them leaves its key there, and is still the same row.
fn only_changes_keys(schema: &Schema, table: &Table, at: Position) -> bool {
    let changes_keys = table.past.dropped == Some(at)
        || (table.primary_key.iter()).any(|it| assigns(schema, (table.id, it.column), &(at..=at)));
    let filters = |it: &Conversion| it.stages.iter().any(|it| it.filter.is_some());
    let mut conversions =
        (schema.rewrites_at(at).filter(|it| it.table == table.id)).flat_map(|it| &it.conversion);
    let mut effects =
        (schema.side_effects().iter()).filter(|it| (it.table, it.position) == (table.id, at));
    changes_keys
        && !conversions.any(filters)
        && !effects.any(|it| match &it.kind {
            SideEffectKind::Copied { conversion, .. } => filters(conversion),
            kind => matches!(kind, SideEffectKind::Emptied | SideEffectKind::Sifted),
        })
}
