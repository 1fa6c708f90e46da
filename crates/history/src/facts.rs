//! What a history obliges the cluster to remember, and since when.

use crate::history::{
    AnswerStatus, Audit, AuditScope, History, JobState, Milestone, Reply, Request,
};
use crate::retention::create_retention_oracle;
use hashfold_model::{Hash, JobId};
use hashfold_oracle::{Expectation, Interval, RetentionOracle};
use std::collections::{BTreeMap, BTreeSet};

/// The report of a job with up to this many outputs fits into the control log.
const MAX_INLINE_OUTPUT_COUNT: usize = 20;
const MAX_RERUN_COUNT: usize = 20;

/// The time of the first reply about each key.
pub struct FirstTimes<K>(BTreeMap<K, u64>);

impl<K: Ord + Copy> FirstTimes<K> {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    pub fn insert(&mut self, key: K, time_us: u64) {
        self.0.entry(key).and_modify(|first| *first = time_us.min(*first)).or_insert(time_us);
    }

    pub fn is_before(&self, key: &K, time_us: u64) -> bool {
        self.0.get(key).is_some_and(|first| *first < time_us)
    }

    fn list_before(&self, time_us: u64) -> BTreeSet<K> {
        self.0.keys().copied().filter(|key| self.is_before(key, time_us)).collect()
    }
}

pub struct Facts {
    pub retention: RetentionOracle,
    /// For each computation, when a job's report had its result, and that job.
    reporting_jobs: BTreeMap<Hash, Vec<(u64, JobId)>>,
    /// Computations whose result or deterministic failure was returned.
    pub results: FirstTimes<Hash>,
    /// Computations that returned a result other than the expected one.
    pub wrong_results: FirstTimes<Hash>,
    /// Jobs that were seen accepted or finished.
    pub jobs: FirstTimes<JobId>,
    /// Jobs that `submit` returned or that were seen running, so that their inputs are packed.
    pub accepted_jobs: FirstTimes<JobId>,
    /// The roots of the confirmed protections.
    protected_objects: FirstTimes<Hash>,
    /// The start of the first attempt to cancel each job.
    pub cancellations: FirstTimes<JobId>,
}

/// What an audit must read.
#[derive(Default)]
pub struct Obligations {
    pub jobs: BTreeSet<JobId>,
    pub lookups: BTreeSet<Hash>,
    pub evaluations: BTreeSet<Hash>,
    /// Wrong results, which `verify` must report.
    pub verifications: BTreeSet<Hash>,
    /// Retained results, which `verify` must execute again.
    pub reruns: BTreeSet<Hash>,
    pub objects: BTreeSet<Hash>,
    pub deleted_objects: BTreeSet<Hash>,
}

impl Facts {
    pub fn collect(history: &History) -> Self {
        let mut facts = Self {
            retention: create_retention_oracle(history),
            reporting_jobs: BTreeMap::new(),
            results: FirstTimes::new(),
            wrong_results: FirstTimes::new(),
            jobs: FirstTimes::new(),
            accepted_jobs: FirstTimes::new(),
            protected_objects: FirstTimes::new(),
            cancellations: FirstTimes::new(),
        };
        for event in &history.events {
            if let Request::Cancel(job) = event.request {
                facts.cancellations.insert(job, event.start_us);
            }
            if let (Request::Protect(hashes), Reply::Stored) = (&event.request, &event.reply) {
                hashes.iter().for_each(|hash| facts.protected_objects.insert(*hash, event.end_us));
            }
            if let (Reply::Job(summary), Some(job)) = (&event.reply, event.get_job())
                && summary.state != JobState::Pending
            {
                facts.jobs.insert(job, event.end_us);
                let is_submit = event.request == Request::Submit(job, Milestone::Accepted);
                if is_submit && summary.is_accepted || summary.state == JobState::Running {
                    facts.accepted_jobs.insert(job, event.end_us);
                }
            }
        }
        for (event, answer) in history.iterate_answers() {
            let expected = history.steps.get(&answer.computation).and_then(|step| step.result);
            match answer.status {
                AnswerStatus::Ok => {
                    facts.results.insert(answer.computation, event.end_us);
                    let reports = facts.reporting_jobs.entry(answer.computation).or_default();
                    reports.extend(event.get_job().map(|job| (event.end_us, job)));
                    if answer.result != expected {
                        facts.wrong_results.insert(answer.computation, event.end_us);
                    }
                }
                // Any other failure is of a budget or a missing input, and is not memoized.
                AnswerStatus::Failed if expected.is_none() => {
                    facts.results.insert(answer.computation, event.end_us);
                }
                _ => {}
            }
        }
        facts
    }

    /// Whether a job that nobody tries to release until the end of `interval` returned `computation`
    /// before its start.
    pub fn is_retained(&self, computation: &Hash, interval: Interval) -> bool {
        let mut reports = self.reporting_jobs.get(computation).into_iter().flatten();
        reports.any(|(time_us, job)| {
            *time_us < interval.start && !self.retention.may_be_released(*job, interval.end)
        })
    }

    pub fn are_readable(&self, hashes: &[Hash], interval: Interval) -> bool {
        hashes
            .iter()
            .all(|hash| self.retention.get_expectation(*hash, interval) == Expectation::Readable)
    }

    pub fn list_obligations(&self, history: &History, audit: &Audit) -> Obligations {
        let mut obligations = Obligations {
            jobs: self.jobs.list_before(audit.start_us),
            lookups: self.results.list_before(audit.start_us),
            ..Obligations::default()
        };
        if audit.scope == AuditScope::Everything {
            let start = Interval { start: audit.start_us, end: audit.start_us };
            for hash in self.retention.list_objects() {
                match self.retention.get_expectation(hash, start) {
                    Expectation::Readable => obligations.objects.insert(hash),
                    Expectation::Deleted => obligations.deleted_objects.insert(hash),
                    _ => false,
                };
            }
            // The inputs of the steps with a price are deleted whenever nothing keeps them.
            let is_rerun = |hash: &&Hash| {
                history.steps[*hash].price.is_some() && self.is_retained(hash, start)
            };
            let reruns = self.reporting_jobs.keys().filter(is_rerun).take(MAX_RERUN_COUNT);
            obligations.reruns = reruns.copied().collect();
            obligations.verifications = self.wrong_results.list_before(audit.start_us);
            return obligations;
        }
        let protected_objects = Vec::from_iter(self.protected_objects.list_before(audit.start_us));
        obligations.objects = self.retention.expand_closure(&protected_objects);
        obligations.jobs.retain(|job| {
            self.accepted_jobs.is_before(job, audit.start_us)
                || history.jobs[job].outputs.len() <= MAX_INLINE_OUTPUT_COUNT
        });
        for job in self.accepted_jobs.list_before(audit.start_us) {
            if self.cancellations.is_before(&job, audit.start_us) {
                continue;
            }
            let job = &history.jobs[&job];
            // Such a job may have lost an input to a deletion, or be released.
            if job.outputs.iter().any(|output| history.steps[output].price.is_some()) {
                continue;
            }
            obligations.objects.extend(&job.inputs);
            for output in &job.outputs {
                let step = &history.steps[output];
                obligations.evaluations.insert(*output);
                obligations.objects.extend(self.retention.expand_closure(step.result.as_slice()));
            }
        }
        obligations
    }
}
