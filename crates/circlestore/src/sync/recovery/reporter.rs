//! Recovery in an ordinary session. The device reports for as long as one of its audiences waits, and does what the
//! answers call for: it resumes circles, publishes the checkpoints whose source it is, and confirms members.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Audience, Choice, Hash, Intent, Position, Rejection, RosterChange, Rosters, Standing,
    StoreStanding, Unmet, Wait, WriteId,
    message::{PositionedEntry, ToRelay},
};

use super::reports;
use crate::{
    Error, ItemState, OutboxItem, Result, Tampering,
    storage::{
        Database, Durability, Lane, Sql, questioned,
        restart_records::{self, Request, STATUS_ASKED},
    },
    sync::{
        losses::{doubts, lost_tables},
        outcomes::items,
        publish::Publishing,
        replica::Replica,
        scope::Scope,
        send::{resumes, sender::Sender},
        session::phase::EndReason,
        signal::Signal,
        state::SyncState,
    },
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
    /// A connection that was cut short has left roster changes beyond the device's cursor. A relay checks only the cursor.
    has_unchecked_changes: bool,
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

    /// Takes the next step, if the device has a part in a recovery.
    pub fn poll(
        &mut self,
        replica: &mut Replica,
        sender: &mut Sender,
        publishing: &mut Publishing,
        now_ms: u64,
    ) -> Result<()> {
        let Some(basis) = self.look(replica)? else {
            self.is_busy = false;
            self.is_held_up = false;
            return Ok(());
        };
        if (replica.sync_state.recovery.record.lost_tables.replaced).is_some()
            && self.is_held_up
            && basis.request.is_none()
        {
            return Err(Tampering::OtherTable.into());
        }
        self.is_due |= !self.has_reported || basis != self.basis;
        self.is_busy = true;
        if self.is_unanswered || replica.session.are_rosters_incomplete() {
            return Ok(());
        }
        // An answer is for the rosters that the relay has, and for none of the entries that are still on their way.
        if !sender.is_idle() || !replica.session.has_reached_head() {
            return Ok(());
        }
        if self.is_due || (self.answer.is_none() && self.again_at.is_some_and(|at| at <= now_ms)) {
            return self.report(replica, basis);
        }
        if self.answer.is_some() && !self.act(replica, sender, now_ms)? {
            return Ok(());
        }
        let is_publishing = self.publish(replica, publishing)?;
        self.is_busy = is_publishing || self.is_due;
        let next = if self.is_due {
            Some(now_ms)
        } else {
            self.again_at
        };
        next.into_iter().for_each(|at| replica.session.wake_by(at));
        Ok(())
    }

    /// What a report would be built on, unless there is no call for one.
    fn look(&mut self, replica: &mut Replica) -> Result<Option<Basis>> {
        let sync_state = &replica.sync_state;
        let (rosters, recovery) = (&sync_state.rosters, &sync_state.recovery);
        let must_look = !std::mem::replace(&mut self.has_looked_for_ask, true);
        let (basis, is_asked) = replica.device.lock().read(|database| {
            let lanes = [Lane::Urgent, Lane::Changes, Lane::Writes].into_iter();
            let mut heads = lanes.filter_map(|lane| database.outbox().pending(lane, 0).next());
            self.is_held_up = recovery.is_under_way(rosters)
                && heads.any(|it| recovery.holds(rosters, replica.identity.id(), it));
            self.has_questions = recovery.is_under_way(rosters) && questioned::any(database)?;
            let lasts = waiting_audiences(sync_state).map(|audience| {
                let writes = sync_state.chain_in_view(database, audience);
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
        self.wants_all |= is_asked;
        self.is_due |= is_asked;
        let is_called_for = basis != Basis::default() || self.is_due || self.is_unanswered;
        Ok((is_called_for || self.keeps_items_pending()).then_some(basis))
    }

    fn report(&mut self, replica: &mut Replica, basis: Basis) -> Result<()> {
        let (sync_state, me) = (&replica.sync_state, replica.identity.id());
        let mut report =
            (replica.device.lock()).read(|it| reports::report(it, sync_state, me, false))?;
        match basis.request {
            Some((_, Request::Resume(choice))) => report.choice = Some(choice),
            Some((_, Request::Confirm(_))) => self.wants_all = true,
            None => {}
        }
        report.wants_all = self.wants_all;
        self.basis = basis;
        (self.is_unanswered, self.has_reported) = (true, true);
        (self.is_due, self.again_at, self.answer) = (false, None, None);
        replica
            .session
            .outgoing
            .push(ToRelay::Report(report.into()));
        Ok(())
    }

    pub fn take_standing(
        &mut self,
        replica: &mut Replica,
        now_ms: u64,
        standing: Standing,
    ) -> Result<()> {
        if !std::mem::take(&mut self.is_unanswered) {
            return Err(Tampering::Nonsense.into());
        }
        if standing.store != StoreStanding::Serving {
            replica.session.end(EndReason::LogResumed);
            return Ok(());
        }
        let pause = u64::from(standing.retry_ms).clamp(PAUSE_MS.0, PAUSE_MS.1);
        self.again_at = Some(now_ms + pause);
        self.answer = Some(Answer {
            to_sign: standing.to_sign,
            unmet: standing.unmet,
        });
        self.keep_waiting(replica, standing.waiting)
    }

    /// Keeps what a relay has said is waiting, for the app to see.
    pub fn keep_waiting(
        &self,
        replica: &mut Replica,
        waiting: Vec<(Audience, Wait)>,
    ) -> Result<()> {
        let wants_all = self.wants_all;
        let is_asked = wants_all
            && replica
                .device
                .lock()
                .read(|it| it.get::<()>(STATUS_ASKED))?
                .is_some();
        if waiting == replica.sync_state.recovery.waiting && !is_asked {
            return Ok(());
        }
        replica.transact(|batch| {
            if is_asked {
                batch.database.forget(STATUS_ASKED)?;
            }
            batch.signals.push(Signal::WaitsChanged);
            batch.signals.push(Signal::KeysChanged(Scope::All));
            batch.unsaved.has_resumes = true;
            let held = batch.sync_state.held.keys().map(|it| Audience::from(*it));
            batch.signals.extend(held.map(Signal::VouchMayBeDue));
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
    fn act(&mut self, replica: &mut Replica, sender: &mut Sender, now_ms: u64) -> Result<bool> {
        if !resumes::may_send_unasked(sender) {
            return Ok(false);
        }
        let Some(Answer { to_sign, unmet }) = self.answer.take() else {
            return Ok(true);
        };
        let (request, me) = (self.basis.request, replica.identity.id());
        let mut has_sent = false;
        for roster in to_sign {
            let asked = request.filter(|(_, it)| answers(*it, &roster));
            let is_own_turn = roster.audience != Audience::Store
                && roster.returned.is_none()
                && replica.sync_state.rosters.awaits_resume(roster.audience)
                && !replica.sync_state.recovery.is_in_doubt(Audience::Store)
                && (roster.change.resume()).is_some_and(|it| match it.source {
                    Some(source) => {
                        source == me && !replica.sync_state.recovery.is_in_doubt(roster.audience)
                    }
                    None => true,
                });
            if asked.is_some() || is_own_turn {
                // One request can resume many circles, and ends when none is left.
                let item = asked.filter(|(_, it)| *it != Request::Resume(Choice::AllCircles));
                has_sent |=
                    resumes::send_resume(sender, replica, now_ms, item.map(|it| it.0), roster)?;
            }
        }
        match (request, unmet) {
            _ if has_sent => {}
            (Some((id, Request::Confirm(audience))), _) => {
                confirm(replica, sender, now_ms, id, audience)?
            }
            // Each circle that waited for devices has resumed, and the others wait for their sources.
            (
                Some((id, Request::Resume(Choice::AllCircles))),
                Some(Unmet::NotReported | Unmet::NotASource),
            ) => end_request(replica, id, Unmet::NothingWaits)?,
            (Some((id, Request::Resume(_))), Some(unmet)) => end_request(replica, id, unmet)?,
            (Some((_, Request::Resume(_))), None) | (None, _) => return Ok(true),
        }
        self.is_due = true;
        Ok(true)
    }

    /// Publishes the checkpoints for which the relay is waiting. Returns whether there are any.
    fn publish(&mut self, replica: &mut Replica, publishing: &mut Publishing) -> Result<bool> {
        let (sync_state, me) = (&replica.sync_state, replica.identity.id());
        let owed = replica.device.lock().read(|database| {
            let own = (sync_state.recovery.waiting.iter())
                .filter(|(_, wait)| *wait == Wait::Checkpoint(me));
            let can_publish = |audience: &Audience| {
                let resume = sync_state
                    .rosters
                    .latest_resume(*audience)
                    .map(|it| it.resume);
                let chain = sync_state.chain_in_view(database, *audience);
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
            if publishing.start_full_checkpoint(replica, audience) {
                let tries = self.tries.entry(audience).or_default();
                *tries += 1;
                if *tries > TRIES {
                    let why = "the relay does not keep this device's checkpoint; check its disk and its --upload-bytes";
                    return Err(Error::RelayUnreachable(why.into()));
                }
            }
        }
        Ok(!owed.is_empty())
    }

    /// Follows the first `Hello` of a connection, which has stated this roster cursor.
    pub fn note_hello(&mut self, rosters: &Rosters, cursor: Position) {
        self.has_unchecked_changes = cursor > Position::START
            && reports::last_changes(rosters).any(|(_, last)| last > cursor);
    }

    /// Whether roster changes in a greeting show that the device may have some of another history.
    pub fn meets_another_history(
        &self,
        sync_state: &SyncState,
        entries: &[PositionedEntry],
    ) -> bool {
        self.has_unchecked_changes
            && entries
                .iter()
                .any(|it| is_a_resume_to_follow(sync_state, it))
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

/// Ends a request for which there is nothing to sign.
pub(super) fn end_request(replica: &mut Replica, id: WriteId, unmet: Unmet) -> Result<()> {
    let error = match unmet {
        Unmet::NothingWaits => None,
        Unmet::NotPermitted => Some(Rejection::NotPermitted.name()),
        Unmet::NotReported | Unmet::NotASource => Some(OutboxItem::NOT_A_SOURCE),
    };
    let state = error.map_or(ItemState::Applied, |_| ItemState::Rejected);
    replica.transact_with(Durability::Durable, |batch| {
        items::finish(batch, id, state, error)
    })
}

/// Confirms the next lost change that the audience is in doubt about. Once none is left, it ends
/// the device's own doubt, and the request.
fn confirm(
    replica: &mut Replica,
    sender: &mut Sender,
    now_ms: u64,
    id: WriteId,
    audience: Audience,
) -> Result<()> {
    let (rosters, recovery) = (&replica.sync_state.rosters, &replica.sync_state.recovery);
    let own = Vec::from_iter(recovery.doubts.iter().filter(|it| it.audience == audience));
    let shown = recovery.waiting.iter().filter_map(|(of, wait)| match wait {
        Wait::Confirmation { lost, .. } if *of == audience => Some(*lost),
        _ => None,
    });
    let me = replica.identity.id();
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
            return end_request(replica, id, Unmet::NotPermitted);
        }
    } else if let Some(lost) = next
        && resumes::send_change(
            sender,
            replica,
            now_ms,
            &Intent::ConfirmMembers { audience, lost },
        )?
    {
        return Ok(());
    }
    replica.transact_with(Durability::Durable, |batch| {
        doubts::accept(batch, audience)?;
        if audience == Audience::Store {
            lost_tables::accept(batch)?;
        }
        items::finish(batch, id, ItemState::Applied, None)
    })
}

/// Its position does not say, since the same backup can be resumed again at the same one, or an earlier one.
fn is_a_resume_to_follow(sync_state: &SyncState, sent: &PositionedEntry) -> bool {
    let mut known = sync_state.rosters.resumes(Audience::Store).iter();
    let resume = sent.entry.roster().and_then(|it| it.change.resume());
    let is_followed = sent.position <= sync_state.recovery.record.followed
        && known.any(|it| (it.position, Some(&it.resume)) == (sent.position, resume));
    sent.entry
        .roster()
        .is_some_and(reports::is_the_stores_resume)
        && !is_followed
}
