//! An open store: its log, its fan-out, the way to its sequencer, and its devices' sessions.

use std::{collections::BTreeMap, sync::Arc};

use async_trait::async_trait;
use circlestore_protocol::{DeviceId, StoreId};
use futures_util::{
    FutureExt,
    future::{AbortHandle, abortable, join3},
};
use parking_lot::Mutex;

use crate::{
    Unserved,
    context::RelayContext,
    fanout::FanOut,
    limits::{DeviceSessions, SessionPlace},
    log::{LogFollower, StoreLog},
    metrics::Counted,
    sequencer::{Local, PendingAnswer, Request, Sequencer},
    sightings::Sightings,
};

/// Its tasks end when it is dropped.
pub(crate) struct Store {
    pub log: Arc<StoreLog>,
    pub fan_out: Arc<FanOut>,
    pub sequencer: Arc<dyn Sequencer>,
    pub sightings: Arc<Sightings>,
    local: Arc<Local>,
    sessions: Mutex<BTreeMap<DeviceId, DeviceSessions>>,
    tasks: Vec<AbortHandle>,
    _counted: Counted,
}

impl Store {
    pub async fn open(context: Arc<RelayContext>, id: StoreId) -> Result<Arc<Self>, Unserved> {
        let follower = LogFollower::open(context.clone(), id).await?;
        let log = follower.log().clone();
        let (following, upkeep) = abortable(join3(
            follower.run(),
            log.clone().serve_shared_reads(),
            log.clone().heed_router(),
        ));
        context.host().spawn(following.map(drop).boxed());
        let fan_out = Arc::new(FanOut::new(log.clone()));
        let rounds = (0..context.host().session_threads()).map(|thread| {
            let (running, task) = abortable(fan_out.clone().run(thread));
            context
                .host()
                .spawn_among_sessions(running.map(drop).boxed());
            task
        });
        let sightings = Arc::new(Sightings::new(log.clone()));
        let saving = context.engine().keeps_sightings().then(|| {
            let (saving, task) = abortable(sightings.clone().keep_saving());
            context.host().spawn(saving.map(drop).boxed());
            task
        });
        let tasks = rounds.chain([upkeep]).chain(saving).collect();
        let local = Arc::new(Local::start(log.clone()));
        let sequencer = context.router().route(id, local.clone());
        let _counted = Counted::new(&context.metrics().open_stores);
        Ok(Arc::new(Self {
            log,
            fan_out,
            sequencer,
            sightings,
            local,
            sessions: Mutex::default(),
            tasks,
            _counted,
        }))
    }

    /// A place for a new session of a device in the roster.
    pub fn place_session(&self, device: DeviceId) -> SessionPlace {
        let mut sessions = self.sessions.lock();
        (sessions.entry(device).or_default()).connect(self.log.context().limits())
    }
}

#[async_trait]
impl Sequencer for Store {
    async fn ask(&self, request: Request) -> PendingAnswer {
        self.local.ask(request).await
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.tasks.iter().for_each(AbortHandle::abort);
    }
}
