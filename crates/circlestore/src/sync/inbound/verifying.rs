//! Signatures are checked before the database is locked, and on several cores where there are many.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Change, DeviceId, Entry, Position, PublicKeys, Rosters, StoreChange, VerifiedEntry, Write,
    map_batches_on_a_few_cores, message::PositionedEntry,
};

use super::messages::{InboundMessage, Verified};
use crate::{Result, Tampering};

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

/// The writes of a block or a page, which must be in order and inside its range.
pub(in crate::sync) fn writes_between(
    after: Position,
    through: Position,
    entries: &[Verified],
) -> Result<Vec<(Position, &VerifiedEntry, &Write)>, Tampering> {
    let mut reached = after;
    let check = |(position, entry): &'_ Verified| {
        let in_order = reached < *position && *position <= through;
        reached = *position;
        in_order && entry.write().is_some()
    };
    if through > Position::HIGHEST || !entries.iter().all(check) {
        return Err(Tampering::Disorder(after));
    }
    Ok(entries
        .iter()
        .filter_map(|(position, entry)| Some((*position, entry, entry.write()?)))
        .collect())
}
