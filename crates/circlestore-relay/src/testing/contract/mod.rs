//! The tests that every engine must pass.
//!
//! ```
//! # use circlestore_relay::testing::{Memory, contract};
//! # tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
//! contract::check(&Memory::default()).await;
//! # });
//! ```

mod chunk_store;

use std::sync::Arc;

use bytes::Bytes;
use circlestore_protocol::{
    Audience, Body, Change, CircleId, DeviceId, Entry, Epoch, Head, KeyChange, Part, PartSlot,
    Position, RosterChange, Signature, Stamp, StoreId, Wrap, Write, WriteKind,
};
use futures_util::{StreamExt, future::join_all};

use crate::{
    engine::{Batch, Engine, EngineError, LogRange},
    record::{FiledWrap, FullRecord, Record, RecordNote, RecordStream, Tip},
};

const ANN: DeviceId = DeviceId([1; 8]);
const BOB: DeviceId = DeviceId([2; 8]);
const STORE: Audience = Audience::Store;
const WARD: Audience = Audience::Circle(CircleId([1; 12]));
const HOME: Audience = Audience::Circle(CircleId([2; 12]));
const ALL: usize = 1 << 20;

/// Runs the suite, in stores that the engine must not hold yet: those whose id is one byte
/// repeated.
///
/// # Panics
/// If the engine breaks the contract.
pub async fn check(engine: &dyn Engine) {
    let sample = |id| SampleLog {
        engine,
        store: StoreId([id; 16]),
        tip: Tip::default(),
        full_records: Vec::new(),
        skips_to: None,
    };
    an_append_moves_the_head_of_its_own_store_only(sample(1), sample(2)).await;
    an_append_to_another_head_changes_nothing(sample(3)).await;
    one_of_many_racing_appends_wins(sample(4)).await;
    a_follower_gets_the_past_and_then_each_append(sample(5)).await;
    a_read_merges_its_log_ranges(sample(6)).await;
    pages_join_up_to_the_whole(sample(7)).await;
    wraps_are_kept_by_recipient_until_a_code_ends(sample(8)).await;
    the_largest_full_record_is_kept(sample(9)).await;
    the_latest_snapshot_comes_back(sample(10)).await;
    chunk_store::chunks_are_kept_by_store_and_publisher(sample(11), sample(12)).await;
    chunk_store::a_chunk_held_or_uploaded_since_it_was_listed_is_not_dropped(sample(13)).await;
    chunk_store::one_of_many_racing_trim_points_wins(sample(14)).await;
    chunk_store::each_device_keeps_its_latest_receipts(sample(15)).await;
    chunk_store::dropped_wraps_leave_the_others(sample(18)).await;
    chunk_store::a_trimmed_change_takes_its_wraps_along(sample(19)).await;
    chunk_store::trimmed_records_are_passed_over(sample(16)).await;
    chunk_store::an_imported_log_has_gaps_and_goes_on(sample(17)).await;
    positions_may_skip_where_records_were_lost(sample(20)).await;
}

/// A log under construction. Engines check no signature, so its entries have none.
#[derive(Clone)]
struct SampleLog<'a> {
    engine: &'a dyn Engine,
    store: StoreId,
    tip: Tip,
    full_records: Batch,
    /// The position of the next record, if it is not the next.
    skips_to: Option<Position>,
}

impl SampleLog<'_> {
    fn write(&mut self, author: DeviceId, audiences: &[Audience], bytes: usize) -> Arc<FullRecord> {
        let sealed = bytes::Bytes::from(vec![7; bytes]);
        let part = |&audience| {
            PartSlot::Shown(Part {
                audience,
                epoch: Epoch(0),
                guard: None,
                summary: None,
                other_copies: None,
                seen: Head::default(),
                sealed: sealed.clone(),
            })
        };
        let slots = audiences.iter().map(part).collect();
        let write = Write {
            kind: WriteKind::Changes,
            write_sequence: 1,
            format: Default::default(),
            in_store: audiences.contains(&STORE),
            slots,
        };
        self.file(author, Body::Write(write), &[], Vec::new())
    }

    fn change(
        &mut self,
        audience: Audience,
        recipients: &[DeviceId],
        ends: Vec<DeviceId>,
    ) -> Arc<FullRecord> {
        let change = RosterChange {
            returned: None,
            audience,
            seen: Head::default(),
            store_seen: Position::START,
            first_keys: Vec::new(),
            change: Change::Key(KeyChange::AskKey(Epoch(0))),
        };
        self.file(ANN, Body::Roster(change.into()), recipients, ends)
    }

    fn file(
        &mut self,
        author: DeviceId,
        body: Body,
        recipients: &[DeviceId],
        ends: Vec<DeviceId>,
    ) -> Arc<FullRecord> {
        let entry = Entry {
            author,
            stamp: Stamp::default(),
            body,
            signature: Signature::default(),
        };
        let prior = |stream| {
            let mut records = self
                .full_records
                .iter()
                .map(|full_record| &full_record.record);
            records
                .rfind(|record| record.streams().any(|(it, _)| it == stream))
                .map(Record::position)
        };
        let priors = RecordStream::of(&entry)
            .map(|stream| prior(stream).unwrap_or_default())
            .collect();
        let record = Record::new(
            self.store,
            self.tip,
            priors,
            ends,
            self.tip.position.0,
            entry,
        );
        let note = RecordNote {
            position: self.skips_to.take(),
            ..RecordNote::default()
        };
        let record = record.with_note(self.store, note);
        let wrap = |(index, &recipient)| {
            let bytes = vec![index as u8; Wrap::BYTES].into();
            FiledWrap::new(
                record.position(),
                Wrap {
                    audience: STORE,
                    epoch: Epoch(0),
                    recipient,
                    bytes,
                },
            )
        };
        let wraps = recipients.iter().enumerate().map(wrap).collect();
        self.tip = record.tip();
        let full_record = Arc::new(FullRecord { record, wraps });
        self.full_records.push(full_record.clone());
        full_record
    }

    async fn append(&self, batch: Batch) {
        self.engine
            .append(self.store, batch)
            .await
            .expect("the append's condition holds");
    }

    async fn head(&self) -> Tip {
        self.engine.head(self.store).await.expect("a head")
    }

    async fn positions(&self, log_ranges: &[(RecordStream, u64, u64)]) -> Vec<u64> {
        let log_range = |&(stream, after, through)| LogRange {
            stream,
            after: Position(after),
            through: Position(through),
        };
        let log_ranges: Vec<_> = log_ranges.iter().map(log_range).collect();
        let page = self
            .engine
            .read(self.store, &log_ranges, ALL)
            .await
            .expect("a page");
        assert!(page.is_last, "a small answer takes one page");
        for record in &page.items {
            assert!(self.full_records.iter().any(|it| it.record == *record));
        }
        page.items
            .iter()
            .map(|record| record.position().0)
            .collect()
    }

    async fn wraps(
        &self,
        recipient: DeviceId,
        after: u64,
        through: u64,
        page_bytes: usize,
    ) -> Vec<FiledWrap> {
        let page = self.engine.wraps(
            self.store,
            recipient,
            Position(after),
            Position(through),
            page_bytes,
        );
        page.await.expect("a page").items
    }

    async fn followed(&self, after: usize) -> Batch {
        let mut batches = self.engine.follow(self.store, Position(after as u64));
        let mut followed = Batch::new();
        while followed
            .last()
            .is_none_or(|last| last.record.tip() != self.tip)
        {
            followed.extend(batches.next().await.expect("no end").expect("a batch"));
        }
        followed
    }
}

async fn an_append_moves_the_head_of_its_own_store_only(
    mut log: SampleLog<'_>,
    other: SampleLog<'_>,
) {
    assert_eq!(log.head().await, Tip::default());
    let batch = vec![log.write(ANN, &[STORE], 10), log.write(BOB, &[STORE], 10)];
    log.append(batch).await;
    assert_eq!(
        (log.head().await, other.head().await),
        (log.tip, Tip::default())
    );
    let stores = log.engine.stores().await.expect("the stores");
    assert!(stores.contains(&log.store) && !stores.contains(&other.store));
}

async fn positions_may_skip_where_records_were_lost(mut log: SampleLog<'_>) {
    const FAR: u64 = 1 << 33;
    let first = log.write(ANN, &[STORE], 10);
    log.append(vec![first]).await;
    let mut batch = Batch::new();
    for position in [7, FAR] {
        log.skips_to = Some(Position(position));
        batch.push(log.change(STORE, &[BOB], Vec::new()));
    }
    log.append(batch).await;
    let last = log.write(BOB, &[STORE], 10);
    log.append(vec![last]).await;

    assert_eq!(log.head().await, log.tip);
    for (after, skipped) in [(0, 0), (1, 1), (3, 1), (7, 2), (900, 2), (FAR, 3)] {
        let rest = &log.full_records[skipped..];
        assert_eq!(log.followed(after as usize).await, rest);
        let positions: Vec<_> = rest.iter().map(|it| it.record.position().0).collect();
        assert_eq!(
            log.positions(&[(RecordStream::Log, after, FAR + 1)]).await,
            positions
        );
    }
    assert_eq!(
        log.positions(&[(RecordStream::Writes(STORE), 3, FAR + 1)])
            .await,
        [FAR + 1]
    );
    assert_eq!(
        log.positions(&[(RecordStream::Log, 7, FAR - 1)]).await,
        [0; 0]
    );
    assert_eq!(
        log.wraps(BOB, 900, FAR, ALL).await,
        log.full_records[2].wraps
    );
}

async fn an_append_to_another_head_changes_nothing(mut log: SampleLog<'_>) {
    let mut fork = log.clone();
    let first = log.write(ANN, &[STORE], 10);
    log.append(vec![first]).await;
    for _behind_then_forked_then_ahead in 0..3 {
        let outcome = log
            .engine
            .append(log.store, vec![fork.write(BOB, &[STORE], 10)])
            .await;
        assert!(matches!(outcome, Err(EngineError::Conflict)), "{outcome:?}");
    }
    assert_eq!(log.head().await, log.tip);
    assert!(
        log.positions(&[(RecordStream::Author(BOB), 0, 1)])
            .await
            .is_empty()
    );
}

async fn one_of_many_racing_appends_wins(log: SampleLog<'_>) {
    let rivals: Batch = (0..8)
        .map(|size| log.clone().write(ANN, &[STORE], size))
        .collect();
    let outcomes = join_all(
        rivals
            .iter()
            .map(|it| log.engine.append(log.store, vec![it.clone()])),
    )
    .await;
    let winners = rivals
        .iter()
        .zip(outcomes)
        .filter(|(_, outcome)| outcome.is_ok());
    assert_eq!(
        winners
            .map(|(full_record, _)| full_record.record.tip())
            .collect::<Vec<_>>(),
        [log.head().await]
    );
}

async fn a_follower_gets_the_past_and_then_each_append(mut log: SampleLog<'_>) {
    let mut early = log.engine.follow(log.store, Position::START);
    let first = vec![log.change(STORE, &[ANN, BOB], Vec::new())];
    let (heard, ()) = tokio::join!(early.next(), log.append(first.clone()));
    assert_eq!(heard.expect("no end").expect("a batch"), first);
    for _ in 0..100 {
        let batch = (0..3).map(|_| log.write(ANN, &[WARD], 100)).collect();
        log.append(batch).await;
    }
    let mut late = first;
    while late.len() < log.full_records.len() {
        late.extend(early.next().await.expect("no end").expect("a batch"));
    }
    assert_eq!(late, log.full_records);
    assert_eq!(log.followed(0).await, log.full_records);
    assert_eq!(
        log.followed(152).await,
        log.full_records[152..],
        "from the middle of a batch"
    );
}

async fn a_read_merges_its_log_ranges(mut log: SampleLog<'_>) {
    log.change(WARD, &[], Vec::new());
    log.write(ANN, &[STORE], 10);
    log.write(BOB, &[STORE, WARD], 10);
    log.write(ANN, &[HOME], 10);
    log.change(STORE, &[], Vec::new());
    log.write(BOB, &[WARD, HOME], 10);
    log.append(log.full_records.clone()).await;
    let (store, ward, home) = (
        RecordStream::Writes(STORE),
        RecordStream::Writes(WARD),
        RecordStream::Writes(HOME),
    );
    assert_eq!(log.positions(&[(RecordStream::Log, 1, 4)]).await, [2, 3, 4]);
    assert_eq!(
        log.positions(&[(ward, 0, 6), (store, 0, 6)]).await,
        [2, 3, 6]
    );
    assert_eq!(log.positions(&[(ward, 3, 6), (home, 0, 5)]).await, [4, 6]);
    assert_eq!(
        log.positions(&[
            (RecordStream::Roster(STORE), 0, 6),
            (RecordStream::Roster(WARD), 0, 6)
        ])
        .await,
        [1, 5]
    );
    assert_eq!(
        log.positions(&[(RecordStream::Author(BOB), 0, 6)]).await,
        [3, 6]
    );
    assert!(
        log.positions(&[(store, 3, 6), (home, 4, 4)])
            .await
            .is_empty()
    );
    assert!(log.positions(&[]).await.is_empty());
}

async fn pages_join_up_to_the_whole(mut log: SampleLog<'_>) {
    let batch = (0..900)
        .map(|index| log.write(ANN, &[[STORE, WARD, HOME][index % 7 % 3]], 200))
        .collect();
    log.append(batch).await;
    let mut read: Vec<Record> = Vec::new();
    loop {
        let after = read.last().map(Record::position).unwrap_or_default();
        let log_range = |audience| LogRange {
            stream: RecordStream::Writes(audience),
            after,
            through: log.tip.position,
        };
        let page = log
            .engine
            .read(log.store, &[log_range(STORE), log_range(HOME)], 10_000)
            .await
            .expect("a page");
        assert!(
            page.items.iter().skip(1).map(Record::bytes).sum::<usize>() < 10_100,
            "a page is bounded"
        );
        assert!(page.is_last || !page.items.is_empty());
        read.extend(page.items);
        if page.is_last {
            break;
        }
    }
    let records = log
        .full_records
        .iter()
        .map(|full_record| &full_record.record);
    assert!(read.iter().eq(records.filter(|it| {
        it.streams()
            .all(|(stream, _)| stream != RecordStream::Writes(WARD))
    })));
}

async fn wraps_are_kept_by_recipient_until_a_code_ends(mut log: SampleLog<'_>) {
    let first = log.change(STORE, &[ANN, ANN, BOB], Vec::new());
    let second = log.change(STORE, &[ANN, BOB], Vec::new());
    log.append(log.full_records.clone()).await;
    let anns = [&first.wraps[..2], &second.wraps[..1]].concat();
    assert_eq!(
        log.wraps(ANN, 0, 2, ALL).await,
        anns,
        "wraps of one epoch coexist"
    );
    assert_eq!(
        log.wraps(ANN, 0, 2, 1).await,
        anns[..2],
        "a page ends between positions"
    );
    assert_eq!(log.wraps(ANN, 1, 2, ALL).await, anns[2..]);
    assert_eq!(log.wraps(BOB, 0, 1, ALL).await, first.wraps[2..]);
    let ending = log.change(STORE, &[], vec![BOB]);
    log.append(vec![ending]).await;
    assert!(log.wraps(BOB, 0, 3, ALL).await.is_empty());
    assert_eq!(log.wraps(ANN, 0, 3, ALL).await, anns);
}

async fn the_largest_full_record_is_kept(mut log: SampleLog<'_>) {
    let recipients: Vec<_> = (0..90_000u64)
        .map(|index| DeviceId(index.to_be_bytes()))
        .collect();
    let write = log.write(ANN, &[STORE], circlestore_protocol::limits::WRITE_BYTES);
    let opening = log.change(STORE, &recipients, Vec::new());
    log.append(vec![write]).await;
    log.append(vec![opening.clone()]).await;
    assert!(log.followed(0).await == log.full_records);
    assert_eq!(
        log.wraps(recipients[777], 0, 2, ALL).await,
        opening.wraps[777..778]
    );
}

async fn the_latest_snapshot_comes_back(mut log: SampleLog<'_>) {
    assert_eq!(
        log.engine.snapshot(log.store).await.expect("an answer"),
        None
    );
    for size in [10, 20 << 20] {
        let write = log.write(ANN, &[STORE], 10);
        log.append(vec![write]).await;
        let snapshot = Bytes::from(vec![9; size]);
        log.engine
            .keep_snapshot(log.store, log.tip.position, snapshot.clone())
            .await
            .expect("room");
        assert!(log.engine.snapshot(log.store).await.expect("an answer") == Some(snapshot));
    }
}
