//! Changes that destroy a circle, or data in circles that their author cannot see.
//!
//! Each is judged at its position in the log. This file only looks ahead, so that the app can be
//! told at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    str::FromStr,
};

use circlestore_protocol::{
    CircleId, DeviceId, Intent, Motion, Rosters, StoreChange, UserId, WriteId,
};
use rusqlite::Connection;
use serde_json::json;

use crate::{
    Device, Error, Result,
    storage::{Database, Sql, Task, parsed},
};

/// What a change may do that is refused by default.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Allow {
    /// Whether it may do what would otherwise fail with `WouldDestroy`.
    pub destroy: bool,
}

impl Allow {
    /// Lets a migration erase circles' data, or a removal take a circle's last member.
    pub const DESTROY: Self = Self { destroy: true };
}

impl Device {
    /// The circles that a revocation leaves with no member: `empties` in its outbox item's content.
    /// Until the revocation has applied, that is what this device expected when it was made. One that has only
    /// suspended empties none.
    pub fn circles_emptied_by(&self, revocation: WriteId) -> Result<Vec<CircleId>> {
        self.listed_in(revocation, "empties")
    }

    /// The devices and paper keys that a revocation ends because they descend from those that it was given:
    /// `descendants` in its outbox item's content. Until it has applied, that too is what this device expected.
    pub fn descendants_revoked_by(&self, revocation: WriteId) -> Result<Vec<DeviceId>> {
        self.listed_in(revocation, "descendants")
    }

    /// The devices and codes that an applied revocation has only suspended: `suspended` in its outbox item's content.
    pub fn devices_suspended_by(&self, revocation: WriteId) -> Result<Vec<DeviceId>> {
        self.listed_in(revocation, "suspended")
    }

    /// The users who came in by a code from one of a revocation's devices, and whom it leaves in, the latest first:
    /// `invited` in its outbox item's content. A thief may have let them in.
    pub fn users_invited_by_revoked(&self, revocation: WriteId) -> Result<Vec<UserId>> {
        self.listed_in(revocation, "invited")
    }

    /// Whether this device could suspend these users and devices, as far as it has synced. If not, a revocation of them
    /// that would erase a circle is rejected.
    pub fn can_suspend(&self, users: &[UserId], devices: &[DeviceId]) -> Result<bool> {
        let rosters = (self.lock()).read(|database| database.keys().load_rosters(self.store()))?;
        let (users, devices) = (users.to_vec(), devices.to_vec());
        Ok(rosters.can_suspend(self.id(), &Motion::Revoke { users, devices }))
    }

    fn listed_in<Id: FromStr>(&self, revocation: WriteId, field: &str) -> Result<Vec<Id>> {
        let item = self
            .outbox_item(revocation)?
            .ok_or(Error::UnknownItem(revocation))?;
        let content: serde_json::Value = serde_json::from_str(&item.content).unwrap_or_default();
        let ids = content[field].as_array().into_iter().flatten();
        Ok(ids.filter_map(|id| id.as_str()?.parse().ok()).collect())
    }
}

/// Who will be in the circles whose rosters this device sees, if its queued changes apply and
/// nobody else makes any.
struct Forecast {
    members: BTreeMap<CircleId, BTreeSet<UserId>>,
    devices: BTreeMap<DeviceId, UserId>,
}

impl Forecast {
    fn follow(&mut self, intent: &Intent) {
        if let Intent::Add { circle, users, .. } = intent {
            self.members.entry(*circle).or_default().extend(users);
        } else if let Intent::Remove { circle, users, .. } = intent {
            self.members
                .entry(*circle)
                .or_default()
                .retain(|member| !users.contains(member));
        } else if let Some((users, devices)) = intent.revocation() {
            let mut ended: BTreeSet<_> = devices
                .iter()
                .filter_map(|device| self.devices.remove(device))
                .collect();
            for owner in self.devices.values() {
                ended.remove(owner);
            }
            ended.extend(users);
            for members in self.members.values_mut() {
                members.retain(|member| !ended.contains(member));
            }
        }
    }
}

/// The circles that a removal or a revocation would leave with no member, were it queued now. With the
/// `rosters`, also those that a revocation would cost a key.
pub(crate) fn would_empty(
    database: &Database,
    device: DeviceId,
    intent: &Intent,
    rosters: Option<&Rosters>,
) -> Result<Vec<CircleId>> {
    let only = if let Intent::Remove { circle, .. } = intent {
        Some(*circle)
    } else {
        None
    };
    let mut forecast = forecast(database, device, only, intent)?;
    forecast.members.retain(|_, members| !members.is_empty());
    let had_members: Vec<_> = forecast.members.keys().copied().collect();
    forecast.follow(intent);
    let mut endangered = BTreeSet::new();
    if let Some((rosters, (users, devices))) = rosters.zip(intent.revocation()) {
        let (users, devices) = (users.to_vec(), devices.to_vec());
        let ending = (rosters.store()).revoked_by(&StoreChange::Revoke { users, devices });
        endangered = rosters.circles_endangered_by(device, &ending);
    }
    Ok(had_members
        .into_iter()
        .filter(|circle| forecast.members[circle].is_empty() || endangered.contains(circle))
        .collect())
}

/// Records in a queued revocation's content which circles it empties.
pub(crate) fn note_emptied(
    connection: &Connection,
    revocation: WriteId,
    circles: impl IntoIterator<Item = CircleId>,
) -> Result<()> {
    let circles: Vec<_> = circles
        .into_iter()
        .map(|circle| circle.to_string())
        .collect();
    let sql = "UPDATE circlestore__queue SET content = json_set(content, '$.empties', json(?)) WHERE id = ?";
    connection
        .run(sql, (json!(circles).to_string(), revocation.to_string()))
        .map(drop)
}

/// Records in a queued revocation's content which of `ended` it was not given. It says nothing if there are none.
pub(crate) fn note_descendants(
    connection: &Connection,
    revocation: WriteId,
    ended: &[DeviceId],
) -> Result<()> {
    let ended = Vec::from_iter(ended.iter().map(ToString::to_string));
    let sql = "UPDATE circlestore__queue SET content = json_patch(content, json_object('descendants', json(
                 (SELECT nullif(json_group_array(value), '[]') FROM json_each(?)
                  WHERE value NOT IN (SELECT value FROM json_each(content, '$.devices')
                                      UNION ALL SELECT value FROM json_each(content, '$.users'))))))
               WHERE id = ?";
    connection
        .run(sql, (json!(ended).to_string(), revocation.to_string()))
        .map(drop)
}

/// Records in an applied revocation's content that it has emptied no circle, and what it has suspended.
pub(crate) fn note_suspended(
    connection: &Connection,
    revocation: WriteId,
    devices: &[DeviceId],
) -> Result<()> {
    let devices = Vec::from_iter(devices.iter().map(ToString::to_string));
    let outcome = json!({ "empties": [], "suspended": Some(devices).filter(|it| !it.is_empty()) });
    let sql = "UPDATE circlestore__queue SET content = json_patch(content, ?) WHERE id = ? AND kind = 'revoke'";
    connection
        .run(sql, (outcome.to_string(), revocation.to_string()))
        .map(drop)
}

/// Records in a revocation's content what its devices have let in and it leaves in, if anything: paper keys as `spared`,
/// or users as `invited`.
pub(crate) fn note_left_in(
    connection: &Connection,
    revocation: WriteId,
    field: &str,
    ids: &[impl ToString],
) -> Result<()> {
    let ids = Vec::from_iter(ids.iter().map(ToString::to_string));
    let patch = json!({ field: Some(ids).filter(|it| !it.is_empty()) });
    let sql = "UPDATE circlestore__queue SET content = json_patch(content, ?) WHERE id = ?";
    connection
        .run(sql, (patch.to_string(), revocation.to_string()))
        .map(drop)
}

/// An admin sees every roster and device of the store, so this reads only what `next` and the
/// queue can affect.
fn forecast(
    database: &Database,
    device: DeviceId,
    only: Option<CircleId>,
    next: &Intent,
) -> Result<Forecast> {
    let mut forecast = Forecast {
        members: BTreeMap::new(),
        devices: BTreeMap::new(),
    };
    let member = |row: &rusqlite::Row<'_>| Ok((parsed(row, 0)?, parsed(row, 1)?));
    let members: Vec<(CircleId, UserId)> = match only {
        Some(circle) => {
            let sql = "SELECT circle, user FROM circlestore__members WHERE circle = ? AND waiting IS NULL";
            database.select(sql, [circle.to_string()], member)?
        }
        None => database.select(
            "SELECT circle, user FROM circlestore__members WHERE waiting IS NULL",
            [],
            member,
        )?,
    };
    for (circle, user) in members {
        forecast.members.entry(circle).or_default().insert(user);
    }

    let queued = || {
        let items = database.outbox().items().iter();
        items.filter_map(|item| {
            if let Task::Change(intent) = &item.task {
                Some((item.id, intent))
            } else {
                None
            }
        })
    };
    let revokes_a_device = |intent: &Intent| {
        intent
            .revocation()
            .is_some_and(|(_, devices)| !devices.is_empty())
    };
    if revokes_a_device(next) || queued().any(|(_, intent)| revokes_a_device(intent)) {
        let owner =
            |row: &rusqlite::Row<'_>| Ok((parsed::<DeviceId>(row, 0)?, parsed::<UserId>(row, 1)?));
        forecast.devices.extend(database.select(
            "SELECT id, user FROM circlestore_devices
             UNION ALL SELECT id, user FROM circlestore_codes WHERE kind = 'paper'",
            [],
            owner,
        )?);
    }
    for (id, intent) in queued() {
        if let Intent::Create { .. } = intent {
            forecast
                .members
                .entry(CircleId::created_by(device, id))
                .or_default()
                .extend(database.select(
                    "SELECT id FROM circlestore_users WHERE custodian OR id = ?",
                    [database.user()?.to_string()],
                    |row| parsed::<UserId>(row, 0),
                )?);
        }
        forecast.follow(intent);
    }
    Ok(forecast)
}
