//! Every member device has its audience's newest key: the wraps that each change must bring to keep
//! it so.

use super::{CircleRoster, Rosters, principal::PrincipalHead};
use crate::{
    Audience, Change, CircleChange, CircleId, Denial, DeviceId, Epoch, Hash, Invitee, KeyChange,
    Position, PublicKeys, RosterChange, StoreChange, UserId, Wrap, codec::digest, denial::require,
    limits,
};

/// A wrap that a change must come with.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RequiredWrap {
    /// Whose key.
    pub audience: Audience,
    /// Which of them.
    pub epoch: Epoch,
    /// For whom.
    pub recipient: DeviceId,
    /// The recipient's keys.
    pub keys: PublicKeys,
}

impl Rosters {
    /// The devices and codes that belong to an audience at a position, in the order of their ids.
    pub fn recipients(&self, audience: Audience, position: Position) -> Vec<DeviceId> {
        match audience {
            Audience::Store => (self.store.principals.heads::<PrincipalHead>())
                .filter(|(_, principal)| principal.span.holds(position))
                .filter(|(id, it)| {
                    !self.store.is_on_hold(it.user, position)
                        || (self.store.principal(*id)).is_some_and(|it| it.is_for_another())
                })
                .filter(|(id, _)| !self.store.is_suspended(*id, position))
                .map(|(id, _)| id)
                .collect(),
            Audience::Circle(circle) => {
                let Some(roster) = self.circle(circle) else {
                    return Vec::new();
                };
                let is_owed = |user: &UserId| {
                    roster.has_member(&self.store, *user, position)
                        || (self.store.is_invited(*user, position)
                            && !roster.is_barred(*user, position)
                            && roster
                                .left_behind_at(&self.store, *user, position)
                                .is_none())
                };
                let owed = roster.listed(position).filter(is_owed);
                let confirmed = owed.filter(|it| !roster.is_on_hold(&self.store, *it, position));
                self.key_holders(circle, confirmed, position)
            }
        }
    }

    /// What an opening says of the devices that it wrapped its key for.
    pub fn recipients_digest(&self, audience: Audience, position: Position) -> Hash {
        digest("recipients", &self.recipients(audience, position))
    }

    /// What a change that lets these users into a circle says of the devices that it wrapped the
    /// key for.
    pub fn newcomers_digest(&self, circle: CircleId, users: &[UserId], position: Position) -> Hash {
        digest(
            "recipients",
            &self.key_holders(circle, users.iter().copied(), position),
        )
    }

    /// Whether a change that is given back names these users' devices, but for some that they have linked or copied
    /// since the restart. Each of those must descend from one that it names, which could pass the key on anyway.
    pub(super) fn names_earlier_devices(
        &self,
        (circle, users): (CircleId, &[UserId]),
        recipients: &Hash,
        position: Position,
    ) -> bool {
        let holders = self.key_holders(circle, users.iter().copied(), position);
        self.names_all_but_later(&holders, recipients, position)
    }

    fn names_all_but_later(
        &self,
        holders: &[DeviceId],
        recipients: &Hash,
        position: Position,
    ) -> bool {
        /// Each costs a digest of all the devices.
        const MOST_CUTS: usize = 64;
        let restart = self.restarts().open_at(position);
        let Some(restart) =
            restart.filter(|_| self.store.format_at(position) >= crate::StoreFormat::SIX)
        else {
            return false;
        };
        let principals = || (holders.iter()).filter_map(|id| self.store.principal(*id));
        let is_it = |is_left_out: &dyn Fn(&crate::Principal) -> bool| {
            let (others, named): (Vec<DeviceId>, Vec<_>) = (holders.iter())
                .partition(|id| self.store.principal(**id).is_some_and(is_left_out));
            digest("recipients", &named) == *recipients
                && others.iter().all(|id| {
                    (self.store.own_ancestors(*id)).any(|it| named.binary_search(&it).is_ok())
                })
        };
        let mut cuts = Vec::from_iter(principals().map(|it| it.span.from));
        cuts.retain(|it| *it > restart.position);
        cuts.sort_unstable();
        // A copy can enrol ahead of a lost device that the change names.
        is_it(&|it| it.origin.is_some() && it.span.from > restart.position)
            || (cuts.iter().take(MOST_CUTS)).any(|cut| is_it(&|it| it.span.from >= *cut))
    }

    /// The wraps that a change, which [`Self::decide`] allows, must come with now.
    pub fn required_wraps(&self, author: DeviceId, roster: &RosterChange) -> Vec<RequiredWrap> {
        let (audience, author) = (roster.audience, roster.actor(author));
        let user_of = |principal| {
            self.store
                .principal(principal)
                .map(|principal| principal.user)
        };
        let one_key = |epoch: Option<Epoch>, recipients: &[DeviceId]| {
            let wrap = |&recipient| {
                Some(RequiredWrap {
                    audience,
                    epoch: epoch?,
                    recipient,
                    keys: self.store.principals.head::<PrincipalHead>(recipient)?.keys,
                })
            };
            recipients.iter().filter_map(wrap).collect()
        };
        let holders = |users: &[UserId]| {
            audience
                .circle()
                .map(|circle| self.key_holders(circle, users.iter().copied(), Self::NOW))
                .unwrap_or_default()
        };
        let circles_of = |principal| {
            user_of(principal)
                .into_iter()
                .flat_map(|user| self.circles_of(user, Self::NOW))
        };
        match &roster.change {
            Change::Store(StoreChange::Found { keys, .. }) => {
                vec![RequiredWrap {
                    audience,
                    epoch: Epoch(0),
                    recipient: author,
                    keys: *keys,
                }]
            }
            Change::Store(StoreChange::Invite {
                keys,
                invitee: Invitee::OwnDevice | Invitee::PaperKey,
                ..
            }) => self.all_keys(circles_of(author), *keys),
            Change::Store(StoreChange::Invite {
                keys,
                invitee:
                    Invitee::NewUser { .. }
                    | Invitee::Renewal { .. }
                    | Invitee::Replacement { .. }
                    | Invitee::SafeReplacement { .. }
                    | Invitee::Custodian { .. },
                ..
            }) => self.all_keys([], *keys),
            Change::Store(StoreChange::Join { invite, keys, .. }) => {
                let listing = user_of(*invite)
                    .into_iter()
                    .flat_map(|user| self.circles_listing(user));
                let is_open_to_code =
                    |circle: &CircleId| self.access(*invite, (*circle).into(), Self::NOW).is_some();
                self.all_keys(listing.filter(is_open_to_code), *keys)
            }
            Change::Store(StoreChange::Copy { original, keys, .. }) => {
                self.all_keys(circles_of(*original), *keys)
            }
            Change::Store(StoreChange::Confirm(device)) => {
                let mut ids = self.store.siblings(*device);
                ids.retain(|it| {
                    self.store.first_id(*it) == *device && self.may_fetch(*it, audience)
                });
                ids.sort_unstable();
                one_key(self.newest(audience), &ids)
            }
            Change::Circle(CircleChange::Create { .. }) => {
                let users = user_of(author).map(|user| self.store.first_members(user, Self::NOW));
                one_key(Some(Epoch(0)), &holders(&users.unwrap_or_default()))
            }
            Change::Circle(CircleChange::Add { users, passes, .. }) => {
                let users = self.let_in(
                    audience.circle().unwrap_or_default(),
                    users,
                    passes,
                    Self::NOW,
                );
                one_key(self.newest(audience), &holders(&users))
            }
            Change::Circle(CircleChange::Enter { .. }) => {
                one_key(self.newest(audience), &holders(user_of(author).as_slice()))
            }
            Change::Circle(CircleChange::Confirm { user, .. }) => {
                one_key(self.newest(audience), &holders(&[*user]))
            }
            Change::Key(KeyChange::Open(opening)) => {
                one_key(Some(opening.epoch), &self.recipients(audience, Self::NOW))
            }
            Change::Key(KeyChange::Rewrap(epoch, devices)) => one_key(Some(*epoch), devices),
            Change::Store(
                StoreChange::Revoke { .. }
                | StoreChange::Keeper { .. }
                | StoreChange::Grant { .. }
                | StoreChange::Set(_)
                | StoreChange::Propose(_)
                | StoreChange::Retract(_)
                | StoreChange::Reinstate(_)
                | StoreChange::Settle(_)
                | StoreChange::Age(_)
                | StoreChange::Anchor(_)
                | StoreChange::Restart(_),
            )
            | Change::Circle(
                CircleChange::Remove { .. }
                | CircleChange::Rename { .. }
                | CircleChange::Demote { .. }
                | CircleChange::Reinstate(_)
                | CircleChange::Close { .. },
            )
            | Change::Key(KeyChange::AskKey(_))
            | Change::Snapshot(_)
            | Change::Recovery(_) => Vec::new(),
        }
    }

    /// Whether a change comes with exactly the wraps that it must. Only a relay sees them all, and
    /// so can tell.
    pub fn check_wraps(
        &self,
        author: DeviceId,
        roster: &RosterChange,
        wraps: &[Wrap],
    ) -> Result<(), Denial> {
        let wraps = match (wraps, &roster.change) {
            ([keys @ .., list], Change::Store(StoreChange::Invite { keys: code, .. }))
                if list.is_list() && list.recipient == code.id() =>
            {
                let most = limits::CODE_LIST_BYTES + keys.len() * Wrap::BYTES;
                require(list.bytes.len() <= most, Denial::Invalid)?;
                keys
            }
            _ => wraps,
        };
        let mut long = wraps.iter().filter(|wrap| wrap.bytes.len() > Wrap::BYTES);
        let spares = roster.returned.as_ref().map_or(0, |_| Wrap::SPARES);
        require(
            long.by_ref().take(spares).all(Wrap::is_spare) && long.next().is_none(),
            Denial::Invalid,
        )?;
        // A device that gives back its own enrolment has not been shown this log. It asks for keys later.
        if roster.returned.is_some()
            && roster
                .change
                .enrolling_keys()
                .is_some_and(|it| it.id() == author)
        {
            return require(wraps.is_empty(), Denial::Invalid);
        }
        let required = self
            .required_wraps(author, roster)
            .into_iter()
            .map(|it| (it.audience, it.epoch, it.recipient));
        require(
            required.eq(wraps.iter().map(|it| (it.audience, it.epoch, it.recipient))),
            Denial::Stale,
        )
    }

    /// The epochs whose successors opened after `after` and up to `through`, lead back to them, and
    /// have not been given up.
    pub fn superseded_epochs(&self, after: Position, through: Position) -> Vec<(Audience, Epoch)> {
        let mut superseded = Vec::new();
        for audience in self
            .circles()
            .map(|(circle, _)| circle.into())
            .chain([Audience::Store])
        {
            let Some(epochs) = self.epochs(audience) else {
                continue;
            };
            let successors = (epochs.iter().rev())
                .filter_map(|it| Some((Epoch(it.epoch.0.checked_sub(1)?), it)));
            for (epoch, next) in successors.take_while(|(_, next)| next.span.from > after) {
                let leads_back = next.back.iter().any(|(earlier, _)| *earlier == epoch);
                if next.span.from <= through && leads_back && next.voided_at.is_none() {
                    superseded.push((audience, epoch));
                }
            }
        }
        superseded
    }

    /// Where an epoch opened, and who among those that got its key there got the next epoch's too.
    pub fn spare_wraps(
        &self,
        audience: Audience,
        epoch: Epoch,
    ) -> Option<(Position, Vec<DeviceId>)> {
        let opened = |epoch| Some(self.epochs(audience)?.get(epoch)?.span.from);
        let (position, later) = (
            opened(epoch)?,
            self.recipients(audience, opened(Epoch(epoch.0 + 1))?),
        );
        let mut spare = self.recipients(audience, position);
        spare.retain(|recipient| later.binary_search(recipient).is_ok());
        Some((position, spare))
    }

    /// For each membership period in a circle that ended after `after` and up to `through`: the
    /// change that began it and the last opening in it, each with that user's devices.
    pub fn leavers_wraps(
        &self,
        circle: CircleId,
        after: Position,
        through: Position,
    ) -> Vec<(Position, Vec<DeviceId>)> {
        let mut wraps = Vec::new();
        for (user, period) in self
            .circle(circle)
            .into_iter()
            .flat_map(CircleRoster::all_periods)
        {
            let Some(until) = period
                .until
                .filter(|until| after < *until && *until <= through)
            else {
                continue;
            };
            let last = self
                .epochs(circle.into())
                .and_then(|epochs| epochs.newest_at(until));
            let opened = last
                .map(|(_, epoch)| epoch.span.from)
                .filter(|opened| *opened > period.from);
            let devices = self
                .store
                .user(user)
                .map(|user| user.principals.clone())
                .unwrap_or_default();
            wraps.extend(
                [period.from]
                    .into_iter()
                    .chain(opened)
                    .map(|position| (position, devices.clone())),
            );
        }
        wraps
    }

    /// The newest key of the store and of each of these circles, for one new holder.
    fn all_keys(
        &self,
        circles: impl IntoIterator<Item = CircleId>,
        keys: PublicKeys,
    ) -> Vec<RequiredWrap> {
        let circles = circles.into_iter().map(Audience::Circle);
        let recipient = keys.id();
        let wrap = |audience| {
            Some(RequiredWrap {
                audience,
                epoch: self.newest(audience)?,
                recipient,
                keys,
            })
        };
        [Audience::Store]
            .into_iter()
            .chain(circles)
            .filter_map(wrap)
            .collect()
    }

    fn newest(&self, audience: Audience) -> Option<Epoch> {
        self.epochs(audience)?.newest()
    }

    /// The devices and codes that get a circle's key for these users.
    ///
    /// Whoever made an invite knows its secret, and could open its wraps without anyone noticing. So
    /// an invite gets the key only while its maker is a member, who has it anyway. Otherwise the
    /// invited person needs a pass.
    fn key_holders(
        &self,
        circle: CircleId,
        users: impl IntoIterator<Item = UserId>,
        position: Position,
    ) -> Vec<DeviceId> {
        let is_member = |user| {
            self.circle(circle)
                .is_some_and(|it| it.has_member(&self.store, user, position))
        };
        let mut live = Vec::new();
        for user in users {
            if self.store.is_on_hold(user, position) {
                continue;
            }
            if self.store.has_user(user, position) {
                let principals = self
                    .store
                    .user(user)
                    .into_iter()
                    .flat_map(|user| &user.principals);
                live.extend(principals.filter(|id| {
                    let principal = self.store.principals.head::<PrincipalHead>(**id);
                    principal.is_some_and(|it| it.span.holds(position))
                }));
            } else if let Some(code) = self.store.invite_at(user, position)
                && self.store.maker_of(code).is_some_and(is_member)
            {
                live.push(self.store.invite_id_at(user, position));
            }
        }
        live.retain(|id| !self.store.is_suspended(*id, position));
        live.sort_unstable();
        live.dedup();
        live
    }
}
