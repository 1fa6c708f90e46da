//! Settles a partition's imports, and tells other owners about its exports.

use super::dependencies::{Dependencies, StepError};
use super::placement::Placement;
use crate::partition::Exchange;
use crate::{Consumers, DemandLevel, Epoch, Import, OwnerEntry, Partition, PartitionIndex};
use hashfold_model::{Evidence, Map, NodeList, Outcome, StepIndex};
use std::collections::{BTreeMap, BTreeSet};

/// Bounds the chains of demands for lost values in which each was caused by the previous one.
const MAX_DEMAND_DEPTH: u8 = 8;

struct ImportState {
    exporter: PartitionIndex,
    /// The demand that the exporter has yet to answer.
    open_demand: Option<DemandLevel>,
    /// Its outcome or error came from a replaced owner, and the successor has not repeated it.
    is_unconfirmed: bool,
    /// The nodes to which the exporter has been told to send the value.
    routed_homes: NodeList,
    /// The producer may have had other homes, so the value is forwarded when it settles.
    is_rerouted: bool,
}

/// Step indexes are local, except in entries.
pub(super) struct Boundary {
    pub exchange: Exchange,
    pub settled_import_count: u64,
    pub has_deep_recomputation: bool,
    pub global_objects: Vec<u32>,
    global_steps: Vec<StepIndex>,
    imports: BTreeMap<StepIndex, ImportState>,
    /// Their workers may have discarded a delivered value that the new owner still needs.
    replaced_partitions: BTreeSet<PartitionIndex>,
    /// The global step whose error each failed import has.
    global_causes: Map<StepIndex, StepIndex>,
    /// The settled exports whose recomputation an importer waits for, with the depth of its demand.
    lost_exports: BTreeMap<StepIndex, u8>,
}

impl Boundary {
    pub fn new(partition: &Partition, epochs: &[Epoch]) -> Self {
        let create_state = |import: &Import| {
            let state = ImportState {
                exporter: import.exporter,
                open_demand: (!import.homes.is_empty()).then_some(DemandLevel::Outcome),
                is_unconfirmed: false,
                routed_homes: import.homes.clone(),
                is_rerouted: false,
            };
            (import.step, state)
        };
        Self {
            exchange: Exchange::new(partition.index, epochs),
            settled_import_count: 0,
            has_deep_recomputation: false,
            global_objects: partition.global_objects.clone(),
            global_steps: partition.global_steps.clone(),
            imports: partition.imports.iter().map(create_state).collect(),
            replaced_partitions: BTreeSet::new(),
            global_causes: Map::default(),
            lost_exports: BTreeMap::new(),
        }
    }

    pub fn get_global_step(&self, step: StepIndex) -> StepIndex {
        self.global_steps[step as usize]
    }

    pub fn get_global_cause(&self, cause: StepIndex) -> StepIndex {
        self.global_causes.get(&cause).copied().unwrap_or(self.global_steps[cause as usize])
    }

    pub fn has_unconfirmed_import(&self) -> bool {
        self.imports.values().any(|import| import.is_unconfirmed)
    }

    /// Whether a new owner has yet to answer for an import that its predecessor had closed.
    pub fn awaits_successor(&self) -> bool {
        !self.replaced_partitions.is_empty()
            && self
                .imports
                .values()
                .any(|import| import.is_unconfirmed && import.open_demand.is_some())
    }

    /// Answers the demands for `step`, if it is an export. `create_entry` is told whether the
    /// importer's consumers were sent the value.
    fn notify_importers(
        &mut self,
        placement: &mut Placement,
        step: StepIndex,
        create_entry: impl Fn(&Self, bool) -> OwnerEntry,
    ) {
        let Some(route) = placement.partition.export_routes.get_mut(&step) else { return };
        for export in &route.exports {
            let was_delivered = route.was_delivered
                && !export.consumers.homes.is_empty()
                && !self.replaced_partitions.contains(&export.importer);
            self.exchange.queue_entry(export.importer, create_entry(self, was_delivered));
        }
        route.clear_consumers();
        placement.partition.export_demands.remove(&step);
        self.lost_exports.remove(&step);
    }

    /// `step` has settled.
    pub fn export_outcome(
        &mut self,
        dependencies: &Dependencies,
        placement: &mut Placement,
        step: StepIndex,
    ) {
        let state = &dependencies.steps[step];
        self.notify_importers(placement, step, |boundary, was_delivered| OwnerEntry::Settled {
            step: boundary.global_steps[step as usize],
            outcome: state.get_outcome().expect("a settled step has an outcome"),
            holders: state.find_value().map(|value| value.holders.clone()).unwrap_or_default(),
            executor: state.executor,
            diagnostic: (state.find_settled_failure())
                .map_or_else(String::new, |_| dependencies.get_diagnostic(step).to_owned()),
            was_delivered,
        });
    }

    /// `step` is blocked.
    pub fn export_error(
        &mut self,
        dependencies: &Dependencies,
        placement: &mut Placement,
        step: StepIndex,
    ) {
        let cause = dependencies.steps[step].cause.expect("a blocked step has a cause");
        self.notify_importers(placement, step, |boundary, _| OwnerEntry::Failed {
            step: boundary.global_steps[step as usize],
            cause: boundary.get_global_cause(cause),
            error: dependencies.steps.errors[&cause].clone(),
        });
    }

    /// Exports what the root knew before it split its run.
    pub fn export_known_steps(
        &mut self,
        dependencies: &mut Dependencies,
        placement: &mut Placement,
    ) {
        let mut steps = Vec::from_iter(placement.partition.export_routes.keys().copied());
        steps.sort_unstable();
        for step in steps {
            let is_demanded = placement.partition.export_demands.contains_key(&step);
            if is_demanded && dependencies.steps[step].record.is_unconfirmed() {
                dependencies.queue_computation_record(step);
            }
            let state = &dependencies.steps[step];
            if state.cause.is_some() {
                self.export_error(dependencies, placement, step);
            } else if state.is_settled() && state.is_lost() && is_demanded {
                self.apply_demand(dependencies, placement, step, (DemandLevel::Bytes, 0));
            } else if state.is_settled() {
                self.export_outcome(dependencies, placement, step);
            }
        }
    }

    pub fn export_recomputed_values(
        &mut self,
        dependencies: &Dependencies,
        placement: &mut Placement,
    ) {
        let steps =
            self.lost_exports.extract_if(.., |step, _| !dependencies.steps[*step].is_lost());
        for (step, _) in Vec::from_iter(steps) {
            self.export_outcome(dependencies, placement, step);
        }
    }

    /// A demand is one level deeper than those for the lost exports that wait for its import.
    pub fn demand_imports(
        &mut self,
        dependencies: &Dependencies,
        demands: &[(StepIndex, DemandLevel)],
    ) {
        let mut unvisited_depths = self.lost_exports.clone();
        let mut import_depths: Map<StepIndex, u8> = Map::default();
        // A step's index exceeds those of its demands.
        while let Some((step, depth)) = unvisited_depths.pop_last() {
            let state = &dependencies.steps[step];
            if state.is_import() {
                import_depths.insert(step, depth);
            } else if state.is_lost() {
                for input in dependencies.graph.iterate_demands(step) {
                    let known_depth = unvisited_depths.entry(input).or_default();
                    *known_depth = depth.max(*known_depth);
                }
            }
        }
        for (step, level) in demands {
            let depth = import_depths.get(step).map_or(1, |depth| depth.saturating_add(1));
            self.demand_import(*step, *level, depth);
        }
    }

    /// Does nothing if the import `step` has an open demand of at least `level`.
    fn demand_import(&mut self, step: StepIndex, level: DemandLevel, depth: u8) {
        let import = self.imports.get_mut(&step).expect("`step` is an import");
        if import.open_demand < Some(level) {
            import.open_demand = Some(level);
            let step = self.global_steps[step as usize];
            self.exchange.queue_entry(import.exporter, OwnerEntry::Demand { step, level, depth });
            self.has_deep_recomputation |= depth > MAX_DEMAND_DEPTH;
        }
    }

    /// Tells the exporters of the imports that the last plan needed about their consumers' new homes.
    pub fn reroute_imports(&mut self, dependencies: &Dependencies, placement: &Placement) {
        let find_home = |step: &_| Some((*step, placement.dispatcher.find_worker(*step)?));
        for (step, _) in &placement.partition.import_demands {
            let import = self.imports.get_mut(step).expect("`step` is an import");
            let consumers = dependencies.topology.get_consumers(*step).iter().filter_map(find_home);
            let is_routed = consumers.clone().all(|(_, home)| import.routed_homes.contains(&home));
            if is_routed || dependencies.steps[*step].find_available_value().is_some() {
                continue;
            }
            let consumers = Consumers::new(&dependencies.graph, consumers);
            (import.routed_homes, import.is_rerouted) = (consumers.homes.clone(), true);
            let step = self.global_steps[*step as usize];
            self.exchange.queue_entry(import.exporter, OwnerEntry::Reroute { step, consumers });
        }
    }

    /// Only the exporter of the import `step` knows its resolved key, and writes its records.
    pub fn forward_disagreement(
        &mut self,
        step: StepIndex,
        key_prefix: Option<u64>,
        evidence: Evidence,
    ) {
        let (exporter, step) = (self.imports[&step].exporter, self.global_steps[step as usize]);
        self.exchange
            .queue_entry(exporter, OwnerEntry::Disagreement { step, key_prefix, evidence });
    }

    /// Repeats the open demands to a new owner, and demands every import that its predecessor has
    /// closed. The predecessor's ledger is lost, and the claims here cover those imports.
    pub fn advance_epoch(
        &mut self,
        dependencies: &Dependencies,
        placement: &Placement,
        partition: PartitionIndex,
        epoch: Epoch,
    ) {
        if !self.exchange.advance_epoch(partition, epoch) {
            return;
        }
        self.replaced_partitions.insert(partition);
        let mut demands = Vec::new();
        for (step, import) in self.imports.iter_mut().filter(|(_, i)| i.exporter == partition) {
            import.is_unconfirmed = dependencies.steps[*step].is_closed();
            (import.routed_homes, import.is_rerouted) = (NodeList::new(), true);
            let confirmation = import.is_unconfirmed.then_some(DemandLevel::Outcome);
            demands.extend(import.open_demand.take().or(confirmation).map(|level| (*step, level)));
        }
        self.demand_imports(dependencies, &demands);
        self.reroute_imports(dependencies, placement);
    }

    /// Ignores an entry about a step that is not imported from, or exported to, `sender`.
    pub fn apply_entry(
        &mut self,
        dependencies: &mut Dependencies,
        placement: &mut Placement,
        sender: PartitionIndex,
        entry: OwnerEntry,
    ) {
        let (OwnerEntry::Settled { step, .. }
        | OwnerEntry::Failed { step, .. }
        | OwnerEntry::Demand { step, .. }
        | OwnerEntry::Reroute { step, .. }
        | OwnerEntry::Disagreement { step, .. }) = entry;
        let Ok(step) = self.global_steps.binary_search(&step).map(|index| index as StepIndex)
        else {
            return;
        };
        let route = placement.partition.export_routes.get_mut(&step);
        let export =
            route.and_then(|route| route.exports.iter_mut().find(|e| e.importer == sender));
        let is_export = export.is_some();
        let import = self.imports.get_mut(&step).filter(|import| import.exporter == sender);
        match (entry, import) {
            (
                OwnerEntry::Settled {
                    outcome, holders, executor, diagnostic, was_delivered, ..
                },
                Some(import),
            ) => match dependencies.apply_import(step, (outcome, holders), executor, &diagnostic) {
                Ok(()) => {
                    (import.open_demand, import.is_unconfirmed) = (None, false);
                    import.routed_homes.clear();
                    if let Outcome::Value(_) = outcome {
                        let was_delivered = was_delivered && !import.is_rerouted;
                        placement.announce_value(dependencies, step, was_delivered);
                    }
                }
                Err(known) => self.forward_disagreement(step, None, known),
            },
            (OwnerEntry::Failed { cause, error, .. }, Some(import)) => {
                import.open_demand = None;
                // Only a fault invalidates the consumers that have used a settled import.
                import.is_unconfirmed &=
                    dependencies.steps[step].is_settled() && error != StepError::DeterminismFault;
                if dependencies.steps.errors.get(&step) != Some(&StepError::DeterminismFault) {
                    self.global_causes.insert(step, cause);
                    dependencies.fail_step(step, error);
                }
            }
            (OwnerEntry::Demand { level, depth, .. }, _) if is_export => {
                self.apply_demand(dependencies, placement, step, (level, depth))
            }
            (OwnerEntry::Reroute { consumers, .. }, _) => {
                if let Some(export) = export
                    && dependencies.steps[step].find_available_value().is_none()
                {
                    export.consumers = consumers;
                    if let Some(node) = placement.dispatcher.find_worker(step) {
                        placement.dispatcher.open_outbox(node).rerouted.push(step);
                    }
                }
            }
            (OwnerEntry::Disagreement { key_prefix, evidence, .. }, _)
                if is_export
                    && key_prefix
                        .is_none_or(|prefix| dependencies.has_key_prefix(step, prefix)) =>
            {
                dependencies.record_disagreement_of_outcome(step, evidence)
            }
            _ => {}
        }
    }

    fn apply_demand(
        &mut self,
        dependencies: &mut Dependencies,
        placement: &mut Placement,
        step: StepIndex,
        (level, depth): (DemandLevel, u8),
    ) {
        let state = &dependencies.steps[step];
        let needs_bytes = level >= DemandLevel::Bytes && state.find_value().is_some();
        // The answer has been queued.
        if state.cause.is_some() || state.is_settled() && !needs_bytes {
            return;
        }
        if state.is_settled() {
            // The importer has probed the value's holders.
            placement.mark_value_lost(dependencies, step);
            self.lost_exports.entry(step).or_insert(depth);
        }
        let known_level = placement.partition.export_demands.entry(step).or_insert(level);
        *known_level = level.max(*known_level);
        placement.request_plan();
    }
}
