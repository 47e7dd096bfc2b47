//! A transaction that stays open between calls. Meanwhile the device's thread serves only the
//! transaction's own queue, so other callers wait their turn and never see or join it.

use std::{
    sync::{
        atomic::{AtomicUsize, Ordering},
        mpsc::{self, RecvTimeoutError},
    },
    time::Duration,
};

use circlestore::Value;
use circlestore_bindings::{Command, Failure, Rows};

use crate::{
    error::{CirclestoreError, Result},
    gate::gated,
    worker::{Queue, Worker, WorkerJob},
};

/// An open transaction holds up syncing and every other call, so one that does nothing for this
/// long is ended.
const LONGEST_IDLE: Duration = Duration::from_secs(5);

/// An open transaction. Dropping it rolls it back.
#[derive(uniffi::Object)]
pub struct CoreTransaction(Queue);

impl CoreTransaction {
    pub(crate) async fn begin(device: &Queue, strict: bool) -> Result<Self> {
        let (queue, jobs) = Queue::new(ended);
        let (answer, begun) = tokio::sync::oneshot::channel();
        let begin = device.unless_stranded(Command::Begin { strict });
        let idle_rollbacks = device.idle_rollbacks();
        device.post(move |worker| {
            let _ = answer.send(begin(worker));
            serve(worker, &jobs, &idle_rollbacks);
        });
        gated(begun)
            .await
            .map_err(|_| CirclestoreError::closed())??;
        Ok(Self(queue))
    }
}

#[uniffi::export]
impl CoreTransaction {
    /// Runs statements, which see the transaction's own changes.
    pub async fn step(&self, sql: String, parameters: Vec<Value>) -> Result<Rows> {
        self.0.run(Command::Step { sql, parameters }).await
    }

    /// Returns the write's id in the outbox, if any row changed.
    pub async fn commit(&self) -> Result<Option<String>> {
        Ok(self.0.run::<Rows>(Command::Commit).await?.write)
    }

    /// Undoes it, unless it has ended. It does not wait, so a task that is being cancelled can call
    /// it.
    pub fn roll_back(&self) {
        self.0.post(roll_back);
    }
}

fn serve(worker: &mut Worker, jobs: &mpsc::Receiver<WorkerJob>, idle_rollbacks: &AtomicUsize) {
    while worker.session.in_transaction() {
        match jobs.recv_timeout(LONGEST_IDLE) {
            Ok(WorkerJob::Work(work)) => work(worker),
            Err(RecvTimeoutError::Timeout) => {
                idle_rollbacks.fetch_add(1, Ordering::Relaxed);
                roll_back(worker);
            }
            _ => roll_back(worker),
        }
    }
}

fn roll_back(worker: &mut Worker) {
    let _ = worker.session.run(Command::Rollback);
}

fn ended() -> CirclestoreError {
    Failure::transaction_ended(LONGEST_IDLE).into()
}
