//! Which origins a job writes before it ends.

use super::*;
use crate::RecordSummary;
use hashfold_model::{DiagnosticBudget, Origin, StepRecord};

#[test]
fn an_origin_that_no_payment_confirms_is_written_again() {
    for is_paid in [false, true] {
        let mut scenario = Scenario::default();
        let step = scenario.add_step("sum", &[]);
        let mut progress = scenario.start_run(1);
        let origin = Origin::new(
            progress.dependencies.context.tenant,
            progress.dependencies.context.job,
            is_paid,
        );
        let record = StepRecord { origins: [origin].into(), ..StepRecord::default() };
        let summary = RecordSummary::new(
            record,
            &progress.dependencies.context,
            is_paid,
            &DiagnosticBudget::default(),
        );
        progress.apply_record(step, &summary, false);
        progress.queue_remaining_origins();
        assert_eq!(progress.take_records().len(), usize::from(!is_paid));
    }
}
