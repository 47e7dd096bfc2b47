//! Jobs on archives, a step at a time. The SDK syncs whenever one waits, and shows its progress.

use std::collections::HashMap;

use circlestore::{
    ArchiveJob, ArchiveProgress, ArchiveReading, ArchiveRestore, Device, JobStep, Position,
    Retiring, TimeRange, Value,
};
use serde::{Deserialize, Serialize};

use crate::{Failure, Rows, Undone, value::read_values};

/// What an app asks of archives.
#[derive(Debug, Clone, Deserialize)]
#[serde(
    tag = "call",
    rename_all = "camelCase",
    rename_all_fields = "camelCase",
    deny_unknown_fields
)]
#[allow(missing_docs, reason = "the library's methods document these")]
pub enum ArchiveRequest {
    Retire {
        #[serde(default)]
        dry_run: bool,
    },
    QueryArchives {
        sql: String,
        #[serde(deserialize_with = "read_values")]
        parameters: Vec<Value>,
        circle: Option<String>,
        from: Option<String>,
        to: Option<String>,
    },
    RestoreArchive {
        archive: String,
    },
}

/// As [`circlestore::Retired`].
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs)]
pub struct Retired {
    pub retired: u64,
    pub waiting: u64,
}

/// What has come of one step. The last has the outcome of its kind of job.
#[derive(Debug, Clone, Default, Serialize)]
#[allow(missing_docs)]
pub struct ArchiveStep {
    /// The device must sync before the next.
    pub waits: bool,
    pub ended: bool,
    /// How many rows it has handled, and of how many.
    pub done: u64,
    pub total: u64,
    pub retired: Option<Retired>,
    pub rows: Option<Rows>,
    pub undone: Option<Undone>,
}

enum Job {
    /// It begins with a sync.
    AboutToRetire(bool, Position),
    Retiring(Box<Retiring>),
    Reading(Box<ArchiveReading>),
    Restoring(Box<ArchiveRestore>),
}

/// The jobs that are under way, by their names, each with how many of its latest steps have waited.
#[derive(Default)]
pub(crate) struct ArchiveJobs(HashMap<String, (Job, u32)>);

impl ArchiveJobs {
    /// A job that this session does not have is started, since another tab's may have taken the earlier steps.
    pub fn step(
        &mut self,
        device: &Device,
        name: String,
        request: ArchiveRequest,
    ) -> Result<ArchiveStep, Failure> {
        let (mut job, waits) = match self.0.remove(&name) {
            Some((Job::AboutToRetire(dry_run, since), _)) => (
                Job::Retiring(device.start_retiring(dry_run, since)?.into()),
                0,
            ),
            Some(known) => known,
            None => (start(device, request)?, 0),
        };
        let step = match &mut job {
            Job::AboutToRetire(..) => ArchiveStep {
                waits: true,
                ..ArchiveStep::default()
            },
            Job::Retiring(job) => step_of(
                &mut **job,
                |step, circlestore::Retired { retired, waiting }| {
                    step.retired = Some(Retired { retired, waiting })
                },
            )?,
            Job::Reading(job) => step_of(&mut **job, |step, rows| step.rows = Some(rows.into()))?,
            Job::Restoring(job) => {
                step_of(&mut **job, |step, undone| step.undone = Some(undone.into()))?
            }
        };
        if waits == JobStep::<()>::MOST_WAITS && step.waits {
            return Err(circlestore::Error::SyncTimeout.into());
        } else if !step.ended {
            self.0
                .insert(name, (job, if step.waits { waits + 1 } else { 0 }));
        }
        Ok(step)
    }

    pub fn end(&mut self, name: &str) {
        self.0.remove(name);
    }
}

fn start(device: &Device, request: ArchiveRequest) -> Result<Job, Failure> {
    Ok(match request {
        ArchiveRequest::Retire { dry_run } => Job::AboutToRetire(dry_run, device.position()?),
        ArchiveRequest::QueryArchives {
            sql,
            parameters,
            circle,
            from,
            to,
        } => {
            let audience = circle.map(|it| device.find_audience(&it)).transpose()?;
            let times = TimeRange::between(from.as_deref(), to.as_deref())
                .map_err(circlestore::Error::from)?;
            Job::Reading(
                device
                    .start_archive_query(&sql, &parameters, audience, times)?
                    .into(),
            )
        }
        ArchiveRequest::RestoreArchive { archive } => {
            let archive = archive.parse().map_err(Failure::bad_argument)?;
            Job::Restoring(device.start_archive_restore(archive)?.into())
        }
    })
}

fn step_of<J: ArchiveJob>(
    job: &mut J,
    keep: impl FnOnce(&mut ArchiveStep, J::Outcome),
) -> Result<ArchiveStep, Failure> {
    let (taken, ArchiveProgress { done, total }) = (job.step()?, job.progress());
    let mut step = ArchiveStep {
        done,
        total,
        ..ArchiveStep::default()
    };
    match taken {
        JobStep::Worked => {}
        JobStep::Waits => step.waits = true,
        JobStep::Done(outcome) => {
            step.ended = true;
            keep(&mut step, outcome);
        }
    }
    Ok(step)
}
