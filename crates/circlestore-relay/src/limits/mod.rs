//! The bounds and rates that an operator may change, and the code that holds each user to them.

mod authors;
mod backlog;
mod budgets;
mod downloads;
mod read_queue;
mod row_rates;
mod sessions;
mod throttled;
mod uploads;

use std::time::Duration;

pub use self::backlog::RelayLoad;
pub(crate) use self::{
    authors::AuthorShares,
    backlog::BacklogLimit,
    budgets::{Charge, DailyUsage},
    downloads::DownloadQuota,
    read_queue::{ReadLane, ReadQueue, ReadTurn, StoreStep},
    row_rates::RowRates,
    sessions::{DeviceSessions, SessionPlace},
    throttled::{Limit, ThrottledUsers},
    uploads::UploadQuota,
};

/// An admin's budgets and sustained rate are so many times another user's. So are a keeper's for
/// writes.
pub(crate) const TRUSTED_SHARES: u64 = 16;
/// A relay with no more sessions than this holds no queued write back for their sake.
const FEW_SESSIONS: usize = 32;
/// However many relays share the sending, each live device must fold every store write itself. A phone
/// keeps up with one in this time, beside the live ones.
const TIME_TO_FOLD: Duration = Duration::from_millis(1);
/// Room for a few pages, without which no session could use what another has just read.
const LEAST_PAGE_CACHE_BYTES: usize = 4 << 20;

/// How much a relay takes on. A user who exceeds a rate is slowed down, and never turned away for
/// good.
#[derive(Debug, Clone, PartialEq, Eq)]
#[cfg_attr(feature = "clap", derive(clap::Args), command(next_help_heading = "Limits", about = None, long_about = None))]
pub struct Limits {
    /// Show anyone who asks for the metrics the ids of throttled users, and of their stores
    #[cfg_attr(feature = "clap", arg(long))]
    pub metrics_name_users: bool,
    /// The most WebSocket connections, unless the process's files or memory allow fewer
    #[cfg_attr(feature = "clap", arg(long, value_name = "N", default_value_t = Self::default().max_connections))]
    pub max_connections: usize,
    /// The most sessions of one device; a new one ends the oldest
    #[cfg_attr(feature = "clap", arg(long, value_name = "N", default_value_t = Self::default().device_sessions))]
    pub device_sessions: u64,
    /// The most stores in memory at once
    #[cfg_attr(feature = "clap", arg(long, value_name = "N", default_value_t = Self::default().open_stores))]
    pub open_stores: usize,
    /// How long a new connection may take over each step of saying who it is
    #[cfg_attr(feature = "clap", arg(long, value_name = "MS", default_value_t = Self::default().handshake_ms))]
    pub handshake_ms: u64,
    /// Messages a second from all of one user's devices, which may save up four seconds' worth
    #[cfg_attr(feature = "clap", arg(long, value_name = "N", default_value_t = Self::default().user_messages_per_second))]
    pub user_messages_per_second: u64,
    /// Bytes a second from all of one user's devices, and of catch-up to them, which may save up
    /// four seconds' worth
    #[cfg_attr(feature = "clap", arg(long, value_name = "N", default_value_t = Self::default().user_bytes_per_second))]
    pub user_bytes_per_second: u64,
    /// Bytes a second of one user's refused entries, and of her saved ones while others write; each
    /// counts as 512 at least
    #[cfg_attr(feature = "clap", arg(long, value_name = "BYTES", default_value_t = Self::default().user_sustained_bytes_per_second))]
    pub user_sustained_bytes_per_second: u64,
    /// Bytes a day of one user's roster changes; removals and revocations are admitted beyond it
    #[cfg_attr(feature = "clap", arg(long, value_name = "BYTES", default_value_t = Self::default().user_roster_bytes_per_day))]
    pub user_roster_bytes_per_day: u64,
    /// Wraps a day that one user's roster changes bring or make necessary
    #[cfg_attr(feature = "clap", arg(long, value_name = "N", default_value_t = Self::default().user_wraps_per_day))]
    pub user_wraps_per_day: u64,
    /// Wraps an hour of the store's key that one user makes necessary while writes wait, as by a
    /// revocation; admins have no limit
    #[cfg_attr(feature = "clap", arg(long, value_name = "N", default_value_t = Self::default().user_closing_wraps_per_hour))]
    pub user_closing_wraps_per_hour: u64,
    /// Bytes a day of one user's writes and of the circles' checkpoints that she publishes
    #[cfg_attr(feature = "clap", arg(long, value_name = "BYTES", default_value_t = Self::default().user_write_bytes_per_day))]
    pub user_write_bytes_per_day: u64,
    /// Rows a second that one user's writes may make each reader fold, of which she may save up a
    /// minute's worth; every 16 bytes count as a row, and admins have no limit
    #[cfg_attr(feature = "clap", arg(long, value_name = "N"))]
    pub user_folded_rows_per_second: Option<u64>,
    /// Fixes the pace of fan-out at so many blocks a second for each store. It is there to compare
    /// with in benchmarks: without it the relay finds its own pace
    #[cfg_attr(feature = "clap", arg(long, value_name = "N", hide = true))]
    pub blocks_per_second: Option<u64>,
    /// How much data may at first be on its way, in all, to devices that are catching up. Only tests change this
    #[cfg_attr(feature = "clap", arg(skip = Self::default().catch_up_window_bytes))]
    pub catch_up_window_bytes: usize,
    /// How much data a new connection may be sent before its device acknowledges some. From there
    /// each connection finds its own size, so only tests change this
    #[cfg_attr(feature = "clap", arg(skip = Self::default().window_bytes))]
    pub window_bytes: usize,
    /// How many pages of missed writes are read from the engine at once. Only tests change this
    #[cfg_attr(feature = "clap", arg(skip = Self::default().backlog_reads))]
    pub backlog_reads: usize,
    /// Bytes a second, over all of a store's sockets, for passing on writes that devices queued
    /// while offline
    #[cfg_attr(feature = "clap", arg(long, value_name = "N", default_value_t = Self::default().queued_bytes_per_second))]
    pub queued_bytes_per_second: u64,
    /// The time between heartbeats to an idle device
    #[cfg_attr(feature = "clap", arg(long, value_name = "MS", default_value_t = Self::default().heartbeat_ms))]
    pub heartbeat_ms: u64,
    /// The time between heartbeats to a device that is off screen; keep it under the idle timeout
    /// of any proxy in front
    #[cfg_attr(feature = "clap", arg(long, value_name = "MS", default_value_t = Self::default().resting_heartbeat_ms))]
    pub resting_heartbeat_ms: u64,
    /// The size of a page of catch-up
    #[cfg_attr(feature = "clap", arg(long, value_name = "BYTES", default_value_t = Self::default().page_bytes))]
    pub page_bytes: usize,
    /// How much memory the open stores share for the latest of their logs; a quarter as much again
    /// holds older pages that many devices want
    #[cfg_attr(feature = "clap", arg(long, value_name = "BYTES", default_value_t = Self::default().tail_bytes))]
    pub tail_bytes: usize,
    /// How much log passes between snapshots, unless twice the last snapshot's size is more
    #[cfg_attr(feature = "clap", arg(long, value_name = "BYTES", default_value_t = Self::default().snapshot_bytes))]
    pub snapshot_bytes: usize,
    /// How long a checkpoint and its vouch must have been in the log before the log that it covers
    /// is trimmed
    #[cfg_attr(feature = "clap", arg(long, value_name = "TIME", default_value = "7d", value_parser = humantime::parse_duration))]
    pub retention: Duration,
    /// The fewest changes between two snapshots of a roster. Only tests change this
    #[cfg_attr(feature = "clap", arg(skip = Self::default().roster_snapshot_changes))]
    pub roster_snapshot_changes: u64,
    /// How much a user may have uploaded that no manifest names; a keeper gets eight times as much
    #[cfg_attr(feature = "clap", arg(long, value_name = "BYTES", default_value_t = Self::default().upload_bytes))]
    pub upload_bytes: u64,
    /// How long an uploaded chunk is kept if no manifest names it
    #[cfg_attr(feature = "clap", arg(long, value_name = "TIME", default_value = "6h", value_parser = humantime::parse_duration))]
    pub upload_grace: Duration,
    /// How many bytes of chunks are served from memory
    #[cfg_attr(feature = "clap", arg(long, value_name = "BYTES", default_value_t = Self::default().chunk_cache_bytes))]
    pub chunk_cache_bytes: usize,
    /// How many bytes of checkpoint cost a device as much as replaying one empty write
    #[cfg_attr(feature = "clap", arg(long, value_name = "BYTES", default_value_t = Self::default().write_cost_bytes))]
    pub write_cost_bytes: u64,
    /// How much a checkpoint must save a device that could follow the log, in bytes of checkpoint
    #[cfg_attr(feature = "clap", arg(long, value_name = "BYTES", default_value_t = Self::default().least_saving_bytes))]
    pub least_saving_bytes: u64,
}

impl Default for Limits {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from) as u64;
        Self {
            metrics_name_users: false,
            max_connections: 100_000,
            device_sessions: 8,
            open_stores: 100_000,
            handshake_ms: 10_000,
            user_messages_per_second: 20_000,
            user_bytes_per_second: 32 << 20,
            user_sustained_bytes_per_second: 512 << 10,
            user_roster_bytes_per_day: 8 << 20,
            user_wraps_per_day: 250_000,
            user_closing_wraps_per_hour: 60_000,
            user_write_bytes_per_day: 1 << 30,
            user_folded_rows_per_second: None,
            blocks_per_second: None,
            catch_up_window_bytes: 16 << 20,
            window_bytes: 64 << 10,
            backlog_reads: 8,
            queued_bytes_per_second: 500_000_000 * cores,
            heartbeat_ms: 500,
            resting_heartbeat_ms: 120_000,
            page_bytes: 256 << 10,
            tail_bytes: 128 << 20,
            snapshot_bytes: 16 << 20,
            retention: Duration::from_secs(7 * 24 * 3600),
            roster_snapshot_changes: 16,
            upload_bytes: 1 << 30,
            upload_grace: Duration::from_secs(6 * 3600),
            chunk_cache_bytes: 256 << 20,
            write_cost_bytes: 300,
            least_saving_bytes: 1 << 20,
        }
    }
}

impl Limits {
    /// The retention as devices are told it, rounded up.
    pub(crate) fn retention_s(&self) -> u32 {
        u32::try_from(self.retention.as_millis().div_ceil(1000)).unwrap_or(u32::MAX)
    }

    pub(crate) fn handshake(&self) -> Duration {
        Duration::from_millis(self.handshake_ms)
    }

    /// How often a quiet store checks that it is in touch with its log, and wakes its sessions.
    pub(crate) fn beat(&self) -> Duration {
        Duration::from_millis(self.heartbeat_ms.max(2) / 2)
    }

    pub(crate) fn resting_heartbeat(&self) -> Duration {
        Duration::from_millis(self.resting_heartbeat_ms.max(1))
    }

    /// After so long a silence a live session sends a block, though it be empty.
    pub(crate) fn quiet(&self) -> Duration {
        self.beat() * 3 / 2
    }

    /// How long it takes to pass on a queued write to so many sessions, at
    /// [`Self::queued_bytes_per_second`], or for its readers to fold it if that is longer.
    pub(crate) fn time_to_pass_on(&self, bytes: usize, sessions: usize) -> Duration {
        let to_send = bytes as f64 * sessions as f64 / self.queued_bytes_per_second.max(1) as f64;
        let has_readers = bytes > 0 && sessions > FEW_SESSIONS;
        Duration::from_secs_f64(to_send).max(TIME_TO_FOLD * has_readers.into())
    }

    /// How much memory holds the older pages of logs that several sessions may want.
    pub(crate) fn page_cache_bytes(&self) -> usize {
        (self.tail_bytes / 4).max(LEAST_PAGE_CACHE_BYTES)
    }

    /// The least time between two snapshots of a roster: a day, by default.
    pub(crate) fn roster_snapshot_pause(&self) -> Duration {
        self.retention / 7
    }

    /// The time between rounds of trimming.
    pub(crate) fn trim_round(&self) -> Duration {
        (self.retention / 16).clamp(Duration::from_millis(100), Duration::from_secs(1800))
    }

    /// A page and one more entry must fit in a message, in both their store's and their circles'
    /// form.
    pub(crate) fn page(&self) -> usize {
        self.page_bytes.clamp(1, 1 << 20)
    }
}
