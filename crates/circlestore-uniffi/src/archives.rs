//! Jobs on archives. Nothing calls back into the app, so each language's layer advances a job, and reports its progress.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use circlestore::Value;
use circlestore_bindings::{ArchiveRequest, ArchiveStep, Command, Retired, Rows, Undone};

use crate::{device::Core, error::Result};

/// How many rows have been retired, and how many wait for another user's device to check their archive.
#[uniffi::remote(Record)]
pub struct Retired {
    pub retired: u64,
    pub waiting: u64,
}

/// How far a job has come, in rows. Once it has ended, it has the outcome of its kind.
#[uniffi::remote(Record)]
pub struct ArchiveStep {
    pub waits: bool,
    pub ended: bool,
    pub done: u64,
    pub total: u64,
    pub retired: Option<Retired>,
    pub rows: Option<Rows>,
    pub undone: Option<Undone>,
}

/// Work on archives that is under way. Dropping it loses nothing.
#[derive(uniffi::Object)]
pub struct CoreArchiveJob {
    core: Arc<Core>,
    name: String,
    request: ArchiveRequest,
}

impl CoreArchiveJob {
    fn new(core: Arc<Core>, request: ArchiveRequest) -> Self {
        static STARTED: AtomicU64 = AtomicU64::new(0);
        let name = STARTED.fetch_add(1, Ordering::Relaxed).to_string();
        Self {
            core,
            name,
            request,
        }
    }
}

#[uniffi::export]
impl CoreArchiveJob {
    /// Takes one step, and syncs if the next needs that.
    pub async fn advance(&self) -> Result<ArchiveStep> {
        let (job, request) = (self.name.clone(), self.request.clone());
        let step: ArchiveStep = self
            .core
            .queue
            .run(Command::StepArchiveJob { job, request })
            .await?;
        if step.waits {
            self.core.sync(None).await?;
        }
        Ok(step)
    }
}

impl Drop for CoreArchiveJob {
    fn drop(&mut self) {
        let job = std::mem::take(&mut self.name);
        (self.core.queue).post(|worker| drop(worker.session.run(Command::EndArchiveJob { job })));
    }
}

#[uniffi::export]
impl Core {
    /// A job that retires the rows which are due, or only counts them.
    pub fn retiring_job(self: Arc<Self>, dry_run: bool) -> CoreArchiveJob {
        CoreArchiveJob::new(self, ArchiveRequest::Retire { dry_run })
    }

    /// A job that runs one query of retired rows.
    pub fn archive_query_job(
        self: Arc<Self>,
        sql: String,
        parameters: Vec<Value>,
        circle: Option<String>,
        start: Option<String>,
        end: Option<String>,
    ) -> CoreArchiveJob {
        let (from, to) = (start, end);
        CoreArchiveJob::new(
            self,
            ArchiveRequest::QueryArchives {
                sql,
                parameters,
                circle,
                from,
                to,
            },
        )
    }

    /// A job that queues the write which brings an archive's rows back.
    pub fn archive_restore_job(self: Arc<Self>, archive: String) -> CoreArchiveJob {
        CoreArchiveJob::new(self, ArchiveRequest::RestoreArchive { archive })
    }
}
