//! The new device's side of a sign-in.

use std::str::FromStr;

use circlestore_protocol::{Code, Identity};
use circlestore_rows::Entropy;

use super::{
    ApprovalCode, SignInError, SignInRefusal,
    wire::{self, Answer, Nonce, Request},
};
use crate::{Error, ExpectedCode, Result, entropy::Random};

const PREFIX: &str = "cs1_signin_";

/// One device's sign-in, from before the login until it has joined.
///
/// [`Self::secret`] gives it as text, which `parse` reads back, for an app that may be restarted during the login.
#[derive(Debug, Clone)]
pub struct SignIn(Identity);

impl SignIn {
    /// Begins a sign-in with this source of randomness.
    pub fn with_entropy(entropy: &dyn Entropy) -> Self {
        Self(Identity::generate(&mut Random(entropy)))
    }

    /// The `nonce` to put in the request to the provider.
    pub fn nonce(&self) -> String {
        Nonce::new(&self.0, &self.approval_code().ticket()).to_string()
    }

    /// What to show the user if the sign-in fails as `ApprovalNeeded`.
    pub fn approval_code(&self) -> ApprovalCode {
        ApprovalCode::of(&self.0)
    }

    /// Whoever has this and the token can join in this device's place. It is no use once the device has joined.
    pub fn secret(&self) -> String {
        format!("{PREFIX}{}", wire::to_text(self.0.seed()))
    }

    /// The body to POST to the service, for a host that brings its own HTTP client.
    ///
    /// `lost` says that the user has lost her devices, and is asking an admin for a replacement.
    pub fn request(&self, token: &str, lost: bool) -> Result<String> {
        let token = token.trim();
        if token.len() > SignInRefusal::TOKEN_BYTES {
            return Err(SignInError::from(SignInRefusal::TooLarge).into());
        }
        let (token, nonce) = (token.to_owned(), self.nonce());
        Ok(Request::Join { token, nonce, lost }.to_json())
    }

    /// The code in the service's answer. It is of a kind that is safe to join with.
    pub fn open(&self, answer: &[u8], lost: bool) -> Result<Code> {
        // Anyone can seal for the nonce, and a link's maker reads all that this device will. So only someone who was
        // told the approval code may send one. An admin is told it only for a replacement, and must not send a link.
        let (code, expected) = match Answer::read(answer)? {
            Answer::Invite(sealed) => (Nonce::open(&self.0, &sealed), ExpectedCode::Invite),
            Answer::Approved(sealed) => (
                self.approval_code().open(&sealed),
                match lost {
                    true => ExpectedCode::Replacement,
                    false => ExpectedCode::Link,
                },
            ),
            Answer::Noted {} | Answer::Refused(_) => return Err(SignInError::BadAnswer.into()),
        };
        let code = code.ok_or(SignInError::BadAnswer)?;
        expected.check(&code).map(|()| code)
    }
}

impl FromStr for SignIn {
    type Err = Error;

    fn from_str(secret: &str) -> Result<Self> {
        let seed = secret.trim().strip_prefix(PREFIX).and_then(wire::from_text);
        Ok(Self(Identity::from_seed(
            seed.ok_or(SignInError::BadSecret)?,
        )))
    }
}
