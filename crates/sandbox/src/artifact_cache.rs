//! Compiled code on disk.
//!
//! A file is named by its key, and holds a keyed BLAKE3 checksum followed by the artifact. Wasmtime
//! trusts an artifact, so only verified bytes leave this module. Files are renamed into place and
//! never synced: a torn or corrupt file is a miss. Disk errors cost a compilation and nothing else.

use crate::free_space::check_free_space;
use hashfold_model::Hash;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::time::SystemTime;

const FILE_PREFIX: &str = "artifact-";

pub struct ArtifactCache {
    directory: PathBuf,
    capacity_bytes: u64,
    reserve_bytes: u64,
}

impl ArtifactCache {
    pub fn open(directory: PathBuf, capacity_bytes: u64, reserve_bytes: u64) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        Ok(Self { directory, capacity_bytes, reserve_bytes })
    }

    fn get_path(&self, key: &Hash) -> PathBuf {
        self.directory.join(format!("{FILE_PREFIX}{key}"))
    }

    pub fn contains_artifact(&self, key: &Hash) -> bool {
        self.get_path(key).exists()
    }

    pub fn load_artifact(&self, key: &Hash) -> Option<Vec<u8>> {
        self.read_file(key)
            .inspect_err(|error| {
                if error.kind() != io::ErrorKind::NotFound {
                    tracing::warn!(path = ?self.get_path(key), %error, "ignoring compiled code");
                }
            })
            .ok()
    }

    fn read_file(&self, key: &Hash) -> io::Result<Vec<u8>> {
        let mut file = File::open(self.get_path(key))?;
        let (mut checksum, mut artifact) = ([0; blake3::OUT_LEN], Vec::new());
        file.read_exact(&mut checksum)?;
        file.read_to_end(&mut artifact)?;
        if blake3::keyed_hash(&key.0, &artifact) != checksum {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the checksum does not match"));
        }
        // The time only orders evictions.
        let _ = file.set_modified(SystemTime::now());
        Ok(artifact)
    }

    pub fn store_artifact(&self, key: &Hash, artifact: &[u8]) {
        if let Err(error) = self.write_file(key, artifact) {
            tracing::warn!(path = ?self.get_path(key), %error, "cannot store compiled code");
        }
    }

    fn write_file(&self, key: &Hash, artifact: &[u8]) -> io::Result<()> {
        let file_bytes = (blake3::OUT_LEN + artifact.len()) as u64;
        let Some(remaining_bytes) = self.capacity_bytes.checked_sub(file_bytes) else {
            return Ok(());
        };
        self.evict_files(remaining_bytes)?;
        // With this prefix, a temporary file that a crash left is evicted like an artifact.
        let mut file = tempfile::NamedTempFile::with_prefix_in(FILE_PREFIX, &self.directory)?;
        check_free_space(file.as_file(), file_bytes, self.reserve_bytes)?;
        file.write_all(blake3::keyed_hash(&key.0, artifact).as_bytes())?;
        file.write_all(artifact)?;
        file.persist(self.get_path(key))?;
        Ok(())
    }

    /// Removes the least recently loaded files until the others fit in `capacity_bytes`.
    fn evict_files(&self, capacity_bytes: u64) -> io::Result<()> {
        let mut files: Vec<_> = fs::read_dir(&self.directory)?
            .flatten()
            .filter(|entry| {
                entry.file_name().as_encoded_bytes().starts_with(FILE_PREFIX.as_bytes())
            })
            .filter_map(|entry| {
                let metadata = entry.metadata().ok()?;
                Some((metadata.modified().ok()?, metadata.len(), entry.path()))
            })
            .collect();
        files.sort_unstable();
        let mut total_bytes = 0;
        for (_, size_bytes, path) in files.iter().rev() {
            total_bytes += size_bytes;
            if total_bytes > capacity_bytes {
                // Another process may have removed it.
                let _ = fs::remove_file(path);
            }
        }
        Ok(())
    }
}
