//! Each device's latest upload, kept in memory so that it outlasts a connection, or a refusal of its write.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use circlestore_protocol::{DeviceId, StoreId, UploadId};
use parking_lot::Mutex;

/// The oldest are forgotten beyond this. A session holds on to the one that it is receiving.
const KEPT_BYTES: usize = 128 << 20;
/// What an upload counts for at least, which bounds their number.
const LEAST_BYTES: usize = 16 << 10;

/// The bytes of an upload that have arrived, from its start.
pub(crate) struct Upload {
    pub id: UploadId,
    bytes: Mutex<Vec<u8>>,
}

impl Upload {
    /// Returns how many bytes it then has, unless the piece leaves a gap or runs past the end.
    pub fn add(&self, offset: u32, piece: &[u8]) -> Option<u32> {
        let mut bytes = self.bytes.lock();
        let known = bytes.len().checked_sub(offset as usize)?;
        if offset as usize + piece.len() > self.id.length as usize {
            return None;
        }
        bytes.extend_from_slice(piece.get(known..).unwrap_or_default());
        Some(bytes.len() as u32)
    }

    pub fn bytes(&self) -> Bytes {
        Bytes::copy_from_slice(&self.bytes.lock())
    }

    /// Its bytes have turned out not to be those that it is named for.
    pub fn discard(&self) {
        self.bytes.lock().clear();
    }

    fn cost(&self) -> usize {
        (self.id.length as usize).max(LEAST_BYTES)
    }
}

type Uploader = (StoreId, DeviceId);

#[derive(Default)]
pub(crate) struct KeptUploads(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    /// Each with its place in `order`.
    uploads: BTreeMap<Uploader, (u64, Arc<Upload>)>,
    order: BTreeMap<u64, Uploader>,
    bytes: usize,
}

impl KeptUploads {
    /// The device's upload with this id. If its latest is another, a new one takes that one's place.
    pub fn open(&self, uploader: Uploader, id: UploadId) -> Arc<Upload> {
        let mut kept = self.0.lock();
        let place = kept.order.last_key_value().map_or(0, |(last, _)| last + 1);
        let earlier = kept.remove(uploader).filter(|it| it.id == id);
        let upload = earlier.unwrap_or_else(|| {
            let bytes = Mutex::new(Vec::with_capacity(id.length as usize));
            Arc::new(Upload { id, bytes })
        });
        kept.bytes += upload.cost();
        kept.order.insert(place, uploader);
        kept.uploads.insert(uploader, (place, upload.clone()));
        while kept.bytes > KEPT_BYTES
            && let Some((_, &oldest)) = kept.order.first_key_value()
        {
            kept.remove(oldest);
        }
        upload
    }
}

impl Kept {
    fn remove(&mut self, uploader: Uploader) -> Option<Arc<Upload>> {
        let (place, upload) = self.uploads.remove(&uploader)?;
        self.order.remove(&place);
        self.bytes -= upload.cost();
        Some(upload)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(length: u32) -> UploadId {
        let hash = Default::default();
        UploadId { hash, length }
    }

    fn uploader(number: u64) -> Uploader {
        (StoreId::default(), DeviceId(number.to_le_bytes()))
    }

    #[test]
    fn a_piece_may_repeat_bytes_but_leaves_no_gap_and_stays_within_the_length() {
        let upload = KeptUploads::default().open(uploader(0), id(5));
        let pieces: [(u32, &[u8]); 5] = [(0, b"ab"), (3, b"d"), (1, b"bcd"), (0, b"a"), (4, b"ef")];
        let had = pieces.map(|(offset, piece)| upload.add(offset, piece));
        assert_eq!(had, [Some(2), None, Some(4), Some(4), None]);
        assert_eq!(upload.bytes(), &b"abcd"[..]);
    }

    #[test]
    fn only_the_latest_uploads_are_kept_and_one_for_each_device() {
        let (kept, large) = (KeptUploads::default(), id(2 << 20));
        (0..100).for_each(|number| _ = kept.open(uploader(number), large).add(0, b"a"));
        assert_eq!(kept.0.lock().bytes, KEPT_BYTES);
        kept.open(uploader(98), id(1));
        let had = [99, 98, 0].map(|number| kept.open(uploader(number), large).bytes().len());
        assert_eq!(had, [1, 0, 0]);
    }
}
