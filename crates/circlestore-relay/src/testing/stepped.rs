//! A whole relay, driven one step at a time on the caller's thread and clock.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    task::{Context, Wake, Waker},
    time::Duration,
};

use bytes::Bytes;
use circlestore_protocol::codec::digest;
use futures_util::{FutureExt, future::BoxFuture, sink, stream};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::Memory;
use crate::{Creation, Host, Hub, Limits, sequencer::Alone};

/// How many messages a connection holds before the relay has to wait for its device to read.
const WINDOW: usize = 64;

/// Names a connection to a [`Stepped`] relay.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(u64);

/// The same [`Hub`] that a real relay runs, with no socket, thread or clock. The same calls always
/// give the same bytes.
///
/// Each call runs the relay until it has nothing left to do. To crash it, drop it; to restart it,
/// make another on the same engine. [`Memory::hold_appends`] keeps a batch pending, so that it can
/// be committed or discarded before or after a crash. Several relays may share one engine. Call
/// [`Self::run`] after changing the engine.
///
/// ```
/// use circlestore_protocol::{codec::decode, message::{CloseReason, ToDevice}};
/// use circlestore_relay::{Limits, testing::{Memory, Stepped}};
///
/// let mut relay = Stepped::new(Memory::default(), Limits::default(), 7);
/// let connection = relay.connect();
/// assert!(matches!(decode(&relay.receive(connection).unwrap()), Ok(ToDevice::Challenge { .. })));
/// relay.send(connection, &b"nonsense"[..]);
/// assert_eq!(decode(&relay.receive(connection).unwrap()), Ok(ToDevice::Bye(CloseReason::BadMessage)));
/// assert!(!relay.is_open(connection));
/// ```
pub struct Stepped {
    hub: Arc<Hub>,
    host: Arc<SteppedHost>,
    tasks: BTreeMap<u64, (BoxFuture<'static, ()>, Waker)>,
    woken: Arc<Mutex<BTreeSet<u64>>>,
    connections: BTreeMap<ConnectionId, (mpsc::UnboundedSender<Bytes>, mpsc::Receiver<Bytes>)>,
    last_id: u64,
}

impl Stepped {
    /// A relay on which anyone may create stores, at time zero on both clocks. `seed` decides its
    /// challenges.
    pub fn new(engine: Memory, limits: Limits, seed: u64) -> Self {
        Self::with_creation(engine, limits, seed, Creation::Anyone)
    }

    /// A relay whose operator decides who may create stores.
    pub fn with_creation(engine: Memory, limits: Limits, seed: u64, creation: Creation) -> Self {
        Self::with_router(engine, limits, seed, creation, Arc::new(Alone))
    }

    /// A relay with a router of the test's own.
    pub fn with_router(
        engine: Memory,
        limits: Limits,
        seed: u64,
        creation: Creation,
        router: Arc<dyn crate::sequencer::Router>,
    ) -> Self {
        let host = Arc::new(SteppedHost(Mutex::new(SteppedState {
            seed,
            ..SteppedState::default()
        })));
        let hub = Hub::new(Arc::new(engine), router, host.clone(), limits, creation);
        let (tasks, woken, connections) = Default::default();
        Self {
            hub,
            host,
            tasks,
            woken,
            connections,
            last_id: 0,
        }
    }

    /// The relay's core.
    pub fn hub(&self) -> &Hub {
        &self.hub
    }

    /// Has it follow these restrictions, as if it had just read them.
    pub fn restrict(&self, restrictions: crate::engine::Restrictions) {
        self.hub
            .context()
            .restricted()
            .set_restrictions(restrictions);
    }

    /// Opens a connection, whose first message is the challenge.
    pub fn connect(&mut self) -> ConnectionId {
        let ((to_relay, mut incoming), (outgoing, to_device)) =
            (mpsc::unbounded_channel(), mpsc::channel(WINDOW));
        let hub = self.hub.clone();
        self.host.spawn(Box::pin(async move {
            let send = |outgoing: mpsc::Sender<_>, message| async move {
                outgoing.send(message).await.map(|()| outgoing)
            };
            // It has no address, so no URL is another relay's.
            hub.serve(
                |_| true,
                stream::poll_fn(|cx| incoming.poll_recv(cx)),
                Box::pin(sink::unfold(outgoing, send)),
            )
            .await;
        }));
        let id = ConnectionId(self.next_id());
        self.connections.insert(id, (to_relay, to_device));
        self.run();
        id
    }

    /// Hands the relay a message from a device. On a closed connection it is lost.
    pub fn send(&mut self, connection: ConnectionId, message: impl Into<Bytes>) {
        if let Some((to_relay, _)) = self.connections.get(&connection) {
            let _ = to_relay.send(message.into());
        }
        self.run();
    }

    /// Takes the relay's next message for a device. A device that does not take them is a slow
    /// reader.
    pub fn receive(&mut self, connection: ConnectionId) -> Option<Bytes> {
        self.run();
        self.connections.get_mut(&connection)?.1.try_recv().ok()
    }

    /// Whether a message is waiting, or may yet come.
    pub fn is_open(&self, connection: ConnectionId) -> bool {
        self.connections
            .get(&connection)
            .is_some_and(|(_, to_device)| !to_device.is_closed() || !to_device.is_empty())
    }

    /// Closes a connection from the device's side.
    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
        self.run();
    }

    /// Sets the time of day, which from then on moves with [`Self::advance`].
    pub fn set_unix_ms(&mut self, unix_ms: u64) {
        let mut world = self.host.0.lock();
        world.unix_ms_at = (unix_ms, world.now);
    }

    /// Lets time pass, firing each timer at its own moment.
    pub fn advance(&mut self, duration: Duration) {
        let end = self.host.now() + duration;
        self.run();
        while self.host.fire_next_timer(end) {
            self.run();
        }
    }

    /// Runs every task that can make progress, in the order in which they were started, until none
    /// can.
    pub fn run(&mut self) {
        loop {
            let spawned = std::mem::take(&mut self.host.0.lock().spawned);
            spawned.into_iter().for_each(|task| self.start(task));
            let woken = std::mem::take(&mut *self.woken.lock());
            if woken.is_empty() {
                return;
            }
            for id in woken {
                if let Some((task, waker)) = self.tasks.get_mut(&id)
                    && task.poll_unpin(&mut Context::from_waker(waker)).is_ready()
                {
                    self.tasks.remove(&id);
                }
            }
        }
    }

    fn start(&mut self, task: BoxFuture<'static, ()>) {
        let id = self.next_id();
        let waker = Waker::from(Arc::new(TaskWaker {
            id,
            woken: self.woken.clone(),
        }));
        waker.wake_by_ref();
        // Called from inside a Tokio task, the relay must not be paced by that task's budget.
        self.tasks
            .insert(id, (tokio::task::coop::unconstrained(task).boxed(), waker));
    }

    fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}

impl Drop for Stepped {
    fn drop(&mut self) {
        // A task that has not started holds the host that holds it.
        drop(std::mem::take(&mut self.host.0.lock().spawned));
    }
}

struct TaskWaker {
    id: u64,
    woken: Arc<Mutex<BTreeSet<u64>>>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.woken.lock().insert(self.id);
    }
}

#[derive(Default)]
struct SteppedState {
    now: Duration,
    unix_ms_at: (u64, Duration),
    seed: u64,
    draws: u64,
    timers: BTreeMap<Duration, Vec<oneshot::Sender<()>>>,
    spawned: Vec<BoxFuture<'static, ()>>,
}

struct SteppedHost(Mutex<SteppedState>);

impl SteppedHost {
    /// Moves to the next deadline and returns true, or to `end` if that is sooner.
    fn fire_next_timer(&self, end: Duration) -> bool {
        let mut world = self.0.lock();
        let due = world
            .timers
            .first_entry()
            .filter(|first| *first.key() <= end)
            .map(|first| first.remove_entry());
        world.now = due.as_ref().map_or(end, |(deadline, _)| *deadline);
        due.is_some()
    }
}

impl Host for SteppedHost {
    fn now(&self) -> Duration {
        self.0.lock().now
    }

    fn unix_ms(&self) -> u64 {
        let world = self.0.lock();
        world.unix_ms_at.0 + (world.now - world.unix_ms_at.1).as_millis() as u64
    }

    fn sleep_until(&self, deadline: Duration) -> BoxFuture<'static, ()> {
        let (timer, fired) = oneshot::channel();
        let mut world = self.0.lock();
        if deadline > world.now {
            world.timers.entry(deadline).or_default().push(timer);
        }
        fired.map(drop).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.0.lock().spawned.push(task);
    }

    fn nonce(&self) -> [u8; 16] {
        let mut world = self.0.lock();
        world.draws += 1;
        let hash = digest("stepped nonce", &(world.seed, world.draws));
        std::array::from_fn(|index| hash.0[index])
    }
}
