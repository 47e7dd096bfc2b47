//! The numbers that this device's ids had in a circle when it left the view.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{AuthorSequences, CircleId, Position, SequenceNumbers, WriteId};

use crate::{
    Result,
    storage::{Database, Sql},
    sync::{
        batch::Batch,
        state::tally::{self, CUT_OFF_AT},
    },
};

/// Each tally as it was when its circle left the view.
pub(in crate::sync) const RECORD: &str = "own ids in hidden circles";

type Kept = BTreeMap<CircleId, (Position, AuthorSequences, BTreeSet<WriteId>)>;

pub(in crate::sync) fn kept(database: &Database) -> Result<Kept> {
    Ok(database.get(RECORD)?.unwrap_or_default())
}

/// An id's numbers when the circle left the view, and the time up to which their writes may be in the outbox.
pub(super) fn last_in_view(
    database: &Database,
    circle: CircleId,
    author: Position,
) -> Result<(SequenceNumbers, u64)> {
    let (_, numbers, logged) = kept(database)?.remove(&circle).unwrap_or_default();
    let times = logged.into_iter().map(|id| database.time_of_write(id));
    Ok((numbers.of(author), times.max().unwrap_or(0)))
}

/// The circle is back in view, or has been purged.
pub(in crate::sync) fn forget_tally(batch: &mut Batch<'_>, circle: CircleId) -> Result<()> {
    batch.sync_state.tallies.remove(&circle);
    let mut times = tally::cut_off_at(batch.database)?;
    if times.remove(&circle).is_some() {
        batch.database.put(CUT_OFF_AT, &times)?;
    }
    let mut kept = kept(batch.database)?;
    match kept.remove(&circle) {
        None => Ok(()),
        Some(_) if kept.is_empty() => batch.database.forget(RECORD),
        Some(_) => batch.database.put(RECORD, &kept),
    }
}

/// The device leaves the log in which the tallies were counted.
pub(in crate::sync) fn forget_tallies(batch: &mut Batch<'_>) -> Result<()> {
    batch.sync_state.tallies.clear();
    batch.database.forget(RECORD)
}
