//! The methods of [`Progress`] that one part implements and documents.

use super::Progress;
use super::dependencies::{
    ComputationRecord, FaultVisibility, Inheritance, StepError, StepResolution,
};
use super::placement::{PinHolder, ValueRequests};
use crate::{Assignment, Ledger, Refusal, Spending, WaitReason, WorkerCapacity, WorkerStatus};
use bytes::Bytes;
use hashfold_model::{
    Edge, Graph, Hash, Limits, Location, Map, NodeIndex, Outcome, Resources, Set, StepIndex,
    Witness,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// See `Dependencies`.
impl Progress {
    pub fn has_partial_cost(&self) -> bool {
        self.dependencies.has_partial_cost()
    }

    pub fn find_final_abort(&self) -> Option<&StepError> {
        self.dependencies.find_final_abort()
    }

    pub fn apply_faults(&mut self, find_fault: impl Fn(&Hash) -> Option<FaultVisibility>) {
        self.dependencies.apply_faults(find_fault);
        self.dispatch_events();
    }

    pub fn apply_publication(&mut self, step: StepIndex, outcome: Outcome) {
        self.dependencies.apply_publication(step, outcome);
        self.dispatch_events();
    }

    pub fn apply_selection(&mut self, step: StepIndex, location: Location) {
        self.dependencies.apply_selection(step, location);
        self.dispatch_events();
    }

    pub fn apply_known_origin(&mut self, step: StepIndex) {
        self.dependencies.apply_known_origin(step);
    }

    pub fn get_limits(&self, step: StepIndex) -> Limits {
        self.dependencies.get_limits(step)
    }

    pub fn lift_limits(&mut self, step: StepIndex) {
        self.dependencies.lift_limits(step);
    }

    pub fn apply_payment(&mut self, step: StepIndex) {
        self.dependencies.apply_payment(step);
    }

    /// Makes these resolved keys free. Call it before `open_ledger`.
    pub fn exempt_keys(&mut self, keys: Vec<Hash>) {
        self.billing.exempt_keys = keys;
    }

    /// `lazy_limits` has no limits for `steps`. Call it before the first assignment.
    pub fn lift_lazy_limits(
        &mut self,
        steps: Vec<StepIndex>,
        lazy_limits: Option<crate::LazyLimits>,
    ) {
        self.billing.unlimited_lazy_steps = steps;
        self.dependencies.context.lazy_limits = lazy_limits;
    }

    pub fn unlimited_lazy_steps(&self) -> &[StepIndex] {
        &self.billing.unlimited_lazy_steps
    }

    pub fn revoke_implied_payments(&mut self) {
        self.dependencies.revoke_implied_payments();
    }

    pub fn inherit_durability(&mut self, inheritance: &Inheritance) {
        self.dependencies.inherit_durability(inheritance);
    }

    pub fn get_resolution(&self, step: StepIndex) -> StepResolution<'_> {
        self.dependencies.get_resolution(step)
    }

    pub fn find_value(&self, step: StepIndex) -> Option<&Location> {
        self.dependencies.find_value(step)
    }

    pub fn get_diagnostic(&self, step: StepIndex) -> &str {
        self.dependencies.get_diagnostic(step)
    }

    pub fn is_published(&self, step: StepIndex) -> bool {
        self.dependencies.is_published(step)
    }

    pub fn find_abort(&self) -> Option<&StepError> {
        self.dependencies.find_abort()
    }

    pub fn find_hash(&self, edge: Edge) -> Option<Hash> {
        self.dependencies.find_hash(edge)
    }

    pub fn compute_resolved_key(&mut self, step: StepIndex) -> Option<Hash> {
        self.dependencies.compute_resolved_key(step)
    }

    pub fn get_key_prefix(&self, step: StepIndex) -> u64 {
        self.dependencies.get_key_prefix(step)
    }

    pub fn take_records(&mut self) -> Vec<ComputationRecord> {
        self.dependencies.take_records()
    }

    pub fn queue_remaining_origins(&mut self) {
        self.dependencies.queue_remaining_origins();
    }
}

/// See `Verification`.
impl Progress {
    pub fn list_pending_checks(&self) -> Vec<StepIndex> {
        self.verification.list_pending_checks()
    }

    pub fn apply_checked_outcomes(&mut self, outcomes: &Map<Hash, Outcome>) {
        self.verification.apply_checked_outcomes(&self.dependencies, outcomes);
    }

    pub fn iterate_checked_outcomes(&self) -> impl Iterator<Item = (Hash, Outcome)> {
        self.verification.iterate_checked_outcomes(&self.dependencies)
    }

    pub fn find_check_outcome(&self, step: StepIndex) -> Option<(Witness, Outcome)> {
        self.verification.find_check_outcome(step)
    }

    /// Lets the run's first plan reserve this many workers for wide steps.
    pub fn set_max_gatherer_count(&mut self, count: usize) {
        self.placement.max_gatherer_count = count;
    }

    /// Names the best of them, fastest first.
    pub fn set_fast_nodes(&mut self, nodes: Vec<NodeIndex>) {
        self.placement.fast_nodes = nodes;
    }

    pub fn set_single_node(&mut self, is_single_node: bool) {
        self.verification.set_single_node(is_single_node);
    }

    pub fn set_check_rate(&mut self, rate: f64) {
        self.verification.set_check_rate(rate);
    }

    pub fn has_sampling(&self) -> bool {
        self.verification.sampling.threshold > 0
    }

    pub fn sample_executed_steps(&self) -> Vec<StepIndex> {
        self.verification.sample_executed_steps(&self.dependencies)
    }

    pub fn group_awaiting_steps(&self) -> BTreeMap<NodeIndex, Vec<StepIndex>> {
        self.verification.group_awaiting_steps(&self.dependencies)
    }
}

/// See `Placement`.
impl Progress {
    pub fn has_blocked_checks(&self) -> bool {
        self.placement.has_blocked_checks(&self.verification)
    }

    pub fn abort_blocked_checks(&mut self, candidates: &[NodeIndex]) {
        self.placement.abort_blocked_checks(&mut self.dependencies, &self.verification, candidates);
        self.dispatch_events();
    }

    pub fn fail_readers(&mut self, lost_hashes: &Set<Hash>) {
        self.placement.fail_readers(&mut self.dependencies, &self.verification, lost_hashes);
        self.dispatch_events();
    }

    pub fn find_irreplaceable_object(&self) -> Option<Hash> {
        self.placement.find_irreplaceable_object()
    }

    pub fn has_lost_run_time_input(&self) -> bool {
        self.placement.has_lost_run_time_input(&self.dependencies)
    }

    pub fn is_waiting_for_objects(&self) -> bool {
        self.placement.is_waiting_for_objects()
    }

    pub fn release_delayed_steps(&mut self) {
        self.placement.release_delayed_steps();
    }

    /// What the log must check before it publishes the outputs, if one of them relies on that.
    pub fn get_write_condition(&self) -> Option<hashfold_model::WriteCondition> {
        self.dependencies.outputs.write_condition
    }

    pub fn reconfirm_outputs(&mut self) {
        // It has probably failed, so no later report may rely on it.
        self.dependencies.context.write_condition = None;
        self.placement.reconfirm_outputs(&mut self.dependencies);
    }

    pub fn handle_persistence(&mut self, step: StepIndex, missing: Option<Hash>) {
        self.placement.handle_persistence(&mut self.dependencies, step, missing);
    }

    pub fn set_time(&mut self, now: Duration) {
        self.placement.set_time(now);
    }

    pub fn count_assigned_steps(&self) -> usize {
        self.placement.count_assigned_steps()
    }

    pub fn count_workers(&self) -> usize {
        self.placement.dispatcher.worker_count()
    }

    pub fn has_workers(&self) -> bool {
        self.placement.has_workers()
    }

    pub fn set_object(&mut self, index: u32, location: Location) {
        self.placement.set_object(index, location);
    }

    pub fn set_literal(&mut self, index: u32, bytes: Bytes) {
        self.placement.set_literal(index, bytes);
    }

    pub fn unlocated_objects(&self) -> &BTreeSet<u32> {
        self.placement.unlocated_objects()
    }

    pub fn find_missing_input(&self) -> Option<Hash> {
        self.placement.find_missing_input(&self.dependencies)
    }

    pub fn take_missing_objects(&mut self) -> BTreeSet<Hash> {
        self.placement.take_missing_objects()
    }

    pub fn discard_unreachable_objects(&mut self, is_reachable: impl Fn(NodeIndex) -> bool) {
        self.placement.discard_unreachable_objects(&self.dependencies, is_reachable);
    }

    pub fn start_locating(&mut self) {
        self.placement.start_locating();
    }

    pub fn finish_locating(&mut self, has_pending_objects: bool) {
        self.placement.finish_locating(has_pending_objects);
    }

    pub fn list_stored_selections<'a>(
        &self,
        graph: &'a Graph,
    ) -> Vec<(StepIndex, &'a str, &Location)> {
        self.placement.list_stored_selections(&self.dependencies, graph)
    }

    pub fn set_workers(&mut self, capacities: Vec<WorkerCapacity>) -> bool {
        self.placement.set_workers(capacities)
    }

    pub fn set_slow_nodes(&mut self, slow_nodes: hashfold_model::SlowNodes) {
        self.placement.set_slow_nodes(&mut self.dependencies, slow_nodes);
    }

    pub fn discard_unreachable_values(&mut self, is_reachable: impl Fn(NodeIndex) -> bool) {
        self.placement.discard_unreachable_values(&mut self.dependencies, is_reachable);
    }

    pub fn take_value_requests(&mut self) -> Option<ValueRequests> {
        self.placement.take_value_requests()
    }

    pub fn handle_pin_holders(
        &mut self,
        holders: impl Iterator<Item = (StepIndex, PinHolder)>,
        awaited_steps: &[StepIndex],
    ) {
        self.placement.handle_pin_holders(holders, awaited_steps);
    }

    pub fn is_pinned(&self, step: StepIndex) -> bool {
        self.placement.is_pinned(step)
    }

    pub fn release_dead_values(&mut self) {
        self.placement.release_dead_values(&self.dependencies);
    }

    /// Makes the outputs the demands of one thunk, so that the failure of one overrides another's abort.
    pub fn set_argument_outputs(&mut self, has_argument_outputs: bool) {
        self.dependencies.has_argument_outputs = has_argument_outputs;
    }

    pub fn has_failed_argument(&self) -> bool {
        self.dependencies.has_failed_argument()
    }

    pub fn prefer_worker(&mut self, step: StepIndex, node: NodeIndex) {
        self.placement.prefer_worker(step, node);
    }

    /// Includes the steps of a held plan.
    pub fn iterate_planned_steps(&self, node: NodeIndex) -> impl Iterator<Item = StepIndex> {
        let held_steps = self.get_held_plan().iter().filter(move |planned| planned.home == node);
        let assigned_steps = (self.count_assigned_steps() > 0)
            .then(|| self.placement.iterate_assigned_steps(&self.dependencies, node));
        held_steps.map(|planned| planned.step).chain(assigned_steps.into_iter().flatten())
    }

    pub fn needs_replanning(&self) -> bool {
        self.placement.needs_replanning()
    }

    pub fn is_backing_off(&self) -> bool {
        self.placement.is_backing_off()
    }

    pub fn update_plan(&mut self) {
        self.placement.update_plan(&mut self.dependencies, &self.verification);
        self.dispatch_events();
        if let Some(boundary) = &mut self.boundary {
            boundary.export_recomputed_values(&self.dependencies, &mut self.placement);
            boundary.demand_imports(&self.dependencies, &self.placement.partition.import_demands);
            boundary.reroute_imports(&self.dependencies, &self.placement);
        }
    }

    pub fn set_members(
        &mut self,
        members: impl Iterator<Item = NodeIndex>,
        capacities: Arc<BTreeMap<NodeIndex, Resources>>,
    ) {
        self.placement.set_members(members, capacities);
    }

    pub fn find_wait_reason(&self) -> Option<WaitReason> {
        self.placement.find_wait_reason()
    }

    pub fn handle_assignment_reply(
        &mut self,
        node: NodeIndex,
        reply: Result<WorkerStatus, Refusal>,
    ) {
        self.placement.handle_assignment_reply(node, reply);
    }

    pub fn probe_workers(&mut self) {
        self.placement.probe_workers(&self.dependencies);
    }

    pub fn request_contact(&mut self, node: NodeIndex) {
        self.placement.request_contact(node);
    }

    pub fn poll_assignment(&mut self) -> Option<(NodeIndex, Assignment)> {
        let result = self.placement.poll_assignment(&mut self.dependencies, &self.verification);
        self.dispatch_events();
        result
    }
}

/// See `Billing`.
impl Progress {
    pub fn open_ledger(&mut self, seed: Option<Hash>) {
        self.billing.open_ledger(&mut self.dependencies, seed);
    }

    pub fn withdraw_incomplete_blocks(&mut self) {
        self.billing.withdraw_incomplete_blocks(&self.dependencies, &self.placement);
    }

    pub fn withdraw_uncertain_blocks(&mut self) {
        self.billing.withdraw_uncertain_blocks(&self.dependencies, &self.placement);
    }

    pub fn add_spending(&mut self, step: StepIndex, spending: Spending) {
        self.billing.add_spending(&self.dependencies, step, spending);
    }

    pub fn take_spending(&mut self) -> Spending {
        self.billing.take_spending()
    }

    pub fn ledger(&self) -> &Ledger {
        self.billing.ledger()
    }

    pub fn ledger_mut(&mut self) -> &mut Ledger {
        self.billing.ledger_mut()
    }

    pub fn list_answered_keys(&mut self) -> Vec<Hash> {
        self.billing.list_answered_keys(&mut self.dependencies)
    }

    pub fn is_beyond_budget(&self, step: StepIndex) -> bool {
        self.billing.is_beyond_budget(&self.dependencies, &self.verification, step)
    }

    pub fn count_finished_steps(&self) -> u64 {
        // Under a budget only charged steps count, and no import is charged.
        let boundary = self.boundary.as_ref().filter(|_| !self.has_shared_budget());
        let import_count = boundary.map_or(0, |boundary| boundary.settled_import_count);
        self.billing.count_finished_steps(&self.dependencies) - import_count
    }

    pub fn has_withheld_input(&self, step: StepIndex) -> bool {
        self.billing.has_withheld_input(&self.dependencies, &self.verification, step)
    }

    pub fn take_unpersisted_outputs(&mut self) -> Vec<StepIndex> {
        self.billing.take_unpersisted_outputs(&mut self.dependencies, &self.verification)
    }
}
