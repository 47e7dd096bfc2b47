//! Roster snapshots: following one, starting from one, and dropping what it has made useless.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Adopted, Audience, Change, CircleId, Denial, DeviceId, Epoch, Position, Rejection, Rosters,
    SnapshotCopy, StoreChange,
};

use super::{batch::ReceiveBatch, circles, rosters};
use crate::{
    Error, Event, ItemState, OutboxItem, Result, Tampering, UserDevice,
    storage::{FirstSchema, Item, cancelled_adds},
    sync::{connection::phase::EndReason, copies, load::tails, scope::Scope},
};

/// Takes snapshots in place of the changes that this device has not had.
pub(in crate::sync) fn read_snapshots(
    batch: &mut ReceiveBatch<'_>,
    copies: &[SnapshotCopy],
) -> Result<()> {
    batch.session.expect_more_rosters();
    batch.session.sender.review_keys();
    copies
        .iter()
        .try_for_each(|copy| read_snapshot(batch, copy))
}

/// What the founder signed, which is the first entry in the line of the store's snapshot. The
/// caller has adopted that snapshot.
pub(in crate::sync) fn first_schema_in(
    rosters: &Rosters,
    copy: &SnapshotCopy,
) -> Option<FirstSchema> {
    let entry = rosters.verify(copy.line.first()?.entry.clone()).ok()?;
    let Change::Store(StoreChange::Found {
        keys,
        schema,
        start,
        ..
    }) = &entry.roster()?.change
    else {
        return None;
    };
    (keys.store() == rosters.id()).then(|| FirstSchema {
        sealed: schema.clone(),
        has_rows: start.has_rows(),
    })
}

/// The error for a snapshot that could not be adopted.
pub(in crate::sync) fn refusal(position: Position, denial: Denial) -> Error {
    match denial {
        // The device's code cannot vouch for the signer, which is no proof of a lie.
        Denial::Rejected(ended @ Rejection::InviteEnded) => ended.into(),
        _ => Tampering::Entry(position, denial).into(),
    }
}

fn read_snapshot(batch: &mut ReceiveBatch<'_>, copy: &SnapshotCopy) -> Result<()> {
    let (audience, position) = copy.place().ok_or(Tampering::Nonsense)?;
    let (me, cursor) = (batch.identity.id(), batch.database.progress().data.position);
    // Writes up to the cursor were checked by this roster, so a relay may not bring up a change there.
    let is_held = (audience.circle())
        .is_none_or(|it| circles::holds_at(batch.sync_state, &batch.identity, it, cursor));
    let followed = if is_held { cursor } else { Position::START };
    let was_bound = batch.sync_state.is_bound_to_consent(me);
    let rosters = &mut batch.sync_state.rosters;
    let known = rosters
        .chain(audience)
        .map(|chain| chain.last())
        .unwrap_or_default();
    let was_enrolled = rosters.store().principal(me).is_some();

    let adopted = rosters.adopt(copy, me, followed);
    let Some(Adopted { rows, .. }) = adopted.map_err(|denial| refusal(position, denial))? else {
        return Ok(());
    };
    tracing::debug!(%audience, %position, "a roster starts from a snapshot");
    rosters::require_readable(&batch.sync_state.rosters)?;
    rosters::follow_formats(batch)?;
    rosters::note_end_of_consent(batch, was_bound, (position, None))?;
    match audience {
        Audience::Store => rosters::note_skipped_standings_down(batch, known, position)?,
        Audience::Circle(circle) => {
            let own = (&batch.sync_state.rosters, me);
            cancelled_adds::note_skipped_removals(batch.database, own, circle, (known, position))?;
            copies::finish_creation(batch, circle)?
        }
    }
    copies::give_up_changes_behind(batch, audience, position)?;

    batch.unsaved.rosters.extend(rows);
    batch.sync_state.unsettle(position, Scope::All);
    rosters::drop_false_keys(batch, audience, Epoch(0))?;
    batch.session.publisher.consider([audience]);
    batch.session.vouching.review([audience]);
    match audience {
        Audience::Store => show_store(batch, copy, was_enrolled.then_some(known))?,
        Audience::Circle(circle) => show_circle(batch, circle, known)?,
    }
    let epochs = batch.sync_state.rosters.epochs(audience).into_iter();
    let given_up = epochs
        .flat_map(|it| it.iter())
        .filter(|it| it.voided_at > Some(known));
    let given_up: Vec<Epoch> = given_up.map(|it| it.epoch).collect();
    if !given_up.is_empty() {
        // The device may have had keys of forgotten epochs too, so this comes before they are dropped.
        rosters::give_up_epochs(batch, audience, &given_up)?;
    }
    super::on_hold::read_again_if_over(batch)?;
    follow_snapshot(batch, audience)
}

/// Lists everyone anew. `known` is how far an enrolled device had the store's roster before.
fn show_store(
    batch: &mut ReceiveBatch<'_>,
    copy: &SnapshotCopy,
    known: Option<Position>,
) -> Result<()> {
    let (rosters, me) = (&batch.sync_state.rosters, batch.identity.id());
    if batch.database.keys().first_schema()?.is_none() {
        let schema = first_schema_in(rosters, copy).ok_or(Tampering::Nonsense)?;
        batch.database.keys().keep_first_schema(&schema)?;
    }
    batch.database.directory().clear_devices_and_codes()?;
    let (store, unsaved) = (rosters.store(), &mut batch.unsaved);
    unsaved.users.extend(store.users().map(|(user, _)| user));
    unsaved
        .codes
        .extend(store.unused_invites().map(|(code, _)| code));
    unsaved
        .members
        .extend(rosters.circles().map(|(circle, _)| circle));
    unsaved.has_settings = true;

    // The user must hear of every device that has come to act for her, by whatever route this one
    // learns of it.
    let user = store
        .acting_user(me, Rosters::NOW)
        .ok()
        .and_then(|user| store.user(user));
    let successor = batch
        .database
        .progress()
        .identity
        .successor()
        .map(|it| it.id());
    let added = |id: &DeviceId| {
        let principal = store.principal(*id)?;
        let is_news =
            Some(*id) != successor && principal.span.from > known? && principal.is_lasting();
        is_news.then(|| UserDevice {
            id: *id,
            joined: principal.span.from,
            linked_by: principal.maker().or(store.linked_by(*id)),
        })
    };
    let devices = user
        .into_iter()
        .flat_map(|user| &user.principals)
        .filter_map(added);
    batch.events.extend(devices.map(Event::DeviceAdded));
    Ok(())
}

fn show_circle(batch: &mut ReceiveBatch<'_>, circle: CircleId, known: Position) -> Result<()> {
    batch.unsaved.members.insert(circle);
    if batch.sync_state.held.contains_key(&circle) {
        batch.unsaved.held.insert(circle);
    } else if known == Position::START {
        // It may be one that the app created here. If it has already lost her, it is purged in turn.
        let position = batch.sync_state.rosters.created_at(circle.into());
        circles::hold_if_created_here(batch, circle, position.unwrap_or_default())?;
    }
    Ok(())
}

/// Drops the keys, and gives up the loads, that a roster can no longer account for after a snapshot.
pub(in crate::sync) fn follow_snapshot(
    batch: &mut ReceiveBatch<'_>,
    audience: Audience,
) -> Result<()> {
    batch.session.sender.note_snapshot(audience);
    batch.sync_state.freshly_pruned.insert(audience);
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
        None => tails::first_in_gap(batch.database, circle)?.is_some_and(|first| first <= horizon),
    };
    if is_behind {
        circles::reload_from_checkpoint(batch, circle)?;
    }
    Ok(())
}

/// Follows the end of the rosters' changes, once they are complete.
pub(in crate::sync) fn settle_snapshots(batch: &mut ReceiveBatch<'_>) -> Result<()> {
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
pub(super) fn finish_skipped_changes(batch: &mut ReceiveBatch<'_>) -> Result<()> {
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
        batch.finish_item(id, ItemState::Saved, Some(OutboxItem::NO_VERDICT))?;
    }
    Ok(())
}
