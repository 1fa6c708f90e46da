//! Large blobs, one file each: the blob's bytes, then its chunk hashes.
//!
//! The file's name holds the hash, the size and the retention, so the directory is the index, and
//! every change is one rename or unlink. A file gets a durable name only after it is synced.

use super::cache::Cache;
use super::chunks::{count_chunks, get_chunk_range};
use super::{ChunkHashes, Replica, Retention, StoreUsage};
use crate::Result;
use crate::disk::{Disk, DiskFile, TemporaryFile};
use crate::error::ignore_corruption;
use bytes::Bytes;
use hashfold_model::{Handle, Hash, Kind};
use parking_lot::{Mutex, RwLock};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// An open blob weighs 1, and 1 more for each 64 KiB of chunk hashes.
const OPEN_BLOB_CAPACITY: u64 = 256;
const PROMOTION_LOCK_COUNT: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct BlobInfo {
    pub handle: Handle,
    pub retention: Retention,
}

impl BlobInfo {
    fn format_suffix(&self) -> String {
        let Handle { hash, size, .. } = self.handle;
        match self.retention {
            Retention::Cached => format!("{hash}.{size}.cached"),
            Retention::Durable(position) => format!("{hash}.{size}.{position:016x}"),
        }
    }

    fn get_file_length(&self) -> u64 {
        self.handle.size + 32 * count_chunks(self.handle.size)
    }

    fn parse_suffix(suffix: &str) -> Option<Self> {
        let [hash, size, retention] = suffix.split('.').collect::<Vec<_>>()[..] else {
            return None;
        };
        let handle =
            Handle { kind: Kind::Blob, size: size.parse().ok()?, hash: hash.parse().ok()? };
        let retention = match retention {
            "cached" => Retention::Cached,
            position => Retention::Durable(u64::from_str_radix(position, 16).ok()?),
        };
        Some(Self { handle, retention })
    }
}

struct CatalogEntry {
    info: BlobInfo,
    /// Changes whenever the file is replaced or renamed.
    version: u64,
    last_access: AtomicU64,
    /// False between the rename to a durable name and the sync of the directory.
    is_committed: bool,
}

impl CatalogEntry {
    fn get_committed_info(&self) -> BlobInfo {
        let retention = if self.is_committed { self.info.retention } else { Retention::Cached };
        BlobInfo { retention, ..self.info }
    }
}

pub struct OpenBlob {
    pub file: Arc<dyn DiskFile>,
    pub hashes: ChunkHashes,
}

impl OpenBlob {
    /// Returns `None` if the chunk is damaged.
    pub fn read_chunk(&self, index: u64, is_direct: bool) -> Result<Option<Bytes>> {
        let range = get_chunk_range(&self.hashes.handle(), index)?;
        let (offset, length) = (range.start as u64, range.len());
        let bytes = ignore_corruption(match is_direct {
            true => self.file.read_range_directly(offset, length),
            false => self.file.read_range(offset, length).map(Bytes::from),
        })?;
        Ok(bytes.filter(|bytes| self.hashes.verify_chunk(index, bytes).is_ok()))
    }
}

pub struct BlobSet {
    disk: Arc<dyn Disk>,
    prefix: String,
    /// Files are opened and renamed under this lock, so it always has their current names.
    catalog: RwLock<BTreeMap<Hash, CatalogEntry>>,
    /// Serializes changes, including their directory syncs.
    change_lock: Mutex<()>,
    /// Selected by hash, so that different blobs are synced concurrently.
    promotion_locks: [Mutex<()>; PROMOTION_LOCK_COUNT],
    open_blobs: Cache<Hash, Arc<OpenBlob>>,
    temporary_count: AtomicU64,
    access_counter: Arc<AtomicU64>,
    /// A durable file was truncated, or had a damaged inode, when the set was opened.
    pub has_lost_data: bool,
}

impl BlobSet {
    pub fn open(disk: &Arc<dyn Disk>, name: &str, access_counter: Arc<AtomicU64>) -> Result<Self> {
        let prefix = format!("{name}.blob.");
        TemporaryFile::remove_all(&**disk, &prefix)?;
        disk.sync_directory()?;
        let suffixes = disk.list_files(&prefix)?;
        let mut infos: Vec<_> = suffixes.iter().filter_map(|s| BlobInfo::parse_suffix(s)).collect();
        // If a crash left two files of one blob, the durable one replaces the cached one.
        infos.sort_by_key(|info| info.retention != Retention::Cached);
        let (mut catalog, mut has_lost_data) = (BTreeMap::new(), false);
        for info in infos {
            // An interrupted copy of the directory leaves a short file under a valid name.
            let name = format!("{prefix}{}", info.format_suffix());
            let file = ignore_corruption(disk.open_file(&name))?.flatten();
            let length = file.map(|file| file.get_length()).transpose()?;
            if length.is_none_or(|length| length < info.get_file_length()) {
                has_lost_data |= info.retention != Retention::Cached;
                if let Err(error) = disk.remove_file(&name) {
                    tracing::warn!(%error, "cannot remove a damaged blob file");
                }
                continue;
            }
            let entry =
                CatalogEntry { info, version: 0, last_access: 0.into(), is_committed: true };
            if let Some(replaced) = catalog.insert(info.handle.hash, entry) {
                disk.remove_file(&format!("{prefix}{}", replaced.info.format_suffix()))?;
            }
        }
        Ok(Self {
            disk: disk.clone(),
            prefix,
            catalog: RwLock::new(catalog),
            change_lock: Mutex::default(),
            promotion_locks: Default::default(),
            open_blobs: Cache::new(OPEN_BLOB_CAPACITY),
            temporary_count: 0.into(),
            access_counter,
            has_lost_data,
        })
    }

    fn format_file_name(&self, info: &BlobInfo) -> String {
        format!("{}{}", self.prefix, info.format_suffix())
    }

    pub fn find_info(&self, hash: &Hash) -> Option<BlobInfo> {
        self.catalog.read().get(hash).map(CatalogEntry::get_committed_info)
    }

    /// Counts as an access to the blob.
    pub fn find_version(&self, hash: &Hash) -> Option<u64> {
        let catalog = self.catalog.read();
        let entry = catalog.get(hash)?;
        entry.last_access.store(self.access_counter.load(Relaxed), Relaxed);
        Some(entry.version)
    }

    pub fn list_replicas(&self, start: Hash, limit: usize) -> Vec<Replica> {
        let catalog = self.catalog.read();
        let infos = catalog.range(start..).map(|(_, entry)| entry.get_committed_info());
        infos.filter_map(|info| Replica::new(info.handle, info.retention)).take(limit).collect()
    }

    /// Each cached blob with its last access.
    pub fn list_cached_blobs(&self) -> Vec<(BlobInfo, u64)> {
        let catalog = self.catalog.read();
        let cached = catalog.values().filter(|entry| entry.info.retention == Retention::Cached);
        cached.map(|entry| (entry.info, entry.last_access.load(Relaxed))).collect()
    }

    pub fn get_usage(&self) -> StoreUsage {
        let mut usage = StoreUsage::default();
        for CatalogEntry { info, .. } in self.catalog.read().values() {
            if info.retention == Retention::Cached {
                usage.disk_cache_bytes += info.handle.size;
            } else {
                usage.durable_bytes += info.handle.size;
                usage.durable_count += 1;
            }
        }
        usage
    }

    /// Returns `None` if the blob is absent, or its file or its chunk hashes are damaged.
    pub fn open_blob(&self, hash: &Hash) -> Result<Option<Arc<OpenBlob>>> {
        if let Some(blob) = self.open_blobs.get(hash) {
            return Ok(Some(blob));
        }
        let catalog = self.catalog.read();
        let Some(CatalogEntry { info, .. }) = catalog.get(hash) else { return Ok(None) };
        let file = ignore_corruption(self.disk.open_file(&self.format_file_name(info)))?;
        let Some(file) = file.flatten() else { return Ok(None) };
        let length = 32 * count_chunks(info.handle.size);
        let bytes = ignore_corruption(file.read_range(info.handle.size, length as usize))?;
        let hashes = bytes.and_then(|bytes| ChunkHashes::new(info.handle, bytes.into()).ok());
        let blob = hashes.map(|hashes| Arc::new(OpenBlob { file, hashes }));
        Ok(blob.inspect(|blob| self.open_blobs.insert(*hash, blob.clone(), 1 + (length >> 16))))
    }

    /// Makes the next read open the file and verify its chunk hashes again.
    pub fn close_blob(&self, hash: &Hash) {
        self.open_blobs.remove(hash);
    }

    pub fn allocate_temporary_name(&self) -> String {
        format!("{}{}", self.prefix, self.temporary_count.fetch_add(1, Relaxed))
    }

    pub fn create_temporary_file(&self) -> Result<TemporaryFile> {
        TemporaryFile::create(&self.disk, &self.allocate_temporary_name())
    }

    /// Completes `temporary`, which holds the blob's bytes, and makes it the blob's file.
    pub fn install_file(
        &self,
        temporary: &TemporaryFile,
        hashes: &ChunkHashes,
        retention: Retention,
    ) -> Result<()> {
        let info = BlobInfo { handle: hashes.handle(), retention };
        temporary.file.write_at(info.handle.size, hashes.bytes())?;
        if retention != Retention::Cached {
            temporary.file.sync()?;
        }
        let _change = self.change_lock.lock();
        let old_info = self.catalog.read().get(&info.handle.hash).map(|entry| entry.info);
        if retention == Retention::Cached && old_info.is_some() {
            return Ok(());
        }
        self.rename_file(temporary.file.name(), info)?;
        match old_info.filter(|old_info| *old_info != info) {
            Some(old_info) => self.disk.remove_file(&self.format_file_name(&old_info)),
            None => Ok(()),
        }
    }

    /// Makes the verified file `blob` durable. Returns false if it was removed.
    pub fn promote_blob(&self, blob: &OpenBlob, retention: Retention) -> Result<bool> {
        let info = BlobInfo { handle: blob.hashes.handle(), retention };
        // The kernel reports a write error to one sync only. Any other could succeed without
        // writing the file, so the file is removed before the next promotion starts.
        let _promotion =
            self.promotion_locks[usize::from(info.handle.hash.0[0]) % PROMOTION_LOCK_COUNT].lock();
        let result = self.sync_and_rename(blob, info);
        if result.is_err() {
            self.remove_blob(&info.handle.hash, |info, _| info.retention == Retention::Cached)?;
        }
        result
    }

    fn sync_and_rename(&self, blob: &OpenBlob, info: BlobInfo) -> Result<bool> {
        blob.file.sync()?;
        let _change = self.change_lock.lock();
        let old_info = self.catalog.read().get(&info.handle.hash).map(|entry| entry.info);
        let Some(old_info) = old_info else { return Ok(false) };
        let old_name = self.format_file_name(&old_info);
        if old_info.retention == Retention::Cached {
            // The file may have been evicted and written again since it was opened.
            self.disk.open_file(&old_name)?.map(|file| file.sync()).transpose()?;
        }
        self.rename_file(&old_name, info).map(|()| true)
    }

    /// The caller holds `change_lock`.
    fn rename_file(&self, old_name: &str, info: BlobInfo) -> Result<()> {
        let hash = info.handle.hash;
        let mut catalog = self.catalog.write();
        self.disk.rename_file(old_name, &self.format_file_name(&info))?;
        let was_durable =
            |old: &CatalogEntry| old.get_committed_info().retention != Retention::Cached;
        let is_committed = catalog.get(&hash).is_some_and(was_durable);
        let version = self.access_counter.fetch_add(1, Relaxed) + 1;
        catalog.insert(
            hash,
            CatalogEntry { info, version, last_access: version.into(), is_committed },
        );
        self.open_blobs.remove(&hash);
        drop(catalog);
        if info.retention != Retention::Cached {
            let result = self.disk.sync_directory();
            let mut catalog = self.catalog.write();
            catalog.entry(hash).and_modify(|entry| entry.is_committed = result.is_ok());
            result?;
        }
        Ok(())
    }

    /// Deletes the blob if `predicate` holds for it and its version, and returns what was deleted.
    pub fn remove_blob(
        &self,
        hash: &Hash,
        predicate: impl FnOnce(&BlobInfo, u64) -> bool,
    ) -> Result<Option<BlobInfo>> {
        if !self.catalog.read().contains_key(hash) {
            return Ok(None);
        }
        let _change = self.change_lock.lock();
        let mut catalog = self.catalog.write();
        let entry = catalog.get(hash).filter(|entry| predicate(&entry.info, entry.version));
        let Some(info) = entry.map(|entry| entry.info) else { return Ok(None) };
        catalog.remove(hash);
        drop(catalog);
        self.open_blobs.remove(hash);
        self.disk.remove_file(&self.format_file_name(&info)).map(|()| Some(info))
    }
}
