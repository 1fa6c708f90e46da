//! A map for keys that come in runs of nearby indexes, such as the chunks of an array.
//!
//! It has one hash table entry for each page of indexes. A run therefore takes 6 bytes for each
//! key instead of about 30, and a walk along it has few cache misses.

use foldhash::HashMap;
use std::hash::Hash;

const PAGE_LENGTH: u64 = 16;
const ABSENT: u32 = u32::MAX;

/// Maps a prefix and an index to a value below `u32::MAX`.
#[derive(Clone)]
pub struct PagedMap<Prefix> {
    page_indexes: HashMap<(Prefix, u64), u32>,
    pages: Vec<[u32; PAGE_LENGTH as usize]>,
}

impl<Prefix> Default for PagedMap<Prefix> {
    fn default() -> Self {
        Self { page_indexes: HashMap::default(), pages: Vec::new() }
    }
}

impl<Prefix: Hash + Eq> PagedMap<Prefix> {
    pub fn get(&self, prefix: Prefix, index: u64) -> Option<u32> {
        let page = &self.pages[*self.page_indexes.get(&(prefix, index / PAGE_LENGTH))? as usize];
        Some(page[(index % PAGE_LENGTH) as usize]).filter(|value| *value != ABSENT)
    }

    pub fn get_or_insert(&mut self, prefix: Prefix, index: u64, value: u32) -> &mut u32 {
        let page = self.page_indexes.entry((prefix, index / PAGE_LENGTH)).or_insert_with(|| {
            self.pages.push([ABSENT; _]);
            self.pages.len() as u32 - 1
        });
        let entry = &mut self.pages[*page as usize][(index % PAGE_LENGTH) as usize];
        if *entry == ABSENT {
            *entry = value;
        }
        entry
    }
}
