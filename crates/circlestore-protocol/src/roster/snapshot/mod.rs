//! Making a [`Snapshot`], and deciding one as a follower does.
//!
//! | module | what it does |
//! | --- | --- |
//! | `adoption` | A device starts a roster from a snapshot, or replaces an outdated one. |
//! | `line` | It checks that the snapshot's signer got her right from someone who had it. |
//! | `archive` | A relay keeps what it hands out for that. |
//! | `outsiders` | A device keeps less of the circles that its user is not in. |

mod adoption;
mod archive;
mod line;
mod outsiders;

use std::{collections::BTreeSet, io::BufWriter};

use serde::{Deserialize, Serialize};

pub use self::{adoption::Adopted, archive::SnapshotArchive};
use super::{CircleRoster, Epochs, RosterCore, Rosters, StoreRoster};
use crate::{
    Audience, Change, CircleChange, Denial, DeviceId, Fingerprint, Hash, KeyLink, MemberTag,
    Position, Rejection, Right, Role, RosterChange, Setting, SignerLink, Snapshot, SnapshotTerms,
    StoreChange, UserId, codec::encode, denial::require, limits,
};

/// Every follower hashes the whole roster at a snapshot, so a large one waits for more changes: one
/// for every so many of the store's devices, or of a circle's members.
const DEVICES_A_CHANGE: usize = 64;
const MEMBERS_A_CHANGE: usize = 2;

const HASH_CONTEXT: &str = "circlestore 1 roster snapshot";

/// What stands for the first keys of someone who needs a pass. No keys of hers count until she has
/// shown it.
pub(super) const NO_KEYS: Fingerprint = Fingerprint([0; 16]);

/// Ends the first keys of a change that is under a stricter rule than the first ones of format 6 were.
///
/// - In a circle's first entry it says that only an appointed manager signs this circle's snapshots. A circle that
///   lacks it may have snapshots whose lines show no more than that the signer was a member.
/// - In a change that requires consent it says that readers hold migrations to that.
/// - In a revocation it says that relays must refuse it if it takes a circle. That is its author's choice.
/// - In a join it says that the epochs of its user's circles close. That too is its author's choice.
const STRICTER_RULE: Option<Fingerprint> = Some(Fingerprint([0xff; 16]));

/// Ends the first keys of a revocation that is [provisional](crate::Provisional).
const PROVISIONAL: Option<Fingerprint> = Some(Fingerprint([0xfe; 16]));

/// A roster's latest snapshot.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SnapshotMark {
    /// The log's start if there is none.
    pub position: Position,
    /// The length of the roster's chain, the snapshot included.
    pub length: u64,
    /// The entry's signed digest.
    pub entry: Hash,
}

/// One roster, as a snapshot leaves it.
enum Pruned {
    Store(Box<StoreRoster>),
    Circle(Box<CircleRoster>),
}

impl Pruned {
    fn encode(&self) -> Vec<u8> {
        match self {
            Self::Store(store) => encode(store),
            Self::Circle(circle) => encode(circle),
        }
    }

    /// The same as [`hash_of`] its encoding, which it never holds: the store's has megabytes.
    fn hash(&self) -> Hash {
        let mut hasher = blake3::Hasher::new_derive_key(HASH_CONTEXT);
        let mut writer = BufWriter::new(&mut hasher);
        let written = match self {
            Self::Store(store) => postcard::to_io(store, &mut writer),
            Self::Circle(circle) => postcard::to_io(circle, &mut writer),
        };
        written.expect("a hasher takes any bytes");
        drop(writer);
        Hash(*hasher.finalize().as_bytes())
    }

    fn epochs_mut(&mut self) -> &mut Epochs {
        match self {
            Self::Store(store) => &mut store.record.epochs,
            Self::Circle(circle) => &mut circle.record.epochs,
        }
    }
}

fn hash_of(roster: &[u8]) -> Hash {
    Hash(blake3::derive_key(HASH_CONTEXT, roster))
}

impl Rosters {
    /// No write to an audience at or before this position can be checked, because its roster has
    /// forgotten who could make one.
    pub fn horizon(&self, audience: Audience) -> Position {
        self.record(audience)
            .map_or(Position::START, |record| record.horizon)
    }

    /// The position of a roster's latest snapshot.
    pub fn latest_snapshot(&self, audience: Audience) -> Option<Position> {
        let mark = self.record(audience)?.snapshot;
        (mark.length > 0).then_some(mark.position)
    }

    /// Whether a roster has had `least` changes since its latest snapshot, and enough for its size.
    /// Relays go by this, and no reader's verdict depends on it.
    pub fn has_changed_enough(&self, audience: Audience, least: u64) -> bool {
        let changes = self.changes_since_snapshot(audience);
        let for_its_size = || match audience.circle().and_then(|it| self.circle(it)) {
            Some(circle) => circle.listed(Self::NOW).count() / MEMBERS_A_CHANGE,
            None => self.store.recipient_count() / DEVICES_A_CHANGE,
        };
        changes >= least && changes >= for_its_size() as u64
    }

    fn changes_since_snapshot(&self, audience: Audience) -> u64 {
        self.record(audience).map_or(0, |record| {
            record.chain.head().length - record.snapshot.length
        })
    }

    /// The position of a roster's first entry.
    pub fn created_at(&self, audience: Audience) -> Option<Position> {
        Some(self.record(audience)?.first_entry.0)
    }

    /// Whether a user may sign an audience's snapshot: whether she could add a member anyway.
    pub(super) fn may_sign_snapshot(
        &self,
        user: UserId,
        audience: Audience,
        position: Position,
    ) -> bool {
        let role = self.role(user, audience, position);
        matches!(role, Some(Role::Admin | Role::Manager))
    }

    /// The user who made an entry of a line of signers, if a circle's snapshot lists her.
    pub fn author_named_by(
        &self,
        audience: Audience,
        snapshot: &Snapshot,
        link: &SignerLink,
    ) -> Option<UserId> {
        let user = self.store.principal(link.entry.author)?.user;
        // It has no keys for someone who had yet to use her invite.
        let keys = [self.store.user(user)?.first_keys_at(link.position), None];
        let tags = keys.map(|keys| MemberTag::new(audience, user, keys, link.since));
        (tags.iter().any(|tag| snapshot.members.contains(tag))).then_some(user)
    }

    /// What a change must state as its [first keys](RosterChange::first_keys).
    pub fn first_keys(
        &self,
        author: DeviceId,
        audience: Audience,
        change: &Change,
        position: Position,
    ) -> Vec<Option<Fingerprint>> {
        let keys_of = |user: &UserId| self.store.user(*user)?.first_keys_at(position);
        let actor = self.store.acting_user(author, position).ok();
        let rule = self
            .store
            .rules_at(position)
            .managers_sign_snapshots
            .then_some(STRICTER_RULE);
        if let Change::Circle(CircleChange::Create { .. }) = change {
            let members = actor.map(|it| self.store.first_members(it, position));
            members.iter().flatten().map(keys_of).chain(rule).collect()
        } else if requires_consent(change) {
            Vec::from_iter(rule)
        } else if let Change::Circle(CircleChange::Enter { .. }) = change {
            actor.iter().map(keys_of).collect()
        } else if let Change::Circle(CircleChange::Add { users, passes, .. }) = change {
            let circle = audience.circle().unwrap_or_default();
            let let_in = BTreeSet::from_iter(self.let_in(circle, users, passes, position));
            let keys_of = |user| {
                if let_in.contains(user) {
                    keys_of(user).or_else(|| self.store.renewal_keys(*user, position))
                } else {
                    Some(NO_KEYS)
                }
            };
            users.iter().map(keys_of).collect()
        } else if let (Audience::Store, [admin]) = (audience, users_named(change))
            && self.store.rules_at(position).appointments_name_devices
        {
            let ids = self
                .store
                .user(*admin)
                .into_iter()
                .flat_map(|it| &it.principals);
            let live = ids
                .filter_map(|it| self.store.principal(*it))
                .filter(|it| it.span.holds(position));
            let devices = live.map(|it| Some(it.keys.fingerprint()));
            [keys_of(admin)].into_iter().chain(devices).collect()
        } else {
            users_named(change).iter().map(keys_of).collect()
        }
    }

    /// Whether a change states the first keys that it must.
    pub(super) fn states_first_keys(
        &self,
        author: DeviceId,
        roster: &RosterChange,
        position: Position,
    ) -> bool {
        if is_provisional(roster) {
            return self.store.rules_at(position).departures_await_shown_keys;
        }
        if spares_circles(roster) {
            return self.store.rules_at(position).proposals_suspend;
        }
        if closes_circles(roster) {
            return self.store.rules_at(position).joins_close_circles;
        }
        let keys = self.first_keys(author, roster.audience, &roster.change, position);
        let may_omit = !self.store.rules_at(position).marks_are_required;
        let without_rule = keys.strip_suffix(&[STRICTER_RULE]).filter(|_| may_omit);
        roster.first_keys == keys || Some(&roster.first_keys[..]) == without_rule
    }

    /// The snapshot that these terms lead to. `mend` is given the epochs that are left, and returns
    /// the links that their back chain needs.
    pub(crate) fn draft_snapshot(
        &self,
        audience: Audience,
        terms: SnapshotTerms,
        mend: impl FnOnce(&Epochs) -> Vec<KeyLink>,
    ) -> Result<Snapshot, Denial> {
        let mut pruned = self.pruned(audience, &terms, Self::NOW)?;
        let key_links = mend(pruned.epochs_mut());
        pruned.epochs_mut().link(&key_links);
        let circle = audience.circle().and_then(|circle| self.circle(circle));
        Ok(Snapshot {
            members: circle.map_or(Vec::new(), |it| it.tags(&self.store, audience, Self::NOW)),
            roster: pruned.hash(),
            terms,
            key_links,
        })
    }

    pub(super) fn decide_snapshot(
        &self,
        author: DeviceId,
        roster: &RosterChange,
        snapshot: &Snapshot,
        position: Position,
    ) -> Result<(), Denial> {
        let audience = roster.audience;
        let user = self.store.acting_user(author, position)?;
        require(
            self.may_sign_snapshot(user, audience, position),
            Rejection::NotPermitted,
        )?;
        let record = self.record(audience).ok_or(Rejection::AccessLost)?;
        require(roster.seen == record.chain.head(), Denial::Stale)?;
        require(self.changes_since_snapshot(audience) > 0, Denial::Unchanged)?;
        let horizon = snapshot.terms.horizon;
        require(record.horizon <= horizon, Denial::Stale)?;
        require(horizon < position, Denial::Invalid)?;

        let circle = audience.circle().and_then(|circle| self.circle(circle));
        let tags = circle.map_or(Vec::new(), |it| it.tags(&self.store, audience, position));
        // An invited member may have joined since, which changes her tag and not the circle's chain.
        require(snapshot.members == tags, Denial::Stale)?;
        if circle.is_some_and(CircleRoster::lacks_history) {
            return Ok(());
        }
        let stated = self.roster_stated_by(audience, snapshot, position)?;
        require(stated.hash() == snapshot.roster, Denial::Stale)
    }

    /// A roster as a snapshot at `position` would leave it.
    fn roster_stated_by(
        &self,
        audience: Audience,
        snapshot: &Snapshot,
        position: Position,
    ) -> Result<Pruned, Denial> {
        let mut pruned = self.pruned(audience, &snapshot.terms, position)?;
        pruned.epochs_mut().check_links(&snapshot.key_links)?;
        pruned.epochs_mut().link(&snapshot.key_links);
        Ok(pruned)
    }

    fn pruned(
        &self,
        audience: Audience,
        terms: &SnapshotTerms,
        position: Position,
    ) -> Result<Pruned, Denial> {
        require(terms.forgets.len() <= limits::FORGOTTEN, Denial::Invalid)?;
        let Some(circle) = audience.circle() else {
            self.store.check_forgets(terms)?;
            let mut store = self.store.clone();
            store.forget(terms);
            self.forget_numbers(position)(&mut store.record);
            return Ok(Pruned::Store(store.into()));
        };
        require(terms.forgets.is_empty(), Denial::Invalid)?;
        let mut circle = self.circle(circle).ok_or(Rejection::AccessLost)?.clone();
        circle.forget(&self.store, terms.horizon, position);
        self.forget_numbers(position)(&mut circle.record);
        Ok(Pruned::Circle(circle.into()))
    }

    /// What a snapshot at `position` does to a roster's sequence numbers. During a restart they stay,
    /// since they say which of the changes that are given back the log has already.
    fn forget_numbers(&self, position: Position) -> fn(&mut RosterCore) {
        match self.restarts().open_at(position) {
            Some(_) => |_| {},
            None => RosterCore::forget_numbers,
        }
    }

    /// Forgets what a snapshot that has been decided says.
    pub(super) fn enact_snapshot(
        &mut self,
        audience: Audience,
        snapshot: &Snapshot,
        position: Position,
    ) {
        let forget_numbers = self.forget_numbers(position);
        let Some(id) = audience.circle() else {
            self.store.forget(&snapshot.terms);
            forget_numbers(&mut self.store.record);
            self.store.users.repack();
            self.store.principals.repack();
            return self.store.record.epochs.link(&snapshot.key_links);
        };
        self.edit_circle(id, |circle, store| {
            circle.forget(store, snapshot.terms.horizon, position);
            forget_numbers(&mut circle.record);
            if !circle.lacks_history() {
                circle.record.epochs.link(&snapshot.key_links);
            }
        });
    }
}

/// The users whom a change other than a circle's first lets in, or makes admins.
fn users_named(change: &Change) -> &[UserId] {
    if let Change::Circle(CircleChange::Add { users, .. }) = change {
        users
    } else if let Change::Circle(CircleChange::Confirm { user, .. })
    | Change::Store(StoreChange::Grant {
        user,
        right: Right::Admin,
        granted: true,
    }) = change
    {
        std::slice::from_ref(user)
    } else {
        &[]
    }
}

/// Whether it is the first entry of a circle in which any member can pass for a snapshot's signer.
fn lets_any_member_sign(roster: &RosterChange) -> bool {
    matches!(roster.change, Change::Circle(CircleChange::Create { .. }))
        && !roster.first_keys.ends_with(&[STRICTER_RULE])
}

/// Whether a change turns the need for consent on, or sets its number.
pub(super) fn requires_consent(change: &Change) -> bool {
    matches!(
        change,
        Change::Store(StoreChange::Set(Setting::Consent(Some(_))))
    )
}

/// Whether it does so for migrations too.
pub(super) fn covers_migrations(roster: &RosterChange) -> bool {
    requires_consent(&roster.change) && roster.first_keys == [STRICTER_RULE]
}

/// Whether it is a revocation that must not take a circle.
pub(super) fn spares_circles(roster: &RosterChange) -> bool {
    matches!(roster.change, Change::Store(StoreChange::Revoke { .. }))
        && matches!(
            roster.first_keys[..],
            [STRICTER_RULE] | [STRICTER_RULE, PROVISIONAL]
        )
}

/// Whether it is a revocation that can be taken back at first.
pub(super) fn is_provisional(roster: &RosterChange) -> bool {
    matches!(roster.change, Change::Store(StoreChange::Revoke { .. }))
        && matches!(
            roster.first_keys[..],
            [PROVISIONAL] | [STRICTER_RULE, PROVISIONAL]
        )
}

/// Whether it is a join that closes the epochs of its user's circles.
pub(super) fn closes_circles(roster: &RosterChange) -> bool {
    matches!(roster.change, Change::Store(StoreChange::Join { .. }))
        && roster.first_keys == [STRICTER_RULE]
}

impl RosterChange {
    /// If it is a join into many circles, has it close their epochs.
    pub(crate) fn close_circles_if_due(&mut self, rosters: &Rosters) {
        if let Change::Store(StoreChange::Join { invite, .. }) = self.change
            && rosters.should_close_at_join(invite)
        {
            self.first_keys = vec![STRICTER_RULE];
        }
    }

    /// Makes a revocation provisional. That is its last mark.
    pub(crate) fn make_provisional(&mut self) {
        self.first_keys.push(PROVISIONAL);
    }

    /// If it is a revocation, has relays refuse it where it would take a circle.
    pub(crate) fn spare_circles(&mut self) {
        if let Change::Store(StoreChange::Revoke { .. }) = self.change {
            self.first_keys = vec![STRICTER_RULE];
        }
    }
}

fn adds_managers(change: &Change) -> bool {
    matches!(change, Change::Circle(CircleChange::Add { role, .. }) if *role == Role::Manager)
}

/// Those whom a change makes managers.
pub(super) fn appointed_by(change: &Change) -> &[UserId] {
    match adds_managers(change) {
        true => users_named(change),
        false => &[],
    }
}

/// The tags of the passes that a change makes.
fn passes_in(roster: &RosterChange) -> impl Iterator<Item = MemberTag> {
    let passes = if let Change::Circle(CircleChange::Add { passes, .. }) = &roster.change {
        &passes[..]
    } else {
        &[]
    };
    (passes.iter()).map(|pass| MemberTag::of_pass(roster.audience, pass.user, &pass.keys))
}
