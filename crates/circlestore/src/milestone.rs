//! When a wait for an outbox item ends.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Device, Error, Event, ItemState, OutboxItem, Result, WriteId};

/// An item that somebody waits for. The outbox keeps only so many applied items, so in a long run of them it may have
/// dropped this one before the waiter looks again. The item's events then say how it ended.
#[derive(Debug, Clone, Default)]
pub struct AwaitedItem(Arc<Mutex<Sightings>>);

#[derive(Debug, Default)]
struct Sightings {
    latest: Option<OutboxItem>,
    has_applied: bool,
    has_left: bool,
}

impl AwaitedItem {
    /// Takes in one of the item's own events.
    pub fn hear(&self, event: &Event) {
        if let Event::Outbox { state, .. } = event {
            self.0.lock().has_applied = *state == ItemState::Applied;
        }
    }

    /// Whether only this remembers the item.
    pub fn has_left_the_outbox(&self) -> bool {
        self.0.lock().has_left
    }

    /// The item as it is now.
    pub fn look_up(&self, device: &Device, id: WriteId) -> Result<OutboxItem> {
        let found = device.outbox_item(id)?;
        let mut sightings = self.0.lock();
        sightings.has_left = found.is_none();
        match (found, &sightings.latest) {
            (Some(item), _) => Ok(sightings.latest.insert(item).clone()),
            (None, Some(item)) if sightings.has_applied => Ok(OutboxItem {
                state: ItemState::Applied,
                error: None,
                ..item.clone()
            }),
            (None, _) => Err(Error::UnknownItem(id)),
        }
    }
}

/// How far an outbox item must come to end a wait for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, serde::Deserialize)]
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
