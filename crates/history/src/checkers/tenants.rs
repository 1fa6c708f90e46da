//! The checkers for deletion, isolation and bills. Each receives the history of one tenant.

use super::monthly_limits::may_be_limited;
use super::{describe_event, describe_omission, iterate_audit};
use crate::facts::{Facts, FirstTimes};
use crate::history::{
    AnswerStatus, Audit, AuditScope, Event, FaultClass, History, JobBill, Reply, Request,
};
use crate::retention::list_objects;
use hashfold_model::{Hash, JobId};
use hashfold_oracle::{Bill, BillingOracle, Charge, Expectation, Interval, ShareOracle};
use std::collections::{BTreeMap, BTreeSet};

/// By how much the nodes' clocks may differ from the recorder's, for the expiry of a share.
const CLOCK_TOLERANCE_US: u64 = 100_000;

/// Whether a budget, a monthly limit or a deleted input may keep `computation` from its result in `event`.
pub fn may_fail(history: &History, facts: &Facts, event: &Event, computation: Hash) -> bool {
    let mut interval = event.get_interval();
    match (&event.request, event.get_job()) {
        (Request::Lookup(_), _) => false,
        (_, Some(id)) => {
            let mut submissions = history.events.iter().filter(|other| other.get_job() == Some(id));
            interval.start = submissions.next().map_or(0, |first| first.start_us);
            let job = &history.jobs[&id];
            job.budget.is_some()
                || may_be_limited(history, interval)
                || !facts.are_readable(&job.inputs, interval)
        }
        _ if may_be_limited(history, interval)
            && !facts.results.is_before(&computation, interval.start) =>
        {
            true
        }
        _ => {
            !facts.is_retained(&computation, interval)
                && !facts.are_readable(&history.steps[&computation].inputs, interval)
        }
    }
}

/// The reads that found an object with `expectation`.
fn list_forbidden_reads<'a>(
    history: &'a History,
    facts: &Facts,
    expectation: Expectation,
) -> Vec<&'a Event> {
    let is_forbidden = |event: &&Event| match (&event.request, &event.reply) {
        (Request::Get(hash) | Request::GetRange { hash, .. }, Reply::Object(_)) => {
            facts.retention.get_expectation(*hash, event.get_interval()) == expectation
        }
        _ => false,
    };
    history.events.iter().filter(is_forbidden).collect()
}

/// The audits in which a created tenant has completed its bills and removed everything.
fn list_final_audits(history: &History) -> impl Iterator<Item = &Audit> {
    let is_created = history.events.first().is_some_and(|event| event.tenant > 0);
    history.audits.iter().filter(move |audit| is_created && audit.scope == AuditScope::Everything)
}

pub fn check_deletion(history: &History, facts: &Facts) -> Vec<String> {
    let mut reads = list_forbidden_reads(history, facts, Expectation::Deleted);
    reads.retain(|event| !history.is_under(FaultClass::EmptiedMinority, event.end_us));
    let describe_read = |event| format!("a deleted object is found: {}", describe_event(event));
    let mut messages: Vec<_> = reads.into_iter().map(describe_read).collect();
    for audit in list_final_audits(history) {
        if !iterate_audit(history, audit).any(|event| event.reply == Reply::StoredBytes(0)) {
            let subject = "the tenant still stored bytes after it removed everything".into();
            messages.push(describe_omission(history, audit, subject, |r| {
                *r == Request::MeasureStorage
            }));
        }
    }
    messages
}

pub fn check_refs(history: &History, facts: &Facts) -> Vec<String> {
    let refs = &facts.retention.refs;
    let describe_conflict = |key| format!("version {key:?} is not that of exactly one request");
    let mut messages = Vec::from_iter(refs.list_conflicts().iter().map(describe_conflict));
    let mut deletions = FirstTimes::new();
    for event in &history.events {
        if let (Request::SetRef { name, if_version: Some(expected), .. }, Reply::Refs(records)) =
            (&event.request, &event.reply)
            && let Some(number) = (expected + 1..records[0].version)
                .find(|number| refs.is_undeleted(&(name.clone(), *number), event.end_us))
        {
            messages.push(format!("version {number} was newer: {}", describe_event(event)));
        }
        if let (Request::DeleteRef(key), Reply::Refs(_)) = (&event.request, &event.reply) {
            deletions.insert(key, event.end_us);
        }
        let Request::GetRef(key) = &event.request else { continue };
        if matches!(event.reply, Reply::Refs(_)) && deletions.is_before(&key, event.start_us) {
            messages.push(format!("a deleted version is found: {}", describe_event(event)));
        }
        let Some(expected) = refs.find_retained_hash(key, event.get_interval()) else { continue };
        if matches!(&event.reply, Reply::Refs(records) if records[0].hash != expected)
            || matches!(event.reply, Reply::Absent(_))
        {
            messages.push(format!("a version names {expected}: {}", describe_event(event)));
        }
    }
    messages
}

pub fn check_shares(history: &History, facts: &Facts) -> Vec<String> {
    let mut oracle = ShareOracle::default();
    for event in &history.events {
        let interval = match event.reply {
            Reply::ShareChanged => event.get_interval(),
            Reply::Indefinite(_) => Interval { start: event.start_us, end: u64::MAX },
            _ => continue,
        };
        match &event.request {
            Request::Share { job, expire_after_ms } => {
                let objects = list_objects(history, &history.jobs[job].steps);
                oracle.record_share(*job, facts.retention.expand_closure(&objects), interval);
                if let Some(duration_us) = expire_after_ms.map(|duration_ms| 1000 * duration_ms) {
                    let start = (interval.start + duration_us).saturating_sub(CLOCK_TOLERANCE_US);
                    let end = interval.end.saturating_add(duration_us + CLOCK_TOLERANCE_US);
                    oracle.record_expiry(*job, Interval { start, end });
                }
            }
            Request::Unshare(job) => oracle.record_unshare(*job, interval),
            _ => {}
        }
    }
    let is_wrong = |event: &&Event| {
        let Request::GetShared(hash) = event.request else { return false };
        match (oracle.get_expectation(hash, event.get_interval()), &event.reply) {
            (Expectation::NeverStored, Reply::Object(_)) => true,
            (_, Reply::Object(found)) => *found != hash,
            // The share of another job with the step does not keep an intermediate.
            (Expectation::Readable, Reply::Absent(_)) => {
                facts.are_readable(&[hash], event.get_interval())
            }
            _ => false,
        }
    };
    let describe_read =
        |event| format!("a recipient gets a wrong reply: {}", describe_event(event));
    // A corrupt result is not among a job's expected objects.
    let events = history
        .events
        .iter()
        .filter(|event| !history.is_under(FaultClass::FaultyHardware, event.end_us));
    events.filter(is_wrong).map(describe_read).collect()
}

pub fn check_isolation(history: &History, facts: &Facts) -> Vec<String> {
    let reads = list_forbidden_reads(history, facts, Expectation::NeverStored).into_iter();
    let describe_read =
        |event| format!("another tenant's object is found: {}", describe_event(event));
    let mut messages: Vec<_> = reads.map(describe_read).collect();
    let (mut submitted_steps, mut sent_objects) = (FirstTimes::new(), FirstTimes::new());
    for event in &history.events {
        match &event.request {
            Request::Submit(job, _) => history.jobs[job]
                .steps
                .iter()
                .for_each(|step| submitted_steps.insert(*step, event.start_us)),
            Request::Put(hashes) => {
                hashes.iter().for_each(|hash| sent_objects.insert(*hash, event.start_us))
            }
            _ => {}
        }
    }
    for (event, answer) in
        history.iterate_answers().filter(|(_, answer)| answer.status == AnswerStatus::Ok)
    {
        let mut inputs =
            history.steps.get(&answer.computation).into_iter().flat_map(|step| &step.inputs);
        if !submitted_steps.is_before(&answer.computation, event.end_us)
            || !inputs.all(|input| sent_objects.is_before(input, event.end_us))
        {
            messages.push(format!(
                "the step or an input is another tenant's: {}",
                describe_event(event)
            ));
        }
    }
    messages
}

pub fn check_reproducibility(history: &History, facts: &Facts) -> Vec<String> {
    let mut messages = Vec::new();
    for event in &history.events {
        let (Request::Evaluate(step) | Request::Verify(step)) = &event.request else { continue };
        let is_absent = matches!(event.reply, Reply::Absent(_))
            || event.get_answers().iter().any(|answer| answer.status == AnswerStatus::NotFound);
        if is_absent
            && facts.is_retained(step, event.get_interval())
            && !history.is_under(FaultClass::EmptiedMinority, event.end_us)
        {
            messages
                .push(format!("a retained step or its input is absent: {}", describe_event(event)));
        }
    }
    for audit in &history.audits {
        for step in facts.list_obligations(history, audit).reruns {
            let is_attempt = |request: &Request| *request == Request::Verify(step);
            if !iterate_audit(history, audit)
                .any(|event| is_attempt(&event.request) && !event.get_answers().is_empty())
            {
                messages.push(describe_omission(
                    history,
                    audit,
                    "verify failed".into(),
                    is_attempt,
                ));
            }
        }
    }
    messages
}

/// The executions under `steps`.
fn list_charges(history: &History, steps: &[Hash]) -> Vec<Charge> {
    let ancestry =
        steps.iter().filter_map(|step| history.steps.get(step)).flat_map(|step| &step.ancestry);
    ancestry
        .filter_map(|key| Some(Charge { key: *key, price: history.steps[key].price? }))
        .collect()
}

/// What the tenant had been answered when `interval` started, and had requested when it ended.
fn create_billing_oracle(history: &History, interval: Interval) -> BillingOracle {
    let mut oracle = BillingOracle::default();
    let jobs = history.events.iter().filter_map(Event::get_job);
    let own_steps: BTreeSet<_> = jobs.flat_map(|job| &history.jobs[&job].steps).collect();
    for event in history.events.iter().filter(|event| event.start_us <= interval.end) {
        match &event.request {
            Request::Submit(job, _) => {
                oracle.record_request(list_charges(history, &history.jobs[job].outputs))
            }
            Request::Evaluate(step) | Request::Verify(step) if own_steps.contains(step) => {
                oracle.record_request(list_charges(history, &[*step]));
            }
            _ => {}
        }
    }
    for (event, answer) in history.iterate_answers() {
        if answer.status == AnswerStatus::Ok && event.end_us < interval.start {
            oracle.record_answer(list_charges(history, &[answer.computation]));
        }
    }
    oracle
}

/// The first final bill of each job in the replies to `ListUsage`, which alone have the waivers.
fn collect_final_usage(history: &History, audit: &Audit) -> BTreeMap<JobId, JobBill> {
    let mut usage = BTreeMap::new();
    for event in iterate_audit(history, audit) {
        if let (Request::ListUsage, Reply::Jobs(bills)) = (&event.request, &event.reply) {
            for bill in bills.iter().filter(|bill| bill.is_final()) {
                usage.entry(bill.job).or_insert(*bill);
            }
        }
    }
    usage
}

fn get_waived_bill(bill: &JobBill) -> Bill {
    Bill { execution_count: bill.waived.execution_count, price: bill.waived.price }
}

/// A job may waive only its own executions, and only if it had not ended before the first outage.
fn check_waiver(history: &History, bill: &JobBill) -> Option<String> {
    let waived = Some(get_waived_bill(bill)).filter(|waived| *waived != Bill::default())?;
    let shows_end = |event: &Event| match &event.reply {
        Reply::Job(summary) => event.get_job() == Some(bill.job) && summary.state.is_finished(),
        Reply::Jobs(bills) => bills.iter().any(|other| other.job == bill.job && other.is_final()),
        _ => false,
    };
    let start_us = history.outage_start_us.unwrap_or(u64::MAX);
    if history.events.iter().any(|event| event.end_us < start_us && shows_end(event)) {
        return Some(format!("a job ended before any outage, but has a waiver: {bill:?}"));
    }
    let maximum = Bill::from_charges(list_charges(history, &history.jobs.get(&bill.job)?.outputs));
    let total = Bill { execution_count: bill.execution_count, price: bill.price }.add_bill(waived);
    (!total.is_at_most(maximum))
        .then(|| format!("a job's steps cost {maximum:?}, but it has {bill:?}"))
}

pub fn check_billing(history: &History, _: &Facts) -> Vec<String> {
    let mut messages = Vec::new();
    for event in &history.events {
        if let (Some(job), Reply::Job(summary)) = (event.get_job(), &event.reply)
            && history.jobs[&job]
                .budget
                .is_some_and(|budget| summary.state.is_finished() && summary.price > budget)
        {
            messages.push(format!("a price exceeds its budget: {}", describe_event(event)));
        }
    }
    // A corrupt value changes the executions of its descendants, and P1 does not cover a minority.
    for audit in list_final_audits(history).filter(|_| history.fault_classes.is_empty()) {
        let usage = collect_final_usage(history, audit);
        messages.extend(usage.values().filter_map(|bill| check_waiver(history, bill)));
        let (mut is_job_list_exact, mut is_usage_exact) = (false, false);
        for event in iterate_audit(history, audit) {
            let Reply::Jobs(bills) = &event.reply else { continue };
            for bill in bills.iter().filter(|bill| bill.is_final()) {
                if let Some(expected) = usage.get(&bill.job)
                    && *expected != (JobBill { waived: expected.waived, ..*bill })
                {
                    messages.push(format!("a list has {bill:?}, but the usage has {expected:?}"));
                }
            }
            if bills.iter().all(|bill| bill.is_final()) {
                let execution_count = bills.iter().map(|bill| bill.execution_count).sum();
                let total =
                    Bill { execution_count, price: bills.iter().map(|bill| bill.price).sum() };
                let usage_bills = bills.iter().filter_map(|bill| usage.get(&bill.job));
                let waivers = usage_bills.map(get_waived_bill);
                let waived = waivers.fold(Bill::default(), Bill::add_bill);
                let oracle = create_billing_oracle(history, event.get_interval());
                match event.request {
                    Request::ListUsage => is_usage_exact = oracle.is_exact(),
                    _ => is_job_list_exact = oracle.is_exact(),
                }
                messages.extend(
                    oracle
                        .check_total(total, waived)
                        .err()
                        .map(|reason| format!("tenant {}: {reason}", event.tenant)),
                );
            }
        }
        if !(is_job_list_exact && is_usage_exact) {
            let subject = "not every step was answered, so no exact bill was compared".into();
            messages.push(describe_omission(history, audit, subject, |r| {
                matches!(r, Request::Submit(..))
            }));
        }
    }
    messages
}
