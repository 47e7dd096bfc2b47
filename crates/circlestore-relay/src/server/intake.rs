//! Bounds the memory of messages that are arriving, or waiting to be served.
//!
//! Any connection may send a small message. Reading further into a large one takes one of a few places, and has a
//! deadline. Connections that have not yet said who they are have places of their own, so they cannot hold up devices.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Sleep, sleep},
};
use tokio_util::sync::PollSemaphore;

const STRANGER_SMALL_BYTES: usize = 4 << 10;
const STRANGER_PLACES: usize = 16;
const DEVICE_SMALL_BYTES: usize = 32 << 10;
const DEVICE_PLACES: usize = 64;
/// The largest message takes this long at 0.6 Mbit/s.
const LARGE_WITHIN: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub(super) struct LargeMessages {
    strangers: Arc<Semaphore>,
    devices: Arc<Semaphore>,
}

impl Default for LargeMessages {
    fn default() -> Self {
        Self {
            strangers: Semaphore::new(STRANGER_PLACES).into(),
            devices: Semaphore::new(DEVICE_PLACES).into(),
        }
    }
}

pub(super) struct Intake<S> {
    stream: S,
    large: LargeMessages,
    is_stranger: bool,
    /// Since the last whole message.
    read: usize,
    waiting: Option<PollSemaphore>,
    place: Option<(OwnedSemaphorePermit, Pin<Box<Sleep>>)>,
}

impl<S> Intake<S> {
    pub fn new(stream: S, large: LargeMessages) -> Self {
        Self { stream, large, is_stranger: true, read: 0, waiting: None, place: None }
    }

    /// Hands over the message's place, if it took one. A connection that outlives its first message is no stranger.
    pub fn message_arrived(&mut self) -> Option<OwnedSemaphorePermit> {
        (self.is_stranger, self.read, self.waiting) = (false, 0, None);
        self.place.take().map(|(permit, _)| permit)
    }

    /// Whether more may be read now.
    fn poll_room(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let (small, places) = match self.is_stranger {
            true => (STRANGER_SMALL_BYTES, &self.large.strangers),
            false => (DEVICE_SMALL_BYTES, &self.large.devices),
        };
        if self.read < small {
            return Poll::Ready(Ok(()));
        }
        if self.place.is_none() {
            let waiting = self.waiting.get_or_insert_with(|| PollSemaphore::new(places.clone()));
            self.place =
                ready!(waiting.poll_acquire(cx)).map(|permit| (permit, Box::pin(sleep(LARGE_WITHIN))));
        }
        let is_late = self.place.as_mut().is_none_or(|(_, deadline)| deadline.as_mut().poll(cx).is_ready());
        Poll::Ready(if is_late { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) })
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Intake<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(self.poll_room(cx))?;
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        self.read += buffer.filled().len() - before;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Intake<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
