//! What a device tells its app unasked: events, and the results of live queries.
//!
//! Both follow a commit, on a thread that committed and with no lock held, so a callback may use
//! the device.

mod listeners;
mod turn;
mod watch;

pub(crate) use self::{listeners::Listeners, watch::Watches};
pub use self::{
    listeners::Subscription,
    watch::{Watch, WatchPause},
};
