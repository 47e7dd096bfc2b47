//! A jump is one transaction, and a long one takes seconds. The app must not wait for it.
//!
//! So it runs on a second connection, beside the app's reads, and is rolled back as soon as anybody wants to write. It
//! is tried again a moment later. An app that keeps writing would starve it, so after a few tries the device goes in
//! short hops instead, which cost more bytes and more time. A device that has no second connection always hops.

use circlestore_protocol::Audience;

use super::Transfer;
use crate::{
    Result,
    sync::{Syncer, session::Session},
};

const TRIES: u32 = 3;
/// Writes tend to come in bursts.
const REST_MS: u64 = 1_000;

/// How the app has kept the store from jumping, since the device last followed the log.
#[derive(Default)]
pub(in crate::sync) struct Interruptions {
    count: u32,
    rest: Rest,
}

#[derive(Default, Clone, Copy)]
enum Rest {
    #[default]
    None,
    /// The time that the latest poll was given is seconds old, so the next one starts it.
    Due,
    Until(u64),
}

impl Interruptions {
    pub(super) fn keep_time(&mut self, session: &mut Session, now_ms: u64) {
        self.rest = match self.rest {
            Rest::Due => Rest::Until(now_ms + REST_MS),
            Rest::Until(end) if end > now_ms => Rest::Until(end),
            _ => Rest::None,
        };
        if let Rest::Until(end) = self.rest {
            session.wake_by(end);
        }
        if !session.passing_over {
            self.count = 0;
        }
    }

    pub(super) fn is_resting(&self) -> bool {
        !matches!(self.rest, Rest::None)
    }
}

impl Syncer {
    /// The longest jump to ask a relay for, if there is one.
    pub(in crate::sync) fn hop(&self) -> Option<u64> {
        (!self.has_second_connection() || self.interruptions.count >= TRIES).then_some(self.rules.hop_writes)
    }

    /// Hops are made on the second connection too, so that reads go on, and so does all else while their log is moved.
    /// A base that cannot be hopped over is not, since a writer may wait for only so long there.
    pub(super) fn takes_second_connection(&self, transfer: &Transfer) -> Result<bool> {
        let is_hop = self.interruptions.count >= TRIES;
        if !transfer.is_jump || self.hop().is_some() {
            return Ok(transfer.is_jump && is_hop && !transfer.starts_with_base);
        }
        let held = self.device.lock().read(|database| Ok(database.progress.chain.head().length))?;
        Ok(transfer.chain.head().length.saturating_sub(held) > self.rules.hop_writes)
    }

    pub(super) fn may_give_way(&self, transfer: &Transfer) -> Result<bool> {
        Ok(self.hop().is_none() && self.takes_second_connection(transfer)?)
    }

    pub(super) fn try_long_jump(&mut self) -> Result<()> {
        let gives_way = self.hop().is_none();
        if self.transact_on_second_connection(gives_way, |batch| batch.import_step(Audience::Store))? {
            return Ok(());
        }
        self.recover()?;
        self.interruptions.count += 1;
        if self.interruptions.count < TRIES {
            self.interruptions.rest = Rest::Due;
            return Ok(());
        }
        self.session.over = true;
        self.transact(|batch| batch.drop_transfer(Audience::Store))
    }
}
