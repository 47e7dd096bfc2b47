//! A device that is off screen, or "in a pocket", takes no stream of writes.
//!
//! Once it is current it ends its session and rests: it keeps the connection, on which the relay
//! sends only a slow heartbeat. It starts a new session when it has something to send, when the relay
//! says that it has lost access to something, when the app asks for a sync, on a slow timer, and when
//! it comes back on screen. That session is like any other, so a long gap is closed from checkpoints.

use std::time::Duration;

use circlestore_protocol::message::ToDevice;

use crate::{Device, Result, entropy::Random, sync::status::SyncStatus};

/// How long a device that waits for another member's help stays in its session. This is long enough
/// for a sync that is waiting to be told of the obstacle.
const STUCK_MS: u64 = 2 * HELP_PATIENCE.as_millis() as u64;
/// The bounds of the pause before a device with nothing to do connects again.
const SHORTEST_PAUSE_MS: u64 = 2_000;
const LONGEST_PAUSE_MS: u64 = 300_000;
/// As [`crate::Rotation::HELP_PATIENCE`].
pub(in crate::sync) const HELP_PATIENCE: Duration = Duration::from_secs(2);

pub(in crate::sync) struct Pocket {
    phase: PocketPhase,
    is_on_screen: bool,
    catch_up_every: Duration,
    /// Connections that have failed since it last rested.
    failures: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum PocketPhase {
    /// It has a session that it is not about to end, or it has no connection.
    Awake,
    /// It is off screen, and has asked where the log ends.
    CatchingUp,
    /// It has nothing to do, and will rest at this time if that is still so.
    Done { rest_at: u64 },
}

/// What a device that is off screen is to do next.
pub(in crate::sync) enum PocketEvent {
    /// Ask where the log ends. As in a single sync, the device will soon be gone, so it must put off no duty to other
    /// members, such as giving a key again or vouching for a checkpoint.
    CatchUp,
    /// End the session, and call [`Pocket::rest`].
    Rest,
}

/// The state of a device that rests.
pub(in crate::sync) struct Rest {
    catch_up_at: u64,
    /// The last outbox item that it had. One that is stuck must not wake it again and again.
    last_item: i64,
    /// Known once the relay has answered.
    heartbeat_ms: Option<u32>,
    has_lost_access: bool,
}

/// What a device ends its rest for.
#[derive(Clone, Copy)]
pub(in crate::sync) enum Waking {
    ToSend,
    ToCatchUp,
}

impl Default for Pocket {
    fn default() -> Self {
        Self {
            phase: PocketPhase::Awake,
            is_on_screen: true,
            catch_up_every: Self::CATCH_UP_EVERY,
            failures: 0,
        }
    }
}

impl Pocket {
    pub const CATCH_UP_EVERY: Duration = Duration::from_secs(15 * 60);

    pub fn is_on_screen(&self) -> bool {
        self.is_on_screen
    }

    pub fn wake_at(&self) -> Option<u64> {
        match self.phase {
            PocketPhase::Done { rest_at } => Some(rest_at),
            PocketPhase::Awake | PocketPhase::CatchingUp => None,
        }
    }

    /// A new connection starts with a session.
    pub fn connected(&mut self) {
        self.phase = PocketPhase::Awake;
    }

    pub fn set_on_screen(&mut self, is_on_screen: bool) {
        self.is_on_screen = is_on_screen;
    }

    pub fn set_catch_up_interval(&mut self, interval: Duration) {
        self.catch_up_every = interval;
    }

    /// As [`crate::Syncer::longest_pause_off_screen`].
    pub fn longest_pause(failures: u32) -> Duration {
        Duration::from_millis(LONGEST_PAUSE_MS.min(SHORTEST_PAUSE_MS << failures.min(16)))
    }

    /// As [`crate::Syncer::pause_off_screen`].
    pub fn pause_after_failure(&mut self, random: &mut Random<'_>) -> Duration {
        let longest = Self::longest_pause(self.failures).as_millis() as u64;
        self.failures += u32::from(!self.is_on_screen);
        Duration::from_millis(longest / 2 + random.below(longest / 2))
    }

    pub fn rest(&mut self, now_ms: u64, last_item: i64, random: &mut Random<'_>) -> Rest {
        self.failures = 0;
        self.phase = PocketPhase::Awake;
        // Devices that came to rest together, as after an outage, should not catch up together.
        let interval_ms = u64::try_from(self.catch_up_every.as_millis()).unwrap_or(u64::MAX);
        let early_ms = random.below(interval_ms / 4 + 1);
        Rest {
            catch_up_at: now_ms.saturating_add((interval_ms - early_ms).min(u32::MAX.into())),
            last_item,
            heartbeat_ms: None,
            has_lost_access: false,
        }
    }

    /// Moves a device that is off screen towards its rest.
    pub fn poll(&mut self, now_ms: u64, status: SyncStatus) -> Option<PocketEvent> {
        let patience_ms = match status {
            SyncStatus::Current => Some(0),
            SyncStatus::BadKey(..) | SyncStatus::BadCheckpoint(_) => Some(STUCK_MS),
            SyncStatus::Greeting
            | SyncStatus::Working
            | SyncStatus::Resting
            | SyncStatus::Reconnect
            | SyncStatus::Revoked => None,
        };
        self.phase = match (self.phase, patience_ms) {
            _ if self.is_on_screen => PocketPhase::Awake,
            (PocketPhase::Awake, _) => {
                self.phase = PocketPhase::CatchingUp;
                return Some(PocketEvent::CatchUp);
            }
            (PocketPhase::CatchingUp | PocketPhase::Done { .. }, None) => PocketPhase::CatchingUp,
            // The rest waits for another poll, so that the driver sees that the device is current.
            (PocketPhase::CatchingUp, Some(patience_ms)) => PocketPhase::Done {
                rest_at: now_ms + patience_ms,
            },
            (PocketPhase::Done { rest_at }, Some(_)) if now_ms < rest_at => {
                PocketPhase::Done { rest_at }
            }
            (PocketPhase::Done { .. }, Some(_)) => return Some(PocketEvent::Rest),
        };
        None
    }
}

impl Rest {
    pub fn heartbeat_ms(&self) -> Option<u32> {
        self.heartbeat_ms
    }

    pub fn wake_at(&self) -> u64 {
        self.catch_up_at
    }

    /// Takes a message. Any other kind than these two was already on its way when the session ended, and the next session
    /// is sent what it held.
    pub fn hear(&mut self, message: &ToDevice) {
        match message {
            ToDevice::Resting { heartbeat_ms } => self.heartbeat_ms = Some(*heartbeat_ms),
            ToDevice::AccessEnded => self.has_lost_access = true,
            _ => {}
        }
    }

    /// Why it should end now, if it should.
    pub fn waking(
        &self,
        now_ms: u64,
        is_on_screen: bool,
        is_awaited: bool,
        device: &Device,
    ) -> Result<Option<Waking>> {
        let mut waking = Waking::ToCatchUp;
        let reason = if is_on_screen {
            "it is on screen"
        } else if self.has_lost_access {
            "the relay says that it has lost access to something"
        } else if is_awaited {
            "the app has asked for a sync"
        } else if last_item(device)? > self.last_item || has_file_work(device)? {
            waking = Waking::ToSend;
            "it has something to send"
        } else if now_ms >= self.catch_up_at {
            "it is time to catch up"
        } else {
            return Ok(None);
        };
        tracing::debug!(reason, "the device ends its rest");

        Ok(Some(waking))
    }
}

/// The number of the last undecided item in the outbox, or 0 if there is none.
pub(in crate::sync) fn last_item(device: &Device) -> Result<i64> {
    let mut database = device.lock();
    database.read(|database| Ok(database.outbox().items().back().map_or(0, |item| item.seq)))
}

pub(in crate::sync) fn has_file_work(device: &Device) -> Result<bool> {
    (device.lock()).read(|database| crate::storage::file_store::has_work(database))
}
