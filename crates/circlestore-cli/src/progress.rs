//! A bar on stderr for a sync that takes a while. Only a terminal gets one.

use std::{
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering},
        mpsc::{self, RecvTimeoutError},
    },
    time::Duration,
};

use circlestore::{ArchiveProgress, Audience, CopyProgress, Device, Event, ItemState};
use indicatif::{DecimalBytes, HumanCount, ProgressBar, ProgressDrawTarget, ProgressStyle};

use crate::circle::Names;

/// Work that ends sooner shows nothing.
const QUIET: Duration = Duration::from_millis(300);
const FRAME: Duration = Duration::from_millis(80);
const WAITING: &str = "{spinner} {msg} {elapsed}";
const LOADING: &str = "{spinner} {msg} {wide_bar:.cyan/dim} {percent}% {elapsed}";
const MOVING: &str =
    "{spinner} {msg} {wide_bar:.cyan/dim} {decimal_bytes}/{decimal_total_bytes} {elapsed}";
const WORKING: &str = "{spinner} {msg} {wide_bar:.cyan/dim} {human_pos}/{human_len} {elapsed}";

/// [`Device::sync`], with its progress shown. Whichever command syncs tells the user of her new
/// devices, since no later one would.
pub fn sync(device: &Device, timeout: Option<Duration>) -> circlestore::Result<()> {
    let before = device.devices().ok();
    let _subscription = device.subscribe(|event| {
        if let Event::Trouble(error) = event
            && matches!(**error, circlestore::Error::File(_))
        {
            let _ = console::Term::stderr().write_line(&format!("{}: {error}", error.name()));
        }
    });
    let synced = sync_with_bar(device, timeout);
    // A device that has only now joined has no list to compare with.
    if let (Some(before), Ok(after)) = (before.filter(|it| !it.is_empty()), device.devices()) {
        for added in after
            .iter()
            .filter(|it| it.id != device.id() && !before.contains(it))
        {
            let _ = console::Term::stderr().write_line(&crate::membership::device_added(added));
        }
    }
    synced
}

fn sync_with_bar(device: &Device, timeout: Option<Duration>) -> circlestore::Result<()> {
    if !console::Term::stderr().is_term() {
        return device.sync(timeout);
    }
    let bar = ProgressBar::hidden()
        .with_message("waiting for a relay")
        .with_style(style(WAITING));
    let (to_send, names) = (
        device.status()?.pending as u64,
        Names::of(device).unwrap_or_default().into(),
    );
    let meter = ProgressDisplay {
        device: device.clone(),
        names,
        bar: bar.clone(),
        to_send,
        sent: AtomicU64::new(0),
    };
    let _subscription = device.subscribe(move |event| meter.note(event));
    showing(&bar, || device.sync(timeout))
}

/// Copies an existing database, with the progress that `work` reports shown.
pub fn copy<T>(work: impl FnOnce(&dyn Fn(CopyProgress)) -> T) -> T {
    if !console::Term::stderr().is_term() {
        return work(&|_| {});
    }
    let bar = ProgressBar::hidden()
        .with_message("reading the database")
        .with_style(style(WAITING));
    let report = |CopyProgress { rows, total_rows }| {
        if rows < total_rows {
            show(&bar, "copying rows", rows, total_rows);
        } else {
            bar.set_style(style(WAITING));
            bar.set_message("building indexes and checking references");
        }
    };
    showing(&bar, || work(&report))
}

/// Runs a job on archives, with the progress that it reports shown.
pub fn archives<T>(what: &'static str, work: impl FnOnce(&dyn Fn(ArchiveProgress)) -> T) -> T {
    if !console::Term::stderr().is_term() {
        return work(&|_| {});
    }
    let bar = ProgressBar::hidden()
        .with_message(what)
        .with_style(style(WAITING));
    showing(&bar, || work(&|it| show(&bar, what, it.done, it.total)))
}

/// Runs `work`, which moves so many bytes and advances the bar as it goes.
pub fn bytes<T>(what: &'static str, all: u64, work: impl FnOnce(&ProgressBar) -> T) -> T {
    let bar = ProgressBar::hidden();
    show_bytes(&bar, what, 0, all);
    match console::Term::stderr().is_term() {
        true => showing(&bar, || work(&bar)),
        false => work(&bar),
    }
}

/// Draws the bar while `work` runs, once that has taken a moment.
fn showing<T>(bar: &ProgressBar, work: impl FnOnce() -> T) -> T {
    let (working, done) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            if done.recv_timeout(QUIET) == Err(RecvTimeoutError::Timeout) {
                bar.set_draw_target(ProgressDrawTarget::stderr());
                while done.recv_timeout(FRAME) == Err(RecvTimeoutError::Timeout) {
                    bar.tick();
                }
                bar.finish_and_clear();
            }
        });
        let _working = working;
        work()
    })
}

/// How much of an audience has come.
pub fn loaded(
    names: &Names,
    audience: Audience,
    (bytes, total_bytes): (u64, u64),
    rows: u64,
) -> String {
    let what = audience.circle().map_or("the store".into(), |_| {
        format!("the circle {}", names.get(audience))
    });
    format!(
        "{what}: {} of {}, {} rows",
        DecimalBytes(bytes),
        DecimalBytes(total_bytes),
        HumanCount(rows)
    )
}

struct ProgressDisplay {
    device: Device,
    names: Mutex<Names>,
    bar: ProgressBar,
    to_send: u64,
    sent: AtomicU64,
}

impl ProgressDisplay {
    fn note(&self, event: &Event) {
        match *event {
            Event::Outbox {
                state: ItemState::Saved | ItemState::Rejected,
                ..
            } => {
                show(
                    &self.bar,
                    "sending",
                    self.sent.fetch_add(1, Ordering::Relaxed) + 1,
                    self.to_send,
                );
            }
            Event::Progress {
                audience: Audience::Store,
                position,
                head,
            } if self.sent.load(Ordering::Relaxed) >= self.to_send => {
                show(&self.bar, "catching up", position.0, head.0);
            }
            Event::Uploading { rows, total_rows } => {
                show(&self.bar, "uploading rows", rows, total_rows)
            }
            Event::UploadingFiles { bytes, total_bytes } => {
                show_bytes(&self.bar, "uploading files", bytes, total_bytes)
            }
            // Without its name, a circle is shown by its id.
            Event::Circle { .. } => _ = self.names().learn(&self.device),
            Event::Loading {
                audience,
                bytes,
                total_bytes,
                rows,
                share,
            } => {
                self.bar.set_style(style(LOADING));
                self.bar.set_message(format!(
                    "loading {}",
                    loaded(&self.names(), audience, (bytes, total_bytes), rows)
                ));
                self.bar.set_length(1000);
                self.bar.set_position((share * 1000.0) as u64);
            }
            _ => {}
        }
    }

    fn names(&self) -> MutexGuard<'_, Names> {
        self.names.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn show(bar: &ProgressBar, what: &'static str, done: u64, all: u64) {
    bar.set_style(style(WORKING));
    bar.set_message(what);
    bar.set_length(all.max(done));
    bar.set_position(done);
}

fn show_bytes(bar: &ProgressBar, what: &'static str, done: u64, all: u64) {
    show(bar, what, done, all);
    bar.set_style(style(MOVING));
}

fn style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("the templates above are well formed")
}
