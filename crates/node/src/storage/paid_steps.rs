//! Finds paid steps without their records, in the graphs of the tenant's recent jobs.

use super::Storage;
use super::attachments::Description;
use crate::logging::LogError;
use crate::types::list_outputs;
use hashfold_control::{EndState, JobEntry};
use hashfold_model::{Hash, Map, Set, TenantId};
use hashfold_scheduler::Topology;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

const MAX_JOB_COUNT: usize = 1000;
/// A job must end although its tenant's history is large or unreachable.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(5);

/// For each tenant, the paid steps whose records were in ring segments that are lost.
#[derive(Default)]
pub(crate) struct LostClaimCache(Mutex<Map<TenantId, Arc<tokio::sync::Mutex<LostClaims>>>>);

/// A job that ends after a loss has its claims, so each loss needs one pass over the jobs.
#[derive(Default)]
struct LostClaims {
    lost_segment_count: usize,
    /// Oldest first.
    unread_jobs: Vec<JobEntry>,
    keys: Set<Hash>,
}

impl Storage {
    /// Those of `keys` that are steps which a job of `tenant` needed in order to succeed.
    pub(crate) async fn find_paid_steps(&self, tenant: TenantId, mut keys: Set<Hash>) -> Set<Hash> {
        let mut paid_keys = Set::default();
        let search = async {
            for entry in self.list_succeeded_jobs(tenant) {
                self.visit_needed_steps(&entry, |key| paid_keys.extend(keys.take(key))).await;
                if keys.is_empty() {
                    return;
                }
            }
        };
        tokio::time::timeout(SEARCH_TIMEOUT, search).await.ok();
        paid_keys
    }

    /// Like [`Self::find_paid_steps`], for those of `keys` whose records were lost with three disks.
    pub(crate) async fn find_steps_with_lost_claims(
        &self,
        tenant: TenantId,
        keys: impl Iterator<Item = &Hash>,
    ) -> Set<Hash> {
        let Some(losses) = self.maintenance.find_losses() else { return Set::default() };
        let mut keys: Set<Hash> =
            keys.filter(|key| losses.was_lost(key.get_prefix())).copied().collect();
        if keys.is_empty() {
            return keys;
        }
        let cached = self.lost_claims.0.lock().entry(tenant).or_default().clone();
        let deadline = tokio::time::Instant::now() + SEARCH_TIMEOUT;
        let claims = &mut *cached.lock().await;
        if claims.lost_segment_count != losses.count_lost_segments() {
            claims.lost_segment_count = losses.count_lost_segments();
            claims.unread_jobs = self.list_succeeded_jobs(tenant).into_iter().rev().collect();
        }
        let search = async {
            while let Some(entry) = claims.unread_jobs.last() {
                let visit = |key: &Hash| {
                    claims.keys.extend(losses.was_lost(key.get_prefix()).then_some(*key))
                };
                self.visit_needed_steps(entry, visit).await;
                claims.unread_jobs.pop();
            }
        };
        // The next call continues with the remaining jobs.
        tokio::time::timeout_at(deadline, search).await.ok();
        keys.retain(|key| claims.keys.contains(key));
        keys
    }

    /// Newest first.
    fn list_succeeded_jobs(&self, tenant: TenantId) -> Vec<JobEntry> {
        let jobs = self.control.list_jobs(tenant, 0, MAX_JOB_COUNT);
        let mut jobs = jobs.log_error("list the recent jobs").unwrap_or_default();
        jobs.retain(|entry| entry.end.as_ref().is_some_and(|end| end.state == EndState::Succeeded));
        jobs
    }

    /// Visits nothing if the job's description is unreadable.
    async fn visit_needed_steps(&self, entry: &JobEntry, mut visit: impl FnMut(&Hash)) {
        if let Ok(Description { graph, hashes }) = self.load_job_description(entry).await {
            self.run_in_place(graph.step_count(), || {
                let topology = Topology::new(&graph, &list_outputs(&graph));
                topology.order().iter().for_each(|step| visit(&hashes[*step as usize]));
            });
        }
    }
}
