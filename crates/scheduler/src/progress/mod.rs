//! A coordinator's knowledge of one run. It is soft state: a successor rebuilds it from records.
//!
//! It has four parts, each with its own state: [`Dependencies`], [`Verification`], [`Placement`] and
//! [`Billing`]. A part uses only the earlier ones, which its methods take as arguments. A change
//! reaches the later ones as a [`StepEvent`](dependencies::StepEvent), or as a typed return value.
//! The run of a partition has a fifth part, its [`Boundary`].

mod api;
mod billing;
mod boundary;
mod checks;
mod costly_values;
mod dependencies;
mod merging;
mod partitions;
mod placement;
mod reports;
mod resumption;
mod root;
mod shared_budget;
mod status;
mod takeover;
#[cfg(test)]
mod tests;
mod verification;

pub use dependencies::{
    ComputationRecord, FaultVisibility, Inheritance, Manifest, RecordSummary, StepError,
    StepResolution,
};
pub use merging::PartitionOutcomes;
pub use placement::{PinHolder, ValueRequests};
pub use status::{Blocker, RunStatus};
pub use takeover::{AdoptedWorker, PartitionLayout};
pub use verification::CheckPurpose;
pub(crate) use verification::Sampling;

use crate::{PlacementPolicy, RegisteredAwait, RunContext, Topology, WorkerStatus};
use billing::Billing;
use boundary::Boundary;
use dependencies::Dependencies;
use hashfold_model::{Graph, Hash, NodeIndex, StepIndex};
use placement::Placement;
use std::sync::Arc;
use verification::Verification;

/// No event is pending between two calls.
pub struct Progress {
    dependencies: Dependencies,
    verification: Verification,
    placement: Placement,
    billing: Billing,
    boundary: Option<Box<Boundary>>,
    root: Option<Box<root::RootState>>,
}

impl Progress {
    /// Call the `apply_*` methods and `set_object` with what is known, then `update_plan`.
    pub fn new(
        graph: Arc<Graph>,
        hashes: Arc<Vec<Hash>>,
        outputs: Vec<StepIndex>,
        context: RunContext,
        planning: (NodeIndex, PlacementPolicy, u64),
    ) -> Self {
        let topology = Arc::new(Topology::new(&graph, &outputs));
        Self::with_topology(graph, hashes, outputs, topology, context, planning)
    }

    /// Like [`Self::new`], with the topology of `graph` and `outputs`.
    pub fn with_topology(
        graph: Arc<Graph>,
        hashes: Arc<Vec<Hash>>,
        outputs: Vec<StepIndex>,
        topology: Arc<Topology>,
        context: RunContext,
        (local_node, policy, seed): (NodeIndex, PlacementPolicy, u64),
    ) -> Self {
        // A resampling must draw the thunks whose checks were lost.
        let job_seed = u64::from_le_bytes(*context.job.0.first_chunk().expect("16 bytes"));
        Self {
            verification: Verification::new(if context.depth > 0 { job_seed } else { seed }),
            placement: Placement::new(&graph, &context, policy, seed),
            billing: Billing::default(),
            boundary: None,
            root: None,
            dependencies: Dependencies::new(graph, hashes, outputs, topology, context, local_node),
        }
    }

    pub fn graph(&self) -> &Arc<Graph> {
        &self.dependencies.graph
    }

    pub fn hashes(&self) -> &Arc<Vec<Hash>> {
        &self.dependencies.hashes
    }

    pub fn context(&self) -> &RunContext {
        &self.dependencies.context
    }

    /// Call it before the first assignment, which carries the context.
    pub fn set_registered_awaits(&mut self, registered_awaits: Vec<RegisteredAwait>) {
        self.dependencies.context.registered_awaits = registered_awaits;
    }

    pub fn outputs(&self) -> &[StepIndex] {
        self.dependencies.outputs.steps()
    }

    /// The steps that the outputs demand, in topological order.
    pub fn demanded_steps(&self) -> &[StepIndex] {
        self.dependencies.topology.order()
    }

    /// Whether the output is complete, and was executed twice if the job asks for that.
    pub fn is_output_returnable(&self, step: StepIndex) -> bool {
        self.dependencies.is_output_complete(step)
            && (self.dependencies.steps[step].is_import()
                || self.verification.has_required_check(&self.dependencies, step))
    }

    /// Whether every output is complete and every check has finished. It covers other partitions only
    /// on a root that has their seals.
    pub fn is_finished(&mut self) -> bool {
        self.dependencies.are_outputs_complete()
            && self.verification.is_empty()
            && !self.dependencies.has_open_demand()
            && self.boundary.as_ref().is_none_or(|boundary| !boundary.awaits_successor())
            && self.find_job_seal().is_none_or(|seal| seal.is_finished)
    }

    /// Each worker's totals over all its sessions.
    pub fn iterate_worker_totals(&self) -> impl Iterator<Item = (NodeIndex, WorkerStatus)> + '_ {
        self.placement.dispatcher.iterate_totals()
    }

    /// The states of up to `limit` steps that keep the run from finishing, for a debug log.
    pub fn describe_open_steps(&self, limit: usize) -> Vec<String> {
        let is_open = |step: &&StepIndex| {
            let state = &self.dependencies.steps[**step];
            self.placement.dispatcher.find_worker(**step).is_some()
                || state.is_lost()
                || state.is_reported()
                || state.is_output() && !self.dependencies.is_output_complete(**step)
        };
        let describe = |step: &StepIndex| {
            let (operation, edges) = (
                self.dependencies.graph.get_operation(*step),
                self.dependencies.graph.get_edges(*step),
            );
            let (state, placement) =
                (&self.dependencies.steps[*step], self.placement.dispatcher.get_placement(*step));
            format!("{step}: {operation:?} {edges:?} {state:?} {placement:?}")
        };
        self.dependencies
            .topology
            .order()
            .iter()
            .filter(is_open)
            .take(limit)
            .map(describe)
            .collect()
    }

    /// Takes time linear in the graph.
    ///
    /// # Panics
    /// If a count that is kept incrementally is wrong.
    pub fn check_invariants(&self) {
        self.dependencies.check_invariants();
        self.placement.dispatcher.check_invariants();
        self.verification.check_invariants(&self.dependencies.steps);
    }

    /// Uses the record under the step's computation hash. Call it in ascending step order.
    ///
    /// With `requires_ancestors`, a hit counts only if its demands are hits too, so that every
    /// key that it depends on is compared with the faults and the suspects.
    pub fn apply_record(
        &mut self,
        step: StepIndex,
        record: &RecordSummary,
        requires_ancestors: bool,
    ) {
        if self.dependencies.apply_record(step, record, requires_ancestors) {
            self.verification.sample_hit(&self.dependencies, step, record);
            self.billing.charge_hit(&self.dependencies, step, record);
            self.dispatch_events();
        } else if let Some(node) = record.doubted_executor {
            self.placement.avoid_worker(step, node);
        }
    }

    /// Settles the steps that `inheritance` has a value for. Call it before every other `apply_*`.
    pub fn apply_inheritance(&mut self, inheritance: &Inheritance) {
        self.dependencies.apply_inheritance(inheritance);
        self.billing.count_inherited_steps(self.dependencies.steps.settled_count());
    }

    /// It is valid once the job's records are acknowledged and its statements are settled.
    pub fn create_manifest(&self) -> Manifest {
        self.dependencies.create_manifest(|step| self.is_beyond_budget(step))
    }
}
