//! Working out a store's next floors, and making them the ones that count.

use std::{sync::Arc, time::Duration};

use circlestore_protocol::{Audience, Epoch, Position, Rosters};

use super::{Floors, floors::Floor};
use crate::{
    Unserved,
    checkpoints::{Listing, covers, ledger_limit},
    log::Log,
    state::LogState,
};

/// Raises the floors from `known`, which have stood for `elapsed`, and returns those that now stand.
///
/// The view has everything that was in the log when `known` were read. `is_swept` says that their sweep was finished.
pub(super) async fn raise(
    log: &Log,
    known: &Arc<Floors>,
    elapsed: Duration,
    is_swept: bool,
) -> Result<Arc<Floors>, Unserved> {
    let mut next = Floors::clone(known);
    if is_swept {
        next.audiences.values_mut().for_each(|floor| floor.swept = floor.trimmed);
    }
    next.release_holds(log.view().state.rosters());
    let latest = log.view().state.catalogue().latest();
    next.calendar.advance(elapsed, latest, log.site.limits.retention);
    // The store comes last, since its base must suit the circles' floors.
    let audiences: Vec<_> =
        log.view().state.catalogue().shelves().rev().map(|(audience, _)| audience).collect();
    for audience in audiences {
        raise_one(log, &mut next, audience).await?;
    }
    set_trimmed(&mut next, &log.view().state);
    if next == **known {
        return Ok(known.clone());
    }
    // The head is a whole retention past the floors, so one anchor lasts about that long.
    let anchor = (next.trimmed(Audience::Store) > next.anchor).then(|| {
        let view = log.view();
        next.anchor = view.state.tip().position;
        view.state.snapshot()
    });
    log.site.engine.raise_floors(log.id, known.version, next.encode(), anchor).await?;
    next.version += 1;
    let next = Arc::new(next);
    log.adopt_floors(next.clone());
    Ok(next)
}

/// Nothing is trimmed on the strength of a manifest before it and all its chunks have been read back.
async fn raise_one(log: &Log, floors: &mut Floors, audience: Audience) -> Result<(), Unserved> {
    let mut unsound = Vec::new();
    'choice: loop {
        let cover = furthest_cover(&log.view().state, floors, audience, &unsound);
        let Some(last) = cover.last().filter(|last| last.through.position >= floors.through(audience)) else {
            return Ok(());
        };
        for listing in cover.iter().filter(|it| !floors.cover(audience).contains(&it.position)) {
            if !is_sound(log, listing).await? {
                unsound.push(listing.position);
                continue 'choice;
            }
        }
        let floor = floors.audiences.entry(audience).or_default();
        let cover: Vec<_> = cover.iter().map(|listing| listing.position).collect();
        // The manifests that it lets go may be in a stretch that was swept while they were kept.
        let released = floor.cover.iter().filter(|it| !cover.contains(it)).map(|it| Position(it.0 - 1));
        let swept = released.fold(floor.swept, Position::min);
        *floor = Floor { through: last.through, cover, swept, trimmed: floor.trimmed };
        return Ok(());
    }
}

fn furthest_cover(
    state: &LogState,
    floors: &Floors,
    audience: Audience,
    unsound: &[Position],
) -> Vec<Listing> {
    let listings = state.catalogue().shelf(audience).map_or(&[][..], |shelf| &shelf.listings);
    let ledger = if audience == Audience::Store { ledger_limit(state, floors) } else { Rosters::NOW };
    let unsettled = audience.circle().and_then(|_| next_store_epoch(state.rosters(), floors));
    let held = floors.holds.get(&audience).map(|hold| hold.since);
    let resettable = [earliest_ask(state.rosters(), audience), unsettled, held];
    let resettable = resettable.into_iter().flatten().min().unwrap_or(Rosters::NOW);
    let is_settled = |it: &&Listing| {
        it.position <= floors.calendar.old
            && it.spoiled.is_none()
            && it.position < resettable
            && (it.from.is_some() || it.ledger_after <= ledger)
            && !unsound.contains(&it.position)
    };
    let covers = covers(listings.iter().filter(is_settled), Position::START);
    covers.iter().next_back().iter().flat_map(|cover| cover.listings()).cloned().collect()
}

/// Where the earliest epoch began whose key a member still waits for. It may yet be reset, and then be replayed around.
fn earliest_ask(rosters: &Rosters, audience: Audience) -> Option<Position> {
    let epochs = rosters.epochs(audience)?;
    let mut asks = epochs.asks().iter();
    let (epoch, _) = asks.find(|(_, device)| rosters.access(*device, audience, Rosters::NOW).is_some())?;
    Some(epochs.get(*epoch)?.span.from)
}

/// Where the store's first epoch after its floor began. A reset may yet undo what that has cascaded into any circle.
fn next_store_epoch(rosters: &Rosters, floors: &Floors) -> Option<Position> {
    let epochs = rosters.epochs(Audience::Store)?;
    let starts = (1..epochs.next().0).rev().filter_map(|epoch| Some(epochs.get(Epoch(epoch))?.span.from));
    starts.take_while(|start| *start > floors.through(Audience::Store)).last()
}

async fn is_sound(log: &Log, listing: &Listing) -> Result<bool, Unserved> {
    for &hash in listing.chunks.iter() {
        if log.chunk(listing.publisher, hash).await?.is_none() {
            return Ok(false);
        }
    }
    Ok(log.record_at(listing.position).await?.is_some())
}

/// No audience is trimmed past the store's floor, so the blocks from there on are whole.
fn set_trimmed(floors: &mut Floors, state: &LogState) {
    let store = floors.through(Audience::Store);
    for (audience, floor) in &mut floors.audiences {
        let trimmed = floor.through.position.min(store);
        if state.catalogue().shelf(*audience).is_some_and(|shelf| trimmed > shelf.start) {
            floor.trimmed = trimmed;
        }
    }
}
