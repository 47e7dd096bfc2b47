//! A device is *in doubt* if its roster had a change that took some right away, and the log lacks it.
//!
//! It then keeps the members that it knew, and seals nothing for that audience. The doubt ends by itself if every
//! present member is there by the same add. Otherwise a person ends it: a manager or an admin whom both histories
//! have, or the device's own user.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, Change, ChangeStamp, CodeKind, Confirmation, Doubt, Position, Right, Role, Rosters,
    StampedChange, StoreChange, UserId, Wait,
};

use crate::{
    Result,
    storage::{
        Database,
        restart_records::{self, KnownMembers, Place},
        stamped_changes,
    },
    sync::{batch::Batch, scope::Scope, signal::Signal, state::recovery::Recovery},
};

/// The changes to one roster that a log lacks.
pub(in crate::sync) struct LostChanges {
    pub audience: Audience,
    /// Those that the device has kept, the latest first.
    pub changes: Vec<StampedChange>,
    /// If not, any kind of change may be among the others.
    is_whole: bool,
}

impl LostChanges {
    /// The changes after `kept` in a roster whose last is at `last`.
    pub fn after(
        database: &Database,
        audience: Audience,
        kept: Position,
        last: Position,
    ) -> Result<Self> {
        let (mut changes, mut next) = (Vec::new(), last);
        let places = stamped_changes::places_after(database, kept)?
            .into_iter()
            .rev();
        for (position, ..) in places.filter(|it| it.1 == audience) {
            let change = stamped_changes::at(database, position)?;
            // A change from before format 7 has no stamp, and only guesses at what came before it.
            let stamp = change.as_ref().map(|it| it.stamp);
            if let Some(stamp) =
                stamp.filter(|it| position == next && it.mac != ChangeStamp::default().mac)
            {
                next = stamp.previous;
            }
            changes.extend(change);
        }
        Ok(Self {
            audience,
            changes,
            is_whole: next <= kept,
        })
    }

    /// Whether a circle's writes up to `last` may have been judged by any of them. A reset of keys reaches back.
    pub fn bear_on(&self, circle: Audience, last: Position) -> bool {
        let bears = |it: &StampedChange| {
            // An anchor only vouches for a migration. What a copy owes to that is judged by the copy's content.
            let change = it.entry.roster().map(|it| &it.change);
            let is_an_anchor = matches!(change, Some(Change::Store(StoreChange::Anchor { .. })));
            (it.position < last && !is_an_anchor)
                || (it.entry.roster().and_then(|it| it.change.opening()))
                    .is_some_and(|it| !it.void.is_empty())
        };
        [Audience::Store, circle].contains(&self.audience)
            && (!self.is_whole || self.changes.iter().any(bears))
    }

    fn raise_doubt(&self, rosters: &Rosters) -> bool {
        let takes_a_right = |change: &Change| match change {
            Change::Store(StoreChange::Join { invite, .. }) => {
                let kind = (rosters.store().principal(*invite)).and_then(|it| it.code_kind());
                kind.is_none_or(|it| it == CodeKind::Replacement)
            }
            change => change.raises_doubt(),
        };
        let mut changes = self.changes.iter().filter_map(|it| it.entry.roster());
        !self.is_whole || changes.any(|it| takes_a_right(&it.change))
    }

    /// The change by which devices and relays name the doubt.
    fn named(&self) -> Option<&StampedChange> {
        let raises =
            |it: &&StampedChange| it.entry.roster().is_some_and(|it| it.change.raises_doubt());
        self.changes.iter().find(raises)
    }
}

/// Keeps the members of each audience that these losses put in doubt. The rosters must still be the former ones.
pub(super) fn raise(batch: &mut Batch<'_>, lost: &[LostChanges]) -> Result<()> {
    let (rosters, recovery) = (&batch.sync_state.rosters, &mut batch.sync_state.recovery);
    let terms = stamped_changes::terms(batch.database)?;
    let raising = lost.iter().filter(|it| it.raise_doubt(rosters));
    let mut doubted = BTreeMap::from_iter(raising.map(|it| (it.audience, it.named())));
    // A revoked device may have let anyone into its user's circles.
    if let Some(&named) = doubted.get(&Audience::Store) {
        for circle in batch.sync_state.held.keys() {
            doubted.entry((*circle).into()).or_insert(named);
        }
    }
    for (audience, named) in doubted {
        let own = named.filter(|it| it.entry.roster().is_some_and(|it| it.audience == audience));
        recovery.doubts.push(KnownMembers {
            audience,
            lost: named.map(StampedChange::name),
            proof: own.map(|lost| Doubt {
                terms: terms.clone(),
                lost: lost.clone(),
            }),
            members: members(rosters, audience)
                .map(|(name, _, place)| (name, place))
                .collect(),
            lists_those_out: false,
            newcomers: Vec::new(),
        });
    }
    restart_records::keep_doubts(batch.database, &recovery.doubts)
}

/// Ends the doubts that the rosters have answered. A circle's are judged after the store's.
pub(super) fn review(batch: &mut Batch<'_>) -> Result<()> {
    let (rosters, recovery) = (&batch.sync_state.rosters, &mut batch.sync_state.recovery);
    let has_changed = batch.unsaved.has_resumes || !batch.unsaved.rosters.is_empty();
    if recovery.doubts.is_empty() || (recovery.are_doubts_judged && !has_changed) {
        return Ok(());
    }
    for doubt in &mut recovery.doubts {
        doubt.newcomers = newcomers(doubt, rosters);
    }
    // Half of a relay's changes may show members whom the other half removes, or the reverse.
    recovery.are_doubts_judged =
        batch.session.is_welcome() && !batch.session.are_rosters_incomplete();
    if recovery.are_doubts_judged || (has_changed && !batch.session.are_rosters_incomplete()) {
        let count = recovery.doubts.len();
        (recovery.doubts).retain(|it| it.audience != Audience::Store || !is_answered(it, rosters));
        if !recovery.is_in_doubt(Audience::Store) {
            recovery.doubts.retain(|it| !is_answered(it, rosters));
        }
        if recovery.doubts.len() < count {
            batch.signals.push(Signal::KeysChanged(Scope::All));
        }
    }
    restart_records::keep_doubts(batch.database, &recovery.doubts)
}

/// The device's own user accepts an audience's members.
pub(in crate::sync) fn accept(batch: &mut Batch<'_>, audience: Audience) -> Result<()> {
    let doubts = &mut batch.sync_state.recovery.doubts;
    doubts.retain(|it| it.audience != audience);
    batch.unsaved.has_resumes = true;
    batch.signals.push(Signal::KeysChanged(Scope::All));
    restart_records::keep_doubts(batch.database, doubts)
}

/// The lost changes for which a relay should hold writes, until somebody has confirmed the members. Those that it is
/// known to hold them for already are left out.
pub(in crate::sync) fn to_show<'a>(recovery: &'a Recovery, rosters: &Rosters) -> Vec<&'a Doubt> {
    let held = BTreeSet::from_iter(recovery.waiting.iter().filter_map(|(of, wait)| match wait {
        Wait::Confirmation { lost, .. } => Some((*of, Some(*lost))),
        _ => None,
    }));
    let is_store_in_doubt = recovery.is_in_doubt(Audience::Store);
    let is_open = |it: &&KnownMembers| {
        let is_next = it.audience == Audience::Store || !is_store_in_doubt;
        is_next
            && !held.contains(&(it.audience, it.lost))
            && !it.newcomers.is_empty()
            && !rosters.awaits_resume(it.audience)
            && confirmations(it, rosters).next().is_none()
    };
    let open = recovery.doubts.iter().filter(is_open);
    open.filter_map(|it| it.proof.as_ref()).collect()
}

fn confirmations<'a>(
    doubt: &'a KnownMembers,
    rosters: &'a Rosters,
) -> impl Iterator<Item = &'a Confirmation> {
    let all = rosters.confirmations(doubt.audience).iter();
    all.filter(|it| Some(it.lost) == doubt.lost)
}

fn is_answered(doubt: &KnownMembers, rosters: &Rosters) -> bool {
    let is_trusted = |confirmation: &Confirmation| {
        let user = rosters
            .store()
            .principal(confirmation.author)
            .map(|it| it.user);
        let signer = match doubt.audience {
            Audience::Store => Some(confirmation.author.0),
            Audience::Circle(_) => user.map(|it| it.0),
        };
        let then = places_at(rosters, doubt.audience, confirmation.position);
        let mut then = then.into_iter().filter(|(name, ..)| Some(*name) == signer);
        then.any(|(name, _, is)| {
            (doubt.members.get(&name)).is_some_and(|was| was.manages && was.since == is.since)
        })
    };
    !rosters.awaits_resume(doubt.audience)
        && (doubt.newcomers.is_empty() || confirmations(doubt, rosters).any(is_trusted))
}

fn newcomers(doubt: &KnownMembers, rosters: &Rosters) -> Vec<UserId> {
    let is_new = |(name, _, is): &([u8; 8], UserId, Place)| {
        if doubt.lists_those_out {
            return (doubt.members.get(name)).is_some_and(|out| is.since <= out.since);
        }
        doubt.members.get(name).is_none_or(|was| {
            was.since != is.since
                || (is.writes && !was.writes)
                || (is.manages && !was.manages)
                || (is.keeps && !was.keeps)
        })
    };
    let users = members(rosters, doubt.audience)
        .filter(is_new)
        .map(|it| it.1);
    Vec::from_iter(BTreeSet::from_iter(users))
}

fn members(
    rosters: &Rosters,
    audience: Audience,
) -> impl Iterator<Item = ([u8; 8], UserId, Place)> {
    places_at(rosters, audience, Rosters::NOW).into_iter()
}

/// Who had a place in an audience at a position: the store's devices and codes, or a circle's users.
fn places_at(
    rosters: &Rosters,
    audience: Audience,
    position: Position,
) -> Vec<([u8; 8], UserId, Place)> {
    let store = rosters.store();
    let Audience::Circle(circle) = audience else {
        let present = store
            .principals()
            .filter(|(id, it)| it.span.holds(position) && !store.is_suspended(*id, position));
        let places = present.map(|(id, principal)| {
            let user = store.user(principal.user);
            let has = |right| user.is_some_and(|it| it.has(right, position));
            let place = Place {
                since: principal.span.from,
                writes: has(Right::CreateCircles),
                manages: has(Right::Admin),
                keeps: user.is_some_and(|it| it.is_keeper(position)),
            };
            (id.0, principal.user, place)
        });
        return places.collect();
    };
    let Some(roster) = rosters.circle(circle) else {
        return Vec::new();
    };
    let waiting = roster
        .waiting(store)
        .into_iter()
        .map(|(user, role, _)| (user, role));
    let places =
        (roster.roles(store, position).into_iter().chain(waiting)).filter_map(|(user, role)| {
            let place = Place {
                since: (roster.periods(user).iter())
                    .rfind(|it| it.holds(position))?
                    .from,
                writes: matches!(role, Role::Member | Role::Manager),
                manages: role == Role::Manager,
                keeps: false,
            };
            Some((user.0, user, place))
        });
    places.collect()
}
