//! A cluster whose etcd and PostgreSQL hold what an earlier version wrote.

use std::{net::SocketAddr, process::Command, time::Duration};

use circlestore_cluster::{Clustered, ClusteredRelay, Peering};
use circlestore_protocol::{Chunk, Position, codec::encode};
use circlestore_relay::{
    Config,
    engine::{self, Chunks, Embedded, Engine, Upload},
    transfer,
};
use data_encoding::HEXLOWER;
use etcd_client::{Client, GetOptions};

use crate::{
    fixtures::{WRITES, backup, fixtures},
    log::{Log, STORE},
    nodes::Nodes,
    outages::etcd,
};

const MARK: &str = "/circlestore/format";

/// A value as a relay puts it in etcd.
fn packed(value: &impl serde::Serialize) -> Vec<u8> {
    let bytes = encode(value);
    [&bytes, &blake3::hash(&bytes).as_bytes()[..8]].concat()
}

async fn load(nodes: &Nodes, version: i64) -> Client {
    let mut client = etcd(&nodes.storage()).await;
    for line in std::fs::read_to_string(fixtures(version).join("etcd.txt"))
        .unwrap()
        .lines()
    {
        let (key, value) = line.split_once(' ').unwrap();
        client
            .put(key, HEXLOWER.decode(value.as_bytes()).unwrap(), None)
            .await
            .unwrap();
    }
    let dump = Command::new("zcat")
        .arg(fixtures(version).join("archive.sql.gz"))
        .output();
    let script = nodes.folder().join("archive.sql");
    std::fs::write(&script, dump.unwrap().stdout).unwrap();
    let arguments = ["-v", "ON_ERROR_STOP=1", "-f", script.to_str().unwrap()];
    nodes.run_client("psql", &nodes.leader("postgres"), &arguments);
    client
}

pub async fn relay(nodes: &Nodes, convert_after: Duration) -> ClusteredRelay {
    let config = Config::new("unused", SocketAddr::from(([127, 0, 0, 1], 0)));
    let peering = Peering {
        convert_after,
        ..Peering::default()
    };
    ClusteredRelay::start(config, &nodes.storage(), &peering)
        .await
        .unwrap()
}

async fn marks(nodes: &Nodes, client: &mut Client) -> (i64, String) {
    let mark = client.get(MARK, None).await.unwrap();
    let in_etcd = (5..=engine::MARK).find(|format| mark.kvs()[0].value() == packed(format));
    (
        in_etcd.unwrap(),
        nodes.sql(&nodes.leader("postgres"), "TABLE format"),
    )
}

async fn await_conversion(nodes: &Nodes, client: &mut Client) {
    let converted = async {
        while marks(nodes, client).await != (engine::MARK, engine::MARK.to_string()) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), converted)
        .await
        .unwrap();
}

/// Appends a batch of three, and returns whether etcd holds it in the form of format 6.
async fn append(nodes: &Nodes, client: &mut Client, log: &mut Log) -> bool {
    let engine = Clustered::connect_checked(&nodes.storage()).await.unwrap();
    engine
        .append(STORE, [(); 3].map(|()| log.write(10)).concat())
        .await
        .unwrap();
    let count = log.count_after(&engine, 0).await.unwrap();
    assert_eq!(Position(count as u64), log.tip.position);
    let all = Some(GetOptions::new().with_prefix());
    let batches = client
        .get(format!("/circlestore/batch/{STORE}/"), all)
        .await
        .unwrap();
    batches.kvs().last().unwrap().value()[0] == 0
}

#[tokio::test]
async fn nothing_that_an_earlier_relay_must_read_is_changed_before_the_conversion() {
    use engine::Trimming;
    let nodes = Nodes::start();
    load(&nodes, 5).await;
    let engine = Clustered::connect_checked(&nodes.storage()).await.unwrap();
    let editions = || nodes.sql(&nodes.leader("postgres"), "TABLE editions");
    let (before, state) = (editions(), bytes::Bytes::from("state"));
    assert!(
        engine
            .keep_snapshot(STORE, Position(1), state.clone())
            .await
            .is_err()
    );
    assert!(
        engine
            .raise_trim_points(STORE, 0, state.clone(), Some(state))
            .await
            .is_err()
    );
    assert_eq!(editions(), before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_keeps_the_old_format_while_an_old_relay_holds_a_lease_and_then_converts() {
    let nodes = Nodes::start();
    let (mut client, mut log) = (load(&nodes, 5).await, Log::default());
    (0..2 * WRITES).for_each(|_| drop(log.write(10)));

    // A lease as version 5 writes it: it reads format 5, is settled, and has nothing to add.
    let (lease, mut renewing) = (packed(&(5i64, 2u8, 0u8, 0u8)), client.clone());
    let mut renew = async move || {
        renewing
            .put("/circlestore/relay/old:1", lease.clone(), None)
            .await
            .map(drop)
    };
    renew().await.unwrap();
    let old_relay = async {
        loop {
            let _ = renew().await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let watched = async {
        let relay = relay(&nodes, Duration::from_secs(2)).await;
        tokio::time::sleep(Duration::from_secs(6)).await;
        relay
    };
    let relay = tokio::select! { () = old_relay => unreachable!(), relay = watched => relay };
    drop(relay);
    assert_eq!(marks(&nodes, &mut client).await, (5, "5".into()));
    assert!(!append(&nodes, &mut client, &mut log).await);

    let relay = self::relay(&nodes, Duration::ZERO).await;
    await_conversion(&nodes, &mut client).await;
    assert!(append(&nodes, &mut client, &mut log).await);

    // A copy checks every record and chunk of the real store, and must end as its backup does.
    let engine = Clustered::connect_checked(&nodes.storage()).await.unwrap();
    let (source, copy) = (
        backup(5, nodes.folder()),
        Embedded::open(&nodes.folder().join("copy")).unwrap(),
    );
    let store = source.stores().await.unwrap()[0];
    let end = transfer(store, &engine, &copy).await.unwrap();
    assert_eq!(end, source.head(store).await.unwrap());
    let size = format!("SELECT records FROM sizes WHERE store = '{store}'");
    assert_eq!(
        nodes.sql(&nodes.leader("postgres"), &size),
        end.position.to_string()
    );

    // Newer relays move on without this one.
    client
        .put(MARK, packed(&(engine::MARK + 1)), None)
        .await
        .unwrap();
    let refusal = tokio::time::timeout(Duration::from_secs(120), relay.refusal());
    assert_eq!(refusal.await.unwrap().name(), "UnknownFormat");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_version_6_is_converted_and_still_holds_its_logs() {
    convert_a_cluster_of(6).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_version_7_is_converted_and_still_holds_its_logs() {
    convert_a_cluster_of(7).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_version_8_is_converted_and_still_holds_its_logs() {
    convert_a_cluster_of(8).await;
}

async fn convert_a_cluster_of(version: i64) {
    let nodes = Nodes::start();
    let (mut client, mut log) = (load(&nodes, version).await, Log::default());
    (0..2 * WRITES).for_each(|_| drop(log.write(10)));
    let _relay = relay(&nodes, Duration::ZERO).await;
    await_conversion(&nodes, &mut client).await;
    assert!(append(&nodes, &mut client, &mut log).await);

    let engine = Clustered::connect_checked(&nodes.storage()).await.unwrap();
    let source = backup(version, nodes.folder());
    let copy = Embedded::open(&nodes.folder().join("copy")).unwrap();
    let store = source.stores().await.unwrap()[0];
    let end = transfer(store, &engine, &copy).await.unwrap();
    assert_eq!(end, source.head(store).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_conversion_that_was_cut_short_between_its_two_steps_is_finished_by_the_next_relay() {
    let nodes = Nodes::start();
    let (mut client, mut log) = (load(&nodes, 5).await, Log::default());
    (0..2 * WRITES).for_each(|_| drop(log.write(10)));
    client.put(MARK, packed(&engine::MARK), None).await.unwrap();
    assert!(append(&nodes, &mut client, &mut log).await);
    let _relay = relay(&nodes, Duration::MAX).await;
    await_conversion(&nodes, &mut client).await;
    assert!(append(&nodes, &mut client, &mut log).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_takes_a_store_only_once_it_has_this_versions_mark() {
    let nodes = Nodes::start();
    let (mut client, storage) = (load(&nodes, 5).await, nodes.storage());
    let refused = Some("UnknownFormat");
    for (mark, refusal) in [
        (5, refused),
        (6, refused),
        (603, refused),
        (700, refused),
        (800, refused),
        (engine::MARK, None),
    ] {
        client.put(MARK, packed(&mark), None).await.unwrap();
        let outcome = Clustered::connect_as_destination(&storage).await;
        assert_eq!(outcome.err().map(|it| it.name()), refusal, "{mark}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_cluster_has_both_marks_before_it_takes_a_store() {
    let nodes = Nodes::start();
    let (mut client, storage) = (etcd(&nodes.storage()).await, nodes.storage());
    let connect = || Clustered::connect_as_destination(&storage);
    connect().await.unwrap();
    let both = (engine::MARK, engine::MARK.to_string());
    assert_eq!(marks(&nodes, &mut client).await, both);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_whose_mark_cannot_be_read_takes_no_store() {
    let nodes = Nodes::start();
    let storage = nodes.storage();
    nodes.tell("kill", &nodes.each("etcd", "name"));
    let outcome = Clustered::connect_as_destination(&storage).await;
    assert_eq!(outcome.err().map(|it| it.name()), Some("CopyFailed"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_from_before_version_5_was_stable_is_refused() {
    let nodes = Nodes::start();
    load(&nodes, 5).await;
    let first = include_str!("../../../../compatibility/before-version-5/first-record.txt");
    let (store, record) = first.trim().split_once(' ').unwrap();
    let replace = format!(
        "DELETE FROM records; INSERT INTO records VALUES ('\\x{store}', 1, 0, '\\x{record}')"
    );
    nodes.sql(&nodes.leader("postgres"), &replace);
    // Any node may be asked, and a standby shows that a moment later.
    let storage = nodes.storage();
    let refusal = async {
        loop {
            match circlestore_cluster::Clustered::connect_checked(&storage).await {
                Ok(_) => tokio::time::sleep(Duration::from_millis(100)).await,
                Err(refusal) => break refusal.name(),
            }
        }
    };
    let refusal = tokio::time::timeout(Duration::from_secs(120), refusal);
    assert_eq!(refusal.await, Ok("UnknownFormat"));
}

/// Format 7 kept no identity in etcd, and went on with a new storage when the old one was lost.
#[tokio::test]
async fn a_storage_for_files_is_kept_although_most_rows_name_an_earlier_one() {
    let nodes = Nodes::start();
    let (mut storage, folder) = (nodes.storage(), nodes.folder().join("objects"));
    storage.files = Some(folder.display().to_string());
    let upload = |byte| Upload {
        publisher: Default::default(),
        chunk: Chunk::of(&[byte; 2000]),
        at_ms: 0,
        held_for: 1 << 62,
    };
    let earlier = Clustered::connect(&storage).await.unwrap();
    let put = async |engine: &Clustered, byte| {
        let put = engine.put_chunk(STORE, upload(byte), vec![byte; 2000].into());
        put.await.unwrap();
    };
    put(&earlier, 1).await;
    put(&earlier, 2).await;
    std::fs::remove_dir_all(folder.join("files")).unwrap();
    let rename = "UPDATE chunks SET bytes = 'the lost storage'";
    nodes.sql(&nodes.leader("postgres"), rename);
    put(&earlier, 3).await;
    let mut client = etcd(&storage).await;
    client.delete("/circlestore/files", None).await.unwrap();

    let upgraded = Clustered::connect(&storage).await.unwrap();
    put(&upgraded, 4).await;
    for byte in 1..=4 {
        let found = upgraded.chunk(STORE, Default::default(), upload(byte).chunk.hash);
        assert_eq!(found.await.unwrap().is_some(), byte > 2);
    }
}
