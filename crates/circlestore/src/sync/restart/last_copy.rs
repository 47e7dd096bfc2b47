//! The rows of a circle that the user was taken out of only because a restored log lacked its end.
//!
//! A removal fails with `WouldDestroy` unless another member stays. On a restored log those who stay may have
//! been out already, in the part that was lost. The removed user's device can then have the last copy of the
//! circle's rows. It loses the circle and its keys as usual, but lists the rows in `circlestore_voided_rows`.

use circlestore_protocol::{CircleId, CircleRoster, Position, Restart, Rosters, StoreRoster};

use super::recovery::Recovery;
use crate::{Result, storage::held_over, sync::receive::batch::ReceiveBatch};

/// Whether all the members who stayed when the user left a circle have turned out not to be members.
pub(in crate::sync) fn is_here(batch: &ReceiveBatch<'_>, id: CircleId) -> bool {
    let (rosters, recovery) = (&batch.sync_state.rosters, &batch.sync_state.recovery);
    let Some((circle, user)) = rosters.circle(id).zip(batch.database.progress().user) else {
        return false;
    };
    let Some(left) = circle.periods(user).last().and_then(|it| it.until) else {
        return false;
    };
    let mut restarts = rosters.restarts().all().iter();
    restarts.any(|it| left < it.position && has_emptied(rosters.store(), circle, it))
        || has_only_the_absent(rosters, recovery, id, left)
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
