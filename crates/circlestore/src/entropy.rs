//! The device's source of randomness, in the shape that the cryptography takes.

use std::convert::Infallible;

use circlestore_protocol::rand_core::{TryCryptoRng, TryRng};
use circlestore_rows::Entropy;

/// Draws every byte from the source, and keeps no state that a copy of the process could repeat.
pub(crate) struct Random<'a>(pub &'a dyn Entropy);

impl Random<'_> {
    pub fn bytes<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        self.0.fill(&mut bytes);
        bytes
    }

    /// A number from 0 up to, but not including, `bound`.
    pub fn below(&self, bound: u64) -> u64 {
        u64::from_le_bytes(self.bytes()) % bound.max(1)
    }
}

impl TryRng for Random<'_> {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(u32::from_le_bytes(self.bytes()))
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(u64::from_le_bytes(self.bytes()))
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(bytes);
        Ok(())
    }
}

impl TryCryptoRng for Random<'_> {}
