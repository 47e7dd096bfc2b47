//! A SQL database that a group shares across its devices, with rows that only a circle's members
//! can read.
//!
//! A [`Device`] is a full local copy. Reads and writes never wait for the network: a write is
//! durable on the device when it returns, and syncing then saves it on a relay and brings back its
//! verdict.
//!
//! ```no_run
//! use circlestore::{Device, NewStore, Options};
//!
//! let store = NewStore {
//!     relays: vec!["wss://relay.example".into()],
//!     schema: "CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles,
//!                                 id TEXT NOT NULL DEFAULT (uuid7()), body TEXT, PRIMARY KEY (circle, id))".into(),
//!     user: "Ada".into(),
//!     token: None,
//! };
//! let device = Device::create("ada".as_ref(), &store, Options::default())?;
//! let _following = device.follow();
//!
//! let team = device.create_circle("Care team")?;
//! device.execute("INSERT INTO note (circle, body) VALUES (?, ?)", &[team.to_string().into(), "Slept well".into()])?;
//! # Ok::<(), circlestore::Error>(())
//! ```
//!
//! The sync logic is the [`Syncer`], which has no socket, clock or thread of its own.
//! [`Device::sync`] and [`Device::follow`] drive it over WebSockets, and a simulation drives the
//! same code.

mod api;
#[cfg(feature = "encryption")]
pub mod encryption;
mod entropy;
mod error;
mod event;
#[cfg(test)]
mod layering;
mod milestone;
#[cfg(feature = "native")]
mod native;
mod sign_in_error;
mod states;
mod storage;
mod sync;

pub use api::archives::{
    ArchiveJob, ArchiveProgress, ArchiveReading, ArchiveRestore, JobStep, Retired, RetiredRows,
    Retiring,
};
pub use api::confirming::Confirmation;
pub use api::destruction::Allow;
pub use api::device::Device;
pub use api::enrolment::{ExpectedCode, NewStore};
pub use api::feed::FeedQuery;
pub use api::files::{FileDraft, FileFetch, FileStatus};
pub use api::live::{Subscription, Watch, WatchPause};
pub use api::membership::{DraftCode, Invitation};
pub use api::open_transaction::OpenTransaction;
pub use api::receipt::{Receipt, Ticket};
pub use api::rehearsal::SchemaHead;
pub use api::repairs::Undone;
pub use api::sign_in;
pub use api::staff;
pub use api::status::{AudienceStatus, Status};
pub use api::transaction::{Committed, FullRebase, Transaction};
pub use circlestore_protocol::file::{BadFileReference, FileReference};
pub use circlestore_protocol::{
    Audience, CircleId, Code, CodeKind, DeviceId, Epoch, Pass, Position, Sighting, StoreId, UserId,
    WriteId,
};
#[doc(hidden)]
pub use circlestore_rows::RowsRead;
pub use circlestore_rows::{
    AppCounters, Entropy, FeedBatch, FeedChange, FeedColumn, FeedCursor, FeedKind, FeedPage,
    FeedTable, LoggedChange, NamedRow, NewConflicts, Onto, ResultSet, TimeRange, Value, schema,
};
#[cfg(feature = "encryption")]
pub use encryption::FolderKey;
pub use error::{Error, FileError, KeyProblem, Result, Tampering};
pub use event::{Event, UserDevice};
pub use milestone::{AwaitedItem, Milestone};
#[cfg(feature = "native")]
#[doc(hidden)]
pub use native::fetch as fetch_for_sign_in;
#[cfg(feature = "native")]
pub use native::{
    CopyProgress, Following, Interrupt, Options, SystemEntropy, connect as connect_to_plain_file,
    locking_descriptors, write_whole,
};
pub use states::{AudienceState, ItemState, OutboxItem};
pub use storage::{
    AppendOnlyFiles, CommitCount, DatabaseFiles, FileCopy, FileMerge, MergeNeed, Storage,
    database_name, database_number, open_database, prepare_new_database,
};
pub use sync::{
    Audit, AuditAction, CheckpointRules, ChunkFetch, Log, LogEntry, LogQuery, Rotation, Subject,
    SyncRounds, SyncStatus, Syncer,
};
#[doc(hidden)]
pub use sync::{Itinerary, KnownRelays};
