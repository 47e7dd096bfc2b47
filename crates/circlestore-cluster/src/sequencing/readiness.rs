//! Which stores this relay has open, and which it declines to sequence.
//!
//! A relay offers to sequence any store, and opens it when asked. Its lease names only the exceptions: the
//! stores that it has failed to open, or is slow to. A lease is therefore small, however many stores there are.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use circlestore_protocol::StoreId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Writes wait so long for their sequencer to open their store, and then go to another.
const SLOW: Duration = Duration::from_millis(250);
/// A store that did not open is declined for so long after the last attempt.
const DECLINED_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Readiness(Mutex<Stores>);

#[derive(Default)]
struct Stores {
    /// How many times each store is open: one that is being closed can overlap with its next opening.
    open: BTreeMap<StoreId, usize>,
    /// How often that has changed.
    changes: u64,
    wanted: BTreeMap<StoreId, Wanted>,
}

/// A store that is needed here, and is not open.
struct Wanted {
    declined_from: Instant,
    attempts_running: usize,
    last_ended: Instant,
}

struct Attempt<'a>(&'a Readiness, StoreId);

impl Readiness {
    /// Awaits the opening of a store, and declines the store if that is slow or fails.
    pub async fn attempt<T>(&self, store: StoreId, opening: impl Future<Output = T>) -> T {
        let _attempt = Attempt::begin(self, store);
        opening.await
    }

    pub(super) fn opened(&self, store: StoreId) {
        let mut stores = self.0.lock();
        *stores.open.entry(store).or_default() += 1;
        stores.wanted.remove(&store);
        stores.changes += 1;
    }

    pub(super) fn closed(&self, store: StoreId) {
        let mut stores = self.0.lock();
        if let Some(count @ 2..) = stores.open.remove(&store) {
            stores.open.insert(store, count - 1);
        }
        stores.changes += 1;
    }

    pub(super) fn changes(&self) -> u64 {
        self.0.lock().changes
    }

    pub(super) fn open(&self) -> Vec<StoreId> {
        self.0.lock().open.keys().copied().collect()
    }

    pub(super) fn declined(&self) -> BTreeSet<StoreId> {
        let (wanted, now) = (&mut self.0.lock().wanted, Instant::now());
        wanted.retain(|_, it| it.attempts_running > 0 || now < it.last_ended + DECLINED_FOR);
        let declined = wanted.iter().filter(|(_, it)| now >= it.declined_from);
        declined.map(|(store, _)| *store).collect()
    }
}

impl<'a> Attempt<'a> {
    fn begin(readiness: &'a Readiness, store: StoreId) -> Option<Self> {
        let (mut stores, now) = (readiness.0.lock(), Instant::now());
        if stores.open.contains_key(&store) {
            return None;
        }
        let wanted = stores.wanted.entry(store).or_insert(Wanted {
            declined_from: now + SLOW,
            attempts_running: 0,
            last_ended: now,
        });
        wanted.attempts_running += 1;
        Some(Self(readiness, store))
    }
}

impl Drop for Attempt<'_> {
    /// If the store is still wanted, the attempt has failed or been abandoned.
    fn drop(&mut self) {
        let Self(readiness, store) = self;
        if let Some(wanted) = readiness.0.lock().wanted.get_mut(store) {
            wanted.attempts_running = wanted.attempts_running.saturating_sub(1);
            wanted.last_ended = Instant::now();
            wanted.declined_from = wanted.declined_from.min(wanted.last_ended);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const STORE: StoreId = StoreId([1; 16]);

    #[tokio::test(start_paused = true)]
    async fn a_store_is_declined_from_when_its_opening_is_slow_until_it_is_open() {
        let readiness = Readiness::default();
        let opening = async {
            assert!(readiness.declined().is_empty());
            sleep(2 * DECLINED_FOR).await;
            assert_eq!(readiness.declined(), [STORE].into());
            readiness.opened(STORE);
        };
        readiness.attempt(STORE, opening).await;
        assert!(readiness.declined().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_fails_to_open_is_declined_at_once_and_not_for_ever() {
        let readiness = Readiness::default();
        readiness.attempt(STORE, async {}).await;
        assert_eq!(readiness.declined(), [STORE].into());
        sleep(DECLINED_FOR).await;
        assert!(readiness.declined().is_empty());
    }
}
