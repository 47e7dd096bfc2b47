//! A sync that has purged rows waits a little for the readers that keep them in the write-ahead log.
//!
//! Another process's live queries read after every commit, so one is often still on the one before. Only the caller of a
//! sync waits, since she may be about to leave. A follower has the stream to read, and tries again later.

use std::time::{Duration, Instant};

use super::driver::{Interrupt, Limit};
use crate::{
    Device,
    storage::{busy, traces},
};

const PATIENCE: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(2);

pub(super) struct Readers<'a> {
    device: &'a Device,
    /// A reader that has outlasted one sync is a long one, and must not hold up each later sync.
    are_long: bool,
}

impl<'a> Readers<'a> {
    pub fn before_a_sync(device: &'a Device) -> Self {
        Self {
            device,
            are_long: are_in_the_way(device),
        }
    }

    /// `empty_log` may do nothing, if a follower has that job.
    pub fn outwait(&self, limit: Limit, interrupt: &Interrupt, empty_log: impl Fn()) {
        let until = Instant::now() + PATIENCE;
        let until = limit.deadline.map_or(until, |it| it.min(until));
        // The sync's outcome stands, whatever becomes of this.
        let _ = interrupt.ending_waits(Some(until), || {
            while !self.are_long && !busy::should_give_up() && are_in_the_way(self.device) {
                std::thread::sleep(PAUSE);
                empty_log();
            }
            Ok(())
        });
    }
}

/// A folder that cannot be read is reported by the sync itself.
fn are_in_the_way(device: &Device) -> bool {
    (device.lock_current()).is_ok_and(|it| traces::waits_for_a_reader(&it).unwrap_or(false))
}
