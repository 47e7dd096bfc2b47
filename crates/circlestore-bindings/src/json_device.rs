//! A device for a JavaScript runtime, which `sdk/typescript/src/native-host.ts` wraps.
//!
//! Each device has a thread that runs its commands in order, so that neither the disk nor a
//! catch-up's lock ever holds up the event loop. JSON goes in under a request's number, and JSON
//! comes back through one callback: an answer under that number, or a notice under zero.
//!
//! Changing threads twice costs many times what a short query does, so those are first tried on the
//! event loop itself, in a way that never waits for the device's lock.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, Weak, mpsc},
    time::Duration,
};

use serde_json::from_str;

use crate::{Answer, AppSession, Failure, Native, Notice, Reply, SignInStep, spawn_device_thread};

const NOTICE: u32 = 0;
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// One open device. Dropping it closes the device, once the requests made so far have run.
pub struct JsonDevice {
    requests: mpsc::Sender<Request>,
    /// Set once the device is open. The device's thread owns it.
    native: Arc<OnceLock<Weak<Native>>>,
}

struct Request {
    number: u32,
    kind: String,
    json: String,
}

#[derive(Clone)]
struct Outlet(Arc<dyn Fn(u32, String) + Send + Sync>);

impl JsonDevice {
    /// Starts to open the device in `folder`, and answers `request` when that is done. `opening` is an
    /// [`OpenRequest`](crate::OpenRequest). Any thread may call `hear`.
    ///
    /// `opening` may instead be a [`SignInStep`]. That is answered, and no device is opened.
    pub fn open(
        request: u32,
        folder: PathBuf,
        opening: String,
        hear: impl Fn(u32, String) + Send + Sync + 'static,
    ) -> Self {
        let (requests, queue) = mpsc::channel();
        let outlet = Outlet(Arc::new(hear));
        let native = Arc::new(OnceLock::new());
        let opened = native.clone();
        spawn_device_thread(move || {
            if SignInStep::is_meant_by(&opening) {
                return outlet.answer(request, || {
                    SignInStep::take(&opening, &circlestore::SystemEntropy)
                });
            }
            match without_panic(|| open(&folder, &opening, outlet.clone())) {
                Ok(native) => {
                    opened.get_or_init(|| Arc::downgrade(&native));
                    outlet.answer(request, || Ok(()));
                    let closing = serve(&native, &queue, &outlet);
                    // A runtime that is being reloaded leaves its syncs running, and closes nothing.
                    native.set_online(false);
                    drop(native);
                    if let Some(request) = closing {
                        outlet.answer(request, || Ok(()));
                    }
                }
                Err(failure) => outlet.answer(request, || Err::<(), _>(failure)),
            }
        });
        Self { requests, native }
    }

    /// Deletes the closed device in `folder`, and answers `request` when that is done.
    pub fn erase(
        request: u32,
        folder: PathBuf,
        hear: impl Fn(u32, String) + Send + Sync + 'static,
    ) {
        let outlet = Outlet(Arc::new(hear));
        std::thread::spawn(move || outlet.answer(request, || Native::erase(&folder)));
    }

    /// As [`Native::try_query`]. If it gives nothing, run the query as a command.
    pub fn try_query(&self, sql: &str, parameters: &str) -> Option<String> {
        let native = self.native.get()?.upgrade()?;
        catch_unwind(AssertUnwindSafe(|| native.try_query(sql, parameters))).ok()?
    }

    /// Queues a request. Its `kind` is `run` for a [`Command`](crate::Command), `close`, or the name in
    /// camel case of a call of [`Native`], whose argument is `json`.
    pub fn send(&self, number: u32, kind: String, json: String) {
        // The thread ends only when told to, and the wrapper asks nothing after that.
        let _ = self.requests.send(Request { number, kind, json });
    }
}

fn open(folder: &Path, opening: &str, outlet: Outlet) -> Result<Arc<Native>, Failure> {
    let tell = move |notice: Notice| outlet.0(NOTICE, notice.to_json());
    Native::open(folder, &from_str(opening)?, Arc::new(tell)).map(Arc::new)
}

/// Returns the request to close, if that is what ended it.
fn serve(native: &Arc<Native>, queue: &mpsc::Receiver<Request>, outlet: &Outlet) -> Option<u32> {
    let mut session = native.session();
    while let Some(Request { number, kind, json }) = next_request(queue, &mut session) {
        match kind.as_str() {
            "run" => outlet.answer(number, || session.run_json(&json, None)),
            "setOnline" => outlet.answer(number, || {
                native.set_online(from_str(&json)?);
                Ok(())
            }),
            "setOnScreen" => outlet.answer(number, || {
                native.set_on_screen(from_str(&json)?);
                Ok(())
            }),
            "close" => return Some(number),
            _ => {
                let (native, outlet) = (native.clone(), outlet.clone());
                let wait = move || wait_for_network(&native, &kind, &json);
                std::thread::spawn(move || outlet.answer(number, wait));
            }
        }
    }
    None
}

/// Live queries wait for the next write of a burst, which may never come.
fn next_request(queue: &mpsc::Receiver<Request>, session: &mut AppSession) -> Option<Request> {
    if session.is_pausing() {
        let next = queue.recv_timeout(LONGEST_PAUSE).ok();
        if next.as_ref().is_none_or(|it| it.kind != "run") {
            session.end_pause();
        }
        if next.is_some() {
            return next;
        }
    }
    queue.recv().ok()
}

/// Each of these has a thread of its own, so that commands go on meanwhile.
fn wait_for_network(native: &Native, kind: &str, json: &str) -> Result<Reply, Failure> {
    match kind {
        "sync" => {
            let timeout = from_str::<Option<u64>>(json)?.map(Duration::from_millis);
            native.sync(timeout).map(|()| Reply::Nothing)
        }
        "syncInBackground" => {
            let timeout = Duration::from_millis(from_str(json)?);
            native.sync_in_background(timeout).map(Reply::Flag)
        }
        "log" => native.log(&from_str(json)?).map(Reply::Log),
        _ => Err(Failure::bad_argument(format!(
            "no request is called {kind}"
        ))),
    }
}

impl Outlet {
    fn answer<T>(&self, request: u32, work: impl FnOnce() -> Result<T, Failure>)
    where
        Answer: From<Result<T, Failure>>,
    {
        self.0(request, Answer::from(without_panic(work)).to_json());
    }
}

/// A panic is answered too, or its promise would never settle.
fn without_panic<T>(work: impl FnOnce() -> Result<T, Failure>) -> Result<T, Failure> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| Err(Failure::crashed()))
}
