//! Reads of publications, with the leases and barriers that make them consistent.

use crate::consensus::BarrierProgress;
use crate::options::{REQUEST_TIMEOUT, Timeouts};
use crate::record::{
    Publication, Record, Records, Value, derive_confirmation_key, derive_disclosure_key,
    derive_reported_fault_key,
};
use crate::shared::LeaseStatus;
use crate::{Control, ControlError, InvalidationVersion};
use hashfold_model::{Hash, Outcome, TenantId};
use serde::{Deserialize, Serialize};
use std::sync::atomic::Ordering;
use tokio::time::{Instant, timeout, timeout_at};

/// A larger lookup reads the table on a blocking thread.
const MAX_INLINE_KEY_COUNT: usize = 1024;
/// A lease that starts after now arrives within this many heartbeat intervals, unless a reply is late.
const RENEWAL_INTERVAL_COUNT: u32 = 3;
/// Allows for a clock that runs slower on another node.
const CLOCK_DRIFT_FACTOR: f64 = 1.1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lookup {
    Found(Outcome),
    Faulted,
    /// Also for a key that only other tenants know.
    NotFound,
}

/// The indexes and the keys that are `NotFound` in `lookups`.
fn list_misses(keys: &[Hash], lookups: &[Lookup]) -> (Vec<usize>, Vec<Hash>) {
    keys.iter()
        .copied()
        .enumerate()
        .filter(|(index, _)| lookups[*index] == Lookup::NotFound)
        .unzip()
}

impl Control {
    /// Returns once this node has applied every entry that was committed before the call.
    pub async fn wait_for_read_barrier(&self) -> Result<(), ControlError> {
        let ticket = self.take_barrier_ticket();
        self.wait_for_barrier(|progress| progress.applied_ticket >= ticket).await
    }

    /// Like [`Self::wait_for_read_barrier`], at the end of a transfer that began at `started_at`.
    ///
    /// In a large cluster, the queries of all nodes would saturate the leader. So a transfer that has
    /// already taken twice as long as a lease renewal waits for one, which costs no message.
    pub async fn wait_for_deferred_barrier(&self, started_at: Instant) -> Result<(), ControlError> {
        let (now, tuning) = (Instant::now(), &self.tuning);
        let member_count = self.shared.state.borrow().membership.members.len();
        let interval = Timeouts::new(member_count, tuning).heartbeat_interval;
        if member_count > tuning.scale.max_direct_member_count
            && now - started_at >= 2 * RENEWAL_INTERVAL_COUNT * interval
        {
            let mut lease = self.shared.lease.subscribe();
            // The node has applied every entry that was committed before its lease's start.
            let is_renewed =
                |lease: &LeaseStatus| lease.expires_at > Some(now + tuning.lease_duration);
            let renewal = async { lease.wait_for(is_renewed).await.is_ok() };
            if timeout((RENEWAL_INTERVAL_COUNT + 1) * interval, renewal).await == Ok(true) {
                return Ok(());
            }
        }
        self.wait_for_read_barrier().await
    }

    fn take_barrier_ticket(&self) -> u64 {
        let ticket = self.shared.barrier_ticket.fetch_add(1, Ordering::SeqCst) + 1;
        self.shared.wakeup.notify_one();
        ticket
    }

    async fn wait_for_barrier(
        &self,
        is_complete: impl FnMut(&BarrierProgress) -> bool,
    ) -> Result<(), ControlError> {
        let mut progress = self.shared.barrier.subscribe();
        let result = timeout(REQUEST_TIMEOUT, progress.wait_for(is_complete)).await;
        result.ok().and_then(Result::ok).map(drop).ok_or(ControlError::Unavailable)
    }

    /// Returns once every publication or fault of `keys` that was committed before the call is
    /// applied. Unlike a full barrier, it does not wait for an election to settle other entries.
    async fn wait_for_key_barrier(&self, keys: &[Hash]) -> Result<(), ControlError> {
        let ticket = self.take_barrier_ticket();
        let mut tail = None;
        self.wait_for_barrier(|progress| {
            if progress.applied_ticket < ticket && progress.replicated_ticket >= ticket {
                tail = Some(progress.tail.clone());
            }
            progress.applied_ticket >= ticket || tail.is_some()
        })
        .await?;
        let mut entries = tail.iter().flat_map(|tail| tail.iter());
        if entries.any(|entry| keys.iter().any(|key| entry.may_affect_key(key))) {
            self.wait_for_barrier(|progress| progress.applied_ticket >= ticket).await?;
        }
        Ok(())
    }

    /// Answers hits locally under the lease, and misses on evidence newer than the call. `Faulted`
    /// is returned only once no node can answer a hit for the key.
    pub async fn lookup_publications(
        &self,
        tenant: TenantId,
        keys: &[Hash],
    ) -> Result<Vec<Lookup>, ControlError> {
        let starts_with_barrier = !self.shared.has_lease();
        if starts_with_barrier {
            self.wait_for_read_barrier().await?;
        }
        let applied_index = self.shared.state.borrow().position.index;
        let mut lookups = self.read_batch(tenant, keys).await?;
        let (indexes, missed_keys) = list_misses(keys, &lookups);
        if !starts_with_barrier && !missed_keys.is_empty() {
            self.wait_for_key_barrier(&missed_keys).await?;
            if self.shared.state.borrow().position.index != applied_index {
                let retried = self.read_batch(tenant, &missed_keys).await?;
                indexes
                    .into_iter()
                    .zip(retried)
                    .for_each(|(index, lookup)| lookups[index] = lookup);
            }
        }
        if lookups.contains(&Lookup::Faulted) {
            self.wait_for_fault_propagation().await;
        }
        Ok(lookups)
    }

    async fn read_batch(
        &self,
        tenant: TenantId,
        keys: &[Hash],
    ) -> Result<Vec<Lookup>, ControlError> {
        if keys.len() <= MAX_INLINE_KEY_COUNT {
            return self.read_local_publications(tenant, keys);
        }
        let (control, keys) = (self.clone(), keys.to_vec());
        self.shared.tasks.run_blocking(move || control.read_local_publications(tenant, &keys)).await
    }

    /// Reads this node's table without a lease or a barrier, so the answers may be stale.
    pub fn read_local_publications(
        &self,
        tenant: TenantId,
        keys: &[Hash],
    ) -> Result<Vec<Lookup>, ControlError> {
        let cache = &self.shared.table.hit_cache;
        let mut lookups = self.shared.table.read_table(|table| {
            let cached = keys.iter().map(|key| cache.find_outcome(key, tenant));
            let mut lookups: Vec<_> =
                cached.map(|hit| hit.map_or(Lookup::NotFound, Lookup::Found)).collect();
            let (indexes, uncached_keys) = list_misses(keys, &lookups);
            table.read_records(&uncached_keys, |offset, record| {
                if let Value::Publication(Publication { outcome, tenants, .. }) = record.value
                    && tenants.contains(&tenant)
                {
                    lookups[indexes[offset]] = Lookup::Found(outcome);
                    cache.insert_outcome(uncached_keys[offset], tenant, outcome);
                }
            })?;
            Ok(lookups)
        })?;
        let faults = self.shared.faults.borrow().clone();
        if faults.count() > 0 {
            for (key, lookup) in keys.iter().zip(&mut lookups) {
                // The related keys of a fault come from the jobs of all its tenants.
                if let Some(fault) = faults.find(key)
                    && (*lookup != Lookup::NotFound
                        || fault.key == *key && fault.tenants.contains(&tenant)
                        || self.is_fault_disclosed(tenant, key)?)
                {
                    *lookup = Lookup::Faulted;
                }
            }
        }
        Ok(lookups)
    }

    fn is_fault_disclosed(&self, tenant: TenantId, key: &Hash) -> Result<bool, ControlError> {
        let key = derive_disclosure_key(tenant, key);
        Ok(self.shared.table.read_table(|table| table.get_record(key))?.is_some())
    }

    /// Turns each miss among the `lookups` of `keys` into `Faulted` if a job of `tenant` has reported it
    /// so, by this node's table.
    pub fn apply_reported_faults(
        &self,
        tenant: TenantId,
        keys: &[Hash],
        lookups: &mut [Lookup],
    ) -> Result<(), ControlError> {
        if self.shared.faults.borrow().count() == 0 {
            return Ok(());
        }
        let (indexes, missed_keys) = list_misses(keys, lookups);
        let keys =
            Vec::from_iter(missed_keys.iter().map(|key| derive_reported_fault_key(tenant, key)));
        self.shared.table.read_table(|table| {
            table.read_records(&keys, |offset, _| lookups[indexes[offset]] = Lookup::Faulted)
        })
    }

    /// The invalidation version for which each of the tenant's publications was checked, by this
    /// node's table.
    pub fn read_confirmations(
        &self,
        tenant: TenantId,
        keys: &[Hash],
    ) -> Result<Vec<InvalidationVersion>, ControlError> {
        let keys: Vec<Hash> = keys.iter().map(|key| derive_confirmation_key(tenant, key)).collect();
        self.shared.table.read_table(|table| {
            let mut confirmations = vec![InvalidationVersion::default(); keys.len()];
            table.read_records(&keys, |index, record| {
                if let Value::Confirmation(version) = record.value {
                    confirmations[index] = version;
                }
            })?;
            Ok(confirmations)
        })
    }

    /// The first `limit` publications of all tenants from key `start` on, faulted ones included.
    pub fn scan_publications(
        &self,
        start: Hash,
        limit: usize,
    ) -> Result<Vec<(Hash, Publication)>, ControlError> {
        self.shared.table.read_table(|table| {
            let (mut publications, mut next_key) = (Vec::new(), Some(start));
            while let Some(start) = next_key.filter(|_| publications.len() < limit) {
                let page = table.scan(start, limit)?;
                next_key = page.get(limit - 1).and_then(|(key, _)| key.get_successor());
                for (key, bytes) in page {
                    if let Value::Publication(publication) = Record::decode(&bytes)?.value {
                        publications.push((key, publication));
                    }
                }
            }
            publications.truncate(limit);
            Ok(publications)
        })
    }

    /// Returns once every node has applied the faults that this node knows, or has lost its lease.
    pub async fn wait_for_fault_propagation(&self) {
        let log_index = self.shared.faults.borrow().log_index;
        let changed_at = *self.shared.faults_changed_at.lock();
        self.wait_for_entry_propagation(log_index, changed_at).await;
    }

    /// Returns once every node has applied what this node has, or has lost its lease.
    pub async fn wait_for_propagation(&self) {
        let log_index = self.shared.state.borrow().position.index;
        self.wait_for_entry_propagation(log_index, Instant::now()).await;
    }

    /// The entry at `log_index` was committed before `applied_at`.
    async fn wait_for_entry_propagation(&self, log_index: u64, applied_at: Instant) {
        let mut lease = self.shared.lease.subscribe();
        let propagation = lease.wait_for(|lease| lease.propagated_index >= log_index);
        let deadline = applied_at + self.tuning.lease_duration.mul_f64(CLOCK_DRIFT_FACTOR);
        drop(timeout_at(deadline, propagation).await);
    }
}
