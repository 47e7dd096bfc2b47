//! Write ids come in series, by which a reader knows a write that it has had under another number.
//!
//! A write's number can rise each time that it is signed, but its id never changes. Each opening of a device's folder
//! begins a series of its own, so two copies of a device do not share one.

use crate::WriteId;

const STEP_BITS: u32 = 24;

impl WriteId {
    /// Its first five bytes, which it shares with the other writes of its series.
    pub fn series(self) -> u64 {
        u64::from_be_bytes(self.0) >> STEP_BITS
    }

    /// Its last three bytes, which rise from each write of a series to the next.
    pub fn step(self) -> u64 {
        u64::from_be_bytes(self.0) & ((1 << STEP_BITS) - 1)
    }

    /// The id of the write after `last`, or with none the first of a series.
    ///
    /// The stride is random, so that even two copies of a running process seldom give two writes one id.
    pub fn after(last: Option<Self>, random: [u8; 8]) -> Self {
        let next = |last: Self| u64::from_be_bytes(last.0).wrapping_add(1 + u64::from(random[0]));
        Self(last.map_or(random, |last| next(last).to_be_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_rise_until_the_series_is_full_and_then_another_begins() {
        let first = WriteId::after(None, [1, 2, 3, 4, 5, 0xff, 0xff, 0xfe]);
        let second = WriteId::after(Some(first), [0; 8]);
        assert!(second.series() == first.series() && second.step() > first.step());
        assert_ne!(WriteId::after(Some(second), [0; 8]).series(), first.series());
    }
}
