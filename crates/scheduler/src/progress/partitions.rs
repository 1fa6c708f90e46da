//! The methods of [`Progress`] for the owners of a partitioned run, the root among them.

use super::Progress;
use super::boundary::Boundary;
use super::dependencies::Precedent;
use crate::partition::SealedCharges;
use crate::{
    Acknowledgement, DemandLevel, Epoch, OwnerMessage, Partition, PartitionIndex, PlacementPolicy,
    RunContext, Seal, Topology,
};
use hashfold_model::{Handle, Location, NodeIndex, StepIndex};
use std::{collections::BTreeSet, sync::Arc};

const NO_PARTITION: &str = "the run is not that of a partition";

/// The methods that concern other owners panic in any other run.
impl Progress {
    /// Like [`Self::new`]. `epochs` has the current epoch of each partition.
    pub fn from_partition(
        mut partition: Partition,
        epochs: &[Epoch],
        context: RunContext,
        planning: (NodeIndex, PlacementPolicy, u64),
    ) -> Self {
        let (graph, hashes) = partition.decode_graph();
        let outputs = std::mem::take(&mut partition.outputs);
        let exported_steps = partition.exports.iter().map(|export| export.step);
        let sinks = Vec::from_iter(exported_steps.chain(outputs.iter().copied()));
        let topology = Arc::new(Topology::new(&graph, &sinks));
        let mut run =
            Self::with_topology(graph.into(), hashes.into(), outputs, topology, context, planning);
        run.verification.sampling = partition.sampling;
        run.open_boundary(&mut partition, epochs);
        for (index, placement) in (0..).zip(partition.object_placements) {
            let Some((kind, size, holders)) = placement else { continue };
            let handle = Handle { kind, size, hash: run.graph().objects()[index as usize] };
            run.set_object(index, Location { handle, holders });
        }
        partition.literals.into_iter().for_each(|(index, bytes)| run.set_literal(index, bytes));
        partition.unlimited_steps.into_iter().for_each(|step| run.lift_limits(step));
        // The root has decided which demands of these are paid.
        for (steps, precedent) in
            [(partition.implied_steps, Precedent::Implied), (partition.paid_steps, Precedent::Paid)]
        {
            steps.into_iter().for_each(|step| run.dependencies.steps[step].precedent = precedent);
        }
        run
    }

    /// Takes the plan and the exports of `partition`.
    pub(super) fn open_boundary(&mut self, partition: &mut Partition, epochs: &[Epoch]) {
        self.dependencies.has_shared_budget = self.context().budget.is_some();
        self.dependencies.context.is_partitioned = true;
        self.allow_persistence(false);
        self.boundary = Some(Box::new(Boundary::new(partition, epochs)));
        let Partition { imports, exports, shared_steps, plan, .. } = partition;
        imports.iter().for_each(|import| self.dependencies.steps.mark_import(import.step));
        self.placement.dispatcher.use_partition_probe_interval();
        let placement = &mut self.placement.partition;
        let homes = plan.iter().map(|planned| planned.home);
        placement.home_range =
            homes.clone().min().unwrap_or(0)..homes.max().map_or(0, |home| home + 1);
        placement.root_plan = std::mem::take(plan);
        let exported_steps = exports.iter().map(|export| export.step);
        placement.boundary_steps =
            imports.iter().map(|import| import.step).chain(exported_steps).collect();
        placement.export_demands =
            (exports.iter().filter(|export| !export.consumers.homes.is_empty()))
                .map(|export| (export.step, DemandLevel::Outcome))
                .collect();
        placement.shared_steps = shared_steps.drain(..).collect();
        for export in exports.drain(..) {
            placement.export_routes.entry(export.step).or_default().exports.push(export);
        }
    }

    pub(super) fn boundary(&self) -> &Boundary {
        self.boundary.as_ref().expect(NO_PARTITION)
    }

    fn boundary_mut(&mut self) -> &mut Boundary {
        self.boundary.as_mut().expect(NO_PARTITION)
    }

    /// The next batch of entries for an owner that has acknowledged the last one. Pass its reply to
    /// [`Self::handle_acknowledgement`].
    pub fn poll_owner_message(&mut self) -> Option<OwnerMessage> {
        self.boundary_mut().exchange.poll_message()
    }

    /// Returns `None`, and changes nothing, unless the run is a partition and both epochs of `message`
    /// are current.
    pub fn handle_owner_message(&mut self, message: OwnerMessage) -> Option<Acknowledgement> {
        let (entries, acknowledgement) =
            self.boundary.as_mut()?.exchange.accept_message(message)?;
        let (sender, _) = acknowledgement.sender;
        for entry in entries {
            let boundary = self.boundary.as_mut().expect(NO_PARTITION);
            boundary.apply_entry(&mut self.dependencies, &mut self.placement, sender, entry);
            self.dispatch_events();
        }
        Some(acknowledgement)
    }

    pub fn handle_acknowledgement(&mut self, acknowledgement: Acknowledgement) {
        self.boundary_mut().exchange.handle_acknowledgement(acknowledgement);
    }

    /// Makes `poll_owner_message` repeat the unacknowledged entries. Call it after a failed call.
    pub fn resend_entries(&mut self) {
        self.boundary_mut().exchange.resend_entries();
    }

    /// The root has replaced the owner of `partition`. An epoch that is not new changes nothing.
    pub fn advance_epoch(&mut self, partition: PartitionIndex, epoch: Epoch) {
        let boundary = self.boundary.as_mut().expect(NO_PARTITION);
        boundary.advance_epoch(&self.dependencies, &self.placement, partition, epoch);
    }

    /// Translates the `cause` of a resolution to the step of the whole graph that has the error.
    pub fn get_global_cause(&self, cause: StepIndex) -> StepIndex {
        self.boundary.as_ref().map_or(cause, |boundary| boundary.get_global_cause(cause))
    }

    pub fn get_global_object(&self, index: u32) -> u32 {
        self.boundary().global_objects[index as usize]
    }

    /// Whether a lost value here is needed for a long chain of lost values in other partitions. Each
    /// link takes a probe and a round trip, so one run of the whole graph recomputes them sooner.
    pub fn has_deep_recomputation(&self) -> bool {
        self.boundary().has_deep_recomputation
    }

    /// The steps that have a fault of their own. A root also lists those that it has merged.
    pub fn list_faulted_steps(&self) -> Vec<StepIndex> {
        let mut steps = self.dependencies.list_faulted_steps();
        steps.retain(|step| match self.root {
            Some(_) => self.get_global_cause(*step) == *step,
            None => !self.dependencies.steps[*step].is_import(),
        });
        steps
    }

    /// Seals the ledger, whose reads and claims must all be answered. The run has applied the
    /// cluster's first `fault_count` faults. See [`crate::SealRejection::SharedPrefixes`].
    pub fn create_seal(&mut self, fault_count: u64, shared_prefixes: &BTreeSet<u64>) -> Seal {
        let is_finished = self.is_finished() && !self.lacks_required_check();
        let answered_steps =
            self.billing.list_answered_steps(&self.dependencies, &self.verification);
        let (_, modules) = self.compute_itemized_bill();
        let charges = SealedCharges::new(self.ledger_mut(), answered_steps, shared_prefixes);
        let boundary = self.boundary_mut();
        Seal {
            partition: boundary.exchange.partition(),
            epochs: boundary.exchange.list_epochs(),
            queued_counts: boundary.exchange.list_queued_counts(),
            applied_counts: boundary.exchange.list_applied_counts(),
            fault_count,
            has_unconfirmed_import: boundary.has_unconfirmed_import(),
            is_finished,
            modules,
            charges,
        }
    }

    /// An output of another partition may depend on any step here.
    fn lacks_required_check(&self) -> bool {
        self.context().executes_twice
            && self.demanded_steps().iter().any(|step| {
                self.dependencies.steps[*step].is_checkable()
                    && !self.verification.is_checked(*step)
            })
    }
}
