//! What follows when a worker cannot fetch an object.

use super::*;
use crate::{CheckPurpose, MissingInput, PinHolder, ValueId};

fn start_single_step() -> Progress {
    let mut scenario = Scenario::default();
    scenario.add_step("await", &[]);
    scenario.start_run(3)
}

fn report_miss(progress: &mut Progress, object_name: &str) {
    let missing = MissingInput { object: create_handle(object_name, 0).hash, inputs: Vec::new() };
    progress.handle_missing_input(progress.get_assignee(0), 0, missing);
}

#[test]
fn step_that_keeps_missing_one_object_is_retried_once_a_second() {
    let (mut progress, mut attempt_count) = (start_single_step(), 0);
    for elapsed_ms in (0..60_000).step_by(10) {
        progress.set_time(Duration::from_millis(elapsed_ms));
        progress.release_delayed_steps();
        if progress.needs_replanning() {
            progress.update_plan();
        }
        if progress.count_assigned_steps() > 0 {
            report_miss(&mut progress, "unreachable");
            attempt_count += 1;
        }
    }
    assert!((60..75).contains(&attempt_count), "attempt_count = {attempt_count}");
}

#[test]
fn check_that_keeps_missing_an_object_also_tries_the_node_that_it_avoids() {
    let mut progress = start_single_step();
    let executor = progress.get_assignee(0);
    progress.report_execution(executor, 0);
    assert!(progress.request_check(0, CheckPurpose::Requested, &[]));
    let compiler = (executor + 1) % 3;
    progress.placement.attempts.open_attempt(0).history.avoided_nodes.push(compiler);
    let mut assignees = Vec::new();
    for elapsed_s in 0..20 {
        progress.set_time(Duration::from_secs(elapsed_s));
        progress.release_delayed_steps();
        progress.update_plan();
        if let Some(node) = progress.placement.dispatcher.find_worker(0) {
            assignees.push(node);
            report_miss(&mut progress, "unreachable");
        }
    }
    assert!(assignees.contains(&compiler) && !assignees.contains(&executor), "{assignees:?}");
}

#[test]
fn nested_run_stops_only_for_repeated_misses_of_one_object() {
    let mut progress = start_single_step();
    progress.dependencies.context.depth = 1;
    for index in 0..100 {
        report_miss(&mut progress, &index.to_string());
        progress.update_plan();
    }
    for elapsed_s in 1..10 {
        assert_eq!(progress.find_irreplaceable_object(), None);
        report_miss(&mut progress, "unreachable");
        progress.set_time(Duration::from_secs(elapsed_s));
        progress.release_delayed_steps();
        progress.update_plan();
    }
    assert_eq!(progress.find_irreplaceable_object(), Some(create_handle("unreachable", 0).hash));
}

#[test]
fn nested_run_names_the_missing_entry_of_a_tree_after_an_attempt_to_locate_it() {
    let mut scenario = Scenario::default();
    let tree = scenario.add_input(100, &[0]);
    scenario.add_step("list", &[tree]);
    let mut progress = scenario.start_run(3);
    progress.dependencies.context.depth = 1;
    assert_eq!(progress.find_missing_input(), None);
    let object = create_handle("entry", 0).hash;
    let missing = MissingInput { object, inputs: Vec::from_iter(ValueId::from_edge(tree)) };
    progress.handle_missing_input(progress.get_assignee(0), 0, missing);
    progress.update_plan();
    assert_eq!(Vec::from_iter(progress.take_missing_objects()), [object]);
    assert_eq!(progress.find_missing_input(), Some(object));
}

const CHAIN_LENGTH: StepIndex = 100;
const LAST: StepIndex = CHAIN_LENGTH - 1;

/// A chain whose last step, its only output, has missed its input.
fn start_chain_with_miss() -> Progress {
    let mut progress = start_chain();
    let object = progress.find_value(LAST - 1).unwrap().handle.hash;
    let missing = MissingInput { object, inputs: vec![ValueId::Step(LAST - 1)] };
    progress.handle_missing_input(progress.get_assignee(LAST), LAST, missing);
    progress
}

/// A chain of which all steps but the last have finished.
fn start_chain() -> Progress {
    let mut scenario = Scenario::default();
    let mut step = scenario.add_step("first", &[]);
    while step < LAST {
        step = scenario.add_step("next", &[Edge::Strict(step)]);
    }
    scenario.steps = vec![LAST];
    let mut progress = scenario.start_run(3);
    (0..LAST).for_each(|step| progress.report_execution(progress.get_assignee(step), step));
    progress
}

/// Plans while node 2 pins only the values of `cached_steps`. Returns the number of probe rounds.
fn plan_with_cache(progress: &mut Progress, cached_steps: &[StepIndex]) -> usize {
    for round_count in 0.. {
        progress.update_plan();
        let Some(requests) = progress.take_value_requests() else { return round_count };
        assert_eq!(progress.count_assigned_steps(), 0);
        let steps = requests[&2].iter().map(|(step, _)| *step);
        let holder = PinHolder { node: 2, has_closure: true };
        progress.handle_pin_holders(
            steps.filter(|s| cached_steps.contains(s)).map(|s| (s, holder)),
            &[],
        );
    }
    unreachable!("the range has no end")
}

fn list_assigned_steps(progress: &Progress) -> Vec<StepIndex> {
    (0..CHAIN_LENGTH)
        .filter(|step| progress.placement.dispatcher.find_worker(*step).is_some())
        .collect()
}

#[test]
fn one_plan_recomputes_exactly_the_absent_ancestry() {
    let mut progress = start_chain_with_miss();
    assert_eq!(plan_with_cache(&mut progress, &[10, 20]), 3);
    assert_eq!(list_assigned_steps(&progress), Vec::from_iter(21..CHAIN_LENGTH));
    assert_eq!(progress.find_value(20).unwrap().holders[0], 2);
    progress.check_invariants();
}

#[test]
fn missed_value_that_a_node_pins_is_not_recomputed() {
    let mut progress = start_chain_with_miss();
    assert_eq!(plan_with_cache(&mut progress, &[LAST - 1]), 1);
    assert_eq!(list_assigned_steps(&progress), [LAST]);
}

#[test]
fn value_is_pinned_until_its_consumers_finish() {
    let mut progress = start_chain_with_miss();
    plan_with_cache(&mut progress, &[10, 20]);
    progress.release_dead_values();
    assert_eq!([10, 20].map(|step| progress.is_pinned(step)), [false, true]);
    progress.report_execution(progress.get_assignee(21), 21);
    progress.release_dead_values();
    assert!(!progress.is_pinned(20));
}

#[test]
fn durable_output_that_a_tree_keeps_missing_is_computed_again() {
    let mut scenario = Scenario::default();
    let entry = scenario.add_step("entry", &[]);
    let tree = scenario.add_step("tree", &[Edge::Shallow(entry)]);
    let mut progress = scenario.start_run(3);
    progress.report_execution(progress.get_assignee(entry), entry);
    progress.handle_persistence(entry, None);
    let removed_hash = progress.find_value(entry).unwrap().handle.hash;
    for _ in 0..2 {
        progress.report_execution(progress.get_assignee(tree), tree);
        progress.handle_persistence(tree, Some(removed_hash));
        progress.update_plan();
        while progress.take_value_requests().is_some() {
            progress.handle_pin_holders(std::iter::empty(), &[]);
            progress.update_plan();
        }
    }
    assert!(progress.placement.dispatcher.find_worker(entry).is_some());
}

/// Lets `reader` miss the value of `input` for ten seconds, during which no node pins a value.
fn miss_repeatedly(progress: &mut Progress, reader: StepIndex, input: StepIndex) {
    let object = progress.find_value(input).unwrap().handle.hash;
    for elapsed_s in 0..10 {
        if let Some(node) = progress.placement.dispatcher.find_worker(reader) {
            progress.handle_missing_input(node, reader, MissingInput { object, inputs: vec![] });
        }
        progress.set_time(Duration::from_secs(elapsed_s));
        progress.release_delayed_steps();
        plan_with_cache(progress, &[]);
    }
}

#[test]
fn durable_output_that_a_reader_of_its_tree_keeps_missing_is_computed_again() {
    let mut scenario = Scenario::default();
    let entry = scenario.add_step("entry", &[]);
    let reader = scenario.add_step("reader", &[Edge::Shallow(entry)]);
    let mut progress = scenario.start_run(3);
    progress.report_execution(progress.get_assignee(entry), entry);
    progress.handle_persistence(entry, None);
    miss_repeatedly(&mut progress, reader, entry);
    assert!(progress.placement.dispatcher.find_worker(entry).is_some());
}

#[test]
fn durable_tree_whose_selected_entry_keeps_being_missed_is_computed_again() {
    let mut scenario = Scenario::default();
    let tree = scenario.add_step("tree", &[]);
    let entry = scenario.add_operation(&Operation::SelectPath("1".into()), &[Edge::Shallow(tree)]);
    let reader = scenario.add_step("reader", &[Edge::Strict(entry)]);
    let mut progress = scenario.start_run(3);
    for step in [tree, entry] {
        progress.report_execution(progress.get_assignee(step), step);
        progress.handle_persistence(step, None);
    }
    miss_repeatedly(&mut progress, reader, entry);
    assert!(progress.placement.dispatcher.find_worker(tree).is_some());
}

#[test]
fn value_of_a_lost_node_is_recomputed_only_if_its_consumer_has_not_finished() {
    for awaited_steps in [&[][..], &[LAST - 1]] {
        let mut progress = start_chain();
        progress.discard_unreachable_values(|_| false);
        progress.update_plan();
        let holder = PinHolder { node: 2, has_closure: true };
        progress.handle_pin_holders([(LAST - 2, holder)].into_iter(), awaited_steps);
        progress.update_plan();
        assert_eq!(list_assigned_steps(&progress), [awaited_steps, &[LAST]].concat());
    }
}
