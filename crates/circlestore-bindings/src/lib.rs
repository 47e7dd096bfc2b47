//! A [`circlestore::Device`] in plain data, so that a binding for another language only has to
//! carry values across.
//!
//! A [`Command`] goes into an [`AppSession`], and a [`Reply`] or a [`Failure`] comes out. Whatever
//! the device says unasked is a [`Notice`]. Ids are text, and all of it has one JSON form.
//!
//! The host chooses how the device syncs: `Native` uses the library's own thread and sockets, and a
//! [`Follower`] tells a host with no threads, such as a browser, what to do with its socket and its
//! timer.

mod archives;
mod audit;
mod auditor;
mod awaited;
mod command;
mod diagnostics;
mod failure;
mod feed;
mod files;
mod follower;
#[cfg(feature = "native")]
mod json_device;
#[cfg(feature = "native")]
mod native;
mod notice;
mod opening;
#[cfg(feature = "native")]
mod presence;
mod reply;
mod session;
mod sign_in;
mod value;
mod waiters;

pub use archives::{ArchiveRequest, ArchiveStep, Retired};
pub use audit::{Log, LogEntry, LogRequest, LoggedChange};
pub use auditor::Auditor;
pub use command::Command;
pub use diagnostics::{Diagnostics, LogLevel};
pub use failure::Failure;
pub use feed::{FeedBatch, FeedChange, FeedColumn, FeedPage, FeedTable};
pub use files::{FileCommand, FilePart, FileStatus};
pub use follower::{Follower, HostAction};
#[cfg(feature = "native")]
pub use json_device::JsonDevice;
#[cfg(feature = "native")]
pub use native::{Native, spawn_device_thread};
pub use notice::{Connection, Notice, Tell};
pub use opening::{DeviceOrigin, OpenRequest};
pub use reply::{
    Answer, AudienceStatus, Identity, Invitation, OutboxItem, Reply, Rows, Status, Undone,
    UserDevice,
};
pub use session::AppSession;
pub use sign_in::{SignIn, SignInStep};
