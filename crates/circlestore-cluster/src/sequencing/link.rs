//! The calling end of the connection to another relay. It is dialled again whenever it fails.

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
    sync::mpsc,
    time::{sleep, timeout},
};
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_util::{
    codec::{FramedRead, FramedWrite},
    task::AbortOnDropHandle,
};

use super::{
    roll::Address,
    wire::{Call, ConversationId, PeerReply, Socket, VERSIONS, frames, receive, send_all},
};
use crate::tls::ClusterTls;

const PING_EVERY: Duration = Duration::from_millis(100);
const SILENT_SEQUENCER: Duration = Duration::from_secs(2);
const CONNECT_WITHIN: Duration = Duration::from_secs(1);
const DIAL_AGAIN_AFTER: Duration = Duration::from_millis(25);
/// How many of a conversation's requests may wait for their turn on the connection.
const WAITING_REQUESTS: usize = 64;

/// An answer, or why the other relay cannot open the store.
pub(super) type Reply = Result<SequencerAnswer, String>;

pub(super) struct Link {
    conversations: mpsc::UnboundedSender<Conversation>,
    news: Arc<Mutex<LinkNews>>,
    _task: AbortOnDropHandle<()>,
}

/// What has happened since it was last asked.
#[derive(Default)]
pub(super) struct LinkNews {
    pub has_heard: bool,
    /// Why the connection failed, for the operator.
    pub error: Option<String>,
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
        let (conversations, mut waiting) = mpsc::unbounded_channel();
        let news = Arc::<Mutex<LinkNews>>::default();
        let told = news.clone();
        let task = tokio::spawn(async move {
            loop {
                let connection = async {
                    let socket = timeout(CONNECT_WITHIN, dial(&tls, &address)).await??;
                    carry(socket, &mut waiting, &told).await
                };
                if let Err(error) = connection.await {
                    told.lock().error = Some(error.to_string());
                }
                sleep(DIAL_AGAIN_AFTER).await;
            }
        });
        Self {
            conversations,
            news,
            _task: AbortOnDropHandle::new(task),
        }
    }

    pub fn take_news(&self) -> LinkNews {
        std::mem::take(&mut self.news.lock())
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
        let _ = self.conversations.send(Conversation {
            store,
            requests: sent,
            replies,
        });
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
    waiting: &mut mpsc::UnboundedReceiver<Conversation>,
    news: &Mutex<LinkNews>,
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(socket);
    let mut reader = FramedRead::new(reader, frames());
    let mut writer = FramedWrite::new(writer, frames());
    writer.send(Bytes::from(encode(&VERSIONS))).await?;
    let listeners = &Listeners::default();
    let hearing = async {
        loop {
            let reply = receive(&mut reader, SILENT_SEQUENCER).await?;
            news.lock().has_heard = true;
            pass_on(reply, listeners);
        }
    };
    let pings = (PING_EVERY, || Some(Call::Ping));
    tokio::select! {
        ended = hearing => ended,
        ended = send_all(calls(waiting, listeners), pings, writer) => ended,
    }
}

/// The calls of all conversations. They take turns, so one store's burst delays no other.
fn calls<'a>(
    waiting: &'a mut mpsc::UnboundedReceiver<Conversation>,
    listeners: &'a Listeners,
) -> BoxStream<'a, Call> {
    let (mut running, mut latest) = (SelectAll::new(), 0);
    let next = move |cx: &mut std::task::Context| {
        while let Poll::Ready(Some(conversation)) = waiting.poll_recv(cx) {
            // Its store may have turned to another sequencer while there was no connection.
            if !conversation.replies.is_closed() {
                latest += 1;
                running.push(conversation.begin(latest, listeners));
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
        PeerReply::Alive => {}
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
