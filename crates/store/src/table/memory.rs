//! The newest entries of a table: encoded entries in one buffer, and a hash table of offsets.

use super::entry::{Entry, compute_digest, parse_entries};
use hashbrown::HashTable;
use hashfold_model::Hash;

/// Storing the digest lets the hash table grow without reading any key.
#[derive(Clone, Copy)]
struct Slot {
    digest: u64,
    offset: usize,
}

#[derive(Default)]
pub struct MemoryTable {
    /// Every entry in insertion order, replaced ones included.
    bytes: Vec<u8>,
    slots: HashTable<Slot>,
}

impl MemoryTable {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn entry_count(&self) -> usize {
        self.slots.len()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.bytes.len() + 2 * size_of::<Slot>() * self.slots.len()
    }

    fn read_entry(&self, slot: &Slot) -> Entry<'_> {
        Entry::parse(&self.bytes[slot.offset..]).expect("a slot points to an entry")
    }

    pub fn find_entry(&self, key: &[u8; 32], digest: u64) -> Option<Entry<'_>> {
        let is_match = |slot: &Slot| slot.digest == digest && self.read_entry(slot).key == key;
        self.slots.find(digest, is_match).map(|slot| self.read_entry(slot))
    }

    pub fn insert_entry(&mut self, entry: Entry, digest: u64) {
        let slot = Slot { digest, offset: self.bytes.len() };
        entry.append_to(&mut self.bytes);
        let is_match =
            |other: &Slot| other.digest == digest && self.bytes[other.offset..][..32] == *entry.key;
        self.slots.entry(digest, is_match, |other| other.digest).insert(slot);
    }

    pub fn insert_encoded(&mut self, entries: &[u8]) {
        parse_entries(entries)
            .for_each(|entry| self.insert_entry(entry, compute_digest(entry.key)));
    }

    /// Encodes the entries from `start` in key order, up to the `limit`-th that has a value.
    pub fn encode_sorted(&self, start: &Hash, limit: usize) -> Vec<u8> {
        let start = (start.get_prefix(), &start.0);
        let entries = self.slots.iter().map(|slot| self.read_entry(slot));
        let mut entries: Vec<_> = entries
            .map(|entry| (entry.get_sort_key(), entry.value))
            .filter(|(sort_key, _)| *sort_key >= start)
            .collect();
        let tombstone_count = entries.iter().filter(|(_, value)| value.is_none()).count();
        let count = limit.saturating_add(tombstone_count);
        if count < entries.len() {
            entries.select_nth_unstable_by_key(count, |(sort_key, _)| *sort_key);
            entries.truncate(count);
        }
        entries.sort_unstable_by_key(|(sort_key, _)| *sort_key);
        let mut output = Vec::new();
        entries
            .into_iter()
            .for_each(|((_, key), value)| Entry { key, value }.append_to(&mut output));
        output
    }
}
