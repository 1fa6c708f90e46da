//! Reviews one job after a fault or a suspicion: executes again what its published steps owe to a
//! suspect, and faults the descendants of faulted steps.
//!
//! Static edges exist only in descriptions, so a job is the unit. One node reviews each job, and
//! remembers that until the whole cluster is reviewed. Repeating a review is harmless.

use crate::Node;
use crate::coordinator::{RunDriver, RunGoal};
use crate::jobs::{Description, JobError, JobOptions, list_needed_objects};
use crate::rpc::ReviewJob;
use hashfold_control::{
    Command, ControlError, Doubts, Fault, Faults, JobEntry, Lookup, ReviewCommand,
};
use hashfold_model::{
    Edge, Evidence, Graph, Hash, JobId, Map, Member, Outcome, StepIndex, StepRecord, TenantId,
};
use hashfold_replication::LocateError;
use hashfold_scheduler::{Progress, RunContext, StepResolution, mark_ancestors};
use parking_lot::Mutex;
use smallvec::smallvec;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    sync::{Semaphore, SetOnce},
    time::Instant,
};

/// The transport fails a call to a stopped or paused peer much sooner.
const CALL_TIMEOUT: Duration = Duration::from_secs(3600);
/// The least time between two attempts at steps that could not be executed again.
const REPETITION_INTERVAL: Duration = Duration::from_secs(10);
/// A run that waits this long for an input, and settles nothing, starts again from the records.
/// Another job may have confirmed the same steps from other copies of their inputs.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Keeps an entry of the control log as small as one of publications.
const MAX_KEYS_PER_COMMAND: usize = 3000;
/// Each holds a decoded description in memory.
const MAX_LOADING_JOB_COUNT: usize = 4;

/// Keys to fault, by the key of the fault from which they descend.
pub(super) type Descendants = BTreeMap<Hash, Vec<Hash>>;

struct Review {
    doubts: Doubts,
    /// Published steps that rely on a suspect, and that could not be executed again.
    unconfirmed_keys: Vec<Hash>,
    /// Another job published steps whose inputs this job names but no longer has.
    is_partial: bool,
    finished_at: Instant,
}

impl Review {
    /// A partial review is all that the job can give, yet it vouches for no key, as if the job were gone.
    fn create_reply(&self) -> Result<Vec<Hash>, JobError> {
        match (self.is_partial, self.unconfirmed_keys.first()) {
            (false, _) => Ok(self.unconfirmed_keys.clone()),
            (true, None) => Err(JobError::NotFound),
            (true, Some(key)) => Err(JobError::Unavailable(format!("{key} is not confirmed"))),
        }
    }
}

/// The latest review of each job. Its lock is held during the next one.
pub(crate) struct Reviews {
    jobs: Mutex<Map<JobId, Arc<tokio::sync::Mutex<Option<Review>>>>>,
    loading_permits: Semaphore,
    /// Set once the faults list every member that was marked suspect when this node started.
    pub(super) has_all_suspects: SetOnce<()>,
}

impl Reviews {
    pub fn new() -> Self {
        Self {
            jobs: Mutex::default(),
            loading_permits: Semaphore::new(MAX_LOADING_JOB_COUNT),
            has_all_suspects: SetOnce::new(),
        }
    }

    pub(super) fn clear(&self) {
        *self.jobs.lock() = Map::default();
    }
}

impl Node {
    /// Returns the job's unconfirmed keys, once it is reviewed for at least `doubts`.
    pub(super) async fn request_review(
        &self,
        job: JobId,
        doubts: Doubts,
    ) -> Result<Vec<Hash>, JobError> {
        let view = self.get_view();
        let is_reviewer = |member: &Member| {
            member.can_hold_replicas()
                && !member.is_suspect
                && self.is_reachable(&view, member.index)
        };
        let position = u64::from_le_bytes(*job.0.first_chunk().expect("16 bytes"));
        let reviewer = view.select_nodes(position, 1, is_reviewer).pop().unwrap_or(self.index);
        let reply = self.transport.call(reviewer, ReviewJob { job, doubts }, CALL_TIMEOUT).await;
        reply.map_err(|error| JobError::Unavailable(format!("node {reviewer}: {error}")))?
    }

    /// The review continues if the caller stops waiting.
    pub(crate) async fn serve_review(self, request: ReviewJob) -> Result<Vec<Hash>, JobError> {
        let (node, ReviewJob { job, doubts }) = (self.clone(), request);
        let reviewing = self.tasks.spawn_with_result(async move {
            let slot = node.reviews.jobs.lock().entry(job).or_default().clone();
            let mut latest = slot.lock().await;
            let usable = latest.as_ref().filter(|review| {
                review.unconfirmed_keys.is_empty()
                    || review.finished_at.elapsed() < REPETITION_INTERVAL
            });
            if let Some(review) = usable.filter(|review| review.doubts.includes(&doubts)) {
                return review.create_reply();
            }
            let review = node.review_job(job, usable).await?;
            latest.insert(review).create_reply()
        });
        reviewing.await.unwrap_or_else(|| Err(JobError::Unavailable("the node is stopping".into())))
    }

    /// Returns `NotFound` for a job whose description is gone for good.
    pub(super) async fn load_reviewed_job(
        &self,
        job: JobId,
    ) -> Result<(JobEntry, Description), JobError> {
        let _permit = self.reviews.loading_permits.acquire().await;
        let entry = self.control.get_job(job)?.ok_or(JobError::NotFound)?;
        match self.load_job_description(&entry).await {
            Err(JobError::Released(_)) => Err(JobError::NotFound),
            result => Ok((entry, result?)),
        }
    }

    async fn review_job(&self, job: JobId, previous: Option<&Review>) -> Result<Review, JobError> {
        self.control.wait_for_read_barrier().await?;
        let (entry, description) = self.load_reviewed_job(job).await?;
        let tenant = entry.spec.tenant;
        // A later publication was checked against these faults and suspects.
        let mut faults = self.get_faults();
        let read = || self.control.read_local_publications(tenant, &description.hashes);
        let mut publications = self.run_in_place(description.hashes.len(), read)?;
        let suspect_count = faults.get_doubts().suspect_count;
        let (mut unconfirmed_keys, is_partial) = match previous {
            Some(review) if review.doubts.suspect_count == suspect_count => {
                (review.unconfirmed_keys.clone(), review.is_partial)
            }
            _ if faults.has_unreviewed_suspects() => {
                let is_partial = self
                    .omit_steps_without_inputs(tenant, &description.graph, &mut publications)
                    .await;
                (self.confirm_publications(&entry, &description, &publications).await, is_partial)
            }
            _ => (Vec::new(), false),
        };
        if faults.has_unreviewed_suspects() {
            self.control.wait_for_read_barrier().await?;
            faults = self.get_faults();
            publications = self.run_in_place(description.hashes.len(), read)?;
        }
        let find = || find_descendants(&description, &publications, &faults);
        self.fault_descendants(tenant, self.run_in_place(description.hashes.len(), find)).await?;
        let latest_faults = self.get_faults();
        unconfirmed_keys.retain(|key| !latest_faults.contains(key));
        let doubts = Doubts { suspect_count, ..faults.get_doubts() };
        Ok(Review { doubts, unconfirmed_keys, is_partial, finished_at: Instant::now() })
    }

    pub(super) async fn fault_descendants(
        &self,
        tenant: TenantId,
        descendants: Descendants,
    ) -> Result<(), ControlError> {
        for (key, descendants) in descendants {
            for keys in descendants.chunks(MAX_KEYS_PER_COMMAND) {
                let (related_keys, tenants) = (keys.to_vec(), vec![tenant]);
                let fault = Fault { key, related_keys, tenants, ..Fault::default() };
                self.control.propose(Command::Review(ReviewCommand::AddDescendants(fault))).await?;
            }
        }
        Ok(())
    }

    /// Clears the publications of steps that depend on a deleted object. Returns whether there were any.
    async fn omit_steps_without_inputs(
        &self,
        tenant: TenantId,
        graph: &Graph,
        publications: &mut [Lookup],
    ) -> bool {
        let mut is_needed: Vec<bool> =
            publications.iter().map(|p| matches!(p, Lookup::Found(_))).collect();
        mark_ancestors(graph, &mut is_needed);
        let (indexes, hashes): (Vec<u32>, Vec<Hash>) =
            list_needed_objects(graph, &is_needed).into_iter().unzip();
        let mut is_deleted = vec![false; graph.objects().len()];
        for (index, location) in
            indexes.into_iter().zip(self.locate_or_restore_objects(tenant, &hashes).await)
        {
            is_deleted[index as usize] = location == Err(LocateError::NotFound);
        }
        let mut lacks_input: Vec<bool> = Vec::with_capacity(graph.step_count());
        for (step, publication) in (0..).zip(publications) {
            let is_missing = |edge: &Edge| match edge.is_thunk() {
                true => lacks_input[edge.get_target() as usize],
                false => is_deleted[edge.get_target() as usize],
            };
            let is_omitted = graph.get_edges(step).iter().any(is_missing);
            if is_omitted {
                *publication = Lookup::NotFound;
            }
            lacks_input.push(is_omitted);
        }
        is_deleted.contains(&true)
    }

    /// Evaluates the published steps without their publications, so that whatever only a suspect
    /// produced is executed again and compared. Returns the keys that remain without an outcome.
    async fn confirm_publications(
        &self,
        entry: &JobEntry,
        Description { graph, hashes }: &Description,
        publications: &[Lookup],
    ) -> Vec<Hash> {
        let find_outcome = |(step, lookup): (StepIndex, &Lookup)| match lookup {
            Lookup::Found(outcome) => Some((step, *outcome)),
            Lookup::Faulted | Lookup::NotFound => None,
        };
        let published: Vec<(StepIndex, Outcome)> =
            (0..).zip(publications).filter_map(find_outcome).collect();
        let outputs: Vec<StepIndex> = published.iter().map(|(step, _)| *step).collect();
        let mut is_needed = vec![false; graph.step_count()];
        outputs.iter().for_each(|step| is_needed[*step as usize] = true);
        mark_ancestors(graph, &mut is_needed);
        let context = self.create_context(entry.spec.tenant, entry.id, &JobOptions::default());
        let context = RunContext { is_check: true, ..context };
        let mut progress = self.create_progress(graph.clone(), hashes.clone(), outputs, context);
        published.iter().for_each(|(step, _)| progress.lift_limits(*step));
        self.load_records(&mut progress, |step| is_needed[step as usize]).await;
        let mut driver = RunDriver::new(self, progress, RunGoal::Evaluate);
        let (mut settled_count, mut changed_at) = (0, Instant::now());
        let is_stalled = |progress: &mut Progress| {
            let previous_count =
                std::mem::replace(&mut settled_count, progress.count_finished_steps());
            if previous_count != settled_count || progress.unlocated_objects().is_empty() {
                changed_at = Instant::now();
            }
            changed_at.elapsed() >= STALL_TIMEOUT
        };
        driver.drive(is_stalled).await;
        driver.flush_records().await;
        driver.apply_faults();
        self.announce_faults(&mut driver.progress).await;

        let (mut unconfirmed_keys, mut conflicts) = (Vec::new(), Vec::new());
        for (step, expected) in published {
            let key = hashes[step as usize];
            match driver.progress.get_resolution(step) {
                StepResolution::Settled(outcome) if outcome == expected => {}
                // The record of the published outcome was lost.
                StepResolution::Settled(outcome) => {
                    let evidence = smallvec![
                        Evidence { outcome: expected, node: entry.coordinator },
                        Evidence { outcome, node: self.index }
                    ];
                    conflicts.push((key, StepRecord { evidence, ..StepRecord::default() }));
                }
                StepResolution::Error { .. } | StepResolution::Pending => {
                    unconfirmed_keys.push(key)
                }
            }
        }
        self.write_records(|| conflicts.clone()).await;
        unconfirmed_keys
    }
}

/// The outputs and published steps that are not faulted but demand a faulted step, by the key of
/// its fault. A step that awaited or tail-called one is already faulted through the records.
fn find_descendants(
    Description { graph, hashes }: &Description,
    publications: &[Lookup],
    faults: &Faults,
) -> Descendants {
    let mut is_returned: Vec<bool> = publications.iter().map(|p| *p != Lookup::NotFound).collect();
    for label in graph.labels().iter().filter(|label| label.is_output) {
        is_returned[label.step as usize] = true;
    }
    let mut causes: Vec<Option<&Fault>> = Vec::with_capacity(hashes.len());
    let mut descendants: Descendants = BTreeMap::new();
    for (step, hash) in (0..).zip(hashes.iter()) {
        let own = faults.find(hash);
        let cause = own.or_else(|| graph.iterate_demands(step).find_map(|d| causes[d as usize]));
        if let Some(fault) = cause.filter(|_| own.is_none() && is_returned[step as usize]) {
            descendants.entry(fault.key).or_default().push(*hash);
        }
        causes.push(cause);
    }
    descendants
}
