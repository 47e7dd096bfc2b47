//! What a relay counts. Only the metric of throttled users can name a store or a user, and
//! none names a circle or a device.

use circlestore_protocol::{StoreFormat, Versions};
use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::{Metric, Registry},
};

use crate::limits::ThrottledUsers;

type ByReason = Family<[(&'static str, String); 1], Counter>;

pub(crate) struct Metrics {
    registry: parking_lot::Mutex<Registry>,
    pub connections: Gauge,
    pub connection_limit: Gauge,
    pub turned_away: Counter,
    pub redirected: Counter,
    pub moved: Counter,
    pub resting_devices: Gauge,
    pub open_stores: Gauge,
    pub stopped_stores: Gauge,
    pub stores_awaiting_restart: Gauge,
    pub recovery_reports: Counter,
    pub resumes: Counter,
    pub saved: Counter,
    pub throttled: Counter,
    pub throttled_users: ThrottledUsers,
    pub failed_appends: Counter,
    pub overlapping_appends: Counter,
    pub repeated_appends: Counter,
    pub ticks: Counter,
    pub tail_bytes: Gauge,
    pub engine_reads: Counter,
    pub shared_pages: Counter,
    pub sent_bytes: Counter,
    pub direct_blocks: Counter,
    pub early_blocks: Counter,
    pub sessions_behind: Gauge,
    pub sessions_waiting: Gauge,
    pub catch_up_window_bytes: Gauge,
    pub advised_loads: Counter,
    pub queueing_seconds: Histogram,
    pub offers: Counter,
    pub kept_chunks: Counter,
    pub refused_chunks: Counter,
    pub sent_chunks: Counter,
    pub cached_chunks: Counter,
    pub chunk_reads: Counter,
    pub bad_chunks: Counter,
    pub dropped_chunks: Counter,
    pub trimmed_entries: Counter,
    pub failed_trims: Counter,
    pub append_seconds: Histogram,
    pub round_seconds: Histogram,
    pub batch_entries: Histogram,
    refused: ByReason,
    close_reasons: ByReason,
    greetings: Family<[(&'static str, u32); 2], Counter>,
}

impl Metrics {
    pub fn new(names_users: bool) -> Self {
        let mut registry = Registry::with_prefix("circlestore");
        let r = &mut registry;
        let seconds = || Histogram::new(exponential_buckets(0.000_25, 2.0, 15));
        let entries = Histogram::new(exponential_buckets(1.0, 2.0, 13));
        Self {
            connections: new(r, "connections", "Open WebSocket connections"),
            connection_limit: new(
                r,
                "connection_limit",
                "The most WebSocket connections that this relay takes",
            ),
            redirected: new(
                r,
                "redirected",
                "Devices that were sent to another relay as they connected",
            ),
            moved: new(
                r,
                "moved",
                "Connected devices that were sent away to even out or drain the load",
            ),
            turned_away: new(
                r,
                "turned_away",
                "WebSocket connections that were refused because this relay was full",
            ),
            resting_devices: new(
                r,
                "resting_devices",
                "Connections of devices that are off screen",
            ),
            open_stores: new(r, "open_stores", "Stores in memory"),
            stopped_stores: new(
                r,
                "stopped_stores",
                "Stores stopped by a damaged or rolled-back log",
            ),
            stores_awaiting_restart: new(
                r,
                "stores_awaiting_restart",
                "Open stores that may have lost the end of their log, and wait for an admin",
            ),
            recovery_reports: new(
                r,
                "recovery_reports",
                "Times that a device has said what it has of such a log",
            ),
            resumes: new(
                r,
                "resumes",
                "Stores and circles that this relay's sequencers have resumed",
            ),
            saved: new(r, "saved_entries", "Entries that this relay appended"),
            refused: new(
                r,
                "refused_entries",
                "Entries that this relay's sequencers refused",
            ),
            throttled: new(
                r,
                "throttled_messages",
                "Messages delayed by their user's rates",
            ),
            throttled_users: ThrottledUsers::new(
                new(
                    r,
                    "throttled_users",
                    "Waits and refusals of the latest users to meet a limit",
                ),
                names_users,
            ),
            failed_appends: new(
                r,
                "failed_appends",
                "Batches whose outcome is unknown or a conflict",
            ),
            overlapping_appends: new(
                r,
                "overlapping_appends",
                "Batches sent to the engine before the one ahead was durable",
            ),
            repeated_appends: new(
                r,
                "repeated_appends",
                "Times that such batches arrived out of order, and were sent again",
            ),
            ticks: new(r, "ticks", "Ranges of the log published to sessions"),
            tail_bytes: new(
                r,
                "tail_bytes",
                "Memory that the latest of the open logs takes",
            ),
            engine_reads: new(r, "engine_reads", "Pages that were not in memory"),
            shared_pages: new(
                r,
                "shared_pages",
                "Older pages that another session's read had left in memory",
            ),
            sent_bytes: new(r, "sent_bytes", "Bytes of messages to devices"),
            direct_blocks: new(
                r,
                "direct_blocks",
                "Live blocks sent without waking a session",
            ),
            early_blocks: new(
                r,
                "early_blocks",
                "Blocks sent to a circle's readers ahead of the round",
            ),
            sessions_waiting: new(
                r,
                "sessions_waiting",
                "Connections that are waiting for a turn",
            ),
            catch_up_window_bytes: new(
                r,
                "catch_up_window_bytes",
                "The most that may be on its way, in all, to devices that are catching up",
            ),
            sessions_behind: new(
                r,
                "sessions_behind",
                "Sessions that were live and have fallen behind",
            ),
            advised_loads: new(
                r,
                "advised_loads",
                "Open sessions that were told to load checkpoints",
            ),
            queueing_seconds: register(
                r,
                "queueing_seconds",
                "Time that data stood in queues on its way to devices that had caught up",
                seconds(),
            ),
            offers: new(r, "offers", "Greetings answered with checkpoints"),
            kept_chunks: new(r, "kept_chunks", "Chunks that devices uploaded"),
            refused_chunks: new(
                r,
                "refused_chunks",
                "Uploads over a quota, or that the engine failed",
            ),
            sent_chunks: new(r, "sent_chunks", "Chunks sent to devices"),
            cached_chunks: new(
                r,
                "cached_chunks",
                "Chunks that devices were allowed to take from an HTTP cache",
            ),
            chunk_reads: new(r, "chunk_reads", "Chunks that were not in memory"),
            bad_chunks: new(
                r,
                "bad_chunks",
                "Reads of a named chunk that is lost or damaged",
            ),
            dropped_chunks: new(
                r,
                "dropped_chunks",
                "Chunks deleted because no manifest names them",
            ),
            trimmed_entries: new(
                r,
                "trimmed_entries",
                "Entries deleted because checkpoints cover them",
            ),
            failed_trims: new(
                r,
                "failed_trims",
                "Rounds in which a store could not be trimmed",
            ),
            close_reasons: new(r, "close_reasons", "Sessions that this relay ended"),
            greetings: new(
                r,
                "greetings",
                "Connections, by their wire version and the newest store format that the device reads",
            ),
            append_seconds: register(
                r,
                "append_seconds",
                "Time to make a batch durable",
                seconds(),
            ),
            round_seconds: register(
                r,
                "round_seconds",
                "Time that sessions waited for the fan-out round",
                seconds(),
            ),
            batch_entries: register(r, "batch_entries", "Entries in a batch", entries),
            registry: registry.into(),
        }
    }

    pub fn count_refusal(&self, refusal: circlestore_protocol::message::Refusal) {
        use circlestore_protocol::{Denial, message::Refusal};
        let reason = match refusal {
            Refusal::Denied(Denial::Rejected(rejection)) => rejection.name().into(),
            Refusal::Denied(denial) => format!("{denial:?}"),
            Refusal::Busy { .. } => "Busy".into(),
            Refusal::OverBudget(_) => "OverBudget".into(),
            Refusal::Trimmed(_) => "Trimmed".into(),
            Refusal::UnreadMigration(_) => "UnreadMigration".into(),
            Refusal::SequenceTaken(_) => "SequenceTaken".into(),
            other => format!("{other:?}"),
        };
        self.refused.get_or_create(&[("reason", reason)]).inc();
    }

    pub fn count_close_reason(&self, close_reason: circlestore_protocol::message::CloseReason) {
        self.close_reasons
            .get_or_create(&[("reason", format!("{close_reason:?}"))])
            .inc();
    }

    /// A device chooses its own labels, so all the versions that are not served share one.
    pub fn count_greeting(&self, versions: Versions) {
        let known = StoreFormat::FIRST.0..=StoreFormat::NEWEST.0 + 1;
        let format = versions.store.0.clamp(*known.start(), *known.end());
        let wire = if versions.wire == Versions::NEWEST.wire {
            versions.wire
        } else {
            0
        };
        let labels = [("wire", wire), ("store_format", format)];
        self.greetings.get_or_create(&labels).inc();
    }

    pub fn register(&self, name: &str, help: &str, metric: impl Metric) {
        self.registry.lock().register(name, help, metric);
    }

    pub fn render(&self) -> String {
        let mut text = String::new();
        encode(&mut text, &self.registry.lock()).expect("a string takes any text");
        text
    }
}

fn new<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    register(registry, name, help, M::default())
}

fn register<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
    registry.register(name, help, metric.clone());
    metric
}

/// Counts itself in a gauge for as long as it lives.
pub(crate) struct Counted(Gauge);

impl Counted {
    pub fn new(gauge: &Gauge) -> Self {
        gauge.inc();
        Self(gauge.clone())
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.dec();
    }
}
