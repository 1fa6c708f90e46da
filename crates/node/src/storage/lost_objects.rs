//! Tells lost objects from unreachable ones, so that no request waits for what cannot return.

use super::Storage;
use crate::types::{AnswerStatus, JobError, list_stored_objects};
use hashfold_control::{Attachment, EndState, JobEntry};
use hashfold_model::{Coverage, Graph, Hash, JobId, Set, TenantId};
use hashfold_replication::LocateError;
use std::collections::BTreeMap;
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A job's packs may have been unreadable for a while.
const RESTORATION_RETRY_INTERVAL: Duration = Duration::from_secs(3600);
/// Nodes that are only down usually return within this time, and a request restores what it needs.
const UNREACHABLE_OBJECT_DELAY: Duration = Duration::from_secs(3600);

impl Storage {
    /// Those of `hashes` that have no copy left, or no record in a segment that was lost. A pack
    /// may still have them. Silence of a node that could have either proves nothing.
    pub async fn find_lost_objects(&self, hashes: &[Hash]) -> Set<Hash> {
        let mut lost_hashes = self.replication.find_lost_objects(hashes).await;
        let Some(losses) = self.maintenance.find_losses() else { return lost_hashes };
        let mut candidates = hashes.to_vec();
        candidates.retain(|hash| {
            losses.was_lost(hash.get_prefix()) && !losses.is_unreachable(hash.get_prefix())
        });
        if !candidates.is_empty() {
            let results = candidates.iter().zip(self.locate_in_parts(None, &candidates).await);
            let absent = results.filter(|(_, result)| *result == Err(LocateError::NotFound));
            lost_hashes.extend(absent.map(|(hash, _)| *hash));
        }
        lost_hashes
    }

    /// Those of `hashes` that are lost although `job` has tried to restore them.
    pub(crate) async fn find_unrecoverable_objects(
        &self,
        job: JobId,
        hashes: &[Hash],
    ) -> Set<Hash> {
        Box::pin(self.omit_packed_objects(job, self.find_lost_objects(hashes))).await
    }

    /// Those of `lost_hashes` that the packs of the unfinished `job` cannot restore. While its coverage is
    /// valid, they decode sooner or later. Only a restore of copies invalidates it.
    async fn omit_packed_objects(
        &self,
        job: JobId,
        lost_hashes: impl Future<Output = Set<Hash>>,
    ) -> Set<Hash> {
        match self.control.get_job(job) {
            Err(_) => Set::default(),
            Ok(Some(JobEntry {
                end: None,
                coverage: Some(packs @ Coverage::Packs { .. }),
                ..
            })) => {
                if packs.is_valid_for(&self.control.get_voters()) {
                    return Set::default();
                }
                let lost_hashes = Vec::from_iter(lost_hashes.await);
                self.archive.find_undecodable_objects(&packs, &lost_hashes).await
            }
            Ok(_) => lost_hashes.await,
        }
    }

    pub(crate) async fn is_attachment_lost(&self, job: JobId, attachment: &Attachment) -> bool {
        let Some(hash) = attachment.find_stored_hash() else { return false };
        let lost_hashes = async {
            let is_lost =
                !self.find_lost_objects(&[hash]).await.is_empty() || self.has_vanished(hash).await;
            Set::from_iter(is_lost.then_some(hash))
        };
        !Box::pin(self.omit_packed_objects(job, lost_hashes)).await.is_empty()
    }

    /// Whether no node has a record or a copy of a stored object. The loss registry misses the loss
    /// of a record that was on substitutes, or in a damaged file.
    async fn has_vanished(&self, hash: Hash) -> bool {
        let view = self.get_view();
        let are_all_reachable = || {
            let mut members = view.members().iter().filter(|m| m.is_up || !view.is_stable(m.index));
            members.all(|member| self.is_reachable(&view, member.index))
        };
        are_all_reachable()
            && self.locate_in_parts(None, &[hash]).await == [Err(LocateError::NotFound)]
            && self.store.find_handle(&hash).is_none()
            && !self.replication.find_missing_objects(vec![hash]).await.is_empty()
            && are_all_reachable()
            && self.replication.is_view_current(&view).await
    }

    /// Returns if `graph` has a lost input, with which its job can never be accepted.
    pub(crate) async fn wait_for_lost_input(&self, job: JobId, graph: &Graph) {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            if self.may_have_lost_replicas() {
                let hashes: Vec<Hash> = list_stored_objects(graph).map(|(_, hash)| hash).collect();
                if !self.find_unrecoverable_objects(job, &hashes).await.is_empty() {
                    return;
                }
            }
        }
    }

    /// Fails if the job has ended without its acceptance, and a step lacked a lost object, or the
    /// report that would show this is unreadable.
    pub(crate) async fn check_lost_inputs(&self, entry: &JobEntry) -> Result<(), JobError> {
        let has_failed = entry.end.as_ref().is_some_and(|end| end.state == EndState::Failed);
        if !has_failed || entry.coverage.is_some() {
            return Ok(());
        }
        let report = self.load_stored_report(entry).await?;
        report.check_description(entry.id)?;
        for answer in report.outputs {
            if let AnswerStatus::Failed(error) = answer.status
                && let Some(kind) = report.failure_kinds.get(&answer.computation)
                && kind.is_object_lost()
            {
                return Err(JobError::Lost(format!("job {} has failed: {error}", entry.id)));
            }
        }
        Ok(())
    }

    /// Restores the objects that repair reports as missing, before their packs expire.
    pub(crate) async fn restore_missing_objects(self) {
        let mut attempt_times = BTreeMap::<Hash, tokio::time::Instant>::new();
        let mut report_times = BTreeMap::<Hash, tokio::time::Instant>::new();
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            attempt_times.retain(|_, time| time.elapsed() < RESTORATION_RETRY_INTERVAL);
            let mut objects = self.replication.list_missing_objects(usize::MAX);
            let now = tokio::time::Instant::now();
            let get_time = |hash: &Hash| report_times.get(hash).copied().unwrap_or(now);
            report_times = objects.iter().map(|(hash, _)| (*hash, get_time(hash))).collect();
            objects.retain(|(hash, _)| !attempt_times.contains_key(hash));
            let hashes: Vec<Hash> = objects.iter().map(|(hash, _)| *hash).collect();
            let lost_hashes = self.replication.find_lost_objects(&hashes).await;
            objects.retain(|(hash, _)| {
                lost_hashes.contains(hash) || now - report_times[hash] >= UNREACHABLE_OBJECT_DELAY
            });
            let mut hashes_by_tenant = BTreeMap::<TenantId, Vec<Hash>>::new();
            for (hash, tenants) in objects {
                attempt_times.insert(hash, tokio::time::Instant::now());
                tenants.iter().for_each(|id| hashes_by_tenant.entry(*id).or_default().push(hash));
            }
            for (tenant, hashes) in hashes_by_tenant {
                self.restore_from_packs(tenant, hashes).await;
            }
        }
    }
}
