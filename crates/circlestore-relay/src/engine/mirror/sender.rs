//! Gathers the edits of all stores into batches, and stores them in the mirror.
//!
//! If a batch waited for the one before, a write to a busy relay would wait for a put and a half.
//! So puts overlap, and are passed on in order. A put that fails is repeated with the same bytes until
//! it succeeds, since it may have taken effect.

use std::{
    collections::{BTreeMap, VecDeque},
    mem::take,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use circlestore_protocol::StoreId;
use futures_util::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream::FuturesOrdered,
};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, sleep_until},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    MirrorError, Shared,
    batch::{Content, Cursor, Edit, Link, MirrorBatch, Promise},
    layout::{self, Landmark},
};
use crate::{
    engine::{Batch, Engine, EngineError, embedded::DatabaseEdit},
    record::Tip,
};

pub(super) const PUTS_AT_ONCE: usize = 16;
/// A busy relay starts this many puts in the time of one, so a write waits a sixteenth of that for its
/// batch. More would cost requests, which S3 charges for.
const PUTS_IN_THE_TIME_OF_ONE: u32 = 8;
/// A longer put was held up by a fault, and says nothing of the next.
const LONGEST_USUAL_PUT: Duration = Duration::from_secs(1);
const BATCH_BYTES: usize = 4 << 20;
const REQUESTS_AT_ONCE: usize = 64;
/// Only a later batch shows that one is lost. So a relay that has been idle this long stores an empty one.
const CONFIRM_AFTER: Duration = Duration::from_millis(200);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
pub(super) const LONGEST_PAUSE: Duration = Duration::from_secs(1);

pub(super) type Answer = oneshot::Sender<Result<bool, EngineError>>;

pub(super) enum Task {
    Edit(StoreId, Edit),
    /// Waits until the mirror has all that the folder has now.
    Flush,
    /// Ends a relay's start. From here on, batches say whether it lags.
    Settle,
    /// Stores the tenure's last batch.
    Release,
}

pub(super) struct Request {
    pub task: Task,
    pub answer: Answer,
}

/// A batch, from when it is closed until the folder has it.
pub(super) struct Closed {
    pub name: String,
    pub bytes: Bytes,
    pub edits: Vec<(StoreId, Edit)>,
    /// Those who wait for it, with the index of their edit if they have one.
    pub answers: Vec<(Option<usize>, Answer)>,
    pub cursor: Cursor,
}

/// The batch that is being filled.
#[derive(Default)]
struct Open {
    edits: Vec<(StoreId, Edit)>,
    answers: Vec<(Option<usize>, Answer)>,
    bytes: usize,
    /// When the first of its writes went ahead of the mirror.
    lagging_since: Option<Instant>,
}

impl Open {
    fn add(&mut self, store: StoreId, edit: Edit) {
        self.bytes += edit.bytes();
        self.edits.push((store, edit));
    }
}

/// A batch that is being stored.
struct InFlight {
    batch: Closed,
    began: Instant,
    lagging_since: Option<Instant>,
}

pub(super) struct Sender {
    shared: Arc<Shared>,
    /// The end of the chain, with every batch that has been closed.
    cursor: Cursor,
    promise: Promise,
    /// Where logs will end once every edit so far is applied.
    tips: BTreeMap<StoreId, Tip>,
    open: Open,
    in_flight: VecDeque<InFlight>,
    puts: FuturesOrdered<AbortOnDropHandle<Result<(), MirrorError>>>,
    /// The stored batches that the next put looks for. A put may land just after a rollback that its own
    /// look missed, so each batch is looked for until the one after it has been stored too.
    landmarks: Vec<Landmark>,
    /// The last batch with edits, and when it was closed, until a later batch says that it was stored.
    unconfirmed: Option<(u64, Instant)>,
    put_time: Duration,
    stored: mpsc::Sender<Closed>,
}

impl Sender {
    /// `unsent` are the appends that the folder has, and the mirror lacks.
    pub fn new(
        shared: Arc<Shared>,
        cursor: Cursor,
        claim: Landmark,
        unsent: Vec<(StoreId, Batch)>,
        stored: mpsc::Sender<Closed>,
    ) -> Self {
        let mut open = Open::default();
        for (store, records) in unsent {
            open.add(store, Edit::Lagging(records));
            open.lagging_since.get_or_insert_with(Instant::now);
        }
        Self {
            shared,
            cursor,
            promise: cursor.link.promise,
            tips: BTreeMap::new(),
            open,
            in_flight: VecDeque::new(),
            puts: FuturesOrdered::new(),
            landmarks: vec![claim],
            unconfirmed: None,
            put_time: Duration::ZERO,
            stored,
        }
    }

    /// Runs until another relay takes the mirror, or it is rolled back.
    pub async fn run(mut self, mut queue: mpsc::Receiver<Request>) {
        let mut requests = Vec::new();
        let mut look: Option<BoxFuture<'static, (Link, Result<(), MirrorError>)>> = None;
        let error = loop {
            let due = self.due();
            if due.is_some_and(|due| due <= Instant::now()) {
                self.close_batch();
                continue;
            }
            // A put that succeeds renews the lease too. One that does not must let it run out.
            if look.is_none() && self.in_flight.is_empty() {
                look = Some(
                    is_still_last(
                        self.shared.clone(),
                        self.cursor.link,
                        self.landmarks.clone(),
                    )
                    .boxed(),
                );
            }
            let has_room = self.open.bytes < BATCH_BYTES;
            tokio::select! {
                biased;
                Some(stored) = self.puts.next() => {
                    let crashed = |error| Err(self.shared.place.unavailable(error));
                    if let Err(error) = stored.unwrap_or_else(crashed) {
                        break error;
                    }
                    look = None;
                    self.pass_on().await;
                }
                Some((link, looked)) = OptionFuture::from(look.as_mut()) => {
                    // Otherwise what it found may be this relay's own next batch.
                    if let Err(error) = looked && link == self.cursor.link {
                        break error;
                    }
                    look = None;
                }
                Some(()) = OptionFuture::from(due.map(sleep_until)) => {}
                _ = queue.recv_many(&mut requests, REQUESTS_AT_ONCE), if has_room => {
                    self.take(take(&mut requests)).await;
                }
            }
        };
        self.shared.status.fail(error);
    }

    /// When the open batch is to be stored, if it has anything and there is room for another put.
    fn due(&self) -> Option<Instant> {
        let wanted = match self.open.lagging_since {
            _ if self.in_flight.len() >= PUTS_AT_ONCE => return None,
            _ if !self.open.answers.is_empty() || self.open.bytes >= BATCH_BYTES => Instant::now(),
            Some(since) => since + (self.shared.settings.lag / 2).saturating_sub(self.put_time),
            None if !self.in_flight.is_empty() || self.promise == Promise::Released => return None,
            None => self.unconfirmed?.1 + CONFIRM_AFTER,
        };
        let gap = self.put_time / PUTS_IN_THE_TIME_OF_ONE;
        let allowed = self.in_flight.back().map(|last| last.began + gap);
        Some(allowed.map_or(wanted, |allowed| allowed.max(wanted)))
    }

    async fn take(&mut self, requests: Vec<Request>) {
        let mut ahead = Vec::new();
        for Request { task, answer } in requests {
            match task {
                _ if answer.is_closed() || self.promise == Promise::Released => {}
                Task::Edit(store, Edit::Log(DatabaseEdit::Append(records)))
                    if self.may_go_ahead(store, &records).await
                        && ahead.iter().all(|((other, _), _)| *other != store) =>
                {
                    ahead.push(((store, records), answer));
                }
                task => {
                    // They came first, and this task may depend on them.
                    self.commit_ahead(take(&mut ahead)).await;
                    self.queue(task, answer).await;
                }
            }
        }
        self.commit_ahead(ahead).await;
    }

    /// Whether an append may be acknowledged before the mirror has it.
    async fn may_go_ahead(&self, store: StoreId, records: &Batch) -> bool {
        let Shared {
            settings,
            status,
            local,
            ..
        } = &*self.shared;
        let flights = self.in_flight.iter().map(|it| it.lagging_since);
        let oldest = flights.chain([self.open.lagging_since]).flatten().next();
        let previous = records.first().map(|first| first.record.previous);
        !settings.lag.is_zero()
            && oldest.is_none_or(|since| since.elapsed() < settings.lag)
            && status.leased_until() > Instant::now()
            && records.iter().all(|it| it.record.entry.write().is_some())
            && self
                .tips
                .get(&store)
                .is_none_or(|tip| Some(*tip) == previous)
            && local
                .head(store)
                .await
                .is_ok_and(|head| Some(head) == previous)
    }

    async fn commit_ahead(&mut self, ahead: Vec<((StoreId, Batch), Answer)>) {
        if ahead.is_empty() {
            return;
        }
        let (appends, answers): (Vec<_>, Vec<_>) = ahead.into_iter().unzip();
        let outcome = self.shared.local.commit_unsent(&appends).await;
        for (store, records) in appends.into_iter().filter(|_| outcome.is_ok()) {
            let edit = Edit::Lagging(records);
            self.tips.extend(edit.new_tip().map(|tip| (store, tip)));
            self.open.add(store, edit);
            self.open.lagging_since.get_or_insert_with(Instant::now);
        }
        for answer in answers {
            let _ = answer.send(outcome.clone().map(|()| true));
        }
    }

    async fn queue(&mut self, task: Task, answer: Answer) {
        let mut index = None;
        match task {
            Task::Edit(store, edit) => {
                if let Err(error) = self.move_tip(store, &edit).await {
                    return drop(answer.send(Err(error)));
                }
                index = Some(self.open.edits.len());
                self.open.add(store, edit);
            }
            Task::Flush => {}
            Task::Settle => {
                self.cursor.has_healed = false;
                self.promise = match self.shared.settings.lag.is_zero() {
                    true => Promise::Whole,
                    false => Promise::MayLag,
                };
            }
            Task::Release => self.promise = Promise::Released,
        }
        self.open.answers.push((index, answer));
    }

    /// An append is judged here, so that every append in the mirror is one that succeeded.
    async fn move_tip(&mut self, store: StoreId, edit: &Edit) -> Result<(), EngineError> {
        let Some(new_tip) = edit.new_tip() else {
            return Ok(());
        };
        let tip = match self.tips.get(&store) {
            Some(tip) => *tip,
            None => self.shared.local.head(store).await?,
        };
        if !edit.follows(tip) {
            return Err(EngineError::Conflict);
        }
        self.tips.insert(store, new_tip);
        Ok(())
    }

    fn close_batch(&mut self) {
        let (open, link) = (take(&mut self.open), self.cursor.link);
        if !open.edits.is_empty() {
            self.unconfirmed = Some((link.number + 1, Instant::now()));
        }
        let batch = MirrorBatch {
            number: link.number + 1,
            tenure: link.tenure,
            confirmed: link.number - self.in_flight.len() as u64,
            content: Content::Edits {
                previous: link.hash,
                edits: open.edits,
                promise: self.promise,
            },
        };
        self.unconfirmed
            .take_if(|(number, _)| *number <= batch.confirmed);
        let (bytes, hash) = layout::pack_up(&batch);
        self.cursor.link = link.then(&batch, hash).expect("it was made to follow");
        let (name, began) = (batch.name(), Instant::now());
        let put = store(
            self.shared.clone(),
            batch.number,
            name.clone(),
            bytes.clone(),
            self.landmarks.clone(),
        );
        self.landmarks.drain(..self.landmarks.len() - 1);
        self.puts
            .push_back(AbortOnDropHandle::new(tokio::spawn(put)));
        self.in_flight.push_back(InFlight {
            batch: Closed {
                name,
                bytes,
                edits: batch.into_edits(),
                answers: open.answers,
                cursor: self.cursor,
            },
            began,
            lagging_since: open.lagging_since,
        });
    }

    /// Hands on the oldest batch, which has been stored.
    async fn pass_on(&mut self) {
        let Some(InFlight { batch, began, .. }) = self.in_flight.pop_front() else {
            return;
        };
        let Shared {
            status,
            settings,
            metrics,
            ..
        } = &*self.shared;
        // Its name was free after it began, so any claim is later than that.
        status.extend_lease(began + settings.lease);
        metrics.put_seconds.observe(began.elapsed().as_secs_f64());
        self.put_time = (self.put_time * 7 + began.elapsed().min(LONGEST_USUAL_PUT)) / 8;
        self.landmarks.push(Landmark {
            number: batch.cursor.link.number,
            name: batch.name.clone(),
            hash: batch.cursor.link.hash,
        });
        let _ = self.stored.send(batch).await;
    }
}

/// Stores a batch, unless another relay has its name or the mirror has lost a batch that it comes `after`.
async fn store(
    shared: Arc<Shared>,
    number: u64,
    name: String,
    bytes: Bytes,
    after: Vec<Landmark>,
) -> Result<(), MirrorError> {
    let mut pause = FIRST_PAUSE;
    loop {
        let (is_own, floor) = tokio::join!(
            shared.place.occupy(&name, &bytes),
            shared.floor.check_may_store(number, &after)
        );
        match (is_own, floor) {
            (Ok(Some(true)), Ok(())) => return Ok(()),
            (Ok(Some(false)), _) => return Err(MirrorError::Taken(shared.place.name())),
            (_, Err(end @ (MirrorError::Taken(_) | MirrorError::RolledBack(..)))) => {
                return Err(end);
            }
            (Ok(None), Ok(())) => {}
            (Err(error), _) | (_, Err(error)) => {
                shared.note_failure(EngineError::unavailable(error))
            }
        }
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

/// Renews an idle relay's lease when that is due, unless a batch follows `link` or a landmark is lost.
async fn is_still_last(
    shared: Arc<Shared>,
    link: Link,
    landmarks: Vec<Landmark>,
) -> (Link, Result<(), MirrorError>) {
    let (lease, name) = (shared.settings.lease, link.next_name());
    sleep_until(shared.status.leased_until() - lease * 2 / 3).await;
    let began = Instant::now();
    let (next, floor) = tokio::join!(
        shared.place.get(&name),
        shared.floor.check_may_store(link.number + 1, &landmarks)
    );
    match (next, floor) {
        (Ok(Some(_)), _) => return (link, Err(MirrorError::Taken(shared.place.name()))),
        (_, Err(end @ (MirrorError::Taken(_) | MirrorError::RolledBack(..)))) => {
            return (link, Err(end));
        }
        (Ok(None), Ok(())) => {
            shared.status.extend_lease(began + lease);
            shared.status.note_success();
        }
        (Err(error), _) | (_, Err(error)) => {
            shared.note_failure(EngineError::unavailable(error));
            sleep(lease / 8).await;
        }
    }
    (link, Ok(()))
}
