//! Reaching S3, or a server that speaks its protocol.

use std::{error::Error, sync::Arc, time::Duration};

use async_trait::async_trait;
use http_body_util::BodyExt;
use hyper::HeaderMap;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::{Client, connect},
    rt::{TokioExecutor, TokioTimer},
};
use itertools::Itertools;
use object_store::{
    BackoffConfig, ClientOptions, ObjectStore, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey as Key},
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
        HttpResponse, HttpService,
    },
    path::Path,
    prefix::PrefixStore,
};
use parking_lot::Mutex;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs};

use super::{
    Objects,
    stalls::{ANSWER_WITHIN, SharedLink},
    throttling::{Throttle, patience_with},
};

const CONNECT_WITHIN: Duration = Duration::from_secs(5);

/// Any of these says where keys come from. With none, `object_store` would ask the address at which
/// clouds serve a machine's role, and a forgotten key would be reported as a timeout there.
const SOURCES_OF_KEYS: [Key; 6] = [
    Key::AccessKeyId,
    Key::SecretAccessKey,
    Key::WebIdentityTokenFile,
    Key::ContainerCredentialsRelativeUri,
    Key::ContainerCredentialsFullUri,
    Key::MetadataEndpoint,
];

/// The storage at `BUCKET/PREFIX`, or what is wrong with that address or with the environment.
pub(super) fn connect(address: &str) -> Result<(Arc<dyn Objects>, Expiry), String> {
    let expiry = Expiry::default();
    Ok((Arc::new(open(address, expiry.clone())?), expiry))
}

/// What the server last said of the lifecycle rule that will delete an object which was put or fetched. It says that
/// unasked, so the relay needs no right to read the bucket's settings.
#[derive(Debug, Clone, Default)]
pub(super) struct Expiry(Arc<Mutex<Option<String>>>);

impl Expiry {
    /// Returns it, and forgets it.
    pub fn take(&self) -> Option<String> {
        self.0.lock().take()
    }

    fn note(&self, headers: &HeaderMap) {
        if let Some(rule) = headers.get("x-amz-expiration") {
            *self.0.lock() = Some(String::from_utf8_lossy(rule.as_bytes()).into());
        }
    }
}

/// The names of the folders that are directly in `BUCKET/PREFIX`, if they can be listed.
pub(super) async fn folders_in(address: &str) -> Option<Vec<String>> {
    let bucket = open(address, Expiry::default()).ok()?;
    let listed = bucket.list_with_delimiter(None).await.ok()?;
    let names = listed.common_prefixes.iter().filter_map(Path::filename);
    Some(names.map(String::from).collect())
}

fn open(address: &str, expiry: Expiry) -> Result<impl ObjectStore + use<>, String> {
    let (bucket, prefix) = address.split_once('/').unwrap_or((address, ""));
    let is_allowed = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
    if !bucket.starts_with(|it: char| it.is_ascii_alphanumeric()) || !bucket.chars().all(is_allowed)
    {
        return Err("give s3://BUCKET/PREFIX, and any other server in AWS_ENDPOINT_URL".into());
    }
    let prefix = Path::parse(prefix).map_err(|error| error.to_string())?;
    let builder = AmazonS3Builder::from_env();
    check_environment(&builder)?;
    let retries = RetryConfig {
        backoff: BackoffConfig {
            init_backoff: Duration::from_millis(20),
            max_backoff: Duration::from_secs(1),
            base: 3.0,
        },
        max_retries: 4,
        retry_timeout: ANSWER_WITHIN + CONNECT_WITHIN,
    };
    let bucket = builder
        .with_bucket_name(bucket)
        .with_retry(retries)
        .with_http_connector(Http::new(expiry).map_err(|error| error.to_string())?)
        .build()
        .map_err(|error| error.to_string())?;
    Ok(PrefixStore::new(bucket, prefix))
}

fn check_environment(builder: &AmazonS3Builder) -> Result<(), String> {
    let is_set = |key: &Key| builder.get_config_value(key).is_some();
    let is_whole = |key: &&Key| match key {
        Key::WebIdentityTokenFile => is_set(&Key::RoleArn),
        Key::ContainerCredentialsFullUri => is_set(&Key::ContainerAuthorizationTokenFile),
        _ => true,
    };
    if !SOURCES_OF_KEYS.iter().filter(is_whole).any(is_set) {
        return Err("there are no keys; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY".into());
    }
    let is_http = |url: url::Url| matches!(url.scheme(), "http" | "https") && url.has_host();
    let mut endpoints = [Key::S3Endpoint, Key::Endpoint].into_iter();
    match endpoints.find_map(|key| builder.get_config_value(&key)) {
        Some(endpoint) if !endpoint.parse().is_ok_and(is_http) => Err(format!(
            "AWS_ENDPOINT_URL is {endpoint:?}, and must be like https://HOST:PORT"
        )),
        _ => Ok(()),
    }
}

/// An HTTP client that trusts the system's certificates.
#[derive(Debug, Clone)]
struct Http(
    Client<HttpsConnector<connect::HttpConnector>, HttpRequestBody>,
    Arc<SharedLink>,
    Arc<Throttle>,
    Expiry,
);

impl Http {
    fn new(expiry: Expiry) -> Result<Self, tokio_rustls::rustls::Error> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        let tls = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let mut tcp = connect::HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_WITHIN));
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(tls)
            .https_or_http()
            .enable_http1()
            .wrap_connector(tcp);
        let mut client = Client::builder(TokioExecutor::new());
        let client = client.pool_timer(TokioTimer::new()).build(connector);
        Ok(Self(client, Arc::default(), Arc::default(), expiry))
    }

    /// Returns the answer, and how long to bear with it if it says that the server is busy.
    async fn send_once(
        &self,
        request: HttpRequest,
    ) -> Result<(HttpResponse, Option<Duration>), HttpError> {
        let sent = request.body().content_length();
        let answer = self.1.await_answer(sent, self.0.request(request)).await;
        let (head, mut body) = to_be_retried(answer)?.into_parts();
        let (coming, mut bytes) = (hyper::body::Body::size_hint(&body).lower(), Vec::new());
        loop {
            let next = self.1.await_bytes(coming as usize, body.frame()).await;
            match to_be_retried(next.map(Option::transpose))? {
                Some(frame) => bytes.extend_from_slice(&frame.into_data().unwrap_or_default()),
                None => break,
            }
        }
        self.3.note(&head.headers);
        let patience = patience_with(head.status, &bytes);
        Ok((HttpResponse::from_parts(head, bytes.into()), patience))
    }
}

impl HttpConnector for Http {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Http {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        self.2.send(|| self.send_once(request.clone())).await
    }
}

/// Every request of a mirror may be repeated, so every failure is of a kind that `object_store` tries again.
fn to_be_retried<T, E: Error + 'static>(outcome: Option<Result<T, E>>) -> Result<T, HttpError> {
    let problem = match outcome {
        Some(Ok(done)) => return Ok(done),
        // Only the innermost cause says what went wrong.
        Some(Err(error)) => {
            std::iter::successors(Some(&error as &dyn Error), |&it| it.source()).join(": ")
        }
        None => "no answer in time".into(),
    };
    Err(HttpError::new_boxed(HttpErrorKind::Request, problem.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It makes no client, so nothing is sent even if the check is wrong.
    #[test]
    fn settings_that_would_lead_to_a_machines_role_unasked_are_refused() {
        let with = |key| AmazonS3Builder::new().with_config(key, "anything");
        assert!(check_environment(&AmazonS3Builder::new()).is_err());
        assert!(check_environment(&with(Key::WebIdentityTokenFile)).is_err());
        assert!(check_environment(&with(Key::ContainerCredentialsFullUri)).is_err());
        assert!(check_environment(&with(Key::AccessKeyId)).is_ok());
    }
}
