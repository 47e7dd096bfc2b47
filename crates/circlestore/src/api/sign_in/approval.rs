//! Letting in a further device, whose user has joined before.
//!
//! A login alone must not do that, or the provider and the service could read every circle. So the new device shows a
//! secret, which a person carries to the device that approves.

use std::{fmt, str::FromStr, time::Duration};

use circlestore_protocol::{AudienceKey, Code, Identity, UserId, WriteId, codec::digest};
use data_encoding::{Encoding, Specification};

use super::{
    SignInError,
    wire::{self, ApprovedCode, Request},
};
use crate::{Device, Error, Invitation, Result};

/// The new device is in the user's other hand, or she is on the phone.
const VALID_FOR: Duration = Duration::from_secs(60 * 60);

/// The 24 characters that a new device shows. They hold 112 secret bits and a check byte.
#[derive(Clone, PartialEq, Eq)]
pub struct ApprovalCode([u8; 14]);

/// Crockford's base 32, which forgives case and letters that look like digits.
fn typed_by_hand() -> Encoding {
    let mut base32 = Specification::new();
    base32.symbols = "0123456789ABCDEFGHJKMNPQRSTVWXYZ".into();
    base32.translate.from = "abcdefghjkmnpqrstvwxyzIiLlOo".into();
    base32.translate.to = "ABCDEFGHJKMNPQRSTVWXYZ111100".into();
    base32.ignore = "- \t\r\n".into();
    base32.encoding().expect("no character is named twice")
}

impl ApprovalCode {
    pub(super) fn of(identity: &Identity) -> Self {
        let hash = digest("sign-in approval code", identity.seed());
        Self(std::array::from_fn(|index| hash.0[index]))
    }

    /// Shows the service that its bearer knows the code, without telling it the code.
    pub(super) fn ticket(&self) -> String {
        wire::to_text(&digest("sign-in ticket", &self.0))
    }

    pub(super) fn open(&self, sealed: &str) -> Option<Code> {
        wire::open_code(&self.key(), &wire::from_text(sealed)?)
    }

    fn key(&self) -> AudienceKey {
        AudienceKey::from_slice(&digest("sign-in key", &self.0).0).expect("a hash has 32 bytes")
    }

    fn check_byte(&self) -> u8 {
        digest("sign-in check", &self.0).0[0]
    }
}

impl fmt::Display for ApprovalCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = typed_by_hand().encode(&[&self.0[..], &[self.check_byte()]].concat());
        let groups = (0..text.len()).step_by(4).map(|at| &text[at..at + 4]);
        f.write_str(&Vec::from_iter(groups).join("-"))
    }
}

impl fmt::Debug for ApprovalCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ApprovalCode(..)")
    }
}

impl FromStr for ApprovalCode {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let read = || {
            let bytes = typed_by_hand().decode(text.as_bytes()).ok()?;
            let (check, secret) = bytes.split_last()?;
            Some(Self(secret.try_into().ok()?)).filter(|it| it.check_byte() == *check)
        };
        Ok(read().ok_or(SignInError::BadApprovalCode)?)
    }
}

/// The two requests of an approval, for a host that brings its own HTTP client.
#[derive(Debug)]
pub struct Approval<'a> {
    /// The device that approves.
    pub device: &'a Device,
    /// What the new device shows.
    pub code: &'a ApprovalCode,
    /// Set by an admin, to the user who has lost her devices.
    pub replaces: Option<UserId>,
}

impl Approval<'_> {
    /// Asks whether the user has logged in on a device that shows this code. It changes nothing.
    pub fn inquiry(&self) -> Result<String> {
        self.request(None)
    }

    /// Queues the link or the replacement code, and returns its outbox item and the request that passes it on.
    pub fn queue(&self) -> Result<(WriteId, String)> {
        let Invitation { code, id } = match self.replaces {
            Some(user) => self.device.invite_replacement(user, VALID_FOR)?,
            None => self.device.link(VALID_FOR)?,
        };
        let sealed = wire::seal_code(&self.code.key(), &code, self.device.random().0);
        let approved = ApprovedCode {
            id: code.id().to_string(),
            sealed: wire::to_text(&sealed),
        };
        Ok((id, self.request(Some(approved))?))
    }

    fn request(&self, code: Option<ApprovedCode>) -> Result<String> {
        let user = self.replaces.map_or_else(|| self.device.user(), Ok)?;
        let (ticket, user) = (self.code.ticket(), user.to_string());
        Ok(Request::Approve { ticket, user, code }.to_json())
    }
}
