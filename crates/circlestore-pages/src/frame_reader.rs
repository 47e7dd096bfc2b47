//! Reading single frames: at a known offset, by searching beyond a bad one, and for their parity.

use std::ops::Range;

use crate::{
    Result,
    disk::File,
    format::{
        cipher::{Cipher, Purpose},
        frame::{Change, Frame, MARKER, PREFIX_SIZE, Prefix},
        header::{MARK_OFFSET, MARK_SIZE, SyncMark},
    },
    parity::BLOCK_SIZE,
    tail::Tail,
};

const SEARCH_STEP: usize = 256 << 10;
/// A summary this long would be the saved map of a database of over 100 GB. The bound keeps a
/// damaged prefix from taking all memory.
const LONGEST_SUMMARY: u32 = 256 << 20;
const USUAL_SUMMARY: u32 = 64 << 10;

/// Reads the frames of one file. It does not know which of them are part of the log.
#[derive(Clone, Copy)]
pub struct FrameReader<'a> {
    file: &'a dyn File,
    cipher: &'a Cipher,
    on_unreadable: OnUnreadable,
}

/// What to do about a block for which the disk gives an error.
#[derive(Clone, Copy)]
enum OnUnreadable {
    Repair,
    /// A repair is under way, and is looking for parity.
    Skip,
}

impl<'a> FrameReader<'a> {
    pub fn new(file: &'a dyn File, cipher: &'a Cipher) -> Self {
        Self {
            file,
            cipher,
            on_unreadable: OnUnreadable::Repair,
        }
    }

    /// As [`File::read_at`].
    pub fn read_at(self, bytes: &mut [u8], offset: u64) -> Result<usize> {
        let error = match self.file.read_at(bytes, offset) {
            Ok(count) => return Ok(count),
            Err(error) => error,
        };
        match self.on_unreadable {
            OnUnreadable::Repair if self.repair(offset..offset + bytes.len() as u64) => {
                Ok(self.file.read_at(bytes, offset)?)
            }
            OnUnreadable::Repair => Err(error.into()),
            OnUnreadable::Skip => {
                let mut count = 0;
                while count < bytes.len() {
                    let at = offset + count as u64;
                    let end = bytes
                        .len()
                        .min(count + BLOCK_SIZE - at as usize % BLOCK_SIZE);
                    if self.file.read_at(&mut bytes[count..end], at).is_err() {
                        bytes[count..end].fill(0);
                    }
                    count = end;
                }
                Ok(count)
            }
        }
    }

    /// How much of the file the sync mark says has been synced. A mark that is torn says nothing.
    pub fn mark(self) -> Result<u64> {
        let mut bytes = [0; MARK_SIZE];
        self.file.read_at(&mut bytes, MARK_OFFSET)?;
        Ok(SyncMark::open(bytes, self.cipher).map_or(0, |mark| mark.0))
    }

    pub fn tail(self, mark: u64) -> Tail<'a> {
        Tail::read(self.file, self.cipher, mark)
    }

    pub fn frame_at(self, offset: u64) -> Result<Option<Frame>> {
        let mut prefix = [0; PREFIX_SIZE];
        let count = self.read_at(&mut prefix, offset)?;
        self.frame_with_prefix(offset, &prefix[..count])
    }

    /// The same, for a caller who has read the frame's first bytes.
    pub fn frame_with_prefix(self, offset: u64, prefix: &[u8]) -> Result<Option<Frame>> {
        let Some(prefix) = Prefix::parse(prefix, offset, self.cipher) else {
            return Ok(None);
        };
        let (start, size) = (prefix.summary_offset(offset), prefix.summary_size);
        if size > USUAL_SUMMARY
            && (size > LONGEST_SUMMARY || start + u64::from(size) > self.file.size()?)
        {
            return Ok(None);
        }
        let mut sealed = vec![0; size as usize];
        if self.read_at(&mut sealed, start)? < sealed.len() {
            return Ok(None);
        }
        Ok(Frame::open(self.cipher, offset, prefix, &mut sealed))
    }

    pub fn has_whole_records(self, frame: &Frame) -> Result<bool> {
        let start = frame.offset + PREFIX_SIZE as u64;
        let mut bytes = vec![0; frame.prefix.records_size as usize];
        self.read_at(&mut bytes, start)?;
        Ok(frame.records().all(|(_, location)| {
            let (salt, offset) = (&frame.prefix.salt, location.offset());
            let from = (offset - start) as usize;
            bytes
                .get_mut(from..from + location.size())
                .and_then(|sealed| self.cipher.open(salt, offset, Purpose::Record, sealed))
                .is_some()
        }))
    }

    /// The first authentic frame from `offset` on that `is_wanted`, whatever lies between.
    pub fn search(
        self,
        offset: u64,
        mut is_wanted: impl FnMut(&Frame) -> bool,
    ) -> Result<Option<Frame>> {
        let mut bytes = Vec::new();
        for start in (offset..self.file.size()?).step_by(SEARCH_STEP) {
            bytes.resize(SEARCH_STEP + MARKER.len() - 1, 0);
            let count = self.read_at(&mut bytes, start)?;
            self.cipher.mask(&mut bytes[..count], start);
            for found in memchr::memmem::find_iter(&bytes[..count], MARKER) {
                if let Some(frame) = self.frame_at(start + found as u64)?.filter(&mut is_wanted) {
                    return Ok(Some(frame));
                }
            }
        }
        Ok(None)
    }

    /// Rebuilds damaged blocks in these bytes, and in the frame in which they end. Returns whether
    /// it rebuilt any. It needs no lock, since it only puts back bytes that will never change.
    pub fn repair(self, bytes: Range<u64>) -> bool {
        self.try_repair(bytes)
            .inspect_err(|error| tracing::warn!(%error, "could not rebuild a damaged block"))
            .unwrap_or(false)
    }

    fn try_repair(mut self, bytes: Range<u64>) -> Result<bool> {
        self.on_unreadable = OnUnreadable::Skip;
        // The mark is read first, so that any parity found afterwards is of the bytes below it.
        let settled = self.mark()?;
        let (mut from, mut has_repaired, mut groups_beyond) = (bytes.start, false, 0);
        // A group ends at a block's end, so a frame's last bytes are in the second group after it.
        while groups_beyond < 2 {
            let is_parity = |frame: &Frame| matches!(frame.summary.change, Change::Parity(_));
            let Some(frame) = self.search(from, is_parity)? else {
                break;
            };
            if let Change::Parity(parity) = &frame.summary.change {
                has_repaired |= parity.repair(self.file, settled)?;
            }
            groups_beyond += usize::from(frame.offset >= bytes.end);
            from = frame.end();
        }
        Ok(self.tail(settled).repair()? || has_repaired)
    }
}
