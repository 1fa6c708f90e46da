//! The limits of a step's current reduction, and what its records may say about them.

use super::execution::Continuation;
use super::{Task, Worker};
use crate::coordinator::ThunkLimits;
use crate::types::Stop;
use hashfold_model::{Claim, Cost, Hash, Limits, Set, Thunk, Value};
use std::sync::Arc;

impl Continuation {
    /// The lazy arguments of the current reduction, if it has any that may have limits of their own.
    fn find_received_thunks(&self, task: &Task) -> Option<&Arc<Set<Hash>>> {
        if task.run.context.lazy_limits.is_none() || self.limits.is_unbounded() {
            return None;
        }
        let collect_thunks = || Arc::new(self.values.iter().filter_map(Value::get_thunk).collect());
        Some(self.received_thunks.get_or_init(collect_thunks)).filter(|thunks| !thunks.is_empty())
    }

    pub(super) fn has_received_thunk(&self, task: &Task, thunk: &Hash) -> bool {
        self.find_received_thunks(task).is_some_and(|thunks| thunks.contains(thunk))
    }

    pub(super) fn record_created_thunk(&mut self, task: &Task, thunk: Hash) {
        if self.find_received_thunks(task).is_some() {
            Arc::make_mut(self.created_thunks.get_or_insert_default()).insert(thunk);
        }
    }

    pub(super) fn get_thunk_limits(&self, task: &Task) -> ThunkLimits {
        ThunkLimits {
            inherited: self.limits,
            received_thunks: self.find_received_thunks(task).cloned(),
            created_thunks: self.created_thunks.clone(),
        }
    }

    /// Notes that the current reduction is known to finish.
    pub(super) fn lift_limits(&mut self) {
        (self.limits, self.exceeds_limits) = (Limits::UNBOUNDED, true);
    }

    /// Notes a hit on the current reduction. One that the tenant has paid for may exceed any limit.
    pub(super) fn record_hit(&mut self, cost: Option<Cost>, is_paid: bool) {
        self.exceeds_limits |= cost.as_ref().is_none_or(|cost| !cost.is_within(self.limits));
        (self.hit_cost, self.is_hit_paid) = (cost, is_paid);
    }

    /// `limits`, if they suffice for every answer that the step has used.
    pub(super) fn get_required_limits(&self, limits: Limits) -> Limits {
        if self.exceeds_limits { Limits::UNBOUNDED } else { limits }
    }

    /// The marker of the current reduction, if a lookup of this job may miss its record again.
    /// A speculative one has none, since every job repeats it and its markers would accumulate.
    pub(super) fn compute_marker(&self, task: &Task) -> Option<Claim> {
        let context = &task.run.context;
        let is_thunk = context.depth > 0 || !self.tail_calls.is_empty();
        (is_thunk && !self.is_speculative && context.writes_markers())
            .then(|| context.compute_marker(self.limits))
    }
}

impl Worker {
    /// Gives the step the limits of `thunk`, which it has returned, if that is a step of the graph.
    pub(super) async fn apply_described_limits(
        &self,
        task: &Task,
        continuation: &mut Continuation,
        (hash, thunk): (Hash, &Thunk),
    ) -> Result<(), Stop> {
        let run = &task.run;
        let is_received = continuation.has_received_thunk(task, &hash);
        let Some(lazy_limits) = run.context.lazy_limits.filter(|_| is_received) else {
            return Ok(());
        };
        let table = self
            .coordinator
            .load_limits_table(lazy_limits, &run.job.thunk_cache, &run.meter)
            .await?;
        if let Some(limits) =
            continuation.get_thunk_limits(task).find_described_limits(&table, &hash)
        {
            continuation.limits = limits;
            continuation.exceeds_limits |= !limits.is_within(task.limits);
        }
        let demands = thunk.arguments.iter().filter_map(|argument| argument.get_demand());
        continuation.received_thunks = Arc::new(Set::from_iter(demands)).into();
        Ok(())
    }
}
