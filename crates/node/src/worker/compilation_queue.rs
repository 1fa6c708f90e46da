//! Limits the modules that each tenant has in the engine's compiler.
//!
//! The engine compiles in the order of arrival, and a caller that waits there holds a thread. So a
//! tenant's other modules wait here, and tenants with many modules alternate.

use hashfold_model::{Hash, Map, TenantId};
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// One fewer than the sandbox's compiler processes, so that no tenant occupies them all.
const MAX_MODULES_PER_TENANT: usize = 3;
/// Bounds the tasks that uploads leave behind. A further module is compiled when a job needs it.
const MAX_UPLOADED_MODULES_PER_TENANT: usize = 256;
/// Each load takes a thread with its own heap, and a job may start those of hundreds of modules.
const MAX_LOADS_PER_TENANT: usize = 4;

#[derive(Default)]
pub(super) struct CompilationQueue {
    /// For reads and writes of the engine's code cache.
    pub loads: Semaphores<TenantId, MAX_LOADS_PER_TENANT>,
    tenants: Semaphores<TenantId, MAX_MODULES_PER_TENANT>,
    /// Keeps the jobs that need one module from taking several of their tenant's permits.
    modules: Semaphores<(TenantId, Hash), 1>,
    /// The modules that this node has received, and whose compilation has not ended.
    pub uploads: Semaphores<TenantId, MAX_UPLOADED_MODULES_PER_TENANT>,
    /// Taken first for a module that nobody awaits yet, so that the other permits are left to jobs.
    pub unawaited: Semaphores<TenantId, 1>,
    /// For sampled checks, whose compilations have their own queue in the engine.
    pub background: Semaphores<TenantId, 1>,
}

impl CompilationQueue {
    pub async fn acquire_permit(
        &self,
        tenant: TenantId,
        module: Hash,
    ) -> [OwnedSemaphorePermit; 2] {
        [
            self.modules.acquire_permit((tenant, module)).await,
            self.tenants.acquire_permit(tenant).await,
        ]
    }
}

/// A semaphore for each key that is in use.
pub(super) struct Semaphores<K, const PERMIT_COUNT: usize>(Mutex<Map<K, Weak<Semaphore>>>);

impl<K, const PERMIT_COUNT: usize> Default for Semaphores<K, PERMIT_COUNT> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + std::hash::Hash, const PERMIT_COUNT: usize> Semaphores<K, PERMIT_COUNT> {
    fn get_semaphore(&self, key: K) -> Arc<Semaphore> {
        let mut semaphores = self.0.lock();
        if let Some(semaphore) = semaphores.get(&key).and_then(Weak::upgrade) {
            return semaphore;
        }
        if semaphores.len() == semaphores.capacity() {
            semaphores.retain(|_, semaphore| semaphore.strong_count() > 0);
        }
        let semaphore = Arc::new(Semaphore::new(PERMIT_COUNT));
        semaphores.insert(key, Arc::downgrade(&semaphore));
        semaphore
    }

    pub fn try_acquire_permit(&self, key: K) -> Option<OwnedSemaphorePermit> {
        self.get_semaphore(key).try_acquire_owned().ok()
    }

    pub async fn acquire_permit(&self, key: K) -> OwnedSemaphorePermit {
        self.get_semaphore(key).acquire_owned().await.expect("it is never closed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn jobs_with_one_module_take_one_permit_of_their_tenant() {
        let queue = CompilationQueue::default();
        let request =
            |tenant, byte| Box::pin(queue.acquire_permit(TenantId(tenant), Hash([byte; 32])));
        let mut requests = [(0, 0), (0, 0), (0, 0), (0, 1), (0, 2), (0, 3), (1, 3)]
            .map(|(tenant, byte)| request(tenant, byte));
        let permits = requests.each_mut().map(|request| request.now_or_never());
        let expected = [true, false, false, true, true, false, true];
        assert_eq!(permits.each_ref().map(Option::is_some), expected);
    }
}
