//! What an operator sees and changes in a cluster. The restrictions are one value in etcd.

use std::collections::BTreeMap;

use circlestore_protocol::StoreId;
use circlestore_relay::engine::{EngineError, Restriction, Restrictions, StoreSize};

use super::{Clustered, OpenLogs};
use crate::fault::Fault;

const KEY: &str = "/circlestore/restrictions";

impl Clustered {
    /// What each store takes in the archive, which lacks the last moments of its log.
    pub async fn sizes(&self) -> Result<BTreeMap<StoreId, StoreSize>, EngineError> {
        let mut sizes = BTreeMap::new();
        for store in self.logs.tail.stores().await? {
            let latest = self.logs.latest(store).await?;
            sizes.insert(store, self.logs.archive.size(latest).await?);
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
    /// The tail goes first, so that nothing is archived again, and the head last, since it lists the store.
    pub(super) async fn forget(&self, store: StoreId) -> Result<(), Fault> {
        self.tail.trim(store, self.tail.head(store).await?).await?;
        let ((), edition) = self.archive.forget(store).await?;
        self.tail.announce(store, edition).await?;
        self.tail.forget_head(store).await
    }

    pub async fn restrictions(&self) -> Result<Restrictions, Fault> {
        let all = self
            .etcd
            .change(KEY, |all: &mut Restrictions| all.clone())
            .await?;
        // While a store is being erased, its archive and its log disagree.
        self.stopped
            .lock()
            .retain(|store, _| !all.of(*store).is_deleted);
        Ok(all)
    }
}
