//! What a device tells a relay that may have lost the end of its log.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Audience, AudienceReport, Chain, CopyReport, Position, Report, SourceState, StampedChange, Wait,
};

use super::{carrying, doubts};
use crate::{
    Result,
    storage::{Database, sent_writes, stamped_changes},
    sync::sync_state::SyncState,
};

/// How many bytes of roster changes one report returns.
const RETURNED_BYTES: usize = 64 << 10;
/// How many of the device's latest writes it names.
const OWN_WRITES: usize = 512;

/// All that the device has, with no choice and no changes. `is_parted` says that the relay has not welcomed it.
pub(super) fn report(
    database: &Database,
    sync_state: &SyncState,
    me: circlestore_protocol::DeviceId,
    is_parted: bool,
) -> Result<Report> {
    let (rosters, recovery) = (&sync_state.rosters, &sync_state.recovery);
    let own = sent_writes::latest_places(database, OWN_WRITES)?;
    let copy = |audience: Audience, chain: &Chain| CopyReport {
        last: chain.last(),
        head: chain.head(),
        needs: match carrying::chain(sync_state, audience) {
            Some(_) => carrying::needs(sync_state),
            None => database.progress().chain.last(),
        },
        own: Vec::from_iter(own.iter().filter(|it| it.1 == audience).map(|it| it.0)),
    };
    let circles = rosters.circles().map(|(it, _)| Audience::from(it));
    let audiences = ([Audience::Store].into_iter().chain(circles))
        .filter(|it| {
            is_parted || *it == Audience::Store || rosters.awaits_resume(*it) || recovery.waits(*it)
        })
        .filter_map(|audience| {
            let roster = rosters.chain(audience)?;
            let rows = chain_of_copy(database, sync_state, audience);
            Some(AudienceReport {
                audience,
                roster: roster.head(),
                roster_last: roster.last(),
                copy: (rows.filter(|_| !recovery.is_in_doubt(audience)))
                    .map(|it| copy(audience, it)),
            })
        });
    let mut states = Vec::new();
    for (audience, _) in (recovery.waiting.iter()).filter(|it| it.1 == Wait::Checkpoint(me)) {
        let cut = rosters.latest_resume(*audience).map(|it| it.resume.head);
        let chain = chain_in_view(database, sync_state, *audience);
        if let Some(chain) = chain.filter(|it| !is_parted && Some(it.head()) == cut) {
            states.push(SourceState {
                audience: *audience,
                chain: chain.clone(),
                numbers: database.rows().sequences().author_sequences(*audience)?,
            });
        }
    }
    Ok(Report {
        terms: stamped_changes::terms(database)?,
        roster: database.progress().roster,
        data: database.progress().data.position,
        audiences: audiences.collect(),
        doubts: (doubts::to_show(recovery, rosters)
            .into_iter()
            .take(Report::MOST_DOUBTS))
        .cloned()
        .collect(),
        states,
        ..Report::default()
    })
}

/// The chain of an audience's writes, if its rows are those of that chain.
pub(super) fn chain_in_view<'a>(
    database: &'a Database,
    sync_state: &'a SyncState,
    audience: Audience,
) -> Option<&'a Chain> {
    let progress = database.progress();
    if sync_state.rereading.is_some() || progress.data.position == Position::START {
        return None;
    }
    match audience {
        Audience::Store => Some(&progress.chain),
        Audience::Circle(circle) => {
            let held = sync_state.held.get(&circle)?;
            held.load.is_none().then_some(&held.chain)
        }
    }
}

/// The same, or else that of a circle which is being [carried](carrying) back into view.
pub(super) fn chain_of_copy<'a>(
    database: &'a Database,
    sync_state: &'a SyncState,
    audience: Audience,
) -> Option<&'a Chain> {
    chain_in_view(database, sync_state, audience).or(carrying::chain(sync_state, audience))
}

/// The next of the roster changes that the relay wants, leaving out those up to `returned`.
pub(super) fn changes_to_return(
    database: &Database,
    wanted: &[(Audience, Position)],
    returned: Position,
) -> Result<Vec<StampedChange>> {
    let wanted = BTreeMap::from_iter(wanted.iter().copied());
    let Some(first) = wanted.values().copied().min() else {
        return Ok(Vec::new());
    };
    let (mut changes, mut bytes) = (Vec::new(), 0);
    for (position, audience, size) in stamped_changes::places_after(database, first.max(returned))?
    {
        if wanted.get(&audience).is_some_and(|after| position > *after) {
            bytes += size;
            if (bytes > RETURNED_BYTES && !changes.is_empty())
                || changes.len() == Report::MOST_CHANGES
            {
                break;
            }
            changes.extend(stamped_changes::at(database, position)?);
        }
    }
    Ok(changes)
}
