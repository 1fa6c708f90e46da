//! Steps that only one worker has the memory for.

use super::*;
use crate::{CheckPurpose, Refusal};
use std::time::Duration;

const STEP: StepIndex = 0;
const WORKER_COUNT: u32 = 3;

/// Reports `result` from the step's worker, and returns its next worker unless it is aborted.
fn report_and_replan(progress: &mut Progress, result: StepResult) -> Option<NodeIndex> {
    let node = progress.get_assignee(STEP);
    progress.report_step(node, (STEP, Binding::default()), result);
    progress.update_plan();
    while progress.attempts.is_delayed(STEP) {
        progress.set_time(progress.dispatcher.now + Duration::from_millis(25));
        progress.release_delayed_steps();
        progress.update_plan();
    }
    progress.dispatcher.find_worker(STEP)
}

fn start_single_step() -> Progress {
    let mut scenario = Scenario::default();
    scenario.add_step("large", &[]);
    scenario.start_run(WORKER_COUNT)
}

fn create_refusal(larger_worker: NodeIndex) -> StepResult {
    StepResult::ExceedsMemory {
        larger_worker,
        reason: AbortReason::StepMemory { node: 0, limit_bytes: 0 },
    }
}

/// Names a larger worker that the run cannot use, for about 200 s.
fn refuse_until_aborted(progress: &mut Progress) -> bool {
    (0..200).any(|_| report_and_replan(progress, create_refusal(WORKER_COUNT)).is_none())
}

#[test]
fn step_returns_to_the_larger_worker_after_each_retry_elsewhere() {
    for result in [StepResult::Unable(RetryReason::MachineError), StepResult::TimedOut] {
        let mut progress = start_single_step();
        let larger_worker = progress.get_assignee(STEP);
        for _ in 0..20 {
            if report_and_replan(&mut progress, result.clone()) != Some(larger_worker) {
                let next_worker = report_and_replan(&mut progress, create_refusal(larger_worker));
                assert_eq!(next_worker, Some(larger_worker));
            }
        }
    }
}

#[test]
fn step_is_aborted_only_if_the_larger_worker_stays_unusable() {
    let mut progress = start_single_step();
    assert!(refuse_until_aborted(&mut progress));
    assert!(progress.find_abort().is_some());
    // A second large worker may be restarting.
    assert!((60..62).contains(&progress.dispatcher.now.as_secs()));
}

#[test]
fn step_is_aborted_if_its_result_never_fits_on_the_larger_worker() {
    let mut progress = start_single_step();
    let larger_worker = progress.get_assignee(STEP);
    let is_aborted = (0..100).any(|_| {
        progress.set_time(progress.dispatcher.now + Duration::from_secs(1));
        let is_large = progress.get_assignee(STEP) == larger_worker;
        let result = if is_large { StepResult::DiskFull } else { create_refusal(larger_worker) };
        report_and_replan(&mut progress, result).is_none()
    });
    assert!(is_aborted && progress.find_abort().is_some());
}

#[test]
fn check_is_aborted_if_its_result_fits_only_on_the_executor() {
    let mut progress = start_single_step();
    progress.report_execution(progress.get_assignee(STEP), STEP);
    assert!(progress.request_check(STEP, CheckPurpose::Requested, &[]));
    progress.update_plan();
    let is_aborted = (0..100).any(|_| {
        progress.set_time(progress.dispatcher.now + Duration::from_secs(1));
        report_and_replan(&mut progress, StepResult::DiskFull).is_none()
    });
    assert!(is_aborted && progress.find_abort().is_some());
}

#[test]
fn full_disk_counts_although_the_worker_has_lost_the_step_by_a_refusal() {
    let mut scenario = Scenario::default();
    scenario.add_step("large", &[]);
    let mut progress = scenario.start_run(1);
    for elapsed_s in [0, 20] {
        assert!(progress.find_abort().is_none());
        progress.set_time(Duration::from_secs(elapsed_s));
        progress.update_plan();
        progress.dispatcher.unassign_step(STEP, Some(0));
        progress.report_step(0, (STEP, Binding::default()), StepResult::DiskFull);
        assert_eq!(progress.attempts.list_excluded_nodes(STEP), [0]);
    }
    assert!(progress.find_abort().is_some());
}

#[test]
fn step_waits_for_a_larger_worker_whose_disk_other_data_has_filled() {
    for is_caused_by_job in [false, true] {
        let mut progress = start_single_step();
        progress.record_refusal(WORKER_COUNT, Some(Refusal::DiskFull { is_caused_by_job }));
        assert_eq!(refuse_until_aborted(&mut progress), is_caused_by_job);
    }
}

#[test]
fn full_disk_counts_although_the_worker_has_lost_the_check_by_a_refusal() {
    let mut progress = start_single_step();
    // This failure of the first execution must not shorten the check's timeout.
    report_and_replan(&mut progress, StepResult::DiskFull);
    progress.report_execution(progress.get_assignee(STEP), STEP);
    assert!(progress.request_check(STEP, CheckPurpose::Requested, &[]));
    for elapsed_s in [20, 21, 40] {
        assert!(progress.find_abort().is_none());
        progress.set_time(Duration::from_secs(elapsed_s));
        progress.update_plan();
        let node = progress.get_assignee(STEP);
        progress.dispatcher.unassign_step(STEP, Some(node));
        progress.report_step(node, (STEP, Binding::default()), StepResult::DiskFull);
    }
    assert!(progress.find_abort().is_some());
}
