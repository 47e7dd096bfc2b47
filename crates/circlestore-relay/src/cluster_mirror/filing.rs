//! Filing: bringing one store's own objects level with its engine.
//!
//! It starts from a listing, and reads only the engine. So it also fills whatever gap a crash or an outage has left.

use std::{collections::BTreeMap, time::Duration};

use circlestore_protocol::{Chunk, Position, StoreId};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::{
    ClusterMirror, MirrorCopyError,
    copying::{trimming_of, unix_seconds},
    is_mirrored,
    layout::{self, FullCopy, StoreObjects},
};
use crate::{
    TransferError::{Diverged, Source},
    engine::{Batch, Engine, EngineError, Upload, mirror::MirrorError},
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
        let original = Original { store, engine };
        // In this order, a chunk counts as dropped only if no later copy can need it.
        let objects = StoreObjects::list(self, store).await?;
        if engine
            .restrictions()
            .await
            .map_err(Source)?
            .of(store)
            .is_deleted
        {
            self.put(&layout::deletion(store), &()).await?;
            self.0.delete(objects.all()).await?;
            return Ok(Position(u64::MAX));
        }
        let dropped_chunks = self.add_chunks(original, &objects).await?;
        let trimming = trimming_of(&original.trim_points().await?);
        let head = engine.head(store).await.map_err(Source)?;

        let copy = match objects.latest_copy(self).await {
            Err(MirrorError::Damaged(..)) => None,
            copy => copy?,
        };
        if let Some(copy) = copy
            && let Some(segments) = self.add_segments(original, &objects, &copy, head).await?
        {
            let growth = segments + dropped_chunks.values().sum::<u64>();
            let holds_deleted = copy.trimming != trimming || !dropped_chunks.is_empty();
            let is_old = unix_seconds().abs_diff(copy.made_at) >= keep_deleted.as_secs();
            if growth < LEAST_GROWTH_BYTES.max(copy.bytes / 2) && !(holds_deleted && is_old) {
                return Ok(head.position);
            }
        }
        let segments = objects.segments().into_iter().map(|it| it.name);
        let replaced = segments.chain(dropped_chunks.into_keys()).collect();
        let number = objects.latest_number().map_or(1, |latest| latest + 1);
        self.copy_in_full(original, number, replaced).await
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

    /// Stores the chunks that the listing lacks. Returns the names and sizes of those that the engine has dropped.
    pub(super) async fn add_chunks(
        &self,
        Original { store, engine }: Original<'_>,
        objects: &StoreObjects,
    ) -> Result<BTreeMap<String, u64>, MirrorCopyError> {
        let mut unmatched = objects.chunks();
        let mut missing = engine.uploads(store, None).await.map_err(Source)?;
        missing
            .retain(|it| is_mirrored(it) && unmatched.remove(&layout::chunk(store, it)).is_none());
        let add = |upload: Upload| async move {
            let bytes = engine.chunk(store, upload.publisher, upload.chunk.hash);
            match bytes.await.map_err(Source)? {
                Some(bytes) if Chunk::of(&bytes) == upload.chunk => {
                    self.put_chunk(store, upload, bytes).await?
                }
                Some(_) => tracing::error!(%store, "a damaged chunk was not mirrored"),
                None => {}
            }
            Ok::<_, MirrorCopyError>(())
        };
        let adding = stream::iter(missing).map(add);
        (adding.buffer_unordered(CHUNKS_AT_ONCE).try_collect::<()>()).await?;
        Ok(unmatched)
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
