//! Which place is the cluster's mirror, and which relays can use it: one value in etcd.
//!
//! A relay that has no `--mirror`, or another one, or wrong keys, is not enrolled. So no store is left to it.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use circlestore_relay::{cluster_mirror::MirrorOwner, engine::EngineError};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use super::{Interruption, Shift};
use crate::{Clustered, etcd::Etcd, fault::Fault, placement::Address, sequencing::LeaseHolder};

const KEY: &str = "/circlestore/mirror";
const READ_EVERY: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Enrolment {
    /// It is lost with etcd, as the ends of the logs are.
    cluster: Option<u64>,
    place: u64,
    relays: BTreeSet<Address>,
}

impl Enrolment {
    pub async fn cluster_id(etcd: &Etcd) -> Result<u64, Fault> {
        let fresh = rand::random();
        etcd.change(KEY, |it: &mut Self| *it.cluster.get_or_insert(fresh))
            .await
    }

    /// Returns the enrolled relays. With `moves_the_mirror`, any that use another place are taken out.
    pub async fn enrol(
        etcd: &Etcd,
        holder: &LeaseHolder,
        owner: MirrorOwner,
        moves_the_mirror: bool,
    ) -> Result<BTreeSet<Address>, Interruption> {
        let enrol = |it: &mut Self| {
            if moves_the_mirror && std::mem::replace(&mut it.place, owner.place) != owner.place {
                it.relays.clear();
            }
            if (it.cluster, it.place) != (Some(owner.cluster), owner.place) {
                return Err(Interruption::Moved);
            }
            let roll = holder.roll();
            let leases = &roll.borrow().leases;
            // This keeps the set small. A relay that is taken out by mistake enrols again.
            if !it.relays.contains(&holder.address) && !leases.is_empty() {
                it.relays.retain(|relay| leases.contains_key(relay));
            }
            it.relays.insert(holder.address.clone());
            Ok(it.relays.clone())
        };
        etcd.change(KEY, enrol).await?
    }

    pub async fn withdraw(etcd: &Etcd, relay: &Address) -> Result<bool, Fault> {
        etcd.change(KEY, |it: &mut Self| it.relays.remove(relay))
            .await
    }
}

/// The names under which relays have found the present mirror. Each machine may mount it elsewhere.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct PlaceNames {
    place: u64,
    names: BTreeSet<String>,
}

impl PlaceNames {
    const KEY: &str = "/circlestore/mirror-names";

    pub async fn include(etcd: &Etcd, name: &str) -> Result<bool, Fault> {
        etcd.change(Self::KEY, |it: &mut Self| it.names.contains(name))
            .await
    }

    pub async fn add(etcd: &Etcd, owner: MirrorOwner, name: &str) -> Result<(), Fault> {
        let add = |it: &mut Self| {
            if std::mem::replace(&mut it.place, owner.place) != owner.place {
                it.names.clear();
            }
            it.names.insert(name.into());
        };
        etcd.change(Self::KEY, add).await
    }
}

impl Clustered {
    /// What relays were given as `--mirror`, for the place that is the cluster's mirror. etcd alone knows that.
    pub async fn names_of_the_mirror(&self) -> Result<BTreeSet<String>, EngineError> {
        let read = |it: &mut PlaceNames| it.names.clone();
        Ok(self.logs.etcd.change(PlaceNames::KEY, read).await?)
    }
}

impl Shift {
    /// Keeps this relay's part up to date.
    pub(super) async fn follow_enrolment(
        &self,
        owner: MirrorOwner,
    ) -> Result<Infallible, Interruption> {
        let (etcd, holder) = (&self.relay.engine.logs.etcd, &self.relay.holder);
        let mut roll = holder.roll();
        loop {
            let enrolled = Enrolment::enrol(etcd, holder, owner, false).await?;
            let read_at = Instant::now() + etcd.tempo.stretched(READ_EVERY).min(2 * READ_EVERY);
            while Instant::now() < read_at {
                let mut alive = enrolled.clone();
                alive.retain(|relay| roll.borrow().leases.contains_key(relay));
                if *self.sharers.borrow() != alive {
                    self.share_with(alive);
                }
                tokio::select! {
                    _ = roll.changed() => {}
                    () = sleep_until(read_at) => {}
                }
            }
        }
    }
}
