//! The three blocks before the first frame: the header, the pointer to the latest saved map, and
//! the sync mark.
//!
//! The last two are overwritten, as is [the parity around the mark](crate::tail). So they do not share a block with each
//! other or with the header. From format 2 the header has a spare copy beside the pointer, since
//! nothing can be decrypted without its salt.

use super::cipher::{Cipher, FileSalt, Key, Purpose, RunSalt, Sealer, TAG_SIZE, Tag};
use crate::{
    Error, Result,
    disk::{Disk, File},
};

/// The digit is the file's format.
const MAGIC: &[u8; 16] = b"circlestore pg2E";
const OLDEST_FORMAT: u8 = b'1';
const FORMAT_AT: usize = 14;

/// The magic, the file's salt and the key's fingerprint.
pub const HEADER_SIZE: usize = 16 + 32 + 32;
pub const HEADER_OFFSETS: [u64; 2] = [0, POINTER_OFFSET + 2048];
pub const POINTER_OFFSET: u64 = 4096;
pub const POINTER_SIZE: usize = size_of::<RunSalt>() + 8 + TAG_SIZE + TAG_SIZE;
pub const MARK_OFFSET: u64 = 8192;
pub const MARK_SIZE: usize = size_of::<RunSalt>() + 8 + TAG_SIZE;
/// Zeros come before the first frame, in place of an earlier frame's tag.
pub const FIRST_FRAME: u64 = 12_288 + TAG_SIZE as u64;

/// Returns all that comes before the first frame of a new file, and that file's cipher.
pub fn create(disk: &dyn Disk, key: &Key) -> Result<(Vec<u8>, Cipher)> {
    let mut salt = FileSalt::default();
    disk.fill_random(&mut salt)?;
    let cipher = Cipher::new(key, &salt);
    let mut bytes = [MAGIC, &salt[..], cipher.fingerprint()].concat();
    bytes.resize(FIRST_FRAME as usize, 0);
    bytes.copy_within(..HEADER_SIZE, HEADER_OFFSETS[1] as usize);
    Ok((bytes, cipher))
}

/// The file's cipher, from either copy of its header. If neither gives it, the error is the first's.
pub fn unlock(file: &dyn File, key: &Key) -> Result<Cipher> {
    let [first, spare] = HEADER_OFFSETS;
    unlock_at(file, first, key).or_else(|error| unlock_at(file, spare, key).or(Err(error)))
}

fn unlock_at(file: &dyn File, offset: u64, key: &Key) -> Result<Cipher> {
    let mut header = [0; HEADER_SIZE];
    file.read_at(&mut header, offset)?;
    let (magic, rest) = header.split_at(MAGIC.len());
    let (salt, fingerprint) = rest.split_first_chunk().expect("it has three parts");
    let format = magic[FORMAT_AT];
    if magic[..FORMAT_AT] != MAGIC[..FORMAT_AT] || format < OLDEST_FORMAT {
        return Err(Error::NotAPageFile);
    } else if format > MAGIC[FORMAT_AT] {
        return Err(Error::NewerFormat(format - b'0'));
    } else if magic.last() != MAGIC.last() {
        return Err(Error::NotAPageFile);
    }
    let cipher = Cipher::new(key, salt);
    if cipher.fingerprint() != fingerprint {
        return Err(Error::WrongKey);
    }
    Ok(cipher)
}

/// Says how much of the file has been synced. It is kept apart from the frames, so that damage to
/// the last of them cannot pass for a write that a power cut has torn.
pub struct SyncMark(pub u64);

impl SyncMark {
    pub fn seal(&self, disk: &dyn Disk, cipher: &Cipher) -> Result<Vec<u8>> {
        let mut sealer = Sealer::new(disk, MARK_OFFSET)?;
        let mut bytes = sealer.salt().to_vec();
        sealer.seal(cipher, Purpose::SyncMark, &self.0.to_le_bytes(), &mut bytes);
        Ok(bytes)
    }

    pub fn open(mut bytes: [u8; MARK_SIZE], cipher: &Cipher) -> Option<Self> {
        let (salt, sealed) = bytes.split_first_chunk_mut()?;
        let plain = cipher.open(salt, MARK_OFFSET, Purpose::SyncMark, sealed)?;
        Some(Self(u64::from_le_bytes(plain.try_into().ok()?)))
    }
}

/// Names the frame that holds a saved map. It is written only after that frame has been synced.
pub struct MapPointer {
    pub offset: u64,
    pub tag: Tag,
}

impl MapPointer {
    pub fn seal(&self, disk: &dyn Disk, cipher: &Cipher) -> Result<Vec<u8>> {
        let mut sealer = Sealer::new(disk, POINTER_OFFSET)?;
        let mut bytes = sealer.salt().to_vec();
        let plain = [&self.offset.to_le_bytes()[..], &self.tag].concat();
        sealer.seal(cipher, Purpose::MapPointer, &plain, &mut bytes);
        Ok(bytes)
    }

    pub fn open(mut bytes: [u8; POINTER_SIZE], cipher: &Cipher) -> Option<Self> {
        let (salt, sealed) = bytes.split_first_chunk_mut()?;
        let plain = cipher.open(salt, POINTER_OFFSET, Purpose::MapPointer, sealed)?;
        let (offset, tag) = plain.split_first_chunk()?;
        Some(Self {
            offset: u64::from_le_bytes(*offset),
            tag: tag.try_into().ok()?,
        })
    }
}
