//! The history of what clients were told, and the rules that it must obey.

use crate::workload::{ExpectedStep, Workload};
use hashfold_model::{Handle, Hash, JobId, Map, Set, TenantId};
use hashfold_node::{Answer, AnswerStatus, JobOptions, JobReport, JobState};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::time::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// P1: a returned result stays known and fetchable after any two node failures.
    Durability,
    /// P2: a computation has one result, and a disagreement is reported as a fault.
    Consistency,
    /// P3: results come only from bytes that match their hashes.
    Integrity,
    /// P4: an accepted job finishes while a majority is up.
    Completion,
    /// No node panics, and no failure raises a price.
    Invariant,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub description: String,
}

#[derive(Clone)]
pub struct Job {
    pub id: JobId,
    pub tenant: TenantId,
    pub workload: Arc<Workload>,
    pub options: JobOptions,
    pub is_accepted: bool,
    pub is_cancel_requested: bool,
    pub is_reported: bool,
}

/// How an answer was obtained.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    Run { executes_twice: bool },
    Lookup { started_at: Instant },
    Evaluate,
    Verify,
}

#[derive(Clone, Copy)]
pub struct ReturnedResult {
    pub tenant: TenantId,
    pub computation: Hash,
    pub handle: Handle,
    returned_at: Instant,
}

#[derive(Clone, Default)]
pub struct Checker(Arc<Mutex<History>>);

#[derive(Default)]
struct History {
    violations: Vec<Violation>,
    expected_steps: Map<Hash, ExpectedStep>,
    jobs: BTreeMap<JobId, Job>,
    first_results: Map<Hash, Handle>,
    returned_results: BTreeMap<(Hash, TenantId), ReturnedResult>,
    /// When a lookup first reported each fault.
    reported_faults: Map<Hash, Instant>,
    corrupt_outputs: Set<Hash>,
}

impl Checker {
    pub fn report_violation(&self, promise: Promise, description: String) {
        self.0.lock().report_violation(promise, description);
    }

    pub fn list_violations(&self) -> Vec<Violation> {
        self.0.lock().violations.clone()
    }

    pub fn list_jobs(&self) -> Vec<Job> {
        self.0.lock().jobs.values().cloned().collect()
    }

    pub fn list_returned_results(&self) -> Vec<ReturnedResult> {
        self.0.lock().returned_results.values().copied().collect()
    }

    pub fn count_reported_faults(&self) -> usize {
        self.0.lock().reported_faults.len()
    }

    pub fn record_job(&self, job: Job) {
        let mut history = self.0.lock();
        history
            .expected_steps
            .extend(job.workload.steps.iter().map(|step| (step.computation, *step)));
        history.jobs.insert(job.id, job);
    }

    /// Ignores a job that no client submitted, such as the one that an evaluation starts.
    pub fn update_job(&self, job: JobId, update: impl FnOnce(&mut Job)) {
        self.0.lock().jobs.get_mut(&job).map(update);
    }

    pub fn record_corruption(&self, output: Hash) {
        tracing::info!(%output, "corrupted an output");
        self.0.lock().corrupt_outputs.insert(output);
    }

    pub fn check_bytes(&self, reader: &str, handle: &Handle, actual: Hash) {
        if actual != handle.hash {
            let description = format!("{reader} read object {} with hash {actual}", handle.hash);
            self.report_violation(Promise::Integrity, description);
        }
    }

    pub fn check_answer(&self, tenant: TenantId, query: Query, answer: &Answer) {
        self.0.lock().check_answer(tenant, query, answer);
    }

    pub fn check_report(&self, id: JobId, report: &JobReport) {
        let mut history = self.0.lock();
        let job = history.jobs.get_mut(&id).expect("the job was recorded before its submission");
        job.is_reported = true;
        let Job { tenant, workload, options, is_cancel_requested, .. } = job.clone();
        let (price, max_price) = (report.status.totals.price, workload.max_price);
        if price > max_price && history.corrupt_outputs.is_empty() {
            let description = format!("job {id} costs {price}, and all its steps cost {max_price}");
            history.report_violation(Promise::Invariant, description);
        }
        if report.status.state == JobState::Cancelled && is_cancel_requested {
            return;
        }
        let outputs = workload.graph.labels().iter().filter(|label| label.is_output);
        let expected = outputs.map(|label| workload.steps[label.step as usize].computation);
        if !expected.eq(report.outputs.iter().map(|answer| answer.computation)) {
            let description = format!("job {id} is {:?} without its outputs", report.status.state);
            history.report_violation(Promise::Completion, description);
        }
        for answer in &report.outputs {
            history.check_answer(
                tenant,
                Query::Run { executes_twice: options.execute_twice },
                answer,
            );
        }
    }
}

impl History {
    fn report_violation(&mut self, promise: Promise, description: String) {
        tracing::error!(?promise, "{description}");
        self.violations.push(Violation { promise, description });
    }

    fn check_answer(&mut self, tenant: TenantId, query: Query, answer: &Answer) {
        let computation = answer.computation;
        if let Some((promise, reason)) = self.find_violation(tenant, query, answer) {
            let description =
                format!("{reason}: {query:?} of {computation} is {:?}", answer.status);
            self.report_violation(promise, description);
        }
        let is_lookup = matches!(query, Query::Lookup { .. });
        match answer.status {
            AnswerStatus::Ok(handle) => {
                self.first_results.entry(computation).or_insert(handle);
                let result =
                    ReturnedResult { tenant, computation, handle, returned_at: Instant::now() };
                self.returned_results.entry((computation, tenant)).or_insert(result);
            }
            AnswerStatus::DeterminismFault(_) if is_lookup => {
                self.reported_faults.entry(computation).or_insert_with(Instant::now);
            }
            _ => {}
        }
    }

    fn find_violation(
        &self,
        tenant: TenantId,
        query: Query,
        answer: &Answer,
    ) -> Option<(Promise, &'static str)> {
        let computation = answer.computation;
        let expected = self.expected_steps[&computation];
        let is_hardware_sound = self.corrupt_outputs.is_empty();
        let precedes_lookup = |time: Option<Instant>| matches!((query, time), (Query::Lookup { started_at }, Some(time)) if time < started_at);
        let returned_at = self.returned_results.get(&(computation, tenant)).map(|r| r.returned_at);
        Some(match &answer.status {
            AnswerStatus::Ok(handle) => {
                let is_wrong = Some(*handle) != expected.result;
                let is_corrupt =
                    expected.is_corruptible && self.corrupt_outputs.contains(&handle.hash);
                if self.first_results.get(&computation).is_some_and(|first| first != handle) {
                    (Promise::Consistency, "a different result was returned before")
                } else if is_wrong && is_hardware_sound {
                    (Promise::Integrity, "the evaluator gives another result")
                } else if is_wrong && query == (Query::Run { executes_twice: true }) {
                    (Promise::Consistency, "two executions confirmed a wrong result")
                } else if is_corrupt && query == Query::Verify {
                    (Promise::Consistency, "a verification confirmed a corrupt result")
                } else if precedes_lookup(self.reported_faults.get(&computation).copied()) {
                    (Promise::Consistency, "a fault was reported before")
                } else {
                    return None;
                }
            }
            // A verification that could not execute the step says so with this status.
            AnswerStatus::Failed(_) if expected.result.is_some() && query != Query::Verify => {
                (Promise::Completion, "the evaluator gives a result")
            }
            AnswerStatus::DeterminismFault(_) if is_hardware_sound => {
                (Promise::Consistency, "no execution was corrupt")
            }
            AnswerStatus::NotFound if matches!(query, Query::Run { .. }) => {
                (Promise::Completion, "an output has no answer")
            }
            AnswerStatus::NotFound if query == Query::Verify => {
                (Promise::Durability, "only returned results are verified")
            }
            AnswerStatus::NotFound if precedes_lookup(returned_at) => {
                (Promise::Durability, "a result was returned before")
            }
            _ => return None,
        })
    }
}
