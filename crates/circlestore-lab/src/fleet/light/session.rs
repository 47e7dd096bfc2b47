//! A light device's connections. It gives up on a relay, and comes back, by the same times as the
//! real library.

use std::{pin::pin, sync::atomic::Ordering, time::Duration};

use anyhow::{Result, bail};
use circlestore::{Itinerary, Rotation, Syncer};
use circlestore_protocol::{
    OfferTerms,
    codec::decode,
    message::{Directions, ToDevice, ToRelay},
};
use tokio::{
    sync::mpsc::UnboundedReceiver,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

use super::{Light, Waking, blocks::is_block, inbox::Heard};
use crate::{
    fleet::{
        schedule::Order,
        socket::{Socket, hello, unix_ms},
        world::Timed,
    },
    history,
};

/// The fleet gathers over some seconds before the load. Returning all at once is an event of a
/// workload.
const BETWEEN_FIRST_CONNECTIONS: Duration = Duration::from_micros(250);
/// How long a relay may leave entries unanswered.
const UNANSWERED: Duration = Duration::from_secs(10);
/// How long a socket that was dropped in silence stays open, with nobody reading it.
const ABANDONED: Duration = Duration::from_secs(60);
/// A message of this size takes long enough to wait for one of the thread's turns.
const LARGE: usize = 16 << 10;
/// A device that finds this much wrong says no more.
const COMPLAINTS: usize = 4;

type Orders = UnboundedReceiver<Timed>;

/// Why a device stops what it is doing.
enum Break {
    Failed,
    Closed { silently: bool },
    Opened,
    SentAway(Box<Directions>),
    Revoked,
    RunOver,
}

impl Light {
    pub async fn live(mut self, mut orders: Orders) -> history::Device {
        let mut itinerary = Box::new(self.shared.world.dialer.itinerary(self.shared.store));
        let mut failures = 0;
        let mut next = if self.record.is_closed() {
            Break::Closed { silently: false }
        } else {
            Break::Opened
        };
        let devices = self.shared.world.population.devices();
        sleep(BETWEEN_FIRST_CONNECTIONS * rand::random_range(0..devices)).await;
        loop {
            next = match next {
                Break::Opened => {
                    Box::pin(self.connection(&mut itinerary, &mut orders, &mut failures)).await
                }
                Break::SentAway(directions) => {
                    itinerary.follow(*directions, unix_ms());
                    Break::Opened
                }
                Break::Failed if self.is_idle_in_pocket() => {
                    itinerary.move_on(unix_ms());
                    let longest = Syncer::longest_pause_off_screen(failures);
                    failures += 1;
                    let pause = longest.mul_f64(rand::random_range(0.5..1.0))
                        + itinerary.spread_off_screen().mul_f64(rand::random());
                    self.stay_offline(pause, &mut orders).await
                }
                Break::Failed => {
                    itinerary.move_on(unix_ms());
                    failures += 1;
                    let pause = itinerary.longest_pause().mul_f64(rand::random());
                    self.meanwhile(sleep(pause), &mut orders)
                        .await
                        .err()
                        .unwrap_or(Break::Opened)
                }
                Break::Closed { .. } => loop {
                    if let Some(next) = self.obey(orders.recv().await) {
                        break next;
                    }
                },
                Break::Revoked => return self.stay_revoked(orders).await,
                Break::RunOver => return self.into_record(),
            };
        }
    }

    async fn stay_revoked(mut self, mut orders: Orders) -> history::Device {
        self.read_own_entries(self.now());
        self.finish_saved_changes(self.now());
        self.reject_all();
        self.record.became_current(self.now());
        self.gauge.is_loading.store(false, Ordering::Release);
        self.gauge.position.store(u64::MAX, Ordering::Release);
        while let Some((due, order)) = orders.recv().await {
            match order {
                Order::Close { .. } | Order::Pocket | Order::Open => self.finished_an_order(),
                order => drop(self.obey(Some((due, order)))),
            }
        }
        self.into_record()
    }

    fn into_record(self) -> history::Device {
        history::Device {
            reached: self.data.position.0,
            ..self.record
        }
    }

    fn obey(&mut self, order: Option<Timed>) -> Option<Break> {
        let was_closed = self.record.is_closed();
        match order {
            None => return Some(Break::RunOver),
            Some((due, Order::Write(occasion))) => self.write(due, occasion),
            Some((due, Order::Change(change))) => self.change(due, &change),
            Some((due, Order::Close { silently })) => {
                self.record.close(due);
                self.has_connected = false;
                self.finished_an_order();
                return Some(Break::Closed { silently });
            }
            Some((due, Order::Pocket)) => {
                self.record.pocket(due);
                self.finished_an_order();
            }
            Some((due, Order::Open)) => {
                self.record.open(due);
                self.finished_an_order();
                return was_closed.then_some(Break::Opened);
            }
        }
        None
    }

    fn is_idle_in_pocket(&self) -> bool {
        self.record.is_in_pocket() && self.outbox.is_empty()
    }

    /// Waits out a pause, unless it gets something to send or comes on screen.
    async fn stay_offline(&mut self, pause: Duration, orders: &mut Orders) -> Break {
        let until = Instant::now() + pause;
        while self.is_idle_in_pocket()
            && let Ok(order) = timeout_at(until, orders.recv()).await
        {
            if let Some(next) = self.obey(order) {
                return next;
            }
        }
        Break::Opened
    }

    fn may_rest(&self) -> bool {
        self.is_idle_in_pocket()
            && self.welcome.is_some_and(|head| head <= self.data.position)
            && self.waking == Waking::Over
            && self.store_load.is_none()
            && self.loads.is_empty()
    }

    /// Ends the session and keeps the connection, until there is a reason for another session.
    async fn rest(
        &mut self,
        socket: &mut Socket,
        mut patience: Duration,
        orders: &mut Orders,
    ) -> Result<Option<Break>> {
        timeout(
            UNANSWERED,
            socket.send([ToRelay::Rest(self.roster.position)]),
        )
        .await??;
        self.gauge
            .position
            .store(self.data.position.0, Ordering::Release);
        while self.is_idle_in_pocket() {
            let give_up = socket.heard_at() + patience;
            tokio::select! {
                biased;
                order = orders.recv() => if let Some(next) = self.obey(order) { return Ok(Some(next)) },
                bytes = socket.receive_bytes() => match decode(&bytes?)? {
                    ToDevice::Resting { heartbeat_ms } => {
                        let heartbeat = Duration::from_millis(heartbeat_ms.into());
                        patience = Rotation::patience_at_rest(heartbeat);
                    }
                    ToDevice::AccessEnded => break,
                    ToDevice::Directions(it) => return Ok(Some(Break::SentAway(it.into()))),
                    // This was on its way when the session ended.
                    _ => {}
                },
                () = sleep_until(self.catch_up_at) => break,
                () = sleep_until(give_up) => if socket.heard_at() + patience <= Instant::now() {
                    bail!("the relay fell silent during a rest");
                },
            }
        }
        if self.record.is_in_pocket() && !self.outbox.is_empty() {
            self.waking = Waking::Greeting;
        }
        self.catch_up_at =
            Instant::now() + Syncer::CATCH_UP_EVERY.mul_f64(rand::random_range(0.75..1.0));
        Ok(None)
    }

    /// Takes orders until `work` is done, or one of them ends it.
    async fn meanwhile<T>(
        &mut self,
        work: impl Future<Output = T>,
        orders: &mut Orders,
    ) -> Result<T, Break> {
        let mut work = pin!(work);
        loop {
            tokio::select! {
                done = &mut work => return Ok(done),
                order = orders.recv() => self.obey(order).map_or(Ok(()), Err)?,
            }
        }
    }

    async fn connection(
        &mut self,
        itinerary: &mut Itinerary,
        orders: &mut Orders,
        failures: &mut u32,
    ) -> Break {
        let (world, greeting) = (self.shared.world.clone(), itinerary.greeting_patience());
        let link = (world.link(self.record.number), self.gauge.bytes.clone());
        let dial = Box::pin(world.dialer.follow(itinerary, link, greeting));
        let (mut socket, nonce) = match self.meanwhile(dial, orders).await {
            Ok(Ok(dialed)) => dialed,
            Ok(_) => {
                self.record.attempts_failed.push(self.now());
                return Break::Failed;
            }
            Err(next) => return next,
        };
        self.record.connections += 1;
        let mut is_again = false;
        let next = loop {
            let terms = Some(OfferTerms {
                length: self.length,
                ..OfferTerms::default()
            });
            let mut greeting_message = hello(
                self.shared.store,
                &self.identity,
                nonce.clone(),
                self.roster,
                self.data,
                terms,
            );
            if let ToRelay::Hello(hello) = &mut greeting_message {
                hello.woke_to_send = self.waking == Waking::Greeting;
            }
            self.known_at_hello = self.shared.latest();
            self.outgoing = vec![greeting_message];
            let next = self.converse(&mut socket, is_again, greeting, orders).await;
            if self.end_session() {
                *failures = 0;
                itinerary.note_success(unix_ms());
            }
            match next {
                Ok(Some(next)) => break next,
                Ok(None) => is_again = true,
                Err(error) => {
                    self.record
                        .connections_lost
                        .push((self.now(), error.to_string()));
                    break Break::Failed;
                }
            }
        };
        self.waking = Waking::Over;
        if let Break::Closed { silently: true } = next {
            tokio::spawn(async move {
                sleep(ABANDONED).await;
                drop(socket);
            });
        }
        next
    }

    /// Returns whether it had come as far as its welcome said.
    fn end_session(&mut self) -> bool {
        self.outbox.restart();
        self.private.clear();
        if self.waking == Waking::Asked {
            self.waking = Waking::Over;
        }
        self.store_load = None;
        self.ahead = None;
        self.loads.values_mut().for_each(|load| load.asked = false);
        self.welcome
            .take()
            .is_some_and(|head| head <= self.data.position)
    }

    /// One session, which a load of the store or a rest ends with no break. The next then `awaits_again`, and
    /// passes over all before that.
    async fn converse(
        &mut self,
        socket: &mut Socket,
        mut awaits_again: bool,
        mut patience: Duration,
        orders: &mut Orders,
    ) -> Result<Option<Break>> {
        let clock = self.shared.world.clock;
        let (mut heard_at, mut now) = (Instant::now(), Instant::now());
        let mut answered = (heard_at, self.outbox.progress());
        // The timer is moved only when it must fire sooner, or has fired: most messages leave it
        // alone.
        let mut timer = pin!(sleep(patience));
        let (mut heartbeat, mut is_loaded) = (None, false);
        loop {
            self.flush(clock.at(now.into()));
            if self.waking == Waking::Greeting && self.welcome.is_some() {
                self.outgoing.push(ToRelay::Ping(1));
                self.waking = Waking::Asked;
            }
            self.send_outgoing(socket).await?;
            if self.may_rest() {
                return Box::pin(self.rest(socket, patience, orders)).await;
            }
            if !self.outbox.is_in_flight()
                || answered.1 != self.outbox.progress()
                || !self.record.is_live()
            {
                answered = (now, self.outbox.progress());
            }
            let pause = self
                .outbox
                .paused_until
                .map(|until| until.saturating_sub(clock.at(now.into())));
            let give_up =
                move |heard_at: Instant| (heard_at + patience).min(answered.0 + UNANSWERED);
            let latest = give_up(heard_at);
            let wake = pause.map_or(latest, |pause| {
                latest.min(now + Duration::from_micros(pause))
            });
            if wake < timer.deadline() || timer.is_elapsed() {
                timer.set(sleep_until(wake));
            }
            tokio::select! {
                biased;
                order = orders.recv() => if let Some(next) = self.obey(order) { return Ok(Some(next)) },
                bytes = socket.receive_bytes() => {
                    let bytes = bytes?;
                    if bytes.len() > LARGE
                        && let Some(next) = Box::pin(self.await_turn(socket, orders)).await?
                    {
                        return Ok(Some(next));
                    }
                    heard_at = Instant::now();
                    if awaits_again {
                        match decode(&bytes) {
                            Ok(ToDevice::Directions(it)) => return Ok(Some(Break::SentAway(it.into()))),
                            message => awaits_again = message.ok() != Some(ToDevice::Again),
                        }
                        continue;
                    }
                    match self.hear(&bytes, clock.at(heard_at.into())) {
                        Ok(Heard::More) => {}
                        Ok(Heard::Welcome { heartbeat_ms }) => {
                            heartbeat = Some(Duration::from_millis(heartbeat_ms.into()));
                        }
                        Ok(Heard::Again) => return Ok(None),
                        Ok(Heard::SentAway(directions)) => return Ok(Some(Break::SentAway(directions))),
                        Ok(Heard::Bye) => bail!("the relay sent the device away"),
                        Ok(Heard::Revoked) => return Ok(Some(Break::Revoked)),
                        Err(error) => return Err(self.complain(error)),
                    }
                    // The library looks at the kind of message, and this at its size.
                    is_loaded = bytes.len() > LARGE || (is_loaded && !is_block(&bytes));
                    if let Some(heartbeat) = heartbeat {
                        patience = Rotation::patience_in_session(heartbeat, is_loaded);
                    }
                }
                () = &mut timer => {
                    heard_at = heard_at.max(socket.heard_at());
                    if heard_at + patience <= Instant::now() {
                        match self.welcome {
                            Some(_) => bail!("the relay fell silent"),
                            None => bail!("the relay fell silent during a greeting"),
                        }
                    } else if give_up(heard_at) <= Instant::now() {
                        bail!("the relay left an entry unanswered");
                    }
                }
            }
            now = Instant::now();
        }
    }

    async fn send_outgoing(&mut self, socket: &mut Socket) -> Result<()> {
        if !self.outgoing.is_empty() {
            timeout(UNANSWERED, socket.send(std::mem::take(&mut self.outgoing))).await??;
        }
        Ok(())
    }

    /// Waits for one of the thread's turns. A phone has no such wait, so what its app writes meanwhile is sent at once.
    async fn await_turn(
        &mut self,
        socket: &mut Socket,
        orders: &mut Orders,
    ) -> Result<Option<Break>> {
        let reservations = self.reservations.clone();
        let mut turn = pin!(async {
            let _turn = reservations.acquire().await;
            tokio::task::yield_now().await;
        });
        loop {
            tokio::select! {
                () = &mut turn => return Ok(None),
                order = orders.recv() => if let Some(next) = self.obey(order) { return Ok(Some(next)) },
            }
            self.flush(self.now());
            self.send_outgoing(socket).await?;
        }
    }

    fn complain(&mut self, error: anyhow::Error) -> anyhow::Error {
        if self.record.complaints.len() < COMPLAINTS {
            self.record
                .complaints
                .push(format!("{error:#}").chars().take(200).collect());
        }
        error
    }
}
