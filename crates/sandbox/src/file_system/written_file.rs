//! The bytes of a file that the procedure writes, or of its standard output.
//!
//! They are kept in the chunks of the blob that they may become. So growth copies nothing, every
//! allocation has a size that the next file reuses, and a chunk can move to the disk on its own.
//! Nothing here is metered: where a chunk is must not change an outcome or a usage figure.

use super::spilling::{continue_in_memory, convert_error};
use crate::guest_memory::copy_prefix;
use crate::process::Resources;
use bytes::Bytes;
use hashfold_model::chunks::{combine_hashes, hash_subtree};
use hashfold_model::{Abort, CHUNK_BYTES, Handle, Hash, Kind, Object, SpillFile};
use smallvec::SmallVec;
use std::io;

const CHUNK_LENGTH: usize = CHUNK_BYTES as usize;

struct SpilledCopy {
    /// Detects a disk that returns other bytes (I9), and is the chunk's hash in the blob.
    hash: Hash,
    length: usize,
    /// The offset in the execution's shared spill file, or `None` in the file's own.
    shared_offset: Option<u64>,
}

/// It is never empty, and has `bytes`, a `copy`, or both.
#[derive(Default)]
struct Chunk {
    bytes: Vec<u8>,
    /// `None` once the bytes have changed.
    copy: Option<Box<SpilledCopy>>,
    was_loaded: bool,
}

impl Chunk {
    fn discard_copy(&mut self, resources: &mut Resources<'_>) {
        if let Some(copy) = self.copy.take()
            && let Some(offset) = copy.shared_offset
        {
            resources.spilling.free_extent(offset, copy.length);
        }
    }
}

#[derive(Default)]
pub struct WrittenFile {
    size: u64,
    /// Each but the last has `CHUNK_BYTES`.
    chunks: SmallVec<[Chunk; 1]>,
    /// Has each spilled chunk at its offset, so that it becomes the blob's file without a copy.
    own_file: Option<Box<dyn SpillFile>>,
}

fn split_offset(offset: u64) -> (usize, usize) {
    ((offset / CHUNK_BYTES) as usize, (offset % CHUNK_BYTES) as usize)
}

impl WrittenFile {
    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// Reads from `offset`, which is below the size, up to the end of its chunk. Returns the count.
    pub fn read_chunk(
        &mut self,
        resources: &mut Resources<'_>,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<usize, Abort> {
        let (index, start) = split_offset(offset);
        Ok(copy_prefix(buffer, &self.load_chunk(resources, index)?.bytes[start..]))
    }

    /// Writes at `offset`, which is at most the size, up to the end of its chunk. `bytes` is not
    /// empty. Returns the count.
    pub fn write_chunk(
        &mut self,
        resources: &mut Resources<'_>,
        offset: u64,
        bytes: &[u8],
    ) -> Result<usize, Abort> {
        let (index, start) = split_offset(offset);
        let bytes = &bytes[..bytes.len().min(CHUNK_LENGTH - start)];
        if index == self.chunks.len() {
            self.chunks.push(Chunk::default());
        }
        let chunk = self.load_chunk(resources, index)?;
        chunk.discard_copy(resources);
        let (buffer, end) = (&mut chunk.bytes, start + bytes.len());
        if end > buffer.capacity() {
            let capacity = if index == 0 { end.max(2 * buffer.capacity()) } else { CHUNK_LENGTH };
            buffer.try_reserve_exact(capacity.min(CHUNK_LENGTH) - buffer.len()).map_err(
                |error| Abort::Transient(format!("cannot allocate {capacity} bytes: {error}")),
            )?;
        }
        let appended_bytes = &bytes[copy_prefix(&mut buffer[start..], bytes)..];
        buffer.extend_from_slice(appended_bytes);
        resources.spilling.resident_bytes += appended_bytes.len() as u64;
        self.size += appended_bytes.len() as u64;
        Ok(bytes.len())
    }

    /// `size` is less than the file's.
    pub fn truncate(&mut self, resources: &mut Resources<'_>, size: u64) -> Result<(), Abort> {
        self.remove_chunks(resources, size.div_ceil(CHUNK_BYTES) as usize);
        if let (index, length @ 1..) = split_offset(size) {
            let chunk = self.load_chunk(resources, index)?;
            chunk.discard_copy(resources);
            resources.spilling.resident_bytes -= (chunk.bytes.len() - length) as u64;
            chunk.bytes.truncate(length);
            if length < chunk.bytes.capacity() / 4 {
                chunk.bytes.shrink_to_fit();
            }
        }
        self.size = size;
        let result = self.own_file.as_ref().map_or(Ok(()), |file| file.truncate(size));
        result.map_err(|error| convert_error(resources, error))
    }

    pub fn delete(mut self, resources: &mut Resources<'_>) {
        self.remove_chunks(resources, 0);
    }

    fn remove_chunks(&mut self, resources: &mut Resources<'_>, first_index: usize) {
        for mut chunk in self.chunks.drain(first_index..) {
            chunk.discard_copy(resources);
            resources.spilling.resident_bytes -= chunk.bytes.len() as u64;
        }
    }

    fn load_chunk(
        &mut self,
        resources: &mut Resources<'_>,
        index: usize,
    ) -> Result<&mut Chunk, Abort> {
        let chunk = &mut self.chunks[index];
        if let Some(copy) = chunk.copy.as_ref().filter(|_| chunk.bytes.is_empty()) {
            if std::mem::replace(&mut chunk.was_loaded, true) {
                resources.spilling.raise_threshold(copy.length as u64);
                resources.reserve_memory()?;
            }
            let (file, offset) = match copy.shared_offset {
                Some(offset) => (&resources.spilling.shared_file, offset),
                None => (&self.own_file, index as u64 * CHUNK_BYTES),
            };
            let file = file.as_ref().expect("a spilled chunk has a file");
            let verify = |bytes: Vec<u8>| {
                (bytes.len() == copy.length && hash_subtree(index as u64, &bytes) == copy.hash)
                    .then_some(bytes)
                    .ok_or_else(|| {
                        io::Error::other("the disk returned other bytes than were written")
                    })
            };
            let result = file.read_at(offset, copy.length).and_then(verify);
            chunk.bytes = result.map_err(|error| convert_error(resources, error))?;
            resources.spilling.resident_bytes += copy.length as u64;
        }
        Ok(chunk)
    }

    /// Frees the memory of all chunks. After an error, the remaining ones are still in memory.
    pub fn spill_chunks(&mut self, resources: &mut Resources<'_>) -> Result<(), Abort> {
        if self.size > CHUNK_BYTES && self.own_file.is_none() {
            let result = resources.host.create_spill_file();
            self.own_file = Some(result.map_err(|error| convert_error(resources, error))?);
            // The first chunk may have been spilled while it was the only one.
            self.load_chunk(resources, 0)?.discard_copy(resources);
        }
        for (index, chunk) in (0..).zip(&mut self.chunks) {
            if chunk.copy.is_none() {
                let bytes = &chunk.bytes;
                let hash = hash_subtree(index, bytes);
                let result = match &self.own_file {
                    Some(file) => file.write_at(index * CHUNK_BYTES, bytes).map(|()| None),
                    None => resources.spilling.write_extent(resources.host, bytes).map(Some),
                };
                let shared_offset = result.map_err(|error| convert_error(resources, error))?;
                let copy = SpilledCopy { hash, length: bytes.len(), shared_offset };
                chunk.copy = Some(Box::new(copy));
            }
            resources.spilling.resident_bytes -= std::mem::take(&mut chunk.bytes).len() as u64;
        }
        Ok(())
    }

    /// Passes the bytes to the host. A chunk in the file's own spill file is not read or hashed again.
    pub fn store_blob(mut self, resources: &mut Resources<'_>) -> Result<Handle, Abort> {
        if self.size > CHUNK_BYTES && self.own_file.is_some() {
            match self.spill_chunks(resources) {
                Ok(()) => return self.store_own_file(resources),
                Err(abort) => {
                    let resident_bytes: usize = self.chunks.iter().map(|c| c.bytes.len()).sum();
                    continue_in_memory(resources, abort, self.size - resident_bytes as u64)?
                }
            }
        }
        for index in 0..self.chunks.len() {
            self.load_chunk(resources, index)?.discard_copy(resources);
        }
        self.own_file = None;
        resources.spilling.resident_bytes -= self.size;
        // A cache would not account for a buffer's spare capacity.
        let mut chunks = self.chunks.into_iter().map(|c| Bytes::from(c.bytes.into_boxed_slice()));
        resources.store_object(match self.size > CHUNK_BYTES {
            true => Object::from_chunks(chunks.collect()),
            false => Object::from_blob(chunks.next().unwrap_or_default()),
        })
    }

    /// All chunks are spilled.
    fn store_own_file(self, resources: &mut Resources<'_>) -> Result<Handle, Abort> {
        let copies = self.chunks.iter().filter_map(|chunk| chunk.copy.as_ref());
        let hashes = Bytes::from_iter(copies.flat_map(|copy| copy.hash.0));
        let blob = Handle { kind: Kind::Blob, size: self.size, hash: combine_hashes(&hashes) };
        resources.count_stored_object(&blob)?;
        resources.host.retain_spilled_blob(&blob);
        let result = self.own_file.expect("the caller checked it").store_blob(blob, hashes);
        result.map(|()| blob).map_err(|error| convert_error(resources, error))
    }
}
