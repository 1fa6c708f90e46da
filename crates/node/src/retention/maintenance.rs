//! The background tasks of retention: collecting copies, indexing roots, and expiring jobs.

use super::Retention;
use crate::logging::LogError;
use crate::types::JobError;
use hashfold_control::{CLOCK_STEP_MS, Command, RetentionCommand, RetentionStatus};
use hashfold_model::{ClusterView, Hash, Map, NodeIndex, TenantId};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Indexing waits until no job runs, but at most this long. A failed task waits as long.
const MAX_DELAY: Duration = Duration::from_secs(30);
/// The last attempt is after about an hour. The sweep collects what remains.
const COLLECTION_ATTEMPT_COUNT: u32 = 12;
/// A restart may have interrupted the collection of the last removals. The sweep covers the others.
const REPEATED_REMOVAL_COUNT: u64 = 16;

/// The node that indexes, expires and sweeps the roots and grants of `tenant`.
pub(super) fn select_maintainer(view: &ClusterView, tenant: TenantId) -> Option<NodeIndex> {
    view.select_holders(ClusterView::find_owned_position(tenant.0, 1)).first().copied()
}

impl Retention {
    pub(crate) fn start_retention_tasks(&self) {
        // The second pass finds the copies that repair or a handoff delivered after the first.
        for delay in [POLL_INTERVAL / 2, MAX_DELAY] {
            self.tasks.spawn(self.clone().follow_removals(delay));
        }
        self.tasks.spawn(self.clone().maintain_tenants());
        self.tasks.spawn(self.clone().follow_cancelled_jobs());
        self.start_sweeps();
        self.tasks.spawn(self.clone().advance_expiry_clock());
    }

    /// Collects this node's copies of the objects of each removal, at least `delay` after it ends.
    async fn follow_removals(self, delay: Duration) {
        let mut collected_epochs = Map::<TenantId, u64>::default();
        loop {
            let statuses = self.control.list_retention_statuses();
            sleep(delay).await;
            for status in statuses {
                let closed_epoch = status.get_closed_epoch();
                let epoch = collected_epochs
                    .entry(status.tenant)
                    .or_insert(closed_epoch.saturating_sub(REPEATED_REMOVAL_COUNT));
                let mut hashes = Vec::new();
                while let Some(next_epoch) = status.iterate_later_epochs(*epoch).next()
                    && next_epoch <= closed_epoch
                    && let Ok(announced) = self.control.read_removal(status.tenant, next_epoch)
                {
                    let is_local = |hash: &Hash| self.store.has_durable_data(hash);
                    self.run_in_place(announced.len(), || {
                        hashes.extend(announced.into_iter().filter(is_local))
                    });
                    *epoch = next_epoch;
                    tokio::task::yield_now().await;
                }
                if !hashes.is_empty() {
                    self.tasks.spawn(self.clone().collect_copies(hashes));
                }
            }
        }
    }

    async fn collect_copies(self, mut hashes: Vec<Hash>) {
        hashes.sort_unstable();
        hashes.dedup();
        for attempt in 0..COLLECTION_ATTEMPT_COUNT {
            if self.replication.collect_objects(hashes.clone()).await {
                return;
            }
            sleep(POLL_INTERVAL * (1 << attempt)).await;
        }
    }

    /// A tenant's maintainer runs one task for it at a time.
    async fn maintain_tenants(self) {
        let busy_tenants = Arc::new(Mutex::new(hashfold_model::Set::default()));
        let mut due_times = Map::<TenantId, Instant>::default();
        loop {
            sleep(POLL_INTERVAL).await;
            if !self.control.is_ready() {
                continue;
            }
            self.storage.evict_unshared_jobs();
            let (view, shares) = (self.get_view(), self.control.get_shares());
            for status in self.control.list_retention_statuses() {
                let tenant = status.tenant;
                let is_responsible = || select_maintainer(&view, tenant) == Some(self.index);
                let has_work = status.needs_migration
                    || status.unlogged_regrant_epoch > 0
                    || status.retention.open_removal.is_some()
                    || !status.list_unindexed_roots().is_empty();
                let has_due_jobs = !self.list_due_deadlines(&status).is_empty()
                    || self.storage.find_expired_share(&shares, tenant).is_some();
                if !has_work && !has_due_jobs
                    || !is_responsible()
                    || busy_tenants.lock().contains(&tenant)
                {
                    due_times.remove(&tenant);
                    continue;
                }
                let waiting_time = due_times.entry(tenant).or_insert_with(Instant::now).elapsed();
                let is_idle = || {
                    waiting_time >= POLL_INTERVAL && self.control.list_unfinished_jobs().is_empty()
                };
                if has_due_jobs || waiting_time >= MAX_DELAY || is_idle() {
                    busy_tenants.lock().insert(tenant);
                    let (retention, busy_tenants) = (self.clone(), busy_tenants.clone());
                    self.tasks.spawn(async move {
                        if let Err(error) = retention.maintain_tenant(status).await {
                            tracing::debug!(tenant = tenant.0, %error, "retention maintenance failed");
                            sleep(MAX_DELAY).await;
                        }
                        busy_tenants.lock().remove(&tenant);
                    });
                }
            }
        }
    }

    fn list_due_deadlines(&self, status: &RetentionStatus) -> Vec<u64> {
        let deadlines = status.retention.deadlines.range(..=self.control.get_expiry_clock_ms());
        deadlines.map(|(deadline_ms, _)| *deadline_ms).collect()
    }

    async fn maintain_tenant(&self, status: RetentionStatus) -> Result<(), JobError> {
        let tenant = status.tenant;
        self.wait_for_removal(tenant, status.epoch).await?;
        if self.storage.find_expired_share(&self.control.get_shares(), tenant).is_some() {
            self.storage.read_current_shares(tenant).await?;
        }
        let mut result = self.migrate_trees(tenant).await.and(self.index_roots(tenant).await);
        result = result.and(self.log_earlier_regrants(tenant).await);
        // A deadline that is due gets no further jobs.
        let due_deadlines = self.list_due_deadlines(&status);
        let deadlines = self.control.get_retention_status(tenant).retention.deadlines.clone();
        for deadline_ms in due_deadlines {
            let Some(jobs) = deadlines.get(&deadline_ms) else { continue };
            match self.release_jobs(tenant, jobs).await {
                Ok(_) => {
                    let command = RetentionCommand::RemoveDeadline { deadline_ms };
                    self.control.propose(Command::Retention(tenant, command)).await?;
                }
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// The clock counts only intervals that a monotonic clock has measured, so neither a wrong time
    /// nor a change of leader makes a job expire early.
    async fn advance_expiry_clock(self) {
        loop {
            let from_ms = self.control.get_expiry_clock_ms();
            sleep(Duration::from_millis(CLOCK_STEP_MS)).await;
            let has_deadline = |status: &RetentionStatus| !status.retention.deadlines.is_empty();
            if self.control.get_status().leader == Some(self.index)
                && self.control.list_retention_statuses().iter().any(has_deadline)
            {
                self.control
                    .propose(Command::AdvanceClock { from_ms })
                    .await
                    .log_error("advance the clock");
            }
        }
    }
}
