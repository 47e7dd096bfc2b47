//! Merging the device's files, a step for each poll, so that messages and commits go on meanwhile.

use crate::{
    Device, Event, FileMerge, Result,
    storage::{MergeReason, merges},
};

/// It looks no more often than this for a reason to merge, and never wakes for it.
const LOOK_EVERY_MS: u64 = 10_000;
/// A merge that nothing waits for starts only after this, so that a single sync has ended by then.
const DELAY_MS: u64 = 2_000;

#[derive(Default)]
pub(in crate::sync) struct Merger {
    merge: Option<Box<dyn FileMerge>>,
    /// Why it should merge, and since when.
    reason: Option<(MergeReason, u64)>,
    look_at: u64,
    has_failed: bool,
    wake_at: Option<u64>,
}

impl Merger {
    /// Says that there may be a new reason.
    pub fn look_again(&mut self) {
        self.look_at = 0;
    }

    /// Says that it is not being polled for now.
    pub fn pause(&mut self) {
        self.wake_at = None;
    }

    pub fn wake_at(&self) -> Option<u64> {
        self.wake_at
    }

    /// Whether the device should not count as current yet. An app that `may_exit` as soon as it
    /// does, and only ever syncs like that, would otherwise never merge.
    pub fn holds_up(&self, may_exit: bool) -> bool {
        match self.reason {
            Some((MergeReason::Purge, _)) => true,
            Some((MergeReason::Overdue, _)) => may_exit,
            Some((MergeReason::Due, _)) | None => false,
        }
    }

    pub fn poll(&mut self, device: &Device, now_ms: u64, may_exit: bool) -> Result<()> {
        // What a single sync has written counts, and it may end before the next look is due.
        if now_ms >= self.look_at || (may_exit && !self.has_failed && self.merge.is_none()) {
            self.look(device, now_ms)?;
        }
        self.wake_at = match self.reason {
            _ if self.merge.is_some() || self.holds_up(may_exit) => Some(now_ms),
            reason => reason.map(|(_, since_ms)| since_ms + DELAY_MS),
        };
        if self.wake_at.is_none_or(|at| at > now_ms) {
            return Ok(());
        }
        // The app's commits and the socket get a turn between two steps.
        self.wake_at = Some(now_ms + 1);
        // What a purge has wiped stays on the disk until a merge, so one failure must not put that off.
        let will_retry = !self.has_failed && matches!(self.reason, Some((MergeReason::Purge, _)));
        match merges::advance_merge(device.database(), &mut self.merge, will_retry) {
            Ok(()) if self.merge.is_some() => Ok(()),
            Ok(()) => {
                self.has_failed = false;
                // A purge may have come too late for this one.
                self.look(device, now_ms)
            }
            // Syncing goes on, since the old file is whole and in use.
            Err(error) => {
                tracing::warn!(%error, "a merge has failed");
                self.has_failed = true;
                if will_retry {
                    self.look_again();
                } else {
                    self.reason = None;
                    self.look_at = now_ms + LOOK_EVERY_MS;
                }
                device.announce(device.lock(), [Event::Trouble(error.into())]);
                Ok(())
            }
        }
    }

    fn look(&mut self, device: &Device, now_ms: u64) -> Result<()> {
        let since_ms = self.reason.map_or(now_ms, |(_, since_ms)| since_ms);
        self.reason = merges::merge_reason(device.database())?.map(|reason| (reason, since_ms));
        self.look_at = now_ms + LOOK_EVERY_MS;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Only a database of over 256 MB is ever due and not overdue, which is too large for the other tests.
    #[test]
    fn a_merge_that_is_only_due_holds_up_no_sync() {
        let holds_up = |reason| {
            let merger = Merger {
                reason: Some((reason, 0)),
                ..Merger::default()
            };
            [false, true].map(|may_exit| merger.holds_up(may_exit))
        };
        assert_eq!(holds_up(MergeReason::Due), [false, false]);
        assert_eq!(holds_up(MergeReason::Overdue), [false, true]);
        assert_eq!(holds_up(MergeReason::Purge), [true, true]);
    }
}
