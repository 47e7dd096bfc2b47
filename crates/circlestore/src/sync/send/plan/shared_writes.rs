//! Sending a write that another copy of the device may hold too, under another id.
//!
//! Readers take such a write only if it names all that the other ids have written: see
//! [`OtherCopies`]. This device names that only if it can tell that the write is not among it.

use circlestore_protocol::{
    Audience, DeviceId, OtherCopies, Position, Rejection, Rosters, UnsealedPart,
};
use circlestore_rows::Loss;

use super::{Planner, SendPlan};
use crate::{
    Result,
    storage::{Database, Item, Task, identity, outbox},
    sync::{
        copies::hidden_circles::{self, Coverage},
        sync_state::SyncState,
    },
};

impl Planner<'_> {
    /// Makes a plan fit for a write that another copy may hold. Any other stays as it is.
    pub(super) fn allow_for_copies(
        &self,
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
        let (rosters, me) = (&self.sync_state.rosters, self.identity.id());
        let Some(others) = OtherCopies::of(rosters, me, *write_sequence, Rosters::NOW) else {
            return Ok(Some(plan));
        };
        let audiences: Vec<_> = parts.iter().map(|part| part.audience).collect();
        let in_doubt = Vec::from_iter(audiences.iter().map(|it| (*it, Loss::DeviceCopied)));
        if *withdrawn && parts.iter().all(|it| it.other_copies.is_none()) {
            // It may fail here only because it has applied already.
            return match may_be_in_the_rows(self.database, &others, item, &audiences)? {
                true => self.withdrawn(item, &in_doubt).map(Some),
                false => Ok(Some(plan)),
            };
        }
        if !self.is_level_with(&audiences) {
            return Ok(None);
        }
        let bound = match *withdrawn && audiences.contains(&Audience::Store) {
            true => &[Audience::Store],
            false => &audiences[..],
        };
        let scope = (
            bound,
            hidden_circles::needed(rosters, me, self.situation.ahead.failed_at()),
        );
        match may_be_logged(self.database, self.sync_state, &others, item, scope)? {
            None => return Ok(None),
            Some(false) => {
                name_their_writes(self.database, self.sync_state, &others, parts)?;
                return Ok(Some(plan));
            }
            Some(true) => {}
        }
        // A migration cannot be withdrawn.
        if matches!(item.task, Task::Migrate(_)) {
            return Ok(self.reject(Rejection::Superseded));
        }
        (first || *withdrawn)
            .then(|| self.withdrawn(item, &in_doubt))
            .transpose()
    }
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
            match hidden_circles::coverage(tally, needed) {
                Coverage::Enough(tally) if !tally.logged.contains(&item.id) => {}
                Coverage::Never if hidden_circles::outbox_waits(database, sync_state) => {
                    return Ok(None);
                }
                Coverage::Enough(_) | Coverage::Never => return Ok(Some(true)),
                Coverage::NotYet => return Ok(None),
            }
        }
    }
    may_be_in_the_rows(database, others, item, audiences).map(Some)
}

/// The same, as far as the audiences that are in view tell.
fn may_be_in_the_rows(
    database: &Database,
    others: &OtherCopies,
    item: &Item,
    audiences: &[Audience],
) -> Result<bool> {
    let (sequence, time) = (item.write_sequence.unwrap_or(0), database.time_of(item));
    let may_hold_it = |moved| identity::may_hold(database, moved, item.id, sequence);
    if !others.moved().iter().any(may_hold_it) {
        return Ok(false);
    }
    for audience in audiences {
        for author in others.enrolments() {
            let sequences = database.rows().sequences();
            if sequences.may_have(*audience, *author, sequence, time)? {
                return Ok(true);
            }
        }
        // The numbers do not show a write that went out withdrawn in format 5. If its copy had a reason other than
        // doubt, it has told its user `lost`, and the write must not apply after all.
        for author in others.ids() {
            let read = Position::START..=database.progress().data.position;
            let loss = (database.rows().losses()).loss_of(*audience, *author, item.id, read)?;
            if loss.is_some_and(|it| it != Loss::DeviceCopied) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The same for a migration, which cannot be withdrawn and so ends unsent. What cannot be read counts
/// as doubt.
pub(in crate::sync) fn is_migration_in_doubt(
    database: &Database,
    sync_state: &SyncState,
    me: DeviceId,
    item: &Item,
) -> bool {
    let sequence = item
        .write_sequence
        .filter(|_| matches!(item.task, Task::Migrate(_)));
    let others = sequence.and_then(|it| OtherCopies::of(&sync_state.rosters, me, it, Rosters::NOW));
    others.is_some_and(|others| {
        // Another copy with this id passes such a migration when it gives it up.
        outbox::is_passed(database, item)
            || may_be_in_the_rows(database, &others, item, &[Audience::Store]).unwrap_or(true)
    })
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
