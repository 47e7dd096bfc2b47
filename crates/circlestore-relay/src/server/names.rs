//! Whether the URL that a device signed in its greeting is this relay's.
//!
//! Anyone whom a device dials can fetch a challenge from another relay, have the device sign it,
//! and then use the session there. The URL in the signature gives that away, but only to a relay
//! that knows what it is called. It goes by the best evidence that it has:
//!
//! 1. The names that its operator gave. Nothing else counts then.
//! 2. The names in its own certificate.
//! 3. The `Host` header. A client can write any name there, so this is enough only in two cases. If
//!    the device dialled `ws://`, whoever answered has the whole connection in the clear anyway. If
//!    it dialled `wss://`, the request must come from a private address, where the operator's own
//!    proxy is.
//!
//! Headers such as `X-Forwarded-Host` never count. Most proxies pass on what their client put there.
//!
//! A relay that is not set up for real users needs no mirror, and lets anyone create stores. A request for a name by
//! which other machines could reach it shows that a proxy has made it public, so it refuses those.

use std::{
    net::{IpAddr, Ipv4Addr},
    str::FromStr,
    sync::Once,
};

use tokio_rustls::rustls::{
    client::verify_server_name,
    pki_types::{CertificateDer, ServerName},
    server::ParsedCertificate,
};
use url::{Host, Url};

/// The address by which Android's emulator reaches the loopback address of the machine that it runs on.
const EMULATORS_HOST: Ipv4Addr = Ipv4Addr::new(10, 0, 2, 2);

/// A host by which devices reach a relay, with a port if only that port is meant.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RelayName {
    host: Host,
    port: Option<u16>,
}

/// The text is not a [`RelayName`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("give HOST or HOST:PORT, such as relay.example or relay.example:443")]
pub struct BadRelayName;

impl FromStr for RelayName {
    type Err = BadRelayName;

    fn from_str(text: &str) -> Result<Self, BadRelayName> {
        let (host, port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
            Some((host, port)) => (host, Some(port.parse().or(Err(BadRelayName))?)),
            None => (text, None),
        };
        Ok(Self {
            host: Host::parse(host).or(Err(BadRelayName))?,
            port,
        })
    }
}

impl RelayName {
    /// Whether it names the machine of whoever dials it.
    pub fn is_loopback(&self) -> bool {
        match &self.host {
            Host::Domain(name) => name == "localhost",
            Host::Ipv4(address) => address.is_loopback(),
            Host::Ipv6(address) => address.is_loopback(),
        }
    }

    /// Whether only a developer's own machine would dial it. RFC 6761 keeps these domains out of the public DNS.
    fn is_for_trials(&self) -> bool {
        self.is_loopback()
            || match &self.host {
                Host::Domain(name) => name.ends_with(".localhost") || name.ends_with(".test"),
                Host::Ipv4(address) => address.is_unspecified() || *address == EMULATORS_HOST,
                Host::Ipv6(address) => address.is_unspecified(),
            }
    }

    fn covers(&self, url: &Url) -> bool {
        url.host().is_some_and(|host| host == self.host)
            && self
                .port
                .is_none_or(|port| Some(port) == url.port_or_known_default())
    }
}

/// The name in the `Host` header of the HTTP request that opened a connection.
#[derive(Debug, Default)]
pub(super) struct RequestedName(Option<RelayName>);

impl RequestedName {
    pub fn of(host: Option<&[u8]>) -> Self {
        Self(host.and_then(|host| std::str::from_utf8(host).ok()?.trim().parse().ok()))
    }

    /// Whether it is the very host and port of a URL.
    pub fn is_that_of(&self, url: &str) -> bool {
        let both = self.0.as_ref().zip(Url::parse(url).ok());
        both.is_some_and(|(name, url)| name.covers(&url) && name.port.or(url.port()) == name.port)
    }
}

/// What a relay knows of its own names.
pub(super) struct OwnNames {
    given: Vec<RelayName>,
    certificate: Option<CertificateDer<'static>>,
    is_only_local: bool,
    warning: Once,
    refusal: Once,
}

impl OwnNames {
    pub fn new(given: Vec<RelayName>, certificate: Option<CertificateDer<'static>>) -> Self {
        Self {
            given,
            certificate,
            is_only_local: false,
            warning: Once::new(),
            refusal: Once::new(),
        }
    }

    pub fn only_local_if(self, is_only_local: bool) -> Self {
        Self {
            is_only_local,
            ..self
        }
    }

    /// Whether a request for this name may begin a session at all. No greeting matches a request that has none.
    pub fn allow(&self, request: &RequestedName) -> bool {
        let is_allowed =
            !self.is_only_local || request.0.as_ref().is_none_or(RelayName::is_for_trials);
        if !is_allowed {
            self.refusal.call_once(|| {
                tracing::error!(
                    "a device was refused, since it dialled a name beyond this machine; give that name as --name"
                );
            });
        }
        is_allowed
    }

    /// Whether a device that dialled `url` meant this relay, which `peer` has reached with
    /// `request`.
    pub fn include(&self, url: &str, request: &RequestedName, peer: IpAddr) -> bool {
        let Ok(url) = Url::parse(url) else {
            return false;
        };
        if !self.given.is_empty() {
            return self.given.iter().any(|name| name.covers(&url));
        }
        let is_requested = request.0.as_ref().is_some_and(|name| name.covers(&url));
        if let Some(certificate) = &self.certificate {
            return is_requested && is_valid_for(certificate, &url);
        }
        // If the device spoke TLS and this relay does not, something in front of it did.
        let is_proxied = url.scheme() == "wss";
        if is_proxied || !is_requested {
            self.warning.call_once(|| {
                tracing::warn!(
                    "this relay seems to be behind a proxy; give --name, so that it accepts every greeting \
                     that is meant for it, and no other"
                );
            });
        }
        is_requested && (!is_proxied || is_private(peer))
    }
}

fn is_valid_for(certificate: &CertificateDer<'_>, url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    match (
        ParsedCertificate::try_from(certificate),
        ServerName::try_from(host),
    ) {
        (Ok(certificate), Ok(name)) => verify_server_name(&certificate, &name).is_ok(),
        _ => false,
    }
}

fn is_private(address: IpAddr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(address) => address.is_loopback() || address.is_private(),
        IpAddr::V6(address) => address.is_loopback() || address.is_unique_local(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEARBY: &str = "10.0.0.7";
    const FAR: &str = "203.0.113.9";

    fn accepts(names: &OwnNames, url: &str, host: &str, peer: &str) -> bool {
        let request = RequestedName::of(Some(host.as_bytes()));
        names.include(url, &request, peer.parse().unwrap())
    }

    #[test]
    fn given_names_alone_count_whatever_the_request_says() {
        let given = ["Relay.example", "[::1]:7420"].map(|name| name.parse().unwrap());
        let names = OwnNames::new(given.into(), None);
        let urls = [
            "wss://relay.example/sync",
            "ws://[::1]:7420",
            "ws://[::1]:7421",
            "wss://evil.example",
            "",
        ];
        assert_eq!(
            urls.map(|url| accepts(&names, url, "evil.example", NEARBY)),
            [true, true, false, false, false]
        );
    }

    #[test]
    fn a_relay_with_a_certificate_answers_to_its_names_and_to_no_forged_header() {
        let issued =
            rcgen::generate_simple_self_signed(["a.example".into(), "*.b.example".into()]).unwrap();
        let names = OwnNames::new(Vec::new(), Some(issued.cert.der().clone()));
        for peer in [NEARBY, FAR] {
            assert!(accepts(&names, "wss://a.example", "a.example", peer));
            assert!(accepts(
                &names,
                "wss://one.b.example:7420",
                "one.b.example:7420",
                peer
            ));
            assert!(!accepts(
                &names,
                "wss://a.example:8443",
                "a.example:7420",
                peer
            ));
            assert!(!accepts(&names, "wss://evil.example", "evil.example", peer));
        }
    }

    #[test]
    fn with_no_settings_a_relay_works_under_any_name_and_behind_a_tcp_proxy_anywhere() {
        let names = OwnNames::new(Vec::new(), None);
        for host in [
            "relay.example",
            "localhost:9000",
            "198.51.100.4:7420",
            "[::1]:1",
        ] {
            for peer in [NEARBY, FAR] {
                assert!(accepts(&names, &format!("ws://{host}"), host, peer));
            }
        }
    }

    #[test]
    fn with_no_settings_a_greeting_sent_under_tls_is_taken_only_from_a_proxy_nearby() {
        let names = OwnNames::new(Vec::new(), None);
        assert!(accepts(
            &names,
            "wss://relay.example",
            "relay.example",
            NEARBY
        ));
        assert!(!accepts(&names, "wss://evil.example", "evil.example", FAR));
    }

    #[test]
    fn with_no_settings_a_relay_refuses_a_url_that_the_request_does_not_name() {
        let names = OwnNames::new(Vec::new(), None);
        for host in ["relay.example", "backend", "127.0.0.1:7420", ""] {
            assert!(!accepts(&names, "wss://evil.example", host, NEARBY));
            assert!(!accepts(&names, "ws://127.0.0.1:7520", host, NEARBY));
        }
    }
}
