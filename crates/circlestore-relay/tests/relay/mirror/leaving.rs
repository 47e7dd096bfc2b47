//! Giving a mirror up.

use std::fs;

use circlestore_relay::{
    Config, Relay, StartError,
    engine::{Embedded, mirror::Place},
};

use super::*;

/// Starts a relay and shuts it down.
async fn run(data: &Path, mirror: Option<&Path>, leave: Option<&str>) -> Result<(), StartError> {
    let mut config = Config::new(data, "127.0.0.1:0".parse().unwrap());
    config.mirror.place = mirror.map(|it| it.to_str().unwrap().into());
    config.mirror.leave = leave.map(String::from);
    Relay::start(config).await?.shutdown().await;
    Ok(())
}

/// A relay has stopped, with all of a history. Returns its folder, that folder as it was before the
/// writes, and its mirror's id.
async fn served(history: &History, mirror: &Path) -> (TempDir, TempDir, String) {
    let folder = tempdir().unwrap();
    let place = Place::named(mirror.to_str().unwrap(), folder.path()).unwrap();
    let mirrored = Mirrored::open(folder.path(), place, UNCOMPACTED)
        .await
        .unwrap();
    history.extend(&mirrored, history.founded).await;
    let old = copy_of(folder.path());
    history.extend(&mirrored, history.records.len()).await;
    mirrored.close().await;
    let refusal = Embedded::open(folder.path()).err().unwrap().to_string();
    (folder, old, refusal.rsplit(' ').next().unwrap().into())
}

/// How many records a folder with no mirror has, and whether its store is stopped.
async fn state(history: &History, folder: &Path) -> (usize, bool) {
    let embedded = Embedded::open(folder).unwrap();
    let trim_points = embedded.trim_points(history.store, 0).await.unwrap();
    (history.length(&embedded).await, trim_points.is_some())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_takes_all_that_its_mirror_has_and_nobody_serves_from_that_again() {
    let (history, mirror) = (History::of(3), tempdir().unwrap());
    let (latest, old, id) = served(&history, mirror.path()).await;
    run(old.path(), None, Some(&id)).await.unwrap();
    assert_eq!(
        state(&history, old.path()).await,
        (history.records.len(), false)
    );
    for folder in [latest, tempdir().unwrap()] {
        let refusal = run(folder.path(), Some(mirror.path()), None).await;
        assert_eq!(refusal.unwrap_err().name(), "MirrorMismatch");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_keeps_its_mirror_if_the_new_place_is_not_empty() {
    let (history, mirror) = (History::of(1), tempdir().unwrap());
    let (folder, _, id) = served(&history, mirror.path()).await;
    let refusal = run(folder.path(), Some(mirror.path()), Some(&id)).await;
    assert_eq!(refusal.unwrap_err().name(), "MirrorMismatch");
    run(folder.path(), Some(mirror.path()), None).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_folder_that_lacks_the_end_of_a_damaged_mirror_stops_its_stores_on_leaving() {
    let (history, mirror, empty) = (History::of(4), tempdir().unwrap(), tempdir().unwrap());
    let (latest, old, id) = served(&history, mirror.path()).await;
    let batches = fs::read_dir(mirror.path().join("batches")).unwrap();
    let mut batches: Vec<_> = batches.map(|it| it.unwrap().path()).collect();
    batches.sort();
    fs::remove_file(&batches[batches.len() - 4]).unwrap();
    let refusal = run(empty.path(), Some(mirror.path()), None).await;
    assert_eq!(refusal.unwrap_err().name(), "MirrorDamaged");

    for (folder, is_short) in [(empty, true), (old, true), (latest, false)] {
        run(folder.path(), None, Some(&id)).await.unwrap();
        let (length, is_stopped) = state(&history, folder.path()).await;
        assert_eq!(
            (length < history.records.len(), is_stopped),
            (is_short, is_short)
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leaving_a_mirror_that_is_out_of_reach_stops_the_stores_unless_nothing_is_said_to_be_lost()
{
    let (history, mirror) = (History::of(2), tempdir().unwrap());
    let (latest, old, id) = served(&history, mirror.path()).await;
    mirror.close().unwrap();
    run(old.path(), None, Some(&id)).await.unwrap();
    assert_eq!(state(&history, old.path()).await, (history.founded, true));

    let mut config = Config::new(latest.path(), "127.0.0.1:0".parse().unwrap());
    config.mirror.leave = Some(id);
    config.nothing_lost = true;
    Relay::start(config).await.unwrap().shutdown().await;
    assert_eq!(
        state(&history, latest.path()).await,
        (history.records.len(), false)
    );
}
