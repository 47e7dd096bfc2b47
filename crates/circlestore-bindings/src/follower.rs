//! Following a store from an event loop. The host owns one socket and one timer, reports what they
//! do, and after each report or local commit carries out what [`Follower::poll`] returns. Times are
//! milliseconds on any steady clock.

use std::time::Duration;

use circlestore::{ChunkFetch, Device, Error, Rotation, SyncRounds, SyncStatus, Syncer, Tampering};
use circlestore_protocol::{
    Hash,
    codec::{decode, encode},
};

use crate::{Connection, Failure, Notice, Tell, waiters::Waiters};

/// Something for the host to do.
#[derive(Debug)]
pub enum HostAction {
    /// Open a WebSocket to this URL.
    Dial(String),
    /// Send this on it.
    Send(Vec<u8>),
    /// Make this HTTP request, and report its body to [`Follower::fetched`].
    Fetch(ChunkFetch),
    /// Close the socket, abandon the HTTP requests, and report nothing more of either.
    HangUp,
    /// Answer the call to [`Follower::sync`] that had this id.
    Synced(u32, Result<(), Failure>),
}

/// Keeps a device in step through any failure, until it is stopped or the device is revoked.
pub struct Follower {
    syncer: Syncer,
    rotation: Rotation,
    link: ConnectionPhase,
    /// A device that is off screen, with nothing to send, does not dial before this.
    offline_until: u64,
    /// When the socket was dialled, until its first message.
    opening_since: Option<u64>,
    waiters: Waiters,
    calls: u64,
    rounds: SyncRounds,
    out_of_touch: Option<(u64, Failure)>,
    stuck_since: Option<u64>,
    actions: Vec<HostAction>,
    tell: Tell,
}

#[derive(Clone, Copy)]
enum ConnectionPhase {
    Paused { until: u64 },
    Open { heard_at: u64 },
    Revoked,
}

impl Follower {
    /// Starts following. The first poll dials.
    pub fn new(device: &Device, tell: Tell) -> Result<Self, Failure> {
        let rotation = Rotation::new(device, &device.relays()?)?;
        let mut syncer = Syncer::new(device)?;
        syncer.stay_connected();
        tell(Connection::Connecting.into());
        Ok(Self {
            syncer,
            rotation,
            link: ConnectionPhase::Paused { until: 0 },
            offline_until: 0,
            opening_since: None,
            waiters: Waiters::default(),
            calls: 0,
            rounds: SyncRounds::default(),
            out_of_touch: None,
            stuck_since: None,
            actions: Vec::new(),
            tell,
        })
    }

    /// As [`Syncer::set_on_screen`].
    pub fn set_on_screen(&mut self, on_screen: bool) {
        self.syncer.set_on_screen(on_screen);
    }

    /// Stops following, and returns the last things to do.
    pub fn stop(mut self) -> Vec<HostAction> {
        (self.tell)(Connection::Offline.into());
        self.actions.push(HostAction::HangUp);
        self.actions
            .extend(self.waiters.answer_all(&Err(Failure::offline())));
        self.actions
    }

    /// Asks for [`HostAction::Synced`] once the device has all that was saved before now. It cuts a
    /// pause short.
    pub fn sync(&mut self, now: u64, id: u32, timeout_ms: Option<u64>) {
        self.calls += 1;
        self.waiters.add(id, self.calls, now, timeout_ms);
        self.rounds.note_call(self.calls);
        if let ConnectionPhase::Paused { until } = &mut self.link {
            *until = now;
        }
    }

    /// Takes in the socket's messages. The more at once, the less they cost.
    pub fn received(&mut self, now: u64, messages: &[Vec<u8>]) {
        let ConnectionPhase::Open { .. } = self.link else {
            return;
        };
        if let Some(since) = self.opening_since.take() {
            let opening = Duration::from_millis(now.saturating_sub(since));
            self.rotation
                .set_round_trip(opening / Rotation::ROUND_TRIPS_TO_OPEN);
        }
        let mut decoded: Vec<_> = messages
            .iter()
            .map_while(|bytes| decode(bytes).ok())
            .collect();
        let is_whole = decoded.len() == messages.len();
        let handled = (self.rotation.take_directions(&mut decoded))
            .and_then(|is_sent_away| self.syncer.handle(now, decoded).map(|()| is_sent_away));
        match handled {
            Ok(true) => {
                self.syncer.disconnected();
                if let Err(error) = self.start_over(now) {
                    self.failed(now, error);
                }
            }
            Ok(false) if is_whole => self.link = ConnectionPhase::Open { heard_at: now },
            Ok(false) => self.failed(now, Error::from(Tampering::Nonsense)),
            Err(error) => self.failed(now, error),
        }
    }

    /// Takes in the body of a fetch, or `None` if it failed.
    pub fn fetched(&mut self, now: u64, hash: Hash, body: Option<Vec<u8>>) {
        if let ConnectionPhase::Open { .. } = self.link
            && let Err(error) = self.syncer.fetched(now, vec![(hash, body.map(Into::into))])
        {
            self.failed(now, error);
        }
    }

    /// Notes a time for which the host was too busy to hear anything, so that it does not count as
    /// silence.
    pub fn was_busy(&mut self, milliseconds: u64) {
        if let ConnectionPhase::Open { heard_at } = &mut self.link {
            *heard_at += milliseconds;
        }
    }

    /// Notes that the socket has closed, or could not be opened.
    pub fn failed(&mut self, now: u64, error: Error) {
        let ConnectionPhase::Open { .. } = self.link else {
            return;
        };
        self.syncer.disconnected();
        let error = self.rotation.weigh(error);
        let failure = Failure::from(&error);
        let since = self.out_of_touch.take().map_or(now, |(since, _)| since);
        self.actions.push(HostAction::HangUp);
        if !matches!(error, Error::RelayUnreachable(_)) {
            self.actions
                .extend(self.waiters.answer_all(&Err(failure.clone())));
        } else if self.rotation.has_tried_all() {
            self.actions
                .extend(self.waiters.fail_impatient(now, since, failure.clone()));
        }
        self.out_of_touch = Some((since, failure.clone()));
        (self.tell)(Notice::disconnected(failure));
        let pause = self.rotation.move_on();
        let pause = if self.waiters.is_empty() {
            pause
        } else {
            pause.min(Rotation::LONGEST_PAUSE_IN_A_SYNC)
        };
        self.link = ConnectionPhase::Paused {
            until: now + pause.as_millis() as u64,
        };
        // A folder that cannot be read is reported by the next connection.
        let _ = self.syncer.finish_purges(now);
        let offline = self.rotation.pause_off_screen(&mut self.syncer);
        self.offline_until = now + offline.as_millis() as u64;
    }

    /// What to do now.
    pub fn poll(&mut self, now: u64) -> Vec<HostAction> {
        if let Err(error) = self.step(now) {
            self.failed(now, error);
        }
        if self
            .waiters
            .next_deadline()
            .is_some_and(|deadline| deadline <= now)
        {
            let failure = self.why_not_current();
            self.actions.extend(self.waiters.fail_overdue(now, failure));
        }
        std::mem::take(&mut self.actions)
    }

    /// When to poll again if nothing else happens.
    pub fn wake_at(&self) -> Option<u64> {
        let (link, syncer) = match self.link {
            ConnectionPhase::Paused { until } => (Some(until.max(self.offline_until)), None),
            ConnectionPhase::Open { heard_at } => {
                (Some(heard_at + self.patience_ms()), self.syncer.wake_at())
            }
            ConnectionPhase::Revoked => (None, None),
        };
        [link, syncer, self.waiters.next_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    fn step(&mut self, now: u64) -> Result<(), Error> {
        if self.offline_until > now && !(self.waiters.is_empty() && self.syncer.may_stay_offline())
        {
            self.offline_until = 0;
        }
        match self.link {
            ConnectionPhase::Revoked => self.answer_as_revoked(),
            ConnectionPhase::Paused { .. } if self.syncer.standing() == SyncStatus::Revoked => {
                self.end()
            }
            ConnectionPhase::Paused { until } if now < until.max(self.offline_until) => {}
            ConnectionPhase::Paused { .. } => self.dial(now)?,
            ConnectionPhase::Open { heard_at } if heard_at + self.patience_ms() <= now => {
                return Err(Error::RelayUnreachable(format!(
                    "{} is silent",
                    self.rotation.relay()
                )));
            }
            ConnectionPhase::Open { .. } => {
                let was_resting = self.syncer.standing() == SyncStatus::Resting;
                self.rounds.ask_if_due(&mut self.syncer);
                let mut outgoing = self.syncer.poll(now)?;
                let fetches = self.syncer.divert_to_cache(now, &mut outgoing);
                self.actions
                    .extend(fetches.into_iter().map(HostAction::Fetch));
                // The time that the relay may stay silent changes here, so it starts again.
                if was_resting != (self.syncer.standing() == SyncStatus::Resting) {
                    self.link = ConnectionPhase::Open { heard_at: now };
                }
                self.actions.extend(
                    outgoing
                        .iter()
                        .map(|message| HostAction::Send(encode(message))),
                );
                self.take_stock(now)?;
                if self.rounds.is_due() {
                    return self.step(now);
                }
            }
        }
        Ok(())
    }

    fn dial(&mut self, now: u64) -> Result<(), Error> {
        self.link = ConnectionPhase::Open { heard_at: now };
        self.opening_since = Some(now);
        self.syncer.connected(self.rotation.relay())?;
        if !self.waiters.is_empty() {
            self.syncer.confirm();
        }
        self.actions.push(HostAction::Dial(self.rotation.url()));
        Ok(())
    }

    /// The next poll dials. By then the host has reported all that the old socket had, such as that it was closed.
    fn start_over(&mut self, now: u64) -> Result<(), Error> {
        self.rotation.start_over()?;
        self.actions.push(HostAction::HangUp);
        self.link = ConnectionPhase::Paused { until: now };
        Ok(())
    }

    fn take_stock(&mut self, now: u64) -> Result<(), Error> {
        self.rotation.observe(&self.syncer);
        if self.syncer.is_served() {
            self.out_of_touch = None;
        }
        if let Some(call) = self.rounds.observe(&self.syncer) {
            let outcome = (self.syncer.require_handovers_delivered())
                .and_then(|()| self.syncer.require_current_app())
                .map_err(Into::into);
            self.actions
                .extend(self.waiters.end_through(call, &outcome));
        }
        match self.syncer.standing() {
            SyncStatus::Revoked => self.end(),
            SyncStatus::Reconnect => {
                self.rotation.start_over()?;
                self.actions.push(HostAction::HangUp);
                self.dial(now)?;
            }
            SyncStatus::Current => self.stuck_since = None,
            _ => {
                if let Some(error) = self.syncer.obstacle()
                    && now - *self.stuck_since.get_or_insert(now)
                        >= Rotation::HELP_PATIENCE.as_millis() as u64
                {
                    self.actions
                        .extend(self.waiters.answer_all(&Err(error.into())));
                }
            }
        }
        Ok(())
    }

    fn end(&mut self) {
        self.link = ConnectionPhase::Revoked;
        self.actions.push(HostAction::HangUp);
        self.answer_as_revoked();
        if let Err(error) = self.syncer.require_handovers_delivered() {
            (self.tell)(Notice::disconnected(error.into()));
        }
        (self.tell)(Connection::Offline.into());
    }

    fn answer_as_revoked(&mut self) {
        if !self.waiters.is_empty() {
            let outcome = (self.syncer.require_handovers_delivered()).map_err(Into::into);
            self.actions.extend(self.waiters.answer_all(&outcome));
        }
    }

    fn why_not_current(&self) -> Failure {
        match (&self.out_of_touch, self.syncer.standing()) {
            (Some((_, failure)), _) => failure.clone(),
            (None, SyncStatus::Greeting) => {
                Error::RelayUnreachable("none has answered in time".into()).into()
            }
            (None, _) => self.syncer.obstacle().unwrap_or(Error::SyncTimeout).into(),
        }
    }

    /// A browser shows only whole messages, so a large one on a slow link looks like silence. The
    /// wait therefore grows with each round of failures, as the greeting's does.
    fn patience_ms(&self) -> u64 {
        let least = match self.opening_since {
            Some(_) => self.rotation.opening_patience(),
            None => self.rotation.greeting_patience(),
        };
        self.rotation.patience(&self.syncer).max(least).as_millis() as u64
    }
}

#[cfg(all(test, feature = "native"))]
mod tests {
    use std::sync::Arc;

    use circlestore::{NewStore, SystemEntropy};
    use circlestore_protocol::message::{ToDevice, VERSION};

    use super::*;

    /// A follower that dialled at 0, and whose first message came after three such round trips.
    fn connected(round_trip_ms: u64) -> (Follower, u64) {
        let store = NewStore {
            relays: vec!["wss://relay.example".into()],
            schema: "CREATE TABLE t (id TEXT PRIMARY KEY)".into(),
            user: "Ada".into(),
            token: None,
        };
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        let device = Device::create_in(connection, Arc::new(SystemEntropy), &store).unwrap();
        let mut follower = Follower::new(&device, Arc::new(|_| {})).unwrap();
        assert!(matches!(follower.poll(0)[..], [HostAction::Dial(_)]));
        let now = 3 * round_trip_ms;
        assert!(!hangs_up(&mut follower, now));
        let challenge = ToDevice::Challenge {
            version: VERSION,
            nonce: [0; 16],
            unix_ms: 0,
        };
        follower.received(now, &[encode(&challenge)]);
        (follower, now)
    }

    fn hangs_up(follower: &mut Follower, now: u64) -> bool {
        let actions = follower.poll(now);
        actions.iter().any(|it| matches!(it, HostAction::HangUp))
    }

    #[test]
    fn a_long_round_trip_is_allowed_for_even_if_a_packet_is_lost() {
        let (mut follower, now) = connected(850);
        assert!(!hangs_up(&mut follower, now + 4 * 850));
        assert!(hangs_up(&mut follower, now + 5_000));
    }

    #[test]
    fn a_silent_relay_on_a_fast_link_is_left_after_a_second_and_a_half() {
        let (mut follower, now) = connected(1);
        assert!(hangs_up(&mut follower, now + 1_510));
    }
}
