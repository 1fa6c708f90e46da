//! Reads several sorted sources as one, for scans and merges.

use super::entry::Entry;
use super::run::{DamageHandler, Run};
use crate::Result;
use hashfold_model::Hash;
use std::ops::ControlFlow;

/// Reads start small for a short scan, and double up to this many blocks.
const MAX_READ_BLOCK_COUNT: usize = 64;

#[derive(Default)]
pub struct Cursor<'a> {
    entries: Vec<u8>,
    offset: usize,
    /// Supplies more entries, from `next_block`.
    run: Option<&'a Run>,
    next_block: usize,
    read_block_count: usize,
}

impl<'a> Cursor<'a> {
    pub fn from_entries(entries: Vec<u8>) -> Self {
        Self { entries, ..Self::default() }
    }

    /// Starts at the first entry of `run` whose key is at least `start`.
    pub fn from_run(run: &'a Run, start: &Hash, handle_damage: DamageHandler) -> Result<Self> {
        let next_block = run.find_block(start, &mut Vec::new(), handle_damage)?;
        let mut cursor =
            Self { run: Some(run), next_block, read_block_count: 1, ..Self::default() };
        cursor.advance(handle_damage)?;
        while cursor.get_entry().is_some_and(|entry| *entry.key < start.0) {
            cursor.advance(handle_damage)?;
        }
        Ok(cursor)
    }

    fn get_entry(&self) -> Option<Entry<'_>> {
        Entry::parse(&self.entries[self.offset..])
    }

    fn advance(&mut self, handle_damage: DamageHandler) -> Result<()> {
        self.offset += self.get_entry().map_or(0, Entry::get_encoded_length);
        while self.offset == self.entries.len()
            && let Some(run) = self.run
            && self.next_block < run.block_count()
        {
            let end = run.block_count().min(self.next_block + self.read_block_count);
            run.read_blocks(self.next_block..end, &mut self.entries, handle_damage)?;
            (self.offset, self.next_block) = (0, end);
            self.read_block_count = MAX_READ_BLOCK_COUNT.min(2 * self.read_block_count);
        }
        Ok(())
    }
}

/// Visits each key in order, with its entry from the first of `cursors` that has one.
pub fn visit_merged(
    mut cursors: Vec<Cursor>,
    handle_damage: DamageHandler,
    mut visit: impl FnMut(Entry) -> Result<ControlFlow<()>>,
) -> Result<()> {
    loop {
        let entries = cursors.iter().filter_map(Cursor::get_entry);
        let Some(entry) = entries.min_by_key(|entry| entry.get_sort_key()) else { return Ok(()) };
        let key = *entry.key;
        if visit(entry)?.is_break() {
            return Ok(());
        }
        for cursor in &mut cursors {
            if cursor.get_entry().is_some_and(|entry| *entry.key == key) {
                cursor.advance(handle_damage)?;
            }
        }
    }
}
