//! Uses the packs of finished jobs after three or more nodes are lost.
//!
//! While they are down, recovery is on demand: in a large cluster three nodes are often down, and
//! usually return. It never restores an object that was deleted, or whose record is absent from
//! nodes that have lost nothing.

use super::Jobs;
use super::Storage;
use super::attachments::Description;
use super::steps::extract_ancestries;
use super::submission::{list_outputs, list_stored_objects};
use super::types::{JobSettings, StoredReport};
use super::{AnswerStatus, JobError};
use crate::logging::LogError;
use hashfold_archive::ArchiveError;
use hashfold_control::{EndState, JobEntry};
use hashfold_model::{
    Answer, Coverage, Graph, Hash, Location, Map, Member, REPLICA_COUNT, Set, TenantId,
};
use hashfold_replication::LocateError;
use std::time::Duration;
use tokio::time::timeout;

const PAGE_JOB_COUNT: usize = 10_000;
/// The recomputation continues, and the client's retry joins it.
const RECOMPUTATION_TIMEOUT: Duration = Duration::from_secs(10);
const LOST_CAUSE_MESSAGE: &str =
    "the step has no result, and the job's report is on nodes that are down; run the graph again";

/// The outcome of an attempt to restore objects from packs.
#[derive(Default)]
pub(super) struct Restoration {
    pub restored_hashes: Set<Hash>,
    /// A read or a write failed, so a pack may still have the other objects.
    pub has_failed: bool,
}

impl Restoration {
    pub fn from_result(result: Result<Set<Hash>, ArchiveError>) -> Self {
        let hashes = result.log_error("restore from packs");
        Self { has_failed: hashes.is_none(), restored_hashes: hashes.unwrap_or_default() }
    }

    pub fn merge_from(&mut self, other: Self) {
        self.restored_hashes.extend(other.restored_hashes);
        self.has_failed |= other.has_failed;
    }
}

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
            // A rebuilt report lacks the timeline, so an unreachable one is left to the client's retry.
            Err(error) => matches!(error, JobError::Lost(_)),
        }
    }

    /// Replaces a finished job's lost report, and computes its lost outputs again.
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
            if let Err(error) = self.archive.restore_lost_objects(coverage, tenant, roots).await {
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
        let (answers, _) = self.run_evaluation_job(tenant, entry.id, graph, &seed).await?;
        if answers.iter().any(|answer| matches!(answer.status, AnswerStatus::Failed(_))) {
            let inputs = Vec::from_iter(list_stored_objects(graph).map(|(_, hash)| hash));
            if self.replication.are_closures_readable(tenant, &inputs).await {
                seed.push(1);
                return Ok(self.run_evaluation_job(tenant, entry.id, graph, &seed).await?.0);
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
        let labels = || graph.labels().iter().filter(|label| label.is_output);
        let keys: Vec<Hash> = labels().map(|label| hashes[label.step as usize]).collect();
        let mut outputs = self.lookup_results(entry.spec.tenant, &keys).await?;
        for (answer, label) in outputs.iter_mut().zip(labels()) {
            answer.name = Some(label.name.clone());
            if answer.status == AnswerStatus::NotFound {
                answer.status = AnswerStatus::Failed(LOST_CAUSE_MESSAGE.into());
            }
        }
        let usage = self.itemize_payments(entry, graph.objects())?;
        Ok(StoredReport { outputs, usage, ..StoredReport::default() })
    }
}

impl Storage {
    pub(super) fn may_have_lost_replicas(&self) -> bool {
        self.has_three_nodes_down() || self.has_losses()
    }

    pub(super) fn has_losses(&self) -> bool {
        self.maintenance.find_losses().is_some_and(|losses| losses.has_any())
    }

    /// Whether each usual holder of the record of `key` is down, or lost and not yet repaired.
    pub(super) fn is_segment_unreachable(&self, key: &Hash) -> bool {
        self.maintenance.find_losses().is_some_and(|losses| losses.is_unreachable(key.get_prefix()))
    }

    /// A node whose data is repaired does not count.
    pub(crate) fn has_three_nodes_down(&self) -> bool {
        let view = self.get_view();
        // This node counts too if it is marked down, since others then pass over its replicas.
        let is_lost = |member: &&Member| !member.is_up || !self.is_reachable(&view, member.index);
        let members =
            view.members().iter().filter(|member| member.is_up || !view.is_stable(member.index));
        members.filter(is_lost).count() >= REPLICA_COUNT
    }

    pub(super) fn has_live_packs(&self, entry: &JobEntry) -> bool {
        let horizon_ms = self.control.get_pack_horizon_ms();
        matches!(entry.coverage, Some(Coverage::Packs { renewed_at_ms, .. }) if renewed_at_ms >= horizon_ms)
    }

    /// The tenant's jobs whose packs have not expired, newest first.
    async fn list_packed_jobs(&self, tenant: TenantId) -> Vec<JobEntry> {
        let (horizon_ms, mut jobs) = (self.control.get_pack_horizon_ms(), Vec::new());
        // A new job shifts the pages, which repeats entries but omits none.
        for skip_count in (0..).step_by(PAGE_JOB_COUNT) {
            let control = self.control.clone();
            let list_jobs = move || control.list_jobs(tenant, skip_count, PAGE_JOB_COUNT);
            let page = self.tasks.run_blocking(list_jobs).await.unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot list the jobs whose packs may have lost objects");
                Vec::new()
            });
            let has_expired = |entry: &JobEntry| {
                entry.end.as_ref().is_some_and(|end| end.finished_at_ms < horizon_ms)
            };
            let is_last_page = page.iter().all(has_expired);
            jobs.extend(page.into_iter().filter(|entry| self.has_live_packs(entry)));
            if is_last_page {
                break;
            }
        }
        jobs
    }

    /// Stores those of `hashes` again that any recent job or protection of `tenant` packed. Returns
    /// whether there were any.
    pub async fn restore_from_recent_jobs(&self, tenant: TenantId, hashes: &[Hash]) -> bool {
        if hashes.is_empty() || !self.may_have_lost_replicas() {
            return false;
        }
        let mut hashes = hashes.to_vec();
        // Long after a loss, most objects that are missed are intermediates, which no pack has.
        if !self.has_three_nodes_down() {
            let lost_hashes = self.find_lost_objects(&hashes).await;
            // Another tenant may have written a lost record again, without this tenant's grant.
            hashes.retain(|hash| {
                lost_hashes.contains(hash)
                    || self.is_segment_unreachable(hash)
                    || self.was_record_lost(hash)
            });
        }
        !hashes.is_empty()
            && !self.restore_from_packs(tenant, hashes).await.restored_hashes.is_empty()
    }

    pub(super) async fn restore_from_packs(
        &self,
        tenant: TenantId,
        mut lost_hashes: Vec<Hash>,
    ) -> Restoration {
        let deleted_hashes = self.replication.find_deleted_objects(tenant, &lost_hashes).await;
        let mut restoration = Restoration::default();
        // A job or a protection that follows an object's last removal proves that it was uploaded again.
        let list_granted = |hashes: &[Hash], removal_epoch: u64| {
            let is_granted = |hash: &Hash| {
                let tombstone = || self.control.read_tombstone(tenant, *hash);
                !deleted_hashes.contains(hash)
                    || tombstone().is_ok_and(|epoch| (1..=removal_epoch).contains(&epoch))
            };
            Vec::from_iter(hashes.iter().copied().filter(is_granted))
        };
        for entry in self.list_packed_jobs(tenant).await {
            let epoch = JobSettings::from_entry(&entry).options.removal_epoch;
            let hashes = list_granted(&lost_hashes, epoch);
            restoration.merge_from(self.restore_packed_objects(&entry, &hashes).await);
            lost_hashes.retain(|hash| !restoration.restored_hashes.contains(hash));
            if lost_hashes.is_empty() {
                return restoration;
            }
        }
        let control = self.control.clone();
        let listing = self.tasks.run_blocking(move || control.list_protections(tenant)).await;
        restoration.has_failed |= listing.is_err();
        for protection in listing.log_error("list the protections").unwrap_or_default() {
            let hashes = list_granted(&lost_hashes, protection.removal_epoch);
            let grant = self.replication.create_restoration_grant(tenant, false);
            let restoring =
                self.archive.restore_covered_objects(&protection.coverage, grant, &hashes);
            restoration.merge_from(Restoration::from_result(restoring.await));
            lost_hashes.retain(|hash| !restoration.restored_hashes.contains(hash));
        }
        restoration
    }

    /// Locates objects of `tenant`, first restoring those whose record or replicas are unreachable.
    pub async fn locate_or_restore_objects(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Vec<Result<Location, LocateError>> {
        let mut results = self.locate_in_parts(Some(tenant), hashes).await;
        if !self.may_have_lost_replicas() {
            return results;
        }
        let (view, losses) = (self.get_view(), self.maintenance.find_losses());
        let may_lack_record = |hash: &Hash| {
            let position = hash.get_prefix();
            losses.as_ref().is_some_and(|l| l.was_lost(position) || l.is_unreachable(position))
        };
        let is_lost = |(hash, result): &(&Hash, &Result<Location, LocateError>)| match result {
            Ok(location) => !location.holders.iter().any(|node| self.is_reachable(&view, *node)),
            Err(error) => *error == LocateError::Unavailable || may_lack_record(hash),
        };
        let lost = hashes.iter().zip(&results).filter(is_lost);
        let lost_hashes: Vec<Hash> = lost.map(|(hash, _)| *hash).collect();
        if self.restore_from_recent_jobs(tenant, &lost_hashes).await {
            results = self.locate_in_parts(Some(tenant), hashes).await;
        }
        // The empty disks of two holders do not show what the third has.
        for (hash, result) in hashes.iter().zip(&mut results) {
            let is_unreachable =
                losses.as_ref().is_some_and(|l| l.is_unreachable(hash.get_prefix()));
            if result.is_err() && is_unreachable {
                *result = Err(LocateError::Unavailable);
            }
        }
        results
    }
}
