//! Joining with an organisation's login.

use circlestore::{ExpectedCode, sign_in};
use circlestore_bindings::{DeviceOrigin, Failure, Native, SignIn};
use tokio::sync::oneshot;

use crate::{
    device::Core,
    error::{CirclestoreError, Result},
    gate::gated,
    opening::Options,
};

/// One device's sign-in. Keep it until the device has joined.
#[uniffi::remote(Record)]
pub struct SignIn {
    /// For the request to the provider.
    pub nonce: String,
    /// What to show the user after `ApprovalNeeded`.
    pub approval_code: String,
    /// Whoever has this and the token can join in this device's place.
    pub secret: String,
}

/// Begins a sign-in. It uses no network.
#[uniffi::export]
pub fn begin_sign_in() -> SignIn {
    sign_in::SignIn::begin().into()
}

#[uniffi::export]
impl Core {
    /// Enrols a new device with an ID token that has the attempt's nonce, and loads what it may read. After
    /// `ApprovalNeeded`, show the attempt's approval code, and call it again. `lost` asks for an admin's approval.
    #[uniffi::constructor(default(lost = false, options))]
    pub async fn sign_in(
        folder: String,
        service: String,
        attempt: SignIn,
        token: String,
        lost: bool,
        options: Options,
    ) -> Result<Self> {
        let connecting = circlestore::Options {
            expect: match lost {
                true => ExpectedCode::Replacement,
                false => ExpectedCode::Invite,
            },
            allow_plain: options.allow_plain,
            root_certificates: options.root_certificates.clone().map(Into::into),
            ..Default::default()
        };
        let (answer, fetched) = oneshot::channel();
        std::thread::spawn(move || {
            let attempt = attempt.secret.parse::<sign_in::SignIn>();
            let code = attempt.and_then(|it| it.fetch_code(&service, &token, &connecting));
            let _ = answer.send(code.map_err(Failure::from));
        });
        let code = (gated(fetched).await).map_err(|_| CirclestoreError::crashed())??;
        let origin = DeviceOrigin::Join {
            code: code.to_string(),
            relays: None,
            expect: ExpectedCode::Any,
        };
        Self::start(folder, origin, options).await
    }

    /// Lets in the device that shows this approval code, as another of this user's, and returns the outbox id. With
    /// `replace`, an admin approves for that user, who has lost her devices.
    #[uniffi::method(default(replace = None))]
    pub async fn approve_sign_in(
        &self,
        service: String,
        code: String,
        replace: Option<String>,
    ) -> Result<String> {
        let approve = move |native: &Native| {
            let device = native.device();
            let replaces = replace.map(|it| device.find_former_user(&it)).transpose()?;
            let id = device.approve_sign_in(&service, &code.parse()?, replaces)?;
            Ok(id.to_string())
        };
        self.aside(approve).await
    }
}
