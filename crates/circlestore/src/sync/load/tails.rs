//! Fetching the tails of circles: the writes that a load must fold in them, after any checkpoints.
//!
//! A circle that is being joined needs its writes up to the data cursor. When the store is loaded,
//! each circle in view needs those up to the store's new position, so that the app sees one
//! position throughout. Either way the pages are checked, and kept on disk still sealed.

use circlestore_protocol::{
    Audience, CircleId, Denial, Epoch, Position, Rosters,
    codec::encode,
    message::{PositionedEntry, ToRelay},
};

use super::download::{self, Downloads};
use crate::{
    Result, Tampering,
    storage::Sql,
    sync::{
        audiences::{circles, rereading, transfers},
        batch::Batch,
        inbound::{messages::Verified, verifying},
        replica::Replica,
        scope::Scope,
        session::Session,
        signal::Signal,
        state::{
            SyncState,
            gaps::{Gap, TailSize},
        },
    },
};

/// How many circles' pages may be on their way at once.
const FETCHES: usize = 128;

/// The part of a page that has been put on disk.
struct KeptPage {
    size: TailSize,
    last: Option<Position>,
    /// The key that the next write needs, if that is why it ends early.
    missing: Option<Epoch>,
}

/// Asks for the writes that the circles in view need to follow the store's load.
pub(in crate::sync) fn fetch_gaps(session: &mut Session, sync_state: &SyncState) {
    // The tails are folded after the store's rows, so they must not hold its chunks up.
    let transfer = sync_state.transfers.get(&Audience::Store);
    let transfer = transfer.filter(|it| download::is_nearly_downloaded(it));
    let gaps = transfer.into_iter().flat_map(|it| &it.gaps.unfilled);
    for (&circle, &Gap { after, through, .. }) in gaps.take(FETCHES) {
        if session.fetching.insert(circle) {
            session.outgoing.push(ToRelay::FetchBetween {
                circle,
                after,
                through,
            });
        }
    }
}

/// Asks which checkpoints each loading circle can start from, and once those are here, for the
/// writes after them.
pub(in crate::sync) fn fetch_joined_circles(
    replica: &mut Replica,
    downloads: &Downloads,
) -> Result<()> {
    let Replica {
        session,
        sync_state,
        device,
        rules,
        ..
    } = replica;
    for (circle, held, load) in sync_state.loads() {
        if session.fetching.len() >= FETCHES {
            break;
        }
        // A removal that the blocks have yet to reach will purge the circle anyway.
        let audience = Audience::Circle(circle);
        let period = sync_state.rosters.access(device.id(), audience, held.since);
        let is_in = period
            .is_some_and(|period| period.holds(session.delivered()) && period.until.is_none());
        let transfer = sync_state.transfers.get(&audience);
        let waits = load.missing.is_some()
            || transfer.is_some_and(|transfer| !transfer.is_downloaded())
            || downloads.is_resting(audience)
            || downloads.is_too_early(audience, session.delivered());
        if !is_in || waits || !session.fetching.insert(circle) {
            continue;
        }
        let may_load = rules.load && !sync_state.is_replaying;
        session
            .outgoing
            .push(if load.is_surveyed || !(may_load || load.must_survey) {
                ToRelay::Fetch {
                    circle,
                    after: load.through,
                }
            } else {
                let reference_history_after = device
                    .lock()
                    .read(|database| Ok(database.rows().reference_history_start()?))?;
                ToRelay::Survey {
                    audience,
                    terms: sync_state.terms(audience, &held.chain, reference_history_after),
                }
            });
    }
    Ok(())
}

/// Takes in a page for a circle in view, during a load of the store.
pub(in crate::sync) fn fill_gap(
    batch: &mut Batch<'_>,
    circle: CircleId,
    after: Position,
    through: Position,
    entries: Vec<Verified>,
) -> Result<()> {
    let transfer = batch.sync_state.transfers.get(&Audience::Store);
    let gap = transfer.and_then(|transfer| transfer.gaps.unfilled.get(&circle));
    let Some(gap) = gap.filter(|gap| gap.after == after) else {
        return Ok(());
    };
    // Once a snapshot has forgotten a membership that has ended, a relay sends none of its writes,
    // even if the user has been added again.
    let has_ended = !batch
        .sync_state
        .holds_at(&batch.identity, circle, Rosters::NOW);
    if through == after && has_ended {
        return circles::reload_from_checkpoint(batch, circle);
    }
    if through <= after || through > gap.through {
        return Err(Tampering::Disorder(after).into());
    }
    verifying::writes_between(after, through, &entries)?;
    let gap = Gap {
        after: through,
        writes: gap.writes + entries.len() as u64,
        ..*gap
    };
    if gap.is_too_long() {
        // It stays in view meanwhile, since purging it now would cost the staging copy.
        transfers::forget_gap(batch, circle)?;
        let transfer = batch.sync_state.transfers.get_mut(&Audience::Store);
        transfer.map(|it| it.gaps.too_long.insert(circle));
        return Ok(());
    }
    let kept = keep_page(batch, Audience::Store, circle, entries)?;
    if kept.missing.is_some() {
        return circles::reload(batch, circle, kept.missing);
    }
    batch.unsaved.transfers.insert(Audience::Store);
    if let Some(transfer) = batch.sync_state.transfers.get_mut(&Audience::Store) {
        transfer.gaps.size.add(kept.size);
        transfer.gaps.unfilled.remove(&circle);
        if gap.after < gap.through {
            transfer.gaps.unfilled.insert(circle, gap);
        }
    }
    Ok(())
}

/// Takes in a page of a circle that the store waits for, on account of its [last verdicts](super::last_verdicts).
pub(in crate::sync) fn extend_last_tail(
    batch: &mut Batch<'_>,
    circle: CircleId,
    after: Position,
    through: Position,
    entries: Vec<Verified>,
) -> Result<()> {
    match through == after && after < batch.database.progress().data.position {
        // The relay has forgotten the membership.
        true => circles::reload_from_checkpoint(batch, circle),
        false => extend_tail(batch, circle, after, through, entries),
    }
}

/// Takes in a page for a circle that is being joined.
pub(in crate::sync) fn extend_tail(
    batch: &mut Batch<'_>,
    circle: CircleId,
    after: Position,
    through: Position,
    entries: Vec<Verified>,
) -> Result<()> {
    let (audience, cursor) = (circle.into(), batch.database.progress().data.position);
    let transfer = batch.sync_state.transfers.get(&audience);
    let can_go_on = transfer.is_none_or(|transfer| transfer.is_downloaded())
        && batch.sync_state.staged.is_none()
        && batch.database.progress().missing.is_none()
        && batch.sync_state.holds_at(&batch.identity, circle, cursor);
    let load = batch.sync_state.load_of(circle);
    let Some(load) = load.filter(|it| can_go_on && it.through == after && it.missing.is_none())
    else {
        return Ok(());
    };
    if through < after || through > cursor {
        return Err(Tampering::Disorder(after).into());
    }
    // The fold starts at the checkpoint, or without one just before the circle's first write.
    let first = verifying::writes_between(after, through, &entries)?
        .first()
        .copied();
    let start = load.start.or(first.map(|it| Position(it.0.0 - 1)));
    let reference_history_start = batch.database.rows().reference_history_start()?;
    if start.is_some_and(|start| start < reference_history_start) {
        if load.is_surveyed && load.start.is_none() {
            if rereading::begin_for_history(batch, reference_history_start)? {
                return Ok(());
            }
            let retry_state = batch.sync_state.retry_states.entry(audience).or_default();
            retry_state.ask_for_a_full_checkpoint();
        }
        batch.signals.push(Signal::NoRoute(audience));
        return circles::reload_from_checkpoint(batch, circle);
    }
    let tells_progress = load.is_surveyed && !entries.is_empty();

    let kept = keep_page(batch, audience, circle, entries)?;
    circles::edit_load(batch, circle, |load| {
        load.start = start;
        load.missing = kept.missing;
        load.through = kept.missing.map_or(through, |_| kept.last.unwrap_or(after));
        load.tail.add(kept.size);
        load.bytes_to_come = load.bytes_to_come.saturating_sub(kept.size.bytes);
    });
    if kept.missing.is_some() {
        batch.signals.push(Signal::KeysChanged(Scope::All));
        return Ok(());
    }
    batch.report_progress(audience, through);
    if tells_progress {
        batch.events.push(batch.sync_state.progress(audience));
    }
    if through == cursor {
        batch.signals.push(Signal::CircleDownloaded(circle));
    }
    Ok(())
}

/// Keeps a circle's writes for the load of `audience`, as far as this device has their keys.
fn keep_page(
    batch: &mut Batch<'_>,
    audience: Audience,
    circle: CircleId,
    entries: Vec<Verified>,
) -> Result<KeptPage> {
    let (mut page, mut size, mut missing) = (Vec::new(), TailSize::default(), None);
    for (position, entry) in entries {
        let part = entry.write().and_then(|write| write.part(circle.into()));
        let part = part.ok_or(Tampering::Entry(position, Denial::Invalid))?;
        if batch
            .sync_state
            .rosters
            .has_dropped(part.audience, position)
        {
            continue;
        }
        batch.sync_state.check_part(position, &entry, part)?;
        if !batch.sync_state.can_decide(part.audience, part.epoch) {
            missing = Some(part.epoch);
            break;
        }
        size.writes += 1;
        size.bytes += part.sealed.len() as u64;
        let entry = entry.into_entry();
        page.push(PositionedEntry { position, entry });
    }
    if let Some(last) = page.last().map(|it| it.position.0.to_be_bytes()) {
        let row = (
            audience.to_string(),
            circle.to_string(),
            last,
            encode(&page),
        );
        batch
            .database
            .run("INSERT INTO circlestore__tails VALUES (?, ?, ?, ?)", row)?;
    }
    Ok(KeptPage {
        size,
        last: page.last().map(|it| it.position),
        missing,
    })
}
