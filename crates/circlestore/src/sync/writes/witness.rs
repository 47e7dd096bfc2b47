//! Reading pins, manifests and vouches. Every reader that followed the log is a witness to each
//! checkpoint.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Audience, DeviceId, Manifest, Position, UserId, VerifiedEntry, Vouch, Write, WriteKind,
};

use crate::{
    Error, Event, Result,
    storage::{Agreed, SealedManifest, Sql},
    sync::{audiences::unvouched, batch::Batch, body::PartBody, signal::Signal},
};

/// Where each user has last said, in a checkpoint of the store, that the reference history may start.
const HORIZONS: &str = "publishers' horizons";

/// Takes in a write that is about a checkpoint. The audience's rows are as of its position.
pub(in crate::sync) fn witness(
    batch: &mut Batch<'_>,
    position: Position,
    entry: &VerifiedEntry,
    write: &Write,
    audience: Audience,
    body: &PartBody,
) -> Result<()> {
    if entry.author != batch.identity.id()
        && matches!(write.kind, WriteKind::Pin | WriteKind::Manifest(_))
    {
        batch.signals.push(Signal::AnotherPublishes(audience));
    }
    match &write.kind {
        WriteKind::Changes
        | WriteKind::Withdrawn
        | WriteKind::RejectionNotice
        | WriteKind::Returned(_)
        | WriteKind::Restated(_)
        | WriteKind::Handover => Ok(()),
        WriteKind::Forget(through) => read_forgetting(batch, audience, (position, *through)),
        WriteKind::Pin => read_pin(batch, position, entry.author, audience),
        WriteKind::Manifest(manifest) => {
            read_manifest(batch, position, entry, audience, manifest, body)
        }
        WriteKind::Vouch(vouch) => read_vouch(batch, entry.author, audience, vouch),
        WriteKind::AskFullCheckpoint => {
            if let Some((checkpoint_state, _)) = batch.checkpoint_state(audience) {
                checkpoint_state.full_checkpoint_asked_at = Some(position);
            }
            Ok(())
        }
    }
}

fn read_pin(
    batch: &mut Batch<'_>,
    position: Position,
    author: DeviceId,
    audience: Audience,
) -> Result<()> {
    let state = batch.database.rows().digest(audience)?;
    if let Some((checkpoint_state, chain)) = batch.checkpoint_state(audience) {
        checkpoint_state
            .witnessed
            .note_pin(author, position, SealedManifest::claim(state, chain));
    }
    if author == batch.identity.id() {
        batch
            .signals
            .push(Signal::OwnPinRead(audience, position, state));
    }
    Ok(())
}

fn read_manifest(
    batch: &mut Batch<'_>,
    position: Position,
    entry: &VerifiedEntry,
    audience: Audience,
    manifest: &Manifest,
    body: &PartBody,
) -> Result<()> {
    let author = entry.author;
    if author == batch.identity.id() {
        batch.signals.push(Signal::OwnManifestRead(audience));
        let (through, is_full_checkpoint, bytes) =
            (manifest.through, manifest.from.is_none(), manifest.bytes());
        batch.events.push(Event::Published {
            audience,
            through,
            is_full_checkpoint,
            bytes,
        });
    }
    let user = batch.sync_state.user_of(author);
    let is_voided = batch.sync_state.is_voided(audience, position);
    let Some((checkpoint_state, _)) = batch.checkpoint_state(audience).filter(|_| !is_voided)
    else {
        return Ok(());
    };
    let own = checkpoint_state.witnessed.use_pin(author, manifest.through);
    let agrees = |contents: &&SealedManifest| {
        own.is_none_or(|own| own == SealedManifest::claim(contents.digest, &contents.chain))
    };
    let Some(contents) = body.contents().filter(agrees) else {
        // Its schedule still says that a checkpoint is due, and the next would be no better.
        if author == batch.identity.id() {
            batch.signals.push(Signal::OwnManifestFalse(audience));
        }
        batch.events.push(Event::Trouble(
            Error::Diverged {
                audience,
                position: manifest.through,
                publisher: author,
            }
            .into(),
        ));
        return Ok(());
    };
    let is_full_checkpoint = manifest.from.is_none();
    // A device that was not at the pin goes by the manifest for its schedule, but has nothing
    // to vouch with.
    if let Some(publisher) = user.filter(|_| own.is_some()) {
        let vouch = Vouch {
            manifest: position,
            entry: entry.digest(),
        };
        checkpoint_state.witnessed.agree(Agreed {
            vouch,
            publisher,
            pin: manifest.through,
            is_full_checkpoint,
        });
    }
    checkpoint_state
        .full_checkpoint_asked_at
        .take_if(|_| is_full_checkpoint);
    checkpoint_state.schedule.note(manifest, contents, user);
    let oldest_start = checkpoint_state.schedule.oldest_start();
    batch.signals.push(Signal::VouchMayBeDue(audience));
    batch
        .database
        .rows_mut()
        .forget_changes(audience, oldest_start)?;
    if audience == Audience::Store {
        batch.signals.extend(
            batch
                .sync_state
                .held
                .keys()
                .map(|circle| Audience::Circle(*circle))
                .map(Signal::CheckpointMayBeDue),
        );
        if is_full_checkpoint {
            if batch
                .database
                .progress_mut()
                .unpublished_rows
                .take()
                .is_some()
            {
                // Most founders are no keepers, and would note changes for ever.
                batch.database.rows_mut().stop_tracking(audience)?;
            }
            note_horizon(batch, user, manifest.reference_history_after)?;
            prune_reference_history(batch)?;
        }
    }
    Ok(())
}

fn horizons(batch: &Batch<'_>) -> Result<BTreeMap<UserId, Position>> {
    Ok(batch.database.get(HORIZONS)?.unwrap_or_default())
}

pub(in crate::sync) fn note_horizon(
    batch: &Batch<'_>,
    user: Option<UserId>,
    horizon: Position,
) -> Result<()> {
    let mut horizons = horizons(batch)?;
    horizons.extend(user.map(|user| (user, horizon)));
    batch.database.put(HORIZONS, &horizons)
}

/// No vouch covers a manifest's horizon, and a device that prunes too far cannot replay a circle that it
/// is added to. So wherever a checkpoint needs two users' word, so does this.
fn believed_horizon(batch: &Batch<'_>) -> Result<Position> {
    let (progress, rosters) = (batch.database.progress(), &batch.sync_state.rosters);
    let claimed = progress.checkpoint_state.schedule.reference_history_after;
    if !rosters.has_two_keepers() {
        return Ok(claimed);
    }
    let mut horizons = Vec::from_iter(horizons(batch)?.into_values());
    horizons.sort();
    let second = horizons.into_iter().nth_back(1).unwrap_or_default();
    Ok(claimed.min(second))
}

/// Keeps what the circles that are loading here still need, and on a keeper, what its next
/// delta checkpoints will carry.
pub(in crate::sync) fn prune_reference_history(batch: &mut Batch<'_>) -> Result<()> {
    let horizon = believed_horizon(batch)?;
    let schedule = &mut batch.database.progress_mut().checkpoint_state.schedule;
    // The schedule goes into this device's own checkpoints, where it counts as its user's word.
    schedule.reference_history_after = horizon;
    let oldest_start = schedule.oldest_start();
    let loads = batch
        .sync_state
        .loads()
        .map(|(_, _, load)| load.start.unwrap_or(load.through));
    let deltas = batch
        .database
        .rows()
        .tracked_since(Audience::Store)?
        .map(|_| oldest_start);
    Ok(batch
        .database
        .rows_mut()
        .prune_reference_history(loads.chain(deltas).fold(horizon, Position::min))?)
}

fn read_vouch(
    batch: &mut Batch<'_>,
    author: DeviceId,
    audience: Audience,
    vouch: &Vouch,
) -> Result<()> {
    batch.signals.push(Signal::VouchRead(
        audience,
        *vouch,
        author == batch.identity.id(),
    ));
    let Some(voucher) = batch.sync_state.user_of(author) else {
        return Ok(());
    };
    if audience == Audience::Store {
        unvouched::read_vouch(batch, vouch, voucher)?;
    }
    if let Some((checkpoint_state, _)) = batch.checkpoint_state(audience) {
        checkpoint_state.witnessed.note_vouch(vouch, voucher);
    }
    Ok(())
}

/// Takes in such an entry. The audience's rows are as of its position.
fn read_forgetting(
    batch: &mut Batch<'_>,
    audience: Audience,
    (position, through): (Position, Position),
) -> Result<()> {
    batch
        .signals
        .push(Signal::DeletionsForgotten(audience, through));
    if batch
        .database
        .rows()
        .has_deletions_from(audience, through)?
    {
        // Which records last depends on the confirmed rows and conflicts.
        batch.take_writes_off()?;
        (batch.database.rows_mut()).forget_deletions(audience, position, through)?;
        // A quiet circle's checkpoint falls due by this, and not by any write of its own.
        if audience == Audience::Store {
            let circles = batch.sync_state.held.keys().map(|it| Audience::Circle(*it));
            batch
                .signals
                .extend(circles.map(Signal::CheckpointMayBeDue));
        }
    }
    Ok(())
}
