//! Staying away from a relay whose front end has asked for that. A rate limiter counts refused requests
//! too, so devices that share an address and keep trying would keep each other out for good.

use std::time::{Duration, Instant};

use hyper::{Response, StatusCode, header::RETRY_AFTER};

/// For a 429 that names no time. It doubles with each one in a row.
const FIRST_WAIT: Duration = Duration::from_secs(5);
const LONGEST_WAIT: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct RetryAfter {
    until: Option<Instant>,
    last_wait: Duration,
}

impl RetryAfter {
    /// How much longer the relay must be left alone.
    pub fn left(&self, now: Instant) -> Option<Duration> {
        self.until?.checked_duration_since(now)
    }

    /// Takes in the answer to an upgrade. `jitter` adds up to a quarter to a wait.
    pub fn hear<B>(&mut self, answer: &Response<B>, now: Instant, jitter: u8) {
        let asked = answer.headers().get(RETRY_AFTER);
        let seconds = asked.and_then(|it| it.to_str().ok()?.parse().ok());
        let wait = match (answer.status(), seconds) {
            (StatusCode::SWITCHING_PROTOCOLS, _) => return *self = Self::default(),
            (StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE, Some(seconds)) => {
                Duration::from_secs(seconds)
            }
            (StatusCode::TOO_MANY_REQUESTS, None) => FIRST_WAIT.max(self.last_wait * 2),
            _ => return,
        };
        self.last_wait = wait.min(LONGEST_WAIT);
        self.until = Some(now + self.last_wait + self.last_wait * jitter.into() / 1024);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait_after(state: &mut RetryAfter, status: u16, asked: Option<&str>) -> Option<u64> {
        let mut answer = Response::builder().status(status);
        if let Some(asked) = asked {
            answer = answer.header(RETRY_AFTER, asked);
        }
        let now = Instant::now();
        state.hear(&answer.body(()).unwrap(), now, 0);
        state.left(now).map(|left| left.as_secs())
    }

    #[test]
    fn a_named_time_is_obeyed_up_to_five_minutes() {
        let wait = |status, asked| wait_after(&mut RetryAfter::default(), status, asked);
        assert_eq!(wait(429, Some("60")), Some(60));
        assert_eq!(wait(503, Some("18446744073709551615")), Some(300));
        assert_eq!(wait(503, None), None);
        assert_eq!(wait(429, Some("soon")), Some(5));
    }

    #[test]
    fn unnamed_waits_double_until_a_connection_opens() {
        let mut state = RetryAfter::default();
        let waits = [429, 429, 429, 101, 429].map(|status| wait_after(&mut state, status, None));
        assert_eq!(waits, [Some(5), Some(10), Some(20), None, Some(5)]);
    }
}
