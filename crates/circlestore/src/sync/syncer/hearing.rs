//! What a message means in each [`Mode`], and how it leads to the next mode.

use circlestore_protocol::{
    Rejection,
    message::{CloseReason, ToDevice, ToRelay},
};

use super::{hello, mode::Mode};
use crate::{
    Error, Result, Tampering,
    storage::Enrolment,
    sync::{
        connection::{
            chunk_cache::CacheFetches,
            greeting::{self, Cursors, Greeting},
        },
        enrolment::{Enrolling, EnrolmentEvent, copy::CopyEnrolment},
        recovery::{
            founding,
            legacy_restarts::{RestartedLog, Unchecked},
            parted::{Parted, PartedEvent},
            reporter::Reporter,
        },
        replica::Replica,
        revocation::{ending, kept_keys},
        session::{phase::EndReason, relay_clock::RelayClock},
    },
};

/// What a message can change before it reaches an ordinary session.
pub(super) struct Hearing<'a> {
    pub mode: &'a mut Mode,
    pub replica: &'a mut Replica,
    pub greeting: &'a mut Greeting,
    pub cache: &'a mut CacheFetches,
    pub reporter: &'a mut Reporter,
    pub unchecked: &'a mut Unchecked,
    pub copy_enrolment: &'a mut CopyEnrolment,
    pub awaits_an_answer: &'a mut bool,
}

/// What is left to do about a message.
pub(super) enum Heard {
    Nothing,
    /// It belongs to an ordinary session.
    ForTheSession(ToDevice),
    /// The relay ends the connection. That is [dealt with](Hearing::take_leave) after all that came before it.
    Bye(CloseReason),
}

impl Hearing<'_> {
    /// Deals with a message, unless it belongs to an ordinary session.
    pub fn hear(&mut self, now_ms: u64, message: ToDevice) -> Result<Heard> {
        match (&mut *self.mode, message) {
            (_, ToDevice::Wait) => {}
            _ if self.replica.session.is_over() => {}
            (_, ToDevice::Bye(reason)) => return self.hear_bye(reason),
            (Mode::Resting(rest), message) => rest.hear(&message),
            (_, message) if self.greeting.is_left_over(&message) => {}
            (_, ToDevice::ChunkCache(url)) => self.cache.name(&url, self.greeting.relay()),
            // A code's cursor is not the device's, and is moments old.
            (mode, ToDevice::EarlierRestart(_)) if !mode.is_for_device() => {}
            (_, ToDevice::EarlierRestart(restart)) => {
                if let Some(log) = self.unchecked.require_read(self.replica, restart)? {
                    self.reconnect_in(Mode::Restarted(log));
                }
            }
            (
                _,
                ToDevice::Challenge {
                    version,
                    nonce,
                    unix_ms,
                },
            ) if !self.greeting.has_challenge() => {
                self.greeting.take_challenge(version, nonce)?;
                self.replica.clock = RelayClock::new(unix_ms, now_ms);
                self.answer_challenge()?;
            }
            _ if !self.greeting.has_challenge() => return Err(Tampering::Nonsense.into()),
            (Mode::HandingOver, message @ ToDevice::Handover(_)) => {
                return Ok(Heard::ForTheSession(message));
            }
            (Mode::HandingOver, _) => return Err(Tampering::Nonsense.into()),
            (Mode::Revoked, message) => drop(self.hear_answer(&message)?),
            (Mode::Enrolling(_) | Mode::Restarted(_), message) => self.pass_to_mode(message)?,
            (Mode::Live | Mode::Loading(_) | Mode::Recovering(_), message) => {
                return self.hear_as_device(now_ms, message);
            }
        }
        Ok(Heard::Nothing)
    }

    /// Looks out for the signs that the relay has another history than the device's.
    fn hear_as_device(&mut self, now_ms: u64, message: ToDevice) -> Result<Heard> {
        let (replica, reporter) = (&mut *self.replica, &mut *self.reporter);
        if let ToDevice::Rosters { entries, .. } = &message
            && let Some(log) = self.unchecked.look_among(replica, entries)?
        {
            self.reconnect_in(Mode::Restarted(log));
            return Ok(Heard::Nothing);
        }
        match (message, replica.session.is_welcome()) {
            (ToDevice::KeepKeys(audiences), _) => replica.session.keep_keys_of(audiences),
            (ToDevice::Kept(kept), false) => replica.session.kept_writes = Some(kept),
            (message, _) if matches!(*self.mode, Mode::Recovering(_)) => {
                self.pass_to_mode(message)?
            }
            (ToDevice::Standing(standing), true) => {
                reporter.take_standing(replica, now_ms, *standing)?
            }
            (ToDevice::Parted, false) => {
                let event = Parted::begin(replica)?;
                self.follow_recovery(event);
            }
            (ToDevice::Rosters { entries, .. }, false)
                if reporter.meets_another_history(&replica.sync_state, &entries) =>
            {
                let event = Parted::begin_at_the_cursor(replica)?;
                self.follow_recovery(event);
            }
            (message, _) => return Ok(Heard::ForTheSession(message)),
        }
        Ok(Heard::Nothing)
    }

    /// For the modes that take every message. After an error the mode is lost, and the next connection starts afresh.
    fn pass_to_mode(&mut self, message: ToDevice) -> Result<()> {
        match std::mem::take(self.mode) {
            Mode::Enrolling(enrolling) => match enrolling.hear(self.replica, message)? {
                EnrolmentEvent::GoesOn(it) => *self.mode = Mode::Enrolling(it),
                EnrolmentEvent::NextStep(it) => self.reconnect_in(Mode::Enrolling(it)),
                EnrolmentEvent::Ended => self.reconnect_in(Mode::Live),
                EnrolmentEvent::OverBudget => {
                    *self.copy_enrolment = CopyEnrolment::Refused;
                    self.reconnect_in(Mode::Live);
                }
            },
            Mode::Recovering(parted) => {
                let event = parted.hear(self.replica, self.reporter, message)?;
                self.follow_recovery(event);
            }
            Mode::Restarted(mut log) => match log.hear(message)? {
                None => *self.mode = Mode::Restarted(log),
                Some(head) => {
                    self.reconnect_in(Mode::Live);
                    (self.unchecked).follow_if_restarted(self.replica, log, head)?;
                }
            },
            other @ (Mode::Live
            | Mode::Loading(_)
            | Mode::Resting(_)
            | Mode::Revoked
            | Mode::HandingOver) => *self.mode = other,
        }
        Ok(())
    }

    fn follow_recovery(&mut self, event: PartedEvent) {
        match event {
            PartedEvent::GoesOn(parted) => *self.mode = Mode::Recovering(parted),
            PartedEvent::NeedsRosters(parted) => {
                self.ask_for_rosters(hello::cursors_at_the_start(self.replica));
                self.greeting.await_again();
                *self.mode = Mode::Recovering(parted);
            }
            PartedEvent::Restarted(log) => self.reconnect_in(Mode::Restarted(log)),
            PartedEvent::Ended => {}
        }
    }

    fn answer_challenge(&mut self) -> Result<()> {
        let replica = &mut *self.replica;
        match &mut *self.mode {
            Mode::Enrolling(enrolling) => {
                let answer = enrolling.answer(replica.device.store(), self.greeting);
                replica.session.outgoing.push(answer);
            }
            Mode::HandingOver => {}
            Mode::Restarted(_) => self.ask_for_rosters(Cursors::default()),
            _ if replica.sync_state.rosters.expected().awaits_its_list()
                && let Some(join @ Enrolment::Join { .. }) =
                    replica.device.settings()?.enrolment =>
            {
                self.enrol(join)?
            }
            _ => {
                let cursors = hello::cursors(replica, self.greeting)?;
                self.unchecked
                    .note_hello(replica, cursors.roster.position)?;
                self.reporter
                    .note_hello(&replica.sync_state.rosters, cursors.roster.position);
                hello::say(self.replica, self.greeting, cursors);
            }
        }
        Ok(())
    }

    fn ask_for_rosters(&mut self, cursors: Cursors) {
        let mut hello = hello::sign(self.replica, self.greeting, cursors);
        hello.rosters_only = true;
        self.replica.session.outgoing.push(ToRelay::Hello(hello));
    }

    /// Returns whether the message is the answer that a revoked device awaits.
    fn hear_answer(&mut self, message: &ToDevice) -> Result<bool> {
        let is_answer = *self.awaits_an_answer && kept_keys::hear_answer(self.replica, message)?;
        *self.awaits_an_answer &= !is_answer;
        Ok(is_answer)
    }

    fn hear_bye(&mut self, reason: CloseReason) -> Result<Heard> {
        let is_expected = match &*self.mode {
            Mode::HandingOver if reason == CloseReason::UnknownStore => {
                return Err(Error::UnknownStore);
            }
            Mode::HandingOver => {
                let why = format!("the relay said {reason:?}");
                return Err(Error::RelayUnreachable(why));
            }
            _ if *self.awaits_an_answer => self.hear_answer(&ToDevice::Bye(reason))?,
            // The rest of an answer.
            _ if self.replica.sync_state.revoked => !self.replica.session.is_welcome(),
            Mode::Recovering(it) if it.is_reading() && reason == CloseReason::UnknownDevice => {
                return Err(Error::RelayRolledBack);
            }
            _ => false,
        };
        Ok(if is_expected {
            Heard::Nothing
        } else {
            Heard::Bye(reason)
        })
    }

    /// Follows a `Bye`, with the mode of the next connection or with an error.
    pub fn take_leave(&mut self, reason: CloseReason) -> Result<()> {
        let replica = &mut *self.replica;
        // A revoked device is sent away right after its greeting. If that has ended the session, as a resume does, the
        // device is about to connect again, and decides then.
        if reason == CloseReason::Revoked && replica.session.is_over() {
            return Ok(());
        }
        let is_device = self.mode.is_for_device();
        let enrolment = replica.device.settings()?.enrolment.filter(|_| is_device);
        match (reason, enrolment) {
            (CloseReason::UnknownStore, Some(it @ Enrolment::Found { .. }))
            | (CloseReason::UnknownDevice, Some(it @ Enrolment::Join { .. })) => self.enrol(it)?,
            (CloseReason::Restarted(id), _) if is_device => {
                let log = RestartedLog::look_at(replica, Some(id))?;
                self.reconnect_in(Mode::Restarted(log));
            }
            (CloseReason::UnknownDevice, None) if matches!(*self.mode, Mode::Enrolling(_)) => {
                return Err(Rejection::InviteEnded.into());
            }
            // The store has welcomed this device before, so a relay that knows the store has lost
            // that part of it.
            (CloseReason::UnknownDevice, None)
            | (CloseReason::RolledBack | CloseReason::Restarted(_), _) => {
                return Err(Error::RelayRolledBack);
            }
            (CloseReason::UnknownStore, None) if is_device => {
                let message = founding::return_founding(replica)?.ok_or(Error::UnknownStore)?;
                self.reconnect_in(Mode::Enrolling(Enrolling::sending(message)));
            }
            (CloseReason::UnknownStore | CloseReason::UnknownDevice, _) => {
                return Err(Error::UnknownStore);
            }
            (CloseReason::InviteEnded, _) if !is_device => {
                let next = Enrolling::after_code_ended(replica, self.greeting)?;
                self.reconnect_in(next.map_or(Mode::Live, Mode::Enrolling));
            }
            (CloseReason::InviteEnded, _) => return Err(Rejection::InviteEnded.into()),
            // Only the signed revocation counts. A relay's word hides no row.
            (CloseReason::Revoked, _) if replica.sync_state.revoked => {}
            (CloseReason::Revoked, _) if replica.sync_state.is_suspended(replica.identity.id()) => {
                return Err(Error::Suspended);
            }
            // It has read its revocation, and the relay no longer has what its last verdicts need.
            (CloseReason::Revoked, _) if replica.session.began_revoked() => {
                replica.transact(ending::end_revoked_id)?
            }
            (CloseReason::UpdateNeeded, _) => return Err(Error::UpdateNeeded),
            (CloseReason::NameCircles, _) => {
                let cursors = hello::cursors(replica, self.greeting)?;
                if cursors.circles.is_some() {
                    return Err(Tampering::Nonsense.into());
                }
                self.greeting.note_circles_asked(cursors.roster.position);
                replica.session.end(EndReason::CirclesAskedFor);
            }
            (CloseReason::WrongRelay, _) => {
                return Err(greeting::wrong_relay(self.greeting.relay()));
            }
            (CloseReason::Stopping, _) => {
                let why = "its operator is stopping or upgrading it";
                return Err(Error::RelayUnreachable(why.into()));
            }
            (CloseReason::Unavailable, _) => {
                let why =
                    "it is stopping, overloaded, out of disk space or out of touch with its log";
                return Err(Error::RelayUnreachable(why.into()));
            }
            (CloseReason::Revoked | CloseReason::BadMessage, _) => {
                return Err(Error::RelayUnreachable(format!(
                    "the relay said {reason:?}"
                )));
            }
        }
        Ok(())
    }

    fn enrol(&mut self, enrolment: Enrolment) -> Result<()> {
        let enrolling = Enrolling::begin(self.replica, self.greeting, enrolment)?;
        self.reconnect_in(Mode::Enrolling(enrolling));
        Ok(())
    }

    /// Ends the session, so that the next connection is made in this mode.
    pub fn reconnect_in(&mut self, mode: Mode) {
        *self.mode = mode;
        self.greeting.hand_on();
        self.replica.session.end(EndReason::NextMode);
    }
}
