//! What a device tells its app. Events follow the commit that they describe, in order.

use std::sync::Arc;

use circlestore_protocol::{Audience, CircleId, DeviceId, Position, WriteId};
use circlestore_rows::NewConflicts;

use crate::{AudienceState, Error, ItemState};

/// Something that a commit or syncing did, in this process.
#[derive(Debug, Clone)]
#[non_exhaustive]
pub enum Event {
    /// An item of this device's outbox was committed, as `pending`, or has moved on.
    Outbox {
        /// The item.
        id: WriteId,
        /// Its new state.
        state: ItemState,
        /// As in [`crate::OutboxItem::error`].
        error: Option<&'static str>,
    },
    /// A write by any device was decided, and what it changed can now be read.
    Decided {
        /// Its device.
        author: DeviceId,
        /// Its id.
        id: WriteId,
        /// Where it is in the log.
        position: Position,
        /// For each of its audiences that this device reads: `None` if it applied, or why it lost.
        verdicts: Vec<(Audience, Option<&'static str>)>,
    },
    /// A write by any device lost, or set rows aside. Conflicts that come with a
    /// load are not told one by one: a live query of `circlestore_conflicts` sees those too.
    Conflicts(NewConflicts),
    /// A circle began to load, or appeared.
    Circle {
        /// The circle.
        id: CircleId,
        /// Its new state.
        state: AudienceState,
    },
    /// The device was removed, and the audience's rows have left it. Nobody deleted them.
    AccessLost(Audience),
    /// Another device now acts for this user, and reads all that she may read. Show it to her: if
    /// she does not know it, she should revoke it.
    DeviceAdded(UserDevice),
    /// The device turned out to be a copy, as after a restore from a backup, and has become a new
    /// device of the same user. Its rows, circles and outbox stay. If no other copy is still in
    /// use, revoke `original`.
    Copied {
        /// The id that it had, which stays enrolled.
        original: DeviceId,
        /// The id that it has now.
        device: DeviceId,
    },
    /// How far an audience has caught up. For the store this is also the position of every ready
    /// circle.
    Progress {
        /// The audience.
        audience: Audience,
        /// How far it is.
        position: Position,
        /// How far it has to go.
        head: Position,
    },
    /// How far a load has come: the store's from checkpoints, or a circle's by whatever route.
    Loading {
        /// The audience.
        audience: Audience,
        /// How much has been downloaded.
        bytes: u64,
        /// How much there is to download.
        total_bytes: u64,
        /// How many rows have been written.
        rows: u64,
        /// The share of the work that is done, from 0 to 1.
        share: f64,
    },
    /// The device went from one position to another by checkpoints. No `Decided` tells of the
    /// writes in between.
    Loaded {
        /// Where it was.
        from: Position,
        /// Where it is.
        to: Position,
    },
    /// The founder of an imported store is sending its rows to a relay.
    Uploading {
        /// How many are on their way or there.
        rows: u64,
        /// All that there are.
        total_rows: u64,
    },
    /// A relay has kept more of the files that are being uploaded. [`crate::Device::files`] tells of each.
    UploadingFiles {
        /// About how much it has kept since the device last had nothing to upload.
        bytes: u64,
        /// That, and about how much is left.
        total_bytes: u64,
    },
    /// A checkpoint that this device made is in the log.
    Published {
        /// Its audience.
        audience: Audience,
        /// The position whose state it holds.
        through: Position,
        /// Whether it holds all of that state, or only a delta checkpoint of changes.
        is_full_checkpoint: bool,
        /// Its size.
        bytes: u64,
    },
    /// Something is wrong that syncing works around: `BadCheckpoint`, `Diverged` or
    /// `StagingCopyDamaged`. Or
    /// `TooManyDevices`, if a copy cannot become a new device until its user has revoked one. Or
    /// `DiskFull`, `StorageFailed` or `DatabaseDamaged`, if an encrypted folder could not be merged, or
    /// what a purge has left could not be wiped. Or `DatabaseDamaged`, if a circle has been taken out of
    /// view because its fold failed.
    Trouble(Arc<Error>),
    /// Another process may have committed to the folder, so its outbox items may have moved on with
    /// no other event. It comes only after `Device::hear_of_other_processes`.
    CommittedElsewhere,
    /// A relay has welcomed the device.
    Connected,
    /// The device has all that a relay had saved by this time, which is the new [`crate::Device::synced_at`]. It comes at
    /// most once a second.
    Synced {
        /// By the device's clock.
        unix_ms: u64,
    },
    /// The device is off screen, and is sent no writes until the next `Connected`.
    Resting,
    /// The connection failed or ended. A device that is following tries again by itself.
    Disconnected(Arc<Error>),
}

impl Event {
    /// Writes it to the log. Only ids, positions and error names go there, never a row or a key.
    pub(crate) fn log(&self) {
        match self {
            Self::Outbox { id, state, error } => {
                tracing::debug!(%id, state = state.name(), error, "an outbox item has moved on");
            }
            Self::Decided {
                author,
                id,
                position,
                ..
            } => {
                tracing::trace!(%author, %id, %position, "a write was decided");
            }
            Self::Conflicts(_) => tracing::debug!("a write left conflicts"),
            Self::Circle { id, state } => {
                tracing::info!(circle = %id, state = state.name(), "a circle has changed state")
            }
            Self::AccessLost(audience) => tracing::info!(%audience, "this device has lost access"),
            Self::DeviceAdded(device) => {
                tracing::info!(device = %device.id, "this user has a new device")
            }
            // The change of id logs each of its steps itself.
            Self::Copied { .. } => {}
            Self::Progress {
                audience,
                position,
                head,
            } => tracing::trace!(%audience, %position, %head, "read on"),
            Self::Loading {
                audience,
                bytes,
                total_bytes,
                rows,
                ..
            } => {
                tracing::trace!(%audience, bytes, total_bytes, rows, "a load goes on");
            }
            Self::Loaded { from, to } => tracing::info!(%from, %to, "caught up from checkpoints"),
            Self::Uploading { rows, total_rows } => {
                tracing::trace!(rows, total_rows, "an upload goes on");
            }
            Self::UploadingFiles { bytes, total_bytes } => {
                tracing::trace!(bytes, total_bytes, "an upload of files goes on");
            }
            Self::Published {
                audience,
                through,
                bytes,
                ..
            } => {
                tracing::info!(%audience, %through, bytes, "published a checkpoint");
            }
            Self::Trouble(error) => {
                tracing::warn!(error = error.name(), "syncing works around a problem")
            }
            Self::CommittedElsewhere | Self::Synced { .. } | Self::Resting => {}
            Self::Connected => tracing::info!("a relay has welcomed the device"),
            Self::Disconnected(error) => {
                // Other errors' messages can quote SQL.
                let cause =
                    matches!(**error, Error::RelayUnreachable(_)).then(|| error.to_string());
                tracing::info!(error = error.name(), cause, "the connection has ended");
            }
        }
    }
}

/// One of the devices that act for a user. Each reads all that she may read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct UserDevice {
    /// Its id.
    pub id: DeviceId,
    /// The position at which it joined.
    pub joined: Position,
    /// The device whose link it joined with. `None` if it joined with an invite, or founded the
    /// store.
    pub linked_by: Option<DeviceId>,
}
