//! What a relay counts about its cluster.

use circlestore_relay::Hub;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge, histogram::Histogram};

#[derive(Clone, Default)]
pub(crate) struct ClusterMetrics {
    pub relays: Gauge,
    pub settled_relays: Gauge,
    pub log_format: Gauge,
    pub sequencing: Gauge,
    pub cut_off: Gauge,
    pub is_pressed: Gauge,
    pub etcd_members: Gauge,
    pub etcd_bytes: Gauge,
    pub writes_wait: Gauge,
    pub archive_writable: Gauge,
    pub archive_readable: Gauge,
    pub unarchived: Gauge,
    pub sequencer_changes: Counter,
    pub resent: Counter,
    pub ended_watches: Counter,
    pub failed_archivings: Counter,
    pub mirror_down: Gauge,
    pub unfiled: Gauge,
    pub mirror_failures: Counter,
    pub mirror_lag: Lag,
}

#[derive(Clone)]
pub(crate) struct Lag(pub Histogram);

impl Default for Lag {
    fn default() -> Self {
        Self(Histogram::new([0.5, 0.75, 1.0, 2.0, 5.0, 15.0]))
    }
}

impl ClusterMetrics {
    pub fn register(&self, hub: &Hub) {
        let gauges = [
            ("relays", "Relays that hold a lease", &self.relays),
            (
                "settled_relays",
                "Relays that have held it for long enough to be preferred",
                &self.settled_relays,
            ),
            (
                "sequencing_stores",
                "Stores whose sequencer is this relay",
                &self.sequencing,
            ),
            (
                "cut_off_stores",
                "Stores whose sequencer is alive and out of this relay's reach",
                &self.cut_off,
            ),
            (
                "pressed",
                "1 while this relay sends devices away for want of processor or room",
                &self.is_pressed,
            ),
            (
                "etcd_members",
                "etcd members that answer this relay",
                &self.etcd_members,
            ),
            (
                "log_format",
                "The format in which the cluster writes its logs",
                &self.log_format,
            ),
            ("etcd_bytes", "Bytes in use in etcd", &self.etcd_bytes),
            (
                "writes_wait",
                "1 while etcd is over its limit",
                &self.writes_wait,
            ),
            (
                "archive_writable",
                "1 while the PostgreSQL primary answers this relay",
                &self.archive_writable,
            ),
            (
                "archive_readable",
                "1 while any PostgreSQL node answers this relay",
                &self.archive_readable,
            ),
            (
                "unarchived_entries",
                "Entries not yet archived, in the stores that this relay archives",
                &self.unarchived,
            ),
            (
                "mirror_down",
                "1 while this relay cannot use its --mirror",
                &self.mirror_down,
            ),
            (
                "mirror_unfiled_stores",
                "Stores that this relay has failed to file in the mirror",
                &self.unfiled,
            ),
        ];
        let counters = [
            (
                "sequencer_changes",
                "Times that a store's requests went to a new sequencer",
                &self.sequencer_changes,
            ),
            (
                "resent_requests",
                "Requests sent to a sequencer again",
                &self.resent,
            ),
            (
                "ended_watches",
                "Watches on etcd that were given up",
                &self.ended_watches,
            ),
            (
                "failed_archivings",
                "Rounds of archiving that failed",
                &self.failed_archivings,
            ),
            (
                "mirror_failures",
                "Failed tries to use the mirror",
                &self.mirror_failures,
            ),
        ];
        let help = "How long the oldest record of each put took to reach the mirror";
        hub.register_metric(
            "cluster_mirror_lag_seconds",
            help,
            self.mirror_lag.0.clone(),
        );
        for (name, help, gauge) in gauges {
            hub.register_metric(&format!("cluster_{name}"), help, gauge.clone());
        }
        for (name, help, counter) in counters {
            hub.register_metric(&format!("cluster_{name}"), help, counter.clone());
        }
    }
}
