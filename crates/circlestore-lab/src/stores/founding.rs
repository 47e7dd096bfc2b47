//! Founding one store and enrolling its devices, by the requests that real devices make.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use circlestore_protocol::{
    Change, Composer, Identity, Intent, Keyring, Position, Rosters, Stamp, Start, StoreFormat,
    Submission, WriteId,
    message::{Mark, ToDevice, ToRelay},
};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::ledger::Ledger;
use crate::fleet::socket::{Dialer, Socket, hello};

const TRIES: usize = 30;
const ANSWER_WITHIN: Duration = Duration::from_secs(20);
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// What the devices of one store share.
pub struct Store {
    pub rosters: Rosters,
    keyring: Keyring,
    /// Where its log ended once every device had joined.
    pub enrolled: Mark,
    pub ledger: Mutex<Ledger>,
}

/// A device's keys, and the stamp of its last entry.
#[derive(Clone)]
pub struct Member {
    pub identity: Identity,
    pub stamp: Stamp,
}

impl Member {
    fn new() -> Self {
        Self {
            identity: Identity::generate(&mut rand::rng()),
            stamp: Stamp::default(),
        }
    }

    pub fn next_stamp(&mut self) -> Stamp {
        self.stamp = self.stamp.followed_by(WriteId(rand::random()));
        self.stamp
    }
}

impl Store {
    /// Each device has a user of its own. The first is the founder's.
    pub async fn found(dialer: &Dialer, devices: usize) -> Result<(Self, Vec<Member>)> {
        let mut founder = Member::new();
        let mut store = Self {
            rosters: Rosters::new(founder.identity.keys().store()),
            keyring: Keyring::default(),
            enrolled: Mark::default(),
            ledger: Mutex::default(),
        };
        let found = Intent::Found {
            name: "founder".into(),
            schema: String::new(),
            start: Start::new(StoreFormat::NEWEST, false),
        };
        let found = store.compose(&mut founder, &found)?;
        let position = store.enrol(dialer, &found).await?;
        store.apply(&founder, &found, position)?;
        for wrap in &found.wraps {
            (store.keyring).accept(&founder.identity, &store.rosters, wrap);
        }

        let (mut members, mut session) = (Vec::new(), None);
        for number in 1..devices {
            let (code, mut member) = (Member::new().identity, Member::new());
            let invite = Intent::Invite {
                keys: code.keys(),
                expires: u64::MAX,
                name: format!("user {number}"),
                admin: false,
            };
            let invite = store.compose(&mut founder, &invite)?;
            let submit = async || store.submit(dialer, &founder, &mut session, &invite).await;
            let position = persist(submit).await?;
            store.apply(&founder, &invite, position)?;

            let proof = Change::join_proof(store.rosters.id(), &member.identity.keys());
            let join = Intent::Join {
                invite: code.id(),
                proof: code.sign(proof),
            };
            let join = store.compose(&mut member, &join)?;
            let position = store.enrol(dialer, &join).await?;
            store.apply(&member, &join, position)?;
            members.push(member);
        }
        store.enrolled = persist(async || store.greet(dialer, &founder).await)
            .await?
            .1;
        members.insert(0, founder);
        Ok((store, members))
    }

    pub fn composer<'a>(&'a self, identity: &'a Identity) -> Composer<'a> {
        Composer {
            identity,
            rosters: &self.rosters,
            keyring: &self.keyring,
        }
    }

    fn compose(&self, author: &mut Member, intent: &Intent) -> Result<Submission> {
        let stamp = author.next_stamp();
        let composer = self.composer(&author.identity);
        Ok(composer.change(stamp, intent, &mut rand::rng())?)
    }

    fn apply(&mut self, author: &Member, saved: &Submission, position: Position) -> Result<()> {
        let entry = (saved.entry.clone()).trust(self.rosters.id(), author.identity.keys());
        self.rosters.apply(&entry, position)?;
        Ok(())
    }

    async fn enrol(&self, dialer: &Dialer, submission: &Submission) -> Result<Position> {
        persist(async || {
            let (mut socket, _) = dialer.dial(any_relay(dialer), None).await?;
            let request = ToRelay::Enrol {
                store: self.rosters.id(),
                token: None,
                submission: submission.clone(),
            };
            save(&mut socket, request).await
        })
        .await
    }

    /// Uses the session if there is one, and leaves one if it succeeds.
    async fn submit(
        &self,
        dialer: &Dialer,
        author: &Member,
        session: &mut Option<Socket>,
        submission: &Submission,
    ) -> Result<Position> {
        let mut socket = match session.take() {
            Some(socket) => socket,
            None => self.greet(dialer, author).await?.0,
        };
        let position = save(&mut socket, submit(0, submission)).await?;
        *session = Some(socket);
        Ok(position)
    }

    /// Starts a session, and returns where the log ends.
    async fn greet(&self, dialer: &Dialer, member: &Member) -> Result<(Socket, Mark)> {
        let (mut socket, challenge) = dialer.dial(any_relay(dialer), None).await?;
        let (store, start) = (self.rosters.id(), Mark::default());
        let hello = hello(store, &member.identity, challenge, start, start, None);
        socket.send([hello]).await?;
        loop {
            if let ToDevice::Welcome { head, .. } = socket.receive().await? {
                return Ok((socket, head));
            }
        }
    }
}

fn any_relay(dialer: &Dialer) -> usize {
    rand::random_range(0..dialer.relays())
}

pub fn submit(attempt: u32, submission: &Submission) -> ToRelay {
    ToRelay::Submit {
        attempt,
        queued: false,
        folded: None,
        submission: submission.clone(),
    }
}

async fn save(socket: &mut Socket, request: ToRelay) -> Result<Position> {
    socket.send([request]).await?;
    loop {
        match socket.receive().await? {
            ToDevice::Saved(receipt) => return Ok(receipt.position),
            ToDevice::Refused { refusal, .. } => bail!("the relay refused it: {refusal:?}"),
            _ => {}
        }
    }
}

async fn persist<T>(mut step: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    for _ in 1..TRIES {
        if let Ok(Ok(done)) = timeout(ANSWER_WITHIN, step()).await {
            return Ok(done);
        }
        sleep(RETRY_AFTER).await;
    }
    let last = timeout(ANSWER_WITHIN, step()).await;
    last.context("the relays are silent")?
}
