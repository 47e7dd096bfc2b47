//! Which circle each listed name means, and how its members differ from the listing's.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{CircleId, CircleRoster, Role, Rosters, UserId};

use super::{
    Listing,
    names::{Mark, label},
    plan::{CirclePlan, CircleRemark, Person, Planner, Remark},
    present::{KnownCircle, Owner},
};
use crate::{Error, Result};

type Members = BTreeMap<String, Role>;
/// The listing's circles, under the hashes of their names.
type Listed<'a> = BTreeMap<String, (&'a String, &'a Members)>;

impl Planner<'_> {
    pub fn match_circles(&mut self, listing: &Listing, known: &[KnownCircle<'_>]) -> Result<()> {
        let mut listed = Listed::new();
        for circle @ (name, _) in &listing.circles {
            if let Some((other, _)) = listed.insert(Mark::hash_of_name(name), circle) {
                let (name, ids) = (name.clone(), vec![other.clone(), name.clone()]);
                return Err(Error::AmbiguousName { name, ids });
            }
        }
        let mut by_name = BTreeMap::<_, Vec<_>>::new();
        for circle in known {
            by_name
                .entry(Mark::hash_of_name(&circle.name))
                .or_default()
                .push(circle);
        }
        let ours = Vec::from_iter(known.iter().filter(|it| it.owner == Owner::Operator));
        let meant = self.assign_names(&listed, &ours);
        let remembered = std::mem::take(&mut self.plan.history.circles);
        let lost = self.note_lost(&remembered, &listed, known);

        for (name, members) in &listing.circles {
            let hash = Mark::hash_of_name(name);
            let bearers = by_name.get(&hash).map_or(&[][..], Vec::as_slice);
            let circle = match meant.get(&hash) {
                Some(circle) => Some(*circle),
                None if lost.contains(&hash) => continue,
                None => adoptable(name, bearers, known, &listed)?,
            };
            for other in bearers.iter().filter(|it| it.owner == Owner::Operator) {
                if circle.is_none_or(|it| it.id != other.id) {
                    self.remark_on(name, CircleRemark::Namesake(other.id));
                }
            }
            self.match_listed(name, circle, members)?;
        }

        let in_use = BTreeSet::from_iter(meant.values().map(|it| it.id));
        for circle in ours.iter().filter(|it| !in_use.contains(&it.id)) {
            if circle.is_managed {
                let mut plan = self.match_members(Some(circle), &Members::new())?;
                plan.is_unused_twin = meant.contains_key(&circle.listed_as)
                    && circle.roster.named().all(|it| self.is_fixed(it));
                self.plan.circles.push(plan);
            } else {
                self.remark_on(&circle.name, CircleRemark::OutOfReach(circle.id));
            }
        }
        for circle in known
            .iter()
            .filter(|it| matches!(it.owner, Owner::Predecessor | Owner::Other))
        {
            // Its owner looks after it, unless she has left it or has only just taken it from this directory.
            let places = self.places_in(circle.roster);
            let has_owner = (circle.mark.iter())
                .any(|mark| mark.listed_as().is_none() || places.keys().any(|it| mark.is_of(*it)));
            let is_listed = self.plan.history.circles.contains_key(&circle.id);
            if !is_listed
                && circle.is_managed
                && !places.is_empty()
                && (!has_owner || remembered.contains_key(&circle.id))
            {
                self.remark_on(&circle.name, CircleRemark::Anothers(circle.id));
            }
        }
        Ok(())
    }

    fn remark_on(&mut self, name: &str, remark: CircleRemark) {
        self.plan.circle_remarks.insert((name.to_owned(), remark));
    }

    /// Which of the directory's circles each listed name means. Of two with one mark, the earlier in the log counts.
    fn assign_names<'k, 'r>(
        &self,
        listed: &Listed<'_>,
        ours: &[&'k KnownCircle<'r>],
    ) -> BTreeMap<String, &'k KnownCircle<'r>> {
        let mut meant = BTreeMap::new();
        // Renamed circles choose last, so that no manager gets another team's staff by taking its name.
        let mut circles = Vec::from_iter(ours.iter().map(|it| (Mark::hash_of_name(&it.name), *it)));
        circles.sort_by_key(|(name, it)| *name != it.listed_as);
        for (name, circle) in circles {
            // A renamed circle goes by either name. If both are listed, it keeps the one that has more of its members.
            let overlap = |hash: &String| {
                let ids = (circle.roster.listed(Rosters::NOW)).filter_map(|it| self.ids.get(&it));
                ids.filter(|id| listed[hash].1.contains_key(**id)).count()
            };
            let names = [name, circle.listed_as.clone()].into_iter();
            let free = names.filter(|it| listed.contains_key(it) && !meant.contains_key(it));
            if let Some(hash) = free.max_by_key(overlap) {
                meant.insert(hash, circle);
            }
        }
        meant
    }

    /// Reports the directory's circles that the operator can no longer read, and returns their names' hashes.
    fn note_lost(
        &mut self,
        remembered: &BTreeMap<CircleId, String>,
        listed: &Listed<'_>,
        known: &[KnownCircle<'_>],
    ) -> BTreeSet<String> {
        let known = BTreeSet::from_iter(known.iter().map(|it| it.id));
        let mut lost = BTreeSet::new();
        for (&id, mark) in remembered.iter().filter(|(id, _)| !known.contains(id)) {
            let has_ended = match self.rosters.circle(id) {
                Some(roster) => roster.is_deserted(self.rosters.store()),
                // An admin has every circle's roster.
                None => self.rosters.store().is_admin(self.operator),
            };
            if has_ended {
                continue;
            }
            let mark = Mark(mark.clone());
            match mark.listed_as().and_then(|it| listed.get_key_value(it)) {
                Some((hash, (name, _))) => {
                    self.remark_on(name, CircleRemark::OutOfReach(id));
                    self.plan.history.circles.insert(id, mark.0);
                    lost.insert(hash.clone());
                }
                None => self.remark_on(&id.to_string(), CircleRemark::OutOfReach(id)),
            }
        }
        lost
    }

    fn is_outside(&self, circle: CircleId) -> bool {
        (self
            .rosters
            .role(self.operator, circle.into(), Rosters::NOW))
        .is_none()
    }

    pub fn note_rival(&mut self, known: &[KnownCircle<'_>], first_inviter: Option<UserId>) {
        let is_elsewhere = |user: &UserId| {
            self.rosters
                .circles_listing(*user)
                .any(|it| self.is_outside(it))
        };
        let has_rival = self.rosters.store().is_admin(self.operator)
            && first_inviter.is_some_and(|it| it != self.operator);
        self.plan.summary.may_be_anothers = !(known.iter())
            .any(|it| it.is_managed && it.owner != Owner::Nobody)
            && (has_rival || self.ids.keys().any(is_elsewhere));
    }

    fn match_listed(
        &mut self,
        name: &str,
        circle: Option<&KnownCircle<'_>>,
        members: &Members,
    ) -> Result<()> {
        let mark = Mark::new(self.operator, name);
        let Some(circle) = circle else {
            return self.create(name, &mark, members);
        };
        if !circle.is_managed && circle.owner != Owner::Operator {
            self.plan.unmanaged.push(name.to_owned());
            return Ok(());
        }
        self.plan.history.circles.insert(circle.id, mark.0.clone());
        if !circle.is_managed {
            self.remark_on(name, CircleRemark::OutOfReach(circle.id));
            return Ok(());
        }
        if circle.owner == Owner::Other {
            self.plan.taken.push(name.to_owned());
        }
        let mut plan = self.match_members(Some(circle), members)?;
        if circle.mark.as_ref() != Some(&mark) {
            // It keeps the name that a manager gave it, if that leaves room for the mark.
            plan.label = Some(label(&circle.name, &mark.0).or_else(|_| label(name, &mark.0))?);
        }
        self.plan.circles.push(plan);
        Ok(())
    }

    fn create(&mut self, name: &str, mark: &Mark, members: &Members) -> Result<()> {
        // Another device of the operator's may have made it before, and she cannot read the name of one that she is out of.
        let rosters = self.rosters;
        for id in members
            .keys()
            .filter(|it| !self.plan.history.listed.contains(*it))
        {
            if let Some(Person::Known(user)) = self.people.get(id.as_str()) {
                let was_hers = |id: &CircleId| {
                    self.is_outside(*id)
                        && rosters
                            .circle(*id)
                            .is_some_and(|it| it.has_managed(self.operator))
                };
                let former = rosters.circles_listing(*user).find(was_hers);
                (self.plan.circle_remarks)
                    .extend(former.map(|it| (name.to_owned(), CircleRemark::MayReplace(it))));
            }
        }
        let mut plan = self.match_members(None, members)?;
        plan.label = Some(label(name, &mark.0)?);
        self.plan.circles.push(plan);
        self.plan.new_circles.push(name.to_owned());
        self.plan.summary.created += 1;
        Ok(())
    }

    fn match_members(
        &mut self,
        circle: Option<&KnownCircle<'_>>,
        members: &Members,
    ) -> Result<CirclePlan> {
        let seen = |it: &KnownCircle<'_>| Some((it.id, self.rosters.chain(it.id.into())?.last()));
        let mut plan = CirclePlan {
            existing: circle.and_then(seen),
            ..CirclePlan::default()
        };
        let places = circle
            .map(|it| self.places_in(it.roster))
            .unwrap_or_default();
        let mut staying = BTreeSet::new();
        for (id, &role) in members {
            let person =
                *(self.people.get(id.as_str())).ok_or_else(|| Error::UnknownUser(id.clone()))?;
            let mut had = None;
            if let Person::Known(user) = person {
                staying.insert(user);
                had = places.get(&user).copied();
                self.note_pass(id, user, circle);
                if !self.may_give(id, user, circle, (had, role)) {
                    continue;
                }
            }
            match (person, had, role) {
                // An add never takes a manager's right away, unless it makes her read-only.
                (Person::Known(user), Some(Role::Manager), Role::Member) => plan.demoted.push(user),
                _ => plan.added.push((person, role)),
            }
            self.plan.affected.insert(id.clone());
            match had {
                Some(_) => self.plan.summary.changed += 1,
                None => self.plan.summary.added += 1,
            }
        }
        // A user with no device keeps her place, and a replacement code and a confirmation would give it back.
        let could_read =
            |it: &UserId| places.contains_key(it) || self.rosters.store().user(*it).is_some();
        let all = circle
            .into_iter()
            .flat_map(|it| it.roster.listed(Rosters::NOW));
        plan.removed = Vec::from_iter(
            all.filter(|it| could_read(it) && !staying.contains(it) && !self.is_fixed(*it)),
        );

        let movers = plan.removed.iter().filter_map(|it| self.ids.get(it));
        self.plan.affected.extend(movers.map(|it| (*it).to_owned()));
        let summary = &mut self.plan.summary;
        summary.removed += plan.removed.len();
        summary.memberships += places.len();
        summary.lacking += places.keys().filter(|it| !staying.contains(it)).count();
        summary.staffed += usize::from(!places.is_empty());
        summary.emptied += usize::from(!places.is_empty() && members.is_empty());
        Ok(plan)
    }

    fn places_in(&self, roster: &CircleRoster) -> BTreeMap<UserId, Role> {
        let store = self.rosters.store();
        let waiting = roster
            .waiting(store)
            .into_iter()
            .map(|(user, role, _)| (user, role));
        let places = roster.roles(store, Rosters::NOW).into_iter().chain(waiting);
        places.filter(|(user, _)| !self.is_fixed(*user)).collect()
    }

    fn note_pass(&mut self, id: &str, user: UserId, circle: Option<&KnownCircle<'_>>) {
        if let Some(pass) = circle.and_then(|it| it.roster.awaited_pass(user))
            && self.is_present(user)
            && circle.is_some_and(|it| {
                it.roster
                    .waiting_for(self.rosters.store(), user, Rosters::NOW)
                    .is_some()
            })
        {
            self.plan.passes.push((id.to_owned(), user, pass.keys));
            if !self.rosters.is_invited(user) {
                self.remark(id, Remark::AwaitsPass);
            }
        }
    }

    /// Whether a user needs an add to get a role, and may have it. One person who may not be added would have the add
    /// of all the others rejected with hers.
    fn may_give(
        &mut self,
        id: &str,
        user: UserId,
        circle: Option<&KnownCircle<'_>>,
        (had, role): (Option<Role>, Role),
    ) -> bool {
        if self.is_fixed(user) || !self.is_present(user) {
            return false;
        }
        // A circle that is yet to be made has no roster, like one with any unknown id.
        let circle = circle.map(|it| it.id).unwrap_or_default();
        if self.rosters.has_unchecked_keys(self.operator, user)
            || self
                .rosters
                .must_confirm_before_adding(self.operator, circle, user)
        {
            self.remark(id, Remark::Unconfirmed(user));
            return false;
        }
        let is_demotion = had == Some(Role::Manager) || had.is_some() && role == Role::ReadOnly;
        let may_gain = !self.renamed.contains(&user) && !self.suspended.contains(&user);
        had != Some(role) && (is_demotion || may_gain)
    }
}

/// The circle that a listed name means, if the directory has none for it. `bearers` are those that have the name.
fn adoptable<'k, 'r>(
    name: &str,
    bearers: &[&'k KnownCircle<'r>],
    known: &'k [KnownCircle<'r>],
    listed: &Listed<'_>,
) -> Result<Option<&'k KnownCircle<'r>>> {
    let mut candidates = Vec::from_iter(
        bearers
            .iter()
            .copied()
            .filter(|it| it.owner != Owner::Operator),
    );
    if candidates.is_empty() {
        // A circle that is handed over may have been renamed.
        let hash = Mark::hash_of_name(name);
        let others = &known[known.partition_point(|it| it.owner == Owner::Operator)..];
        candidates.extend(others.iter().filter(|it| {
            it.listed_as == hash && !listed.contains_key(&Mark::hash_of_name(&it.name))
        }));
    }
    let best = candidates.first().map(|it| it.owner);
    candidates.retain(|it| Some(it.owner) == best);
    if candidates.len() > 1 {
        let ids = candidates.iter().map(|it| it.id.to_string()).collect();
        return Err(Error::AmbiguousName {
            name: name.to_owned(),
            ids,
        });
    }
    Ok(candidates.pop())
}
