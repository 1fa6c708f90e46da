//! Which statements a job settles when its workers claim keys.

use super::*;
use crate::{Charge, Spending};
use hashfold_model::{Evidence, PricedExecution, StatementId, Usage};

/// Runs the first `reported_count` of two steps. Returns the statement of their block.
fn run_steps(reported_count: StepIndex) -> (Progress, StatementId) {
    let mut scenario = Scenario::default();
    (0..2).for_each(|_| _ = scenario.add_step("sum", &[]));
    let mut progress = scenario.start_run(1);
    progress.open_ledger(Some(Hash::default()));
    for step in 0..reported_count {
        let execution = PricedExecution { procedure_prefix: 0, usage: Usage::default() };
        let key = progress.dependencies.hashes[step as usize];
        let charges = vec![Charge::ClaimedReduction { key, execution, step }];
        progress.add_spending(step, Spending { charges, aborted_price: 0 });
        progress.report_execution(0, step);
    }
    let spending = progress.take_spending();
    progress.ledger_mut().add_spending(spending);
    progress.withdraw_incomplete_blocks();
    assert_eq!(progress.ledger_mut().execution_count(), u64::from(reported_count));
    let statement = progress.dependencies.context.block_statements.unwrap().select_statement(0);
    (progress, statement)
}

#[test]
fn complete_block_is_settled_without_a_further_write() {
    let (mut progress, block_statement) = run_steps(2);
    assert_eq!(progress.ledger_mut().take_claims(), []);
    assert_eq!(progress.ledger_mut().seal_statements().0, [block_statement]);
}

#[test]
fn block_with_an_unreported_step_is_claimed_under_another_statement() {
    let (mut progress, block_statement) = run_steps(1);
    let [(key, statement)] = progress.ledger_mut().take_claims()[..] else {
        panic!("expected 1 claim")
    };
    assert_eq!(key, progress.dependencies.hashes[0]);
    assert_ne!(statement, block_statement);
    assert_eq!(progress.ledger_mut().seal_statements().0, [statement]);
}

/// Runs a chain of three steps, each of which is first sent to a worker that fails if it is in
/// `unreported_steps`. Returns whether the job settles the statement of their block.
fn is_block_settled(unreported_steps: &[StepIndex]) -> bool {
    let mut scenario = Scenario::default();
    let first = scenario.add_step("sum", &[]);
    let second = scenario.add_step("sum", &[Edge::Strict(first)]);
    scenario.add_step("sum", &[Edge::Strict(second)]);
    let mut progress = scenario.start_run(1);
    progress.open_ledger(Some(Hash::default()));
    let send_assignments = |progress: &mut Progress| {
        while let Some((node, _)) = progress.poll_assignment() {
            progress.handle_assignment_reply(node, Ok(WorkerStatus::default()));
        }
    };
    send_assignments(&mut progress);
    for step in unreported_steps {
        progress.placement.dispatcher.unassign_step(*step, Some(0));
    }
    progress.placement.request_plan();
    progress.update_plan();
    send_assignments(&mut progress);
    let mut keys = Vec::new();
    for step in 0..3 {
        let execution = PricedExecution { procedure_prefix: 0, usage: Usage::default() };
        let key = progress.compute_resolved_key(step).unwrap();
        keys.push(key);
        let charges = vec![Charge::ClaimedReduction { key, execution, step }];
        progress.add_spending(step, Spending { charges, aborted_price: 0 });
        progress.report_execution(0, step);
    }
    let spending = progress.take_spending();
    progress.ledger_mut().add_spending(spending);
    progress.withdraw_incomplete_blocks();
    assert_eq!(progress.ledger_mut().execution_count(), 3);
    let block_statement =
        progress.dependencies.context.block_statements.unwrap().select_statement(0);
    let claims = progress.ledger_mut().take_claims();
    let claim_count = claims.iter().filter(|(key, _)| keys.contains(key)).count();
    let is_settled = progress.ledger_mut().seal_statements().0.contains(&block_statement);
    assert_eq!(claim_count, if is_settled { 0 } else { 3 });
    is_settled
}

#[test]
fn block_is_withdrawn_if_an_unreported_execution_may_have_read_an_unreported_value() {
    for unreported_steps in [&[0, 1][..], &[0, 2], &[1, 2]] {
        assert!(!is_block_settled(unreported_steps), "{unreported_steps:?}");
    }
    for unreported_steps in [&[][..], &[0], &[1], &[2]] {
        assert!(is_block_settled(unreported_steps), "{unreported_steps:?}");
    }
}

/// Starts a chain of two steps at a check rate of 1, and reports only the consumer, step 1.
fn report_consumer_first() -> Progress {
    let start_chain = || {
        let mut scenario = Scenario::default();
        let producer = scenario.add_step("sum", &[]);
        scenario.add_step("sum", &[Edge::Strict(producer)]);
        scenario.start_run(1)
    };
    let (mut progress, mut reference) = (start_chain(), start_chain());
    reference.report_execution(0, 0);
    let key = reference.compute_resolved_key(1).unwrap();
    progress.set_check_rate(1.0);
    progress.open_ledger(Some(Hash::default()));
    let mut finished = create_finished_step(0, 1, key);
    let evidence = Evidence { outcome: finished.outcome, node: 0 };
    finished.witness = Some(progress.context().create_witness(evidence, true, None));
    let execution = PricedExecution { procedure_prefix: 0, usage: Usage::default() };
    finished.charges.push(Charge::ClaimedReduction { key, execution, step: 1 });
    progress.report_step(0, (1, Binding::default()), StepResult::Finished(finished));
    progress
}

fn count_charged_executions(progress: &mut Progress) -> u64 {
    let spending = progress.take_spending();
    progress.ledger_mut().add_spending(spending);
    progress.ledger().execution_count()
}

#[test]
fn execution_is_charged_only_once_it_can_be_sampled() {
    let mut progress = report_consumer_first();
    assert_eq!(count_charged_executions(&mut progress), 0);
    assert!(progress.sample_executed_steps().is_empty());
    progress.report_execution(0, 0);
    assert_eq!(count_charged_executions(&mut progress), 1);
    assert_eq!(progress.sample_executed_steps(), [1]);
}

#[test]
fn block_is_withdrawn_if_a_reported_step_has_a_failed_input() {
    let mut progress = report_consumer_first();
    let mut finished = create_finished_step(0, 0, progress.dependencies.hashes[0]);
    finished.outcome = Outcome::Failure(hashfold_model::Failure::Exit(1));
    let execution = PricedExecution { procedure_prefix: 0, usage: Usage::default() };
    let key = progress.dependencies.hashes[0];
    finished.charges.push(Charge::ClaimedReduction { key, execution, step: 0 });
    progress.report_step(0, (0, Binding::default()), StepResult::Finished(finished));
    assert_eq!(count_charged_executions(&mut progress), 1);
    progress.withdraw_incomplete_blocks();
    let statement = progress.dependencies.context.block_statements.unwrap().select_statement(0);
    assert!(!progress.ledger_mut().seal_statements().0.contains(&statement));
}
