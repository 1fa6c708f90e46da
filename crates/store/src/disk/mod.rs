//! The file system interface: one flat directory of files with positioned reads and writes.
//!
//! Fault model: a power loss keeps or drops each unsynced 512-byte sector, and each directory
//! change after the last [`Disk::sync_directory`], independently. After a failed sync the unsynced
//! bytes may never reach the disk, even if a later sync succeeds, unless they are written again.

mod generations;
mod metered;
#[cfg(target_os = "linux")]
mod page_cache;
mod real;
mod simulated;
mod space;

pub use metered::{Delays, MIN_SLOW_DISK_DELAY, MeteredDisk};
pub use real::{RealDisk, is_metadata_error};
pub use simulated::{DiskSnapshot, SimulatedDisk};
pub use space::{DiskSpace, compute_reserve_bytes};
pub(crate) use space::{ReserveAccess, write_outside_reserve};

use crate::{Error, Result};
use bytes::Bytes;
use hashfold_transport::Tasks;
use std::sync::atomic::AtomicU64;
use std::{ops::Range, sync::Arc, time::Duration};

/// The name of the empty file that says that a table has lost synced data.
pub(crate) const LOSS_MARKER_SUFFIX: &str = "lost";
/// An empty file with this prefix records that a table was created. Its name does not start with the
/// table's, so it outlasts an accidental deletion of all files that do.
pub(crate) const TABLE_MARKER_PREFIX: &str = "created.";

/// A growing file leaves the page cache in blocks of this size.
pub(crate) const RELEASE_BLOCK_BYTES: u64 = 1 << 20;

pub trait Disk: Send + Sync {
    /// Returns `None` if the file does not exist, and [`Error::Corrupt`] if its inode is damaged.
    fn open_file(&self, name: &str) -> Result<Option<Arc<dyn DiskFile>>>;
    /// Creates an empty file, replacing any file of that name.
    fn create_file(&self, name: &str) -> Result<Arc<dyn DiskFile>>;
    fn rename_file(&self, old_name: &str, new_name: &str) -> Result<()>;
    /// Succeeds if the file does not exist. An open file stays readable.
    fn remove_file(&self, name: &str) -> Result<()>;
    /// The sorted names that start with `prefix`, without the prefix.
    fn list_files(&self, prefix: &str) -> Result<Vec<String>>;
    fn sync_directory(&self) -> Result<()>;
    /// `None` if the file system reports no size.
    fn get_space(&self) -> Option<DiskSpace> {
        None
    }
    /// The space that the node may still use, if it is known.
    fn get_free_bytes(&self) -> Option<u64> {
        self.get_space().map(|space| space.free_bytes)
    }
    /// Counts the bytes of the running object writes of all stores, if those can be concurrent.
    fn get_pending_bytes_counter(&self) -> Option<&AtomicU64> {
        None
    }
    /// The virtual time that a commit takes. It is zero on a real disk, whose syncs block.
    fn get_simulated_latency(&self) -> Duration {
        Duration::ZERO
    }
}

pub trait DiskFile: Send + Sync {
    /// The name under which the file was opened, for error messages.
    fn name(&self) -> &str;
    /// Replaces `buffer` with `length` bytes, or fewer at the end of the file. After
    /// [`Error::Corrupt`], it holds the bytes before the unreadable ones.
    fn read_at(&self, offset: u64, length: usize, buffer: &mut Vec<u8>) -> Result<()>;
    /// A failed write may have written a prefix of `bytes`.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()>;
    fn get_length(&self) -> Result<u64>;
    fn truncate(&self, length: u64) -> Result<()>;
    fn sync(&self) -> Result<()>;
    /// Whether the file has lost its name, so that its contents end with this process.
    fn is_unlinked(&self) -> bool {
        false
    }
    /// Starts writing a range to the device without waiting, which shortens a later sync.
    fn start_write_back(&self, _offset: u64, _length: u64) {}
    /// Frees the page cache of a synced range that will hardly be read. Later writes then reuse
    /// those pages, which is several times as fast as touching new ones.
    fn release_cache(&self, _offset: u64, _length: u64) {}
    /// Whether reading at `offset` would not wait for the device. True if that is unknown.
    fn is_cached(&self, _offset: u64) -> bool {
        true
    }

    /// Releases the blocks that the synced `range` has completed.
    fn release_appended_range(&self, range: Range<u64>) {
        let [start, end] = [range.start, range.end].map(|end| end - end % RELEASE_BLOCK_BYTES);
        if start < end {
            self.release_cache(start, end - start);
        }
    }

    /// Reads a range that was written earlier, so a short read is corruption.
    fn read_exact_at(&self, offset: u64, length: usize, buffer: &mut Vec<u8>) -> Result<()> {
        self.read_at(offset, length, buffer)?;
        if buffer.len() < length {
            let detail = format!("read {} of {length} bytes at offset {offset}", buffer.len());
            return Err(Error::corrupt(self.name(), detail));
        }
        Ok(())
    }

    /// Like [`Self::read_range`], but may bypass the page cache. `offset` is a multiple of 4 KiB.
    fn read_range_directly(&self, offset: u64, length: usize) -> Result<Bytes> {
        self.read_range(offset, length).map(Bytes::from)
    }

    /// Like [`Self::write_at`], but may bypass the page cache. `offset` is a multiple of 4 KiB.
    fn write_directly(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.write_at(offset, bytes)
    }

    fn read_range(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let mut buffer = Vec::new();
        self.read_exact_at(offset, length, &mut buffer).map(|()| buffer)
    }
}

/// Deletes the log, table or object store called `name`, which must not be open.
pub fn remove_files(disk: &dyn Disk, name: &str) -> Result<()> {
    let prefix = format!("{TABLE_MARKER_PREFIX}{name}.");
    for suffix in disk.list_files(&prefix)? {
        disk.remove_file(&format!("{prefix}{suffix}"))?;
        disk.sync_directory()?;
    }
    // The loss marker goes last, so that a crash cannot leave a damaged table without it.
    let (markers, others): (Vec<_>, Vec<_>) = (disk.list_files(&format!("{name}."))?.into_iter())
        .partition(|suffix| suffix == LOSS_MARKER_SUFFIX);
    for suffixes in [others, markers] {
        suffixes.iter().try_for_each(|suffix| disk.remove_file(&format!("{name}.{suffix}")))?;
        disk.sync_directory()?;
    }
    Ok(())
}

/// Runs blocking work that ends with a sync.
pub(crate) async fn run_commit<T: Send + 'static>(
    disk: &dyn Disk,
    tasks: &Tasks,
    commit: impl FnOnce() -> T + Send + 'static,
) -> T {
    let latency = disk.get_simulated_latency();
    if !latency.is_zero() {
        tokio::time::sleep(latency).await;
    }
    tasks.run_blocking(commit).await
}

/// A file that is deleted on drop unless it was renamed to its final name.
pub(crate) struct TemporaryFile {
    disk: Arc<dyn Disk>,
    pub file: Arc<dyn DiskFile>,
}

impl TemporaryFile {
    /// `name` must be unique among live temporary files.
    pub fn create(disk: &Arc<dyn Disk>, name: &str) -> Result<Self> {
        Ok(Self { disk: disk.clone(), file: disk.create_file(&Self::format_name(name))? })
    }

    pub fn format_name(name: &str) -> String {
        format!("{name}.tmp")
    }

    /// `file` has a name from [`Self::format_name`].
    pub fn from_file(disk: &Arc<dyn Disk>, file: Arc<dyn DiskFile>) -> Self {
        Self { disk: disk.clone(), file }
    }

    pub fn rename_to(&self, name: &str) -> Result<()> {
        self.disk.rename_file(self.file.name(), name)
    }

    /// Deletes the temporary files that a crash left under `prefix`.
    pub fn remove_all(disk: &dyn Disk, prefix: &str) -> Result<()> {
        let suffixes = disk.list_files(prefix)?;
        let mut temporary_suffixes = suffixes.iter().filter(|suffix| suffix.ends_with("tmp"));
        temporary_suffixes.try_for_each(|suffix| disk.remove_file(&format!("{prefix}{suffix}")))
    }
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        // A handle from before a simulated crash fails, and must not delete its successor's file.
        if self.file.get_length().is_ok()
            && let Err(error) = self.disk.remove_file(self.file.name())
        {
            tracing::warn!(%error, "a temporary file remains until the next start");
        }
    }
}

pub(crate) fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(*bytes[offset..].first_chunk().expect("the caller checked the length"))
}

pub(crate) fn read_u64(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(*bytes[offset..].first_chunk().expect("the caller checked the length"))
}

/// Appends the 8-byte checksum of `bytes[start..]`.
pub(crate) fn append_checksum(bytes: &mut Vec<u8>, start: usize) {
    let checksum = xxhash_rust::xxh3::xxh3_64(&bytes[start..]);
    bytes.extend(checksum.to_le_bytes());
}

/// Returns the bytes before a trailing checksum, if it matches.
pub(crate) fn strip_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (xxhash_rust::xxh3::xxh3_64(body) == u64::from_le_bytes(*checksum)).then_some(body)
}
