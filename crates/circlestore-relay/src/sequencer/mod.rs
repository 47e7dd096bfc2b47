//! Putting a store's entries in order.
//!
//! A session verifies a signature and hands the entry to a [`Sequencer`], which may be on another
//! relay. Any number of sequencers may run at once: the engine's conditional append lets only one
//! of them succeed, and none answers before the log that it judged against is known to be the
//! durable one.

mod admission;
mod circle_openings;
mod ended_proposals;
mod guard_reservations;
mod local;
mod numbering;
mod opening_reservation;
mod recent_tags;
mod recovery;

pub(crate) use self::local::Local;
pub use crate::limits::RelayLoad;
pub use crate::routing::{
    Alone, Holding, MarkCheck, PendingAnswer, ReportPlace, Request, Router, Sequencer,
    SequencerAnswer,
};
pub use crate::state::Halts;
