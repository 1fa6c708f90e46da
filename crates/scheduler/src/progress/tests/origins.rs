//! Which origins a job writes before it finishes.

use super::*;
use crate::RecordSummary;
use hashfold_model::{Origin, StepRecord};

#[test]
fn origin_that_an_earlier_coordinator_wrote_is_written_again() {
    let mut scenario = Scenario::default();
    (0..2).for_each(|_| _ = scenario.add_step("sum", &[]));
    let mut progress = scenario.start_run(1);
    for (step, job) in [(0, progress.context.job), (1, JobId([1; 16]))] {
        let origins = [Origin::new(TenantId(0), job, false)].into();
        let record = StepRecord { origins, ..StepRecord::default() };
        let summary = RecordSummary::new(record, &progress.context, false, &Default::default());
        progress.apply_record(step, &summary, false);
    }
    progress.queue_remaining_origins();
    let keys = Vec::from_iter(progress.take_records().iter().map(|record| *record.key()));
    assert_eq!(keys, progress.hashes[..1]);
}
