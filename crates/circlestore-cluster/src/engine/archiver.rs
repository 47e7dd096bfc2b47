//! Copying a store's tail to the archive, and trimming it later.
//!
//! Nothing here is on the way to an acknowledgement, and nothing depends on there being one
//! archiver.

use std::{collections::VecDeque, time::Duration};

use circlestore_protocol::{Position, StoreId};
use circlestore_relay::{engine::Batch, record::Tip};
use futures_util::future::join_all;
use tokio::time::Instant;

use super::OpenLogs;
use crate::{fault::Fault, tail::Sequel};

/// The stores of a round share this much.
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

    pub fn store(&self) -> StoreId {
        self.store
    }

    /// Where the archive ended after the last round that succeeded.
    pub fn archived(&self) -> Option<Tip> {
        self.archived
    }

    /// Whether a round would find anything to do.
    pub fn has_work(&self, logs: &OpenLogs, head: Position, now: Instant) -> bool {
        self.archived.map(|it| it.position) != Some(head)
            || (self.confirmed.front()).is_none_or(|(at, _)| now - *at >= logs.retention())
    }

    /// Archives one page, and trims what is due. Returns whether the archive is still far behind.
    pub async fn round(&mut self, logs: &OpenLogs) -> Result<bool, Fault> {
        Self::round_together(&mut [self], logs).await?.remove(0)
    }

    /// A round of each, in two transactions of PostgreSQL for them all.
    pub async fn round_together(
        archivers: &mut [&mut Self],
        logs: &OpenLogs,
    ) -> Result<Vec<Result<bool, Fault>>, Fault> {
        let mut additions = Vec::from_iter(archivers.iter().map(|it| (it.store, &[][..])));
        // The primary is asked every time: after a failover, it may hold less than the last one
        // did.
        let before = logs.archive.extend(&additions).await?;
        let page_bytes = PAGE_BYTES / archivers.len();
        let reads = archivers
            .iter()
            .map(|it| next_page(logs, it.store, before[&it.store], page_bytes));
        let mut pages = join_all(Vec::from_iter(reads)).await;
        fit_into_a_round(pages.iter_mut().flatten());
        for (addition, page) in additions.iter_mut().zip(&pages) {
            addition.1 = page.as_ref().map_or(&[], |(batch, _)| batch);
        }
        additions.retain(|(_, batch)| !batch.is_empty());
        let after = logs.archive.extend(&additions).await?;

        let mut ends = Vec::new();
        for (archiver, page) in archivers.iter_mut().zip(pages) {
            let (before, after) = (before[&archiver.store], after.get(&archiver.store));
            ends.push(async move {
                let (batch, is_behind) = page?;
                // If another archiver has got further, its tip is checked in the next round.
                let checked = batch
                    .iter()
                    .map(|it| it.record.tip())
                    .rfind(|tip| Some(tip) == after);
                archiver.confirm(checked.unwrap_or(before));
                archiver.trim(logs).await.map(|()| is_behind)
            });
        }
        Ok(join_all(ends).await)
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

/// A page has at least one whole batch, however small its share. Those that do not fit wait for rounds of their own.
fn fit_into_a_round<'a>(pages: impl Iterator<Item = &'a mut (Batch, bool)>) {
    let mut taken = 0;
    for (batch, is_behind) in pages.filter(|(batch, _)| !batch.is_empty()) {
        let bytes: usize = batch.iter().map(|it| it.bytes()).sum();
        if taken == 0 || taken + bytes <= PAGE_BYTES {
            taken += bytes;
        } else {
            *batch = Batch::new();
            *is_behind = true;
        }
    }
}

/// The records that follow the end of a store's archive, and whether there are more.
async fn next_page(
    logs: &OpenLogs,
    store: StoreId,
    archived: Tip,
    page_bytes: usize,
) -> Result<(Batch, bool), Fault> {
    match logs
        .tail
        .after(store, archived.position, page_bytes)
        .await?
    {
        Sequel::End(head) if head == archived => Ok((Batch::new(), false)),
        Sequel::Records { batch, is_all } if batch[0].record.previous == archived => {
            Ok((batch, !is_all))
        }
        Sequel::Trimmed(start) => Err(Fault::Behind(start)),
        _ => Err(logs.stop(store, archived).await),
    }
}
