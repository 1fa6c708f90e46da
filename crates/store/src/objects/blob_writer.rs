//! Writes a blob of any size, chunk by chunk, in under 100 bytes of memory a chunk.

use super::chunks::{check_hash, combine_hashes, hash_subtree};
use super::{CHUNK_BYTES, ChunkHashes, ObjectStore, Retention};
use crate::disk::{TemporaryFile, run_commit};
use crate::{Error, Result};
use bytes::Bytes;
use hashfold_model::{Handle, Hash, Kind, Object};
use hashfold_transport::watch;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Keeps offsets far from overflow: 1 PiB.
const MAX_CHUNK_COUNT: u64 = 1 << 30;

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

struct Shared {
    store: ObjectStore,
    temporary: TemporaryFile,
    expected: Option<ChunkHashes>,
    chunks: watch::Sender<BTreeMap<u64, ChunkState>>,
    phase: Mutex<Phase>,
}

/// Dropping the last clone before [`finish`](Self::finish) deletes the file.
#[derive(Clone)]
pub struct BlobWriter(Arc<Shared>);

impl BlobWriter {
    pub(super) fn create(store: &ObjectStore, expected: Option<ChunkHashes>) -> Result<Self> {
        let temporary = store.shared.blobs.create_temporary_file()?;
        let (chunks, phase) = (watch::Sender::default(), Mutex::new(Phase::Writing));
        Ok(Self(Arc::new(Shared { store: store.clone(), temporary, expected, chunks, phase })))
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
    pub fn write_chunk(&self, index: u64, bytes: &[u8]) -> Result<()> {
        let hash = self.compute_chunk_hash(index, bytes)?;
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
            let file = &self.0.temporary.file;
            self.0.store.shared.retry_if_full(|| file.write_at(index * CHUNK_BYTES, bytes))?;
            if self.0.expected.is_none() {
                file.start_write_back(index * CHUNK_BYTES, bytes.len() as u64);
            }
            let state = ChunkState { is_written: true, ..state };
            self.0.chunks.send_modify(|chunks| _ = chunks.insert(index, state));
        }
        Ok(())
    }

    fn find_chunk(&self, index: u64) -> Option<ChunkState> {
        self.0.chunks.borrow().get(&index).copied().filter(|chunk| chunk.is_written)
    }

    pub fn has_chunk(&self, index: u64) -> bool {
        self.find_chunk(index).is_some()
    }

    /// Waits forever if the chunk is never written, so callers add a timeout.
    pub async fn wait_for_chunk(&self, index: u64) {
        let mut receiver = self.0.chunks.subscribe();
        while !self.has_chunk(index) && receiver.changed().await.is_ok() {}
    }

    /// Blocks, and verifies the chunk. It also works after [`finish`](Self::finish).
    pub fn read_chunk(&self, index: u64) -> Result<Option<Bytes>> {
        let Some(chunk) = self.find_chunk(index) else { return Ok(None) };
        let file = &self.0.temporary.file;
        let bytes = file.read_range(index * CHUNK_BYTES, chunk.length as usize)?;
        if self.compute_chunk_hash(index, &bytes).ok() != Some(chunk.hash) {
            return Err(Error::corrupt(file.name(), format!("chunk {index} has a different hash")));
        }
        Ok(Some(bytes.into()))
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

    /// Stores the blob, if its hash is `expected` or none is given. A durable blob is synced.
    pub async fn finish(&self, expected: Option<Hash>, retention: Retention) -> Result<Handle> {
        let (size, hashes) = self.seal_chunks()?;
        let (writer, store) = (self.clone(), &self.0.store);
        if size <= CHUNK_BYTES {
            let read = move || Ok(Object::from_blob(writer.read_chunk(0)?.unwrap_or_default()));
            let object = store.shared.tasks.run_blocking::<Result<Object>>(read).await?;
            let handle = object.handle();
            check_hash(expected.unwrap_or(handle.hash), handle.hash)?;
            match retention {
                Retention::Cached => store.insert_cached(object),
                Retention::Durable(position) => {
                    store.insert_durable(vec![(object, position)]).await?
                }
            }
            return Ok(handle);
        }
        let handle = Handle { kind: Kind::Blob, size, hash: combine_hashes(&hashes) };
        check_hash(expected.unwrap_or(handle.hash), handle.hash)?;
        let hashes = ChunkHashes::new(handle, hashes.into())?;
        let install = move || writer.install_file(&hashes, retention);
        run_commit(&*store.shared.disk, &store.shared.tasks, install).await.map(|()| handle)
    }

    fn install_file(&self, hashes: &ChunkHashes, retention: Retention) -> Result<()> {
        let (store, handle) = (&self.0.store.shared, hashes.handle());
        let mut phase = self.0.phase.lock();
        match *phase {
            Phase::Writing | Phase::Sealed => {
                *phase = Phase::Failed;
                store.blobs.install_file(&self.0.temporary, hashes, retention)?;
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
