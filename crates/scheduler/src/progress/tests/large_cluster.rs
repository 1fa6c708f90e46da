//! A coordinator of many workers, whose reports lag.

use super::{MEGABYTE, Progress, Scenario};
use crate::{
    Assignment, FinishedStep, PlacementPolicy, Report, RunContext, StepReport, StepResult, ValueId,
    WorkerCapacity, WorkerStatus,
};
use hashfold_model::{
    Edge, GraphBuilder, JobId, Limits, Location, NodeIndex, Object, Operation, Outcome, StepIndex,
    TenantId,
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const WORKER_COUNT: u32 = 1000;
const STEP_US: u64 = 10_000;

/// Each worker has `pair_count` producers, and the consumers of the previous worker's producers.
/// The producers are the even steps, and each is followed by its consumer. All are shipped.
fn create_progress(pair_count: u32) -> Progress {
    let mut builder = GraphBuilder::default();
    let add_pair = |index: u32| {
        let module = Edge::Object(builder.add_literal(index.to_string().into()));
        let operation = Operation::Apply(Default::default());
        let producer = builder.add_step(&operation, &[module], Limits::default()).unwrap();
        builder.add_step(&operation, &[Edge::Strict(producer)], Limits::default()).unwrap()
    };
    let outputs = (0..WORKER_COUNT * pair_count).map(add_pair).collect();
    let (graph, hashes) = builder.finish();
    let context = RunContext::new(JobId(Default::default()), TenantId(0), 0);
    let options = (0, PlacementPolicy::default(), 0);
    let mut progress = Progress::new(Arc::new(graph), Arc::new(hashes), outputs, context, options);
    for index in 0..progress.objects.len() as u32 {
        let handle = Object::from_blob("input").handle();
        progress.set_object(index, Location { handle, holders: [0][..].into() });
    }
    let create_capacity = |node| WorkerCapacity { node, slot_count: 1 };
    progress.set_workers((0..WORKER_COUNT).map(create_capacity).collect());
    for step in 0..2 * WORKER_COUNT * pair_count {
        progress.assign_step(step, (step / 2 / pair_count + step % 2) % WORKER_COUNT, false);
    }
    while !take_assignments(&mut progress, 1).is_empty() {}
    progress
}

/// Replies to every pending assignment with a status that has `queued_count`.
fn take_assignments(progress: &mut Progress, queued_count: u32) -> BTreeMap<NodeIndex, Assignment> {
    let assignments: BTreeMap<_, _> = std::iter::from_fn(|| progress.poll_assignment()).collect();
    let status = WorkerStatus { queued_count, ..WorkerStatus::default() };
    assignments.keys().for_each(|node| progress.handle_assignment_reply(*node, Some(status)));
    assignments
}

/// The report says that `node` is idle.
fn report_step(progress: &mut Progress, node: NodeIndex, step: StepIndex) {
    let finished = FinishedStep {
        key_prefix: progress.compute_resolved_key(step).unwrap().get_prefix(),
        outcome: Outcome::Value(Object::from_blob(step.to_string()).handle()),
        holders: [node][..].into(),
        executor: node,
        was_executed: true,
        witness: None,
        duration_us: STEP_US,
        is_durable: false,
        charges: Default::default(),
        diagnostic: String::new(),
    };
    let steps = vec![StepReport { step, result: StepResult::Finished(finished) }];
    progress.handle_report(node, Report { steps, status: WorkerStatus::default() });
}

fn has_value(assignment: &Assignment, step: StepIndex) -> bool {
    assignment.values.iter().any(|value| value.id == ValueId::Step(step))
}

#[test]
fn value_of_a_step_that_was_stolen_too_late_is_forwarded() {
    let mut progress = create_progress(1);
    progress.unassign_step(0, None);
    progress.assign_step(0, 1, true);
    take_assignments(&mut progress, 1);
    report_step(&mut progress, 0, 0);
    let assignment = &take_assignments(&mut progress, 1)[&1];
    assert_eq!(assignment.revoked, [0]);
    assert!(has_value(assignment, 0));
}

#[test]
fn lost_delivery_is_repaired_without_waiting_for_the_regular_probe() {
    let mut progress = create_progress(1);
    report_step(&mut progress, 1, 2);
    report_step(&mut progress, 0, 0);
    for (elapsed_ms, is_repaired) in [(150, false), (300, true)] {
        progress.set_time(Duration::from_millis(elapsed_ms));
        progress.probe_workers();
        let assignments = take_assignments(&mut progress, 0);
        assert_eq!(Vec::from_iter(assignments.keys()), [&1]);
        assert_eq!(has_value(&assignments[&1], 0), is_repaired, "elapsed_ms = {elapsed_ms}");
    }
}

/// Worker 0 finishes its producers, and `other_count` others report a step at `elapsed`.
fn count_stolen_steps(other_count: u32, elapsed: Duration) -> usize {
    let mut progress = create_progress(4);
    progress.set_time(elapsed);
    (0..4).for_each(|pair| report_step(&mut progress, 0, 2 * pair));
    (1..=other_count).for_each(|node| report_step(&mut progress, node, 8 * node));
    progress.rebalance();
    take_assignments(&mut progress, 1).values().map(|assignment| assignment.revoked.len()).sum()
}

#[test]
fn steps_are_stolen_from_a_few_stalled_workers_but_not_from_all() {
    assert!(count_stolen_steps(WORKER_COUNT - 3, Duration::from_secs(5)) > 0);
    assert_eq!(count_stolen_steps(0, Duration::from_secs(5)), 0);
}

#[test]
fn backlog_that_is_probably_finished_but_unreported_is_not_stolen() {
    assert_eq!(count_stolen_steps(0, Duration::from_millis(300)), 0);
}

/// A reduce of 300 inputs on node 0, which also has the producer that it is anchored to.
fn start_wide_reduce() -> (Progress, Vec<StepIndex>, StepIndex) {
    let mut scenario = Scenario::default();
    let add_producer = |index: u32| {
        let input = scenario.add_input(MEGABYTE, &[index % 8]);
        scenario.add_step("map", &[input])
    };
    let producers: Vec<StepIndex> = (0..300).map(add_producer).collect();
    let edges: Vec<Edge> = producers.iter().copied().map(Edge::Strict).collect();
    let reduce = scenario.add_step("reduce", &edges);
    let mut progress = scenario.start_run(8);
    progress.reassign_step(reduce, 0);
    (progress, producers, reduce)
}

#[test]
fn wide_step_stays_when_its_anchor_is_stolen() {
    let (mut progress, producers, reduce) = start_wide_reduce();
    let anchor = *producers.last().unwrap();
    progress.steps[reduce as usize].anchor = Some(ValueId::Step(anchor));
    producers.iter().for_each(|step| progress.reassign_step(*step, 0));
    progress.report_execution(producers[0], 1000);
    progress.rebalance_after(1);
    assert_ne!(progress.get_assignee(anchor), 0);
    assert_eq!(progress.get_assignee(reduce), 0);
}

#[test]
fn wide_step_stays_when_its_worker_is_drained() {
    let (mut progress, _, reduce) = start_wide_reduce();
    progress.costs.slow_sequences.insert(0, (3, Duration::from_secs(1)));
    progress.rebalance_after(1);
    assert_eq!(progress.list_assigned_steps(0), [reduce]);
}
