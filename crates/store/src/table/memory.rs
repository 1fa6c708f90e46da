//! The newest entries of a table: encoded entries in chunks, and a hash table of their addresses.

use super::entry::{Entry, compute_digest, parse_entries};
use hashbrown::HashTable;
use hashfold_model::Hash;
use std::ops::RangeInclusive;

pub const ALL_KEYS: RangeInclusive<Hash> = Hash([0; 32])..=Hash([u8::MAX; 32]);

/// A single growing buffer would touch twice the memory, in sizes that the allocator cannot reuse.
const MAX_CHUNK_BYTES: usize = 64 << 10;

/// Lets the hash table grow, and a scan select its entries, without reading any key.
#[derive(Clone, Copy)]
struct Slot {
    digest: u32,
    key_prefix: u32,
    chunk: u32,
    /// An entry larger than `MAX_CHUNK_BYTES` is alone in its chunk.
    offset: u16,
    is_tombstone: bool,
}

impl Slot {
    fn read_entry<'a>(&self, chunks: &'a [Vec<u8>]) -> Entry<'a> {
        let bytes = &chunks[self.chunk as usize][self.offset.into()..];
        Entry::parse(bytes).expect("a slot points to an entry")
    }
}

fn get_key_prefix(key: &[u8; 32]) -> u32 {
    u32::from_be_bytes([key[0], key[1], key[2], key[3]])
}

/// The hash table takes its index from the low bits, and its tag from the high bits.
fn widen_digest(digest: u32) -> u64 {
    u64::from(digest) << 32 | u64::from(digest)
}

#[derive(Default)]
pub struct MemoryTable {
    /// Every entry in insertion order, replaced ones included. No entry spans two chunks.
    chunks: Vec<Vec<u8>>,
    entry_bytes: usize,
    slots: HashTable<Slot>,
}

impl MemoryTable {
    pub fn entry_count(&self) -> usize {
        self.slots.len()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.entry_bytes + 2 * size_of::<Slot>() * self.slots.len()
    }

    pub fn find_entry(&self, key: &[u8; 32], digest: u64) -> Option<Entry<'_>> {
        let digest = digest as u32;
        let is_match =
            |slot: &Slot| slot.digest == digest && slot.read_entry(&self.chunks).key == key;
        self.slots.find(widen_digest(digest), is_match).map(|slot| slot.read_entry(&self.chunks))
    }

    fn insert_entry(&mut self, entry: Entry) {
        let length = entry.get_encoded_length();
        let is_full =
            |chunk: &Vec<u8>| chunk.len() + length > chunk.capacity().min(MAX_CHUNK_BYTES);
        if self.chunks.last().is_none_or(is_full) {
            self.chunks.push(Vec::with_capacity(self.entry_bytes.min(MAX_CHUNK_BYTES).max(length)));
        }
        let (digest, chunk) = (compute_digest(entry.key) as u32, self.chunks.len() - 1);
        let slot = Slot {
            digest,
            key_prefix: get_key_prefix(entry.key),
            chunk: chunk as u32,
            offset: self.chunks[chunk].len() as u16,
            is_tombstone: entry.value.is_none(),
        };
        entry.append_to(&mut self.chunks[chunk]);
        self.entry_bytes += length;
        let is_match = |other: &Slot| {
            other.digest == digest && other.read_entry(&self.chunks).key == entry.key
        };
        let get_hash = |slot: &Slot| widen_digest(slot.digest);
        self.slots.entry(get_hash(&slot), is_match, get_hash).insert(slot);
    }

    pub fn insert_encoded(&mut self, entries: &[u8]) {
        parse_entries(entries).for_each(|entry| self.insert_entry(entry));
    }

    /// The entries of `keys` in key order, up to the `limit`-th that has a value.
    pub fn iterate_sorted(
        &self,
        keys: &RangeInclusive<Hash>,
        limit: usize,
    ) -> impl Iterator<Item = Entry<'_>> + use<'_> {
        let read_key = |slot: &Slot| slot.read_entry(&self.chunks).key;
        let compare_key = |slot: &Slot, key: &Hash| {
            slot.key_prefix.cmp(&get_key_prefix(&key.0)).then_with(|| read_key(slot).cmp(&key.0))
        };
        let mut slots = Vec::with_capacity(self.slots.len());
        let mut count = limit;
        for slot in &self.slots {
            if compare_key(slot, keys.start()).is_ge() && compare_key(slot, keys.end()).is_le() {
                slots.push(*slot);
                count = count.saturating_add(slot.is_tombstone.into());
            }
        }
        let compare_slots = |first: &Slot, second: &Slot| {
            let order = first.key_prefix.cmp(&second.key_prefix);
            order.then_with(|| read_key(first).cmp(read_key(second)))
        };
        if count < slots.len() {
            slots.select_nth_unstable_by(count, compare_slots);
            slots.truncate(count);
        }
        slots.sort_unstable_by(compare_slots);
        slots.into_iter().map(|slot| slot.read_entry(&self.chunks))
    }

    /// Encodes the result of [`Self::iterate_sorted`].
    pub fn encode_sorted(&self, keys: &RangeInclusive<Hash>, limit: usize) -> Vec<u8> {
        let mut output = Vec::new();
        self.iterate_sorted(keys, limit).for_each(|entry| entry.append_to(&mut output));
        output
    }
}
