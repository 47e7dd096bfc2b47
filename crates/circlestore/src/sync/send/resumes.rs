//! The roster changes of a [recovery](crate::sync::recovery), which pass the outbox by.

use circlestore_protocol::{Body, Entry, Intent, RosterChange, Submission, WriteId};

use super::sealing::{Basis, sender_of};
use crate::{Result, Syncer};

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
    let (sender, mut context) = sender_of(syncer);
    let id = id.unwrap_or_else(|| context.new_id());
    let stamp = sender.pipeline.next_stamp(basis.last, id);
    let (store, body) = (context.device.store(), Body::Roster(resume.into()));
    let entry = Entry::sign(store, context.identity, stamp, body);
    let wraps = Vec::new();
    sender.submit(&mut context, basis, Submission { entry, wraps });
    Ok(true)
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

fn basis(syncer: &Syncer, now_ms: u64) -> Result<Basis> {
    (syncer.device.lock()).read(|database| Ok(Basis::of(database, now_ms)))
}
