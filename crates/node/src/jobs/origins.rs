//! Finds a job of the tenant from which a step can be executed again.
//!
//! The step's record names one job as a hint. The same step may be in other jobs, with its inputs
//! as literals or under other roots, so the others are searched if that job no longer serves.

use super::step_filters::StepFilter;
use super::{Jobs, StepScope};
use crate::storage::Description;
use crate::types::{JobError, JobSettings, list_needed_objects};
use futures::{StreamExt, stream};
use hashfold_control::{EndState, JobEntry, Lookup};
use hashfold_model::{Graph, Hash, JobId, Origin, StepIndex, StepRecord, TenantId};
use hashfold_replication::LocateError;
use hashfold_scheduler::mark_ancestors;
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

const PAGE_JOB_COUNT: usize = 1024;
/// Each holds a decoded description in memory.
const CONCURRENT_JOB_COUNT: usize = 4;
/// Step filters take at most one part in this many of `graph_memory_bytes`.
const FILTER_MEMORY_DIVISOR: u64 = 64;
/// The search that builds the filters may be waiting for an unreachable description.
const FILTER_BUILD_TIMEOUT: Duration = Duration::from_secs(10);

/// A step in the description of a job.
pub(super) struct Candidate {
    pub job: JobId,
    pub graph: Arc<Graph>,
    pub step: StepIndex,
    /// Whether the tenant still has every stored object that the step depends on.
    has_inputs: bool,
}

/// An evaluation has only the steps of its parent.
fn may_lack_origins(entry: &JobEntry) -> bool {
    entry.end.as_ref().is_none_or(|end| end.state == EndState::Cancelled)
        && !JobSettings::from_entry(entry).options.is_evaluation
}

impl Jobs {
    /// A graph of the tenant's that describes `computation`, and the step's index in it. It is
    /// one whose inputs are still stored, if there is any.
    pub async fn describe_step(
        &self,
        scope: impl Into<StepScope>,
        computation: Hash,
    ) -> Result<(Arc<Graph>, StepIndex), JobError> {
        let Candidate { graph, step, .. } = self.locate_step(scope.into(), computation).await?;
        Ok((graph, step))
    }

    pub(super) async fn locate_step(
        &self,
        StepScope { tenant, job }: StepScope,
        computation: Hash,
    ) -> Result<Candidate, JobError> {
        if let Some(job) = job {
            return self.inspect_job(&self.storage.find_job(tenant, job).await?, computation).await;
        }
        let origin = match self.storage.find_origin(tenant, computation).await {
            Err(error @ (JobError::Unavailable(_) | JobError::Lost(_))) => {
                // Any mistyped hash gets here, so only a returned one is worth reading every job.
                let publication = self.control.read_local_publications(tenant, &[computation])?;
                let is_searched = |entry: &JobEntry| {
                    publication[0] != Lookup::NotFound || self.storage.has_live_packs(entry)
                };
                return self.search_jobs(tenant, computation, is_searched).await.or(Err(error));
            }
            // Only a job that runs to its end records the origins of the steps that it did not execute.
            Err(JobError::NotFound) => {
                return self.search_jobs(tenant, computation, may_lack_origins).await;
            }
            result => result?,
        };
        let entry = self.storage.find_job(tenant, origin.job).await;
        let hinted = async { self.inspect_job(&entry?, computation).await }.await;
        match hinted {
            Ok(candidate) if candidate.has_inputs => Ok(candidate),
            hinted => {
                match self.search_jobs(tenant, computation, |entry| entry.id != origin.job).await {
                    Ok(candidate) => {
                        self.replace_origin(computation, origin.supersede(candidate.job)).await;
                        Ok(candidate)
                    }
                    // The caller's error will name the inputs that are missing.
                    Err(JobError::NotFound) => hinted,
                    Err(error) => hinted.or(Err(error)),
                }
            }
        }
    }

    /// A failed write only makes the next request search again.
    async fn replace_origin(&self, computation: Hash, origin: Origin) {
        let record = StepRecord { origins: [origin].into(), ..StepRecord::default() };
        if let Err(error) = self.write_records_once(vec![(computation, record)]).await {
            tracing::debug!(%computation, %error, "cannot replace the origin of a step");
        }
    }

    /// The tenant's newest job that `is_searched`, and has the step and its inputs.
    async fn search_jobs(
        &self,
        tenant: TenantId,
        computation: Hash,
        is_searched: impl Fn(&JobEntry) -> bool,
    ) -> Result<Candidate, JobError> {
        // The job that has just returned the step may be new to this node.
        self.control.wait_for_read_barrier().await?;
        let mut first_error = JobError::NotFound;
        // A new job shifts the pages, which repeats entries but omits none.
        for skip_count in (0..).step_by(PAGE_JOB_COUNT) {
            let control = self.control.clone();
            let list_jobs = move || control.list_jobs(tenant, skip_count, PAGE_JOB_COUNT);
            let mut entries = self.tasks.run_blocking(list_jobs).await?;
            if entries.is_empty() {
                break;
            }
            entries.retain(&is_searched);
            let build_lock = self.step_filters.lock().get_build_lock(tenant);
            let _build_guard = match entries.iter().any(|entry| self.lacks_filter(entry)) {
                true => timeout(FILTER_BUILD_TIMEOUT, build_lock.lock()).await.ok(),
                false => None,
            };
            entries.retain(|entry| self.step_filters.lock().may_have_step(entry.id, &computation));
            let inspect = |entry| async move { self.inspect_job(&entry, computation).await };
            let mut results = stream::iter(entries).map(inspect).buffered(CONCURRENT_JOB_COUNT);
            while let Some(result) = results.next().await {
                match (result, &first_error) {
                    (Ok(candidate), _) if candidate.has_inputs => return Ok(candidate),
                    (Err(error @ JobError::Unavailable(_)), JobError::NotFound) => {
                        first_error = error
                    }
                    _ => {}
                }
            }
        }
        Err(first_error)
    }

    /// Whether every unknown hash is searched in the job's description.
    fn needs_filter(&self, entry: &JobEntry) -> bool {
        may_lack_origins(entry)
            && self.control.is_job_released(entry.spec.tenant, entry.id) == Ok(false)
    }

    fn lacks_filter(&self, entry: &JobEntry) -> bool {
        !self.step_filters.lock().has_filter(entry.id) && self.needs_filter(entry)
    }

    fn cache_filter(&self, job: JobId, computations: &[Hash]) {
        let max_bytes = self.options.graph_memory_bytes / FILTER_MEMORY_DIVISOR;
        let is_needed = |job| {
            self.control.get_job(job).ok().flatten().is_some_and(|entry| self.needs_filter(&entry))
        };
        self.run_in_place(computations.len(), || {
            let filter = StepFilter::new(computations);
            self.step_filters.lock().insert_filter(job, filter, max_bytes, is_needed);
        });
    }

    /// Returns `NotFound` if the job does not describe `computation`.
    async fn inspect_job(
        &self,
        entry: &JobEntry,
        computation: Hash,
    ) -> Result<Candidate, JobError> {
        let Description { graph, hashes } = self.storage.load_job_description(entry).await?;
        if self.lacks_filter(entry) {
            self.cache_filter(entry.id, &hashes);
        }
        let step = hashes.iter().position(|hash| *hash == computation).ok_or(JobError::NotFound)?;
        let inputs: Vec<Hash> = self.run_in_place(graph.step_count(), || {
            let mut is_needed = vec![false; graph.step_count()];
            is_needed[step] = true;
            mark_ancestors(&graph, &mut is_needed);
            list_needed_objects(&graph, &is_needed).into_iter().map(|(_, hash)| hash).collect()
        });
        // An unreachable input may be restored from packs, and is as unreachable in any other job.
        let locations = self.locate_in_parts(Some(entry.spec.tenant), &inputs).await;
        let has_inputs = !locations.contains(&Err(LocateError::NotFound));
        Ok(Candidate { job: entry.id, graph, step: step as StepIndex, has_inputs })
    }
}
