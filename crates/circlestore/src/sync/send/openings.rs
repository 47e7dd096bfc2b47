//! Opening an audience's next epoch: behind the change that closes it, or else when an entry needs it.

use circlestore_protocol::{Audience, CircleId, Entry, Intent, Submission};

use super::{
    sealing::{Basis, SendContext},
    sender::Sender,
};
use crate::storage::Lane;

/// More removals than this should not wait behind the wraps of each other's openings.
const FEW_REMOVALS: usize = 8;

impl Sender {
    pub(super) fn open_epoch(
        &mut self,
        context: &mut SendContext<'_>,
        basis: Basis,
        audience: Audience,
    ) {
        if let Some(ask) = context.composer().ask_before_opening(audience)
            && !(self.pipeline).take_reservation(basis.now_ms, ask, context.outgoing)
        {
            return;
        }
        self.pipeline.count_delay();
        // This fails only if the device has lost access, and the item that needed it is then
        // rejected.
        let _ = self.send_change(context, basis, context.new_id(), &opening(audience));
    }
}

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

fn opening(audience: Audience) -> Intent {
    let void = Vec::new();
    Intent::Open { audience, void }
}
