//! The relays, and the engine that they share. Each append takes a while to become durable.

use std::{collections::BTreeSet, time::Duration};

use circlestore_protocol::{Hash, StoreId, message::ToDevice};
use circlestore_relay::{
    Limits,
    testing::{Memory, Stepped},
};
use fastrand::Rng;

use super::entropy::DAWN_UNIX_MS;

pub struct Relays {
    pub engine: Memory,
    pub running: Vec<Stepped>,
    pub limits: Limits,
    /// When the oldest append that is waiting ends.
    pub commit_at: Option<u64>,
    /// Whether that append fails.
    pub drops_next_append: bool,
    pub cut_off_until: Option<u64>,
    /// The chunks that are damaged in the engine.
    pub rotten: BTreeSet<Hash>,
    /// How many chunks are sent whole before one is altered.
    pub garbles_after: Option<u8>,
}

impl Relays {
    pub fn new(engine: Memory, count: usize, limits: &Limits, rng: &mut Rng, now: u64) -> Self {
        engine.hold_appends(true);
        let (running, commit_at, drops_next_append, cut_off_until, rotten, garbles_after) =
            Default::default();
        let mut relays = Self {
            engine,
            running,
            limits: limits.clone(),
            commit_at,
            drops_next_append,
            cut_off_until,
            rotten,
            garbles_after,
        };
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

    pub fn chunks(&self, store: StoreId) -> BTreeSet<Hash> {
        let mut chunks = BTreeSet::new();
        self.engine.damage_chunks(store, |upload, bytes| {
            chunks.insert(upload.chunk.hash);
            Some(bytes.clone())
        });
        chunks
    }

    pub fn garble(&mut self, message: &mut ToDevice) {
        if let (
            ToDevice::Chunk {
                bytes: Some(bytes), ..
            },
            Some(count),
        ) = (message, self.garbles_after)
        {
            self.garbles_after = count.checked_sub(1);
            *bytes = bytes.slice(usize::from(count == 0)..);
        }
    }

    /// Two relays go in step, or one would see in the engine what the other has yet to do.
    pub fn advance(&mut self, ms: u64) {
        let (steps, ms) = if self.running.len() > 1 {
            (ms, 1)
        } else {
            (1, ms)
        };
        for _ in 0..steps {
            self.running
                .iter_mut()
                .for_each(|relay| relay.advance(Duration::from_millis(ms)));
        }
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
