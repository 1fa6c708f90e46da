//! Steps that only some workers have the memory or the disk for.

use super::full_disks::wait_for_assignment;
use super::*;
use crate::{CheckPurpose, StepError, WaitReason};
use DiskShortage::*;
use hashfold_model::{Resources, SlowNodes, SlowResource};

const STEP: StepIndex = 0;
const SMALL: Resources = Resources { memory_bytes: MEGABYTE, disk_bytes: 10 * MEGABYTE };
const LARGE: Resources = Resources { memory_bytes: 4 * MEGABYTE, ..SMALL };

fn advertise_capacities(progress: &mut Progress, capacities: &[Resources]) {
    let nodes = 0..capacities.len() as NodeIndex;
    progress.set_members(nodes.clone(), Arc::new(nodes.zip(capacities.iter().copied()).collect()));
}

/// The members after the first `worker_count` are down. The step starts on node 0.
fn start_single_step(worker_count: u32, capacities: &[Resources]) -> Progress {
    let mut scenario = Scenario::default();
    scenario.add_step("large", &[]);
    let mut progress = scenario.start_run(worker_count);
    advertise_capacities(&mut progress, capacities);
    assert_eq!(progress.get_assignee(STEP), 0);
    progress
}

/// Reports `result` from the step's worker, and returns its next worker unless it is aborted.
fn report_and_replan(progress: &mut Progress, result: StepResult) -> Option<NodeIndex> {
    progress.report_step(progress.get_assignee(STEP), (STEP, Binding::default()), result);
    wait_for_assignment(progress);
    progress.placement.dispatcher.find_worker(STEP)
}

fn create_memory_failure() -> StepResult {
    create_retry(RetryReason::Memory { required_bytes: 2 * MEGABYTE })
}

fn find_abort_reason(progress: &Progress) -> Option<AbortReason> {
    let StepError::Aborted(abort) = progress.find_abort()? else { return None };
    Some(abort.reason)
}

/// Lets each execution fail after `duration_s`, and returns the workers that had the step.
fn fail_writes_until_aborted(progress: &mut Progress, duration_s: u64) -> Vec<NodeIndex> {
    let mut nodes = Vec::new();
    while let Some(node) =
        progress.placement.dispatcher.find_worker(STEP).filter(|_| nodes.len() < 100)
    {
        nodes.push(node);
        progress.set_time(progress.placement.dispatcher.now + Duration::from_secs(duration_s));
        report_and_replan(progress, create_disk_failure(LargeResult));
    }
    assert_eq!(find_abort_reason(progress), Some(AbortReason::DiskSpace));
    nodes
}

#[test]
fn step_returns_to_the_larger_worker_without_a_retry_elsewhere() {
    for result in [create_retry(RetryReason::MachineError), StepResult::TimedOut] {
        let mut progress = start_single_step(3, &[SMALL, SMALL, LARGE]);
        assert_eq!(report_and_replan(&mut progress, create_memory_failure()), Some(2));
        for _ in 0..20 {
            assert_eq!(report_and_replan(&mut progress, result.clone()), Some(2));
        }
    }
}

#[test]
fn step_that_fits_on_no_member_is_aborted_after_one_execution() {
    let large_write =
        RetryReason::DiskSpace { required_bytes: 11 * MEGABYTE, shortage: LargeResult };
    for (result, expected_reason) in [
        (create_memory_failure(), AbortReason::StepMemory { node: 1, limit_bytes: MEGABYTE }),
        (create_retry(large_write), AbortReason::DiskSpace),
    ] {
        let mut progress = start_single_step(2, &[SMALL; 2]);
        assert_eq!(report_and_replan(&mut progress, result), None);
        assert_eq!(find_abort_reason(&progress), Some(expected_reason));
        assert_eq!(progress.placement.dispatcher.now, Duration::ZERO);
    }
}

#[test]
fn step_is_aborted_only_if_the_larger_worker_stays_unusable() {
    let mut progress = start_single_step(3, &[SMALL, SMALL, SMALL, LARGE]);
    assert_eq!(report_and_replan(&mut progress, create_memory_failure()), None);
    assert!(matches!(find_abort_reason(&progress), Some(AbortReason::StepMemory { .. })));
    assert!((60..62).contains(&progress.placement.dispatcher.now.as_secs()));
}

#[test]
fn waiting_step_goes_to_a_worker_that_restarts_with_more_memory() {
    let mut progress = start_single_step(2, &[SMALL, SMALL, LARGE]);
    progress.report_step(0, (STEP, Binding::default()), create_memory_failure());
    progress.update_plan();
    assert_eq!(progress.find_wait_reason(), Some(WaitReason::LargerWorker));
    advertise_capacities(&mut progress, &[LARGE, SMALL, LARGE]);
    wait_for_assignment(&mut progress);
    assert_eq!(progress.get_assignee(STEP), 0);
}

#[test]
fn step_is_aborted_if_its_result_never_fits_on_the_larger_worker() {
    let mut progress = start_single_step(3, &[SMALL, SMALL, LARGE]);
    report_and_replan(&mut progress, create_memory_failure());
    assert!(fail_writes_until_aborted(&mut progress, 1).iter().all(|node| *node == 2));
}

#[test]
fn every_worker_with_enough_memory_is_tried_before_an_abort_for_disk_space() {
    let largest = Resources { memory_bytes: 100 * MEGABYTE, ..SMALL };
    let mut progress = start_single_step(4, &[SMALL, LARGE, largest, SMALL]);
    report_and_replan(&mut progress, create_memory_failure());
    assert_eq!(fail_writes_until_aborted(&mut progress, 20), [2, 1]);
}

#[test]
fn large_cluster_tries_its_largest_disk_first_and_eight_workers_in_all() {
    let mut capacities = [SMALL; 100];
    capacities[70].disk_bytes *= 2;
    let nodes = fail_writes_until_aborted(&mut start_single_step(100, &capacities), 20);
    assert_eq!((nodes[1], nodes.len()), (70, 8));
}

#[test]
fn check_is_aborted_if_its_result_fits_only_on_the_executor() {
    let mut progress = start_single_step(3, &[SMALL; 3]);
    progress.report_execution(0, STEP);
    assert!(progress.request_check(STEP, CheckPurpose::Requested, &[]));
    progress.update_plan();
    assert!(!fail_writes_until_aborted(&mut progress, 1).contains(&0));
}

#[test]
fn check_goes_to_a_slow_worker_if_only_its_executor_is_prompt() {
    let mut progress = start_single_step(2, &[SMALL; 2]);
    progress.set_slow_nodes(SlowNodes([(1, [SlowResource::Cpu].into())].into()));
    progress.report_execution(0, STEP);
    assert!(progress.request_check(STEP, CheckPurpose::Requested, &[]));
    progress.update_plan();
    assert_eq!(progress.get_assignee(STEP), 1);
}

/// Takes the step from its worker at each of `times_s`, before that reports a full disk.
fn assert_abort_after_late_reports(progress: &mut Progress, times_s: &[u64]) {
    for elapsed_s in times_s {
        assert!(progress.find_abort().is_none());
        progress.set_time(Duration::from_secs(*elapsed_s));
        let node = progress.get_assignee(STEP);
        progress.placement.dispatcher.unassign_step(STEP, Some(node));
        progress.report_step(node, (STEP, Binding::default()), create_disk_failure(LargeResult));
        assert_eq!(progress.placement.attempts.list_excluded_nodes(STEP).last(), Some(&node));
        wait_for_assignment(progress);
    }
    assert!(progress.find_abort().is_some());
}

#[test]
fn full_disk_counts_although_the_worker_has_lost_the_step_by_a_refusal() {
    assert_abort_after_late_reports(&mut start_single_step(1, &[SMALL]), &[0, 20]);
}

#[test]
fn step_waits_for_a_larger_worker_whose_disk_other_data_has_filled() {
    for shortage in [OtherData, LiveValues] {
        let mut progress = start_single_step(3, &[SMALL, SMALL, LARGE]);
        progress.handle_assignment_reply(2, Err(Refusal::DiskFull(shortage)));
        progress.report_step(0, (STEP, Binding::default()), create_memory_failure());
        for elapsed_s in 0..1000 {
            progress.set_time(Duration::from_secs(elapsed_s));
            progress.release_delayed_steps();
            progress.update_plan();
            assert_eq!(progress.count_assigned_steps(), 0);
            assert_eq!(progress.find_abort().is_some(), shortage == LiveValues && elapsed_s >= 15);
        }
    }
}

#[test]
fn full_disk_counts_although_the_worker_has_lost_the_check_by_a_refusal() {
    let mut progress = start_single_step(3, &[SMALL; 3]);
    // This failure of the first execution must not shorten the check's timeout.
    report_and_replan(&mut progress, create_disk_failure(LargeResult));
    progress.report_execution(progress.get_assignee(STEP), STEP);
    assert!(progress.request_check(STEP, CheckPurpose::Requested, &[]));
    progress.update_plan();
    assert_abort_after_late_reports(&mut progress, &[20, 21, 40]);
}

#[test]
fn worker_that_was_down_is_tried_once_although_it_had_advertised_too_little_memory() {
    let mut progress = start_single_step(2, &[SMALL; 3]);
    progress.report_step(0, (STEP, Binding::default()), create_memory_failure());
    progress.update_plan();
    assert_eq!(progress.find_wait_reason(), Some(WaitReason::LargerWorker));
    progress.set_workers(create_workers(3));
    advertise_capacities(&mut progress, &[SMALL; 3]);
    wait_for_assignment(&mut progress);
    assert_eq!(progress.get_assignee(STEP), 2);
    progress.handle_assignment_reply(2, Ok(WorkerStatus::default()));
    assert_eq!(report_and_replan(&mut progress, create_memory_failure()), None);
}
