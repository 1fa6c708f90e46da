//! Accepts a job once its description and inputs survive any minority (I10).

use super::JobError;
use super::Jobs;
use super::Storage;
use super::recovery::Restoration;
use super::submission::list_stored_objects;
use super::supervisor::LiveJob;
use super::types::JobSettings;
use hashfold_archive::{ArchiveError, CoverJob, Priority};
use hashfold_control::{Attachment, Command, JobEntry, MembershipCommand};
use hashfold_model::{Coverage, Graph, Hash, JobId, Member, TenantId};
use std::time::Duration;

/// A job that nobody asks to have accepted may finish first, and then needs no pack.
const ACCEPTANCE_DELAY: Duration = Duration::from_secs(3);
/// A job with a lost input that no output needs can finish, but can never be accepted.
const COVERAGE_TIMEOUT: Duration = Duration::from_secs(120);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

impl Jobs {
    /// Keeps the job accepted while the voters change. It never returns.
    pub(super) async fn maintain_acceptance(
        &self,
        entry: &JobEntry,
        graph: &Graph,
        live: &LiveJob,
    ) {
        let accept_in_background = async {
            // The coverage of a resumed job may need renewal at once.
            if self.storage.find_coverage(entry.id).is_none() {
                tokio::time::sleep(ACCEPTANCE_DELAY).await;
            }
            self.accept_repeatedly(entry, graph, Priority::Background).await;
        };
        // Packing keeps its progress when it restarts with a higher priority.
        tokio::select! {
            biased;
            () = live.acceptance_requested.notified() => {}
            () = accept_in_background => {}
        }
        self.accept_repeatedly(entry, graph, Priority::Awaited).await;
    }

    /// Holds a job whose outputs are complete until it is accepted.
    pub(super) async fn wait_for_coverage(&self, entry: &JobEntry, live: &LiveJob) {
        live.acceptance_requested.notify_one();
        live.status.lock().waiting_for = Some("the packs of its inputs".into());
        let waiting =
            self.storage.wait_for_job(entry.spec.tenant, entry.id, |job| job.coverage.is_some());
        tokio::time::timeout(COVERAGE_TIMEOUT, waiting).await.ok();
    }

    /// With `Priority::Background` it returns once the job is accepted, and otherwise never.
    async fn accept_repeatedly(&self, entry: &JobEntry, graph: &Graph, priority: Priority) {
        let (mut views, mut retry_delay) = (self.view.clone(), MIN_RETRY_DELAY);
        loop {
            let coverage = self.storage.find_coverage(entry.id).map(|(_, coverage)| coverage);
            let is_accepted = coverage.is_some();
            if is_accepted && priority == Priority::Background {
                return;
            }
            if coverage.is_some_and(|coverage| {
                !self.lacks_replica_holder(&coverage) && !self.archive.needs_renewal(&coverage)
            }) && !self.control.list_blocking_jobs().contains(&entry.id)
            {
                retry_delay = MIN_RETRY_DELAY;
                tokio::time::timeout(MAX_RETRY_DELAY, views.changed()).await.ok();
                continue;
            }
            if let Err(error) = self.accept_job(entry, graph, priority).await {
                tracing::debug!(job = %entry.id, %error, "cannot accept the job yet");
            }
            tokio::time::sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
        }
    }

    /// True after a promotion in an entry before format 4, which did not extend the coverage.
    fn lacks_replica_holder(&self, coverage: &Coverage) -> bool {
        let Coverage::Replicas { disks } = coverage else { return false };
        let is_new =
            |m: &Member| m.can_hold_replicas() && !disks.contains(&(m.index, m.incarnation));
        self.get_view().members().iter().any(is_new)
    }

    async fn accept_job(
        &self,
        entry: &JobEntry,
        graph: &Graph,
        priority: Priority,
    ) -> Result<(), JobError> {
        let mut hashes: Vec<Hash> = list_stored_objects(graph).map(|(_, hash)| hash).collect();
        if let Attachment::Stored(handle) = &entry.spec.description {
            hashes.push(handle.hash);
        }
        let previous_coverage = self.storage.find_coverage(entry.id).map(|(_, coverage)| coverage);
        let request = CoverJob { tenant: entry.spec.tenant, hashes, previous_coverage, priority };
        let log_index = self.control.get_placement_log_index();
        let result = self.archive.cover_job(request).await;
        if let Err(ArchiveError::Missing(hash)) = result {
            self.storage.restore_job_objects(entry.id, &[hash]).await;
        }
        let coverage = result.map_err(|error| JobError::Unavailable(error.to_string()))?;
        // Replicas may have moved to a disk that was promoted since, which `coverage` does not list.
        let precondition = matches!(coverage, Coverage::Replicas { .. })
            .then_some(Command::Membership(MembershipCommand::ExpectPlacement { log_index }));
        let commands =
            precondition.into_iter().chain([Command::Accept { job: entry.id, coverage }]);
        self.control.propose(Command::Batch(commands.collect())).await?;
        Ok(())
    }
}

impl Storage {
    fn find_coverage(&self, job: JobId) -> Option<(TenantId, Coverage)> {
        let entry = self.control.get_job(job).ok()??;
        Some((entry.spec.tenant, entry.coverage?))
    }

    /// Stores `hashes` again from the job's packs or, before its acceptance, from those of other
    /// jobs. It ignores hashes that are in none.
    /// Returns whether any may have been restored.
    pub(super) async fn restore_job_objects(&self, job: JobId, hashes: &[Hash]) -> bool {
        let Ok(Some(entry)) = self.control.get_job(job) else { return false };
        if !matches!(entry.coverage, Some(Coverage::Packs { .. })) {
            return self.restore_from_recent_jobs(entry.spec.tenant, hashes).await;
        }
        let kept_hashes = self.omit_removed_objects(job, hashes.to_vec()).await;
        self.restore_packed_objects(&entry, &kept_hashes).await;
        !hashes.is_empty()
    }

    /// The packs of an ended job also have the objects that its tenant has removed since. A check
    /// or a review of the job must not bring those back.
    async fn omit_removed_objects(&self, job: JobId, mut hashes: Vec<Hash>) -> Vec<Hash> {
        let Ok(Some(entry @ JobEntry { end: Some(_), .. })) = self.control.get_job(job) else {
            return hashes;
        };
        let (tenant, epoch) =
            (entry.spec.tenant, JobSettings::from_entry(&entry).options.removal_epoch);
        let has_later_tombstone =
            |hash: &Hash| self.control.read_tombstone(tenant, *hash).map_or(true, |e| e > epoch);
        let candidates = Vec::from_iter(hashes.iter().copied().filter(has_later_tombstone));
        if !candidates.is_empty() {
            let removed_hashes = self.replication.find_deleted_objects(tenant, &candidates).await;
            hashes.retain(|hash| !removed_hashes.contains(hash));
        }
        hashes
    }

    /// Restores those of `hashes` that are in the job's packs.
    pub(super) async fn restore_packed_objects(
        &self,
        entry: &JobEntry,
        hashes: &[Hash],
    ) -> Restoration {
        let is_description = |hash: &Hash| matches!(entry.spec.description, Attachment::Stored(d) if d.hash == *hash);
        let (descriptions, inputs): (Vec<Hash>, Vec<Hash>) =
            hashes.iter().copied().partition(is_description);
        let mut restoration = self.restore_with_grant(entry, &descriptions, true).await;
        let inputs = self.omit_version_1_deletions(entry, inputs).await;
        restoration.merge_from(self.restore_with_grant(entry, &inputs, false).await);
        restoration
    }

    /// Restores `hashes` from the job's packs as descriptions or as inputs, without any check.
    pub(super) async fn restore_with_grant(
        &self,
        entry: &JobEntry,
        hashes: &[Hash],
        is_description: bool,
    ) -> Restoration {
        let Some(coverage) = &entry.coverage else { return Restoration::default() };
        let grant = self.replication.create_restoration_grant(entry.spec.tenant, is_description);
        let restoring = self.archive.restore_covered_objects(coverage, grant, hashes);
        Restoration::from_result(restoring.await)
    }

    /// Like [`Self::restore_job_objects`], but only if one of `hashes` is still lost, and then also
    /// restores every other lost input of `graph`. Inputs are lost together, and a step reports
    /// only one at a time.
    pub(crate) async fn restore_job_inputs(
        &self,
        job: JobId,
        graph: &Graph,
        hashes: &[Hash],
    ) -> bool {
        let Some((tenant, coverage @ Coverage::Packs { .. })) = self.find_coverage(job) else {
            return self.restore_job_objects(job, hashes).await;
        };
        let restoring = async {
            let mut roots = self.archive.list_lost_objects(&coverage, tenant, hashes).await?;
            if roots.is_empty() {
                return Ok(());
            }
            tracing::info!(%job, lost_count = roots.len(), "restoring the job's inputs");
            roots.extend(list_stored_objects(graph).map(|(_, hash)| hash));
            let mut roots = self.omit_removed_objects(job, roots).await;
            if let Ok(Some(entry)) = self.control.get_job(job) {
                roots = self.omit_version_1_deletions(&entry, roots).await;
            }
            self.archive.restore_lost_objects(&coverage, tenant, roots).await
        };
        if let Err(error) = restoring.await {
            tracing::debug!(%job, %error, "not every lost input was restored from packs");
        }
        !hashes.is_empty()
    }
}
