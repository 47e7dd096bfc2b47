//! What relays remember of each device's last session, so that an admin can tell which are behind.

use serde::{Deserialize, Serialize};

use crate::{DeviceId, Position, StoreFormat};

/// It is a relay's word, and nothing is decided by it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// The device.
    pub device: DeviceId,
    /// When it last had a session, by that relay's clock.
    pub unix_ms: u64,
    /// How far it had been sent the log.
    pub position: Position,
    /// The newest store format that its library reads.
    pub version: StoreFormat,
    /// The schema that its app was written for, if the app has said.
    pub schema: Option<u32>,
}
