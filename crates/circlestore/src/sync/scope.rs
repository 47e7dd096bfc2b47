//! Which audiences must be looked at again after roster changes, so that one change costs the same however many
//! circles a device is in.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Change, CircleId, DeviceId, Entry, StoreChange};

/// The store, and some circles or all.
#[derive(Debug, Clone, Default)]
pub(in crate::sync) enum Scope {
    #[default]
    All,
    Only(BTreeSet<CircleId>),
}

impl Scope {
    pub const STORE: Self = Self::Only(BTreeSet::new());

    /// Where a roster change can alter what the device `me` may read, or which keys it owes, if it revokes nothing.
    pub fn of_change(entry: &Entry, me: DeviceId) -> Self {
        match entry.roster().map(|it| (it.audience, &it.change)) {
            Some((
                audience @ Audience::Circle(_),
                Change::Circle(_) | Change::Key(_) | Change::Snapshot(_),
            )) => audience.into(),
            Some((_, Change::Store(StoreChange::Invite { .. }))) => Self::STORE,
            Some((_, Change::Store(StoreChange::Join { .. }))) if entry.actor() != me => {
                Self::STORE
            }
            _ => Self::All,
        }
    }

    pub fn add(&mut self, more: Self) {
        match (&mut *self, more) {
            (Self::Only(circles), Self::Only(more)) => circles.extend(more),
            _ => *self = Self::All,
        }
    }

    /// Those of a map's circles that it has, in order.
    pub fn among<T>(&self, map: &BTreeMap<CircleId, T>) -> Vec<CircleId> {
        match self {
            Self::All => map.keys().copied().collect(),
            Self::Only(circles) => {
                (circles.iter().copied().filter(|it| map.contains_key(it))).collect()
            }
        }
    }
}

impl From<Audience> for Scope {
    fn from(audience: Audience) -> Self {
        Self::Only(audience.circle().into_iter().collect())
    }
}
