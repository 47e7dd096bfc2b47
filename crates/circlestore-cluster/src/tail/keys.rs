//! Where a log lives in etcd.
//!
//! ```text
//! /circlestore/head/STORE              the log's tip: every append is conditional on it
//! /circlestore/batch/STORE/LAST-BYTES  one append
//! /circlestore/batch/moved             the last store whose head moved with no batch, so that watches hear of it
//! /circlestore/recent/STORE            the tip again, but only while the store has any batch
//! /circlestore/edition/STORE           how fresh a PostgreSQL node must be to answer for the store
//! /circlestore/halts/STORE/COUNT       how many stops and holds a sequencer must know of to append
//! ```
//!
//! A batch is named for its last position, so the first key after a position is the batch that
//! follows it. Its size is in its name because etcd can limit a read by count only, and one batch
//! may be 20,000 times as large as another.

use circlestore_protocol::{Position, StoreId};
use etcd_client::KeyValue;

use crate::{etcd::HEADS, fault::Fault, shard::Shard};

pub(super) const BATCHES: &str = "/circlestore/batch/";
pub(super) const MOVED: &str = "/circlestore/batch/moved";
pub(super) const RECENT: &str = "/circlestore/recent/";

pub(super) fn head(store: StoreId) -> String {
    format!("{HEADS}{store}")
}

pub(super) fn recent(store: StoreId) -> String {
    format!("{RECENT}{store}")
}

pub(super) fn recent_in(shard: Shard) -> String {
    format!("{RECENT}{shard}")
}

pub(super) fn edition(store: StoreId) -> String {
    format!("/circlestore/edition/{store}")
}

pub(super) fn halts(store: StoreId) -> String {
    format!("/circlestore/halts/{store}/")
}

pub(super) fn halt_count(store: StoreId, count: u64) -> String {
    format!("{}{count:020}", halts(store))
}

pub(super) fn count_of(halts: &KeyValue) -> Result<u64, Fault> {
    ending(halts, '/')
}

pub(super) fn batches(store: StoreId) -> String {
    format!("{BATCHES}{store}/")
}

pub(super) fn batches_in(shard: Shard) -> String {
    format!("{BATCHES}{shard}")
}

pub(super) fn batch(store: StoreId, last: Position, bytes: usize) -> String {
    format!("{}{:016x}-{bytes}", batches(store), last.0)
}

/// Sorts after every batch that ends by `position`, and before every other.
pub(super) fn boundary(store: StoreId, position: Position) -> String {
    format!("{}{:016x}", batches(store), position.next().0)
}

pub(super) fn bytes_of(batch: &KeyValue) -> Result<usize, Fault> {
    ending(batch, '-')
}

/// A batch's store, and its last position.
pub(super) fn store_and_end_of(batch: &KeyValue) -> Result<(StoreId, Position), Fault> {
    let parse = |key: &str| {
        let (store, name) = key.strip_prefix(BATCHES)?.split_once('/')?;
        let end = u64::from_str_radix(name.split_once('-')?.0, 16).ok()?;
        Some((store.parse().ok()?, Position(end)))
    };
    batch
        .key_str()
        .ok()
        .and_then(parse)
        .ok_or(Fault::DamagedCopy)
}

pub(super) fn store_of(kept: &KeyValue) -> Result<StoreId, Fault> {
    ending(kept, '/')
}

fn ending<T: std::str::FromStr>(kept: &KeyValue, separator: char) -> Result<T, Fault> {
    kept.key_str()
        .ok()
        .and_then(|key| key.rsplit(separator).next()?.parse().ok())
        .ok_or(Fault::DamagedCopy)
}
