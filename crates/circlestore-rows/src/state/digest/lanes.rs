//! Expanding elements' hashes to lanes, and adding those up.
//!
//! An element's lanes are the first 2 kB of BLAKE3's output for the empty message, keyed with its hash. That is 32 blocks.
//! The `blake3` crate makes them one at a time unless it has AVX-512, which no phone or browser has. So elsewhere this makes
//! four at once, in the 128-bit vectors of NEON, WebAssembly or SSE.

use wide::{bytemuck::cast, u16x8, u32x4};

pub(super) const LANES: usize = 1024;
pub(super) type Lanes = [u16; LANES];
pub(super) type ElementHash = [u8; blake3::OUT_LEN];

/// The first half of BLAKE3's initial value.
const IV: [u32; 4] = [0x6A09_E667, 0xBB67_AE85, 0x3C6E_F372, 0xA54F_F53A];
/// `CHUNK_START`, `CHUNK_END`, `ROOT` and `KEYED_HASH`.
const FLAGS: u32 = 1 | 2 | 8 | 16;
const ROUNDS: usize = 7;
/// Groups of four blocks.
const GROUPS: usize = size_of::<Lanes>() / blake3::BLOCK_LEN / 4;

/// The sum of these elements' lanes.
pub(super) fn sum<'h>(hashes: impl Iterator<Item = &'h ElementHash>) -> Lanes {
    #[cfg(all(target_arch = "x86_64", unix))]
    if is_x86_feature_detected!("avx512vl") {
        return sum_by_blake3(hashes);
    }
    // Without vectors, four blocks at once are slower than one at a time.
    match cfg!(any(
        target_feature = "sse2",
        target_arch = "aarch64",
        target_feature = "simd128"
    )) {
        true => sum_four_blocks_at_once(hashes),
        false => sum_by_blake3(hashes),
    }
}

fn sum_by_blake3<'h>(hashes: impl Iterator<Item = &'h ElementHash>) -> Lanes {
    let (mut lanes, mut bytes) = ([0_u16; LANES], [0; size_of::<Lanes>()]);
    for hash in hashes {
        let mut expansion = blake3::Hasher::new_keyed(hash).finalize_xof();
        expansion.fill(&mut bytes);
        for (lane, term) in lanes.iter_mut().zip(bytes.as_chunks().0) {
            *lane = lane.wrapping_add(u16::from_le_bytes(*term));
        }
    }
    lanes
}

fn sum_four_blocks_at_once<'h>(hashes: impl Iterator<Item = &'h ElementHash>) -> Lanes {
    // Each vector has one word of four blocks. The sums stay in that order until the end.
    let mut sums = [[u16x8::splat(0); 16]; GROUPS];
    for hash in hashes {
        let words = hash.as_chunks().0;
        let key = std::array::from_fn(|at| u32x4::splat(u32::from_le_bytes(words[at])));
        for (group, sums) in (0..).zip(&mut sums) {
            for (sum, word) in sums.iter_mut().zip(four_blocks(&key, 4 * group)) {
                *sum += cast::<u32x4, u16x8>(word);
            }
        }
    }
    std::array::from_fn(|lane| {
        let (group, block, word, half) = (lane / 128, lane / 32 % 4, lane / 2 % 16, lane % 2);
        let words = cast::<u16x8, [u32; 4]>(sums[group][word]);
        (words[block] >> (16 * half)) as u16
    })
}

/// BLAKE3's compression function, for the blocks of output from `first` on.
#[inline(always)]
fn four_blocks(key: &[u32x4; 8], first: u32) -> [u32x4; 16] {
    let mut state = [u32x4::splat(0); 16];
    state[..8].copy_from_slice(key);
    state[8..12].copy_from_slice(&IV.map(u32x4::splat));
    state[12] = u32x4::from_array([first, first + 1, first + 2, first + 3]);
    state[15] = u32x4::splat(FLAGS);
    rounds(&mut state);
    for at in 0..8 {
        state[at] ^= state[at + 8];
        state[at + 8] ^= key[at];
    }
    state
}

/// Every index here is a constant, so the state stays in registers even where the code is optimised for size.
#[inline(never)]
fn rounds(stored: &mut [u32x4; 16]) {
    let mut state = *stored;
    for _ in 0..ROUNDS {
        mix(&mut state, [0, 4, 8, 12]);
        mix(&mut state, [1, 5, 9, 13]);
        mix(&mut state, [2, 6, 10, 14]);
        mix(&mut state, [3, 7, 11, 15]);
        mix(&mut state, [0, 5, 10, 15]);
        mix(&mut state, [1, 6, 11, 12]);
        mix(&mut state, [2, 7, 8, 13]);
        mix(&mut state, [3, 4, 9, 14]);
    }
    *stored = state;
}

/// The message is empty, so no word of it is added.
#[inline(always)]
fn mix(state: &mut [u32x4; 16], [a, b, c, d]: [usize; 4]) {
    state[a] += state[b];
    state[d] = rotate_right(state[d] ^ state[a], 16);
    state[c] += state[d];
    state[b] = rotate_right(state[b] ^ state[c], 12);
    state[a] += state[b];
    state[d] = rotate_right(state[d] ^ state[a], 8);
    state[c] += state[d];
    state[b] = rotate_right(state[b] ^ state[c], 7);
}

#[inline(always)]
fn rotate_right(words: u32x4, bits: u32) -> u32x4 {
    (words >> bits) | (words << (32 - bits))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn four_blocks_at_once_give_the_lanes_of_blake3() {
        let hashes = Vec::from_iter((0..300_u32).map(|it| blake3::hash(&it.to_le_bytes()).into()));
        for count in [0, 1, 2, 300] {
            let some = || hashes[..count].iter();
            assert_eq!(sum_four_blocks_at_once(some()), sum_by_blake3(some()));
        }
    }
}
