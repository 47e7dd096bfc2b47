//! One store on a stepped relay, and its devices.

use std::{
    collections::BTreeMap,
    ops::{Index, IndexMut},
    time::Duration,
};

use circlestore_protocol::{
    Role,
    codec::{decode, encode},
    message::*,
    *,
};
use circlestore_relay::{
    Limits,
    testing::{ConnectionId, Memory, Stepped},
};

use crate::device::Device;

pub const STORE: Audience = Audience::Store;
/// The founder.
pub const ADA: usize = 0;

pub struct World {
    pub engine: Memory,
    pub relay: Stepped,
    limits: Limits,
    flows: BTreeMap<ConnectionId, FlowReceiver>,
    pub devices: Vec<(Device, ConnectionId)>,
    /// How many writes each audience has been saved through [`Self::submit`].
    pub lengths: BTreeMap<Audience, u64>,
}

impl World {
    pub fn new() -> Self {
        Self::with(Limits::default())
    }

    pub fn with(mut limits: Limits) -> Self {
        limits.metrics_name_users = true;
        let engine = Memory::default();
        let relay = Stepped::new(engine.clone(), limits.clone(), 1);
        let mut world = Self {
            engine,
            relay,
            limits,
            flows: BTreeMap::new(),
            devices: Vec::new(),
            lengths: BTreeMap::new(),
        };
        let (ada, found) = Device::founder();
        assert!(matches!(
            world.enrol(ada.store(), found),
            ToDevice::Saved(_)
        ));
        world.adopt(ada);
        world
    }

    /// Ada, Bob and Cy, and a circle of the last two that Bob manages.
    pub fn with_circle(limits: Limits) -> (Self, usize, usize, CircleId) {
        let mut world = Self::with(limits);
        world.let_everyone_create_circles();
        let (bob, cy) = (world.user(), world.user());
        let circle = world.circle(bob, &[cy]);
        (world, bob, cy, circle)
    }

    pub fn let_everyone_create_circles(&mut self) {
        self.change(ADA, Intent::Set(Setting::LimitCreators(false)));
    }

    pub fn head(&self) -> Position {
        self.engine
            .full_records(self[ADA].store())
            .last()
            .unwrap()
            .record
            .position()
    }

    pub fn challenged(&mut self) -> (ConnectionId, [u8; 16]) {
        let connection = self.relay.connect();
        let Some(ToDevice::Challenge { nonce, .. }) = self.receive(connection) else {
            panic!("no challenge")
        };
        (connection, nonce)
    }

    /// The next whole message. It acknowledges each probe on the way.
    pub fn receive(&mut self, connection: ConnectionId) -> Option<ToDevice> {
        loop {
            let message = decode(&self.relay.receive(connection)?).unwrap();
            let flow = self.flows.entry(connection).or_default();
            if let Some(message) = flow.receive(message).unwrap() {
                return Some(message);
            }
            if let Some(acknowledgement) = flow.acknowledgement(0) {
                self.relay.send(connection, encode(&acknowledgement));
            }
        }
    }

    pub fn enrol(&mut self, store: StoreId, submission: Submission) -> ToDevice {
        let (connection, _) = self.challenged();
        self.relay.send(
            connection,
            encode(&ToRelay::Enrol {
                store,
                token: None,
                submission,
            }),
        );
        let answer = self.receive(connection).unwrap();
        assert!(!self.relay.is_open(connection));
        answer
    }

    /// Says hello for a device, and takes all that the relay then has for it.
    pub fn greet(&mut self, device: &mut Device) -> ConnectionId {
        let (connection, nonce) = self.challenged();
        device.reconnecting();
        self.relay.send(connection, encode(&device.hello(&nonce)));
        while let Some(message) = self.receive(connection) {
            device.handle(message);
        }
        connection
    }

    pub fn adopt(&mut self, mut device: Device) -> usize {
        let connection = self.greet(&mut device);
        device.inbox.clear();
        self.devices.push((device, connection));
        self.devices.len() - 1
    }

    pub fn disconnect(&mut self, who: usize) {
        self.relay.disconnect(self.devices[who].1);
    }

    /// Returns what the device was told, other than rosters and blocks.
    pub fn reconnect(&mut self, who: usize) -> Vec<ToDevice> {
        let mut device = self[who].clone();
        let connection = self.greet(&mut device);
        self.devices[who] = (device, connection);
        self[who].inbox.drain(..).collect()
    }

    pub fn restart(&mut self) {
        self.restart_with_seed(2);
    }

    /// The new relay appends in a term of its own.
    pub fn restart_as_another(&mut self) {
        self.restart_with_seed(rand::random());
    }

    fn restart_with_seed(&mut self, seed: u64) {
        self.relay = Stepped::new(self.engine.clone(), self.limits.clone(), seed);
        let closed = self.relay.connect();
        self.relay.disconnect(closed);
        self.devices
            .iter_mut()
            .for_each(|(_, connection)| *connection = closed);
    }

    pub fn read(&mut self, who: usize) {
        while let Some(message) = self.receive(self.devices[who].1) {
            self[who].handle(message);
        }
    }

    pub fn read_all(&mut self) {
        (0..self.devices.len()).for_each(|who| self.read(who));
    }

    pub fn pass(&mut self, millis: u64) {
        self.relay.advance(Duration::from_millis(millis));
    }

    pub fn send(&mut self, who: usize, message: &ToRelay) {
        self.relay.send(self.devices[who].1, encode(message));
    }

    pub fn post(&mut self, who: usize, submission: &Submission) {
        self.send(
            who,
            &ToRelay::Submit {
                folded: None,
                attempt: 1,
                queued: false,
                submission: submission.clone(),
            },
        );
    }

    pub fn answer(&mut self, who: usize) -> Option<ToDevice> {
        self.read(who);
        self[who].inbox.pop_front()
    }

    pub fn ask(&mut self, who: usize, message: &ToRelay) -> ToDevice {
        self.send(who, message);
        self.answer(who).unwrap()
    }

    /// Sends an entry. If it is refused, the device's next follows its last in the log.
    pub fn submit(&mut self, who: usize, submission: &Submission) -> Result<Position, Refusal> {
        self.post(who, submission);
        self.outcome(who, submission)
    }

    pub fn outcome(&mut self, who: usize, submission: &Submission) -> Result<Position, Refusal> {
        match self.answer(who) {
            Some(ToDevice::Saved(receipt)) => {
                let parts = submission.entry.write().into_iter().flat_map(Write::parts);
                parts.for_each(|part| *self.lengths.entry(part.audience).or_default() += 1);
                Ok(receipt.position)
            }
            Some(ToDevice::Refused {
                refusal,
                attempt: 1,
                id,
                ..
            }) if id == submission.entry.stamp.id => {
                self.rewind(who);
                Err(refusal)
            }
            other => panic!("{other:?}"),
        }
    }

    pub fn rewind(&mut self, who: usize) {
        let full_records = self.engine.full_records(self[who].store());
        let last = full_records
            .iter()
            .rfind(|full_record| full_record.record.entry.author == self[who].id());
        self[who].stamp = last.unwrap().record.entry.stamp;
    }

    pub fn write(&mut self, who: usize, audiences: &[Audience]) -> Position {
        self.read(who);
        let write = self[who].write(audiences);
        self.submit(who, &write).unwrap()
    }

    pub fn change(&mut self, who: usize, intent: Intent) -> Position {
        self.read(who);
        let change = self[who].change(intent);
        self.submit(who, &change).unwrap()
    }

    /// A code that has had its session.
    pub fn code(&mut self, maker: usize, intent: impl FnOnce(PublicKeys) -> Intent) -> Device {
        let mut code = Device::new(Identity::generate(&mut rand::rng()), self[ADA].store());
        self.change(maker, intent(code.identity.keys()));
        self.greet(&mut code);
        code
    }

    pub fn join(&mut self, code: &Device) -> usize {
        let (device, join) = code.successor();
        assert!(matches!(
            self.enrol(device.store(), join),
            ToDevice::Saved(_)
        ));
        self.adopt(device)
    }

    pub fn user(&mut self) -> usize {
        let code = self.code(ADA, |keys| Intent::Invite {
            keys,
            expires: u64::MAX,
            name: "Bo".into(),
            admin: false,
        });
        self.join(&code)
    }

    pub fn circle(&mut self, manager: usize, members: &[usize]) -> CircleId {
        self.change(
            manager,
            Intent::Create {
                name: "Ward".into(),
            },
        );
        let circle = CircleId::created_by(self[manager].id(), self[manager].stamp.id);
        members
            .iter()
            .for_each(|member| _ = self.add(manager, circle, *member));
        circle
    }

    pub fn add(&mut self, manager: usize, circle: CircleId, who: usize) -> Position {
        let (users, decided_at) = (vec![self[who].user()], self.head());
        self.change(
            manager,
            Intent::Add {
                circle,
                users,
                role: Role::Member,
                decided_at,
                invited: Vec::new(),
            },
        )
    }

    pub fn remove(&mut self, manager: usize, circle: CircleId, who: usize) -> Position {
        let (users, decided_at) = (vec![self[who].user()], self.head());
        self.change(
            manager,
            Intent::Remove {
                circle,
                users,
                decided_at,
                destroy: true,
            },
        )
    }

    pub fn revoke(&mut self, who: usize) -> Position {
        self.change(
            ADA,
            Intent::Revoke {
                users: vec![self[who].user()],
                devices: Vec::new(),
            },
        )
    }

    pub fn open(&mut self, who: usize, audience: impl Into<Audience>) -> Position {
        self.change(
            who,
            Intent::Open {
                audience: audience.into(),
                void: Vec::new(),
            },
        )
    }

    pub fn metric(&self, name: &str) -> u64 {
        let text = self.relay.hub().metrics();
        text.lines()
            .find_map(|line| {
                line.strip_prefix(&format!("circlestore_{name} "))?
                    .parse()
                    .ok()
            })
            .unwrap()
    }
}

impl Index<usize> for World {
    type Output = Device;

    fn index(&self, who: usize) -> &Device {
        &self.devices[who].0
    }
}

impl IndexMut<usize> for World {
    fn index_mut(&mut self, who: usize) -> &mut Device {
        &mut self.devices[who].0
    }
}

pub fn denied(denial: impl Into<Denial>) -> Result<Position, Refusal> {
    Err(Refusal::Denied(denial.into()))
}

pub fn bye(close_reason: CloseReason) -> Option<ToDevice> {
    Some(ToDevice::Bye(close_reason))
}
