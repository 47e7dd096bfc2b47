//! Holds back a user whose writes may make their readers fold too many rows, if the operator has set a rate.
//!
//! A relay cannot count rows. But a restore is padded for each row that it brings back, and every row that
//! a delete reaches was inserted or restored first. So the bytes of writes bound the work.

use std::{collections::BTreeMap, time::Duration};

use circlestore_protocol::{Entry, Rosters, UserId};

use super::Limits;

/// What a restore is padded by.
const BYTES_A_ROW: usize = 16;
/// How much of the rate a user saves up, so that she can undo a large mistake at once.
const BURST: Duration = Duration::from_secs(60);

/// When each user will have paid for her writes.
#[derive(Debug, Default)]
pub(crate) struct RowRates(BTreeMap<UserId, Duration>);

impl RowRates {
    /// The user who pays for an entry, and her rate, if it has one.
    pub fn applied_to(entry: &Entry, rosters: &Rosters, limits: &Limits) -> Option<(UserId, u64)> {
        let rate = limits.user_folded_rows_per_second?;
        entry.write().filter(|write| write.has_changes())?;
        let user = rosters.user_behind(entry)?;
        (!rosters.store().is_admin(user)).then_some((user, rate))
    }

    /// Any one write fits, however large, if she is within her rate before it.
    pub fn holds_back(&self, user: UserId, now: Duration) -> bool {
        (self.0.get(&user)).is_some_and(|paid_at| *paid_at > now + BURST)
    }

    pub fn admitted(&mut self, user: UserId, bytes: usize, rate: u64, now: Duration) {
        let cost = Duration::from_secs_f64((bytes / BYTES_A_ROW) as f64 / rate.max(1) as f64);
        let paid_at = self.0.entry(user).or_default();
        *paid_at = now.max(*paid_at) + cost;
    }
}
