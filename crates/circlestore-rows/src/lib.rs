//! Schema rules, the fold and digests. This crate knows no key and no network.
//!
//! [`Rows`] keeps one device's tables in SQLite: the confirmed state, which is a pure function of
//! the log, with the device's own undecided writes on top. It has no thread, clock or randomness of
//! its own.
//!
//! - [`schema`] refuses any schema in which a reader could not check the rows it can read.
//! - `capture` runs the app's SQL in a sandbox, and turns its effect into a [`Draft`] of
//!   [`OpenedPart`]s.
//! - `fold` decides a [`FoldInput`], giving [`Verdicts`].
//! - `merge_rule` has all that a column's merge rule decides.
//! - `checkpoint` writes an audience's state as chunks ([`Export`]) and loads it again
//!   ([`Import`]).
//! - `existing` copies a plain SQLite database's rows into a new store.
//! - `dialect` makes every build of SQLite accept the same SQL and give the same results.
//! - `local` has the tables and search indexes that stay on one device.
//! - `rows` owns the state and the transaction, and lends each of these what it needs.
//! - `state` is what they all keep in SQLite.

mod archive;
mod capture;
mod checkpoint;
mod dialect;
mod entropy;
mod error;
mod existing;
mod fold;
mod identity;
mod key;
mod local;
mod merge_rule;
mod named_rows;
mod nesting;
mod order;
mod part;
mod quoted_names;
mod refusal;
mod rows;
pub mod schema;
mod settlement;
mod short_identities;
mod state;
mod sum;
mod unix_time;
mod value;
mod verdict;

pub use archive::{ArchiveStep, ArchivedRow, Offer};
pub use capture::archives::{
    ArchiveContent, ArchiveQuery, Archives, Batch, DueRows, NamedRow, TimeRange,
};
pub use capture::{
    Amounts, ChangedLater, ChangedRows, Comparison, Counterpart, DeletedKeys, EarlierForm,
    LeftKeys, LooseRow, LooseRows, LostChange, LostChanges, MadeFor, MigratedTables, Overlap,
    Prospect, PuttingBack, RepeatedChanges, Retrier, RetryTerms, Target,
};
pub use capture::{AppCounters, HandedWrite, Handing};
pub use capture::{
    ConflictResolver, Dependencies, Draft, EarlierEdits, FirstRows, GuardRules, InsertedRows,
    LateWrites, LogDescriber, LoggedChange, MissedWrites, Onto, RestorePlanner, RestoreStep,
    ResultSet, RowFilter, TableSet, Undeleting, UndoPlanner, UndoProgress, UndoStage,
};
pub use checkpoint::{ChunkSource, Export, Import, ImportMode, ImportStep, PublishedNumbers};
pub use entropy::Entropy;
pub use error::{Error, Result};
pub use existing::{CopiedDigest, CopyPlan, ExistingDatabase, RowBatch, RowCopy};
pub use fold::{
    Access, ArchiveRights, FoldInput, LaterWrites, NoRosters, RosterView, ShownRows, Tentative,
    Undo,
};
pub use identity::{Born, Identities, Identity, IdentityList, KeptIdentity};
pub use key::ReplacedParents;
pub use part::{
    Additions, AfterLoss, BadPart, Correction, Handover, Handovers, LossesSeen, MissingWrites,
    OpenedPart, PartConditions, Read, ReadThrough, Restored, RowChange, Undisputed, Undone,
    WritePurpose,
};
pub use refusal::{BadLocal, StatementRefusal};
pub use rows::{Rows, rows_read::RowsRead};
pub use settlement::{Acceptance, HandoverId, Settlement, Settling};
pub use state::conflicts::NewConflicts;
pub use state::deletions::archives::Archive;
pub use state::deletions::forgetting::Expired;
pub use state::feed::{
    Feed, FeedBatch, FeedChange, FeedColumn, FeedCursor, FeedKind, FeedPage, FeedTable,
};

pub use state::lost::Losses;

pub use state::originals::Originals;

pub use state::sequences::{MadeAt, Sequences};
pub use state::settled::Settled;
pub use value::Value;
pub use verdict::{Loss, LossDetail, Verdicts};
