//! What each user has added to a store today, and whether she may add more.
//!
//! The count follows from the log alone, so every relay has the same one, and a restart or a new
//! sequencer forgives nothing. An entry is admitted if its user is under her budget before it. Any
//! single change therefore fits, however large the store is.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Audience, Change, CircleChange, Cost, Entry, KeyChange, Necessity, Rosters, StoreChange,
    UserId, WriteKind, message::Budget,
};
use serde::{Deserialize, Serialize};

use super::{Limits, TRUSTED_SHARES};
use crate::record::encoded_len;

const HOUR_SECONDS: u64 = 60 * 60;
const DAY_SECONDS: u64 = 24 * HOUR_SECONDS;
/// What a roster change takes in memory and in indexes, beside its own bytes.
const CHANGE_OVERHEAD_BYTES: u64 = 256;
/// Every device of the store, present or future, must verify a change to the store's roster. A user
/// who is no admin has little cause for them, so hers count so many times over.
const STORE_WEIGHT: u64 = 64;
/// A user who is over budget may still open the epochs that were closed, up to so many times her
/// budget. Otherwise revoking a lost phone could leave her unable to write to her own circles.
const REOPENING_SLACK: u64 = 2;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct DailyUsage {
    /// In days since 1970, by the sequencer's clock.
    day: u64,
    users: BTreeMap<UserId, Usage>,
}

/// There is a field for each [`Budget`] that follows from the log.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Usage {
    roster_bytes: u64,
    wraps: u64,
    ask_bytes: u64,
    write_bytes: u64,
    closing_wraps: u64,
    /// The hour that `closing_wraps` is for, since 1970.
    hour: u64,
}

/// Whether a user who is no admin makes someone wrap the store's next key for every device, while
/// all writes to the store wait.
///
/// A revocation closes the epoch. While it is closed, any change to the list of devices makes the
/// wrapping start again. The daily budgets alone would let her keep that up for many minutes.
fn holds_up_the_store(entry: &Entry, user: UserId, rosters: &Rosters) -> bool {
    let Some(roster) = entry.roster().filter(|_| !rosters.store().is_admin(user)) else {
        return false;
    };
    match roster.change {
        Change::Store(StoreChange::Revoke { .. }) => true,
        Change::Store(
            StoreChange::Invite { .. } | StoreChange::Join { .. } | StoreChange::Copy { .. },
        ) => rosters.open_epoch(Audience::Store, Rosters::NOW).is_none(),
        Change::Store(StoreChange::Found { .. })
        | Change::Circle(
            CircleChange::Create { .. } | CircleChange::Add { .. } | CircleChange::Remove { .. },
        )
        | Change::Key(KeyChange::Open(_) | KeyChange::AskKey(_) | KeyChange::Rewrap(..))
        | Change::Snapshot(_)
        | Change::Recovery(_)
        | Change::Circle(
            CircleChange::Confirm { .. }
            | CircleChange::Rename { .. }
            | CircleChange::Demote { .. }
            | CircleChange::Close { .. }
            | CircleChange::Reinstate(_)
            | CircleChange::Enter { .. },
        )
        | Change::Store(
            StoreChange::Keeper { .. }
            | StoreChange::Grant { .. }
            | StoreChange::Set(_)
            | StoreChange::Propose(_)
            | StoreChange::Confirm(_)
            | StoreChange::Retract(_)
            | StoreChange::Reinstate(_)
            | StoreChange::Settle(_)
            | StoreChange::Age(_)
            | StoreChange::Anchor(_)
            | StoreChange::Restart(_),
        ) => false,
    }
}

/// The notice of a rejection holds up the writes or the changes behind it, so either budget lets it in.
fn is_a_notice(entry: &Entry) -> bool {
    (entry.write()).is_some_and(|it| it.kind == WriteKind::RejectionNotice)
}

/// What one entry adds to its user's usage.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Charge(UserId, Usage);

impl Charge {
    /// For an entry that the rosters are about to take in.
    pub fn of(entry: &Entry, rosters: &Rosters) -> Option<Self> {
        let (bytes, mut usage) = (encoded_len(entry) as u64, Usage::default());
        if let Some(write) = entry.write() {
            // The store's checkpoints are left out. Only keepers publish them, and everyone depends
            // on their doing so.
            let manifest = write.manifest().filter(|_| !write.in_store);
            usage.write_bytes =
                bytes.saturating_add(manifest.map_or(0, |manifest| manifest.bytes()));
            if is_a_notice(entry) {
                usage.roster_bytes = bytes;
            }
            return Some(Self(rosters.user_behind(entry)?, usage));
        }
        let Cost {
            user,
            necessity,
            wraps,
        } = rosters.cost(entry)?;
        let is_weighted =
            entry.roster()?.audience == Audience::Store && !rosters.store().is_admin(user);
        let bytes = bytes + CHANGE_OVERHEAD_BYTES;
        let weighted = if is_weighted {
            bytes * STORE_WEIGHT
        } else {
            bytes
        };
        if holds_up_the_store(entry, user, rosters) {
            usage.closing_wraps = rosters.store().recipient_count() as u64;
        }
        match necessity {
            Necessity::Optional | Necessity::Essential => {
                usage.roster_bytes = weighted;
                usage.wraps = wraps as u64;
            }
            // Whoever closed the epoch has paid for the wraps.
            Necessity::Reopening => usage.roster_bytes = bytes,
            // The asker pays for the answer too, or she could use up the budgets of those who help
            // her.
            Necessity::Ask => usage.ask_bytes = 2 * weighted,
            Necessity::Answer => {}
        }
        Some(Self(user, usage))
    }
}

impl DailyUsage {
    /// Counts an entry that was saved at a time in Unix seconds.
    pub fn add(&mut self, Charge(user, added): Charge, saved_at: u64) {
        // An earlier day starts afresh too, or one reading of a clock that was years ahead would
        // stop the count's resets.
        if self.day != saved_at / DAY_SECONDS {
            *self = Self {
                day: saved_at / DAY_SECONDS,
                users: BTreeMap::new(),
            };
        }
        let usage = self.users.entry(user).or_default();
        if usage.hour != saved_at / HOUR_SECONDS {
            usage.hour = saved_at / HOUR_SECONDS;
            usage.closing_wraps = 0;
        }
        usage.closing_wraps += added.closing_wraps;
        usage.roster_bytes += added.roster_bytes;
        usage.wraps += added.wraps;
        usage.ask_bytes += added.ask_bytes;
        usage.write_bytes = usage.write_bytes.saturating_add(added.write_bytes);
    }

    /// The budget that keeps an entry out at a time in Unix seconds, if one does.
    pub fn refuses(
        &self,
        entry: &Entry,
        rosters: &Rosters,
        limits: &Limits,
        now: u64,
    ) -> Option<Budget> {
        let user = rosters.user_behind(entry)?;
        let over = |budget, slack| {
            self.is_over(user, budget, slack, rosters, limits, now)
                .then_some(budget)
        };
        let Some(roster) = entry.roster() else {
            let is_paid = is_a_notice(entry) && over(Budget::RosterBytes, 1).is_none();
            return over(Budget::WriteBytes, 1).filter(|_| !is_paid);
        };
        // A stolen device can spend every budget of its user's, so none may hold up its revocation.
        // That is still charged, and she has only so many devices to revoke.
        if let Change::Store(StoreChange::Revoke { users, devices }) = &roster.change
            && rosters.store().ends_a_device(users, devices)
        {
            return None;
        }
        // Nor may one hold up the raise that comes before it. A format only rises.
        if roster.change.new_format().is_some() {
            return None;
        }
        if holds_up_the_store(entry, user, rosters)
            && let Some(budget) = over(Budget::ClosingWraps, 1)
        {
            return Some(budget);
        }
        let slack = match rosters.necessity(roster) {
            Necessity::Essential | Necessity::Answer => return None,
            Necessity::Ask => return over(Budget::AskBytes, 1),
            Necessity::Reopening => REOPENING_SLACK,
            Necessity::Optional => 1,
        };
        over(Budget::RosterBytes, slack).or_else(|| over(Budget::Wraps, slack))
    }

    /// Whether a user has budget left for the roster changes of her choice.
    pub fn has_room(&self, user: UserId, rosters: &Rosters, limits: &Limits, now: u64) -> bool {
        [Budget::RosterBytes, Budget::Wraps]
            .into_iter()
            .all(|it| !self.is_over(user, it, 1, rosters, limits, now))
    }

    fn is_over(
        &self,
        user: UserId,
        budget: Budget,
        slack: u64,
        rosters: &Rosters,
        limits: &Limits,
        now: u64,
    ) -> bool {
        let Some(usage) = self
            .users
            .get(&user)
            .filter(|_| self.day == now / DAY_SECONDS)
        else {
            return false;
        };
        let is_admin = || rosters.store().is_admin(user);
        let may_keep = || {
            rosters
                .store()
                .user(user)
                .is_some_and(|user| user.may_keep(Rosters::NOW))
        };
        let (used, limit) = match budget {
            Budget::RosterBytes => (usage.roster_bytes, limits.user_roster_bytes_per_day),
            Budget::Wraps => (usage.wraps, limits.user_wraps_per_day),
            Budget::AskBytes => (usage.ask_bytes, limits.user_roster_bytes_per_day),
            Budget::WriteBytes => (usage.write_bytes, limits.user_write_bytes_per_day),
            Budget::ClosingWraps if usage.hour != now / HOUR_SECONDS => return false,
            Budget::ClosingWraps => (usage.closing_wraps, limits.user_closing_wraps_per_hour),
        };
        let limit = limit.saturating_mul(slack);
        let is_trusted = || {
            if budget == Budget::WriteBytes {
                may_keep()
            } else {
                is_admin()
            }
        };
        used >= limit && (used >= limit.saturating_mul(TRUSTED_SHARES) || !is_trusted())
    }
}
