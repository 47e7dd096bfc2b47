//! A WebSocket to a relay, for the parts of the fleet that speak the protocol themselves.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use circlestore::{Itinerary, KnownRelays};
use circlestore_protocol::{
    FlowReceiver, Identity, OfferTerms, StoreId,
    codec::{decode, encode},
    message::{Fragment, Hello, Mark, ToDevice, ToRelay, VERSION},
};
use futures_util::{SinkExt, StreamExt};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    time::Instant,
};
use tokio_rustls::{
    TlsConnector,
    rustls::{
        self,
        pki_types::{CertificateDer, ServerName, pem::PemObject},
    },
};
use tokio_util::io::{InspectReader, InspectWriter};
use tokio_websockets::{ClientBuilder, Message, WebSocketStream};
use url::Url;

use crate::link::{Counts, LinkClass};

/// How long a relay may take to complete its first handshake with the lab.
const FIRST_HANDSHAKE: Duration = Duration::from_secs(30);

/// The first bytes of the two messages of flow control. Looking for these spares a light device
/// from decoding the blocks that another has already checked.
static FLOW_TAGS: LazyLock<[u8; 2]> = LazyLock::new(|| {
    let fragment = Fragment {
        is_first: true,
        is_last: true,
        bytes: Bytes::new(),
    };
    [ToDevice::Probe(0), ToDevice::Fragment(fragment)].map(|message| encode(&message)[0])
});

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

/// Where the relays are.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Relays {
    pub urls: Vec<String>,
    /// PEM certificates to trust beside the system's.
    pub authority: Option<String>,
}

pub struct Dialer {
    urls: Vec<Url>,
    tls: TlsConnector,
}

pub struct Socket {
    stream: WebSocketStream<Box<dyn Stream>>,
    flow: FlowReceiver,
    /// Whether an acknowledgement has yet to be flushed.
    is_acknowledging: bool,
    heard_at: Arc<Mutex<Instant>>,
}

impl Dialer {
    pub fn new(relays: &Relays) -> Result<Self> {
        let parse = |url: &String| {
            let parsed = Url::parse(url)
                .ok()
                .filter(|it| ["ws", "wss"].contains(&it.scheme()));
            parsed.with_context(|| format!("{url} is not a ws:// or wss:// address"))
        };
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        for certificate in relays
            .authority
            .iter()
            .flat_map(|pem| CertificateDer::pem_slice_iter(pem.as_bytes()))
        {
            roots.add(certificate?)?;
        }
        let provider = rustls::crypto::aws_lc_rs::default_provider().into();
        let builder = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?;
        let mut config = builder.with_root_certificates(roots).with_no_client_auth();
        // Devices share no session tickets.
        config.resumption = rustls::client::Resumption::disabled();
        Ok(Self {
            urls: relays.urls.iter().map(parse).collect::<Result<_>>()?,
            tls: Arc::new(config).into(),
        })
    }

    /// The way round the relays of a device that has not been to any.
    pub fn itinerary(&self, store: StoreId) -> Itinerary {
        let mut own = Vec::from_iter(
            self.urls
                .iter()
                .map(|it| it.as_str().trim_end_matches('/').to_owned()),
        );
        own.shuffle(&mut rand::rng());
        Itinerary::new(store, own, KnownRelays::default(), unix_ms())
    }

    /// Fails unless every relay completes a handshake. A device that cannot connect only tries
    /// again, so a wrong address or certificate would otherwise look like a slow run.
    pub async fn check(&self) -> Result<()> {
        for (relay, url) in self.urls.iter().enumerate() {
            let give_up = Instant::now() + FIRST_HANDSHAKE;
            loop {
                let dialed = tokio::time::timeout_at(give_up, self.dial(relay, None)).await;
                let Err(error) = dialed.context("it is silent").flatten() else {
                    break;
                };
                // A relay that is starting refuses connections or hangs up. Bad data stays bad.
                let kind = error.downcast_ref().map(std::io::Error::kind);
                if kind == Some(std::io::ErrorKind::InvalidData) || Instant::now() >= give_up {
                    return Err(error.context(format!("the handshake with {url} failed")));
                }
                tokio::time::sleep_until(give_up.min(Instant::now() + FIRST_HANDSHAKE / 100)).await;
            }
        }
        Ok(())
    }

    /// Connects to the relay with this number, counting round, and returns its challenge too.
    pub async fn dial(&self, relay: usize, link: Option<LinkClass>) -> Result<(Socket, Challenge)> {
        let url = &self.urls[relay % self.urls.len()];
        let mut socket = (self.open(url, link, Counts::default(), Duration::MAX)).await?;
        let challenge = Challenge::of(url.as_str(), socket.receive().await?)?;
        Ok((socket, challenge))
    }

    /// Connects to the relay whose turn it is, or to the one that it directs to. It counts the connections' bytes.
    pub async fn follow(
        &self,
        itinerary: &mut Itinerary,
        (link, counts): (Option<LinkClass>, Counts),
        patience: Duration,
    ) -> Result<(Socket, Challenge)> {
        loop {
            let url = itinerary.url().parse()?;
            let mut socket = self.open(&url, link, counts.clone(), patience).await?;
            loop {
                match step(patience, socket.receive()).await?? {
                    ToDevice::Directions(directions) => {
                        let is_sent_away = directions.is_sent_away;
                        itinerary.follow(directions, unix_ms());
                        if is_sent_away {
                            break;
                        }
                    }
                    first => return Ok((socket, Challenge::of(itinerary.relay(), first)?)),
                }
            }
        }
    }

    async fn open(
        &self,
        url: &Url,
        link: Option<LinkClass>,
        counts: Counts,
        patience: Duration,
    ) -> Result<Socket> {
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        let port = url.port_or_known_default().unwrap_or_default();
        let tcp = step(patience, TcpStream::connect((host, port))).await??;
        tcp.set_nodelay(true)?;
        let mut stream: Box<dyn Stream> = match link {
            Some(link) => Box::new(link.behind(tcp)),
            None => Box::new(tcp),
        };
        let heard_at = Arc::new(Mutex::new(Instant::now()));
        let (heard, sent) = (heard_at.clone(), counts.clone());
        let count = |counter: &AtomicU64, bytes: &[u8]| {
            counter.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        };
        let counted = InspectWriter::new(stream, move |bytes| count(&sent[0], bytes));
        stream = Box::new(InspectReader::new(counted, move |bytes| {
            count(&counts[1], bytes);
            *heard.lock() = Instant::now()
        }));
        if url.scheme() == "wss" {
            let name = ServerName::try_from(host.to_owned())?;
            stream = Box::new(step(patience, self.tls.connect(name, stream)).await??);
        }
        let client = ClientBuilder::new().uri(url.as_str())?;
        let (stream, _) = step(patience, client.connect_on(stream)).await??;
        Ok(Socket {
            stream,
            flow: FlowReceiver::default(),
            is_acknowledging: false,
            heard_at,
        })
    }
}

/// As in the library, each step of a connection has the whole patience.
async fn step<T>(patience: Duration, work: impl Future<Output = T>) -> Result<T> {
    (tokio::time::timeout(patience, work).await).context("the relay is silent")
}

pub fn unix_ms() -> u64 {
    let elapsed = std::time::UNIX_EPOCH.elapsed();
    elapsed.map_or(0, |it| it.as_millis() as u64)
}

/// What a greeting is signed for.
#[derive(Clone)]
pub struct Challenge {
    relay: String,
    nonce: [u8; 16],
}

impl Challenge {
    fn of(relay: &str, first: ToDevice) -> Result<Self> {
        let ToDevice::Challenge { version, nonce, .. } = first else {
            bail!("no challenge")
        };
        ensure!(version >= VERSION, "the relay speaks version {version}");
        let relay = relay.into();
        Ok(Self { relay, nonce })
    }
}

/// The answer to a challenge. Without terms, every entry after the cursors is sent.
pub fn hello(
    store: StoreId,
    identity: &Identity,
    Challenge { relay, nonce }: Challenge,
    roster: Mark,
    data: Mark,
    terms: Option<OfferTerms>,
) -> ToRelay {
    let (keys, signature) = (
        identity.keys(),
        identity.sign(Hello::proof(store, &relay, &nonce)),
    );
    ToRelay::Hello(
        Hello {
            store,
            relay,
            keys,
            signature,
            roster,
            data,
            rosters_only: false,
            terms,
            own_after: None,
            woke_to_send: false,
            versions: Default::default(),
            circles: None,
        }
        .into(),
    )
}

impl Socket {
    /// When bytes last arrived. As in the library, a large message on a slow link is not silence.
    pub fn heard_at(&self) -> Instant {
        *self.heard_at.lock()
    }

    pub async fn send(&mut self, messages: impl IntoIterator<Item = ToRelay>) -> Result<()> {
        for message in messages {
            self.stream.feed(Message::binary(encode(&message))).await?;
        }
        Ok(self.stream.flush().await?)
    }

    /// The next whole message, still encoded. Asking for it acknowledges those before it. It is
    /// safe to cancel.
    pub async fn receive_bytes(&mut self) -> Result<Bytes> {
        loop {
            self.acknowledge().await?;
            let message = self.stream.next().await.context("the relay hung up")??;
            if !message.is_binary() {
                continue;
            }
            let bytes = Bytes::from(message.into_payload());
            if !bytes.first().is_some_and(|tag| FLOW_TAGS.contains(tag)) {
                return Ok(bytes);
            }
            match decode(&bytes)? {
                ToDevice::Fragment(fragment) => {
                    if let Some(whole) = self.flow.join(fragment)? {
                        return Ok(whole);
                    }
                }
                probe => drop(self.flow.receive(probe)?),
            }
        }
    }

    async fn acknowledge(&mut self) -> Result<()> {
        // The probe is taken only once there is room for its answer, so cancelling loses nothing.
        std::future::poll_fn(|cx| self.stream.poll_ready_unpin(cx)).await?;
        if let Some(acknowledgement) = self.flow.acknowledgement(0) {
            self.stream
                .start_send_unpin(Message::binary(encode(&acknowledgement)))?;
            self.is_acknowledging = true;
        }
        if self.is_acknowledging {
            self.stream.flush().await?;
            self.is_acknowledging = false;
        }
        Ok(())
    }

    pub async fn receive(&mut self) -> Result<ToDevice> {
        loop {
            match decode(&self.receive_bytes().await?)? {
                ToDevice::Wait => {}
                ToDevice::Bye(close_reason) => bail!("the relay said {close_reason:?}"),
                message => return Ok(message),
            }
        }
    }
}
