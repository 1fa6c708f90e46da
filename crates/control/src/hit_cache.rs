//! Caches the publications that lookups find. A publication is final, so no item becomes stale.
//!
//! The cache is direct-mapped. An item that was hit survives one conflict, which keeps popular
//! keys from being replaced by the many that are read once.

use hashfold_model::{Hash, Outcome, TenantId};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

/// Together about 12 MB, allocated shard by shard on first use.
const SHARD_COUNT: usize = 256;
const SLOTS_PER_SHARD: usize = 512;

#[derive(Clone, Copy)]
struct Item {
    key: Hash,
    tenant: TenantId,
    outcome: Outcome,
    was_hit: bool,
}

pub struct HitCache {
    shards: Vec<Mutex<Vec<Option<Item>>>>,
}

impl HitCache {
    pub fn new() -> Self {
        Self { shards: (0..SHARD_COUNT).map(|_| Mutex::default()).collect() }
    }

    /// `None` if the slot's shard is unallocated and `allocates` is false.
    fn lock_slot(
        &self,
        key: &Hash,
        tenant: TenantId,
        allocates: bool,
    ) -> Option<MappedMutexGuard<'_, Option<Item>>> {
        let index = (key.get_prefix() ^ u64::from(tenant.0)) as usize;
        let mut shard = self.shards[index % SHARD_COUNT].lock();
        if allocates {
            shard.resize(SLOTS_PER_SHARD, None);
        }
        MutexGuard::try_map(shard, |slots| slots.get_mut(index / SHARD_COUNT % SLOTS_PER_SHARD))
            .ok()
    }

    pub fn find_outcome(&self, key: &Hash, tenant: TenantId) -> Option<Outcome> {
        let mut slot = self.lock_slot(key, tenant, false)?;
        let item = slot.as_mut().filter(|item| item.key == *key && item.tenant == tenant)?;
        item.was_hit = true;
        Some(item.outcome)
    }

    pub fn insert_outcome(&self, key: Hash, tenant: TenantId, outcome: Outcome) {
        let mut slot = self.lock_slot(&key, tenant, true).expect("the shard is allocated");
        match &mut *slot {
            Some(item) if item.was_hit => item.was_hit = false,
            slot => *slot = Some(Item { key, tenant, outcome, was_hit: false }),
        }
    }

    pub fn clear(&self) {
        self.shards.iter().for_each(|shard| shard.lock().clear());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hashfold_model::Failure;

    #[test]
    fn item_that_was_hit_survives_one_conflict() {
        let (cache, tenant) = (HitCache::new(), TenantId(0));
        let (popular, mut other) = (Hash([1; 32]), Hash([1; 32]));
        other.0[31] = 2;
        let [first, second] = [1, 2].map(|status| Outcome::Failure(Failure::Exit(status)));
        cache.insert_outcome(popular, tenant, first);
        assert_eq!(cache.find_outcome(&popular, tenant), Some(first));
        assert_eq!(cache.find_outcome(&popular, TenantId(1 << 20)), None);
        cache.insert_outcome(other, tenant, second);
        assert_eq!(cache.find_outcome(&other, tenant), None);
        cache.insert_outcome(other, tenant, second);
        assert_eq!(cache.find_outcome(&other, tenant), Some(second));
    }
}
