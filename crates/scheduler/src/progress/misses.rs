//! Decides what to recompute or locate again when a worker cannot fetch an object.

use super::{Progress, StepError};
use crate::{MissingInput, ValueId};
use hashfold_model::{Edge, Hash, Map, NodeIndex, Selector, Set, StepIndex};
use std::{collections::BTreeMap, time::Duration};

/// Ends the error of a step that needs a lost object, and of its dependents.
pub const LOST_OBJECT_SUFFIX: &str = "has no copy left; upload it again";
/// A nested run may blame an input for the loss of an awaited value, so the blame has a limit.
const MAX_EXPLAINED_MISS_COUNT: u8 = 4;
/// By then a nested run has distrusted its records and tried other nodes.
const MAX_NESTED_MISS_COUNT: u8 = 2 * MAX_EXPLAINED_MISS_COUNT;
/// An object may stay unreachable for long, and each attempt asks every node for it.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A step that keeps missing an object reports it at least this often.
const MAX_MISS_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Misses {
    counts: Map<(StepIndex, Hash), u8>,
    retry_times: BTreeMap<StepIndex, Duration>,
    /// Set once values are evicted faster than misses find them. A step that runs again then has its
    /// whole ancestry planned with it, so that every value stays live until it is read.
    pub distrusts_caches: bool,
    irreplaceable_object: Option<Hash>,
    latest_time: Option<Duration>,
}

impl Progress {
    pub(super) fn handle_missing_input(
        &mut self,
        node: NodeIndex,
        step: StepIndex,
        missing: MissingInput,
    ) {
        self.dispatcher.unassign_step(step, Some(node));
        self.preferred_workers.insert(step, node);
        self.needs_replanning = true;
        self.count_miss(step, missing.object);
        let mut is_intermediate = false;
        let is_recomputation = self.steps[step as usize].is_lost;
        let (mut is_explained, mut has_lost_value) = (false, false);
        // The repetition of an input would find it lost, and take that for the explanation.
        let mut seen_values = Set::default();
        let inputs = missing.inputs.into_iter().filter(|(value, _)| seen_values.insert(*value));
        for (value, tried_holders) in inputs {
            match value {
                ValueId::Object(index) => {
                    let Some(hash) = self.graph.objects().get(index as usize) else { continue };
                    is_explained |= *hash == missing.object;
                    self.objects[index as usize] = None;
                }
                ValueId::Step(input) => {
                    let state = self.steps.get(input as usize);
                    let value = state.and_then(|state| state.find_available_value());
                    let is_value = value.is_none_or(|value| value.handle.hash == missing.object);
                    is_explained |= is_value;
                    // A selection, or a step that is lost repeatedly, may pass a stored object on.
                    is_intermediate |= is_value
                        && state.is_some_and(|state| state.loss_count == 0)
                        && !matches!(
                            self.graph.get_operation(input).get_selector(),
                            Some(Selector::Path(_))
                        );
                    // Another first holder means that the value was recomputed in the meantime.
                    let was_tried = |holder: &NodeIndex| tried_holders.contains(holder);
                    if value.is_some_and(|value| value.holders.first().is_none_or(was_tried)) {
                        self.mark_value_lost(input, is_recomputation);
                        has_lost_value = true;
                    }
                }
            }
        }
        if !is_intermediate {
            self.missing_objects.insert(missing.object);
        }
        let state = &mut self.steps[step as usize];
        state.miss_count = state.miss_count.saturating_add(1);
        let max_miss_count = if is_recomputation { 1 } else { MAX_EXPLAINED_MISS_COUNT };
        self.misses.distrusts_caches |= has_lost_value && state.miss_count > max_miss_count;
        // The node itself may be unable to keep objects, if its disk is full.
        if state.miss_count > MAX_EXPLAINED_MISS_COUNT && state.check.is_none() {
            let exclusions = self.exclusions.entry(step).or_default();
            if exclusions.len() > self.dispatcher.worker_count() / 2 {
                exclusions.clear();
            }
            exclusions.push(node);
        }
        if !is_explained || state.miss_count > MAX_EXPLAINED_MISS_COUNT {
            state.loss_count = state.loss_count.saturating_add(1);
        }
    }

    /// Only misses of the same object count: a step may find the lost entries of a tree one at a time.
    fn count_miss(&mut self, step: StepIndex, object: Hash) {
        self.misses.latest_time = Some(self.dispatcher.now);
        let count = self.misses.counts.entry((step, object)).or_default();
        *count = count.saturating_add(1);
        if let Some(exponent) = count.checked_sub(MAX_EXPLAINED_MISS_COUNT + 1) {
            let delay = MIN_RETRY_DELAY.saturating_mul(2u32.saturating_pow(exponent.into()));
            self.misses.retry_times.insert(step, self.dispatcher.now + delay.min(MAX_RETRY_DELAY));
        }
        let is_lazy = |edge: &Edge| ValueId::from_edge(*edge).is_none();
        let is_lazy_input = || {
            self.graph.get_edges(step).iter().any(is_lazy) && self.graph.objects().contains(&object)
        };
        if self.context.depth > 0 && (*count > MAX_NESTED_MISS_COUNT || is_lazy_input()) {
            self.misses.irreplaceable_object = Some(object);
        }
    }

    /// Fails the steps that cannot run without one of the stored objects `lost_hashes`.
    pub fn fail_readers(&mut self, lost_hashes: &Set<Hash>) {
        if lost_hashes.is_empty() {
            return;
        }
        let mut inputs = self.graph.objects().to_vec();
        inputs.retain(|hash| lost_hashes.contains(hash));
        let inputs = Set::from_iter(inputs);
        // An object that the graph does not name is in a tree, or is a value that can be recomputed.
        let misses = self.misses.counts.iter().filter(|((_, hash), count)| {
            inputs.contains(hash) || lost_hashes.contains(hash) && **count > MAX_NESTED_MISS_COUNT
        });
        let mut readers: BTreeMap<StepIndex, Hash> = misses.map(|(miss, _)| *miss).collect();
        for step in 0..self.steps.len() as StepIndex {
            for edge in self.graph.get_edges(step) {
                if let Some(ValueId::Object(index)) = ValueId::from_edge(*edge)
                    && self.objects[index as usize].is_none()
                    && let hash = self.graph.objects()[index as usize]
                    && inputs.contains(&hash)
                {
                    readers.insert(step, hash);
                }
            }
        }
        for (step, hash) in readers {
            let state = &self.steps[step as usize];
            let must_run = state.check.is_some() || state.get_outcome().is_none() || state.is_lost;
            if must_run && state.cause.is_none() {
                let message = format!("object {hash} {LOST_OBJECT_SUFFIX}");
                self.fail_step(step, StepError::Aborted(message));
                self.needs_replanning = true;
            }
        }
    }

    /// An object that this nested run needs, and that only an enclosing run can restore or recompute.
    pub fn find_irreplaceable_object(&self) -> Option<Hash> {
        self.misses.irreplaceable_object
    }

    /// Whether a step lacks a stored object, or has recently failed to fetch any object.
    pub fn is_waiting_for_objects(&self) -> bool {
        let is_recent = |time| self.dispatcher.now < time + MAX_MISS_INTERVAL;
        !self.unlocated_objects.is_empty() || self.misses.latest_time.is_some_and(is_recent)
    }

    /// Whether `step` must not be assigned yet, because it keeps missing an object.
    pub(super) fn is_delayed(&self, step: StepIndex) -> bool {
        self.misses.retry_times.contains_key(&step)
    }

    /// Lets the next plan assign the steps whose retry delay has passed. Call it periodically.
    pub fn release_delayed_steps(&mut self) {
        let released =
            self.misses.retry_times.extract_if(.., |_, time| *time <= self.dispatcher.now);
        self.needs_replanning |= released.count() > 0;
    }

    fn find_first_holder(&self, step: StepIndex) -> Option<NodeIndex> {
        self.find_value(step)?.holders.first().copied()
    }

    /// A value may consist of objects that its step received by reference, so those count as lost
    /// too. With `includes_ancestors`, so does every ancestor on the same holders: finding them
    /// missing one by one would take a round trip for each level.
    pub(super) fn mark_value_lost(&mut self, first: StepIndex, includes_ancestors: bool) {
        self.needs_replanning = true;
        let holder = self.find_first_holder(first);
        let mut stack = vec![first];
        while let Some(step) = stack.pop() {
            let state = &mut self.steps[step as usize];
            if state.find_available_value().is_none() {
                continue;
            }
            state.is_lost = true;
            state.loss_count = state.loss_count.saturating_add(1);
            let is_repeated = state.loss_count > 1;
            for edge in self.graph.get_edges(step) {
                let Some(input) = edge.get_demand() else { continue };
                let has_same_holders = self.find_first_holder(input) == holder;
                if !edge.is_readable() && (is_repeated || has_same_holders)
                    || includes_ancestors && has_same_holders
                {
                    stack.push(input);
                }
            }
        }
    }
}
