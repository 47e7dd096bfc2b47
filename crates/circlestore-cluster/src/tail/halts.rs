//! The count of a store's halts, on which each append is conditional.
//!
//! The count is in a key's name, because etcd fails any comparison with the value of an absent key, and most
//! stores have never been halted.

use circlestore_protocol::StoreId;
use etcd_client::{Compare, CompareOp, DeleteOptions, GetOptions, Txn, TxnOp};

use super::{EtcdTail, keys};
use crate::{
    etcd::{TransactionOutcome, pack},
    fault::Fault,
};

impl EtcdTail {
    pub async fn halt_count(&self, store: StoreId) -> Result<u64, Fault> {
        let all = TxnOp::get(keys::halts(store), Some(GetOptions::new().with_prefix()));
        let highest =
            |found: TransactionOutcome| found.read(0).last().map_or(Ok(0), keys::count_of);
        self.read([all], 0, highest).await
    }

    pub async fn raise_halt_count(&self, store: StoreId, count: u64) -> Result<(), Fault> {
        let key = keys::halt_count(store, count);
        let lower = DeleteOptions::new().with_range(key.clone());
        let txn = Txn::new().and_then([
            TxnOp::delete(keys::halts(store), Some(lower)),
            TxnOp::put(key, pack(&count), None),
        ]);
        self.etcd.run(txn, 0, |_| Ok(())).await
    }
}

pub(super) fn are_at_most(store: StoreId, count: u64) -> Compare {
    let higher = format!("{}~", keys::halt_count(store, count));
    Compare::version(higher, CompareOp::Equal, 0).with_range(format!("{}~", keys::halts(store)))
}

pub(super) fn forget(store: StoreId) -> TxnOp {
    TxnOp::delete(keys::halts(store), Some(DeleteOptions::new().with_prefix()))
}
