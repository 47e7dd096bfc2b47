//! The loop around a [`Syncer`]: one thread reads the socket, folds and writes, so that a message
//! crosses no queue and a device that falls behind simply reads less.

use std::time::{Duration, Instant};

use tokio::{
    sync::watch,
    task::JoinHandle,
    time::{sleep, sleep_until, timeout_at},
};

use super::{
    Folder,
    blocking::{beside_the_runtime, block_on},
    chunk_client::ChunkClient,
    folder::Doorbell,
    link::{Dialer, RelayLink, check_url, silent},
    proxy::SyncRequests,
};
use crate::{
    Device, Error, Event, Result, Rotation, SyncRounds, SyncStatus, Syncer, storage::busy,
};

const PAUSE_IN_A_LAST_PURGE: Duration = Duration::from_secs(2);

/// When a sync gives up: at its deadline, or with none, after being out of touch for too long.
#[derive(Clone, Copy)]
pub(super) struct Limit {
    pub deadline: Option<Instant>,
    patience: Duration,
}

impl Limit {
    pub fn new(deadline: Option<Instant>, patience: Duration) -> Self {
        Self { deadline, patience }
    }

    pub fn has_run_out(self, out_of_touch_since: Instant) -> bool {
        self.deadline.unwrap_or(out_of_touch_since + self.patience) <= Instant::now()
    }
}

/// Lets another thread end [the syncs that were given it](Device::sync_until). Clones share it.
#[derive(Clone, Default)]
pub struct Interrupt(watch::Sender<bool>);

impl Interrupt {
    /// Has those syncs, and any later one, fail as `SyncTimeout` after the transaction in hand.
    pub fn raise(&self) {
        self.0.send_replace(true);
    }

    /// Whether [`Self::raise`] has been called.
    pub fn is_raised(&self) -> bool {
        *self.0.borrow()
    }

    /// Runs `work`, whose waits for another handle's write end when this is raised, or at the deadline.
    pub(super) fn ending_waits<T>(
        &self,
        deadline: Option<Instant>,
        work: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let interrupt = self.clone();
        let is_over =
            move || interrupt.is_raised() || deadline.is_some_and(|it| it <= Instant::now());
        busy::giving_up_when(is_over, || match work() {
            Err(error) if busy::was_given_up(&error) => Err(Error::SyncTimeout),
            outcome => outcome,
        })
    }

    async fn raised(&self) {
        // It fails only if there is no sender, and this is one.
        let _ = self.0.subscribe().wait_for(|is_raised| *is_raised).await;
    }
}

pub(super) enum Goal {
    Once(Limit, Interrupt),
    Follow(Interrupt),
}

struct Driver<'a> {
    device: &'a Device,
    folder: &'a Folder,
    syncer: Syncer,
    /// The list that the dialer was made from.
    relays: Vec<String>,
    dialer: Dialer,
    /// The first connection, until it is taken up.
    first_dial: Option<JoinHandle<Result<RelayLink>>>,
    doorbell: Doorbell<'a>,
    requests: SyncRequests<'a>,
    rounds: SyncRounds,
    once: Option<Limit>,
    started: Instant,
    rotation: Rotation,
    out_of_touch: Option<(Instant, Error)>,
    stuck_since: Option<Instant>,
}

/// Syncs on this thread. For [`Goal::Once`] the caller holds the folder's lock.
pub(super) fn run(device: &Device, folder: &Folder, goal: Goal) -> Result<()> {
    let (interrupt, deadline) = match &goal {
        Goal::Once(limit, interrupt) => (interrupt.clone(), limit.deadline),
        Goal::Follow(stop) => (stop.clone(), None),
    };
    interrupt.ending_waits(deadline, || pursue(device, folder, goal))
}

fn pursue(device: &Device, folder: &Folder, goal: Goal) -> Result<()> {
    block_on(folder, async {
        match goal {
            Goal::Once(limit, interrupt) => tokio::select! {
                biased;
                () = interrupt.raised() => Err(Error::SyncTimeout),
                result = sync_once(device, folder, limit) => result,
            },
            Goal::Follow(stop) => tokio::select! {
                biased;
                () = stop.raised() => Ok(()),
                result = follow(device, folder) => if stop.is_raised() { Ok(()) } else { result },
            },
        }
    })
}

async fn sync_once(device: &Device, folder: &Folder, limit: Limit) -> Result<()> {
    let driver = Driver::new(device, folder, Some(limit)).await?;
    driver.run_within(limit).await
}

async fn follow(device: &Device, folder: &Folder) -> Result<()> {
    let _follower = folder.screen.follow();
    // Another process may be syncing the folder, and resting.
    folder.wake_any_driver();
    let _lock = folder.lock().await?;
    // A device that rests gets no heartbeat for minutes, so it must hear of the write of a process
    // that was killed before it could ring, or that has no doorbell to ring.
    device.watch_other_processes();
    Driver::new(device, folder, None).await?.run().await?;
    // The device has been revoked, so nothing will sync it again and finish its purge.
    while !device.wipe_traces() {
        sleep(PAUSE_IN_A_LAST_PURGE).await;
    }
    device.require_handovers_delivered()
}

impl<'a> Driver<'a> {
    async fn new(device: &'a Device, folder: &'a Folder, once: Option<Limit>) -> Result<Self> {
        let relays = device.relays()?;
        let dialer = Dialer::new(&relays, &folder.options)?;
        let rotation = Rotation::new(device, &relays)?;
        // Reading a large roster and connecting each take a good part of a short visit, so they
        // are done side by side.
        let first_dial = dialer.dial_next(&rotation, &folder.options);
        let first_dial = first_dial.ok().map(tokio::spawn);
        let (reading, requests) = (device.clone(), SyncRequests::new(device));
        let mut syncer = beside_the_runtime(move || Syncer::new(&reading)).await?;
        if let Some(interval) = folder.options.catch_up_every {
            syncer.set_catch_up_interval(interval);
        }
        syncer.set_checkpoint_rules(folder.options.checkpoints);
        if once.is_none() {
            syncer.stay_connected();
        }
        Ok(Self {
            device,
            folder,
            syncer,
            rotation,
            first_dial,
            relays,
            dialer,
            doorbell: folder.listen(),
            requests,
            rounds: SyncRounds::default(),
            once,
            started: Instant::now(),
            out_of_touch: None,
            stuck_since: None,
        })
    }

    async fn run_within(mut self, limit: Limit) -> Result<()> {
        let Some(deadline) = limit.deadline else {
            return self.run().await;
        };
        match timeout_at(deadline.into(), self.run()).await {
            Ok(result) => result,
            Err(_) => Err(match (self.out_of_touch, self.syncer.standing()) {
                (Some((_, error)), _) => error,
                (None, SyncStatus::Greeting) => {
                    Error::RelayUnreachable("none has answered in time".into())
                }
                (None, _) => self.syncer.obstacle().unwrap_or(Error::SyncTimeout),
            }),
        }
    }

    async fn run(&mut self) -> Result<()> {
        while self.syncer.standing() != SyncStatus::Revoked {
            let began = Instant::now();
            let outcome = match self.connection().await {
                Ok(SyncStatus::Reconnect) => self.rotation.start_over(),
                Ok(_) => break,
                Err(error) => Err(self.rotation.weigh(error)),
            };
            self.syncer.disconnected();
            if let Err(error) = outcome {
                self.back_off(began, error).await?;
            }
        }
        Ok(())
    }

    /// Reports a failure, and gives up or waits for the next relay's turn.
    async fn back_off(&mut self, began: Instant, error: Error) -> Result<()> {
        // The process that has converted the folder needs the lock, and this one can do no more.
        if matches!(error, Error::NewerFormat(_)) || busy::was_given_up(&error) {
            return Err(error);
        }
        let was_welcome = self.syncer.heartbeat_ms().is_some();
        let since = self.out_of_touch.take().map_or(
            if was_welcome { Instant::now() } else { began },
            |(since, _)| since,
        );
        let tried_all = self.rotation.has_tried_all();
        self.requests.fail(&error);
        if let Some(limit) = self.once {
            if !matches!(error, Error::RelayUnreachable(_))
                || (tried_all && limit.has_run_out(since))
            {
                return Err(error);
            }
            self.out_of_touch = Some((since, error));
        } else {
            // A relay drops a device that has been too busy to read, and that shows nothing until it has dialled again.
            if let (Error::RelayUnreachable(why), false) = (&error, was_welcome) {
                self.requests.note_reach(Some(why));
            }
            self.device
                .0
                .listeners
                .tell(Event::Disconnected(error.into()));
        }
        let pause = self.rotation.move_on();
        sleep(if self.once.is_some() {
            pause.min(Rotation::LONGEST_PAUSE_IN_A_SYNC)
        } else {
            pause
        })
        .await;
        self.pause_while_off_screen().await;
        Ok(())
    }

    async fn pause_while_off_screen(&mut self) {
        let until = Instant::now() + self.rotation.pause_off_screen(&mut self.syncer);
        loop {
            self.heed_screen();
            // A folder that cannot be read is reported by the next connection.
            let may_pause = self.syncer.finish_purges(self.now_ms()).is_ok()
                && self.syncer.may_stay_offline()
                && !self.requests.is_wanted();
            if !may_pause || until <= Instant::now() {
                return;
            }
            let purge = self.syncer.purges_due_at();
            let purge = purge.map(|at| self.started + Duration::from_millis(at));
            let wake_at = purge.map_or(until, |at| at.min(until));
            let _ = timeout_at(wake_at.into(), self.doorbell.rung()).await;
        }
    }

    /// A single sync ends as soon as the device is current, so it has no use for a rest.
    fn heed_screen(&mut self) {
        let is_live = self.once.is_some() || self.folder.screen.is_on_anywhere();
        self.syncer.set_on_screen(is_live);
    }

    /// Takes up a list of relays that any process has set meanwhile. Returns whether there was one.
    fn take_new_relays(&mut self) -> Result<bool> {
        let relays = self.device.relays()?;
        if relays == self.relays {
            return Ok(false);
        }
        self.dialer = Dialer::new(&relays, &self.folder.options)?;
        self.rotation = Rotation::new(self.device, &relays)?;
        self.relays = relays;
        self.first_dial = None;
        Ok(true)
    }

    async fn connection(&mut self) -> Result<SyncStatus> {
        self.take_new_relays()?;
        let url = check_url(self.rotation.relay(), &self.folder.options)?;
        // A full disk may be what has ended the last one, before it could purge anything.
        self.folder.release_spare_room_if_needed();
        self.syncer.connected(url.as_str())?;
        if self.once.is_some() || self.requests.is_waiting() {
            self.syncer.confirm();
        }
        let mut link = match self.first_dial.take() {
            Some(dialling) => dialling.await.expect("dialling does not panic")?,
            None => {
                self.dialer
                    .dial_next(&self.rotation, &self.folder.options)?
                    .await?
            }
        };
        self.rotation.set_round_trip(link.round_trip());
        let mut chunks = ChunkClient::default();
        let mut listening_since = Instant::now();
        loop {
            let was_resting = self.syncer.standing() == SyncStatus::Resting;
            if let Some(standing) = self.step(&mut link, &mut chunks)? {
                return Ok(standing);
            }
            // The time that the relay may stay silent changes here, so it starts again.
            if was_resting != (self.syncer.standing() == SyncStatus::Resting) {
                listening_since = Instant::now();
            }
            if self.rounds.is_due() {
                continue;
            }
            let patience = self.rotation.patience(&self.syncer);
            let silent_at = link.heard_at().max(listening_since) + patience;
            let wake_at = self
                .syncer
                .wake_at()
                .map(|at| self.started + Duration::from_millis(at));
            tokio::select! {
                biased;
                // These come first, or a busy store's blocks could keep them waiting. They cannot
                // do that to the link, since each was asked for and takes a round trip.
                answers = chunks.answers() => self.syncer.fetched(self.now_ms(), answers)?,
                messages = link.exchange() => {
                    let mut messages = messages?;
                    let is_sent_away = self.rotation.take_directions(&mut messages)?;
                    self.syncer.handle(self.now_ms(), messages)?;
                    if is_sent_away {
                        return Ok(SyncStatus::Reconnect);
                    }
                    listening_since = Instant::now();
                    // A long catch-up never has to wait, and would otherwise not notice a stop or a
                    // deadline.
                    tokio::task::consume_budget().await;
                }
                () = self.doorbell.rung() => {}
                () = sleep_until(wake_at.map_or(silent_at, |at| at.min(silent_at)).into()) => {
                    if link.heard_at().max(listening_since) + patience <= Instant::now() {
                        return Err(silent(&url));
                    }
                }
            }
        }
    }

    /// Queues what there is to send. Returns a standing if the connection has done its work.
    fn step(
        &mut self,
        link: &mut RelayLink,
        chunks: &mut ChunkClient,
    ) -> Result<Option<SyncStatus>> {
        if self.take_new_relays()? {
            return Ok(Some(SyncStatus::Reconnect));
        }
        self.requests.take_new()?;
        self.rounds.note_call(self.requests.latest());
        self.rounds.ask_if_due(&mut self.syncer);
        self.heed_screen();
        let mut outgoing = self.syncer.poll(self.now_ms())?;
        for fetch in self.syncer.divert_to_cache(self.now_ms(), &mut outgoing) {
            chunks.start(fetch, &self.folder.options);
        }
        link.queue(outgoing);
        let standing = self.syncer.standing();
        let is_served = self.syncer.is_served();
        self.rotation.observe(&self.syncer);
        if is_served {
            self.requests.note_reach(None);
        }
        if is_served && self.out_of_touch.take().is_some() {
            self.requests.in_touch();
        }
        if let Some(through) = self.rounds.observe(&self.syncer) {
            self.requests.succeed(through);
        }
        let stuck = match (standing, self.syncer.obstacle()) {
            (SyncStatus::Reconnect | SyncStatus::Revoked, _) => return Ok(Some(standing)),
            (SyncStatus::Current, _) => {
                self.stuck_since = None;
                return Ok(self.once.map(|_| standing));
            }
            (_, Some(obstacle)) => obstacle,
            (SyncStatus::Working, None) if is_served => {
                self.requests.in_touch();
                return Ok(None);
            }
            (_, None) => return Ok(None),
        };
        if self.stuck_since.get_or_insert_with(Instant::now).elapsed() < Rotation::HELP_PATIENCE {
            return Ok(None);
        }
        self.requests.fail(&stuck);
        if self.once.is_some() {
            Err(stuck)
        } else {
            Ok(None)
        }
    }

    fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }
}
