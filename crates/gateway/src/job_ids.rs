//! Gives each tenant its own namespace of job IDs, so that no response shows another tenant's job.
//!
//! A job is stored under the ID that its submitter requested, unless another job has that. It then
//! gets a derived ID, and its options record the requested one. The node and the operator see only
//! stored IDs, and other callers only requested ones.

use crate::GatewayState;
use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use hashfold_control::{Attachment, JobEntry};
use hashfold_model::{JobId, Kind, TenantId, wire};
use hashfold_node::{JobError, JobOptions};

/// Every message that names a job has this before the ID.
const MESSAGE_PREFIX: &str = "job ";
const ID_DIGIT_COUNT: usize = 32;

/// The next candidate after the ID of `occupant`. It depends on fields that the tenant cannot see,
/// and that never change. Stored jobs are found through it, so it must stay the same.
fn derive_job_id(tenant: TenantId, requested_id: JobId, occupant: &JobEntry) -> JobId {
    let description_hash = match &occupant.spec.description {
        Attachment::Inline(bytes) => Kind::Blob.hash_bytes(bytes),
        Attachment::Stored(handle) => handle.hash,
    };
    let fields =
        (tenant, requested_id, occupant.id, occupant.spec.submitted_at_ms, description_hash);
    JobId(*Kind::Blob.hash_bytes(&wire::encode(&fields)).0.first_chunk().expect("32 bytes"))
}

impl Caller {
    /// The ID by which the caller knows a job that it can see.
    pub fn get_visible_id(self, entry: &JobEntry) -> JobId {
        if self.is_operator() { entry.id } else { JobOptions::get_requested_id(entry) }
    }
}

impl GatewayState {
    /// The stored ID of the caller's `job` and its tenant, or else the ID at which to store it.
    /// No job is ever removed from the control log, so a stale state can only end the search early.
    fn probe_job_id(&self, caller: Caller, job: JobId) -> Result<(JobId, Option<TenantId>)> {
        let mut candidate = job;
        while let Some(entry) = self.node.control().get_job(candidate)? {
            if caller.can_see_tenant(entry.spec.tenant) && caller.get_visible_id(&entry) == job {
                return Ok((candidate, Some(entry.spec.tenant)));
            }
            candidate = derive_job_id(caller.tenant, job, &entry);
        }
        Ok((candidate, None))
    }

    /// The tenant and the stored ID of `job`. Only the operator finds another tenant's.
    pub async fn resolve_job(&self, caller: Caller, job: JobId) -> Result<(TenantId, JobId)> {
        if let (stored_id, Some(tenant)) = self.probe_job_id(caller, job)? {
            return Ok((tenant, stored_id));
        }
        self.node.control().wait_for_read_barrier().await?;
        let (stored_id, tenant) = self.probe_job_id(caller, job)?;
        let create_error =
            || ApiError::from_job_error(JobError::NotFound, format_args!("job {job}"));
        Ok((tenant.ok_or_else(create_error)?, stored_id))
    }

    /// Calls `submit` with a stored ID for `job`, and again if another job has taken that meanwhile.
    /// Returns the stored ID, or the error of the last call.
    pub async fn submit_under_stored_id<F: Future<Output = Result<(), JobError>>>(
        &self,
        caller: Caller,
        job: JobId,
        submit: impl Fn(JobId) -> F,
    ) -> Result<Result<JobId, JobError>> {
        loop {
            let (stored_id, _) = self.probe_job_id(caller, job)?;
            let result = submit(stored_id).await;
            // A submission with a base reports any existing job as `NotFound`.
            if matches!(result, Err(JobError::Conflict | JobError::NotFound)) {
                self.node.control().wait_for_read_barrier().await?;
                if self.probe_job_id(caller, job)?.0 != stored_id {
                    continue;
                }
            }
            return Ok(result.map(|()| stored_id));
        }
    }

    /// Replaces the stored IDs of the caller's jobs in `message` with those that it knows.
    pub fn translate_job_ids(&self, caller: Caller, message: &str) -> String {
        let find_entry = |digits: &str| {
            let entry = self.node.control().get_job(digits.parse().ok()?).ok()??;
            (entry.spec.tenant == caller.tenant).then_some(entry)
        };
        let mut translation = message.to_owned();
        for (offset, _) in message.match_indices(MESSAGE_PREFIX) {
            let start = offset + MESSAGE_PREFIX.len();
            let range = start..start + ID_DIGIT_COUNT;
            if let Some(entry) = message.get(range.clone()).and_then(find_entry) {
                translation.replace_range(range, &caller.get_visible_id(&entry).to_string());
            }
        }
        translation
    }
}
