//! The objects of a replay, on disk: those in the bundle, and intermediates in a temporary file.

use hashfold_evaluator::ObjectSource;
use hashfold_model::{CHUNK_BYTES, Handle, Hash, Kind, Map, Object};
use parking_lot::Mutex;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

#[derive(Clone, Copy, Debug)]
struct Extent {
    handle: Handle,
    offset: u64,
    length: u64,
}

/// Locates objects in one file. Each chunk of a large blob is also indexed as a blob, so every read
/// is verified, even if the file has changed since it was indexed.
#[derive(Debug)]
pub(crate) struct IndexedFile {
    file: File,
    extents: Map<Hash, Extent>,
    chunk_hashes: Map<Hash, Vec<Hash>>,
}

impl IndexedFile {
    pub fn new(file: File) -> Self {
        Self { file, extents: Map::default(), chunk_hashes: Map::default() }
    }

    pub fn index_object(&mut self, object: &Object, offset: u64) {
        let (handle, length) = (object.handle(), object.bytes().len() as u64);
        self.extents.insert(handle.hash, Extent { handle, offset, length });
    }

    /// `chunk_hashes` are the hashes of the blob's consecutive ranges of `CHUNK_BYTES`.
    pub fn index_large_blob(&mut self, handle: Handle, offset: u64, chunk_hashes: Vec<Hash>) {
        for (start, &hash) in (0..).step_by(CHUNK_BYTES as usize).zip(&chunk_hashes) {
            let length = CHUNK_BYTES.min(handle.size - start);
            let handle = Handle { kind: Kind::Blob, size: length, hash };
            self.extents.insert(hash, Extent { handle, offset: offset + start, length });
        }
        self.extents.insert(handle.hash, Extent { handle, offset, length: handle.size });
        self.chunk_hashes.insert(handle.hash, chunk_hashes);
    }

    fn append_object(&mut self, object: &Object) -> io::Result<()> {
        let (handle, offset) = (object.handle(), self.file.stream_position()?);
        self.file.write_all(object.bytes())?;
        if handle.kind == Kind::Blob && handle.size > CHUNK_BYTES {
            let chunks = object.bytes().chunks(CHUNK_BYTES as usize);
            let chunk_hashes = chunks.map(|chunk| Kind::Blob.hash_bytes(chunk)).collect();
            self.index_large_blob(handle, offset, chunk_hashes);
        } else {
            self.index_object(object, offset);
        }
        Ok(())
    }

    fn read_object(&self, Extent { handle, offset, length }: Extent) -> io::Result<Object> {
        let mut bytes = vec![0; length as usize];
        self.file.read_exact_at(&mut bytes, offset)?;
        let object = Object::new(handle.kind, bytes.into()).ok();
        object.filter(|object| object.handle() == handle).ok_or_else(|| {
            io::Error::other(format!("object {} changed on disk during the replay", handle.hash))
        })
    }
}

#[derive(Debug)]
struct State {
    bundle: IndexedFile,
    /// Created when the first intermediate leaves memory.
    intermediates: Option<IndexedFile>,
    first_error: Option<io::Error>,
}

impl State {
    fn find_extent(&self, hash: &Hash) -> Option<(&IndexedFile, Extent)> {
        let mut files = [&self.bundle].into_iter().chain(&self.intermediates);
        files.find_map(|file| Some((file, *file.extents.get(hash)?)))
    }

    fn append_intermediate(&mut self, object: &Object) -> io::Result<()> {
        let file = match &mut self.intermediates {
            Some(file) => file,
            None => self.intermediates.insert(IndexedFile::new(tempfile::tempfile()?)),
        };
        file.append_object(object)
    }
}

/// Clones share the files.
#[derive(Clone, Debug)]
pub(crate) struct ObjectFiles(Arc<Mutex<State>>);

impl ObjectFiles {
    pub fn new(bundle: IndexedFile) -> Self {
        Self(Arc::new(Mutex::new(State { bundle, intermediates: None, first_error: None })))
    }

    /// The evaluator sees a failed read only as a missing object. This is its cause.
    pub fn take_read_error(&self) -> Option<io::Error> {
        self.0.lock().first_error.take()
    }
}

impl ObjectSource for ObjectFiles {
    fn load_object(&self, hash: &Hash) -> Option<Object> {
        let mut state = self.0.lock();
        let (file, extent) = state.find_extent(hash)?;
        let result = file.read_object(extent);
        result.map_err(|error| _ = state.first_error.get_or_insert(error)).ok()
    }

    fn find_handle(&self, hash: &Hash) -> Option<Handle> {
        Some(self.0.lock().find_extent(hash)?.1.handle)
    }

    fn find_chunk(&self, blob: &Hash, chunk_index: u64) -> Option<Hash> {
        let state = self.0.lock();
        state.find_extent(blob)?.0.chunk_hashes.get(blob)?.get(chunk_index as usize).copied()
    }

    /// Without temporary disk space, the object stays in memory.
    fn store_object(&self, object: &Object) -> bool {
        let mut state = self.0.lock();
        state.find_extent(&object.handle().hash).is_some()
            || state.append_intermediate(object).is_ok()
    }
}
