//! A device for Node, which `sdk/typescript/src/node` wraps.
//!
//! Each device has a thread that runs its commands in order, so that neither the disk nor a
//! catch-up's lock ever holds up the event loop. JSON goes in under a request's number, and JSON
//! comes back through one callback: an answer under that number, or a notice under zero. One queue
//! keeps the two in order.
//!
//! Changing threads twice costs many times what a short query does, so those are first tried on the
//! event loop itself, in a way that never waits for the device's lock.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    path::PathBuf,
    sync::{Arc, OnceLock, Weak, mpsc},
    time::Duration,
};

use circlestore_bindings::{Answer, Failure, Native, Notice, Reply};
use napi::{
    Status,
    bindgen_prelude::FnArgs,
    threadsafe_function::{ThreadsafeFunction, ThreadsafeFunctionCallMode},
};
use napi_derive::napi;

const NOTICE: u32 = 0;

type Message = FnArgs<(u32, String)>;
type Callback = ThreadsafeFunction<Message, (), Message, Status, false>;

enum DeviceJob {
    Run(String),
    Sync(Option<Duration>),
    Log(String),
    SetOnline(bool),
    SetOnScreen(bool),
    Close,
}

/// One open device. It keeps Node running until it is closed.
#[napi]
pub struct Core {
    jobs: mpsc::Sender<(u32, DeviceJob)>,
    /// Set once the device is open. The device's thread owns it.
    native: Arc<OnceLock<Weak<Native>>>,
}

#[napi]
impl Core {
    /// Starts to open the device in `folder`, and answers `request` when that is done.
    #[napi(constructor)]
    pub fn new(request: u32, folder: String, opening: String, callback: Callback) -> Self {
        let (jobs, queue) = mpsc::channel();
        let outlet = NoticeSender(Arc::new(callback));
        let opened = Arc::new(OnceLock::new());
        let core = Self {
            jobs,
            native: opened.clone(),
        };
        circlestore_bindings::spawn_device_thread(move || {
            match open(folder.into(), &opening, outlet.clone()) {
                Ok(native) => {
                    let native = Arc::new(native);
                    opened.get_or_init(|| Arc::downgrade(&native));
                    outlet.answer(request, || Ok(()));
                    let closing = serve(native, &queue, &outlet);
                    closing
                        .into_iter()
                        .for_each(|request| outlet.answer(request, || Ok(())));
                }
                Err(failure) => outlet.answer(request, || Err::<(), _>(failure)),
            }
        });
        core
    }

    /// Returns a query's rows if they can be had at once. If not, run it as a command.
    #[napi]
    pub fn try_query(&self, sql: String, parameters: String) -> Option<String> {
        let native = self.native.get()?.upgrade()?;
        catch_unwind(AssertUnwindSafe(|| native.try_query(&sql, &parameters))).ok()?
    }

    /// Runs a command.
    #[napi]
    pub fn run(&self, request: u32, command: String) {
        self.queue(request, DeviceJob::Run(command));
    }

    /// Answers when the device is current. Commands go on meanwhile.
    #[napi]
    pub fn sync(&self, request: u32, timeout_ms: Option<u32>) {
        self.queue(
            request,
            DeviceJob::Sync(timeout_ms.map(|ms| Duration::from_millis(ms.into()))),
        );
    }

    /// Answers with an audit. Commands go on meanwhile.
    #[napi]
    pub fn log(&self, request: u32, query: String) {
        self.queue(request, DeviceJob::Log(query));
    }

    /// Starts or stops following.
    #[napi]
    pub fn set_online(&self, request: u32, online: bool) {
        self.queue(request, DeviceJob::SetOnline(online));
    }

    /// Says whether anyone is looking at the app.
    #[napi]
    pub fn set_on_screen(&self, request: u32, on_screen: bool) {
        self.queue(request, DeviceJob::SetOnScreen(on_screen));
    }

    /// Answers when the device's files are closed.
    #[napi]
    pub fn close(&self, request: u32) {
        self.queue(request, DeviceJob::Close);
    }

    fn queue(&self, request: u32, job: DeviceJob) {
        // The thread ends only when told to, and the wrapper asks nothing after that.
        let _ = self.jobs.send((request, job));
    }
}

/// Deletes the closed device in `folder`, and answers `request` when that is done.
#[napi]
pub fn erase(request: u32, folder: String, callback: Callback) {
    let outlet = NoticeSender(Arc::new(callback));
    std::thread::spawn(move || outlet.answer(request, || Native::erase(folder.as_ref())));
}

fn open(folder: PathBuf, opening: &str, outlet: NoticeSender) -> Result<Native, Failure> {
    let tell = move |notice: Notice| outlet.send(NOTICE, notice.to_json());
    Native::open(&folder, &serde_json::from_str(opening)?, Arc::new(tell))
}

/// Returns the request to close, if that is what ended it.
fn serve(
    native: Arc<Native>,
    queue: &mpsc::Receiver<(u32, DeviceJob)>,
    outlet: &NoticeSender,
) -> Option<u32> {
    let mut session = native.session();
    for (request, job) in queue {
        match job {
            DeviceJob::Run(command) => {
                outlet.answer(request, || session.run(serde_json::from_str(&command)?));
            }

            DeviceJob::Sync(timeout) => {
                let (native, outlet) = (native.clone(), outlet.clone());
                std::thread::spawn(move || outlet.answer(request, move || native.sync(timeout)));
            }
            DeviceJob::Log(query) => {
                let (native, outlet) = (native.clone(), outlet.clone());
                let read = move || native.log(&serde_json::from_str(&query)?).map(Reply::Log);
                std::thread::spawn(move || outlet.answer(request, read));
            }
            DeviceJob::SetOnline(online) => {
                native.set_online(online);
                outlet.answer(request, || Ok(()));
            }
            DeviceJob::SetOnScreen(on_screen) => {
                native.set_on_screen(on_screen);
                outlet.answer(request, || Ok(()));
            }
            DeviceJob::Close => return Some(request),
        }
    }
    None
}

#[derive(Clone)]
struct NoticeSender(Arc<Callback>);

impl NoticeSender {
    /// A panic is answered too, or its promise would never settle.
    fn answer<T>(&self, request: u32, work: impl FnOnce() -> Result<T, Failure>)
    where
        Answer: From<Result<T, Failure>>,
    {
        let result =
            catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| Err(Failure::crashed()));
        self.send(request, Answer::from(result).to_json());
    }

    fn send(&self, request: u32, json: String) {
        self.0.call(
            (request, json).into(),
            ThreadsafeFunctionCallMode::NonBlocking,
        );
    }
}
