//! The order in which backlogs get their share of the [rate for catching up](super::CatchUpRate).
//!
//! If all took turns, every device would be current only when the last one is. So the device with the least left to
//! read goes first, which takes no longer in all and halves the average wait.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use circlestore_protocol::Position;
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// One turn in so many goes to whoever has waited longest. So no backlog starves, whatever other devices claim.
const TURNS_IN_A_CYCLE: u64 = 4;

/// The greatest goes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BacklogRank {
    /// The device cannot send its next write until it has read on.
    pub holds_up_writes: bool,
    /// How far the device has the store's writes.
    pub cursor: Position,
    pub connected_at: Reverse<Duration>,
}

/// A lock whose waiters are ranked.
#[derive(Default)]
pub(super) struct CatchUpQueue(Mutex<Waiters>);

#[derive(Default)]
struct Waiters {
    is_taken: bool,
    tickets: u64,
    turns: u64,
    by_ticket: BTreeMap<u64, (BacklogRank, oneshot::Sender<()>)>,
    by_rank: BTreeSet<(BacklogRank, Reverse<u64>)>,
}

/// The turn, or a place in the queue for it. Dropping it gives that up.
pub(super) struct Turn<'a> {
    queue: &'a CatchUpQueue,
    ticket: u64,
}

impl CatchUpQueue {
    pub async fn turn(&self, rank: BacklogRank) -> Turn<'_> {
        let (call, called) = oneshot::channel();
        let turn = Turn {
            queue: self,
            ticket: self.0.lock().add(rank, call),
        };
        let _ = called.await;
        turn
    }
}

impl Waiters {
    fn add(&mut self, rank: BacklogRank, call: oneshot::Sender<()>) -> u64 {
        self.tickets += 1;
        self.by_ticket.insert(self.tickets, (rank, call));
        self.by_rank.insert((rank, Reverse(self.tickets)));
        if !self.is_taken {
            self.call_next();
        }
        self.tickets
    }

    fn remove(&mut self, ticket: u64) -> Option<oneshot::Sender<()>> {
        let (rank, call) = self.by_ticket.remove(&ticket)?;
        self.by_rank.remove(&(rank, Reverse(ticket)));
        Some(call)
    }

    fn call_next(&mut self) {
        let next = match self.turns % TURNS_IN_A_CYCLE {
            0 => self.by_ticket.keys().next().copied(),
            _ => self.by_rank.last().map(|(_, ticket)| ticket.0),
        };
        self.is_taken = next.is_some();
        if let Some(call) = next.and_then(|ticket| self.remove(ticket)) {
            self.turns += 1;
            let _ = call.send(());
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut waiters = self.queue.0.lock();
        if waiters.remove(self.ticket).is_none() {
            waiters.call_next();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn rank(holds_up_writes: bool, cursor: u64) -> BacklogRank {
        BacklogRank {
            holds_up_writes,
            cursor: Position(cursor),
            connected_at: Reverse(Duration::ZERO),
        }
    }

    /// Each backlog takes a turn for every position up to 10. Returns the turn in which each ends.
    fn ends(mut ranks: Vec<BacklogRank>) -> Vec<usize> {
        let queue = CatchUpQueue::default();
        let mut held = queue.turn(ranks[0]).now_or_never();
        let join = |rank| {
            let mut waiting = Box::pin(queue.turn(rank));
            assert!(waiting.as_mut().now_or_never().is_none());
            waiting
        };
        let mut waiting = BTreeMap::from_iter(ranks.iter().copied().map(join).enumerate());
        let mut ends = vec![0; ranks.len()];
        for number in 1.. {
            drop(held.take());
            let mut places = waiting.iter_mut();
            let called = places.find_map(|(who, it)| Some((*who, it.as_mut().now_or_never()?)));
            let Some((who, turn)) = called else { break };
            held = Some(turn);
            waiting.remove(&who);
            ranks[who].cursor.0 += 1;
            ends[who] = number;
            if ranks[who].cursor.0 < 10 {
                waiting.insert(who, join(ranks[who]));
            }
        }
        assert!(waiting.is_empty());
        ends
    }

    #[test]
    fn equal_backlogs_end_one_after_another_and_the_last_no_later() {
        let mut ends = ends(vec![rank(false, 0); 100]);
        ends.sort_unstable();
        assert!(ends[9] < 150 && ends[49] < 620, "{ends:?}");
        assert_eq!(ends[99], 1000);
    }

    #[test]
    fn one_that_holds_up_writes_passes_shorter_ones() {
        let ends = ends([vec![rank(false, 5); 100], vec![rank(true, 0)]].concat());
        assert!(ends[100] <= 14, "{ends:?}");
    }

    #[test]
    fn the_lowest_rank_still_gets_its_turns() {
        let ends = ends([vec![rank(false, 9)], vec![rank(true, 0); 100]].concat());
        assert!(ends[0] <= 4, "{ends:?}");
    }

    #[test]
    fn a_waiter_that_leaves_passes_its_turn_on() {
        let queue = CatchUpQueue::default();
        let held = queue.turn(rank(false, 0)).now_or_never();
        let mut waiting = [3, 2, 1].map(|it| Box::pin(queue.turn(rank(false, it))));
        assert!((waiting.iter_mut()).all(|it| it.as_mut().now_or_never().is_none()));
        let [uncalled, called, last] = waiting;
        drop((uncalled, held, called));
        assert!(last.now_or_never().is_some());
    }
}
