//! Storage that is unmounted, rolled back or damaged behind a relay's back.

use std::fs;

use circlestore_relay::{
    engine::mirror::Place,
    testing::{Call, Fate},
};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::*;

/// One large chunk brings one new copy.
const ONE_COPY: Settings = Settings {
    least_growth_bytes: 500_000,
    ..UNCOMPACTED
};

/// A relay whose mirror is the folder `mirror` of a site. That is unmounted just before the first put
/// whose name has this start, which a new copy makes. The disk is then at `away`.
async fn unmounted_at(start: &'static str, site: &Path, history: &History) -> (Faulty, Mirrored) {
    let (data, mount, away) = (site.join("data"), site.join("mirror"), site.join("away"));
    let place = Place::named(mount.to_str().unwrap(), &data).unwrap();
    let storage = Faulty::over(place.objects().clone());
    let mirrored = open(&data, &storage, ONE_COPY).await;
    history.extend(&mirrored, history.founded).await;
    let unmounted = CancellationToken::new();
    let signal = unmounted.clone();
    storage.script(move |call, name| {
        if call == Call::Put && name.starts_with(start) && !signal.is_cancelled() {
            fs::rename(&mount, &away).unwrap();
            fs::create_dir(&mount).unwrap();
            signal.cancel();
        }
        Fate::Pass
    });
    let (upload, bytes) = chunk(0, 600_000);
    mirrored
        .put_chunk(history.store, upload, bytes)
        .await
        .unwrap();
    unmounted.cancelled().await;
    (storage, mirrored)
}

#[tokio::test]
async fn an_unmount_while_a_copy_is_uploaded_leaves_the_mirror_whole() {
    let (history, site) = (History::of(1), tempdir().unwrap());
    let (storage, mirrored) = unmounted_at("pieces", site.path(), &history).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let mount = site.path().join("mirror");
    while fs::rename(site.path().join("away"), &mount).is_err() {
        let _ = fs::remove_dir_all(&mount);
    }
    eventually("a new copy", || is_compacted(&storage, 0)).await;
    mirrored.stop().await;
    assert_eq!(
        history.length(&heal(&storage, BRISK).await.1).await,
        history.founded
    );
}

#[tokio::test]
async fn an_unmount_as_the_floor_is_raised_saves_nothing() {
    let (history, site) = (History::of(1), tempdir().unwrap());
    let (_, mirrored) = unmounted_at("floor", site.path(), &history).await;
    let append = history.append(&mirrored, history.founded);
    assert!(timeout(Duration::from_secs(2), append).await.is_err());
    assert_eq!(fs::read_dir(site.path().join("mirror")).unwrap().count(), 0);
    mirrored.stop().await;
}

#[tokio::test]
async fn a_relay_stops_when_its_mirror_is_rolled_back() {
    for (lost, has_a_rival, writes) in [
        (2, false, true),
        (2, false, false),
        (1, true, true),
        (2, true, true),
    ] {
        let (history, folder, storage) = (History::of(4), tempdir().unwrap(), Faulty::in_memory());
        let mirrored = open(folder.path(), &storage, UNCOMPACTED).await;
        history.extend(&mirrored, history.founded + 3).await;
        let woken = CancellationToken::new();
        let waking = woken.clone();
        storage.script(move |_, _| Fate::StallBefore(waking.clone()));
        let batches = objects(&storage, &["batches"]).await.into_iter();
        let last = batches.rev().take(lost).map(|(name, _)| name);
        storage.another().delete(last.collect()).await.unwrap();
        let _rival = match has_a_rival {
            true => Some(heal(&storage, UNCOMPACTED).await),
            false => None,
        };
        woken.cancel();

        if writes {
            assert!(
                history
                    .append(&mirrored, history.founded + 3)
                    .await
                    .is_err()
            );
        }
        let failure = timeout(PATIENCE, mirrored.failure()).await.unwrap();
        assert_eq!(failure.name(), "MirrorMismatch");
    }
}

#[tokio::test]
async fn a_relay_reads_its_mirror_back_and_replaces_what_is_spoiled() {
    for kind in ["pieces", "batches"] {
        let (history, folder, storage) = (History::of(2), tempdir().unwrap(), Faulty::in_memory());
        let mirrored = open(folder.path(), &storage, UNCOMPACTED).await;
        history.extend(&mirrored, history.records.len()).await;
        mirrored.close().await;
        let (name, _) = objects(&storage, &[kind]).await.swap_remove(1);
        let mut bytes = storage.get(&name).await.unwrap().unwrap().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        storage.replace(&name, bytes.into()).await.unwrap();

        let mirrored = open(folder.path(), &storage, UNCOMPACTED).await;
        eventually("a new copy", || is_compacted(&storage, 0)).await;
        mirrored.stop().await;
        assert_eq!(
            history.length(&heal(&storage, BRISK).await.1).await,
            history.records.len()
        );
    }
}
