//! Evaluates the thunks that a procedure awaits or demands, as a run of their own.

use super::lazy_limits::LimitsTable;
use super::{Coordinator, RunDriver, RunGoal, ThunkLimits};
use crate::rpc::awaits::UnregisterAwaits;
use crate::rpc::{CALL_TIMEOUT, ReportSpending, StopSteps};
use crate::services::{
    AwaitReservation, GraphReservation, Hold, QUEUED_APPLICATION_BYTES, STEP_STATE_BYTES,
};
use crate::types::Stop;
use futures::future::join_all;
use hashfold_model::{
    Edge, Graph, GraphBuilder, Hash, Limits, Location, Map, NodeIndex, NodeList, Outcome, Set,
    StepIndex, StepRecord, Thunk,
};
use hashfold_replication::TransferMeter;
use hashfold_scheduler::{
    AbortReason, Charge, CheckPurpose, Payer, Progress, ROOT_PARTITION, RegisteredAwait,
    RetryReason, RunContext, Spending, StepError, StepResolution,
};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// The holders of a smaller object are not worth a lookup before planning.
const LOCATION_THRESHOLD_BYTES: u64 = 256 << 10;
/// Fewer charges go up with the awaiting step's report, so most awaits never contact the job's
/// coordinator. Passing all of them up would be quadratic in the depth of a recursion.
const MIN_REPORTED_CHARGE_COUNT: usize = 64;
/// One node may hold a thunk as the procedure's argument, an object, a step of a graph, a message,
/// an assigned step, and the input of a hash.
const THUNK_COPY_COUNT: u64 = 6;
/// The state of a nested run on its coordinator and a worker, without that of its steps.
const RUN_STATE_BYTES: u64 = 28 << 10;
/// The state of a nested run on each other worker. This node has as much of their runs.
const REMOTE_RUN_BYTES: u64 = 10 << 10;
/// What remains while a finished run keeps its values live.
const HELD_RUN_BYTES: u64 = 8 << 10;
/// An evaluation that waits for memory repeats its `UnregisterAwaits`, which may be lost.
const UNREGISTRATION_INTERVAL: Duration = Duration::from_secs(5);

/// Limits the large closures of one job whose thunks or records are in transit to this node. No
/// reservation knows their size: a record lists every await that has needed its step.
struct ClosurePermits(Semaphore);

impl Default for ClosurePermits {
    fn default() -> Self {
        Self(Semaphore::new(2))
    }
}

impl ClosurePermits {
    /// Its holder must not wait for memory or for another evaluation.
    async fn acquire_permit(&self, thunk_count: usize) -> Option<SemaphorePermit<'_>> {
        const MIN_THUNK_COUNT: usize = 256;
        (thunk_count >= MIN_THUNK_COUNT).then_some(())?;
        self.0.acquire().await.ok()
    }
}

/// What the nested runs of one job share on this node.
#[derive(Default)]
pub(crate) struct ThunkCache {
    /// The awaited thunks that a second execution has confirmed. Checking one again for each path of
    /// awaits that leads to it would take exponential time.
    pub checked_outcomes: Mutex<Map<Hash, Outcome>>,
    /// The tables of [`RunContext::lazy_limits`] that this node has loaded, by hash.
    pub(super) limits_tables: tokio::sync::Mutex<Map<Hash, LimitsTable>>,
    closure_permits: ClosurePermits,
}

pub(crate) struct NestedRequest {
    pub context: RunContext,
    pub cache: Arc<ThunkCache>,
    pub thunks: Vec<Hash>,
    /// They are the demands of a tail call. If one fails, the others may get no outcome.
    pub are_arguments: bool,
    /// The resolved key of the reduction that waits.
    pub parent_key: Hash,
    /// The objects that the waiting step knows.
    pub locations: Map<Hash, Location>,
    pub limits: ThunkLimits,
    pub meter: TransferMeter,
    /// Where the first thunk should start.
    pub preferred_worker: Option<NodeIndex>,
    /// Set if the waiting step is a check of a resampling, which waits for its thunks' checks too.
    pub resampling_purpose: Option<CheckPurpose>,
}

pub(crate) struct Evaluated {
    /// Each thunk with its acknowledged outcome and the holders of its value.
    pub outcomes: Vec<(Hash, Outcome, NodeList)>,
    /// The resolved keys of the applications that the outcomes used.
    pub answered_keys: Vec<Hash>,
    /// See [`Progress::has_partial_cost`].
    pub has_partial_cost: bool,
    pub charges: Vec<Charge>,
    pub transferred_bytes: u64,
    /// What the evaluation has added to [`ThunkCache::checked_outcomes`].
    pub checked_outcomes: Vec<(Hash, Outcome)>,
    /// Keeps the values live.
    pub hold: Option<Hold>,
}

/// A nested run that knows its objects and records, and has assigned no step.
pub(crate) struct PreparedRun {
    progress: Progress,
    graph_memory: GraphReservation,
    memory: AwaitReservation,
}

impl PreparedRun {
    /// Whether one of the awaited thunks demands another.
    pub fn has_inputs(&self) -> bool {
        let has_demand =
            |step: &StepIndex| self.progress.graph().iterate_demands(*step).count() > 0;
        self.progress.outputs().iter().any(has_demand)
    }

    /// The computation hashes of the steps that the run would execute or check.
    pub fn list_unfinished_steps(&self, cache: &ThunkCache) -> Vec<Hash> {
        let progress = &self.progress;
        let steps = progress.demanded_steps().iter().rev().copied();
        let get_hash = |step: StepIndex| progress.hashes()[step as usize];
        if progress.context().executes_twice {
            let outcomes = cache.checked_outcomes.lock();
            return steps.map(get_hash).filter(|hash| !outcomes.contains_key(hash)).collect();
        }
        let mut needed_steps = Set::from_iter(progress.outputs().iter().copied());
        let is_unfinished = |step: &StepIndex| {
            let is_unfinished = needed_steps.contains(step)
                && matches!(progress.get_resolution(*step), StepResolution::Pending);
            if is_unfinished {
                needed_steps.extend(progress.graph().iterate_demands(*step));
            }
            is_unfinished
        };
        steps.filter(is_unfinished).map(get_hash).collect()
    }
}

impl Coordinator {
    /// Whether this node has the memory to evaluate thunks with `encoded_bytes` in total.
    pub(crate) fn check_thunk_memory(&self, encoded_bytes: usize) -> Result<(), Stop> {
        let limit_bytes = self.options.graph_memory_bytes / THUNK_COPY_COUNT;
        if encoded_bytes as u64 > limit_bytes {
            return Err(AbortReason::ThunkMemory { node: self.index, limit_bytes }.into());
        }
        Ok(())
    }

    /// Adds the length of the encoding to `total_bytes`, and checks that sum before decoding. A step
    /// with unbounded `limits` has finished before, and must stay verifiable.
    pub(crate) async fn load_thunk(
        &self,
        hash: Hash,
        hints: &NodeList,
        meter: &TransferMeter,
        (limits, total_bytes): (Limits, &AtomicUsize),
    ) -> Result<Thunk, Stop> {
        let object = match self.store.read_object(&hash) {
            Ok(Some(object)) => object,
            _ => (self.replication.fetch_by_hash(hash, hints.clone(), meter).await)
                .map_err(|_| Stop::Missing(hash))?,
        };
        let length = object.bytes().len();
        if !limits.is_unbounded() {
            self.check_thunk_memory(total_bytes.fetch_add(length, Ordering::Relaxed) + length)?;
        }
        Thunk::decode(object.bytes()).map_err(|_| Stop::Missing(hash))
    }

    /// Finds the kind and size of an object that a lazy argument's description names.
    pub(crate) async fn identify_object(
        &self,
        hash: Hash,
        hints: &NodeList,
        meter: &TransferMeter,
    ) -> Option<Location> {
        let handle = match self.store.find_handle(&hash) {
            Some(handle) => handle,
            None => match self.replication.locate_objects(None, &[hash]).await.pop()? {
                Ok(location) => return Some(location),
                Err(_) => {
                    self.replication.fetch_and_identify(hash, hints.clone(), meter).await.ok()?
                }
            },
        };
        Some(Location { handle, holders: [self.index][..].into() })
    }

    /// Loads the thunks and every thunk that they name, a level at a time.
    async fn load_thunk_closure(&self, request: &NestedRequest) -> Result<Map<Hash, Thunk>, Stop> {
        let (mut thunks, mut level) = (Map::default(), request.thunks.clone());
        let (total_bytes, mut permit) = (AtomicUsize::new(0), None);
        while !level.is_empty() {
            level.sort_unstable();
            level.dedup();
            if permit.is_none() {
                permit = request.cache.closure_permits.acquire_permit(thunks.len()).await;
            }
            let hints = &request.context.thunk_holders;
            let load = |hash: &Hash| {
                self.load_thunk(
                    *hash,
                    hints,
                    &request.meter,
                    (request.limits.inherited, &total_bytes),
                )
            };
            let loaded = join_all(level.iter().map(load)).await;
            let mut next_level = Vec::new();
            for (hash, thunk) in level.into_iter().zip(loaded) {
                let thunk = thunk?;
                let named = thunk.arguments.iter().filter(|argument| argument.is_thunk());
                next_level.extend(named.map(|argument| argument.get_target()));
                thunks.insert(hash, thunk);
            }
            next_level.retain(|hash| !thunks.contains_key(hash));
            level = next_level;
        }
        Ok(thunks)
    }

    /// Keeps no thunk in memory while it waits for other evaluations to end.
    async fn load_reserved_closure(
        &self,
        request: &NestedRequest,
    ) -> Result<(Map<Hash, Thunk>, GraphReservation), Stop> {
        let thunks = self.load_thunk_closure(request).await?;
        let estimate_bytes =
            |thunk: &Thunk| THUNK_COPY_COUNT * thunk.measure_encoding() + STEP_STATE_BYTES;
        let account = (request.context.tenant, request.context.depth);
        let size_bytes = thunks.values().map(estimate_bytes).sum();
        if let Some(memory) = self.try_reserve_graph(account, size_bytes) {
            return Ok((thunks, memory));
        }
        drop(thunks);
        let mut reserving = std::pin::pin!(self.reserve_graph(account, size_bytes));
        let memory = loop {
            // A deeper evaluation that holds the memory may be waiting for this one or its ancestors.
            for RegisteredAwait { registry, key } in &request.context.registered_awaits {
                self.transport.send(*registry, UnregisterAwaits(*key));
            }
            if let Ok(memory) = timeout(UNREGISTRATION_INTERVAL, &mut reserving).await {
                break memory;
            }
        };
        Ok((self.load_thunk_closure(request).await?, memory))
    }

    async fn locate_graph_objects(
        &self,
        graph: &Graph,
        request: &NestedRequest,
    ) -> Result<Vec<Location>, Stop> {
        let mut locations = Vec::with_capacity(graph.objects().len());
        for hash in graph.objects() {
            let hints = &request.context.thunk_holders;
            let mut location = match request.locations.get(hash) {
                Some(location) => location.clone(),
                None => (self.identify_object(*hash, hints, &request.meter).await)
                    .ok_or(Stop::Missing(*hash))?,
            };
            if !location.holders.contains(&self.index) && self.store.find_handle(hash).is_some() {
                location.holders.push(self.index);
            }
            locations.push(location);
        }
        // An entry of a stored tree is usually not on the tree's holders.
        let is_large = |location: &&mut Location| location.handle.size >= LOCATION_THRESHOLD_BYTES;
        let large: Vec<&mut Location> = locations.iter_mut().filter(is_large).collect();
        let hashes: Vec<Hash> = large.iter().map(|location| location.handle.hash).collect();
        let results = self.replication.locate_objects(None, &hashes).await;
        for (location, recorded) in large.into_iter().zip(results) {
            if let Ok(recorded) = recorded {
                location.holders = recorded.holders;
            }
        }
        Ok(locations)
    }

    /// A budget must stop a recursion that began under an earlier root. Under a budget, no other owner
    /// is replaced.
    fn find_payer_node(&self, context: &RunContext, payer: Payer) -> NodeIndex {
        let budget = context.budget.filter(|_| payer.step_id.run.partition == ROOT_PARTITION);
        let entry = budget.and_then(|_| self.control.find_unfinished_job(context.job));
        entry.map_or(payer.owner, |entry| entry.coordinator)
    }

    pub(crate) async fn prepare_run(
        &self,
        request: &NestedRequest,
    ) -> Result<Box<PreparedRun>, Stop> {
        let (thunks, graph_memory) = self.load_reserved_closure(request).await?;
        let queue_bytes = QUEUED_APPLICATION_BYTES * thunks.len() as u64;
        let remote_count = thunks.len().min(self.get_view().members().len().saturating_sub(1));
        let size_bytes = RUN_STATE_BYTES
            + REMOTE_RUN_BYTES * remote_count as u64
            + graph_memory.size_bytes
            + queue_bytes;
        let memory = self.reserve_await(&request.context, request.limits.inherited, size_bytes)?;
        let described_limits = self.load_described_limits(request, &thunks).await?;
        let get_limits =
            |hash: &Hash| *described_limits.get(hash).unwrap_or(&request.limits.inherited);
        let (graph, hashes, outputs) = build_graph(&request.thunks, &thunks, get_limits);
        drop(thunks);
        let (graph, hashes) = (Arc::new(graph), Arc::new(hashes));
        let mut progress =
            self.create_progress(graph.clone(), hashes, outputs, request.context.clone());
        progress.set_argument_outputs(request.are_arguments);
        if let Some(node) = request.preferred_worker {
            progress.prefer_worker(progress.outputs()[0], node);
        }
        let loading = async {
            let _permit = request.cache.closure_permits.acquire_permit(graph.step_count()).await;
            self.load_records(&mut progress, |_| true).await
        };
        let (locations, ()) =
            tokio::join!(biased; self.locate_graph_objects(&graph, request), loading);
        (0..).zip(locations?).for_each(|(index, location)| progress.set_object(index, location));
        self.repeat_recorded_failures(&mut progress).await;
        Ok(Box::new(PreparedRun { progress, graph_memory, memory }))
    }

    pub(crate) async fn evaluate_thunks(
        &self,
        request: NestedRequest,
        run: Box<PreparedRun>,
    ) -> Result<Evaluated, Stop> {
        let PreparedRun { mut progress, graph_memory: _graph_memory, mut memory } = *run;
        progress.set_registered_awaits(request.context.registered_awaits.clone());
        let hashes = progress.hashes().clone();

        // These edges let a later fault of a thunk reach the steps that used its outcome.
        let edge = StepRecord { parents: vec![request.parent_key], ..StepRecord::default() };
        let demanded = progress.demanded_steps().iter().map(|step| hashes[*step as usize]);
        let keys: Vec<Hash> = demanded.filter(|key| *key != request.parent_key).collect();
        let linking = async {
            let _permit = request.cache.closure_permits.acquire_permit(keys.len()).await;
            self.write_records(|| keys.iter().map(|key| (*key, edge.clone())).collect()).await;
        };

        let mut driver = RunDriver::new(self, progress, RunGoal::Evaluate);
        // The waiting step has no outcome after any abort, and only it can replace a lost input.
        let mut spending = Spending::default();
        let mut should_stop = |progress: &mut Progress| {
            spending.append(progress.take_spending());
            // If the message is lost, the awaiting step's cost still leads to these keys.
            if let Some(payer) = request.context.payer.filter(|_| request.context.budget.is_some())
                && spending.charges.len() >= MIN_REPORTED_CHARGE_COUNT
            {
                let report = ReportSpending {
                    payer: payer.step_id,
                    spending: std::mem::take(&mut spending),
                };
                let (transport, owner) =
                    (self.transport.clone(), self.find_payer_node(&request.context, payer));
                self.tasks
                    .spawn(async move { drop(transport.call(owner, report, CALL_TIMEOUT).await) });
            }
            progress.find_final_abort().is_some()
                || progress.find_irreplaceable_object().is_some()
                || !progress.unlocated_objects().is_empty()
        };
        let (mut is_complete, _) = tokio::join!(biased; driver.drive(&mut should_stop), linking);
        while is_complete && request.context.executes_twice {
            driver.progress.apply_checked_outcomes(&request.cache.checked_outcomes.lock());
            if !driver.progress.request_all_checks() {
                break;
            }
            is_complete = driver.drive(&mut should_stop).await;
        }
        driver.apply_faults();
        self.announce_faults(&mut driver.progress).await;
        // Otherwise the awaiting key would be faulted only if another tenant had computed it.
        if let Some(step) = driver.progress.list_faulted_steps().first()
            && !request.context.is_check
        {
            let chain = [request.parent_key, hashes[*step as usize]];
            self.fault_log.fault_callers(chain.into_iter()).await;
        }
        let mut result = collect_outcomes(&mut driver.progress);
        if let Some(purpose) = request.resampling_purpose.filter(|_| result.is_ok()) {
            Box::pin(self.resample_thunks(&driver.progress, request.parent_key, purpose)).await?;
        }
        if is_complete && let Ok(Evaluated { checked_outcomes, .. }) = &mut result {
            checked_outcomes.extend(driver.progress.iterate_checked_outcomes());
            request.cache.checked_outcomes.lock().extend(checked_outcomes.iter().copied());
        }
        spending.append(driver.progress.take_spending());
        // A thunk with a failed argument may have another one that never finishes.
        if result.is_ok() && driver.progress.count_assigned_steps() > 0 {
            let workers = driver.progress.iterate_worker_totals().map(|(node, _)| node);
            self.transport.multicast(&NodeList::from_iter(workers), StopSteps(driver.id));
        }
        memory.set_size(HELD_RUN_BYTES + QUEUED_APPLICATION_BYTES * hashes.len() as u64);
        let result = result.map(|evaluated| {
            let hold = Hold::from_iter([driver.into_hold(), memory.into()]);
            Evaluated { hold: Some(hold), ..evaluated }
        });

        // A budget needs a current total, and a step without an outcome passes no charges up.
        let is_urgent = request.context.budget.is_some() || result.is_err();
        let is_due = spending.charges.len()
            >= if is_urgent { 1 } else { MIN_REPORTED_CHARGE_COUNT }
            || spending.aborted_price > 0;
        if let Some(payer) = request.context.payer.filter(|_| is_due) {
            let report = ReportSpending { payer: payer.step_id, spending: spending.clone() };
            if let Ok(true) = self
                .transport
                .call(self.find_payer_node(&request.context, payer), report, CALL_TIMEOUT)
                .await
            {
                return result;
            }
        }
        result.map(|evaluated| Evaluated { charges: spending.charges, ..evaluated })
    }
}

/// Returns the graph, its hashes, and the step of each root.
fn build_graph(
    roots: &[Hash],
    thunks: &Map<Hash, Thunk>,
    get_limits: impl Fn(&Hash) -> Limits,
) -> (Graph, Vec<Hash>, Vec<StepIndex>) {
    let mut builder = GraphBuilder::default();
    let mut steps: Map<Hash, StepIndex> = Map::default();
    let mut stack: Vec<(Hash, bool)> = roots.iter().rev().map(|root| (*root, false)).collect();
    while let Some((hash, is_expanded)) = stack.pop() {
        if steps.contains_key(&hash) {
            continue;
        }
        let Thunk { operation, arguments } = &thunks[&hash];
        if !is_expanded {
            stack.push((hash, true));
            let named = arguments.iter().rev().filter(|argument| argument.is_thunk());
            stack.extend(named.map(|argument| (argument.get_target(), false)));
            continue;
        }
        let edges: Vec<Edge> = (arguments.iter())
            .map(|argument| {
                let target = argument.get_target();
                let is_thunk = argument.is_thunk();
                argument.with_target(if is_thunk {
                    steps[&target]
                } else {
                    builder.add_object(target)
                })
            })
            .collect();
        let step = builder
            .add_step(operation, &edges, get_limits(&hash))
            .expect("a decoded thunk is valid");
        steps.insert(hash, step);
    }
    let (graph, hashes) = builder.finish();
    (graph, hashes, roots.iter().map(|root| steps[root]).collect())
}

fn collect_outcomes(progress: &mut Progress) -> Result<Evaluated, Stop> {
    match progress.find_final_abort() {
        Some(StepError::DeterminismFault) => return Err(Stop::Faulted),
        Some(StepError::Aborted(abort)) => return Err(Stop::Aborted(abort.clone())),
        Some(StepError::Failure { .. }) | None => {}
    }
    if let Some(object) = progress.find_irreplaceable_object().or(progress.find_missing_input()) {
        return Err(Stop::Missing(object));
    }
    let mut outcomes = Vec::with_capacity(progress.outputs().len());
    let has_failed_argument = progress.has_failed_argument();
    for step in progress.outputs() {
        let holders = progress.find_value(*step).map(|value| value.holders.clone());
        let outcome = match progress.get_resolution(*step) {
            StepResolution::Settled(outcome) => outcome,
            // A procedure sees only that the thunk failed, so its argument's failure stands for it.
            StepResolution::Error { error: StepError::Failure { failure, .. }, .. } => {
                Outcome::Failure(*failure)
            }
            _ if has_failed_argument => continue,
            StepResolution::Error { error: StepError::Aborted(abort), .. } => {
                return Err(Stop::Aborted(abort.clone()));
            }
            StepResolution::Error { .. } | StepResolution::Pending => {
                return Err(Stop::Unable(RetryReason::Cancelled));
            }
        };
        outcomes.push((progress.hashes()[*step as usize], outcome, holders.unwrap_or_default()));
    }
    let transferred_bytes =
        progress.iterate_worker_totals().map(|(_, t)| t.transferred_bytes).sum();
    let answered_keys = progress.list_answered_keys();
    Ok(Evaluated {
        outcomes,
        answered_keys,
        has_partial_cost: progress.has_partial_cost(),
        charges: Vec::new(),
        transferred_bytes,
        checked_outcomes: Vec::new(),
        hold: None,
    })
}
