//! Compares the sum of each tenant's bills with the price of its distinct steps.

use super::{Audit, AuditResult};
use crate::checker::Promise;
use crate::client::describe_error;
use crate::scenario::TENANTS;
use hashfold_control::JobTotals;
use hashfold_model::StepIndex;

impl Audit {
    /// Returns the totals of each tenant, once no job is unfinished and no price is provisional.
    pub(super) async fn wait_for_all_jobs(
        &mut self,
    ) -> Result<[JobTotals; TENANTS.len()], (Promise, String)> {
        let totals = self.client.call(|node| async move {
            let control = node.control();
            control.wait_for_read_barrier().await.map_err(describe_error)?;
            if let Some(entry) = control.list_unfinished_jobs().first() {
                let status = node.jobs.get_job_status(entry.spec.tenant, entry.id).await;
                return Err(format!("a job does not finish: {status:?}"));
            }
            if let Some((tenant, queue)) = control.list_provisional_queues().first() {
                return Err(format!("a payment of {tenant:?} stays provisional: {queue:?}"));
            }
            Ok(TENANTS
                .map(|id| control.get_tenant(id).map(|tenant| tenant.totals).unwrap_or_default()))
        });
        totals.await.map_err(|error| (Promise::Completion, error))
    }

    async fn compare_bills(&mut self) -> AuditResult {
        let totals = self.wait_for_all_jobs().await?;
        for (tenant, totals) in TENANTS.into_iter().zip(totals) {
            self.cluster.checker.check_bills(tenant, totals);
        }
        Ok(())
    }

    /// Cancellations, limits and failures leave open which steps were executed. So after a first
    /// comparison with bounds, each tenant asks for every step that it has no answer for.
    pub(super) async fn check_bills(&mut self) -> AuditResult {
        let checker = self.cluster.checker.clone();
        self.compare_bills().await?;
        for job in checker.list_jobs() {
            if !checker.is_workload_answered(&job) && !checker.has_corrupt_execution(job.tenant) {
                let steps = Vec::from_iter(0..job.graph.step_count() as StepIndex);
                let graph = job.workload.graph.clone().with_outputs(&steps);
                let new_job = self.submit_workload(job.tenant, &job.workload, graph).await?;
                let report = self.client.wait_for_outputs(&new_job).await;
                report.map_err(|error| {
                    (Promise::Completion, format!("job {}: {error}", new_job.id))
                })?;
            }
        }
        self.compare_bills().await
    }
}
