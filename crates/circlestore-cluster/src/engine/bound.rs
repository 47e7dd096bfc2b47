//! Whether etcd holds so much that writes must wait.
//!
//! etcd's figure includes pages that it is about to free, so it falls a little whenever writes
//! stop. That is no room: once the limit is reached, writes wait until an eighth of it is free. A
//! relay may never see the peak for itself, so whichever does leaves a mark for the others.

use std::{sync::atomic::Ordering, time::Duration};

use etcd_client::{Txn, TxnOp};
use tokio::time::{Instant, timeout};

use super::OpenLogs;
use crate::etcd::{Survey, TransactionOutcome};

const MARK: &str = "/circlestore/full";
/// Without the mark each relay still keeps the limit, so no survey waits long for it.
const MARK_WITHIN: Duration = Duration::from_secs(1);
/// The members that `circlestore-node` runs lift their own alarm sooner than this.
pub(super) const RECLAIM_EVERY: Duration = Duration::from_secs(10);
const RECLAIM_WITHIN: Duration = Duration::from_secs(120);

impl OpenLogs {
    /// Takes in the bytes that etcd says are in use.
    pub(super) async fn weigh(&self, bytes: u64, survey: &Survey) {
        let (limit, was_full) = (limit_under(self.tail_limit, survey.quota), self.is_full());
        let is_near = bytes >= limit - limit / 8;
        let is_full = survey.is_out_of_space
            || bytes >= limit
            || (is_near && (was_full || self.is_marked_full().await));
        self.is_full.store(is_full, Ordering::Relaxed);
        self.metrics.etcd_bytes.set(bytes as i64);
        self.metrics.writes_wait.set(is_full.into());
        if is_full != was_full {
            tracing::warn!(
                bytes,
                limit,
                writes_wait = is_full,
                "etcd crossed its limit"
            );
            self.about_the_mark(if is_full {
                TxnOp::put(MARK, [], None)
            } else {
                TxnOp::delete(MARK, None)
            })
            .await;
        }
    }

    /// A stock etcd that has reached its quota stays so, however much has been deleted since.
    ///
    /// Its figure of the bytes in use is no guide then, since only commits renew that, and it takes none. So it is
    /// shrunk whenever the tail may have been archived. That holds up its readers, and so takes a tenth of the time at most.
    pub(super) async fn reclaim_space_if_due(&self, survey: &Survey, due_at: &mut Instant) {
        let (limit, began) = (limit_under(self.tail_limit, survey.quota), Instant::now());
        let may_have_room = survey.bytes_in_use < Some(limit - limit / 8) || !self.lacks_archive();
        if !survey.is_out_of_space || !may_have_room {
            *due_at = began + RECLAIM_EVERY;
        } else if began >= *due_at {
            match timeout(RECLAIM_WITHIN, self.etcd.reclaim_space()).await {
                Ok(Ok(())) => tracing::warn!(
                    "lifted etcd's alarm for space; set --etcd-limit-bytes to half of its quota"
                ),
                failure => {
                    tracing::warn!(?failure, "etcd has reached its quota, and cannot be shrunk")
                }
            }
            *due_at = Instant::now() + RECLAIM_EVERY.max(began.elapsed() * 9);
        }
    }

    async fn is_marked_full(&self) -> bool {
        self.about_the_mark(TxnOp::get(MARK, None))
            .await
            .is_some_and(|found| !found.read(0).is_empty())
    }

    async fn about_the_mark(&self, request: TxnOp) -> Option<TransactionOutcome> {
        timeout(
            MARK_WITHIN,
            self.etcd.run(Txn::new().and_then([request]), 0, Ok),
        )
        .await
        .ok()?
        .ok()
    }
}

/// An etcd that reaches its quota refuses writes until someone lifts its alarm, and its file is
/// larger than what is in use.
fn limit_under(configured: u64, quota: Option<u64>) -> u64 {
    quota.map_or(configured, |quota| configured.min(quota / 2))
}

#[cfg(test)]
mod tests {
    use super::limit_under;

    #[test]
    fn writes_wait_well_before_etcds_quota() {
        assert_eq!(limit_under(2 << 30, Some(2 << 30)), 1 << 30);
        assert_eq!(limit_under(2 << 30, Some(8 << 30)), 2 << 30);
        assert_eq!(limit_under(2 << 30, None), 2 << 30);
    }
}
