//! The objects that an evaluation reads and creates.

use hashfold_model::{Handle, Hash, Kind, Map, Object, Tree};
use std::sync::Arc;

/// Supplies the stored objects that thunks name.
pub trait ObjectSource {
    fn load_object(&self, hash: &Hash) -> Option<Object>;

    /// Override it if an object's kind and size are known without its bytes.
    fn find_handle(&self, hash: &Hash) -> Option<Handle> {
        self.load_object(hash).map(|object| object.handle())
    }
}

impl ObjectSource for Map<Hash, Object> {
    fn load_object(&self, hash: &Hash) -> Option<Object> {
        self.get(hash).cloned()
    }
}

/// Objects in memory, over an optional source. An object is loaded at most once.
#[derive(Default)]
pub struct Objects {
    source: Option<Box<dyn ObjectSource + Send>>,
    objects: Map<Hash, Object>,
    trees: Map<Hash, Arc<Tree>>,
}

impl Objects {
    pub fn with_source(source: impl ObjectSource + Send + 'static) -> Self {
        Self { source: Some(Box::new(source)), ..Self::default() }
    }

    pub fn insert_object(&mut self, object: Object) -> Handle {
        self.objects.entry(object.handle().hash).or_insert(object).handle()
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

    /// The objects that were inserted, created or loaded so far.
    pub fn iterate_objects(&self) -> impl Iterator<Item = &Object> {
        self.objects.values()
    }
}
