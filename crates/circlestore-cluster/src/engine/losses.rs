//! Serving no store while the cluster may have lost saved writes.
//!
//! A relay cannot see that etcd and PostgreSQL have lost the same writes. So whoever knows of a loss sets a key: the
//! gates when a cluster is rebuilt from one disk, and `restore --from-archive` while it runs. That command deletes the
//! key once every store has been stopped, and leaves a key of its own to each store that it could not stop.

use std::sync::atomic::Ordering;

use circlestore_protocol::{Position, StoreId};
use circlestore_relay::{engine::EngineError, is_within_a_copy};
use etcd_client::{Txn, TxnOp};
use tokio::time::sleep;

use super::{Clustered, OpenLogs};
use crate::{
    etcd::{LOSS_KEY, loss_key},
    fault::Fault,
};

impl Clustered {
    /// Keeps every relay from serving any store, until [`Self::end_loss`].
    pub async fn announce_loss(&self) -> Result<(), EngineError> {
        self.change_key(TxnOp::put(LOSS_KEY, [], None)).await
    }

    /// Says whether a store may be served once the loss has ended.
    pub async fn settle_loss(&self, store: StoreId, is_safe: bool) -> Result<(), EngineError> {
        self.change_key(match is_safe {
            true => TxnOp::delete(loss_key(store), None),
            false => TxnOp::put(loss_key(store), [], None),
        })
        .await
    }

    /// Lets relays that start from now on serve again. Every store's loss must have been settled.
    pub async fn end_loss(&self) -> Result<(), EngineError> {
        self.change_key(TxnOp::delete(LOSS_KEY, None)).await
    }

    async fn change_key(&self, change: TxnOp) -> Result<(), EngineError> {
        let txn = Txn::new().and_then([change]);
        Ok(self.logs.etcd.run(txn, 0, |_| Ok(())).await?)
    }

    /// Makes this a relay's engine, which refuses its stores for good once it has seen a loss: what it remembers of
    /// them lacks their stops. An operator's commands still read them.
    pub(crate) fn heed_losses(&self) -> impl Future<Output = ()> + use<> {
        let logs = self.logs.clone();
        logs.heeds_losses.store(true, Ordering::Relaxed);
        async move {
            while !matches!(
                logs.check_no_loss(StoreId::default()).await,
                Err(Fault::MayHaveLostWrites)
            ) {
                sleep(logs.survey_pause()).await;
            }
            tracing::error!("EVERY STORE STOPPED: {}", Fault::MayHaveLostWrites);
        }
    }
}

impl OpenLogs {
    pub(super) async fn check_no_loss(&self, store: StoreId) -> Result<(), Fault> {
        if !self.heeds_losses.load(Ordering::Relaxed) {
            return Ok(());
        }
        let txn = Txn::new()
            .and_then([LOSS_KEY.into(), loss_key(store)].map(|key| TxnOp::get(key, None)));
        let found = self
            .etcd
            .run(txn, 0, |it| Ok([0, 1].map(|key| !it.read(key).is_empty())));
        let [of_all, of_this] = found.await?;
        let has_seen = self.has_seen_a_loss.fetch_or(of_all, Ordering::Relaxed);
        match has_seen || of_all || of_this {
            true => Err(Fault::MayHaveLostWrites),
            false => Ok(()),
        }
    }

    /// A copy puts records into the archive before it moves the head, so an archive that is ahead is then no loss.
    pub(super) async fn is_being_copied(
        &self,
        store: StoreId,
        archived: Position,
    ) -> Result<bool, Fault> {
        // In this order, since a copy that has ended by now has moved the head.
        let trim_points = self.archive.trim_points(self.latest(store).await?).await?;
        let head = self.tail.head(store).await?.position;
        Ok(trim_points.is_some_and(|(_, bytes)| is_within_a_copy(&bytes, head, archived)))
    }

    /// Passes on the outcome of a read. If no node was fresh enough because the primary has lost changes, it says that.
    pub(super) async fn unless_lost<T>(
        &self,
        store: StoreId,
        read: Result<T, Fault>,
    ) -> Result<T, Fault> {
        if let Err(Fault::Stale) = read
            && self.archive.has_lost(self.latest(store).await?).await
        {
            return Err(Fault::LostChanges);
        }
        read
    }
}
