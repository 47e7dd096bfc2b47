//! A cluster's mirror that has lost objects, or has damaged ones.

use std::time::Duration;

use bytes::Bytes;
use circlestore_protocol::{Chunk, DeviceId, StoreId};
use circlestore_relay::{
    cluster_mirror::{ClusterMirror, MirrorCopyError, MirrorReader},
    engine::{
        Chunks, Engine, Upload,
        mirror::{MirrorError, Objects},
    },
    record::Tip,
    testing::{Faulty, Memory},
};

use crate::world::*;

/// Each store's end and chunks.
type Held = Vec<(StoreId, Tip, Vec<Upload>)>;

async fn held_by(engine: &Memory) -> Held {
    let mut held = Held::new();
    for store in engine.stores().await.unwrap() {
        let chunks = engine.uploads(store, None).await.unwrap();
        held.push((store, engine.head(store).await.unwrap(), chunks));
    }
    held
}

async fn unpack(storage: &Faulty) -> Result<Held, MirrorCopyError> {
    let (mirror, unpacked) = (ClusterMirror::new(storage.place()), Memory::default());
    let mut reader = MirrorReader::open(mirror, None).await?;
    for store in reader.stores() {
        reader.unpack(store, &unpacked).await?;
    }
    reader.finish()?;
    Ok(held_by(&unpacked).await)
}

/// A store at three moments.
struct Story(StoreId, [Memory; 3]);

impl Story {
    fn new() -> Self {
        let mut world = World::with(Default::default());
        let states = [(); 3].map(|()| {
            world.write(ADA, &[STORE]);
            world.engine.backup()
        });
        Self(world[ADA].store(), states)
    }

    async fn file(&self, storage: &Faulty, state: usize) {
        let mirror = ClusterMirror::new(storage.place());
        mirror
            .file(self.0, &self.1[state], Duration::MAX)
            .await
            .unwrap();
        mirror.catalogue().await.unwrap();
    }

    /// A mirror with a full copy, two segments and a chunk, and the names of its objects.
    async fn mirror(&self) -> (Faulty, Vec<String>) {
        let (storage, bytes) = (Faulty::in_memory(), Bytes::from("part of a photo"));
        let upload = Upload {
            publisher: DeviceId([7; 8]),
            chunk: Chunk::of(&bytes),
            at_ms: 1,
            held_for: 1,
        };
        self.1[2].put_chunk(self.0, upload, bytes).await.unwrap();
        ClusterMirror::new(storage.place()).claim(1).await.unwrap();
        for state in 0..3 {
            self.file(&storage, state).await;
        }
        let mut names = vec!["catalogue".into()];
        for folder in ["index", "stores"] {
            names.extend(
                storage
                    .list(folder)
                    .await
                    .unwrap()
                    .into_iter()
                    .map(|it| it.0),
            );
        }
        (storage, names)
    }
}

fn run(work: impl AsyncFnOnce(Story)) {
    let (story, mut runtime) = (Story::new(), tokio::runtime::Builder::new_current_thread());
    runtime.enable_time().build().unwrap().block_on(work(story));
}

fn is_named(outcome: &Result<Held, MirrorCopyError>) -> bool {
    matches!(
        outcome,
        Err(MirrorCopyError::Mirror(MirrorError::Damaged(..)))
    )
}

#[test]
fn each_missing_or_damaged_object_is_harmless_or_named_and_a_running_cluster_mends_it() {
    run(async |story| {
        for index in 0..story.mirror().await.1.len() {
            for is_missing in [true, false] {
                let (storage, names) = story.mirror().await;
                let (name, whole) = (&names[index], held_by(&story.1[2]).await);
                let mut bytes = storage.get(name).await.unwrap().unwrap().to_vec();
                *bytes.last_mut().unwrap() ^= 1;
                match is_missing {
                    true => storage.delete(vec![name.clone()]).await.unwrap(),
                    false => storage.replace(name, bytes.into()).await.unwrap(),
                }
                let outcome = unpack(&storage).await;
                assert!(is_named(&outcome) || outcome.unwrap() == whole, "{name}");

                ClusterMirror::new(storage.place())
                    .weed(story.0)
                    .await
                    .unwrap();
                story.file(&storage, 2).await;
                assert_eq!(unpack(&storage).await.unwrap(), whole, "{name}");
            }
        }
    });
}

#[test]
fn a_store_that_has_lost_every_object_is_named() {
    run(async |story| {
        let (storage, names) = story.mirror().await;
        storage.delete(names[1..].into()).await.unwrap();
        assert!(is_named(&unpack(&storage).await));
    });
}

#[test]
fn a_filing_removes_the_mark_of_a_deletion_that_a_restored_store_has_kept() {
    run(async |story| {
        let (storage, _) = story.mirror().await;
        let mark = format!("deleted/{}", story.0);
        storage.replace(&mark, Bytes::new()).await.unwrap();
        story.file(&storage, 2).await;
        assert_eq!(unpack(&storage).await.unwrap(), held_by(&story.1[2]).await);
    });
}

#[test]
fn a_halt_reaches_the_mirror_with_the_next_filing() {
    run(async |story| {
        let ((storage, _), store, engine) = (story.mirror().await, story.0, &story.1[2]);
        circlestore_relay::mark_as_restored(store, engine)
            .await
            .unwrap();
        story.file(&storage, 2).await;
        let (mirror, unpacked) = (ClusterMirror::new(storage.place()), Memory::default());
        let mut reader = MirrorReader::open(mirror, None).await.unwrap();
        reader.unpack(store, &unpacked).await.unwrap();
        let trim_points =
            async |engine: &dyn Engine| engine.trim_points(store, 0).await.unwrap().unwrap().1;
        assert_eq!(trim_points(&unpacked).await, trim_points(engine).await);
    });
}
