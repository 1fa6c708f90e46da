//! One attempt at a step in a slot: its reduction, and the tail calls that need no waiting.

use super::continuation::{Suspension, requires_other_executor};
use super::host::NodeHost;
use super::recording::CompletedStep;
use super::running::{History, Interruption};
use super::{State, Task, Worker};
use crate::services::Hold;
use crate::types::Stop;
use hashfold_model::{
    Abort, Argument, Claim, CodeOrigin, CodeVariant, Completion, Cost, FUEL_PER_CREDIT, Handle,
    Hash, Kind, Limit, Limits, Location, Map, NodeList, Operation, Outcome, PricedExecution,
    Selector, Set, StepRecord, Thunk, Usage, Value, rules,
};
use hashfold_scheduler::{
    AbortReason, Charge, ExecutionMode, RetryReason, Spending, StepAbort, StepResult,
};
use smallvec::SmallVec;
use std::sync::{Arc, OnceLock, atomic::Ordering};
use std::time::Duration;
use tokio::time::Instant;

/// A tail call runs without a lookup, unless it needs more fuel than this.
const SPECULATIVE_FUEL: u64 = 4_000_000;

/// An application that returned a thunk.
pub(super) struct TailCall {
    pub key: Hash,
    pub thunk: Hash,
    pub procedure: Hash,
    /// Its children lack the next reduction.
    pub cost: Cost,
    pub run_marker: Option<Claim>,
}

/// Everything needed to resume a step by replay: the current reduction, and what it has awaited.
pub(crate) struct Continuation {
    pub(super) operation: Arc<Operation>,
    pub(super) values: SmallVec<[Value; 5]>,
    /// The resolved key of `operation` on `values`.
    pub(super) key: Hash,
    /// The step's limits, or those of the latest lazy step that it has tail-called.
    pub(super) limits: Limits,
    /// The lazy arguments of the current reduction, once they are needed.
    pub(super) received_thunks: OnceLock<Arc<Set<Hash>>>,
    /// The thunks that the current reduction has created, if it has also received some.
    pub(super) created_thunks: Option<Arc<Set<Hash>>>,
    pub(super) usage: Usage,
    /// The shared code of the latest application.
    pub(super) code: Option<CodeOrigin>,
    /// That code was shared, and left the caches before its origin was read.
    pub(super) has_unknown_code: bool,
    /// The current reduction is a tail call that has not been looked up.
    pub(super) is_speculative: bool,
    /// Keeps what the step has stored, fetched or awaited, each with its hash.
    pub(super) holds: Vec<(Hash, Hold)>,
    pub(super) awaited: Map<Hash, Outcome>,
    /// Objects that the step learned of at run time.
    pub(super) locations: Map<Hash, Location>,
    pub(super) tail_calls: Vec<TailCall>,
    /// A record that one of `tail_calls` contradicts, with its key.
    pub(super) divergence: Option<Box<(Hash, StepRecord)>>,
    /// The sum of the prices of `tail_calls`.
    pub(super) tail_call_price: u64,
    /// The resolved keys of the applications that the current reduction has awaited.
    pub(super) children: Vec<Hash>,
    /// Higher limits could add to `children`.
    pub(super) has_partial_children: bool,
    /// The cost in the record of the current reduction. A hit records it again, since the replica
    /// that answered may lose it.
    pub(super) hit_cost: Option<Cost>,
    pub(super) is_hit_paid: bool,
    /// The answers of awaited thunks that the job's coordinator may not know.
    pub(super) charges: Vec<Charge>,
    pub(super) fetch_count: u32,
    /// The last module whose compilation the step has waited for.
    compiled_module: Option<Hash>,
    /// The current reduction moves only for more remote bytes than this.
    pub(super) min_relocation_bytes: u64,
    pub(super) history: History,
}

pub(super) enum Ending {
    Outcome { outcome: Outcome, diagnostic: String },
    Suspended(Suspension),
    Stopped(Stop),
}

pub(super) struct Attempt {
    pub continuation: Continuation,
    pub ending: Ending,
    /// Whether the bytes of the outcome are in the local store.
    pub is_local: bool,
    pub executing: Duration,
    pub waiting: Duration,
}

impl Continuation {
    pub(super) fn new(task: &Task) -> Self {
        let mut buffer = Vec::with_capacity(512);
        Self {
            key: rules::compute_resolved_key(&task.operation, &task.values, &mut buffer),
            operation: task.operation.clone(),
            values: task.values.clone(),
            limits: task.limits,
            received_thunks: OnceLock::new(),
            created_thunks: None,
            usage: Usage::default(),
            code: None,
            has_unknown_code: false,
            is_speculative: false,
            holds: Vec::new(),
            awaited: Map::default(),
            locations: Map::default(),
            tail_calls: Vec::new(),
            divergence: None,
            tail_call_price: 0,
            children: Vec::new(),
            has_partial_children: false,
            hit_cost: None,
            is_hit_paid: false,
            charges: Vec::new(),
            fetch_count: 0,
            compiled_module: None,
            min_relocation_bytes: task.run.context.relocated_bytes.saturating_mul(2),
            history: History::default(),
        }
    }

    /// Otherwise another node would repeat the step's tail calls and awaits, however long they took.
    pub(super) fn is_restartable(&self) -> bool {
        self.tail_calls.is_empty() && self.awaited.is_empty()
    }

    /// The resolved key of the step itself.
    pub(super) fn get_first_key(&self) -> Hash {
        self.tail_calls.first().map_or(self.key, |call| call.key)
    }

    /// The module of the current reduction, unless it is a selection or a collection.
    fn find_module(&self) -> Option<Handle> {
        let is_application = matches!(*self.operation, Operation::Apply(_));
        self.values.first().filter(|_| is_application)?.get_handle()
    }

    pub(super) fn find_procedure(&self) -> Option<Hash> {
        self.find_module().map(|module| module.hash)
    }

    /// The shared code of all the step's applications, if they had the same.
    pub(super) fn find_sole_code(&self) -> Option<CodeOrigin> {
        let mut procedures =
            self.tail_calls.iter().map(|call| call.procedure).chain(self.find_procedure());
        let first = procedures.next();
        self.code.filter(|_| procedures.all(|procedure| Some(procedure) == first))
    }

    /// The cost of the current reduction, which has finished.
    pub(super) fn take_cost(&mut self) -> Cost {
        let execution = (self.find_procedure()).map(|module| PricedExecution {
            procedure_prefix: module.get_prefix(),
            usage: self.usage,
        });
        self.hit_cost = None;
        let mut cost = Cost::new(execution, std::mem::take(&mut self.children));
        if std::mem::take(&mut self.has_partial_children) {
            cost.mark_partial();
        }
        cost
    }

    pub(super) fn record_handles(&mut self, handles: &[Handle]) {
        for handle in handles {
            let unlocated = Location { handle: *handle, holders: NodeList::new() };
            self.locations.entry(handle.hash).or_insert(unlocated);
        }
    }

    /// The nodes that probably hold `handle`. An object that is no argument and was not awaited is
    /// part of a tree, so the holders of the tree arguments are the best guess.
    pub(super) fn locate_object(&self, task: &Task, handle: Handle) -> Location {
        let arguments = task.values.iter().map(Value::get_handle).zip(&task.holders);
        let known = self.locations.get(&handle.hash).map(|location| &location.holders);
        let holders = (known.filter(|holders| !holders.is_empty()))
            .or_else(|| Some(arguments.clone().find(|(value, _)| *value == Some(handle))?.1));
        let holders = holders.cloned().unwrap_or_else(|| {
            let trees = arguments.filter(|(value, _)| value.is_some_and(|h| h.kind == Kind::Tree));
            trees.flat_map(|(_, holders)| holders.iter().copied()).take(4).collect()
        });
        Location { handle, holders }
    }

    /// Makes `operation` on `values` the current reduction.
    pub(super) fn begin_reduction(&mut self, operation: Operation, values: SmallVec<[Value; 5]>) {
        self.key = rules::compute_resolved_key(&operation, &values, &mut Vec::new());
        // A tree or a thunk may reach anything that the step has.
        if values.iter().all(|value| value.get_handle().is_some_and(|h| h.kind == Kind::Blob)) {
            let hashes: Set<Hash> =
                values.iter().filter_map(Value::get_handle).map(|h| h.hash).collect();
            self.holds.retain(|(hash, _)| hashes.contains(hash));
        }
        (self.operation, self.values) = (Arc::new(operation), values);
        self.awaited.clear();
        (self.received_thunks, self.created_thunks) = (OnceLock::new(), None);
        (self.usage, self.fetch_count, self.min_relocation_bytes) = (Usage::default(), 0, 0);
    }

    /// A step has no limits once it is known to have an outcome, and executing it again is free.
    fn spends_budget(&self, task: &Task) -> bool {
        task.mode == ExecutionMode::First && !self.limits.is_unbounded()
    }

    /// The fuel with which the current reduction alone would take the job beyond its budget.
    fn compute_affordable_fuel(&self, task: &Task) -> u64 {
        let budget = task.run.context.budget.filter(|_| self.spends_budget(task));
        budget.map_or(u64::MAX, |budget| {
            budget.saturating_sub(self.tail_call_price).saturating_mul(FUEL_PER_CREDIT)
        })
    }
}

impl State {
    pub(super) fn stop_step(&mut self, task: &Task, continuation: Continuation, stop: Stop) {
        let step_id = task.step_id;
        tracing::debug!(?step_id, ?stop, "a step stopped without an outcome");
        let price = continuation.tail_call_price + continuation.usage.compute_price();
        let aborted_price = if continuation.spends_budget(task) { price } else { 0 };
        let spending = Spending { charges: continuation.charges, aborted_price };
        let result = match stop {
            Stop::Missing(object) => return self.queue.block_step(step_id, object),
            Stop::Aborted(abort) => StepResult::Aborted(abort, spending),
            Stop::TimedOut => {
                tracing::warn!(?step_id, task.timeout_count, "an execution timed out; retrying");
                self.timeout_count += 1;
                StepResult::TimedOut
            }
            Stop::Faulted => StepResult::Faulted,
            Stop::Unable(reason) => StepResult::Unable(reason, spending),
        };
        self.queue.fail_step(step_id, result);
    }
}

impl Worker {
    pub(super) fn execute_task(&self, task: &mut Task, cancellation_group: u64) -> Attempt {
        let start_time = Instant::now();
        let mut continuation =
            task.continuation.take().map_or_else(|| Continuation::new(task), |c| *c);
        let mut host = NodeHost::new(self, task, &mut continuation, cancellation_group);
        let ending = loop {
            if let Some(ending) = self.reduce_once(task, &mut host) {
                break ending;
            }
        };
        let is_local = match &ending {
            Ending::Outcome { outcome: Outcome::Value(handle), .. } => {
                host.last_stored == Some(handle.hash) && !host.may_reach_remote_objects(handle)
                    || handle.kind == Kind::Blob && self.store.find_handle(&handle.hash).is_some()
            }
            _ => false,
        };
        // The next execution may get this memory from the kernel, and not from the allocator.
        if host.reserved_bytes > self.options.step_memory_bytes / 8 {
            (self.options.release_freed_memory)();
        }
        let (blocked, waiting) = (host.blocked_time, host.data_wait_time);
        let executing = start_time.elapsed().saturating_sub(blocked);
        Attempt { continuation, ending, is_local, executing, waiting }
    }

    /// Returns `None` after a tail call that can run at once.
    fn reduce_once(&self, task: &Task, host: &mut NodeHost<'_>) -> Option<Ending> {
        if task.run.cancellation.is_cancelled() {
            return Some(Ending::Stopped(Stop::Unable(RetryReason::Cancelled)));
        }
        let (operation, values) =
            (host.continuation.operation.clone(), host.continuation.values.clone());
        let module = host.continuation.find_module();
        let code = self.select_code(task, module);
        if let Some(module) = module.filter(|module| self.needs_compilation(module, code))
            && host.continuation.compiled_module.replace(module.hash) != Some(module.hash)
        {
            return Some(Ending::Suspended(Suspension::Compilation(module, code)));
        }
        let is_speculative = host.continuation.is_speculative;
        let limits = host.continuation.limits;
        let fuel = limits.fuel.min(if is_speculative { SPECULATIVE_FUEL } else { u64::MAX });
        let affordable_fuel = host.continuation.compute_affordable_fuel(task);
        let reduction = rules::Reduction {
            operation: &operation,
            values: &values,
            limits: Limits { fuel: fuel.min(affordable_fuel), ..limits },
            cancellation_group: host.cancellation_group,
            code,
        };
        // The module may leave the caches during a long execution, or enter them at its start.
        let shared_module = module.filter(|_| code == CodeVariant::Shared);
        let find_origin = || self.find_code_origin(shared_module?);
        let earlier_origin = find_origin();
        host.begin_reduction();
        let execution = rules::reduce(&reduction, &*self.engine, host);
        host.end_reduction();
        let interruption = host.interruption.take();
        let continuation = &mut *host.continuation;
        continuation.usage = execution.usage;
        if module.is_some() {
            continuation.code = earlier_origin.or_else(find_origin);
            continuation.has_unknown_code = shared_module.is_some()
                && continuation.code.is_none()
                && self.engine.get_code_cache().is_some();
        }
        Some(match (execution.result, interruption) {
            (Ok(Completion::Outcome(outcome)), _) => {
                Ending::Outcome { outcome, diagnostic: execution.diagnostic }
            }
            (Ok(Completion::TailCall { thunk, references }), _) => {
                let procedure = continuation.find_procedure().unwrap_or_default();
                let (key, cost) = (continuation.key, continuation.take_cost());
                let run_marker = continuation.compute_run_marker(task);
                continuation.tail_calls.push(TailCall { key, thunk, procedure, cost, run_marker });
                continuation.tail_call_price +=
                    std::mem::take(&mut continuation.usage).compute_price();
                continuation.record_handles(&references);
                let thunk_limit = task.run.context.thunk_limit;
                if !limits.is_unbounded()
                    && task.run.job.thunk_count.fetch_add(1, Ordering::Relaxed) >= thunk_limit
                {
                    let reason = AbortReason::Limit(Limit::ThunkCount(thunk_limit));
                    return Some(Ending::Stopped(reason.into()));
                }
                let is_local = !requires_other_executor(task)
                    && !continuation.is_comparison_due()
                    && !continuation.has_received_thunk(task, &thunk);
                let reduction = is_local.then(|| self.resolve_locally(&thunk, continuation));
                let Some((operation, values)) = reduction.flatten() else {
                    return Some(Ending::Suspended(Suspension::TailCall(thunk)));
                };
                continuation.begin_reduction(operation, values);
                continuation.is_speculative = task.mode == ExecutionMode::First;
                return None;
            }
            (Err(Abort::Limit(_) | Abort::Suspended), _) if is_speculative => {
                Ending::Suspended(Suspension::Lookup)
            }
            (Err(_), Some(ending)) => ending,
            (Err(Abort::Limit(Limit::Fuel(_))), None) if affordable_fuel < fuel => {
                let budget = task.run.context.budget.unwrap_or_default();
                Ending::Stopped(AbortReason::BudgetExhausted { budget }.into())
            }
            (Err(Abort::Limit(limit)), None) => {
                let (reason, diagnostic) = (AbortReason::Limit(limit), execution.diagnostic);
                Ending::Stopped(Stop::Aborted(StepAbort { reason, diagnostic }))
            }
            (Err(Abort::MissingObject(handle)), None) => {
                Ending::Suspended(Suspension::Fetch(handle))
            }
            (Err(Abort::CompilerFailure(error)), None) => {
                tracing::warn!(%error, module = ?continuation.find_procedure(), "the compiler failed");
                Ending::Stopped(Stop::Unable(RetryReason::CompilerFailure(error)))
            }
            (Err(Abort::DiskFull { size_bytes: required_bytes }), None) => {
                let shortage = self.classify_failed_write(task.run.context.job);
                Ending::Stopped(Stop::Unable(RetryReason::DiskSpace { required_bytes, shortage }))
            }
            (Err(Abort::Cancelled), None) => Ending::Stopped(Stop::Unable(RetryReason::Cancelled)),
            (Err(abort), None) => {
                tracing::warn!(%abort, "cannot execute a step");
                Ending::Stopped(Stop::Unable(RetryReason::MachineError))
            }
        })
    }

    /// The operation and arguments of `thunk`, if it has no demands and its inputs are here.
    fn resolve_locally(
        &self,
        thunk: &Hash,
        continuation: &Continuation,
    ) -> Option<(Operation, SmallVec<[Value; 5]>)> {
        let object = self.store.read_object(thunk).ok()??;
        self.coordinator.check_thunk_memory(object.bytes().len()).ok()?;
        let Thunk { operation, arguments } = Thunk::decode(object.bytes()).ok()?;
        let is_range = matches!(operation.get_selector(), Some(Selector::Range { .. }));
        let resolve_argument = |argument: &Argument| match argument {
            Argument::Lazy(hash) => Some(Value::Thunk(*hash)),
            Argument::Strict(_) | Argument::Shallow(_) => None,
            Argument::Object(hash) | Argument::Reference(hash) => {
                let handle = continuation.locations.get(hash)?.handle;
                let is_usable = !argument.is_readable() && !is_range
                    || self.engine.is_prepared(hash)
                    || self.store.find_handle(hash).is_some();
                is_usable.then(|| Value::substitute(*argument, handle))
            }
        };
        Some((operation, arguments.iter().map(resolve_argument).collect::<Option<_>>()?))
    }

    /// A result that is no local blob may be, or may name, anything that the step had.
    pub(super) fn hold_result(
        &self,
        state: &State,
        task: &Task,
        continuation: &mut Continuation,
        (value, is_local): (Handle, bool),
    ) -> Hold {
        if is_local && value.kind == Kind::Blob {
            let stored =
                continuation.holds.pop_if(|(hash, hold)| *hash == value.hash && hold.is_pin());
            return stored.map_or_else(|| self.store.pin(value.hash).into(), |(_, hold)| hold);
        }
        let inputs = if is_local { Vec::new() } else { state.queue.list_input_holds(task.step_id) };
        continuation.holds.drain(..).map(|(_, hold)| hold).chain(inputs).collect()
    }

    pub(super) fn conclude_attempt(
        &self,
        state: &mut State,
        task: Task,
        attempt: Attempt,
        interruption: Option<Interruption>,
    ) {
        let Attempt { mut continuation, ending, is_local, executing, waiting } = attempt;
        state.queue.add_execution_time(&task, executing, waiting);
        state.execution_count += 1;
        state.copy_count += u64::from(task.is_copy);
        state.executing_time += executing;
        match ending {
            Ending::Outcome { outcome, diagnostic } => {
                let hold = (outcome.get_value()).map(|value| {
                    self.hold_result(state, &task, &mut continuation, (value, is_local))
                });
                let holders = match outcome {
                    Outcome::Value(handle) if !is_local => {
                        let mut holders = continuation.locate_object(&task, handle).holders;
                        if handle.kind == Kind::Tree || holders.is_empty() {
                            holders.retain(|node| *node != self.index);
                            holders.insert(0, self.index);
                        }
                        holders
                    }
                    _ => NodeList::from_slice(&[self.index]),
                };
                let completed = CompletedStep::from_execution(
                    &task,
                    continuation,
                    (outcome, diagnostic),
                    (self.index, holders),
                );
                state.complete_step(completed, (is_local, hold), Some(executing));
            }
            Ending::Suspended(suspension) => {
                state.queue.suspend_step(task.step_id);
                self.tasks.spawn(self.clone().resume_when_ready(task, continuation, suspension));
            }
            // An execution that finished before it noticed its interruption is valid.
            Ending::Stopped(stop @ Stop::Unable(_)) => match interruption {
                Some(Interruption::Hit(hit)) => {
                    tracing::trace!(target: "mechanism", "cancelling hit");
                    state.complete_hit((&task, self.index), Continuation::new(&task), hit)
                }
                Some(Interruption::Preempted) => {
                    state.preemption_count += 1;
                    tracing::trace!(target: "mechanism", "preemption");
                    // A sampled check without a continuation may be preempted again at once.
                    match task.mode.is_background() && continuation.awaited.is_empty() {
                        true => state.queue.requeue_step(task.step_id),
                        false => {
                            let (step_id, is_restartable) =
                                (task.step_id, continuation.is_restartable());
                            state.queue.resume_preempted_step(
                                step_id,
                                continuation.into(),
                                is_restartable,
                            )
                        }
                    }
                }
                Some(Interruption::TimedOut) => self.stop_timed_out_step(state, task, continuation),
                None => state.stop_step(&task, continuation, stop),
            },
            Ending::Stopped(Stop::TimedOut) => self.stop_timed_out_step(state, task, continuation),
            Ending::Stopped(stop) => self.stop_step(state, task, continuation, stop),
        }
    }
}
