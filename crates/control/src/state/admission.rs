//! The limits on unfinished jobs, which `Start` enforces and a node checks beforehand.

use crate::{JobEntry, JobSpec, Quotas, Rejection, Tenant};
use hashfold_model::{Map, SharedLimit, wire};
use serde::{Deserialize, Serialize};

const MAX_UNFINISHED_JOB_COUNT: u64 = 2048;
/// Options before version 4 are wholly opaque, and their `Start` has only the quota on jobs.
const OPTIONS_FORMAT_VERSION: u8 = 5;

/// The contents of [`JobSpec::options`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SpecOptions<'a> {
    /// The steps that count toward the quota `queued_step_count`. `None` before version 4.
    pub queued_step_count: Option<u64>,
    /// What counts toward the monthly limit until the job finishes. `None` without a budget.
    pub reserved_credits: Option<u64>,
    /// The tenant's quotas do not refuse the job. The cluster's limit on jobs still does.
    pub is_exempt_from_quotas: bool,
    /// Opaque to the control log.
    pub settings: &'a [u8],
}

impl SpecOptions<'_> {
    pub fn encode(&self) -> Vec<u8> {
        wire::encode_versioned(OPTIONS_FORMAT_VERSION, self)
    }
}

impl JobSpec {
    pub fn decode_options(&self) -> SpecOptions<'_> {
        let convert_version_4 = |(count, settings)| SpecOptions {
            queued_step_count: Some(count),
            settings,
            ..SpecOptions::default()
        };
        wire::decode_versioned(OPTIONS_FORMAT_VERSION, &self.options)
            .or_else(|_| wire::decode_versioned(4, &self.options).map(convert_version_4))
            .unwrap_or(SpecOptions { settings: &self.options, ..SpecOptions::default() })
    }
}

impl Tenant {
    /// Whether the tenant may start a job beside the cluster's unfinished `jobs`, which are listed
    /// with their queued steps. A job without a `step_count` has only the quota on jobs.
    pub fn check_job_limits<'a>(
        &self,
        (step_count, is_exempt): (Option<u64>, bool),
        jobs: impl Iterator<Item = (&'a JobEntry, u64)>,
        tenant_count: u64,
    ) -> Result<(), Rejection> {
        let (mut job_counts, mut queued_count) = (Map::default(), step_count.unwrap_or(0));
        for (job, count) in jobs {
            *job_counts.entry(job.spec.tenant).or_default() += 1;
            if job.spec.tenant == self.id {
                queued_count = queued_count.saturating_add(count);
            }
        }
        let job_count = job_counts.get(&self.id).copied().unwrap_or(0);
        let quotas = if is_exempt { &Quotas::default() } else { &self.quotas };
        if let Some(limit) = quotas.unfinished_job_count.filter(|n| job_count >= (*n).into()) {
            return Err(Rejection::QuotaExceeded { limit });
        }
        if step_count.is_none() {
            return Ok(());
        }
        if let Some(limit) = quotas.queued_step_count.filter(|limit| queued_count > *limit) {
            return Err(Rejection::TooManyQueuedSteps { step_count: queued_count, limit });
        }
        let job_limit = SharedLimit { capacity: MAX_UNFINISHED_JOB_COUNT, tenant_count };
        job_limit.admits(&job_counts, self.id, 1).then_some(()).ok_or(Rejection::TooManyJobs)
    }
}
