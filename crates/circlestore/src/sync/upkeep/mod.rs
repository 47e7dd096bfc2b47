//! Work on the device's file that no relay has a part in: wiping out what was purged, giving pages back, and merging.

mod merger;
pub(super) mod shrinker;

use self::{merger::Merger, shrinker::Shrinker};
use crate::{
    Device, Result,
    storage::{Database, merges, traces},
};

/// The pause between two polls that try to finish a purge doubles from the first of these to the second. A disk that
/// has failed for a moment must not keep what was purged for long.
const WIPE_PAUSES_MS: (u64, u64) = (50, 5_000);
/// The longest that a scrub waits for the queued writes that will owe another. They may never get their turn.
const LONGEST_WAIT_TO_SCRUB_MS: u64 = 5_000;

/// What is left to do on the file, and when.
pub(in crate::sync) struct Upkeep {
    pub merger: Merger,
    pub shrinker: Shrinker,
    /// A purge may have left traces in the file, or a load a file that is not in use.
    has_traces: bool,
    /// When a poll may next try to wipe them.
    wipe_again_at: u64,
    /// The pause after the latest try, or 0 if that succeeded.
    wipe_pause_ms: u64,
    /// Until when a scrub that is owed waits for the outbox.
    scrub_waits_until: Option<u64>,
}

impl Upkeep {
    /// Wipes out what an earlier run has left, if it can.
    pub fn new(device: &Device) -> Self {
        Self {
            merger: Merger::default(),
            shrinker: Shrinker::default(),
            has_traces: !device.wipe_traces(),
            wipe_again_at: 0,
            wipe_pause_ms: 0,
            scrub_waits_until: None,
        }
    }

    pub fn note_traces(&mut self) {
        self.has_traces = true;
    }

    /// The app has called for a sync, which ends the pause after a failed wipe.
    pub fn note_sync_wanted(&mut self) {
        self.wipe_again_at = 0;
    }

    /// When [`Self::finish_purges`] has work to try again.
    pub fn purges_due_at(&self) -> Option<u64> {
        let retry = self.has_traces.then_some(self.wipe_again_at);
        retry.or(self.scrub_waits_until)
    }

    /// Wipes out what is due. A scrub waits a while as long as the outbox `expects_leftovers`.
    pub fn finish_purges(
        &mut self,
        device: &Device,
        is_revoked: bool,
        now_ms: u64,
        expects_leftovers: impl FnOnce(&Database) -> bool,
    ) -> Result<()> {
        let until = self.scrub_waits_until.take();
        let until = until.unwrap_or(now_ms + LONGEST_WAIT_TO_SCRUB_MS);
        if !self.has_traces {
            device.lock().read(|database| {
                if traces::owes_tables(database)? {
                    let waits = now_ms < until && expects_leftovers(database);
                    self.scrub_waits_until = waits.then_some(until);
                    self.has_traces = !waits;
                }
                Ok(())
            })?;
        }
        if self.purges_due_at().is_some_and(|at| at <= now_ms) {
            self.wipe_pause_ms = (2 * self.wipe_pause_ms).clamp(WIPE_PAUSES_MS.0, WIPE_PAUSES_MS.1);
            self.wipe_again_at = now_ms + self.wipe_pause_ms;
            self.wipe_traces(device, is_revoked);
        }
        Ok(())
    }

    /// Tries at once, if there are any.
    pub fn wipe_traces(&mut self, device: &Device, is_revoked: bool) {
        if !self.has_traces {
            return;
        }
        // A revoked device merges at once, and only one merge can be open.
        if is_revoked {
            self.merger = Merger::default();
        }
        self.has_traces = !device.wipe_traces();
        if !self.has_traces {
            (self.wipe_again_at, self.wipe_pause_ms) = (0, 0);
        }
        self.merger.look_again();
        self.shrinker.note_work();
        // A search index that is built again lists its rows in another order.
        device.refresh_watches();
    }

    /// Merges the files in one go, for a disk that has no room.
    pub fn merge_now(&mut self, device: &Device) -> Result<()> {
        // Only one merge can be open.
        self.merger = Merger::default();
        merges::merge_now(device.database())
    }

    /// Takes a step of shrinking. Returns whether there are more.
    pub fn shrink(&mut self, device: &Device) -> bool {
        self.shrinker.poll(device);
        let goes_on = self.shrinker == Shrinker::Shrinking;
        if goes_on {
            self.merger.look_again();
        }
        goes_on
    }
}
