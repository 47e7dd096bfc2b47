//! A relay on Tokio: one port for WebSocket, chunks, health and metrics.

mod capacity;
mod config;
mod http;
mod intake;
mod lateness;
mod listener;
mod mirroring;
mod names;
mod pieces;
mod places;
mod reading_back;
mod renewable;
mod restricting;
mod socket;
mod stopping;
mod tokio_host;
mod visitors;

use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

pub use self::{
    config::{AllowCreate, Config},
    names::{BadRelayName, RelayName},
    renewable::Renewable,
    visitors::{Visit, Visitors},
};
use self::{
    listener::Listener,
    tokio_host::{SessionThreads, TokioHost},
};
use crate::{
    Host, Hub,
    engine::{
        Embedded, Engine, OpenError,
        mirror::{Certainty, MirrorError, Mirrored},
    },
    sequencer::{Alone, Router},
};

/// How long a relay that is shutting down waits for its devices to take their last messages.
const DRAIN: Duration = Duration::from_secs(5);

/// How long a relay waits for one that was just killed to let go of the folder.
const HANDOVER: Duration = Duration::from_secs(2);

/// Why a relay did not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// Its folder cannot be used.
    #[error(transparent)]
    Data(#[from] OpenError),
    /// Its mirror cannot be used.
    #[error(transparent)]
    Mirror(#[from] MirrorError),
    /// Its address cannot be used.
    #[error("cannot listen on {0}: {1}; choose another address with --listen")]
    Listen(SocketAddr, #[source] io::Error),
    /// The certificate or its key is missing, unreadable or unusable.
    #[error("cannot serve TLS: {0}; give a certificate chain and its key, both as PEM")]
    Tls(#[source] Box<dyn std::error::Error + Send + Sync>),
    /// The file with the token for creating stores is unreadable or empty.
    #[error("cannot read a token from {0}: {1}")]
    Token(PathBuf, #[source] io::Error),
}

impl StartError {
    /// The error's public name.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Data(error) => error.name(),
            Self::Mirror(error) => error.name(),
            Self::Listen(..) => "CannotListen",
            Self::Tls(_) => "BadCertificate",
            Self::Token(..) => "BadTokenFile",
        }
    }
}

/// A running relay. Dropping it cuts every connection at once; [`Self::shutdown`] is the gentle
/// way.
pub struct Relay {
    hub: Arc<Hub>,
    visitors: Arc<Visitors>,
    host: Arc<TokioHost>,
    address: SocketAddr,
    is_tls: bool,
    serving: tokio_util::task::TaskTracker,
    closing: tokio_util::sync::CancellationToken,
    embedded: Option<Embedded>,
    mirrored: Option<Mirrored>,
    _threads: SessionThreads,
}

impl Relay {
    /// Starts a relay that keeps its stores in `config.data`, and in its mirror if it has one.
    pub async fn start(config: Config) -> Result<Self, StartError> {
        config.mirror.check_is_mounted(&config.data)?;
        let place = config.mirror.place(&config.data)?;
        let mut embedded = open_when_free(&config.data).await?;
        if embedded.is_moving()? {
            return Err(OpenError::Moving(config.data).into());
        }
        // Every write would wait for restrictions that cannot be read.
        let unusable = |error| OpenError::Unusable(config.data.clone(), error);
        embedded.restrictions().await.map_err(unusable)?;
        if config.mirror.is_named() {
            // Opening or leaving a mirror stops any other relay that has it, so mistakes are looked for first.
            config.tls().and(config.creation())?;
        }
        stopping::stop_if_copied(&embedded, &config).await?;
        embedded.cease_to_be_a_backup();
        if let Some(id) = &config.mirror.leave {
            embedded = mirroring::leave(embedded, id, place.as_ref(), config.nothing_lost).await?;
        }
        if let Some(place) = place {
            let certainty = place
                .check_is_meant(&embedded, config.is_for_real_users())
                .await?;
            let mirrored =
                mirroring::open(embedded, place, mirroring::settings(&config.mirror)).await?;
            if let Some(id) = &config.mirror.leave {
                mirrored.close_unless_it_has_left(id).await?;
            }
            return Self::serve_mirror(config, mirrored, certainty).await;
        }
        embedded.require_no_mirror()?;
        let mut relay =
            Self::start_with(config, Arc::new(embedded.clone()), Arc::new(Alone)).await?;
        relay.embedded = Some(embedded);
        Ok(relay)
    }

    /// Starts a relay on a mirror that is open, and closes that when it shuts down or fails to start.
    pub async fn start_mirrored(config: Config, mirrored: Mirrored) -> Result<Self, StartError> {
        Self::serve_mirror(config, mirrored, Certainty::Known).await
    }

    async fn serve_mirror(
        config: Config,
        mirrored: Mirrored,
        certainty: Certainty,
    ) -> Result<Self, StartError> {
        match Self::serve(
            config,
            Arc::new(mirrored.clone()),
            Arc::new(Alone),
            certainty,
        )
        .await
        {
            Ok(mut relay) => {
                mirroring::register_metrics(&mirrored, &relay.hub);
                relay.mirrored = Some(mirrored);
                Ok(relay)
            }
            Err(error) => {
                mirrored.close().await;
                Err(error)
            }
        }
    }

    /// Starts a relay on any engine. It uses neither `config.data` nor `config.mirror`.
    pub async fn start_with(
        config: Config,
        engine: Arc<dyn Engine>,
        router: Arc<dyn Router>,
    ) -> Result<Self, StartError> {
        Self::serve(config, engine, router, Certainty::Known).await
    }

    async fn serve(
        config: Config,
        engine: Arc<dyn Engine>,
        router: Arc<dyn Router>,
        certainty: Certainty,
    ) -> Result<Self, StartError> {
        let (tls, creation) = (config.tls()?, config.creation()?);
        let cannot_listen = |error| StartError::Listen(config.listen, error);
        let (host, _threads) = TokioHost::new().map_err(cannot_listen)?;
        let (port, address) =
            listener::bind(config.listen, &host.sessions).map_err(cannot_listen)?;
        let host = Arc::new(host);
        let hub = Hub::new(engine, router, host.clone(), config.limits, creation);
        if certainty == Certainty::Assumed {
            hub.stores().doubt_the_engine();
        }
        if let Some(url) = config.chunk_cache_url {
            hub.context()
                .chunk_cache_url()
                .get_or_init(|| url.as_str().trim_end_matches('/').into());
        }
        host.spawn(Box::pin(restricting::follow_restrictions(hub.clone())));
        host.spawn(Box::pin(reading_back::read_files_back(hub.clone())));
        let is_tls = tls.current().acceptor.is_some();
        let listener = Listener::new(hub.clone(), host.clone(), tls);
        let (serving, closing) = (listener.serving.clone(), listener.closing.clone());
        let visitors = listener.visitors.clone();
        host.run_among_sessions(listener.accept(port));
        tracing::info!(%address, tls = is_tls, "listening");
        Ok(Self {
            hub,
            visitors,
            host,
            address,
            is_tls,
            serving,
            closing,
            embedded: None,
            mirrored: None,
            _threads,
        })
    }

    /// The address that it listens on, with the port that it was given if it asked for 0.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// What a device on this machine connects to.
    pub fn url(&self) -> String {
        format!(
            "{}://{}",
            if self.is_tls { "wss" } else { "ws" },
            self.address
        )
    }

    /// Its core.
    pub fn hub(&self) -> &Arc<Hub> {
        &self.hub
    }

    /// Its connections.
    pub fn visitors(&self) -> &Arc<Visitors> {
        &self.visitors
    }

    /// Ends if the relay can serve no more, because another has taken its mirror, or that is the wrong one.
    pub fn failure(&self) -> impl Future<Output = MirrorError> + use<> {
        let mirrored = self.mirrored.clone();
        let is_wrong = self.hub.stores().engine_proves_wrong();
        async move {
            match mirrored {
                Some(mirrored) => tokio::select! {
                    failure = mirrored.failure() => failure,
                    () = is_wrong => MirrorError::NotCreated(mirrored.place().name()),
                },
                None => std::future::pending().await,
            }
        }
    }

    /// Answers the requests that it has taken, sends its devices elsewhere, and releases its port
    /// and its folder.
    pub async fn shutdown(self) {
        self.hub.drain();
        self.closing.cancel();
        self.serving.close();
        let _ = tokio::time::timeout(DRAIN, self.serving.wait()).await;
        self.host.stop();
        self.host.stopped().await;
        if let Some(embedded) = &self.embedded {
            embedded.close().await;
        }
        if let Some(mirrored) = &self.mirrored {
            mirrored.close().await;
        }
        tracing::info!(address = %self.address, "stopped");
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.host.stop();
    }
}

async fn open_when_free(folder: &Path) -> Result<Embedded, OpenError> {
    let started = std::time::Instant::now();
    loop {
        match Embedded::open_any(folder) {
            Err(OpenError::InUse(_)) if started.elapsed() < HANDOVER => {
                tokio::time::sleep(HANDOVER / 100).await
            }
            outcome => return outcome,
        }
    }
}
