//! Settles a partition's imports, and tells other owners about its exports.

use super::dependencies::{Dependencies, StepError};
use super::placement::Placement;
use crate::partition::Exchange;
use crate::{DemandLevel, Epoch, Import, OwnerEntry, Partition, PartitionIndex};
use hashfold_model::{Evidence, Map, Outcome, StepIndex};
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// Bounds the chains of demands for lost values in which each was caused by the previous one.
const MAX_DEMAND_DEPTH: u8 = 8;

struct ImportState {
    exporter: PartitionIndex,
    /// The demand that the exporter has yet to answer.
    open_demand: Option<DemandLevel>,
    /// Its outcome or error came from a replaced owner, and the successor has not repeated it.
    is_unconfirmed: bool,
}

/// Step indexes are local, except in entries.
pub(super) struct Boundary {
    pub exchange: Exchange,
    pub settled_import_count: u64,
    pub has_deep_recomputation: bool,
    pub global_objects: Vec<u32>,
    global_steps: Vec<StepIndex>,
    imports: BTreeMap<StepIndex, ImportState>,
    importers: Map<StepIndex, SmallVec<[PartitionIndex; 8]>>,
    /// The global step whose error each failed import has.
    global_causes: Map<StepIndex, StepIndex>,
    /// The settled exports whose recomputation an importer waits for, with the depth of its demand.
    lost_exports: BTreeMap<StepIndex, u8>,
}

impl Boundary {
    pub fn new(partition: &Partition, epochs: &[Epoch]) -> Self {
        let create_state = |import: &Import| {
            let open_demand = import.has_planned_consumer.then_some(DemandLevel::Outcome);
            let exporter = import.exporter;
            (import.step, ImportState { exporter, open_demand, is_unconfirmed: false })
        };
        let mut importers: Map<_, SmallVec<_>> = Map::default();
        for export in &partition.exports {
            importers.entry(export.step).or_default().push(export.importer);
        }
        Self {
            exchange: Exchange::new(partition.index, epochs),
            settled_import_count: 0,
            has_deep_recomputation: false,
            global_objects: partition.global_objects.clone(),
            global_steps: partition.global_steps.clone(),
            imports: partition.imports.iter().map(create_state).collect(),
            importers,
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

    /// Answers the demands for `step`, if it is an export.
    fn notify_importers(
        &mut self,
        placement: &mut Placement,
        step: StepIndex,
        create_entry: impl FnOnce(&Self) -> OwnerEntry,
    ) {
        let Some(importers) = self.importers.get(&step) else { return };
        let entry = create_entry(self);
        importers.iter().for_each(|importer| self.exchange.queue_entry(*importer, entry.clone()));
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
        self.notify_importers(placement, step, |boundary| OwnerEntry::Settled {
            step: boundary.global_steps[step as usize],
            outcome: state.get_outcome().expect("a settled step has an outcome"),
            holders: state.find_value().map(|value| value.holders.clone()).unwrap_or_default(),
            executor: state.executor,
            diagnostic: (state.find_settled_failure())
                .map_or_else(String::new, |_| dependencies.get_diagnostic(step).to_owned()),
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
        self.notify_importers(placement, step, |boundary| OwnerEntry::Failed {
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
        let mut steps = Vec::from_iter(self.importers.keys().copied());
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

    /// Assumes that each of `demands` is caused by the deepest demand that waits here.
    pub fn demand_imports(&mut self, demands: &[(StepIndex, DemandLevel)]) {
        let depth = self.lost_exports.values().max().map_or(1, |depth| depth.saturating_add(1));
        demands.iter().for_each(|(step, level)| self.demand_import(*step, *level, depth));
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
        partition: PartitionIndex,
        epoch: Epoch,
    ) {
        if !self.exchange.advance_epoch(partition, epoch) {
            return;
        }
        let mut demands = Vec::new();
        for (step, import) in self.imports.iter_mut().filter(|(_, i)| i.exporter == partition) {
            import.is_unconfirmed = dependencies.steps[*step].is_closed();
            let confirmation = import.is_unconfirmed.then_some(DemandLevel::Outcome);
            demands.extend(import.open_demand.take().or(confirmation).map(|level| (*step, level)));
        }
        self.demand_imports(&demands);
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
        | OwnerEntry::Disagreement { step, .. }) = entry;
        let Ok(step) = self.global_steps.binary_search(&step).map(|index| index as StepIndex)
        else {
            return;
        };
        let is_export = self.importers.get(&step).is_some_and(|list| list.contains(&sender));
        let import = self.imports.get_mut(&step).filter(|import| import.exporter == sender);
        match (entry, import) {
            (OwnerEntry::Settled { outcome, holders, executor, diagnostic, .. }, Some(import)) => {
                match dependencies.apply_import(step, (outcome, holders), executor, &diagnostic) {
                    Ok(()) => {
                        (import.open_demand, import.is_unconfirmed) = (None, false);
                        if let Outcome::Value(_) = outcome {
                            placement.announce_value(dependencies, step, false);
                        }
                    }
                    Err(known) => self.forward_disagreement(step, None, known),
                }
            }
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
            // The importer has surveyed the value's holders.
            placement.mark_value_lost(dependencies, step);
            self.lost_exports.entry(step).or_insert(depth);
        }
        let known_level = placement.partition.export_demands.entry(step).or_insert(level);
        *known_level = level.max(*known_level);
        placement.request_plan();
    }
}
