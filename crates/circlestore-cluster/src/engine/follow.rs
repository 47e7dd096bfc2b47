//! Following a log: pages from the archive, then pages from the tail, then the shared watch.

use std::sync::Arc;

use circlestore_protocol::{Position, StoreId};
use circlestore_relay::engine::Batch;
use tokio::sync::watch;

use super::OpenLogs;
use crate::{
    archive::AtLeast,
    fault::Fault,
    tail::{Sequel, Subscription},
};

const PAGE_BYTES: usize = 2 << 20;

pub(super) struct TailFollowing {
    logs: Arc<OpenLogs>,
    store: StoreId,
    after: Position,
    /// The archive is read up to here before the tail is looked at again.
    trimmed: Position,
    /// It begins before the tail is read, so that it has whatever that read does not.
    subscription: Option<Subscription>,
    /// Whether all that is still to come is in the subscription.
    has_caught_up: bool,
    is_level: watch::Sender<bool>,
}

impl TailFollowing {
    pub fn new(logs: Arc<OpenLogs>, store: StoreId, after: Position) -> Self {
        Self {
            logs,
            store,
            after,
            trimmed: Position::START,
            subscription: None,
            has_caught_up: false,
            is_level: watch::Sender::new(false),
        }
    }

    /// True while it has yielded all that the watch has seen, and the watch is level with etcd.
    pub fn is_level(&self) -> watch::Receiver<bool> {
        self.is_level.subscribe()
    }

    pub async fn next(&mut self) -> Result<Batch, Fault> {
        loop {
            if let Some(batch) = self.step().await?
                && let Some(last) = batch.last()
            {
                self.after = last.record.position();
                return Ok(batch);
            }
        }
    }

    async fn step(&mut self) -> Result<Option<Batch>, Fault> {
        let Some(subscription) = &mut self.subscription else {
            self.subscription = Some(self.logs.tail.watch.subscribe(self.store));
            self.has_caught_up = self.logs.tail.head(self.store).await?.position <= self.after;
            return Ok(None);
        };
        if self.has_caught_up {
            let mut watch_is_level = self.logs.tail.watch.is_level();
            let batch = loop {
                let is_level = *watch_is_level.borrow_and_update() && subscription.is_fed();
                set(&self.is_level, is_level);
                tokio::select! {
                    biased;
                    batch = subscription.next(self.after) => break batch,
                    Ok(()) = watch_is_level.changed() => {}
                }
            };
            if batch.is_none() {
                set(&self.is_level, false);
                self.subscription = None;
            }
            return Ok(batch);
        }
        if self.after < self.trimmed {
            let at_least = AtLeast {
                position: self.trimmed,
                ..self.logs.latest(self.store).await?
            };
            let (batch, through) = self
                .logs
                .archive
                .full_records(at_least, self.after, PAGE_BYTES)
                .await?;
            self.after = through;
            return Ok(Some(batch));
        }
        match self
            .logs
            .tail
            .after(self.store, self.after, PAGE_BYTES)
            .await?
        {
            Sequel::Records { batch, is_all } => {
                self.has_caught_up = is_all;
                return Ok(Some(batch));
            }
            Sequel::Trimmed(start) => self.trimmed = start.max(self.after.next()),
            Sequel::End(_) => self.has_caught_up = true,
        }
        Ok(None)
    }
}

/// Wakes those who wait only if that is news.
fn set(flag: &watch::Sender<bool>, value: bool) {
    flag.send_if_modified(|was| std::mem::replace(was, value) != value);
}
