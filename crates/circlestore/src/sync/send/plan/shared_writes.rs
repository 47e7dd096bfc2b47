//! Sending a write that another copy of the device may hold too, under another id.
//!
//! Readers take such a write only if it names all that the other ids have written: see
//! [`OtherCopies`]. This device names that only if it can tell that the write is not among it.

use circlestore_protocol::{Audience, OtherCopies, Position, Rejection, Rosters, UnsealedPart};
use circlestore_rows::Loss;

use super::{
    parts,
    planner::{Planner, SendPlan},
};
use crate::{
    Result,
    storage::{Database, Item, Task, identity},
    sync::{
        outcomes::in_doubt,
        state::{
            SyncState,
            tally::{self, Coverage},
        },
    },
};

/// Makes a plan fit for a write that another copy may hold. Any other stays as it is.
pub(super) fn allow_for_copies(
    planner: &Planner<'_>,
    item: &Item,
    mut plan: SendPlan,
    first: bool,
) -> Result<Option<SendPlan>> {
    let SendPlan::Write {
        write_sequence,
        withdrawn,
        parts,
    } = &mut plan
    else {
        return Ok(Some(plan));
    };
    let (rosters, me) = (&planner.sync_state.rosters, planner.identity.id());
    let Some(others) = OtherCopies::of(rosters, me, *write_sequence, Rosters::NOW) else {
        return Ok(Some(plan));
    };
    let audiences: Vec<_> = parts.iter().map(|part| part.audience).collect();
    let in_doubt = Vec::from_iter(audiences.iter().map(|it| (*it, Loss::DeviceCopied)));
    if *withdrawn && parts.iter().all(|it| it.other_copies.is_none()) {
        // It may fail here only because it has applied already.
        return match in_doubt::may_be_in_the_rows(planner.database, &others, item, &audiences)? {
            true => parts::withdrawn(planner, item, &in_doubt).map(Some),
            false => Ok(Some(plan)),
        };
    }
    if !planner.is_level_with(&audiences) {
        return Ok(None);
    }
    let bound = match *withdrawn && audiences.contains(&Audience::Store) {
        true => &[Audience::Store],
        false => &audiences[..],
    };
    let scope = (
        bound,
        tally::needed(rosters, me, planner.situation.ahead.failed_at()),
    );
    match may_be_logged(planner.database, planner.sync_state, &others, item, scope)? {
        None => return Ok(None),
        Some(false) => {
            name_their_writes(planner.database, planner.sync_state, &others, parts)?;
            return Ok(Some(plan));
        }
        Some(true) => {}
    }
    // A migration cannot be withdrawn.
    if matches!(item.task, Task::Migrate(_)) {
        return Ok(planner.reject(Rejection::Superseded));
    }
    (first || *withdrawn)
        .then(|| parts::withdrawn(planner, item, &in_doubt))
        .transpose()
}

/// Whether the log, as far as this device has read it, may hold the item under another id. `None` while the
/// device is finding that out. The tallies of hidden circles must reach `needed`.
fn may_be_logged(
    database: &Database,
    sync_state: &SyncState,
    others: &OtherCopies,
    item: &Item,
    (audiences, needed): (&[Audience], Position),
) -> Result<Option<bool>> {
    for circle in audiences.iter().filter_map(|it| it.circle()) {
        if !sync_state.held.contains_key(&circle) {
            return Ok(Some(true));
        }
        if sync_state.loading.contains(&circle) {
            let tally = sync_state.tallies.get(&circle);
            match tally::coverage(tally, needed) {
                Coverage::Enough(tally) if !tally.logged.contains(&item.id) => {}
                Coverage::Never if sync_state.outbox_waits_for_a_tally(database) => {
                    return Ok(None);
                }
                Coverage::Enough(_) | Coverage::Never => return Ok(Some(true)),
                Coverage::NotYet => return Ok(None),
            }
        }
    }
    in_doubt::may_be_in_the_rows(database, others, item, audiences).map(Some)
}

/// Has each part name what the other ids have written to its audience.
fn name_their_writes(
    database: &Database,
    sync_state: &SyncState,
    others: &OtherCopies,
    parts: &mut [UnsealedPart],
) -> Result<()> {
    for part in parts {
        let hidden = (part.audience.circle()).filter(|it| sync_state.loading.contains(it));
        let hashes = match hidden.and_then(|it| sync_state.tallies.get(&it)) {
            Some(tally) => {
                let hash = |author: &Position| tally.numbers.of(*author).writes_hash;
                others.enrolments().iter().map(hash).collect()
            }
            None => identity::hashes_of(database, others, part.audience)?,
        };
        part.other_copies = OtherCopies::to_name(hashes).or(part.other_copies);
    }
    Ok(())
}
