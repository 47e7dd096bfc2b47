//! Circlestore's relay. It orders, keeps and forwards entries, and has no way to open a sealed
//! part.
//!
//! ```text
//! connection ─▶ session ─▶ sequencer ─▶ engine          verify, admit, append on condition
//! connection ◀─ fan-out ◀─ log ◀─────── engine          follow, check, encode each record once
//! ```
//!
//! The [`Hub`] is all of that with no socket, clock or thread. [`Relay`] runs it on Tokio, and
//! `testing::Stepped` one deterministic step at a time. A cluster replaces the [`engine::Engine`]
//! and the [`sequencer::Router`].
//!
//! ```
//! use circlestore_relay::{Config, Relay};
//!
//! # #[tokio::main] async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let folder = tempfile::tempdir()?;
//! let relay = Relay::start(Config::new(folder.path(), "127.0.0.1:0".parse()?)).await?;
//! println!("devices connect to {}", relay.url());
//! relay.shutdown().await;
//! # Ok(()) }
//! ```

mod alarm;
mod checked;
mod checkpoints;
pub mod cluster_mirror;
mod context;
mod creation;
pub mod engine;
mod fanout;
mod host;
mod hub;
mod limits;
mod log;
mod metrics;
mod open_stores;
mod rates;
pub mod record;
mod routing;
mod scheduler;
pub mod sequencer;
mod server;
mod session;
mod sightings;
mod state;
mod store;
#[cfg(feature = "testing")]
pub mod testing;
mod transfer;
mod trimming;

pub use alarm::{Alarm, Unserved};
pub use creation::Creation;
pub use host::Host;
pub use hub::Hub;
pub use limits::Limits;
pub use server::{
    AllowCreate, BadRelayName, Config, Relay, RelayName, Renewable, StartError, Visit, Visitors,
};
pub use transfer::{
    TransferError, check_checkpoints, end_copying, fill_from_copy, is_partly_copied,
    is_within_a_copy, mark_as_restored, prepare_transfer, read_back, restore, transfer,
};
