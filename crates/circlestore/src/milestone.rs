//! When a wait for an outbox item ends.

use crate::{Error, ItemState, OutboxItem, Result, WriteId};

/// How far an outbox item must come to end a wait for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Milestone {
    /// It is durable on the relays, or has been rejected. The wait fails if another copy of the device may have sent it.
    Saved,
    /// It has applied, lost or been rejected, is unknown, or is saved with [`OutboxItem::NO_VERDICT`].
    Verdict,
}

impl Milestone {
    /// Whether the item has come so far. A pending one has not, whatever its error.
    pub fn is_reached_by(self, id: WriteId, item: &OutboxItem) -> Result<bool> {
        Ok(match item.state {
            ItemState::Pending => false,
            // A saved item has an error only if this device can never learn its verdict.
            ItemState::Saved => self == Self::Saved || item.error.is_some(),
            ItemState::Unknown if item.error.as_deref() == Some(OutboxItem::INCOMPLETE) => true,
            // No relay may ever have had it.
            ItemState::Unknown if self == Self::Saved => return Err(Error::DeviceCopied(id)),
            ItemState::Applied | ItemState::Lost | ItemState::Rejected | ItemState::Unknown => true,
        })
    }
}
