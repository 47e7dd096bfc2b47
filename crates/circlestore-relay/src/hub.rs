//! A relay without its sockets: the open stores, and the sessions on them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use circlestore_protocol::StoreId;
use futures_util::{Sink, Stream};
use prometheus_client::registry::Metric;

use crate::{
    Alarm, Creation, Host, Limits, Unserved,
    context::RelayContext,
    engine::Engine,
    fanout::Line,
    metrics::Counted,
    open_stores::{OpenStores, close_idle_stores},
    sequencer::{Router, Sequencer},
    session::{self, Caller},
    store::Store,
    trimming::trim_stores,
};

const READY_WITHIN: Duration = Duration::from_secs(2);

/// The core of a relay. It reaches the world only through its [`Engine`], its [`Host`] and the
/// connections that it is given, and never depends on the order of a hash table.
pub struct Hub {
    context: Arc<RelayContext>,
    stores: Arc<OpenStores>,
}

impl Hub {
    /// A relay with no store open yet.
    pub fn new(
        engine: Arc<dyn Engine>,
        router: Arc<dyn Router>,
        host: Arc<dyn Host>,
        limits: Limits,
        creation: Creation,
    ) -> Arc<Self> {
        let context = Arc::new(RelayContext::new(engine, router, host.clone(), limits));
        let stores = Arc::new(OpenStores::new(context.clone(), creation));
        let hub = Arc::new(Self { context, stores });
        host.spawn(Box::pin(close_idle_stores(
            Arc::downgrade(&hub.stores),
            host.clone(),
        )));
        host.spawn(Box::pin(trim_stores(
            Arc::downgrade(&hub.stores),
            host.clone(),
            hub.context.limits().trim_round(),
        )));
        hub
    }

    pub(crate) fn context(&self) -> &Arc<RelayContext> {
        &self.context
    }

    pub(crate) fn stores(&self) -> &Arc<OpenStores> {
        &self.stores
    }

    /// Serves one connection, given as its binary messages, until either side ends it. Then it
    /// drops both.
    ///
    /// `is_own_url` says whether a device that dialled a URL meant this relay.
    pub async fn serve(
        &self,
        is_own_url: impl FnOnce(&str) -> bool,
        incoming: impl Stream<Item = Bytes> + Unpin,
        outgoing: impl Sink<Bytes> + Unpin + Send + 'static,
    ) {
        self.serve_noting(
            &Caller::new(),
            is_own_url,
            incoming,
            Arc::new(parking_lot::Mutex::new(outgoing)),
        )
        .await;
    }

    /// The same, and sets `caller` before it reads a second message.
    ///
    /// Returns the first message, unless a live device sent it. The connection's buffers share its memory, so
    /// it is to be kept, with its place among the large messages, until they have gone.
    pub(crate) async fn serve_noting(
        &self,
        caller: &Caller,
        is_own_url: impl FnOnce(&str) -> bool,
        incoming: impl Stream<Item = Bytes> + Unpin,
        line: Arc<dyn Line>,
    ) -> Bytes {
        let _counted = Counted::new(&self.context.metrics().connections);
        session::serve(&self.stores, caller, is_own_url, incoming, line).await
    }

    /// This relay's own sequencer for a store, for requests that other relays forward. Holding it
    /// keeps the store open.
    pub async fn local_sequencer(&self, store: StoreId) -> Result<Arc<dyn Sequencer>, Unserved> {
        Ok(self.stores.open(store).await?)
    }

    /// Whether it is not draining, and its engine answers.
    pub async fn is_ready(&self) -> bool {
        let head = self
            .context
            .host()
            .within(READY_WITHIN, self.context.engine().head(StoreId::default()));
        !self.context.is_draining()
            && self.context.router().is_ready()
            && matches!(head.await, Some(Ok(_)))
    }

    /// The stores that it has stopped, and why.
    pub fn alarms(&self) -> BTreeMap<StoreId, Alarm> {
        self.context.alarms()
    }

    /// How many devices and unused codes each open store has.
    pub fn enrolled_devices(&self) -> Vec<(StoreId, usize)> {
        let count = |it: Arc<Store>| {
            (
                it.log.id(),
                it.log.view().state.rosters().store().recipient_count(),
            )
        };
        self.stores.all_opened().into_iter().map(count).collect()
    }

    /// Its metrics, in the OpenMetrics text format that Prometheus reads.
    pub fn metrics(&self) -> String {
        self.context.metrics().render()
    }

    /// Adds a metric of an engine or a router, whose name gets the prefix `circlestore_`.
    pub fn register_metric(&self, name: &str, help: &str, metric: impl Metric) {
        self.context.metrics().register(name, help, metric);
    }

    /// Has every session answer the requests that it has taken, and send its device elsewhere.
    pub fn drain(&self) {
        self.context.start_draining();
        self.stores.dismiss();
    }
}
