//! Which queued items may be among the device's own entries whose receipts a relay has forgotten.
//!
//! A relay keeps only a device's latest receipts for the part of the log that it has trimmed. The entries'
//! numbers show that some are missing, but not what they were for.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, WriteId};

use crate::{
    storage::{Database, Item, Lane, identity},
    sync::batch::Batch,
};

/// The entries that a greeting has left out.
pub(in crate::sync) struct ReceiptGap {
    /// In each lane, the first queued item that was logged after them.
    firsts_after: Vec<Item>,
    /// Whether each of them is known to be for a write that was queued before such an item.
    is_filled: bool,
    /// The time by the device's clock, and by the relay's.
    clocks: [u64; 2],
    retention_s: u64,
}

impl ReceiptGap {
    /// `length` entries are missing, and those with the ids in `after` follow the last of them.
    pub fn new(
        batch: &Batch<'_>,
        length: u64,
        after: &BTreeSet<WriteId>,
        retention_s: u64,
    ) -> Self {
        let outbox = batch.database.outbox();
        let first_after = |lane| outbox.lane(lane, 0).find(|it| after.contains(&it.id));
        let first_write = first_after(Lane::Writes).filter(|it| it.task.is_write());
        // No copy rejects a write to the store alone, so each one was logged before the next write.
        let is_in_the_gap = |item: &&Item| {
            item.saved.is_none()
                && !identity::is_unaccounted(batch.database, item)
                && item.task.is_write()
                && item.task.written() == [Audience::Store]
                && first_write.is_some_and(|it| item.seq < it.seq)
        };
        let firsts_after = [Lane::Urgent, Lane::Changes, Lane::Writes].map(first_after);
        Self {
            firsts_after: firsts_after.into_iter().flatten().cloned().collect(),
            is_filled: outbox.items().iter().filter(is_in_the_gap).count() as u64 == length,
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
        let is_later = |first: &Item| item.seq == first.seq || item.follows(first);
        !is_recent && !self.is_filled && !self.firsts_after.iter().any(is_later)
    }
}
