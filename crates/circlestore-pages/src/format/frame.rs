//! A frame is one append: a masked prefix, sealed records, and a sealed summary.
//!
//! Each summary names the tag of the one before it, so frames cannot be reordered, left out of the
//! middle, or taken from another history of the same file.

use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};

use super::cipher::{Cipher, Purpose, RunSalt, Sealer, TAG_SIZE, Tag};
use crate::{
    page_map::{Catalog, Location, MergeProgress},
    parity::Parity,
};

pub const PREFIX_SIZE: usize = 24;
/// What every prefix starts with under its mask, so that frames can be found beyond a damaged one.
pub const MARKER: &[u8; 4] = b"page";
/// Frames are padded to a multiple of this. The file's growth then says less of how many bytes a
/// commit changed, or of how well they compressed.
const PADDED_TO: usize = 64;

/// Says how to open a frame. Nothing in it is trusted until the summary has been opened.
pub struct Prefix {
    pub salt: RunSalt,
    pub records_size: u32,
    pub summary_size: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub previous: Tag,
    /// How much of the file the writer knew to be synced, up to the latest commit. A bad frame
    /// before there was not torn by a power cut.
    pub synced: u64,
    pub change: Change,
}

#[derive(Serialize, Deserialize)]
pub enum Change {
    /// Each record's page number and sealed size, in the records' order.
    Pages(Batch, Vec<(u32, u16)>),
    Copy {
        from: u64,
        to: u64,
    },
    Remove(u64),
    /// What the frames so far add up to, so that opening need not read them.
    /// A file that a merge is still writing also has how far that has come.
    SavedMap(Catalog, Option<MergeProgress>),
    /// From which a damaged block among the frames before it can be rebuilt.
    Parity(Parity),
}

/// The part of a transaction that is in one frame.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Batch {
    pub database: u64,
    /// A transaction's first batch discards what an unfinished one has left.
    pub is_first: bool,
    /// Pages from this number on were cut off before this batch's were written.
    pub cut_at: Option<u32>,
    /// The database's size in bytes afterwards.
    pub size: u64,
    /// Set in a transaction's last batch.
    pub commit: Option<Durability>,
}

/// Whether a commit waits for the disk.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Durability {
    Durable,
    /// A power cut may undo it, with all that came after, but never in part.
    Recomputable,
}

/// A frame whose summary is authentic.
pub struct Frame {
    pub offset: u64,
    pub prefix: Prefix,
    pub summary: Summary,
    pub tag: Tag,
}

impl Prefix {
    /// Reads the bytes that are stored at `offset`.
    pub fn parse(bytes: &[u8], offset: u64, cipher: &Cipher) -> Option<Self> {
        let mut bytes: [u8; PREFIX_SIZE] = bytes.try_into().ok()?;
        cipher.mask(&mut bytes, offset);
        let (salt, rest) = bytes.strip_prefix(MARKER)?.split_first_chunk()?;
        let (records_size, rest) = rest.split_first_chunk()?;
        Some(Self {
            salt: *salt,
            records_size: u32::from_le_bytes(*records_size),
            summary_size: u32::from_le_bytes(*rest.first_chunk()?),
        })
    }

    fn to_bytes(&self) -> Vec<u8> {
        let sizes = [self.records_size, self.summary_size].map(u32::to_le_bytes);
        [&MARKER[..], &self.salt, sizes.as_flattened()].concat()
    }

    /// Where the summary is, in a frame that starts at `offset`.
    pub fn summary_offset(&self, offset: u64) -> u64 {
        offset + PREFIX_SIZE as u64 + u64::from(self.records_size)
    }
}

impl Change {
    /// The database whose readers would see this change.
    pub fn commits_to(&self) -> Option<u64> {
        match self {
            Self::Pages(batch, _) => batch.commit.map(|_| batch.database),
            Self::Copy { to, .. } => Some(*to),
            Self::Remove(database) => Some(*database),
            Self::SavedMap(..) | Self::Parity(_) => None,
        }
    }

    pub fn is_durable(&self) -> bool {
        match self {
            Self::Pages(batch, _) => batch.commit == Some(Durability::Durable),
            Self::Copy { .. } | Self::Remove(_) | Self::SavedMap(..) => true,
            Self::Parity(_) => false,
        }
    }
}

impl Frame {
    /// Returns the frame, and the bytes to store at the offset where the sealer was.
    pub fn seal(
        cipher: &Cipher,
        sealer: &mut Sealer,
        summary: Summary,
        records: &[Vec<u8>],
    ) -> (Self, Vec<u8>) {
        let offset = sealer.offset();
        // A saved map has megabytes, so it is encoded where it is to be sealed.
        let plain_size = postcard::serialize_with_flavor(&summary, Size::default());
        let plain_size: usize = plain_size.expect("a summary can be encoded");
        let records_size: usize = records.iter().map(|it| it.len() + TAG_SIZE).sum();
        let summary_start = PREFIX_SIZE + records_size;
        let frame_size = (summary_start + plain_size + TAG_SIZE).next_multiple_of(PADDED_TO);
        let prefix = Prefix {
            salt: sealer.salt(),
            records_size: records_size as u32,
            summary_size: (frame_size - summary_start) as u32,
        };
        let clear = prefix.to_bytes();
        let mut bytes = Vec::with_capacity(frame_size);
        sealer.pass(cipher, &clear, &mut bytes);
        for record in records {
            sealer.seal(cipher, Purpose::Record, record, &mut bytes);
        }
        let mut bytes = postcard::to_extend(&summary, bytes).expect("a summary can be encoded");
        bytes.resize(frame_size - TAG_SIZE, 0);
        sealer.seal_from(cipher, Purpose::Summary(&clear), summary_start, &mut bytes);
        let frame = Self {
            offset,
            prefix,
            summary,
            tag: *bytes.last_chunk().expect("it ends with a tag"),
        };
        (frame, bytes)
    }

    pub fn open(cipher: &Cipher, offset: u64, prefix: Prefix, sealed: &mut [u8]) -> Option<Self> {
        let tag = *sealed.last_chunk()?;
        let plain = cipher.open(
            &prefix.salt,
            prefix.summary_offset(offset),
            Purpose::Summary(&prefix.to_bytes()),
            sealed,
        )?;
        Some(Self {
            offset,
            prefix,
            summary: postcard::from_bytes(plain).ok()?,
            tag,
        })
    }

    pub fn end(&self) -> u64 {
        self.prefix.summary_offset(self.offset) + u64::from(self.prefix.summary_size)
    }

    /// Each record's page number and location.
    pub fn records(&self) -> impl Iterator<Item = (u32, Location)> {
        let sizes = match &self.summary.change {
            Change::Pages(_, sizes) => &sizes[..],
            Change::Copy { .. } | Change::Remove(_) | Change::SavedMap(..) | Change::Parity(_) => {
                &[]
            }
        };
        let mut offset = self.offset + PREFIX_SIZE as u64;
        sizes.iter().map(move |&(page, size)| {
            let location = Location::new(offset, size);
            offset += u64::from(size);
            (page, location)
        })
    }
}
