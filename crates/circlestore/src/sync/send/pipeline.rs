//! The entries that are on their way to the log. Each names the one before, so one refusal stops
//! all behind it.

use std::collections::{BTreeMap, VecDeque};

use circlestore_protocol::{
    Denial, Position, Rejection, SchemaStanding, Stamp, WriteId, limits,
    message::{EntryReceipt, Refusal, ToRelay},
};

use super::{
    pauses::{LONGEST_PAUSE_MS, Pauses, ServedItem},
    plan::{order::SentWrites, planner::Situation},
    reading_ahead::ReadingAhead,
    runs::RUN_BYTES,
};
use crate::sync::session::outgoing::Outgoing;

/// How long a relay may leave an entry unanswered, beside the time that it takes to send.
const PATIENCE_MS: u64 = 10_000;
const SLOWEST_BYTES_A_MS: u64 = 8;
/// About what an entry takes beside its sealed parts.
const ENTRY_OVERHEAD_BYTES: usize = 128;
/// So many openings, stale entries and refused turns, with no item saved between them, are somebody's doing.
const DELAYS_OF_A_STALL: u32 = 16;
/// How many entries may be in flight just after a guard has failed. All those behind a failed guard are
/// refused too, and count against the user's rate. A full pipeline of them would use it up for half a second,
/// in which the next guard goes stale.
const FLIGHTS_AFTER_A_FAILED_GUARD: usize = 32;

pub(super) struct Flight {
    pub stamp: Stamp,
    pub bytes: usize,
    pub kind: FlightKind,
    pub served: Option<ServedItem>,
}

/// What kind of entry is in flight.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum FlightKind {
    Write,
    RosterChange,
    /// A pin, a manifest or a vouch, which no app is waiting for.
    CheckpointStep,
}

/// The right to open a large audience's closed epoch, which costs too much for every writer to try at
/// once.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Reservation {
    #[default]
    NotAsked,
    Asked,
    Ours,
    AskAgainAt(u64),
}

#[derive(Default)]
pub(super) struct Pipeline {
    pub pauses: Pauses,

    pub ahead: ReadingAhead,
    attempt: u32,
    flights: VecDeque<Flight>,
    bytes: usize,
    sent_writes: SentWrites,
    /// An entry is known to be in the log while an earlier one is not, so nobody knows what the next must follow.
    awaits_receipts: bool,
    /// The roster cursor when the oldest flight was built.
    built_at: Position,
    waiting_since: Option<u64>,
    reservation: Reservation,
    /// A reset that the relay refused, and the position up to which it must spare epochs.
    refused_reset: Option<(WriteId, Position)>,
    /// The changes that the relay has refused for a circle's sake, and why.
    objections: BTreeMap<WriteId, Rejection>,
    /// The migration for which a write was last refused.
    unread_migration: Position,
    /// How many fewer entries may be in flight since then. Each one that is saved gives one back.
    withheld_flights: usize,
    /// Whether this connection has saved an entry, or got further with one.
    has_saved: bool,
    /// How often the epochs have held it up since an outbox item was last saved.
    delays: u32,
    /// Where the log ended at the latest refusal.
    refused_at: Position,
    /// The same, if that was for a roster change which the device had not read.
    stale_at: Position,
    /// The relay has been told that the outbox waits for the log up to here.
    awaited_backlog: Position,
}

impl Pipeline {
    /// The delays carry over, since whoever causes them can also make the device connect again.
    pub fn for_next_session(&self) -> Self {
        Self {
            delays: self.delays,

            ..Self::default()
        }
    }

    /// What the planner needs to know.
    pub fn situation(&self, standing: SchemaStanding) -> Situation<'_> {
        Situation {
            flights: self.flights.len(),
            room: if self.is_open() { self.room() } else { (0, 0) },
            sent: self.sent_writes,
            pauses: &self.pauses,
            ahead: &self.ahead,
            unread_migration: self.unread_migration,
            refused_reset: self.refused_reset,
            standing,
        }
    }

    /// How often it has started again. A refusal names the attempt that it is for.
    pub fn attempt(&self) -> u32 {
        self.attempt
    }

    pub fn has_saved(&self) -> bool {
        self.has_saved
    }

    pub fn note_write_sent(&mut self, seq: i64, is_withdrawn: bool) {
        self.sent_writes.note(seq, is_withdrawn);
    }

    pub fn note_upload_progress(&mut self) {
        (self.waiting_since, self.has_saved) = (None, true);
    }

    pub fn note_item_saved(&mut self) {
        self.delays = 0;
    }

    pub fn count_delay(&mut self) {
        self.delays = self.delays.saturating_add(1);
    }

    /// Whether this device may open a large audience's epoch now. If not, it asks for that when it may.
    pub fn take_reservation(&mut self, now_ms: u64, ask: ToRelay, outgoing: &mut Outgoing) -> bool {
        match self.reservation {
            Reservation::Ours => {
                self.reservation = Reservation::NotAsked;
                return true;
            }
            Reservation::Asked => {}
            Reservation::AskAgainAt(at) if now_ms < at => outgoing.wake_by(at),
            Reservation::NotAsked | Reservation::AskAgainAt(_) => {
                self.reservation = Reservation::Asked;
                outgoing.push(ask);
            }
        }
        false
    }

    pub fn reservation(&mut self, now_ms: u64, retry_ms: u32) {
        let again_at = now_ms + u64::from(retry_ms).min(LONGEST_PAUSE_MS);
        if self.reservation == Reservation::Asked {
            self.delays = self.delays.saturating_add((retry_ms > 0).into());
            self.reservation = if retry_ms == 0 {
                Reservation::Ours
            } else {
                Reservation::AskAgainAt(again_at)
            };
        }
    }

    /// For an outbox with unsent items, on a device that has folded so far of a log that goes on to `head`. Returns true
    /// if it has only now come to wait for a long backlog.
    pub fn starts_to_await_backlog(
        &mut self,
        now_ms: u64,
        folded: Position,
        head: Position,
    ) -> bool {
        let head = head.max(self.refused_at);
        let starts = self.is_empty()
            && self.pauses.next_end(now_ms).is_none()
            && self.awaited_backlog <= folded
            && head.0.saturating_sub(folded.0) > limits::SHORT_BACKLOG;
        if starts {
            self.awaited_backlog = head;
        }
        starts
    }

    pub fn is_stale_far_beyond(&self, delivered: Position) -> bool {
        self.stale_at.0.saturating_sub(delivered.0) > limits::LONG_BACKLOG && !self.is_stalled()
    }

    pub fn is_empty(&self) -> bool {
        self.flights.is_empty()
    }

    pub fn is_busy(&self, counts_checkpoint_steps: bool) -> bool {
        let counts = |it: &Flight| counts_checkpoint_steps || it.kind != FlightKind::CheckpointStep;
        self.flights.iter().any(counts) || self.pauses.holds_ordinary()
    }

    /// Whether an urgent item may be sent now. What follows a roster change is built on it, and so waits
    /// until it is read.
    pub fn is_open_to_urgent(&self) -> bool {
        let is_changing =
            (self.flights.back()).is_some_and(|it| it.kind == FlightKind::RosterChange);
        !self.pauses.holds_all() && !is_changing && !self.awaits_receipts
    }

    /// Whether anything else may.
    pub fn is_open(&self) -> bool {
        self.is_open_to_urgent() && !self.pauses.holds_ordinary() && self.room().0 > 0
    }

    /// Whether the [run](super::runs) that is being sent must end.
    pub fn has_a_full_run(&self) -> bool {
        !self.is_open_to_urgent() && self.bytes >= RUN_BYTES
    }

    /// Whether no write can be got into the log: epochs keep ending, or entries are refused for no cause that
    /// the device can read.
    pub fn is_stalled(&self) -> bool {
        self.delays >= DELAYS_OF_A_STALL || self.pauses.is_refused_in_vain()
    }

    /// About how much the writes in flight take to send.
    pub fn bytes_of_writes(&self) -> usize {
        let writes = (self.flights.iter()).filter(|it| it.kind == FlightKind::Write);
        writes.map(|it| it.bytes + ENTRY_OVERHEAD_BYTES).sum()
    }

    /// How many more entries and bytes may be sent.
    pub fn room(&self) -> (usize, usize) {
        let bytes = limits::IN_FLIGHT_BYTES.saturating_sub(self.bytes);
        (
            if bytes == 0 {
                0
            } else {
                limits::IN_FLIGHT_ENTRIES.saturating_sub(self.flights.len() + self.withheld_flights)
            },
            bytes,
        )
    }

    /// Whether the relay has said that a change needs a second admin's consent, or would erase a circle.
    pub fn objection_to(&self, change: WriteId) -> Option<Rejection> {
        self.objections.get(&change).copied()
    }

    pub fn next_stamp(&self, last: Stamp, id: WriteId) -> Stamp {
        self.flights
            .back()
            .map_or(last, |flight| flight.stamp)
            .followed_by(id)
    }

    /// `cursor` is the roster cursor that the entry was built at.
    pub fn sent(&mut self, flight: Flight, cursor: Position) {
        if self.flights.is_empty() {
            self.built_at = cursor;
        }
        self.bytes += flight.bytes;
        self.flights.push_back(flight);
        (self.awaited_backlog, self.stale_at) = Default::default();
        self.reservation = Reservation::NotAsked;
    }

    /// The greeting has ended, and with it any gap among the receipts.
    pub fn note_receipts_listed(&mut self) {
        self.awaits_receipts = false;
    }

    /// Notes that an entry of this device's is in the log. All up to `last` are known, and with `has_gap` a later one too.
    pub fn saved(&mut self, receipt: EntryReceipt, last: Stamp, has_gap: bool) {
        let EntryReceipt { stamp, position } = receipt;
        self.awaits_receipts = has_gap;
        // An earlier try, from an old connection, may get in after a refusal.
        self.pauses.forget(stamp.id);
        if let Some(flight) = self.flights.pop_front_if(|flight| flight.stamp == stamp) {
            self.bytes -= flight.bytes;
            self.withheld_flights = self.withheld_flights.saturating_sub(1);
            (self.waiting_since, self.has_saved) = (None, true);
            self.pauses.note_progress();
            if flight.kind == FlightKind::RosterChange {
                self.pauses.read_first(position);
            }
        } else if (self.flights.front()).is_some_and(|it| it.stamp.number <= last.number) {
            // Another variant, from an old connection or another copy of this device, has taken the
            // place.
            self.restart();
            self.pauses.read_first(position);
        }
    }

    /// Starts again once the device has read what the relay judged by. Returns false for a refusal
    /// already dealt with.
    pub fn refused(
        &mut self,
        now_ms: u64,
        attempt: u32,
        id: WriteId,
        refusal: Refusal,
        at: Position,
    ) -> bool {
        if let Refusal::Trimmed(through) = refusal {
            self.refused_reset = Some((id, through));
        }
        if attempt != self.attempt {
            return false;
        }
        self.refused_at = at;
        match refusal {
            Refusal::Denied(Denial::Stale) => {
                self.count_delay();
                if at > self.built_at {
                    self.stale_at = at;
                }
            }
            Refusal::Denied(Denial::GuardFailed) => {
                self.ahead.note_failure(id, at);
                self.withheld_flights = limits::IN_FLIGHT_ENTRIES - FLIGHTS_AFTER_A_FAILED_GUARD;
            }
            Refusal::Denied(Denial::Rejected(
                why @ (Rejection::NeedsConsent | Rejection::WouldDestroy | Rejection::Superseded),
            )) => {
                self.objections.insert(id, why);
            }
            Refusal::UnreadMigration(position) => self.unread_migration = position.min(at),
            // The wait may be long, and each try would send the whole pipeline again.
            Refusal::Restored | Refusal::StoreSuspended | Refusal::StoreFull => {
                self.withheld_flights = limits::IN_FLIGHT_ENTRIES - 1
            }
            Refusal::Busy { retry_ms } if retry_ms >= limits::LONG_BUSY_MS => {
                self.withheld_flights = limits::IN_FLIGHT_ENTRIES - 1
            }
            _ => {}
        }
        // A refusal that names no entry in flight counts for the newest, so that no lane goes on at once.
        let refused = self.flights.iter().find(|it| it.stamp.id == id);
        let served = refused.or(self.flights.back()).and_then(|it| it.served);
        (self.pauses).refused(now_ms, served, refusal, (at, at > self.built_at));
        self.restart();
        true
    }

    /// When the relay will have been silent about the oldest flight for too long. The clock runs
    /// only while the device is `current`, since until then answers queue behind blocks.
    pub fn deadline(&mut self, now_ms: u64, current: bool) -> Option<u64> {
        self.waiting_since =
            (current && !self.is_empty()).then(|| self.waiting_since.unwrap_or(now_ms));
        self.waiting_since
            .map(|since| since + PATIENCE_MS + self.bytes as u64 / SLOWEST_BYTES_A_MS)
    }

    fn restart(&mut self) {
        self.attempt = self.attempt.wrapping_add(1);
        self.flights.clear();
        self.sent_writes = SentWrites::default();
        (self.bytes, self.waiting_since) = (0, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_entry_is_tried_after_a_long_wait_for_a_busy_relay() {
        let room_after = |retry_ms| {
            let (mut pipeline, busy) = (Pipeline::default(), Refusal::Busy { retry_ms });
            pipeline.refused(0, 0, WriteId([1; 8]), busy, Position(1));
            pipeline.room().0
        };
        assert_eq!([250, 8_000].map(room_after), [limits::IN_FLIGHT_ENTRIES, 1]);
    }

    #[test]
    fn few_entries_follow_a_failed_guard_until_some_have_been_saved() {
        let (mut pipeline, mut last) = (Pipeline::default(), Stamp::default());
        let (id, position) = (WriteId([1; 8]), Position(1));
        pipeline.refused(0, 0, id, Denial::GuardFailed.into(), position);
        for saved in 0..limits::IN_FLIGHT_ENTRIES {
            let room = (FLIGHTS_AFTER_A_FAILED_GUARD + saved).min(limits::IN_FLIGHT_ENTRIES);
            assert_eq!(pipeline.room().0, room);
            let stamp = pipeline.next_stamp(last, id);
            let flight = Flight {
                stamp,
                bytes: 1,
                kind: FlightKind::Write,
                served: None,
            };
            pipeline.sent(flight, position);
            pipeline.saved(EntryReceipt { stamp, position }, stamp, false);
            last = stamp;
        }
    }
}
