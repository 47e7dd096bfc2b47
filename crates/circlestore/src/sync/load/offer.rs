//! Taking up a relay's offer of checkpoints.

use circlestore_protocol::{Audience, Epoch, Identity, Offer, Position};

use super::{last_verdicts, routes};
use crate::{
    Result, Tampering,
    storage::{Database, SealedManifest},
    sync::{
        audiences::{circles, first_trim_points, missing_keys, rereading, transfers, unvouched},
        batch::Batch,
        inbound::messages::Verified,
        losses::lists,
        receive::on_hold,
        session::phase::EndReason,
        state::{
            SyncState,
            circle::CircleLoad,
            gaps::Gaps,
            transfer::{ManifestRun, Transfer},
        },
        writes::witness,
    },
};

/// Why a manifest is of no use.
enum Unusable {
    NeedsKey(Position, Epoch),
    /// No route to the store does without that one.
    NeedsFirstKey,
    Garbage(Position),
    /// A reset has spoiled it. An honest relay can have made its offer just before that.
    Voided(Position),
}

/// Why the state that a load plan leads to may be believed.
#[derive(PartialEq, Eq)]
enum Grounds {
    /// It has a vouch, or needs none.
    Confirmed,
    /// Its publisher has been the circle's only member since the trim point. That will do only if
    /// all other checkpoints are false.
    LastResort,
    /// It would do for a newcomer, but this device has seen that the log was not trimmed for it.
    Refuted,
}

/// `entries` are the offer's cover, and then its vouch if it has one.
pub(in crate::sync) fn read_offer(
    batch: &mut Batch<'_>,
    offer: &Offer,
    entries: &[Verified],
) -> Result<()> {
    let audience = offer.audience;
    let (load_plan, vouch) = split_off_vouch(entries);
    let start = match audience.circle() {
        None if rereading::is_overtaken(batch)? => return Ok(()),
        None => batch.database.progress().data.position,
        Some(circle) => {
            batch.session.fetching.remove(&circle);
            let load = batch.sync_state.load_of(circle);
            if load.is_none_or(|load| load.is_surveyed)
                || offer.through.position > batch.database.progress().data.position
            {
                return Ok(());
            }
            Position::START
        }
    };
    if batch.sync_state.transfers.contains_key(&audience) || batch.sync_state.staged.is_some() {
        return Ok(());
    }
    if audience == Audience::Store && last_verdicts::hold_store(batch, offer.through.position)? {
        return Ok(());
    }
    batch
        .checkpoint_state(audience)
        .into_iter()
        .for_each(|(checkpoint_state, _)| checkpoint_state.trimmed = offer.trimmed);
    if let Some(position) = offer.ask_again_at.filter(|_| load_plan.is_empty()) {
        routes::ask_again_at(batch, audience, position);
        return Ok(());
    }
    if let Some(last) = load_plan.last() {
        // The terms or the trim point can have changed meanwhile, so neither refusal is a sign of a lie.
        let retry_state = batch.sync_state.retry_states.get(&audience);
        match check_vouched(batch, offer, last, vouch, start)? {
            Grounds::LastResort if !retry_state.is_some_and(|it| it.takes_last_resort()) => {
                routes::wait_for_a_route(batch, audience);
                return Ok(());
            }
            Grounds::Refuted => return routes::seek_another_route(batch, audience, &[last.0]),
            Grounds::Confirmed | Grounds::LastResort => {}
        }
    }
    if load_plan.is_empty() && (offer.trimmed > start || audience == Audience::Store) {
        let resume = batch
            .sync_state
            .rosters
            .latest_resume(audience)
            .map(|it| it.resume);
        let is_cut = resume.is_some_and(|it| it.source.is_some() && it.cut == offer.trimmed);
        (batch.sync_state.retry_states.entry(audience).or_default()).note_empty_offer(is_cut);
        routes::wait_for_a_route(batch, audience);
        return Ok(());
    }
    batch
        .sync_state
        .retry_states
        .entry(audience)
        .or_default()
        .note_route();
    if let (Audience::Store, Some((_, first))) = (audience, load_plan.first()) {
        let manifest = first.write().and_then(|it| it.manifest());
        let horizon = manifest.map(|it| it.reference_history_after);
        lists::list_circles_before(batch, horizon.unwrap_or_default())?;
    }
    match check_load_plan(
        batch.database,
        batch.sync_state,
        &batch.identity,
        offer,
        load_plan,
        start,
    )? {
        Ok(transfer) => {
            if let (Audience::Store, Some(transfer), Some(last)) =
                (audience, &transfer, load_plan.last())
            {
                unvouched::begin_load(batch, offer, last, vouch.is_some())?;
                let publisher = batch.sync_state.user_of(last.1.author);
                witness::note_horizon(batch, publisher, transfer.schedule.reference_history_after)?;
            }
            begin_transfer(batch, offer, transfer)
        }
        Err(Unusable::Garbage(manifest)) => {
            routes::give_up_transfer(batch, audience, &[manifest], true)
        }
        Err(Unusable::Voided(manifest)) => routes::seek_another_route(batch, audience, &[manifest]),
        Err(Unusable::NeedsFirstKey) => {
            missing_keys::await_key(batch, audience, Epoch(0));
            Ok(())
        }
        Err(Unusable::NeedsKey(manifest, epoch)) if offer.trimmed > start => {
            routes::seek_route_without_key(batch, audience, manifest, epoch)
        }
        // It has learnt of its hold only since it asked for this offer. It now asks for a replay.
        Err(Unusable::NeedsKey(..))
            if audience == Audience::Store && on_hold::is_on_hold(batch) =>
        {
            batch.sync_state.retry_states.remove(&audience);
            batch.session.end(EndReason::NewOfferNeeded);
            Ok(())
        }
        // A replay would meet the manifest too, and while one is possible a reset can give the
        // key up.
        Err(Unusable::NeedsKey(_, epoch)) => {
            missing_keys::await_key(batch, audience, epoch);
            Ok(())
        }
    }
}

fn split_off_vouch(entries: &[Verified]) -> (&[Verified], Option<&Verified>) {
    match entries {
        [load_plan @ .., last] if last.1.write().is_some_and(|write| write.vouch().is_some()) => {
            (load_plan, Some(last))
        }
        load_plan => (load_plan, None),
    }
}

/// The transfer that takes a circle in view on from `start`, if the offer is of use.
pub(super) fn check_shortcut(
    batch: &Batch<'_>,
    offer: &Offer,
    entries: &[Verified],
    start: Position,
) -> Result<Option<Transfer>> {
    let (load_plan, vouch) = split_off_vouch(entries);
    // A device that has the circle's rows takes no trim point as a reason to do without a vouch.
    let Some(last) = load_plan.last().filter(|_| offer.trimmed <= start) else {
        return Ok(None);
    };
    if check_vouched(batch, offer, last, vouch, start)? != Grounds::Confirmed {
        return Ok(None);
    }
    let (database, sync_state) = (&*batch.database, &*batch.sync_state);
    let checked = check_load_plan(
        database,
        sync_state,
        &batch.identity,
        offer,
        load_plan,
        start,
    )?;
    Ok(checked.ok().flatten())
}

/// A circle that has no checkpoint to start from has no transfer either.
fn begin_transfer(batch: &mut Batch<'_>, offer: &Offer, transfer: Option<Transfer>) -> Result<()> {
    let start = transfer.as_ref().map(|transfer| transfer.through.position);
    if offer.audience == Audience::Store && transfer.is_some() {
        // A founder gets here if she has not read her own manifest, or is a backup from before it.
        batch.database.progress_mut().unpublished_rows = None;
    }
    match offer.audience {
        Audience::Circle(circle) => {
            // The offer takes the place of any writes that were fetched without one.
            transfers::take_transfer(batch, offer.audience)?;
            circles::edit_load(batch, circle, |load| {
                *load = CircleLoad {
                    is_surveyed: true,
                    must_survey: load.must_survey,
                    start,
                    through: start.unwrap_or_default(),
                    bytes_to_come: offer.tail_bytes,
                    ..CircleLoad::default()
                };
            });
        }
        Audience::Store if batch.sync_state.rereading.is_some() => {}
        Audience::Store if transfer.as_ref().is_some_and(Transfer::is_from_nothing) => {
            batch.take_writes_off()?;
            batch
                .database
                .rows_mut()
                .begin_install(offer.through.position)?;
        }
        Audience::Store => {}
    }
    let transfers = &mut batch.sync_state.transfers;
    transfers.extend(transfer.map(|transfer| (offer.audience, transfer)));
    batch.unsaved.transfers.insert(offer.audience);
    Ok(())
}

/// Checks that the state which a load plan leads to is not one user's word, wherever there
/// could be another's.
fn check_vouched(
    batch: &Batch<'_>,
    offer: &Offer,
    (position, entry): &Verified,
    vouch: Option<&Verified>,
    start: Position,
) -> Result<Grounds> {
    let sync_state = &*batch.sync_state;
    let (rosters, audience) = (&sync_state.rosters, offer.audience);
    if let Some((at, vouch)) = vouch {
        let checked = rosters.check_vouch(audience, (*position, entry), (*at, vouch));
        return checked
            .map(|()| Grounds::Confirmed)
            .map_err(|denial| Tampering::Entry(*at, denial).into());
    }
    let pin = entry
        .write()
        .and_then(|write| write.manifest())
        .ok_or(Tampering::Nonsense)?
        .through;
    let publisher = sync_state
        .user_of(entry.author)
        .ok_or(Tampering::Nonsense)?;
    let reader = sync_state.user_of(batch.identity.id()).unwrap_or_default();
    if rosters.may_load_unvouched(reader, audience, publisher, pin)
        || rosters.may_load_from_source(audience, entry.author, pin, start)
    {
        return Ok(Grounds::Confirmed);
    }
    // A user who has been alone for the retention has had the log trimmed on her word, and
    // those who come later have nothing else to start from. As long as a replay is possible,
    // their coming makes a vouch necessary.
    let grounds = |trimmed: Position| {
        if trimmed <= start {
            None
        } else if !rosters.needs_vouch(audience, publisher, pin, *position) {
            Some(Grounds::Confirmed)
        } else {
            let was_alone = rosters.was_only_member(audience, publisher, trimmed, pin);
            was_alone.then_some(Grounds::LastResort)
        }
    };
    let claimed = grounds(offer.trimmed).ok_or(Tampering::Unvouched(*position))?;
    // Neither the publisher nor the custodian counts as a second member.
    let is_second = reader != publisher && rosters.store().custodian() != Some(reader);
    let first_trimmed = match audience.circle().filter(|_| is_second) {
        Some(circle) => first_trim_points::of(batch.database, circle)?,
        None => None,
    };
    let is_refuted = first_trimmed.is_some_and(|it| pin < it || grounds(it).is_none());
    Ok(if is_refuted {
        Grounds::Refuted
    } else {
        claimed
    })
}

/// The transfer that a load plan makes, unless this device cannot use a manifest in it.
fn check_load_plan(
    database: &Database,
    sync_state: &SyncState,
    identity: &Identity,
    offer: &Offer,
    load_plan: &[Verified],
    start: Position,
) -> Result<Result<Option<Transfer>, Unusable>> {
    let (audience, mut reached) = (offer.audience, start);
    let (mut runs, mut last, mut starts_with_full_checkpoint) =
        (Vec::new(), None::<SealedManifest>, false);
    let mut rows = 0_u64;
    for (position, entry) in load_plan {
        let found = entry
            .write()
            .and_then(|write| Some((write.manifest()?, write.part(audience)?)));
        let (manifest, part) = found.ok_or(Tampering::Nonsense)?;
        let joins_on = manifest.continues(reached) && (manifest.from.is_some() || last.is_none());
        if !joins_on || manifest.through >= *position {
            return Err(Tampering::Disorder(reached).into());
        }
        sync_state.check_part(*position, entry, part)?;
        if [manifest.through, *position]
            .into_iter()
            .any(|it| sync_state.is_voided(audience, it))
        {
            return Ok(Err(Unusable::Voided(*position)));
        }
        let body = (sync_state.unseal(entry, part)).under(database.rows().schema(), *position);
        let Some(mut contents) = body.contents().cloned() else {
            let has_key = sync_state.can_decide(audience, part.epoch);
            return Ok(Err(if has_key {
                Unusable::Garbage(*position)
            } else {
                Unusable::NeedsKey(*position, part.epoch)
            }));
        };
        runs.extend(manifest.runs.iter().map(|run| ManifestRun {
            manifest: *position,
            key: contents.key,
            chunks: run.clone(),
        }));
        contents.schedule.bound_by(manifest);
        contents.schedule.note(
            manifest,
            &contents.clone(),
            sync_state.user_of(entry.author),
        );
        rows = rows.saturating_add(contents.rows);
        starts_with_full_checkpoint |= manifest.from.is_none();
        (reached, last) = (manifest.through, Some(contents));
    }
    let Some(last) = last else {
        return Ok(Ok(None));
    };
    if reached != offer.through.position {
        return Err(Tampering::Disorder(reached).into());
    }
    if let Some((manifest, _)) = load_plan
        .last()
        .filter(|_| last.chain.digest() != offer.chain)
    {
        return Ok(Err(Unusable::Garbage(*manifest)));
    }
    if audience == Audience::Store && sync_state.keyring.get(audience, Epoch(0)).is_none() {
        // The schema that the founder signed is the measure of the one in the checkpoint.
        return Ok(Err(Unusable::NeedsFirstKey));
    }
    Ok(Ok(Some(Transfer {
        runs,
        from: start,
        through: offer.through,
        digest: last.digest,
        chain: last.chain,
        numbers: offer.numbers,
        schedule: last.schedule,
        rows,
        starts_with_full_checkpoint,
        gaps: match audience {
            Audience::Store => transfers::gaps(database, sync_state, identity, reached),
            Audience::Circle(_) => Gaps::default(),
        },
        downloaded: Default::default(),
    })))
}
