//! Who has which devices and is in which circles, as every shard works it out from the seed.
//!
//! Device `n` below the number of users is user `n`'s first. The full devices have the last
//! numbers, and belong to the first users. Circle 0 is the busiest, and a circle's first member
//! manages it.

use std::collections::BTreeSet;

use rand::{RngExt, seq::index::sample};
use serde::{Deserialize, Serialize};

use super::settings::{Happening, Settings};
use crate::{
    data::draws,
    history::{Body, Logged, Scope},
    link::LinkClass,
};

/// The one admin, apart from the founder.
pub const ADMIN: u32 = 0;
const SUPERVISOR: u32 = 1;

/// What has happened to a kept store since it was founded.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct EarlierRuns {
    count: u64,
    /// The additions to circles and the removals, in order.
    changes: Vec<Body>,
    pub revoked: BTreeSet<u32>,
    pub has_checkpoint: bool,
}

impl EarlierRuns {
    pub fn new(count: u64, log: &[Logged]) -> Self {
        let mut earlier = Self {
            count,
            ..Self::default()
        };
        for Logged { body, .. } in log {
            match body {
                Body::Add { .. } | Body::Remove { .. } => earlier.changes.push(body.clone()),
                Body::Revoke { users } => earlier.revoked.extend(users),
                Body::Write { parts, changes } if !changes => {
                    earlier.has_checkpoint |= parts.iter().any(|it| it.scope == Scope::STORE);
                }
                _ => {}
            }
        }
        earlier
    }

    /// Above every serial that those runs used, since a write's serial decides its rows' keys.
    pub fn first_serial(&self) -> u64 {
        self.count << 42
    }
}

pub struct Population {
    pub users: u32,
    pub light: u32,
    pub full: u32,
    pub members: Vec<Vec<u32>>,
    /// The users whom earlier runs revoked. Their devices take no part.
    pub revoked: BTreeSet<u32>,
    pub first_serial: u64,
    seed: u64,
}

impl Population {
    pub fn new(settings: &Settings) -> Self {
        let (people, draws) = (&settings.people, &mut draws(settings.seed, "circles", 0));
        let [least, most] = people.circle_size.map(|size| size.min(people.users));
        let mut members: Vec<Vec<u32>> = Vec::new();
        for _ in 0..people.circles {
            let size = least as usize
                + people
                    .circle_size_skew
                    .pick((most - least + 1).into(), draws) as usize;
            members.push(
                sample(draws, people.users as usize, size)
                    .iter()
                    .map(|user| user as u32)
                    .collect(),
            );
        }
        let supervised =
            sample(draws, members.len(), people.supervisor_circles as usize).into_iter();
        let mut further: Vec<_> = supervised.map(|circle| (circle, SUPERVISOR)).collect();
        for user in (0..people.full)
            .flat_map(|user| std::iter::repeat_n(user, people.full_circles as usize))
        {
            further.push((
                settings.load.circle_skew.pick(people.circles.into(), draws) as usize,
                user,
            ));
        }
        // One full member publishes the busiest circle's checkpoints, and another vouches, which no
        // light device can.
        further.extend(
            [ADMIN, SUPERVISOR]
                .into_iter()
                .filter(|user| *user < people.full)
                .map(|user| (0, user)),
        );
        for (circle, user) in further {
            if !members[circle].contains(&user) {
                members[circle].push(user);
            }
        }
        let (users, full) = (people.users, people.full);
        Self {
            users,
            light: people.devices - full,
            full,
            members,
            revoked: BTreeSet::new(),
            first_serial: 0,
            seed: settings.seed,
        }
    }

    /// The population as earlier runs have left it.
    pub fn after(&self, earlier: &EarlierRuns) -> Self {
        let mut members = self.members.clone();
        for change in &earlier.changes {
            if let Body::Add { circle, users } | Body::Remove { circle, users } = change {
                let members = &mut members[circle.0 as usize];
                members.retain(|user| !users.contains(user));
                if matches!(change, Body::Add { .. }) {
                    members.extend(users);
                }
            }
        }
        Self {
            members,
            revoked: earlier.revoked.clone(),
            first_serial: earlier.first_serial(),
            ..*self
        }
    }

    pub fn was_revoked(&self, device: u32) -> bool {
        self.revoked.contains(&self.user_of(device))
    }

    pub fn devices(&self) -> u32 {
        self.light + self.full
    }

    pub fn is_full(&self, device: u32) -> bool {
        device >= self.light
    }

    pub fn user_of(&self, device: u32) -> u32 {
        device
            .checked_sub(self.light)
            .unwrap_or(device % self.users)
    }

    pub fn light_devices(&self, user: u32) -> impl ExactSizeIterator<Item = u32> + use<> {
        (user..self.light).step_by(self.users as usize)
    }

    pub fn full_device(&self, user: u32) -> Option<u32> {
        (user < self.full).then_some(self.light + user)
    }

    /// The device with which a user changes memberships.
    pub fn main_device(&self, user: u32) -> u32 {
        self.full_device(user).unwrap_or(user)
    }

    /// Whether a device is among this share of all, for one purpose. The admin's never is, so that
    /// it can act.
    pub fn is_among(&self, device: u32, share: f64, purpose: &str) -> bool {
        device != self.main_device(ADMIN)
            && draws(self.seed, purpose, device.into()).random::<f64>() < share
    }

    /// Whether an event that closes or opens this share of the apps concerns the device.
    pub fn goes_away(&self, device: u32, share: f64) -> bool {
        self.is_among(device, share, "away")
    }

    pub fn has_short_sessions(&self, device: u32, settings: &Settings) -> bool {
        self.is_among(device, settings.sessions.short_share, "short sessions")
    }

    pub fn starts_in_pocket(&self, device: u32, settings: &Settings) -> bool {
        let Some(on_screen) = settings.people.on_screen else {
            return false;
        };
        let closed = settings
            .events
            .iter()
            .filter_map(|event| match event.happening {
                Happening::Close(share) => Some(share),
                _ => None,
            });
        self.is_among(device, 1.0 - on_screen, "pocket")
            && !self.goes_away(device, closed.fold(settings.past.away_share, f64::max))
            && !self.has_short_sessions(device, settings)
    }

    /// The number of the device's link class. The devices that no class claims are connected
    /// directly.
    pub fn link(&self, device: u32, classes: &[LinkClass]) -> Option<usize> {
        let mut left: f64 = draws(self.seed, "link", device.into()).random();
        classes.iter().position(|class| {
            left -= class.share;
            left < 0.0
        })
    }
}
