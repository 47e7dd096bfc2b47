//! Reads that start in the archive and end in the tail.
//!
//! The archive's answer says how far it reaches, and the tail must carry on from exactly there. If
//! it has been trimmed beyond that, a node that is further ahead is asked. A gap is an error, and
//! never an empty page.

use std::time::Duration;

use circlestore_protocol::{DeviceId, Position, StoreId};
use circlestore_relay::{
    engine::{Batch, LogRange, Page},
    record::{FiledWrap, Record},
};
use tokio::time::timeout;

use super::OpenLogs;
use crate::{
    archive::{AtLeast, Prefix},
    fault::Fault,
    tail::Sequel,
};

/// If the archive is this slow, the tail is tried without it.
const ARCHIVE_HEAD_START: Duration = Duration::from_millis(400);
const READ_WITHIN: Duration = Duration::from_secs(30);
const SCAN_BYTES: usize = 1 << 20;

/// Something to be looked for, in the archive by its index and in the tail record by record.
pub(super) trait RecordSearch: Sync {
    type Item: Send;

    /// Nothing is wanted outside these positions: after the first, up to and including the second.
    fn span(&self) -> (Position, Position);

    fn in_archive(
        &self,
        logs: &OpenLogs,
        at_least: AtLeast,
    ) -> impl Future<Output = Result<Prefix<Self::Item>, Fault>> + Send;

    /// Brings what was found in earlier records up to date with these.
    fn in_batch(&self, batch: &Batch, found: &mut Vec<Self::Item>);

    fn position_and_bytes(item: &Self::Item) -> (Position, usize);

    fn page_bytes(&self) -> usize;
}

impl OpenLogs {
    pub(super) async fn search<S: RecordSearch>(
        &self,
        store: StoreId,
        search: S,
    ) -> Result<Page<S::Item>, Fault> {
        let (search, nothing) = (&search, || Prefix {
            page: Page {
                items: Vec::new(),
                is_last: true,
            },
            through: Position::START,
        });
        let tail_alone = || self.continue_in_tail(store, search, nothing());
        let either = async {
            let merged = tokio::select! {
                merged = self.merge(store, search) => merged,
                Ok(page) = async { let _ = timeout(ARCHIVE_HEAD_START, self.archive_is_silent()).await; tail_alone().await } => Ok(page),
            };
            match merged {
                Err(fault) => tail_alone().await.or(Err(fault)),
                page => page,
            }
        };
        timeout(READ_WITHIN, either).await.or(Err(Fault::Silent))?
    }

    async fn merge<S: RecordSearch>(
        &self,
        store: StoreId,
        search: &S,
    ) -> Result<Page<S::Item>, Fault> {
        let mut at_least = self.latest(store).await?;
        loop {
            let prefix = search.in_archive(self, at_least).await?;
            match self.continue_in_tail(store, search, prefix).await {
                Err(Fault::Behind(start)) if start > at_least.position => at_least.position = start,
                outcome => return outcome,
            }
        }
    }

    async fn continue_in_tail<S: RecordSearch>(
        &self,
        store: StoreId,
        search: &S,
        prefix: Prefix<S::Item>,
    ) -> Result<Page<S::Item>, Fault> {
        let (after, through) = search.span();
        let (mut page, mut reached) = (cut(search, prefix.page), prefix.through.max(after));
        while page.is_last && reached < through {
            let batch = match self.tail.after(store, reached, SCAN_BYTES).await? {
                Sequel::Records { batch, .. } => batch,
                Sequel::Trimmed(start) => return Err(Fault::Behind(start)),
                Sequel::End(_) => break,
            };
            reached = batch.last().map_or(reached, |it| it.record.position());
            search.in_batch(&batch, &mut page.items);
            page = cut(search, page);
        }
        Ok(page)
    }
}

fn cut<S: RecordSearch>(search: &S, Page { items, is_last }: Page<S::Item>) -> Page<S::Item> {
    let sized = items.into_iter().map(|item| {
        let (position, bytes) = S::position_and_bytes(&item);
        (item, position, bytes)
    });
    let page = Page::fill(sized, search.page_bytes());
    Page {
        is_last: page.is_last && is_last,
        ..page
    }
}

pub(super) struct Records<'a> {
    pub log_ranges: &'a [LogRange],
    pub page_bytes: usize,
}

impl RecordSearch for Records<'_> {
    type Item = Record;

    fn span(&self) -> (Position, Position) {
        let after = self
            .log_ranges
            .iter()
            .map(|log_range| log_range.after)
            .min();
        (
            after.unwrap_or_default(),
            self.log_ranges
                .iter()
                .map(|it| it.through)
                .max()
                .unwrap_or_default(),
        )
    }

    async fn in_archive(
        &self,
        logs: &OpenLogs,
        at_least: AtLeast,
    ) -> Result<Prefix<Record>, Fault> {
        logs.archive
            .records(at_least, self.log_ranges, self.page_bytes)
            .await
    }

    fn in_batch(&self, batch: &Batch, found: &mut Vec<Record>) {
        found.extend(
            Page::of_records(
                batch.iter().map(|full_record| &full_record.record),
                self.log_ranges,
                usize::MAX,
            )
            .items,
        );
    }

    fn position_and_bytes(record: &Record) -> (Position, usize) {
        (record.position(), record.bytes())
    }

    fn page_bytes(&self) -> usize {
        self.page_bytes
    }
}

pub(super) struct Wraps {
    pub recipient: DeviceId,
    pub after: Position,
    pub through: Position,
    pub page_bytes: usize,
}

impl RecordSearch for Wraps {
    type Item = FiledWrap;

    fn span(&self) -> (Position, Position) {
        (self.after, self.through)
    }

    async fn in_archive(
        &self,
        logs: &OpenLogs,
        at_least: AtLeast,
    ) -> Result<Prefix<FiledWrap>, Fault> {
        logs.archive
            .wraps(at_least, self.recipient, self.span(), self.page_bytes)
            .await
    }

    fn in_batch(&self, batch: &Batch, found: &mut Vec<FiledWrap>) {
        for full_record in batch {
            if full_record.record.ends.contains(&self.recipient) {
                found.clear();
            }
            found.extend(
                full_record
                    .wraps_for(self.recipient)
                    .filter(|it| it.position <= self.through)
                    .cloned(),
            );
        }
    }

    fn position_and_bytes(filed: &FiledWrap) -> (Position, usize) {
        (filed.position, filed.bytes())
    }

    fn page_bytes(&self) -> usize {
        self.page_bytes
    }
}
