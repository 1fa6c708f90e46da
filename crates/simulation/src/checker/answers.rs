//! The rules for answers: the outputs of jobs, lookups, evaluations and verifications.

use super::{Checker, History, Promise};
use crate::workload::list_outputs;
use hashfold_model::{Handle, Hash, JobId, TenantId};
use hashfold_node::{Answer, AnswerStatus, JobReport, JobState};
use hashfold_oracle::{Expectation, Interval, RequestId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QueryKind {
    Run(JobId),
    Lookup,
    Evaluate,
    Verify,
}

/// The attempt by which an answer was obtained.
#[derive(Clone, Copy, Debug)]
pub struct Query {
    pub kind: QueryKind,
    pub tenant: TenantId,
    pub started_at: u64,
    /// For a verification.
    pub covers_ancestry: bool,
}

#[derive(Clone, Copy)]
pub struct ReturnedResult {
    pub tenant: TenantId,
    pub computation: Hash,
    pub handle: Handle,
    returned_at: u64,
}

type Finding = Option<(Promise, &'static str)>;

impl Checker {
    pub fn list_returned_results(&self) -> Vec<ReturnedResult> {
        self.0.lock().returned_results.values().copied().collect()
    }

    /// The returned results whose jobs nobody has tried to release.
    pub fn list_retained_results(&self) -> Vec<ReturnedResult> {
        let (started_at, history) = (self.advance_time(), self.0.lock());
        let is_retained = |&ReturnedResult { tenant, computation, .. }: &ReturnedResult| {
            history.was_retained(
                Query { kind: QueryKind::Lookup, tenant, started_at, covers_ancestry: false },
                computation,
            )
        };
        history.returned_results.values().copied().filter(is_retained).collect()
    }

    pub fn is_result_correct(&self, result: &ReturnedResult) -> bool {
        let (workload, step) = &self.0.lock().steps[&result.computation];
        workload.get_step(*step).result == Some(result.handle)
    }

    pub fn count_reported_faults(&self) -> usize {
        self.0.lock().reported_faults.len()
    }

    pub fn start_query(&self, tenant: TenantId, kind: QueryKind) -> Query {
        Query { kind, tenant, started_at: self.advance_time(), covers_ancestry: false }
    }

    /// Records that `computation` may be executed, and that its result and inputs may be stored.
    pub fn start_evaluation(&self, query: Query, computation: Hash) -> RequestId {
        let history = &mut *self.0.lock();
        let (workload, step) = history.steps[&computation].clone();
        let records = history.get_tenant(query.tenant);
        let charges = workload.list_charges(&workload.list_ancestry(&[step]));
        for charge in &charges {
            *records.job_counts_by_charge.entry(charge.key).or_default() += 1;
        }
        records.billing.record_request(charges);
        records.retention.start_write(&workload.list_objects(), query.started_at)
    }

    pub fn check_answer(&self, query: Query, answer: &Answer) {
        self.0.lock().check_answer(query, answer);
    }

    pub fn check_report(
        &self,
        id: JobId,
        query: Query,
        report: &JobReport,
        waived: hashfold_oracle::Bill,
    ) {
        let history = &mut *self.0.lock();
        let job = history.jobs.get_mut(&id).expect("the job was recorded before its submission");
        job.is_reported = true;
        let (job, time) = (job.clone(), history.advance_time());
        history.get_tenant(job.tenant).retention.end_request(job.write, time);
        history.check_job_totals(&job, report, waived);
        if report.status.state == JobState::Cancelled && job.is_cancel_requested {
            return;
        }
        let outputs = list_outputs(&job.graph).into_iter();
        let expected = outputs.map(|step| job.workload.get_step(step).computation);
        if !expected.eq(report.outputs.iter().map(|answer| answer.computation)) {
            let description = format!("job {id} is {:?} without its outputs", report.status.state);
            history.report_violation(Promise::Completion, description);
        }
        report.outputs.iter().for_each(|answer| history.check_answer(query, answer));
    }
}

impl History {
    /// The jobs of which one keeps a result that `query` returned.
    fn list_retaining_jobs(&self, query: Query, computation: Hash) -> Vec<JobId> {
        match query.kind {
            QueryKind::Run(job) => vec![job],
            _ => self.tenants[query.tenant.0 as usize]
                .jobs_by_step
                .get(&computation)
                .cloned()
                .unwrap_or_default(),
        }
    }

    fn check_answer(&mut self, query: Query, answer: &Answer) {
        let (computation, tenant, time) = (answer.computation, query.tenant, self.advance_time());
        let findings = match &answer.status {
            AnswerStatus::Ok(handle) => [
                self.check_result(query, computation, *handle),
                self.check_doubt(query, computation, *handle),
                self.check_ownership(query, computation),
            ],
            status => [self.check_missing_result(query, computation, status), None, None],
        };
        for (promise, reason) in findings.into_iter().flatten() {
            let (kind, status) = (query.kind, &answer.status);
            let description =
                format!("{reason}: {kind:?} of {computation} by {tenant:?} is {status:?}");
            self.report_violation(promise, description);
        }
        let (workload, step) = self.steps[&computation].clone();
        let necessary_steps = workload.list_necessary_steps(step);
        let charges = workload.list_charges(&necessary_steps);
        match answer.status {
            AnswerStatus::Ok(handle) => {
                self.first_results.entry(computation).or_insert(handle);
                let result = ReturnedResult { tenant, computation, handle, returned_at: time };
                self.returned_results.entry((computation, tenant)).or_insert(result);
                let jobs = self.list_retaining_jobs(query, computation);
                let roots = [workload.list_inputs(&necessary_steps), vec![handle.hash]].concat();
                if Some(handle) != workload.get_step(step).result {
                    self.wrong_results.insert(handle.hash);
                }
                let records = self.get_tenant(tenant);
                records.billing.record_answer(charges);
                records.retention.confirm_result(&roots, &jobs, time);
                self.retaining_jobs.entry((computation, tenant)).or_default().push((time, jobs));
            }
            AnswerStatus::Failed(_) if !self.may_fail(query, computation) => {
                self.get_tenant(tenant).billing.record_answer(charges);
            }
            AnswerStatus::DeterminismFault(_) => {
                self.reported_faults.entry(computation).or_insert(time);
                if query.kind == QueryKind::Lookup {
                    self.looked_up_faults.entry(computation).or_insert(time);
                }
            }
            _ => {}
        }
    }

    fn check_result(&self, query: Query, computation: Hash, handle: Handle) -> Finding {
        let (workload, step) = &self.steps[&computation];
        let expected = workload.get_step(*step);
        let is_wrong = Some(handle) != expected.result;
        let is_corrupt = expected.is_corruptible && self.corrupt_outputs.contains(&handle.hash);
        // A verification executes the thunks that the step creates, but takes its arguments as given.
        let has_arguments = workload.graph.get_edges(*step).iter().any(|edge| edge.is_thunk());
        let is_detectable = is_corrupt || is_wrong && (query.covers_ancestry || !has_arguments);
        let executes_twice =
            matches!(query.kind, QueryKind::Run(job) if self.jobs[&job].options.execute_twice);
        let follows_fault =
            self.looked_up_faults.get(&computation).is_some_and(|time| *time < query.started_at);
        Some(if self.first_results.get(&computation).is_some_and(|first| *first != handle) {
            (Promise::Consistency, "a different result was returned before")
        } else if is_wrong && self.corrupt_outputs.is_empty() {
            (Promise::Integrity, "the evaluator gives another result")
        } else if is_wrong && executes_twice {
            (Promise::Consistency, "two executions confirmed a wrong result")
        } else if is_detectable && query.kind == QueryKind::Verify {
            (Promise::Consistency, "a verification confirmed a corrupt result")
        } else if follows_fault && query.kind == QueryKind::Lookup {
            (Promise::Consistency, "a fault was reported before")
        } else {
            return None;
        })
    }

    fn check_doubt(&self, query: Query, computation: Hash, handle: Handle) -> Finding {
        let (workload, step) = &self.steps[&computation];
        let is_faulted = |step| {
            let time = self.reported_faults.get(&workload.get_step(step).computation);
            time.is_some_and(|time| *time < query.started_at)
        };
        if !self.reported_faults.is_empty()
            && workload.list_necessary_steps(*step).into_iter().any(is_faulted)
        {
            return Some((
                Promise::Doubt,
                "a fault of the step or an ancestor was reported before",
            ));
        }
        let asked_at = match query.kind {
            QueryKind::Run(job) => self.jobs[&job].submitted_at,
            _ => query.started_at,
        };
        let is_wrong = Some(handle) != workload.get_step(*step).result;
        (is_wrong && self.suspected_at.is_some_and(|time| time < asked_at))
            .then_some((Promise::Doubt, "the result is wrong, and its node was suspect before"))
    }

    fn check_ownership(&self, query: Query, computation: Hash) -> Finding {
        let ((workload, step), records) =
            (&self.steps[&computation], &self.tenants[query.tenant.0 as usize]);
        let inputs = workload.list_inputs(&workload.list_necessary_steps(*step));
        if !records.jobs_by_step.contains_key(&computation) {
            Some((Promise::Isolation, "the tenant never submitted the step"))
        } else if !inputs.iter().all(|input| records.sent_objects.contains(input)) {
            Some((Promise::Isolation, "the tenant never uploaded an input"))
        } else {
            None
        }
    }

    /// Whether a limit, a budget or a deleted input may keep the step from its outcome.
    fn may_fail(&self, query: Query, computation: Hash) -> bool {
        let records = &self.tenants[query.tenant.0 as usize];
        let may_lack_input = |job: &super::Job| {
            let interval = Interval { start: job.submitted_at, end: self.time };
            let mut inputs = job.workload.inputs.iter().map(|input| input.get_handle().hash);
            inputs.any(|input| {
                records.retention.get_expectation(input, interval) != Expectation::Readable
            })
        };
        match query.kind {
            QueryKind::Run(job) => {
                let job = &self.jobs[&job];
                job.is_limited || !job.is_accepted && may_lack_input(job)
            }
            QueryKind::Lookup => false,
            QueryKind::Evaluate if self.was_retained(query, computation) => false,
            QueryKind::Evaluate => {
                let jobs = self.list_retaining_jobs(query, computation);
                jobs.iter()
                    .map(|job| &self.jobs[job])
                    .any(|job| job.is_limited || may_lack_input(job))
            }
            // A verification that could not execute the step says so with this status.
            QueryKind::Verify => true,
        }
    }

    /// Whether the result was returned before `query`, and is still retained.
    fn was_retained(&self, query: Query, computation: Hash) -> bool {
        let retention = &self.tenants[query.tenant.0 as usize].retention;
        let mut answers =
            self.retaining_jobs.get(&(computation, query.tenant)).into_iter().flatten();
        answers.any(|(time, jobs)| {
            *time < query.started_at
                && !jobs.iter().any(|job| retention.may_be_released(*job, self.time))
        })
    }

    fn check_missing_result(
        &self,
        query: Query,
        computation: Hash,
        status: &AnswerStatus,
    ) -> Finding {
        let (workload, step) = &self.steps[&computation];
        let has_result = workload.get_step(*step).result.is_some();
        let has_corrupt_ancestor = || {
            let charges = workload.list_charges(&workload.list_ancestry(&[*step]));
            charges.iter().any(|charge| self.corrupt_keys.contains(&charge.key))
        };
        let returned = self.returned_results.get(&(computation, query.tenant));
        let was_returned = returned.is_some_and(|result| result.returned_at < query.started_at);
        let is_rerun = matches!(query.kind, QueryKind::Evaluate | QueryKind::Verify)
            && self.was_retained(query, computation);
        Some(match status {
            AnswerStatus::Failed(reason) if is_rerun && reason.contains("fuel") => {
                (Promise::Reproducibility, "a returned step exceeds a limit")
            }
            AnswerStatus::Failed(_) if has_result && !self.may_fail(query, computation) => {
                (Promise::Completion, "the evaluator gives a result")
            }
            AnswerStatus::DeterminismFault(_) if !has_corrupt_ancestor() => {
                (Promise::Consistency, "no execution of the step or an ancestor was corrupt")
            }
            AnswerStatus::Unconfirmed if self.corrupt_outputs.is_empty() => {
                (Promise::Doubt, "no execution was corrupt")
            }
            AnswerStatus::NotFound if matches!(query.kind, QueryKind::Run(_)) => {
                (Promise::Completion, "an output has no answer")
            }
            AnswerStatus::NotFound if is_rerun => {
                (Promise::Reproducibility, "a result was returned before")
            }
            AnswerStatus::NotFound if was_returned && query.kind == QueryKind::Lookup => {
                (Promise::Durability, "a result was returned before")
            }
            _ => return None,
        })
    }
}
