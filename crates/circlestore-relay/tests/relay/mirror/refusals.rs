//! Folders and mirrors that a relay will not start with.

use circlestore_relay::{engine::Embedded, testing::Fate};

use super::*;

async fn refusal(folder: &Path, storage: &Faulty) -> &'static str {
    let opened = Mirrored::open(folder, storage.place(), UNCOMPACTED).await;
    opened.err().expect("it started").name()
}

/// A relay that has stopped, with all of a history.
async fn served(history: &History) -> (TempDir, Faulty) {
    let (folder, storage) = (tempdir().unwrap(), Faulty::in_memory());
    let mirrored = open(folder.path(), &storage, UNCOMPACTED).await;
    history.extend(&mirrored, history.records.len()).await;
    mirrored.close().await;
    (folder, storage)
}

async fn duplicate(storage: &Faulty) -> Faulty {
    let duplicate = Faulty::in_memory();
    for (name, _) in objects(storage, &[""]).await {
        let bytes = storage.get(&name).await.unwrap().unwrap();
        duplicate.replace(&name, bytes).await.unwrap();
    }
    duplicate
}

#[tokio::test]
async fn a_folder_and_a_mirror_that_do_not_belong_together_are_refused_and_left_as_they_were() {
    let history = History::of(1);
    let ((folder, storage), (_, strangers)) =
        (served(&history).await, served(&History::of(1)).await);
    let (unmirrored, embedded) = crate::engines::embedded_copy(&World::new()).await;
    embedded.close().await;
    let (older, forked) = (duplicate(&storage).await, duplicate(&storage).await);
    for _ in 0..2 {
        heal(&forked, UNCOMPACTED).await.1.close().await;
    }
    open(folder.path(), &storage, UNCOMPACTED)
        .await
        .close()
        .await;

    for (folder, storage) in [
        (&folder, &strangers),
        (&folder, &Faulty::in_memory()),
        (&folder, &older),
        (&folder, &forked),
        (&unmirrored, &storage),
    ] {
        let before = objects(storage, &["batches", "copies"]).await;
        assert_eq!(refusal(folder.path(), storage).await, "MirrorMismatch");
        assert_eq!(objects(storage, &["batches", "copies"]).await, before);
    }
    assert_eq!(
        Embedded::open(unmirrored.path())
            .unwrap()
            .stores()
            .await
            .unwrap()
            .len(),
        1
    );
    let mirrored = open(folder.path(), &storage, UNCOMPACTED).await;
    assert_eq!(history.length(&mirrored).await, history.records.len());
    mirrored.close().await;
    assert_eq!(
        Embedded::open(folder.path()).err().unwrap().name(),
        "FolderMirrored"
    );
}

#[tokio::test]
async fn storage_that_ignores_the_condition_is_refused() {
    for (folder, storage) in [
        (tempdir().unwrap(), Faulty::in_memory()),
        served(&History::of(1)).await,
    ] {
        storage.script(|_, _| Fate::Overwrite);
        assert_eq!(refusal(folder.path(), &storage).await, "MirrorUnsafe");
    }
}

#[tokio::test]
async fn a_mirror_that_could_not_be_made_leaves_the_folder_free() {
    let (folder, storage) = (tempdir().unwrap(), Faulty::in_memory());
    storage.script(|_, name| match name.starts_with("copies/") {
        true => Fate::LoseAnswer,
        false => Fate::Pass,
    });
    assert_eq!(refusal(folder.path(), &storage).await, "MirrorUnavailable");
    let embedded = Embedded::open(folder.path()).unwrap();
    History::of(0).extend(&embedded, 1).await;
    embedded.close().await;
    // The copy there lacks that record.
    assert_eq!(
        refusal(folder.path(), &storage.another()).await,
        "MirrorMismatch"
    );
}

#[tokio::test]
async fn any_object_that_is_spoiled_or_lost_is_noticed_unless_nothing_needs_it() {
    let history = History::of(1);
    let (_, storage) = served(&history).await;
    let needed = objects(&storage, &["batches", "copies", "pieces"]).await;
    let last_batch = objects(&storage, &["batches"]).await.pop().unwrap().0;
    for (name, _) in needed {
        let spoiled = duplicate(&storage).await;
        let mut bytes = spoiled.get(&name).await.unwrap().unwrap().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        spoiled.replace(&name, bytes.into()).await.unwrap();
        assert_eq!(
            refusal(tempdir().unwrap().path(), &spoiled).await,
            "MirrorDamaged",
            "{name}"
        );

        spoiled.delete(vec![name.clone()]).await.unwrap();
        if name == last_batch {
            // It only says that the relay has stopped.
            assert_eq!(
                history.length(&heal(&spoiled, BRISK).await.1).await,
                history.records.len()
            );
        } else {
            assert_eq!(
                refusal(tempdir().unwrap().path(), &spoiled).await,
                "MirrorDamaged",
                "{name}"
            );
        }
    }
}

#[tokio::test]
async fn the_loss_of_the_last_change_of_a_relay_that_had_gone_idle_is_noticed() {
    let (history, folder, storage) = (History::of(1), tempdir().unwrap(), Faulty::in_memory());
    let mirrored = open(folder.path(), &storage, UNCOMPACTED).await;
    history.extend(&mirrored, history.records.len()).await;
    let last_change = || async {
        let mut batches = objects(&storage, &["batches"]).await;
        let last = batches
            .iter()
            .rposition(|(_, bytes)| *bytes > 2 * CLAIM_BYTES)
            .unwrap();
        (batches.remove(last).0, last < batches.len())
    };
    eventually("an empty batch follows it", || async {
        last_change().await.1
    })
    .await;
    mirrored.stop().await;
    storage.delete(vec![last_change().await.0]).await.unwrap();
    assert_eq!(
        refusal(tempdir().unwrap().path(), &storage).await,
        "MirrorDamaged"
    );
}
