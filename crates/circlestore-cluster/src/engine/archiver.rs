//! Copying a store's tail to the archive, and trimming it later.
//!
//! Nothing here is on the way to an acknowledgement, and nothing depends on there being one
//! archiver.

use std::{collections::VecDeque, time::Duration};

use circlestore_protocol::StoreId;
use circlestore_relay::record::Tip;
use tokio::time::Instant;

use super::OpenLogs;
use crate::{fault::Fault, tail::Sequel};

const PAGE_BYTES: usize = 4 << 20;
/// Trimming waits until it can take about this much of the tail's history at once.
const TRIM_STEP: Duration = Duration::from_secs(1);

/// What one relay knows of one store's archive.
pub(crate) struct Archiver {
    store: StoreId,
    /// Ends of the archive that were on two disks and on the way to the head, and when, oldest
    /// first.
    confirmed: VecDeque<(Instant, Tip)>,
    /// The latest of them.
    archived: Option<Tip>,
}

impl Archiver {
    pub fn new(store: StoreId) -> Self {
        Self {
            store,
            confirmed: VecDeque::new(),
            archived: None,
        }
    }

    /// Where the archive ended after the last round that succeeded.
    pub fn archived(&self) -> Option<Tip> {
        self.archived
    }

    /// Whether a round would find anything to do.
    pub fn has_work(&self, logs: &OpenLogs, head: Tip) -> bool {
        self.archived != Some(head)
            || self
                .confirmed
                .front()
                .is_none_or(|(at, _)| at.elapsed() >= logs.retention())
    }

    /// Archives one page, and trims what is due. Returns whether the archive is still far behind.
    pub async fn round(&mut self, logs: &OpenLogs) -> Result<bool, Fault> {
        // The primary is asked every time: after a failover, it may hold less than the last one
        // did.
        let before = logs.archive.extend(self.store, &[]).await?;
        let (archived, is_behind) = match logs
            .tail
            .after(self.store, before.position, PAGE_BYTES)
            .await?
        {
            Sequel::End(head) if head == before => (before, false),
            Sequel::Records { batch, is_all } if batch[0].record.previous == before => {
                let after = logs.archive.extend(self.store, &batch).await?;
                // If another archiver has got further, its tip is checked in the next round.
                let is_checked = batch
                    .iter()
                    .any(|full_record| full_record.record.tip() == after);
                (if is_checked { after } else { before }, !is_all)
            }
            Sequel::Trimmed(start) => return Err(Fault::Behind(start)),
            _ => return Err(logs.stop(self.store, before).await),
        };
        self.confirm(archived);
        self.trim(logs).await?;
        Ok(is_behind)
    }

    fn confirm(&mut self, archived: Tip) {
        self.archived = Some(archived);
        self.confirmed
            .retain(|(_, tip)| tip.position <= archived.position);
        if self
            .confirmed
            .back()
            .is_none_or(|(at, _)| at.elapsed() >= TRIM_STEP)
        {
            self.confirmed.push_back((Instant::now(), archived));
        }
    }

    async fn trim(&mut self, logs: &OpenLogs) -> Result<(), Fault> {
        let retention = logs.retention();
        let due = self
            .confirmed
            .partition_point(|(at, _)| at.elapsed() >= retention);
        let latest_due = self.confirmed.drain(..due).next_back();
        if let Some((_, through)) = latest_due {
            logs.tail.trim(self.store, through).await?;
        }
        Ok(())
    }
}
