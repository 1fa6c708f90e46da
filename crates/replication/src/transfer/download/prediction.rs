//! Predicts the chunks that a reader needs next, from its earlier reads of the blob.
//!
//! Reads form *runs* of consecutive chunks. The prediction continues the current run or, if the last
//! runs began at equal distances, repeats it at that *stride*. Reading backwards is a negative stride.

use super::tracker::SEGMENT_CHUNK_COUNT;
use hashfold_model::CHUNK_BYTES;

const MAX_DEPTH: u64 = 128;
/// The chunks of one long read that are requested at once.
const MAX_READ_CHUNK_COUNT: u64 = 32;
/// The depth with which a reader starts if an earlier one has read this many chunks in a run.
const EXPECTED_RUN_DEPTH: u64 = 16;
const MIN_DEPTH: u64 = 4;
/// The depth is at most `MIN_DEPTH` and this fraction of the correct predictions, which bounds the
/// bytes that are wasted when the reader stops.
const WASTE_DIVISOR: u64 = 4;

pub struct ReadPredictor {
    size_bytes: u64,
    is_speculative: bool,
    /// The length of the first run of an earlier, similar reader, and then that of the previous run.
    expected_run_bytes: u64,
    run_start: u64,
    /// The latest read. It is empty before the first.
    read: std::ops::Range<u64>,
    previous_index: Option<u64>,
    stride_bytes: i64,
    /// The consecutive runs that began `stride_bytes` after their predecessors.
    stride_count: u64,
    /// The chunks to read ahead. It grows only when the reader has to wait.
    depth: u64,
    longest_run_bytes: u64,
}

impl ReadPredictor {
    /// `expected_run_bytes` is 0 if no earlier reader is known.
    pub fn new(size_bytes: u64, expected_run_bytes: u64) -> Self {
        Self {
            size_bytes,
            is_speculative: true,
            expected_run_bytes,
            run_start: 0,
            read: 0..0,
            previous_index: None,
            stride_bytes: 0,
            stride_count: 0,
            depth: if expected_run_bytes > 0 { EXPECTED_RUN_DEPTH } else { MIN_DEPTH },
            longest_run_bytes: 0,
        }
    }

    /// For a reader that names all the bytes that it needs in the length of its reads.
    pub fn without_speculation(size_bytes: u64) -> Self {
        Self { is_speculative: false, ..Self::new(size_bytes, 0) }
    }

    /// Before the first read, raises the expected length of the first run to `run_bytes`.
    pub fn expect_first_run(&mut self, run_bytes: u64) {
        if self.read.is_empty() {
            self.expected_run_bytes = self.expected_run_bytes.max(run_bytes);
        }
    }

    pub fn is_reading_from_start(&self) -> bool {
        self.run_start < CHUNK_BYTES
    }

    pub fn get_longest_run_bytes(&self) -> u64 {
        self.longest_run_bytes
    }

    /// Whether the current run began in the first chunk, and will probably end in the last.
    pub fn is_reading_whole_blob(&self) -> bool {
        let is_expected = self.expected_run_bytes >= self.size_bytes;
        self.is_reading_from_start() && (is_expected || self.read.end > self.size_bytes / 2)
    }

    /// Returns whether the read is in another chunk than the previous one.
    pub fn record_read(&mut self, offset: u64, length: u64) -> bool {
        let (index, current_index) = (offset / CHUNK_BYTES, self.read.start / CHUNK_BYTES);
        let is_first = self.read.is_empty();
        let is_new_chunk = is_first || index != current_index;
        if is_first {
            self.run_start = offset;
        } else if is_new_chunk {
            // Reading backwards returns to a chunk after a read that has crossed its end.
            if index != current_index + 1 && self.previous_index != Some(index) {
                self.start_run(offset, index + 1 == current_index);
            }
            self.previous_index = Some(current_index);
        }
        self.read = offset..offset.saturating_add(length.max(1)).min(self.size_bytes);
        self.longest_run_bytes =
            self.longest_run_bytes.max(self.read.end.saturating_sub(self.run_start));
        is_new_chunk
    }

    fn start_run(&mut self, offset: u64, is_preceding_chunk: bool) {
        let stride_bytes = match is_preceding_chunk {
            true => -(CHUNK_BYTES as i64),
            false => offset.wrapping_sub(self.run_start) as i64,
        };
        let is_repeated = stride_bytes.abs_diff(self.stride_bytes) < CHUNK_BYTES / 16;
        self.stride_count = if is_repeated { self.stride_count + 1 } else { 0 };
        self.expected_run_bytes = self.read.end.saturating_sub(self.run_start);
        (self.stride_bytes, self.run_start) = (stride_bytes, offset);
    }

    pub fn record_wait(&mut self) {
        self.depth = MAX_DEPTH.min(self.depth + 1 + self.depth / 8);
    }

    /// The chunk of the latest read, and then those that are expected, in their order.
    pub fn list_chunks(&self) -> Vec<u64> {
        let index = self.read.start / CHUNK_BYTES;
        let mut end = self.read.end.div_ceil(CHUNK_BYTES).min(index + MAX_READ_CHUNK_COUNT);
        if !self.is_speculative {
            return (index..end).collect();
        }
        let run_bytes = self.read.start.saturating_sub(self.run_start);
        let expected_end = self.run_start.saturating_add(self.expected_run_bytes);
        let expected_count = expected_end.div_ceil(CHUNK_BYTES).saturating_sub(index);
        let follows_expectation = self.read.start < expected_end;
        // A run from the start of a blob usually continues to its end.
        let waste_divisor = if self.run_start == 0 { WASTE_DIVISOR / 2 } else { WASTE_DIVISOR };
        let run_depth = (MIN_DEPTH * run_bytes / CHUNK_BYTES)
            .min(MIN_DEPTH + run_bytes / CHUNK_BYTES / waste_divisor);
        let depth = if follows_expectation { self.depth } else { self.depth.min(run_depth) };
        let mut run_end = index + 1 + depth;
        if depth >= 2 * SEGMENT_CHUNK_COUNT {
            run_end -= run_end % SEGMENT_CHUNK_COUNT;
        }
        if follows_expectation {
            run_end = run_end.min(index + expected_count);
        }
        end = end.max(run_end.min(self.size_bytes.div_ceil(CHUNK_BYTES)));
        let mut indexes = Vec::from_iter(index..end);
        let run_count = (2 * self.stride_count).min(MIN_DEPTH + self.stride_count / WASTE_DIVISOR);
        for run in (1..=run_count as i64).take_while(|_| self.stride_bytes != 0) {
            let start = self.run_start.checked_add_signed(self.stride_bytes.saturating_mul(run));
            let Some(start) = start.filter(|start| *start < self.size_bytes) else { break };
            let end = start.saturating_add(self.expected_run_bytes.max(1)).min(self.size_bytes);
            let room = (self.depth as usize + 1).saturating_sub(indexes.len());
            indexes.extend((start / CHUNK_BYTES..end.div_ceil(CHUNK_BYTES)).take(room));
        }
        indexes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    const SIZE_BYTES: u64 = 1000 * CHUNK_BYTES;

    /// Returns the reads whose chunks were not predicted, and the chunks that were never read.
    fn count_misses_and_waste(
        expected_run_bytes: u64,
        reads: impl Iterator<Item = (u64, u64)>,
    ) -> (usize, usize) {
        let mut predictor = ReadPredictor::new(SIZE_BYTES, expected_run_bytes);
        let (mut requested, mut read, mut miss_count) = (BTreeSet::new(), BTreeSet::new(), 0);
        for (mut offset, length) in reads {
            let end = offset + length;
            while offset < end {
                predictor.record_read(offset, end - offset);
                miss_count += usize::from(!requested.contains(&(offset / CHUNK_BYTES)));
                predictor.record_wait();
                requested.extend(predictor.list_chunks());
                read.insert(offset / CHUNK_BYTES);
                offset = (offset + 1).next_multiple_of(CHUNK_BYTES);
            }
        }
        (miss_count, requested.difference(&read).count())
    }

    #[test]
    fn regular_reads_are_predicted_with_bounded_waste() {
        let list_reads = |start: u64, stride: i64, length: u64, count: i64| {
            (0..count).map(move |index| (start.strict_add_signed(index * stride), length))
        };
        const MIB: i64 = 1 << 20;
        for (name, reads, max_miss_count, max_waste_count) in [
            ("whole", list_reads(0, MIB, CHUNK_BYTES, 1000), 2, 0),
            ("range", list_reads(100 << 20, MIB, CHUNK_BYTES, 64), 2, 20),
            ("strided", list_reads(5000, 7_000_000, 4096, 100), 4, 29),
            ("long strided", list_reads(0, 20 * MIB, 3 * CHUNK_BYTES, 50), 4, 5),
            ("backwards", list_reads(SIZE_BYTES - 100_000, -100_000, 100_000, 10_485), 4, 0),
            ("across a boundary", list_reads(CHUNK_BYTES - 10, 0, 4096, 1), 1, 0),
        ] {
            let (miss_count, waste_count) = count_misses_and_waste(0, reads);
            assert!(miss_count <= max_miss_count, "{name}: {miss_count} misses");
            assert!(waste_count <= max_waste_count, "{name}: {waste_count} wasted chunks");
        }
    }

    #[test]
    fn random_reads_request_only_their_chunks() {
        let reads = (1..100u64).map(|seed| (seed.pow(3) * 7_654_321 % 999 * CHUNK_BYTES, 4096));
        assert_eq!(count_misses_and_waste(4096, reads).1, 0);
    }

    #[test]
    fn an_expected_run_is_requested_at_once_and_no_further() {
        let reads = (100..164).map(|index| (index * CHUNK_BYTES, CHUNK_BYTES));
        assert_eq!(count_misses_and_waste(64 * CHUNK_BYTES, reads), (1, 0));
    }
}
