//! The way to one device, with its flow control. A session's two halves and its store's fan-out
//! all share it.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{Position, codec::encode, message::ToDevice};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{DelaySample, Line, window::Window};
use crate::scheduler::{Claim, Class, Flight};

/// Twice as many pieces as the largest window has.
const MOST_FLIGHTS: usize = 128;

pub(crate) struct Downlink {
    line: Arc<dyn Line>,
    state: Mutex<FlowState>,
    changed: Notify,
    promoted: Notify,
}

struct FlowState {
    window: Window,
    /// Whether the relay is reading from the device. If it is not, it would wait in vain for an
    /// acknowledgement, so data is neither counted nor held back.
    is_reading: bool,
    claim: Claim,
    /// The catching up that the scheduler counts as on its way, each with the first probe that covers it.
    flights: VecDeque<(u64, Flight)>,
    sent_at: Duration,
    /// The offers that it has been made since it was last live.
    loads: u32,
    /// The device has said that its outbox waits until it has read this far.
    outbox_waits_for: Position,
}

impl Downlink {
    pub fn new(line: Arc<dyn Line>, window_bytes: usize, now: Duration) -> Self {
        let state = FlowState {
            window: Window::new(window_bytes, now),
            is_reading: false,
            claim: Claim::new(Class::Greeting, now),
            flights: VecDeque::new(),
            sent_at: now,
            loads: 0,
            outbox_waits_for: Position::START,
        };
        Self {
            line,
            state: state.into(),
            promoted: Notify::new(),
            changed: Notify::new(),
        }
    }

    pub fn line(&self) -> &Arc<dyn Line> {
        &self.line
    }

    /// Switches flow control on or off, as the relay starts or stops reading from the device.
    pub fn set_reading(&self, is_reading: bool) {
        let mut state = self.state.lock();
        state.is_reading = is_reading;
        state.window.forget_probes();
        self.changed.notify_one();
    }

    pub fn set_class(&self, class: Class) {
        let state = &mut *self.state.lock();
        state.claim.class = class;
        if class == Class::Live {
            state.claim.was_live = true;
            state.claim.is_loading = false;
            state.loads = 0;
        }
    }

    /// Whether it has been level with the log, and has neither rested nor been advised to load since.
    pub fn is_live(&self) -> bool {
        let claim = self.claim();
        claim.class == Class::Live && claim.was_live
    }

    /// Its app is off screen, and will come back as any other that was away.
    pub fn note_rest(&self) {
        self.state.lock().claim.was_live = false;
    }

    /// Its device has been offered checkpoints.
    pub fn note_load(&self) {
        let loads = &mut self.state.lock().loads;
        *loads = loads.saturating_add(1);
    }

    /// How many offers it has been made since it was last live.
    pub fn loads(&self) -> u32 {
        self.state.lock().loads
    }

    /// It stays so until it is live.
    pub fn set_loading(&self) {
        self.state.lock().claim.is_loading = true;
    }

    pub fn start_small(&self) {
        self.state.lock().window.start_small();
    }

    /// The device has been sent the store's writes up to here.
    pub fn set_cursor(&self, cursor: Position) {
        let mut state = self.state.lock();
        state.claim.cursor = cursor;
        state.claim.holds_up_writes &= cursor < state.outbox_waits_for;
    }

    /// The device's outbox waits until it has read up to `head`.
    pub fn note_outbox_waits(&self, head: Position) {
        let mut state = self.state.lock();
        state.outbox_waits_for = head;
        if !std::mem::replace(&mut state.claim.holds_up_writes, true) {
            self.promoted.notify_one();
        }
    }

    /// The device has sent an entry, so its outbox waits no longer.
    pub fn note_outbox_moves(&self) {
        self.state.lock().claim.holds_up_writes = false;
    }

    /// What its place in the scheduler's order depends on.
    pub fn claim(&self) -> Claim {
        self.state.lock().claim
    }

    /// Ends when that place may have risen, although nothing has been sent.
    pub async fn promoted(&self) {
        self.promoted.notified().await;
    }

    /// How large a piece of data may be sent now, if any.
    pub fn credit(&self, now: Duration) -> Option<usize> {
        let FlowState {
            window, is_reading, ..
        } = &mut *self.state.lock();
        if *is_reading {
            window.is_open(now).then(|| window.piece_size())
        } else {
            Some(usize::MAX)
        }
    }

    /// About how much data the link carries in a round trip.
    pub fn window_size(&self) -> usize {
        self.state.lock().window.size()
    }

    /// The encoded probe that must go before so much data, if one is due.
    pub fn probe_ahead_of(&self, bytes: usize, now: Duration) -> Option<Bytes> {
        let FlowState {
            window, is_reading, ..
        } = &mut *self.state.lock();
        let probe = is_reading.then(|| window.probe_ahead_of(bytes, now))??;
        Some(encode(&ToDevice::Probe(probe)).into())
    }

    /// Counts data, and returns the encoded probe that must follow it, if one is due.
    pub fn note_sent(&self, bytes: usize, now: Duration) -> Option<Bytes> {
        let state = &mut *self.state.lock();
        if bytes > 0 {
            state.sent_at = now;
        }
        let probe = (state.is_reading).then(|| state.window.note_sent(bytes, now))??;
        Some(encode(&ToDevice::Probe(probe)).into())
    }

    /// When data was last sent.
    pub fn sent_at(&self) -> Duration {
        self.state.lock().sent_at
    }

    /// Keeps the name of the data that was last sent, until the device acknowledges that.
    pub fn keep_flight(&self, flight: Flight) {
        let state = &mut *self.state.lock();
        // A device that acknowledges nothing must not cost memory. The scheduler soon forgets them too.
        if state.flights.len() == MOST_FLIGHTS {
            state.flights.pop_front();
        }
        state.flights.push_back((state.window.sent(), flight));
    }

    /// Those that this probe covers.
    pub fn take_flights(&self, probe: u64) -> Vec<Flight> {
        let flights = &mut self.state.lock().flights;
        let covered = std::iter::from_fn(|| flights.pop_front_if(|(end, _)| *end <= probe));
        let covered = covered.map(|(_, flight)| flight).collect();
        if flights.is_empty() {
            flights.shrink_to_fit();
        }
        covered
    }

    pub fn note_unread(&self, time: Duration) {
        self.state.lock().window.note_unread(time);
    }

    /// A probe for all that has been sent, unless nobody would read its acknowledgement.
    pub fn probe(&self, now: Duration) -> Option<u64> {
        let FlowState {
            window, is_reading, ..
        } = &mut *self.state.lock();
        is_reading.then(|| window.probe(now))
    }

    pub fn is_awaiting(&self, probe: u64) -> bool {
        self.state.lock().window.is_awaiting(probe)
    }

    pub fn note_received(&self, bytes: usize) {
        self.state.lock().window.note_received(bytes);
    }

    /// Returns the delay, if it says anything about the pace of the fan-out. Until a session is live, its delay
    /// comes from its own backlog.
    pub fn acknowledge(
        &self,
        probe: u64,
        busy: Duration,
        late: Duration,
        now: Duration,
    ) -> Option<DelaySample> {
        let state = &mut *self.state.lock();
        let sample = state.window.acknowledge(probe, busy, late, now);
        self.changed.notify_one();
        sample.filter(|_| state.claim.class == Class::Live)
    }

    /// Ends when there may be more credit than there was.
    pub async fn changed(&self) {
        self.changed.notified().await;
    }
}
