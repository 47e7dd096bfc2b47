//! Where a device's history and a resumed log part.

use circlestore_protocol::{Audience, Position};

use crate::{
    Result,
    storage::OwnWrites,
    sync::{batch::Batch, outcomes::expected_writes},
};

/// Where a device's history and a resumed log part.
#[derive(Debug, Clone, Copy)]
pub(in crate::sync) struct Parting {
    /// A position up to here means the same entry in both.
    pub shared: Position,
    /// The log has every entry up to here, of every audience. Later writes stay only up to their audience's cut.
    pub sure: Position,
    /// The log has the store's writes up to here.
    pub cut: Position,
}

/// A state that the device loads next may have fewer of its writes than it has counted, or more.
pub(super) fn forget_own_count(batch: &mut Batch<'_>, audience: Audience) -> Result<()> {
    if let Some((state, _)) = batch.checkpoint_state(audience) {
        state.own = OwnWrites::default();
    }
    expected_writes::lose_count(batch, audience)
}
