//! The relays, and the engine that they share. Each append takes a while to become durable.

use std::time::Duration;

use circlestore_relay::{Limits, Stepped, engine::Memory};
use fastrand::Rng;

use super::entropy::DAWN_UNIX_MS;

pub struct Relays {
    pub engine: Memory,
    pub running: Vec<Stepped>,
    limits: Limits,
    /// When the oldest append that is waiting ends.
    pub commit_at: Option<u64>,
    /// Whether that append fails.
    pub drops_next_append: bool,
    pub cut_off_until: Option<u64>,
}

impl Relays {
    pub fn new(engine: Memory, count: usize, limits: &Limits, rng: &mut Rng, now: u64) -> Self {
        engine.hold_appends(true);
        let (running, commit_at, drops_next_append, cut_off_until) = Default::default();
        let mut relays =
            Self { engine, running, limits: limits.clone(), commit_at, drops_next_append, cut_off_until };
        relays.running = (0..count).map(|_| relays.start(rng, now)).collect();
        relays
    }

    /// An append that the old relay began may still become durable.
    pub fn restart(&mut self, relay: usize, rng: &mut Rng, now: u64) {
        self.running[relay] = self.start(rng, now);
    }

    fn start(&self, rng: &mut Rng, now: u64) -> Stepped {
        let mut relay = Stepped::new(self.engine.clone(), self.limits.clone(), rng.u64(..));
        relay.set_unix_ms(DAWN_UNIX_MS + now);
        relay
    }

    pub fn advance(&mut self, ms: u64) {
        self.running.iter_mut().for_each(|relay| relay.advance(Duration::from_millis(ms)));
    }

    /// Ends the append that is due, and lets the next one take up to `longest` milliseconds.
    pub fn serve_engine(&mut self, rng: &mut Rng, now: u64, longest: u64) {
        if self.cut_off_until.take_if(|until| *until <= now).is_some() {
            self.engine.set_unreachable(false);
        }
        if self.commit_at.take_if(|at| *at <= now).is_some() {
            if std::mem::take(&mut self.drops_next_append) {
                self.engine.discard()
            } else {
                self.engine.commit()
            }
        }
        self.running.iter_mut().for_each(Stepped::run);
        if self.commit_at.is_none() && self.engine.has_held_append() {
            self.commit_at = Some(now + rng.u64(1..=longest));
        }
    }
}
