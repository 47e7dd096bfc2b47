//! A device that speaks the protocol and keeps no rows. It leaves a silent relay when the library would.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use circlestore::Rotation;
use circlestore_protocol::{
    Audience, Head, Position, Stamp, Submission, UnsealedPart,
    limits::IN_FLIGHT_ENTRIES,
    message::{Block, Mark, Refusal, ToDevice, ToRelay},
};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    founding::{Member, Store, submit},
    ledger::{Due, Reading},
};
use crate::fleet::socket::{Challenge, Dialer, Socket, hello};

/// Both are the library's, and double each time that every relay has failed.
const GREETING: Duration = Duration::from_millis(1500);
const PAUSE: Duration = Duration::from_millis(50);

/// What all the devices of a run share.
pub struct World {
    pub dialer: Dialer,
    pub write_bytes: usize,
    pub is_on_screen: watch::Sender<bool>,
    pub lost_connections: AtomicU64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Connection {
    #[default]
    None,
    Live,
    Resting,
}

/// What the run can see of a device.
#[derive(Debug, Clone, Copy, Default)]
pub struct Status {
    pub connection: Connection,
    pub reading: Reading,
    pub unsaved: usize,
}

/// A running device. Dropping it stops the device.
pub struct Handle {
    writes: mpsc::UnboundedSender<Due>,
    status: Arc<Mutex<Status>>,
    task: tokio::task::JoinHandle<()>,
}

struct Device {
    world: Arc<World>,
    store: Arc<Store>,
    member: Member,
    /// Whether its waits count. Those of a device that reads the log again do not.
    is_timed: bool,
    cursor: Mark,
    writes: mpsc::UnboundedReceiver<Due>,
    outbox: VecDeque<Submission>,
    /// How many of those have been sent in this attempt.
    in_flight: usize,
    failures: usize,
    status: Arc<Mutex<Status>>,
}

impl Handle {
    /// Starts a device that has read its store's enrolment, and no write.
    pub fn start(world: Arc<World>, store: Arc<Store>, member: Member, is_timed: bool) -> Self {
        let (sender, writes) = mpsc::unbounded_channel();
        let status = Arc::<Mutex<Status>>::default();
        status.lock().reading.through = store.enrolled.position;
        let device = Device {
            world,
            cursor: store.enrolled,
            store,
            member,
            is_timed,
            writes,
            outbox: VecDeque::new(),
            in_flight: 0,
            failures: 0,
            status: status.clone(),
        };
        Self {
            writes: sender,
            status,
            task: tokio::spawn(device.run()),
        }
    }

    pub fn write(&self, due: Due) {
        self.status.lock().unsaved += 1;
        let _ = self.writes.send(due);
    }

    pub fn status(&self) -> Status {
        *self.status.lock()
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Device {
    async fn run(mut self) {
        let mut order: Vec<_> = (0..self.world.dialer.relays()).collect();
        order.shuffle(&mut rand::rng());
        for relay in order.into_iter().cycle() {
            let Err(_) = self.connect(relay).await;
            self.status.lock().connection = Connection::None;
            self.world.lost_connections.fetch_add(1, Ordering::Relaxed);
            self.failures += 1;
            sleep((PAUSE * self.backoff()).mul_f64(rand::random())).await;
        }
    }

    fn backoff(&self) -> u32 {
        1 << (self.failures / self.world.dialer.relays()).min(4)
    }

    async fn connect(&mut self, relay: usize) -> Result<std::convert::Infallible> {
        let dialing = self.world.dialer.dial(relay, None);
        let (mut socket, challenge) = timeout(GREETING * self.backoff(), dialing).await??;
        loop {
            let patience = self.greet(&mut socket, challenge.clone()).await?;
            self.failures = 0;
            self.status.lock().connection = Connection::Live;
            self.converse(&mut socket, patience).await?;
            self.rest(&mut socket).await?;
        }
    }

    /// Returns how long the relay may be silent.
    async fn greet(&mut self, socket: &mut Socket, challenge: Challenge) -> Result<Duration> {
        let (store, cursor) = (self.store.rosters.id(), self.cursor);
        let known = self.store.ledger.lock().head();
        let hello = hello(
            store,
            &self.member.identity,
            challenge,
            cursor,
            cursor,
            None,
        );
        socket.send([hello]).await?;
        socket.start_listening();
        self.in_flight = 0;
        loop {
            match receive(socket, GREETING * self.backoff()).await? {
                ToDevice::Own(receipts) => receipts
                    .into_iter()
                    .for_each(|it| self.take_receipt(it.stamp, it.position)),
                ToDevice::Welcome {
                    head, heartbeat_ms, ..
                } => {
                    self.store.ledger.lock().note_welcome(head.position, known);
                    let heartbeat = Duration::from_millis(heartbeat_ms.into());
                    return Ok(Rotation::patience_in_session(heartbeat, false));
                }
                // It has been sent only what relays said was in the log.
                ToDevice::Parted => {
                    (self.store.ledger.lock()).note_welcome(Default::default(), cursor.position);
                    bail!("the relay does not know this device's log");
                }
                _ => {}
            }
        }
    }

    /// Sends and receives until the device goes off screen.
    async fn converse(&mut self, socket: &mut Socket, patience: Duration) -> Result<()> {
        let mut screen = self.world.is_on_screen.subscribe();
        let mut goes_off = std::pin::pin!(async { drop(screen.wait_for(|is_on| !is_on).await) });
        let (mut attempt, mut paused_until) = (0, None);
        loop {
            let sendable = self.outbox.len().min(IN_FLIGHT_ENTRIES);
            if paused_until.is_none() && self.in_flight < sendable {
                let unsent = self.outbox.range(self.in_flight..sendable);
                let requests: Vec<_> = unsent.map(|it| submit(attempt, it)).collect();
                socket.send(requests).await?;
                self.in_flight = sendable;
            }
            let pause = async {
                sleep_until(paused_until?).await;
                Some(())
            };
            tokio::select! {
                () = &mut goes_off => return Ok(()),
                Some(()) = pause => paused_until = None,
                Some(due) = self.writes.recv() => self.commit(due)?,
                message = receive(socket, patience) => match message? {
                    ToDevice::Saved(receipt) => self.take_receipt(receipt.stamp, receipt.position),
                    ToDevice::Block(block) => self.take_block(&block),
                    // Every later entry of that attempt is refused too.
                    ToDevice::Refused { attempt: refused, refusal, .. } if refused == attempt => {
                        let Refusal::Busy { retry_ms } = refusal else {
                            bail!("the relay refused a write: {refusal:?}");
                        };
                        attempt += 1;
                        self.in_flight = 0;
                        paused_until = Some(Instant::now() + Duration::from_millis(retry_ms.into()));
                    }
                    _ => {}
                },
            }
        }
    }

    async fn rest(&mut self, socket: &mut Socket) -> Result<()> {
        socket.send([ToRelay::Rest(self.cursor.position)]).await?;
        let mut screen = self.world.is_on_screen.subscribe();
        loop {
            tokio::select! {
                _ = screen.wait_for(|is_on| *is_on) => return Ok(()),
                message = socket.receive() => if let ToDevice::Resting { .. } = message? {
                    self.status.lock().connection = Connection::Resting;
                },
            }
        }
    }

    fn commit(&mut self, due: Due) -> Result<()> {
        let part = UnsealedPart {
            audience: Audience::Store,
            guard: None,
            summary: None,
            other_copies: None,
            seen: Head::default(),
            body: rand::random_iter().take(self.world.write_bytes).collect(),
        };
        let stamp = self.member.next_stamp();
        let composer = self.store.composer(&self.member.identity);
        let submission = composer.write(stamp, stamp.number, false, &[part])?;
        (self.store.ledger.lock()).note_sent(submission.entry.clone(), due);
        self.outbox.push_back(submission);
        Ok(())
    }

    fn take_receipt(&mut self, stamp: Stamp, position: Position) {
        (self.store.ledger.lock()).note_saved(stamp.id, position);
        let is_it = |first: &mut Submission| first.entry.stamp == stamp;
        if self.outbox.pop_front_if(is_it).is_some() {
            self.in_flight = self.in_flight.saturating_sub(1);
            self.status.lock().unsaved -= 1;
        }
    }

    fn take_block(&mut self, block: &Block) {
        let (id, span) = (
            self.member.identity.id(),
            (block.after, block.through.position),
        );
        // The connection may end before their receipts come, and the next greeting has none of them.
        for own in block.entries.iter().filter(|it| it.entry.author == id) {
            self.take_receipt(own.entry.stamp, own.position);
        }
        let (reader, reading) = (self.is_timed.then_some(id), &mut self.status.lock().reading);
        (self.store.ledger.lock()).note_block(reader, reading, span, &block.entries);
        self.cursor = block.through;
    }
}

/// The next message, unless no byte arrives for so long. It is safe to cancel.
async fn receive(socket: &mut Socket, patience: Duration) -> Result<ToDevice> {
    loop {
        let left = patience.saturating_sub(socket.heard_at().elapsed());
        if let Ok(message) = timeout(left, socket.receive()).await {
            return message;
        }
        ensure!(
            socket.heard_at().elapsed() < patience,
            "the relay is silent"
        );
    }
}
