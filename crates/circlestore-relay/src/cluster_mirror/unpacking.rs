//! Reading stores out of a cluster's mirror, whose relays may still be writing to it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use circlestore_protocol::{Position, StoreId};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;

use super::{
    ClusterMirror, MirrorCopyError,
    layout::{self, DELETED, INDEX, Piece, StoreObjects},
};
use crate::{
    TransferError::Destination,
    engine::{Batch, Engine, EngineError, Upload, mirror::MirrorError},
    record::{FullRecord, LogHash},
};

const READS_AT_ONCE: usize = 16;

/// Records, each under the link of the one before it.
type Successors = BTreeMap<LogHash, Arc<FullRecord>>;

/// A mirror whose recent objects have been read into memory.
pub struct MirrorReader {
    mirror: ClusterMirror,
    only: Option<StoreId>,
    recent: BTreeMap<StoreId, Successors>,
    /// How far recent objects show that each store must go, unless the mirror has a gap.
    reached: BTreeMap<StoreId, Position>,
    stores: BTreeSet<StoreId>,
    damage: Option<MirrorError>,
}

impl MirrorReader {
    /// Prepares to unpack every store, or only one.
    pub async fn open(mirror: ClusterMirror, only: Option<StoreId>) -> Result<Self, MirrorError> {
        if mirror.owner().await?.is_none() {
            let problem = "it holds no cluster's mirror".into();
            return Err(MirrorError::BadPlace(mirror.0.name(), problem));
        }
        let mut reader = Self {
            mirror,
            only,
            recent: BTreeMap::new(),
            reached: BTreeMap::new(),
            stores: BTreeSet::new(),
            damage: None,
        };
        // Recent objects are read before all else, because whichever is deleted meanwhile has been filed.
        let first = reader.read_recent(&BTreeSet::new()).await?;
        for (store, records) in &reader.recent {
            let furthest = records.values().map(|it| it.record.position()).max();
            reader.reached.insert(*store, furthest.unwrap_or_default());
        }
        // A listing may show an object that was stored meanwhile, and miss an earlier one.
        reader.read_recent(&first).await?;

        let mut stores = stores_in(&reader.mirror, INDEX).await?;
        let deleted = stores_in(&reader.mirror, DELETED).await?;
        stores.extend(reader.reached.keys());
        stores.retain(|store| reader.is_wanted(*store) && !deleted.contains(store));
        Ok(Self { stores, ..reader })
    }

    fn is_wanted(&self, store: StoreId) -> bool {
        self.only.is_none_or(|only| only == store)
    }

    /// Takes in the recent objects that are not `known`, and returns the names of all.
    async fn read_recent(
        &mut self,
        known: &BTreeSet<String>,
    ) -> Result<BTreeSet<String>, MirrorError> {
        let mirror = self.mirror.clone();
        let names = BTreeSet::from_iter(mirror.list_recent().await?.into_iter().map(|it| it.1));
        let reads = stream::iter(names.difference(known)).map(|name| mirror.recent(name));
        let mut reads = reads.buffered(READS_AT_ONCE);
        while let Some(read) = reads.next().await {
            if let Err(error @ MirrorError::Damaged(..)) = read {
                self.damage = Some(error);
                continue;
            }
            for (store, records) in read? {
                if self.is_wanted(store) {
                    add(self.recent.entry(store).or_default(), records);
                }
            }
        }
        drop(reads);
        Ok(names)
    }

    /// The stores that the mirror has something of.
    pub fn stores(&self) -> Vec<StoreId> {
        self.stores.iter().copied().collect()
    }

    /// Puts a store into an engine that does not have it, as far as its log goes without a gap. Only
    /// [`restore`](crate::restore) checks the result.
    ///
    /// It fails as damaged if a relay replaces the store's copy meanwhile, and may then be tried again.
    pub async fn unpack(
        &mut self,
        store: StoreId,
        into: &dyn Engine,
    ) -> Result<(), MirrorCopyError> {
        let mirror = &self.mirror;
        let objects = StoreObjects::list(mirror, store).await?;
        if let Some(copy) = objects.latest_copy(mirror).await? {
            let names = (0..copy.pieces).map(|index| layout::piece(store, &copy, index));
            let mut pieces = read_each(mirror, names);
            while let Some(piece) = pieces.try_next().await? {
                apply(store, piece, into).await.map_err(Destination)?;
            }
        }
        let segments = objects.segments();
        let mut batches = read_each::<Batch>(mirror, segments.iter().map(|it| it.name.clone()));
        while let Some(records) = batches.try_next().await? {
            let mut successors = Successors::new();
            add(&mut successors, records);
            extend(store, &successors, into)
                .await
                .map_err(Destination)?;
        }
        let recent = self.recent.entry(store).or_default();
        let end = extend(store, recent, into).await.map_err(Destination)?;
        if end == Position::START {
            let problem = format!("it lacks the start of the store {store}");
            return Err(mirror.0.damaged(problem).into());
        }
        let mut chunks = read_each::<(Upload, Bytes)>(mirror, objects.chunks().into_keys());
        while let Some((upload, bytes)) = chunks.try_next().await? {
            let put = into.put_chunk(store, upload, bytes);
            put.await.map_err(Destination)?;
        }

        let ends = segments.iter().map(|it| it.end.position);
        let furthest = ends.chain(self.reached.get(&store).copied());
        if let Some(furthest) = furthest.max().filter(|it| *it > end) {
            let problem = format!(
                "the store {store} reached position {furthest}, but has a gap after {end}, and ends there"
            );
            tracing::error!("{problem}");
            self.damage = Some(mirror.0.damaged(problem));
        }
        Ok(())
    }

    /// Fails if some store that was unpacked may end earlier than the mirror once did.
    pub fn finish(self) -> Result<(), MirrorError> {
        self.damage.map_or(Ok(()), Err)
    }
}

async fn stores_in(mirror: &ClusterMirror, folder: &str) -> Result<BTreeSet<StoreId>, MirrorError> {
    let store = |(name, _): (String, u64)| name.rsplit('/').next()?.parse().ok();
    Ok(mirror
        .0
        .list(folder)
        .await?
        .into_iter()
        .filter_map(store)
        .collect())
}

fn read_each<'a, T: DeserializeOwned + 'a>(
    mirror: &'a ClusterMirror,
    names: impl Iterator<Item = String> + 'a,
) -> impl Stream<Item = Result<T, MirrorError>> + Unpin + 'a {
    let read = move |name: String| async move {
        let found = mirror.get(&name).await?;
        found.ok_or_else(|| mirror.0.damaged(format!("{name} is missing")))
    };
    stream::iter(names).map(read).buffered(READS_AT_ONCE)
}

/// Two records follow the same one if the cluster lost the first, and went on without it. The later counts.
fn add(successors: &mut Successors, records: Batch) {
    for new in records {
        let kept = (successors.entry(new.record.previous.link)).or_insert_with(|| new.clone());
        if kept.record.saved_at < new.record.saved_at {
            *kept = new;
        }
    }
}

/// Adds the records that continue the log, and returns where it then ends.
async fn extend(
    store: StoreId,
    successors: &Successors,
    into: &dyn Engine,
) -> Result<Position, EngineError> {
    let (mut tip, mut records) = (into.head(store).await?, Batch::new());
    while let Some(next) = successors.get(&tip.link)
        && next.record.position() > tip.position
    {
        tip = next.record.tip();
        records.push(next.clone());
    }
    if !records.is_empty() {
        into.import(store, records).await?;
    }
    Ok(tip.position)
}

async fn apply(store: StoreId, piece: Piece, into: &dyn Engine) -> Result<(), EngineError> {
    match piece {
        Piece::Records(records) => into.import(store, records).await,
        Piece::Receipts(receipts) => into.keep_receipts(store, &receipts).await,
        Piece::TrimPoints(points, anchor) => into.raise_trim_points(store, 0, points, anchor).await,
    }
}
