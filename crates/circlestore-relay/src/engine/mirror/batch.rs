//! Batches, the edits in them, and the chain that they form. Mirrors hold these types' encodings, so
//! variants may only be added at the end.

use bytes::Bytes;
use circlestore_protocol::{
    Chunk, DeviceId, StoreId,
    codec::{decode, encode},
    message::EntryReceipt,
};
use serde::{Deserialize, Serialize};

use super::layout::{self, BATCHES, ObjectHash};
use crate::{
    engine::{
        Batch, EngineError, FiledReceipt, Restrictions, Upload,
        embedded::{DatabaseEdit, MirrorRow},
    },
    record::{Tip, encoded_len},
};

/// One call that changes an engine.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) enum Edit {
    Log(DatabaseEdit),
    /// An append that was in the folder, and acknowledged, before the mirror had it.
    Lagging(Batch),
    PutChunk(Upload, Bytes),
    HoldChunks(DeviceId, Vec<Chunk>, u64),
    DropChunks(Vec<Upload>),
    RaiseTrimPoints(u64, Bytes, Option<Bytes>),
    /// Only a mirror from before format 8 has this.
    KeepReceipts(Vec<(DeviceId, EntryReceipt)>),
    /// Those of every store, so it is filed under none.
    NoteRestrictions(Restrictions),
    FileReceipts(Vec<(DeviceId, FiledReceipt)>),
}

impl Edit {
    /// The edit as the log takes it, unless it is one of the chunk store.
    pub fn of_the_log(&self) -> Option<DatabaseEdit> {
        match self {
            Self::Log(edit) => Some(edit.clone()),
            Self::Lagging(records) => Some(DatabaseEdit::Append(records.clone())),
            _ => None,
        }
    }

    /// Where it makes its log end, if it adds records.
    pub fn new_tip(&self) -> Option<Tip> {
        match self {
            Self::Log(DatabaseEdit::Append(records) | DatabaseEdit::Import(records))
            | Self::Lagging(records) => records.last().map(|last| last.record.tip()),
            _ => None,
        }
    }

    /// Whether it adds records that can follow a log which ends at `tip`.
    pub fn follows(&self, tip: Tip) -> bool {
        self.of_the_log().is_some_and(|edit| edit.may_follow(tip))
    }

    /// The bytes of chunks that it deletes. Only a new full copy frees them in the mirror.
    pub fn freed_bytes(&self) -> u64 {
        match self {
            Self::DropChunks(uploads) => uploads.iter().map(|it| u64::from(it.chunk.bytes)).sum(),
            _ => 0,
        }
    }

    pub fn bytes(&self) -> usize {
        encoded_len(self)
    }
}

/// One object of the chain.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct MirrorBatch {
    pub number: u64,
    pub tenure: u64,
    /// Its relay knew every batch up to this one to be stored. So a reader can tell a batch that is
    /// lost from one that was never stored.
    pub confirmed: u64,
    pub content: Content,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Content {
    /// Begins a tenure. It does not name the batch before, since it may be stored ahead of that.
    Claim { mirror: u64, nonce: u64 },
    Edits {
        previous: ObjectHash,
        edits: Vec<(StoreId, Edit)>,
        promise: Promise,
    },
}

/// What holds for as long as a batch is the mirror's last, claims aside.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Promise {
    /// Writes that the mirror lacks may have been acknowledged.
    MayLag,
    /// The mirror has all that was acknowledged.
    Whole,
    /// It has, and no relay is serving.
    Released,
}

impl MirrorBatch {
    pub fn name(&self) -> String {
        layout::name(BATCHES, &[self.number, self.tenure])
    }

    pub fn into_edits(self) -> Vec<(StoreId, Edit)> {
        match self.content {
            Content::Claim { .. } => Vec::new(),
            Content::Edits { edits, .. } => edits,
        }
    }
}

/// The end of a chain of batches.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Link {
    /// The mirror's id.
    pub mirror: u64,
    pub number: u64,
    /// The tenure of the batch that comes next.
    pub tenure: u64,
    pub hash: ObjectHash,
    pub promise: Promise,
}

impl Link {
    /// The chain of a new mirror.
    pub fn first() -> Self {
        Self {
            mirror: rand::random(),
            number: 0,
            tenure: 0,
            hash: ObjectHash::default(),
            promise: Promise::Released,
        }
    }

    /// The id as operators see it.
    pub fn id(&self) -> String {
        format!("{:016x}", self.mirror)
    }

    pub fn next_name(&self) -> String {
        layout::name(BATCHES, &[self.number + 1, self.tenure])
    }

    /// The chain with a batch added, if that is its next.
    pub fn then(self, batch: &MirrorBatch, hash: ObjectHash) -> Option<Self> {
        let (tenure, promise) = match batch.content {
            _ if (batch.number, batch.tenure) != (self.number + 1, self.tenure) => return None,
            Content::Claim { mirror, .. } if mirror == self.mirror => match self.promise {
                Promise::MayLag => (batch.number, Promise::MayLag),
                Promise::Whole | Promise::Released => (batch.number, Promise::Whole),
            },
            Content::Edits {
                previous, promise, ..
            } if previous == self.hash => (self.tenure, promise),
            _ => return None,
        };
        Some(Self {
            number: batch.number,
            tenure,
            hash,
            promise,
            ..self
        })
    }
}

/// How much of its mirror a folder has.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Cursor {
    pub link: Link,
    /// The latest tenure of a relay that had this folder.
    pub own_tenure: u64,
    /// Whether the folder has shown that it is not the one that the last relay left. It stays set
    /// until a relay has acted on that.
    pub has_healed: bool,
}

impl Cursor {
    /// Whether writes may have been acknowledged that neither the mirror nor the folder has.
    pub fn may_lack_its_end(&self) -> bool {
        self.has_healed && self.link.promise == Promise::MayLag
    }

    /// Whether the folder has used its mirror, or came from it. A mere try to make one leaves it free.
    pub fn binds(&self) -> bool {
        self.link.number > 0 || self.has_healed
    }

    pub fn of(row: &MirrorRow) -> Result<Self, EngineError> {
        decode(&row.cursor).map_err(EngineError::corrupt)
    }

    pub fn row(&self) -> MirrorRow {
        MirrorRow {
            id: self.link.id(),
            binds: self.binds(),
            cursor: encode(self),
        }
    }
}
