//! Opens a TCP connection to a URL's host: through the environment's HTTP proxy, or to whichever of
//! the host's addresses answers first.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use hyper::{Uri, http::uri::Scheme};
use hyper_util::{
    client::{
        legacy::connect::proxy::Tunnel,
        proxy::matcher::{Intercept, Matcher},
    },
    rt::TokioIo,
};
use tokio::{
    net::{TcpStream, lookup_host},
    task::JoinSet,
    time::sleep,
};
use tower_service::Service;

/// How long one address has to itself (RFC 8305).
const HEAD_START: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub(super) struct Connector {
    proxies: Option<Arc<Matcher>>,
}

impl Connector {
    const DIRECT: Self = Self { proxies: None };

    pub fn from_env() -> Self {
        Self {
            proxies: Some(Matcher::from_env().into()),
        }
    }

    /// `target` starts with `http://` or `https://`.
    pub async fn connect(self, target: Uri) -> io::Result<TcpStream> {
        let Some(proxy) = self.proxy_for(&target) else {
            let usual_port = if is_secure(&target) { 443 } else { 80 };
            let found = lookup_host((host(&target), target.port_u16().unwrap_or(usual_port)));
            let stream = race(alternate_families(found.await?.collect())).await?;
            return stream.set_nodelay(true).map(|()| stream);
        };
        let mut tunnel = Tunnel::new(proxy.uri().clone(), Self::DIRECT);
        if let Some(credentials) = proxy.basic_auth() {
            tunnel = tunnel.with_auth(credentials.clone());
        }
        let opened = tunnel.call(target).await.map_err(|error| {
            let cause = std::error::Error::source(&error).unwrap_or(&error);
            io::Error::other(format!("through the proxy {}: {cause}", proxy.uri()))
        })?;
        Ok(opened.into_inner())
    }

    /// A proxy is shown nothing that TLS does not protect, and has a loopback of its own.
    fn proxy_for(&self, target: &Uri) -> Option<Intercept> {
        let address = host(target).parse::<IpAddr>();
        let is_local = host(target) == "localhost" || address.is_ok_and(|it| it.is_loopback());
        let proxy = self.proxies.as_ref()?.intercept(target)?;
        (is_secure(target) && !is_local && proxy.uri().scheme() == Some(&Scheme::HTTP))
            .then_some(proxy)
    }
}

impl Service<Uri> for Connector {
    type Response = TokioIo<TcpStream>;
    type Error = io::Error;
    type Future = Pin<Box<dyn Future<Output = io::Result<Self::Response>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, target: Uri) -> Self::Future {
        let connecting = self.clone().connect(target);
        Box::pin(async { connecting.await.map(TokioIo::new) })
    }
}

fn host(target: &Uri) -> &str {
    target.host().unwrap_or_default().trim_matches(['[', ']'])
}

fn is_secure(target: &Uri) -> bool {
    target.scheme() == Some(&Scheme::HTTPS)
}

/// A network that drops one address of a family usually drops them all.
fn alternate_families(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut seen = [0; 2];
    let mut ranked: Vec<_> = (addresses.into_iter())
        .map(|address| {
            let rank = &mut seen[usize::from(address.is_ipv6())];
            *rank += 1;
            (*rank, address)
        })
        .collect();
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, address)| address).collect()
}

/// Tries each address once the one before has failed or had its head start.
async fn race(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut untried, mut attempts) = (addresses.into_iter(), JoinSet::new());
    let mut failure = io::Error::other("the name has no address");
    loop {
        if let Some(address) = untried.next() {
            attempts.spawn(TcpStream::connect(address));
        }
        tokio::select! {
            ended = attempts.join_next() => match ended.transpose()? {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            },
            () = sleep(HEAD_START), if untried.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Write},
        net::TcpListener,
        thread::JoinHandle,
    };

    use super::*;

    fn through(proxy: &str) -> Connector {
        let proxies = Matcher::builder().all(proxy).no("near.test").build_lossy();
        Connector {
            proxies: Some(proxies.into()),
        }
    }

    /// A proxy that gives one answer, and returns the request.
    fn proxy(status: &'static str) -> (SocketAddr, JoinHandle<Vec<String>>) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let serving = std::thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            let lines = BufReader::new(&stream).lines().map(Result::unwrap);
            let request = lines.take_while(|line| !line.is_empty()).collect();
            write!(stream, "HTTP/1.1 {status}\r\n\r\n").unwrap();
            request
        });
        (address, serving)
    }

    #[tokio::test]
    async fn an_address_that_refuses_or_is_silent_does_not_hide_the_next() {
        // A listener whose queue is full drops each new connection in silence.
        let bound = || {
            let socket = tokio::net::TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            (socket.local_addr().unwrap(), socket)
        };
        let ((refusing, _held), (silent, full), (good, open)) = (bound(), bound(), bound());
        let _listeners = (full.listen(0).unwrap(), open.listen(8).unwrap());
        let _filler = TcpStream::connect(silent).await.unwrap();

        let stream = race(vec![refusing, silent, good]).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), good);
        let error = race(vec![refusing]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }

    #[test]
    fn the_other_family_is_tried_second() {
        let parse = |texts: [&str; 3]| texts.map(|it| it.parse().unwrap()).to_vec();
        assert_eq!(
            alternate_families(parse(["[::1]:1", "[::1]:2", "127.0.0.1:3"])),
            parse(["[::1]:1", "127.0.0.1:3", "[::1]:2"])
        );
    }

    #[tokio::test]
    async fn the_proxy_is_asked_for_a_tunnel_with_its_password() {
        let (address, serving) = proxy("200 OK");
        let connector = through(&format!("http://ward:secret@{address}"));
        let target = Uri::from_static("https://relay.test/sync");
        connector.connect(target).await.unwrap();
        let request = serving.join().unwrap();
        assert_eq!(request[0], "CONNECT relay.test:443 HTTP/1.1");
        assert!(request.contains(&"Proxy-Authorization: Basic d2FyZDpzZWNyZXQ=".into()));
    }

    #[tokio::test]
    async fn a_refusal_names_the_proxy_but_not_its_password() {
        let (address, _serving) = proxy("407 Who");
        let connector = through(&format!("http://ward:secret@{address}"));
        let target = Uri::from_static("https://relay.test");
        let error = connector.connect(target).await.unwrap_err().to_string();
        assert!(error.contains(&address.to_string()), "{error}");
        assert!(error.contains("authorization"), "{error}");
        assert!(!error.contains("secret"), "{error}");
    }

    #[test]
    fn plain_local_and_excepted_hosts_are_reached_directly() {
        let is_proxied = |target| {
            let proxy = through("http://127.0.0.1:1").proxy_for(&Uri::from_static(target));
            proxy.is_some()
        };
        assert!(is_proxied("https://relay.test"));
        assert!(!is_proxied("http://relay.test"));
        assert!(!is_proxied("https://near.test"));
        assert!(!is_proxied("https://localhost:7000"));
        assert!(!is_proxied("https://[::1]:7000"));
    }
}
