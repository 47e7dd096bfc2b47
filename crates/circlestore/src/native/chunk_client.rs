//! The HTTP client that fetches chunks from a cache.
//!
//! It has a thread of its own, so that chunks keep arriving while the driver's thread folds, and a
//! long transaction is not taken for the cache's silence.

use bytes::{Bytes, BytesMut};
use circlestore_protocol::{Hash, limits};
use http_body_util::{BodyExt, Empty, Limited};
use hyper::{Request, StatusCode, header};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{client::legacy::Client, rt::TokioExecutor};
use tokio::{runtime::Runtime, task::JoinSet, time::timeout};

use super::{
    Options,
    connector::Connector,
    link::{USER_AGENT, tls_config},
};
use crate::ChunkFetch;

type Http = Client<HttpsConnector<Connector>, Empty<Bytes>>;
type HttpError = Box<dyn std::error::Error + Send + Sync>;

/// The fetches that belong to one connection to a relay. Dropping it abandons them.
#[derive(Default)]
pub(super) struct ChunkClient {
    /// Made for the first fetch, since most connections have none.
    running: Option<(Runtime, Http)>,
    fetches: JoinSet<(Hash, Option<Bytes>)>,
}

impl ChunkClient {
    pub fn start(&mut self, fetch: ChunkFetch, options: &Options) {
        let hash = fetch.hash;
        if self.running.is_none() {
            let started = start_client(options);
            self.running = started
                .inspect_err(|error| tracing::warn!(%error, "no HTTP client"))
                .ok();
        }
        let Some((runtime, http)) = &self.running else {
            self.fetches.spawn(async move { (hash, None) });
            return;
        };
        let body = get(http.clone(), fetch);
        let answer = async move {
            let body = timeout(ChunkFetch::LONGEST, body).await;
            let body = body.unwrap_or_else(|late| Err(late.into()));
            (
                hash,
                body.inspect_err(|error| tracing::debug!(%error, "a fetch failed"))
                    .ok(),
            )
        };
        self.fetches.spawn_on(answer, runtime.handle());
    }

    /// Waits for an answer, and returns all that have come. It is safe to cancel.
    pub async fn answers(&mut self) -> Vec<(Hash, Option<Bytes>)> {
        let Some(first) = self.fetches.join_next().await else {
            return std::future::pending().await;
        };
        let rest = std::iter::from_fn(|| self.fetches.try_join_next());
        [first].into_iter().chain(rest).flatten().collect()
    }
}

impl Drop for ChunkClient {
    fn drop(&mut self) {
        if let Some((runtime, _)) = self.running.take() {
            runtime.shutdown_background();
        }
    }
}

fn start_client(options: &Options) -> Result<(Runtime, Http), HttpError> {
    let connector = HttpsConnectorBuilder::new()
        .with_tls_config(tls_config(options)?)
        .https_or_http()
        .enable_http1()
        .wrap_connector(Connector::from_env());
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("circlestore http")
        .enable_all()
        .build()?;
    Ok((
        runtime,
        Client::builder(TokioExecutor::new()).build(connector),
    ))
}

async fn get(http: Http, fetch: ChunkFetch) -> Result<Bytes, HttpError> {
    let request = Request::get(fetch.url)
        .header(header::AUTHORIZATION, fetch.authorization)
        .header(header::USER_AGENT, USER_AGENT)
        .body(Empty::new())?;
    let response = timeout(ChunkFetch::PATIENCE, http.request(request)).await??;
    if response.status() != StatusCode::OK {
        return Err(response.status().to_string().into());
    }
    let mut body = Limited::new(response.into_body(), limits::CHUNK_BYTES);
    let mut bytes = BytesMut::new();
    while let Some(frame) = timeout(ChunkFetch::PATIENCE, body.frame()).await? {
        bytes.extend_from_slice(&frame?.into_data().unwrap_or_default());
    }
    Ok(bytes.freeze())
}
