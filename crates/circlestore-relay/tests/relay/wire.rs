//! A device's end of a real WebSocket.

use std::time::Duration;

use circlestore_protocol::{
    FlowReceiver, Submission,
    codec::{decode, encode},
    message::*,
};
use futures_util::{SinkExt, StreamExt};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_websockets::{ClientBuilder, Message, WebSocketStream};

use crate::device::Device;

const RETRY_MS: u32 = 100;
const UNREAD_RESTRICTIONS: Refusal = Refusal::Busy { retry_ms: RETRY_MS };
const MOST_ATTEMPTS: u32 = 100;

pub struct Wire<S = tokio::net::TcpStream> {
    pub socket: WebSocketStream<S>,
    pub nonce: [u8; 16],
    flow: FlowReceiver,
}

impl Wire {
    pub async fn connect(address: std::net::SocketAddr) -> Self {
        let stream = tokio::net::TcpStream::connect(address).await.unwrap();
        stream.set_nodelay(true).unwrap();
        Self::over(stream).await
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Wire<S> {
    pub async fn over(stream: S) -> Self {
        let (socket, _) = ClientBuilder::new()
            .uri("ws://localhost/")
            .unwrap()
            .connect_on(stream)
            .await
            .unwrap();
        let mut wire = Self {
            socket,
            nonce: [0; 16],
            flow: FlowReceiver::default(),
        };
        let Some(ToDevice::Challenge { nonce, .. }) = wire.receive().await else {
            panic!("no challenge")
        };
        Self { nonce, ..wire }
    }

    pub async fn send(&mut self, message: &ToRelay) {
        assert!(self.try_to_send(message).await, "the connection has ended");
    }

    pub async fn try_to_send(&mut self, message: &ToRelay) -> bool {
        let message = Message::binary(encode(message));
        self.socket.send(message).await.is_ok()
    }

    pub async fn receive(&mut self) -> Option<ToDevice> {
        loop {
            let message = self.socket.next().await?.ok().filter(Message::is_binary)?;
            let message = decode(message.as_payload()).unwrap();
            if let Some(message) = self.flow.receive(message).unwrap() {
                return Some(message);
            }
            if let Some(acknowledgement) = self.flow.acknowledgement(0) {
                let acknowledgement = Message::binary(encode(&acknowledgement));
                let _ = self.socket.send(acknowledgement).await;
            }
        }
    }

    pub async fn enrol(mut self, device: &Device, submission: Submission) -> Option<ToDevice> {
        self.send(&ToRelay::Enrol {
            store: device.store(),
            token: None,
            submission,
        })
        .await;
        loop {
            match self.receive().await {
                Some(ToDevice::Wait) => {}
                answer => return answer,
            }
        }
    }

    /// Says hello, and waits until the device is current.
    pub async fn greet(mut self, device: &mut Device) -> Self {
        device.reconnecting();
        self.send(&device.hello(&self.nonce)).await;
        while !matches!(self.answer(device).await.unwrap(), ToDevice::Welcome { .. }) {}
        while device.data != device.roster {
            device.handle(self.receive().await.unwrap());
        }
        self
    }

    /// The next message that is neither rosters nor blocks.
    pub async fn answer(&mut self, device: &mut Device) -> Option<ToDevice> {
        while device.inbox.is_empty() {
            device.handle(self.receive().await?);
        }
        device.inbox.pop_front()
    }

    /// Sends the write again, as a device does, while the relay has not read the operator's restrictions lately. That
    /// is so just after its start, and after it has not been run for their lease.
    pub async fn submit(
        &mut self,
        device: &mut Device,
        submission: Submission,
    ) -> Option<ToDevice> {
        let mut attempt = 1;
        loop {
            self.send(&ToRelay::Submit {
                folded: None,
                attempt,
                queued: false,
                submission: submission.clone(),
            })
            .await;
            match self.answer(device).await {
                Some(ToDevice::Refused { refusal, .. })
                    if refusal == UNREAD_RESTRICTIONS && attempt < MOST_ATTEMPTS => {}
                answer => return answer,
            }
            tokio::time::sleep(Duration::from_millis(RETRY_MS.into())).await;
            attempt += 1;
        }
    }
}
