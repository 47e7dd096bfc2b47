//! What a device's other ids have written to a circle that it cannot load, as when a key is missing.
//!
//! A write that a copy has taken along must name that: see [`OtherCopies`]. It takes no key, since an entry's
//! author, id and sequence number are in the clear. So the device keeps its ids' numbers when the circle leaves
//! the view, and adds the entries that have come since. If the log has been trimmed past that, it starts from the
//! numbers in a checkpoint, which it can read although it cannot bring the rows up to date.
//!
//! Numbers that lack an entry do no harm. The write then names too little, and is refused.
//!
//! If there are no such numbers, the write waits a while for the circle. It then goes by
//! [the relay's lists](listed_writes). If those are false it is refused, so it still cannot apply twice.

use std::collections::btree_map::Entry;

use circlestore_protocol::{CircleId, DeviceId, OtherCopies, Position, Rosters, message::ToRelay};

use crate::{
    Device, Result,
    storage::{Database, Item},
    sync::{
        audiences::circles,
        batch::Batch,
        inbound::{messages::Verified, verifying},
        outcomes::{kept_tallies, listed_writes},
        session::Session,
        state::{
            SyncState,
            tally::{self, Coverage, Tally},
        },
    },
};

/// Asks for the entries that queued writes are waiting for.
pub(in crate::sync) fn fetch(
    device: &Device,
    me: DeviceId,
    (session, sync_state): (&mut Session, &mut SyncState),
    guard_failed_at: Position,
    now_ms: u64,
) -> Result<()> {
    // Each step of a first install comes by here, and a supervisor has thousands of circles loading.
    let has_nothing_queued = |it: &mut Database| Ok(it.outbox().items().is_empty());
    if sync_state.loading.is_empty() || device.lock().read(has_nothing_queued)? {
        return Ok(());
    }
    let hidden = (sync_state.loads()).filter(|(circle, _, load)| {
        load.missing.is_some() || sync_state.is_stuck((*circle).into())
    });
    let hidden = Vec::from_iter(hidden.map(|(circle, ..)| circle));
    if hidden.is_empty() || sync_state.is_changing_identity {
        return Ok(());
    }
    let rosters = &sync_state.rosters;
    let needed = tally::needed(rosters, me, guard_failed_at);
    let is_shared = |item: &Item| {
        let others = |sequence| OtherCopies::of(rosters, me, sequence, Rosters::NOW);
        item.write_sequence.and_then(others).is_some()
    };
    device.lock().read(|database| {
        let through = database.progress().data.position;
        for circle in hidden {
            if !tally::writes_to(database, circle).any(is_shared) {
                continue;
            }
            let tally = match sync_state.tallies.entry(circle) {
                Entry::Occupied(tally) => tally.into_mut(),
                Entry::Vacant(place) => {
                    let kept = kept_tallies::kept(database)?.remove(&circle);
                    let (through, numbers, logged) = kept.unwrap_or_default();
                    place.insert(Tally::new(through, numbers, logged))
                }
            };
            let transfer = sync_state.transfers.get(&circle.into());
            let claims = || listed_writes::claims(database, circle.into());
            if let Some(left) =
                tally.pass_what_is_trimmed(database, (rosters, me), (circle, transfer), claims)?
            {
                session.wake_by(now_ms + left);
            }
            if through >= needed
                && matches!(tally::coverage(Some(tally), needed), Coverage::NotYet)
                && session.fetching.insert(circle)
            {
                session.tallying.insert(circle);
                session.outgoing.push(ToRelay::FetchBetween {
                    circle,
                    after: tally.through(),
                    through,
                });
            }
        }
        Ok(())
    })
}

/// Takes in a page of the circle's writes.
pub(in crate::sync) fn read_page(
    batch: &mut Batch<'_>,
    circle: CircleId,
    (after, through): (Position, Position),
    entries: &[Verified],
    guard_failed_at: Position,
) -> Result<()> {
    let writes = verifying::writes_between(after, through, entries)?;
    let (rosters, tallies) = (&batch.sync_state.rosters, &mut batch.sync_state.tallies);
    let Some(tally) = tallies.get_mut(&circle).filter(|it| it.through() == after) else {
        return Ok(());
    };
    let me = batch.identity.id();
    let reach = (circle, through, tally::needed(rosters, me, guard_failed_at));
    tally.add_page(batch.database, (rosters, me), reach, &writes)
}

/// The relay has trimmed what was asked for. A circle that waits for a key downloads no checkpoint by itself,
/// so its load starts again, once.
pub(in crate::sync) fn note_trimmed(batch: &mut Batch<'_>, circle: CircleId) -> Result<()> {
    batch.session.fetching.remove(&circle);
    let sync_state = &mut *batch.sync_state;
    let lacks_a_key = (sync_state.load_of(circle)).is_some_and(|it| it.missing.is_some());
    let Some(tally) = sync_state.tallies.get_mut(&circle) else {
        return Ok(());
    };
    let transfer = sync_state.transfers.get(&circle.into());
    if tally.note_trimmed(batch.database, (circle, transfer), lacks_a_key)? {
        circles::reload_from_checkpoint(batch, circle)?;
    }
    Ok(())
}
