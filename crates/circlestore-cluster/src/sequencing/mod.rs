//! Choosing each store's sequencer, and forwarding to it.
//!
//! All of this is for speed and availability. Safety rests on the append's condition alone: a
//! sequencer that has been deposed or paused finds that the head has moved, and acknowledges
//! nothing.

mod lease;
mod link;
mod roll;
mod route;

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use circlestore_protocol::StoreId;
use circlestore_relay::engine::MARK;
use circlestore_relay::sequencer::{Router, Sequencer};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio_rustls::TlsConnector;

use self::route::SequencerRoute;
pub(crate) use self::{
    lease::{LeaseHolder, RENEW_EVERY},
    link::serve_peers,
};

/// Sends each store's requests to the relay that the leases name.
pub(crate) struct ByLease {
    holder: Arc<LeaseHolder>,
    tls: Option<TlsConnector>,
    routes: Mutex<BTreeMap<StoreId, Weak<SequencerRoute>>>,
    /// A session opens a store, but its route must not run among the sessions.
    upkeep: Handle,
}

impl ByLease {
    pub fn new(holder: Arc<LeaseHolder>, tls: Option<TlsConnector>) -> Self {
        Self {
            holder,
            tls,
            routes: Mutex::default(),
            upkeep: Handle::current(),
        }
    }
}

impl Router for ByLease {
    fn route(&self, store: StoreId, local: Arc<dyn Sequencer>) -> Arc<dyn Sequencer> {
        let _threads = self.upkeep.enter();
        let route = Arc::new(SequencerRoute::start(
            store,
            local,
            self.holder.clone(),
            self.tls.clone(),
        ));
        let mut routes = self.routes.lock();
        routes.retain(|_, route| route.strong_count() > 0);
        routes.insert(store, Arc::downgrade(&route));
        route
    }

    /// No store is served until the cluster has been converted, since earlier relays could not read what this one writes.
    fn is_in_touch(&self, store: StoreId) -> bool {
        let route = self.routes.lock().get(&store).and_then(Weak::upgrade);
        self.holder.log_format() == MARK
            && self.holder.is_in_touch()
            && !route.is_some_and(|route| route.is_cut_off())
    }
}
