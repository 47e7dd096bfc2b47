//! The app on the phone. It is a process of its own, so that what it uses is its own.

use std::{
    io::{Read, Write as _},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use circlestore::{
    AudienceState, CircleId, Code, Device, Event, ItemState, WriteId, schema::Schema,
};
use circlestore_protocol::codec::{decode, encode};
use nix::{
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    sys::signal::{Signal, raise},
    unistd::Pid,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    PATIENCE,
    figures::Row,
    link::{BEYOND, Link, LinkShape, RELAY_PORT},
    plan::Plan,
    store,
};
use crate::{data::Write, usage::Used};

/// An app that writes while it syncs makes so many writes at most.
pub const MOST_WRITES: usize = 3_000;

/// What the app does once it has opened its folder.
#[derive(Serialize, Deserialize)]
pub enum Job {
    /// Syncs until it is current, with every write of its own decided.
    Sync,
    /// The same from an empty folder, with this code.
    Install(String),
    /// Syncs, unless it is killed first, after so long.
    SyncUntilKilled(Duration),
    /// Syncs, and is timed until this queued write is saved.
    Save(WriteId),
    /// Follows the log until it is current, and counts the connections that fail.
    Connect,
    /// Follows the log, and is timed until this circle is in view.
    Join(CircleId),
    /// Syncs on four cores, with no checkpoints.
    Replay,
    /// Merges the folder's page file now, and does not sync.
    Merge,
    /// Leaves a circle, and syncs.
    Leave(CircleId),
    /// Follows the log with this live query, until the lab closes its input.
    StayOnScreen(String),
}

#[derive(Serialize, Deserialize)]
pub struct AppOrder {
    pub job: Job,
    pub folder: PathBuf,
    pub certificate: PathBuf,
    pub meanwhile: Option<Writing>,
}

impl AppOrder {
    /// Runs the app to its end, over a link of this shape.
    pub fn time(
        &self,
        link: &Link,
        shape: LinkShape,
        under: Option<&str>,
    ) -> Result<(Row, JobOutcome)> {
        link.set_shape(shape);
        let before = link.traffic();
        let outcome = App::start(self, under)?.finish()?;
        Ok((Row::new(&outcome, link.traffic() - before), outcome))
    }
}

/// The writes that the user makes while the job runs, one after each pause.
#[derive(Serialize, Deserialize)]
pub struct Writing {
    pub ddl: String,
    pub circles: Vec<CircleId>,
    pub writes: Vec<Write>,
    pub pause: Duration,
}

#[derive(Default, Serialize, Deserialize)]
pub struct JobOutcome {
    /// From before the folder is opened.
    pub time: Duration,
    /// Until after the folder is closed.
    pub used: Used,
    pub was_killed: bool,
    pub failed_connections: u32,
    /// What the user wrote, and how long each commit took.
    pub commits: Vec<(Write, Duration)>,
}

/// The lab's handle on the process. Dropping it ends the process.
pub struct App {
    child: Child,
    outcome: PathBuf,
}

impl App {
    pub fn start(order: &AppOrder, under: Option<&str>) -> Result<Self> {
        let file = order.folder.with_extension("order");
        std::fs::write(&file, encode(order))?;
        let outcome = file.with_extension("outcome");
        std::fs::write(&outcome, [])?;
        let mut words: Vec<PathBuf> = Vec::new();
        words.extend(under.unwrap_or_default().split_whitespace().map(Into::into));
        words.extend([std::env::current_exe()?, "phone-app".into(), file]);
        let child = Command::new(&words[0])
            .args(&words[1..])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        Ok(Self { child, outcome })
    }

    /// Waits until [`Job::StayOnScreen`] is current, and has begun to count.
    pub fn wait_until_current(&mut self) -> Result<()> {
        let output = self.child.stdout.as_mut().context("no pipe")?;
        output.read_exact(&mut [0]).context("the app failed")
    }

    pub fn finish(mut self) -> Result<JobOutcome> {
        // This closes the app's input. An app that was killed has no good status, but an outcome.
        self.child.wait()?;
        decode(&std::fs::read(&self.outcome)?).context("the app failed")
    }
}

impl Drop for App {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// The child's side.
pub fn run(order_file: &Path) -> Result<()> {
    let order: AppOrder = decode(&std::fs::read(order_file)?)?;
    let outcome_file = order_file.with_extension("outcome");
    let mut options = store::options(&order.certificate);
    if let Job::Replay = order.job {
        options.checkpoints.load = false;
        options.checkpoints.first_weight = u64::MAX;
        keep_to_cores(4)?;
    }
    let schema = order.meanwhile.as_ref().map(|it| Schema::check(&it.ddl));
    let schema = schema.transpose()?;

    let mut start = CountingStart::now()?;
    if let Job::SyncUntilKilled(lifetime) = order.job {
        let file = outcome_file.clone();
        std::thread::spawn(move || die_after(lifetime, start, &file));
    }
    if let Job::Merge = order.job {
        // A change of key is a merge.
        Device::change_key(&order.folder, options.key.as_ref(), options.key.as_ref())?;
    }
    let device = match &order.job {
        Job::Install(code) => {
            let (relays, code) = (vec![format!("wss://{BEYOND}:{RELAY_PORT}")], code.parse()?);
            Device::prepare_join(&order.folder, &Code { relays, ..code }, options)?
        }
        _ => Device::open(&order.folder, options)?,
    };
    let mut outcome = std::thread::scope(|scope| {
        let (stop, stopped) = mpsc::channel::<()>();
        let user = order.meanwhile.zip(schema).map(|(writing, schema)| {
            let device = &device;
            scope.spawn(move || writing.run(device, &schema, &stopped))
        });
        let mut outcome = do_job(&order.job, &device, &mut start)?;
        drop(stop);
        if let Some(user) = user {
            outcome.commits = user.join().expect("it does not panic")?;
            device.sync(PATIENCE)?;
        }
        anyhow::Ok(outcome)
    })?;
    drop(device);
    outcome.used = Used::by_this_process()?.since(start.used);
    Ok(std::fs::write(outcome_file, encode(&outcome))?)
}

/// Where the counting begins.
#[derive(Clone, Copy)]
struct CountingStart {
    at: Instant,
    used: Used,
}

impl CountingStart {
    fn now() -> Result<Self> {
        Ok(Self {
            used: Used::by_this_process()?,
            at: Instant::now(),
        })
    }
}

fn do_job(job: &Job, device: &Device, start: &mut CountingStart) -> Result<JobOutcome> {
    let mut outcome = JobOutcome::default();
    let reached = match job {
        Job::Sync | Job::Install(_) | Job::SyncUntilKilled(_) | Job::Replay => {
            device.sync(PATIENCE)?;
            Instant::now()
        }
        &Job::Save(write) => follow_until(
            device,
            move |event| matches!(event, Event::Outbox { id, state, .. } if *id == write && *state != ItemState::Pending),
        )?,
        &Job::Join(circle) => follow_until(
            device,
            move |event| matches!(event, Event::Circle { id, state: AudienceState::Ready } if *id == circle),
        )?,
        Job::Merge => Instant::now(),
        Job::Connect => {
            let failures = Arc::new(Mutex::new(0));
            let counted = failures.clone();
            follow_until(device, move |event| {
                *counted.lock() += u32::from(matches!(event, Event::Disconnected(_)));
                matches!(event, Event::Connected)
            })?;
            outcome.failed_connections = *failures.lock();
            Instant::now()
        }
        Job::Leave(circle) => {
            device.leave_circle(*circle)?;
            device.sync(PATIENCE)?;
            Instant::now()
        }
        Job::StayOnScreen(query) => {
            let _watch = device.watch(query, &[], |_| {})?;
            let _following = device.follow();
            device.sync(PATIENCE)?;
            *start = CountingStart::now()?;
            std::io::stdout().write_all(b"\n")?;
            std::io::stdin().read_to_end(&mut Vec::new())?;
            device.sync(PATIENCE)?;
            Instant::now()
        }
    };
    outcome.time = reached - start.at;
    Ok(outcome)
}

/// Follows the log until an event has happened and the device is current. Returns the event's time.
fn follow_until(
    device: &Device,
    is_awaited: impl Fn(&Event) -> bool + Send + Sync + 'static,
) -> Result<Instant> {
    let (sender, heard) = mpsc::channel();
    let _subscription = device.subscribe(move |event| {
        if is_awaited(event) {
            // Only the first is waited for.
            let _ = sender.send(Instant::now());
        }
    });
    let _following = device.follow();
    let at = heard.recv_timeout(PATIENCE.unwrap_or_default())?;
    device.sync(PATIENCE)?;
    Ok(at)
}

impl Writing {
    pub fn new(plan: &Plan, circles: &[CircleId], made_already: usize, pause: Duration) -> Self {
        let occasions = plan.own_writes().skip(made_already).take(MOST_WRITES);
        Self {
            ddl: plan.data.ddl().into(),
            circles: circles.into(),
            writes: occasions.map(|it| plan.data.write(it)).collect(),
            pause,
        }
    }

    fn run(
        self,
        device: &Device,
        schema: &Schema,
        stopped: &mpsc::Receiver<()>,
    ) -> Result<Vec<(Write, Duration)>> {
        let mut commits = Vec::new();
        for mut write in self.writes {
            let time = write.commit_changes(device, schema, &self.circles)?.1;
            commits.push((write, time));
            if stopped.recv_timeout(self.pause) == Err(mpsc::RecvTimeoutError::Disconnected) {
                break;
            }
        }
        Ok(commits)
    }
}

/// Reports what the app has used, and ends it as the system would: with no chance to clean up.
fn die_after(lifetime: Duration, start: CountingStart, outcome_file: &Path) -> Result<()> {
    std::thread::sleep(lifetime);
    let outcome = JobOutcome {
        time: start.at.elapsed(),
        used: Used::by_this_process()?.since(start.used),
        was_killed: true,
        ..JobOutcome::default()
    };
    std::fs::write(outcome_file, encode(&outcome))?;
    Ok(raise(Signal::SIGKILL)?)
}

/// It must be called before any thread is started, since a new thread inherits its cores.
fn keep_to_cores(count: usize) -> Result<()> {
    let (allowed, mut kept) = (sched_getaffinity(Pid::from_raw(0))?, CpuSet::new());
    let cores = (0..CpuSet::count()).filter(|core| allowed.is_set(*core) == Ok(true));
    let cores: Vec<_> = cores.collect();
    ensure!(!cores.is_empty(), "no core is allowed");
    // Neighbouring numbers are often two threads of one core.
    let spread = cores.iter().step_by((cores.len() / count).max(1));
    for core in spread.take(count) {
        kept.set(*core)?;
    }
    Ok(sched_setaffinity(Pid::from_raw(0), &kept)?)
}
