//! What relays say to each other. One connection carries all that one relay forwards to another.
//!
//! The caller names its versions, and then holds any number of **conversations**, each about one store. In each, the
//! sequencer answers in order. If it cannot answer a request, it ends that conversation, and the caller sends the
//! rest again. The sequencer says that it is alive for as long as it hears the caller, so a cut in either
//! direction is silence to the caller.

use std::{collections::BTreeMap, io, ops::RangeInclusive};

use bytes::Bytes;
use circlestore_protocol::{
    StoreId,
    codec::{decode, encode},
    limits::MESSAGE_BYTES,
};
use circlestore_relay::sequencer::{Request, SequencerAnswer};
use futures_util::{Stream, StreamExt};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncWrite};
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
    /// An operator asks how many devices of each store are connected.
    Census,
}

#[derive(Serialize, Deserialize)]
pub(super) enum PeerReply {
    Alive,
    Answer(ConversationId, SequencerAnswer),
    /// With the reason, if it is that the store cannot be opened.
    Ended(ConversationId, Option<String>),
    Census(BTreeMap<StoreId, usize>),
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
) -> io::Result<T> {
    let frame = reader.next().await;
    decode(&frame.ok_or(io::ErrorKind::UnexpectedEof)??).or(Err(io::ErrorKind::InvalidData.into()))
}

/// It flushes whenever it has to wait, so messages that are ready together share a packet.
pub(super) async fn send_all<T: Serialize>(
    messages: impl Stream<Item = T>,
    writer: FramedWrite<impl AsyncWrite, LengthDelimitedCodec>,
) -> io::Result<()> {
    let frames = messages.map(|message| Ok(Bytes::from(encode(&message))));
    frames.forward(writer).await
}
