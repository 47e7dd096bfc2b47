//! The secret that a manager gives to a person whom she has put in a circle before that person joined.
//!
//! An admin knows every invite that she makes, so an invite alone must not lead into a circle that she
//! is not in. The manager's add names a pass, and the person enters by signing with it.

use std::{fmt, str::FromStr};

use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};

use crate::{
    BadCode, CircleId, DeviceId, Hash, Identity, PublicKeys, StoreId, UserId, Wrap,
    codec::{decode, digest, encode, prefix},
};

const PREFIX: &str = "cs1_pass_";

/// A manager's secret for one invited person. It opens every circle that the same device put her in.
///
/// ```
/// # use circlestore_protocol::*;
/// let pass = Pass::new(&Identity::from_seed([1; 32]), UserId([2; 8]));
/// assert!(pass.to_string().starts_with("cs1_pass_"));
/// assert!(pass.to_string().parse() == Ok(pass));
/// ```
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass([u8; 32]);

impl Pass {
    /// The pass that a manager's device gives to a user. It is always the same, so it can be shown again.
    pub fn new(manager: &Identity, user: UserId) -> Self {
        Self(digest("pass", &(manager.seed(), user)).0)
    }

    /// The keys that it stands for.
    pub fn identity(&self) -> Identity {
        Identity::from_seed(self.0)
    }

    /// What it signs to let one device's user into a circle.
    pub(crate) fn proof(store: StoreId, circle: CircleId, device: DeviceId) -> Hash {
        digest("enter", &(store, circle, device))
    }

    fn checksum(&self) -> [u8; 4] {
        prefix(digest("pass text", self))
    }
}

/// What an add says of one person's pass.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassRecord {
    /// Whose it is.
    pub user: UserId,
    /// The keys that it stands for.
    pub keys: PublicKeys,
    /// The circle's key at the time, for those keys. With it she needs no member to be online.
    pub wrap: Wrap,
}

impl fmt::Display for Pass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = encode(&(self, self.checksum()));
        write!(f, "{PREFIX}{}", BASE64URL_NOPAD.encode(&bytes))
    }
}

impl fmt::Debug for Pass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Pass(..)")
    }
}

impl FromStr for Pass {
    type Err = BadCode;

    fn from_str(text: &str) -> Result<Self, BadCode> {
        let text = text.trim().strip_prefix(PREFIX).ok_or(BadCode::Garbled)?;
        let bytes = BASE64URL_NOPAD
            .decode(text.as_bytes())
            .or(Err(BadCode::Garbled))?;
        let (pass, checksum): (Self, [u8; 4]) = decode(&bytes).or(Err(BadCode::Garbled))?;
        (checksum == pass.checksum())
            .then_some(pass)
            .ok_or(BadCode::Garbled)
    }
}
