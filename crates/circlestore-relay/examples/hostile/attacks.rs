//! What the hostile member sends, as fast as the relay will read it.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use circlestore_protocol::{
    codec::{decode, encode},
    message::{ToDevice, ToRelay, Trail},
    *,
};
use futures_util::{SinkExt, StreamExt};
use tokio_websockets::Message;

use crate::{
    Target,
    fleet::{Fleet, Member},
};

pub struct Attack {
    pub name: &'static str,
    /// With more than one, each sends the same message again and again.
    sessions: usize,
    /// Makes the message with this number, from 0.
    message: fn(&Fleet, &mut Member, u32) -> ToRelay,
}

pub const ATTACKS: &[Attack] = &[
    Attack {
        name: "none",
        sessions: 0,
        message: |_, _, _| ToRelay::AskReservation,
    },
    Attack {
        name: "refused-openings",
        sessions: 8,
        message: |fleet, her, _| false_opening(fleet, her, 0),
    },
    Attack {
        name: "large-refused-openings",
        sessions: 8,
        message: |fleet, her, _| false_opening(fleet, her, fleet.rosters.store().recipient_count()),
    },
    Attack {
        name: "empty-revocations",
        sessions: 1,
        message: |fleet, her, _| {
            change(
                fleet,
                her,
                Audience::Store,
                Change::Store(StoreChange::Revoke {
                    users: Vec::new(),
                    devices: Vec::new(),
                }),
                Vec::new(),
            )
        },
    },
    Attack {
        name: "openings",
        sessions: 1,
        message: opening,
    },
    Attack {
        name: "circles",
        sessions: 1,
        message: |fleet, her, _| {
            let (stamp, create) = (
                next_stamp(her),
                Intent::Create {
                    name: "x".repeat(limits::NAME_BYTES),
                },
            );
            submit(
                composer(fleet, her)
                    .change(stamp, &create, &mut rand::rng())
                    .unwrap(),
            )
        },
    },
    Attack {
        name: "small-writes",
        sessions: 1,
        message: |fleet, her, _| write(fleet, her, Audience::Store, 1),
    },
    Attack {
        name: "large-writes",
        sessions: 1,
        message: |fleet, her, _| write(fleet, her, Audience::Store, limits::WRITE_BYTES),
    },
    Attack {
        name: "large-circle-writes",
        sessions: 1,
        message: |fleet, her, _| write(fleet, her, her.circle.into(), limits::WRITE_BYTES),
    },
    Attack {
        name: "repeated-write",
        sessions: 8,
        message: |fleet, her, _| write(fleet, her, Audience::Store, 1),
    },
    Attack {
        name: "uploads",
        sessions: 1,
        message: |_, _, number| {
            ToRelay::PutChunk(number.to_le_bytes().repeat(limits::CHUNK_BYTES / 4).into())
        },
    },
    Attack {
        name: "reservations",
        sessions: 8,
        message: |_, _, _| ToRelay::AskReservation,
    },
    Attack {
        name: "audits",
        sessions: 8,
        message: |fleet, _, _| ToRelay::Audit {
            trail: Trail::Roster(Audience::Store),
            after: Position::START,
            through: fleet.rosters.chain(Audience::Store).unwrap().last(),
        },
    },
];

/// An attack that goes on until its relay ends.
#[derive(Default)]
pub struct Running {
    saved: AtomicU64,
    refused: AtomicU64,
}

impl Running {
    /// How many of her requests have been granted, and how many refused.
    pub fn answers(&self) -> (u64, u64) {
        (self.saved.load(Relaxed), self.refused.load(Relaxed))
    }
}

impl Attack {
    /// Each session has a thread, so that her own work does not delay the honest members' clocks.
    pub fn start(&'static self, target: &Target, attacker: &Member) -> Arc<Running> {
        let running = Arc::new(Running::default());
        let repeated = (self.sessions > 1)
            .then(|| encode(&(self.message)(&target.fleet, &mut attacker.clone(), 0)));
        for _ in 0..self.sessions {
            let session = self.run(
                target.clone(),
                attacker.clone(),
                repeated.clone(),
                running.clone(),
            );
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()
                .unwrap();
            std::thread::spawn(move || runtime.block_on(session));
        }
        running
    }

    async fn run(
        &self,
        target: Target,
        mut her: Member,
        repeated: Option<Vec<u8>>,
        running: Arc<Running>,
    ) {
        let (mut sink, mut stream) = target.connect(&her.identity).await.split();
        let flow = parking_lot::Mutex::new(FlowReceiver::default());
        let send = async {
            for number in 0.. {
                // She takes all the data that the relay will send her.
                let owed = flow.lock().acknowledgement(0);
                if let Some(acknowledgement) = owed {
                    let _ = sink.send(Message::binary(encode(&acknowledgement))).await;
                }
                let fresh = || encode(&(self.message)(&target.fleet, &mut her, number));
                if sink
                    .send(Message::binary(repeated.clone().unwrap_or_else(fresh)))
                    .await
                    .is_err()
                {
                    return;
                }
            }
        };
        let count = async {
            while let Some(Ok(message)) = stream.next().await
                && message.is_binary()
            {
                let message = decode(message.as_payload()).unwrap();
                let Some(message) = flow.lock().receive(message).unwrap() else {
                    continue;
                };
                let counter = match message {
                    ToDevice::Saved(_)
                    | ToDevice::ChunkKept { kept: true, .. }
                    | ToDevice::Audit(_) => &running.saved,
                    ToDevice::Refused { .. }
                    | ToDevice::ChunkKept { .. }
                    | ToDevice::Reservation { .. } => &running.refused,
                    _ => continue,
                };
                counter.fetch_add(1, Relaxed);
            }
        };
        tokio::join!(send, count);
    }
}

/// An opening of the store's next epoch that is right in all but its wraps.
fn false_opening(fleet: &Fleet, her: &mut Member, wraps: usize) -> ToRelay {
    let (audience, epoch) = (Audience::Store, Epoch(1));
    let recipients = fleet.rosters.recipients_digest(audience, Rosters::NOW);
    let opening = Opening {
        epoch,
        commitment: Hash::default(),
        back: Vec::new(),
        recipients,
        void: Vec::new(),
    };
    let wrap = Wrap {
        audience,
        epoch,
        recipient: her.identity.id(),
        bytes: Default::default(),
    };
    change(
        fleet,
        her,
        audience,
        Change::Key(KeyChange::Open(opening)),
        vec![wrap; wraps],
    )
}

/// The next epoch of her circle, with as many back links as are allowed.
fn opening(fleet: &Fleet, her: &mut Member, number: u32) -> ToRelay {
    let (audience, epoch) = (her.circle.into(), Epoch(number + 1));
    let link = Sealed {
        nonce: [0; 12],
        bytes: vec![0; 48].into(),
    };
    let back = (0..epoch.0)
        .rev()
        .take(limits::BACK_LINKS)
        .map(|earlier| (Epoch(earlier), link.clone()))
        .collect();
    let recipients = fleet.rosters.recipients_digest(audience, Rosters::NOW);
    let opening = Opening {
        epoch,
        commitment: Hash::default(),
        back,
        recipients,
        void: Vec::new(),
    };
    let wrap = |recipient| Wrap {
        audience,
        epoch,
        recipient,
        bytes: vec![0; Wrap::BYTES].into(),
    };
    let wraps = fleet
        .rosters
        .recipients(audience, Rosters::NOW)
        .into_iter()
        .map(wrap)
        .collect();
    change(
        fleet,
        her,
        audience,
        Change::Key(KeyChange::Open(opening)),
        wraps,
    )
}

fn write(fleet: &Fleet, her: &mut Member, audience: Audience, bytes: usize) -> ToRelay {
    let stamp = next_stamp(her);
    let part = UnsealedPart {
        audience,
        guard: None,
        summary: None,
        other_copies: None,
        seen: Head::default(),
        body: vec![0; bytes],
    };
    submit(
        composer(fleet, her)
            .write(stamp, stamp.number, false, &[part])
            .unwrap(),
    )
}

fn change(
    fleet: &Fleet,
    her: &mut Member,
    audience: Audience,
    change: Change,
    wraps: Vec<Wrap>,
) -> ToRelay {
    let (stamp, roster) = (
        next_stamp(her),
        RosterChange {
            audience,
            seen: Head::default(),
            store_seen: Default::default(),
            first_keys: Vec::new(),
            change,
            returned: None,
        },
    );
    let entry = Entry::sign(
        fleet.rosters.id(),
        &her.identity,
        stamp,
        Body::Roster(roster.into()),
    );
    submit(Submission { entry, wraps })
}

fn next_stamp(her: &mut Member) -> Stamp {
    her.stamp = her.stamp.followed_by(WriteId(rand::random()));
    her.stamp
}

fn composer<'a>(fleet: &'a Fleet, her: &'a Member) -> Composer<'a> {
    Composer {
        identity: &her.identity,
        rosters: &fleet.rosters,
        keyring: &fleet.keyring,
    }
}

fn submit(submission: Submission) -> ToRelay {
    ToRelay::Submit {
        folded: None,
        attempt: 0,
        queued: false,
        submission,
    }
}
