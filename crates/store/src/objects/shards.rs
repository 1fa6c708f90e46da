//! The shards of striped blobs, one file each: the cells, the blob's chunk hashes, and then the cells'
//! checksums.
//!
//! As for large blobs, the directory is the index, and a file gets its name only after it is synced.

use super::cache::Cache;
use super::chunks::count_chunks;
use super::{CHUNK_BYTES, ChunkHashes, ObjectStore};
use crate::disk::{Disk, DiskFile, ReserveAccess, TemporaryFile, run_commit};
use crate::error::ignore_corruption;
use crate::{Error, Result};
use bytes::Bytes;
use hashfold_model::{Handle, Hash, Kind, ShardId, Stripe, StripeCode};
use parking_lot::{Mutex, MutexGuard, RwLock};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// An open shard weighs 1, and 1 more for each 64 KiB of chunk hashes.
const OPEN_SHARD_CAPACITY: u64 = 256;
const CHANGE_LOCK_COUNT: usize = 32;

/// One shard's part of one row. The coder computes its checksum, and every later reader verifies it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cell {
    pub checksum: u64,
    #[serde(deserialize_with = "hashfold_model::wire::deserialize_transient")]
    pub bytes: Bytes,
}

fn compute_checksum(shard_index: u8, row: u64, bytes: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(bytes, row << 8 | u64::from(shard_index))
}

impl Cell {
    pub fn new(shard_index: u8, row: u64, bytes: Bytes) -> Self {
        Self { checksum: compute_checksum(shard_index, row, &bytes), bytes }
    }

    pub fn is_intact(&self, shard_index: u8, row: u64) -> bool {
        self.checksum == compute_checksum(shard_index, row, &self.bytes)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shard {
    pub stripe: Stripe,
    pub index: u8,
}

impl Shard {
    pub fn get_id(&self) -> ShardId {
        self.stripe.get_shard_id(self.index)
    }

    fn format_suffix(&self) -> String {
        let Self { stripe: Stripe { handle: Handle { hash, size, .. }, code, position }, index } =
            self;
        format!("{hash}.{size}.{}.{}.{index}.{position:016x}", code.data_count, code.parity_count)
    }

    fn parse_suffix(suffix: &str) -> Option<Self> {
        let [hash, size, data_count, parity_count, index, position] =
            suffix.split('.').collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let stripe = Stripe {
            handle: Handle { kind: Kind::Blob, size: size.parse().ok()?, hash: hash.parse().ok()? },
            code: StripeCode {
                data_count: data_count.parse().ok().filter(|count| *count > 0)?,
                parity_count: parity_count.parse().ok()?,
            },
            position: u64::from_str_radix(position, 16).ok()?,
        };
        Some(Self { stripe, index: index.parse().ok()? })
    }

    fn get_trailer_bytes(&self) -> u64 {
        32 * count_chunks(self.stripe.handle.size) + 8 * self.stripe.count_rows()
    }
}

struct OpenShard {
    stripe: Stripe,
    file: Arc<dyn DiskFile>,
    hashes: ChunkHashes,
    checksums: Bytes,
}

impl OpenShard {
    /// Returns `None` if the cell is damaged.
    fn read_cell(&self, shard_index: u8, row: u64) -> Result<Option<Cell>> {
        let Some(checksum) = self.checksums.as_chunks().0.get(row as usize) else {
            let message = format!("row is {row}, but {:?} has fewer rows", self.stripe);
            return Err(Error::InvalidChunk(message));
        };
        let length = self.stripe.get_cell_bytes(row) as usize;
        let bytes = ignore_corruption(self.file.read_range_directly(row * CHUNK_BYTES, length))?;
        let cell = bytes.map(|bytes| Cell { checksum: u64::from_le_bytes(*checksum), bytes });
        Ok(cell.filter(|cell| cell.is_intact(shard_index, row)))
    }
}

#[derive(Default)]
struct Catalog {
    /// Each shard with a version that changes when its file is replaced.
    entries: BTreeMap<ShardId, (Shard, u64)>,
    size_bytes: u64,
}

impl Catalog {
    /// Returns the shard that `shard` replaces, if its file has another name.
    fn insert_shard(&mut self, shard: Shard, version: u64) -> Option<Shard> {
        let replaced = self.entries.insert(shard.get_id(), (shard, version));
        self.size_bytes += if replaced.is_none() { shard.stripe.get_shard_bytes() } else { 0 };
        replaced.map(|(replaced, _)| replaced).filter(|replaced| *replaced != shard)
    }

    fn iterate_shards(&self, start: Hash) -> impl Iterator<Item = Shard> {
        let code = StripeCode { data_count: 0, parity_count: 0 };
        self.entries.range(ShardId { hash: start, code, index: 0 }..).map(|(_, (shard, _))| *shard)
    }
}

pub(super) struct ShardSet {
    disk: Arc<dyn Disk>,
    prefix: String,
    catalog: RwLock<Catalog>,
    /// Selected by hash, and held while a file is opened, renamed or removed.
    change_locks: [Mutex<()>; CHANGE_LOCK_COUNT],
    open_shards: Cache<ShardId, Arc<OpenShard>>,
    writer_count: AtomicU64,
    damaged_hashes: Mutex<BTreeSet<Hash>>,
}

impl ShardSet {
    pub fn open(disk: &Arc<dyn Disk>, name: &str) -> Result<Self> {
        let set = Self {
            disk: disk.clone(),
            prefix: format!("{name}.shard."),
            catalog: RwLock::default(),
            change_locks: Default::default(),
            open_shards: Cache::new(OPEN_SHARD_CAPACITY),
            writer_count: 0.into(),
            damaged_hashes: Mutex::default(),
        };
        TemporaryFile::remove_all(&**disk, &set.prefix)?;
        disk.sync_directory()?;
        for shard in disk.list_files(&set.prefix)?.iter().filter_map(|s| Shard::parse_suffix(s)) {
            // An interrupted copy of the directory leaves a short file under a valid name.
            let file = ignore_corruption(disk.open_file(&set.format_file_name(&shard)))?.flatten();
            let length = file.map(|file| file.get_length()).transpose()?;
            let obsolete_shard =
                if length < Some(shard.stripe.get_shard_bytes() + shard.get_trailer_bytes()) {
                    set.damaged_hashes.lock().insert(shard.stripe.handle.hash);
                    Some(shard)
                } else {
                    set.catalog.write().insert_shard(shard, 0)
                };
            if let Some(shard) = obsolete_shard
                && let Err(error) = disk.remove_file(&set.format_file_name(&shard))
            {
                tracing::warn!(%error, "cannot remove a damaged or replaced shard file");
            }
        }
        Ok(set)
    }

    fn format_file_name(&self, shard: &Shard) -> String {
        format!("{}{}", self.prefix, shard.format_suffix())
    }

    fn lock_changes(&self, id: &ShardId) -> MutexGuard<'_, ()> {
        self.change_locks[usize::from(id.hash.0[0]) % CHANGE_LOCK_COUNT].lock()
    }

    /// The number of shards, and their total size.
    pub fn get_totals(&self) -> (u64, u64) {
        let catalog = self.catalog.read();
        (catalog.entries.len() as u64, catalog.size_bytes)
    }

    /// `temporary` must be synced.
    fn install_file(&self, temporary: &TemporaryFile, shard: Shard, version: u64) -> Result<()> {
        let _change = self.lock_changes(&shard.get_id());
        temporary.rename_to(&self.format_file_name(&shard))?;
        self.disk.sync_directory()?;
        self.open_shards.remove(&shard.get_id());
        let replaced = self.catalog.write().insert_shard(shard, version);
        replaced.map_or(Ok(()), |shard| self.disk.remove_file(&self.format_file_name(&shard)))
    }

    /// Returns whether the shard was removed. With `expected_version`, a newer file stays.
    fn remove_shard(&self, id: &ShardId, expected_version: Option<u64>) -> Result<bool> {
        let _change = self.lock_changes(id);
        let mut catalog = self.catalog.write();
        let entry = catalog.entries.get(id).copied();
        let Some((shard, _)) = entry.filter(|(_, v)| expected_version.is_none_or(|e| e == *v))
        else {
            return Ok(false);
        };
        catalog.entries.remove(id);
        catalog.size_bytes -= shard.stripe.get_shard_bytes();
        drop(catalog);
        self.open_shards.remove(id);
        self.disk.remove_file(&self.format_file_name(&shard)).map(|()| true)
    }

    /// Returns `None` if the shard is absent, or its file or its chunk hashes are damaged.
    fn open_shard(&self, id: &ShardId) -> Result<Option<Arc<OpenShard>>> {
        if let Some(shard) = self.open_shards.get(id) {
            return Ok(Some(shard));
        }
        let _change = self.lock_changes(id);
        let Some((shard, _)) = self.catalog.read().entries.get(id).copied() else {
            return Ok(None);
        };
        let file = ignore_corruption(self.disk.open_file(&self.format_file_name(&shard)))?;
        let Some(file) = file.flatten() else { return Ok(None) };
        let (stripe, length) = (shard.stripe, shard.get_trailer_bytes());
        let trailer =
            ignore_corruption(file.read_range(stripe.get_shard_bytes(), length as usize))?;
        let Some(mut checksums) = trailer.map(Bytes::from) else { return Ok(None) };
        let hashes = checksums.split_to(32 * count_chunks(stripe.handle.size) as usize);
        let hashes = ChunkHashes::new(stripe.handle, hashes).ok();
        let shard = hashes.map(|hashes| Arc::new(OpenShard { stripe, file, hashes, checksums }));
        Ok(shard.inspect(|shard| self.open_shards.insert(*id, shard.clone(), 1 + (length >> 16))))
    }

    /// Calls `read` on a shard's file. If it returns `None`, the file is dropped as damaged.
    fn use_shard<T>(
        &self,
        id: &ShardId,
        read: impl Fn(&OpenShard) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let find_version = || self.catalog.read().entries.get(id).map(|(_, version)| *version);
        while let Some(version) = find_version() {
            if let Some(shard) = self.open_shard(id)?
                && let Some(value) = read(&shard)?
            {
                return Ok(Some(value));
            }
            let removal = self.remove_shard(id, Some(version));
            if !matches!(removal, Ok(false)) {
                tracing::warn!(hash = %id.hash, index = id.index, "dropped a damaged shard");
                self.damaged_hashes.lock().insert(id.hash);
            }
            removal?;
        }
        Ok(None)
    }
}

/// Methods that read or remove a file block the calling thread.
impl ObjectStore {
    /// Usually at most one.
    pub fn find_shards(&self, hash: &Hash) -> Vec<Shard> {
        let catalog = self.shared.shards.catalog.read();
        catalog
            .iterate_shards(*hash)
            .take_while(|shard| shard.stripe.handle.hash == *hash)
            .collect()
    }

    /// Whether the store has a replica or a shard of the object.
    pub fn has_durable_data(&self, hash: &Hash) -> bool {
        self.is_durable(hash) || !self.find_shards(hash).is_empty()
    }

    /// The first `limit` shards of the blobs whose hashes are at least `start`, in hash order.
    pub fn list_shards(&self, start: Hash, limit: usize) -> Vec<Shard> {
        self.shared.shards.catalog.read().iterate_shards(start).take(limit).collect()
    }

    pub fn read_cell(&self, id: &ShardId, row: u64) -> Result<Option<Cell>> {
        self.shared.shards.use_shard(id, |shard| shard.read_cell(id.index, row))
    }

    /// The chunk hashes of the shard's blob.
    pub fn read_shard_hashes(&self, id: &ShardId) -> Result<Option<ChunkHashes>> {
        self.shared.shards.use_shard(id, |shard| Ok(Some(shard.hashes.clone())))
    }

    /// Reads the whole file. Returns false if there is none, or it was damaged and has been dropped.
    pub fn verify_shard(&self, id: &ShardId) -> Result<bool> {
        self.shared.shards.open_shards.remove(id);
        let verified = self.shared.shards.use_shard(id, |shard| {
            let rows = 0..shard.stripe.count_rows();
            rows.map(|row| Ok(shard.read_cell(id.index, row)?.map(drop))).collect()
        });
        verified.map(|verified: Option<()>| verified.is_some())
    }

    pub fn remove_shard(&self, id: &ShardId) -> Result<()> {
        self.shared.shards.remove_shard(id, None).map(drop)
    }

    /// The blobs of which a shard was dropped as damaged since the last call, or at the start.
    pub fn take_damaged_shards(&self) -> BTreeSet<Hash> {
        std::mem::take(&mut *self.shared.shards.damaged_hashes.lock())
    }

    pub fn create_shard_writer(&self, shard_index: u8) -> Result<ShardWriter> {
        let shards = &self.shared.shards;
        let version = shards.writer_count.fetch_add(1, Relaxed) + 1;
        Ok(ShardWriter(Arc::new(WriterState {
            temporary: TemporaryFile::create(&shards.disk, &format!("{}{version}", shards.prefix))?,
            store: self.clone(),
            shard_index,
            version,
            cells: Mutex::new(Some(BTreeMap::new())),
        })))
    }
}

struct WriterState {
    store: ObjectStore,
    temporary: TemporaryFile,
    shard_index: u8,
    version: u64,
    /// The length and the checksum of each row's cell. `None` after `finish`. Locked during a write.
    cells: Mutex<Option<BTreeMap<u64, (u64, u64)>>>,
}

/// Dropping the last clone before [`finish`](Self::finish) deletes the file.
#[derive(Clone)]
pub struct ShardWriter(Arc<WriterState>);

impl ShardWriter {
    /// Blocks. Cells may arrive in any order, and more than once.
    pub fn write_cell(&self, row: u64, cell: &Cell) -> Result<()> {
        let (writer, length) = (&self.0, cell.bytes.len() as u64);
        let create_error = || {
            Error::InvalidChunk(format!(
                "the cell of row {row} is damaged, or arrived after finish"
            ))
        };
        let offset = row.checked_mul(CHUNK_BYTES).ok_or_else(create_error)?;
        if length > CHUNK_BYTES || !cell.is_intact(writer.shard_index, row) {
            return Err(create_error());
        }
        let mut cells = writer.cells.lock();
        let cells = cells.as_mut().ok_or_else(create_error)?;
        cells.remove(&row);
        // Shards are rarely read, and filling the page cache costs more than the write.
        let write = || writer.temporary.file.write_directly(offset, &cell.bytes);
        writer.store.shared.retry_if_full(length, ReserveAccess::None, write)?;
        cells.insert(row, (length, cell.checksum));
        Ok(())
    }

    /// Syncs the shard, unless a cell is missing. `hashes` are those of the blob of `stripe`.
    pub async fn finish(&self, stripe: Stripe, hashes: ChunkHashes) -> Result<()> {
        let (writer, store) = (self.0.clone(), &self.0.store.shared);
        let install = move || {
            let cells = writer.cells.lock().take().unwrap_or_default();
            let expected = (0..stripe.count_rows()).map(|row| (row, stripe.get_cell_bytes(row)));
            if hashes.handle() != stripe.handle
                || !cells.iter().map(|(row, (length, _))| (*row, *length)).eq(expected)
            {
                return Err(Error::InvalidChunk(format!("the cells do not match {stripe:?}")));
            }
            let mut trailer = hashes.bytes().to_vec();
            trailer.extend(cells.values().flat_map(|(_, checksum)| checksum.to_le_bytes()));
            writer.temporary.file.write_at(stripe.get_shard_bytes(), &trailer)?;
            writer.temporary.file.sync()?;
            let shard = Shard { stripe, index: writer.shard_index };
            writer.store.shared.shards.install_file(&writer.temporary, shard, writer.version)
        };
        run_commit(&*store.disk, &store.tasks, install).await
    }
}
