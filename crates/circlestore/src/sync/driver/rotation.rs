//! Which relay to try, how long to wait for it, and how long to pause before the next. Every driver
//! of a [`Syncer`] follows these rules, whatever its sockets and timers are.

use std::time::Duration;

use circlestore_protocol::message::ToDevice;

use super::itinerary::{GREETING, Itinerary, KnownRelays};
use crate::{
    Device, Error, Result,
    storage::{Durability, Sql},
    sync::{connection::pocket, status::SyncStatus, syncer::Syncer},
};

/// A relay that misses this many heartbeats is given up.
const MISSED_HEARTBEATS: u32 = 3;
/// The same while it is sending a backlog.
const MISSED_UNDER_LOAD: u32 = 10;
/// A resting device's heartbeat may be late by this fraction of its interval: 7.5 s in two minutes.
const RESTING_LATENESS: u32 = 16;
/// On top of every wait come so many round trips. TCP takes up to three to notice that a packet
/// is lost, and one more to replace it.
const ROUND_TRIPS_ALLOWED: u32 = 4;
/// A longer measurement says more about a busy relay than about the link.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(3);
/// An enrolment takes four connections. Far more in a row means a relay that is leading the device
/// on.
const RECONNECTS_AT_ONCE: u32 = 16;
/// The record that holds the [`KnownRelays`].
const KNOWN_RELAYS: &str = "known relays";

/// A device's way round its relays.
#[derive(Debug)]
pub struct Rotation {
    device: Device,
    itinerary: Itinerary,
    /// What the database has of that.
    stored: Option<KnownRelays>,
    /// Whether the relay whose turn it is has given directions, and whether it has served the device.
    has_directed: bool,
    has_worked: bool,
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

    /// Takes these relays in an order of its own, so that devices spread over them, and those
    /// of one that fails spread over all the others.
    pub fn new(device: &Device, relays: &[String]) -> Result<Self> {
        if relays.is_empty() {
            return Err(Error::BadRelayUrl(String::new()));
        }
        let mut own = relays.to_vec();
        for place in 0..own.len() {
            let drawn = place + device.random().below((own.len() - place) as u64) as usize;
            own.swap(place, drawn);
        }
        // It is only a hint, so one that cannot be read is no failure.
        let stored: Option<KnownRelays> = device.lock().get(KNOWN_RELAYS).unwrap_or_default();
        let known = stored.clone().unwrap_or_default();
        Ok(Self {
            device: device.clone(),
            itinerary: Itinerary::new(device.store(), own, known, device.lock().unix_ms()),
            stored,
            has_directed: false,
            has_worked: false,
            reconnects: 0,
            round_trip: None,
        })
    }

    /// The relay whose turn it is, for [`Syncer::connected`].
    pub fn relay(&self) -> &str {
        self.itinerary.relay()
    }

    /// The URL to dial for it.
    pub fn url(&self) -> String {
        self.itinerary.url()
    }

    /// Takes a relay's directions out of its messages, before the syncer gets the rest. Returns whether the device has
    /// been sent away. The driver then [starts over](Self::start_over), with the relay whose turn it has become.
    pub fn take_directions(&mut self, messages: &mut Vec<ToDevice>) -> Result<bool> {
        let is_directions = |it: &ToDevice| matches!(it, ToDevice::Directions(_));
        while let Some(index) = messages.iter().position(is_directions) {
            let ToDevice::Directions(directions) = messages.remove(index) else {
                break;
            };
            let is_sent_away = directions.is_sent_away;
            self.itinerary
                .follow(directions, self.device.lock().unix_ms());
            self.has_directed = !is_sent_away;
            if is_sent_away {
                messages.truncate(index);
                self.has_worked = false;
                self.store_known_relays();
                return Ok(true);
            }
        }
        // Another relay may have come to that address, which knows nothing of the cluster.
        if !self.has_directed && !self.itinerary.is_own() && !messages.is_empty() {
            let why = format!("{} is no longer in the cluster", self.relay());
            return Err(Error::RelayUnreachable(why));
        }
        Ok(false)
    }

    /// What a connection's failure counts as. Only a relay that the app has named has the last word on the store.
    pub fn weigh(&self, error: Error) -> Error {
        let may_be_the_relays_fault = matches!(
            error,
            Error::BadRelayUrl(_)
                | Error::BadCertificate(_)
                | Error::InsecureRelay(_)
                | Error::MayNotCreate
                | Error::RelayRestored
                | Error::RelayRolledBack
                | Error::UnknownStore
                | Error::UnsupportedVersion(_)
                | Error::UpdateNeeded
        );
        match may_be_the_relays_fault && !self.itinerary.is_own() {
            true => Error::RelayUnreachable(format!("{}: {error}", self.relay())),
            false => error,
        }
    }

    fn store_known_relays(&mut self) {
        let Some(known) = self
            .itinerary
            .known()
            .filter(|it| Some(*it) != self.stored.as_ref())
        else {
            return;
        };
        let keep = |database: &mut crate::storage::Database| database.put(KNOWN_RELAYS, known);
        if let Err(error) = self.device.lock().write(Durability::Recomputable, keep) {
            tracing::debug!(%error, "cannot keep the relays that it has learned of");
        }
        self.stored = Some(known.clone());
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
        self.itinerary.greeting_patience() + self.extra_patience()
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
        if !self.has_worked
            && syncer.is_served()
            && syncer.is_level()
            && !syncer.is_downloading_files()
        {
            self.has_worked = true;
            self.itinerary.note_success(self.device.lock().unix_ms());
            self.store_known_relays();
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
        self.itinerary.has_tried_all()
    }

    /// Gives up the relay, and returns the pause before the next: short at first, then
    /// longer and longer.
    pub fn move_on(&mut self) -> Duration {
        self.itinerary.move_on(self.device.lock().unix_ms());
        (self.has_directed, self.has_worked) = (false, false);
        self.store_known_relays();
        self.draw_below(self.itinerary.longest_pause())
    }

    /// As [`Syncer::pause_off_screen`], and longer by chance in a large cluster.
    pub fn pause_off_screen(&self, syncer: &mut Syncer) -> Duration {
        syncer.pause_off_screen() + self.draw_below(self.itinerary.spread_off_screen())
    }

    fn draw_below(&self, bound: Duration) -> Duration {
        match bound.as_millis() as u64 {
            0 => Duration::ZERO,
            bound_ms => Duration::from_millis(self.device.random().below(bound_ms)),
        }
    }

    fn extra_patience(&self) -> Duration {
        Self::extra_patience_for(self.round_trip.unwrap_or_default())
    }
}
