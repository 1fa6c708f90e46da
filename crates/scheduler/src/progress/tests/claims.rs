//! Which statements a job settles when its workers claim keys.

use super::*;
use crate::{Charge, Spending};
use hashfold_model::{Hash, PricedExecution, StatementId, Usage};

/// Runs the first `reported_count` of two steps. Returns the statement of their block.
fn run_steps(reported_count: StepIndex) -> (Progress, StatementId) {
    let mut scenario = Scenario::default();
    (0..2).for_each(|_| _ = scenario.add_step("sum", &[]));
    let mut progress = scenario.start_run(1);
    progress.open_ledger(Some(Hash::default()), false);
    for step in 0..reported_count {
        let execution = PricedExecution { procedure_prefix: 0, usage: Usage::default() };
        let key = progress.hashes[step as usize];
        let charges = vec![Charge::ClaimedReduction { key, execution, step }];
        progress.add_spending(step, Spending { charges, aborted_price: 0 });
        progress.report_execution(0, step);
    }
    let spending = progress.take_spending();
    progress.ledger.add_spending(spending);
    progress.withdraw_incomplete_blocks();
    assert_eq!(progress.ledger.execution_count(), u64::from(reported_count));
    let statement = progress.context.block_statements.unwrap().select_statement(0);
    (progress, statement)
}

#[test]
fn complete_block_is_settled_without_a_further_write() {
    let (mut progress, block_statement) = run_steps(2);
    assert_eq!(progress.ledger.take_claims(), []);
    assert_eq!(progress.ledger.seal_statements().0, [block_statement]);
}

#[test]
fn block_with_an_unreported_step_is_claimed_under_another_statement() {
    let (mut progress, block_statement) = run_steps(1);
    let [(key, statement)] = progress.ledger.take_claims()[..] else { panic!("expected 1 claim") };
    assert_eq!(key, progress.hashes[0]);
    assert_ne!(statement, block_statement);
    assert_eq!(progress.ledger.seal_statements().0, [statement]);
}
