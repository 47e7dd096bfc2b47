//! Which relay to try, how long to wait for it, and how long to pause before the next. Every driver
//! of a [`Syncer`] follows these rules, whatever its sockets and timers are.

use std::time::Duration;

use crate::{
    Device, Error, Result,
    sync::{connection::pocket, status::SyncStatus, syncer::Syncer},
};

/// A relay that misses this many heartbeats is given up.
const MISSED_HEARTBEATS: u32 = 3;
/// The same while it is sending a backlog.
const MISSED_UNDER_LOAD: u32 = 10;
/// A resting device's heartbeat may be late by this fraction of its interval: 7.5 s in two minutes.
const RESTING_LATENESS: u32 = 16;
/// How long a relay may take over each step of the greeting. It doubles each time that all of them
/// have failed.
const GREETING: Duration = Duration::from_millis(1500);
/// On top of every wait come so many round trips. TCP takes up to three to notice that a packet
/// is lost, and one more to replace it.
const ROUND_TRIPS_ALLOWED: u32 = 4;
/// A longer measurement says more about a busy relay than about the link.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(3);
const LONGEST_PAUSE_MS: u64 = 5_000;
/// An enrolment takes four connections. Far more in a row means a relay that is leading the device
/// on.
const RECONNECTS_AT_ONCE: u32 = 16;

/// A device's way round its relays.
#[derive(Debug)]
pub struct Rotation {
    device: Device,
    /// The first is the one whose turn it is.
    order: Vec<usize>,
    /// Connections in a row that came to nothing.
    failures: usize,
    reconnects: u32,
    /// As the latest connection measured it.
    round_trip: Option<Duration>,
}

impl Rotation {
    /// How long a sync with no timeout goes on trying while no relay answers.
    pub const SYNC_PATIENCE: Duration = Duration::from_secs(5);
    /// While someone is waiting, no pause between relays should be longer than this.
    pub const LONGEST_PAUSE_IN_A_SYNC: Duration = Duration::from_millis(500);
    /// How long a sync waits for another member to give a key again, or to publish a checkpoint.
    pub const HELP_PATIENCE: Duration = pocket::HELP_PATIENCE;
    /// One for TCP, one for TLS and one for the WebSocket.
    pub const ROUND_TRIPS_TO_OPEN: u32 = 3;

    /// Takes this many relays in an order of its own, so that devices spread over them, and those
    /// of one that fails spread over all the others.
    pub fn new(device: &Device, relays: usize) -> Self {
        let mut order: Vec<_> = (0..relays.max(1)).collect();
        for place in 0..order.len() {
            let drawn = place + device.random().below((order.len() - place) as u64) as usize;
            order.swap(place, drawn);
        }
        Self {
            device: device.clone(),
            order,
            failures: 0,
            reconnects: 0,
            round_trip: None,
        }
    }

    /// The index of the relay whose turn it is.
    pub fn relay(&self) -> usize {
        self.order[0]
    }

    /// What to add to a wait on a link with this round trip. On a fast link it is next to nothing,
    /// so a dead relay is left as soon as ever.
    pub fn extra_patience_for(round_trip: Duration) -> Duration {
        round_trip.min(LONGEST_ROUND_TRIP) * ROUND_TRIPS_ALLOWED
    }

    /// Takes the round trip that the driver has measured while connecting.
    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = Some(round_trip);
    }

    /// How long that relay may take to accept a connection, and over each step of the greeting.
    pub fn greeting_patience(&self) -> Duration {
        GREETING * (1 << self.rounds().min(4)) + self.extra_patience()
    }

    /// How long a driver that cannot see the steps may wait for the relay's first message, which
    /// takes [`Self::ROUND_TRIPS_TO_OPEN`]. Until it knows the link, each may take a step's time.
    pub fn opening_patience(&self) -> Duration {
        match self.round_trip {
            Some(_) => self.greeting_patience(),
            None => (GREETING * Self::ROUND_TRIPS_TO_OPEN).max(self.greeting_patience()),
        }
    }

    /// How long it may be silent before it is given up.
    ///
    /// A device that ends its rest is greeting again, so it gives up a dead connection as soon as it
    /// would a new one.
    pub fn patience(&self, syncer: &Syncer) -> Duration {
        let Some(heartbeat_ms) = syncer.heartbeat_ms() else {
            return self.greeting_patience();
        };
        let heartbeat = Duration::from_millis(heartbeat_ms.into());
        let patience = match syncer.standing() {
            SyncStatus::Resting => Self::patience_at_rest(heartbeat),
            _ => Self::patience_in_session(heartbeat, syncer.is_link_loaded()),
        };
        patience + self.extra_patience()
    }

    /// How long a device in a session bears silence on a fast link. A link `is_loaded` while it
    /// carries a backlog or a large write. Its queues are then full and lose packets, and TCP can take seconds to
    /// replace one. To start again elsewhere would only add to the load.
    pub fn patience_in_session(heartbeat: Duration, is_loaded: bool) -> Duration {
        heartbeat
            * if is_loaded {
                MISSED_UNDER_LOAD
            } else {
                MISSED_HEARTBEATS
            }
    }

    /// How long a resting device bears silence on a fast link. TCP delays a heartbeat but never
    /// loses one, and these are minutes apart, so one that is well overdue is evidence enough.
    pub fn patience_at_rest(heartbeat: Duration) -> Duration {
        heartbeat + (heartbeat / RESTING_LATENESS).max(GREETING)
    }

    /// Forgets earlier failures once the relay has shown that it works. Call it after each poll.
    pub fn observe(&mut self, syncer: &Syncer) {
        // On a link that is too slow for the wait so far, a download is what fails, so the wait must go on growing.
        if syncer.is_served() && syncer.is_level() && !syncer.is_downloading_files() {
            self.failures = 0;
        }
        if syncer.has_loaded() {
            self.reconnects = 0;
        }
    }

    /// Allows the new connection that [`crate::SyncStatus::Reconnect`] asks for, unless there have
    /// been too many.
    pub fn start_over(&mut self) -> Result<()> {
        self.reconnects = (self.reconnects + 1) % (RECONNECTS_AT_ONCE + 1);
        match self.reconnects {
            0 => Err(Error::RelayUnreachable(
                "the relay keeps starting over".into(),
            )),
            _ => Ok(()),
        }
    }

    /// Whether every other relay has failed since one last worked.
    pub fn has_tried_all(&self) -> bool {
        self.failures + 1 >= self.order.len()
    }

    /// Gives up the relay, and returns the pause before the next: short until all have failed, then
    /// longer and longer.
    pub fn move_on(&mut self) -> Duration {
        self.order.rotate_left(1);
        self.failures += 1;
        Duration::from_millis(
            self.device
                .random()
                .below(LONGEST_PAUSE_MS.min(50 << self.rounds())),
        )
    }

    fn extra_patience(&self) -> Duration {
        Self::extra_patience_for(self.round_trip.unwrap_or_default())
    }

    fn rounds(&self) -> usize {
        (self.failures / self.order.len()).min(7)
    }
}
