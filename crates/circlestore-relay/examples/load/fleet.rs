//! Builds a store of many devices and circles, without waiting for a disk.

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

const CIRCLE_MEMBERS: usize = 8;

#[derive(Clone)]
pub struct Member {
    pub identity: Identity,
    pub stamp: Stamp,
    pub circle: CircleId,
}

/// One user for each device, and one set of rosters and keys for them all.
pub struct Fleet {
    pub rosters: Rosters,
    pub keyring: Keyring,
    /// The admin, and the stamp of her last entry.
    pub admin: (Identity, Stamp),
}

impl Fleet {
    pub fn build(engine: Memory, devices: usize) -> (Self, Vec<Member>) {
        let mut builder = Builder::new(engine);
        builder.change(&Intent::Set(circlestore_protocol::Setting::LimitCreators(
            false,
        )));
        let mut members = Vec::new();
        for _ in 0..devices.div_ceil(CIRCLE_MEMBERS) {
            let (users, joined): (Vec<_>, Vec<_>) =
                (0..CIRCLE_MEMBERS).map(|_| builder.user()).unzip();
            builder.change(&Intent::Create {
                name: "Ward".into(),
            });
            let circle = CircleId::created_by(builder.fleet.admin.0.id(), builder.fleet.admin.1.id);
            builder.change(&Intent::Add {
                circle,
                users,
                role: Role::Member,
                decided_at: Position::START,
                invited: Vec::new(),
            });
            members.extend(joined.into_iter().map(|(identity, stamp)| Member {
                identity,
                stamp,
                circle,
            }));
        }
        members.truncate(devices);
        (builder.fleet, members)
    }

    /// A write of 100 bytes, as likely to the store as to the member's circle.
    pub fn write(&self, member: &mut Member, id: u64) -> Vec<u8> {
        member.stamp = member.stamp.followed_by(WriteId(id.to_le_bytes()));
        let audience = if rand::random() {
            Audience::Store
        } else {
            member.circle.into()
        };
        let part = UnsealedPart {
            audience,
            guard: None,
            summary: None,
            other_copies: None,
            seen: Head::default(),
            body: vec![0; 100],
        };
        let submission = self.composer(&member.identity).write(
            member.stamp,
            member.stamp.number,
            false,
            &[part],
        );
        encode(&ToRelay::Submit {
            folded: None,
            attempt: 0,
            queued: false,
            submission: submission.unwrap(),
        })
    }

    pub fn hello(&self, identity: &Identity, challenge: &[u8], mark: Mark) -> Vec<u8> {
        let Ok(ToDevice::Challenge { nonce, .. }) = decode(challenge) else {
            panic!("no challenge")
        };
        let (store, keys) = (self.rosters.id(), identity.keys());
        let relay = "ws://relay".to_owned();
        let signature = identity.sign(Hello::proof(store, &relay, &nonce));
        encode(&ToRelay::Hello(
            Hello {
                store,
                relay,
                keys,
                signature,
                roster: mark,
                data: mark,
                rosters_only: false,
                terms: None,
                own_after: None,
                woke_to_send: false,
                versions: Default::default(),
                circles: None,
            }
            .into(),
        ))
    }

    fn composer<'a>(&'a self, identity: &'a Identity) -> Composer<'a> {
        Composer {
            identity,
            rosters: &self.rosters,
            keyring: &self.keyring,
        }
    }
}

struct Builder {
    fleet: Fleet,
    relay: Stepped,
    session: Option<ConnectionId>,
}

impl Builder {
    fn new(engine: Memory) -> Self {
        let admin = Identity::generate(&mut rand::rng());
        let rosters = Rosters::new(admin.keys().store());
        let fleet = Fleet {
            rosters,
            keyring: Keyring::default(),
            admin: (admin, Stamp::default()),
        };
        let relay = Stepped::new(engine, Limits::default(), 0);
        let mut builder = Self {
            fleet,
            relay,
            session: None,
        };
        builder.change(&Intent::Found {
            name: "Ada".into(),
            schema: String::new(),
            start: circlestore_protocol::Start::new(
                circlestore_protocol::StoreFormat::NEWEST,
                false,
            ),
        });
        let session = builder.relay.connect();
        let challenge = builder.relay.receive(session).unwrap();
        builder.relay.send(
            session,
            builder
                .fleet
                .hello(&builder.fleet.admin.0, &challenge, Mark::default()),
        );
        Self {
            session: Some(session),
            ..builder
        }
    }

    fn user(&mut self) -> (UserId, (Identity, Stamp)) {
        let [code, device] = [(); 2].map(|()| Identity::generate(&mut rand::rng()));
        self.change(&Intent::Invite {
            keys: code.keys(),
            expires: u64::MAX,
            name: "Bo".into(),
            admin: false,
        });
        let proof = code.sign(Change::join_proof(self.fleet.rosters.id(), &device.keys()));
        let stamp = Stamp::first(WriteId(rand::random()));
        self.save(
            &device,
            stamp,
            &Intent::Join {
                invite: code.id(),
                proof,
            },
            None,
        );
        (UserId::enrolled_by(code.id()), (device, stamp))
    }

    fn change(&mut self, intent: &Intent) {
        self.fleet.admin.1 = self.fleet.admin.1.followed_by(WriteId(rand::random()));
        self.save(
            &self.fleet.admin.0.clone(),
            self.fleet.admin.1,
            intent,
            self.session,
        );
    }

    fn save(
        &mut self,
        author: &Identity,
        stamp: Stamp,
        intent: &Intent,
        session: Option<ConnectionId>,
    ) {
        let submission = self
            .fleet
            .composer(author)
            .change(stamp, intent, &mut rand::rng())
            .unwrap();
        let (store, Submission { entry, wraps }) = (self.fleet.rosters.id(), submission.clone());
        let (connection, request) = match session {
            Some(session) => (
                session,
                ToRelay::Submit {
                    folded: None,
                    attempt: 0,
                    queued: false,
                    submission,
                },
            ),
            None => (
                self.relay.connect(),
                ToRelay::Enrol {
                    store,
                    token: None,
                    submission,
                },
            ),
        };
        self.relay.send(connection, encode(&request));
        self.relay.advance(std::time::Duration::from_millis(1));
        let position = loop {
            if let ToDevice::Saved(receipt) =
                decode(&self.relay.receive(connection).unwrap()).unwrap()
            {
                break receipt.position;
            }
        };
        let Fleet {
            rosters,
            keyring,
            admin: (admin, _),
        } = &mut self.fleet;
        rosters
            .apply(&entry.trust(store, author.keys()), position)
            .unwrap();
        for wrap in wraps.iter().filter(|wrap| wrap.recipient == admin.id()) {
            keyring.accept(admin, rosters, wrap);
        }
    }
}
