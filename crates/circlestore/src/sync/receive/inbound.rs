//! Signatures are checked before the database is locked, and on several cores where there are many.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Change, ChangeStamp, CircleId, DeviceId, Entry, Hash, LogTerms, Offer, Position, PublicKeys,
    Rosters, SequenceProof, SnapshotCopy, StoreChange, VerifiedEntry, Wrap,
    map_batches_on_a_few_cores,
    message::{EntryReceipt, ListedWrite, Mark, PositionedEntry},
};

use crate::Tampering;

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

/// Verifies every entry with the keys that its author has, or is about to get, in the roster.
/// Whether those are really the author's is decided again at the entry's position.
pub(in crate::sync) fn verify(
    mut steps: Vec<InboundMessage<PositionedEntry>>,
    rosters: &Rosters,
) -> Result<Vec<InboundMessage<Verified>>, Tampering> {
    let counts: Vec<_> = steps.iter().map(|step| step.entries.len()).collect();
    let entries: Vec<_> = steps
        .iter_mut()
        .flat_map(|step| std::mem::take(&mut step.entries))
        .collect();
    let arriving: BTreeMap<_, _> = entries
        .iter()
        .filter_map(|positioned| new_keys(&positioned.entry))
        .collect();
    let code_keys = |code| {
        rosters
            .store()
            .principal(code)
            .map(|principal| principal.keys)
            .or(arriving.get(&code).copied())
    };

    let verified = map_batches_on_a_few_cores(entries, |batch| {
        let (places, signed): (Vec<_>, Vec<_>) = batch
            .into_iter()
            .map(|PositionedEntry { position, entry }| {
                let signer = rosters
                    .signer(&entry)
                    .or_else(|denial| arriving.get(&entry.author).copied().ok_or(denial));
                match signer {
                    Ok(signer) => ((position, None), Some((entry, signer))),
                    Err(denial) => ((position, Some(denial)), None),
                }
            })
            .unzip();
        let mut answers = Entry::verify_all(rosters.id(), signed.into_iter().flatten()).into_iter();
        let conclude = |(position, denial): (Position, Option<_>)| {
            let answer = match denial {
                Some(denial) => Err(denial),
                None => answers.next().expect("each entry has an answer"),
            };
            let mut entry = answer.map_err(|denial| Tampering::Entry(position, denial))?;
            if let Some(Change::Store(StoreChange::Join { invite, .. })) =
                entry.roster().map(|roster| &roster.change)
                && let Some(code) = code_keys(*invite)
            {
                entry.check_proof_early(rosters.id(), code);
            }
            Ok::<_, Tampering>((position, entry))
        };
        places.into_iter().map(conclude).collect()
    });
    let mut verified = verified.into_iter();
    let rebuild = |(step, count): (InboundMessage<PositionedEntry>, usize)| {
        Ok(InboundMessage {
            action: step.action,
            entries: verified.by_ref().take(count).collect::<Result<_, _>>()?,
        })
    };
    steps.into_iter().zip(counts).map(rebuild).collect()
}

/// The device or code that an entry brings into the roster.
fn new_keys(entry: &Entry) -> Option<(DeviceId, PublicKeys)> {
    let keys = entry.roster()?.change.new_keys()?;
    Some((keys.id(), keys))
}
