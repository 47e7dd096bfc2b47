//! Keeping the records that a cluster has lost, and gone on without.
//!
//! The mirror may have the only copy of them, and has to follow the new log too. So before a filing follows that log,
//! it copies all that the mirror has of the store into a folder, which can be restored as any mirror can.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use circlestore_protocol::{Audience, Position, StoreId};
use tokio::sync::Mutex;

use super::{
    ClusterMirror, MirrorCopyError, NewRecords,
    layout::{self, FullCopy, OWNER, StoreObjects},
};
use crate::{
    TransferError::{self, Diverged},
    engine::{Batch, mirror::MirrorError},
    record::Tip,
    transfer::{Original, read_state},
};

/// The stores in each recent object. After a loss every store looks for its own, and need not read them all.
#[derive(Clone, Default)]
pub(super) struct RecentStores(Arc<Mutex<BTreeMap<String, BTreeSet<StoreId>>>>);

/// Whether a filing may delete what the engine lacks.
#[derive(PartialEq, Eq)]
pub(super) enum Losses {
    /// It may, since any have been set aside.
    Kept,
    /// The store is stopped, so what the engine lacks may have been lost, and not dropped.
    NotYetKnown,
}

impl ClusterMirror {
    /// Sets a store's objects aside if its log, which reaches `head`, has gone on without some of their records.
    pub(super) async fn keep_what_was_lost(
        &self,
        original: Original<'_>,
        objects: &StoreObjects,
        copy: Option<FullCopy>,
        head: Tip,
    ) -> Result<Losses, MirrorCopyError> {
        let (store, end) = (original.store, objects.end(copy));
        let (mut losses, mut recent) = (Losses::Kept, Batch::new());
        let mut has_lost = has_forked(original, end, head).await?;
        if !original.trim_points().await?.halts.is_empty() {
            let (trim_points, state) = read_state(store, original.engine).await?;
            if trim_points.halts.stop_the_store(&state) {
                losses = Losses::NotYetKnown;
            }
            if let Some(intact) = state.history().intact_for(end.position) {
                recent = self.recent_records(store).await?;
                recent.retain(|it| {
                    let is_returned = it.record.note.as_ref().is_some_and(|it| it.is_returned);
                    let position = it.record.position();
                    position <= intact || state.history().is_lost(position) && !is_returned
                });
                has_lost |= reach(end, &recent) > intact;
            }
        }
        if has_lost {
            let folder = format!("{}/{}", layout::lost(store), reach(end, &recent).0);
            self.set_aside(store, objects, recent, &folder).await?;
        }
        Ok(losses)
    }

    async fn set_aside(
        &self,
        store: StoreId,
        objects: &StoreObjects,
        recent: Batch,
        folder: &str,
    ) -> Result<(), MirrorError> {
        let inside = |name: &str| format!("{folder}/{name}");
        // It is copied last, so it says that an earlier filing has finished this.
        if self.0.get(&inside(OWNER)).await?.is_some() {
            return Ok(());
        }
        let recent = NewRecords::from([(store, recent)]);
        self.put(&inside(&layout::new_recent(0)), &recent).await?;
        for name in objects.all().into_iter().chain([OWNER.into()]) {
            if let Some(bytes) = self.0.get(&name).await? {
                self.0.replace(&inside(&name), bytes).await?;
            }
        }
        tracing::warn!(%store, folder, "the cluster has gone on without records that its mirror had; they are kept in this folder of the mirror");
        Ok(())
    }

    /// A store's records in the recent objects that are sound.
    async fn recent_records(&self, store: StoreId) -> Result<Batch, MirrorError> {
        let (RecentStores(known), mut records) = (&self.1, Batch::new());
        let mut known = known.lock().await;
        let names = BTreeSet::from_iter(self.list_recent().await?.into_iter().map(|it| it.1));
        known.retain(|name, _| names.contains(name));
        for name in names {
            if known
                .get(&name)
                .is_none_or(|stores| stores.contains(&store))
            {
                let mut all = match self.recent(&name).await {
                    Err(MirrorError::Damaged(..)) => continue,
                    all => all?,
                };
                known.insert(name, all.keys().copied().collect());
                records.extend(all.remove(&store).unwrap_or_default());
            }
        }
        Ok(records)
    }
}

/// Whether the log has passed the position of `end` by other records.
async fn has_forked(original: Original<'_>, end: Tip, head: Tip) -> Result<bool, TransferError> {
    if end == head || end.position > head.position {
        return Ok(false);
    }
    match original.check_continues(end, head).await {
        Err(Diverged) => Ok(end.position > original.trim_points().await?.trimmed(Audience::Store)),
        outcome => outcome.map(|()| false),
    }
}

fn reach(end: Tip, recent: &Batch) -> Position {
    recent
        .iter()
        .map(|it| it.record.position())
        .fold(end.position, Position::max)
}
