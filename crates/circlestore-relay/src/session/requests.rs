//! The receiving half of a live session. Signatures are verified here, so that they spread over cores and relays.

use std::sync::Arc;

use bytes::Bytes;
use circlestore_protocol::{
    CircleId, Denial, DeviceId, Position, PublicKeys, Submission, WriteId,
    codec::decode,
    limits::IN_FLIGHT_ENTRIES,
    message::{Farewell, ToDevice, ToRelay},
};
use futures_util::{FutureExt, Stream, StreamExt, future::BoxFuture};
use tokio::sync::mpsc;

use super::{Allowance, End};
use crate::{
    sequencer::{Answer, Request, Ticket},
    store::Store,
};

/// What the sending half is to do about a request.
pub(super) enum Reply {
    Send(Box<ToDevice>),
    Fetch { circle: CircleId, after: Position },
}

type Awaited = BoxFuture<'static, Result<Reply, End>>;

/// Replies, in the order of their requests.
pub(super) struct Replies {
    queue: mpsc::Receiver<Awaited>,
    first: Option<Awaited>,
}

impl Replies {
    /// The next reply, unless the queue is closed and empty. Dropping the call loses nothing.
    pub async fn next(&mut self) -> Option<Result<Reply, End>> {
        let first = match &mut self.first {
            Some(first) => first,
            empty => empty.insert(self.queue.recv().await?),
        };
        let reply = first.await;
        self.first = None;
        Some(reply)
    }

    /// Takes no more requests.
    pub fn close(&mut self) {
        self.queue.close();
    }
}

pub(super) struct Requests {
    store: Arc<Store>,
    device: DeviceId,
    keys: PublicKeys,
    allowance: Arc<Allowance>,
    replies: mpsc::Sender<Awaited>,
}

impl Requests {
    pub fn new(store: Arc<Store>, keys: PublicKeys, allowance: Arc<Allowance>) -> (Self, Replies) {
        let (replies, queue) = mpsc::channel(IN_FLIGHT_ENTRIES);
        (Self { store, device: keys.id(), keys, allowance, replies }, Replies { queue, first: None })
    }

    /// Reads no further while the device is over its rate, or has too many requests unanswered.
    pub async fn run(self, mut incoming: impl Stream<Item = Bytes> + Unpin) -> End {
        while let Some(message) = incoming.next().await {
            let Ok(place) = self.replies.reserve().await else { return std::future::pending().await };
            match Box::pin(self.handle(message)).await {
                Ok(reply) => place.send(reply),
                Err(farewell) => return farewell.into(),
            }
            // No message is read only to be held.
            drop(self.replies.reserve().await);
        }
        End::Silent
    }

    async fn handle(&self, message: Bytes) -> Result<Awaited, Farewell> {
        self.throttle(message.len()).await;
        Ok(match decode(&message).or(Err(Farewell::BadMessage))? {
            ToRelay::Submit { attempt, submission } => self.submit(attempt, submission).await,
            ToRelay::AskTurn => await_answer(
                self.store.sequencer.ask(Request::AskTurn(self.device)).await,
                0,
                WriteId::default(),
            ),
            ToRelay::Fetch { circle, after } => async move { Ok(Reply::Fetch { circle, after }) }.boxed(),
            ToRelay::Ping(token) => {
                let log = self.store.log.clone();
                async move {
                    Ok(Reply::Send(ToDevice::Pong { token, head: log.true_head().await?.position }.into()))
                }
                .boxed()
            }
            _ => return Err(Farewell::BadMessage),
        })
    }

    async fn throttle(&self, bytes: usize) {
        let site = &self.store.log.site;
        let now = site.host.now();
        let due = self.allowance.charge(bytes, &site.limits, now);
        if due > now {
            site.metrics.throttled.inc();
            site.host.sleep_until(due).await;
        }
    }

    async fn submit(&self, attempt: u32, Submission { entry, wraps }: Submission) -> Awaited {
        let (log, id) = (&self.store.log, entry.stamp.id);
        let verified = if entry.author == self.device {
            entry.verify(log.id, self.keys)
        } else {
            Err(Denial::BadSignature)
        };
        match verified {
            Ok(entry) => {
                let submission = Submission { entry: entry.into_entry(), wraps }.into();
                await_answer(
                    self.store.sequencer.ask(Request::Submit { signer: self.keys, submission }).await,
                    attempt,
                    id,
                )
            }
            Err(denial) => {
                log.site.metrics.count_refusal(denial.into());
                let answer = Answer::Refused { refusal: denial.into(), at: log.head().position };
                async move { Ok(Reply::Send(reply_to(answer, attempt, id).into())) }.boxed()
            }
        }
    }
}

fn await_answer(ticket: Ticket, attempt: u32, id: WriteId) -> Awaited {
    let reply = move |answer| Reply::Send(reply_to(answer, attempt, id).into());
    ticket.map(move |answer| answer.map(reply).or(Err(Farewell::Unavailable.into()))).boxed()
}

pub(super) fn reply_to(answer: Answer, attempt: u32, id: WriteId) -> ToDevice {
    match answer {
        Answer::Saved(receipt) => ToDevice::Saved(receipt),
        Answer::Refused { refusal, at } => ToDevice::Refused { attempt, id, refusal, at },
        Answer::Turn { retry_ms } => ToDevice::Turn { retry_ms },
    }
}
