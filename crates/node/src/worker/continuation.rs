//! Steps that wait without a slot or an instance, and are then replayed or continued.

use super::execution::Continuation;
use super::lookups::{Hit, Miss};
use super::recording::CompletedStep;
use super::relocation::{Destination, RelocationRequest};
use super::remote_reads::SuspendedRead;
use super::running::count_timeouts;
use super::{Task, Worker};
use crate::coordinator::{Evaluated, NestedRequest};
use crate::types::Stop;
use futures::future::{BoxFuture, FutureExt, Shared};
use hashfold_model::{
    Argument, CodeVariant, Failure, Handle, Hash, Limit, Location, NodeList, Object, Outcome,
    Selector, Thunk, Value,
};
use hashfold_replication::Effort;
use hashfold_scheduler::{AbortReason, CheckPurpose, ExecutionMode, RetryReason, RunContext};
use smallvec::SmallVec;
use std::sync::{Arc, atomic::Ordering};

const MAX_AWAIT_DEPTH: u32 = 4096;
/// Running a reduction at its data takes a level of nesting, which must not exhaust the limit.
pub(super) const MAX_PLACEMENT_DEPTH: u32 = MAX_AWAIT_DEPTH / 2;
/// A tail call that would read more remote bytes than this is placed near its data instead.
const MAX_PULLED_BYTES: u64 = 1 << 20;
/// An execution that still misses an object after this many fetches should run elsewhere.
const MAX_FETCH_COUNT: u32 = 1000;
/// The tasks and the queue's entry of a step that awaits.
const SUSPENDED_STEP_BYTES: u64 = 24 << 10;
/// What such a step keeps for each argument, object and outcome that it knows.
const SUSPENDED_ENTRY_BYTES: u64 = 128;
/// A thunk's entries in the store and in the request.
const AWAITED_THUNK_BYTES: u64 = 512;

/// The evaluation of awaited thunks. It continues if the awaiting instance is discarded.
pub(super) type Evaluation = Shared<BoxFuture<'static, Arc<Result<Evaluated, Stop>>>>;

pub(super) enum Suspension {
    Await(Evaluation),
    /// The returned thunk has demands or remote inputs.
    TailCall(Hash),
    /// The current reduction is long, and may be memoized.
    Lookup,
    Fetch(Handle),
    Read(SuspendedRead),
    /// The current reduction needs this code of the module.
    Compilation(Handle, CodeVariant),
    /// The current reduction reads large awaited values from other nodes.
    Relocation(RelocationRequest),
}

enum Resumption {
    Execute,
    /// The current reduction's outcome is already recorded.
    Known(Outcome, NodeList),
    /// An argument of the returned thunk has this failure.
    FailedArgument(Failure),
}

/// A client waits for the task as a check, which covers the thunks that it evaluates.
pub(super) fn requires_other_executor(task: &Task) -> bool {
    task.run.context.executes_twice && matches!(task.mode, ExecutionMode::Check { .. })
}

impl Continuation {
    fn estimate_suspended_bytes(&self, thunk_count: usize) -> u64 {
        let entry_count = self.values.len() + self.locations.len() + self.holds.len();
        SUSPENDED_STEP_BYTES
            + SUSPENDED_ENTRY_BYTES * entry_count as u64
            + AWAITED_THUNK_BYTES * thunk_count as u64
    }

    pub(super) fn add_evaluation(
        &mut self,
        evaluated: &Result<Evaluated, Stop>,
    ) -> Result<(), Stop> {
        let evaluated = evaluated.as_ref().map_err(Stop::clone)?;
        self.has_partial_children |= evaluated.has_partial_cost;
        self.children.extend_from_slice(&evaluated.answered_keys);
        self.charges.extend_from_slice(&evaluated.charges);
        for (thunk, outcome, holders) in &evaluated.outcomes {
            self.awaited.insert(*thunk, *outcome);
            if let Outcome::Value(handle) = *outcome {
                self.locations.insert(handle.hash, Location { handle, holders: holders.clone() });
                self.holds.extend(evaluated.hold.clone().map(|hold| (handle.hash, hold)));
            }
        }
        Ok(())
    }
}

impl Worker {
    pub(super) fn start_evaluation(
        &self,
        task: &Task,
        continuation: &Continuation,
        (thunks, are_arguments): (Vec<Hash>, bool),
        destination: Option<Destination>,
    ) -> Evaluation {
        let (worker, run) = (self.clone(), task.run.clone());
        let later_holder = run.ownership.borrow().thunk_holder;
        let mut thunk_holders = later_holder
            .map_or_else(|| run.context.thunk_holders.clone(), |node| [node][..].into());
        thunk_holders.retain(|holder| *holder != self.index);
        thunk_holders.truncate(3);
        thunk_holders.insert(0, self.index);
        let handles = (continuation.locations.values().map(|location| location.handle))
            .chain(task.values.iter().filter_map(Value::get_handle));
        let computation = task.computation.unwrap_or_else(|| continuation.get_first_key());
        let resampling_purpose = run.context.resampling.and(match task.mode {
            ExecutionMode::Check { is_background: true, .. } => Some(CheckPurpose::Sampled),
            ExecutionMode::Check { .. } => Some(CheckPurpose::Requested),
            ExecutionMode::First | ExecutionMode::Recompute => None,
        });
        let request = NestedRequest {
            context: RunContext {
                depth: run.context.depth + 1,
                thunk_holders,
                gatherers: Default::default(),
                lazy_limits: run.get_lazy_limits(),
                is_resumed: run.context.is_resumed || later_holder.is_some(),
                suspects: run.context.suspects.clone(),
                requires_bytes: run.context.requires_bytes || task.requires_bytes,
                marker_seed: match task.requires_bytes {
                    true => self.create_serial(),
                    false => run.context.marker_seed,
                },
                payer: run
                    .context
                    .payer
                    .or_else(|| Some(run.create_payer(task.step_id, computation))),
                registered_awaits: run.context.registered_awaits.clone(),
                relocated_bytes: destination.map_or(0, |destination| destination.held_bytes),
                timeout_count: count_timeouts(task),
                ..run.context
            },
            cache: run.job.thunk_cache.clone(),
            parent_key: continuation.key,
            locations: handles.map(|h| (h.hash, continuation.locate_object(task, h))).collect(),
            limits: continuation.get_thunk_limits(task),
            meter: run.meter.clone(),
            preferred_worker: destination.map(|destination| destination.node),
            resampling_purpose,
            thunks,
            are_arguments,
        };
        let suspended_bytes = continuation.estimate_suspended_bytes(request.thunks.len());
        let evaluation = self.tasks.spawn_with_result(async move {
            let (thunk_count, limit) = (request.thunks.len() as u64, run.context.thunk_limit);
            let is_bounded = !request.limits.inherited.is_unbounded();
            if is_bounded
                && run.job.thunk_count.fetch_add(thunk_count, Ordering::Relaxed) + thunk_count
                    > limit
            {
                return Err(AbortReason::Limit(Limit::ThunkCount(limit)).into());
            }
            if is_bounded && request.context.depth > MAX_AWAIT_DEPTH {
                let limit = Limit::AwaitDepth(MAX_AWAIT_DEPTH.into());
                return Err(AbortReason::Limit(limit).into());
            }
            let _memory = worker.reserve_await(
                &request.context,
                request.limits.inherited,
                suspended_bytes,
            )?;
            let evaluation = run.cancellation.run_until_cancelled(worker.evaluate_once(request));
            let evaluated = evaluation.await.ok_or(Stop::Unable(RetryReason::Cancelled))??;
            run.nested_bytes.fetch_add(evaluated.transferred_bytes, Ordering::Relaxed);
            Ok(evaluated)
        });
        evaluation
            .map(|r| Arc::new(r.unwrap_or(Err(Stop::Unable(RetryReason::Cancelled)))))
            .boxed()
            .shared()
    }

    pub(super) async fn resume_when_ready(
        self,
        task: Task,
        mut continuation: Continuation,
        suspension: Suspension,
    ) {
        let waiting = Box::pin(self.wait_for_suspension(&task, &mut continuation, suspension));
        let Some(result) = task.run.cancellation.run_until_cancelled(waiting).await else { return };
        self.update_worker(|state| match result {
            Ok(Resumption::Execute) => {
                state.queue.resume_step(task.step_id, Box::new(continuation))
            }
            Ok(Resumption::Known(outcome, holders)) => {
                let executor = holders.first().copied().unwrap_or(self.index);
                let hold = (outcome.get_value())
                    .map(|value| self.hold_result(state, &task, &mut continuation, (value, false)));
                let completed = CompletedStep::from_known_outcome(
                    (&task, self.index),
                    continuation,
                    outcome,
                    (executor, holders),
                );
                state.complete_step(completed, (false, hold), None);
            }
            Ok(Resumption::FailedArgument(failure)) => {
                let (outcome, source) =
                    (Outcome::Failure(Failure::FailedArgument), (self.index, NodeList::new()));
                let completed = CompletedStep::from_known_outcome(
                    (&task, self.index),
                    continuation,
                    outcome,
                    source,
                );
                state.complete_step(
                    completed.with_diagnostic(failure.to_string()),
                    (false, None),
                    None,
                );
            }
            Err(stop) => self.stop_step(state, task, continuation, stop),
        });
    }

    async fn wait_for_suspension(
        &self,
        task: &Task,
        continuation: &mut Continuation,
        suspension: Suspension,
    ) -> Result<Resumption, Stop> {
        continuation.is_speculative = false;
        match suspension {
            Suspension::Await(evaluation) => continuation.add_evaluation(&*evaluation.await)?,
            Suspension::TailCall(thunk) => {
                return self.prepare_tail_call(task, continuation, thunk).await;
            }
            Suspension::Lookup => return Ok(self.look_up_reduction(task, continuation).await),
            Suspension::Relocation(request) => {
                if let Some(destination) =
                    self.choose_destination(task, continuation, request).await
                {
                    self.state.lock().relocation_count += 1;
                    return self.delegate_reduction(task, continuation, Some(destination)).await;
                }
            }
            Suspension::Compilation(module, code) => {
                self.prepare_code(task, continuation.locate_object(task, module), code).await;
            }
            Suspension::Read(read) => {
                let reader = read.wait_for_arrival().await.map_err(|e| Stop::Missing(e.0))?;
                continuation.holds.push((Hash::default(), reader.into()));
            }
            Suspension::Fetch(handle) => {
                continuation.fetch_count += 1;
                if continuation.fetch_count > MAX_FETCH_COUNT {
                    return Err(Stop::Unable(RetryReason::RepeatedFetches));
                }
                continuation.holds.push((handle.hash, self.store.pin(handle.hash).into()));
                // The step was never looked up if it was speculative, but executing it is right.
                let location = continuation.locate_object(task, handle);
                let results = self.replication.fetch_objects(vec![location], &task.run.meter).await;
                if results.iter().any(Result::is_err) {
                    return Err(Stop::Missing(handle.hash));
                }
            }
        }
        Ok(Resumption::Execute)
    }

    async fn look_up_reduction(&self, task: &Task, continuation: &mut Continuation) -> Resumption {
        if task.mode != ExecutionMode::First || continuation.find_procedure().is_none() {
            return Resumption::Execute;
        }
        let mut records =
            self.replication.read_step_records(&[continuation.key], Effort::Fast).await;
        let Hit { evidence, cost, is_paid, hold, .. } =
            match self.find_usable_hit(task, records.pop().flatten()).await {
                Ok(hit) => hit,
                Err(Miss::NoOutcome) => return Resumption::Execute,
                Err(Miss::PaidOutcome) => {
                    continuation.lift_limits();
                    return Resumption::Execute;
                }
            };
        continuation.record_hit(cost, is_paid);
        continuation.holds.extend(hold.map(|hold| (continuation.key, hold)));
        Resumption::Known(evidence.outcome, [evidence.node][..].into())
    }

    /// Evaluates the demands of a returned thunk, and makes it the current reduction. The step
    /// keeps no state for earlier reductions but their keys, so a loop of tail calls has no depth.
    async fn prepare_tail_call(
        &self,
        task: &Task,
        continuation: &mut Continuation,
        hash: Hash,
    ) -> Result<Resumption, Stop> {
        let (hints, meter) = (&task.run.context.thunk_holders, &task.run.meter);
        let thunk = self
            .coordinator
            .load_thunk(hash, hints, meter, (continuation.limits, &Default::default()))
            .await?;
        self.apply_described_limits(task, continuation, (hash, &thunk)).await?;
        if continuation.is_comparison_due() {
            self.limit_divergent_chain(continuation).await;
        }
        let Thunk { operation, arguments } = thunk;
        let demands: Vec<Hash> = arguments.iter().filter_map(|a| a.get_demand()).collect();
        if !demands.is_empty() {
            let evaluation = self.start_evaluation(task, continuation, (demands, true), None);
            continuation.add_evaluation(&*evaluation.await)?;
            let call = continuation.tail_calls.last_mut().expect("a tail call returned the thunk");
            call.cost.children.append(&mut continuation.children);
            if std::mem::take(&mut continuation.has_partial_children) {
                call.cost.mark_partial();
            }
        }
        let mut outcomes =
            arguments.iter().filter_map(|a| continuation.awaited.get(&a.get_demand()?));
        if let Some(Outcome::Failure(failure)) =
            outcomes.find(|outcome| outcome.get_value().is_none())
        {
            return Ok(Resumption::FailedArgument(*failure));
        }
        let mut values = SmallVec::new();
        for argument in arguments {
            let target = argument.get_target();
            let handle = match argument {
                Argument::Lazy(_) => {
                    values.push(Value::Thunk(target));
                    continue;
                }
                Argument::Strict(_) | Argument::Shallow(_) => {
                    continuation.awaited[&target].get_value().expect("no demand has failed")
                }
                Argument::Object(_) | Argument::Reference(_) => {
                    let location = match continuation.locations.get(&target) {
                        Some(location) => location.clone(),
                        None => (self.coordinator.identify_object(target, hints, meter).await)
                            .ok_or(Stop::Missing(target))?,
                    };
                    continuation.locations.entry(target).or_insert(location).handle
                }
            };
            values.push(Value::substitute(argument, handle));
        }
        continuation.begin_reduction(operation, values);
        self.place_reduction(task, continuation).await
    }

    /// Whether this node must not execute the tail-called `key` for a check, because no reachable record
    /// shows that another node has given its outcome. The coordinator knows only the executor of a step's first reduction.
    async fn would_check_own_reduction(&self, task: &Task, key: Hash) -> bool {
        if !requires_other_executor(task) || self.get_view().members().len() == 1 {
            return false;
        }
        let records = self.replication.read_step_records(&[key], Effort::Thorough).await;
        !records.iter().flatten().any(|record| match &record.witnesses[..] {
            [] => record.evidence.first().is_some_and(|evidence| evidence.node != self.index),
            witnesses => witnesses.iter().any(|witness| witness.executor != self.index),
        })
    }

    /// Brings small inputs here. With large remote inputs, the reduction goes to them instead.
    async fn place_reduction(
        &self,
        task: &Task,
        continuation: &mut Continuation,
    ) -> Result<Resumption, Stop> {
        let readable = continuation.values.iter().filter_map(|value| match value {
            Value::Object(handle) => Some(*handle),
            _ => None,
        });
        let remote: Vec<Handle> = readable
            .filter(|h| {
                !self.engine.is_prepared(&h.hash) && self.store.find_handle(&h.hash).is_none()
            })
            .collect();
        let remote_bytes = match continuation.operation.get_selector() {
            Some(Selector::Range { length, .. }) => length,
            _ => remote.iter().fold(0u64, |total, handle| total.saturating_add(handle.size)),
        };
        // A nested run answers from the memo table, and repeats that only if it executes twice.
        let is_movable = task.run.context.depth < MAX_PLACEMENT_DEPTH
            && (!matches!(task.mode, ExecutionMode::Check { .. }) || requires_other_executor(task));
        if remote_bytes > MAX_PULLED_BYTES && is_movable
            || self.would_check_own_reduction(task, continuation.key).await
        {
            return self.delegate_reduction(task, continuation, None).await;
        }
        let locations = remote.iter().map(|h| continuation.locate_object(task, *h));
        // An input that cannot be fetched is reported by the execution, if it reads it.
        let fetching = self.fetch_and_hold(locations.collect(), &task.run.meter);
        let (resumption, holds) =
            tokio::join!(biased; self.look_up_reduction(task, continuation), fetching);
        let fetched =
            remote.iter().zip(holds).filter_map(|(handle, hold)| Some((handle.hash, hold.ok()?)));
        continuation.holds.extend(fetched);
        Ok(resumption)
    }

    /// Evaluates the current reduction as a thunk of its own, at `destination` or else at its
    /// arguments. The step keeps its tail calls and charges here, and reports as usual.
    async fn delegate_reduction(
        &self,
        task: &Task,
        continuation: &mut Continuation,
        destination: Option<Destination>,
    ) -> Result<Resumption, Stop> {
        // The rest of the chain runs as another step, which does not know these tail calls.
        self.limit_divergent_chain(continuation).await;
        let arguments = continuation.values.iter().map(Value::to_argument).collect();
        let thunk = Thunk { operation: (*continuation.operation).clone(), arguments };
        let (key, _pin) = (continuation.key, self.store.insert_pinned(Object::from_thunk(&thunk)));
        let evaluation = self.start_evaluation(task, continuation, (vec![key], false), destination);
        continuation.add_evaluation(&*evaluation.await)?;
        let outcome = continuation.awaited[&key];
        let holders = outcome.get_value().map(|h| continuation.locate_object(task, h).holders);
        Ok(Resumption::Known(outcome, holders.unwrap_or_default()))
    }
}
