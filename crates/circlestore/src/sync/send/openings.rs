//! Which epochs are opened without being asked for: behind the change that closes one, and after a resume.

use circlestore_protocol::{Audience, CircleId, Entry, Intent, Submission};

use super::context::SendContext;
use crate::{storage::Lane, sync::state::SyncState};

/// More removals than this should not wait behind the wraps of each other's openings.
const FEW_REMOVALS: usize = 8;

/// The opening to send with a roster change, if any.
pub(super) fn behind(context: &SendContext<'_>, entry: &Entry) -> Option<Submission> {
    let circle = entry.roster()?.audience.circle();
    if circle.is_some_and(|it| is_left_to_a_writer(context, entry, it)) {
        return None;
    }
    (context.composer()).opening_behind(entry, || context.new_id(), &mut context.random())
}

fn is_left_to_a_writer(context: &SendContext<'_>, entry: &Entry, circle: CircleId) -> bool {
    let (state, audience) = (context.sync_state, Audience::from(circle));
    let newest = state.rosters.epochs(audience).and_then(|it| it.newest());
    let delays_a_removal = || {
        context.device.lock().read(|database| {
            let mut urgent = database.outbox().pending(Lane::Urgent, 0);
            // Another from this circle would also close the new epoch at once.
            Ok(urgent.clone().nth(FEW_REMOVALS).is_some()
                || urgent
                    .any(|it| it.id != entry.stamp.id && it.task.shuts_out_of() == Some(audience)))
        })
    };
    newest.is_none_or(|it| state.keyring.get(audience, it).is_none())
        || (state.recovery).holds_change(&state.rosters, &opening(audience))
        || (state.rosters.circle(circle)).is_none_or(|it| it.has_a_pass_out(state.rosters.store()))
        || delays_a_removal().unwrap_or(true)
}

pub(super) fn opening(audience: Audience) -> Intent {
    let void = Vec::new();
    Intent::Open { audience, void }
}

/// The first opening of each audience since its resume. Members and codes that came back with the returned roster
/// changes have no keys until then, and no write may come to bring it about.
pub(super) fn after_a_resume(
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
