//! The backoff of a run whose step may be crashing its workers.

use super::*;

const STEP: StepIndex = 0;

/// Fails the step's worker `loss_count` times, and returns the seconds until each reassignment.
fn measure_delays(loss_count: usize, do_workers_reply: bool) -> Vec<u64> {
    let mut scenario = Scenario::default();
    scenario.add_step("crash", &[]);
    let (mut progress, mut now) = (scenario.start_run(16), Duration::ZERO);
    let mut workers = create_workers(16);
    let lose_worker = |_| {
        now += Duration::from_secs(1);
        progress.set_time(now);
        let node = progress.get_assignee(STEP);
        while let Some((worker, _)) = progress.poll_assignment() {
            let status = do_workers_reply.then(WorkerStatus::default).ok_or(Refusal::Unavailable);
            progress.handle_assignment_reply(worker, status);
        }
        workers.retain(|worker| worker.node != node);
        progress.set_workers(workers.clone());
        let start_time = now;
        loop {
            progress.update_plan();
            if progress.count_assigned_steps() > 0 {
                return (now - start_time).as_secs();
            }
            assert!(progress.is_backing_off() && !progress.needs_replanning());
            now += Duration::from_secs(1);
            progress.set_time(now);
        }
    };
    (0..loss_count).map(lose_worker).collect()
}

#[test]
fn delay_doubles_from_the_third_worker_that_fails_with_one_step() {
    assert_eq!(measure_delays(9, true), [0, 0, 2, 4, 8, 16, 32, 64, 64]);
}

#[test]
fn workers_that_had_already_failed_cause_no_delay() {
    assert_eq!(measure_delays(9, false), [0; 9]);
}
