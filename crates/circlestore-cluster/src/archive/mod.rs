//! History, in PostgreSQL.
//!
//! The archive holds a prefix of each log, and says in every answer how long that prefix is. Any
//! node can therefore answer a read, however far behind it is, and reads go on while a new primary
//! is being chosen.

mod chunks;
pub(crate) mod connection;
mod edition;
mod erasing;
mod pieces;
mod probe;
mod reading;
mod restrictions;
mod share;
mod sightings;
mod streams;
mod trimming;
mod writing;

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use bytes::Bytes;
use circlestore_protocol::{
    Position, StoreId,
    codec::{decode, encode},
};
use circlestore_relay::{
    engine::{MARK, OLDEST_FORMAT},
    record::{Record, RecordStream, Tip},
};
use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use tokio_postgres::{Row, error::SqlState};

use self::{connection::ArchiveConnection, share::ResizablePool};
pub(crate) use self::{
    edition::{AtLeast, Edition},
    reading::Prefix,
};
use crate::{
    ClusterStorage, JoinClusterError,
    fault::Fault,
    format::FormatCheck,
    replicas::{Pace, Replicas},
};

const PACE: Pace = Pace {
    hedge_after: Duration::from_millis(250),
    limit: Duration::from_secs(10),
    overlaps: false,
};
/// For a value of many megabytes.
const BULK_PACE: Pace = Pace {
    hedge_after: Duration::from_secs(1),
    limit: Duration::from_secs(60),
    ..PACE
};

pub(crate) struct Archive {
    readers: Replicas<ResizablePool>,
    /// The same nodes, with connections that a flood of reads cannot use up.
    writers: Replicas<ResizablePool>,
    format: FormatCheck,
    has_tables: AtomicBool,
}

impl Archive {
    /// Nothing is dialled until the first request.
    pub fn new(storage: &ClusterStorage) -> Result<Self, JoinClusterError> {
        let replicas = || connection::pools(storage).map(Replicas::new);
        let format = FormatCheck::of("PostgreSQL");
        Ok(Self {
            readers: replicas()?,
            writers: replicas()?,
            format,
            has_tables: false.into(),
        })
    }

    /// Keeps to the share of connections that falls to one of so many relays.
    pub async fn share_among(&self, relays: usize) -> Result<(), Fault> {
        let ask = |node: ArchiveConnection| async move {
            let select = "SELECT current_setting('max_connections')::int";
            Ok(node.one(select, &[]).await?.try_get::<_, i32>(0)?)
        };
        let max_connections = self.on_any(PACE, ask).await? as usize;
        (self.resize_pools(share::pool_size(max_connections, relays))).await;
        Ok(())
    }

    /// Keeps to the least share, as a relay must until it knows how many there are.
    pub async fn take_least_share(&self) {
        self.resize_pools(1).await;
    }

    async fn resize_pools(&self, size: usize) {
        let pools = self.readers.nodes().iter().chain(self.writers.nodes());
        join_all(pools.map(|it| it.resize(size))).await;
    }

    /// Fails unless the primary answers. The first call that succeeds has made the tables.
    pub async fn reach_primary(&self) -> Result<(), Fault> {
        self.on_primary(PACE, |_| async { Ok(()) }).await
    }

    /// Fails unless some node answers, which is then the first to be asked for a read.
    pub async fn reach_any(&self) -> Result<(), Fault> {
        self.on_any(
            PACE,
            |node| async move { node.is_primary().await.map(drop) },
        )
        .await
    }

    /// As [`Self::reach_any`], but other reads cannot keep it waiting.
    pub async fn probe(&self) -> Result<(), Fault> {
        let ask = |pool| connection::lend(pool, |node| async move { node.is_primary().await });
        probe::past_reads(self.reach_any(), self.writers.nodes(), ask).await
    }

    /// Brings the tables to this version's format, in one transaction. It adds to them and changes no
    /// row, so it waits for no archiver.
    pub async fn convert(&self) -> Result<(), Fault> {
        let convert = |node: ArchiveConnection| async move {
            node.script(&format!(include_str!("conversions.sql"), mark = MARK))
                .await
        };
        self.on_primary(PACE, convert).await
    }

    /// Asks no node once the mark has been seen to be readable.
    pub async fn check_format(&self) -> Result<(), Fault> {
        let mark = async { self.reach_any().await.map(|()| Some(self.format.in_use())) };
        self.format.pass(mark).await
    }

    async fn on_any<T, F>(
        &self,
        pace: Pace,
        work: impl Fn(ArchiveConnection) -> F,
    ) -> Result<T, Fault>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        let work = &work;
        let if_readable = &|node: ArchiveConnection| async move {
            self.format.pass(format_on(&node)).await?;
            work(node).await
        };
        let ask = || {
            self.readers
                .ask(pace, |pool| connection::lend(pool, if_readable))
        };
        match ask().await {
            // The cluster is new, and nothing has been written yet.
            Err(Fault::Postgres(error)) if error.code() == Some(&SqlState::UNDEFINED_TABLE) => {
                self.reach_primary().await?;
                ask().await
            }
            outcome => outcome,
        }
    }

    async fn on_primary<T, F>(
        &self,
        pace: Pace,
        work: impl Fn(ArchiveConnection) -> F,
    ) -> Result<T, Fault>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        let work = &work;
        let if_primary = &|node: ArchiveConnection| async move {
            if !node.is_primary().await? {
                return Err(Fault::NotPrimary);
            }
            if !self.has_tables.load(Ordering::Relaxed) {
                node.script(&format!(include_str!("format.sql"), OLDEST_FORMAT))
                    .await?;
                self.format.pass(format_on(&node)).await?;
                node.script(include_str!("tables.sql")).await?;
                self.has_tables.store(true, Ordering::Relaxed);
            }
            work(node).await
        };
        self.writers
            .ask(pace, |pool| connection::lend(pool, if_primary))
            .await
    }
}

/// `None` for data from before the first stable format, whatever its mark says.
async fn format_on(node: &ArchiveConnection) -> Result<Option<i64>, Fault> {
    let select = "SELECT format, to_regclass('records') IS NOT NULL FROM format";
    let mark = node.one(select, &[]).await?;
    let (format, has_records): (Option<i64>, bool) = (mark.try_get(0)?, mark.try_get(1)?);
    if format != Some(OLDEST_FORMAT) || !has_records {
        return Ok(format);
    }
    let select = "SELECT store, record FROM format
                  LEFT JOIN (SELECT * FROM records ORDER BY store, position LIMIT 1) AS first ON TRUE";
    let first = node.one(select, &[]).await?;
    let (store, record): (Option<&[u8]>, Option<&[u8]>) = (first.try_get(0)?, first.try_get(1)?);
    let store = store.and_then(|it| it.try_into().ok()).map(StoreId);
    let is_early = |(store, record)| Record::predates_stable_format(store, record);
    Ok(format.filter(|_| !store.zip(record).is_some_and(is_early)))
}

fn number(position: Position) -> i64 {
    position.0.try_into().unwrap_or(i64::MAX)
}

/// The rows of `streams` for some records, column by column, and in the order of its index.
fn index_rows<'a>(records: impl Iterator<Item = &'a Record>) -> (Vec<Vec<u8>>, Vec<i64>) {
    let rows = |record: &'a Record| {
        RecordStream::of(&record.entry).map(|it| (encode(&it), number(record.position())))
    };
    let mut rows: Vec<_> = records.flat_map(rows).collect();
    rows.sort_unstable();
    rows.into_iter().unzip()
}

/// From a row that starts with a position and a link.
fn tip_in(row: &Row) -> Result<Tip, Fault> {
    Ok(Tip {
        position: Position(row.try_get::<_, i64>(0)? as u64),
        link: array_in(row, 1)?,
    })
}

fn array_in<const N: usize>(row: &Row, column: usize) -> Result<[u8; N], Fault> {
    row.try_get::<_, &[u8]>(column)?
        .try_into()
        .or(Err(Fault::DamagedCopy))
}

fn bytes_in(row: &Row, column: usize) -> Result<Bytes, Fault> {
    Ok(row.try_get::<_, Vec<u8>>(column)?.into())
}

/// From a row's first column.
fn value_in<T: DeserializeOwned>(row: &Row, is_intact: impl Fn(&T) -> bool) -> Result<T, Fault> {
    decode(row.try_get(0)?)
        .ok()
        .filter(is_intact)
        .ok_or(Fault::DamagedCopy)
}
