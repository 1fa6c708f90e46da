//! Accepts a job once its description and inputs survive any minority (I10).

use super::JobError;
use super::submission::list_stored_objects;
use super::supervisor::LiveJob;
use crate::Node;
use hashfold_control::{Attachment, Command, JobEntry};
use hashfold_model::{Coverage, Graph, Hash, JobId, MAX_VOTERS_WITHOUT_PACKS};
use std::time::Duration;

/// A job that nobody asks to have accepted may finish first, and then needs no pack.
const ACCEPTANCE_DELAY: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(500);

impl Node {
    /// Keeps the job accepted while the voters change. It never returns.
    pub(super) async fn maintain_acceptance(
        &self,
        entry: &JobEntry,
        graph: &Graph,
        live: &LiveJob,
    ) {
        tokio::time::timeout(ACCEPTANCE_DELAY, live.acceptance_requested.notified()).await.ok();
        let mut views = self.view.clone();
        loop {
            let current = self.control.get_job(entry.id).ok().flatten();
            let is_accepted = current.is_some_and(|entry| entry.coverage.is_some());
            if is_accepted && !self.control.list_blocking_jobs().contains(&entry.id) {
                tokio::time::timeout(10 * RETRY_DELAY, views.changed()).await.ok();
                continue;
            }
            if let Err(error) = self.accept_job(entry, graph).await {
                tracing::debug!(job = %entry.id, %error, "cannot accept the job yet");
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn accept_job(&self, entry: &JobEntry, graph: &Graph) -> Result<(), JobError> {
        let mut hashes: Vec<Hash> = list_stored_objects(graph).map(|(_, hash)| hash).collect();
        if let Attachment::Stored(handle) = &entry.spec.description {
            hashes.push(handle.hash);
        }
        let results = self.replication.locate_objects(None, &hashes).await;
        let unavailable = || JobError::Unavailable("an input is unreachable".into());
        let locations =
            results.into_iter().collect::<Result<Vec<_>, _>>().map_err(|_| unavailable())?;
        let disks = self.control.get_pending_voters();
        let results = self.replication.persist_objects(entry.spec.tenant, locations).await;
        results.into_iter().collect::<Result<(), _>>().map_err(|_| unavailable())?;
        let coverage = if disks.len() <= MAX_VOTERS_WITHOUT_PACKS {
            Coverage::Replicas { disks }
        } else {
            Coverage::Empty
        };
        self.control.propose(Command::Accept { job: entry.id, coverage }).await?;
        Ok(())
    }

    /// Stores `hashes` again from the packs of an accepted job. Returns whether it did.
    pub(crate) async fn restore_job_objects(&self, _job: JobId, _hashes: &[Hash]) -> bool {
        false
    }
}
