//! Taking a device's report, and telling it where it stands.

use std::time::Duration;

use circlestore_protocol::{
    Audience, Change, Choice, DeviceId, Doubt, Position, RecoveryChange, Report, Resume,
    RosterChange, Rosters, Standing, StoreStanding, Unmet, Wait,
};

use super::{
    RecoveryDesk,
    continuation::SKIP,
    keeping::Outline,
    reports::Followed,
    sources::{Candidates, Outlook},
};
use crate::{
    routing::{MarkCheck, ReportPlace},
    state::{Evidence, LogState},
};

const RETRY_MS: u32 = 2000;
/// A report with more than these is no honest device's, and each costs a hash of all the terms.
const MOST_TERMS: usize = 1 << 16;

const NOW: Position = Rosters::NOW;

impl RecoveryDesk {
    /// Keeps what can be believed of a report, and answers it. One that the engine should keep is given a place.
    pub fn answer(
        &mut self,
        state: &LogState,
        (device, mark): (DeviceId, MarkCheck),
        mut report: Report,
        now: Duration,
    ) -> (Standing, Option<ReportPlace>) {
        report.terms.0.truncate(MOST_TERMS);
        report.doubts.truncate(Report::MOST_DOUBTS);
        report.changes.truncate(Report::MOST_CHANGES);
        self.keep_round_current(state, now);
        let (rosters, history) = (state.rosters(), state.history());
        let is_admin = rosters.may_countersign(device, Audience::Store, NOW);
        let is_enrolled = rosters.store().acting_user(device, NOW).is_ok();
        let through = report.roster.position;
        let mark = match mark {
            MarkCheck::Lacking if contradicts_an_old_log(state, &report) => MarkCheck::Forked,
            mark => mark,
        };
        let (terms, evidence) = match mark {
            MarkCheck::OnTheLog => (history.terms(), Evidence::Genuine),
            MarkCheck::Lacking | MarkCheck::Forked => (
                &report.terms,
                history.weigh_mark(&report.terms, report.roster),
            ),
        };
        let mut shared = terms.shared_with(history.terms(), through.min(state.tip().position));
        if mark == MarkCheck::Forked
            && (shared == through || terms.0.is_empty() && contradicts_an_old_log(state, &report))
        {
            // The two part somewhere inside one term, and have at least its first record in common.
            let term = terms.through(through).last().map(|it| it.first);
            shared = term.filter(|it| *it < through).unwrap_or_default();
        }
        let has_resumed_since = history.resumed_at() > shared;
        // Where there are no stamps an admin's word will do, unless she may only be late for an old restart.
        let may_be_late = terms.0.is_empty()
            && rosters.restarts().latest().is_some()
            && !self.halts.stop_the_store(state);
        let is_proven = evidence == Evidence::Genuine
            || (evidence == Evidence::Unstamped && is_admin && !may_be_late);
        // It has left the latest resume for one that the log lacks. Any later resume lies far beyond its mark, so
        // one mark cannot stop the store twice.
        let has_a_later_resume = through.0.saturating_add(SKIP / 2) > history.resumed_at().0
            && (rosters.latest_resume(Audience::Store))
                .is_some_and(|it| report.choice == Some(Choice::Refuse(it.resume.nonce)));
        if shared < through
            && is_proven
            && (!has_resumed_since || has_a_later_resume)
            && !self.halts.stop_the_store(state)
        {
            tracing::warn!(store = %rosters.id(), %device, %shared, read = %through, "a device has read entries that the log lacks");
            self.halts.stop(state);
        }
        let store = match self.halts.stop_the_store(state) {
            true => StoreStanding::Stopped,
            false if has_resumed_since => StoreStanding::Resumed,
            false if shared < through => StoreStanding::Unproven,
            false => StoreStanding::Serving,
        };
        let later_resumes = rosters.resumes(Audience::Store).iter();
        let cuts = later_resumes.filter(|it| it.position > shared);
        let mut standing = Standing {
            store,
            shared,
            intact: history.intact_for(shared).unwrap_or(state.tip().position),
            cut: cuts.fold(shared, |cut, it| cut.min(it.resume.cut)),
            wanted: Vec::new(),
            to_sign: Vec::new(),
            unmet: None,
            waiting: Vec::new(),
            retry_ms: RETRY_MS,
        };
        // A revoked device must not erase what only a source that has yet to publish has besides. Any device
        // may be revoked before it has read the rosters. One that is not takes the cut from those.
        if store == StoreStanding::Resumed && state.awaited_checkpoint(Audience::Store).is_some() {
            standing.cut = standing.cut.min(standing.intact);
        }
        // Anyone has the mark of the log's start. A device that the log lacks has read beyond its end.
        let is_believed = match evidence {
            Evidence::Genuine => is_enrolled || mark != MarkCheck::OnTheLog,
            Evidence::Unstamped => {
                is_enrolled
                    || self.reports.has_a_change_by(device)
                    || (self.reports).show_its_join(rosters, device, &report.changes)
            }
            Evidence::False => false,
        };
        // A fork inside a term would pass for the log's own history.
        let through = if mark == MarkCheck::Forked
            && terms.through(through) == history.terms().through(through)
        {
            shared
        } else {
            through
        };
        let mut place = None;
        if is_believed {
            self.reports.note_recalled(device, false);
            let followed = self.reports.followed(terms, through, is_proven);
            (standing.wanted, place) =
                self.keep(state, (device, &followed), store, &mut report, now);
        } else if evidence == Evidence::Unstamped
            && store == StoreStanding::Stopped
            && report.changes.is_empty()
        {
            // It may have joined so late that no other device has read that.
            let run = (self.reports).run_of(Audience::Store, rosters, &report.terms);
            let reached = run
                .last()
                .map_or(state.tip().position, |it| it.change.position);
            standing.wanted.push((Audience::Store, reached));
        }
        match standing.store {
            StoreStanding::Stopped => self.advise_stopped(state, device, &report, &mut standing),
            StoreStanding::Serving if is_enrolled => {
                self.keep_doubts(state, device, &report.doubts);
                self.advise(state, device, &report, &mut standing, now);
            }
            // A device that is about to read its revocation must not take every source to have published.
            StoreStanding::Serving if state.is_any_resuming() => {
                standing.waiting.push((Audience::Store, Wait::Source(None)));
            }
            StoreStanding::Serving | StoreStanding::Resumed | StoreStanding::Unproven => {}
        }
        (standing, place)
    }

    /// Returns the changes that the device should return next, and the report's place if it has one.
    fn keep(
        &mut self,
        state: &LogState,
        (device, followed): (DeviceId, &Followed),
        store: StoreStanding,
        report: &mut Report,
        now: Duration,
    ) -> (Vec<(Audience, Position)>, Option<ReportPlace>) {
        let (rosters, tip) = (state.rosters(), state.tip().position);
        let is_stopped = store == StoreStanding::Stopped;
        let outline = Outline::of(report, store == StoreStanding::Serving);
        let (mut wanted, mut kept) = (Vec::new(), 0);
        if is_stopped && followed.shared_with(state.history().terms()) >= tip.min(followed.through)
        {
            let (offered, is_admin) = (
                report.changes.len(),
                rosters.may_countersign(device, Audience::Store, NOW),
            );
            let changes = std::mem::take(&mut report.changes);
            kept = (self.reports).keep_changes(state, (device, is_admin), &report.terms, changes);
            // Asking again for what was of no use would only keep both busy.
            let audiences = report.audiences.iter().filter(|_| offered == 0 || kept > 0);
            for it in audiences.filter(|it| it.roster_last > tip) {
                let reached =
                    (self.reports).reached_by(device, it.audience, rosters, &report.terms);
                let reached = reached.unwrap_or(tip);
                wanted.extend((reached < it.roster_last).then_some((it.audience, reached)));
            }
        }
        // A device that has joined the stopped store has passed the lost writes without reading them.
        let enrolled = rosters.enrolment(device);
        if state.history().is_lost(enrolled)
            && rosters.may_countersign(device, Audience::Store, NOW)
        {
            let lasts = report
                .audiences
                .iter()
                .filter_map(|it| Some(it.copy.as_ref()?.last));
            report.data = report.data.min(lasts.max().unwrap_or_default());
        }
        let lost_data = (store != StoreStanding::Serving).then_some(report.data);
        if lost_data.is_some() {
            self.reports.keep_lost_mark(state, device, followed);
        }
        let is_wanted = |audience| {
            let is_waiting = state.is_resuming(Audience::Store) || state.is_resuming(audience);
            is_stopped || (is_waiting && rosters.access(device, audience, NOW).is_some())
        };
        let audiences = std::mem::take(&mut report.audiences).into_iter();
        let audiences = audiences.filter(|it| is_wanted(it.audience));
        (self.reports).keep_claims(state, (device, followed), lost_data, audiences, now);
        for sent in std::mem::take(&mut report.states) {
            let awaited = state.awaited_checkpoint(sent.audience);
            if awaited.is_some_and(|it| it.resume.source == Some(device))
                && !state.has_source_state(sent.audience)
            {
                self.source_states.insert(sent.audience, sent);
            }
        }
        let place = match self.needs_reports(state) {
            true => (self.keeping).place(self.halts.stops(), device, outline, kept > 0),
            false => None,
        };
        (wanted, place)
    }

    /// Holds each audience for which a member shows a lost change that took some right away.
    fn keep_doubts(&mut self, state: &LogState, device: DeviceId, doubts: &[Doubt]) {
        let (rosters, history) = (state.rosters(), state.history());
        for Doubt { terms, lost } in doubts.iter().filter(|it| it.terms.0.len() <= MOST_TERMS) {
            let Some(roster) = lost.entry.roster().filter(|it| it.change.raises_doubt()) else {
                continue;
            };
            let (audience, position) = (roster.audience, lost.position);
            let may_countersign = rosters.may_countersign(device, audience, NOW);
            let is_concerned = may_countersign || rosters.access(device, audience, NOW).is_some();
            let is_logged = position <= terms.shared_with(history.terms(), state.tip().position)
                && history.has_change(audience, position);
            let is_proven = || match history.weigh_change(terms, lost) {
                Evidence::Genuine => true,
                // Only its signature can be checked, so it may be an old one. A member gets one hold by that.
                _ if history.has_lost_the_secret_of(position) => {
                    may_countersign
                        || (!self.halts.has_doubt_from(device, audience)
                            && rosters.verify(lost.entry.clone()).is_ok())
                }
                Evidence::Unstamped => may_countersign,
                Evidence::False => false,
            };
            if is_concerned
                && !is_logged
                && rosters.chain(audience).is_some()
                && history.resumed_at() > Position::START
                && is_proven()
                && self.halts.add_doubt(audience, lost.name(), device)
            {
                tracing::warn!(store = %rosters.id(), %audience, %device, "a device has shown a lost change to the members, so writes wait for `circlestore restart --confirm`");
            }
        }
    }

    fn advise(
        &self,
        state: &LogState,
        device: DeviceId,
        report: &Report,
        standing: &mut Standing,
        now: Duration,
    ) {
        let rosters = state.rosters();
        let Ok(user) = rosters.store().acting_user(device, NOW) else {
            return;
        };
        let sees_all =
            (report.wants_all || report.choice.is_some()) && rosters.store().is_admin(user);
        let circles: Vec<_> = match sees_all {
            true => rosters.circles().map(|(circle, _)| circle).collect(),
            false => rosters.circles_of(user, NOW).collect(),
        };
        let circles = circles.into_iter().map(Audience::from);
        let mut unmet = report.choice.map(|_| Unmet::NothingWaits);
        for audience in [Audience::Store].into_iter().chain(circles) {
            let doubts = self.halts.doubts_about(audience, rosters);
            let doubts = doubts.map(|(lost, shown_by)| Wait::Confirmation { lost, shown_by });
            (standing.waiting).extend(doubts.map(|wait| (audience, wait)));
            if !state.is_resuming(audience) {
                continue;
            }
            let candidates = self.candidates(state, audience);
            let (wait, mut resume) = progress(state, &candidates, audience, device, now);
            standing.waiting.push((audience, wait));
            if let Some(from) = report.choice.and_then(|it| chosen(it, audience)) {
                let is_plain = report.choice == Some(Choice::Store { from: None });
                let awaited = state.awaited_checkpoint(audience).map(|it| it.resume.cut);
                match choose(state, &candidates, audience, (device, from), now) {
                    Ok(it) if is_plain && Some(it.cut) < awaited => unmet = Some(Unmet::NotASource),
                    Ok(it) => (resume, unmet) = (Some(it), None),
                    Err(why) => unmet = unmet.map(|_| why),
                }
            }
            // A circle's rows may rest on the store's, and those are not certain until they are published.
            if audience == Audience::Store || !state.is_resuming(Audience::Store) {
                (standing.to_sign).extend(resume.map(|it| to_sign(rosters, audience, it)));
            }
        }
        standing.unmet = unmet;
    }

    /// The copies of an audience of a store that is not stopped.
    pub(super) fn candidates<'a>(
        &'a self,
        state: &'a LogState,
        audience: Audience,
    ) -> Candidates<'a> {
        Candidates::new(
            self,
            state,
            (state.history().terms(), state.rosters()),
            audience,
        )
    }
}

/// Whether a device from before format 7 has missed a restart of that time, which used the lost positions again. It has
/// no terms to show that, but its roster lacks the restart.
fn contradicts_an_old_log(state: &LogState, report: &Report) -> bool {
    let rosters = state.rosters();
    let own = (report.audiences.iter()).find(|it| it.audience == Audience::Store);
    let (Some(restart), Some(own), true) =
        (rosters.restarts().latest(), own, report.terms.0.is_empty())
    else {
        return false;
    };
    let differs =
        |it: &circlestore_protocol::Chain| it.last() == own.roster_last && it.head() != own.roster;
    restart.position <= report.roster.position
        && (own.roster_last < restart.position
            || rosters.chain(Audience::Store).is_some_and(differs))
}

/// What an audience that is resuming waits for, and the resume that `device` may sign by itself.
pub(super) fn progress(
    state: &LogState,
    candidates: &Candidates<'_>,
    audience: Audience,
    device: DeviceId,
    now: Duration,
) -> (Wait, Option<Resume>) {
    let rosters = state.rosters();
    let awaited = state.awaited_checkpoint(audience);
    if let Some(awaited) = awaited.filter(|_| !rosters.awaits_resume(audience)) {
        let source = awaited.resume.source.unwrap_or_default();
        let checkpoints = state.catalogue().audience_checkpoints(audience);
        return match checkpoints.is_some_and(|it| !it.after(awaited.position).is_empty()) {
            true => (Wait::Vouch(source), None),
            false => (Wait::Checkpoint(source), None),
        };
    }
    match candidates.outlook(now) {
        Outlook::Waits(wait) => (wait, None),
        Outlook::NothingLost => {
            // No member will ever come to a circle that has lost its last.
            let circle = audience.circle().and_then(|it| rosters.circle(it));
            let may = rosters.access(device, audience, NOW).is_some()
                || (circle.is_some_and(|it| it.is_deserted(rosters.store()))
                    && rosters.may_countersign(device, audience, NOW));
            (
                Wait::Source(None),
                candidates.resume(None).ok().filter(|_| may),
            )
        }
        Outlook::Sources(sources) if sources.contains(&device) => (
            Wait::Source(Some(device)),
            candidates.resume_from(device).ok(),
        ),
        Outlook::Sources(sources) => (Wait::Source(sources.first().copied()), None),
    }
}

/// The source that a choice names for an audience, if it is about that audience.
fn chosen(choice: Choice, audience: Audience) -> Option<Option<DeviceId>> {
    match choice {
        Choice::Store { from } => (audience == Audience::Store).then_some(from),
        Choice::StoreAtAnyCost => (audience == Audience::Store).then_some(None),
        Choice::Refuse(_) => None,
        Choice::Circle { circle, from } => (audience == circle.into()).then_some(from),
        Choice::AllCircles => (audience != Audience::Store).then_some(None),
    }
}

fn choose(
    state: &LogState,
    candidates: &Candidates<'_>,
    audience: Audience,
    (device, from): (DeviceId, Option<DeviceId>),
    now: Duration,
) -> Result<Resume, Unmet> {
    let rosters = state.rosters();
    if !rosters.may_countersign(device, audience, NOW) {
        return Err(Unmet::NotPermitted);
    }
    let awaited = state.awaited_checkpoint(audience);
    let is_done = awaited.is_some_and(|it| it.is_countersigned && it.resume.source == from);
    match (from, rosters.awaits_resume(audience)) {
        (Some(_), false) if is_done => Err(Unmet::NothingWaits),
        (Some(from), _) => candidates.resume_from(from),
        (None, true) => candidates.resume(candidates.best(device, |_| true)),
        (None, false) => candidates.replacement(device, now),
    }
}

/// A resume as the next change of these rosters.
pub(super) fn to_sign(rosters: &Rosters, audience: Audience, resume: Resume) -> RosterChange {
    let chain = |audience| rosters.chain(audience);
    RosterChange {
        audience,
        seen: chain(audience).map(|it| it.head()).unwrap_or_default(),
        store_seen: chain(Audience::Store).map_or(Position::START, |it| it.last()),
        first_keys: Vec::new(),
        change: Change::Recovery(RecoveryChange::Resume(resume)),
        returned: None,
    }
}
