//! What a connection knows of its publications: which are due, how far the current one has come, and what was sent.
//!
//! None of it is on disk. A publication that is cut short is simply made again, by this device or another.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, AudienceKey, Chunk, Hash, Manifest, Position, Purpose, codec::encode, message::ToRelay,
};
use circlestore_rows::Export;

use super::shelf::{Contents, Due};
use crate::entropy::Random;

#[derive(Default)]
pub(in crate::sync) struct Publisher {
    /// The audiences that have changed since they were last looked at.
    pub(super) changed: BTreeSet<Audience>,
    /// Those with a checkpoint due, and when this device will start it if no other has.
    pub(super) start_at: BTreeMap<Audience, u64>,
    pub(super) resting: BTreeSet<Audience>,
    pub(super) publication: Option<Publication>,
    pub(super) disputes: BTreeMap<(Audience, Position), Sending>,
}

pub(super) struct Publication {
    pub(super) audience: Audience,
    pub(super) due: Due,
    pub(super) key: AudienceKey,
    pub(super) stage: Stage,
    pub(super) runs: Vec<Vec<Chunk>>,
    pub(super) uploading: BTreeSet<Hash>,
    pub(super) ledger_after: Position,
}

pub(super) enum Stage {
    AskingHorizon,
    Starting,
    Exporting(Export),
    Pinning(Export, Sending),
    Closed(Box<(Manifest, Contents)>, Sending),
}

/// An entry that is in no outbox. It is sent again when the pipeline has started again.
#[derive(Default)]
pub(super) struct Sending {
    pub(super) attempt: Option<u32>,
    pub(super) tries: u32,
}

impl Sending {
    pub(super) fn is_due(&self, attempt: u32) -> bool {
        self.attempt != Some(attempt)
    }
}

impl Publisher {
    pub fn consider(&mut self, audiences: impl IntoIterator<Item = Audience>) {
        self.changed.extend(audiences);
    }

    pub fn is_busy(&self) -> bool {
        self.publication.is_some() || !self.changed.is_empty()
    }

    pub fn yield_to_another(&mut self, audience: Audience) {
        if self.start_at.contains_key(&audience) {
            self.resting.insert(audience);
        }
    }

    /// A member who disputes everything must not keep the others exporting.
    pub fn calm_down(&mut self, audience: Audience) {
        self.abandon(audience);
        self.resting.insert(audience);
    }

    pub fn abandon(&mut self, audience: Audience) {
        self.publication.take_if(|publication| publication.audience == audience);
    }

    /// A migration has come in the middle of the export.
    pub(super) fn start_again(&mut self, audience: Audience) {
        self.abandon(audience);
        self.consider([audience]);
    }

    pub fn published(&mut self, audience: Audience) {
        self.publication.take_if(|it| it.audience == audience && matches!(it.stage, Stage::Closed(..)));
        self.consider([audience]);
    }

    pub fn horizon(&mut self, horizon: Position) {
        if let Some(it) = self.publication.as_mut().filter(|it| matches!(it.stage, Stage::AskingHorizon)) {
            (it.ledger_after, it.stage) = (horizon, Stage::Starting);
        }
    }

    pub fn chunk_kept(&mut self, hash: Hash, kept: bool) {
        if let Some(it) = &mut self.publication
            && it.uploading.remove(&hash)
            && !kept
        {
            let audience = it.audience;
            self.calm_down(audience);
        }
    }
}

impl Publication {
    pub(super) fn upload(&mut self, plain: &[u8], random: &mut Random<'_>) -> ToRelay {
        let sealed = encode(&self.key.seal(Purpose::Chunk, plain, random));
        let chunk = Chunk::of(&sealed);
        self.uploading.insert(chunk.hash);
        self.runs.last_mut().into_iter().for_each(|run| run.push(chunk));
        ToRelay::PutChunk(sealed.into())
    }
}
