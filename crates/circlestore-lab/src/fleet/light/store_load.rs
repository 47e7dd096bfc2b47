//! A light device that is far behind asks of a relay what a real one does: the offered checkpoints'
//! chunks, and its circles' share of the gap. It checks the manifests, the vouch and the chunks'
//! hashes, imports nothing, and says hello again.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use circlestore_protocol::{
    Audience, Chunk, CircleId, Hash, Offer, Position,
    message::{CircleHistory, CloseReason, Mark, ToDevice, ToRelay},
};

use super::{Light, inbox::Heard};
use crate::history::Micros;

pub struct StoreLoad {
    to: Mark,
    /// The length of the store's chain of writes there.
    length: u64,
    /// What has been asked for and has not all come.
    chunks: BTreeSet<Hash>,
    circles: BTreeSet<CircleId>,
}

impl StoreLoad {
    pub fn awaits(&self, circle: CircleId) -> bool {
        self.circles.contains(&circle)
    }
}

impl Light {
    pub fn take_offer(
        &mut self,
        Offer {
            load_plan,
            vouch,
            through: to,
            ..
        }: Offer,
    ) -> Result<()> {
        ensure!(
            !load_plan.is_empty() && to.position > self.data.position,
            "the relay offers no way on"
        );
        let mut store_load = StoreLoad {
            to,
            length: 0,
            chunks: BTreeSet::new(),
            circles: BTreeSet::new(),
        };
        for positioned in load_plan {
            let manifest = positioned
                .entry
                .write()
                .and_then(|write| write.manifest())
                .context("no manifest")?;
            store_load.length = manifest.length;
            store_load
                .chunks
                .extend(manifest.chunks().map(|chunk| chunk.hash));
            self.shared.open(positioned, &self.keyring)?;
        }
        if let Some(vouch) = vouch {
            self.shared.open(vouch, &self.keyring)?;
        }
        let rosters = self.shared.rosters.borrow();
        let has_stayed = |circle: &CircleId| {
            let period = rosters.access(self.identity.id(), (*circle).into(), to.position);
            period.is_some_and(|period| period.from <= self.data.position && period.until.is_none())
        };
        store_load.circles.extend(
            rosters
                .circles_of(self.user, to.position)
                .filter(has_stayed),
        );

        let (after, through) = (self.data.position, to.position);
        self.outgoing.extend(
            store_load
                .circles
                .iter()
                .map(|&circle| ToRelay::FetchBetween {
                    circle,
                    after,
                    through,
                }),
        );
        self.outgoing
            .extend(store_load.chunks.iter().map(|&hash| ToRelay::GetChunk {
                audience: Audience::Store,
                hash,
            }));
        self.store_load = Some(store_load);
        Ok(())
    }

    /// Deals with a message if it means something else during a load of the store, and otherwise hands it back.
    pub fn hear_in_store_load(
        &mut self,
        message: ToDevice,
        now: Micros,
    ) -> Result<Result<Heard, ToDevice>> {
        let Some(store_load) = &mut self.store_load else {
            return Ok(Err(message));
        };
        match message {
            // A device that is revoked meanwhile replays instead, on its next connection.
            ToDevice::Chunk { bytes: None, .. } | ToDevice::Bye(CloseReason::Revoked) => {
                return Ok(Ok(Heard::Bye));
            }
            ToDevice::Chunk {
                hash,
                bytes: Some(bytes),
            } => {
                let is_right = Chunk::of(&bytes).hash == hash;
                ensure!(
                    is_right && store_load.chunks.remove(&hash),
                    "chunk {hash} is not one that was asked for"
                );
            }
            ToDevice::History(CircleHistory {
                circle,
                after,
                through,
                entries,
                is_continued,
            }) => {
                let end = store_load.to.position;
                if is_continued {
                    // The relay sends the next page unasked.
                } else if after < through && through < end {
                    self.outgoing.push(ToRelay::FetchBetween {
                        circle,
                        after: through,
                        through: end,
                    });
                } else if !store_load.circles.remove(&circle) {
                    bail!("a history came unasked");
                }
                self.replay(entries, now)?;
            }
            ToDevice::Block(block) => self.move_roster(block.through),
            ToDevice::Private(_) => {}
            other => return Ok(Err(other)),
        }
        let is_done = |store_load: &mut StoreLoad| {
            store_load.chunks.is_empty() && store_load.circles.is_empty()
        };
        let Some(StoreLoad { to, length, .. }) = self.store_load.take_if(is_done) else {
            return Ok(Ok(Heard::More));
        };
        let Position(from) = self.data.position;
        self.record.loaded(from, to.position.0, now);
        (self.data, self.length) = (to, length);
        Ok(Ok(Heard::Again))
    }
}
