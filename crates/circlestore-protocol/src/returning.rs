//! Building the entry that gives a roster change back to a restored log.

use rand_core::CryptoRng;

use crate::{
    Audience, Change, CircleChange, Composer, Denial, Epoch, FirstSigned, Invitee, Position,
    RosterChange, Rosters, Sealed, Stamp, StoreChange, Submission, Unready,
};

/// A roster change that a restored log lacks.
#[derive(Debug, Clone, Copy)]
pub struct LostChange<'a> {
    /// Whose roster it changed.
    pub audience: Audience,
    /// The change.
    pub first: &'a FirstSigned,
    /// The name that it sealed, if it has one.
    pub name: Option<&'a str>,
    /// Whether the lost log had a removal from the same circle before it. Positions no longer show
    /// that its author had seen that removal.
    pub follows_a_removal: bool,
}

/// Builds, decides and signs the entry, with the wraps for which the composer has keys.
pub(crate) fn compose(
    composer: &Composer<'_>,
    stamp: Stamp,
    lost: LostChange<'_>,
    rng: &mut impl CryptoRng,
) -> Result<Submission, Unready> {
    let (rosters, audience, now) = (composer.rosters, lost.audience, Rosters::NOW);
    if lost.first.stamp.number <= rosters.last_number(audience, lost.first.author) {
        return Err(Denial::OutOfOrder.into());
    }
    let latest = rosters
        .chain(audience)
        .map_or(Position::START, |it| it.last());
    let restart = rosters
        .restarts()
        .latest()
        .map_or(Position::START, |it| it.position);
    let admitted_at = |was: Position| match lost.follows_a_removal {
        true => latest,
        false => was.min(restart),
    };
    let circle = audience.circle().unwrap_or_default();
    let digest = |users: &[_]| rosters.newcomers_digest(circle, users, now);
    let actor = || {
        rosters
            .store()
            .acting_user(lost.first.author, now)
            .map_err(Denial::from)
    };
    let mut seal_name = || -> Result<(Epoch, Sealed), Unready> {
        let access = rosters.access(composer.identity.id(), audience, now);
        access.ok_or(Denial::from(crate::Rejection::NotPermitted))?;
        let (epoch, key) = composer.open_key(audience)?;
        let name = lost.name.unwrap_or_default();
        Ok((epoch, key.seal_name(rosters.store().format(), name, rng)))
    };

    let carrier = composer.identity.id();
    let mut change = lost.first.change.clone();
    match &mut change {
        Change::Store(StoreChange::Invite {
            invitee: Invitee::NewUser { epoch, name, .. },
            ..
        }) => (*epoch, *name) = seal_name()?,
        Change::Store(_) | Change::Key(_) | Change::Snapshot(_) | Change::Recovery(_) => {}
        Change::Circle(CircleChange::Create { recipients, .. }) => {
            *recipients = digest(&rosters.store().first_members(actor()?, now))
        }
        Change::Circle(CircleChange::Add {
            users,
            passes,
            recipients,
            decided_at,
            ..
        }) => {
            *decided_at = admitted_at(*decided_at);
            let users = rosters.let_in(circle, users, passes, now);
            if *recipients != digest(&users)
                && rosters.may_name_other_devices(carrier, audience, now)
                && rosters.names_ended_devices((circle, &users), recipients)
            {
                *recipients = digest(&users);
            }
        }
        Change::Circle(CircleChange::Enter { recipients, .. }) => *recipients = digest(&[actor()?]),
        Change::Circle(CircleChange::Confirm {
            user,
            keys_changed,
            decided_at,
            ..
        }) => {
            let user = rosters.store().user(*user);
            *keys_changed = user.map_or(*keys_changed, |it| it.span.from);
            *decided_at = admitted_at(*decided_at);
        }
        Change::Circle(CircleChange::Rename {
            epoch,
            name,
            decided_at,
        }) => {
            (*epoch, *name) = seal_name()?;
            *decided_at = latest;
        }
        Change::Circle(
            CircleChange::Remove { decided_at, .. } | CircleChange::Close { decided_at, .. },
        ) => *decided_at = latest,
    }
    let roster = RosterChange {
        returned: Some(lost.first.clone().into()),
        ..composer.on_current_rosters(lost.first.author, audience, change)
    };
    rosters.check_carrier(carrier, &roster, lost.first, now)?;
    rosters.decide(carrier, &roster, now)?;
    rosters.store().check_room(&roster.change)?;
    let required = rosters.required_wraps(carrier, &roster);
    let wraps = Composer::wraps(
        required,
        |it| composer.keyring.get(it.audience, it.epoch),
        rng,
    );
    Ok(composer.sign(stamp, crate::Body::Roster(roster.into()), wraps))
}
