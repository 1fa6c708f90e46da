//! A durable map from hashes to bytes: a log-structured merge tree.
//!
//! An update is appended to the log's buffer and to the memory table. A full memory table is
//! frozen and flushed to a sorted run, and runs are merged in the background. Readers share a
//! lock that no sync, flush or merge holds during I/O.
//!
//! After a crash a prefix of the batches survives, each whole, including all that were synced.

mod block_cache;
mod cursor;
mod entry;
mod filter;
mod maintenance;
mod memory;
mod position_marker;
mod recovery;
mod run;

use crate::background::{Shutdown, ShutdownGuard};
use crate::disk::{Disk, run_commit};
use crate::{Error, Log, Result};
use bytes::Bytes;
use cursor::{Cursor, visit_merged};
use entry::{Entry, compute_digest};
use hashfold_model::{Hash, Map};
use hashfold_transport::{Tasks, watch};
use memory::{ALL_KEYS, MemoryTable};
use parking_lot::{Mutex, RwLock};
use position_marker::PositionMarker;
use run::{BlockBuffer, Run};
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::sync::Notify;

/// Bounds the time for which one batch of reads delays a writer, and the readers behind it.
const KEYS_PER_LOCK: usize = 32;

#[derive(Clone, Debug)]
pub struct TableOptions {
    /// The size at which the memory table is flushed. Under sustained writes the table uses up to
    /// about six times this much memory.
    pub memory_table_bytes: usize,
    /// Runs up to this total size keep the blocks that lookups read in memory.
    pub block_cache_bytes: usize,
    /// If true, damaged entries read as absent or as an older value. If false, every read and
    /// update fails with [`Error::Corrupt`] once any damage is found, so a miss is never false.
    pub tolerates_data_loss: bool,
    /// If true, an old copy of the log counts as data loss. Each commit then writes a second file,
    /// without a sync.
    pub detects_old_log: bool,
}

impl Default for TableOptions {
    fn default() -> Self {
        Self {
            memory_table_bytes: 16 << 20,
            block_cache_bytes: 0,
            tolerates_data_loss: false,
            detects_old_log: false,
        }
    }
}

pub enum Update {
    Keep,
    Put(Vec<u8>),
    Delete,
}

struct FrozenTable {
    entries: MemoryTable,
    /// The log position after the last of `entries`.
    log_position: u64,
}

struct State {
    active: MemoryTable,
    frozen: Option<Arc<FrozenTable>>,
    /// Newest first. Their flush ranges start at 0 and leave no gap.
    runs: Vec<Arc<Run>>,
    /// The newest flush in each running merge. Another merge may take only newer runs.
    merging_flushes: Vec<u64>,
}

struct Shared {
    disk: Arc<dyn Disk>,
    name: String,
    options: TableOptions,
    tasks: Tasks,
    log: Log,
    position_marker: Option<Arc<PositionMarker>>,
    is_new: bool,
    state: RwLock<State>,
    block_budget: block_cache::BlockBudget,
    /// Makes each batch atomic, and orders it equally in the log and the memory table.
    update_lock: Mutex<()>,
    /// An update waits here for scans of the memory table, which take milliseconds. Waiting for
    /// `state` instead would block every reader behind it.
    scan_lock: RwLock<()>,
    flush_lock: Mutex<()>,
    flush_trigger: Arc<Notify>,
    merge_trigger: Arc<Notify>,
    shutdown: Arc<Shutdown>,
    data_loss: watch::Sender<bool>,
    /// Data was lost and `options` does not tolerate it.
    is_poisoned: AtomicBool,
}

/// Callbacks passed to a method must not call the same table.
#[derive(Clone)]
pub struct Table {
    shared: Arc<Shared>,
    _shutdown: Arc<ShutdownGuard>,
}

impl Table {
    /// Succeeds also if synced data is damaged; see [`has_lost_data`](Self::has_lost_data).
    pub fn open(
        disk: Arc<dyn Disk>,
        name: &str,
        options: TableOptions,
        tasks: &Tasks,
    ) -> Result<Self> {
        let shared = Arc::new(Shared::recover(disk, name, options, tasks)?);
        shared.spawn_workers();
        Ok(Self { _shutdown: Arc::new(ShutdownGuard(shared.shutdown.clone())), shared })
    }

    pub fn get(&self, key: &Hash) -> Result<Option<Bytes>> {
        let mut result = None;
        self.read_batch(&[*key], |_, value| result = value.map(Bytes::copy_from_slice))?;
        Ok(result)
    }

    /// Calls `visit` with the index and value of each key, in index order. Sorted keys are faster.
    pub fn read_batch(
        &self,
        keys: &[Hash],
        mut visit: impl FnMut(usize, Option<&[u8]>),
    ) -> Result<()> {
        self.shared.check_intact()?;
        let mut buffers = Vec::new();
        for (group_index, group) in keys.chunks(KEYS_PER_LOCK).enumerate() {
            let state = self.shared.state.read();
            for (index, key) in (group_index * KEYS_PER_LOCK..).zip(group) {
                visit(index, self.shared.find_value(&state, key, &mut buffers)?);
            }
        }
        Ok(())
    }

    /// Atomically reads and updates `keys` in index order. A repeated key sees its earlier update.
    /// After an error nothing has changed.
    pub fn update_batch(
        &self,
        keys: &[Hash],
        mut update: impl FnMut(usize, Option<&[u8]>) -> Update,
    ) -> Result<()> {
        let _update = self.shared.update_lock.lock();
        self.shared.check_intact()?;
        let (mut batch, mut buffers) = (Vec::new(), Vec::new());
        let mut batch_offsets = Map::with_capacity_and_hasher(keys.len(), Default::default());
        for (group_index, group) in keys.chunks(KEYS_PER_LOCK).enumerate() {
            let state = self.shared.state.read();
            for (index, key) in (group_index * KEYS_PER_LOCK..).zip(group) {
                let old_value = match batch_offsets.get(key) {
                    Some(offset) => Entry::parse(&batch[*offset..]).and_then(|entry| entry.value),
                    None => self.shared.find_value(&state, key, &mut buffers)?,
                };
                let new_value = match update(index, old_value) {
                    Update::Put(value) => Some(value),
                    Update::Delete if old_value.is_some() => None,
                    Update::Delete | Update::Keep => continue,
                };
                batch_offsets.insert(key, batch.len());
                Entry { key: &key.0, value: new_value.as_deref() }.append_to(&mut batch);
            }
        }
        self.shared.apply_batch(&batch)
    }

    /// Atomically stores values, or deletes the keys that have `None`, without reading.
    pub fn write_batch(&self, entries: &[(Hash, Option<&[u8]>)]) -> Result<()> {
        let mut batch = Vec::new();
        for (key, value) in entries {
            Entry { key: &key.0, value: *value }.append_to(&mut batch);
        }
        let _update = self.shared.update_lock.lock();
        self.shared.check_intact()?;
        self.shared.apply_batch(&batch)
    }

    /// Makes every update that is visible now durable. It is safe to call again after an error.
    pub async fn sync(&self) -> Result<()> {
        self.shared.log.sync().await
    }

    /// Makes later damage to the updates that are synced so far count as data loss.
    pub async fn sync_header(&self) -> Result<()> {
        self.shared.log.sync_header().await
    }

    pub(crate) fn sync_blocking(&self) -> Result<()> {
        self.shared.log.sync_blocking()
    }

    /// The first `limit` entries whose keys are at least `start`, in key order. Each call passes
    /// over the memory table, so large limits are more efficient.
    pub fn scan(&self, start: Hash, limit: usize) -> Result<Vec<(Hash, Bytes)>> {
        let mut entries = Vec::new();
        let add_entry = |key, value: &[u8]| entries.push((key, Bytes::copy_from_slice(value)));
        self.visit_range(start..=*ALL_KEYS.end(), limit, add_entry)?;
        Ok(entries)
    }

    /// Like [`Self::scan`] for the entries of `keys`, without a copy of each value.
    pub fn visit_range(
        &self,
        keys: RangeInclusive<Hash>,
        limit: usize,
        mut visit: impl FnMut(Hash, &[u8]),
    ) -> Result<()> {
        self.shared.check_intact()?;
        let (scan, state) = (self.shared.scan_lock.read(), self.shared.state.read());
        let mut cursors = vec![Cursor::from_entries(state.active.encode_sorted(&keys, limit))];
        // Each active entry hides at most one frozen entry.
        let frozen_limit = limit.saturating_add(state.active.entry_count());
        let (frozen, runs) = (state.frozen.clone(), state.runs.clone());
        drop((state, scan));
        let frozen_entries = frozen.map(|table| table.entries.encode_sorted(&keys, frozen_limit));
        cursors.extend(frozen_entries.map(Cursor::from_entries));
        let handle_damage = |run: &Run, block, error| self.shared.handle_damage(run, block, error);
        for run in &runs {
            cursors.push(Cursor::from_run(run, keys.start(), &handle_damage)?);
        }
        let mut count = 0;
        visit_merged(cursors, &handle_damage, |Entry { key, value }| {
            if count == limit || *key > keys.end().0 {
                return Ok(ControlFlow::Break(()));
            }
            if let Some(value) = value {
                visit(Hash(*key), value);
                count += 1;
            }
            Ok(ControlFlow::Continue(()))
        })
    }

    /// Whether `open` found none of the table's files.
    pub fn is_new(&self) -> bool {
        self.shared.is_new
    }

    pub fn get_size_bytes(&self) -> u64 {
        let run_bytes: u64 = self.shared.state.read().runs.iter().map(|r| r.get_size_bytes()).sum();
        run_bytes + self.shared.log.get_size_bytes()
    }

    /// Whether an open, a read or a merge found synced data damaged. It persists across restarts.
    pub fn has_lost_data(&self) -> bool {
        *self.shared.data_loss.borrow()
    }

    pub fn subscribe_data_loss(&self) -> watch::Receiver<bool> {
        self.shared.data_loss.subscribe()
    }

    /// Records that the caller has repaired the loss. Damage found later is reported again.
    pub async fn clear_data_loss(&self) -> Result<()> {
        self.sync().await?;
        let shared = self.shared.clone();
        run_commit(&*self.shared.disk, &self.shared.tasks, move || shared.clear_data_loss()).await
    }
}

impl Shared {
    fn check_intact(&self) -> Result<()> {
        if self.is_poisoned.load(Ordering::Relaxed) {
            return Err(Error::corrupt(&self.name, "the table has lost synced data"));
        }
        Ok(())
    }

    fn find_value<'a>(
        &self,
        state: &'a State,
        key: &Hash,
        buffers: &'a mut Vec<BlockBuffer>,
    ) -> Result<Option<&'a [u8]>> {
        let digest = compute_digest(&key.0);
        let find_frozen = || state.frozen.as_ref()?.entries.find_entry(&key.0, digest);
        if let Some(entry) = state.active.find_entry(&key.0, digest).or_else(find_frozen) {
            return Ok(entry.value);
        }
        let handle_damage = |run: &Run, block, error| self.handle_damage(run, block, error);
        buffers.resize_with(state.runs.len(), BlockBuffer::default);
        for (run, buffer) in state.runs.iter().zip(buffers) {
            let budget = &self.block_budget;
            if let Some(entry) = run.find_entry((key, digest), buffer, budget, &handle_damage)? {
                return Ok(entry.value);
            }
        }
        Ok(None)
    }

    /// The caller holds `update_lock`.
    fn apply_batch(&self, entries: &[u8]) -> Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        if self.state.read().active.get_size_bytes() >= 2 * self.options.memory_table_bytes {
            // The background flush is behind or failing, so the writer waits for it or does it.
            self.flush_frozen_table()?;
            self.freeze_if_full(&mut self.state.write());
        }
        let _scan = self.scan_lock.write();
        self.log.append(entries);
        let mut state = self.state.write();
        state.active.insert_encoded(entries);
        self.freeze_if_full(&mut state);
        Ok(())
    }

    fn freeze_if_full(&self, state: &mut State) {
        if state.frozen.is_none()
            && state.active.get_size_bytes() >= self.options.memory_table_bytes
        {
            let entries = std::mem::take(&mut state.active);
            let log_position = self.log.get_end_position();
            state.frozen = Some(Arc::new(FrozenTable { entries, log_position }));
            self.flush_trigger.notify_one();
        }
    }
}
