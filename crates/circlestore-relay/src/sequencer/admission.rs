//! Whether an entry comes next in the log. No socket, clock or engine is in reach.

use std::time::Duration;

use circlestore_protocol::{
    Audience, Change, Denial, DeviceId, Position, PublicKeys, Rejection, RosterChange, Rosters, Submission,
    VerifiedEntry, Wrap, Write, limits, message::Refusal,
};

use super::{
    Answer, Holding, Load, Request, guard_turns::GuardTurns, inflow::Inflow, opening_turn::OpeningTurn,
};
use crate::{
    host::millis,
    record::{FiledWrap, Filing, Tip, encoded_len},
    state::LogState,
    trimming::{Floors, spoils_nothing},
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
    /// The version of the floors that it was last pruned by.
    floors: u64,
    guard_turns: GuardTurns,
    inflow: Inflow,
    opening_turn: OpeningTurn,
}

impl Admission {
    pub fn new(state: LogState) -> Self {
        Self {
            state,
            floors: 0,
            guard_turns: GuardTurns::default(),
            inflow: Inflow::default(),
            opening_turn: OpeningTurn::default(),
        }
    }

    pub fn tip(&self) -> Tip {
        self.state.tip()
    }

    /// Takes note of the floors, if they have risen.
    pub fn prune(&mut self, floors: &Floors) {
        if self.floors != floors.version {
            self.floors = floors.version;
            self.state.prune(floors);
        }
    }

    /// The answer, which holds only once the filing and all before it are durable.
    pub fn handle(&mut self, request: Request, moment: Moment) -> (Answer, Option<Filing>) {
        match request {
            Request::AskTurn(device) => (self.ask_turn(device, moment.now), None),
            Request::Submit { signer, submission, holding, load } => self
                .submit(signer, *submission, holding, load, moment)
                .unwrap_or_else(|refusal| (Answer::Refused { refusal, at: self.tip().position }, None)),
        }
    }

    fn submit(
        &mut self,
        signer: PublicKeys,
        Submission { entry, wraps }: Submission,
        holding: Holding,
        load: Load,
        moment: Moment,
    ) -> Result<(Answer, Option<Filing>), Refusal> {
        let entry = entry.trust(self.rosters().id(), signer);
        self.check_signer(&entry)?;
        // A retry is looked for first: its author may have lost the right, or its epoch have closed, since.
        if let Some(receipt) = self.state.receipt(entry.author, entry.stamp.id) {
            return Ok((Answer::Saved(receipt), None));
        }
        require(encoded_len(&*entry) <= limits::ENTRY_BYTES, Denial::Invalid)?;
        self.check_order(&entry)?;
        self.check_serial(&entry)?;
        if let Some(wait) = self.inflow.wait(load, moment.now) {
            return Err(Refusal::Busy { retry_ms: millis(wait) });
        }
        match (entry.write(), entry.roster()) {
            (Some(write), _) if wraps.is_empty() => self.check_write(&entry, write, moment.now)?,
            (_, Some(roster)) => self.check_change(&entry, roster, &wraps, moment.unix_ms)?,
            _ => return Err(Denial::Invalid.into()),
        }
        match holding {
            Holding::Held => {}
            Holding::Missing => return Err(Denial::Stale.into()),
            Holding::Trimmed(manifest) => return Err(Refusal::Trimmed(manifest)),
            Holding::Unknown if entry.roster().is_some_and(|reset| spoils_nothing(&self.state, reset)) => {}
            Holding::Unknown => return Err(Refusal::Busy { retry_ms: HOLD_RETRY_MS }),
        }
        let filing = self.file(entry, wraps, moment)?;
        self.inflow.admitted(load, moment.now);
        Ok((Answer::Saved(filing.record.receipt()), Some(filing)))
    }

    /// Ids are short, so keys that merely have a known holder's id must not pass for it.
    fn check_signer(&self, entry: &VerifiedEntry) -> Result<(), Denial> {
        let is_author = match self.rosters().store().holder(entry.author) {
            Some(holder) => holder.keys == *entry.signer(),
            None => entry.signer().id() == entry.author,
        };
        require(is_author, Denial::BadSignature)
    }

    fn check_order(&self, entry: &VerifiedEntry) -> Result<(), Denial> {
        let last = self.state.last(entry.author).map(|last| last.stamp).unwrap_or_default();
        require(entry.stamp == last.followed_by(entry.stamp.id), Denial::OutOfOrder)
    }

    fn check_serial(&self, entry: &VerifiedEntry) -> Result<(), Refusal> {
        match (entry.serial_proof(), self.state.last_serial(entry.author)) {
            (Some(next), _) if next.serial == 0 => Err(Denial::Invalid.into()),
            (Some(next), Some(last)) if next.serial <= last.serial => Err(Refusal::SerialTaken(last)),
            _ => Ok(()),
        }
    }

    fn check_write(&mut self, entry: &VerifiedEntry, write: &Write, now: Duration) -> Result<(), Refusal> {
        require(write.is_whole(), Denial::Invalid)?;
        write.parts().try_for_each(|part| self.rosters().check_part(entry, part, self.next()))?;
        write
            .parts()
            .try_for_each(|part| self.state.catalogue().check(entry.author, part.audience, &write.kind))?;
        let circles = write.parts().filter_map(|part| part.audience.circle());
        if let Some(wait) = self.guard_turns.wait(entry.author, circles, now) {
            return Err(Refusal::Busy { retry_ms: millis(wait) });
        }
        let first = Default::default();
        let chain = |audience| self.state.chain(audience).unwrap_or(&first);
        let verdict = write.parts().try_for_each(|part| chain(part.audience).check_part(part));
        match verdict {
            Ok(()) => self.guard_turns.admitted(entry.author, now),
            Err(Denial::GuardFailed) => {
                let guarded = write.parts().filter_map(|part| part.guard.and(part.audience.circle()));
                self.guard_turns.failed(entry.author, guarded.collect(), now);
            }
            Err(_) => {}
        }
        Ok(verdict?)
    }

    fn check_change(
        &self,
        entry: &VerifiedEntry,
        roster: &RosterChange,
        wraps: &[Wrap],
        unix_ms: u64,
    ) -> Result<(), Denial> {
        self.rosters().check_change(entry, self.next())?;
        if let Change::Join { invite, .. } = roster.change {
            let has_expired = self.rosters().store().holder(invite).is_none_or(|it| it.has_expired(unix_ms));
            require(!has_expired, Rejection::InviteEnded.into())?;
        }
        self.rosters().check_wraps(entry.author, roster, wraps)
    }

    fn file(
        &mut self,
        entry: VerifiedEntry,
        mut wraps: Vec<Wrap>,
        Moment { now, unix_ms }: Moment,
    ) -> Result<Filing, Denial> {
        let (author, epoch_before) = (entry.author, self.store_epoch());
        let record = self.state.append(entry, unix_ms / 1000)?;
        match self.store_epoch() {
            same if same == epoch_before => {}
            Some(_) => self.opening_turn.opened(now),
            None if self.is_member(author) => self.opening_turn.grant(author, self.devices(), now),
            None => self.opening_turn = OpeningTurn::default(),
        }
        wraps.sort_by_key(|wrap| wrap.recipient);
        let wraps = wraps.into_iter().map(|wrap| FiledWrap::new(record.position(), wrap)).collect();
        Ok(Filing { record, wraps })
    }

    fn ask_turn(&mut self, device: DeviceId, now: Duration) -> Answer {
        let wait = self.opening_turn.wait(device, self.is_member(device), now);
        if wait.is_zero() {
            self.opening_turn.grant(device, self.devices(), now);
        }
        Answer::Turn { retry_ms: millis(wait) }
    }

    fn store_epoch(&self) -> Option<circlestore_protocol::Epoch> {
        self.rosters().open_epoch(Audience::Store, Rosters::NOW)
    }

    fn is_member(&self, device: DeviceId) -> bool {
        self.rosters().store().acting_user(device, Rosters::NOW).is_ok()
    }

    fn devices(&self) -> usize {
        self.rosters().recipients(Audience::Store, Rosters::NOW).len()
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
