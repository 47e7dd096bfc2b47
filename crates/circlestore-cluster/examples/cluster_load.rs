//! Loads a cluster on this machine with devices that have keys and sockets but no rows, spread over
//! its relays.
//!
//! ```sh
//! ./run cluster up DIR | cargo run --release -p circlestore-cluster --example cluster_load -- DEVICES WRITES_A_SECOND
//! ```

#[path = "../../circlestore-relay/examples/load/fleet.rs"]
mod fleet;
#[path = "../../circlestore-relay/examples/load/traffic.rs"]
mod traffic;

use std::{sync::Arc, time::Duration};

use circlestore_cluster::{ClusterStorage, Clustered};
use circlestore_relay::{testing::Memory, transfer};
use futures_util::future::join_all;
use serde_json::Value;

#[tokio::main(worker_threads = 6)]
async fn main() {
    let number = |index| {
        std::env::args()
            .nth(index)
            .and_then(|text| text.parse().ok())
            .expect("two numbers")
    };
    let (devices, rate) = (number(1), number(2));
    let summary: Value =
        serde_json::from_reader(std::io::stdin()).expect("the line that `cluster up` prints");
    let text = |value: &Value| value.as_str().unwrap().to_owned();
    let urls = |kind: &str| {
        summary[kind]
            .as_array()
            .unwrap()
            .iter()
            .map(|node| text(&node["url"]))
            .collect()
    };
    let [cluster_ca, cluster_cert, cluster_key] =
        ["ca", "cert", "key"].map(|file| Some(text(&summary[file]).into()));
    let plain = ClusterStorage::new(urls("etcd"), text(&summary["postgres_url"]));
    let cluster = Clustered::connect(&ClusterStorage {
        cluster_ca,
        cluster_cert,
        cluster_key,
        ..plain
    })
    .await
    .unwrap();

    let memory = Memory::default();
    let (fleet, members) = fleet::Fleet::build(memory.clone(), devices);
    let mark = transfer(fleet.rosters.id(), &memory, &cluster)
        .await
        .unwrap()
        .mark();
    let (fleet, relays): (_, Vec<String>) = (Arc::new(fleet), urls("relays"));
    let connect = |(member, url): (_, &String)| {
        traffic::connect(url.replace("ws://", ""), fleet.clone(), member, mark)
    };
    let sockets = join_all(members.into_iter().zip(relays.iter().cycle()).map(connect)).await;
    // The relays agree on a sequencer once each has opened the store.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let load = traffic::Load::at(rate);
    println!("{} writes due", load.writes());
    traffic::write(sockets, fleet, load).await;
}
