//! A map and a set that are one sorted vector each.
//!
//! A large store has tens of thousands of maps with about a dozen entries. A `BTreeMap` of that size
//! leaves more than half of its room empty. These have next to none to spare, and are encoded exactly
//! as a `BTreeMap` and a `BTreeSet` are.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Index,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A full vector grows by one entry, and by one more for each so many that it has.
const ENTRIES_A_SPARE: usize = 32;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct SortedMap<K, V>(Vec<(K, V)>);

impl<K: Ord, V> SortedMap<K, V> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        Some(&self.0[self.search(key).ok()?].1)
    }

    /// In the order of the keys.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.0.iter().map(|(key, value)| (key, value))
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.0.iter().map(|(key, _)| key)
    }

    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        let index = self.search(&key).unwrap_or_else(|index| {
            if self.0.len() == self.0.capacity() {
                self.0.reserve_exact(1 + self.0.len() / ENTRIES_A_SPARE);
            }
            self.0.insert(index, (key, V::default()));
            index
        });
        &mut self.0[index].1
    }

    pub fn retain(&mut self, mut keeps: impl FnMut(&K, &mut V) -> bool) {
        self.0.retain_mut(|(key, value)| keeps(key, value));
        self.0.shrink_to_fit();
    }

    fn search(&self, key: &K) -> Result<usize, usize> {
        self.0.binary_search_by(|(other, _)| other.cmp(key))
    }
}

impl<K, V> Default for SortedMap<K, V> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K: Ord, V> Index<&K> for SortedMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the map")
    }
}

impl<K: Ord + Serialize, V: Serialize> Serialize for SortedMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(key, value)| (key, value)))
    }
}

/// A peer may send keys twice, or out of order. They mean what they would to a `BTreeMap`.
impl<'de, K: Ord + Deserialize<'de>, V: Deserialize<'de>> Deserialize<'de> for SortedMap<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(|map| Self(map.into_iter().collect()))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Default)]
pub(super) struct SortedSet<K>(SortedMap<K, ()>);

impl<K: Ord + Copy> SortedSet<K> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// In order.
    pub fn iter(&self) -> impl Iterator<Item = K> {
        self.0.keys().copied()
    }

    pub fn insert(&mut self, key: K) {
        self.0.get_or_default(key);
    }

    pub fn remove(&mut self, key: &K) {
        self.0.retain(|other, ()| other != key);
    }
}

impl<K: Serialize> Serialize for SortedSet<K> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.0.iter().map(|(key, ())| key))
    }
}

impl<'de, K: Ord + Deserialize<'de>> Deserialize<'de> for SortedSet<K> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let keys = BTreeSet::deserialize(deserializer)?.into_iter();
        Ok(Self(SortedMap(keys.map(|key| (key, ())).collect())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[test]
    fn they_are_encoded_as_the_standard_map_and_set_are() {
        let (mut map, mut plain_map) = (SortedMap::<u32, u32>::default(), BTreeMap::new());
        let (mut set, mut plain_set) = (SortedSet::default(), BTreeSet::new());
        for step in 0..1000u32 {
            let key = step.wrapping_mul(2_654_435_761) % 397;
            *map.get_or_default(key) += step;
            *plain_map.entry(key).or_insert(0) += step;
            set.insert(key);
            plain_set.insert(key);
            if step % 5 == 0 {
                map.retain(|key, _| *key != step % 397);
                plain_map.remove(&(step % 397));
                set.remove(&(step % 397));
                plain_set.remove(&(step % 397));
            }
            assert_eq!(map.get(&(step % 397)), plain_map.get(&(step % 397)));
            assert_eq!(encode(&(&map, &set)), encode(&(&plain_map, &plain_set)));
            assert!(map.0.capacity() <= map.len() + map.len() / ENTRIES_A_SPARE);
        }
        let decoded = decode(&encode(&(&plain_map, &plain_set)));
        assert_eq!(decoded.ok(), Some((map, set)));
    }

    #[test]
    fn keys_that_come_twice_or_out_of_order_are_read_as_the_standard_map_reads_them() {
        let bytes = encode(&vec![(7u32, 1u32), (2, 2), (7, 3)]);
        let map: SortedMap<u32, u32> = decode(&bytes).unwrap();
        let plain: BTreeMap<u32, u32> = decode(&bytes).unwrap();
        assert!(map.iter().eq(&plain));
    }
}
