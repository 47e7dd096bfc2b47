//! How a relay of a cluster sends a device to the relays on which its store lives.
//!
//! The device names its store in the query of the URL that it dials, since a browser can set nothing else. A relay that has
//! something to say sends [`Directions`] ahead of its challenge, and may send more later. Any other ignores the query.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::{StoreId, versions::VERSION};

/// A device's request for directions.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Inquiry {
    /// Its store.
    pub store: StoreId,
    /// It could not reach the relays that it was sent to, so this one must serve it.
    pub stays: bool,
}

/// Where a device should connect, by URL. Nobody signs this: it is as good as the connection that it came over.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directions {
    /// Whether this is the connection's last message.
    pub is_sent_away: bool,
    /// The relays to try first, in order. There are none if any relay is as good as another.
    pub homes: Vec<String>,
    /// Some more of the cluster's relays, in case those and the device's own are all gone.
    pub others: Vec<String>,
}

impl Inquiry {
    /// The URL that asks the relay at `url`.
    pub fn added_to(self, url: &str) -> String {
        let url = url.split('#').next().unwrap_or_default();
        let separator = match url.contains('?') {
            true => "&",
            false if url.matches('/').count() > 2 => "?",
            false => "/?",
        };
        let stays = if self.stays { "&stay" } else { "" };
        format!("{url}{separator}wire={VERSION}&store={}{stays}", self.store)
    }

    /// What a URL's query asks. A device of another version could not read the answer, and so asks nothing.
    ///
    /// ```
    /// use circlestore_protocol::{StoreId, message::Inquiry};
    ///
    /// let inquiry = Inquiry { store: StoreId([7; 16]), stays: true };
    /// let url = inquiry.added_to("wss://relay.example/sync?key=1");
    /// assert_eq!(Inquiry::in_query(url.split_once('?').unwrap().1), Some(inquiry));
    /// ```
    pub fn in_query(query: &str) -> Option<Self> {
        let value = |name| query.rsplit('&').find_map(|it| it.strip_prefix(name));
        value("wire=")?
            .parse()
            .ok()
            .filter(|it: &u32| *it == VERSION)?;
        Some(Self {
            store: value("store=")?.parse().ok()?,
            stays: value("stay").is_some_and(str::is_empty),
        })
    }
}

impl Directions {
    /// Whether a device can tell who answers at a URL: by its certificate, or because it is on the same machine.
    pub fn may_name(url: &str) -> bool {
        url.starts_with("wss://") || is_plain_loopback(url)
    }

    /// Whether a device follows the relay at `from` to `to`. No relay can send it from TLS to a plain connection.
    pub fn may_lead(from: &str, to: &str) -> bool {
        /// A device keeps these, so a relay must not be able to make them large.
        const LONGEST_URL: usize = 512;
        to.len() <= LONGEST_URL
            && Self::may_name(from)
            && Self::may_name(to)
            && (to.starts_with("wss://") || is_plain_loopback(from))
    }
}

fn is_plain_loopback(url: &str) -> bool {
    let Some(address) = url
        .strip_prefix("ws://")
        .and_then(|it| it.split('/').next())
    else {
        return false;
    };
    let address = address.replacen("localhost:", "127.0.0.1:", 1);
    (address.parse()).is_ok_and(|it: SocketAddr| it.ip().is_loopback())
}
