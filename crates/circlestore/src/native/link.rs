//! One WebSocket to one relay.

use std::{
    collections::{HashMap, VecDeque},
    future::poll_fn,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, ready},
    thread::JoinHandle,
    time::{Duration, Instant},
};

use circlestore_protocol::{
    codec::{decode, encode},
    limits,
    message::{ToDevice, ToRelay},
};
use futures_util::{SinkExt, StreamExt};
use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    time::{timeout, timeout_at},
};
use tokio_rustls::TlsConnector;
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{self, ClientRequestBuilder, Message, protocol::WebSocketConfig},
};
use tokio_util::io::InspectReader;
use url::{Host, Url};

use super::{Options, connector::Connector, retry_after::RetryAfter};
use crate::{Error, Result, Rotation, Tampering};

/// One batch holds the write lock for as long as it takes to fold this much.
const BATCH_BYTES: usize = 256 << 10;

/// Common firewalls refuse a request that has none.
pub(super) const USER_AGENT: &str = "circlestore";

trait Transport: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Transport for S {}

/// The relays that a device may connect to.
pub(super) struct Dialer {
    pub relays: Vec<Url>,
    dialling: Arc<Dialling>,
    _warm_up: Option<WarmUp>,
}

/// What each connection is opened with.
struct Dialling {
    tcp: Connector,
    tls: OnceLock<TlsConnector>,
    waits: Mutex<HashMap<Url, RetryAfter>>,
}

/// A process's first random bytes cost AWS-LC some 50 ms of gathering entropy, which can pass
/// beside other work. Dropping this waits for it, since AWS-LC aborts a process that exits
/// meanwhile.
struct WarmUp(Option<JoinHandle<()>>);

pub(super) struct RelayLink {
    socket: WebSocketStream<Box<dyn Transport>>,
    unsent: VecDeque<ToRelay>,
    /// An error that came right behind some messages, which are handled first.
    failure: Option<Error>,
    heard_at: Arc<Mutex<Instant>>,
    round_trip: Duration,
}

/// The steps of opening a connection, once TCP's is done.
struct Handshakes<'a> {
    url: &'a Url,
    patience: Duration,
    heard_at: &'a Mutex<Instant>,
    /// The time of the quickest step so far. Each takes a round trip at least, and a lost packet or
    /// a slow name lookup seldom delays them all.
    round_trip: Duration,
}

impl Dialer {
    pub fn new(relays: &[String], options: &Options) -> Result<Self> {
        let relays: Vec<_> = relays
            .iter()
            .map(|relay| check_url(relay, options))
            .collect::<Result<_>>()?;
        if relays.is_empty() {
            return Err(Error::BadRelayUrl(String::new()));
        }
        let needs_tls = relays.iter().any(|url| url.scheme() == "wss");
        let warm_up = needs_tls.then(WarmUp::start);
        let tls = needs_tls.then(|| tls_config(options)).transpose()?;
        let tls = tls.map_or_else(OnceLock::new, |config| {
            TlsConnector::from(Arc::new(config)).into()
        });
        Ok(Self {
            relays,
            dialling: Arc::new(Dialling {
                tcp: Connector::from_env(),
                tls,
                waits: Mutex::default(),
            }),
            _warm_up: warm_up,
        })
    }

    /// Gives up if the relay is silent for `patience`, and for what the link's round trip adds.
    pub fn dial(
        &self,
        url: &Url,
        patience: Duration,
    ) -> impl Future<Output = Result<RelayLink>> + use<> {
        let (url, dialling) = (url.clone(), self.dialling.clone());
        async move { dialling.connect(&url, url.as_str(), patience).await }
    }

    /// Dials the relay whose turn it is, and asks it for directions.
    pub fn dial_next(
        &self,
        rotation: &Rotation,
        options: &Options,
    ) -> Result<impl Future<Output = Result<RelayLink>> + use<>> {
        let (url, asking) = (
            check_url(rotation.relay(), options)?,
            check_url(&rotation.url(), options)?,
        );
        // A device whose own relays are all on its machine may be sent to one that is not.
        if url.scheme() == "wss" && self.dialling.tls.get().is_none() {
            let _ = self.dialling.tls.set(Arc::new(tls_config(options)?).into());
        }
        let (dialling, patience) = (self.dialling.clone(), rotation.greeting_patience());
        Ok(async move { dialling.connect(&url, asking.as_str(), patience).await })
    }
}

impl Dialling {
    /// The request is for `asking`, which is `url` with perhaps a longer query.
    async fn connect(&self, url: &Url, asking: &str, patience: Duration) -> Result<RelayLink> {
        let unreachable =
            |error: &dyn std::fmt::Display| Error::RelayUnreachable(format!("{url}: {error}"));
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        let began = Instant::now();
        if let Some(left) = self.waits.lock().get(url).and_then(|it| it.left(began)) {
            let seconds = left.as_secs() + 1;
            return Err(unreachable(&format_args!(
                "it has asked for a pause, which ends in {seconds} s"
            )));
        }
        let parse = |text: &str| {
            text.parse()
                .map_err(|_| Error::BadRelayUrl(url.to_string()))
        };
        let request =
            ClientRequestBuilder::new(parse(asking)?).with_header("User-Agent", USER_AGENT);
        let connecting = self
            .tcp
            .clone()
            .connect(parse(&url.as_str().replacen("ws", "http", 1))?);
        let tcp = timeout(patience, connecting)
            .await
            .map_err(|_| silent(url))?;
        let tcp = tcp.map_err(|error| unreachable(&error))?;

        // Silence is measured in bytes, so that a large message on a slow link does not pass for
        // it.
        let heard_at = Arc::new(Mutex::new(Instant::now()));
        let heard = heard_at.clone();
        let tcp = InspectReader::new(tcp, move |_| *heard.lock() = Instant::now());
        let mut handshakes = Handshakes {
            url,
            patience,
            heard_at: &heard_at,
            round_trip: began.elapsed(),
        };
        let stream: Box<dyn Transport> = match self.tls.get().filter(|_| url.scheme() == "wss") {
            Some(tls) => {
                let name = ServerName::try_from(host.to_owned())
                    .map_err(|_| Error::BadRelayUrl(url.to_string()))?;
                let secured = handshakes.step(tls.connect(name, tcp)).await?;
                Box::new(secured.map_err(|error| unreachable(&explain_tls(&error)))?)
            }
            None => Box::new(tcp),
        };
        let largest = Some(limits::MESSAGE_BYTES);
        let config = WebSocketConfig::default()
            .read_buffer_size(16 << 10)
            .max_message_size(largest)
            .max_frame_size(largest);
        let upgrade = tokio_tungstenite::client_async_with_config(request, stream, Some(config));
        let connected = handshakes.step(upgrade).await?;
        match &connected {
            Ok((_, answer)) => self.hear(url, answer),
            Err(tungstenite::Error::Http(answer)) => self.hear(url, answer),
            Err(_) => {}
        }
        let (socket, _) = connected.map_err(|error| unreachable(&error))?;
        Ok(RelayLink {
            socket,
            unsent: VecDeque::new(),
            failure: None,
            round_trip: handshakes.round_trip,
            heard_at,
        })
    }

    fn hear<B>(&self, url: &Url, answer: &hyper::Response<B>) {
        let (mut waits, jitter) = (self.waits.lock(), getrandom::u32().unwrap_or_default());
        let wait = waits.entry(url.clone()).or_default();
        wait.hear(answer, Instant::now(), jitter as u8);
    }
}

impl Handshakes<'_> {
    /// Waits for as long as bytes keep arriving.
    async fn step<T>(&mut self, work: impl Future<Output = T>) -> Result<T> {
        let (began, mut work) = (Instant::now(), std::pin::pin!(work));
        let patience = self.patience + Rotation::extra_patience_for(self.round_trip);
        let silent_at = || began.max(*self.heard_at.lock()) + patience;
        loop {
            if let Ok(done) = timeout_at(silent_at().into(), &mut work).await {
                self.round_trip = self.round_trip.min(began.elapsed());
                return Ok(done);
            }
            if silent_at() <= Instant::now() {
                return Err(silent(self.url));
            }
        }
    }
}

pub(super) fn silent(url: &Url) -> Error {
    Error::RelayUnreachable(format!("{url} is silent"))
}

impl RelayLink {
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn heard_at(&self) -> Instant {
        *self.heard_at.lock()
    }

    pub fn queue(&mut self, messages: Vec<ToRelay>) {
        self.unsent.extend(messages);
    }

    /// Sends what is queued while it waits for messages, and returns all that have come. It is safe
    /// to cancel.
    pub async fn exchange(&mut self) -> Result<Vec<ToDevice>> {
        poll_fn(|context| {
            // If the relay has hung up, its last messages say why, and reading finds the failure
            // after them.
            let _ = self.poll_send(context);
            self.poll_receive(context)
        })
        .await
    }

    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<tungstenite::Result<()>> {
        while let Some(message) = self.unsent.front() {
            ready!(self.socket.poll_ready_unpin(context))?;
            self.socket
                .start_send_unpin(Message::binary(encode(message)))?;
            self.unsent.pop_front();
        }
        self.socket.poll_flush_unpin(context)
    }

    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<Result<Vec<ToDevice>>> {
        let (mut messages, mut bytes) = (Vec::new(), 0);
        while self.failure.is_none() && bytes < BATCH_BYTES {
            let Poll::Ready(next) = self.socket.poll_next_unpin(context) else {
                break;
            };
            match next {
                Some(Ok(Message::Binary(data))) => {
                    bytes += data.len();
                    match decode(&data) {
                        Ok(message) => messages.push(message),
                        Err(_) => self.failure = Some(Tampering::Nonsense.into()),
                    }
                }
                Some(Ok(Message::Close(_))) | None => {
                    self.failure = Some(Error::RelayUnreachable("it hung up".into()))
                }
                Some(Ok(other)) => bytes += other.len() + 1,
                Some(Err(error)) => self.failure = Some(Error::RelayUnreachable(error.to_string())),
            }
        }
        match self.failure.take_if(|_| messages.is_empty()) {
            Some(failure) => Poll::Ready(Err(failure)),
            None if bytes == 0 => Poll::Pending,
            None => Poll::Ready(Ok(messages)),
        }
    }
}

/// A certificate's dates are checked by this device's clock, so a wrong clock looks like a bad
/// certificate.
fn explain_tls(error: &std::io::Error) -> String {
    use rustls::CertificateError::{Expired, ExpiredContext, NotValidYet, NotValidYetContext};
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(
            Expired | ExpiredContext { .. } | NotValidYet | NotValidYetContext { .. },
        )) => format!("{error}; check this device's date and time"),
        _ => error.to_string(),
    }
}

pub(super) fn check_url(text: &str, options: &Options) -> Result<Url> {
    let url = Url::parse(text).map_err(|_| Error::BadRelayUrl(text.to_owned()))?;
    match url.scheme() {
        "wss" => Ok(url),
        "ws" if is_on_this_machine(&url) || options.allow_plain => Ok(url),
        "ws" => Err(Error::InsecureRelay(text.to_owned())),
        _ => Err(Error::BadRelayUrl(text.to_owned())),
    }
}

pub(super) fn is_on_this_machine(url: &Url) -> bool {
    match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        None => false,
    }
}

pub(super) fn tls_config(options: &Options) -> Result<rustls::ClientConfig> {
    let bad = |error: &dyn std::fmt::Display| Error::BadCertificate(error.to_string());
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let mut roots = rustls::RootCertStore::empty();
    if let Some(path) = &options.root_certificates {
        for certificate in CertificateDer::pem_file_iter(path).map_err(|error| bad(&error))? {
            roots
                .add(certificate.map_err(|error| bad(&error))?)
                .map_err(|error| bad(&error))?;
        }
        if roots.is_empty() {
            return Err(bad(&format_args!("{} holds none", path.display())));
        }
    }
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    // A phone keeps its roots where that does not look, so it gets Mozilla's.
    #[cfg(any(target_os = "android", target_os = "ios"))]
    roots.extend(webpki_roots::TLS_SERVER_ROOTS.iter().cloned());
    let builder = rustls::ClientConfig::builder_with_provider(provider.into());
    let builder = builder
        .with_safe_default_protocol_versions()
        .map_err(|error| bad(&error))?;
    Ok(builder.with_root_certificates(roots).with_no_client_auth())
}

impl WarmUp {
    fn start() -> Self {
        static IS_DUE: AtomicBool = AtomicBool::new(true);
        let gather = || {
            _ = rustls::crypto::aws_lc_rs::default_provider()
                .secure_random
                .fill(&mut [0])
        };
        let is_due = IS_DUE.swap(false, Ordering::Relaxed);
        Self(
            is_due
                .then(|| std::thread::Builder::new().spawn(gather).ok())
                .flatten(),
        )
    }
}

impl Drop for WarmUp {
    fn drop(&mut self) {
        let _ = self.0.take().map(JoinHandle::join);
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{self, Read, Write},
        net::{TcpListener, TcpStream},
    };

    use super::*;

    const PATIENCE: Duration = Duration::from_millis(1500);

    /// Takes about twice the patience to send the answer to an upgrade, a few bytes at a time.
    struct Trickle(TcpStream);

    impl Read for Trickle {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            self.0.read(buffer)
        }
    }

    impl Write for Trickle {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            std::thread::sleep(Duration::from_millis(100));
            self.0.write(&bytes[..bytes.len().min(4)])
        }

        fn flush(&mut self) -> io::Result<()> {
            self.0.flush()
        }
    }

    async fn dial(listener: &TcpListener) -> Result<RelayLink> {
        let relays = [format!("ws://{}", listener.local_addr().unwrap())];
        let dialer = Dialer::new(&relays, &Options::default())?;
        dialer.dial(&dialer.relays[0], PATIENCE).await
    }

    #[tokio::test]
    async fn a_relay_is_not_left_while_the_bytes_of_its_handshake_are_arriving() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let accepting = listener.try_clone().unwrap();
        let relay = std::thread::spawn(move || {
            tungstenite::accept(Trickle(accepting.accept().unwrap().0)).is_ok()
        });
        let link = dial(&listener).await.unwrap();
        assert!(relay.join().unwrap());
        // The slow step is not taken for the link's round trip.
        assert!(link.round_trip() < PATIENCE);
    }

    #[tokio::test]
    async fn a_front_end_that_asks_for_a_pause_gets_no_connection_meanwhile() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let relays = [format!("ws://{}", listener.local_addr().unwrap())];
        let front_end = std::thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            let lines = io::BufRead::lines(io::BufReader::new(&stream)).map(io::Result::unwrap);
            let request: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            let answer = b"HTTP/1.1 429 Later\r\nRetry-After: 200\r\n\r\n";
            stream.write_all(answer).unwrap();
            (request.concat().to_lowercase(), listener)
        });
        let dialer = Dialer::new(&relays, &Options::default()).unwrap();
        let failure = async || {
            dialer
                .dial(&dialer.relays[0], PATIENCE * 20)
                .await
                .err()
                .unwrap()
                .to_string()
        };
        assert!(failure().await.contains("429"));
        let (request, listener) = front_end.join().unwrap();
        assert!(request.contains("user-agent: circlestore"), "{request}");
        assert!(failure().await.contains("asked for a pause"));
        listener.set_nonblocking(true).unwrap();
        assert!(listener.accept().is_err());
    }

    #[tokio::test]
    async fn a_relay_that_accepts_a_connection_and_says_nothing_is_left() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let error = dial(&listener).await.err().unwrap();
        assert!(error.to_string().contains("is silent"), "{error}");
    }
}
