//! Noticing what changes in a store without a record in its log: chunks, trim points, restrictions, and whole stores
//! that are restored or moved in. Any relay or command may make such a change, whether or not it can use the mirror.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use circlestore_protocol::StoreId;
use etcd_client::{GetOptions, Txn, TxnOp};
use tokio::time::sleep;

use super::{Interruption, Shift};
use crate::{etcd::TransactionOutcome, fault::Fault};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const EDITIONS: &str = "/circlestore/edition/";

impl Shift {
    pub(super) async fn follow_changes(&self) -> Result<Infallible, Interruption> {
        let logs = &self.relay.engine.logs;
        let (mut revision, mut known, mut changed) = (0, BTreeMap::new(), BTreeSet::new());
        loop {
            changed.extend(self.edited_since(&mut revision).await?);
            let restrictions = BTreeMap::from_iter(logs.restrictions().await?.all());
            for store in restrictions.keys().chain(known.keys()) {
                if restrictions.get(store) != known.get(store) {
                    changed.insert(*store);
                    // Its recent objects must be gone before it can be restored.
                    if restrictions.get(store).is_some_and(|it| it.is_deleted) {
                        self.filings.ask_for_a_round();
                    }
                }
            }
            known = restrictions;
            changed.retain(|store| self.is_own(*store) && !self.filings.ask_if_rested(*store));
            if self.filings.take_news_of_stores() {
                self.relay.mirror.catalogue().await?;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// The stores whose edition has changed after a revision of etcd, which is then moved on.
    async fn edited_since(&self, revision: &mut i64) -> Result<Vec<StoreId>, Fault> {
        let later =
            (GetOptions::new().with_prefix().with_keys_only()).with_min_mod_revision(*revision + 1);
        let stores = |found: TransactionOutcome| {
            let keys = found.read(0).iter().filter_map(|it| it.key_str().ok());
            let stores = keys.filter_map(|key| key.strip_prefix(EDITIONS)?.parse().ok());
            Ok((found.revision, stores.collect()))
        };
        let txn = Txn::new().and_then([TxnOp::get(EDITIONS, Some(later))]);
        let (now, edited) = self.relay.engine.logs.etcd.run(txn, 0, stores).await?;
        *revision = now;
        Ok(edited)
    }
}
