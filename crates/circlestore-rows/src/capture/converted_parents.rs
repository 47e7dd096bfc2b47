//! Late writes whose references a migration converts.
//!
//! Readers know a key's [holder](crate::state::holders) by a hash of its table, columns and values, which no migration can follow.
//! So they would let a converted reference reach a row that has taken its parent's place. The writer can work out each name that
//! the parent has had between the migrations, and looks those up.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position, WriteId};

use super::restore::row_of;
use crate::{
    Loss, Result, RowChange,
    fold::parents_named,
    key::Key,
    schema::LATEST,
    state::{converting::Since, deletions::vacated::KeyHistory},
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

/// Refuses a change if a migration has given its parent another name, and that parent may have left before. `forms` has the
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
        if after.is_subset(&before) {
            continue;
        }
        for (home, value) in before.difference(&after) {
            let history = KeyHistory::new(tables, *home);
            let holder = history.holder(value.into())?;
            let is_in_doubt =
                holder.is_some_and(|it| it.is_unseen(seen) || it.forgotten_departure().is_some());
            let arrived_at = holder.unwrap_or_default().arrived_at;
            let left = history.first_vacated(value.into(), arrived_at.next())?;
            let is_a_write = |at| tables.catalog().schema().rewrites_at(at).next().is_none();
            if is_in_doubt || left.is_some_and(|it| it.at <= until && is_a_write(it.at)) {
                let why = "a migration has converted its reference to a row that was deleted";
                return Err(Loss::SchemaChanged.because(why));
            }
        }
    }
    Ok(())
}
