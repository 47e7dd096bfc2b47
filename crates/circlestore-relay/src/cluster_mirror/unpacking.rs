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
    layout::{self, CATALOGUE, Contents, DELETED, INDEX, Piece, STORES, StoreObjects},
};
use crate::{
    TransferError::Destination,
    engine::{Batch, Engine, EngineError, FiledReceipt, Restriction, Upload, mirror::MirrorError},
    record::{FullRecord, LogHash},
    transfer::{Original, add_halts},
};

const READS_AT_ONCE: usize = 16;
/// The log has them all.
const LOSSES_IN_AN_ERROR: usize = 5;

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
    /// What has turned out to be missing or damaged, without keeping the rest from being read.
    losses: Vec<String>,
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
            losses: Vec::new(),
        };
        // Recent objects are read before all else, because whichever is deleted meanwhile has been filed.
        let first = reader.read_recent(&BTreeSet::new()).await?;
        for (store, records) in &reader.recent {
            let furthest = records.values().map(|it| it.record.position()).max();
            reader.reached.insert(*store, furthest.unwrap_or_default());
        }
        // A listing may show an object that was stored meanwhile, and miss an earlier one.
        reader.read_recent(&first).await?;

        reader.find_stores().await?;
        Ok(reader)
    }

    /// Any trace of a store counts, so that no one object's loss hides it.
    async fn find_stores(&mut self) -> Result<(), MirrorError> {
        let mirror = &self.mirror;
        let catalogue = mirror.get::<BTreeSet<StoreId>>(CATALOGUE).await;
        let mut stores = (unless_lost(catalogue, &mut self.losses)?.flatten()).unwrap_or_default();
        stores.extend(mirror.stores_in(INDEX).await?);
        stores.extend(self.reached.keys());
        let folder = (self.only).map_or(STORES.into(), |store| format!("{STORES}/{store}"));
        let objects = mirror.0.list(&folder).await?;
        let filed = objects
            .iter()
            .filter_map(|(name, _)| layout::store_with_records_in(name));
        let filed = BTreeSet::from_iter(filed);
        stores.extend(&filed);
        for store in mirror.stores_in(DELETED).await? {
            match (filed.contains(&store), self.only) {
                (true, Some(_)) => continue,
                (true, None) => {
                    tracing::warn!(%store, "the store is marked as deleted, and is left out; --store reads what is left of it")
                }
                (false, _) => {}
            }
            stores.remove(&store);
        }
        stores.retain(|store| self.is_wanted(*store));
        self.stores = stores;
        Ok(())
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
            for (store, records) in unless_lost(read, &mut self.losses)?.unwrap_or_default() {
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

    /// Whether a store has been deleted and erased by now.
    pub async fn is_deleted(&self, store: StoreId) -> Result<bool, MirrorError> {
        let is_marked = self.mirror.0.get(&layout::deletion(store)).await?.is_some();
        Ok(is_marked && self.only.is_none())
    }

    /// Fails if the whole storage is down, and not just one of its objects.
    pub async fn check_is_reachable(&self) -> Result<(), MirrorError> {
        self.mirror.owner().await.map(drop)
    }

    /// Whether the mirror has a later record of a store than an engine does, or a chunk, a halt or a restriction that
    /// the engine lacks.
    pub async fn has_more_than(
        &self,
        store: StoreId,
        engine: &dyn Engine,
    ) -> Result<bool, MirrorCopyError> {
        let objects = StoreObjects::list(&self.mirror, store).await?;
        let copy = objects.latest_copy(&self.mirror).await?;
        if let Some(copy) = &copy {
            let Ok(Some(contents)) = self
                .mirror
                .get::<Contents>(&layout::contents(store, copy))
                .await
            else {
                return Ok(true);
            };
            let halts = Original { store, engine }.trim_points().await?.halts;
            let restriction = engine.restrictions().await.map_err(Destination)?.of(store);
            if !halts.includes(&contents.halts) || restriction != contents.restriction {
                return Ok(true);
            }
        }
        let filed = objects.end(copy).position;
        let reached = self.reached.get(&store).map_or(filed, |it| filed.max(*it));
        let mut chunks = objects.chunks();
        for upload in engine.uploads(store, None).await.map_err(Destination)? {
            chunks.remove(&layout::chunk(store, &upload));
        }
        let head = engine.head(store).await.map_err(Destination)?;
        Ok(reached > head.position || !chunks.is_empty())
    }

    /// Puts all that is sound of a store into an engine that does not have it, and returns its suspension and quota.
    /// Only [`restore`](crate::restore) checks the result, and [`Self::finish`] names what was left out.
    ///
    /// It fails as damaged if a relay replaces the store's copy meanwhile, and may then be tried again.
    pub async fn unpack(
        &mut self,
        store: StoreId,
        into: &dyn Engine,
    ) -> Result<Restriction, MirrorCopyError> {
        let mirror = &self.mirror;
        let mut unpacking = Unpacking {
            mirror,
            store,
            into,
            losses: Vec::new(),
        };
        let first_listing = StoreObjects::list(mirror, store).await?;
        let contents = unpacking.full_copy(&first_listing).await?;
        // Listed after the contents were read, so it has all that they name.
        let objects = StoreObjects::list(mirror, store).await?;
        let reached = (self.reached.get(&store)).map_or(contents.end, |it| contents.end.max(*it));
        let recent = self.recent.entry(store).or_default();
        unpacking.later_records(&objects, recent, reached).await?;
        unpacking.chunks(&objects, &contents).await?;
        add_halts(store, &contents.halts, into)
            .await
            .map_err(Destination)?;

        let is_replaced = |now: &StoreObjects| now.latest_number() != first_listing.latest_number();
        if is_replaced(&objects)
            || !unpacking.losses.is_empty()
                && is_replaced(&StoreObjects::list(mirror, store).await?)
        {
            let problem = format!("the copy of the store {store} was replaced while it was read");
            return Err(mirror.0.damaged(problem).into());
        }
        for file in BTreeSet::from_iter(contents.lost_chunks.iter().filter_map(Upload::file)) {
            tracing::error!(%store, %file, "the copy lacks part of a file, which is damaged or missing in the source");
        }
        self.losses.append(&mut unpacking.losses);
        Ok(contents.restriction)
    }

    /// Fails if some store that was unpacked may lack anything that the mirror once had.
    pub fn finish(mut self) -> Result<(), MirrorError> {
        self.losses
            .iter()
            .for_each(|loss| tracing::error!("{loss}"));
        self.losses.truncate(LOSSES_IN_AN_ERROR);
        match self.losses.is_empty() {
            true => Ok(()),
            false => Err(self.mirror.0.damaged(self.losses.join("; "))),
        }
    }
}

/// One try to read one store.
struct Unpacking<'a> {
    mirror: &'a ClusterMirror,
    store: StoreId,
    into: &'a dyn Engine,
    losses: Vec<String>,
}

impl Unpacking<'_> {
    /// Returns what must be there beside the copy.
    async fn full_copy(&mut self, objects: &StoreObjects) -> Result<Contents, MirrorCopyError> {
        let Self {
            mirror,
            store,
            into,
            ..
        } = *self;
        let Some(copy) = objects.latest_copy(mirror).await? else {
            return Ok(Contents::default());
        };
        let names = (0..copy.pieces).map(|index| layout::piece(store, &copy, index));
        let (mut pieces, mut has_contents) = (read_each(mirror, names), false);
        while let Some(piece) = pieces.try_next().await? {
            has_contents |= matches!(piece, Piece::HasContents);
            apply(store, piece, into).await.map_err(Destination)?;
        }
        let name = layout::contents(store, &copy);
        let contents = match mirror.get(&name).await {
            Ok(None) if has_contents => Err(mirror.0.damaged(format!("{name} is missing"))),
            read => read,
        };
        Ok((unless_lost(contents, &mut self.losses)?.flatten()).unwrap_or_default())
    }

    /// Continues the log as far as it goes without a gap. It is known to have `reached` a position.
    async fn later_records(
        &mut self,
        objects: &StoreObjects,
        recent: &Successors,
        reached: Position,
    ) -> Result<(), MirrorCopyError> {
        let Self {
            mirror,
            store,
            into,
            ..
        } = *self;
        let segments = objects.segments();
        let mut batches = read_each::<Batch>(mirror, segments.iter().map(|it| it.name.clone()));
        while let Some(read) = batches.next().await {
            let mut successors = Successors::new();
            add(
                &mut successors,
                unless_lost(read, &mut self.losses)?.unwrap_or_default(),
            );
            extend(store, &successors, into)
                .await
                .map_err(Destination)?;
        }
        let end = extend(store, recent, into).await.map_err(Destination)?;
        if end == Position::START {
            let problem = format!("it lacks the start of the store {store}");
            return Err(mirror.0.damaged(problem).into());
        }
        let furthest = (segments.iter().map(|it| it.end.position)).fold(reached, Position::max);
        if furthest > end {
            self.losses.push(format!(
                "the store {store} reached position {furthest}, but has a gap after {end}, and ends there"
            ));
        }
        Ok(())
    }

    async fn chunks(
        &mut self,
        objects: &StoreObjects,
        contents: &Contents,
    ) -> Result<(), MirrorCopyError> {
        let mut names = BTreeSet::from_iter(objects.chunks().into_keys());
        names.extend(
            contents
                .chunks
                .iter()
                .map(|it| layout::chunk(self.store, it)),
        );
        let mut chunks = read_each::<(Upload, Bytes)>(self.mirror, names.into_iter());
        while let Some(read) = chunks.next().await {
            if let Some((upload, bytes)) = unless_lost(read, &mut self.losses)? {
                let put = self.into.put_chunk(self.store, upload, bytes);
                put.await.map_err(Destination)?;
            }
        }
        Ok(())
    }
}

/// Notes an object that is missing or damaged, and goes on without it.
fn unless_lost<T>(
    read: Result<T, MirrorError>,
    losses: &mut Vec<String>,
) -> Result<Option<T>, MirrorError> {
    match read {
        Err(MirrorError::Damaged(_, problem)) => {
            losses.push(problem);
            Ok(None)
        }
        read => read.map(Some),
    }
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
        Piece::Receipts(bare) => {
            into.keep_receipts(store, &FiledReceipt::all_bare(&bare))
                .await
        }
        Piece::FiledReceipts(receipts) => into.keep_receipts(store, &receipts).await,
        Piece::TrimPoints(points, anchor) => into.raise_trim_points(store, 0, points, anchor).await,
        Piece::HasContents => Ok(()),
    }
}
