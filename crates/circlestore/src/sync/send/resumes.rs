//! The roster changes of a [recovery](crate::sync::recovery), which pass the outbox by.

use circlestore_protocol::{
    Body, Change, Entry, Intent, RecoveryChange, RosterChange, Submission, WriteId,
};

use super::{
    context::{Basis, SendContext},
    sender::Sender,
};
use crate::{Device, Result, sync::replica::Replica};

/// Whether one may go out now.
pub(in crate::sync) fn may_send_unasked(sender: &Sender) -> bool {
    sender.pipeline.is_open_to_urgent()
}

/// Signs a resume that a relay has worded, under a new id unless it is for the item `id`. Returns false if the
/// pipeline has no room.
pub(in crate::sync) fn send_resume(
    sender: &mut Sender,
    replica: &mut Replica,
    now_ms: u64,
    id: Option<WriteId>,
    resume: RosterChange,
) -> Result<bool> {
    if sender.pipeline.room().0 == 0 {
        return Ok(false);
    }
    let basis = basis(replica, now_ms)?;
    let body = with_nonce(&replica.device, resume);
    let mut context = SendContext::of(replica);
    let id = id.unwrap_or_else(|| context.new_id());
    let stamp = sender.pipeline.next_stamp(basis.last, id);
    let entry = Entry::sign(context.device.store(), context.identity, stamp, body);
    let wraps = Vec::new();
    sender.submit(&mut context, basis, Submission { entry, wraps });
    Ok(true)
}

/// Makes a resume that a relay has worded differ from every other.
pub(in crate::sync) fn with_nonce(device: &Device, mut roster: RosterChange) -> Body {
    if let Change::Recovery(RecoveryChange::Resume(resume)) = &mut roster.change {
        resume.nonce = device.random().bytes();
    }
    Body::Roster(roster.into())
}

/// Returns false if the rosters do not allow the change.
pub(in crate::sync) fn send_change(
    sender: &mut Sender,
    replica: &mut Replica,
    now_ms: u64,
    intent: &Intent,
) -> Result<bool> {
    let basis = basis(replica, now_ms)?;
    let mut context = SendContext::of(replica);
    let id = context.new_id();
    Ok(sender.send_change(&mut context, basis, id, intent).is_ok())
}

fn basis(replica: &Replica, now_ms: u64) -> Result<Basis> {
    (replica.device.lock()).read(|database| Ok(Basis::of(database, now_ms)))
}
