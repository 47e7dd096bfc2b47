//! Hearing of each append as it commits.

use std::time::Duration;

use circlestore_protocol::{Position, StoreId};
use circlestore_relay::engine::Batch;
use etcd_client::{WatchFilterType, WatchOptions, WatchResponse, WatchStream};
use tokio::{sync::watch, time::timeout};

use super::{EtcdTail, full_records_after, keys};
use crate::fault::Fault;

/// A member that has lost power says nothing, for minutes. Halfway through a silence it is asked for
/// its progress, which a stock etcd reports by itself only every ten minutes.
const SILENCE: Duration = Duration::from_secs(3);

/// A watch on one member. It ends as soon as requests turn to another, which is the first sign of
/// trouble.
pub(crate) struct EtcdWatch {
    events: WatchStream,
    member: watch::Receiver<usize>,
}

impl EtcdTail {
    /// Watches for the appends after a revision, unless the member is given up first.
    pub async fn watch(&self, store: StoreId, revision: i64) -> Result<Option<EtcdWatch>, Fault> {
        let mut member = self.etcd.members.preferred();
        let mut client = self.etcd.members.nodes()[*member.borrow_and_update()]
            .watch
            .clone();
        let options = WatchOptions::new()
            .with_prefix()
            .with_start_revision(revision + 1)
            .with_filters([WatchFilterType::NoDelete])
            .with_progress_notify();
        let events = tokio::select! {
            events = timeout(SILENCE, client.watch(keys::batches(store), Some(options))) => events,
            _ = member.changed() => return Ok(None),
        };
        Ok(Some(EtcdWatch {
            events: events.or(Err(Fault::WatchEnded))??,
            member,
        }))
    }
}

impl EtcdWatch {
    /// The records that follow `after`, unless the watch can no longer be relied on for them.
    pub async fn next(&mut self, after: Position) -> Option<Batch> {
        loop {
            let response = tokio::select! {
                biased;
                _ = self.member.changed() => return None,
                response = timeout(SILENCE, hear(&mut self.events)) => response.ok()??,
            };
            if response.canceled() {
                return None;
            }
            if !response.events().is_empty() {
                let batches = response.events().iter().filter_map(|event| event.kv());
                return full_records_after(after, batches)
                    .ok()
                    .filter(|full_records| !full_records.is_empty());
            }
        }
    }
}

async fn hear(events: &mut WatchStream) -> Option<WatchResponse> {
    if let Ok(response) = timeout(SILENCE / 2, events.message()).await {
        return response.ok()?;
    }
    events.request_progress().await.ok()?;
    events.message().await.ok()?
}
