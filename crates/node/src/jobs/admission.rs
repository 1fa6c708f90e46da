//! Decides whether a job may start: by its tenant's quotas, and by its share of the cluster's limits.

use super::Jobs;
use crate::services::STEP_STATE_BYTES;
use crate::types::{JobError, JobOptions, JobSettings, RETRY_AFTER};
use hashfold_control::{ControlError, JobEntry, JobSpec, Rejection};
use hashfold_model::{JobId, SharedLimit, TenantId};

/// Bounds a coordinator's memory. A single job is limited only by `check_graph_memory`.
const MAX_COORDINATED_STEP_COUNT: u64 = 4_000_000;

/// Counts a submission's steps toward the node's limit until the control log does.
pub(super) struct Admission<'a> {
    jobs: &'a Jobs,
    tenant: TenantId,
    step_count: u64,
}

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        let mut step_counts = self.jobs.admitted_step_counts.lock();
        let step_count = step_counts.entry(self.tenant).or_default();
        *step_count -= self.step_count;
        if *step_count == 0 {
            step_counts.remove(&self.tenant);
        }
    }
}

impl Jobs {
    pub(super) fn admit_job(
        &self,
        tenant: TenantId,
        step_count: u64,
    ) -> Result<Admission<'_>, JobError> {
        let mut local_step_counts = {
            let mut step_counts = self.admitted_step_counts.lock();
            let earlier_counts = step_counts.clone();
            *step_counts.entry(tenant).or_default() += step_count;
            earlier_counts
        };
        let admission = Admission { jobs: self, tenant, step_count };
        for entry in self.control.list_unfinished_jobs() {
            if entry.coordinator == self.index {
                *local_step_counts.entry(entry.spec.tenant).or_default() +=
                    count_queued_steps(&entry);
            }
        }
        let tenant_count = self.control.count_tenants();
        let capacity =
            MAX_COORDINATED_STEP_COUNT.min(self.options.graph_memory_bytes / STEP_STATE_BYTES);
        let step_limit = SharedLimit { capacity, tenant_count };
        if !step_limit.admits_whole(&local_step_counts, tenant, step_count) {
            return Err(JobError::Overloaded { retry_after: RETRY_AFTER });
        }
        Ok(admission)
    }

    /// The log enforces these limits, but by then the job has stored its description and may have
    /// executed.
    pub(super) async fn check_job_quota(
        &self,
        tenant: TenantId,
        job: JobId,
        step_count: u64,
        is_exempt: bool,
    ) -> Result<(), JobError> {
        let check_limits = || {
            let Some(tenant) = self.control.get_tenant(tenant) else { return Ok(()) };
            if let Some(quota) =
                tenant.quotas.queued_step_count.filter(|n| !is_exempt && step_count > *n)
            {
                return Err(JobError::TooLarge(format!(
                    "the job has {step_count} steps; the quota queued_step_count is {quota}"
                )));
            }
            let jobs = self.control.list_unfinished_jobs();
            let jobs = jobs.iter().map(|entry| (&**entry, count_queued_steps(entry)));
            (tenant.check_job_limits(
                (Some(step_count), is_exempt),
                jobs,
                self.control.count_tenants(),
            ))
            .map_err(|rejection| ControlError::Rejected(rejection).into())
        };
        if check_limits().is_ok() {
            return Ok(());
        }
        // This node may not know yet that a job has finished, or that `job` has started.
        self.control.wait_for_read_barrier().await?;
        let result = check_limits();
        if self.control.get_job(job)?.is_some() { Ok(()) } else { result }
    }

    /// Gives a job without a budget the free credits of its tenant's monthly limit.
    pub(super) async fn apply_monthly_limit(
        &self,
        tenant: TenantId,
        job: JobId,
        options: JobOptions,
    ) -> Result<JobOptions, JobError> {
        let get_balance = || self.control.get_monthly_balance(tenant, self.read_clock_ms());
        if get_balance().limit.is_none() {
            return Ok(options);
        }
        // The clock selects the month.
        self.synchronize_clock().await;
        if options.is_evaluation {
            return Ok(options);
        }
        // This node may not know yet that a job has finished, or that `job` has started.
        self.control.wait_for_read_barrier().await?;
        match get_balance().grant_budget(options.budget) {
            Ok(budget) => {
                Ok(JobOptions { has_monthly_budget: budget != options.budget, budget, ..options })
            }
            Err(_) if self.control.get_job(job)?.is_some() => Ok(options),
            Err(rejection) => Err(ControlError::Rejected(rejection).into()),
        }
    }

    /// If the monthly limit set the budget of `spec`, and other jobs have taken credits since, returns
    /// `spec` with the credits that are free now. A large job's submission may outlast many of them.
    pub(super) fn lower_monthly_budget(&self, job: JobId, spec: &JobSpec) -> Option<JobSpec> {
        let mut settings = JobSettings::from_spec(job, spec);
        let balance = self.control.get_monthly_balance(spec.tenant, spec.submitted_at_ms);
        let budget = balance.grant_budget(None).ok()??;
        (settings.options.has_monthly_budget && budget < settings.options.budget?).then(|| {
            settings.options.budget = Some(budget);
            settings.update_spec(spec)
        })
    }
}

/// Makes a rejected `Start` retryable if the monthly limit set the budget in `options`. Other
/// jobs have taken all free credits since, and may return some.
pub(super) fn convert_start_error(error: JobError, options: &JobOptions) -> JobError {
    match error {
        JobError::MonthlyLimitReached(_) if options.has_monthly_budget => {
            ControlError::Rejected(Rejection::MonthlyCreditsReserved).into()
        }
        error => error,
    }
}

/// A job that started before its options had this count has only its labels.
fn count_queued_steps(entry: &JobEntry) -> u64 {
    entry
        .spec
        .decode_options()
        .queued_step_count
        .unwrap_or_else(|| JobSettings::from_entry(entry).step_count)
}
