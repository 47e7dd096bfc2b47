//! The rows of a circle that the user was taken out of only because a restored log lacked its end.
//!
//! A removal fails with `WouldDestroy` unless another member stays. On a restored log those who stay may have
//! been out already, in the part that was lost. The removed user's device can then have the last copy of the
//! circle's rows. It loses the circle and its keys as usual, but lists the rows in `circlestore_voided_rows`.
//!
//! So it does if the lost part had let her in again, and that add never comes back. Only she may have her lost writes.

use std::collections::BTreeSet;

use circlestore_protocol::{CircleId, CircleRoster, Position, Restart, Rosters, StoreRoster};

use super::recovery::Recovery;
use crate::{
    Result,
    storage::{Database, Sql, held_over},
    sync::receive::batch::ReceiveBatch,
};

/// The record of the user's membership periods that are her last in a restored log, although she had been removed
/// and added again since. Each is given by its circle and its start.
pub(super) const OUTLIVED: &str = "outlived periods";
type Outlived = BTreeSet<(CircleId, Position)>;

/// Notes those periods, as the device leaves `former` for `restored`.
pub(super) fn note_rewind(database: &Database, former: &Rosters, restored: &Rosters) -> Result<()> {
    let Some(user) = database.progress().user else {
        return Ok(());
    };
    let mut outlived: Outlived = database.get(OUTLIVED)?.unwrap_or_default();
    for (id, circle) in former.circles() {
        let last = restored.circle(id).and_then(|it| it.periods(user).last());
        // One period follows another at once where she has shown a pass, or has been confirmed.
        let mut before_a_gap = (circle.periods(user).windows(2))
            .filter(|it| it[0].until < Some(it[1].from))
            .map(|it| it[0].from);
        let start = last.map(|it| it.from);
        outlived.extend(
            before_a_gap
                .find(|it| Some(*it) == start)
                .map(|it| (id, it)),
        );
    }
    database.put(OUTLIVED, &outlived)
}

/// Whether the device may have the last copy of rows of a circle that it is about to purge.
pub(in crate::sync) fn is_here(batch: &ReceiveBatch<'_>, id: CircleId) -> Result<bool> {
    let (rosters, recovery) = (&batch.sync_state.rosters, &batch.sync_state.recovery);
    let Some((circle, user)) = rosters.circle(id).zip(batch.database.progress().user) else {
        return Ok(false);
    };
    let last = circle.periods(user).last();
    let Some((start, left)) = last.and_then(|it| Some((it.from, it.until?))) else {
        return Ok(false);
    };
    // A circle that is not held is purged only once the device has stopped waiting for the add.
    if !batch.sync_state.held.contains_key(&id) && recovery.has_former_rows(id.into()) {
        let outlived: Outlived = batch.database.get(OUTLIVED)?.unwrap_or_default();
        if outlived.contains(&(id, start)) {
            return Ok(true);
        }
    }
    let mut restarts = rosters.restarts().all().iter();
    Ok(
        restarts.any(|it| left < it.position && has_emptied(rosters.store(), circle, it))
            || has_only_the_absent(rosters, recovery, id, left),
    )
}

/// Whether the store has revoked or replaced a circle's last members during a restart.
fn has_emptied(store: &StoreRoster, circle: &CircleRoster, restart: &Restart) -> bool {
    let has_members = |at| circle.members(store, at).next().is_some();
    // An admin's device also sees removals after its own. One that takes the last member was meant to.
    let mut stayed = circle.members(store, restart.position);
    stayed.any(|user| circle.listed(Rosters::NOW).any(|it| it == user))
        && !has_members(restart.until.unwrap_or(Rosters::NOW))
        && circle.is_deserted(store)
}

/// Whether a circle's members at a position were all out of it in the history that the device has left.
fn has_only_the_absent(rosters: &Rosters, recovery: &Recovery, id: CircleId, at: Position) -> bool {
    let Some((rewind, circle)) = recovery.latest().zip(rosters.circle(id)) else {
        return false;
    };
    let mut members = circle.members(rosters.store(), at).peekable();
    members.peek().is_some() && members.all(|it| rewind.absent.was_out(rosters, id, it))
}

/// Lists all that the device has of a circle as voided. Tentative writes must be undone.
pub(in crate::sync) fn keep(batch: &mut ReceiveBatch<'_>, circle: CircleId) -> Result<()> {
    tracing::warn!(%circle, "no other member may have this circle's rows, so they are listed as voided");
    let (database, audience) = (&*batch.database, circle.into());
    held_over::keep(database, audience, database.progress().data.position)?;
    if batch.sync_state.recovery.has_former_rows(audience) {
        held_over::keep_unreturned(database, audience)?;
    }
    held_over::void_all(database, audience)
}
