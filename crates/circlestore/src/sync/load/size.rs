//! The rule for whether a load is small, and runs in place, or large, and needs a staging copy.
//!
//! In place, the app waits for the load. In a staging copy it does not, but unless copies are free,
//! the whole database is written to the flash once more.
//! A load is measured in rows that it changes here and there.
//!
//! Where a copy costs much, a load of middling size starts in place too. But it is too long for a
//! commit to wait for, so it moves to a staging copy if the app wants to make one.

use crate::{
    CheckpointRules, Result,
    storage::{Database, Sql, staging},
    sync::state::transfer::ROWS_IN_ORDER_FOR_A_CHANGE,
};

/// A row that is changed in place dirties about three pages, each of which is written twice. So a
/// load that changes one row for every ten pages writes about 60% of what a copy does.
const PAGES_FOR_A_ROW: u64 = 10;
/// Off screen nobody is waiting, so a copy must cost well under what the load itself writes.
const PAGES_FOR_A_ROW_OFF_SCREEN: u64 = 2;
/// A short load takes well under a second.
const BRIEF_LOADS_IN_A_SHORT_ONE: u64 = 16;
/// After so many staging copies have been damaged or have filled the disk, the next load runs in
/// place. That needs less room, and finds out whether the original is damaged too.
const MOST_FAILURES: u8 = 2;

#[derive(Clone, Copy)]
pub(in crate::sync) struct SizeRule {
    /// As [`crate::CheckpointRules::in_place_rows`].
    least: u64,
    is_on_screen: bool,
}

impl SizeRule {
    pub fn new(rules: &CheckpointRules, is_on_screen: bool) -> Self {
        Self {
            least: rules.in_place_rows,
            is_on_screen,
        }
    }

    /// Whether a commit can wait for a load of this size.
    pub fn is_brief(self, size: u64) -> bool {
        size <= self.least
    }

    /// Whether syncing can wait for a load of this size. Commits do not, in a staging copy.
    pub fn is_short(self, size: u64) -> bool {
        size <= self.least.saturating_mul(BRIEF_LOADS_IN_A_SHORT_ONE)
    }

    /// So few rows of one table are not worth leaving its indexes for later.
    pub fn few_rows(self) -> u64 {
        self.least
    }

    /// The most rows that a small load changes.
    pub fn limit(self, database: &Database) -> Result<u64> {
        let may_stage = staging::failed_staging_copies(database.connection())? < MOST_FAILURES;
        let pages = staging::pages_in_a_copy(database)?.filter(|_| may_stage);
        let pages_for_a_row = match self.is_on_screen {
            true => PAGES_FOR_A_ROW,
            false => PAGES_FOR_A_ROW_OFF_SCREEN,
        };
        Ok(pages.map_or(u64::MAX, |pages| self.least.max(pages / pages_for_a_row)))
    }

    /// The most rows that a purge deletes in place, or a scrub writes again. Neither can make way for a commit.
    pub fn rows_to_erase_in_place(self, database: &Database) -> Result<u64> {
        let changes = match self.limit(database)? {
            limit if limit < u64::MAX && self.is_on_screen => {
                limit.min(self.least.saturating_mul(BRIEF_LOADS_IN_A_SHORT_ONE))
            }
            limit => limit,
        };
        Ok(changes.saturating_mul(ROWS_IN_ORDER_FOR_A_CHANGE))
    }
}
