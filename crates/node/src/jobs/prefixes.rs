//! Executes the first steps of a large graph while its client is still reading the rest.
//!
//! A *prefix* is no job. Its run only leaves records and cached values, which the job then finds and
//! pays for like another tenant's. So a prefix that is lost, refused or wrong changes no answer or bill.

use super::preparation::Authorization;
use super::submission::list_outputs;
use super::{JobError, JobOptions, Jobs};
use hashfold_control::{Lookup, Quotas};
use hashfold_model::{Graph, Hash, JobId, TenantId};
use hashfold_scheduler::RunContext;
use std::{sync::Arc, time::Duration};

/// Bounds the unpaid work for a job that never starts.
const PREFIX_TIMEOUT: Duration = Duration::from_secs(30);
/// No admission counts a prefix, so this bounds its memory.
const MAX_PREFIX_STEP_COUNT: usize = 200_000;

/// Keeps a tenant from having two prefixes on one node.
struct PrefixGuard(Jobs, TenantId);

impl Drop for PrefixGuard {
    fn drop(&mut self) {
        self.0.prefix_tenants.lock().remove(&self.1);
    }
}

impl Jobs {
    /// Executes `description` in the background until `job` starts. It does nothing for a tenant
    /// whose work has a quota, which the prefix would evade.
    pub fn start_prefix(
        &self,
        tenant: TenantId,
        job: JobId,
        description: &[u8],
    ) -> Result<(), JobError> {
        tracing::debug!(%job, "received a prefix");
        let graph = self.storage.decode_description(description)?;
        if graph.step_count() > MAX_PREFIX_STEP_COUNT {
            let (count, limit) = (graph.step_count(), MAX_PREFIX_STEP_COUNT);
            return Err(JobError::TooLarge(format!(
                "the prefix has {count} steps; the limit is {limit}"
            )));
        }
        let quotas = self.control.get_tenant(tenant).map(|tenant| tenant.quotas);
        let Quotas { unfinished_job_count, queued_step_count, .. } = quotas.unwrap_or_default();
        let has_quota = unfinished_job_count.is_some() || queued_step_count.is_some();
        if has_quota || !self.prefix_tenants.lock().insert(tenant) {
            return Ok(());
        }
        let guard = PrefixGuard(self.clone(), tenant);
        self.tasks.spawn(async move {
            let running = guard.0.run_prefix(tenant, job, graph);
            if let Ok(Err(error)) = tokio::time::timeout(PREFIX_TIMEOUT, running).await {
                tracing::debug!(%job, %error, "cannot execute the prefix");
            }
        });
        Ok(())
    }

    async fn run_prefix(
        &self,
        tenant: TenantId,
        job: JobId,
        graph: Arc<Graph>,
    ) -> Result<(), JobError> {
        let description = self.storage.hash_description(graph).await;
        let outputs = list_outputs(&description.graph).into_iter();
        let keys: Vec<Hash> = outputs.map(|step| description.hashes[step as usize]).collect();
        // A graph that has run before executes few of its first steps.
        let publications = self.control.read_local_publications(tenant, &keys)?;
        if publications.iter().any(|publication| *publication != Lookup::NotFound) {
            return Ok(());
        }
        let context = self.coordinator.create_context(tenant, job, &JobOptions::default());
        let context = RunContext { is_prefix: true, ..context };
        let (mut driver, _) =
            self.prepare_job(description, context, None, Authorization::NeededObjects).await?;
        let has_started = || self.control.get_job(job).is_ok_and(|entry| entry.is_some());
        driver.drive(|progress| has_started() || progress.is_waiting_for_objects()).await;
        tracing::debug!(%job, "ended the prefix");
        Ok(())
    }
}
