//! However many relays there are, PostgreSQL has connections left.

use std::{sync::Arc, time::Duration};

use circlestore_cluster::Clustered;
use circlestore_protocol::StoreId;
use circlestore_relay::engine::Engine;
use futures_util::future::join_all;
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{
    log::{Log, STORE},
    nodes::Nodes,
    upgrades::relay,
};

/// The relays' 160, of the 200 that a node allows, and the two of the test's own engine.
const MOST: usize = 162;
const PATIENCE: Duration = Duration::from_secs(180);

/// Every read waits for this lock, on each node, so the pools fill.
const COUNT_WHILE_READS_WAIT: &str = "LOCK archived; SELECT pg_sleep(8);
    SELECT count(*) FROM pg_stat_activity WHERE application_name = 'circlestore relay'";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn twenty_busy_relays_keep_to_their_share_of_connections() {
    let nodes = Arc::new(Nodes::start());
    let primary = nodes.leader("postgres");
    let relays = join_all((0..20).map(|_| relay(&nodes, Duration::ZERO))).await;
    let hubs = || relays.iter().map(|it| it.relay().hub());
    let are_serving = join_all(hubs().map(async |hub| {
        while hub.local_sequencer(StoreId([0; 16])).await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    }));
    timeout(PATIENCE, are_serving).await.unwrap();

    let engine = Clustered::connect(&nodes.storage()).await.unwrap();
    // Archiving makes the tables.
    Log::default().grow(&engine, 1).await;
    engine.archive(STORE).await.unwrap();
    let counting = spawn_blocking({
        let nodes = nodes.clone();
        move || nodes.sql(&primary, COUNT_WHILE_READS_WAIT)
    });
    // Each opening of a store that has a log reads the archive.
    while !counting.is_finished() {
        let stores = [(); 24].map(|()| StoreId(rand::random()));
        join_all(stores.map(|it| engine.append(it, Log::default().write(10)))).await;
        let openings = hubs().flat_map(|hub| stores.iter().map(|it| hub.local_sequencer(*it)));
        timeout(PATIENCE, join_all(openings)).await.unwrap();
    }
    let printed = counting.await.unwrap();
    let connections: usize = printed.lines().last().unwrap().parse().unwrap();
    assert!((1..=MOST).contains(&connections), "{connections}");
}
