//! A mirror that lags.

use circlestore_relay::testing::{Call, Fate};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::{
    faults::{reopen, stall_at},
    *,
};

/// So long that no write reaches the mirror by itself, and the lease does not run out.
const LAGGING: Settings = Settings {
    lag: Duration::from_secs(3600),
    lease: Duration::from_secs(3600),
    ..UNCOMPACTED
};
const BRIEFLY: Duration = Duration::from_millis(500);

fn stall_puts(storage: &Faulty) {
    storage.script(|call, _| match call {
        Call::Put => Fate::StallBefore(CancellationToken::new()),
        _ => Fate::Pass,
    });
}

/// Stopping a store writes its trim points, which nothing else here does.
async fn is_stopped(history: &History, mirrored: &Mirrored) -> bool {
    mirrored
        .trim_points(history.store, 0)
        .await
        .unwrap()
        .is_some()
}

/// A relay has crashed with four writes, of which the mirror has two. Also returns its folder as it was
/// before the writes.
async fn crash_with_unsent_writes() -> (History, Faulty, TempDir, TempDir) {
    let (history, folder, storage) = (History::of(4), tempdir().unwrap(), Faulty::in_memory());
    let mirrored = open(folder.path(), &storage, LAGGING).await;
    history.extend(&mirrored, history.founded).await;
    let old = copy_of(folder.path());
    history.extend(&mirrored, history.founded + 2).await;
    // Anything that waits takes the writes before it along.
    mirrored.drop_chunks(history.store, &[]).await.unwrap();
    stall_puts(&storage);
    history.extend(&mirrored, history.founded + 4).await;
    mirrored.stop().await;
    (history, storage.another(), folder, old)
}

#[tokio::test]
async fn a_write_goes_ahead_of_the_mirror_and_a_change_of_membership_waits() {
    let (history, folder, storage) = (History::of(2), tempdir().unwrap(), Faulty::in_memory());
    let mirrored = open(folder.path(), &storage, LAGGING).await;
    history.extend(&mirrored, history.founded).await;
    stall_puts(&storage);
    history.extend(&mirrored, history.founded + 2).await;
    assert!(
        timeout(BRIEFLY, history.append(&mirrored, history.founded + 2))
            .await
            .is_err()
    );
}

#[tokio::test]
async fn writes_wait_once_the_mirror_is_further_behind_than_the_lag() {
    let (history, folder, storage) = (History::of(2), tempdir().unwrap(), Faulty::in_memory());
    let mirrored = open(
        folder.path(),
        &storage,
        Settings {
            lag: BRIEFLY,
            ..LAGGING
        },
    )
    .await;
    history.extend(&mirrored, history.founded).await;
    stall_puts(&storage);
    history.append(&mirrored, history.founded).await.unwrap();
    tokio::time::sleep(BRIEFLY).await;
    assert!(
        timeout(BRIEFLY, history.append(&mirrored, history.founded + 1))
            .await
            .is_err()
    );
}

#[tokio::test]
async fn after_a_crash_the_same_folder_sends_what_the_mirror_lacks_and_stops_nothing() {
    for takes_effect in [false, true] {
        for nth in 1..=4 {
            let (history, storage, folder, _) = crash_with_unsent_writes().await;
            let stalled = stall_at(&storage, nth, takes_effect);
            let start = open(folder.path(), &storage, UNCOMPACTED);
            drop(stalled.run_until_cancelled(start).await);

            let mirrored = reopen(folder.path(), &storage, UNCOMPACTED).await;
            assert!(!is_stopped(&history, &mirrored).await);
            mirrored.stop().await;
            let (_folder, healed) = heal(&storage, UNCOMPACTED).await;
            assert_eq!(history.length(&healed).await, history.founded + 4);
            assert!(!is_stopped(&history, &healed).await);
        }
    }
}

#[tokio::test]
async fn an_empty_or_old_folder_stops_its_stores_even_if_it_crashes_while_healing() {
    for (is_empty, takes_effect) in [(false, false), (false, true), (true, false), (true, true)] {
        for nth in 1..=5 {
            let (history, storage, _, old) = crash_with_unsent_writes().await;
            let folder = if is_empty { tempdir().unwrap() } else { old };
            let stalled = stall_at(&storage, nth, takes_effect);
            let start = open(folder.path(), &storage, UNCOMPACTED);
            drop(stalled.run_until_cancelled(start).await);

            let mirrored = reopen(folder.path(), &storage, UNCOMPACTED).await;
            assert_eq!(history.length(&mirrored).await, history.founded + 2);
            assert!(is_stopped(&history, &mirrored).await);
        }
    }
}

#[tokio::test]
async fn a_folder_that_returns_after_another_relay_went_on_follows_the_mirror() {
    let (history, storage, folder, _) = crash_with_unsent_writes().await;
    let (_other, healed) = heal(&storage, UNCOMPACTED).await;
    let expected = contents(&healed, history.store).await;
    healed.close().await;
    let returned = open(folder.path(), &storage, UNCOMPACTED).await;
    assert!(contents(&returned, history.store).await == expected);
}

#[tokio::test]
async fn a_relay_that_shuts_down_leaves_its_mirror_whole() {
    let (history, folder, storage) = (History::of(2), tempdir().unwrap(), Faulty::in_memory());
    let mirrored = open(folder.path(), &storage, LAGGING).await;
    history.extend(&mirrored, history.founded + 2).await;
    mirrored.close().await;
    // Nor does its successor wait for a lease.
    let (_folder, healed) = timeout(PATIENCE, heal(&storage, LAGGING)).await.unwrap();
    assert_eq!(history.length(&healed).await, history.founded + 2);
    assert!(!is_stopped(&history, &healed).await);
}
