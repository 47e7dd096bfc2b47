//! A device on a real machine: its folder, and the thread and sockets that drive its
//! [`crate::Syncer`].

mod audit;
mod blocking;
mod chunk_client;
mod commit_signal;
mod commit_watcher;
mod connector;
mod device;
mod driver;
mod erase;
mod export;
#[cfg(all(
    any(target_os = "linux", target_os = "android"),
    target_pointer_width = "64"
))]
#[allow(unsafe_code)]
mod file_locks;
/// Here an app must keep its own SQLite away from the databases that this library has open.
#[cfg(not(all(
    any(target_os = "linux", target_os = "android"),
    target_pointer_width = "64"
)))]
mod file_locks {
    pub(super) fn isolate(_database: &std::path::Path) {}
}
mod files;
mod flusher;
mod folder;
mod import;
mod layout;
mod link;
mod options;
mod proxy;
mod rekey;
mod retry_after;
mod salvage;
mod screen;

use self::{commit_signal::CommitSignal, folder::Folder};

pub use self::{
    device::Following,
    driver::Interrupt,
    import::CopyProgress,
    options::{Options, SystemEntropy},
};
