//! Real etcd and PostgreSQL nodes, as `./run cluster` starts them.

#![allow(dead_code, reason = "each suite uses a part of this")]

use std::{
    path::{Path, PathBuf},
    process::Command,
    sync::{Condvar, Mutex},
    time::{Duration, Instant},
};

use circlestore_cluster::ClusterStorage;
use serde_json::Value;
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(180);

static CLUSTERS: Mutex<usize> = Mutex::new(0);
static CLUSTER_ENDED: Condvar = Condvar::new();

/// The right to run a cluster. A test program runs one at a time for every eight cores.
struct Turn;

impl Turn {
    fn take() -> Self {
        let most = std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(8));
        *CLUSTER_ENDED
            .wait_while(CLUSTERS.lock().unwrap(), |running| *running >= most)
            .unwrap() += 1;
        Self
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *CLUSTERS.lock().unwrap() -= 1;
        CLUSTER_ENDED.notify_one();
    }
}

pub struct Nodes {
    folder: TempDir,
    summary: Value,
    /// The program of its relays, if it has its own.
    relay: Option<PathBuf>,
    _turn: Turn,
}

impl Nodes {
    pub fn start() -> Self {
        Self::bring_up(None)
    }

    /// The whole cluster, as an operator gets it.
    pub fn start_with_relays(program: &Path) -> Self {
        Self::bring_up(Some(program.into()))
    }

    fn bring_up(relay: Option<PathBuf>) -> Self {
        let _turn = Turn::take();
        let mut nodes = Self {
            folder: tempfile::tempdir().unwrap(),
            summary: Value::Null,
            relay,
            _turn,
        };
        // Only this way in installs what is missing.
        nodes.summary =
            serde_json::from_str(&nodes.run(&checkout().join("run"), "up", nodes.up_flags()))
                .unwrap();
        nodes
    }

    /// Starts whatever is dead, and waits until all serve.
    pub fn up(&self) {
        self.tell("up", self.up_flags());
    }

    fn up_flags(&self) -> &'static [&'static str] {
        if self.relay.is_some() {
            &[]
        } else {
            &["--no-relays"]
        }
    }

    /// `kill`, `pause`, `resume`, `stop` or `start`.
    pub fn tell(&self, verb: &str, nodes: &[impl AsRef<str>]) -> String {
        self.run(&checkout().join(".tools/bin/circlestore-node"), verb, nodes)
    }

    /// Of `etcd` or `postgres`. None may show during an election, or while the machine is too busy
    /// to report in time.
    pub fn leader(&self, kind: &str) -> String {
        let started = Instant::now();
        loop {
            let status: Value = serde_json::from_str(&self.tell("status", &[] as &[&str])).unwrap();
            match status[kind]
                .as_array()
                .unwrap()
                .iter()
                .find(|node| node["leader"] == true)
            {
                Some(leader) => return text(&leader["name"]),
                None => assert!(
                    started.elapsed() < PATIENCE,
                    "no {kind} node leads: {status}"
                ),
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    /// One field of each of the `etcd` or `postgres` nodes, or of the `relays`.
    pub fn each(&self, kind: &str, field: &str) -> Vec<String> {
        self.summary[kind]
            .as_array()
            .unwrap()
            .iter()
            .map(|node| text(&node[field]))
            .collect()
    }

    pub fn storage(&self) -> ClusterStorage {
        let file = |name| Some(text(&self.summary[name]).into());
        let plain = ClusterStorage::new(
            self.each("etcd", "url"),
            text(&self.summary["postgres_url"]),
        );
        ClusterStorage {
            cluster_ca: file("ca"),
            cluster_cert: file("cert"),
            cluster_key: file("key"),
            ..plain
        }
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// The same as [`Self::storage`] on a command line, with etcd at these URLs.
    pub fn flags(&self, etcd: &[String]) -> Vec<String> {
        let named = [
            ("postgres", "postgres_url"),
            ("cluster-ca", "ca"),
            ("cluster-cert", "cert"),
            ("cluster-key", "key"),
        ];
        let flags = named.map(|(flag, field)| format!("--{flag}={}", text(&self.summary[field])));
        [&flags[..], &[format!("--etcd={}", etcd.join(","))]].concat()
    }

    /// Runs SQL as the superuser on one PostgreSQL node, and returns what `psql` prints.
    pub fn sql(&self, node: &str, sql: &str) -> String {
        self.run_client("psql", node, &["-Atc", sql])
    }

    /// The same for any of PostgreSQL's client programs.
    pub fn run_client(&self, program: &str, node: &str, arguments: &[&str]) -> String {
        let index = self
            .each("postgres", "name")
            .iter()
            .position(|name| name == node)
            .unwrap();
        let url = format!(
            "{}/circlestore?user=postgres&sslmode=require",
            self.each("postgres", "url")[index]
        );
        let mut client = Command::new(program);
        client
            .env("PGSSLCERT", text(&self.summary["cert"]))
            .env("PGSSLKEY", text(&self.summary["key"]));
        let output = client.arg(url).args(arguments).output().unwrap();
        assert!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        String::from_utf8_lossy(&output.stdout).trim().into()
    }

    /// Kills every node of a kind, and starts them again as a new cluster with empty disks.
    pub fn wipe(&self, kind: &str) {
        self.tell("kill", &self.each(kind, "name"));
        self.each(kind, "data")
            .iter()
            .for_each(|data| std::fs::remove_dir_all(data).unwrap());
        std::fs::write(self.folder().join(format!("run/{kind}.unfounded")), "").unwrap();
        self.up();
    }

    fn run(&self, program: &Path, verb: &str, rest: &[impl AsRef<str>]) -> String {
        let mut command = Command::new(program);
        command
            .args(["cluster", verb])
            .arg(self.folder())
            .args(rest.iter().map(AsRef::as_ref));
        let output = command
            .envs(self.relay.iter().map(|relay| ("CIRCLESTORE", relay)))
            .output()
            .unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.success() || std::thread::panicking(),
            "cluster {verb}: {complaint}"
        );
        String::from_utf8_lossy(&output.stdout)
            .lines()
            .last()
            .unwrap_or_default()
            .into()
    }
}

impl Drop for Nodes {
    fn drop(&mut self) {
        let kinds = ["relay", "postgres", "etcd"];
        self.tell(
            "kill",
            &kinds
                .map(|kind| [1, 2, 3].map(|number| format!("{kind}-{number}")))
                .concat(),
        );
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            eprintln!("The nodes' logs are in {}/logs", self.folder().display());
        }
    }
}

fn checkout() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn text(value: &Value) -> String {
    value.as_str().unwrap().into()
}
