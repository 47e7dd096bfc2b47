//! Accepting connections, and taking each through TLS and HTTP to a session.

use std::{
    future::poll_fn,
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use circlestore_protocol::{codec::encode, message::ToDevice};
use futures_util::{Sink, SinkExt, StreamExt, future::Abortable, stream};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest},
    net::{TcpListener, TcpSocket, TcpStream},
    runtime::Handle,
    time::{sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use super::{
    Renewable,
    capacity::Capacity,
    config::Tls,
    http,
    intake::LargeMessages,
    names::OwnNames,
    places::{Occupant, Places},
    socket::Socket,
    tokio_host::TokioHost,
    visitors::Visitors,
};
use crate::{
    Host, Hub,
    scheduler::{Claim, Class},
};

/// Connections that the kernel holds until they are accepted, if its own limit allows: a fleet can
/// return at once.
const BACKLOG: u32 = 16_384;
/// An evicted connection keeps its file until its task has run. With so many, the listener waits, or a
/// storm would use up the files that are kept for the engines.
const MOST_CLOSING: usize = 32;
/// The kernel drops a peer that has taken nothing for this long.
#[cfg(target_os = "linux")]
const STALLED: Duration = Duration::from_secs(60);
/// The kernel takes no more while it has this much unsent. An answer waits behind those bytes if a
/// link slows down before flow control has noticed.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 32 << 10;
/// How long a device has to close its side. Closing ours first could destroy a close reason that it
/// has yet to read.
const LINGER: Duration = Duration::from_secs(2);

pub(super) fn bind(address: SocketAddr, threads: &Handle) -> io::Result<(TcpListener, SocketAddr)> {
    let _whose_driver_watches_it = threads.enter();
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    let address = socket.local_addr()?;
    Ok((socket.listen(BACKLOG)?, address))
}

pub(super) struct Listener {
    hub: Arc<Hub>,
    host: Arc<TokioHost>,
    tls: Renewable<Tls>,
    large: LargeMessages,
    connections: Places,
    sessions: Places,
    pub visitors: Arc<Visitors>,
    pub serving: TaskTracker,
    pub closing: CancellationToken,
}

impl Listener {
    pub fn new(hub: Arc<Hub>, host: Arc<TokioHost>, tls: Renewable<Tls>) -> Arc<Self> {
        let (large, serving, closing) = Default::default();
        let allowed = hub.context().limits().max_connections;
        let capacity = Capacity::of_this_process(allowed);
        (hub.context().metrics().connection_limit).set(capacity.sessions as i64);
        if capacity.sessions < allowed {
            let connections = capacity.sessions;
            tracing::info!(connections, "files or memory allow only so many");
        }
        let moved = hub.context().metrics().moved.clone();
        Arc::new(Self {
            visitors: Visitors::new(capacity.sessions, host.sessions.clone(), moved).into(),
            hub,
            host,
            tls,
            large,
            connections: Places::new(capacity.connections),
            sessions: Places::new(capacity.sessions),
            serving,
            closing,
        })
    }

    pub async fn accept(self: Arc<Self>, port: TcpListener) {
        let places = &self.connections;
        while let Some(accepted) = self.closing.run_until_cancelled(port.accept()).await {
            let (stream, peer) = match accepted {
                Ok(accepted) => accepted,
                Err(error) if is_out_of_files(&error) && places.evict_a_stranger() => {
                    sleep(Duration::from_millis(1)).await;
                    continue;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            let occupant = Occupant::default();
            let Some(place) = places.take(&occupant) else {
                tracing::debug!(%peer, "a connection is over the limit");
                continue;
            };
            let listener = self.clone();
            self.host.run_among_sessions(async move {
                let serving = listener.secure(stream, peer.ip(), &occupant);
                if let Some(Err(error)) = occupant.eviction.run_until_cancelled(serving).await {
                    tracing::debug!(%peer, %error, "a connection failed before its session");
                }
                drop(place);
            });
            while places.excess() >= MOST_CLOSING {
                sleep(Duration::from_millis(1)).await;
            }
        }
    }

    async fn secure(&self, stream: TcpStream, peer: IpAddr, occupant: &Occupant) -> io::Result<()> {
        tune(SockRef::from(&stream))?;
        let tls = self.tls.current();
        Box::pin(timeout(
            self.hub.context().limits().handshake(),
            self.await_turn(&stream, &tls),
        ))
        .await??;
        let Some(acceptor) = &tls.acceptor else {
            return Box::pin(self.serve(stream, peer, occupant, &tls.names)).await;
        };
        let stream = Box::pin(timeout(
            self.hub.context().limits().handshake(),
            acceptor.accept(stream),
        ))
        .await??;
        Box::pin(self.serve(Box::new(stream), peer, occupant, &tls.names)).await
    }

    /// No handshake is spent on a device that gave up while it waited.
    async fn await_turn(&self, stream: &TcpStream, tls: &Tls) -> io::Result<()> {
        stream.readable().await?;
        let claim = Claim::new(Class::Handshake, self.host.now());
        self.hub.context().scheduler().turn(claim).await;
        let has_left = stream.ready(Interest::READABLE).await?.is_read_closed();
        if has_left && tls.acceptor.is_some() {
            Err(io::ErrorKind::ConnectionAborted.into())
        } else {
            Ok(())
        }
    }

    async fn serve(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        peer: IpAddr,
        occupant: &Occupant,
        names: &OwnNames,
    ) -> io::Result<()> {
        let admit = || self.sessions.take(occupant);
        let answering = http::answer(stream, &self.hub, names, admit);
        if let Some((stream, request, _place)) = Box::pin(answering).await? {
            let caller = &occupant.caller;
            let is_own_url = |url: &str| names.include(url, &request.name, peer);
            let _serving = self.serving.token();
            let socket = Arc::new(Mutex::new(Socket::new(
                stream,
                self.large.clone(),
                Arc::clone(caller),
            )));
            let (context, mut inquiry) = (self.hub.context(), None);
            let (mut strangers_message, mut is_sent_away) = (None, false);
            if let Some(asked) = request.inquiry
                && let fellows = self.visitors.inquirers(asked.store)
                && let Some(directions) =
                    (context.router()).directions(asked, fellows, &|it| request.name.is_that_of(it))
            {
                (inquiry, is_sent_away) = (Some(asked), directions.is_sent_away);
                context.metrics().redirected.inc_by(is_sent_away.into());
                queue(&socket, ToDevice::Directions(directions).into()).await;
            }
            if !is_sent_away {
                let incoming = stream::poll_fn(|cx| socket.lock().poll_next_unpin(cx));
                let (presence, ending) = self.visitors.enter(caller.clone(), inquiry);
                let session = self
                    .hub
                    .serve_noting(caller, is_own_url, incoming, socket.clone());
                strangers_message = Abortable::new(session, ending).await.ok();
                if let Some(farewell) = presence.take_farewell() {
                    queue(&socket, farewell).await;
                }
            }
            let _ = timeout(LINGER, poll_fn(|cx| socket.lock().poll_close_unpin(cx))).await;
            drop(socket);
            drop(strangers_message);
        }
        Ok(())
    }
}

/// The message goes out with the session's first, or as the socket is closed.
async fn queue(socket: &Mutex<impl Sink<Bytes> + Unpin>, message: Box<ToDevice>) {
    let room = poll_fn(|cx| socket.lock().poll_ready_unpin(cx).map(|it| it.is_ok()));
    if timeout(LINGER, room).await == Ok(true) {
        let _ = socket.lock().start_send_unpin(encode(&message).into());
    }
}

/// Something else in the process may have taken more than its share. The standard library has no name for
/// this error, `EMFILE`.
fn is_out_of_files(error: &io::Error) -> bool {
    cfg!(unix) && error.raw_os_error() == Some(24)
}

fn tune(socket: SockRef) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        // Some sandboxes lack these, and a relay works without them.
        let _ = socket.set_tcp_user_timeout(Some(STALLED));
        let _ = socket.set_tcp_notsent_lowat(UNSENT_BYTES);
    }
    socket.set_tcp_nodelay(true)
}
