//! Rebuilds a run from what its workers replay to a new owner (journal/takeover.md).
//!
//! The order of the calls is: `apply_payment`, `apply_replayed_report`, `apply_record`, `adopt_steps`,
//! `open_ledger`, `update_plan`.

use super::{Progress, Sampling};
use crate::{
    BlockStatements, Epoch, Partition, PartitionMap, QueueSnapshot, StepReport, StepResult,
    WorkerStatus,
};
use hashfold_model::{NodeIndex, StepIndex};
use serde::{Deserialize, Serialize};

/// What a root's successor needs to split the run as its predecessor did.
#[derive(Default, Serialize, Deserialize)]
pub struct PartitionLayout {
    pub map: PartitionMap,
    sampling: Sampling,
}

/// A worker that now reports to the new owner.
pub struct AdoptedWorker {
    pub node: NodeIndex,
    pub status: WorkerStatus,
    pub snapshot: QueueSnapshot,
}

impl Progress {
    /// Applies the report of a first execution that `node` sent to an earlier owner.
    pub fn apply_replayed_report(&mut self, node: NodeIndex, report: StepReport) {
        let StepReport { step, binding, result: StepResult::Finished(mut finished) } = report
        else {
            return;
        };
        // This owner has not followed the value's replicas since they were written.
        finished.durability = crate::OutputDurability::Cached;
        self.placement.dispatcher.expect_earlier_report(step, binding);
        self.handle_finished_step((node, false), step, finished);
        self.dispatch_events();
    }

    /// Takes the steps of `workers` as assigned. The workers have claimed keys under `blocks`.
    pub fn adopt_steps(&mut self, workers: &[AdoptedWorker], blocks: Option<BlockStatements>) {
        self.billing.adopted_blocks = blocks;
        self.placement.adopt_steps(&self.dependencies, workers);
        // No plan here demands a hit that only other partitions read.
        for step in self.placement.partition.boundary_steps.iter().copied() {
            if self.dependencies.steps[step].record.is_unconfirmed() {
                self.dependencies.queue_computation_record(step);
            }
        }
    }

    pub fn is_import(&self, step: StepIndex) -> bool {
        self.dependencies.steps[step].is_import()
    }

    pub fn create_layout(&self, map: PartitionMap) -> PartitionLayout {
        PartitionLayout { map, sampling: self.verification.sampling }
    }

    /// Like [`Self::split_run`], before any plan. The partitions have no homes, so their
    /// owners demand each import explicitly.
    pub fn resume_split(&mut self, layout: &PartitionLayout, epochs: &[Epoch]) -> Vec<Partition> {
        self.verification.sampling = layout.sampling;
        self.split_run(&layout.map, epochs)
    }

    /// For an owner: tells the workers that `root` has resumed the job, and caches its lazy thunks.
    pub fn follow_root(&mut self, root: NodeIndex) {
        let context = &mut self.dependencies.context;
        (context.is_resumed, context.thunk_holders) = (true, [root][..].into());
        context.lazy_limits.iter_mut().for_each(|limits| limits.holder = root);
        for node in Vec::from_iter(self.iterate_worker_totals().map(|(node, _)| node)) {
            self.request_contact(node);
        }
    }
}
