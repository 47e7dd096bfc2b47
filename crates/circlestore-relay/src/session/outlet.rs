//! The sending half of a connection. Any message waits while the socket is full. Data also waits for
//! credit, and data that a device has missed waits for its turn among those that are catching up.

use std::{convert::Infallible, future::poll_fn, pin::pin, sync::Arc};

use bytes::Bytes;
use circlestore_protocol::{
    StoreId,
    codec::encode,
    message::{Fragment, ToDevice},
};
use futures_util::future::poll_immediate;

use super::End;
use crate::{
    Unserved,
    context::RelayContext,
    fanout::{Downlink, Line},
    limits::{FEW_SESSIONS, ReadLane},
    rates::UserRate,
};

/// The shared counter of bytes is touched only this often, as every core would otherwise contend
/// for it.
const COUNT_EVERY: usize = 16 << 10;
/// Finding something to send costs about as much as sending this many bytes.
const LEAST_SPENT: usize = 4 << 10;

/// Whether data shares the relay's [rate for catching up](crate::limits::CatchUpRate).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum DataKind {
    /// New writes, and the roster changes without which a device cannot send its own.
    Urgent,
    Backlog,
}

pub(super) struct Outlet<'a> {
    downlink: Arc<Downlink>,
    context: &'a RelayContext,
    uncounted: usize,
    /// Bytes of catching up since its last turn.
    spent: usize,
    takes_turns: bool,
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
            takes_turns: true,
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
    pub async fn send_data(&mut self, mut message: Bytes, kind: DataKind) -> Result<(), End> {
        let mut is_first = true;
        loop {
            let credit = self.await_credit().await?;
            // Pages are built to the credit and end a little beyond it, which is no reason to split.
            let is_last = message.len() / 2 <= credit;
            let bytes = message.split_to(if is_last { message.len() } else { credit });
            if kind == DataKind::Backlog && self.takes_turns && self.is_worth_pacing(bytes.len()) {
                Box::pin(self.await_share_of_link(bytes.len())).await?;
            }
            self.send_piece(bytes, is_first, is_last).await?;
            if is_last {
                return Ok(());
            }
            is_first = false;
        }
    }

    /// A few windows cannot add up to a long queue, and a small piece adds little.
    fn is_worth_pacing(&self, bytes: usize) -> bool {
        self.context.limits().catch_up_bytes_per_second.is_some()
            || bytes > LEAST_SPENT && self.context.subscribers().get() > FEW_SESSIONS as i64
    }

    async fn await_share_of_link(&mut self, bytes: usize) -> Result<(), End> {
        let (context, downlink) = (self.context, self.downlink.clone());
        let (rate, host) = (context.catch_up_rate(), context.host().as_ref());
        let admitted = async {
            loop {
                tokio::select! {
                    biased;
                    () = rate.admit(bytes, downlink.rank(), host) => break,
                    () = downlink.promoted() => {}
                }
            }
        };
        self.keep_device_for(admitted, |_| true).await
    }

    /// Sends a block that ends in a large write to the store. Every session has that write to send
    /// at the same moment, which would keep all the threads busy until the last had finished. So
    /// each fragment waits for one of a few places, and the other threads go on answering.
    pub async fn send_large_write(&mut self, start: Bytes, write: Bytes) -> Result<(), End> {
        let (context, mut is_first) = (self.context, true);
        for (mut rest, is_end) in [(start, false), (write, true)] {
            while !rest.is_empty() {
                let credit = self.await_credit().await?;
                let bytes = rest.split_to(credit.min(rest.len()));
                let place = context.passing_on().acquire();
                let place = self.keep_device_for(place, |_| true).await?;
                tokio::task::yield_now().await;
                let is_last = is_end && rest.is_empty();
                let is_first = std::mem::take(&mut is_first);
                let mut sending = pin!(async {
                    self.send_piece(bytes, is_first, is_last).await?;
                    self.flush().await
                });
                // The place is for the relay's own work. A full socket must not keep it.
                let sent = poll_immediate(&mut sending).await;
                drop(place);
                match sent {
                    Some(sent) => sent?,
                    None => sending.await?,
                }
            }
        }
        Ok(())
    }

    /// Sends all or part of a message that there is credit for, with any probes that are due.
    async fn send_piece(&mut self, bytes: Bytes, is_first: bool, is_last: bool) -> Result<(), End> {
        let now = self.context.host().now();
        let ahead = self.downlink.probe_ahead_of(bytes.len(), now);
        let behind = self.downlink.note_sent(bytes.len(), now);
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

    /// Returns how large a piece of data may be sent.
    pub async fn await_credit(&mut self) -> Result<usize, End> {
        loop {
            match self.downlink.credit(self.context.host().now()) {
                Some(credit) => return Ok(credit),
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
        self.keep_device_for(downlink.changed(), |_| true).await?;
        // Acknowledgements wake thousands at once. If each then sent a page, the next ones would be
        // read late, and every link would look slow.
        if self.takes_turns && self.context.host().is_crowded() {
            self.await_turn().await?;
        }
        Ok(())
    }

    /// Tells the device that it is far behind, and waits until it has heard. If it takes the advice,
    /// its `Hello` comes before its acknowledgement, so no more blocks are sent in vain.
    pub async fn advise_loading(&mut self, least_saving: u64) -> Result<(), End> {
        self.advised_saving = Some(least_saving);
        self.context.metrics().advised_loads.inc();
        self.send_data(encode(&ToDevice::Behind).into(), DataKind::Urgent)
            .await?;
        if let Some(probe) = self.downlink.probe(self.context.host().now()) {
            self.send(&ToDevice::Probe(probe)).await?;
            while self.downlink.is_awaiting(probe) {
                self.await_acknowledgement().await?;
            }
        }
        Ok(())
    }

    /// How much a checkpoint must save to be offered in a greeting. One that follows advice is held
    /// to the same measure as the advice was.
    pub fn take_least_saving(&mut self) -> u64 {
        let usual = self.context.limits().least_saving_bytes;
        self.advised_saving.take().unwrap_or(usual)
    }

    /// Sends some of what a device has missed.
    pub async fn send_missed(&mut self, message: Bytes, kind: DataKind) -> Result<(), End> {
        let bytes = message.len();
        self.send_data(message, kind).await?;
        self.charge_missed(bytes).await
    }

    /// Counts data that was read from the log for a device, and waits if its user is reading too
    /// fast or it has had its turn.
    pub async fn charge_missed(&mut self, bytes: usize) -> Result<(), End> {
        let context = self.context;
        let wait = self
            .payer
            .as_ref()
            .map(|(store, rate)| rate.charge_read(bytes.max(LEAST_SPENT), context, *store));
        self.spend_turn(bytes).await?;
        match wait.filter(|wait| !wait.is_zero()) {
            Some(wait) => {
                Box::pin(self.keep_device_for(context.host().sleep(wait), |_| true)).await
            }
            None => Ok(()),
        }
    }

    /// Sends a chunk. Chunks are charged to no user's rate: they are sent as they were stored, which costs
    /// little, and a new device should have them as fast as its network allows.
    pub async fn send_taking_turns(&mut self, message: Bytes) -> Result<(), End> {
        let bytes = message.len();
        self.send_data(message, DataKind::Backlog).await?;
        self.spend_turn(bytes).await
    }

    /// After each page's worth, the others that are catching up get a turn.
    async fn spend_turn(&mut self, bytes: usize) -> Result<(), End> {
        self.spent += bytes.max(LEAST_SPENT);
        if self.spent >= self.context.limits().page() {
            self.await_turn().await?;
        }
        Ok(())
    }

    /// Waits among those that are catching up.
    pub async fn await_turn(&mut self) -> Result<(), End> {
        self.spent = 0;
        self.flush().await?;
        let catching_up = self.context.catching_up();
        let host = self.context.host();
        if !self.takes_turns {
            tokio::task::yield_now().await;
            return Ok(());
        }
        Box::pin(self.keep_device_for(catching_up.pass(host.let_others_run()), |_| true)).await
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

    pub async fn flush(&mut self) -> Result<(), End> {
        poll_fn(|cx| self.downlink.line().poll_flush(cx))
            .await
            .or(Err(End::Silent))
    }

    /// A device that heard nothing would start again elsewhere, at the back of another queue.
    async fn keep_device_for<T>(
        &mut self,
        work: impl Future<Output = T>,
        is_moving: fn(&RelayContext) -> bool,
    ) -> Result<T, End> {
        tokio::select! {
            biased;
            done = work => Ok(done),
            Err(end) = self.say_wait(is_moving) => Err(end),
        }
    }

    async fn say_wait(&mut self, is_moving: fn(&RelayContext) -> bool) -> Result<Infallible, End> {
        loop {
            self.flush().await?;
            self.context
                .host()
                .sleep(2 * self.context.limits().beat())
                .await;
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
