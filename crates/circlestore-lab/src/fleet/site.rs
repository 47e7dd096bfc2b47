//! A store that has been built, with all that a light device needs to start at its head.

use std::collections::{BTreeMap, HashMap};

use circlestore_protocol::{
    Audience, AudienceKey, CircleId, DeviceId, Epoch, Identity, Keyring, Rosters, Stamp, UserId,
    WriteId, codec::digest, message::Mark,
};
use serde::{Deserialize, Serialize};

use crate::{
    contents::{Contents, Summary},
    history::{Name, Scope},
};

/// The number of any device that is not one of the fleet's. Among those, only the founder changes
/// rows.
pub const FOUNDER: u32 = u32::MAX;

/// The secret from which a run's light devices and codes get their keys. Each run makes a new
/// store.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Secret(pub [u8; 32]);

impl Secret {
    pub fn device(&self, number: u32) -> Identity {
        Identity::from_seed(digest("lab device", &(self.0, number)).0)
    }

    /// The code by which that device joins.
    pub fn code(&self, number: u32) -> Identity {
        Identity::from_seed(digest("lab code", &(self.0, number)).0)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Site {
    pub secret: Secret,
    pub rosters: Rosters,
    pub directory: Directory,
    /// The keys of the store, then of each circle, each from its first epoch on.
    pub keys: Vec<Vec<[u8; 32]>>,
    /// Each light device's latest entry.
    pub stamps: Vec<Stamp>,
    /// How far the devices that are away have read, and how far the others have.
    pub away_at: Start,
    pub head: Start,
}

/// A place in the log at which light devices start.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Start {
    pub mark: Mark,
    /// How many writes the store has had up to there, but for any that a keeper has only just made.
    pub length: u64,
}

/// The ids behind the lab's numbers, and the other way round.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Directory {
    pub users: Vec<UserId>,
    pub circles: Vec<CircleId>,
    device_numbers: HashMap<DeviceId, u32>,
    user_numbers: HashMap<UserId, u32>,
    circle_numbers: HashMap<CircleId, u32>,
}

impl Directory {
    pub fn add_device(&mut self, id: DeviceId, number: u32) {
        self.device_numbers.insert(id, number);
    }

    pub fn add_user(&mut self, id: UserId) {
        self.user_numbers.insert(id, self.users.len() as u32);
        self.users.push(id);
    }

    pub fn add_circle(&mut self, id: CircleId) {
        self.circle_numbers.insert(id, self.circles.len() as u32);
        self.circles.push(id);
    }

    pub fn name(&self, author: DeviceId, id: WriteId) -> Name {
        Name {
            device: self.device_numbers.get(&author).copied().unwrap_or(FOUNDER),
            id: number_of(id),
        }
    }

    /// A circle that the run did not make gets a number that nobody is in.
    pub fn scope(&self, audience: Audience) -> Scope {
        Scope::of(audience.circle().map(|id| {
            self.circle_numbers
                .get(&id)
                .copied()
                .unwrap_or(u32::MAX - 1)
        }))
    }

    /// The scope of a value of an audience column.
    pub fn scope_named(&self, audience: &str) -> Scope {
        self.scope(audience.parse().unwrap_or(Audience::Store))
    }

    pub fn by_scope(&self, contents: &Contents) -> BTreeMap<Scope, Summary> {
        contents
            .iter()
            .map(|(audience, summary)| (self.scope_named(audience), *summary))
            .collect()
    }

    pub fn user_ids(&self, numbers: &[u32]) -> Vec<UserId> {
        numbers
            .iter()
            .map(|number| self.users[*number as usize])
            .collect()
    }

    pub fn user_numbers(&self, ids: &[UserId]) -> Vec<u32> {
        ids.iter()
            .filter_map(|id| self.user_numbers.get(id).copied())
            .collect()
    }
}

pub fn number_of(id: WriteId) -> u64 {
    u64::from_be_bytes(id.0)
}

/// Takes up all of one audience's keys. A wrap leads back only as far as the first key that a device has,
/// so one that had only the newest would never get the older ones.
pub fn restore_keys(keyring: &mut Keyring, audience: Audience, keys: &[[u8; 32]]) {
    let keys = keys.iter().filter_map(|it| AudienceKey::from_slice(it));
    for (epoch, key) in (0..).zip(keys) {
        keyring.restore(audience, Epoch(epoch), key);
    }
}
