//! Accepts a job once its description and inputs survive any minority (I10).

use super::Jobs;
use super::supervisor::LiveJob;
use crate::types::{JobError, list_stored_objects};
use hashfold_archive::{ArchiveError, CoverJob, Priority};
use hashfold_control::{Attachment, Command, JobEntry, MembershipCommand};
use hashfold_model::{Coverage, Graph, Hash, Member};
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
        let token = self.read_fencing_token(entry.spec.tenant, entry.id);
        let request = CoverJob { token, hashes, previous_coverage, priority };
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
