//! Tells a later process that a killed one may have left unexpired leases on a bucket.
//!
//! A write keeps a locked file in the user's cache directory, and updates its modification time. An
//! unlocked file is that of an interrupted write. Without a usable cache directory, there are none.

use crate::api::Bucket;
use crate::cache_directory::find_cache_directory;
use hashfold_model::Kind;
use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use tokio::time::sleep;

pub const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

pub fn find_marker_directory(bucket: &Bucket) -> Option<PathBuf> {
    let location = format!("{} {}", bucket.get_endpoint(), bucket.name);
    Some(
        find_cache_directory("buckets")?
            .join("writes")
            .join(Kind::Blob.hash_bytes(location.as_bytes()).to_string()),
    )
}

/// Returns once the marker of every interrupted write is older than `duration`.
pub async fn wait_for_interrupted_writes(directory: &Path, duration: Duration) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        let Ok(file) = File::open(entry.path()) else { continue };
        // A write that completes removes its marker before it releases the lock.
        if file.try_lock_shared().is_ok() && entry.path().exists() {
            let modified_at = file.metadata().and_then(|metadata| metadata.modified());
            let age = modified_at.ok().and_then(|time| time.elapsed().ok()).unwrap_or_default();
            sleep(duration.saturating_sub(age)).await;
            _ = fs::remove_file(entry.path());
        }
    }
}

/// Dropping it leaves the file, as a killed process does.
pub struct WriteMarker {
    file: File,
    path: PathBuf,
}

impl WriteMarker {
    pub fn create(directory: &Path) -> Option<Self> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(directory).ok()?;
        // It enters `directory` only when it is locked.
        let file = tempfile::NamedTempFile::new_in(directory.parent()?).ok()?;
        file.as_file().lock().ok()?;
        let path = directory.join(file.path().file_name()?);
        Some(Self { file: file.persist(&path).ok()?, path })
    }

    /// Keeps the marker current while `work` runs, and then removes it.
    pub async fn cover_work<T>(self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            if let Ok(value) = tokio::time::timeout(UPDATE_INTERVAL, &mut work).await {
                _ = fs::remove_file(&self.path);
                return value;
            }
            _ = self.file.set_modified(SystemTime::now());
        }
    }
}
