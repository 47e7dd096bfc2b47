//! Whether a session's writes are ones that its device queued while it was away.

use std::time::Duration;

use circlestore_protocol::message::Hello;
use parking_lot::Mutex;

use crate::log::Log;

/// A device sends its outbox when it is welcomed, and the rest of it when it has caught up. This allows for a slow link.
const SENT_WITHIN: Duration = Duration::from_secs(2);
const A_MOMENT: Duration = Duration::from_secs(30);
/// After this a session's writes count as live whatever has happened, so that no load starves them.
const LONGEST: Duration = Duration::from_secs(300);

pub(super) struct Arrival {
    ends_by: Duration,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    is_level: bool,
    /// When the device could last send what it had held back.
    free_at: Duration,
}

impl Arrival {
    /// A device that was following the log a moment ago has only lost its connection, and has queued next to nothing.
    pub fn new(log: &Log, hello: &Hello) -> Self {
        let (host, view) = (&log.site.host, log.view());
        let first_missed = view.tail.record_at(hello.data.position.next());
        let is_recent =
            first_missed.is_some_and(|it| it.saved_at + A_MOMENT.as_secs() > host.unix_ms() / 1000);
        let longest = if is_recent && hello.roster == hello.data { Duration::ZERO } else { LONGEST };
        Self { ends_by: host.now() + longest, progress: Mutex::default() }
    }

    pub fn is_under_way(&self, now: Duration) -> bool {
        let progress = self.progress.lock();
        (!progress.is_level || now < progress.free_at + SENT_WITHIN) && now < self.ends_by
    }

    /// The device has been sent all that it missed. Falling behind later does not make it a newcomer again.
    pub fn note_level(&self, now: Duration) {
        let mut progress = self.progress.lock();
        *progress = Progress { is_level: true, free_at: progress.free_at.max(now) };
    }

    pub fn note_told_to_wait(&self, now: Duration, wait: Duration) {
        if self.is_under_way(now) {
            let mut progress = self.progress.lock();
            progress.free_at = progress.free_at.max(now + wait);
        }
    }
}
