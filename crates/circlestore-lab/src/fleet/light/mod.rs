//! A light device: a real socket, its own keys and cursors, real signed and sealed writes, and no
//! rows.
//!
//! Thousands share a thread. They share one copy of the rosters, which each reads at its own
//! cursor, and a message or a signature that one has checked is not checked again. A device's keys
//! are its own.

mod blocks;
mod inbox;
mod outbox;
mod reading_ahead;
mod session;
mod shared;
mod signatures;
mod store_load;
mod threads;

use std::{
    cell::RefCell,
    collections::BTreeMap,
    rc::Rc,
    sync::{Arc, atomic::Ordering},
};

use circlestore::Syncer;
use circlestore_protocol::{
    Audience, CircleId, Epoch, Identity, Keyring, Position, UserId,
    message::{Mark, ToRelay},
};
use tokio::{
    sync::{Semaphore, mpsc::UnboundedReceiver},
    time::Instant,
};

use self::{blocks::Blocks, outbox::Outbox, store_load::StoreLoad};
pub use self::{
    shared::Shared,
    signatures::SignatureCheck,
    threads::{Habit, LightThread, LightThreads},
};
use super::{
    site::{Start, restore_keys},
    world::{Gauge, Timed},
};
use crate::history::{self, History, Micros};

const TURNS: usize = 4;

/// A light device that has yet to start.
pub struct Unstarted {
    pub number: u32,
    pub orders: UnboundedReceiver<Timed>,
    pub gauge: Arc<Gauge>,
}

struct Light {
    shared: Rc<Shared>,
    blocks: Rc<RefCell<Blocks>>,
    /// Those of a thread that are sent much take turns. Otherwise a thousand of them would keep the
    /// next from connecting or writing in time, which they would not on phones of their own.
    reservations: Rc<Semaphore>,
    gauge: Arc<Gauge>,
    identity: Identity,
    user: UserId,
    keyring: Keyring,
    roster: Mark,
    data: Mark,
    /// About how many writes the store has had up to `data`, from which a relay tells what a replay
    /// would cost.
    length: u64,
    /// The writes up to here were made while it was catching up, so their arrival is not that of a
    /// live write.
    timed_after: Position,
    ahead: Option<Box<reading_ahead::CircleAhead>>,
    store_load: Option<StoreLoad>,
    /// The head of this connection's `Welcome`, once that has come.
    welcome: Option<Position>,
    /// The last position that any device of this process had been sent when this one said hello.
    known_at_hello: Position,
    /// How far a session that it began only to send has come.
    waking: Waking,
    /// Since its app was opened. What it makes until then is queued.
    has_connected: bool,
    /// When it next catches up if it is in a pocket.
    catch_up_at: Instant,
    outbox: Outbox,
    loads: BTreeMap<CircleId, CircleLoad>,
    /// What belongs to the next block: deliveries, and the keys gained.
    private: Vec<history::Delivery>,
    gained: Vec<(Audience, Epoch)>,
    outgoing: Vec<ToRelay>,
    record: history::Device,
}

/// As in the library, a device that wakes to send then asks where the log ends.
#[derive(Clone, Copy, PartialEq)]
enum Waking {
    Greeting,
    Asked,
    Over,
}

/// A circle whose history the device is fetching.
struct CircleLoad {
    added: Position,
    fetched: Position,
    asked: bool,
    began: Micros,
}

/// Runs one store's devices on this thread until their orders end, and returns what they recorded.
async fn run(shared: Shared, devices: Vec<Unstarted>) -> anyhow::Result<History> {
    let (shared, blocks) = (Rc::new(shared), Rc::<RefCell<Blocks>>::default());
    let reservations = Rc::new(Semaphore::new(TURNS));
    let start = |Unstarted {
                     number,
                     orders,
                     gauge,
                 }| {
        tokio::task::spawn_local(
            Light::new(
                shared.clone(),
                blocks.clone(),
                reservations.clone(),
                number,
                gauge,
            )
            .live(orders),
        )
    };
    let running: Vec<_> = devices.into_iter().map(start).collect();
    let mut devices = Vec::new();
    for device in running {
        devices.push(device.await?);
    }
    Ok(History {
        devices,
        blocks: blocks.take().into_history(),
        ..History::default()
    })
}

impl Light {
    fn new(
        shared: Rc<Shared>,
        blocks: Rc<RefCell<Blocks>>,
        reservations: Rc<Semaphore>,
        number: u32,
        gauge: Arc<Gauge>,
    ) -> Self {
        let record = shared.world.record(number);
        let user = shared.directory.users[record.user as usize];
        let mut keyring = Keyring::default();
        let circles: Vec<_> = shared
            .rosters
            .borrow()
            .circles_of(user, shared.away_at.mark.position)
            .collect();
        for audience in circles
            .into_iter()
            .map(Audience::Circle)
            .chain([Audience::Store])
        {
            restore_keys(&mut keyring, audience, shared.keys_of(audience));
        }
        let Start { mark, length } = if record.is_closed() {
            shared.away_at
        } else {
            shared.head
        };
        Self {
            identity: shared.secret.device(number),
            outbox: Outbox::after(shared.stamps[number as usize]),
            shared,
            blocks,
            reservations,
            gauge,
            user,
            keyring,
            roster: mark,
            data: mark,
            length,
            timed_after: Position::START,
            store_load: None,
            ahead: None,
            welcome: None,
            known_at_hello: Position::START,
            waking: Waking::Over,
            has_connected: false,
            // The fleet went into its pockets at different times.
            catch_up_at: Instant::now() + Syncer::CATCH_UP_EVERY.mul_f64(rand::random()),
            loads: BTreeMap::new(),
            private: Vec::new(),
            gained: Vec::new(),
            outgoing: Vec::new(),
            record: history::Device {
                started: mark.position.0,
                ..record
            },
        }
    }

    fn now(&self) -> Micros {
        self.shared.world.clock.now()
    }

    fn finished_an_order(&self) {
        self.gauge.unfinished.fetch_sub(1, Ordering::AcqRel);
    }
}
