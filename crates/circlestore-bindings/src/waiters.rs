//! The calls to `sync` that a [`crate::Follower`] has yet to answer.

use circlestore::Rotation;

use crate::{Failure, HostAction};

#[derive(Default)]
pub(crate) struct Waiters(Vec<Waiter>);

struct Waiter {
    id: u32,
    /// Its place among all the calls.
    call: u64,
    asked_at: u64,
    deadline: Option<u64>,
}

impl Waiters {
    pub fn add(&mut self, id: u32, call: u64, now: u64, timeout_ms: Option<u64>) {
        self.0.push(Waiter {
            id,
            call,
            asked_at: now,
            deadline: timeout_ms.map(|timeout| now.saturating_add(timeout)),
        });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn next_deadline(&self) -> Option<u64> {
        self.0.iter().filter_map(|waiter| waiter.deadline).min()
    }

    pub fn answer_all(&mut self, outcome: &Result<(), Failure>) -> Vec<HostAction> {
        self.answer(outcome, |_| true)
    }

    pub fn end_through(&mut self, call: u64, outcome: &Result<(), Failure>) -> Vec<HostAction> {
        self.answer(outcome, |waiter| waiter.call <= call)
    }

    pub fn fail_overdue(&mut self, now: u64, failure: Failure) -> Vec<HostAction> {
        self.answer(&Err(failure), |waiter| {
            waiter.deadline.is_some_and(|deadline| deadline <= now)
        })
    }

    /// Fails those with no deadline who have seen no relay for too long.
    pub fn fail_impatient(
        &mut self,
        now: u64,
        out_of_touch_since: u64,
        failure: Failure,
    ) -> Vec<HostAction> {
        let patience = Rotation::SYNC_PATIENCE.as_millis() as u64;
        self.answer(&Err(failure), |waiter| {
            waiter.deadline.is_none() && waiter.asked_at.max(out_of_touch_since) + patience <= now
        })
    }

    fn answer(
        &mut self,
        outcome: &Result<(), Failure>,
        is_due: impl Fn(&Waiter) -> bool,
    ) -> Vec<HostAction> {
        let due = self.0.extract_if(.., |waiter| is_due(waiter));
        due.map(|waiter| HostAction::Synced(waiter.id, outcome.clone()))
            .collect()
    }
}
