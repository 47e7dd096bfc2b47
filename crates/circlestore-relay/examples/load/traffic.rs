//! Devices that write on a schedule, and how long they wait.

use std::{sync::Arc, time::Duration};

use circlestore_protocol::{
    FlowReceiver, Stamp,
    codec::{decode, encode},
    message::*,
};
use futures_util::{SinkExt, StreamExt, future::join_all};
use tokio::{
    net::TcpStream,
    time::{Instant, sleep_until},
};
use tokio_websockets::{ClientBuilder, Message, WebSocketStream};

use crate::fleet::{Fleet, Member};

/// One device in so many decodes its blocks, since that costs more than sending them does.
const SAMPLE: usize = 16;

/// How many writes a second there are, for how long, and how long the devices listen afterwards.
#[derive(Clone, Copy)]
pub struct Load {
    pub rate: usize,
    pub run: Duration,
    pub settle: Duration,
}

impl Load {
    /// So many writes a second, for ten seconds.
    pub fn at(rate: usize) -> Self {
        Self {
            rate,
            run: Duration::from_secs(10),
            settle: Duration::from_secs(3),
        }
    }

    pub fn writes(&self) -> u64 {
        self.rate as u64 * self.run.as_secs()
    }
}

/// Has the devices share a load, and prints their waits.
pub async fn write(
    sockets: Vec<(WebSocketStream<TcpStream>, Member)>,
    fleet: Arc<Fleet>,
    load: Load,
) {
    let (start, connected) = (Instant::now() + Duration::from_millis(200), sockets.len());
    let gap = Duration::from_secs(1).div_f64(load.rate as f64);
    let run = |(index, (socket, member))| {
        let schedule = (index as u32..)
            .step_by(connected)
            .map(move |number| gap * number)
            .take_while(|at| *at < load.run);
        tokio::spawn(run(
            socket,
            fleet.clone(),
            member,
            start,
            schedule.collect(),
            load.run + load.settle,
            index % SAMPLE == 0,
        ))
    };
    let waits: Vec<_> = join_all(sockets.into_iter().enumerate().map(run))
        .await
        .into_iter()
        .map(Result::unwrap)
        .collect();
    report(
        "saved",
        waits.iter().flat_map(|it| &it.saved).copied().collect(),
    );
    report(
        "visible",
        waits.iter().flat_map(|it| &it.visible).copied().collect(),
    );
}

pub async fn connect(
    address: String,
    fleet: Arc<Fleet>,
    member: Member,
    mark: Mark,
) -> (WebSocketStream<TcpStream>, Member) {
    let stream = TcpStream::connect(address).await.unwrap();
    stream.set_nodelay(true).unwrap();
    let (mut socket, _) = ClientBuilder::new()
        .uri("ws://relay/")
        .unwrap()
        .connect_on(stream)
        .await
        .unwrap();
    let challenge = socket.next().await.unwrap().unwrap();
    socket
        .send(Message::binary(fleet.hello(
            &member.identity,
            challenge.as_payload(),
            mark,
        )))
        .await
        .unwrap();
    assert!(matches!(
        decode(socket.next().await.unwrap().unwrap().as_payload()),
        Ok(ToDevice::Welcome { .. })
    ));
    (socket, member)
}

#[derive(Default)]
struct Waits {
    saved: Vec<Duration>,
    visible: Vec<Duration>,
}

/// A write's id is the time at which it was due, in nanoseconds.
async fn run(
    mut socket: WebSocketStream<TcpStream>,
    fleet: Arc<Fleet>,
    mut member: Member,
    start: Instant,
    schedule: Vec<Duration>,
    end: Duration,
    is_sampled: bool,
) -> Waits {
    let (mut flow, mut waits) = (FlowReceiver::default(), Waits::default());
    let wait =
        |stamp: Stamp| start.elapsed() - Duration::from_nanos(u64::from_le_bytes(stamp.id.0));
    let mut schedule = schedule.into_iter().peekable();
    let mut timer = std::pin::pin!(sleep_until(start));
    loop {
        let next = start + schedule.peek().copied().unwrap_or(end);
        if timer.deadline() != next {
            timer.set(sleep_until(next));
        }
        let message = tokio::select! {
            () = &mut timer => {
                let Some(due) = schedule.next() else { return waits };
                let write = fleet.write(&mut member, due.as_nanos() as u64);
                socket.send(Message::binary(write)).await.unwrap();
                continue;
            }
            message = socket.next() => message.unwrap().unwrap().into_payload(),
        };
        // Receipts and probes are short, and every device must read them.
        if !is_sampled && message.len() >= 64 {
            continue;
        }
        match decode(&message).unwrap() {
            ToDevice::Fragment(_) if !is_sampled => {}
            message => match flow.receive(message).unwrap() {
                Some(ToDevice::Saved(receipt)) => waits.saved.push(wait(receipt.stamp)),
                Some(ToDevice::Block(Block { entries, .. }) | ToDevice::Private(entries)) => {
                    let stamps = entries.iter().map(|positioned| positioned.entry.stamp);
                    waits.visible.extend(stamps.map(wait));
                }
                Some(ToDevice::Wait | ToDevice::Rosters { .. }) | None => {}
                Some(other) => panic!("{other:?}"),
            },
        }
        if let Some(acknowledgement) = flow.acknowledgement(0) {
            let acknowledgement = Message::binary(encode(&acknowledgement));
            socket.send(acknowledgement).await.unwrap();
        }
    }
}

fn report(name: &str, mut waits: Vec<Duration>) {
    waits.sort();
    let [p50, p99, most] =
        [0.5, 0.99, 1.0].map(|share| waits[((waits.len() - 1) as f64 * share) as usize]);
    println!(
        "{name}: {} times, p50 {p50:.1?}, p99 {p99:.1?}, longest {most:.1?}",
        waits.len()
    );
}
