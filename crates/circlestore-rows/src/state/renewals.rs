//! The records of a circle's [deletions](super::deletions) that outlast the retention.
//!
//! - A reference that a delete in the store has nulled is kept while it stays NULL. The deleter may not have
//!   seen it, and nothing else has its value.
//! - A row that was [deleted after it was set aside](super::deleted_since) is kept while a conflict has it, or
//!   it would come back with that conflict.
//!
//! So there is at most one for each conflict, and one each time that a row's reference is nulled.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::RangeInclusive,
};

use circlestore_protocol::{Audience, Position};

use super::{
    deletions::{FORGOTTEN_AT_ONCE, OF_CIRCLES, reversals_within},
    position_at,
    tables::Tables,
};
use crate::{Error, Result, RowChange, Value, key::Key, schema::TableId};

/// Of the records from the rowid `first` that are about to be forgotten for a time outside `kept`, notes
/// those that are still needed again, at the end of their table.
pub(super) fn renew(
    tables: Tables<'_>,
    first: i64,
    kept: RangeInclusive<i64>,
    now: i64,
) -> Result<()> {
    // Most deleted rows are in a circle with no earlier conflict, and need not be read.
    let select = format!(
        "SELECT rowid, audience, position, ordinal FROM {OF_CIRCLES} AS d WHERE rowid < ? AND noted_at NOT BETWEEN ? AND ? \
         AND (change = 'update' OR EXISTS \
           (SELECT 1 FROM circlestore_conflicts AS c WHERE c.audience = d.audience AND c.position < d.position))"
    );
    let read = |row: &rusqlite::Row<'_>| -> Result<_> {
        let audience = row.get::<_, String>(1)?.parse();
        let audience = audience.map_err(|_| Error::Damaged("record of deleted rows"))?;
        Ok((row.get(0)?, audience, position_at(row, 2)?, row.get(3)?))
    };
    let due: Vec<(i64, Audience, Position, i64)> = (tables.connection().prepare_cached(&select)?)
        .query_and_then((first + FORGOTTEN_AT_ONCE, kept.start(), kept.end()), read)?
        .collect::<Result<_>>()?;

    let mut set_aside = BTreeMap::new();
    for (rowid, audience, position, ordinal) in due {
        let is_needed = match reversals_within(tables, audience, position, ordinal..=ordinal)?
            .pop()
            .flatten()
        {
            Some(RowChange::Update { table, key, values }) => {
                is_still_nulled(tables, audience, (table, key), &values)?
            }
            Some(change) => {
                let set_aside = match set_aside.entry(audience) {
                    Entry::Occupied(known) => known.into_mut(),
                    Entry::Vacant(new) => new.insert(tables.first_set_aside(audience)?),
                };
                let row = tables.inserted(audience, crate::schema::LATEST, change);
                let since = row.and_then(|(table, row)| set_aside.get(&Key::primary(table, &row)));
                since.is_some_and(|it| *it < position)
            }
            None => false,
        };
        if is_needed {
            let renew = format!(
                "UPDATE {OF_CIRCLES} SET noted_at = ?, rowid = (SELECT max(rowid) + 1 FROM {OF_CIRCLES}) WHERE rowid = ?"
            );
            tables
                .connection()
                .prepare_cached(&renew)?
                .execute((now, rowid))?;
        }
    }
    Ok(())
}

/// Whether the row is there, and has NULL where these values would make it reference the store.
fn is_still_nulled(
    tables: Tables<'_>,
    audience: Audience,
    (table, key): (TableId, Vec<Value>),
    values: &[(usize, Value)],
) -> Result<bool> {
    let table = &tables.catalog().schema()[table];
    let mut like = tables.catalog().blank_row(table, audience);
    (table.sent_key().zip(key)).for_each(|(id, value)| like[id] = value);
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
