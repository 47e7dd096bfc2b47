//! Turns for devices whose guards fail, so that a busy circle cannot starve a spanning write.
//!
//! One failure earns a reservation. That holds up only the writes that would have made the next try
//! fail as well.
//!
//! A reservation ends with its holder's next write, or when its time is up. The circles then rest
//! for as long as it took, and the holder for three times that, so no set of devices can close a
//! circle for more than half of the time, and no single one for more than a quarter. Roster changes
//! never come here.

use std::{collections::BTreeMap, time::Duration};

use circlestore_protocol::{CircleId, DeviceId, Tag};

/// What a reservation holds up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reserved {
    /// Every write to a circle.
    Circle(CircleId),
    /// The writes that delete from a table in the store.
    Deletes(Tag),
}

/// A first turn. It doubles with each that lapses, for devices on slow links.
const SHORTEST: Duration = Duration::from_millis(250);
/// It goes beyond this only for a device whose tries come further apart, and only as far as that needs.
const LONG: Duration = Duration::from_secs(2);
/// A device gives a connection up if an answer takes 10 s, so this covers any link that works at all.
const LONGEST: Duration = Duration::from_secs(16);
/// A reservation is usually over by the time that a refusal arrives. So those who wait ask again
/// after half of its age, within these.
const SOONEST_RETRY: Duration = Duration::from_millis(1);
const LATEST_RETRY: Duration = Duration::from_millis(25);
/// A device that has not tried for this long, or for twice its usual pause, keeps nobody behind it waiting.
const PATIENCE: Duration = Duration::from_secs(3);
/// Beyond this many, a device has to wait for a place in the queue.
const MOST_WAITING: usize = 1024;

#[derive(Debug)]
struct Contender {
    device: DeviceId,
    reserved: Vec<Reserved>,
    next_length: Duration,
    tried: Duration,
    /// The time between its last two tries.
    pause: Duration,
}

impl Contender {
    fn note_try(&mut self, now: Duration) {
        self.pause = now.saturating_sub(self.tried);
        self.tried = now;
    }

    fn is_expected(&self, now: Duration) -> bool {
        now < self.tried + PATIENCE.max(self.pause * 2)
    }
}

#[derive(Debug, Clone, Copy)]
struct GuardReservation {
    principal: DeviceId,
    from: Duration,
    until: Duration,
}

impl GuardReservation {
    fn rested(&self, times: u32) -> Duration {
        self.until + (self.until - self.from) * times
    }
}

#[derive(Debug, Default)]
pub(super) struct GuardReservations {
    /// Whoever has waited longest is first.
    queue: Vec<Contender>,
    /// The latest turn on each thing, and of each device, until it has rested.
    reserved: BTreeMap<Reserved, GuardReservation>,
    devices: BTreeMap<DeviceId, GuardReservation>,
}

impl GuardReservations {
    /// How long a device's write that does these things must wait for another device's turn.
    pub fn wait(
        &mut self,
        device: DeviceId,
        reserved: impl Iterator<Item = Reserved>,
        now: Duration,
    ) -> Option<Duration> {
        let reservations = reserved.filter_map(|it| self.reserved.get(&it));
        let reservations = reservations
            .filter(|reservation| reservation.principal != device && now < reservation.until);
        let GuardReservation { from, until, .. } =
            *reservations.max_by_key(|reservation| reservation.until)?;
        if let Some(place) = self.place_of(device) {
            self.queue[place].note_try(now);
        }
        Some(
            (now.saturating_sub(from) / 2)
                .clamp(SOONEST_RETRY, LATEST_RETRY)
                .min(until - now),
        )
    }

    /// A device's write was admitted: its turn, or its wait for one, is over.
    pub fn admitted(&mut self, device: DeviceId, now: Duration) {
        if let Some(place) = self.place_of(device) {
            self.queue.remove(place);
        }
        if let Some(own) = self
            .devices
            .get_mut(&device)
            .filter(|reservation| now < reservation.until)
        {
            for reservation in self
                .reserved
                .values_mut()
                .chain([own])
                .filter(|reservation| reservation.principal == device)
            {
                reservation.until = reservation.until.min(now);
            }
        }
    }

    /// A device's guard against these things, which are in order, failed.
    pub fn failed(&mut self, device: DeviceId, reserved: Vec<Reserved>, now: Duration) {
        self.forget(now);
        let Some(place) = self.place_of(device).or_else(|| self.enqueue(device, now)) else {
            return;
        };
        let contender = &mut self.queue[place];
        contender.reserved = reserved;
        contender.note_try(now);

        let (ahead, contender) = (&self.queue[..place], &self.queue[place]);
        let overlaps = |other: &Contender| {
            other
                .reserved
                .iter()
                .any(|it| contender.reserved.binary_search(it).is_ok())
        };
        let is_free = !contender
            .reserved
            .iter()
            .any(|it| self.reserved.contains_key(it));
        if is_free
            && self.is_due(contender)
            && !ahead
                .iter()
                .any(|other| other.is_expected(now) && self.is_due(other) && overlaps(other))
        {
            self.grant(place, now);
        }
    }

    fn is_due(&self, contender: &Contender) -> bool {
        !self.devices.contains_key(&contender.device)
    }

    fn grant(&mut self, place: usize, now: Duration) {
        let mut contender = self.queue.remove(place);
        let length = (contender.next_length).min((contender.pause * 2).clamp(LONG, LONGEST));
        let reservation = GuardReservation {
            principal: contender.device,
            from: now,
            until: now + length,
        };
        self.reserved
            .extend(contender.reserved.iter().map(|it| (*it, reservation)));
        self.devices.insert(reservation.principal, reservation);
        contender.next_length = length * 2;
        self.queue.push(contender);
    }

    fn enqueue(&mut self, device: DeviceId, now: Duration) -> Option<usize> {
        if self.queue.len() == MOST_WAITING {
            self.queue.retain(|contender| contender.is_expected(now));
        }
        let place = Some(self.queue.len()).filter(|length| *length < MOST_WAITING)?;
        self.queue.push(Contender {
            device,
            reserved: Vec::new(),
            next_length: SHORTEST,
            tried: now,
            pause: Duration::ZERO,
        });
        Some(place)
    }

    fn place_of(&self, device: DeviceId) -> Option<usize> {
        self.queue
            .iter()
            .position(|contender| contender.device == device)
    }

    fn forget(&mut self, now: Duration) {
        self.queue
            .retain(|contender| now < contender.tried + LONGEST);
        self.reserved
            .retain(|_, reservation| now < reservation.rested(1));
        self.devices
            .retain(|_, reservation| now < reservation.rested(3));
    }
}
