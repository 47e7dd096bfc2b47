//! A relay that is one of many.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use circlestore_protocol::message::Directions;
use circlestore_relay::{
    Config, Relay, RelayName, StartError, cluster_mirror::ClusterMirror,
    engine::mirror::MirrorError,
};
use tokio::{
    net::TcpListener,
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    ClusterStorage, Clustered, JoinClusterError, Peering, archive_reach,
    conversion::convert_when_ready,
    engine::OpenLogs,
    large_stores,
    mirroring::{self, Mirroring},
    sequencing::{ByLease, LeaseHolder, PeerServer},
    steering::Steering,
    tempo::RENEW_EVERY,
    upkeep::Upkeep,
};

/// A relay that cannot reach etcd stops anyway, and its lease lapses.
const LEAVE_WITHIN: Duration = Duration::from_secs(1);

/// A running relay of a cluster. Dropping it is like a crash; [`Self::shutdown`] is the gentle way.
pub struct ClusteredRelay {
    relay: Relay,
    logs: Arc<OpenLogs>,
    holder: Arc<LeaseHolder>,
    steering: Arc<Steering>,
    mirror_refusal: watch::Receiver<Option<MirrorError>>,
    tasks: JoinSet<()>,
}

impl ClusteredRelay {
    /// Starts a relay that keeps nothing on its own disk. It is ready once it can reach etcd.
    pub async fn start(
        mut config: Config,
        storage: &ClusterStorage,
        peering: &Peering,
    ) -> Result<Self, JoinClusterError> {
        let engine = Clustered::connect(storage).await?;
        if ![0, storage.etcd.len()].contains(&peering.etcd_zones.len()) {
            return Err(JoinClusterError::BadZones);
        }
        if let Some(url) = &peering.url {
            let name = name_in(url).ok_or_else(|| JoinClusterError::BadUrl(url.clone()))?;
            // Any name that is given rules out all others.
            if !config.names.is_empty() {
                config.names.push(name);
            }
        }
        let place = (config.mirror.place(&config.data)).map_err(StartError::from)?;
        let mirror_name = config.mirror.place.clone().unwrap_or_default();
        let tls = engine.logs.tls.clone();
        if tls.is_none() && !peering.peer_listen.ip().is_loopback() {
            return Err(JoinClusterError::Unprotected(peering.peer_listen));
        }
        let (port, bound) = listen(peering.peer_listen).await?;
        let address = match &peering.peer_advertise {
            Some(address) => address.clone(),
            None if bound.ip().is_unspecified() => {
                return Err(JoinClusterError::Unadvertised(bound));
            }
            None => bound.to_string(),
        };
        let logs = engine.logs.clone();
        logs.archive.take_least_share().await;
        let (open_stores, retention) = (config.limits.open_stores, config.limits.retention);
        let holder = Arc::new(LeaseHolder::new(
            address,
            logs.etcd.clone(),
            logs.metrics.clone(),
            peering.etcd_zones.clone(),
        ));
        let heeding_losses = engine.heed_losses();
        let steering = Arc::new(Steering {
            holder: holder.clone(),
            is_url_given: peering.url.is_some(),
        });
        let router = Arc::new(ByLease::new(steering.clone()));
        let relay = Relay::start_with(config, Arc::new(engine.clone()), router.clone()).await?;
        let (hub, renewing) = (relay.hub().clone(), holder.clone());
        logs.metrics.register(&hub);
        holder.describe(|profile| {
            profile.url = peering
                .url
                .clone()
                .or_else(|| own_url(&relay, &holder.address));
            profile.zone = peering.zone.clone();
        });

        let mut tasks = JoinSet::new();
        let server = PeerServer {
            tls: tls.clone(),
            hub: hub.clone(),
            holder: holder.clone(),
            visitors: relay.visitors().clone(),
        };
        tasks.spawn(server.run(port));
        tasks.spawn(heeding_losses);
        tasks.spawn(steering.clone().run(hub.clone(), relay.visitors().clone()));
        tasks.spawn(large_stores::keep_open(holder.clone(), hub.clone()));
        tasks.spawn(logs.clone().note_storage_for_files());
        tasks.spawn(engine.clone().keep_copying_restrictions());
        tasks.spawn(archive_reach::compare(logs.clone(), holder.clone()));
        tasks.spawn(share_connections(logs.clone(), holder.clone()));
        tasks.spawn(router.follow_peers(tls));
        let (sweeps, heads) = watch::channel(Default::default());
        tasks
            .spawn(Upkeep::new(logs.clone(), holder.clone(), hub.clone(), open_stores).run(sweeps));
        let (refuse_mirror, mirror_refusal) = watch::channel(None);
        match place.map(ClusterMirror::new) {
            None => tasks.spawn(mirroring::stay_out(engine, holder.clone())),
            Some(mirror) => {
                let mirroring = Mirroring {
                    mirror,
                    name: mirror_name,
                    engine,
                    holder: holder.clone(),
                    heads,
                    retention,
                };
                tasks.spawn(async move { drop(refuse_mirror.send(Some(mirroring.run().await))) })
            }
        };
        tasks.spawn(convert_when_ready(
            logs.clone(),
            holder.clone(),
            peering.convert_after,
        ));
        tasks.spawn(async move { renewing.hold(|| hub.alarms().into_keys().collect()).await });
        Ok(Self {
            relay,
            logs,
            holder,
            steering,
            mirror_refusal,
            tasks,
        })
    }

    /// The part that serves devices.
    pub fn relay(&self) -> &Relay {
        &self.relay
    }

    /// Ends if the relay turns out to be of no use, as etcd or PostgreSQL holds another format. It
    /// may have started before they could say so. Until they do, it reads and writes nothing there.
    /// The same goes for a mirror that is another cluster's.
    pub fn refusal(&self) -> impl Future<Output = JoinClusterError> + use<> {
        let (logs, mut mirror) = (self.logs.clone(), self.mirror_refusal.clone());
        let foreign_mirror = async move { mirror.wait_for(Option::is_some).await.ok()?.clone() };
        async move {
            tokio::select! {
                unknown = logs.unknown_format() => unknown.into(),
                Some(foreign) = foreign_mirror => StartError::from(foreign).into(),
            }
        }
    }

    /// Ends if PostgreSQL's primary, when it first answers, turns out to wait for no standby. Once etcd has been
    /// trimmed, saved writes would then be on one disk.
    pub fn lack_of_a_standby(&self) -> impl Future<Output = JoinClusterError> + use<> {
        let logs = self.logs.clone();
        async move {
            loop {
                match logs.archive.has_a_synchronous_standby().await {
                    Ok(true) => std::future::pending().await,
                    Ok(false) => return JoinClusterError::NoStandby,
                    Err(_) => sleep(4 * RENEW_EVERY).await,
                }
            }
        }
    }

    /// Hands its stores to other sequencers, answers what it has taken, sends its devices away a few at
    /// a time, and leaves.
    pub async fn shutdown(mut self) {
        self.holder.drain();
        // Every relay reads the roll when it renews.
        let roll = self.holder.roll_now();
        let slowest = roll.leases.keys().map(|it| roll.renews_every(it)).max();
        sleep(slowest.unwrap_or(RENEW_EVERY) + 2 * RENEW_EVERY).await;
        self.steering.drain(self.relay.visitors()).await;
        self.relay.shutdown().await;
        self.tasks.shutdown().await;
        let _ = timeout(LEAVE_WITHIN, self.holder.leave()).await;
    }
}

/// Keeps this relay to its share of PostgreSQL's connections, as relays come and go.
async fn share_connections(logs: Arc<OpenLogs>, holder: Arc<LeaseHolder>) {
    let (mut rolls, mut shared_among) = (holder.roll(), 0);
    while rolls.changed().await.is_ok() {
        let relays = rolls.borrow_and_update().leases.len();
        if relays != shared_among && logs.archive.share_among(relays).await.is_ok() {
            shared_among = relays;
        }
    }
}

/// The host and port of a URL that devices would follow directions to.
fn name_in(url: &str) -> Option<RelayName> {
    let (_, rest) = url
        .split_once("://")
        .filter(|_| Directions::may_name(url))?;
    rest.split(['/', '?']).next()?.parse().ok()
}

/// The URL by which a device would reach this relay with nothing in between.
fn own_url(relay: &Relay, advertised: &str) -> Option<String> {
    let (url, listening) = (relay.url(), relay.local_addr());
    if listening.ip().is_loopback() {
        return Some(url);
    }
    // A certificate names the machine as the other relays do.
    let ((scheme, _), (host, _)) = (url.split_once("://")?, advertised.rsplit_once(':')?);
    Some(format!("{scheme}://{host}:{}", listening.port())).filter(|it| Directions::may_name(it))
}

async fn listen(address: SocketAddr) -> Result<(TcpListener, SocketAddr), JoinClusterError> {
    let bind = async {
        let port = TcpListener::bind(address).await?;
        port.local_addr().map(|bound| (port, bound))
    };
    bind.await
        .map_err(|error| JoinClusterError::Listen(address, error))
}
