//! Raising a store of an earlier format.
//!
//! This library writes only the newest format, so whichever device first finds its store in an earlier one raises it,
//! and sends nothing else until it has read the raise.

use circlestore_protocol::{Intent, Setting, StoreFormat};

use super::{
    context::{Basis, SendContext},
    sender::Sender,
};
use crate::sync::replica::Replica;

pub(super) fn is_due(replica: &Replica) -> bool {
    replica.sync_state.rosters.store().format() < StoreFormat::NEWEST
}

/// Sends the raise, unless one is on its way. If another device's gets there first, this one is refused as unchanged.
pub(super) fn send(sender: &mut Sender, replica: &mut Replica, basis: Basis) {
    if sender.pipeline.is_open() && !replica.sync_state.is_changing_identity {
        let mut context = SendContext::of(replica);
        let raise = Intent::Set(Setting::Format(StoreFormat::NEWEST));
        let id = context.new_id();
        if let Err(reason) = sender.send_change(&mut context, basis, id, &raise) {
            tracing::debug!(?reason, "cannot raise the store's format yet");
        }
    }
}
