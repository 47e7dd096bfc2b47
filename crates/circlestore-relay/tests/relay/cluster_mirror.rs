//! A cluster's mirror whose storage fails, whose relays overlap, or whose cluster loses records.

use std::time::Duration;

use circlestore_protocol::StoreId;
use circlestore_relay::{
    cluster_mirror::{ClusterMirror, MirrorCopyError, MirrorReader},
    engine::{Engine, mirror::MirrorError},
    record::Tip,
    testing::{Call, Fate, Faulty, Memory},
};
use futures_util::FutureExt;
use tokio::task::unconstrained;
use tokio_util::sync::CancellationToken;

use crate::{publishing::*, world::*};

fn run<T>(work: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().build().unwrap();
    runtime.block_on(unconstrained(work))
}

async fn file(storage: &Faulty, store: StoreId, engine: &Memory) -> Result<(), MirrorCopyError> {
    let mirror = ClusterMirror::new(storage.place());
    mirror.file(store, engine, Duration::ZERO).await.map(drop)
}

async fn mirror_of(store: StoreId, engine: &Memory) -> Faulty {
    let storage = Faulty::in_memory();
    ClusterMirror::new(storage.place()).claim(1).await.unwrap();
    file(&storage, store, engine).await.unwrap();
    storage
}

/// Where the store ends once it has been restored, with every check.
async fn restored(storage: &Faulty, store: StoreId) -> Tip {
    let (mirror, unpacked) = (ClusterMirror::new(storage.place()), Memory::default());
    let mut reader = MirrorReader::open(mirror, None).await.unwrap();
    reader.unpack(store, &unpacked).await.unwrap();
    reader.finish().unwrap();
    let end = circlestore_relay::restore(store, &unpacked, &Memory::default()).await;
    end.unwrap()
}

/// A store at three moments, each trimmed past the one before.
fn three_states() -> (StoreId, [Memory; 3]) {
    let mut world = World::with(eager());
    let states = [(); 3].map(|()| {
        let covered = world.write(ADA, &[STORE]);
        world.full_checkpoint(ADA, STORE);
        world.outlive_retention();
        assert!(!world.has(covered));
        world.engine.backup()
    });
    (world[ADA].store(), states)
}

/// Has every put and deletion after so many meet this fate.
fn after_changes(storage: &Faulty, mut changes: usize, fate: Fate) -> Faulty {
    let way = storage.another();
    way.script(move |call, _| match (call, changes) {
        (Call::Read, _) => Fate::Pass,
        (_, 0) => fate.clone(),
        _ => {
            changes -= 1;
            Fate::Pass
        }
    });
    way
}

#[test]
fn a_filing_that_stalls_at_any_step_leaves_a_whole_store_and_spoils_no_later_copy() {
    let (store, [first, second, third]) = three_states();
    run(async {
        for changes in 0.. {
            let (storage, woken) = (mirror_of(store, &first).await, CancellationToken::new());
            let way = after_changes(&storage, changes, Fate::StallBefore(woken.clone()));
            let mut stalled = Box::pin(file(&way, store, &second));
            if let Some(outcome) = (&mut stalled).now_or_never() {
                assert!(outcome.is_ok() && changes > 4);
                break;
            }
            let either = [
                first.head(store).await.unwrap(),
                second.head(store).await.unwrap(),
            ];
            assert!(either.contains(&restored(&storage, store).await));
            file(&storage, store, &third).await.unwrap();
            woken.cancel();
            let _ = stalled.await;
            assert_eq!(
                restored(&storage, store).await,
                third.head(store).await.unwrap()
            );
        }
    });
}

#[test]
fn records_that_the_cluster_has_lost_stay_in_the_mirror_until_its_log_has_passed_them() {
    let mut world = World::with(eager());
    let ben = world.user();
    let (store, older) = (world[ADA].store(), world.engine.backup());
    world.write(ADA, &[STORE]);
    let lost = run(world.engine.head(store)).unwrap();
    let storage = run(mirror_of(store, &older));
    run(file(&storage, store, &world.engine)).unwrap();

    let refusal = run(file(&storage, store, &older));
    assert!(matches!(
        refusal,
        Err(MirrorCopyError::Mirror(MirrorError::Ahead(..)))
    ));
    assert_eq!(run(restored(&storage, store)), lost);

    world.engine = older;
    world.restart();
    world.reconnect(ben);
    world.write(ben, &[STORE]);
    run(file(&storage, store, &world.engine)).unwrap();
    let end = run(restored(&storage, store));
    assert!(end != lost && end == run(world.engine.head(store)).unwrap());
}
