//! Following a resume. Rows that the log continues stay where they are. Others are read again, and are
//! [listed](super::lists) if they hold a write that the log lacks.

use circlestore_protocol::{
    Audience, Chain, CircleId, Position, Rejection, Resumption, Rosters, Stamp, Wait, WriteId,
};

use super::{
    carrying,
    doubts::{self, LostChanges},
    lists, lost_tables,
    parting::{self, Parting},
    resending,
};
use crate::{
    AudienceState, ItemState, Result,
    storage::{
        Sql, held_over, lost_changes, lost_migrations, missing_authors, outbox, places::Places,
        sent_writes, stamped_changes,
    },
    sync::{
        audiences::{circles, first_trim_points, rereading, transfers},
        batch::Batch,
        outcomes::{kept_tallies, reopened},
        session::phase::EndReason,
        state::SyncState,
    },
};

/// The record of a position by which the log had every checkpoint that the latest recovery owed this device's audiences.
const RECOVERED_BY: &str = "recovered by";

/// Follows the resumes that the rosters have gained in an ordinary session, once they are complete.
pub(in crate::sync) fn follow_resumes(batch: &mut Batch<'_>) -> Result<()> {
    let (rosters, followed) = (
        &batch.sync_state.rosters,
        batch.sync_state.recovery.record.followed,
    );
    let Some(&latest) = rosters.latest_resume(Audience::Store) else {
        return Ok(());
    };
    batch.unsaved.has_resumes = true;
    let enrolled = rosters.enrolment(batch.identity.id());
    if latest.position > followed && Position::START < enrolled && enrolled < latest.position {
        // The relay has found this device's cursor on its log.
        let cursor = batch.database.progress().roster.position;
        let parting = Parting {
            shared: cursor,
            sure: cursor,
            cut: lowest_cut(rosters.resumes(Audience::Store), |it| {
                it.position > followed
            }),
        };
        follow_store(batch, parting, &latest, &[])?;
    }
    follow_circles(batch)
}

/// The lowest cut of the resumes that are new.
pub(in crate::sync) fn lowest_cut(
    resumes: &[Resumption],
    is_new: impl Fn(&Resumption) -> bool,
) -> Position {
    let cuts = resumes
        .iter()
        .filter(|it| is_new(it))
        .map(|it| it.resume.cut);
    cuts.fold(Position::HIGHEST, Position::min)
}

/// Follows the store's `latest` resume. If any roster change is `lost`, the store is read again whatever writes it holds.
pub(in crate::sync) fn follow_store(
    batch: &mut Batch<'_>,
    parting: Parting,
    latest: &Resumption,
    lost: &[LostChanges],
) -> Result<()> {
    let Parting { shared, cut, .. } = parting;
    let must_reread = !lost.is_empty();
    let is_ahead = batch
        .sync_state
        .chain_in_view(batch.database, Audience::Store)
        .map_or(batch.sync_state.rereading.is_some(), |it| {
            // A device that has joined the stopped store has passed the cut without its writes.
            let has_a_gap =
                it.last() < cut && cut <= batch.database.progress().data.position.min(shared);
            it.last() > shared.min(cut) || has_a_gap
        });
    tracing::warn!(
        ?parting,
        is_ahead,
        must_reread,
        "the store has resumed after a loss"
    );
    note_what_may_be_lost(batch, parting)?;
    // The source may yet fail to publish.
    if latest.resume.source.is_some() {
        lists::note_authors(batch, Audience::Store, (parting.sure, shared))?;
    }
    resending::question(batch, parting, latest.resume.cut)?;
    let SyncState { held, recovery, .. } = &mut *batch.sync_state;
    let (circles, sure) = (
        held.keys().map(|it| Audience::from(*it)),
        parting.sure.min(cut),
    );
    (recovery.later_deletes).note_loss(batch.database, circles, sure, latest.position)?;
    let last = &mut batch.database.progress_mut().last;
    *last = numbered_anew(*last);

    let circles = Vec::from_iter(batch.sync_state.held.keys().copied());
    for audience in circles
        .iter()
        .map(|it| Audience::from(*it))
        .chain([Audience::Store])
    {
        parting::forget_own_count(batch, audience)?;
    }
    // What has been downloaded, and what was said of trimming, is of the lost log.
    transfers::drop_transfer(batch, Audience::Store)?;
    kept_tallies::forget_tallies(batch)?;
    batch.sync_state.retry_states.clear();
    reload_copies_behind_a_source(batch, shared, latest)?;
    if is_ahead || must_reread {
        lost_tables::note(batch)?;
        let audiences = circles.iter().map(|it| Audience::from(*it));
        lost_migrations::begin(
            batch.database,
            audiences.chain([Audience::Store]),
            shared.min(cut),
        )?;
        let carried = carrying::take_out(batch, parting, lost)?;
        rereading::begin_until(batch, latest.position)?;
        lost_migrations::end(batch.database)?;
        carrying::put_back(batch, carried)?;
    } else {
        for circle in circles {
            let chain = batch
                .sync_state
                .chain_of_copy(batch.database, circle.into());
            if chain.is_none_or(|it| it.last() > shared) {
                circles::reload(batch, circle, None)?;
            }
        }
        let data = &mut batch.database.progress_mut().data;
        data.position = data.position.min(shared);
    }
    first_trim_points::forget(batch.database)?;
    lost_changes::note_parting(batch.database, shared)?;

    let source = latest
        .resume
        .source
        .map(|it| (Audience::Store, Wait::Checkpoint(it)));
    (batch.sync_state.recovery).set_waiting(batch.database, Vec::from_iter(source))?;
    batch.session.end(EndReason::LogResumed);
    Ok(())
}

/// Comes before the device leaves its history for a log that an earlier release has restarted. No position is shared.
pub(in crate::sync) fn leave_for_restarted_log(
    batch: &mut Batch<'_>,
    head: Position,
) -> Result<()> {
    let parting = Parting {
        shared: Position::START,
        sure: Position::START,
        cut: Position::START,
    };
    note_what_may_be_lost(batch, parting)?;
    lost_tables::note(batch)?;
    stamped_changes::forget_all(batch.database)?;
    Places(batch.database.connection()).forget()?;
    sent_writes::forget_positions(batch.database)?;
    resending::question(batch, parting, head)
}

/// Follows a `Welcome` at `head`. If nothing waits any more, the sources have published by then.
pub(super) fn note_if_recovered(batch: &Batch<'_>, head: Position) -> Result<()> {
    let (rosters, recovery) = (&batch.sync_state.rosters, &batch.sync_state.recovery);
    let Some(resumed) = rosters.latest_resume(Audience::Store) else {
        return Ok(());
    };
    let is_followed = |audience| {
        let latest = rosters.latest_resume(audience);
        !rosters.awaits_resume(audience)
            && latest.is_none_or(|it| it.position <= recovery.record.followed)
    };
    let mut circles = batch.sync_state.held.iter();
    if batch.database.get(RECOVERED_BY)? < Some(resumed.position)
        && recovery.waiting.is_empty()
        && is_followed(Audience::Store)
        && circles.all(|(circle, it)| it.load.is_none() && is_followed((*circle).into()))
    {
        batch.database.put(RECOVERED_BY, &head)?;
    }
    Ok(())
}

/// Notes the authors of the writes in view that the log may lack.
pub(in crate::sync) fn note_what_may_be_lost(
    batch: &mut Batch<'_>,
    Parting { shared, sure, cut }: Parting,
) -> Result<()> {
    batch.take_writes_off()?;
    missing_authors::note_gone_after(batch.database, shared)?;
    lost_changes::forget_marks(batch.database)?;
    // A backup from the middle of an earlier recovery lacks the checkpoints that held a circle's older writes.
    let mut resumes = batch.sync_state.rosters.resumes(Audience::Store).iter();
    let earlier = resumes.rfind(|it| it.position <= sure);
    let ended_by = batch.database.get(RECOVERED_BY)?.filter(|it| *it <= sure);
    if ended_by.is_none() {
        batch.database.forget(RECOVERED_BY)?;
    }
    let sure = match ended_by < earlier.map(|it| it.position) {
        true => Position::START,
        false => sure,
    };
    let ready = batch
        .sync_state
        .held
        .iter()
        .filter(|(_, it)| it.load.is_none());
    for circle in Vec::from_iter(ready.map(|(circle, _)| *circle)) {
        lists::note_authors(batch, circle.into(), (sure, shared))?;
    }
    lists::note_authors(batch, Audience::Store, (shared.min(cut), shared))?;
    // Rows that are being read again have left the view already.
    for (audience, left_at) in held_over::awaited(batch.database)? {
        if audience != Audience::Store && left_at > sure {
            lists::note_held_over(batch, audience, (left_at, shared))?;
        }
    }
    if batch.sync_state.rereading.is_some() {
        held_over::list(batch.database, Audience::Store)?;
    }
    Ok(())
}

/// Follows the circles' resumes that are new. The rosters must be complete.
pub(in crate::sync) fn follow_circles(batch: &mut Batch<'_>) -> Result<()> {
    let (rosters, followed) = (
        &batch.sync_state.rosters,
        batch.sync_state.recovery.record.followed,
    );
    let latest = |circle: &CircleId| Some((*circle, *rosters.latest_resume((*circle).into())?));
    let resumed = batch.sync_state.held.keys().filter_map(latest);
    let resumed = Vec::from_iter(resumed.filter(|(_, it)| it.position > followed));
    let positions = resumed
        .iter()
        .map(|(_, it)| it)
        .chain(rosters.latest_resume(Audience::Store));
    let reached = positions
        .map(|it| it.position)
        .fold(followed, Position::max);
    if reached == followed {
        return Ok(());
    }
    if let Some(latest) = rosters.latest_resume(Audience::Store) {
        batch.database.directory().note_resume(latest.position)?;
    }
    for (circle, latest) in resumed {
        follow_circle(batch, circle, &latest)?;
    }
    batch.sync_state.recovery.record.followed = reached;
    batch.sync_state.recovery.save(batch.database)
}

fn follow_circle(batch: &mut Batch<'_>, circle: CircleId, latest: &Resumption) -> Result<()> {
    let (audience, rosters) = (circle.into(), &batch.sync_state.rosters);
    let chain = batch.sync_state.chain_in_view(batch.database, audience);
    let is_loading = chain.is_none();
    let is_dropped = batch
        .sync_state
        .chain_of_copy(batch.database, audience)
        .is_some_and(|it| rosters.has_dropped(audience, it.last()));
    let is_ahead = is_dropped && !is_loading;
    let is_level = chain.is_some_and(|it| it.head() == latest.resume.head);
    let followed = batch.sync_state.recovery.record.followed;
    let resumes = rosters.resumes(audience);
    let cut = lowest_cut(resumes, |it| it.position > followed);
    let cursor = batch.database.progress().data.position;
    let stores = rosters.latest_resume(Audience::Store);
    let may_wait =
        |it| !is_loading && stores.is_some_and(|stores| load_will_tell(cursor, it, stores));
    // Without a source the log has the writes that this copy lacks. But the cursor may have passed their positions
    // in an earlier recovery, whose backup did not have them.
    let has_gap = (!is_loading && cursor >= cut)
        || (resumes.iter())
            .any(|it| it.position > followed && it.resume.source.is_some() && !may_wait(it));
    if is_ahead {
        batch.take_writes_off()?;
        lists::note_authors(batch, audience, (cut, Position::HIGHEST))?;
    }
    resending::question_in_circle(batch, audience, (cut, latest.position))?;
    let must_reload = match batch.sync_state.carried_chain(audience) {
        Some(carried) => is_dropped || !continues(carried, latest),
        None => is_ahead || (has_gap && !is_level),
    };
    if must_reload || is_loading {
        parting::forget_own_count(batch, audience)?;
    }
    if must_reload {
        circles::reload(batch, circle, None)?;
        first_trim_points::forget_circle(batch.database, circle)?;
        kept_tallies::forget_tally(batch, circle)?;
        batch.sync_state.retry_states.remove(&audience);
    }
    let mut waiting = batch.sync_state.recovery.waiting.clone();
    waiting.retain(|(of, _)| *of != audience);
    waiting.extend(
        latest
            .resume
            .source
            .map(|it| (audience, Wait::Checkpoint(it))),
    );
    batch
        .sync_state
        .recovery
        .set_waiting(batch.database, waiting)
}

/// Whether a copy that is behind a circle's source can stay for now. The store has resumed since, so that source's
/// checkpoint may be lost, and this copy the best that is left. A device that must load the store asks for the circle's
/// writes after its `cursor`, and the relay then sends it to the checkpoint if there is one.
fn load_will_tell(cursor: Position, circles: &Resumption, stores: &Resumption) -> bool {
    circles.position < stores.position
        && stores.resume.source.is_some()
        && cursor < circles.resume.cut.min(stores.resume.cut)
}

/// Judges such copies again at the store's `latest` resume, which may have replaced the source that they waited for.
fn reload_copies_behind_a_source(
    batch: &mut Batch<'_>,
    shared: Position,
    latest: &Resumption,
) -> Result<()> {
    let cursor = batch.database.progress().data.position.min(shared);
    for circle in Vec::from_iter(batch.sync_state.held.keys().copied()) {
        let (audience, rosters) = (circle.into(), &batch.sync_state.rosters);
        let Some(chain) = batch.sync_state.chain_in_view(batch.database, audience) else {
            continue;
        };
        let leaves_a_gap = |it: &Resumption| {
            it.resume.source.is_some()
                && chain.last() < it.resume.cut
                && !rosters.has_dropped(audience, it.resume.cut)
                && !load_will_tell(cursor, it, latest)
        };
        if rosters.resumes(audience).iter().any(leaves_a_gap) {
            circles::reload(batch, circle, None)?;
        }
    }
    Ok(())
}

/// Whether a copy is the one that a resume names, or had followed that resume already.
fn continues(copy: &Chain, resumed: &Resumption) -> bool {
    copy.head() == resumed.resume.head || copy.last() > resumed.position
}

/// Empties the rosters, since the log lacks some of their changes. The rows must have left the view.
pub(in crate::sync) fn leave_rosters(batch: &mut Batch<'_>, lost: &[LostChanges]) -> Result<()> {
    doubts::raise(batch, lost)?;
    let me = batch.identity.id();
    let changes = lost.iter().flat_map(|it| &it.changes);
    for change in changes.filter(|it| it.entry.author == me) {
        let error = Some(Rejection::Superseded.name());
        let ended = outbox::finish_item(
            batch.database,
            change.entry.stamp.id,
            ItemState::Rejected,
            error,
        )?;
        batch.events.extend(ended);
    }
    stamped_changes::forget_all(batch.database)?;
    reopened::forget(batch.database)?;

    // Each circle stays listed, so that the app is told to wait. One that it has only just created is in no roster yet.
    let shown = batch.database.directory().shown_circles()?.into_iter();
    let circles = Vec::from_iter(shown.filter_map(|(audience, ..)| audience.circle()));
    batch.database.directory().clear_all_but_circles()?;
    for circle in circles
        .into_iter()
        .filter(|it| batch.sync_state.held.contains_key(it))
    {
        (batch.database.directory()).show_circle(circle, None, AudienceState::Reloading, None)?;
    }
    // A link says nothing of this log.
    (batch.database.keys()).keep_expected_circles(&Default::default())?;
    let sync_state = &mut *batch.sync_state;
    (sync_state.recovery.record.left).extend(sync_state.rosters.resumes(Audience::Store));
    sync_state.recovery.record.followed = Position::START;
    sync_state.rosters = Rosters::new(sync_state.rosters.id());
    batch.unsaved.rosters.clear();
    batch.database.keys().keep_rosters(&sync_state.rosters)
}

/// The stamp that a device's entries follow once the store has resumed. It is past all that the device can have
/// signed, and the same for every copy of the device.
pub(in crate::sync) fn numbered_anew(last: Stamp) -> Stamp {
    Stamp {
        number: (last.number | u64::from(u32::MAX)).saturating_add(1),
        id: WriteId::default(),
        ..last
    }
}
