//! What a successor concludes from the snapshots of its workers.

use super::*;
use crate::{AdoptedWorker, QueueSnapshot};

/// Node 1 still has the first of two steps, and has seen `max_binding`.
fn adopt_first_step(max_binding: Binding) -> Progress {
    let mut scenario = Scenario::default();
    (0..2).for_each(|_| _ = scenario.add_step("sum", &[]));
    let mut progress = scenario.start_run(0);
    let unreported_steps = vec![(0, Binding::default().advance_by_assignment())];
    let snapshot = QueueSnapshot { unreported_steps, awaited_steps: Vec::new(), max_binding };
    let worker = AdoptedWorker { node: 1, status: WorkerStatus::default(), snapshot };
    progress.adopt_steps(&[worker], None);
    progress.set_workers(create_workers(2));
    progress.update_plan();
    progress
}

#[test]
fn only_an_unmentioned_step_is_assigned_and_may_have_an_unreported_claim() {
    let max_binding = Binding::default().advance_by_assignment().advance_by_assignment();
    let mut progress = adopt_first_step(max_binding);
    let assignments = std::iter::from_fn(|| progress.poll_assignment());
    let steps = Vec::from_iter(assignments.flat_map(|(_, assignment)| assignment.steps));
    assert_eq!(Vec::from_iter(steps.iter().map(|assigned| assigned.step)), [1]);
    assert!(steps[0].binding > max_binding);
    (0..2).for_each(|step| progress.report_execution(progress.get_assignee(step), step));
    let dispatcher = &progress.placement.dispatcher;
    assert_eq!([0, 1].map(|step| dispatcher.has_unreported_execution(step)), [false, true]);
}

#[test]
fn aborted_step_of_an_earlier_owner_is_executed_once_more() {
    let mut progress = adopt_first_step(Binding::default().advance_by_assignment());
    for is_final in [false, true] {
        let placement = progress.placement.dispatcher.get_placement(0);
        let abort = AbortReason::ThunkMemory { node: 1, limit_bytes: 1 }.into();
        let result = StepResult::Aborted(abort, Default::default());
        progress.report_step(placement.worker.unwrap(), (0, placement.binding), result);
        progress.update_plan();
        assert_eq!(progress.find_abort().is_some(), is_final);
    }
}

/// A worker keeps the context of the run's first owner, whose condition a successor does not check.
#[test]
fn conditional_output_is_durable_only_for_the_owner_of_its_condition() {
    let condition = hashfold_model::WriteCondition { view_version: 7, removal_count: 3 };
    for own_condition in [Some(condition), None] {
        let mut scenario = Scenario::default();
        let step = scenario.add_step("output", &[]);
        let mut progress = scenario.start_run(1);
        progress.dependencies.context.write_condition = own_condition;
        let finished = FinishedStep {
            durability: crate::OutputDurability::Conditional,
            ..create_finished_step(0, step, progress.hashes()[step as usize])
        };
        progress.report_step(0, (step, Binding::default()), StepResult::Finished(finished));
        assert_eq!(progress.get_write_condition(), own_condition);
        assert_eq!(progress.take_unpersisted_outputs().is_empty(), own_condition.is_some());
        progress.reconfirm_outputs();
        assert_eq!(progress.get_write_condition(), None);
    }
}

/// Its reply to the takeover may have been lost, or a handover may have brought it a stale binding.
#[test]
fn worker_that_ignores_a_step_gets_it_under_ever_higher_bindings() {
    let mut progress = adopt_first_step(Binding::default().advance_by_assignment());
    let ended_binding = (0..5).fold(Binding::default(), |b, _| b.advance_by_assignment());
    let mut accepted_steps = std::collections::BTreeSet::new();
    for elapsed_s in 0..12 {
        progress.set_time(Duration::from_secs(elapsed_s));
        progress.probe_workers();
        while let Some((node, assignment)) = progress.poll_assignment() {
            let accepted = assignment.steps.iter().filter(|step| step.binding > ended_binding);
            accepted_steps.extend(accepted.map(|assigned| assigned.step));
            progress.handle_assignment_reply(node, Ok(WorkerStatus::default()));
        }
    }
    assert_eq!(accepted_steps, [0, 1].into());
}
