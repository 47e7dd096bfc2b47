//! How a device reads the log while its user is [on hold](circlestore_protocol::StoreRoster::is_on_hold).
//!
//! It has the keys from before the revocation of her last device, and gets no others. Waiting for the store's next key
//! would keep her own circles from loading, so it passes over the store's later writes. Its rows then stay as they
//! were at the revocation. Every write that it folds in a circle is older than that, so each verdict is the true one.
//! Once the hold ends, it [reads the store again](rereading) behind those rows.

use circlestore_protocol::{Audience, Epoch, Position, Rosters};

use crate::{
    Result,
    storage::{Sql, WITHHELD},
    sync::{audiences::rereading, batch::Batch},
};

/// Whether it goes on without the store's keys that it lacks.
pub(in crate::sync) fn is_on_hold(batch: &Batch<'_>) -> bool {
    (batch.sync_state.rosters).is_on_hold(batch.identity.id(), Audience::Store, Rosters::NOW)
}

/// Whether the store's part at `position` is passed over. The first such part is recorded.
pub(super) fn passes_over(batch: &mut Batch<'_>, position: Position, epoch: Epoch) -> Result<bool> {
    if batch.sync_state.withheld.is_none()
        && is_on_hold(batch)
        && !batch.sync_state.can_decide(Audience::Store, epoch)
    {
        (batch.database).put(WITHHELD, &(Position(position.0 - 1), epoch))?;
        batch.sync_state.withheld = Some(epoch);
    }
    Ok(batch.sync_state.withheld.is_some())
}

/// Follows any news of the store's roster, in the same transaction. So no later write is ever folded into the old rows.
pub(super) fn read_again_if_over(batch: &mut Batch<'_>) -> Result<()> {
    if batch.sync_state.withheld.is_none() || is_on_hold(batch) || has_ended_on_hold(batch) {
        return Ok(());
    }
    rereading::begin(batch)
}

/// Whether the device was revoked while on hold. The hold is gone if its user is, but no key comes, and
/// reading the store again would only put off the device's erasure until its next connection.
fn has_ended_on_hold(batch: &Batch<'_>) -> bool {
    let (rosters, device) = (&batch.sync_state.rosters, batch.identity.id());
    let revoked_at = (rosters.store().principal(device)).and_then(|it| it.span.until);
    let was_on_hold = |at: Position| {
        rosters.is_on_hold(device, Audience::Store, Position(at.0.saturating_sub(1)))
    };
    revoked_at.is_some_and(was_on_hold) && !batch.sync_state.has_enrolled_successor(batch.database)
}
