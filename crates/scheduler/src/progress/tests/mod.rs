//! Drives a [`Progress`] with scripted reports and a virtual clock.

mod balancing;
mod large_cluster;
mod misses;
mod planning;
mod stealing;

use super::Progress;
use crate::{FinishedStep, PlacementPolicy, Report, RunContext, StepReport, StepResult};
use crate::{WorkerCapacity, WorkerStatus};
use hashfold_model::{
    Application, Edge, GraphBuilder, Handle, JobId, Kind, Limits, Location, NodeIndex, NodeList,
    Operation, Outcome, StepIndex, TenantId,
};
use std::{sync::Arc, time::Duration};

const MEGABYTE: u64 = 1_000_000;

fn create_handle(name: &str, size: u64) -> Handle {
    Handle { kind: Kind::Blob, size, hash: Kind::Blob.hash_bytes(name.as_bytes()) }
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
        let create_worker = |node| WorkerCapacity { node, slot_count: 1 };
        progress.set_workers((0..worker_count).map(create_worker).collect());
        progress.update_plan();
        progress
    }
}

impl Progress {
    fn list_assigned_steps(&self, node: NodeIndex) -> Vec<StepIndex> {
        let is_assigned = |step: &StepIndex| self.steps[*step as usize].worker == Some(node);
        self.topology.order().iter().copied().filter(is_assigned).collect()
    }

    fn get_assignee(&self, step: StepIndex) -> NodeIndex {
        self.steps[step as usize].worker.expect("the step is assigned")
    }

    /// Overrides the plan.
    fn reassign_step(&mut self, step: StepIndex, node: NodeIndex) {
        self.unassign_step(step, None);
        self.assign_step(step, node, true);
    }

    /// Reports that the step's worker executed it in `duration_ms`. The clock does not advance.
    fn report_execution(&mut self, step: StepIndex, duration_ms: u64) {
        let node = self.get_assignee(step);
        let finished = FinishedStep {
            key_prefix: self.compute_resolved_key(step).unwrap().get_prefix(),
            outcome: Outcome::Value(create_handle(&format!("result {step}"), 8)),
            holders: [node][..].into(),
            executor: node,
            was_executed: true,
            witness: None,
            duration_us: 1000 * duration_ms,
            is_durable: false,
            charges: Default::default(),
            diagnostic: String::new(),
        };
        let steps = vec![StepReport { step, result: StepResult::Finished(finished) }];
        let status = WorkerStatus { execution_count: 1, ..WorkerStatus::default() };
        self.handle_report(node, Report { steps, status });
    }

    fn rebalance_after(&mut self, delay_ms: u64) {
        self.set_time(self.now + Duration::from_millis(delay_ms));
        self.rebalance();
        if self.needs_replanning() {
            self.update_plan();
        }
    }
}
