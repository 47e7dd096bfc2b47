//! The signals that would otherwise end the process in the middle of its work.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use nix::sys::signal::{SigSet, SigmaskHow, Signal};
use signal_hook::{
    consts::{SIGINT, SIGTERM, SIGXFSZ},
    flag,
    iterator::Signals,
};

use crate::{CommandFailure, Result};

/// When a command that stays on is to end: at a signal, or when its time is up.
///
/// The command's thread sleeps in [`Self::wait`], and whoever has something for it unparks it.
#[derive(Clone)]
pub struct StopSignal {
    is_signalled: Arc<AtomicBool>,
    deadline: Option<Instant>,
}

impl StopSignal {
    pub fn after(timeout: Option<Duration>) -> Result<Self> {
        let (mut signals, command) = (catch_stop()?, thread::current());
        let is_signalled = Arc::<AtomicBool>::default();
        let flag = is_signalled.clone();
        thread::spawn(move || {
            for _ in signals.forever() {
                flag.store(true, Ordering::SeqCst);
                command.unpark();
            }
        });
        Ok(Self {
            is_signalled,
            deadline: timeout.and_then(|it| Instant::now().checked_add(it)),
        })
    }

    pub fn is_due(&self) -> bool {
        self.is_signalled.load(Ordering::SeqCst)
            || self.deadline.is_some_and(|at| at <= Instant::now())
    }

    /// The same as [`Self::wait`], but no longer than until `end`.
    pub fn wait_until(&self, end: Instant) {
        let end = self.deadline.map_or(end, |it| it.min(end));
        thread::park_timeout(end.saturating_duration_since(Instant::now()));
    }

    /// Sleeps until it may be due, or the thread is unparked.
    pub fn wait(&self) {
        match self.deadline {
            Some(at) => thread::park_timeout(at.saturating_duration_since(Instant::now())),
            None => thread::park(),
        }
    }
}

/// Catches the first SIGINT or SIGTERM, so that the caller can stop cleanly. A second one ends the
/// process.
pub fn catch_stop() -> Result<Signals> {
    // A handler is installed before it is told what to do, so a signal must wait until both are done.
    let failed = |errno| CommandFailure::system("catch signals")(std::io::Error::from(errno));
    let stops = SigSet::from_iter([Signal::SIGINT, Signal::SIGTERM]);
    let before = stops
        .thread_swap_mask(SigmaskHow::SIG_BLOCK)
        .map_err(failed)?;
    let signals = install_handlers();
    before.thread_set_mask().map_err(failed)?;
    signals
}

fn install_handlers() -> Result<Signals> {
    // This comes first. A signal that only set the flag would be caught, and nobody would hear of it.
    let signals =
        Signals::new([SIGINT, SIGTERM]).map_err(CommandFailure::system("catch signals"))?;
    let stopping = Arc::default();
    let caught = [SIGINT, SIGTERM].into_iter().try_for_each(|signal| {
        flag::register_conditional_default(signal, Arc::clone(&stopping))?;
        flag::register(signal, Arc::clone(&stopping)).map(drop)
    });
    caught
        .map(|()| signals)
        .map_err(CommandFailure::system("catch signals"))
}

/// Makes a write past `ulimit -f` fail with an error, as one to a full disk does.
pub fn survive_file_size_limit() {
    // Without the handler the process dies at that write, which loses nothing either.
    let _ = flag::register(SIGXFSZ, Arc::default());
}
