//! The difference between a listing and the rosters.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, CircleId, DeviceId, Intent, Position, PublicKeys, Rejection, Right, Role, Rosters,
    StoreId, UserId, limits,
};

use super::{
    Listing, Options,
    history::DirectoryHistory,
    name_changes::{AcceptedNames, NameChanges},
    names::label,
    present::{self, Enrolled},
};
use crate::{
    Error, Result,
    storage::{Database, Sql, parsed, people},
};

/// The changes that would make a store match a [`Listing`].
#[derive(Debug)]
pub struct Plan {
    /// How much it changes.
    pub summary: Summary,
    /// The id and the name of each person to invite.
    pub invites: Vec<(String, String)>,
    /// The names of the circles to create.
    pub new_circles: Vec<String>,
    /// What the operator should know of some people, under their ids.
    pub remarks: BTreeSet<(String, Remark)>,
    /// What the operator should know of some circles, under their names.
    pub circle_remarks: BTreeSet<(String, CircleRemark)>,
    /// The listed circles that are not the directory's, and that the operator is in without managing them.
    pub unmanaged: Vec<String>,
    /// The listed circles that it takes from another directory, whose owner may not have meant to hand them over.
    pub taken: Vec<String>,
    /// The ids of the listed people whom it invites or reinstates, or whose memberships it changes.
    pub affected: BTreeSet<String>,
    /// The ids of a leaver and of a new person who have one name.
    pub renumbered: Vec<(String, String)>,
    /// In an admin's plan: those who have yet to join, and whose ids the listing lacks or may have given to someone else.
    /// Whoever logs in with such an id must not get her invite.
    pub in_doubt: Option<Vec<UserId>>,
    /// The user ids of those among `invites` who have one already.
    pub(super) renewals: BTreeMap<String, UserId>,
    pub(super) circles: Vec<CirclePlan>,
    /// The suspensions, reinstatements and revocations, in order.
    pub(super) store_changes: Vec<Intent>,
    /// The users whom it lists by their user ids, and whom the roster does not yet show as listed.
    pub(super) to_adopt: Vec<UserId>,
    /// The listed people who need a pass, each with that pass's keys.
    pub(super) passes: Vec<(String, UserId, PublicKeys)>,
    /// What the device is to remember once it is queued.
    pub(super) history: DirectoryHistory,
    pub(super) names: AcceptedNames,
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
    /// Those of them who are shut out of the store.
    pub revoked: usize,
    /// Suspended leavers who are listed again, and come back.
    pub reinstated: usize,
    /// The people whom the listing lacks, and who were in the last one or lose anything by this.
    pub dropped: usize,
    /// The listed people whom the store has already.
    pub kept: usize,
    /// The memberships that the directory's circles have before.
    pub memberships: usize,
    /// Those of them that the listing lacks.
    pub lacking: usize,
    /// The circles that have any.
    pub staffed: usize,
    /// Those of them that the listing lacks.
    pub emptied: usize,
    /// The operator has none of a directory's circles, and another admin began the invites, or the listed people are in
    /// circles that she is not in.
    pub may_be_anothers: bool,
}

/// Something about a person that a plan does not put right.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Remark {
    /// The store knows her by this other name, so her id may have gone to someone else.
    KnownAs(String),
    /// She is invited, although this user, whom no directory has enrolled, has her name.
    Namesake(UserId),
    /// Her id was last in an invite for someone with another name. Rows that name that person by this user id will not be hers.
    HadUserId(UserId),
    /// This user has been revoked or has no device left. She is put in no circle.
    Revoked(UserId),
    /// This user has new keys. She is put in no circle until a manager has confirmed them.
    Unconfirmed(UserId),
    /// Someone has revoked her invite, so she gets no other.
    Uninvited,
    /// She is suspended, and not by this device's runs. She is put in no circle.
    Suspended,
    /// She loses a circle, and stays in the store since no listing is known to have had her.
    NeverListed,
    /// She has joined, and has yet to enter a circle with her pass.
    AwaitsPass,
    /// She is a leaver whose revocation waits for an admin's consent.
    AwaitsConsent {
        /// Whether she is shut out meanwhile.
        is_suspended: bool,
    },
}

/// Something about a circle that a plan does not put right.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum CircleRemark {
    /// It was the directory's, and the operator no longer manages it. It is left as it is.
    OutOfReach(CircleId),
    /// It is created, although some of its people are in this circle, which the operator once managed.
    MayReplace(CircleId),
    /// It is not listed, and is left as it is, since another directory has listed it last.
    Anothers(CircleId),
    /// This circle has the name too, and the listing does not mean it by that.
    Namesake(CircleId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Person {
    Known(UserId),
    /// With her place among the plan's invites.
    New(usize),
}

#[derive(Debug, Default)]
pub(super) struct CirclePlan {
    /// Unless it is to be created: its id, and the position of the roster change that the plan stands on.
    pub existing: Option<(CircleId, Position)>,
    /// Its name with its mark, if it is to be created or to get another mark.
    pub label: Option<String>,
    pub added: Vec<(Person, Role)>,
    pub removed: Vec<UserId>,
    /// The managers who become members.
    pub demoted: Vec<UserId>,
    /// An earlier circle has its mark, and it has never had anyone but the operator.
    pub is_unused_twin: bool,
    /// The operator leaves it, which ends it.
    pub is_discarded: bool,
}

impl Plan {
    /// Whether another admin could be making the same circles unseen. Its invites are then queued first, by
    /// [`Self::invites_alone`], and the next plan shows who began.
    pub fn could_have_a_rival(&self) -> bool {
        !self.invites.is_empty()
            && self.summary.created > 0
            && self.circles.iter().all(|it| it.label.is_some())
    }

    /// Leaves out everything but the invites.
    pub fn invites_alone(mut self) -> Self {
        self.circles.clear();
        self.store_changes.clear();
        self
    }

    /// Leaves out the adds. Another device may be making the same people and circles, and the next plan shows which
    /// of them came first.
    pub fn without_adds(mut self) -> Self {
        self.circles.iter_mut().for_each(|it| it.added.clear());
        self
    }

    /// Whether it would change who is in the store or in a circle.
    pub fn changes_access(&self) -> bool {
        let changes = |it: &CirclePlan| {
            !it.added.is_empty() || !it.removed.is_empty() || !it.demoted.is_empty()
        };
        !self.invites.is_empty()
            || !self.store_changes.is_empty()
            || self.circles.iter().any(changes)
    }

    pub(super) fn new(
        database: &Database,
        (store, device): (StoreId, DeviceId),
        listing: &Listing,
        options: Options,
        changes: &NameChanges,
    ) -> Result<Self> {
        let rosters = database.keys().load_rosters(store)?;
        let keyring = database.keys().load_keyring()?;
        let enrolled = present::people(&rosters, &keyring)?;
        let operator = database.user()?;
        let mut history = DirectoryHistory::load(database)?;
        let known = present::circles(&rosters, &keyring, operator, &history);
        let revoked = std::mem::take(&mut history.revoked_invitees);
        let ended = present::ended_invites(&rosters, &keyring, &revoked, database.unix_ms());
        let uninvited = ended.iter().filter(|(_, it)| it.is_revoked);
        (history.uninvited).extend(uninvited.map(|(id, it)| (id.clone(), it.user)));
        (history.uninvited).retain(|_, user| !history.shut_out.contains_key(user));
        for person in &enrolled {
            history.uninvited.remove(&person.id);
        }
        for (user, name) in present::adopted(&rosters, &keyring) {
            history.adopted.entry(user).or_insert(name);
        }
        let mut planner = Planner {
            rosters: &rosters,
            operator,
            device,
            options,
            people: BTreeMap::new(),
            ids: BTreeMap::new(),
            suspended: rosters.store().suspended_users(),
            renamed: BTreeSet::new(),
            plan: Self {
                summary: Summary::default(),
                invites: Vec::new(),
                new_circles: Vec::new(),
                remarks: BTreeSet::new(),
                circle_remarks: BTreeSet::new(),
                unmanaged: Vec::new(),
                taken: Vec::new(),
                affected: BTreeSet::new(),
                renumbered: Vec::new(),
                in_doubt: None,
                renewals: BTreeMap::new(),
                circles: Vec::new(),
                store_changes: Vec::new(),
                to_adopt: Vec::new(),
                passes: Vec::new(),
                history,
                names: AcceptedNames::load(database)?,
                rosters: Rosters::new(store),
                last_seq: database.outbox().last_seq(),
            },
        };
        planner.match_people(listing, &enrolled, changes)?;
        planner.note_renewals(database, changes)?;
        planner.note_namesakes(database, &enrolled)?;
        planner.reinstate_listed();
        planner.match_circles(listing, &known)?;
        planner.note_rival(&known, enrolled.iter().find_map(|it| it.inviter));
        planner.match_leavers(&enrolled, database.unix_ms());
        planner.note_invites_in_doubt(&enrolled);
        let mut plan = planner.plan;
        plan.history.listed = listing.people.keys().cloned().collect();
        Ok(Self { rosters, ..plan })
    }
}

pub(super) struct Planner<'a> {
    pub rosters: &'a Rosters,
    pub operator: UserId,
    /// The one that makes the plan.
    pub device: DeviceId,
    pub options: Options,
    /// Who each of the listing's ids is.
    pub people: BTreeMap<&'a str, Person>,
    /// The ids of the listed people whom the store has already.
    pub ids: BTreeMap<UserId, &'a str>,
    /// The suspended users, other than those whom the plan reinstates.
    pub suspended: BTreeSet<UserId>,
    /// The users whose ids may have gone to other people.
    pub renamed: BTreeSet<UserId>,
    pub plan: Plan,
}

impl<'a> Planner<'a> {
    /// Whether she has a device, a paper key or an invite.
    pub fn is_present(&self, user: UserId) -> bool {
        (self.rosters.role(user, Audience::Store, Rosters::NOW)).is_some()
            || self.rosters.is_invited(user)
    }

    /// The operator and the custodian are in every circle, whatever the listing says.
    pub fn is_fixed(&self, user: UserId) -> bool {
        user == self.operator || self.rosters.store().custodian() == Some(user)
    }

    pub fn remark(&mut self, id: &str, remark: Remark) {
        self.plan.remarks.insert((id.to_owned(), remark));
    }

    fn match_people(
        &mut self,
        listing: &'a Listing,
        enrolled: &[Enrolled],
        changes: &NameChanges,
    ) -> Result<()> {
        let by_id = BTreeMap::from_iter(enrolled.iter().map(|it| (&it.id, it)));
        let enrolled_users = BTreeSet::from_iter(enrolled.iter().map(|it| it.user));
        let store = self.rosters.store();
        for (id, name) in &listing.people {
            let is_a_user = |it: &UserId| store.user(*it).is_some() || self.rosters.is_invited(*it);
            let known = by_id.get(id);
            let Some(user) = known
                .map(|it| it.user)
                .or(id.parse().ok().filter(is_a_user))
            else {
                self.invite(id, name)?;
                continue;
            };
            if let Some(other) = self.ids.insert(user, id) {
                let (name, ids) = (name.clone(), vec![other.to_owned(), id.clone()]);
                return Err(Error::AmbiguousName { name, ids });
            }
            self.people.insert(id, Person::Known(user));
            self.plan.summary.kept += 1;
            if !enrolled_users.contains(&user) {
                self.adopt(user, name);
            }
            if let Some(known) = known
                && !self
                    .plan
                    .names
                    .accept((user, &known.name), (id, name), changes)
            {
                self.renamed
                    .extend((!self.options.trusts_new_names).then_some(user));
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

    /// The roster can record that only by an admin, so this device remembers it too.
    fn adopt(&mut self, user: UserId, name: &str) {
        self.plan.history.adopted.insert(user, name.to_owned());
        let store = self.rosters.store();
        if store.is_admin(self.operator)
            && !self.is_fixed(user)
            && self.is_present(user)
            && !store.invite_marks(user).is_listed
            && (store.user(user)).is_none_or(|it| !it.has(Right::Listed, Rosters::NOW))
        {
            self.plan.to_adopt.push(user);
        }
    }

    fn invite(&mut self, id: &'a str, name: &str) -> Result<()> {
        if let Some(&user) = self.plan.history.uninvited.get(id)
            && !self.options.invites_again
        {
            self.people.insert(id, Person::Known(user));
            self.remark(id, Remark::Uninvited);
            return Ok(());
        }
        label(name, id)?;
        self.people.insert(id, Person::New(self.plan.invites.len()));
        self.plan.invites.push((id.to_owned(), name.to_owned()));
        self.plan.affected.insert(id.to_owned());
        Ok(())
    }

    fn note_renewals(&mut self, database: &Database, changes: &NameChanges) -> Result<()> {
        for (id, name) in &self.plan.invites {
            match people::bearer_of(database.connection(), id)? {
                Some(it)
                    if self
                        .plan
                        .names
                        .accept((it.user, &it.name), (id, name), changes)
                        || self.options.trusts_new_names =>
                {
                    self.plan.renewals.insert(id.clone(), it.user);
                }
                Some(it) => {
                    (self.plan.remarks).insert((id.clone(), Remark::HadUserId(it.user)));
                }
                None => {}
            }
        }
        Ok(())
    }

    /// Someone who is no admin may list only her own teams.
    fn note_invites_in_doubt(&mut self, enrolled: &[Enrolled]) {
        let store = self.rosters.store();
        let in_doubt = enrolled.iter().map(|it| it.user).filter(|it| {
            store.user(*it).is_none() && (!self.ids.contains_key(it) || self.renamed.contains(it))
        });
        self.plan.in_doubt = store.is_admin(self.operator).then(|| in_doubt.collect());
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
}
