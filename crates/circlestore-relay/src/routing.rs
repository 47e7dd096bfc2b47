//! What a session asks of a store's sequencer, and how the request finds it.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use circlestore_protocol::{
    DeviceId, Position, PublicKeys, Report, Standing, StoreId, Submission,
    message::{Directions, EntryReceipt, Inquiry, Refusal},
};
use futures_util::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::{limits::RelayLoad, state::Halts};

/// What a session asks of a sequencer, which believes it: only relays may send one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Save an entry.
    Submit {
        /// The keys that its signature was verified with.
        signer: PublicKeys,
        /// The entry.
        submission: Box<Submission>,
        /// How far its device had folded the store, if it has said.
        folded: Option<Position>,
        /// What has become of what it relies on outside the log.
        holding: Holding,
        /// How its relay is coping.
        load: RelayLoad,
    },
    /// Let this device open the store's closed epoch.
    AskReservation(DeviceId),
    /// Take note of what a device has of a log that may have lost its end.
    Report {
        /// The device, which has signed its session's challenge. It need not be in the roster.
        device: DeviceId,
        /// What its relay has found of [`Report::roster`].
        mark: MarkCheck,
        /// The report.
        report: Box<Report>,
    },
    /// Let this device open a circle's closed epoch.
    AskCircleReservation(DeviceId, circlestore_protocol::CircleId),
    /// Begin an empty log with the first entry of one that was lost, whose signatures were verified with these keys.
    ReturnFounding(PublicKeys, Box<circlestore_protocol::ReturnedFounding>),
}

/// Whether a log has the record that a device's mark is of.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum MarkCheck {
    /// It has, or had until it was trimmed.
    OnTheLog,
    /// Its position is beyond the log's end, or in a part that has been lost.
    Lacking,
    /// The log has another record there.
    Forked,
}

/// Whether what an entry relies on is safe from trimming: a manifest's
/// [chunks](crate::engine::Chunks), or the writes that a reset makes readers replay.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    /// It is, or the entry relies on nothing.
    Held,
    /// A chunk is not there, the reset does not fit the rosters, or a `Forget` is inside the retention.
    Missing,
    /// The reset would spoil this manifest, which a trim point stands on.
    Trimmed(Position),
    /// The engine did not say, or was not asked.
    Unknown,
}

impl Holding {
    /// How long the engine has to say. A device's writes wait behind the entry, and must not wait
    /// for as long as the archive takes to fail over.
    pub(crate) const WITHIN: Duration = Duration::from_secs(1);
}

/// What a sequencer says, once all that it rests on is durable.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SequencerAnswer {
    /// The entry is in the log.
    Saved(EntryReceipt),
    /// The entry may not follow the log that ends `at`.
    Refused {
        /// Why.
        refusal: Refusal,
        /// The end of the log.
        at: Position,
    },
    /// Answers [`Request::AskReservation`].
    Reservation {
        /// 0 if the reservation is the device's. Otherwise when to ask again, in milliseconds.
        retry_ms: u32,
    },
    /// Answers [`Request::Report`]. The asker makes the halts durable, and the report if it is given a place.
    Standing(Box<Standing>, Box<Halts>, Option<ReportPlace>),
}

/// Where a report comes among those that are kept for the next sequencer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReportPlace {
    /// How often the store had been stopped.
    pub(crate) stop: u64,
    pub(crate) number: u64,
}

/// An answer to come. If its sender is dropped, nobody knows whether the entry was saved: the
/// session ends, and the device finds out when it connects again.
pub type PendingAnswer = oneshot::Receiver<SequencerAnswer>;

/// A way to one store's sequencer.
#[async_trait]
pub trait Sequencer: Send + Sync + 'static {
    /// Queues a request behind all for which this has returned, waiting while the queue is full.
    async fn ask(&self, request: Request) -> PendingAnswer;
}

/// Decides which relay's sequencer a store's requests go to.
pub trait Router: Send + Sync + 'static {
    /// Called when a relay opens a store. `local` is this relay's own sequencer, which does nothing
    /// until it is asked. The result is dropped when the store is closed.
    fn route(&self, store: StoreId, local: Arc<dyn Sequencer>) -> Arc<dyn Sequencer>;

    /// Whether a store's requests have a way to its sequencer. While they have none, its devices
    /// are sent away.
    fn is_in_touch(&self, _store: StoreId) -> bool {
        true
    }

    /// False while devices are better served by another relay, whatever their store.
    fn is_ready(&self) -> bool {
        true
    }

    /// Whether this is one of the relays that trim a store and read its files back.
    fn is_home_of(&self, _store: StoreId) -> bool {
        true
    }

    /// What to tell a device that asks as it connects. `has_dialled` says whether its request names a URL's host and port,
    /// and `fellows` is how many of the connections here have asked about the same store.
    fn directions(
        &self,
        _: Inquiry,
        _fellows: usize,
        _has_dialled: &dyn Fn(&str) -> bool,
    ) -> Option<Directions> {
        None
    }

    /// Ends once [`Self::is_in_touch`] is false.
    fn until_out_of_touch(&self, _store: StoreId) -> BoxFuture<'_, ()> {
        Box::pin(std::future::pending())
    }
}

/// The router of a relay that is every store's sequencer.
#[derive(Debug, Clone, Copy, Default)]
pub struct Alone;

impl Router for Alone {
    fn route(&self, _: StoreId, local: Arc<dyn Sequencer>) -> Arc<dyn Sequencer> {
        local
    }
}
