//! The servers of a run: what they use, and killing a relay.

use std::{collections::BTreeMap, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde::Deserialize;
use tempfile::TempDir;

use crate::{relay_process::RelayProcess, usage};

pub enum Servers {
    Embedded {
        relay: RelayProcess,
        _folder: TempDir,
    },
    Cluster(Nodes),
}

/// The line that `./run cluster up` prints.
#[derive(Deserialize)]
pub struct Nodes {
    relays: Vec<Node>,
    etcd: Vec<Node>,
    postgres: Vec<Node>,
}

#[derive(Deserialize)]
struct Node {
    url: String,
    pid: u32,
}

impl Servers {
    pub fn new(cluster: Option<&Path>, scratch: &Path) -> Result<Self> {
        let Some(path) = cluster else {
            let _folder = tempfile::tempdir_in(scratch)?;
            let relay = RelayProcess::start(_folder.path(), &[])?;
            return Ok(Self::Embedded { relay, _folder });
        };
        let text = std::fs::read(path).context("cannot read --cluster")?;
        let nodes: Nodes = serde_json::from_slice(&text)
            .context("--cluster is not the line that `./run cluster up` prints")?;
        // A dead node has the id 0, and a signal to that would reach the lab's own process group.
        let is_running = |relay: &Node| i32::try_from(relay.pid).is_ok_and(|pid| pid > 1);
        ensure!(
            !nodes.relays.is_empty() && nodes.relays.iter().all(is_running),
            "the cluster's relays must all be running"
        );
        Ok(Self::Cluster(nodes))
    }

    pub fn urls(&self) -> Vec<String> {
        match self {
            Self::Embedded { relay, .. } => vec![relay.url.clone()],
            Self::Cluster(nodes) => nodes.relays.iter().map(|it| it.url.clone()).collect(),
        }
    }

    /// The processor time so far of each kind of process, the lab included.
    pub fn cpu_seconds(&self) -> BTreeMap<&'static str, f64> {
        self.totals(usage::cpu_seconds_with_ended_children)
    }

    pub fn resident_mb_of_relays(&self) -> f64 {
        self.totals(usage::resident_mb)["relays"]
    }

    /// A cluster's relay stays dead. An embedded one is started again at once.
    pub fn kill_a_relay(&mut self) -> Result<()> {
        match self {
            Self::Embedded { relay, .. } => relay.crash(Duration::ZERO),
            Self::Cluster(nodes) => {
                let victim = Pid::from_raw(nodes.relays.remove(0).pid as i32);
                Ok(kill(victim, Signal::SIGKILL)?)
            }
        }
    }

    fn totals(&self, read: fn(u32) -> Result<f64>) -> BTreeMap<&'static str, f64> {
        let total = |nodes: &[Node]| nodes.iter().map(|it| with_children(it.pid, read)).sum();
        let mut totals = BTreeMap::from([("lab", read(std::process::id()).unwrap_or(0.0))]);
        match self {
            Self::Embedded { relay, .. } => {
                totals.insert("relays", with_children(relay.pid(), read));
            }
            Self::Cluster(nodes) => totals.extend([
                ("relays", total(&nodes.relays)),
                ("etcd", total(&nodes.etcd)),
                ("postgres", total(&nodes.postgres)),
            ]),
        }
        totals
    }
}

/// A figure of a process and of all its living descendants.
fn with_children(pid: u32, read: fn(u32) -> Result<f64>) -> f64 {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task"));
    let children: String = (threads.into_iter().flatten().flatten())
        .filter_map(|thread| std::fs::read_to_string(thread.path().join("children")).ok())
        .collect();
    let children = children.split_whitespace().filter_map(|it| it.parse().ok());
    read(pid).unwrap_or(0.0) + children.map(|it| with_children(it, read)).sum::<f64>()
}
