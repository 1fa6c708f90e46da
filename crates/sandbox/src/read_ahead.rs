//! What a reader keeps of the host's last chunk of a blob. A procedure cannot observe it.

use crate::process::Resources;
use bytes::Bytes;
use hashfold_model::Abort;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// The part of the host's last chunk that follows the previous read of a blob.
#[derive(Default)]
pub struct ReadAhead {
    offset: u64,
    bytes: Bytes,
    /// The position in the blob at which the previous read ended.
    pub read_end: u64,
    /// `None` while `bytes` is a slice, which keeps the host's whole chunk in memory.
    copy: Option<CountedCopy>,
}

/// Counts `byte_count` in `total_bytes` until it is dropped.
struct CountedCopy {
    byte_count: u64,
    total_bytes: Arc<AtomicU64>,
}

impl Drop for CountedCopy {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

impl ReadAhead {
    pub fn from_chunk(offset: u64, bytes: Bytes) -> Self {
        Self { offset, bytes, read_end: offset, copy: None }
    }

    /// The bytes from `position` in the blob. They are empty if it is outside the kept range.
    pub fn get_bytes_from(&self, position: u64) -> &[u8] {
        let start = position.checked_sub(self.offset);
        start.and_then(|start| self.bytes.get(start as usize..)).unwrap_or_default()
    }

    pub fn retains_chunk(&self) -> bool {
        self.copy.is_none() && !self.bytes.is_empty()
    }

    /// Replaces the slice of the host's chunk by a reserved copy of the next `max_bytes` or fewer.
    pub fn release_chunk(
        &mut self,
        resources: &mut Resources<'_>,
        max_bytes: usize,
    ) -> Result<(), Abort> {
        if !self.retains_chunk() {
            return Ok(());
        }
        self.bytes = self.bytes.slice((self.read_end - self.offset) as usize..);
        self.offset = self.read_end;
        let kept = &self.bytes[..self.bytes.len().min(max_bytes)];
        let (byte_count, total_bytes) = (kept.len() as u64, resources.read_ahead_bytes.clone());
        total_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.copy = Some(CountedCopy { byte_count, total_bytes });
        resources.reserve_memory()?;
        self.bytes = Bytes::copy_from_slice(kept);
        Ok(())
    }
}
