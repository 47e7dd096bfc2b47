//! The start of a connection: the relay's challenge, and the `Hello` that answers it.

use circlestore_protocol::{
    CircleClaim, Identity, OfferTerms, Position, StoreId, Versions,
    message::{Hello, Mark, ToDevice},
};

use crate::{Error, Result};

#[derive(Default)]
pub(in crate::sync) struct Greeting {
    /// The URL that this connection was dialled at.
    relay: String,
    challenge: Option<[u8; 16]>,
    /// What this connection has agreed.
    versions: Versions,

    /// The device has said hello again, and what arrives is still of the session before.
    awaits_again: bool,
    /// The relay has said so. What used the code up may be this device's own earlier try.
    code_has_ended: bool,
    /// A relay has asked for the device's circles, when its roster cursor was here.
    circles_asked_at: Option<Position>,
}

/// What a `Hello` says of how far its sender has read.
#[derive(Clone, Default, PartialEq)]
pub(in crate::sync) struct Cursors {
    pub roster: Mark,
    pub data: Mark,
    pub terms: Option<OfferTerms>,
    pub own_after: Option<Position>,
    pub circles: Option<Vec<CircleClaim>>,
}

impl Greeting {
    /// Returns whether the connection before this one got as far as its challenge, and so has served its purpose or failed.
    pub fn connected(&mut self, relay: &str) -> bool {
        relay.clone_into(&mut self.relay);
        self.awaits_again = false;
        self.challenge.take().is_some()
    }

    pub fn await_again(&mut self) {
        self.awaits_again = true;
    }

    pub fn hello(
        &self,
        store: StoreId,
        identity: &Identity,
        Cursors {
            roster,
            data,
            terms,
            own_after,
            circles,
        }: Cursors,
    ) -> Box<Hello> {
        let keys = identity.keys();
        let relay = self.relay.clone();
        let signature = identity.sign(Hello::proof(
            store,
            &relay,
            &self.challenge.unwrap_or_default(),
        ));
        Box::new(Hello {
            versions: self.versions,
            store,
            relay,
            keys,
            signature,
            roster,
            data,
            rosters_only: false,
            terms,
            own_after,
            woke_to_send: false,
            circles,
        })
    }

    /// The URL that this connection was dialled at.
    pub fn relay(&self) -> &str {
        &self.relay
    }

    pub fn note_circles_asked(&mut self, cursor: Position) {
        self.circles_asked_at = Some(cursor);
    }

    /// It stays so until the cursor has moved.
    pub fn must_name_circles(&self, cursor: Position) -> bool {
        self.circles_asked_at == Some(cursor)
    }

    pub fn note_code_ended(&mut self) {
        self.code_has_ended = true;
    }

    pub fn take_code_ended(&mut self) -> bool {
        std::mem::take(&mut self.code_has_ended)
    }

    /// Whether the message is still of the session before the latest `Hello`, or ends that one.
    pub fn is_left_over(&mut self, message: &ToDevice) -> bool {
        let is_left_over = self.awaits_again && !matches!(message, ToDevice::Bye(_));
        if is_left_over {
            self.awaits_again = *message != ToDevice::Again;
        }
        is_left_over
    }

    pub fn has_challenge(&self) -> bool {
        self.challenge.is_some()
    }

    /// Takes the relay's first message.
    pub fn take_challenge(&mut self, version: u32, nonce: [u8; 16]) -> Result<()> {
        let agreed = Versions::for_a_relay_of(version);
        self.versions = agreed.ok_or(Error::UnsupportedVersion(version))?;
        self.challenge = Some(nonce);
        Ok(())
    }

    /// This connection has done its part, and the next has another purpose.
    pub fn hand_on(&mut self) {
        self.challenge = None;
    }
}

/// The error for a relay that does not answer to the URL which the device dialled.
pub(in crate::sync) fn wrong_relay(url: &str) -> Error {
    Error::RelayUnreachable(format!(
        "the relay that answered does not go by the name in {url}; if that is its address or its proxy's, start it \
         with --name, and otherwise someone there is passing greetings on to another relay"
    ))
}
