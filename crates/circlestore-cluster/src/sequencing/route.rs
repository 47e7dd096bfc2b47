//! Getting one store's requests answered, in order, by whichever relay is its sequencer.
//!
//! A request is kept until it is answered. When the sequencer changes or hangs up, all that are
//! unanswered are sent again in their order, and a sequencer recognises an entry that is already in
//! the log. So a takeover ends no session.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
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
use tokio_rustls::TlsConnector;
use tokio_util::task::AbortOnDropHandle;

use super::{
    lease::{LAPSE, LeaseHolder, RENEW_EVERY},
    link::{self, PeerReply},
    roll::{Address, Roll},
};

/// A request takes its share of the bytes, and at least as much as lets only so many in.
pub(super) const QUEUE_REQUESTS: usize = 16_384;
const QUEUE_BYTES: usize = 32 << 20;
/// A sequencer that is silent for longer than its lease would last, if it were dead, is alive and
/// out of reach.
const UNREACHABLE: Duration = LAPSE.saturating_add(Duration::from_millis(375));
/// How long the other relays have to agree that it is, and so depose it, before this one sends its
/// devices to them.
const CUT_OFF: Duration = UNREACHABLE.saturating_add(Duration::from_millis(375));
/// A request is given up after this long. Its device sends it again.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_millis(25);

struct Pending {
    request: Request,
    answer: oneshot::Sender<SequencerAnswer>,
    since: Instant,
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
    tls: Option<TlsConnector>,
    roll: watch::Receiver<Roll>,
    /// Sent, and not yet answered.
    unanswered: Mutex<VecDeque<Pending>>,
    /// In witnessed time.
    heard_at: Mutex<Duration>,
    /// Why the sequencer could not be dialled, for the operator.
    dial_error: Mutex<Option<String>>,
    is_cut_off: AtomicBool,
    /// A sequencer keeps reports in memory, so they go to one that will not be displaced.
    carries_reports: watch::Sender<bool>,
}

impl SequencerRoute {
    pub fn start(
        store: StoreId,
        local: Arc<dyn Sequencer>,
        holder: Arc<LeaseHolder>,
        tls: Option<TlsConnector>,
    ) -> Self {
        holder.opened(store);
        let (queue, requests) = mpsc::unbounded_channel();
        let (unanswered, heard_at, dial_error, is_cut_off) = Default::default();
        let courier = Arc::new(Courier {
            store,
            local,
            roll: holder.roll(),
            holder,
            tls,
            unanswered,
            heard_at,
            dial_error,
            is_cut_off,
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

    pub fn is_cut_off(&self) -> bool {
        self.courier.is_cut_off.load(Ordering::Relaxed)
    }
}

impl Drop for SequencerRoute {
    fn drop(&mut self) {
        self.courier.holder.closed(self.courier.store);
    }
}

#[async_trait]
impl Sequencer for SequencerRoute {
    async fn ask(&self, request: Request) -> PendingAnswer {
        let (answer, ticket) = oneshot::channel();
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
            let chosen = self.sequencer();
            if chosen != current {
                self.turn_to(chosen.as_ref());
                current = chosen;
            }
            self.prune(&mut queue);
            let attempt = async {
                if let Some(sequencer) = &current {
                    self.converse(sequencer, &mut queue).await;
                    self.holder.renew_now();
                }
                sleep(RETRY_AFTER).await;
            };
            tokio::select! {
                biased;
                () = self.await_change(current.as_ref()) => {}
                () = attempt => {}
            }
        }
    }

    fn sequencer(&self) -> Option<Address> {
        let roll = self.roll.borrow();
        if *self.carries_reports.borrow() {
            roll.lasting_sequencer(self.store).cloned()
        } else {
            roll.sequencer(self.store).cloned()
        }
    }

    fn turn_to(&self, sequencer: Option<&Address>) {
        tracing::info!(store = %self.store, sequencer, "the store has a new sequencer");
        self.holder.metrics.sequencer_changes.inc();
        self.heard();
    }

    /// Takes in all that is queued, and lets go of what nobody waits for, or should wait for any
    /// longer.
    fn prune(&self, queue: &mut mpsc::UnboundedReceiver<Pending>) {
        let is_hopeless = self.is_hopeless();
        let mut unanswered = self.unanswered.lock();
        unanswered.extend(std::iter::from_fn(|| queue.try_recv().ok()));
        unanswered
            .retain(|it| !is_hopeless && !it.answer.is_closed() && it.since.elapsed() < PATIENCE);
    }

    fn is_hopeless(&self) -> bool {
        self.is_cut_off.load(Ordering::Relaxed) || !self.holder.is_in_touch()
    }

    /// Ends when the sequencer changes, or there are requests to give up.
    async fn await_change(&self, current: Option<&Address>) {
        let (mut roll, mut reports) = (self.roll.clone(), self.carries_reports.subscribe());
        roll.mark_unchanged();
        while self.sequencer().as_ref() == current {
            if let Some(other) = current.filter(|&it| *it != self.holder.address) {
                self.judge_silence(other);
            }
            let oldest = self.unanswered.lock().front().map(|pending| pending.since);
            if oldest.is_some_and(|since| self.is_hopeless() || since.elapsed() >= PATIENCE) {
                return;
            }
            tokio::select! {
                _ = tokio::time::timeout(RENEW_EVERY, roll.changed()) => {}
                _ = reports.changed() => {}
            }
        }
    }

    fn judge_silence(&self, sequencer: &Address) {
        let silence = self
            .roll
            .borrow()
            .witnessed
            .saturating_sub(*self.heard_at.lock());
        if silence >= UNREACHABLE {
            self.holder.complain_of(sequencer);
        }
        if silence >= CUT_OFF && !self.is_cut_off.swap(true, Ordering::Relaxed) {
            let error = self.dial_error.lock().take();
            tracing::warn!(store = %self.store, sequencer, error, "cannot reach the sequencer, so devices are sent away");
            self.holder.metrics.cut_off.inc();
        }
    }

    fn heard(&self) {
        *self.heard_at.lock() = self.roll.borrow().witnessed;
        if self.is_cut_off.swap(false, Ordering::Relaxed) {
            self.holder.metrics.cut_off.dec();
        }
    }

    /// Passes requests and answers until the sequencer leaves one unanswered.
    async fn converse(&self, sequencer: &Address, queue: &mut mpsc::UnboundedReceiver<Pending>) {
        let requests = self.requests(queue);
        let mut replies = if *sequencer == self.holder.address {
            link::answers(&*self.local, requests)
        } else {
            match link::forward(self.tls.as_ref(), sequencer, self.store, requests).await {
                Ok(replies) => replies,
                Err(error) => return *self.dial_error.lock() = Some(error.to_string()),
            }
        };
        while let Some(reply) = replies.next().await {
            if let PeerReply::Unable(reason) = reply {
                self.carries_reports.send_replace(false);
                return *self.dial_error.lock() = Some(reason);
            }
            self.heard();
            if let PeerReply::Answer(answer) = reply
                && let Some(pending) = self.unanswered.lock().pop_front()
            {
                let _ = pending.answer.send(answer);
            }
        }
    }

    /// All that is unanswered, then each new request, which counts as unanswered from then on.
    fn requests<'a>(
        &'a self,
        queue: &'a mut mpsc::UnboundedReceiver<Pending>,
    ) -> impl Stream<Item = Request> + 'a {
        let again: Vec<_> = self
            .unanswered
            .lock()
            .iter()
            .map(|pending| pending.request.clone())
            .collect();
        let new = stream::poll_fn(|cx| queue.poll_recv(cx)).map(|pending| {
            let request = pending.request.clone();
            self.unanswered.lock().push_back(pending);
            request
        });
        stream::iter(again)
            .inspect(|_| _ = self.holder.metrics.resent.inc())
            .chain(new)
    }
}

impl Drop for Courier {
    fn drop(&mut self) {
        self.heard();
    }
}
