//! When to open the epochs that only show a circle's keys, so that someone who has gone may erase hers.
//!
//! Nothing is sent behind an opening until that has been read back. A mass revocation leaves a supervisor thousands to
//! make, and nobody waits for them. So when there are many they go one at a time, and keep out of the way of her writes.

use std::collections::BTreeMap;

use circlestore_protocol::Audience;

/// So many go together, as soon as the first is due.
const FEW: usize = 8;
/// The time between two of many. It keeps them well within the rate beyond which a relay stops reading from their user.
const GAP_MS: u64 = 200;
/// They wait until the outbox has been empty for this long,
const QUIET_MS: u64 = 2_000;
/// but an app that never stops writing lets one go this often.
const LONGEST_GAP_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct Showings {
    /// With when each is due, the earliest last.
    waiting: Vec<(u64, Audience)>,
    last_at: Option<u64>,
    quiet_at: u64,
}

impl Showings {
    pub fn list(&mut self, due_at: &BTreeMap<Audience, u64>) {
        self.waiting = Vec::from_iter(due_at.iter().map(|(audience, due)| (*due, *audience)));
        self.waiting.sort_unstable_by(|a, b| b.cmp(a));
    }

    pub fn note_writing(&mut self, now_ms: u64) {
        self.quiet_at = now_ms + QUIET_MS;
    }

    /// When the next may go.
    pub fn next_at(&self) -> Option<u64> {
        let (due, _) = *self.waiting.last()?;
        if self.waiting.len() <= FEW {
            return Some(due);
        }
        let last = self.last_at.unwrap_or(due);
        Some(due.max((self.quiet_at).clamp(last + GAP_MS, last + LONGEST_GAP_MS)))
    }

    /// The next, if it may go. None is put off while someone waits for the device to finish.
    pub fn take(&mut self, now_ms: u64, is_hurried: bool) -> Option<Audience> {
        self.next_at().filter(|at| is_hurried || *at <= now_ms)?;
        self.last_at = Some(now_ms);
        self.waiting.pop().map(|(_, audience)| audience)
    }

    /// The next, if it is to go out with the last opening.
    pub fn take_along(
        &mut self,
        is_hurried: bool,
        joins: impl FnOnce(Audience) -> bool,
    ) -> Option<Audience> {
        let may_go = is_hurried || self.waiting.len() < FEW;
        let next = (self.waiting).pop_if(|(_, it)| may_go && joins(*it));
        next.map(|(_, audience)| audience)
    }
}

#[cfg(test)]
mod tests {
    use circlestore_protocol::CircleId;

    use super::*;

    /// How many of so many circles, all due, go in a minute.
    fn sent(circles: u16, is_hurried: bool, is_writing: impl Fn(u64) -> bool) -> usize {
        let circle = |number: u16| {
            let mut id = CircleId::default();
            id.0[..2].copy_from_slice(&number.to_be_bytes());
            (id.into(), 0)
        };
        let (mut showings, mut sent) = (Showings::default(), 0);
        showings.list(&(0..circles).map(circle).collect());
        for now_ms in (0..=60_000).step_by(100) {
            if is_writing(now_ms) {
                showings.note_writing(now_ms);
            }
            if showings.take(now_ms, is_hurried).is_some() {
                sent +=
                    1 + std::iter::from_fn(|| showings.take_along(is_hurried, |_| true)).count();
            }
        }
        sent
    }

    #[test]
    fn thousands_of_openings_make_way_for_writes_and_never_stop() {
        assert_eq!(sent(2_000, false, |_| false), 300);
        assert_eq!(sent(2_000, false, |_| true), 6);
        assert_eq!(sent(2_000, false, |now_ms| now_ms <= 30_000), 3 + 141);
    }

    #[test]
    fn a_few_openings_and_those_that_a_sync_waits_for_are_not_put_off() {
        assert_eq!(sent(8, false, |_| true), 8);
        assert_eq!(sent(2_000, true, |_| true), 2_000);
    }
}
