//! The messages that change something on disk.

use std::collections::BTreeMap;

use circlestore_protocol::{
    ChangeStamp, CircleId, DeviceId, Hash, LogTerms, Offer, Position, SequenceProof, SnapshotCopy,
    VerifiedEntry, Wrap,
    message::{EntryReceipt, ListedWrite, Mark, PositionedEntry},
};

/// A message that changes something on disk, with its entries apart.
pub(in crate::sync) struct InboundMessage<E> {
    pub action: InboundAction,
    pub entries: Vec<E>,
}

pub(in crate::sync) enum InboundAction {
    Rosters(RosterExtras),
    Snapshots(Vec<SnapshotCopy>),
    Receipts(Vec<EntryReceipt>),
    OwnProofs(Vec<SequenceProof>),
    OwnWrites(DeviceId, Vec<ListedWrite>),
    /// An entry was refused for a budget.
    OverBudget,
    /// With the retention in seconds.
    Welcome(Mark, u32),
    Block {
        after: Position,
        through: Mark,
    },
    Offer(Box<Offer>),
    Shortcut(Option<Box<Offer>>),
    Trimmed(CircleId),
    Chunk(Hash, Option<bytes::Bytes>),
    History {
        circle: CircleId,
        after: Position,
        through: Position,
        is_continued: bool,
    },
}

/// What comes with roster changes.
#[derive(Default)]
pub(in crate::sync) struct RosterExtras {
    pub wraps: Vec<Wrap>,
    pub terms: Option<LogTerms>,
    /// By the positions of their changes.
    pub stamps: BTreeMap<Position, ChangeStamp>,
}

pub(in crate::sync) type Verified = (Position, VerifiedEntry);

/// Merges a block's writes with the device's own copies of those that touch its circles.
pub(in crate::sync) fn merge(
    shared: Vec<PositionedEntry>,
    mut private: Vec<PositionedEntry>,
) -> Vec<PositionedEntry> {
    if private.is_empty() {
        return shared;
    }
    private.extend(shared);
    private.sort_by_key(|positioned| positioned.position);
    private.dedup_by_key(|positioned| positioned.position);
    private
}
