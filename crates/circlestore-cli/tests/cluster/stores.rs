//! Many stores on one cluster.

use crate::{cluster::Cluster, rig::hosting};

#[test]
fn a_suspended_or_full_stores_writes_stay_pending_on_every_relay() {
    let mut cluster = Cluster::start(&[]);
    let logs = cluster.nodes.flags(&cluster.nodes.each("etcd", "url"));
    hosting::suspend_and_fill_a_store(&cluster.urls().join(","), &logs, || {
        (cluster.members.iter_mut()).for_each(|member| member.relay.kill());
        cluster.heal();
    });
}
