//! `restore --from-archive`: a cluster that has lost data goes on from the furthest of etcd, PostgreSQL and its mirror.

use circlestore_cluster::{ClusterStorage, Clustered};
use circlestore_protocol::StoreId;
use circlestore_relay::{
    TransferError, check_checkpoints, engine::Engine, mark_as_restored, record::Tip,
};

use super::{
    copying::{Destination, Outcomes},
    from_mirror,
};
use crate::Result;

/// `mirror` is the operator's name for the mirror, if the relays' names will not do.
pub(super) async fn restore(
    storage: &ClusterStorage,
    mirror: Option<String>,
    is_gated: bool,
) -> Result<Vec<(StoreId, Tip)>> {
    let cluster = Clustered::connect_as_destination(storage).await?;
    let (mut outcomes, failed) = (Outcomes::default(), TransferError::Destination);
    cluster.announce_loss().await.map_err(failed)?;
    cluster.recover_restrictions().await.map_err(failed)?;
    let heads = cluster.resume_from_archive().await.map_err(failed)?;
    cancel_deletions(&cluster, |store| heads.iter().any(|it| it.0 == store)).await?;
    // A mirror that cannot be read must not keep the cluster down. What only it has stays there.
    let filled = fill_from_mirror(&cluster, mirror).await;
    for (store, head) in cluster.resume_from_archive().await.map_err(failed)? {
        if cluster
            .restrictions()
            .await
            .map_err(failed)?
            .of(store)
            .is_deleted
        {
            continue;
        }
        let mut outcome = match is_gated {
            true => mark_as_restored(store, &cluster).await,
            false => Ok(()),
        };
        (cluster.settle_loss(store, outcome.is_ok()).await).map_err(failed)?;
        if outcome.is_ok() {
            outcome = check_checkpoints(store, &cluster).await;
        }
        let outcome = outcome.map(|()| head).map_err(Into::into);
        outcomes
            .add_unless_down(store, outcome, &[&cluster])
            .await?;
    }
    cluster.end_loss().await.map_err(failed)?;
    let restored = outcomes.finish();
    if let (Err(_), Err(error)) = (&restored, &filled) {
        tracing::error!("{error}");
    }
    restored.and_then(|stores| filled.map(|()| stores))
}

async fn fill_from_mirror(cluster: &Clustered, given: Option<String>) -> Result<()> {
    let names = match given {
        Some(name) => [name].into(),
        None => cluster
            .names_of_the_mirror()
            .await
            .map_err(TransferError::Destination)?,
    };
    let mut outcome = Ok(());
    for name in names {
        match from_mirror::open(&name, None).await {
            Ok(mirror) => {
                cancel_deletions(cluster, |store| mirror.stores().contains(&store)).await?;
                return from_mirror::fill(mirror, &Destination::Cluster(cluster.clone())).await;
            }
            Err(error) => outcome = Err(error),
        }
    }
    if outcome.is_err() {
        tracing::error!(
            "the mirror may have what the cluster has lost; before any relay starts, run this again with --from-mirror PLACE too"
        );
        cancel_deletions(cluster, |_| true).await?;
    }
    outcome
}

/// The cluster may have lost a store's reinstatement, and would then erase a later log than its operator saw.
async fn cancel_deletions(
    cluster: &Clustered,
    may_have_a_log: impl Fn(StoreId) -> bool,
) -> Result<()> {
    for store in cluster.restrictions().await?.deleted() {
        if may_have_a_log(store) {
            cluster.restrict(store, |it| it.is_deleted = false).await?;
            tracing::warn!(%store, "the store was deleted, and may have been restored since; it is only suspended now, so reinstate it or delete it again");
        }
    }
    Ok(())
}
