//! What one part of the syncer has found that others must know.
//!
//! Calls go only down the [layers](super). A step that has news for a part above it, or beside it, queues a signal and names no
//! recipient. The syncer passes each on, in order, before that part next runs.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, CircleId, Hash, Position, Stamp, Vouch, WriteId, message::EntryReceipt,
};

use super::scope::Scope;

/// A fact, for whichever part it concerns.
pub(super) enum Signal {
    /// The rosters or the keys have changed, so there may be keys to ask for or to give.
    KeysChanged(Scope),
    /// Some device has signed a snapshot of this roster.
    SnapshotSigned(Audience),
    /// An entry of this device's is in the log.
    EntrySaved {
        receipt: EntryReceipt,
        /// The latest entry before which none is unknown.
        last: Stamp,
        /// Whether a later one than that is known.
        has_gap: bool,
    },
    /// The greeting has listed this device's entries, and any gap among them has been dealt with.
    ReceiptsListed,
    /// An item of the outbox has had its receipt.
    ItemSaved,
    /// An item of the outbox has ended unsent.
    ItemRejected(WriteId),
    /// A write has been sealed, and is to be handed over.
    ParcelSealed,
    /// A relay has given a new list of the audiences that wait after a restore.
    WaitsChanged,
    /// The device has asked where the log ends, and is to put nothing off until it is current.
    SyncAsked,

    /// An audience has grown, or this device's right to publish it has.
    CheckpointMayBeDue(Audience),
    /// An audience may have a manifest that wants this device's vouch.
    VouchMayBeDue(Audience),
    /// Another device has logged a pin or a manifest.
    AnotherPublishes(Audience),
    /// This device's pin has been read, at this position and with this digest. The rows move on with the next write, so
    /// it is routed before that.
    OwnPinRead(Audience, Position, Hash),
    OwnManifestRead(Audience),
    /// That manifest differs from this device's own rows at the pin.
    OwnManifestFalse(Audience),
    /// The flag says that it is this device's own.
    VouchRead(Audience, Vouch, bool),
    /// An audience's deleted rows have been forgotten up to this position.
    DeletionsForgotten(Audience, Position),
    /// An audience has been purged, or is to be loaded again.
    RowsLeftView(Audience),

    /// The relay has nothing to load an audience from, for now.
    NoRoute(Audience),
    /// It has a route for a session that has been sent the log this far.
    RouteOpensAt(Audience, Position),
    /// A load cannot go on without this chunk.
    ChunkNeeded(Audience, Hash),
    /// An audience's downloads have been used up or dropped.
    TransferEnded(Audience),
    /// A circle's downloads have reached the data cursor, so it must be loaded before that moves.
    CircleDownloaded(CircleId),
    /// The next block removes the user from these circles, which are too large to purge in place.
    PurgeDue(Vec<CircleId>),
    /// The confirmed rows must stay as they are until a load has ended.
    BlocksMustWait,
    /// The same, until these circles have been loaded for the verdicts on the user's last writes there.
    LastVerdictsAwaited(BTreeSet<CircleId>),
}
