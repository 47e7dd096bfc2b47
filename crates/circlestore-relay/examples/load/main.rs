//! Loads one embedded relay, in a process of its own, with devices that have keys and sockets but
//! no rows.
//!
//! ```sh
//! cargo run --release -p circlestore-relay --example load -- DEVICES CONNECTED WRITES_A_SECOND RELAY_THREADS [BLOCKS_A_SECOND]
//! ```
//!
//! Writes go out on schedule, whether or not earlier ones were answered, and waits count from the
//! schedule. It reads the relay's use of CPU and memory from Linux's `/proc`.

mod fleet;
mod traffic;

use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
    sync::Arc,
};

use circlestore_relay::{Config, Relay, engine::Embedded, testing::Memory, transfer};
use fleet::Fleet;
use futures_util::future::join_all;
use tokio::{runtime::Builder, time::Instant};
use traffic::{Load, connect};

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let number = |index: usize| {
        arguments
            .get(index)
            .map(|text| text.parse::<usize>().expect("a number"))
    };
    let runtime = |threads| {
        Builder::new_multi_thread()
            .worker_threads(threads)
            .enable_all()
            .build()
            .unwrap()
    };
    let [connected, rate, threads] = [1, 2, 3].map(|index| number(index).expect("four arguments"));
    let blocks = number(4).map(|blocks| blocks as u64);
    match std::env::var("SERVE") {
        Ok(folder) => runtime(threads).block_on(serve(folder, blocks)),
        Err(_) => runtime(6).block_on(measure(number(0).unwrap(), connected, rate)),
    }
}

/// Serves until the measuring process closes its input.
async fn serve(folder: String, blocks_per_second: Option<u64>) {
    let mut config = Config::new(folder, "127.0.0.1:0".parse().unwrap());
    config.limits.blocks_per_second = blocks_per_second;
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
    let mark = transfer(fleet.rosters.id(), &memory, &embedded)
        .await
        .unwrap()
        .mark();
    embedded.close().await;

    let mut relay = Command::new(std::env::current_exe().unwrap());
    relay
        .args(std::env::args().skip(1))
        .env("SERVE", folder.path())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped());
    let mut relay = relay.spawn().unwrap();
    let address = BufReader::new(relay.stdout.take().unwrap())
        .lines()
        .next()
        .unwrap()
        .unwrap();

    let (fleet, started) = (Arc::new(fleet), Instant::now());
    let connect = |member| tokio::spawn(connect(address.clone(), fleet.clone(), member, mark));
    let mut members = members.into_iter();
    let mut sockets = vec![connect(members.next().unwrap()).await.unwrap()];
    let (opened, bare_kb, started) = (started.elapsed(), resident_kb(relay.id()), Instant::now());
    sockets.extend(
        join_all(members.take(connected - 1).map(connect))
            .await
            .into_iter()
            .map(Result::unwrap),
    );
    println!(
        "store opened in {opened:.2?} ({bare_kb} kB); {connected} welcomed in {:.2?}",
        started.elapsed()
    );
    println!(
        "{:.1} kB a connection",
        (resident_kb(relay.id()) - bare_kb) / connected as f64
    );

    let cpu = cpu_seconds(relay.id());
    let load = Load::at(rate);
    traffic::write(sockets, fleet, load).await;
    let cores = (cpu_seconds(relay.id()) - cpu) / load.run.as_secs_f64();
    println!(
        "{} writes due; relay used {cores:.2} cores, {} kB",
        load.writes(),
        resident_kb(relay.id())
    );
    relay.wait().unwrap();
}

fn resident_kb(process: u32) -> f64 {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).unwrap();
    status
        .lines()
        .find_map(|line| {
            line.strip_prefix("VmRSS:")?
                .split_whitespace()
                .next()?
                .parse()
                .ok()
        })
        .unwrap()
}

fn cpu_seconds(process: u32) -> f64 {
    let stat = std::fs::read_to_string(format!("/proc/{process}/stat")).unwrap();
    stat.split(' ')
        .skip(13)
        .take(2)
        .map(|ticks| ticks.parse::<f64>().unwrap() / 100.0)
        .sum()
}
