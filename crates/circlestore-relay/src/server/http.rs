//! The HTTP requests of one connection, until it closes or becomes a WebSocket.

use std::{convert::Infallible, io, sync::OnceLock};

use aws_lc_rs::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use bytes::Bytes;
use circlestore_protocol::{ChunkGrant, ChunkPath, message::Inquiry};
use data_encoding::BASE64;
use http_body_util::Full;
use hyper::{
    Method, StatusCode,
    body::Incoming,
    header::{self, HeaderValue},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

use super::{
    names::{OwnNames, RequestedName},
    places::Place,
};
use crate::{
    Hub,
    checkpoints::{ChunkAnswer, answer_grant},
};

/// A browser sends all of a site's cookies with its upgrade.
const REQUEST_BYTES: usize = 64 << 10;
const TEXT: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type HttpRequest = hyper::Request<Incoming>;
type Response = hyper::Response<Full<Bytes>>;

/// What the request says that has made a connection a WebSocket.
pub(super) struct Upgrade {
    pub name: RequestedName,
    pub inquiry: Option<Inquiry>,
}

/// Answers requests. If one makes the connection a WebSocket, returns it with that request and the
/// place that `admit` gave it.
pub(super) async fn answer<S: AsyncRead + AsyncWrite + Unpin + Send + 'static>(
    stream: S,
    hub: &Hub,
    names: &OwnNames,
    admit: impl Fn() -> Option<Place> + Sync,
) -> io::Result<Option<(S, Upgrade, Place)>> {
    let upgraded = OnceLock::new();
    let begin_session = |upgrade| {
        let place = admit()?;
        upgraded.set((upgrade, place)).ok()
    };
    let service = service_fn(|request| {
        let response = route(request, hub, names, &begin_session);
        Box::pin(async { Ok::<_, Infallible>(response.await) })
    });
    let ended = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(hub.context().limits().handshake())
        .max_buf_size(REQUEST_BYTES)
        .half_close(true)
        .auto_date_header(false)
        .serve_connection(TokioIo::new(stream), service)
        .without_shutdown()
        .await
        .map_err(io::Error::other)?;
    // A client may send no frame before it has the answer to its upgrade.
    let is_in_turn = ended.read_buf.is_empty();
    let mut stream = ended.io.into_inner();
    match upgraded.into_inner().filter(|_| is_in_turn) {
        Some((upgrade, place)) => Ok(Some((stream, upgrade, place))),
        None => stream.shutdown().await.map(|()| None),
    }
}

async fn route(
    request: HttpRequest,
    hub: &Hub,
    names: &OwnNames,
    begin_session: impl Fn(Upgrade) -> Option<()>,
) -> Response {
    if let Some(path) = ChunkPath::parse(request.uri().path()) {
        let mut response = Box::pin(chunk(&request, &path, hub)).await;
        // The grant is all that counts, so a page of any origin may ask.
        let any = HeaderValue::from_static("*");
        response
            .headers_mut()
            .insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, any);
        return response;
    }
    // Load balancers check health with any of these.
    if ![Method::GET, Method::HEAD, Method::OPTIONS].contains(request.method()) {
        return error(StatusCode::METHOD_NOT_ALLOWED);
    }
    // On any path, since a proxy may keep the prefix that it routes by.
    if let Some(response) = upgrade(&request) {
        let host = request.headers().get(header::HOST);
        let name = RequestedName::of(host.map(HeaderValue::as_bytes));
        if !names.allow(&name) {
            let why = "this relay serves only its own machine, until it is started with --name\n";
            return last_answer(StatusCode::MISDIRECTED_REQUEST, TEXT, why);
        }
        let inquiry = request.uri().query().and_then(Inquiry::in_query);
        if begin_session(Upgrade { name, inquiry }).is_some() {
            return response;
        }
        hub.context().metrics().turned_away.inc();
        return last_answer(StatusCode::SERVICE_UNAVAILABLE, TEXT, "full\n");
    }
    match request.uri().path() {
        "/" => error(StatusCode::UPGRADE_REQUIRED),
        "/healthz" => last_answer(StatusCode::OK, TEXT, "ok\n"),
        "/readyz" if hub.is_ready().await => last_answer(StatusCode::OK, TEXT, "ready\n"),
        "/readyz" => last_answer(
            StatusCode::SERVICE_UNAVAILABLE,
            TEXT,
            "draining, or out of touch with the log\n",
        ),
        "/metrics" => last_answer(StatusCode::OK, OPEN_METRICS, hub.metrics()),
        _ => error(StatusCode::NOT_FOUND),
    }
}

/// RFC 6455, section 4.2.
fn upgrade(request: &HttpRequest) -> Option<Response> {
    let value = |name| request.headers().get(name).map(HeaderValue::as_bytes);
    if request.method() != Method::GET
        || !value(header::UPGRADE)?.eq_ignore_ascii_case(b"websocket")
        || value(header::SEC_WEBSOCKET_VERSION)? != b"13"
    {
        return None;
    }
    let key = value(header::SEC_WEBSOCKET_KEY)?;
    let keyed = [key, b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11"].concat();
    let accept = BASE64.encode(digest(&SHA1_FOR_LEGACY_USE_ONLY, &keyed).as_ref());
    let headers = [
        ("upgrade", "websocket"),
        ("connection", "Upgrade"),
        ("sec-websocket-accept", &accept),
    ];
    Some(response(StatusCode::SWITCHING_PROTOCOLS, &headers, ""))
}

/// A cache may keep a chunk, but must ask again for each reader and pass on that reader's grant. So
/// the bytes come from the cache, and a relay still decides who gets them.
async fn chunk(request: &HttpRequest, path: &ChunkPath, hub: &Hub) -> Response {
    if request.method() == Method::OPTIONS {
        let allowed = [("access-control-allow-headers", "authorization")];
        return response(StatusCode::NO_CONTENT, &allowed, "");
    } else if request.method() != Method::GET {
        return error(StatusCode::METHOD_NOT_ALLOWED);
    }
    let grant = request.headers().get(header::AUTHORIZATION);
    let Some(grant) = grant.and_then(|it| ChunkGrant::from_header(it.as_bytes())) else {
        return error(StatusCode::FORBIDDEN);
    };
    let tag = format!("\"{}\"", path.hash);
    let mut tags = request.headers().get_all(header::IF_NONE_MATCH).iter();
    let is_cached = tags.any(|tags| tags.to_str().is_ok_and(|tags| tags.contains(&tag)));
    let headers = [
        // nginx takes `no-cache` to mean that it may keep nothing. This says the same in its terms:
        // keep it, as something that has long expired. It counts only if it comes first.
        ("x-accel-expires", "@1"),
        ("cache-control", "public, no-cache"),
        ("etag", &tag),
        ("content-type", "application/octet-stream"),
    ];
    match answer_grant(hub.stores(), path, &grant, is_cached).await {
        Ok(ChunkAnswer::Sealed(bytes)) => response(StatusCode::OK, &headers, bytes),
        Ok(ChunkAnswer::Allowed) => response(StatusCode::NOT_MODIFIED, &headers, ""),
        Ok(ChunkAnswer::Refused) => error(StatusCode::FORBIDDEN),
        Ok(ChunkAnswer::Lost) => error(StatusCode::NOT_FOUND),
        Ok(ChunkAnswer::TooMany) => error(StatusCode::TOO_MANY_REQUESTS),
        Err(_) => error(StatusCode::SERVICE_UNAVAILABLE),
    }
}

fn error(status: StatusCode) -> Response {
    last_answer(status, TEXT, format!("{status}\n"))
}

/// Only a connection that fetches chunks is worth one of the relay's places for longer.
fn last_answer(status: StatusCode, kind: &str, body: impl Into<Bytes>) -> Response {
    let headers = [
        ("content-type", kind),
        ("cache-control", "no-store"),
        ("connection", "close"),
    ];
    response(status, &headers, body)
}

fn response(status: StatusCode, headers: &[(&str, &str)], body: impl Into<Bytes>) -> Response {
    let start = hyper::Response::builder().status(status);
    let head = headers
        .iter()
        .fold(start, |head, (name, value)| head.header(*name, *value));
    head.body(Full::new(body.into()))
        .expect("the relay's own headers are valid")
}
