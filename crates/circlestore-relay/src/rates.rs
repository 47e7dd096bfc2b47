//! How fast one user's devices may send and read, all taken together. A relay enforces this by
//! reading no further from them.
//!
//! There are nine leaky buckets for each user:
//!
//! - **Messages** of any kind, at a high rate that always holds.
//! - **Reads** of the log that are not live, at the same rate. Here the relay waits before it sends
//!   the next page.
//! - **Downloads** of chunks over HTTP, at the same rate. Here it refuses, and the device fetches on
//!   its session, where it takes turns with other readers.
//! - **Unsaved entries.** An entry is charged before its signature is checked, and refunded once it
//!   is saved. So a refusal has been paid for even if its sender never reads it, and the user can
//!   have only so much in the sequencer's queue.
//! - **Saved entries**, as the log shows them, through whichever relay they came. This one slows a
//!   user only while others, who write little, are writing too. A bulk import into a quiet store
//!   runs at full speed.
//! - **Uploads** of chunks, in the same circumstances. They wait aside, so her entries pass them.
//! - **Files**, which is a budget for each day. Here it refuses, and the device tries later.
//! - **Openings** of circles' epochs, in the same circumstances. All that she has saved up would keep
//!   the sequencer and the disk busy for a tenth of a second if it came at once, so this spreads it.
//! - **Large writes to the store**, in the same circumstances. Passing one on to every device keeps
//!   the relay busy for a moment, and everyone's answers wait. The rate makes those moments rare.
//!   The wait is too long to stop reading for, so the write is refused and its device tries later.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use circlestore_protocol::{
    Audience, Change, DeviceId, Entry, KeyChange, Rosters, StoreId, Submission, UserId,
    limits::USER_PRINCIPALS,
};
use parking_lot::Mutex;

use crate::{
    context::RelayContext,
    limits::{DownloadQuota, Limit, Limits, TRUSTED_SHARES, UploadQuota},
};

/// How much of each rate an idle user saves up. A device's whole window of entries fits in that of
/// the unsaved ones.
const MESSAGES_BURST: Duration = Duration::from_secs(4);
/// With the default rate, four devices can each load a store of two million rows.
const DOWNLOADS_BURST: Duration = Duration::from_secs(16);
const UNSAVED_BURST: Duration = Duration::from_secs(2);
/// With the default rate, a supervisor can add 20 users to each of 2,000 circles without a pause.
const SAVED_BURST: Duration = Duration::from_secs(10);
/// While others write, a user spends what she has saved up on openings at so many times her
/// sustained rate.
const OPENING_SHARES: u32 = 4;
/// With the default rate, 32 openings may come at once.
const OPENINGS_BURST: Duration = Duration::from_millis(125);
/// A user with less than this in her bucket of saved entries writes little.
const LIGHT_USE: Duration = Duration::from_secs(2);
/// With nobody to make room for, that bucket fills only this far.
const UNCONTENDED_USE: Duration = Duration::from_secs(4);
/// No bucket overflows by more than this. A device gives up on a relay that leaves an entry
/// unanswered for 10 s.
const LONGEST_WAIT: Duration = Duration::from_secs(8);
/// How long after a light user's entry the others still make room for her next.
const CONTENTION_LASTS: Duration = Duration::from_secs(10);
const LIGHT_USERS_REMEMBERED: usize = 16;
/// A refund can end a wait early, so the first in line looks this often.
const RECHECK: Duration = Duration::from_millis(20);
/// An entry counts as at least this many bytes, for its signature and its indexes.
const LEAST_ENTRY_BYTES: usize = 512;
/// The opening of a circle's epoch counts as at least this many, for the rows of its wraps and its back
/// links. An honest device makes few, and one at a time.
const LEAST_OPENING_BYTES: usize = 8 << 10;
/// What each of [`Rosters::lookups`] counts as. It keeps the sequencer's time on them near a
/// hundredth of the charge.
const LOOKUP_BYTES: usize = 16;

/// Each device may send one revocation in this time ahead of its user's other entries.
const REVOCATION_GAP: Duration = Duration::from_secs(1);

/// From this size on, a write to the store counts as large.
const LARGE_WRITE_BYTES: usize = 64 << 10;
/// A large write counts once more for so many devices that are connected, up to a most.
const DEVICES_A_LARGE_SHARE: usize = 12;
const MOST_LARGE_SHARES: usize = 8;
/// With the default rate, the largest write fits once.
const LARGE_BURST: Duration = Duration::from_secs(32);

/// A user may upload so many times as much in files as she may write. By default the largest file fits twice.
const FILE_SHARES: f64 = 5.0;

/// A leaky bucket, as the time at which it will be empty.
#[derive(Debug, Default)]
struct Bucket(Duration);

impl Bucket {
    fn level(&self, now: Duration) -> Duration {
        self.0.saturating_sub(now)
    }

    /// Adds `cost`, but takes the level no higher than `most`.
    fn fill(&mut self, cost: Duration, most: Duration, now: Duration) {
        let level = self.level(now);
        self.0 = now + (level + cost).min(most).max(level);
    }

    fn drain(&mut self, cost: Duration) {
        self.0 = self.0.saturating_sub(cost);
    }
}

#[derive(Debug, Default)]
struct Buckets {
    messages: Bucket,
    reads: Bucket,
    downloads: Bucket,
    unsaved: Bucket,
    saved: Bucket,
    uploads: Bucket,
    files: Bucket,
    openings: Bucket,
    large: Bucket,
}

impl Buckets {
    /// Charges for work as unsaved, or returns how long it must wait and why.
    fn admit_work(
        &mut self,
        Work { time, is_opening }: Work,
        is_contended: bool,
        now: Duration,
    ) -> Result<(), (Duration, Limit)> {
        let for_unsaved = self.unsaved.level(now).saturating_sub(UNSAVED_BURST);
        let for_openings = (self.openings.level(now)).saturating_sub(OPENINGS_BURST);
        let for_saved = (self.saved.level(now).saturating_sub(SAVED_BURST)).max(for_openings);
        if for_unsaved > for_saved {
            return Err((for_unsaved, Limit::UnsavedEntries));
        } else if !for_saved.is_zero() {
            return Err((for_saved, Limit::SavedEntries));
        }
        self.unsaved.fill(time, UNSAVED_BURST + LONGEST_WAIT, now);
        if is_contended && is_opening {
            self.openings.fill(time / OPENING_SHARES, LONGEST_WAIT, now);
        }
        Ok(())
    }
}

/// The rates of one store's users.
#[derive(Debug, Default)]
pub(crate) struct UserRates {
    /// Revoked devices and strangers share the one with no user, so that they cannot use up a
    /// member's.
    users: Mutex<BTreeMap<Option<UserId>, Arc<UserRate>>>,
    /// The latest users to write who write little, with when they did.
    light_users: Mutex<VecDeque<(UserId, Duration)>>,
}

/// What all of one user's sessions on a relay share, so that more devices or connections gain her
/// nothing.
#[derive(Debug)]
pub(crate) struct UserRate {
    user: Option<UserId>,
    buckets: Mutex<Buckets>,
    /// Her sessions that wait take turns, so that none is starved by the others.
    line: tokio::sync::Mutex<()>,
    /// When each of her devices may next send a revocation that waits for no rate.
    next_revocations: Mutex<BTreeMap<DeviceId, Duration>>,
    pub uploads: UploadQuota,
    pub downloads: DownloadQuota,
}

/// How long an entry or an upload takes at its user's sustained rate.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Work {
    time: Duration,
    is_opening: bool,
}

impl Work {
    /// For an entry that takes so many bytes with its wraps.
    pub fn of_entry(entry: &Entry, bytes: usize, rosters: &Rosters, limits: &Limits) -> Self {
        let user = rosters
            .user_behind(entry)
            .and_then(|user| rosters.store().user(user));
        let shares = if user.is_some_and(|user| user.may_keep(Rosters::NOW)) {
            TRUSTED_SHARES
        } else {
            1
        };
        let opening = entry.roster().filter(|it| {
            it.audience != Audience::Store && matches!(it.change, Change::Key(KeyChange::Open(_)))
        });
        let bytes = opening.map_or(bytes, |_| bytes.max(LEAST_OPENING_BYTES));
        let Self { time, .. } =
            Self::of_bytes(bytes + LOOKUP_BYTES * rosters.lookups(entry), limits);
        Self {
            time: time / shares as u32,
            is_opening: opening.is_some(),
        }
    }

    pub fn of_bytes(bytes: usize, limits: &Limits) -> Self {
        let bytes = bytes.max(LEAST_ENTRY_BYTES);
        Self {
            time: time_at(bytes, limits.user_sustained_bytes_per_second),
            is_opening: false,
        }
    }
}

impl UserRates {
    pub fn of(&self, user: Option<UserId>) -> Arc<UserRate> {
        let new = || {
            let (buckets, line, next_revocations, uploads, downloads) = Default::default();
            Arc::new(UserRate {
                user,
                buckets,
                line,
                next_revocations,
                uploads,
                downloads,
            })
        };
        self.users.lock().entry(user).or_insert_with(new).clone()
    }

    /// Charges for an entry that has entered the log.
    pub fn note_saved(
        &self,
        entry: &Entry,
        bytes: usize,
        rosters: &Rosters,
        limits: &Limits,
        now: Duration,
    ) {
        let Some(user) = rosters.user_behind(entry) else {
            return;
        };
        let work = Work::of_entry(entry, bytes, rosters, limits);
        // The refund comes from the log and not from the answer, since a copy of a saved entry is
        // answered as saved too.
        let (rate, most) = (self.of(Some(user)), self.most_stored(Some(user), now));
        let level = {
            let mut buckets = rate.buckets.lock();
            buckets.unsaved.drain(work.time);
            buckets.saved.fill(work.time, most, now);
            buckets.saved.level(now)
        };
        let mut light_users = self.light_users.lock();
        // Nobody is waiting for a step in publishing a checkpoint.
        let is_awaited = entry.write().is_none_or(|write| write.has_changes());
        if level >= LIGHT_USE || is_awaited {
            light_users.retain(|(other, _)| *other != user);
        }
        if level < LIGHT_USE && is_awaited {
            light_users.truncate(LIGHT_USERS_REMEMBERED - 1);
            light_users.push_front((user, now));
        }
    }

    /// How far a user's buckets for what the engine stores may fill.
    fn most_stored(&self, user: Option<UserId>, now: Duration) -> Duration {
        match user.is_some_and(|user| self.is_contended(user, now)) {
            true => SAVED_BURST + LONGEST_WAIT,
            false => UNCONTENDED_USE,
        }
    }

    /// Waits until a user's next chunk may be stored, and charges for it.
    pub async fn pace_upload(
        &self,
        rate: &UserRate,
        work: Work,
        context: &RelayContext,
        store: StoreId,
    ) {
        loop {
            let now = context.host().now();
            let most = self.most_stored(rate.user, now);
            let wait = {
                let uploads = &mut rate.buckets.lock().uploads;
                let wait = uploads.level(now).saturating_sub(SAVED_BURST);
                if wait.is_zero() {
                    return uploads.fill(work.time, most, now);
                }
                wait
            };
            rate.report(Limit::Uploads, context, store);
            context.host().sleep(wait).await;
        }
    }

    /// Charges for a write to the store that so many devices are to be sent, or returns how long its
    /// user must wait with it.
    pub fn admit_store_write(
        &self,
        rate: &UserRate,
        Work { time, .. }: Work,
        bytes: usize,
        devices: usize,
        now: Duration,
    ) -> Result<(), Duration> {
        if bytes < LARGE_WRITE_BYTES {
            return Ok(());
        }
        // It is charged in a quiet store too, or another could follow it just as others start to write.
        let is_contended = rate.user.is_some_and(|user| self.is_contended(user, now));
        let shares = (devices / DEVICES_A_LARGE_SHARE).min(MOST_LARGE_SHARES);
        let cost = (time * shares as u32).min(LARGE_BURST);
        let large = &mut rate.buckets.lock().large;
        let wait = (large.level(now) + cost).saturating_sub(LARGE_BURST);
        if is_contended && !wait.is_zero() {
            return Err(wait);
        }
        large.fill(cost, LARGE_BURST, now);
        Ok(())
    }

    /// Waits until a user may give the sequencer or the engine more to do, and charges for it as
    /// unsaved.
    pub async fn pace_work(
        &self,
        rate: &UserRate,
        work: Work,
        context: &RelayContext,
        store: StoreId,
    ) {
        let _first_in_line = rate.line.lock().await;
        let mut is_reported = false;
        loop {
            let now = context.host().now();
            let is_contended = rate.user.is_some_and(|user| self.is_contended(user, now));
            let Err((wait, limit)) = rate.buckets.lock().admit_work(work, is_contended, now) else {
                return;
            };
            if !std::mem::replace(&mut is_reported, true) {
                rate.report(limit, context, store);
            }
            context.host().sleep(wait.min(RECHECK)).await;
        }
    }

    /// Whether another user, who writes little, has lately done so.
    fn is_contended(&self, user: UserId, now: Duration) -> bool {
        let light_users = self.light_users.lock();
        light_users
            .iter()
            .any(|(other, at)| *other != user && now < *at + CONTENTION_LASTS)
    }
}

impl UserRate {
    pub fn user(&self) -> Option<UserId> {
        self.user
    }

    /// Whether an entry from one of her devices need not wait for her rates. A stolen device can keep
    /// those used up, so its revocation must not wait for them. Each device has this right apart
    /// from the others, and spends it whether or not the entry is saved.
    pub fn lets_revocation_pass(
        &self,
        device: DeviceId,
        submission: &Submission,
        rosters: &Rosters,
        now: Duration,
    ) -> bool {
        let change = submission.entry.roster().map(|roster| &roster.change);
        let Some((users, devices)) = change.and_then(Change::shuts_out) else {
            return false;
        };
        let is_small =
            users.len() + devices.len() <= USER_PRINCIPALS && submission.wraps.is_empty();
        if !is_small || !rosters.store().ends_a_device(users, devices) {
            return false;
        }
        let mut next_revocations = self.next_revocations.lock();
        next_revocations.retain(|_, next| *next > now);
        let may_pass = !next_revocations.contains_key(&device);
        if may_pass {
            next_revocations.insert(device, now + REVOCATION_GAP);
        }
        may_pass
    }

    /// Charges for a message of any kind, and waits until it may be served.
    pub async fn pace_message(&self, bytes: usize, context: &RelayContext, store: StoreId) {
        let (limits, now) = (&context.limits(), context.host().now());
        let cost = time_at(1, limits.user_messages_per_second)
            .max(time_at(bytes, limits.user_bytes_per_second));
        let wait = {
            let messages = &mut self.buckets.lock().messages;
            messages.fill(cost, Duration::MAX, now);
            messages.level(now).saturating_sub(MESSAGES_BURST)
        };
        if !wait.is_zero() {
            self.report(Limit::Messages, context, store);
            context.host().sleep(wait).await;
        }
    }

    /// Charges for a page that was read from the log for her, and returns how long the next must
    /// wait.
    pub fn charge_read(&self, bytes: usize, context: &RelayContext, store: StoreId) -> Duration {
        let now = context.host().now();
        let wait = {
            let reads = &mut self.buckets.lock().reads;
            reads.fill(
                time_at(bytes, context.limits().user_bytes_per_second),
                Duration::MAX,
                now,
            );
            reads.level(now).saturating_sub(MESSAGES_BURST)
        };
        if !wait.is_zero() {
            self.report(Limit::Reads, context, store);
        }
        wait
    }

    /// Whether she has been sent more chunks over HTTP than her rate allows.
    pub fn is_over_downloads(&self, now: Duration) -> bool {
        self.buckets.lock().downloads.level(now) > DOWNLOADS_BURST
    }

    pub fn charge_download(&self, bytes: usize, limits: &Limits, now: Duration) {
        let cost = time_at(bytes, limits.user_bytes_per_second);
        self.buckets.lock().downloads.fill(cost, Duration::MAX, now);
    }

    /// Charges her budget for files, unless that would put her more than so many days ahead of it.
    pub fn charge_file(&self, bytes: usize, days: u32, limits: &Limits, now: Duration) -> bool {
        const DAY: Duration = Duration::from_secs(24 * 3600);
        let budget = FILE_SHARES * limits.user_write_bytes_per_day.max(1) as f64;
        let cost = DAY.mul_f64((bytes as f64 / budget).min(1.0));
        let files = &mut self.buckets.lock().files;
        let fits = files.level(now) + cost <= DAY * days;
        if fits {
            files.fill(cost, Duration::MAX, now);
        }
        fits
    }

    pub fn report(&self, limit: Limit, context: &RelayContext, store: StoreId) {
        context.metrics().throttled.inc();
        context
            .metrics()
            .throttled_users
            .report(store, self.user, limit, context.host().now());
    }
}

fn time_at(amount: usize, per_second: u64) -> Duration {
    Duration::from_secs_f64(amount as f64 / per_second.max(1) as f64)
}
