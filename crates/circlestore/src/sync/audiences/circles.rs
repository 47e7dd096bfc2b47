//! The circles that a device holds: in view or loading, and purged on a signed removal and nothing
//! else.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, Chain, CircleId, Epoch, Position, Rosters, SealPurpose, codec::encode,
};
use circlestore_rows::Loss;

use super::{first_trim_points, keys, transfers};
use crate::{
    AudienceState, Event, Result,
    storage::{CheckpointState, Sql, held_over, missing_authors},
    sync::{
        batch::Batch,
        outcomes::{kept_tallies, listed_writes, verdicts},
        scope::Scope,
        signal::Signal,
        state::{
            circle::{CircleLoad, CircleState},
            tally,
        },
    },
};

/// A circle that the app created here has been in view, and written to, since before it was in
/// the log.
pub(in crate::sync) fn hold_if_created_here(
    batch: &mut Batch<'_>,
    circle: CircleId,
    since: Position,
) -> Result<()> {
    if batch.database.directory().circle_state(circle)? == Some(AudienceState::Ready) {
        hold(
            batch,
            circle,
            CircleState {
                since,
                chain: Chain::default(),
                checkpoint_state: CheckpointState::default(),
                load: None,
            },
        );
        batch.database.rows_mut().track(circle.into(), since)?;
    }
    Ok(())
}

/// Takes a circle out of view, to load it from nothing.
pub(in crate::sync) fn reload(
    batch: &mut Batch<'_>,
    circle: CircleId,
    missing: Option<Epoch>,
) -> Result<()> {
    let cursor = batch.database.progress().data.position;
    reload_from(batch, circle, cursor, missing)
}

/// As [`reload`], for a circle whose rows stand at `folded`.
pub(in crate::sync) fn reload_from(
    batch: &mut Batch<'_>,
    circle: CircleId,
    folded: Position,
    missing: Option<Epoch>,
) -> Result<()> {
    let Some(CircleState {
        since,
        checkpoint_state,
        load,
        ..
    }) = batch.sync_state.held.remove(&circle)
    else {
        return Ok(());
    };
    // One that was still loading has no rows yet.
    if load.is_none() {
        transfers::abandon_staging(batch)?;
        batch.take_writes_off()?;
        held_over::keep(batch.database, circle.into(), folded)?;
        keep_tally(batch, circle, folded)?;
        first_trim_points::note(batch.database, circle, checkpoint_state.trimmed)?;
        batch.database.rows_mut().purge(circle)?;
    }
    drop_work_on(batch, circle)?;
    batch.signals.push(Signal::KeysChanged(Scope::All));
    let CircleLoad { must_survey, .. } = load.unwrap_or_default();
    start_load(
        batch,
        circle,
        since,
        checkpoint_state.emptied(),
        CircleLoad {
            missing,
            must_survey,
            ..CircleLoad::default()
        },
    );
    Ok(())
}

/// Takes a circle whose fold has failed out of view, so that the store and the other circles go on.
pub(in crate::sync) fn reload_after_failure(
    batch: &mut Batch<'_>,
    circle: CircleId,
    error: crate::Error,
) -> Result<()> {
    tracing::warn!(?error, "a circle's fold has failed");
    batch.events.push(Event::Trouble(error.into()));
    reload(batch, circle, None)
}

/// The relay, or this device's reference history, no longer has what a replay needs.
pub(in crate::sync) fn reload_from_checkpoint(
    batch: &mut Batch<'_>,
    circle: CircleId,
) -> Result<()> {
    reload(batch, circle, None)?;
    edit_load(batch, circle, |load| load.must_survey = true);
    Ok(())
}

fn drop_work_on(batch: &mut Batch<'_>, circle: CircleId) -> Result<()> {
    batch.signals.push(Signal::RowsLeftView(circle.into()));
    transfers::forget_gap(batch, circle)?;
    transfers::drop_transfer(batch, circle.into())
}

fn start_load(
    batch: &mut Batch<'_>,
    circle: CircleId,
    since: Position,
    checkpoint_state: CheckpointState,
    load: CircleLoad,
) {
    hold(
        batch,
        circle,
        CircleState {
            since,
            chain: Chain::default(),
            checkpoint_state,
            load: Some(load),
        },
    );
    if batch.sync_state.loading.insert(circle) {
        batch.events.push(Event::Circle {
            id: circle,
            state: AudienceState::Reloading,
        });
    }
}

fn hold(batch: &mut Batch<'_>, circle: CircleId, held: CircleState) {
    batch.sync_state.held.insert(circle, held);
    batch.unsaved.held.insert(circle);
}

pub(in crate::sync) fn edit_load(
    batch: &mut Batch<'_>,
    circle: CircleId,
    edit: impl FnOnce(&mut CircleLoad),
) {
    batch
        .sync_state
        .held
        .get_mut(&circle)
        .and_then(|held| held.load.as_mut())
        .map(edit);
    batch.unsaved.held.insert(circle);
}

/// Purges the circles whose removal the data cursor has reached, and starts to load those that
/// the user is in. Returns false if no roster change called for that.
pub(in crate::sync) fn settle_circles(batch: &mut Batch<'_>) -> Result<bool> {
    let (me, cursor) = (batch.identity.id(), batch.database.progress().data.position);
    let Some(unsettled) = batch
        .sync_state
        .unsettled
        .filter(|_| !batch.session.are_rosters_incomplete())
    else {
        return Ok(false);
    };
    batch.sync_state.unsettled = (cursor < unsettled).then_some(unsettled);
    let scope = match batch.sync_state.unsettled {
        Some(_) => batch.sync_state.unsettled_scope.clone(),
        None => std::mem::replace(&mut batch.sync_state.unsettled_scope, Scope::STORE),
    };

    let rosters = &batch.sync_state.rosters;
    // A suspended device keeps its circles.
    let access = rosters.access(me, Audience::Store, Rosters::NOW);
    let current: BTreeSet<_> = match (access.and(batch.sync_state.user_of(me)), &scope) {
        (None, _) => BTreeSet::new(),
        (Some(user), Scope::All) => rosters.circles_of(user, Rosters::NOW).collect(),
        (Some(user), Scope::Only(circles)) => (circles.iter().copied())
            .filter(|it| rosters.role(user, (*it).into(), Rosters::NOW).is_some())
            .collect(),
    };
    let mut ended = scope.among(&batch.sync_state.held);
    ended.retain(|circle| {
        let position = cursor.max(batch.sync_state.held[circle].since);
        !batch
            .sync_state
            .holds_at(&batch.identity, *circle, position)
    });
    ended
        .into_iter()
        .try_for_each(|circle| purge(batch, circle))?;

    for &circle in &current {
        let period = batch
            .sync_state
            .rosters
            .access(me, circle.into(), Rosters::NOW);
        if let Some(period) = period.filter(|_| !batch.sync_state.held.contains_key(&circle)) {
            // A write from before a removal was hidden whole, and is now shown in its other audiences.
            let mut items = batch.database.outbox().items().iter();
            if items.any(|item| item.task.written().contains(&circle.into())) {
                batch.take_writes_off()?;
            }
            start_load(
                batch,
                circle,
                period.from,
                CheckpointState::default(),
                CircleLoad::default(),
            );
        }
    }
    keys::drop_unused_keys(batch)?;
    Ok(true)
}

pub(in crate::sync) fn purge(batch: &mut Batch<'_>, circle: CircleId) -> Result<()> {
    batch.take_writes_off()?;
    if missing_authors::are_in_view(batch.database, circle.into())? {
        let position = batch.database.progress().data.position;
        held_over::keep(batch.database, circle.into(), position)?;
    }
    held_over::forget(batch.database, circle.into())?;
    batch.database.rows_mut().purge(circle)?;
    batch.database.rows_mut().purge_local(circle)?;
    kept_tallies::forget_tally(batch, circle)?;
    listed_writes::forget(batch.database, Some(circle.into()))?;
    first_trim_points::forget_circle(batch.database, circle)?;
    batch.database.directory().hide_circle(circle)?;
    drop_work_on(batch, circle)?;
    batch.sync_state.held.remove(&circle);
    batch.sync_state.loading.remove(&circle);
    verdicts::give_up_verdicts(batch, circle)?;
    batch.unsaved.held.insert(circle);
    batch.unsaved.purged.insert(circle.into());
    batch.events.push(Event::AccessLost(circle.into()));
    Ok(())
}

pub(in crate::sync) fn save_circles(batch: &mut Batch<'_>) -> Result<()> {
    for &circle in &batch.unsaved.held {
        let Some(held) = batch.sync_state.held.get(&circle) else {
            batch.database.run(
                "DELETE FROM circlestore__held WHERE circle = ?",
                [circle.to_string()],
            )?;
            continue;
        };
        let sql =
            "INSERT INTO circlestore__held VALUES (?1, ?2) ON CONFLICT DO UPDATE SET held = ?2";
        batch
            .database
            .run(sql, (circle.to_string(), encode(held)))?;
        let sealed = batch
            .sync_state
            .rosters
            .circle(circle)
            .and_then(|roster| roster.name());
        let name = sealed.and_then(|(epoch, name)| {
            batch
                .sync_state
                .keyring
                .text(circle.into(), *epoch, SealPurpose::Name, name)
        });
        let state = if held.load.is_some() {
            AudienceState::Reloading
        } else {
            AudienceState::Ready
        };
        let error = held
            .load
            .as_ref()
            .and_then(|load| load.missing)
            .map(|_| "BadKey");
        batch
            .database
            .directory()
            .show_circle(circle, name.as_deref(), state, error)?;
        let is_closed = batch
            .sync_state
            .rosters
            .is_closed(circle.into(), Rosters::NOW);
        batch.database.directory().show_closed(circle, is_closed)?;
    }
    Ok(())
}

/// Comes before a circle's rows, which stand at `folded`, are taken out of view.
fn keep_tally(batch: &Batch<'_>, circle: CircleId, folded: Position) -> Result<()> {
    let (database, rosters) = (&*batch.database, &batch.sync_state.rosters);
    let (sequences, losses) = (database.rows().sequences(), database.rows().losses());
    let (audience, mut numbers, mut logged) = (circle.into(), Vec::new(), BTreeSet::new());
    for id in rosters.store().ids_of(batch.identity.id()) {
        let author = rosters.enrolment(id);
        numbers.push((author, sequences.sequence_numbers(audience, author)?));
        for item in tally::writes_to(database, circle) {
            let (sequence, time) = (item.write_sequence.unwrap_or(0), database.time_of(item));
            let loss = losses.loss_of(audience, id, item.id, Position::START..=Rosters::NOW)?;
            if sequences.may_have(audience, author, sequence, time)?
                || loss.is_some_and(|it| it != Loss::DeviceCopied)
            {
                logged.insert(item.id);
            }
        }
    }
    listed_writes::start_all_again(batch, audience)?;
    let mut kept = kept_tallies::kept(database)?;
    kept.insert(circle, (folded, numbers.into_iter().collect(), logged));
    database.put(kept_tallies::RECORD, &kept)
}
