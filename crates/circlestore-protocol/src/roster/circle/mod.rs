//! One circle's roster: its members, and when each came and went.

mod forgetting;
mod periods;
mod returning;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use thin_vec::ThinVec;

use self::periods::Periods;
pub use self::returning::OpenRemoval;
use super::{Period, RosterCore, Rosters, SortedMap, StoreRoster};
use crate::{
    CircleChange, Denial, DeviceId, Epoch, Position, Rejection, Role, Sealed, UserId,
    denial::require,
};

/// One user's history in a circle. A relay holds over a hundred thousand, and most of their lists
/// are empty. So each list takes one word, and has no room to spare.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Membership {
    /// Each membership period, as the circle's own changes tell it.
    periods: Periods,
    /// The ranges in which she had been made a manager. Write rules ask about earlier positions.
    managing: ThinVec<Period>,
    /// The ranges of those stays in which the user could not write.
    read_only: ThinVec<Period>,
    /// The latest removal by each device, even of a user who was not in: it supersedes adds that
    /// had not seen it. Taking away the right to write or to manage counts as one.
    removals: ThinVec<(DeviceId, Position)>,
    /// The starts of the periods in which she had yet to show a pass, and so was no member.
    /// Any other position here is that of an add which gave her another pass within a period.
    pub(super) barred: ThinVec<Position>,
    /// The latest pass that was made for her, until she has entered or been removed.
    pub(super) pass: Option<Box<crate::PassRecord>>,
}

impl Membership {
    fn is_manager(&self, position: Position) -> bool {
        self.managing.iter().any(|span| span.holds(position))
    }

    fn end_managing(&mut self, position: Position) {
        if let Some(span) = self.managing.last_mut() {
            span.until.get_or_insert(position);
        }
    }

    fn is_read_only(&self, position: Position) -> bool {
        self.read_only.iter().any(|span| span.holds(position))
    }

    fn role(&self, is_heir: bool, position: Position) -> Role {
        match self.is_manager(position) || is_heir {
            true => Role::Manager,
            false if self.is_read_only(position) => Role::ReadOnly,
            false => Role::Member,
        }
    }

    /// Whether adding the user in this role would leave all as it is.
    fn already_is(&self, role: Role, position: Position) -> bool {
        let has_role = match role {
            Role::Manager => self.is_manager(position),
            Role::Member => !self.is_read_only(position),
            Role::ReadOnly => self.is_read_only(position),
            Role::Admin | Role::Custodian => false,
        };
        has_role
            && self
                .periods
                .last()
                .is_some_and(|period| period.holds(position))
    }

    fn note_removal(&mut self, remover: DeviceId, position: Position) {
        self.removals.retain(|(earlier, _)| *earlier != remover);
        self.removals.reserve_exact(1);
        self.removals.push((remover, position));
    }

    /// It replaces the period's previous such record, so that adds cannot make the list grow without end.
    pub(super) fn note_later_pass(&mut self, position: Position) {
        let since = self.periods.last().map(|it| it.from);
        self.barred.retain(|at| Some(*at) <= since);
        self.barred.reserve_exact(1);
        self.barred.push(position);
    }

    fn end_read_only(&mut self, position: Position) {
        if let Some(span) = self.read_only.last_mut() {
            span.until.get_or_insert(position);
        }
    }
}

/// Why someone who has a place in a circle is not a member.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Waiting {
    /// She has yet to use her invite. She is a member as soon as she does, unless she needs a pass.
    Invited,
    /// She has joined, and has yet to enter with the pass that a manager made for her.
    Pass,
    /// She has used a replacement code. She is a member again once a manager confirms her.
    KeysChanged,
}

impl Waiting {
    /// The reason's public name.
    pub fn name(self) -> &'static str {
        match self {
            Self::Invited => "invited",
            Self::Pass => "pass",
            Self::KeysChanged => "keys-changed",
        }
    }
}

/// Everyone who is or was in a circle.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CircleRoster {
    pub(super) record: RosterCore,
    pub(super) name: Option<(Epoch, Sealed)>,
    /// The periods in which it took no writes.
    pub(super) closed: Vec<Period>,
    pub(super) members: SortedMap<UserId, Membership>,
    /// The position of the latest removal that it has forgotten.
    pub(super) forgotten_removal: Position,
    /// See [`Self::lacks_history`].
    pub(super) lacks_history: bool,
    /// The members whose rows the change in hand has altered. It is empty between changes.
    #[serde(skip)]
    pub(super) touched: Vec<UserId>,
}

impl CircleRoster {
    /// The circle's name, and the epoch that sealed it.
    pub fn name(&self) -> Option<&(Epoch, Sealed)> {
        self.name.as_ref()
    }

    /// Whether it took no writes at a position.
    pub fn is_closed(&self, position: Position) -> bool {
        self.closed.iter().any(|period| period.holds(position))
    }

    /// Whether it is closed, or has been since a position.
    pub fn closed_since(&self, position: Position) -> bool {
        self.closed
            .last()
            .is_some_and(|period| period.until.is_none_or(|until| until > position))
    }

    /// Everyone whom it has let in and not removed, at a position. Beside the members, that is
    /// those who are [waiting](Self::waiting), and those whom the store has revoked.
    pub fn listed(&self, position: Position) -> impl Iterator<Item = UserId> {
        self.members
            .keys()
            .copied()
            .filter(move |user| self.period_at(*user, position).is_some())
    }

    /// Everyone whom it has let in and then removed.
    pub fn former_members(&self) -> impl Iterator<Item = UserId> {
        let has_left = |it: &Membership| it.periods.last().is_some_and(|it| it.until.is_some());
        self.members
            .iter()
            .filter(move |(_, it)| has_left(it))
            .map(|(user, _)| *user)
    }

    /// Everyone of whom it remembers a place or a removal.
    pub fn named(&self) -> impl Iterator<Item = UserId> {
        self.members.keys().copied()
    }

    /// Where each device has last removed a user or made her read-only, even if she was not in.
    pub fn removals(&self, user: UserId) -> &[(DeviceId, Position)] {
        self.members.get(&user).map_or(&[], |it| &it.removals[..])
    }

    /// The position of the latest removal or end of a period that it has forgotten, or the log's start.
    pub fn forgotten_removal(&self) -> Position {
        self.forgotten_removal
    }

    /// Whether anyone has been removed or made read-only, whether or not it still knows who.
    pub(super) fn has_had_a_removal(&self) -> bool {
        self.forgotten_removal > Position::START
            || self.members.iter().any(|(_, it)| !it.removals.is_empty())
    }

    /// Who has a place in it but is no member yet, with the role that she will have.
    pub fn waiting(&self, store: &StoreRoster) -> Vec<(UserId, Role, Waiting)> {
        let waiting = |user| {
            let reason = self.waiting_for(store, user, Rosters::NOW)?;
            Some((user, self.members[&user].role(false, Rosters::NOW), reason))
        };
        self.members.keys().copied().filter_map(waiting).collect()
    }

    /// Whether nobody can ever read it again: it has no member, and awaits no invited person.
    pub fn is_deserted(&self, store: &StoreRoster) -> bool {
        let now = Rosters::NOW;
        !self.listed(now).any(|user| {
            self.has_member(store, user, now)
                || matches!(
                    self.waiting_for(store, user, now),
                    Some(Waiting::Invited | Waiting::Pass)
                )
        })
    }

    /// Why a user who has a place in it was no member at a position.
    pub fn waiting_for(
        &self,
        store: &StoreRoster,
        user: UserId,
        position: Position,
    ) -> Option<Waiting> {
        self.period_at(user, position)
            .filter(|_| self.left_behind_at(store, user, position).is_none())?;
        if store.has_user(user, position) && self.is_barred(user, position) {
            Some(Waiting::Pass)
        } else if store.has_user(user, position) {
            (!self.has_member(store, user, position)).then_some(Waiting::KeysChanged)
        } else {
            store.is_invited(user, position).then_some(Waiting::Invited)
        }
    }

    /// A user's membership periods, in order. Being revoked from the store, or using a replacement
    /// code, ends one without showing here.
    pub fn periods(&self, user: UserId) -> &[Period] {
        self.members
            .get(&user)
            .map_or(&[], |membership| &membership.periods[..])
    }

    /// The members at a position.
    pub fn members<'a>(
        &'a self,
        store: &'a StoreRoster,
        position: Position,
    ) -> impl Iterator<Item = UserId> + 'a {
        self.members
            .keys()
            .copied()
            .filter(move |user| self.has_member(store, *user, position))
    }

    /// The members and their roles, after the circle's latest change.
    pub fn roles(&self, store: &StoreRoster, position: Position) -> Vec<(UserId, Role)> {
        let heir = self.heir(store, position);
        let role = |user| self.role_of_member(store, user, heir, position);
        self.members(store, position)
            .map(|user| (user, role(user)))
            .collect()
    }

    /// Whether a user lost their place after `position`, whether or not they have been added again.
    pub fn left_since(&self, user: UserId, position: Position) -> bool {
        let periods = self.periods(user);
        // Whoever did something here before her oldest period did it in one that is forgotten.
        let earliest = position.max(self.record.first_entry.0);
        let may_be_forgotten = position < self.forgotten_removal
            && periods.first().is_some_and(|it| it.from > earliest);
        may_be_forgotten || periods.iter().any(|period| period.until > Some(position))
    }

    /// Whether it remembers a time at which a user was made a manager.
    pub fn has_managed(&self, user: UserId) -> bool {
        (self.members.get(&user)).is_some_and(|it| !it.managing.is_empty())
    }

    /// Whether a user has been in it from its first entry on, as its creator has.
    pub fn began_with(&self, user: UserId) -> bool {
        (self.periods(user).first()).is_some_and(|it| it.from == self.record.first_entry.0)
    }

    /// Whether a user has been made read-only after a position.
    pub fn demoted_since(&self, user: UserId, position: Position) -> bool {
        let mut spans = self
            .members
            .get(&user)
            .into_iter()
            .flat_map(|it| &it.read_only);
        spans.any(|span| span.from > position)
    }

    fn stopped_managing_since(&self, user: UserId, position: Position) -> bool {
        (self.members.get(&user))
            .is_some_and(|it| it.managing.iter().any(|span| span.until > Some(position)))
    }

    /// Every stay of anybody's.
    pub(super) fn all_periods(&self) -> impl Iterator<Item = (UserId, Period)> {
        self.members
            .iter()
            .flat_map(|(user, membership)| membership.periods.iter().map(|period| (*user, *period)))
    }

    pub(super) fn is_read_only(&self, user: UserId, position: Position) -> bool {
        self.members
            .get(&user)
            .is_some_and(|membership| membership.is_read_only(position))
    }

    pub(super) fn period_at(&self, user: UserId, position: Position) -> Option<Period> {
        self.periods(user)
            .iter()
            .rev()
            .copied()
            .find(|period| period.holds(position))
    }

    /// The membership period that makes a user a member at a position.
    fn membership_at(
        &self,
        store: &StoreRoster,
        user: UserId,
        position: Position,
    ) -> Option<Period> {
        let period = self.period_at(user, position).filter(|_| {
            !self.is_barred(user, position) && self.left_behind_at(store, user, position).is_none()
        })?;
        store.counting_at(user, period, position)
    }

    pub(super) fn has_member(&self, store: &StoreRoster, user: UserId, position: Position) -> bool {
        self.membership_at(store, user, position).is_some()
    }

    pub(super) fn role(
        &self,
        store: &StoreRoster,
        user: UserId,
        position: Position,
    ) -> Option<Role> {
        self.has_member(store, user, position)
            .then(|| self.role_of_member(store, user, self.heir(store, position), position))
    }

    fn role_of_member(
        &self,
        store: &StoreRoster,
        user: UserId,
        heir: Option<UserId>,
        position: Position,
    ) -> Role {
        if store.custodian() == Some(user) {
            Role::Custodian
        } else {
            self.members[&user].role(heir == Some(user), position)
        }
    }

    /// The longest-standing member, if the circle has no manager left. One who is read-only comes
    /// last, and can write only from the circle's next change on, so she opens an epoch
    /// first. The custodian is never the heir.
    fn heir(&self, store: &StoreRoster, position: Position) -> Option<UserId> {
        self.heir_without(store, &BTreeSet::new(), position)
    }

    /// Whether a read-only member would inherit the circle by removing these users. Only an admin could.
    pub fn would_pass_to_reader(
        &self,
        store: &StoreRoster,
        remover: UserId,
        users: &[UserId],
        position: Position,
    ) -> bool {
        self.role(store, remover, position) == Some(Role::ReadOnly)
            && self.heir_without(store, &BTreeSet::from_iter(users), position) == Some(remover)
    }

    fn heir_without(
        &self,
        store: &StoreRoster,
        gone: &BTreeSet<&UserId>,
        position: Position,
    ) -> Option<UserId> {
        let remaining = || (self.members(store, position)).filter(|user| !gone.contains(user));
        if remaining().any(|user| self.members[&user].is_manager(position)) {
            return None;
        }
        let since = |user| {
            self.membership_at(store, user, position)
                .map(|period| period.from)
        };
        remaining()
            .filter(|user| store.custodian() != Some(*user))
            .min_by_key(|&user| (self.is_read_only(user, position), since(user)))
    }

    /// Whether the store revoked a device that held this circle's key, after `opened` and up to
    /// `position`.
    pub(super) fn lost_a_device(
        &self,
        store: &StoreRoster,
        opened: Position,
        position: Position,
    ) -> bool {
        let lost_one = |id: &UserId| {
            let Some(period) = self.period_at(*id, position) else {
                return false;
            };
            let is_recent = |loss: &Position| opened.max(period.from) < *loss && *loss <= position;
            if store.renewed_invites_ended(*id).any(|at| is_recent(&at)) {
                return true;
            }
            let Some(user) = store.user(*id) else {
                // An invite that was cancelled or suspended may have been given the key.
                return store
                    .invite_at(*id, position)
                    .and_then(|code| code.span.until)
                    .into_iter()
                    .chain(store.suspension_changes(store.invite_id_at(*id, position)))
                    .any(|at| is_recent(&at));
            };
            // The devices that she has had since a replacement have never held it.
            let is_of_this_span = |loss: &Position| {
                user.cut_to_span(period)
                    .and_then(|it| it.until)
                    .is_none_or(|until| *loss <= until)
                    && !store.is_of_an_interlude(*id, period, *loss)
            };
            user.losses
                .iter()
                .any(|loss| is_recent(loss) && is_of_this_span(loss))
        };
        store.last_loss > opened && self.members.keys().any(lost_one)
    }

    pub(super) fn decide(
        &self,
        store: &StoreRoster,
        author: DeviceId,
        change: &CircleChange,
        position: Position,
    ) -> Result<(), Denial> {
        let actor = store.acting_user(author, position)?;
        // An author has not left when her wait for a pass ends. That can come after `decided_at` when both are
        // given back after a restart.
        let ends_by_entering = |period: &Period| {
            store.rules_at(position).admitters_remove
                && self.is_barred(actor, period.from)
                && (self.periods(actor).iter()).any(|next| Some(next.from) == period.until)
        };
        // A change that its author decided on before being removed or made read-only stays dead if
        // that is undone, so one that was shown as rejected cannot turn up later from an old
        // connection.
        let role_since = |decided_at| {
            // A period from before a replacement code ends only when the user is confirmed. It was
            // never this device's.
            let has_left = self.periods(actor).iter().any(|period| {
                (store.principal(author)).is_none_or(|it| store.shares(it, *period))
                    && period.until > Some(decided_at)
                    && !ends_by_entering(period)
            });
            let role = self.role(store, actor, position).filter(|_| !has_left);
            let role = role.map(|role| {
                if self.demoted_since(actor, decided_at) {
                    Role::ReadOnly
                } else if role == Role::Manager
                    && store.rules_at(position).managers_can_be_demoted
                    && self.stopped_managing_since(actor, decided_at)
                {
                    Role::Member
                } else {
                    role
                }
            });
            role.ok_or(if self.periods(actor).is_empty() {
                Rejection::NotPermitted
            } else {
                Rejection::AccessLost
            })
        };
        let require_manager = |decided_at| {
            require(
                role_since(decided_at)? == Role::Manager,
                Rejection::NotPermitted,
            )
        };
        // The custodian refills a circle that has lost everyone else.
        let require_admitter = |decided_at| {
            let is_left_alone = role_since(decided_at)? == Role::Custodian
                && self.members(store, position).eq([actor]);
            if is_left_alone {
                Ok(())
            } else {
                require_manager(decided_at)
            }
        };
        let spare_custodian = |users: &[UserId]| {
            require(
                store
                    .custodian()
                    .is_none_or(|custodian| !users.contains(&custodian)),
                Rejection::NotPermitted,
            )
        };
        match change {
            CircleChange::Add {
                users,
                role,
                decided_at,
                ..
            } => {
                require(
                    !matches!(role, Role::Admin | Role::Custodian),
                    Denial::Invalid,
                )?;
                require_admitter(*decided_at)?;
                // She keeps her circle, with what she wrote to it offline. Only sharing it waits for an admin.
                let is_unnamed_creator = store.creates_by_default(actor, self.record.first_entry.0)
                    && self.began_with(actor)
                    && (store.creates_by_default(actor, position)
                        || !store.may_create_circles(actor, position));
                require(!is_unnamed_creator, Rejection::NotPermitted)?;
                spare_custodian(users)?;
                require(
                    *role != Role::ReadOnly || !users.contains(&actor),
                    Rejection::NotPermitted,
                )?;
                let is_known = |user: &UserId| {
                    store.has_user(*user, position) || store.is_invited(*user, position)
                };
                require(users.iter().all(is_known), Rejection::UnknownUser)?;
                // An app that adds whoever is missing from a team must not vouch for new keys by that.
                let awaits_confirming = |user: &UserId| {
                    self.waiting_for(store, *user, position) == Some(Waiting::KeysChanged)
                };
                require(!users.iter().any(awaits_confirming), Rejection::KeysChanged)?;
                let unseen =
                    |(remover, at): &(DeviceId, Position)| *remover != author && at > decided_at;
                let mut removals = users
                    .iter()
                    .filter_map(|user| self.members.get(user))
                    .flat_map(|it| &it.removals);
                require(!removals.any(unseen), Rejection::Superseded)?;
                // A removal that has been forgotten may have been of one of these users.
                require(*decided_at >= self.forgotten_removal, Rejection::Superseded)?;
                let is_in = |user: &UserId| {
                    self.members
                        .get(user)
                        .is_some_and(|it| it.already_is(*role, position))
                        && self.left_behind_at(store, *user, position).is_none()
                };
                require(!users.iter().all(is_in), Denial::Unchanged)
            }
            CircleChange::Remove {
                users, decided_at, ..
            } => {
                if !store.is_admin_at(actor, position) {
                    // A custodian who is left alone removes a former member in order to vouch for her new keys.
                    let may = role_since(*decided_at)? == Role::Manager
                        || users[..] == [actor]
                        || store.rules_at(position).admitters_remove
                            && require_admitter(*decided_at).is_ok();
                    require(may, Rejection::NotPermitted)?;
                }
                spare_custodian(users)?;
                require(
                    !store.rules_at(position).readers_take_no_circle
                        || !self.would_pass_to_reader(store, actor, users, position),
                    Rejection::NotPermitted,
                )?;
                let was_named = |user: &UserId| store.knew_of(*user, position);
                // Removing someone who is not in does change something: it supersedes the adds that
                // are under way.
                require(!users.is_empty(), Denial::Unchanged)?;
                require(users.iter().all(was_named), Rejection::UnknownUser)
            }
            CircleChange::Confirm {
                user,
                keys_changed,
                decided_at,
                ..
            } if self.has_held(store, *user, position) => {
                role_since(*decided_at)?;
                self.decide_end_of_hold(store, actor, (*user, *keys_changed), position)
            }
            CircleChange::Confirm {
                user,
                keys_changed,
                decided_at,
                ..
            } => {
                require_admitter(*decided_at)?;
                let span = store.user(*user).and_then(|user| user.span_at(position));
                require(
                    span.ok_or(Rejection::UnknownUser)?.from == *keys_changed,
                    Rejection::KeysChanged,
                )?;
                require(!self.has_member(store, *user, position), Denial::Unchanged)?;
                require(
                    self.period_at(*user, position).is_some(),
                    Rejection::Superseded,
                )
            }
            CircleChange::Rename {
                name, decided_at, ..
            } => {
                require_manager(*decided_at)?;
                require(super::store::is_name(name), Denial::Invalid)
            }
            CircleChange::Demote { user, decided_at } => {
                require(
                    store.rules_at(position).managers_can_be_demoted,
                    Denial::Invalid,
                )?;
                require_manager(*decided_at)?;
                // Its author stays a manager, so the circle passes to no heir.
                require(*user != actor, Rejection::NotPermitted)?;
                let manages = (self.members.get(user)).is_some_and(|it| it.is_manager(position));
                require(manages, Denial::Unchanged)
            }
            CircleChange::Close { closed, decided_at } => {
                require_manager(*decided_at)?;
                require(self.is_closed(position) != *closed, Denial::Unchanged)
            }
            CircleChange::Reinstate(removal) => self
                .decide_return(store, actor, *removal, position)
                .map(drop),
            CircleChange::Create { .. } | CircleChange::Enter { .. } => Err(Denial::Invalid),
        }
    }

    /// What every change to the circle does first, a snapshot too: it makes the heir a manager in her own right,
    /// and records the holds that have ended.
    pub(super) fn begin_change(
        &mut self,
        store: &StoreRoster,
        author: DeviceId,
        position: Position,
    ) {
        self.drop_those_left_behind(store, position);
        if let Some(heir) = self.heir(store, position) {
            self.admit(heir, Role::Manager, author, position);
        }
        self.settle_holds(store, position);
    }

    /// Applies a decided change, and returns the users that it admits.
    pub(super) fn enact(
        &mut self,
        store: &StoreRoster,
        author: DeviceId,
        change: &CircleChange,
        position: Position,
    ) -> Vec<UserId> {
        match change {
            CircleChange::Create {
                name, commitment, ..
            } => {
                self.record.epochs.open(*commitment, Vec::new(), position);
                self.name = Some((Epoch(0), name.clone()));
                let creator = store
                    .acting_user(author, position)
                    .expect("the decision found the author");
                let admitted = store.first_members(creator, position);
                for &user in &admitted {
                    let role = if user == creator {
                        Role::Manager
                    } else {
                        Role::ReadOnly
                    };
                    self.admit(user, role, author, position);
                }
                return admitted;
            }
            CircleChange::Add {
                users,
                role,
                passes,
                ..
            } => {
                let barred = self.barred_by_add(store, passes, position);
                for user in users {
                    self.admit(*user, *role, author, position);
                }
                self.note_passes(store, passes, &barred, position);
                return users.clone();
            }
            CircleChange::Remove { users, .. } => {
                // Nobody can add to a deserted circle, so there is nothing to supersede but the way back.
                let is_deserted = store.rules_at(position).departures_await_shown_keys
                    && !self
                        .listed(position)
                        .any(|it| self.has_member(store, it, position));
                for user in users {
                    if !is_deserted || self.period_at(*user, position).is_some() {
                        self.remove(*user, author, position);
                    }
                }
                self.bar_invites_of_outsiders(store, position);
            }
            CircleChange::Confirm { user, .. } if self.has_held(store, *user, position) => {
                self.end_hold(store, *user, position)
            }
            CircleChange::Confirm { user, .. } => self.take_back(store, *user, position),
            CircleChange::Enter { .. } => {
                let user = store
                    .acting_user(author, position)
                    .expect("the decision found the author");
                self.take_back(store, user, position);
            }
            CircleChange::Reinstate(removal) => {
                return self.enact_return(store, author, *removal, position);
            }
            CircleChange::Rename { epoch, name, .. } => self.name = Some((*epoch, name.clone())),
            CircleChange::Demote { user, .. } => {
                self.touched.push(*user);
                let membership = self.members.get_or_default(*user);
                membership.end_managing(position);
                membership.note_removal(author, position);
            }
            CircleChange::Close { closed: true, .. } => {
                self.closed.push(Period::starting(position));
                // The writes that are under way will be shown as rejected, and must not be admitted after a
                // reopening.
                self.record.epochs.close(position);
            }
            CircleChange::Close { closed: false, .. } => {
                if let Some(period) = self.closed.last_mut() {
                    period.until = Some(position);
                }
            }
        }
        Vec::new()
    }

    /// Comes before the end of a period that no removal ends. That its user's devices or invite were revoked shows only
    /// through that period.
    fn close_epoch_after_losses(&mut self, store: &StoreRoster, position: Position) {
        let opened = self
            .record
            .epochs
            .newest_at(position)
            .map(|(_, epoch)| epoch.span.from);
        if opened.is_some_and(|opened| self.lost_a_device(store, opened, position)) {
            self.record.epochs.close(position);
        }
    }

    /// Begins a new membership period, in the same role, for a user who was waiting.
    fn take_back(&mut self, store: &StoreRoster, user: UserId, position: Position) {
        self.close_epoch_after_losses(store, position);
        self.touched.push(user);
        let Membership { periods, pass, .. } = self.members.get_or_default(user);
        *pass = None;
        if let Some(old) = periods.last_mut() {
            old.until = Some(position);
        }
        periods.push(Period::starting(position));
    }

    fn admit(&mut self, user: UserId, role: Role, author: DeviceId, position: Position) {
        self.touched.push(user);
        let membership = self.members.get_or_default(user);
        let is_new = membership
            .periods
            .last()
            .is_none_or(|period| period.until.is_some());
        if is_new {
            membership.periods.push(Period::starting(position));
        }
        if role != Role::ReadOnly {
            if role == Role::Manager && !membership.is_manager(position) {
                membership.managing.reserve_exact(1);
                membership.managing.push(Period::starting(position));
            }
            membership.end_read_only(position);
        } else if !membership.is_read_only(position) {
            membership.end_managing(position);
            membership.read_only.push(Period::starting(position));
            if !is_new {
                membership.note_removal(author, position);
                // The user's writes that are under way will be shown as rejected, and must never be
                // admitted.
                self.record.epochs.close(position);
            }
        }
    }

    fn remove(&mut self, user: UserId, remover: DeviceId, position: Position) {
        self.touched.push(user);
        let membership = self.members.get_or_default(user);
        membership.pass = None;
        membership.end_managing(position);
        membership.end_read_only(position);
        membership.note_removal(remover, position);
        if let Some(period) = membership
            .periods
            .last_mut()
            .filter(|period| period.until.is_none())
        {
            period.until = Some(position);
            self.record.epochs.close(position);
        }
    }
}
