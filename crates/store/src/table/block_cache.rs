//! The verified blocks of one run that lookups have read.
//!
//! Keys are uniform, so no block is hotter than another, and evicting one for another gains nothing.
//! A block stays until a merge replaces its run.

use super::entry::{Entry, parse_entries};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

/// The bytes that the runs of one table may still cache.
pub type BlockBudget = Arc<AtomicUsize>;

pub struct CachedBlock {
    bytes: Box<[u8]>,
    /// Each entry's tag and offset, so that a lookup reads few cache lines.
    slots: Box<[(u16, u16)]>,
}

/// Adjacent keys share their first bytes.
fn get_tag(key: &[u8; 32]) -> u16 {
    u16::from_le_bytes([key[30], key[31]])
}

impl CachedBlock {
    fn new(bytes: &[u8]) -> Self {
        let mut end = 0;
        let create_slot = |entry: Entry| {
            let offset = u16::try_from(end).expect("an entry that exceeds a block is alone");
            end += entry.get_encoded_length();
            (get_tag(entry.key), offset)
        };
        Self { bytes: bytes.into(), slots: parse_entries(bytes).map(create_slot).collect() }
    }

    pub fn find_entry(&self, key: &[u8; 32]) -> Option<Entry<'_>> {
        let slots = self.slots.iter().filter(|(tag, _)| *tag == get_tag(key));
        let mut entries =
            slots.flat_map(|(_, offset)| Entry::parse(&self.bytes[(*offset).into()..]));
        entries.find(|entry| entry.key == key)
    }
}

pub struct BlockCache {
    blocks: Box<[OnceLock<CachedBlock>]>,
    budget: BlockBudget,
    size_bytes: usize,
}

fn take_bytes(budget: &BlockBudget, size_bytes: usize) -> bool {
    budget.fetch_update(Relaxed, Relaxed, |bytes| bytes.checked_sub(size_bytes)).is_ok()
}

impl BlockCache {
    /// Returns `None` if the budget cannot hold a run of `size_bytes`. Newer runs are smaller and
    /// are searched first, so the budget is better spent on them.
    pub fn new(budget: &BlockBudget, block_count: usize, size_bytes: usize) -> Option<Self> {
        take_bytes(budget, size_bytes).then(|| Self {
            blocks: (0..block_count).map(|_| OnceLock::new()).collect(),
            budget: budget.clone(),
            size_bytes,
        })
    }

    pub fn find_block(&self, index: usize) -> Option<&CachedBlock> {
        self.blocks[index].get()
    }

    /// `bytes` must be verified.
    pub fn insert_block(&self, index: usize, bytes: &[u8]) {
        self.blocks[index].get_or_init(|| CachedBlock::new(bytes));
    }
}

impl Drop for BlockCache {
    fn drop(&mut self) {
        self.budget.fetch_add(self.size_bytes, Relaxed);
    }
}
