//! Reading the log from an event loop. The host owns one more socket, and reports what it does.

use circlestore::{Audit, Device, Error, LogQuery, Tampering};
use circlestore_protocol::codec::{decode, encode};

use crate::{Failure, Log, LogRequest};

/// Asks each of a device's relays in turn, until one has answered in full.
pub struct Auditor {
    device: Device,
    query: LogQuery,
    is_forwards: bool,
    untried: std::vec::IntoIter<String>,
    /// The one on the open socket.
    audit: Option<Audit>,
    outcome: Option<Result<Log, Failure>>,
}

impl Auditor {
    /// Nothing happens until [`Self::next_relay`].
    pub fn new(device: &Device, request: &LogRequest) -> Result<Self, Failure> {
        let (query, untried) = (request.query(device)?, device.relays()?.into_iter());
        Ok(Self {
            device: device.clone(),
            query,
            is_forwards: request.after.is_some(),
            untried,
            audit: None,
            outcome: None,
        })
    }

    /// The URL to dial, if there should be a new socket in place of any other.
    pub fn next_relay(&mut self) -> Option<String> {
        if self.audit.is_some() || self.outcome.is_some() {
            return None;
        }
        let url = self
            .untried
            .next()
            .ok_or_else(|| Error::RelayUnreachable("none has answered".into()));
        let audit = Audit::new(
            &self.device,
            url.as_deref().unwrap_or_default(),
            &self.query,
        );
        match audit.and_then(|audit| Ok((audit, url?))) {
            Ok((audit, url)) => {
                self.audit = Some(audit.forwards(self.is_forwards));
                Some(url)
            }
            Err(error) => {
                self.outcome = Some(Err(error.into()));
                None
            }
        }
    }

    /// Takes in one of the socket's messages, and returns the one to send, if any.
    pub fn received(&mut self, bytes: &[u8]) -> Option<Vec<u8>> {
        let audit = self.audit.as_mut()?;
        match decode(bytes)
            .map_err(|_| Tampering::Nonsense.into())
            .and_then(|message| audit.handle(message))
        {
            Ok(Some(request)) => return Some(encode(&request)),
            Ok(None) => self.finish_if_done(),
            Err(Error::RelayUnreachable(_)) => self.give_up_relay(),
            Err(error) => (self.audit, self.outcome) = (None, Some(Err(error.into()))),
        }
        None
    }

    /// Notes that the socket has ended, or has been silent for too long.
    pub fn give_up_relay(&mut self) {
        self.audit = None;
    }

    /// The log, or why there is none, once that is known.
    pub fn outcome(&self) -> Option<Result<Log, Failure>> {
        self.outcome.clone()
    }

    fn finish_if_done(&mut self) {
        if let Some(audit) = self.audit.take_if(|audit| audit.is_done()) {
            self.outcome = Some(audit.finish().map(Into::into).map_err(Into::into));
        }
    }
}
