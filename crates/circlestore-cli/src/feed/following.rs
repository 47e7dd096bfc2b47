//! Syncing in the background, and sleeping until a consumer may have new batches.

use std::{
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread,
    time::{Duration, Instant},
};

use circlestore::{Device, Error, Event, Following, Subscription, Watch};
use serde_json::json;

use crate::{
    Output, Result,
    output::{printable, to_stderr},
    signals::StopSignal,
};

/// How long a reader sleeps at most. Its copy may change without any news from the device.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);

pub struct FeedFollower {
    stop: StopSignal,
    syncing: Arc<Mutex<Syncing>>,
    _running: (Following, Subscription, Watch),
}

#[derive(Default)]
struct Syncing {
    /// Why the device is not connected, so that each retry does not say it again.
    trouble: Option<Arc<Error>>,
    has_ended: bool,
    /// Being unparked is not enough, since a step may park the thread too.
    has_news: bool,
}

impl FeedFollower {
    pub fn start(device: &Device, name: &str, stop: StopSignal, output: Output) -> Result<Self> {
        let syncing = Arc::<Mutex<Syncing>>::default();
        let (shared, command) = (syncing.clone(), thread::current());
        let revision = "SELECT revision FROM circlestore_feeds WHERE name = ?";
        let watch = device.watch(revision, &[name.into()], move |_| {
            lock(&shared).has_news = true;
            command.unpark();
        })?;

        let shared = syncing.clone();
        let subscription = device.subscribe(move |event| match event {
            Event::Connected => lock(&shared).trouble = None,
            Event::Disconnected(error) => {
                let before = lock(&shared).trouble.replace(error.clone());
                if before.is_none_or(|it| it.name() != error.name()) {
                    warn(error.name(), error, output);
                }
            }
            Event::Trouble(error) => warn(error.name(), error, output),
            _ => {}
        });

        let (shared, command) = (syncing.clone(), thread::current());
        let following = device.follow_then(move || {
            lock(&shared).has_ended = true;
            command.unpark();
        });
        Ok(Self {
            stop,
            syncing,
            _running: (following, subscription, watch),
        })
    }

    fn wait(&self) {
        let is_over = |it: &mut Syncing| std::mem::take(&mut it.has_news) || it.has_ended;
        let end = Instant::now() + LONGEST_SLEEP;
        while !self.stop.is_due() && !is_over(&mut lock(&self.syncing)) && Instant::now() < end {
            self.stop.wait_until(end);
        }
    }

    /// Repeats `step` until a signal, the timeout or the end of syncing.
    pub fn run(&self, device: &Device, mut step: impl FnMut() -> Result<Step>) -> Result<()> {
        loop {
            // Read first, so that the step still finds all that was synced.
            let has_ended = lock(&self.syncing).has_ended;
            match step()? {
                Step::Done => return Ok(()),
                _ if self.stop.is_due() => return Ok(()),
                Step::More => {}
                Step::CaughtUp if has_ended => break,
                Step::CaughtUp => self.wait(),
            }
        }
        let trouble = lock(&self.syncing).trouble.take();
        match trouble {
            Some(error) if !device.status()?.revoked => {
                let (name, message) = (error.name(), error.to_string());
                Err(Error::InFollower { name, message }.into())
            }
            Some(_) | None => Ok(()),
        }
    }
}

/// How a reader of the feed goes on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    More,
    CaughtUp,
    Done,
}

/// Tells of a failure that the command outlasts.
pub fn warn(name: &str, message: impl ToString, output: Output) {
    let message = message.to_string();
    match output.json {
        true => to_stderr(json!({ "event": "trouble", "error": name, "message": message })),
        false => to_stderr(format_args!("{name}: {}", printable(&message))),
    }
}

fn lock(syncing: &Mutex<Syncing>) -> MutexGuard<'_, Syncing> {
    syncing.lock().unwrap_or_else(PoisonError::into_inner)
}
