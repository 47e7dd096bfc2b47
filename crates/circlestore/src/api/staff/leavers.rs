//! Shutting out the people whom a listing lacks, in a way that the next listing can take back.
//!
//! A revoked device erases itself, and a file that was cut short looks like one whose last people have left. So a
//! leaver is suspended first, and is revoked only once the listings have lacked her for a while.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{CircleId, Intent, Motion, Position, Role, Rosters, UserId, limits};

use super::{
    names::name_key,
    plan::{Planner, Remark},
    present::Enrolled,
};

impl<'a> Planner<'a> {
    /// Ends this device's suspensions of people who are listed again.
    pub fn reinstate_listed(&mut self) {
        let (rosters, store) = (self.rosters, self.rosters.store());
        let proposals = proposals_of(rosters, self.operator);
        // Once a suspension has ended, the next one of that user may be a person's.
        let named = BTreeSet::from_iter(proposals.iter().flat_map(|(_, users)| *users));
        (self.plan.history.shut_out).retain(|user, _| {
            named.contains(user) || store.user(*user).is_none() && !rosters.is_invited(*user)
        });

        let own = self.own_proposals();
        let made = &mut self.plan.history.suspensions;
        made.retain(|users| own.values().any(|it| it == users));
        let is_a_runs = |position| own.get(&position).is_some_and(|it| made.contains(*it));
        let (ours, others): (Vec<_>, Vec<_>) =
            (store.consent().proposals().iter()).partition(|it| is_a_runs(it.position));
        let held_by_others = others.iter().flat_map(|it| store.suspended_by(it.position));
        let held_by_others = BTreeSet::from_iter(held_by_others);
        let is_held_by_others = |user| {
            let mut live = (store.principals_of(user)).filter(|(_, it)| it.span.until.is_none());
            live.all(|(id, _)| held_by_others.contains(&id))
        };
        let mut returning = BTreeSet::new();
        for (proposal, users) in proposals {
            let present = users.iter().copied().filter(|it| self.is_present(*it));
            let (back, still_out): (Vec<_>, Vec<_>) = present.partition(|it| {
                self.ids.contains_key(it)
                    && !self.renamed.contains(it)
                    && self.plan.history.shut_out.contains_key(it)
                    && !is_held_by_others(*it)
            });
            if back.is_empty() || ours.iter().all(|it| it.position != proposal) {
                continue;
            }
            // The retraction would free the others too, if their new suspension were one proposal too many.
            let open = ours.iter().chain(&others);
            let open = open.filter(|it| it.user == self.operator).count();
            if !still_out.is_empty() && open >= limits::PROPOSALS {
                continue;
            }
            // A proposal ends as a whole, so the others are suspended again first.
            self.suspend(still_out);
            self.plan.store_changes.push(Intent::Retract(proposal));
            returning.extend(back);
        }
        self.suspended.retain(|it| !returning.contains(it));
        self.plan.summary.reinstated = returning.len();
        (self.plan.affected).extend(returning.iter().map(|it| self.ids[it].to_owned()));
        let suspended = self.suspended.iter().filter_map(|it| self.ids.get(it));
        (self.plan.remarks).extend(suspended.map(|id| ((*id).to_owned(), Remark::Suspended)));
    }

    pub fn match_leavers(&mut self, enrolled: &[Enrolled], now_ms: u64) {
        let being_replaced = self.rosters.store().being_replaced();
        let has_a_way_in = |user| self.is_present(user) || being_replaced.contains(&user);
        let adopted = (self.plan.history.adopted.iter()).map(|(user, name)| Enrolled {
            user: *user,
            id: user.to_string(),
            name: name.clone(),
            inviter: None,
        });
        let adopted = Vec::from_iter(adopted);
        let leavers = Vec::from_iter(enrolled.iter().chain(&adopted).filter(|it| {
            !self.ids.contains_key(&it.user) && !self.is_fixed(it.user) && has_a_way_in(it.user)
        }));
        let is_still_in = |it: &&Enrolled| !self.suspended.contains(&it.user);
        let still_in = Vec::from_iter(leavers.iter().copied().filter(is_still_in));
        let mut losers = match self.options.revokes_leavers {
            true => self.shut_out(&leavers, now_ms),
            false => BTreeSet::new(),
        };
        self.note_never_listed(&leavers);
        self.plan.summary.leavers = still_in.len();
        self.plan.summary.revoked = losers.len();

        // Without `revokes_leavers`, those who left long ago are still in the store, and say nothing about this listing.
        losers.extend(self.plan.circles.iter().flat_map(|it| &it.removed));
        let last = &self.plan.history.listed;
        let is_recent = |it: &Enrolled| losers.contains(&it.user) || last.contains(&it.id);
        self.plan.summary.dropped = still_in.iter().filter(|it| is_recent(it)).count();
        let suspects = still_in
            .iter()
            .filter(|it| is_recent(it) || last.is_empty());
        let by_name = BTreeMap::from_iter(suspects.map(|it| (name_key(&it.name), &it.id)));
        let renumbered = |(id, name): &(String, String)| {
            Some(((*by_name.get(&name_key(name))?).clone(), id.clone()))
        };
        self.plan.renumbered = self.plan.invites.iter().filter_map(renumbered).collect();
    }

    /// A listing that the roster does not record may have had them: a non-admin's, or one from before format 8.
    fn note_never_listed(&mut self, leavers: &[&Enrolled]) {
        let removed = self.plan.circles.iter().flat_map(|it| &it.removed);
        let mut removed = BTreeSet::from_iter(removed.copied());
        for leaver in leavers {
            removed.remove(&leaver.user);
        }
        for user in removed {
            if !self.ids.contains_key(&user) && self.is_present(user) {
                self.remark(&user.to_string(), Remark::NeverListed);
            }
        }
    }

    /// Returns those who lose their access by it.
    fn shut_out(&mut self, leavers: &[&Enrolled], now_ms: u64) -> BTreeSet<UserId> {
        let (rosters, store) = (self.rosters, self.rosters.store());
        let proposals = proposals_of(rosters, self.operator);
        let proposed = BTreeSet::from_iter(proposals.iter().flat_map(|(_, users)| *users));
        let (mut losers, mut to_suspend, mut to_revoke) = (BTreeSet::new(), Vec::new(), Vec::new());
        let mut due = Vec::new();
        // Revoking an admin may need consent, which would hold up all the others.
        for &&Enrolled { user, ref id, .. } in leavers.iter().filter(|it| !store.is_admin(it.user))
        {
            let is_suspended = self.suspended.contains(&user);
            if is_suspended || proposed.contains(&user) {
                let since = self.plan.history.shut_out.get(&user);
                let is_due = since.map(|it| {
                    u128::from(now_ms.saturating_sub(*it)) >= self.options.grace.as_millis()
                });
                match is_due {
                    Some(false) if is_suspended => {}
                    Some(true) if is_suspended => due.push((user, id.as_str())),
                    _ => self.remark(id, Remark::AwaitsConsent { is_suspended }),
                }
                continue;
            }
            losers.insert(user);
            self.plan.history.shut_out.insert(user, now_ms);
            // Ending a code erases nothing, and another can be made.
            let has_only_a_code = rosters.is_invited(user) || !self.is_present(user);
            match has_only_a_code || self.options.grace.is_zero() && !rosters.relies_on(user) {
                true => to_revoke.push(user),
                false => to_suspend.push(user),
            }
        }
        self.suspend(to_suspend);
        if !to_revoke.is_empty() {
            // It is sent as a suspension if it needs consent, or a relay finds that it would erase a circle.
            to_revoke.sort();
            self.plan.history.suspensions.insert(to_revoke.clone());
            self.plan.store_changes.push(Intent::RevokeLineage {
                users: to_revoke,
                devices: Vec::new(),
                keep: Vec::new(),
            });
        }
        self.make_final(&due);
        losers
    }

    /// This device's open proposals to revoke whole users.
    fn own_proposals(&self) -> BTreeMap<Position, &'a [UserId]> {
        let store = self.rosters.store();
        let mut own = BTreeMap::from_iter(proposals_of(self.rosters, self.operator));
        for proposal in store.consent().proposals() {
            if store.first_id(proposal.device) != store.first_id(self.device) {
                own.remove(&proposal.position);
            }
        }
        own
    }

    fn suspend(&mut self, mut users: Vec<UserId>) {
        users.sort();
        // A repeat would not be logged, and must not make a person's suspension pass for a run's.
        if users.is_empty() || self.own_proposals().values().any(|it| *it == users) {
            return;
        }
        self.plan.history.suspensions.insert(users.clone());
        let devices = Vec::new();
        (self.plan.store_changes).push(Intent::Propose(Motion::Revoke { users, devices }));
    }

    /// Revokes suspended leavers for good, unless that needs consent, erases a circle or hands one to the operator.
    fn make_final(&mut self, due: &[(UserId, &str)]) {
        let (rosters, store) = (self.rosters, self.rosters.store());
        let holders = due.iter().flat_map(|(user, _)| store.principals_of(*user));
        let endangered = rosters.circles_endangered_by(None, &holders.map(|(id, _)| id).collect());
        let operator = self.operator;
        let is_at_stake = |circle: CircleId| {
            endangered.contains(&circle)
                || rosters.role(operator, circle.into(), Rosters::NOW) == Some(Role::ReadOnly)
        };
        let mut users = Vec::new();
        for &(user, id) in due {
            match store.binds_to_consent(operator) || rosters.circles_listing(user).any(is_at_stake)
            {
                true => self.remark(id, Remark::AwaitsConsent { is_suspended: true }),
                false => users.push(user),
            }
        }
        if !users.is_empty() {
            let (devices, keep) = (Vec::new(), Vec::new());
            (self.plan.store_changes).push(Intent::RevokeForGood {
                users,
                devices,
                keep,
            });
        }
    }
}

/// An admin's open proposals to revoke whole users.
fn proposals_of(rosters: &Rosters, admin: UserId) -> Vec<(Position, &[UserId])> {
    let proposals = rosters.store().consent().proposals().iter();
    let revocations = proposals.filter_map(|it| match &it.motion {
        Motion::Revoke { users, devices } if it.user == admin && devices.is_empty() => {
            Some((it.position, &users[..]))
        }
        _ => None,
    });
    revocations.collect()
}
