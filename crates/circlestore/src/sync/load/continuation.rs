//! Going on from a load without a new connection, and without waiting for the relay.
//!
//! Just before the transaction that puts the load in view, a device says hello again, as what it is
//! about to become. The rest of the log then travels while the device works. If the load does not
//! lead where the device has said, it connects anew. After a first install or a load of circles, it says
//! hello only once the load is in view.

use circlestore_protocol::{Audience, OfferTerms};

use crate::{
    Result,
    sync::{
        Syncer,
        connection::{greeting::Cursors, phase::EndReason},
    },
};

/// Nothing else is sent or read in this session, so the load finds all as it is now.
pub(super) fn announce_load(syncer: &mut Syncer, now_ms: u64) -> Result<()> {
    let Some(transfer) = syncer.sync_state.transfers.get(&Audience::Store) else {
        return Ok(());
    };
    let terms = OfferTerms {
        length: transfer.chain.head().length,
        ..OfferTerms::default()
    };
    let cursors = Cursors {
        data: transfer.through,
        terms: syncer.to_state(terms)?,
        ..syncer.cursors()?
    };
    syncer.say_hello(cursors.clone());
    syncer.session.announce_load(cursors);
    syncer.session.wake_by(now_ms);
    Ok(())
}

/// Completes the load that the last poll announced, if it did.
pub(in crate::sync) fn complete_announced_load(syncer: &mut Syncer, now_ms: u64) -> Result<()> {
    let Some(announced) = syncer.session.take_announced_load() else {
        return Ok(());
    };
    syncer.session.end(EndReason::StoreLoaded);
    syncer.with_loader(|loader, syncer| loader.complete(syncer, now_ms))?;
    if syncer.cursors()? == announced {
        let ended = syncer.start_session();
        syncer.session.go_on_from(&ended, announced.data.position);
        syncer.greeting.await_again();
    }
    Ok(())
}

/// Starts the next session on the same connection, if a load has ended this one.
pub(super) fn follow_unannounced_load(syncer: &mut Syncer) -> Result<()> {
    let has_same_keys = syncer.identity.id() == syncer.device.id() && !syncer.sync_state.revoked;
    match syncer.session.is_over() && syncer.session.has_loaded() && has_same_keys {
        true => syncer.greet_again(),
        false => Ok(()),
    }
}
