//! Moves the written files of an execution to the host's disk when they exceed their memory.
//!
//! A file of several chunks gets its own spill file. The others share one, since the store keeps a
//! small object in no file of its own either.

use super::{Content, FileSystem};
use crate::HUGE_BUFFER_BYTES;
use crate::process::Resources;
use hashfold_model::{Abort, CHUNK_BYTES, Host, Map, SpillFile};
use std::io;

#[derive(Clone, Copy, Debug)]
pub struct SpillOptions {
    /// The memory for the standard output and the written files of one execution.
    pub threshold_bytes: u64,
    /// The threshold rises if an execution keeps returning to spilled chunks, or the disk is full, as
    /// long as the execution's whole reservation stays within this.
    pub max_memory_bytes: u64,
}

pub struct SpillState {
    options: SpillOptions,
    /// The memory beyond `threshold_bytes` that the files have asked for.
    requested_bytes: u64,
    /// The total length of the chunks in memory. It exceeds the threshold by at most two chunks.
    pub(super) resident_bytes: u64,
    pub(super) shared_file: Option<Box<dyn SpillFile>>,
    shared_length: u64,
    /// The offsets of the unused extents of `shared_file`, by their lengths, which are powers of two.
    free_extents: Map<usize, Vec<u64>>,
}

impl SpillState {
    pub fn new(options: Option<SpillOptions>) -> Self {
        let unlimited = SpillOptions { threshold_bytes: u64::MAX, max_memory_bytes: u64::MAX };
        Self {
            options: options.unwrap_or(unlimited),
            requested_bytes: 0,
            resident_bytes: 0,
            shared_file: None,
            shared_length: 0,
            free_extents: Map::default(),
        }
    }

    /// The threshold of an execution that reserves `other_bytes` besides its files. It falls again
    /// when those grow.
    pub fn compute_threshold_bytes(&self, other_bytes: u64) -> u64 {
        let SpillOptions { threshold_bytes, max_memory_bytes } = self.options;
        let free_bytes = max_memory_bytes.saturating_sub(other_bytes);
        let max_bytes = free_bytes - (free_bytes / 2).min(HUGE_BUFFER_BYTES);
        threshold_bytes.saturating_add(self.requested_bytes).min(max_bytes).max(threshold_bytes)
    }

    pub fn get_resident_bytes(&self) -> u64 {
        self.resident_bytes
    }

    /// Each random access to a spilled file would otherwise read and hash a whole chunk.
    pub(super) fn raise_threshold(&mut self, byte_count: u64) {
        self.requested_bytes = self.requested_bytes.saturating_add(byte_count);
    }

    /// Writes `bytes` to the shared file, and returns their offset.
    pub(super) fn write_extent(&mut self, host: &mut dyn Host, bytes: &[u8]) -> io::Result<u64> {
        let file = match &self.shared_file {
            Some(file) => file,
            None => self.shared_file.insert(host.create_spill_file()?),
        };
        let length = bytes.len().next_power_of_two();
        let offset = self.free_extents.get_mut(&length).and_then(Vec::pop).unwrap_or_else(|| {
            self.shared_length += length as u64;
            self.shared_length - length as u64
        });
        file.write_at(offset, bytes).map(|()| offset)
    }

    pub(super) fn free_extent(&mut self, offset: u64, length: usize) {
        self.free_extents.entry(length.next_power_of_two()).or_default().push(offset);
    }
}

/// A failure of the disk is an abort, and never an errno (I2).
pub(super) fn convert_error(resources: &Resources<'_>, error: io::Error) -> Abort {
    match error.kind() {
        io::ErrorKind::StorageFull => Abort::DiskFull { size_bytes: resources.file_bytes },
        _ => Abort::Transient(format!("cannot keep the step's files on the disk: {error}")),
    }
}

/// Returns `abort`, unless the disk is full and a raised threshold holds the resident chunks and
/// `load_bytes` more.
pub(super) fn continue_in_memory(
    resources: &mut Resources<'_>,
    abort: Abort,
    load_bytes: u64,
) -> Result<(), Abort> {
    resources.spilling.raise_threshold(u64::MAX);
    let threshold_bytes = resources.compute_spill_threshold();
    let SpillState { options, resident_bytes, .. } = resources.spilling;
    let fits_memory =
        threshold_bytes > options.threshold_bytes && resident_bytes + load_bytes <= threshold_bytes;
    match abort {
        Abort::DiskFull { .. } if fits_memory => resources.reserve_memory(),
        abort => Err(abort),
    }
}

impl FileSystem {
    pub fn spill_if_due(&mut self, resources: &mut Resources<'_>) -> Result<(), Abort> {
        let threshold_bytes = resources.compute_spill_threshold();
        if resources.spilling.resident_bytes <= threshold_bytes {
            return Ok(());
        }
        // One host call can write as much as `output_bytes` allows, and executes no fuel check.
        if (resources.is_cancelled)() {
            return Err(Abort::Cancelled);
        }
        self.spill_files(resources, threshold_bytes)
            .or_else(|abort| continue_in_memory(resources, abort, 0))
    }

    /// It visits every inode, so it frees at least half of the threshold. Small files go last, since
    /// they are written again when they are stored.
    fn spill_files(
        &mut self,
        resources: &mut Resources<'_>,
        threshold_bytes: u64,
    ) -> Result<(), Abort> {
        for (limit_bytes, min_size) in
            [(threshold_bytes, CHUNK_BYTES + 1), (threshold_bytes / 2, 1)]
        {
            if resources.spilling.resident_bytes <= limit_bytes {
                break;
            }
            let files = self.inodes.iter_mut().filter_map(|inode| match &mut inode.content {
                Content::Written(file) => Some(file),
                _ => None,
            });
            (files.chain([&mut self.standard_output]))
                .filter(|file| file.get_size() >= min_size)
                .try_for_each(|file| file.spill_chunks(resources))?;
        }
        Ok(())
    }
}
