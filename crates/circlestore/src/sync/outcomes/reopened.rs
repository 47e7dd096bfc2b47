//! Verdicts on this device's own writes that a reset may have turned round.
//!
//! A replay decides those writes again, but a checkpoint passes over them. So the device notes which
//! of them had lost, and compares that with the records of losses that it loads. Where those have been pruned,
//! it cannot know which verdict stands, and says so.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, Position, WriteId};
use circlestore_rows::Loss;

use super::{items, recorded_losses};
use crate::{
    ItemState, Result,
    storage::{Database, Sql, outbox, places::Places},
    sync::batch::Batch,
};

const REOPENED: &str = "reopened verdicts";

/// For each audience, the first and the last position that a reset has rewritten, and where this
/// device's writes had lost between them.
type Reopened = BTreeMap<Audience, (Position, Position, BTreeMap<Position, WriteId>)>;

/// A reset has rewritten an audience's history from `since` on, and its rows are about to be read
/// again. The store's history is every circle's too.
pub(in crate::sync) fn note(batch: &Batch<'_>, reset: Audience, since: Position) -> Result<()> {
    let mut reopened: Reopened = batch.database.get(REOPENED)?.unwrap_or_default();
    let now = batch.database.rows_position()?;
    let circles = batch.sync_state.held.keys().map(|it| Audience::from(*it));
    let audiences = circles.chain([Audience::Store]);
    for audience in audiences.filter(|it| reset == Audience::Store || *it == reset) {
        let (first, last, lost) =
            (reopened.entry(audience)).or_insert((since, now, BTreeMap::new()));
        (*first, *last) = (since.min(*first), now.max(*last));
        Places(batch.database.connection()).reopen(audience, since)?;
        let losses = own_losses(batch, audience, since, now)?;
        lost.extend(losses.into_iter().map(|(position, id, _)| (position, id)));
    }
    batch.database.put(REOPENED, &reopened)
}

/// The audience's rows have come to `reached` by a load.
pub(super) fn settle(batch: &mut Batch<'_>, audience: Audience, reached: Position) -> Result<()> {
    let mut reopened: Reopened = batch.database.get(REOPENED)?.unwrap_or_default();
    let Some((first, last, had_lost)) = reopened.remove(&audience) else {
        return Ok(());
    };
    let losses = own_losses(batch, audience, first, reached.min(last))?;
    for &(position, id, error) in &losses {
        // A copy's withdrawn entry may have lost all along, beside the entry by which the write applied.
        let is_a_copys = error == Loss::DeviceCopied.name() && had_lost.contains_key(&position);
        if !is_a_copys && outbox::has_applied(batch.database, id)? {
            items::finish(batch, id, ItemState::Lost, Some(error))?;
        }
    }
    let known_after = batch.database.rows().losses().verdicts_start(audience)?;
    let circles = batch.sync_state.held.iter();
    let in_view = circles.filter(|(_, it)| it.load.is_none());
    let in_view = Vec::from_iter(
        in_view
            .map(|(it, _)| Audience::from(*it))
            .chain([Audience::Store]),
    );
    let has_no_loss = |batch: &Batch<'_>, id| {
        recorded_losses::recorded_loss(batch, id, reached, in_view.iter().copied())
            .map(|it| it.is_none())
    };
    for (position, id) in had_lost {
        let is_known = known_after < position && position <= reached;
        // It has applied only if none of its other parts has lost.
        if is_known && losses.iter().all(|(_, lost, _)| *lost != id) && has_no_loss(batch, id)? {
            items::finish(batch, id, ItemState::Applied, None)?;
        }
    }
    for (position, id) in Places(batch.database.connection()).take_reopened(audience, reached)? {
        if position <= known_after && has_no_loss(batch, id)? {
            batch
                .events
                .extend(outbox::withdraw_verdict(batch.database, id)?);
        }
    }
    match reached < last {
        true => Ok(()),
        false => batch.database.put(REOPENED, &reopened),
    }
}

/// For a device that leaves its log, where the noted positions mean other entries.
pub(in crate::sync) fn forget(database: &Database) -> Result<()> {
    database.forget(REOPENED)
}

fn own_losses(
    batch: &Batch<'_>,
    audience: Audience,
    first: Position,
    last: Position,
) -> Result<Vec<(Position, WriteId, &'static str)>> {
    let (records, mut losses) = (batch.database.rows().losses(), Vec::new());
    let former = batch.database.progress().identity.former();
    for &author in former.iter().chain([&batch.identity.id()]) {
        losses.extend(records.losses_by(audience, author, first..=last)?);
    }
    Ok(losses)
}
