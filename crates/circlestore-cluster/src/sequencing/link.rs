//! The calling end of the connection to another relay. It is dialled when it is needed, and the other end closes it
//! after a minute without use.

use std::{collections::BTreeMap, io, sync::Arc, task::Poll, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{StoreId, codec::encode};
use circlestore_relay::sequencer::{Request, SequencerAnswer};
use futures_util::{
    SinkExt, Stream, StreamExt,
    stream::{self, BoxStream, SelectAll},
};
use parking_lot::Mutex;
use tokio::{
    net::TcpStream,
    sync::{mpsc, watch},
    time::{Instant, sleep, timeout, timeout_at},
};
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_util::{
    codec::{FramedRead, FramedWrite},
    task::AbortOnDropHandle,
};

use super::wire::{Call, ConversationId, PeerReply, Socket, VERSIONS, frames, receive, send_all};
use crate::{placement::Address, tls::ClusterTls};

/// How often a request that is late must say so, for the link to count as awaited.
pub(super) const LATE_AFTER: Duration = Duration::from_millis(125);
/// A connection is given up when a ping has had no answer for so long.
const SILENT_SEQUENCER: Duration = Duration::from_secs(2);
const CONNECT_WITHIN: Duration = Duration::from_secs(1);
const DIAL_AGAIN_AFTER: Duration = Duration::from_millis(25);
/// How many of a conversation's requests may wait for their turn on the connection.
const WAITING_REQUESTS: usize = 64;

/// An answer, or why the other relay cannot open the store.
pub(super) type Reply = Result<SequencerAnswer, String>;

pub(super) struct Link {
    errands: mpsc::UnboundedSender<Errand>,
    news: Arc<Mutex<LinkNews>>,
    awaited_at: Mutex<Option<Instant>>,
    pinged_at: PingedAt,
    _task: AbortOnDropHandle<()>,
}

/// What has happened since it was last asked.
#[derive(Default)]
pub(super) struct LinkNews {
    pub has_heard: bool,
    /// Whether a request has been waiting for longer than is usual.
    pub is_awaited: bool,
    /// Why the connection failed, for the operator.
    pub error: Option<String>,
}

/// The time of the oldest ping that nothing has been heard since, even if the socket has not taken it.
type PingedAt = watch::Sender<Option<Instant>>;

enum Errand {
    Ping,
    Converse(Conversation),
}

struct Conversation {
    store: StoreId,
    requests: mpsc::Receiver<Request>,
    replies: mpsc::UnboundedSender<Reply>,
}

/// Where each conversation's replies go. Removing one ends them.
type Listeners = Mutex<BTreeMap<ConversationId, mpsc::UnboundedSender<Reply>>>;

impl Link {
    pub fn to(address: Address, tls: ClusterTls) -> Self {
        let (errands, mut waiting) = mpsc::unbounded_channel();
        let news = Arc::<Mutex<LinkNews>>::default();
        let (told, pinged_at) = (news.clone(), PingedAt::default());
        let pings = pinged_at.clone();
        let task = tokio::spawn(async move {
            // If the connection fails, so do the conversations that wanted it. Their routes begin others.
            while let Some(first) = waiting.recv().await {
                let mut errands = vec![first];
                let connection = async {
                    let socket = timeout(CONNECT_WITHIN, dial(&tls, &address)).await??;
                    let later = stream::poll_fn(|cx| waiting.poll_recv(cx));
                    carry(
                        socket,
                        stream::iter(errands.drain(..)).chain(later),
                        &told,
                        &pings,
                    )
                    .await
                };
                if let Err(error) = connection.await {
                    told.lock().error = Some(error.to_string());
                }
                errands.extend(std::iter::from_fn(|| waiting.try_recv().ok()));
                sleep(DIAL_AGAIN_AFTER).await;
            }
        });
        Self {
            errands,
            news,
            awaited_at: Mutex::default(),
            pinged_at,
            _task: AbortOnDropHandle::new(task),
        }
    }

    pub fn take_news(&self) -> LinkNews {
        LinkNews {
            is_awaited: (self.awaited_at.lock()).is_some_and(|it| it.elapsed() < 4 * LATE_AFTER),
            ..std::mem::take(&mut self.news.lock())
        }
    }

    pub fn note_late_request(&self) {
        *self.awaited_at.lock() = Some(Instant::now());
    }

    pub fn ping(&self) {
        if self.pinged_at.borrow().is_none() {
            self.pinged_at.send_replace(Some(Instant::now()));
        }
        let _ = self.errands.send(Errand::Ping);
    }

    /// Sends a store's requests, once there is a connection. The replies end when that fails, or the other
    /// relay ends the conversation.
    pub fn converse<'a>(
        &self,
        store: StoreId,
        requests: impl Stream<Item = Request> + Send + 'a,
    ) -> BoxStream<'a, Reply> {
        let (sender, sent) = mpsc::channel(WAITING_REQUESTS);
        let (replies, mut received) = mpsc::unbounded_channel();
        let _ = self.errands.send(Errand::Converse(Conversation {
            store,
            requests: sent,
            replies,
        }));
        let sending = async move {
            let mut requests = std::pin::pin!(requests);
            while let Some(request) = requests.next().await
                && sender.send(request).await.is_ok()
            {}
        };
        let replies = stream::poll_fn(move |cx| received.poll_recv(cx));
        replies.take_until(sending).boxed()
    }
}

/// How many devices of each store are connected to a relay.
pub(crate) async fn ask_for_census(
    tls: &ClusterTls,
    relay: &str,
) -> io::Result<BTreeMap<StoreId, usize>> {
    let (reader, writer) = tokio::io::split(dial(tls, relay).await?);
    let (mut reader, mut writer) = (
        FramedRead::new(reader, frames()),
        FramedWrite::new(writer, frames()),
    );
    writer.feed(Bytes::from(encode(&VERSIONS))).await?;
    writer.send(Bytes::from(encode(&Call::Census))).await?;
    loop {
        if let PeerReply::Census(census) = receive(&mut reader).await? {
            return Ok(census);
        }
    }
}

async fn dial(tls: &ClusterTls, address: &str) -> io::Result<Box<dyn Socket>> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    let Some(tls) = tls else {
        return Ok(Box::new(socket));
    };
    let host = address
        .rsplit_once(':')
        .map_or(address, |(host, _)| host)
        .trim_matches(['[', ']']);
    let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
    Ok(Box::new(
        tls.current().connector.connect(name, socket).await?,
    ))
}

/// Carries conversations until the connection fails, which ends them all.
async fn carry(
    socket: Box<dyn Socket>,
    errands: impl Stream<Item = Errand> + Unpin + Send,
    news: &Mutex<LinkNews>,
    pinged_at: &PingedAt,
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(socket);
    let mut reader = FramedRead::new(reader, frames());
    let mut writer = FramedWrite::new(writer, frames());
    writer.send(Bytes::from(encode(&VERSIONS))).await?;
    let listeners = &Listeners::default();
    pinged_at.send_replace(None);
    let hearing = async {
        loop {
            let reply = receive(&mut reader).await?;
            pinged_at.send_if_modified(|it| it.take().is_some());
            news.lock().has_heard = true;
            pass_on(reply, listeners);
        }
    };
    tokio::select! {
        biased;
        ended = hearing => ended,
        ended = send_all(calls(errands, listeners), writer) => ended,
        () = silence(pinged_at.subscribe()) => Err(io::ErrorKind::TimedOut.into()),
    }
}

async fn silence(mut pinged_at: watch::Receiver<Option<Instant>>) {
    loop {
        let since = *pinged_at.borrow_and_update();
        match since {
            Some(since)
                if timeout_at(since + SILENT_SEQUENCER, pinged_at.changed())
                    .await
                    .is_err() =>
            {
                return;
            }
            Some(_) => {}
            None => drop(pinged_at.changed().await),
        }
    }
}

/// The calls of all conversations. They take turns, so one store's burst delays no other.
fn calls<'a>(
    mut errands: impl Stream<Item = Errand> + Unpin + Send + 'a,
    listeners: &'a Listeners,
) -> BoxStream<'a, Call> {
    let (mut running, mut latest) = (SelectAll::new(), 0);
    let next = move |cx: &mut std::task::Context| {
        while let Poll::Ready(Some(errand)) = errands.poll_next_unpin(cx) {
            match errand {
                Errand::Ping => return Poll::Ready(Some(Call::Ping)),
                // Its store may have turned to another sequencer while there was no connection.
                Errand::Converse(it) if it.replies.is_closed() => {}
                Errand::Converse(conversation) => {
                    latest += 1;
                    running.push(conversation.begin(latest, listeners));
                }
            }
        }
        match running.poll_next_unpin(cx) {
            Poll::Ready(None) => Poll::Pending,
            call => call,
        }
    };
    stream::poll_fn(next).boxed()
}

impl Conversation {
    fn begin(mut self, id: ConversationId, listeners: &Listeners) -> BoxStream<'_, Call> {
        listeners.lock().insert(id, self.replies);
        let requests = stream::poll_fn(move |cx| self.requests.poll_recv(cx));
        let end = async move {
            listeners.lock().remove(&id);
            Call::End(id)
        };
        stream::iter([Call::Begin(id, self.store)])
            .chain(requests.map(move |request| Call::Request(id, request)))
            .chain(stream::once(end))
            .boxed()
    }
}

fn pass_on(reply: PeerReply, listeners: &Listeners) {
    let mut listeners = listeners.lock();
    match reply {
        PeerReply::Alive | PeerReply::Census(_) => {}
        PeerReply::Answer(id, answer) => {
            if let Some(listener) = listeners.get(&id) {
                let _ = listener.send(Ok(answer));
            }
        }
        PeerReply::Ended(id, reason) => {
            if let Some((listener, reason)) = listeners.remove(&id).zip(reason) {
                let _ = listener.send(Err(reason));
            }
        }
    }
}
