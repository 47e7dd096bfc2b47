//! Choosing each store's sequencer, and forwarding to it.
//!
//! All of this is for speed and availability. Safety rests on the append's condition alone: a
//! sequencer that has been deposed or paused finds that the head has moved, and acknowledges
//! nothing.

mod lease;
mod link;
mod peers;
mod readiness;
mod route;
mod serving;
mod wire;

use std::sync::Arc;

use circlestore_protocol::{
    StoreId,
    message::{Directions, Inquiry},
};
use circlestore_relay::engine::MARK;
use circlestore_relay::sequencer::{Router, Sequencer};
use futures_util::future::BoxFuture;
use tokio::{runtime::Handle, sync::watch};

pub(crate) use self::{
    lease::{LeaseHolder, has_leases, read_roll},
    link::ask_for_census,
    readiness::Readiness,
    serving::PeerServer,
};
use self::{peers::Peers, route::SequencerRoute};
use crate::{placement::HOMES, shard::Shard, steering::Steering, tls::ClusterTls};

/// Sends each store's requests to the relay that the leases name.
pub(crate) struct ByLease {
    holder: Arc<LeaseHolder>,
    steering: Arc<Steering>,
    peers: watch::Sender<Peers>,
    /// Changes only when some store may have lost its way to its sequencer. Every open store waits on it.
    trouble: watch::Sender<()>,
    /// A session opens a store, but its route must not run among the sessions.
    upkeep: Handle,
}

impl ByLease {
    pub fn new(steering: Arc<Steering>) -> Self {
        Self {
            holder: steering.holder.clone(),
            steering,
            trouble: watch::Sender::default(),
            peers: watch::Sender::default(),
            upkeep: Handle::current(),
        }
    }

    /// Keeps the links to the other relays, for ever.
    pub async fn follow_peers(self: Arc<Self>, tls: ClusterTls) {
        peers::follow_peers(&self.holder, tls, &self.peers, &self.trouble).await;
    }
}

impl Router for ByLease {
    fn route(&self, store: StoreId, local: Arc<dyn Sequencer>) -> Arc<dyn Sequencer> {
        let _threads = self.upkeep.enter();
        let (holder, peers) = (self.holder.clone(), self.peers.subscribe());
        Arc::new(SequencerRoute::start(store, local, holder, peers))
    }

    /// No store is served until the cluster has been converted, since earlier relays could not read what this one writes.
    fn is_in_touch(&self, store: StoreId) -> bool {
        self.holder.log_format() == MARK
            && self.holder.is_in_touch()
            && !self.holder.is_cut_off_from_archive()
            && !self.peers.borrow().is_cut_off(store)
    }

    fn is_ready(&self) -> bool {
        !self.holder.is_cut_off_from_archive() && !self.holder.is_draining()
    }

    fn is_home_of(&self, store: StoreId) -> bool {
        (self.holder.placement_now()).ranks(&self.holder.address, Shard::of(store), HOMES)
    }

    fn directions(
        &self,
        inquiry: Inquiry,
        fellows: usize,
        has_dialled: &dyn Fn(&str) -> bool,
    ) -> Option<Directions> {
        self.steering.directions(inquiry, fellows, has_dialled)
    }

    fn until_out_of_touch(&self, store: StoreId) -> BoxFuture<'_, ()> {
        let mut trouble = self.trouble.subscribe();
        Box::pin(async move { while self.is_in_touch(store) && trouble.changed().await.is_ok() {} })
    }
}
