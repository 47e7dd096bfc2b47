//! What every engine must do with chunks, trim points, receipts and trimmed logs.

use bytes::Bytes;
use circlestore_protocol::{
    Chunk, DeviceId, Position, Stamp, limits::CHUNK_BYTES, message::EntryReceipt,
};
use futures_util::future::join_all;

use super::{ALL, ANN, BOB, STORE, SampleLog, WARD};
use crate::{
    engine::{EngineError, EntryKind, FiledReceipt, LogRange, RECEIPTS, Upload},
    record::RecordStream,
};

impl SampleLog<'_> {
    async fn put(&self, publisher: DeviceId, bytes: Vec<u8>, at_ms: u64) -> Upload {
        let upload = Upload {
            publisher,
            chunk: Chunk::of(&bytes),
            at_ms,
            held_for: 0,
        };
        self.engine
            .put_chunk(self.store, upload, bytes.into())
            .await
            .expect("room");
        upload
    }

    async fn chunk(&self, upload: Upload) -> Option<Bytes> {
        self.engine
            .chunk(self.store, upload.publisher, upload.chunk.hash)
            .await
            .expect("an answer")
    }

    async fn hold(&self, publisher: DeviceId, chunks: &[Chunk], number: u64) -> bool {
        self.engine
            .hold_chunks(self.store, publisher, chunks, number)
            .await
            .expect("an answer")
    }

    async fn uploads(&self, publisher: Option<DeviceId>) -> Vec<Upload> {
        self.engine
            .uploads(self.store, publisher)
            .await
            .expect("an answer")
    }
}

pub(super) async fn chunks_are_kept_by_store_and_publisher(
    log: SampleLog<'_>,
    other: SampleLog<'_>,
) {
    let (bobs, anns) = (
        log.put(BOB, Vec::new(), 1).await,
        log.put(ANN, vec![1; CHUNK_BYTES], 2).await,
    );
    assert!(log.chunk(anns).await.expect("the chunk") == vec![1; CHUNK_BYTES]);
    assert_eq!(log.chunk(bobs).await, Some(Bytes::new()));
    assert_eq!(
        log.chunk(Upload {
            publisher: BOB,
            ..anns
        })
        .await,
        None
    );
    assert_eq!(
        (other.chunk(anns).await, other.uploads(None).await),
        (None, Vec::new())
    );
    assert_eq!(
        (log.uploads(None).await, log.uploads(Some(BOB)).await),
        (vec![anns, bobs], vec![bobs])
    );
    assert!(log.hold(ANN, &[anns.chunk], 1).await && log.hold(ANN, &[], 1).await);
    assert!(
        !log.hold(ANN, &[anns.chunk, bobs.chunk], 1).await,
        "another's chunk"
    );
    assert!(
        !log.hold(
            ANN,
            &[Chunk {
                bytes: 1,
                ..anns.chunk
            }],
            1
        )
        .await,
        "another length"
    );
}

pub(super) async fn a_chunk_held_or_uploaded_since_it_was_listed_is_not_dropped(
    log: SampleLog<'_>,
) {
    let (held, again) = (
        log.put(ANN, vec![1], 1).await,
        log.put(ANN, vec![2], 1).await,
    );
    let idle = log.put(ANN, vec![3], 1).await;
    let listed = log.uploads(None).await;
    assert!(log.hold(ANN, &[held.chunk], 7).await && log.hold(ANN, &[held.chunk], 5).await);
    log.put(ANN, vec![1], 1).await;
    let again = Upload {
        at_ms: log.put(ANN, vec![2], 2).await.at_ms,
        ..again
    };
    log.engine
        .drop_chunks(log.store, &listed)
        .await
        .expect("a delete");
    let left = log.uploads(None).await;
    assert!(
        left.len() == 2
            && left.contains(&again)
            && left.contains(&Upload {
                held_for: 7,
                ..held
            })
    );
    assert!(log.chunk(idle).await.is_none() && !log.hold(ANN, &[idle.chunk], 8).await);

    for round in 0..20 {
        let upload = [log.put(BOB, vec![round], 1).await];
        let chunks = [upload[0].chunk];
        let (is_held, dropped) = tokio::join!(
            log.hold(BOB, &chunks, 1),
            log.engine.drop_chunks(log.store, &upload)
        );
        dropped.expect("a delete");
        assert_eq!(
            log.chunk(upload[0]).await.is_some(),
            is_held,
            "a hold and a drop race"
        );
    }
}

pub(super) async fn one_of_many_racing_trim_points_wins(
    SampleLog { engine, store, .. }: SampleLog<'_>,
) {
    let trim_points = async |known| engine.trim_points(store, known).await.expect("an answer");
    assert_eq!(
        (
            trim_points(0).await,
            engine.anchor(store).await.expect("an answer")
        ),
        (None, None)
    );
    let rivals = (0..8).map(|rival| {
        engine.raise_trim_points(store, 0, vec![rival].into(), Some(vec![rival].into()))
    });
    let outcomes = join_all(rivals).await;
    let winner: Bytes = (0..)
        .zip(outcomes)
        .filter(|(_, outcome)| outcome.is_ok())
        .map(|(it, _)| it)
        .collect();
    assert_eq!(
        (trim_points(0).await, trim_points(1).await),
        (Some((1, winner.clone())), None)
    );
    for wrong in [0, 2] {
        let outcome = engine
            .raise_trim_points(store, wrong, Bytes::new(), Some(Bytes::new()))
            .await;
        assert!(matches!(outcome, Err(EngineError::Conflict)), "{outcome:?}");
    }
    let (large, larger) = (
        Bytes::from(vec![8; 8 << 20]),
        Bytes::from(vec![9; 20 << 20]),
    );
    engine
        .raise_trim_points(store, 1, large.clone(), None)
        .await
        .expect("the next version");
    assert!(trim_points(1).await == Some((2, large)));
    assert_eq!(engine.anchor(store).await.expect("an answer"), Some(winner));
    engine
        .raise_trim_points(store, 2, Bytes::new(), Some(larger.clone()))
        .await
        .expect("the next version");
    assert!(engine.anchor(store).await.expect("an answer") == Some(larger));
    // Its pieces all differ, and are fewer than those of the one that it replaces.
    let smaller: Bytes = (0..2 * crate::engine::PIECE_BYTES + 1)
        .map(|it| (it % 251) as u8)
        .collect();
    engine
        .raise_trim_points(store, 3, Bytes::new(), Some(smaller.clone()))
        .await
        .expect("the next version");
    assert!(engine.anchor(store).await.expect("an answer") == Some(smaller));
}

pub(super) async fn each_device_keeps_its_latest_receipts(
    SampleLog { engine, store, .. }: SampleLog<'_>,
) {
    let receipt = |number| FiledReceipt {
        receipt: EntryReceipt {
            stamp: Stamp {
                number,
                ..Stamp::default()
            },
            position: Position(2 * number),
        },
        kind: match number {
            3 | 5 | 22 => EntryKind::Unsequenced,
            _ => EntryKind::Write(vec![STORE, WARD]),
        },
    };
    let filed = async |device, after, through| {
        engine
            .receipts(store, device, Position(after), Position(through))
            .await
            .expect("an answer")
    };
    let anns: Vec<_> = (1..=RECEIPTS + 10)
        .map(|number| (ANN, receipt(number)))
        .collect();
    for receipts in [&[(BOB, receipt(1))], &anns[..20], &anns[..20], &anns[20..]] {
        engine.keep_receipts(store, receipts).await.expect("room");
    }
    let kept = [3, 5].into_iter().chain(11..=RECEIPTS + 10);
    assert!(filed(ANN, 0, 1 << 20).await == kept.map(receipt).collect::<Vec<_>>());
    assert_eq!(filed(ANN, 40, 44).await, [receipt(21), receipt(22)]);
    assert_eq!(filed(BOB, 0, 44).await, [receipt(1)]);
}

pub(super) async fn trimmed_records_are_passed_over(mut log: SampleLog<'_>) {
    log.change(STORE, &[ANN], Vec::new());
    (0..3000).for_each(|_| drop(log.write(BOB, &[STORE, WARD], 10)));
    log.append(log.full_records.clone()).await;
    let gone = log.full_records[1..2999]
        .iter()
        .filter(|it| it.record.position() != Position(7));
    let gone: Vec<_> = gone.map(|full_record| full_record.record.clone()).collect();
    for _again in 0..2 {
        log.engine.trim(log.store, &gone).await.expect("a delete");
    }
    assert_eq!(log.head().await, log.tip);
    assert_eq!(
        log.positions(&[(RecordStream::Log, 0, 3001)]).await,
        [1, 7, 3000, 3001]
    );
    assert_eq!(
        log.positions(&[(RecordStream::Writes(WARD), 2, 3000)])
            .await,
        [7, 3000]
    );
    assert!(
        log.positions(&[
            (RecordStream::Author(BOB), 7, 2999),
            (RecordStream::Log, 1, 6)
        ])
        .await
        .is_empty()
    );
    let rest = [LogRange {
        stream: RecordStream::Log,
        after: Position(7),
        through: Position(3001),
    }];
    let page = log.engine.read(log.store, &rest, 1).await.expect("a page");
    assert_eq!(
        page.items[0].position(),
        Position(3000),
        "a page is not spent on a gap"
    );
    assert_eq!(
        log.followed(0).await,
        [0, 6, 2999, 3000].map(|index| log.full_records[index].clone())
    );
    assert_eq!(log.followed(50).await, log.full_records[2999..]);
}

pub(super) async fn an_imported_log_has_gaps_and_goes_on(mut log: SampleLog<'_>) {
    let first = log.change(STORE, &[ANN], Vec::new());
    (0..8).for_each(|_| drop(log.write(BOB, &[STORE], 10)));
    for batch in [
        vec![first.clone(), log.full_records[3].clone()],
        log.full_records[7..].to_vec(),
    ] {
        log.engine
            .import(log.store, batch)
            .await
            .expect("it is after the head");
    }
    let outcome = log
        .engine
        .import(log.store, log.full_records[8..].to_vec())
        .await;
    assert!(matches!(outcome, Err(EngineError::Conflict)), "{outcome:?}");
    assert_eq!(log.head().await, log.tip);
    assert!(
        log.engine
            .stores()
            .await
            .expect("the stores")
            .contains(&log.store)
    );
    let next = log.write(ANN, &[WARD], 10);
    log.append(vec![next]).await;
    assert_eq!(
        log.positions(&[(RecordStream::Log, 0, 10)]).await,
        [1, 4, 8, 9, 10]
    );
    assert_eq!(
        log.followed(0).await,
        [0, 3, 7, 8, 9].map(|index| log.full_records[index].clone())
    );
    assert_eq!(log.wraps(ANN, 0, 10, ALL).await, first.wraps);
}

pub(super) async fn a_trimmed_change_takes_its_wraps_along(mut log: SampleLog<'_>) {
    let [first, second] = [(); 2].map(|()| log.change(STORE, &[ANN, BOB], Vec::new()));
    log.append(log.full_records.clone()).await;
    let gone = [first.record.clone()];
    log.engine.trim(log.store, &gone).await.expect("a delete");
    assert_eq!(log.wraps(ANN, 0, 2, ALL).await, second.wraps[..1]);
    assert_eq!(log.wraps(BOB, 0, 2, ALL).await, second.wraps[1..]);
    assert_eq!(
        log.positions(&[(RecordStream::Roster(STORE), 0, 2)]).await,
        [2]
    );
    assert_eq!(log.followed(0).await, [second]);
}

pub(super) async fn dropped_wraps_leave_the_others(mut log: SampleLog<'_>) {
    let [first, second] = [(); 2].map(|()| log.change(STORE, &[ANN, BOB], Vec::new()));
    log.append(log.full_records.clone()).await;
    for _ in 0..2 {
        log.engine
            .drop_wraps(log.store, Position(1), &[ANN])
            .await
            .expect("they are dropped");
    }
    assert_eq!(log.wraps(ANN, 0, 2, ALL).await, second.wraps[..1]);
    assert_eq!(
        log.wraps(BOB, 0, 2, ALL).await,
        [&first.wraps[1..], &second.wraps[1..]].concat()
    );
    assert_eq!(log.positions(&[(RecordStream::Log, 0, 2)]).await, [1, 2]);
}
