//! This relay's part in keeping the cluster's [mirror](ClusterMirror).
//!
//! The stores are shared out among the relays that can use the mirror. Each *ships* its stores' new records
//! at once, and *files* them every few minutes. A relay that takes over a store assumes nothing: it ships all
//! that etcd still holds, and files the store. That one way also recovers from a restart or an outage.

mod changes;
mod enrolment;
mod filing;
mod shipping;

use std::{
    collections::BTreeSet,
    convert::Infallible,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use circlestore_protocol::{StoreId, codec::digest};
use circlestore_relay::{
    cluster_mirror::{ClusterMirror, MirrorOwner},
    engine::{MARK, Upload, mirror::MirrorError},
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use self::{
    enrolment::{Enrolment, PlaceNames},
    filing::Filings,
};
use crate::{
    Clustered,
    fault::Fault,
    placement::Address,
    sequencing::LeaseHolder,
    shard::{Shard, Shards, seed_of},
    tail::Interest,
    upkeep::Heads,
};

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A mirror that is slower than this holds up no upload. The chunk is filed later.
const CHUNK_WITHIN: Duration = Duration::from_secs(3);

/// Why a relay stops mirroring for now.
#[derive(Debug, thiserror::Error)]
enum Interruption {
    #[error(transparent)]
    Mirror(#[from] MirrorError),
    #[error(transparent)]
    Cluster(#[from] Fault),
    #[error(
        "the cluster's mirror is now in another place, or was emptied; give every relay the same --mirror"
    )]
    Moved,
    #[error(
        "the mirror was in this place, which is now empty; mount its disk, or if it is lost give every relay another --mirror"
    )]
    Gone,
}

/// What a relay needs to mirror.
pub(crate) struct Mirroring {
    pub mirror: ClusterMirror,
    /// The mirror's place, as the operator gave it.
    pub name: String,
    pub engine: Clustered,
    pub holder: Arc<LeaseHolder>,
    pub heads: watch::Receiver<Heads>,
    /// The log's retention. A short one makes the mirror file and forget sooner.
    pub retention: Duration,
}

/// One unbroken period of mirroring. All that it remembers ends with it.
pub(crate) struct Shift {
    relay: Arc<Mirroring>,
    /// The enrolled relays that hold a lease.
    sharers: watch::Sender<BTreeSet<Address>>,
    /// This relay's part among those.
    own: watch::Sender<Shards>,
    filings: Filings,
}

impl Mirroring {
    /// Ends only if the place turns out to be another cluster's, or to expire its objects, before it was ever used.
    pub async fn run(self) -> MirrorError {
        let relay = Arc::new(self);
        let (logs, mut used, mut reported) = (&relay.engine.logs, None, String::new());
        loop {
            let Err(interruption) = relay.work_a_shift(&mut used).await;
            if let (
                Interruption::Mirror(error @ (MirrorError::Foreign(_) | MirrorError::Expiring(..))),
                None,
            ) = (&interruption, used)
            {
                return error.clone();
            }
            logs.metrics.mirror_failures.inc();
            let was_mirroring = logs.metrics.mirror_down.set(1) == 0;
            if std::mem::replace(&mut reported, interruption.to_string()) != reported
                || was_mirroring
            {
                tracing::warn!(%interruption, "this relay cannot mirror, and leaves that to the others");
            }
            let _ = Enrolment::withdraw(&logs.etcd, &relay.holder.address).await;
            sleep(RETRY_AFTER).await;
        }
    }

    async fn work_a_shift(
        self: &Arc<Self>,
        used: &mut Option<MirrorOwner>,
    ) -> Result<Infallible, Interruption> {
        let logs = &self.engine.logs;
        let cluster = Enrolment::cluster_id(&logs.etcd).await?;
        while self.holder.log_format() < MARK {
            sleep(RETRY_AFTER).await;
        }
        // Only a place with a new name is the operator's word that the mirror is to move.
        if PlaceNames::include(&logs.etcd, &self.name).await?
            && self.mirror.owner().await?.is_none()
        {
            return Err(Interruption::Gone);
        }
        let owner = self.mirror.claim(cluster).await?;
        // A relay makes a place the cluster's only once, or two with different places would take turns for ever.
        let is_new = used.replace(owner) != Some(owner);
        let enrolled = Enrolment::enrol(&logs.etcd, &self.holder, owner, is_new).await;
        if is_new && enrolled.is_err() {
            *used = None;
        }
        enrolled?;
        PlaceNames::add(&logs.etcd, owner, &self.name).await?;
        let shift = Arc::new(Shift {
            relay: self.clone(),
            sharers: watch::Sender::default(),
            own: watch::Sender::default(),
            filings: Filings::default(),
        });
        *logs.mirroring.lock() = Arc::downgrade(&shift);
        logs.metrics.mirror_down.set(0);
        tracing::info!("this relay mirrors its share of the stores");
        let ended = tokio::select! {
            ended = shift.follow_enrolment(owner) => ended,
            ended = shift.ship() => ended,
            ended = shift.follow_changes() => ended,
            ended = shift.file(owner) => ended,
        };
        *logs.mirroring.lock() = Weak::new();
        logs.tail.watch.want(Interest::Mirroring, Shards::new());
        ended
    }
}

/// For a relay with no mirror, which may have had one before it was restarted.
pub(crate) async fn stay_out(engine: Clustered, holder: Arc<LeaseHolder>) {
    let etcd = &engine.logs.etcd;
    while Enrolment::withdraw(etcd, &holder.address).await.is_err() {
        sleep(RETRY_AFTER).await;
    }
}

impl Shift {
    /// Mirrors a chunk before its upload is answered, and so before any record names it.
    pub async fn put_chunk(&self, store: StoreId, upload: Upload, bytes: Bytes) {
        let put = self.relay.mirror.put_chunk(store, upload, bytes);
        if !matches!(timeout(CHUNK_WITHIN, put).await, Ok(Ok(()))) {
            self.filings.ask_for(store);
        }
    }

    fn is_own(&self, store: StoreId) -> bool {
        self.own.borrow().contains(&Shard::of(store))
    }

    /// Takes the shards that prefer this relay to the other sharers, and mostly have a home here anyway.
    fn share_with(&self, sharers: BTreeSet<Address>) {
        let seeds = Vec::from_iter(sharers.iter().map(|it| seed_of(it)));
        let own = Some(seed_of(&self.relay.holder.address));
        let is_own = |shard: &Shard| seeds.iter().copied().max_by_key(|it| shard.score(*it)) == own;
        let shards = Shards::from_iter(Shard::all().filter(is_own));
        (self.relay.engine.logs.tail.watch).want(Interest::Mirroring, shards.clone());
        self.own.send_replace(shards);
        self.sharers.send_replace(sharers);
    }
}

/// What stands for a relay in the names of its recent objects.
fn number_of(relay: &Address) -> u64 {
    let hash = digest("mirror", relay);
    u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}
