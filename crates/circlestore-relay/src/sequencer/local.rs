//! This relay's sequencer for one store: group commit around [`Admission`].
//!
//! While one batch is being made durable the next is admitted, so a batch is as large as the load
//! makes it, and a lone entry waits for nothing.
//!
//! An append that crosses a network takes several round trips, so the next does not wait for it to
//! end. That is safe because each is conditional on the log ending where its batch begins. Answers
//! still go out in order, and only once their batch and all before it are durable.

use std::{collections::VecDeque, future::pending, sync::Arc, time::Duration};

use async_trait::async_trait;
use circlestore_protocol::message::Refusal;
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesOrdered};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::{
    PendingAnswer, Request, Sequencer, SequencerAnswer,
    admission::{Admission, Moment},
    recovery::RecoveryDesk,
};
use crate::{
    Unserved,
    engine::{Batch, EngineError},
    limits::Limit,
    log::StoreLog,
    record::{StampSecret, Tip, encoded_len},
    state::Appender,
};

const QUEUE_REQUESTS: usize = 8192;
const QUEUE_BYTES: usize = 32 << 20;
const BATCH_REQUESTS: usize = 4096;
const BATCH_BYTES: usize = 1 << 20;
/// Appends that overlap start at least this far apart, so that they seldom overtake each other, and
/// a busy store's batches stay large.
const APPEND_GAP: Duration = Duration::from_millis(2);

struct QueuedRequest {
    request: Request,
    answer: oneshot::Sender<SequencerAnswer>,
    room: OwnedSemaphorePermit,
}

pub(crate) struct Local {
    queue: mpsc::Sender<QueuedRequest>,
    room: Arc<Semaphore>,
}

impl Local {
    /// Starts a sequencer, which ends when this is dropped.
    pub fn start(log: Arc<StoreLog>) -> Self {
        let (queue, requests) = mpsc::channel(QUEUE_REQUESTS);
        log.context().host().clone().spawn(
            Committer {
                log,
                requests,
                desk: RecoveryDesk::default(),
            }
            .run()
            .boxed(),
        );
        Self {
            queue,
            room: Arc::new(Semaphore::new(QUEUE_BYTES)),
        }
    }
}

#[async_trait]
impl Sequencer for Local {
    async fn ask(&self, request: Request) -> PendingAnswer {
        let (answer, ticket) = oneshot::channel();
        let bytes = encoded_len(&request).min(QUEUE_BYTES) as u32;
        if let Ok(room) = self.room.clone().acquire_many_owned(bytes).await {
            let _ = self
                .queue
                .send(QueuedRequest {
                    request,
                    answer,
                    room,
                })
                .await;
        }
        ticket
    }
}

/// Requests that have been judged, and whose answers wait for one append.
#[derive(Default)]
struct AppendGroup {
    batch: Batch,
    bytes: usize,
    /// How many halts were known when its first record was admitted.
    known_halts: Option<u64>,
    answers: Vec<(oneshot::Sender<SequencerAnswer>, SequencerAnswer)>,
}

impl AppendGroup {
    fn has_room(&self) -> bool {
        self.bytes < BATCH_BYTES && self.answers.len() < BATCH_REQUESTS
    }

    /// Adds the group that follows it.
    fn extend(&mut self, later: Self) {
        self.batch.extend(later.batch);
        self.bytes += later.bytes;
        self.answers.extend(later.answers);
    }
}

/// The groups that are being made durable, oldest first.
struct Commits {
    log: Arc<StoreLog>,
    /// Each with whether it began before the one ahead of it had ended.
    groups: VecDeque<(AppendGroup, bool)>,
    outcomes: FuturesOrdered<BoxFuture<'static, Result<(), Unserved>>>,
    began_at: Duration,
}

impl Commits {
    fn new(log: Arc<StoreLog>) -> Self {
        let (groups, outcomes, began_at) = Default::default();
        Self {
            log,
            groups,
            outcomes,
            began_at,
        }
    }

    fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// When a group may begin, unless it must wait for one of these to end.
    fn time_for(&self, group: &AppendGroup) -> Option<Duration> {
        if self.is_empty() {
            return Some(Duration::ZERO);
        }
        let all = || self.groups.iter().map(|(group, _)| group).chain([group]);
        // A group with nothing to append looks at the head instead, which must stand still.
        let may_overlap = all().count() <= self.log.context().engine().appends_at_once()
            && all().all(|group| !group.batch.is_empty())
            && all().map(|group| group.bytes).sum::<usize>() < BATCH_BYTES;
        may_overlap.then_some(self.began_at + APPEND_GAP)
    }

    /// Begins to make the log durable up to `tip`, where the group ends.
    fn begin(&mut self, group: AppendGroup, tip: Tip) {
        let (context, overlaps) = (&self.log.context(), !self.is_empty());
        context
            .metrics()
            .overlapping_appends
            .inc_by(overlaps.into());
        self.began_at = context.host().now();
        let known_halts = group.known_halts.unwrap_or_default();
        let outcome = commit(self.log.clone(), group.batch.clone(), tip, known_halts);
        self.outcomes.push_back(outcome.boxed());
        self.groups.push_back((group, overlaps));
    }

    /// Waits for the oldest group, and answers it. Dropping the call loses nothing.
    async fn finish_oldest(&mut self) -> Result<(), Unserved> {
        let outcome = self.outcomes.next().await;
        let Some((outcome, (mut group, overlapped))) = outcome.zip(self.groups.pop_front()) else {
            return pending().await;
        };
        let is_conflict = matches!(outcome, Err(Unserved::Engine(EngineError::Conflict)));
        // It may only have reached the engine before the batch that it follows. Those behind it then
        // fail too, so all go again as one. One by one, they would never catch up.
        if is_conflict && overlapped {
            self.log.context().metrics().repeated_appends.inc();
            self.outcomes = FuturesOrdered::new();
            self.groups
                .drain(..)
                .for_each(|(later, _)| group.extend(later));
            let tip = group.batch.last().map(|last| last.record.tip());
            self.begin(group, tip.unwrap_or_default());
            return Ok(());
        }
        outcome?;
        for (asker, answer) in group.answers {
            let _ = asker.send(answer);
        }
        Ok(())
    }
}

struct Committer {
    log: Arc<StoreLog>,
    requests: mpsc::Receiver<QueuedRequest>,
    /// It holds nothing that depends on an append, and so outlasts one that fails.
    desk: RecoveryDesk,
}

impl Committer {
    async fn run(mut self) {
        let mut kept = None;
        while let Some(first) = self.requests.recv().await {
            match self.serve(first, kept.take()).await {
                Ok(admission) => kept = Some(admission),
                // What was admitted on top of the failed batch goes with it, unanswered.
                Err(error) => {
                    self.log.context().metrics().failed_appends.inc();
                    tracing::warn!(store = %self.log.id(), %error, "a batch was not saved");
                    self.log.note(error);
                }
            }
        }
    }

    /// Commits group after group, until no request is waiting.
    async fn serve(
        &mut self,
        first: QueuedRequest,
        kept: Option<Admission>,
    ) -> Result<Admission, Unserved> {
        let mut admission =
            match kept.filter(|kept| kept.tip().position >= self.log.head().position) {
                Some(admission) => admission,
                None => self.take_over().await?,
            };
        let mut group = AppendGroup::default();
        admission.prune(&self.log.trim_points());
        self.judge(&mut admission, &mut group, first);
        let (log, mut commits) = (self.log.clone(), Commits::new(self.log.clone()));
        while !group.answers.is_empty() || !commits.is_empty() {
            while group.has_room()
                && let Ok(queued) = self.requests.try_recv()
            {
                self.judge(&mut admission, &mut group, queued);
            }
            let begin_at = commits
                .time_for(&group)
                .filter(|_| !group.answers.is_empty());
            if begin_at.is_some_and(|at| at <= log.context().host().now()) {
                admission.prune(&log.trim_points());
                commits.begin(std::mem::take(&mut group), admission.tip());
                continue;
            }
            let gap = async {
                match begin_at {
                    Some(at) => log.context().host().sleep_until(at).await,
                    None => pending().await,
                }
            };
            tokio::select! {
                            biased;
                            outcome = commits.finish_oldest() => {
                                outcome?;
                                if admission.has_unshared_rosters() {
            admission.share_rosters(&log.view().state);
            }
                            }
                            Some(queued) = self.requests.recv(), if group.has_room() => {
                                self.judge(&mut admission, &mut group, queued);
                            }
                            () = gap => {}
                        }
        }
        Ok(admission)
    }

    /// A circle can wait for its members for a long time. So reports that cannot be read hold up only a store
    /// that is stopped anyway.
    async fn recall_reports(&mut self) -> Result<(), Unserved> {
        self.desk.learn(&self.log.trim_points());
        if !self.desk.needs_reports(&self.log.view().state) {
            return Ok(());
        }
        match self.log.kept_reports().await {
            Ok(reports) => {
                let now = self.log.context().host().now();
                let state = self.log.view().state.clone();
                self.desk.recall(&state, reports, now);
            }
            Err(error) if self.log.is_stopped() => return Err(error.into()),
            Err(error) => {
                tracing::warn!(store = %self.log.id(), %error, "earlier reports were not read")
            }
        }
        Ok(())
    }

    async fn take_over(&mut self) -> Result<Admission, Unserved> {
        self.log.catch_up().await?;
        self.log.catch_up_with_halts().await?;
        self.recall_reports().await?;
        let context = self.log.context();
        let appender = Appender {
            term: context.term(),
            secret: StampSecret(blake3::derive_key(
                "circlestore 7 stamps",
                &context.host().nonce(),
            )),
        };
        Ok(Admission::new(
            self.log.view().state.clone(),
            context.limits().clone(),
            appender,
        ))
    }

    fn judge(&mut self, admission: &mut Admission, group: &mut AppendGroup, queued: QueuedRequest) {
        let context = &self.log.context();
        let moment = Moment {
            now: context.host().now(),
            unix_ms: context.host().unix_ms(),
        };
        admission.restrict(context.restricted().refusal(self.log.id(), moment.now));
        let user = admission.user_behind(&queued.request);
        let (answer, full_records) = admission.handle(queued.request, &mut self.desk, moment);
        if let SequencerAnswer::Refused { refusal, .. } = answer {
            context.metrics().count_refusal(refusal);
            if let Refusal::OverBudget(budget) = refusal {
                context.metrics().throttled_users.report(
                    self.log.id(),
                    user,
                    Limit::Daily(budget),
                    moment.now,
                );
            }
        }
        let last = full_records.last().map(|it| &it.record);
        if let Some((record, roster)) = last.and_then(|it| Some((it, it.entry.roster()?)))
            && let Some(resume) = roster.change.resume()
        {
            let (store, audience, source) = (
                self.log.id(),
                roster.audience,
                resume.source.map(|it| it.to_string()),
            );
            let returned = full_records.len() - 1;
            tracing::info!(%store, %audience, position = %record.position(), cut = %resume.cut, source, returned, "an audience resumes");
            context.metrics().resumes.inc();
        }
        for full_record in full_records {
            group.known_halts.get_or_insert(self.desk.halts().count());
            group.bytes += full_record.bytes();
            group.batch.push(Arc::new(full_record));
        }
        group.answers.push((queued.answer, answer));
        drop(queued.room);
    }
}

async fn commit(
    log: Arc<StoreLog>,
    batch: Batch,
    tip: Tip,
    known_halts: u64,
) -> Result<(), Unserved> {
    log.check_serving()?;
    if !batch.is_empty() {
        for piece in pieces(batch) {
            append(&log, piece, known_halts).await?;
        }
    } else if log.context().engine().head(log.id()).await? != tip {
        // With nothing to append, only this shows that no other sequencer has overtaken the
        // refusals.
        return Err(EngineError::Conflict.into());
    }
    Ok(())
}

/// An engine takes a megabyte and one more record. Only a store's resume can bring more, with the
/// changes that are returned ahead of it.
fn pieces(batch: Batch) -> Vec<Batch> {
    if !batch
        .iter()
        .any(|it| it.record.note.as_ref().is_some_and(|note| note.is_returned))
    {
        return vec![batch];
    }
    let (mut pieces, mut bytes) = (vec![Batch::new()], 0);
    for full_record in batch {
        if bytes >= BATCH_BYTES {
            pieces.push(Batch::new());
            bytes = 0;
        }
        bytes += full_record.bytes();
        pieces
            .last_mut()
            .expect("there is a piece")
            .push(full_record);
    }
    pieces
}

async fn append(log: &StoreLog, batch: Batch, known_halts: u64) -> Result<(), EngineError> {
    let (context, entries) = (&log.context(), batch.len());
    let started = context.host().now();
    context
        .engine()
        .append_unless_halted(log.id(), batch, known_halts)
        .await?;
    context
        .metrics()
        .append_seconds
        .observe((context.host().now() - started).as_secs_f64());
    context.metrics().batch_entries.observe(entries as f64);
    context.metrics().saved.inc_by(entries as u64);
    Ok(())
}
