//! Divides a limited resource between tenants.

use crate::{Map, TenantId};

/// With fewer tenants, a share would take too much from a tenant that is the only active one.
const MIN_TENANT_COUNT: u64 = 4;

/// A resource of which half is reserved, in equal shares, and the rest goes to whoever asks first.
#[derive(Clone, Copy, Debug)]
pub struct SharedLimit {
    pub capacity: u64,
    pub tenant_count: u64,
}

impl SharedLimit {
    pub fn compute_share(self) -> u64 {
        (self.capacity / 2 / self.tenant_count.max(MIN_TENANT_COUNT)).max(1)
    }

    /// Whether `tenant` may add `amount` to its entry in `usage`.
    ///
    /// A tenant always gets its share, so one that is created while the resource is full takes the
    /// total above `capacity` until the others release some.
    pub fn admits(self, usage: &Map<TenantId, u64>, tenant: TenantId, amount: u64) -> bool {
        let share = self.compute_share();
        let own_amount = usage.get(&tenant).copied().unwrap_or(0).saturating_add(amount);
        let others = usage.iter().filter(|(other, _)| **other != tenant);
        let excess: u64 = others.map(|(_, amount)| amount.saturating_sub(share)).sum();
        let reserved = (self.tenant_count.saturating_sub(1) * share).min(self.capacity / 2);
        own_amount <= share || own_amount.saturating_add(excess + reserved) <= self.capacity
    }

    /// Like [`Self::admits`] for an `amount` that cannot be split. A tenant's only request may also
    /// take the others' unused shares, and has no limit unless another tenant exceeds its share.
    pub fn admits_whole(self, usage: &Map<TenantId, u64>, tenant: TenantId, amount: u64) -> bool {
        let is_only_request = usage.get(&tenant).is_none_or(|amount| *amount == 0);
        let fits = usage.values().sum::<u64>().saturating_add(amount) <= self.capacity
            || usage.values().all(|amount| *amount <= self.compute_share());
        is_only_request && fits || self.admits(usage, tenant, amount)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_requests_of_other_tenants_do_not_block_a_large_one() {
        let limit = SharedLimit { capacity: 800, tenant_count: 4 };
        let admits = |usage: [u64; 2], amount| {
            limit.admits_whole(&(0..).map(TenantId).zip(usage).collect(), TenantId(0), amount)
        };
        assert!(admits([0, 1], 700) && admits([0, 100], 900) && admits([0, 200], 600));
        assert!(!admits([0, 200], 601) && !admits([700, 1], 50));
    }

    /// What each tenant gets if, in turn, each takes all that it can.
    fn fill_limit(tenant_count: u32) -> Vec<u64> {
        let limit = SharedLimit { capacity: 2048, tenant_count: tenant_count.into() };
        let mut usage = Map::default();
        let fill_tenant = |id| {
            while limit.admits(&usage, TenantId(id), 1) {
                *usage.entry(TenantId(id)).or_default() += 1;
            }
            usage[&TenantId(id)]
        };
        (0..tenant_count).map(fill_tenant).collect()
    }

    #[test]
    fn every_tenant_gets_its_share_and_the_first_gets_the_rest() {
        assert_eq!(fill_limit(1), [2048]);
        assert_eq!(fill_limit(3), [1536, 256, 256]);
        assert_eq!(fill_limit(8), [1152, 128, 128, 128, 128, 128, 128, 128]);
        assert_eq!(fill_limit(1500), [vec![1024], vec![1; 1499]].concat());
    }

    #[test]
    fn a_new_tenant_gets_its_share_of_a_full_resource() {
        let limit = SharedLimit { capacity: 2048, tenant_count: 2 };
        let usage = Map::from_iter([(TenantId(0), 2048)]);
        assert!(limit.admits(&usage, TenantId(1), 256));
        assert!(!limit.admits(&usage, TenantId(1), 257));
    }
}
