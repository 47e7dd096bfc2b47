//! `restore --from-mirror` and `verify-mirror`: each store is unpacked into a temporary folder, and restored as from a backup.

use std::path::Path;

use circlestore_protocol::StoreId;
use circlestore_relay::{
    TransferError,
    cluster_mirror::{ClusterMirror, MirrorCopyError, MirrorReader},
    engine::{
        Embedded, Engine, Restriction, is_a_url,
        mirror::{MirrorError, Place},
    },
    fill_from_copy, is_partly_copied,
    record::Tip,
};
use tempfile::TempDir;

use super::copying::{Destination, Outcomes};
use crate::{CommandFailure, Result};

/// What looks like damage may be a running relay's deleting what a new copy has replaced.
const TRIES: usize = 5;

pub async fn open(place: &str, only: Option<StoreId>) -> Result<MirrorReader> {
    if !is_a_url(place.as_ref()) && !Path::new(place).join("cluster").exists() {
        let problem = "it holds no cluster's mirror".into();
        return Err(MirrorError::BadPlace(place.into(), problem).into());
    }
    let place = Place::named(place, scratch()?.path())?;
    let mirror = MirrorReader::open(ClusterMirror::new(place), only).await?;
    match only {
        Some(store) if mirror.stores().is_empty() => Err(CommandFailure::UnknownStore(store)),
        _ => Ok(mirror),
    }
}

pub(super) async fn restore(mirror: MirrorReader, to: &Destination) -> Result<Vec<(StoreId, Tip)>> {
    let restore = async |mirror: &mut MirrorReader, store| restore_one(mirror, store, to).await;
    each_store(mirror, &[to.engine()], restore).await
}

/// Gives a cluster that has lost data all that its mirror still has, and leaves the rest as it is.
pub(super) async fn fill(mirror: MirrorReader, to: &Destination) -> Result<()> {
    let (engine, failed) = (to.engine(), TransferError::Destination);
    let restrictions = engine.restrictions().await.map_err(failed)?;
    let fill = async |mirror: &mut MirrorReader, store| {
        let head = engine.head(store).await.map_err(failed)?;
        if restrictions.of(store).is_deleted {
            return Ok(head);
        }
        if head == Tip::default() || is_partly_copied(store, engine).await? {
            return restore_one(mirror, store, to).await;
        }
        if mirror
            .has_more_than(store, engine)
            .await
            .map_err(failure_of)?
        {
            let fill = async |copy: &Embedded, restriction| {
                to.add_restriction(store, restriction).await?;
                Ok(fill_from_copy(store, copy, engine).await?)
            };
            with_unpacked(mirror, store, fill).await?;
        }
        Ok(head)
    };
    each_store(mirror, &[engine], fill).await.map(drop)
}

/// Restores each store and throws the result away, so it finds exactly what a restore would.
pub async fn verify(mirror: MirrorReader) -> Result<Vec<(StoreId, Tip)>> {
    each_store(mirror, &[], async |mirror, store| {
        let scratch = scratch()?;
        let discarded = Embedded::open(scratch.path())?;
        let to = Destination::Folder(discarded.clone(), scratch.path().into());
        let restored = restore_one(mirror, store, &to).await;
        discarded.close().await;
        restored
    })
    .await
}

async fn each_store(
    mut mirror: MirrorReader,
    engines: &[&dyn Engine],
    read: impl AsyncFn(&mut MirrorReader, StoreId) -> Result<Tip>,
) -> Result<Vec<(StoreId, Tip)>> {
    let mut outcomes = Outcomes::default();
    for store in mirror.stores() {
        let mut tries = 1;
        let outcome = loop {
            match read(&mut mirror, store).await {
                Err(CommandFailure::Mirror(MirrorError::Damaged(..))) if tries < TRIES => {
                    tries += 1
                }
                Err(error @ CommandFailure::Mirror(MirrorError::Unavailable(..))) => {
                    mirror.check_is_reachable().await?;
                    break Err(error);
                }
                outcome => break outcome,
            }
        };
        if outcome.is_ok() || !mirror.is_deleted(store).await? {
            outcomes.add_unless_down(store, outcome, engines).await?;
        }
    }
    let is_whole = mirror.finish();
    let restored = outcomes.finish()?;
    Ok(is_whole.map(|()| restored)?)
}

async fn restore_one(mirror: &mut MirrorReader, store: StoreId, to: &Destination) -> Result<Tip> {
    let take = async |copy: &Embedded, restriction| to.take(store, copy, restriction, true).await;
    with_unpacked(mirror, store, take).await
}

async fn with_unpacked<T>(
    mirror: &mut MirrorReader,
    store: StoreId,
    work: impl AsyncFnOnce(&Embedded, Restriction) -> Result<T>,
) -> Result<T> {
    let scratch = scratch()?;
    let unpacked = Embedded::open(scratch.path())?;
    let outcome = match mirror.unpack(store, &unpacked).await {
        Ok(restriction) => work(&unpacked, restriction).await,
        Err(error) => Err(failure_of(error)),
    };
    unpacked.close().await;
    outcome
}

fn failure_of(error: MirrorCopyError) -> CommandFailure {
    match error {
        MirrorCopyError::Mirror(error) => error.into(),
        MirrorCopyError::Store(error) => error.into(),
    }
}

fn scratch() -> Result<TempDir> {
    TempDir::new().map_err(CommandFailure::system("create a temporary folder"))
}
