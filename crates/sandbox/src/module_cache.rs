//! Prepared modules in memory: bounded, least recently used first out, and loaded once at a time.

use hashfold_model::{Abort, Hash, Map};
use parking_lot::{Mutex, RwLock};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct ModuleKey {
    pub module: Hash,
    pub uses_winch: bool,
    /// The code never leaves this node.
    pub is_private: bool,
    /// As in `RuntimeKind`.
    pub is_fallback: bool,
}

/// Each module holds memory mappings and a file descriptor, which are limited too.
const MAX_MODULE_COUNT: usize = 256;

struct Entry<T> {
    module: Arc<T>,
    size_bytes: u64,
    /// `Entries::insertion_count` at the last use. It rarely changes, so a hit rarely writes it.
    last_use: AtomicU64,
}

struct Entries<T> {
    map: Map<ModuleKey, Entry<T>>,
    size_bytes: u64,
    insertion_count: u64,
}

pub struct ModuleCache<T> {
    capacity_bytes: u64,
    entries: RwLock<Entries<T>>,
    /// The lock of each module that some thread is loading.
    load_locks: Mutex<Map<ModuleKey, Arc<Mutex<()>>>>,
}

impl<T> ModuleCache<T> {
    pub fn new(capacity_bytes: u64) -> Self {
        let entries = Entries { map: Map::default(), size_bytes: 0, insertion_count: 0 };
        Self { capacity_bytes, entries: RwLock::new(entries), load_locks: Mutex::default() }
    }

    pub fn get(&self, key: &ModuleKey) -> Option<Arc<T>> {
        let entries = self.entries.read();
        let entry = entries.map.get(key)?;
        if entry.last_use.load(Relaxed) != entries.insertion_count {
            entry.last_use.store(entries.insertion_count, Relaxed);
        }
        Some(entry.module.clone())
    }

    /// `load` returns the module and its size. Concurrent callers wait for the first one.
    pub fn get_or_load(
        &self,
        key: ModuleKey,
        load: impl FnOnce() -> Result<(Arc<T>, u64), Abort>,
    ) -> Result<Arc<T>, Abort> {
        if let Some(module) = self.get(&key) {
            return Ok(module);
        }
        let load_lock = self.load_locks.lock().entry(key).or_default().clone();
        let _guard = load_lock.lock();
        let result = match self.get(&key) {
            Some(module) => Ok(module),
            None => load().map(|(module, size_bytes)| self.insert(key, module, size_bytes)),
        };
        self.load_locks.lock().remove(&key);
        result
    }

    fn insert(&self, key: ModuleKey, module: Arc<T>, size_bytes: u64) -> Arc<T> {
        // Unmapping code is slow, so evicted modules are dropped after the lock.
        let mut evicted_entries = Vec::new();
        let mut entries = self.entries.write();
        let mut next_key = Some(key);
        while let Some(evicted_key) = next_key {
            if let Some(entry) = entries.map.remove(&evicted_key) {
                entries.size_bytes -= entry.size_bytes;
                evicted_entries.push(entry);
            }
            let is_full = entries.size_bytes + size_bytes > self.capacity_bytes
                || entries.map.len() >= MAX_MODULE_COUNT;
            let oldest = entries.map.iter().min_by_key(|(_, entry)| entry.last_use.load(Relaxed));
            next_key = oldest.filter(|_| is_full).map(|(key, _)| *key);
        }
        let last_use = AtomicU64::new(entries.insertion_count + 1);
        entries.insertion_count += 2;
        entries.size_bytes += size_bytes;
        entries.map.insert(key, Entry { module: module.clone(), size_bytes, last_use });
        module
    }
}
