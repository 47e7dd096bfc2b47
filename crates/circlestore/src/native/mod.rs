//! A device on a real machine: its folder, and the thread and sockets that drive its
//! [`crate::Syncer`].

mod archives;
mod audit;
mod blocking;
mod checksums;
mod chunk_client;
mod commit_pipe;
mod commit_signal;
mod commit_watcher;
mod connector;
mod device;
mod driver;
mod erase;
mod export;
#[allow(unsafe_code)]
mod file_locks;
mod file_transfers;
mod files;
mod flusher;
mod folder;
mod import;
mod layout;
mod link;
mod mending;
mod options;
mod proxy;
mod readers;
mod rekey;
mod retry_after;
mod salvage;
mod screen;
mod sign_in;
mod spare_room;
mod tenancy;

use self::{commit_signal::CommitSignal, folder::Folder};

pub use self::{
    device::Following,
    driver::Interrupt,
    file_locks::locking_descriptors,
    file_transfers::write_whole,
    files::connect,
    import::CopyProgress,
    options::{Options, SystemEntropy},
    sign_in::fetch,
};
