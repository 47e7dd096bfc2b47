//! What a cluster's mirror holds.
//!
//! ```text
//! cluster                                 whose mirror it is
//! catalogue                               the stores that the index must have
//! recent/RELAY-NONCE                      new records of many stores
//! index/STORE                             says that the store has objects of its own
//! deleted/STORE                           says that what recent objects hold of it does not count
//! stores/STORE/copy-NUMBER                completes a full copy
//! stores/STORE/piece-NUMBER-NONCE-INDEX   part of one
//! stores/STORE/contents-NUMBER-NONCE      what must be there beside that copy, as of the last filing
//! stores/STORE/log-AFTER-LAST-LINK        a segment: the records between two positions
//! stores/STORE/chunk-PUBLISHER-HASH       one chunk
//! lost/STORE/POSITION/                    a mirror of its own: the store as it was, with records that the cluster lost
//! ```

use std::collections::BTreeMap;

use bytes::Bytes;
use circlestore_protocol::{DeviceId, Hash, Position, StoreId, message::EntryReceipt};
use data_encoding::HEXLOWER;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::ClusterMirror;
pub(super) use crate::engine::mirror::CLUSTER as OWNER;
use crate::{
    engine::{Batch, FiledReceipt, Restriction, Upload, mirror::MirrorError},
    record::Tip,
    state::Halts,
};

pub(super) const RECENT: &str = "recent";
pub(super) const DELETED: &str = "deleted";
pub(super) const INDEX: &str = "index";
pub(super) const STORES: &str = "stores";
pub(super) const CATALOGUE: &str = "catalogue";

/// A store as its engine had it, but for its chunks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FullCopy {
    pub number: u64,
    /// Tells its pieces from those of another try with the same number.
    pub nonce: u64,
    pub pieces: u64,
    pub bytes: u64,
    pub end: Tip,
    /// In seconds since 1970.
    pub made_at: u64,
    /// A hash of what the store's trim points had deleted or halted.
    pub trimming: Hash,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Piece {
    Records(Batch),
    /// Only a copy from before format 8 has this.
    Receipts(Vec<(DeviceId, EntryReceipt)>),
    /// With the anchor.
    TrimPoints(Bytes, Option<Bytes>),
    /// Says that the copy has [`Contents`]. One from before format 8 gets them with its next filing.
    HasContents,
    FiledReceipts(Vec<(DeviceId, FiledReceipt)>),
}

/// What a filing has left of a store beside its full copy. A listing cannot show what is missing, and this does.
///
/// It belongs to one copy, because only the next copy deletes anything that it names.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Contents {
    pub end: Position,
    pub chunks: Vec<Upload>,
    /// Chunks that were already damaged or missing in the engine.
    pub lost_chunks: Vec<Upload>,
    pub restriction: Restriction,
    /// They may be newer than those in the copy's trim points.
    pub halts: Halts,
}

pub(super) struct Segment {
    pub after: Position,
    pub end: Tip,
    pub name: String,
    pub bytes: u64,
}

/// One store's own objects, as a listing found them.
pub(super) struct StoreObjects {
    store: StoreId,
    sizes: BTreeMap<String, u64>,
}

impl StoreObjects {
    pub async fn list(mirror: &ClusterMirror, store: StoreId) -> Result<Self, MirrorError> {
        let listed = mirror.0.list(&format!("{STORES}/{store}")).await?;
        let sizes = listed.into_iter().collect();
        Ok(Self { store, sizes })
    }

    /// With its entry in the index.
    pub fn all(&self) -> Vec<String> {
        let index_entry = std::iter::once(index_entry(self.store));
        index_entry.chain(self.sizes.keys().cloned()).collect()
    }

    /// Those that a filing stores again, or replaces by a new copy, if they are missing.
    pub fn replaceable(&self) -> Vec<String> {
        let pieces = self.of_kind::<3>("piece").map(|it| it.1.clone());
        let segments = self.segments().into_iter().map(|it| it.name);
        pieces
            .chain(segments)
            .chain(self.chunks().into_keys())
            .collect()
    }

    /// The furthest record of a full copy and the segments.
    pub fn end(&self, copy: Option<FullCopy>) -> Tip {
        let ends = (self.segments().into_iter().map(|it| it.end)).chain(copy.map(|it| it.end));
        ends.max_by_key(|it| it.position).unwrap_or_default()
    }

    pub fn latest_number(&self) -> Option<u64> {
        let numbers = self.of_kind("copy").map(|([number], ..)| number as u64);
        numbers.max()
    }

    /// Fails as damaged if it cannot be read or lacks a piece, which is also so just after it was replaced.
    pub async fn latest_copy(
        &self,
        mirror: &ClusterMirror,
    ) -> Result<Option<FullCopy>, MirrorError> {
        let Some(name) = self.latest_number().map(|it| copy(self.store, it)) else {
            return Ok(None);
        };
        let is_whole = |copy: &FullCopy| {
            (0..copy.pieces).all(|index| self.sizes.contains_key(&piece(self.store, copy, index)))
        };
        match mirror.get(&name).await?.filter(is_whole) {
            None => Err(mirror.0.damaged(format!("part of {name} is missing"))),
            whole => Ok(whole),
        }
    }

    /// The objects of the copies that this one replaces, and of the tries that it has beaten.
    pub fn replaced_by(&self, latest: &FullCopy) -> Vec<String> {
        let (number, nonce) = (u128::from(latest.number), u128::from(latest.nonce));
        let copies = self.of_kind("copy").filter(|([its], ..)| *its < number);
        let is_beaten = |its, tried| its < number || its == number && tried != nonce;
        let pieces =
            (self.of_kind("piece")).filter(|([its, tried, _], ..)| is_beaten(*its, *tried));
        let contents =
            (self.of_kind("contents")).filter(|([its, tried], ..)| is_beaten(*its, *tried));
        let names = copies.map(|it| it.1).chain(pieces.map(|it| it.1));
        names.chain(contents.map(|it| it.1)).cloned().collect()
    }

    /// In order. They may overlap.
    pub fn segments(&self) -> Vec<Segment> {
        let segment = |([after, last, link], name, bytes): ([u128; 3], &String, u64)| Segment {
            after: Position(after as u64),
            end: Tip {
                position: Position(last as u64),
                link: link.to_be_bytes(),
            },
            name: name.clone(),
            bytes,
        };
        let segments = self.of_kind("log").map(segment);
        segments.sorted_by_key(|it| it.after).collect()
    }

    /// Their names and sizes.
    pub fn chunks(&self) -> BTreeMap<String, u64> {
        let prefix = format!("stores/{}/chunk-", self.store);
        let mut sizes = self.sizes.clone();
        sizes.retain(|name, _| name.starts_with(&prefix));
        sizes
    }

    /// The numbers, the name and the size of each.
    fn of_kind<const N: usize>(
        &self,
        kind: &str,
    ) -> impl Iterator<Item = ([u128; N], &String, u64)> {
        let prefix = format!("stores/{}/{kind}-", self.store);
        (self.sizes.iter())
            .filter_map(move |(name, bytes)| Some((numbers_in(name, &prefix)?, name, *bytes)))
    }
}

pub(super) fn new_recent(relay: u64) -> String {
    format!("{RECENT}/{relay}-{}", rand::random::<u64>())
}

pub(super) fn relay_of(recent: &str) -> Option<u64> {
    numbers_in(recent, &format!("{RECENT}/")).map(|[relay, _]| relay as u64)
}

pub(super) fn index_entry(store: StoreId) -> String {
    format!("{INDEX}/{store}")
}

pub(super) fn deletion(store: StoreId) -> String {
    format!("{DELETED}/{store}")
}

pub(super) fn lost(store: StoreId) -> String {
    format!("lost/{store}")
}

pub(super) fn copy(store: StoreId, number: u64) -> String {
    format!("stores/{store}/copy-{number}")
}

pub(super) fn piece(store: StoreId, copy: &FullCopy, index: u64) -> String {
    let FullCopy { number, nonce, .. } = copy;
    format!("stores/{store}/piece-{number}-{nonce}-{index}")
}

pub(super) fn contents(store: StoreId, copy: &FullCopy) -> String {
    format!("stores/{store}/contents-{}-{}", copy.number, copy.nonce)
}

/// The store whose full copy or segment has this name.
pub(super) fn store_with_records_in(name: &str) -> Option<StoreId> {
    let (_, store, object) = name.split('/').collect_tuple()?;
    (object.starts_with("copy-") || object.starts_with("log-")).then(|| store.parse().ok())?
}

pub(super) fn segment(store: StoreId, after: Position, end: Tip) -> String {
    let (last, link) = (end.position.0, u128::from_be_bytes(end.link));
    format!("stores/{store}/log-{}-{last}-{link}", after.0)
}

pub(super) fn chunk(store: StoreId, upload: &Upload) -> String {
    let hash = HEXLOWER.encode(&upload.chunk.hash.0);
    format!("stores/{store}/chunk-{}-{hash}", upload.publisher)
}

fn numbers_in<const N: usize>(name: &str, prefix: &str) -> Option<[u128; N]> {
    let numbers = name.strip_prefix(prefix)?.split('-');
    numbers.map_while(|it| it.parse().ok()).collect_array()
}
