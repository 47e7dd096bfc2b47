//! The records of [deletions](super::deletions) that outlast the retention.
//!
//! - A circle's reference that a delete in the store has nulled is kept while it stays NULL. The deleter may not
//!   have seen it, and nothing else has its value.
//! - A row that was [deleted after it was set aside](super::deleted_since) is kept while a conflict has it, or
//!   it would come back with that conflict.
//! - What a write deleted in the store is kept while it has rows set aside, if one of those deleted rows may have
//!   been too large for [their conflicts](super::deleted_parents). So is such a row from a circle's checkpoint.
//! - That one of those [has come back](super::returns) is kept for as long as it is, or it would come back again.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::RangeInclusive,
};

use circlestore_protocol::{Audience, Position};

use super::{
    deleted_parents::LARGE_BYTES,
    deletions::{
        CLAIMED, DELETE, FORGOTTEN_AT_ONCE, MISSED, OF_CIRCLES, OF_THE_STORE, PARENT, RELINKED,
        RETURNED, UPDATE, reversals_within,
    },
    position_at,
    tables::Tables,
};
use crate::{
    Error, Result, RowChange, Value,
    key::Key,
    schema::{LATEST, TableId},
};

/// The records that are about to be forgotten, given [`Due`] as parameters.
const DUE: &str = "rowid < ?1 AND noted_at NOT BETWEEN ?2 AND ?3";
type Due = (i64, i64, i64);

/// What undecided writes may hide.
pub(crate) enum Covered {
    /// The row with this primary key.
    Row(Key),
    Conflicts,
}

/// Takes off the undecided writes that have changed it.
pub(crate) type Uncover<'a> = &'a dyn Fn(Covered) -> Result<()>;

/// Of a table's records from the rowid `first` that are about to be forgotten for a time outside `kept`, notes
/// those that are still needed again, at its end.
pub(super) fn renew(
    tables: Tables<'_>,
    name: &str,
    first: i64,
    kept: RangeInclusive<i64>,
    now: i64,
    uncover: Uncover<'_>,
) -> Result<()> {
    // An undecided restore or dismissal hides conflicts, and may yet lose.
    uncover(Covered::Conflicts)?;
    let due = (first + FORGOTTEN_AT_ONCE, *kept.start(), *kept.end());
    // The store's get negative ordinals, which checkpoints leave out. Outsiders would learn of a circle's conflict.
    let (needed, ordinal) = match name {
        OF_THE_STORE => (needed_in_the_store(tables, due)?, "min(ordinal, ~ordinal)"),
        _ => (needed_in_circles(tables, due, uncover)?, "ordinal"),
    };
    let renew = format!(
        "UPDATE OR REPLACE {name} SET noted_at = ?, ordinal = {ordinal}, rowid = (SELECT max(rowid) + 1 FROM {name}) WHERE rowid = ?"
    );
    let renew_all = |rowids: Vec<i64>| -> Result<()> {
        for rowid in rowids {
            (tables.connection().prepare_cached(&renew)?).execute((now, rowid))?;
        }
        Ok(())
    };
    renew_all(needed)?;
    renew_all(needed_returns(tables, name, due)?)
}

/// The records of what has come back that repeat an earlier record which stays. They keep no content longer.
fn needed_returns(tables: Tables<'_>, name: &str, due: Due) -> Result<Vec<i64>> {
    let select = format!(
        "WITH due AS MATERIALIZED (
           SELECT rowid AS id, audience, position, table_name, content FROM {name}
           WHERE {DUE} AND change IN ('{RETURNED}', '{RELINKED}')),
         staying AS MATERIALIZED (
           SELECT audience, position, table_name, content FROM {name}
           WHERE audience IN (SELECT audience FROM due) AND position < (SELECT max(position) FROM due)
             AND noted_at BETWEEN ?2 AND ?3 AND change IN ('{DELETE}', '{UPDATE}'))
         SELECT DISTINCT id FROM due JOIN staying USING (audience, table_name, content)
         WHERE staying.position < due.position"
    );
    let mut select = tables.connection().prepare_cached(&select)?;
    Ok(select
        .query_map(due, |row| row.get(0))?
        .collect::<Result<_, _>>()?)
}

fn needed_in_the_store(tables: Tables<'_>, due: Due) -> Result<Vec<i64>> {
    let (store, large) = (Audience::Store, LARGE_BYTES);
    let select = format!(
        "WITH large AS MATERIALIZED (
           SELECT position FROM (SELECT DISTINCT position FROM {OF_THE_STORE} WHERE {DUE}) AS due
           WHERE EXISTS (SELECT 1 FROM {OF_THE_STORE}
             WHERE audience = '{store}' AND position = due.position AND octet_length(content) > {large})),
         needed AS MATERIALIZED (
           SELECT position FROM large WHERE EXISTS
             (SELECT 1 FROM circlestore_conflicts WHERE position = large.position AND error = 'ParentDeleted'))
         SELECT rowid FROM {OF_THE_STORE} WHERE {DUE} AND position IN needed"
    );
    let mut select = tables.connection().prepare_cached(&select)?;
    Ok(select
        .query_map(due, |row| row.get(0))?
        .collect::<Result<_, _>>()?)
}

fn needed_in_circles(tables: Tables<'_>, due: Due, uncover: Uncover<'_>) -> Result<Vec<i64>> {
    let audience_at = |row: &rusqlite::Row<'_>, index: usize| -> Result<Audience> {
        let audience = row.get::<_, String>(index)?.parse();
        audience.map_err(|_| Error::Damaged("record of deleted rows"))
    };
    let select = format!(
        "SELECT DISTINCT audience FROM {OF_CIRCLES} NOT INDEXED WHERE {DUE} AND change = '{MISSED}'"
    );
    let unsearched: Vec<_> = (tables.connection().prepare_cached(&select)?)
        .query_and_then(due, |row| audience_at(row, 0))?
        .collect::<Result<_>>()?;
    (unsearched.into_iter()).try_for_each(|it| tables.complete_searches(it))?;

    let select = format!(
        "SELECT rowid FROM {OF_CIRCLES} AS d WHERE {DUE} AND change = '{PARENT}' AND EXISTS \
           (SELECT 1 FROM circlestore_conflicts AS c WHERE c.audience = d.audience AND c.position = d.position)"
    );
    let mut needed: Vec<i64> = (tables.connection().prepare_cached(&select)?)
        .query_map(due, |row| row.get(0))?
        .collect::<Result<_, _>>()?;

    // Most deleted rows are in a circle with no earlier conflict, and need not be read.
    let select = format!(
        "SELECT rowid, audience, position, ordinal FROM {OF_CIRCLES} AS d WHERE {DUE} \
         AND (change = 'update' OR EXISTS \
           (SELECT 1 FROM circlestore_conflicts AS c WHERE c.audience = d.audience AND c.position < d.position))"
    );
    let read = |row: &rusqlite::Row<'_>| -> Result<_> {
        Ok((
            row.get(0)?,
            audience_at(row, 1)?,
            position_at(row, 2)?,
            row.get(3)?,
        ))
    };
    let due: Vec<(i64, Audience, Position, i64)> = (tables.connection().prepare_cached(&select)?)
        .query_and_then(due, read)?
        .collect::<Result<_>>()?;

    let mut set_aside = BTreeMap::new();
    for (rowid, audience, position, ordinal) in due {
        let kinds = [DELETE, UPDATE, CLAIMED];
        let mut changes = reversals_within(tables, audience, position, ordinal..=ordinal, &kinds)?;
        let is_needed = match changes.pop().flatten() {
            Some(RowChange::Update { table, key, values }) => {
                is_still_nulled(tables, audience, (table, key), &values, uncover)?
            }
            Some(change) => {
                let set_aside = match set_aside.entry(audience) {
                    Entry::Occupied(known) => known.into_mut(),
                    Entry::Vacant(new) => {
                        new.insert(tables.newest_set_aside(audience, LATEST, i64::MAX)?)
                    }
                };
                let row = tables.inserted(audience, LATEST, change);
                row.is_some_and(|(table, row)| set_aside.had(table, &row, position))
            }
            None => false,
        };
        needed.extend(is_needed.then_some(rowid));
    }
    Ok(needed)
}

/// Whether the row is there, and has NULL where these values would make it reference the store.
fn is_still_nulled(
    tables: Tables<'_>,
    audience: Audience,
    (table, key): (TableId, Vec<Value>),
    values: &[(usize, Value)],
    uncover: Uncover<'_>,
) -> Result<bool> {
    let table = &tables.catalog().schema()[table];
    let mut like = tables.catalog().blank_row(table, audience);
    (table.sent_key().zip(key)).for_each(|(id, value)| like[id] = value);
    uncover(Covered::Row(Key::primary(table, &like)))?;
    let Some(row) = tables.row(table, &like)? else {
        return Ok(false);
    };
    let mut relinked = row.clone();
    (values.iter()).for_each(|(id, value)| relinked[*id] = value.clone());
    Ok(table.references.iter().any(|it| {
        it.values(&row).is_none()
            && it.values(&relinked).is_some()
            && it.parent_audience(&relinked, audience) == Some(Audience::Store)
    }))
}
