//! Making a store's users, circles and members match a staff directory. This is behind `circlestore directory apply`.
//!
//! The directory's ids are kept in the rosters, beside the names. So any device of the operator's can make the next
//! plan. A plan is queued in one transaction, with its codes.

mod circles;
pub(crate) mod history;
mod invites;
mod leavers;
mod name_changes;
mod names;
mod plan;
mod present;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub use circlestore_protocol::Role;
use circlestore_protocol::{CircleId, Code, Intent, Pass, Right, UserId, WriteId};

pub use self::{
    name_changes::NameChanges,
    names::name_key,
    plan::{CircleRemark, Plan, Remark, Summary},
};
use self::{
    names::label,
    plan::{CirclePlan, Person},
};
use super::membership::{self, push_change};
use crate::{
    Device, Error, Result,
    storage::{CodeHolder, Database, Sql},
};

/// The codes that have been queued and not yet handed out, each with its person's id.
const CODES: &str = "codes of the directory";
/// The outbox items of the latest plan that had any.
const ITEMS: &str = "items of the directory";

/// Who should be in the store and its circles. People go by the directory's own ids.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Listing {
    /// Each person's name. Someone who was invited by other means goes by her user id.
    pub people: BTreeMap<String, String>,
    /// Each circle's members, under its name.
    pub circles: BTreeMap<String, BTreeMap<String, Role>>,
}

/// What a plan may do that it does not by default.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Options {
    /// Shut the people whom the listing lacks out of the store.
    pub revokes_leavers: bool,
    /// How long such a leaver is only suspended, so that a listing which has her again brings her back.
    pub grace: Duration,
    /// Invite a listed person although someone has revoked her last invite.
    pub invites_again: bool,
    /// Take an id with another name for the same person. Otherwise she gains nothing, since it may be someone else's now.
    pub trusts_new_names: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            revokes_leavers: false,
            grace: crate::Invitation::WEEK,
            invites_again: false,
            trusts_new_names: false,
        }
    }
}

impl Device {
    /// Fails with `Busy` if some of a plan's changes are still queued. Any sync would send them.
    pub fn require_no_queued_directory(&self) -> Result<()> {
        self.lock_current()?.read(|database| {
            let items: BTreeSet<WriteId> = database.get(ITEMS)?.unwrap_or_default();
            match (database.outbox().items().iter()).any(|it| items.contains(&it.id)) {
                true => Err(Error::ChangesQueued),
                false => Ok(()),
            }
        })
    }

    /// Has a plan end the circles that the items in `queued` have just created, if another device's came first.
    /// Any other twin may hold rows, and stays.
    pub fn discard_twins(&self, plan: &mut Plan, queued: &[WriteId]) -> Result<()> {
        let creator = self.first_id()?;
        let made = BTreeSet::from_iter(queued.iter().map(|it| CircleId::created_by(creator, *it)));
        for twin in plan.circles.iter_mut().filter(|it| it.is_unused_twin) {
            twin.is_discarded = twin.existing.is_some_and(|(id, _)| made.contains(&id));
        }
        Ok(())
    }

    /// The passes of this device that listed people have yet to use, by their ids.
    pub fn directory_passes(&self, plan: &Plan) -> BTreeMap<String, Pass> {
        let passes = plan.passes.iter().filter_map(|(id, user, keys)| {
            let pass = self.pass_for(*user);
            (pass.identity().keys() == *keys).then(|| (id.clone(), pass))
        });
        passes.collect()
    }

    /// Works out what would make the store match `listing`, as far as this device has synced. It changes nothing.
    ///
    /// It fails with `Busy` while a membership change is queued, since the plan would repeat it.
    pub fn plan_directory(&self, listing: &Listing, options: Options) -> Result<Plan> {
        self.plan_directory_with(listing, options, &NameChanges::default())
    }

    /// Like [`Self::plan_directory`], where some people are known to have changed their names.
    pub fn plan_directory_with(
        &self,
        listing: &Listing,
        options: Options,
        changes: &NameChanges,
    ) -> Result<Plan> {
        if let Some(id) = changes
            .confirmed
            .iter()
            .find(|it| !listing.people.contains_key(*it))
        {
            return Err(Error::UnknownUser(id.clone()));
        }
        self.lock_current()?.read(|database| {
            if (database.outbox().items().iter()).any(|it| it.task.is_roster_change()) {
                return Err(Error::ChangesQueued);
            }
            let plan = Plan::new(
                database,
                (self.store(), self.id()),
                listing,
                options,
                changes,
            )?;
            if !plan.invites.is_empty() || !plan.store_changes.is_empty() {
                membership::require_admin(database)?;
            }
            if plan.summary.created > 0 {
                membership::require_creator(database)?;
            }
            Ok(plan)
        })
    }

    /// Queues all of a plan or none, and returns its outbox items. It fails with `Busy` if another membership change
    /// has been queued since the plan was made.
    pub fn queue_directory(&self, plan: &Plan, valid_for: Duration) -> Result<Vec<WriteId>> {
        let terms = (valid_for, self.relays()?);
        self.enqueue(|database, _| {
            let sql = "SELECT 1 FROM circlestore_outbox WHERE seq > ? AND kind NOT IN ('write', 'migrate')";
            if !(database.select(sql, [plan.last_seq], |_| Ok(()))?).is_empty() {
                return Err(Error::ChangesQueued);
            }
            let before = database.outbox().items().len();
            for change in &plan.store_changes {
                self.push_next_change(database, change.clone())?;
            }
            let invited = self.queue_invites(database, plan, &terms)?;
            self.queue_circles(database, plan, &invited)?;
            // Each of these takes a round trip, so no change of access waits for them.
            for &user in &plan.to_adopt {
                let (right, granted) = (Right::Listed, true);
                self.push_next_change(database, Intent::Grant { user, right, granted })?;
            }
            let items = database.outbox().items().iter();
            let items = Vec::from_iter(items.skip(before).map(|it| it.id));
            if !items.is_empty() {
                database.put(ITEMS, &items)?;
            }
            plan.names.save(database)?;
            plan.history.save(database).map(|()| items)
        })
    }

    /// The unused codes that plans have made on this device, by their people's ids. They are kept until
    /// [`Self::forget_directory_codes`], so that no crash leaves an invite whose code nobody has. If another admin
    /// invited the same person first, only that admin has a code for her.
    pub fn directory_codes(&self) -> Result<Vec<(String, Code)>> {
        self.lock_current()?.read(|database| {
            let keys = database.keys();
            let rosters = keys.load_rosters(self.store())?;
            let people = present::people(&rosters, &keys.load_keyring()?)?;
            let invited = people.iter().filter(|it| it.inviter.is_some());
            let invited = BTreeSet::from_iter(invited.map(|it| it.user));
            let mut unused = Vec::new();
            for (person, text) in kept_codes(database)? {
                let code: Code = text.parse()?;
                let logged = rosters.store().principal(code.id());
                if logged.is_some_and(|it| it.span.until.is_none() && invited.contains(&it.user)) {
                    unused.push((person, code));
                }
            }
            Ok(unused)
        })
    }

    /// Follows the handing out of these people's codes.
    pub fn forget_directory_codes(&self, handed_out: &[(String, Code)]) -> Result<()> {
        self.write(|database| {
            let mut codes = kept_codes(database)?;
            for (person, _) in handed_out {
                codes.remove(person);
            }
            database.put(CODES, &codes)
        })
    }

    fn push_next_change(&self, database: &mut Database, intent: Intent) -> Result<WriteId> {
        let id = self.next_id(database);
        push_change(database, id, intent)
    }

    /// Returns the users that the invites will enrol.
    fn queue_invites(
        &self,
        database: &mut Database,
        plan: &Plan,
        terms: &(Duration, Vec<String>),
    ) -> Result<Vec<UserId>> {
        if plan.invites.is_empty() {
            return Ok(Vec::new());
        }
        let (mut codes, mut users) = (kept_codes(database)?, Vec::new());
        let known = plan.rosters.knowledge_for_codes(None);
        for (person, name) in &plan.invites {
            let (name, admin) = (label(name, person)?, false);
            let renewed = plan.renewals.get(person).copied();
            let holder = renewed.map_or(CodeHolder::NewUser { name, admin }, CodeHolder::Renewal);
            let draft = self.draft_code_in(database, terms.clone(), holder, &known)?;
            codes.insert(person.clone(), draft.code().to_string());
            users.push(renewed.unwrap_or(UserId::enrolled_by(draft.id())));
            let id = self.next_id(database);
            membership::push_code(database, id, draft)?;
        }
        database.put(CODES, &codes).map(|()| users)
    }

    /// Each step is queued for all circles before the next, since changes to different circles are sent together.
    fn queue_circles(
        &self,
        database: &mut Database,
        plan: &Plan,
        invited: &[UserId],
    ) -> Result<()> {
        let circles = plan
            .circles
            .iter()
            .map(|it| self.queue_circle(database, it));
        let circles = circles.collect::<Result<Vec<_>>>()?;
        for role in [Role::Manager, Role::ReadOnly, Role::Member] {
            for (&circle, changes) in circles.iter().zip(&plan.circles) {
                let added = changes.added.iter().filter(|(_, it)| *it == role);
                let users = Vec::from_iter(added.map(|(person, _)| match *person {
                    Person::Known(user) => user,
                    Person::New(index) => invited[index],
                }));
                if users.is_empty() {
                    continue;
                }
                let has_yet_to_join = |it: &UserId| plan.rosters.store().user(*it).is_none();
                let add = Intent::Add {
                    circle,
                    invited: users.iter().copied().filter(has_yet_to_join).collect(),
                    users,
                    role,
                    decided_at: match changes.existing {
                        Some((_, seen)) => seen,
                        None => database.directory().members_seen_at(circle)?,
                    },
                };
                self.push_next_change(database, add)?;
            }
        }
        Ok(())
    }

    /// Queues all of a circle's changes but its adds.
    fn queue_circle(&self, database: &mut Database, plan: &CirclePlan) -> Result<CircleId> {
        let Some((circle, decided_at)) = plan.existing else {
            let id = self.next_id(database);
            return self.push_creation(database, id, plan.label.clone().ok_or(Error::BadName)?);
        };
        if let Some(name) = plan.label.clone() {
            self.push_next_change(
                database,
                Intent::Rename {
                    circle,
                    name,
                    decided_at,
                },
            )?;
        }
        let destroy = plan.is_discarded;
        let users = match destroy {
            true => vec![database.user()?],
            false => plan.removed.clone(),
        };
        if !users.is_empty() {
            self.push_next_change(
                database,
                Intent::Remove {
                    circle,
                    users,
                    decided_at,
                    destroy,
                },
            )?;
        }
        for &user in &plan.demoted {
            self.push_next_change(
                database,
                Intent::Demote {
                    circle,
                    user,
                    decided_at,
                },
            )?;
        }
        Ok(circle)
    }
}

fn kept_codes(database: &Database) -> Result<BTreeMap<String, String>> {
    Ok(database.get(CODES)?.unwrap_or_default())
}
