//! The circles that a device holds: in view or loading, and purged on a signed removal and nothing
//! else.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, Chain, CircleId, Epoch, Identity, Part, Position, Rosters, SealPurpose,
    VerifiedEntry, codec::encode,
};

use super::{batch::ReceiveBatch, sequences, verdicts};
use crate::{
    AudienceState, Event, Result,
    storage::{CheckpointState, Sql, held_over, missing_authors},
    sync::{
        body::PartBody,
        copies::{hidden_circles, listed_writes},
        kept_keys,
        load::{first_trim_points, loader, retry_state, tails, transfer},
        revocation,
        scope::Scope,
        sync_state::{CircleLoad, CircleState, SyncState},
    },
};

/// Whether the membership period in which this device holds a circle covers `position`.
pub(in crate::sync) fn holds_at(
    sync_state: &SyncState,
    identity: &Identity,
    circle: CircleId,
    position: Position,
) -> bool {
    let period = |held: &CircleState| {
        sync_state
            .rosters
            .access(identity.id(), circle.into(), held.since)
    };
    sync_state
        .held
        .get(&circle)
        .and_then(period)
        .is_some_and(|period| period.holds(position))
}

/// A circle that the app created here has been in view, and written to, since before it was in
/// the log.
pub(in crate::sync) fn hold_if_created_here(
    batch: &mut ReceiveBatch<'_>,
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

/// Opens a part from a block, unless its circle is not in view. A loading circle gets it from
/// its replay.
pub(in crate::sync) fn open_if_ready(
    batch: &mut ReceiveBatch<'_>,
    circle: CircleId,
    position: Position,
    entry: &VerifiedEntry,
    (part, unsealed): (&Part, PartBody),
) -> Result<Option<PartBody>> {
    if batch.sync_state.loading.contains(&circle)
        || !holds_at(batch.sync_state, &batch.identity, circle, position)
    {
        // A full checkpoint can be loaded as soon as it is published if it needs no vouch, and
        // otherwise once it has one.
        let may_open_a_route = entry.write().is_some_and(|write| {
            write.vouch().is_some() || write.manifest().is_some_and(|it| it.from.is_none())
        });
        if may_open_a_route && batch.sync_state.can_decide(part.audience, part.epoch) {
            retry_state::look_past_missing_key(batch, part.audience)?;
        }
        return Ok(None);
    }
    let body = open_in_circle(batch, circle, position, entry, (part, unsealed))?;
    if body.is_none() {
        // The data cursor moves only at the end of the block.
        reload_from(batch, circle, Position(position.0 - 1), Some(part.epoch))?;
    }
    Ok(body)
}

/// Checks a part that has been unsealed, and returns its body if its key is here.
pub(in crate::sync) fn open_in_circle(
    batch: &mut ReceiveBatch<'_>,
    circle: CircleId,
    position: Position,
    entry: &VerifiedEntry,
    (part, unsealed): (&Part, PartBody),
) -> Result<Option<PartBody>> {
    let body = batch.sync_state.check_unsealed(
        position,
        entry,
        (part, unsealed),
        &batch.sync_state.held[&circle].chain,
        batch.database.rows().schema(),
    )?;
    if !batch.sync_state.can_decide(part.audience, part.epoch) {
        return Ok(None);
    }

    sequences::count_write(batch.database, batch.sync_state, part, position, entry)?;
    if let Some((checkpoint_state, chain)) = batch.checkpoint_state(part.audience) {
        chain.extend_with_part(entry, part, position);
        checkpoint_state.schedule.weigh(entry, part);
    }
    Ok(Some(body))
}

/// Takes a circle out of view, to load it from nothing.
pub(in crate::sync) fn reload(
    batch: &mut ReceiveBatch<'_>,
    circle: CircleId,
    missing: Option<Epoch>,
) -> Result<()> {
    let cursor = batch.database.progress().data.position;
    reload_from(batch, circle, cursor, missing)
}

/// As [`reload`], for a circle whose rows stand at `folded`.
fn reload_from(
    batch: &mut ReceiveBatch<'_>,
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
        loader::abandon_staging(batch)?;
        batch.take_writes_off()?;
        held_over::keep(batch.database, circle.into(), folded)?;
        hidden_circles::keep_tally(batch, circle, folded)?;
        first_trim_points::note(batch.database, circle, checkpoint_state.trimmed)?;
        batch.database.rows_mut().purge(circle)?;
    }
    drop_work_on(batch, circle)?;
    batch.session.sender.review_keys();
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
    batch: &mut ReceiveBatch<'_>,
    circle: CircleId,
    error: crate::Error,
) -> Result<()> {
    tracing::warn!(?error, "a circle's fold has failed");
    batch.events.push(Event::Trouble(error.into()));
    reload(batch, circle, None)
}

/// The relay, or this device's reference history, no longer has what a replay needs.
pub(in crate::sync) fn reload_from_checkpoint(
    batch: &mut ReceiveBatch<'_>,
    circle: CircleId,
) -> Result<()> {
    reload(batch, circle, None)?;
    edit_load(batch, circle, |load| load.must_survey = true);
    Ok(())
}

fn drop_work_on(batch: &mut ReceiveBatch<'_>, circle: CircleId) -> Result<()> {
    batch.session.publisher.abandon(circle.into());
    tails::forget_gap(batch, circle)?;
    transfer::drop_transfer(batch, circle.into())
}

fn start_load(
    batch: &mut ReceiveBatch<'_>,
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

fn hold(batch: &mut ReceiveBatch<'_>, circle: CircleId, held: CircleState) {
    batch.sync_state.held.insert(circle, held);
    batch.unsaved.held.insert(circle);
}

pub(in crate::sync) fn edit_load(
    batch: &mut ReceiveBatch<'_>,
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
/// the user is in.
pub(in crate::sync) fn settle_circles(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    let (me, cursor) = (batch.identity.id(), batch.database.progress().data.position);
    let Some(unsettled) = batch
        .sync_state
        .unsettled
        .filter(|_| !batch.session.are_rosters_incomplete())
    else {
        return Ok(());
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
        !holds_at(batch.sync_state, &batch.identity, *circle, position)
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
    drop_unused_keys(batch)?;
    revocation::purge_if_revoked(batch, cursor)
}

pub(in crate::sync) fn purge(batch: &mut ReceiveBatch<'_>, circle: CircleId) -> Result<()> {
    batch.take_writes_off()?;
    if missing_authors::are_in_view(batch.database, circle.into())? {
        let position = batch.database.progress().data.position;
        held_over::keep(batch.database, circle.into(), position)?;
    }
    held_over::forget(batch.database, circle.into())?;
    batch.database.rows_mut().purge(circle)?;
    batch.database.rows_mut().purge_local(circle)?;
    hidden_circles::forget_tally(batch, circle)?;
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

/// The circles whose keys the device has, and which it does not hold.
fn keyed_but_not_held(batch: &ReceiveBatch<'_>) -> BTreeSet<CircleId> {
    let keyed = (batch.sync_state.keyring.iter()).filter_map(|(audience, ..)| audience.circle());
    keyed
        .filter(|it| !batch.sync_state.held.contains_key(it))
        .collect()
}

/// Follows a `Welcome`. Circles that the device has yet to hold keep their keys.
pub(in crate::sync) fn drop_released_keys(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    let mut left = keyed_but_not_held(batch);
    let (me, rosters) = (batch.identity.id(), &batch.sync_state.rosters);
    left.retain(|it| rosters.access(me, (*it).into(), Rosters::NOW).is_none());
    drop_unless_needed(batch, left)
}

pub(in crate::sync) fn drop_unused_keys(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    drop_unless_needed(batch, keyed_but_not_held(batch))
}

fn drop_unless_needed(batch: &mut ReceiveBatch<'_>, circles: BTreeSet<CircleId>) -> Result<()> {
    let mut unused = Vec::new();
    for circle in circles {
        if !kept_keys::are_needed(batch, circle)? {
            unused.push(circle);
        }
    }
    // Its removal can no longer be taken back.
    batch.unsaved.removals.extend(&unused);
    let outlived = Vec::from_iter(unused.iter().copied().map(Audience::from));
    batch.unsaved.has_old_keys |= !outlived.is_empty();
    batch.unsaved.outlived.extend(outlived);
    unused
        .into_iter()
        .try_for_each(|circle| drop_keys(batch, circle.into()))
}

pub(in crate::sync) fn drop_keys(batch: &mut ReceiveBatch<'_>, audience: Audience) -> Result<()> {
    batch.sync_state.keyring.forget(audience);
    batch.database.keys().drop_keys(audience)
}

pub(in crate::sync) fn save_circles(batch: &mut ReceiveBatch<'_>) -> Result<()> {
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
