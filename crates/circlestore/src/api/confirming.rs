//! Vouching for the keys with which a user has come back, by a replacement code or a paper key.

use circlestore_protocol::{
    Audience, CircleId, Claimant, Intent, Position, Rejection, Role, Rosters, UserId, Waiting,
    WriteId,
};

use super::membership;
use crate::{Device, Error, Result};

/// An admin's or a manager's word that a user's new keys are her own, queued for one audience.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Confirmation {
    /// The store, or a circle that takes her back.
    pub audience: Audience,
    /// The outbox item.
    pub id: WriteId,
}

impl Device {
    /// Confirms a user who has come back with new keys, wherever this user may and `circlestore_waiting` lists
    /// her. She keeps the roles that she had. There is one outbox item for each audience.
    ///
    /// After a replacement code, each of her circles needs a manager's confirmation. After a paper key that has
    /// outlasted her last device, the store needs an admin's first, and then each circle that she shares needs a
    /// manager's. The admin's confirmation revokes her other devices and paper keys.
    ///
    /// Ask her first, in person or by a call. Pass the safety number that she reads out: the
    /// call fails unless it is that of keys that this device has for her. A confirmation is for
    /// those keys only, and is rejected if they change again before it is saved.
    pub fn confirm_user(
        &self,
        user: UserId,
        safety_number: Option<&str>,
    ) -> Result<Vec<Confirmation>> {
        self.confirm(user, Some(safety_number.ok_or(Error::NoSafetyNumber)?))
    }

    /// As [`Self::confirm_user`], with no safety number. It lets in an admin who has used the user's replacement
    /// code herself, or a thief who has used a paper key. It fails if several devices claim to be the user's.
    pub fn confirm_user_unverified(&self, user: UserId) -> Result<Vec<Confirmation>> {
        self.confirm(user, None)
    }

    fn confirm(&self, user: UserId, safety_number: Option<&str>) -> Result<Vec<Confirmation>> {
        self.enqueue(|database, _| {
            let (me, rosters) = (
                database.user()?,
                database.keys().load_rosters(self.store())?,
            );
            let claimants = rosters.claimants(user);
            let store_waits = rosters.store().is_on_hold(user, Rosters::NOW);
            let circles = waiting_circles(&rosters, me, user);
            if claimants.is_empty() || !store_waits && circles.is_empty() {
                return Err(Error::NothingToConfirm(user));
            }
            if store_waits && !rosters.store().is_admin(me) {
                return Err(Rejection::Unconfirmed.into());
            }
            let Claimant { device, joined, .. } = choose(claimants, safety_number)?;
            let mut intents = Vec::new();
            if store_waits {
                intents.push((Audience::Store, Intent::ConfirmDevice { user, device }));
            }
            for (circle, replaced_at) in circles {
                let intent = Intent::Confirm {
                    circle,
                    user,
                    keys_changed: replaced_at.unwrap_or(joined),
                    decided_at: database.directory().members_seen_at(circle)?,
                };
                intents.push((circle.into(), intent));
            }
            let queue = |(audience, intent)| {
                let id = self.next_id(database);
                membership::push_change(database, id, intent).map(|_| Confirmation { audience, id })
            };
            intents.into_iter().map(queue).collect()
        })
    }
}

/// The circles in which `me` may confirm `user`. One that is waiting because of a replacement code comes with the
/// position at which she used that.
fn waiting_circles(
    rosters: &Rosters,
    me: UserId,
    user: UserId,
) -> Vec<(CircleId, Option<Position>)> {
    let (store, now) = (rosters.store(), Rosters::NOW);
    let waiting = |id: CircleId| {
        let circle = rosters.circle(id)?;
        if circle.waiting_for(store, user, now) == Some(Waiting::KeysChanged) {
            let may_admit = rosters.role(me, id.into(), now) == Some(Role::Manager)
                || circle.members(store, now).eq([me]);
            return may_admit.then_some((id, store.user(user)?.keys_changed()));
        }
        rosters.role(user, id.into(), now)?;
        (me != user && circle.is_on_hold(store, user, now) && circle.may_end_holds(store, me, now))
            .then_some((id, None))
    };
    rosters.circles_listing(user).filter_map(waiting).collect()
}

/// The claimant that has the number which its user has read out. Without a number there must be only one.
fn choose(mut claimants: Vec<Claimant>, told: Option<&str>) -> Result<Claimant> {
    let digits = |text: &str| text.replace(|it: char| !it.is_ascii_digit(), "");
    match told {
        Some(told) => (claimants.into_iter())
            .find(|it| digits(&it.safety_number) == digits(told))
            .ok_or(Error::WrongSafetyNumber),
        None => (claimants.pop())
            .filter(|_| claimants.is_empty())
            .ok_or(Error::NoSafetyNumber),
    }
}
