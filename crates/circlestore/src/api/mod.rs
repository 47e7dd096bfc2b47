//! What an app calls: the [`crate::Device`], its transactions, membership changes, status and live
//! queries.

mod administration;
mod app_schema;
pub(crate) mod archives;
pub(crate) mod confirming;
pub(crate) mod destruction;
pub(crate) mod device;
pub(crate) mod enrolment;
pub(crate) mod export;
pub(crate) mod feed;
pub(crate) mod files;
pub(crate) mod grants;
mod handovers;
pub(crate) mod host;
pub(crate) mod live;
pub(crate) mod local;
pub(crate) mod membership;
mod names;
pub(crate) mod open_transaction;
mod passes;
pub(crate) mod receipt;
pub(crate) mod recovery;
pub(crate) mod rehearsal;
pub(crate) mod repairs;
mod resets;
mod restarts;
mod retrying;
pub mod sign_in;
pub mod staff;
pub(crate) mod status;
pub(crate) mod transaction;
mod voided_rows;
mod waiting_commits;
