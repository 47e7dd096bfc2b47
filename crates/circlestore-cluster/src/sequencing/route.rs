//! Getting one store's requests answered, in order, by whichever relay is its sequencer.
//!
//! A request is kept until it is answered. When the sequencer changes or hangs up, all that are
//! unanswered are sent again in their order, and a sequencer recognises an entry that is already in
//! the log. So a takeover ends no session.

use std::{
    collections::VecDeque,
    future::{poll_fn, ready},
    sync::Arc,
    task::Poll,
    time::Duration,
};

use async_trait::async_trait;
use circlestore_protocol::StoreId;
use circlestore_relay::sequencer::{PendingAnswer, Request, Sequencer, SequencerAnswer};
use futures_util::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch},
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

use super::{lease::LeaseHolder, link::LATE_AFTER, peers::Peers, serving::answers};
use crate::placement::Address;

/// A request takes its share of the bytes, and at least as much as lets only so many in.
pub(super) const QUEUE_REQUESTS: usize = 16_384;
const QUEUE_BYTES: usize = 32 << 20;
/// A request is given up after this long. Its device sends it again.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_millis(25);

struct Pending {
    request: Request,
    answer: oneshot::Sender<SequencerAnswer>,
    since: Instant,
    was_sent: bool,
    _room: OwnedSemaphorePermit,
}

pub(super) struct SequencerRoute {
    queue: mpsc::UnboundedSender<Pending>,
    room: Arc<Semaphore>,
    courier: Arc<Courier>,
    _task: AbortOnDropHandle<()>,
}

struct Courier {
    store: StoreId,
    local: Arc<dyn Sequencer>,
    holder: Arc<LeaseHolder>,
    peers: watch::Receiver<Peers>,
    /// Sent, and not yet answered.
    unanswered: Mutex<VecDeque<Pending>>,
    /// A sequencer keeps reports in memory, so they go to one that will not be displaced.
    carries_reports: watch::Sender<bool>,
}

impl SequencerRoute {
    pub fn start(
        store: StoreId,
        local: Arc<dyn Sequencer>,
        holder: Arc<LeaseHolder>,
        peers: watch::Receiver<Peers>,
    ) -> Self {
        holder.readiness.opened(store);
        let (queue, requests) = mpsc::unbounded_channel();
        let courier = Arc::new(Courier {
            store,
            local,
            holder,
            peers,
            unanswered: Mutex::default(),
            carries_reports: watch::Sender::new(false),
        });
        let task = AbortOnDropHandle::new(tokio::spawn(courier.clone().run(requests)));
        Self {
            queue,
            room: Arc::new(Semaphore::new(QUEUE_BYTES)),
            courier,
            _task: task,
        }
    }
}

impl Drop for SequencerRoute {
    fn drop(&mut self) {
        self.courier.holder.readiness.closed(self.courier.store);
    }
}

#[async_trait]
impl Sequencer for SequencerRoute {
    async fn ask(&self, request: Request) -> PendingAnswer {
        let (answer, ticket) = oneshot::channel();
        self.courier.holder.note_request();
        if matches!(request, Request::Report { .. }) {
            self.courier.carries_reports.send_replace(true);
        }
        let bytes = postcard::experimental::serialized_size(&request).unwrap_or(QUEUE_BYTES);
        let share = bytes.clamp(QUEUE_BYTES / QUEUE_REQUESTS, QUEUE_BYTES) as u32;
        if let Ok(room) = self.room.clone().acquire_many_owned(share).await {
            let _ = self.queue.send(Pending {
                request,
                answer,
                since: Instant::now(),
                was_sent: false,
                _room: room,
            });
        }
        ticket
    }
}

impl Courier {
    async fn run(self: Arc<Self>, mut queue: mpsc::UnboundedReceiver<Pending>) {
        let mut current = None;
        loop {
            // A store with nothing to ask starts no conversation.
            if self.unanswered.lock().is_empty() {
                let Some(first) = queue.recv().await else {
                    return;
                };
                self.unanswered.lock().push_back(first);
            }
            let chosen = self.sequencer();
            if chosen != current {
                self.turn_to(chosen.as_ref());
                current = chosen;
            }
            if !self.prune(current.as_ref(), &mut queue) {
                continue;
            }
            let attempt = async {
                if let Some(sequencer) = &current {
                    self.converse(sequencer, &mut queue).await;
                    self.holder.renew_now();
                }
                sleep(RETRY_AFTER).await;
            };
            tokio::select! {
                biased;
                () = attempt => {}
                () = self.await_change(current.as_ref()) => {}
            }
        }
    }

    fn sequencer(&self) -> Option<Address> {
        let peers = self.peers.borrow();
        if *self.carries_reports.borrow() {
            peers.lasting_sequencer(self.store).cloned()
        } else {
            peers.sequencer(self.store).cloned()
        }
    }

    fn turn_to(&self, sequencer: Option<&Address>) {
        tracing::info!(store = %self.store, sequencer, "the store has a new sequencer");
        self.holder.metrics.sequencer_changes.inc();
    }

    /// Takes in all that is queued, and lets go of what nobody waits for, or should wait for any
    /// longer. Returns whether anything is left.
    fn prune(
        &self,
        sequencer: Option<&Address>,
        queue: &mut mpsc::UnboundedReceiver<Pending>,
    ) -> bool {
        let is_hopeless = self.peers.borrow().is_hopeless(sequencer);
        let mut unanswered = self.unanswered.lock();
        unanswered.extend(std::iter::from_fn(|| queue.try_recv().ok()));
        unanswered
            .retain(|it| !is_hopeless && !it.answer.is_closed() && it.since.elapsed() < PATIENCE);
        !unanswered.is_empty()
    }

    /// Ends when the sequencer of a waiting request changes, or there are requests to give up. While none waits, no news of
    /// the other relays wakes this store.
    async fn await_change(&self, current: Option<&Address>) {
        let (mut peers, mut reports) = (self.peers.clone(), self.carries_reports.subscribe());
        loop {
            let oldest = self
                .until(|it| it.front().map(|pending| pending.since))
                .await;
            if peers.borrow_and_update().is_hopeless(current)
                || self.sequencer().as_ref() != current
                || oldest.elapsed() >= PATIENCE
            {
                return;
            }
            if oldest.elapsed() >= LATE_AFTER
                && let Some(link) = current.and_then(|it| peers.borrow().links.get(it).cloned())
            {
                link.note_late_request();
            }
            tokio::select! {
                biased;
                () = self.until(|it| it.is_empty().then_some(())) => {}
                Ok(()) = peers.changed() => {}
                _ = reports.changed() => {}
                () = sleep(LATE_AFTER) => {}
            }
        }
    }

    /// It needs no waker: only the conversation changes the unanswered requests, and this is polled right after that.
    async fn until<T>(&self, found: impl Fn(&VecDeque<Pending>) -> Option<T>) -> T {
        poll_fn(|_| found(&self.unanswered.lock()).map_or(Poll::Pending, Poll::Ready)).await
    }

    /// Passes requests and answers until the sequencer leaves one unanswered.
    async fn converse(&self, sequencer: &Address, queue: &mut mpsc::UnboundedReceiver<Pending>) {
        let requests = self.requests(sequencer, queue);
        let mut replies = match self.peers.borrow().links.get(sequencer) {
            Some(link) => link.converse(self.store, requests),
            None if *sequencer == self.holder.address => {
                answers(&*self.local, requests).map(Ok).boxed()
            }
            None => return,
        };
        while let Some(reply) = replies.next().await {
            match reply {
                Ok(answer) => {
                    if let Some(pending) = self.unanswered.lock().pop_front() {
                        let _ = pending.answer.send(answer);
                    }
                }
                Err(reason) => {
                    tracing::warn!(store = %self.store, sequencer, reason, "the sequencer cannot open the store");
                    self.carries_reports.send_replace(false);
                }
            }
        }
    }

    /// All that is unanswered, then each new request, which counts as unanswered from then on. They end with one
    /// that belongs to another sequencer.
    fn requests<'a>(
        &'a self,
        sequencer: &'a Address,
        queue: &'a mut mpsc::UnboundedReceiver<Pending>,
    ) -> impl Stream<Item = Request> + 'a {
        let send = |pending: &mut Pending| {
            let is_again = std::mem::replace(&mut pending.was_sent, true);
            self.holder.metrics.resent.inc_by(is_again.into());
            pending.request.clone()
        };
        let earlier: Vec<_> = self.unanswered.lock().iter_mut().map(send).collect();
        let new = stream::poll_fn(|cx| queue.poll_recv(cx)).map(move |mut pending| {
            let is_its_turn = self.sequencer().as_ref() == Some(sequencer);
            let request = is_its_turn.then(|| send(&mut pending));
            self.unanswered.lock().push_back(pending);
            request
        });
        stream::iter(earlier).chain(new.scan((), |(), request| ready(request)))
    }
}
