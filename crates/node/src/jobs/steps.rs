//! Evaluates and verifies any step of an earlier job by its computation hash.

use super::origins::Candidate;
use super::{Jobs, StepScope};
use crate::coordinator::{RunDriver, RunGoal};
use crate::services::{
    BackgroundReader, MEMORY_WAIT_TIMEOUT, QUEUED_APPLICATION_BYTES, Reservation, STEP_STATE_BYTES,
};
use crate::storage::Description;
use crate::types::{
    Answer, AnswerStatus, FAULT_MESSAGE, FailureKind, JobError, JobOptions, RETRY_AFTER,
    StoredReport, describe_step_error,
};
use hashfold_control::{ControlError, Lookup};
use hashfold_model::{Edge, Graph, GraphBuilder, Hash, JobId, Kind, Label, Map, StepIndex};
use hashfold_scheduler::{CheckPurpose, Progress, RunContext, StepResolution, mark_ancestors};
use std::{collections::BTreeSet, sync::Arc};
use tokio::time::timeout;

/// The run of a verification is no job, so it reserves its memory itself.
const CHECKED_STEP_BYTES: u64 = STEP_STATE_BYTES + QUEUED_APPLICATION_BYTES;
const MAX_UNCOUNTED_STEP_COUNT: usize = 500;

impl Jobs {
    /// Returns the step's outcome through a job, which recomputes it if its bytes are gone.
    pub async fn evaluate_step(
        &self,
        scope: impl Into<StepScope>,
        computation: Hash,
    ) -> Result<Answer, JobError> {
        match self.run_ancestry(scope.into(), computation, 0).await {
            Ok((answer, ..)) => Ok(answer),
            Err(JobError::NotFound) => Ok(create_unknown_answer(computation)),
            Err(error) => Err(error),
        }
    }

    /// Reserves `step_bytes` of the memory for verifications for each step of the ancestry, before the job starts.
    async fn run_ancestry(
        &self,
        scope: StepScope,
        computation: Hash,
        step_bytes: u64,
    ) -> Result<(Answer, Arc<Graph>, JobId, Reservation), JobError> {
        let Candidate { job: parent, graph, step, .. } =
            self.locate_step(scope, computation).await?;
        let ancestry =
            Arc::new(self.run_in_place(graph.step_count(), || extract_ancestry(&graph, step)));
        let size_bytes = step_bytes * ancestry.step_count() as u64;
        let reserving = self.reserve_background_memory(
            BackgroundReader::Verification,
            scope.tenant,
            size_bytes,
        );
        let memory = (timeout(MEMORY_WAIT_TIMEOUT, reserving).await)
            .map_err(|_| JobError::Overloaded { retry_after: RETRY_AFTER })?;
        // The description's reservation may be the reads' one overdraft, which must not last as long as
        // a step. Only an evaluation of a large ancestry keeps it, since nothing else counts that.
        drop(graph);
        if step_bytes > 0 || ancestry.step_count() <= MAX_UNCOUNTED_STEP_COUNT {
            self.release_read_memory(scope.tenant);
        }
        let (mut answers, job) =
            self.evaluate_within_limit(scope, parent, &ancestry, &[computation]).await?;
        Ok((Answer { name: None, ..answers.swap_remove(0) }, ancestry, job, memory))
    }

    /// Evaluates `graph`, whose outputs are `computations`, without exceeding the tenant's monthly limit.
    /// Steps that the tenant has paid for need no credits, so they are evaluated at the limit too.
    async fn evaluate_within_limit(
        &self,
        scope @ StepScope { tenant, .. }: StepScope,
        parent: JobId,
        graph: &Graph,
        computations: &[Hash],
    ) -> Result<(Vec<Answer>, JobId), JobError> {
        let get_balance = || self.control.get_monthly_balance(tenant, self.read_clock_ms());
        // What a published step demands is free.
        let needs_budget = get_balance().limit.is_some()
            && !scope.is_shared()
            && self
                .control
                .lookup_publications(tenant, computations)
                .await?
                .contains(&Lookup::NotFound);
        let evaluate = async |budget| {
            self.run_evaluation_job(scope, parent, graph, budget, &self.create_job_seed()).await
        };
        let (mut report, mut job) = evaluate(needs_budget.then_some(0)).await?;
        if report.failure_kinds.values().any(|kind| *kind == FailureKind::BudgetExhausted) {
            let budget = get_balance().grant_budget(None).map_err(ControlError::Rejected)?;
            (report, job) = evaluate(budget).await?;
        }
        Ok((report.outputs, job))
    }

    /// `graph` has at least one output, and so has the report. Calls with equal `seed` are one job.
    /// `budget` is what the tenant's monthly limit leaves for it.
    pub(super) async fn run_evaluation_job(
        &self,
        scope @ StepScope { tenant, .. }: StepScope,
        parent: JobId,
        graph: &Graph,
        budget: Option<u64>,
        seed: &[u8],
    ) -> Result<(StoredReport, JobId), JobError> {
        let job = JobId(*Kind::Blob.hash_bytes(seed).0.first_chunk().expect("32 bytes"));
        let options = JobOptions {
            is_evaluation: true,
            parent: Some(parent),
            budget,
            has_monthly_budget: budget.is_some(),
            is_free: scope.is_shared(),
            ..JobOptions::default()
        };
        self.submit_job(tenant, job, graph.encode().into(), options).await?;
        let entry = self.storage.wait_for_job(tenant, job, |entry| entry.end.is_some()).await?;
        match self.storage.load_stored_report(&entry).await? {
            report if report.outputs.is_empty() => {
                Err(JobError::Unavailable(format!("job {job} was cancelled")))
            }
            report => Ok((report, job)),
        }
    }

    /// Returns an answer for each of `steps`, in any order, and keeps their results while a job has them.
    /// `graph` is the ancestry of the first of `steps`, and `hashes` are its computation hashes.
    pub async fn publish_steps(
        &self,
        scope: impl Into<StepScope>,
        graph: Graph,
        steps: &[StepIndex],
        hashes: &[Hash],
    ) -> Result<Vec<Answer>, JobError> {
        let scope @ StepScope { tenant, .. } = scope.into();
        let keys: Vec<Hash> = steps.iter().map(|step| hashes[*step as usize]).collect();
        let answers = self.lookup_results(tenant, &keys).await?;
        // A stored result needs an evaluation too, or the release of the job that returned it would
        // remove it although another job has the step.
        let is_missing = |answer: &Answer| {
            matches!(answer.status, AnswerStatus::NotFound | AnswerStatus::Unconfirmed)
        };
        if !answers.iter().any(is_missing) && answers.iter().any(|a| a.get_result().is_none()) {
            return Ok(answers);
        }
        let parent = self.locate_step(scope, keys[0]).await?.job;
        Ok(self.evaluate_within_limit(scope, parent, &graph.with_outputs(steps), &keys).await?.0)
    }

    /// Executes the step, or every step that it depends on too, again on other nodes.
    pub async fn verify_step(
        &self,
        scope: impl Into<StepScope>,
        computation: Hash,
        covers_ancestry: bool,
    ) -> Result<Answer, JobError> {
        let scope @ StepScope { tenant, .. } = scope.into();
        let (answer, graph, job, _memory) =
            match self.run_ancestry(scope, computation, CHECKED_STEP_BYTES).await {
                Err(JobError::NotFound) => return Ok(create_unknown_answer(computation)),
                result => result?,
            };
        let publication = self.control.lookup_publications(tenant, &[computation]).await?;
        let outcome = match (&publication[0], &answer.status) {
            (Lookup::Found(outcome), _) => *outcome,
            // The fault followed the evaluation, whose answer nothing has confirmed.
            (Lookup::Faulted, AnswerStatus::Ok(_) | AnswerStatus::Failed(_)) => {
                let status = AnswerStatus::DeterminismFault(FAULT_MESSAGE.into());
                return Ok(Answer { status, ..answer });
            }
            _ => return Ok(answer),
        };

        let Description { graph, hashes } = self.storage.hash_description(graph).await;
        let step = graph.step_count() as StepIndex - 1;
        // The thunks that the step creates are checked with it.
        let options = JobOptions { execute_twice: true, ..JobOptions::default() };
        let context =
            RunContext { is_check: true, ..self.coordinator.create_context(tenant, job, &options) };
        let mut progress = self.coordinator.create_progress(graph, hashes, vec![step], context);
        progress.apply_publication(step, outcome);
        self.coordinator.load_records(&mut progress, |_| true).await;
        let mut driver = RunDriver::new(&self.coordinator, progress, RunGoal::Evaluate);
        if covers_ancestry {
            driver.progress.request_all_checks();
        } else {
            driver.progress.request_check(step, CheckPurpose::Requested, &[]);
        }
        while driver.drive(|_| false).await
            && covers_ancestry
            && driver.progress.request_all_checks()
        {}
        driver.apply_faults();
        self.coordinator.announce_faults(&mut driver.progress).await;
        let status = find_verification_error(&driver.progress, step).unwrap_or(answer.status);
        Ok(Answer { status, ..answer })
    }
}

fn create_unknown_answer(computation: Hash) -> Answer {
    Answer { name: None, computation, status: AnswerStatus::NotFound }
}

/// A check that could not be executed is an error, never a confirmation.
fn find_verification_error(progress: &Progress, step: StepIndex) -> Option<AnswerStatus> {
    if let Some(faulted) = progress.list_faulted_steps().first() {
        let hash = progress.hashes()[*faulted as usize];
        return Some(AnswerStatus::DeterminismFault(format!("step {hash}: {FAULT_MESSAGE}")));
    }
    let error = progress.find_abort().or(match progress.get_resolution(step) {
        StepResolution::Error { error, .. } => Some(error),
        _ => None,
    });
    let reason = error.map(describe_step_error).or_else(|| {
        progress.find_check_outcome(step).is_none().then(|| "an input has no value".into())
    })?;
    Some(AnswerStatus::Failed(format!("the step could not be executed again: {reason}")))
}

/// The graph of `output` and every step that it names. `output` is its last step.
pub fn extract_ancestry(graph: &Graph, output: StepIndex) -> Graph {
    extract_ancestries(graph, [output].into())
}

/// The graph of `outputs` and every step that they name.
pub(super) fn extract_ancestries(graph: &Graph, outputs: BTreeSet<StepIndex>) -> Graph {
    let mut marks = vec![false; graph.step_count()];
    outputs.iter().for_each(|output| marks[*output as usize] = true);
    mark_ancestors(graph, &mut marks);
    let literals = graph.literals().iter().map(|bytes| (Kind::Blob.hash_bytes(bytes), bytes));
    let literals: Map<Hash, _> = literals.collect();
    let mut builder = GraphBuilder::default();
    let mut new_indexes = vec![0; graph.step_count()];
    for step in (0..graph.step_count() as StepIndex).filter(|step| marks[*step as usize]) {
        let convert_edge = |edge: &Edge| {
            let target = edge.get_target() as usize;
            edge.with_target(match graph.objects().get(target) {
                Some(hash) if !edge.is_thunk() => match literals.get(hash) {
                    Some(bytes) => builder.add_literal((*bytes).clone()),
                    None => builder.add_object(*hash),
                },
                _ => new_indexes[target],
            })
        };
        let edges: Vec<Edge> = graph.get_edges(step).iter().map(convert_edge).collect();
        let added = builder.add_step(graph.get_operation(step), &edges, graph.get_limits(step));
        new_indexes[step as usize] = added.expect("a decoded graph is valid");
    }
    let mut output_names = Map::default();
    for label in graph.labels().iter().filter(|label| marks[label.step as usize]) {
        if outputs.contains(&label.step) {
            output_names.entry(label.step).or_insert_with(|| label.name.to_owned());
        } else {
            let step = new_indexes[label.step as usize];
            builder.add_label(Label { name: label.name.to_owned(), step, is_output: false });
        }
    }
    for output in outputs {
        let name = output_names.remove(&output).unwrap_or_default();
        builder.add_label(Label { name, step: new_indexes[output as usize], is_output: true });
    }
    builder.finish().0
}
