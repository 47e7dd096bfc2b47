//! Which queued items may be among the device's own entries whose receipts a relay has forgotten.
//!
//! A relay keeps only a device's latest receipts for the part of the log that it has trimmed. The entries'
//! numbers show that some are missing, but not what they were for.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, WriteId};

use super::batch::ReceiveBatch;
use crate::storage::{Database, Item, identity};

/// The entries that a greeting has left out.
pub(in crate::sync) struct ReceiptGap {
    /// The `seq` of the first queued item that was logged after them.
    first_after: Option<i64>,
    /// Whether each of them is known to be for a write that was queued before that item.
    is_filled: bool,
    /// The time by the device's clock, and by the relay's.
    clocks: [u64; 2],
    retention_s: u64,
}

impl ReceiptGap {
    /// `length` entries are missing, and those with the ids in `after` follow the last of them.
    pub fn new(
        batch: &ReceiveBatch<'_>,
        length: u64,
        after: &BTreeSet<WriteId>,
        retention_s: u64,
    ) -> Self {
        let items = batch.database.outbox().items();
        let first_after = items.iter().find(|it| after.contains(&it.id));
        // No copy rejects a write to the store alone, so each one was logged before the next write.
        let is_in_the_gap = |item: &&Item| {
            item.saved.is_none()
                && !identity::is_unaccounted(batch.database, item)
                && item.task.is_write()
                && item.task.written() == [Audience::Store]
                && first_after.is_some_and(|it| it.task.is_write() && item.seq < it.seq)
        };
        Self {
            first_after: first_after.map(|it| it.seq),
            is_filled: items.iter().filter(is_in_the_gap).count() as u64 == length,
            clocks: [batch.database.unix_ms(), batch.session.relay_unix_ms],
            retention_s,
        }
    }

    /// Whether one of the entries may be this item's, or the notice of its rejection.
    pub fn may_hold(&self, database: &Database, item: &Item) -> bool {
        // A relay forgets no receipt within the retention. Both clocks must agree that the item is well within it.
        let is_recent = (self.clocks.iter()).all(|now| {
            now.abs_diff(database.unix_ms_of(item)) < self.retention_s.saturating_mul(500)
        });
        !is_recent && !self.is_filled && (self.may_hold_its_turn(item) || item.task.may_go_early())
    }

    /// Items go out in order, so those behind one that was logged after the gap had no turn within it.
    pub fn may_hold_its_turn(&self, item: &Item) -> bool {
        self.first_after.is_none_or(|first| item.seq < first)
    }
}
