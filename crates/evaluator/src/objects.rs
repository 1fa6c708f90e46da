//! The objects that an evaluation reads and creates.

use bytes::Bytes;
use hashfold_model::{CHUNK_BYTES, Handle, Hash, Kind, Map, Object, Tree};
use std::sync::Arc;

/// After this many bytes have entered memory, objects move to a source that can store them.
const EVICTION_INTERVAL_BYTES: usize = 32 << 20;

/// Supplies the stored objects that thunks name.
pub trait ObjectSource {
    fn load_object(&self, hash: &Hash) -> Option<Object>;

    /// Override it if an object's kind and size are known without its bytes.
    fn find_handle(&self, hash: &Hash) -> Option<Handle> {
        self.load_object(hash).map(|object| object.handle())
    }

    /// The hash under which `load_object` finds one range of `CHUNK_BYTES` of a large blob.
    /// Without it, the blob is loaded whole.
    fn find_chunk(&self, _blob: &Hash, _chunk_index: u64) -> Option<Hash> {
        None
    }

    /// Returns whether `load_object` finds `object` from now on, so that it may leave memory.
    fn store_object(&self, _object: &Object) -> bool {
        false
    }
}

impl ObjectSource for Map<Hash, Object> {
    fn load_object(&self, hash: &Hash) -> Option<Object> {
        self.get(hash).cloned()
    }
}

/// Objects in memory, over an optional source.
#[derive(Default)]
pub struct Objects {
    source: Option<Box<dyn ObjectSource + Send>>,
    objects: Map<Hash, Object>,
    trees: Map<Hash, Arc<Tree>>,
    bytes_since_eviction: usize,
}

impl Objects {
    pub fn with_source(source: impl ObjectSource + Send + 'static) -> Self {
        Self { source: Some(Box::new(source)), ..Self::default() }
    }

    pub fn insert_object(&mut self, object: Object) -> Handle {
        if let Some(source) = &self.source
            && self.bytes_since_eviction > EVICTION_INTERVAL_BYTES
        {
            self.objects.retain(|_, object| !source.store_object(object));
            self.trees.retain(|hash, _| self.objects.contains_key(hash));
            self.bytes_since_eviction = 0;
        }
        let object = object.into_contiguous();
        self.bytes_since_eviction += size_of::<Object>() + object.bytes().len();
        self.objects.entry(object.handle().hash).or_insert(object).handle()
    }

    /// Returns bytes of `blob` from `offset`, up to its end or the end of a chunk.
    pub fn read_blob(&mut self, blob: &Handle, offset: u64) -> Option<Bytes> {
        self.find_handle(&blob.hash).filter(|handle| handle == blob)?;
        let source = self.source.as_ref().filter(|_| !self.objects.contains_key(&blob.hash));
        let (hash, start) =
            match source.and_then(|source| source.find_chunk(&blob.hash, offset / CHUNK_BYTES)) {
                Some(chunk) => (chunk, offset % CHUNK_BYTES),
                None => (blob.hash, offset),
            };
        Some(self.load_object(&hash)?.bytes().slice(start as usize..))
    }

    pub fn find_handle(&self, hash: &Hash) -> Option<Handle> {
        let handle = match self.objects.get(hash) {
            Some(object) => object.handle(),
            None => self.source.as_ref()?.find_handle(hash)?,
        };
        (handle.hash == *hash).then_some(handle)
    }

    /// An object whose bytes do not match `hash` counts as missing.
    pub fn load_object(&mut self, hash: &Hash) -> Option<&Object> {
        if !self.objects.contains_key(hash) {
            let object = self.source.as_ref()?.load_object(hash)?;
            self.insert_object(object);
        }
        self.objects.get(hash)
    }

    pub fn load_tree(&mut self, hash: &Hash) -> Option<Arc<Tree>> {
        if !self.trees.contains_key(hash) {
            let object =
                self.load_object(hash).filter(|object| object.handle().kind == Kind::Tree)?;
            let tree = Tree::decode(object.bytes()).expect("an object's encoding is valid");
            self.trees.insert(*hash, Arc::new(tree));
        }
        self.trees.get(hash).cloned()
    }

    /// The objects in memory.
    pub fn iterate_objects(&self) -> impl Iterator<Item = &Object> {
        self.objects.values()
    }
}
