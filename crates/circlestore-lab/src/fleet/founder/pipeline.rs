//! Getting entries saved quickly, with no interest in anything else that a relay sends.

use std::{cell::Cell, time::Duration};

use circlestore::Itinerary;

use anyhow::{Context, Result, bail};
use circlestore_protocol::{
    Identity, Position, StoreId, Submission,
    limits::IN_FLIGHT_ENTRIES,
    message::{Mark, ToDevice, ToRelay},
};
use tokio::time::{sleep, timeout};

use crate::fleet::socket::{Challenge, Dialer, Socket, hello, unix_ms};

const WINDOW: usize = IN_FLIGHT_ENTRIES / 2;
const TRIES: usize = 40;
const PAUSE: Duration = Duration::from_millis(250);
/// How long a relay may be silent. Nothing here is timed, and the machine may be very busy.
const SILENCE: Duration = Duration::from_secs(20);
/// A relay whose machine is gone never answers, and each of thousands of stores would wait for it.
const FIRST_DIAL: Duration = Duration::from_secs(2);

pub struct Pipeline<'a> {
    dialer: &'a Dialer,
    store: StoreId,
    /// The latest place in the log that it has heard of. A session that starts there is sent the
    /// least.
    latest: Cell<Mark>,
    /// Whether a relay has said that the store is stopped, or that its log lacks what was read.
    was_parted: Cell<bool>,
    /// That of the last connection which worked, so that the next goes straight to the store's home.
    itinerary: Cell<Option<Itinerary>>,
}

impl<'a> Pipeline<'a> {
    pub fn new(dialer: &'a Dialer, store: StoreId) -> Self {
        Self {
            dialer,
            store,
            latest: Cell::default(),
            was_parted: Cell::default(),
            itinerary: Cell::default(),
        }
    }

    /// Saves a `Found` or a `Join`.
    pub async fn enrol(&self, token: Option<String>, submission: &Submission) -> Result<Position> {
        self.persist(async |mut socket, _| {
            let (store, token, submission) = (self.store, token.clone(), submission.clone());
            socket
                .send([ToRelay::Enrol {
                    store,
                    token,
                    submission,
                }])
                .await?;
            match self.receive(&mut socket).await? {
                ToDevice::Saved(receipt) => Ok(receipt.position),
                other => bail!("the relay answered {other:?}"),
            }
        })
        .await
    }

    /// Saves one device's entries, and returns their positions.
    pub async fn submit(
        &self,
        identity: &Identity,
        submissions: &[Submission],
    ) -> Result<Vec<Position>> {
        let mut positions = Vec::new();
        self.persist(async |mut socket, nonce| {
            socket
                .send([hello(
                    self.store,
                    identity,
                    nonce,
                    self.latest.get(),
                    self.latest.get(),
                    None,
                )])
                .await?;
            let mut sent = positions.len();
            while positions
                .last()
                .is_none_or(|last| positions.len() < submissions.len() || self.is_before(*last))
            {
                match self.receive(&mut socket).await? {
                    ToDevice::Saved(receipt) => positions.push(receipt.position),
                    ToDevice::Refused { refusal, .. } => {
                        bail!("the relay refused an entry: {refusal:?}")
                    }
                    _ => {}
                }
                let next = &submissions[sent..submissions.len().min(positions.len() + WINDOW)];
                socket
                    .send(next.iter().map(|it| ToRelay::Submit {
                        folded: None,
                        attempt: 0,
                        queued: false,
                        submission: it.clone(),
                    }))
                    .await?;
                sent += next.len();
            }
            Ok(())
        })
        .await?;
        Ok(positions)
    }

    pub async fn head(&self, identity: &Identity) -> Result<Mark> {
        self.persist(async |mut socket, nonce| {
            let hello = self.hello_to_read(identity, nonce, self.latest.get());
            socket.send([hello]).await?;
            loop {
                if let ToDevice::Welcome { head, .. } = self.receive(&mut socket).await? {
                    return Ok(head);
                }
            }
        })
        .await
    }

    /// Asks for at least the log after `from`. A stopped store is read only by an admin's device
    /// that starts from the beginning, as one does that joins to resume it.
    pub fn hello_to_read(&self, identity: &Identity, nonce: Challenge, from: Mark) -> ToRelay {
        let from = match self.was_parted() {
            true => Mark::default(),
            false => from,
        };
        hello(self.store, identity, nonce, from, from, None)
    }

    pub fn was_parted(&self) -> bool {
        self.was_parted.get()
    }

    /// Tries `work` on one connection after another, until it succeeds.
    pub async fn persist<T>(
        &self,
        mut work: impl AsyncFnMut(Socket, Challenge) -> Result<T>,
    ) -> Result<T> {
        let mut itinerary =
            (self.itinerary.take()).unwrap_or_else(|| self.dialer.itinerary(self.store));
        let mut tries = 0;
        loop {
            let patience = SILENCE.min(FIRST_DIAL * (tries as u32 + 1));
            let dialed = self
                .dialer
                .follow(&mut itinerary, Default::default(), patience);
            let result = match dialed.await {
                Ok((socket, nonce)) => work(socket, nonce).await,
                Err(error) => Err(error),
            };
            tries += 1;
            if result.is_ok() || tries == TRIES {
                itinerary.note_success(unix_ms());
                self.itinerary.set(Some(itinerary));
                return result;
            }
            itinerary.move_on(unix_ms());
            sleep(PAUSE).await;
        }
    }

    pub async fn receive(&self, socket: &mut Socket) -> Result<ToDevice> {
        let message = timeout(SILENCE, socket.receive())
            .await
            .context("the relay is silent")??;
        match &message {
            ToDevice::Welcome { head, .. } => self.heard_of(*head),
            ToDevice::Block(block) => self.heard_of(block.through),
            ToDevice::Directions(_) => bail!("the relay has sent the device away"),
            ToDevice::Parted => {
                self.was_parted.set(true);
                bail!("the store is stopped, or its log has lost its end");
            }
            _ => {}
        }
        Ok(message)
    }

    fn is_before(&self, position: Position) -> bool {
        self.latest.get().position < position
    }

    pub fn heard_of(&self, mark: Mark) {
        if self.is_before(mark.position) {
            self.latest.set(mark);
        }
    }
}
