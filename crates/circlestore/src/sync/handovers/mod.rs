//! A connection's work on [hand-overs](circlestore_protocol::handover): delivering the device's own, and fetching those
//! that are for it.
//!
//! All that must last is in [their tables](crate::storage::handovers), so each connection starts from those alone. A device
//! asks for hand-overs only where somebody has been shut out.

mod delivering;
mod fetching;

use std::collections::VecDeque;

use circlestore_protocol::{
    Audience,
    handover::{HandoverReply, HandoverRequest},
    message::ToRelay,
};

use self::{
    delivering::{Delivering, Delivery},
    fetching::{Fetch, Fetching},
};
use super::replica::Replica;
use crate::{
    Result, Tampering,
    storage::{Database, Durability, traces},
};

/// No further request is sent while so many are unanswered.
const REQUESTS_AT_ONCE: usize = 16;

/// What an unanswered request is for.
enum Asked {
    Delivery(Delivery),
    Fetch(Fetch),
}

#[derive(Default)]
pub(in crate::sync) struct Handovers {
    delivering: Delivering,
    fetching: Fetching,
    asked: VecDeque<Asked>,
    /// The answers that the next poll takes in.
    replies: Vec<HandoverReply>,
}

impl Handovers {
    /// Whether the device is not current yet. Only an app that `is_awaiting` a sync waits to hear what there is for it.
    pub fn is_busy(&self, is_awaiting: bool) -> bool {
        let is_a_delivery = |it: &Asked| matches!(it, Asked::Delivery(_));
        self.asked.iter().any(is_a_delivery)
            || is_awaiting && (self.fetching.is_due() || !self.asked.is_empty())
    }

    pub fn note_sync_wanted(&mut self) {
        self.delivering.try_now();
        self.fetching.look_again();
    }

    /// There may be a new parcel, or a prohibition that goes with a revocation.
    pub fn note_news(&mut self) {
        self.delivering.note_news();
    }

    pub fn hear(&mut self, reply: HandoverReply) {
        self.replies.push(reply);
    }

    /// Takes in the relay's answers, and sends what can go next. A revoked device only delivers.
    pub fn poll(&mut self, replica: &mut Replica, now_ms: u64) -> Result<()> {
        if !self.replies.is_empty() {
            self.take_replies(replica, now_ms)?;
        }
        let (state, me) = (&replica.sync_state, replica.identity.id());
        let has_session = replica.session.is_welcome();
        // A relay reads no request in the session of a device that has been revoked.
        if has_session && !state.rosters.may_fetch(me, Audience::Store) {
            *self = Self::default();
            return Ok(());
        }
        // A stranger's messages wait for few places at a relay, so a revoked device sends one at a time.
        while self.asked.len() < if has_session { REQUESTS_AT_ONCE } else { 1 }
            && let Some((asked, request)) = self.next(replica, now_ms)?
        {
            self.asked.push_back(asked);
            let store = replica.device.store();
            (replica.session.outgoing).push(ToRelay::Handover(store, request));
        }
        Ok(())
    }

    fn next(&mut self, replica: &Replica, now_ms: u64) -> Result<Option<(Asked, HandoverRequest)>> {
        let has_session = replica.session.is_welcome();
        if self.delivering.may_have_work(now_ms) {
            if !self.is_busy(false) {
                self.delivering.start_over();
            }
            let next = |database: &mut Database| self.delivering.next(database, has_session);
            if let Some((delivery, request)) = replica.device.lock().read(next)? {
                return Ok(Some((Asked::Delivery(delivery), request)));
            }
        }
        let fetch = has_session.then(|| self.fetching.next(replica, now_ms));
        Ok((fetch.flatten()).map(|(fetch, request)| (Asked::Fetch(fetch), request)))
    }

    fn take_replies(&mut self, replica: &mut Replica, now_ms: u64) -> Result<()> {
        let mut replies = VecDeque::from(std::mem::take(&mut self.replies));
        // Most answers are lists that have no news, and those cost no commit.
        if let (Some(Asked::Fetch(Fetch::List)), 1) = (self.asked.front(), replies.len())
            && (replica.device.lock()).read(|it| {
                self.fetching
                    .takes_without_writing(it, replica, &replies[0])
            })?
        {
            self.asked.pop_front();
            return Ok(());
        }
        let has_session = replica.session.is_welcome();
        let mut locked = replica.device.lock();
        let owes_a_scrub = locked.write(Durability::Recomputable, |database| {
            while let Some(reply) = replies.pop_front() {
                match self.asked.pop_front().ok_or(Tampering::Nonsense)? {
                    Asked::Delivery(it) => {
                        self.delivering
                            .take(database, (it, reply), has_session, now_ms)?
                    }
                    Asked::Fetch(it) => self.fetching.take(database, replica, it, reply)?,
                }
            }
            traces::owes_tables(database)
        })?;
        replica.device.announce(locked, []);
        // The next poll scrubs, and a quiet relay gives no cause for one.
        if owes_a_scrub {
            replica.session.wake_by(now_ms);
        }
        Ok(())
    }
}
