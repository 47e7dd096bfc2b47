//! Bounds the chunks that are on their way to the mirror.
//!
//! Batches take effect in order, so a write waits for every chunk before it. On a fast link many chunks travel side by
//! side at no cost. On a slow one they queue, which shows as puts that take longer than the quickest did.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::Instant};

/// The window widens while a chunk takes no more than this over the quickest.
const QUEUEING: Duration = Duration::from_millis(150);
const WIDEST: usize = 64;
/// Smaller chunks, such as the claims on files, neither fill a link nor say how fast it is.
const LEAST_BYTES: usize = 32 << 10;

pub(super) struct ChunkWindow {
    places: Semaphore,
    /// The number of places, and the time of the quickest put.
    state: Mutex<(usize, Duration)>,
}

impl Default for ChunkWindow {
    fn default() -> Self {
        Self {
            places: Semaphore::new(1),
            state: Mutex::new((1, Duration::MAX)),
        }
    }
}

impl ChunkWindow {
    /// Runs the put of a chunk of this size, once there is room.
    pub async fn admit<E>(
        &self,
        bytes: usize,
        put: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        if bytes < LEAST_BYTES {
            return put.await;
        }
        let place = self.places.acquire().await.expect("it is never closed");
        let began = Instant::now();
        put.await?;
        let (took, (width, quickest)) = (began.elapsed(), &mut *self.state.lock());
        *quickest = took.min(*quickest);
        match took <= *quickest + QUEUEING {
            true if *width < WIDEST && self.places.available_permits() == 0 => {
                *width += 1;
                self.places.add_permits(1);
            }
            false if *width > 1 => {
                *width -= 1;
                place.forget();
            }
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// The most chunks that were under way at once, on a link that carries so many side by side.
    async fn most_under_way(side_by_side: usize) -> usize {
        let (window, link) = (ChunkWindow::default(), Semaphore::new(side_by_side));
        let (now, most) = (Cell::new(0), Cell::new(0));
        let put = async || {
            now.set(now.get() + 1);
            most.set(most.get().max(now.get()));
            let _turn = link.acquire().await;
            sleep(Duration::from_millis(200)).await;
            now.set(now.get() - 1);
            Ok::<_, ()>(())
        };
        join_all((0..100).map(|_| window.admit(256 << 10, put()))).await;
        most.get()
    }

    #[tokio::test(start_paused = true)]
    async fn few_chunks_queue_on_a_slow_link_and_many_travel_on_a_fast_one() {
        assert!(most_under_way(1).await <= 3);
        assert!(most_under_way(100).await >= 16);
    }
}
