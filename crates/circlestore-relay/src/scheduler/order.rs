//! Whose turn is next. It has no clock, task or lock of its own.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use circlestore_protocol::Position;

/// A class that is waiting goes next once so many turns have gone to others, so none starves.
const MOST_PASSED_OVER: [u32; CLASSES] = [0, 16, 16, 16, 16, 24];
/// Within a class, one turn in so many goes to whoever has waited longest, whatever other devices claim.
const TURNS_IN_A_CYCLE: u64 = 16;
const CLASSES: usize = 6;

/// What a connection is doing, the most urgent first.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    /// It has read an entry, whose author is waiting for the receipt.
    Saving,
    /// Its session has been level with the log, however far it has slipped since. Or it has woken to send a write.
    Live,
    /// Its device needs its rosters, keys and receipts, and can send nothing until it has them.
    Greeting,
    /// It has just been accepted.
    Handshake,
    /// It has read an entry that its device made while it was offline.
    Queued,
    /// Its session has yet to reach the end of the log.
    CatchingUp,
}

/// What a connection asks a turn for.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Claim {
    pub class: Class,
    /// The device cannot send its next write until it has read on.
    pub holds_up_writes: bool,
    /// Its app has been live on this connection, and has not rested since.
    pub was_live: bool,
    /// It has been advised to load checkpoints, which go stale while it waits.
    pub is_loading: bool,
    /// How far the device has the store's writes.
    pub cursor: Position,
    pub connected_at: Duration,
}

/// A place in a line.
#[derive(Debug, Clone, Copy)]
pub(super) struct Ticket {
    pub class: Class,
    number: u64,
}

/// The greatest goes first, and of equals whoever has waited longest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Equal,
    HoldsUpWrites,
    /// A device gives up on a handshake after a while. If too many come, the oldest would each be served just as it left.
    Newest(Duration),
    /// If all took turns, each device would be current only when the last one is, and its checkpoint stale by then.
    /// So one is served to its end before the next begins, the one with the least left to read first. A device that
    /// stayed connected goes before all that have returned.
    Furthest {
        was_live: bool,
        is_loading: bool,
        holds_up_writes: bool,
        cursor: Position,
        connected_at: Reverse<Duration>,
    },
}

/// The lines of all classes. `W` is whatever wakes a waiter.
pub(super) struct Order<W> {
    lines: [Line<W>; CLASSES],
    tickets: u64,
}

struct Line<W> {
    by_ticket: BTreeMap<u64, (Claim, W)>,
    by_rank: BTreeSet<(Rank, Reverse<u64>)>,
    turns: u64,
    passed_over: u32,
}

impl Class {
    /// About how long its turn takes, beside the others'. A live session mostly wants one small block.
    pub(super) fn cost(self) -> isize {
        match self {
            Self::Saving | Self::Live | Self::Queued => 1,
            Self::Greeting | Self::Handshake | Self::CatchingUp => 4,
        }
    }
}

impl Claim {
    /// For a connection of which nothing is known yet.
    pub fn new(class: Class, now: Duration) -> Self {
        Self {
            class,
            holds_up_writes: false,
            was_live: false,
            is_loading: false,
            cursor: Position::START,
            connected_at: now,
        }
    }

    fn rank(self) -> Rank {
        match self.class {
            Class::Live if self.holds_up_writes => Rank::HoldsUpWrites,
            Class::Saving | Class::Live | Class::Greeting | Class::Queued => Rank::Equal,
            Class::Handshake => Rank::Newest(self.connected_at),
            Class::CatchingUp => Rank::Furthest {
                was_live: self.was_live,
                is_loading: self.is_loading,
                holds_up_writes: self.holds_up_writes,
                cursor: self.cursor,
                connected_at: Reverse(self.connected_at),
            },
        }
    }
}

impl<W> Order<W> {
    pub fn new() -> Self {
        let line = |_| Line {
            by_ticket: BTreeMap::new(),
            by_rank: BTreeSet::new(),
            turns: 0,
            passed_over: 0,
        };
        Self {
            lines: std::array::from_fn(line),
            tickets: 0,
        }
    }

    pub fn join(&mut self, claim: Claim, waiter: W) -> Ticket {
        self.tickets += 1;
        let (line, number) = (&mut self.lines[claim.class as usize], self.tickets);
        line.by_ticket.insert(number, (claim, waiter));
        line.by_rank.insert((claim.rank(), Reverse(number)));
        let class = claim.class;
        Ticket { class, number }
    }

    /// Returns the waiter, unless it has been called.
    pub fn leave(&mut self, ticket: Ticket) -> Option<W> {
        self.lines[ticket.class as usize]
            .remove(ticket.number)
            .map(|(_, waiter)| waiter)
    }

    pub fn waiting(&self, class: Class) -> usize {
        self.lines[class as usize].by_ticket.len()
    }

    pub fn len(&self) -> usize {
        self.lines.iter().map(|line| line.by_ticket.len()).sum()
    }

    /// Calls the next waiter. One that is catching up can go only if there is room for its data.
    pub fn call(&mut self, has_room_to_catch_up: bool) -> Option<(Class, W)> {
        let can_go: [bool; CLASSES] = std::array::from_fn(|class| {
            !self.lines[class].by_ticket.is_empty()
                && (has_room_to_catch_up || class != Class::CatchingUp as usize)
        });
        let ready = || (0..CLASSES).filter(|class| can_go[*class]);
        let is_overdue = |class: &usize| self.lines[*class].passed_over >= MOST_PASSED_OVER[*class];
        let chosen = ready().rfind(is_overdue).or(ready().next())?;
        for class in ready() {
            self.lines[class].passed_over += 1;
        }
        self.lines[chosen].call()
    }
}

impl<W> Line<W> {
    fn call(&mut self) -> Option<(Class, W)> {
        self.passed_over = 0;
        self.turns += 1;
        let number = match self.turns % TURNS_IN_A_CYCLE {
            0 => *self.by_ticket.first_key_value()?.0,
            _ => self.by_rank.last()?.1.0,
        };
        self.remove(number)
    }

    fn remove(&mut self, number: u64) -> Option<(Class, W)> {
        let (claim, waiter) = self.by_ticket.remove(&number)?;
        self.by_rank.remove(&(claim.rank(), Reverse(number)));
        Some((claim.class, waiter))
    }
}
