//! Keeps a spanning write whole, if a new write has got in the way of a circle's part before it is back.
//!
//! Outsiders cannot learn that a circle's part has lost, so the other parts would apply without it. Its giver
//! therefore does what its author did: it tries the write on the present rows, and withdraws it if it would lose.
//! That is not possible once another device has given back one of the parts.

use circlestore_protocol::{Audience, Rosters, WriteKind};
use circlestore_rows::{FoldInput, Loss};

use super::{giving::UnsealedWrite, unreturned, writes::AT_ONCE};
use crate::{
    Result, Syncer,
    storage::kept_entries::{KeptWrite, OwedPlace},
    sync::{body::ReturnedPart, receive::batch::ReceiveBatch},
};

/// Whether these parts decide a spanning write, and one of their circles has had a new write. They must then
/// go first among those that are sent together, so that the rows on which they are tried are the ones they meet.
pub(super) fn could_split(
    batch: &ReceiveBatch<'_>,
    parts: &[(Audience, &KeptWrite)],
) -> Result<bool> {
    let (first, kept) = parts[0];
    let is_in_store = kept.signed.entry.write().is_some_and(|it| it.in_store);
    if parts.len() < 2 || (is_in_store && first != Audience::Store) {
        return Ok(false);
    }
    for (audience, _) in parts.iter().filter(|it| it.0 != Audience::Store) {
        // A load passes over new writes, and leaves no marks.
        if batch.database.rows().former_circle(*audience).has_news()?
            || unreturned::have_fallen_behind(batch, *audience)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether the log lacks a part of a spanning write that this device has, in a circle that its user manages.
pub(super) fn owes_one_as_a_manager(syncer: &Syncer) -> Result<bool> {
    let (rosters, me) = (&syncer.sync_state.rosters, syncer.identity.id());
    syncer.device.lock().read(|database| {
        let mut after = OwedPlace::START;
        loop {
            let owed = database.kept_entries().owed_writes(after, AT_ONCE)?;
            let Some(last) = owed.last() else {
                return Ok(false);
            };
            after = last.place;
            for part in owed.iter().filter(|it| it.audience != Audience::Store) {
                let entry = &part.kept.signed.entry;
                if let Some(write) = entry.write().filter(|it| it.slots.len() > 1)
                    && rosters.runs(me, part.audience, Rosters::NOW)
                {
                    let (author, sequences) =
                        (rosters.enrolment(entry.author), database.rows().sequences());
                    if sequences.sequence_numbers(part.audience, author)?.write
                        < write.write_sequence
                    {
                        return Ok(true);
                    }
                }
            }
        }
    })
}

/// Withdraws a write that is about to be given back, if a circle's part of it would lose.
pub(super) fn keep_whole(batch: &mut ReceiveBatch<'_>, write: &mut UnsealedWrite) -> Result<()> {
    let WriteKind::Returned(header) = &mut write.kind else {
        return Ok(());
    };
    if header.withdrawn {
        return Ok(());
    }
    batch.take_writes_off()?;
    let rosters = &batch.sync_state.rosters;
    let open = |audience, body| {
        ReturnedPart::decode(body)?.open(rosters.id(), audience, header, rosters.store().format())
    };
    let opened: Vec<_> = (write.parts.iter())
        .map(|it| (it.audience, open(it.audience, &it.body)))
        .collect();
    let author = batch.sync_state.user_of(header.author).unwrap_or_default();
    let verdicts = batch.database.rows().try_out(&FoldInput {
        id: header.proof.id,
        device: header.author,
        author,
        by_admin: rosters.store().is_admin_at(author, Rosters::NOW),
        rosters,
        withdrawn: false,
        part_count: opened.len(),
        parts: (opened.iter())
            .map(|(audience, body)| (*audience, body.as_ref().and_then(|it| it.changes())))
            .collect(),
        lengths: Vec::new(),
    })?;
    // If the store's part loses, every reader sees that for itself.
    let cause = verdicts.iter().find_map(|(audience, verdict)| {
        let loss = verdict.err().filter(|it| *it != Loss::AnotherPartLost)?;
        (audience != Audience::Store).then_some((audience, loss))
    });
    let Some((circle, loss)) = cause else {
        return Ok(());
    };
    header.withdrawn = true;
    for part in &mut write.parts {
        if let Some(mut body) = ReturnedPart::decode(&part.body) {
            body.loss = (part.audience == circle).then_some(loss);
            body.undisputed = None;
            part.body = body.encode();
        }
    }
    Ok(())
}
