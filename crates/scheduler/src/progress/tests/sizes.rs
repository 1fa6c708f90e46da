//! Bounds on a run's messages, and on the text that its coordinator keeps.

use super::*;
use crate::{StepAbort, StepError, StepResolution};
use hashfold_model::{Failure, wire};

const MAX_ASSIGNMENT_BYTES: u64 = 100_000;

/// Replies to each assignment, checks its size, and returns the steps of all of them.
fn take_assigned_steps(progress: &mut Progress) -> Vec<StepIndex> {
    let mut steps = Vec::new();
    while let Some((node, assignment)) = progress.build_assignment(MAX_ASSIGNMENT_BYTES) {
        assert!(wire::encode(&assignment).len() as u64 <= MAX_ASSIGNMENT_BYTES);
        steps.extend(assignment.steps.iter().map(|assigned| assigned.step));
        progress.handle_assignment_reply(node, Ok(WorkerStatus::default()));
    }
    progress.check_invariants();
    steps.sort_unstable();
    steps
}

fn start_steps(step_count: StepIndex) -> Progress {
    let mut scenario = Scenario::default();
    (0..step_count).for_each(|_| _ = scenario.add_step("step", &[]));
    scenario.start_run(1)
}

#[test]
fn steps_that_exceed_one_message_together_are_assigned_in_several() {
    let mut scenario = Scenario::default();
    let steps: Vec<_> = (0..10).map(|_| scenario.add_step(&"a".repeat(40_000), &[])).collect();
    assert_eq!(take_assigned_steps(&mut scenario.start_run(1)), steps);
}

#[test]
fn step_that_exceeds_a_message_alone_is_aborted_and_others_are_assigned() {
    let mut scenario = Scenario::default();
    let first = scenario.add_step("small", &[]);
    let oversized = scenario.add_step(&"a".repeat(200_000), &[]);
    let consumer = scenario.add_step("consume", &[Edge::Strict(oversized)]);
    let last = scenario.add_step("small", &[]);
    let mut progress = scenario.start_run(1);
    assert_eq!(take_assigned_steps(&mut progress), [first, last]);
    for step in [oversized, consumer] {
        let StepResolution::Error { error: StepError::Aborted(abort), .. } =
            progress.get_resolution(step)
        else {
            panic!("step {step} is not aborted");
        };
        let message = abort.reason.to_string();
        assert!(message.ends_with("the limit is 100000"), "{message}");
    }
    [first, last].into_iter().for_each(|step| progress.report_execution(0, step));
    assert_eq!(progress.count_assigned_steps(), 0);
}

#[test]
fn assignment_inlines_a_bounded_total_of_literals() {
    let mut scenario = Scenario::default();
    let inputs: Vec<Edge> = (0..4000).map(|_| scenario.add_input(16 << 10, &[0])).collect();
    scenario.add_step("step", &inputs);
    let (mut progress, literal) = (scenario.start_run(1), bytes::Bytes::from(vec![0; 16 << 10]));
    inputs.iter().for_each(|input| progress.set_literal(input.get_target(), literal.clone()));
    let (_, assignment) = progress.poll_assignment().unwrap();
    assert_eq!(assignment.values.len(), 1 + inputs.len());
    assert_eq!(assignment.values.iter().filter(|value| value.bytes.is_some()).count(), 1024);
}

#[test]
fn coordinator_keeps_a_bounded_total_of_the_logs_of_failed_and_aborted_steps() {
    const STEP_COUNT: StepIndex = 20_000;
    let (mut progress, log) = (start_steps(STEP_COUNT), "L".repeat(8 << 10));
    let mut kept_bytes = 0;
    for step in 0..STEP_COUNT {
        let finished = FinishedStep {
            key_prefix: progress.hashes()[step as usize].get_prefix(),
            outcome: Outcome::Failure(Failure::Exit(1)),
            holders: Default::default(),
            executor: 0,
            was_executed: true,
            witness: None,
            hit_witness: None,
            is_unchecked_hit: false,
            is_check: false,
            durability: crate::OutputDurability::Cached,
            charges: Default::default(),
            diagnostic: log.clone(),
        };
        let result = match step % 2 {
            0 => StepResult::Finished(finished),
            _ => StepResult::Aborted(
                StepAbort { reason: AbortReason::Limit(Limit::Fuel(1)), diagnostic: log.clone() },
                Default::default(),
            ),
        };
        progress.report_step(0, (step, Binding::default()), result);
        kept_bytes += match &progress.dependencies.steps.errors[&step] {
            StepError::Failure { diagnostic: text, .. }
            | StepError::Aborted(StepAbort { diagnostic: text, .. }) => text.len(),
            StepError::DeterminismFault => panic!("step {step} has a fault"),
        };
    }
    assert!((16 << 20..32 << 20).contains(&kept_bytes), "{kept_bytes}");
}
