//! Whether an entry comes next in the log. No socket, clock or engine is in reach.

use std::{collections::BTreeSet, time::Duration};

use circlestore_protocol::{
    Audience, Change, Denial, DeviceId, KeyChange, OtherCopies, Part, Position, Rejection,
    RosterChange, Rosters, StoreChange, StoreFormat, Submission, UserId, VerifiedEntry, Wrap,
    Write, limits,
    message::{Budget, EntryReceipt, Refusal},
};

use super::{
    Holding, RelayLoad, Request, SequencerAnswer,
    circle_openings::CircleOpenings,
    ended_proposals::EndedProposals,
    guard_reservations::{GuardReservations, Reserved},
    numbering,
    opening_reservation::OpeningReservation,
    recent_tags::RecentTags,
    recovery::RecoveryDesk,
};
use crate::{
    Limits,
    host::millis,
    limits::{AuthorShares, BacklogLimit, RowRates},
    record::{FiledWrap, FullRecord, RecordNote, Tip, encoded_len},
    state::{Appender, LogState, TrimPoints, roster_snapshots, spoils_nothing},
};

/// When to try an entry again for which the engine could not hold what it relies on.
const HOLD_RETRY_MS: u32 = 1000;

/// The time of a request, by both of the host's clocks.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Moment {
    pub now: Duration,
    pub unix_ms: u64,
}

/// Judges requests against a log that includes what it has admitted so far, durable or not.
pub(crate) struct Admission {
    state: LogState,
    /// The rosters that it has changed, and so has its own copy of.
    unshared: BTreeSet<Audience>,
    limits: Limits,
    appender: Appender,
    /// Those that it was last pruned by.
    trim_points: TrimPoints,
    recent_tags: RecentTags,
    guard_reservations: GuardReservations,
    backlog_limit: BacklogLimit,
    author_shares: AuthorShares,
    opening_reservation: OpeningReservation,
    circle_openings: CircleOpenings,
    ended_proposals: EndedProposals,
    row_rates: RowRates,
    /// Why the operator has the store's writes wait.
    restriction: Option<Refusal>,
}

impl Admission {
    pub fn new(state: LogState, limits: Limits, appender: Appender) -> Self {
        Self {
            ended_proposals: EndedProposals::new(state.rosters()),
            row_rates: RowRates::default(),
            restriction: None,
            recent_tags: RecentTags::new(state.tip().position),
            state,
            unshared: BTreeSet::new(),
            limits,
            appender,
            trim_points: TrimPoints::default(),
            guard_reservations: GuardReservations::default(),
            backlog_limit: BacklogLimit::default(),
            author_shares: AuthorShares::default(),
            opening_reservation: OpeningReservation::default(),
            circle_openings: CircleOpenings::default(),
        }
    }

    pub fn tip(&self) -> Tip {
        self.state.tip()
    }

    /// Takes note of the trim points, if they have risen.
    pub fn prune(&mut self, trim_points: &TrimPoints) {
        if self.trim_points.version != trim_points.version {
            self.trim_points = trim_points.clone();
            self.state.prune(trim_points);
        }
    }

    pub fn restrict(&mut self, refusal: Option<Refusal>) {
        self.restriction = refusal;
    }

    pub fn has_unshared_rosters(&self) -> bool {
        !self.unshared.is_empty()
    }

    /// Lets go of its own copy of each roster whose changes have all reached the `durable` state.
    /// Without this a relay that sequences would come to hold every roster twice.
    pub fn share_rosters(&mut self, durable: &LogState) {
        self.unshared
            .retain(|audience| !self.state.share_roster(durable, *audience));
    }

    /// The answer, which holds only once the full records and all before them are durable.
    pub fn handle(
        &mut self,
        request: Request,
        desk: &mut RecoveryDesk,
        moment: Moment,
    ) -> (SequencerAnswer, Vec<FullRecord>) {
        desk.learn(&self.trim_points);
        let mut filed = Vec::new();
        let saved = match request {
            Request::AskReservation(device) => {
                return (self.ask_reservation(device, moment), filed);
            }
            Request::AskCircleReservation(device, circle) => {
                let rosters = self.state.rosters();
                let retry_ms =
                    millis((self.circle_openings).ask(rosters, device, circle, moment.now));
                return (SequencerAnswer::Reservation { retry_ms }, filed);
            }
            Request::Report {
                device,
                mark,
                report,
            } => {
                let (standing, place) =
                    desk.answer(&self.state, (device, mark), *report, moment.now);
                let halts = desk.halts().clone();
                return (
                    SequencerAnswer::Standing(standing.into(), halts.into(), place),
                    filed,
                );
            }
            Request::ReturnFounding(signer, founding) => {
                let entry = founding.entry.trust(self.rosters().id(), signer);
                self.take_back_founding((entry, founding.term), moment, &mut filed)
            }
            Request::Submit {
                signer, submission, ..
            } if desk.halts().stop_the_store(&self.state) => {
                let entry = submission.entry.trust(self.rosters().id(), signer);
                let code = entry.roster().and_then(|it| it.change.sponsor());
                match code.is_some_and(|it| self.rosters().is_admins_paper_key(it)) {
                    true => {
                        self.let_an_admin_join((entry, submission.wraps), desk, moment, &mut filed)
                    }
                    false => self.resume_store(entry, desk, moment, &mut filed),
                }
            }
            Request::Submit {
                signer,
                submission,
                folded,
                holding,
                load,
            } => {
                let Submission { entry, wraps } = *submission;
                let entry = entry.trust(self.rosters().id(), signer);
                self.submit((entry, wraps), (folded, holding, load), desk, moment)
                    .map(|(receipt, full_record)| {
                        filed.extend(full_record);
                        receipt
                    })
            }
        };
        if let Some(last) = filed.last() {
            desk.note_admitted(&self.state, &last.record.entry);
        }
        let at = self.tip().position;
        let refused = |refusal| SequencerAnswer::Refused { refusal, at };
        (saved.map_or_else(refused, SequencerAnswer::Saved), filed)
    }

    /// A log that ends with a returned change is stopped, so the store can take no write on this empty one.
    fn take_back_founding(
        &mut self,
        (entry, term): (VerifiedEntry, Option<[u8; 8]>),
        moment: Moment,
        filed: &mut Vec<FullRecord>,
    ) -> Result<EntryReceipt, Refusal> {
        require(self.tip().position == Position::START, Denial::Stale)?;
        require(encoded_len(&*entry) <= limits::ENTRY_BYTES, Denial::Invalid)?;
        let first = self.next();
        self.rosters().check_change(&entry, first)?;
        let terms = Vec::from_iter(term.map(|id| circlestore_protocol::Term { id, first }));
        self.file_returned(vec![(first, entry)], (terms, first), moment, filed)?;
        Ok(filed.last().ok_or(Denial::Invalid)?.record.receipt())
    }

    /// Admits the use of an admin's paper key, since only an admin's device can resume the store. It is logged like
    /// a returned change, far beyond all that was lost, so that devices' histories still extend the log.
    fn let_an_admin_join(
        &mut self,
        (entry, wraps): (VerifiedEntry, Vec<Wrap>),
        desk: &RecoveryDesk,
        moment: Moment,
        filed: &mut Vec<FullRecord>,
    ) -> Result<EntryReceipt, Refusal> {
        let roster = entry.roster().ok_or(Denial::Invalid)?;
        self.check_signer(&entry)?;
        require(encoded_len(&*entry) <= limits::ENTRY_BYTES, Denial::Invalid)?;
        numbering::check_order(&self.state, &entry)?;
        self.check_change(&entry, roster, &wraps, moment.unix_ms)?;
        let continuation = desk.furthest_reported_history(&self.state)?;
        let (terms, position) = (continuation.terms.0.clone(), continuation.position);
        let mut note =
            self.file_returned(continuation.returned, (terms, position), moment, filed)?;
        note.is_returned = true;
        // Those changes may have ended the key.
        self.check_change(&entry, roster, &wraps, moment.unix_ms)?;
        let join = self.file(entry, wraps, note, moment)?;
        let receipt = join.record.receipt();
        filed.push(join);
        Ok(receipt)
    }

    /// Logs the roster changes that devices have returned, and then the resume.
    fn resume_store(
        &mut self,
        entry: VerifiedEntry,
        desk: &mut RecoveryDesk,
        moment: Moment,
        filed: &mut Vec<FullRecord>,
    ) -> Result<EntryReceipt, Refusal> {
        let (continuation, far_enough) = desk.check_store_resume(&self.state, &entry)?;
        let (terms, position) = (continuation.terms.0.clone(), continuation.position);
        let note = self.file_returned(continuation.returned, (terms, position), moment, filed)?;
        let resume = self.file(entry, Vec::new(), note, moment)?;
        let receipt = resume.record.receipt();
        filed.push(resume);
        desk.begin_round(position, far_enough, moment.now);
        Ok(receipt)
    }

    /// Logs each change at its first position. Returns the note for the entry that follows them at `next`.
    fn file_returned(
        &mut self,
        returned: Vec<(Position, VerifiedEntry)>,
        (mut terms, next): (Vec<circlestore_protocol::Term>, Position),
        moment: Moment,
        filed: &mut Vec<FullRecord>,
    ) -> Result<RecordNote, Denial> {
        for (position, entry) in returned {
            let note = RecordNote {
                position: Some(position),
                is_returned: true,
                terms: std::mem::take(&mut terms),
                ..RecordNote::default()
            };
            filed.push(self.file(entry, Vec::new(), note, moment)?);
        }
        Ok(RecordNote {
            position: Some(next),
            terms,
            ..RecordNote::default()
        })
    }

    fn submit(
        &mut self,
        (entry, wraps): (VerifiedEntry, Vec<Wrap>),
        (folded, holding, load): (Option<Position>, Holding, RelayLoad),
        desk: &RecoveryDesk,
        moment: Moment,
    ) -> Result<(EntryReceipt, Option<FullRecord>), Refusal> {
        self.check_signer(&entry)?;
        // A retry is looked for first: its author may have lost the right, or its epoch have
        // closed, since.
        if let Some(receipt) = numbering::earlier_receipt(&self.state, &entry) {
            return Ok((receipt, None));
        }
        let bytes = encoded_len(&*entry);
        require(bytes <= limits::ENTRY_BYTES, Denial::Invalid)?;
        require(!entry.belongs_to_a_restart(), Denial::Invalid)?;
        numbering::check_order(&self.state, &entry)?;
        desk.check_entry(&self.state, &entry, moment.now)?;
        numbering::check_in_audiences(&self.state, &entry)?;
        let migration = self.state.latest_migration();
        if entry.sequence_proof().is_some() && folded.is_some_and(|it| it < migration) {
            return Err(Refusal::UnreadMigration(migration));
        }
        // Removals must work in any store, and checkpoints are what lets a full one shrink.
        if let Some(refusal) = self.restriction
            && entry.write().is_some_and(Write::has_sequence)
        {
            return Err(refusal);
        }
        // Only the store's writes go to every device. A checkpoint is what relieves an overload.
        let is_for_everyone = entry
            .write()
            .is_some_and(|write| write.in_store && write.has_changes());
        let author = self
            .rosters()
            .user_behind(&entry)
            .filter(|_| is_for_everyone);
        self.author_shares.note_lag(load.lag, moment.now);
        let wait = self.backlog_limit.wait(entry.author, load, moment.now);
        if let Some(wait) = wait.or_else(|| self.author_shares.wait(author?, moment.now)) {
            return Err(Refusal::Busy {
                retry_ms: millis(wait),
            });
        }
        if let Some(budget) =
            self.state
                .usage()
                .refuses(&entry, self.rosters(), &self.limits, moment.unix_ms / 1000)
        {
            return Err(Refusal::OverBudget(budget));
        }
        let rated = RowRates::applied_to(&entry, self.rosters(), &self.limits);
        if rated.is_some_and(|(user, _)| self.row_rates.holds_back(user, moment.now)) {
            return Err(Refusal::OverBudget(Budget::WriteBytes));
        }
        let source_state = (entry.write().and_then(|it| it.parts().next()))
            .filter(|part| !self.state.has_source_state(part.audience))
            .and_then(|part| Some((part, desk.source_state(&self.state, part.audience)?)));
        match (entry.write(), entry.roster()) {
            // A source's first pin follows its own chain, and not the log's.
            (Some(_), _) if let Some((part, state)) = source_state => {
                require(wraps.is_empty(), Denial::Invalid)?;
                self.rosters().check_part(&entry, part, self.next())?;
                state.chain.check_part(part)?;
            }
            (Some(write), _) if wraps.is_empty() => self.check_write(&entry, write, moment.now)?,
            (_, Some(roster)) => self.check_change(&entry, roster, &wraps, moment.unix_ms)?,
            _ => return Err(Denial::Invalid.into()),
        }
        match holding {
            Holding::Held => {}
            Holding::Missing => return Err(Denial::Stale.into()),
            Holding::Trimmed(manifest) => return Err(Refusal::Trimmed(manifest)),
            Holding::Unknown
                if entry
                    .roster()
                    .is_some_and(|reset| spoils_nothing(&self.state, reset)) => {}
            Holding::Unknown => {
                return Err(Refusal::Busy {
                    retry_ms: HOLD_RETRY_MS,
                });
            }
        }
        let note = RecordNote {
            source_state: source_state.map(|(_, state)| state.clone()),
            ..RecordNote::default()
        };
        let device = entry.author;
        let full_record = self.file(entry, wraps, note, moment)?;
        self.backlog_limit.admitted(device, load, moment.now);
        if let Some((user, rate)) = rated {
            self.row_rates.admitted(user, bytes, rate, moment.now);
        }
        if let Some(author) = author {
            self.author_shares.admitted(author, bytes);
        }
        Ok((full_record.record.receipt(), Some(full_record)))
    }

    /// Ids are short, so keys that merely have a known holder's id must not pass for it.
    fn check_signer(&self, entry: &VerifiedEntry) -> Result<(), Denial> {
        let is_author = match self.rosters().store().principal(entry.author) {
            Some(principal) => principal.keys == *entry.signer(),
            None => entry.signer().id() == entry.author,
        };
        require(is_author, Denial::BadSignature)
    }

    fn check_write(
        &mut self,
        entry: &VerifiedEntry,
        write: &Write,
        now: Duration,
    ) -> Result<(), Refusal> {
        require(write.is_whole(), Denial::Invalid)?;
        write
            .parts()
            .try_for_each(|part| self.rosters().check_part(entry, part, self.next()))?;
        write.parts().try_for_each(|part| {
            self.state
                .catalogue()
                .check(self.rosters(), entry.author, part.audience, &write.kind)
        })?;
        if write.manifest().is_some() && !write.in_store {
            let devices = self.rosters().store().siblings(entry.author);
            require(self.state.catalogue().has_room_for(&devices), Denial::Stale)?;
        }
        if let Some(others) = OtherCopies::of_entry(self.rosters(), entry, self.next()) {
            for part in write.parts().filter(|it| OtherCopies::binds(write, it)) {
                let hash = |at: &Position| {
                    self.state
                        .catalogue()
                        .numbers(part.audience, *at)
                        .writes_hash
                };
                OtherCopies::check(part, others.enrolments().iter().map(hash))?;
            }
        }
        let circles = write.parts().filter_map(|part| part.audience.circle());
        let summary = (write.part(Audience::Store)).and_then(|part| part.summary.as_ref());
        let deletes = summary.into_iter().flat_map(|it| it.tags.iter().copied());
        let done = (circles.map(Reserved::Circle)).chain(deletes.map(Reserved::Deletes));
        if let Some(wait) = self.guard_reservations.wait(entry.author, done, now) {
            return Err(Refusal::Busy {
                retry_ms: millis(wait),
            });
        }
        let verdict = write.parts().try_for_each(|part| self.check_guard(part));
        match verdict {
            Ok(()) => self.guard_reservations.admitted(entry.author, now),
            Err(Denial::GuardFailed) => {
                let reserved = self.to_reserve(write.parts());
                if !reserved.is_empty() {
                    self.guard_reservations.failed(entry.author, reserved, now);
                }
            }
            Err(_) => {}
        }
        Ok(verdict?)
    }

    /// What must wait for the next try of a write whose guard has failed, in order.
    fn to_reserve<'p>(&self, parts: impl Iterator<Item = &'p Part>) -> Vec<Reserved> {
        let mut reserved = std::collections::BTreeSet::new();
        let guards = parts.filter_map(|part| part.audience.circle().zip(part.guard.as_ref()));
        // An author who is behind would not be back within its reservation.
        for (circle, guard) in guards.filter(|(_, guard)| guard.is_prompt()) {
            reserved.insert(Reserved::Circle(circle));
            if let Some((guard, chain)) =
                guard.store.as_ref().zip(self.state.chain(Audience::Store))
                && chain.check_store_guard(guard).is_err()
            {
                reserved.extend(guard.named_tables().map(Reserved::Deletes));
            }
        }
        reserved.into_iter().collect()
    }

    /// What every reader checks of a part's head and guard, and then what only a relay can.
    fn check_guard(&self, part: &Part) -> Result<(), Denial> {
        let first = Default::default();
        let chain = |audience| self.state.chain(audience).unwrap_or(&first);
        chain(part.audience).check_part(part)?;
        let Some((circle, guard)) = part.audience.circle().zip(part.guard.as_ref()) else {
            return Ok(());
        };
        if chain(part.audience).has_forgotten_tags(guard.after) {
            let tags = guard.tags.as_deref().unwrap_or_default();
            let holds = self.recent_tags.has_none_since(circle, guard.after, tags);
            require(holds, Denial::GuardFailed)?;
        }
        (guard.store.iter()).try_for_each(|guard| chain(Audience::Store).check_store_guard(guard))
    }

    fn check_change(
        &self,
        entry: &VerifiedEntry,
        roster: &RosterChange,
        wraps: &[Wrap],
        unix_ms: u64,
    ) -> Result<(), Denial> {
        // Deciding the store's opening takes a pass over every device, which a small message must
        // not be able to cause.
        if matches!(roster.change, Change::Key(KeyChange::Open(_)))
            && roster.audience == Audience::Store
            && self.is_member(entry.author)
        {
            require(
                wraps.len() == self.rosters().store().opening_size(),
                Denial::Stale,
            )?;
        }
        if let Some(format) = roster.change.new_format() {
            require(format <= StoreFormat::NEWEST, Denial::Invalid)?;
        }
        // Deciding a snapshot takes a pass over its roster too, so the cheap checks come first.
        if let Change::Snapshot(snapshot) = &roster.change {
            let (state, audience) = (&self.state, roster.audience);
            let user = self
                .rosters()
                .store()
                .acting_user(entry.author, self.next())?;
            let may_sign = (state.archive()).has_line_to(self.rosters(), user, audience);
            require(may_sign, Rejection::NotPermitted.into())?;
            let is_due = roster_snapshots::is_due(state, audience, &self.limits, unix_ms / 1000);
            require(is_due, Denial::Redundant)?;
            roster_snapshots::check_terms(state, &self.trim_points, audience, &snapshot.terms)?;
        }
        self.rosters().check_change(entry, self.next())?;
        if let Change::Store(StoreChange::Join { invite, .. }) = roster.change {
            let has_expired = self
                .rosters()
                .store()
                .principal(invite)
                .is_none_or(|it| it.has_expired(unix_ms));
            require(!has_expired, Rejection::InviteEnded.into())?;
        }
        require(!self.ended_proposals.has_outdated(roster), Denial::Stale)?;
        self.rosters().check_before_logging(entry.author, roster)?;
        (self.rosters()).check_against_age(entry.author, roster, self.trim_points.calendar.old)?;
        if let Change::Store(StoreChange::Age(through)) = roster.change {
            require(
                through <= self.trim_points.calendar.nearly_old(&self.limits),
                Denial::Stale,
            )?;
        }
        self.rosters().check_wraps(entry.author, roster, wraps)
    }

    fn file(
        &mut self,
        entry: VerifiedEntry,
        mut wraps: Vec<Wrap>,
        mut note: RecordNote,
        moment: Moment,
    ) -> Result<FullRecord, Denial> {
        let Moment { now, unix_ms } = moment;
        let (author, epoch_before) = (entry.author, self.store_epoch());
        // A device that joins with a replacement code closes the epoch, and is in no state to open one.
        let is_enrolling = entry
            .roster()
            .is_some_and(|it| it.change.sponsor().is_some());
        let proposals = match entry.roster() {
            Some(it) if it.audience == Audience::Store => {
                self.rosters().store().consent().proposals().to_vec()
            }
            Some(_) | None => Vec::new(),
        };
        if !note.is_returned {
            let position = note.position.unwrap_or(self.next());
            (self.state.history()).begin_term(self.appender, position, &mut note);
        }
        if note.source_state.is_some() {
            // It has not seen the tags of the writes that were lost.
            self.recent_tags = RecentTags::new(self.tip().position);
        }
        let record = self.state.append(entry, unix_ms / 1000, note)?;
        (self.ended_proposals).follow(&proposals, self.state.rosters(), record.position());
        self.unshared
            .extend(record.entry.roster().map(|it| it.audience));
        if let Some(write) = record.entry.write() {
            self.recent_tags.add(write, record.position());
        }
        (self.circle_openings).follow(self.state.rosters(), &record.entry, now);
        match self.store_epoch() {
            same if same == epoch_before => {}
            Some(_) => self.opening_reservation.opened(now),
            None => {
                self.opening_reservation.cancel();
                if !is_enrolling {
                    self.reserve_opening(author, moment);
                }
            }
        }
        wraps.sort_by_key(|wrap| wrap.recipient);
        let wraps = wraps
            .into_iter()
            .map(|wrap| FiledWrap::new(record.position(), wrap))
            .collect();
        Ok(FullRecord { record, wraps })
    }

    fn ask_reservation(&mut self, device: DeviceId, moment: Moment) -> SequencerAnswer {
        let wait = self
            .opening_reservation
            .wait(device, self.is_member(device), moment.now);
        if wait.is_zero() {
            self.reserve_opening(device, moment);
        }
        SequencerAnswer::Reservation {
            retry_ms: millis(wait),
        }
    }

    /// Nobody is kept waiting for a user whose opening might then be refused for her budget.
    fn reserve_opening(&mut self, device: DeviceId, Moment { now, unix_ms }: Moment) {
        let Ok(user) = self.rosters().store().acting_user(device, Rosters::NOW) else {
            return;
        };
        if self
            .state
            .usage()
            .has_room(user, self.rosters(), &self.limits, unix_ms / 1000)
        {
            self.opening_reservation.grant(
                device,
                user,
                self.rosters().store().recipient_count(),
                now,
            );
        }
    }

    /// The user whom a request is made for.
    pub fn user_behind(&self, request: &Request) -> Option<UserId> {
        match request {
            Request::ReturnFounding(..) => None,
            Request::Submit { submission, .. } => self.rosters().user_behind(&submission.entry),
            Request::AskReservation(device)
            | Request::AskCircleReservation(device, _)
            | Request::Report { device, .. } => self
                .rosters()
                .store()
                .principal(*device)
                .map(|principal| principal.user),
        }
    }

    fn store_epoch(&self) -> Option<circlestore_protocol::Epoch> {
        self.rosters().open_epoch(Audience::Store, Rosters::NOW)
    }

    fn is_member(&self, device: DeviceId) -> bool {
        self.rosters()
            .store()
            .acting_user(device, Rosters::NOW)
            .is_ok()
    }

    fn rosters(&self) -> &Rosters {
        self.state.rosters()
    }

    fn next(&self) -> Position {
        self.tip().position.next()
    }
}

fn require(condition: bool, otherwise: Denial) -> Result<(), Denial> {
    if condition { Ok(()) } else { Err(otherwise) }
}
