//! Fetching a transfer's chunks. Each is checked, opened and kept on disk as it comes, so a
//! download resumes.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, AudienceKey, Chunk, Hash, Position, SealPurpose, codec::decode_canonical,
    message::ToRelay,
};

use super::routes;
use crate::{
    Result,
    sync::{
        batch::Batch,
        session::outgoing::Outgoing,
        state::{
            SyncState,
            transfer::{self, Transfer},
        },
    },
};

/// Enough to fill a fast link, and few enough that live blocks do not wait long behind them on a
/// slow one.
const BYTES_ON_THEIR_WAY: u64 = 768 << 10;
/// A request to a cache takes several round trips, and no block waits in line behind its answer.
const BYTES_FROM_A_CACHE: u64 = 4 << 20;
/// How long to wait before asking again, when a relay has no route to an audience.
const REST_MS: u64 = 2_000;

#[derive(Default)]
pub(in crate::sync) struct Downloads {
    asked: BTreeMap<Hash, (Audience, u32)>,
    /// The chunk that each import is waiting for.
    needed: BTreeMap<Audience, Hash>,
    to_rest: BTreeSet<Audience>,
    resting_until: BTreeMap<Audience, u64>,
    /// How far the session must have come before a relay has a route to offer.
    ask_again_at: BTreeMap<Audience, Position>,
}

impl Downloads {
    pub fn rest(&mut self, audience: Audience) {
        self.to_rest.insert(audience);
    }

    pub(in crate::sync) fn ask_again_at(&mut self, audience: Audience, position: Position) {
        self.ask_again_at.insert(audience, position);
    }

    pub fn is_too_early(&self, audience: Audience, delivered: Position) -> bool {
        self.ask_again_at
            .get(&audience)
            .is_some_and(|position| delivered < *position)
    }

    pub fn is_resting(&self, audience: Audience) -> bool {
        self.to_rest.contains(&audience) || self.resting_until.contains_key(&audience)
    }

    /// Asks for as many of the wanted chunks as may be on their way.
    pub fn ask(&mut self, sync_state: &SyncState, uses_cache: bool, outgoing: &mut Outgoing) {
        let most_bytes = match uses_cache {
            true => BYTES_FROM_A_CACHE,
            false => BYTES_ON_THEIR_WAY,
        };

        let mut bytes: u64 = self
            .asked
            .values()
            .map(|(_, bytes)| u64::from(*bytes))
            .sum();
        let transfers = sync_state.transfers.iter();
        for (&audience, transfer) in transfers.filter(|it| sync_state.may_download(*it.0)) {
            let (needed, mut wanted) = (self.needed.get(&audience), wanted(transfer));
            wanted.sort_by_key(|chunk| Some(&chunk.hash) != needed);
            for Chunk { hash, bytes: size } in wanted {
                if bytes >= most_bytes {
                    return;
                }
                if self.asked.insert(hash, (audience, size)).is_none() {
                    bytes += u64::from(size);
                    outgoing.push(ToRelay::GetChunk { audience, hash });
                }
            }
        }
    }

    /// Returns whether the store's rest has ended.
    pub fn end_rests(&mut self, now_ms: u64, outgoing: &mut Outgoing) -> bool {
        self.resting_until.extend(
            std::mem::take(&mut self.to_rest)
                .into_iter()
                .map(|it| (it, now_ms + REST_MS)),
        );
        let ended: Vec<_> = self
            .resting_until
            .extract_if(.., |_, until| *until <= now_ms)
            .collect();
        let next = self.resting_until.values().copied().min();
        if let Some(at) = next {
            outgoing.wake_by(at);
        }
        ended
            .iter()
            .any(|(audience, _)| *audience == Audience::Store)
    }

    /// Notes the chunk that an import is waiting for.
    pub fn need(&mut self, audience: Audience, hash: Hash) {
        self.needed.insert(audience, hash);
    }

    pub fn needed(&self) -> impl Iterator<Item = (&Audience, &Hash)> {
        self.needed.iter()
    }

    pub fn forget_need(&mut self, audience: Audience) {
        self.needed.remove(&audience);
    }
}

pub(in crate::sync) fn read_chunk(
    batch: &mut Batch<'_>,
    downloads: &mut Downloads,
    hash: Hash,
    sealed: Option<&[u8]>,
) -> Result<()> {
    let Some((audience, _)) = downloads.asked.remove(&hash) else {
        return Ok(());
    };
    let may_download = batch.sync_state.may_download(audience);
    let Some(transfer) = batch
        .sync_state
        .transfers
        .get_mut(&audience)
        .filter(|_| may_download)
    else {
        return Ok(());
    };
    let Some(run) = transfer
        .runs
        .iter()
        .find(|run| run.chunks.iter().any(|chunk| chunk.hash == hash))
    else {
        return Ok(());
    };
    // Missing or altered bytes are the relay's doing. The right bytes that do not open are the
    // publisher's.
    let (manifest, sealed) = (
        run.manifest,
        sealed.filter(|sealed| Chunk::of(sealed).hash == hash),
    );
    let open = |sealed| {
        AudienceKey::from_slice(&run.key)?.open(SealPurpose::Chunk, &decode_canonical(sealed).ok()?)
    };
    let Some(plain) = sealed.and_then(open) else {
        // A relay rightly keeps a shortcut's chunks from a member who has just been removed.
        if sealed.is_none() && batch.sync_state.shortcut_of(audience).is_some() {
            return routes::seek_another_route(batch, audience, &[manifest]);
        }
        return routes::give_up_transfer(batch, audience, &[manifest], sealed.is_some());
    };
    transfer::keep_chunk(batch.database, (audience, transfer), hash, &plain)?;
    batch.events.push(batch.sync_state.progress(audience));
    batch.unsaved.transfers.insert(audience);
    Ok(())
}

/// Whether the chunks have begun to arrive, and all that are still to come can be on their way at
/// once. A relay takes turns, so what is asked for along with the first chunks would delay them.
pub(super) fn is_nearly_downloaded(transfer: &Transfer) -> bool {
    let (all, here) = (transfer.bytes(), transfer.downloaded_bytes());
    (here > 0 || all == 0) && all - here <= BYTES_ON_THEIR_WAY
}

/// The chunks still to come, about in the order in which a merge of the runs will want them.
fn wanted(transfer: &Transfer) -> Vec<Chunk> {
    let shares = transfer.runs.iter().flat_map(|run| {
        run.chunks
            .iter()
            .enumerate()
            .map(|(index, chunk)| ((index << 20) / run.chunks.len(), *chunk))
    });
    let mut wanted: Vec<_> = shares
        .filter(|(_, chunk)| !transfer.downloaded.contains(&chunk.hash))
        .collect();
    wanted.sort_by_key(|(share, _)| *share);
    wanted.into_iter().map(|(_, chunk)| chunk).collect()
}
