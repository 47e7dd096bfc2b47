//! Filing: bringing one store's own objects level with its engine.
//!
//! It starts from a listing, and reads only the engine. So it also fills whatever gap a crash or an outage has left.

use std::{collections::BTreeMap, time::Duration};

use circlestore_protocol::{Position, StoreId};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::{
    ClusterMirror, MirrorCopyError,
    copying::{trimming_of, unix_seconds},
    is_mirrored,
    layout::{self, Contents, FullCopy, StoreObjects},
    setting_aside::Losses,
};
use crate::{
    TransferError::{self, Diverged, Source},
    engine::{
        Batch, Engine, EngineError, Restriction, Upload,
        mirror::{MirrorError, passes_its_hash},
    },
    record::Tip,
    transfer::{LogReader, Original},
};

/// No full copy is made for less growth than this.
const LEAST_GROWTH_BYTES: u64 = 4 << 20;
/// A segment counts as this much at least, since each takes a request to read.
const SEGMENT_WEIGHT: u64 = 64 << 10;
const OBJECT_BYTES: usize = 4 << 20;
const CHUNKS_AT_ONCE: usize = 4;
/// A log that is rolled back while it is being read would never reach the end that it had.
const READ_WITHIN: Duration = Duration::from_secs(120);

impl ClusterMirror {
    /// Files a store, and returns the position up to which its own objects then hold it. A deleted
    /// store is erased instead, and counts as held to any position.
    ///
    /// What the engine has deleted leaves the mirror with the next full copy. One is made for that reason alone
    /// if the last is older than `keep_deleted`.
    pub async fn file(
        &self,
        store: StoreId,
        engine: &dyn Engine,
        keep_deleted: Duration,
    ) -> Result<Position, MirrorCopyError> {
        let restriction =
            async || Ok::<_, TransferError>(engine.restrictions().await.map_err(Source)?.of(store));
        loop {
            // In this order, an object counts as dropped only if no later copy can need it.
            let (objects, before) = (StoreObjects::list(self, store).await?, restriction().await?);
            let filed = match before.is_deleted {
                true => self.erase(store, objects).await,
                false => {
                    self.file_live(Original { store, engine }, objects, before, keep_deleted)
                        .await
                }
            };
            // While this relay was held up, another may have filed the store after it was deleted or restored.
            if restriction().await?.is_deleted == before.is_deleted {
                return filed;
            }
        }
    }

    async fn erase(
        &self,
        store: StoreId,
        objects: StoreObjects,
    ) -> Result<Position, MirrorCopyError> {
        self.put(&layout::deletion(store), &()).await?;
        self.0.delete(objects.all()).await?;
        let set_aside = self.0.list(&layout::lost(store)).await?;
        self.0
            .delete(set_aside.into_iter().map(|it| it.0).collect())
            .await?;
        Ok(Position(u64::MAX))
    }

    async fn file_live(
        &self,
        original: Original<'_>,
        objects: StoreObjects,
        restriction: Restriction,
        keep_deleted: Duration,
    ) -> Result<Position, MirrorCopyError> {
        let Original { store, engine } = original;
        let trim_points = original.trim_points().await?;
        let trimming = trimming_of(&trim_points);
        // The head comes first, so that the mirror gets every chunk that its records name.
        let head = engine.head(store).await.map_err(Source)?;
        // Whatever is left from before a deletion may be of a longer log than the one that was restored.
        let was_deleted = self.0.get(&layout::deletion(store)).await?.is_some();
        // It has been reinstated, or given a quota, and has yet to be restored.
        if head == Tip::default() && (was_deleted || objects.latest_number().is_none()) {
            return Ok(head.position);
        }
        let (chunks, mut dropped_chunks) = self.add_chunks(original, &objects).await?;

        let copy = match objects.latest_copy(self).await {
            _ if was_deleted => None,
            Err(MirrorError::Damaged(..))
                if objects
                    .segments()
                    .iter()
                    .any(|it| it.end.position > head.position) =>
            {
                return Err(MirrorError::Ahead(self.0.name(), store).into());
            }
            Err(MirrorError::Damaged(..)) => None,
            copy => copy?,
        };
        if self
            .keep_what_was_lost(original, &objects, copy, head)
            .await?
            == Losses::NotYetKnown
        {
            dropped_chunks.clear();
        }
        if let Some(copy) = copy
            && let Some(segments) = self.add_segments(original, &objects, &copy, head).await?
        {
            let growth = segments + dropped_chunks.values().sum::<u64>();
            let holds_deleted = copy.trimming != trimming || !dropped_chunks.is_empty();
            let is_old = unix_seconds().abs_diff(copy.made_at) >= keep_deleted.as_secs();
            if growth < LEAST_GROWTH_BYTES.max(copy.bytes / 2) && !(holds_deleted && is_old) {
                let contents = Contents {
                    end: head.position,
                    restriction,
                    halts: trim_points.halts,
                    ..chunks
                };
                self.put(&layout::contents(store, &copy), &contents).await?;
                if self.0.get(&layout::index_entry(store)).await?.is_none() {
                    self.put(&layout::index_entry(store), &()).await?;
                }
                return Ok(head.position);
            }
        }
        let segments = objects.segments().into_iter().map(|it| it.name);
        let replaced = segments.chain(dropped_chunks.into_keys()).collect();
        let number = objects.latest_number().map_or(1, |latest| latest + 1);
        let end = self
            .copy_in_full(original, number, replaced, restriction)
            .await?;
        if was_deleted {
            self.0.delete(vec![layout::deletion(store)]).await?;
        }
        Ok(end)
    }

    /// Reads a store's objects, and deletes those that fail their hashes, so that its next filing stores them again.
    /// Returns how many those were.
    pub async fn weed(&self, store: StoreId) -> Result<u64, MirrorError> {
        let mut damaged = 0;
        for name in StoreObjects::list(self, store).await?.replaceable() {
            if (self.0.get(&name).await?).is_some_and(|bytes| !passes_its_hash(&bytes)) {
                tracing::error!(
                    name,
                    "an object of the mirror is damaged, and is stored again"
                );
                self.0.delete(vec![name]).await?;
                damaged += 1;
            }
        }
        Ok(damaged)
    }

    /// Stores the records up to `head` that the mirror lacks, and returns the weight of all the store's segments.
    /// Returns none if the engine's log does not continue the mirror's, having been trimmed or resumed.
    async fn add_segments(
        &self,
        original: Original<'_>,
        objects: &StoreObjects,
        copy: &FullCopy,
        head: Tip,
    ) -> Result<Option<u64>, MirrorCopyError> {
        let (mut end, mut weight) = (copy.end, 0);
        for segment in objects.segments() {
            weight += segment.bytes.max(SEGMENT_WEIGHT);
            if (segment.after..segment.end.position).contains(&end.position) {
                end = segment.end;
            }
        }
        // The cluster has lost records. A new copy would destroy what may be the only one of them.
        if head.position < end.position {
            return Err(MirrorError::Ahead(self.0.name(), original.store).into());
        }
        if end != head {
            match original.check_continues(end, head).await {
                Err(Diverged) => return Ok(None),
                outcome => outcome?,
            }
        }
        let mut log = original.log_after(end);
        while let Some(records) = next_object(&mut log, head).await? {
            if log.has_passed_a_gap() {
                return Ok(None);
            }
            let name = layout::segment(original.store, end.position, log.tip());
            weight += self.put(&name, &records).await?.max(SEGMENT_WEIGHT);
            end = log.tip();
        }
        Ok(Some(weight))
    }

    /// Stores the chunks that the listing lacks. Returns their part of the contents, and the names and sizes of the
    /// chunks that the engine has dropped.
    pub(super) async fn add_chunks(
        &self,
        Original { store, engine }: Original<'_>,
        objects: &StoreObjects,
    ) -> Result<(Contents, BTreeMap<String, u64>), MirrorCopyError> {
        let mut unmatched = objects.chunks();
        let uploads = engine.uploads(store, None).await.map_err(Source)?;
        let (chunks, missing): (_, Vec<_>) = (uploads.into_iter().filter(is_mirrored))
            .partition(|it| unmatched.remove(&layout::chunk(store, it)).is_some());
        let add = |upload: Upload| async move {
            let bytes = engine.sound_chunk(store, upload.publisher, upload.chunk.hash);
            let Some(bytes) = bytes.await.map_err(Source)? else {
                return Ok((upload, false));
            };
            self.put_chunk(store, upload, bytes).await?;
            Ok::<_, MirrorCopyError>((upload, true))
        };
        let mut contents = Contents {
            chunks,
            ..Contents::default()
        };
        let mut adding = stream::iter(missing)
            .map(add)
            .buffer_unordered(CHUNKS_AT_ONCE);
        while let Some((upload, is_added)) = adding.try_next().await? {
            match is_added {
                true => contents.chunks.push(upload),
                false => contents.lost_chunks.push(upload),
            }
        }
        Ok((contents, unmatched))
    }
}

/// One object's worth of the records up to `end`.
pub(super) async fn next_object(
    log: &mut LogReader<'_>,
    end: Tip,
) -> Result<Option<Batch>, MirrorCopyError> {
    let read = tokio::time::timeout(READ_WITHIN, log.next(end, OBJECT_BYTES)).await;
    Ok(read.map_err(|late| Source(EngineError::unavailable(late)))??)
}
