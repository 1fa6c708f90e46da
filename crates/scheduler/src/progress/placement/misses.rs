//! Takes the reports of objects that workers could not fetch.
//!
//! A miss only makes values doubtful. The next plan's probe decides what is recomputed.

use super::Placement;
use crate::progress::dependencies::{Availability, Dependencies, Durability};
use crate::progress::verification::Verification;
use crate::{AbortReason, MissingInput, ValueId};
use hashfold_model::{Edge, Hash, Kind, NodeIndex, Selector, Set, StepIndex};
use std::{collections::BTreeMap, time::Duration};

/// Recomputation has not helped a step that misses one object more often. Either a node has a copy
/// that the step's node cannot get or keep, or the object is stored and out of reach.
const MAX_IMMEDIATE_RETRY_COUNT: u8 = 3;
/// After more misses, a nested run stops, and the readers of an object without a copy fail.
const MAX_RETRY_COUNT: u8 = 8;
/// A step that keeps missing an object reports it at least this often.
const MAX_MISS_INTERVAL: Duration = Duration::from_secs(15);

impl Placement {
    pub fn handle_missing_input(
        &mut self,
        dependencies: &mut Dependencies,
        verification: &Verification,
        node: NodeIndex,
        step: StepIndex,
        MissingInput { object, inputs }: MissingInput,
    ) {
        self.dispatcher.unassign_step(step, Some(node));
        self.objects.latest_miss_time = Some(self.dispatcher.now);
        self.needs_replanning = true;
        let attempt = self.attempts.open_attempt(step);
        attempt.history.preferred_worker = Some(node);
        let miss_count = attempt.count_miss(object);
        let delay_count = miss_count.checked_sub(MAX_IMMEDIATE_RETRY_COUNT + 1);
        for value in inputs {
            match value {
                ValueId::Object(index) => {
                    self.objects.locations.get_mut(index as usize).map(Option::take);
                    self.objects.miss_causes.insert(index, object);
                }
                ValueId::Step(input) if delay_count.is_some() => {
                    self.mark_value_lost(dependencies, input)
                }
                ValueId::Step(input) => {
                    self.set_availability(dependencies, input, Availability::Doubtful)
                }
            }
        }

        let mut edges = dependencies.graph.get_edges(step).iter();
        let edge = edges.find(|edge| dependencies.find_hash(**edge) == Some(object)).copied();
        // Any other object is behind a reference: in a tree, awaited, or returned by a producer that
        // was recomputed without reading it.
        let is_argument = edge.is_some() && miss_count == 1;
        self.attempts.open_attempt(step).requires_bytes |= !is_argument;
        let is_computed = |input| !self.is_path_selection(dependencies, input);
        if !(is_argument && edge.and_then(Edge::get_demand).is_some_and(is_computed)) {
            self.objects.missing.insert(object);
        }
        if let Some(delay_count) = delay_count {
            self.doubt_referenced_values(dependencies, step);
            self.retry_later_elsewhere(verification, step, node, delay_count);
        }
        let is_lazy_input = || {
            let is_lazy = |edge: &Edge| ValueId::from_edge(*edge).is_none();
            dependencies.graph.get_edges(step).iter().any(is_lazy)
                && dependencies.graph.objects().contains(&object)
        };
        if dependencies.context.depth > 0 && (miss_count > MAX_RETRY_COUNT || is_lazy_input()) {
            self.objects.irreplaceable = Some(object);
        }
    }

    fn retry_later_elsewhere(
        &mut self,
        verification: &Verification,
        step: StepIndex,
        node: NodeIndex,
        delay_count: u8,
    ) {
        self.attempts.delay_step(step, self.dispatcher.now, delay_count);
        if verification.is_pending(step) {
            // A check rotates through all nodes that may run it, also those that it would avoid.
            let nodes = self.dispatcher.worker_set.iterate_nodes();
            let others = nodes.filter(|n| *n != node && verification.allows_node(step, *n));
            if let Some(next_node) = others.min_by_key(|other| other.wrapping_sub(node)) {
                self.attempts.open_attempt(step).history.avoided_nodes.retain(|n| *n != next_node);
                self.prefer_worker(step, next_node);
                self.dispatcher.open_outbox(node).revoked.push(step);
            }
        } else {
            let excluded_nodes = &mut self.attempts.open_attempt(step).history.avoided_nodes;
            if excluded_nodes.len() > self.dispatcher.worker_count() / 2 {
                excluded_nodes.clear();
            }
            excluded_nodes.push(node);
        }
    }

    /// The value of `step` cannot become durable without `object`.
    pub fn handle_missing_output(
        &mut self,
        dependencies: &mut Dependencies,
        step: StepIndex,
        object: Hash,
    ) {
        let is_value =
            dependencies.find_value(step).is_some_and(|value| value.handle.hash == object);
        let attempt = self.attempts.open_attempt(step);
        let is_repeated = attempt.count_miss(object) > 1;
        attempt.requires_bytes |= is_repeated || !is_value;
        if is_repeated {
            self.doubt_referenced_values(dependencies, step);
        }
        self.objects.missing.insert(object);
        self.mark_value_lost(dependencies, step);
    }

    /// A tree can name its inputs, and a selection an entry, without reading them. So no worker reports
    /// one that was durable or pinned, and that a removal has taken since.
    fn doubt_referenced_values(&mut self, dependencies: &mut Dependencies, step: StepIndex) {
        let (mut trees, mut visited) = (vec![step], Set::default());
        while let Some(tree) = trees.pop() {
            for input in
                dependencies.graph.clone().iterate_demands(tree).filter(|i| visited.insert(*i))
            {
                self.set_availability(dependencies, input, Availability::Doubtful);
                let is_tree =
                    dependencies.find_value(input).is_some_and(|v| v.handle.kind == Kind::Tree);
                trees.extend(
                    (is_tree || self.is_path_selection(dependencies, input)).then_some(input),
                );
            }
        }
    }

    fn is_path_selection(&self, dependencies: &Dependencies, step: StepIndex) -> bool {
        matches!(dependencies.graph.get_operation(step).get_selector(), Some(Selector::Path(_)))
    }

    pub fn mark_value_lost(&mut self, dependencies: &mut Dependencies, step: StepIndex) {
        self.set_availability(dependencies, step, Availability::Lost);
    }

    /// Does nothing unless `step` has a value that is not lost.
    fn set_availability(
        &mut self,
        dependencies: &mut Dependencies,
        step: StepIndex,
        availability: Availability,
    ) {
        if dependencies.steps.get(step).is_some_and(|state| state.find_available_value().is_some())
        {
            dependencies.steps[step].availability = availability;
            self.probe.discard_answer(step);
        }
        self.needs_replanning = true;
    }

    /// Fails the steps that cannot run without one of the stored objects `lost_hashes`.
    pub fn fail_readers(
        &mut self,
        dependencies: &mut Dependencies,
        verification: &Verification,
        lost_hashes: &Set<Hash>,
    ) {
        if lost_hashes.is_empty() {
            return;
        }
        let mut inputs = dependencies.graph.objects().to_vec();
        inputs.retain(|hash| lost_hashes.contains(hash));
        let inputs = Set::from_iter(inputs);
        // An object that the graph does not name is in a tree, or is a value that can be recomputed.
        let misses = self.attempts.iterate_misses().filter(|(_, hash, count)| {
            inputs.contains(hash) || lost_hashes.contains(hash) && *count > MAX_RETRY_COUNT
        });
        let mut readers: BTreeMap<StepIndex, Hash> =
            misses.map(|(step, hash, _)| (step, hash)).collect();
        for step in 0..dependencies.steps.len() as StepIndex {
            for edge in dependencies.graph.get_edges(step) {
                if let Some(ValueId::Object(index)) = ValueId::from_edge(*edge)
                    && self.objects.locations[index as usize].is_none()
                    && let hash = dependencies.graph.objects()[index as usize]
                    && inputs.contains(&hash)
                {
                    readers.insert(step, hash);
                }
            }
        }
        for (step, hash) in readers {
            let state = &dependencies.steps[step];
            let must_run = verification.is_pending(step) || state.is_pending() || state.is_lost();
            if must_run && state.cause.is_none() && !state.is_import() {
                dependencies.abort_step(step, AbortReason::ObjectLost(hash));
                self.needs_replanning = true;
            }
        }
    }

    /// An object that this nested run needs, and that only an enclosing run can restore or recompute.
    pub fn find_irreplaceable_object(&self) -> Option<Hash> {
        self.objects.irreplaceable
    }

    /// Whether a nested run lacks an object that only the step that awaited it could replace.
    pub fn has_lost_run_time_input(&self, dependencies: &Dependencies) -> bool {
        dependencies.context.depth > 0
            && (self.find_irreplaceable_object().is_some() || !self.objects.unlocated.is_empty())
    }

    /// Whether a step lacks a stored object, or has recently failed to fetch any object.
    pub fn is_waiting_for_objects(&self) -> bool {
        let is_recent = |time| self.dispatcher.now < time + MAX_MISS_INTERVAL;
        !self.objects.unlocated.is_empty() || self.objects.latest_miss_time.is_some_and(is_recent)
    }

    /// Lets the next plan assign the steps whose retry delay has passed. Call it periodically.
    pub fn release_delayed_steps(&mut self) {
        self.needs_replanning |= self.attempts.end_delays(self.dispatcher.now);
    }

    /// Queues every durable output again, after some of its holders may have failed.
    pub fn reconfirm_outputs(&mut self, dependencies: &mut Dependencies) {
        self.needs_replanning |= dependencies.outputs.requeue_persisted(&mut dependencies.steps);
    }

    /// `missing` is the object that could not be found, if any.
    pub fn handle_persistence(
        &mut self,
        dependencies: &mut Dependencies,
        step: StepIndex,
        missing: Option<Hash>,
    ) {
        match missing {
            None => dependencies.steps[step].durability = Durability::Durable,
            Some(object) => self.handle_missing_output(dependencies, step, object),
        }
    }
}
