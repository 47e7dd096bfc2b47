//! Which of the outbox's items were made while the device was offline. A busy relay lets those in
//! at a pace.

/// A device that was connected this recently has only changed relays, and what it made meanwhile is
/// live.
const A_MOMENT_MS: u64 = 30_000;
/// After this the items count as live whatever has happened, so that no load starves them.
const LONGEST_MS: u64 = 300_000;

#[derive(Debug, Default)]
pub(super) struct Backlog {
    /// The last such item.
    through: i64,
    until_ms: u64,
    connected_at_ms: Option<u64>,
    is_new_connection: bool,
}

impl Backlog {
    pub fn connected(&mut self) {
        self.is_new_connection = true;
    }

    /// Notes that the device is connected, with its outbox ending at `last_item`.
    pub fn observe(&mut self, now_ms: u64, last_item: i64) {
        let was_away = self
            .connected_at_ms
            .replace(now_ms)
            .is_none_or(|at| now_ms > at + A_MOMENT_MS);
        if std::mem::take(&mut self.is_new_connection) && was_away {
            (self.through, self.until_ms) = (last_item, now_ms + LONGEST_MS);
        }
    }

    pub fn has(&self, item: i64, now_ms: u64) -> bool {
        item <= self.through && now_ms < self.until_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_was_made_during_a_long_absence_is_queued_and_not_for_ever() {
        let mut backlog = Backlog::default();
        let mut connect = |now_ms, last_item| {
            backlog.connected();
            backlog.observe(now_ms, last_item);
            (1..=9).filter(|item| backlog.has(*item, now_ms)).count()
        };
        assert_eq!(
            [connect(0, 3), connect(5_000, 5), connect(60_000, 7)],
            [3, 3, 7]
        );
        backlog.observe(200_000, 9);
        assert_eq!([7, 8].map(|item| backlog.has(item, 200_000)), [true, false]);
        assert!(!backlog.has(1, 360_000));
    }
}
