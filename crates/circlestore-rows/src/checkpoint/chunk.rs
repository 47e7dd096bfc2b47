//! Compressing blocks into chunks.
//!
//! A chunk is one byte and some zstd frames, which are read as one. If they are too long for one chunk, because of one
//! huge row, they are cut into several, and that byte says whether the next chunk goes on with them.

use zstd::{
    bulk::Compressor,
    zstd_safe::{CParameter, Strategy},
};

use super::block::Slice;
use crate::{Error, Result};

const MAX_CHUNK_BYTES: usize = 2 << 20;
/// The most that a frame may unpack to, and so the largest row that a checkpoint can carry.
const MAX_PLAIN_BYTES: usize = 64 << 20;
const LEVEL: i32 = 3;
const LAST: u8 = 0;
const CONTINUED: u8 = 1;

pub(super) fn frame_of(slice: &Slice) -> Result<Vec<u8>> {
    let frames = frames_of(slice)
        .ok()
        .filter(|_| slice.bytes().len() <= MAX_PLAIN_BYTES);
    frames.ok_or(Error::BadCheckpoint("a row is too large"))
}

/// In random digits or letters, short repeats occur by chance and cost more than they save. So each piece is also
/// compressed with only long ones.
fn frames_of(slice: &Slice) -> std::io::Result<Vec<u8>> {
    let (mut usual, mut sparing) = (Compressor::new(LEVEL)?, Compressor::new(1)?);
    sparing.set_parameter(CParameter::Strategy(Strategy::ZSTD_fast))?;
    sparing.set_parameter(CParameter::MinMatch(7))?;
    let mut frames = Vec::new();
    for piece in slice.pieces() {
        frames.extend(std::cmp::min_by_key(
            usual.compress(piece)?,
            sparing.compress(piece)?,
            Vec::len,
        ));
    }
    Ok(frames)
}

pub(super) fn compress(slice: &Slice) -> Result<Vec<Vec<u8>>> {
    Ok(cut(&frame_of(slice)?, MAX_CHUNK_BYTES))
}

/// Chunks that each have so many bytes of the frame, or the rest of it.
pub(super) fn cut(frame: &[u8], bytes: usize) -> Vec<Vec<u8>> {
    let mut chunks: Vec<_> = frame
        .chunks(bytes)
        .map(|piece| [&[CONTINUED], piece].concat())
        .collect();
    chunks
        .last_mut()
        .into_iter()
        .for_each(|last| last[0] = LAST);
    chunks
}

/// A frame from a peer, put together from its chunks.
#[derive(Default)]
pub(super) struct Frame(Vec<u8>);

impl Frame {
    /// True once it is whole. An empty chunk adds nothing.
    pub(super) fn push(&mut self, chunk: &[u8]) -> Result<bool> {
        let (&mark, piece) = chunk.split_first().unwrap_or((&LAST, &[]));
        if mark > CONTINUED
            || self.0.len() + piece.len()
                > zstd::zstd_safe::compress_bound(MAX_PLAIN_BYTES) + MAX_CHUNK_BYTES
        {
            return Err(Error::BadCheckpoint("a chunk is not part of a frame"));
        }
        self.0.extend(piece);
        Ok(mark == LAST)
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    /// Allocates no more than `room`, whatever the frame says.
    pub(super) fn decompress(self, room: usize) -> Result<Vec<u8>> {
        if self.0.is_empty() {
            return Ok(Vec::new());
        }
        let size = stated_size(&self.0);
        let size = size.filter(|&size| size <= MAX_PLAIN_BYTES.min(room));
        let size = size.ok_or(Error::BadCheckpoint(
            "a chunk does not state a size within the limit",
        ))?;
        zstd::bulk::decompress(&self.0, size)
            .map_err(|_| Error::BadCheckpoint("a chunk does not unpack"))
    }
}

/// What these frames say that they unpack to together. A frame of padding says 0.
fn stated_size(mut frames: &[u8]) -> Option<usize> {
    let mut total = 0_usize;
    while !frames.is_empty() {
        let stated = zstd::zstd_safe::get_frame_content_size(frames).ok()??;
        total = total.checked_add(stated.try_into().ok()?)?;
        let length = zstd::zstd_safe::find_frame_compressed_size(frames).ok()?;
        frames = frames.get(length..).filter(|_| length > 0)?;
    }
    Some(total)
}
