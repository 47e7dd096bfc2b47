//! `backup`, `restore` and `move`: checked copies of logs, between folders and clusters.
//!
//! A backup is a relay's folder. Each copy carries on from where the last one ended.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use circlestore_cluster::{ClusterStorage, Clustered};
use circlestore_protocol::StoreId;
use circlestore_relay::{
    TransferError,
    engine::{Embedded, Engine, is_a_url},
    mark_as_restored,
    record::Tip,
    transfer,
};
use clap::{
    ArgGroup,
    builder::{PathBufValueParser, TypedValueParser},
};
use serde_json::json;

use crate::{CommandFailure, Output, Result, from_mirror, output::counted};

/// A file in a backup that has never been finished. Nothing else would show that it lacks whole stores.
const UNFINISHED: &str = "unfinished";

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
    /// After etcd or PostgreSQL has lost data, go on from what PostgreSQL holds; stop the relays
    /// first
    #[arg(long, conflicts_with_all = ["from", "data", "store"])]
    from_archive: bool,
    /// Restore from a cluster's mirror, in this folder or at s3://BUCKET/PREFIX; the folder for
    /// temporary files needs room for the largest store
    #[arg(long, value_name = "PLACE", conflicts_with_all = ["from", "from_archive", "nothing_lost"])]
    from_mirror: Option<String>,
    /// Nothing was saved after the backup, so take writes at once; otherwise they wait until an
    /// admin runs `restart`, or every device has connected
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
    report(output, "Backed up", async {
        mark_if_new(&to).map_err(CommandFailure::system("create the backup's folder"))?;
        let destination = Embedded::open(&to)?;
        let copied = back_up_into(&destination, &to, &logs).await;
        destination.close().await;
        copied
    })
}

fn mark_if_new(backup: &Path) -> io::Result<()> {
    fs::create_dir_all(backup)?;
    if fs::read_dir(backup)?.all(|it| it.is_ok_and(|it| it.file_name() != "log.sqlite")) {
        File::create(backup.join(UNFINISHED))?;
        sync_names(backup)?;
    }
    Ok(())
}

async fn back_up_into(
    destination: &Embedded,
    folder: &Path,
    logs: &LogLocation,
) -> Result<Vec<(StoreId, Tip)>> {
    let unwritable = || CommandFailure::system("write to the backup's folder");
    // Beside the backup, where there is room for a copy of the log. A run that was killed has left its own.
    let scratch = folder.join("copy-of-the-source");
    unless_absent(fs::remove_dir_all(&scratch)).map_err(unwritable())?;
    let copied = copy_logs(logs, &scratch, destination).await;
    let tidied = unless_absent(fs::remove_dir_all(&scratch));
    let copied = copied?;
    destination.mark_as_a_copy()?;
    tidied
        .and(unless_absent(fs::remove_file(folder.join(UNFINISHED))))
        .and_then(|()| sync_names(folder))
        .map_err(unwritable())?;
    Ok(copied)
}

async fn copy_logs(
    logs: &LogLocation,
    scratch: &Path,
    destination: &Embedded,
) -> Result<Vec<(StoreId, Tip)>> {
    if let Some(data) = &logs.data {
        let source = Embedded::open_copy(data, scratch)?;
        let copied = copy(&source, logs.store, destination, false).await;
        source.close().await;
        return copied;
    }
    let cluster = Clustered::connect_checked(&logs.storage).await?;
    // Asked first, since a store is archived only once etcd has it.
    let archived = (cluster.archived_stores().await).map_err(TransferError::Source)?;
    let copied = copy(&cluster, logs.store, destination, false).await?;
    let listed: BTreeSet<_> = copied.iter().map(|(store, _)| store).collect();
    let deleted = (cluster.restrictions().await)
        .map_err(TransferError::Source)?
        .deleted();
    match archived
        .iter()
        .find(|it| !listed.contains(it) && !deleted.contains(it))
    {
        Some(store) if logs.store.is_none() => Err(CommandFailure::OnlyInArchive(*store)),
        _ => Ok(copied),
    }
}

fn unless_absent(removal: io::Result<()>) -> io::Result<()> {
    match removal {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}

fn sync_names(folder: &Path) -> io::Result<()> {
    if cfg!(unix) {
        File::open(folder)?.sync_all()?;
    }
    Ok(())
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
    let (from, logs, is_gated) = (arguments.from, arguments.logs, !arguments.nothing_lost);
    report(output, "Restored", async {
        if let Some(place) = &arguments.from_mirror {
            let mirror = from_mirror::open(place, logs.store).await?;
            return copy_to(&logs, async |to| from_mirror::restore(mirror, to).await).await;
        }
        let Some(from) = from else {
            let cluster = Clustered::connect_checked(&logs.storage).await?;
            let resumed = cluster.resume_from_archive().await;
            let resumed = resumed.map_err(TransferError::Destination)?;
            let mut outcome = Ok(());
            for (store, _) in resumed.iter().filter(|_| is_gated) {
                // What is wrong with one store must not leave the others open.
                outcome = outcome.and(mark_as_restored(*store, &cluster).await);
            }
            return Ok(outcome.map(|()| resumed)?);
        };
        let source = Embedded::open_existing(&from)?;
        let is_unfinished = (from.join(UNFINISHED).try_exists())
            .map_err(CommandFailure::system("read the backup's folder"))?;
        // The stores that it has whole may be all that the operator has left.
        let restored = copy_to(&logs, async |to| {
            copy(&source, logs.store, to, is_gated).await
        })
        .await?;
        if is_unfinished && logs.store.is_none() {
            return Err(CommandFailure::UnfinishedBackup(restored.len()));
        }
        Ok(restored)
    })
}

pub fn verify_mirror(VerifyMirror { place, store }: VerifyMirror, output: Output) -> Result<()> {
    report(output, "Verified", async {
        from_mirror::verify(from_mirror::open(&place, store).await?).await
    })
}

pub fn move_to_cluster(
    BackupArguments { from, storage }: BackupArguments,
    output: Output,
) -> Result<()> {
    report(output, "Moved", async {
        let source = Embedded::open_existing(&from)?;
        // It may be behind its mirror, from which another relay could go on serving.
        source.require_no_mirror()?;
        let cluster = Clustered::connect_as_destination(&storage).await?;
        let restrictions = (source.restrictions().await).map_err(TransferError::Source)?;
        for (store, restriction) in restrictions.all() {
            cluster.restrict(store, |it| *it = restriction).await?;
        }
        let moved = copy(&source, None, &cluster, false).await?;
        source.retire().await?;
        Ok(moved)
    })
}

async fn stores(source: &dyn Engine, only: Option<StoreId>) -> Result<Vec<StoreId>> {
    let mut all = source.stores().await.map_err(TransferError::Source)?;
    let restrictions = source.restrictions().await.map_err(TransferError::Source)?;
    all.retain(|store| !restrictions.of(*store).is_deleted);
    match only {
        Some(store) if all.contains(&store) => Ok(vec![store]),
        Some(store) => Err(CommandFailure::UnknownStore(store)),
        None => Ok(all),
    }
}

async fn copy(
    source: &dyn Engine,
    only: Option<StoreId>,
    destination: &dyn Engine,
    is_gated: bool,
) -> Result<Vec<(StoreId, Tip)>> {
    let mut outcomes = Vec::new();
    for store in stores(source, only).await? {
        let copied = match is_gated {
            true => circlestore_relay::restore(store, source, destination).await,
            false => transfer(store, source, destination).await,
        };
        // What is wrong with one store must not leave the others without a copy.
        match copied {
            Err(error @ (TransferError::Source(_) | TransferError::Destination(_))) => {
                return Err(error.into());
            }
            outcome => outcomes.push(outcome.map(|tip| (store, tip))),
        }
    }
    Ok(outcomes
        .into_iter()
        .collect::<std::result::Result<_, _>>()?)
}

/// Opens the logs that a restore goes to.
async fn copy_to<T>(
    logs: &LogLocation,
    copy: impl AsyncFnOnce(&dyn Engine) -> Result<T>,
) -> Result<T> {
    let Some(folder) = &logs.data else {
        return copy(&Clustered::connect_as_destination(&logs.storage).await?).await;
    };
    let destination = Embedded::open(folder)?;
    let copied = copy(&destination).await;
    destination.close().await;
    copied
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
