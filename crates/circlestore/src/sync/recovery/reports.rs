//! What a device tells a relay that may have lost the end of its log.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Audience, AudienceReport, Chain, CopyReport, Position, Report, RosterChange, Rosters,
    SourceState, StampedChange, Wait,
};

use crate::{
    Result,
    storage::{Database, sent_writes, stamped_changes},
    sync::{
        losses::{carrying, doubts},
        state::SyncState,
    },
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
        needs: match sync_state.carried_chain(audience) {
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
            let rows = sync_state.chain_of_copy(database, audience);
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
        let chain = sync_state.chain_in_view(database, *audience);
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

/// Where each roster's last change is.
pub(super) fn last_changes(rosters: &Rosters) -> impl Iterator<Item = (Audience, Position)> {
    let circles = rosters.circles().map(|(it, _)| it.into());
    ([Audience::Store].into_iter().chain(circles))
        .filter_map(|it| Some((it, rosters.chain(it)?.last())))
}

pub(super) fn is_the_stores_resume(roster: &RosterChange) -> bool {
    roster.audience == Audience::Store && roster.change.resume().is_some()
}
