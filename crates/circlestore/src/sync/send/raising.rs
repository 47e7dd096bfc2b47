//! Raising a store of an earlier format.
//!
//! This library writes only the newest format, so whichever device first finds its store in an earlier one raises it,
//! and sends nothing else until it has read the raise.

use circlestore_protocol::{Intent, Setting, StoreFormat};

use super::sealing::{Basis, sender_of};
use crate::Syncer;

pub(super) fn is_due(syncer: &Syncer) -> bool {
    syncer.sync_state.rosters.store().format() < StoreFormat::NEWEST
}

/// Sends the raise, unless one is on its way. If another device's gets there first, this one is refused as unchanged.
pub(super) fn send(syncer: &mut Syncer, basis: Basis) {
    if syncer.session.sender.pipeline.is_open() && !syncer.sync_state.is_changing_identity {
        let (sender, mut context) = sender_of(syncer);
        let raise = Intent::Set(Setting::Format(StoreFormat::NEWEST));
        let id = context.new_id();
        if let Err(reason) = sender.send_change(&mut context, basis, id, &raise) {
            tracing::debug!(?reason, "cannot raise the store's format yet");
        }
    }
}
