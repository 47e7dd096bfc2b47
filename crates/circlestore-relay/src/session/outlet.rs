//! The sending half of a connection. Any message waits while the socket is full. Data also waits for
//! credit, and for a turn from the [scheduler](crate::scheduler).

use std::{convert::Infallible, future::poll_fn, sync::Arc, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{
    StoreId,
    codec::encode,
    message::{Fragment, ToDevice},
};
use futures_util::FutureExt;

use super::End;
use crate::{
    Unserved,
    context::RelayContext,
    fanout::{Downlink, Line},
    limits::{ReadLane, StoreStep},
    rates::UserRate,
    scheduler::Class,
};

/// The shared counter of bytes is touched only this often, as every core would otherwise contend
/// for it.
const COUNT_EVERY: usize = 16 << 10;
/// Finding something to send costs about as much as sending this many bytes.
const LEAST_SPENT: usize = 4 << 10;
/// See [`Outlet::usual_saving`].
const SAVING_GROWTH: u64 = 3;
/// After this long the trouble may be with one store on this relay alone.
const KEPT_FOR_A_STORE: Duration = Duration::from_secs(5);

pub(super) struct Outlet<'a> {
    downlink: Arc<Downlink>,
    context: &'a RelayContext,
    uncounted: usize,
    /// Bytes since its last turn.
    spent: usize,
    /// It has had to wait for nothing since that turn.
    has_turn: bool,
    takes_turns: bool,
    /// Bytes of catching up that the scheduler has yet to count.
    unprobed: usize,
    /// When it last sent anything.
    spoke_at: Duration,
    is_urgent: bool,
    /// What the latest advice to load asked a checkpoint to save.
    advised_saving: Option<u64>,
    /// Whose rate that counts against, once the greeting has shown who it is.
    payer: Option<(StoreId, Arc<UserRate>)>,
}

impl<'a> Outlet<'a> {
    pub fn new(line: Arc<dyn Line>, context: &'a RelayContext) -> Self {
        let downlink = Downlink::new(line, context.limits().window_bytes, context.host().now());
        Self::on(downlink.into(), context)
    }

    /// Another way onto the same connection, whose messages go between this one's.
    pub fn share(&self) -> Self {
        Self::on(self.downlink.clone(), self.context)
    }

    fn on(downlink: Arc<Downlink>, context: &'a RelayContext) -> Self {
        Self {
            downlink,
            context,
            uncounted: 0,
            spent: 0,
            has_turn: false,
            takes_turns: true,
            unprobed: 0,
            spoke_at: context.host().now(),
            is_urgent: false,
            advised_saving: None,
            payer: None,
        }
    }

    pub fn downlink(&self) -> &Arc<Downlink> {
        &self.downlink
    }

    /// Lets it catch up ahead of the others.
    pub fn skip_turns(&mut self) {
        self.takes_turns = false;
    }

    /// Says whether its device is one of those for [`ReadLane::Urgent`].
    pub fn set_urgent(&mut self, is_urgent: bool) {
        self.is_urgent = is_urgent;
    }

    /// The lane for a read that would usually wait in this one.
    pub fn lane(&self, usual: ReadLane) -> ReadLane {
        if self.is_urgent {
            ReadLane::Urgent
        } else {
            usual
        }
    }

    pub fn charge_reads_to(&mut self, store: StoreId, rate: Arc<UserRate>) {
        self.payer = Some((store, rate));
    }

    pub fn send(
        &mut self,
        message: &ToDevice,
    ) -> impl Future<Output = Result<(), End>> + use<'_, 'a> {
        self.send_encoded(encode(message).into())
    }

    pub async fn send_encoded(&mut self, message: Bytes) -> Result<(), End> {
        self.spoke_at = self.context.host().now();
        self.uncounted += message.len();
        if self.uncounted >= COUNT_EVERY {
            self.context
                .metrics()
                .sent_bytes
                .inc_by(std::mem::take(&mut self.uncounted) as u64);
        }
        poll_fn(|cx| self.downlink.line().poll_feed(cx, &message))
            .await
            .or(Err(End::Silent))
    }

    /// Sends a message as credit allows. One that is large for the device's link goes in fragments,
    /// so that answers can go between them.
    pub async fn send_data(&mut self, mut message: Bytes) -> Result<(), End> {
        let mut is_first = true;
        loop {
            let credit = self.await_credit().await?;
            // Pages are built to the credit and end a little beyond it, which is no reason to split.
            let is_last = message.len() / 2 <= credit;
            let bytes = message.split_to(if is_last { message.len() } else { credit });
            self.send_piece(bytes, is_first, is_last).await?;
            if is_last {
                return Ok(());
            }
            is_first = false;
        }
    }

    /// Sends a block that ends in a large write to the store, without copying that write whole.
    pub async fn send_large_write(&mut self, start: Bytes, write: Bytes) -> Result<(), End> {
        let mut is_first = true;
        for (mut rest, is_end) in [(start, false), (write, true)] {
            while !rest.is_empty() {
                let credit = self.await_credit().await?;
                let bytes = rest.split_to(credit.min(rest.len()));
                let is_last = is_end && rest.is_empty();
                self.send_piece(bytes, std::mem::take(&mut is_first), is_last)
                    .await?;
            }
        }
        Ok(())
    }

    /// Sends all or part of a message that there is credit for, with any probes that are due.
    async fn send_piece(&mut self, bytes: Bytes, is_first: bool, is_last: bool) -> Result<(), End> {
        let now = self.context.host().now();
        let ahead = self.downlink.probe_ahead_of(bytes.len(), now);
        let behind = self.downlink.note_sent(bytes.len(), now);
        self.spent += bytes.len().max(LEAST_SPENT);
        if self.downlink.claim().class == Class::CatchingUp {
            // Only what a probe follows will be acknowledged soon.
            self.unprobed += bytes.len();
            if behind.is_some() {
                let bytes = std::mem::take(&mut self.unprobed);
                self.count_in_flight(bytes);
            }
        }
        let piece = if is_first && is_last {
            bytes
        } else {
            let fragment = Fragment {
                is_first,
                is_last,
                bytes,
            };
            encode(&ToDevice::Fragment(fragment)).into()
        };
        for message in ahead.into_iter().chain([piece]).chain(behind) {
            self.send_encoded(message).await?;
        }
        Ok(())
    }

    fn count_in_flight(&self, bytes: usize) {
        let flight = self.context.scheduler().note_sent(bytes);
        self.downlink.keep_flight(flight);
    }

    /// Waits for credit and a turn, and returns how large a piece of data may be sent.
    pub async fn await_credit(&mut self) -> Result<usize, End> {
        // The turn comes last, so that it is used at once. A window that closes meanwhile lets this one piece through.
        loop {
            match self.downlink.credit(self.context.host().now()) {
                Some(credit) => return self.await_turn().await.map(|()| credit),
                None => Box::pin(self.await_acknowledgement()).await?,
            }
        }
    }

    async fn await_acknowledgement(&mut self) -> Result<(), End> {
        let downlink = self.downlink.clone();
        // A window that has just shrunk may be full of data that no probe follows.
        if let Some(probe) = downlink.note_sent(0, self.context.host().now()) {
            self.send_encoded(probe).await?;
        }
        self.end_turn();
        self.keep_device_for(downlink.changed(), |_| true).await
    }

    /// Tells the device that it is far behind, and waits until it has heard. If it takes the advice,
    /// its `Hello` comes before its acknowledgement, so no more blocks are sent in vain.
    pub async fn advise_loading(&mut self, least_saving: u64) -> Result<(), End> {
        self.advised_saving = Some(least_saving);
        // A load is catching up, and the advice waits for its turn, so that what the device is then offered is fresh.
        if self.downlink.claim().class != Class::CatchingUp {
            self.downlink.set_class(Class::CatchingUp);
            self.end_turn();
            self.await_turn().await?;
        }
        self.downlink.set_loading();
        self.context.metrics().advised_loads.inc();
        self.send_data(encode(&ToDevice::Behind).into()).await?;
        if let Some(probe) = self.downlink.probe(self.context.host().now()) {
            // Advice costs nothing, so without this thousands would have it before the first asked for a chunk.
            self.count_in_flight(self.context.limits().page());
            self.send(&ToDevice::Probe(probe)).await?;
            while self.downlink.is_awaiting(probe) {
                self.await_acknowledgement().await?;
            }
        }
        Ok(())
    }

    /// Whether a load that began now would wait for many others, and so end long after its checkpoint.
    pub fn would_load_late(&self) -> bool {
        self.takes_turns
            && !self.downlink.claim().is_loading
            && self.context.scheduler().has_a_crowd_catching_up()
    }

    /// How much a checkpoint must save to be offered in a greeting. One that follows advice is held
    /// to the same measure as the advice was.
    pub fn take_least_saving(&mut self) -> u64 {
        let usual = self.usual_saving();
        self.advised_saving.take().unwrap_or(usual)
    }

    /// Each load in a row must save more than the one before. A device whose load takes longer than a keeper's next
    /// checkpoint would otherwise load for ever, and some of its writes go out only once it has read up to its `Welcome`.
    pub fn usual_saving(&self) -> u64 {
        let times = SAVING_GROWTH.saturating_pow(self.downlink.loads());
        (self.context.limits().least_saving_bytes).saturating_mul(times)
    }

    /// Sends some of what a device has missed.
    pub async fn send_missed(&mut self, message: Bytes) -> Result<(), End> {
        let bytes = message.len();
        self.send_data(message).await?;
        self.charge_missed(bytes).await
    }

    /// Counts data that was read from the log for a device, and waits if its user is reading too fast.
    pub async fn charge_missed(&mut self, bytes: usize) -> Result<(), End> {
        let context = self.context;
        let wait = self
            .payer
            .as_ref()
            .map(|(store, rate)| rate.charge_read(bytes.max(LEAST_SPENT), context, *store));
        match wait.filter(|wait| !wait.is_zero()) {
            Some(wait) => {
                self.end_turn();
                Box::pin(self.keep_device_for(context.host().sleep(wait), |_| true)).await
            }
            None => Ok(()),
        }
    }

    /// It is about to wait for something that may wake thousands at once.
    pub fn end_turn(&mut self) {
        self.has_turn = false;
    }

    /// Waits for a turn, unless some of the last one is left.
    pub async fn await_turn(&mut self) -> Result<(), End> {
        let is_spent = self.spent >= self.context.limits().page();
        if is_spent || !self.has_turn {
            let is_held_back = self.takes_turns
                && (self.downlink.claim().class == Class::CatchingUp
                    || self.context.scheduler().is_busy());
            if is_spent || is_held_back {
                Box::pin(self.wait_in_line()).await?;
            }
            self.spent = 0;
            self.has_turn = true;
        }
        Ok(())
    }

    async fn wait_in_line(&mut self) -> Result<(), End> {
        self.flush().await?;
        if !self.takes_turns {
            tokio::task::yield_now().await;
            return Ok(());
        }
        let (scheduler, downlink) = (self.context.scheduler(), self.downlink.clone());
        let called = async {
            loop {
                let claim = downlink.claim();
                tokio::select! {
                    biased;
                    () = scheduler.turn(claim) => break,
                    () = downlink.promoted(), if claim.class == Class::CatchingUp => {}
                }
            }
        };
        // Thousands may be waiting, and each `Wait` costs as much as a block. In a session a device bears
        // three heartbeats' silence, and before that less.
        let beats = match downlink.claim().class {
            Class::Saving | Class::Live | Class::Queued | Class::CatchingUp => 4,
            Class::Greeting | Class::Handshake => 2,
        };
        tokio::select! {
            biased;
            () = called => Ok(()),
            Err(end) = self.say_wait(beats, |_| true) => Err(end),
        }
    }

    /// Awaits work that may have to queue for the engine.
    pub async fn await_read<T>(
        &mut self,
        read: impl Future<Output = Result<T, Unserved>>,
    ) -> Result<T, End> {
        Ok(self
            .keep_device_for(read, |context| {
                context.reads().is_moving(context.host().now())
            })
            .await??)
    }

    /// Awaits the opening of a store for an enrolment, which would start again from nothing at another relay.
    pub async fn await_opening<T>(
        &mut self,
        opening: impl Future<Output = Result<T, Unserved>>,
    ) -> Result<T, End> {
        let (context, mut opening) = (self.context, std::pin::pin!(opening));
        let kept = self.keep_device_for(&mut opening, |_| true);
        // After that long the engine may be stuck, and the device is left to try elsewhere.
        let opened = context
            .host()
            .within(context.limits().handshake(), kept)
            .await;
        Ok(match opened {
            Some(opened) => opened??,
            None => opening.await?,
        })
    }

    /// Awaits a greeting's store. For a while the device is kept if other greetings get theirs, since the relay is then
    /// only slow, and the next would have the same work to do. From a relay that has lost its engine it hears nothing.
    pub async fn await_store<T>(
        &mut self,
        step: StoreStep,
        finding: impl Future<Output = Result<Option<T>, Unserved>>,
    ) -> Result<Option<T>, End> {
        let (context, mut finding) = (self.context, std::pin::pin!(finding));
        let (host, heartbeat) = (context.host(), 2 * context.limits().beat());
        let began = host.now();
        let is_moving = |context: &RelayContext| {
            let lately = host.now().saturating_sub(heartbeat).max(began);
            host.now() < began + KEPT_FOR_A_STORE && context.reads().has_passed_since(step, lately)
        };
        let found = match self.keep_device_for(&mut finding, is_moving).await {
            Ok(found) => found?,
            // An opening that ended with each device that left would never be finished.
            Err(end) => return finding.map(|_| Err(end)).await,
        };
        if found.is_some() {
            context.reads().note_passed(step, host.now());
        }
        Ok(found)
    }

    pub async fn flush(&mut self) -> Result<(), End> {
        poll_fn(|cx| self.downlink.line().poll_flush(cx))
            .await
            .or(Err(End::Silent))
    }

    /// A device that heard nothing would start again elsewhere, at the back of another queue.
    async fn keep_device_for<T>(
        &mut self,
        work: impl Future<Output = T>,
        is_moving: impl Fn(&RelayContext) -> bool,
    ) -> Result<T, End> {
        tokio::select! {
            biased;
            done = work => Ok(done),
            Err(end) = self.say_wait(2, is_moving) => Err(end),
        }
    }

    /// The silence is counted from the last message, since several short waits may follow each other.
    async fn say_wait(
        &mut self,
        beats: u32,
        is_moving: impl Fn(&RelayContext) -> bool,
    ) -> Result<Infallible, End> {
        let (host, beat) = (self.context.host(), self.context.limits().beat());
        let mut since = self.spoke_at.max(self.downlink.sent_at());
        loop {
            self.flush().await?;
            host.sleep_until((since + beats * beat).max(host.now() + beat))
                .await;
            since = host.now();
            if is_moving(self.context) {
                self.send(&ToDevice::Wait).await?;
            }
        }
    }
}

impl Drop for Outlet<'_> {
    fn drop(&mut self) {
        self.context
            .metrics()
            .sent_bytes
            .inc_by(self.uncounted as u64);
    }
}
