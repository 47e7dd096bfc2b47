//! Asking a device for the roster changes that only a relay can tell to be due.

use circlestore_protocol::{
    Rosters,
    message::{DueChange, ToDevice},
};

use super::Reader;
use crate::log::StoreLog;

/// The most changes that a device is asked for at once.
const CHANGES_AT_ONCE: usize = 64;

/// The request for the changes that are due. It goes only to those who could take a revocation back, so that a
/// store's devices do not all answer at once.
pub(super) fn changes_due(log: &StoreLog, reader: Reader) -> Option<ToDevice> {
    let view = log.view();
    let (rosters, old) = (view.state.rosters(), view.trim_points.calendar.old);
    let store = rosters.store();
    let user = store.acting_user(reader.id, Rosters::NOW).ok()?;
    let hers = (store.provisional_revocations())
        .filter(|(_, it)| it.author == user || store.is_admin(user));
    let settled = hers.filter(|(at, _)| !rosters.awaits_keys(*at, old));
    let due = Vec::from_iter(
        settled
            .map(|(at, _)| DueChange::Settle(at))
            .take(CHANGES_AT_ONCE),
    );
    // A refusal until the store resumes would hold up her outbox.
    let is_halted =
        || (view.trim_points.halts).close(circlestore_protocol::Audience::Store, &view.state);
    (!due.is_empty() && !is_halted()).then_some(ToDevice::ChangesDue(due))
}
