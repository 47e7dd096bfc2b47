//! The encoded entries of a packed map, in pages.
//!
//! The store's devices take over ten megabytes. In one buffer they would need as much again whenever
//! they were packed or hashed, and an allocator may never give that back.

use std::{borrow::Cow, sync::OnceLock};

use bytes::Bytes;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer, de::Error as _, ser::SerializeSeq as _,
};

use super::Key;

const ENTRIES_A_PAGE: usize = 256;
/// A search starts among the keys that have the same so many first bits.
const BUCKET_BITS: u32 = 12;
/// Fewer keys than this stay in the processor's cache, where a search of all is as quick.
const WORTH_BUCKETS: usize = 2048;

/// How the entries are encoded.
#[derive(Debug, Serialize, Deserialize)]
struct Stored<K> {
    /// In order, each with where its value ends.
    keys: Vec<(K, usize)>,
    values: Bytes,
}

/// [`Stored`], with its values cut into pages.
#[derive(Debug, Clone)]
pub(in crate::roster) struct Pages<K> {
    keys: Vec<(K, usize)>,
    values: PageValues,
    /// Where each bucket's keys begin, and where the last one's end.
    buckets: OnceLock<Box<[u32]>>,
}

#[derive(Debug, Clone, Default)]
pub(super) struct PageValues(Vec<Bytes>);

impl<K> Default for Pages<K> {
    fn default() -> Self {
        Self {
            keys: Vec::new(),
            values: PageValues::default(),
            buckets: OnceLock::new(),
        }
    }
}

impl<K> Pages<K> {
    pub(super) fn keys(&self) -> &[(K, usize)] {
        &self.keys
    }

    pub(super) fn index_of(&self, key: K) -> Option<usize>
    where
        K: Key,
    {
        let search = |keys: &[(K, usize)]| keys.binary_search_by(|it| it.0.cmp(&key)).ok();
        if self.keys.len() < WORTH_BUCKETS {
            return search(&self.keys);
        }
        let bucket_of = |key: K| usize::from(key.prefix() >> (u16::BITS - BUCKET_BITS));
        let buckets = self.buckets.get_or_init(|| {
            let mut counts = vec![0; (1 << BUCKET_BITS) + 1];
            (self.keys.iter()).for_each(|it| counts[bucket_of(it.0) + 1] += 1);
            let sums = counts.into_iter().scan(0, |sum, count| {
                *sum += count;
                Some(*sum)
            });
            sums.collect()
        });
        let [start, end] = [0, 1].map(|it| buckets[bucket_of(key) + it] as usize);
        Some(start + search(&self.keys[start..end])?)
    }

    pub(super) fn value(&self, index: usize) -> &[u8] {
        self.values.get(self, index)
    }

    /// Leaves only the keys.
    pub(super) fn take_values(&mut self) -> PageValues {
        std::mem::take(&mut self.values)
    }

    /// Where an entry's value would begin, if all were in one buffer.
    fn start_of(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |before| self.keys[before].1)
    }
}

impl PageValues {
    /// An entry's value, for one pass in order. It frees the page before.
    pub fn advance_to<K>(&mut self, keys: &Pages<K>, index: usize) -> &[u8] {
        if let Some(before) = (index / ENTRIES_A_PAGE).checked_sub(1) {
            self.0[before] = Bytes::new();
        }
        self.get(keys, index)
    }

    fn get<K>(&self, keys: &Pages<K>, index: usize) -> &[u8] {
        let page = index / ENTRIES_A_PAGE;
        let base = keys.start_of(page * ENTRIES_A_PAGE);
        &self.0[page][keys.start_of(index) - base..keys.start_of(index + 1) - base]
    }
}

/// Gathers encoded entries, without decoding them.
#[derive(Debug)]
pub(in crate::roster) struct Packer<K> {
    pages: Pages<K>,
    last_page: Vec<u8>,
}

impl<K> Default for Packer<K> {
    fn default() -> Self {
        Self {
            pages: Pages::default(),
            last_page: Vec::new(),
        }
    }
}

impl<K: Ord> Packer<K> {
    /// Returns false, and takes nothing, unless the key is after all the others.
    pub fn push(&mut self, key: K, value: &[u8]) -> bool {
        let is_next = self.pages.keys.last().is_none_or(|(last, _)| *last < key);
        if is_next {
            self.append(key, value);
        }
        is_next
    }

    pub(super) fn append(&mut self, key: K, value: &[u8]) {
        let end = self.pages.start_of(self.pages.keys.len()) + value.len();
        self.pages.keys.push((key, end));
        self.last_page.extend_from_slice(value);
        if self.pages.keys.len().is_multiple_of(ENTRIES_A_PAGE) {
            self.end_page();
        }
    }

    pub fn finish(mut self) -> Pages<K> {
        self.end_page();
        self.pages.keys.shrink_to_fit();
        self.pages
    }

    fn end_page(&mut self) {
        let page = Bytes::copy_from_slice(&self.last_page);
        self.pages.values.0.push(page);
        self.last_page.clear();
    }
}

/// Encodes entries as [`Stored`], without putting their values in one buffer.
pub(super) fn serialize<'a, K: Serialize, S: Serializer>(
    entries: impl Iterator<Item = (K, Cow<'a, [u8]>)>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let (mut keys, mut values, mut end) = (Vec::new(), Vec::new(), 0);
    for (key, value) in entries {
        end += value.len();
        keys.push((key, end));
        values.push(value);
    }
    (keys, Joined(values)).serialize(serializer)
}

/// It is encoded as one string of bytes, which is the same as a list of them.
struct Joined<'a>(Vec<Cow<'a, [u8]>>);

impl Serialize for Joined<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let length = self.0.iter().map(|piece| piece.len()).sum();
        let mut list = serializer.serialize_seq(Some(length))?;
        for piece in &self.0 {
            piece
                .iter()
                .try_for_each(|byte| list.serialize_element(byte))?;
        }
        list.end()
    }
}

impl<'de, K: Deserialize<'de>> Deserialize<'de> for Pages<K> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Stored { keys, values } = Stored::<K>::deserialize(deserializer)?;
        if !keys
            .iter()
            .map(|(_, end)| *end)
            .chain([values.len()])
            .is_sorted()
        {
            return Err(D::Error::custom("a value ends outside of its buffer"));
        }
        let mut start = 0;
        let page_of = |keys: &[(K, usize)]| {
            let end = keys.last().map_or(start, |(_, end)| *end);
            values.slice(std::mem::replace(&mut start, end)..end)
        };
        let values = PageValues(keys.chunks(ENTRIES_A_PAGE).map(page_of).collect());
        Ok(Self {
            keys,
            values,
            buckets: OnceLock::new(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{super::PackedMap, *};
    use crate::codec::{decode, encode};

    #[test]
    fn many_pages_are_encoded_as_one_buffer_would_be() {
        for count in [0, 1, 255, 256, 257, 1024, 1500] {
            let value_of = |key: u32| "x".repeat(key as usize % 7);
            let (mut map, mut keys, mut values) = (PackedMap::default(), Vec::new(), Vec::new());
            for key in 0..count {
                map.insert(key, value_of(key));
                if key % 300 == 299 {
                    map.repack();
                }
                values.extend(encode(&value_of(key)));
                keys.push((key, values.len()));
            }
            let values = values.into();
            let bytes = encode(&Stored { keys, values });
            assert_eq!(encode(&map), bytes);
            let mut decoded: PackedMap<u32, String> = decode(&bytes).unwrap();
            assert!((0..count).all(|key| decoded.get(key) == Some(&value_of(key))));
            decoded.repack();
            assert_eq!(encode(&decoded), bytes);
        }
    }

    #[test]
    fn values_that_overlap_or_end_beyond_the_buffer_are_refused() {
        for ends in [[2, 1], [1, 3]] {
            let keys = vec![(0u32, ends[0]), (1, ends[1])];
            let values = Bytes::from_static(&[0, 0]);
            assert!(decode::<Pages<u32>>(&encode(&Stored { keys, values })).is_err());
        }
    }
}
