//! The roster changes of a [recovery](crate::sync::recovery), which pass the outbox by.

use circlestore_protocol::{
    Audience, Body, Change, Entry, Intent, RecoveryChange, RosterChange, Submission, WriteId,
};

use super::sealing::{Basis, sender_of};
use crate::{Result, Syncer, sync::sync_state::SyncState};

/// Whether one may go out now.
pub(in crate::sync) fn may_send_unasked(syncer: &Syncer) -> bool {
    syncer.session.sender.pipeline.is_open_to_urgent()
}

/// Signs a resume that a relay has worded, under a new id unless it is for the item `id`. Returns false if the
/// pipeline has no room.
pub(in crate::sync) fn send_resume(
    syncer: &mut Syncer,
    now_ms: u64,
    id: Option<WriteId>,
    resume: RosterChange,
) -> Result<bool> {
    if syncer.session.sender.pipeline.room().0 == 0 {
        return Ok(false);
    }
    let basis = basis(syncer, now_ms)?;
    let body = with_nonce(syncer, resume);
    let (sender, mut context) = sender_of(syncer);
    let id = id.unwrap_or_else(|| context.new_id());
    let stamp = sender.pipeline.next_stamp(basis.last, id);
    let entry = Entry::sign(context.device.store(), context.identity, stamp, body);
    let wraps = Vec::new();
    sender.submit(&mut context, basis, Submission { entry, wraps });
    Ok(true)
}

/// Makes a resume that a relay has worded differ from every other.
pub(in crate::sync) fn with_nonce(syncer: &mut Syncer, mut roster: RosterChange) -> Body {
    if let Change::Recovery(RecoveryChange::Resume(resume)) = &mut roster.change {
        resume.nonce = sender_of(syncer).1.new_id().0;
    }
    Body::Roster(roster.into())
}

/// Returns false if the rosters do not allow the change.
pub(in crate::sync) fn send_change(
    syncer: &mut Syncer,
    now_ms: u64,
    intent: &Intent,
) -> Result<bool> {
    let basis = basis(syncer, now_ms)?;
    let (sender, mut context) = sender_of(syncer);
    let id = context.new_id();
    Ok(sender.send_change(&mut context, basis, id, intent).is_ok())
}

/// The first opening of each audience since its resume. Members and codes that came back with the returned roster
/// changes have no keys until then, and no write may come to bring it about.
pub(super) fn openings(
    sync_state: &SyncState,
    audiences: &[Audience],
) -> impl Iterator<Item = Intent> {
    let rosters = &sync_state.rosters;
    let opening = move |&audience: &Audience| {
        let (resumed, epochs) = (rosters.latest_resume(audience)?, rosters.epochs(audience)?);
        let newest = epochs.newest()?;
        sync_state.keyring.get(audience, newest)?;
        // A source opens one for its checkpoint.
        let is_due = epochs.get(newest)?.span.from < resumed.position
            && resumed.resume.source.is_none()
            && sync_state.recovery.is_open(rosters, audience);
        let void = Vec::new();
        is_due.then_some(Intent::Open { audience, void })
    };
    audiences.iter().filter_map(opening)
}

fn basis(syncer: &Syncer, now_ms: u64) -> Result<Basis> {
    (syncer.device.lock()).read(|database| Ok(Basis::of(database, now_ms)))
}
