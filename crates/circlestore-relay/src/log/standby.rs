//! What a wave does for an idle session without waking it.
//!
//! Most sessions, most of the time, need only the block that everyone gets. Running a task to send it would touch
//! kilobytes of memory that has gone cold since the last wave, and that costs more than encrypting the block.

use std::{
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use circlestore_protocol::{Audience, Position, UserId, message::Mark};

use super::{Block, Log, Pulse, View, encode_block};
use crate::{Limits, line::Line, record::Stream};

/// A larger block is left to the sessions, which spread over all threads and hold up no group meanwhile.
const LARGEST_BLOCK: usize = 64 << 10;

/// Where a session stands in the writes.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Cursor {
    /// Where its last block ended.
    pub sent: Position,
    /// When that block went out.
    pub sent_at: Option<Duration>,
    /// Nothing between there and here is for its reader.
    pub scanned: Mark,
}

impl Cursor {
    /// When its next block is due, after so long a silence.
    pub fn due_after(&self, silence: Duration) -> Duration {
        self.sent_at.map_or(Duration::ZERO, |sent_at| sent_at + silence)
    }

    pub fn needs_heartbeat(&self, pulse: Pulse, limits: &Limits) -> bool {
        pulse.at >= self.due_after(limits.quiet())
    }
}

/// What a waiting session leaves with its seat.
pub(crate) enum Standby {
    /// It has no use for an earlier pulse.
    Until(Duration),
    Live(Idler),
}

/// A session that has sent all it had, and sends nothing until it has left its seat.
pub(crate) struct Idler {
    pub line: Arc<dyn Line>,
    pub user: UserId,
    pub is_admin: bool,
    pub cursor: Cursor,
}

/// What a pulse means for one session.
pub(super) enum Step {
    Rest,
    Wake,
    Send(Mark, Block),
}

/// One pulse, for one group. Its sessions mostly stand at the same place, so that is looked up once.
pub(super) struct Plan<'a> {
    log: &'a Log,
    view: &'a View,
    pulse: Pulse,
    place: Option<(Position, Position)>,
    /// For that place.
    block: Option<(Mark, Block)>,
}

impl<'a> Plan<'a> {
    pub fn new(log: &'a Log, view: &'a View, pulse: Pulse) -> Self {
        Self { log, view, pulse, place: None, block: None }
    }

    pub fn step(&mut self, standby: &mut Standby) -> Step {
        match standby {
            _ if !self.pulse.is_serving => Step::Wake,
            Standby::Until(time) if self.pulse.at < *time => Step::Rest,
            Standby::Until(_) => Step::Wake,
            Standby::Live(idler) => self.follow(idler).unwrap_or(Step::Wake),
        }
    }

    /// `None` if there may be something for this reader alone.
    fn follow(&mut self, Idler { user, is_admin, cursor, .. }: &mut Idler) -> Option<Step> {
        let (news, after) = (&self.view.tail.news, cursor.scanned.position);
        if news.may_have_rosters_for(*user, *is_admin, after) || news.may_have_writes_for(*user, after) {
            return None;
        }
        let (through, block) = self.block_from(*cursor)?;
        if block.has_writes || cursor.needs_heartbeat(self.pulse, &self.log.site.limits) {
            return Some(Step::Send(through, block));
        }
        cursor.scanned = through;
        Some(Step::Rest)
    }

    fn block_from(&mut self, cursor: Cursor) -> Option<(Mark, Block)> {
        let place = (cursor.sent, cursor.scanned.position);
        if self.place.replace(place) != Some(place) {
            self.block = self.look_up(place);
        }
        self.block.clone()
    }

    /// The one block that takes a session to the pulse, if the store's roster has stayed as it was.
    fn look_up(&self, (sent, after): (Position, Position)) -> Option<(Mark, Block)> {
        let (View { state, tail, .. }, end) = (self.view, self.pulse.head.max(after));
        let is_plain = tail.reaches_back_to(after)
            && state.end_of(Stream::Roster(Audience::Store)) <= after
            && tail.block_end(after, end, self.log.site.limits.page().min(LARGEST_BLOCK)) == end;
        let through = tail.mark_at(end).filter(|_| is_plain)?;
        let encode = || encode_block(sent, through, tail.shown(after, end));
        Some((through, self.log.blocks.get_or_encode(sent, end, encode)))
    }
}

impl Idler {
    /// Returns whether the block is all on its way. If not, the session must take over.
    pub(super) fn send(&mut self, through: Mark, block: &Block, now: Duration, session: &Waker) -> bool {
        let cx = &mut Context::from_waker(session);
        let Poll::Ready(Ok(())) = self.line.poll_feed(cx, &block.message) else { return false };
        self.cursor = Cursor { sent: through.position, sent_at: Some(now), scanned: through };
        matches!(self.line.poll_flush(cx), Poll::Ready(Ok(())))
    }
}
