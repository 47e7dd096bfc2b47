//! The store's roster: users, their devices, and unused codes.

mod decide;
mod device_chains;
mod enact;
mod encoding;
mod forgetting;
mod invite_marks;
mod invites;
mod lineage;
mod migrations;
mod provisional;
mod replacement_codes;
mod revocation;
mod seniority;
mod suspension;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub(super) use self::suspension::Suspensions;
pub use self::{
    migrations::{MigrationLink, SchemaStanding},
    provisional::Provisional,
};
use super::{
    Consent, Period, Principal, PrincipalKind, RosterCore, Rosters, User, packed::PackedMap,
};
use crate::{
    CodeKind, DeviceId, Invitee, Position, PublicKeys, Rejection, Right, Rules, Sealed,
    StoreFormat, UserId, limits,
};

/// Everyone who is or was in the store.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct StoreRoster {
    pub(super) record: RosterCore,
    pub(super) users: PackedMap<UserId, User>,
    pub(super) principals: PackedMap<DeviceId, Principal>,
    pub(super) unused: BTreeSet<DeviceId>,
    /// How many of the holders have not ended.
    pub(super) live: usize,
    /// The users who have ever been named keepers, so that finding them does not take a pass over
    /// all users.
    pub(super) keepers: BTreeSet<UserId>,
    /// How many devices there have ever been.
    pub(super) devices_enrolled: u32,
    pub(super) last_loss: Position,
    /// The users who have ever been admins, for the same reason.
    pub(super) admins: BTreeSet<UserId>,
    pub(super) custodian: Option<UserId>,
    /// The periods in which not everyone could create circles.
    pub(super) creators_limited: Vec<Period>,
    pub(super) consent: Consent,
    /// Where its format was raised, and to what.
    pub(super) formats: Vec<(Position, StoreFormat)>,
    pub(super) restarts: super::Restarts,
    /// It is encoded only from format 6 on: see `encoding`.
    #[serde(skip)]
    pub(super) migrations: Vec<MigrationLink>,
    /// From format 9 on.
    #[serde(skip)]
    pub(super) invite_marks: BTreeMap<UserId, invite_marks::InviteMarks>,
    #[serde(skip)]
    pub(super) replacement_codes: replacement_codes::ReplacementCodes,
    /// It is encoded only from format 9 on.
    #[serde(skip)]
    pub(super) provisionals: provisional::Provisionals,
    /// The same.
    #[serde(skip)]
    pub(super) seniority: seniority::Seniority,
}

impl StoreRoster {
    /// A user who has joined.
    pub fn user(&self, user: UserId) -> Option<&User> {
        self.users.get(user)
    }

    /// Every user who has ever joined.
    pub fn users(&self) -> impl Iterator<Item = (UserId, &User)> {
        self.users.iter()
    }

    /// A device or a code.
    pub fn principal(&self, principal: DeviceId) -> Option<&Principal> {
        self.principals.get(principal)
    }

    /// Every device and code that it remembers, in the order of their ids.
    pub fn principals(&self) -> impl Iterator<Item = (DeviceId, &Principal)> {
        self.principals.iter()
    }

    /// The devices and codes that a user has or is remembered to have had, in the order in which they came in.
    pub fn principals_of(&self, user: UserId) -> impl Iterator<Item = (DeviceId, &Principal)> {
        let ids = self.user(user).into_iter().flat_map(|it| &it.principals);
        ids.filter_map(|id| Some((*id, self.principal(*id)?)))
    }

    /// Every device that a device's user has or is remembered to have had, that one included.
    pub fn siblings(&self, device: DeviceId) -> Vec<DeviceId> {
        let user = self
            .principal(device)
            .and_then(|principal| self.user(principal.user));
        let principals = user.into_iter().flat_map(|user| &user.principals).copied();
        principals
            .filter(|id| self.principal(*id).is_some_and(Principal::is_device))
            .collect()
    }

    /// How many devices and unused codes there are now: the most wraps that opening the store's next
    /// epoch takes.
    pub fn recipient_count(&self) -> usize {
        self.live
    }

    /// The id under which a device joined, before any copy of it took new keys.
    pub fn first_id(&self, device: DeviceId) -> DeviceId {
        self.principal(device)
            .and_then(|principal| principal.origin.as_ref())
            .map_or(device, |origin| origin.first_id)
    }

    /// The ids that a device and all its copies have had.
    pub fn ids_of(&self, device: DeviceId) -> Vec<DeviceId> {
        let mut ids = self.siblings(device);
        ids.retain(|id| self.first_id(*id) == self.first_id(device));
        ids
    }

    /// The codes that have not ended.
    pub fn unused_invites(&self) -> impl Iterator<Item = (DeviceId, &Principal)> {
        self.unused
            .iter()
            .filter_map(|id| Some((*id, self.principal(*id)?)))
    }

    /// The code with which a device joined, the device that it is a copy of, or the maker of a code.
    pub fn sponsor_of(&self, id: DeviceId) -> Option<DeviceId> {
        let principal = self.principal(id)?;
        let original = principal.origin.as_ref().map(|it| it.original);
        let is_its_code = |(_, it): &(DeviceId, &Principal)| {
            !it.is_device()
                && it.user == principal.user
                && it.span.until == Some(principal.span.from)
        };
        let code = || self.principals().find(is_its_code).map(|(id, _)| id);
        principal.maker().or(original).or_else(code)
    }

    /// Whether a device's chain of signatures leads through this code, which the roster may have forgotten.
    pub fn has_joined_with(&self, device: DeviceId, code: DeviceId) -> bool {
        self.principal(device).is_some_and(|it| {
            it.sponsor() == Some(code) || it.invite_keys().is_some_and(|keys| keys.id() == code)
        })
    }

    /// Whether a device came by a replacement code that the roster has forgotten. No signature says which that was.
    pub fn has_forgotten_replacement_of(&self, device: DeviceId) -> bool {
        let is_its_code = |code: &Principal, device: &Principal| {
            (code.user, code.span.until) == (device.user, Some(device.span.from))
                && code.code_kind() == Some(CodeKind::Replacement)
        };
        self.principal(device).is_some_and(|it| {
            it.endorsement.is_none() && !self.principals().any(|(_, code)| is_its_code(code, it))
        })
    }

    /// The device that made the link with which a device joined, or that it is a copy of. A user's
    /// first device has none.
    pub fn linked_by(&self, device: DeviceId) -> Option<DeviceId> {
        let device = self.principal(device)?;
        if let Some(origin) = &device.origin {
            return Some(origin.original);
        }
        let user = self
            .user(device.user)
            .filter(|_| device.keys_since != device.span.from)?;
        // A join that is no replacement ends its code, and nothing else, where the device begins.
        user.principals
            .iter()
            .find_map(|id| match self.principal(*id)? {
                Principal {
                    kind: PrincipalKind::Invite { maker, .. },
                    span,
                    ..
                } => (span.until == Some(device.span.from)).then_some(*maker),
                Principal {
                    kind: PrincipalKind::Device,
                    ..
                } => None,
            })
    }

    /// The user whose device made a code.
    pub fn maker_of(&self, code: &Principal) -> Option<UserId> {
        Some(self.principal(code.maker()?)?.user)
    }

    /// The user for whom a device acts at `position`, unless it has been revoked or is suspended.
    pub fn acting_user(&self, device: DeviceId, position: Position) -> Result<UserId, Rejection> {
        let principal = self
            .principal(device)
            .filter(|principal| principal.is_device() && principal.span.holds(position));
        principal
            .filter(|_| !self.is_suspended(device, position))
            .map(|principal| principal.user)
            .ok_or(Rejection::AccessLost)
    }

    /// Whether a user is an admin after the store's latest change.
    pub fn is_admin(&self, user: UserId) -> bool {
        self.is_admin_at(user, Rosters::NOW)
    }

    /// Whether a user was an admin at a position.
    pub fn is_admin_at(&self, user: UserId, position: Position) -> bool {
        self.was_ever_admin(user)
            && self
                .user(user)
                .is_some_and(|user| user.has(Right::Admin, position))
    }

    /// Whether some device or paper key has been an admin's, and has since ended, lost that right, or come under suspicion.
    pub(super) fn has_a_former_admin_device(&self) -> bool {
        let is_out =
            |(id, it): (DeviceId, &Principal)| it.is_lasting() && !self.is_in_good_standing(id);
        (self.admins.iter()).any(|it| !self.is_admin(*it) || self.principals_of(*it).any(is_out))
    }

    /// Whether a device or a code is live, not suspended, and not of a user who is on hold.
    pub(super) fn is_in_good_standing(&self, id: DeviceId) -> bool {
        self.principal(id).is_some_and(|it| {
            it.span.until.is_none()
                && !self.is_suspended(id, Rosters::NOW)
                && !self.is_on_hold(it.user, Rosters::NOW)
        })
    }

    /// Whether an unused code may leave out an admin's device because that was suspended or on hold. Whoever uses
    /// the code would refuse a snapshot of hers.
    pub(super) fn may_be_left_out_of_a_code(&self, admin: UserId) -> bool {
        let live = (self.principals_of(admin))
            .filter(|(_, it)| it.span.until.is_none() || !it.is_device());
        let reinstated = live.flat_map(|(id, _)| self.suspension_changes(id));
        let back = reinstated.chain(self.hold_ended_at(admin)).max();
        back.is_some_and(|back| {
            (self.unused_invites()).any(|(_, it)| !it.is_lasting() && it.span.from < back)
        })
    }

    /// Whether an admin may have lost a device or cancelled a code before she was appointed. A relay could put her
    /// true appointment behind a history in which she has not. A snapshot may have forgotten either while she was no admin.
    pub(super) fn may_have_an_earlier_key_of_an_admin(&self) -> bool {
        let mut admins = self.admins.iter().filter_map(|it| self.user(*it));
        admins.any(|user| {
            user.joined_before_an_appointment().is_some_and(|joined| {
                self.record.horizon > joined
                    || (user.principals.iter()).any(|it| self.is_cancelled_admin_code(*it))
            })
        })
    }

    /// Whether a code has ended unused, and would have enrolled a device of an admin.
    pub(super) fn is_cancelled_admin_code(&self, id: DeviceId) -> bool {
        let Some(code) = self.principal(id).filter(|it| it.span.until.is_some()) else {
            return false;
        };
        let PrincipalKind::Invite { invitee, .. } = &code.kind else {
            return false;
        };
        match self.user(code.user) {
            None => matches!(**invitee, Invitee::NewUser { admin: true, .. }),
            Some(user) => {
                let has_used_it = |device: &DeviceId| self.has_joined_with(*device, id);
                self.was_ever_admin(code.user)
                    && code.code_kind() != Some(CodeKind::Invite)
                    && !user.principals.iter().any(has_used_it)
            }
        }
    }

    /// Whether a user is, or was, an admin.
    pub fn was_ever_admin(&self, user: UserId) -> bool {
        self.admins.contains(&user)
    }

    /// The user who is put in every circle, if the store has named one. She may have been revoked.
    pub fn custodian(&self) -> Option<UserId> {
        self.custodian
    }

    /// The custodian or the lack of one, unless the founder is still alone and could name one.
    pub fn settled_custodian(&self) -> Option<Option<UserId>> {
        (self.users().nth(1).is_some()).then(|| self.custodian())
    }

    /// Whether only some users could create circles at a position.
    pub fn limits_creators(&self, position: Position) -> bool {
        self.creators_limited
            .iter()
            .any(|period| period.holds(position))
    }

    /// The store's format after its latest change.
    pub fn format(&self) -> StoreFormat {
        self.format_at(Rosters::NOW)
    }

    /// The store's format once the entry at `position` had been applied.
    pub fn format_at(&self, position: Position) -> StoreFormat {
        let raised = self.formats.iter().rfind(|(at, _)| *at <= position);
        raised.map_or(StoreFormat::FIRST, |(_, format)| *format)
    }

    /// The rules for the next entry.
    pub fn rules(&self) -> Rules {
        self.format().rules()
    }

    /// The rules by which the entry at `position` is judged.
    pub fn rules_at(&self, position: Position) -> Rules {
        self.format_at(position).rules()
    }

    /// The store's format from each position on, in order, beginning at [`Position::START`].
    pub fn formats(&self) -> Vec<(Position, StoreFormat)> {
        let first = (Position::START, self.format_at(Position::START));
        let raises = self.formats.iter().filter(|(at, _)| *at > Position::START);
        [first].into_iter().chain(raises.copied()).collect()
    }

    /// What the store requires of its admins, and their open proposals.
    pub fn consent(&self) -> &Consent {
        &self.consent
    }

    /// Where a user last came back, and with which keys, if she has ever used a replacement code.
    pub(super) fn replacement_keys(&self, user: UserId) -> Option<(Position, PublicKeys)> {
        let user = self.user(user)?;
        let position = user.keys_changed()?;
        let mut principals = user.principals.iter().filter_map(|id| self.principal(*id));
        principals
            .find(|it| it.span.from == position)
            .map(|it| (position, it.keys))
    }

    pub(super) fn may_create_circles(&self, user: UserId, position: Position) -> bool {
        self.custodian != Some(user)
            && (!self.limits_creators(position) || self.is_a_named_creator(user, position))
    }

    fn is_a_named_creator(&self, user: UserId, position: Position) -> bool {
        (self.user(user)).is_some_and(|it| {
            it.has(Right::Admin, position) || it.has(Right::CreateCircles, position)
        })
    }

    /// Whether a user could create circles at a position only because the store is older than the limit on that, and no
    /// admin had chosen since.
    pub(super) fn creates_by_default(&self, user: UserId, position: Position) -> bool {
        self.awaits_a_choice_of_creators(position) && !self.is_a_named_creator(user, position)
    }

    fn awaits_a_choice_of_creators(&self, position: Position) -> bool {
        self.rules_at(position).unnamed_creators_add_nobody
            && (self.creators_limited.first()).is_none_or(|it| it.from > position)
    }

    /// Whether a user lost the right to create circles after a position, even if she has it again.
    pub fn has_stopped_creating_since(&self, id: UserId, position: Position) -> bool {
        let limited = self.creators_limited.iter().map(|period| period.from);
        let periods = self.user(id).into_iter().flat_map(|user| {
            (user.periods_of(Right::Admin)).chain(user.periods_of(Right::CreateCircles))
        });
        let mut moments = limited.chain(periods.filter_map(|period| period.until));
        moments.any(|at| at > position && !self.may_create_circles(id, at))
    }

    /// Whom a circle begins with: its creator, and the custodian if there is one.
    pub(crate) fn first_members(&self, creator: UserId, position: Position) -> Vec<UserId> {
        let custodian = self.custodian.filter(|user| self.has_user(*user, position));
        [creator].into_iter().chain(custodian).collect()
    }

    pub(super) fn has_user(&self, user: UserId, position: Position) -> bool {
        self.span_of(user, position).is_some()
    }
}

/// Rosters keep names for ever, so their size is a rule.
pub(super) fn is_name(name: &Sealed) -> bool {
    name.bytes.len() <= limits::NAME_BYTES + Sealed::TAG_BYTES
}
