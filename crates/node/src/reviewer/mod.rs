//! Reviews one job after a fault or a suspicion: executes again what its published steps owe to a
//! suspect, faults the descendants of faulted steps, and confirms the other publications.
//!
//! Static edges exist only in descriptions, so a job is the unit. One node reviews each job, and
//! remembers that until the whole cluster is reviewed. Repeating a review is harmless.

mod abandoned_samples;
mod doubts;

use crate::component::{Component, deref_to_services};
use crate::coordinator::{Coordinator, RunDriver, RunGoal};
use crate::faults::{Descendants, FaultLog, MAX_KEYS_PER_COMMAND};
use crate::rpc::ReviewJob;
use crate::services::Services;
use crate::storage::{Description, Storage};
use crate::types::{JobError, JobOptions, list_needed_objects};
use hashfold_control::{Command, Doubts, EndState, Fault, Faults, JobEntry, Lookup, ReviewCommand};
use hashfold_model::{
    Edge, Evidence, Graph, Hash, JobId, Map, Member, Outcome, Set, StepIndex, StepRecord, TenantId,
};
use hashfold_replication::{Effort, LocateError};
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
/// Each holds a decoded description in memory.
const MAX_LOADING_JOB_COUNT: usize = 4;

struct Review {
    doubts: Doubts,
    /// A published step that relies on a suspect, and that could not be executed again for now.
    unconfirmed_key: Option<Hash>,
    finished_at: Instant,
}

impl Review {
    fn create_reply(&self) -> Result<(), JobError> {
        let create_error = |key| Err(JobError::Unavailable(format!("{key} is not confirmed")));
        self.unconfirmed_key.map_or(Ok(()), create_error)
    }
}

/// The latest review of each job. Its lock is held during the next one.
pub(crate) struct Reviews {
    jobs: Mutex<Map<JobId, Arc<tokio::sync::Mutex<Option<Review>>>>>,
    loading_permits: Semaphore,
    /// Set once the faults list every member that was marked suspect when this node started.
    has_all_suspects: SetOnce<()>,
}

impl Reviews {
    pub fn new() -> Self {
        Self {
            jobs: Mutex::default(),
            loading_permits: Semaphore::new(MAX_LOADING_JOB_COUNT),
            has_all_suspects: SetOnce::new(),
        }
    }

    fn remove_idle_jobs(&self) {
        self.jobs.lock().retain(|_, slot| Arc::strong_count(slot) > 1);
    }
}

/// Passes faults and suspicions on to published results.
pub(crate) type Reviewer = Component<ReviewerParts>;

pub(crate) struct ReviewerParts {
    services: Services,
    storage: Storage,
    fault_log: FaultLog,
    coordinator: Coordinator,
    reviews: Reviews,
}

deref_to_services!(ReviewerParts);

impl Reviewer {
    pub(crate) fn start(
        services: &Services,
        storage: &Storage,
        fault_log: &FaultLog,
        coordinator: &Coordinator,
    ) -> Self {
        let reviewer = Self::from(ReviewerParts {
            services: services.clone(),
            storage: storage.clone(),
            fault_log: fault_log.clone(),
            coordinator: coordinator.clone(),
            reviews: Reviews::new(),
        });
        services.tasks.spawn(reviewer.clone().resume_abandoned_samples());
        services.tasks.spawn(reviewer.clone().sweep_jobs());
        reviewer.register(|reviewer, _, request| reviewer.serve_review(request));
        reviewer
    }

    /// Returns once the job is reviewed for at least `doubts`.
    async fn request_review(&self, job: JobId, doubts: Doubts) -> Result<(), JobError> {
        let view = self.get_view();
        let is_reviewer = |member: &Member| {
            member.can_hold_replicas()
                && !member.is_suspect
                && self.is_reachable(&view, member.index)
        };
        let position = u64::from_le_bytes(*job.0.first_chunk().expect("16 bytes"));
        let reviewer = view.select_nodes(position, 1, is_reviewer).pop().unwrap_or(self.index);
        let call = self.transport.call(reviewer, ReviewJob { job, doubts }, CALL_TIMEOUT);
        match self.control.run_while_up(reviewer, call).await {
            Some(Ok(reply)) => reply,
            Some(Err(error)) => Err(JobError::Unavailable(format!("node {reviewer}: {error}"))),
            None => Err(JobError::Unavailable(format!("node {reviewer} is marked down"))),
        }
    }

    /// The review continues if the caller stops waiting.
    pub(crate) async fn serve_review(self, request: ReviewJob) -> Result<(), JobError> {
        let (reviewer, ReviewJob { job, doubts }) = (self.clone(), request);
        let reviewing = self.tasks.spawn_with_result(async move {
            let slot = reviewer.reviews.jobs.lock().entry(job).or_default().clone();
            let mut latest = slot.lock().await;
            let usable = latest.as_ref().filter(|review| {
                review.unconfirmed_key.is_none()
                    || review.finished_at.elapsed() < REPETITION_INTERVAL
            });
            if let Some(review) = usable.filter(|review| review.doubts.includes(&doubts)) {
                return review.create_reply();
            }
            let review = reviewer.review_job(job).await?;
            latest.insert(review).create_reply()
        });
        reviewing.await.unwrap_or_else(|| Err(JobError::Unavailable("the node is stopping".into())))
    }

    /// Returns `NotFound` for a job whose description is gone for good.
    async fn load_reviewed_job(&self, job: JobId) -> Result<(JobEntry, Description), JobError> {
        let _permit = self.reviews.loading_permits.acquire().await;
        let entry = self.control.get_job(job)?.ok_or(JobError::NotFound)?;
        match self.storage.load_job_description(&entry).await {
            Err(JobError::Released(_) | JobError::Lost(_)) => Err(JobError::NotFound),
            result => Ok((entry, result?)),
        }
    }

    async fn review_job(&self, job: JobId) -> Result<Review, JobError> {
        self.control.wait_for_read_barrier().await?;
        let (entry, description) = self.load_reviewed_job(job).await?;
        let (tenant, hashes) = (entry.spec.tenant, &description.hashes);
        // A later publication is confirmed for these doubts when it is made.
        let doubts @ Doubts { suspect_count, .. } = self.get_faults().get_doubts();
        let read = || self.control.read_local_publications(tenant, hashes);
        let mut publications = self.run_in_place(hashes.len(), read)?;
        let find_outcome = |(step, lookup): (StepIndex, &Lookup)| match lookup {
            Lookup::Found(outcome) => Some((step, *outcome)),
            Lookup::Faulted | Lookup::NotFound => None,
        };
        let published: Vec<(StepIndex, Outcome)> =
            (0..).zip(&publications).filter_map(find_outcome).collect();
        let keys: Vec<Hash> = published.iter().map(|(step, _)| hashes[*step as usize]).collect();
        let read = || self.control.read_confirmations(tenant, &keys);
        let confirmations = self.run_in_place(keys.len(), read)?;

        let mut doubted: Vec<(StepIndex, Outcome)> = (published.into_iter().zip(&confirmations))
            .filter_map(|(item, known)| (known.suspect_count < suspect_count).then_some(item))
            .collect();
        if suspect_count > 0 && entry.end.as_ref().is_some_and(|end| end.state == EndState::Failed)
        {
            // The report shows these failures, so they are reviewed like publications.
            for (step, outcome) in self.list_causing_failures(&description, &publications).await {
                publications[step as usize] = Lookup::Found(outcome);
                doubted.push((step, outcome));
            }
        }
        let mut unsettled_steps = Vec::new();
        if !doubted.is_empty() {
            unsettled_steps = self.evaluate_publications(&entry, &description, doubted).await;
            self.control.wait_for_read_barrier().await?;
        }
        let faults = self.get_faults();
        let find = || find_descendants(&description, &publications, &faults);
        self.fault_log.fault_descendants(tenant, self.run_in_place(hashes.len(), find)).await?;

        let confirmed = Doubts { suspect_count, ..faults.get_doubts() };
        let faults = self.get_faults();
        unsettled_steps.retain(|step| !faults.contains(&hashes[*step as usize]));
        let unsettled_keys: Set<Hash> =
            unsettled_steps.iter().map(|s| hashes[*s as usize]).collect();
        let is_new = |(key, known): &(Hash, Doubts)| {
            !known.includes(&confirmed) && !unsettled_keys.contains(key) && !faults.contains(key)
        };
        let keys: Vec<Hash> =
            keys.into_iter().zip(confirmations).filter(is_new).map(|(key, _)| key).collect();
        for keys in keys.chunks(MAX_KEYS_PER_COMMAND) {
            let command = ReviewCommand::Confirm { tenant, doubts: confirmed, keys: keys.to_vec() };
            self.control.propose(Command::Review(command)).await?;
        }
        let step = self.find_step_with_inputs(tenant, &description.graph, unsettled_steps).await;
        let unconfirmed_key = step.map(|step| hashes[step as usize]);
        Ok(Review { doubts, unconfirmed_key, finished_at: Instant::now() })
    }

    /// The recorded failures, without a publication, on which an unpublished output depends.
    async fn list_causing_failures(
        &self,
        Description { graph, hashes }: &Description,
        publications: &[Lookup],
    ) -> Vec<(StepIndex, Outcome)> {
        let is_unpublished = |step: &StepIndex| publications[*step as usize] == Lookup::NotFound;
        let mut is_needed = vec![false; hashes.len()];
        for label in graph.labels().iter().filter(|label| label.is_output) {
            is_needed[label.step as usize] = is_unpublished(&label.step);
        }
        mark_ancestors(graph, &mut is_needed);
        let steps = (0..hashes.len() as StepIndex).filter(|step| is_needed[*step as usize]);
        let mut failures = Vec::new();
        for steps in Vec::from_iter(steps.filter(is_unpublished)).chunks(MAX_KEYS_PER_COMMAND) {
            let keys: Vec<Hash> = steps.iter().map(|step| hashes[*step as usize]).collect();
            let records = self.replication.read_step_records(&keys, Effort::Thorough).await;
            failures.extend(steps.iter().zip(records).filter_map(|(step, record)| {
                let outcome = record?.find_hit(&[])?.outcome;
                outcome.get_value().is_none().then_some((*step, outcome))
            }));
        }
        failures
    }

    /// One of `steps` that depends on no deleted or lost object, so that a later review may settle it.
    async fn find_step_with_inputs(
        &self,
        tenant: TenantId,
        graph: &Graph,
        steps: Vec<StepIndex>,
    ) -> Option<StepIndex> {
        steps.first()?;
        let mut is_needed = vec![false; graph.step_count()];
        steps.iter().for_each(|step| is_needed[*step as usize] = true);
        mark_ancestors(graph, &mut is_needed);
        let (indexes, hashes): (Vec<u32>, Vec<Hash>) =
            list_needed_objects(graph, &is_needed).into_iter().unzip();
        let locations = self.storage.locate_or_restore_objects(tenant, &hashes).await;
        let lost_hashes = self.storage.find_lost_objects(&hashes).await;
        let mut is_gone = vec![false; graph.objects().len()];
        for ((index, hash), location) in indexes.into_iter().zip(hashes).zip(locations) {
            is_gone[index as usize] =
                location == Err(LocateError::NotFound) || lost_hashes.contains(&hash);
        }
        let mut lacks_input: Vec<bool> = Vec::with_capacity(graph.step_count());
        for step in 0..graph.step_count() as StepIndex {
            let is_missing = |edge: &Edge| match edge.is_thunk() {
                true => lacks_input[edge.get_target() as usize],
                false => is_gone[edge.get_target() as usize],
            };
            lacks_input.push(graph.get_edges(step).iter().any(is_missing));
        }
        steps.into_iter().find(|step| !lacks_input[*step as usize])
    }

    /// Evaluates the `published` steps without their publications, so that whatever only a suspect
    /// produced is executed again and compared. Returns those that did not give their outcome.
    async fn evaluate_publications(
        &self,
        entry: &JobEntry,
        Description { graph, hashes }: &Description,
        published: Vec<(StepIndex, Outcome)>,
    ) -> Vec<StepIndex> {
        let outputs: Vec<StepIndex> = published.iter().map(|(step, _)| *step).collect();
        let mut is_needed = vec![false; graph.step_count()];
        outputs.iter().for_each(|step| is_needed[*step as usize] = true);
        mark_ancestors(graph, &mut is_needed);
        let context =
            self.coordinator.create_context(entry.spec.tenant, entry.id, &JobOptions::default());
        let context = RunContext { is_check: true, ..context };
        let mut progress =
            self.coordinator.create_progress(graph.clone(), hashes.clone(), outputs, context);
        published.iter().for_each(|(step, _)| progress.lift_limits(*step));
        self.coordinator.load_records(&mut progress, |step| is_needed[step as usize]).await;
        let mut driver = RunDriver::new(&self.coordinator, progress, RunGoal::Evaluate);
        let (mut settled_count, mut changed_at) = (0, Instant::now());
        let is_stalled = |progress: &mut Progress| {
            let previous_count =
                std::mem::replace(&mut settled_count, progress.count_finished_steps());
            if previous_count != settled_count || !progress.is_waiting_for_objects() {
                changed_at = Instant::now();
            }
            changed_at.elapsed() >= STALL_TIMEOUT
        };
        driver.drive(is_stalled).await;
        driver.flush_records().await;
        driver.apply_faults();
        self.coordinator.announce_faults(&mut driver.progress).await;

        let (mut unsettled_steps, mut conflicts) = (Vec::new(), Vec::new());
        for (step, expected) in published {
            let key = hashes[step as usize];
            match driver.progress.get_resolution(step) {
                StepResolution::Settled(outcome) if outcome == expected => continue,
                // The record of the published outcome was lost.
                StepResolution::Settled(outcome) => {
                    let evidence = smallvec![
                        Evidence { outcome: expected, node: entry.coordinator },
                        Evidence { outcome, node: self.index }
                    ];
                    conflicts.push((key, StepRecord { evidence, ..StepRecord::default() }));
                }
                StepResolution::Error { .. } | StepResolution::Pending => {}
            }
            unsettled_steps.push(step);
        }
        self.write_records(|| conflicts.clone()).await;
        unsettled_steps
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
