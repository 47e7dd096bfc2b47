//! The devices and members that were out in the history which a device has left, and that a restored log
//! may have in.
//!
//! Giving roster changes back puts them out again. This is for when that fails, as when the entry is
//! older than the retention, and for whomever they have let in meanwhile. A device that has seen a removal
//! must never seal anything for the one who was removed, so it removes her itself or, if it may not, sends
//! nothing until someone has.
//!
//! A relay need not go on with the log that it showed before the rewind. So all this is judged by the
//! rosters as they are now, for as long as the device remembers the rewind.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::OnceLock,
};

use circlestore_protocol::{
    Audience, Change, CircleChange, CircleId, CircleRoster, DeviceId, Entry, Fingerprint, Intent,
    Period, Position, Role, Rosters, SignerLink, Snapshot, StoreFormat, UserId, Waiting,
};
use serde::{Deserialize, Serialize};

use super::{forgotten_members::ForgottenMembers, former_managers::FormerManagers};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Absent {
    /// The devices and codes that had ended.
    devices: BTreeSet<DeviceId>,
    /// Those that had not.
    live_devices: BTreeSet<DeviceId>,
    /// Each with a position in the restored log. A removal after that settles the matter, since she may
    /// then be added again.
    members: Vec<(CircleId, UserId, Position)>,
    /// Those who had yet to show a pass. The restored log may let them in by their invites alone.
    barred: Vec<(CircleId, UserId, Position)>,
    circles: BTreeMap<CircleId, Welcome>,
    /// The store's custodian or its lack of one, unless it could still name one.
    custodian: Option<Option<UserId>>,
    /// Set if nobody has to be put out, and no roster has changed since that was found.
    #[serde(skip)]
    found_clear: OnceLock<()>,
    /// Those who had been removed, each with a position in the restored log. An old add can let her in until a
    /// removal after that supersedes it. This has a record of its own.
    #[serde(skip)]
    pub kept_out: Vec<(CircleId, UserId, Position)>,
    /// So has this.
    #[serde(skip)]
    pub former_managers: FormerManagers,
}

/// Who has reason to be in a circle.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Welcome {
    /// Those whom it had, each with the first keys under which she was let in. One who had yet to show a pass
    /// has the keys of that pass. Any other who had not joined has none.
    former: BTreeMap<UserId, Option<Fingerprint>>,
    /// Those whom someone who is welcome has let in on the restored log, and those who wait there for that pass.
    added: BTreeSet<UserId>,
}

impl Welcome {
    fn has(&self, rosters: &Rosters, circle: &CircleRoster, user: UserId) -> bool {
        let has_same_keys = |was: &Option<Fingerprint>| {
            // Someone who had not joined was meant to come by her invite, and not by a replacement code.
            let was = was.or_else(|| keys_joined_with(rosters, user));
            (was.zip(keys_let_in(rosters, circle, user))).is_none_or(|(was, is)| was == is)
        };
        self.added.contains(&user) || self.former.get(&user).is_some_and(has_same_keys)
    }
}

impl Absent {
    /// Adds those who are out in `former`, which `reader` has followed. `restored` is restarted at `restart`
    /// and ends at `head`, and `former` cannot have forgotten its changes at the positions in `too_new`.
    pub fn extend(
        &mut self,
        former: &Rosters,
        restored: &Rosters,
        (restart, head): (Position, Position),
        (too_new, lists): (&BTreeSet<Position>, &BTreeMap<CircleId, ForgottenMembers>),
        reader: DeviceId,
    ) {
        let was = former.store();
        let may_be_forgotten =
            |audience, at: Position| at <= former.horizon(audience) && !too_new.contains(&at);
        // After an earlier rewind, `former` may itself have some who are yet to be put out.
        self.devices.extend(self.unwelcome_devices(former));
        let with_other_passes = self.with_other_passes(former);
        for (id, principal) in was.principals() {
            match principal.span.until {
                Some(_) => self.devices.insert(id),
                None => self.live_devices.insert(id),
            };
        }
        // Only a device that had been revoked can have been forgotten.
        let forgotten = restored.store().principals().filter(|(id, it)| {
            was.principal(*id).is_none() && may_be_forgotten(Audience::Store, it.span.from)
        });
        self.devices.extend(forgotten.map(|(id, _)| id));
        self.custodian = self.custodian.or(former.store().settled_custodian());

        // Where an earlier rewind's removal has been made again, `former` now tells whether she is out.
        self.members.retain(|&(circle, user, since)| {
            !(former.circle(circle)).is_some_and(|it| it.left_since(user, since))
        });

        (self.kept_out).retain(|out| self.members.iter().any(|it| (it.0, it.1) == (out.0, out.1)));

        let no_list = ForgottenMembers::default();
        for (id, circle) in former.circles() {
            let barred = circle
                .listed(Rosters::NOW)
                .filter(|it| circle.awaited_pass(*it).is_some());
            // That `restored` has already ended her place counts only if it lacks no change. Otherwise a manager
            // whose removal or revocation is lost can have done that.
            let lacks_nothing = continues(former, restored, id.into())
                && continues(former, restored, Audience::Store);
            let seen = former.chain(id.into()).filter(|_| lacks_nothing);
            let since = seen.map_or(head, |it| it.last());
            self.barred.extend(barred.map(|user| (id, user, since)));
            for user in circle.former_members() {
                let last = circle.periods(user).last();
                if !last.is_some_and(|last| has_removal(former, restored, (id, user), *last)) {
                    let horizon = former.horizon(id.into());
                    let since = match restored.circle(id) {
                        Some(now) => last_removal_again(circle, now, user, horizon)
                            .map_or(head, |at| Position(at.0.saturating_sub(1))),
                        // A relay need not show a circle that the reader has left. The backup may have the
                        // removal, or it may have been given back, at another position than it had.
                        None => last.map_or(head, |it| it.from.min(head)),
                    };
                    self.members.push((id, user, since));
                }
            }
            let mut removed = Vec::from_iter(last_removals(circle));
            // The backup may be so old that the removal has been forgotten.
            let list = lists.get(&id).unwrap_or(&no_list);
            for (user, last) in list.still_out(circle) {
                if !has_removal(former, restored, (id, user), last) {
                    self.members.push((id, user, head));
                    removed.extend(last.until.map(|at| (user, at)));
                }
            }
            // An old add had not seen her last removal, so one at that position or later supersedes it.
            let before = |at: Position| Position(at.0.saturating_sub(1));
            (self.kept_out).extend(removed.into_iter().map(|(user, at)| (id, user, before(at))));
            self.former_managers.extend(former, restored, id, list);
            // The list may lack some.
            if let Some(now) = restored.circle(id) {
                let is_forgotten = |user: &UserId| {
                    let since = now.periods(*user).last().map(|period| period.from);
                    circle.periods(*user).is_empty()
                        && !list.never_named(circle, *user)
                        && since.is_none_or(|it| may_be_forgotten(id.into(), it))
                };
                let forgotten = now.listed(Rosters::NOW).filter(is_forgotten);
                self.members.extend(forgotten.map(|user| (id, user, head)));
            }
            if is_concerned(former, id, reader) {
                let earlier = self.circles.get(&id);
                let listed = (circle.listed(Rosters::NOW))
                    .filter(|user| earlier.is_none_or(|it| it.has(former, circle, *user)))
                    .filter(|user| !with_other_passes.contains(&(id, *user)));
                let listed = listed.map(|user| {
                    let pass = circle.awaited_pass(user).map(|it| it.keys.fingerprint());
                    (user, pass.or_else(|| keys_let_in(former, circle, user)))
                });
                let listed: Vec<_> = listed.collect();
                self.circles.entry(id).or_default().former.extend(listed);
            }
        }
        // So does any since the restart, since the add's sender then holds it back.
        for (.., since) in &mut self.kept_out {
            *since = restart.min(*since);
        }
        for (id, user, since) in &mut self.kept_out {
            if may_lack_the_last_removal(former, restored, (*id, *user), reader) {
                *since = head;
            }
        }
        self.found_clear.take();
    }

    /// Whether the rosters have no custodian but the one that the store had. She gets the key of each circle
    /// as soon as its creation is given back, so it would be too late to put another out.
    pub fn allows_custodian(&self, rosters: &Rosters) -> bool {
        let custodian = rosters.store().custodian();
        custodian.is_none() || self.custodian.is_none_or(|it| it == custodian)
    }

    /// Follows a change that the rosters have just taken. Returns whether this must be stored again.
    pub fn follow_change(&mut self, rosters: &Rosters, entry: &Entry) -> bool {
        self.found_clear.take();
        self.follow_members(rosters, entry) | self.welcome_known_passes(rosters)
    }

    fn follow_members(&mut self, rosters: &Rosters, entry: &Entry) -> bool {
        let Some((id, Change::Circle(change))) =
            (entry.roster()).and_then(|it| Some((it.audience.circle()?, &it.change)))
        else {
            return false;
        };
        // A manager who gives an add back for other devices than it had named has chosen those herself.
        let is_altered = (entry.roster())
            .is_some_and(|it| it.returned.iter().any(|first| !first.means(&it.change)));
        let is_trusted = self.is_welcome_device(rosters, id, entry.actor())
            && (!is_altered || self.is_welcome_device(rosters, id, entry.author));
        let Some((welcome, circle)) = self.circles.get_mut(&id).zip(rosters.circle(id)) else {
            return false;
        };
        let was_barred = |user: &UserId| self.barred.iter().any(|it| (it.0, it.1) == (id, *user));
        let let_in = match change {
            CircleChange::Add { users, .. } if is_trusted => &users[..],
            // It gives those places other passes.
            CircleChange::Add { passes, .. } => {
                let users = passes.iter().map(|it| it.user);
                return users.filter(|it| welcome.added.remove(it)).count() > 0;
            }
            CircleChange::Confirm { user, .. } if is_trusted => std::slice::from_ref(user),
            CircleChange::Remove { users, .. } => {
                return users.iter().filter(|it| welcome.added.remove(it)).count() > 0;
            }
            CircleChange::Confirm { user, .. } => return welcome.added.remove(user),
            CircleChange::Create { .. }
            | CircleChange::Enter { .. }
            | CircleChange::Rename { .. }
            | CircleChange::Close { .. } => &[],
        };
        let new = let_in.iter().copied();
        let new: Vec<_> = new
            .filter(|it| was_barred(it) || !welcome.has(rosters, circle, *it))
            .collect();
        welcome.added.extend(&new);
        !new.is_empty()
    }

    /// Follows a snapshot that the rosters have just started from, by its line of signers.
    pub fn follow_snapshot(&mut self, rosters: &Rosters, audience: Audience, line: &[SignerLink]) {
        self.found_clear.take();
        let Some(id) = audience.circle().filter(|it| self.circles.contains_key(it)) else {
            return;
        };
        let exposed_until = self.exposed_until(rosters, id);
        let came_in_safely = |user: &UserId| {
            let period = rosters.circle(id).and_then(|it| it.periods(*user).last());
            period.is_none_or(|it| it.from > exposed_until)
        };
        // The line's latest entry, if it is a snapshot by someone who is welcome.
        let mut trusted: Option<&Snapshot> = None;
        // Adopting it may have passed over entries that do not verify.
        for link in (line.iter()).filter(|it| rosters.verify(it.entry.clone()).is_ok()) {
            let named = trusted.and_then(|it| rosters.author_named_by(audience, it, link));
            let welcome = self.circles.entry(id).or_default();
            welcome
                .added
                .extend(named.into_iter().filter(came_in_safely));
            self.follow_change(rosters, &link.entry);
            let change = link.entry.roster().filter(|it| it.audience == audience);
            trusted = None;
            if let Some(Change::Snapshot(snapshot)) = change.map(|it| &it.change)
                && self.is_welcome_device(rosters, id, link.entry.author)
            {
                trusted = Some(snapshot);
            }
        }
        let added = &mut self.circles.entry(id).or_default().added;
        // It may stand for an add that has changed their passes, or for a confirmation of other keys.
        added.retain(|user| self.barred.iter().all(|it| (it.0, it.1) != (id, *user)));
        added.retain(came_in_safely);
        if let Some(circle) = trusted.and(rosters.circle(id)) {
            added.retain(|user| circle.listed(Rosters::NOW).any(|it| it == *user));
            added.extend(circle.listed(Rosters::NOW).filter(came_in_safely));
        }
        self.welcome_known_passes(rosters);
    }

    /// The last position at which someone who is not welcome could have let others into a circle. A snapshot does
    /// not say who has added whom, and its signer may not have known that she was out.
    fn exposed_until(&self, rosters: &Rosters, id: CircleId) -> Position {
        let Some((welcome, circle)) = self.circles.get(&id).zip(rosters.circle(id)) else {
            return Position::START;
        };
        let end = |it: &Period| it.until.unwrap_or(Rosters::NOW);
        let removed = (self.members.iter()).filter(|it| it.0 == id && circle.has_managed(it.1));
        let removed = removed.flat_map(|&(_, user, since)| {
            (circle.periods(user).iter()).filter(move |it| it.from <= since)
        });
        let revoked = (rosters.store().principals()).filter(|(device, it)| {
            it.is_device()
                && circle.has_managed(it.user)
                && self.stems_from_the_ended(rosters, *device)
        });
        let spans = removed.chain(revoked.map(|it| &it.1.span));
        let gone_at = self.former_managers.gone_at(rosters, id);
        let mut until = spans.map(end).fold(gone_at, Position::max);
        // So could the managers whom they may have let in.
        let others = (circle.listed(Rosters::NOW).chain(circle.former_members()))
            .filter(|it| circle.has_managed(*it) && !welcome.has(rosters, circle, *it));
        let mut periods = Vec::from_iter(others.flat_map(|user| {
            let with_known_keys = usize::from(welcome.former.contains_key(&user));
            circle.periods(user).iter().skip(with_known_keys)
        }));
        periods.sort_by_key(|it| it.from);
        for period in periods {
            if period.from <= until {
                until = until.max(end(period));
            }
        }
        until
    }

    /// Welcomes those whose places wait for the passes that they had waited for. The roster drops a pass once it has
    /// been shown, so that cannot be checked later. Returns whether any is new.
    fn welcome_known_passes(&mut self, rosters: &Rosters) -> bool {
        let mut is_new = false;
        for &(id, user, _) in &self.barred {
            if let Some((welcome, circle)) = self.circles.get_mut(&id).zip(rosters.circle(id))
                && let Some(pass) = circle.awaited_pass(user)
                && welcome.former.get(&user) == Some(&Some(pass.keys.fingerprint()))
            {
                is_new |= welcome.added.insert(user);
            }
        }
        is_new
    }

    /// The changes that would put out those who can read anything that `reader` can.
    pub fn removals(&self, rosters: &Rosters, reader: DeviceId) -> Vec<Intent> {
        if self.found_clear.get().is_some() {
            return Vec::new();
        }
        let devices = self.unwelcome_devices(rosters);
        let revocation = (!devices.is_empty()).then_some(Intent::Revoke {
            users: Vec::new(),
            devices,
        });
        let barred = (self.barred.iter())
            .filter(|it| rosters.role(it.1, it.0.into(), Rosters::NOW).is_some());
        let back_in = (self.members.iter().chain(barred))
            .filter(|it| is_still_in(rosters, it))
            .map(|&(circle, user, _)| (circle, user));
        let circles = (self.circles.iter())
            .filter_map(|(id, welcome)| Some((*id, welcome, rosters.circle(*id)?)));
        let let_in = circles.flat_map(|(id, welcome, circle)| {
            let listed = circle.listed(Rosters::NOW);
            let unwelcome = listed.filter(|user| !welcome.has(rosters, circle, *user));
            unwelcome.map(move |user| (id, user))
        });
        let let_in = let_in.chain(self.with_other_passes(rosters));
        let unopposed = (self.kept_out.iter())
            .filter(|it| is_open_to_an_old_add(rosters, it, reader))
            .map(|&(circle, user, _)| (circle, user));
        let members = BTreeSet::from_iter(back_in.chain(let_in).chain(unopposed));
        let removal = |&(circle, user): &(CircleId, UserId)| {
            let decided_at = rosters.chain(circle.into())?.last();
            let is_due = is_concerned(rosters, circle, reader)
                && !self.would_erase(rosters, circle, &members)
                && !would_need_consent(rosters, circle, user, reader)
                && !would_inherit(rosters, circle, user, reader);
            is_due.then(|| Intent::Remove {
                circle,
                users: vec![user],
                decided_at,
                // A relay would hold an admin's back otherwise, while another device's write could get ahead of it.
                destroy: true,
            })
        };
        let members = members.iter().filter_map(removal);
        let removals = Vec::from_iter(revocation.into_iter().chain(members));
        if removals.is_empty() {
            self.found_clear.get_or_init(|| ());
        }
        removals
    }

    /// Whether a member of a circle had left it in the former history, or had lost all the devices that she has.
    pub fn was_out(&self, rosters: &Rosters, circle: CircleId, user: UserId) -> bool {
        let mut removed = (self.members.iter()).filter(|it| (it.0, it.1) == (circle, user));
        let mut hers = (rosters.store().principals())
            .filter(|(_, it)| it.user == user && it.is_lasting() && it.span.until.is_none());
        removed.any(|it| is_still_in(rosters, it))
            || hers.all(|(id, _)| self.stems_from_the_ended(rosters, id))
    }

    /// Whether a circle has nobody but those who are to be put out, although the former history had left it
    /// someone. Nobody else writes there, so removing them would protect nothing, and would erase its rows.
    fn would_erase(
        &self,
        rosters: &Rosters,
        id: CircleId,
        out: &BTreeSet<(CircleId, UserId)>,
    ) -> bool {
        let (store, now) = (rosters.store(), Rosters::NOW);
        let was_emptied = self.circles.get(&id).is_some_and(|it| it.former.is_empty());
        rosters.circle(id).is_some_and(|circle| {
            let is_awaited = |user: &UserId| {
                let waiting = circle.waiting_for(store, *user, now);
                matches!(waiting, Some(Waiting::Invited | Waiting::Pass))
            };
            let mut members = circle.members(store, now).peekable();
            !was_emptied
                && members.peek().is_some()
                && (members.chain(circle.listed(now).filter(is_awaited)))
                    .all(|it| out.contains(&(id, it)))
        })
    }

    /// The places that had waited for one pass and now wait for another, which nobody who is welcome has given.
    /// Whoever enters gets the circle's earlier keys too, so it would be too late to put her out then.
    fn with_other_passes(&self, rosters: &Rosters) -> Vec<(CircleId, UserId)> {
        let has_another = |&(id, user): &(CircleId, UserId)| {
            (self.circles.get(&id).zip(rosters.circle(id))).is_some_and(|(welcome, circle)| {
                circle.awaited_pass(user).is_some() && !welcome.added.contains(&user)
            })
        };
        let places = self.barred.iter().map(|it| (it.0, it.1));
        places.filter(has_another).collect()
    }

    fn unwelcome_devices(&self, rosters: &Rosters) -> Vec<DeviceId> {
        if self.devices.is_empty() {
            return Vec::new();
        }
        let live = (rosters.store().principals()).filter(|(_, it)| it.span.until.is_none());
        let live = live.map(|(id, _)| id);
        live.filter(|id| self.stems_from_the_ended(rosters, *id))
            .collect()
    }

    /// Whether a device or a code had ended, or has since been enrolled by way of one that had.
    fn stems_from_the_ended(&self, rosters: &Rosters, id: DeviceId) -> bool {
        let is_known = |it: &DeviceId| self.devices.contains(it) || self.live_devices.contains(it);
        let sponsor = |it: &DeviceId| match is_known(it) {
            true => None,
            false => rosters.store().sponsor_of(*it),
        };
        // A false snapshot can have codes that made each other.
        let mut passed = BTreeSet::new();
        let chain = std::iter::successors(Some(id), sponsor).take_while(|it| passed.insert(*it));
        chain.last().is_some_and(|it| self.devices.contains(&it))
    }

    fn is_welcome_device(&self, rosters: &Rosters, id: CircleId, device: DeviceId) -> bool {
        let user = rosters.store().principal(device).map(|it| it.user);
        let (Some(user), Some(welcome), Some(circle)) =
            (user, self.circles.get(&id), rosters.circle(id))
        else {
            return false;
        };
        let mut removed = self.members.iter().filter(|it| (it.0, it.1) == (id, user));
        let mut kept_out = self.kept_out.iter().filter(|it| (it.0, it.1) == (id, user));
        welcome.has(rosters, circle, user)
            && !removed.any(|it| is_still_in(rosters, it))
            && !kept_out.any(|it| is_unopposed(circle, it))
            && !self.stems_from_the_ended(rosters, device)
    }
}

/// Whether `restored` has the removal that ended a user's `last` period in `former`. If it no longer shows that, only
/// its history can prove it. No position does, since the logs can part long before the restart.
fn has_removal(
    former: &Rosters,
    restored: &Rosters,
    (id, user): (CircleId, UserId),
    last: Period,
) -> bool {
    let Some((now, until)) = restored.circle(id).zip(last.until) else {
        return false;
    };
    // A manager whose removal is lost could copy an opening.
    let was_out_at = |opening| !now.periods(user).iter().any(|it| it.holds(opening));
    now.periods(user).contains(&last) || shares_history(former, restored, id, until, was_out_at)
}

/// Whether both rosters of a circle are known to have the same changes up to `position`. An epoch that both have
/// opened later shows that, since an opening has a new key and is never given back. `counts` can rule one out.
pub(super) fn shares_history(
    former: &Rosters,
    restored: &Rosters,
    circle: CircleId,
    position: Position,
    counts: impl Fn(Position) -> bool,
) -> bool {
    let audience = circle.into();
    let Some((had, has)) = former.epochs(audience).zip(restored.epochs(audience)) else {
        return false;
    };
    let mut later = (had.iter()).filter(|it| it.span.from > position && counts(it.span.from));
    continues(former, restored, audience)
        || later.any(|was| {
            (has.get(was.epoch))
                .is_some_and(|is| (is.span.from, is.commitment) == (was.span.from, was.commitment))
        })
}

/// Whether a roster of `restored` is known to have all the changes that it has in `former`.
fn continues(former: &Rosters, restored: &Rosters, audience: Audience) -> bool {
    (restored.chain(audience).zip(former.chain(audience)))
        .is_some_and(|(is, was)| is.continues(was))
}

/// Those who are not in a circle, each with the last removal of her that it remembers.
fn last_removals(circle: &CircleRoster) -> impl Iterator<Item = (UserId, Position)> {
    let out = circle.named().filter(|it| !is_listed(circle, *it));
    out.filter_map(|user| Some((user, circle.removals(user).iter().map(|it| it.1).max()?)))
}

/// Whether a removal in `restored` may stand for an earlier one than a user's last, so that the add between them can
/// still arrive. Only a manager asks for a new one, since anyone else would have to wait although all may be back.
fn may_lack_the_last_removal(
    former: &Rosters,
    restored: &Rosters,
    (id, user): (CircleId, UserId),
    reader: DeviceId,
) -> bool {
    let Some((was, is)) = former.circle(id).zip(restored.circle(id)) else {
        return false;
    };
    let role = (restored.store().principal(reader))
        .and_then(|it| restored.role(it.user, id.into(), Rosters::NOW));
    let last = was.removals(user).iter().max_by_key(|it| it.1);
    role == Some(Role::Manager)
        && !is_listed(is, user)
        && (was.periods(user).len() > 1 || was.removals(user).len() > 1)
        && last.is_some_and(|it| !is.removals(user).contains(it))
}

fn is_listed(circle: &CircleRoster, user: UserId) -> bool {
    (circle.periods(user).last()).is_some_and(|it| it.until.is_none())
}

/// Whether a user must be removed before `writer` writes, even if she is not in. That supersedes an old add of her
/// which is sent again or given back. To remove her only afterwards would be too late, since an add comes with the key.
fn is_open_to_an_old_add(
    rosters: &Rosters,
    out @ &(circle, user, _): &(CircleId, UserId, Position),
    writer: DeviceId,
) -> bool {
    let can_be_added =
        rosters.role(user, Audience::Store, Rosters::NOW).is_some() || rosters.is_invited(user);
    rosters
        .circle(circle)
        .is_some_and(|it| is_unopposed(it, out))
        && can_be_added
        && (rosters.access(writer, circle.into(), Rosters::NOW)).is_some()
        && !rosters.is_read_only(writer, circle.into())
}

/// Whether a circle has certainly not removed a user since a position.
fn is_unopposed(circle: &CircleRoster, &(_, user, since): &(CircleId, UserId, Position)) -> bool {
    circle.removals(user).iter().all(|(_, at)| *at <= since) && circle.forgotten_removal() <= since
}

/// Where a restored roster has made up for a user's last removal in the `former` one. An earlier removal will not do,
/// since the add behind it may come back too.
fn last_removal_again(
    former: &CircleRoster,
    restored: &CircleRoster,
    user: UserId,
    horizon: Position,
) -> Option<Position> {
    let (had, now) = (former.periods(user), restored.periods(user));
    let lost = had.iter().filter(|it| !now.contains(it)).count();
    let ends = now
        .iter()
        .filter(|it| !had.contains(it))
        .filter_map(|it| it.until);
    // One that ends before the former roster's horizon may only have been forgotten there.
    ends.filter(|it| *it > horizon).nth(lost.checked_sub(1)?)
}

/// Whether a user is in a circle, and has not been removed since a position.
fn is_still_in(rosters: &Rosters, &(circle, user, since): &(CircleId, UserId, Position)) -> bool {
    rosters.circle(circle).is_some_and(|roster| {
        roster.listed(Rosters::NOW).any(|it| it == user) && !roster.left_since(user, since)
    })
}

/// Whether a device follows a circle's roster, as a member's or an admin's does.
fn is_concerned(rosters: &Rosters, circle: CircleId, device: DeviceId) -> bool {
    rosters.store().principal(device).is_some_and(|it| {
        rosters.store().is_admin(it.user)
            || rosters.role(it.user, circle.into(), Rosters::NOW).is_some()
    })
}

/// Whether an admin who is not in a circle may not remove this member, since she has become its last. The
/// admin writes nothing there, so she does not wait for that removal.
fn would_need_consent(rosters: &Rosters, circle: CircleId, user: UserId, device: DeviceId) -> bool {
    let (store, roster) = (rosters.store(), rosters.circle(circle));
    store.principal(device).is_some_and(|admin| {
        store.binds_to_consent(admin.user)
            && rosters
                .role(admin.user, circle.into(), Rosters::NOW)
                .is_none()
            && roster.is_some_and(|it| it.relies_on(store, &[user]))
    })
}

/// Whether an admin who only reads a circle may not remove this member, since she would become its manager.
/// She writes nothing there either.
fn would_inherit(rosters: &Rosters, circle: CircleId, user: UserId, device: DeviceId) -> bool {
    let store = rosters.store();
    let admin = store.principal(device).map(|it| it.user);
    let admin = admin.filter(|it| store.is_admin(*it) && store.format() >= StoreFormat::SIX);
    (admin.zip(rosters.circle(circle)))
        .is_some_and(|(admin, it)| it.would_pass_to_reader(store, admin, &[user], Rosters::NOW))
}

/// The first keys that a user had when she was last let into a circle. An invited person has none.
fn keys_let_in(rosters: &Rosters, circle: &CircleRoster, id: UserId) -> Option<Fingerprint> {
    let (user, period) = (rosters.store().user(id)?, circle.periods(id).last()?);
    user.first_keys_at(period.from.max(user.first_joined()))
}

/// The keys of the device that used a user's invite.
fn keys_joined_with(rosters: &Rosters, id: UserId) -> Option<Fingerprint> {
    let user = rosters.store().user(id)?;
    user.first_keys_at(user.first_joined())
}
