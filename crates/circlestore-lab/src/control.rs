//! The fleet's traffic with nothing of Circlestore in it, to learn what the machines and the network
//! between them can carry.
//!
//! A sender stands where a relay would, and readers where the shards would. Each connection is sent
//! blocks at a fixed rate over plain TCP, and each block says when it was due. If the blocks are late
//! here, a fleet's figures on the same machines measure the machines.

use std::{collections::BTreeMap, process::ExitCode, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

use crate::{
    history::Micros,
    latency::Latency,
    report::{self, Figure, Percentiles},
};

/// A block starts with the time at which it was due.
const TIME_BYTES: usize = 8;
const LARGEST_BLOCK: u32 = 1 << 20;
const CLOCK_SAMPLES: usize = 16;
const CONNECTING: Duration = Duration::from_secs(30);
const BETWEEN_CONNECTIONS: Duration = Duration::from_millis(1);
/// From the last connection until blocks are timed, and from the last timed block until it is
/// called missing.
const MARGIN: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Sends blocks to whoever connects, until it is killed
    Send {
        #[arg(long, value_name = "HOST:PORT")]
        listen: String,
    },
    /// Reads blocks, and fails if some never come
    Read(Reading),
}

#[derive(Debug, clap::Args)]
pub struct Reading {
    /// The connections are spread evenly over these
    #[arg(
        long,
        value_name = "HOST:PORT,...",
        value_delimiter = ',',
        required = true
    )]
    senders: Vec<String>,
    /// As many as this machine will have devices on screen
    #[arg(long, value_name = "N")]
    connections: usize,
    /// For each connection; the default is what a device on screen is sent at the peak
    #[arg(long, value_name = "N", default_value_t = 50_000)]
    bytes_per_second: u32,
    /// For each connection
    #[arg(long, value_name = "N", default_value_t = 14, value_parser = clap::value_parser!(u32).range(1..=1000))]
    blocks_per_second: u32,
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Prints one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct ControlFigures {
    wanted_mb_per_second: Figure,
    carried_mb_per_second: Figure,
    /// From when a block was due until it had been read.
    delay_ms: Percentiles,
    delay_p99_ms_by_sender: BTreeMap<String, Figure>,
}

pub fn run(arguments: &Arguments) -> Result<ExitCode> {
    let runtime = tokio::runtime::Runtime::new()?;
    match arguments {
        Arguments::Send { listen } => runtime.block_on(send(listen)),
        Arguments::Read(reading) => runtime.block_on(read(reading)),
    }
}

async fn send(listen: &str) -> Result<ExitCode> {
    let (listener, zero) = (TcpListener::bind(listen).await?, Instant::now());
    println!("{}", listener.local_addr()?);
    loop {
        tokio::spawn(serve(listener.accept().await?.0, zero));
    }
}

/// A reader asks for blocks by their size and the time between them. A size of 0 asks the time.
async fn serve(mut stream: TcpStream, zero: Instant) -> Result<()> {
    stream.set_nodelay(true)?;
    let stamp = |at: Instant| ((at - zero).as_micros() as Micros).to_be_bytes();
    let size = loop {
        match stream.read_u32().await? {
            0 => stream.write_all(&stamp(Instant::now())).await?,
            size => break size.clamp(TIME_BYTES as u32, LARGEST_BLOCK),
        }
    };
    let gap = Duration::from_micros(stream.read_u32().await?.into());
    let mut block: Vec<u8> = (0..size).map(|_| rand::random()).collect();
    let mut due = Instant::now() + gap.mul_f64(rand::random());
    loop {
        sleep_until(due).await;
        block[..TIME_BYTES].copy_from_slice(&stamp(due));
        stream.write_all(&block).await?;
        due += gap;
    }
}

/// One sender, as a reader knows it.
struct KnownSender {
    address: String,
    /// When its clock read 0, in microseconds after `anchor`.
    zero: i64,
    anchor: Instant,
    delays: Mutex<Latency>,
}

impl KnownSender {
    /// Reads its clock by the quickest of several round trips.
    async fn meet(address: &str) -> Result<Self> {
        let (mut stream, anchor, mut samples) = (connect(address).await?, Instant::now(), vec![]);
        for _ in 0..CLOCK_SAMPLES {
            let asked = Instant::now();
            stream.write_u32(0).await?;
            let theirs = timeout(CONNECTING, stream.read_u64()).await??;
            let one_way = asked.elapsed() / 2;
            samples.push((
                one_way,
                (asked + one_way - anchor).as_micros() as i64 - theirs as i64,
            ));
        }
        let (_, zero) = samples.into_iter().min().context("no sample")?;
        Ok(Self {
            address: address.into(),
            zero,
            anchor,
            delays: Mutex::default(),
        })
    }

    /// Times so many blocks of one connection, from the first that is due after `from`.
    async fn read(&self, size: u32, gap: Duration, from: Instant, count: u32) -> Result<()> {
        let mut stream = connect(&self.address).await?;
        stream.write_u32(size).await?;
        stream.write_u32(gap.as_micros() as u32).await?;
        let (mut block, mut left) = (vec![0; size as usize], count);
        let give_up = from + gap * count + MARGIN;
        while left > 0 {
            let Ok(Ok(_)) = timeout_at(give_up, stream.read_exact(&mut block)).await else {
                break;
            };
            let stamp = Micros::from_be_bytes(block[..TIME_BYTES].try_into()?);
            let due = self.anchor + Duration::from_micros(stamp.saturating_add_signed(self.zero));
            if due >= from {
                self.delays.lock().record(due.elapsed());
                left -= 1;
            }
        }
        self.delays.lock().record_missing(left.into());
        Ok(())
    }
}

async fn connect(address: &str) -> Result<TcpStream> {
    let connected = timeout(CONNECTING, TcpStream::connect(address)).await;
    let stream = connected
        .unwrap_or_else(|elapsed| Err(elapsed.into()))
        .with_context(|| format!("cannot reach {address}"))?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

async fn read(reading: &Reading) -> Result<ExitCode> {
    let size = reading.bytes_per_second / reading.blocks_per_second;
    ensure!(
        (TIME_BYTES as u32..=LARGEST_BLOCK).contains(&size),
        "a block must have from {TIME_BYTES} to {LARGEST_BLOCK} bytes"
    );
    let gap = Duration::from_secs(1) / reading.blocks_per_second;
    let count = reading.seconds * reading.blocks_per_second;
    let mut sources = Vec::new();
    for address in &reading.senders {
        sources.push(Arc::new(KnownSender::meet(address).await?));
    }
    let from = Instant::now() + BETWEEN_CONNECTIONS * reading.connections as u32 + MARGIN;
    let mut connections = JoinSet::new();
    for (number, source) in (0..).zip(sources.iter().cloned().cycle().take(reading.connections)) {
        connections.spawn(async move {
            sleep(BETWEEN_CONNECTIONS * number).await;
            source.read(size, gap, from, count).await
        });
    }
    connections
        .join_all()
        .await
        .into_iter()
        .collect::<Result<()>>()?;

    let (mut all, mut delay_p99_ms_by_sender) = (Latency::default(), BTreeMap::new());
    for source in &sources {
        let delays = source.delays.lock();
        all.absorb(&delays);
        delay_p99_ms_by_sender.insert(source.address.clone(), Figure(delays.quantile_ms(0.99)));
    }
    let rate =
        |blocks: u64| Figure(blocks as f64 * f64::from(size) / 1e6 / f64::from(reading.seconds));
    let figures = ControlFigures {
        wanted_mb_per_second: rate(all.count()),
        carried_mb_per_second: rate(all.count() - all.missing()),
        delay_ms: (&all).into(),
        delay_p99_ms_by_sender,
    };
    if reading.json {
        println!("{}", serde_json::to_string(&figures)?);
    } else {
        for (name, value) in report::lines(&figures)? {
            println!("{name} {value}");
        }
    }
    Ok(if all.missing() == 0 {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
