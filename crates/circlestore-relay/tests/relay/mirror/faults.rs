//! Crashes, and storage that fails.

use std::{
    io::ErrorKind,
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
};

use circlestore_relay::testing::{Call, Fate};
use futures_util::future::{join_all, try_join_all};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio_util::sync::CancellationToken;

use super::*;

/// Appends each record after a chunk, and counts the pairs that were acknowledged.
async fn work(history: &History, mirrored: &Mirrored, saved: &AtomicUsize) {
    for index in history.length(mirrored).await..history.records.len() {
        let (upload, bytes) = chunk(index as u64, 8000);
        mirrored
            .put_chunk(history.store, upload, bytes)
            .await
            .unwrap();
        history.append(mirrored, index).await.unwrap();
        saved.store(index + 1, SeqCst);
    }
}

async fn assert_has(history: &History, mirrored: &Mirrored, saved: usize) {
    let length = history.length(mirrored).await;
    assert!(length >= saved, "{length} of {saved} records");
    for (upload, bytes) in (0..length as u64).map(|index| chunk(index, 8000)) {
        let found = mirrored.chunk(history.store, PUBLISHER, upload.chunk.hash);
        assert_eq!(found.await.unwrap(), Some(bytes));
    }
}

/// Stalls the storage for good at its `nth` put or delete, and then cancels the token that it returns.
pub fn stall_at(storage: &Faulty, nth: usize, takes_effect: bool) -> CancellationToken {
    let (stalled, never, mut count) = (CancellationToken::new(), CancellationToken::new(), 0);
    let signal = stalled.clone();
    storage.script(move |call, _| {
        count += usize::from(call != Call::Read);
        match count < nth {
            true => Fate::Pass,
            false if signal.is_cancelled() => Fate::StallBefore(never.clone()),
            false => {
                signal.cancel();
                match takes_effect {
                    true => Fate::StallAfter(never.clone()),
                    false => Fate::StallBefore(never.clone()),
                }
            }
        }
    });
    stalled
}

/// As [`open`], once a start that was cut short has let go of the folder.
pub async fn reopen(folder: &Path, storage: &Faulty, settings: Settings) -> Mirrored {
    loop {
        match Mirrored::open(folder, storage.another().place(), settings).await {
            Err(error) if error.name() == "FolderInUse" => tokio::task::yield_now().await,
            opened => return opened.unwrap_or_else(|error| panic!("{error}")),
        }
    }
}

/// Returns whether the relay got as far as that put.
async fn crash_at(history: History, nth: usize, takes_effect: bool, keeps_its_disk: bool) -> bool {
    let history = &history;
    let (folder, storage, saved) = (tempdir().unwrap(), Faulty::in_memory(), AtomicUsize::new(0));
    let (stalled, mut running) = (stall_at(&storage, nth, takes_effect), None);
    let life = async {
        let mirrored = running.insert(open(folder.path(), &storage, BRISK).await);
        work(history, mirrored, &saved).await;
        // So that every run makes a copy, and deletes what that replaces.
        eventually("the first copy is replaced", || async {
            is_compacted(&storage, 0).await
        })
        .await;
    };
    let has_crashed = stalled.run_until_cancelled(life).await.is_none();
    if let Some(mirrored) = running {
        mirrored.stop().await;
    }

    let other = tempdir().unwrap();
    let (first, second) = match keeps_its_disk {
        true => (&folder, &other),
        false => (&other, &folder),
    };
    let mirrored = reopen(first.path(), &storage, BRISK).await;
    assert_has(history, &mirrored, saved.load(SeqCst)).await;
    work(history, &mirrored, &saved).await;
    mirrored.stop().await;
    // This disk is either empty or old.
    let mirrored = reopen(second.path(), &storage, BRISK).await;
    assert_has(history, &mirrored, history.records.len()).await;
    mirrored.stop().await;
    has_crashed
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_crash_before_or_after_any_put_loses_nothing_whichever_disk_comes_back() {
    let (history, mut nth) = (History::of(4), 0);
    loop {
        nth += 1;
        let ways = [(false, false), (false, true), (true, false), (true, true)];
        let crashes = ways.map(|(after, same_disk)| {
            tokio::spawn(crash_at(history.clone(), nth, after, same_disk))
        });
        if !try_join_all(crashes).await.unwrap().contains(&true) {
            break;
        }
    }
    assert!(nth > 2 * history.records.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn puts_that_fail_overtake_each_other_or_lose_their_answers_save_each_write_once() {
    let (folder, storage) = (tempdir().unwrap(), Faulty::in_memory());
    let histories = [(); 6].map(|()| History::of(30));
    let mirrored = open(folder.path(), &storage, BRISK).await;
    let mut random = StdRng::seed_from_u64(1);
    storage.script(move |_, _| match random.random_range(0..10) {
        0 => Fate::Fail(ErrorKind::ConnectionRefused),
        1 => Fate::LoseAnswer,
        _ => Fate::Take(Duration::from_millis(random.random_range(0..20))),
    });
    let saved = AtomicUsize::new(0);
    join_all(histories.iter().map(|it| work(it, &mirrored, &saved))).await;
    mirrored.stop().await;

    let (_folder, healed) = heal(&storage, BRISK).await;
    for history in &histories {
        assert_has(history, &healed, history.records.len()).await;
    }
}

#[tokio::test]
async fn storage_that_is_down_or_full_saves_nothing_says_why_and_is_waited_for() {
    for (kind, fails_reads) in [
        (ErrorKind::ConnectionRefused, true),
        (ErrorKind::StorageFull, false),
    ] {
        let (history, folder, storage) = (History::of(2), tempdir().unwrap(), Faulty::in_memory());
        let settings = Settings {
            patience: Duration::from_secs(3),
            ..UNCOMPACTED
        };
        let mirrored = open(folder.path(), &storage, settings).await;
        history.extend(&mirrored, history.founded).await;
        let position = history.records[history.founded - 1].record.position();
        let mut follower = mirrored.follow(history.store, position);
        storage.script(move |call, _| match call == Call::Put || fails_reads {
            true => Fate::Fail(kind),
            false => Fate::Pass,
        });

        let error = tokio::select! {
            appended = history.append(&mirrored, history.founded) => appended.unwrap_err(),
            _ = follower.next() => panic!("a reader saw a write that the mirror lacks"),
        };
        assert!(error.to_string().contains(&kind.to_string()), "{error}");
        assert!(mirrored.head(history.store).await.is_err(), "it is ready");

        storage.script(|_, _| Fate::Pass);
        follower.next().await.unwrap().unwrap();
        history.extend(&mirrored, history.records.len()).await;
        mirrored.stop().await;
        assert_eq!(
            history.length(&heal(&storage, BRISK).await.1).await,
            history.records.len()
        );
    }
}

#[tokio::test]
async fn storage_that_is_emptied_under_a_relay_saves_nothing() {
    let (history, folder, storage) = (History::of(1), tempdir().unwrap(), Faulty::in_memory());
    let mirrored = open(folder.path(), &storage, UNCOMPACTED).await;
    let all = objects(&storage, &[""])
        .await
        .into_iter()
        .map(|(name, _)| name);
    storage.delete(all.collect()).await.unwrap();
    let append = tokio::time::timeout(Duration::from_secs(1), history.append(&mirrored, 0));
    assert!(append.await.is_err());
}

#[tokio::test]
async fn a_folder_that_is_whole_mends_a_mirror_that_has_lost_objects() {
    for lost in ["pieces", "batches"] {
        let (history, folder, storage) = (History::of(2), tempdir().unwrap(), Faulty::in_memory());
        let mirrored = open(folder.path(), &storage, UNCOMPACTED).await;
        history.extend(&mirrored, history.records.len()).await;
        mirrored.close().await;
        let (name, _) = objects(&storage, &[lost]).await.swap_remove(1);
        storage.delete(vec![name]).await.unwrap();

        let (before, mirrored) = (
            objects(&storage, &["copies"]).await,
            open(folder.path(), &storage, UNCOMPACTED).await,
        );
        eventually("a new copy", || async {
            objects(&storage, &["copies"]).await != before
        })
        .await;
        mirrored.stop().await;
        assert_eq!(
            history.length(&heal(&storage, BRISK).await.1).await,
            history.records.len()
        );
    }
}

#[tokio::test]
async fn damage_to_the_folder_does_not_reach_the_mirror() {
    let (history, folder, storage) = (History::of(2), tempdir().unwrap(), Faulty::in_memory());
    let mirrored = open(folder.path(), &storage, UNCOMPACTED).await;
    work(&history, &mirrored, &AtomicUsize::new(0)).await;
    mirrored.close().await;
    let log = rusqlite::Connection::open(folder.path().join("log.sqlite")).unwrap();
    let spoil =
        "UPDATE records SET record = zeroblob(99) WHERE key = (SELECT min(key) FROM records)";
    log.execute(spoil, []).unwrap();
    drop(log);

    let mirrored = open(folder.path(), &storage, BRISK).await;
    let config = circlestore_relay::Config::new(folder.path(), "127.0.0.1:0".parse().unwrap());
    let relay = circlestore_relay::Relay::start_mirrored(config, mirrored)
        .await
        .unwrap();
    eventually("a copy is refused", || async {
        !relay
            .hub()
            .metrics()
            .contains("circlestore_mirror_failed_compactions_total 0")
    })
    .await;
    relay.shutdown().await;
    assert_has(
        &history,
        &heal(&storage, BRISK).await.1,
        history.records.len(),
    )
    .await;
}
