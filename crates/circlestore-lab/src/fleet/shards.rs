//! The processes of a run. Each runs the same steps, and they meet at shard 0 to share data and a
//! clock.
//!
//! A step can take minutes, so the shards watch each other apart from their steps. Each sends a
//! heartbeat, and one that hangs up or falls silent raises the [`Alarm`], which ends the run.

use std::{
    ffi::OsString,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    process::{Child, Command},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, Ordering},
        mpsc::{self, Receiver, Sender},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use circlestore_protocol::codec::{decode, encode};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};

use crate::history::Micros;

const HEARTBEAT: Duration = Duration::from_secs(1);
/// A shard that sends nothing for this long is lost.
const SILENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(20);
const CLOCK_SAMPLES: usize = 16;

/// Ends the run with an error, whatever step it is in.
pub type Alarm = Arc<dyn Fn(anyhow::Error) + Send + Sync>;

/// Shard 0's time.
#[derive(Debug, Clone, Copy)]
pub struct Clock {
    anchor: Instant,
    /// Shard 0's time at the anchor. Every copy shares it, so that one correction reaches them all.
    at_anchor: &'static AtomicI64,
}

impl Clock {
    pub fn new() -> Self {
        Self {
            anchor: Instant::now(),
            at_anchor: Box::leak(Box::default()),
        }
    }

    pub fn now(&self) -> Micros {
        self.at(Instant::now())
    }

    pub fn at(&self, instant: Instant) -> Micros {
        let elapsed = instant.saturating_duration_since(self.anchor).as_micros() as Micros;
        elapsed.saturating_add_signed(self.at_anchor.load(Ordering::Relaxed))
    }

    /// Prints a line of progress, with the time.
    pub fn say(&self, stage: &str) {
        eprintln!("[{:6.1} s] {stage}", self.now() as f64 / 1e6);
    }

    pub fn sleep_until(&self, time: Micros) {
        std::thread::sleep(Duration::from_micros(time.saturating_sub(self.now())));
    }
}

pub struct Shards {
    pub index: u32,
    pub count: u32,
    pub clock: Clock,
    /// For shard 0 the others, and for them shard 0.
    peers: Vec<Peer>,
    /// On shard 0, the others as they connect.
    newcomers: Option<Receiver<Peer>>,
    children: Vec<Child>,
}

impl Shards {
    /// Becomes shard 0, and gives `briefing` to each shard that comes. With no address to listen
    /// on, it starts the others on this machine, with this command.
    pub fn lead(
        count: u32,
        listen: Option<&str>,
        command: &[OsString],
        briefing: &impl Serialize,
        (clock, alarm): (Clock, Alarm),
    ) -> Result<Self> {
        let listener = TcpListener::bind(listen.unwrap_or("127.0.0.1:0"))
            .context("cannot listen for shards")?;
        let address = listener.local_addr()?.to_string();
        let (tell, newcomers) = mpsc::channel();
        let briefing = encode(&(count, briefing));
        std::thread::spawn(move || {
            if let Err(error) = admit(&listener, count, &briefing, &tell, &alarm) {
                alarm(error.context("a shard's handshake failed"));
            }
        });
        let mut shards = Self::alone(clock);
        (shards.count, shards.newcomers) = (count, Some(newcomers));
        for index in (1..count).filter(|_| listen.is_none()) {
            shards.children.push(start(command, index, &address)?);
        }
        Ok(shards)
    }

    /// The only shard of its run.
    pub fn alone(clock: Clock) -> Self {
        Self {
            index: 0,
            count: 1,
            clock,
            peers: Vec::new(),
            newcomers: None,
            children: Vec::new(),
        }
    }

    /// The processes that this one started.
    pub fn pids(&self) -> Vec<u32> {
        self.children.iter().map(Child::id).collect()
    }

    /// Joins shard 0, and returns its briefing too.
    pub fn follow<T: DeserializeOwned>(
        index: u32,
        coordinator: &str,
        patience: Duration,
        alarm: Alarm,
    ) -> Result<(Self, T)> {
        let began = Instant::now();
        let mut stream = loop {
            match TcpStream::connect(coordinator) {
                Err(_) if began.elapsed() < patience => std::thread::sleep(POLL),
                result => break result.context("cannot reach shard 0")?,
            }
        };
        stream.write_all(&index.to_le_bytes())?;
        let peer = Peer::watch(0, stream, alarm)?;
        let (count, briefing) = peer.receive()?;
        let shards = Self {
            index,
            count,
            clock: Clock::new(),
            peers: vec![peer],
            newcomers: None,
            children: Vec::new(),
        };
        Ok((shards, briefing))
    }

    /// Waits until every shard has come. Shard 0 builds the store first, so the others' machines
    /// are not needed before this.
    pub fn assemble(&mut self, patience: Duration) -> Result<()> {
        let (Some(newcomers), began) = (self.newcomers.take(), Instant::now()) else {
            return Ok(());
        };
        while self.peers.len() + 1 < self.count as usize {
            self.peers.extend(newcomers.recv_timeout(POLL));
            for child in &mut self.children {
                if let Some(status) = child.try_wait()? {
                    bail!("a shard has gone: {status}");
                }
            }
            let is_absent = |index: &u32| self.peers.iter().all(|peer| peer.index != *index);
            let absent: Vec<_> = (1..self.count).filter(is_absent).collect();
            ensure!(
                absent.is_empty() || began.elapsed() < patience,
                "these shards have not come: {absent:?}"
            );
        }
        self.peers.sort_by_key(|peer| peer.index);
        Ok(())
    }

    /// Sets every shard's clock by shard 0's, from the quickest of several round trips. Shard 0
    /// learns how far out any of them can have been: its correction and half its round trip.
    pub fn set_clocks(&mut self) -> Result<Micros> {
        let mut error = 0;
        if self.index == 0 {
            for peer in &self.peers {
                for _ in 0..CLOCK_SAMPLES {
                    peer.receive::<()>()?;
                    peer.send(&encode(&self.clock.now()))?;
                }
            }
        } else {
            let sample = |_| {
                let asked = Instant::now();
                self.peers[0].send(&[])?;
                let theirs: Micros = self.peers[0].receive()?;
                let one_way = asked.elapsed() / 2;
                Ok((
                    one_way,
                    theirs as i64 - self.clock.at(asked + one_way) as i64,
                ))
            };
            let samples = (0..CLOCK_SAMPLES).map(sample).collect::<Result<Vec<_>>>()?;
            let (one_way, correction) = samples.into_iter().min().context("no sample")?;
            self.clock
                .at_anchor
                .fetch_add(correction, Ordering::Relaxed);
            error = correction.unsigned_abs() + one_way.as_micros() as Micros;
        }
        Ok(self.gather(error)?.into_iter().max().unwrap_or_default())
    }

    /// Whether a device is this shard's.
    pub fn has(&self, device: u32) -> bool {
        device % self.count == self.index
    }

    /// Gives every shard the value that shard 0, alone, passes.
    pub fn share<T: Serialize + DeserializeOwned>(&mut self, value: Option<T>) -> Result<T> {
        let Some(value) = value else {
            return self.peers[0].receive();
        };
        if !self.peers.is_empty() {
            let bytes = encode(&value);
            self.peers.iter().try_for_each(|peer| peer.send(&bytes))?;
        }
        Ok(value)
    }

    /// Gives shard 0 every shard's value, once all have come this far. The others get none.
    pub fn gather<T: Serialize + DeserializeOwned>(&mut self, value: T) -> Result<Vec<T>> {
        if self.index != 0 {
            return self.peers[0].send(&encode(&value)).map(|()| Vec::new());
        }
        [Ok(value)]
            .into_iter()
            .chain(self.peers.iter().map(Peer::receive))
            .collect()
    }

    /// Returns once all have come this far.
    pub fn meet(&mut self) -> Result<()> {
        self.gather(())?;
        self.share((self.index == 0).then_some(()))
    }

    /// The last step together, after which shard 0 misses nobody.
    pub fn part(&mut self) -> Result<()> {
        if self.index == 0 {
            self.excuse_peers();
        }
        self.share((self.index == 0).then_some(()))
    }

    fn excuse_peers(&self) {
        for peer in &self.peers {
            peer.may_leave.store(true, Ordering::Release);
        }
    }
}

impl Drop for Shards {
    fn drop(&mut self) {
        // Their loss must not be reported in place of the error that is ending the run.
        self.peers
            .extend(self.newcomers.iter().flat_map(Receiver::try_iter));
        self.excuse_peers();
        for child in &mut self.children {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

/// Starts a further shard on this machine. It ends by itself when it loses shard 0.
pub fn start(command: &[OsString], index: u32, coordinator: &str) -> Result<Child> {
    let flags = ["--shard", &index.to_string(), "--coordinator", coordinator];
    let mut program = Command::new(std::env::current_exe()?);
    Ok(program.args(command).args(flags).spawn()?)
}

/// Takes the other shards' connections until all have come.
fn admit(
    listener: &TcpListener,
    count: u32,
    briefing: &[u8],
    newcomers: &Sender<Peer>,
    alarm: &Alarm,
) -> Result<()> {
    let mut present = vec![0];
    while present.len() < count as usize {
        let (mut stream, address) = listener.accept()?;
        let mut index = [0; 4];
        stream.set_read_timeout(Some(SILENCE))?;
        stream
            .read_exact(&mut index)
            .with_context(|| format!("{address} named no shard"))?;
        let index = u32::from_le_bytes(index);
        ensure!(
            index < count && !present.contains(&index),
            "shard {index} came twice, or is not one of {count}"
        );
        present.push(index);
        let peer = Peer::watch(index, stream, alarm.clone())?;
        peer.send(briefing)?;
        newcomers.send(peer).ok().context("the run has ended")?;
    }
    Ok(())
}

/// A connection to another shard. A message follows its length, and a heartbeat is a length that no
/// message has.
struct Peer {
    index: u32,
    writer: Arc<Mutex<TcpStream>>,
    messages: Receiver<Vec<u8>>,
    may_leave: Arc<AtomicBool>,
}

impl Peer {
    const HEARTBEAT: [u8; 8] = [0xff; 8];

    /// Starts the threads that send heartbeats and that read.
    fn watch(index: u32, mut stream: TcpStream, alarm: Alarm) -> Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(SILENCE))?;
        let writer = Arc::new(Mutex::new(stream.try_clone()?));
        let (beating, (tell, messages)) = (Arc::downgrade(&writer), mpsc::channel());
        std::thread::spawn(move || {
            while beating
                .upgrade()
                .is_some_and(|it| it.lock().write_all(&Self::HEARTBEAT).is_ok())
            {
                std::thread::sleep(HEARTBEAT);
            }
        });
        let may_leave = Arc::<AtomicBool>::default();
        let is_excused = may_leave.clone();
        std::thread::spawn(move || {
            let error = loop {
                match Self::read(&mut stream) {
                    Ok(message) => drop(tell.send(message)),
                    Err(error) => break error,
                }
            };
            if !is_excused.load(Ordering::Acquire) {
                alarm(error.context(format!("shard {index} has gone")));
            }
        });
        Ok(Self {
            index,
            writer,
            messages,
            may_leave,
        })
    }

    fn read(stream: &mut TcpStream) -> Result<Vec<u8>> {
        let (mut length, mut message) = (Self::HEARTBEAT, Vec::new());
        while length == Self::HEARTBEAT {
            stream
                .read_exact(&mut length)
                .context("it hung up, or fell silent")?;
        }
        let length = u64::from_le_bytes(length);
        stream.take(length).read_to_end(&mut message)?;
        ensure!(
            message.len() as u64 == length,
            "it hung up in the middle of a message"
        );
        Ok(message)
    }

    fn send(&self, bytes: &[u8]) -> Result<()> {
        let mut writer = self.writer.lock();
        let length = (bytes.len() as u64).to_le_bytes();
        let sent = writer
            .write_all(&length)
            .and_then(|()| writer.write_all(bytes));
        sent.with_context(|| format!("shard {} has gone", self.index))
    }

    fn receive<T: DeserializeOwned>(&self) -> Result<T> {
        let message = self.messages.recv();
        Ok(decode(&message.with_context(|| {
            format!("shard {} has gone", self.index)
        })?)?)
    }
}
