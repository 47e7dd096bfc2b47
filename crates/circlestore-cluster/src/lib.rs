//! Circlestore's relays as a cluster. There is no consensus here: etcd decides the order, and the
//! rest is copies.
//!
//! ```text
//! any relay ──route──▶ the store's sequencer ──conditional append──▶ tail (etcd)
//! any relay ◀──────────────── watch ─────────────────────────────────┘ │ archiver
//! any relay ◀──────────────── older pages ──── archive (PostgreSQL) ◀──┘
//! ```
//!
//! Any relay can serve any store, but devices are sent to the few on which their store is placed.
//!
//! [`Clustered`] is the engine, and [`ClusteredRelay`] a relay that runs on it and shares the
//! sequencing with others.
//!
//! ```no_run
//! use circlestore_cluster::{ClusteredRelay, Peering, ClusterStorage};
//! use circlestore_relay::Config;
//!
//! # #[tokio::main] async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let storage = ClusterStorage::new(vec!["http://127.0.0.1:2379".into()], "postgresql://relay@127.0.0.1/logs".into());
//! let config = Config::new("unused", "127.0.0.1:7420".parse()?);
//! let relay = ClusteredRelay::start(config, &storage, &Peering::default()).await?;
//! relay.shutdown().await;
//! # Ok(()) }
//! ```

mod archive;
mod archive_reach;
mod config;
mod conversion;
mod engine;
mod etcd;
mod fault;
mod format;
mod large_stores;
mod metrics;
mod mirroring;
mod placement;
mod relay;
mod replicas;
mod sequencing;
mod shard;
mod steering;
mod tail;
mod tempo;
mod tls;
mod upkeep;
mod whereabouts;

pub use archive::connection::postgres_settings;
pub use config::{ClusterStorage, JoinClusterError, Peering};
pub use engine::Clustered;
pub use format::UnknownFormat;
pub use relay::ClusteredRelay;
pub use whereabouts::Whereabouts;
