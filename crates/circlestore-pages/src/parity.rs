//! Parity, from which a block that the disk has damaged is rebuilt.
//!
//! One block can hold a saved map, or differences that many pages depend on. Losing it would cost
//! far more than losing a block of a plain SQLite file does, and could cost the outbox and the keys.
//! So the file has the XOR of each group of blocks, as RAID does, and a checksum of each block that
//! tells which one is bad. Both are taken of the stored bytes, so a rebuilt block is checked by the
//! cipher like any other.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Result, disk::File};

/// The unit in which a disk loses data.
pub const BLOCK_SIZE: usize = 4096;
/// The least number of blocks in a group. Parity adds at most one block to so many, and fewer than
/// so many at the end of the file are in none yet: see [`crate::tail`].
pub const LEAST_GROUP: u64 = 16;

/// The parity of one group of consecutive blocks.
#[derive(Serialize, Deserialize)]
pub struct Parity {
    first_block: u64,
    checksums: Vec<u64>,
    xor: Vec<u8>,
}

impl Parity {
    /// The parity of the whole blocks within these bytes, if there are enough for a group.
    pub fn of(file: &dyn File, bytes: Range<u64>) -> Result<Option<Self>> {
        let (first_block, end) = (block_at(bytes.start), block_at(bytes.end));
        if end < first_block + LEAST_GROUP {
            return Ok(None);
        }
        let mut parity = Self {
            first_block,
            checksums: Vec::new(),
            xor: vec![0; BLOCK_SIZE],
        };
        let mut buffer = vec![0; LEAST_GROUP as usize * BLOCK_SIZE];
        for start in (first_block..end).step_by(LEAST_GROUP as usize) {
            let piece = &mut buffer[..(end - start).min(LEAST_GROUP) as usize * BLOCK_SIZE];
            file.read_at(piece, offset_of(start))?;
            for block in piece.chunks(BLOCK_SIZE) {
                parity.checksums.push(xxh3_64(block));
                xor_into(&mut parity.xor, block);
            }
        }
        Ok(Some(parity))
    }

    /// Where the group ends in the file.
    pub fn end(&self) -> u64 {
        offset_of(self.first_block + self.checksums.len() as u64)
    }

    /// Writes the group's one bad block again, and returns whether it did. It changes nothing from
    /// `settled` on, where a writer may be replacing frames that were taken back.
    pub fn repair(&self, file: &dyn File, settled: u64) -> Result<bool> {
        let (mut rebuilt, mut bad) = (self.xor.clone(), Vec::new());
        let mut block = [0; BLOCK_SIZE];
        for (number, &checksum) in (self.first_block..).zip(&self.checksums) {
            let is_readable = file.read_at(&mut block, offset_of(number)).is_ok();
            if is_readable && xxh3_64(&block) == checksum {
                xor_into(&mut rebuilt, &block);
            } else {
                bad.push((number, checksum));
            }
        }
        let [(number, checksum)] = bad[..] else {
            return Ok(false);
        };
        if offset_of(number + 1) > settled || xxh3_64(&rebuilt) != checksum {
            return Ok(false);
        }
        write_changes(file, &rebuilt, offset_of(number))?;
        Ok(true)
    }
}

/// Writes only the bytes that are wrong, since a power cut can spoil all that is being written.
pub fn write_changes(file: &dyn File, block: &[u8], offset: u64) -> Result<()> {
    tracing::warn!(offset, "rebuilding a damaged block");
    let mut stored = vec![0; block.len()];
    let is_readable = file.read_at(&mut stored, offset).is_ok();
    let is_wrong = |at: &usize| !is_readable || stored[*at] != block[*at];
    let mut wrong = (0..block.len()).filter(is_wrong);
    if let Some(first) = wrong.next() {
        let last = wrong.next_back().unwrap_or(first);
        file.write_at(&block[first..=last], offset + first as u64)?;
        file.sync()?;
    }
    Ok(())
}

pub fn block_at(offset: u64) -> u64 {
    offset / BLOCK_SIZE as u64
}

pub fn offset_of(block: u64) -> u64 {
    block * BLOCK_SIZE as u64
}

pub fn xor_into(sum: &mut [u8], block: &[u8]) {
    for (byte, other) in sum.iter_mut().zip(block) {
        *byte ^= other;
    }
}
