//! Refusing data that a relay of another format wrote.
//!
//! etcd and PostgreSQL each hold a mark, which the first relay to find them empty sets. A relay
//! must be able to start while either is down, so it looks at a mark before its first request to
//! that engine. It looks at etcd's again whenever it renews its lease, since newer relays raise the
//! marks once no lease is an older relay's.

use std::{
    fmt,
    sync::atomic::{AtomicI64, Ordering},
    time::Duration,
};

use circlestore_relay::engine::{MARK, OLDEST_FORMAT, is_readable};
use tokio::time::sleep;

use crate::fault::Fault;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// A part of a cluster holds data that this version would misread.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub struct UnknownFormat {
    engine: &'static str,
    /// Data from before there were marks has none.
    found: Option<i64>,
}

impl fmt::Display for UnknownFormat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let found = self.found.map_or("an older format".into(), |format| {
            format!("format {format}")
        });
        let engine = self.engine;
        write!(
            f,
            "the logs in {engine} have {found}, and this version reads {OLDEST_FORMAT} to {MARK}; run the one that wrote them"
        )
    }
}

/// One engine's mark, as it was last seen.
pub(crate) struct FormatCheck {
    engine: &'static str,
    /// 0 until a mark has been seen.
    seen: AtomicI64,
}

impl FormatCheck {
    pub fn of(engine: &'static str) -> Self {
        Self {
            engine,
            seen: 0.into(),
        }
    }

    /// The format in which to write.
    pub fn in_use(&self) -> i64 {
        self.seen.load(Ordering::Relaxed).max(OLDEST_FORMAT)
    }

    /// Marks only rise, so an answer that was overtaken by a later one changes nothing.
    pub fn note(&self, mark: i64) {
        self.seen.fetch_max(mark, Ordering::Relaxed);
    }

    /// Awaits `mark` unless the last one seen was readable. Callers do not queue, so a silent engine
    /// costs each one wait.
    pub async fn pass(
        &self,
        mark: impl Future<Output = Result<Option<i64>, Fault>>,
    ) -> Result<(), Fault> {
        if !is_readable(self.seen.load(Ordering::Relaxed)) {
            match mark.await? {
                Some(found) if is_readable(found) => self.seen.store(found, Ordering::Relaxed),
                found => {
                    return Err(UnknownFormat {
                        engine: self.engine,
                        found,
                    }
                    .into());
                }
            }
        }
        Ok(())
    }
}

/// Repeats a request for ever, and ends only if the answer is that its engine holds another format.
pub(crate) async fn refusal<F: Future<Output = Result<(), Fault>>>(
    request: impl Fn() -> F,
) -> UnknownFormat {
    loop {
        if let Err(Fault::Format(unknown)) = request().await {
            return unknown;
        }
        sleep(ASK_AGAIN_AFTER).await;
    }
}
