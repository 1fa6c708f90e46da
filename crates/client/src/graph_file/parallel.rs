//! Data-parallel primitives. Small inputs stay on the calling thread, because starting the thread
//! pool takes longer than a small job.

use foldhash::fast::RandomState;
use hashbrown::{HashTable, hash_table::Entry};
use rayon::prelude::*;
use std::hash::{BuildHasher, Hash};
use std::ops::Range;

/// The number of items in one parallel task.
pub const BLOCK_LENGTH: usize = 2048;
const MAX_SHARD_COUNT: usize = 16;

/// Applies `map` to consecutive ranges of at most `block_length` indexes that cover `0..count`.
pub fn map_blocks<T: Send>(
    count: usize,
    block_length: usize,
    map: impl Fn(Range<usize>) -> T + Sync,
) -> Vec<T> {
    let map_block = |block: usize| map(block * block_length..count.min((block + 1) * block_length));
    match count.div_ceil(block_length) {
        block_count @ ..=1 => (0..block_count).map(map_block).collect(),
        block_count => (0..block_count).into_par_iter().map(map_block).collect(),
    }
}

pub fn map_indexes<T: Send>(count: usize, map: impl Fn(usize) -> T + Send + Sync) -> Vec<T> {
    if count <= BLOCK_LENGTH {
        return (0..count).map(map).collect();
    }
    (0..count).into_par_iter().with_min_len(BLOCK_LENGTH).map(map).collect()
}

/// Maps each key of a sequence to the index of its first occurrence. It stores no keys.
pub struct KeyIndex<F> {
    get_key: F,
    hasher: RandomState,
    shards: Vec<HashTable<u32>>,
    /// Pairs of a repeated key's index and the index of its first occurrence, in no order.
    pub duplicates: Vec<(u32, u32)>,
}

/// Uses bits that `HashTable` does not. `shard_count` is a power of two.
fn select_shard(hash: u64, shard_count: usize) -> usize {
    (hash >> 32) as usize & (shard_count - 1)
}

impl<K: Hash + Eq, F: Fn(usize) -> K + Sync> KeyIndex<F> {
    pub fn new(key_count: usize, get_key: F) -> Self {
        let hasher = RandomState::default();
        let hashes = map_indexes(key_count, |index| hasher.hash_one(get_key(index)));
        let shard_count = match key_count {
            ..=BLOCK_LENGTH => 1,
            _ => rayon::current_num_threads().next_power_of_two().min(MAX_SHARD_COUNT),
        };
        let results = map_blocks(shard_count, 1, |shards| {
            let mut table = HashTable::with_capacity(key_count / shard_count * 9 / 8);
            let mut duplicates = Vec::new();
            for (index, &hash) in hashes.iter().enumerate() {
                if select_shard(hash, shard_count) != shards.start {
                    continue;
                }
                let get_hash = |other: &u32| hashes[*other as usize];
                let is_equal = |other: &u32| {
                    get_hash(other) == hash && get_key(*other as usize) == get_key(index)
                };
                match table.entry(hash, is_equal, get_hash) {
                    Entry::Occupied(first) => duplicates.push((index as u32, *first.get())),
                    Entry::Vacant(entry) => drop(entry.insert(index as u32)),
                }
            }
            (table, duplicates)
        });
        let (shards, duplicates): (Vec<_>, Vec<_>) = results.into_iter().unzip();
        Self { get_key, hasher, shards, duplicates: duplicates.concat() }
    }
}

/// Finds keys that were used or inserted recently without the cache misses of a [`KeyIndex`].
pub struct CachedIndex<'a, F> {
    index: &'a KeyIndex<F>,
    /// Direct-mapped: the high half of a key's hash, and its index.
    slots: Vec<(u32, u32)>,
}

impl<'a, K: Hash + Eq, F: Fn(usize) -> K> CachedIndex<'a, F> {
    /// `index` has at least one key, and no duplicates.
    pub fn new(index: &'a KeyIndex<F>, key_count: usize) -> Self {
        Self { index, slots: vec![(0, 0); (2 * key_count).next_power_of_two()] }
    }

    pub fn insert_index(&mut self, index: usize) {
        let hash = self.index.hasher.hash_one((self.index.get_key)(index));
        let slot = hash as usize & (self.slots.len() - 1);
        self.slots[slot] = ((hash >> 32) as u32, index as u32);
    }

    pub fn find_key(&mut self, key: K) -> Option<u32> {
        let KeyIndex { get_key, hasher, shards, .. } = self.index;
        let (hash, is_equal) =
            (hasher.hash_one(&key), |index: &u32| get_key(*index as usize) == key);
        let (slot, tag) = (hash as usize & (self.slots.len() - 1), (hash >> 32) as u32);
        if self.slots[slot].0 != tag || !is_equal(&self.slots[slot].1) {
            self.slots[slot] =
                (tag, *shards[select_shard(hash, shards.len())].find(hash, is_equal)?);
        }
        Some(self.slots[slot].1)
    }
}

/// For each index in `0..key_count`, the first index with an equal key.
pub fn find_first_occurrences<K: Hash + Eq>(
    key_count: usize,
    get_key: impl Fn(usize) -> K + Sync,
) -> Vec<u32> {
    let mut first_indexes: Vec<u32> = (0..key_count as u32).collect();
    for (index, first_index) in KeyIndex::new(key_count, get_key).duplicates {
        first_indexes[index as usize] = first_index;
    }
    first_indexes
}
