//! Whether the log shows the very cause that a rejected roster change or migration names.
//!
//! A device judges by its rosters, which may be anywhere from where it made the item to the head of the log.
//! So a cause counts if it has held in any of those states.

use circlestore::{Audience, CircleId, DeviceId, UserId};
use circlestore_protocol::{Change, CircleChange, Right, Role, StoreChange};
use serde_json::Value;

use super::{
    Checker,
    goals::{id, ids},
    members::Members,
};

/// An item that is no write, as the outbox listed it when it was made.
pub(super) struct Request<'a> {
    pub kind: &'a str,
    pub content: &'a Value,
    pub author: UserId,
    pub made_at: u64,
}

impl Request<'_> {
    fn circle(&self) -> Option<CircleId> {
        let reset = id::<Audience>(&self.content["audience"]).and_then(Audience::circle);
        id(&self.content["circle"]).or(reset)
    }

    fn users(&self) -> Vec<UserId> {
        let one = id(&self.content["user"]).filter(|_| self.kind != "invite");
        ids(&self.content["users"]).unwrap_or(Vec::from_iter(one))
    }

    fn devices(&self) -> Vec<DeviceId> {
        let one = id(&self.content["device"]).filter(|_| self.kind == "confirm");
        ids(&self.content["devices"]).unwrap_or(Vec::from_iter(one))
    }

    fn lacks_access(&self, state: &Members, stays_admin: bool) -> bool {
        self.circle().is_some_and(|circle| match self.kind {
            "enter" => !state.barred.contains(&(circle, self.author)),
            "remove" if stays_admin => !state.circles.contains_key(&circle),
            _ => !state.is_member(circle, self.author),
        })
    }

    fn lacks_the_right(&self, state: &Members, stays_admin: bool) -> bool {
        let (author, users) = (self.author, self.users());
        let is_admin = state.admins.contains(&author);
        let names_custodian = state.custodian.is_some_and(|it| users.contains(&it));
        let Some(circle) = self.circle() else {
            let is_own = |id: &DeviceId| state.owner(*id) == Some(author);
            return match self.kind {
                "link" => false,
                "paper" => self.content.get("custodian").is_some() && state.users().len() > 1,
                "create" => !state.user_may_create(author),
                "retract" => (state.consent.proposals.iter())
                    .any(|it| self.content["proposal"] == it.position && it.user != author),
                "revoke" if !is_admin => {
                    users.iter().any(|it| *it != author) || !self.devices().iter().all(is_own)
                }
                "grant" | "replacement" => !is_admin || names_custodian,
                _ => !is_admin,
            };
        };
        let may_admit = state.user_may_admit(author, circle);
        match self.kind {
            // A later add has given her another pass.
            "enter" => state.barred_at.get(&(circle, author)) > Some(&self.made_at),
            "remove" => {
                // In format 5 a custodian who is left alone may only add.
                let may_admit =
                    may_admit && (!state.is_format_five || state.user_manages(author, circle));
                !(stays_admin || may_admit || users == [author] && state.is_member(circle, author))
                    || names_custodian
                    || state.user_takes_over(author, circle, &users)
            }
            "add" => {
                !may_admit
                    || names_custodian
                    || self.content["role"] == "read-only" && users.contains(&author)
            }
            "confirm"
                if users
                    .iter()
                    .any(|it| state.holds.has_had(*it) && state.is_member(circle, *it)) =>
            {
                !state.holds.confirmers(state, circle).contains(&author)
            }
            "confirm" => !may_admit,
            _ => !state.user_manages(author, circle),
        }
    }

    fn names_a_stranger(&self, state: &Members) -> bool {
        let may_be_invited = matches!(self.kind, "add" | "remove" | "revoke");
        let is_known = |it: &UserId| state.has_user(*it) || may_be_invited && state.is_invited(*it);
        !self.users().iter().all(is_known)
            || self.devices().iter().any(|it| state.owner(*it).is_none())
    }

    fn takes_the_last_admin(&self, state: &Members) -> bool {
        let (users, devices) = (self.users(), self.devices());
        let mut admins = state
            .admins
            .iter()
            .filter(|it| !state.holds.has(Audience::Store, **it) && !state.is_suspended(**it));
        match self.kind {
            "grant" => {
                self.content["right"] == "admin"
                    && self.content["granted"] == false
                    && admins.eq(&users)
            }
            // A device takes those that it has linked with it.
            "revoke" => admins.all(|admin| {
                users.contains(admin) || devices.iter().any(|it| state.owner(*it) == Some(*admin))
            }),
            _ => false,
        }
    }

    fn empties_its_circle(&self, state: &Members) -> bool {
        self.kind == "remove"
            && self.content["destroy"] == false
            && (self.circle()).is_some_and(|it| state.is_emptied_by(it, &self.users()))
    }

    /// Whether a later change takes away what this one gives.
    fn is_undone_by(&self, audience: Audience, change: &Change) -> bool {
        let (content, named) = (self.content, self.users());
        match change {
            Change::Circle(
                CircleChange::Remove { users, .. }
                | CircleChange::Add {
                    users,
                    role: Role::ReadOnly,
                    ..
                },
            ) => {
                matches!(self.kind, "add" | "confirm")
                    && audience.circle() == self.circle()
                    && users.iter().any(|it| named.contains(it))
            }
            Change::Store(StoreChange::Grant {
                user,
                right,
                granted: false,
            }) => {
                content["granted"] == true
                    && (content["right"] == "admin") == (*right == Right::Admin)
                    && named == [*user]
            }
            Change::Store(StoreChange::Keeper {
                user,
                trusted: false,
            }) => content["trusted"] == true && named == [*user],
            _ => false,
        }
    }
}

impl Checker {
    /// `is_entitled` is false if its device may not have seen the circle's roster, or if it answers a proposal.
    pub(super) fn shows_cause(&self, request: &Request, is_entitled: bool, error: &str) -> bool {
        let states = self.states_since(request.made_at);
        let has_held = |cause: &dyn Fn(&Members) -> bool| states.iter().any(|(_, it)| cause(it));
        // An admin needs no place in a circle to remove someone. A lapse of that place counts if she is
        // no admin then, or at any later time.
        let last_without =
            (states.iter()).rposition(|(_, it)| !it.admins.contains(&request.author));
        let has_lapsed = |lacks: &dyn Fn(&Members, bool) -> bool| {
            (states.iter().enumerate())
                .any(|(index, (_, it))| lacks(it, Some(index) > last_without))
        };
        match error {
            "AccessLost" => has_lapsed(&|it, stays_admin| request.lacks_access(it, stays_admin)),
            "NotPermitted" => {
                has_lapsed(&|it, stays_admin| request.lacks_the_right(it, stays_admin))
            }
            "UnknownUser" => has_held(&|it| request.names_a_stranger(it)),
            "LastAdmin" => has_held(&|it| request.takes_the_last_admin(it)),
            "WouldDestroy" => has_held(&|it| request.empties_its_circle(it)),
            "Superseded" => self.is_superseded(request, is_entitled),
            _ => false,
        }
    }

    /// Whether it is the custodian's, for a circle in which she was alone then and has since had company. Whoever
    /// she adds takes over, so here too she has lost a right although nobody has left.
    pub(super) fn follows_a_refilling(&self, request: &Request) -> bool {
        let states = self.states_since(request.made_at);
        let others = |state: &Members| {
            let members = state.circles.get(&request.circle()?)?;
            let others = members.iter().filter(|(user, _)| *user != request.author);
            (state.custodian == Some(request.author)).then(|| others.count())
        };
        states.first().is_some_and(|(_, it)| others(it) == Some(0))
            && states.iter().any(|(_, it)| others(it) > Some(0))
    }

    fn is_superseded(&self, request: &Request, is_entitled: bool) -> bool {
        let (circle, states) = (request.circle(), self.states_since(request.made_at));
        let seen = match circle {
            Some(_) if !is_entitled => 0,
            _ => request.made_at,
        };
        let horizon = circle.map_or(0, |it| self.latest_snapshot(it.into()).1);
        let mut later = (self.entries().skip(seen as usize))
            .filter_map(|(at, entry)| Some((at, entry.roster()?)));
        let is_undone = later.any(|(at, it)| {
            // The roster cannot tell whom a removal was of once it has forgotten it.
            let is_forgotten = request.kind == "add"
                && at <= horizon
                && it.audience.circle() == circle
                && matches!(it.change, Change::Circle(_));
            is_forgotten || request.is_undone_by(it.audience, &it.change)
        });
        let has_a_proposal_ended = states.windows(2).any(|pair| {
            let [before, after] = [0, 1].map(|it| &pair[it].1.consent.proposals);
            (before.iter()).any(|it| after.iter().all(|other| other.position != it.position))
        });
        is_undone || circle.is_none() && !is_entitled && has_a_proposal_ended
    }

    /// Whether it is an add of people who all have places, and one of whom has yet to show another device's pass.
    pub(super) fn meets_another_pass(&self, device: DeviceId, request: &Request) -> bool {
        let (Some(circle), "add") = (request.circle(), request.kind) else {
            return false;
        };
        let users = request.users();
        let is_anothers = |user: UserId, through: u64| {
            let gives_a_pass = |it: &circlestore_protocol::RosterChange| {
                it.audience == circle.into()
                    && matches!(&it.change, Change::Circle(CircleChange::Add { passes, .. }) if passes.iter().any(|it| it.user == user))
            };
            let adds = self
                .entries()
                .filter(|(at, it)| *at <= through && it.roster().is_some_and(gives_a_pass));
            adds.last().is_some_and(|(_, it)| it.author != device)
        };
        self.states_since(request.made_at)
            .iter()
            .any(|(at, state)| {
                let has_a_place = |it: &UserId| {
                    state.is_member(circle, *it) || state.absent.contains_key(&(circle, *it))
                };
                users.iter().all(has_a_place)
                    && users
                        .iter()
                        .any(|it| state.barred.contains(&(circle, *it)) && is_anothers(*it, *at))
            })
    }

    /// The members as they were at a position, and after each later change.
    pub(super) fn states_since(&self, position: u64) -> &[(u64, Members)] {
        let later = self.past_members.partition_point(|(at, _)| *at <= position);
        &self.past_members[later.saturating_sub(1)..]
    }
}
