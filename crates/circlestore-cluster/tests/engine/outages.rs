//! What the engine does when an answer is lost, a node is behind or down, or what is kept is wrong.

use std::{process::Command, time::Duration};

use circlestore_cluster::{ClusterStorage, Clustered};
use circlestore_protocol::Position;
use circlestore_relay::engine::{Engine, EngineError, Trimming};
use etcd_client::{Certificate, Client, ConnectOptions, GetOptions, Identity, TlsOptions};
use futures_util::StreamExt;

use crate::{
    log::{Log, STORE},
    nodes::Nodes,
};

/// Its archiver trims the tail at once.
async fn engine(storage: ClusterStorage) -> Clustered {
    Clustered::connect(&ClusterStorage {
        etcd_retention_ms: 0,
        ..storage
    })
    .await
    .unwrap()
}

pub async fn eventually<T>(attempt: impl AsyncFn() -> Result<T, EngineError>) -> T {
    for _ in 0..1800 {
        match attempt().await {
            Err(EngineError::Unavailable(_) | EngineError::Full) => {
                tokio::time::sleep(Duration::from_millis(100)).await
            }
            outcome => return outcome.unwrap(),
        }
    }
    panic!("it never worked")
}

pub async fn etcd(storage: &ClusterStorage) -> Client {
    let read =
        |path: &Option<_>| std::fs::read::<&std::path::PathBuf>(path.as_ref().unwrap()).unwrap();
    let identity = Identity::from_pem(read(&storage.cluster_cert), read(&storage.cluster_key));
    let tls = TlsOptions::new()
        .ca_certificate(Certificate::from_pem(read(&storage.cluster_ca)))
        .identity(identity);
    Client::connect(&storage.etcd, Some(ConnectOptions::new().with_tls(tls)))
        .await
        .unwrap()
}

/// Signals the process that replays WAL on a standby. Patroni would undo `pg_wal_replay_pause()`
/// within a second.
fn signal_replay(nodes: &Nodes, standby: &str, signal: &str) {
    let process = nodes.sql(
        standby,
        "SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'",
    );
    let kill = format!("kill -s {signal} {process}");
    assert!(
        Command::new("sh")
            .args(["-c", &kill])
            .status()
            .unwrap()
            .success()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_that_arrives_twice_succeeds_twice_and_a_deposed_sequencers_fails() {
    let nodes = Nodes::start();
    let (engine, mut log) = (engine(nodes.storage()).await, Log::default());
    let (deposed, batch) = (log.clone().write(11), log.write(10));
    engine.append(STORE, batch.clone()).await.unwrap();
    log.grow(&engine, 2).await;
    engine.append(STORE, batch).await.unwrap();
    assert!(matches!(
        engine.append(STORE, deposed).await,
        Err(EngineError::Conflict)
    ));
    assert_eq!(
        (
            engine.head(STORE).await.unwrap(),
            log.count_after(&engine, 0).await.unwrap()
        ),
        (log.tip, 3)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_that_is_behind_is_topped_up_from_the_tail_and_never_hides_a_gap() {
    let nodes = Nodes::start();
    let (names, urls, storage) = (
        nodes.each("postgres", "name"),
        nodes.each("postgres", "url"),
        nodes.storage(),
    );
    let index = names
        .iter()
        .position(|name| *name != nodes.leader("postgres"))
        .unwrap();
    let standby = &urls[index];
    let hosts = urls.join(",").replace("postgresql://", "");
    let postgres = storage
        .postgres
        .as_ref()
        .map(|url| url.replace(&hosts, standby.trim_start_matches("postgresql://")));
    let (whole, behind) = (
        engine(storage.clone()).await,
        engine(ClusterStorage {
            postgres,
            ..storage.clone()
        })
        .await,
    );
    let mut log = Log::default();
    log.grow(&whole, 5).await;
    whole.archive(STORE).await.unwrap();
    assert_eq!(
        eventually(async || log.count_after(&behind, 0).await).await,
        5
    );

    signal_replay(&nodes, &names[index], "STOP");
    log.grow(&whole, 5).await;
    assert_eq!(log.count_after(&behind, 0).await.unwrap(), 10);
    whole.archive(STORE).await.unwrap();
    log.grow(&whole, 5).await;
    assert!(matches!(
        log.count_after(&behind, 0).await,
        Err(EngineError::Unavailable(_))
    ));
    assert!(matches!(
        behind.follow(STORE, Position(5)).next().await,
        Some(Err(EngineError::Unavailable(_)))
    ));
    assert_eq!(log.count_after(&behind, 10).await.unwrap(), 5);
    whole
        .raise_trim_points(STORE, 0, "trim_points".into(), None)
        .await
        .unwrap();
    assert!(matches!(
        behind.trim_points(STORE, 0).await,
        Err(EngineError::Unavailable(_))
    ));
    for _ in 0..10 {
        assert_eq!(
            log.count_after(&engine(storage.clone()).await, 0)
                .await
                .unwrap(),
            15,
            "whichever node is first"
        );
    }

    signal_replay(&nodes, &names[index], "CONT");
    assert_eq!(
        eventually(async || log.count_after(&behind, 0).await).await,
        15
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn the_tail_is_not_trimmed_while_the_archive_is_on_one_disk() {
    let nodes = Nodes::start();
    let (engine, mut log) = (engine(nodes.storage()).await, Log::default());
    log.grow(&engine, 1).await;
    engine.archive(STORE).await.unwrap();
    let primary = nodes.leader("postgres");
    let standbys: Vec<_> = nodes
        .each("postgres", "name")
        .into_iter()
        .filter(|name| *name != primary)
        .collect();
    nodes.tell("pause", &standbys);
    log.grow(&engine, 5).await;
    for _again in 0..2 {
        let archived = tokio::time::timeout(Duration::from_secs(2), engine.archive(STORE)).await;
        assert!(!matches!(archived, Ok(Ok(()))));
    }
    nodes.tell("kill", &[primary]);
    assert_eq!(log.count_after(&engine, 1).await.unwrap(), 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn with_the_archive_down_writes_go_on_to_the_limit_and_then_wait_for_it() {
    let nodes = Nodes::start();
    let (engine, mut log) = (
        engine(ClusterStorage {
            etcd_limit_bytes: 8 << 20,
            ..nodes.storage()
        })
        .await,
        Log::default(),
    );
    nodes.tell("kill", &nodes.each("postgres", "name"));
    assert_eq!(
        engine.snapshot(STORE).await.unwrap(),
        None,
        "a new store opens"
    );
    let (saved, waiting) = loop {
        let (saved, batch) = (log.clone(), log.write(500_000));
        match engine.append(STORE, batch.clone()).await {
            Err(EngineError::Full) => break (saved, batch),
            outcome => outcome.unwrap(),
        }
        assert!(log.tip.position.0 < 1000, "there is no limit");
    };
    assert!(saved.tip.position.0 >= 15);
    assert_eq!(
        saved.count_after(&engine, 0).await.unwrap() as u64,
        saved.tip.position.0
    );

    nodes.up();
    eventually(async || engine.archive(STORE).await).await;
    eventually(async || engine.append(STORE, waiting.clone()).await).await;
    assert_eq!(
        log.count_after(&engine, 0).await.unwrap() as u64,
        log.tip.position.0
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_that_finds_etcd_just_under_the_limit_waits_too_if_another_saw_it_reached() {
    let nodes = Nodes::start();
    let (witness, mut log) = (
        engine(ClusterStorage {
            etcd_limit_bytes: 8 << 20,
            ..nodes.storage()
        })
        .await,
        Log::default(),
    );
    let first = log.write(20);
    witness.append(STORE, first.clone()).await.unwrap();
    while witness.append(STORE, log.write(100_000)).await.is_ok() {}

    let bytes = etcd(&nodes.storage())
        .await
        .status()
        .await
        .unwrap()
        .raft_used_db_size() as u64;
    let other = engine(ClusterStorage {
        etcd_limit_bytes: bytes + bytes / 30,
        ..nodes.storage()
    })
    .await;
    // This batch adds nothing, whatever the answer.
    let waits = async {
        while !matches!(
            other.append(STORE, first.clone()).await,
            Err(EngineError::Full)
        ) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(180), waits)
        .await
        .expect("its writes go on");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_went_backwards_and_grew_again_is_stopped_and_never_archived() {
    let nodes = Nodes::start();
    let (engine, mut etcd, mut log) = (
        engine(nodes.storage()).await,
        etcd(&nodes.storage()).await,
        Log::default(),
    );
    log.grow(&engine, 1).await;
    let (key, mut fork) = (format!("/circlestore/head/{STORE}"), log.clone());
    let old_head = etcd.get(&*key, None).await.unwrap().kvs()[0]
        .value()
        .to_vec();
    log.grow(&engine, 1).await;
    engine.archive(STORE).await.unwrap();

    etcd.put(key, old_head, None).await.unwrap();
    engine
        .append(STORE, [fork.write(20), fork.write(20)].concat())
        .await
        .unwrap();
    assert!(matches!(
        engine.archive(STORE).await,
        Err(EngineError::Corrupt(_))
    ));
    assert!(matches!(
        engine.append(STORE, fork.write(20)).await,
        Err(EngineError::Corrupt(_))
    ));
    assert!(matches!(
        engine.head(STORE).await,
        Err(EngineError::Corrupt(_))
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_on_every_etcd_member_is_reported_and_not_served() {
    let nodes = Nodes::start();
    let (engine, mut etcd, mut log) = (
        engine(nodes.storage()).await,
        etcd(&nodes.storage()).await,
        Log::default(),
    );
    log.grow(&engine, 1).await;
    let mut batches = etcd
        .get("/circlestore/batch/", Some(GetOptions::new().with_prefix()))
        .await
        .unwrap();
    let (key, mut value) = batches.take_kvs().remove(0).into_key_value();
    value[60] ^= 1;
    etcd.put(key, value, None).await.unwrap();
    let outcome = log.count_after(&engine, 0).await;
    assert!(
        matches!(outcome, Err(EngineError::Corrupt(_))),
        "{outcome:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn stores_in_an_etcd_with_no_mark_of_their_format_are_neither_read_nor_added_to() {
    let (nodes, mut log) = (Nodes::start(), Log::default());
    log.grow(&engine(nodes.storage()).await, 1).await;
    Clustered::connect_checked(&nodes.storage()).await.unwrap();
    etcd(&nodes.storage())
        .await
        .delete("/circlestore/format", None)
        .await
        .unwrap();

    let refusal = Clustered::connect_checked(&nodes.storage())
        .await
        .err()
        .unwrap();
    assert_eq!(refusal.name(), "UnknownFormat");
    let unchecked = engine(nodes.storage()).await;
    assert!(
        unchecked.head(STORE).await.is_err()
            && unchecked.append(STORE, log.write(10)).await.is_err()
    );
}

#[tokio::test]
async fn the_archive_holds_no_snapshot_or_anchor_of_what_is_lost_with_etcd() {
    let (nodes, mut log) = (Nodes::start(), Log::default());
    let before = engine(nodes.storage()).await;
    log.grow(&before, 3).await;
    let state = bytes::Bytes::from_static(b"state");
    before
        .keep_snapshot(STORE, log.tip.position, state.clone())
        .await
        .unwrap();
    nodes.tell("kill", &nodes.each("postgres", "name"));
    nodes.wipe("etcd");
    let between = engine(nodes.storage()).await;
    assert_eq!(resume(&between).await, [(STORE, log.tip)]);

    log.grow(&between, 3).await;
    between
        .raise_trim_points(STORE, 0, state.clone(), Some(state.clone()))
        .await
        .unwrap();
    // As a relay of version 5 could leave it.
    between
        .keep_snapshot(STORE, Position(99), state)
        .await
        .unwrap();
    nodes.tell("kill", &nodes.each("postgres", "name"));
    nodes.wipe("etcd");
    let after = engine(nodes.storage()).await;
    assert_eq!(resume(&after).await, [(STORE, log.tip)]);
    assert_eq!(after.snapshot(STORE).await.unwrap(), None);
}

#[tokio::test]
async fn a_store_that_the_archive_has_lost_altogether_goes_on_from_etcd() {
    let (nodes, mut log) = (Nodes::start(), Log::default());
    let engine = engine(nodes.storage()).await;
    log.grow(&engine, 3).await;
    engine
        .raise_trim_points(STORE, 0, bytes::Bytes::new(), None)
        .await
        .unwrap();
    nodes.sql(
        &nodes.leader("postgres"),
        "TRUNCATE archived, editions, trim_points",
    );
    assert_eq!(resume(&engine).await, [(STORE, log.tip)]);
    assert_eq!(engine.trim_points(STORE, 0).await.unwrap(), None);
}

/// PostgreSQL may be electing a primary, since Patroni's keys were in etcd.
async fn resume(
    engine: &Clustered,
) -> Vec<(
    circlestore_protocol::StoreId,
    circlestore_relay::record::Tip,
)> {
    let began = std::time::Instant::now();
    loop {
        match engine.resume_from_archive().await {
            Ok(heads) => return heads,
            Err(error) => assert!(began.elapsed() < Duration::from_secs(180), "{error}"),
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}
