//! A map that is decoded entry by entry, as they are asked for. Opening an app then costs little
//! for a large roster.

mod pages;

use std::{
    borrow::Cow,
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned};

pub(super) use self::pages::Packer;
use self::pages::Pages;
use crate::{
    DeviceId, UserId,
    codec::{decode, decode_start, encode},
};

/// A decoded entry takes about twice the room of its bytes, and those stay. So this many are worth
/// letting go of.
const MANY_DECODED: usize = 2048;
/// A map is packed again once it has that many changed entries, and one for every so many that are
/// stored. The copying for each change is then bounded.
const STORED_A_CHANGE: usize = 16;

/// A key of a packed map.
pub(super) trait Key: Ord + Copy {
    /// Its first bits. They rise with the keys, and lookups are quickest if they are spread evenly.
    fn prefix(self) -> u16;
}

impl Key for UserId {
    fn prefix(self) -> u16 {
        u16::from_be_bytes([self.0[0], self.0[1]])
    }
}

impl Key for DeviceId {
    fn prefix(self) -> u16 {
        u16::from_be_bytes([self.0[0], self.0[1]])
    }
}

#[cfg(test)]
impl Key for u32 {
    fn prefix(self) -> u16 {
        self.try_into().unwrap_or(u16::MAX)
    }
}

/// An entry whose bytes are damaged counts as absent.
#[derive(Debug, Clone)]
pub(super) struct PackedMap<K, V> {
    stored: Arc<Pages<K>>,
    decoded: Arc<Decoded<V>>,
    /// What has been added, changed or removed since. It overrides what is stored.
    changed: BTreeMap<K, Option<V>>,
    /// The keys written since [`Self::take_touched`].
    touched: Vec<K>,
}

#[derive(Debug)]
struct Decoded<V> {
    /// One for each stored entry.
    values: Box<[OnceLock<Option<Box<V>>>]>,
    /// How many of them are set.
    count: AtomicUsize,
}

impl<V> Decoded<V> {
    fn none_of<K>(stored: &Pages<K>) -> Arc<Self> {
        Arc::new(Self {
            values: stored.keys().iter().map(|_| OnceLock::new()).collect(),
            count: AtomicUsize::new(0),
        })
    }
}

/// Where an entry's value is.
enum PackedOffset<'a, V> {
    Stored(usize),
    Changed(&'a V),
}

impl<K: Key, V: Clone + DeserializeOwned> PackedMap<K, V> {
    pub fn is_empty(&self) -> bool {
        self.places().next().is_none()
    }

    pub fn get(&self, key: K) -> Option<&V> {
        let stored = || self.at(self.stored.index_of(key)?);
        self.changed.get(&key).map_or_else(stored, Option::as_ref)
    }

    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        if !self.changed.contains_key(&key) {
            self.insert(key, self.get(key)?.clone());
        }
        self.touched.push(key);
        self.changed.get_mut(&key)?.as_mut()
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.touched.push(key);
        self.changed.insert(key, Some(value));
    }

    pub fn remove(&mut self, key: K) {
        self.touched.push(key);
        if self.stored.index_of(key).is_some() {
            self.changed.insert(key, None);
        } else {
            self.changed.remove(&key);
        }
    }

    /// Whether a map that has come from a peer has its keys in order, and no damaged entry.
    pub fn is_sound(&self) -> bool {
        let keys = self.stored.keys();
        keys.is_sorted_by(|a, b| a.0 < b.0) && (0..keys.len()).all(|index| self.at(index).is_some())
    }

    /// The keys that may have been written since the last call.
    pub fn take_touched(&mut self) -> Vec<K> {
        std::mem::take(&mut self.touched)
    }

    /// Lets go of the stored entries that have been decoded, if they are many.
    pub fn release_decoded(&mut self) {
        if self.decoded.count.load(Ordering::Relaxed) >= MANY_DECODED {
            self.decoded = Decoded::none_of(&self.stored);
        }
    }

    /// Lets go of its own bytes, and shares those of a map that has the same entries.
    pub fn share(&mut self, equal: &Self) {
        if !Arc::ptr_eq(&self.stored, &equal.stored) {
            self.stored = equal.stored.clone();
            self.decoded = equal.decoded.clone();
            self.changed = equal.changed.clone();
        }
    }

    /// In the order of the keys.
    pub fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        self.places().filter_map(|(key, place)| match place {
            PackedOffset::Stored(index) => Some((key, self.at(index)?)),
            PackedOffset::Changed(value) => Some((key, value)),
        })
    }

    /// The first fields of an entry, without decoding the rest or keeping anything. `H` is encoded as they are.
    pub fn head<H: DeserializeOwned + for<'a> From<&'a V>>(&self, key: K) -> Option<H> {
        match self.changed.get(&key) {
            Some(value) => value.as_ref().map(H::from),
            None => decode_start(self.stored.value(self.stored.index_of(key)?)).ok(),
        }
    }

    /// The same for every entry, in the order of the keys.
    pub fn heads<H: DeserializeOwned + for<'a> From<&'a V>>(&self) -> impl Iterator<Item = (K, H)> {
        self.places().filter_map(|(key, place)| match place {
            PackedOffset::Stored(index) => {
                Some((key, decode_start(self.stored.value(index)).ok()?))
            }
            PackedOffset::Changed(value) => Some((key, value.into())),
        })
    }

    fn at(&self, index: usize) -> Option<&V> {
        let first_time = || {
            self.decoded.count.fetch_add(1, Ordering::Relaxed);
            decode(self.stored.value(index)).ok()
        };
        self.decoded.values[index]
            .get_or_init(first_time)
            .as_deref()
    }

    fn places(&self) -> impl Iterator<Item = (K, PackedOffset<'_, V>)> {
        let mut stored = self
            .stored
            .keys()
            .iter()
            .map(|(key, _)| *key)
            .enumerate()
            .peekable();
        let mut changed = self.changed.iter().peekable();
        std::iter::from_fn(move || {
            loop {
                let next_changed = changed.peek().map(|(key, _)| **key);
                if let Some((index, key)) =
                    stored.next_if(|(_, key)| next_changed.is_none_or(|next| *key < next))
                {
                    return Some((key, PackedOffset::Stored(index)));
                }
                let (key, value) = changed.next()?;
                stored.next_if(|(_, overridden)| overridden == key);
                if let Some(value) = value {
                    return Some((*key, PackedOffset::Changed(value)));
                }
            }
        })
    }
}

impl<K: Key, V: Clone + Serialize + DeserializeOwned> PackedMap<K, V> {
    /// Encodes what has changed, and lets go of all that is decoded. The map is then cheap to clone.
    pub fn repack(&mut self) {
        let mut old = Arc::make_mut(&mut self.stored).take_values();
        let mut packer = Packer::default();
        for (key, place) in self.places() {
            match place {
                PackedOffset::Stored(index) => {
                    packer.append(key, old.advance_to(&self.stored, index))
                }
                PackedOffset::Changed(value) => packer.append(key, &encode(value)),
            }
        }
        *self = Self {
            touched: self.take_touched(),
            ..packer.finish().into()
        };
    }

    /// Does so if many entries have changed.
    pub fn repack_if_due(&mut self) {
        if self.changed.len() >= MANY_DECODED.max(self.stored.keys().len() / STORED_A_CHANGE) {
            self.repack();
        }
    }
}

impl<K, V> From<Pages<K>> for PackedMap<K, V> {
    fn from(stored: Pages<K>) -> Self {
        let decoded = Decoded::none_of(&stored);
        Self {
            stored: stored.into(),
            decoded,
            changed: BTreeMap::new(),
            touched: Vec::new(),
        }
    }
}

impl<K, V> Default for PackedMap<K, V> {
    fn default() -> Self {
        Pages::default().into()
    }
}

impl<K: Key, V: Clone + DeserializeOwned + PartialEq> PartialEq for PackedMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<K: Key, V: Clone + DeserializeOwned + Eq> Eq for PackedMap<K, V> {}

impl<K: Key + Serialize, V: Clone + Serialize + DeserializeOwned> Serialize for PackedMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let entries = self.places().map(|(key, place)| match place {
            PackedOffset::Stored(index) => (key, Cow::Borrowed(self.stored.value(index))),
            PackedOffset::Changed(value) => (key, Cow::Owned(encode(value))),
        });
        pages::serialize(entries, serializer)
    }
}

impl<'de, K: Deserialize<'de>, V> Deserialize<'de> for PackedMap<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Pages::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_only_a_bounded_share_of_its_entries_decoded() {
        let mut packed = PackedMap::<u32, u32>::default();
        for key in 0..10_000 {
            packed.insert(key, key + 1);
            packed.repack_if_due();
            assert!(packed.changed.len() < MANY_DECODED);
        }
        assert_eq!(packed.take_touched().len(), 10_000);
        let is_whole = |map: &PackedMap<_, u32>| {
            let entries = map.iter().map(|(key, value)| (key, *value));
            entries.eq((0..10_000).map(|key| (key, key + 1)))
        };
        assert!(is_whole(&packed));
        packed.release_decoded();
        assert!(packed.decoded.values.iter().all(|it| it.get().is_none()));
        assert!(is_whole(&packed));
    }

    #[test]
    fn a_large_map_finds_each_key_and_reads_heads_without_decoding() {
        #[derive(Debug, PartialEq, Deserialize)]
        struct Head(u32);
        impl From<&(u32, String)> for Head {
            fn from(value: &(u32, String)) -> Self {
                Self(value.0)
            }
        }
        // The later keys all fall in the last bucket.
        let keys = || (0..100_000).step_by(7);
        let mut packed = PackedMap::<u32, (u32, String)>::default();
        keys().for_each(|key| packed.insert(key, (key, "rest".into())));
        packed.repack();
        packed.remove(7);
        packed.insert(14, (14, "changed".into()));
        let expected = |key: u32| (key.is_multiple_of(7) && key != 7).then_some(Head(key));
        assert!((0..100_000).all(|key| packed.head(key) == expected(key)));
        assert!((packed.heads()).eq(keys().filter_map(|key| Some((key, expected(key)?)))));
        assert_eq!(packed.decoded.count.load(Ordering::Relaxed), 0);
        assert!((0..100_000).all(|key| packed.get(key).map(Head::from) == expected(key)));
    }

    #[test]
    fn it_behaves_as_a_map_through_any_number_of_encodings() {
        let (mut packed, mut plain) = (PackedMap::<u32, String>::default(), BTreeMap::new());
        for step in 0..500u32 {
            let key = step.wrapping_mul(2_654_435_761) % 97;
            match (packed.get_mut(key), plain.get_mut(&key)) {
                (Some(ours), Some(theirs)) => [ours, theirs]
                    .into_iter()
                    .for_each(|it: &mut String| it.push('+')),
                (None, None) => {
                    packed.insert(key, step.to_string());
                    plain.insert(key, step.to_string());
                }
                _ => panic!("only one has {key}"),
            }
            if step % 5 == 0 {
                packed.remove(step % 97);
                plain.remove(&(step % 97));
            }
            if step % 11 == 0 {
                packed.repack();
            }
            if step % 7 == 0 {
                packed = decode(&encode(&packed)).unwrap();
            }
            assert!(
                packed
                    .iter()
                    .eq(plain.iter().map(|(key, value)| (*key, value)))
            );
        }
    }
}
