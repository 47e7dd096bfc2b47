//! A WebSocket, as the binary messages that a session deals in.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use circlestore_protocol::limits::{ENTRY_BYTES, MESSAGE_BYTES};
use futures_util::{Sink, SinkExt, Stream, StreamExt};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_websockets::{Error, Limits, Message, ServerBuilder, WebSocketStream};

use super::intake::{Intake, LargeMessages};

/// An `Enrol` may carry a whole schema, or a wrap for each of thousands of circles.
const FIRST_MESSAGE_BYTES: usize = ENTRY_BYTES + (4 << 10);

pub(super) struct Socket<S>(WebSocketStream<Intake<S>>);

impl<S: AsyncRead + AsyncWrite + Unpin> Socket<S> {
    pub fn new(stream: S, large: LargeMessages) -> Self {
        let limits = Limits::default().max_payload_len(Some(FIRST_MESSAGE_BYTES));
        Self(ServerBuilder::new().limits(limits).serve(Intake::new(stream, large)))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Stream for Socket<S> {
    type Item = Bytes;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Option<Bytes>> {
        let socket = &mut self.0;
        loop {
            let message = match ready!(socket.poll_next_unpin(cx)) {
                Some(Ok(message)) if message.is_binary() => message,
                // No message is empty, so the session answers text with its farewell for what does not decode.
                Some(Ok(message)) if message.is_text() => Message::binary(Bytes::new()),
                // Pings count towards the next message, since their pongs queue up if the peer does not read.
                Some(Ok(_)) => continue,
                Some(Err(_)) | None => return Poll::Ready(None),
            };
            socket.get_mut().message_arrived();
            socket.limits_mut().set_max_payload_len(Some(MESSAGE_BYTES));
            return Poll::Ready(Some(message.into_payload().into()));
        }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Sink<Bytes> for Socket<S> {
    type Error = Error;

    fn poll_ready(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<(), Error>> {
        self.0.poll_ready_unpin(cx)
    }

    fn start_send(mut self: Pin<&mut Self>, message: Bytes) -> Result<(), Error> {
        self.0.start_send_unpin(Message::binary(message))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<(), Error>> {
        self.0.poll_flush_unpin(cx)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<(), Error>> {
        self.0.poll_close_unpin(cx)
    }
}
