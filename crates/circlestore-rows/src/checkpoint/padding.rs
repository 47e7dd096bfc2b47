//! Makes a run of a circle's checkpoint show a relay nothing but one power of two.
//!
//! A migration takes a circle's stored rows through an admin's expressions and constraints, so their
//! secrets can come to decide how large its checkpoints are. From then on a run is either one chunk
//! whose size is a power of two, or a power of two of chunks that are all equally large.

use std::collections::VecDeque;

use super::{
    block::Slice,
    chunk::{cut, frame_of},
};
use crate::Result;

const SMALLEST: usize = 32 << 10;
const LARGEST: usize = 1 << 20;
/// A loader holds one unpacked chunk of each run.
const PLAIN_BYTES: usize = 4 << 20;
/// Starts a frame that zstd skips. Its length follows.
const SKIPPABLE: u32 = 0x184D_2A50;
const SKIPPABLE_HEADER: usize = 8;

/// Packs a run's slices into padded chunks.
#[derive(Default)]
pub(super) struct PaddedRun {
    /// The frames of the chunk that is being filled, and what they unpack to.
    frames: Vec<u8>,
    plain_bytes: usize,
    /// How many chunks it has made.
    count: usize,
}

impl PaddedRun {
    /// Takes a slice, and returns any chunks that are now complete.
    pub(super) fn push(&mut self, slice: &Slice) -> Result<VecDeque<Vec<u8>>> {
        let (frame, blocks) = (frame_of(slice)?, slice.bytes());
        let fits = self.frames.len() + frame.len() + SKIPPABLE_HEADER <= LARGEST
            && self.plain_bytes + blocks.len() <= PLAIN_BYTES;
        let complete = match fits || self.frames.is_empty() {
            true => VecDeque::new(),
            false => self.close(LARGEST),
        };
        self.frames.extend(frame);
        self.plain_bytes += blocks.len();
        Ok(complete)
    }

    /// The next chunks after the last slice. There are none once the run is complete.
    pub(super) fn finish(&mut self) -> VecDeque<Vec<u8>> {
        match (self.count, self.frames.len()) {
            (0, 0) => VecDeque::new(),
            (0, bytes) => self.close(
                (bytes + SKIPPABLE_HEADER)
                    .next_power_of_two()
                    .clamp(SMALLEST, LARGEST),
            ),
            (count, 0) if count.is_power_of_two() => VecDeque::new(),
            _ => self.close(LARGEST),
        }
    }

    /// It makes several chunks only for a huge row.
    fn close(&mut self, size: usize) -> VecDeque<Vec<u8>> {
        let mut frames = std::mem::take(&mut self.frames);
        let total = (frames.len() + SKIPPABLE_HEADER).next_multiple_of(size);
        let padding = (total - frames.len() - SKIPPABLE_HEADER) as u32;
        frames.extend(
            SKIPPABLE
                .to_le_bytes()
                .into_iter()
                .chain(padding.to_le_bytes()),
        );
        frames.resize(total, 0);
        self.plain_bytes = 0;
        self.count += total / size;
        cut(&frames, size).into()
    }
}
