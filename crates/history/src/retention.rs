//! Gives one tenant's history to the oracle for retention.

use crate::history::{AnswerStatus, Event, History, Reply, Request};
use hashfold_model::{Hash, JobId};
use hashfold_oracle::RetentionOracle;
use std::collections::BTreeMap;

/// The inputs and the results of `steps`.
pub fn list_objects(history: &History, steps: &[Hash]) -> Vec<Hash> {
    let steps = steps.iter().filter_map(|step| history.steps.get(step));
    steps.flat_map(|step| step.inputs.iter().chain(&step.result)).copied().collect()
}

/// A deletion without a definite reply may take effect until its node stops.
fn find_deletion_end(history: &History, event: &Event) -> Option<u64> {
    let stops = history
        .stops
        .iter()
        .filter(|(node, time_us)| *node == event.node && *time_us > event.start_us);
    let stop_us = stops.map(|(_, time_us)| event.end_us.max(*time_us)).min();
    matches!(event.reply, Reply::Deleted(_)).then_some(event.end_us).or(stop_us)
}

pub fn create_retention_oracle(history: &History) -> RetentionOracle {
    let mut oracle = RetentionOracle::default();
    history.trees.iter().for_each(|(tree, entries)| oracle.define_tree(*tree, entries.clone()));
    let mut job_writes = BTreeMap::new();
    // For each computation, the jobs that contain it and the start of their first submission.
    let mut jobs_by_step = BTreeMap::<Hash, Vec<(JobId, u64)>>::new();
    for event in &history.events {
        let interval = event.get_interval();
        let is_definite = matches!(event.reply, Reply::Stored | Reply::Job(_) | Reply::Answers(_));
        let written = match &event.request {
            Request::Put(hashes) => {
                if is_definite {
                    oracle.confirm_upload(hashes, interval);
                }
                hashes.clone()
            }
            Request::Submit(id, _) => {
                let job = &history.jobs[id];
                job_writes.entry(*id).or_insert_with(|| {
                    job.steps.iter().for_each(|step| {
                        jobs_by_step.entry(*step).or_default().push((*id, event.start_us))
                    });
                    oracle.start_write(&list_objects(history, &job.steps), event.start_us)
                });
                job.inputs.clone()
            }
            Request::Evaluate(step) | Request::Verify(step) => list_objects(history, &[*step]),
            Request::Delete { hashes, is_recursive } => {
                let request = oracle.start_deletion(hashes, *is_recursive, event.start_us);
                find_deletion_end(history, event)
                    .inspect(|end_us| oracle.end_request(request, *end_us));
                Vec::new()
            }
            Request::SetRef { hash, request_id, .. } => {
                if let Reply::Refs(records) = &event.reply {
                    let key = (records[0].name.clone(), records[0].version);
                    oracle.confirm_ref(key, (*request_id).into(), *hash, event.end_us);
                }
                Vec::new()
            }
            Request::DeleteRef(key) => {
                oracle.refs.start_deletion(key.clone(), event.start_us);
                Vec::new()
            }
            Request::Release(job) => {
                oracle.start_release(*job, event.start_us);
                Vec::new()
            }
            _ => Vec::new(),
        };
        let write = oracle.start_write(&written, event.start_us);
        if is_definite {
            oracle.end_request(write, event.end_us);
        }
        let finished_jobs = match &event.reply {
            Reply::Deleted(hashes) => {
                hashes.iter().for_each(|hash| oracle.confirm_deletion(*hash, interval));
                Vec::new()
            }
            Reply::Job(summary) => {
                Vec::from_iter(event.get_job().filter(|_| summary.state.is_finished()))
            }
            Reply::Jobs(bills) => {
                bills.iter().filter(|bill| bill.state.is_finished()).map(|bill| bill.job).collect()
            }
            _ => Vec::new(),
        };
        for write in finished_jobs.iter().filter_map(|job| job_writes.get(job)) {
            oracle.end_request(*write, event.end_us);
        }
    }
    for (event, answer) in history.iterate_answers() {
        let (AnswerStatus::Ok, Some(result)) = (answer.status, answer.result) else { continue };
        let candidates = jobs_by_step.get(&answer.computation).into_iter().flatten();
        let candidates =
            candidates.filter(|(_, start_us)| *start_us < event.end_us).map(|(job, _)| *job);
        let jobs = event.get_job().map_or_else(|| candidates.collect(), |job| vec![job]);
        let inputs = history.steps.get(&answer.computation).map_or(&[][..], |step| &step.inputs);
        oracle.confirm_result(&[inputs, &[result]].concat(), &jobs, event.end_us);
    }
    oracle
}
