//! The entries that are on their way to the log. Each names the one before, so one refusal stops
//! all behind it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use circlestore_protocol::{
    Denial, Position, Rejection, Stamp, WriteId, limits,
    message::{Budget, EntryReceipt, Refusal, ToRelay},
};

use crate::sync::connection::outgoing::Outgoing;

/// How long a relay may leave an entry unanswered, beside the time that it takes to send.
const PATIENCE_MS: u64 = 10_000;
const SLOWEST_BYTES_A_MS: u64 = 8;
/// The longest that a relay can make a device wait.
const LONGEST_PAUSE_MS: u64 = 30_000;
/// How often a device whose user is over a daily budget tries again. The day may end, or the
/// operator raise the budget.
const OVER_BUDGET_RETRY_MS: u64 = 10_000;
/// The same for a revocation. Each try wraps the store's next key for every device.
const REVOCATION_RETRY_MS: u64 = 60_000;
const OVER_BUDGET_PAUSE_MS: u64 = 20;
/// While a restored relay takes nothing new, the pause doubles from this to about ten seconds.
const RESTORED_RETRY_MS: u64 = 40;
/// So many openings, stale entries, failed guards and refused turns, with no item saved between them, are
/// somebody's doing.
const DELAYS_OF_A_STALL: u32 = 16;
/// How often the pause doubles while refusals come with nothing new to read.
const MOST_DOUBLINGS: u32 = 8;
/// How many entries may be in flight just after a guard has failed. All those behind a failed guard are
/// refused too, and count against the user's rate. A full pipeline of them would use it up for half a second,
/// in which the next guard goes stale.
const FLIGHTS_AFTER_A_FAILED_GUARD: usize = 32;

struct Flight {
    stamp: Stamp,
    bytes: usize,
    kind: FlightKind,
}

/// What kind of entry is in flight.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::sync) enum FlightKind {
    Write,
    RosterChange,
    /// A pin, a manifest or a vouch, which no app is waiting for.
    CheckpointStep,
}

/// The right to open the store's closed epoch, which costs too much for every writer to try at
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
pub(in crate::sync) struct Pipeline {
    attempt: u32,
    /// The outbox has been sent up to this item.
    sent_seq: i64,
    /// The first of the items, up to that one, that have all gone out withdrawn.
    withdrawn_from: Option<i64>,
    reservation: Reservation,
    /// A reset that the relay refused, and the position up to which it must spare epochs.
    refused_reset: Option<(WriteId, Position)>,
    /// The changes that the relay has refused for want of a second admin's consent.
    refused_alone: BTreeSet<WriteId>,
    /// Where the log ended when a guard last failed.
    guard_failed_at: Position,
    /// The migration for which a write was last refused.
    unread_migration: Position,
    /// How many fewer entries may be in flight since then. Each one that is saved gives one back.
    withheld_flights: usize,
    /// Whether this connection has saved an entry.
    has_saved: bool,
    /// How often the epochs have held it up since an outbox item was last saved.
    delays: u32,
    /// How many guards have failed in that time.
    failed_guards: u32,
    flights: VecDeque<Flight>,
    bytes: usize,
    /// The roster cursor when the oldest flight was built.
    built_at: Position,
    waiting_since: Option<u64>,
    /// Nothing is sent until the device has read this far, and this time has come.
    hold: (Position, u64),
    fruitless: u32,
    /// The entry that was refused for a daily budget, and when to try again. Until then only
    /// removals go out, and the writes that may pass it.
    over_budget: Option<(WriteId, u64)>,
    /// Asks for keys have a budget of their own, which holds up nothing else.
    no_asks_until: Option<u64>,
    /// So have the revocations of a user who is no admin.
    no_revocations_until: Option<u64>,
    /// The entries that a restored relay has held back, with no other answer since.
    gated: BTreeSet<WriteId>,
    /// Own entries known to be in the log, by number, while an earlier one is not yet known.
    ahead: BTreeMap<u64, Stamp>,
    /// The ids of the own entries heard of before `Welcome`.
    listed: BTreeSet<WriteId>,
    /// Where the latest of them is.
    latest_listed: Position,
    listing_ended: bool,
    /// An own entry that the device has not heard of may lie before its data cursor.
    lacks_receipts: bool,
}

impl Pipeline {
    /// The delays carry over, since whoever causes them can also make the device connect again.
    pub fn for_next_session(&self) -> Self {
        Self {
            delays: self.delays,
            failed_guards: self.failed_guards,
            lacks_receipts: self.lacks_receipts,
            ..Self::default()
        }
    }

    /// How often it has started again. A refusal names the attempt that it is for.
    pub fn attempt(&self) -> u32 {
        self.attempt
    }

    pub fn sent_seq(&self) -> i64 {
        self.sent_seq
    }

    /// Until the device has folded this far, a guard that it makes may fail as the last one did.
    pub fn guard_failed_at(&self) -> Position {
        self.guard_failed_at
    }

    /// Until the device has folded this far, the relay takes none of its writes.
    pub fn unread_migration(&self) -> Position {
        self.unread_migration
    }

    pub fn has_saved(&self) -> bool {
        self.has_saved
    }

    /// An item that goes out while a budget holds others back has passed them, and they are still to be sent.
    pub fn note_item_sent(&mut self, seq: i64, is_withdrawn: bool) {
        let is_in_turn = self.over_budget.is_none();
        if is_in_turn {
            self.sent_seq = seq;
        }
        self.withdrawn_from =
            (is_in_turn && is_withdrawn).then(|| self.withdrawn_from.unwrap_or(seq));
    }

    /// Whether this item, and each that has been sent since, has gone out withdrawn.
    pub fn has_withdrawn_from(&self, seq: i64) -> bool {
        self.withdrawn_from.is_some_and(|first| first <= seq)
    }

    /// How many entries are in flight.
    pub fn flights(&self) -> usize {
        self.flights.len()
    }

    pub fn note_item_saved(&mut self) {
        self.delays = 0;
        self.failed_guards = 0;
    }

    pub fn count_delay(&mut self) {
        self.delays = self.delays.saturating_add(1);
    }

    pub fn note_refused_reset(&mut self, reset: WriteId, must_spare: Position) {
        self.refused_reset = Some((reset, must_spare));
    }

    /// Whether this device may open the store's epoch now. If not, it asks for that when it may.
    pub fn take_reservation(&mut self, now_ms: u64, outgoing: &mut Outgoing) -> bool {
        match self.reservation {
            Reservation::Ours => {
                self.reservation = Reservation::NotAsked;
                return true;
            }
            Reservation::Asked => {}
            Reservation::AskAgainAt(at) if now_ms < at => outgoing.wake_by(at),
            Reservation::NotAsked | Reservation::AskAgainAt(_) => {
                self.reservation = Reservation::Asked;
                outgoing.push(ToRelay::AskReservation);
            }
        }
        false
    }

    pub fn is_empty(&self) -> bool {
        self.flights.is_empty()
    }

    pub fn is_busy(&self, counts_checkpoint_steps: bool) -> bool {
        let counts = |it: &Flight| counts_checkpoint_steps || it.kind != FlightKind::CheckpointStep;
        self.flights.iter().any(counts) || self.hold != Default::default()
    }

    /// Whether something may be sent now. What follows a roster change is built on it, and so waits
    /// until it is read.
    pub fn is_open(&mut self, now_ms: u64, cursor: Position) -> bool {
        if cursor >= self.hold.0 && now_ms >= self.hold.1 {
            self.hold = Default::default();
        }
        self.over_budget.take_if(|(_, until)| *until <= now_ms);
        self.no_asks_until.take_if(|until| *until <= now_ms);
        self.no_revocations_until.take_if(|until| *until <= now_ms);
        let changing = self
            .flights
            .back()
            .is_some_and(|flight| flight.kind == FlightKind::RosterChange);
        self.hold == Default::default() && !changing && self.ahead.is_empty() && self.room().0 > 0
    }

    /// Nothing is sent until the rosters have been read this far.
    pub fn held_until(&self) -> Position {
        self.hold.0
    }

    /// Whether epochs keep ending, or guards keep failing, before anything can be saved.
    pub fn is_stalled(&self) -> bool {
        self.delays.saturating_add(self.failed_guards) >= DELAYS_OF_A_STALL
    }

    /// Whether that holds up even a write that has no guard.
    pub fn is_stalled_without_guards(&self) -> bool {
        self.delays >= DELAYS_OF_A_STALL
    }

    /// Whether entries keep being refused, although the device had read all that the relay judged by.
    pub fn is_refused_in_vain(&self) -> bool {
        self.fruitless == MOST_DOUBLINGS
    }

    /// Lets a waiting removal go ahead of its turn, as in a stall.
    pub fn let_removals_pass(&mut self) {
        self.delays = self.delays.max(DELAYS_OF_A_STALL);
    }

    /// The entry that a relay has lately refused because the user is over a daily budget.
    pub fn over_budget(&self) -> Option<WriteId> {
        self.over_budget.map(|(id, _)| id)
    }

    /// Whether a restored relay takes nothing new from this device for now.
    pub fn is_gated(&self) -> bool {
        !self.gated.is_empty()
    }

    /// Whether this entry is one that it has held back.
    pub fn is_held_at_gate(&self, id: WriteId) -> bool {
        self.gated.contains(&id)
    }

    /// Ends the pause after such a refusal, since someone wants to know whether it still holds.
    pub fn try_gate_again(&mut self) {
        if !std::mem::take(&mut self.gated).is_empty() {
            (self.hold.1, self.fruitless) = (0, 0);
        }
    }

    /// When asks for keys may go out again, if they may not now.
    pub fn no_asks_until(&self) -> Option<u64> {
        self.no_asks_until
    }

    /// When revocations may go out again, if they may not now.
    pub fn no_revocations_until(&self) -> Option<u64> {
        self.no_revocations_until
    }

    /// Makes the outbox wait with a revocation of its own that has just been refused. One that the
    /// device made unasked holds up nothing.
    pub fn wait_with_revocation(&mut self, id: WriteId) {
        self.over_budget = self.no_revocations_until.map(|until| (id, until));
    }

    /// When a pause ends.
    pub fn paused_until(&self, now_ms: u64) -> Option<u64> {
        let ends = [Some(self.hold.1), self.over_budget.map(|(_, until)| until)];
        ends.into_iter()
            .flatten()
            .filter(|until| *until > now_ms)
            .min()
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

    /// Whether the relay has said that a change needs a second admin's consent.
    pub fn lacks_consent(&self, change: WriteId) -> bool {
        self.refused_alone.contains(&change)
    }

    /// A reset may give up only the epochs that began after this.
    pub fn must_spare(&self, reset: WriteId) -> Position {
        self.refused_reset
            .filter(|(id, _)| *id == reset)
            .map_or(Position::START, |(_, through)| through)
    }

    pub fn next_stamp(&self, last: Stamp, id: WriteId) -> Stamp {
        self.flights
            .back()
            .map_or(last, |flight| flight.stamp)
            .followed_by(id)
    }

    pub fn sent(&mut self, stamp: Stamp, bytes: usize, kind: FlightKind, cursor: Position) {
        if self.flights.is_empty() {
            self.built_at = cursor;
        }
        self.bytes += bytes;
        self.flights.push_back(Flight { stamp, bytes, kind });
        self.reservation = Reservation::NotAsked;
    }

    /// Moves `last` on, but never past an entry that the device has not heard of. Roster changes
    /// are read ahead of writes, and a write that was passed over would look unsent, and be saved
    /// twice.
    pub fn saved(&mut self, EntryReceipt { stamp, position }: EntryReceipt, last: &mut Stamp) {
        if !self.listing_ended {
            self.listed.insert(stamp.id);
            self.latest_listed = self.latest_listed.max(position);
        }
        // An earlier try, from an old connection, may get in after the refusal.
        self.over_budget.take_if(|(id, _)| *id == stamp.id);
        if stamp.number > last.number {
            self.ahead.insert(stamp.number, stamp);
        }
        // After a restart, a roster change may skip numbers.
        let follows = |last: Stamp, next: &Stamp| {
            next.number == last.number.saturating_add(1) || next.previous == last.id
        };
        while let Some(next) = self
            .ahead
            .first_entry()
            .filter(|it| follows(*last, it.get()))
        {
            *last = next.remove();
        }
        if let Some(flight) = self.flights.pop_front_if(|flight| flight.stamp == stamp) {
            self.bytes -= flight.bytes;
            self.withheld_flights = self.withheld_flights.saturating_sub(1);
            (self.waiting_since, self.fruitless, self.has_saved) = (None, 0, true);
            self.gated.clear();
            if flight.kind == FlightKind::RosterChange {
                self.hold.0 = self.hold.0.max(position);
            }
        } else if self
            .flights
            .front()
            .is_some_and(|flight| flight.stamp.number <= last.number)
        {
            // Another variant, from an old connection or another copy of this device, has taken the
            // place.
            self.restart();
            self.hold.0 = self.hold.0.max(position);
        }
    }

    /// If the relay no longer has the receipts of some own entries, `last` moves past them, and this
    /// returns how many they are, and the ids of the entries that follow the last of them.
    pub fn close_gap_in_receipts(&mut self, last: &mut Stamp) -> Option<(u64, BTreeSet<WriteId>)> {
        let ahead = std::mem::take(&mut self.ahead);
        let before = std::mem::replace(last, *ahead.values().next_back()?);
        let forgotten = (last.number).saturating_sub(before.number + ahead.len() as u64);
        // Audiences are trimmed at different times, so some receipts may be left between those that are gone.
        let numbers = (0..=last.number).rev();
        let following = numbers.map_while(|number| Some(ahead.get(&number)?.id));
        Some((forgotten, following.collect()))
    }

    pub fn was_listed(&self, id: WriteId) -> bool {
        self.listed.contains(&id)
    }

    /// The position of the latest own entry that was heard of before `Welcome`.
    pub fn latest_listed(&self) -> Position {
        self.latest_listed
    }

    pub fn has_ended_listing(&self) -> bool {
        self.listing_ended
    }

    /// Makes greetings ask for all receipts, until one has brought them.
    pub fn note_lack_of_receipts(&mut self) {
        self.lacks_receipts = true;
    }

    pub fn lacks_receipts(&self) -> bool {
        self.lacks_receipts
    }

    pub fn end_listing(&mut self) {
        self.lacks_receipts = false;
        (self.listed, self.listing_ended) = (BTreeSet::new(), true);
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
        if attempt != self.attempt {
            return false;
        }
        if refusal == Denial::Stale.into() {
            self.count_delay();
        }
        if let Refusal::UnreadMigration(position) = refusal {
            self.unread_migration = position.min(at);
        }
        if refusal == Denial::GuardFailed.into() {
            self.failed_guards = self.failed_guards.saturating_add(1);
            self.guard_failed_at = at;
            self.withheld_flights = limits::IN_FLIGHT_ENTRIES - FLIGHTS_AFTER_A_FAILED_GUARD;
        }
        match refusal {
            Refusal::Restored => drop(self.gated.insert(id)),
            _ => self.gated.clear(),
        }
        let pause = match refusal {
            Refusal::Restored => {
                // The wait may be long, and each try would send the whole pipeline again.
                self.withheld_flights = limits::IN_FLIGHT_ENTRIES - 1;
                self.fruitless = (self.fruitless + 1).min(MOST_DOUBLINGS);
                RESTORED_RETRY_MS << self.fruitless
            }
            Refusal::Busy { retry_ms } => u64::from(retry_ms).clamp(1, LONGEST_PAUSE_MS),
            Refusal::OverBudget(budget) => {
                let until = now_ms + OVER_BUDGET_RETRY_MS;
                match budget {
                    Budget::ClosingWraps => {
                        self.no_revocations_until = Some(now_ms + REVOCATION_RETRY_MS)
                    }
                    Budget::AskBytes => self.no_asks_until = Some(until),
                    Budget::RosterBytes | Budget::Wraps | Budget::WriteBytes => {
                        self.over_budget = Some((id, until))
                    }
                }
                // Not no pause at all, since a dishonest relay could refuse the removals too.
                OVER_BUDGET_PAUSE_MS
            }
            _ if at > self.built_at => 0,
            // There is nothing new to build on, so trying again at once would spin.
            _ => {
                self.fruitless = (self.fruitless + 1).min(MOST_DOUBLINGS);
                5 << self.fruitless
            }
        };
        if refusal == Refusal::Denied(Rejection::NeedsConsent.into()) {
            self.refused_alone.insert(id);
        }
        self.restart();
        // A relay that is only busy has judged nothing that the device would have to read first.
        if !matches!(refusal, Refusal::Busy { .. }) {
            self.hold.0 = self.hold.0.max(at);
        }
        self.hold.1 = now_ms + pause;
        true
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
        self.withdrawn_from = None;
        (self.bytes, self.sent_seq, self.waiting_since) = (0, 0, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_entries_follow_a_failed_guard_until_some_have_been_saved() {
        let (mut pipeline, mut last) = (Pipeline::default(), Stamp::default());
        let (id, position) = (WriteId([1; 8]), Position(1));
        pipeline.refused(0, 0, id, Denial::GuardFailed.into(), position);
        for saved in 0..limits::IN_FLIGHT_ENTRIES {
            let room = (FLIGHTS_AFTER_A_FAILED_GUARD + saved).min(limits::IN_FLIGHT_ENTRIES);
            assert_eq!(pipeline.room().0, room);
            let stamp = pipeline.next_stamp(last, id);
            pipeline.sent(stamp, 1, FlightKind::Write, position);
            pipeline.saved(EntryReceipt { stamp, position }, &mut last);
        }
    }
}
