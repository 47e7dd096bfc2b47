//! Recovery in an ordinary session. The device reports for as long as one of its audiences waits, and does what the
//! answers call for: it resumes circles, publishes the checkpoints whose source it is, and confirms members.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Audience, Choice, Hash, Intent, Position, Rejection, RosterChange, Rosters, Standing,
    StoreStanding, Unmet, Wait, WriteId, message::ToRelay,
};

use super::{doubts, lost_tables, reports};
use crate::{
    Error, ItemState, OutboxItem, Result, Syncer, Tampering,
    storage::{
        Database, Durability, Lane, Sql, questioned,
        restart_records::{self, Request, STATUS_ASKED},
    },
    sync::{connection::phase::EndReason, publish::export, send, sync_state::SyncState},
};

/// The bounds of the pause that a relay can ask for between two reports.
const PAUSE_MS: (u64, u64) = (50, 30_000);
/// How many checkpoints a source publishes side by side.
const PUBLICATIONS: usize = 8;
/// How often it begins one before it takes the relay for broken.
const TRIES: u32 = 4;

/// What a session knows of its reports.
#[derive(Default)]
pub(in crate::sync) struct Reporter {
    /// What the report that is on its way, or else the latest, was built on.
    basis: Basis,
    is_unanswered: bool,
    has_reported: bool,
    /// Something has happened that the next report must follow.
    is_due: bool,
    again_at: Option<u64>,
    /// The latest answer, until the device has acted on it.
    answer: Option<Answer>,
    wants_all: bool,
    has_looked_for_ask: bool,
    /// How often each checkpoint has been begun.
    tries: BTreeMap<Audience, u32>,
    /// It has something to report or to publish, as of the latest poll.
    is_busy: bool,
    /// The next item of the outbox waits for someone else, as of the latest poll.
    is_held_up: bool,
    /// Some finished write shows as pending, as of the latest poll.
    has_questions: bool,
}

#[derive(Default, PartialEq)]
struct Basis {
    request: Option<(WriteId, Request)>,
    doubts: usize,
    /// Where the roster and the writes of each audience that waits had their last entries.
    lasts: Vec<(Audience, Option<Position>, Option<Position>)>,
}

struct Answer {
    to_sign: Vec<RosterChange>,
    unmet: Option<Unmet>,
}

impl Reporter {
    /// A relay has held an entry back, and a report will say why.
    pub fn note_held_back(&mut self) {
        self.is_due = true;
        self.is_busy = true;
        self.wants_all = true;
    }

    /// The app has called for a sync.
    pub fn note_sync_wanted(&mut self) {
        self.has_looked_for_ask = false;
        self.is_due |= self.again_at.is_some();
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    /// Whether some item is pending because of the recovery.
    pub fn keeps_items_pending(&self) -> bool {
        self.is_held_up || self.has_questions
    }

    pub fn is_held_up(&self) -> bool {
        self.keeps_items_pending() && !self.is_busy
    }
}

/// Whether a change that the relay proposes is a resume that a request asks for.
pub(super) fn answers(request: Request, roster: &RosterChange) -> bool {
    let Some(resume) = roster.change.resume().filter(|_| roster.returned.is_none()) else {
        return false;
    };
    let (audience, from) = match request {
        Request::Resume(Choice::Store { from }) => (Audience::Store, from),
        Request::Resume(Choice::StoreAtAnyCost) => (Audience::Store, None),
        Request::Resume(Choice::Circle { circle, from }) => (circle.into(), from),
        Request::Resume(Choice::AllCircles) => return roster.audience != Audience::Store,
        Request::Resume(Choice::Refuse(_)) | Request::Confirm(_) => return false,
    };
    // A device that is no further than the log has nothing to publish.
    roster.audience == audience && from.zip(resume.source).is_none_or(|(from, it)| from == it)
}

/// Takes the next step, if the device has a part in a recovery.
pub(in crate::sync) fn poll(syncer: &mut Syncer, now_ms: u64) -> Result<()> {
    let Some(basis) = look(syncer)? else {
        (
            syncer.session.reporter.is_busy,
            syncer.session.reporter.is_held_up,
        ) = (false, false);
        return Ok(());
    };
    let reporter = &mut syncer.session.reporter;
    if (syncer.sync_state.recovery.record.lost_tables.replaced).is_some()
        && reporter.is_held_up
        && basis.request.is_none()
    {
        return Err(Tampering::OtherTable.into());
    }
    reporter.is_due |= !reporter.has_reported || basis != reporter.basis;
    reporter.is_busy = true;
    if reporter.is_unanswered || syncer.session.are_rosters_incomplete() {
        return Ok(());
    }
    // An answer is for the rosters that the relay has, and for none of the entries that are still on their way.
    if !syncer.session.sender.is_idle() || !syncer.session.has_reached_head() {
        return Ok(());
    }
    let reporter = &mut syncer.session.reporter;
    if reporter.is_due
        || (reporter.answer.is_none() && reporter.again_at.is_some_and(|at| at <= now_ms))
    {
        return report(syncer, basis);
    }
    if reporter.answer.is_some() && !act(syncer, now_ms)? {
        return Ok(());
    }
    let is_publishing = publish(syncer)?;
    let reporter = &mut syncer.session.reporter;
    reporter.is_busy = is_publishing || reporter.is_due;
    let next = if reporter.is_due {
        Some(now_ms)
    } else {
        reporter.again_at
    };
    next.into_iter().for_each(|at| syncer.session.wake_by(at));
    Ok(())
}

/// What a report would be built on, unless there is no call for one.
fn look(syncer: &mut Syncer) -> Result<Option<Basis>> {
    let (sync_state, reporter) = (&syncer.sync_state, &mut syncer.session.reporter);
    let (rosters, recovery) = (&sync_state.rosters, &sync_state.recovery);
    let must_look = !std::mem::replace(&mut reporter.has_looked_for_ask, true);
    let (basis, is_asked) = syncer.device.lock().read(|database| {
        let lanes = [Lane::Urgent, Lane::Changes, Lane::Writes].into_iter();
        let mut heads = lanes.filter_map(|lane| database.outbox().pending(lane, 0).next());
        reporter.is_held_up = recovery.is_under_way(rosters)
            && heads.any(|it| recovery.holds(rosters, syncer.identity.id(), it));
        reporter.has_questions = recovery.is_under_way(rosters) && questioned::any(database)?;
        let lasts = waiting_audiences(sync_state).map(|audience| {
            let writes = reports::chain_in_view(database, sync_state, audience);
            (
                audience,
                rosters.chain(audience).map(|it| it.last()),
                writes.map(|it| it.last()),
            )
        });
        let basis = Basis {
            request: next_request(database, rosters)?,
            doubts: doubts::to_show(recovery, rosters).len(),
            lasts: lasts.collect(),
        };
        Ok((
            basis,
            must_look && database.get::<()>(STATUS_ASKED)?.is_some(),
        ))
    })?;
    reporter.wants_all |= is_asked;
    reporter.is_due |= is_asked;
    let is_called_for = basis != Basis::default() || reporter.is_due || reporter.is_unanswered;
    Ok((is_called_for || reporter.keeps_items_pending()).then_some(basis))
}

fn waiting_audiences(sync_state: &SyncState) -> impl Iterator<Item = Audience> {
    let (rosters, recovery) = (&sync_state.rosters, &sync_state.recovery);
    let has_resumed = !rosters.resumes(Audience::Store).is_empty();
    let circles = has_resumed.then(|| sync_state.held.keys().map(|it| Audience::from(*it)));
    let awaiting = circles
        .into_iter()
        .flatten()
        .filter(|it| rosters.awaits_resume(*it));
    awaiting.chain(recovery.waiting.iter().map(|(audience, _)| *audience))
}

/// A confirmation waits for the removals from its audience that were asked for before it. A circle's resume can wait for
/// any of the other requests, so those go first.
fn next_request(database: &Database, rosters: &Rosters) -> Result<Option<(WriteId, Request)>> {
    let is_ready = |(id, request): &(WriteId, Request)| {
        let mut earlier = database
            .outbox()
            .items()
            .iter()
            .take_while(|it| it.id != *id);
        let Request::Confirm(audience) = *request else {
            return true;
        };
        let concerns_it = |of| of == audience || of == Audience::Store;
        !earlier.any(|it| {
            it.turn.lane == Lane::Urgent && it.task.shuts_out_of().is_some_and(concerns_it)
        })
    };
    let rank = |(_, request): &(WriteId, Request)| match *request {
        Request::Resume(Choice::Store { .. } | Choice::StoreAtAnyCost) => 0,
        Request::Confirm(audience) if !rosters.awaits_resume(audience) => 1,
        Request::Resume(_) => 2,
        Request::Confirm(_) => 3,
    };
    Ok((restart_records::requests(database)?
        .into_iter()
        .filter(is_ready))
    .min_by_key(rank))
}

fn report(syncer: &mut Syncer, basis: Basis) -> Result<()> {
    let (sync_state, me) = (&syncer.sync_state, syncer.identity.id());
    let mut report =
        (syncer.device.lock()).read(|it| reports::report(it, sync_state, me, false))?;
    let reporter = &mut syncer.session.reporter;
    match basis.request {
        Some((_, Request::Resume(choice))) => report.choice = Some(choice),
        Some((_, Request::Confirm(_))) => reporter.wants_all = true,
        None => {}
    }
    report.wants_all = reporter.wants_all;
    reporter.basis = basis;
    (reporter.is_unanswered, reporter.has_reported) = (true, true);
    (reporter.is_due, reporter.again_at, reporter.answer) = (false, None, None);
    syncer.session.outgoing.push(ToRelay::Report(report.into()));
    Ok(())
}

pub(super) fn take_standing(syncer: &mut Syncer, now_ms: u64, standing: Standing) -> Result<()> {
    if !std::mem::take(&mut syncer.session.reporter.is_unanswered) {
        return Err(Tampering::Nonsense.into());
    }
    if standing.store != StoreStanding::Serving {
        syncer.session.end(EndReason::LogResumed);
        return Ok(());
    }
    let reporter = &mut syncer.session.reporter;
    let pause = u64::from(standing.retry_ms).clamp(PAUSE_MS.0, PAUSE_MS.1);
    reporter.again_at = Some(now_ms + pause);
    reporter.answer = Some(Answer {
        to_sign: standing.to_sign,
        unmet: standing.unmet,
    });
    keep_waiting(syncer, standing.waiting)
}

/// Keeps what a relay has said is waiting, for the app to see.
pub(super) fn keep_waiting(syncer: &mut Syncer, waiting: Vec<(Audience, Wait)>) -> Result<()> {
    let wants_all = syncer.session.reporter.wants_all;
    let is_asked = wants_all
        && syncer
            .device
            .lock()
            .read(|it| it.get::<()>(STATUS_ASKED))?
            .is_some();
    if waiting == syncer.sync_state.recovery.waiting && !is_asked {
        return Ok(());
    }
    syncer.transact(|batch| {
        if is_asked {
            batch.database.forget(STATUS_ASKED)?;
        }
        batch.session.sender.note_sync_wanted();
        batch.session.sender.review_keys();
        batch.unsaved.has_resumes = true;
        let held = batch.sync_state.held.keys().map(|it| Audience::from(*it));
        batch.session.vouching.review(held);
        // A checkpoint that could not be offered a moment ago can be now.
        for (audience, retry_state) in &mut batch.sync_state.retry_states {
            if retry_state.awaits_a_source() && !waiting.iter().any(|(of, _)| of == audience) {
                retry_state.note_route();
            }
        }
        batch
            .sync_state
            .recovery
            .set_waiting(batch.database, waiting)
    })
}

/// Signs what the latest answer proposes, or ends the request that it was for. Returns false if that must wait.
fn act(syncer: &mut Syncer, now_ms: u64) -> Result<bool> {
    if !send::may_send_unasked(syncer) {
        return Ok(false);
    }
    let Some(Answer { to_sign, unmet }) = syncer.session.reporter.answer.take() else {
        return Ok(true);
    };
    let (request, me) = (syncer.session.reporter.basis.request, syncer.identity.id());
    let mut has_sent = false;
    for roster in to_sign {
        let asked = request.filter(|(_, it)| answers(*it, &roster));
        let is_own_turn = roster.audience != Audience::Store
            && roster.returned.is_none()
            && syncer.sync_state.rosters.awaits_resume(roster.audience)
            && !syncer.sync_state.recovery.is_in_doubt(Audience::Store)
            && (roster.change.resume()).is_some_and(|it| match it.source {
                Some(source) => {
                    source == me && !syncer.sync_state.recovery.is_in_doubt(roster.audience)
                }
                None => true,
            });
        if asked.is_some() || is_own_turn {
            // One request can resume many circles, and ends when none is left.
            let item = asked.filter(|(_, it)| *it != Request::Resume(Choice::AllCircles));
            has_sent |= send::send_resume(syncer, now_ms, item.map(|it| it.0), roster)?;
        }
    }
    match (request, unmet) {
        _ if has_sent => {}
        (Some((id, Request::Confirm(audience))), _) => confirm(syncer, now_ms, id, audience)?,
        // Each circle that waited for devices has resumed, and the others wait for their sources.
        (
            Some((id, Request::Resume(Choice::AllCircles))),
            Some(Unmet::NotReported | Unmet::NotASource),
        ) => end_request(syncer, id, Unmet::NothingWaits)?,
        (Some((id, Request::Resume(_))), Some(unmet)) => end_request(syncer, id, unmet)?,
        (Some((_, Request::Resume(_))), None) | (None, _) => return Ok(true),
    }
    syncer.session.reporter.is_due = true;
    Ok(true)
}

/// Ends a request for which there is nothing to sign.
pub(super) fn end_request(syncer: &mut Syncer, id: WriteId, unmet: Unmet) -> Result<()> {
    let error = match unmet {
        Unmet::NothingWaits => None,
        Unmet::NotPermitted => Some(Rejection::NotPermitted.name()),
        Unmet::NotReported | Unmet::NotASource => Some(OutboxItem::NOT_A_SOURCE),
    };
    let state = error.map_or(ItemState::Applied, |_| ItemState::Rejected);
    syncer.transact_with(Durability::Durable, |batch| {
        batch.finish_item(id, state, error)
    })
}

/// Confirms the next lost change that the audience is in doubt about. Once none is left, it ends
/// the device's own doubt, and the request.
fn confirm(syncer: &mut Syncer, now_ms: u64, id: WriteId, audience: Audience) -> Result<()> {
    let (rosters, recovery) = (&syncer.sync_state.rosters, &syncer.sync_state.recovery);
    let own = Vec::from_iter(recovery.doubts.iter().filter(|it| it.audience == audience));
    let shown = recovery.waiting.iter().filter_map(|(of, wait)| match wait {
        Wait::Confirmation { lost, .. } if *of == audience => Some(*lost),
        _ => None,
    });
    let me = syncer.identity.id();
    let is_open = |lost: &Hash| {
        let mut confirmations = rosters.confirmations(audience).iter();
        !confirmations.any(|it| (it.author, it.lost) == (me, *lost))
    };
    let next = shown
        .chain(own.iter().filter_map(|it| it.lost))
        .find(is_open);
    if !rosters.may_countersign(me, audience, Rosters::NOW) {
        let has_other_table = recovery.record.lost_tables.replaced.is_some();
        if own.is_empty() && !(has_other_table && audience == Audience::Store) {
            return end_request(syncer, id, Unmet::NotPermitted);
        }
    } else if let Some(lost) = next
        && send::send_change(syncer, now_ms, &Intent::ConfirmMembers { audience, lost })?
    {
        return Ok(());
    }
    syncer.transact_with(Durability::Durable, |batch| {
        doubts::accept(batch, audience)?;
        if audience == Audience::Store {
            lost_tables::accept(batch)?;
        }
        batch.finish_item(id, ItemState::Applied, None)
    })
}

/// Publishes the checkpoints for which the relay is waiting. Returns whether there are any.
fn publish(syncer: &mut Syncer) -> Result<bool> {
    let (sync_state, me) = (&syncer.sync_state, syncer.identity.id());
    let owed = syncer.device.lock().read(|database| {
        let own =
            (sync_state.recovery.waiting.iter()).filter(|(_, wait)| *wait == Wait::Checkpoint(me));
        let can_publish = |audience: &Audience| {
            let resume = sync_state
                .rosters
                .latest_resume(*audience)
                .map(|it| it.resume);
            let chain = reports::chain_in_view(database, sync_state, *audience);
            (resume.zip(chain))
                .is_some_and(|(it, chain)| it.source == Some(me) && chain.last() >= it.cut)
                && !sync_state.rosters.awaits_resume(*audience)
                && !sync_state.recovery.is_in_doubt(*audience)
        };
        Ok(Vec::from_iter(
            own.map(|(it, _)| *it)
                .filter(can_publish)
                .take(PUBLICATIONS),
        ))
    })?;
    for &audience in &owed {
        if export::start_full_checkpoint(syncer, audience) {
            let tries = syncer.session.reporter.tries.entry(audience).or_default();
            *tries += 1;
            if *tries > TRIES {
                let why = "the relay does not keep this device's checkpoint; check its disk and its --upload-bytes";
                return Err(Error::RelayUnreachable(why.into()));
            }
        }
    }
    Ok(!owed.is_empty())
}
