//! An in-memory disk with seeded faults. It implements the fault model of the parent module.

use super::{Disk, DiskFile, DiskSpace};
use crate::{Error, Result};
use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::collections::BTreeMap;
use std::{io, mem, ops::Range, sync::Arc, time::Duration};

const SECTOR_BYTES: usize = 512;

#[derive(Clone, Default)]
struct Contents {
    /// What a read returns.
    current: Vec<u8>,
    /// What a power loss leaves at least.
    durable: Vec<u8>,
    dirty_ranges: Vec<Range<usize>>,
}

type Inode = Arc<Mutex<Contents>>;
/// One atomic change to the directory: a name to remove, and a name to bind.
type DirectoryChange = (Option<String>, Option<(String, Inode)>);

fn apply_change(directory: &mut BTreeMap<String, Inode>, (removed, added): DirectoryChange) {
    removed.map(|name| directory.remove(&name));
    directory.extend(added);
}

impl Contents {
    fn write_dirty_sectors(&mut self, length: usize, mut is_written: impl FnMut() -> bool) {
        self.durable.resize(length, 0);
        let limit = length.min(self.current.len());
        for range in mem::take(&mut self.dirty_ranges) {
            let first = range.start / SECTOR_BYTES * SECTOR_BYTES;
            for start in (first..range.end.min(limit)).step_by(SECTOR_BYTES) {
                let sector = start..limit.min(start + SECTOR_BYTES);
                if is_written() {
                    self.durable[sector.clone()].copy_from_slice(&self.current[sector]);
                }
            }
        }
    }
}

struct State {
    random: StdRng,
    directory: BTreeMap<String, Inode>,
    durable_directory: BTreeMap<String, Inode>,
    unsynced_changes: Vec<DirectoryChange>,
    /// Counts restarts. A file handle works only in the epoch in which it was opened.
    epoch: u64,
    capacity_bytes: Option<u64>,
    sync_latency: Duration,
    failing_sync_count: u32,
    ignores_syncs: bool,
    remaining_operation_count: Option<u64>,
    read_bytes: u64,
}

fn create_error(name: &str, message: &str) -> Error {
    Error::from_io(name, io::Error::other(message))
}

impl State {
    fn get_used_bytes(&self) -> u64 {
        self.directory.values().map(|inode| inode.lock().current.len() as u64).sum()
    }

    fn count_operation(&mut self, name: &str) -> Result<()> {
        if let Some(count) = &mut self.remaining_operation_count {
            *count = count.checked_sub(1).ok_or_else(|| create_error(name, "disk is halted"))?;
        }
        Ok(())
    }

    fn change_directory(&mut self, name: &str, change: DirectoryChange) -> Result<()> {
        self.count_operation(name)?;
        apply_change(&mut self.directory, change.clone());
        self.unsynced_changes.push(change);
        Ok(())
    }

    fn inject_sync_failure(&mut self, name: &str) -> Result<()> {
        let Some(count) = self.failing_sync_count.checked_sub(1) else { return Ok(()) };
        self.failing_sync_count = count;
        Err(create_error(name, "injected sync failure"))
    }

    fn start_epoch(&mut self) {
        self.epoch += 1;
        self.remaining_operation_count = None;
    }

    /// Applies `damage` at a random offset of a random non-empty file.
    fn damage_file(&mut self, prefix: &str, damage: fn(&mut Vec<u8>, usize)) -> Option<String> {
        let mut files: Vec<_> = self.directory.iter().collect();
        files.retain(|(name, inode)| name.starts_with(prefix) && !inode.lock().current.is_empty());
        let (name, inode) = files.get(self.random.random_range(0..files.len().max(1)))?;
        let mut contents = inode.lock();
        let offset = self.random.random_range(0..contents.current.len());
        damage(&mut contents.current, offset);
        if offset < contents.durable.len() {
            damage(&mut contents.durable, offset);
        }
        Some((*name).clone())
    }
}

/// A copy of all files, as a backup taken while the node runs would hold them.
#[derive(Clone, Default)]
pub struct DiskSnapshot(BTreeMap<String, Vec<u8>>);

#[derive(Clone)]
pub struct SimulatedDisk(Arc<Mutex<State>>);

impl SimulatedDisk {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            random: StdRng::seed_from_u64(seed),
            directory: BTreeMap::new(),
            durable_directory: BTreeMap::new(),
            unsynced_changes: Vec::new(),
            epoch: 0,
            capacity_bytes: None,
            sync_latency: Duration::ZERO,
            failing_sync_count: 0,
            ignores_syncs: false,
            remaining_operation_count: None,
            read_bytes: 0,
        })))
    }

    /// Simulates the death of the process: open files fail, and unsynced data stays unsynced.
    pub fn kill(&self) {
        self.0.lock().start_epoch();
    }

    /// Simulates a power loss, which drops none, some or all of the unsynced changes.
    pub fn crash(&self) {
        let state = &mut *self.0.lock();
        state.start_epoch();
        let random = &mut state.random;
        let survival_probability = [0.0, 0.0, 0.5, 0.9, 1.0][random.random_range(0..5)];
        for change in mem::take(&mut state.unsynced_changes) {
            if random.random_bool(survival_probability) {
                apply_change(&mut state.durable_directory, change);
            }
        }
        state.directory = state.durable_directory.clone();
        for inode in state.directory.values() {
            let mut contents = inode.lock();
            let (old, new) = (contents.durable.len(), contents.current.len());
            let length = match random.random_bool(survival_probability) {
                true => new,
                false if old < new && survival_probability > 0.0 => random.random_range(old..new),
                false => old,
            };
            contents.write_dirty_sectors(length, || random.random_bool(survival_probability));
            contents.current = contents.durable.clone();
        }
    }

    pub fn wipe(&self) {
        self.roll_back(&DiskSnapshot::default());
    }

    pub fn take_snapshot(&self) -> DiskSnapshot {
        let state = self.0.lock();
        let files = state.directory.iter();
        DiskSnapshot(
            files.map(|(name, file)| (name.clone(), file.lock().current.clone())).collect(),
        )
    }

    pub fn roll_back(&self, snapshot: &DiskSnapshot) {
        let mut state = self.0.lock();
        state.start_epoch();
        state.unsynced_changes.clear();
        state.directory.clear();
        for (name, bytes) in &snapshot.0 {
            let (current, durable) = (bytes.clone(), bytes.clone());
            let contents = Contents { current, durable, dirty_ranges: Vec::new() };
            state.directory.insert(name.clone(), Arc::new(Mutex::new(contents)));
        }
        state.durable_directory = state.directory.clone();
    }

    /// Returns the name of the damaged file, or `None` if no non-empty file has `name_prefix`.
    pub fn flip_random_bit(&self, name_prefix: &str) -> Option<String> {
        self.0.lock().damage_file(name_prefix, |bytes, offset| bytes[offset] ^= 1 << (offset % 8))
    }

    /// Returns the name of the damaged file, or `None` if no non-empty file has `name_prefix`.
    pub fn truncate_random_file(&self, name_prefix: &str) -> Option<String> {
        self.0.lock().damage_file(name_prefix, Vec::truncate)
    }

    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().get_used_bytes()
    }

    pub fn get_read_bytes(&self) -> u64 {
        self.0.lock().read_bytes
    }

    pub fn set_sync_latency(&self, latency: Duration) {
        self.0.lock().sync_latency = latency;
    }

    /// As on Linux, a failed sync marks the file's dirty sectors clean without writing them.
    pub fn fail_next_syncs(&self, count: u32) {
        self.0.lock().failing_sync_count = count;
    }

    /// Makes syncs succeed without effect, to show that a checker detects lost data.
    pub fn set_ignores_syncs(&self, ignores_syncs: bool) {
        self.0.lock().ignores_syncs = ignores_syncs;
    }

    /// Fails every modification after the next `count`, until a restart. Together with
    /// [`crash`](Self::crash), this interrupts an operation between two system calls.
    pub fn halt_after_operations(&self, count: u64) {
        self.0.lock().remaining_operation_count = Some(count);
    }

    fn create_handle(&self, state: &State, name: &str) -> Option<Arc<dyn DiskFile>> {
        let inode = state.directory.get(name)?.clone();
        let (disk, name, epoch) = (self.clone(), name.to_owned(), state.epoch);
        Some(Arc::new(SimulatedFile { disk, name, inode, epoch }))
    }
}

impl Disk for SimulatedDisk {
    fn open_file(&self, name: &str) -> Result<Option<Arc<dyn DiskFile>>> {
        Ok(self.create_handle(&self.0.lock(), name))
    }

    fn create_file(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        let mut state = self.0.lock();
        state.change_directory(name, (None, Some((name.to_owned(), Inode::default()))))?;
        Ok(self.create_handle(&state, name).expect("the file was just created"))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> Result<()> {
        let mut state = self.0.lock();
        let inode = state.directory.get(old_name).cloned();
        let inode = inode.ok_or_else(|| create_error(old_name, "no such file"))?;
        state.change_directory(old_name, (Some(old_name.into()), Some((new_name.into(), inode))))
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        self.0.lock().change_directory(name, (Some(name.to_owned()), None))
    }

    fn list_files(&self, prefix: &str) -> Result<Vec<String>> {
        let state = self.0.lock();
        Ok(state
            .directory
            .keys()
            .filter_map(|name| Some(name.strip_prefix(prefix)?.into()))
            .collect())
    }

    fn sync_directory(&self) -> Result<()> {
        let mut state = self.0.lock();
        state.count_operation(".")?;
        state.inject_sync_failure(".")?;
        if !state.ignores_syncs {
            state.unsynced_changes.clear();
            state.durable_directory = state.directory.clone();
        }
        Ok(())
    }

    fn get_space(&self) -> Option<DiskSpace> {
        let state = self.0.lock();
        let total_bytes = state.capacity_bytes?;
        Some(DiskSpace {
            total_bytes,
            free_bytes: total_bytes.saturating_sub(state.get_used_bytes()),
        })
    }

    fn get_simulated_latency(&self) -> Duration {
        self.0.lock().sync_latency
    }
}

struct SimulatedFile {
    disk: SimulatedDisk,
    name: String,
    inode: Inode,
    epoch: u64,
}

impl SimulatedFile {
    fn lock_disk(&self) -> Result<MutexGuard<'_, State>> {
        let state = self.disk.0.lock();
        if state.epoch != self.epoch {
            return Err(create_error(&self.name, "the file was opened before a crash"));
        }
        Ok(state)
    }
}

impl DiskFile for SimulatedFile {
    fn name(&self) -> &str {
        &self.name
    }

    fn read_at(&self, offset: u64, length: usize, buffer: &mut Vec<u8>) -> Result<()> {
        let mut state = self.lock_disk()?;
        state.read_bytes += length as u64;
        let contents = self.inode.lock();
        let tail = contents.current.get(offset as usize..).unwrap_or_default();
        buffer.clear();
        buffer.extend_from_slice(&tail[..length.min(tail.len())]);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let mut state = self.lock_disk()?;
        state.count_operation(&self.name)?;
        let free_bytes = state.capacity_bytes.map(|c| c.saturating_sub(state.get_used_bytes()));
        let mut contents = self.inode.lock();
        let max_length =
            free_bytes.map_or(usize::MAX, |free| contents.current.len() + free as usize);
        let (start, requested_end) = (offset as usize, offset as usize + bytes.len());
        let end = requested_end.min(max_length);
        if start < end {
            let length = contents.current.len().max(end);
            contents.current.resize(length, 0);
            contents.current[start..end].copy_from_slice(&bytes[..end - start]);
            contents.dirty_ranges.push(start..end);
        }
        if end < requested_end { Err(Error::DiskFull { file: self.name.clone() }) } else { Ok(()) }
    }

    fn get_length(&self) -> Result<u64> {
        let _state = self.lock_disk()?;
        Ok(self.inode.lock().current.len() as u64)
    }

    fn is_unlinked(&self) -> bool {
        let state = self.disk.0.lock();
        let is_same = |inode: &Inode| Arc::ptr_eq(inode, &self.inode);
        !state.directory.get(&self.name).is_some_and(is_same)
            && !state.directory.values().any(is_same)
    }

    fn truncate(&self, length: u64) -> Result<()> {
        self.lock_disk()?.count_operation(&self.name)?;
        let mut contents = self.inode.lock();
        let removed_range = length as usize..contents.current.len();
        contents.dirty_ranges.push(removed_range);
        contents.current.resize(length as usize, 0);
        Ok(())
    }

    fn sync(&self) -> Result<()> {
        let mut state = self.lock_disk()?;
        state.count_operation(&self.name)?;
        let mut contents = self.inode.lock();
        state.inject_sync_failure(&self.name).inspect_err(|_| contents.dirty_ranges.clear())?;
        if !state.ignores_syncs {
            let length = contents.current.len();
            contents.write_dirty_sectors(length, || true);
        }
        Ok(())
    }
}
