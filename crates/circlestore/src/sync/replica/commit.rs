//! The end of every transaction: what it has changed in memory is saved, and the undecided writes go back on the rows.

use circlestore_protocol::{Audience, Position};

use super::directory;
use crate::{
    Event, Result,
    storage::{
        file_store::{self, checks, restores},
        handovers, held_over, old_copy, rebase, suspension, traces,
    },
    sync::{
        audiences::{circles, transfers},
        batch::Batch,
        copies::new_id,
        losses::steps,
        outcomes::items,
        upkeep::Upkeep,
    },
};

/// Ends a batch, and returns what the app is to hear of it.
pub(super) fn finish(batch: &mut Batch<'_>, upkeep: &mut Upkeep) -> Result<Vec<Event>> {
    steps::conclude(batch)?;
    // A staging copy may have keys or rows that are about to be wiped out here.
    if !batch.unsaved.purged.is_empty() || !batch.unsaved.outlived.is_empty() {
        transfers::abandon_staging(batch)?;
    }
    let mut has_traces = batch.unsaved.has_unused_files;
    let has_roster_changes = !batch.unsaved.rosters.is_empty()
        || !batch.unsaved.purged.is_empty()
        || !batch.unsaved.users.is_empty()
        || !batch.unsaved.members.is_empty()
        || (batch.events.iter()).any(|it| matches!(it, Event::Circle { .. }));
    directory::save_rosters(batch)?;
    old_copy::note_syncing(batch.database, has_roster_changes)?;
    suspension::set(
        batch.database,
        batch.sync_state.is_suspended(batch.identity.id()),
    )?;
    new_id::start_timing_ids(batch);
    transfers::save_transfers(batch.database, batch.sync_state, &batch.unsaved)?;
    circles::save_circles(batch)?;
    release_held_over(batch)?;
    forget_an_admins_handovers(batch)?;
    follow_rosters_for_files(batch)?;
    rebase::put_writes_back(batch.database, batch.identity.id())?;
    for audience in &batch.unsaved.purged {
        traces::note_purge(batch.database, batch.identity.id(), *audience)?;
        has_traces = true;
    }
    has_traces |= traces::note_drops(batch.database)?;
    has_traces |= crate::storage::file_store::purging::sweep(batch.database)?;
    let outlived = &batch.unsaved.outlived;
    if batch.unsaved.has_strays || !outlived.is_empty() {
        traces::note_leftovers(batch.database, batch.identity.id(), outlived)?;
    }
    // A scrub writes the whole outbox again. So the items that leave it one after another are
    // scrubbed away together, after the last. Keys never wait for that.
    has_traces |= traces::owes_tables(batch.database)?
        && (batch.unsaved.has_old_keys
            || !upkeep.needs_a_copy()
                && !items::expects_leftovers(
                    batch.database,
                    batch.sync_state,
                    batch.identity.id(),
                ));
    if has_traces {
        upkeep.note_traces();
    }
    let progress = batch.database.progress();
    (batch.sync_state.store_missing, batch.sync_state.revoked) =
        (progress.missing, progress.revoked);
    batch.sync_state.is_changing_identity = progress.identity.successor().is_some();
    batch.events.extend(
        batch
            .database
            .rows_mut()
            .take_new_conflicts()
            .into_iter()
            .map(Event::Conflicts),
    );
    if let Some(outdated) = old_copy::versions::outdated(batch.database)? {
        // The app's rows do not move, so it must not take itself to be current.
        (batch.events).retain(|it| !matches!(it, Event::Progress { .. }));
        if batch.events.iter().any(|it| matches!(it, Event::Connected)) {
            batch.events.push(Event::Trouble(outdated.into()));
        }
    }
    Ok(std::mem::take(&mut batch.events))
}

/// The writes that are handed over for the store are for admins alone.
fn forget_an_admins_handovers(batch: &mut Batch<'_>) -> Result<()> {
    let (store, user) = (
        batch.sync_state.rosters.store(),
        batch.database.progress().user,
    );
    if user.is_some_and(|it| batch.unsaved.users.contains(&it) && !store.is_admin(it)) {
        batch.unsaved.has_strays |= handovers::forget_audience(batch.database, Audience::Store)?;
    }
    Ok(())
}

/// Lets go of the old rows of each audience that is in view again, and as far on as it was.
fn release_held_over(batch: &mut Batch<'_>) -> Result<()> {
    for (audience, left_at) in held_over::awaited(batch.database)? {
        let progress = batch.database.progress();
        let is_loading = |circle| batch.sync_state.loading.contains(&circle);
        // A restored log can be shorter than the one that the rows came from.
        if progress.data.position >= left_at.min(progress.roster.position)
            && progress.data.position > Position::START
            && !audience.circle().is_some_and(is_loading)
        {
            batch.take_writes_off()?;
            held_over::release(batch.database, audience)?;
        }
    }
    Ok(())
}

/// Follows the roster changes of a transaction. It comes before their purges, which must know of a restore.
fn follow_rosters_for_files(batch: &mut Batch<'_>) -> Result<()> {
    if !batch.unsaved.members.is_empty() {
        checks::try_unshared_again(batch.database)?;
    }
    if !batch.unsaved.has_resumes && batch.unsaved.purged.is_empty() {
        return Ok(());
    }
    for resumed in restores::note_resumes(
        batch.database,
        &batch.sync_state.rosters,
        batch.identity.id(),
    )? {
        batch.take_writes_off()?;
        file_store::reclaims::begin(batch.database, resumed)?;
    }
    Ok(())
}
