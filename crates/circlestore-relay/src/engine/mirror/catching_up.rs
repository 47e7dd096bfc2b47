//! Applies to a folder the batches that follow its cursor.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use circlestore_protocol::StoreId;
use futures_util::{StreamExt, future::try_join_all, stream};
use tokio_util::task::AbortOnDropHandle;

use super::{
    MirrorError, Place,
    applier::apply,
    batch::{Content, Cursor, Edit, Link, MirrorBatch},
    layout::{self, ObjectHash, Span},
};
use crate::{
    engine::{Embedded, Engine, EngineError},
    record::{LogHash, Tip},
};

/// A group is fetched all at once, and applied in one transaction.
const GROUP_OBJECTS: usize = 64;
const GROUP_BYTES: u64 = 32 << 20;
const GROUPS_AT_ONCE: usize = 3;

/// How a reading of the mirror ended.
pub(super) enum Reading {
    /// The folder has every batch.
    Level,
    /// The mirror does not have the folder's last batch.
    Unrelated,
    /// The batch after the folder's cursor is missing, though it was stored.
    Broken,
    /// The folder has writes that were ahead of the mirror, and another relay has gone on without them.
    Overtaken,
}

pub(super) struct CatchingUp<'a> {
    local: &'a Embedded,
    place: &'a Place,
    cursor: &'a mut Cursor,
    is_related: bool,
    confirmed: u64,
    tips: BTreeMap<StoreId, Tip>,
    unsent: BTreeSet<LogHash>,
}

impl<'a> CatchingUp<'a> {
    /// Reads `spans`, which start with the folder's last batch unless that `is_related` is known.
    pub async fn read(
        local: &'a Embedded,
        place: &'a Place,
        cursor: &'a mut Cursor,
        spans: Vec<Span>,
        is_related: bool,
    ) -> Result<Reading, MirrorError> {
        let unsent = local
            .unsent()
            .await
            .map_err(|error| local.unusable(error))?;
        let lasts = unsent.iter().filter_map(|(_, records)| records.last());
        let mut reader = Self {
            local,
            place,
            cursor,
            is_related,
            confirmed: 0,
            tips: BTreeMap::new(),
            unsent: lasts.map(|last| last.record.link).collect(),
        };
        let place = place.clone();
        let mut groups = stream::iter(group(spans))
            .map(move |spans| AbortOnDropHandle::new(tokio::spawn(fetch(place.clone(), spans))))
            .buffered(GROUPS_AT_ONCE);
        while let Some(fetched) = groups.next().await {
            let batches = fetched.map_err(|error| reader.place.unavailable(error))??;
            if !reader.apply(batches).await? {
                return Ok(Reading::Overtaken);
            }
        }
        Ok(match reader.is_related {
            false => Reading::Unrelated,
            true if reader.confirmed > reader.cursor.link.number => Reading::Broken,
            true => Reading::Level,
        })
    }

    /// Returns false if the folder has been overtaken.
    async fn apply(
        &mut self,
        batches: Vec<(MirrorBatch, ObjectHash)>,
    ) -> Result<bool, MirrorError> {
        let (mut cursor, mut edits) = (*self.cursor, Vec::new());
        for (batch, hash) in batches {
            self.confirmed = self.confirmed.max(batch.confirmed);
            self.is_related |= hash == cursor.link.hash;
            let is_a_claim = matches!(batch.content, Content::Claim { .. });
            // A claim does not say what it follows, so it proves nothing about the folder.
            let next = cursor.link.then(&batch, hash);
            let Some(next) = next.filter(|_| self.is_related || !is_a_claim) else {
                continue;
            };
            (self.is_related, cursor.link) = (true, next);
            // A relay puts its claim in its folder before it stores anything else. So this batch is
            // from another folder.
            if !is_a_claim && batch.tenure != cursor.own_tenure {
                cursor.has_healed = true;
                if !self.unsent.is_empty() {
                    return Ok(false);
                }
            }
            for (store, edit) in batch.into_edits() {
                let is_new = self.is_new(store, &edit).await?;
                // The folder that it was acknowledged from has had it all along.
                cursor.has_healed |= is_new && matches!(edit, Edit::Lagging(_));
                edits.push((store, edit));
            }
        }
        if cursor.link != self.cursor.link {
            // First, since a batch is read again only until the cursor has passed it.
            let followed = self.follow_restrictions(&edits).await;
            followed.map_err(|error| self.local.unusable(error))?;
            let applied = apply(self.local, &edits, cursor, &|_| false).await;
            applied.map_err(|error| self.local.unusable(error))?;
            *self.cursor = cursor;
        }
        Ok(true)
    }

    /// Makes the operator's changes that are among the edits, which a folder that was rolled back has lost.
    async fn follow_restrictions(&self, edits: &[(StoreId, Edit)]) -> Result<(), EngineError> {
        let mut before = self
            .local
            .mirrored_restrictions()
            .await?
            .unwrap_or_default();
        for (_, edit) in edits {
            if let Edit::NoteRestrictions(after) = edit {
                let before = std::mem::replace(&mut before, after.clone());
                self.local.redo_restrictions(before, after.clone()).await?;
            }
        }
        Ok(())
    }

    /// Whether an edit adds records that the folder lacks. It fails if they belong to another log.
    async fn is_new(&mut self, store: StoreId, edit: &Edit) -> Result<bool, MirrorError> {
        let Some(new_tip) = edit.new_tip() else {
            return Ok(false);
        };
        let tip = match self.tips.get(&store) {
            Some(tip) => *tip,
            None => (self.local.head(store).await).map_err(|error| self.local.unusable(error))?,
        };
        if edit.follows(tip) {
            self.tips.insert(store, new_tip);
            Ok(true)
        } else if self.unsent.remove(&new_tip.link) {
            Ok(false)
        } else {
            Err(MirrorError::NotItsFolder(
                self.place.name(),
                self.local.path().into(),
            ))
        }
    }
}

/// How far the batches in these objects continue a chain.
pub(super) async fn reach_of(
    place: &Place,
    mut link: Link,
    spans: Vec<Span>,
) -> Result<Link, MirrorError> {
    for spans in group(spans) {
        for (batch, hash) in fetch(place.clone(), spans).await? {
            link = link.then(&batch, hash).unwrap_or(link);
        }
    }
    Ok(link)
}

fn group(spans: Vec<Span>) -> Vec<Vec<Span>> {
    let (mut groups, mut bytes) = (Vec::<Vec<Span>>::new(), 0);
    for span in spans {
        match groups.last_mut() {
            Some(group) if group.len() < GROUP_OBJECTS && bytes < GROUP_BYTES => {
                bytes += span.bytes;
                group.push(span);
            }
            _ => {
                bytes = span.bytes;
                groups.push(vec![span]);
            }
        }
    }
    groups
}

/// The batches in these objects. One that a running relay has deleted since it was listed is left out.
pub(super) async fn fetch(
    place: Place,
    spans: Vec<Span>,
) -> Result<Vec<(MirrorBatch, ObjectHash)>, MirrorError> {
    let gets: Vec<_> = spans.iter().map(|span| place.get(&span.name)).collect();
    let mut batches = Vec::new();
    for (span, found) in spans.iter().zip(try_join_all(gets).await?) {
        let encoded: Vec<Bytes> = match found {
            Some(pack) if span.is_a_pack => layout::unpack(&place, &span.name, &pack)?.0,
            found => found.into_iter().collect(),
        };
        for bytes in encoded {
            batches.push(layout::unpack(&place, &span.name, &bytes)?);
        }
    }
    Ok(batches)
}
