//! The two messages that carry writes: a block with the store's, and before it one with those of the reader's circles.
//! Both are put together from writes that were encoded once, and shared between sockets.

use std::{
    borrow::Borrow,
    collections::{BTreeMap, VecDeque},
};

use bytes::Bytes;
use circlestore_protocol::{
    Audience, Position,
    codec::encode,
    message::{Block, Mark, ToDevice},
};
use parking_lot::RwLock;

use super::LIVE_PAGE_BYTES;
use crate::log::EncodedWrites;

/// What a shared message takes besides its bytes.
const MESSAGE_WEIGHT: usize = 256;

/// An encoded [`ToDevice::Block`] or [`ToDevice::Private`].
#[derive(Debug, Clone)]
pub(super) struct EncodedMessage {
    pub start: Bytes,
    /// The rest of the message, if it ends in one large write. Sessions stand at different
    /// positions, so each may need a message of its own, and they must not each copy that write.
    pub large_write: Option<Bytes>,
    pub writes: usize,
}

impl EncodedMessage {
    pub fn block(after: Position, through: Mark, writes: &[impl Borrow<EncodedWrites>]) -> Self {
        let entries = Vec::new();
        let block = Block {
            after,
            through,
            entries,
        };
        Self::join(&ToDevice::Block(block), writes, LIVE_PAGE_BYTES)
    }

    /// It is always in one piece: only the store's writes are so large for so many that they take turns.
    pub fn private(writes: &[impl Borrow<EncodedWrites>]) -> Self {
        Self::join(&ToDevice::Private(Vec::new()), writes, usize::MAX)
    }

    /// Fills a message whose last field is an empty list of entries, without encoding the writes again.
    fn join(empty: &ToDevice, writes: &[impl Borrow<EncodedWrites>], large: usize) -> Self {
        let writes = writes.iter().map(Borrow::borrow);
        // The entries are encoded as their count and then each in turn.
        let mut start = encode(empty);
        start.pop();
        let count: usize = writes.clone().map(EncodedWrites::count).sum();
        start.extend(encode(&count));
        let large_write = (writes.clone().next_back())
            .filter(|last| last.count() == 1 && last.encoded().len() > large)
            .map(|last| last.encoded().clone());
        let copied = (writes.clone()).take(writes.len() - usize::from(large_write.is_some()));
        start.reserve_exact(copied.clone().map(|it| it.encoded().len()).sum());
        copied.for_each(|it| start.extend_from_slice(it.encoded()));
        Self {
            start: start.into(),
            large_write,
            writes: count,
        }
    }

    pub fn bytes(&self) -> usize {
        self.start.len() + self.large_write.as_ref().map_or(0, Bytes::len)
    }
}

/// Two positions and an audience, which decide the bytes of a message with that audience's writes, whoever it is for.
pub(super) type Span = (Position, Position, Audience);

/// The latest messages that have been put together.
#[derive(Default)]
pub(super) struct SharedMessages(RwLock<Latest>);

#[derive(Default)]
struct Latest {
    messages: BTreeMap<Span, EncodedMessage>,
    oldest_first: VecDeque<Span>,
    weight: usize,
}

impl SharedMessages {
    /// If it has to make the message, it drops older ones until the rest weigh no more than `room`.
    pub fn get_or_make(
        &self,
        span: Span,
        room: usize,
        make: impl FnOnce() -> EncodedMessage,
    ) -> EncodedMessage {
        if let Some(message) = self.0.read().messages.get(&span) {
            return message.clone();
        }
        let (message, weight) = (make(), |it: &EncodedMessage| it.bytes() + MESSAGE_WEIGHT);
        let latest = &mut *self.0.write();
        while latest.weight > room
            && let Some(oldest) = latest.oldest_first.pop_front()
        {
            latest.weight -= latest.messages.remove(&oldest).as_ref().map_or(0, weight);
        }
        if latest.messages.insert(span, message.clone()).is_none() {
            latest.oldest_first.push_back(span);
            latest.weight += weight(&message);
        }
        message
    }
}
