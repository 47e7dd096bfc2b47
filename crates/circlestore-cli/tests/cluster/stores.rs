//! Many stores on one cluster.

use std::thread;

use crate::{
    SCHEMA,
    cluster::Cluster,
    rig::{Device, Site, assert_agree, eventually, hosting},
};

#[test]
fn a_suspended_or_full_stores_writes_stay_pending_on_every_relay() {
    let mut cluster = Cluster::start(&[]);
    let logs = cluster.nodes.flags(&cluster.nodes.each("etcd", "url"));
    hosting::suspend_and_fill_a_store(&cluster.urls().join(","), &logs, || {
        (cluster.members.iter_mut()).for_each(|member| member.relay.kill());
        cluster.heal();
    });
}

/// Each writes to its own store, all at once.
fn write_together(devices: &[Device], id: &str) {
    thread::scope(|scope| {
        for device in devices {
            device.write(&format!("INSERT INTO item VALUES ('{id}', random())"));
        }
        devices
            .iter()
            .for_each(|device| drop(scope.spawn(|| device.sync())));
    });
}

#[test]
fn many_stores_outlive_their_sequencer_and_are_read_back_from_the_archive() {
    let mut cluster = Cluster::start(&["--etcd-retention-ms=0"]);
    let (urls, sites) = (cluster.urls().join(","), [(); 12].map(|()| Site::new()));
    let founders = sites.each_ref().map(|site| site.store(&urls, SCHEMA));
    write_together(&founders, "before");
    cluster.members[0].relay.kill();
    write_together(&founders, "after");
    let positions = founders
        .iter()
        .map(|it| it.status()["position"].as_u64().unwrap());
    let saved: u64 = positions.sum();
    eventually("the archive has every record", || {
        let primary = cluster.nodes.leader("postgres");
        let archived = cluster.nodes.sql(&primary, "SELECT count(*) FROM records");
        archived.parse().is_ok_and(|it: u64| it >= saved)
    });

    (cluster.members[1..].iter_mut()).for_each(|member| member.relay.kill());
    cluster.heal();
    for ada in &founders {
        let bo = ada.invite("bo");
        assert_agree(&[ada, &bo]);
        assert_eq!(bo.count("item"), 2);
    }
}

#[test]
fn a_sequencer_that_cannot_open_its_store_leaves_it_to_a_relay_that_has() {
    let mut cluster = Cluster::start(&[]);
    let ada = cluster.site.store(&cluster.urls().join(","), SCHEMA);
    let sequencer = cluster.sequencer();
    ada.ok(&["relays", &cluster.urls()[(sequencer + 1) % 3]]);
    ada.sync();
    // With the tail trimmed and no archive, a relay that starts afresh cannot read the store.
    let storage = circlestore_cluster::ClusterStorage {
        etcd_retention_ms: 0,
        ..cluster.nodes.storage()
    };
    let store = ada.field(&["status"], "store").parse().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let engine = circlestore_cluster::Clustered::connect(&storage)
            .await
            .unwrap();
        engine.archive(store).await.unwrap();
    });
    cluster
        .nodes
        .tell("kill", &cluster.nodes.each("postgres", "name"));
    cluster.members[sequencer].relay.stop();
    cluster.members[sequencer].relay.start();
    eventually("it is preferred again", || {
        cluster.members[sequencer].metric("cluster_settled_relays") == 3
    });

    let write = ada.write("INSERT INTO item VALUES ('late', 1)");
    eventually("the write is saved", || ada.run(&["sync"]).status.success());
    assert_eq!(ada.outcome(&write), "applied");
}
