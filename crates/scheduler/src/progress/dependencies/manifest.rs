//! Carries what one job has settled to a later job with the same steps.

use super::{Availability, Dependencies, Durability, Precedent, RecordState};
use crate::Topology;
use hashfold_model::{Handle, Location, NodeIndex, Operation, Outcome, StepIndex, StepOrigins};
use std::sync::Arc;

/// The values that a job has settled and paid for. It has the demands of each of its steps too, so a
/// run that starts from it can compare every key that it depends on with the faults (I4).
pub struct Manifest {
    pub topology: Arc<Topology>,
    entries: Vec<Option<Entry>>,
}

#[derive(Clone, Copy)]
struct Entry {
    handle: Handle,
    executor: NodeIndex,
    /// The value's holder, and the node that read it, to which a wide step then returns.
    holders: [NodeIndex; 2],
    availability: Availability,
    is_persisted: bool,
    record: RecordState,
}

/// A manifest, seen from the steps of a later graph.
pub struct Inheritance {
    pub manifest: Arc<Manifest>,
    pub origins: StepOrigins,
}

/// Lets a job's settlement take time in proportion to its changes.
pub(crate) struct InheritedSteps {
    /// Of the demanded steps.
    application_count: u64,
    other_steps: Vec<StepIndex>,
}

impl Inheritance {
    #[inline]
    fn find_entry(&self, step: StepIndex) -> Option<&Entry> {
        self.manifest.entries[self.origins.find_origin(step)? as usize].as_ref()
    }

    pub fn find_value(&self, step: StepIndex) -> Option<Handle> {
        self.find_entry(step).map(|entry| entry.handle)
    }

    #[inline]
    pub fn has_value(&self, step: StepIndex) -> bool {
        self.find_entry(step).is_some()
    }
}

impl Dependencies {
    pub fn create_manifest(&self, is_withheld: impl Fn(StepIndex) -> bool) -> Manifest {
        let mut entries: Vec<Option<Entry>> = Vec::with_capacity(self.steps.len());
        for step in 0..self.steps.len() as StepIndex {
            let state = &self.steps[step];
            let is_included = state.is_settled()
                && state.cause.is_none()
                && state.precedent != Precedent::Implied
                && !is_withheld(step)
                && self.graph.iterate_demands(step).all(|input| entries[input as usize].is_some());
            let create_entry = |(value, executor): (&Location, NodeIndex)| {
                let holder = value.holders.first().copied().unwrap_or(executor);
                let consumer = self.topology.get_consumers(step).first();
                let reader = consumer.and_then(|consumer| self.steps[*consumer].executor);
                Entry {
                    handle: value.handle,
                    executor,
                    holders: [holder, reader.unwrap_or(holder)],
                    availability: state.availability,
                    is_persisted: (state.is_output() || state.is_import()) && state.is_persisted(),
                    record: state.record,
                }
            };
            entries.push(
                state.find_value().zip(state.executor).filter(|_| is_included).map(create_entry),
            );
        }
        Manifest { topology: self.topology.clone(), entries }
    }

    /// The steps are paid for, so they cause no events.
    pub fn apply_inheritance(&mut self, inheritance: &Inheritance) {
        let (mut is_inherited, mut application_count) = (vec![false; self.steps.len()], 0);
        for step in 0..self.steps.len() as StepIndex {
            let state = &mut self.steps[step];
            let Some(entry) = inheritance.find_entry(step) else {
                if self.topology.is_demanded(step) {
                    let demands = self.graph.iterate_demands(step);
                    let unsettled = demands.filter(|input| !inheritance.has_value(*input));
                    state.unsettled_input_count = unsettled.count() as u32;
                }
                continue;
            };
            let holders =
                entry.holders[..1 + usize::from(entry.holders[0] != entry.holders[1])].into();
            state.set_outcome(Outcome::Value(entry.handle), holders);
            (state.executor, state.unsettled_input_count) = (Some(entry.executor), 0);
            (state.availability, state.record) = (entry.availability, entry.record);
            state.record.add_origin();
            state.precedent = Precedent::Paid;
            self.steps.settle_outcome(step);
            self.outputs.queue_persistence(step, &self.steps);
            is_inherited[step as usize] = true;
            let is_application = matches!(self.graph.get_operation(step), Operation::Apply(_));
            application_count += u64::from(is_application && self.topology.is_demanded(step));
        }
        let order = self.topology.order().iter().filter(|step| !is_inherited[**step as usize]);
        self.inherited =
            Some(InheritedSteps { application_count, other_steps: order.copied().collect() });
    }

    /// The demanded steps in serial order, without the inherited ones. Those are settled and paid for,
    /// and so are their demands.
    pub fn list_uninherited_steps(&self) -> &[StepIndex] {
        self.inherited.as_ref().map_or(self.topology.order(), |inherited| &inherited.other_steps)
    }

    pub fn count_inherited_applications(&self) -> u64 {
        self.inherited.as_ref().map_or(0, |inherited| inherited.application_count)
    }

    /// Spares the confirmation of the outputs that the earlier job made durable. No node may have
    /// failed since.
    pub fn inherit_durability(&mut self, inheritance: &Inheritance) {
        for step in self.outputs.steps() {
            if inheritance.find_entry(*step).is_some_and(|entry| entry.is_persisted) {
                self.steps[*step].durability = Durability::Durable;
            }
        }
        self.outputs.discard_persisted(&self.steps);
    }
}
