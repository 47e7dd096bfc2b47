//! Changes to the archive. Each is on two disks when it returns.

use std::sync::Arc;

use circlestore_protocol::{Position, StoreId, codec::encode};
use circlestore_relay::record::{FiledWrap, FullRecord, Tip};

use super::{
    Archive, ArchiveConnection, BULK_PACE, Edition, index_rows, number, pieces::Whole, tip_in,
};
use crate::fault::Fault;

/// It writes even if it changes nothing: a transaction that only reads waits for no standby, so it
/// could vouch for records that are on one disk.
const LOCK: &str = "INSERT INTO archived VALUES ($1, 0, $2)
    ON CONFLICT (store) DO UPDATE SET position = archived.position RETURNING position, link";
const ADVANCE: &str = "UPDATE archived SET position = $2, link = $3 WHERE store = $1";
const RECORDS: &str =
    "INSERT INTO records SELECT $1, * FROM unnest($2::bigint[], $3::integer[], $4::bytea[])";
const STREAMS: &str = "INSERT INTO streams SELECT $1, * FROM unnest($2::bytea[], $3::bigint[])";
const WRAPS: &str = "INSERT INTO wraps SELECT $1, * FROM unnest($2::bigint[], $3::integer[], $4::bytea[], $5::bytea[])";
const END_CODES: &str = "DELETE FROM wraps WHERE store = $1 AND recipient = ANY($2)";
const SNAPSHOT: &str = "INSERT INTO snapshots VALUES ($1, $2) ON CONFLICT (store)
    DO UPDATE SET position = $2 WHERE snapshots.position < $2 RETURNING 1";
const LATE_SNAPSHOT: &str = "DELETE FROM snapshots WHERE store = $1 AND position > $2 RETURNING 1";

impl Archive {
    /// Adds those of the records that follow what the archive holds, and returns where it then
    /// ends. Given none, it confirms that end on two disks. Any number of relays may do this at
    /// once.
    pub async fn extend(
        &self,
        store: StoreId,
        full_records: &[Arc<FullRecord>],
    ) -> Result<Tip, Fault> {
        self.add(store, full_records, |tip| {
            full_records
                .iter()
                .position(|full_record| full_record.record.previous == tip)
        })
        .await
    }

    /// As [`Self::extend`], across gaps. Returns whether the archive then reaches the last of the
    /// records.
    pub async fn import(
        &self,
        store: StoreId,
        full_records: &[Arc<FullRecord>],
    ) -> Result<bool, Fault> {
        // An import that was interrupted has left the archive ahead of the head.
        let first_new = |tip: Tip| {
            let first = full_records
                .partition_point(|full_record| full_record.record.position() <= tip.position);
            full_records[..first]
                .last()
                .is_none_or(|kept| kept.record.tip() == tip)
                .then_some(first)
        };
        let tip = self.add(store, full_records, first_new).await?;
        Ok(full_records
            .last()
            .is_none_or(|last| last.record.tip() == tip || last.record.position() < tip.position))
    }

    async fn add(
        &self,
        store: StoreId,
        full_records: &[Arc<FullRecord>],
        first_new: impl Fn(Tip) -> Option<usize>,
    ) -> Result<Tip, Fault> {
        let (store, first_new) = (&store.0[..], &first_new);
        let work = |node: ArchiveConnection| async move {
            node.script("BEGIN").await?;
            let mut tip = tip_in(&node.one(LOCK, &[&store, &&Tip::default().link[..]]).await?)?;
            if let Some(new @ [.., last]) = first_new(tip).map(|first| &full_records[first..]) {
                tip = last.record.tip();
                insert_records(&node, store, new).await?;
                insert_wraps(&node, store, new).await?;
                node.query(ADVANCE, &[&store, &number(tip.position), &&tip.link[..]])
                    .await?;
            }
            node.script("COMMIT").await?;
            Ok(tip)
        };
        self.on_primary(BULK_PACE, work).await
    }

    pub async fn keep_snapshot(
        &self,
        store: StoreId,
        at: Position,
        snapshot: &[u8],
    ) -> Result<((), Edition), Fault> {
        let work = |node: ArchiveConnection| async move {
            let is_later = !node
                .query(SNAPSHOT, &[&&store.0[..], &number(at)])
                .await?
                .is_empty();
            if is_later {
                Whole::Snapshot.replace(&node, store, snapshot).await?;
            }
            Ok(())
        };
        self.edit(store, work).await
    }

    /// Relays of version 5 keep snapshots of what is not yet archived, and so may have been lost.
    pub async fn drop_snapshot_after(
        &self,
        store: StoreId,
        head: Position,
    ) -> Result<((), Edition), Fault> {
        let work = |node: ArchiveConnection| async move {
            if !node
                .query(LATE_SNAPSHOT, &[&&store.0[..], &number(head)])
                .await?
                .is_empty()
            {
                Whole::Snapshot.clear(&node, store).await?;
            }
            Ok(())
        };
        self.edit(store, work).await
    }
}

async fn insert_records(
    node: &ArchiveConnection,
    store: &[u8],
    full_records: &[Arc<FullRecord>],
) -> Result<(), Fault> {
    let row = |FullRecord { record, wraps }: &FullRecord| {
        (
            number(record.position()),
            wraps.iter().map(FiledWrap::bytes).sum::<usize>() as i32,
            encode(record),
        )
    };
    let (positions, wrap_bytes, records): (Vec<_>, Vec<_>, Vec<_>) =
        full_records.iter().map(|it| row(it)).collect();
    let (streams, in_streams) =
        index_rows(full_records.iter().map(|full_record| &full_record.record));
    node.query(RECORDS, &[&store, &positions, &wrap_bytes, &records])
        .await?;
    node.query(STREAMS, &[&store, &streams, &in_streams])
        .await
        .map(drop)
}

async fn insert_wraps(
    node: &ArchiveConnection,
    store: &[u8],
    full_records: &[Arc<FullRecord>],
) -> Result<(), Fault> {
    let (mut positions, mut ordinals, mut recipients, mut wraps) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    let mut ended = Vec::new();
    for full_record in full_records {
        ended.extend(full_record.record.ends.iter().map(|code| &code.0[..]));
        for (ordinal, filed) in full_record.wraps.iter().enumerate() {
            positions.push(number(filed.position));
            ordinals.push(ordinal as i32);
            recipients.push(&filed.wrap.recipient.0[..]);
            wraps.push(encode(filed));
        }
    }
    if !wraps.is_empty() {
        node.query(WRAPS, &[&store, &positions, &ordinals, &recipients, &wraps])
            .await?;
    }
    if !ended.is_empty() {
        node.query(END_CODES, &[&store, &ended]).await?;
    }
    Ok(())
}
