//! What the receiving half of a session leaves for the sending half to answer.

use bytes::Bytes;
use circlestore_protocol::{
    Audience, CircleGap, CircleId, OfferTerms, Position,
    limits::IN_FLIGHT_ENTRIES,
    message::{ToDevice, Trail},
};
use futures_util::future::BoxFuture;
use tokio::sync::mpsc;

use super::End;

/// Its answer depends on how far the session has got.
pub(super) enum Question {
    /// With no `through`, up to the session's latest block.
    Fetch {
        circle: CircleId,
        after: Position,
        through: Option<Position>,
    },
    Survey(Audience, Box<OfferTerms>),
    SurveyGaps(Vec<CircleGap>, Position),
    Audit {
        trail: Trail,
        after: Position,
        through: Position,
    },
}

/// An encoded answer about a chunk.
pub(super) struct ChunkReply {
    pub message: Bytes,
    /// The roster changes up to here go first. A device that was refused a chunk, and had not yet
    /// heard that it has been removed, would report a bad checkpoint.
    pub after: Position,
}

impl From<Bytes> for ChunkReply {
    fn from(message: Bytes) -> Self {
        Self {
            message,
            after: Position::START,
        }
    }
}

pub(super) type AwaitedAnswer<T> = BoxFuture<'static, Result<T, End>>;

/// Each kind has a queue of its own, so that none waits for all of another.
pub(super) struct Replies {
    pub answers: Lane<Box<ToDevice>>,
    pub questions: mpsc::Receiver<Question>,
    pub chunks: Lane<ChunkReply>,
}

/// Replies, in the order of their requests. Only the first is being worked on.
pub(super) struct Lane<T> {
    queue: mpsc::Receiver<AwaitedAnswer<T>>,
    first: Option<AwaitedAnswer<T>>,
}

impl<T> Lane<T> {
    pub fn new() -> (mpsc::Sender<AwaitedAnswer<T>>, Self) {
        let (sender, queue) = mpsc::channel(IN_FLIGHT_ENTRIES);
        (sender, Self { queue, first: None })
    }

    /// The next reply, unless the queue is closed and empty. Dropping the call loses nothing.
    pub async fn next(&mut self) -> Option<Result<T, End>> {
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
