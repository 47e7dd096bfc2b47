//! `stores`: an operator's view of the stores on a relay or a cluster, and their quotas, suspension and deletion.

use std::{cell::Cell, collections::BTreeMap, path::PathBuf, time::Duration};

use circlestore::Value;
use circlestore_cluster::{ClusterStorage, Clustered, Whereabouts};
use circlestore_protocol::StoreId;
use circlestore_relay::engine::{
    Engine, OperatedFolder, Restriction, Restrictions, StoreSize, Trimming,
};
use clap::ArgGroup;
use indicatif::DecimalBytes;
use serde_json::json;

use crate::{CommandFailure, Output, Result, table};

/// A change holds without PostgreSQL. If that is down, relays copy the change there later.
const COPY_WITHIN: Duration = Duration::from_secs(2);

/// A large store may live on every relay.
const RELAYS_NAMED: usize = 3;

#[derive(clap::Subcommand)]
pub enum StoresCommand {
    /// Every store, the largest first, with what it takes; in a cluster also its relays, and how many of its devices are connected
    List(Logs),
    /// Refuse a store's writes while it takes this much
    Quota {
        #[command(flatten)]
        store: OneStore,
        /// Such as 500MB or 20GiB, or `none`
        #[arg(value_parser = parse_quota)]
        size: Quota,
    },
    /// Refuse a store's writes; its devices still read, and keep what they write
    Suspend(OneStore),
    /// End a store's suspension, or let a deleted one be restored
    Reinstate(OneStore),
    /// Erase a suspended store for good, in the mirror too; its devices keep their rows
    Delete {
        #[command(flatten)]
        store: OneStore,
        /// Confirm that the store's log and checkpoints are no longer needed
        #[arg(long, required = true)]
        yes: bool,
    },
}

#[derive(clap::Args)]
#[command(group(ArgGroup::new("place").required(true).args(["data", "etcd"])))]
pub struct Logs {
    /// An embedded relay's folder; the relay may be running
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    #[command(flatten)]
    storage: ClusterStorage,
}

#[derive(clap::Args)]
pub struct OneStore {
    /// The store's id
    store: StoreId,
    #[command(flatten)]
    logs: Logs,
}

#[derive(Clone, Copy)]
pub struct Quota(Option<u64>);

fn parse_quota(text: &str) -> Result<Quota, String> {
    match text {
        "none" => Ok(Quota(None)),
        size => Ok(Quota(Some(size.parse::<bytesize::ByteSize>()?.as_u64()))),
    }
}

pub fn run(command: StoresCommand, output: Output) -> Result<()> {
    let runtime =
        tokio::runtime::Runtime::new().map_err(CommandFailure::system("start threads"))?;
    let change = |store, change: &dyn Fn(&mut Restriction)| {
        let restriction = runtime.block_on(restrict(&store, change))?;
        if !restriction.is_deleted {
            std::thread::sleep(Restrictions::LEASE);
        }
        output.reply(
            to_json(store.store, restriction),
            format_args!(
                "The store is {}, and its quota is {}. Relays follow that within seconds.",
                state(restriction),
                quota(restriction)
            ),
        )
    };
    match command {
        StoresCommand::List(logs) => list(runtime.block_on(survey(&logs))?, output),
        StoresCommand::Quota { store, size } => change(store, &|it| it.quota_bytes = size.0),
        StoresCommand::Suspend(store) => change(store, &|it| it.is_suspended = true),
        StoresCommand::Reinstate(store) => change(store, &|it| {
            it.is_suspended = false;
            it.is_deleted = false;
        }),
        StoresCommand::Delete { store, .. } => change(store, &|it| it.is_deleted = true),
    }
}

type Survey = (
    BTreeMap<StoreId, StoreSize>,
    Restrictions,
    Option<Whereabouts>,
);

async fn survey(logs: &Logs) -> Result<Survey> {
    if let Some(data) = &logs.data {
        let folder = OperatedFolder::open(data)?;
        return Ok((folder.sizes(None)?, folder.restrictions()?, None));
    }
    let cluster = Clustered::connect_checked(&logs.storage).await?;
    let whereabouts = Some(cluster.whereabouts().await?);
    Ok((
        cluster.sizes().await?,
        cluster.restrictions().await?,
        whereabouts,
    ))
}

async fn restrict(
    &OneStore { store, ref logs }: &OneStore,
    change: &dyn Fn(&mut Restriction),
) -> Result<Restriction> {
    // The check and the change are made together, since another operator may be at work.
    let refusal = Cell::new(None);
    let checked = |has_log: bool, restriction: &mut Restriction| {
        let mut changed = *restriction;
        change(&mut changed);
        let allowed = check(store, has_log, *restriction, changed);
        refusal.set(allowed.map(|()| *restriction = changed).err());
    };
    let restriction = if let Some(data) = &logs.data {
        let folder = OperatedFolder::open(data)?;
        let has_log = !folder.sizes(Some(store))?.is_empty();
        folder.restrict(store, |it| checked(has_log, it))?
    } else {
        let cluster = Clustered::connect_checked(&logs.storage).await?;
        let has_log = cluster.head(store).await? != Default::default()
            || cluster.trim_points(store, 0).await?.is_some();
        let restriction = cluster.restrict(store, |it| checked(has_log, it)).await?;
        let _ = tokio::time::timeout(COPY_WITHIN, cluster.copy_restrictions()).await;
        restriction
    };
    refusal.take().map_or(Ok(restriction), Err)
}

fn check(store: StoreId, has_log: bool, before: Restriction, after: Restriction) -> Result<()> {
    let problem = match (before.is_deleted, after.is_deleted) {
        (false, _) if !has_log => return Err(CommandFailure::UnknownStore(store)),
        (false, true) if !before.is_suspended => {
            "only a suspended store can be deleted; suspend it, and keep a copy with `backup --store`"
        }
        (true, false) if has_log => {
            "the store is still being erased; a relay must run until `stores list` no longer shows it"
        }
        _ => return Ok(()),
    };
    Err(CommandFailure::Usage(problem.into()))
}

fn list((sizes, restrictions, whereabouts): Survey, output: Output) -> Result<()> {
    let mut sizes = Vec::from_iter(sizes);
    sizes.sort_by_key(|(_, size)| std::cmp::Reverse(size.bytes()));
    let (mut objects, mut rows) = (Vec::new(), Vec::new());
    for (store, size) in sizes {
        let restriction = restrictions.of(store);
        let is_full = restriction.quota_bytes.is_some_and(|it| size.bytes() >= it);
        let mut object = to_json(store, restriction);
        object["full"] = is_full.into();
        object["records"] = size.records.into();
        object["log_bytes"] = size.log_bytes.into();
        object["checkpoint_bytes"] = size.checkpoint_bytes.into();
        let shown = match is_full && !restriction.is_suspended {
            true => "full",
            false => state(restriction),
        };
        let row = [
            store.to_string(),
            size.records.to_string(),
            DecimalBytes(size.log_bytes).to_string(),
            DecimalBytes(size.checkpoint_bytes).to_string(),
            quota(restriction),
            shown.into(),
        ];
        let mut placed = None;
        if let Some(whereabouts) = &whereabouts {
            let (homes, devices) = (whereabouts.homes(store), whereabouts.devices(store));
            let connected: usize = devices.values().sum();
            object["relays"] = json!(homes);
            object["devices"] = connected.into();
            object["devices_by_relay"] = json!(devices);
            let mut named = homes[..homes.len().min(RELAYS_NAMED)].join(" ");
            if homes.len() > RELAYS_NAMED {
                named += &format!(" and {} more", homes.len() - RELAYS_NAMED);
            }
            placed = Some([connected.to_string(), named]);
        }
        objects.push(object);
        rows.push((row, placed));
    }
    let Some(whereabouts) = whereabouts else {
        let columns = ["store", "records", "log", "checkpoints", "quota", "state"];
        let rows = Vec::from_iter(rows.into_iter().map(|(row, _)| row.map(Value::from)));
        return output.reply(json!({ "stores": objects }), table::of(columns, rows));
    };
    let silent = whereabouts.silent_relays();
    if !silent.is_empty() {
        eprintln!(
            "The devices on {} are not counted, since those relays did not answer.",
            silent.join(", ")
        );
    }
    let columns = [
        "store",
        "records",
        "log",
        "checkpoints",
        "quota",
        "state",
        "devices",
        "relays",
    ];
    let whole = |(row, placed): ([String; 6], Option<[String; 2]>)| {
        let mut cells = row.into_iter().chain(placed.unwrap_or_default());
        columns.map(|_| Value::from(cells.next().unwrap_or_default()))
    };
    let rows = Vec::from_iter(rows.into_iter().map(whole));
    output.reply(
        json!({ "stores": objects, "silent_relays": silent }),
        table::of(columns, rows),
    )
}

fn to_json(store: StoreId, restriction: Restriction) -> serde_json::Value {
    json!({
        "store": store.to_string(),
        "suspended": restriction.is_suspended,
        "deleted": restriction.is_deleted,
        "quota_bytes": restriction.quota_bytes,
    })
}

fn state(restriction: Restriction) -> &'static str {
    match restriction.is_suspended {
        true if restriction.is_deleted => "deleted",
        true => "suspended",
        false => "active",
    }
}

fn quota(restriction: Restriction) -> String {
    (restriction.quota_bytes).map_or("none".into(), |it| DecimalBytes(it).to_string())
}
