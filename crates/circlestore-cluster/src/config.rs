//! What an operator says when starting a relay in a cluster.

use std::{io, net::SocketAddr, path::PathBuf};

use crate::{UnknownFormat, fault::describe};

const ETCD_LIMIT_BYTES: u64 = 2 << 30;
const ETCD_RETENTION_MS: u64 = 60_000;

/// Where a cluster keeps its logs. It has no `Debug`, since a URL may hold a password.
#[derive(Clone)]
#[cfg_attr(feature = "clap", derive(clap::Args), command(next_help_heading = "Cluster", about = None, long_about = None))]
pub struct ClusterStorage {
    /// The members of the cluster's etcd
    #[cfg_attr(
        feature = "clap",
        arg(
            long,
            value_name = "URL,…",
            value_delimiter = ',',
            requires = "postgres"
        )
    )]
    pub etcd: Vec<String>,
    /// The cluster's PostgreSQL, with every node as a host
    #[cfg_attr(
        feature = "clap",
        arg(
            long,
            value_name = "URL",
            env = "CIRCLESTORE_POSTGRES",
            hide_env_values = true
        )
    )]
    pub postgres: Option<String>,
    /// The PEM certificate of PostgreSQL's authority, if that is not the cluster's; it admits no relay
    #[cfg_attr(
        feature = "clap",
        arg(long, value_name = "FILE", requires = "postgres")
    )]
    pub postgres_ca: Option<PathBuf>,
    /// The PEM certificate of the cluster's own authority; whoever it certifies is believed as a relay
    #[cfg_attr(feature = "clap", arg(long, value_name = "FILE", requires_all = ["cluster_cert", "cluster_key"]))]
    pub cluster_ca: Option<PathBuf>,
    /// A PEM certificate from that authority
    #[cfg_attr(
        feature = "clap",
        arg(long, value_name = "FILE", requires = "cluster_ca")
    )]
    pub cluster_cert: Option<PathBuf>,
    /// The certificate's PEM private key
    #[cfg_attr(
        feature = "clap",
        arg(long, value_name = "FILE", requires = "cluster_ca")
    )]
    pub cluster_key: Option<PathBuf>,
    /// Keep files in s3://BUCKET/PREFIX, or a folder that every relay shares, and not in PostgreSQL
    #[cfg_attr(
        feature = "clap",
        arg(long, value_name = "PLACE", requires = "postgres")
    )]
    pub files: Option<String>,
    /// Writes wait while etcd holds this much, or half of its own quota
    #[cfg_attr(feature = "clap", arg(long, value_name = "BYTES", default_value_t = ETCD_LIMIT_BYTES))]
    pub etcd_limit_bytes: u64,
    /// How long etcd keeps an entry after PostgreSQL has it on two disks
    #[cfg_attr(feature = "clap", arg(long, value_name = "MS", default_value_t = ETCD_RETENTION_MS))]
    pub etcd_retention_ms: u64,
}

impl ClusterStorage {
    /// Without TLS, and with the default bounds.
    pub fn new(etcd: Vec<String>, postgres: String) -> Self {
        Self {
            etcd,
            postgres: Some(postgres),
            postgres_ca: None,
            cluster_ca: None,
            cluster_cert: None,
            cluster_key: None,
            files: None,
            etcd_limit_bytes: ETCD_LIMIT_BYTES,
            etcd_retention_ms: ETCD_RETENTION_MS,
        }
    }

    /// Whether the operator asked for a cluster at all. Half of one is a mistake, and not an
    /// embedded relay.
    pub fn is_named(&self) -> bool {
        !self.etcd.is_empty() || self.postgres.is_some()
    }
}

/// How the other relays reach this one.
#[derive(Debug, Clone)]
#[cfg_attr(feature = "clap", derive(clap::Args), command(next_help_heading = "Cluster", about = None, long_about = None))]
pub struct Peering {
    /// The address for other relays; any but a loopback address needs --cluster-ca
    #[cfg_attr(feature = "clap", arg(long, value_name = "ADDR", default_value_t = Self::default().peer_listen))]
    pub peer_listen: SocketAddr,
    /// What other relays dial, if not that address; the certificate must name its host
    #[cfg_attr(feature = "clap", arg(long, value_name = "HOST:PORT"))]
    pub peer_advertise: Option<String>,
    /// What devices dial to reach this very relay, so that the others can send them here; by default only devices that
    /// dial the relays' own addresses are sent on, and none that come through a load balancer
    #[cfg_attr(feature = "clap", arg(long, value_name = "URL"))]
    pub url: Option<String>,
    /// The zone that this relay is in; each store is followed in several
    #[cfg_attr(feature = "clap", arg(long, value_name = "NAME"))]
    pub zone: Option<String>,
    /// The zone of each member in --etcd, so that stores are sequenced beside its leader
    #[cfg_attr(
        feature = "clap",
        arg(long, value_name = "NAME,…", value_delimiter = ',', requires = "zone")
    )]
    pub etcd_zones: Vec<String>,
    /// How long after the last earlier relay has stopped the logs are converted to this version's format; until
    /// then this version serves no device, and a relay can go back to its earlier version
    #[cfg_attr(feature = "clap", arg(long, value_name = "TIME", default_value = "5s", value_parser = humantime::parse_duration))]
    pub convert_after: std::time::Duration,
}

impl Default for Peering {
    fn default() -> Self {
        Self {
            peer_listen: ([127, 0, 0, 1], 0).into(),
            peer_advertise: None,
            url: None,
            zone: None,
            etcd_zones: Vec::new(),
            convert_after: std::time::Duration::from_secs(5),
        }
    }
}

/// Why a relay did not join its cluster.
#[derive(Debug, thiserror::Error)]
pub enum JoinClusterError {
    /// Either etcd or PostgreSQL was not named.
    #[error("a cluster needs both --etcd and --postgres, each with at least one host")]
    Incomplete,
    /// One of etcd's URLs is unusable.
    #[error("cannot use etcd at {0}: {1}; give https:// with --cluster-ca, and http:// without")]
    EtcdUrl(String, #[source] Box<etcd_client::Error>),
    /// PostgreSQL's URL does not parse.
    #[error(
        "cannot use --postgres: {}; write it as postgresql://USER:PASSWORD@HOST:PORT,HOST:PORT/DATABASE",
        describe(.0)
    )]
    PostgresUrl(#[source] tokio_postgres::Error),
    /// The authority for PostgreSQL is missing, unusable or unused.
    #[error(
        "cannot use TLS to PostgreSQL: {0}; give its authority's PEM certificate as --postgres-ca"
    )]
    PostgresTls(#[source] Box<dyn std::error::Error + Send + Sync>),
    /// The place for files is unusable.
    #[error("cannot use --files: {0}")]
    Files(#[source] Box<dyn std::error::Error + Send + Sync>),
    /// A certificate or a key is missing, unreadable or unusable.
    #[error(
        "cannot use the cluster's certificates: {0}; give the authority, a certificate and its key, all as PEM"
    )]
    Tls(#[source] Box<dyn std::error::Error + Send + Sync>),
    /// Relays believe each other, so the way between them must be authenticated.
    #[error(
        "anyone could pose as a relay at {0}; give --cluster-ca, --cluster-cert and --cluster-key"
    )]
    Unprotected(SocketAddr),
    /// Other relays cannot dial a wildcard.
    #[error("other relays cannot dial {0}; name this machine with --peer-advertise")]
    Unadvertised(SocketAddr),
    /// Devices would not follow directions to this URL.
    #[error("devices cannot be sent to {0}; give --url as wss://HOST[:PORT][/PATH]")]
    BadUrl(String),
    /// The zones do not match etcd's members.
    #[error("--etcd-zones must name one zone for each member in --etcd")]
    BadZones,
    /// The address for other relays cannot be used.
    #[error("cannot listen on {0}: {1}; choose another address with --peer-listen")]
    Listen(SocketAddr, #[source] io::Error),
    /// Nothing has a second copy of the archive.
    #[error(
        "PostgreSQL waits for no standby, so a lost disk or a failover loses saved writes; set synchronous_standby_names, \
         add --mirror PLACE, or accept that with --no-mirror"
    )]
    NoStandby,
    /// Another version wrote the logs.
    #[error(transparent)]
    Format(#[from] UnknownFormat),
    /// No store can be copied into a cluster that has this mark.
    #[error(
        "the cluster has format {0}, which is too old for these stores; upgrade its relays, and wait until they have converted it"
    )]
    NotConverted(i64),
    /// Nor can one be copied while the cluster's marks cannot be read and raised.
    #[error("cannot check the cluster's format: {0}")]
    Unmarked(#[source] circlestore_relay::engine::EngineError),
    /// What would stop any relay.
    #[error(transparent)]
    Relay(#[from] circlestore_relay::StartError),
}

impl JoinClusterError {
    /// The error's public name.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Incomplete
            | Self::Files(_)
            | Self::EtcdUrl(..)
            | Self::PostgresUrl(_)
            | Self::NoStandby
            | Self::BadUrl(_)
            | Self::BadZones
            | Self::Unadvertised(_) => "BadCluster",
            Self::Tls(_) | Self::PostgresTls(_) | Self::Unprotected(_) => "BadCertificate",
            Self::Listen(..) => "CannotListen",
            Self::Format(_) | Self::NotConverted(_) => "UnknownFormat",
            Self::Unmarked(_) => "CopyFailed",
            Self::Relay(error) => error.name(),
        }
    }
}
