//! Two relays on one mirror.

use circlestore_relay::testing::{Call, Fate};
use futures_util::future::join_all;
use tokio_util::sync::CancellationToken;

use super::*;

#[tokio::test]
async fn an_idle_relay_has_stopped_answering_by_the_time_that_its_successor_starts() {
    for is_cut_off in [false, true] {
        let (history, storage) = (History::of(1), Faulty::in_memory());
        let folder = tempdir().unwrap();
        let first = open(folder.path(), &storage, BRISK).await;
        history.extend(&first, history.founded).await;
        let woken = CancellationToken::new();
        if is_cut_off {
            let woken = woken.clone();
            storage.script(move |_, _| Fate::StallBefore(woken.clone()));
        }

        let (_folder, second) = heal(&storage, BRISK).await;
        let (head, ()) = tokio::join!(first.head(history.store), async {
            history.extend(&second, history.records.len()).await;
            woken.cancel();
        });
        assert!(head.is_err());
        assert_eq!(first.failure().await.name(), "MirrorTaken");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn relays_that_race_under_load_never_acknowledge_what_the_last_one_lacks() {
    const RELAYS: usize = 4;
    for round in 0..5 {
        let storage = Faulty::in_memory();
        let store = StoreId([1; 16]);
        // Each relay keeps several puts under way, so that no name is ever free for long.
        let run = async |relay: usize| {
            let (folder, way) = (tempdir().unwrap(), storage.another());
            way.script(|_, _| Fate::Take(Duration::from_millis(rand::random_range(1..8))));
            tokio::time::sleep(Duration::from_millis(100 * round * relay as u64)).await;
            let mirrored = match Mirrored::open(folder.path(), way.place(), BRISK).await {
                Ok(mirrored) => mirrored,
                Err(error) if error.name() == "MirrorTaken" => return Vec::new(),
                Err(error) => panic!("{error}"),
            };
            let write = async |writer: usize| {
                let mut saved = Vec::new();
                for number in (relay * 8 + writer..).step_by(RELAYS * 8) {
                    let (upload, bytes) = chunk(number as u64, 8);
                    match mirrored.put_chunk(store, upload, bytes).await {
                        Ok(()) => saved.push(upload),
                        Err(_) => break,
                    }
                }
                saved
            };
            let saved = join_all((0..8).map(write)).await.concat();
            assert_eq!(mirrored.failure().await.name(), "MirrorTaken");
            mirrored.stop().await;
            saved
        };
        let mut runs: futures_util::stream::FuturesUnordered<_> = (0..RELAYS).map(run).collect();
        let mut saved: Vec<Vec<Upload>> = runs.by_ref().take(RELAYS - 1).collect().await;
        let last = async {
            // The survivor may still be starting, and would then take the mirror back.
            loop {
                let (folder, way) = (tempdir().unwrap(), storage.another());
                match Mirrored::open(folder.path(), way.place(), BRISK).await {
                    Ok(mirrored) => drop(mirrored.failure().await),
                    Err(error) => assert_eq!(error.name(), "MirrorTaken"),
                }
            }
        };
        tokio::select! {
            survivor = runs.next() => saved.extend(survivor),
            () = last => {}
        }

        let (_folder, healed) = heal(&storage, BRISK).await;
        let held = healed.uploads(store, None).await.unwrap();
        assert!(saved.concat().iter().all(|upload| held.contains(upload)));
    }
}

/// The first relay stalls in a put. A second serves until all the batches of that time are deleted.
async fn stall_and_wake(keeps_claims: bool) {
    let (history, folder, storage) = (History::of(2), tempdir().unwrap(), Faulty::in_memory());
    let first = open(folder.path(), &storage, UNCOMPACTED).await;
    history.extend(&first, history.founded).await;
    let (woken, last) = (
        CancellationToken::new(),
        objects(&storage, &["batches"]).await.len(),
    );
    let waking = woken.clone();
    storage.script(move |_, _| Fate::StallBefore(waking.clone()));

    let (upload, bytes) = chunk(0, 8);
    let successor = async {
        let (folder, second) = heal(&storage, BRISK).await;
        history.extend(&second, history.records.len()).await;
        for number in 1.. {
            if is_compacted(&storage, last as u64 + 3).await {
                break;
            }
            let (upload, bytes) = chunk(number, 8000);
            second
                .put_chunk(history.store, upload, bytes)
                .await
                .unwrap();
        }
        let claims = objects(&storage, &["batches"]).await.into_iter();
        let claims = claims.filter(|(_, bytes)| *bytes < CLAIM_BYTES);
        let claims: Vec<_> = claims.map(|(name, _)| name).collect();
        assert_eq!(claims.len(), 2);
        if !keeps_claims {
            storage.another().delete(claims).await.unwrap();
        }
        woken.cancel();
        (folder, second)
    };
    let (put, (_folder, second)) =
        tokio::join!(first.put_chunk(history.store, upload, bytes), successor);
    assert!(put.is_err());
    assert_eq!(first.failure().await.name(), "MirrorTaken");

    let expected = contents(&second, history.store).await;
    second.close().await;
    assert!(contents(&heal(&storage, BRISK).await.1, history.store).await == expected);
}

#[tokio::test]
async fn a_stalled_relay_that_wakes_after_old_batches_were_deleted_saves_nothing() {
    stall_and_wake(true).await;
}

/// Such a relay has itself used its next name, so there is no claim under it.
#[tokio::test]
async fn a_relay_that_is_rolled_back_with_its_memory_saves_nothing() {
    stall_and_wake(false).await;
}

#[tokio::test]
async fn a_relay_that_stalls_before_its_claim_reads_what_it_has_missed() {
    let (history, folder, storage) = (History::of(20), tempdir().unwrap(), Faulty::in_memory());
    let packing = Settings {
        least_growth_bytes: u64::MAX,
        ..BRISK
    };
    let first = open(folder.path(), &storage, packing).await;
    let (way, other) = (storage.another(), tempdir().unwrap());
    let (stalled, woken) = (CancellationToken::new(), CancellationToken::new());
    let (stalling, waking) = (stalled.clone(), woken.clone());
    way.script(
        move |call, name| match call == Call::Put && name.starts_with("batches") {
            true => {
                stalling.cancel();
                Fate::StallBefore(waking.clone())
            }
            false => Fate::Pass,
        },
    );
    let (second, ()) = tokio::join!(open(other.path(), &way, packing), async {
        stalled.cancelled().await;
        history.extend(&first, history.records.len()).await;
        let is_freed = || async {
            !objects(&storage, &["batches"])
                .await
                .iter()
                .any(|it| it.0.contains("0003-"))
        };
        eventually("the name that it wants is free again", is_freed).await;
        woken.cancel();
    });
    assert_eq!(history.length(&second).await, history.records.len());
    assert_eq!(first.failure().await.name(), "MirrorTaken");
    second.stop().await;
    assert_eq!(
        history.length(&heal(&storage, BRISK).await.1).await,
        history.records.len()
    );
}
