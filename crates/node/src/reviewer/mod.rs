//! Reviews one job after a fault or a suspicion: executes again what its published steps owe to a
//! suspect, faults the descendants of faulted steps, and confirms the other publications.
//!
//! Static edges exist only in descriptions, so a job is the unit. One node reviews each job, and
//! remembers that until the whole cluster is reviewed. Repeating a review is harmless.

mod abandoned_samples;
mod disclosure;
mod execution;
mod invalidation;
mod open_arbitrations;
mod requests;

use crate::component::{Component, deref_to_services};
use crate::coordinator::Coordinator;
use crate::faults::{Descendants, FaultLog, MAX_KEYS_PER_COMMAND};
use crate::services::{BackgroundReader, Reservation, Services};
use crate::storage::{Description, Storage};
use crate::types::{JobError, list_needed_objects};
use hashfold_control::{
    Command, EndState, Fault, Faults, InvalidationVersion, JobEntry, Lookup, NO_NODE, ReviewCommand,
};
use hashfold_model::{Edge, Graph, Hash, JobId, Map, Outcome, Set, StepIndex, TenantId};
use hashfold_replication::{Effort, LocateError};
use hashfold_scheduler::mark_ancestors;
use parking_lot::Mutex;
use requests::{JobReviews, ReviewScope};
use std::{collections::BTreeMap, sync::Arc};
use tokio::{
    sync::{Semaphore, SetOnce},
    time::Instant,
};

/// Each holds a decoded description in memory.
const MAX_LOADING_JOB_COUNT: usize = 4;

struct Review {
    version: InvalidationVersion,
    /// A published step that relies on a suspect, and that could not be executed again for now.
    unconfirmed_key: Option<Hash>,
    finished_at: Instant,
}

pub(crate) struct Reviews {
    jobs: Mutex<Map<JobId, Arc<JobReviews>>>,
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
        services.tasks.spawn(reviewer.clone().monitor_arbitrations());
        services.tasks.spawn(reviewer.clone().sweep_jobs());
        reviewer.register(|reviewer, _, request| reviewer.serve_review(request));
        reviewer
    }

    /// Returns `NotFound` for a job whose description is gone for good.
    async fn load_reviewed_job(
        &self,
        job: JobId,
        reader: BackgroundReader,
    ) -> Result<(JobEntry, Description, Reservation), JobError> {
        let entry = self.control.get_job(job)?.ok_or(JobError::NotFound)?;
        let memory = self.storage.reserve_job_read(reader, &entry).await;
        let _permit = self.reviews.loading_permits.acquire().await;
        // The job may have ended during the wait.
        let entry = self.control.get_job(job)?.ok_or(JobError::NotFound)?;
        match self.storage.load_job_description(&entry).await {
            Err(JobError::Released(_) | JobError::Lost(_)) => Err(JobError::NotFound),
            result => Ok((entry, result?, memory)),
        }
    }

    async fn review_job(&self, job: JobId, scope: &ReviewScope) -> Result<Review, JobError> {
        self.control.wait_for_read_barrier().await?;
        let reader = match scope {
            ReviewScope::Background => BackgroundReader::IdleReview,
            ReviewScope::Job | ReviewScope::Keys(_) => BackgroundReader::Review,
        };
        let (entry, description, _memory) = self.load_reviewed_job(job, reader).await?;
        let (tenant, hashes) = (entry.spec.tenant, &description.hashes);
        // A later publication is confirmed for this invalidation version when it is made.
        let version @ InvalidationVersion { suspect_count, .. } =
            self.get_faults().get_invalidation_version();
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
        let mut skipped_keys = Set::default();
        if let ReviewScope::Keys(keys) = scope {
            let skipped =
                doubted.extract_if(.., |(step, _)| !keys.contains(&hashes[*step as usize]));
            skipped_keys.extend(skipped.map(|(step, _)| hashes[step as usize]));
        } else if suspect_count > 0
            && entry.end.as_ref().is_some_and(|end| end.state == EndState::Failed)
        {
            // The report shows these failures, so they are reviewed like publications.
            for (step, outcome) in self.list_causing_failures(&description, &publications).await {
                publications[step as usize] = Lookup::Found(outcome);
                doubted.push((step, outcome));
            }
        }
        // The ancestors of a result that is faulted anyway need no execution.
        let mut faulted_keys = Map::default();
        let first_index = confirmations.iter().map(|known| known.suspect_count as usize).min();
        let has_unlisted_dependants =
            (self.get_faults().suspects().iter().skip(first_index.unwrap_or(0)))
                .any(|(node, _)| *node == NO_NODE);
        if has_unlisted_dependants && !doubted.is_empty() {
            let outputs = doubted.iter().map(|(step, _)| *step).collect();
            faulted_keys = self.find_faulted_keys(&entry, &description, outputs).await;
        }
        let mut faults =
            self.fault_results(tenant, &description, &publications, &faulted_keys).await?;
        let known = self.get_faults();
        doubted.retain(|(step, _)| !known.contains(&hashes[*step as usize]));
        let mut unsettled_steps = Vec::new();
        if !doubted.is_empty() {
            unsettled_steps =
                self.evaluate_publications(&entry, &description, doubted, scope).await;
            self.control.wait_for_read_barrier().await?;
            faults = self.fault_results(tenant, &description, &publications, &faulted_keys).await?;
        }
        if entry.end.as_ref().is_some_and(|end| end.state == EndState::Failed) {
            self.disclose_faulted_outputs(tenant, &description, &faulted_keys).await?;
        }

        let confirmed = InvalidationVersion { suspect_count, ..faults.get_invalidation_version() };
        let faults = self.get_faults();
        unsettled_steps.retain(|step| !faults.contains(&hashes[*step as usize]));
        let unsettled_keys: Set<Hash> =
            unsettled_steps.iter().map(|s| hashes[*s as usize]).chain(skipped_keys).collect();
        let is_new = |(key, known): &(Hash, InvalidationVersion)| {
            !known.includes(&confirmed) && !unsettled_keys.contains(key) && !faults.contains(key)
        };
        let keys: Vec<Hash> =
            keys.into_iter().zip(confirmations).filter(is_new).map(|(key, _)| key).collect();
        for keys in keys.chunks(MAX_KEYS_PER_COMMAND) {
            let command =
                ReviewCommand::Confirm { tenant, version: confirmed, keys: keys.to_vec() };
            self.control.propose(Command::Review(command)).await?;
        }
        let step = self.find_step_with_inputs(tenant, &description.graph, unsettled_steps).await;
        let unconfirmed_key = step.map(|step| hashes[step as usize]);
        Ok(Review { version, unconfirmed_key, finished_at: Instant::now() })
    }

    /// Faults the results that descend from a known fault. Returns the faults that it applied.
    async fn fault_results(
        &self,
        tenant: TenantId,
        description: &Description,
        publications: &[Lookup],
        faulted_keys: &Map<StepIndex, Hash>,
    ) -> Result<Arc<Faults>, JobError> {
        let faults = self.get_faults();
        let find = || find_descendants(description, publications, faulted_keys, &faults);
        let descendants = self.run_in_place(publications.len(), find);
        self.fault_log.fault_descendants(tenant, descendants).await?;
        Ok(faults)
    }

    /// The recorded failures, without a publication, on which an unpublished output depends.
    async fn list_causing_failures(
        &self,
        Description { graph, hashes }: &Description,
        publications: &[Lookup],
    ) -> Vec<(StepIndex, Outcome)> {
        let is_unpublished = |step: &StepIndex| publications[*step as usize] == Lookup::NotFound;
        let mut is_needed = vec![false; hashes.len()];
        for label in graph.labels().iterate_outputs() {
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
}

/// The outputs and published steps that are not faulted but demand a faulted step, by the key of
/// its fault. A step that awaited or tail-called one is already faulted through the records.
fn find_descendants(
    Description { graph, hashes }: &Description,
    publications: &[Lookup],
    faulted_keys: &Map<StepIndex, Hash>,
    faults: &Faults,
) -> Descendants {
    let mut is_returned: Vec<bool> = publications.iter().map(|p| *p != Lookup::NotFound).collect();
    for label in graph.labels().iterate_outputs() {
        is_returned[label.step as usize] = true;
    }
    let mut causes: Vec<Option<&Fault>> = Vec::with_capacity(hashes.len());
    let mut descendants: Descendants = BTreeMap::new();
    for (step, hash) in (0..).zip(hashes.iter()) {
        let own = faults.find(hash);
        let cause = own
            .or_else(|| faults.find(faulted_keys.get(&step)?))
            .or_else(|| graph.iterate_demands(step).find_map(|d| causes[d as usize]));
        if let Some(fault) = cause.filter(|_| own.is_none() && is_returned[step as usize]) {
            descendants.entry(fault.key).or_default().push(*hash);
        }
        causes.push(cause);
    }
    descendants
}
