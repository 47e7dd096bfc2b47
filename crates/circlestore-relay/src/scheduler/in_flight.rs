//! Bounds the data that is on its way, in all, to the devices that are catching up.
//!
//! Each connection's window keeps its own queue short. But thousands of windows together can still fill something
//! that they share, such as the relay's link. That loses packets of every connection, and a live device then waits for
//! TCP to time out.
//!
//! So all backlogs share one more window. Acknowledgements free it, so it follows whatever the network and the devices
//! take. It grows while it is full and the live devices are not delayed. It never shrinks below a least size, so no
//! measurement, however wrong, can stop the catching up.

use std::{collections::BTreeMap, time::Duration};

/// Data that is unacknowledged for this long is on a slow link of its own, and no longer counts.
const COUNTED_FOR: Duration = Duration::from_millis(250);
/// The window changes no more often than this.
const PERIOD: Duration = Duration::from_millis(250);
/// A live device counts as delayed if its data stood in queues for this long.
const DELAYED: Duration = Duration::from_millis(100);
/// Fewer delayed devices than this say nothing about what all of them share.
const LEAST_DELAYED: usize = 8;

/// The least window is this part of the first.
const LEAST_PART: usize = 4;

/// Names some data that is counted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Flight(u64);

pub(super) struct InFlight {
    first: usize,
    window: usize,
    bytes: usize,
    /// Their sizes, and when each stops counting. The oldest is first.
    flights: BTreeMap<Flight, (usize, Duration)>,
    last: Flight,
    period: Period,
}

#[derive(Default)]
struct Period {
    began: Duration,
    was_full: bool,
    delayed: usize,
    weight: Duration,
    delayed_weight: Duration,
}

impl InFlight {
    pub fn new(first: usize) -> Self {
        Self {
            first: first.max(LEAST_PART),
            window: first.max(LEAST_PART),
            bytes: 0,
            flights: BTreeMap::new(),
            last: Flight(0),
            period: Period::default(),
        }
    }

    pub fn window(&self) -> usize {
        self.window
    }

    pub fn has_room(&mut self, now: Duration) -> bool {
        while let Some((&oldest, &(_, until))) = self.flights.first_key_value()
            && until <= now
        {
            self.end(oldest);
        }
        self.review(now);
        self.period.was_full |= self.bytes >= self.window;
        self.bytes < self.window
    }

    /// When there will be more room, even if no device acknowledges anything.
    pub fn next_expiry(&self) -> Option<Duration> {
        self.flights.first_key_value().map(|(_, (_, until))| *until)
    }

    pub fn begin(&mut self, bytes: usize, now: Duration) -> Flight {
        self.last.0 += 1;
        self.bytes += bytes;
        self.flights.insert(self.last, (bytes, now + COUNTED_FOR));
        self.last
    }

    pub fn end(&mut self, flight: Flight) {
        if let Some((bytes, _)) = self.flights.remove(&flight) {
            self.bytes -= bytes;
        }
    }

    /// Takes the delay of a live device, and the time that it stands for.
    pub fn note_delay(&mut self, delay: Duration, weight: Duration, now: Duration) {
        self.review(now);
        self.period.weight += weight;
        if delay > DELAYED {
            self.period.delayed += 1;
            self.period.delayed_weight += weight;
        }
    }

    fn review(&mut self, now: Duration) {
        let period = &self.period;
        if now < period.began + PERIOD {
            return;
        }
        // A queue that they share delays all of them. Poor links of their own delay only some.
        let are_most_delayed =
            period.delayed >= LEAST_DELAYED && period.delayed_weight > period.weight * 2 / 3;
        self.window = match (are_most_delayed, period.was_full) {
            (true, _) => (self.window / 2).max(self.first / LEAST_PART),
            (false, true) => self.window.saturating_add(self.window.div_ceil(4)),
            // A window that is not used is not known to be safe.
            (false, false) => self.window.midpoint(self.first),
        };
        self.period = Period {
            began: now,
            ..Period::default()
        };
    }
}
