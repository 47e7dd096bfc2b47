//! Reads of the archive, from whichever node answers first.

use std::sync::Arc;

use bytes::Bytes;
use circlestore_protocol::{DeviceId, Position, StoreId, codec::encode};
use circlestore_relay::{
    engine::{Batch, LogRange, Page, StoreSize},
    record::{FiledWrap, FullRecord, Record, RecordStream, Tip},
};
use tokio_postgres::Row;

use super::{
    Archive, ArchiveConnection, AtLeast, BULK_PACE, PACE, array_in, number,
    pieces::Whole,
    streams::{self, StreamRange},
    tip_in, value_in,
};
use crate::fault::Fault;

/// About the size of a small record, and of a wrap. It sets how many rows are looked at for a page.
const ROW_BYTES: i64 = 256;

const SIZE: &str = "SELECT count(*), coalesce(sum(octet_length(record)), 0),
    (SELECT coalesce(sum(length), 0)::bigint FROM chunks WHERE store = $1) FROM records WHERE store = $1";
const TIPS: &str = "SELECT position, link, store FROM archived WHERE position > 0 ORDER BY store";
/// A value's length is known without fetching it, so rows beyond the page cost little.
const RECORDS: &str = "
    WITH wanted AS (
        SELECT found.position
        FROM unnest($2::bytea[], $3::bigint[], $4::bigint[]) AS log_range (stream, after, through), LATERAL (
            SELECT position FROM streams
            WHERE store = $1 AND stream = log_range.stream AND position > after AND position <= through
            ORDER BY position LIMIT $7) AS found
        UNION (
            SELECT position FROM records WHERE store = $1 AND position > $5 AND position <= $6
            ORDER BY position LIMIT $7)
        ORDER BY 1 LIMIT $7)
    SELECT record, candidates FROM (
        SELECT record, wanted.position, count(*) OVER () AS candidates,
            sum(length(record)) OVER (ORDER BY wanted.position) - length(record) AS before
        FROM wanted, LATERAL (
            SELECT record FROM records WHERE store = $1 AND position = wanted.position LIMIT 1) AS kept) AS sized
    WHERE before < $8 ORDER BY position";
const WRAPS: &str = "
    SELECT wrap FROM (
        SELECT * FROM wraps WHERE store = $1 AND recipient = $2 AND position > $3 AND position <= $4
        ORDER BY position FETCH FIRST ($5::bigint) ROWS WITH TIES) AS page
    ORDER BY position, ordinal";
const LOG: &str = "
    SELECT record FROM (
        SELECT record, position,
            sum(length(record) + wrap_bytes) OVER (ORDER BY position) - length(record) - wrap_bytes AS before
        FROM records WHERE store = $1 AND position > $2 AND position <= $5 ORDER BY position LIMIT $3) AS sized
    WHERE before < $4 ORDER BY position";
const LOG_WRAPS: &str = "SELECT wrap FROM wraps WHERE store = $1 AND position > $2 AND position <= $3 ORDER BY position, ordinal";

/// An answer that takes no account of anything after `through`.
pub(crate) struct Prefix<T> {
    pub page: Page<T>,
    pub through: Position,
}

impl Archive {
    /// Where each store's archive ends, according to the primary.
    pub async fn tips(&self) -> Result<Vec<(StoreId, Tip)>, Fault> {
        let tip = |row: &Row| Ok((StoreId(array_in(row, 2)?), tip_in(row)?));
        self.on_primary(PACE, |node| async move {
            node.query(TIPS, &[]).await?.iter().map(tip).collect()
        })
        .await
    }

    /// The stores that have records on some node.
    pub async fn stores(&self) -> Result<Vec<StoreId>, Fault> {
        let store = |row: &Row| Ok(StoreId(array_in(row, 2)?));
        self.on_any(PACE, |node| async move {
            node.query(TIPS, &[]).await?.iter().map(store).collect()
        })
        .await
    }

    /// The stores that have trim points on some node, as any has that a copy has begun.
    pub async fn stores_with_trim_points(&self) -> Result<Vec<StoreId>, Fault> {
        let store = |row: &Row| Ok(StoreId(array_in(row, 0)?));
        self.on_any(PACE, |node| async move {
            let rows = node.query("SELECT store FROM trim_points", &[]).await?;
            rows.iter().map(store).collect()
        })
        .await
    }

    /// What a store takes here. It scans the store's records.
    pub async fn size(&self, at_least: AtLeast) -> Result<StoreSize, Fault> {
        let rows = self.look(at_least, SIZE, &[&&at_least.store.0[..]]).await?;
        let row = rows.first().ok_or(Fault::DamagedCopy)?;
        let count = |column| row.try_get::<usize, i64>(column).map(i64::unsigned_abs);
        Ok(StoreSize {
            records: count(0)?,
            log_bytes: count(1)?,
            checkpoint_bytes: count(2)?,
        })
    }

    /// Where a store's archive ends on some node, and its snapshot there.
    pub async fn snapshot(&self, at_least: AtLeast) -> Result<(Tip, Option<Bytes>), Fault> {
        let work = |node: ArchiveConnection| async move {
            let tip = at_least.check(&node).await?;
            Ok((tip, Whole::Snapshot.read(&node, at_least.store).await?))
        };
        self.on_any(BULK_PACE, work).await
    }

    pub async fn records(
        &self,
        at_least @ AtLeast { store, .. }: AtLeast,
        log_ranges: &[LogRange],
        page_bytes: usize,
    ) -> Result<Prefix<Record>, Fault> {
        let (whole, indexed): (Vec<&LogRange>, Vec<_>) = log_ranges
            .iter()
            .partition(|it| it.stream == RecordStream::Log);
        let (whole, indexed, most) = (whole.first().copied(), &indexed, most_rows(page_bytes));
        let work = |node: ArchiveConnection| async move {
            let through = at_least.check(&node).await?.position;
            let bounds = |log_range: &LogRange| {
                (
                    number(log_range.after),
                    number(log_range.through.min(through)),
                )
            };
            let range = |log_range: &&LogRange| {
                let (after, through) = bounds(log_range);
                StreamRange {
                    stream: encode(&log_range.stream),
                    after,
                    through,
                }
            };
            let ((start, end), bytes) = (whole.map_or((0, 0), bounds), budget(page_bytes));
            let (rows, candidates) = loop {
                let mut ranges = indexed.iter().map(range).collect();
                let cut_at = streams::narrow(&node, store, &mut ranges, most).await?;
                let (streams, starts, ends) = streams::columns(&ranges);
                let end = cut_at.map_or(end, |cut_at| end.min(cut_at));
                let rows = node
                    .query(
                        RECORDS,
                        &[
                            &&store.0[..],
                            &streams,
                            &starts,
                            &ends,
                            &start,
                            &end,
                            &most,
                            &bytes,
                        ],
                    )
                    .await?;
                let candidates: i64 = rows.first().map_or(Ok(0), |row| row.try_get(1))?;
                // Ranges that were cut short held a whole page. If they no longer do, records have
                // been trimmed in between, and this would be taken for the last page.
                if cut_at.is_none() || candidates == most {
                    break (rows, candidates);
                }
            };
            let is_last = candidates == rows.len() as i64 && candidates < most;
            Ok(Prefix {
                page: Page {
                    items: records_in(store, &rows)?,
                    is_last,
                },
                through,
            })
        };
        self.on_any(PACE, work).await
    }

    pub async fn wraps(
        &self,
        at_least @ AtLeast { store, .. }: AtLeast,
        recipient: DeviceId,
        (after, end): (Position, Position),
        page_bytes: usize,
    ) -> Result<Prefix<FiledWrap>, Fault> {
        let work = |node: ArchiveConnection| async move {
            let through = at_least.check(&node).await?.position;
            let (after, end, most) = (
                number(after),
                number(end.min(through)),
                most_rows(page_bytes),
            );
            let rows = node
                .query(
                    WRAPS,
                    &[&&store.0[..], &&recipient.0[..], &after, &end, &most],
                )
                .await?;
            Ok(Prefix {
                page: Page {
                    items: wraps_in(&rows)?,
                    is_last: (rows.len() as i64) < most,
                },
                through,
            })
        };
        self.on_any(PACE, work).await
    }

    /// Records after a position, with wraps, and the position up to which they are all that there
    /// are.
    pub async fn full_records(
        &self,
        at_least @ AtLeast { store, .. }: AtLeast,
        after: Position,
        page_bytes: usize,
    ) -> Result<(Batch, Position), Fault> {
        let work = |node: ArchiveConnection| async move {
            let (id, start, end) = (
                &store.0[..],
                number(after),
                at_least.check(&node).await?.position,
            );
            let (most, bytes) = (most_rows(page_bytes), budget(page_bytes));
            let records = records_in(
                store,
                &node
                    .query(LOG, &[&id, &start, &most, &bytes, &number(end)])
                    .await?,
            )?;
            let end = records.last().map_or(end, Record::position);
            let wraps = wraps_in(&node.query(LOG_WRAPS, &[&id, &start, &number(end)]).await?)?;
            Ok((file(records, wraps), end))
        };
        self.on_any(BULK_PACE, work).await
    }
}

fn file(records: Vec<Record>, wraps: Vec<FiledWrap>) -> Batch {
    let mut wraps = wraps.into_iter().peekable();
    let file = |record: Record| {
        let own = std::iter::from_fn(|| wraps.next_if(|filed| filed.position == record.position()));
        Arc::new(FullRecord {
            wraps: own.collect(),
            record,
        })
    };
    records.into_iter().map(file).collect()
}

fn budget(page_bytes: usize) -> i64 {
    page_bytes.clamp(1, 64 << 20) as i64
}

fn most_rows(page_bytes: usize) -> i64 {
    budget(page_bytes) / ROW_BYTES + 2
}

fn records_in(store: StoreId, rows: &[Row]) -> Result<Vec<Record>, Fault> {
    rows.iter()
        .map(|row| value_in(row, |record: &Record| record.is_intact(store)))
        .collect()
}

fn wraps_in(rows: &[Row]) -> Result<Vec<FiledWrap>, Fault> {
    rows.iter()
        .map(|row| value_in(row, FiledWrap::is_intact))
        .collect()
}
