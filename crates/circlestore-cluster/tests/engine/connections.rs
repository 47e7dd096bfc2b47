//! However many relays there are, PostgreSQL has connections left.

use std::time::Duration;

use circlestore_protocol::StoreId;
use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{nodes::Nodes, upgrades::relay};

/// Of the 200 that a node allows.
const RELAYS_SHARE: usize = 160;
const PATIENCE: Duration = Duration::from_secs(180);

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn forty_busy_relays_keep_to_their_share_of_connections() {
    let nodes = Nodes::start();
    let relays = join_all((0..40).map(|_| relay(&nodes, Duration::ZERO))).await;
    let hubs = || relays.iter().map(|it| it.relay().hub());
    let are_ready = join_all(hubs().map(async |hub| {
        while !hub.is_ready().await {
            sleep(Duration::from_millis(100)).await;
        }
    }));
    timeout(PATIENCE, are_ready).await.unwrap();

    // Each opening reads the archive.
    let openings = hubs().flat_map(|hub| (1..=24).map(|it| hub.local_sequencer(StoreId([it; 16]))));
    let opened = join_all(openings).await;
    assert!(opened.iter().any(Result::is_ok));

    for node in nodes.each("postgres", "name") {
        let count =
            "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'circlestore relay'";
        let connections: usize = nodes.sql(&node, count).parse().unwrap();
        assert!(connections <= RELAYS_SHARE, "{node} has {connections}");
    }
}
