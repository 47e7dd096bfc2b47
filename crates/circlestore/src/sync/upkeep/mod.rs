//! Work on the device's file that no relay has a part in: wiping out what was purged, giving pages back, and merging.

mod merger;
pub(super) mod shrinker;

use self::{merger::Merger, shrinker::Shrinker};
use crate::{
    Device, Result,
    storage::{
        Database, merges,
        traces::{self, RowLimit, Wiped},
    },
};

/// The pause between two polls that try to finish a purge doubles from the first of these to the second. A disk that
/// has failed for a moment must not keep what was purged for long.
const WIPE_PAUSES_MS: (u64, u64) = (50, 5_000);
/// The longest that a scrub waits for the queued writes that will owe another, or for a session. Neither may ever come.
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
    pub row_limit: Box<RowLimit>,
    /// The tables that are left to scrub have more.
    needs_a_copy: bool,
    /// Since when no session has been able to work on that staging copy.
    copy_waits_since: Option<u64>,
}

impl Upkeep {
    /// Wipes out what an earlier run has left in the library's own tables, if it can.
    pub fn new(device: &Device) -> Self {
        let wiped = device.wipe_traces_within(&|_| Ok(0));
        Self {
            merger: Merger::default(),
            shrinker: Shrinker::default(),
            has_traces: wiped == Wiped::NotYet,
            wipe_again_at: 0,
            wipe_pause_ms: 0,
            scrub_waits_until: None,
            row_limit: Box::new(|_| Ok(u64::MAX)),
            needs_a_copy: wiped == Wiped::AllButLargeTables,
            copy_waits_since: None,
        }
    }

    /// Whether a scrub waits for a staging copy.
    pub fn needs_a_copy(&self) -> bool {
        self.needs_a_copy
    }

    /// When that scrub is to wait no longer, unless a session can work on the copy by then.
    pub fn copy_waits_until(&self) -> Option<u64> {
        let since = self.copy_waits_since.filter(|_| self.needs_a_copy);
        since.map(|it| it + LONGEST_WAIT_TO_SCRUB_MS)
    }

    pub fn note_session(&mut self, can_work_on_a_copy: bool, now_ms: u64) {
        let since = self.copy_waits_since.or(Some(now_ms));
        self.copy_waits_since = since.filter(|_| self.needs_a_copy && !can_work_on_a_copy);
    }

    /// Scrubs even large tables in place. No staging copy may be left, since it would have their traces.
    pub fn wipe_without_a_copy(&mut self, device: &Device, is_revoked: bool) {
        let row_limit = std::mem::replace(&mut self.row_limit, Box::new(|_| Ok(u64::MAX)));
        self.note_traces();
        self.wipe_traces(device, is_revoked);
        self.row_limit = row_limit;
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
        if !self.has_traces && !self.needs_a_copy {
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
        let wiped = device.wipe_traces_within(&*self.row_limit);
        self.has_traces = wiped == Wiped::NotYet;
        self.needs_a_copy = wiped == Wiped::AllButLargeTables;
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
