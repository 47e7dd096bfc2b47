//! Purging a circle that is too large to delete in place. It is a load that brings nothing in, and runs in a staging copy.

use circlestore_protocol::Position;

use super::size::SizeRule;
use crate::{
    Result,
    storage::missing_authors,
    sync::{batch::Batch, signal::Signal},
};

/// Holds back the block that ends at `through`, if it removes the user from circles that are
/// better purged in a staging copy. They then leave the view before the cursor moves on. A relay
/// ends a block before such a removal, so this one has no write to those circles.
pub(in crate::sync) fn hold_block_for_purge(
    batch: &mut Batch<'_>,
    size_rule: SizeRule,
    through: Position,
) -> Result<bool> {
    if batch.sync_state.unsettled.is_none() || batch.session.are_rosters_incomplete() {
        return Ok(false);
    }
    let left = batch
        .sync_state
        .circles_left_by(batch.identity.id(), through);
    // The verdicts on the device's last writes there need the rows.
    if left.is_empty()
        || left
            .iter()
            .any(|it| batch.database.outbox().awaits_verdict_in(*it))
    {
        return Ok(false);
    }

    for circle in &left {
        if missing_authors::are_in_view(batch.database, (*circle).into())? {
            return Ok(false);
        }
    }

    let limit = size_rule.rows_to_erase_in_place(batch.database)?;
    if limit == u64::MAX || batch.database.rows().count_rows_in(&left, limit + 1)? <= limit {
        return Ok(false);
    }
    batch.signals.push(Signal::PurgeDue(left));
    batch.signals.push(Signal::BlocksMustWait);
    Ok(true)
}
