//! Ending the epochs whose keys were wrapped for the code that this device used. The code's text may be left in a
//! message or a drawer, and a relay can keep those wraps.

use circlestore_protocol::{Audience, DeviceId, Intent, Rosters};

use super::context::SendContext;
use crate::sync::state::SyncState;

/// The store's key is wrapped for every device, and a new one sends back the joins that are on their way. So a device
/// waits, the longer the larger the store, and one opening serves all who have joined meanwhile.
const WAIT_MS_A_DEVICE: u64 = 1_000;
const SHORTEST_WAIT_MS: u64 = 10 * 60 * 1_000;

/// How long it is until this device ends the store's epoch, if its code can open that.
pub(super) fn ms_until_opening_the_store(context: &SendContext<'_>) -> Option<u64> {
    let (rosters, keyring) = (&context.sync_state.rosters, &context.sync_state.keyring);
    let open = rosters.open_epoch(Audience::Store, Rosters::NOW)?;
    let opened = rosters.epochs(Audience::Store)?.get(open)?.span.from;
    // A copy has used no code, but may be all that is left of the device that did.
    let joined = rosters.enrolment(rosters.store().first_id(context.identity.id()));
    if joined <= opened || keyring.get(Audience::Store, open).is_none() {
        return None;
    }
    // This goes by the device's own clock, since a relay could stop its. One that is set back ends the wait.
    let waited = context.device.lock().read(|database| {
        let used_at = database.keys().code_used_at()?;
        Ok(used_at.map(|it| it.abs_diff(database.unix_ms())))
    });
    let wait = SHORTEST_WAIT_MS.max(rosters.store().opening_size() as u64 * WAIT_MS_A_DEVICE);
    Some(wait.saturating_sub(waited.ok()??))
}

/// The openings that end the circles' epochs whose keys were wrapped for the code that this device used.
///
/// A circle waits while it has a pass out, since that carries only the key of its time.
pub(super) fn openings_in_circles(
    sync_state: &SyncState,
    audiences: &[Audience],
    me: DeviceId,
) -> impl Iterator<Item = Intent> {
    let (rosters, store) = (&sync_state.rosters, sync_state.rosters.store());
    // A copy has used no code. Nor has the founder's first device, but no circle is older than that.
    let user = (store.principal(me).filter(|it| it.origin.is_none())).map(|it| it.user);
    let joined = rosters.enrolment(me);
    let is_due = move |audience: &Audience| {
        let open = rosters.open_epoch(*audience, Rosters::NOW);
        let open = open.and_then(|it| rosters.epochs(*audience)?.get(it));
        let roster = audience.circle().and_then(|it| rosters.circle(it));
        let period = roster
            .zip(user)
            .and_then(|(it, user)| it.periods(user).last());
        period.is_some_and(|it| it.from <= joined)
            && open.is_some_and(|it| {
                it.span.from < joined && sync_state.keyring.get(*audience, it.epoch).is_some()
            })
            && !roster.is_some_and(|it| it.has_a_pass_out(store))
    };
    let due = audiences.iter().copied().filter(is_due);
    due.map(|audience| Intent::Open {
        audience,
        void: Vec::new(),
    })
}
