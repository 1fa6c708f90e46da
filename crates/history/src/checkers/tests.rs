//! Each checker accepts a correct history, and rejects it after one wrong reply.

mod features;

use super::*;
use crate::history::{Answer, AuditScope, JobBill, JobDefinition, Milestone, StepDefinition};

const INPUT: Hash = Hash([1; 32]);
const STEP: Hash = Hash([2; 32]);
const RESULT: Hash = Hash([3; 32]);
const WRONG_RESULT: Hash = Hash([4; 32]);
const JOB: JobId = JobId([1; 16]);
const REPEATED_JOB: JobId = JobId([2; 16]);

fn create_answer(status: AnswerStatus, result: Option<Hash>) -> Answer {
    Answer { computation: STEP, status, result, error: None }
}

fn create_answers(status: AnswerStatus, result: Option<Hash>) -> Reply {
    Reply::Answers(vec![create_answer(status, result)])
}

fn create_summary(state: JobState, price: u64, result: Option<Hash>) -> Reply {
    let outputs = result.iter().map(|_| create_answer(AnswerStatus::Ok, result)).collect();
    Reply::Job(JobSummary {
        state,
        is_accepted: state != JobState::Pending,
        price,
        is_price_provisional: false,
        coordinator: 0,
        priority: Default::default(),
        waiting_for: None,
        outputs,
    })
}

fn add_event(history: &mut History, request: Request, reply: Reply) {
    let start_us = 10 * history.events.len() as u64;
    history.events.push(Event {
        node: 0,
        tenant: 0,
        start_us,
        end_us: start_us + 5,
        request,
        reply,
    });
}

/// An upload, a job with `result`, and an audit that consists of the last four events.
fn create_history(result: Hash) -> History {
    let mut history = History::default();
    let step = StepDefinition {
        result: Some(RESULT),
        ancestry: vec![STEP],
        inputs: vec![INPUT],
        ..StepDefinition::default()
    };
    history.steps.insert(STEP, step);
    for job in [JOB, REPEATED_JOB] {
        let (inputs, outputs) = (vec![INPUT], vec![STEP]);
        history.jobs.insert(
            job,
            JobDefinition {
                inputs,
                steps: outputs.clone(),
                outputs,
                expensive_step: Some(STEP),
                ..JobDefinition::default()
            },
        );
    }
    let report = create_summary(JobState::Succeeded, 9, Some(result));
    for (request, reply) in [
        (Request::Put(vec![INPUT]), Reply::Stored),
        (Request::Submit(JOB, Milestone::Accepted), create_summary(JobState::Running, 0, None)),
        (Request::Wait(JOB), report.clone()),
        (Request::Wait(JOB), report),
        (Request::Lookup(vec![STEP]), create_answers(AnswerStatus::Ok, Some(result))),
        (Request::Get(INPUT), Reply::Object(INPUT)),
        (Request::Get(result), Reply::Object(result)),
    ] {
        add_event(&mut history, request, reply);
    }
    history.audits.push(Audit {
        scope: AuditScope::Everything,
        is_under_load: false,
        start_us: 30,
        end_us: 1000,
    });
    history
}

fn list_violated(history: &History) -> Vec<Promise> {
    let mut promises: Vec<_> = check_history(history).iter().map(|v| v.promise).collect();
    promises.dedup();
    promises
}

#[test]
fn one_wrong_reply_violates_its_promise() {
    use AnswerStatus::{DeterminismFault, Failed, NotFound};
    use Promise::*;
    let (absent, lookup) = (Reply::Absent(String::new()), Request::Lookup(vec![STEP]));
    let rerun = Request::Submit(REPEATED_JOB, Milestone::Finished);
    let succeed = |price, result| create_summary(JobState::Succeeded, price, result);
    let wrong_answer = create_answers(AnswerStatus::Ok, Some(WRONG_RESULT));
    let get_range = Request::GetRange { hash: INPUT, offset: 1, length: 1, expected: RESULT };
    let cases: [(Request, Reply, &[Promise]); _] = [
        (get_range.clone(), Reply::Object(RESULT), &[]),
        (get_range.clone(), Reply::Object(INPUT), &[Correctness]),
        (get_range, absent.clone(), &[Durability]),
        (Request::Get(INPUT), Reply::Indefinite(String::new()), &[]),
        (rerun.clone(), succeed(0, Some(RESULT)), &[]),
        (Request::Get(RESULT), absent.clone(), &[Durability]),
        (rerun.clone(), absent.clone(), &[Durability]),
        (lookup.clone(), create_answers(NotFound, None), &[Durability]),
        (lookup.clone(), wrong_answer, &[SingleResult, Correctness]),
        (lookup.clone(), create_answers(DeterminismFault, None), &[FaultReporting]),
        (lookup.clone(), create_answers(AnswerStatus::Unconfirmed, None), &[Correctness]),
        (lookup, create_answers(Failed, None), &[Correctness]),
        (Request::Get(INPUT), Reply::Object(RESULT), &[Correctness]),
        (Request::Status(JOB), absent, &[Completion]),
        (Request::Wait(JOB), succeed(9, None), &[Completion]),
        (Request::Status(JOB), create_summary(JobState::Running, 0, None), &[JobConsistency]),
        (Request::Status(JOB), succeed(10, None), &[JobConsistency]),
        (rerun.clone(), succeed(1, Some(RESULT)), &[Memoization]),
        (rerun, Reply::Unexpected("conflict".into()), &[ErrorCodes]),
    ];
    for (request, reply, expected) in cases {
        let mut history = create_history(RESULT);
        add_event(&mut history, request, reply);
        assert_eq!(list_violated(&history), expected, "{:?}", history.events.last());
    }
}

#[test]
fn a_returned_failure_stays_in_the_memo_table() {
    let mut history = History::default();
    let step = StepDefinition::default();
    history.steps.insert(STEP, step);
    history.jobs = create_history(RESULT).jobs;
    add_event(
        &mut history,
        Request::Submit(JOB, Milestone::Finished),
        Reply::Indefinite(String::new()),
    );
    for status in [AnswerStatus::Failed, AnswerStatus::NotFound] {
        add_event(&mut history, Request::Lookup(vec![STEP]), create_answers(status, None));
    }
    assert_eq!(list_violated(&history), [Promise::Durability]);
}

#[test]
fn a_job_is_cancelled_only_on_request() {
    let mut history = History { jobs: create_history(RESULT).jobs, ..History::default() };
    add_event(&mut history, Request::Cancel(JOB), Reply::Indefinite(String::new()));
    add_event(&mut history, Request::Wait(JOB), create_summary(JobState::Cancelled, 0, None));
    assert_eq!(list_violated(&history), []);

    history.events[0].reply = create_summary(JobState::Running, 0, None);
    assert_eq!(list_violated(&history), [Promise::JobConsistency]);

    history.events.remove(0);
    assert_eq!(list_violated(&history), [Promise::Completion]);
}

#[test]
fn only_one_of_two_concurrent_jobs_pays_for_a_step() {
    for (price, expected) in [(MAX_BASE_PRICE, None), (900, Some(Promise::Memoization))] {
        let mut history = History { jobs: create_history(RESULT).jobs, ..History::default() };
        for (job, price) in [(JOB, 900), (REPEATED_JOB, price)] {
            let reply = create_summary(JobState::Succeeded, price, None);
            add_event(&mut history, Request::Status(job), reply);
        }
        assert_eq!(list_violated(&history), expected.as_slice());
    }
}

#[test]
fn an_audit_requires_a_definite_reply_for_everything() {
    use Promise::{Completion, Durability};
    for (index, expected) in [(3, Completion), (4, Durability), (5, Durability), (6, Durability)] {
        let mut history = create_history(RESULT);
        history.events[index].reply = Reply::Indefinite(String::new());
        assert_eq!(list_violated(&history), [expected], "event {index}");
    }
}

#[test]
fn faulty_hardware_excuses_only_a_single_execution_that_verify_detects() {
    let mut history = create_history(WRONG_RESULT);
    history.fault_classes.insert(FaultClass::FaultyHardware, 0);
    assert_eq!(list_violated(&history), [Promise::FaultReporting]);

    let fault = create_answers(AnswerStatus::DeterminismFault, None);
    add_event(&mut history, Request::Verify(STEP), fault.clone());
    add_event(&mut history, Request::Lookup(vec![STEP]), fault);
    assert_eq!(list_violated(&history), []);

    let mut forgotten = history.clone();
    let answers = create_answers(AnswerStatus::Ok, Some(WRONG_RESULT));
    add_event(&mut forgotten, Request::Evaluate(STEP), answers);
    assert_eq!(list_violated(&forgotten), [Promise::FaultReporting]);

    history.steps.get_mut(&STEP).unwrap().is_executed_twice = true;
    assert_eq!(list_violated(&history), [Promise::Correctness]);
}

#[test]
fn the_loss_of_a_minority_excuses_only_the_bytes_of_a_job_that_was_not_submitted() {
    let mut history = create_history(RESULT);
    history.fault_classes.insert(FaultClass::MinorityLoss, 0);
    history.audits[0].scope = AuditScope::AcceptedJobs;
    add_event(
        &mut history,
        Request::Evaluate(STEP),
        create_answers(AnswerStatus::Ok, Some(RESULT)),
    );
    history.events[1].reply = history.events[2].reply.clone();
    assert_eq!(list_violated(&history), []);

    history.events[6].reply = Reply::Indefinite(String::new());
    assert_eq!(list_violated(&history), [Promise::Durability]);

    history.events[1].request = Request::Submit(JOB, Milestone::Finished);
    assert_eq!(list_violated(&history), []);

    // Nodes that are down may still return, so nothing is absent.
    history.events[6].reply = Reply::Absent(String::new());
    assert_eq!(list_violated(&history), [Promise::Durability]);
}

#[test]
fn only_an_emptied_minority_excuses_a_lost_object_and_never_that_of_an_accepted_job() {
    let mut history = create_history(RESULT);
    history.fault_classes.insert(FaultClass::MinorityLoss, 0);
    history.audits[0].scope = AuditScope::AcceptedJobs;
    let answers = create_answers(AnswerStatus::Ok, Some(RESULT));
    add_event(&mut history, Request::Evaluate(STEP), answers);
    add_event(&mut history, Request::Get(WRONG_RESULT), Reply::Lost(String::new()));
    assert_eq!(list_violated(&history), [Promise::ErrorCodes]);

    history.fault_classes.insert(FaultClass::EmptiedMinority, 0);
    assert_eq!(list_violated(&history), []);

    history.events[5].reply = Reply::Lost(String::new());
    assert_eq!(list_violated(&history), [Promise::Durability]);
}

fn create_deletion() -> Request {
    Request::Delete { hashes: vec![INPUT], is_recursive: true }
}

#[test]
fn an_input_may_be_deleted_only_after_the_release_of_its_job() {
    use Promise::{Deletion, Durability, Reproducibility};
    let (deleted, absent) = (Reply::Deleted(vec![INPUT]), Reply::Absent(String::new()));
    let cases: [(bool, Request, Reply, &[Promise]); _] = [
        (false, Request::Get(INPUT), absent.clone(), &[Durability]),
        (false, Request::Verify(STEP), absent.clone(), &[Durability, Reproducibility]),
        (true, Request::Get(INPUT), absent.clone(), &[]),
        (true, Request::Verify(STEP), absent, &[]),
        (true, Request::Get(INPUT), Reply::Object(INPUT), &[Deletion]),
    ];
    for (is_released, request, reply, expected) in cases {
        let mut history = create_history(RESULT);
        if is_released {
            add_event(&mut history, Request::Release(JOB), Reply::Released);
        }
        add_event(&mut history, create_deletion(), deleted.clone());
        add_event(&mut history, request, reply);
        assert_eq!(list_violated(&history), expected, "{:?}", history.events.last());
    }
}

#[test]
fn a_deletion_whose_node_stopped_does_not_cover_a_later_upload() {
    let mut history = History::default();
    add_event(&mut history, create_deletion(), Reply::Indefinite(String::new()));
    add_event(&mut history, Request::Put(vec![INPUT]), Reply::Stored);
    add_event(&mut history, Request::Get(INPUT), Reply::Absent(String::new()));
    assert_eq!(list_violated(&history), []);

    history.stops.push((0, 7));
    assert_eq!(list_violated(&history), [Promise::Durability]);
}

#[test]
fn another_tenant_finds_no_object_and_no_result() {
    let answers = create_answers(AnswerStatus::Ok, Some(RESULT));
    let cases =
        [(Request::Get(INPUT), Reply::Object(INPUT)), (Request::Lookup(vec![STEP]), answers)];
    for (request, reply) in cases {
        let mut history = History { audits: Vec::new(), ..create_history(RESULT) };
        add_event(&mut history, request, reply);
        assert_eq!(list_violated(&history), []);

        history.events.last_mut().unwrap().tenant = 1;
        assert_eq!(list_violated(&history), [Promise::Isolation]);
    }
}

#[test]
fn a_created_tenant_pays_the_exact_price_and_ends_without_stored_bytes() {
    use Promise::{Billing, Deletion};
    let cases: [(u64, u64, u64, &[Promise]); _] = [
        (1, 9, 0, &[]),
        (1, 8, 0, &[Billing]),
        (1, 10, 0, &[Billing]),
        (0, 9, 0, &[Billing]),
        (1, 9, 1, &[Deletion]),
    ];
    // Each case's bill appears in the job list, in the usage, or in both.
    let selections = [[true, false], [false, true], [true, true]];
    let cases = cases.into_iter().flat_map(|case| selections.map(|selection| (case, selection)));
    for ((execution_count, price, stored_bytes, expected), selection) in cases {
        let mut history = create_history(RESULT);
        history.steps.get_mut(&STEP).unwrap().price = Some(9);
        add_event(
            &mut history,
            Request::Verify(STEP),
            create_answers(AnswerStatus::Ok, Some(RESULT)),
        );
        let bill = JobBill {
            job: JOB,
            state: JobState::Succeeded,
            execution_count,
            price,
            waived: Default::default(),
        };
        let requests = [Request::ListJobs, Request::ListUsage];
        for (request, is_selected) in requests.into_iter().zip(selection) {
            let bill =
                if is_selected { bill } else { JobBill { execution_count: 1, price: 9, ..bill } };
            add_event(&mut history, request, Reply::Jobs(vec![bill]));
        }
        add_event(&mut history, Request::MeasureStorage, Reply::StoredBytes(stored_bytes));
        history.events.iter_mut().for_each(|event| event.tenant = 1);
        assert_eq!(list_violated(&history), expected, "{bill:?} in {selection:?}");
    }
}

#[test]
fn only_a_job_that_ends_after_an_outage_begins_may_waive_its_own_steps() {
    let cases =
        [(Some(0), 9, true), (Some(0), 10, false), (Some(1000), 9, false), (None, 9, false)];
    for (outage_start_us, price, is_valid) in cases {
        let mut history = History { outage_start_us, ..create_history(RESULT) };
        history.steps.get_mut(&STEP).unwrap().price = Some(9);
        add_event(
            &mut history,
            Request::Verify(STEP),
            create_answers(AnswerStatus::Ok, Some(RESULT)),
        );
        let waived = hashfold_client::api::WaivedUsage { execution_count: 1, price };
        let bill =
            JobBill { job: JOB, state: JobState::Succeeded, execution_count: 0, price: 0, waived };
        for request in [Request::ListJobs, Request::ListUsage] {
            add_event(&mut history, request, Reply::Jobs(vec![bill]));
        }
        add_event(&mut history, Request::MeasureStorage, Reply::StoredBytes(0));
        history.events.iter_mut().for_each(|event| event.tenant = 1);
        assert_eq!(list_violated(&history).is_empty(), is_valid, "{outage_start_us:?}, {bill:?}");
    }
}

#[test]
fn only_an_emptied_minority_excuses_an_evaluation_that_misses_a_returned_step() {
    let mut history = create_history(RESULT);
    history.fault_classes.insert(FaultClass::MinorityLoss, 0);
    add_event(&mut history, Request::Verify(STEP), create_answers(AnswerStatus::NotFound, None));
    assert!(list_violated(&history).contains(&Promise::Durability));

    history.fault_classes.insert(FaultClass::EmptiedMinority, 0);
    assert_eq!(list_violated(&history), []);
}
