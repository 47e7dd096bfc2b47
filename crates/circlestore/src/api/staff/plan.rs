//! The difference between a listing and the rosters.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, CircleId, CircleRoster, Position, Rejection, Role, Rosters, StoreId, UserId, Waiting,
    limits,
};

use super::{
    Listing, Options, label,
    present::{self, Enrolled, KnownCircle},
};
use crate::{
    Error, Result,
    api::membership::check_name,
    storage::{Database, Sql, parsed},
};

/// The changes that would make a store match a [`Listing`].
#[derive(Debug)]
pub struct Plan {
    /// How much it changes.
    pub summary: Summary,
    /// The id and the name of each person to invite.
    pub invites: Vec<(String, String)>,
    /// What the operator should know of some people, under their ids.
    pub remarks: BTreeSet<(String, Remark)>,
    /// The listed circles that it leaves alone, since the operator is in them and is no manager.
    pub unmanaged: Vec<String>,
    /// The read-only members whom it lets write, each with her circle's name.
    pub new_writers: BTreeSet<(String, String)>,
    pub(super) circles: Vec<CirclePlan>,
    pub(super) revoked: Vec<UserId>,
    pub(super) rosters: Rosters,
    /// The outbox's latest item when it was made.
    pub(super) last_seq: i64,
}

/// A plan in numbers. The operator and the custodian count in none of them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Summary {
    /// New circles.
    pub created: usize,
    /// New memberships.
    pub added: usize,
    /// Memberships whose role changes.
    pub changed: usize,
    /// Memberships that end.
    pub removed: usize,
    /// The people whom a directory has enrolled, who are still in the store, and whom the listing lacks.
    pub leavers: usize,
    /// Those of them who are revoked.
    pub revoked: usize,
    /// The people whom the listing lacks, and who lose anything by it.
    pub dropped: usize,
    /// The listed people whom the store has already.
    pub kept: usize,
    /// The memberships that the directory's circles have before.
    pub memberships: usize,
    /// The circles that have any.
    pub staffed: usize,
    /// Those of them that the listing lacks.
    pub emptied: usize,
    /// The operator has none of a directory's circles, and another admin began the invites, or the listed people are in
    /// circles that she is not in.
    pub may_be_anothers: bool,
}

/// Something that a plan does not put right.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Remark {
    /// The store knows her by this other name, which cannot change.
    KnownAs(String),
    /// She is invited, although this user, whom no directory has enrolled, has her name.
    Namesake(UserId),
    /// This user has been revoked or has no device left. She is put in no circle.
    Revoked(UserId),
    /// This user has new keys. She is put in no circle until a manager has confirmed them.
    Unconfirmed(UserId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Person {
    Known(UserId),
    /// With her place among the plan's invites.
    New(usize),
}

#[derive(Debug, Default)]
pub(super) struct CirclePlan {
    pub name: String,
    /// Unless it is to be created: its id, and the position of the roster change that the plan stands on.
    pub existing: Option<(CircleId, Position)>,
    /// It was made by other means, and is marked as the directory's from now on.
    pub is_adopted: bool,
    pub added: Vec<(Person, Role)>,
    pub removed: Vec<UserId>,
}

impl Plan {
    /// Whether another admin could be making the same circles unseen. Its invites are then queued first, by
    /// [`Self::invites_alone`], and the next plan shows who began.
    pub fn could_have_a_rival(&self) -> bool {
        let is_new = |it: &CirclePlan| it.existing.is_none() || it.is_adopted;
        !self.invites.is_empty() && self.summary.created > 0 && self.circles.iter().all(is_new)
    }

    /// Leaves out everything but the invites.
    pub fn invites_alone(mut self) -> Self {
        self.circles.clear();
        self.revoked.clear();
        self
    }

    pub(super) fn new(
        database: &Database,
        store: StoreId,
        listing: &Listing,
        options: Options,
    ) -> Result<Self> {
        let (rosters, keyring) = (
            database.keys().load_rosters(store)?,
            database.keys().load_keyring()?,
        );
        let enrolled = present::people(&rosters, &keyring)?;
        let mut planner = Planner {
            rosters: &rosters,
            operator: database.user()?,
            people: BTreeMap::new(),
            unconfirmed: BTreeSet::new(),
            renamed: BTreeSet::new(),
            plan: Self {
                summary: Summary::default(),
                invites: Vec::new(),
                remarks: BTreeSet::new(),
                unmanaged: Vec::new(),
                new_writers: BTreeSet::new(),
                circles: Vec::new(),
                revoked: Vec::new(),
                rosters: Rosters::new(store),
                last_seq: database.outbox().last_seq(),
            },
        };
        planner.match_people(listing, &enrolled)?;
        if options.trusts_new_names {
            planner.renamed.clear();
        }
        planner.note_namesakes(database, &enrolled)?;
        let sql = "SELECT user FROM circlestore__members WHERE waiting = ? AND circle IN (SELECT id FROM circlestore_circles)";
        let unconfirmed =
            database.select(sql, [Waiting::KeysChanged.name()], |row| parsed(row, 0))?;
        planner.unconfirmed = BTreeSet::from_iter(unconfirmed);
        planner.match_circles(
            listing,
            &present::circles(&rosters, &keyring, planner.operator),
            enrolled.iter().find_map(|it| it.inviter),
        )?;
        planner.find_leavers(&enrolled, options.revokes_leavers);
        let plan = planner.plan;
        Ok(Self { rosters, ..plan })
    }
}

struct Planner<'a> {
    rosters: &'a Rosters,
    operator: UserId,
    /// Who each of the listing's ids is.
    people: BTreeMap<&'a str, Person>,
    /// The users whose new keys one of the operator's circles has yet to confirm.
    unconfirmed: BTreeSet<UserId>,
    /// The users whose ids may have gone to other people.
    renamed: BTreeSet<Person>,
    plan: Plan,
}

impl<'a> Planner<'a> {
    fn is_present(&self, user: UserId) -> bool {
        self.rosters
            .role(user, Audience::Store, Rosters::NOW)
            .is_some()
            || self.rosters.is_invited(user)
    }

    fn remark(&mut self, id: &str, remark: Remark) {
        self.plan.remarks.insert((id.to_owned(), remark));
    }

    fn match_people(&mut self, listing: &'a Listing, enrolled: &[Enrolled]) -> Result<()> {
        let by_id = BTreeMap::from_iter(enrolled.iter().rev().map(|it| (&it.id, it)));
        let (store, mut ids_of) = (self.rosters.store(), BTreeMap::new());
        for (id, name) in &listing.people {
            let is_a_user = |it: &UserId| store.user(*it).is_some() || self.rosters.is_invited(*it);
            let known = by_id.get(id);
            let Some(user) = known
                .map(|it| it.user)
                .or(id.parse().ok().filter(is_a_user))
            else {
                check_label(name, id)?;
                self.people.insert(id, Person::New(self.plan.invites.len()));
                self.plan.invites.push((id.clone(), name.clone()));
                continue;
            };
            if let Some(other) = ids_of.insert(user, id) {
                let (name, ids) = (name.clone(), vec![other.clone(), id.clone()]);
                return Err(Error::AmbiguousName { name, ids });
            }
            self.people.insert(id, Person::Known(user));
            self.plan.summary.kept += 1;
            if let Some(known) = known.filter(|it| it.name != *name) {
                self.renamed.insert(Person::Known(user));
                self.remark(id, Remark::KnownAs(known.name.clone()));
            }
            if !self.is_present(user) {
                self.remark(id, Remark::Revoked(user));
            }
        }
        match store.recipient_count() + self.plan.invites.len() > limits::STORE_PRINCIPALS {
            true => Err(Rejection::TooManyDevices.into()),
            false => Ok(()),
        }
    }

    fn note_namesakes(&mut self, database: &Database, enrolled: &[Enrolled]) -> Result<()> {
        let enrolled = BTreeSet::from_iter(enrolled.iter().map(|it| it.user));
        let sql = "SELECT name, id FROM circlestore_users WHERE name IS NOT NULL";
        let mut others: Vec<(String, UserId)> =
            database.select(sql, [], |row| Ok((row.get(0)?, parsed(row, 1)?)))?;
        others.retain(|(_, user)| !enrolled.contains(user));
        let others = BTreeMap::from_iter(others);
        let namesake = |(id, name): &(String, String)| {
            Some((id.clone(), Remark::Namesake(*others.get(name)?)))
        };
        (self.plan.remarks).extend(self.plan.invites.iter().filter_map(namesake));
        Ok(())
    }

    fn match_circles(
        &mut self,
        listing: &Listing,
        known: &BTreeMap<String, Vec<KnownCircle<'_>>>,
        first_inviter: Option<UserId>,
    ) -> Result<()> {
        for (name, members) in &listing.circles {
            check_label(name, "")?;
            let mut bearers = Vec::from_iter(known.get(&name.to_lowercase()).into_iter().flatten());
            if bearers.iter().any(|it| it.is_marked) {
                bearers.retain(|it| it.is_marked);
            }
            if bearers.len() > 1 {
                let (name, ids) = (
                    name.clone(),
                    bearers.iter().map(|it| it.id.to_string()).collect(),
                );
                return Err(Error::AmbiguousName { name, ids });
            }
            match bearers.first() {
                Some(circle) if !circle.is_managed => self.plan.unmanaged.push(name.clone()),
                circle => self.match_members(name, circle.copied(), members)?,
            }
        }
        let listed = BTreeSet::from_iter(listing.circles.keys().map(|it| it.to_lowercase()));
        let is_ours = |it: &&KnownCircle<'_>| it.is_marked && it.is_managed;
        for (name, circles) in known.iter().filter(|(it, _)| !listed.contains(*it)) {
            for circle in circles.iter().filter(is_ours) {
                self.match_members(name, Some(circle), &BTreeMap::new())?;
            }
        }
        let is_elsewhere = |person: &Person| {
            let is_foreign = |it: CircleId| {
                self.rosters
                    .role(self.operator, it.into(), Rosters::NOW)
                    .is_none()
            };
            matches!(*person, Person::Known(user) if self.rosters.circles_listing(user).any(is_foreign))
        };
        let has_rival = self.rosters.store().is_admin(self.operator)
            && first_inviter.is_some_and(|it| it != self.operator);
        self.plan.summary.may_be_anothers = !known.values().flatten().any(|it| is_ours(&it))
            && (has_rival || self.people.values().any(is_elsewhere));
        Ok(())
    }

    fn match_members(
        &mut self,
        name: &str,
        circle: Option<&KnownCircle<'_>>,
        members: &BTreeMap<String, Role>,
    ) -> Result<()> {
        let seen = |it: &KnownCircle<'_>| Some((it.id, self.rosters.chain(it.id.into())?.last()));
        let mut plan = CirclePlan {
            name: name.to_owned(),
            existing: circle.and_then(seen),
            is_adopted: circle.is_some_and(|it| !it.is_marked),
            ..CirclePlan::default()
        };
        let mut unlisted = circle
            .map(|it| self.places_in(it.roster))
            .unwrap_or_default();
        self.plan.summary.memberships += unlisted.len();
        self.plan.summary.staffed += usize::from(!unlisted.is_empty());
        self.plan.summary.emptied += usize::from(!unlisted.is_empty() && members.is_empty());
        for (id, &role) in members {
            let person =
                *(self.people.get(id.as_str())).ok_or_else(|| Error::UnknownUser(id.clone()))?;
            let had = match person {
                Person::Known(user) => unlisted.remove(&user),
                Person::New(_) => None,
            };
            if had == Some(role) || !self.may_add(id, person, circle.map(|it| it.roster)) {
                continue;
            }
            let is_demotion = had == Some(Role::Manager) || had.is_some() && role == Role::ReadOnly;
            if self.renamed.contains(&person) && !is_demotion {
                continue;
            }
            // An add never takes a manager's right away, unless it makes her read-only.
            if (had, role) == (Some(Role::Manager), Role::Member) {
                plan.added.push((person, Role::ReadOnly));
            }
            plan.added.push((person, role));
            if had == Some(Role::ReadOnly) {
                self.plan.new_writers.insert((id.clone(), name.to_owned()));
            }
            match had {
                Some(_) => self.plan.summary.changed += 1,
                None => self.plan.summary.added += 1,
            }
        }
        plan.removed = unlisted.into_keys().collect();
        self.plan.summary.removed += plan.removed.len();
        self.plan.summary.created += usize::from(circle.is_none());
        self.plan.circles.push(plan);
        Ok(())
    }

    /// The operator and the custodian are in every circle, whatever the listing says.
    fn is_fixed(&self, user: UserId) -> bool {
        user == self.operator || self.rosters.store().custodian() == Some(user)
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

    /// One person who may not be added would have the add of all the others rejected with hers.
    fn may_add(&mut self, id: &str, person: Person, roster: Option<&CircleRoster>) -> bool {
        let Person::Known(user) = person else {
            return true;
        };
        if self.unconfirmed.contains(&user)
            || roster.is_some_and(|it| it.misses_confirmation(self.rosters.store(), user))
        {
            self.remark(id, Remark::Unconfirmed(user));
            return false;
        }
        self.is_present(user) && !self.is_fixed(user)
    }

    fn find_leavers(&mut self, enrolled: &[Enrolled], revokes: bool) {
        let listed = BTreeSet::from_iter(self.people.values());
        let is_unlisted = |user: &UserId| !listed.contains(&Person::Known(*user));
        let users = enrolled.iter().map(|it| it.user).filter(is_unlisted);
        let mut leavers =
            Vec::from_iter(users.filter(|it| self.is_present(*it) && !self.is_fixed(*it)));
        self.plan.summary.leavers = leavers.len();
        // Revoking an admin may need consent, which would hold up all the others.
        leavers.retain(|it| revokes && !self.rosters.store().is_admin(*it));
        let removed = self.plan.circles.iter().flat_map(|it| &it.removed);
        let dropped = removed.chain(&leavers).copied().filter(is_unlisted);
        self.plan.summary.dropped = BTreeSet::from_iter(dropped).len();
        self.plan.summary.revoked = leavers.len();
        self.plan.revoked = leavers;
    }
}

fn check_label(name: &str, id: &str) -> Result<()> {
    check_name(name)?;
    match label(name, id).len() <= limits::NAME_BYTES {
        true => Ok(()),
        false => Err(Error::BadName),
    }
}
