//! The app's side: its SQL, run in a sandbox, and the write that its changes add up to.

mod accepting;
mod actions;
pub(crate) mod archives;
mod arrivals;
pub(crate) mod authorizer;
mod cascades;

mod counters;
mod defaults;
mod deferring;
mod departures;
pub(crate) mod dependencies;
pub(crate) mod draft;
mod earlier_forms;
mod functions;
mod guard;
mod held_identities;
mod history;
mod into_circles;
mod key_updates;
pub(crate) mod late_writes;
mod later_writes;
mod loose_rows;
mod lost_changes;
mod meaning;
mod missed_writes;
pub(crate) mod moving;
pub(crate) mod new_keys;
mod other_rows;
mod parents;
pub(crate) mod plain_copy;
pub(crate) mod reads;
pub(crate) mod recorder;
mod renumbering;
mod repeated_changes;
mod retried_keys;

mod restore;
mod retrying;
mod sandbox;
pub(crate) mod splitting;
pub(crate) mod sql;
mod stranded;
mod undeleting;

pub use accepting::{HandedWrite, Handing};
pub use counters::AppCounters;
pub use dependencies::{Dependencies, InsertedRows};
pub use draft::Draft;
pub use earlier_forms::{EarlierForm, MigratedTables};
pub use guard::GuardRules;
pub use history::LogDescriber;
pub use late_writes::{EarlierEdits, LateWrites};
pub use later_writes::{ChangedLater, Target};
pub use loose_rows::{ChangedRows, LooseRow, LooseRows};
pub use lost_changes::{
    Amounts, Comparison, Counterpart, DeletedKeys, LostChange, LostChanges, Prospect, PuttingBack,
};
pub use missed_writes::MissedWrites;
pub use parents::RestorePlanner;
pub use repeated_changes::{LeftKeys, Overlap, RepeatedChanges};
pub use restore::ConflictResolver;
pub use retrying::{MadeFor, Retrier, RetryTerms};
pub use undeleting::{UndoPlanner, UndoProgress, UndoStage};

pub use history::{LoggedChange, RowFilter};
pub use parents::RestoreStep;
pub use reads::TableSet;
pub(crate) use sandbox::Sandbox;
pub use splitting::FirstRows;
pub use sql::ResultSet;

pub use other_rows::Onto;
pub use undeleting::Undeleting;
