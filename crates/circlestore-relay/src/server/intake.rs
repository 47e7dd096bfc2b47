//! Bounds the memory of messages that are arriving, or waiting to be served.
//!
//! Any connection may send a small message. Reading further into a large one takes one of a few
//! places, and has a deadline. Connections that have not yet said who they are have places of their
//! own, so they cannot hold up devices, and no user can take more than a few of the others.

use std::{
    collections::BTreeMap,
    io::{self, IoSlice},
    mem::MaybeUninit,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, ready},
    time::Duration,
};

use circlestore_protocol::{
    StoreId, UserId,
    limits::{ENTRY_BYTES, MESSAGE_BYTES},
};
use futures_util::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::{AcquireError, OwnedSemaphorePermit, Semaphore},
    time::{Sleep, sleep},
};

use super::pieces::{PIECE_BYTES, Pieces};
use crate::session::Caller;

/// An `Enrol` may carry a whole schema, or a wrap for each of thousands of circles.
const FIRST_MESSAGE_BYTES: usize = ENTRY_BYTES + (4 << 10);
pub(super) const STRANGER_SMALL_BYTES: usize = 4 << 10;
const STRANGER_PLACES: usize = 16;
const DEVICE_SMALL_BYTES: usize = 32 << 10;
const DEVICE_PLACES: usize = 64;
const USER_PLACES: usize = 4;
/// The largest message takes this long at 0.6 Mbit/s.
const LARGE_WITHIN: Duration = Duration::from_secs(120);
/// Each ping queues a pong, which stays in memory for as long as the peer does not read.
const UNSENT_PONGS: usize = 64;

type UserShares = BTreeMap<(StoreId, Option<UserId>), Weak<Semaphore>>;

#[derive(Clone)]
pub(super) struct LargeMessages(Arc<MessagePermits>);

struct MessagePermits {
    strangers: Arc<Semaphore>,
    devices: Arc<Semaphore>,
    /// Of the users who have a place, or are waiting for one.
    shares: Mutex<UserShares>,
}

/// Room for one large message, and for a device's, part of its user's share.
pub(super) struct MessagePermit {
    _room: OwnedSemaphorePermit,
    _share: Option<OwnedSemaphorePermit>,
}

impl Default for LargeMessages {
    fn default() -> Self {
        let (strangers, devices) = (
            Semaphore::new(STRANGER_PLACES).into(),
            Semaphore::new(DEVICE_PLACES).into(),
        );
        Self(
            MessagePermits {
                strangers,
                devices,
                shares: Mutex::default(),
            }
            .into(),
        )
    }
}

impl LargeMessages {
    async fn place_for(
        self,
        caller: Option<(StoreId, Option<UserId>)>,
    ) -> Result<MessagePermit, AcquireError> {
        let Some(caller) = caller else {
            return Ok(MessagePermit {
                _room: self.0.strangers.clone().acquire_owned().await?,
                _share: None,
            });
        };
        let _share = Some(self.share_of(caller).acquire_owned().await?);
        Ok(MessagePermit {
            _room: self.0.devices.clone().acquire_owned().await?,
            _share,
        })
    }

    fn share_of(&self, caller: (StoreId, Option<UserId>)) -> Arc<Semaphore> {
        let mut shares = self.0.shares.lock();
        shares
            .get(&caller)
            .and_then(Weak::upgrade)
            .unwrap_or_else(|| {
                let share = Arc::new(Semaphore::new(USER_PLACES));
                shares.retain(|_, share| share.strong_count() > 0);
                shares.insert(caller, Arc::downgrade(&share));
                share
            })
    }
}

pub(super) struct Intake<S> {
    stream: S,
    pieces: Pieces,
    large: LargeMessages,
    caller: Arc<Caller>,
    /// Since the last whole message.
    read: usize,
    /// Since all that was queued for the peer was last sent.
    pings: usize,
    waiting: Option<BoxFuture<'static, Result<MessagePermit, AcquireError>>>,
    place: Option<(MessagePermit, Pin<Box<Sleep>>)>,
}

impl<S> Intake<S> {
    pub fn new(stream: S, large: LargeMessages, caller: Arc<Caller>) -> Self {
        Self {
            stream,
            pieces: Pieces::default(),
            large,
            caller,
            read: 0,
            pings: 0,
            waiting: None,
            place: None,
        }
    }

    /// Hands over the message's place, if it took one.
    pub fn message_arrived(&mut self) -> Option<MessagePermit> {
        (self.read, self.waiting) = (0, None);
        self.place.take().map(|(place, _)| place)
    }

    /// Counts a ping, and tells whether there is room for its pong.
    pub fn ping_arrived(&mut self) -> bool {
        self.pings += 1;
        self.pings <= UNSENT_PONGS
    }

    pub fn is_from_a_device(&self) -> bool {
        self.caller.get().is_some()
    }

    pub fn longest_message(&self) -> usize {
        if self.is_from_a_device() {
            MESSAGE_BYTES
        } else {
            FIRST_MESSAGE_BYTES
        }
    }

    /// How many bytes may be read now.
    fn poll_room(&mut self, cx: &mut Context) -> Poll<io::Result<usize>> {
        let caller = self.caller.get().copied();
        let small = caller.map_or(STRANGER_SMALL_BYTES, |_| DEVICE_SMALL_BYTES);
        if self.read < small {
            return Poll::Ready(Ok(small - self.read));
        }
        if self.place.is_none() {
            let waiting = self
                .waiting
                .get_or_insert_with(|| self.large.clone().place_for(caller).boxed());
            let place = ready!(waiting.poll_unpin(cx));
            (self.waiting, self.place) = (
                None,
                place
                    .ok()
                    .map(|place| (place, Box::pin(sleep(LARGE_WITHIN)))),
            );
        }
        let is_late = self
            .place
            .as_mut()
            .is_none_or(|(_, deadline)| deadline.as_mut().poll(cx).is_ready());
        Poll::Ready(if is_late {
            Err(io::ErrorKind::TimedOut.into())
        } else {
            Ok(usize::MAX)
        })
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Intake<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        while !self.pieces.has_output() {
            // The WebSocket sees only pieces, so it would not refuse such a frame at its header.
            if self.pieces.is_longer_than(self.longest_message()) {
                return Poll::Ready(Err(io::ErrorKind::InvalidData.into()));
            }
            let room = ready!(self.poll_room(cx))?.min(PIECE_BYTES);
            let mut space = [MaybeUninit::uninit(); PIECE_BYTES];
            let mut input = ReadBuf::uninit(&mut space[..room]);
            ready!(Pin::new(&mut self.stream).poll_read(cx, &mut input))?;
            if input.filled().is_empty() {
                break;
            }
            self.read += input.filled().len();
            self.pieces.put(input.filled());
        }
        self.pieces.take(buffer);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Intake<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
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
        // The WebSocket flushes only once it has written its whole queue.
        self.pings = 0;
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
