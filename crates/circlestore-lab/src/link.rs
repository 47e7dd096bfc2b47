//! The network between a device and a relay.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use anyhow::Result;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

/// A port on this machine that leads to a relay, and counts the bytes that pass.
pub struct Meter {
    pub url: String,
    up: Arc<AtomicU64>,
    down: Arc<AtomicU64>,
}

impl Meter {
    /// It serves for as long as the runtime does.
    pub async fn start(relay: String) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let url = format!("ws://{}", listener.local_addr()?);
        let (up, down) = <(Arc<AtomicU64>, Arc<AtomicU64>)>::default();
        let meter = Self { url, up: up.clone(), down: down.clone() };
        tokio::spawn(async move {
            while let Ok((device, _)) = listener.accept().await {
                let Ok(relay) = TcpStream::connect(&relay).await else { continue };
                let _ = (device.set_nodelay(true), relay.set_nodelay(true));
                let ((from_device, to_device), (from_relay, to_relay)) =
                    (device.into_split(), relay.into_split());
                tokio::spawn(count(from_device, to_relay, up.clone()));
                tokio::spawn(count(from_relay, to_device, down.clone()));
            }
        });
        Ok(meter)
    }

    /// The bytes so far, to the relay and from it.
    pub fn bytes(&self) -> (u64, u64) {
        (self.up.load(Ordering::SeqCst), self.down.load(Ordering::SeqCst))
    }
}

async fn count(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    total: Arc<AtomicU64>,
) -> std::io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    while let length @ 1.. = from.read(&mut buffer).await? {
        total.fetch_add(length as u64, Ordering::SeqCst);
        to.write_all(&buffer[..length]).await?;
    }
    to.shutdown().await
}
