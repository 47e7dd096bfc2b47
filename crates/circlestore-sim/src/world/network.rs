//! Connections. As in TCP, each direction keeps its order, and either end may go on long after the
//! other has gone.

use std::collections::VecDeque;

use circlestore_protocol::{
    FlowReceiver,
    codec::{decode, encode},
    message::{Fragment, ToDevice, ToRelay},
};
use circlestore_relay::testing::ConnectionId;

use super::World;
use crate::{
    trace::{describe_reply, describe_request},
    violation::{Checked, violation},
};

/// One direction of a connection. `None` is its close.
pub struct Pipe<T> {
    queue: VecDeque<(u64, Option<T>)>,
    /// Nothing arrives before this.
    pub stalled_until: u64,
}

impl<T> Pipe<T> {
    fn new() -> Self {
        Self {
            queue: VecDeque::new(),
            stalled_until: 0,
        }
    }

    pub fn push(&mut self, at: u64, message: Option<T>) {
        self.queue.push_back((at, message));
    }

    pub fn next_arrival(&self) -> Option<u64> {
        self.queue
            .front()
            .map(|(at, _)| self.stalled_until.max(*at))
    }

    pub fn pop(&mut self, now: u64) -> Option<Option<T>> {
        self.next_arrival().filter(|at| *at <= now)?;
        self.queue.pop_front().map(|(_, message)| message)
    }

    pub fn take(&mut self, fits: impl Fn(&T) -> bool) -> Option<T> {
        let index = self
            .queue
            .iter()
            .position(|(_, message)| message.as_ref().is_some_and(&fits))?;
        self.queue.remove(index)?.1
    }

    pub fn lose_all(&mut self) {
        self.queue.clear();
    }
}

pub struct SimulatedConnection {
    pub phone: usize,
    /// False once the device has given it up.
    pub is_attached: bool,
    /// The relay and its name for the connection, until it has closed its end.
    pub far_end: Option<(usize, ConnectionId)>,
    pub up: Pipe<ToRelay>,
    pub down: Pipe<ToDevice>,
    pub heard_at: u64,
    /// The device's requests to the cache of chunks, with when each is answered.
    pub fetches: Vec<(u64, circlestore_protocol::Hash)>,
    /// Joins fragments, since the checker and a deceitful relay deal in whole messages.
    fragments: FlowReceiver,
    /// Where the log ended when it was opened.
    pub opened_at: u64,
    /// The id that its device had then.
    device: circlestore::DeviceId,
    /// A removal that the next block must end before.
    removal: Option<u64>,
}

impl World {
    pub(super) fn open_connection(&mut self, phone: usize) {
        let relay = self.rng.usize(..self.relays.running.len());
        let far_end = Some((relay, self.relays.running[relay].connect()));
        let (up, down, heard_at) = (Pipe::new(), Pipe::new(), self.now());
        let (opened_at, device) = (self.checker.head(), self.phones[phone].device().id());
        if (self.connections.iter()).any(|it| it.is_attached && it.device == device) {
            self.diary
                .count("device: two copies connected under one id");
        }
        self.connections.push(SimulatedConnection {
            phone,
            is_attached: true,
            far_end,
            up,
            down,
            heard_at,
            fetches: Vec::new(),
            fragments: FlowReceiver::default(),
            opened_at,
            device,
            removal: None,
        });
    }

    pub fn connection_of(&mut self, phone: usize) -> Option<&mut SimulatedConnection> {
        self.connections
            .iter_mut()
            .find(|connection| connection.is_attached && connection.phone == phone)
    }

    /// The device gives its connection up. What it has sent is still on its way.
    pub fn hang_up(&mut self, phone: usize) {
        self.phones[phone].app.syncer.disconnected();
        let now = self.now();
        if let Some(connection) = self.connection_of(phone) {
            connection.is_attached = false;
            connection.down = Pipe::new();
            // A relay learns of a close late, and so goes on with what it has been sent.
            connection.up.push(now + 1_000, None);
        }
        self.phones[phone].dial_at = now + self.rng.u64(1..100);
    }

    /// The device stays away until its `offline_until` is set again.
    pub fn take_offline(&mut self, phone: usize) {
        self.phones[phone].offline_until = u64::MAX;
        self.hang_up(phone);
    }

    /// The device's owner goes for good.
    pub fn retire(&mut self, phone: usize) {
        self.phones[phone].has_ended = true;
        self.hang_up(phone);
    }

    /// Closes every connection of a relay that is about to die.
    pub fn sever(&mut self, relay: usize) {
        let now = self.now();
        for connection in &mut self.connections {
            if connection.far_end.take_if(|(to, _)| *to == relay).is_some() {
                connection.down.push(now + 1, None);
            }
        }
    }

    pub fn unstall(&mut self) {
        for connection in &mut self.connections {
            (connection.up.stalled_until, connection.down.stalled_until) = (0, 0);
        }
    }

    pub fn has_old_submissions(&self) -> bool {
        let mut old = self
            .connections
            .iter()
            .filter(|connection| !connection.is_attached);
        old.any(|connection| {
            connection
                .up
                .queue
                .iter()
                .any(|(_, message)| message.is_some())
        })
    }

    pub fn send(&mut self, phone: usize, mut message: ToRelay) {
        self.let_misleader_edit(phone, &mut message);
        self.let_liar_edit(phone, &mut message);
        self.checker.device_said(phone, &message);
        self.checker.device_sent(phone, &message);
        self.diary
            .note(|| format!("d{phone} sends {}", describe_request(&message)));
        let at = self.arrival(phone);
        if let Some(connection) = self.connection_of(phone) {
            connection.up.push(at, Some(message));
        }
    }

    pub(super) fn deliver_to_relays(&mut self) {
        let now = self.now();
        for connection in &mut self.connections {
            while let Some(mut message) = connection.up.pop(now) {
                let Some((relay, id)) = connection.far_end else {
                    continue;
                };
                let Some(message) = &mut message else {
                    self.relays.running[relay].disconnect(id);
                    connection.far_end = None;
                    continue;
                };
                if !connection.is_attached
                    && matches!(message, ToRelay::Submit { .. } | ToRelay::Enrol { .. })
                {
                    self.diary.count("submission on an old connection");
                    self.diary
                        .note(|| format!("an old connection brings {}", describe_request(message)));
                }
                self.deceit.edit_request(connection.phone, message);
                let bytes = encode(message);
                self.diary.witness(&bytes);
                self.relays.running[relay].send(id, bytes);
            }
        }
        self.connections
            .retain(|connection| connection.is_attached || connection.far_end.is_some());
    }

    pub fn collect_from_relays(&mut self) -> Checked {
        for index in 0..self.connections.len() {
            let SimulatedConnection {
                phone,
                far_end: Some((relay, id)),
                opened_at,
                device,
                ..
            } = self.connections[index]
            else {
                continue;
            };
            // A relay feels a stalled link as a reader that is slow.
            if self.connections[index].down.stalled_until > self.now() {
                continue;
            }
            while let Some(bytes) = self.relays.running[relay].receive(id) {
                self.diary.witness(&bytes);
                let message = decode(&bytes)
                    .map_err(|error| violation!(Soundness, "from a relay: {error}"))?;
                let was_split = matches!(message, ToDevice::Fragment(_));
                let whole = match message {
                    ToDevice::Fragment(_) => self.connections[index].fragments.receive(message),
                    _ => Ok(Some(message)),
                };
                let whole =
                    whole.map_err(|error| violation!(Soundness, "from a relay: {error}"))?;
                let Some(mut message) = whole else {
                    continue;
                };
                self.checker.relay_said(phone, &message)?;
                if let ToDevice::Challenge { .. } | ToDevice::KeepKeys(_) = message {
                    self.phones[phone].app.has_heard_of_keys =
                        matches!(message, ToDevice::KeepKeys(_));
                }
                self.checker
                    .check_sent_to_revoked(phone, device, opened_at, &message)?;
                let removal = &mut self.connections[index].removal;
                match (&message, removal.take()) {
                    (ToDevice::Private(entries), _) => {
                        *removal = self.checker.removal_after(device, entries)
                    }
                    (ToDevice::Block(block), Some(at)) => {
                        self.checker.check_block_end(phone, at, block)?
                    }
                    // The device drops those writes, with all else that answered its earlier greeting.
                    (ToDevice::Again, _) => {}
                    (_, unchanged) => *removal = unchanged,
                }
                self.relays.garble(&mut message);
                self.checker.follow_route(phone, device, &message)?;
                self.deceit.edit_reply(phone, &mut message);
                if was_split {
                    self.push_down_in_fragments(index, &message);
                } else {
                    self.push_down(index, Some(message));
                }
            }
            if !self.relays.running[relay].is_open(id) {
                self.relays.running[relay].disconnect(id);
                self.connections[index].far_end = None;
                self.push_down(index, None);
            }
        }
        Ok(())
    }

    /// Splits a message again, so that the device too has fragments to join.
    fn push_down_in_fragments(&mut self, index: usize, message: &ToDevice) {
        self.diary.count("flow: message in fragments");
        let encoded = encode(message);
        let (first, last) = encoded.split_at(encoded.len() / 2);
        for (is_first, bytes) in [(true, first), (false, last)] {
            let fragment = Fragment {
                is_first,
                is_last: !is_first,
                bytes: bytes.to_vec().into(),
            };
            self.push_down(index, Some(ToDevice::Fragment(fragment)));
        }
    }

    fn push_down(&mut self, index: usize, message: Option<ToDevice>) {
        let at = self.arrival(self.connections[index].phone);
        let connection = &mut self.connections[index];
        if connection.is_attached {
            connection.down.push(at, message);
        } else if let Some(message @ ToDevice::Saved(_)) = message {
            self.diary.count("acknowledgement lost");
            self.diary
                .note(|| format!("d{} misses {}", connection.phone, describe_reply(&message)));
        }
    }

    fn arrival(&mut self, phone: usize) -> u64 {
        self.now() + self.rng.u64(1..=self.phones[phone].latency)
    }
}
