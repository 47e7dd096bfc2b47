//! A device for a browser's worker, which `sdk/typescript/src/browser` wraps.
//!
//! The worker owns the socket and the timer. Whatever the core has to say goes through the worker's
//! `Surroundings`, which must not call back into the core. During a transaction, the worker may
//! call only `Core::run`.
#![cfg(all(target_family = "wasm", target_os = "unknown"))]

mod audit;
mod entropy;
mod storage;

use std::sync::{Arc, mpsc};

use circlestore::{Device, Error};
use circlestore_bindings::{
    Answer, AppSession, DeviceOrigin, Diagnostics, Failure, Follower, HostAction, Notice,
    OpenRequest, SignInStep, Tell,
};
use js_sys::Uint8Array;
use wasm_bindgen::prelude::*;

use crate::{audit::Audit, entropy::BrowserEntropy};

#[wasm_bindgen]
extern "C" {
    /// The worker, as the core sees it.
    pub type Surroundings;
    #[wasm_bindgen(method)]
    fn dial(this: &Surroundings, url: &str);
    #[wasm_bindgen(method)]
    fn send(this: &Surroundings, message: Vec<u8>);
    #[wasm_bindgen(method)]
    fn fetch(this: &Surroundings, hash: &str, url: &str, authorization: &str);
    #[wasm_bindgen(method, js_name = hangUp)]
    fn hang_up(this: &Surroundings);
    #[wasm_bindgen(method)]
    fn synced(this: &Surroundings, id: u32, answer: &str);
    #[wasm_bindgen(method)]
    fn tell(this: &Surroundings, watch: Option<&str>, notice: &str);

    #[wasm_bindgen(js_namespace = performance)]
    fn now() -> f64;
    #[wasm_bindgen(js_namespace = console, js_name = error)]
    fn log_error(message: &str);
}

/// Takes a step of a sign-in, and returns its answer.
#[wasm_bindgen(js_name = takeSignInStep)]
pub fn take_sign_in_step(step: &str) -> String {
    Answer::from(SignInStep::take(step, &BrowserEntropy)).to_json()
}

/// One open device.
#[wasm_bindgen]
pub struct Core {
    session: AppSession,
    follower: Option<Follower>,
    on_screen: bool,
    tell: Tell,
    notices: mpsc::Receiver<Notice>,
    surroundings: Surroundings,
    _diagnostics: Option<Diagnostics>,
}

#[wasm_bindgen]
impl Core {
    /// Opens or prepares the device in a directory of the origin's private file system. It starts
    /// offline. What it throws is an answer's JSON.
    pub async fn open(
        directory: String,
        opening: String,
        surroundings: Surroundings,
    ) -> Result<Core, String> {
        std::panic::set_hook(Box::new(|panic| log_error(&panic.to_string())));
        Self::try_open(&directory, &opening, surroundings)
            .await
            .map_err(|it| Answer::Failure(it).to_json())
    }

    /// Runs a command, and returns its answer. With a ticket, it is safe to repeat.
    pub fn run(&mut self, command: &str, ticket: Option<String>) -> String {
        let began = now();
        let answer = Answer::from(self.session.run_json(command, ticket.as_deref())).to_json();
        self.pass_on_notices();
        self.was_busy_since(began);
        answer
    }

    /// Puts a tab's `last_insert_rowid()` and the like in place, and returns those that were. Both are in JSON.
    #[wasm_bindgen(js_name = replaceCounters)]
    pub fn replace_counters(&self, counters: Option<String>) -> String {
        self.session.replace_counters(counters.as_deref())
    }

    /// The id that the device had at first, which tells it from any other.
    #[wasm_bindgen(js_name = firstId)]
    pub fn first_id(&self) -> Result<String, String> {
        let id = self.session.device().first_id().map(|it| it.to_string());
        id.map_err(|error| Answer::Failure(error.into()).to_json())
    }

    /// Whether a transaction is open.
    #[wasm_bindgen(js_name = inTransaction)]
    pub fn in_transaction(&self) -> bool {
        self.session.in_transaction()
    }

    /// Drops the receipts of tabs that have gone. Those that it fails to drop wait for the next
    /// call.
    #[wasm_bindgen(js_name = keepReceiptsOf)]
    pub fn keep_receipts_of(&self, callers: Vec<String>) {
        let _ = self.session.device().keep_receipts_of(&callers);
    }

    /// Starts or stops following, and returns an answer.
    #[wasm_bindgen(js_name = setOnline)]
    pub fn set_online(&mut self, online: bool) -> String {
        let mut outcome = Ok(());
        if let Some(follower) = self.follower.take_if(|_| !online) {
            self.act(follower.stop());
        } else if online && self.follower.is_none() {
            let follower = Follower::new(self.session.device(), self.tell.clone());
            outcome = follower.map(|follower| self.follower = Some(follower));
            self.set_on_screen(self.on_screen);
        }
        self.pass_on_notices();
        Answer::from(outcome).to_json()
    }

    /// Says whether any of the device's tabs is on screen.
    #[wasm_bindgen(js_name = setOnScreen)]
    pub fn set_on_screen(&mut self, on_screen: bool) {
        self.on_screen = on_screen;
        if let Some(follower) = &mut self.follower {
            follower.set_on_screen(on_screen);
        }
    }

    /// Asks for a call to `synced` once the device is current.
    pub fn sync(&mut self, id: u32, timeout_ms: Option<u32>) {
        match &mut self.follower {
            Some(follower) => follower.sync(now() as u64, id, timeout_ms.map(Into::into)),
            None => self.act(vec![HostAction::Synced(id, Err(Failure::offline()))]),
        }
    }

    /// Prepares an audit, for which the worker opens another socket. What it throws is an answer's
    /// JSON.
    pub fn audit(&self, query: &str) -> Result<Audit, String> {
        let audit = self
            .follower
            .as_ref()
            .ok_or_else(Failure::offline)
            .and_then(|_| Audit::new(self.session.device(), query));
        audit.map_err(|failure| Answer::Failure(failure).to_json())
    }

    /// Takes in the socket's messages.
    pub fn received(&mut self, messages: Vec<Uint8Array>) {
        let Some(follower) = &mut self.follower else {
            return;
        };
        let began = now();
        follower.received(
            began as u64,
            &messages.iter().map(Uint8Array::to_vec).collect::<Vec<_>>(),
        );
        self.was_busy_since(began);
    }

    /// Takes in the body of a fetch, or nothing if it failed.
    pub fn fetched(&mut self, hash: &str, body: Option<Vec<u8>>) {
        let began = now();
        if let (Some(follower), Ok(hash)) = (&mut self.follower, hash.parse()) {
            follower.fetched(began as u64, hash, body);
        }
        self.was_busy_since(began);
    }

    /// Notes that the socket has ended, or was refused, with the error of this name.
    pub fn failed(&mut self, name: &str, url: String) {
        let error = match name {
            "BadRelayUrl" => Error::BadRelayUrl(url),
            "InsecureRelay" => Error::InsecureRelay(url),
            _ => Error::RelayUnreachable(format!("{url} is out of reach")),
        };
        if let Some(follower) = &mut self.follower {
            follower.failed(now() as u64, error);
        }
    }

    /// Does what is due, and returns how many milliseconds may pass before the next call.
    pub fn poll(&mut self) -> Option<f64> {
        let began = now();
        let actions = self.follower.as_mut()?.poll(began as u64);
        self.was_busy_since(began);
        self.pass_on_notices();
        self.act(actions);
        Some(self.follower.as_ref()?.wake_at()? as f64 - now())
    }
}

impl Core {
    async fn try_open(
        directory: &str,
        opening: &str,
        surroundings: Surroundings,
    ) -> Result<Self, Failure> {
        let opening: OpenRequest = serde_json::from_str(opening)?;
        let key = opening
            .key
            .ok_or_else(|| Failure::bad_argument("a browser's device needs a key"))?;
        let (files, entropy) = (
            storage::connect(directory, &key).await?,
            Arc::new(BrowserEntropy),
        );
        let device = match &opening.enrolment {
            // The database is empty after a `create` or a `join` that was refused at once.
            DeviceOrigin::Open => Device::open_in(files, entropy).map_err(|error| match error {
                Error::NotJoined => Error::NoDevice(directory.into()),
                other => other,
            }),
            DeviceOrigin::Create(store) => Device::create_in(files, entropy, store),
            DeviceOrigin::Import { .. } => {
                let why =
                    "a browser cannot import a database; import it elsewhere, and join that store";
                return Err(Failure::bad_argument(why));
            }
            DeviceOrigin::Join {
                code,
                relays,
                expect,
            } => {
                let code = DeviceOrigin::code(code, relays.as_deref())?;
                expect
                    .check(&code)
                    .and_then(|()| Device::join_in(files, entropy, &code))
            }
        };
        let device = device?;
        if let Some(schema) = opening.schema {
            device.set_app_schema(schema)?;
        }
        let (sender, notices) = mpsc::channel();
        let tell: Tell = Arc::new(move |notice| drop(sender.send(notice)));
        let session = AppSession::new(device, tell.clone());
        Ok(Self {
            _diagnostics: opening.start_diagnostics(&tell),
            session,
            follower: None,
            on_screen: true,
            tell,
            notices,
            surroundings,
        })
    }

    fn was_busy_since(&mut self, began: f64) {
        if let Some(follower) = &mut self.follower {
            follower.was_busy((now() - began) as u64);
        }
    }

    fn pass_on_notices(&self) {
        for notice in self.notices.try_iter() {
            let watch = match &notice {
                Notice::Rows { watch, .. } | Notice::WatchFailed { watch, .. } => {
                    Some(watch.as_str())
                }
                _ => None,
            };
            self.surroundings.tell(watch, &notice.to_json());
        }
    }

    fn act(&self, actions: Vec<HostAction>) {
        for action in actions {
            match action {
                HostAction::Dial(url) => self.surroundings.dial(&url),
                HostAction::Send(message) => self.surroundings.send(message),
                HostAction::Fetch(fetch) => self.surroundings.fetch(
                    &fetch.hash.to_string(),
                    &fetch.url,
                    &fetch.authorization,
                ),
                HostAction::HangUp => self.surroundings.hang_up(),
                HostAction::Synced(id, outcome) => self
                    .surroundings
                    .synced(id, &Answer::from(outcome).to_json()),
            }
        }
    }
}
