//! How much of an upload may be on its way.
//!
//! A write goes out behind the pieces that have been sent. So the window is what the link carries in a round trip, and
//! only a little more: enough to keep it busy, and too little for a write to notice.

use std::collections::VecDeque;

const FIRST_BYTES: u64 = 32 << 10;
const LEAST_BYTES: u64 = 8 << 10;
const MOST_BYTES: u64 = 4 << 20;
const PIECES_A_WINDOW: u64 = 16;
const PIECE_BYTES: (u64, u64) = (2 << 10, 128 << 10);
/// How long pieces should queue for the link.
const TARGET_DELAY_MS: u64 = 50;

struct Piece {
    bytes: u64,
    sent_at: u64,
    /// How much was on its way once it had been sent.
    in_flight: u64,
}

pub(super) struct Window {
    bytes: u64,
    unanswered: VecDeque<Piece>,
    in_flight: u64,
    /// The round trip with no queue.
    quickest_ms: u64,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            bytes: FIRST_BYTES,
            unanswered: VecDeque::new(),
            in_flight: 0,
            quickest_ms: u64::MAX,
        }
    }
}

impl Window {
    /// How large the next piece may be, if there is room for one.
    pub fn room(&self) -> Option<usize> {
        let piece = (self.bytes / PIECES_A_WINDOW).clamp(PIECE_BYTES.0, PIECE_BYTES.1);
        (self.in_flight < self.bytes).then_some(piece as usize)
    }

    pub fn note_sent(&mut self, now_ms: u64, bytes: usize) {
        self.in_flight += bytes as u64;
        self.unanswered.push_back(Piece {
            bytes: bytes as u64,
            sent_at: now_ms,
            in_flight: self.in_flight,
        });
    }

    pub fn note_received(&mut self, now_ms: u64) {
        let Some(piece) = self.unanswered.pop_front() else {
            return;
        };
        self.in_flight -= piece.bytes;
        let took_ms = now_ms.saturating_sub(piece.sent_at).max(1);
        // If pieces are slow even in the smallest window, the link itself has become slower.
        self.quickest_ms = match self.bytes {
            LEAST_BYTES => took_ms,
            _ => self.quickest_ms.min(took_ms),
        };
        // At the rate that this piece has seen, so much would queue for just the target.
        let target_ms = self.quickest_ms + TARGET_DELAY_MS;
        let ideal = piece.in_flight * target_ms / took_ms;
        // One piece moves the window by no more than its own size, so jitter does little.
        let bytes = match took_ms <= target_ms {
            true => ideal.clamp(self.bytes, self.bytes + piece.bytes),
            false => ideal.clamp(self.bytes.saturating_sub(piece.bytes / 2), self.bytes),
        };
        self.bytes = bytes.clamp(LEAST_BYTES, MOST_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Uploads 40 MB over a model of a link. Returns the share of the link that it has used, and the longest that a write
    /// would have queued, in milliseconds.
    fn upload(megabits: u64, round_trip_ms: u64) -> (f64, u64) {
        const BYTES: u64 = 40_000_000;
        let (mut window, mut answers) = (Window::default(), VecDeque::new());
        let (mut now_us, mut link_free_at, mut sent, mut longest_us) = (0, 0, 0, 0);
        while sent < BYTES {
            while let Some(bytes) = window.room() {
                window.note_sent(now_us / 1000, bytes);
                sent += bytes as u64;
                link_free_at = link_free_at.max(now_us) + bytes as u64 * 8 / megabits;
                answers.push_back(link_free_at + round_trip_ms * 1000);
                longest_us = longest_us.max(link_free_at - now_us);
            }
            now_us = answers.pop_front().unwrap();
            window.note_received(now_us / 1000);
        }
        let share = (sent * 8 / megabits) as f64 / link_free_at as f64;
        (share, longest_us / 1000)
    }

    #[test]
    fn an_upload_fills_the_link_and_keeps_its_queue_short() {
        for link in [(3, 300), (5, 60), (10, 150), (20, 50), (100, 20), (1000, 1)] {
            let (share, queue_ms) = upload(link.0, link.1);
            assert!(
                share > 0.9 && queue_ms < 100,
                "{link:?}: {share}, {queue_ms}"
            );
        }
    }
}
