//! Uses the packs of finished jobs after three or more nodes are lost.
//!
//! While they are down, recovery is on demand: in a large cluster three nodes are often down, and
//! usually return. It never restores an object that was deleted, or whose record is absent from
//! nodes that have lost nothing.

use super::Jobs;
use super::steps::extract_ancestries;
use crate::storage::Description;
use crate::types::{
    AnswerStatus, JobError, JobSettings, StoredReport, list_outputs, list_stored_objects,
};
use hashfold_control::{EndState, JobEntry};
use hashfold_model::{Answer, Coverage, Graph, Hash, Map, Member, REPLICA_COUNT, Set, TenantId};
use std::time::Duration;
use tokio::time::timeout;

/// The recomputation continues, and the client's retry joins it.
const RECOMPUTATION_TIMEOUT: Duration = Duration::from_secs(10);
const LOST_CAUSE_MESSAGE: &str =
    "the step has no result, and the job's report is on nodes that are down; run the graph again";

/// The computation hash and the value's hash of each successful output.
fn iterate_values(report: &StoredReport) -> impl Iterator<Item = (Hash, Hash)> + '_ {
    report.outputs.iter().filter_map(|answer| match answer.status {
        AnswerStatus::Ok(handle) => Some((answer.computation, handle.hash)),
        _ => None,
    })
}

impl Jobs {
    /// Whether a finished job may have lost its report or an output. The members' states show neither
    /// a damaged file, nor an emptied disk before its node is admitted again.
    pub(super) async fn needs_recovery(
        &self,
        tenant: TenantId,
        stored: &Result<StoredReport, JobError>,
    ) -> bool {
        match stored {
            _ if self.storage.may_have_lost_replicas() => true,
            Ok(report) => {
                let hashes = Vec::from_iter(iterate_values(report).map(|(_, hash)| hash));
                !self.replication.are_closures_readable(tenant, &hashes).await
            }
            // A rebuilt report lacks the timeline, so one that a live node should have is left to the
            // client's retry. With two nodes down, a damaged copy is the third failure.
            Err(JobError::Unavailable(_)) => {
                let view = self.get_view();
                let is_down = |node: &Member| !node.is_up || !self.is_reachable(&view, node.index);
                view.members().iter().filter(|member| is_down(member)).count() >= REPLICA_COUNT - 1
            }
            Err(error) => matches!(error, JobError::Lost(_)),
        }
    }

    /// A job confirms its outputs before it ends, but only against the failures that the log shows by
    /// then. Without a coverage, nothing is recovered while three nodes are down.
    pub(super) async fn has_lost_new_outputs(
        &self,
        entry: &JobEntry,
        stored: &Result<StoredReport, JobError>,
    ) -> bool {
        if entry.coverage.is_none() || !self.storage.has_three_nodes_down() {
            return false;
        }
        let Ok(report) = stored else { return true };
        let hashes = Vec::from_iter(iterate_values(report).map(|(_, hash)| hash));
        !self.replication.are_closures_readable(entry.spec.tenant, &hashes).await
    }

    /// Replaces a finished job's lost report, and restores or recomputes its lost outputs.
    pub(super) async fn recover_report(
        &self,
        entry: &JobEntry,
        stored: Result<StoredReport, JobError>,
    ) -> Result<StoredReport, JobError> {
        let tenant = entry.spec.tenant;
        let is_cancelled = entry.end.as_ref().is_some_and(|end| end.state == EndState::Cancelled);
        let (mut report, description) = match stored {
            Ok(report) => (report, None),
            Err(_) if is_cancelled => return Ok(StoredReport::default()),
            Err(_) if self.can_rebuild_report(entry) => {
                let description = self.storage.load_job_description(entry).await?;
                (self.rebuild_report(entry, &description).await?, Some(description))
            }
            Err(error) => return Err(error),
        };
        if let Some(coverage) = self.storage.find_output_packs(entry) {
            let roots = iterate_values(&report).map(|(_, hash)| hash).collect();
            let token = self.storage.read_pack_token(entry);
            let Err(error) = self.archive.restore_lost_objects(coverage, token, roots).await else {
                return Ok(report);
            };
            let message = format!("cannot restore the outputs of job {}: {error}", entry.id);
            // The inputs have no packs, so a recomputation would wait for the nodes that are down.
            if self.storage.has_three_nodes_down() {
                return Err(JobError::Unavailable(message));
            }
            tracing::debug!("{message}");
        }
        // The recomputation would wait for inputs on nodes that are down.
        if self.storage.has_three_nodes_down()
            && !matches!(entry.coverage, Some(Coverage::Empty))
            && !self.storage.has_live_packs(entry)
        {
            return Ok(report);
        }
        let (computations, hashes): (Set<Hash>, Vec<Hash>) = iterate_values(&report).unzip();
        let stored_hashes = self.replication.find_stored_objects(tenant, &hashes, true).await;
        // The confirmation does not restore the lost grant of an entry that has a tombstone.
        if hashes.iter().all(|hash| stored_hashes.contains(hash))
            && self.replication.are_closures_readable(tenant, &hashes).await
        {
            return Ok(report);
        }
        let Description { graph, hashes } = match description {
            Some(description) => description,
            None => match self.storage.load_job_description(entry).await {
                Err(JobError::Lost(_)) => return Ok(report),
                result => result?,
            },
        };
        let mut steps = list_outputs(&graph);
        steps.retain(|step| computations.contains(&hashes[*step as usize]));
        // Unlike the job's other inputs, those of published outputs cannot have been deleted.
        let graph = extract_ancestries(&graph, steps.into_iter().collect());
        if let Some(coverage @ Coverage::Packs { .. }) = &entry.coverage {
            let roots = list_stored_objects(&graph).map(|(_, hash)| hash).collect();
            let token = self.read_fencing_token(tenant, entry.id);
            if let Err(error) = self.archive.restore_lost_objects(coverage, token, roots).await {
                tracing::debug!(job = %entry.id, %error, "cannot restore the job's inputs");
            }
        }
        // Every poll of every client joins the same job, until more nodes fail.
        let seed = [&entry.id.0[..], &self.get_view().version().to_le_bytes()].concat();
        let recomputing =
            timeout(RECOMPUTATION_TIMEOUT, self.recompute_outputs(entry, &graph, seed));
        let message = format!("the lost outputs of job {} are being recomputed", entry.id);
        let mut answers = match recomputing.await.map_err(|_| JobError::Unavailable(message))? {
            Err(JobError::UnknownObjects(_)) => return Ok(report),
            result => result?,
        };
        // A recomputation may expose a determinism fault. A lost input leaves the hashes valid.
        answers.retain(|answer| !matches!(answer.status, AnswerStatus::Failed(_)));
        let statuses: Map<Hash, AnswerStatus> =
            answers.into_iter().map(|answer| (answer.computation, answer.status)).collect();
        for answer in &mut report.outputs {
            if let Some(status) = statuses.get(&answer.computation) {
                answer.status = status.clone();
            }
        }
        Ok(report)
    }

    /// Joins the evaluation with `seed`. If that has failed, and the inputs are readable now, they may
    /// have been uploaded again since, so it joins a second one.
    async fn recompute_outputs(
        &self,
        entry: &JobEntry,
        graph: &Graph,
        mut seed: Vec<u8>,
    ) -> Result<Vec<Answer>, JobError> {
        let tenant = entry.spec.tenant;
        let answers =
            self.run_evaluation_job(tenant.into(), entry.id, graph, None, &seed).await?.0.outputs;
        if answers.iter().any(|answer| matches!(answer.status, AnswerStatus::Failed(_))) {
            let inputs = Vec::from_iter(list_stored_objects(graph).map(|(_, hash)| hash));
            if self.replication.are_closures_readable(tenant, &inputs).await {
                seed.push(1);
                return Ok(self
                    .run_evaluation_job(tenant.into(), entry.id, graph, None, &seed)
                    .await?
                    .0
                    .outputs);
            }
        }
        Ok(answers)
    }

    /// A publication shows neither that this job executed a step twice, nor that an output without
    /// one depended on a determinism fault.
    fn can_rebuild_report(&self, entry: &JobEntry) -> bool {
        entry.end.as_ref().is_some_and(|end| end.state != EndState::Failed)
            || !JobSettings::from_entry(entry).options.execute_twice
                && self.control.subscribe_faults().borrow().count() == 0
    }

    /// The description and the control log give everything but the timeline and some error messages.
    async fn rebuild_report(
        &self,
        entry: &JobEntry,
        Description { graph, hashes }: &Description,
    ) -> Result<StoredReport, JobError> {
        let labels = || graph.labels().iterate_outputs();
        let keys: Vec<Hash> = labels().map(|label| hashes[label.step as usize]).collect();
        let mut outputs = self.lookup_results(entry.spec.tenant, &keys).await?;
        for (answer, label) in outputs.iter_mut().zip(labels()) {
            answer.name = Some(label.name.to_owned());
            if answer.status == AnswerStatus::NotFound {
                answer.status = AnswerStatus::Failed(LOST_CAUSE_MESSAGE.into());
            }
        }
        let usage = self.itemize_payments(entry, graph.objects())?;
        Ok(StoredReport { outputs, usage, ..StoredReport::default() })
    }
}
