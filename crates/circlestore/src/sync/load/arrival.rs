//! The last step of a load: the cursors, the circles and the outbox follow its rows, in the
//! transaction in which the app first sees those.

use circlestore_protocol::{Audience, CircleId, Position};

use super::{kept_blocks, outcome::Outcome};
use crate::{
    AudienceState, Error, Event, Result,
    storage::{Sql, staging, traces},
    sync::{
        audiences::{circles, transfers, unvouched},
        batch::Batch,
        losses::carrying,
        outcomes::{kept_tallies, verdicts},
        revocation::ending,
        session::phase::EndReason,
        signal::Signal,
        state::circle::CircleState,
        writes::witness,
    },
};

pub(super) fn arrive(batch: &mut Batch<'_>, outcome: Outcome) -> Result<()> {
    staging::forget_failed_staging_copies(batch.database.connection())?;
    if outcome.has_scrubbed {
        traces::note_scrub_in_staging_copy(batch.database)?;
    }
    let mut joined = Vec::new();
    for (circle, loaded) in outcome.level {
        joined.extend(loaded.load.is_some().then_some(circle));
        hold_as_loaded(batch, circle, loaded);
    }
    for (id, loss) in outcome.verdicts {
        verdicts::take_loaded_verdict(batch, id, outcome.target, loss)?;
    }
    for (audience, position, publisher) in outcome.divergences {
        let error = Error::Diverged {
            audience,
            position,
            publisher,
        };
        batch.events.push(Event::Trouble(error.into()));
    }
    for circle in outcome.too_old {
        circles::reload(batch, circle, None)?;
        // Its numbers have gone with its rows.
        kept_tallies::forget_tally(batch, circle)?;
    }
    for &circle in &outcome.purged {
        circles::purge(batch, circle)?;
    }
    kept_blocks::track_created_circles(batch, outcome.target)?;
    for circle in joined {
        show(batch, circle, outcome.target)?;
    }
    if outcome.has_store {
        move_store(batch)
    } else if let Some(migration) = outcome.migration {
        migration.arrive(batch)
    } else if outcome.purged.is_empty() {
        Ok(())
    } else {
        ending::settle_access(batch)
    }
}

fn hold_as_loaded(batch: &mut Batch<'_>, circle: CircleId, loaded: CircleState) {
    if let Some((checkpoint_state, chain)) = batch.checkpoint_state(circle.into()) {
        // These two come from the relay and the outbox, and may have moved during the load.
        let (trimmed, own) = (checkpoint_state.trimmed, checkpoint_state.own);
        *chain = loaded.chain;
        *checkpoint_state = loaded.checkpoint_state;
        checkpoint_state.trimmed = trimmed;
        checkpoint_state.own = own;
    }
}

/// Puts a circle in view that has been folded as far as `cursor`, the data cursor.
fn show(batch: &mut Batch<'_>, circle: CircleId, cursor: Position) -> Result<()> {
    let audience = circle.into();
    batch.sync_state.loading.remove(&circle);
    kept_tallies::forget_tally(batch, circle)?;
    batch.sync_state.retry_states.remove(&audience);
    batch
        .sync_state
        .held
        .entry(circle)
        .and_modify(|held| held.load = None);
    carrying::note_loaded(batch, audience)?;
    transfers::take_transfer(batch, audience)?;
    batch.database.rows_mut().track(audience, cursor)?;
    batch.signals.push(Signal::CheckpointMayBeDue(audience));
    batch.signals.push(Signal::VouchMayBeDue(audience));
    verdicts::learn_verdicts_in(batch, circle, cursor)?;
    batch.events.push(Event::Circle {
        id: circle,
        state: AudienceState::Ready,
    });
    Ok(())
}

/// The rows of the store and of the circles in view are at the end of the store's load plan.
fn move_store(batch: &mut Batch<'_>) -> Result<()> {
    let transfer = batch.sync_state.transfer_of(Audience::Store)?;
    let (progress, target) = (batch.database.progress_mut(), transfer.through);
    transfer.hand_on(&mut progress.checkpoint_state, &mut progress.chain);
    batch.events.push(Event::Loaded {
        from: progress.data.position,
        to: target.position,
    });
    progress.data = target;
    progress.missing = None;
    // A circle whose shortcut has failed may take one with the next load.
    let loading = &batch.sync_state.loading;
    (batch.sync_state.retry_states).retain(|audience, state| {
        (audience.circle()).is_some_and(|it| loading.contains(&it) || state.needs_full_checkpoint())
    });
    transfers::take_transfer(batch, Audience::Store)?;
    unvouched::finish_load(batch.database)?;

    verdicts::learn_loaded_verdicts(batch, target.position)?;
    batch.report_progress(Audience::Store, target.position);
    batch.session.end(EndReason::StoreLoaded);
    batch.session.note_loaded();
    ending::settle_access(batch)?;
    // A device that always loads reads no full checkpoint's manifest in the log.
    witness::prune_reference_history(batch)
}
