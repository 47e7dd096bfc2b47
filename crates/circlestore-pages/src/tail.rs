//! Parity for the last blocks of a file, which are in no [group](crate::parity) yet, and hold the newest commits.
//!
//! The **tail** is the last blocks below the sync mark. Their XOR and one checksum of them all are rewritten with the mark.
//! They lie around it, so most commits write no more blocks of the disk for them. If they are torn or stale, the checksum
//! fails and nothing is rebuilt.

use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Result,
    disk::File,
    format::{
        cipher::Cipher,
        header::{FIRST_FRAME, MARK_OFFSET, MARK_SIZE},
    },
    parity::{BLOCK_SIZE, LEAST_GROUP, block_at, offset_of, write_changes, xor_into},
};

/// The checksum, and then the XOR. They are masked, since they would show where the last commit ends.
type Stored = [u8; CHECKSUM_SIZE + BLOCK_SIZE];

const CHECKSUM_SIZE: usize = 8;
/// They start here, and fill the mark's block.
pub const OFFSET: u64 = MARK_OFFSET + 64;
const FIRST_SIZE: usize = BLOCK_SIZE - (OFFSET - MARK_OFFSET) as usize;
/// The rest ends the block before. It changes only when the file grows past the end of a block.
const REST_OFFSET: u64 = MARK_OFFSET - (size_of::<Stored>() - FIRST_SIZE) as u64;
const _: () = assert!(MARK_OFFSET + MARK_SIZE as u64 <= OFFSET);

/// The tail's bytes as the disk has them. A block that it cannot read counts as zeros.
pub struct Tail<'a> {
    file: &'a dyn File,
    cipher: &'a Cipher,
    start: u64,
    bytes: Vec<u8>,
}

impl<'a> Tail<'a> {
    /// The tail that ends at `mark`.
    pub fn read(file: &'a dyn File, cipher: &'a Cipher, mark: u64) -> Self {
        let first_block = block_at(mark).saturating_sub(LEAST_GROUP + 1);
        let start = offset_of(first_block.max(block_at(FIRST_FRAME)));
        let mut bytes = vec![0; mark.saturating_sub(start) as usize];
        if file.read_at(&mut bytes, start).is_err() {
            for (block, offset) in bytes
                .chunks_mut(BLOCK_SIZE)
                .zip((start..).step_by(BLOCK_SIZE))
            {
                if file.read_at(block, offset).is_err() {
                    block.fill(0);
                }
            }
        }
        Self {
            file,
            cipher,
            start,
            bytes,
        }
    }

    /// Stores its parity. The caller holds the append lock.
    pub fn protect(&self) -> Result<()> {
        let mut stored: Stored = [0; _];
        let (checksum, xor) = stored.split_at_mut(CHECKSUM_SIZE);
        checksum.copy_from_slice(&self.checksum());
        self.xor_blocks_into(xor);
        self.mask(&mut stored);
        let (first, rest) = stored.split_at(FIRST_SIZE);
        let mut old_rest = vec![0; rest.len()];
        if self.file.read_at(&mut old_rest, REST_OFFSET).is_err() || old_rest != rest {
            self.file.write_at(rest, REST_OFFSET)?;
        }
        Ok(self.file.write_at(first, OFFSET)?)
    }

    /// Writes its one bad block again, and returns whether it did.
    pub fn repair(mut self) -> Result<bool> {
        let mut stored: Stored = [0; _];
        self.file.read_at(&mut stored[..FIRST_SIZE], OFFSET)?;
        self.file.read_at(&mut stored[FIRST_SIZE..], REST_OFFSET)?;
        self.mask(&mut stored);
        let (checksum, wrong_bits) = stored.split_at_mut(CHECKSUM_SIZE);
        let length = self.bytes.len();
        if *checksum == self.checksum() || self.file.size()? < self.start + length as u64 {
            return Ok(false);
        }
        self.xor_blocks_into(wrong_bits);
        // Only the checksum tells which block has those bits wrong.
        for start in (0..length).step_by(BLOCK_SIZE) {
            let block = start..length.min(start + BLOCK_SIZE);
            xor_into(&mut self.bytes[block.clone()], wrong_bits);
            if *checksum == self.checksum() {
                write_changes(self.file, &self.bytes[block], self.start + start as u64)?;
                return Ok(true);
            }
            xor_into(&mut self.bytes[block], wrong_bits);
        }
        Ok(false)
    }

    fn checksum(&self) -> [u8; CHECKSUM_SIZE] {
        xxh3_64(&self.bytes).to_le_bytes()
    }

    fn xor_blocks_into(&self, sum: &mut [u8]) {
        (self.bytes.chunks(BLOCK_SIZE)).for_each(|block| xor_into(sum, block));
    }

    fn mask(&self, stored: &mut Stored) {
        self.cipher.mask(&mut stored[..FIRST_SIZE], OFFSET);
        self.cipher.mask(&mut stored[FIRST_SIZE..], REST_OFFSET);
    }
}
