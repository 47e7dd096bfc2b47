//! What an operator sees and changes in a cluster. The restrictions are one value in etcd.

use std::collections::BTreeMap;

use circlestore_protocol::StoreId;
use circlestore_relay::engine::{EngineError, Restriction, Restrictions, StoreSize};
use etcd_client::{Compare, CompareOp, Txn, TxnOp};

use super::{Clustered, OpenLogs};
use crate::{
    etcd::{TransactionOutcome, pack, unpack},
    fault::Fault,
};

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
        loop {
            let (mut all, revision) = self.logs.restrictions().await?;
            let changed = all.change(store, &change);
            let txn = Txn::new()
                .when([Compare::mod_revision(KEY, CompareOp::Equal, revision)])
                .and_then([TxnOp::put(KEY, pack(&all), None)]);
            if self.logs.etcd.run(txn, 0, |it| Ok(it.held)).await? {
                return Ok(changed);
            }
        }
    }
}

impl OpenLogs {
    /// With the revision of their last change.
    pub(super) async fn restrictions(&self) -> Result<(Restrictions, i64), Fault> {
        let read = |found: TransactionOutcome| match found.read(0).first() {
            Some(kept) => Ok((unpack(kept)?, kept.mod_revision())),
            None => Ok(Default::default()),
        };
        let txn = Txn::new().and_then([TxnOp::get(KEY, None)]);
        self.etcd.run(txn, 0, read).await
    }
}
