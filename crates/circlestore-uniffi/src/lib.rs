//! A device for Kotlin, Swift and Python. UniFFI generates their side from this crate, and
//! `sdk/<language>` adds only what makes it idiomatic there: native SQL values, scoped transactions
//! and streams.
//!
//! Every call is a future that the app's own event loop polls, so there is no runtime here. Nothing
//! calls back into the app either: events and live queries are pulled, so app code never runs under
//! the device's lock.

mod archives;
mod calls;
mod device;
mod error;
mod events;
mod feed;
mod files;
mod gate;
mod opening;
mod records;
mod shared;
mod sign_in;
mod transaction;
mod watch;
mod worker;

pub use device::Core;
pub use error::CirclestoreError;
pub use shared::SharedDevice;
pub use transaction::CoreTransaction;
pub use watch::CoreWatch;

uniffi::setup_scaffolding!();
