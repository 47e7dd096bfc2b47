//! Keeping a reset and a rising trim point from crossing.
//!
//! A reset spoils every checkpoint since the earliest epoch that it gives up, and a trim point
//! stands on checkpoints. The log and the trim points may be in different engines, so no
//! transaction spans both. A reset is therefore first written into the trim points as a [`Hold`],
//! on the same condition as any raise. Whichever comes second sees the other.
//!
//! A reset that spoils no checkpoint needs no hold, and so does not wait for the archive. The
//! sequencer alone can tell that, since a manifest may enter the log just before it.

use circlestore_protocol::{Audience, DeviceId, RosterChange, Rosters};

use crate::{
    Unserved,
    log::StoreLog,
    sequencer::Holding,
    state::{Hold, TrimPoints, spoils_nothing},
};

/// Makes it safe to admit a roster change, if it is a reset.
pub(crate) async fn hold_trim_point(
    log: &StoreLog,
    author: DeviceId,
    roster: &RosterChange,
) -> Holding {
    let Some(opening) = roster.change.opening().filter(|it| !it.void.is_empty()) else {
        return Holding::Held;
    };
    let since = {
        let view = log.view();
        if spoils_nothing(&view.state, roster) {
            return Holding::Unknown;
        }
        let rosters = view.state.rosters();
        rosters
            .decide(author, roster, Rosters::NOW)
            .ok()
            .and_then(|()| rosters.resets_since(roster))
    };
    let Some(since) = since else {
        return Holding::Missing;
    };
    let positioned = place(
        log,
        roster.audience,
        Hold {
            opens: opening.epoch,
            since,
        },
    );
    log.context()
        .host()
        .within(Holding::WITHIN, positioned)
        .await
        .and_then(Result::ok)
        .unwrap_or(Holding::Unknown)
}

async fn place(log: &StoreLog, audience: Audience, hold: Hold) -> Result<Holding, Unserved> {
    let known = log.refresh_trim_points().await?;
    if let Some(manifest) = known
        .latest_manifest(audience)
        .filter(|manifest| hold.since < *manifest)
    {
        return Ok(Holding::Trimmed(manifest));
    }
    match known.holds.get(&audience) {
        Some(held) if held.opens > hold.opens => return Ok(Holding::Missing),
        Some(held) if held.opens == hold.opens && held.since <= hold.since => {
            return Ok(Holding::Held);
        }
        _ => {}
    }
    let mut next = TrimPoints::clone(&known);
    next.holds.insert(audience, hold);
    log.context()
        .engine()
        .raise_trim_points(log.id(), known.version, next.encode(), None)
        .await?;
    Ok(Holding::Held)
}
