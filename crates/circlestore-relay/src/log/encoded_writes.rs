//! Writes as their readers see them, encoded once however many sockets they go to.

use bytes::Bytes;
use circlestore_protocol::Audience;

use crate::record::Record;

/// The encodings of some writes with their positions, back to back.
#[derive(Debug, Clone)]
pub(crate) struct EncodedWrites {
    count: usize,
    bytes: Bytes,
}

impl EncodedWrites {
    /// Those of the records that have a store part, each showing only that.
    pub fn store_parts<'a>(records: impl Iterator<Item = &'a Record>) -> Self {
        let in_store = records.filter(|it| it.entry.write().is_some_and(|write| write.in_store));
        Self::showing(in_store, |_| false)
    }

    /// Each shows its store part, and its parts in the circles that are read.
    pub fn showing<'a>(
        records: impl IntoIterator<Item = &'a Record>,
        reads: impl Fn(Audience) -> bool,
    ) -> Self {
        let (mut count, mut bytes) = (0, Vec::new());
        for record in records {
            let positioned = record.showing(|it| it == Audience::Store || reads(it));
            bytes =
                postcard::to_extend(&positioned, bytes).expect("every sequence has a known length");
            count += 1;
        }
        Self {
            count,
            bytes: bytes.into_boxed_slice().into(),
        }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn encoded(&self) -> &Bytes {
        &self.bytes
    }
}
