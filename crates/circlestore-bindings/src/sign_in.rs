//! Signing in, for a runtime whose own `fetch` carries the requests.

use circlestore::{
    Device, Entropy,
    sign_in::{self, Approval, wire},
};
use serde::{Deserialize, Serialize};

use crate::{Failure, Reply};

/// As [`sign_in::SignIn`].
#[derive(Debug, Clone, Serialize)]
#[serde(rename_all = "camelCase")]
#[allow(missing_docs)]
pub struct SignIn {
    pub nonce: String,
    pub approval_code: String,
    pub secret: String,
}

impl From<sign_in::SignIn> for SignIn {
    fn from(sign_in: sign_in::SignIn) -> Self {
        Self {
            nonce: sign_in.nonce(),
            approval_code: sign_in.approval_code().to_string(),
            secret: sign_in.secret(),
        }
    }
}

/// A step of a new device, which has no folder yet. Each is the method of [`sign_in::SignIn`] with that name.
#[derive(Deserialize)]
#[serde(tag = "signIn", rename_all = "camelCase")]
#[allow(missing_docs)]
pub enum SignInStep {
    Begin,
    Request {
        secret: String,
        token: String,
        lost: bool,
    },
    Open {
        secret: String,
        answer: String,
        lost: bool,
    },
}

impl SignInStep {
    /// Whether this JSON is meant as a step, be it a good one or not.
    pub fn is_meant_by(json: &str) -> bool {
        serde_json::from_str::<serde_json::Value>(json).is_ok_and(|it| it.get("signIn").is_some())
    }

    /// Takes a step that is in JSON. It uses no network and no disk.
    pub fn take(json: &str, entropy: &dyn Entropy) -> Result<Reply, Failure> {
        let resume = |secret: String| secret.parse::<sign_in::SignIn>();
        Ok(match serde_json::from_str(json)? {
            Self::Begin => Reply::SignIn(sign_in::SignIn::with_entropy(entropy).into()),
            Self::Request {
                secret,
                token,
                lost,
            } => Reply::Id(resume(secret)?.request(&token, lost)?),
            Self::Open {
                secret,
                answer,
                lost,
            } => Reply::Id(resume(secret)?.open(answer.as_bytes(), lost)?.to_string()),
        })
    }
}

/// Gives the next request of an approval, if there is one, given the service's answers so far. After the second request
/// comes the id of the outbox item.
pub(crate) fn approve(
    device: &Device,
    code: &str,
    replace: Option<&str>,
    answers: &[String],
) -> Result<Reply, Failure> {
    let approval = Approval {
        device,
        code: &code.parse()?,
        replaces: replace.map(|it| device.find_former_user(it)).transpose()?,
    };
    for answer in answers {
        wire::Answer::require_noted(answer.as_bytes())?;
    }
    Ok(Reply::Texts(match answers {
        [] => vec![approval.inquiry()?],
        [_] => (approval.queue()).map(|(id, request)| vec![request, id.to_string()])?,
        _ => Vec::new(),
    }))
}
