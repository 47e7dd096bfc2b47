//! Whether a circle's state would still be sound if the store lost its latest writes.

use std::collections::{BTreeSet, HashSet};

use circlestore_protocol::{CircleId, Position};

use super::agenda::referenced_in_the_store;
use crate::{
    Result,
    schema::LATEST,
    state::{
        deletions::OF_CIRCLES,
        position_at,
        reference_history::{HistoryPage, ReferenceHistory, reference_history_start},
        sql,
        tables::Tables,
    },
};

/// Whether a write of the store after `cut` has migrated the circle, has deleted a row that it referenced, or has
/// inserted one that it references. Tentative writes must be undone.
pub(crate) fn is_tied_after(tables: Tables<'_>, circle: CircleId, cut: Position) -> Result<bool> {
    let migrations = tables.catalog().schema().migrations_between(cut, LATEST);
    if migrations.into_iter().next().is_some() || reference_history_start(tables)? > cut {
        return Ok(true);
    }
    let (mut born, mut deaths) = (HashSet::new(), BTreeSet::new());
    ReferenceHistory(tables.connection()).scan(cut, LATEST, |(position, _), page| match page {
        HistoryPage::Born(keys) => born.extend(keys),
        HistoryPage::Died { .. } | HistoryPage::Undone { .. } => deaths.extend([position]),
        HistoryPage::Remains(..)
        | HistoryPage::Reborn(_)
        | HistoryPage::Retired(_)
        | HistoryPage::Told(_)
        | HistoryPage::Succeeded(_) => {}
    })?;
    // A delete that reaches a circle sets rows aside or nulls references, and either leaves a record.
    let mut records = tables.connection().prepare_cached(&format!(
        "SELECT position FROM circlestore_conflicts WHERE audience = ?1 AND position > ?2
         UNION SELECT position FROM {OF_CIRCLES} WHERE audience = ?1 AND position > ?2"
    ))?;
    for position in records.query_map((circle.to_string(), sql(cut)), |row| position_at(row, 0))? {
        if deaths.contains(&position?) {
            return Ok(true);
        }
    }
    let referenced = match born.is_empty() {
        true => None,
        false => referenced_in_the_store(tables, circle, usize::MAX)?,
    };
    Ok(referenced.iter().flatten().any(|it| born.contains(it)))
}
