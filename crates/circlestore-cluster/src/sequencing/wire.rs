//! What relays say to each other. One connection carries all that one relay forwards to another.
//!
//! The caller names its versions, and then holds any number of **conversations**, each about one store. In each, the
//! sequencer answers in order. If it cannot answer a request, it ends that conversation, and the caller sends the
//! rest again. The sequencer says that it is alive for as long as it hears the caller, so a cut in either
//! direction is silence to the caller.

use std::{io, ops::RangeInclusive, task::Poll, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{
    StoreId,
    codec::{decode, encode},
    limits::MESSAGE_BYTES,
};
use circlestore_relay::sequencer::{Request, SequencerAnswer};
use futures_util::{Stream, StreamExt};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    time::{MissedTickBehavior, interval},
};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

/// The versions of this exchange that a relay knows.
pub(super) const VERSIONS: RangeInclusive<u32> = 9..=9;

/// The caller numbers the conversations of a connection.
pub(super) type ConversationId = u64;

#[derive(Serialize, Deserialize)]
pub(super) enum Call {
    Ping,
    Begin(ConversationId, StoreId),
    Request(ConversationId, Request),
    End(ConversationId),
}

#[derive(Serialize, Deserialize)]
pub(super) enum PeerReply {
    Alive,
    Answer(ConversationId, SequencerAnswer),
    /// With the reason, if it is that the store cannot be opened.
    Ended(ConversationId, Option<String>),
}

pub(super) trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

pub(super) fn frames() -> LengthDelimitedCodec {
    LengthDelimitedCodec::builder()
        .max_frame_length(2 * MESSAGE_BYTES)
        .new_codec()
}

pub(super) async fn receive<T: DeserializeOwned>(
    reader: &mut FramedRead<impl AsyncRead + Unpin, LengthDelimitedCodec>,
    within: Duration,
) -> io::Result<T> {
    let frame = tokio::time::timeout(within, reader.next()).await?;
    decode(&frame.ok_or(io::ErrorKind::UnexpectedEof)??).or(Err(io::ErrorKind::InvalidData.into()))
}

/// Sends the messages, and among them whatever `beat` has to say, at once and then regularly. It flushes
/// whenever it has to wait, so messages that are ready together share a packet.
pub(super) async fn send_all<T: Serialize>(
    mut messages: impl Stream<Item = T> + Unpin,
    (every, beat): (Duration, impl Fn() -> Option<T>),
    writer: FramedWrite<impl AsyncWrite, LengthDelimitedCodec>,
) -> io::Result<()> {
    let mut beats = interval(every);
    beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let next = move |cx: &mut std::task::Context| {
        while beats.poll_tick(cx).is_ready() {
            if let Some(message) = beat() {
                return Poll::Ready(Some(message));
            }
        }
        messages.poll_next_unpin(cx)
    };
    futures_util::stream::poll_fn(next)
        .map(|message| Ok(Bytes::from(encode(&message))))
        .forward(writer)
        .await
}
