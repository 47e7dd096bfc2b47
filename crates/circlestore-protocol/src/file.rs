//! Files: immutable bytes that are too large for a row, and that a row names by a [`FileReference`].
//!
//! A file is cut into chunks, numbered from 1, and each is sealed under the file's own random key. Chunk 0 is the
//! **index**, which lists the hashes of the others. The reference has the hash of the index, so every chunk can be
//! checked alone, and nobody who knows the key can put other bytes behind the same reference.
//!
//! Files are no part of the log. A device that writes a reference into an audience also **claims** the file for it, and
//! a relay serves the file to that audience's members from then on.

use std::{fmt, ops::RangeInclusive, str::FromStr};

use bytes::Bytes;
use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};

use crate::{
    Audience, AudienceKey, Chunk, DeviceId, Hash, Position, UserId, WriteId,
    codec::{decode, digest, encode, prefix},
    message::Refusal,
};

/// The most bytes in a file.
pub const FILE_BYTES: u64 = 2 << 30;
/// How many of a file's bytes each chunk but the last holds. The index of the largest file is just as long.
pub const CHUNK_BYTES: usize = 256 << 10;
/// The most bytes in a chunk as it is stored and sent.
pub const SEALED_CHUNK_BYTES: usize = CHUNK_BYTES + crate::Sealed::TAG_BYTES;
/// The most chunks in a file, with its index.
pub const CHUNKS: usize = (FILE_BYTES / CHUNK_BYTES as u64) as usize + 1;
/// The most chunks that a device may have uploaded without hearing that they are kept.
pub const IN_FLIGHT_CHUNKS: usize = 16;
/// The most files in one [`FileRequest::Check`].
pub const CHECKED_FILES: usize = 64;
/// The most claims in one [`FileRequest::Announce`].
pub const ANNOUNCED_CLAIMS: usize = 384;
/// The most writers of a [`CheckPurpose::Reclaim`] that a relay considers.
pub const NAMED_WRITERS: usize = 16;
/// The most audiences that one request may name for one file, and that one answer does.
pub const NAMED_AUDIENCES: usize = 256;

/// A relay learns a file's size only to this step.
const PADDING_STEP: usize = 1 << 10;
/// What a reference's text encodes: the id, the size, the key and a checksum.
type Fields = (FileId, [u8; 4], [u8; 32]);
type Checksum = [u8; 5];
const ENCODED_LENGTH: usize = 108;

/// What a relay knows a file by.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId {
    /// The user who stored it. She can always fetch and claim it.
    pub uploader: UserId,
    /// The hash of its index.
    pub index: Hash,
}

impl FileId {
    /// The made-up publisher under which relays keep the file's chunks. Their logs and backups call the file by it.
    /// Its last bit is clear.
    pub fn publisher(self) -> DeviceId {
        let mut bytes: [u8; 8] = prefix(digest("file", &self));
        bytes[7] &= !1;
        DeviceId(bytes)
    }
}

/// Names a file, and holds its key. Its text goes in any `TEXT` value, alone or among other text.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FileReference {
    id: FileId,
    size: u32,
    key: AudienceKey,
}

/// The text is not a file's reference.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "that is not a file's reference, or it has been cut or altered; give all of the text that storing the file returned, \
     which starts with `{}`",
    FileReference::PREFIX
)]
pub struct BadFileReference;

impl FileReference {
    /// What every reference starts with.
    pub const PREFIX: &str = "csfile1_";

    /// The reference of the file with this index, unless no file is so large.
    pub fn new(uploader: UserId, index: &[u8], size: u64, key: AudienceKey) -> Option<Self> {
        let index = Chunk::of(index).hash;
        let (id, fits) = (FileId { uploader, index }, size <= FILE_BYTES);
        let size = size as u32;
        fits.then_some(Self { id, size, key })
    }

    /// The references that appear anywhere in a text.
    pub fn all_in(text: &str) -> impl Iterator<Item = Self> {
        let length = Self::PREFIX.len() + ENCODED_LENGTH;
        let starts = text.match_indices(Self::PREFIX);
        starts.filter_map(move |(start, _)| text.get(start..start + length)?.parse().ok())
    }

    /// The part that a relay may see.
    pub fn id(&self) -> FileId {
        self.id
    }

    /// How many bytes the file has.
    pub fn size(&self) -> u64 {
        self.size.into()
    }

    /// The file's bytes in the chunk of this number, unless it is another chunk or the key is wrong.
    pub fn open_chunk(&self, number: u32, sealed: &[u8]) -> Option<Vec<u8>> {
        let start = u64::from(number.checked_sub(1)?) * CHUNK_BYTES as u64;
        let length = self.size().checked_sub(start)?.min(CHUNK_BYTES as u64) as usize;
        let mut plain = self.key.open_file_chunk(number, sealed)?;
        (plain.len() == length.next_multiple_of(PADDING_STEP)).then(|| {
            plain.truncate(length);
            plain
        })
    }
}

/// Seals at most [`CHUNK_BYTES`] of a file. Only one chunk of each number may ever be sent.
pub fn seal_chunk(key: &AudienceKey, number: u32, plain: &[u8]) -> Vec<u8> {
    let mut padded = plain.to_vec();
    padded.resize(plain.len().next_multiple_of(PADDING_STEP), 0);
    key.seal_file_chunk(number, &padded)
}

/// The numbers of the chunks that hold some bytes of a file. There are none for no bytes.
pub fn chunks_of(bytes: &std::ops::Range<u64>) -> RangeInclusive<u32> {
    let number = |offset: u64| (offset.min(FILE_BYTES) / CHUNK_BYTES as u64) as u32 + 1;
    match bytes.is_empty() {
        true => RangeInclusive::new(1, 0),
        false => number(bytes.start)..=number(bytes.end - 1),
    }
}

/// The hash that an index gives for the chunk of this number.
pub fn hash_in(index: &[u8], number: u32) -> Option<Hash> {
    let hashes = index.as_chunks().0;
    (hashes.get(number.checked_sub(1)? as usize).copied()).map(Hash)
}

/// The hashes that an index lists, in order.
pub fn hashes_in(index: &[u8]) -> impl Iterator<Item = Hash> {
    index.as_chunks().0.iter().copied().map(Hash)
}

fn checksum(fields: &Fields) -> Checksum {
    prefix(digest("file reference", fields))
}

impl fmt::Display for FileReference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let fields = (self.id, self.size.to_le_bytes(), *self.key.as_bytes());
        let encoded = BASE64URL_NOPAD.encode(&encode(&(fields, checksum(&fields))));
        write!(f, "{}{encoded}", Self::PREFIX)
    }
}

impl FromStr for FileReference {
    type Err = BadFileReference;

    fn from_str(text: &str) -> Result<Self, BadFileReference> {
        let parse = || {
            let encoded = text.strip_prefix(Self::PREFIX)?;
            let bytes = BASE64URL_NOPAD.decode(encoded.as_bytes()).ok()?;
            let (fields @ (id, size, key), sum): (Fields, Checksum) = decode(&bytes).ok()?;
            let (size, key) = (u32::from_le_bytes(size), AudienceKey::from_slice(&key)?);
            let is_sound = sum == checksum(&fields) && u64::from(size) <= FILE_BYTES;
            is_sound.then_some(Self { id, size, key })
        };
        parse().ok_or(BadFileReference)
    }
}

/// A file, and an audience whose members are to get it.
pub type Claim = (FileId, Audience);

/// What a device asks a relay about files. Each kind of answer comes in the order of its requests.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileRequest {
    /// Claims each file, and asks what the relay has of it. Answered by `Checked`.
    Check(Vec<FileCheck>),
    /// The next bytes of a chunk. Answered by `Received`, and if it is the last piece, then by `Kept`.
    Piece {
        /// The bytes.
        bytes: Bytes,
        /// On a chunk's last piece, its file.
        ends: Option<FileId>,
    },
    /// Asks for the chunk with this hash. Answered by `Chunk`.
    Get(FileId, Hash),
    /// The claims of the write that is submitted next. The relay makes them only if it saves that write. There is no answer.
    Announce(WriteId, Vec<Claim>),
}

/// One file of a [`FileRequest::Check`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileCheck {
    /// The file.
    pub file: FileId,
    /// The audiences to claim it for.
    pub claims: Vec<Audience>,
    /// What else the device wants.
    pub purpose: CheckPurpose,
}

/// What a [`FileCheck`] is for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum CheckPurpose {
    /// A list of the chunks will do.
    List,
    /// The device has a copy that it may give up, so the relay lists only chunks that it has lately found sound.
    ReadBack,
    /// The one audience has resumed from this device's rows, which name the file. The claim may have been lost with the log.
    /// These are the users whom the device has seen write the reference there, each with the position of her write.
    ///
    /// With no audience, it asks only that the file be kept if it has lost all its claims.
    Reclaim(Vec<(UserId, Position)>),
}

/// A relay's answer to a [`FileRequest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileReply {
    /// One for each file of the request. If there is a refusal, some claims may be missing.
    Checked(Result<Vec<CheckedFile>, Refusal>),
    /// A piece has arrived.
    Received,
    /// Whether a chunk is now as durable as the log.
    Kept(Result<(), Refusal>),
    /// The chunk, and the device's audiences that claim its file.
    Chunk(Result<(Bytes, Vec<Audience>), NoChunk>),
}

/// What a relay has of a file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedFile {
    /// What has come of the claims.
    pub claims: Claims,
    /// Unless they are ignored: the [`short_hash`] of each chunk that is durable.
    pub chunks: Vec<[u8; 8]>,
    /// Unless they are ignored: whether any audience claims it, so that relays keep it for good.
    pub is_claimed: bool,
    /// Those of the device's audiences that claim it.
    pub audiences: Vec<Audience>,
}

/// Enough of a chunk's hash to tell it from the others of its file.
pub fn short_hash(hash: Hash) -> [u8; 8] {
    prefix(hash)
}

/// What has come of a request's claims on one file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claims {
    /// The relay had them all.
    Known,
    /// Some were new, and all are now durable.
    Added,
    /// Some are new, and the device can neither fetch the file nor has sent all of it.
    Ignored,
}

/// Why a relay does not give a file's chunk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum NoChunk {
    /// The chunk has not come yet, or no claim has.
    NotUploaded,
    /// Nobody claimed the file, and the relay has deleted it.
    Gone,
    /// The device is in none of the audiences that claim it.
    NotClaimed,
    /// The relay cannot read its chunks just now.
    Unavailable,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reference(size: u64) -> Option<FileReference> {
        let key = AudienceKey::from_slice(&[7; 32])?;
        FileReference::new(UserId([1; 8]), b"index", size, key)
    }

    #[test]
    fn a_reference_is_found_inside_other_text_unless_a_character_of_it_is_changed() {
        let file = reference(FILE_BYTES).unwrap();
        let text = format!("csfile1_é {{\"photo\":\"{file}\"}}{file}x csfile1_");
        let found = Vec::from_iter(FileReference::all_in(&text));
        assert_eq!(found, [file.clone(), file.clone()]);
        for index in 0..file.to_string().len() {
            let mut text = file.to_string().into_bytes();
            text[index] = if text[index] == b'A' { b'B' } else { b'A' };
            let parsed = String::from_utf8(text).unwrap().parse::<FileReference>();
            assert_eq!(parsed, Err(BadFileReference));
        }
        assert_eq!(reference(FILE_BYTES + 1), None);
    }

    #[test]
    fn a_chunk_opens_only_in_its_own_place_and_does_not_show_its_exact_length() {
        let file = reference(CHUNK_BYTES as u64 + 3).unwrap();
        let last = seal_chunk(&file.key, 2, b"end");
        assert_eq!(file.open_chunk(2, &last), Some(b"end".to_vec()));
        assert_eq!(last.len(), seal_chunk(&file.key, 2, b"the end").len());
        for number in [0, 1, 3, u32::MAX] {
            assert_eq!(file.open_chunk(number, &last), None);
        }
    }
}
