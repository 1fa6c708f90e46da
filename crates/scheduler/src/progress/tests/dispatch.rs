//! What the coordinator tells workers after handovers, failures and lost messages.

use super::*;
use crate::{Assignment, Binding, MissingInput, ValueId};
use std::collections::BTreeMap;

const PRODUCER: StepIndex = 0;
const CONSUMER: StepIndex = 1;

/// The producer is on node 0 and its consumer on node 1, and both are shipped.
fn start_pair() -> Progress {
    let mut scenario = Scenario::default();
    let inputs = [0, 1].map(|node| scenario.add_input(MEGABYTE << node, &[node]));
    let producer = scenario.add_step("produce", &inputs[..1]);
    scenario.add_step("consume", &[Edge::Strict(producer), inputs[1]]);
    let mut progress = scenario.start_run(4);
    assert_eq!([PRODUCER, CONSUMER].map(|step| progress.get_assignee(step)), [0, 1]);
    take_assignments(&mut progress);
    progress
}

/// Replies to every pending assignment that the worker is idle.
fn take_assignments(progress: &mut Progress) -> BTreeMap<NodeIndex, Assignment> {
    let assignments: BTreeMap<_, _> = std::iter::from_fn(|| progress.poll_assignment()).collect();
    let status = Ok(WorkerStatus::default());
    assignments.keys().for_each(|node| progress.handle_assignment_reply(*node, status));
    progress.check_invariants();
    assignments
}

fn has_value(assignment: &Assignment, step: StepIndex) -> bool {
    assignment.values.iter().any(|value| value.id == ValueId::Step(step))
}

fn list_later_bindings(progress: &Progress) -> [Binding; 2] {
    let first = progress.placement.dispatcher.get_placement(PRODUCER).binding.advance_by_handover();
    [first, first.advance_by_handover()]
}

#[test]
fn handovers_that_are_reported_out_of_order_end_at_the_last_receiver() {
    let mut progress = start_pair();
    let [first, second] = list_later_bindings(&progress);
    progress.report_step(2, (PRODUCER, second), StepResult::HandedOver(3));
    progress.report_step(0, (PRODUCER, first), StepResult::HandedOver(2));
    assert_eq!(progress.get_assignee(PRODUCER), 3);
}

#[test]
fn abort_that_overtakes_its_handover_is_not_ignored() {
    let mut progress = start_pair();
    let [binding, _] = list_later_bindings(&progress);
    let abort = StepResult::Aborted(AbortReason::Limit(Limit::Fuel(1)).into(), Default::default());
    progress.report_step(2, (PRODUCER, binding), abort);
    assert!(progress.is_finished());
}

#[test]
fn step_that_was_handed_to_a_failed_worker_is_planned_again() {
    let mut progress = start_pair();
    let [binding, _] = list_later_bindings(&progress);
    progress.set_workers(create_workers(3));
    progress.update_plan();
    progress.report_step(0, (PRODUCER, binding), StepResult::HandedOver(3));
    assert!(progress.needs_replanning());
    progress.update_plan();
    assert_eq!(take_assignments(&mut progress)[&0].steps[0].step, PRODUCER);
}

#[test]
fn producer_learns_the_new_home_of_its_consumer() {
    let mut progress = start_pair();
    progress.report_step(
        1,
        (CONSUMER, Binding::default()),
        create_retry(RetryReason::MachineError),
    );
    progress.update_plan();
    let home = progress.get_assignee(CONSUMER);
    assert_ne!(home, 1);
    assert_eq!(take_assignments(&mut progress)[&0].routes[0].destinations[..], [home]);
}

#[test]
fn value_from_a_worker_that_had_lost_its_step_is_forwarded() {
    let mut progress = start_pair();
    progress.report_execution(2, PRODUCER);
    let assignments = take_assignments(&mut progress);
    assert_eq!(assignments[&0].revoked, [PRODUCER]);
    assert!(has_value(&assignments[&1], PRODUCER));
}

#[test]
fn lost_delivery_is_repaired_when_its_consumer_stays_idle() {
    let mut progress = start_pair();
    progress.report_execution(0, PRODUCER);
    assert!(take_assignments(&mut progress).is_empty());
    progress.set_time(Duration::from_millis(150));
    progress.probe_workers();
    assert!(has_value(&take_assignments(&mut progress)[&1], PRODUCER));
}

#[test]
fn lost_delivery_is_repaired_while_retries_keep_its_consumer_busy() {
    let mut progress = start_pair();
    progress.report_execution(0, PRODUCER);
    let missing = MissingInput { object: create_handle("entry", 8).hash, inputs: Vec::new() };
    progress.report_step(1, (CONSUMER, Binding::default()), StepResult::Missing(missing));
    progress.update_plan();
    progress.handle_pin_holders(
        [(PRODUCER, crate::PinHolder { node: 0, has_closure: true })].into_iter(),
        &[],
    );
    progress.update_plan();
    take_assignments(&mut progress);
    let is_repaired = (1..50).any(|sequence| {
        progress.set_time(Duration::from_millis(100 * sequence));
        let status = WorkerStatus { active_count: 1, sequence, ..WorkerStatus::default() };
        progress.handle_report(1, Report { steps: Vec::new(), status });
        progress.probe_workers();
        take_assignments(&mut progress).get(&1).is_some_and(|sent| has_value(sent, PRODUCER))
    });
    assert!(is_repaired);
}

#[test]
fn steps_of_a_slow_home_are_spread_and_do_not_read_from_it() {
    let mut scenario = Scenario::default();
    for home in 0..12 {
        let input = scenario.add_input(16 * MEGABYTE, &[home % 4]);
        scenario.add_step("read", &[input]);
    }
    let mut progress = scenario.start_run(4);
    take_assignments(&mut progress);
    let slow_nodes = [(3, [hashfold_model::SlowResource::Disk].into())];
    progress.set_slow_nodes(hashfold_model::SlowNodes(slow_nodes.into()));
    progress.update_plan();
    let assignments = take_assignments(&mut progress);
    for node in 0..3 {
        assert_eq!(assignments[&node].steps.len(), 1, "node {node}");
        assert!(assignments[&node].values.iter().all(|value| value.location.holders.is_empty()));
    }
}

#[test]
fn idle_worker_gets_its_values_again_before_its_steps() {
    let mut progress = start_pair();
    progress.report_execution(0, PRODUCER);
    for (time_ms, expected_step_count) in [(150, 0), (750, 1)] {
        progress.set_time(Duration::from_millis(time_ms));
        progress.probe_workers();
        let assignment = &take_assignments(&mut progress)[&1];
        assert!(has_value(assignment, PRODUCER));
        assert_eq!(assignment.steps.len(), expected_step_count, "after {time_ms} ms");
    }
}
