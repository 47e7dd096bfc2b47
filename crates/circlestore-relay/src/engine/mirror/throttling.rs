//! Slowing down for a server that has too many requests.
//!
//! That is no failure, so it must not use up a request's few retries. Refused requests queue, and only the first
//! few try again, each ever more slowly. So their rate falls to the server's, however many were sent at once.

use std::time::Duration;

use hyper::StatusCode;
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

const RETRIED_AT_ONCE: usize = 8;
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// For one request at the head of the queue, while others get through.
const LONGEST_RETRYING: Duration = Duration::from_secs(180);

/// For how long a server that answers so may serve no request at all, before that counts as a failure.
/// `None` if the answer is no refusal for being busy.
pub(super) fn patience_with(status: StatusCode, body: &[u8]) -> Option<Duration> {
    let says_so = || String::from_utf8_lossy(body).contains("SlowDown");
    match status {
        StatusCode::SERVICE_UNAVAILABLE if !says_so() => Some(Duration::from_secs(1)),
        StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS => {
            Some(Duration::from_secs(60))
        }
        _ => None,
    }
}

/// Shared by the requests to one server.
#[derive(Debug)]
pub(super) struct Throttle {
    turns: Semaphore,
    served_at: Mutex<Instant>,
}

impl Default for Throttle {
    fn default() -> Self {
        Self {
            turns: Semaphore::new(RETRIED_AT_ONCE),
            served_at: Mutex::new(Instant::now()),
        }
    }
}

impl Throttle {
    /// Repeats a request while the server is busy, and returns its last answer. `send` gives each answer with its
    /// [`patience_with`].
    pub async fn send<T, E, F>(&self, send: impl Fn() -> F) -> Result<T, E>
    where
        F: Future<Output = Result<(T, Option<Duration>), E>>,
    {
        let (began, mut pause, mut turn) = (Instant::now(), FIRST_PAUSE, None);
        loop {
            let (answer, patience) = send().await?;
            let Some(patience) = patience else {
                *self.served_at.lock() = Instant::now();
                return Ok(answer);
            };
            let (_, turn_began) = match &mut turn {
                Some(turn) => turn,
                None => turn.insert((self.turns.acquire().await, Instant::now())),
            };
            let unserved_for = began.max(*self.served_at.lock()).elapsed();
            if unserved_for > patience || turn_began.elapsed() > LONGEST_RETRYING {
                return Ok(answer);
            }
            sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    /// Whether a request gets through to a server that `serves` or else refuses with this body.
    async fn is_served(throttle: &Throttle, body: &str, serves: impl Fn() -> bool) -> bool {
        let refusal = patience_with(StatusCode::SERVICE_UNAVAILABLE, body.as_bytes());
        let answer = || async {
            let is_served = serves();
            Ok::<_, ()>((is_served, refusal.filter(|_| !is_served)))
        };
        throttle.send(answer).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn every_request_of_a_burst_gets_through_a_server_that_takes_one_a_second() {
        let (throttle, free_at) = (Throttle::default(), Mutex::new(Instant::now()));
        let serves = || {
            let mut free_at = free_at.lock();
            let is_free = *free_at <= Instant::now();
            *free_at = [*free_at, Instant::now() + Duration::from_secs(1)][usize::from(is_free)];
            is_free
        };
        let burst = (0..200).map(|_| is_served(&throttle, "<Code>SlowDown</Code>", serves));
        assert_eq!(join_all(burst).await, [true; 200]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_that_serves_nothing_fails_every_request_in_the_end() {
        for (body, within) in [("down", 5), ("SlowDown", 70)] {
            let (throttle, began) = (Throttle::default(), Instant::now());
            let burst = (0..200).map(|_| is_served(&throttle, body, || false));
            assert_eq!(join_all(burst).await, [false; 200]);
            assert!(began.elapsed() < Duration::from_secs(within));
        }
    }
}
