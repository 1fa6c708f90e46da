//! Remembers the hashes of a bucket's objects, so that only new versions are ingested.
//!
//! Each directory of a bucket has one file in `$XDG_CACHE_HOME/hashfold/buckets`, which holds no
//! credentials. A file that cannot be read or written is skipped.

use crate::api::{Bucket, BucketObject, TIME_VERSION_PREFIX};
use crate::cache_directory::{find_cache_directory, replace_cache_file};
use hashfold_model::{Hash, Kind};
use std::collections::HashMap;
use std::path::PathBuf;
use std::{fs, io};

/// By key: the size, the version and the hash.
type Entries = HashMap<String, (u64, String, Hash)>;

pub struct HashCache {
    path: Option<PathBuf>,
    entries: Entries,
    is_modified: bool,
}

impl HashCache {
    pub fn open(bucket: &Bucket, prefix: &str) -> Self {
        let location = format!("{} {}", bucket.get_endpoint(), bucket.format_url(prefix));
        let name = Kind::Blob.hash_bytes(location.as_bytes()).to_string();
        let path = find_cache_directory("buckets").map(|directory| directory.join(name));
        let entries = path.as_ref().and_then(|path| {
            let contents = fs::read(path).ok()?;
            serde_json::from_slice(&contents).ok()
        });
        Self { path, entries: entries.unwrap_or_default(), is_modified: false }
    }

    pub fn find_hash(&self, object: &BucketObject) -> Option<Hash> {
        let (size, version, hash) = self.entries.get(&object.key)?;
        (*size == object.size && *version == object.version).then_some(*hash)
    }

    pub fn insert_hash(&mut self, object: &BucketObject, hash: Hash) {
        if !object.version.starts_with(TIME_VERSION_PREFIX) {
            self.entries.insert(object.key.clone(), (object.size, object.version.clone(), hash));
            self.is_modified = true;
        }
    }

    pub fn save_entries(&self) -> io::Result<()> {
        let Some(path) = self.path.as_ref().filter(|_| self.is_modified) else { return Ok(()) };
        replace_cache_file(path, &serde_json::to_vec(&self.entries)?)
    }
}
