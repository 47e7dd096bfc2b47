//! The ids of [rejection notices](crate::WriteKind::RejectionNotice).
//!
//! A copy of a device may hear of a notice only by a receipt, which holds its id and is not signed. So the
//! id must say which item was rejected and why, and nobody else must be able to make one. It is the item's
//! id, encrypted with a Feistel network under the device's seed and the reason.

use crate::{Identity, Rejection, WriteId, codec::digest};

const ROUNDS: u8 = 4;

impl Identity {
    /// The id of the notice that this device has rejected an item or, with no rejection, found that it changes nothing.
    pub fn notice_id(&self, item: WriteId, rejection: Option<Rejection>) -> WriteId {
        self.permute(item, rejection, 0..ROUNDS)
    }

    /// The inverse of [`Self::notice_id`]. For any other id or reason it gives an id that no item has.
    pub fn item_of_notice(&self, notice: WriteId, rejection: Option<Rejection>) -> WriteId {
        self.permute(notice, rejection, (0..ROUNDS).rev())
    }

    fn permute(
        &self,
        id: WriteId,
        rejection: Option<Rejection>,
        rounds: impl Iterator<Item = u8>,
    ) -> WriteId {
        let block = u64::from_le_bytes(id.0);
        let (mut left, mut right) = ((block >> 32) as u32, block as u32);
        for round in rounds {
            let hash = match rejection {
                Some(it) => digest("round of a notice's id", &(self.seed(), it, round, right)),
                None => digest(
                    "round of a needless item's notice",
                    &(self.seed(), round, right),
                ),
            };
            let [a, b, c, d, ..] = hash.0;
            left ^= u32::from_le_bytes([a, b, c, d]);
            std::mem::swap(&mut left, &mut right);
        }
        WriteId(((u64::from(right) << 32) | u64::from(left)).to_le_bytes())
    }
}
