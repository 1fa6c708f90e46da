//! An immutable file of entries in key order.
//!
//! Layout: blocks, the block index, the filter and a footer, each with its own checksum. The index
//! and the filter stay in memory, so a lookup reads one block. The file is renamed to its final
//! name only after it is synced.

use super::block_cache::{BlockBudget, BlockCache};
use super::entry::{Entry, compute_digest, parse_entries};
use super::filter::Filter;
use crate::disk::{Disk, DiskFile, TemporaryFile, append_checksum, read_u64, strip_checksum};
use crate::{Error, Result};
use hashfold_model::Hash;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

const BLOCK_BYTES: usize = 4096;
const WRITE_BYTES: usize = 1 << 20;
/// Bounds the dirty data behind which another file's sync can wait.
const SYNC_INTERVAL_BYTES: u64 = 16 << 20;
const FOOTER_BYTES: u64 = 4 * 8;

/// The numbers of the flushes whose entries a run holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlushRange {
    pub start: u64,
    pub end: u64,
}

impl FlushRange {
    pub fn format_file_name(self, table_name: &str) -> String {
        format!("{table_name}.{}-{}.run", self.start, self.end)
    }

    pub fn parse_suffix(suffix: &str) -> Option<Self> {
        let (start, end) = suffix.strip_suffix(".run")?.split_once('-')?;
        Some(Self { start: start.parse().ok()?, end: end.parse().ok()? })
    }
}

pub struct Run {
    pub flushes: FlushRange,
    pub entry_count: u64,
    file: Arc<dyn DiskFile>,
    /// The prefix of each block's first key.
    prefixes: Vec<u64>,
    /// The offset of each block, and the end of the last.
    offsets: Vec<u64>,
    filter: Filter,
    /// Decided at the first lookup.
    cache: OnceLock<Option<BlockCache>>,
    /// Blocks whose loss has been reported. A merge removes them.
    pub damaged_blocks: Mutex<BTreeSet<usize>>,
}

/// Receives the index of a damaged block, and fails if the read must not continue without it.
pub type DamageHandler<'a> = &'a dyn Fn(&Run, usize, Error) -> Result<()>;

fn read_section(file: &dyn DiskFile, range: Range<u64>) -> Result<Vec<u8>> {
    let mut bytes = file.read_range(range.start, (range.end - range.start) as usize)?;
    let length = strip_checksum(&bytes).map(<[u8]>::len);
    let create_error = || Error::corrupt(file.name(), format!("bad checksum of bytes {range:?}"));
    bytes.truncate(length.ok_or_else(create_error)?);
    Ok(bytes)
}

impl Run {
    pub fn open(disk: &dyn Disk, table_name: &str, flushes: FlushRange) -> Result<Self> {
        let name = flushes.format_file_name(table_name);
        let file =
            disk.open_file(&name)?.ok_or_else(|| Error::corrupt(&name, "file is missing"))?;
        let footer_offset = file.get_length()?.saturating_sub(FOOTER_BYTES);
        let footer = read_section(&*file, footer_offset..footer_offset + FOOTER_BYTES)?;
        let [index_offset, filter_offset, entry_count] = [0, 8, 16].map(|at| read_u64(&footer, at));
        if index_offset > filter_offset || filter_offset > footer_offset {
            return Err(Error::corrupt(&name, "footer does not match the file length"));
        }
        let index = read_section(&*file, index_offset..filter_offset)?;
        let prefixes = index.chunks_exact(16).map(|item| read_u64(item, 0)).collect();
        let offsets = index.chunks_exact(16).map(|item| read_u64(item, 8));
        let offsets = offsets.chain([index_offset]).collect();
        let filter = Filter(read_section(&*file, filter_offset..footer_offset)?);
        let (cache, damaged_blocks) = Default::default();
        Ok(Self { flushes, entry_count, file, prefixes, offsets, filter, cache, damaged_blocks })
    }

    pub fn block_count(&self) -> usize {
        self.prefixes.len()
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.offsets[self.block_count()]
    }

    pub fn is_unlinked(&self) -> bool {
        self.file.is_unlinked()
    }

    /// Replaces `output` with the entries of `blocks`, without those of damaged blocks.
    pub fn read_blocks(
        &self,
        blocks: Range<usize>,
        output: &mut Vec<u8>,
        handle_damage: DamageHandler,
    ) -> Result<()> {
        let base = self.offsets[blocks.start];
        match self.file.read_at(base, (self.offsets[blocks.end] - base) as usize, output) {
            Err(Error::Corrupt { .. }) => output.clear(),
            result => result?,
        }
        let mut length = 0;
        for block in blocks {
            let [start, end] = [block, block + 1].map(|i| (self.offsets[i] - base) as usize);
            match output.get(start..end).and_then(strip_checksum).map(<[u8]>::len) {
                Some(block_length) => {
                    if start != length {
                        output.copy_within(start..start + block_length, length);
                    }
                    length += block_length;
                }
                None => {
                    let detail = format!("block {block} is truncated or has a bad checksum");
                    handle_damage(self, block, Error::corrupt(self.file.name(), detail))?;
                }
            }
        }
        output.truncate(length);
        Ok(())
    }

    /// The index of the only block that can hold `key`. `buffer` is scratch space.
    pub fn find_block(
        &self,
        key: &Hash,
        buffer: &mut Vec<u8>,
        handle_damage: DamageHandler,
    ) -> Result<usize> {
        let prefix = key.get_prefix();
        let mut high = count_prefixes_through(&self.prefixes, prefix);
        if high == 0 || self.prefixes[high - 1] < prefix {
            return Ok(high.saturating_sub(1));
        }
        // Some blocks start with the key's prefix, so their first keys decide.
        let mut low = self.prefixes.partition_point(|first| *first < prefix);
        while low < high {
            let middle = low.midpoint(high);
            let mut intact = middle;
            self.read_blocks(intact..intact + 1, buffer, handle_damage)?;
            while buffer.is_empty() && intact + 1 < high {
                intact += 1;
                self.read_blocks(intact..intact + 1, buffer, handle_damage)?;
            }
            match Entry::parse(buffer).is_some_and(|first| *first.key <= key.0) {
                true => low = intact + 1,
                false => high = middle,
            }
        }
        Ok(low.saturating_sub(1))
    }

    pub fn find_entry<'a>(
        self: &'a Arc<Self>,
        (key, digest): (&Hash, u64),
        buffer: &'a mut BlockBuffer,
        budget: &BlockBudget,
        handle_damage: DamageHandler,
    ) -> Result<Option<Entry<'a>>> {
        if self.prefixes.is_empty() || !self.filter.may_contain(digest) {
            return Ok(None);
        }
        let block = self.find_block(key, &mut Vec::new(), handle_damage)?;
        let create_cache =
            || BlockCache::new(budget, self.block_count(), self.get_size_bytes() as usize);
        let cache = self.cache.get_or_init(create_cache).as_ref();
        if let Some(cached) = cache.and_then(|cache| cache.find_block(block)) {
            return Ok(cached.find_entry(&key.0));
        }
        if !buffer.source.as_ref().is_some_and(|(run, i)| Arc::ptr_eq(run, self) && *i == block) {
            buffer.source = None;
            self.read_blocks(block..block + 1, &mut buffer.bytes, handle_damage)?;
            buffer.source = Some((self.clone(), block));
            // A damaged block reads as empty.
            if let Some(cache) = cache.filter(|_| !buffer.bytes.is_empty()) {
                cache.insert_block(block, &buffer.bytes);
            }
        }
        Ok(parse_entries(&buffer.bytes).find(|entry| *entry.key == key.0))
    }
}

/// The block that a batch last read from a run. Keys in ascending order read each block once.
#[derive(Default)]
pub struct BlockBuffer {
    source: Option<(Arc<Run>, usize)>,
    bytes: Vec<u8>,
}

pub struct RunWriter {
    disk: Arc<dyn Disk>,
    file_name: String,
    temporary: TemporaryFile,
    run: Run,
    buffer: Vec<u8>,
    /// The offset in `buffer` of the unfinished block.
    block_start: usize,
    written_length: u64,
    synced_length: u64,
}

impl RunWriter {
    pub fn create(
        disk: &Arc<dyn Disk>,
        table_name: &str,
        flushes: FlushRange,
        max_entry_count: u64,
    ) -> Result<Self> {
        let file_name = flushes.format_file_name(table_name);
        let temporary = TemporaryFile::create(disk, &file_name)?;
        let run = Run {
            flushes,
            entry_count: 0,
            file: temporary.file.clone(),
            prefixes: Vec::new(),
            offsets: vec![0],
            filter: Filter::new(max_entry_count),
            cache: OnceLock::new(),
            damaged_blocks: Mutex::default(),
        };
        let (disk, buffer) = (disk.clone(), Vec::new());
        Ok(Self {
            disk,
            file_name,
            temporary,
            run,
            buffer,
            block_start: 0,
            written_length: 0,
            synced_length: 0,
        })
    }

    /// Keys must increase.
    pub fn append_entry(&mut self, entry: Entry) -> Result<()> {
        if self.buffer.len() - self.block_start + entry.get_encoded_length() > BLOCK_BYTES {
            self.finish_block();
            if self.buffer.len() >= WRITE_BYTES {
                self.write_buffer()?;
            }
        }
        if self.buffer.len() == self.block_start {
            self.run.prefixes.push(entry.get_sort_key().0);
        }
        entry.append_to(&mut self.buffer);
        self.run.filter.insert(compute_digest(entry.key));
        self.run.entry_count += 1;
        Ok(())
    }

    fn finish_block(&mut self) {
        if self.buffer.len() > self.block_start {
            append_checksum(&mut self.buffer, self.block_start);
            self.block_start = self.buffer.len();
            self.run.offsets.push(self.written_length + self.buffer.len() as u64);
        }
    }

    fn write_buffer(&mut self) -> Result<()> {
        self.run.file.write_at(self.written_length, &self.buffer)?;
        self.run.file.start_write_back(self.written_length, self.buffer.len() as u64);
        self.written_length += self.buffer.len() as u64;
        self.buffer.clear();
        self.block_start = 0;
        if self.written_length - self.synced_length >= SYNC_INTERVAL_BYTES {
            self.run.file.sync()?;
            self.synced_length = self.written_length;
        }
        Ok(())
    }

    /// Writes `bytes` with a checksum, and returns their offset.
    fn write_section(&mut self, bytes: Vec<u8>) -> Result<u64> {
        let offset = self.written_length;
        self.buffer = bytes;
        append_checksum(&mut self.buffer, 0);
        self.write_buffer().map(|()| offset)
    }

    /// Makes the run durable under its final name.
    pub fn finish(mut self) -> Result<Run> {
        self.finish_block();
        self.write_buffer()?;
        let index = self.run.prefixes.iter().zip(&self.run.offsets);
        let index =
            index.flat_map(|(prefix, offset)| [*prefix, *offset]).flat_map(u64::to_le_bytes);
        let index_offset = self.write_section(index.collect())?;
        let filter_offset = self.write_section(self.run.filter.0.clone())?;
        let footer = [index_offset, filter_offset, self.run.entry_count];
        self.write_section(footer.map(u64::to_le_bytes).concat())?;
        self.run.file.sync()?;
        self.temporary.rename_to(&self.file_name)?;
        self.disk.sync_directory()?;
        self.run.file = self.disk.open_file(&self.file_name)?.unwrap_or(self.run.file);
        self.run.prefixes.shrink_to_fit();
        self.run.offsets.shrink_to_fit();
        Ok(self.run)
    }
}

/// The number of `prefixes` that are at most `prefix`. Keys are usually uniform, so the search
/// widens from the expected index, and touches a few adjacent cache lines instead of twenty.
fn count_prefixes_through(prefixes: &[u64], prefix: u64) -> usize {
    let expected = ((u128::from(prefix) * prefixes.len() as u128) >> 64) as usize;
    let mut radius = 16;
    loop {
        let (start, end) = (expected.saturating_sub(radius), prefixes.len().min(expected + radius));
        if (start == 0 || prefixes[start] <= prefix)
            && prefixes.get(end).is_none_or(|next| *next > prefix)
        {
            return start + prefixes[start..end].partition_point(|first| *first <= prefix);
        }
        radius *= 4;
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn widening_search_agrees_with_binary_search() {
        for (length, shift) in [(0, 0), (1, 0), (5000, 0), (5000, 3), (5000, 56)] {
            let derive_prefix = |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> shift;
            let mut prefixes: Vec<u64> = (0..length).map(derive_prefix).collect();
            prefixes.sort_unstable();
            for prefix in (0..6000).map(derive_prefix).chain([u64::MAX]) {
                let expected = prefixes.partition_point(|first| *first <= prefix);
                assert_eq!(super::count_prefixes_through(&prefixes, prefix), expected);
            }
        }
    }
}
