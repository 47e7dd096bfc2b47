//! Retiring old rows to archives, querying those, and bringing them back.
//!
//! Each needs a relay now and then, and may be long. So each is a [job](ArchiveJob) that takes short steps and uses no network.
//! A native device has one call for each, which syncs in between.

mod copying;
mod fetching;
mod reading;
mod retiring;

pub(crate) use self::retiring::Scope;
pub use self::{
    copying::RetiredRows,
    reading::{ArchiveReading, ArchiveRestore},
    retiring::{Retired, Retiring},
};
use crate::Result;

/// Work on archives that is under way. Dropping it at any step loses nothing.
pub trait ArchiveJob {
    /// What it ends with.
    type Outcome;

    /// Does a little more. It must not be called again once it has ended or failed.
    fn step(&mut self) -> Result<JobStep<Self::Outcome>>;

    /// How far it has come.
    fn progress(&self) -> ArchiveProgress;
}

/// What has come of a job's step.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum JobStep<T> {
    /// The next can follow at once.
    Worked,
    /// The device must sync first.
    Waits,
    /// It has ended.
    Done(T),
}

impl<T> JobStep<T> {
    /// A job that has waited so often in a row is stuck, as on a file that is damaged on this device.
    pub const MOST_WAITS: u32 = 50;
}

/// How many rows a job has handled.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ArchiveProgress {
    /// So far.
    pub done: u64,
    /// In all, as far as it knows yet.
    pub total: u64,
}
