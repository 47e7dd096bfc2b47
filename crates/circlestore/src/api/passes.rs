//! The secret by which someone enters a circle that she was put in before she joined.

use circlestore_protocol::{CircleId, Intent, Pass, Rejection, UserId, WriteId};

use super::membership;
use crate::{
    Device, Result,
    storage::{Database, Sql},
};

impl Device {
    /// The pass for an invited person whom this device [adds](Self::add_members) to circles. Give it to
    /// her yourself, and not by way of the admin who invited her. It is the same each time, and for each
    /// circle.
    ///
    /// She needs it for the circles that this admin is not in. Otherwise the admin could use the invite
    /// herself, and read them.
    pub fn pass_for(&self, user: UserId) -> Pass {
        Pass::new(&self.identity(), user)
    }

    /// Enters each circle in which this pass has a place for this user, and returns those circles with
    /// their outbox items. Sync first, so that the device knows of them.
    ///
    /// It fails with `NotPermitted` if no circle is waiting for this pass.
    pub fn enter_with(&self, pass: &Pass) -> Result<Vec<(CircleId, WriteId)>> {
        self.enqueue(|database, _| {
            let (rosters, user) = (
                database.keys().load_rosters(self.store())?,
                database.user()?,
            );
            let keys = pass.identity().keys();
            let awaits_it = |circle: &CircleId| {
                let awaited = rosters.circle(*circle).and_then(|it| it.awaited_pass(user));
                awaited.is_some_and(|it| it.keys == keys)
            };
            let circles: Vec<_> = rosters.circles_listing(user).filter(awaits_it).collect();
            if circles.is_empty() {
                return Err(Rejection::NotPermitted.into());
            }
            let enter = |circle| {
                let id = self.next_id(database);
                let intent = Intent::Enter {
                    circle,
                    pass: pass.clone(),
                };
                Ok((circle, membership::push_change(database, id, intent)?))
            };
            circles.into_iter().map(enter).collect()
        })
    }
}

/// Those of the users who have yet to use their invites, as far as this device knows.
pub(super) fn invited_among(database: &Database, users: &[UserId]) -> Result<Vec<UserId>> {
    let sql = "SELECT 1 FROM circlestore__invitees WHERE id = ? AND until IS NULL";
    let mut invited = Vec::new();
    for &user in std::collections::BTreeSet::from_iter(users) {
        invited.extend(database.select(sql, [user.to_string()], |_| Ok(user))?);
    }
    Ok(invited)
}
