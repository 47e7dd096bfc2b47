//! Telling a request that hangs from one that shares a slow link with others.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// A request that hangs holds up every write behind it, so one that has the link to itself is soon given up.
pub(super) const ANSWER_WITHIN: Duration = Duration::from_secs(10);
/// However busy the link is, a request gets no longer than this to have its next bytes.
const LONGEST_SILENCE: Duration = Duration::from_secs(120);
/// The system takes an upload's bytes long before they have arrived, so its progress is assumed, at this rate.
const SLOWEST_BYTES_PER_SECOND: usize = 100_000;
/// Smaller transfers do not fill a link.
const LARGE_BYTES: usize = 64 << 10;
const SECOND: Duration = Duration::from_secs(1);

/// What the requests to one server know of each other.
#[derive(Debug, Default)]
pub(super) struct SharedLink {
    /// Each large upload holds a clone.
    uploads: Arc<()>,
    /// When a large download last got any bytes.
    received_at: Mutex<Option<Instant>>,
}

impl SharedLink {
    /// Waits for the start of the answer to a request of `sent` bytes. Returns nothing if that hangs.
    pub async fn await_answer<T>(&self, sent: usize, answer: impl Future<Output = T>) -> Option<T> {
        let mut answer = std::pin::pin!(answer);
        let (_counted, mut left) = match sent >= LARGE_BYTES {
            true => (Some(self.uploads.clone()), sent),
            false => (None, 0),
        };
        while left > 0 {
            if let Ok(answered) = timeout(SECOND, &mut answer).await {
                return Some(answered);
            }
            let sharers = Arc::strong_count(&self.uploads) - 1;
            left = left.saturating_sub(SLOWEST_BYTES_PER_SECOND.div_ceil(sharers));
        }
        self.unless_silent(answer).await
    }

    /// Waits for the next bytes of an answer of this size. Returns nothing if that hangs.
    pub async fn await_bytes<T>(&self, size: usize, next: impl Future<Output = T>) -> Option<T> {
        let next = self.unless_silent(next).await?;
        if size >= LARGE_BYTES {
            *self.received_at.lock() = Some(Instant::now());
        }
        Some(next)
    }

    async fn unless_silent<T>(&self, awaited: impl Future<Output = T>) -> Option<T> {
        let (mut awaited, began) = (std::pin::pin!(awaited), Instant::now());
        loop {
            if let Ok(arrived) = timeout(ANSWER_WITHIN, &mut awaited).await {
                return Some(arrived);
            }
            let is_busy =
                (*self.received_at.lock()).is_some_and(|at| at.elapsed() < ANSWER_WITHIN / 2);
            if !is_busy || began.elapsed() >= LONGEST_SILENCE {
                return None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_download_goes_on_while_any_bytes_move_and_ends_soon_after_they_stop() {
        let link = SharedLink::default();
        let trickle = async {
            for _ in 0..200 {
                link.await_bytes(8 << 20, sleep(SECOND)).await.unwrap();
            }
        };
        let starved = link.await_answer(0, sleep(60 * SECOND));
        assert!(tokio::join!(trickle, starved).1.is_some());
        let stopped_at = Instant::now();
        assert!(link.await_bytes(8 << 20, pending::<()>()).await.is_none());
        assert_eq!(stopped_at.elapsed(), ANSWER_WITHIN);
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_that_share_a_link_get_the_time_of_them_all() {
        let link = SharedLink::default();
        let upload = || link.await_answer(1_000_000, sleep(80 * SECOND));
        assert!(
            join_all((0..8).map(|_| upload()))
                .await
                .iter()
                .all(Option::is_some)
        );
        assert!(upload().await.is_none());
    }
}
