//! One checker for each promise. A checker knows only the history.

mod monthly_limits;
mod tenants;

use crate::facts::{Facts, FirstTimes};
use crate::history::{
    AnswerStatus, Audit, Event, FaultClass, History, JobState, JobSummary, Reply, Request,
};
use crate::workload::MAX_BASE_PRICE;
use hashfold_client::api::OutputChange;
use hashfold_model::{Hash, JobId};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// P1: acknowledged objects and returned results stay available.
    Durability,
    /// P2: one computation has one result.
    SingleResult,
    /// P2: a disagreement is reported, for good, and nothing else is reported as one.
    FaultReporting,
    /// P3: results and bytes are the expected ones.
    Correctness,
    /// P4: an accepted job finishes with all its outputs.
    Completion,
    /// Any node answers for any job, with the submitted priority, and its state never goes back.
    JobConsistency,
    /// Outputs that were returned before cost nothing, and at most one job pays for a step.
    Memoization,
    /// A valid request is answered, or refused as safe to retry.
    ErrorCodes,
    /// A deleted object is not found, and a tenant that releases and deletes everything stores nothing.
    Deletion,
    /// A tenant finds no object or result that only another has.
    Isolation,
    /// A returned step can be executed again until its job is released.
    Reproducibility,
    /// A tenant pays for each of its distinct steps exactly once.
    Billing,
    /// One request gets one version of a ref, which names its object until it is deleted.
    Refs,
    /// A recipient reads a job's results exactly while the job is shared.
    Shares,
    /// A tenant's bills stay within its monthly limit, which refuses only new work that exceeds it.
    MonthlyLimit,
    /// `diff` says which outputs of two jobs differ.
    Comparison,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub promise: Promise,
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {:.700}", self.promise, self.message)
    }
}

type Checker = fn(&History, &Facts) -> Vec<String>;

const CHECKERS: [(Promise, Checker); 16] = [
    (Promise::Durability, check_durability),
    (Promise::SingleResult, check_single_result),
    (Promise::FaultReporting, check_fault_reporting),
    (Promise::Correctness, check_correctness),
    (Promise::Completion, check_completion),
    (Promise::JobConsistency, check_job_consistency),
    (Promise::Memoization, check_memoization),
    (Promise::ErrorCodes, check_error_codes),
    (Promise::Deletion, tenants::check_deletion),
    (Promise::Isolation, tenants::check_isolation),
    (Promise::Reproducibility, tenants::check_reproducibility),
    (Promise::Refs, tenants::check_refs),
    (Promise::Shares, tenants::check_shares),
    (Promise::Billing, tenants::check_billing),
    (Promise::MonthlyLimit, monthly_limits::check_monthly_limit),
    (Promise::Comparison, check_comparisons),
];

pub fn check_history(history: &History) -> Vec<Violation> {
    let mut violations = Vec::new();
    for history in history.split_by_tenant() {
        let facts = Facts::collect(&history);
        for (promise, check) in CHECKERS {
            violations.extend(
                check(&history, &facts).into_iter().map(|message| Violation { promise, message }),
            );
        }
    }
    violations.sort_by_key(|violation| violation.promise);
    violations
}

fn describe_event(event: &Event) -> String {
    let Event { node, tenant, start_us, end_us, request, reply } = event;
    let (request, start_ms, end_ms) = (format!("{request:?}"), start_us / 1000, end_us / 1000);
    format!("tenant {tenant}, node {node}, {start_ms} to {end_ms} ms: {request:.100} -> {reply:?}")
}

fn iterate_audit<'a>(history: &'a History, audit: &'a Audit) -> impl Iterator<Item = &'a Event> {
    (history.events.iter())
        .filter(|event| audit.start_us <= event.start_us && event.end_us <= audit.end_us)
}

/// Reports an unmet obligation of `audit`, with the last attempt that `is_attempt` selects.
fn describe_omission(
    history: &History,
    audit: &Audit,
    subject: String,
    is_attempt: impl Fn(&Request) -> bool,
) -> String {
    let attempts = iterate_audit(history, audit).filter(|event| is_attempt(&event.request));
    let last = attempts.last().map_or("none".into(), describe_event);
    format!("{subject} in the audit at {} ms; last attempt: {last}", audit.start_us / 1000)
}

fn check_durability(history: &History, facts: &Facts) -> Vec<String> {
    let mut messages = Vec::new();
    for event in &history.events {
        let hashes = match (&event.request, &event.reply) {
            (Request::Get(hash) | Request::GetRange { hash, .. }, Reply::Absent(_)) => {
                std::slice::from_ref(hash)
            }
            // These requests have no code for a lost object.
            _ if history.is_under(FaultClass::EmptiedMinority, event.end_us) => continue,
            (Request::Submit(job, _), Reply::Absent(_)) => &history.jobs[job].inputs,
            (Request::Protect(hashes), Reply::Absent(_)) => hashes,
            (Request::Delete { .. }, Reply::Deleted(hashes)) => {
                let mut hashes = hashes.iter().map(std::slice::from_ref);
                let Some(hash) = hashes.find(|hash| facts.are_readable(hash, event.get_interval()))
                else {
                    continue;
                };
                hash
            }
            _ => continue,
        };
        if facts.are_readable(hashes, event.get_interval()) {
            messages.push(format!("an acknowledged object is absent: {}", describe_event(event)));
        }
    }
    for (event, answer) in history.iterate_answers() {
        let computation = answer.computation;
        // `eval` and `verify` also need the step's description, which three emptied disks may take.
        // For a step whose job may be released, `check_reproducibility` decides.
        let is_exempt = !matches!(event.request, Request::Lookup(_))
            && (history.is_under(FaultClass::EmptiedMinority, event.end_us)
                || history.steps.get(&computation).is_some_and(|step| step.price.is_some()));
        if answer.status == AnswerStatus::NotFound
            && facts.results.is_before(&computation, event.start_us)
            && !is_exempt
        {
            messages.push(format!("returned {computation} is absent: {}", describe_event(event)));
        }
    }
    for audit in &history.audits {
        let mut unread = facts.list_obligations(history, audit);
        for event in iterate_audit(history, audit) {
            if let (Request::Get(hash), Reply::Object(_)) = (&event.request, &event.reply) {
                unread.objects.remove(hash);
            }
            for answer in event.get_answers() {
                if answer.status != AnswerStatus::NotFound {
                    match event.request {
                        Request::Lookup(_) => unread.lookups.remove(&answer.computation),
                        Request::Evaluate(_) => unread.evaluations.remove(&answer.computation),
                        _ => false,
                    };
                }
            }
        }
        for hash in unread.objects {
            let subject = format!("object {hash} was not readable");
            messages.push(describe_omission(history, audit, subject, |r| *r == Request::Get(hash)));
        }
        for hash in unread.evaluations {
            let is_attempt = |request: &Request| *request == Request::Evaluate(hash);
            messages.push(describe_omission(history, audit, "eval failed".into(), is_attempt));
        }
        messages.extend(unread.lookups.iter().map(|hash| format!("lookup of {hash} failed")));
    }
    messages
}

fn check_single_result(history: &History, _: &Facts) -> Vec<String> {
    let mut first_results = BTreeMap::new();
    let mut messages = Vec::new();
    for (event, answer) in history.iterate_answers() {
        if answer.status == AnswerStatus::Ok {
            let first = *first_results.entry(answer.computation).or_insert(answer.result);
            if first != answer.result {
                let computation = answer.computation;
                messages.push(format!("{computation} was {first:?}: {}", describe_event(event)));
            }
        }
    }
    messages
}

fn check_fault_reporting(history: &History, facts: &Facts) -> Vec<String> {
    let mut messages = Vec::new();
    // Only a lookup says that the step itself is faulted, and not one of its ancestors.
    let mut faults = FirstTimes::<Hash>::new();
    for (event, answer) in history.iterate_answers() {
        if answer.status == AnswerStatus::DeterminismFault {
            if !history.is_under(FaultClass::FaultyHardware, event.end_us) {
                messages.push(format!("a fault on correct nodes: {}", describe_event(event)));
            }
            if matches!(event.request, Request::Lookup(_)) {
                faults.insert(answer.computation, event.end_us);
            }
        }
    }
    let mut submission_times = FirstTimes::<JobId>::new();
    for event in &history.events {
        event.get_job().into_iter().for_each(|job| submission_times.insert(job, event.start_us));
    }
    for (event, answer) in history.iterate_answers() {
        let (computation, is_ok) = (answer.computation, answer.status == AnswerStatus::Ok);
        // The report of a job that was submitted earlier may have been committed before the fault.
        let is_repeated_report =
            event.get_job().is_some_and(|job| submission_times.is_before(&job, event.start_us));
        if is_ok && faults.is_before(&computation, event.start_us) && !is_repeated_report {
            messages.push(format!("faulted {computation} is ok: {}", describe_event(event)));
        }
        let expected = history.steps.get(&computation).and_then(|step| step.result);
        if is_ok && matches!(event.request, Request::Verify(_)) && answer.result != expected {
            messages.push(format!("verify confirmed a wrong result: {}", describe_event(event)));
        }
    }
    for audit in &history.audits {
        let mut undetected = facts.list_obligations(history, audit).verifications;
        for answer in iterate_audit(history, audit).flat_map(Event::get_answers) {
            if matches!(answer.status, AnswerStatus::DeterminismFault | AnswerStatus::Unconfirmed) {
                undetected.remove(&answer.computation);
            }
        }
        for hash in undetected {
            let subject = "a wrong result was not reported as a fault".into();
            let is_attempt = |request: &Request| *request == Request::Verify(hash);
            messages.push(describe_omission(history, audit, subject, is_attempt));
        }
    }
    messages
}

fn check_correctness(history: &History, facts: &Facts) -> Vec<String> {
    let mut messages = Vec::new();
    for event in &history.events {
        if let (Request::Get(expected) | Request::GetRange { expected, .. }, Reply::Object(actual)) =
            (&event.request, &event.reply)
            && expected != actual
        {
            messages.push(format!("the bytes have another hash: {}", describe_event(event)));
        }
    }
    for (event, answer) in history.iterate_answers() {
        let step = history.steps.get(&answer.computation);
        let is_correct = match (answer.status, step) {
            (AnswerStatus::NotFound, _) | (AnswerStatus::DeterminismFault, Some(_)) => true,
            (_, None) => false,
            (AnswerStatus::Unconfirmed, _) => {
                history.is_under(FaultClass::FaultyHardware, event.end_us)
            }
            (AnswerStatus::Failed, Some(step)) => {
                step.result.is_none()
                    || tenants::may_fail(history, facts, event, answer.computation)
            }
            (AnswerStatus::Ok, Some(step)) => {
                let may_be_corrupt = history.is_under(FaultClass::FaultyHardware, event.end_us)
                    && !step.is_executed_twice;
                step.result.is_some() && (step.result == answer.result || may_be_corrupt)
            }
        };
        if !is_correct {
            let expected = step.map(|step| step.result);
            messages.push(format!("{answer:?}, expected {expected:?}: {}", describe_event(event)));
        }
    }
    messages
}

fn check_completion(history: &History, facts: &Facts) -> Vec<String> {
    let mut messages = Vec::new();
    for event in &history.events {
        if let (Request::Wait(job) | Request::Status(job) | Request::Cancel(job), Reply::Absent(_)) =
            (&event.request, &event.reply)
            && facts.jobs.is_before(job, event.start_us)
        {
            messages.push(format!("an accepted job is absent: {}", describe_event(event)));
        }
        let Some((job, report)) = event.get_report() else { continue };
        if report.state == JobState::Cancelled && facts.cancellations.is_before(&job, event.end_us)
        {
            continue;
        }
        let answers =
            report.outputs.iter().filter(|answer| answer.status != AnswerStatus::NotFound);
        let actual: BTreeSet<_> = answers.map(|answer| answer.computation).collect();
        let is_success = report.outputs.iter().all(|answer| answer.status == AnswerStatus::Ok);
        let expected_state = if is_success { JobState::Succeeded } else { JobState::Failed };
        // A fault may overtake the outputs of a job that has succeeded.
        let has_fault = report.outputs.iter().any(|a| {
            matches!(a.status, AnswerStatus::DeterminismFault | AnswerStatus::Unconfirmed)
        });
        if actual != history.jobs[&job].outputs.iter().copied().collect()
            || (report.state != expected_state && !has_fault)
        {
            messages.push(format!("wrong outputs or state: {}", describe_event(event)));
        }
    }
    for audit in &history.audits {
        let mut unfinished = facts.list_obligations(history, audit).jobs;
        for (job, _) in iterate_audit(history, audit).filter_map(Event::get_report) {
            unfinished.remove(&job);
        }
        for job in unfinished {
            let subject = format!("job {job} had no report");
            messages.push(describe_omission(history, audit, subject, |r| *r == Request::Wait(job)));
        }
    }
    messages
}

fn check_job_consistency(history: &History, _: &Facts) -> Vec<String> {
    let mut observations = BTreeMap::<JobId, Vec<(&Event, &JobSummary)>>::new();
    let mut messages = Vec::new();
    for event in &history.events {
        let (Some(job), Reply::Job(summary)) = (event.get_job(), &event.reply) else { continue };
        let observations = observations.entry(job).or_default();
        let contradiction = observations.iter().find(|(other_event, other)| {
            if other.state.is_finished() && summary.state.is_finished() {
                (other.state, other.price) != (summary.state, summary.price)
            } else {
                // A backup has no packs, so its unfinished jobs are accepted again.
                let spans_restore = history
                    .restore_us
                    .is_some_and(|time_us| (other_event.end_us..event.start_us).contains(&time_us));
                other_event.end_us < event.start_us
                    && other.state > summary.state
                    && (other.state.is_finished() || !spans_restore)
            }
        });
        if let Some((other_event, other)) = contradiction {
            let (state, price, time_ms) = (other.state, other.price, other_event.end_us / 1000);
            let event = describe_event(event);
            messages.push(format!("{state:?} with price {price} at {time_ms} ms, then {event}"));
        }
        if event.request == Request::Cancel(job) && !summary.state.is_finished() {
            messages.push(format!("a cancelled job is unfinished: {}", describe_event(event)));
        }
        if summary.priority != history.jobs[&job].priority {
            messages.push(format!("a job has another priority: {}", describe_event(event)));
        }
        if summary.is_price_provisional {
            messages.push(format!("a price is provisional: {}", describe_event(event)));
        }
        if observations.iter().all(|(_, other)| other.state != summary.state) {
            observations.push((event, summary));
        }
    }
    messages
}

fn check_memoization(history: &History, facts: &Facts) -> Vec<String> {
    let (mut submission_times, mut payers) = (BTreeMap::new(), BTreeMap::new());
    let mut messages = Vec::new();
    for event in &history.events {
        let Some(job) = event.get_job() else { continue };
        let submitted_at_us = *submission_times.entry(job).or_insert(event.start_us);
        let is_returned = |output| facts.results.is_before(output, submitted_at_us);
        let price = match &event.reply {
            Reply::Job(summary) if summary.state.is_finished() => summary.price,
            _ => continue,
        };
        if price > 0 && history.jobs[&job].outputs.iter().all(is_returned) {
            messages.push(format!("a repeated job has a price: {}", describe_event(event)));
        }
        if let Some(step) = history.jobs[&job].expensive_step.filter(|_| price > MAX_BASE_PRICE) {
            let payer = *payers.entry(step).or_insert(job);
            if payer != job {
                messages
                    .push(format!("job {payer} paid for {step} too: {}", describe_event(event)));
            }
        }
    }
    messages
}

/// The changes from the expected outputs of `first` to those of `second`.
fn compare_outputs(
    history: &History,
    first: JobId,
    second: JobId,
) -> BTreeMap<String, OutputChange> {
    let [first, second] = [first, second].map(|job| &history.jobs[&job].output_names);
    let find_change = |name| {
        let results =
            [first, second].map(|job| job.get(name).map(|step| history.steps[step].result));
        match results {
            [None, _] => OutputChange::Added,
            [_, None] => OutputChange::Removed,
            [Some(None), _] | [_, Some(None)] => OutputChange::Unknown,
            [old, new] if old == new => OutputChange::Equal,
            _ => OutputChange::Changed,
        }
    };
    first.keys().chain(second.keys()).map(|name| (name.clone(), find_change(name))).collect()
}

/// The load compares only finished jobs that it neither cancels nor releases.
fn check_comparisons(history: &History, _: &Facts) -> Vec<String> {
    let is_wrong = |event: &&Event| match (&event.request, &event.reply) {
        (Request::Compare(first, second), Reply::Comparison(changes)) => {
            *changes != compare_outputs(history, *first, *second)
                && !history.is_under(FaultClass::FaultyHardware, event.end_us)
        }
        (Request::Compare(..), Reply::Absent(_)) => {
            !history.is_under(FaultClass::EmptiedMinority, event.end_us)
        }
        _ => false,
    };
    history.events.iter().filter(is_wrong).map(describe_event).collect()
}

fn check_error_codes(history: &History, _: &Facts) -> Vec<String> {
    let is_wrong = |event: &&Event| match event.reply {
        Reply::Lost(_) => !history.is_under(FaultClass::EmptiedMinority, event.end_us),
        Reply::Conflict(_) => !matches!(event.request, Request::SetRef { if_version: Some(_), .. }),
        _ => matches!(event.reply, Reply::Unexpected(_)),
    };
    history.events.iter().filter(is_wrong).map(describe_event).collect()
}

#[cfg(test)]
mod tests;
