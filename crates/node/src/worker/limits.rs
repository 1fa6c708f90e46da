//! The limits of a step's current reduction.

use super::execution::Continuation;
use super::{Task, Worker};
use crate::coordinator::ThunkLimits;
use crate::types::Stop;
use hashfold_model::{Hash, Limits, Set, Thunk, Value};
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
        self.limits = Limits::UNBOUNDED;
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
        let Some(lazy_limits) = run.get_lazy_limits().filter(|_| is_received) else {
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
        }
        let demands = thunk.arguments.iter().filter_map(|argument| argument.get_demand());
        continuation.received_thunks = Arc::new(Set::from_iter(demands)).into();
        Ok(())
    }
}
