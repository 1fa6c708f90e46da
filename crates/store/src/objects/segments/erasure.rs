//! Overwrites the bytes of dead durable records, whose segment may never be compacted.
//!
//! A record's header stays, so that the records after it can still be listed. The index holds each
//! segment's dead bytes at its last erasure, so an open finds the erasures that a crash interrupted.

use super::{IndexValue, SegmentSet, WRITE_BYTES, decode_extent};
use crate::Result;
use crate::objects::record::{Extent, HEADER_BYTES, list_records};
use hashfold_model::{Hash, wire};
use std::ops::Range;

#[derive(Default)]
pub struct PendingErasure {
    ranges: Vec<Range<u64>>,
    /// `ranges` is incomplete.
    needs_scan: bool,
}

pub(super) fn derive_erasure_key(segment: u64) -> Hash {
    Hash(blake3::derive_key("hashfold segment erasure 1", &segment.to_le_bytes()))
}

fn get_payload_range(extent: &Extent) -> Range<u64> {
    extent.offset + HEADER_BYTES..extent.offset + extent.get_record_bytes()
}

impl SegmentSet {
    /// The caller holds `change_lock`, and the index no longer names `extent`.
    pub(super) fn queue_erasure(&self, extent: &Extent) {
        let mut erasures = self.pending_erasures.lock();
        erasures.entry(extent.segment).or_default().ranges.push(get_payload_range(extent));
    }

    pub(super) fn queue_interrupted_erasures(&self) -> Result<()> {
        for (segment, summary, _) in self.list_sealed_segments() {
            let value = self.index.get(&derive_erasure_key(segment))?;
            let erased_bytes = match value.as_deref().map(wire::decode) {
                Some(Ok(IndexValue::ErasedBytes(bytes))) => bytes,
                _ => 0,
            };
            if erased_bytes != summary.get_dead_bytes() {
                self.pending_erasures.lock().entry(segment).or_default().needs_scan = true;
            }
        }
        Ok(())
    }

    /// Must not run concurrently with `delete_segment`.
    pub fn erase_dead_records(&self, is_stopped: impl Fn() -> bool) -> Result<()> {
        let segments = Vec::from_iter(self.pending_erasures.lock().keys().copied());
        let mut result = Ok(());
        for segment in segments.into_iter().take_while(|_| !is_stopped()) {
            if let Err(error) = self.erase_in_segment(segment) {
                self.pending_erasures.lock().entry(segment).or_default().needs_scan = true;
                result = Err(error);
            }
        }
        result
    }

    fn erase_in_segment(&self, segment: u64) -> Result<()> {
        let change = self.change_lock.lock();
        let pending = self.pending_erasures.lock().remove(&segment).unwrap_or_default();
        let summary = self.segments.read().get(&segment).map(|segment| segment.summary);
        drop(change);
        let (Some(summary), Some(file)) = (summary, self.open_segment(segment)?) else {
            return Ok(());
        };
        let mut ranges = pending.ranges;
        if pending.needs_scan {
            let mut records = list_records(&*file, segment, 0)?;
            records.retain(|(_, extent)| extent.offset < summary.indexed_length);
            let hashes = Vec::from_iter(records.iter().map(|(hash, _)| *hash));
            let mut dead_ranges = Vec::new();
            self.index.read_batch(&hashes, |index, value| {
                if decode_extent(value) != Some(records[index].1) {
                    dead_ranges.push(get_payload_range(&records[index].1));
                }
            })?;
            // A damaged index omits live records, which the next open recovers.
            if self.index.has_lost_data() {
                return Ok(());
            }
            ranges = [ranges, dead_ranges].into_iter().flatten().collect();
        }
        // After a crash, the index must not list an erased record as a copy.
        self.index.sync_blocking()?;
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup();
        let (zeros, length) = (vec![0; WRITE_BYTES], file.get_length()?);
        for range in ranges {
            let end = range.end.min(length);
            for offset in (range.start..end).step_by(WRITE_BYTES) {
                file.write_at(offset, &zeros[..WRITE_BYTES.min((end - offset) as usize)])?;
            }
        }
        // This sync must not consume the write error of a concurrent commit.
        let appender = Some(self.appender.lock())
            .filter(|appender| appender.as_ref().is_some_and(|active| active.segment == segment));
        file.sync()?;
        drop(appender);
        let value = wire::encode(&IndexValue::ErasedBytes(summary.get_dead_bytes()));
        self.index.write_batch(&[(derive_erasure_key(segment), Some(&value))])
    }
}
