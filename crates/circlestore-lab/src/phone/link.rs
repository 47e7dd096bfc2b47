//! A mobile link under the kernel's own TCP, so that handshakes, slow start and retransmissions
//! are real.
//!
//! The relay listens at [`RELAY`], the address of a TUN device. A phone dials [`BEYOND`], which is
//! routed into that device. The link swaps each packet's two addresses and hands it back later, so
//! the packet arrives at the relay as if from [`BEYOND`], and the answer returns the same way. The
//! swap changes no checksum.

use std::{
    io::{Read, Write},
    net::{Ipv4Addr, TcpListener, TcpStream},
    ops::Sub,
    process::Command,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::RngExt;
use tun_rs::{DeviceBuilder, SyncDevice};

use crate::data::{Draws, draws};

pub const RELAY: Ipv4Addr = Ipv4Addr::new(10, 77, 0, 1);
pub const BEYOND: Ipv4Addr = Ipv4Addr::new(10, 77, 0, 2);
/// Both ports are below those that the system gives to outgoing connections.
pub const RELAY_PORT: u16 = 7000;
const BARE_PORT: u16 = 7001;
const NAME: &str = "mobile";
const MTU: u16 = 1500;
/// The link drops a packet that would have to wait longer than this for its turn.
const LONGEST_QUEUE: Duration = Duration::from_millis(200);

/// What the link does to packets, alike in each direction.
#[derive(Debug, Clone, Copy)]
pub struct LinkShape {
    round_trip: Duration,
    bits_a_second: f64,
    loss: f64,
}

impl LinkShape {
    pub const MOBILE: Self = Self {
        round_trip: Duration::from_millis(70),
        bits_a_second: 18e6,
        loss: 0.003,
    };
    pub const SATELLITE: Self = Self {
        round_trip: Duration::from_millis(850),
        ..Self::MOBILE
    };
    pub const LOSSY: Self = Self {
        round_trip: Duration::from_millis(300),
        bits_a_second: 2e6,
        loss: 0.03,
    };
    /// For the cases that measure the processor: packets are counted, and passed on at once.
    pub const FAST: Self = Self {
        round_trip: Duration::ZERO,
        bits_a_second: f64::INFINITY,
        loss: 0.0,
    };
}

/// The bytes that TCP has delivered. They include TLS, and leave out the headers of TCP and IP.
#[derive(Debug, Clone, Copy, Default)]
pub struct Traffic {
    pub up: u64,
    pub down: u64,
}

impl Sub for Traffic {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            up: self.up - earlier.up,
            down: self.down - earlier.down,
        }
    }
}

/// The link runs until the process ends.
pub struct Link {
    state: Arc<Mutex<State>>,
    bare_server: TcpListener,
}

struct State {
    shape: LinkShape,
    traffic: Traffic,
    losses: Draws,
    /// When each direction, down and then up, will have sent all that it has accepted.
    free_at: [Instant; 2],
}

impl Link {
    /// The process must be in a network namespace of its own.
    pub fn start(seed: u64) -> Result<Self> {
        let device = DeviceBuilder::new()
            .name(NAME)
            .build_sync()
            .context("cannot make a TUN device; run this as root")?;
        ip(&["link", "set", "lo", "up"])?;
        ip(&["address", "add", &format!("{RELAY}/24"), "dev", NAME])?;
        // The device's own queue must not drop what arrives while this process waits for a core.
        let mtu = MTU.to_string();
        ip(&[
            "link",
            "set",
            NAME,
            "mtu",
            &mtu,
            "txqueuelen",
            "20000",
            "up",
        ])?;
        // No connection may start from what an earlier one learned.
        std::fs::write("/proc/sys/net/ipv4/tcp_no_metrics_save", "1")?;
        // Many authors make thousands of connections a second, whose ports must be free at once.
        std::fs::write("/proc/sys/net/ipv4/tcp_max_tw_buckets", "0")?;
        let state = Arc::new(Mutex::new(State {
            shape: LinkShape::FAST,
            traffic: Traffic::default(),
            losses: draws(seed, "losses", 0),
            free_at: [Instant::now(); 2],
        }));
        let (device, shared) = (Arc::new(device), state.clone());
        std::thread::spawn(move || carry(&device, &shared));
        Ok(Self {
            state,
            bare_server: TcpListener::bind((RELAY, BARE_PORT))?,
        })
    }

    pub fn set_shape(&self, shape: LinkShape) {
        self.state.lock().shape = shape;
    }

    pub fn traffic(&self) -> Traffic {
        self.state.lock().traffic
    }

    /// How long one plain TCP connection takes to open and to download so many bytes.
    pub fn bare_download(&self, bytes: u64) -> Result<Duration> {
        std::thread::scope(|scope| {
            let server = scope.spawn(|| {
                let (mut socket, _) = self.bare_server.accept()?;
                socket.set_nodelay(true)?;
                let zeros = vec![0; 256 << 10];
                let mut left = bytes as usize;
                while left > 0 {
                    left -= socket.write(&zeros[..left.min(zeros.len())])?;
                }
                std::io::Result::Ok(())
            });
            let began = Instant::now();
            let socket = TcpStream::connect((BEYOND, BARE_PORT))?;
            let received = std::io::copy(&mut socket.take(bytes), &mut std::io::sink())?;
            let time = began.elapsed();
            server.join().expect("it does not panic")?;
            ensure!(received == bytes, "the bare download was cut short");
            Ok(time)
        })
    }
}

impl State {
    /// When a packet that is sent now arrives, unless it is lost.
    fn admit(&mut self, header: &Header, packet_bytes: usize) -> Option<Instant> {
        let (now, free_at) = (Instant::now(), &mut self.free_at[usize::from(header.is_up)]);
        if *free_at > now + LONGEST_QUEUE {
            return None;
        }
        let sending = packet_bytes as f64 * 8.0 / self.shape.bits_a_second;
        *free_at = now.max(*free_at) + Duration::from_secs_f64(sending);
        if self.losses.random_bool(self.shape.loss) {
            return None;
        }
        let Traffic { up, down } = &mut self.traffic;
        *(if header.is_up { up } else { down }) += header.payload_bytes as u64;
        Some(*free_at + self.shape.round_trip / 2)
    }
}

/// What the link needs to know of a TCP packet.
struct Header {
    is_up: bool,
    payload_bytes: usize,
}

impl Header {
    /// Returns nothing for any packet but TCP over IPv4.
    fn read(packet: &[u8]) -> Option<Self> {
        const TCP: u8 = 6;
        if packet.first()? >> 4 != 4 || *packet.get(9)? != TCP {
            return None;
        }
        let tcp = packet.get(usize::from(packet[0] & 0xf) * 4..)?;
        let payload = tcp.get(usize::from(tcp.get(12)? >> 4) * 4..)?;
        Some(Self {
            is_up: [RELAY_PORT, BARE_PORT].contains(&u16::from_be_bytes([tcp[2], tcp[3]])),
            payload_bytes: payload.len(),
        })
    }
}

/// Takes in packets, and has a thread for each direction hand them back when they are due.
fn carry(device: &Arc<SyncDevice>, state: &Mutex<State>) {
    let directions = [(); 2].map(|()| {
        let (sender, on_the_way) = mpsc::channel::<(Instant, Vec<u8>)>();
        let device = device.clone();
        std::thread::spawn(move || {
            for (arrival, packet) in on_the_way {
                std::thread::sleep(arrival.saturating_duration_since(Instant::now()));
                device.send(&packet).expect("the TUN device stays up");
            }
        });
        sender
    });
    let mut buffer = [0; MTU as usize];
    loop {
        let length = device.recv(&mut buffer).expect("the TUN device stays up");
        let packet = &mut buffer[..length];
        let Some(header) = Header::read(packet) else {
            continue;
        };
        let arrival = state.lock().admit(&header, length);
        if let Some(arrival) = arrival {
            // The source address and the destination address lie side by side.
            packet[12..20].rotate_left(4);
            directions[usize::from(header.is_up)]
                .send((arrival, packet.to_vec()))
                .expect("that thread does not end");
        }
    }
}

fn ip(arguments: &[&str]) -> Result<()> {
    let status = Command::new("ip").args(arguments).status();
    let status = status.context("cannot run `ip`, which is part of iproute2")?;
    ensure!(status.success(), "`ip {}` failed", arguments.join(" "));
    Ok(())
}
