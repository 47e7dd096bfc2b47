//! What an operator has decided about single stores, and what each store takes.

use std::collections::BTreeMap;

use circlestore_protocol::StoreId;
use serde::{Deserialize, Serialize};

/// What an operator has decided about one store. By default nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restriction {
    /// Its writes are refused.
    pub is_suspended: bool,
    /// Its writes are refused while it takes this much.
    pub quota_bytes: Option<u64>,
    /// It is erased, and is neither served, copied nor founded again.
    pub is_deleted: bool,
}

/// The restriction of every store that has one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restrictions(BTreeMap<StoreId, Restriction>);

/// What a store takes, without indexes, keys and further copies.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StoreSize {
    /// The records that have not been trimmed.
    pub records: u64,
    /// Their bytes.
    pub log_bytes: u64,
    /// The bytes of its chunks.
    pub checkpoint_bytes: u64,
}

impl Restrictions {
    /// A relay admits no write by restrictions that it read longer ago than this. So this long after a change, every
    /// relay follows it, even one that is paused or cut off.
    pub const LEASE: std::time::Duration = std::time::Duration::from_secs(3);

    /// One store's.
    pub fn of(&self, store: StoreId) -> Restriction {
        self.0.get(&store).copied().unwrap_or_default()
    }

    /// Changes one store's, and returns it.
    pub fn change(&mut self, store: StoreId, change: impl Fn(&mut Restriction)) -> Restriction {
        let mut restriction = self.0.remove(&store).unwrap_or_default();
        change(&mut restriction);
        if restriction != Restriction::default() {
            self.0.insert(store, restriction);
        }
        restriction
    }

    /// Makes the change from `before` to `after`, but leaves alone whatever the operator has changed since.
    pub fn redo(&mut self, before: &Self, after: &Self) {
        fn redo<T: PartialEq>(now: &mut T, before: T, after: T) {
            if *now == before {
                *now = after;
            }
        }
        for (store, _) in before.all().chain(after.all()) {
            let (before, after) = (before.of(store), after.of(store));
            self.change(store, |it| {
                redo(
                    &mut it.is_suspended,
                    before.is_suspended,
                    after.is_suspended,
                );
                redo(&mut it.quota_bytes, before.quota_bytes, after.quota_bytes);
                redo(&mut it.is_deleted, before.is_deleted, after.is_deleted);
            });
        }
    }

    /// Each store that has one.
    pub fn all(&self) -> impl Iterator<Item = (StoreId, Restriction)> {
        self.0.iter().map(|(store, it)| (*store, *it))
    }

    /// The stores that have been deleted.
    pub fn deleted(&self) -> Vec<StoreId> {
        let deleted = self.all().filter(|(_, it)| it.is_deleted);
        deleted.map(|(store, _)| store).collect()
    }

    pub(crate) fn quotas(&self) -> impl Iterator<Item = (StoreId, u64)> {
        self.all()
            .filter_map(|(store, it)| Some((store, it.quota_bytes?)))
    }
}

impl StoreSize {
    /// What counts against a quota.
    pub fn bytes(self) -> u64 {
        self.log_bytes + self.checkpoint_bytes
    }
}
