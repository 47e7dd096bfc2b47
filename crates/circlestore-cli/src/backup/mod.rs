//! `backup`, `restore` and `move`: checked copies of logs, between folders and clusters.
//!
//! A backup is a relay's folder. Each copy carries on from where the last one ended.

mod contents;
mod copying;
mod from_archive;
mod from_mirror;
mod making;

use std::path::{Path, PathBuf};

use circlestore_cluster::{ClusterStorage, Clustered};
use circlestore_protocol::StoreId;
use circlestore_relay::{
    TransferError,
    engine::{Embedded, Engine, is_a_url},
    is_partly_copied,
    record::Tip,
};
use clap::{
    ArgGroup,
    builder::{PathBufValueParser, TypedValueParser},
};
use serde_json::json;

use self::copying::Destination;
use crate::{CommandFailure, Output, Result, output::counted};

/// Where relays keep their logs.
#[derive(clap::Args)]
#[command(group(ArgGroup::new("logs").required(true).args(["data", "etcd"])))]
pub struct LogLocation {
    /// An embedded relay's folder
    #[arg(long, value_name = "DIR", value_parser = folder())]
    data: Option<PathBuf>,
    /// Only this store
    #[arg(long, value_name = "ID")]
    store: Option<StoreId>,
    #[command(flatten)]
    storage: ClusterStorage,
}

#[derive(clap::Args)]
pub struct Backup {
    /// The backup's folder; an earlier backup in it is brought up to date
    #[arg(value_parser = folder())]
    to: PathBuf,
    #[command(flatten)]
    logs: LogLocation,
}

#[derive(clap::Args)]
pub struct Restore {
    /// The backup's folder
    #[arg(required_unless_present_any = ["from_archive", "from_mirror"], value_parser = folder())]
    from: Option<PathBuf>,
    /// After etcd or PostgreSQL has lost data, go on from what they and the cluster's mirror still
    /// hold; stop the relays first
    #[arg(long, conflicts_with_all = ["from", "data", "store"])]
    from_archive: bool,
    /// Restore from a cluster's mirror, in this folder or at s3://BUCKET/PREFIX; the folder for
    /// temporary files needs room for the largest store
    #[arg(long, value_name = "PLACE", conflicts_with_all = ["from", "nothing_lost"])]
    from_mirror: Option<String>,
    /// Nothing was saved after the backup, so take writes at once; otherwise they wait until an
    /// admin runs `restart`. Only for a backup of stopped relays or of suspended stores
    #[arg(long)]
    nothing_lost: bool,
    #[command(flatten)]
    logs: LogLocation,
}

#[derive(clap::Args)]
pub struct VerifyMirror {
    /// A folder, or s3://BUCKET/PREFIX; the folder for temporary files needs room for the largest store twice
    place: String,
    /// Only this store
    #[arg(long, value_name = "ID")]
    store: Option<StoreId>,
}

#[derive(clap::Args)]
#[command(mut_arg("etcd", |etcd| etcd.required(true)))]
pub struct BackupArguments {
    /// The folder of an embedded relay that has been stopped
    #[arg(value_parser = folder())]
    from: PathBuf,
    /// The folder is a copy that lacks nothing, so its stores take writes at once
    #[arg(long)]
    nothing_lost: bool,
    #[command(flatten)]
    storage: ClusterStorage,
}

/// A URL would otherwise name a folder such as `./s3:/bucket`, and its backup would be on this machine.
fn folder() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| match is_a_url(&path) {
        true => Err("that is a URL, and only a folder will do; for a copy in S3, run the relay with --mirror"),
        false => Ok(path),
    })
}

pub fn backup(Backup { to, logs }: Backup, output: Output) -> Result<()> {
    report(output, "Backed up", making::back_up(&logs, &to))
}

pub fn restore(arguments: Restore, output: Output) -> Result<()> {
    let stops = !arguments.nothing_lost;
    copy_back(arguments, output)?;
    if stops {
        output.hint(
            "The stores take no writes yet. Start the relay, let devices connect for a few minutes, and then run \
             `circlestore restart` on an admin's device.",
        );
    }
    Ok(())
}

fn copy_back(arguments: Restore, output: Output) -> Result<()> {
    let (logs, is_gated) = (&arguments.logs, !arguments.nothing_lost);
    report(output, "Restored", async {
        match (&arguments.from_mirror, &arguments.from) {
            (mirror, _) if arguments.from_archive => {
                from_archive::restore(&logs.storage, mirror.clone(), is_gated).await
            }
            (Some(place), _) => {
                let mirror = from_mirror::open(place, logs.store).await?;
                Destination::with(logs, async |to| from_mirror::restore(mirror, to).await).await
            }
            (None, Some(backup)) => restore_backup(backup, logs, is_gated).await,
            (None, None) => Err(CommandFailure::Usage("name a backup's folder".into())),
        }
    })
}

async fn restore_backup(
    folder: &Path,
    logs: &LogLocation,
    is_gated: bool,
) -> Result<Vec<(StoreId, Tip)>> {
    let backup = Embedded::open_existing(folder)?;
    if !is_gated {
        backup.check_was_not_in_use(logs.store)?;
    }
    let restore = async |to: &Destination| {
        to.take_folder(&backup, folder, logs.store, |_| is_gated)
            .await
    };
    Destination::with(logs, restore).await
}

pub fn verify_mirror(VerifyMirror { place, store }: VerifyMirror, output: Output) -> Result<()> {
    report(output, "Verified", async {
        from_mirror::verify(from_mirror::open(&place, store).await?).await
    })
}

pub fn move_to_cluster(
    BackupArguments {
        from,
        nothing_lost,
        storage,
    }: BackupArguments,
    output: Output,
) -> Result<()> {
    report(output, "Moved", async {
        let source = Embedded::open_existing(&from)?;
        // It may be behind its mirror, from which another relay could go on serving.
        source.require_no_mirror()?;
        let cluster = Clustered::connect_as_destination(&storage).await?;
        let old = match nothing_lost {
            true => source.check_was_not_in_use(None).map(|()| Vec::new())?,
            false => (source.stores_that_may_be_old().await).map_err(TransferError::Source)?,
        };
        if !old.is_empty() {
            tracing::warn!(
                "the folder may be a copy, and --nothing-lost was not given, so its stores wait for `circlestore restart`"
            );
        }
        let destination = Destination::Cluster(cluster.clone());
        let moved = destination
            .take_over_folder(&source, &from, |it| old.contains(&it))
            .await?;
        move_deletions(&source, &cluster).await?;
        source.retire().await?;
        Ok(moved)
    })
}

/// A deletion is of the log that its operator saw. If the cluster has the store, that is another log.
async fn move_deletions(source: &Embedded, cluster: &Clustered) -> Result<()> {
    let restrictions = (source.restrictions().await).map_err(TransferError::Source)?;
    let archived = cluster.archived_stores().await?;
    for (store, restriction) in restrictions.all().filter(|(_, it)| it.is_deleted) {
        let has_a_log = archived.contains(&store) || cluster.head(store).await? != Tip::default();
        // What an earlier try has copied was never served.
        if has_a_log && !is_partly_copied(store, cluster).await? {
            tracing::warn!(%store, "the store was deleted on the old relay, and stays as it is in the cluster");
        } else {
            cluster.restrict(store, |it| *it = restriction).await?;
        }
    }
    Ok(())
}

fn report(
    output: Output,
    done: &str,
    work: impl Future<Output = Result<Vec<(StoreId, Tip)>>>,
) -> Result<()> {
    let runtime =
        tokio::runtime::Runtime::new().map_err(CommandFailure::system("start threads"))?;
    let copied = runtime.block_on(work)?;
    let stores = copied
        .iter()
        .map(|(store, tip)| json!({ "store": store.to_string(), "position": tip.position.0 }));
    let lines: String = copied
        .iter()
        .map(|(store, tip)| format!("\n{store} to position {}", tip.position))
        .collect();
    let text = format_args!("{done} {}.{lines}", counted(copied.len(), "store"));
    output.reply(json!({ "stores": stores.collect::<Vec<_>>() }), text)
}
