//! A device that is off screen, or "in a pocket", takes no stream of writes.
//!
//! Once it is current it ends its session and rests: it keeps the connection, on which the relay
//! sends only a slow heartbeat. It starts a new session when it has something to send, when the relay
//! says that it has lost access to something, when the app asks for a sync, on a slow timer, and when
//! it comes back on screen. That session is like any other, so a long gap is closed from checkpoints.

use std::time::Duration;

use circlestore_protocol::message::ToDevice;

use super::session::Session;
use crate::{Device, Result, Rotation, SyncStatus, entropy::Random};

/// How long a device that waits for another member's help stays in its session. This is long enough
/// for a sync that is waiting to be told of the obstacle.
const STUCK_MS: u64 = 2 * Rotation::HELP_PATIENCE.as_millis() as u64;
/// The bounds of the pause before a device with nothing to do connects again.
const SHORTEST_PAUSE_MS: u64 = 2_000;
const LONGEST_PAUSE_MS: u64 = 300_000;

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
    Done {
        rest_at: u64,
    },
    Resting(Rest),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Rest {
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

    pub fn is_resting(&self) -> bool {
        matches!(self.phase, PocketPhase::Resting(_))
    }

    pub fn heartbeat_ms(&self) -> Option<u32> {
        match self.phase {
            PocketPhase::Resting(rest) => rest.heartbeat_ms,
            PocketPhase::Awake | PocketPhase::CatchingUp | PocketPhase::Done { .. } => None,
        }
    }

    pub fn wake_at(&self) -> Option<u64> {
        match self.phase {
            PocketPhase::Resting(rest) => Some(rest.catch_up_at),
            PocketPhase::Done { rest_at } => Some(rest_at),
            PocketPhase::Awake | PocketPhase::CatchingUp => None,
        }
    }

    /// A new connection starts with a session.
    pub fn connected(&mut self) {
        self.phase = PocketPhase::Awake;
    }

    /// Takes a message that has come during a rest. Any other kind than these two was already on
    /// its way when the session ended, and the next session is sent what it held.
    pub fn hear(&mut self, message: &ToDevice) {
        let PocketPhase::Resting(rest) = &mut self.phase else {
            return;
        };
        match message {
            ToDevice::Resting { heartbeat_ms } => rest.heartbeat_ms = Some(*heartbeat_ms),
            ToDevice::AccessEnded => rest.has_lost_access = true,
            _ => {}
        }
    }

    pub fn set_on_screen(&mut self, is_on_screen: bool) {
        self.is_on_screen = is_on_screen;
    }

    pub fn set_catch_up_interval(&mut self, interval: Duration) {
        self.catch_up_every = interval;
    }

    /// As [`crate::Syncer::pause_off_screen`].
    pub fn pause_after_failure(&mut self, random: &mut Random<'_>) -> Duration {
        let longest = LONGEST_PAUSE_MS.min(SHORTEST_PAUSE_MS << self.failures.min(16));
        self.failures += u32::from(!self.is_on_screen);
        Duration::from_millis(longest / 2 + random.below(longest / 2))
    }

    /// Ends the rest if there is a reason to. The caller then starts a session.
    pub fn wake_if_due(
        &mut self,
        now_ms: u64,
        is_awaited: bool,
        device: &Device,
    ) -> Result<Option<Waking>> {
        let PocketPhase::Resting(rest) = self.phase else {
            return Ok(None);
        };
        let mut waking = Waking::ToCatchUp;
        let reason = if self.is_on_screen {
            "it is on screen"
        } else if rest.has_lost_access {
            "the relay says that it has lost access to something"
        } else if is_awaited {
            "the app has asked for a sync"
        } else if last_item(device)? > rest.last_item || has_file_work(device)? {
            waking = Waking::ToSend;
            "it has something to send"
        } else if now_ms >= rest.catch_up_at {
            "it is time to catch up"
        } else {
            return Ok(None);
        };
        tracing::debug!(reason, "the device ends its rest");
        self.phase = PocketPhase::Awake;
        Ok(Some(waking))
    }

    /// Moves a device that is off screen towards its rest. Once this is true, the caller ends the
    /// session and calls [`Self::rest`].
    pub fn is_time_to_rest(
        &mut self,
        now_ms: u64,
        status: SyncStatus,
        session: &mut Session,
    ) -> bool {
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
            (resting @ PocketPhase::Resting(_), _) => resting,
            _ if self.is_on_screen => PocketPhase::Awake,
            // As in a single sync, the device will soon be gone, so it must put off no duty to
            // other members, such as giving a key again or vouching for a checkpoint.
            (PocketPhase::Awake, _) => {
                session.confirm();
                PocketPhase::CatchingUp
            }
            (PocketPhase::CatchingUp | PocketPhase::Done { .. }, None) => PocketPhase::CatchingUp,
            // The rest waits for another poll, so that the driver sees that the device is current.
            (PocketPhase::CatchingUp, Some(patience_ms)) => PocketPhase::Done {
                rest_at: now_ms + patience_ms,
            },
            (PocketPhase::Done { rest_at }, Some(_)) if now_ms < rest_at => {
                PocketPhase::Done { rest_at }
            }
            (PocketPhase::Done { .. }, Some(_)) => return true,
        };
        false
    }

    pub fn rest(&mut self, now_ms: u64, last_item: i64, random: &mut Random<'_>) {
        self.failures = 0;
        // Devices that came to rest together, as after an outage, should not catch up together.
        let interval_ms = u64::try_from(self.catch_up_every.as_millis()).unwrap_or(u64::MAX);
        let early_ms = random.below(interval_ms / 4 + 1);
        self.phase = PocketPhase::Resting(Rest {
            catch_up_at: now_ms.saturating_add((interval_ms - early_ms).min(u32::MAX.into())),
            last_item,
            heartbeat_ms: None,
            has_lost_access: false,
        });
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
