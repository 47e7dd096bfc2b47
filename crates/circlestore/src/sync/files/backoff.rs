//! Waiting after a relay has refused a request about files.
//!
//! A chunk is refused only once all of it has come, so each try costs the user's data. The pauses therefore double, and an
//! upload starts again with one chunk at a time.

use circlestore_protocol::{file::IN_FLIGHT_CHUNKS, message::Refusal};

/// The first and the longest pause after a refusal that lasts until a budget is renewed, or the operator helps.
const LASTING_PAUSES_MS: (u64, u64) = (5_000, 600_000);
/// The longest after any other.
const LONGEST_PASSING_PAUSE_MS: u64 = 30_000;
/// So many chunks must be kept before one more may be on its way.
const KEPT_FOR_ONE_MORE: usize = 8;

#[derive(Default)]
pub(super) struct Backoff {
    /// The latest answer if that was a refusal, and when to try again.
    refused: Option<(Refusal, u64)>,
    /// The latest pause, or 0 if there has been none.
    pause_ms: u64,
    kept_since: usize,
}

impl Backoff {
    pub fn refusal(&self) -> Option<Refusal> {
        self.refused.map(|it| it.0)
    }

    pub fn paused_until(&self, now_ms: u64) -> Option<u64> {
        self.refused.map(|it| it.1).filter(|until| *until > now_ms)
    }

    /// How many chunks may be on their way.
    pub fn chunks_at_once(&self) -> usize {
        match self.pause_ms {
            0 => IN_FLIGHT_CHUNKS,
            _ => IN_FLIGHT_CHUNKS.min(1 + self.kept_since / KEPT_FOR_ONE_MORE),
        }
    }

    pub fn note_refusal(&mut self, refusal: Refusal, now_ms: u64) {
        tracing::debug!(?refusal, "the relay takes no files for now");
        let (first, longest) = match refusal {
            Refusal::Busy { retry_ms } => (
                u64::from(retry_ms).clamp(1, LASTING_PAUSES_MS.0),
                LONGEST_PASSING_PAUSE_MS,
            ),
            Refusal::OverBudget(_) | Refusal::StoreFull | Refusal::StoreSuspended => {
                LASTING_PAUSES_MS
            }
            _ => (LASTING_PAUSES_MS.0, LONGEST_PASSING_PAUSE_MS),
        };
        // Requests that were on their way together count once.
        if self.paused_until(now_ms).is_none() {
            self.pause_ms = (2 * self.pause_ms).clamp(first, longest);
        }
        self.refused = Some((refusal, now_ms + self.pause_ms));
        self.kept_since = 0;
    }

    pub fn note_kept(&mut self) {
        self.refused = None;
        self.kept_since += 1;
    }

    /// Ends the pause, since the app has called for a sync.
    pub fn try_now(&mut self) {
        self.refused = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upload_that_is_refused_all_day_costs_under_two_hundred_chunks() {
        let (mut backoff, mut now_ms, mut chunks) = (Backoff::default(), 0, 0);
        while now_ms < 24 * 3_600_000 {
            for _ in 0..backoff.chunks_at_once() {
                backoff.note_refusal(Refusal::StoreFull, now_ms);
                chunks += 1;
            }
            now_ms = backoff.paused_until(now_ms).unwrap();
        }
        assert!(chunks < 200, "{chunks}");
        (0..KEPT_FOR_ONE_MORE * IN_FLIGHT_CHUNKS).for_each(|_| backoff.note_kept());
        assert_eq!(backoff.chunks_at_once(), IN_FLIGHT_CHUNKS);
    }
}
