//! A session's place in the fan-out, and the fast path: writing the next block straight to an idle
//! subscriber's socket, without scheduling its task.
//!
//! Most sessions, most of the time, need only the block that everyone gets and a few circles'
//! parts. Running a task to send it would touch kilobytes of memory that has gone cold since the
//! last round, and that costs more than encrypting the block.

use std::{
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use bytes::Bytes;
use circlestore_protocol::UserId;
use parking_lot::Mutex;

use super::{Cursor, Downlink, FanOut, FeedPage, Reader, page::may_have_rosters};
use crate::{log::Progress, metrics::Counted};

/// Where a session and the fan-out meet.
pub(super) struct Slot {
    number: usize,
    state: Mutex<SlotState>,
}

#[derive(Default)]
struct SlotState {
    /// The log has moved, and the session must see to that itself.
    has_work: bool,
    waiting: Option<(Waker, Interest)>,
}

/// What a waiting session wants of the rounds.
pub(crate) enum Interest {
    /// To be woken for a heartbeat.
    Heartbeats(Cursor),
    /// To be woken for a roster change or a heartbeat.
    Rosters(Reader, Cursor),
    /// To have its blocks sent for it.
    Blocks(IdleSession),
}

/// A session that has sent all the data that it had, and sends none until it takes this back.
pub(crate) struct IdleSession {
    pub downlink: Arc<Downlink>,
    pub reader: Reader,
    pub cursor: Cursor,
    /// Messages that the cursor counts as sent, and for which the socket had no room. They must go
    /// before any other data.
    pub unsent: Vec<Bytes>,
}

/// A session's hold on a slot.
pub(crate) struct Subscription<'a> {
    fan_out: &'a FanOut,
    user: UserId,
    slot: Arc<Slot>,
    _counted: [Counted; 2],
}

/// Why subscribers are being served.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Occasion {
    Round,
    /// One of their circles has had a write, which the round may have brought them since.
    CircleWrite,
}

/// Serves some subscribers up to one point in the log.
pub(super) struct Pass<'a> {
    fan_out: &'a FanOut,
    progress: Progress,
    now: Duration,
}

/// How many subscribers a pass sent a block, and how many it woke instead.
pub(super) struct Served {
    pub sent: usize,
    pub woken: usize,
}

enum Outcome {
    NothingDue,
    Sent { bytes: usize },
    LeftToSession,
}

impl Slot {
    pub fn new(number: usize) -> Arc<Self> {
        Arc::new(Self {
            number,
            state: Mutex::default(),
        })
    }
}

impl<'a> Subscription<'a> {
    pub(super) fn new(fan_out: &'a FanOut, user: UserId, slot: Arc<Slot>) -> Self {
        slot.state.lock().has_work = false;
        Self {
            fan_out,
            user,
            slot,
            _counted: [
                fan_out.log.subscribers(),
                fan_out.log.context().subscribers(),
            ]
            .map(Counted::new),
        }
    }

    /// Waits until there is work that the fan-out cannot do for the session. However the wait ends,
    /// [`Self::resume`] must come next.
    pub async fn wait(&self, interest: Interest) {
        let mut interest = Some(interest);
        std::future::poll_fn(|cx| {
            let mut state = self.slot.state.lock();
            if std::mem::take(&mut state.has_work) {
                return Poll::Ready(());
            }
            if let Some(interest) = interest.take() {
                state.waiting = Some((cx.waker().clone(), interest));
            } else if let Some((waker, _)) = &mut state.waiting {
                waker.clone_from(cx.waker());
            }
            Poll::Pending
        })
        .await;
    }

    /// Says that the session is about to look at the log, and so will see all that the rounds have left to it so far.
    pub fn clear_work(&self) {
        self.slot.state.lock().has_work = false;
    }

    /// Takes the session back from the fan-out, as that has left it.
    pub fn resume(&self) -> Option<IdleSession> {
        match self.slot.state.lock().waiting.take()? {
            (_, Interest::Blocks(session)) => Some(session),
            (_, Interest::Heartbeats(_) | Interest::Rosters(..)) => None,
        }
    }
}

impl Drop for Subscription<'_> {
    fn drop(&mut self) {
        self.resume();
        let mut schedule = self.fan_out.schedule.lock();
        schedule.remove(self.user, self.slot.number);
    }
}

impl<'a> Pass<'a> {
    pub fn new(fan_out: &'a FanOut, progress: Progress) -> Self {
        Self {
            fan_out,
            progress,
            now: fan_out.log.context().host().now(),
        }
    }

    /// Sends each subscriber what is new, or wakes it to do so.
    pub async fn serve(&self, slots: &[Arc<Slot>], occasion: Occasion) -> Served {
        // Tokio's budget for a task is meant for one with a single socket.
        tokio::task::coop::unconstrained(async { self.serve_now(slots, occasion) }).await
    }

    fn serve_now(&self, slots: &[Arc<Slot>], occasion: Occasion) -> Served {
        let (mut blocks, mut sent_bytes, mut woken) = (0, 0, 0);
        for slot in slots {
            let SlotState { has_work, waiting } = &mut *slot.state.lock();
            // A session that is running, or about to, looks at the log again before it waits.
            let Some((waker, interest)) = waiting.as_mut().filter(|_| !*has_work) else {
                *has_work = true;
                continue;
            };
            let outcome = match interest {
                Interest::Heartbeats(cursor) => self.wake_if_due(None, *cursor),
                Interest::Rosters(reader, cursor) => self.wake_if_due(Some(*reader), *cursor),
                Interest::Blocks(session) => self.send(session, waker, occasion),
            };
            match outcome {
                Outcome::NothingDue => {}
                Outcome::Sent { bytes } => {
                    blocks += 1;
                    sent_bytes += bytes;
                }
                Outcome::LeftToSession => {
                    *has_work = true;
                    waker.wake_by_ref();
                    woken += 1;
                }
            }
        }
        let metrics = &self.fan_out.log.context().metrics();
        metrics.sent_bytes.inc_by(sent_bytes as u64);
        metrics.direct_blocks.inc_by(blocks as u64);
        if occasion == Occasion::CircleWrite {
            metrics.early_blocks.inc_by(blocks as u64);
        }
        Served {
            sent: blocks,
            woken,
        }
    }

    fn wake_if_due(&self, rosters_of: Option<Reader>, cursor: Cursor) -> Outcome {
        let log = &self.fan_out.log;
        if cursor.needs_heartbeat(self.progress, log.context().limits())
            || rosters_of.is_some_and(|it| may_have_rosters(&log.view(), it, cursor.scanned()))
        {
            Outcome::LeftToSession
        } else {
            Outcome::NothingDue
        }
    }

    fn send(&self, session: &mut IdleSession, waker: &Waker, occasion: Occasion) -> Outcome {
        let IdleSession {
            downlink,
            reader,
            cursor,
            unsent,
        } = session;
        if !self.progress.is_serving {
            return Outcome::NothingDue;
        }
        let Some(credit) = downlink.credit(self.now) else {
            return Outcome::LeftToSession;
        };
        let head = self.progress.head;
        let page = FeedPage::from_tail(self.fan_out, *reader, *cursor, head, credit).filter(|it| {
            let fits = it.bytes() <= credit && !it.has_large_write();
            !it.may_have_rosters && it.through.position >= head && fits
        });
        let Some(page) = page else {
            return Outcome::LeftToSession;
        };
        if occasion == Occasion::CircleWrite && !page.has_circle_parts() {
            return Outcome::NothingDue;
        }
        let limits = &self.fan_out.log.context().limits();
        if !page.has_writes() && !cursor.needs_heartbeat(self.progress, limits) {
            cursor.pass_over(&page);
            return Outcome::NothingDue;
        }

        cursor.note_sent(&page, self.now);
        let bytes = page.bytes();
        let probe = downlink.note_sent(bytes, self.now);
        let cx = &mut Context::from_waker(waker);
        let is_done = |poll| matches!(poll, Poll::Ready(Ok(())));
        for message in page.into_messages().map(|(whole, _)| whole).chain(probe) {
            if !unsent.is_empty() || !is_done(downlink.line().poll_feed(cx, &message)) {
                unsent.push(message);
            }
        }
        if unsent.is_empty() && is_done(downlink.line().poll_flush(cx)) {
            Outcome::Sent { bytes }
        } else {
            Outcome::LeftToSession
        }
    }
}
