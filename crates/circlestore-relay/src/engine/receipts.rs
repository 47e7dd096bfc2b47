//! What is kept of an entry once its record has been trimmed, for a backup of its device that still has it queued.

use circlestore_protocol::{
    Audience, Change, DeviceId, WriteKind,
    codec::{Undecodable, decode},
    message::{EntryReceipt, ListedWrite},
};
use serde::{Deserialize, Serialize};

use crate::record::Record;

/// How many of a device's latest trimmed entries keep their receipts. [Some](EntryKind::Unsequenced) keep them for good.
pub const RECEIPTS: u64 = 4096;

/// A receipt as an engine keeps it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FiledReceipt {
    /// What its device is sent.
    pub receipt: EntryReceipt,
    /// What it is for.
    pub kind: EntryKind,
}

/// What a copy of a device must be told of an entry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    /// Only that it is there. All that was filed before format 8 counts as this.
    Other,
    /// That it is a write, and is in its author's hash for these audiences.
    Write(Vec<Audience>),
    /// That it is there, however old the copy is. It is a change of members or the notice of a rejection. No write's
    /// sequence number stands for it, so a copy that missed it could send its item again.
    Unsequenced,
}

impl FiledReceipt {
    pub(crate) fn of(record: &Record) -> Self {
        let change = record.entry.roster().map(|it| &it.change);
        let kind = match (record.entry.write(), change) {
            (Some(write), _) if write.excludes_other_copies() => {
                EntryKind::Write(write.parts().map(|it| it.audience).collect())
            }
            (Some(write), _) if write.kind == WriteKind::RejectionNotice => EntryKind::Unsequenced,
            (_, Some(Change::Store(_) | Change::Circle(_))) => EntryKind::Unsequenced,
            _ => EntryKind::Other,
        };
        let receipt = record.receipt();
        Self { receipt, kind }
    }

    /// Decodes one of any format.
    pub fn decode(bytes: &[u8]) -> Result<Self, Undecodable> {
        decode(bytes).or_else(|_| decode(bytes).map(Self::bare))
    }

    fn bare(receipt: EntryReceipt) -> Self {
        let kind = EntryKind::Other;
        Self { receipt, kind }
    }

    /// Converts those that a mirror has from before format 8.
    pub(crate) fn all_bare(receipts: &[(DeviceId, EntryReceipt)]) -> Vec<(DeviceId, Self)> {
        Vec::from_iter(
            receipts
                .iter()
                .map(|&(device, it)| (device, Self::bare(it))),
        )
    }

    /// What it is filed under among its device's: its entry's number, or the negative of that if it is kept for good.
    pub fn key(&self) -> i64 {
        let number = self.receipt.stamp.number.cast_signed();
        match self.kind {
            EntryKind::Unsequenced => number.wrapping_neg(),
            EntryKind::Other | EntryKind::Write(_) => number,
        }
    }

    /// The write that it is for, if a device is to be told of that.
    pub(crate) fn into_write(self) -> Option<ListedWrite> {
        let EntryKind::Write(audiences) = self.kind else {
            return None;
        };
        Some(ListedWrite {
            id: self.receipt.stamp.id,
            number: self.receipt.stamp.number,
            audiences,
        })
    }
}

#[cfg(test)]
mod tests {
    use circlestore_protocol::{Position, Stamp, WriteId, codec::encode};

    use super::*;

    #[test]
    fn a_receipt_from_before_format_8_decodes_and_so_does_a_later_one() {
        let receipt = EntryReceipt {
            stamp: Stamp::first(WriteId([7; 8])),
            position: Position(300),
        };
        let kind = EntryKind::Write(vec![Audience::Store]);
        let filed = FiledReceipt { receipt, kind };
        assert_eq!(FiledReceipt::decode(&encode(&filed)), Ok(filed));
        let old = FiledReceipt::decode(&encode(&receipt));
        assert_eq!(old, Ok(FiledReceipt::bare(receipt)));
    }
}
