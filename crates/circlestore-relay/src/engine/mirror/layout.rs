//! What a mirror holds.
//!
//! ```text
//! copies/NUMBER               lists the pieces of the folder's files as they were after that batch
//! pieces/NUMBER-TRY-INDEX     part of such a file
//! batches/NUMBER-TENURE       one batch
//! packs/FIRST-LAST            many batches, so that a relay heals with few requests
//! floor                       the mirror's id, and the highest number of a batch that may have been deleted
//! probe                       shows that the storage honours conditional writes
//! identity                    in a folder, tells it from the bare mount point
//! created                     says that an operator has chosen this place for a new mirror
//! unasked                     says that a relay with no store founded the mirror without that word
//! left                        says that its relay has gone on without it
//! ```
//!
//! A *tenure* is one relay's run of batches, and is named by the number of the claim that begins it.
//! The claim itself takes the next name of the tenure before. A relay stores several batches at once,
//! so some may land beyond its successor's claim. They are in the old tenure, and nobody reads them.
//!
//! A claim is never deleted, or a stalled relay would find its next name free.

use bytes::Bytes;
use circlestore_protocol::codec::decode;
use futures_util::{TryFutureExt, future::try_join_all};
use itertools::Itertools;
use serde::{Serialize, de::DeserializeOwned};

use super::{MirrorError, Place};
use crate::engine::{MARK, is_readable};

const MAGIC: &[u8; 8] = b"CSMIRROR";
const HEADER_BYTES: usize = 8 + 32 + 8;
const FLOOR: &str = "floor";

/// Only a cluster's mirror has this object.
pub(crate) const CLUSTER: &str = "cluster";
pub(super) const CREATED: &str = "created";
pub(super) const UNASKED: &str = "unasked";
pub(super) const LEFT: &str = "left";
pub(super) const BATCHES: &str = "batches";
pub(super) const PACKS: &str = "packs";
pub(super) const COPIES: &str = "copies";
pub(super) const PIECES: &str = "pieces";

pub(super) type ObjectHash = [u8; 32];

/// An object's name. Its numbers are padded, so that a listing is in order for a person too.
pub(super) fn name(folder: &str, numbers: &[u64]) -> String {
    let mut numbers = numbers.iter().map(|number| format!("{number:020}"));
    format!("{folder}/{}", numbers.join("-"))
}

/// Encodes an object, with a hash and this version's mark.
pub(crate) fn pack_up(value: &impl Serialize) -> (Bytes, ObjectHash) {
    let header = [&MAGIC[..], &[0; 32], &MARK.to_le_bytes()].concat();
    let mut bytes = postcard::to_extend(value, header).expect("every sequence has a known length");
    let hash = *blake3::hash(&bytes[40..]).as_bytes();
    bytes[8..40].copy_from_slice(&hash);
    (bytes.into(), hash)
}

/// Whether an object is as it was stored, whatever it holds.
pub(crate) fn passes_its_hash(bytes: &[u8]) -> bool {
    bytes.len() >= HEADER_BYTES
        && bytes[..8] == *MAGIC
        && blake3::hash(&bytes[40..]) == bytes[8..40]
}

/// Checks and decodes an object.
pub(crate) fn unpack<T: DeserializeOwned>(
    place: &Place,
    name: &str,
    bytes: &[u8],
) -> Result<(T, ObjectHash), MirrorError> {
    let damaged = || place.damaged(format!("{name} fails its hash"));
    let (header, body) = bytes
        .split_first_chunk::<HEADER_BYTES>()
        .filter(|_| passes_its_hash(bytes))
        .ok_or_else(damaged)?;
    let hash = std::array::from_fn(|index| header[8 + index]);
    match i64::from_le_bytes(std::array::from_fn(|index| header[40 + index])) {
        mark if is_readable(mark) => decode(body)
            .map(|value| (value, hash))
            .map_err(|error| place.damaged(format!("{name}: {error}"))),
        mark => Err(MirrorError::UnknownFormat(place.name(), mark)),
    }
}

/// An object in a listing.
#[derive(Debug, Clone)]
pub(super) struct Listed<const N: usize> {
    pub numbers: [u64; N],
    pub name: String,
    pub bytes: u64,
}

/// A folder's objects, in order. Any that a mirror would not have named so are left alone.
pub(super) async fn list<const N: usize>(
    place: &Place,
    folder: &str,
) -> Result<Vec<Listed<N>>, MirrorError> {
    let parse = |(found, bytes): (String, u64)| {
        let numbers = found.rsplit('/').next()?.split('-');
        let numbers: [u64; N] = numbers.map_while(|it| it.parse().ok()).collect_array()?;
        (found == name(folder, &numbers)).then_some(Listed {
            numbers,
            name: found,
            bytes,
        })
    };
    let listed = place.list(folder).await?.into_iter().filter_map(parse);
    Ok(listed.sorted_by_key(|it| it.numbers).collect())
}

/// A mirror's batches, packs and copies.
pub(super) struct Survey {
    pub batches: Vec<Listed<2>>,
    pub packs: Vec<Listed<2>>,
    pub copies: Vec<Listed<1>>,
}

/// A batch or a pack, and the numbers of the batches in it.
#[derive(Debug, Clone)]
pub(super) struct Span {
    pub first: u64,
    pub last: u64,
    pub name: String,
    pub bytes: u64,
    pub is_a_pack: bool,
}

impl Survey {
    /// A batch is deleted only once a pack or a copy has it, and a pack only once a copy does. So in
    /// this order, whatever one listing misses is in a later one.
    pub async fn take(place: &Place) -> Result<Self, MirrorError> {
        Ok(Self {
            batches: list(place, BATCHES).await?,
            packs: list(place, PACKS).await?,
            copies: list(place, COPIES).await?,
        })
    }

    pub fn latest_copy(&self) -> Option<u64> {
        self.copies.last().map(|copy| copy.numbers[0])
    }

    /// The highest number that a pack or a copy has.
    pub fn covered(&self) -> u64 {
        let packs = self.packs.iter().map(|pack| pack.numbers[1]);
        packs.chain(self.latest_copy()).max().unwrap_or_default()
    }

    /// The highest number in it, unless it is empty.
    pub fn end(&self) -> Option<u64> {
        let batches = self.batches.iter().map(|batch| batch.numbers[0]);
        let packs = self.packs.iter().map(|pack| pack.numbers[1]);
        batches.chain(packs).chain(self.latest_copy()).max()
    }

    /// How far the numbers after this one go without a gap.
    pub fn reach_from(&self, number: u64) -> u64 {
        let extend = |reach: u64, span: &Span| match span.first <= reach + 1 {
            true => reach.max(span.last),
            false => reach,
        };
        self.spans_from(number + 1).iter().fold(number, extend)
    }

    /// What holds the batches from a number on, in order.
    pub fn spans_from(&self, number: u64) -> Vec<Span> {
        let span = |listed: &Listed<2>, is_a_pack: bool| Span {
            first: listed.numbers[0],
            last: listed.numbers[usize::from(is_a_pack)],
            name: listed.name.clone(),
            bytes: listed.bytes,
            is_a_pack,
        };
        let is_packed = |number: u64| {
            let before = self.packs.partition_point(|it| it.numbers[0] <= number);
            before > 0 && number <= self.packs[before - 1].numbers[1]
        };
        let loose = self.batches.iter().filter(|it| !is_packed(it.numbers[0]));
        loose
            .map(|batch| span(batch, false))
            .chain(self.packs.iter().map(|pack| span(pack, true)))
            .filter(|span| span.last >= number)
            .sorted_by_key(|span| span.first)
            .collect()
    }
}

/// A batch that this relay has stored. A mirror that lacks it has been rolled back.
#[derive(Clone)]
pub(super) struct Landmark {
    pub number: u64,
    pub name: String,
    pub hash: ObjectHash,
}

/// The second guard against storing a batch under a name that deleting has freed.
///
/// A claim stops a relay that another has replaced. But a machine that is rolled back with its memory
/// has the next name of its own tenure, where there is no claim. So the floor is raised before anything
/// is deleted, and read beside every put. That also notices storage that was emptied or unmounted.
pub(super) struct Floor {
    place: Place,
    mirror: u64,
    height: tokio::sync::Mutex<u64>,
}

impl Floor {
    pub fn new(place: Place, mirror: u64, height: u64) -> Self {
        Self {
            place,
            mirror,
            height: height.into(),
        }
    }

    /// The mirror's id and the floor's height.
    pub async fn read(place: &Place) -> Result<Option<(u64, u64)>, MirrorError> {
        let found = place.get(FLOOR).await?;
        let unpacked = found.map(|bytes| unpack(place, FLOOR, &bytes));
        Ok(unpacked.transpose()?.map(|(floor, _)| floor))
    }

    pub async fn write(place: &Place, mirror: u64, height: u64) -> Result<(), MirrorError> {
        place.replace(FLOOR, pack_up(&(mirror, height)).0).await
    }

    /// Fails unless the place is this relay's mirror, and returns the height that it has there.
    pub async fn check_is_own(&self) -> Result<u64, MirrorError> {
        match Self::read(&self.place).await? {
            Some((mirror, height)) if mirror == self.mirror => Ok(height),
            Some(_) => Err(MirrorError::Taken(self.place.name())),
            None => Err(self.place.unavailable("its files are gone")),
        }
    }

    /// Fails if a batch of this number may have been stored and deleted, or if the mirror has lost one
    /// of the batches that it follows.
    pub async fn check_may_store(
        &self,
        number: u64,
        after: &[Landmark],
    ) -> Result<(), MirrorError> {
        let landmarks: Vec<_> = after.iter().map(|it| self.check_has(it)).collect();
        let (height, found) = tokio::join!(self.check_is_own(), try_join_all(landmarks));
        match height? < number {
            true => found.map(drop),
            false => Err(MirrorError::Taken(self.place.name())),
        }
    }

    async fn check_has(&self, batch: &Landmark) -> Result<(), MirrorError> {
        // A put has many landmarks. If one failed read failed it, flaky storage would pass hardly any.
        let read = || self.place.get_start(&batch.name, HEADER_BYTES);
        let header = read().or_else(|_| read()).or_else(|_| read()).await?;
        // The floor rises before a batch is deleted. But a relay that was replaced may have lowered it.
        let has_it = header.is_some_and(|it| it.get(8..40) == Some(&batch.hash[..]))
            || self.check_is_own().await? >= batch.number
            || Survey::take(&self.place).await?.covered() >= batch.number;
        match has_it {
            true => Ok(()),
            false => Err(MirrorError::RolledBack(self.place.name(), batch.number)),
        }
    }

    /// Deletes objects whose batches, up to `number`, are in a pack or a copy.
    pub async fn delete_through(&self, number: u64, names: Vec<String>) -> Result<(), MirrorError> {
        let mut height = self.height.lock().await;
        // Only a claim may create the floor, since its absence is an alarm.
        *height = self.check_is_own().await?.max(*height);
        if *height < number {
            Self::write(&self.place, self.mirror, number).await?;
            *height = number;
        }
        drop(height);
        self.place.delete(names).await
    }
}
