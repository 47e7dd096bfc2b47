//! Working out a store's next trim points, and making them the ones that count.

use std::{sync::Arc, time::Duration};

use circlestore_protocol::{Audience, Position};

use super::{rosters::raise_rosters, trim_basis::TrimBasis};
use crate::{
    Unserved,
    checkpoints::read_chunk,
    log::StoreLog,
    state::{Listing, LogState, TrimPoint, TrimPoints},
};

/// Raises the trim points from `known`, which have stood for `elapsed`, and returns those that now
/// stand.
///
/// The view has everything that was in the log when `known` were read. `is_swept` says that their
/// sweep was finished.
pub(super) async fn raise(
    log: &StoreLog,
    known: &Arc<TrimPoints>,
    elapsed: Duration,
    is_swept: bool,
) -> Result<Arc<TrimPoints>, Unserved> {
    let mut next = TrimPoints::clone(known);
    if is_swept {
        next.audiences
            .values_mut()
            .for_each(|trim_point| trim_point.swept = trim_point.trimmed);
        (next.rosters.values_mut()).for_each(|trim_point| trim_point.swept = trim_point.trimmed);
        next.wraps_swept = next.trimmed(Audience::Store);
    }
    next.release_holds(log.view().state.rosters());
    let latest = log.view().state.tip().position;
    next.calendar
        .advance(elapsed, latest, log.context().limits().retention);
    // The store comes last, since its full checkpoint must suit the circles' trim points.
    let audiences: Vec<_> = log
        .view()
        .state
        .catalogue()
        .by_audience()
        .rev()
        .map(|(audience, _)| audience)
        .collect();
    for audience in audiences {
        raise_one(log, &mut next, audience).await?;
    }
    set_trimmed(&mut next, &log.view().state);
    raise_rosters(&mut next, log.view().state.rosters());
    if next == **known {
        return Ok(known.clone());
    }
    // An engine makes sure that its log reaches the anchor, so that is kept past every manifest and vouch
    // that a trim point stands on. The head is a whole retention past those, so one anchor lasts that long.
    let anchor = (!next.audiences.is_empty() && next.settled() > next.anchor).then(|| {
        let view = log.view();
        next.anchor = view.state.tip().position;
        view.state.snapshot()
    });
    log.context()
        .engine()
        .raise_trim_points(log.id(), known.version, next.encode(), anchor)
        .await?;
    next.version += 1;
    let next = Arc::new(next);
    log.adopt_trim_points(next.clone());
    Ok(next)
}

/// Nothing is trimmed on the strength of a manifest before it and all its chunks have been read
/// back.
async fn raise_one(
    log: &StoreLog,
    trim_points: &mut TrimPoints,
    audience: Audience,
) -> Result<(), Unserved> {
    let mut unsound = Vec::new();
    'choice: loop {
        let trim_basis = TrimBasis::best(&log.view().state, trim_points, audience, &unsound);
        let trim_basis = trim_basis
            .and_then(|trim_basis| Some((trim_basis.load_plan.last()?.through, trim_basis)));
        let Some((through, trim_basis)) =
            trim_basis.filter(|(it, _)| it.position >= trim_points.through(audience))
        else {
            return Ok(());
        };
        for listing in trim_basis
            .listings()
            .filter(|it| !trim_points.stands_on(audience, it.position))
        {
            if !is_sound(log, listing).await? {
                unsound.push(listing.position);
                continue 'choice;
            }
        }
        let trim_point = trim_points.audiences.entry(audience).or_default();
        let load_plan: Vec<_> = trim_basis
            .load_plan
            .iter()
            .map(|listing| listing.position)
            .collect();
        // The manifests that it lets go may be in a range that was swept while they were kept.
        let released = trim_point
            .load_plan
            .iter()
            .filter(|it| !load_plan.contains(it))
            .map(|it| Position(it.0 - 1));
        let swept = released.fold(trim_point.swept, Position::min);
        let second = trim_basis.second.map(|listing| listing.position);
        *trim_point = TrimPoint {
            through,
            load_plan,
            second,
            swept,
            trimmed: trim_point.trimmed,
        };
        return Ok(());
    }
}

async fn is_sound(log: &StoreLog, listing: &Listing) -> Result<bool, Unserved> {
    for &hash in listing.chunks.iter() {
        if read_chunk(log, listing.publisher, hash).await?.is_none() {
            return Ok(false);
        }
    }
    Ok(log.record_at(listing.position).await?.is_some())
}

/// No audience is trimmed past the store's trim point, so the blocks from there on are whole.
fn set_trimmed(trim_points: &mut TrimPoints, state: &LogState) {
    let store = trim_points.through(Audience::Store);
    for (audience, trim_point) in &mut trim_points.audiences {
        let trimmed = trim_point.through.position.min(store);
        if state
            .catalogue()
            .audience_checkpoints(*audience)
            .is_some_and(|audience_checkpoints| trimmed > audience_checkpoints.start)
        {
            trim_point.trimmed = trimmed;
        }
    }
}
