//! Who is served next. It has no clock, socket or lock of its own.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use circlestore_protocol::UserId;

use super::{DelaySample, TIMER_STEP, pace::Pace, subscribers::Slot};
use crate::log::Progress;

/// Serving so many takes half a millisecond, which is how long a request may have to wait for its
/// thread.
pub(super) const GROUP_SIZE: usize = 32;
/// A round that has been held up may make up this much of the lost time.
const TIME_MADE_UP: Duration = Duration::from_millis(4);
/// Someone who is in thousands of circles is served ahead of the round no more often than this, or
/// than four times a round.
const LEAST_GAP: Duration = Duration::from_millis(10);
/// A block ahead of the round costs as much of the pace as this many within it, so that such blocks
/// are a quarter of all at most.
const PRICE_OF_GOING_FIRST: u32 = 3;
/// So many can go first at once: the devices of two large circles.
const FIRST_AT_ONCE: u32 = 1024;

/// What a fan-out task should do now.
pub(super) enum Next {
    CircleReaders(Vec<Arc<Slot>>),
    Group(Arc<[Arc<Slot>]>),
    /// Nothing, until the log moves or this time comes.
    Wait(Option<Duration>),
}

/// A kind of session that is counted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Tally {
    Live,
    /// It is counted as live too.
    Behind,
}

pub(super) struct Schedule {
    pace: Pace,
    /// By their numbers, with the latest time set for each to be served ahead of the round.
    slots: Vec<(Arc<Slot>, Duration)>,
    /// The lowest is taken first, which keeps the groups full.
    vacant: BTreeSet<usize>,
    by_user: HashMap<UserId, Vec<usize>>,
    /// The one that has waited longest is first.
    groups: VecDeque<Group>,
    /// The slots to serve ahead of the round, and when.
    circle_readers: BTreeSet<(Duration, usize)>,
    /// When the blocks so far will have been paid for at the pace: the round's, and the others.
    round_paid_at: Duration,
    first_paid_at: Duration,
    /// How many have gone first while a group was due, less what the groups since have earned.
    overtaken_by: usize,
    /// Since when some group has been behind the log.
    busy_since: Option<Duration>,
    /// How long the latest group had waited.
    round_lag: Duration,
    /// The sessions that have reached the end of the log with all its writes, and those of them that have since fallen behind.
    sessions_live: usize,
    sessions_behind: usize,
    many_behind_since: Option<Duration>,
}

struct Group {
    slots: Arc<[Arc<Slot>]>,
    /// What it was last served.
    progress: Progress,
    served_at: Duration,
}

impl Schedule {
    pub fn new(fixed_blocks_per_second: Option<u64>) -> Self {
        Self {
            pace: Pace::new(fixed_blocks_per_second),
            slots: Vec::new(),
            vacant: BTreeSet::new(),
            by_user: HashMap::new(),
            groups: VecDeque::new(),
            circle_readers: BTreeSet::new(),
            round_paid_at: Duration::ZERO,
            first_paid_at: Duration::ZERO,
            overtaken_by: 0,
            busy_since: None,
            round_lag: Duration::ZERO,
            sessions_live: 0,
            sessions_behind: 0,
            many_behind_since: None,
        }
    }

    pub fn groups(&self) -> usize {
        self.groups.len()
    }

    pub fn subscribers(&self) -> usize {
        self.slots.len() - self.vacant.len()
    }

    pub fn add(&mut self, user: UserId, progress: Progress, now: Duration) -> Arc<Slot> {
        let number = (self.vacant.pop_first()).unwrap_or_else(|| self.add_slot(progress, now));
        self.by_user.entry(user).or_default().push(number);
        self.slots[number].0.clone()
    }

    /// Slots are made one at a time, since most stores have only a few subscribers and a round visits every slot.
    fn add_slot(&mut self, progress: Progress, now: Duration) -> usize {
        let number = self.slots.len();
        self.slots.push((Slot::new(number), Duration::ZERO));
        let newest = &self.slots[number - number % GROUP_SIZE..];
        let slots = newest.iter().map(|(slot, _)| slot.clone()).collect();
        match (self.groups.iter_mut()).find(|it| it.slots.len() < GROUP_SIZE) {
            Some(group) => group.slots = slots,
            None => self.groups.push_back(Group {
                slots,
                progress,
                served_at: now,
            }),
        }
        number
    }

    pub fn remove(&mut self, user: UserId, number: usize) {
        self.vacant.insert(number);
        let numbers = self.by_user.entry(user).or_default();
        numbers.retain(|other| *other != number);
        if numbers.is_empty() {
            self.by_user.remove(&user);
        }
    }

    /// Has these users' sessions served ahead of the round, as far as their share of the pace goes.
    /// The round serves the rest as usual.
    pub fn put_first(&mut self, users: BTreeSet<UserId>, now: Duration) {
        let subscribers = self.subscribers();
        let paced = self.pace.time_per_block(subscribers);
        // A round that cannot keep its pace shows what a block really costs.
        let price = paced.max(self.round_lag / subscribers.max(1) as u32) * PRICE_OF_GOING_FIRST;
        let gap = LEAST_GAP.max(paced * subscribers as u32 / 4);
        let numbers = users.iter().filter_map(|user| self.by_user.get(user));
        for &number in numbers.flatten() {
            let due = &mut self.slots[number].1;
            if self.circle_readers.contains(&(*due, number)) {
                continue;
            }
            if self.first_paid_at > now + price * FIRST_AT_ONCE {
                return;
            }
            self.first_paid_at = self.first_paid_at.max(now) + price;
            *due = if due.is_zero() {
                now
            } else {
                now.max(*due + gap)
            };
            self.circle_readers.insert((*due, number));
        }
    }

    pub fn next(&mut self, progress: Progress, now: Duration) -> Next {
        let is_outdated = |group: &Group| group.progress != progress;
        let has_round = self.groups.front().is_some_and(is_outdated);
        self.busy_since = has_round.then(|| self.busy_since.unwrap_or(now));
        let round_due = has_round.then(|| self.round_paid_at.saturating_sub(TIMER_STEP));
        let is_group_due = round_due.is_some_and(|due| due <= now);
        if !is_group_due {
            self.overtaken_by = 0;
        }
        // The share is kept by count as well as by the pace. On a crowded thread this is called so
        // seldom that some reader is always due, and the round would stop.
        if self.overtaken_by < FIRST_AT_ONCE as usize {
            let readers = self.take_circle_readers(now);
            if !readers.is_empty() {
                self.overtaken_by += readers.len();
                return Next::CircleReaders(readers);
            }
        }
        if !is_group_due {
            let reader_due = self.circle_readers.first().map(|(due, _)| *due);
            return Next::Wait(round_due.into_iter().chain(reader_due).min());
        }
        let earned = GROUP_SIZE / PRICE_OF_GOING_FIRST as usize;
        self.overtaken_by = self.overtaken_by.saturating_sub(earned);
        self.round_lag = self.longest_wait(now);
        let group = &mut self.groups[0];
        group.progress = progress;
        group.served_at = now;
        let slots = group.slots.clone();
        self.groups.rotate_left(1);
        Next::Group(slots)
    }

    /// How long the group that is next has been waiting for the round.
    pub fn longest_wait(&self, now: Duration) -> Duration {
        let waiting = self.groups.front().zip(self.busy_since);
        waiting.map_or(Duration::ZERO, |(group, busy_since)| {
            now.saturating_sub(group.served_at.max(busy_since))
        })
    }

    fn take_circle_readers(&mut self, now: Duration) -> Vec<Arc<Slot>> {
        let mut readers = Vec::new();
        while readers.len() < GROUP_SIZE
            && let Some(&(due, number)) = self.circle_readers.first()
            && due <= now
        {
            self.circle_readers.pop_first();
            readers.push(self.slots[number].0.clone());
        }
        readers
    }

    /// Pays for the sessions that the round has just served.
    pub fn charge(&mut self, served: usize, now: Duration) {
        let cost = self.pace.time_per_block(self.subscribers()) * served as u32;
        self.round_paid_at = self.round_paid_at.max(now.saturating_sub(TIME_MADE_UP)) + cost;
    }

    pub fn note_delay(&mut self, sample: DelaySample, now: Duration) {
        self.pace
            .note(sample, self.subscribers(), self.round_lag, now);
    }

    pub fn count(&mut self, tally: Tally, change: isize, now: Duration) {
        let count = match tally {
            Tally::Live => &mut self.sessions_live,
            Tally::Behind => &mut self.sessions_behind,
        };
        *count = count.saturating_add_signed(change);
        // A few slow devices are no reason to hold anyone else up. But those that are still catching up are left
        // out of the comparison, or all the live ones would be a few in a mass reconnect.
        let are_many = self.sessions_behind > GROUP_SIZE.max(self.sessions_live / 3);
        self.many_behind_since = are_many.then(|| self.many_behind_since.unwrap_or(now));
    }

    pub fn lag(&self, now: Duration) -> Duration {
        let behind_for = self.many_behind_since.map(|it| now.saturating_sub(it));
        self.round_lag.max(behind_for.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use circlestore_protocol::Position;

    use super::*;

    #[test]
    fn live_sessions_that_fall_behind_are_not_hidden_by_a_crowd_that_is_catching_up() {
        let progress = Progress {
            head: Position(1),
            at: Duration::ZERO,
            is_serving: true,
        };
        let (mut schedule, second) = (Schedule::new(None), Duration::from_secs(1));
        for _ in 0..5_000 {
            schedule.add(UserId::default(), progress, Duration::ZERO);
        }
        schedule.count(Tally::Live, 1_200, Duration::ZERO);
        schedule.count(Tally::Behind, 300, Duration::ZERO);
        assert_eq!(schedule.lag(second), Duration::ZERO);
        schedule.count(Tally::Behind, 900, second);
        assert_eq!(schedule.lag(3 * second), 2 * second);
    }

    #[test]
    fn busy_circles_on_a_crowded_thread_leave_the_round_most_of_the_turns() {
        let progress = |turn: u64| Progress {
            head: Position(turn),
            at: Duration::from_millis(50 * turn),
            is_serving: true,
        };
        let (mut schedule, user) = (Schedule::new(None), UserId::default());
        for _ in 0..2_000 {
            schedule.add(user, progress(0), Duration::ZERO);
        }
        let is_a_group = |turn: &u64| {
            let progress = progress(*turn);
            schedule.put_first([user].into(), progress.at);
            matches!(schedule.next(progress, progress.at), Next::Group(_))
        };
        let groups = (1..=1_000).filter(is_a_group).count();
        assert!((700..800).contains(&groups), "{groups}");
    }
}
