//! The connection over which one relay forwards one store's requests to another.
//!
//! The caller names its versions and the store, then sends requests, with pings among them. The sequencer answers in
//! order, and says that it is alive for as long as it hears the caller, so a cut in either
//! direction is silence to the caller. If it cannot answer a request, it hangs up, and the caller
//! sends the rest again.

use std::{
    io,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use bytes::Bytes;
use circlestore_protocol::{
    StoreId,
    codec::{decode, encode},
    limits::MESSAGE_BYTES,
};
use circlestore_relay::{
    Hub,
    sequencer::{Request, Sequencer, SequencerAnswer},
};
use futures_util::{
    SinkExt, Stream, StreamExt,
    future::ready,
    stream::{self, BoxStream},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncRead, AsyncWrite, WriteHalf},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{MissedTickBehavior, interval, sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, TlsConnector, rustls::pki_types::ServerName};
use tokio_util::{
    codec::{FramedRead, FramedWrite, LengthDelimitedCodec},
    io::InspectReader,
};

use super::route::QUEUE_REQUESTS;

/// The versions of this exchange that a relay knows. A link uses the newest that both ends do.
const VERSIONS: RangeInclusive<u32> = 7..=7;
const PING_EVERY: Duration = Duration::from_millis(100);
const ALIVE_EVERY: Duration = Duration::from_millis(200);
const SILENT_SEQUENCER: Duration = Duration::from_secs(2);
/// The largest request must arrive whole in this time.
const SILENT_CALLER: Duration = Duration::from_secs(60);
const CONNECT_WITHIN: Duration = Duration::from_secs(1);
const GREETING_WITHIN: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
enum Call {
    Ping,
    Request(Request),
}

#[derive(Serialize, Deserialize)]
pub(super) enum PeerReply {
    Alive,
    Answer(SequencerAnswer),
    /// Why it cannot open the store, for the caller's log. It then hangs up.
    Unable(String),
}

trait Wire: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Wire for T {}

type PeerWriter = FramedWrite<WriteHalf<Box<dyn Wire>>, LengthDelimitedCodec>;

/// A sequencer's answers, in order, up to the first request that it could not answer.
pub(super) fn answers<'a>(
    sequencer: &'a dyn Sequencer,
    requests: impl Stream<Item = Request> + Send + 'a,
) -> BoxStream<'a, PeerReply> {
    let (tickets, mut awaited) = tokio::sync::mpsc::channel(QUEUE_REQUESTS);
    let asking = async move {
        let mut requests = std::pin::pin!(requests);
        while let Some(request) = requests.next().await
            && tickets.send(sequencer.ask(request).await).await.is_ok()
        {}
    };
    let answers = stream::poll_fn(move |cx| awaited.poll_recv(cx)).then(|ticket| ticket);
    answers
        .take_until(asking)
        .scan((), |(), answer| ready(answer.ok().map(PeerReply::Answer)))
        .boxed()
}

/// Sends requests to another relay. Its replies end when it hangs up or falls silent.
pub(super) async fn forward<'a>(
    tls: Option<&TlsConnector>,
    address: &str,
    store: StoreId,
    requests: impl Stream<Item = Request> + Send + 'a,
) -> io::Result<BoxStream<'a, PeerReply>> {
    let (reader, writer) = tokio::io::split(timeout(CONNECT_WITHIN, dial(tls, address)).await??);
    let (reader, mut writer) = (
        FramedRead::new(reader, frames()),
        FramedWrite::new(writer, frames()),
    );
    writer.send(Bytes::from(encode(&(VERSIONS, store)))).await?;
    let replies = stream::unfold(reader, async |mut reader| {
        Some((
            timeout(SILENT_SEQUENCER, receive(&mut reader))
                .await
                .ok()??,
            reader,
        ))
    });
    let calls = interleave(requests.map(Call::Request).boxed(), PING_EVERY, || {
        Some(Call::Ping)
    });
    Ok(replies.take_until(send_all(calls, writer)).boxed())
}

async fn dial(tls: Option<&TlsConnector>, address: &str) -> io::Result<Box<dyn Wire>> {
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
    Ok(Box::new(tls.connect(name, socket).await?))
}

/// Serves other relays for ever. It does not ask who the sequencer should be: the caller's news may
/// be later.
pub(crate) async fn serve_peers(port: TcpListener, tls: Option<TlsAcceptor>, hub: Arc<Hub>) {
    let mut links = JoinSet::new();
    loop {
        while links.try_join_next().is_some() {}
        match port.accept().await {
            Ok((socket, peer)) => {
                let (tls, hub) = (tls.clone(), hub.clone());
                links.spawn(async move {
                    if let Err(error) = serve(socket, tls, &hub).await {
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

async fn serve(socket: TcpStream, tls: Option<TlsAcceptor>, hub: &Hub) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let (reader, writer) = tokio::io::split(match tls {
        Some(tls) => Box::new(timeout(GREETING_WITHIN, tls.accept(socket)).await??),
        None => Box::new(socket) as Box<dyn Wire>,
    });
    let (has_heard, is_listening) = (&AtomicBool::new(true), &AtomicBool::new(true));
    let mut reader = FramedRead::new(InspectReader::new(reader, hear(has_heard)), frames());
    let greeting: Option<(RangeInclusive<u32>, StoreId)> =
        timeout(GREETING_WITHIN, receive(&mut reader)).await?;
    let agreed = greeting.and_then(|(theirs, store)| Some((agreed_version(theirs)?, store)));
    let Some((_, store)) = agreed else {
        return Err(io::ErrorKind::InvalidData.into());
    };
    let sequencer = match hub.local_sequencer(store).await {
        Ok(sequencer) => sequencer,
        Err(error) => {
            let reason = [PeerReply::Unable(error.to_string())];
            send_all(stream::iter(reason), FramedWrite::new(writer, frames())).await?;
            return Err(io::Error::other(error));
        }
    };
    let requests = stream::unfold(reader, |mut reader| async move {
        is_listening.store(true, Relaxed);
        let request = next_request(&mut reader).await?;
        is_listening.store(false, Relaxed);
        Some((request, reader))
    });
    // A sequencer whose queue is full does not listen, and so cannot blame the caller for silence.
    let alive = || {
        (has_heard.swap(false, Relaxed) || !is_listening.load(Relaxed)).then_some(PeerReply::Alive)
    };
    send_all(
        interleave(answers(&*sequencer, requests), ALIVE_EVERY, alive),
        FramedWrite::new(writer, frames()),
    )
    .await
}

fn agreed_version(theirs: RangeInclusive<u32>) -> Option<u32> {
    VERSIONS.rev().find(|version| theirs.contains(version))
}

fn hear(has_heard: &AtomicBool) -> impl Fn(&[u8]) {
    |_| has_heard.store(true, Relaxed)
}

async fn next_request(
    reader: &mut FramedRead<impl AsyncRead + Unpin, LengthDelimitedCodec>,
) -> Option<Request> {
    loop {
        if let Call::Request(request) = timeout(SILENT_CALLER, receive(reader)).await.ok()?? {
            return Some(request);
        }
    }
}

/// The messages until they end, and among them whatever `beat` has to say, at once and then
/// regularly.
fn interleave<'a, T: 'a>(
    mut messages: BoxStream<'a, T>,
    every: Duration,
    beat: impl Fn() -> Option<T> + Send + 'a,
) -> BoxStream<'a, T> {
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
    stream::poll_fn(next).boxed()
}

fn frames() -> LengthDelimitedCodec {
    LengthDelimitedCodec::builder()
        .max_frame_length(2 * MESSAGE_BYTES)
        .new_codec()
}

async fn receive<T: DeserializeOwned>(
    reader: &mut FramedRead<impl AsyncRead + Unpin, LengthDelimitedCodec>,
) -> Option<T> {
    decode(&reader.next().await?.ok()?).ok()
}

/// It flushes whenever it has to wait for a message, so messages that are ready together share a
/// packet.
async fn send_all(
    messages: impl Stream<Item = impl Serialize>,
    writer: PeerWriter,
) -> io::Result<()> {
    messages
        .map(|message| Ok(Bytes::from(encode(&message))))
        .forward(writer)
        .await
}
