//! Changes to the archive. Each is on two disks when it returns.

use std::{collections::BTreeMap, sync::Arc};

use circlestore_protocol::{Position, StoreId, codec::encode};
use circlestore_relay::record::{FiledWrap, FullRecord, Tip};

use super::{
    Archive, ArchiveConnection, BULK_PACE, Edition, array_in, index_rows, number, pieces::Whole,
    tip_in,
};
use crate::fault::Fault;

/// It writes even if it changes nothing: a transaction that only reads waits for no standby, so it
/// could vouch for records that are on one disk. Rows are locked in order, so archivers cannot deadlock.
const LOCK: &str =
    "INSERT INTO archived SELECT store, 0, $2 FROM unnest($1::bytea[]) AS store ORDER BY store
    ON CONFLICT (store) DO UPDATE SET position = archived.position RETURNING position, link, store";
const ADVANCE: &str =
    "INSERT INTO archived SELECT * FROM unnest($1::bytea[], $2::bigint[], $3::bytea[])
    ON CONFLICT (store) DO UPDATE SET position = excluded.position, link = excluded.link";
const RECORDS: &str = "INSERT INTO records SELECT * FROM unnest($1::bytea[], $2::bigint[], $3::integer[], $4::bytea[])";
const STREAMS: &str =
    "INSERT INTO streams SELECT * FROM unnest($1::bytea[], $2::bytea[], $3::bigint[])";
const WRAPS: &str = "INSERT INTO wraps SELECT $1, * FROM unnest($2::bigint[], $3::integer[], $4::bytea[], $5::bytea[])";
const END_CODES: &str = "DELETE FROM wraps WHERE store = $1 AND recipient = ANY($2)";
const SNAPSHOT: &str = "INSERT INTO snapshots VALUES ($1, $2) ON CONFLICT (store)
    DO UPDATE SET position = $2 WHERE snapshots.position < $2 RETURNING 1";
const LATE_SNAPSHOT: &str = "DELETE FROM snapshots WHERE store = $1 AND position > $2 RETURNING 1";
const KEY_BYTES: usize = 48;

/// Some consecutive records of one store.
type Addition<'a> = (StoreId, &'a [Arc<FullRecord>]);

impl Archive {
    /// Whether the primary waits for a standby. Without one, no change is on two disks when it returns.
    pub async fn has_a_synchronous_standby(&self) -> Result<bool, Fault> {
        let ask = |node: ArchiveConnection| async move {
            let select = "SELECT current_setting('synchronous_standby_names') <> ''";
            Ok(node.one(select, &[]).await?.try_get(0)?)
        };
        self.on_primary(BULK_PACE, ask).await
    }

    /// For each store, adds those of the records that follow what the archive holds, and returns where it
    /// then ends. Given none, it confirms that end on two disks. Any number of relays may do this at once.
    pub async fn extend(
        &self,
        additions: &[Addition<'_>],
    ) -> Result<BTreeMap<StoreId, Tip>, Fault> {
        if additions.is_empty() {
            return Ok(BTreeMap::new());
        }
        self.add(additions, |full_records, tip| {
            full_records.iter().position(|it| it.record.previous == tip)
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
        let first_new = |full_records: &[Arc<FullRecord>], tip: Tip| {
            let first = full_records
                .partition_point(|full_record| full_record.record.position() <= tip.position);
            full_records[..first]
                .last()
                .is_none_or(|kept| kept.record.tip() == tip)
                .then_some(first)
        };
        let tip = self.add(&[(store, full_records)], first_new).await?[&store];
        Ok(full_records
            .last()
            .is_none_or(|last| last.record.tip() == tip || last.record.position() < tip.position))
    }

    async fn add(
        &self,
        additions: &[Addition<'_>],
        first_new: fn(&[Arc<FullRecord>], Tip) -> Option<usize>,
    ) -> Result<BTreeMap<StoreId, Tip>, Fault> {
        let work = |node: ArchiveConnection| async move {
            node.script("BEGIN").await?;
            let stores = Vec::from_iter(additions.iter().map(|(store, _)| &store.0[..]));
            let mut tips = BTreeMap::new();
            for row in node
                .query(LOCK, &[&stores, &&Tip::default().link[..]])
                .await?
            {
                tips.insert(StoreId(array_in(&row, 2)?), tip_in(&row)?);
            }
            let mut new = Vec::new();
            for &(store, full_records) in additions {
                let tip = tips.get_mut(&store).ok_or(Fault::DamagedCopy)?;
                if let Some(rest @ [.., last]) =
                    first_new(full_records, *tip).map(|first| &full_records[first..])
                {
                    *tip = last.record.tip();
                    new.push((store, rest));
                }
            }
            if !new.is_empty() {
                insert_records(&node, &new).await?;
                for (store, full_records) in &new {
                    insert_wraps(&node, &store.0, full_records).await?;
                }
                advance(&node, &tips).await?;
            }
            node.script("COMMIT").await?;
            Ok(tips)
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

async fn advance(node: &ArchiveConnection, tips: &BTreeMap<StoreId, Tip>) -> Result<(), Fault> {
    let rows = tips
        .iter()
        .map(|(store, tip)| (&store.0[..], number(tip.position), &tip.link[..]));
    let (stores, positions, links): (Vec<_>, Vec<_>, Vec<_>) = rows.collect();
    node.query(ADVANCE, &[&stores, &positions, &links])
        .await
        .map(drop)
}

async fn insert_records(node: &ArchiveConnection, additions: &[Addition<'_>]) -> Result<(), Fault> {
    let mut records = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    let mut streams = (Vec::new(), (Vec::new(), Vec::new()));
    for (StoreId(store), full_records) in additions {
        for FullRecord { record, wraps } in full_records.iter().map(Arc::as_ref) {
            let wrap_bytes = wraps.iter().map(FiledWrap::bytes).sum::<usize>() as i32;
            records.extend([(
                &store[..],
                number(record.position()),
                wrap_bytes,
                encode(record),
            )]);
        }
        let (names, positions) = index_rows(full_records.iter().map(|it| &it.record));
        streams.extend(
            names
                .into_iter()
                .zip(positions)
                .map(|row| (&store[..], row)),
        );
    }
    let (stores, positions, wrap_bytes, records) = records;
    let bytes = bytes_of_rows(&records);
    node.upload(
        RECORDS,
        &[&stores, &positions, &wrap_bytes, &records],
        bytes,
    )
    .await?;
    let (stores, (names, positions)) = streams;
    node.upload(
        STREAMS,
        &[&stores, &names, &positions],
        bytes_of_rows(&names),
    )
    .await
}

/// About how much is sent for rows that each have one of these values, and a key.
pub(super) fn bytes_of_rows(values: &[Vec<u8>]) -> usize {
    values.iter().map(|it| it.len() + KEY_BYTES).sum()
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
        node.upload(
            WRAPS,
            &[&store, &positions, &ordinals, &recipients, &wraps],
            bytes_of_rows(&wraps),
        )
        .await?;
    }
    if !ended.is_empty() {
        node.query(END_CODES, &[&store, &ended]).await?;
    }
    Ok(())
}
