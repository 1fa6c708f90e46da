//! Finds what a run starts from: recorded outcomes, and the holders of stored objects.

use super::driver::{Event, RunDriver};
use super::free_steps::FreeSteps;
use super::{Coordinator, Takeover};
use crate::billing::{Ownership, Payments};
use crate::logging::LogError;
use crate::rpc::partitions::LocatedInputs;
use crate::services::{PendingParts, Services};
use futures::future::{FutureExt, join_all};
use hashfold_model::{
    DiagnosticBudget, Graph, Hash, Kind, Limits, Location, Map, Object, StepIndex, StepRecord,
};
use hashfold_scheduler::{
    LazyLimits, Progress, ROOT_PARTITION, RecordSummary, RunContext, StepResolution, Topology,
    mark_ancestors,
};
use std::{sync::Arc, time::Duration};

/// A larger literal is fetched from the coordinator, not repeated in each assignment.
const INLINE_LITERAL_BYTES: usize = 16 << 10;
const RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_FACTOR: u32 = 20;
/// The first attempts to locate an object usually succeed, and do not ask whether it is lost.
const MAX_UNCHECKED_ATTEMPT_COUNT: u32 = 2;
/// For fewer steps, a second round of messages costs more than the keys that it may save.
const MIN_STAGED_STEP_COUNT: usize = 8192;

/// The steps that procedures receive unevaluated, and their ancestors.
fn list_lazy_steps(graph: &Graph) -> Vec<StepIndex> {
    let edges = (0..graph.step_count() as StepIndex).flat_map(|step| graph.get_edges(step));
    let mut marks = Vec::new();
    for edge in edges.filter(|edge| edge.is_thunk() && edge.get_demand().is_none()) {
        marks.resize(graph.step_count(), false);
        marks[edge.get_target() as usize] = true;
    }
    if !marks.is_empty() {
        mark_ancestors(graph, &mut marks);
    }
    (0..marks.len() as StepIndex).filter(|step| marks[*step as usize]).collect()
}

impl Coordinator {
    pub(crate) fn create_progress(
        &self,
        graph: Arc<Graph>,
        hashes: Arc<Vec<Hash>>,
        outputs: Vec<StepIndex>,
        context: RunContext,
    ) -> Progress {
        let topology = self.run_in_place(graph.step_count(), || Topology::new(&graph, &outputs));
        self.create_progress_from(graph, hashes, outputs, topology.into(), context)
    }

    pub(crate) fn create_progress_from(
        &self,
        graph: Arc<Graph>,
        hashes: Arc<Vec<Hash>>,
        outputs: Vec<StepIndex>,
        topology: Arc<Topology>,
        context: RunContext,
    ) -> Progress {
        let seed = self.create_serial().wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32);
        self.run_in_place(graph.step_count(), || {
            let lazy_limits = self.cache_lazy_thunks(&graph, &hashes, &context, &[]);
            let context = RunContext { lazy_limits, ..context };
            let planning = (self.index, self.options.placement, seed);
            let mut progress = Progress::with_topology(
                graph.clone(),
                hashes.clone(),
                outputs,
                topology,
                context,
                planning,
            );
            if self.view.borrow().members().len() > 1 {
                progress.set_check_rate(self.options.check_rate);
            }
            for (index, object) in self.cache_literals(&graph) {
                let holders = [self.index][..].into();
                progress.set_object(index, Location { handle: object.handle(), holders });
                if object.bytes().len() <= INLINE_LITERAL_BYTES {
                    progress.set_literal(index, object.bytes().clone());
                }
            }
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
    /// Returns the run's [`RunContext::lazy_limits`], which has no limits for the sorted `unlimited_steps`.
    fn cache_lazy_thunks(
        &self,
        graph: &Graph,
        hashes: &[Hash],
        context: &RunContext,
        unlimited_steps: &[StepIndex],
    ) -> Option<LazyLimits> {
        let lazy_steps = list_lazy_steps(graph);
        for step in lazy_steps.iter().copied() {
            self.store.insert_cached(Object::from_thunk(&graph.get_thunk(step, hashes)));
        }
        if !context.is_described() {
            return context.lazy_limits;
        }
        let has_first_limits = |step| graph.get_limits(step) == graph.get_limits(0);
        let has_unlimited_steps = !unlimited_steps.is_empty();
        if lazy_steps.is_empty()
            || !has_unlimited_steps && (0..graph.step_count() as StepIndex).all(has_first_limits)
        {
            return None;
        }
        let describe = |step| match unlimited_steps.binary_search(&step) {
            Ok(_) => (hashes[step as usize], Limits::UNBOUNDED),
            Err(_) => (hashes[step as usize], graph.get_limits(step).to_bounded()),
        };
        let table = self.cache_limits_table(lazy_steps.into_iter().map(describe).collect());
        Some(LazyLimits { table, holder: self.index, has_unlimited_steps })
    }

    /// Looks up the computation hashes of the steps that satisfy `is_needed`.
    pub(crate) async fn load_records(
        &self,
        progress: &mut Progress,
        is_needed: impl Fn(StepIndex) -> bool,
    ) {
        let lookups = self.start_lookups(progress.context(), progress.hashes(), is_needed);
        self.apply_lookups(progress, lookups, None).await;
    }

    /// The first half of [`Self::load_records`]. The lookups proceed in the background.
    pub(crate) fn start_lookups(
        &self,
        context: &RunContext,
        hashes: &Arc<Vec<Hash>>,
        is_needed: impl Fn(StepIndex) -> bool,
    ) -> PendingParts<RecordSummary> {
        let steps: Vec<StepIndex> =
            (0..hashes.len() as StepIndex).filter(|step| is_needed(*step)).collect();
        if !self.may_have_free_steps(context) {
            return self.start_summary_reads(context, hashes, steps, Arc::default());
        }
        let (coordinator, context, hashes) = (self.clone(), context.clone(), hashes.clone());
        let reading = async move {
            let computations = steps.iter().map(|step| hashes[*step as usize]).collect();
            let free_steps = coordinator.load_free_steps(&context, computations).await;
            let parts =
                coordinator.start_summary_reads(&context, &hashes, steps, free_steps.into());
            join_all(parts).await.into_iter().flatten().collect()
        };
        vec![reading.boxed()]
    }

    /// Returns the run's free steps, and exempts the lazy ones. A nested run knows no share: it
    /// executes those again, and charges them by their resolved keys.
    async fn exempt_free_thunks(&self, progress: &mut Progress, is_new_run: bool) -> FreeSteps {
        let (graph, hashes) = (progress.graph().clone(), progress.hashes().clone());
        let context = progress.context().clone();
        let (mut steps, computations) = self.run_in_place(hashes.len(), || {
            let lazy_steps = list_lazy_steps(&graph);
            let may_execute = |step: &StepIndex| {
                matches!(progress.get_resolution(*step), StepResolution::Pending)
                    || lazy_steps.binary_search(step).is_ok()
            };
            let steps = (0..hashes.len() as StepIndex).filter(may_execute);
            let computations = steps.map(|step| hashes[step as usize]).collect();
            (lazy_steps, computations)
        });
        let free_steps = self.load_free_steps(&context, computations).await;
        self.run_in_place(hashes.len(), || {
            free_steps.retain_free_steps(&graph, &hashes, &mut steps)
        });
        if steps.is_empty() {
            return free_steps;
        }
        let (used, result) = self.storage.find_used_keys(&graph, &hashes, &steps).await;
        result.log_error("list the keys of free thunks");
        progress.exempt_keys(used.keys.into_iter().collect());
        // The workers and owners of an adopted run keep its table. A failure may have hidden a step
        // that its limits aborted. No cost names that step, so it would be charged if it finished.
        if is_new_run && !context.is_partitioned && !used.has_failure {
            let caching = || self.cache_lazy_thunks(&graph, &hashes, &context, &steps);
            let lazy_limits = self.run_in_place(hashes.len(), caching);
            progress.lift_lazy_limits(steps, lazy_limits);
        }
        free_steps
    }

    fn start_summary_reads(
        &self,
        context: &RunContext,
        hashes: &Arc<Vec<Hash>>,
        steps: Vec<StepIndex>,
        free_steps: Arc<FreeSteps>,
    ) -> PendingParts<RecordSummary> {
        let (context, budget) = (context.clone(), Arc::new(DiagnosticBudget::default()));
        let keys = hashes.clone();
        self.start_step_reads(
            hashes,
            steps,
            move |services: &Services, records: Vec<(_, StepRecord)>| {
                let mut payments = Payments::new(services, context.tenant);
                let mut summaries = Vec::with_capacity(records.len());
                summaries.extend(records.into_iter().filter_map(|(step, record)| {
                    let ownership = match free_steps.contains(&keys[step as usize]) {
                        true => Ownership::Paid,
                        false => payments.get_ownership(&record),
                    };
                    (context.is_check || ownership != Ownership::Foreign).then_some(())?;
                    let is_paid = ownership == Ownership::Paid;
                    Some((step, RecordSummary::new(record, &context, is_paid, &budget)))
                }));
                summaries
            },
        )
    }

    /// Like [`Self::start_lookups`], for steps that may all be new. Those that demand no other of
    /// them come first. A step that depends only on misses has no record either (I7), unless those
    /// were lost, and then its worker still looks up its resolved key.
    pub(crate) fn start_staged_lookups(
        &self,
        context: &RunContext,
        graph: &Arc<Graph>,
        hashes: &Arc<Vec<Hash>>,
        is_needed: &[bool],
    ) -> PendingParts<RecordSummary> {
        if is_needed.iter().filter(|is_needed| **is_needed).count() < MIN_STAGED_STEP_COUNT {
            return self.start_lookups(context, hashes, |step| is_needed[step as usize]);
        }
        let is_leaf = |step| !graph.iterate_demands(step).any(|input| is_needed[input as usize]);
        let leaves =
            self.start_lookups(context, hashes, |step| is_needed[step as usize] && is_leaf(step));
        let (coordinator, graph, hashes, is_needed) =
            (self.clone(), graph.clone(), hashes.clone(), is_needed.to_vec());
        let context = context.clone();
        let look_up_consumers = async move {
            let mut records: Vec<_> = join_all(leaves).await.into_iter().flatten().collect();
            if records.is_empty() {
                return records;
            }
            let mut may_hit = vec![false; is_needed.len()];
            records.iter().for_each(|(step, _)| may_hit[*step as usize] = true);
            let mut is_candidate = is_needed;
            for (step, is_candidate) in (0..).zip(&mut is_candidate) {
                *is_candidate &= graph.iterate_demands(step).any(|input| may_hit[input as usize]);
                may_hit[step as usize] |= *is_candidate;
            }
            let consumers =
                coordinator.start_lookups(&context, &hashes, |step| is_candidate[step as usize]);
            records.extend(join_all(consumers).await.into_iter().flatten());
            records
        };
        vec![look_up_consumers.boxed()]
    }

    pub(crate) async fn apply_lookups(
        &self,
        progress: &mut Progress,
        lookups: PendingParts<RecordSummary>,
        takeover: Option<&mut Takeover>,
    ) {
        let parts = join_all(lookups).await;
        let mut free_steps = FreeSteps::default();
        if self.may_have_free_steps(progress.context()) {
            let is_new_run = takeover.as_deref().is_none_or(Takeover::is_empty);
            free_steps = self.exempt_free_thunks(progress, is_new_run).await;
        }
        let has_faults = self.control.subscribe_faults().borrow().count() > 0;
        let replayed_count = takeover.as_ref().map_or(0, |_| progress.graph().step_count());
        let work_count = replayed_count.max(parts.iter().map(Vec::len).sum());
        let (records, is_known) = self.run_in_place(work_count, || {
            let mut records = Vec::with_capacity(parts.iter().map(Vec::len).sum());
            records.extend(parts.iter().flatten().map(|(step, record)| (*step, record)));
            records.sort_unstable_by_key(|(step, _)| *step);
            for (step, _) in records.iter().filter(|(_, record)| record.is_paid) {
                match progress.context().depth {
                    _ if progress.is_import(*step) => {}
                    0 => progress.apply_payment(*step),
                    // A nested run must name every key beneath its thunks, so it prunes none.
                    _ => progress.lift_limits(*step),
                }
            }
            if self.control.get_shares().has_ever_received(progress.context().tenant) {
                // A step stays free even if its record is unreachable.
                for (step, hash) in (0..).zip(progress.hashes().clone().iter()) {
                    if free_steps.contains(hash) && !progress.is_import(step) {
                        progress.apply_payment(step);
                    }
                }
                progress.revoke_implied_payments();
            }
            // An unpaid record is a hit only once the step's demands have settled.
            let is_known = takeover.map(|takeover| {
                let is_known = takeover.mark_known_steps(progress.graph().step_count());
                takeover.apply_reports(progress);
                is_known
            });
            (records, is_known)
        });
        let excluded_steps = match is_known {
            Some(is_known) => self.recover_reports(progress, &records, &is_known).await,
            None => Default::default(),
        };
        self.run_in_place(work_count, || {
            for (step, record) in records.iter().filter(|(step, _)| !excluded_steps.contains(step))
            {
                progress.apply_record(*step, record, has_faults);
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
        let requests = self.take_input_requests();
        requests.add_objects(&mut missing, &mut indexes);
        if missing.is_empty() && indexes.is_empty() {
            return;
        }
        self.is_locating = true;
        self.progress.start_locating();
        if self.id.partition != ROOT_PARTITION {
            return self.request_inputs(missing, indexes);
        }
        let (coordinator, graph) = (self.coordinator.clone(), self.progress.graph().clone());
        let (hashes, context) = (self.progress.hashes().clone(), self.progress.context().clone());
        let delay = RETRY_DELAY * self.location_attempt_count.min(MAX_RETRY_FACTOR);
        self.location_attempt_count += 1;
        let checks_loss =
            context.depth == 0 && self.location_attempt_count > MAX_UNCHECKED_ATTEMPT_COUNT;
        // The cache may have no room for the literals that one step fetches.
        let literals = graph.literals().iter().filter(|_| self.pins.is_empty());
        let literal_hashes: Vec<Hash> =
            literals.map(|bytes| Kind::Blob.hash_bytes(bytes)).collect();
        for hash in missing.iter().chain(&literal_hashes) {
            self.pins.entry(*hash).or_insert_with(|| coordinator.store.pin(*hash));
        }
        let restoration = self.restoration.clone();
        let unlimited_steps = self.progress.unlimited_lazy_steps().to_vec();
        self.spawn_event(async move {
            if !restoration.wait_for_progress().await {
                tokio::time::sleep(delay).await;
            }
            coordinator.cache_lazy_thunks(&graph, &hashes, &context, &unlimited_steps);
            let holders = [coordinator.index][..].into();
            let locate_literal = |(index, object): (u32, Object)| {
                (index, Location { handle: object.handle(), holders: Clone::clone(&holders) })
            };
            let literals: Map<u32, Location> =
                coordinator.cache_literals(&graph).into_iter().map(locate_literal).collect();
            indexes.retain(|index| !literals.contains_key(index));
            let storage = &coordinator.storage;
            let (located, is_restoring) = storage
                .locate_or_restore_inputs(context.job, &graph, &indexes, &mut missing, &restoration)
                .await;
            let checks_loss = checks_loss && !is_restoring;
            let mut lost_hashes = match checks_loss {
                true => coordinator.storage.find_unrecoverable_objects(context.job, &missing).await,
                false => Default::default(),
            };
            // An ended job keeps only the inputs of its published outputs.
            if checks_loss && context.is_check {
                let replication = &coordinator.replication;
                lost_hashes
                    .extend(replication.find_deleted_objects(context.tenant, &missing).await);
            }
            let locations = located.into_iter().chain(literals).collect();
            let located = LocatedInputs {
                locations,
                lost_hashes: lost_hashes.into_iter().collect(),
                is_restoring,
            };
            requests.send_replies(&located);
            Event::Located(located)
        });
    }
}
