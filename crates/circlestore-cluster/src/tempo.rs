//! How often a relay asks its engines when nothing else makes it.
//!
//! Each relay renews a lease, checks its watch and surveys etcd and PostgreSQL. At a fixed rate that would make every
//! added relay a cost to all. So a cluster shares one budget, which is what three relays spend.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

/// The pause between renewals in a small cluster.
pub(crate) const RENEW_EVERY: Duration = Duration::from_millis(125);
/// The longest while a relay has writes to handle, since they wait for its lease to end if it dies.
const BUSY_RENEW_EVERY: Duration = Duration::from_millis(250);
const RELAYS_AT_FULL_RATE: usize = 3;
/// Beyond this an idle relay's death would be noticed too late.
const MOST_STRETCH: usize = 8;

pub(crate) struct Tempo {
    stretch: AtomicU32,
    renews_every_ms: AtomicU32,
}

impl Default for Tempo {
    fn default() -> Self {
        Self {
            stretch: 1.into(),
            renews_every_ms: (RENEW_EVERY.as_millis() as u32).into(),
        }
    }
}

impl Tempo {
    pub fn share_among(&self, relays: usize) {
        let stretch = relays.div_ceil(RELAYS_AT_FULL_RATE).clamp(1, MOST_STRETCH);
        self.stretch.store(stretch as u32, Relaxed);
    }

    /// The pause for this cluster, given that for a small one.
    pub fn stretched(&self, pause: Duration) -> Duration {
        pause * self.stretch.load(Relaxed)
    }

    /// The pause between renewals that this relay should announce.
    pub fn due_pause(&self, is_busy: bool) -> Duration {
        match is_busy {
            true => self.stretched(RENEW_EVERY).min(BUSY_RENEW_EVERY),
            false => self.stretched(RENEW_EVERY),
        }
    }

    /// The pause that it has announced, and so keeps to.
    pub fn renews_every(&self) -> Duration {
        Duration::from_millis(self.renews_every_ms.load(Relaxed).into())
    }

    pub fn set_renews_every(&self, pause: Duration) {
        self.renews_every_ms
            .store(pause.as_millis() as u32, Relaxed);
    }
}
