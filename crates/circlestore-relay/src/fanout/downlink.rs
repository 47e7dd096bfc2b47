//! The way to one device, with its flow control. A session's two halves and its store's fan-out
//! all share it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{Position, codec::encode, message::ToDevice};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{DelaySample, Line, window::Window};
use crate::limits::BacklogRank;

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
    /// Whether the session has been level with the log. Until then its delay comes from its own
    /// backlog, and a slower fan-out would not shorten it.
    has_arrived: bool,
    rank: BacklogRank,
    /// The device has said that its outbox waits until it has read this far.
    outbox_waits_for: Position,
}

impl Downlink {
    pub fn new(line: Arc<dyn Line>, window_bytes: usize, now: Duration) -> Self {
        let state = FlowState {
            window: Window::new(window_bytes, now),
            is_reading: false,
            has_arrived: false,
            rank: BacklogRank {
                holds_up_writes: false,
                cursor: Position::START,
                connected_at: std::cmp::Reverse(now),
            },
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

    pub fn set_arrived(&self, has_arrived: bool) {
        self.state.lock().has_arrived = has_arrived;
    }

    pub fn start_small(&self) {
        self.state.lock().window.start_small();
    }

    /// The device has been sent the store's writes up to here.
    pub fn set_cursor(&self, cursor: Position) {
        let mut state = self.state.lock();
        state.rank.cursor = cursor;
        state.rank.holds_up_writes &= cursor < state.outbox_waits_for;
    }

    /// The device's outbox waits until it has read up to `head`.
    pub fn note_outbox_waits(&self, head: Position) {
        let mut state = self.state.lock();
        state.outbox_waits_for = head;
        if !std::mem::replace(&mut state.rank.holds_up_writes, true) {
            self.promoted.notify_one();
        }
    }

    /// The device has sent an entry, so its outbox waits no longer.
    pub fn note_outbox_moves(&self) {
        self.state.lock().rank.holds_up_writes = false;
    }

    /// Its place among those that are catching up.
    pub fn rank(&self) -> BacklogRank {
        self.state.lock().rank
    }

    /// Ends when that may have risen, although nothing has been sent.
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
        let FlowState {
            window, is_reading, ..
        } = &mut *self.state.lock();
        let probe = is_reading.then(|| window.note_sent(bytes, now))??;
        Some(encode(&ToDevice::Probe(probe)).into())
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

    /// Returns the delay, if it says anything about the pace of the fan-out.
    pub fn acknowledge(&self, probe: u64, busy: Duration, now: Duration) -> Option<DelaySample> {
        let state = &mut *self.state.lock();
        let sample = state.window.acknowledge(probe, busy, now);
        self.changed.notify_one();
        sample.filter(|_| state.has_arrived)
    }

    /// Ends when there may be more credit than there was.
    pub async fn changed(&self) {
        self.changed.notified().await;
    }
}
