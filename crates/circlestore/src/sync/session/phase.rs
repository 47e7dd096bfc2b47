//! The phases of a session, and the reasons for which one ends.

/// How far a session has come. It only moves forwards.
#[derive(Debug, Clone, Copy, Default)]
pub(super) enum SessionPhase {
    /// The relay has not welcomed it yet. Rosters, receipts and the store's offer come meanwhile.
    #[default]
    Greeting,
    /// Entries go out and blocks come in.
    Open { heartbeat_ms: u32 },
    /// It has no more use, and what else arrives is ignored. It has a heartbeat if it was open.
    Over { heartbeat_ms: Option<u32> },
}

/// Why a device needs a new session. The log gives it.
#[derive(Debug, Clone, Copy)]
pub(in crate::sync) enum EndReason {
    /// The next connection is in another mode, as each step of an enrolment is.
    NextMode,
    /// The device is a copy, and has taken its new id.
    NewIdentity,
    /// The store has been loaded, so the blocks that were passed over must be sent again.
    StoreLoaded,
    /// The same, after a load or a purge in a staging copy.
    StagingCopySwitched,
    /// The same, although the copy for which they were passed over has been given up.
    StagingCopyAbandoned,
    /// A block was held back for a purge that has turned out to need no staging copy, or for a circle's last verdicts.
    BlockHeldBack,
    /// The store's missing key has come, or a reset has given it up.
    KeyNoLongerMissing,
    /// The device wants another offer of the store's checkpoints, which only a greeting brings.
    NewOfferNeeded,
    /// The log has an entry of this device's that it was never shown. Only a greeting lists those.
    ReceiptsNeeded,
    /// A removal waits behind many writes in flight, which only a new connection gives up.
    RemovalBehindWrites,
    /// A reset has made the store's rows wrong, so its log is read again from the start.
    ReplayingStore,
    /// A migration was stopped for its cost, which took its whole transaction back.
    MigrationAbandoned,
    /// A circle's fold failed, which took its whole transaction back.
    CircleFailed,
    /// The device has been away for so long that the relay wants a greeting that names its circles.
    CirclesAskedFor,
    /// The store has stopped or resumed, so what the relay takes the device to have is no longer so.
    LogResumed,
    /// The device was revoked in the middle of a load.
    RevokedWhileLoading,
}
