//! What an entry costs those who keep the rosters. Relays budget by it, and no reader's verdict
//! depends on it.

use super::Rosters;
use crate::{
    Audience, Change, CircleChange, Entry, Invitee, KeyChange, Motion, RosterChange, StoreChange,
    UserId,
};

/// A removal counts as one if at least one in so many of the users that it names is a member.
const NAMES_A_REMOVED_MEMBER: usize = 16;
/// Looking up a user that a change names, with her devices, takes about as long as passing over so
/// many members.
const LOOKUPS_A_NAME: usize = 4;
/// The store's opening lists every device for its digest, lists them again for its wraps, and looks
/// up the keys of each.
const PASSES_AN_OPENING: usize = 3;

/// Why a roster change is made, which decides whether a budget may hold it back.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Necessity {
    /// Its author chose to make it.
    Optional,
    /// It ends someone's access, or uses a code that was paid for. It must never be held back.
    Essential,
    /// It opens an epoch that an earlier change closed, and paid for, or anchors a migration. Writes wait for both.
    Reopening,
    /// It asks for a key. Another member can cause that, so it must not count against what its
    /// author chooses to do.
    Ask,
    /// It gives a key to devices that asked, and so paid, for it.
    Answer,
}

/// What a roster change costs, and whom.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Cost {
    /// The user whom it is made for.
    pub user: UserId,
    /// Why it is made.
    pub necessity: Necessity,
    /// The wraps that it comes with, and those that will be needed to open the epochs that it
    /// closes.
    pub wraps: usize,
}

impl Rosters {
    /// The user whom an entry is made for: its author's, for a join its code's, and for a copy its
    /// original's.
    pub fn user_behind(&self, entry: &Entry) -> Option<UserId> {
        let sponsor = entry.roster().and_then(|roster| roster.change.sponsor());
        let principal = sponsor
            .or(entry.roster().map(|_| entry.actor()))
            .unwrap_or(entry.author);
        Some(self.store.principal(principal)?.user)
    }

    /// Why a change is made. It takes time in proportion to the change alone, and the change need
    /// not be valid.
    pub fn necessity(&self, roster: &RosterChange) -> Necessity {
        match &roster.change {
            Change::Store(
                StoreChange::Found { .. } | StoreChange::Join { .. } | StoreChange::Revoke { .. },
            ) => Necessity::Essential,
            Change::Store(
                StoreChange::Keeper { trusted: false, .. }
                | StoreChange::Grant { granted: false, .. },
            ) => Necessity::Essential,
            // It stands in for a revocation. An admin has room for only a few that suspend nobody new, and pays to retract one.
            Change::Store(StoreChange::Propose(_)) => Necessity::Essential,
            // Names of non-members are kept too, so one true removal must not carry any number of
            // them.
            Change::Circle(CircleChange::Remove { users, .. })
                if users.len()
                    <= NAMES_A_REMOVED_MEMBER * self.members_among(roster.audience, users) =>
            {
                Necessity::Essential
            }
            Change::Key(KeyChange::Open(opening))
                if opening.void.is_empty()
                    && self.open_epoch(roster.audience, Self::NOW).is_none() =>
            {
                Necessity::Reopening
            }
            Change::Store(StoreChange::Anchor(_)) | Change::Recovery(_) => Necessity::Reopening,
            // A relay logs these only when they are due.
            Change::Store(StoreChange::Settle(_) | StoreChange::Age(_)) => Necessity::Essential,
            Change::Key(KeyChange::AskKey(_)) => Necessity::Ask,
            Change::Key(KeyChange::Rewrap(..)) => Necessity::Answer,
            Change::Store(StoreChange::Invite { .. } | StoreChange::Copy { .. })
            | Change::Circle(
                CircleChange::Create { .. }
                | CircleChange::Add { .. }
                | CircleChange::Remove { .. },
            )
            | Change::Key(KeyChange::Open(_))
            | Change::Snapshot(_)
            | Change::Circle(
                CircleChange::Confirm { .. }
                | CircleChange::Rename { .. }
                | CircleChange::Demote { .. }
                | CircleChange::Reinstate(_)
                | CircleChange::Close { .. }
                | CircleChange::Enter { .. },
            )
            | Change::Store(
                StoreChange::Keeper { .. }
                | StoreChange::Grant { .. }
                | StoreChange::Set(_)
                | StoreChange::Confirm(_)
                | StoreChange::Retract(_)
                | StoreChange::Reinstate(_)
                | StoreChange::Restart(_),
            ) => Necessity::Optional,
        }
    }

    /// What a roster change that is about to be applied costs. The first entry of a store is free.
    pub fn cost(&self, entry: &Entry) -> Option<Cost> {
        let (roster, user) = (entry.roster()?, self.user_behind(entry)?);
        let wraps = match roster.change.opening() {
            Some(_) => self.recipient_count(roster.audience),
            None => self.required_wraps(entry.author, roster).len(),
        };
        // Ending access is an admin's job, and she may have to do it thousands of times in a day.
        let closed = if self.store.is_admin(user) {
            Vec::new()
        } else {
            self.closed_by(user, roster)
        };
        let is_open = |audience: &Audience| self.open_epoch(*audience, Self::NOW).is_some();
        let to_reopen: usize = closed
            .into_iter()
            .filter(is_open)
            .map(|it| self.recipient_count(it))
            .sum();
        Some(Cost {
            user,
            necessity: self.necessity(roster),
            wraps: wraps + to_reopen,
        })
    }

    /// Roughly how many members, devices and circles deciding an entry passes over, whatever its
    /// size. Finding this out passes over none.
    pub fn lookups(&self, entry: &Entry) -> usize {
        let members = |audience: Audience| {
            audience
                .circle()
                .and_then(|it| self.circle(it))
                .map_or(0, |it| it.members.len())
        };
        let Some(RosterChange {
            audience, change, ..
        }) = entry.roster()
        else {
            return entry
                .write()
                .into_iter()
                .flat_map(|write| write.parts())
                .map(|it| members(it.audience))
                .sum();
        };
        let own = || {
            let user = self.user_behind(entry);
            let circles = user
                .and_then(|user| self.circles_of.get(&user))
                .map_or(0, |it| it.len());
            circles
                + user
                    .and_then(|user| self.store.user(user))
                    .map_or(0, |user| user.principals.len())
        };
        let beyond_members = match change {
            Change::Key(KeyChange::Open(_)) if *audience == Audience::Store => {
                PASSES_AN_OPENING * self.store.recipient_count()
            }
            Change::Store(
                StoreChange::Invite {
                    invitee: Invitee::OwnDevice | Invitee::PaperKey,
                    ..
                }
                | StoreChange::Join { .. }
                | StoreChange::Copy { .. },
            ) => own(),
            Change::Store(
                StoreChange::Revoke { users, devices }
                | StoreChange::Propose(Motion::Revoke { users, devices }),
            ) => {
                let codes = if users.is_empty() {
                    0
                } else {
                    self.store.unused.len()
                };
                own() + codes + LOOKUPS_A_NAME * (users.len() + devices.len())
            }
            Change::Store(StoreChange::Grant { .. } | StoreChange::Set(_)) => {
                self.store.unused.len()
            }
            Change::Circle(
                CircleChange::Add { users, .. } | CircleChange::Remove { users, .. },
            ) => LOOKUPS_A_NAME * users.len(),
            Change::Snapshot(_) if *audience == Audience::Store => {
                LOOKUPS_A_NAME * self.store.recipient_count()
            }
            Change::Snapshot(_) => LOOKUPS_A_NAME * members(*audience),
            Change::Key(KeyChange::Rewrap(_, devices)) => LOOKUPS_A_NAME * devices.len(),
            Change::Store(StoreChange::Found { .. } | StoreChange::Invite { .. })
            | Change::Circle(CircleChange::Create { .. })
            | Change::Key(KeyChange::Open(_) | KeyChange::AskKey(_))
            | Change::Recovery(_)
            | Change::Circle(
                CircleChange::Confirm { .. }
                | CircleChange::Rename { .. }
                | CircleChange::Demote { .. }
                | CircleChange::Reinstate(_)
                | CircleChange::Close { .. }
                | CircleChange::Enter { .. },
            )
            | Change::Store(
                StoreChange::Keeper { .. }
                | StoreChange::Propose(_)
                | StoreChange::Confirm(_)
                | StoreChange::Retract(_)
                | StoreChange::Reinstate(_)
                | StoreChange::Settle(_)
                | StoreChange::Age(_)
                | StoreChange::Anchor(_)
                | StoreChange::Restart(_),
            ) => 0,
        };
        members(*audience) + beyond_members
    }

    /// The audiences whose epochs a change by a user who is no admin may close.
    fn closed_by(&self, user: UserId, roster: &RosterChange) -> Vec<Audience> {
        let audience = roster.audience;
        match &roster.change {
            Change::Store(_) if super::snapshot::closes_circles(roster) => {
                self.circles_listing(user).map(Audience::Circle).collect()
            }
            Change::Store(StoreChange::Revoke { .. }) => self
                .circles_of(user, Self::NOW)
                .map(Audience::Circle)
                .chain([Audience::Store])
                .collect(),
            Change::Circle(
                CircleChange::Remove { users, .. }
                | CircleChange::Add {
                    users,
                    role: crate::Role::ReadOnly,
                    ..
                },
            ) if self.members_among(audience, users) > 0 => {
                vec![audience]
            }
            Change::Circle(CircleChange::Close { closed: true, .. }) => vec![audience],
            Change::Store(
                StoreChange::Found { .. }
                | StoreChange::Invite { .. }
                | StoreChange::Join { .. }
                | StoreChange::Copy { .. },
            )
            | Change::Circle(
                CircleChange::Create { .. }
                | CircleChange::Add { .. }
                | CircleChange::Remove { .. },
            )
            | Change::Key(KeyChange::Open(_) | KeyChange::AskKey(_) | KeyChange::Rewrap(..))
            | Change::Snapshot(_)
            | Change::Recovery(_)
            | Change::Circle(
                CircleChange::Confirm { .. }
                | CircleChange::Rename { .. }
                | CircleChange::Demote { .. }
                | CircleChange::Reinstate(_)
                | CircleChange::Close { .. }
                | CircleChange::Enter { .. },
            )
            | Change::Store(
                StoreChange::Keeper { .. }
                | StoreChange::Grant { .. }
                | StoreChange::Set(_)
                | StoreChange::Propose(_)
                | StoreChange::Confirm(_)
                | StoreChange::Retract(_)
                | StoreChange::Reinstate(_)
                | StoreChange::Settle(_)
                | StoreChange::Age(_)
                | StoreChange::Anchor(_)
                | StoreChange::Restart(_),
            ) => Vec::new(),
        }
    }

    fn members_among(&self, audience: Audience, users: &[UserId]) -> usize {
        let Some(circle) = audience.circle().and_then(|circle| self.circle(circle)) else {
            return 0;
        };
        users
            .iter()
            .filter(|user| {
                circle
                    .periods(**user)
                    .last()
                    .is_some_and(|it| it.until.is_none())
            })
            .count()
    }

    fn recipient_count(&self, audience: Audience) -> usize {
        match audience {
            Audience::Store => self.store.recipient_count(),
            Audience::Circle(_) => self.recipients(audience, Self::NOW).len(),
        }
    }
}
