//! Answering the requests that other relays forward.

use std::{collections::BTreeMap, io, ops::RangeInclusive, sync::Arc, time::Duration};

use circlestore_protocol::StoreId;
use circlestore_relay::{
    Hub, Visitors,
    sequencer::{Request, Sequencer, SequencerAnswer},
};
use futures_util::{
    Stream, StreamExt,
    future::ready,
    stream::{self, BoxStream},
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use tokio_util::{
    codec::{FramedRead, FramedWrite},
    io::InspectReader,
    task::AbortOnDropHandle,
};

use super::{
    LeaseHolder,
    route::QUEUE_REQUESTS,
    wire::{Call, ConversationId, PeerReply, Socket, VERSIONS, frames, receive, send_all},
};
use crate::tls::ClusterTls;

const ALIVE_EVERY: Duration = Duration::from_millis(200);
/// The largest request must arrive whole in this time.
const SILENT_CALLER: Duration = Duration::from_secs(60);
const GREETING_WITHIN: Duration = Duration::from_secs(5);

pub(crate) struct PeerServer {
    pub tls: ClusterTls,
    pub hub: Arc<Hub>,
    pub holder: Arc<LeaseHolder>,
    pub visitors: Arc<Visitors>,
}

/// A sequencer's answers, in order, up to the first request that it could not answer.
pub(super) fn answers<'a>(
    sequencer: &'a dyn Sequencer,
    requests: impl Stream<Item = Request> + Send + 'a,
) -> BoxStream<'a, SequencerAnswer> {
    let (tickets, mut awaited) = mpsc::channel(QUEUE_REQUESTS);
    let asking = async move {
        let mut requests = std::pin::pin!(requests);
        while let Some(request) = requests.next().await
            && tickets.send(sequencer.ask(request).await).await.is_ok()
        {}
    };
    let answers = stream::poll_fn(move |cx| awaited.poll_recv(cx)).then(|ticket| ticket);
    answers
        .take_until(asking)
        .scan((), |(), answer| ready(answer.ok()))
        .boxed()
}

impl PeerServer {
    /// Serves other relays for ever. It does not ask who the sequencer should be: the caller's news may
    /// be later.
    pub async fn run(self, port: TcpListener) {
        let (server, mut links) = (Arc::new(self), JoinSet::new());
        loop {
            while links.try_join_next().is_some() {}
            match port.accept().await {
                Ok((socket, peer)) => {
                    let server = server.clone();
                    links.spawn(async move {
                        if let Err(error) = server.serve(socket).await {
                            tracing::debug!(%peer, %error, "a link from another relay failed");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept another relay");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    async fn serve(self: Arc<Self>, socket: TcpStream) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let (reader, writer) = tokio::io::split(match &self.tls {
            Some(tls) => {
                Box::new(timeout(GREETING_WITHIN, tls.current().acceptor.accept(socket)).await??)
            }
            None => Box::new(socket) as Box<dyn Socket>,
        });
        // Neither queue needs a bound, since a caller has only so many of a store's requests unanswered. So
        // a store whose sequencer is full keeps no other from being heard.
        let (replies, mut unsent) = mpsc::unbounded_channel();
        let mut reader = FramedRead::new(InspectReader::new(reader, say_alive(&replies)), frames());
        let theirs: RangeInclusive<u32> = timeout(GREETING_WITHIN, receive(&mut reader)).await??;
        if !VERSIONS
            .into_iter()
            .any(|version| theirs.contains(&version))
        {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let hearing = async {
            let mut conversations = BTreeMap::new();
            loop {
                match timeout(SILENT_CALLER, receive(&mut reader)).await?? {
                    Call::Ping => drop(replies.send(PeerReply::Alive)),
                    Call::Census => drop(replies.send(PeerReply::Census(self.visitors.census()))),
                    Call::Begin(id, store) => {
                        let (queue, requests) = mpsc::unbounded_channel();
                        let answering = self.clone().answer(id, store, requests, replies.clone());
                        let task = AbortOnDropHandle::new(tokio::spawn(answering));
                        conversations.insert(id, (queue, task));
                    }
                    Call::Request(id, request) => {
                        let (queue, _) =
                            conversations.get(&id).ok_or(io::ErrorKind::InvalidData)?;
                        self.holder.note_request();
                        let _ = queue.send(request);
                    }
                    Call::End(id) => drop(conversations.remove(&id)),
                }
            }
        };
        let unsent = stream::poll_fn(move |cx| unsent.poll_recv(cx)).boxed();
        tokio::select! {
            ended = hearing => ended,
            ended = send_all(unsent, FramedWrite::new(writer, frames())) => ended,
        }
    }

    async fn answer(
        self: Arc<Self>,
        id: ConversationId,
        store: StoreId,
        mut requests: mpsc::UnboundedReceiver<Request>,
        replies: mpsc::UnboundedSender<PeerReply>,
    ) {
        let opening = self.hub.local_sequencer(store);
        let reason = match self.holder.readiness.attempt(store, opening).await {
            Ok(sequencer) => {
                let requests = stream::poll_fn(move |cx| requests.poll_recv(cx));
                let mut answers = answers(&*sequencer, requests);
                while let Some(answer) = answers.next().await {
                    let _ = replies.send(PeerReply::Answer(id, answer));
                }
                None
            }
            Err(error) => Some(error.to_string()),
        };
        let _ = replies.send(PeerReply::Ended(id, reason));
    }
}

/// A ping can wait behind megabytes of requests, so bytes that keep coming are answered too. A lone request is not.
fn say_alive(replies: &mpsc::UnboundedSender<PeerReply>) -> impl FnMut(&[u8]) {
    let (mut heard_at, mut said_at) = (Instant::now(), Instant::now());
    move |_| {
        let now = Instant::now();
        if now - std::mem::replace(&mut heard_at, now) >= 2 * ALIVE_EVERY {
            said_at = now;
        } else if now - said_at >= ALIVE_EVERY {
            said_at = now;
            let _ = replies.send(PeerReply::Alive);
        }
    }
}
