//! The ids that the store's roster has forgotten, at the snapshots that this device has read.
//!
//! After a restore, a device puts out again whomever its roster may have forgotten. With these ids it need not
//! take a newcomer for one of them.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, DeviceId, Position, Rosters, SnapshotTerms};

use crate::{
    Result,
    storage::{Database, Sql},
};

const RECORD: &str = "forgotten ids";
/// The list starts again once it is longer than this.
const MOST_IDS: usize = 4096;

/// Two horizons, and the ids that were forgotten between them.
type Forgotten = (Position, Position, BTreeSet<DeviceId>);

/// The list that ends at this horizon. It is empty if the device has passed over a snapshot since the last it read.
pub(super) fn up_to(database: &Database, horizon: Position) -> Result<Forgotten> {
    let list = database.get::<Forgotten>(RECORD)?;
    let list = list.filter(|(_, until, ids)| *until == horizon && ids.len() <= MOST_IDS);
    Ok(list.unwrap_or((horizon, horizon, BTreeSet::new())))
}

/// Follows a snapshot of the store's roster, whose horizon had been `before`.
pub(in crate::sync) fn note_snapshot(
    database: &Database,
    before: Position,
    terms: &SnapshotTerms,
) -> Result<()> {
    let (since, _, mut ids) = up_to(database, before)?;
    ids.extend(&terms.forgets);
    database.put(RECORD, &(since, terms.horizon, ids))
}

/// For a device that passes over a snapshot, or leaves its log.
pub(in crate::sync) fn clear(database: &Database) -> Result<()> {
    database.forget(RECORD)
}

/// The positions at which `restored` has enrolled, since its restart, those whom `former` has certainly not forgotten.
pub(super) fn never_known(
    database: &Database,
    former: &Rosters,
    restored: &Rosters,
) -> Result<Vec<Position>> {
    let known = former.restarts().all();
    let mut restarts = restored.restarts().all().iter();
    let Some(restart) = restarts.find(|it| known.iter().all(|known| known.id != it.id)) else {
        return Ok(Vec::new());
    };
    let (since, _, ids) = up_to(database, former.horizon(Audience::Store))?;
    let enrolments = || (restored.store().principals()).map(|(id, it)| (id, it.span.from));
    // The list must cover all the lost part. An enrolment that both logs have is from before that.
    let covers_it = enrolments()
        .any(|(id, at)| (since..restart.position).contains(&at) && former.enrolment(id) == at);
    let new =
        enrolments().filter(|(id, at)| covers_it && *at > restart.position && !ids.contains(id));
    Ok(new.map(|(_, at)| at).collect())
}
