//! A connection on which the relay does not welcome the device: the store is stopped, or has resumed from another
//! history than the device's.
//!
//! While the store is stopped the device reports, returns roster changes, and signs the resume if its user has asked
//! for that. Then it fails, and tries again like a device that is offline. Once the store has resumed it reads the
//! log's rosters from nothing, beside its own, and compares the two.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, Choice, DeviceId, Entry, LogTerms, Position, Rejection, Resumption, RosterChange,
    Rosters, Standing, StoreStanding, Submission, Wait, WriteId,
    message::{CloseReason, Mark, PositionedEntry, ToDevice, ToRelay},
};

use super::{
    doubts::LostChanges,
    following::{self, Parting},
    live, numbered_anew, reports, trust,
};
use crate::{
    Error, ItemState, Result, Syncer, Tampering,
    storage::{
        Durability,
        restart_records::{self, Request},
        stamped_changes,
    },
    sync::{
        connection::{
            greeting::{Cursors, Invited},
            phase::EndReason,
            session::Session,
        },
        legacy_restarts,
        receive::{
            batch::ReceiveBatch,
            inbound::{InboundAction, verify},
            rosters, snapshots,
        },
        send,
        sync_state::SyncState,
    },
};

/// How often a relay may refuse the resume that it has just proposed.
const TRIES: u32 = 5;

/// How far such a connection has come.
#[derive(Default)]
pub(in crate::sync) enum Parted {
    /// It is an ordinary one, as far as is known.
    #[default]
    No,
    /// The same, but a connection that was cut short has left roster changes beyond the device's cursor. A relay
    /// checks only the cursor.
    Unchecked,
    Reporting(Reporting),
    Reading(Box<ResumedLog>),
}

#[derive(Clone, Copy, Default)]
pub(in crate::sync) struct Reporting {
    /// The latest roster change that has been returned.
    returned: Position,
    /// The item whose choice the latest report has stated.
    request: Option<WriteId>,
    refusals: u32,
}

/// The rosters of a log that has resumed, as far as they have been read.
pub(in crate::sync) struct ResumedLog {
    parting: Parting,
    /// The terms of its history.
    terms: LogTerms,
    shown: Box<Invited>,
    /// What has brought them, so that the device can read it again as its own.
    messages: Vec<ToDevice>,
    /// The positions of each roster's changes and snapshots.
    positions: BTreeMap<Audience, BTreeSet<Position>>,
    /// Those of the store's resumes whose own entries have been read.
    signed: BTreeSet<Position>,
    /// Where the store's roster has the snapshot that it was read from.
    snapshot_at: Position,
    /// The store's roster has been seen to continue the device's own.
    continues_the_store: bool,
    /// The rosters that have a change where the device's own has its last, and yet another history.
    differing: BTreeSet<Audience>,
}

/// Follows the first `Hello` of a connection.
pub(in crate::sync) fn note_hello(syncer: &mut Syncer, cursor: Position) {
    let mut lasts = last_changes(&syncer.sync_state.rosters);
    if cursor > Position::START && lasts.any(|(_, last)| last > cursor) {
        syncer.session.parted = Parted::Unchecked;
    }
}

fn last_changes(rosters: &Rosters) -> impl Iterator<Item = (Audience, Position)> {
    let circles = rosters.circles().map(|(it, _)| it.into());
    ([Audience::Store].into_iter().chain(circles))
        .filter_map(|it| Some((it, rosters.chain(it)?.last())))
}

/// Deals with a message of the device's own connection if it belongs to a recovery, and otherwise hands it back.
pub(in crate::sync) fn intercept(
    syncer: &mut Syncer,
    now_ms: u64,
    message: ToDevice,
) -> Result<Option<ToDevice>> {
    let is_welcome = syncer.session.is_welcome();
    match (&mut syncer.session.parted, message) {
        (Parted::Reading(_), ToDevice::Parted | ToDevice::Bye(CloseReason::UnknownDevice)) => {
            return Err(Error::RelayRolledBack);
        }
        (_, message @ ToDevice::Bye(_)) => return Ok(Some(message)),
        (_, ToDevice::Kept(kept)) if !is_welcome => syncer.session.kept_writes = Some(kept),
        (Parted::No | Parted::Unchecked, ToDevice::Parted) if !is_welcome => {
            crate::sync::files::note_restore(&syncer.device)?;
            report(syncer, Reporting::default(), &[])?;
        }
        (Parted::No | Parted::Unchecked, ToDevice::Standing(standing)) if is_welcome => {
            live::take_standing(syncer, now_ms, *standing)?
        }
        (Parted::Unchecked, ToDevice::Rosters { entries, .. })
            if !is_welcome
                && entries
                    .iter()
                    .any(|it| is_a_resume_to_follow(&syncer.sync_state, it)) =>
        {
            crate::sync::files::note_restore(&syncer.device)?;
            let cursor = syncer.cursors()?.roster.position;
            read_rosters(
                syncer,
                Parting {
                    shared: cursor,
                    sure: cursor,
                    cut: cursor,
                },
            );
        }
        (Parted::No | Parted::Unchecked, message) => return Ok(Some(message)),
        (&mut Parted::Reporting(reporting), ToDevice::Standing(standing)) => {
            take_standing(syncer, reporting, *standing)?
        }
        (Parted::Reporting(_), ToDevice::Saved(_)) => syncer.session.end(EndReason::LogResumed),
        (&mut Parted::Reporting(mut reporting), ToDevice::Refused { refusal, .. }) => {
            reporting.refusals += 1;
            if reporting.refusals >= TRIES {
                let why = format!("the relay does not take the restart, and says {refusal:?}");
                return Err(Error::RelayUnreachable(why));
            }
            report(syncer, reporting, &[])?;
        }
        (Parted::Reporting(_), _) => return Err(Tampering::Nonsense.into()),
        (Parted::Reading(_), ToDevice::Welcome { head, .. }) => {
            if let Parted::Reading(log) = std::mem::take(&mut syncer.session.parted) {
                follow(syncer, *log, head)?;
            }
        }
        (Parted::Reading(log), message) => log.read(message, &syncer.sync_state.rosters)?,
    }
    Ok(None)
}

/// Its position does not say, since the same backup can be resumed again at the same one, or an earlier one.
fn is_a_resume_to_follow(sync_state: &SyncState, sent: &PositionedEntry) -> bool {
    let mut known = sync_state.rosters.resumes(Audience::Store).iter();
    let resume = sent.entry.roster().and_then(|it| it.change.resume());
    let is_followed = sent.position <= sync_state.recovery.record.followed
        && known.any(|it| (it.position, Some(&it.resume)) == (sent.position, resume));
    sent.entry.roster().is_some_and(is_the_stores_resume) && !is_followed
}

fn is_the_stores_resume(roster: &RosterChange) -> bool {
    roster.audience == Audience::Store && roster.change.resume().is_some()
}

/// Sends a report, with the next of the `wanted` changes. If that names some and there are none, it sends nothing and
/// returns false.
fn report(
    syncer: &mut Syncer,
    mut reporting: Reporting,
    wanted: &[(Audience, Position)],
) -> Result<bool> {
    let (sync_state, me) = (&syncer.sync_state, syncer.identity.id());
    let report = syncer.device.lock().read(|database| {
        let changes = reports::changes_to_return(database, wanted, reporting.returned)?;
        if changes.is_empty() && !wanted.is_empty() {
            return Ok(None);
        }
        let mut report = reports::report(database, sync_state, me, true)?;
        // The latest counts, since an earlier one may be waiting for the very decision that it makes.
        let mut requests = restart_records::requests(database)?.into_iter().rev();
        let request = requests.find_map(|(id, request)| match request {
            Request::Resume(choice @ (Choice::Store { .. } | Choice::StoreAtAnyCost)) => {
                Some((id, choice))
            }
            Request::Resume(_) | Request::Confirm(_) => None,
        });
        (reporting.request, report.choice) = request.unzip();
        if let Some(nonce) = sync_state.recovery.refused {
            (reporting.request, report.choice) = (None, Some(Choice::Refuse(nonce)));
        }
        let user = sync_state.user_of(me);
        report.wants_all = user.is_some_and(|it| sync_state.rosters.store().is_admin(it));
        reporting.returned = changes.last().map_or(reporting.returned, |it| it.position);
        report.changes = changes;
        Ok(Some(report))
    })?;
    syncer.session.parted = Parted::Reporting(reporting);
    let is_sent = report.is_some();
    (syncer.session.outgoing).extend(report.map(|it| ToRelay::Report(it.into())));
    Ok(is_sent)
}

fn take_standing(syncer: &mut Syncer, reporting: Reporting, standing: Standing) -> Result<()> {
    let cursor = syncer.cursors()?.roster.position;
    let shared = standing.shared.min(cursor);
    match standing.store {
        StoreStanding::Serving => syncer.session.end(EndReason::LogResumed),
        StoreStanding::Unproven => return Err(Error::RelayRolledBack),
        StoreStanding::Resumed => {
            let (sure, cut) = (
                shared.min(standing.intact),
                standing.cut.min(Position::HIGHEST),
            );
            read_rosters(syncer, Parting { shared, sure, cut });
        }
        StoreStanding::Stopped => {
            syncer.sync_state.recovery.refused = None;
            super::stopped_writes::hide(syncer, shared.min(standing.intact))?;
            if !standing.wanted.is_empty() && report(syncer, reporting, &standing.wanted)? {
                return Ok(());
            }
            if end_lapsed_requests(syncer, reporting, &standing)? {
                return report(syncer, reporting, &[]).map(drop);
            }
            live::keep_waiting(syncer, standing.waiting)?;
            if let Some(id) = reporting.request {
                match (
                    standing.to_sign.into_iter().find(is_the_stores_resume),
                    standing.unmet,
                ) {
                    (Some(resume), _) => return sign(syncer, id, resume),
                    (None, Some(unmet)) => live::end_request(syncer, id, unmet)?,
                    (None, None) => {}
                }
            }
            let has_read_further = shared.min(standing.intact) < cursor;
            return Err(if has_read_further {
                Error::RelayRolledBack
            } else {
                Error::RelayRestored
            });
        }
    }
    Ok(())
}

/// A restart that has waited for one stop does not end the next, in which nobody may have reported yet. Returns whether
/// there was any such request.
fn end_lapsed_requests(
    syncer: &mut Syncer,
    reporting: Reporting,
    standing: &Standing,
) -> Result<bool> {
    let reported = standing.waiting.iter().find_map(|(_, wait)| match wait {
        Wait::Admin { reported, .. } => reporting.request.and(Some(*reported)),
        _ => None,
    });
    let Some(reported) = reported else {
        return Ok(false);
    };
    let (must_wait, mut lapsed) = (standing.to_sign.is_empty(), Vec::new());
    syncer.transact_with(Durability::Durable, |batch| {
        lapsed =
            restart_records::note_stop(batch.database, (standing.intact, reported), must_wait)?;
        for &id in &lapsed {
            batch.finish_item(id, ItemState::Rejected, Some(Rejection::Superseded.name()))?;
        }
        Ok(())
    })?;
    Ok(!lapsed.is_empty())
}

/// The item ends when the device reads its entry.
fn sign(syncer: &mut Syncer, id: WriteId, resume: RosterChange) -> Result<()> {
    let (last, request) = syncer.device.lock().read(|database| {
        let request = restart_records::requests(database)?
            .into_iter()
            .find(|it| it.0 == id);
        Ok((database.progress().last, request))
    })?;
    if !request.is_some_and(|(_, it)| live::answers(it, &resume)) {
        return Err(Tampering::Nonsense.into());
    }
    let stamp = numbered_anew(last).followed_by(id);
    let body = send::with_nonce(syncer, resume);
    let entry = Entry::sign(syncer.device.store(), &syncer.identity, stamp, body);
    syncer.session.outgoing.push(ToRelay::Submit {
        attempt: 0,
        queued: false,
        folded: None,
        submission: Submission {
            entry,
            wraps: Vec::new(),
        },
    });
    Ok(())
}

/// Greets the relay again as if the device had read nothing.
fn read_rosters(syncer: &mut Syncer, parting: Parting) {
    let store = syncer.device.store();
    let cursors = Cursors {
        circles: syncer.circles_to_name(Position::START),
        ..Cursors::default()
    };
    let mut hello = syncer.greeting.hello(store, &syncer.identity, cursors);
    hello.rosters_only = true;
    syncer.session.outgoing.push(ToRelay::Hello(hello));
    syncer.greeting.await_again();
    syncer.session.parted = Parted::Reading(Box::new(ResumedLog {
        parting,
        terms: LogTerms::default(),
        shown: Invited::new(store, (*syncer.identity).clone()),
        messages: Vec::new(),
        positions: BTreeMap::new(),
        signed: BTreeSet::new(),
        snapshot_at: Position::START,
        continues_the_store: false,
        differing: BTreeSet::new(),
    }));
}

impl ResumedLog {
    fn read(&mut self, message: ToDevice, former: &Rosters) -> Result<()> {
        match &message {
            ToDevice::Rosters {
                entries, stamps, ..
            } => {
                if let Some(terms) = &stamps.terms {
                    self.terms = terms.clone();
                }
                for (position, roster) in entries
                    .iter()
                    .filter_map(|it| Some((it.position, it.entry.roster()?)))
                {
                    self.positions
                        .entry(roster.audience)
                        .or_default()
                        .insert(position);
                    self.signed
                        .extend(is_the_stores_resume(roster).then_some(position));
                }
                let ending_at = |it: &PositionedEntry| {
                    let audience = it.entry.roster()?.audience;
                    let own = former.chain(audience)?;
                    (own.last() == it.position).then_some((audience, own))
                };
                for run in entries.split_inclusive(|it| ending_at(it).is_some()) {
                    self.shown.read(run.to_vec())?;
                    let Some((audience, own)) = run.last().and_then(ending_at) else {
                        continue;
                    };
                    if !(self.shown.rosters.chain(audience)).is_some_and(|it| it.ends_like(own)) {
                        self.differing.insert(audience);
                    } else if audience == Audience::Store {
                        self.continues_the_store = true;
                    }
                }
            }
            ToDevice::SnapshotBytes(bytes) => self.shown.snapshot_pieces.add(bytes)?,
            ToDevice::Snapshots(copies) => {
                for (audience, position) in copies.iter().filter_map(|it| it.place()) {
                    self.positions.entry(audience).or_default().insert(position);
                }
                let last = |it: &Invited| it.rosters.chain(Audience::Store).map(|it| it.last());
                let before = last(&self.shown);
                self.shown.adopt(copies.clone())?;
                if last(&self.shown) != before {
                    self.snapshot_at = last(&self.shown).unwrap_or_default();
                }
                // What has come before a snapshot says nothing of it.
                if copies
                    .iter()
                    .any(|it| it.place().is_some_and(|it| it.0 == Audience::Store))
                {
                    (self.continues_the_store, self.signed) = Default::default();
                }
            }
            ToDevice::Own(_)
            | ToDevice::OwnProofs(_)
            | ToDevice::OwnWrites(..)
            | ToDevice::ChangesDue(_)
            | ToDevice::Offer(_)
            | ToDevice::Probe(_) => {
                return Ok(());
            }
            _ => return Err(Tampering::Nonsense.into()),
        }
        self.messages.push(message);
        Ok(())
    }

    /// How far the log has one of the device's rosters. Every change that was returned comes before `resumed_at`.
    /// Both histories are the same up to `shared`.
    fn kept_through(
        &self,
        former: &Rosters,
        audience: Audience,
        (shared, resumed_at): (Position, Position),
    ) -> Position {
        let restored = &self.shown.rosters;
        if let Some((own, logged)) = former.chain(audience).zip(restored.chain(audience))
            && (logged.continues(own) || (audience == Audience::Store && self.continues_the_store))
        {
            return own.last();
        }
        if self.differing.contains(&audience) {
            return self.parting.sure;
        }
        let read = self.positions.get(&audience).into_iter().flatten().copied();
        let before_resumes = restored.resumes(audience).iter().map(|it| it.previous);
        let logged = read.chain(before_resumes).filter(|it| *it < resumed_at);
        logged.fold(self.parting.sure, Position::max).min(shared)
    }

    /// Whether an admin whom the device knows has signed a snapshot that has it as revoked.
    fn is_revoked_by_snapshot(&self, former: &Rosters, me: DeviceId) -> bool {
        let restored = &self.shown.rosters;
        let revoked_at = restored.store().principal(me).and_then(|it| it.span.until);
        revoked_at.is_some_and(|it| it < self.snapshot_at)
            && (self.shown.signer).is_some_and(|it| trust::is_a_known_admins(former, restored, it))
    }

    /// Whether an admin whom the device knows has signed this resume, or the snapshot that tells of it.
    fn is_trusted(&self, former: &Rosters, resume: &Resumption) -> bool {
        let is_known = |device| trust::is_a_known_admins(former, &self.shown.rosters, device);
        self.continues_the_store
            || (is_known(resume.author)
                && (self.signed.contains(&resume.position)
                    || self.shown.signer.is_some_and(is_known)))
    }
}

/// Goes on with a log whose rosters have been read up to `head`, if the device may.
fn follow(syncer: &mut Syncer, mut log: ResumedLog, head: Mark) -> Result<()> {
    // A snapshot stands in for the entry that would have shown this sooner.
    if let Some(restart) = legacy_restarts::missed_in(syncer, &log.shown.rosters)? {
        return legacy_restarts::look_at_restored_log(syncer, Some(restart));
    }
    let (former, restored) = (&syncer.sync_state.rosters, &log.shown.rosters);
    // A restart from before format 7 used the lost positions again, and no term tells the relay so.
    let mut restarts = restored.restarts().all().iter();
    if restarts
        .any(|it| it.position <= log.parting.sure && !legacy_restarts::has_read(former, it.id))
    {
        (log.parting.shared, log.parting.sure) = (Position::START, Position::START);
    }
    let record = &syncer.sync_state.recovery.record;
    let is_new = |it: &Resumption| {
        let has_read = former.resumes(Audience::Store).contains(it);
        !(record.left.contains(it) || (has_read && it.position <= record.followed))
    };
    let resumes = restored.resumes(Audience::Store);
    let latest = resumes.last().copied().filter(is_new);
    let first = resumes.iter().find(|it| is_new(it));
    let resumed_at = first.map_or(Rosters::NOW, |it| it.position);
    let lost = syncer.device.lock().read(|database| {
        // The relay has compared the histories only up to the cursor, and the device may have changes beyond that.
        let mut shared = log.parting.shared;
        let terms = stamped_changes::terms(database)?;
        if shared == database.progress().roster.position
            && !terms.0.is_empty()
            && !log.terms.0.is_empty()
        {
            shared = shared.max(terms.shared_with(&log.terms, head.position));
        }
        let lasts = last_changes(former)
            .map(|(it, last)| (it, log.kept_through(former, it, (shared, resumed_at)), last));
        (lasts.filter(|(_, kept, last)| kept < last))
            .map(|(audience, kept, last)| LostChanges::after(database, audience, kept, last))
            .collect::<Result<Vec<_>>>()
    })?;
    let me = syncer.identity.id();
    let forgotten =
        (first.zip(log.shown.signer)).and_then(|it| trust::forgotten_in(former, restored, it, me));
    let is_revoked = forgotten.is_some()
        || restored
            .store()
            .principal(me)
            .is_some_and(|it| it.span.until.is_some());
    let may_follow = match latest {
        _ if is_revoked => {
            log.continues_the_store
                || forgotten.is_some()
                || log.is_revoked_by_snapshot(former, me)
                || trust::is_revoked_in(former, restored, log.shown.last_actor, me)
        }
        Some(_) if lost.is_empty() => true,
        Some(latest) => log.is_trusted(former, &latest),
        None => lost.is_empty() && log.parting.sure >= syncer.cursors()?.roster.position,
    };
    if !may_follow || !trust::keeps_the_custodian(former, restored) {
        let left = resumes.last().filter(|it| record.left.contains(it));
        if let Some(nonce) = left.map(|it| it.resume.nonce)
            && syncer.sync_state.recovery.refused.replace(nonce) != Some(nonce)
        {
            // The next connection tells the relay so.
            syncer.session.end(EndReason::LogResumed);
            return Ok(());
        }
        return Err(Error::RelayRolledBack);
    }
    let parting = match latest {
        Some(_) => Parting {
            cut: match is_revoked {
                // It is shown no resume after its revocation.
                true => log.parting.cut.min(following::lowest_cut(resumes, is_new)),
                false => following::lowest_cut(resumes, is_new),
            },
            ..log.parting
        },
        None => log.parting,
    };
    // What the device lists may be all that is left of some writes.
    syncer.transact_with(Durability::Durable, |batch| {
        batch.session.end(EndReason::LogResumed);
        if is_revoked {
            batch.sync_state.rosters = log.shown.rosters;
            if let Some(own) = forgotten {
                batch.sync_state.rosters.remember_revoked(own);
            }
            batch
                .database
                .keys()
                .keep_rosters(&batch.sync_state.rosters)?;
            return following::end_revoked(batch, parting);
        }
        if let Some(latest) = &latest {
            following::follow_store(batch, parting, latest, &lost)?;
        }
        if !lost.is_empty() {
            following::leave_rosters(batch, &lost)?;
        }
        read_as_own(batch, log.messages, head)?;
        if latest
            .is_some_and(|it| batch.sync_state.rosters.latest_resume(Audience::Store) != Some(&it))
        {
            return Err(Tampering::Nonsense.into());
        }
        batch.unsaved.has_resumes = true;
        following::follow_circles(batch)
    })
}

/// Reads the log's changes as on any other connection. They are judged again, by the device's own rosters.
fn read_as_own(batch: &mut ReceiveBatch<'_>, messages: Vec<ToDevice>, head: Mark) -> Result<()> {
    let mut decoder = Session::default();
    batch.database.progress_mut().roster = Mark::default();
    for message in messages {
        let step = Vec::from_iter(decoder.receive(0, message, batch.sync_state)?);
        for step in verify(step, &batch.sync_state.rosters)? {
            match step.action {
                InboundAction::Rosters(extras) => {
                    rosters::read_rosters(batch, step.entries, &extras)?
                }
                InboundAction::Snapshots(copies) => snapshots::read_snapshots(batch, &copies)?,
                _ => return Err(Tampering::Nonsense.into()),
            }
        }
    }
    rosters::complete_rosters(batch, head)
}
