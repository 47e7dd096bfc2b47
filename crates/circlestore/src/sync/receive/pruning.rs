//! Dropping what a roster's snapshot has made useless.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, CircleId};

use crate::{
    ItemState, OutboxItem, Result,
    storage::{Item, staging},
    sync::{
        audiences::{circles, transfers},
        batch::Batch,
        outcomes::items,
        session::phase::EndReason,
        signal::Signal,
    },
};

/// Drops the keys, and gives up the loads, that a roster can no longer account for after a snapshot.
pub(super) fn follow_snapshot(batch: &mut Batch<'_>, audience: Audience) -> Result<()> {
    batch.signals.push(Signal::SnapshotSigned(audience));
    batch.sync_state.freshly_pruned.insert(audience);
    // The blocks that are kept for a staging copy can no longer be checked or opened. A load of the store keeps none.
    let staged = batch.sync_state.staged.as_ref();
    if staged.is_some_and(|it| !it.contains(&Audience::Store))
        && batch.sync_state.rosters.horizon(audience)
            > staging::start_of_kept_writes(batch.database)?
    {
        transfers::abandon_staging(batch)?;
    }
    let sync_state = &mut *batch.sync_state;
    let Some(epochs) = sync_state.rosters.epochs(audience) else {
        return Ok(());
    };
    for epoch in sync_state.keyring.forget_old(audience, epochs) {
        batch.database.keys().drop_key(audience, epoch)?;
    }
    let horizon = sync_state.rosters.horizon(audience);
    let Some(circle) = audience.circle() else {
        let missing = &mut batch.database.progress_mut().missing;
        if missing
            .take_if(|epoch| epochs.has_forgotten(*epoch))
            .is_some()
        {
            batch.session.end(EndReason::KeyNoLongerMissing);
        }
        return Ok(());
    };
    // A relay sends no more of the writes up to the horizon, but some may be waiting on the disk.
    let is_behind = match sync_state.load_of(circle) {
        Some(load) => load.start.unwrap_or_default() < horizon,
        None => {
            transfers::first_in_gap(batch.database, circle)?.is_some_and(|first| first <= horizon)
        }
    };
    if is_behind {
        circles::reload_from_checkpoint(batch, circle)?;
    }
    Ok(())
}

/// Follows the end of the rosters' changes, once they are complete.
pub(super) fn settle_snapshots(batch: &mut Batch<'_>) -> Result<()> {
    let (sync_state, unsaved) = (&mut *batch.sync_state, &mut batch.unsaved);
    for (circle, rows) in sync_state.rosters.drop_those_cut_short() {
        tracing::warn!(%circle, "a relay has sent less of a roster than this device has had before");
        unsaved.rosters.extend(rows);
        unsaved.members.insert(circle);
    }
    let pruned = std::mem::take(&mut sync_state.freshly_pruned);
    let circles: BTreeSet<_> = match pruned.contains(&Audience::Store) {
        true => sync_state
            .rosters
            .circles()
            .map(|(circle, _)| circle)
            .collect(),
        false => pruned.iter().filter_map(|it| it.circle()).collect(),
    };
    // Whoever has kept a circle's keys may return to it.
    let keyed = BTreeSet::from_iter(sync_state.keyring.iter().filter_map(|(it, ..)| it.circle()));
    if let Some(user) = sync_state.user_of(batch.identity.id()) {
        for circle in circles
            .into_iter()
            .filter(|it| !sync_state.held.contains_key(it) && !keyed.contains(it))
        {
            unsaved
                .rosters
                .extend(sync_state.rosters.keep_only_what_concerns(user, circle));
        }
    }
    finish_skipped_changes(batch)
}

/// Ends this device's own changes that a relay has called saved, and that a snapshot has taken the
/// place of. It never sees them in the log, so only the relay's word says that they applied. A removal that
/// the rosters contradict stays, and the device seals nothing behind it.
pub(super) fn finish_skipped_changes(batch: &mut Batch<'_>) -> Result<()> {
    let (rosters, progress) = (&batch.sync_state.rosters, batch.database.progress());
    let creator = progress.identity.first_id(batch.identity.id());
    let skipped = |item: &Item| {
        let audience = item
            .task
            .roster_changed(CircleId::created_by(creator, item.id))?;
        let (saved, lost) = (
            item.saved?,
            audience.circle().filter(|it| rosters.circle(*it).is_none()),
        );
        let through = match lost {
            None => rosters.latest_snapshot(audience)?,
            Some(circle) if rosters.has_let_go_of(circle) => progress.roster.position,
            Some(_) => rosters.horizon(Audience::Store),
        };
        let is_false = item.is_contradicted(rosters, saved, saved);
        (saved <= through && !is_false).then_some((item.id, lost))
    };
    let skipped: Vec<_> = batch
        .database
        .outbox()
        .items()
        .iter()
        .filter(|it| it.saved.is_some())
        .filter_map(skipped)
        .collect();
    for (id, lost) in skipped {
        // A circle that the app created here is in view, although this device never had its roster.
        if let Some(circle) = lost.filter(|it| !batch.sync_state.held.contains_key(it))
            && batch.database.directory().circle_state(circle)?.is_some()
        {
            circles::purge(batch, circle)?;
        }
        items::finish(batch, id, ItemState::Saved, Some(OutboxItem::NO_VERDICT))?;
    }
    Ok(())
}
