//! Each device has a thread that runs its commands in order, so that neither the disk nor a
//! catch-up's lock holds up the app's event loop. A session needs one anyway: an open transaction
//! cannot change threads.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
        mpsc,
    },
};

use circlestore_bindings::{AppSession, Command, Failure, Native, OpenRequest, Reply, Tell};
use tokio::sync::oneshot;

use crate::{
    error::{CirclestoreError, Result},
    gate::gated,
    records::FromReply,
};

/// What the thread owns.
pub(crate) struct Worker {
    pub native: Arc<Native>,
    pub session: AppSession,
}

pub(crate) enum WorkerJob {
    Work(Box<dyn FnOnce(&mut Worker) + Send>),
    /// Ends the thread, which drops the sender once the device's files are closed.
    Stop(oneshot::Sender<()>),
}

/// A way to the thread. A job that has been queued runs even if its caller stops waiting.
#[derive(Clone)]
pub(crate) struct Queue {
    jobs: mpsc::Sender<WorkerJob>,
    unfinished: Arc<AtomicUsize>,
    idle_rollbacks: Arc<AtomicUsize>,
    /// What a caller is told once nobody serves the queue.
    unserved: fn() -> CirclestoreError,
}

impl Queue {
    pub fn new(unserved: fn() -> CirclestoreError) -> (Self, mpsc::Receiver<WorkerJob>) {
        let (jobs, receiver) = mpsc::channel();
        (
            Self {
                jobs,
                unfinished: Arc::default(),
                idle_rollbacks: Arc::default(),
                unserved,
            },
            receiver,
        )
    }

    /// Opens the device on a new thread, which lasts until it is stopped or its queue is dropped.
    pub async fn start(folder: PathBuf, opening: OpenRequest, tell: Tell) -> Result<Self> {
        let (queue, jobs) = Self::new(CirclestoreError::closed);
        let (answer, opened) = oneshot::channel();
        circlestore_bindings::spawn_device_thread(move || {
            match Native::open(&folder, &opening, tell) {
                Ok(native) => {
                    let _ = answer.send(Ok(()));
                    serve(
                        Worker {
                            session: native.session(),
                            native: Arc::new(native),
                        },
                        jobs,
                    );
                }
                Err(failure) => drop(answer.send(Err(failure))),
            }
        });
        gated(opened)
            .await
            .map_err(|_| CirclestoreError::crashed())??;
        Ok(queue)
    }

    pub async fn run<T: FromReply>(&self, command: Command) -> Result<T> {
        T::from_reply(self.ask(self.unless_stranded(command)).await?)
    }

    /// The work of running a command that is queued now. One that waits behind a transaction until
    /// that is rolled back as idle was probably made inside it, and must not apply without the rest.
    pub fn unless_stranded(
        &self,
        command: Command,
    ) -> impl FnOnce(&mut Worker) -> Result<Reply> + use<> {
        let idle_rollbacks = self.idle_rollbacks();
        let before = idle_rollbacks.load(Ordering::Relaxed);
        let outlasts_transactions = matches!(
            command,
            Command::OutboxItem { .. } | Command::Watch { .. } | Command::Unwatch { .. }
        );
        move |worker| {
            if !outlasts_transactions && idle_rollbacks.load(Ordering::Relaxed) != before {
                return Err(Failure::stranded().into());
            }
            Ok(worker.session.run(command)?)
        }
    }

    /// How many transactions have been rolled back as idle.
    pub fn idle_rollbacks(&self) -> Arc<AtomicUsize> {
        self.idle_rollbacks.clone()
    }

    pub async fn ask<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Worker) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (answer, answered) = oneshot::channel();
        self.post(move |worker| {
            let result = catch_unwind(AssertUnwindSafe(|| work(worker)));
            let _ = answer.send(result.unwrap_or_else(|_| Err(CirclestoreError::crashed())));
        });
        gated(answered).await.map_err(|_| (self.unserved)())?
    }

    /// Queues work that nobody waits for.
    pub fn post(&self, work: impl FnOnce(&mut Worker) + Send + 'static) {
        let unfinished = self.unfinished();
        unfinished.fetch_add(1, Ordering::Relaxed);
        let _ = self.jobs.send(WorkerJob::Work(Box::new(move |worker| {
            work(worker);
            unfinished.fetch_sub(1, Ordering::Release);
        })));
    }

    /// How many jobs have been queued and are not done.
    pub fn unfinished(&self) -> Arc<AtomicUsize> {
        self.unfinished.clone()
    }

    /// Finishes the jobs queued so far, and then the thread.
    pub async fn stop(&self) {
        let (stopping, stopped) = oneshot::channel();
        let _ = self.jobs.send(WorkerJob::Stop(stopping));
        let _ = gated(stopped).await;
    }
}

fn serve(mut worker: Worker, jobs: mpsc::Receiver<WorkerJob>) {
    for job in &jobs {
        match job {
            WorkerJob::Work(work) => work(&mut worker),
            WorkerJob::Stop(_stopping) => return drop(worker),
        }
    }
}
