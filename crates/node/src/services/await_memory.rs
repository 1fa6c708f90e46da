//! Counts the memory of all awaits on a node, and refuses those that would exhaust it.
//!
//! An await cannot wait for this memory, since the awaits that hold it may be its ancestors.

use super::Services;
use hashfold_model::{JobId, Limits, Map, Set, TenantId};
use hashfold_scheduler::{AbortReason, RunContext};
use parking_lot::Mutex;
use std::sync::Arc;

/// Awaits may have one part in this many of the memory for graphs, whatever descriptions hold.
const MIN_SHARE_DIVISOR: u64 = 8;
/// Until the capacity is exceeded by one part in this many, only a tenant's largest job is refused.
const OVERDRAFT_DIVISOR: u64 = 16;

type Account = (TenantId, JobId);

#[derive(Default)]
struct MemoryUsage {
    reserved_bytes: Map<Account, u64>,
    total_bytes: u64,
    /// These are refused until all their awaits have ended. An abort takes long to reach the root of
    /// a recursion, whose other branches would meanwhile take the memory that it frees.
    refused_jobs: Set<Account>,
}

impl MemoryUsage {
    fn replace_reservation(&mut self, account: Account, old_bytes: u64, new_bytes: u64) {
        self.total_bytes = self.total_bytes - old_bytes + new_bytes;
        let size_bytes = self.reserved_bytes.entry(account).or_default();
        *size_bytes = *size_bytes - old_bytes + new_bytes;
        if *size_bytes == 0 {
            self.reserved_bytes.remove(&account);
            self.refused_jobs.remove(&account);
        }
    }

    /// Whether the awaits exceed `capacity`, and the job of `account` is a cause.
    fn is_overdrawn(&self, account: Account, capacity: u64) -> bool {
        if self.total_bytes <= capacity {
            return false;
        }
        let (mut tenant_bytes, mut max_job_bytes) = (Map::<TenantId, u64>::default(), 0);
        for ((tenant, _), size_bytes) in &self.reserved_bytes {
            *tenant_bytes.entry(*tenant).or_default() += size_bytes;
            if *tenant == account.0 {
                max_job_bytes = max_job_bytes.max(*size_bytes);
            }
        }
        tenant_bytes[&account.0] > capacity / tenant_bytes.len() as u64
            && (self.reserved_bytes[&account] == max_job_bytes
                || self.total_bytes - capacity > capacity / OVERDRAFT_DIVISOR)
    }
}

#[derive(Default)]
pub(super) struct AwaitMemory(Arc<Mutex<MemoryUsage>>);

/// Counts an await's memory until it is dropped.
pub(crate) struct AwaitReservation {
    usage: Arc<Mutex<MemoryUsage>>,
    account: Account,
    size_bytes: u64,
}

impl AwaitReservation {
    pub fn set_size(&mut self, size_bytes: u64) {
        let old_bytes = std::mem::replace(&mut self.size_bytes, size_bytes);
        self.usage.lock().replace_reservation(self.account, old_bytes, size_bytes);
    }
}

impl Drop for AwaitReservation {
    fn drop(&mut self) {
        self.set_size(0);
    }
}

impl Services {
    /// A step with unbounded `limits` has finished before and must stay verifiable, so it is never
    /// refused. `size_bytes` must not be 0.
    pub(crate) fn reserve_await(
        &self,
        context: &RunContext,
        limits: Limits,
        size_bytes: u64,
    ) -> Result<AwaitReservation, AbortReason> {
        let graph_bytes = self.options.graph_memory_bytes;
        let capacity = (graph_bytes.saturating_sub(self.get_description_bytes()))
            .max(graph_bytes / MIN_SHARE_DIVISOR);
        let (account, mut usage) = ((context.tenant, context.job), self.await_memory.0.lock());
        usage.replace_reservation(account, 0, size_bytes);
        if !limits.is_unbounded()
            && (usage.refused_jobs.contains(&account)
                || usage.is_overdrawn(account, capacity) && self.has_memory_pressure())
        {
            usage.refused_jobs.insert(account);
            usage.replace_reservation(account, size_bytes, 0);
            return Err(AbortReason::AwaitMemory { node: self.index, limit_bytes: capacity });
        }
        Ok(AwaitReservation { usage: self.await_memory.0.clone(), account, size_bytes })
    }

    /// The reservations are estimates, which alone must not abort a job that fits.
    fn has_memory_pressure(&self) -> bool {
        let used_bytes = (self.options.measure_memory_bytes)();
        used_bytes.is_none_or(|used_bytes| used_bytes >= self.options.memory_pressure_bytes)
    }

    pub(super) fn get_await_bytes(&self) -> u64 {
        self.await_memory.0.lock().total_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `jobs` has each job's tenant and size.
    fn list_overdrawn_jobs(jobs: &[(u32, u64)]) -> Vec<usize> {
        let get_account = |index: usize| (TenantId(jobs[index].0), JobId([index as u8; 16]));
        let mut usage = MemoryUsage::default();
        for (index, (_, size_bytes)) in jobs.iter().enumerate() {
            usage.replace_reservation(get_account(index), 0, *size_bytes);
        }
        (0..jobs.len()).filter(|index| usage.is_overdrawn(get_account(*index), 1000)).collect()
    }

    #[test]
    fn only_the_largest_job_of_a_tenant_above_its_share_is_refused_at_first() {
        assert_eq!(list_overdrawn_jobs(&[(0, 990), (1, 10)]), [0; 0]);
        assert_eq!(list_overdrawn_jobs(&[(0, 10), (0, 600), (1, 400)]), [1]);
    }

    #[test]
    fn smaller_jobs_cannot_keep_growing_beside_an_idle_one() {
        assert_eq!(list_overdrawn_jobs(&[(0, 900), (0, 200), (1, 10)]), [0, 1]);
    }
}
