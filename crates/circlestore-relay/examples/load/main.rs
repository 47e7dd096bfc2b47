//! Loads one embedded relay, in a process of its own, with devices that have keys and sockets but no rows.
//!
//! ```sh
//! cargo run --release -p circlestore-relay --example load -- DEVICES CONNECTED WRITES_A_SECOND RELAY_THREADS [BLOCKS_A_SECOND]
//! ```
//!
//! Writes go out on schedule, whether or not earlier ones were answered, and waits count from the schedule. It reads
//! the relay's use of CPU and memory from Linux's `/proc`.

mod fleet;

use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
    sync::Arc,
    time::Duration,
};

use circlestore_protocol::{Stamp, codec::decode, message::*};
use circlestore_relay::{
    Config, Relay,
    engine::{Embedded, Memory, transfer},
};
use fleet::{Fleet, Member};
use futures_util::{SinkExt, StreamExt, future::join_all};
use tokio::{
    net::TcpStream,
    runtime::Builder,
    time::{Instant, sleep_until},
};
use tokio_websockets::{ClientBuilder, Message, WebSocketStream};

const RUN: Duration = Duration::from_secs(10);
const SETTLE: Duration = Duration::from_secs(3);
/// One device in so many decodes its blocks, since that costs more than sending them does.
const SAMPLE: usize = 16;

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let number = |index: usize| arguments.get(index).map(|text| text.parse::<usize>().expect("a number"));
    let runtime = |threads| Builder::new_multi_thread().worker_threads(threads).enable_all().build().unwrap();
    let [connected, rate, threads] = [1, 2, 3].map(|index| number(index).expect("four arguments"));
    let blocks = number(4).unwrap_or(70_000 * threads);
    match std::env::var("SERVE") {
        Ok(folder) => runtime(threads).block_on(serve(folder, blocks)),
        Err(_) => runtime(6).block_on(measure(number(0).unwrap(), connected, rate)),
    }
}

/// Serves until the measuring process closes its input.
async fn serve(folder: String, blocks_per_second: usize) {
    let mut config = Config::new(folder, "127.0.0.1:0".parse().unwrap());
    config.limits.blocks_per_second = blocks_per_second as u64;
    let relay = Relay::start(config).await.unwrap();
    println!("{}", relay.local_addr());
    std::io::stdin().lines().count();
    let metrics = relay.hub().metrics();
    let wanted = ["_sum", "_count", "ticks_total", "reads_total"];
    metrics
        .lines()
        .filter(|line| wanted.iter().any(|it| line.contains(it)))
        .for_each(|line| eprintln!("{line}"));
}

async fn measure(devices: usize, connected: usize, rate: usize) {
    let (memory, folder) = (Memory::default(), tempfile::tempdir().unwrap());
    let (fleet, members) = Fleet::build(memory.clone(), devices);
    let embedded = Embedded::open(folder.path()).unwrap();
    let mark = transfer(fleet.rosters.id(), &memory, &embedded).await.unwrap().mark();
    embedded.close().await;

    let mut relay = Command::new(std::env::current_exe().unwrap());
    relay
        .args(std::env::args().skip(1))
        .env("SERVE", folder.path())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped());
    let mut relay = relay.spawn().unwrap();
    let address = BufReader::new(relay.stdout.take().unwrap()).lines().next().unwrap().unwrap();

    let (fleet, started) = (Arc::new(fleet), Instant::now());
    let connect = |member| tokio::spawn(connect(address.clone(), fleet.clone(), member, mark));
    let mut members = members.into_iter();
    let mut sockets = vec![connect(members.next().unwrap()).await.unwrap()];
    let (opened, bare_kb, started) = (started.elapsed(), resident_kb(relay.id()), Instant::now());
    sockets.extend(join_all(members.take(connected - 1).map(connect)).await.into_iter().map(Result::unwrap));
    println!(
        "store opened in {opened:.2?} ({bare_kb} kB); {connected} welcomed in {:.2?}",
        started.elapsed()
    );
    println!("{:.1} kB a connection", (resident_kb(relay.id()) - bare_kb) / connected as f64);

    let (start, cpu) = (Instant::now() + Duration::from_millis(200), cpu_seconds(relay.id()));
    let gap = Duration::from_secs(1).div_f64(rate as f64);
    let run = |(index, (socket, member))| {
        let schedule =
            (index as u32..).step_by(connected).map(move |turn| gap * turn).take_while(|at| *at < RUN);
        tokio::spawn(run(socket, fleet.clone(), member, start, schedule.collect(), index % SAMPLE == 0))
    };
    let waits: Vec<_> =
        join_all(sockets.into_iter().enumerate().map(run)).await.into_iter().map(Result::unwrap).collect();
    let cores = (cpu_seconds(relay.id()) - cpu) / RUN.as_secs_f64();
    println!(
        "{} writes due; relay used {cores:.2} cores, {} kB",
        rate as u64 * RUN.as_secs(),
        resident_kb(relay.id())
    );
    report("saved", waits.iter().flat_map(|it| &it.saved).copied().collect());
    report("visible", waits.iter().flat_map(|it| &it.visible).copied().collect());
    relay.wait().unwrap();
}

async fn connect(
    address: String,
    fleet: Arc<Fleet>,
    member: Member,
    mark: Mark,
) -> (WebSocketStream<TcpStream>, Member) {
    let stream = TcpStream::connect(address).await.unwrap();
    stream.set_nodelay(true).unwrap();
    let (mut socket, _) = ClientBuilder::new().uri("ws://relay/").unwrap().connect_on(stream).await.unwrap();
    let challenge = socket.next().await.unwrap().unwrap();
    socket.send(Message::binary(fleet.hello(&member.identity, challenge.as_payload(), mark))).await.unwrap();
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
    socket: WebSocketStream<TcpStream>,
    fleet: Arc<Fleet>,
    mut member: Member,
    start: Instant,
    schedule: Vec<Duration>,
    is_sampled: bool,
) -> Waits {
    let ((mut outgoing, incoming), mut waits) = (socket.split(), Waits::default());
    let wait = |stamp: Stamp| start.elapsed() - Duration::from_nanos(u64::from_le_bytes(stamp.id.0));
    let send = async {
        for due in schedule {
            sleep_until(start + due).await;
            outgoing.send(Message::binary(fleet.write(&mut member, due.as_nanos() as u64))).await.unwrap();
        }
    };
    let receive = incoming.take_until(sleep_until(start + RUN + SETTLE)).for_each(|message| {
        let message = message.unwrap().into_payload();
        match (is_sampled || message.len() < 64).then(|| decode(&message).unwrap()) {
            Some(ToDevice::Saved(receipt)) => waits.saved.push(wait(receipt.stamp)),
            Some(ToDevice::Block(Block { entries, .. }) | ToDevice::Private(entries)) => {
                waits.visible.extend(entries.iter().map(|placed| wait(placed.entry.stamp)));
            }
            Some(other) => panic!("{other:?}"),
            None => {}
        }
        async {}
    });
    tokio::join!(send, receive);
    waits
}

fn report(name: &str, mut waits: Vec<Duration>) {
    waits.sort();
    let [p50, p99, most] = [0.5, 0.99, 1.0].map(|share| waits[((waits.len() - 1) as f64 * share) as usize]);
    println!("{name}: {} times, p50 {p50:.1?}, p99 {p99:.1?}, longest {most:.1?}", waits.len());
}

fn resident_kb(process: u32) -> f64 {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).unwrap();
    status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next()?.parse().ok())
        .unwrap()
}

fn cpu_seconds(process: u32) -> f64 {
    let stat = std::fs::read_to_string(format!("/proc/{process}/stat")).unwrap();
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}
