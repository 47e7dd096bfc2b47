//! The sending half of a live session: replies, and blocks from the device's data cursor on.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{
    Position,
    codec::encode,
    message::{Farewell, Hello, Mark, Refusal, ToDevice},
};
use futures_util::{FutureExt, Sink};

use super::{
    Allowance, Arrival, End, Outlet, Reader, audit,
    offers::survey,
    replies::{ChunkReply, Replies, Reply},
    rosters::send_rosters,
    writes::{Cursor, Delivery, history, revocation},
};
use crate::{
    Unserved,
    checkpoints::{Asker, Purpose},
    host::millis,
    log::{Log, Pulse},
};

/// The most replies between two blocks.
const REPLIES_AT_ONCE: usize = 256;

pub(super) struct Feed {
    log: Arc<Log>,
    reader: Reader,
    allowance: Arc<Allowance>,
    pub arrival: Arc<Arrival>,
    number: u64,
    cadence: Duration,
    /// The device has been sent every roster change up to here.
    roster: Position,
    data: Cursor,
    /// It was offered checkpoints, and would pass over any write. Its blocks only keep its rosters current.
    is_jumping: bool,
    /// When its last block was sent.
    sent_at: Option<Duration>,
    /// Blocks up to here go out at once, whatever the cadence, and even if empty.
    owed: Position,
}

impl Feed {
    /// Blocks start at its data cursor, or for a device that jumps at `head`.
    pub fn new(
        log: Arc<Log>,
        reader: Reader,
        allowance: Arc<Allowance>,
        hello: &Hello,
        is_jumping: bool,
        head: Mark,
    ) -> Self {
        let (data, head) = (if is_jumping { head } else { hello.data }, head.position);
        Self {
            arrival: Arrival::new(&log, hello).into(),
            log,
            reader,
            number: allowance.connect(),
            allowance,
            cadence: Duration::from_millis(hello.cadence_ms.into()),
            roster: head,
            data: Cursor { sent: data.position, scanned: data },
            is_jumping,
            sent_at: None,
            owed: head,
        }
    }

    /// A session has no timer, and looks at the time when its store beats, so a heartbeat can be one beat late.
    pub fn longest_silence_ms(&self) -> u32 {
        let beat = self.log.site.limits.beat();
        millis(self.cadence.max(beat * 3 / 2) + beat)
    }

    pub async fn run(
        mut self,
        mut replies: Replies,
        outlet: &mut Outlet<'_, impl Sink<Bytes> + Unpin>,
    ) -> Result<Infallible, End> {
        let log = self.log.clone();
        let mut waves = log.waves.join();
        let (mut pulse, mut chunk, mut has_been_level) = (self.log.pulse(), None, false);
        self.check_not_revoked()?;
        loop {
            if !pulse.is_serving || self.allowance.has_replaced(self.number, &self.log.site.limits) {
                return Err(Box::pin(self.finish(replies, outlet)).await);
            }
            for _ in 0..REPLIES_AT_ONCE {
                let Some(Some(reply)) = replies.answers.next().now_or_never() else { break };
                self.reply(reply?, outlet).await?;
            }
            let mut has_more = self.advance(pulse, outlet).await?;
            if chunk.is_none() {
                chunk = replies.chunks.next().now_or_never().flatten().transpose()?;
            }
            self.owed = self.owed.max(chunk.as_ref().map_or(Position::START, |chunk| chunk.after));
            if let Some(ChunkReply { message, .. }) = chunk.take_if(|chunk| chunk.after <= self.roster) {
                Box::pin(outlet.send_missed(message)).await?;
                has_more = true;
            }
            outlet.flush().await?;
            if has_more {
                tokio::task::coop::consume_budget().await;
                pulse = self.log.pulse();
                continue;
            }
            if !self.is_jumping && !std::mem::replace(&mut has_been_level, true) {
                self.arrival.note_level(self.log.site.host.now());
            }
            // A device that waits for a verdict does not wait for its wave.
            pulse = tokio::select! {
                biased;
                Some(reply) = replies.answers.next() => self.reply(reply?, outlet).await.map(|()| self.log.pulse())?,
                () = self.log.reach(self.owed), if self.is_owed() => self.log.pulse(),
                pulse = waves.next() => pulse,
                Some(next) = replies.chunks.next(), if chunk.is_none() => {
                    chunk = Some(next?);
                    self.log.pulse()
                }
            };
        }
    }

    /// Answers the requests that were taken, so that a relay that drains leaves no device in doubt.
    async fn finish(
        mut self,
        mut replies: Replies,
        outlet: &mut Outlet<'_, impl Sink<Bytes> + Unpin>,
    ) -> End {
        replies.answers.close();
        let (site, store) = (self.log.site.clone(), self.log.id);
        let answer_all = async {
            while let Some(Ok(reply)) = replies.answers.next().await
                && self.reply(reply, outlet).await.is_ok()
            {}
        };
        if site.router.is_in_touch(store) {
            site.host.within(site.limits.handshake() / 2, answer_all).await;
        }
        Farewell::Unavailable.into()
    }

    async fn reply(
        &mut self,
        reply: Reply,
        outlet: &mut Outlet<'_, impl Sink<Bytes> + Unpin>,
    ) -> Result<(), End> {
        let Reply::Send(message) = reply else {
            let answer = Box::pin(outlet.await_read(self.look_up(reply))).await?;
            return Box::pin(outlet.send_missed(encode(&answer).into())).await;
        };
        if let ToDevice::Refused { refusal: Refusal::Busy { retry_ms }, .. } = *message {
            self.arrival.note_told_to_wait(self.log.site.host.now(), Duration::from_millis(retry_ms.into()));
        }
        self.owed = self.owed.max(match *message {
            ToDevice::Saved(receipt) => receipt.position,
            ToDevice::Refused { at, .. } => at,
            ToDevice::Pong { head, .. } => head,
            _ => Position::START,
        });
        outlet.send(&message).await
    }

    async fn look_up(&self, reply: Reply) -> Result<ToDevice, Unserved> {
        Ok(match reply {
            Reply::Send(message) => *message,
            Reply::Fetch { circle, after, through } => {
                let through = through.unwrap_or(self.data.sent);
                match history(&self.log, self.reader, circle, after, through).await {
                    Err(Unserved::Trimmed) => ToDevice::Trimmed(circle),
                    page => ToDevice::History(page?),
                }
            }
            Reply::Audit { trail, after, through } => {
                ToDevice::Audit(audit::page(&self.log, self.reader, trail, after, through).await?)
            }
            Reply::Survey(audience, terms) => {
                let purpose = Purpose::Load(self.data.sent);
                let asker = Asker { audience, purpose, terms: *terms, roster: self.roster };
                ToDevice::Offer(survey(&self.log, self.reader, asker).await?.into())
            }
        })
    }

    /// Sends at most one block, and returns whether another may be due at once.
    async fn advance(
        &mut self,
        pulse: Pulse,
        outlet: &mut Outlet<'_, impl Sink<Bytes> + Unpin>,
    ) -> Result<bool, End> {
        let silence = self.sent_at.map_or(Duration::MAX, |sent_at| pulse.at.saturating_sub(sent_at));
        if !self.is_owed() && !self.cadence.is_zero() {
            if silence < self.cadence {
                return Ok(false);
            }
            self.owed = pulse.head;
        }
        let (log, reader, cursor) = (&*self.log, self.reader, self.data);
        let delivery = if self.is_jumping {
            Box::pin(outlet.await_read(Delivery::without_writes(log, reader, cursor, pulse.head))).await?
        } else if let Some(delivery) = Delivery::from_tail(log, reader, cursor, pulse.head) {
            delivery
        } else {
            Box::pin(outlet.await_read(Delivery::from_records(log, reader, cursor))).await?
        };
        self.data.scanned = delivery.through;
        let through = delivery.through.position;
        let has_rosters = delivery.may_have_rosters
            && Box::pin(send_rosters(&self.log, self.reader, self.roster, through, outlet)).await?;
        self.roster = self.roster.max(through);

        let has_news = has_rosters || delivery.block.has_writes || !delivery.private.is_empty();
        let is_owed = self.is_owed() && self.data.sent < through;
        if has_news || is_owed || silence >= self.log.site.limits.beat() * 3 / 2 {
            if !delivery.private.is_empty() {
                outlet.send(&ToDevice::Private(delivery.private)).await?;
            }
            (self.data.sent, self.sent_at) = (through, Some(self.log.site.host.now()));
            match through < pulse.head {
                true => Box::pin(outlet.send_missed(delivery.block.message)).await?,
                false => outlet.send_encoded(delivery.block.message).await?,
            }
        }
        if delivery.may_have_rosters {
            self.check_not_revoked()?;
        }
        Ok(through < pulse.head)
    }

    fn is_owed(&self) -> bool {
        self.data.sent < self.owed
    }

    fn check_not_revoked(&self) -> Result<(), Farewell> {
        let revoked = revocation(self.log.view().state.rosters(), self.reader);
        if revoked.is_some_and(|at| at <= self.data.sent) { Err(Farewell::Revoked) } else { Ok(()) }
    }
}
