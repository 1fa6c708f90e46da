//! Finds another node for a step that needs more memory than this node has for all its steps.
//!
//! The leader asks every worker and briefly keeps the answers, so that no other node connects to all.

use super::Worker;
use super::execution::Stop;
use crate::rpc::{FindLargerWorker, GetStepMemory};
use futures::future::join_all;
use hashfold_model::NodeIndex;
use std::time::Duration;
use tokio::time::Instant;

const SURVEY_TIMEOUT: Duration = Duration::from_secs(3);
const SURVEY_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct MemorySurvey {
    expiry_time: Option<Instant>,
    /// Each worker that answered, with its `step_memory_bytes`.
    budgets: Vec<(NodeIndex, u64)>,
    request_count: usize,
}

impl Worker {
    pub(super) fn register_memory_handlers(&self) {
        self.register(|worker, _, GetStepMemory| async move { worker.options.step_memory_bytes });
        self.register(|worker, _, FindLargerWorker { size_bytes }| async move {
            worker.select_larger_worker(size_bytes).await
        });
    }

    /// Takes turns among the workers that have `size_bytes`, and nearly as much as the largest.
    /// The step may need more than it has asked for so far.
    async fn select_larger_worker(&self, size_bytes: u64) -> Option<NodeIndex> {
        let mut survey = self.memory_survey.lock().await;
        if survey.expiry_time.is_none_or(|time| time < Instant::now()) {
            let view = self.get_view();
            let query_node = async |node| {
                Some((node, self.transport.call(node, GetStepMemory, SURVEY_TIMEOUT).await.ok()?))
            };
            let workers = view.members().iter().filter(|member| member.can_execute());
            let budgets = join_all(workers.map(|member| query_node(member.index))).await;
            survey.budgets = budgets.into_iter().flatten().collect();
            survey.expiry_time = Some(Instant::now() + SURVEY_LIFETIME);
        }
        let max_bytes = survey.budgets.iter().map(|(_, bytes)| *bytes).max()?;
        let min_bytes = size_bytes.max(max_bytes / 4 * 3);
        let candidates = Vec::from_iter(survey.budgets.iter().filter(|(_, b)| *b >= min_bytes));
        let (node, _) = *candidates[survey.request_count.checked_rem(candidates.len())?];
        survey.request_count += 1;
        Some(node)
    }

    /// Ends the attempt of a step that needs `size_bytes`, which exceeds this node's budget.
    pub(super) async fn refuse_large_step(&self, size_bytes: u64) -> Stop {
        let message = format!(
            "the step needs more than the {} bytes of memory that node {} has for all its steps, \
             and no other node that could execute it has enough; split the step, or give the \
             nodes more --memory",
            self.options.step_memory_bytes, self.index
        );
        let Some(leader) = self.control.get_status().leader else { return Stop::Unable };
        match self.transport.call(leader, FindLargerWorker { size_bytes }, 2 * SURVEY_TIMEOUT).await
        {
            Ok(Some(larger_worker)) => Stop::ExceedsMemory { larger_worker, message },
            Ok(None) => Stop::Aborted(message),
            Err(_) => Stop::Unable,
        }
    }
}
