//! Writes a blob of any size, chunk by chunk: to a file, in under 100 bytes of memory a chunk, or to
//! a download buffer.

use super::chunks::{check_hash, is_large_blob};
use super::download_buffer::DownloadBuffer;
use super::{CHUNK_BYTES, ChunkHashes, MemoryValue, ObjectStore, PendingReplica, Retention};
use crate::disk::{ReserveAccess, TemporaryFile, run_commit};
use crate::{Error, Result};
use bytes::Bytes;
use hashfold_model::chunks::{combine_hashes, hash_subtree};
use hashfold_model::{Handle, Hash, Kind, Object};
use hashfold_transport::watch;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

/// Keeps offsets far from overflow: 1 PiB.
const MAX_CHUNK_COUNT: u64 = 1 << 30;
/// The next holder of a replica may read it from this one, a few chunks behind.
const RECENT_CHUNK_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
struct ChunkState {
    hash: Hash,
    length: u32,
    is_written: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Writing,
    /// No new chunk is accepted.
    Sealed,
    Installed,
    /// A sync may have failed, so the file can never be trusted as durable.
    Failed,
}

enum Destination {
    File(TemporaryFile),
    Memory(DownloadBuffer),
}

struct Shared {
    store: ObjectStore,
    destination: Destination,
    /// The blob's hash, if the chunks that go to the file also enter the memory cache.
    kept_blob: Option<Hash>,
    expected: Option<ChunkHashes>,
    bypasses_page_cache: bool,
    replica: Option<Weak<PendingReplica>>,
    /// The latest chunks of a `replica`, with their indexes.
    recent_chunks: Mutex<VecDeque<(u64, Bytes)>>,
    chunks: watch::Sender<BTreeMap<u64, ChunkState>>,
    phase: Mutex<Phase>,
}

/// Dropping the last clone before [`finish`](Self::finish) deletes the file.
#[derive(Clone)]
pub struct BlobWriter(Arc<Shared>);

fn report_error<T>(replica: &Option<Weak<PendingReplica>>, result: Result<T>) -> Result<T> {
    if let (Some(replica), Err(error)) = (replica.as_ref().and_then(Weak::upgrade), &result) {
        _ = replica.result.set(Err(error.clone()));
    }
    result
}

impl BlobWriter {
    pub(super) fn create(
        store: &ObjectStore,
        expected: Option<ChunkHashes>,
        bypasses_page_cache: bool,
    ) -> Result<Self> {
        let shared = &store.shared;
        let replica = expected.as_ref().and_then(|h| shared.find_pending_replica(&h.handle().hash));
        if let Some(hashes) = expected.as_ref().filter(|_| replica.is_some()) {
            // A replica that does not fit is refused before it has taken the remaining space.
            let result = shared.retry_if_full(hashes.handle().size, ReserveAccess::None, || Ok(()));
            report_error(&replica, result)?;
        }
        // Any other pin shows that a step is about to read the blob.
        let awaited = expected.as_ref().filter(|hashes| {
            let blob = hashes.handle();
            replica.is_none()
                && is_large_blob(&blob)
                && shared.lifetimes.table.read().is_pinned(&blob.hash)
        });
        let destination = match awaited.and_then(|hashes| DownloadBuffer::reserve(store, hashes)) {
            Some(buffer) => Destination::Memory(buffer),
            None => {
                Destination::File(report_error(&replica, shared.blobs.create_temporary_file())?)
            }
        };
        let fits_cache = |blob: &Handle| shared.fits_memory_cache(blob);
        let kept_blob = awaited.map(ChunkHashes::handle).filter(fits_cache).map(|blob| blob.hash);
        let (chunks, phase) = (watch::Sender::default(), Mutex::new(Phase::Writing));
        Ok(Self(Arc::new(Shared {
            store: store.clone(),
            destination,
            kept_blob,
            expected,
            bypasses_page_cache: bypasses_page_cache || replica.is_some(),
            replica,
            recent_chunks: Mutex::default(),
            chunks,
            phase,
        })))
    }

    fn compute_chunk_hash(&self, index: u64, bytes: &[u8]) -> Result<Hash> {
        if let Some(expected) = &self.0.expected {
            return expected.verify_chunk(index, bytes).map(|()| expected.get_chunk_hash(index));
        }
        match bytes.len() as u64 {
            0 if index == 0 => Ok(Kind::Blob.hash_bytes(bytes)),
            1..=CHUNK_BYTES if index < MAX_CHUNK_COUNT => Ok(hash_subtree(index, bytes)),
            length => Err(Error::InvalidChunk(format!(
                "chunk {index} has {length} bytes, expected an index below {MAX_CHUNK_COUNT} and \
                 1 to {CHUNK_BYTES} bytes"
            ))),
        }
    }

    /// Blocks. Chunks may arrive in any order, from any thread, and more than once. Each has
    /// [`CHUNK_BYTES`] bytes, except the last.
    pub fn write_chunk(&self, index: u64, bytes: Bytes) -> Result<()> {
        self.write_hashed_chunk(index, self.compute_chunk_hash(index, &bytes)?, bytes)
    }

    /// Like [`Self::write_chunk`], for a caller that has computed the chunk's `hash` from `bytes`.
    pub fn write_hashed_chunk(&self, index: u64, hash: Hash, bytes: Bytes) -> Result<()> {
        let mut state = ChunkState { hash, length: bytes.len() as u32, is_written: false };
        // The index is claimed first, so that different bytes can never overwrite a chunk.
        let phase = self.0.phase.lock();
        if *phase != Phase::Writing && !self.has_chunk(index) {
            return Err(Error::InvalidChunk(format!("chunk {index} arrived after finish")));
        }
        self.0.chunks.send_if_modified(|chunks| {
            state = *chunks.entry(index).or_insert(state);
            false
        });
        drop(phase);
        check_hash(state.hash, hash)?;
        if !state.is_written {
            match &self.0.destination {
                Destination::Memory(buffer) => buffer.write_chunk(index, bytes),
                Destination::File(temporary) => {
                    report_error(&self.0.replica, self.write_to_file(temporary, index, bytes))?
                }
            }
            let state = ChunkState { is_written: true, ..state };
            self.0.chunks.send_modify(|chunks| _ = chunks.insert(index, state));
        }
        Ok(())
    }

    fn write_to_file(&self, temporary: &TemporaryFile, index: u64, bytes: Bytes) -> Result<()> {
        let (store, file) = (&self.0.store.shared, &temporary.file);
        store.retry_if_full(bytes.len() as u64, ReserveAccess::None, || {
            match self.0.bypasses_page_cache {
                true => file.write_directly(index * CHUNK_BYTES, &bytes),
                false => file.write_at(index * CHUNK_BYTES, &bytes),
            }
        })?;
        if self.0.replica.is_some() {
            let mut chunks = self.0.recent_chunks.lock();
            if chunks.len() == RECENT_CHUNK_COUNT {
                chunks.pop_front();
            }
            chunks.push_back((index, bytes.clone()));
        }
        if self.0.expected.is_none() {
            file.start_write_back(index * CHUNK_BYTES, bytes.len() as u64);
        }
        if let Some(hash) = self.0.kept_blob {
            store.keep_in_memory((hash, Some(index)), MemoryValue::Chunk(bytes));
        }
        Ok(())
    }

    fn find_chunk(&self, index: u64) -> Option<ChunkState> {
        self.0.chunks.borrow().get(&index).copied().filter(|chunk| chunk.is_written)
    }

    pub fn has_chunk(&self, index: u64) -> bool {
        self.find_chunk(index).is_some()
    }

    /// Blocks, and returns verified bytes. It also works after [`finish`](Self::finish).
    pub fn read_chunk(&self, index: u64) -> Result<Option<Bytes>> {
        let Some(chunk) = self.find_chunk(index) else { return Ok(None) };
        let file = match &self.0.destination {
            Destination::Memory(buffer) => return Ok(Some(buffer.read_chunk(index))),
            Destination::File(temporary) => &temporary.file,
        };
        let find_kept_chunk = |hash| self.0.store.shared.find_chunk_in_memory(&hash, index);
        if let Some(bytes) = self.0.kept_blob.and_then(find_kept_chunk) {
            return Ok(Some(bytes));
        }
        if let Some((_, bytes)) = self.0.recent_chunks.lock().iter().find(|(i, _)| *i == index) {
            return Ok(Some(bytes.clone()));
        }
        let (offset, length) = (index * CHUNK_BYTES, chunk.length as usize);
        let bytes = match self.0.bypasses_page_cache {
            true => file.read_range_directly(offset, length)?,
            false => file.read_range(offset, length)?.into(),
        };
        if self.compute_chunk_hash(index, &bytes).ok() != Some(chunk.hash) {
            return Err(Error::corrupt(file.name(), format!("chunk {index} has a different hash")));
        }
        Ok(Some(bytes))
    }

    /// Checks that no chunk is missing, and returns the blob's size and its chunks' hashes.
    fn seal_chunks(&self) -> Result<(u64, Vec<u8>)> {
        let mut phase = self.0.phase.lock();
        let (mut size, mut hashes) = (0, Vec::new());
        let create_error =
            |size| Error::InvalidChunk(format!("bytes at offset {size} are missing"));
        for (index, chunk) in self.0.chunks.borrow().iter() {
            if index * CHUNK_BYTES != size || !chunk.is_written {
                return Err(create_error(size));
            }
            size += u64::from(chunk.length);
            hashes.extend(chunk.hash.0);
        }
        if self.0.expected.as_ref().is_some_and(|expected| expected.handle().size != size) {
            return Err(create_error(size));
        }
        if *phase == Phase::Writing {
            *phase = Phase::Sealed;
        }
        Ok((size, hashes))
    }

    /// Stores the blob, if its hash is `expected` or none is given. A durable blob is synced. So
    /// is one that has been a [`PendingReplica`] since the writer's creation.
    pub async fn finish(&self, expected: Option<Hash>, retention: Retention) -> Result<Handle> {
        let (size, hashes) = self.seal_chunks()?;
        let (writer, store) = (self.clone(), &self.0.store);
        if size <= CHUNK_BYTES || matches!(self.0.destination, Destination::Memory(_)) {
            let object = store.shared.tasks.run_blocking(move || writer.read_object()).await?;
            let handle = object.handle();
            check_hash(expected.unwrap_or(handle.hash), handle.hash)?;
            match retention {
                Retention::Cached => {
                    let cache = store.clone();
                    store.shared.tasks.run_blocking(move || cache.insert_cached(object)).await
                }
                Retention::Durable(position) => {
                    store.insert_durable(vec![(object, position)]).await?
                }
            }
            return Ok(handle);
        }
        let handle = Handle { kind: Kind::Blob, size, hash: combine_hashes(&hashes) };
        check_hash(expected.unwrap_or(handle.hash), handle.hash)?;
        let hashes = ChunkHashes::new(handle, hashes.into())?;
        let replica = self.0.replica.as_ref().filter(|_| retention == Retention::Cached);
        let replica = replica.and_then(Weak::upgrade);
        let retention = replica.as_ref().map_or(retention, |r| Retention::Durable(r.position));
        let install = move || writer.install_file(&hashes, retention);
        let result = run_commit(&*store.shared.disk, &store.shared.tasks, install).await;
        replica.inspect(|replica| _ = replica.result.set(result.clone()));
        result.map(|()| handle)
    }

    /// The whole blob, if it is in memory or has one chunk.
    fn read_object(&self) -> Result<Object> {
        match &self.0.destination {
            Destination::Memory(buffer) => Ok(buffer.assemble_blob()),
            Destination::File(_) => Ok(Object::from_blob(self.read_chunk(0)?.unwrap_or_default())),
        }
    }

    fn install_file(&self, hashes: &ChunkHashes, retention: Retention) -> Result<()> {
        let Destination::File(temporary) = &self.0.destination else {
            unreachable!("a blob in memory is inserted as an object")
        };
        let (store, handle) = (&self.0.store.shared, hashes.handle());
        let mut phase = self.0.phase.lock();
        match *phase {
            Phase::Writing | Phase::Sealed => {
                *phase = Phase::Failed;
                store.blobs.install_file(temporary, hashes, retention)?;
                *phase = Phase::Installed;
                store.request_maintenance();
                Ok(())
            }
            Phase::Installed if retention == Retention::Cached => Ok(()),
            Phase::Installed if store.promote_blob(&handle.hash, retention)? => Ok(()),
            Phase::Installed | Phase::Failed => {
                let message = format!("the file of blob {} must be written again", handle.hash);
                Err(Error::InvalidChunk(message))
            }
        }
    }
}
