//! The files to which a running step spills what it writes. One that holds a result becomes the
//! blob's cached file by a rename.

use super::{ChunkHashes, ObjectStore, Retention};
use crate::disk::{DiskFile, ReserveAccess, TemporaryFile};
use crate::{Error, Result};
use bytes::Bytes;
use hashfold_model::{Handle, SpillFile};
use std::{io, sync::Arc};

/// It keeps no descriptor, since one step may have thousands of files.
struct StoreSpillFile {
    store: ObjectStore,
    /// That of a temporary file, which the next start deletes after a crash.
    name: String,
}

fn convert_error(error: Error) -> io::Error {
    match error {
        Error::DiskFull { .. } => io::Error::new(io::ErrorKind::StorageFull, error),
        _ => io::Error::other(error),
    }
}

impl ObjectStore {
    pub fn create_spill_file(&self) -> io::Result<Box<dyn SpillFile>> {
        let name = TemporaryFile::format_name(&self.shared.blobs.allocate_temporary_name());
        self.shared.disk.create_file(&name).map_err(convert_error)?;
        Ok(Box::new(StoreSpillFile { store: self.clone(), name }))
    }
}

impl StoreSpillFile {
    fn use_file<T>(&self, operation: impl FnOnce(Arc<dyn DiskFile>) -> Result<T>) -> io::Result<T> {
        let file = self.store.shared.disk.open_file(&self.name).map_err(convert_error)?;
        let file = file.ok_or_else(|| Error::corrupt(&self.name, "the file was deleted"));
        file.and_then(operation).map_err(convert_error)
    }
}

impl SpillFile for StoreSpillFile {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.use_file(|file| {
            let write = || file.write_at(offset, bytes);
            self.store.shared.retry_if_full(bytes.len() as u64, ReserveAccess::None, write)
        })
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.use_file(|file| file.read_range(offset, length))
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.use_file(|file| file.truncate(length.min(file.get_length()?)))
    }

    fn store_blob(self: Box<Self>, blob: Handle, chunk_hashes: Bytes) -> io::Result<()> {
        let shared = &self.store.shared;
        self.use_file(|file| {
            let hashes = ChunkHashes::new(blob, chunk_hashes)?;
            let temporary = TemporaryFile::from_file(&shared.disk, file);
            shared.blobs.install_file(&temporary, &hashes, Retention::Cached)?;
            shared.request_maintenance();
            Ok(())
        })
    }
}

impl Drop for StoreSpillFile {
    fn drop(&mut self) {
        if let Err(error) = self.store.shared.disk.remove_file(&self.name) {
            tracing::warn!(%error, "a spill file remains until the next start");
        }
    }
}
