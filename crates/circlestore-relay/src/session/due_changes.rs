//! Asking a device for the roster changes that only a relay can tell to be due.

use circlestore_protocol::{
    Audience, Rosters,
    message::{DueChange, ToDevice},
};

use super::Reader;
use crate::log::StoreLog;

/// The most revocations that a device is asked to settle at once.
const SETTLED_AT_ONCE: usize = 64;

/// The request for the changes that are due. Few devices get it at once: those who could take a revocation back, the
/// admins, and one that `is_greeting`. So a paper key becomes senior even if no admin's device runs.
pub(super) fn changes_due(log: &StoreLog, reader: Reader, is_greeting: bool) -> Option<ToDevice> {
    let view = log.view();
    let (rosters, calendar) = (view.state.rosters(), &view.trim_points.calendar);
    let store = rosters.store();
    let user = store.acting_user(reader.id, Rosters::NOW).ok()?;
    let is_admin = store.is_admin(user);
    let hers = (store.provisional_revocations()).filter(|(_, it)| is_admin || it.author == user);
    let settled = hers.filter(|(at, _)| !rosters.awaits_keys(*at, calendar.old));
    let mut due = Vec::from_iter(
        settled
            .map(|(at, _)| DueChange::Settle(at))
            .take(SETTLED_AT_ONCE),
    );
    let old = calendar.nearly_old(log.context().limits());
    due.extend(
        ((is_admin || is_greeting) && store.has_aged_by(old)).then_some(DueChange::Age(old)),
    );
    // A refusal until the store resumes would hold up her outbox.
    (!due.is_empty() && !view.trim_points.halts.close(Audience::Store, &view.state))
        .then_some(ToDevice::ChangesDue(due))
}
