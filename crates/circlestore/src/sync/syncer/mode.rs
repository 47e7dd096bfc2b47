//! What a connection is for. The mode decides what each message means, and whether a block's writes are folded.

use crate::sync::{
    connection::{greeting::Cursors, pocket::Rest},
    enrolment::Enrolling,
    load::{last_verdicts::LastVerdicts, shortcuts::Survey},
    recovery::{legacy_restarts::RestartedLog, parted::Parted},
    state::SyncState,
};

/// Only the [`Syncer`](crate::Syncer) changes it. Whatever a mode needs is inside it, and goes when it ends.
#[derive(Default)]
pub(super) enum Mode {
    /// An ordinary session, in which blocks are folded as they come.
    #[default]
    Live,
    /// An ordinary session in which blocks are passed over: the relay has offered a load of the store, and its blocks start
    /// at the head, or a load needs the rows to stay as they are. Only a new session ends it.
    Loading(Loading),
    /// The device is off screen, and has a connection but no session.
    Resting(Rest),
    /// The relay has lost the end of its log, and does not welcome the device.
    Recovering(Parted),
    /// The device reads the rosters of a log that an earlier release has restarted.
    Restarted(RestartedLog),
    /// The device, or its new id, is not in the store's roster yet.
    Enrolling(Enrolling),
    /// The device has erased its rows. At most it asks whether its keys may go too.
    Revoked,
    /// The device is revoked or suspended, and delivers the writes that it hands over. It says no hello.
    HandingOver,
}

/// The state of [`Mode::Loading`].
#[derive(Default)]
pub(super) struct Loading {
    pub survey: Survey,
    pub last_verdicts: LastVerdicts,
    /// What the device has told the relay that it will have, once the load is in view.
    pub announced: Option<Box<Cursors>>,
}

impl Mode {
    pub fn is_loading(&self) -> bool {
        matches!(self, Self::Loading(_))
    }

    pub fn is_resting(&self) -> bool {
        matches!(self, Self::Resting(_))
    }

    /// Whether the device speaks as itself, from its own cursors. The other modes are chosen one connection ahead.
    pub fn is_for_device(&self) -> bool {
        !matches!(self, Self::Enrolling(_) | Self::Restarted(_))
    }

    /// Whether the rows follow the blocks as they come. In a live session they do not while the store waits for a key, or
    /// is being read again.
    pub fn is_folding(&self, sync_state: &SyncState) -> bool {
        !self.is_loading() && sync_state.store_missing.is_none() && sync_state.rereading.is_none()
    }

    pub fn loading(&mut self) -> Option<&mut Loading> {
        match self {
            Self::Loading(loading) => Some(loading),
            _ => None,
        }
    }

    /// Has a live session pass over its blocks from here on. No other mode folds any.
    pub fn start_loading(&mut self) -> Option<&mut Loading> {
        if let Self::Live = self {
            tracing::debug!("the session passes over its blocks, for a load");
            *self = Self::Loading(Loading::default());
        }
        self.loading()
    }
}
