//! Finds a job's entry and report, and the origin of a step.

use super::Storage;
use crate::types::{JobError, StoredReport};
use hashfold_control::{Attachment, JobEntry, Lookup};
use hashfold_model::{Handle, Hash, JobId, Origin, StepRecord, TenantId};

/// The memory of a request for a report, for each encoded byte: the answers, their checks, and JSON.
const REPORT_EXPANSION_FACTOR: u64 = 12;

/// The memory that the report of `entry` takes once it is decoded. An inline one counts as 0.
pub(super) fn estimate_report_read_bytes(entry: &JobEntry) -> u64 {
    match entry.end.as_ref().map(|end| &end.report) {
        Some(Attachment::Stored(Handle { size, .. })) => REPORT_EXPANSION_FACTOR * size,
        _ => 0,
    }
}

impl Storage {
    /// Another tenant's job is not found.
    pub(crate) async fn find_job(
        &self,
        tenant: TenantId,
        job: JobId,
    ) -> Result<JobEntry, JobError> {
        if self.control.get_job(job)?.is_none() {
            self.control.wait_for_read_barrier().await?;
        }
        let entry = self.control.get_job(job)?;
        entry.filter(|entry| entry.spec.tenant == tenant).ok_or(JobError::NotFound)
    }

    pub(crate) async fn wait_for_job(
        &self,
        tenant: TenantId,
        job: JobId,
        mut is_done: impl FnMut(&JobEntry) -> bool,
    ) -> Result<JobEntry, JobError> {
        let mut changes = self.control.subscribe_jobs();
        loop {
            let entry = self.find_job(tenant, job).await?;
            if is_done(&entry) {
                return Ok(entry);
            }
            changes.changed().await.map_err(|error| JobError::Unavailable(error.to_string()))?;
        }
    }

    pub(crate) async fn load_stored_report(
        &self,
        entry: &JobEntry,
    ) -> Result<StoredReport, JobError> {
        let Some(end) = &entry.end else { return Ok(StoredReport::default()) };
        if let Some(hash) = end.report.find_stored_hash() {
            self.reserve_read_memory(hash, estimate_report_read_bytes(entry)).await;
        }
        let mut result = self.load_attachment(&end.report).await;
        if let (Err(_), Attachment::Stored(handle)) = (&result, &end.report)
            && self.find_output_packs(entry).is_some()
            && self.restore_packed_objects(entry, &[handle.hash]).await
        {
            result = self.load_attachment(&end.report).await;
        }
        let bytes = match result {
            Err(_) if self.is_attachment_lost(entry.id, &end.report).await => {
                return Err(JobError::Lost(format!("the report of job {} is lost", entry.id)));
            }
            result => result?,
        };
        StoredReport::decode(&bytes)
            .map_err(|error| JobError::Unavailable(format!("report of job {}: {error}", entry.id)))
    }

    pub(crate) async fn find_origin(
        &self,
        tenant: TenantId,
        computation: Hash,
    ) -> Result<Origin, JobError> {
        let has_origin = |record: &StepRecord| record.find_origin(tenant).is_some();
        let search = self.replication.search_step_record(computation, has_origin).await;
        let is_inconclusive = search.is_err();
        if let Some(origin) = search.ok().flatten().and_then(|record| record.find_origin(tenant)) {
            return Ok(origin);
        }
        let publication = self.control.read_local_publications(tenant, &[computation])?;
        let is_inconclusive = is_inconclusive || self.is_segment_unreachable(&computation);
        if !is_inconclusive && self.was_record_lost(&computation) {
            return Err(JobError::Lost(format!(
                "any record of {computation} was lost with three disks, and no job has the step \
                 with its inputs; run its graph again"
            )));
        }
        if is_inconclusive || publication[0] != Lookup::NotFound {
            let message = format!("the record of {computation} may be on nodes that are down");
            return Err(JobError::Unavailable(message));
        }
        Err(JobError::NotFound)
    }
}
