//! Who reads what, worked out from the log by the plainest reading of the design. It never asks the
//! real rosters.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use circlestore_protocol::{
    Audience, Change, CircleChange, CircleId, CodeKind, DeviceId, Entry, Invitee, Motion, Right,
    Role, RosterChange, Setting, StoreChange, UserId,
};

use super::{consent::ModelConsent, holds::ModelHolds, ranks::ModelRanks};
use crate::violation::{Checked, ensure, violation};

/// The end of a membership period that has none yet.
pub const STILL: u64 = u64::MAX;

#[derive(Clone, Copy)]
struct ModelCode {
    maker: DeviceId,
    user: UserId,
    kind: CodeKind,
    admin: bool,
}

#[derive(Clone, Default)]
pub struct Members {
    /// The devices that have not been revoked.
    pub devices: BTreeMap<DeviceId, UserId>,
    /// The device that each copy came from.
    pub originals: BTreeMap<DeviceId, DeviceId>,
    pub admins: BTreeSet<UserId>,
    /// The positions at which each user has been an admin.
    admin_periods: BTreeMap<UserId, Vec<Range<u64>>>,
    pub custodian: Option<UserId>,
    ever_joined: BTreeSet<UserId>,
    /// Each with whether her invite was for an admin.
    ever_invited: BTreeMap<UserId, bool>,
    /// Who may create circles beside the admins, while not everyone may.
    pub creators: BTreeSet<UserId>,
    pub limits_creators: bool,
    has_ever_limited_creators: bool,
    pub consent: ModelConsent,
    pub holds: ModelHolds,
    pub ranks: ModelRanks,
    /// Where each user last used a replacement code.
    pub keys_changed: BTreeMap<UserId, u64>,
    /// Whom a circle has let in and not removed, but who is no member, and whether she would manage
    /// it. She has yet to join, has been revoked, or has new keys.
    pub absent: BTreeMap<(CircleId, UserId), bool>,
    /// Those of them who must show a pass, because whoever made their invite is not a member, or was not.
    pub barred: BTreeSet<(CircleId, UserId)>,
    /// Where an add last gave someone a place that was barred from the start.
    pub barred_at: BTreeMap<(CircleId, UserId), u64>,
    /// Who invited each user.
    inviters: BTreeMap<UserId, UserId>,
    /// Everyone whom a circle has ever let in.
    pub ever_listed: BTreeSet<(CircleId, UserId)>,
    /// Whom an admin has removed from a circle that she does not manage, and no manager has removed or
    /// added since.
    pub removed_from_outside: BTreeSet<(CircleId, UserId)>,
    /// Where a manager who was an admin too has removed someone, who has not been added since.
    pub removed_by_an_admin: BTreeMap<(CircleId, UserId), u64>,
    /// Who manages a circle only for want of a manager, and whether she was read-only. The circle's
    /// next change makes that final.
    heirs: BTreeMap<CircleId, (UserId, bool)>,
    pub closed: BTreeSet<CircleId>,
    /// When each circle last stopped or started taking writes.
    closed_changed: BTreeMap<CircleId, u64>,
    /// The circles that someone has entered by an invite that was not given their key.
    pub awaited_keys: BTreeSet<CircleId>,
    /// The users whom an admin has named as keepers.
    keepers: BTreeSet<UserId>,
    /// In that format, a keeper who has left the store is one again if she comes back.
    pub is_format_five: bool,
    /// Each circle's members, longest-standing first, and whether they manage it.
    pub circles: BTreeMap<CircleId, Vec<(UserId, bool)>>,
    /// The members who may not write.
    pub read_only: BTreeSet<(CircleId, UserId)>,
    /// The positions at which each device has been a reader of each audience.
    pub periods: BTreeMap<(DeviceId, Audience), Vec<Range<u64>>>,
    /// The position of the latest change that took a right from anyone.
    pub last_departure: u64,
    /// When each device last became read-only in an audience.
    demotions: BTreeMap<(DeviceId, Audience), u64>,
    codes: BTreeMap<DeviceId, ModelCode>,
    /// The revocations that have ended a paper key.
    pub paper_keys_ended_at: BTreeSet<u64>,
}

impl Members {
    /// Takes the change at `position`, and returns the devices that it cost an audience.
    pub fn follow(
        &mut self,
        position: u64,
        author: DeviceId,
        roster: &RosterChange,
    ) -> Checked<Vec<DeviceId>> {
        ensure!(
            self.allows(author, roster)
                && !(self.owner(author)).is_some_and(|it| self.holds.forbids(self, it, roster)),
            Outcome,
            "the change at {position} is beyond its author's rights"
        );
        if let Some(format) = roster.change.new_format() {
            self.ranks.apply = format >= circlestore_protocol::StoreFormat::NINE;
        }
        if self.lasting().any(|(id, _)| self.has_rank(id)) {
            self.ranks.last_held = position;
        }
        if let Some(circle) = roster.audience.circle() {
            self.heirs.remove(&circle);
        }
        let heirs = self.heirs.clone();
        let (had_devices, actor) = (self.devices.values().copied().collect(), self.owner(author));
        match (roster.audience, &roster.change) {
            (Audience::Store, Change::Store(change)) => {
                self.demote_heirs();
                self.change_store(position, author, change)?;
            }
            (Audience::Circle(circle), Change::Circle(change)) => {
                self.change_circle(position, author, circle, change);
                let is_exposed = |&(circle, user): &(CircleId, UserId)| {
                    self.is_invited(user) && !self.has_inviter(circle, user)
                };
                let exposed: Vec<_> = self.absent.keys().copied().filter(is_exposed).collect();
                self.barred.extend(exposed);
            }
            (_, Change::Key(_) | Change::Recovery(_)) => {}
            // Nobody can tell who made a forgotten invite, so an add that comes this late needs its pass.
            (_, Change::Snapshot(snapshot)) => {
                for code in &snapshot.terms.forgets {
                    self.inviters.remove(&UserId(code.0));
                }
            }
            (Audience::Store, Change::Circle(_)) | (Audience::Circle(_), Change::Store(_)) => {
                return Err(violation!(
                    Outcome,
                    "the change at {position} is in the wrong roster"
                ));
            }
        }
        if matches!(
            roster.change,
            Change::Circle(CircleChange::Remove { .. })
                | Change::Store(StoreChange::Revoke { .. })
                | Change::Circle(CircleChange::Add {
                    role: Role::ReadOnly,
                    ..
                })
        ) {
            self.last_departure = position;
        }
        if let Change::Circle(CircleChange::Add {
            users,
            role: Role::ReadOnly,
            ..
        }) = &roster.change
        {
            self.note_demotion(users, roster.audience, position);
        }
        self.send_away(|members, user| !members.has_user(user));
        ensure!(
            !self.admins.is_empty(),
            Outcome,
            "no admin is left at {position}"
        );
        self.promote_heirs();
        // An heir who was read-only is so again once another has taken her place.
        for (circle, (heir, _)) in heirs {
            if self.is_member(circle, heir) && self.read_only.contains(&(circle, heir)) {
                self.note_demotion(&[heir], circle.into(), position);
            }
        }
        let mut holds = std::mem::take(&mut self.holds);
        holds.follow(self, &had_devices, (position, actor), roster);
        self.holds = holds;
        self.update_admin_periods(position);
        let (devices, admins) = (&self.devices, &self.admins);
        self.consent.proposals.retain_mut(|it| {
            if it.suspended.is_empty() {
                return devices.contains_key(&it.device) && admins.contains(&it.user);
            }
            (it.suspended).retain(|id| devices.contains_key(id) || self.codes.contains_key(id));
            !it.suspended.is_empty()
        });
        Ok(self.update_periods(position))
    }

    fn note_demotion(&mut self, users: &[UserId], audience: Audience, position: u64) {
        let devices = self.devices.iter().filter(|(_, user)| users.contains(user));
        self.demotions
            .extend(devices.map(|(device, _)| ((*device, audience), position)));
    }

    /// Takes users out of their circles, and keeps their places. Those who have left the store lose
    /// their rights.
    fn send_away(&mut self, goes: impl Fn(&Self, UserId) -> bool) {
        for (circle, members) in self.circles.clone() {
            let (going, staying): (Vec<_>, Vec<_>) =
                members.into_iter().partition(|(user, _)| goes(self, *user));
            self.absent.extend(
                going
                    .into_iter()
                    .map(|(user, manages)| ((circle, user), manages)),
            );
            self.circles.insert(circle, staying);
        }
        let users = self.users();
        self.admins.retain(|user| users.contains(user));
        self.creators.retain(|user| users.contains(user));
    }

    fn promote_heirs(&mut self) {
        for (circle, members) in &mut self.circles {
            let has_manager = members.iter().any(|(_, manages)| *manages);
            let heir = members
                .iter_mut()
                .filter(|(user, _)| Some(*user) != self.custodian)
                .min_by_key(|(user, _)| self.read_only.contains(&(*circle, *user)));
            if let Some((user, manages)) = heir.filter(|_| !has_manager) {
                *manages = true;
                self.heirs
                    .insert(*circle, (*user, self.read_only.remove(&(*circle, *user))));
            }
        }
    }

    /// An invited manager who joins takes over from an heir who has not acted yet.
    fn demote_heirs(&mut self) {
        for (circle, (heir, was_read_only)) in std::mem::take(&mut self.heirs) {
            for (user, manages) in self.circles.entry(circle).or_default() {
                *manages &= *user != heir;
            }
            self.read_only
                .extend(was_read_only.then_some((circle, heir)));
        }
    }

    /// Where a user became an admin, if she is one.
    pub(super) fn admin_since(&self, user: UserId) -> Option<u64> {
        let period = self.admin_periods.get(&user)?.last()?;
        (period.end == STILL && self.admins.contains(&user)).then_some(period.start)
    }

    fn update_admin_periods(&mut self, position: u64) {
        let mut new = self.admins.clone();
        for (user, periods) in &mut self.admin_periods {
            if let Some(period) = periods
                .last_mut()
                .filter(|period| period.end == STILL && !new.remove(user))
            {
                period.end = position;
            }
        }
        for user in new {
            self.admin_periods
                .entry(user)
                .or_default()
                .push(position..STILL);
        }
    }

    /// Who opens an epoch is left to the check of secrecy, which judges it by its effect.
    fn allows(
        &self,
        author: DeviceId,
        RosterChange {
            audience, change, ..
        }: &RosterChange,
    ) -> bool {
        let Some(&user) = self.devices.get(&author) else {
            return match change {
                Change::Store(StoreChange::Copy { original, .. }) => {
                    self.devices.contains_key(original)
                }
                other => matches!(
                    other,
                    Change::Store(StoreChange::Found { .. } | StoreChange::Join { .. })
                ),
            };
        };
        match (change, audience.circle()) {
            (Change::Key(_), _) => true,
            (Change::Recovery(_), Some(circle)) if !self.admins.contains(&user) => {
                let is_own_resume = |it: &circlestore_protocol::Resume| {
                    it.source.is_none_or(|source| source == author)
                };
                self.manages(author, circle) || change.resume().is_some_and(is_own_resume)
            }
            (Change::Recovery(_), _) => self.admins.contains(&user),
            (Change::Snapshot(_), None) => self.admins.contains(&user),
            (Change::Snapshot(_), Some(circle)) => self.manages(author, circle),
            (Change::Store(change), _) => {
                self.allows_in_store(user, change)
                    && self.consent.allows(self, author, change)
                    && !self.is_outranked(author, change)
            }
            (Change::Circle(change), Some(circle)) => self.allows_in_circle(author, circle, change),
            (Change::Circle(_), None) => false,
        }
    }

    fn allows_in_store(&self, author: UserId, change: &StoreChange) -> bool {
        let is_admin = self.admins.contains(&author);
        match change {
            // Restarts and reinstatements have stories of their own.
            StoreChange::Reinstate(_)
            | StoreChange::Found { .. }
            | StoreChange::Join { .. }
            | StoreChange::Copy { .. }
            | StoreChange::Restart(_) => false,
            StoreChange::Invite { invitee, .. } => match invitee {
                Invitee::OwnDevice | Invitee::PaperKey => true,
                Invitee::NewUser { .. } => is_admin,
                Invitee::Renewal { user } => is_admin && self.lapsed().any(|it| it == *user),
                Invitee::Replacement { user } | Invitee::SafeReplacement { user } => {
                    is_admin && *user != author && Some(*user) != self.custodian
                }
                Invitee::Custodian { .. } => {
                    is_admin && self.users().len() == 1 && self.circles.is_empty()
                }
            },
            StoreChange::Revoke { users, devices }
            | StoreChange::Propose(Motion::Revoke { users, devices }) => {
                is_admin
                    || users
                        .iter()
                        .copied()
                        .chain(devices.iter().filter_map(|id| self.owner(*id)))
                        .all(|user| user == author)
            }
            StoreChange::Grant { user, .. } => is_admin && Some(*user) != self.custodian,
            StoreChange::Keeper { .. } | StoreChange::Set(_) | StoreChange::Propose(_) => is_admin,
            StoreChange::Confirm(device) => (self.with_first_id(*device)).any(|it| {
                self.holds
                    .may_end(self, author, Audience::Store, self.devices[&it])
            }),
            // What it says is checked against the oracle's schema.
            StoreChange::Anchor(_) => true,
            StoreChange::Settle(_) | StoreChange::Age(_) => true,
            StoreChange::Retract(position) => self.consent.proposals.iter().any(|it| {
                it.position == position.0
                    && match it.suspended.is_empty() {
                        true => it.user == author,
                        false => is_admin,
                    }
            }),
        }
    }

    fn allows_in_circle(&self, author: DeviceId, circle: CircleId, change: &CircleChange) -> bool {
        match change {
            CircleChange::Create { .. } => self.may_create(author),
            CircleChange::Reinstate(_) => false,
            CircleChange::Add { users, .. } => {
                self.may_admit(author, circle)
                    && users.iter().all(|user| {
                        Some(*user) != self.custodian && !self.awaits_confirming(circle, *user)
                    })
            }
            CircleChange::Remove { users, destroy, .. } => {
                self.may_remove(author, circle, users)
                    && (*destroy || !self.is_emptied_by(circle, users))
            }
            CircleChange::Confirm { user, .. } => {
                self.may_admit(author, circle) && self.awaits_confirming(circle, *user)
                    || (self.holds).may_end(self, self.devices[&author], circle.into(), *user)
            }
            CircleChange::Rename { .. }
            | CircleChange::Close { .. }
            | CircleChange::Demote { .. } => self.manages(author, circle),
            CircleChange::Enter { .. } => self.barred.contains(&(circle, self.devices[&author])),
        }
    }

    /// Whether the circle has members, and these users are all of them.
    pub fn is_emptied_by(&self, circle: CircleId, users: &[UserId]) -> bool {
        let members = self
            .circles
            .get(&circle)
            .filter(|members| !members.is_empty());
        members.is_some_and(|members| members.iter().all(|(user, _)| users.contains(user)))
    }

    fn change_store(&mut self, position: u64, author: DeviceId, change: &StoreChange) -> Checked {
        let line = self.consent.line_of(change);
        self.follow_ranks(position, author, change);
        if let Some(&user) = self.devices.get(&author) {
            let losers = self.others_losing_devices(user, change).len();
            self.consent.note(user, change, losers);
        }
        match change {
            StoreChange::Restart(_)
            | StoreChange::Reinstate(_)
            | StoreChange::Settle(_)
            | StoreChange::Age(_) => {}
            StoreChange::Found { start, .. } => {
                self.is_format_five = start.format() < circlestore_protocol::StoreFormat::SIX;
                self.limits_creators = start.format() > circlestore_protocol::StoreFormat::SIX;
                self.has_ever_limited_creators = self.limits_creators;
                self.enrol(author, UserId(author.0), true)
            }
            StoreChange::Invite { keys, invitee, .. } => {
                let (user, kind) = match invitee {
                    Invitee::OwnDevice => (self.devices[&author], CodeKind::Link),
                    Invitee::PaperKey => (self.devices[&author], CodeKind::PaperKey),
                    Invitee::NewUser { admin, .. } => {
                        self.ever_invited.insert(UserId(keys.id().0), *admin);
                        (UserId(keys.id().0), CodeKind::Invite)
                    }
                    // No circle has a place for her any longer.
                    Invitee::Renewal { user } => {
                        self.absent.retain(|place, _| place.1 != *user);
                        self.barred.retain(|place| place.1 != *user);
                        self.read_only.retain(|place| place.1 != *user);
                        (*user, CodeKind::Invite)
                    }
                    Invitee::Replacement { user } | Invitee::SafeReplacement { user } => {
                        (*user, CodeKind::Replacement)
                    }
                    Invitee::Custodian { .. } => (
                        *self.custodian.insert(UserId(keys.id().0)),
                        CodeKind::PaperKey,
                    ),
                };
                if kind == CodeKind::Invite {
                    self.inviters.insert(user, self.devices[&author]);
                }
                if matches!(invitee, Invitee::OwnDevice | Invitee::PaperKey) {
                    self.consent.note_descendant(author, keys.id());
                }
                let admin = matches!(invitee, Invitee::NewUser { admin: true, .. });
                self.codes.insert(
                    keys.id(),
                    ModelCode {
                        maker: author,
                        user,
                        kind,
                        admin,
                    },
                );
            }
            StoreChange::Join { invite, .. } => {
                let code = self
                    .codes
                    .remove(invite)
                    .ok_or_else(|| violation!(Outcome, "{author} used a dead code"))?;
                if code.kind == CodeKind::Replacement {
                    self.replace(position, code.user);
                }
                if matches!(code.kind, CodeKind::Link | CodeKind::PaperKey) {
                    self.consent.note_descendant(*invite, author);
                }
                self.enrol(author, code.user, code.admin);
                if code.kind == CodeKind::Invite {
                    self.take_places(position, code.user);
                }
            }
            StoreChange::Copy { original, .. } => {
                self.enrol(author, self.devices[original], false);
                self.originals.insert(author, *original);
                self.consent.note_descendant(*original, author);
                inherit(&mut self.periods, *original, author);
                inherit(&mut self.demotions, *original, author);
            }
            StoreChange::Revoke { users, devices } => {
                let papers = self.unused(CodeKind::PaperKey).count();
                self.revoke(users, &[&devices[..], &line].concat());
                if self.unused(CodeKind::PaperKey).count() < papers {
                    self.paper_keys_ended_at.insert(position);
                }
                let keepers = std::mem::take(&mut self.keepers).into_iter();
                self.keepers = keepers
                    .filter(|it| self.is_format_five || self.has_user(*it))
                    .collect();
            }
            StoreChange::Keeper { user, trusted } => set(&mut self.keepers, *user, *trusted),
            StoreChange::Grant {
                user,
                right,
                granted,
            } => {
                self.last_departure = if *granted {
                    self.last_departure
                } else {
                    position
                };
                match right {
                    Right::Admin => self.set_admin(*user, *granted),
                    Right::CreateCircles => set(&mut self.creators, *user, *granted),
                    Right::Listed => {}
                }
            }
            StoreChange::Set(Setting::LimitCreators(limited)) => {
                self.limits_creators = *limited;
                self.has_ever_limited_creators = true;
                self.last_departure = position;
            }
            StoreChange::Set(Setting::Format(_)) => self.is_format_five = false,
            StoreChange::Set(Setting::Consent(above)) => {
                if self.consent.above.is_none() {
                    self.codes
                        .retain(|_, code| code.kind != CodeKind::Replacement);
                }
                self.consent.require(*above, position);
                self.consent.covers_migrations = above.is_some() && !self.is_format_five;
            }
            StoreChange::Propose(motion) => {
                let before = self.clone();
                self.consent.propose(&before, position, author, motion)
            }
            StoreChange::Confirm(device) => {
                let kept = Vec::from_iter(self.with_first_id(*device));
                let hers = self
                    .lasting()
                    .filter(|(_, user)| *user == self.devices[&kept[0]]);
                let rivals = Vec::from_iter(hers.map(|(id, _)| id).filter(|id| !kept.contains(id)));
                self.revoke(&[], &rivals);
                self.last_departure = position;
            }
            StoreChange::Anchor(_) => {}
            StoreChange::Retract(proposal) => self
                .consent
                .proposals
                .retain(|it| it.position != proposal.0),
        }
        Ok(())
    }

    fn enrol(&mut self, device: DeviceId, user: UserId, admin: bool) {
        self.devices.insert(device, user);
        self.ever_joined.insert(user);
        self.admins.extend(admin.then_some(user));
    }

    fn revoke(&mut self, users: &[UserId], devices: &[DeviceId]) {
        let stays = |id: &DeviceId, user: &UserId| !devices.contains(id) && !users.contains(user);
        self.devices.retain(|id, user| stays(id, user));
        self.codes.retain(|id, code| {
            stays(id, &code.user)
                && (code.kind == CodeKind::PaperKey || self.devices.contains_key(&code.maker))
        });
    }

    /// The devices and codes that a revocation would end.
    pub fn ended_by(&self, users: &[UserId], devices: &[DeviceId]) -> BTreeSet<DeviceId> {
        let mut after = self.clone();
        after.revoke(users, devices);
        let all = self.devices.keys().chain(self.codes.keys()).copied();
        all.filter(|it| after.owner(*it).is_none()).collect()
    }

    /// Whether a user has nothing left that is not suspended.
    pub fn is_suspended(&self, user: UserId) -> bool {
        (self.lasting()).all(|(id, owner)| owner != user || self.consent.is_suspended(id))
    }

    /// She keeps her rights in the store, and none of her devices, codes or circles.
    fn replace(&mut self, position: u64, user: UserId) {
        self.send_away(|_, member| member == user);
        self.revoke(&[user], &[]);
        self.keys_changed.insert(user, position);
        self.last_departure = position;
        self.consent.proposals.retain(|it| {
            it.motion != Motion::Keeper(user)
                && it.motion
                    != Motion::Admin {
                        user,
                        granted: true,
                    }
        });
    }

    /// A new user enters the circles that were waiting for her.
    fn take_places(&mut self, position: u64, user: UserId) {
        for ((circle, _), manages) in self.absent.extract_if(.., |place, _| {
            place.1 == user && !self.barred.contains(place)
        }) {
            self.circles
                .entry(circle)
                .or_default()
                .push((user, manages));
            self.last_departure = position;
        }
    }

    fn set_admin(&mut self, user: UserId, admin: bool) {
        set(&mut self.admins, user, admin);
        self.codes.retain(|_, code| match code.kind {
            CodeKind::Replacement if admin => code.user != user,
            CodeKind::Replacement | CodeKind::Invite => admin || self.devices[&code.maker] != user,
            CodeKind::Link | CodeKind::PaperKey => true,
        });
    }

    fn change_circle(
        &mut self,
        position: u64,
        author: DeviceId,
        circle: CircleId,
        change: &CircleChange,
    ) {
        match change {
            CircleChange::Create { .. } => {
                self.add(circle, self.devices[&author], Role::Manager);
                if let Some(custodian) = self.custodian.filter(|user| self.has_user(*user)) {
                    self.add(circle, custodian, Role::ReadOnly);
                }
            }
            CircleChange::Add {
                users,
                role,
                passes,
                ..
            } => {
                // Her manager asked for this while she was still invited.
                let exposed = passes
                    .iter()
                    .map(|it| it.user)
                    .filter(|it| self.would_be_barred(circle, *it));
                for place in exposed.map(|user| (circle, user)).collect::<Vec<_>>() {
                    self.barred.insert(place);
                    self.barred_at.insert(place, position);
                }
                for user in users.iter().collect::<BTreeSet<_>>() {
                    self.add(circle, *user, *role);
                }
            }
            CircleChange::Remove { users, .. } => {
                let is_manager = self.may_admit(author, circle);
                let leaver = self.owner(author).filter(|it| users.contains(it));
                if is_manager || self.is_admin(author) {
                    for &user in users {
                        set(&mut self.removed_from_outside, (circle, user), !is_manager);
                        if is_manager && self.is_admin(author) {
                            self.removed_by_an_admin.insert((circle, user), position);
                        }
                    }
                }
                if let Some(user) = leaver.filter(|it| self.holds.has(circle.into(), *it)) {
                    self.removed_from_outside.insert((circle, user));
                }
                self.circles
                    .entry(circle)
                    .or_default()
                    .retain(|(user, _)| !users.contains(user));
                self.absent
                    .retain(|(of, user), _| *of != circle || !users.contains(user));
                self.barred.retain(|place| self.absent.contains_key(place));
            }
            CircleChange::Confirm { user, .. } if self.is_member(circle, *user) => {}
            CircleChange::Confirm { user, .. } => {
                let manages = self.absent.remove(&(circle, *user));
                self.circles
                    .entry(circle)
                    .or_default()
                    .push((*user, manages == Some(true)));
            }
            CircleChange::Enter { .. } => {
                let user = self.devices[&author];
                self.barred.remove(&(circle, user));
                let manages = self.absent.remove(&(circle, user));
                self.circles
                    .entry(circle)
                    .or_default()
                    .push((user, manages == Some(true)));
                self.last_departure = position;
            }
            CircleChange::Rename { .. } | CircleChange::Reinstate(_) => {}
            CircleChange::Demote { user, .. } => {
                let members = self.circles.entry(circle).or_default().iter_mut();
                let present = members.filter(|it| it.0 == *user).map(|it| &mut it.1);
                for manages in present.chain(self.absent.get_mut(&(circle, *user))) {
                    *manages = false;
                }
            }
            CircleChange::Close { closed, .. } => {
                set(&mut self.closed, circle, *closed);
                self.closed_changed.insert(circle, position);
            }
        }
    }

    fn add(&mut self, circle: CircleId, user: UserId, role: Role) {
        self.removed_from_outside.remove(&(circle, user));
        self.removed_by_an_admin.remove(&(circle, user));
        let has_joined = self.has_user(user) && !self.barred.contains(&(circle, user));
        let members = self.circles.entry(circle).or_default();
        if has_joined && members.iter().all(|(member, _)| *member != user) {
            members.push((user, false));
        }
        let manages = match members.iter_mut().find(|(member, _)| *member == user) {
            Some((_, manages)) => manages,
            None => self.absent.entry((circle, user)).or_default(),
        };
        *manages = role == Role::Manager || (*manages && role != Role::ReadOnly);
        set(&mut self.read_only, (circle, user), role == Role::ReadOnly);
        self.ever_listed.insert((circle, user));
    }

    pub fn is_member(&self, circle: CircleId, user: UserId) -> bool {
        self.circles
            .get(&circle)
            .is_some_and(|members| members.iter().any(|it| it.0 == user))
    }

    /// Whether an entry, which has yet to be followed, is an add after which a user must still show
    /// her pass. It gives her keys nothing.
    pub fn is_kept_out_by(&self, entry: &Entry, user: UserId) -> bool {
        let Some(RosterChange {
            audience: Audience::Circle(circle),
            change: Change::Circle(CircleChange::Add { passes, .. }),
            ..
        }) = entry.roster()
        else {
            return false;
        };
        passes.iter().any(|it| it.user == user) && self.would_be_barred(*circle, user)
    }

    /// Whether an add with a pass would give a user a new place, and bar it.
    fn would_be_barred(&self, circle: CircleId, user: UserId) -> bool {
        !self.absent.contains_key(&(circle, user))
            && !self.is_member(circle, user)
            && !self.has_inviter(circle, user)
    }

    fn has_inviter(&self, circle: CircleId, user: UserId) -> bool {
        self.inviters
            .get(&user)
            .is_some_and(|it| self.is_member(circle, *it))
    }

    fn update_periods(&mut self, position: u64) -> Vec<DeviceId> {
        let mut readers = BTreeSet::new();
        for (device, user) in &self.devices {
            let circles = self
                .circles
                .iter()
                .filter(|(_, members)| members.iter().any(|(it, _)| it == user));
            let audiences = circles
                .map(|(circle, _)| Audience::Circle(*circle))
                .chain([Audience::Store]);
            readers.extend(audiences.map(|audience| (*device, audience)));
        }
        let mut losers = Vec::new();
        for (reader, periods) in &mut self.periods {
            if let Some(period) = periods
                .last_mut()
                .filter(|period| period.end == STILL && !readers.remove(reader))
            {
                period.end = position;
                losers.push(reader.0);
            }
        }
        readers.into_iter().for_each(|reader| {
            self.periods
                .entry(reader)
                .or_default()
                .push(position..STILL)
        });
        losers.dedup();
        losers
    }

    pub fn periods_of(&self, device: DeviceId, audience: Audience) -> &[Range<u64>] {
        self.periods
            .get(&(device, audience))
            .map_or(&[], Vec::as_slice)
    }

    pub fn reads_at(&self, device: DeviceId, audience: Audience, position: u64) -> bool {
        self.periods_of(device, audience)
            .iter()
            .any(|period| period.contains(&position))
    }

    pub fn reads(&self, device: DeviceId, audience: Audience) -> bool {
        self.reads_at(device, audience, STILL - 1)
    }

    pub fn audiences_of(&self, device: DeviceId) -> BTreeSet<Audience> {
        let all = self
            .periods
            .keys()
            .filter(|(reader, audience)| *reader == device && self.reads(device, *audience));
        all.map(|(_, audience)| *audience).collect()
    }

    /// Whether a device lost an audience after `position`.
    pub fn lost_since(&self, device: DeviceId, audience: Audience, position: u64) -> bool {
        self.periods_of(device, audience)
            .iter()
            .any(|period| period.end != STILL && period.end > position)
    }

    pub fn is_admin(&self, device: DeviceId) -> bool {
        self.devices
            .get(&device)
            .is_some_and(|user| self.admins.contains(user))
    }

    pub fn is_keeper(&self, user: UserId) -> bool {
        self.keepers.contains(&user)
    }

    pub fn may_keep(&self, device: DeviceId) -> bool {
        self.is_admin(device)
            || self
                .devices
                .get(&device)
                .is_some_and(|user| self.keepers.contains(user))
    }

    /// Whether nobody is there to second this user's checkpoints: no other writer, or in the store
    /// no two keepers.
    pub fn has_no_second(&self, audience: Audience, publisher: UserId) -> bool {
        let Some(circle) = audience.circle() else {
            return self.named_keepers().count() < 2;
        };
        self.circles[&circle]
            .iter()
            .all(|(user, _)| *user == publisher || self.read_only.contains(&(circle, *user)))
    }

    /// Whether a checkpoint of this user's wants a vouch: a circle has another member beside the
    /// custodian, or the store two keepers or a publisher who has lost the right.
    pub fn wants_a_vouch(&self, audience: Audience, publisher: UserId) -> bool {
        let Some(circle) = audience.circle() else {
            let may_keep = self.admins.contains(&publisher)
                || self.named_keepers().any(|user| user == publisher);
            return !may_keep || !self.has_no_second(audience, publisher);
        };
        self.circles[&circle]
            .iter()
            .any(|(user, _)| *user != publisher && Some(*user) != self.custodian)
    }

    /// The other users who may vouch for this user's checkpoints of the store.
    pub fn store_witnesses(&self, publisher: UserId) -> BTreeSet<UserId> {
        let admins = self.admins.iter().copied().filter(|it| self.has_user(*it));
        let users = admins.chain(self.named_keepers());
        let is_shut_out = |user: &UserId| {
            let devices = Vec::from_iter(self.devices.iter().filter(|(_, it)| *it == user));
            !devices.is_empty()
                && devices
                    .iter()
                    .all(|(it, _)| self.consent.is_suspended(**it))
        };
        users
            .filter(|it| *it != publisher && Some(*it) != self.custodian && !is_shut_out(it))
            .collect()
    }

    pub fn named_keepers(&self) -> impl Iterator<Item = UserId> {
        self.keepers
            .iter()
            .copied()
            .filter(|keeper| self.has_user(*keeper))
    }

    pub fn is_read_only(&self, device: DeviceId, audience: Audience) -> bool {
        let member = audience.circle().zip(self.devices.get(&device).copied());
        self.reads(device, audience)
            && member.is_some_and(|member| self.read_only.contains(&member))
    }

    pub fn demoted_since(&self, device: DeviceId, audience: Audience, position: u64) -> bool {
        self.demotions
            .get(&(device, audience))
            .is_some_and(|&at| at > position)
    }

    pub fn manages(&self, device: DeviceId, circle: CircleId) -> bool {
        (self.devices.get(&device)).is_some_and(|user| self.user_manages(*user, circle))
    }

    pub fn user_manages(&self, user: UserId, circle: CircleId) -> bool {
        (self.circles.get(&circle)).is_some_and(|members| members.contains(&(user, true)))
    }

    /// Whether it is an admin's, for the store, or may admit members, for a circle.
    pub fn governs(&self, device: DeviceId, audience: Audience) -> bool {
        audience.circle().map_or(self.is_admin(device), |circle| {
            self.may_admit(device, circle)
        })
    }

    pub fn may_remove(&self, device: DeviceId, circle: CircleId, users: &[UserId]) -> bool {
        let leaves = self.reads(device, circle.into())
            && users.iter().all(|user| *user == self.devices[&device]);
        let may = leaves
            || self.manages(device, circle)
            || !self.is_format_five && self.may_admit(device, circle)
            || (self.is_admin(device) && self.circles.contains_key(&circle));
        may && users.iter().all(|user| Some(*user) != self.custodian)
            && !self.takes_over(device, circle, users)
    }

    /// Whether a device's user may only read a circle, and would be its heir once these users are out.
    pub fn takes_over(&self, device: DeviceId, circle: CircleId, users: &[UserId]) -> bool {
        (self.devices.get(&device)).is_some_and(|user| self.user_takes_over(*user, circle, users))
    }

    pub fn user_takes_over(&self, author: UserId, circle: CircleId, users: &[UserId]) -> bool {
        let is_read_only = |user: UserId| self.read_only.contains(&(circle, user));
        let members = self.circles.get(&circle).into_iter().flatten();
        let mut remaining =
            members.filter(|(user, _)| !users.contains(user) && Some(*user) != self.custodian);
        let first = remaining.clone().next().map(|(user, _)| user);
        !self.is_format_five
            && first == Some(&author)
            && remaining.all(|(user, _)| is_read_only(*user))
    }

    /// Whether it is a manager's, or the custodian's in a circle that has lost everyone else.
    pub fn may_admit(&self, device: DeviceId, circle: CircleId) -> bool {
        (self.devices.get(&device)).is_some_and(|user| self.user_may_admit(*user, circle))
    }

    pub fn user_may_admit(&self, user: UserId, circle: CircleId) -> bool {
        let is_alone = (self.circles.get(&circle)).is_some_and(|it| it[..] == [(user, false)]);
        self.user_manages(user, circle) || self.custodian == Some(user) && is_alone
    }

    pub fn may_create(&self, device: DeviceId) -> bool {
        (self.devices.get(&device)).is_some_and(|user| self.user_may_create(*user))
    }

    pub fn user_may_create(&self, user: UserId) -> bool {
        Some(user) != self.custodian
            && (!self.limits_creators
                || self.admins.contains(&user)
                || self.creators.contains(&user))
    }

    /// Whether an audience is a circle that is not in the log, in a store that could refuse it.
    pub fn may_have_been_refused(&self, audience: Audience) -> bool {
        audience
            .circle()
            .is_some_and(|circle| !self.circles.contains_key(&circle))
            && (self.has_ever_limited_creators || self.custodian.is_some())
    }

    /// Whether a circle is closed, or has been since a position.
    pub fn closed_since(&self, audience: Audience, position: u64) -> bool {
        audience.circle().is_some_and(|circle| {
            self.closed.contains(&circle) || self.closed_changed.get(&circle) > Some(&position)
        })
    }

    pub fn is_closed(&self, audience: Audience) -> bool {
        self.closed_since(audience, STILL)
    }

    /// Whether honest members of an audience may lack a key.
    pub fn may_await_key(&self, audience: Audience) -> bool {
        audience.circle().is_some_and(|circle| {
            let mut members = self.circles.get(&circle).into_iter().flatten();
            self.awaited_keys.contains(&circle)
                || members.any(|(user, _)| self.holds.has_lapsed(audience, *user))
        })
    }

    pub fn awaits_confirming(&self, circle: CircleId, user: UserId) -> bool {
        self.absent.contains_key(&(circle, user))
            && self.has_user(user)
            && !self.barred.contains(&(circle, user))
    }

    pub fn was_admin_at(&self, user: UserId, position: u64) -> bool {
        self.admin_periods
            .get(&user)
            .is_some_and(|periods| periods.iter().any(|period| period.contains(&position)))
    }

    /// Whether she stopped being an admin after a position.
    pub fn stood_down_since(&self, user: UserId, position: u64) -> bool {
        let mut periods = self.admin_periods.get(&user).into_iter().flatten();
        periods.any(|period| period.end != STILL && period.end > position)
    }

    /// Whether she was an admin at a position, or at any later one.
    pub fn was_admin_since(&self, user: UserId, position: u64) -> bool {
        self.admin_periods
            .get(&user)
            .is_some_and(|periods| periods.iter().any(|period| period.end > position))
    }

    /// The devices and paper keys, which keep their users in the store.
    pub(super) fn lasting(&self) -> impl Iterator<Item = (DeviceId, UserId)> {
        let papers = self
            .unused(CodeKind::PaperKey)
            .map(|(id, _, user)| (id, user));
        self.devices
            .iter()
            .map(|(id, user)| (*id, *user))
            .chain(papers)
    }

    pub fn users(&self) -> BTreeSet<UserId> {
        self.lasting().map(|(_, user)| user).collect()
    }

    pub fn has_user(&self, user: UserId) -> bool {
        self.lasting().any(|(_, owner)| owner == user)
    }

    /// The live devices that are this one, or copies of it.
    pub fn with_first_id(&self, first: DeviceId) -> impl Iterator<Item = DeviceId> {
        self.devices.keys().copied().filter(move |id| {
            std::iter::successors(Some(id), |it| self.originals.get(it)).last() == Some(&first)
        })
    }

    /// Whether the user of a device or a code is on hold in an audience.
    pub fn is_on_hold(&self, id: DeviceId, audience: Audience) -> bool {
        self.codes
            .get(&id)
            .is_none_or(|it| it.kind != CodeKind::Replacement)
            && self
                .owner(id)
                .is_some_and(|user| self.holds.has(audience, user))
    }

    pub fn owner(&self, id: DeviceId) -> Option<UserId> {
        self.devices
            .get(&id)
            .copied()
            .or(self.codes.get(&id).map(|code| code.user))
    }

    /// The unused codes of a kind, each with the device that made it and its user.
    pub fn unused(&self, kind: CodeKind) -> impl Iterator<Item = (DeviceId, DeviceId, UserId)> {
        self.codes
            .iter()
            .filter(move |(_, code)| code.kind == kind)
            .map(|(id, code)| (*id, code.maker, code.user))
    }

    /// Whether any admin has a device or an unused code.
    pub fn has_an_admin_with_an_id(&self) -> bool {
        let codes = self.codes.values().map(|code| &code.user);
        (self.devices.values().chain(codes)).any(|user| self.admins.contains(user))
    }

    /// The custodian is a user from when she is named, though her key may never leave its safe.
    pub fn users_ever(&self) -> impl Iterator<Item = UserId> {
        self.ever_joined.iter().copied().chain(self.custodian)
    }

    /// Those whom a row can reference.
    pub fn people(&self) -> impl Iterator<Item = UserId> {
        let invited = self.ever_invited.keys().filter(|_| self.ranks.apply);
        self.users_ever().chain(invited.copied())
    }

    /// Those whose invite can be renewed.
    pub fn lapsed(&self) -> impl Iterator<Item = UserId> {
        let members = self
            .ever_invited
            .iter()
            .filter(|(_, admin)| !**admin && self.ranks.apply);
        (members.map(|(user, _)| *user))
            .filter(|it| !self.has_ever_joined(*it) && !self.is_invited(*it))
    }

    pub fn has_ever_joined(&self, user: UserId) -> bool {
        self.ever_joined.contains(&user)
    }

    pub fn is_invited(&self, user: UserId) -> bool {
        self.unused(CodeKind::Invite)
            .any(|(.., invited)| invited == user)
    }

    /// The users beside its author whose devices or paper keys a change takes, or lets a code take.
    pub fn others_losing_devices(&self, author: UserId, change: &StoreChange) -> BTreeSet<UserId> {
        let loses = |(id, user): &(DeviceId, UserId)| {
            if let StoreChange::Revoke { users, devices } = change {
                users.contains(user) || devices.contains(id)
            } else {
                matches!(change, StoreChange::Invite { invitee: Invitee::Replacement { user: replaced }, .. } if replaced == user)
            }
        };
        self.lasting()
            .filter(loses)
            .map(|(_, user)| user)
            .filter(|user| *user != author)
            .collect()
    }

    pub fn is_live_code(&self, code: DeviceId) -> bool {
        self.codes.contains_key(&code)
    }
}

/// A copy has read all that its original had, and so has the same past.
fn inherit<T: Clone>(
    pasts: &mut BTreeMap<(DeviceId, Audience), T>,
    original: DeviceId,
    copy: DeviceId,
) {
    let own = pasts.iter().filter(|((device, _), _)| *device == original);
    let own: Vec<_> = own
        .map(|((_, audience), past)| ((copy, *audience), past.clone()))
        .collect();
    pasts.extend(own);
}

fn set<T: Ord>(set: &mut BTreeSet<T>, item: T, is_in: bool) {
    if is_in {
        set.insert(item);
    } else {
        set.remove(&item);
    }
}
