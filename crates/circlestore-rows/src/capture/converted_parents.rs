//! Late writes whose references a migration converts.
//!
//! Readers know a key's [holder](crate::state::holders) by a hash, which no conversion can follow. So they would let a converted
//! reference reach a row that has taken its parent's value. The writer still has the value as it was, and looks that up.

use std::collections::BTreeSet;

use circlestore_protocol::{Position, WriteId};

use super::restore::row_of;
use crate::{
    Loss, Result, RowChange,
    fold::parents_named,
    schema::LATEST,
    state::{converting::Since, deletions::vacated::KeyHistory},
};

/// Refuses a `converted` change that names a parent in another way than the `original`, if that parent may have left
/// before the migrations. Its author had `seen` these writes pass keys.
pub(super) fn check(
    since: Since<'_>,
    seen: &BTreeSet<WriteId>,
    (original, converted): (&RowChange, &RowChange),
) -> Result<()> {
    let Since {
        tables, audience, ..
    } = since;
    let mut missed = (tables
        .catalog()
        .schema()
        .rewrites_missed(since.seen, LATEST))
    .map(|it| it.1.position);
    let Some(first) = missed.next() else {
        return Ok(());
    };
    let last = missed.last().unwrap_or(first);
    let parents = |change, at| {
        let (table, row) = row_of(tables, audience, change);
        parents_named((table, row), change, (audience, at))
    };
    let (before, after) = (
        parents(original, Position(first.0 - 1)),
        parents(converted, LATEST),
    );
    if after.is_subset(&before) {
        return Ok(());
    }
    for (home, value) in before.difference(&after) {
        let history = KeyHistory::new(tables, *home);
        let holder = history.holder(value.into())?;
        let is_in_doubt =
            holder.is_some_and(|it| it.is_unseen(seen) || it.forgotten_departure().is_some());
        let arrived_at = holder.unwrap_or_default().arrived_at;
        let left = history.first_vacated(value.into(), arrived_at.next())?;
        let is_a_write = |at| tables.catalog().schema().rewrites_at(at).next().is_none();
        if is_in_doubt || left.is_some_and(|it| it.at < last && is_a_write(it.at)) {
            let why = "a migration has converted its reference to a row that was deleted";
            return Err(Loss::SchemaChanged.because(why));
        }
    }
    Ok(())
}
