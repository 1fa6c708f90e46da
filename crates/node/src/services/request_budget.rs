//! Memory for clients' requests, of which each tenant has a share.

use hashfold_model::{Map, SharedLimit, TenantId};
use parking_lot::Mutex;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use tokio::sync::Notify;

#[derive(Default)]
struct BudgetUsage {
    used_bytes: Map<TenantId, u64>,
    has_overdraft: bool,
}

/// Its capacity is that of the `limit` of each call.
#[derive(Clone, Default)]
pub struct RequestBudget(Arc<(Mutex<BudgetUsage>, Notify)>);

/// Returns its bytes to the budget when it is dropped.
pub struct Reservation {
    budget: RequestBudget,
    tenant: TenantId,
    size_bytes: u64,
    /// One reservation at a time may exceed the limit, so that a request of any size can finish.
    is_overdraft: bool,
}

impl RequestBudget {
    pub fn create_reservation(&self, tenant: TenantId) -> Reservation {
        Reservation { budget: self.clone(), tenant, size_bytes: 0, is_overdraft: false }
    }

    /// Waits until `try_reserve` returns a value. It is called again after each release.
    pub async fn wait_for_memory<T>(&self, mut try_reserve: impl FnMut() -> Option<T>) -> T {
        loop {
            let released = self.0.1.notified();
            match try_reserve() {
                Some(value) => return value,
                None => released.await,
            }
        }
    }

    /// For a request that needs no further memory later.
    pub fn try_reserve(
        &self,
        tenant: TenantId,
        size_bytes: u64,
        limit: SharedLimit,
    ) -> Option<Reservation> {
        let used_bytes = &mut self.0.0.lock().used_bytes;
        limit.admits_whole(used_bytes, tenant, size_bytes).then(|| {
            *used_bytes.entry(tenant).or_default() += size_bytes;
            Reservation { budget: self.clone(), tenant, size_bytes, is_overdraft: false }
        })
    }
}

impl Reservation {
    pub(super) fn is_empty(&self) -> bool {
        self.size_bytes == 0
    }

    /// Returns whether the reservation has at least `size_bytes` now.
    pub fn try_grow(&mut self, size_bytes: u64, limit: SharedLimit) -> bool {
        self.try_grow_if(size_bytes, limit, || true)
    }

    /// Like [`Self::try_grow`], and starts an overdraft only if `allows_overdraft`.
    pub(super) fn try_grow_if(
        &mut self,
        size_bytes: u64,
        limit: SharedLimit,
        allows_overdraft: impl FnOnce() -> bool,
    ) -> bool {
        let Some(added_bytes @ 1..) = size_bytes.checked_sub(self.size_bytes) else { return true };
        let mut usage = self.budget.0.0.lock();
        if !self.is_overdraft && !limit.admits(&usage.used_bytes, self.tenant, added_bytes) {
            if usage.has_overdraft || !allows_overdraft() {
                return false;
            }
            (usage.has_overdraft, self.is_overdraft) = (true, true);
        }
        *usage.used_bytes.entry(self.tenant).or_default() += added_bytes;
        self.size_bytes = size_bytes;
        true
    }

    /// Keeps at most `size_bytes`. An overdraft ends unless they exceed `limit` too.
    pub fn shrink(&mut self, size_bytes: u64, limit: SharedLimit) {
        let kept_bytes = size_bytes.min(self.size_bytes);
        self.release(kept_bytes, |used_bytes, tenant| limit.admits(used_bytes, tenant, 0));
    }

    fn release(
        &mut self,
        kept_bytes: u64,
        ends_overdraft: impl FnOnce(&Map<TenantId, u64>, TenantId) -> bool,
    ) {
        let released_bytes = std::mem::replace(&mut self.size_bytes, kept_bytes) - kept_bytes;
        let mut usage = self.budget.0.0.lock();
        if let Entry::Occupied(mut entry) = usage.used_bytes.entry(self.tenant) {
            *entry.get_mut() -= released_bytes;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
        if self.is_overdraft && ends_overdraft(&usage.used_bytes, self.tenant) {
            (usage.has_overdraft, self.is_overdraft) = (false, false);
        }
        drop(usage);
        self.budget.0.1.notify_waiters();
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.size_bytes > 0 || self.is_overdraft {
            self.release(0, |_, _| true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: SharedLimit = SharedLimit { capacity: 800, tenant_count: 2 };

    #[test]
    fn a_tenant_cannot_take_the_share_of_another_and_a_dropped_reservation_returns_its_bytes() {
        let budget = RequestBudget::default();
        let reserve = |id, size_bytes| budget.try_reserve(TenantId(id), size_bytes, LIMIT);
        let first = reserve(1, 700).unwrap();
        assert!(reserve(1, 1).is_none());
        let _other = reserve(2, 100).unwrap();
        assert!(reserve(2, 1).is_none());
        drop(first);
        assert!(reserve(1, 700).is_some());
    }

    #[test]
    fn one_reservation_at_a_time_may_grow_beyond_the_limit() {
        let budget = RequestBudget::default();
        let [mut first, mut second, mut other] =
            [1, 1, 2].map(|id| budget.create_reservation(TenantId(id)));
        assert!(first.try_grow(400, LIMIT) && second.try_grow(300, LIMIT));
        assert!(first.try_grow(900, LIMIT) && first.try_grow(1000, LIMIT));
        assert!(!second.try_grow(301, LIMIT));
        assert!(other.try_grow(100, LIMIT) && !other.try_grow(101, LIMIT));
        first.shrink(401, LIMIT);
        assert!(!second.try_grow(900, LIMIT));
        first.shrink(400, LIMIT);
        assert!(second.try_grow(900, LIMIT));
    }
}
