//! Compares the sum of each tenant's bills with the price of its distinct steps.

use super::{Audit, AuditResult};
use crate::checker::Promise;
use crate::client::describe_error;
use crate::scenario::TENANTS;
use hashfold_control::JobTotals;
use hashfold_model::{StepIndex, TenantId};
use hashfold_oracle::Bill;

impl Audit {
    /// Returns the totals of each tenant, once no job is unfinished.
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
            Ok(TENANTS
                .map(|id| control.get_tenant(id).map(|tenant| tenant.totals).unwrap_or_default()))
        });
        totals.await.map_err(|error| (Promise::Completion, error))
    }

    async fn compare_bills(&mut self) -> AuditResult {
        let totals = self.wait_for_all_jobs().await?;
        for (tenant, totals) in TENANTS.into_iter().zip(totals) {
            let waived =
                self.sum_waivers(tenant).await.map_err(|error| (Promise::Billing, error))?;
            self.cluster.checker.check_bills(tenant, totals, waived);
        }
        Ok(())
    }

    async fn sum_waivers(&mut self, tenant: TenantId) -> Result<Bill, String> {
        let summing = self.client.call(|node| {
            let cluster = self.cluster.clone();
            async move {
                node.control().wait_for_read_barrier().await.map_err(describe_error)?;
                let mut total = Bill::default();
                for entry in
                    node.control().list_jobs(tenant, 0, usize::MAX).map_err(describe_error)?
                {
                    total = total
                        .add_bill(cluster.check_waiver(&node, entry.id).map_err(describe_error)?);
                }
                Ok(total)
            }
        });
        summing.await
    }

    /// No loss excuses a charge for a step that was paid for.
    pub(super) fn check_overcharges(&self) {
        let Some(node) = self.cluster.find_most_current_node() else { return };
        for tenant in TENANTS.iter().filter_map(|id| node.control().get_tenant(*id)) {
            self.cluster.checker.check_overcharge(tenant.id, tenant.totals);
        }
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
