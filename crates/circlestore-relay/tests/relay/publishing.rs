//! Publishing and fetching checkpoints in a [`World`], with random bytes for chunks.

use std::time::Duration;

use bytes::Bytes;
use circlestore_protocol::{message::*, *};
use circlestore_relay::{
    Limits,
    engine::{Chunks, Upload},
};
use futures_util::FutureExt;

use crate::world::*;

pub const RETENTION_MS: u64 = 16_000;

/// Limits under which any checkpoint beats a replay, and every read goes to the engine.
pub fn eager() -> Limits {
    Limits {
        write_cost_bytes: 1 << 20,
        least_saving_bytes: 0,
        retention: Duration::from_millis(RETENTION_MS),
        upload_grace: Duration::from_millis(RETENTION_MS / 2),
        tail_bytes: 0,
        chunk_cache_bytes: 0,
        ..Limits::default()
    }
}

/// A manifest in the log.
#[derive(Debug, Clone, Copy)]
pub struct Published {
    pub position: Position,
    pub through: Position,
    pub chunk: Hash,
    /// What a vouch for it says.
    pub vouch: Vouch,
}

pub fn positions(offer: &Offer) -> Vec<Position> {
    offer
        .load_plan
        .iter()
        .map(|positioned| positioned.position)
        .collect()
}

pub fn random_bytes(length: usize) -> Bytes {
    (0..length).map(|_| rand::random::<u8>()).collect()
}

impl World {
    pub fn writes(&mut self, who: usize, audiences: &[Audience], count: usize) -> Vec<Position> {
        (0..count).map(|_| self.write(who, audiences)).collect()
    }

    pub fn log(
        &mut self,
        who: usize,
        audience: Audience,
        kind: WriteKind,
    ) -> Result<Position, Refusal> {
        self.read(who);
        let submission = self[who].write_as(kind, audience);
        self.submit(who, &submission)
    }

    pub fn put(&mut self, who: usize, bytes: Bytes) -> Option<Chunk> {
        let chunk = Chunk::of(&bytes);
        let answer = self.ask(who, &ToRelay::PutChunk(bytes));
        let ToDevice::ChunkKept { hash, kept } = answer else {
            panic!("{answer:?}")
        };
        assert_eq!(hash, chunk.hash);
        kept.then_some(chunk)
    }

    pub fn get(&mut self, who: usize, audience: Audience, hash: Hash) -> Option<Bytes> {
        let ToDevice::Chunk { bytes, .. } = self.ask(who, &ToRelay::GetChunk { audience, hash })
        else {
            panic!()
        };
        bytes.inspect(|bytes| assert_eq!(Chunk::of(bytes).hash, hash))
    }

    /// Uploads a chunk and logs a pin, and returns the manifest that is then due.
    pub fn prepare(
        &mut self,
        who: usize,
        audience: Audience,
        from: Option<Position>,
        bytes: usize,
    ) -> Manifest {
        let chunk = self.put(who, random_bytes(bytes)).unwrap();
        let through = self.log(who, audience, WriteKind::Pin).unwrap();
        let (length, runs) = (self.lengths[&audience], vec![vec![chunk]]);
        Manifest {
            from,
            through,
            length,
            level: 0,
            reference_history_after: Position::START,
            runs,
        }
    }

    pub fn finish(&mut self, who: usize, audience: Audience, manifest: Manifest) -> Published {
        let (through, chunk) = (manifest.through, manifest.runs[0][0].hash);
        self.read(who);
        let submission = self[who].write_as(WriteKind::Manifest(manifest.into()), audience);
        let position = self.submit(who, &submission).unwrap();
        let entry = self[who].rosters.verify(submission.entry).unwrap().digest();
        Published {
            position,
            through,
            chunk,
            vouch: Vouch {
                manifest: position,
                entry,
            },
        }
    }

    pub fn vouch(
        &mut self,
        who: usize,
        audience: Audience,
        published: Published,
    ) -> Result<Position, Refusal> {
        self.log(who, audience, WriteKind::Vouch(published.vouch.into()))
    }

    /// A full checkpoint by `who`, for which `voucher` has vouched.
    pub fn vouched_full_checkpoint(
        &mut self,
        who: usize,
        voucher: usize,
        audience: Audience,
    ) -> Published {
        let full_checkpoint = self.full_checkpoint(who, audience);
        self.vouch(voucher, audience, full_checkpoint).unwrap();
        full_checkpoint
    }

    pub fn full_checkpoint(&mut self, who: usize, audience: Audience) -> Published {
        let manifest = self.prepare(who, audience, None, 10_000);
        self.finish(who, audience, manifest)
    }

    pub fn delta(&mut self, who: usize, audience: Audience, after: Published) -> Published {
        let manifest = self.prepare(who, audience, Some(after.through), 100);
        self.finish(who, audience, manifest)
    }

    pub fn survey_on(&mut self, who: usize, audience: Audience, terms: OfferTerms) -> Offer {
        self.pass(1000);
        let ToDevice::Offer(offer) = self.ask(who, &ToRelay::Survey { audience, terms }) else {
            panic!()
        };
        *offer
    }

    pub fn survey(&mut self, who: usize, audience: Audience) -> Offer {
        self.survey_on(who, audience, OfferTerms::default())
    }

    /// What a copy of a device is offered if it connects with these terms.
    pub fn offered(&mut self, who: usize, terms: Option<OfferTerms>) -> Option<Offer> {
        let mut device = self[who].clone();
        device.terms = terms;
        let connection = self.greet(&mut device);
        self.relay.disconnect(connection);
        device.inbox.into_iter().find_map(|it| {
            if let ToDevice::Offer(it) = it {
                Some(*it)
            } else {
                None
            }
        })
    }

    pub fn fetch_between(
        &mut self,
        who: usize,
        circle: CircleId,
        after: Position,
        through: Position,
    ) -> ToDevice {
        self.ask(
            who,
            &ToRelay::FetchBetween {
                circle,
                after,
                through,
            },
        )
    }

    /// Lets all that is in the log grow old, and be trimmed if it may.
    pub fn outlive_retention(&mut self) {
        self.pass(RETENTION_MS * 5 / 4);
    }

    pub fn has(&self, position: Position) -> bool {
        self.engine
            .full_records(self[ADA].store())
            .iter()
            .any(|full_record| full_record.record.position() == position)
    }

    pub fn uploads(&self) -> Vec<Upload> {
        self.engine
            .uploads(self[ADA].store(), None)
            .now_or_never()
            .unwrap()
            .unwrap()
    }

    pub fn has_chunk(&self, hash: Hash) -> bool {
        self.uploads()
            .iter()
            .any(|upload| upload.chunk.hash == hash)
    }
}
