//! The methods of [`Progress`] for the root and the owners of a partitioned run.

use super::Progress;
use super::boundary::Boundary;
use super::dependencies::{ComputationRecord, Precedent, Role};
use crate::partition::{SealedCharges, split_graph};
use crate::{
    Acknowledgement, DemandLevel, EntryWatermark, Epoch, OwnerMessage, Partition, PartitionIndex,
    PartitionMap, PlacementPolicy, PlannedStep, RunContext, Seal, Topology,
};
use hashfold_model::{NodeIndex, StepIndex};
use std::{collections::BTreeSet, sync::Arc};

const NO_PARTITION: &str = "the run was not created by `Progress::from_partition`";

/// For the root's run of the whole graph, between `update_plan` and the first `poll_assignment`.
impl Progress {
    /// See [`PartitionMap::from_plan`]. A run that cannot be split gets only the root's partition.
    pub fn create_partition_map(&self, range_count: u8) -> PartitionMap {
        let range_count = if self.is_splittable() { range_count } else { 0 };
        PartitionMap::from_plan(self.graph().step_count(), &self.list_planned_steps(), range_count)
    }

    /// A budget needs one order of all charges, and a nested run one list of its keys.
    fn is_splittable(&self) -> bool {
        let context = self.context();
        context.budget.is_none() && context.depth == 0 && !context.is_check
    }

    fn list_planned_steps(&self) -> Vec<PlannedStep> {
        let describe_step = |step| {
            let state = &self.dependencies.steps[step];
            let home = self.placement.dispatcher.find_worker(step)?;
            state.is_pending().then_some(PlannedStep { step, home, rank: state.rank })
        };
        (0..self.graph().step_count() as StepIndex).filter_map(describe_step).collect()
    }

    /// The partitions of `map`, in order. They have no outcomes: the root applies its records to the
    /// run of its own partition again, and every owner applies the faults.
    ///
    /// # Panics
    /// If `map` is of another graph, or divides a run that cannot be split.
    pub fn split_run(&self, map: &PartitionMap) -> Vec<Partition> {
        assert!(self.is_splittable() || map.count_partitions() == 1, "the run cannot be split");
        let description = (&**self.graph(), &self.hashes()[..], &*self.dependencies.topology);
        let mut partitions =
            split_graph(description, self.outputs(), &self.list_planned_steps(), map);
        let objects = &self.placement.objects;
        for partition in &mut partitions {
            for (index, global) in (0..).zip(&partition.global_objects) {
                let location = objects.locations[*global as usize].clone();
                partition.locations.extend(location.map(|location| (index, location)));
                let literal = objects.literals.get(global);
                partition.literals.extend(literal.map(|bytes| (index, bytes.clone())));
            }
            for (step, global) in (0..).zip(&partition.global_steps) {
                match self.dependencies.steps[*global].precedent {
                    Precedent::None => {}
                    Precedent::Finished => partition.unlimited_steps.push(step),
                    Precedent::Paid => partition.paid_steps.push(step),
                }
            }
        }
        partitions
    }
}

/// For an owner. The methods that concern other owners panic in any other run.
impl Progress {
    /// Like [`Self::new`]. `epochs` has the current epoch of each partition.
    pub fn from_partition(
        partition: Partition,
        epochs: &[Epoch],
        context: RunContext,
        planning: (NodeIndex, PlacementPolicy, u64),
    ) -> Self {
        let (hashes, boundary) = (partition.compute_hashes(), Boundary::new(&partition, epochs));
        let Partition { graph, outputs, imports, exports, .. } = partition;
        let exported_steps = exports.iter().map(|export| export.step);
        let sinks = Vec::from_iter(exported_steps.clone().chain(outputs.iter().copied()));
        let topology = Arc::new(Topology::new(&graph, &sinks));
        let mut run =
            Self::with_topology(graph.into(), hashes.into(), outputs, topology, context, planning);
        run.boundary = Some(Box::new(boundary));
        imports.iter().for_each(|import| run.dependencies.steps[import.step].role = Role::Import);
        let placement = &mut run.placement.partition;
        placement.root_plan = partition.plan;
        placement.boundary_steps =
            imports.iter().map(|import| import.step).chain(exported_steps).collect();
        placement.export_demands = (exports.iter().filter(|export| export.has_planned_consumer))
            .map(|export| (export.step, DemandLevel::Outcome))
            .collect();
        partition
            .locations
            .into_iter()
            .for_each(|(index, location)| run.set_object(index, location));
        partition.literals.into_iter().for_each(|(index, bytes)| run.set_literal(index, bytes));
        partition.unlimited_steps.into_iter().for_each(|step| run.lift_limits(step));
        partition.paid_steps.into_iter().for_each(|step| run.apply_payment(step));
        run
    }

    fn boundary_mut(&mut self) -> &mut Boundary {
        self.boundary.as_mut().expect(NO_PARTITION)
    }

    /// Replaces `take_records`. Pass the watermark to [`Self::release_entries`] once these records
    /// and all earlier ones are acknowledged, so that no importer's record precedes them (I7).
    pub fn take_records_with_watermark(&mut self) -> (Vec<ComputationRecord>, EntryWatermark) {
        (self.take_records(), self.boundary_mut().exchange.watermark())
    }

    pub fn release_entries(&mut self, watermark: EntryWatermark) {
        self.boundary_mut().exchange.release_entries(watermark);
    }

    /// The next batch of released entries. Pass its reply to [`Self::handle_acknowledgement`].
    pub fn poll_owner_message(&mut self) -> Option<OwnerMessage> {
        self.boundary_mut().exchange.poll_message()
    }

    /// Returns `None`, and changes nothing, unless both epochs of `message` are current.
    pub fn handle_owner_message(&mut self, message: OwnerMessage) -> Option<Acknowledgement> {
        let (entries, acknowledgement) = self.boundary_mut().exchange.accept_message(message)?;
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

    /// Makes `poll_owner_message` repeat the unacknowledged entries. Call it periodically.
    pub fn resend_entries(&mut self) {
        self.boundary_mut().exchange.resend_entries();
    }

    /// The root has replaced the owner of `partition`. An epoch that is not new changes nothing.
    pub fn advance_epoch(&mut self, partition: PartitionIndex, epoch: Epoch) {
        let boundary = self.boundary.as_mut().expect(NO_PARTITION);
        boundary.advance_epoch(&self.dependencies, partition, epoch);
    }

    /// Translates the `cause` of a resolution to the step of the whole graph that has the error.
    pub fn get_global_cause(&self, cause: StepIndex) -> StepIndex {
        self.boundary.as_ref().map_or(cause, |boundary| boundary.get_global_cause(cause))
    }

    /// Whether the last plan needed an import that is still pending or lost. A fork for checks has
    /// no exporter to ask, so it cannot finish then.
    pub fn is_waiting_for_imports(&self) -> bool {
        self.placement.partition.import_demands.iter().any(|(step, _)| {
            let state = &self.dependencies.steps[*step];
            state.cause.is_none() && (state.is_pending() || state.is_lost())
        })
    }

    /// Seals the ledger, whose reads and claims must all be answered. The run has applied the
    /// cluster's first `fault_count` faults. See [`crate::SealRejection::SharedPrefixes`].
    pub fn create_seal(&mut self, fault_count: u64, shared_prefixes: &BTreeSet<u64>) -> Seal {
        let is_finished = self.is_finished() && !self.lacks_required_check();
        let charges = SealedCharges::new(self.ledger_mut(), shared_prefixes);
        let boundary = self.boundary_mut();
        Seal {
            partition: boundary.exchange.partition(),
            epochs: boundary.exchange.list_epochs(),
            queued_counts: boundary.exchange.list_queued_counts(),
            applied_counts: boundary.exchange.list_applied_counts(),
            fault_count,
            has_unconfirmed_import: boundary.has_unconfirmed_import(),
            is_finished,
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
