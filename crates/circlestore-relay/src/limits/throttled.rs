//! Tells the operator which users are being slowed down or refused, in the log and in the metrics.

use std::time::Duration;

use circlestore_protocol::{StoreId, UserId, message::Budget};
use hashlink::LinkedHashMap;
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, family::Family};

/// The metric has a series for only so many of the latest, so that no crowd of users can make it
/// grow.
const MOST_SERIES: usize = 64;
/// One user is logged this often for one limit, and any user at all this often.
const LOG_AGAIN_AFTER: Duration = Duration::from_secs(60);
const LOG_ANY_AFTER: Duration = Duration::from_millis(100);

/// What a user has run into.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Limit {
    Messages,
    Reads,
    UnsavedEntries,
    SavedEntries,
    LargeWrites,
    Uploads,
    Downloads,
    Daily(Budget),
}

impl Limit {
    fn name(self) -> &'static str {
        match self {
            Self::Messages => "messages",
            Self::Reads => "reads",
            Self::UnsavedEntries => "unsaved_entries",
            Self::SavedEntries => "saved_entries",
            Self::LargeWrites => "large_writes",
            Self::Uploads => "uploads",
            Self::Downloads => "downloads",
            Self::Daily(Budget::RosterBytes) => "daily_roster_bytes",
            Self::Daily(Budget::Wraps) => "daily_wraps",
            Self::Daily(Budget::AskBytes) => "daily_ask_bytes",
            Self::Daily(Budget::WriteBytes) => "daily_write_bytes",
            Self::Daily(Budget::ClosingWraps) => "hourly_closing_wraps",
        }
    }
}

type Labels = [(&'static str, String); 3];
pub(crate) type ByUser = Family<Labels, Counter>;

pub(crate) struct ThrottledUsers {
    metric: ByUser,
    /// Whether the metric says who it was. The log always does.
    names_users: bool,
    recent: Mutex<Recent>,
}

#[derive(Default)]
struct Recent {
    /// When each series may next be logged. The one that was counted longest ago is first.
    series: LinkedHashMap<Labels, Duration>,
    next_line: Duration,
}

impl ThrottledUsers {
    pub fn new(metric: ByUser, names_users: bool) -> Self {
        Self {
            metric,
            names_users,
            recent: Mutex::default(),
        }
    }

    /// Counts one wait or refusal. Revoked devices and strangers have no user.
    pub fn report(&self, store: StoreId, user: Option<UserId>, limit: Limit, now: Duration) {
        let user = user.map_or_else(|| "none".to_owned(), |user| user.to_string());
        let labels = [
            ("store", store.to_string()),
            ("user", user.clone()),
            ("limit", limit.name().to_owned()),
        ];
        let mut recent = self.recent.lock();
        let mut log_at = recent.series.remove(&labels).unwrap_or_default();
        if now >= log_at.max(recent.next_line) {
            tracing::warn!(%store, %user, limit = %limit.name(), "a user is being throttled");
            log_at = now + LOG_AGAIN_AFTER;
            recent.next_line = now + LOG_ANY_AFTER;
        }
        let mut shown = labels.clone();
        if !self.names_users {
            (shown[0].1, shown[1].1) = ("hidden".to_owned(), "hidden".to_owned());
        }
        self.metric.get_or_create(&shown).inc();
        recent.series.insert(labels, log_at);
        if recent.series.len() > MOST_SERIES
            && let Some((oldest, _)) = recent.series.pop_front()
        {
            self.metric.remove(&oldest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::metrics::Metrics;

    #[test]
    fn by_default_the_metrics_count_throttled_users_and_name_none() {
        let metrics = Metrics::new(crate::Limits::default().metrics_name_users);
        let (store, user) = (StoreId::default(), UserId([7; 8]));
        (metrics.throttled_users).report(store, Some(user), Limit::Reads, Duration::ZERO);
        let text = metrics.render();
        assert!(text.contains("limit=\"reads\"} 1"));
        assert!(!text.contains(&user.to_string()) && !text.contains(&store.to_string()));
    }

    #[test]
    fn only_the_latest_throttled_users_have_a_series() {
        let metrics = Metrics::new(true);
        let user = |number: u64| UserId(number.to_be_bytes());
        for number in 0..1000 {
            for user in [user(number), user(0)] {
                metrics.throttled_users.report(
                    StoreId::default(),
                    Some(user),
                    Limit::Messages,
                    Duration::ZERO,
                );
            }
        }
        let text = metrics.render();
        assert_eq!(
            text.lines().filter(|line| line.contains("user=")).count(),
            MOST_SERIES
        );
        assert!(
            [0, 999]
                .iter()
                .all(|number| text.contains(&format!("user=\"{}\"", user(*number))))
        );
    }
}
