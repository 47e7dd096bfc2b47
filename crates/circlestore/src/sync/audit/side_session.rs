//! The greeting of a connection that only asks questions, beside any that syncs.

use circlestore_protocol::{
    Audience, Versions,
    message::{CloseReason, Hello, Mark, ToDevice, ToRelay},
};

use crate::{Device, Error, Result, storage::Database, sync::connection::greeting};

pub(super) struct SideSession {
    device: Device,
    relay: String,
    mark: Mark,
}

impl SideSession {
    /// `relay` is the URL that is dialled.
    pub fn new(device: &Device, database: &Database, relay: &str) -> Self {
        Self {
            device: device.clone(),
            relay: relay.to_owned(),
            mark: database.progress().roster,
        }
    }

    /// Answers a challenge, and fails if the relay ends a session that was to ask about this audience.
    pub fn hear(&self, message: &ToDevice, audience: Audience) -> Result<Option<ToRelay>> {
        match *message {
            ToDevice::Challenge { version, nonce, .. } => {
                let agreed = Versions::for_a_relay_of(version);
                let versions = agreed.ok_or(Error::UnsupportedVersion(version))?;
                Ok(Some(self.hello(versions, nonce)))
            }
            ToDevice::Bye(CloseReason::UpdateNeeded) => Err(Error::UpdateNeeded),
            ToDevice::Bye(CloseReason::Revoked) => Err(Error::NotAMember(audience)),
            ToDevice::Bye(CloseReason::WrongRelay) => Err(greeting::wrong_relay(&self.relay)),
            ToDevice::Bye(close_reason) => Err(Error::RelayUnreachable(format!(
                "the relay said {close_reason:?}"
            ))),
            ToDevice::Parted => Err(Error::RelayRestored),
            _ => Ok(None),
        }
    }

    fn hello(&self, versions: Versions, nonce: [u8; 16]) -> ToRelay {
        let (store, identity) = (self.device.store(), self.device.identity());
        ToRelay::Hello(Box::new(Hello {
            store,
            relay: self.relay.clone(),
            keys: identity.keys(),
            signature: identity.sign(Hello::proof(store, &self.relay, &nonce)),
            roster: self.mark,
            data: self.mark,
            rosters_only: true,
            terms: None,
            own_after: None,
            woke_to_send: false,
            versions,
            circles: Some(Vec::new()),
        }))
    }
}
