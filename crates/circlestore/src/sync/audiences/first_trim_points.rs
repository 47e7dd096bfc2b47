//! How far each circle's log had been trimmed when this device first had its rows.
//!
//! A log is trimmed on one user's word only while she is the circle's only member. A newcomer cannot check
//! that, and takes such a checkpoint. A device that loads a circle again can check it: since it has had the
//! rows, its own user has been a second member. So a relay cannot now claim to have trimmed for an earlier
//! checkpoint than it had then, nor for any that lacks a vouch if it had not trimmed at all.

use std::collections::BTreeMap;

use circlestore_protocol::{CircleId, Position};

use crate::{
    Result,
    storage::{Database, Sql},
};

const FIRST_TRIM_POINTS: &str = "first trim points";

fn all(database: &Database) -> Result<BTreeMap<CircleId, Position>> {
    Ok(database.get(FIRST_TRIM_POINTS)?.unwrap_or_default())
}

/// `None` unless the circle has been in view since its user last joined it.
pub(in crate::sync) fn of(database: &Database, circle: CircleId) -> Result<Option<Position>> {
    Ok(all(database)?.remove(&circle))
}

/// For a circle that leaves the view, to be loaded again.
pub(super) fn note(database: &Database, circle: CircleId, trimmed: Position) -> Result<()> {
    let mut all = all(database)?;
    all.entry(circle).or_insert(trimmed);
    database.put(FIRST_TRIM_POINTS, &all)
}

/// For a circle that the user has left. Someone can be alone in it before she is back.
pub(in crate::sync) fn forget_circle(database: &Database, circle: CircleId) -> Result<()> {
    let mut all = all(database)?;
    match all.remove(&circle) {
        Some(_) => database.put(FIRST_TRIM_POINTS, &all),
        None => Ok(()),
    }
}

/// For a device that leaves its log for a restored one, which has earlier trim points.
pub(in crate::sync) fn forget(database: &Database) -> Result<()> {
    database.forget(FIRST_TRIM_POINTS)
}
