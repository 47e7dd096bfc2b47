//! What an operator sees and changes in a cluster. The restrictions are one value in etcd.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::Ordering,
};

use circlestore_protocol::StoreId;
use circlestore_relay::engine::{EngineError, Restriction, Restrictions, StoreSize};
use etcd_client::{Compare, CompareOp, Txn, TxnOp};

use super::{Clustered, OpenLogs};
use crate::{
    archive::AtLeast,
    etcd::{LOSS_KEY, TransactionOutcome, unpack},
    fault::Fault,
};

pub(super) const KEY: &str = "/circlestore/restrictions";
const OBJECTS_AT_ONCE: usize = 1000;

impl Clustered {
    /// What each store takes in the archive, which lacks the last moments of its log.
    pub async fn sizes(&self) -> Result<BTreeMap<StoreId, StoreSize>, EngineError> {
        let mut sizes = BTreeMap::new();
        let mut stores = BTreeSet::from_iter(self.logs.tail.stores().await?);
        // A copy that was given up may have no record.
        stores.extend(self.logs.archive.stores_with_trim_points().await?);
        for store in stores {
            let latest = self.logs.latest(store).await?;
            let size = match self.logs.archive.size(latest).await {
                // A store whose last changes are lost must not hide the others.
                Err(Fault::Stale) => {
                    let edition = Default::default();
                    self.logs.archive.size(AtLeast { edition, ..latest }).await
                }
                size => size,
            };
            sizes.insert(store, size?);
        }
        Ok(sizes)
    }

    /// Changes a store's restriction for every relay, and returns it. The change may be made twice.
    pub async fn restrict(
        &self,
        store: StoreId,
        change: impl Fn(&mut Restriction),
    ) -> Result<Restriction, EngineError> {
        let change = |all: &mut Restrictions| all.change(store, &change);
        Ok(self.logs.etcd.change(KEY, change).await?)
    }
}

impl OpenLogs {
    /// Erases a deleted store without reading it. The tail goes first, so that nothing is archived again, and the head
    /// last, since it lists the store.
    ///
    /// While this relay is held up, another may finish, and the store be reinstated and restored. So each step in etcd
    /// and PostgreSQL is conditional on something that was read before the deletion was last seen.
    pub(super) async fn forget(&self, store: StoreId) -> Result<(), EngineError> {
        self.tail
            .forget_batches(store, self.still_deleted(store).await?)
            .await?;
        self.forget_files(store).await?;
        let edition = loop {
            let edits = self.archive.edits(store).await?;
            self.still_deleted(store).await?;
            if let Some(edition) = self.archive.forget_some(store, edits).await? {
                break edition;
            }
        };
        self.tail.announce(store, edition).await?;
        Ok(self
            .tail
            .forget_head(store, self.still_deleted(store).await?)
            .await?)
    }

    async fn forget_files(&self, store: StoreId) -> Result<(), EngineError> {
        // Only its rows say that the store has objects, so they stay until a relay that can see those has deleted them.
        if !(self.archive.identities_of_files(Some(store)).await?).is_empty() {
            self.checked_identity(self.files.as_ref().ok_or(Fault::NoObject)?)
                .await?;
        }
        if let Some(files) = &self.files {
            for some in files.names_of(store).await?.chunks(OBJECTS_AT_ONCE) {
                self.still_deleted(store).await?;
                files.delete_named(some.into()).await?;
            }
        }
        Ok(())
    }

    /// Fails unless the store is deleted. Returns a condition that holds for as long as no restriction has changed.
    async fn still_deleted(&self, store: StoreId) -> Result<Compare, Fault> {
        match self.read_restrictions().await? {
            (all, revision) if all.of(store).is_deleted => {
                Ok(Compare::mod_revision(KEY, CompareOp::Equal, revision))
            }
            _ => Err(Fault::NotDeleted),
        }
    }

    /// Returns them with their revision. A cluster that has lost data may have kept a deletion and lost the store's
    /// return, so a relay is then told of no deletion.
    async fn read_restrictions(&self) -> Result<(Restrictions, i64), Fault> {
        let read = |found: TransactionOutcome| {
            let kept = match found.read(0).first() {
                Some(it) => (unpack::<Restrictions>(it)?, it.mod_revision()),
                None => Default::default(),
            };
            Ok((kept, !found.read(1).is_empty()))
        };
        let txn = Txn::new().and_then([KEY, LOSS_KEY].map(|key| TxnOp::get(key, None)));
        let (kept, has_a_loss) = self.etcd.run(txn, 0, read).await?;
        let has_a_loss = has_a_loss && self.heeds_losses.load(Ordering::Relaxed);
        // In a large cluster this is read more often than the key alone.
        self.has_seen_a_loss.fetch_or(has_a_loss, Ordering::Relaxed);
        match has_a_loss && !kept.0.deleted().is_empty() {
            true => Err(Fault::MayHaveLostWrites),
            false => Ok(kept),
        }
    }

    pub async fn restrictions(&self) -> Result<Restrictions, Fault> {
        let (all, _) = self.read_restrictions().await?;
        // While a store is being erased, its archive and its log disagree.
        self.stopped
            .lock()
            .retain(|store, _| !all.of(*store).is_deleted);
        Ok(all)
    }
}
