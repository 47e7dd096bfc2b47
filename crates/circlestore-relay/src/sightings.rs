//! When each of a store's devices was last in a session, and how far it had got.
//!
//! The engine gets them late and in bulk, and no session waits for that. So a crash loses the latest, and a device then
//! seems further behind than it is until its next session.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use circlestore_protocol::{DeviceId, Sighting, message::Hello};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{Unserved, fanout::Downlink, log::StoreLog, scheduler::Class};

/// How long sightings gather before they are saved.
const GATHERING: Duration = Duration::from_secs(2);
/// How often those of open sessions are saved again, for the other relays of a cluster.
const RENEWAL: Duration = Duration::from_secs(600);

pub(crate) struct Sightings {
    log: Arc<StoreLog>,
    state: Mutex<State>,
    news: Notify,
}

#[derive(Default)]
struct State {
    /// Each device's latest open session, as it began.
    open: BTreeMap<DeviceId, (Sighting, Arc<Downlink>)>,
    unsaved: BTreeMap<DeviceId, Sighting>,
}

/// One session, for as long as it is open.
pub(crate) struct Visit {
    sightings: Arc<Sightings>,
    device: DeviceId,
    downlink: Arc<Downlink>,
}

impl Sightings {
    pub fn new(log: Arc<StoreLog>) -> Self {
        Self {
            log,
            state: Mutex::default(),
            news: Notify::new(),
        }
    }

    pub fn begin_visit(self: &Arc<Self>, hello: &Hello, downlink: Arc<Downlink>) -> Visit {
        let device = hello.keys.id();
        let sighting = Sighting {
            device,
            unix_ms: self.log.context().host().unix_ms(),
            position: hello.data.position,
            version: hello.versions.store,
            schema: None,
        };
        let mut state = self.state.lock();
        state.open.insert(device, (sighting, downlink.clone()));
        state.unsaved.insert(device, sighting);
        self.news.notify_one();
        Visit {
            sightings: self.clone(),
            device,
            downlink,
        }
    }

    /// The latest of each device in the roster, at any relay.
    pub async fn all(&self) -> Result<Vec<Sighting>, Unserved> {
        // These are read first, since one may move to the engine meanwhile.
        let unsaved = Vec::from_iter(self.state.lock().unsaved.values().copied());
        let saved = self.log.context().engine().sightings(self.log.id()).await?;
        let mut latest = BTreeMap::new();
        for it in saved
            .into_iter()
            .chain(unsaved)
            .chain(self.of_open_sessions())
        {
            let known: &mut Sighting = latest.entry(it.device).or_insert(it);
            if known.unix_ms <= it.unix_ms {
                *known = it;
            }
        }
        let view = self.log.view();
        latest.retain(|device, _| view.state.rosters().store().principal(*device).is_some());
        Ok(latest.into_values().collect())
    }

    /// Runs for as long as the store is open.
    pub async fn keep_saving(self: Arc<Self>) {
        let (context, host) = (self.log.context(), self.log.context().host());
        let mut renewed_at = host.now();
        loop {
            if self.state.lock().open.is_empty() {
                self.news.notified().await;
            } else {
                host.within(RENEWAL, self.news.notified()).await;
            }
            host.sleep(GATHERING).await;
            let mut due = self.state.lock().unsaved.clone();
            if host.now() >= renewed_at + RENEWAL {
                renewed_at = host.now();
                due.extend(
                    self.of_open_sessions()
                        .into_iter()
                        .map(|it| (it.device, it)),
                );
            }
            let sightings = Vec::from_iter(due.values().copied());
            if sightings.is_empty() {
                continue;
            }
            match context
                .engine()
                .keep_sightings(self.log.id(), sightings)
                .await
            {
                Ok(()) => (self.state.lock().unsaved).retain(|id, it| due.get(id) != Some(it)),
                Err(error) => tracing::debug!(%error, "sightings have not been saved"),
            }
        }
    }

    fn of_open_sessions(&self) -> Vec<Sighting> {
        let open = Vec::from_iter(self.state.lock().open.values().cloned());
        (open
            .iter()
            .map(|(it, downlink)| self.as_of_now(*it, downlink)))
        .collect()
    }

    fn as_of_now(&self, began: Sighting, downlink: &Downlink) -> Sighting {
        let claim = downlink.claim();
        // Fan-out serves a live session without moving this cursor.
        let sent = match claim.class {
            Class::Live => self.log.head().position,
            _ => claim.cursor,
        };
        Sighting {
            unix_ms: self.log.context().host().unix_ms(),
            position: began.position.max(sent),
            ..began
        }
    }
}

impl Visit {
    pub fn note_schema(&self, schema: u32) {
        let State { open, unsaved } = &mut *self.sightings.state.lock();
        if let Some((sighting, _)) = open.get_mut(&self.device) {
            sighting.schema = Some(schema);
            unsaved.insert(self.device, *sighting);
            self.sightings.news.notify_one();
        }
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        let sightings = &self.sightings;
        let mut state = sightings.state.lock();
        // The device may have a later session by now.
        let is_latest = |it: &(_, Arc<Downlink>)| Arc::ptr_eq(&it.1, &self.downlink);
        if state.open.get(&self.device).is_some_and(is_latest)
            && let Some((began, _)) = state.open.remove(&self.device)
        {
            drop(state);
            let last = sightings.as_of_now(began, &self.downlink);
            sightings.state.lock().unsaved.insert(self.device, last);
            sightings.news.notify_one();
        }
    }
}
