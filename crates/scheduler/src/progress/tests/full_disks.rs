//! The retries of a step whose result fits on no worker's disk.

use super::*;
use DiskShortage::*;

const STEP: StepIndex = 0;
const WORKER_COUNT: u32 = 5;

fn start_single_step() -> Progress {
    let mut scenario = Scenario::default();
    scenario.add_step("large", &[]);
    scenario.start_run(WORKER_COUNT)
}

/// Advances the time until the step has a worker or is aborted.
pub(super) fn wait_for_assignment(progress: &mut Progress) {
    progress.update_plan();
    while progress.count_assigned_steps() == 0 && progress.find_abort().is_none() {
        progress.set_time(progress.placement.dispatcher.now + Duration::from_millis(100));
        progress.release_delayed_steps();
        progress.update_plan();
    }
}

/// Ends each execution after 3 s with `create_result(node, elapsed_s)`. Returns the seconds until the
/// step is aborted, or `None` after an hour.
fn measure_abort_time(mut create_result: impl FnMut(NodeIndex, u64) -> StepResult) -> Option<u64> {
    let mut progress = start_single_step();
    while progress.find_abort().is_none() && progress.placement.dispatcher.now.as_secs() < 3600 {
        progress.set_time(progress.placement.dispatcher.now + Duration::from_secs(3));
        let node = progress.get_assignee(STEP);
        let result = create_result(node, progress.placement.dispatcher.now.as_secs());
        progress.report_step(node, (STEP, Binding::default()), result);
        wait_for_assignment(&mut progress);
    }
    progress.find_abort().map(|_| progress.placement.dispatcher.now.as_secs())
}

#[test]
fn step_is_aborted_after_every_worker_has_waited_for_space() {
    let abort_time_s = measure_abort_time(|_, _| create_disk_failure(SharedDisk));
    assert!(matches!(abort_time_s, Some(303..310)), "{abort_time_s:?}");
}

#[test]
fn worker_that_never_blames_the_job_delays_the_abort_by_five_minutes() {
    for exhausted_node in 0..WORKER_COUNT {
        let abort_time_s = measure_abort_time(|node, _| {
            if node == exhausted_node {
                create_disk_failure(OtherData)
            } else {
                create_disk_failure(LargeResult)
            }
        });
        assert!(matches!(abort_time_s, Some(300..340)), "{abort_time_s:?}");
    }
}

#[test]
fn step_rotates_through_the_workers_with_a_delay_while_none_blames_the_job() {
    let mut execution_counts = [0; WORKER_COUNT as usize];
    let abort_time_s = measure_abort_time(|node, _| {
        execution_counts[node as usize] += 1;
        create_disk_failure(OtherData)
    });
    assert_eq!(abort_time_s, None);
    assert!(
        execution_counts.iter().all(|count| (175..185).contains(count)),
        "{execution_counts:?}"
    );
}

#[test]
fn refusals_that_precede_the_reports_neither_double_the_delay_nor_stop_the_rotation() {
    let mut progress = start_single_step();
    let mut execution_counts = [0; WORKER_COUNT as usize];
    for _ in 0..50 {
        let node = progress.get_assignee(STEP);
        execution_counts[node as usize] += 1;
        progress.handle_assignment_reply(node, Ok(WorkerStatus::default()));
        let failure_time = progress.placement.dispatcher.now + Duration::from_secs(1);
        progress.set_time(failure_time);
        progress.handle_assignment_reply(node, Err(Refusal::DiskFull(OtherData)));
        progress.report_step(node, (STEP, Binding::default()), create_disk_failure(OtherData));
        wait_for_assignment(&mut progress);
        progress.handle_assignment_reply(node, Ok(WorkerStatus::default()));
        let delay = progress.placement.dispatcher.now - failure_time;
        assert!(delay <= Duration::from_secs(2), "{delay:?}");
    }
    assert!(execution_counts.iter().all(|count| *count >= 5), "{execution_counts:?}");
}

#[test]
fn full_workers_get_only_probes_until_one_accepts() {
    let (mut progress, mut step_count, mut probe_count) = (start_single_step(), 0, 0);
    for elapsed_s in 1..=600 {
        progress.set_time(Duration::from_secs(elapsed_s));
        progress.probe_workers();
        while let Some((node, assignment)) = progress.poll_assignment() {
            step_count += assignment.steps.len();
            probe_count += usize::from(assignment.steps.is_empty());
            progress.handle_assignment_reply(node, Err(Refusal::DiskFull(OtherData)));
        }
        progress.update_plan();
    }
    assert!(
        step_count == WORKER_COUNT as usize && probe_count > 2900,
        "{step_count} {probe_count}"
    );
    assert_eq!(progress.find_wait_reason(), Some(crate::WaitReason::DiskSpace));
    progress.handle_assignment_reply(3, Ok(WorkerStatus::default()));
    progress.update_plan();
    assert_eq!((progress.get_assignee(STEP), progress.find_wait_reason()), (3, None));
}
