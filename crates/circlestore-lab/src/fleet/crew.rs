//! One shard's devices while they run.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{Arc, atomic::Ordering},
    thread::JoinHandle,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow};
use circlestore::{AudienceState, Device};
use parking_lot::Mutex;
use tokio::sync::{
    mpsc::{UnboundedSender, unbounded_channel},
    oneshot::Receiver,
};

use super::{
    full::Full,
    light::{LightThread, Shared, SignatureCheck, Unstarted},
    schedule::{Order, Planned},
    site::{Directory, Site},
    world::{Gauge, Timed, World},
};
use crate::history::{History, Micros, Name, Position};

const POLL: Duration = Duration::from_millis(50);

struct Member {
    orders: UnboundedSender<Timed>,
    gauge: Arc<Gauge>,
    full: Option<Device>,
}

pub struct Crew {
    world: Arc<World>,
    sightings: Arc<Mutex<BTreeSet<(Position, Name)>>>,
    signatures: SignatureCheck,
    members: HashMap<u32, Member>,
    light: Vec<(LightThread, Receiver<Result<History>>)>,
    full: Vec<JoinHandle<Result<History>>>,
}

impl Crew {
    /// Starts the light devices of each group on its thread, and each full one on its own.
    pub fn start(
        world: &Arc<World>,
        directory: &Arc<Directory>,
        site: Site,
        light: Vec<(LightThread, Vec<u32>)>,
        full: &[(u32, Device)],
    ) -> Result<Self> {
        let start = site.away_at.mark.position.0;
        let (signatures, unverified) = SignatureCheck::start(site.rosters.id())?;
        let shared = Shared::new(world.clone(), directory.clone(), site, unverified);
        let mut crew = Self {
            world: world.clone(),
            sightings: shared.sightings.clone(),
            signatures,
            members: HashMap::new(),
            light: Vec::new(),
            full: Vec::new(),
        };
        for (thread, numbers) in light {
            let devices = numbers.iter().map(|it| crew.enlist(*it, None)).collect();
            let recorded = thread.run(shared.clone(), devices)?;
            crew.light.push((thread, recorded));
        }
        for (number, device) in full.iter().cloned() {
            let Unstarted { orders, gauge, .. } = crew.enlist(number, Some(device.clone()));
            let full = Full {
                world: world.clone(),
                directory: directory.clone(),
                device,
                number,
                gauge,
                start,
            };
            // The name tells the fleet's own work from the library's in a profile.
            let thread = std::thread::Builder::new().name("full device".into());
            crew.full.push(thread.spawn(move || full.live(orders))?);
        }
        Ok(crew)
    }

    fn enlist(&mut self, number: u32, full: Option<Device>) -> Unstarted {
        let ((sender, orders), gauge) = (unbounded_channel(), Arc::<Gauge>::default());
        self.members.insert(
            number,
            Member {
                orders: sender,
                gauge: gauge.clone(),
                full,
            },
        );
        Unstarted {
            number,
            orders,
            gauge,
        }
    }

    /// Gives this shard's devices their orders, each when it is due.
    pub fn conduct<'p>(&self, plan: impl IntoIterator<Item = &'p Planned>, began: Micros) {
        for planned in plan {
            if let Some(member) = self.members.get(&planned.device) {
                self.world.clock.sleep_until(began + planned.at);
                member.order(began + planned.at, planned.order.clone());
            }
        }
    }

    pub fn open_all(&self, now: Micros) {
        self.members
            .values()
            .for_each(|member| member.order(now, Order::Open));
    }

    /// What each light device has sent and received so far.
    pub fn bytes(&self) -> impl Iterator<Item = (u32, [u64; 2])> {
        let read = |gauge: &Gauge| gauge.bytes.each_ref().map(|it| it.load(Ordering::Relaxed));
        self.members
            .iter()
            .map(move |(number, member)| (*number, read(&member.gauge)))
    }

    /// Waits until the chosen devices have nothing left to do, and have read this far. Returns
    /// those that have not.
    pub fn settle(
        &self,
        position: Position,
        patience: Duration,
        chosen: impl Fn(u32) -> bool,
    ) -> Result<Vec<u32>> {
        let mut waiting: Vec<_> = self.members.iter().filter(|(it, _)| chosen(**it)).collect();
        let began = Instant::now();
        loop {
            let mut still = Vec::new();
            for (number, member) in waiting {
                if !member.is_settled(position)? {
                    still.push((number, member));
                }
            }
            if still.is_empty() || began.elapsed() > patience {
                return Ok(still.iter().map(|(number, _)| **number).collect());
            }
            waiting = still;
            std::thread::sleep(POLL);
        }
    }

    pub fn stop(self) -> Result<History> {
        drop(self.members);
        let mut history = History::default();
        let panicked = || anyhow!("a device's thread panicked");
        for (_thread, recorded) in self.light {
            history.absorb(recorded.blocking_recv().map_err(|_| panicked())??);
        }
        for thread in self.full {
            history.absorb(thread.join().map_err(|_| panicked())??);
        }
        self.signatures.finish()?;
        history.sightings.append(&mut self.sightings.lock());
        Ok(history)
    }
}

impl Member {
    fn order(&self, due: Micros, order: Order) {
        self.gauge.unfinished.fetch_add(1, Ordering::AcqRel);
        // A device that has stopped has failed, and says why when it is joined.
        let _ = self.orders.send((due, order));
    }

    fn is_settled(&self, position: Position) -> Result<bool> {
        if self.gauge.unfinished.load(Ordering::Acquire) > 0 {
            return Ok(false);
        }
        let Some(device) = &self.full else {
            let is_there = self.gauge.position.load(Ordering::Acquire) >= position;
            return Ok(is_there && !self.gauge.is_loading.load(Ordering::Acquire));
        };
        let status = device.status()?;
        let is_ready = status
            .audiences
            .values()
            .all(|audience| audience.state == AudienceState::Ready);
        Ok(status.pending == 0 && is_ready && (status.revoked || status.position.0 >= position))
    }
}
