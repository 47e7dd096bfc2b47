//! The rosters as small rows of keys and values, so that storing a change costs in proportion to
//! the change.
//!
//! There is a row for each user, device, membership, epoch and ask. No row grows with the size of a
//! roster.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{Consent, EpochRecord, LatestChange, RosterCore, Rosters, packed::Packer};
use crate::{
    Audience, Change, CircleChange, CircleId, DeviceId, Epoch, KeyChange, Position, RosterChange,
    StoreChange, StoreId, UserId,
    codec::{Undecodable, decode, encode},
};

/// Names one row of the rosters.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowKey(Key);

impl RowKey {
    /// That of the store's chain of migrations.
    pub const MIGRATIONS: Self = Self(Key::Migrations);

    /// The key as it is stored. A [`RosterLoader`] takes rows in the order of these bytes.
    pub fn to_bytes(self) -> Vec<u8> {
        encode(&self.0)
    }

    /// The device or code whose row this is.
    pub(super) fn principal(self) -> Option<DeviceId> {
        let Key::Principal(id) = self.0 else {
            return None;
        };
        Some(id)
    }
}

/// A circle's own row comes before those that belong to it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Key {
    Store,
    Circle(CircleId),
    User(UserId),
    Principal(DeviceId),
    UnusedCode(DeviceId),
    Member(CircleId, UserId),
    /// The epoch is big-endian, so that the bytes sort as the numbers do.
    Epoch(Audience, [u8; 4]),
    Ask(Audience, Epoch, DeviceId),
    LastNumber(Audience, DeviceId),
    Keeper(UserId),
    Admin(UserId),
    Consent,
    OwedChanges(CircleId),
    Migrations,
    Holds(Audience),
    Suspensions,
    InviteMarks(UserId),
    Provisionals,
    Seniority,
}

impl Key {
    fn of_epoch(audience: Audience, epoch: Epoch) -> Self {
        Self::Epoch(audience, epoch.0.to_be_bytes())
    }

    fn of_audience(audience: Audience) -> Self {
        audience.circle().map_or(Self::Store, Self::Circle)
    }
}

impl Rosters {
    /// The value of a row, or `None` if there is no such row now.
    pub fn row(&self, RowKey(key): RowKey) -> Option<Vec<u8>> {
        let store = &self.store;
        match key {
            Key::Store => Some(encode(&(
                store.record.summary(),
                store.devices_enrolled,
                store.last_loss,
                store.live,
                store.custodian,
                &store.creators_limited,
                &store.formats,
                &store.restarts,
            ))),
            Key::Circle(circle) => self.circle(circle).map(|it| {
                encode(&(
                    it.record.summary(),
                    &it.name,
                    &it.closed,
                    it.forgotten_removal,
                    it.lacks_history,
                ))
            }),
            Key::Migrations => (!store.migrations.is_empty()).then(|| encode(&store.migrations)),
            Key::Holds(audience) => Some(&self.record(audience)?.holds)
                .filter(|it| !it.is_empty())
                .map(encode),
            Key::OwedChanges(circle) => self.owed_changes.get(&circle).map(encode),
            Key::User(user) => store.user(user).map(encode),
            Key::Principal(principal) => store.principal(principal).map(encode),
            Key::UnusedCode(code) => store.unused.contains(&code).then(Vec::new),
            Key::Keeper(user) => store.keepers.contains(&user).then(Vec::new),
            Key::Admin(user) => store.admins.contains(&user).then(Vec::new),
            Key::Consent => (store.consent != Consent::default()).then(|| encode(&store.consent)),
            Key::Suspensions => Some(&store.consent.suspensions)
                .filter(|it| !it.is_empty())
                .map(encode),
            Key::InviteMarks(user) => store.invite_marks.get(&user).map(encode),
            Key::Provisionals => Some(&store.provisionals)
                .filter(|it| **it != Default::default())
                .map(encode),
            Key::Seniority => Some(&store.seniority)
                .filter(|it| **it != Default::default())
                .map(encode),
            Key::Member(circle, user) => self.circle(circle)?.members.get(&user).map(encode),
            Key::Epoch(audience, epoch) => self
                .epochs(audience)?
                .get(Epoch(u32::from_be_bytes(epoch)))
                .map(encode),
            Key::Ask(audience, epoch, device) => self
                .epochs(audience)?
                .asks
                .contains(&(epoch, device))
                .then(Vec::new),
            Key::LastNumber(audience, device) => {
                self.record(audience)?.numbers.get(&device).map(encode)
            }
        }
    }

    /// The key of every row.
    pub fn row_keys(&self) -> Vec<RowKey> {
        let mut keys = self.keys_of_people();
        let circles: BTreeSet<_> = self
            .circles
            .keys()
            .chain(self.owed_changes.keys())
            .collect();
        let audiences = circles.into_iter().map(|circle| (*circle).into());
        keys.extend((audiences.chain([Audience::Store])).flat_map(|it| self.keys_of(it)));
        keys.sort_unstable();
        keys
    }

    /// The keys of the rows about the store's users, devices and codes.
    pub(super) fn keys_of_people(&self) -> Vec<RowKey> {
        let store = &self.store;
        let mut keys = Vec::from_iter(store.users().map(|(user, _)| Key::User(user)));
        keys.extend(store.principals().map(|(id, _)| Key::Principal(id)));
        keys.extend(store.unused.iter().copied().map(Key::UnusedCode));
        keys.extend(store.invite_marks.keys().copied().map(Key::InviteMarks));
        keys.extend(store.keepers.iter().copied().map(Key::Keeper));
        keys.extend(store.admins.iter().copied().map(Key::Admin));
        keys.extend((store.consent != Consent::default()).then_some(Key::Consent));
        keys.extend((!store.consent.suspensions.is_empty()).then_some(Key::Suspensions));
        keys.extend((store.provisionals != Default::default()).then_some(Key::Provisionals));
        keys.extend((store.seniority != Default::default()).then_some(Key::Seniority));
        keys.into_iter().map(RowKey).collect()
    }

    /// The keys of a roster's other rows.
    fn keys_of(&self, audience: Audience) -> Vec<RowKey> {
        let mut keys = Vec::new();
        if let Some(id) = audience.circle() {
            let members = self.circle(id).into_iter().flat_map(|it| it.members.keys());
            keys.extend(members.map(|user| Key::Member(id, *user)));
            keys.extend(self.owed_changes.get(&id).map(|_| Key::OwedChanges(id)));
        } else if !self.store.migrations.is_empty() {
            keys.push(Key::Migrations);
        }
        if let Some(RosterCore {
            epochs,
            numbers,
            holds,
            ..
        }) = self.record(audience)
        {
            keys.push(Key::of_audience(audience));
            keys.extend((!holds.is_empty()).then_some(Key::Holds(audience)));
            keys.extend(epochs.iter().map(|it| Key::of_epoch(audience, it.epoch)));
            keys.extend(
                (epochs.asks.iter()).map(|(epoch, device)| Key::Ask(audience, *epoch, *device)),
            );
            keys.extend(
                numbers
                    .keys()
                    .map(|device| Key::LastNumber(audience, *device)),
            );
        }
        keys.into_iter().map(RowKey).collect()
    }

    /// Those rows with their values, to be given to [`Self::rows_changed`] later.
    pub(super) fn rows_of(&self, audience: Audience) -> BTreeMap<RowKey, Option<Vec<u8>>> {
        let keys = self.keys_of(audience).into_iter();
        keys.map(|key| (key, self.row(key))).collect()
    }

    pub(super) fn rows_changed(
        &self,
        audience: Audience,
        mut before: BTreeMap<RowKey, Option<Vec<u8>>>,
    ) -> Vec<RowKey> {
        let mut keys = self.keys_of(audience);
        keys.retain(|key| before.remove(key) != Some(self.row(*key)));
        keys.extend(before.into_keys());
        keys
    }

    /// The rows of the chain, the epochs and the asks that a change is about to alter.
    pub(super) fn rows_about_to_change(
        &self,
        author: DeviceId,
        roster: &RosterChange,
    ) -> Vec<RowKey> {
        let (audience, epochs) = (roster.audience, self.epochs(roster.audience));
        let mut keys = vec![
            Key::of_audience(audience),
            Key::LastNumber(audience, author),
        ];
        // Any change may close the newest epoch, or open the next.
        let next = epochs.map(|epochs| epochs.next()).unwrap_or_default();
        keys.extend(
            (next.0.saturating_sub(1)..=next.0).map(|epoch| Key::of_epoch(audience, Epoch(epoch))),
        );
        match &roster.change {
            Change::Key(KeyChange::Open(opening)) => {
                for epoch in &opening.void {
                    keys.push(Key::of_epoch(audience, *epoch));
                    let asks = epochs
                        .into_iter()
                        .flat_map(|epochs| epochs.asks_for(*epoch));
                    keys.extend(asks.map(|(epoch, device)| Key::Ask(audience, epoch, device)));
                }
            }
            Change::Key(KeyChange::AskKey(epoch)) => keys.extend([
                Key::Ask(audience, *epoch, author),
                Key::of_epoch(audience, *epoch),
            ]),
            Change::Key(KeyChange::Rewrap(epoch, devices)) => {
                keys.extend(
                    devices
                        .iter()
                        .map(|device| Key::Ask(audience, *epoch, *device)),
                );
            }
            Change::Store(StoreChange::Anchor(_)) | Change::Recovery(_) => {
                keys.push(Key::Migrations)
            }
            Change::Store(StoreChange::Reinstate(_) | StoreChange::Settle(_)) => {
                keys.push(Key::Provisionals)
            }
            Change::Store(
                StoreChange::Age(_)
                | StoreChange::Invite {
                    invitee: crate::Invitee::PaperKey,
                    ..
                },
            ) => keys.push(Key::Seniority),
            Change::Store(StoreChange::Join { .. }) => {
                keys.push(Key::Seniority);
                keys.extend(
                    self.store
                        .is_provisional(roster)
                        .then_some(Key::Provisionals),
                )
            }
            Change::Store(StoreChange::Keeper { user, .. }) => keys.push(Key::Keeper(*user)),
            Change::Snapshot(snapshot) => {
                let holders = snapshot
                    .terms
                    .forgets
                    .iter()
                    .map(|it| UserId::enrolled_by(*it));
                keys.extend(holders.map(Key::InviteMarks))
            }
            Change::Store(
                StoreChange::Grant { user, .. }
                | StoreChange::Invite {
                    invitee: crate::Invitee::Renewal { user },
                    ..
                },
            ) => keys.push(Key::InviteMarks(*user)),
            Change::Store(StoreChange::Revoke { users, .. }) => {
                keys.push(Key::Provisionals);
                keys.extend(users.iter().copied().map(Key::InviteMarks))
            }
            Change::Store(
                StoreChange::Found { .. }
                | StoreChange::Invite { .. }
                | StoreChange::Copy { .. }
                | StoreChange::Set(_)
                | StoreChange::Propose(_)
                | StoreChange::Confirm(_)
                | StoreChange::Retract(_)
                | StoreChange::Restart(_),
            )
            | Change::Circle(
                CircleChange::Create { .. }
                | CircleChange::Add { .. }
                | CircleChange::Remove { .. }
                | CircleChange::Confirm { .. }
                | CircleChange::Rename { .. }
                | CircleChange::Enter { .. }
                | CircleChange::Demote { .. }
                | CircleChange::Reinstate(_)
                | CircleChange::Close { .. },
            ) => {}
        }
        keys.into_iter().map(RowKey).collect()
    }

    /// The row of an audience's holds, if the change just made at `position` has altered it.
    pub(super) fn row_of_holds_changed_at(
        &self,
        audience: Audience,
        position: Position,
    ) -> Option<RowKey> {
        (self.record(audience)?.holds.changed_at(position)).then_some(RowKey(Key::Holds(audience)))
    }

    /// The rows of the users, devices and members that the change just made has altered.
    pub(super) fn take_touched_rows(&mut self, audience: Audience) -> Vec<RowKey> {
        let mut keys = Vec::new();
        if self.store.consent.take_touched() {
            keys.extend([Key::Consent, Key::Suspensions]);
        }
        for user in self.store.users.take_touched() {
            keys.push(Key::User(user));
            keys.extend(self.store.was_ever_admin(user).then_some(Key::Admin(user)));
        }
        for principal in self.store.principals.take_touched() {
            keys.extend([Key::Principal(principal), Key::UnusedCode(principal)]);
        }
        if let Some(id) = audience.circle()
            && let Some(circle) = self.circles.get_mut(&id).map(Arc::make_mut)
        {
            keys.extend(
                std::mem::take(&mut circle.touched)
                    .into_iter()
                    .map(|user| Key::Member(id, user)),
            );
        }
        keys.into_iter().map(RowKey).collect()
    }
}

/// Builds rosters from their stored rows. Users and devices are decoded only when they are first
/// asked for.
#[derive(Debug)]
pub struct RosterLoader {
    rosters: Rosters,
    users: Packer<UserId>,
    principals: Packer<DeviceId>,
}

impl RosterLoader {
    /// Starts with no rows.
    pub fn new(store: StoreId) -> Self {
        Self {
            rosters: Rosters::new(store),
            users: Packer::default(),
            principals: Packer::default(),
        }
    }

    /// Takes the next row, in the order of the keys' bytes.
    pub fn add(&mut self, key: &[u8], value: &[u8]) -> Result<(), Undecodable> {
        let Rosters {
            store,
            circles,
            circles_of,
            owed_changes,
            id: _,
            expected: _,
        } = &mut self.rosters;
        match decode(key)? {
            Key::Store => {
                let summary;
                (
                    summary,
                    store.devices_enrolled,
                    store.last_loss,
                    store.live,
                    store.custodian,
                    store.creators_limited,
                    store.formats,
                    store.restarts,
                ) = decode(value)?;
                store.record.restore(summary);
            }
            Key::Circle(id) => {
                let circle = Arc::make_mut(circles.entry(id).or_default());
                let summary;
                (
                    summary,
                    circle.name,
                    circle.closed,
                    circle.forgotten_removal,
                    circle.lacks_history,
                ) = decode(value)?;
                circle.record.restore(summary);
            }
            Key::OwedChanges(id) => drop(owed_changes.insert(id, decode(value)?)),
            Key::User(user) => in_place(self.users.push(user, value))?,
            Key::Principal(principal) => in_place(self.principals.push(principal, value))?,
            Key::UnusedCode(code) => in_place(store.unused.insert(code))?,
            Key::Keeper(user) => in_place(store.keepers.insert(user))?,
            Key::Admin(user) => in_place(store.admins.insert(user))?,
            Key::Consent => store.consent = decode(value)?,
            Key::Migrations => store.migrations = decode(value)?,
            Key::Holds(audience) => self.record(audience)?.holds = decode(value)?,
            Key::Suspensions => store.consent.suspensions = decode(value)?,
            Key::InviteMarks(user) => drop(store.invite_marks.insert(user, decode(value)?)),
            Key::Provisionals => store.provisionals = decode(value)?,
            Key::Seniority => store.seniority = decode(value)?,
            Key::Member(id, user) => {
                let circle = Arc::make_mut(circles.get_mut(&id).ok_or(Undecodable::Misplaced)?);
                *circle.members.get_or_default(user) = decode(value)?;
                if !circle.periods(user).is_empty() {
                    circles_of.entry(user).or_default().insert(id);
                }
            }
            Key::Epoch(audience, epoch) => {
                let epochs = &mut self.record(audience)?.epochs;
                let record: EpochRecord = decode(value)?;
                in_place(record.epoch >= epochs.next() && record.epoch.0.to_be_bytes() == epoch)?;
                epochs.push(record);
            }
            Key::Ask(audience, epoch, device) => {
                in_place(self.record(audience)?.epochs.asks.insert((epoch, device)))?
            }
            Key::LastNumber(audience, device) => {
                // A row from version 5 has only the number.
                let bare = |_| decode(value).map(|number| LatestChange { number, length: 0 });
                *self.record(audience)?.numbers.get_or_default(device) =
                    decode(value).or_else(bare)?;
            }
        }
        Ok(())
    }

    /// The rosters that the rows make up.
    pub fn finish(mut self) -> Rosters {
        self.rosters.store.users = self.users.finish().into();
        self.rosters.store.principals = self.principals.finish().into();
        self.rosters
    }

    fn record(&mut self, audience: Audience) -> Result<&mut RosterCore, Undecodable> {
        (self.rosters.record_mut(audience)).ok_or(Undecodable::Misplaced)
    }
}

fn in_place(holds: bool) -> Result<(), Undecodable> {
    if holds {
        Ok(())
    } else {
        Err(Undecodable::Misplaced)
    }
}
