//! What devices and the sign-in service say to each other: one JSON request in a POST, and one JSON answer.

use std::{fmt, str::FromStr};

use circlestore_protocol::{
    Audience, AudienceKey, Code, Epoch, Identity, PublicKeys, SealPurpose, Sealed, Wrap,
    codec::{decode, digest, encode},
};
use circlestore_rows::Entropy;
use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{SignInError, SignInRefusal};
use crate::{Result, entropy::Random};

/// The most bytes in a request or an answer. A token and a sealed code are both well below it.
pub const MESSAGE_BYTES: usize = 64 << 10;

/// What a device asks.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Request {
    /// A new device asks for its code.
    Join {
        token: String,
        nonce: String,
        lost: bool,
    },
    /// Without a code, this only asks whether a device of that user is waiting.
    Approve {
        ticket: String,
        user: String,
        code: Option<ApprovedCode>,
    },
}

/// A link or a replacement code that the service passes on and cannot open.
#[derive(Debug, Serialize, Deserialize)]
pub struct ApprovedCode {
    /// Its id in the roster.
    pub id: String,
    /// The code, sealed with the approval code.
    pub sealed: String,
}

/// What the service answers.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    /// From [`Nonce::seal`].
    Invite(String),
    /// [`ApprovedCode::sealed`].
    Approved(String),
    /// To [`Request::Approve`].
    Noted {},
    /// Nothing has changed, except that a device may now be waiting for approval.
    Refused(SignInRefusal),
}

impl Request {
    /// The body of the POST.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("it has only text and flags")
    }
}

impl Answer {
    /// Reads a response's body. A refusal becomes an error.
    pub fn read(body: &[u8]) -> Result<Self> {
        match serde_json::from_slice(body).map_err(|_| SignInError::BadAnswer)? {
            Self::Refused(refusal) => Err(SignInError::Refused(refusal).into()),
            answer => Ok(answer),
        }
    }

    /// Passes only the answer to an approval.
    pub fn require_noted(body: &[u8]) -> Result<()> {
        match Self::read(body)? {
            Self::Noted {} => Ok(()),
            _ => Err(SignInError::BadAnswer.into()),
        }
    }
}

/// What the provider signs about the new device. It is no secret: it travels in URLs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nonce {
    /// The X25519 key for which an invite is sealed.
    key: [u8; 32],
    slot: Slot,
}

/// Where an approval is left. It is a hash of the ticket, so that seeing a nonce lets nobody fill it with rubbish.
type Slot = [u8; 16];

fn slot_of(ticket: &str) -> Slot {
    let hash = digest("sign-in slot", &ticket);
    std::array::from_fn(|index| hash.0[index])
}

/// The text under which the service finds the request that a ticket opens.
pub fn slot_for(ticket: &str) -> String {
    to_text(&slot_of(ticket))
}

impl Nonce {
    pub(super) fn new(identity: &Identity, ticket: &str) -> Self {
        Self {
            key: identity.keys().wrapping,
            slot: slot_of(ticket),
        }
    }

    /// As [`slot_for`] gives it.
    pub fn slot(&self) -> String {
        to_text(&self.slot)
    }

    /// Seals an invite so that only the device that made this nonce opens it.
    pub fn seal(&self, invite: &Code, entropy: &dyn Entropy) -> String {
        let key = AudienceKey::generate(&mut Random(entropy));
        let recipient = PublicKeys {
            signing: [0; 32],
            wrapping: self.key,
        };
        // The recipient's key opens nothing else, so any audience and epoch will do.
        let wrap = key.wrap(Audience::Store, Epoch(0), &recipient, &mut Random(entropy));
        to_text(&(wrap, seal_code(&key, invite, entropy)))
    }

    pub(super) fn open(identity: &Identity, text: &str) -> Option<Code> {
        let (wrap, sealed): (Wrap, Sealed) = from_text(text)?;
        open_code(&wrap.open(identity)?, &sealed)
    }
}

impl fmt::Display for Nonce {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&to_text(self))
    }
}

impl FromStr for Nonce {
    type Err = SignInRefusal;

    fn from_str(text: &str) -> Result<Self, SignInRefusal> {
        from_text(text).ok_or(SignInRefusal::WrongNonce)
    }
}

pub(super) fn seal_code(key: &AudienceKey, code: &Code, entropy: &dyn Entropy) -> Sealed {
    let text = code.to_string();
    key.seal(SealPurpose::Parcel, text.as_bytes(), &mut Random(entropy))
}

pub(super) fn open_code(key: &AudienceKey, sealed: &Sealed) -> Option<Code> {
    key.open_text(SealPurpose::Parcel, sealed)?.parse().ok()
}

pub(super) fn to_text(value: &impl Serialize) -> String {
    BASE64URL_NOPAD.encode(&encode(value))
}

pub(super) fn from_text<T: DeserializeOwned>(text: &str) -> Option<T> {
    decode(&BASE64URL_NOPAD.decode(text.as_bytes()).ok()?).ok()
}
