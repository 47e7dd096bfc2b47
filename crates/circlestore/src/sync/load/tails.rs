//! Fetching the tails of circles: the writes that a load must fold in them, after any checkpoints.
//!
//! A circle that is being joined needs its writes up to the data cursor. When the store is loaded,
//! each circle in view needs those up to the store's new position, so that the app sees one
//! position throughout. Either way the pages are checked, and kept on disk still sealed.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, CircleId, Denial, Epoch, Identity, Position, Rosters,
    codec::{decode, encode},
    message::{PositionedEntry, ToRelay},
};
use serde::{Deserialize, Serialize};

use super::{download, rereading, shortcuts::Survey};
use crate::{
    CheckpointRules, Device, Result, Tampering,
    storage::{Database, Sql},
    sync::{
        connection::session::Session,
        receive::{batch::ReceiveBatch, circles, inbound::Verified, writes::writes_between},
        sync_state::SyncState,
    },
};

/// How many circles' pages may be on their way at once.
const FETCHES: usize = 128;
/// A circle in view that has had more writes than this leaves the view, and comes back from a
/// checkpoint of its own.
const LONGEST_GAP: u64 = 50_000;
/// After so many of a circle's writes, their pace says whether there will be far too many.
const TELLING_WRITES: u64 = 5_000;
/// Folding this many bytes of a write costs about as much as changing one row.
const BYTES_A_ROW: u64 = 128;

/// What has been downloaded of a tail.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(in crate::sync) struct TailSize {
    pub writes: u64,
    pub bytes: u64,
}

impl TailSize {
    /// About how many rows it changes.
    pub fn rows(self) -> u64 {
        self.writes + self.bytes / BYTES_A_ROW
    }

    fn add(&mut self, other: Self) {
        self.writes += other.writes;
        self.bytes += other.bytes;
    }
}

/// The tails that a load of the store needs, for the circles in view.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::sync) struct Gaps {
    unfilled: BTreeMap<CircleId, Gap>,
    /// The circles that are to come back from checkpoints of their own, once the store has moved.
    too_long: BTreeSet<CircleId>,
    size: TailSize,
}

#[derive(Serialize, Deserialize)]
struct Gap {
    start: Position,
    after: Position,
    through: Position,
    writes: u64,
}

impl Gap {
    fn is_too_long(&self) -> bool {
        let [done, whole] = [self.after, self.through].map(|it| u128::from(it.0 - self.start.0));
        let will_be = u128::from(self.writes) * whole / done.max(1);
        self.writes > LONGEST_GAP
            || (self.writes > TELLING_WRITES && will_be > u128::from(2 * LONGEST_GAP))
    }
}

impl Gaps {
    pub fn is_filled(&self, circle: CircleId) -> bool {
        !self.unfilled.contains_key(&circle)
    }

    pub fn is_too_long(&self, circle: CircleId) -> bool {
        self.too_long.contains(&circle)
    }

    /// Where a circle's gap starts, unless some of it has been fetched or skipped.
    pub(super) fn start_if_untouched(&self, circle: CircleId) -> Option<Position> {
        let gap = self.unfilled.get(&circle)?;
        (gap.after == gap.start).then_some(gap.start)
    }

    /// Leaves the circle's writes up to `position` to its shortcut. False if that is not within its gap.
    pub(super) fn skip_to(&mut self, circle: CircleId, position: Position) -> bool {
        let gap = self.unfilled.get_mut(&circle);
        let gap = gap.filter(|it| it.after < position && position < it.through);
        gap.map(|it| it.after = position).is_some()
    }

    pub fn are_filled(&self) -> bool {
        self.unfilled.is_empty()
    }

    pub fn size(&self) -> TailSize {
        self.size
    }
}

pub(in crate::sync) fn fetch_tails(
    session: &mut Session,
    sync_state: &SyncState,
    device: &Device,
    rules: &CheckpointRules,
) -> Result<()> {
    if session.passes_over_for_a_load() && session.shortcuts == Survey::Over {
        fetch_gaps(session, sync_state);
    }
    if session.is_passing_over(sync_state) {
        Ok(())
    } else {
        fetch_joined_circles(session, sync_state, device, rules)
    }
}

fn fetch_gaps(session: &mut Session, sync_state: &SyncState) {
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
fn fetch_joined_circles(
    session: &mut Session,
    sync_state: &SyncState,
    device: &Device,
    rules: &CheckpointRules,
) -> Result<()> {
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
            || session.downloads.is_resting(audience)
            || session
                .downloads
                .is_too_early(audience, session.delivered());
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

/// The part of a page that has been put on disk.
struct KeptPage {
    size: TailSize,
    last: Option<Position>,
    /// The key that the next write needs, if that is why it ends early.
    missing: Option<Epoch>,
}

/// What the circles in view need to follow the store to `target`. One that this device has been
/// removed from goes only as far as the removal, for the verdicts on its own last writes.
pub(in crate::sync) fn gaps(
    database: &Database,
    sync_state: &SyncState,
    identity: &Identity,
    target: Position,
) -> Gaps {
    let held = sync_state.held.iter();
    let ready = held.filter(|(_, held)| held.load.is_none());
    let gaps = ready.filter_map(|(&circle, held)| {
        let rosters = &sync_state.rosters;
        let period = rosters.access(identity.id(), circle.into(), held.since)?;
        let start = database.progress().data.position.max(held.since);
        let gap = Gap {
            start,
            after: start,
            through: period
                .until
                .map_or(target, |until| target.min(Position(until.0 - 1))),
            writes: 0,
        };
        (gap.after < gap.through).then_some((circle, gap))
    });
    Gaps {
        unfilled: gaps.collect(),
        ..Gaps::default()
    }
}

/// Takes in a page of a circle's writes.
pub(in crate::sync) fn read_history(
    batch: &mut ReceiveBatch<'_>,
    circle: CircleId,
    after: Position,
    through: Position,
    entries: Vec<Verified>,
) -> Result<()> {
    if batch.session.last_verdicts.contains(&circle) {
        match through == after && after < batch.database.progress().data.position {
            // The relay has forgotten the membership.
            true => circles::reload_from_checkpoint(batch, circle),
            false => extend_tail(batch, circle, after, through, entries),
        }
    } else if batch.session.passes_over_for_a_load() {
        fill_gap(batch, circle, after, through, entries)
    } else {
        extend_tail(batch, circle, after, through, entries)
    }
}

/// A circle that has left the view has no part in the store's load.
pub(in crate::sync) fn forget_gap(batch: &mut ReceiveBatch<'_>, circle: CircleId) -> Result<()> {
    if let Some(transfer) = batch.sync_state.transfers.get_mut(&Audience::Store) {
        transfer.gaps.unfilled.remove(&circle);
        batch.unsaved.transfers.insert(Audience::Store);
        let delete = "DELETE FROM circlestore__tails WHERE audience = 'store' AND circle = ?";
        batch.database.run(delete, [circle.to_string()])?;
    }
    Ok(())
}

/// Has a circle's gap fetched again from its start.
pub(super) fn reopen_gap(batch: &mut ReceiveBatch<'_>, circle: CircleId) -> Result<()> {
    forget_gap(batch, circle)?;
    let Some(store) = batch.sync_state.transfers.get(&Audience::Store) else {
        return Ok(());
    };
    let target = store.through.position;
    let mut whole = gaps(batch.database, batch.sync_state, &batch.identity, target);
    if let Some(store) = batch.sync_state.transfers.get_mut(&Audience::Store) {
        store.gaps.too_long.remove(&circle);
        (store.gaps.unfilled).extend(whole.unfilled.remove_entry(&circle));
    }
    Ok(())
}

/// The position of the first write that has been downloaded for a circle to follow the store's load.
pub(in crate::sync) fn first_in_gap(
    database: &Database,
    circle: CircleId,
) -> Result<Option<Position>> {
    let sql = "SELECT page FROM circlestore__tails WHERE audience = 'store' AND circle = ? ORDER BY last LIMIT 1";
    let pages = database.select(sql, [circle.to_string()], |row| {
        Ok(decode::<Vec<PositionedEntry>>(row.get_ref(0)?.as_blob()?))
    })?;
    let page = pages.into_iter().next().transpose()?;
    Ok(page.and_then(|page| Some(page.first()?.position)))
}

fn fill_gap(
    batch: &mut ReceiveBatch<'_>,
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
    let has_ended = !circles::holds_at(batch.sync_state, &batch.identity, circle, Rosters::NOW);
    if through == after && has_ended {
        return circles::reload_from_checkpoint(batch, circle);
    }
    if through <= after || through > gap.through {
        return Err(Tampering::Disorder(after).into());
    }
    writes_between(after, through, &entries)?;
    let gap = Gap {
        after: through,
        writes: gap.writes + entries.len() as u64,
        ..*gap
    };
    if gap.is_too_long() {
        // It stays in view meanwhile, since purging it now would cost the staging copy.
        forget_gap(batch, circle)?;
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

fn extend_tail(
    batch: &mut ReceiveBatch<'_>,
    circle: CircleId,
    after: Position,
    through: Position,
    entries: Vec<Verified>,
) -> Result<()> {
    let (audience, cursor) = (circle.into(), batch.database.progress().data.position);
    let transfer = batch.sync_state.transfers.get(&audience);
    let can_go_on = transfer.is_none_or(|transfer| transfer.is_downloaded())
        && batch.database.progress().missing.is_none()
        && circles::holds_at(batch.sync_state, &batch.identity, circle, cursor);
    let load = batch.sync_state.load_of(circle);
    let Some(load) = load.filter(|it| can_go_on && it.through == after && it.missing.is_none())
    else {
        return Ok(());
    };
    if through < after || through > cursor {
        return Err(Tampering::Disorder(after).into());
    }
    // The fold starts at the checkpoint, or without one just before the circle's first write.
    let first = writes_between(after, through, &entries)?.first().copied();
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
        batch.session.downloads.rest(audience);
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
        batch.session.sender.review_keys();
        return Ok(());
    }
    batch.report_progress(audience, through);
    if tells_progress {
        batch.events.push(batch.sync_state.progress(audience));
    }
    if through == cursor {
        batch.session.due.joined.insert(circle);
    }
    Ok(())
}

/// Keeps a circle's writes for the load of `audience`, as far as this device has their keys.
fn keep_page(
    batch: &mut ReceiveBatch<'_>,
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
