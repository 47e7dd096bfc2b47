//! Syncing, as a state machine: messages come in through [`Syncer::handle`] and go out through
//! [`Syncer::poll`], and the time is passed in.
//!
//! The modules are in layers. Each calls only those below it in this table, and a test in `layering.rs` holds them to that.
//!
//! | module | what it does | what its steps take |
//! | --- | --- | --- |
//! | `driver` | the rules that every socket loop follows | the [`Syncer`] |
//! | `syncer` | holds the mode, runs the parts in order, and routes messages and signals | |
//! | `audit` | reads the log's history, on a connection of its own | |
//! | `recovery` | talks to a relay that has lost the end of its log | a `Replica` |
//! | `enrolment` | founds a store, joins one, or enrols a copy's new id | a `Replica` |
//! | `load` | catches up from checkpoints | a `Replica` |
//! | `send` | chooses what may go out of the outbox, seals it, and tracks it until it is saved | a `Replica` |
//! | `publish` | makes checkpoints, and vouches for those of others | a `Replica` |
//! | `handovers` | delivers the writes that the device hands over, and fetches those of others | a `Replica` |
//! | `retirer` | retires old rows, and checks other users' archives | a `Replica` |
//! | `files` | claims, uploads and fetches the app's files | the device |
//! | `connection` | the greeting, flow control, the cache of chunks, and resting while off screen | |
//! | `receive` | applies a roster change, a block or a `Welcome` | a `Batch` |
//! | `revocation` | ends a device that has been revoked | a `Batch` |
//! | `replica` | starts and commits transactions | |
//! | `losses` | follows a resume, and finds out which writes the log has lost | a `Batch` |
//! | `copies` | notices that the device has been copied, and takes a new id | a `Batch` |
//! | `writes` | checks and folds a write | a `Batch` |
//! | `audiences` | purges a circle, or takes an audience out of view to load it again | a `Batch` |
//! | `outcomes` | ends the outbox's items, each with what is known of it | a `Batch` |
//! | `batch`, `signal` | one transaction, and the news that it has for the parts above | |
//! | `state` | what is kept in memory of the database | |
//! | `session`, `upkeep` | how far the relay has sent the log; wiping and shrinking the file | |
//! | `inbound`, `body`, `scope`, `status` | what needs no state: verifying entries, and a few plain types | |
//!
//! A step that takes a `Batch` runs inside one transaction. One that takes a `Replica` may start transactions of its own. Neither
//! reaches the state of a part above it. News goes upwards as a return value or as a `Signal`, and only the syncer routes it.

mod audiences;
mod audit;
mod batch;
mod body;
mod connection;
mod copies;
mod driver;
mod enrolment;
mod files;
mod handovers;
mod inbound;
mod load;
mod losses;
mod outcomes;
mod publish;
mod receive;
mod recovery;
mod replica;
mod retirer;
mod revocation;
mod scope;
mod send;
mod session;
mod signal;
mod state;
mod status;
mod syncer;
mod upkeep;
mod writes;

#[cfg(feature = "native")]
pub(crate) use self::audit::sightings::SightingsQuery;
pub use self::{
    audit::{Audit, AuditAction, Log, LogEntry, LogQuery, Subject},
    connection::chunk_cache::ChunkFetch,
    driver::{
        itinerary::{Itinerary, KnownRelays},
        rotation::Rotation,
        rounds::SyncRounds,
    },
    status::SyncStatus,
    syncer::Syncer,
};
pub use crate::storage::CheckpointRules;
