//! Dropping what has been downloaded for a load, and the staging copy that was to use it.

use circlestore_protocol::{
    Audience, CircleId, Identity, Position,
    codec::{decode, encode},
    message::{Mark, PositionedEntry},
};

use crate::{
    Result,
    storage::{Database, Sql, staging},
    sync::{
        batch::{Batch, Unsaved},
        session::phase::EndReason,
        signal::Signal,
        state::{
            STAGED_LOAD, SyncState,
            gaps::{Gap, Gaps},
            rereading::{BLOCKS, DOWNLOADED},
            transfer::Transfer,
        },
    },
};

/// Forgets a transfer. If it was the store's first, the app's tables are no longer on their way.
pub(in crate::sync) fn drop_transfer(batch: &mut Batch<'_>, audience: Audience) -> Result<()> {
    let transfer = take_transfer(batch, audience)?;
    if audience == Audience::Store && batch.sync_state.rereading.is_some() {
        drop_blocks(batch)?;
    } else if audience == Audience::Store && transfer.is_some_and(|it| it.is_from_nothing()) {
        batch.take_writes_off()?;
        batch.database.rows_mut().purge_all()?;
    }
    Ok(())
}

/// Forgets all that has been downloaded for an audience's load.
pub(in crate::sync) fn take_transfer(
    batch: &mut Batch<'_>,
    audience: Audience,
) -> Result<Option<Transfer>> {
    if audience == Audience::Store {
        drop_shortcuts(batch)?;
    }
    batch.signals.push(Signal::TransferEnded(audience));
    batch.sync_state.applied.remove(&audience);
    // A staging copy has the downloads of other loads as they were, and would bring them back.
    let had_downloads = staging::delete_downloads(batch.database.connection(), audience)?;
    let staged = batch.sync_state.staged.as_ref();
    if had_downloads || staged.is_some_and(|audiences| audiences.contains(&audience)) {
        abandon_staging(batch)?;
    }
    let transfer = batch.sync_state.transfers.remove(&audience);
    batch
        .unsaved
        .transfers
        .extend(transfer.as_ref().map(|_| audience));
    Ok(transfer)
}

pub(in crate::sync) fn save_transfers(
    database: &Database,
    sync_state: &SyncState,
    unsaved: &Unsaved,
) -> Result<()> {
    for audience in &unsaved.transfers {
        match sync_state.transfers.get(audience) {
            Some(transfer) => {
                let row = (audience.to_string(), encode(transfer));
                database.run(
                    "INSERT OR REPLACE INTO circlestore__transfers VALUES (?, ?)",
                    row,
                )?
            }
            None => database.run(
                "DELETE FROM circlestore__transfers WHERE audience = ?",
                [audience.to_string()],
            )?,
        };
    }
    Ok(())
}

/// Gives up the staging copy, if there is one. Its file goes after the commit.
pub(in crate::sync) fn abandon_staging(batch: &mut Batch<'_>) -> Result<()> {
    let Some(audiences) = batch.sync_state.staged.take() else {
        return Ok(());
    };
    tracing::info!("the staging copy is given up");
    batch.database.forget(STAGED_LOAD)?;
    let was_followed = std::mem::take(&mut batch.sync_state.is_followed);
    staging::end_staging(batch.database)?;
    batch.unsaved.has_unused_files = true;
    batch.sync_state.applied.clear();
    let is_folding =
        was_followed && batch.session.delivered() == batch.database.progress().data.position;
    // Only a load of the store can go on in a session whose blocks are passed over.
    if !is_folding && !audiences.contains(&Audience::Store) {
        batch.session.end(EndReason::StagingCopyAbandoned);
    }
    Ok(())
}

/// Follows the end of the store's load, whether that has arrived or has been dropped.
fn drop_shortcuts(batch: &mut Batch<'_>) -> Result<()> {
    for circle in Vec::from_iter(batch.sync_state.shortcuts().map(|(circle, _)| circle)) {
        take_transfer(batch, circle.into())?;
    }
    Ok(())
}

/// A circle that has left the view has no part in the store's load.
pub(in crate::sync) fn forget_gap(batch: &mut Batch<'_>, circle: CircleId) -> Result<()> {
    if let Some(transfer) = batch.sync_state.transfers.get_mut(&Audience::Store) {
        transfer.gaps.unfilled.remove(&circle);
        batch.unsaved.transfers.insert(Audience::Store);
        let delete = "DELETE FROM circlestore__tails WHERE audience = 'store' AND circle = ?";
        batch.database.run(delete, [circle.to_string()])?;
    }
    Ok(())
}

/// The position of the first write that has been downloaded for a circle to follow the store's load.
pub(in crate::sync) fn first_in_gap(
    database: &Database,
    circle: CircleId,
) -> Result<Option<Position>> {
    let sql = "SELECT page FROM circlestore__tails WHERE audience = 'store' AND circle = ? ORDER BY last LIMIT 1";
    let pages = database.select(sql, [circle.to_string()], |row| {
        Ok(decode::<Vec<PositionedEntry>>(row.get_ref(0)?.as_blob()?))
    })?;
    let page = pages.into_iter().next().transpose()?;
    Ok(page.and_then(|page| Some(page.first()?.position)))
}

/// Drops the blocks on disk, since what they were to follow is gone.
pub(super) fn drop_blocks(batch: &mut Batch<'_>) -> Result<()> {
    if let Some(rereading) = &mut batch.sync_state.rereading {
        if rereading.has_begun() {
            batch.session.end(EndReason::ReplayingStore);
        }
        rereading.downloaded = Mark::default();
        let delete = "DELETE FROM circlestore__tails WHERE audience = ?";
        batch.database.run(delete, [BLOCKS])?;
        batch.database.forget(DOWNLOADED)?;
    }
    Ok(())
}

/// What the circles in view need to follow the store to `target`. One that this device has been
/// removed from goes only as far as the removal, for the verdicts on its own last writes.
pub(in crate::sync) fn gaps(
    database: &Database,
    sync_state: &SyncState,
    identity: &Identity,
    target: Position,
) -> Gaps {
    let held = sync_state.held.iter();
    let ready = held.filter(|(_, held)| held.load.is_none());
    let gaps = ready.filter_map(|(&circle, held)| {
        let rosters = &sync_state.rosters;
        let period = rosters.access(identity.id(), circle.into(), held.since)?;
        let start = database.progress().data.position.max(held.since);
        let gap = Gap {
            start,
            after: start,
            through: period
                .until
                .map_or(target, |until| target.min(Position(until.0 - 1))),
            writes: 0,
        };
        (gap.after < gap.through).then_some((circle, gap))
    });
    Gaps {
        unfilled: gaps.collect(),
        ..Gaps::default()
    }
}

/// Has a circle's gap fetched again from its start.
pub(in crate::sync) fn reopen_gap(batch: &mut Batch<'_>, circle: CircleId) -> Result<()> {
    forget_gap(batch, circle)?;
    let Some(store) = batch.sync_state.transfers.get(&Audience::Store) else {
        return Ok(());
    };
    let target = store.through.position;
    let mut whole = gaps(batch.database, batch.sync_state, &batch.identity, target);
    if let Some(store) = batch.sync_state.transfers.get_mut(&Audience::Store) {
        store.gaps.too_long.remove(&circle);
        (store.gaps.unfilled).extend(whole.unfilled.remove_entry(&circle));
    }
    Ok(())
}
