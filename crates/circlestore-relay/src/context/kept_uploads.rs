//! Each device's latest uploads, kept in memory so that they outlast a connection, or a refusal of their writes.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use circlestore_protocol::{DeviceId, StoreId, UploadId, limits};
use parking_lot::Mutex;

/// The oldest are forgotten beyond this. A session holds on to the one that it is receiving.
const KEPT_BYTES: usize = 128 << 20;
/// All that one device can have in flight. It may upload further writes before it hears that the first was refused.
const DEVICE_BYTES: usize = limits::IN_FLIGHT_BYTES + limits::ENTRY_BYTES;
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
    /// By their places in `order`.
    uploads: BTreeMap<(Uploader, u64), Arc<Upload>>,
    order: BTreeMap<u64, Uploader>,
    bytes: usize,
}

impl KeptUploads {
    /// The device's upload with this id, which is new if it has none.
    pub fn open(&self, uploader: Uploader, id: UploadId) -> Arc<Upload> {
        let mut kept = self.0.lock();
        let place = kept.order.last_key_value().map_or(0, |(last, _)| last + 1);
        let own = kept.uploads.range((uploader, 0)..(uploader, place));
        let own = Vec::from_iter(own.map(|(key, it)| (*key, it.clone())));
        let (mut earlier, mut bytes) = (None, id.length as usize);
        for (key, upload) in own.into_iter().rev() {
            if upload.id == id {
                kept.remove(key);
                earlier = Some(upload);
            } else {
                bytes += upload.cost();
                if bytes > DEVICE_BYTES {
                    kept.remove(key);
                }
            }
        }
        let upload = earlier.unwrap_or_else(|| {
            let bytes = Mutex::new(Vec::with_capacity(id.length as usize));
            Arc::new(Upload { id, bytes })
        });
        kept.bytes += upload.cost();
        kept.order.insert(place, uploader);
        kept.uploads.insert((uploader, place), upload.clone());
        while kept.bytes > KEPT_BYTES
            && let Some((&place, &oldest)) = kept.order.first_key_value()
        {
            kept.remove((oldest, place));
        }
        upload
    }
}

impl Kept {
    fn remove(&mut self, key @ (_, place): (Uploader, u64)) {
        self.order.remove(&place);
        self.bytes -= self.uploads.remove(&key).map_or(0, |it| it.cost());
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
    fn only_the_latest_uploads_are_kept_and_of_one_device_what_it_can_have_in_flight() {
        let (kept, large) = (KeptUploads::default(), id(2 << 20));
        (0..100).for_each(|number| _ = kept.open(uploader(number), large).add(0, b"a"));
        assert_eq!(kept.0.lock().bytes, KEPT_BYTES);
        kept.open(uploader(99), id(50_000));
        kept.open(uploader(98), id(3 << 19));
        let had = [99, 98, 0].map(|number| kept.open(uploader(number), large).bytes().len());
        assert_eq!(had, [1, 0, 0]);
    }
}
