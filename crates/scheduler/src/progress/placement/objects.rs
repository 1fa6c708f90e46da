//! The locations of the graph's stored objects, and the restoration of lost ones.
//!
//! Planning waits until the lost objects are known, since each worker that was assigned one would ask
//! every node for it. While they are restored, it omits the steps that depend on them, which it would
//! otherwise place far from the restored objects.

use super::Placement;
use crate::progress::dependencies::Dependencies;
use bytes::Bytes;
use hashfold_model::{
    CHUNK_BYTES, Edge, Graph, Hash, Kind, Location, Map, NodeIndex, Selector, StepIndex,
};
use std::collections::BTreeSet;
use std::time::Duration;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Restoration {
    #[default]
    None,
    /// Objects were discarded, and `update_plan` has not yet found out which of them are needed.
    Discarded,
    /// Needed objects wait for the next attempt to locate them.
    Requested,
    Running,
}

#[derive(Default)]
pub(crate) struct StoredObjects {
    /// `None` until the object is located, and again after it is found missing.
    pub locations: Vec<Option<Location>>,
    pub literals: Map<u32, Bytes>,
    /// The objects without a location that steps wait for.
    pub unlocated: BTreeSet<u32>,
    /// The hashes that workers could not fetch, and that the driver has not taken yet.
    pub missing: BTreeSet<Hash>,
    /// The hash whose miss last discarded the location of each object. It may be an entry of it.
    pub miss_causes: Map<u32, Hash>,
    pub latest_miss_time: Option<Duration>,
    /// An object that a nested run needs, and that only an enclosing run can restore or recompute.
    pub irreplaceable: Option<Hash>,
    restoration: Restoration,
    /// The last attempt to locate objects found that some are being restored.
    has_pending_objects: bool,
}

impl StoredObjects {
    pub fn new(object_count: usize) -> Self {
        Self { locations: vec![None; object_count], ..Self::default() }
    }

    /// The same locations and literals, for another run of the graph.
    pub fn fork(&self) -> Self {
        Self {
            locations: self.locations.clone(),
            literals: self.literals.clone(),
            ..Self::default()
        }
    }

    /// Makes workers read the striped blobs whose home is `node` from their shards.
    pub fn forget_home(&mut self, node: NodeIndex) {
        for Location { handle, holders } in self.locations.iter_mut().flatten() {
            if holders[..] == [node] && handle.kind == Kind::Blob && handle.size > CHUNK_BYTES {
                holders.clear();
            }
        }
    }

    /// Returns whether any location was discarded.
    fn discard_unreachable(&mut self, is_reachable: impl Fn(NodeIndex) -> bool) -> bool {
        let mut is_reachable = super::memoize_verdicts(is_reachable);
        let mut is_unreachable = |Location { holders, .. }: &mut Location| {
            !holders.is_empty() && !holders.iter().any(|node| is_reachable(*node))
        };
        let discarded =
            self.locations.iter_mut().filter_map(|slot| slot.take_if(&mut is_unreachable));
        let is_changed = discarded.count() > 0;
        if is_changed {
            self.restoration = Restoration::Discarded;
        }
        is_changed
    }

    /// Returns whether the restoration was at `from`.
    fn advance_restoration(&mut self, from: Restoration, to: Restoration) -> bool {
        let is_due = self.restoration == from;
        if is_due {
            self.restoration = to;
        }
        is_due
    }

    /// Call it when `unlocated` is current. Returns whether planning must wait.
    pub fn update_restoration(&mut self) -> bool {
        if self.unlocated.is_empty() {
            self.restoration = Restoration::None;
        }
        self.advance_restoration(Restoration::Discarded, Restoration::Requested);
        self.restoration != Restoration::None
    }
}

impl Placement {
    pub fn set_object(&mut self, index: u32, location: Location) {
        self.objects.locations[index as usize] = Some(location);
        self.needs_replanning |= self.objects.unlocated.remove(&index);
    }

    /// Sends a small object with every assignment that names it.
    pub fn set_literal(&mut self, index: u32, bytes: Bytes) {
        self.objects.literals.insert(index, bytes);
    }

    /// Objects that steps wait for. Pass each to `set_object` once it is available.
    pub fn unlocated_objects(&self) -> &BTreeSet<u32> {
        &self.objects.unlocated
    }

    /// The hash that an enclosing run must restore for the first of `unlocated_objects`. If that is
    /// a tree, it may be intact while the returned entry is lost.
    pub fn find_missing_input(&self, dependencies: &Dependencies) -> Option<Hash> {
        let index = self.objects.unlocated.first()?;
        let cause = self.objects.miss_causes.get(index);
        Some(*cause.unwrap_or(&dependencies.graph.objects()[*index as usize]))
    }

    /// The hashes that workers could not fetch. Some are intermediates, which are recomputed.
    pub fn take_missing_objects(&mut self) -> BTreeSet<Hash> {
        std::mem::take(&mut self.objects.missing)
    }

    /// Forgets the locations of the stored objects that only unreachable nodes hold. If steps need
    /// any, nothing is assigned until one attempt to locate them has ended.
    pub fn discard_unreachable_objects(
        &mut self,
        dependencies: &Dependencies,
        is_reachable: impl Fn(NodeIndex) -> bool,
    ) {
        // The objects of a nested run are its parent's values, which it cannot locate.
        self.needs_replanning |=
            dependencies.context.depth == 0 && self.objects.discard_unreachable(is_reachable);
    }

    /// An attempt to locate or restore `unlocated_objects` has started.
    pub fn start_locating(&mut self) {
        self.objects.advance_restoration(Restoration::Requested, Restoration::Running);
    }

    /// That attempt has ended, whatever it found. With `has_pending_objects`, a later one finds more.
    pub fn finish_locating(&mut self, has_pending_objects: bool) {
        self.needs_replanning |= self.objects.has_pending_objects && !has_pending_objects;
        self.objects.has_pending_objects = has_pending_objects;
        self.needs_replanning |=
            self.objects.advance_restoration(Restoration::Running, Restoration::None);
    }

    /// While objects are restored, drops those of the topologically ordered `steps` that wait for a
    /// step without a worker.
    pub(super) fn omit_blocked_consumers(
        &self,
        dependencies: &Dependencies,
        steps: &mut Vec<StepIndex>,
    ) {
        if !self.objects.has_pending_objects || self.objects.unlocated.is_empty() {
            return;
        }
        let mut is_planned = vec![false; dependencies.steps.len()];
        steps.retain(|step| {
            is_planned[*step as usize] = dependencies.graph.iterate_demands(*step).all(|input| {
                let state = &dependencies.steps[input];
                is_planned[input as usize]
                    || !(state.is_pending() || state.is_lost())
                    || state.is_import()
                    || self.dispatcher.find_worker(input).is_some()
            });
            is_planned[*step as usize]
        });
    }

    /// The demanded selections of a path from a located object. `graph` is the run's graph.
    pub fn list_stored_selections<'a>(
        &self,
        dependencies: &Dependencies,
        graph: &'a Graph,
    ) -> Vec<(StepIndex, &'a str, &Location)> {
        let describe = |step: &StepIndex| match (
            graph.get_operation(*step).get_selector(),
            graph.get_edges(*step),
        ) {
            (Some(Selector::Path(path)), [Edge::Reference(index)]) => {
                Some((*step, path, self.objects.locations[*index as usize].as_ref()?))
            }
            _ => None,
        };
        dependencies.topology.order().iter().filter_map(describe).collect()
    }
}
