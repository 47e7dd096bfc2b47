//! Live queries.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering},
    },
};

use circlestore::Value;
use circlestore_bindings::{Command, Rows};
use tokio::sync::watch;

use crate::{
    error::{CirclestoreError, Result},
    gate::gated,
    worker::Queue,
};

/// Only the latest rows are kept, so a slow reader costs no memory.
type LatestRows = Result<Rows>;

/// Where each live query's rows go, by its name in the session.
#[derive(Default)]
pub(crate) struct WatchTargets {
    senders: Mutex<HashMap<String, watch::Sender<LatestRows>>>,
    started: AtomicU64,
}

impl WatchTargets {
    pub fn deliver(&self, name: &str, latest: LatestRows) {
        // An error ends a loop, a flow or a stream. This one passes by itself, and rows follow it.
        if matches!(latest, Err(CirclestoreError::StoreReloading(_))) {
            return;
        }
        let sender = self.senders().get(name).cloned();
        let _ = sender.map(|sender| sender.send(latest));
    }

    pub fn end_all(&self) {
        let _ended = std::mem::take(&mut *self.senders());
    }

    fn senders(&self) -> MutexGuard<'_, HashMap<String, watch::Sender<LatestRows>>> {
        self.senders.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A live query. It runs until it is cancelled or dropped, or the device is closed.
#[derive(uniffi::Object)]
pub struct CoreWatch {
    name: String,
    latest: tokio::sync::Mutex<watch::Receiver<LatestRows>>,
    watches: Arc<WatchTargets>,
    queue: Queue,
}

impl CoreWatch {
    pub(crate) async fn start(
        queue: Queue,
        watches: Arc<WatchTargets>,
        sql: String,
        parameters: Vec<Value>,
    ) -> Result<Self> {
        let name = watches.started.fetch_add(1, Ordering::Relaxed).to_string();
        // A new receiver counts the placeholder as seen.
        let (sender, latest) = watch::channel(Ok(Rows::default()));
        watches.senders().insert(name.clone(), sender);
        let live = Self {
            name,
            latest: latest.into(),
            watches,
            queue,
        };
        live.queue
            .run::<()>(Command::Watch {
                watch: live.name.clone(),
                sql,
                parameters,
            })
            .await?;
        Ok(live)
    }
}

#[uniffi::export]
impl CoreWatch {
    /// The present rows at first, and afterwards the next that differ. Nothing once the query has
    /// ended.
    pub async fn next(&self) -> Result<Option<Rows>> {
        let mut latest = gated(self.latest.lock()).await;
        if gated(latest.changed()).await.is_err() {
            return Ok(None);
        }
        latest.borrow_and_update().clone().map(Some)
    }

    /// Ends the query.
    pub fn cancel(&self) {
        let watch = self.name.clone();
        let _ended = self.watches.senders().remove(&watch);
        self.queue
            .post(move |worker| drop(worker.session.run(Command::Unwatch { watch })));
    }
}

impl Drop for CoreWatch {
    fn drop(&mut self) {
        self.cancel();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_live_query_waits_while_the_store_reloads_and_reports_any_other_error() {
        let (targets, (sender, latest)) =
            (WatchTargets::default(), watch::channel(Ok(Rows::default())));
        targets.senders().insert("0".into(), sender);
        for (error, is_reported) in [("StoreReloading", false), ("InvalidSql", true)] {
            targets.deliver("0", Err(CirclestoreError::named(error, String::new())));
            assert_eq!(latest.has_changed().unwrap(), is_reported);
        }
    }
}
