//! A large blob that this node is about to download in order to keep it.
//!
//! The download's writer then bypasses both caches and syncs its file, so the copy is written and
//! hashed once, and is never read back.

use super::{ObjectStore, Shared};
use crate::Result;
use hashfold_model::{Hash, Map, Position};
use parking_lot::Mutex;
use std::sync::{Arc, OnceLock, Weak};

pub(super) type PendingReplicas = Mutex<Map<Hash, Weak<PendingReplica>>>;

pub struct PendingReplica {
    store: ObjectStore,
    hash: Hash,
    pub(super) position: Position,
    /// The writer's first storage error, or its success.
    pub(super) result: OnceLock<Result<()>>,
}

impl ObjectStore {
    /// While the result exists, a writer that starts for the blob `hash` stores a durable copy.
    pub fn expect_replica(&self, hash: Hash, position: Position) -> Arc<PendingReplica> {
        let replica =
            PendingReplica { store: self.clone(), hash, position, result: OnceLock::new() };
        let replica = Arc::new(replica);
        self.shared.pending_replicas.lock().entry(hash).or_insert_with(|| Arc::downgrade(&replica));
        replica
    }
}

impl Shared {
    pub(super) fn find_pending_replica(&self, hash: &Hash) -> Option<Weak<PendingReplica>> {
        self.pending_replicas.lock().get(hash).cloned()
    }
}

impl PendingReplica {
    /// Whether a writer has verified, written and synced the copy for this very caller. Any other
    /// copy must be read before it counts (I8).
    pub fn is_written(&self) -> bool {
        matches!(self.result.get(), Some(Ok(())))
            && self.store.has_replica(&self.hash, self.position)
    }

    /// Fails if this node's disk, and not the download's source, is why the copy is missing.
    pub fn check_storage(&self) -> Result<()> {
        self.result.get().cloned().unwrap_or(Ok(()))
    }
}

impl Drop for PendingReplica {
    fn drop(&mut self) {
        let mut replicas = self.store.shared.pending_replicas.lock();
        if replicas.get(&self.hash).is_some_and(|other| std::ptr::eq(other.as_ptr(), self)) {
            replicas.remove(&self.hash);
        }
    }
}
