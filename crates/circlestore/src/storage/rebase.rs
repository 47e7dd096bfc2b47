//! The app's tables hold the confirmed rows with this device's undecided writes on top. This file
//! keeps that true as writes are queued, confirmed and overtaken by other devices' writes.
//!
//! The work follows what has changed, not the length of the outbox:
//!
//! - An own write that the log confirms stays where it is, and only its effects are recorded.
//! - Any other write is folded beneath the undecided ones. Only those that it overlaps are taken
//!   off ([`super::overlay`]), and they are put back through the same fold before the commit.
//! - Whatever reads or replaces whole tables, such as a migration or a load, takes all of them off.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, CircleId, DeviceId, Position, WriteId};
use circlestore_rows::{
    Access, Draft, FoldInput, LaterWrites, Loss, Rows, Tentative, Undo, Verdicts,
};

use super::{
    Database, FORMER_ROWS_AT, Item, Sql, Task, directory::ShownRosters, late_writes, outbox,
    stored_undo,
};
use crate::{AudienceState, Result};

/// A place before every item of the outbox.
const BEFORE_ALL: i64 = 0;

/// A write, why it does not hold, and what it has done if it does.
type TentativeVerdict = (WriteId, Vec<(Audience, Loss)>, Undo);

/// Puts a new write on top and in the outbox, or fails with the rule that it breaks.
pub(crate) fn push_write(
    database: &mut Database,
    device: DeviceId,
    id: WriteId,
    draft: Draft,
) -> Result<()> {
    let write = tentative(database, device, id, &draft)?;
    let applied = database.rows.apply_tentative(&write, &|_| false, None)?;
    if let Some(failure) = applied.verdicts.failure() {
        return Err(circlestore_rows::Error::from(failure.clone()).into());
    }
    let content = database.rows.describe(&draft);
    outbox::push_applied(database, id, &draft, &applied, content)
}

/// Decides the write at `position`, the next in the log. If it `is_own` and in the outbox, the
/// caller must then [finish](finish_item) that item. [`put_writes_back`] must
/// follow in the same transaction.
pub(crate) fn fold(
    database: &mut Database,
    position: Position,
    write: &FoldInput<'_>,
    is_own: bool,
) -> Result<Verdicts> {
    if let Some(index) = database.outbox.index_of(write.id).filter(|_| is_own) {
        if let Some(verdicts) = confirm_in_place(database, index, position, write)? {
            return Ok(verdicts);
        }
        take_write_off(database, write.id)?;
    }
    let later = database.overlay.writes_after(&database.outbox, BEFORE_ALL);
    let later = later.as_ref().map(|it| it as &dyn LaterWrites);
    Ok(database.rows.fold_beneath(position, write, later)?)
}

fn confirm_in_place(
    database: &mut Database,
    index: usize,
    position: Position,
    write: &FoldInput<'_>,
) -> Result<Option<Verdicts>> {
    let items = database.outbox.items();
    let item = &items[index];
    // With an earlier write beneath it, what it did was not done to the confirmed rows.
    let is_lowest = !items.range(..index).any(|it| database.overlay.is_on(it));
    if !(is_lowest && database.overlay.is_on(item) && item.showing.is_shown()) {
        return Ok(None);
    }
    let undo = stored_undo::load(database.rows.connection(), item.seq)?;
    let cut = database.rows.shown().rows_cut_by(&undo);
    let verdicts = database.rows.confirm_in_place(position, write, undo)?;
    if verdicts.is_some() {
        database.overlay.note_confirmed(item.seq);
        // Those references have records only now, which a later write that clears one must mark.
        if !cut.is_empty() {
            let rows = database.rows.shown();
            (database.overlay).take_off_overlapping(rows, &database.outbox, item.seq, &cut)?;
        }
    }
    Ok(verdicts)
}

/// Leaves only the confirmed rows. [`put_writes_back`] must follow in the same
/// transaction, and the two cost as much as making all the undecided writes again.
pub(crate) fn take_writes_off(database: &mut Database) -> Result<()> {
    Ok(database
        .overlay
        .take_all_off(database.rows.shown(), &database.outbox)?)
}

/// Applies the writes again that a library of format 8 has left in the outbox. A new write must see their rows' identities.
pub(crate) fn give_shown_rows_identities(database: &mut Database, device: DeviceId) -> Result<()> {
    const LEFT_BY_THE_CONVERSION: &str = "writes shown without identities";
    let is_due = database
        .read(|it| it.get::<bool>(LEFT_BY_THE_CONVERSION))?
        .is_some();
    if !is_due || database.access != super::Access::ReadAndWrite {
        return Ok(());
    }
    database.write(super::Durability::Recomputable, |database| {
        take_writes_off(database)?;
        put_writes_back(database, device)?;
        database.forget(LEFT_BY_THE_CONVERSION)
    })
}

/// Whether an undecided write could hold or not according to who manages one of these circles.
pub(crate) fn has_ruled_writes_in(database: &Database, circles: &BTreeSet<CircleId>) -> bool {
    let is_concerned = |item: &Item| {
        let mut written = item.task.written().into_iter().filter_map(|it| it.circle());
        written.any(|circle| circles.contains(&circle))
    };
    !circles.is_empty()
        && database
            .rows
            .schema()
            .is_some_and(|it| it.has_write_rules())
        && database.outbox.items().iter().any(is_concerned)
}

/// As [`take_writes_off`], where the tables have only the confirmed rows already.
pub(crate) fn note_writes_are_off(database: &mut Database) {
    database.overlay.note_all_off();
}

/// Takes a queued write off, if it is on, with the later ones that overlap it.
pub(super) fn take_write_off(database: &mut Database, id: WriteId) -> Result<()> {
    if let Some(item) = database.outbox.item(id) {
        database
            .overlay
            .take_off(database.rows.shown(), &database.outbox, item)?;
    }
    Ok(())
}

/// The write `id` has begun or ceased to hold, so those that build on it must be tried again.
pub(super) fn take_dependents_off(database: &mut Database, id: WriteId) -> Result<()> {
    let outcome = [Access::to_outcome_of(id)];
    database.overlay.take_off_overlapping(
        database.rows.shown(),
        &database.outbox,
        BEFORE_ALL,
        &outcome,
    )?;
    Ok(())
}

/// Applies the writes that are off again, in the outbox's order.
pub(crate) fn put_writes_back(database: &mut Database, device: DeviceId) -> Result<()> {
    let (mut done, mut count) = (BEFORE_ALL, 0);
    // Putting one back can take later ones off, but never an earlier one.
    while let Some(seq) = database.overlay.next_to_put_back(&database.outbox, done) {
        database.outbox.note_change();
        done = seq;
        if let Some(item) = database.outbox.item_at(seq).filter(|it| it.task.is_write()) {
            put_back(database, device, &item.clone())?;
            count += 1;
        }
    }
    database.overlay.met_by = None;
    database.overlay.earlier_edits = Default::default();
    if count > 0 {
        let queued = database.outbox.items().len();
        tracing::trace!(count, queued, "applied undecided writes again");
    }
    Ok(())
}

fn put_back(database: &mut Database, device: DeviceId, item: &Item) -> Result<()> {
    let applied = apply_again(database, device, item)?;
    if let Some(applied) = &applied {
        database.overlay.note_put_back(item.seq, &applied.footprint);
    }
    let is_shown = outbox::store_outcome(database, item.seq, applied.as_ref())?;
    if is_shown != item.showing.is_shown() {
        take_dependents_off(database, item.id)?;
    }
    Ok(())
}

/// Takes every write off and puts it back, and then rolls that back. `look` is called with the
/// confirmed rows, and again with the writes on top. Returns the writes whose outcome was not
/// the stored one.
pub(crate) fn rehearse_full_rebase(
    database: &mut Database,
    device: DeviceId,
    mut look: impl FnMut(&Rows) -> Result<()>,
) -> Result<Vec<WriteId>> {
    database.read(|_| Ok(()))?;
    // What is in memory is set aside, and not read again afterwards, so that a mistake in it
    // is still there for the next rehearsal to find.
    let (outbox, overlay) = (
        database.outbox.clone(),
        std::mem::take(&mut database.overlay),
    );
    let rehearsed = database.rows.begin().map_err(Into::into).and_then(|()| {
        let before = outcomes(database)?;
        take_writes_off(database)?;
        look(&database.rows)?;
        put_writes_back(database, device)?;
        look(&database.rows)?;
        let pairs = before.into_iter().zip(outcomes(database)?);
        Ok(pairs.filter(|(a, b)| a != b).map(|(it, _)| it.0).collect())
    });
    (database.outbox, database.overlay) = (outbox, overlay);
    database.rows.rollback()?;
    rehearsed
}

fn outcomes(database: &Database) -> Result<Vec<TentativeVerdict>> {
    let writes = database
        .outbox
        .items()
        .iter()
        .filter(|it| it.task.is_write());
    let outcome = |item: &Item| {
        let undo = stored_undo::load(database.rows.connection(), item.seq)?;
        Ok((item.id, item.showing.losses().to_vec(), undo))
    };
    writes.map(outcome).collect()
}

/// `None` if the write cannot even be tried.
fn apply_again(
    database: &mut Database,
    device: DeviceId,
    item: &Item,
) -> Result<Option<Tentative>> {
    // Even one that is out of view is converted now, since the outcome of this replaces the rows that it was last shown on.
    let draft = late_writes::converted_draft_of(database, item)?;
    let in_view = audiences_in_view(database, item.task.written())?;
    if matches!(&item.task, Task::Write(write) if write.is_doomed()) || in_view.is_empty() {
        return Ok(None);
    }
    let mut write = tentative(database, device, item.id, &draft)?;
    (write.parts).retain(|(audience, _)| in_view.contains(audience));
    let later = database.overlay.writes_after(&database.outbox, item.seq);
    let later = later.as_ref().map(|it| it as &dyn LaterWrites);
    let does_not_hold = |id| database.outbox.does_not_hold(id);
    match database.rows.apply_tentative(&write, &does_not_hold, later) {
        // The log is about to replace the damaged row, and the write is put back then.
        Err(error)
            if error.is_an_unreadable_value()
                && database.get::<Position>(FORMER_ROWS_AT)?.is_some() =>
        {
            Ok(None)
        }
        applied => Ok(Some(applied?)),
    }
}

/// Those of a write's audiences whose parts are shown. A circle that is reloading hides only its own
/// part, as it does of a write that has applied. One that the user has left hides the whole write,
/// which is about to be rejected.
fn audiences_in_view(database: &Database, audiences: Vec<Audience>) -> Result<Vec<Audience>> {
    if database.progress.revoked || database.rows.schema().is_none() {
        return Ok(Vec::new());
    }
    let mut in_view = Vec::new();
    for audience in audiences {
        let state = match audience {
            Audience::Store => Some(AudienceState::Ready),
            Audience::Circle(circle) => database.directory().circle_state(circle)?,
        };
        match state {
            Some(AudienceState::Ready) => in_view.push(audience),
            Some(AudienceState::Reloading) => {}
            None => return Ok(Vec::new()),
        }
    }
    Ok(in_view)
}

fn tentative<'d>(
    database: &Database,
    device: DeviceId,
    id: WriteId,
    draft: &'d Draft,
) -> Result<FoldInput<'d>> {
    let matters = database
        .rows
        .schema()
        .is_some_and(|schema| schema.has_write_rules());
    Ok(FoldInput {
        id,
        device,
        author: database.user()?,
        by_admin: matters && database.directory().is_admin(database.user()?)?,
        rosters: &ShownRosters,
        withdrawn: false,
        part_count: draft.parts.len(),
        parts: draft
            .parts
            .iter()
            .map(|(audience, part)| (*audience, Some(part)))
            .collect(),
        lengths: Vec::new(),
    })
}

#[cfg(all(test, feature = "native"))]
mod tests;
