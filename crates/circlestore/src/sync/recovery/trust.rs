//! Whether a device may leave its history for another log.
//!
//! Only the rosters that it has already can tell a restore from an admin who has been revoked, and whom a relay has
//! helped to a log from before that. So each question here is answered by the `former` rosters.

use circlestore_protocol::{Audience, DeviceId, Principal, Resumption, Rosters, UserId};

/// Whether `restored` has no custodian, or the one that the device knows.
pub(super) fn keeps_the_custodian(former: &Rosters, restored: &Rosters) -> bool {
    let custodian = restored.store().custodian();
    custodian.is_none() || (former.store().settled_custodian()).is_none_or(|it| it == custodian)
}

/// Whether `restored` ends with this device's revocation, by a `last_actor` who could have revoked it before too.
pub(super) fn is_revoked_in(
    former: &Rosters,
    restored: &Rosters,
    last_actor: Option<DeviceId>,
    me: DeviceId,
) -> bool {
    let revoked_at = restored.store().principal(me).and_then(|it| it.span.until);
    revoked_at.is_some()
        && revoked_at == restored.chain(Audience::Store).map(|it| it.last())
        && last_actor.is_some_and(|it| may_end(former, restored, it, me))
}

/// This device as `former` has it, if `restored` has revoked it and since forgotten it. The `first` resume that
/// is new to it must have kept its enrolment, and the snapshot's `signer` must be an admin whom it knows.
pub(super) fn forgotten_in(
    former: &Rosters,
    restored: &Rosters,
    (first, signer): (&Resumption, DeviceId),
    me: DeviceId,
) -> Option<Principal> {
    let own = former.store().principal(me)?;
    let is_forgotten = restored.store().principal(me).is_none()
        && own.span.from <= first.previous.min(restored.horizon(Audience::Store))
        && is_a_known_admins(former, restored, signer);
    is_forgotten.then(|| own.clone())
}

pub(super) fn is_a_known_admins(former: &Rosters, restored: &Rosters, device: DeviceId) -> bool {
    known_user(former, restored, device).is_some_and(|it| former.store().is_admin(it))
}

/// Whose a device of `restored` is, if `former` has it as live, or has one that it was linked from. A
/// replacement code does not count: any admin of the restored log can make one for her.
fn known_user(former: &Rosters, restored: &Rosters, device: DeviceId) -> Option<UserId> {
    let principal = |id| restored.store().principal(id);
    // Each step leads to an earlier enrolment of the same user, so this ends.
    let chain = std::iter::successors(principal(device), |it| principal(it.sponsor()?));
    let (is, was) = chain
        .take_while(|it| !it.is_for_another())
        .find_map(|it| Some((it, former.store().principal(it.keys.id())?)))?;
    (is.keys == was.keys && was.span.until.is_none()).then_some(was.user)
}

/// Whether `actor`, which has ended this device in `restored`, could have done so in `former` too.
fn may_end(former: &Rosters, restored: &Rosters, actor: DeviceId, me: DeviceId) -> bool {
    let Some(user) = former.store().principal(me).map(|it| it.user) else {
        return false;
    };
    // A roster forgets only what has ended. Where `restored` has forgotten less, something that `former` lacks may be
    // one of those. Its position would prove nothing, since a relay can log an old entry late.
    let is_known_or_new = |id: DeviceId| {
        former.store().principal(id).is_some()
            || restored.horizon(Audience::Store) >= former.horizon(Audience::Store)
    };
    let is_a_good_replacement = |id: DeviceId| {
        let code = restored.store().principal(id);
        let code = code.filter(|it| it.user == user && it.is_for_another());
        let was = former.store().principal(id);
        code.and_then(|it| it.maker()).is_some_and(|it| is_a_known_admins(former, restored, it))
            && was.is_none_or(|it| it.span.until.is_none())
            && is_known_or_new(id)
            // This device then has the only copy of a circle.
            && !(restored.safely_replaced(id).is_some() && former.relies_on(user))
    };
    // No roster forgets an admin's devices, but `former` may have done so before she became one.
    let is_admin = |it| former.store().is_admin(it) && restored.store().was_ever_admin(it);
    let may_revoke = |it| is_admin(it) || (it == user && is_known_or_new(actor));
    known_user(former, restored, actor).is_some_and(may_revoke)
        || restored
            .store()
            .sponsor_of(actor)
            .is_some_and(is_a_good_replacement)
}
