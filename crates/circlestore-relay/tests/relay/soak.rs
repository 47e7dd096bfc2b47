//! A keeper that writes and publishes without pause, and readers that load from nothing, over real
//! sockets.
//!
//! A chunk lists the writes that it covers, so what a reader pieces together from a load plan and
//! the blocks after it can be compared with what the keeper was told had been saved. The caller
//! runs the relays, and breaks them.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use circlestore_protocol::{
    codec::{decode, encode},
    message::*,
    *,
};
use circlestore_relay::Limits;
use futures_util::{SinkExt, StreamExt, future::join_all};
use tokio::{
    net::TcpStream,
    sync::watch,
    time::{sleep, timeout},
};
use tokio_websockets::{ClientBuilder, Message, WebSocketStream};

use super::device::Device;

const STORE: Audience = Audience::Store;
const READERS: usize = 3;
const SILENCE: Duration = Duration::from_secs(5);

/// Limits under which trimming keeps overtaking readers.
pub fn limits() -> Limits {
    let (retention, upload_grace) = (Duration::from_secs(1), Duration::from_secs(1));
    let (tail_bytes, page_bytes, chunk_cache_bytes) = (4 << 10, 4 << 10, 0);
    Limits {
        retention,
        upload_grace,
        tail_bytes,
        page_bytes,
        chunk_cache_bytes,
        device_sessions: 64,
        ..Limits::default()
    }
}

/// What the caller tells the devices, and what they tell it.
#[derive(Default)]
pub struct Soak {
    pub relays: watch::Sender<Vec<SocketAddr>>,
    /// The furthest that the log had been trimmed in a load that was finished.
    trimmed: watch::Sender<Position>,
    /// Every write of changes that was saved.
    saved: watch::Sender<BTreeSet<Position>>,
}

impl Soak {
    /// Keeps the load up until `faults` ends, and checks each reader's every load.
    pub async fn run(&self, faults: impl Future<Output = ()>) {
        let (mut keeper, submission) = Device::founder();
        let found = ToRelay::Enrol {
            store: keeper.store(),
            token: None,
            submission,
        };
        let enrol = async || self.dial().await?.0.ask(&found).await;
        while !matches!(enrol().await, Some(ToDevice::Saved(_))) {}
        let reader = keeper.clone();
        let readers = join_all((0..READERS).map(|_| async {
            loop {
                self.load(reader.clone()).await;
            }
        }));
        let keep = async {
            loop {
                self.keep(&mut keeper, reader.stamp).await;
            }
        };
        tokio::select! {
            _ = readers => {}
            () = keep => {}
            () = faults => {}
        }
    }

    /// Waits until a write that is saved after the call has been trimmed, and a reader has then
    /// loaded everything.
    pub async fn progress(&self) {
        let mut saved = self.saved.subscribe();
        let progress = async {
            saved.changed().await.unwrap();
            let latest = *saved.borrow().last().unwrap();
            self.trimmed
                .subscribe()
                .wait_for(|trimmed| *trimmed > latest)
                .await
                .unwrap();
        };
        timeout(Duration::from_secs(180), progress)
            .await
            .expect("writes, trimming and loads go on");
    }

    async fn dial(&self) -> Option<(Link, [u8; 16])> {
        sleep(Duration::from_millis(10)).await;
        let relays = self.relays.borrow().clone();
        let stream = TcpStream::connect(relays[rand::random_range(0..relays.len())])
            .await
            .ok()?;
        stream.set_nodelay(true).ok()?;
        let client = ClientBuilder::new().uri("ws://localhost/").unwrap();
        let mut link = Link(
            timeout(SILENCE, client.connect_on(stream))
                .await
                .ok()?
                .ok()?
                .0,
            FlowReceiver::default(),
        );
        let ToDevice::Challenge { nonce, .. } = link.receive().await? else {
            panic!("no challenge")
        };
        Some((link, nonce))
    }

    /// Connects, and returns the offer if there was one. Otherwise the device is current.
    async fn greet(&self, device: &mut Device) -> Option<(Link, Option<Box<Offer>>)> {
        let (mut link, nonce) = self.dial().await?;
        device.reconnecting();
        link.send(&device.hello(&nonce)).await?;
        let mut offer = None;
        let head = loop {
            device.handle(link.receive().await?);
            match device.inbox.back() {
                Some(ToDevice::Offer(offered)) => offer = Some(offered.clone()),
                Some(ToDevice::Welcome { head, .. }) => break head.position,
                _ => {}
            }
        };
        while device.data.position < head {
            device.handle(link.receive().await?);
        }
        device.inbox.clear();
        Some((link, offer))
    }

    /// One session of the keeper's, which starts with a full checkpoint. It is the only writer.
    async fn keep(&self, keeper: &mut Device, founded: Stamp) -> Option<()> {
        let (mut link, offer) = self.greet(keeper).await?;
        assert!(
            offer.is_none(),
            "the log was trimmed past its only publisher"
        );
        keeper.stamp = keeper
            .writes
            .values()
            .next_back()
            .map_or(founded, |entry| entry.stamp);
        for round in 0.. {
            let from = keeper
                .writes
                .values()
                .rev()
                .find_map(|it| Some(it.write()?.manifest()?.through))
                .filter(|_| round % 4 > 0);
            let writes = (0..40).map(|_| keeper.write(&[STORE])).collect();
            let saved = link.submit(keeper, writes).await?;
            self.saved.send_modify(|all| all.extend(saved));
            let pin = keeper.write_as(WriteKind::Pin, STORE);
            let through = link.submit(keeper, vec![pin]).await?[0];
            let covered: Vec<_> = changes(keeper)
                .filter(|it| from.is_none_or(|from| *it > from))
                .collect();
            let bytes = encode(&covered);
            let (runs, length) = (vec![vec![Chunk::of(&bytes)]], keeper.writes.len() as u64);
            link.send(&ToRelay::PutChunk(bytes.into())).await?;
            link.answer(keeper).await?;
            let manifest = Manifest {
                from,
                through,
                length,
                level: 0,
                reference_history_after: Position::START,
                runs,
            };
            let manifest = keeper.write_as(WriteKind::Manifest(manifest.into()), STORE);
            link.submit(keeper, vec![manifest]).await?;
        }
        None
    }

    /// Loads the store from nothing. It may fail, but if it ends it has every write.
    async fn load(&self, mut reader: Device) -> Option<()> {
        let due = self.saved.borrow().clone();
        let (mut link, offer) = self.greet(&mut reader).await?;
        let mut loaded = BTreeSet::new();
        if let Some(offer) = &offer {
            assert!(
                offer.through.position >= offer.trimmed,
                "a trimmed log has no load plan"
            );
            for chunk in offer
                .load_plan
                .iter()
                .flat_map(|it| it.entry.write().unwrap().manifest().unwrap().chunks())
            {
                link.send(&ToRelay::GetChunk {
                    audience: STORE,
                    hash: chunk.hash,
                })
                .await?;
                let ToDevice::Chunk { bytes, .. } = link.answer(&mut reader).await? else {
                    panic!("no chunk")
                };
                loaded.extend(decode::<Vec<Position>>(&bytes?).unwrap());
            }
            reader.data = offer.through;
            reader.writes.clear();
            self.greet(&mut reader)
                .await
                .filter(|(_, again)| again.is_none())?;
        }
        loaded.extend(changes(&reader));
        assert!(
            loaded.is_superset(&due),
            "saved writes are missing: {:?}",
            due.difference(&loaded)
        );
        let trimmed = offer?.trimmed;
        self.trimmed
            .send_modify(|furthest| *furthest = trimmed.max(*furthest));
        None
    }
}

fn changes(device: &Device) -> impl Iterator<Item = Position> {
    device
        .writes
        .iter()
        .filter(|(_, entry)| entry.write().unwrap().has_changes())
        .map(|(position, _)| *position)
}

/// A connection that may break at any moment.
struct Link(WebSocketStream<TcpStream>, FlowReceiver);

impl Link {
    async fn send(&mut self, message: &ToRelay) -> Option<()> {
        self.0.send(Message::binary(encode(message))).await.ok()
    }

    async fn receive(&mut self) -> Option<ToDevice> {
        loop {
            let message = timeout(SILENCE, self.0.next())
                .await
                .ok()??
                .ok()
                .filter(Message::is_binary)?;
            match self
                .1
                .receive(decode(message.as_payload()).unwrap())
                .unwrap()
            {
                Some(ToDevice::Bye(CloseReason::Unavailable | CloseReason::Stopping)) => {
                    return None;
                }
                Some(ToDevice::Bye(close_reason)) => panic!("{close_reason:?}"),
                Some(message) => return Some(message),
                None => {}
            }
            if let Some(acknowledgement) = self.1.acknowledgement(0) {
                self.send(&acknowledgement).await?;
            }
        }
    }

    async fn ask(mut self, message: &ToRelay) -> Option<ToDevice> {
        self.send(message).await?;
        self.receive().await
    }

    async fn answer(&mut self, device: &mut Device) -> Option<ToDevice> {
        while device.inbox.is_empty() {
            device.handle(self.receive().await?);
        }
        device.inbox.pop_front()
    }

    /// The entries' positions, once all are saved and have come back in blocks.
    async fn submit(
        &mut self,
        device: &mut Device,
        submissions: Vec<Submission>,
    ) -> Option<Vec<Position>> {
        let mut positions = vec![Position::START; submissions.len()];
        for submission in submissions {
            self.send(&ToRelay::Submit {
                folded: None,
                attempt: 0,
                queued: false,
                submission,
            })
            .await?;
        }
        for position in &mut positions {
            let ToDevice::Saved(receipt) = self.answer(device).await? else {
                return None;
            };
            *position = receipt.position;
        }
        while Some(&device.data.position) < positions.last() {
            device.handle(self.receive().await?);
        }
        Some(positions)
    }
}
