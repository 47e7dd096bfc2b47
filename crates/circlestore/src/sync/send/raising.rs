//! Raising a store of an earlier format.
//!
//! This library writes only the newest format, so whichever device first finds its store in an earlier one raises it,
//! and sends nothing else until it has read the raise.

use circlestore_protocol::{Audience, Intent, Rosters, Setting, StoreFormat};

use super::{outbound, sender::Basis};
use crate::{Result, Syncer};

pub(super) fn is_due(syncer: &Syncer) -> bool {
    syncer.sync_state.rosters.store().format() < StoreFormat::NEWEST
}

/// Sends the raise, unless one is on its way. If another device's gets there first, this one is refused as unchanged.
pub(super) fn send(syncer: &mut Syncer, now_ms: u64) -> Result<()> {
    let basis = syncer.device.lock().read(|database| {
        Ok(Basis {
            folded: database.progress().data.position,
            now_ms,
            last: database.progress().last,
            cursor: database.progress().roster.position,
            queued: false,
        })
    })?;
    let (session, sync_state) = (&mut syncer.session, &syncer.sync_state);
    let access = (sync_state.rosters).access(syncer.identity.id(), Audience::Store, Rosters::NOW);
    let may_send = access.is_some()
        && !sync_state.is_changing_identity
        && !session.are_rosters_incomplete()
        && session.sender.pipeline.is_open(now_ms, basis.cursor);
    if may_send {
        let (sender, mut context) = outbound::sender_of(syncer);
        let raise = Intent::Set(Setting::Format(StoreFormat::NEWEST));
        let id = context.new_id();
        if let Err(reason) = sender.send_change(&mut context, basis, id, &raise) {
            tracing::debug!(?reason, "cannot raise the store's format yet");
        }
    }
    Ok(())
}
