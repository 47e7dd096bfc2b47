//! The sign-in service's process: a device that follows the log, and one HTTP endpoint.

use std::{
    convert::Infallible,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use circlestore::{
    Error, Event, Following,
    sign_in::{
        SignInError, SignInRefusal,
        wire::{Answer, MESSAGE_BYTES, Request},
    },
};
use http_body_util::{BodyExt, Full, Limited};
use hyper::{
    Method, Response, StatusCode,
    body::{Bytes, Incoming},
    header,
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use serde_json::json;
use tokio::{net::TcpListener, sync::Semaphore, time::timeout};

use super::{desk::Desk, provider::Provider};
use crate::{
    CommandFailure, Output, Result, folder::FolderArguments, membership::sync_what_it_can, relay,
    signals::StopSignal,
};

/// A connection carries one request, and ends after this long whatever its client does.
const LONGEST_CONNECTION: Duration = Duration::from_secs(30);
const CONNECTIONS: usize = 4096;
/// Each request in hand has a thread, which mostly waits for the relay or the provider.
const THREADS: usize = 128;
const TIDY_EVERY: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct ServiceArguments {
    /// The provider, exactly as its tokens name it
    #[arg(long, value_name = "URL", required = true)]
    issuer: Option<String>,
    /// The app's id at the provider; repeat it if each platform has its own
    #[arg(long = "client-id", value_name = "ID", required = true)]
    client_ids: Vec<String>,
    /// The token's claim that has the staff id. No user may be able to change it
    #[arg(long, value_name = "NAME", default_value = "sub")]
    claim: String,
    /// Where to serve plain HTTP, behind a proxy that adds TLS
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7490")]
    listen: SocketAddr,
}

struct Service {
    provider: Provider,
    desk: Desk,
}

pub fn run(folder: &FolderArguments, arguments: ServiceArguments, output: Output) -> Result<()> {
    relay::allow_many_sockets();
    let device = folder.open()?;
    sync_what_it_can(&device)?;
    let service = Arc::new(Service {
        desk: Desk::open(device.clone())?,
        provider: Provider {
            issuer: arguments.issuer.unwrap_or_default(),
            client_ids: arguments.client_ids,
            claim: arguments.claim,
            // Plain connections to a relay give nothing away, but whoever could alter the provider's keys could log in.
            options: circlestore::Options {
                allow_plain: false,
                ..folder.options()?
            },
            keys: Default::default(),
        },
    });
    service.provider.discover()?;

    let (stop, command) = (StopSignal::after(None)?, std::thread::current());
    let woken = command.clone();
    let _circles = device.subscribe(move |event| {
        if matches!(event, Event::Circle { .. }) {
            woken.unpark();
        }
    });
    let following = device.follow_then(move || command.unpark());
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .max_blocking_threads(THREADS)
        .enable_all()
        .build()
        .map_err(CommandFailure::system("start the service's threads"))?;
    let listener = (runtime.block_on(TcpListener::bind(arguments.listen)))
        .map_err(CommandFailure::system("listen"))?;
    let address = listener.local_addr();
    let url = format!(
        "http://{}",
        address.map_err(CommandFailure::system("listen"))?
    );
    runtime.spawn(accept(listener, service.clone()));
    // Devices are served whether or not anyone reads this.
    let _ = output.reply(json!({ "url": url }), format_args!("Listening on {url}"));

    let ended = look_after(&service.desk, &following, &stop);
    runtime.shutdown_timeout(Duration::from_secs(1));
    ended.map_err(|it| CommandFailure::AfterReply(it.into()))
}

/// Returns when the service is to end.
fn look_after(desk: &Desk, following: &Following, stop: &StopSignal) -> Result<()> {
    while !stop.is_due() {
        let has_ended = following.has_ended();
        match desk
            .require_its_place()
            .and_then(|()| desk.forget_the_past())
        {
            Err(failure) if matches!(failure.name(), "AccessLost" | "NotPermitted") => {
                return Err(failure);
            }
            Err(error) => tracing::warn!(%error, "used invites could not be deleted"),
            Ok(()) => {}
        }
        if has_ended {
            return Err(SignInRefusal::Unavailable.into());
        }
        stop.wait_until(Instant::now() + TIDY_EVERY);
    }
    Ok(())
}

async fn accept(listener: TcpListener, service: Arc<Service>) {
    let places = Arc::new(Semaphore::new(CONNECTIONS));
    while let Ok(place) = places.clone().acquire_owned().await {
        let Ok((socket, _)) = listener.accept().await else {
            // It is out of descriptors, until a connection ends.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let service = service.clone();
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MESSAGE_BYTES)
            .serve_connection(
                TokioIo::new(socket),
                service_fn(move |it| respond(it, service.clone())),
            );
        tokio::spawn(async move {
            let _ = timeout(LONGEST_CONNECTION, connection).await;
            drop(place);
        });
    }
}

async fn respond(
    request: hyper::Request<Incoming>,
    service: Arc<Service>,
) -> Result<Response<Full<Bytes>>, Infallible> {
    // A GET is a health check, and an OPTIONS a browser's question whether it may POST.
    let answer = match request.method() == Method::POST {
        false => Answer::Noted {},
        true => match Limited::new(request.into_body(), MESSAGE_BYTES)
            .collect()
            .await
        {
            Ok(body) => {
                let work = move || service.answer(&body.to_bytes());
                let answer = tokio::task::spawn_blocking(work).await;
                answer.unwrap_or(Answer::Refused(SignInRefusal::Unavailable))
            }
            Err(_) => Answer::Refused(SignInRefusal::TooLarge),
        },
    };
    let status = match answer {
        Answer::Refused(SignInRefusal::Unavailable) => StatusCode::SERVICE_UNAVAILABLE,
        Answer::Refused(_) => StatusCode::FORBIDDEN,
        Answer::Invite(_) | Answer::Approved(_) | Answer::Noted {} => StatusCode::OK,
    };
    // No cookie counts here, so any page may call it.
    let response = Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, "application/json")
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")
        .header(header::ACCESS_CONTROL_ALLOW_HEADERS, "content-type")
        .body(json!(answer).to_string().into());
    Ok(response.expect("the headers are constants"))
}

impl Service {
    fn answer(&self, body: &[u8]) -> Answer {
        let answer = match serde_json::from_slice(body) {
            Ok(Request::Join { token, nonce, lost }) => self.join(&token, &nonce, lost),
            Ok(Request::Approve { ticket, user, code }) => self.desk.approve(&ticket, &user, code),
            Err(_) => Err(SignInRefusal::Malformed.into()),
        };
        answer.unwrap_or_else(|failure| Answer::Refused(refusal_for(&failure)))
    }

    fn join(&self, token: &str, nonce: &str, lost: bool) -> Result<Answer> {
        let login = self.provider.check(token)?;
        if login.nonce != nonce {
            return Err(SignInRefusal::WrongNonce.into());
        }
        let answer = self.desk.join(&login, &nonce.parse()?, lost);
        let outcome = match &answer {
            Ok(Answer::Invite(_)) => "sent her invite",
            Ok(_) => "sent her approval",
            Err(failure) => failure.name(),
        };
        tracing::info!(staff_id = ?login.staff_id, outcome, "a sign-in");
        answer
    }
}

/// A client is told nothing of the service's own trouble, so that is logged.
fn refusal_for(failure: &CommandFailure) -> SignInRefusal {
    if let CommandFailure::Device(Error::SignIn(SignInError::Refused(refusal))) = failure {
        return *refusal;
    }
    tracing::warn!(error = failure.name(), %failure, "a request failed");
    SignInRefusal::Unavailable
}
