//! A user's own lost writes to a circle that she is out of by the time that she could give them back.
//!
//! She is sent none of the circle's writes that come back, so her device cannot tell whether anyone else had
//! hers. It lists their changes in `circlestore_voided_rows`, much as it keeps those of a rejected write. It keeps
//! no more of what other users wrote than it would of that, except the rows that she had moved out of the store.
//! Every user could read those, and the store's half of her move can come back alone and delete them.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Audience, DeviceId, Position, Rejection, ReturnedWrite, Rosters, WriteId,
};
use circlestore_rows::{Loss, OpenedPart, RowChange, WritePurpose};

use super::{
    handover,
    writes::{AT_ONCE, first_changes},
};
use crate::{
    ItemState, Result,
    storage::{
        Database, Sql, held_over,
        kept_entries::{KeptWrite, Owed, OwedPlace},
        outbox,
    },
    sync::{copies, receive::batch::ReceiveBatch},
};

/// The record of a position, for each rewind, from which on the log that the device left was certainly lost.
pub(super) const LOST_FROM: &str = "lost from";
/// The same for this device's own writes, of which it can tell more.
pub(super) const OWN_LOST_FROM: &str = "own writes lost from";
type LostFrom = BTreeMap<u32, Position>;
/// The record of the user's latest spanning writes that the present log has got back with more than their store part,
/// and of the devices that gave them back.
pub(super) const BACK_WHOLE: &str = "own writes back whole";
type BackWhole = Vec<(WriteId, DeviceId)>;
const MOST_BACK_WHOLE: usize = 1024;

/// Notes that position, as the device leaves `former` for `restored`, which ends at `head`.
pub(super) fn note_rewind(
    database: &Database,
    rewinds: u32,
    former: &Rosters,
    restored: &Rosters,
    head: Position,
) -> Result<()> {
    let known = former.restarts().all();
    let mut restarts = restored.restarts().all().iter();
    let first_new = restarts.find(|it| known.iter().all(|known| known.id != it.id));
    let mut lost_from: LostFrom = database.get(LOST_FROM)?.unwrap_or_default();
    lost_from.insert(rewinds, first_new.map_or(head.next(), |it| it.position));
    database.forget(BACK_WHOLE)?;
    database.put(LOST_FROM, &lost_from)
}

/// Follows a write of the user's that `giver` has given back to the store and to a circle at once.
pub(super) fn note_back_whole(database: &Database, write: WriteId, giver: DeviceId) -> Result<()> {
    let mut back: BackWhole = database.get(BACK_WHOLE)?.unwrap_or_default();
    back.insert(0, (write, giver));
    back.truncate(MOST_BACK_WHOLE);
    database.put(BACK_WHOLE, &back)
}

/// Notes where the restored log has this device's last entry, just before the device leaves its own log. A write of
/// its own that it has read at a later position is lost, unless another device had given that back.
pub(super) fn note_last_entry(batch: &ReceiveBatch<'_>, last: Option<Position>) -> Result<()> {
    let restart = batch.sync_state.rosters.restarts().latest();
    let given_back_until = restart.map_or(Some(Position::START), |it| it.until);
    let Some((last, until)) = last.zip(given_back_until) else {
        return Ok(());
    };
    let mut lost_from: LostFrom = batch.database.get(OWN_LOST_FROM)?.unwrap_or_default();
    lost_from.insert(
        batch.sync_state.recovery.rewinds() + 1,
        last.max(until).next(),
    );
    batch.database.put(OWN_LOST_FROM, &lost_from)
}

/// Whether a position of the log that the device has followed in that rewind is certainly not from the backup.
pub(super) fn is_past_the_backup(
    database: &Database,
    rewinds: u32,
    position: Position,
) -> Result<bool> {
    let lost_from: LostFrom = database.get(LOST_FROM)?.unwrap_or_default();
    Ok(lost_from.get(&rewinds).is_some_and(|it| *it <= position))
}

/// Ends an owed write of this device as lost if it has come back and lost, since a load may have passed over that.
pub(super) fn revise_verdict(
    batch: &mut ReceiveBatch<'_>,
    parts: &[Owed<KeptWrite>],
) -> Result<()> {
    let (database, entry) = (&*batch.database, &parts[0].kept.signed.entry);
    let (author, id) = (entry.author, entry.stamp.id);
    if !copies::is_own(database, &batch.identity, author, id) || !outbox::has_applied(database, id)?
    {
        return Ok(());
    }
    let mut losses = Vec::new();
    for part in parts.iter().filter(|it| it.kept.loss.is_none()) {
        let folded = Position::START..=database.progress().data.position;
        losses.extend((database.rows().losses()).loss_of(part.audience, author, id, folded)?);
    }
    match losses
        .into_iter()
        .min_by_key(|it| *it == Loss::AnotherPartLost)
    {
        Some(loss) => batch.finish_item(id, ItemState::Lost, Some(loss.name())),
        None => Ok(()),
    }
}

/// Lists the changes of those writes. The circle's owed writes and former rows must not be forgotten yet.
pub(super) fn list(batch: &ReceiveBatch<'_>, circle: Audience) -> Result<()> {
    let database = &*batch.database;
    let Some(lost_from) = database.get::<LostFrom>(LOST_FROM)? else {
        return Ok(());
    };
    let own_lost_from: LostFrom = database.get(OWN_LOST_FROM)?.unwrap_or_default();
    let mut after = OwedPlace::START;
    loop {
        let page = database.kept_entries().owed_writes(after, AT_ONCE)?;
        let Some(last) = page.last() else {
            return Ok(());
        };
        after = last.place;
        for owed in page.iter().filter(|it| it.audience == circle) {
            let (log, position) = owed.place.in_lost_log();
            let is_past = |of: &LostFrom| of.get(&log).is_some_and(|from| *from <= position);
            let is_this_devices = owed.kept.signed.entry.author == batch.identity.id();
            if (is_past(&lost_from) || (is_this_devices && is_past(&own_lost_from)))
                && let Some(part) = own_changes(batch, owed)?
            {
                let rows =
                    (database.rows().loose_rows()).of_former_part(circle, position, &part)?;
                for (change, row) in part.changes.iter().zip(rows) {
                    // A move also updates those of the circle's own rows that refer to a moved one.
                    if part.terms.purpose == WritePurpose::Edit
                        || matches!(change, RowChange::Insert { .. })
                    {
                        held_over::keep_change(database, &row, Rejection::AccessLost.name())?;
                    }
                }
            }
        }
    }
}

/// The changes of an owed part that the user has written, unless the log or the outbox has it.
fn own_changes(batch: &ReceiveBatch<'_>, owed: &Owed<KeptWrite>) -> Result<Option<OpenedPart>> {
    let (database, entry) = (&*batch.database, &owed.kept.signed.entry);
    let user = batch.sync_state.user_of(entry.author);
    let is_own = entry.author == batch.identity.id()
        || user.is_some_and(|it| Some(it) == database.progress().user);
    if !is_own
        || database.outbox().item(entry.stamp.id).is_some()
        || (database.kept_entries()).has_write(owed.audience, entry.stamp.id)?
    {
        return Ok(None);
    }
    let Some(proof) = entry.prove_sequence(batch.sync_state.rosters.id()) else {
        return Ok(None);
    };
    let header = ReturnedWrite {
        author: entry.author,
        proof,
        withdrawn: false,
    };
    let Some(part) = first_changes(batch, &header, owed.audience, &owed.kept) else {
        return Ok(None);
    };
    // Any other move, an undo or a restore copies the rows of a circle. So does what she has restated earlier.
    let is_listed = match part.terms.purpose {
        WritePurpose::Edit => true,
        WritePurpose::Move => may_be_the_last_copy(batch, &header, owed, &part)?,
        _ => false,
    };
    Ok((is_listed && !part.terms.restates).then_some(part))
}

/// Whether a move's part inserts only rows of the store, which the store may no longer have, and which no member is
/// known to have or to list.
fn may_be_the_last_copy(
    batch: &ReceiveBatch<'_>,
    header: &ReturnedWrite,
    owed: &Owed<KeptWrite>,
    part: &OpenedPart,
) -> Result<bool> {
    let (database, kept, rosters) = (&*batch.database, &owed.kept, &batch.sync_state.rosters);
    let write = kept.signed.entry.write();
    // After a delete, an insert may be one of the circle's own rows under a new key.
    let is_from_the_store = write.is_some_and(|it| it.in_store && it.slots.len() == 2)
        && !(part.changes.iter()).any(|it| matches!(it, RowChange::Delete { .. }));
    let folded = Position::START..=database.progress().data.position;
    let losses = database.rows().losses();
    let loss = losses.loss_of(Audience::Store, header.author, header.proof.id, folded)?;
    // The device is not shown the other part, and anyone can add one for a circle of her own.
    let is_member = |it| rosters.access(it, owed.audience, Rosters::NOW).is_some();
    let back: BackWhole = database.get(BACK_WHOLE)?.unwrap_or_default();
    let is_back = (back.iter()).any(|&(id, giver)| id == header.proof.id && is_member(giver));
    Ok(is_from_the_store
        && !is_back
        && kept.loss.or(loss).is_none()
        && !handover::will_count(batch, &header.proof)?)
}
