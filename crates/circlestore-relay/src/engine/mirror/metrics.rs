//! What a relay counts about its mirror.

use prometheus_client::metrics::{
    counter::Counter,
    gauge::Gauge,
    histogram::{Histogram, exponential_buckets},
};

/// The relay registers them, with what each means.
pub(crate) struct MirrorMetrics {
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
