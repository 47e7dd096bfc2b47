//! What a relay counts about its mirror.

use prometheus_client::metrics::{
    counter::Counter,
    gauge::Gauge,
    histogram::{Histogram, exponential_buckets},
};

use crate::Hub;

pub(super) struct MirrorMetrics {
    pub put_seconds: Histogram,
    pub failures: Counter,
    pub copies: Counter,
    pub failed_compactions: Counter,
    pub copy_bytes: Gauge,
    pub growth_bytes: Gauge,
}

impl Default for MirrorMetrics {
    fn default() -> Self {
        let (failures, copies, failed_compactions, copy_bytes, growth_bytes) = Default::default();
        Self {
            put_seconds: Histogram::new(exponential_buckets(0.000_5, 2.0, 16)),
            failures,
            copies,
            failed_compactions,
            copy_bytes,
            growth_bytes,
        }
    }
}

impl MirrorMetrics {
    pub fn register(&self, hub: &Hub) {
        let help = "Time to store a batch in the mirror";
        hub.register_metric("mirror_put_seconds", help, self.put_seconds.clone());
        let help =
            "Failed tries to store or apply a batch, or to check that the mirror is this relay's";
        hub.register_metric("mirror_failures", help, self.failures.clone());
        let help = "Full copies that were stored in the mirror";
        hub.register_metric("mirror_copies", help, self.copies.clone());
        let help = "Failed tries to replace old batches with a pack or a full copy";
        hub.register_metric(
            "mirror_failed_compactions",
            help,
            self.failed_compactions.clone(),
        );
        let help = "The size of the mirror's full copy";
        hub.register_metric("mirror_copy_bytes", help, self.copy_bytes.clone());
        let help = "The batches since that copy, and the chunks that they delete";
        hub.register_metric("mirror_growth_bytes", help, self.growth_bytes.clone());
    }
}
