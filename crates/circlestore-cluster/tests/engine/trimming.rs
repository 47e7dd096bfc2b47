//! Three relays that trim one store under load, while relays and leaders are killed.

#[path = "../../../circlestore-relay/tests/relay/device.rs"]
#[allow(dead_code, reason = "the relay's own tests use the rest")]
mod device;
#[path = "../../../circlestore-relay/tests/relay/soak.rs"]
mod soak;

use circlestore_cluster::{ClusteredRelay, Peering};
use circlestore_relay::Config;
use tokio::{runtime::Runtime, sync::oneshot};

use self::soak::Soak;
use crate::nodes::Nodes;

async fn relay(nodes: &Nodes) -> ClusteredRelay {
    let any_port = "127.0.0.1:0".parse().unwrap();
    let config = Config {
        limits: soak::limits(),
        ..Config::new(nodes.folder(), any_port)
    };
    let peering = Peering {
        peer_listen: any_port,
        ..Peering::default()
    };
    ClusteredRelay::start(config, &nodes.storage(), &peering)
        .await
        .unwrap()
}

fn announce(soak: &Soak, relays: &[ClusteredRelay]) {
    soak.relays
        .send_replace(relays.iter().map(|it| it.relay().local_addr()).collect());
}

async fn break_things(nodes: &Nodes, soak: &Soak, mut relays: [ClusteredRelay; 3]) {
    for (index, kind) in [None, Some("etcd"), Some("postgres")]
        .into_iter()
        .enumerate()
    {
        soak.progress().await;
        assert!(relays.iter().all(|it| it.relay().hub().alarms().is_empty()));
        relays[index] = relay(nodes).await;
        announce(soak, &relays);
        if let Some(kind) = kind {
            nodes.tell("kill", &[nodes.leader(kind)]);
        }
    }
    soak.progress().await;
    assert!(relays.iter().all(|it| it.relay().hub().alarms().is_empty()));
}

#[test]
fn readers_get_every_saved_write_while_relays_trim_and_nodes_are_killed() {
    let (nodes, runtime, soak) = (Nodes::start(), Runtime::new().unwrap(), Soak::default());
    let relays = [(); 3].map(|()| runtime.block_on(relay(&nodes)));
    announce(&soak, &relays);
    std::thread::scope(|scope| {
        let (_until_the_end, ended) = oneshot::channel::<()>();
        scope.spawn(|| runtime.block_on(soak.run(async { drop(ended.await) })));
        runtime.block_on(break_things(&nodes, &soak, relays));
    });
}
