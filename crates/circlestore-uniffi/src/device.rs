//! A device's life, and the calls that wait for the network.

use std::{pin::pin, sync::Arc, time::Duration};

use circlestore::{Milestone, Value};
use circlestore_bindings::{
    Command, Connection, DeviceOrigin, Failure, Identity, Log, LogRequest, Native,
};
use futures_util::future::select;
use tokio::sync::{RwLock, oneshot};

use crate::{
    error::{CirclestoreError, Result},
    events::{Event, Events, NoticeListeners},
    gate::gated,
    opening::Options,
    records::OutboxItem,
    shared::SharedDevice,
    worker::{Queue, Worker},
};

/// One device's copy of a store. Wherever a circle or a user is asked for, its id or its name will
/// do.
#[derive(uniffi::Object)]
pub struct Core {
    pub(crate) queue: Queue,
    pub(crate) listeners: Arc<NoticeListeners>,
    identity: Identity,
    /// Shared by the syncs and audits under way. Going offline interrupts the syncs, and then waits
    /// until all have let go of their connections.
    syncs: Arc<RwLock<()>>,
}

impl Core {
    pub(crate) async fn start(
        folder: String,
        enrolment: DeviceOrigin,
        options: Options,
    ) -> Result<Self> {
        let listeners = Arc::new(NoticeListeners::new(options.events.as_deref()));
        let started = Self::connect(folder, enrolment, &options, listeners.clone()).await;
        started.inspect_err(|_| listeners.end_all())
    }

    async fn connect(
        folder: String,
        enrolment: DeviceOrigin,
        options: &Options,
        listeners: Arc<NoticeListeners>,
    ) -> Result<Self> {
        let is_new = !matches!(enrolment, DeviceOrigin::Open);
        let hearing = listeners.clone();
        let tell = Arc::new(move |notice| hearing.hear(notice));
        let queue = Queue::start(folder.into(), options.opening(enrolment)?, tell).await?;
        let syncs = Arc::default();
        let ready = async {
            if is_new {
                set_online(&queue, true).await?;
                if let Err(error) = on_a_thread(&queue, &syncs, |native| native.sync(None)).await {
                    let failure = error.name().into();
                    if !queue
                        .run::<bool>(Command::HasJoinedDespite { failure })
                        .await?
                    {
                        return Err(error);
                    }
                }
            }
            set_online(&queue, options.online).await?;
            queue.run(Command::Identity).await
        };
        match ready.await {
            Ok(identity) => Ok(Self {
                queue,
                listeners,
                identity,
                syncs,
            }),
            Err(error) => {
                queue.stop().await;
                Err(error)
            }
        }
    }

    /// Runs long work on a thread of its own.
    pub(crate) async fn aside<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Native) -> std::result::Result<T, Failure> + Send + 'static,
    ) -> Result<T> {
        on_a_thread(&self.queue, &self.syncs, work).await
    }

    async fn await_item(&self, id: String, reached: Milestone) -> Result<OutboxItem> {
        let events = self.listeners.subscribe();
        let mut commits_elsewhere = self.listeners.commits_elsewhere();
        loop {
            let command = Command::OutboxItem {
                id: id.clone(),
                reached,
            };
            if let Some(item) = self.queue.run::<Option<OutboxItem>>(command).await? {
                return Ok(item);
            }
            select(
                pin!(news_of(&id, &events)),
                pin!(gated(commits_elsewhere.changed())),
            )
            .await;
        }
    }
}

#[uniffi::export]
impl Core {
    /// The ids of this device, its store and its user.
    pub fn identity(&self) -> Identity {
        let id = self
            .listeners
            .new_id()
            .unwrap_or_else(|| self.identity.id.clone());
        Identity {
            id,
            ..self.identity.clone()
        }
    }

    /// Whether the device is in touch with a relay.
    pub fn connection(&self) -> Connection {
        self.listeners.connection()
    }

    /// For Python's own module: a number with which it can take this device, once, to run SQL on the
    /// caller's thread.
    pub async fn share(self: Arc<Self>) -> Result<u64> {
        let core = self.clone();
        let offer = move |worker: &mut Worker| Ok(SharedDevice::offer(&core, &worker.native));
        self.queue.ask(offer).await
    }

    /// The events from now on.
    pub async fn subscribe(&self) -> Result<Events> {
        let listeners = self.listeners.clone();
        self.queue.ask(move |_| Ok(listeners.subscribe())).await
    }

    /// Starts or stops syncing in the background. Going offline fails any `sync` under way, and writes
    /// then stay `pending`.
    pub async fn set_online(&self, online: bool) -> Result<()> {
        set_online(&self.queue, online).await?;
        if !online {
            drop(gated(self.syncs.write()).await);
        }
        Ok(())
    }

    /// Says whether anyone is looking at the app. Off screen, the device is sent no stream of
    /// writes. It still saves its own at once, learns their verdicts and of removals, and catches up
    /// every 15 minutes and when it comes back.
    pub async fn set_on_screen(&self, on_screen: bool) -> Result<()> {
        let set = move |worker: &mut Worker| {
            worker.native.set_on_screen(on_screen);
            Ok(())
        };
        self.queue.ask(set).await
    }

    /// Waits until nothing is pending or undecided, and the device has all that was saved before
    /// the call. With no timeout it takes as long as there is progress, and fails once no relay has
    /// answered for a few seconds.
    #[uniffi::method(default(timeout = None))]
    pub async fn sync(&self, timeout: Option<Duration>) -> Result<()> {
        on_a_thread(&self.queue, &self.syncs, move |native| native.sync(timeout)).await
    }

    /// For a phone's background task: syncs for at most `timeout`, and returns whether the device became
    /// current. One that is off screen then disconnects and holds no file lock, so the app may be
    /// suspended. It connects again when it is put on screen or online.
    pub async fn sync_in_background(&self, timeout: Duration) -> Result<bool> {
        let sync = move |native: &Native| native.sync_in_background(timeout);
        on_a_thread(&self.queue, &self.syncs, sync).await
    }

    /// Asks a relay who changed an audience's rows, and when, as far as this device has synced.
    pub async fn log_values(
        &self,
        audience: String,
        table: Option<String>,
        key: Vec<Value>,
        after: Option<u64>,
        limit: u32,
    ) -> Result<Log> {
        let request = LogRequest {
            audience,
            table,
            key,
            after,
            limit,
            roster: false,
        };
        on_a_thread(&self.queue, &self.syncs, move |native| native.log(&request)).await
    }

    /// Asks a relay who changed an audience's members, devices and keys, and when.
    #[uniffi::method(default(audience = "store", after = None, limit = 1000))]
    pub async fn roster_log(
        &self,
        audience: String,
        after: Option<u64>,
        limit: u32,
    ) -> Result<Log> {
        let request = LogRequest {
            audience,
            after,
            limit,
            roster: true,
            ..LogRequest::default()
        };
        on_a_thread(&self.queue, &self.syncs, move |native| native.log(&request)).await
    }

    /// Waits until an item is durable on the relays, and fails with its reason if it ends `rejected`
    /// or `unknown` instead.
    pub async fn saved(&self, id: String) -> Result<OutboxItem> {
        let item = self.await_item(id, Milestone::Saved).await?;
        match &item.error {
            Some(reason) if item.state == "rejected" => {
                let message = format!(
                    "the {} was rejected; its content is still in the outbox",
                    item.kind
                );
                Err(CirclestoreError::named(reason, message))
            }
            _ => Ok(item),
        }
    }

    /// Waits until an item is `applied`, `lost`, `rejected` or `unknown`, or is `saved` with the error
    /// `NoVerdict`.
    pub async fn verdict(&self, id: String) -> Result<OutboxItem> {
        self.await_item(id, Milestone::Verdict).await
    }

    /// Finishes the calls made so far, fails any `sync` under way, and lets go of the database. Pending
    /// writes stay in it.
    pub async fn shut_down(&self) {
        let _ = set_online(&self.queue, false).await;
        let _no_syncs = gated(self.syncs.write()).await;
        let _ = set_online(&self.queue, false).await;
        self.queue.stop().await;
        self.listeners.end_all();
    }
}

async fn set_online(queue: &Queue, online: bool) -> Result<()> {
    queue
        .ask(move |worker| {
            worker.native.set_online(online);
            Ok(())
        })
        .await
}

/// What blocks on the network gets a thread of its own, and commands go on meanwhile.
async fn on_a_thread<T: Send + 'static>(
    queue: &Queue,
    syncs: &Arc<RwLock<()>>,
    wait: impl FnOnce(&Native) -> std::result::Result<T, Failure> + Send + 'static,
) -> Result<T> {
    let under_way = gated(syncs.clone().read_owned()).await;
    let native = queue.ask(|worker| Ok(worker.native.clone())).await?;
    let (answer, synced) = oneshot::channel();
    std::thread::spawn(move || {
        let result = wait(&native);
        drop((native, under_way));
        let _ = answer.send(result);
    });
    Ok(gated(synced)
        .await
        .map_err(|_| CirclestoreError::crashed())??)
}

async fn news_of(item: &str, events: &Events) {
    while let Some(event) = events.next().await {
        let was_missed = matches!(event, Event::Missed { .. });
        if was_missed || matches!(event, Event::Outbox { id, .. } if id == item) {
            return;
        }
    }
}
