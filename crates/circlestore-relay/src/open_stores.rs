//! The stores that this relay has open, and the closing of idle ones.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use circlestore_protocol::{Position, StoreId, message::CloseReason};
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell};

use crate::{
    Creation, Host, Unserved,
    context::{ClosedStore, RelayContext},
    engine::EngineError,
    store::Store,
};

/// A store that nobody has used for one to two times this long is closed.
const IDLE: Duration = Duration::from_secs(300);

#[derive(Default)]
struct StoreSlot {
    store: OnceCell<Arc<Store>>,
    was_idle: AtomicBool,
}

pub(crate) struct OpenStores {
    context: Arc<RelayContext>,
    creation: Creation,
    slots: Mutex<BTreeMap<StoreId, Arc<StoreSlot>>>,
    doubts_its_engine: AtomicBool,
    wrong_engine: Arc<Notify>,
}

impl OpenStores {
    pub(crate) fn new(context: Arc<RelayContext>, creation: Creation) -> Self {
        Self {
            context,
            creation,
            slots: Mutex::default(),
            doubts_its_engine: AtomicBool::new(false),
            wrong_engine: Arc::default(),
        }
    }

    pub fn context(&self) -> &Arc<RelayContext> {
        &self.context
    }

    pub fn creation(&self) -> &Creation {
        &self.creation
    }

    /// Sends every store's devices away.
    pub(crate) fn dismiss(&self) {
        self.slots
            .lock()
            .values()
            .filter_map(|slot| slot.store.get())
            .for_each(|store| store.log.dismiss());
    }

    /// Sends a deleted store's devices away, and lets go of it.
    pub(crate) fn close(&self, id: StoreId) {
        let slot = self.slots.lock().remove(&id);
        if let Some(store) = slot.as_ref().and_then(|slot| slot.store.get()) {
            store.log.dismiss();
        }
        self.context.pages().forget(id);
        self.context.closed_stores().forget(id);
        self.context.clear_alarm(id);
    }

    /// A store that has a log. Asking for any other takes no memory.
    pub(crate) async fn find(&self, id: StoreId) -> Result<Option<Arc<Store>>, Unserved> {
        if !self.context.router().is_in_touch(id) {
            return Err(Unserved::Closed);
        }
        if self.context.restricted().is_deleted(id) {
            return Ok(None);
        }
        let is_open = self.slots.lock().contains_key(&id);
        let is_empty = async || match self.context.engine().head(id).await {
            // Opening it raises the alarm.
            Err(EngineError::Corrupt(_)) => Ok(false),
            head => head.map(|it| it.position.0 == 0),
        };
        if !is_open && is_empty().await? && !self.has_left_traces(id).await? {
            return Ok(None);
        }
        let store = self.open(id).await?;
        store.log.catch_up().await?;
        Ok(Some(store).filter(|store| store.log.head().position.0 > 0))
    }

    /// Says that the engine may lack stores only because the relay was given the wrong mirror.
    pub(crate) fn doubt_the_engine(&self) {
        self.doubts_its_engine.store(true, Ordering::Relaxed);
    }

    /// Ends once a device that has read a log has asked for it, while the engine is in doubt and has never had a store.
    pub(crate) fn engine_proves_wrong(&self) -> impl Future<Output = ()> + use<> {
        self.wrong_engine.clone().notified_owned()
    }

    /// What a device is told if its store was not found. One that hears that its store is unknown may found it anew.
    pub(crate) async fn reason_for_absence(&self, id: StoreId, has_read: Position) -> CloseReason {
        if has_read == Position::START || !self.doubts_its_engine.load(Ordering::Relaxed) {
            return CloseReason::UnknownStore;
        }
        // The relay may have only just started, so the engine is asked whether a store was deleted.
        let engine = self.context.engine();
        match (engine.stores().await, engine.restrictions().await) {
            (Ok(stores), Ok(restrictions))
                if stores.is_empty() && restrictions.deleted().is_empty() =>
            {
                self.wrong_engine.notify_one();
                CloseReason::Unavailable
            }
            (Ok(_), Ok(restrictions)) if restrictions.of(id).is_deleted => {
                CloseReason::UnknownStore
            }
            // The relay has stores of its own by now, and goes on serving them.
            (Ok(_), Ok(_)) => {
                tracing::error!(
                    store = %id,
                    "a device has a store that this relay lacks; check --mirror, and if it is right run `circlestore create-mirror` and restart"
                );
                CloseReason::Unavailable
            }
            _ => CloseReason::Unavailable,
        }
    }

    /// A store that is open already.
    pub(crate) fn opened(&self, id: StoreId) -> Option<Arc<Store>> {
        self.slots.lock().get(&id)?.store.get().cloned()
    }

    pub(crate) fn all_opened(&self) -> Vec<Arc<Store>> {
        let slots = self.slots.lock();
        slots
            .values()
            .filter_map(|it| it.store.get().cloned())
            .collect()
    }

    /// Whether a store whose log is empty once had one. Opening it then raises the alarm.
    async fn has_left_traces(&self, id: StoreId) -> Result<bool, EngineError> {
        match self.context.engine().snapshot(id).await {
            Err(EngineError::Corrupt(_)) => Ok(true),
            snapshot => Ok(snapshot?.is_some()),
        }
    }

    pub(crate) async fn open(&self, id: StoreId) -> Result<Arc<Store>, Unserved> {
        self.open_for(id, true).await
    }

    /// The same for the relay's own rounds, which keep no store from being idle.
    pub(crate) async fn visit(&self, id: StoreId) -> Result<Arc<Store>, Unserved> {
        self.open_for(id, false).await
    }

    async fn open_for(&self, id: StoreId, is_a_use: bool) -> Result<Arc<Store>, Unserved> {
        if self.context.restricted().is_deleted(id) {
            return Err(Unserved::Closed);
        }
        if let Some(alarm) = self.context.alarm_of(id) {
            return Err(alarm.into());
        }
        let slot = self.slot(id)?;
        slot.was_idle.fetch_and(!is_a_use, Ordering::Relaxed);
        let opened = slot
            .store
            .get_or_try_init(|| Store::open(self.context.clone(), id))
            .await;
        if let Err(Unserved::Stopped(alarm)) = &opened {
            self.context.raise(id, alarm);
        }
        opened.cloned()
    }

    fn slot(&self, id: StoreId) -> Result<Arc<StoreSlot>, Unserved> {
        let mut slots = self.slots.lock();
        let is_full = |slots: &BTreeMap<_, _>| {
            slots.len() >= self.context.limits().open_stores && !slots.contains_key(&id)
        };
        if is_full(&slots) {
            slots.retain(|_, slot| is_in_use(slot));
        }
        if is_full(&slots) || self.context.is_draining() {
            return Err(Unserved::Closed);
        }
        Ok(slots.entry(id).or_default().clone())
    }
}

fn is_in_use(slot: &Arc<StoreSlot>) -> bool {
    Arc::strong_count(slot) > 1
        || slot
            .store
            .get()
            .is_some_and(|store| Arc::strong_count(store) > 1)
}

pub(crate) async fn close_idle_stores(stores: Weak<OpenStores>, host: Arc<dyn Host>) {
    loop {
        host.sleep(IDLE).await;
        let Some(stores) = stores.upgrade() else {
            return;
        };
        let holds_reports =
            |slot: &StoreSlot| slot.store.get().is_some_and(|it| it.log.holds_reports());
        let is_idle = |_: &StoreId, slot: &mut Arc<StoreSlot>| {
            !is_in_use(slot) && !holds_reports(slot) && slot.was_idle.swap(true, Ordering::Relaxed)
        };
        let idle = Vec::from_iter(stores.slots.lock().extract_if(.., is_idle));
        for (id, slot) in idle {
            if let Some(store) = slot.store.get().filter(|it| it.log.check_serving().is_ok()) {
                let (trim_points, snapshot) =
                    (store.log.trim_points(), store.log.view().state.snapshot());
                (stores.context.closed_stores()).keep(
                    id,
                    ClosedStore {
                        snapshot,
                        trim_points,
                    },
                );
            }
        }
    }
}
