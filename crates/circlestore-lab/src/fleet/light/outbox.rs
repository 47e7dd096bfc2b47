//! A light device's unsaved entries. Like a real device it seals late, and seals again under the
//! same id.

use std::collections::VecDeque;

use circlestore_protocol::{
    Audience, Body, Composer, Denial, Entry, Intent, PartSlot, Position, Rejection, Rosters, Stamp,
    Submission, Unready, UnsealedPart, Write, WriteId, WriteKind,
    limits::{IN_FLIGHT_ENTRIES, LONG_BUSY_MS, SHORT_BACKLOG},
    message::{EntryReceipt, Refusal, ToRelay},
};

use super::Light;
use crate::{
    data::Occasion,
    fleet::{
        schedule::Change,
        sending::{Sending, has_a_guard},
        site::number_of,
    },
    history::{Micros, Outcome, Refused, Sent},
};

/// The pause after a refusal that gave the device nothing new to build on.
const FRUITLESS_PAUSE: Micros = 10_000;

#[derive(Default)]
pub struct Outbox {
    items: VecDeque<Item>,
    /// How many of the first items have been sent on this connection.
    in_flight: usize,
    /// How many fewer may be, since a long `Busy`. As in the library, each that is saved gives one back.
    withheld: usize,
    last: Stamp,
    attempt: u32,
    /// Nothing is sent until the rosters have been read this far, and this time has come.
    hold: Position,
    pub paused_until: Option<Micros>,
    reservation: Reservation,
    /// Where the log ended when a guard last failed.
    guard_failed_at: Position,
    failed_write: Option<WriteId>,
    /// The relay has been told that the outbox waits for the log up to here.
    awaited_backlog: Position,
    /// Saved entries that the data cursor has yet to pass, with their places in the record.
    unread: Vec<(Position, usize)>,
}

#[derive(Default, PartialEq)]
enum Reservation {
    #[default]
    NotAsked,
    Asked,
    Ours,
    /// Another device's. The pause that follows ends as soon as no opening is needed.
    Taken,
}

struct Item {
    /// The whole stamp counts only while the item is in flight.
    stamp: Stamp,
    task: Task,
    made_at: Position,
    queued: bool,
    /// Its place in the record. An opening that the device makes by itself has none.
    sent: Option<usize>,
}

enum Task {
    Write(Sending),
    Change(Intent),
}

enum Next {
    Send(Submission),
    Open(Audience),
    Reject(Rejection),
    Wait,
}

impl Outbox {
    pub fn after(last: Stamp) -> Self {
        Self {
            last,
            ..Self::default()
        }
    }

    pub fn awaits_receipts(&self) -> bool {
        !self.items.is_empty()
    }

    /// Whether all that the app made has been saved and read back.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty() && self.unread.is_empty()
    }

    pub fn is_in_flight(&self) -> bool {
        self.in_flight > 0
    }

    /// Changes whenever a relay answers an entry.
    pub fn progress(&self) -> (u64, u32) {
        (self.last.number, self.attempt)
    }

    /// Forgets what was sent, so that all of it is built again.
    pub fn restart(&mut self) {
        self.items.retain(|item| item.sent.is_some());
        self.awaited_backlog = Position::START;
        (self.in_flight, self.attempt, self.reservation) =
            (0, self.attempt + 1, Reservation::NotAsked);
    }

    pub fn reservation(&mut self, retry_ms: u32, now: Micros) {
        self.reservation = if retry_ms == 0 {
            Reservation::Ours
        } else {
            Reservation::Taken
        };
        self.paused_until = Some(now + Micros::from(retry_ms) * 1000);
    }

    /// The device has read all that the refusal at this position was about.
    pub fn spare_reading(&mut self, position: Position) {
        if self.hold <= position {
            self.hold = Position::START;
        }
    }

    fn has_room(&self) -> bool {
        let last = self
            .in_flight
            .checked_sub(1)
            .map(|last| &self.items[last].task);
        self.in_flight < self.items.len().min(IN_FLIGHT_ENTRIES - self.withheld)
            && !matches!(last, Some(Task::Change(_)))
    }
}

impl Light {
    pub fn write(&mut self, due: Micros, occasion: Occasion) {
        let world = &self.shared.world;
        let write = world.data.write(occasion);
        let sending = world
            .sending
            .judge(&write, &world.data, &self.shared.directory.circles);
        let sent = world.sent_write(due, occasion.class, &write, &sending);
        self.queue(sent, Task::Write(sending));
    }

    pub fn change(&mut self, due: Micros, change: &Change) {
        let intent = change.intent(&self.shared.directory, self.roster.position);
        self.queue(
            self.shared.world.sent_change(due, change),
            Task::Change(intent),
        );
    }

    fn queue(&mut self, sent: Sent, task: Task) {
        let id = WriteId(rand::random());
        let item = Item {
            stamp: Stamp::first(id),
            task,
            made_at: self.roster.position,
            queued: !self.has_connected,
            sent: Some(self.record.sent.len()),
        };
        if self.has_lost_access(&item, &self.shared.rosters.borrow()) {
            self.record.refused.push(Refused {
                scopes: sent.scopes,
                error: "NotAMember".into(),
            });
            return self.finished_an_order();
        }
        self.record.sent.push(Sent {
            id: number_of(id),
            ..sent
        });
        self.outbox.items.push_back(item);
    }

    pub fn saved(&mut self, EntryReceipt { stamp, position }: EntryReceipt, now: Micros) {
        let outbox = &mut self.outbox;
        if stamp.number > outbox.last.number {
            outbox.last = stamp;
        }
        let Some(index) = outbox
            .items
            .iter()
            .position(|item| item.stamp.id == stamp.id)
        else {
            return;
        };
        let Some(item) = outbox.items.remove(index) else {
            return;
        };
        outbox.in_flight -= usize::from(index < outbox.in_flight);
        outbox.withheld = outbox.withheld.saturating_sub(1);
        if let Task::Change(_) = item.task {
            outbox.hold = outbox.hold.max(position);
        }
        if let Some(place) = item.sent {
            (
                self.record.sent[place].saved,
                self.record.sent[place].position,
            ) = (Some(now), Some(position.0));
            outbox.unread.push((position, place));
        }
    }

    pub fn read_own_entries(&mut self, now: Micros) {
        let cursor = self.data.position;
        for (_, place) in self
            .outbox
            .unread
            .extract_if(.., |(position, _)| *position <= cursor)
            .collect::<Vec<_>>()
        {
            self.record.sent[place].ended = Some((now, Outcome::Read));
            self.finished_an_order();
        }
    }

    /// A revoked device may never be sent its last membership changes. Their receipts settle them.
    pub fn finish_saved_changes(&mut self, now: Micros) {
        let is_change =
            |(_, place): &mut (Position, usize)| self.record.sent[*place].class.is_none();
        for (_, place) in self
            .outbox
            .unread
            .extract_if(.., is_change)
            .collect::<Vec<_>>()
        {
            self.record.sent[place].ended = Some((now, Outcome::Read));
            self.finished_an_order();
        }
    }

    pub fn refused(
        &mut self,
        (attempt, id): (u32, WriteId),
        refusal: Refusal,
        at: Position,
        now: Micros,
    ) {
        if attempt != self.outbox.attempt {
            return;
        }
        self.record.stale_refusals += u32::from(refusal == Denial::Stale.into());
        self.record.guard_refusals += u32::from(refusal == Denial::GuardFailed.into());
        if refusal == Denial::GuardFailed.into() {
            self.outbox.guard_failed_at = at;
            let is_first_failure = self.outbox.failed_write.replace(id) != Some(id);
            let circle = self.outbox.items.iter().find_map(|item| match &item.task {
                Task::Write(write) if item.stamp.id == id => {
                    write.when_current.last()?.audience.circle()
                }
                _ => None,
            });
            if let Some(circle) = circle.filter(|_| is_first_failure) {
                self.read_ahead(circle, at);
            }
        }
        self.outbox.restart();
        if matches!(refusal, Refusal::Busy { retry_ms } if retry_ms >= LONG_BUSY_MS) {
            self.outbox.withheld = IN_FLIGHT_ENTRIES - 1;
        }
        if !matches!(refusal, Refusal::Busy { .. }) {
            self.outbox.hold = self.outbox.hold.max(at);
        }
        self.outbox.paused_until = match refusal {
            Refusal::Busy { retry_ms } => Some(now + Micros::from(retry_ms) * 1000),
            Refusal::Denied(Denial::Stale | Denial::GuardFailed) => None,
            _ => Some(now + FRUITLESS_PAUSE),
        };
    }

    /// Seals whatever may go out now.
    pub fn flush(&mut self, now: Micros) {
        self.ask_ahead();
        self.send_what_is_due(now);
        let (outbox, folded) = (&mut self.outbox, self.data.position);
        let saved = outbox.unread.last().map(|(position, _)| *position);
        if let Some(head) = self.welcome.map(|it| {
            it.max(outbox.hold)
                .max(outbox.guard_failed_at)
                .max(saved.unwrap_or(it))
        }) && outbox.awaits_receipts()
            && !outbox.is_in_flight()
            && outbox.paused_until.is_none()
            && outbox.awaited_backlog <= folded
            && head.0.saturating_sub(folded.0) > SHORT_BACKLOG
        {
            outbox.awaited_backlog = head;
            self.outgoing.push(ToRelay::OutboxWaits);
        }
    }

    fn send_what_is_due(&mut self, now: Micros) {
        let outbox = &mut self.outbox;
        outbox.paused_until.take_if(|until| *until <= now);
        let is_paused = outbox.paused_until.is_some() && outbox.reservation != Reservation::Taken;
        let is_held = self.roster.position < outbox.hold || is_paused;
        while self.welcome.is_some() && !is_held && self.outbox.has_room() {
            let next = self.plan_next();
            match next {
                Next::Send(submission) => {
                    let opening = self.opening_behind(&submission.entry);
                    self.submit(submission);
                    if let Some((audience, opening)) = opening {
                        self.queue_opening(audience);
                        self.submit(opening);
                    }
                }
                // What is in flight may change the answer.
                _ if self.outbox.is_in_flight() => return,
                Next::Open(audience) if self.may_open(audience) => self.queue_opening(audience),
                // An opening of its own can be rejected by the shared rosters for something that
                // this device has yet to be sent, such as its revocation. The write behind it would
                // ask for another at once, for ever, so it waits for the next message.
                Next::Reject(rejection) if self.outbox.items[0].sent.is_none() => {
                    return self.reject_first(rejection, now);
                }
                Next::Reject(rejection) => self.reject_first(rejection, now),
                Next::Open(_) | Next::Wait => return,
            }
        }
    }

    fn composer<'a>(&'a self, rosters: &'a Rosters) -> Composer<'a> {
        Composer {
            identity: &self.identity,
            rosters,
            keyring: &self.keyring,
        }
    }

    /// Sends the first item that is not in flight.
    fn submit(&mut self, submission: Submission) {
        let item = &mut self.outbox.items[self.outbox.in_flight];
        item.stamp = submission.entry.stamp;
        let queued = item.queued;
        self.outbox.in_flight += 1;
        self.outbox.awaited_backlog = Position::START;
        self.outgoing.push(ToRelay::Submit {
            folded: None,
            attempt: self.outbox.attempt,
            queued,
            submission,
        });
    }

    fn opening_behind(&self, entry: &Entry) -> Option<(Audience, Submission)> {
        let (audience, rosters) = (entry.roster()?.audience, self.shared.rosters.borrow());
        // The shared rosters can be ahead of this device's keys, which a real device's never are. An
        // opening that left out the newest key would break the back chain.
        let newest = rosters.epochs(audience)?.newest()?;
        self.keyring.get(audience, newest)?;
        let new_id = || WriteId(rand::random());
        let opening = (self.composer(&rosters)).opening_behind(entry, new_id, &mut rand::rng());
        Some((audience, opening?))
    }

    /// Puts an opening just behind the items in flight.
    fn queue_opening(&mut self, audience: Audience) {
        let void = Vec::new();
        let item = Item {
            stamp: Stamp::first(WriteId(rand::random())),
            task: Task::Change(Intent::Open { audience, void }),
            made_at: self.roster.position,
            queued: false,
            sent: None,
        };
        self.outbox.items.insert(self.outbox.in_flight, item);
    }

    /// Once the device has been revoked, and has heard of all that it had saved.
    pub fn reject_all(&mut self) {
        while !self.outbox.items.is_empty() {
            self.reject_first(Rejection::AccessLost, self.now());
        }
    }

    fn reject_first(&mut self, rejection: Rejection, now: Micros) {
        if let Some(place) = self.outbox.items.pop_front().and_then(|item| item.sent) {
            self.record.sent[place].ended = Some((now, Outcome::Rejected(rejection.name().into())));
            self.finished_an_order();
        }
    }

    fn may_open(&mut self, audience: Audience) -> bool {
        let ask = self
            .composer(&self.shared.rosters.borrow())
            .ask_before_opening(audience);
        let Some(ask) = ask else { return true };
        if self.outbox.reservation == Reservation::Ours {
            self.outbox.reservation = Reservation::NotAsked;
            return true;
        }
        if self.outbox.paused_until.is_none()
            && std::mem::replace(&mut self.outbox.reservation, Reservation::Asked)
                != Reservation::Asked
        {
            self.outgoing.push(ask);
        }
        false
    }

    fn has_lost_access(&self, item: &Item, rosters: &Rosters) -> bool {
        let has_lost = |audience| {
            let access = rosters.access(self.identity.id(), audience, self.roster.position);
            access.is_none_or(|since| since.from > item.made_at)
        };
        match &item.task {
            Task::Write(write) => write.when_current.iter().any(|it| has_lost(it.audience)),
            Task::Change(_) => has_lost(Audience::Store),
        }
    }

    fn plan_next(&self) -> Next {
        let (outbox, rosters) = (&self.outbox, self.shared.rosters.borrow());
        let item = &outbox.items[outbox.in_flight];
        let previous = outbox
            .in_flight
            .checked_sub(1)
            .map_or(outbox.last, |last| outbox.items[last].stamp);
        let (stamp, is_current) = (
            previous.followed_by(item.stamp.id),
            self.data.position == self.roster.position,
        );
        match &item.task {
            _ if self.has_lost_access(item, &rosters) && is_current => {
                Next::Reject(Rejection::AccessLost)
            }
            _ if self.has_lost_access(item, &rosters) => Next::Wait,
            Task::Change(_) if outbox.is_in_flight() => Next::Wait,
            Task::Change(intent) => self.compose(stamp, intent, &rosters),
            Task::Write(write) => self
                .parts_to_send((item.stamp.id, write), is_current)
                .map_or(Next::Wait, |parts| self.seal(stamp, parts, &rosters)),
        }
    }

    /// The library's choice between the two forms of a write.
    fn parts_to_send<'w>(
        &self,
        (id, write): (WriteId, &'w Sending),
        is_current: bool,
    ) -> Option<&'w [UnsealedPart]> {
        let failed_at = self.outbox.guard_failed_at;
        let is_current = is_current && self.data.position >= failed_at;
        let is_first = !self.outbox.is_in_flight() && self.outbox.unread.is_empty();
        if !write.is_spanning() || is_current && (is_first || !has_a_guard(&write.when_current)) {
            return Some(&write.when_current);
        }
        let would_fail = self.outbox.failed_write == Some(id) && self.data.position < failed_at;
        let has_advanced =
            |it: &UnsealedPart| it.guard.is_none() || self.advanced_guard(it) >= Some(failed_at);
        (write.early.as_deref()).filter(|parts| !would_fail || parts.iter().all(has_advanced))
    }

    /// The epochs are those at the device's own cursor, so it races a removal exactly as a real
    /// device does.
    fn seal(&self, stamp: Stamp, parts: &[UnsealedPart], rosters: &Rosters) -> Next {
        let mut slots = Vec::new();
        for part in parts {
            let audience = part.audience;
            let Some(epoch) = rosters.open_epoch(audience, self.roster.position) else {
                let is_closed = rosters.open_epoch(audience, Rosters::NOW).is_none();
                return if is_closed && self.has_read_all_of(audience, rosters) {
                    Next::Open(audience)
                } else {
                    Next::Wait
                };
            };
            let Some(key) = self.keyring.get(audience, epoch) else {
                return Next::Wait;
            };
            let after = self.advanced_guard(part).unwrap_or(self.data.position);
            let mut part = part.seal(
                (self.identity.id(), stamp.id),
                circlestore_protocol::StoreFormat::NEWEST,
                epoch,
                key,
            );
            if let Some(guard) = &mut part.guard {
                guard.after = after;
                (guard.store.iter_mut()).for_each(|it| it.after = self.data.position);
            }
            slots.push(PartSlot::Shown(part));
        }
        let write = Write {
            kind: WriteKind::Changes,
            write_sequence: stamp.number,
            format: circlestore_protocol::StoreFormat::NEWEST,
            in_store: parts[0].audience == Audience::Store,
            slots,
        };
        let entry = Entry::sign(self.shared.store, &self.identity, stamp, Body::Write(write));
        Next::Send(Submission {
            entry,
            wraps: Vec::new(),
        })
    }

    fn compose(&self, stamp: Stamp, intent: &Intent, rosters: &Rosters) -> Next {
        match intent {
            Intent::Open { audience, .. } if !self.has_read_all_of(*audience, rosters) => {
                return Next::Reject(Rejection::Superseded);
            }
            Intent::Add { circle, .. } if !self.has_read_all_of((*circle).into(), rosters) => {
                return Next::Wait;
            }
            _ => {}
        }
        match self
            .composer(rosters)
            .change(stamp, intent, &mut rand::rng())
        {
            Ok(submission) => Next::Send(submission),
            Err(Unready::Denied(Denial::Rejected(rejection))) => Next::Reject(rejection),
            // As in the library. Nobody else may have a reason to open it.
            Err(Unready::NeedsEpoch(audience))
                if !matches!(intent, Intent::Open { .. })
                    && self.has_read_all_of(audience, rosters) =>
            {
                Next::Open(audience)
            }
            Err(_) => Next::Wait,
        }
    }

    /// A change is built on the shared rosters, so it waits until this device has been sent as
    /// much.
    fn has_read_all_of(&self, audience: Audience, rosters: &Rosters) -> bool {
        rosters
            .chain(audience)
            .is_some_and(|chain| chain.last() <= self.roster.position)
    }
}
