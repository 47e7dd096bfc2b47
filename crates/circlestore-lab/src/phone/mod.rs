//! What a phone pays to be current: time, bytes, flash writes, processor time, memory and wake-ups.
//!
//! [`store`] builds a store once, with phones that were closed at different times. Each of the
//! [`cases`] then copies one phone's folder and opens it in a process of its own, the [`app`]. The
//! folder is encrypted, and the app reaches the relay by TLS over a shaped [`link`]. Afterwards its
//! rows are compared with the [`reference`](mod@reference), which is plain SQLite.

pub mod app;
mod authors;
mod cases;
mod figures;
mod files;
mod first_joiner;
mod link;
mod plan;
mod reference;
pub mod storage;
mod store;

use std::{os::unix::process::CommandExt, path::PathBuf, process::Command, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;

pub use self::plan::Sizes;
use self::{
    cases::{Case, Cases},
    link::Link,
    plan::Plan,
    store::Store,
};
use crate::workload;

/// Far longer than any step takes. It turns a hang into an error.
const PATIENCE: Option<Duration> = Some(Duration::from_secs(3600));

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(default_value = "workloads/peak.toml")]
    workload: PathBuf,
    #[command(flatten)]
    overrides: workload::Overrides,
    /// Runs only these cases
    #[arg(long, value_name = "CASE,...", value_delimiter = ',')]
    cases: Vec<Case>,
    /// Keeps the built store there, and uses it again if it is there already. Delete it after a
    /// change to a format
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// Where to keep the copies that the cases work on; it should be on a real disk
    #[arg(long, value_name = "DIR", default_value = ".")]
    scratch: PathBuf,
    /// Starts each timed app under this command, as in "perf record -g -o /tmp/app.perf"
    #[arg(long, value_name = "COMMAND")]
    under: Option<String>,
    /// Prints one JSON object
    #[arg(long)]
    json: bool,
    /// Set once the command has started itself again in a network namespace of its own.
    #[arg(long, hide = true)]
    in_namespace: bool,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    if !arguments.in_namespace {
        return start_again_in_namespace();
    }
    let plan = Plan::new(&workload::resolve(
        &arguments.workload,
        &arguments.overrides,
    )?)?;
    let chosen = choose(&arguments.cases, &plan)?;
    let link = Link::start(plan.settings.seed)?;
    let scratch = tempfile::Builder::new()
        .prefix(".lab-")
        .tempdir_in(&arguments.scratch)?;
    let own_folder = scratch.path().join("store");
    let folder = arguments.keep.as_ref().unwrap_or(&own_folder);
    let needs_store = chosen.iter().any(|case| *case != Case::FirstJoiner);
    let store = needs_store.then(|| Store::open_or_build(folder, &plan));

    let conditions = figures::PhoneConditions::now(&plan)?;
    let (mut rows, under) = (Vec::new(), arguments.under.as_deref());
    if let Some(store) = store.transpose()? {
        rows = Cases::new(&store, &link, scratch.path(), under)?.run(&chosen)?;
    }
    if chosen.contains(&Case::FirstJoiner) {
        let joiners = first_joiner::run(&plan, &link, scratch.path(), under);
        rows.extend(joiners.context("in the case FirstJoiner")?);
    }
    if arguments.json {
        let report = serde_json::json!({ "conditions": conditions, "cases": rows });
        println!("{report}");
    } else {
        println!("{conditions}\n\n{}", figures::table(&rows));
    }
    Ok(())
}

/// The cases that were named, or else all that the store's history allows.
fn choose(named: &[Case], plan: &Plan) -> Result<Vec<Case>> {
    let is_possible = |case: &Case| !(plan.settings.phone.one_night && case.needs_days());
    ensure!(
        named.iter().all(is_possible),
        "with `phone.one_night`, no phone is 70 hours behind"
    );
    let cases = if named.is_empty() {
        Case::value_variants()
    } else {
        named
    };
    Ok(cases.iter().copied().filter(is_possible).collect())
}

/// In a namespace of its own the link disturbs nothing else on the machine, and ends with the run.
fn start_again_in_namespace() -> Result<()> {
    let mut command = Command::new("unshare");
    command.arg("--net");
    if !nix::unistd::geteuid().is_root() {
        eprintln!("The shaped link needs root, or else user namespaces and an open /dev/net/tun.");
        command.arg("--map-root-user");
    }
    let error = command
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .arg("--in-namespace")
        .exec();
    Err(error).context("cannot run `unshare`, which is part of util-linux")
}
