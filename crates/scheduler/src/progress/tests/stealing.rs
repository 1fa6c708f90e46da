//! Which steps rebalancing moves, and which it leaves.

use super::*;

/// Queues `step_count` steps on worker 0, each with its own input, and finishes the first of them.
fn start_queue(
    step_count: usize,
    (input_bytes, holders): (u64, &[NodeIndex]),
    duration_ms: u64,
) -> Progress {
    let mut scenario = Scenario::default();
    let add_step = |_| {
        let input = scenario.add_input(input_bytes, holders);
        scenario.add_step("work", &[input])
    };
    let steps: Vec<StepIndex> = (0..step_count).map(add_step).collect();
    let mut progress = scenario.start_run(3);
    // Some are assigned to worker 0 for the second time, which must not count them twice.
    steps.iter().for_each(|step| progress.reassign_step(*step, 0));
    progress.report_execution(steps[0], duration_ms);
    progress
}

#[test]
fn another_holder_takes_the_end_of_a_queue() {
    let mut progress = start_queue(11, (64 * MEGABYTE, &[0, 1]), 100);
    progress.rebalance_after(1);
    assert_eq!(progress.list_assigned_steps(0), [1, 2, 3, 4, 5]);
    assert_eq!(progress.list_assigned_steps(1), [6, 7, 8, 9, 10]);
    assert_eq!(progress.list_assigned_steps(2), []);

    progress.rebalance_after(1);
    assert_eq!(progress.list_assigned_steps(0).len() + progress.list_assigned_steps(1).len(), 10);
    assert!(progress.steps.iter().all(|state| state.move_count <= 1), "a step moved back");
}

#[test]
fn a_step_moves_with_its_input_only_if_it_takes_longer_than_the_transfer() {
    for (duration_ms, is_moved) in [(100, false), (2000, true)] {
        let mut progress = start_queue(41, (64 * MEGABYTE, &[0]), duration_ms);
        progress.rebalance_after(1);
        assert_eq!(progress.list_assigned_steps(0).len() < 40, is_moved, "{duration_ms} ms");
    }
}

#[test]
fn a_short_range_is_priced_at_its_chunk_and_stays_with_its_blob() {
    let mut scenario = Scenario::default();
    let blob = Edge::Reference(scenario.add_input(1000 * MEGABYTE, &[0]).get_target());
    for index in 0..100 {
        scenario
            .add_operation(&Operation::SelectRange { offset: index << 21, length: 10 }, &[blob]);
    }
    let mut progress = scenario.start_run(3);
    assert_eq!(progress.list_assigned_steps(0).len(), 100);
    progress.report_execution(0, 10);
    // After the longer delay the holder is a straggler.
    for delay_ms in [1, 5000] {
        progress.rebalance_after(delay_ms);
        assert_eq!(progress.list_assigned_steps(0).len(), 99);
    }
}

#[test]
fn a_stolen_step_takes_its_consumer_along() {
    let mut scenario = Scenario::default();
    let add_chain = |_| {
        let input = scenario.add_input(MEGABYTE, &[0]);
        let producer = scenario.add_step("produce", &[input]);
        (producer, scenario.add_step("consume", &[Edge::Strict(producer)]))
    };
    let chains: Vec<_> = (0..4).map(add_chain).collect();
    let mut progress = scenario.start_run(2);
    assert_eq!(progress.list_assigned_steps(1), []);
    progress.report_execution(chains[0].0, 1000);
    progress.rebalance_after(1);
    assert_eq!(progress.get_assignee(chains[3].0), 1);
    for (producer, consumer) in &chains[1..] {
        assert_eq!(progress.get_assignee(*producer), progress.get_assignee(*consumer));
    }
}

#[test]
fn a_straggling_step_gets_one_copy() {
    let mut progress = start_queue(2, (MEGABYTE, &[0, 1]), 200);
    progress.rebalance_after(500);
    assert_eq!(progress.get_assignee(1), 0, "three predictions have not passed");
    progress.rebalance_after(200);
    assert_eq!(progress.get_assignee(1), 1);
    progress.rebalance_after(60_000);
    assert_eq!(progress.get_assignee(1), 1);
}

#[test]
fn a_worker_that_receives_inputs_is_not_yet_a_straggler() {
    let mut progress = start_queue(2, (100 * MEGABYTE, &[1]), 100);
    progress.rebalance_after(6000);
    assert_eq!(progress.get_assignee(1), 0);
    progress.rebalance_after(1000);
    assert_eq!(progress.get_assignee(1), 1);
}

/// Plans 20 chains of two steps for each of 8 workers. Most workers finish 10 steps in 100 ms each.
fn start_balanced_run(unmeasured_count: NodeIndex) -> Progress {
    let mut scenario = Scenario::default();
    for index in 0..160 {
        let input = scenario.add_input(64 * MEGABYTE, &[index % 8, (index + 3) % 8]);
        let producer = scenario.add_step("produce", &[input]);
        scenario.add_step("consume", &[Edge::Strict(producer)]);
    }
    let mut progress = scenario.start_run(8);
    (unmeasured_count..8).for_each(|node| report_producers(&mut progress, node, &[100; 10]));
    progress
}

fn report_producers(progress: &mut Progress, node: NodeIndex, durations_ms: &[u64]) {
    let producers = progress.list_assigned_steps(node).into_iter().filter(|step| step % 2 == 0);
    producers.zip(durations_ms).for_each(|(step, time)| progress.report_execution(step, *time));
}

#[test]
fn a_slow_worker_is_drained_and_later_used_again() {
    let mut progress = start_balanced_run(1);
    report_producers(&mut progress, 0, &[1000, 300, 1000, 1000]);
    let steps = progress.list_assigned_steps(0);
    progress.rebalance_after(1);
    assert_eq!(progress.list_assigned_steps(0), []);
    assert!(steps.iter().all(|step| progress.get_assignee(*step) != 0));
    assert!(steps.iter().all(|step| progress.workers[&0].revoked.contains(step)));
    assert_eq!(progress.list_usable_workers().len(), 7);
    progress.set_time(Duration::from_secs(13));
    assert_eq!(progress.list_usable_workers().len(), 8);
}

#[test]
fn isolated_slow_steps_drain_no_worker() {
    let mut progress = start_balanced_run(1);
    report_producers(&mut progress, 0, &[1000, 1000, 100, 1000, 1000]);
    progress.rebalance_after(1);
    assert_eq!(progress.list_usable_workers().len(), 8);
}

#[test]
fn a_slow_worker_gets_no_time_to_receive_inputs() {
    let mut progress = start_balanced_run(1);
    report_producers(&mut progress, 0, &[1000]);
    progress.list_assigned_steps(0).into_iter().for_each(|step| progress.reassign_step(step, 1));
    let is_remote_producer =
        |step: &StepIndex| step.is_multiple_of(2) && ![0, 5].contains(&(step / 2 % 8));
    let step = progress.list_assigned_steps(2).into_iter().find(is_remote_producer).unwrap();
    progress.reassign_step(step, 0);
    // The other workers finish, and would each allow 3.8 s for the transfer.
    for node in 1..8 {
        let steps = progress.list_assigned_steps(node);
        steps.into_iter().for_each(|step| progress.unassign_step(step, None));
    }
    progress.rebalance_after(1000);
    assert_ne!(progress.get_assignee(step), 0);
}

#[test]
fn at_most_an_eighth_of_the_workers_is_drained() {
    let mut progress = start_balanced_run(2);
    (0..2).for_each(|node| report_producers(&mut progress, node, &[1000; 3]));
    progress.rebalance_after(1);
    assert_eq!(progress.list_usable_workers().len(), 7);
}
