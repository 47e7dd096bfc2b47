//! Whether a session's writes are ones that its device queued while it was away.

use std::time::Duration;

use parking_lot::Mutex;

use crate::log::Log;

/// A device sends its outbox when it is welcomed, and the rest of it when it has caught up. This allows for a slow link.
const SENT_WITHIN: Duration = Duration::from_secs(2);
/// After this a session's writes count as live whatever has happened, so that no load starves them.
const LONGEST: Duration = Duration::from_secs(120);

pub(super) struct Arrival {
    began: Duration,
    progress: Mutex<Progress>,
}

struct Progress {
    arriving_until: Duration,
    /// The attempt that was last turned away, and for how long. The rest of it could only be out of order.
    turned_away: Option<(u32, Duration)>,
}

impl Arrival {
    pub fn new(now: Duration) -> Self {
        Self {
            began: now,
            progress: Progress { arriving_until: now + SENT_WITHIN, turned_away: None }.into(),
        }
    }

    /// The device has just been sent something that it missed.
    pub fn note_catching_up(&self, now: Duration) {
        let mut progress = self.progress.lock();
        progress.arriving_until = progress.arriving_until.max(now + SENT_WITHIN);
    }

    /// Lets an entry go on to the sequencer, or says how long its device should wait. `shared_bytes` go to everyone.
    pub fn admit(&self, log: &Log, attempt: u32, shared_bytes: Option<usize>) -> Result<(), Duration> {
        let (now, mut progress) = (log.site.host.now(), self.progress.lock());
        if let Some((_, wait)) = progress.turned_away.filter(|(refused, _)| *refused == attempt) {
            return Err(wait);
        }
        let is_queued = now < progress.arriving_until.min(self.began + LONGEST);
        let Some(Err(wait)) = shared_bytes.filter(|_| is_queued).map(|bytes| log.let_in(bytes)) else {
            return Ok(());
        };
        *progress = Progress { arriving_until: now + wait + SENT_WITHIN, turned_away: Some((attempt, wait)) };
        Err(wait)
    }
}
