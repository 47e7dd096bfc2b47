//! Signing in and approving over HTTP.

use std::{path::Path, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{Code, UserId, WriteId};
use http_body_util::{BodyExt, Full, Limited};
use hyper::{Method, Request, header};
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::{client::legacy::Client, rt::TokioExecutor};
use url::Url;

use super::{
    Options, SystemEntropy, blocking,
    connector::Connector,
    link::{USER_AGENT, is_on_this_machine, tls_config},
};
use crate::{
    Device, ExpectedCode, Result,
    sign_in::{Approval, ApprovalCode, SignIn, SignInError, wire::Answer},
};

/// The service may itself wait for its provider, and then for its relay.
const PATIENCE: Duration = Duration::from_secs(30);
/// A provider's keys are the largest document that is fetched.
const BODY_BYTES: usize = 1 << 20;

impl SignIn {
    /// Begins a sign-in. It uses no network.
    pub fn begin() -> Self {
        Self::with_entropy(&SystemEntropy)
    }

    /// The first half of [`Device::sign_in`]. Join with the code as [`ExpectedCode::Any`], since its kind has been checked.
    pub fn fetch_code(&self, service: &str, token: &str, options: &Options) -> Result<Code> {
        let lost = options.expect == ExpectedCode::Replacement;
        let answer = fetch(service, Some(self.request(token, lost)?), options)?;
        self.open(&answer, lost)
    }
}

impl Device {
    /// Enrols a device in this folder with an ID token that has the sign-in's nonce, and loads what it may read.
    ///
    /// If the user has joined before, it fails as `ApprovalNeeded`. Show her [`SignIn::approval_code`], and call it
    /// again. If she has lost her devices, set [`Options::expect`] to [`ExpectedCode::Replacement`].
    pub fn sign_in(
        path: &Path,
        service: &str,
        sign_in: &SignIn,
        token: &str,
        options: Options,
    ) -> Result<Self> {
        let code = sign_in.fetch_code(service, token, &options)?;
        let expect = ExpectedCode::Any;
        Self::join(path, &code, Options { expect, ..options })
    }

    /// Lets in the device that shows `code`, as another of this user's. It revokes nothing. That device can join once
    /// the outbox item is saved.
    ///
    /// With `replaces`, an admin approves for a user who has lost her devices, as by [`Self::invite_replacement`].
    pub fn approve_sign_in(
        &self,
        service: &str,
        code: &ApprovalCode,
        replaces: Option<UserId>,
    ) -> Result<WriteId> {
        let options = &self.folder()?.options;
        let post = |request| Answer::require_noted(&fetch(service, Some(request), options)?);
        let approval = Approval {
            device: self,
            code,
            replaces,
        };
        post(approval.inquiry()?)?;
        let (id, request) = approval.queue()?;
        post(request).map(|()| id)
    }
}

/// GETs a document, or POSTs JSON, and returns the response's body whatever its status. It follows no redirect.
pub fn fetch(address: &str, json: Option<String>, options: &Options) -> Result<Bytes> {
    let is_safe = |url: &Url| match url.scheme() {
        "http" => options.allow_plain || is_on_this_machine(url),
        scheme => scheme == "https",
    };
    let url = Url::parse(address).ok().filter(is_safe);
    let url = url.ok_or_else(|| SignInError::BadAddress(address.into()))?;
    let tls = (url.scheme() == "https").then(|| tls_config(options));
    let tls = tls.transpose()?;
    let body = blocking::on_another_thread(|| {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let body = runtime
            .block_on(async { tokio::time::timeout(PATIENCE, exchange(&url, json, tls)).await });
        // A name lookup that hangs must not hold up the caller.
        runtime.shutdown_background();
        body?
    });
    Ok(body.map_err(|error| {
        let causes =
            std::iter::successors(Some(&*error as &dyn std::error::Error), |it| it.source());
        let cause = causes.last().map(ToString::to_string).unwrap_or_default();
        SignInError::Unreachable(format!("{url} ({cause})"))
    })?)
}

async fn exchange(
    url: &Url,
    json: Option<String>,
    tls: Option<rustls::ClientConfig>,
) -> Result<Bytes, Box<dyn std::error::Error + Send + Sync>> {
    let request = Request::builder()
        .method(json.as_ref().map_or(Method::GET, |_| Method::POST))
        .uri(url.as_str())
        .header(header::USER_AGENT, USER_AGENT)
        .header(header::CONTENT_TYPE, "application/json")
        .body(Full::<Bytes>::from(json.unwrap_or_default()))?;
    let (client, tcp) = (Client::builder(TokioExecutor::new()), Connector::from_env());
    let response = match tls {
        Some(tls) => {
            let https = HttpsConnectorBuilder::new()
                .with_tls_config(tls)
                .https_only();
            let client = client.build(https.enable_http1().wrap_connector(tcp));
            client.request(request).await?
        }
        None => client.build(tcp).request(request).await?,
    };
    let body = Limited::new(response.into_body(), BODY_BYTES);
    Ok(body.collect().await?.to_bytes())
}
