//! Drives a [`Progress`] with scripted reports and a virtual clock.

mod claims;
mod dispatch;
mod full_disks;
mod larger_workers;
mod misses;
mod origins;
mod partitions;
mod sizes;
mod takeover;
mod worker_losses;

use super::Progress;
use crate::{
    AbortReason, Binding, DiskShortage, Refusal, RetryReason, WorkerCapacity, WorkerStatus,
};
use crate::{FinishedStep, PlacementPolicy, Report, RunContext, StepReport, StepResult};
use hashfold_model::{
    Application, Edge, GraphBuilder, Handle, Hash, JobId, Kind, Limit, Limits, Location, NodeIndex,
    Operation, Outcome, StepIndex, TenantId,
};
use std::{sync::Arc, time::Duration};

const MEGABYTE: u64 = 1_000_000;

fn create_handle(name: &str, size: u64) -> Handle {
    Handle { kind: Kind::Blob, size, hash: Kind::Blob.hash_bytes(name.as_bytes()) }
}

fn create_workers(count: u32) -> Vec<WorkerCapacity> {
    (0..count).map(|node| WorkerCapacity { node, slot_count: 1 }).collect()
}

fn create_retry(reason: RetryReason) -> StepResult {
    StepResult::Unable(reason, Default::default())
}

fn create_disk_failure(shortage: DiskShortage) -> StepResult {
    create_retry(RetryReason::DiskSpace { required_bytes: MEGABYTE, shortage })
}

fn create_finished_step(node: NodeIndex, step: StepIndex, resolved_key: Hash) -> FinishedStep {
    FinishedStep {
        key_prefix: resolved_key.get_prefix(),
        outcome: Outcome::Value(create_handle(&format!("result {step}"), 8)),
        holders: [node][..].into(),
        executor: node,
        was_executed: true,
        witness: None,
        hit_witness: None,
        is_unchecked_hit: false,
        is_check: false,
        durability: crate::OutputDurability::Cached,
        charges: Default::default(),
        diagnostic: String::new(),
    }
}

/// A graph whose steps are all outputs, with the locations of its inputs.
#[derive(Default)]
struct Scenario {
    builder: GraphBuilder,
    locations: Vec<(u32, Location)>,
    steps: Vec<StepIndex>,
}

impl Scenario {
    fn add_object(&mut self, name: &str, size: u64, holders: &[NodeIndex]) -> Edge {
        let handle = create_handle(name, size);
        let index = self.builder.add_object(handle.hash);
        self.locations.push((index, Location { handle, holders: holders.into() }));
        Edge::Object(index)
    }

    fn add_input(&mut self, size: u64, holders: &[NodeIndex]) -> Edge {
        self.add_object(&format!("input {}", self.locations.len()), size, holders)
    }

    fn add_operation(&mut self, operation: &Operation, edges: &[Edge]) -> StepIndex {
        let step = self.builder.add_step(operation, edges, Limits::default()).unwrap();
        self.steps.push(step);
        step
    }

    fn add_step(&mut self, procedure: &str, inputs: &[Edge]) -> StepIndex {
        let edges = [&[self.add_object("module", 100, &[])], inputs].concat();
        let application = Application {
            args: vec![procedure.into(), self.steps.len().to_string()],
            paths: (0..inputs.len()).map(|index| format!("/in/{index:04}")).collect(),
            ..Application::default()
        };
        self.add_operation(&Operation::Apply(application), &edges)
    }

    /// Plans the graph on workers with one slot each.
    fn start_run(self, worker_count: u32) -> Progress {
        let (graph, hashes) = self.builder.finish();
        let context = RunContext::new(JobId(Default::default()), TenantId(0), 0);
        let options = (0, PlacementPolicy::Planned, 0);
        let mut progress =
            Progress::new(Arc::new(graph), Arc::new(hashes), self.steps, context, options);
        self.locations.into_iter().for_each(|(index, at)| progress.set_object(index, at));
        progress.set_workers(create_workers(worker_count));
        progress.update_plan();
        progress
    }
}

impl Progress {
    fn get_assignee(&self, step: StepIndex) -> NodeIndex {
        self.placement.dispatcher.find_worker(step).expect("the step is assigned")
    }

    fn report_step(
        &mut self,
        node: NodeIndex,
        (step, binding): (StepIndex, Binding),
        result: StepResult,
    ) {
        let steps = vec![StepReport { step, binding, result }];
        self.handle_report(node, Report { steps, status: WorkerStatus::default() });
    }

    fn report_execution(&mut self, node: NodeIndex, step: StepIndex) {
        let finished = create_finished_step(node, step, self.compute_resolved_key(step).unwrap());
        self.report_step(node, (step, Binding::default()), StepResult::Finished(finished));
    }

    fn handle_missing_input(
        &mut self,
        node: NodeIndex,
        step: StepIndex,
        missing: crate::MissingInput,
    ) {
        self.placement.handle_missing_input(
            &mut self.dependencies,
            &self.verification,
            node,
            step,
            missing,
        );
    }

    fn build_assignment(&mut self, max_bytes: u64) -> Option<(NodeIndex, crate::Assignment)> {
        let result =
            self.placement.build_assignment(&mut self.dependencies, &self.verification, max_bytes);
        self.dispatch_events();
        result
    }
}
