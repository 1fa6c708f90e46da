//! Performs the queue's lookups of resolved keys.

use super::execution::Continuation;
use super::recording::CompletedStep;
use super::running::Interruption;
use super::{State, Task, Worker};
use crate::billing::{Ownership, Payments};
use crate::services::Hold;
use crate::types::Stop;
use hashfold_model::{
    Claim, Cost, Evidence, Hash, Location, NodeIndex, Outcome, StepRecord, rules,
};
use hashfold_replication::Effort;
use hashfold_scheduler::ExecutionMode;
use std::{pin::pin, time::Duration};

/// A lookup only saves work, so no step waits longer for a replica that is paused.
const MAX_LOOKUP_WAIT: Duration = Duration::from_millis(200);
/// Fuel is deterministic. The margin keeps a damaged count from faulting a step that is only slow.
const MAX_FUEL_RATIO: u64 = 2;

pub(super) struct Hit {
    pub evidence: Evidence,
    /// The executor of the first reduction. After a tail call, `evidence` may name another node.
    pub witness: Option<NodeIndex>,
    /// The run that executed it may have stopped without sampling it.
    pub is_unchecked: bool,
    pub is_paid: bool,
    pub cost: Option<Cost>,
    /// Set if the bytes were fetched to prove that they exist.
    pub hold: Option<Hold>,
}

/// Why a reduction must execute.
pub(super) enum Miss {
    NoOutcome,
    /// The tenant has paid for its outcome, so it is known to finish and needs no limits.
    PaidOutcome,
}

impl Continuation {
    pub(super) fn record_hit(&mut self, cost: Option<Cost>, is_paid: bool) {
        (self.hit_cost, self.is_hit_paid) = (cost, is_paid);
    }

    /// The run's marker for the current reduction, if it is a run-time thunk. A speculative one has
    /// none, since every job repeats it and its markers would accumulate.
    pub(super) fn compute_run_marker(&self, task: &Task) -> Option<Claim> {
        let is_thunk = task.run.context.depth > 0 || !self.tail_calls.is_empty();
        task.run.context.compute_run_marker().filter(|_| is_thunk && !self.is_speculative)
    }
}

impl State {
    pub(super) fn complete_hit(
        &mut self,
        origin: (&Task, NodeIndex),
        mut continuation: Continuation,
        hit: Hit,
    ) {
        continuation.record_hit(hit.cost, hit.is_paid);
        let Evidence { outcome, node } = hit.evidence;
        let source = (node, [node][..].into());
        let completed = CompletedStep::from_known_outcome(origin, continuation, outcome, source);
        let completed = completed.with_hit_witness(hit.witness, hit.is_unchecked);
        self.complete_step(completed, (false, hit.hold), None);
    }
}

impl Worker {
    /// The recorded outcome, unless its bytes are probably lost and must be computed anyway.
    pub(super) async fn find_usable_hit(
        &self,
        task: &Task,
        record: Option<StepRecord>,
    ) -> Result<Hit, Miss> {
        let context = &task.run.context;
        let record = record.ok_or(Miss::NoOutcome)?;
        let evidence = record.find_hit(&context.suspects).ok_or(Miss::NoOutcome)?;
        let ownership = Payments::new(self, context.tenant).get_ownership(&record);
        let is_paid = ownership == Ownership::Paid;
        let miss = if is_paid { Miss::PaidOutcome } else { Miss::NoOutcome };
        let is_billable = record.cost.as_ref().is_some_and(|cost| {
            is_paid
                || !context.requires_whole_costs
                || cost.children.is_empty()
                || context
                    .compute_run_marker()
                    .is_some_and(|marker| record.claims.contains(&marker))
        });
        if !context.is_check && (ownership == Ownership::Foreign || !is_billable) {
            return Err(miss);
        }
        let witness = record.find_trusted_witness(&context.suspects).map(|found| found.executor);
        let (is_unchecked, cost) = (record.witnesses.len() < 2 && !is_paid, record.cost);
        let Outcome::Value(handle) = evidence.outcome else {
            return Ok(Hit { evidence, witness, is_unchecked, is_paid, cost, hold: None });
        };
        if !self.is_reachable(&self.view.borrow(), evidence.node) {
            return Err(miss);
        }
        let mut hold = None;
        if task.run.context.requires_bytes {
            let location = Location { handle, holders: [evidence.node][..].into() };
            let fetched = self.fetch_and_hold(vec![location], &task.run.meter).await.pop();
            hold = Some(fetched.and_then(Result::ok).ok_or(miss)?);
        }
        Ok(Hit { evidence, witness, is_unchecked, is_paid, cost, hold })
    }

    /// A step that reached a limit or its job's budget is looked up first, so that whether it has
    /// an answer never depends on the lookups that were skipped.
    pub(super) fn stop_step(
        &self,
        state: &mut State,
        task: Task,
        mut continuation: Continuation,
        stop: Stop,
    ) {
        if (stop.may_be_final() || matches!(stop, Stop::TimedOut))
            && let Some(divergence) = continuation.divergence.take()
        {
            state.queue.suspend_step(task.step_id);
            let (worker, (key, record)) = (self.clone(), *divergence);
            self.tasks.spawn(async move {
                worker.fault_log.commit_overrun(key, record).await;
                worker.update_worker(|state| state.stop_step(&task, continuation, Stop::Faulted));
            });
            return;
        }
        // The keys that tail-called a faulted one are faulted too, whoever has computed them.
        if matches!(stop, Stop::Faulted)
            && task.mode == ExecutionMode::First
            && !continuation.tail_calls.is_empty()
        {
            state.queue.suspend_step(task.step_id);
            let callers = continuation.tail_calls.iter().map(|call| call.key);
            let (worker, chain) = (self.clone(), Vec::from_iter(callers.chain([continuation.key])));
            self.tasks.spawn(async move {
                worker.fault_log.fault_callers(chain.into_iter()).await;
                worker.update_worker(|state| state.stop_step(&task, continuation, stop));
            });
            return;
        }
        let may_hit = task.mode == ExecutionMode::First && task.computation.is_some();
        if !(may_hit && stop.may_be_final()) {
            return state.stop_step(&task, continuation, stop);
        }
        state.queue.suspend_step(task.step_id);
        let worker = self.clone();
        self.tasks.spawn(async move {
            let key = continuation.get_first_key();
            let record = worker.replication.read_step_records(&[key], Effort::Fast).await.pop();
            let hit = worker.find_usable_hit(&task, record.flatten()).await;
            worker.update_worker(|state| match hit {
                Ok(hit) => state.complete_hit((&task, worker.index), Continuation::new(&task), hit),
                Err(Miss::PaidOutcome) if !continuation.limits.is_unbounded() => {
                    let mut continuation = Box::new(Continuation::new(&task));
                    continuation.lift_limits();
                    state.queue.resume_step(task.step_id, continuation)
                }
                Err(_) => state.stop_step(&task, continuation, stop),
            });
        });
    }

    /// A step has no limits if it has an outcome. If faulty hardware gave that to a step that never
    /// finishes, only the recorded fuel shows it.
    pub(super) fn stop_timed_out_step(
        &self,
        state: &mut State,
        task: Task,
        continuation: Continuation,
    ) {
        if !continuation.limits.is_unbounded() {
            return self.stop_step(state, task, continuation, Stop::TimedOut);
        }
        state.queue.suspend_step(task.step_id);
        let worker = self.clone();
        self.tasks.spawn(async move {
            let keys = [continuation.key, rules::compute_tail_call_key(&continuation.key)];
            let mut records = worker.replication.read_step_records(&keys, Effort::Fast).await;
            let executions = records.iter().flatten().filter_map(|r| r.cost.as_ref()?.execution);
            let recorded_fuel = executions.map(|execution| execution.usage.fuel).max();
            let mut stop = Stop::TimedOut;
            if recorded_fuel.is_some_and(|fuel| continuation.usage.fuel / MAX_FUEL_RATIO > fuel)
                && let Some(record) = records.swap_remove(0)
            {
                worker.fault_log.commit_overrun(continuation.key, record).await;
                stop = Stop::Faulted;
            }
            worker.update_worker(|state| state.stop_step(&task, continuation, stop));
        });
    }

    pub(super) async fn look_up_steps(self, tasks: Vec<Task>) {
        let continuations: Vec<Continuation> = tasks.iter().map(Continuation::new).collect();
        let keys: Vec<Hash> = continuations.iter().map(|continuation| continuation.key).collect();
        let mut reading = pin!(self.replication.read_step_records(&keys, Effort::Fast));
        let records = match tokio::time::timeout(MAX_LOOKUP_WAIT, &mut reading).await {
            Ok(records) => records,
            Err(_) => {
                // A late hit still cancels the execution.
                self.update_worker(|state| {
                    tasks
                        .iter()
                        .for_each(|task| _ = state.queue.handle_lookup(task.step_id, false));
                });
                reading.await
            }
        };
        let mut hits = Vec::with_capacity(tasks.len());
        for (task, record) in tasks.iter().zip(records) {
            hits.push(self.find_usable_hit(task, record).await.ok());
        }
        self.update_worker(|state| {
            for ((task, continuation), hit) in tasks.iter().zip(continuations).zip(hits) {
                let is_waiting = state.queue.handle_lookup(task.step_id, hit.is_some());
                match hit {
                    Some(hit) if is_waiting => {
                        state.complete_hit((task, self.index), continuation, hit)
                    }
                    Some(hit) => state.executions.interrupt_step(task, Interruption::Hit(hit)),
                    None => {}
                }
            }
        });
    }
}
