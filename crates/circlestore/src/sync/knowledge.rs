//! What a syncer keeps in memory between connections. All of it is on disk too.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Audience, Chain, CircleId, DeviceId, Epoch, Keyring, Position, Rosters, StoreId, codec::decode,
};
use serde::{Deserialize, Serialize};

use crate::{
    Result,
    database::{Database, parsed},
};

/// A circle that this device has, or is loading.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Held {
    /// The start of the unbroken stay that these rows belong to. After a removal they are purged, even if the user
    /// has been added again, since the device was not sent what came between.
    pub since: Position,
    /// The circle's chain of writes.
    pub chain: Chain,
    /// Present until the circle is level with the store.
    pub load: Option<Load>,
}

/// The progress of a circle's replay.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Load {
    /// Its writes are folded up to here.
    pub through: Position,
    /// The key that its next write needs.
    pub missing: Option<Epoch>,
    /// The number of each device's latest write so far.
    pub numbers: BTreeMap<DeviceId, u64>,
}

pub(super) struct Knowledge {
    pub rosters: Rosters,
    pub keyring: Keyring,
    pub held: BTreeMap<CircleId, Held>,
    /// The latest roster change that the data cursor may not have passed yet: it can start or end a stay.
    pub unsettled: Option<Position>,
    /// As in [`crate::database::Progress`].
    pub store_missing: Option<Epoch>,
    /// As in [`crate::database::Progress`].
    pub revoked: bool,
    /// The circles of `held` that are loading.
    pub loading: std::collections::BTreeSet<CircleId>,
}

impl Knowledge {
    pub fn load(database: &Database, store: StoreId) -> Result<Self> {
        let mut held = BTreeMap::<CircleId, Held>::new();
        let rows = database.select("SELECT circle, held FROM circlestore__held", [], |row| {
            Ok((parsed(row, 0)?, decode(row.get_ref(1)?.as_blob()?)))
        })?;
        for (circle, decoded) in rows {
            held.insert(circle, decoded?);
        }
        // A connection that was cut short leaves changes beyond the roster cursor, which are not read again.
        let rosters = database.load_rosters(store)?;
        let audiences = rosters.circles().map(|(circle, _)| circle.into()).chain([Audience::Store]);
        let unsettled = audiences.filter_map(|audience| Some(rosters.chain(audience)?.last())).max();
        Ok(Self {
            rosters,
            keyring: database.load_keyring()?,
            loading: held.iter().filter(|(_, held)| held.load.is_some()).map(|(circle, _)| *circle).collect(),
            held,
            unsettled,
            store_missing: database.progress.missing,
            revoked: database.progress.revoked,
        })
    }

    pub fn loads(&self) -> impl Iterator<Item = (CircleId, &Held, &Load)> {
        self.loading.iter().filter_map(|circle| {
            let held = self.held.get(circle)?;
            Some((*circle, held, held.load.as_ref()?))
        })
    }

    /// Whether a circle is loading that can go on.
    pub fn is_loading(&self) -> bool {
        self.store_missing.is_none() && self.loads().any(|(_, _, load)| load.missing.is_none())
    }

    /// The keys that audiences are waiting for.
    pub fn missing_keys(&self) -> impl Iterator<Item = (Audience, Epoch)> {
        let circles = self.loads().filter_map(|(circle, _, load)| Some((circle.into(), load.missing?)));
        self.store_missing.map(|epoch| (Audience::Store, epoch)).into_iter().chain(circles)
    }

    /// Whether an epoch's parts can be decided: its key is here, or a reset has given it up.
    pub fn can_decide(&self, audience: Audience, epoch: Epoch) -> bool {
        self.keyring.get(audience, epoch).is_some() || self.is_void(audience, epoch)
    }

    pub fn is_void(&self, audience: Audience, epoch: Epoch) -> bool {
        self.rosters.epochs(audience).and_then(|epochs| epochs.get(epoch)).is_some_and(|record| record.void)
    }
}
