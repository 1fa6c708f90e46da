//! Finds what a run starts from: recorded outcomes, and the holders of stored objects.

use super::driver::{Event, RunDriver};
use crate::Node;
use hashfold_model::{Graph, Hash, Location, Map, Object, StepIndex};
use hashfold_replication::Effort;
use hashfold_scheduler::{Progress, RunContext, mark_ancestors};
use std::{sync::Arc, time::Duration};

/// A larger literal is fetched from the coordinator, not repeated in each assignment.
const INLINE_LITERAL_BYTES: usize = 16 << 10;
const RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_FACTOR: u32 = 20;

impl Node {
    pub(crate) fn create_progress(
        &self,
        graph: Arc<Graph>,
        hashes: Arc<Vec<Hash>>,
        outputs: Vec<StepIndex>,
        context: RunContext,
    ) -> Progress {
        let seed = self.runs.create_serial().wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32);
        self.run_in_place(graph.step_count(), || {
            let planning = (self.index, self.options.placement, seed);
            let mut progress =
                Progress::new(graph.clone(), hashes.clone(), outputs, context, planning);
            for (index, object) in self.cache_literals(&graph) {
                let holders = [self.index][..].into();
                progress.set_object(index, Location { handle: object.handle(), holders });
                if object.bytes().len() <= INLINE_LITERAL_BYTES {
                    progress.set_literal(index, object.bytes().clone());
                }
            }
            self.cache_lazy_thunks(&graph, &hashes);
            progress
        })
    }

    /// Returns each literal with its index among the graph's objects.
    fn cache_literals(&self, graph: &Graph) -> Vec<(u32, Object)> {
        if graph.literals().is_empty() {
            return Vec::new();
        }
        let objects = graph.literals().iter().map(|bytes| Object::from_blob(bytes.clone()));
        let literals: Map<Hash, Object> = objects.map(|o| (o.handle().hash, o)).collect();
        let indexed = (0..).zip(graph.objects());
        let found = indexed.filter_map(|(index, hash)| Some((index, literals.get(hash)?.clone())));
        found.inspect(|(_, object)| self.store.insert_cached(object.clone())).collect()
    }

    /// Stores the descriptions that procedures receive unevaluated, for the nodes that await them.
    fn cache_lazy_thunks(&self, graph: &Graph, hashes: &[Hash]) {
        let steps = 0..graph.step_count() as StepIndex;
        let edges = steps.clone().flat_map(|step| graph.get_edges(step));
        let mut marks = Vec::new();
        for edge in edges.filter(|edge| edge.is_thunk() && edge.get_demand().is_none()) {
            marks.resize(graph.step_count(), false);
            marks[edge.get_target() as usize] = true;
        }
        if !marks.is_empty() {
            mark_ancestors(graph, &mut marks);
            for step in steps.filter(|step| marks[*step as usize]) {
                self.store.insert_cached(Object::from_thunk(&graph.get_thunk(step, hashes)));
            }
        }
    }

    /// Looks up the computation hashes of the steps that satisfy `is_needed`, in one batch.
    pub(crate) async fn load_records(
        &self,
        progress: &mut Progress,
        is_needed: impl Fn(StepIndex) -> bool,
    ) {
        let step_count = progress.graph().step_count();
        let steps: Vec<StepIndex> =
            (0..step_count as StepIndex).filter(|s| is_needed(*s)).collect();
        let keys: Vec<Hash> = steps.iter().map(|step| progress.hashes()[*step as usize]).collect();
        let records = self.replication.read_step_records(&keys, Effort::Fast).await;
        let has_faults = self.control.subscribe_faults().borrow().count() > 0;
        self.run_in_place(step_count, || {
            for (step, record) in steps.into_iter().zip(records) {
                if let Some(record) = record {
                    progress.apply_record(step, &record, has_faults);
                }
            }
        });
    }
}

impl RunDriver {
    /// Locates the stored objects that steps wait for, restoring them from packs if they are lost.
    pub(super) fn locate_objects(&mut self) {
        if self.is_locating {
            return;
        }
        let mut missing: Vec<Hash> = self.progress.take_missing_objects().into_iter().collect();
        let mut indexes: Vec<u32> = self.progress.unlocated_objects().iter().copied().collect();
        if missing.is_empty() && indexes.is_empty() {
            return;
        }
        let (node, graph) = (self.node.clone(), self.progress.graph().clone());
        let (hashes, context) = (self.progress.hashes().clone(), self.progress.context().clone());
        let delay = RETRY_DELAY * self.location_attempt_count.min(MAX_RETRY_FACTOR);
        self.location_attempt_count += 1;
        self.is_locating = true;
        for hash in &missing {
            self.pins.entry(*hash).or_insert_with(|| node.store.pin(*hash));
        }
        self.spawn_event(async move {
            tokio::time::sleep(delay).await;
            node.cache_lazy_thunks(&graph, &hashes);
            let holders = [node.index][..].into();
            let locate_literal = |(index, object): (u32, Object)| {
                (index, Location { handle: object.handle(), holders: Clone::clone(&holders) })
            };
            let literals: Map<u32, Location> =
                node.cache_literals(&graph).into_iter().map(locate_literal).collect();
            indexes.retain(|index| !literals.contains_key(index));
            let keys: Vec<Hash> = indexes.iter().map(|i| graph.objects()[*i as usize]).collect();

            let mut results = node.replication.locate_objects(None, &keys).await;
            missing
                .extend(keys.iter().zip(&results).filter(|(_, r)| r.is_err()).map(|(key, _)| key));
            if node.restore_job_inputs(context.job, &graph, &missing).await {
                results = node.replication.locate_objects(None, &keys).await;
            }
            let located = (indexes.into_iter().zip(results))
                .filter_map(|(index, result)| Some((index, result.ok()?)));
            Event::Located(located.chain(literals).collect())
        });
    }
}
