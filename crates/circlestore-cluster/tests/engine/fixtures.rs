//! Captures what etcd and PostgreSQL hold, for later versions. See `compatibility/README.md`.

use std::{
    path::{Path, PathBuf},
    process::Command,
};

use circlestore_cluster::Clustered;
use circlestore_relay::{
    engine::{Embedded, Engine, FORMAT},
    transfer,
};
use data_encoding::HEXLOWER;
use etcd_client::GetOptions;

use crate::{
    log::{Log, STORE},
    nodes::Nodes,
    outages::etcd,
};

/// Of the unsigned log, so many writes are archived, and as many more are only in etcd.
pub const WRITES: usize = 5;

pub fn fixtures(version: i64) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../compatibility/version-{version}"))
}

/// Unpacks a version's backup into a folder, and opens it.
pub fn backup(version: i64, scratch: &Path) -> Embedded {
    let mut tar = Command::new("tar");
    tar.arg("-xzf")
        .arg(fixtures(version).join("folders.tar.gz"));
    assert!(
        tar.arg("-C")
            .arg(scratch)
            .arg("./backup")
            .status()
            .unwrap()
            .success()
    );
    Embedded::open_existing(&scratch.join("backup")).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it is run once for each release, and writes into the checkout"]
async fn capture() {
    let (nodes, mut log) = (Nodes::start(), Log::default());
    let engine = Clustered::connect(&nodes.storage()).await.unwrap();
    let source = backup(FORMAT, nodes.folder());
    let store = source.stores().await.unwrap()[0];
    transfer(store, &source, &engine).await.unwrap();
    log.grow(&engine, WRITES).await;
    engine.archive(STORE).await.unwrap();
    log.grow(&engine, WRITES).await;

    let all = Some(GetOptions::new().with_prefix());
    let kept = etcd(&nodes.storage()).await.get("/circlestore/", all).await;
    let line = |it: &etcd_client::KeyValue| {
        format!(
            "{} {}\n",
            it.key_str().unwrap(),
            HEXLOWER.encode(it.value())
        )
    };
    let lines: String = kept.unwrap().kvs().iter().map(line).collect();
    std::fs::write(fixtures(FORMAT).join("etcd.txt"), lines).unwrap();
    let dump = fixtures(FORMAT).join("archive.sql.gz");
    let arguments = ["--compress=9", "--file", dump.to_str().unwrap()];
    nodes.run_client("pg_dump", &nodes.leader("postgres"), &arguments);
}
