//! Starting a roster from a snapshot.

use circlestore_protocol::{
    Adopted, Audience, CircleId, DeviceId, Epoch, Position, Rosters, SnapshotCopy,
};

use super::{on_hold, pruning, rosters};
use crate::{
    Event, Result, Tampering, UserDevice,
    storage::cancelled_adds,
    sync::{
        audiences::circles, batch::Batch, copies::shared_items, inbound::roster_checks,
        scope::Scope, signal::Signal,
    },
};

/// Takes snapshots in place of the changes that this device has not had.
pub(in crate::sync) fn read_snapshots(
    batch: &mut Batch<'_>,
    copies: &[SnapshotCopy],
) -> Result<()> {
    batch.session.expect_more_rosters();
    batch.signals.push(Signal::KeysChanged(Scope::All));
    copies
        .iter()
        .try_for_each(|copy| read_snapshot(batch, copy))
}

fn read_snapshot(batch: &mut Batch<'_>, copy: &SnapshotCopy) -> Result<()> {
    let (audience, position) = copy.place().ok_or(Tampering::Nonsense)?;
    let (me, cursor) = (batch.identity.id(), batch.database.progress().data.position);
    // Writes up to the cursor were checked by this roster, so a relay may not bring up a change there.
    let is_held =
        (audience.circle()).is_none_or(|it| batch.sync_state.holds_at(&batch.identity, it, cursor));
    let followed = if is_held { cursor } else { Position::START };
    let was_bound = batch.sync_state.is_bound_to_consent(me);
    let rosters = &mut batch.sync_state.rosters;
    let known = rosters
        .chain(audience)
        .map(|chain| chain.last())
        .unwrap_or_default();
    let was_enrolled = rosters.store().principal(me).is_some();

    let adopted = rosters.adopt(copy, me, followed);
    let Some(Adopted { rows, .. }) =
        adopted.map_err(|denial| roster_checks::refusal(position, denial))?
    else {
        return Ok(());
    };
    tracing::debug!(%audience, %position, "a roster starts from a snapshot");
    roster_checks::require_readable(&batch.sync_state.rosters)?;
    rosters::follow_formats(batch)?;
    rosters::note_end_of_consent(batch, was_bound, (position, None))?;
    match audience {
        Audience::Store => rosters::note_skipped_standings_down(batch, known, position)?,
        Audience::Circle(circle) => {
            let own = (&batch.sync_state.rosters, me);
            cancelled_adds::note_skipped_removals(batch.database, own, circle, (known, position))?;
            shared_items::finish_creation(batch, circle)?
        }
    }
    shared_items::give_up_changes_behind(batch, audience, position)?;

    batch.unsaved.rosters.extend(rows);
    batch.sync_state.unsettle(position, Scope::All);
    rosters::drop_false_keys(batch, audience, Epoch(0))?;
    batch.signals.push(Signal::CheckpointMayBeDue(audience));
    batch.signals.push(Signal::VouchMayBeDue(audience));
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
    on_hold::read_again_if_over(batch)?;
    pruning::follow_snapshot(batch, audience)
}

/// Lists everyone anew. `known` is how far an enrolled device had the store's roster before.
fn show_store(batch: &mut Batch<'_>, copy: &SnapshotCopy, known: Option<Position>) -> Result<()> {
    let (rosters, me) = (&batch.sync_state.rosters, batch.identity.id());
    if batch.database.keys().first_schema()?.is_none() {
        let schema = roster_checks::first_schema_in(rosters, copy).ok_or(Tampering::Nonsense)?;
        batch.database.keys().keep_first_schema(&schema)?;
    }
    batch.database.directory().clear_devices_and_codes()?;
    let (store, unsaved) = (rosters.store(), &mut batch.unsaved);
    unsaved.users.extend(store.people());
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

fn show_circle(batch: &mut Batch<'_>, circle: CircleId, known: Position) -> Result<()> {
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
